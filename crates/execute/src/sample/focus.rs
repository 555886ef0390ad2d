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
use ballpark_plan::Recipe;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::dictionary::{is_integer, key_integers};
use crate::lineage::stored_column;

/// With more values than this ahead of the rest, testing for them costs more than it saves.
pub const MOST_VALUES: usize = 64;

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

    /// The least that reaches as far, in slices so many times as large.
    pub fn coarser(&self, times: u32) -> Self {
        let pairs = self.pairs.div_ceil(times);
        let ahead = self.ahead.iter().map(|(&value, ahead)| (value, ahead.div_ceil(times)));
        Self { pairs, ahead: ahead.filter(|&(_, ahead)| ahead > pairs).collect() }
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

    fn values<'a>(&'a self, to: &'a Self) -> impl Iterator<Item = i64> + 'a {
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
#[derive(Clone, Copy, Debug, Hash)]
pub struct Focus {
    /// Among the recipe's groups.
    pub key: usize,
    /// In the driver's table.
    pub column: usize,
    pub is_text: bool,
}

impl Focus {
    /// Of the keys that are stored integers, dates or strings of the driver, unchanged, the preferred one, or else the
    /// one with the most values, whose busy ones have the fewest rows between them.
    pub fn of(recipe: &Recipe) -> Option<Self> {
        let focus = |(key, scalar): (usize, &ballpark_sql::Scalar)| {
            let is_text = *scalar.data_type() == DataType::Utf8View;
            let column = stored_column(recipe, &recipe.rows, scalar)?;
            (is_text || is_integer(scalar.data_type())).then_some(Self { key, column, is_text })
        };
        recipe
            .groups
            .iter()
            .enumerate()
            .filter_map(focus)
            .min_by_key(|it| Reverse((recipe.preferred_key == Some(it.key), recipe.key_values.get(it.key))))
    }

    /// Each group's value.
    pub(crate) fn values(&self, keys: &[ArrayRef]) -> Result<Vec<Option<i64>>> {
        let key = &keys[self.key];
        Ok(numbers(key)?.iter().enumerate().map(|(row, &value)| key.is_valid(row).then_some(value)).collect())
    }
}

/// A string goes by its hash. Two that share one are merely read for together.
pub(crate) fn numbers(values: &ArrayRef) -> Result<ScalarBuffer<i64>> {
    match values.as_string_view_opt() {
        Some(strings) => Ok(strings.bytes_iter().map(|bytes| xxh3_64(bytes) as i64).collect()),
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
