//! Taking one load back.
//!
//! Rows do not say which load brought them, and compaction may since have merged a load's segments with others. But the
//! catalog's history says what was merged, and keeps the files. So those merges are unwound, newest first, until the load's
//! own segments are there to be dropped. No row is read, and it can be done for as long as history is kept.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ballpark_catalog::{Correction, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_storage::SegmentId;

use crate::Coordinator;
use crate::load::Delivery;

type Segments = HashMap<SegmentId, Arc<Stored>>;

impl Coordinator {
    /// Returns how many rows the load had. If it replaced rows, those come back. Its id can then be used again.
    pub async fn undo_load(&self, table: &str, load_id: &str) -> Result<u64> {
        let mut attempts = 1..super::ATTEMPTS;
        loop {
            match self.attempt_undo(table, load_id).await {
                Err(error) if error.code == "conflict" && attempts.next().is_some() => {}
                outcome => return outcome,
            }
        }
    }

    async fn attempt_undo(&self, table: &str, load_id: &str) -> Result<u64> {
        let now = self.catalog.latest().await?;
        let unknown = || Error::user("not_found", format!("{table} has no load with the id {load_id:?}"));
        let (table, receipt) = (now.table(table)?, self.catalog.receipt(table, load_id).ok_or_else(unknown)?);
        let too_late = |why: &str| {
            Error::user(
                "cannot_undo",
                format!("the load cannot be undone, since {why}; remove its rows with DELETE"),
            )
        };
        let table_at = async |version| match self.catalog.at(version).await {
            Err(error) if error.code == "snapshot_gone" => {
                Err(too_late("it is older than the history that is kept"))
            }
            snapshot => snapshot.map(|snapshot| same_table(&snapshot, table)),
        };
        let (before, after) = (table_at(receipt.version - 1).await?, table_at(receipt.version).await?);
        let (mut replaced, mut loaded) = (segments(&before), segments(&after));
        replaced.retain(|id, _| loaded.remove(id).is_none());

        let mut merges = Vec::new();
        let mut has_its_rows: HashSet<_> = loaded.keys().copied().collect();
        let swaps = self.catalog.swaps(receipt.version + 1..=now.version);
        for (version, swap) in swaps.into_iter().filter(|(_, swap)| swap.table_id == table.id) {
            if !swap.has_same_rows && !replaced.is_empty() {
                // The rows that would come back have missed it.
                return Err(too_late("the table has been corrected since"));
            }
            if swap.has_same_rows && swap.removed.iter().any(|id| has_its_rows.contains(id)) {
                has_its_rows.extend(&swap.added);
                let earlier = table_at(version - 1).await?;
                let inputs = swap
                    .removed
                    .iter()
                    .filter_map(|&id| Some((id, earlier.as_ref()?.segments.get(id)?.clone())));
                merges.push((inputs.collect::<Segments>(), swap.added.clone()));
            }
        }

        let live = segments(&Some(table.clone()));
        let mut wanted = live.clone();
        for (inputs, outputs) in merges.into_iter().rev() {
            if outputs.iter().all(|id| wanted.contains_key(id)) {
                outputs.iter().for_each(|id| _ = wanted.remove(id));
                wanted.extend(inputs);
            }
        }
        if !loaded.keys().all(|id| wanted.remove(id).is_some()) {
            return Err(too_late("its rows have been corrected since"));
        }
        wanted.extend(replaced);

        let files = |table: &Option<Arc<Table>>| {
            table.as_ref().map(|it| it.provenance.files.clone()).unwrap_or_default()
        };
        let earlier_files = files(&before);
        let brought =
            files(&after).into_iter().filter(|(name, version)| earlier_files.get(name) != Some(version));
        let correction = Correction {
            removed: live.keys().filter(|id| !wanted.contains_key(id)).copied().collect(),
            forgotten_files: brought.map(|(name, _)| name).collect(),
            undone_load: Some(load_id.into()),
            ..Correction::of(table)
        };
        // Nothing is cleared away after a failure, since earlier snapshots need these files.
        let delivery = Delivery::new(self, &self.loads.uncommitted, table.definition());
        wanted
            .values()
            .filter(|it| !live.contains_key(&it.info.id))
            .for_each(|stored| delivery.adopt(stored, &now));
        self.witness_load(delivery.commit_correction(correction).await?).await.map(|()| receipt.rows)
    }
}

fn same_table(snapshot: &Snapshot, table: &Table) -> Option<Arc<Table>> {
    snapshot.tables.values().find(|other| other.id == table.id).cloned()
}

fn segments(table: &Option<Arc<Table>>) -> Segments {
    table
        .iter()
        .flat_map(|table| table.segments.iter())
        .map(|stored| (stored.info.id, stored.clone()))
        .collect()
}
