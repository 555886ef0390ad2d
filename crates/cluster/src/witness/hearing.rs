//! Which workers a coordinator has heard from since it last doubted the catalog, and whether that is enough.
//!
//! Any two hosts may have been the witnesses, so it is *certain* that the catalog lacks nothing once all hosts
//! but one have answered. With more down it cannot be, though every partition may have a copy in reach: a healthy
//! catalog then looks just like one that has lost what only those hosts know.
//!
//! A worker that was down while others joined does not know of them. So a log that is known to have lost entries is not
//! believed on the word of one host, though it lists only one more.
//!
//! Even then it gives the last host a moment. A worker's disk may be as old as the catalog's, as when they share
//! it. A rollback of a whole file system cannot be seen if every node that has noted otherwise in its `marks` is as old, or down.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ballpark_catalog::{Snapshot, Worker};

use super::usual_witnesses;

const PATIENCE: Duration = Duration::from_secs(1);

/// What is known of a worker that the catalog has caught up with.
#[derive(Clone)]
pub(super) struct Word {
    pub disk: String,
    pub has_mirror: bool,
    /// Its folder has been put back from a copy, which may be as old as the catalog.
    pub is_copy: bool,
}

#[derive(Clone, Default)]
pub(super) struct Hearing {
    /// An answer to a question of an earlier round may be older than the lapse.
    pub round: u64,
    words: HashMap<String, Word>,
}

impl Hearing {
    pub fn begin_again(&mut self) {
        *self = Self { round: self.round + 1, words: HashMap::new() };
    }

    pub fn note(&mut self, round: u64, worker: &Worker, word: Word) {
        if round == self.round {
            self.words.insert(worker.name.clone(), word);
        }
    }

    pub fn word_of(&self, worker: &Worker) -> Option<&Word> {
        self.words.get(&worker.name)
    }

    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// One that is retiring has witnessed nothing later than this snapshot.
    pub fn unheard<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        snapshot.workers.values().filter(|it| !it.retiring && self.word_of(it).is_none()).collect()
    }

    /// Those with another disk or a copy of their own, and usual witnesses with no mirror. Their word counts for nothing.
    fn forgetful<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        let mut forgetful = usual_witnesses(snapshot);
        forgetful.retain(|home| self.word_of(home).is_some_and(|word| !word.has_mirror));
        let is_wiped = |worker: &&Worker| {
            self.word_of(worker).is_some_and(|word| word.is_copy || word.disk != worker.disk)
        };
        forgetful.extend(snapshot.workers.values().filter(|worker| !worker.retiring).filter(is_wiped));
        forgetful
    }

    /// For how long after the last answer to wait for another. `None` is for as long as it takes.
    pub fn patience(&self, snapshot: &Snapshot, has_lost_entries: bool) -> Option<Duration> {
        let unheard = self.unheard(snapshot);
        if unheard.is_empty() {
            return Some(Duration::ZERO);
        }
        let hosts: HashSet<_> =
            unheard.into_iter().chain(self.forgetful(snapshot)).map(|it| &it.host).collect();
        let staying = snapshot.workers.values().filter(|it| !it.retiring);
        let heard: HashSet<_> = staying.map(|it| &it.host).filter(|host| !hosts.contains(host)).collect();
        let is_enough = hosts.len() < snapshot.hosts_needed() && (heard.len() > 1 || !has_lost_entries);
        is_enough.then_some(PATIENCE)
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
            for (worker, &has_mirror) in workers.iter().zip(mirrors) {
                hearing.note(0, worker, Word { disk: worker.disk.clone(), has_mirror, is_copy: false });
            }
            hearing.patience(&snapshot, true)
        };
        assert_eq!(patience(&[]), None);
        assert_eq!(patience(&[true]), None);
        assert_eq!(patience(&[true, true]), Some(PATIENCE));
        assert_eq!(patience(&[true, false]), None);
        assert_eq!(patience(&[false, false, false]), Some(Duration::ZERO));
    }
}
