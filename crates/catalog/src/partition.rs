//! The segments of one partition, and what has been worked out from them.
//!
//! Snapshots share a list of segments for as long as it does not change, so what one query works out serves the next.
//! Loads and compaction change nearly every partition at once, but only its newest segments. So those are a list of
//! their own, and the long list before them lasts.
//!
//! Pruning makes no new list. It says which stretches of one are kept, going by an array of each column's ranges.

use std::any::{Any, TypeId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::{Stored, Summary};

/// Stored integers from the first to the second, inclusive.
pub(crate) type Bounds = (i64, i64);

/// Beyond so many recent segments, all but half as many are settled.
const MOST_RECENT: usize = 32;

/// The oldest segments come first. Where the two lists meet depends on its history, and must decide nothing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Partition {
    settled: Arc<SegmentList>,
    recent: Arc<SegmentList>,
}

#[derive(Debug, Default)]
pub struct SegmentList {
    segments: Vec<Arc<Stored>>,
    memo: Memo,
    /// What depends on the segments' files alone. It outlasts a change of their masks or their holders.
    of_files: Arc<Memo>,
}

/// By type and column.
#[derive(Debug, Default)]
pub(crate) struct Memo(Mutex<BTreeMap<(TypeId, usize), Arc<dyn Any + Send + Sync>>>);

/// The rows before each segment of a list, and then all.
struct RowsBefore(Vec<u64>);

impl Memo {
    /// Queries that want the same thing at once may each make it, so that none waits for another.
    pub fn get_or<T: Any + Send + Sync>(&self, column: usize, make: impl FnOnce() -> T) -> Arc<T> {
        let key = (TypeId::of::<T>(), column);
        let known = self.0.lock().get(&key).cloned();
        known.and_then(|known| known.downcast().ok()).unwrap_or_else(|| {
            let made = Arc::new(make());
            self.0.lock().insert(key, made.clone());
            made
        })
    }
}

impl Partition {
    pub fn lists(&self) -> impl Iterator<Item = &Arc<SegmentList>> {
        [&self.settled, &self.recent].into_iter().filter(|list| !list.segments.is_empty())
    }

    pub fn segments(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.lists().flat_map(|list| &list.segments)
    }

    pub fn summary<S: Summary>(&self, column: usize) -> S {
        let of = |list: &Arc<SegmentList>| {
            let each = list.segments.iter().map(|stored| S::of(&stored.info, column));
            S::clone(&list.of_files.get_or(column, || each.fold(S::default(), S::and)))
        };
        self.lists().map(of).fold(S::default(), S::and)
    }

    pub fn push(&mut self, stored: Arc<Stored>) {
        let recent = SegmentList::edit(&mut self.recent);
        recent.push(stored);
        if recent.len() > MOST_RECENT {
            SegmentList::edit(&mut self.settled).extend(recent.drain(..MOST_RECENT / 2));
        }
    }

    /// Puts another entry of the same file in the place of `old`, or else nothing.
    pub fn replace(&mut self, old: &Arc<Stored>, new: Option<Arc<Stored>>) {
        for list in [&mut self.recent, &mut self.settled] {
            if let Some(at) = list.segments.iter().position(|stored| Arc::ptr_eq(stored, old)) {
                return match new {
                    Some(new) => SegmentList::own(list).segments[at] = new,
                    None => drop(SegmentList::edit(list).remove(at)),
                };
            }
        }
    }
}

impl SegmentList {
    pub fn segments(&self) -> &[Arc<Stored>] {
        &self.segments
    }

    /// `make` must depend on nothing but these segments and the column.
    pub fn remembered<T: Any + Send + Sync>(&self, column: usize, make: impl FnOnce() -> T) -> Arc<T> {
        self.memo.get_or(column, make)
    }

    /// It is cut into stretches whose segments have the same holders. Mostly there is just one.
    pub fn by_holders(&self) -> Arc<Vec<Range<usize>>> {
        self.remembered(0, || {
            let (alike, mut end) = (self.segments.chunk_by(|a, b| a.has_holders_of(b)), 0);
            alike
                .map(|alike| {
                    end += alike.len();
                    end - alike.len()..end
                })
                .collect()
        })
    }

    /// The live rows of these stretches of it.
    pub fn rows(&self, stretches: &[Range<usize>]) -> u64 {
        let before = self.remembered(0, || {
            let mut before = vec![0];
            self.segments
                .iter()
                .for_each(|stored| before.push(before[before.len() - 1] + stored.live_rows()));
            RowsBefore(before)
        });
        stretches.iter().map(|stretch| before.0[stretch.end] - before.0[stretch.start]).sum()
    }

    /// The stretches of those that may have a row in which each of these columns lies within its bounds.
    pub(crate) fn within(&self, wanted: &BTreeMap<usize, Bounds>) -> Vec<Range<usize>> {
        let mut kept = Vec::from_iter(Some(0..self.segments.len()));
        for (&column, &(low, high)) in wanted {
            let each = self.segments.iter().map(|stored| stored.info.columns.of(column).range);
            let held = self.of_files.get_or(column, || each.collect::<Vec<_>>());
            let meets = |&at: &usize| held[at].is_some_and(|(start, end)| start.max(low) <= end.min(high));
            for at in std::mem::take(&mut kept).into_iter().flatten().filter(meets) {
                match kept.last_mut() {
                    Some(last) if last.end == at => last.end += 1,
                    _ => kept.push(at..at + 1),
                }
            }
        }
        kept
    }

    /// For adding or removing segments.
    fn edit(this: &mut Arc<Self>) -> &mut Vec<Arc<Stored>> {
        let list = Self::own(this);
        list.of_files = Arc::default();
        &mut list.segments
    }

    /// Leaves older snapshots their own list. Few queries will read those, so the history need not hold what earlier ones worked out.
    fn own(this: &mut Arc<Self>) -> &mut Self {
        this.memo.0.lock().clear();
        if Arc::get_mut(this).is_none() {
            let (segments, of_files) = (this.segments.clone(), this.of_files.clone());
            *this = Arc::new(Self { segments, memo: Memo::default(), of_files });
        }
        Arc::get_mut(this).expect("nobody else has it")
    }
}
