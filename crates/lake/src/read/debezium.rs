//! Debezium's records, as Kafka Connect writes them in JSON, with their schemas or without.
//!
//! Each becomes the object of the row that it describes, with the operation beside its columns. A schema says which numbers
//! are dates, times and decimals, and those are spelled out.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::{DateTime, TimeDelta};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::json::{Members, Unescaped};
use super::values::TIMESTAMP;
use crate::{Options, bad_file};

/// The column that has each record's operation.
pub const OPERATION_COLUMN: &str = "__op";
/// A column whose name begins so has a field of each record's `source`.
pub const SOURCE_PREFIX: &str = "source.";
/// PostgreSQL does not send a long value that an update has left as it was.
const UNAVAILABLE: &str = "\"__debezium_unavailable_value\"";

#[derive(Deserialize)]
struct Record<'a> {
    #[serde(borrow)]
    schema: Option<&'a RawValue>,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    op: Option<String>,
    #[serde(borrow)]
    before: Option<Members<'a>>,
    #[serde(borrow)]
    after: Option<Members<'a>>,
    #[serde(borrow)]
    source: Option<Members<'a>>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct FieldSchema {
    field: String,
    #[serde(rename = "type")]
    kind: String,
    name: String,
    fields: Vec<FieldSchema>,
    parameters: HashMap<String, String>,
}

pub struct Debezium {
    /// A field of `source` that is wanted as a column.
    source_field: Option<String>,
    /// The table's primary key, as the records name its columns.
    key: Vec<String>,
    /// The last schema as it was written, since nearly every record repeats it, and its columns that have a logical type.
    schema: (String, HashMap<String, FieldSchema>),
    /// The type that a schema has last declared for each column.
    pub types: HashMap<String, DataType>,
}

impl FieldSchema {
    /// Without the name of whoever defined it.
    fn logical_type(&self) -> &str {
        let prefixes = ["io.debezium.time.", "io.debezium.data.", "org.apache.kafka.connect.data."];
        prefixes.iter().find_map(|prefix| self.name.strip_prefix(prefix)).unwrap_or_default()
    }

    /// `None` leaves it to be guessed from the values.
    fn data_type(&self) -> Option<DataType> {
        let parameter = |name: &str| self.parameters.get(name)?.parse::<u8>().ok().filter(|it| *it <= 38);
        Some(match (self.logical_type(), self.kind.as_str()) {
            ("", "string") | ("Enum", _) => DataType::Utf8View,
            ("", "int8" | "int16" | "int32" | "int64") => DataType::Int64,
            ("", "float" | "double") => DataType::Float64,
            ("", "boolean") => DataType::Boolean,
            ("Date", _) => DataType::Date32,
            ("Timestamp" | "MicroTimestamp" | "ZonedTimestamp", _) => TIMESTAMP,
            ("Decimal", _) => DataType::Decimal128(
                parameter("connect.decimal.precision").unwrap_or(38),
                parameter("scale")? as i8,
            ),
            _ => return None,
        })
    }
}

impl Debezium {
    pub fn new(options: &Options) -> Self {
        let original = |name: &String| {
            let renaming = options.rename.iter().find(|(_, new)| new.eq_ignore_ascii_case(name));
            renaming.map_or(name, |(old, _)| old).clone()
        };
        let key = options.primary_key.iter().map(original).collect();
        Self {
            source_field: options.source_field.clone(),
            key,
            schema: Default::default(),
            types: HashMap::new(),
        }
    }

    /// There are two if an update moves a row to another key, since the old key must then be deleted.
    pub fn rows_of(&mut self, record: &[u8]) -> Result<Vec<String>> {
        let Record { schema, payload, .. } = serde_json::from_slice(record).map_err(malformed)?;
        self.note(schema.map_or("", RawValue::get))?;
        let event = payload.map_or(record, |payload| payload.get().as_bytes());
        let Record { op, before, after, source, .. } = serde_json::from_slice(event).map_err(malformed)?;
        let rows = match (op.as_deref(), &before, &after) {
            (Some("u"), Some(old), Some(new)) if self.key_differs(old, new) => vec![("d", old), ("u", new)],
            (Some(op @ ("c" | "r" | "u")), _, Some(row)) | (Some(op @ "d"), Some(row), _) => vec![(op, row)],
            (Some("m"), ..) => Vec::new(),
            (Some("t"), ..) => {
                return Err(bad_file("it is a TRUNCATE; run that statement, and load the records after it"));
            }
            // Kafka's tombstone follows each deletion.
            (None, ..) if is_tombstone(record) => Vec::new(),
            _ => return Err(malformed("it needs an `op`, and the row in `after` or `before`")),
        };
        rows.into_iter().map(|(op, row)| self.row(op, row, source.as_ref())).collect()
    }

