//! A column that was added to a table after a segment was written.

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};

use crate::schema::SHORT_DECIMAL_DIGITS;
use crate::{ColumnStats, DerivedColumn, Outlier, Rows, Segment, convert, stored_integers};

pub(super) struct Constant {
    /// An array of one value.
    pub value: ArrayRef,
    pub stats: ColumnStats,
    pub version: u128,
}

impl DerivedColumn for Constant {
    fn stats(&self) -> &ColumnStats {
        &self.stats
    }

    fn version(&self) -> u128 {
        self.version
    }

    fn read(&self, rows: &Rows, data_type: &DataType) -> Result<ArrayRef> {
        let read_as = match *data_type {
            DataType::Decimal128(digits @ ..=SHORT_DECIMAL_DIGITS, scale) => {
                &DataType::Decimal64(digits, scale)
            }
            _ => data_type,
        };
        Ok(take(&convert(&self.value, read_as)?, &UInt32Array::from_value(0, rows.len()), None)?)
    }

    fn outliers(&self, _: &Segment) -> Result<Vec<Outlier>> {
        Ok(Vec::new())
    }

    fn integers(&self, rows: &Rows) -> Result<Int64Array> {
        let integer = match self.value.as_boolean_opt() {
            _ if self.value.is_null(0) => return Ok(Int64Array::new_null(rows.len())),
            Some(truths) => truths.value(0).into(),
            None => stored_integers(&self.value).ok_or_else(|| Error::bug("a default is no integer"))?[0],
        };
        Ok(Int64Array::from_value(integer, rows.len()))
    }

    fn matching(
        &self,
        rows: &Rows,
        test: &dyn Fn(ArrayRef) -> Result<BooleanBuffer>,
    ) -> Result<BooleanBuffer> {
        Ok(match test(self.value.clone())?.value(0) {
            true => BooleanBuffer::new_set(rows.len()),
            false => BooleanBuffer::new_unset(rows.len()),
        })
    }
}
