//! What a writer does to its table, and what others could do that would change its outcome.

use std::collections::BTreeSet;

use ballpark_storage::{DeletedRows, SegmentId, SegmentInfo};
use serde::{Deserialize, Serialize};

/// Other coordinators are told of more rows only by their segments.
const MOST_ANNOUNCED_ROWS: usize = 1 << 16;

/// Stored integers from the first to the second, inclusive.
pub type Bounds = (i64, i64);

/// The changes that overtake a writer, besides those to its own rows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Minds {
    #[default]
    Nothing,
    /// New segments that may have a row in which each of these columns lies within its bounds.
    Rows(Vec<(usize, Bounds)>),
    /// Any write, though no compaction.
    Writes,
    Everything,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stake {
    /// It takes away these rows, and all those of these segments.
    pub(super) rows: DeletedRows,
    pub(super) segments: BTreeSet<SegmentId>,
    /// Present while it is finding its rows again. They may have moved to any segment that this version lacks.
    pub(super) seen: Option<u64>,
    /// Present if it adds segments. It has the range of each column in those, as far as that is known.
    pub(super) brings: Option<Vec<Option<Bounds>>>,
    pub(super) only_compacts: bool,
    pub(super) minds: Minds,
}

impl Stake {
    pub(super) fn bring<'a>(&mut self, segments: impl IntoIterator<Item = &'a SegmentInfo>) {
        let ranges =
            segments.into_iter().map(|it| Vec::from_iter(it.columns.each().map(|stats| stats.range)));
        let both = |(a, b): (Option<Bounds>, Option<Bounds>)| Some((a?.0.min(b?.0), a?.1.max(b?.1)));
        self.brings = ranges.reduce(|a, b| a.into_iter().zip(b).map(both).collect());
    }

    pub(super) fn as_announced(&self) -> Self {
        let mut stake = self.clone();
        if stake.rows.len() > MOST_ANNOUNCED_ROWS {
            stake.segments.extend(std::mem::take(&mut stake.rows).segments());
        }
        stake
    }

    pub(super) fn shares_rows_with(&self, other: &Self) -> bool {
        self.rows.intersects(&other.rows)
            || self.touched().any(|id| other.segments.contains(&id))
            || other.touched().any(|id| self.segments.contains(&id))
    }

    /// Whether its commit could overtake another writer, though they share no row. `had` tells whether a version had a segment.
    pub(super) fn could_overtake(&self, other: &Self, had: &dyn Fn(u64, SegmentId) -> bool) -> bool {
        let is_minded = match &other.minds {
            Minds::Nothing => false,
            Minds::Rows(wanted) => self.brings.as_ref().is_some_and(|ranges| {
                wanted.iter().all(|&(column, (low, high))| {
                    let range = ranges.get(column).copied().flatten();
                    range.is_none_or(|(least, greatest)| least.max(low) <= greatest.min(high))
                })
            }),
            Minds::Writes => !self.only_compacts,
            Minds::Everything => true,
        };
        is_minded || other.seen.is_some_and(|version| self.touched().any(|id| !had(version, id)))
    }

    fn touched(&self) -> impl Iterator<Item = SegmentId> {
        self.rows.segments().chain(self.segments.iter().copied())
    }
}
