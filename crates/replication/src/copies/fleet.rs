//! Everything outside itself that the protocols of loading and upkeep can touch.
//!
//! A coordinator is the real thing. The only other implementation is the simulation, which runs the very
//! same protocol code through delays, crashes and lost replies that a seed decides.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Catalog, Change, Snapshot, Worker};
use ballpark_error::{Code, Result};
use ballpark_metastore::zone_mates;
use ballpark_storage::PartitionId;
use ballpark_transport::{Extra, Request};

use super::DiskLags;
use crate::Replication;
use crate::ingest::Laggards;

pub trait Fleet: Sync {
    fn call<R: Request + Sync>(
        &self,
        worker: &Worker,
        request: &R,
    ) -> impl Future<Output = Result<R::Reply>> + Send;

    fn is_silent(&self, worker: &Worker) -> bool;

    /// Finds out which of these workers are silent.
    fn probe(&self, _workers: Vec<&Worker>) -> impl Future<Output = ()> + Send {
        async {}
    }

    fn disk_lags(&self, _worker: &Worker) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// Whether the budget for lateness allows this now. If so, it has been paid for.
    fn affords(&self, extra: Extra) -> bool;

    fn laggards(&self) -> &Laggards;

    /// For what it already knows. Reading and writing the log go through `latest` and `commit`.
    fn catalog(&self) -> &Catalog;

    fn latest(&self) -> impl Future<Output = Result<Arc<Snapshot>>> + Send;

    fn commit(&self, change: Change) -> impl Future<Output = Result<Arc<Snapshot>>> + Send;

    /// Succeeds once no rollback of the catalog can undo this version.
    fn make_final(&self, version: u64) -> impl Future<Output = Result<()>> + Send;

    fn now(&self) -> Instant;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send;
}

impl Fleet for Replication {
    async fn call<R: Request + Sync>(&self, worker: &Worker, request: &R) -> Result<R::Reply> {
        match request.wants_a_lease() {
            true => self.peers.run(&worker.address, request).await,
            false => self.peers.call(&worker.address, request).await,
        }
    }

    fn is_silent(&self, worker: &Worker) -> bool {
        self.peers.is_silent(&worker.address)
    }

    async fn probe(&self, workers: Vec<&Worker>) {
        self.metastore.probe(workers).await
    }

    async fn disk_lags(&self, worker: &Worker) -> bool {
        self.peers.call(&worker.address, &DiskLags).await == Ok(true)
    }

    fn affords(&self, extra: Extra) -> bool {
        self.peers.budget().allows(extra, Instant::now())
    }

    fn laggards(&self) -> &Laggards {
        &self.laggards
    }

    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    async fn latest(&self) -> Result<Arc<Snapshot>> {
        self.catalog.latest().await
    }

    async fn commit(&self, change: Change) -> Result<Arc<Snapshot>> {
        let _turns = self.turns_of_loads(&change, None).await;
        self.catalog.commit(change).await
    }

    async fn make_final(&self, version: u64) -> Result<()> {
        match self.witness(version).await {
            // Only removing files will make room.
            Err(error) if error.code == Code::DiskFull => Ok(()),
            outcome => outcome,
        }
    }

    fn now(&self) -> Instant {
        Instant::now()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}

/// The partition whose homes should keep a segment. A table's unpartitioned segments all go to one, so that
/// the worker that builds the next has the others at hand. One that has yet to be split goes to its first part.
pub fn home_partition(table: &str, partition: Option<PartitionId>, partitions: u32) -> u32 {
    partition
        .map_or_else(|| crc32fast::hash(table.as_bytes()) % partitions, |own| own.among(partitions).start)
}

/// Finds out at once which others are silent in the zones of those that have `failed`.
pub(crate) async fn probe_zones_of(fleet: &impl Fleet, failed: Vec<&Worker>, snapshot: &Snapshot) {
    fleet.probe(zone_mates(failed, snapshot, |worker| fleet.is_silent(worker))).await;
}
