//! From the totals of each group to the rows of an answer.

use arrow::array::{ArrayRef, Float64Array, RecordBatch};
use ballpark_error::{Error, Result};
use ballpark_estimate::Estimator;

/// What the committed rounds have found, one element for each group.
#[derive(Clone, Debug)]
pub struct Groups {
    pub keys: Vec<ArrayRef>,
    /// Totals so far, each of its measure's [`data_type`](crate::Measure::data_type).
    pub measures: Vec<ArrayRef>,
}

#[derive(Clone, Debug)]
pub struct Answer {
    /// Estimated columns are `Float64`.
    pub rows: RecordBatch,
    /// For each column; present for those that are estimated.
    pub bounds: Vec<Option<Bounds>>,
    /// The worst relative half-width among the 20 largest groups. `None` while one of them has no interval.
    pub error: Option<f64>,
    /// How many rows there would be without `max_rows`.
    pub groups: usize,
}

/// NULL means unbounded.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub low: Float64Array,
    pub high: Float64Array,
}

impl Answer {
    pub fn exact(rows: RecordBatch) -> Self {
        Self { bounds: vec![None; rows.num_columns()], error: Some(0.0), groups: rows.num_rows(), rows }
    }
}

#[derive(Clone, Debug)]
pub struct Finish {}

impl Finish {
    pub fn exact(&self, _: &Groups) -> Result<Answer> {
        Err(Error::bug("not written yet"))
    }

    pub fn estimate(
        &self,
        _: &Groups,
        _: &dyn Estimator,
        _confidence: f64,
        _max_rows: usize,
    ) -> Result<Answer> {
        Err(Error::bug("not written yet"))
    }
}
