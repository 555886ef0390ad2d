//! What the schema in a record says of a column: the type that it is stored as, and how its values are encoded.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use ballpark_storage::LogicalType;
use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::{DateTime, TimeDelta};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::read::json::Members;
use crate::read::values::TIMESTAMP;

/// What Debezium sends for PostgreSQL's infinite timestamps, whatever their unit.
const INFINITIES: [(&str, &str); 2] =
    [("9223372036825200000", "infinity"), ("-9223372036832400000", "-infinity")];
/// For a NUMERIC that declares none. A value with more is refused, and never rounded unasked.
const UNDECLARED_PLACES: i8 = 9;

pub type DeclaredType = (DataType, Option<LogicalType>);

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct FieldSchema {
    pub field: String,
    #[serde(rename = "type")]
    kind: String,
    pub name: String,
    pub optional: bool,
    pub default: Value,
    pub fields: Vec<FieldSchema>,
    items: Option<Box<FieldSchema>>,
    parameters: HashMap<String, String>,
}

impl FieldSchema {
    /// Without the name of whoever defined it.
    fn logical_type(&self) -> &str {
        let prefixes = ["io.debezium.time.", "io.debezium.data.", "org.apache.kafka.connect.data."];
        prefixes.iter().find_map(|prefix| self.name.strip_prefix(prefix)).unwrap_or_default()
    }

    /// `None` if it names no type of Kafka Connect's.
    pub fn declared_type(&self) -> Option<DeclaredType> {
        let parameter = |name: &str| self.parameters.get(name)?.parse::<i16>().ok();
        let as_text = |logical_type| (DataType::Utf8View, Some(logical_type));
        Some(match (self.logical_type(), self.kind.as_str()) {
            ("Date" | "IsoDate", _) => (DataType::Date32, None),
            ("Timestamp" | "MicroTimestamp" | "NanoTimestamp" | "IsoTimestamp", _) => (TIMESTAMP, None),
            ("ZonedTimestamp", _) => (TIMESTAMP, Some(LogicalType::Instant)),
            ("Time" | "MicroTime" | "NanoTime" | "IsoTime", _) => as_text(LogicalType::Time),
            ("Uuid", _) => as_text(LogicalType::Uuid),
            ("Decimal", _) => {
                let scale = parameter("scale")?;
                let digits = parameter("connect.decimal.precision").filter(|_| scale >= 0).unwrap_or(38);
                (DataType::Decimal128(digits.max(scale).clamp(1, 38) as u8, scale.clamp(0, 38) as i8), None)
            }
            ("VariableScaleDecimal", _) => (DataType::Decimal128(38, UNDECLARED_PLACES), None),
            ("Json", _) | (_, "array" | "map" | "struct") => as_text(LogicalType::Json),
            (_, "string" | "bytes") => (DataType::Utf8View, None),
            (_, "int8" | "int16" | "int32" | "int64") => (DataType::Int64, None),
            (_, "float" | "double") => (DataType::Float64, None),
            (_, "boolean") => (DataType::Boolean, None),
            _ => return None,
        })
    }

    /// A column's value, as JSON that the loader takes for one. A nested one is a string with its document, as Debezium's own JSON is.
    pub fn column(&self, value: &RawValue) -> Option<String> {
        let spelled = self.spelled(value)?;
        Some(if spelled.starts_with(['[', '{']) { json!(spelled).to_string() } else { spelled })
    }

