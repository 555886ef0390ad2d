//! Which workers a coordinator has heard from since it last doubted the catalog, and whether that is enough.
//!
//! It is *certain* that the catalog lacks nothing once the witnesses that have not answered are fewer than a write quorum.
//! With more down it cannot be, though every partition may have a copy in reach: a healthy catalog then looks just like
//! one that has lost what only those witnesses know.
//!
//! A worker that was down while others joined does not know of them. So a log that is known to have lost entries is not
//! believed on the word of one host, though it lists only one more.
//!
//! Even then it gives the other workers a moment. A worker's disk may be as old as the catalog's, as when they share
//! it. A rollback of a whole file system cannot be seen if every node that has noted otherwise in its `marks` is as old, or down.
//! So at a *cold start*, when no witness that answers has outlived such a rollback, a quorum is not enough: every witness is awaited.
//! One that has outlived it, but was out of `contact`, vouches only for its own disk.
//!
//! One that comes on an empty disk cannot tell what it had, and is done without, or no disk could be replaced. But a log that
//! has lost entries is not believed if most of the witnesses' disks are gone too, or are copies.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use ballpark_catalog::{ReplicaSet, Snapshot, Worker};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::usual_witnesses;

const PATIENCE: Duration = Duration::from_secs(1);

/// What is known of a worker that the catalog has caught up with.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Word {
    pub disk: String,
    pub has_mirror: bool,
    /// Its folder has been put back from a copy, which may be as old as the catalog.
    pub is_copy: bool,
    /// It has been running since the cluster last served, so it knows more than a disk that was rolled back.
    pub has_served: bool,
    /// It has been neither paused nor cut off since a coordinator last told it how far the log goes.
    pub has_kept_contact: bool,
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

    /// The workers for an operator to start: the unheard members if the log names any, and otherwise all the unheard.
    pub fn awaited<'s>(&self, snapshot: &'s Snapshot) -> Vec<&'s Worker> {
        let is_awaited = |it: &&Worker| snapshot.replicas.has_member(&it.name) && self.word_of(it).is_none();
        let members: Vec<_> = snapshot.workers.values().filter(is_awaited).collect();
        if members.is_empty() || snapshot.replicas.spans_all_hosts() {
            self.unheard(snapshot)
        } else {
            members
        }
    }

    /// At a cold start, the witnesses that have not answered. One of them may be the only one to know of a change.
    pub fn awaited_at_a_cold_start<'s>(&self, snapshot: &'s Snapshot) -> Option<Vec<&'s Worker>> {
        let served = |it: &Worker| self.word_of(it).filter(|word| word.has_served && word.disk == it.disk);
        let is_warm = witnesses(snapshot).filter_map(served).any(|word| word.has_kept_contact)
            || is_read_quorum(snapshot, |it| served(it).is_some(), false);
        let unheard: Vec<_> = witnesses(snapshot).filter(|it| self.word_of(it).is_none()).collect();
        (!unheard.is_empty() && !is_warm).then_some(unheard)
    }

    /// The witnesses that have come on new disks or on copies, if most hosts have answered and cannot vouch. Their own may only be
    /// unmounted. A cluster that was copied whole has no others to wait for. And copies are done without unless the coordinator
    /// `is_on_a_copy` too, since its own marks otherwise say what was acknowledged.
    pub fn awaited_on_their_own_disks<'s>(
        &self,
        snapshot: &'s Snapshot,
        is_on_a_copy: bool,
    ) -> Option<Vec<&'s Worker>> {
        let usual = usual_witnesses(snapshot);
        let harmed = witnesses(snapshot).filter(|it| self.word_of(it).is_some() && !self.vouches(it, &usual));
        let harmed_hosts = harmed.clone().unique_by(|it| &it.host).count();
        let are_most =
            harmed_hosts > 1 && 2 * harmed_hosts > witnesses(snapshot).unique_by(|it| &it.host).count();
        let are_copies_awaited = is_on_a_copy && witnesses(snapshot).any(|it| self.vouches(it, &usual));
        let is_replaced = |it: &&Worker| {
            self.word_of(it).is_some_and(|word| word.disk != it.disk || word.is_copy && are_copies_awaited)
        };
        let replaced: Vec<_> = harmed.filter(is_replaced).collect();
        (are_most && !replaced.is_empty()).then_some(replaced)
    }

    fn vouches(&self, worker: &Worker, usual_witnesses: &[&Worker]) -> bool {
        self.word_of(worker).is_some_and(|word| {
            !word.is_copy
                && word.disk == worker.disk
                && (word.has_mirror || !usual_witnesses.contains(&worker))
        })
    }

    /// For how long after the last answer to wait for another. `None` is for as long as it takes.
    pub fn patience(&self, snapshot: &Snapshot, has_lost_entries: bool) -> Option<Duration> {
        if self.unheard(snapshot).is_empty() && self.awaited(snapshot).is_empty() {
            return Some(Duration::ZERO);
        }
        let usual = usual_witnesses(snapshot);
        is_read_quorum(snapshot, |worker| self.vouches(worker, &usual), has_lost_entries).then_some(PATIENCE)
    }
}

