//! A worker's segments: its copies, its cache, and those that it is building.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};

use ballpark_catalog::Located;
use ballpark_error::Result;
use ballpark_metastore::Member;
use ballpark_scheduler::interest::Interest;
use ballpark_storage::{Cache, Store};
use ballpark_transport::Router;

use crate::copies::{self, Copies};
use crate::ingest::{self, Builds, Spooler};
use crate::upkeep;

pub const CACHE_BYTES: u64 = 4 << 30;

/// Whoever reads a worker's segments, and keeps something beside them.
pub trait SegmentReaders: Send + Sync {
    /// The worker has been given this segment, and its holders may have more to go with it. A cached one is only for queries.
    fn note_arrival(&self, segment: Located, is_cached: bool);

    fn lately_read(&self) -> LatelyRead;
}

/// The names of tables.
#[derive(Default)]
pub struct LatelyRead {
    /// Those that were read whole, as lookups.
    pub looked_up: Vec<String>,
    /// Those that were read with side files.
    pub widened: Vec<String>,
}

pub struct SegmentStore {
    pub member: Arc<Member>,
    pub store: Store,
    pub builds: Builds,
    pub spooler: Arc<Spooler>,
    pub(crate) cache: Cache,
    pub(crate) copies: Copies,
    /// Whoever waits for a segment that is only to be read asks for it.
    pub(crate) fetching: Interest,
    readers: OnceLock<Weak<dyn SegmentReaders>>,
}

impl Deref for SegmentStore {
    type Target = Arc<Member>;

    fn deref(&self) -> &Arc<Member> {
        &self.member
    }
}

impl SegmentStore {
    pub fn open(member: Arc<Member>, store: Store, cache_dir: PathBuf, threads: usize) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            builds: Builds::new(threads),
            spooler: Spooler::new(&member.dir, &member.address),
            cache: Cache::open(cache_dir, CACHE_BYTES)?,
            copies: Copies::default(),
            fetching: Interest::default(),
            readers: OnceLock::new(),
            store,
            member,
        }))
    }

    pub fn set_readers(&self, readers: Weak<dyn SegmentReaders>) {
        self.readers.get_or_init(|| readers);
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        ingest::worker_routes(upkeep::worker_routes(copies::routes(router, self)), self)
    }

    /// Does the background work, for as long as the worker runs.
    pub async fn run(self: &Arc<Self>) {
        tokio::join!(self.scrub(), self.scrub_mirror(), self.trim_cache(), self.builds.tidy());
    }

    pub(crate) fn note_arrival(&self, segment: Located, is_cached: bool) {
        if let Some(readers) = self.readers() {
            readers.note_arrival(segment, is_cached);
        }
    }

    pub(crate) fn lately_read(&self) -> LatelyRead {
        self.readers().map(|readers| readers.lately_read()).unwrap_or_default()
    }

    fn readers(&self) -> Option<Arc<dyn SegmentReaders>> {
        self.readers.get()?.upgrade()
    }
}
