//! The segments that a folder keeps open.
//!
//! Each takes a mapping, of which Linux allows a process 65,530, and memory for its decoded footer, which is about a kilobyte for
//! each column. So whichever of the two runs out first decides how many stay open.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use moka::policy::EvictionPolicy;
use moka::sync::Cache;

use crate::Segment;

/// What all of a folder's open segments weigh when there is room for no more.
const FULL: f64 = (1u64 << 30) as f64;
/// The cache closes segments after every few dozen openings. That is too late for one that takes so much memory.
const HEAVY_BYTES: usize = 256 << 10;

/// Those that were used longest ago are closed first.
pub(crate) struct OpenSegments<K>(Cache<K, Arc<Segment>>);

impl<K: Hash + Eq + Send + Sync + 'static> OpenSegments<K> {
    /// `share` is how much of the room a segment takes, between 0 and 1.
    pub fn new(lifetime: Option<Duration>, share: impl Fn(&Segment) -> f64 + Send + Sync + 'static) -> Self {
        let cache = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(FULL as u64)
            .weigher(move |_, segment: &Arc<Segment>| (FULL * share(segment)) as u32);
        Self(lifetime.into_iter().fold(cache, |cache, lifetime| cache.time_to_live(lifetime)).build())
    }

    pub fn get(&self, key: &K) -> Option<Arc<Segment>> {
        self.0.get(key)
    }

    pub fn insert(&self, key: K, segment: Arc<Segment>) {
        let is_heavy = segment.footer_memory() >= HEAVY_BYTES;
        self.0.insert(key, segment);
        if is_heavy {
            self.tidy();
        }
    }

    pub fn close(&self, key: &K) {
        self.0.invalidate(key);
    }

    pub fn close_all(&self) {
        self.0.invalidate_all();
    }

    /// Drops the mappings of those that have been closed, which would otherwise be put off. Only then does the disk get back
    /// the space of a file that has been removed.
    pub fn tidy(&self) {
        self.0.run_pending_tasks();
    }
}

/// The share that so many bytes take of one part in `parts` of the node's memory.
pub(crate) fn share_of_memory(bytes: usize, parts: usize) -> f64 {
    (bytes * parts) as f64 / ballpark_memory::total() as f64
}
