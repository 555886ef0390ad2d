//! Keeping the catalog's replica set on workers that are up, so that failures do not add up to the loss of its quorum.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use ballpark_catalog::{Change, ONLY_ADDS, ReplicaSet, Worker};
use ballpark_error::{Code, Error, Result};
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};

use crate::Metastore;

/// A worker whose mirror last failed so long ago may become a member again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);
const REPLACED_WITHIN: Duration = Duration::from_secs(20);

/// The workers that failed when they were last tried, by name.
#[derive(Default)]
pub(crate) struct Outages(Mutex<HashMap<String, Outage>>);

struct Outage {
    began: Instant,
    last_seen: Instant,
}

impl Outages {
    pub fn note(&self, worker: &Worker, has_failed: bool) {
        let (mut outages, now) = (self.recent(), Instant::now());
        if has_failed {
            outages.entry(worker.name.clone()).or_insert(Outage { began: now, last_seen: now }).last_seen =
                now;
        } else {
            outages.remove(&worker.name);
        }
    }

    pub fn length(&self, worker: &Worker) -> Option<Duration> {
        self.recent().get(&worker.name).map(|outage| outage.last_seen - outage.began)
    }

    fn recent(&self) -> MutexGuard<'_, HashMap<String, Outage>> {
        let mut outages = self.0.lock();
        outages.retain(|_, outage| outage.last_seen.elapsed() < FORGOTTEN_AFTER);
        outages
    }
}

impl Metastore {
    /// Returns once no member is retiring. Until then a coordinator that starts may wait for one.
    pub(crate) async fn replace_retiring_witnesses(&self) -> Result<()> {
        let began = Instant::now();
        let is_due = || {
            let snapshot = self.catalog.known();
            snapshot.workers.values().any(|it| it.retiring && snapshot.replicas.has_member(&it.name))
        };
        while is_due() {
            if began.elapsed() > REPLACED_WITHIN {
                let message =
                    "the worker is retiring, but has yet to leave the catalog's replica set; run this again";
                return Err(Error::transient(Code::OutcomeUnknown, message));
            }
            if self.reconfigure_replicas(Duration::MAX).await.is_err() || is_due() {
                tokio::time::sleep(super::TRY_AGAIN_AFTER).await;
            }
        }
        Ok(())
    }

    /// Replaces the members that are retiring, or that have been silent or failing for as long as `away_after`.
    pub(super) async fn reconfigure_replicas(&self, away_after: Duration) -> Result<()> {
        let (mut snapshot, outages) = (self.catalog.known(), &self.witnesses.outages);
        let is_member = |worker: &Worker| snapshot.replicas.has_member(&worker.name);
        let is_silent = |worker: &Worker| self.peers.is_silent(&worker.address);
        // One that was replaced for its silence is fit as soon as it answers, so a zone that returns gets its members back.
        for worker in snapshot.workers.values().filter(|worker| is_silent(worker)) {
            outages.note(worker, is_member(worker));
        }
        let is_up = |worker: &Worker| !is_silent(worker) && outages.length(worker).is_none();
        let checks: Vec<_> =
            snapshot.workers.values().filter(|it| is_member(it)).map(|it| self.check_disk(it)).collect();
        join_all(checks).await;
        let is_fit = |worker: &Worker| {
            (is_up(worker) || is_member(worker) && outages.length(worker) < Some(away_after))
                && self.witnesses.bad_disks.length(worker) < Some(away_after)
        };
        // Members whose disks are full are replaced only if that is what it takes for loads to go on.
        let has_room = |worker: &Worker| is_fit(worker) && self.witnesses.rooms.left(worker) >= ONLY_ADDS;
        let takes_loads = |set: &ReplicaSet| super::quorum::targets(set, &snapshot, has_room).is_some();
        let mut wanted = snapshot.wanted_replicas(is_fit);
        if !takes_loads(&wanted) {
            wanted = Some(snapshot.wanted_replicas(has_room)).filter(takes_loads).unwrap_or(wanted);
        }
        // A leader that is cut off could not have its proposal adopted, and would only make quorums harder for the others.
        let has_quorum = super::quorum::targets(&snapshot.replicas.current, &snapshot, is_up).is_some();
        if has_quorum && wanted != *snapshot.replicas.newest() {
            // Nothing has been asked of a newcomer, so it may be long lost, and another node may have its address.
            let is_wanted = |worker: &Worker| matches!(&wanted, ReplicaSet::Members(names) if names.contains(&worker.name));
            let newcomers = snapshot
                .workers
                .values()
                .filter(|worker| is_wanted(worker) && !is_member(worker) && is_up(worker));
            let checks: Vec<_> = newcomers.map(|worker| self.is_fit_to_witness(worker)).collect();
            if !join_all(checks).await.contains(&false) {
                snapshot = self.catalog.commit(Change::ProposeReplicas(wanted)).await?;
            }
        }
        if let Some(proposal) = &snapshot.replicas.proposal {
            self.witness(proposal.version).await?;
            self.catalog.commit(Change::AdoptReplicas { proposal: proposal.version }).await?;
            tracing::info!(replicas = ?proposal.set, "the catalog has a new replica set");
        }
        Ok(())
    }

    /// While nothing changes, no mirror is written, so a disk that has failed would go on counting.
    async fn check_disk(&self, member: &Worker) {
        if let Ok(health) = self.health_of(&member.name, &member.address).await {
            self.witnesses.bad_disks.note(member, health.disk_fault.is_some());
        }
    }

    async fn is_fit_to_witness(&self, worker: &Worker) -> bool {
        let health = self.health_of(&worker.name, &worker.address).await;
        let is_fit = health.is_ok_and(|health| health.disk_fault.is_none());
        // Silence is known by itself, and is forgotten as soon as it ends.
        if !is_fit && !self.peers.is_silent(&worker.address) {
            self.witnesses.outages.note(worker, true);
        }
        is_fit
    }
}
