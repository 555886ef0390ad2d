//! Where one shuffle task or one pull is carried out.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_execute::shuffle::Shuffle;
use ballpark_execute::{Program, Segments};
use ballpark_scheduler::pool::{Pool, Priority, thread_time};
use ballpark_transport::{Lease, Peers};
use parking_lot::Mutex;
use uuid::Uuid;

use super::memory::ShuffleMemory;
use super::store::BlockStore;
use crate::protocol::{Traffic, Usage};

/// What a shuffle needs of the worker that it runs on.
pub trait Worker: Send + Sync {
    fn address(&self) -> &str;
    fn peers(&self) -> &Peers;
    fn pool(&self) -> &Pool;
    fn memory(&self) -> &Arc<ShuffleMemory>;
    /// Drops all that is kept for a run that has ended.
    fn forget(&self, run: &Uuid);
}

#[derive(Clone)]
pub struct TaskContext {
    pub(super) node: Arc<dyn Worker>,
    pub(super) store: Arc<BlockStore>,
    program: Arc<Program>,
    segments: Arc<Segments>,
    pub(super) run: Uuid,
    pub(super) priority: Priority,
    lease: Lease,
    pub(super) usage: Arc<Mutex<Usage>>,
}

impl TaskContext {
    pub fn new(
        node: Arc<dyn Worker>,
        store: Arc<BlockStore>,
        (program, segments): (Arc<Program>, Arc<Segments>),
        (run, priority): (Uuid, Priority),
        lease: Lease,
    ) -> Self {
        Self { node, store, program, segments, run, priority, lease, usage: Arc::default() }
    }

    /// Computes on the pool, as soon as so many bytes are free to do it in.
    pub(super) async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Self, Shuffle) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reserved, task) = (self.memory().reserve_for_work(bytes, self.priority).await?, self.clone());
        let job = move || {
            let (_reserved, began, growth) =
                (reserved, thread_time()?, ballpark_memory::PeakGrowth::from_now());
            let result = work(&task, Shuffle::of(&task.program, &task.segments, &|| task.lease.check())?);
            task.memory().sweep();
            *task.usage.lock() +=
                Usage { cpu: thread_time()? - began, memory_bytes: growth.bytes(), ..Usage::default() };
            result
        };
        self.node.pool().run(self.priority, job).await
    }

    pub(super) fn memory(&self) -> &Arc<ShuffleMemory> {
        self.node.memory()
    }

    pub(super) fn note(&self, traffic: Traffic) {
        self.usage.lock().traffic += traffic;
    }
}
