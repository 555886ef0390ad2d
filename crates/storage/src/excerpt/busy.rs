//! An inverted index of the busiest values of one column of one file.
//!
//! Most of what a usable answer costs is finding and reading the rows of its twenty largest groups. So a column that is
//! often searched gets an [`Excerpt`] in which each block has one list of rows for each busy value, the busiest first.
//! A search then looks at no other rows, and the copies of those that it finds lie together.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use ballpark_error::Result;
use foldhash::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;

use super::room::Room;
use super::{BLOCK_ROWS, Excerpt, MEMORY_PARTS_FOR_BUSY_ROWS, Places, read_block};
use crate::format::{Numbers, PAGE_VALUES, Selection};
use crate::offsets::few_set_bits;
use crate::paging::Contents;

/// A value's rank fits in a byte, and this one stands for all that are not listed.
const UNLISTED: u8 = u8::MAX;
/// Values are ranked by so many blocks, in which a busy one has at least so many rows.
const SAMPLED_BLOCKS: usize = 8;
const LEAST_SAMPLED_ROWS: usize = 3;
/// A value with more than one row in so many is read about as quickly from the pages.
const LEAST_SPACING: usize = 8;
/// An index that exists anyway still gains, until a search wants more than one row in so many.
const LEAST_SPACING_READ: usize = 5;
/// An index lists so many of its file's busiest values, and up to so many that have been sought.
const BUSIEST: usize = 48;
const MOST_SOUGHT: usize = 80;
/// An index is dropped after so many calls of [`tidy_busy_rows`] with no use, which take a worker ten minutes.
const MOST_IDLE_TIDYINGS: u32 = 300;

/// The owner of every index. A column has only a weak reference to its own.
static ALL: Mutex<Vec<Arc<BusyRows>>> = Mutex::new(Vec::new());

/// Frees the indexes that have not been used for a while, and those of files that were closed.
pub fn tidy_busy_rows() {
    ALL.lock()
        .retain(|it| Arc::weak_count(it) > 0 && it.idle_tidyings.fetch_add(1, Relaxed) < MOST_IDLE_TIDYINGS);
}

pub fn forget_busy_rows() {
    ALL.lock().clear();
}

/// A column's index, or else the searches that will lead to one.
#[derive(Default)]
pub(crate) struct LazyBusyRows(OnceLock<Box<Mutex<State>>>);

#[derive(Default)]
struct State {
    index: Weak<BusyRows>,
    /// The values for which the pages have been searched, the latest last. Some may be busy only in other segments.
    sought: Vec<i64>,
    /// How many more rows must be searched in the pages before an index is made.
    price: Option<usize>,
    /// How often an index has been replaced for lacking a value. Each time doubles the price.
    replacements: u32,
}

struct BusyRows {
    /// The busy values in ascending order, and the rank of each.
    values: Box<[i64]>,
    ranks: Box<[u8]>,
    /// No row has a value outside this.
    range: RangeInclusive<i64>,
    excerpt: Arc<Excerpt>,
    idle_tidyings: AtomicU32,
    _room: Room,
}

impl LazyBusyRows {
    /// Those of `rows` that have one of these values, in order, with their places. The stream has a value for each row.
    /// The result is `None` if no index can tell.
    pub fn search(&self, rows: &Selection, values: impl Iterator<Item = i64>) -> Option<(Vec<u32>, Places)> {
        let index = is_dense(rows).then(|| self.0.get()?.lock().index.upgrade())??;
        index.search(rows, values).inspect(|_| index.idle_tidyings.store(0, Relaxed))
    }

