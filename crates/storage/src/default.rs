//! The value that a column has in the rows that do not give it one.
//!
//! A column that was added to a table has one, if only NULL: its older segments lack it, and so do the loads of a feed that
//! was written before. It is kept in the column's metadata, so it goes wherever the table's schema does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, UInt32Array};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field};
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use crate::convert;

/// It is stored in the catalog, and must not change. Its value is empty for NULL, and otherwise `=` and a text.
const METADATA_KEY: &str = "ballpark.default";
/// The catalog repeats a default for each segment that lacks its column.
const LONGEST_BYTES: usize = 256;

/// As a text that converts to its column's type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnDefault(Option<String>);

impl ColumnDefault {
    pub const NULL: Self = Self(None);

    /// `None` for a column that every load must give.
    pub fn of(column: &Field) -> Option<Self> {
        column.metadata().get(METADATA_KEY).map(|text| Self(text.strip_prefix('=').map(String::from)))
    }

    /// Of an array of one value, in a stored type.
    pub fn of_value(value: &ArrayRef) -> Result<Self> {
        let text = cast(value, &DataType::Utf8View)?;
        let default = Self(text.as_string_view().iter().flatten().next().map(String::from));
        if default.text().is_some_and(|text| text.len() > LONGEST_BYTES) {
            return Err(Error::user(
                Code::BadValue,
                format!("a default may have {LONGEST_BYTES} bytes at most"),
            ));
        }
        match default.values(value.data_type(), 1) {
            Ok(again) if again.as_ref() == value.as_ref() => Ok(default),
            _ => Err(Error::user(
                Code::BadValue,
                "this value cannot be a default; add the column, and UPDATE it",
            )),
        }
    }

    /// `None` for NULL.
    pub fn text(&self) -> Option<&str> {
        self.0.as_deref()
    }

    /// The column, with this as its default.
    pub fn given_to(&self, mut column: Field) -> Field {
        let stored = self.text().map_or(String::new(), |text| format!("={text}"));
        column.metadata_mut().insert(METADATA_KEY.into(), stored);
        column
    }

    /// The column, with no default.
    pub fn taken_from(mut column: Field) -> Field {
        column.metadata_mut().remove(METADATA_KEY);
        column
    }

    pub fn values(&self, data_type: &DataType, rows: usize) -> Result<ArrayRef> {
        let text: ArrayRef = Arc::new(StringViewArray::from_iter([self.text()]));
        Ok(take(&convert(&text, data_type)?, &UInt32Array::from_value(0, rows), None)?)
    }
}

/// The values of a column in rows that leave it out.
pub fn omitted_values(column: &Field, rows: usize) -> Result<ArrayRef> {
    ColumnDefault::of(column).unwrap_or_default().values(column.data_type(), rows)
}