fn is_read_quorum(snapshot: &Snapshot, vouches: impl Fn(&Worker) -> bool, has_lost_entries: bool) -> bool {
    let staying = snapshot.workers.values().filter(|it| !it.retiring);
    let lacking: HashSet<_> = staying.clone().filter(|it| !vouches(it)).map(|it| &it.host).collect();
    let heard: HashSet<_> = staying.map(|it| &it.host).filter(|host| !lacking.contains(host)).collect();
    snapshot.replicas.sets().all(|set| match set {
        ReplicaSet::AllHosts => {
            lacking.len() < set.write_quorum(snapshot) && (heard.len() > 1 || !has_lost_entries)
        }
        ReplicaSet::Members(members) => {
            let lacking = members.iter().filter(|name| !snapshot.workers.get(*name).is_some_and(&vouches));
            lacking.count() < set.write_quorum(snapshot)
        }
    })
}

fn witnesses(snapshot: &Snapshot) -> impl Iterator<Item = &Worker> + Clone {
    let replicas = &snapshot.replicas;
    snapshot
        .workers
        .values()
        .filter(|it| !it.retiring && (replicas.spans_all_hosts() || replicas.has_member(&it.name)))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use ballpark_catalog::{Backend, Catalog, Change, Settings};

    use super::*;
    use crate::witness::quorum;

    fn worker(name: String) -> Worker {
        Worker {
            host: name.clone(),
            zone: None,
            address: name.clone(),
            disk: name.clone(),
            name,
            joined: 0,
            retiring: false,
        }
    }

    fn heard(worker: &Worker, has_mirror: bool) -> Word {
        Word {
            disk: worker.disk.clone(),
            has_mirror,
            is_copy: false,
            has_served: true,
            has_kept_contact: true,
        }
    }

    fn propose(snapshot: &Snapshot, members: Range<u32>) -> Snapshot {
        snapshot
            .after(&Change::ProposeReplicas(ReplicaSet::Members(members.map(|n| n.to_string()).collect())))
    }

    fn adopt(snapshot: &Snapshot) -> Snapshot {
        snapshot.after(&Change::AdoptReplicas { proposal: snapshot.version })
    }

    /// Its workers are named by their numbers.
    fn cluster(hosts: u32) -> Snapshot {
        let found = Change::Found { cluster: 1, secret: [0; 32], partitions: 2, copies: 3 };
        Snapshot::default()
            .after(&found)
            .after(&Change::Join((0..hosts).map(|n| worker(n.to_string())).collect()))
    }

    fn number(worker: &Worker) -> u32 {
        worker.name.parse().unwrap()
    }

    fn hears_a_quorum(snapshot: &Snapshot, answers: impl Fn(&Worker) -> bool) -> bool {
        let mut hearing = Hearing::default();
        for worker in snapshot.workers.values().filter(|it| answers(it)) {
            hearing.note(0, worker, heard(worker, true));
        }
        hearing.patience(snapshot, true).is_some()
    }

    #[test]
    fn four_members_are_a_quorum_however_large_the_cluster() {
        let snapshot = adopt(&propose(&cluster(400), 0..7));
        for (up, is_quorum) in [(0..4, true), (3..7, true), (4..400, false)] {
            let is_up = |worker: &Worker| up.contains(&number(worker));
            assert_eq!(hears_a_quorum(&snapshot, is_up), is_quorum);
            assert_eq!(quorum::witnesses(&snapshot, is_up).is_some(), is_quorum);
        }
    }

    /// A writer can be ahead of a reader by an adoption and a proposal, with no write quorum needed in between.
    #[test]
    fn every_read_quorum_meets_every_write_quorum_while_the_replica_set_changes() {
        let mut log = vec![cluster(10)];
        for members in [0..7, 3..10, 0..6, 6..9] {
            log.push(propose(log.last().unwrap(), members));
            log.push(adopt(log.last().unwrap()));
        }
        for (at, reader) in log.iter().enumerate() {
            let ahead = if reader.replicas.proposal.is_some() { 2 } else { 1 };
            for (writer, up) in itertools::iproduct!(log[at..].iter().take(1 + ahead), 0..1u32 << 10) {
                if let Some(written) = quorum::witnesses(writer, |worker| up >> number(worker) & 1 == 1) {
                    assert!(!hears_a_quorum(reader, |worker| !written.contains(&worker)), "{at}: {up:b}");
                }
            }
        }
    }

    #[tokio::test]
    async fn a_witness_that_has_lost_its_mirror_does_not_vouch_for_the_catalog() {
        let dir = tempfile::tempdir().unwrap();
        let (backend, settings) =
            (Backend::Embedded(dir.path().into()), Settings { partitions: 2, copies: 3 });
        let workers = ["a", "b", "c"].map(String::from).map(worker);
        let catalog = Catalog::open(&backend, settings).await.unwrap();
        let snapshot = catalog.commit(Change::Join(workers.to_vec())).await.unwrap();
        let patience = |mirrors: &[bool]| {
            let mut hearing = Hearing::default();
            for (worker, &has_mirror) in workers.iter().zip(mirrors) {
                hearing.note(0, worker, heard(worker, has_mirror));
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
