//! Keeping deleted rows from piling up: merging mask files, and purging segments of their deleted rows.
//!
//! - Every statement that deletes leaves a mask file. These are merged in tiers, as small segments are, so a segment lists
//!   a logarithmic number of them. A merge changes no segment's version, so no writer starts again and no cache is lost.
//! - Each worker fetches a whole file to learn of its own segments. So a large one is folded into a file for each partition.
//! - A segment is *purged*, by building it again, once enough of it is deleted. The usual fifth bounds what is stored and read in vain
//!   at a quarter of the live rows, and what is written again at four rows for each that is deleted.
//! - It is also purged once its first deletion is old enough, which bounds the time for which a deleted row stays on disk.
//!   The same holds for a dropped column.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::SystemTime;

use ballpark_catalog::{Change, Located, MaskMerge, SegmentSpec, Snapshot, Stored, Table};
use ballpark_error::Result;
use ballpark_storage::{MOST_MASK_FILE_ROWS, PartitionId, SegmentId};
use itertools::Itertools;

use super::compact::{Merge, tier};
use super::repair::View;
use super::{Steward, UpkeepOptions};
use crate::copies::Fleet;
use crate::ingest::{BuildMask, Delivery, MaskSource};

/// A merge is an entry in the catalog that touches every segment which it names, so it waits for this many files.
const LEAST_MERGED: usize = 8;
const MOST_MERGED: usize = 1024;
/// A larger file would not come out of a merge much larger.
const LARGEST_MERGED_ROWS: u64 = MOST_MASK_FILE_ROWS / 4;
const MOST_UNPARTITIONED_ROWS: u64 = 128 << 10;
/// To save fewer rows is not worth an entry in the catalog. Such a segment is small, and is purged as it is merged.
const LEAST_PURGED_ROWS: u64 = 1024;

/// The segments of a list that have deleted rows or a dropped column.
struct Unpurged(Vec<Arc<Stored>>);

