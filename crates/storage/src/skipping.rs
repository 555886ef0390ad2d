//! Skipping the segments that hold none of a few sought values, such as the reference on an invoice.
//!
//! A range says nothing of a column whose values are scattered. So a column that is searched gets a Bloom filter of each
//! file's values. Stored filters would add a seventh to every table for the few columns that are ever searched. These are
//! made once searches have read half of the file's rows, so a sample never waits for one, and they share a cache of bounded size.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray};
use ballpark_error::Result;
use fastbloom::BloomFilter;
use itertools::Itertools;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{Decoded, Encoding, PAGE_VALUES, Searches, Selection, Strings};
use crate::position::{hash_integer, position_in};
use crate::segment::StoredColumn;
use crate::{ColumnStats, FewIntegers, Position, Segment, stored_integers};

/// About one value in 2,000 then passes falsely.
const BITS_PER_VALUE: usize = 16;
/// A longer list would pass falsely in most segments.
const MOST_FILTERED: usize = 1024;
/// So many values of a shard key are still worth finding by their positions.
const MOST_SOUGHT: usize = 64 << 10;
/// A value of a column with more rows than this to each value is likely to be in every segment.
const MOST_ROWS_PER_VALUE: u64 = 64;
/// Fewer rows are read about as soon as a filter is found.
const LEAST_ROWS: u64 = 4096;
/// Nobody looks a row up by a longer text, and a stretch of such texts would take much memory.
const LONGEST_TEXT: u32 = 1024;
const HASHED_AT_ONCE: usize = 16 * PAGE_VALUES;

static FILTERS: LazyLock<Cache<u128, Arc<BloomFilter>>> = LazyLock::new(|| {
    Cache::builder()
        .eviction_policy(EvictionPolicy::lru())
        .max_capacity(ballpark_memory::total() as u64 / 32)
        .weigher(|_, filter: &Arc<BloomFilter>| (filter.num_bits() / 8) as u32)
        .build()
});

/// The values of one column of which a row must have one.
#[derive(Clone, Debug)]
pub struct SoughtValues {
    hashes: Vec<u64>,
    /// The values themselves, if they are a list of a few integers.
    few: Option<Arc<FewIntegers>>,
    /// Absent for texts.
    integers: Option<Vec<i64>>,
}

impl SoughtValues {
    /// `None` unless these are a few texts or stored integers.
    pub fn of(values: &dyn Array) -> Option<Self> {
        let hashes = || match values.as_string_view_opt() {
            Some(texts) => Some(texts.bytes_iter().map(xxh3_64).collect()),
            None => Some(stored_integers(values)?.into_iter().map(hash_integer).collect()),
        };
        let hashes = (values.len() <= MOST_SOUGHT).then(hashes)??;
        let integers = stored_integers(values);
        let few = integers.as_ref().filter(|it| it.len() > 1).and_then(|it| FewIntegers::new(it));
        Some(Self { hashes, few: few.map(Arc::new), integers })
    }

    /// Their [keys](crate::Rows::value_keys) in ascending order, unless they are more than so many.
    pub fn keys(&self, most: usize) -> Option<Vec<i64>> {
        let of_texts = || self.hashes.iter().map(|&hash| hash as i64).collect();
        let keys = (self.hashes.len() <= most).then(|| self.integers.clone().unwrap_or_else(of_texts))?;
        Some(keys.into_iter().sorted_unstable().dedup().collect())
    }

    pub(crate) fn few_integers(&self) -> Option<&FewIntegers> {
        self.few.as_deref()
    }

    pub fn integer(value: i64) -> Self {
        Self { hashes: vec![hash_integer(value)], few: None, integers: Some(vec![value]) }
    }

    /// Where they lie in a table that is sharded by their column, ascending.
    pub fn positions(&self) -> Vec<Position> {
        self.hashes.iter().copied().map(position_in).sorted_unstable().dedup().collect()
    }

    /// Whether a segment may hold one. If so, the caller is about to search this many of its rows.
    pub(crate) fn may_be_in(&self, segment: &Segment, column: usize, rows: usize) -> Result<bool> {
        let &ColumnStats { distinct, longest_text, .. } = segment.stats(column);
        let file_rows = u64::from(segment.runs().rows());
        if segment.derived(column).is_some()
            || self.hashes.len() > MOST_FILTERED
            || file_rows < LEAST_ROWS
            || distinct * MOST_ROWS_PER_VALUE < file_rows
            || longest_text > LONGEST_TEXT
        {
            return Ok(true);
        }
        let stored = segment.column(column)?;
        let Searches { key, rows_read, .. } = &stored.column.searches;
        let filter = match FILTERS.get(key) {
            Some(filter) => filter,
            None if 2 * (rows_read.fetch_add(rows, Relaxed) + rows) < file_rows as usize => return Ok(true),
            None => {
                rows_read.store(0, Relaxed);
                let Some(filter) = filter_of(stored, distinct as usize)? else { return Ok(true) };
                FILTERS.entry(*key).or_insert(Arc::new(filter)).into_value()
            }
        };
        Ok(self.hashes.iter().any(|&hash| filter.contains_hash(hash)))
    }
}

/// Of every value in the file, deleted or not, so that it serves any snapshot. What stands in a NULL's place does no harm.
fn filter_of(StoredColumn { file, column }: StoredColumn, distinct: usize) -> Result<Option<BloomFilter>> {
    let mut filter = BloomFilter::with_num_bits(BITS_PER_VALUE * distinct).expected_items(distinct);
    let stretches = |len: u32| {
        let stretch = move |first: u32| Selection::range(first..len.min(first + HASHED_AT_ONCE as u32));
        (0..len).step_by(HASHED_AT_ONCE).map(stretch)
    };
    match &column.encoding {
        Encoding::Narrow(numbers) => {
            for at in stretches(numbers.len()) {
                let mut values = Decoded::with_capacity(at.len());
                numbers.read(file, &at, &mut values, |value| value)?;
                values.values.into_iter().for_each(|value| _ = filter.insert_hash(hash_integer(value)));
            }
        }
        Encoding::Coded { entries: texts, .. } | Encoding::Text(texts) => {
            for at in stretches(texts.len() as u32) {
                ballpark_memory::carry_on()?;
                let mut values = Strings::with_capacity(at.len());
                texts.read(file, &at, &mut values)?;
                values.finish().bytes_iter().for_each(|text| _ = filter.insert_hash(xxh3_64(text)));
            }
        }
        Encoding::Wide { .. } => return Ok(None),
    }
    Ok(Some(filter))
}
