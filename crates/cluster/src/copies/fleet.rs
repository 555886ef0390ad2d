//! Everything outside itself that the protocols of loading and upkeep can touch.
//!
//! A coordinator is the real thing. The only other implementation is the simulation, which runs the very
//! same protocol code through delays, crashes and lost replies that a seed decides.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Catalog, Change, Snapshot, Worker};
use ballpark_error::Result;
use ballpark_storage::PartitionId;
use ballpark_transport::Request;

use crate::Coordinator;

pub(crate) trait Fleet: Sync {
    fn call<R: Request + Sync>(
        &self,
        worker: &Worker,
        request: &R,
    ) -> impl Future<Output = Result<R::Reply>> + Send;

    fn is_silent(&self, worker: &Worker) -> bool;

    /// For what it already knows. Reading and writing the log go through `latest` and `commit`.
    fn catalog(&self) -> &Catalog;

    fn latest(&self) -> impl Future<Output = Result<Arc<Snapshot>>> + Send;

    fn commit(&self, change: Change) -> impl Future<Output = Result<Arc<Snapshot>>> + Send;

    /// Succeeds once no rollback of the catalog can undo this version.
    fn make_final(&self, version: u64) -> impl Future<Output = Result<()>> + Send;

    fn now(&self) -> Instant;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send;
}

impl Fleet for Coordinator {
    async fn call<R: Request + Sync>(&self, worker: &Worker, request: &R) -> Result<R::Reply> {
        match request.wants_a_lease() {
            true => self.peers.run(&worker.address, request).await,
            false => self.peers.call(&worker.address, request).await,
        }
    }

    fn is_silent(&self, worker: &Worker) -> bool {
        self.peers.is_silent(&worker.address)
    }

    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    async fn latest(&self) -> Result<Arc<Snapshot>> {
        self.catalog.latest().await
    }

    async fn commit(&self, change: Change) -> Result<Arc<Snapshot>> {
        self.catalog.commit(change).await
    }

    async fn make_final(&self, version: u64) -> Result<()> {
        match self.witness(version).await {
            // Only removing files will make room.
            Err(error) if error.code == "disk_full" => Ok(()),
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
pub(crate) fn home_partition(table: &str, partition: Option<PartitionId>, partitions: u32) -> u32 {
    partition
        .map_or_else(|| crc32fast::hash(table.as_bytes()) % partitions, |own| own.among(partitions).start)
}
