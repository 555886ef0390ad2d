//! The type in which a client is asked for a parameter, if it has stated none.

use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_sql::{ParameterType, TimeKind};
use ballpark_storage::LogicalType;
use pgwire::api::Type;

use super::lists::ITEM_TYPES;
use super::values::{literal, pg_type, read_numeric};

pub struct Asked {
    pub oid: u32,
    /// That of the parameter's place. A driver that is asked for an integer cuts 1.5 down to one, so it is asked for a numeric.
    pub own: u32,
}

impl Asked {
    /// JDBC may state this type when it sends the statement again. So if the client `sees_instants`, it is never asked for a
    /// plain timestamp unless by a cast, since that drops its offset.
    pub fn of(inferred: Option<&ParameterType>, is_list: bool, sees_instants: bool) -> Self {
        let Some(inferred) = inferred else { return Self { oid: Type::TEXT.oid(), own: Type::TEXT.oid() } };
        let own = match &inferred.data_type {
            _ if sees_instants && inferred.is_beside_timestamp() => {
                type_for_offset(inferred).unwrap_or(Type::TEXT)
            }
            _ if inferred.time_kind == Some(TimeKind::Instant) => Type::TIMESTAMPTZ,
            _ if inferred.logical == Some(LogicalType::Uuid) => Type::UUID,
            _ if inferred.logical == Some(LogicalType::Time) => Type::TIME,
            DataType::Time64(_) => Type::TIME,
            other => pg_type(other).0,
        };
        let may_have_fraction = inferred.data_type.is_integer() && !inferred.is_demanded;
        let asked = if may_have_fraction { &Type::NUMERIC } else { &own };
        let array = ITEM_TYPES
            .into_iter()
            .find(|(_, item)| item == asked)
            .map_or(Type::TEXT_ARRAY, |(array, _)| array);
        Self { oid: if is_list { array.oid() } else { asked.oid() }, own: own.oid() }
    }

    /// Of a value in the binary format.
    pub fn literal(&self, value: &[u8]) -> Result<String> {
        let number = (self.oid != self.own).then(|| read_numeric(value)).flatten();
        match number.and_then(|it| it.parse::<i64>().ok()) {
            Some(whole) => Ok(whole.to_string()),
            None => literal(Some(value), self.oid, true),
        }
    }
}

/// Whether a parameter's text is like those of JDBC's `setTimestamp`, which sends no type.
pub fn has_offset(value: &[u8]) -> bool {
    value.first().is_some_and(u8::is_ascii_digit)
        && str::from_utf8(value).is_ok_and(ballpark_sql::dialect::has_zone)
}

/// The type of such a parameter beside a timestamp. One that is unmarked may be an instant or not, so there it has none, and
/// its offset is refused.
pub fn type_for_offset(inferred: &ParameterType) -> Option<Type> {
    match inferred.time_kind.filter(|_| inferred.is_beside_timestamp())? {
        TimeKind::Local => Some(Type::TIMESTAMP),
        TimeKind::Unmarked => None,
        TimeKind::Instant => Some(Type::TIMESTAMPTZ),
    }
}