    fn spelled(&self, raw: &RawValue) -> Option<String> {
        #[derive(Deserialize)]
        struct Scaled {
            scale: i32,
            value: String,
        }
        let value = raw.get();
        let after_epoch = |unit: fn(i64) -> Option<TimeDelta>, pattern: &str| {
            let time = DateTime::UNIX_EPOCH.checked_add_signed(unit(value.parse().ok()?)?)?;
            Some(json!(time.format(pattern).to_string()).to_string())
        };
        let timestamp = |unit| match INFINITIES.iter().find(|(count, _)| *count == value) {
            Some((_, word)) => Some(json!(word).to_string()),
            None => after_epoch(unit, "%Y-%m-%d %H:%M:%S%.f"),
        };
        // MySQL's TIME may be longer than a day, which a time of day would hide.
        let time = |unit: fn(i64) -> Option<TimeDelta>| match unit(value.parse().ok()?)? {
            span if span == TimeDelta::days(1) => Some(json!("24:00:00").to_string()),
            span if span >= TimeDelta::zero() && span.num_days() == 0 => after_epoch(unit, "%H:%M:%S%.f"),
            _ => None,
        };
        let (millis, micros, nanos) = (
            TimeDelta::try_milliseconds,
            |it| Some(TimeDelta::microseconds(it)),
            |it| Some(TimeDelta::nanoseconds(it)),
        );
        match self.logical_type() {
            _ if value == "null" => Some(value.into()),
            "Date" => after_epoch(TimeDelta::try_days, "%Y-%m-%d"),
            "Timestamp" => timestamp(millis),
            "MicroTimestamp" => timestamp(micros),
            "NanoTimestamp" => timestamp(nanos),
            "Time" => time(millis),
            "MicroTime" => time(micros),
            "NanoTime" => time(nanos),
            // These end in a Z, though they have no zone.
            "IsoDate" | "IsoTime" | "IsoTimestamp" => Some(value.replace("Z\"", "\"")),
            "Decimal" if let Ok(digits) = serde_json::from_str::<String>(value) => {
                decimal(&digits, self.parameters.get("scale")?.parse().ok()?)
            }
            "VariableScaleDecimal" => {
                serde_json::from_str(value).ok().and_then(|it: Scaled| decimal(&it.value, it.scale))
            }
            _ if let Some(items) = &self.items => {
                let values: Vec<&RawValue> = serde_json::from_str(value).ok()?;
                let values: Option<Vec<_>> = values.into_iter().map(|it| items.inside(it)).collect();
                Some(format!("[{}]", values?.join(",")))
            }
            _ if !self.fields.is_empty() => {
                let Members(members) = serde_json::from_str(value).ok()?;
                let members = members.into_iter().map(|(name, value)| {
                    let schema = self.fields.iter().find(|it| it.field == name.0)?;
                    Some(format!("{}:{}", json!(name.0), schema.inside(value)?))
                });
                Some(format!("{{{}}}", members.collect::<Option<Vec<_>>>()?.iter().format(",")))
            }
            _ => Some(value.into()),
        }
    }

    /// A value of an array or a struct.
    fn inside(&self, value: &RawValue) -> Option<String> {
        match self.logical_type() {
            "Json" if value.get() != "null" => serde_json::from_str(value.get()).ok(),
            _ => self.spelled(value),
        }
    }
}

/// The digits are a two's complement integer, most significant byte first, in Base64.
fn decimal(digits: &str, scale: i32) -> Option<String> {
    let bytes = BASE64_STANDARD.decode(digits).ok().filter(|bytes| bytes.len() <= size_of::<i128>())?;
    let first = i128::from(*bytes.first()? as i8);
    let number = bytes[1..].iter().fold(first, |number, &byte| number << 8 | i128::from(byte));
    let (sign, places) = (if number < 0 { "-" } else { "" }, scale.unsigned_abs() as usize);
    match scale {
        -38..=0 => Some(number.checked_mul(10i128.pow(places as u32))?.to_string()),
        1..=38 => {
            let padded = format!("{:0>width$}", number.unsigned_abs(), width = places + 1);
            let (whole, fraction) = padded.split_at(padded.len() - places);
            Some(format!("{sign}{whole}.{fraction}"))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn decimals_keep_their_sign_and_places() {
        let spelled = [("MDk=", 2), ("z8c=", 2), ("+w==", 3), ("AIA=", -1)]
            .map(|(digits, scale)| super::decimal(digits, scale));
        assert_eq!(spelled.map(Option::unwrap), ["123.45", "-123.45", "-0.005", "1280"]);
    }
}
