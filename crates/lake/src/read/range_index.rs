//! An evenly spaced index of pandas, such as one of years. A Parquet file has it only in its metadata.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Field};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

#[derive(Deserialize)]
pub struct RangeIndex {
    /// One that has none only numbers the rows of its frame.
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    pub fn of(footer: &FileMetaData) -> Option<Self> {
        let about = footer.key_value_metadata()?.iter().find(|it| it.key == "pandas")?.value.as_ref()?;
        let about: serde_json::Value = serde_json::from_str(about).ok()?;
        let index = Self::deserialize(&about["index_columns"][0]).ok()?;
        // Each part of a frame that was split has the metadata of the whole, which pandas then ignores too.
        let [start, stop, step] = [index.start, index.stop, index.step].map(i128::from);
        let length = (stop - start + step - step.signum()).checked_div(step)?.max(0);
        (length == footer.num_rows().into()).then_some(index)
    }

    pub fn field(&self) -> Field {
        Field::new(&self.name, DataType::Int64, true)
    }

    /// For the rows with these indexes in the file.
    pub fn values(&self, rows: &[u64]) -> ArrayRef {
        let value = |&row: &u64| self.start.wrapping_add(self.step.wrapping_mul(row as i64));
        Arc::new(Int64Array::from_iter_values(rows.iter().map(value)))
    }
}
