//! A small table that is left-joined to a large one is sampled as an inner join, so no sample meets the *empty* groups, in
//! which no row has a partner.
//!
//! Where the groups do not depend on the partners, their keys are listed before the first round, and each estimate shows the
//! ones that it has not met as empty, with no interval. Where they cannot be listed, an answer is not usable while it may lack one.

use std::collections::HashSet;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, new_null_array};
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use ballpark_error::Result;
use ballpark_estimate::{Estimator, Percentile, Width};
use ballpark_sql::{Scalar, widen};
use itertools::Itertools;

use super::{Aggregate, Finish, Groups, View};

/// What is known of the rows that need no partner.
#[derive(Clone, Debug)]
pub struct Unmatched {
    /// The exact answer has no more groups than this, empty or not.
    pub most_groups: f64,
    /// An empty group has no more rows than this.
    pub most_rows: f64,
    /// The partners' inputs, one bit for each, if the groups can be listed without reading them.
    pub listable_without: Option<u64>,
    /// The keys of all the groups, once they have been listed.
    pub keys: Option<RecordBatch>,
}

/// A sample's estimates, followed by groups of which it has no row.
pub(super) struct WithUnmet<'a> {
    pub sample: &'a dyn Estimator,
    pub groups: usize,
}

impl WithUnmet<'_> {
    fn sample_of(&self, group: usize) -> Option<&dyn Estimator> {
        (group < self.sample.groups()).then_some(self.sample)
    }
}

impl Estimator for WithUnmet<'_> {
    fn groups(&self) -> usize {
        self.groups
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.sample_of(group).map_or(0.0, |sample| sample.total(group, measure))
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        self.sample_of(group)?.half_width(group, gradient, confidence)
    }

    fn percentile(&self, group: usize, distribution: usize, p: f64, confidence: f64) -> Option<Percentile> {
        self.sample_of(group)?.percentile(group, distribution, p, confidence)
    }
}

impl Finish {
    /// Takes the keys of all the groups of the exact answer, before any HAVING or LIMIT.
    pub fn set_listed_keys(&mut self, keys: RecordBatch) {
        if let Some(unmatched) = &mut self.unmatched {
            (unmatched.most_groups, unmatched.keys) = (keys.num_rows() as f64, Some(keys));
        }
    }

    /// The groups that a sample has `met`, followed by the listed ones that it has not. `None` if there are none of those.
    pub(super) fn with_unmet_groups(&self, met: &Groups) -> Result<Option<Groups>> {
        let Some(listed) = self.unmatched_beside(met.measures[0].len()).and_then(|it| it.keys.as_ref())
        else {
            return Ok(None);
        };
        let converter =
            RowConverter::new(met.keys.iter().map(|key| SortField::new(key.data_type().clone())).collect())?;
        let listed: Vec<_> = listed
            .columns()
            .iter()
            .zip(&met.keys)
            .map(|(key, of)| widen(key, of.data_type()))
            .try_collect()?;
        let (listed, seen) = (converter.convert_columns(&listed)?, converter.convert_columns(&met.keys)?);
        let known: HashSet<_> = seen.iter().collect();
        let unmet = listed.iter().filter(|key| !known.contains(key)).collect_vec();
        let longer = |totals: &ArrayRef| concat(&[totals, &new_null_array(totals.data_type(), unmet.len())]);
        let measures = met.measures.iter().map(longer).try_collect()?;
        Ok(Some(Groups { keys: converter.convert_rows(seen.iter().chain(unmet))?, measures }))
    }

    /// `None` if no group can be empty, once so many have been met.
    pub(super) fn unmatched_beside(&self, met: usize) -> Option<&Unmatched> {
        self.unmatched.as_ref().filter(|unmatched| (met as f64) < unmatched.most_groups)
    }

    /// Whether the exact answer may return an empty group that is not among `returned`, or one that is among the `wanted`
    /// largest, of which the sample has these sizes.
    pub(super) fn may_lack_an_empty_group(
        &self,
        view: &View,
        (returned, met): (&[u32], usize),
        (wanted, mut sizes): (usize, impl ExactSizeIterator<Item = f64>),
    ) -> Result<bool> {
        let Some(unmatched) = self.unmatched_beside(met) else { return Ok(false) };
        if let Some(passes) = self.having.as_ref().and_then(|having| self.of_an_empty_group(having)) {
            let passes = widen(&passes, &DataType::Boolean)?;
            if passes.as_boolean().true_count() == 0 {
                return Ok(false);
            }
        }
        if let Some(((key, options), &last)) =
            self.order.first().zip(returned.last()).filter(|_| self.is_cut())
        {
            let Some(empty) = self.of_an_empty_group(key) else { return Ok(true) };
            let both = concat(&[&view.evaluate(key, &[last])?, &empty])?;
            if arrow::array::make_comparator(&both, &both, *options)?(0, 1).is_ge() {
                return Ok(true);
            }
        }
        let may_be_large = sizes.len() < wanted || sizes.any(|rows| rows < unmatched.most_rows);
        Ok(self.fetch.is_none_or(|fetch| returned.len() < fetch)
            && (unmatched.keys.is_none() || may_be_large))
    }

    /// `None` if that depends on its keys.
    fn of_an_empty_group(&self, scalar: &Scalar) -> Option<ArrayRef> {
        let column = |&at: &usize| match &self.aggregates[at.checked_sub(self.keys)?] {
            (Aggregate::Count(_) | Aggregate::Distinct { .. }, of) => {
                cast(&Int64Array::from(vec![0]), of).ok()
            }
            (_, of) => Some(new_null_array(of, 1)),
        };
        scalar.evaluate(scalar.columns().iter().map(column).collect::<Option<_>>()?, 1).ok()
    }
}
