//! Taking back the `copies` of files that a coordinator has lost with its disk, and those of retired coordinators.
//!
//! They become this coordinator's own files, to be copied and loaded like the rest. Each worker is asked once after a start, and
//! again when the coordinators change. Until all have answered, the table may lack rows. But nothing is lost while the disk is the
//! same and nobody has been retired, so the disk has a note of which coordinators there were when nothing was missing.

use std::collections::{BTreeSet, HashSet};
use std::fs;
use std::path::Path;
use std::time::Duration;

use ballpark_catalog::{Snapshot, Worker};
use ballpark_error::{Error, Result};
use ballpark_scheduler::pool::blocking;
use ballpark_storage::replace_file;
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::{sleep, timeout};

use super::copies::{Fetch, List, TRANSFER_WITHIN};
use crate::Writes;

const NOTE: &str = "coordinators-seen";
const ASK_EVERY: Duration = Duration::from_secs(1);

type Names = BTreeSet<String>;

#[derive(Default)]
pub(super) struct Recovery {
    /// The coordinators that there were when nothing was last missing.
    noted: Option<Names>,
    /// The workers' disks that have been searched since the coordinators have been these.
    searched: HashSet<String>,
    coordinators: Names,
}

impl Recovery {
    pub fn open(dir: &Path) -> Self {
        let noted = fs::read(dir.join(NOTE)).ok().and_then(|note| serde_json::from_slice(&note).ok());
        Self { noted, ..Self::default() }
    }

    fn unsearched<'a>(&mut self, now: &'a Snapshot) -> Vec<&'a Worker> {
        if self.coordinators.iter().ne(now.coordinators.keys()) {
            self.coordinators = now.coordinators.keys().cloned().collect();
            self.searched.clear();
        }
        now.workers.values().filter(|worker| !self.searched.contains(&worker.disk)).collect()
    }

    pub fn is_complete(&mut self, now: &Snapshot) -> bool {
        self.unsearched(now).is_empty()
            || self.noted.as_ref().is_some_and(|noted| noted.is_subset(&self.coordinators))
    }
}

impl Writes {
    /// Runs for as long as the coordinator does.
    pub(super) async fn keep_recovering_history(&self) {
        let recovery = &self.history_log.recovery;
        loop {
            self.recover_history().await;
            let snapshot = self.catalog.known();
            let names = Some(Names::from_iter(snapshot.coordinators.keys().cloned()));
            let is_complete = recovery.lock().is_complete(&snapshot);
            if is_complete && recovery.lock().noted != names {
                let (dir, note) = (self.dir.clone(), serde_json::to_vec(&names).map_err(Error::bug));
                if blocking(move || Ok(replace_file(&dir, NOTE, &note?)?)).await.is_ok() {
                    recovery.lock().noted = names;
                }
            }
            sleep(ASK_EVERY).await;
        }
    }

    pub(super) async fn recover_history(&self) {
        let snapshot = self.catalog.known();
        let mut workers = self.history_log.recovery.lock().unsearched(&snapshot);
        workers.retain(|worker| !self.peers.is_silent(&worker.address));
        let searches = workers.into_iter().map(|it| timeout(TRANSFER_WITHIN, self.search(it, &snapshot)));
        join_all(searches.collect_vec()).await;
    }

    async fn search(&self, worker: &Worker, snapshot: &Snapshot) -> Result<()> {
        for name in self.peers.call(&worker.address, &List).await? {
            if snapshot.coordinators.keys().any(|other| *other != self.name && name.is_of(other)) {
                continue;
            }
            let lines = self.peers.call(&worker.address, &Fetch(name)).await?;
            let (history, length) = (self.history_log.clone(), lines.len() as u64);
            self.history_log.copies.lock().note(worker, name, length);
            blocking(move || history.adopt(name.id, &lines)).await?;
        }
        let mut recovery = self.history_log.recovery.lock();
        if recovery.coordinators.iter().eq(snapshot.coordinators.keys()) {
            recovery.searched.insert(worker.disk.clone());
        }
        Ok(())
    }
}
