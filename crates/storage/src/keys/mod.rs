//! Which keys of a partition are so large that a sample of whole keys would be at their mercy.
//!
//! A key is measured against the typical key, not against the table: one that is nothing to the table can be most
//! of a small group. *Hot* keys are dealt over the slices. *Warm* ones are a few times the usual size, and are read
//! sooner while they are few. Intervals allow for the largest key that is left.
//!
//! A key's rows may lie in any number of segments, and stand out in none. So a load counts each of its keys over the
//! segments that came before it, and leaves a [`Roll`] of the largest in its footers. That is all a query needs, unless
//! some loads ran at once and did not see each other. Their keys are counted by the first queries to read them, in a
//! [`census`]. Either way the answer follows from the segments alone, so every copy has the same.

mod census;
mod counts;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ballpark_error::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::position::position_in;
use crate::{Position, Segment};
pub(crate) use census::{Counted, Rolls};
pub(crate) use counts::{ShardKey, add_up, median};

pub(crate) const MOST_WARM: usize = 128;
/// There must be room for hot keys as well as for warm ones.
const MOST_LISTED: usize = 2 * MOST_WARM;
const WARM_TIMES_MEDIAN: u64 = 2;
const HOT_TIMES_MEDIAN: u64 = 20;
const LEAST_HOT_ROWS: u64 = 32;

pub(crate) fn hot_rows(median: u64) -> u64 {
    LEAST_HOT_ROWS.max(HOT_TIMES_MEDIAN * median)
}

/// The largest keys of some segments, but for those that a footer names as hot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// Each with its rows.
    pub listed: Vec<(Position, u64)>,
    /// No other key has more rows than this.
    pub unlisted: u64,
    /// A key with more rows than this is hot.
    pub hot_rows: u64,
}

/// The keys of one partition that are far larger than usual, in some segments of a table taken together.
#[derive(Default)]
pub struct LargeKeys {
    pub hot: BTreeSet<Position>,
    /// The largest of the others.
    pub warm: BTreeSet<Position>,
    /// No other key has more rows than this.
    pub rows_left: u64,
}

impl LargeKeys {
    /// `stop` is called between the steps of a census, and fails once the work is no longer wanted.
    pub fn of(
        segments: &[&Arc<Segment>],
        positions: &RangeInclusive<Position>,
        stop: &dyn Fn() -> Result<()>,
    ) -> Result<Self> {
        // Small loads never see the partitioned segments. They have a roll of their own, so that a trickle of them
        // does not have the whole partition counted every time.
        let (small, partitioned): (Vec<_>, Vec<_>) =
            segments.iter().partition(|segment| segment.info().partition.is_none());
        let rolls = [census::roll(&small, positions, stop)?, census::roll(&partitioned, positions, stop)?];
        let hot_rows = rolls[0].hot_rows.max(rolls[1].hot_rows);
        let mut counts = add_up(rolls.iter().flat_map(|roll| roll.listed.iter().copied()).collect());

        let named = segments.iter().flat_map(|it| it.hot_keys()).filter(|key| positions.contains(key));
        let together = counts.iter().filter(|&&(_, rows)| rows > hot_rows).map(|(key, _)| key);
        let hot: BTreeSet<_> = named.chain(together).copied().collect();

        let warm_rows = hot_rows * WARM_TIMES_MEDIAN / HOT_TIMES_MEDIAN;
        counts.retain(|(key, rows)| *rows > warm_rows && !hot.contains(key));
        counts.sort_by_key(|&(_, rows)| Reverse(rows));
        let warm: BTreeSet<_> = counts.iter().take(MOST_WARM).map(|&(key, _)| key).collect();

        let largest_left = |roll: &Arc<Roll>| {
            let left = roll.listed.iter().filter(|(key, _)| !hot.contains(key) && !warm.contains(key));
            left.map(|&(_, rows)| rows).fold(roll.unlisted, u64::max)
        };
        let [a, b] = rolls.each_ref().map(largest_left);
        let rows_left = if Self::are_shared(&small, &partitioned, positions)? { a + b } else { a.max(b) };
        Ok(Self { hot, warm, rows_left })
    }

    /// Whether every key is a single row.
    pub fn are_rows(&self) -> bool {
        self.rows_left <= 1 && self.hot.is_empty() && self.warm.is_empty()
    }

    /// Whether any key at these positions has rows both in small loads and in other segments. If none has, a table of
    /// unique keys is still known to be one. New keys mostly count upward, and then nothing need be read.
    pub fn are_shared(
        small: &[&Arc<Segment>],
        others: &[&Arc<Segment>],
        positions: &RangeInclusive<Position>,
    ) -> Result<bool> {
        for segment in small {
            let Some(key) = &segment.counted().key else { continue };
            let range = |segment: &Segment| segment.stats(segment.shard_key().ok()?).range;
            let may_share = |other: &&&Arc<Segment>| {
                range(segment).zip(range(other)).is_none_or(|(a, b)| a.0.max(b.0) <= a.1.min(b.1))
            };
            if !others.iter().any(|other| may_share(&other)) {
                continue;
            }
            let keys = key.count(segment, [segment.rows_of_slice(positions)?])?;
            let sought = keys.iter().map(|&(hash, _)| position_in(hash)).dedup().collect_vec();
            let keys: HashSet<_> = keys.into_iter().map(|(hash, _)| hash).collect();
            for other in others.iter().filter(may_share) {
                if key.count(other, other.rows_of_each(&sought)?)?.iter().any(|(hash, _)| keys.contains(hash))
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl Roll {
    /// Of rolls that each count a key's rows in all the segments before them, so that the greatest figure is the whole.
    fn latest<'a>(rolls: impl Iterator<Item = &'a Self>, positions: &RangeInclusive<Position>) -> Self {
        let (mut all, mut listed) = (Self::default(), BTreeMap::new());
        for roll in rolls {
            all.unlisted = all.unlisted.max(roll.unlisted);
            all.hot_rows = all.hot_rows.max(roll.hot_rows);
            for &(key, rows) in roll.listed.iter().filter(|(key, _)| positions.contains(key)) {
                listed.entry(key).and_modify(|most| *most = rows.max(*most)).or_insert(rows);
            }
        }
        all.listed.extend(listed);
        all.keep_largest(MOST_LISTED);
        all
    }

    pub fn keep_largest(&mut self, most: usize) {
        if self.listed.len() > most {
            let (_, next, _) = self.listed.select_nth_unstable_by_key(most, |&(_, rows)| Reverse(rows));
            self.unlisted = self.unlisted.max(next.1);
        }
        self.listed.retain(|&(_, rows)| rows > self.unlisted);
    }
}

fn rows_at(segment: &Segment, positions: &RangeInclusive<Position>) -> Result<u64> {
    match segment.info() {
        info if info.partition.is_some_and(|partition| partition.positions() == *positions) => {
            Ok(info.stored_rows)
        }
        _ => Ok(segment.rows_of_slice(positions)?.len() as u64),
    }
}
