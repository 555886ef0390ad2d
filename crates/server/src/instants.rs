//! Inside, an instant is a plain timestamp with a mark. A client knows no such mark, so it gets a timestamp with a zone.

use arrow::array::ArrayRef;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field};
use ballpark_error::Result;
use ballpark_sql::TimeKind;

/// The type in which a column leaves.
pub fn zoned_type(column: &Field) -> DataType {
    match *column.data_type() {
        DataType::Timestamp(unit, None) if TimeKind::of(column).is_instant() => {
            DataType::Timestamp(unit, Some("+00:00".into()))
        }
        ref other => other.clone(),
    }
}

/// A cast, which fails for a value that does not fit. Arrow's own would give a timestamp its zone by way of the calendar,
/// which has no infinity.
pub fn convert(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let cast = |values: &ArrayRef, to: &DataType| {
        cast_with_options(values, to, &CastOptions { safe: false, ..CastOptions::default() })
    };
    Ok(match (values.data_type(), to) {
        (DataType::Timestamp(_, None), DataType::Timestamp(unit, Some(_))) => {
            cast(&cast(&cast(values, &DataType::Timestamp(*unit, None))?, &DataType::Int64)?, to)?
        }
        _ => cast(values, to)?,
    })
}
