//! A table's segments, as a persistent collection.
//!
//! A large table has hundreds of thousands, every change makes a new snapshot, and every query is planned from their
//! statistics. So a copy shares everything with its original, and a change remakes only the partitions that it
//! touches.

use std::collections::BTreeMap;
use std::sync::Arc;

use ballpark_storage::{PartitionId, SegmentId};
use imbl::{HashMap, OrdMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::partition::Range;
use crate::selection::summary;
use crate::{Partition, Selected, Selection, Stored, Summary};

/// In order of partition, with those that have none first, and then the widest. Within a partition, the oldest comes first.
#[derive(Clone, Debug, Default)]
pub struct Segments {
    partitions: OrdMap<Option<PartitionId>, Arc<Partition>>,
    by_id: HashMap<SegmentId, Arc<Stored>>,
    rows: u64,
    bytes: u64,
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
        self.partitions.values().flat_map(|partition| partition.segments())
    }

    pub fn of_partition(&self, partition: Option<PartitionId>) -> &[Arc<Stored>] {
        self.partitions.get(&partition).map_or(&[], |partition| partition.segments())
    }

    /// Those that were built for fewer partitions than these.
    pub fn wider_than(&self, partitions: u32) -> impl Iterator<Item = &Arc<Stored>> {
        let wider = Some(PartitionId::new(0, 1))..Some(PartitionId::new(0, partitions));
        self.partitions.range(wider).flat_map(|(_, partition)| partition.segments())
    }

    pub fn get(&self, id: SegmentId) -> Option<&Arc<Stored>> {
        self.by_id.get(&id)
    }

    /// Of all the segments. Only partitions that have changed since it was last asked for are gone through.
    pub fn summary<S: Summary>(&self, column: usize) -> S {
        summary(self.partitions.values(), column)
    }

    /// Those that may have a row in which each of these columns lies in its range.
    pub fn within(&self, ranges: &BTreeMap<usize, Range>) -> Selection {
        let select = |(&partition, whole): (_, &Arc<Partition>)| Selected {
            partition,
            kept: whole.within(ranges),
            whole: whole.clone(),
        };
        Selection(self.partitions.iter().map(select).filter(|it| !it.kept.segments().is_empty()).collect())
    }

    /// Whether nothing has happened to a partition since some of it was selected, so that its holders are the same.
    pub fn still_has(&self, selected: &Selected) -> bool {
        self.partitions.get(&selected.partition).is_some_and(|now| Arc::ptr_eq(now, &selected.whole))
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

    fn edit(&mut self, partition: Option<PartitionId>) -> &mut Vec<Arc<Stored>> {
        Partition::edit(self.partitions.entry(partition).or_default())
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
