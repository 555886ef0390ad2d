//! Which rows go in which segment, and in what order.

use std::ops::RangeInclusive;

use arrow::array::{Array, AsArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::Layout;
use super::load::{Load, Place};
use crate::format::{Line, MAX_ROWS, stored_integers};
use crate::position::{hashes, position_in};
use crate::{Position, SegmentId};

const LEAST_BAND_ROWS: usize = 200_000;
/// Enough that a date predicate wastes at most about 3% of a table. Only size forces more.
const MOST_BANDS: usize = 32;
/// A band of less than a month is cut off only at this size. A slice reads a piece of every band, so a table
/// that came in many loads must not end up with the most bands for each of them.
const BRIEF_BAND_ROWS: usize = 1_000_000;
const MOST_TEXT_BYTES: usize = 128 << 20;

/// The rows of one segment.
pub(super) struct Band {
    pub id: SegmentId,
    /// By position, then by key, then at random, so that any stretch of a key's rows is a fair sample.
    pub rows: Vec<Place>,
    /// Whether each of `rows` is the first of its key.
    pub key_starts: BooleanBuffer,
    pub keys: Vec<Key>,
}

pub(super) struct Key {
    pub hash: u64,
    pub rows: u32,
    /// Each row with a NULL key, or with none, is a key by itself.
    pub is_null: bool,
}

impl Key {
    pub fn position(&self) -> Position {
        position_in(self.hash)
    }
}

/// A row on its way to a band.
#[derive(Clone, Copy)]
struct Row {
    time: i64,
    hash: u64,
    place: Place,
}

pub(super) fn cut(load: &Load, layout: Layout) -> Result<Vec<Band>> {
    let positions = layout.positions();
    let free_bits = u64::from(positions.end() - positions.start()) << 32 | u64::from(u32::MAX);
    let (mut rows, mut text_bytes) = (Vec::with_capacity(load.len()), 0);
    for (index, batch) in (0..).zip(&load.batches) {
        let key = layout.shard_key.map(|column| batch.column(column));
        let times = layout.time_column.and_then(|column| times(batch.column(column)));
        for (row, mut hash) in hashes(key, batch.num_rows(), rand::random()).into_iter().enumerate() {
            if !positions.contains(&position_in(hash)) {
                if key.is_some_and(|key| key.is_valid(row)) {
                    return Err(Error::bug(format!("rows of another partition were sent to {layout:?}")));
                }
                hash = u64::from(*positions.start()) << 32 | hash & free_bits;
            }
            let time = times.as_ref().map_or(rows.len() as i64, |times| times[row]);
            rows.push(Row { time, hash, place: (index, row as u32) });
        }
        let strings = batch.columns().iter().filter_map(|values| values.as_string_view_opt());
        text_bytes +=
            strings.flat_map(|strings| strings.lengths()).map(|length| length as usize).sum::<usize>();
    }

    let bands = |rows: &[Row]| {
        let unit = layout.time_column.map(|column| load.schema().field(column).data_type());
        let for_text = (text_bytes as f64 * rows.len() as f64 / load.len() as f64) as usize;
        let for_size = rows.len().div_ceil(MAX_ROWS).max(for_text.div_ceil(MOST_TEXT_BYTES));
        unit.map_or(1, |unit| bands_for_time(rows, unit)).max(for_size).min(rows.len())
    };
    let mut unflagged = Vec::new();
    if rows.len() >= LEAST_BAND_ROWS && layout.partition.is_some() {
        for column in layout.flags.0..layout.flags.1 {
            let flags = load.batches.iter().map(|batch| stored_integers(batch.column(column)));
            let flags: Vec<_> =
                flags.collect::<Option<_>>().ok_or_else(|| Error::bug("a flag is no integer"))?;
            unflagged
                .extend(rows.extract_if(.., |row| flags[row.place.0 as usize][row.place.1 as usize] == 0));
        }
    }
    let key_nulls: Option<Vec<_>> =
        layout.shard_key.map(|key| load.batches.iter().map(|batch| batch.column(key).nulls()).collect());
    let has_key = |(batch, row): Place| {
        key_nulls
            .as_ref()
            .is_some_and(|nulls| nulls[batch as usize].is_none_or(|nulls| nulls.is_valid(row as usize)))
    };
    let parts = [&mut rows, &mut unflagged].into_iter().filter(|rows| !rows.is_empty());
    let bands: Vec<_> =
        parts.map(|rows| (bands(rows), rows)).flat_map(|(bands, rows)| split_evenly(rows, bands)).collect();
    Ok(bands.into_par_iter().map(|rows| sort(rows, layout, has_key)).collect())
}

fn bands_for_time(rows: &[Row], unit: &DataType) -> usize {
    let month = match unit {
        DataType::Date32 => 30,
        DataType::Timestamp(..) => 30 * 86_400_000_000,
        _ => 1,
    };
    let times = || rows.iter().map(|row| row.time).filter(|&time| time != i64::MIN);
    let months = times().max().zip(times().min()).map_or(0, |(last, first)| last.abs_diff(first) / month);
    (months as usize).max(rows.len() / BRIEF_BAND_ROWS).min(rows.len() / LEAST_BAND_ROWS).min(MOST_BANDS)
}

/// NULLs come first, so that they keep only one band from being passed whole by a predicate.
fn times(values: &dyn Array) -> Option<Vec<i64>> {
    let mut times = stored_integers(values)?;
    if let Some(nulls) = values.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| times[row] = i64::MIN);
    }
    Some(times)
}

