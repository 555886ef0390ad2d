//! Keeping the catalog's log on the workers too, so that a catalog on an old disk catches up before it answers.
//!
//! The *witnesses* are the homes of the first partition, or whoever stands in for them. Each keeps a mirror of
//! the log. No load is acknowledged, and no file swept, before the entry for it is synced on as many hosts as
//! a segment must be. So a coordinator that starts asks the workers first, and adds what the catalog lacks.
//!
//! Some workers may be down, and `hearing` says when to stop waiting for them. The coordinator goes on asking
//! while it serves. If a latecomer shows that the catalog had been rolled back after all, it stops answering.

mod hearing;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Excerpt, Reach, Snapshot, Worker};
use ballpark_error::{Error, Result};
use ballpark_transport::{Request, Router};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use self::hearing::Hearing;
use crate::coordinator::patiently;
use crate::copies::with;
use crate::{Coordinator, WorkerNode};

const PARTITION: u32 = 0;
const ASKED_AT_ONCE: usize = 128;
const ASK_EVERY: Duration = Duration::from_millis(50);
const ASK_LATECOMERS_EVERY: Duration = Duration::from_millis(500);
const WARN_AFTER: Duration = Duration::from_secs(3);
/// How long a load that has been committed waits for witnesses to come back.
const WITNESS_WITHIN: Duration = Duration::from_secs(20);

/// Addresses are reused, so this names the worker that it is meant for.
#[derive(Serialize, Deserialize)]
struct ToWorker<T> {
    name: String,
    cluster: u128,
    order: T,
}

#[derive(Serialize, Deserialize)]
struct ReadMirror {
    after: u64,
}

impl Request for ToWorker<ReadMirror> {
    const METHOD: &'static str = "read_mirror";
    type Reply = Excerpt;
}

impl Request for ToWorker<Excerpt> {
    const METHOD: &'static str = "keep_mirror";
    type Reply = Reach;
}

#[derive(Serialize, Deserialize)]
struct DiscardMirror;

impl Request for ToWorker<DiscardMirror> {
    const METHOD: &'static str = "discard_mirror";
    type Reply = ();
}

/// Those that it would be if every worker were up.
fn usual_witnesses(snapshot: &Snapshot) -> Vec<&Worker> {
    snapshot.homes_among(PARTITION, |_| true)
}

pub(crate) fn routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    router
        .call(with(node, |node, request: ToWorker<ReadMirror>| async move {
            node.mirror.excerpt(request.if_for(&node)?.after).await
        }))
        .call(with(node, |node, request: ToWorker<Excerpt>| async move {
            node.mirror.keep(&request.if_for(&node)?).await
        }))
        .call(with(node, |node, request: ToWorker<DiscardMirror>| async move {
            request.if_for(&node)?;
            node.mirror.discard().await
        }))
}

impl<T> ToWorker<T> {
    fn if_for(self, node: &WorkerNode) -> Result<T> {
        if self.name != node.name || node.cluster.get().is_some_and(|its| *its != self.cluster) {
            return Err(Error::transient("unreachable", format!("{} is not at its address", self.name)));
        }
        Ok(self.order)
    }
}

#[derive(Default)]
pub(crate) struct Witnesses {
    hearing: Mutex<Hearing>,
    /// By the worker's name and start.
    reaches: Mutex<HashMap<(String, u64), Reach>>,
    /// The operator vouches for the catalog, against any worker.
    is_trusted: bool,
}

impl Witnesses {
    pub fn new(is_trusted: bool) -> Self {
        Self { is_trusted, ..Self::default() }
    }

    pub fn are_certain(&self, snapshot: &Snapshot) -> bool {
        self.is_trusted || self.hearing.lock().is_certain(snapshot)
    }
}

impl Coordinator {
    /// Returns once the catalog may be written to and answered from.
    pub(crate) async fn catch_up(&self) -> Result<()> {
        let (mut heard, mut last_arrival, mut has_warned) = (0, Instant::now(), false);
        loop {
            self.ask_unheard().await?;
            let snapshot = patiently(|| self.catalog.latest()).await?;
            let hearing = self.witnesses.hearing.lock().clone();
            if hearing.len() > heard {
                (heard, last_arrival) = (hearing.len(), Instant::now());
            }
            match hearing.patience(&snapshot) {
                _ if self.witnesses.is_trusted => return Ok(()),
                Some(patience) if last_arrival.elapsed() >= patience => {
                    if !hearing.is_certain(&snapshot) {
                        tracing::warn!("serving, but sweeping nothing until more workers have answered");
                    }
                    return Ok(());
                }
                None if last_arrival.elapsed() > WARN_AFTER && !has_warned => {
                    let homes = usual_witnesses(&snapshot);
                    let witnesses: Vec<_> = homes.iter().map(|home| &home.name).collect();
                    tracing::warn!(?witnesses, "waiting for a witness; if all are lost, add --trust-catalog");
                    has_warned = true;
                }
                _ => sleep(ASK_EVERY).await,
            }
        }
    }

    pub(crate) async fn ask_latecomers(&self) {
        loop {
            sleep(ASK_LATECOMERS_EVERY).await;
            // The catalog now gives this error to everyone who reads it.
            let _ = self.ask_unheard().await;
        }
    }

