//! Which workers a coordinator has heard from since it started, and whether that is enough.
//!
//! Any two hosts may have been the witnesses, so it is *certain* that the catalog lacks nothing once all hosts
//! but one have answered. With more down it cannot be, though every partition may have a copy in reach. It then
//! makes do with one of the usual witnesses, and sweeps nothing.
//!
//! Either way it first lets the workers finish arriving. A worker's disk may be as old as the catalog's, as when
//! they share it, and that cannot be seen.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ballpark_catalog::{Snapshot, Worker};

use super::usual_witnesses;

const PATIENCE_WHEN_CERTAIN: Duration = Duration::from_secs(1);
const PATIENCE_IN_DOUBT: Duration = Duration::from_secs(3);

/// For each worker that the catalog has caught up with, whether it had a mirror.
#[derive(Clone, Default)]
pub(super) struct Hearing(HashMap<String, bool>);

impl Hearing {
    pub fn note(&mut self, worker: &Worker, had_mirror: bool) {
        self.0.insert(worker.name.clone(), had_mirror);
    }

    pub fn has_heard(&self, worker: &Worker) -> bool {
        self.0.contains_key(&worker.name)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn unheard<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        snapshot.workers.values().filter(|worker| !self.has_heard(worker)).collect()
    }

    /// A usual witness that has no mirror has lost it, and its word counts for nothing.
    fn witnesses_without_word<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        let mut homes = usual_witnesses(snapshot);
        homes.retain(|home| self.0.get(&home.name) != Some(&true));
        homes
    }

    pub fn is_certain(&self, snapshot: &Snapshot) -> bool {
        let (unheard, mute) = (self.unheard(snapshot), self.witnesses_without_word(snapshot));
        let hosts: HashSet<_> = unheard.iter().chain(&mute).map(|worker| &worker.host).collect();
        unheard.is_empty() || hosts.len() < snapshot.hosts_needed()
    }

    /// For how long after the last answer to wait for another. `None` is for as long as it takes.
    pub fn patience(&self, snapshot: &Snapshot) -> Option<Duration> {
        let unheard = self.unheard(snapshot).len();
        let homes = usual_witnesses(snapshot);
        if unheard == 0 {
            Some(Duration::ZERO)
        } else if self.is_certain(snapshot) {
            Some(PATIENCE_WHEN_CERTAIN)
        } else {
            let is_one_of_several = unheard == 1 && snapshot.workers.len() > 1;
            (is_one_of_several || homes.iter().any(|home| self.has_heard(home))).then_some(PATIENCE_IN_DOUBT)
        }
    }
}

#[cfg(test)]
mod tests {
    use ballpark_catalog::{Backend, Catalog, Change, Settings};

    use super::*;

    #[tokio::test]
    async fn a_witness_that_has_lost_its_mirror_does_not_vouch_for_the_catalog() {
        let dir = tempfile::tempdir().unwrap();
        let (backend, settings) =
            (Backend::Embedded(dir.path().into()), Settings { partitions: 2, copies: 3 });
        let workers = ["a", "b", "c"].map(String::from).map(|name| Worker {
            host: name.clone(),
            address: name.clone(),
            disk: name.clone(),
            name,
            joined: 0,
            retiring: false,
        });
        let catalog = Catalog::open(&backend, settings).await.unwrap();
        let snapshot = catalog.commit(Change::Join(workers.to_vec())).await.unwrap();
        let patience = |mirrors: &[bool]| {
            let mut hearing = Hearing::default();
            workers.iter().zip(mirrors).for_each(|(worker, &had_mirror)| hearing.note(worker, had_mirror));
            hearing.patience(&snapshot)
        };
        assert_eq!(patience(&[]), None);
        assert_eq!(patience(&[true]), Some(PATIENCE_IN_DOUBT));
        assert_eq!(patience(&[true, true]), Some(PATIENCE_WHEN_CERTAIN));
        assert_eq!(patience(&[true, false]), Some(PATIENCE_IN_DOUBT));
        assert_eq!(patience(&[false, false, false]), Some(Duration::ZERO));
    }
}
