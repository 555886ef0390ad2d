//! Keeping a coordinator that may only be cut off from answering without the changes of its replacement.
//!
//! One with an embedded catalog answers on the word of any one worker, since that may have the only copies in reach. So its
//! replacement acknowledges nothing until every worker that may be running has noted a change that the old catalog lacks.

use std::collections::{BTreeSet, HashSet};
use std::fs;

use ballpark_catalog::Worker;
use ballpark_storage::replace_file;
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::timeout;

use super::marks::NOTE_WITHIN;
use super::trust::{Reply, knock};
use super::waits::names_of;
use crate::Metastore;

/// It has the predecessors, so that a restart does not end the wait.
const FILE: &str = "predecessors";

#[derive(Default)]
pub(super) struct Fence {
    /// The addresses of the coordinators that may still be serving from another catalog.
    predecessors: Vec<String>,
    /// The workers that can no longer vouch for that.
    told: HashSet<String>,
}

impl Metastore {
    /// At a start. One that has filled its catalog from the mirrors may have replaced the others that those list.
    pub(super) async fn note_predecessors(&self, has_caught_up: bool) {
        let noted = fs::read_to_string(self.dir.join(FILE)).unwrap_or_default();
        let mut addresses = BTreeSet::from_iter(noted.lines().map(String::from));
        if has_caught_up && self.catalog.folder().await.is_some() {
            addresses.extend(self.catalog.known().coordinators.values().cloned());
        }
        addresses.remove(&self.address);
        if !addresses.is_empty()
            && let Err(error) = replace_file(&self.dir, FILE, addresses.iter().join("\n").as_bytes())
        {
            tracing::warn!(%error, "could not note which coordinators this one has replaced");
        }
        self.witnesses.fence.lock().await.predecessors = Vec::from_iter(addresses);
    }

    /// Once a change has been marked as acknowledged. The error says whom it waits for.
    pub(super) async fn fence_predecessors(&self) -> Result<(), String> {
        let Fence { predecessors, told } = &mut *self.witnesses.fence.lock().await;
        if predecessors.is_empty() {
            return Ok(());
        }
        let (snapshot, marks) = (self.catalog.known(), self.marks.get());
        let is_owed = |it: &&Worker| !told.contains(&it.name) && !it.retiring && !self.doubts.gives_up(it);
        let untold = snapshot.workers.values().filter(is_owed).collect_vec();
        let notes =
            join_all(untold.iter().map(|it| timeout(NOTE_WITHIN, self.order(it, marks))).collect_vec()).await;
        let noted = untold.iter().zip(notes).filter(|(_, note)| matches!(note, Ok(Ok(()))));
        told.extend(noted.map(|(it, _)| it.name.clone()));
        let untold = untold.into_iter().filter(|it| !told.contains(&it.name)).collect_vec();
        if !untold.is_empty() {
            // One that is running and in reach would have kept this one from starting.
            let replies = join_all(predecessors.iter().map(|address| knock(address)).collect_vec()).await;
            let silent = predecessors.iter().zip(replies).find(|(_, reply)| *reply == Reply::None);
            if let Some((address, _)) = silent
                && let awaited = self.perhaps_running(untold).await
                && !awaited.is_empty()
            {
                let names = names_of(&awaited);
                return Err(format!(
                    "the coordinator at {address} may be only cut off, and could answer without it by {names}; bring \
                     those workers back, or retire them if they are gone for good"
                ));
            }
        }
        predecessors.clear();
        _ = fs::remove_file(self.dir.join(FILE));
        Ok(())
    }
}
