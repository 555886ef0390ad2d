//! Which workers replicate the catalog's log, and how many of them make a quorum.
//!
//! The replica set is part of the log itself, and it changes in two steps, as in Raft's joint consensus. A new set is
//! first *proposed*, and from then on every quorum must be one of both sets. It is *adopted* once the proposal is on
//! such a quorum. The cluster's `witness` module explains why no acknowledged change can then be missed.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use crate::{Snapshot, Worker};

/// Any three of these can be down at once.
const MOST_MEMBERS: usize = 7;
/// With fewer members, the loss of one would stop the cluster.
const FEWEST_MEMBERS: usize = 3;
/// With fewer hosts, half of them is two at most, so naming members would change no quorum.
const MEMBERS_FROM_HOSTS: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ReplicaSet {
    /// Any [`Snapshot::hosts_needed`] hosts are a write quorum. Every cluster begins so, and a small one stays so.
    #[default]
    AllHosts,
    /// Half of these workers, rounded up, are a write quorum.
    Members(BTreeSet<String>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replicas {
    pub current: ReplicaSet,
    pub proposal: Option<Proposal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// The version of the entry that proposed the set.
    pub version: u64,
    pub set: ReplicaSet,
}

impl Replicas {
    /// The sets of which every read and every write needs a quorum.
    pub fn sets(&self) -> impl Iterator<Item = &ReplicaSet> {
        std::iter::once(&self.current).chain(self.proposal.as_ref().map(|proposal| &proposal.set))
    }

    /// The proposed set, or else the current one.
    pub fn newest(&self) -> &ReplicaSet {
        self.proposal.as_ref().map_or(&self.current, |proposal| &proposal.set)
    }

    pub fn has_member(&self, worker: &str) -> bool {
        self.sets().any(|set| matches!(set, ReplicaSet::Members(members) if members.contains(worker)))
    }

    pub fn spans_all_hosts(&self) -> bool {
        self.sets().any(|set| *set == ReplicaSet::AllHosts)
    }
}

impl ReplicaSet {
    /// How many hosts or members must have a change before it is acknowledged. A reader may do without one fewer.
    pub fn write_quorum(&self, snapshot: &Snapshot) -> usize {
        match self {
            Self::AllHosts => snapshot.hosts_needed(),
            Self::Members(members) => members.len().div_ceil(2),
        }
    }
}

impl Snapshot {
    /// The replica set to aim for: workers that are fit and not retiring, on distinct hosts, and taken from each zone in turn.
    /// Members keep their places as far as that allows.
    pub fn wanted_replicas(&self, is_fit: impl Fn(&Worker) -> bool) -> ReplicaSet {
        let ranking = self.placement.ranking(0, self.copies as usize, &self.workers);
        let mut candidates: Vec<_> = ranking.map(|worker| (is_fit(worker), 0, worker)).collect();
        candidates.sort_by_key(|(fit, _, worker)| (!fit, !self.replicas.has_member(&worker.name)));
        let mut hosts = BTreeSet::new();
        candidates.retain(|(.., worker)| hosts.insert(&worker.host));
        let mut zones = HashMap::new();
        for (_, turn, worker) in &mut candidates {
            *turn = *zones.entry(worker.failure_domain()).and_modify(|taken| *taken += 1).or_insert(1);
        }
        // A reader of all hosts can do without only one, so it could not bear the loss of a zone of two.
        if hosts.len() < MEMBERS_FROM_HOSTS && !(FEWEST_MEMBERS..hosts.len()).contains(&zones.len()) {
            return ReplicaSet::AllHosts;
        }
        candidates.sort_by_key(|&(fit, turn, _)| (!fit, turn));
        let turns: Vec<_> = candidates.iter().filter(|(fit, ..)| *fit).map(|&(_, turn, _)| turn).collect();
        let members = candidates.iter().take(best_size(&turns));
        ReplicaSet::Members(members.map(|(.., worker)| worker.name.clone()).collect())
    }
}

/// The largest set that has both its quorums without any one zone. Two zones allow no such set, but one that is halved
/// between them keeps its write quorum. The first `n` fit candidates have `turns[n - 1]` members in their fullest zone.
fn best_size(turns: &[usize]) -> usize {
    let mut sizes = (FEWEST_MEMBERS..=turns.len().min(MOST_MEMBERS)).rev();
    let keeps_both = sizes.clone().find(|&size| 2 * turns[size - 1] < size);
    let best = keeps_both.or_else(|| sizes.find(|&size| 2 * turns[size - 1] == size));
    best.unwrap_or(turns.len().clamp(FEWEST_MEMBERS, MOST_MEMBERS))
}
