//! The rows that are being built into segments. They stay in the batches they came in, and only one band
//! at a time is copied out, because fresh memory is a large part of what building costs.

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::compute::interleave;
use arrow::datatypes::Schema;
use ballpark_error::{Error, Result};

use super::stats::integer_range;
use crate::normalize;

/// A batch, and a row in it.
pub type Place = (u32, u32);

pub(super) struct Load {
    pub batches: Vec<RecordBatch>,
}

impl Load {
    pub fn new(batches: &[RecordBatch]) -> Result<Self> {
        let batches: Vec<_> = batches.iter().map(normalize).collect::<Result<_>>()?;
        if batches.iter().any(|batch| batch.schema_ref() != batches[0].schema_ref()) {
            return Err(Error::bug("the batches of one load differ in their columns"));
        }
        Ok(Self { batches })
    }

    pub fn len(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }

    /// There must be a batch.
    pub fn schema(&self) -> &Schema {
        self.batches[0].schema_ref()
    }

    /// The least and the greatest value of a column, if it is stored as integers and has any.
    pub fn range_of(&self, column: usize) -> Option<(i64, i64)> {
        let each = self.batches.iter().filter_map(|batch| integer_range(batch.column(column)));
        each.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// Every column of these rows.
    pub fn take(&self, rows: &[Place]) -> Result<Vec<ArrayRef>> {
        let rows: Vec<_> = rows.iter().map(|&(batch, row)| (batch as usize, row as usize)).collect();
        let take = |column: usize| {
            let parts: Vec<&dyn Array> =
                self.batches.iter().map(|batch| batch.column(column).as_ref()).collect();
            Ok(interleave(&parts, &rows)?)
        };
        (0..self.schema().fields().len()).map(take).collect()
    }
}