    /// The old row may have only the source's own key, and NULLs.
    fn key_differs(&self, old: &Members, new: &Members) -> bool {
        self.key_of(old).zip(self.key_of(new)).is_some_and(|(old, new)| old != new)
    }

    fn key_of<'a>(&self, Members(columns): &Members<'a>) -> Option<Vec<&'a str>> {
        let value = |name: &String| {
            let (_, value) = columns.iter().find(|(it, _)| it.0.eq_ignore_ascii_case(name))?;
            Some(value.get()).filter(|&value| value != "null" && value != UNAVAILABLE)
        };
        self.key.iter().map(value).collect()
    }

    fn row(&self, op: &str, Members(columns): &Members, source: Option<&Members>) -> Result<String> {
        let mut fields = vec![format!("{}:{}", json!(OPERATION_COLUMN), json!(op))];
        for (Unescaped(name), value) in columns {
            if value.get() == UNAVAILABLE && op != "d" {
                return Err(bad_file(format!(
                    "it lacks the value of {name}; give the source's table REPLICA IDENTITY FULL"
                )));
            }
            let value = match self.schema.1.get(&**name).filter(|_| value.get() != "null") {
                Some(schema) => spelled(value, schema)
                    .ok_or_else(|| bad_file(format!("its {name} is not a {}", schema.name)))?,
                None => value.get().into(),
            };
            fields.push(format!("{}:{value}", json!(name)));
        }
        let wanted = source
            .into_iter()
            .flat_map(|it| &it.0)
            .filter(|(name, _)| self.source_field.as_deref() == Some(&name.0));
        fields.extend(
            wanted.map(|(name, value)| format!("{}:{value}", json!(format!("{SOURCE_PREFIX}{}", name.0)))),
        );
        Ok(format!("{{{}}}", fields.iter().format(",")))
    }

    fn note(&mut self, schema: &str) -> Result<()> {
        if schema != self.schema.0 {
            let envelope = if schema.is_empty() {
                FieldSchema::default()
            } else {
                serde_json::from_str(schema).map_err(malformed)?
            };
            let rows =
                envelope.fields.into_iter().filter(|it| ["before", "after"].contains(&it.field.as_str()));
            let columns = rows.flat_map(|row| row.fields).collect_vec();
            self.types.extend(
                columns.iter().filter_map(|column| Some((column.field.clone(), column.data_type()?))),
            );
            let columns = columns.into_iter().filter(|column| !column.name.is_empty());
            self.schema = (schema.into(), columns.map(|column| (column.field.clone(), column)).collect());
        }
        Ok(())
    }
}

fn is_tombstone(record: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(record)
        .is_ok_and(|it| it.get("payload") == Some(&json!(null)))
}

/// A value of a logical type, as JSON that the loader takes for one.
fn spelled(value: &RawValue, schema: &FieldSchema) -> Option<String> {
    #[derive(Deserialize)]
    struct Scaled {
        scale: i32,
        value: String,
    }
    let after_epoch = |unit: fn(i64) -> Option<TimeDelta>, pattern: &str| {
        let time = DateTime::UNIX_EPOCH.checked_add_signed(unit(value.get().parse().ok()?)?)?;
        Some(json!(time.format(pattern).to_string()).to_string())
    };
    let (millis, micros, nanos) = (
        TimeDelta::try_milliseconds,
        |it| Some(TimeDelta::microseconds(it)),
        |it| Some(TimeDelta::nanoseconds(it)),
    );
    let (timestamp, time) = ("%Y-%m-%d %H:%M:%S%.f", "%H:%M:%S%.f");
    // MySQL's TIME may be longer than a day, which a time of day would hide.
    let within_a_day = |day: i64| value.get().parse().ok().filter(|count| (0..day).contains(count));
    match schema.logical_type() {
        "Date" => after_epoch(TimeDelta::try_days, "%Y-%m-%d"),
        "Timestamp" => after_epoch(millis, timestamp),
        "MicroTimestamp" => after_epoch(micros, timestamp),
        "NanoTimestamp" => after_epoch(nanos, timestamp),
        "Time" => within_a_day(86_400_000).and(after_epoch(millis, time)),
        "MicroTime" => within_a_day(86_400_000_000).and(after_epoch(micros, time)),
        "NanoTime" => within_a_day(86_400_000_000_000).and(after_epoch(nanos, time)),
        "Decimal" if let Ok(digits) = serde_json::from_str::<String>(value.get()) => {
            decimal(&digits, schema.parameters.get("scale")?.parse().ok()?)
        }
        "VariableScaleDecimal" => {
            serde_json::from_str(value.get()).ok().and_then(|it: Scaled| decimal(&it.value, it.scale))
        }
        _ => Some(value.get().into()),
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

fn malformed(why: impl std::fmt::Display) -> Error {
    bad_file(format!("it is not a record of Debezium's ({why})"))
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
