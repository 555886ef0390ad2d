//! Counting keys over segments whose loads, or compactions, did not see each other.
//!
//! A key with one row in each of 30 loads that ran at once is in no footer's roll, and nothing smaller than the keys
//! themselves can show it. So they are read, as seldom as can be:
//!
//! - Each footer says which segments its load counted. One that counted all the others can speak for itself, and is
//!   left out, and so on backwards. Of loads that ran in turn, none remains.
//! - The result is remembered for that set of segments, for as long as they are open.
//!
//! A census belongs to no task. Each task that needs it takes the next window, so one that is stopped loses only that. None waits
//! for another, whose thread may be one that gets little time: at the end it counts again what others have not finished.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use ballpark_error::Result;
use hashbrown::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{MOST_LISTED, Roll, ShardKey, hot_rows, median, rows_at};
use crate::position::position_in;
use crate::{Position, Segment, SegmentId};

/// Keys are counted in windows of positions, of about so many runs from each segment, so that the counts stay in cache.
const WINDOW_RUNS: u64 = 2048;
const MOST_REMEMBERED: usize = 256;

/// What a load found out about its keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct Counted {
    /// Absent if the table has none.
    pub key: Option<ShardKey>,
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
    of_all: CensusCache<Roll>,
    /// These are kept apart, since they outlast any number of later loads.
    censuses: CensusCache<Mutex<Census>>,
}

/// Each by the sum of its segments' ids, and its positions.
type CensusCache<T> = Mutex<HashMap<(u128, RangeInclusive<Position>), Arc<T>>>;

/// Of these segments together, at these positions.
pub(super) fn roll(
    segments: &[&Arc<Segment>],
    positions: &RangeInclusive<Position>,
    stop: &dyn Fn() -> Result<()>,
) -> Result<Arc<Roll>> {
    let Some(key) = segments.first().and_then(|it| it.counted().key.as_ref()) else {
        return Ok(Arc::default());
    };
    let make = || {
        let (unsettled, settled) = settle(segments);
        let counted = census(key, &unsettled, positions, stop)?;
        let in_footers = settled.iter().map(|segment| &segment.counted().roll);
        Ok(Roll::latest(in_footers.chain([&counted]), positions))
    };
    Ok(remembered(segments, positions, |it| &it.of_all, make)?.unwrap_or_default())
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

/// `None` of no segments. Tasks that want the same thing at once may each make it, and all get the first that was made.
fn remembered<T>(
    segments: &[&Arc<Segment>],
    positions: &RangeInclusive<Position>,
    cache: fn(&Rolls) -> &CensusCache<T>,
    make: impl FnOnce() -> Result<T>,
) -> Result<Option<Arc<T>>> {
    let Some(keeper) = segments.iter().min_by_key(|it| it.info().id) else { return Ok(None) };
    let ids = segments.iter().map(|it| it.info().id.as_u128()).fold(0, u128::wrapping_add);
    let (subject, cache) = ((ids, positions.clone()), cache(keeper.rolls()));
    if let Some(known) = cache.lock().get(&subject) {
        return Ok(Some(known.clone()));
    }
    let (made, mut known) = (Arc::new(make()?), cache.lock());
    if known.len() >= MOST_REMEMBERED {
        known.clear();
    }
    Ok(Some(known.entry(subject).or_insert(made).clone()))
}

/// A count as far as it has come. Its windows give the same roll in any order.
struct Census {
    /// The windows that nobody has finished, those that were begun longest ago first.
    left: VecDeque<RangeInclusive<Position>>,
    roll: Roll,
}

impl Census {
    /// A window to count, and the size of key that is no longer worth listing.
    fn next(&mut self) -> Option<(RangeInclusive<Position>, u64)> {
        let window = self.left.pop_front()?;
        self.left.push_back(window.clone());
        Some((window, self.roll.unlisted))
    }

    fn add(&mut self, window: &RangeInclusive<Position>, found: Roll) {
        let Some(at) = self.left.iter().rposition(|left| left == window) else { return };
        self.left.remove(at);
        self.roll.hot_rows = self.roll.hot_rows.max(found.hot_rows);
        self.roll.unlisted = self.roll.unlisted.max(found.unlisted);
        self.roll.listed.extend(found.listed);
        self.roll.keep_largest(MOST_LISTED);
    }
}

fn census(
    key: &ShardKey,
    segments: &[&Arc<Segment>],
    positions: &RangeInclusive<Position>,
    stop: &dyn Fn() -> Result<()>,
) -> Result<Roll> {
    let begin = || {
        let hot_rows = segments.iter().map(|segment| segment.counted().roll.hot_rows).max().unwrap_or(0);
        let roll = Roll { hot_rows, ..Roll::default() };
        Ok(Mutex::new(Census { left: windows(segments, positions)?.collect(), roll }))
    };
    let Some(census) = remembered(segments, positions, |it| &it.censuses, begin)? else {
        return Ok(Roll::default());
    };
    let named: BTreeSet<_> = segments.iter().flat_map(|segment| segment.hot_keys()).collect();
    let mut counts = HashMap::new();
    for (window, unlisted) in std::iter::from_fn(|| census.lock().next()) {
        for segment in segments {
            stop()?;
            for (hash, rows) in key.count(segment, [segment.rows_at(window.clone())?])? {
                *counts.entry(hash).or_insert(0) += rows;
            }
        }
        let mut found = Roll { unlisted, ..Roll::default() };
        if window.start() == positions.start() {
            // Where every key is in every load, the usual key is far larger than any load knew.
            found.hot_rows = hot_rows(median(counts.values().copied()));
        }
        let sizes = counts.drain().map(|(hash, rows)| (position_in(hash), rows));
        found.listed.extend(sizes.filter(|(key, rows)| *rows > unlisted && !named.contains(key)));
        found.keep_largest(MOST_LISTED);
        census.lock().add(&window, found);
    }
    Ok(census.lock().roll.clone())
}

fn windows(
    segments: &[&Arc<Segment>],
    positions: &RangeInclusive<Position>,
) -> Result<impl Iterator<Item = RangeInclusive<Position>> + use<>> {
    let runs_here = |it: &&Arc<Segment>| {
        Ok(u64::from(it.runs().len()) * rows_at(it, positions)? / it.info().stored_rows.max(1))
    };
    let runs = segments.iter().map(runs_here).sum::<Result<u64>>()?;
    let count = runs.div_ceil(WINDOW_RUNS * segments.len() as u64).max(1);
    let (first, width) = (u64::from(*positions.start()), u64::from(positions.end() - positions.start()) + 1);
    let edge = move |window: u64| first + width * window / count;
    Ok((0..count).map(move |window| edge(window) as Position..=(edge(window + 1) - 1) as Position))
}
