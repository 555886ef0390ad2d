//! Which coordinator leads upkeep.
//!
//! Each one judges its own *handicap*, and tells whoever asks. The one with the least leads, and among equals the first by name.
//! All compare the same figures, so whoever takes over is also given way to.

use std::collections::VecDeque;
use std::sync::Arc;

use ballpark_error::{Code, Error};
use ballpark_node::health::not_at_its_address;
use ballpark_node::with;
use ballpark_transport::{Request, Router};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{IsLost, TICK, UpkeepStatus};
use crate::Replication;
use crate::copies::Fleet;
use crate::reachability::Verdict;

/// A worker that restarts is heard by one coordinator a little before another. So a cut counts once it has been seen so often
/// in a row, and then for so many more looks, since each change of leader begins the work under way again.
const LOOKS_TO_BELIEVE: usize = 3;
const LOOKS_TO_FORGET: usize = 30;

/// The worst comes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Handicap {
    has_lost_most_workers: bool,
    /// Retentions and projections run exact queries, which need the disk.
    has_bad_disk: bool,
    /// Those that another coordinator reaches.
    workers_lost: usize,
    has_full_disk: bool,
}

/// Fails unless the coordinator of this name could lead. Gives its handicap, and its status if it does lead.
#[derive(Serialize, Deserialize)]
struct AskLeader(String);

impl Request for AskLeader {
    const METHOD: &'static str = "ask_leader";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = (Handicap, Option<UpkeepStatus>);
}

pub(super) fn routes(router: Router, replication: &Arc<Replication>) -> Router {
    router.call(with(replication, |replication, AskLeader(name)| async move {
        if name != replication.name {
            return Err(not_at_its_address(&name));
        }
        if !replication.has_caught_up() {
            return Err(Error::transient(Code::CatalogUnavailable, "it is waiting for the workers"));
        }
        replication.catalog.latest().await?;
        Ok((*replication.upkeep.handicap.lock(), replication.upkeep.status.lock().clone()))
    }))
}

impl Replication {
    /// `None` while no coordinator leads.
    pub async fn upkeep_status(&self) -> Option<UpkeepStatus> {
        let own = self.upkeep.status.lock().clone();
        if own.is_some() { own } else { self.ask_betters().await.flatten() }
    }

    /// Leads whenever no other coordinator is better placed. Meanwhile it also runs the `other_duties` that only one should.
    pub async fn keep_up(&self, other_duties: impl AsyncFn(IsLost<'_>)) {
        tokio::join!(self.lead_in_turn(other_duties), self.judge_handicap());
    }

    async fn lead_in_turn(&self, other_duties: impl AsyncFn(IsLost<'_>)) {
        let should_lead = async || !self.catalog.has_renounced() && self.ask_betters().await.is_none();
        loop {
            while !should_lead().await {
                sleep(TICK).await;
            }
            tracing::info!("leading upkeep");
            let outranked = async {
                while should_lead().await {
                    sleep(TICK).await;
                }
            };
            tokio::select! {
                () = self.lead(&other_duties) => {}
                () = outranked => tracing::info!("no longer leading upkeep"),
            }
            *self.upkeep.status.lock() = None;
        }
    }

    /// The status of the best placed among the coordinators that could lead, unless that is this one.
    async fn ask_betters(&self) -> Option<Option<UpkeepStatus>> {
        let coordinators = self.catalog.known().coordinators.clone();
        let (mut best, mut its_status) = ((*self.upkeep.handicap.lock(), &self.name), None);
        for (name, address) in coordinators.iter() {
            if (Handicap::default(), name) < best
                && *address != self.address
                && !self.peers.is_silent(address)
                && let Ok((handicap, status)) = self.peers.call(address, &AskLeader(name.clone())).await
                && (handicap, name) < best
            {
                (best, its_status) = ((handicap, name), Some(status));
            }
        }
        its_status
    }

    async fn judge_handicap(&self) {
        let mut losses = VecDeque::new();
        loop {
            sleep(TICK).await;
            if self.others().is_empty() {
                continue;
            }
            let workers = self.catalog.known().workers.clone();
            let silent = workers.values().filter(|worker| self.is_silent(worker)).count();
            let (has_lost_most_workers, disk_fault, lost) = tokio::join!(
                async { 2 * silent > workers.len() && self.verdict().await != Verdict::Stay },
                self.disk_fault(),
                self.count_reached_only_by_others(),
            );
            losses.push_front(lost);
            losses.truncate(LOOKS_TO_FORGET);
            let runs = losses.make_contiguous().windows(LOOKS_TO_BELIEVE);
            let workers_lost = runs.filter_map(|run| run.iter().min().copied()).max().unwrap_or(0);
            *self.upkeep.handicap.lock() = Handicap {
                has_lost_most_workers,
                has_bad_disk: disk_fault.is_some(),
                workers_lost,
                has_full_disk: self.disk.is_full(),
            };
        }
    }
}
