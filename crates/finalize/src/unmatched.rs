//! A small table that is left-joined to a large one is sampled as an inner join. No estimate then has the *empty* groups,
//! in which no row has a partner. An answer is not usable while one of those may be among the groups that decide it.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, new_null_array};
use arrow::compute::{cast, concat};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_sql::{Scalar, widen};

use super::{Aggregate, Finish, View};

/// What the catalog tells of the rows that need no partner.
#[derive(Clone, Copy, Debug)]
pub struct Unmatched {
    /// The exact answer has no more groups than this, empty or not.
    pub most_groups: f64,
    /// An empty group has no more rows than this.
    pub most_rows: f64,
}

impl Unmatched {
    /// Whether an empty group may be among so many `wanted` of the largest, of which the sample has these sizes.
    pub fn may_be_among(&self, wanted: usize, mut sizes: impl ExactSizeIterator<Item = f64>) -> bool {
        sizes.len() < wanted || sizes.any(|rows| rows < self.most_rows)
    }
}

impl Finish {
    /// `None` if it cannot lack empty groups, once so many have been met.
    pub(super) fn unmatched_beside(&self, groups: usize) -> Option<Unmatched> {
        self.unmatched.filter(|unmatched| (groups as f64) < unmatched.most_groups)
    }

    /// Whether the exact answer may return an empty group in place of one of `returned`, or among the `wanted` largest.
    pub(super) fn may_lack_an_empty_group(
        &self,
        view: &View,
        returned: &[u32],
        (wanted, sizes): (usize, impl ExactSizeIterator<Item = f64>),
    ) -> Result<bool> {
        let Some(unmatched) = self.unmatched_beside(view.groups.measures[0].len()) else { return Ok(false) };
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
        Ok(self.fetch.is_none_or(|fetch| returned.len() < fetch) && unmatched.may_be_among(wanted, sizes))
    }

    /// `None` if that depends on its keys.
    fn of_an_empty_group(&self, scalar: &Scalar) -> Option<ArrayRef> {
        let column = |&at: &usize| match &self.aggregates[at.checked_sub(self.keys)?] {
            (Aggregate::Count(_), of) => cast(&Int64Array::from(vec![0]), of).ok(),
            (_, of) => Some(new_null_array(of, 1)),
        };
        scalar.evaluate(scalar.columns().iter().map(column).collect::<Option<_>>()?, 1).ok()
    }
}
