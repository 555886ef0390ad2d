//! What a coordinator and a worker each keep for writes.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_lake::Places;
use ballpark_layout::Layouts;
use ballpark_replication::SegmentStore;
use ballpark_scheduler::fairness::Share;
use ballpark_scheduler::planner::Planner;
use ballpark_scheduler::pool::Priority;
use ballpark_transport::Router;
use futures::future::BoxFuture;

use crate::access::history::{self, History};
use crate::access::{self, Allowances, Caller, TemporarySchemas};
use crate::load::{self, Imports, Loads};
use crate::{amend, bucket};

pub struct WriteOptions {
    pub allow_one_host: bool,
    pub allowed_sources: Places,
    pub backup_places: Places,
    pub planning_threads: usize,
}

pub struct Writes {
    /// A small load brings its table's projections along.
    pub layouts: Arc<Layouts>,
    pub temporary_schemas: TemporarySchemas,
    pub planner: Planner,
    pub history_log: Arc<History>,
    pub loads: Loads,
    pub(crate) allow_one_host: bool,
    pub(crate) backup_places: Places,
    pub(crate) has_no_provider: AtomicBool,
    pub(crate) allowances: Allowances,
}

impl Deref for Writes {
    type Target = Arc<Layouts>;

    fn deref(&self) -> &Arc<Layouts> {
        &self.layouts
    }
}

impl Writes {
    pub fn new(layouts: Arc<Layouts>, options: WriteOptions) -> Arc<Self> {
        Arc::new(Self {
            temporary_schemas: TemporarySchemas::default(),
            planner: Planner::new(options.planning_threads),
            history_log: History::new(&layouts.dir),
            loads: Loads::new(options.allowed_sources),
            allow_one_host: options.allow_one_host,
            backup_places: options.backup_places,
            has_no_provider: AtomicBool::new(false),
            allowances: Allowances::default(),
            layouts,
        })
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        access::temporary::routes(history::routes(access::routes(router, self), self))
    }

    /// Does the background work, for as long as the coordinator runs.
    pub fn run(self: &Arc<Self>) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            _ = tokio::join!(
                self.repair_drafts(),
                self.keep_history(),
                self.temporary_schemas.sweep(&self.name, &self.catalog, &self.peers)
            )
        })
    }

    /// Plans where queries are planned. Dropping this stops it.
    pub async fn plan_aside<T: Send + 'static>(
        &self,
        caller: &Caller,
        plan: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let urgent = Priority::urgent_for(Duration::ZERO).of(Share::new(&caller.name, 0));
        self.planner.plan(urgent, plan).await
    }
}

pub struct Importer {
    segment_store: Arc<SegmentStore>,
    pub(crate) imports: Imports,
}

impl Deref for Importer {
    type Target = Arc<SegmentStore>;

    fn deref(&self) -> &Arc<SegmentStore> {
        &self.segment_store
    }
}

impl Importer {
    pub fn new(segment_store: Arc<SegmentStore>, threads: usize) -> Arc<Self> {
        Arc::new(Self { segment_store, imports: Imports::new(threads) })
    }

    /// Those of imports and backups, of the search for rows to correct, and of the copies of the history of queries.
    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let router = bucket::worker_routes(router, self);
        history::worker_routes(amend::worker_routes(load::worker_routes(router, self), self), self)
    }
}
