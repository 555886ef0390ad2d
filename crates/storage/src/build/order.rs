//! Which rows go in which segment, and in what order.

use std::ops::Range;

use arrow::array::{Array, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use ballpark_error::{Error, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use super::Layout;
use crate::Position;
use crate::format::{MAX_ROWS, stored_integers};
use crate::position::{hashes, position_in};

const LEAST_BAND_ROWS: usize = 200_000;
/// Enough that a date predicate wastes at most about 3% of a table. Only size forces more.
const MOST_BANDS: usize = 32;
const MOST_TEXT_BYTES: usize = 128 << 20;

/// The rows of one segment.
pub(super) struct Band {
    /// By position, then by key, then at random, so that any stretch of a key's rows is a fair sample.
    pub rows: Vec<u32>,
    /// Whether each of `rows` is the first of its key.
    pub key_starts: BooleanBuffer,
    pub keys: Vec<Key>,
}

pub(super) struct Key {
    pub position: Position,
    pub rows: u32,
    /// Each row with a NULL key, or with none, is a key by itself.
    pub is_null: bool,
}

impl Band {
    /// Where in `rows` each key lies that is at one of these sorted positions.
    pub fn rows_at(&self, positions: &[Position]) -> Vec<Range<usize>> {
        let (mut positions, mut end) = (positions.iter().peekable(), 0);
        let rows_if_named = |key: &Key| {
            end += key.rows as usize;
            while positions.next_if(|&&position| position < key.position).is_some() {}
            (positions.peek() == Some(&&key.position)).then(|| end - key.rows as usize..end)
        };
        self.keys.iter().filter_map(rows_if_named).collect()
    }
}

pub(super) fn cut(rows: &RecordBatch, layout: Layout) -> Result<Vec<Band>> {
    let len = rows.num_rows();
    let key = layout.shard_key.map(|column| rows.column(column));
    let no_key = key.map_or_else(|| Some(NullBuffer::new_null(len)), |key| key.nulls().cloned());

    let mut hashes = hashes(key, len, rand::random());
    let positions = layout.positions();
    let free_bits = u64::from(positions.end() - positions.start()) << 32 | u64::from(u32::MAX);
    for row in no_key.iter().flat_map(|nulls| (0..len).filter(|&row| nulls.is_null(row))) {
        hashes[row] = u64::from(*positions.start()) << 32 | hashes[row] & free_bits;
    }
    if !hashes.iter().all(|&hash| positions.contains(&position_in(hash))) {
        return Err(Error::bug(format!("rows of another partition were sent to {layout:?}")));
    }

    let times = layout.time_column.and_then(|column| times(rows.column(column)));
    let for_time = if times.is_some() { (len / LEAST_BAND_ROWS).min(MOST_BANDS) } else { 1 };
    let for_size = len.div_ceil(MAX_ROWS).max(text_bytes(rows).div_ceil(MOST_TEXT_BYTES));
    let mut by_time: Vec<(i64, u32)> = match times {
        Some(times) => times.into_iter().zip(0..).collect(),
        None => (0..len as u32).map(|row| (0, row)).collect(),
    };
    let mut bands = Vec::new();
    for band in split_evenly(&mut by_time, for_time.max(for_size).min(len)) {
        let by_hash = band.iter().map(|&(_, row)| (hashes[row as usize], row)).collect();
        bands.push(sort(by_hash, no_key.as_ref()));
    }
    Ok(bands)
}

/// NULLs come first, so that they keep only one band from being passed whole by a predicate.
fn times(values: &dyn Array) -> Option<Vec<i64>> {
    let mut times = stored_integers(values)?;
    if let Some(nulls) = values.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| times[row] = i64::MIN);
    }
    Some(times)
}

fn text_bytes(rows: &RecordBatch) -> usize {
    let strings = rows.columns().iter().filter_map(|values| values.as_string_view_opt());
    strings.flat_map(|strings| strings.lengths()).map(|length| length as usize).sum()
}

/// Cuts at the quantiles, which is much less work than sorting.
fn split_evenly(rows: &mut [(i64, u32)], parts: usize) -> Vec<&[(i64, u32)]> {
    if parts == 1 {
        return vec![rows];
    }
    let middle = rows.len() * (parts / 2) / parts;
    rows.select_nth_unstable_by_key(middle, |&(time, _)| time);
    let (earlier, later) = rows.split_at_mut(middle);
    [split_evenly(earlier, parts / 2), split_evenly(later, parts - parts / 2)].concat()
}

fn sort(mut by_hash: Vec<(u64, u32)>, no_key: Option<&NullBuffer>) -> Band {
    by_hash.sort_unstable_by_key(|&(hash, _)| hash);
    let mut random = SmallRng::seed_from_u64(rand::random());
    let mut key_starts = BooleanBufferBuilder::new(by_hash.len());
    key_starts.append_n(by_hash.len(), false);
    let (mut keys, mut start) = (Vec::new(), 0);
    for rows in by_hash.chunk_by_mut(|a, b| a.0 == b.0) {
        rows.shuffle(&mut random);
        let is_null = no_key.is_some_and(|nulls| nulls.is_null(rows[0].1 as usize));
        keys.push(Key { position: position_in(rows[0].0), rows: rows.len() as u32, is_null });
        key_starts.set_bit(start, true);
        start += rows.len();
    }
    Band { rows: by_hash.iter().map(|&(_, row)| row).collect(), key_starts: key_starts.finish(), keys }
}
