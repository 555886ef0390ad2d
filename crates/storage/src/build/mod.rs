//! Rows to segments.
//!
//! A load's rows of one partition are cut into bands of time, so that a date predicate prunes whole
//! files. Each band is sorted by position and becomes a segment. The number of bands follows the number of
//! rows: a slice reads from every segment in its window, so many small ones would make it all seeks.

mod fan_out;
mod load;
mod order;
mod outliers;
mod pins;
mod side;
mod stats;

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, RecordBatch, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp::distinct;
use arrow::compute::take;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::format::{Column, Encoding, Footer, Outliers, Runs, Writer};
use crate::{Bulk, ColumnStats, PartitionId, Position, Segment, SegmentInfo};
use fan_out::FanOut;
use load::Load;
pub use load::Place;
use order::Band;
pub(crate) use pins::pins_of_outliers;
pub use side::{build_scratch_file, build_side_file};
pub(crate) use side::{write_side_file, write_without_stats};

/// To be stored once for each run, the columns together may split off one more run for this many keys.
const KEYS_PER_SPLIT: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub shard_key: Option<usize>,
    pub time_column: Option<usize>,
    /// Some columns of small integers, from the first to just before the second. Rows with a zero in any are put in
    /// segments of their own, so that a query which wants none of them need test no row.
    pub flags: (usize, usize),
    /// The partition that all the rows belong to, or `None` for a small load of any positions.
    pub partition: Option<u32>,
    pub partitions: u32,
}

impl Layout {
    pub fn partition_id(&self) -> Option<PartitionId> {
        self.partition.map(|number| PartitionId::new(number, self.partitions))
    }

    pub fn positions(&self) -> RangeInclusive<Position> {
        self.partition_id().map_or(0..=Position::MAX, PartitionId::positions)
    }
}

/// Builds the segments of these rows, in order of time. Rows with no key are dealt afresh within the
/// partition. `earlier` are segments that the table has already: they show which keys have grown hot over
/// many loads. Bands are built side by side, on the caller's rayon pool.
pub fn build_segments(
    batches: &[RecordBatch],
    layout: Layout,
    earlier: &[Arc<Segment>],
) -> Result<Vec<(SegmentInfo, Bytes)>> {
    Ok(build_traced(batches, layout, earlier)?.into_iter().map(|(file, _)| file).collect())
}

/// A segment's file, and where each of its rows lay among the batches.
pub type Traced = ((SegmentInfo, Bytes), Vec<Place>);

/// As [`build_segments`], for a caller that needs to know where each row has gone.
pub fn build_traced(
    batches: &[RecordBatch],
    layout: Layout,
    earlier: &[Arc<Segment>],
) -> Result<Vec<Traced>> {
    let rows = Load::new(batches)?;
    if rows.len() == 0 {
        return Ok(Vec::new());
    }
    let known = |column: Option<usize>| column.is_none_or(|column| column < rows.schema().fields().len());
    let placed = layout.partitions.is_power_of_two() && layout.partition.unwrap_or(0) < layout.partitions;
    if !(known(layout.shard_key)
        && known(layout.time_column)
        && known(layout.flags.1.checked_sub(1))
        && placed)
    {
        return Err(Error::bug(format!("{layout:?} does not fit the rows")));
    }
    let bands = order::cut(&rows, layout)?;
    let fan_out = FanOut::count(&rows, &bands, layout, earlier)?;
    bands
        .into_par_iter()
        .map(|band| Ok((build_segment(&rows, &band, layout, &fan_out)?, band.rows)))
        .collect()
}

fn build_segment(rows: &Load, band: &Band, layout: Layout, fan_out: &FanOut) -> Result<(SegmentInfo, Bytes)> {
    let (len, sorted) = (band.rows.len(), rows.take(&band.rows)?);
    let (run_starts, per_run) = choose_runs(&sorted, &band.key_starts)?;

    let mut writer = Writer::default();
    let starts = UInt32Array::from_iter_values(run_starts.set_indices_u32());
    let (mut positions, mut continued) = (Vec::with_capacity(starts.len()), Vec::new());
    for (run, &start) in starts.values().iter().enumerate() {
        if !band.key_starts.value(start as usize) {
            continued.push(run as u32);
        }
        positions.push(band.keys[run - continued.len()].position());
    }
    let runs = Runs::write(&mut writer, len as u32, starts.values(), &positions, continued);

    let pinned = runs.pinned();
    let found: Vec<_> = sorted.iter().map(outliers::find).collect::<Result<_>>()?;
    let pinned_rows = pins::choose(band, &fan_out.hot, found.iter().flatten());
    let (mut columns, mut all_stats) = (Vec::new(), Vec::new());
    for ((values, per_run), found) in sorted.iter().zip(per_run).zip(found) {
        let stored = if per_run { take(values, &starts, None)? } else { values.clone() };
        let (bulk, outliers) = found.unzip();
        let start = writer.len();
        let encoding = Encoding::write(&mut writer, &stored, if per_run { &pinned } else { &pinned_rows });
        let outliers = Outliers::write(&mut writer, &outliers.unwrap_or_default());
        all_stats.push(stats::describe(&stored, values.null_count() as u64, bulk, writer.len() - start));
        columns.push(Column { encoding, per_run, outliers, searches: Default::default() });
    }

    let info = SegmentInfo {
        id: band.id,
        partition: layout.partition_id(),
        stored_rows: len as u64,
        bytes: 0,
        columns: all_stats.into_iter().collect(),
    };
    let here =
        |keys: &[Position]| keys.iter().copied().filter(|key| positions.binary_search(key).is_ok()).collect();
    let footer = Footer {
        info,
        runs,
        columns,
        hot_keys: here(&fan_out.hot),
        counted: fan_out.counted(band),
        length: 0,
    };
    let file = footer.write(writer)?;
    Ok((SegmentInfo { bytes: file.len() as u64, ..footer.info }, file))
}

/// The statistics of a column that has this one value in so many rows.
pub(crate) fn describe_constant(value: &ArrayRef, rows: u64) -> Result<ColumnStats> {
    let bulk = outliers::find(value)?.map(|(bulk, _)| Bulk { ordinary: bulk.all, ..bulk });
    Ok(stats::describe(value, rows * value.null_count() as u64, bulk, 0))
}

/// The rows that start a run, and for each column whether it is constant within every run.
fn choose_runs(sorted: &[ArrayRef], key_starts: &BooleanBuffer) -> Result<(BooleanBuffer, Vec<bool>)> {
    let (rows, keys) = (key_starts.len(), key_starts.count_set_bits());
    let mut starts = key_starts.clone();
    let mut per_run = vec![false; sorted.len()];
    // With shorter runs than this, finding a row's run costs more than it saves.
    if rows >= 2 * keys {
        for (values, per_run) in sorted.iter().zip(&mut per_run) {
            let changes = distinct(&values.slice(1, rows - 1), &values.slice(0, rows - 1))?;
            let mut split = BooleanBufferBuilder::new(rows);
            split.append(true);
            split.append_buffer(changes.values());
            let split = &split.finish() | &starts;
            if split.count_set_bits() <= keys + keys / KEYS_PER_SPLIT {
                (starts, *per_run) = (split, true);
            }
        }
    }
    Ok((starts, per_run))
}
