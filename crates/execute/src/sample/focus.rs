//! Reading further for some groups than for others.
//!
//! An answer is usable when its largest groups are precise, and the smallest of those needs the most slices.
//! But it has a hundredth of the rows in them. So when a query is grouped by a column of its driver, each of
//! that column's busy values gets a count of pairs of its own, and a slice is joined only for the values that
//! have reached it. The test runs on the stored column, before anything else is decoded.
//!
//! These are strata that cost nothing to load and need no declaring. A group lies wholly in one, so its
//! estimate is just that of a query that has read more pairs. On the way to exact, the other values catch up.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{Periods, WorkerPlan};
use ballpark_storage::text_key;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::dictionary::{is_integer, key_integers};
use crate::lineage::stored_column;

/// How many pairs of every partition have been read, or are to be.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// For all rows.
    pub pairs: u32,
    /// For the values of the focus column that are further than that.
    pub ahead: BTreeMap<i64, u32>,
}

impl Extent {
    pub fn even(pairs: u32) -> Self {
        Self { pairs, ahead: BTreeMap::new() }
    }

    pub fn of(&self, value: Option<i64>) -> u32 {
        value.and_then(|value| self.ahead.get(&value)).map_or(self.pairs, |&pairs| pairs.max(self.pairs))
    }

    /// Of any value.
    pub fn furthest(&self) -> u32 {
        self.ahead.values().copied().fold(self.pairs, u32::max)
    }

    /// Whether no row of `goal` is left to read.
    pub fn reaches(&self, goal: &Self) -> bool {
        self.span(goal).is_empty()
    }

    /// The pairs in which some rows lie between here and `to`.
    pub fn span(&self, to: &Self) -> Range<u32> {
        let moves = self.values(to).map(Some).chain([None]).map(|value| self.of(value)..to.of(value));
        moves
            .filter(|pairs| !pairs.is_empty())
            .reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
            .unwrap_or(0..0)
    }

    /// Those pairs, cut wherever some value begins or ends. The same rows are [due](Self::due) throughout a part.
    pub(super) fn parts(&self, to: &Self) -> impl Iterator<Item = Range<u32>> {
        let (span, values) = (self.span(to), self.values(to).map(Some).chain([None]));
        let cuts = values
            .flat_map(|value| [self.of(value), to.of(value)])
            .map(|cut| cut.clamp(span.start, span.end));
        cuts.sorted_unstable().dedup().tuple_windows().map(|(start, end)| start..end)
    }

    pub(super) fn values<'a>(&'a self, to: &'a Self) -> impl Iterator<Item = i64> + 'a {
        self.ahead.keys().chain(to.ahead.keys().filter(|value| !self.ahead.contains_key(value))).copied()
    }

    /// Which rows of one pair lie between here and `to`.
    pub(crate) fn due(&self, to: &Self, pair: u32) -> Due {
        let is_due = |value| (self.of(value)..to.of(value)).contains(&pair);
        let done = self.values(to).filter(|&value| self.of(Some(value)) > pair).collect();
        let values = self.values(to).filter(|&value| is_due(Some(value)));
        Due { values: (!is_due(None)).then(|| values.collect()), done }
    }
}

/// Values of the focus column.
#[derive(PartialEq)]
pub(crate) struct Due {
    /// Absent for all that are not done.
    pub values: Option<Vec<i64>>,
    pub done: Vec<i64>,
}

/// The group key that a query can be focused by.
#[derive(Clone, Debug, Hash)]
pub struct Focus {
    /// Among the worker plan's groups.
    pub key: usize,
    /// In the driver's table.
    pub column: usize,
    pub is_text: bool,
    /// Present if the key is not the column itself.
    periods: Option<Periods>,
}

impl Focus {
    /// Of the keys that are stored integers, dates or strings of the driver, unchanged, the preferred one, or else the
    /// one with the most values, whose busy ones have the fewest rows between them. Failing those, a period of time.
    pub fn of(worker_plan: &WorkerPlan) -> Option<Self> {
        let focus = |(key, scalar): (usize, &ballpark_sql::Scalar)| {
            let is_text = *scalar.data_type() == DataType::Utf8View;
            let column = stored_column(worker_plan, &worker_plan.rows, scalar)?;
            (is_text || is_integer(scalar.data_type())).then_some(Self {
                key,
                column,
                is_text,
                periods: None,
            })
        };
        let of_periods =
            |it: &Periods| Self { key: it.key, column: it.column, is_text: false, periods: Some(it.clone()) };
        worker_plan
            .groups
            .iter()
            .enumerate()
            .filter_map(focus)
            .chain(worker_plan.periods.iter().map(of_periods))
            .min_by_key(|it| {
                Reverse((
                    worker_plan.preferred_key == Some(it.key),
                    it.periods.is_none(),
                    worker_plan.key_values.get(it.key),
                ))
            })
    }

    pub(super) fn is_of_periods(&self) -> bool {
        self.periods.is_some()
    }

    /// If its values are periods, the ascending ranges of the column that the wanted ones cover.
    pub(super) fn ranges(&self, is_wanted: impl Fn(i64) -> bool) -> Option<Vec<(i64, i64)>> {
        let wanted = self.periods.as_ref()?.values.iter().filter(|(value, _)| is_wanted(*value));
        let joined = |a: (i64, i64), b: (i64, i64)| if a.1 + 1 == b.0 { Ok((a.0, b.1)) } else { Err((a, b)) };
        Some(wanted.map(|&(_, stored)| stored).coalesce(joined).collect())
    }

    /// Each group's value.
    pub(crate) fn values(&self, keys: &[ArrayRef]) -> Result<Vec<Option<i64>>> {
        let key = &keys[self.key];
        Ok(numbers(key)?.iter().enumerate().map(|(row, &value)| key.is_valid(row).then_some(value)).collect())
    }
}

/// A string goes by its hash.
pub(crate) fn numbers(values: &ArrayRef) -> Result<ScalarBuffer<i64>> {
    match values.as_string_view_opt() {
        Some(strings) => Ok(strings.bytes_iter().map(text_key).collect()),
        None => key_integers(values),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn on_the_way_to_exact_each_value_is_read_once_in_each_pair(
            steps in proptest::collection::vec((0..3_u32, proptest::collection::btree_map(-3..3_i64, 0..5_u32, 0..4)), 0..5),
        ) {
            let mut path = vec![Extent::default()];
            for (more, ahead) in steps {
                let last = path[path.len() - 1].clone();
                let mut next = Extent { pairs: last.pairs + more, ..last.clone() };
                next.ahead.extend(ahead.into_iter().map(|(value, more)| (value, last.of(Some(value)) + more)));
                path.push(next);
            }
            path.push(Extent::even(32));
            for (from, to) in path.iter().tuple_windows() {
                prop_assert!(from.parts(to).flatten().eq(from.span(to)));
                prop_assert!(from.parts(to).all(|part| part.map(|pair| from.due(to, pair)).all_equal()));
            }
            for (value, pair) in (-4..4).flat_map(|value| (0..32).map(move |pair| (value, pair))) {
                let reads = |step: &&[Extent]| {
                    let Due { values, done } = step[0].due(&step[1], pair);
                    step[0].span(&step[1]).contains(&pair) && values.map_or(!done.contains(&value), |due| due.contains(&value))
                };
                prop_assert_eq!(path.windows(2).filter(reads).count(), 1);
            }
        }
    }
}
