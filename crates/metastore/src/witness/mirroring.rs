//! Sending the log to the witnesses.
//!
//! A change goes to more witnesses than a write quorum, and waits for them all while they are prompt. One that is not, since
//! its disk hangs or it has much to catch up with, becomes a *laggard*. Changes do without those whenever the rest are a
//! write quorum. Each is sent the log in the background, until it is prompt again.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ballpark_catalog::{PAGE, Reach, Snapshot, Worker};
use ballpark_error::{Code, Error, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::handover::{add_earlier_workers, require_an_earlier_worker};
use super::{TRY_AGAIN_AFTER, quorum, usual_witnesses};
use crate::{Metastore, zone_mates};

const PROMPT_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Laggards {
    names: Mutex<HashSet<String>>,
    /// Those that are not yet being sent the log.
    new: Mutex<Vec<Worker>>,
    added: Notify,
}

impl Laggards {
    fn add(&self, worker: &Worker) {
        if self.names.lock().insert(worker.name.clone()) {
            tracing::info!(worker = worker.name, "a witness lags behind");
            self.new.lock().push(worker.clone());
            self.added.notify_one();
        }
    }

    fn contains(&self, worker: &Worker) -> bool {
        self.names.lock().contains(&worker.name)
    }
}

/// By worker, the turn to send it more than a page of the log. Otherwise each change that waits would send it all.
#[derive(Default)]
pub(super) struct LongSends(Mutex<HashMap<String, Arc<tokio::sync::Mutex<()>>>>);

impl Metastore {
    /// If all who have it lie in one zone, it returns the workers of other zones that were passed over only for being slow.
    pub(super) async fn mirror(&self, versions: RangeInclusive<u64>) -> Result<Vec<Worker>> {
        let first_untold = self.before_untold_joinings().first().map_or(u64::MAX, |before| before.version);
        let (snapshot, laggards) = (self.catalog.known(), &self.witnesses.laggards);
        let mut earlier = self.before_joinings(self.witnesses.handed_over.load(Relaxed).min(first_untold));
        earlier.retain(|before| before.version < snapshot.version);
        let last_joining = earlier.last().map_or(0, |before| before.version + 1);
        let versions = *versions.start()..=last_joining.max(*versions.end());
        let (mut done, mut failures) = (HashSet::<&str>::new(), HashMap::<&str, Error>::new());
        let (mut awaited, mut replies) =
            (HashMap::<&str, (&Worker, Instant)>::new(), FuturesUnordered::new());
        loop {
            let has_it = |worker: &Worker| done.contains(&*worker.name);
            let can = |worker: &Worker| {
                has_it(worker)
                    || !failures.contains_key(&*worker.name) && !self.peers.is_silent(&worker.address)
            };
            let is_prompt = |worker: &Worker| has_it(worker) || can(worker) && !laggards.contains(worker);
            let chosen =
                quorum::witnesses(&snapshot, is_prompt).or_else(|| quorum::witnesses(&snapshot, can));
            let Some(mut witnesses) = chosen else {
                return Err(too_few_witnesses(&snapshot, can, failures.values().next()));
            };
            // One earlier worker will do, or a lost one could never be replaced. The others are told later.
            let mut is_handed_over = true;
            for before in &earlier {
                if before.version >= first_untold {
                    require_an_earlier_worker(before, &snapshot, can)?;
                }
                is_handed_over &= add_earlier_workers(&mut witnesses, before, &snapshot, is_prompt)
                    || add_earlier_workers(&mut witnesses, before, &snapshot, can);
            }
            witnesses.retain(|worker| !has_it(worker));
            if witnesses.is_empty() {
                if is_handed_over {
                    self.witnesses.handed_over.fetch_max(snapshot.version, Relaxed);
                }
                if last_joining > first_untold {
                    // So no coordinator needs the earlier workers for it again.
                    self.mark_acknowledged(last_joining).await;
                }
                let is_slow = |worker: &Worker| match failures.get(&*worker.name) {
                    Some(failure) => failure.code == Code::DiskStuck,
                    None => can(worker),
                };
                let holders = done.iter().filter_map(|name| snapshot.workers.get(*name)).collect_vec();
                return Ok(quorum::in_other_zones(&holders, &snapshot, is_slow).cloned().collect());
            }
            for worker in witnesses {
                awaited.entry(&worker.name).or_insert_with(|| {
                    let mirroring = self.mirror_on(worker, versions.clone());
                    replies.push(async move { (worker, mirroring.await) });
                    (worker, Instant::now())
                });
            }
            let Ok(Some((worker, outcome))) = timeout(TRY_AGAIN_AFTER, replies.next()).await else {
                let late = awaited.values().filter(|(_, asked)| asked.elapsed() > PROMPT_WITHIN);
                late.for_each(|(worker, _)| laggards.add(worker));
                continue;
            };
            awaited.remove(&*worker.name);
            self.witnesses.outages.note(worker, outcome.is_err());
            match outcome {
                Ok(()) => _ = done.insert(&worker.name),
                Err(error) if error.code.is_of_the_catalog() => return Err(error),
                Err(error) => {
                    failures.insert(&worker.name, error);
                    if !snapshot.replicas.has_member(&worker.name) {
                        let is_silent = |worker: &Worker| self.peers.is_silent(&worker.address);
                        self.probe(zone_mates(vec![worker], &snapshot, is_silent)).await;
                    }
                }
            }
        }
    }

    pub(crate) async fn catch_up_laggards(&self) {
        let (laggards, mut catching_up) = (&self.witnesses.laggards, FuturesUnordered::new());
        loop {
            tokio::select! {
                () = laggards.added.notified() => {
                    catching_up.extend(laggards.new.lock().drain(..).map(|it| self.catch_up_laggard(it)));
                }
                Some(()) = catching_up.next() => {}
            }
        }
    }

    /// One that fails promptly holds nothing up either.
    async fn catch_up_laggard(&self, worker: Worker) {
        loop {
            let began = Instant::now();
            let outcome = self.mirror_on(&worker, self.catalog.oldest()..=self.catalog.known().version).await;
            self.witnesses.outages.note(&worker, outcome.is_err());
            if began.elapsed() < PROMPT_WITHIN / 2 {
                self.witnesses.laggards.names.lock().remove(&worker.name);
                return;
            }
        }
    }

    /// Returns once any of these workers has the log this far, or none is up any more.
    pub(super) async fn mirror_on_any(&self, workers: &[Worker], version: u64) {
        let mirror = async |worker| loop {
            match self.mirror_on(worker, 0..=version).await {
                Err(error) if error.code == Code::DiskStuck => sleep(TRY_AGAIN_AFTER).await,
                outcome => return outcome,
            }
        };
        let mut replies: FuturesUnordered<_> = workers.iter().map(mirror).collect();
        while let Some(Err(_)) = replies.next().await {}
    }

    async fn mirror_on(&self, worker: &Worker, versions: RangeInclusive<u64>) -> Result<()> {
        let (checkpoint, version) = versions.into_inner();
        let start = (worker.name.clone(), worker.joined);
        let believed = || self.witnesses.reaches.lock().get(&start).copied();
        let (mut reach, mut turn) = (believed(), None);
        loop {
            let after = match reach {
                None => version - 1,
                Some(Reach { end, .. }) if end + (PAGE as u64) < version && turn.is_none() => {
                    let turns =
                        self.witnesses.long_sends.0.lock().entry(worker.name.clone()).or_default().clone();
                    turn = Some(turns.lock_owned().await);
                    reach = believed();
                    continue;
                }
                Some(Reach { end, .. }) if end < version => end,
                // Only a checkpoint lets it drop the entries before.
                Some(Reach { oldest, .. }) if oldest < checkpoint => oldest,
                Some(_) => return Ok(()),
            };
            reach = match self.order(worker, self.catalog.excerpt(after).await?).await {
                Ok((kept, room)) => {
                    self.witnesses.rooms.note(worker, room);
                    Some(kept.added_to(believed()))
                }
                Err(error) if error.code == Code::DiskFull => {
                    self.witnesses.rooms.note(worker, 0.0);
                    return Err(error);
                }
                Err(error) => self.overrule(worker, error).await.map(|()| None)?,
            };
            let mut reaches = self.witnesses.reaches.lock();
            reaches.retain(|(name, _), _| *name != worker.name);
            reaches.extend(reach.map(|reach| (start.clone(), reach)));
        }
    }
}

fn too_few_witnesses(snapshot: &Snapshot, can: impl Fn(&Worker) -> bool, cause: Option<&Error>) -> Error {
    let missing = usual_witnesses(snapshot).into_iter().filter(|worker| !can(worker));
    let missing = missing.map(|worker| &worker.name).join(", ");
    let message =
        format!("too few hosts can keep the catalog's log without {missing}; see `ballpark status`");
    match cause {
        Some(cause) => cause.clone().during(message),
        None => Error::transient(Code::TooFewCopies, message),
    }
}
