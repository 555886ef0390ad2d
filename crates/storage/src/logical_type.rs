//! SQL types that share their stored type with another, as Parquet's logical types do. A mark in the column's metadata
//! tells them apart, so segments know nothing of them.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringViewArray};
use arrow::compute::kernels::cast_utils::string_to_time_nanoseconds;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::temporal_conversions::time64ns_to_time;
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogicalType {
    /// A DECIMAL(38, 0) that SQL takes for an integer.
    HugeInt,
    /// A DECIMAL(18, 3) that was declared with no precision, so nobody has asked for values to be rounded to it.
    BareDecimal,
    /// These two are texts in one canonical spelling, which sorts and compares as the values do.
    Time,
    Uuid,
    /// A list or a map, as JSON text.
    Json,
    /// A timestamp that came with a zone, and is stored in UTC. Its day is that of the session's zone.
    Instant,
}

impl LogicalType {
    const ALL: [Self; 6] =
        [Self::HugeInt, Self::BareDecimal, Self::Time, Self::Uuid, Self::Json, Self::Instant];

    /// As SQL declares it.
    pub fn name(self) -> &'static str {
        match self {
            Self::HugeInt => "HUGEINT",
            Self::BareDecimal => "DECIMAL",
            Self::Time => "TIME",
            Self::Uuid => "UUID",
            Self::Json => "JSON",
            Self::Instant => "TIMESTAMPTZ",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        let name = if name.eq_ignore_ascii_case("NUMERIC") { "DECIMAL" } else { name };
        Self::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name))
    }

    pub const fn stored_type(self) -> DataType {
        match self {
            Self::HugeInt => DataType::Decimal128(38, 0),
            Self::BareDecimal => DataType::Decimal128(18, 3),
            Self::Time | Self::Uuid | Self::Json => DataType::Utf8View,
            Self::Instant => DataType::Timestamp(TimeUnit::Microsecond, None),
        }
    }

    /// These keys are stored in the catalog, and must not change.
    pub fn metadata_key(self) -> &'static str {
        match self {
            Self::HugeInt => "ballpark.hugeint",
            Self::BareDecimal => "ballpark.bare_decimal",
            Self::Time => "ballpark.time",
            Self::Uuid => "ballpark.uuid",
            Self::Json => "ballpark.json",
            Self::Instant => "ballpark.instant",
        }
    }

    /// The logical type of a stored column, or of the column that would store this one.
    pub fn of(field: &Field) -> Option<Self> {
        let kind = field.data_type();
        let fits = |stored: DataType| stored == *kind || stored.is_string() && kind.is_string();
        match kind {
            DataType::Time32(_) | DataType::Time64(_) => Some(Self::Time),
            DataType::Timestamp(_, Some(_)) => Some(Self::Instant),
            _ => Self::marked(field).filter(|it| fits(it.stored_type())),
        }
    }

    /// Also of a column of an answer whose values have yet to be cast to the stored type.
    pub fn marked(field: &Field) -> Option<Self> {
        Self::ALL.into_iter().find(|it| field.metadata().contains_key(it.metadata_key()))
    }

    pub fn field(self, name: impl Into<String>) -> Field {
        Field::new(name, self.stored_type(), true)
            .with_metadata([(self.metadata_key().into(), "true".into())].into())
    }

    /// A column of the same stored type, with this mark in place of any other. It keeps its id and its default.
    pub fn given_to(self, column: &Field) -> Field {
        let mut metadata = column.metadata().clone();
        metadata.retain(|key, _| key != LOCAL_TIME && Self::ALL.iter().all(|it| it.metadata_key() != key));
        metadata.insert(self.metadata_key().into(), "true".into());
        column.clone().with_metadata(metadata)
    }

    /// The spelling in which a value is stored.
    pub fn canonical(self, text: &str) -> Result<String> {
        let (canonical, example) = match self {
            Self::Time => (time_of_day(text.trim()), "12:30:00"),
            Self::Uuid => {
                (Uuid::try_parse(text.trim()).ok().map(String::from), "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
            }
            Self::HugeInt | Self::BareDecimal | Self::Json | Self::Instant => return Ok(text.into()),
        };
        canonical.ok_or_else(|| {
            let name = self.name();
            let advice = format!("mend it, or use VARCHAR in place of {name}");
            Error::user(Code::BadValue, format!("'{text:.40}' is not a {name} such as '{example}'; {advice}"))
        })
    }
}

