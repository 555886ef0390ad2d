//! Cancelling and listing queries through any coordinator.
//!
//! Each coordinator knows only its own queries, so the request is put to all of them: a query that was
//! resumed has moved, and may for a moment be in two places. A cancel must get there even when that is
//! hard. A coordinator that does not answer at once is also asked by way of some workers, since one that
//! can still make workers work can be reached by them. If that fails too, it may be paused, and is told as
//! soon as it wakes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_transport::{Peers, Request, Router};
use ballpark_write::access::Caller;
use futures::FutureExt;
use futures::future::{join_all, ready, select_ok};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::registry::CancelOutcome;
use super::{RunningQuery, admission, interrupts, nonces, steer};
use crate::QueryEngine;

/// How long a client waits for the other coordinators.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

const RELAY_AFTER: Duration = Duration::from_millis(200);
const RELAYS: usize = 3;

const REPEAT_EVERY: Duration = Duration::from_millis(250);
const REPEAT_FOR: Duration = Duration::from_secs(600);
const MAX_UNDELIVERED: usize = 4096;
const MAX_OBEYED: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
struct Cancel {
    /// The same by whichever way it comes.
    id: Uuid,
    query_id: String,
    caller: Caller,
    /// Workers pass it on, and must not be able to make one.
    signature: [u8; 32],
}

impl Cancel {
    fn signed_part(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.id, &self.query_id, &self.caller)).expect("a cancel is plain data")
    }
}

impl Request for Cancel {
    const METHOD: &'static str = "cancel";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = CancelOutcome;
}

/// Asks a worker to pass a cancel on to the coordinator at an address.
#[derive(Clone, Serialize, Deserialize)]
struct Relay {
    to: String,
    cancel: Cancel,
}

impl Request for Relay {
    const METHOD: &'static str = "relay_cancel";
    type Reply = CancelOutcome;
}

#[derive(Serialize, Deserialize)]
struct List(Caller);

impl Request for List {
    const METHOD: &'static str = "running";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = Vec<RunningQuery>;
}

/// Cancels that found no query and did not reach every coordinator, each with the time it was sent.
#[derive(Default)]
pub(super) struct Undelivered(Mutex<VecDeque<(Relay, Instant)>>);

impl Undelivered {
    fn add(&self, cancels: impl IntoIterator<Item = (Relay, Instant)>) {
        let mut queue = self.0.lock();
        queue.extend(cancels.into_iter().filter(|(_, sent)| sent.elapsed() < REPEAT_FOR));
        let excess = queue.len().saturating_sub(MAX_UNDELIVERED);
        queue.drain(..excess);
    }
}

/// The latest cancels that found their query. A copy that comes by another way finds the query gone, and its
/// reply may be the first to get back.
#[derive(Default)]
struct Obeyed(Mutex<VecDeque<(Uuid, CancelOutcome)>>);

impl Obeyed {
    /// What the cancel found, now or before.
    fn once(&self, id: Uuid, cancel: impl FnOnce() -> CancelOutcome) -> CancelOutcome {
        let mut obeyed = self.0.lock();
        if let Some(&(_, outcome)) = obeyed.iter().find(|(earlier, _)| *earlier == id) {
            return outcome;
        }
        let outcome = cancel();
        if outcome != CancelOutcome::NotFound {
            obeyed.push_front((id, outcome));
            obeyed.truncate(MAX_OBEYED);
        }
        outcome
    }
}

pub fn coordinator_routes(router: Router, engine: &Arc<QueryEngine>) -> Router {
    let (to_cancel, to_list) = (engine.queries.registry.clone(), engine.queries.registry.clone());
    let (obeyed, signer) = (Arc::new(Obeyed::default()), engine.catalog.signer().clone());
    let router = nonces::routes(admission::routes(router, engine), engine);
    steer::routes(interrupts::routes(router, engine), engine)
        .call(move |cancel: Cancel| {
            let is_genuine = signer.has_signed(Cancel::METHOD, &cancel.signed_part(), &cancel.signature);
            ready(Ok(match is_genuine {
                true => obeyed.once(cancel.id, || to_cancel.cancel(&cancel.query_id, &cancel.caller)),
                false => CancelOutcome::NotFound,
            }))
        })
        .call(move |List(caller)| ready(Ok(to_list.list(&caller))))
}

pub fn worker_routes(router: Router, peers: &Peers) -> Router {
    let peers = peers.clone();
    router.call(move |Relay { to, cancel }| {
        let peers = peers.clone();
        async move { peers.call(&to, &cancel).await }
    })
}

