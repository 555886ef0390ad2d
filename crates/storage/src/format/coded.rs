//! Strings as codes into a dictionary, and where that is kept once it is decoded.
//!
//! A small dictionary stays in memory while its segment is open. Large ones would add up to a good part of the table, so
//! they share a cache of bounded size.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use arrow::array::{Array, StringViewArray};
use ballpark_error::Result;
use hashbrown::HashMap;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

use super::text::{Dictionary, Text};
use crate::paging::Contents;

const SMALL_DICTIONARY_BYTES: usize = 512 << 10;
const MAX_DICTIONARY_BYTES: usize = 4 << 20;
/// Coding is given up once so many strings have been met that nearly all differ.
const TRIED_ENTRIES: usize = 32 << 10;

static LARGE: LazyLock<Cache<u64, Arc<Dictionary>>> = LazyLock::new(|| {
    Cache::builder()
        .eviction_policy(EvictionPolicy::lru())
        .max_capacity(ballpark_memory::total() as u64 / 32)
        .weigher(|_, dictionary: &Arc<Dictionary>| dictionary.bytes() as u32)
        .time_to_idle(Duration::from_secs(30))
        .build()
});

/// Frees the large dictionaries that have not been used for a while.
pub fn tidy_dictionaries() {
    LARGE.run_pending_tasks();
}

/// The dictionary of one column of an open segment.
pub(crate) struct LazyDictionary {
    small: OnceLock<Arc<Dictionary>>,
    /// Its key among the large ones.
    key: u64,
}

impl Default for LazyDictionary {
    fn default() -> Self {
        static NEXT_KEY: AtomicU64 = AtomicU64::new(0);
        Self { small: OnceLock::new(), key: NEXT_KEY.fetch_add(1, Ordering::Relaxed) }
    }
}

impl LazyDictionary {
    pub fn get(&self, file: &Contents, entries: &Text) -> Result<Arc<Dictionary>> {
        if let Some(decoded) = self.small.get().cloned().or_else(|| LARGE.get(&self.key)) {
            return Ok(decoded);
        }
        let decoded = Arc::new(entries.read_dictionary(file)?);
        if decoded.bytes() <= SMALL_DICTIONARY_BYTES {
            return Ok(self.small.get_or_init(|| decoded).clone());
        }
        LARGE.insert(self.key, decoded.clone());
        LARGE.run_pending_tasks();
        Ok(decoded)
    }
}

/// A code for each value and the string of each code, unless the strings are too many to be worth it, or more than `most`.
pub(crate) fn code(values: &StringViewArray, most: usize) -> Option<(Vec<i64>, StringViewArray)> {
    let mut known: HashMap<&str, i64, foldhash::fast::RandomState> = HashMap::default();
    let (mut codes, mut entries, mut bytes) = (Vec::with_capacity(values.len()), Vec::new(), 0);
    for value in values {
        codes.push(value.map_or(0, |value| {
            *known.entry(value).or_insert_with(|| {
                entries.push(value);
                bytes += size_of::<u128>() + value.len();
                entries.len() as i64 - 1
            })
        }));
        let seldom_repeat = entries.len() >= TRIED_ENTRIES && 10 * entries.len() > 9 * codes.len();
        if seldom_repeat || bytes > MAX_DICTIONARY_BYTES || entries.len() > most {
            return None;
        }
    }
    Some((codes, StringViewArray::from_iter_values(entries)))
}
