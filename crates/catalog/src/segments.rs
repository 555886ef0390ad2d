//! A table's segments, as a persistent collection.
//!
//! A large table has hundreds of thousands, every change makes a new snapshot, and every query is planned from their
//! statistics. So a copy shares everything with its original, and a change remakes only the partitions that it
//! touches. Whatever has been worked out from a partition stays with it, for all the snapshots that share it.

use std::any::{Any, TypeId};
use std::collections::BTreeMap;
use std::sync::Arc;

use ballpark_storage::{SegmentId, SegmentInfo};
use imbl::{HashMap, OrdMap};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Stored;

/// Stored integers from the first to the second, inclusive.
type Range = (i64, i64);

/// What some segments' statistics say of one column. The default is that of none.
pub trait Summary: Clone + Default + Send + Sync + 'static {
    fn of(segment: &SegmentInfo, column: usize) -> Self;

    fn and(self, other: Self) -> Self;
}

/// In order of partition, with those that have none first. Within a partition, the oldest comes first.
#[derive(Clone, Debug, Default)]
pub struct Segments {
    partitions: OrdMap<Option<u32>, Arc<Partition>>,
    by_id: HashMap<SegmentId, Arc<Stored>>,
    rows: u64,
    bytes: u64,
}

type Memo = Arc<dyn Any + Send + Sync>;

#[derive(Debug, Default)]
struct Partition {
    segments: Vec<Arc<Stored>>,
    /// By type and column.
    memo: Mutex<BTreeMap<(TypeId, usize), Memo>>,
}

impl Partition {
    /// Queries that want the same thing at once may each make it, so that none waits for another.
    fn remembered<T: Any + Send + Sync>(&self, column: usize, make: impl FnOnce() -> T) -> Arc<T> {
        let key = (TypeId::of::<T>(), column);
        let known = self.memo.lock().get(&key).cloned();
        known.and_then(|known| known.downcast().ok()).unwrap_or_else(|| {
            let made = Arc::new(make());
            self.memo.lock().insert(key, made.clone());
            made
        })
    }

    fn infos(&self) -> impl Iterator<Item = &SegmentInfo> {
        self.segments.iter().map(|stored| &stored.info)
    }
}

impl Segments {
    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Of one copy.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.partitions.values().flat_map(|partition| &partition.segments)
    }

    pub fn of_partition(&self, partition: Option<u32>) -> &[Arc<Stored>] {
        self.partitions.get(&partition).map_or(&[], |partition| &partition.segments)
    }

    pub fn get(&self, id: SegmentId) -> Option<&Arc<Stored>> {
        self.by_id.get(&id)
    }

    /// Of all the segments. Only partitions that have changed since it was last asked for are gone through.
    pub fn summary<S: Summary>(&self, column: usize) -> S {
        let of = |partition: &Arc<Partition>| {
            let make = || partition.infos().map(|info| S::of(info, column)).fold(S::default(), S::and);
            S::clone(&partition.remembered(column, make))
        };
        self.partitions.values().map(of).fold(S::default(), S::and)
    }

    /// Those that may have a row in which each of these columns lies in its range.
    pub fn within(&self, ranges: &BTreeMap<usize, Range>) -> Vec<Arc<Stored>> {
        let mut kept = Vec::new();
        for partition in self.partitions.values() {
            // Side by side, the ranges are compared far faster than they could be fetched from each segment.
            let held = |column: usize| {
                let make = || Vec::from_iter(partition.infos().map(|info| info.columns[column].range));
                partition.remembered(column, make)
            };
            let tests: Vec<_> = ranges.iter().map(|(&column, &wanted)| (held(column), wanted)).collect();
            let meets = |at: &usize| tests.iter().all(|(held, wanted)| overlap(held[*at], *wanted));
            kept.extend((0..partition.segments.len()).filter(meets).map(|at| partition.segments[at].clone()));
        }
        kept
    }

    pub(crate) fn remove(&mut self, id: SegmentId) {
        if let Some(gone) = self.by_id.remove(&id) {
            self.rows -= gone.info.rows;
            self.bytes -= gone.info.bytes;
            self.edit(gone.info.partition).retain(|stored| !Arc::ptr_eq(stored, &gone));
        }
    }

    pub(crate) fn set_holders(&mut self, id: SegmentId, holders: Vec<String>) {
        let Some(old) = self.get(id).cloned() else { return };
        let new = Arc::new(Stored { info: old.info.clone(), holders });
        let places = self.edit(old.info.partition).iter_mut().filter(|stored| Arc::ptr_eq(stored, &old));
        places.for_each(|stored| *stored = new.clone());
        self.by_id.insert(id, new);
    }

    fn edit(&mut self, partition: Option<u32>) -> &mut Vec<Arc<Stored>> {
        let partition = Arc::make_mut(self.partitions.entry(partition).or_default());
        partition.memo.get_mut().clear();
        &mut partition.segments
    }
}

fn overlap(held: Option<Range>, wanted: Range) -> bool {
    held.is_some_and(|held| held.0.max(wanted.0) <= held.1.min(wanted.1))
}

/// A copy is made only to be changed, so it remembers nothing.
impl Clone for Partition {
    fn clone(&self) -> Self {
        Self { segments: self.segments.clone(), memo: Mutex::default() }
    }
}

impl Extend<Arc<Stored>> for Segments {
    fn extend<I: IntoIterator<Item = Arc<Stored>>>(&mut self, segments: I) {
        for stored in segments {
            self.rows += stored.info.rows;
            self.bytes += stored.info.bytes;
            self.by_id.insert(stored.info.id, stored.clone());
            self.edit(stored.info.partition).push(stored);
        }
    }
}

impl FromIterator<Arc<Stored>> for Segments {
    fn from_iter<I: IntoIterator<Item = Arc<Stored>>>(segments: I) -> Self {
        let mut all = Self::default();
        all.extend(segments);
        all
    }
}

impl Serialize for Segments {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Segments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}
