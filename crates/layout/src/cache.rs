//! The caches of this crate are bounded by their bytes, since an entry grows with a table's columns, segments or rows.

use std::hash::Hash;

use moka::policy::EvictionPolicy;
use moka::sync::{Cache, CacheBuilder};

/// Each may take one part in so many of the node's memory.
const SHARE_OF_MEMORY: usize = 64;
/// What a cache itself keeps for an entry.
const BYTES_AN_ENTRY: usize = 256;

pub fn weighed<K, V>(bytes: impl Fn(&V) -> usize + Send + Sync + 'static) -> CacheBuilder<K, V, Cache<K, V>>
where
    K: Eq + Hash + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
{
    let builder = Cache::builder().eviction_policy(EvictionPolicy::lru());
    builder
        .max_capacity((ballpark_memory::total() / SHARE_OF_MEMORY) as u64)
        .weigher(move |_, value| (BYTES_AN_ENTRY + bytes(value)).try_into().unwrap_or(u32::MAX))
}
