//! Counting keys over segments whose loads, or compactions, did not see each other.
//!
//! A key with one row in each of 30 loads that ran at once is in no footer's roll, and nothing smaller than the keys
//! themselves can show it. So they are read, as seldom as can be:
//!
//! - Each footer says which segments its load counted. One that counted all the others can speak for itself, and is
//!   left out, and so on backwards. Of loads that ran in turn, none remains.
//! - The result is remembered for that set of segments, for as long as they are open.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ballpark_error::Result;
use hashbrown::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{MOST_WARM, Roll, ShardKey, hot_rows, median, rows_at};
use crate::position::position_in;
use crate::{Position, Segment, SegmentId};

/// There must be room for hot keys as well as for warm ones.
const MOST_LISTED: usize = 2 * MOST_WARM;
/// Keys are counted in windows of positions, of about so many runs from each segment, so that the counts stay in cache.
const WINDOW_RUNS: u64 = 2048;
const MOST_REMEMBERED: usize = 256;

/// What a load found out about its keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct Counted {
    /// Absent if the table has none.
    key: Option<ShardKey>,
    /// The [`tag`] of each segment that it counted them in, its own among them. Sorted.
    over: Vec<u32>,
    /// Lists only keys that are in this segment.
    pub roll: Roll,
}

impl Counted {
    pub fn new(key: Option<ShardKey>, over: &[SegmentId], roll: Roll) -> Self {
        Self { key, over: BTreeSet::from_iter(over.iter().copied().map(tag)).into_iter().collect(), roll }
    }

    fn includes(&self, segment: &Segment) -> bool {
        self.over.binary_search(&tag(segment.info().id)).is_ok()
    }
}

fn tag(id: SegmentId) -> u32 {
    id.as_u128() as u32
}

/// The rolls of the sets of segments in which this one has the least id.
#[derive(Default)]
pub(crate) struct Rolls {
    of_all: Shelf,
    /// These are kept apart, since they outlast any number of later loads.
    of_censuses: Shelf,
}

/// Each roll by the sum of its segments' ids, and its positions.
type Shelf = Mutex<HashMap<(u128, RangeInclusive<Position>), Arc<Roll>>>;

/// Of these segments together, at these positions.
pub(super) fn roll(segments: &[&Arc<Segment>], positions: &RangeInclusive<Position>) -> Result<Arc<Roll>> {
    let Some(key) = segments.first().and_then(|it| it.counted().key.as_ref()) else {
        return Ok(Arc::default());
    };
    remembered(
        segments,
        positions,
        |it| &it.of_all,
        || {
            let (unsettled, settled) = settle(segments);
            let counted = remembered(
                &unsettled,
                positions,
                |it| &it.of_censuses,
                || census(key, &unsettled, positions),
            )?;
            let in_footers = settled.iter().map(|segment| &segment.counted().roll);
            Ok(Roll::latest(in_footers.chain([&*counted]), positions))
        },
    )
}

/// Those that need a census, and the others, each of which counted all of those and all before it.
fn settle<'a>(all: &[&'a Arc<Segment>]) -> (Vec<&'a Arc<Segment>>, Vec<&'a Arc<Segment>>) {
    let counted_by = |one: &Segment| all.iter().filter(|it| one.counted().includes(it)).count();
    let mut segments = all.to_vec();
    segments.sort_by_cached_key(|one| (counted_by(one), one.info().id));
    let missed_one = |&at: &usize| !segments[..at].iter().all(|it| segments[at].counted().includes(it));
    let settled = segments.split_off((0..segments.len()).rfind(missed_one).map_or(0, |at| at + 1));
    (segments, settled)
}

/// Queries that want the same roll at once wait for the first.
fn remembered(
    segments: &[&Arc<Segment>],
    positions: &RangeInclusive<Position>,
    shelf: fn(&Rolls) -> &Shelf,
    make: impl FnOnce() -> Result<Roll>,
) -> Result<Arc<Roll>> {
    let Some(keeper) = segments.iter().min_by_key(|it| it.info().id) else { return Ok(Arc::default()) };
    let ids = segments.iter().map(|it| it.info().id.as_u128()).fold(0, u128::wrapping_add);
    let (subject, mut known) = ((ids, positions.clone()), shelf(keeper.rolls()).lock());
    if let Some(roll) = known.get(&subject) {
        return Ok(roll.clone());
    }
    if known.len() >= MOST_REMEMBERED {
        known.clear();
    }
    Ok(known.entry(subject).or_insert(Arc::new(make()?)).clone())
}

fn census(key: &ShardKey, segments: &[&Arc<Segment>], positions: &RangeInclusive<Position>) -> Result<Roll> {
    let named: BTreeSet<_> = segments.iter().flat_map(|segment| segment.hot_keys()).collect();
    let mut hot = segments.iter().map(|segment| segment.counted().roll.hot_rows).max().unwrap_or(0);
    let (mut counts, mut largest, mut unlisted) = (HashMap::new(), Vec::new(), 0);
    for window in windows(segments, positions)? {
        for segment in segments {
            for (hash, rows) in key.count(segment, [segment.rows_at(window.clone())?])? {
                *counts.entry(hash).or_insert(0) += rows;
            }
        }
        if window.start() == positions.start() {
            // Where every key is in every load, the usual key is far larger than any load knew.
            hot = hot.max(hot_rows(median(counts.values().copied())));
        }
        let sizes = counts.drain().map(|(hash, rows)| (position_in(hash), rows));
        largest.extend(sizes.filter(|(key, rows)| *rows > unlisted && !named.contains(key)));
        if largest.len() > MOST_LISTED {
            unlisted = largest.select_nth_unstable_by(MOST_LISTED, |a, b| b.1.cmp(&a.1)).1.1;
            largest.retain(|&(_, rows)| rows > unlisted);
        }
    }
    Ok(Roll { listed: largest, unlisted, short: u64::MAX, hot_rows: hot })
}

fn windows(
    segments: &[&Arc<Segment>],
    positions: &RangeInclusive<Position>,
) -> Result<impl Iterator<Item = RangeInclusive<Position>> + use<>> {
    let runs_here =
        |it: &&Arc<Segment>| Ok(u64::from(it.runs().len()) * rows_at(it, positions)? / it.info().rows.max(1));
    let runs = segments.iter().map(runs_here).sum::<Result<u64>>()?;
    let count = runs.div_ceil(WINDOW_RUNS * segments.len() as u64).max(1);
    let (first, width) = (u64::from(*positions.start()), u64::from(positions.end() - positions.start()) + 1);
    let edge = move |window: u64| first + width * window / count;
    Ok((0..count).map(move |window| edge(window) as Position..=(edge(window + 1) - 1) as Position))
}
