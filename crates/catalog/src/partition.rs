//! Some segments of one partition, and what has been worked out from them.
//!
//! Snapshots share a partition for as long as it does not change, so what one query works out serves the next. That
//! goes for pruning too. A range rules out the segments that end before it and those that begin after it, so two
//! ranges that rule out as many of each keep the same ones. Counting them takes two binary searches, whatever the literals.

use std::any::{Any, TypeId};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use ballpark_storage::SegmentInfo;
use parking_lot::Mutex;

use crate::Stored;

/// Stored integers from the first to the second, inclusive.
pub(crate) type Range = (i64, i64);

/// Enough for a window that begins in any month of three years.
const PRUNINGS_KEPT: usize = 40;

type Memo = Arc<dyn Any + Send + Sync>;

/// For each column that rules any segment out, how many end before its range, and how many begin no later than it ends.
type Pruning = Vec<(usize, usize, usize)>;

#[derive(Debug, Default)]
pub struct Partition {
    segments: Vec<Arc<Stored>>,
    rows: OnceLock<u64>,
    /// By type and column.
    memo: Mutex<BTreeMap<(TypeId, usize), Memo>>,
    /// The last to be used comes first.
    pruned: Mutex<VecDeque<(Pruning, Arc<Partition>)>>,
}

/// The ends of one column's ranges, each sorted.
struct Ends {
    lows: Vec<i64>,
    highs: Vec<i64>,
}

impl Partition {
    fn of(segments: Vec<Arc<Stored>>) -> Self {
        Self { segments, ..Self::default() }
    }

    /// The oldest first.
    pub fn segments(&self) -> &[Arc<Stored>] {
        &self.segments
    }

    pub(crate) fn infos(&self) -> impl Iterator<Item = &SegmentInfo> {
        self.segments.iter().map(|stored| &stored.info)
    }

    pub fn rows(&self) -> u64 {
        *self.rows.get_or_init(|| self.infos().map(|info| info.rows).sum())
    }

    /// `make` must depend on nothing but these segments and the column. Queries that want the same thing at once may
    /// each make it, so that none waits for another.
    pub fn remembered<T: Any + Send + Sync>(&self, column: usize, make: impl FnOnce() -> T) -> Arc<T> {
        let key = (TypeId::of::<T>(), column);
        let known = self.memo.lock().get(&key).cloned();
        known.and_then(|known| known.downcast().ok()).unwrap_or_else(|| {
            let made = Arc::new(make());
            self.memo.lock().insert(key, made.clone());
            made
        })
    }

    /// Those that may have a row in which each of these columns lies in its range.
    pub(crate) fn within(self: &Arc<Self>, ranges: &BTreeMap<usize, Range>) -> Arc<Self> {
        if ranges.values().any(|(low, high)| low > high) {
            return Arc::default();
        }
        let pruning = self.pruning(ranges);
        if pruning.is_empty() {
            return self.clone();
        }
        let known = {
            let mut pruned = self.pruned.lock();
            pruned.iter().position(|(known, _)| *known == pruning).and_then(|at| pruned.remove(at))
        };
        let kept = known.map_or_else(|| Arc::new(self.filtered(ranges)), |(_, kept)| kept);
        let mut pruned = self.pruned.lock();
        pruned.push_front((pruning, kept.clone()));
        pruned.truncate(PRUNINGS_KEPT);
        kept
    }

    fn pruning(&self, ranges: &BTreeMap<usize, Range>) -> Pruning {
        let count = |(&column, &(low, high)): (&usize, &Range)| {
            let Ends { lows, highs } = &*self.remembered(column, || self.ends(column));
            (column, highs.partition_point(|&end| end < low), lows.partition_point(|&start| start <= high))
        };
        ranges
            .iter()
            .map(count)
            .filter(|&(_, before, begun)| (before, begun) != (0, self.segments.len()))
            .collect()
    }

    fn ends(&self, column: usize) -> Ends {
        let (mut lows, mut highs): (Vec<_>, Vec<_>) =
            self.infos().filter_map(|info| info.columns[column].range).unzip();
        lows.sort_unstable();
        highs.sort_unstable();
        Ends { lows, highs }
    }

    fn filtered(&self, ranges: &BTreeMap<usize, Range>) -> Self {
        let meets = |stored: &&Arc<Stored>| {
            ranges.iter().all(|(&column, &(low, high))| {
                stored.info.columns[column].range.is_some_and(|(start, end)| start <= high && low <= end)
            })
        };
        Self::of(self.segments.iter().filter(meets).cloned().collect())
    }

    /// Leaves older snapshots their own. They keep its summaries, but not its prunings, which may be large.
    pub(crate) fn edit(this: &mut Arc<Self>) -> &mut Vec<Arc<Stored>> {
        this.pruned.lock().clear();
        let segments = match Arc::get_mut(this) {
            Some(unshared) => std::mem::take(&mut unshared.segments),
            None => this.segments.clone(),
        };
        *this = Arc::new(Self::of(segments));
        &mut Arc::get_mut(this).expect("it was just made").segments
    }
}
