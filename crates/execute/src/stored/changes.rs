//! Which keys of a partner have changed, and when.
//!
//! A side file has the partner's values as they were at one *mark*. A query at another mark can trust it for every key
//! that no change between the two has touched. So the log need only never miss a key, and it knows keys by their
//! positions. A change of too many rows is known only by the range of their keys.
//!
//! ```text
//! step      0        1              2                   3
//! mark      a        b              c                   d
//! touched            keys 5 and 9   keys 100 to 10⁷     key 9
//! ```
//!
//! At mark `d`, a file of mark `a` for a segment whose keys are 20 to 90 is current. For keys of 1 to 90 it is patched:
//! 5 and 9 are sought. For keys of 1 to 200 it is of no use.

use arrow::buffer::NullBuffer;
use ballpark_sql::Edition;
use ballpark_storage::{Position, test_each};
use hashbrown::HashMap;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::recall::Recalled;
use super::touched::TouchedSegments;
use crate::sample::digest;

/// The filter in front of the positions lets about one in so many others through.
const FILTER_BITS_A_KEY: usize = 32;
const MOST_FILTER_BITS: usize = 1 << 27;

/// Stands for the rows of a table, however they are cut into segments, and for the numbers of its columns.
pub type Mark = u64;

pub fn mark_of(edition: &Edition) -> Mark {
    digest((edition.table, edition.last_loads[0], edition.rows)) as Mark
}

/// The least and the greatest stored integer of some keys. Keys of other types may be anything.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyRange(pub i64, pub i64);

impl KeyRange {
    pub const ALL: Self = Self(i64::MIN, i64::MAX);
    pub const NONE: Self = Self(i64::MAX, i64::MIN);

    pub fn of(range: Option<(i64, i64)>) -> Self {
        range.map_or(Self::ALL, |(low, high)| Self(low, high))
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }

    fn overlaps(self, other: Self) -> bool {
        self.0.max(other.0) <= self.1.min(other.1)
    }
}

/// The shard keys of the rows that came or went between two marks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub from: Mark,
    pub to: Mark,
    /// A version of the catalog by which it had happened.
    pub version: u64,
    pub positions: Vec<Position>,
    /// Of the keys at those positions.
    pub listed: KeyRange,
    /// The columns in which each of those keys has the same values as before. The shard key is among them if the same
    /// keys are present.
    pub spared: Vec<usize>,
    /// Any key in this range may have changed too, in any column.
    pub unlisted: KeyRange,
}

impl Change {
    /// One that touches no key.
    pub fn between(from: Mark, to: Mark, version: u64) -> Self {
        Self {
            from,
            to,
            version,
            positions: Vec::new(),
            spared: Vec::new(),
            listed: KeyRange::NONE,
            unlisted: KeyRange::NONE,
        }
    }
}

/// What a side file is worth to a query.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Standing {
    Current,
    /// It is right but for the keys that have changed since this step.
    Patched(u32),
    Useless,
}

/// It only grows, so a task may rely on what it has seen of it. To forget its oldest changes is to make another.
pub struct ChangeLog {
    state: RwLock<State>,
    pub(super) recalled: Recalled,
    pub(super) touched: TouchedSegments,
}

#[derive(Default)]
struct State {
    /// By step. The first only says where the log begins.
    changes: Vec<Change>,
    steps: HashMap<Mark, u32>,
    last_changed: HashMap<Position, u32>,
    /// A bit for the low bits of each of those positions.
    filter: Vec<u32>,
    /// Of every step.
    of_any: Extremes,
    /// For each column that some step has spared, of the steps that have not.
    by_column: HashMap<usize, Extremes>,
    unlisted: Vec<(u32, KeyRange)>,
    listed: usize,
}

/// The steps whose least listed key is less than that of any later one, and the same for the greatest.
#[derive(Clone, Default)]
struct Extremes {
    lows: Vec<(u32, i64)>,
    highs: Vec<(u32, i64)>,
}

impl Extremes {
    fn push(&mut self, step: u32, KeyRange(low, high): KeyRange) {
        self.lows.truncate(self.lows.partition_point(|&(_, earlier)| earlier < low));
        self.highs.truncate(self.highs.partition_point(|&(_, earlier)| earlier > high));
        self.lows.push((step, low));
        self.highs.push((step, high));
    }

