//! What the exact-only path needs of a worker.

use std::sync::Arc;

use async_trait::async_trait;
use ballpark_catalog::LocatedSegment;
use ballpark_error::Result;
use ballpark_exact::{Holder, Hosted, JoinedColumns, Sink};
use ballpark_scheduler::pool::Priority;
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::Peers;
use bytes::Bytes;

use crate::TaskRunner;
use crate::task::widen_one;

#[async_trait]
impl Holder for TaskRunner {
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

    async fn open_segment(self: Arc<Self>, segment: LocatedSegment) -> Result<Arc<Segment>> {
        self.segment(&segment).await
    }

    async fn widen(
        self: Arc<Self>,
        segment: Arc<Segment>,
        joined: Arc<JoinedColumns>,
    ) -> Result<Arc<Segment>> {
        widen_one(&self, segment, &joined).await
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