    /// Fails only if the catalog has forked.
    async fn ask_unheard(&self) -> Result<()> {
        let workers = self.arrivals.and_known(&self.catalog.known());
        let unheard = workers.filter(|worker| !self.witnesses.hearing.lock().has_heard(worker));
        let asking: Vec<_> = unheard.map(|worker| self.hear(worker)).collect();
        let outcomes: Vec<_> = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE).collect().await;
        outcomes
            .into_iter()
            .filter_map(Result::err)
            .find(|error| error.code == "catalog_forked")
            .map_or(Ok(()), Err)
    }

    async fn hear(&self, worker: Worker) -> Result<()> {
        loop {
            let after = self.catalog.known().version;
            let excerpt = self.order(&worker, ReadMirror { after }).await?;
            match self.catalog.catch_up(&excerpt).await {
                Ok(0) => {}
                Ok(versions) => tracing::warn!(
                    worker = worker.name,
                    versions,
                    "the catalog was rolled back, and catches up"
                ),
                Err(error) => self.overrule(&worker, error).await?,
            }
            if excerpt.end() <= self.catalog.known().version {
                self.witnesses.hearing.lock().note(&worker, excerpt.end() > 0);
                return Ok(());
            }
        }
    }

    /// A fork ends this coordinator's work, or else the worker's mirror. Any other error is passed on.
    async fn overrule(&self, worker: &Worker, error: Error) -> Result<()> {
        if error.code != "catalog_forked" {
            return Err(error);
        }
        if self.witnesses.is_trusted {
            tracing::warn!(worker = worker.name, "giving up changes that the catalog lacks");
            return self.order(worker, DiscardMirror).await;
        }
        let error = error.during(&worker.name);
        self.catalog.renounce(error.clone());
        Err(error)
    }

    /// Waits until enough hosts have the log as far as a load's entry.
    pub(crate) async fn witness_load(&self, version: u64) -> Result<()> {
        let began = Instant::now();
        while let Err(error) = self.witness(version).await {
            if began.elapsed() > WITNESS_WITHIN {
                return Err(Error::transient(
                    "outcome_unknown",
                    format!("the load is not safe yet: {error}"),
                ));
            }
            sleep(ASK_LATECOMERS_EVERY).await;
        }
        Ok(())
    }

    /// Has the witnesses mirror the log as far as `version`. One that fails is replaced by the next host in line.
    pub(crate) async fn witness(&self, version: u64) -> Result<()> {
        self.mirror(0..=version).await
    }

    /// The same for the whole log, and has them drop the entries that a checkpoint has replaced. That takes sending
    /// the checkpoint, which is as large as the catalog, so it is upkeep's work and no load's.
    pub(crate) async fn tend_mirrors(&self) -> Result<()> {
        self.mirror(self.catalog.oldest()..=self.catalog.known().version).await
    }

    async fn mirror(&self, versions: RangeInclusive<u64>) -> Result<()> {
        let snapshot = self.catalog.known();
        let mut failures = HashMap::<&str, Error>::new();
        loop {
            let can = |worker: &Worker| {
                !failures.contains_key(&*worker.name) && !self.peers.is_silent(&worker.address)
            };
            let witnesses = snapshot.homes_among(PARTITION, can);
            if witnesses.len() < snapshot.hosts_needed() {
                let message = "too few hosts can keep the catalog's log; see `ballpark status`";
                let cause = failures.into_values().next();
                return Err(
                    cause.map_or(Error::transient("too_few_copies", message), |cause| cause.during(message))
                );
            }
            let outcomes =
                join_all(witnesses.iter().map(|worker| self.mirror_on(worker, versions.clone()))).await;
            if outcomes.iter().all(Result::is_ok) {
                return Ok(());
            }
            for (worker, outcome) in witnesses.into_iter().zip(outcomes) {
                match outcome {
                    Err(error) if error.code == "catalog_forked" => return Err(error),
                    outcome => failures.extend(outcome.err().map(|error| (&*worker.name, error))),
                }
            }
        }
    }

    async fn mirror_on(&self, worker: &Worker, versions: RangeInclusive<u64>) -> Result<()> {
        let (checkpoint, version) = versions.into_inner();
        let start = (worker.name.clone(), worker.joined);
        let mut reach = self.witnesses.reaches.lock().get(&start).copied();
        loop {
            let after = match reach {
                None => version - 1,
                Some(Reach { end, .. }) if end < version => end,
                // Only a checkpoint lets it drop the entries before.
                Some(Reach { oldest, .. }) if oldest < checkpoint => oldest,
                Some(_) => return Ok(()),
            };
            reach = match self.order(worker, self.catalog.excerpt(after).await?).await {
                Ok(reach) => Some(reach),
                Err(error) => self.overrule(worker, error).await.map(|()| None)?,
            };
            let mut reaches = self.witnesses.reaches.lock();
            reaches.retain(|(name, _), _| *name != worker.name);
            reaches.extend(reach.map(|reach| (start.clone(), reach)));
        }
    }

    /// Gives up as soon as the worker is silent: another can answer for it.
    async fn order<T>(&self, worker: &Worker, order: T) -> Result<<ToWorker<T> as Request>::Reply>
    where
        ToWorker<T>: Request,
    {
        let request = ToWorker { name: worker.name.clone(), cluster: self.catalog.cluster(), order };
        let silence = async {
            while !self.peers.is_silent(&worker.address) {
                sleep(ASK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = silence => Err(Error::transient("unreachable", format!("{} does not answer", worker.name))),
            reply = self.peers.call(&worker.address, &request) => reply,
        }
    }
}