    fn after(&self, step: u32) -> KeyRange {
        let ends = later(&self.lows, step).first().zip(later(&self.highs, step).first());
        ends.map_or(KeyRange::NONE, |(low, high)| KeyRange(low.1, high.1))
    }
}

impl ChangeLog {
    /// One that begins at the mark that this change led to.
    pub fn after(first: &Change) -> Self {
        let mut state = State::default();
        state.push(Change::between(first.to, first.to, first.version));
        Self { state: state.into(), recalled: Recalled::default(), touched: TouchedSegments::default() }
    }

    /// Its last mark, and a version of the catalog by which that had been reached.
    pub fn head(&self) -> (Mark, u64) {
        let state = self.state.read();
        let last = &state.changes[state.changes.len() - 1];
        (last.to, last.version)
    }

    /// Returns false, and does nothing, unless the change begins where the log ends.
    pub fn append(&self, change: Change) -> bool {
        let mut state = self.state.write();
        let follows = state.changes.last().is_some_and(|last| last.to == change.from);
        if follows {
            state.push(change);
        }
        follows
    }

    pub fn step_of(&self, mark: Mark) -> Option<u32> {
        self.state.read().steps.get(&mark).copied()
    }

    /// How many steps it has, and how many positions those list.
    pub fn size(&self) -> (usize, usize) {
        let state = self.state.read();
        (state.changes.len(), state.listed)
    }

    /// From this step on.
    pub fn changes(&self, step: u32) -> Vec<Change> {
        self.state.read().changes[step as usize..].to_vec()
    }

    /// Of a file that was made at one mark, for a query at another. `keys` are those of the file's segment.
    /// `column` is the one that it has, if that depends on nothing but the shard key.
    pub fn standing(&self, (file, query): (Mark, Mark), keys: KeyRange, column: Option<usize>) -> Standing {
        if file == query {
            return Standing::Current;
        }
        let state = self.state.read();
        let Some((&file, &query)) = state.steps.get(&file).zip(state.steps.get(&query)) else {
            return Standing::Useless;
        };
        let (first, last) = (file.min(query), file.max(query));
        if later(&state.unlisted, first).iter().any(|&(step, range)| step <= last && range.overlaps(keys)) {
            return Standing::Useless;
        }
        let listed = column.and_then(|column| state.by_column.get(&column)).unwrap_or(&state.of_any);
        if listed.after(first).overlaps(keys) { Standing::Patched(first) } else { Standing::Current }
    }

    /// Its last step, and the last that had keys which it did not list.
    pub(super) fn last_steps(&self) -> (u32, u32) {
        let state = self.state.read();
        (state.changes.len() as u32 - 1, state.unlisted.last().map_or(0, |&(step, _)| step))
    }

    /// For each row, the last step that has listed the position of its shard key, or else zero.
    pub(super) fn last_listed(&self, positions: &[Position], nulls: Option<&NullBuffer>) -> Vec<u32> {
        let (state, mut steps) = (self.state.read(), vec![0; positions.len()]);
        let filter = &state.filter[..];
        let likely = test_each(positions, move |position| {
            let (word, bit) = place(position, filter.len());
            // SAFETY: a log has a step from the first, and so a filter, within which `place` stays.
            unsafe { filter.get_unchecked(word) & bit != 0 }
        });
        for row in likely.set_indices().filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row))) {
            steps[row] = state.last_changed.get(&positions[row]).copied().unwrap_or(0);
        }
        steps
    }
}

impl State {
    fn push(&mut self, change: Change) {
        let step = self.changes.len() as u32;
        self.steps.insert(change.to, step);
        self.last_changed.extend(change.positions.iter().map(|&position| (position, step)));
        self.listed += change.positions.len();

        let words = (FILTER_BITS_A_KEY * self.last_changed.len()).clamp(1 << 16, MOST_FILTER_BITS) / 32;
        let set = |filter: &mut [u32], &position: &Position| {
            let (word, bit) = place(position, filter.len());
            filter[word] |= bit;
        };
        if words > self.filter.len() {
            self.filter = vec![0; words.next_power_of_two()];
            self.last_changed.keys().for_each(|position| set(&mut self.filter, position));
        } else {
            change.positions.iter().for_each(|position| set(&mut self.filter, position));
        }

        for &column in &change.spared {
            self.by_column.entry(column).or_insert_with(|| self.of_any.clone());
        }
        let changed = self.by_column.iter_mut().filter(|(column, _)| !change.spared.contains(column));
        changed.map(|(_, its)| its).chain([&mut self.of_any]).for_each(|it| it.push(step, change.listed));
        if change.unlisted != KeyRange::NONE {
            self.unlisted.push((step, change.unlisted));
        }
        self.changes.push(change);
    }
}

