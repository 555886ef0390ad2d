//! Keeping up the copies of rows that are not committed yet. The catalog does not list them, so upkeep cannot.

use std::collections::HashSet;
use std::time::Duration;

use ballpark_catalog::{Holder, Placed, Worker};
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::sleep;

use crate::Writes;
use crate::transaction::Draft;

const LOOK_EVERY: Duration = Duration::from_millis(500);

impl Writes {
    pub async fn repair_drafts(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            let drafts = self.loads.drafts.list();
            if drafts.is_empty() {
                continue;
            }
            let snapshot = self.catalog.known();
            let sound = async |worker: &Worker| {
                let health = self.health_of(&worker.name, &worker.address).await.ok()?;
                (!worker.retiring && health.disk_fault.is_none()).then(|| worker.disk.clone())
            };
            let disks = join_all(snapshot.workers.values().map(sound).collect_vec()).await;
            let disks = disks.into_iter().flatten().collect();
            join_all(drafts.iter().map(|draft| self.repair_draft(draft, &disks)).collect_vec()).await;
        }
    }

    async fn repair_draft(&self, draft: &Draft, sound_disks: &HashSet<String>) {
        let snapshot = self.catalog.known();
        let wanted = snapshot.homes_among(0, |worker| sound_disks.contains(&worker.disk)).len();
        let is_sound = |copy: &&Holder| sound_disks.contains(&copy.disk);
        let is_short = |placed: &Placed| placed.copies.iter().filter(is_sound).count() < wanted;
        for (id, table) in draft.tables() {
            let delivery = self.delivery(table);
            delivery.adopt_placed(&draft.segments_of(id, is_short), &snapshot);
            match delivery.confirm(&snapshot).await {
                Ok(placed) => draft.note_copies(placed),
                Err(error) => tracing::debug!(%error, "a transaction's rows are short of copies"),
            }
        }
    }
}