/// In the metadata of a timestamp that is known to be no [`LogicalType::Instant`]. Earlier releases marked neither. It is stored
/// in the catalog, and must not change.
pub const LOCAL_TIME: &str = "ballpark.local_time";

/// The same column, which is known to be a local time if it is a timestamp and no instant.
pub fn local_unless_instant(column: Field) -> Field {
    match (column.data_type(), LogicalType::of(&column)) {
        (DataType::Timestamp(..), None) => {
            let marks = column.metadata().clone().into_iter().chain([(LOCAL_TIME.into(), "true".into())]);
            column.with_metadata(marks.collect())
        }
        _ => column,
    }
}

/// In the metadata of a schema whose columns are to be stored with just the marks that they have, as those of a backup are.
pub const AS_MARKED: &str = "ballpark.as_marked";

/// [`local_unless_instant`] for each column, unless the schema is [`AS_MARKED`].
pub fn with_local_times(schema: &Schema) -> SchemaRef {
    if schema.metadata().contains_key(AS_MARKED) {
        return schema.clone().into();
    }
    let fields = schema.fields().iter().map(|it| local_unless_instant(Field::clone(it)));
    Arc::new(Schema::new_with_metadata(fields.collect::<Vec<_>>(), schema.metadata().clone()))
}

/// The column that stores another's values as this type, with its marks.
pub fn stored_like(column: &Field, stored: DataType, logical: Option<LogicalType>) -> Field {
    let field = stored_field(column.name(), stored, logical);
    if column.metadata().contains_key(LOCAL_TIME) { local_unless_instant(field) } else { field }
}

/// A column that has a logical type, or else just a stored one.
pub fn stored_field(name: impl Into<String>, stored: DataType, logical: Option<LogicalType>) -> Field {
    match logical {
        Some(logical) => logical.field(name),
        None => Field::new(name, stored, true),
    }
}

/// Values of a column's stored type, in the spelling that the column keeps.
pub fn canonicalize(values: ArrayRef, column: Option<LogicalType>) -> Result<ArrayRef> {
    let Some(logical @ (LogicalType::Time | LogicalType::Uuid)) = column else {
        return Ok(values);
    };
    let texts = values.as_string_view().iter().map(|text| text.map(|it| logical.canonical(it)).transpose());
    Ok(Arc::new(texts.collect::<Result<StringViewArray>>()?))
}

/// For DataFusion, which would pass a mark on to values that are computed, and compares it along with types.
pub fn without_logical_types(table: &SchemaRef) -> SchemaRef {
    if table.fields().iter().all(|field| field.metadata().is_empty()) {
        return table.clone();
    }
    let fields = table.fields().iter().map(|it| Field::new(it.name(), it.data_type().clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// An offset is ignored, as it is by PostgreSQL's TIME. JDBC's `setTime` sends one after the local time.
fn time_of_day(text: &str) -> Option<String> {
    // SQL's TIME includes the end of the day, and Arrow's does not.
    if ["24:00", "24:00:00"].contains(&text) {
        return Some("24:00:00".into());
    }
    let is_offset = |it: &str| it.split(':').all(|part| part.len() == 2 && part.parse::<u8>().is_ok());
    let clock = text.split_once(['+', '-']).filter(|(clock, offset)| has_seconds(clock) && is_offset(offset));
    let nanoseconds = string_to_time_nanoseconds(clock.map_or(text, |(clock, _)| clock)).ok()?;
    Some(time64ns_to_time(nanoseconds)?.to_string())
}

/// Without them, `09:00-17:00` is more likely a range than a time with an offset.
fn has_seconds(clock: &str) -> bool {
    clock.matches(':').count() == 2
}

#[cfg(test)]
mod tests {
    use super::LogicalType::Time;

    #[test]
    fn canonical_times_sort_as_texts() {
        let times =
            ["0:00", "9:05", "12:30:00+02", "12:30:00.000001", "12:30:00.5", "12:30:00.5001", "1:00 PM"];
        let canonical = times.map(|time| Time.canonical(time).unwrap());
        assert!(canonical.is_sorted_by(|a, b| a < b), "{canonical:?}");
        assert_eq!(Time.canonical("12:30:00.000-05:30").unwrap(), "12:30:00");
        assert!(["930", "25:00", "09:00-17:00", ""].iter().all(|text| Time.canonical(text).is_err()));
    }
}
