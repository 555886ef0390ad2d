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
use crate::{MaskFiles, SegmentList, Selected, Selection, Stored, Summary};

/// In order of partition, with those that have none first, and then the widest. Within a partition, the oldest comes first.
#[derive(Clone, Debug, Default)]
pub struct Segments {
    partitions: OrdMap<Option<PartitionId>, Partition>,
    /// Of the segments that have a partition, which no small load changes.
    summaries: Arc<Memo>,
    by_id: HashMap<SegmentId, Arc<Stored>>,
    /// Each mask file that a segment lists, and how many do.
    mask_files: OrdMap<SegmentId, (Arc<Stored>, usize)>,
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

    /// Their live rows.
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

    pub fn mask_files(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.mask_files.values().map(|(file, _)| file)
    }

    pub fn has_masks(&self) -> bool {
        !self.mask_files.is_empty()
    }

    /// The segments, and then their mask files.
    pub fn files(&self) -> impl Iterator<Item = &Arc<Stored>> {
        self.iter().chain(self.mask_files())
    }

    /// The segments, as they are held. What a list remembers saves a pass over its segments.
    pub fn lists(&self) -> impl Iterator<Item = (Option<PartitionId>, &Arc<SegmentList>)> {
        self.partitions.iter().flat_map(|(&id, partition)| partition.lists().map(move |list| (id, list)))
    }

    /// The segments and their mask files, in stretches that have one partition and the same holders.
    pub fn by_holders(&self) -> impl Iterator<Item = &[Arc<Stored>]> {
        self.lists()
            .flat_map(|(_, list)| list.by_holders().to_vec().into_iter().map(|alike| &list.segments()[alike]))
            .chain(self.mask_files().map(std::slice::from_ref))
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

    /// A segment or a mask file.
    pub fn file(&self, id: SegmentId) -> Option<&Arc<Stored>> {
        self.get(id).or_else(|| self.mask_files.get(&id).map(|(file, _)| file))
    }

    /// Of all the stored rows, deleted or not. Only lists that have changed since it was last asked for are gone through.
    pub fn summary<S: Summary>(&self, column: usize) -> S {
        let each = self.partitions.iter().filter(|(partition, _)| partition.is_some());
        let of_all = || each.map(|(_, partition)| partition.summary(column)).fold(S::default(), S::and);
        let of_small_loads = self.partitions.get(&None).map_or_else(S::default, |it| it.summary(column));
        of_small_loads.and(S::clone(&self.summaries.get_or(column, of_all)))
    }

    /// Of the segments that have no deleted row. What it says of a column is true of some live rows.
    pub fn summary_of_intact<S: Summary>(&self, column: usize) -> S {
        struct Intact<S>(S);
        let of = |(_, list): (_, &Arc<SegmentList>)| {
            let intact = list.segments().iter().filter(|stored| stored.mask.is_empty());
            let each = intact.map(|stored| S::of(&stored.info, column));
            list.remembered(column, || Intact(each.fold(S::default(), S::and))).0.clone()
        };
        self.lists().map(of).fold(S::default(), S::and)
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
            self.uncount(&gone);
            self.edit(gone.info.partition).replace(&gone, None);
        }
    }

    /// Of a segment or a mask file.
    pub(crate) fn set_holders(&mut self, id: SegmentId, holders: Vec<String>) {
        let Some(old) = self.file(id).cloned() else { return };
        let new = Arc::new(Stored { holders, ..Stored::clone(&old) });
        let Some((file, users)) = self.mask_files.get_mut(&id) else { return self.swap(&old, new) };
        *file = new.clone();
        // Most files name the segments of only one partition, and then the search ends there.
        let (users, home) = (*users, old.info.partition);
        let all = self.of_partition(home).chain(self.iter().filter(|stored| stored.info.partition != home));
        let lists_it = |stored: &&Arc<Stored>| stored.files().any(|file| file.info.id == id);
        for stored in all.filter(lists_it).take(users).cloned().collect::<Vec<_>>() {
            self.set_mask(
                stored.info.id,
                stored.mask.relisted(|file| if file.info.id == id { &new } else { file }.clone()),
            );
        }
    }

    pub(crate) fn set_mask(&mut self, id: SegmentId, mask: MaskFiles) {
        let Some(old) = self.get(id).cloned() else { return };
        let new = Arc::new(Stored { info: old.info.clone(), holders: old.holders.clone(), mask });
        self.count(&new);
        self.uncount(&old);
        self.swap(&old, new);
    }

    /// Both are of one file. No summary depends on holders or on masks.
    fn swap(&mut self, old: &Arc<Stored>, new: Arc<Stored>) {
        self.partitions.entry(old.info.partition).or_default().replace(old, Some(new.clone()));
        self.by_id.insert(old.info.id, new);
    }

    fn count(&mut self, stored: &Stored) {
        self.rows += stored.live_rows();
        self.bytes += stored.info.bytes;
        for (file, _) in stored.mask.files() {
            let (_, users) = self.mask_files.entry(file.info.id).or_insert_with(|| (file.clone(), 0));
            *users += 1;
            self.bytes += if *users == 1 { file.info.bytes } else { 0 };
        }
    }

    fn uncount(&mut self, stored: &Stored) {
        self.rows -= stored.live_rows();
        self.bytes -= stored.info.bytes;
        for (file, _) in stored.mask.files() {
            let (_, users) = &mut self.mask_files[&file.info.id];
            *users -= 1;
            if *users == 0 {
                self.mask_files.remove(&file.info.id);
                self.bytes -= file.info.bytes;
            }
        }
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
            self.count(&stored);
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

/// A checkpoint stores the masks apart, since earlier formats lack them.
impl Serialize for Segments {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter().map(|stored| (&stored.info, &stored.holders))).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Segments {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let listed = Vec::deserialize(deserializer)?;
        Ok(listed.into_iter().map(|(info, holders)| Arc::new(Stored::new(info, holders))).collect())
    }
}
