//! The groups' keys and aggregates as columns of their SQL types, estimated if there is an estimator.

use arrow::array::{ArrayRef, AsArray, Float64Array, UInt32Array, new_null_array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Float64Type};
use ballpark_error::Result;
use ballpark_estimate::Estimator;
use ballpark_sql::{Scalar, widen};
use itertools::Itertools;

use super::delta::{Cell, Evidence};
use super::formula::Formula;
use super::luck::Confidence;
use super::{Finish, GROUPS_IN_A_STEP, Groups, Stop, order};

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub finish: &'a Finish,
    pub groups: &'a Groups,
    pub estimator: Option<&'a dyn Estimator>,
    /// The groups' measures as floats. Empty unless there is an estimator.
    pub counted: &'a [Float64Array],
    pub stop: Stop<'a>,
}

impl View<'_> {
    /// Those with the most joined rows, the largest first.
    pub fn largest(&self, rows: &[u32], size: impl Fn(usize) -> f64, most: usize) -> Result<Vec<u32>> {
        let sized = rows.iter().map(|&group| (size(group as usize), group)).collect();
        let tie = |group: u32| self.finish.rank_in_a_tie(group);
        let larger = |a: &(f64, u32), b: &(f64, u32)| b.0.total_cmp(&a.0).then(tie(a.1).cmp(&tie(b.1)));
        Ok(order::first(sized, most, larger, self.stop)?.into_iter().map(|(_, group)| group).collect())
    }

    pub fn evaluate(&self, scalar: &Scalar, rows: &[u32]) -> Result<ArrayRef> {
        if rows.len() > GROUPS_IN_A_STEP {
            let steps: Vec<_> =
                rows.chunks(GROUPS_IN_A_STEP).map(|rows| self.evaluate(scalar, rows)).try_collect()?;
            ballpark_memory::afford(rows.len() * size_of::<i128>())?;
            return Ok(concat(&steps.iter().map(AsRef::as_ref).collect_vec())?);
        }
        (self.stop)()?;
        let rows = UInt32Array::from(rows.to_vec());
        let column =
            |&at: &usize| match at.checked_sub(self.finish.keys).map(|at| &self.finish.aggregates[at]) {
                None => Ok(take(&self.groups.keys[at], &rows, None)?),
                Some((aggregate, of)) => match self.estimator {
                    Some(estimator) => aggregate.estimated(of, self.groups, estimator, &rows),
                    None => aggregate.exact(of, self.groups, &rows),
                },
            };
        let values = scalar.evaluate(scalar.columns().iter().map(column).try_collect()?, rows.len());
        let is_estimate =
            self.estimator.is_some() && scalar.columns().iter().any(|&at| at >= self.finish.keys);
        match values {
            // A count that is zero so far may be a divisor. Only the exact answer may fail by it.
            Err(_) if is_estimate => Ok(new_null_array(scalar.data_type(), rows.len())),
            values => values,
        }
    }

    /// Each row has a confidence of its own.
    pub fn cells(
        &self,
        formula: &Formula,
        estimator: &dyn Estimator,
        rows: &[u32],
        confidences: &[Confidence],
    ) -> Result<Vec<Cell>> {
        let given: Vec<_> = formula.given.iter().map(|scalar| self.floats(scalar, rows)).try_collect()?;
        let evidence = Evidence::of_groups(estimator, self.counted, &given);
        let cell = |(row, &group): (usize, &u32)| {
            (self.stop)().map(|()| evidence.cell(formula, row, group as usize, confidences[row]))
        };
        rows.iter().enumerate().map(cell).collect()
    }

    pub fn floats(&self, scalar: &Scalar, rows: &[u32]) -> Result<Float64Array> {
        Ok(widen(&self.evaluate(scalar, rows)?, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
    }
}
