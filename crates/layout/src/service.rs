//! What a coordinator and a worker each keep of the layouts.

use std::ops::Deref;
use std::sync::Arc;

use ballpark_catalog::Located;
use ballpark_error::Result;
use ballpark_replication::{Replication, SegmentStore};
use ballpark_scheduler::governor::Governor;
use ballpark_scheduler::pool::Pool;
use ballpark_transport::Router;

use crate::projection::{self, LayoutOptions, Projections};
use crate::seek::{self, Seeking};
use crate::stored::{self, Dealing, KnownChanges, KnownHoldings, StoredEdges};

pub struct Layouts {
    pub replication: Arc<Replication>,
    pub projections: Projections,
    pub(crate) known_changes: KnownChanges,
    pub(crate) known_holdings: KnownHoldings,
}

impl Deref for Layouts {
    type Target = Arc<Replication>;

    fn deref(&self) -> &Arc<Replication> {
        &self.replication
    }
}

impl Layouts {
    pub fn new(replication: Arc<Replication>, options: LayoutOptions) -> Arc<Self> {
        Arc::new(Self {
            replication,
            projections: Projections::new(options),
            known_changes: KnownChanges::default(),
            known_holdings: KnownHoldings::default(),
        })
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        stored::coordinator_routes(projection::routes(router, self), self)
    }
}

pub struct LayoutStore {
    pub segment_store: Arc<SegmentStore>,
    pub stored: StoredEdges,
    pub dealing: Dealing,
    pub(crate) seeking: Seeking,
    /// The threads that tasks compute on.
    pub pool: Pool,
    /// For short jobs that other workers' jobs wait for.
    pub probes: Pool,
    pub governor: Governor,
}

impl Deref for LayoutStore {
    type Target = Arc<SegmentStore>;

    fn deref(&self) -> &Arc<SegmentStore> {
        &self.segment_store
    }
}

impl LayoutStore {
    pub fn open(segment_store: Arc<SegmentStore>, pool: Pool, probes: Pool) -> Result<Arc<Self>> {
        let (stored, seeking) = (StoredEdges::open(&segment_store.dir)?, Seeking::default());
        let governor = Governor::beside(&pool);
        Ok(Arc::new(Self {
            segment_store,
            stored,
            dealing: Dealing::default(),
            seeking,
            pool,
            probes,
            governor,
        }))
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        stored::worker_routes(seek::routes(projection::worker_routes(router, self), self), self)
    }

    /// Has a segment's side files fetched too, in the background.
    pub fn note_arrival(&self, segment: Located, is_cached: bool) {
        self.stored.note_arrival(segment, is_cached);
        self.governor.note_wish();
    }

    /// Does the background work, for as long as the worker runs.
    pub async fn run(self: &Arc<Self>) {
        stored::keep_laid_out(self).await;
    }
}