    /// Counts a search of the pages toward an index, if it found so few of its rows that one would have helped.
    pub fn note_search(
        &self,
        (file, stream): (&Contents, &Numbers),
        (rows, found): (&Selection, usize),
        values: impl Iterator<Item = i64>,
    ) -> Result<()> {
        if found * LEAST_SPACING > rows.len() || !is_dense(rows) {
            return Ok(());
        }
        let values = Vec::from_iter(values.take(MOST_SOUGHT + 1));
        let Some(room) = MOST_SOUGHT.checked_sub(values.len()) else { return Ok(()) };
        let shared = self.0.get_or_init(Box::default);
        let mut state = shared.lock();
        if !values.iter().all(|value| state.sought.contains(value)) {
            let earlier = state.sought.iter().filter(|value| !values.contains(value)).tail(room);
            state.sought = earlier.chain(&values).copied().collect();
        }
        // One whole search is never enough, so a question that is asked once pays for no index.
        let replacements = if state.index.strong_count() > 0 { state.replacements + 1 } else { 0 };
        let least = (stream.len() as usize) << replacements;
        state.price = state
            .price
            .unwrap_or_else(|| rand::random_range(least..2 * least))
            .checked_sub(rows.span().len());
        if state.price.is_some() {
            return Ok(());
        }
        let sought = state.sought.clone();
        drop(state);
        if stream.is_resident(file) && Room::is_left(MEMORY_PARTS_FOR_BUSY_ROWS) {
            let index = Arc::new(BusyRows::of(file, stream, &sought)?);
            *shared.lock() = State { index: Arc::downgrade(&index), sought, price: None, replacements };
            ALL.lock().push(index);
        }
        Ok(())
    }
}

/// An index is searched by whole blocks, which does not pay for a few scattered rows.
fn is_dense(rows: &Selection) -> bool {
    rows.span().len() >= PAGE_VALUES && rows.is_denser_than(LEAST_SPACING)
}

impl BusyRows {
    fn of(file: &Contents, stream: &Numbers, sought: &[i64]) -> Result<Self> {
        let (mut busiest, mut rank_by_hash) = (Vec::new(), vec![UNLISTED; 1 << u16::BITS]);
        for value in values_to_list(file, stream, sought)? {
            // Of two values with one hash, only the busier is listed.
            if rank_by_hash[hash(value)] == UNLISTED {
                rank_by_hash[hash(value)] = busiest.len() as u8;
                busiest.push(value);
            }
        }
        let by_rank: [i64; 256] = std::array::from_fn(|rank| busiest.get(rank).copied().unwrap_or(0));
        let (lists, mut least, mut greatest) = (busiest.len().max(1), i64::MAX, i64::MIN);
        let (mut offsets, mut starts) = (Vec::new(), Vec::new());
        for first in (0..stream.len()).step_by(BLOCK_ROWS) {
            let (values, nulls) = read_block(file, stream, first)?;
            let (mut found, mut count) = ([(0, 0); BLOCK_ROWS], 0);
            for (offset, &value) in values.iter().enumerate() {
                let rank = rank_by_hash[hash(value)];
                let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(offset));
                // Every row is written and only a busy one is kept, so that no branch depends on the value.
                found[count] = (offset as u16, rank);
                count += usize::from((rank != UNLISTED) & (by_rank[usize::from(rank)] == value) & is_valid);
                (least, greatest) = (least.min(value), greatest.max(value));
            }
            append_by_rank(&found[..count], lists, &mut offsets, &mut starts);
        }
        starts.push(offsets.len() as u32);
        let excerpt = Arc::new(Excerpt::new(offsets, lists, starts));
        let (values, ranks): (Vec<_>, Vec<_>) = busiest.into_iter().zip(0..UNLISTED).sorted().unzip();
        Ok(Self {
            values: values.into(),
            ranks: ranks.into(),
            range: least..=greatest,
            idle_tidyings: AtomicU32::new(0),
            _room: Room::take(excerpt.bytes() + size_of_val(&by_rank)),
            excerpt,
        })
    }

    fn search(&self, rows: &Selection, values: impl Iterator<Item = i64>) -> Option<(Vec<u32>, Places)> {
        let rank_of = |value: i64| Some(usize::from(self.ranks[self.values.binary_search(&value).ok()?]));
        let mut ranks: Vec<_> =
            values.filter(|it| self.range.contains(it)).map(rank_of).collect::<Option<_>>()?;
        ranks.sort_unstable();
        // The lists of successive ranks lie end to end.
        let ranks = Vec::from_iter(ranks.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len()));
        let (Excerpt { offsets, lists, starts, .. }, span) = (&*self.excerpt, rows.span());
        let blocks = span.start as usize / BLOCK_ROWS..(span.end as usize).div_ceil(BLOCK_ROWS);
        let places_in = |block: usize| {
            ranks.iter().map(move |run| starts[block * lists + run.start]..starts[block * lists + run.end])
        };
        let mut most = 0;
        for places in blocks.clone().flat_map(places_in) {
            most += places.len();
            (places.start..places.end + 31)
                .step_by(32)
                .for_each(|at| crate::ask_for(offsets.as_ptr().wrapping_add(at as usize)));
        }
        if most * LEAST_SPACING_READ > blocks.len() * BLOCK_ROWS {
            return None;
        }
        let selected = rows.bits_from((blocks.start * BLOCK_ROWS) as u32);
        let (mut found, mut places, mut place_by_offset) =
            (Vec::with_capacity(most), Vec::with_capacity(most), [0_u16; BLOCK_ROWS]);
        for (block, selected) in blocks.zip(selected.chunks(BLOCK_ROWS / 64)) {
            let (first_row, first_place) = ((block * BLOCK_ROWS) as u32, starts[block * lists]);
            let mut listed = [0_u64; BLOCK_ROWS / 64];
            for Range { start, end } in places_in(block) {
                for (&offset, place) in
                    offsets[start as usize..end as usize].iter().zip(start - first_place..)
                {
                    let offset = usize::from(offset) % BLOCK_ROWS;
                    listed[offset / 64] |= 1 << (offset % 64);
                    place_by_offset[offset] = place as u16;
                }
            }
            listed.iter_mut().zip(selected).for_each(|(listed, selected)| *listed &= selected);
            let kept = few_set_bits(&listed[..selected.len()]);
            found.extend(kept.iter().map(|offset| first_row + offset));
            places.extend(
                kept.iter().map(|&it| first_place + u32::from(place_by_offset[it as usize % BLOCK_ROWS])),
            );
        }
        Some((found, Places { excerpt: self.excerpt.clone(), places }))
    }
}