/// In a filter of a power of two of words.
#[inline]
fn place(position: Position, words: usize) -> (usize, u32) {
    ((position as usize / 32) & (words - 1), 1 << (position % 32))
}

fn later<T>(by_step: &[(u32, T)], step: u32) -> &[(u32, T)] {
    &by_step[by_step.partition_point(|(other, _)| *other <= step)..]
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};
    use ballpark_storage::positions;
    use itertools::Itertools;

    use super::*;

    fn listing(from: Mark, keys: &[i64]) -> Change {
        let listed = keys.iter().fold(KeyRange::NONE, |range, &key| range.and(KeyRange(key, key)));
        let keys: ArrayRef = Arc::new(Int64Array::from(keys.to_vec()));
        Change {
            positions: positions(Some(&keys), keys.len(), 0),
            listed,
            ..Change::between(from, from + 1, 0)
        }
    }

    /// That of the module's header, with marks 0 to 3.
    fn example() -> ChangeLog {
        let log = ChangeLog::after(&Change::between(0, 0, 0));
        let large = Change { unlisted: KeyRange(100, 10_000_000), ..Change::between(1, 2, 0) };
        assert!([listing(0, &[5, 9]), large, listing(2, &[9])].into_iter().all(|it| log.append(it)));
        log
    }

    #[test]
    fn a_file_is_judged_by_the_changes_between_it_and_the_query_in_either_order() {
        let log = example();
        for (file, query) in [(0, 3), (3, 0)] {
            assert_eq!(log.standing((file, query), KeyRange(20, 90), None), Standing::Current);
            assert_eq!(log.standing((file, query), KeyRange(1, 90), None), Standing::Patched(0));
            assert_eq!(log.standing((file, query), KeyRange(1, 200), None), Standing::Useless);
        }
        assert_eq!(log.standing((2, 3), KeyRange(1, 8), None), Standing::Current);
        assert_eq!(log.standing((2, 3), KeyRange::ALL, None), Standing::Patched(2));
        assert_eq!(log.standing((0, 77), KeyRange(20, 90), None), Standing::Useless);
        assert_eq!(log.standing((77, 77), KeyRange::ALL, None), Standing::Current);
    }

    #[test]
    fn a_column_is_patched_only_for_the_changes_that_have_not_spared_it() {
        let log = example();
        assert!(log.append(Change { spared: vec![1, 2], ..listing(3, &[50]) }));
        assert!(log.append(Change { spared: vec![1], ..listing(4, &[60]) }));
        let of = |file, keys, column| log.standing((file, 5), keys, column);
        assert_eq!(of(3, KeyRange::ALL, Some(1)), Standing::Current);
        assert_eq!(of(2, KeyRange::ALL, Some(1)), Standing::Patched(2));
        assert_eq!(of(3, KeyRange(0, 55), Some(2)), Standing::Current);
        assert_eq!(of(3, KeyRange(0, 60), Some(2)), Standing::Patched(3));
        assert_eq!([Some(3), None].map(|it| of(3, KeyRange(0, 55), it)), [Standing::Patched(3); 2]);
    }

    #[test]
    fn a_change_that_does_not_follow_the_last_is_refused() {
        let log = example();
        assert!(!log.append(listing(1, &[1])));
        assert_eq!(log.head().0, 3);
    }

    #[test]
    fn no_changed_key_is_missed_as_the_filter_grows() {
        let log = example();
        assert!(log.append(listing(3, &Vec::from_iter(1000..9000))));
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(0..10_000));
        let keys = positions(Some(&keys), keys.len(), 0);
        let rows =
            |since| log.last_listed(&keys, None).into_iter().positions(|step| step > since).collect_vec();
        assert_eq!(rows(0), Vec::from_iter([5, 9].into_iter().chain(1000..9000)));
        assert_eq!(rows(3), Vec::from_iter(1000..9000));
    }
}
