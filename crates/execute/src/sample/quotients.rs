//! Sizing a segment's rows by a [`Quotient`] that is worked out for each of them.
//!
//! The segment's ordinary span holds all but about one value in 512 at either end. It is reported with each round, and
//! the interval rests on the spans of all segments together. Which rows are listed decides only how fast that narrows.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Float64Type};
use ballpark_error::{Code, Kind, Result};
use ballpark_estimate::{Ends, size_beyond};
use ballpark_finalize::Stop;
use ballpark_plan::Quotient;
use ballpark_storage::{Rows, Segment};
use itertools::Itertools;

use crate::frame::FRAME_ROWS;

const ROWS_PER_OUTLIER: usize = 512;
/// A few wild values in a small load must not widen the intervals of a large table.
const LEAST_OUTLIERS: usize = 4;
const SAMPLED_VALUES: usize = 16 << 10;
/// A value that is only this share of the span beyond it is not worth reading alone.
const NEGLIGIBLE: f64 = 0.25;

#[derive(Default)]
pub struct QuotientIndex {
    /// Absent if every value is listed.
    pub ordinary: Option<Ends>,
    /// Ascending rows, each with its size.
    pub outliers: Vec<(u32, f32)>,
}

impl QuotientIndex {
    /// Of every stored row, deleted or not.
    pub fn of(segment: &Arc<Segment>, quotient: &Quotient, types: &[DataType], stop: Stop) -> Result<Self> {
        match values(&segment.unmasked(), quotient, types, stop) {
            Ok(values) => Ok(Self::of_values(&values, quotient.power)),
            // The query's filters may keep it from the row that failed. The planner's bounds then stand.
            Err(error) if error.kind == Kind::User && error.code != Code::OutOfMemory => {
                stop()?;
                Ok(Self { ordinary: Some((f64::NEG_INFINITY, f64::INFINITY)), ..Self::default() })
            }
            Err(error) => Err(error),
        }
    }

    /// The planner has shown that the query sums only finite values, so its filters keep it from any other.
    fn of_values(values: &[f64], power: i32) -> Self {
        let finite = || (0..).zip(values.iter().copied()).filter(|(_, value)| value.is_finite());
        let step = finite().count().div_ceil(SAMPLED_VALUES).max(1);
        let mut sample = values.iter().copied().step_by(step).filter(|it| it.is_finite()).collect_vec();
        let listed = (sample.len() / ROWS_PER_OUTLIER).max(LEAST_OUTLIERS);
        if sample.len() <= 2 * listed {
            return Self {
                ordinary: None,
                outliers: finite().map(|(row, _)| (row, f32::INFINITY)).collect(),
            };
        }
        let [mut low, mut high] =
            [listed, sample.len() - 1 - listed].map(|n| *sample.select_nth_unstable_by(n, f64::total_cmp).1);
        let near = low - NEGLIGIBLE * (high - low)..=high + NEGLIGIBLE * (high - low);
        let mut far = Vec::new();
        for (row, value) in finite() {
            if !near.contains(&value) {
                far.push((row, value));
            } else if !(low..=high).contains(&value) {
                (low, high) = (low.min(value), high.max(value));
            }
        }
        let sized = |&(row, value): &(u32, f64)| (row, size_beyond((low, high), power, value));
        Self { ordinary: Some((low, high)), outliers: far.iter().map(sized).collect() }
    }
}

/// NULL becomes NaN.
fn values(segment: &Arc<Segment>, quotient: &Quotient, types: &[DataType], stop: Stop) -> Result<Vec<f64>> {
    let end = segment.info().stored_rows as u32;
    let mut all = Vec::with_capacity(end as usize);
    for first in (0..end).step_by(FRAME_ROWS) {
        stop()?;
        let mut rows = Rows::new();
        rows.push(segment, first..end.min(first + FRAME_ROWS as u32));
        let arguments = quotient.columns.iter().map(|&column| rows.read(column, &types[column]));
        let values = quotient.value.evaluate(arguments.try_collect()?, rows.len())?;
        all.extend(values.as_primitive::<Float64Type>().values().iter());
        if let Some(nulls) = values.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| all[first as usize + row] = f64::NAN);
        }
    }
    Ok(all)
}