/// The busiest first. Those that were not sought have at most a quarter of the rows.
fn values_to_list(file: &Contents, stream: &Numbers, sought: &[i64]) -> Result<Vec<i64>> {
    let (mut counts, mut sampled) = (HashMap::<i64, usize>::default(), 0);
    let step = BLOCK_ROWS * (stream.len() as usize).div_ceil(BLOCK_ROWS * SAMPLED_BLOCKS);
    for first in (0..stream.len()).step_by(step) {
        let (values, nulls) = read_block(file, stream, first)?;
        let valid = (0..values.len()).filter(|&at| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(at)));
        valid.for_each(|at| *counts.entry(values[at]).or_default() += 1);
        sampled += values.len();
    }
    let count = |value: &i64| counts.get(value).copied().unwrap_or(0);
    let rank = |value: &i64| (Reverse(count(value)), *value);
    let is_busy = |value: &i64| (LEAST_SAMPLED_ROWS..=sampled / LEAST_SPACING).contains(&count(value));
    let fitting = |left: &mut usize, value: i64| {
        *left = left.checked_sub(count(&value))?;
        Some(value)
    };
    let busiest =
        counts.keys().copied().filter(is_busy).k_smallest_by_key(BUSIEST, rank).scan(sampled / 4, fitting);
    Ok(busiest.chain(sought.iter().copied()).sorted_by_key(rank).dedup().collect())
}

/// Numbers under 65,536, as most ids and codes are, never collide.
#[inline(always)]
fn hash(value: i64) -> usize {
    usize::from(value as u16 ^ ((value as u64 >> 16).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16)
}

/// A counting sort of one block's rows, each of which is given as its offset and its rank.
fn append_by_rank(rows: &[(u16, u8)], lists: usize, offsets: &mut Vec<u16>, starts: &mut Vec<u32>) {
    let (mut next, mut end) = ([0; 256], offsets.len() as u32);
    rows.iter().for_each(|&(_, rank)| next[usize::from(rank)] += 1);
    for count in &mut next {
        end += std::mem::replace(count, end);
    }
    starts.extend(&next[..lists]);
    offsets.resize(end as usize, 0);
    for &(offset, rank) in rows {
        offsets[next[usize::from(rank)] as usize] = offset;
        next[usize::from(rank)] += 1;
    }
}