/// Cuts at the quantiles of time, which is much less work than sorting.
fn split_evenly(rows: &mut [Row], parts: usize) -> Vec<&mut [Row]> {
    if parts == 1 {
        return vec![rows];
    }
    let middle = rows.len() * (parts / 2) / parts;
    if !rows.is_sorted_by_key(|row| row.time) || rows[middle - 1].time == rows[middle].time {
        // A compaction brings its rows by position, so ties go by the half of the hash that says nothing of that.
        rows.select_nth_unstable_by_key(middle, |row| (row.time, row.hash as u32));
    }
    let (earlier, later) = rows.split_at_mut(middle);
    let mut bands = split_evenly(earlier, parts / 2);
    bands.extend(split_evenly(later, parts - parts / 2));
    bands
}

/// Moves rows that are in a random order to evenly spaced positions. Those need not be stored, and give every slice its
/// fair number of rows.
fn space_evenly(rows: &mut [Row], positions: RangeInclusive<Position>) {
    let line = Line::spread_over(positions, rows.len(), rand::random());
    for (index, row) in rows.iter_mut().enumerate() {
        row.hash = (line.at(index) as u64) << 32 | index as u64;
    }
}

fn sort(rows: &mut [Row], layout: Layout, has_key: impl Fn(Place) -> bool) -> Band {
    rows.sort_unstable_by_key(|row| row.hash);
    if layout.shard_key.is_none() {
        space_evenly(rows, layout.positions());
    }
    let mut random = SmallRng::seed_from_u64(rand::random());
    let mut key_starts = BooleanBufferBuilder::new(rows.len());
    key_starts.append_n(rows.len(), false);
    let (mut keys, mut start) = (Vec::new(), 0);
    for of_key in rows.chunk_by_mut(|a, b| a.hash == b.hash) {
        of_key.shuffle(&mut random);
        let Row { hash, place, .. } = of_key[0];
        keys.push(Key { hash, rows: of_key.len() as u32, is_null: !has_key(place) });
        key_starts.set_bit(start, true);
        start += of_key.len();
    }
    let rows = rows.iter().map(|row| row.place).collect();
    Band { id: SegmentId::random(), rows, key_starts: key_starts.finish(), keys }
}
