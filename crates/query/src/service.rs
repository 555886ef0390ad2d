//! What a coordinator and a worker each keep for queries.

use std::ops::Deref;
use std::sync::Arc;

use ballpark_catalog::Located;
use ballpark_exact::{ExactLimits, Hosted};
use ballpark_layout::LayoutStore;
use ballpark_layout::projection::LayoutOptions;
use ballpark_replication::{LatelyRead, SegmentReaders};
use ballpark_transport::Router;
use ballpark_write::Writes;
use futures::future::BoxFuture;

use crate::coordinator::{self, Queries};
use crate::task::{self, Tasks};

pub struct QueryOptions {
    pub merging_threads: usize,
    pub memory: Option<usize>,
    pub share_reads: Option<bool>,
    pub layout: LayoutOptions,
}

pub struct QueryEngine {
    pub writes: Arc<Writes>,
    pub(crate) queries: Queries,
}

impl Deref for QueryEngine {
    type Target = Arc<Writes>;

    fn deref(&self) -> &Arc<Writes> {
        &self.writes
    }
}

impl QueryEngine {
    pub fn new(writes: Arc<Writes>, options: QueryOptions) -> Arc<Self> {
        let QueryOptions { merging_threads, memory, share_reads, layout } = options;
        let queries = Queries::new(&writes.peers, merging_threads, memory, share_reads, layout);
        let engine = Arc::new(Self { writes, queries });
        engine.set_queries(Arc::<Self>::downgrade(&engine));
        engine
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        coordinator::coordinator_routes(router, self)
    }

    /// Does the background work, for as long as the coordinator runs.
    pub fn run(self: &Arc<Self>) -> BoxFuture<'_, ()> {
        Box::pin(async move { _ = tokio::join!(self.repeat_cancels(), self.compare_backlogs()) })
    }
}

pub struct TaskOptions {
    pub exact_limits: ExactLimits,
    pub shuffle_memory: Option<usize>,
}

pub struct TaskRunner {
    pub layout_store: Arc<LayoutStore>,
    pub(crate) tasks: Tasks,
    pub(crate) exact: Hosted,
}

impl Deref for TaskRunner {
    type Target = Arc<LayoutStore>;

    fn deref(&self) -> &Arc<LayoutStore> {
        &self.layout_store
    }
}

impl SegmentReaders for TaskRunner {
    fn note_arrival(&self, segment: Located, is_cached: bool) {
        self.layout_store.note_arrival(segment, is_cached);
    }

    fn lately_read(&self) -> LatelyRead {
        LatelyRead { looked_up: self.tasks.looked_up(), widened: self.stored.widened_tables() }
    }
}

impl TaskRunner {
    pub fn new(layout_store: Arc<LayoutStore>, options: TaskOptions) -> Arc<Self> {
        let (dir, pool, probes) = (&layout_store.dir, &layout_store.pool, &layout_store.probes);
        let tasks =
            Tasks::new(&layout_store.peers, pool.clone(), probes.clone(), dir, options.shuffle_memory);
        let exact = Hosted::new(dir, pool.threads(), options.exact_limits);
        let runner = Arc::new(Self { layout_store, tasks, exact });
        runner.set_readers(Arc::<Self>::downgrade(&runner));
        runner
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        ballpark_exact::routes(
            coordinator::worker_routes(task::routes(router, self), &self.peers),
            self.clone(),
        )
    }

    /// Does the background work, for as long as the worker runs.
    pub async fn run(&self) {
        tokio::join!(self.tasks.tidy(), self.tasks.keep_codes_by_row(&self.governor));
    }
}
