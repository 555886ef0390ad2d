//! What the exact-only path needs of a coordinator and of a worker.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use ballpark_catalog::{Snapshot, Stored};
use ballpark_error::{Error, Result};
pub use ballpark_exact::{
    Asker, ExactLimits, Hosted, Lanes, Progress, Room, TOO_LARGE_TO_SPILL, execute_here, routes, run,
    trusted_rules,
};
use ballpark_exact::{Cluster, Holder, Sink};
use ballpark_scheduler::pool::Priority;
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::Peers;
use bytes::Bytes;

use crate::copies::Find;
use crate::health::AskHealth;
use crate::{Coordinator, Located, WorkerNode};

impl Coordinator {
    /// See [`Lanes::on_disk`].
    pub async fn on_disk(&self, rows: RecordBatch) -> Result<RecordBatch> {
        self.exact.on_disk(rows).await
    }
}

#[async_trait]
impl Cluster for Coordinator {
    fn peers(&self) -> &Peers {
        &self.peers
    }

    fn lanes(&self) -> &Lanes {
        &self.exact
    }

    fn sink(&self) -> Arc<dyn Sink> {
        self.loads.spooler.clone()
    }

    fn latest(&self) -> Arc<Snapshot> {
        self.catalog.known()
    }

    fn locate(&self, stored: &Arc<Stored>, latest: &Snapshot) -> Arc<Stored> {
        self.whereabouts.of(stored, latest)
    }

    fn is_suspect(&self, address: &str) -> bool {
        self.queries.is_shunned(address)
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

#[async_trait]
impl Holder for WorkerNode {
    fn address(&self) -> &str {
        &self.address
    }

    fn peers(&self) -> &Peers {
        &self.peers
    }

    fn hosted(&self) -> &Hosted {
        &self.exact
    }

    fn sink(&self) -> Arc<dyn Sink> {
        self.spooler.clone()
    }

    async fn open_segment(self: Arc<Self>, id: SegmentId, holders: Vec<String>) -> Result<Arc<Segment>> {
        self.segment(&Located { id, holders }).await
    }

    async fn check_segment(self: Arc<Self>, id: SegmentId) {
        self.distrust(&[id]).await;
    }

    fn forget_indexes(&self) -> bool {
        self.tasks.forget_indexes()
    }

    async fn in_background(&self, job: Box<dyn FnOnce() -> Result<Bytes> + Send>) -> Result<Bytes> {
        self.tasks.pool.run(Priority::Background, job).await
    }
}