impl<F: Fleet> Steward<'_, F> {
    /// Makes one round of merges in a table. A projection has no masks.
    pub async fn merge_masks(&self, name: String) -> Result<()> {
        let snapshot = self.fleet.catalog().known();
        let Some(table) = snapshot.tables.get(&name) else { return Ok(()) };
        let tiers = self.tiers(table, &snapshot);
        if tiers.is_empty() {
            return Ok(());
        }
        let delivery =
            Delivery::new(self.fleet, self.uncommitted, table.definition()).optional().only_to_its_homes();
        let merged = self.merge_tiers(&delivery, table, tiers, &snapshot).await;
        delivery.clear_away().await;
        merged
    }

    /// Purges one segment of each partition of a table, if any is due.
    pub async fn purge(&self, table: String) -> Result<()> {
        self.rewrite(&table, |table, snapshot| self.purges(table, snapshot)).await
    }

    /// The files that are to be merged. A segment that lists both unpartitioned ones and its partition's gets one for all.
    fn tiers(&self, table: &Table, snapshot: &Snapshot) -> HashSet<SegmentId> {
        let survey = self.survey.lock();
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        let small = table.segments.mask_files().filter(|file| file.info.stored_rows <= LARGEST_MERGED_ROWS);
        let by_partition = small
            .filter(|file| self.can_rewrite(file, &view, snapshot))
            .into_group_map_by(|file| file.info.partition);
        let due = by_partition.into_values().flat_map(|mut files| {
            files.sort_by_key(|file| file.info.stored_rows);
            let sizes = files.iter().take(MOST_MERGED).map(|file| file.info.stored_rows).collect_vec();
            files.truncate(tier(&sizes).filter(|&count| count >= LEAST_MERGED).unwrap_or(0));
            files
        });
        due.map(|file| file.info.id).collect()
    }

    async fn merge_tiers(
        &self,
        delivery: &Delivery<'_, F>,
        table: &Table,
        files: HashSet<SegmentId>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        // Each segment, as if it had only the files that are merged.
        let part = |stored: Arc<Stored>| {
            let mask = stored.mask.filtered(|file| files.contains(&file));
            (!mask.is_empty()).then(|| Stored { mask, ..Stored::clone(&stored) })
        };
        let parts = unpurged(table).filter_map(part).collect_vec();
        let folds = parts.iter().map(|part| part.mask.deleted().rows).sum::<u64>() > MOST_UNPARTITIONED_ROWS
            || parts
                .iter()
                .any(|part| part.mask.files().iter().any(|(file, _)| file.info.partition.is_some()));
        let by_home = parts.iter().into_group_map_by(|part| part.info.partition.filter(|_| folds));
        let orders = by_home.into_iter().flat_map(|(partition, parts)| orders(partition, &parts, snapshot));
        delivery.build_masks(orders.collect()).await?;

        let confirmed = self.fleet.latest().await?;
        delivery.confirm(&confirmed).await?;
        let (removed, added) = (Vec::from_iter(files), delivery.masks());
        let old = table.segments.mask_files().filter(|file| removed.contains(&file.info.id));
        self.require_as_many_zones(old.map(|file| &**file), added.iter().map(|mask| &mask.file), &confirmed)?;
        tracing::info!(table = table.name, from = removed.len(), into = added.len(), "merging masks");
        let merge = MaskMerge { table_id: table.id, begun: confirmed.version, removed, added };
        delivery.commit(Change::MergeMasks(merge)).await.map(drop)
    }

    fn purges(&self, table: &Table, snapshot: &Snapshot) -> Vec<Merge> {
        let (survey, now) = (self.survey.lock(), SystemTime::now());
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        let mut worst = BTreeMap::<_, Arc<Stored>>::new();
        for stored in unpurged(table).filter(|stored| is_due(stored, now, self.options)) {
            // One that has yet to be split is purged by that.
            if !stored.info.is_wider_than(snapshot.partitions)
                && self.can_replace(&stored, true, &view, snapshot)
            {
                let known = worst.entry(stored.info.partition).or_insert_with(|| stored.clone());
                if known.mask.deleted().rows < stored.mask.deleted().rows {
                    *known = stored;
                }
            }
        }
        worst
            .into_iter()
            .map(|(partition, stored)| Merge { inputs: vec![stored], into: vec![partition] })
            .collect()
    }
}

/// A time that lies far ahead counts as long ago, so that a clock which was wrong cannot put a purge off for ever.
fn is_due(
    stored: &Stored,
    now: SystemTime,
    UpkeepOptions { purge_after, purge_percent, .. }: UpkeepOptions,
) -> bool {
    let (deleted, since) = (stored.mask.deleted().rows, stored.mask.unpurged_since().unwrap_or(now));
    let age = now.duration_since(since).unwrap_or_else(|ahead| ahead.duration());
    age >= purge_after
        || deleted >= LEAST_PURGED_ROWS && 100 * deleted >= purge_percent * stored.info.stored_rows
}

fn unpurged(table: &Table) -> impl Iterator<Item = Arc<Stored>> {
    table.segments.lists().flat_map(|(_, list)| {
        let unpurged = list.segments().iter().filter(|stored| stored.mask.unpurged_since().is_some());
        list.remembered(0, || Unpurged(unpurged.cloned().collect())).0.clone()
    })
}

/// As few files as can hold these segments' masks.
fn orders(partition: Option<PartitionId>, parts: &[&Stored], snapshot: &Snapshot) -> Vec<BuildMask> {
    let (mut files, mut room) = (0, 0);
    let file_of = |part: &&&Stored| {
        let rows = part.mask.deleted().rows;
        if rows > room {
            (files, room) = (files + 1, MOST_MASK_FILE_ROWS);
        }
        room -= rows;
        files
    };
    let order = |parts: Vec<&Stored>| {
        let segments = parts.iter().map(|part| SegmentSpec::of(part)).collect();
        let source = MaskSource::Files { segments, files: Located::masks_of(parts, snapshot) };
        BuildMask { source, partition, is_optional: true }
    };
    parts.iter().chunk_by(file_of).into_iter().map(|(_, parts)| order(parts.copied().collect())).collect()
}