pub(super) fn unknown_query(query_id: &str) -> Error {
    Error::user(Code::UnknownQuery, format!("you have no running query {query_id}"))
}

impl QueryEngine {
    /// Stops a query of the caller's, or anyone's for an admin, wherever it runs. If this succeeds, the query changes nothing.
    pub async fn cancel(&self, query_id: &str, caller: &Caller) -> Result<()> {
        let here = self.queries.registry.cancel(query_id, caller);
        let mut cancel = Cancel {
            id: Uuid::new_v4(),
            query_id: query_id.into(),
            caller: caller.clone(),
            signature: [0; 32],
        };
        cancel.signature = self.catalog.signer().sign(Cancel::METHOD, &cancel.signed_part());
        let others = self.others().into_iter().map(|to| Relay { to, cancel: cancel.clone() }).collect_vec();
        let answers = join_all(others.iter().map(|other| self.deliver(other))).await;
        let too_late = |code, why| {
            tracing::info!(query_id, %code, "too late to cancel");
            Err(Error::user(code, format!("it is too late to cancel {query_id}: {why}")))
        };
        match answers.iter().flatten().copied().fold(here, Ord::max) {
            CancelOutcome::NotFound => {}
            CancelOutcome::Cancelled => return Ok(()),
            CancelOutcome::Committing => {
                return too_late(
                    Code::Committing,
                    "its change is being committed; ask again to see whether that succeeds",
                );
            }
            CancelOutcome::Committed => return too_late(Code::Committed, "its change was committed"),
        }
        if !answers.contains(&None) {
            return Err(unknown_query(query_id));
        }
        let unanswered = others.into_iter().zip(answers).filter(|(_, answer)| answer.is_none());
        self.queries.undelivered.add(unanswered.map(|(other, _)| (other, Instant::now())));
        let message =
            format!("{query_id} may be on a coordinator that does not answer; it is told when it does");
        Err(Error::transient(Code::Unreachable, message))
    }

    /// The caller's queries, or everyone's for an admin, on the coordinators that answer. Oldest first.
    pub async fn running(&self, caller: &Caller) -> Vec<RunningQuery> {
        let (others, list) = (self.others(), List(caller.clone()));
        let answers = join_all(others.iter().map(|other| timeout(PATIENCE, self.peers.call(other, &list))));
        let mut running = answers.await.into_iter().flatten().flatten().concat();
        running.extend(self.queries.registry.list(caller));
        running.sort_by_key(|query| std::cmp::Reverse(query.elapsed));
        running
    }

    /// Runs for as long as the coordinator does.
    pub async fn repeat_cancels(&self) {
        loop {
            sleep(REPEAT_EVERY).await;
            let cancels = std::mem::take(&mut *self.queries.undelivered.0.lock());
            let by_coordinator = cancels.into_iter().into_group_map_by(|(relay, _)| relay.to.clone());
            join_all(by_coordinator.into_values().map(|cancels| self.repeat(cancels))).await;
        }
    }

    /// One at a time, so that a coordinator that is still away costs one attempt and not thousands.
    async fn repeat(&self, mut cancels: Vec<(Relay, Instant)>) {
        while let Some((relay, _)) = cancels.last()
            && self.deliver(relay).await.is_some()
        {
            cancels.pop();
        }
        self.queries.undelivered.add(cancels);
    }

    /// What the cancel found at that coordinator, if it could be asked.
    async fn deliver(&self, relay: &Relay) -> Option<CancelOutcome> {
        let known = self.catalog.known();
        let workers = known.workers.values().filter(|worker| !self.peers.is_silent(&worker.address));
        let workers = workers.choose_multiple(&mut rand::rng(), RELAYS);
        let relayed = workers
            .into_iter()
            .map(|worker| sleep(RELAY_AFTER).then(|()| self.peers.call(&worker.address, relay)).boxed());
        let direct = self.peers.call(&relay.to, &relay.cancel).boxed();
        Some(timeout(PATIENCE, select_ok(relayed.chain([direct]))).await.ok()?.ok()?.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_copy_of_a_cancel_gets_the_reply_of_the_first() {
        let (obeyed, id) = (Obeyed::default(), Uuid::new_v4());
        assert_eq!(obeyed.once(id, || CancelOutcome::Cancelled), CancelOutcome::Cancelled);
        assert_eq!(obeyed.once(id, || CancelOutcome::NotFound), CancelOutcome::Cancelled);
        assert_eq!(obeyed.once(Uuid::new_v4(), || CancelOutcome::NotFound), CancelOutcome::NotFound);
    }
}
