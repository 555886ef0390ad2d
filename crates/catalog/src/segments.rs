//! A table's segments, as a persistent collection.
//!
//! A large table has hundreds of thousands, every change makes a new snapshot, and every query is planned from their
//! statistics. So a copy shares everything with its original, and a change remakes only the lists that it
//! touches.

use std::collections::BTreeMap;
use std::sync::Arc;

use ballpark_storage::{PartitionId, SegmentId};
use imbl::{HashMap, OrdMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::partition::{Bounds, Memo, Partition};
use crate::{SegmentList, Selected, Selection, Stored, Summary};

/// In order of partition, with those that have none first, and then the widest. Within a partition, the oldest comes first.
#[derive(Clone, Debug, Default)]
pub struct Segments {
    partitions: OrdMap<Option<PartitionId>, Partition>,
    /// Of the segments that have a partition, which no small load changes.
    summaries: Arc<Memo>,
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

    /// The same, as they are held. What a list remembers saves a pass over its segments.
    pub fn lists(&self) -> impl Iterator<Item = (Option<PartitionId>, &Arc<SegmentList>)> {
        self.partitions.iter().flat_map(|(&id, partition)| partition.lists().map(move |list| (id, list)))
    }

    /// The same, in stretches that have one partition and the same holders.
    pub fn by_holders(&self) -> impl Iterator<Item = &[Arc<Stored>]> {
        self.lists()
            .flat_map(|(_, list)| list.by_holders().to_vec().into_iter().map(|alike| &list.segments()[alike]))
    }

    pub fn of_partition(&self, partition: Option<PartitionId>) -> impl Iterator<Item = &Arc<Stored>> {
        self.partitions.get(&partition).into_iter().flat_map(Partition::segments)
    }

    /// Those that were built for fewer partitions than these.
    pub fn wider_than(&self, partitions: u32) -> impl Iterator<Item = &Arc<Stored>> {
        let wider = Some(PartitionId::new(0, 1))..Some(PartitionId::new(0, partitions));
        self.partitions.range(wider).flat_map(|(_, partition)| partition.segments())
    }

    pub fn get(&self, id: SegmentId) -> Option<&Arc<Stored>> {
        self.by_id.get(&id)
    }

    /// Of all the segments. Only lists that have changed since it was last asked for are gone through.
    pub fn summary<S: Summary>(&self, column: usize) -> S {
        let each = self.partitions.iter().filter(|(partition, _)| partition.is_some());
        let of_all = || each.map(|(_, partition)| partition.summary(column)).fold(S::default(), S::and);
        let of_small_loads = self.partitions.get(&None).map_or_else(S::default, |it| it.summary(column));
        of_small_loads.and(S::clone(&self.summaries.get_or(column, of_all)))
    }

    /// Those that may have a row in which each of these columns lies within its bounds.
    pub fn within(&self, wanted: &BTreeMap<usize, Bounds>) -> Selection {
        let select = |(partition, list): (_, &Arc<SegmentList>)| {
            let kept = list.within(wanted);
            (!kept.is_empty()).then(|| Selected {
                partition,
                rows: list.rows(&kept),
                list: list.clone(),
                kept,
            })
        };
        Selection(self.lists().filter_map(select).collect())
    }

    /// Whether nothing has happened to a list since some of it was selected, so that its holders are the same.
    pub fn still_has(&self, selected: &Selected) -> bool {
        let mut lists = self.partitions.get(&selected.partition).into_iter().flat_map(Partition::lists);
        lists.any(|list| Arc::ptr_eq(list, &selected.list))
    }

    pub(crate) fn remove(&mut self, id: SegmentId) {
        if let Some(gone) = self.by_id.remove(&id) {
            self.rows -= gone.info.rows;
            self.bytes -= gone.info.bytes;
            self.edit(gone.info.partition).replace(&gone, None);
        }
    }

    pub(crate) fn set_holders(&mut self, id: SegmentId, holders: Vec<String>) {
        let Some(old) = self.get(id).cloned() else { return };
        let new = Arc::new(Stored { info: old.info.clone(), holders });
        // No summary depends on holders.
        self.partitions.entry(old.info.partition).or_default().replace(&old, Some(new.clone()));
        self.by_id.insert(id, new);
    }

    fn edit(&mut self, partition: Option<PartitionId>) -> &mut Partition {
        if partition.is_some() {
            self.summaries = Arc::default();
        }
        self.partitions.entry(partition).or_default()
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
