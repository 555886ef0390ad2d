//! What the exact-only path needs of a coordinator: where the copies are, and whether they can be had.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use ballpark_catalog::{Snapshot, Stored};
use ballpark_error::{Error, Result};
use ballpark_exact::{Asker, Cluster, Lanes, Sink};
use ballpark_node::health::AskHealth;
use ballpark_plan::ExactPlan;
use ballpark_storage::SegmentId;
use ballpark_transport::Peers;
use tokio::sync::watch;

use crate::Replication;
use crate::copies::Find;

impl Replication {
    /// For the cluster's own queries, which no client watches.
    pub async fn run_exactly(&self, plan: &ExactPlan, snapshot: &Snapshot) -> Result<RecordBatch> {
        ballpark_exact::run(self, plan, snapshot, Asker::nobody(), &watch::Sender::default()).await
    }

    /// See [`Lanes::on_disk`].
    pub async fn on_disk(&self, rows: RecordBatch) -> Result<RecordBatch> {
        self.exact.on_disk(rows).await
    }
}

#[async_trait]
impl Cluster for Replication {
    fn peers(&self) -> &Peers {
        &self.peers
    }

    fn lanes(&self) -> &Lanes {
        &self.exact
    }

    fn sink(&self) -> Arc<dyn Sink> {
        self.spooler.clone()
    }

    fn latest(&self) -> Arc<Snapshot> {
        self.catalog.known()
    }

    fn locate(&self, stored: &Arc<Stored>, latest: &Snapshot) -> Arc<Stored> {
        self.whereabouts.of(stored, latest)
    }

    fn is_suspect(&self, address: &str) -> bool {
        self.queries().is_some_and(|it| it.is_shunned(address))
    }

    async fn disk_fault_of(&self, worker: Option<&str>) -> Option<Error> {
        match worker {
            Some(address) => {
                self.peers.call(address, &AskHealth { age: Duration::ZERO }).await.ok()?.disk_fault
            }
            None => self.disk.fault(Duration::ZERO).await,
        }
    }

    async fn kept_by(&self, address: &str, segments: Vec<SegmentId>) -> Result<Vec<SegmentId>> {
        self.peers.call(address, &Find(segments)).await
    }

    async fn require_segments(&self, snapshot: u64, segments: &[Vec<Arc<Stored>>]) -> Result<()> {
        self.require_files(snapshot, segments).await
    }
}
