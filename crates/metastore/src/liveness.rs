//! Finding out whether a node is there. Nothing tracks that: whoever needs a node asks it.

use std::collections::HashSet;
use std::time::Duration;

use ballpark_catalog::{Snapshot, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_node::disk::PROBE_EVERY;
use ballpark_node::health::{AskHealth, Health, not_at_its_address};
use ballpark_transport::{Peers, Request};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Metastore;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A node that leaves a ping unanswered for so long has been found silent.
const SILENT_WITHIN: Duration = Duration::from_secs(1);

impl Metastore {
    /// Fails unless the node of this name answers.
    pub async fn health_of(&self, name: &str, address: &str) -> Result<Health> {
        let health = self.call_unless_silent(name, address, &AskHealth { age: PROBE_EVERY }).await?;
        if health.name == name { Ok(health) } else { Err(not_at_its_address(name)) }
    }

    /// Finds out which of these workers are silent.
    pub async fn probe(&self, workers: Vec<&Worker>) {
        let pings: Vec<_> = workers.iter().map(|worker| self.peers.ping(&worker.address)).collect();
        _ = timeout(SILENT_WITHIN, join_all(pings)).await;
    }

    pub async fn call_unless_silent<R: Request>(
        &self,
        name: &str,
        address: &str,
        request: &R,
    ) -> Result<R::Reply> {
        call_unless_silent(&self.peers, name, address, request).await
    }
}

pub(crate) async fn call_unless_silent<R: Request>(
    peers: &Peers,
    name: &str,
    address: &str,
    request: &R,
) -> Result<R::Reply> {
    let silence = async {
        while !peers.is_silent(address) {
            sleep(LOOK_EVERY).await;
        }
    };
    tokio::select! {
        biased;
        () = silence => Err(Error::transient(Code::Unreachable, format!("{name} does not answer"))),
        reply = peers.call(address, request) => reply,
    }
}

/// The workers that are not known to be silent, in the zones of those that have `failed` and are. A worker that cannot be reached is
/// replaced from its own zone. If all of that is gone, to try its workers one after another would take seconds for each.
pub fn zone_mates<'s>(
    failed: Vec<&Worker>,
    snapshot: &'s Snapshot,
    is_silent: impl Fn(&Worker) -> bool,
) -> Vec<&'s Worker> {
    let zones: HashSet<_> =
        failed.into_iter().filter(|it| is_silent(it)).filter_map(|it| it.zone.as_ref()).collect();
    let is_suspect = |worker: &&Worker| {
        worker.zone.as_ref().is_some_and(|zone| zones.contains(zone)) && !is_silent(worker)
    };
    snapshot.workers.values().filter(is_suspect).collect()
}
