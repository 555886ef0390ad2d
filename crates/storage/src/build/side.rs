//! One column's values to a side file.

use std::path::Path;

use arrow::array::{Array, ArrayRef};
use ballpark_error::Result;
use bytes::Bytes;

use super::stats;
use crate::disk::write_if_room;
use crate::format::{Column, Encoding, Footer, Outliers, Runs, Writer};
use crate::keys::{Counted, Roll};
use crate::{ColumnStats, Segment, SegmentId, SegmentInfo};

/// A file in the format of a segment, whose one column has these values in this order. They are of a stored type.
/// It has no keys and lists no outliers, since it is only ever read at the rows of another file.
pub fn build_side_file(id: SegmentId, values: &ArrayRef) -> Result<Bytes> {
    write_side_file(id, values, &[], |bytes| stats::describe(values, values.null_count() as u64, None, bytes))
}

/// The same with no statistics, as a file in this folder that has no name, and so lasts only as long as the result does. It leaves
/// the disk's reserve alone.
pub fn build_scratch_file(dir: &Path, values: &ArrayRef) -> Result<Segment> {
    let file = tempfile::tempfile_in(dir)?;
    write_if_room(&file, &write_without_stats(values)?)?;
    Segment::map(&file)
}

pub(crate) fn write_without_stats(values: &ArrayRef) -> Result<Bytes> {
    let stats = ColumnStats { nulls: values.null_count() as u64, ..ColumnStats::default() };
    write_side_file(rand::random::<u128>().into(), values, &[], |_| stats)
}

/// A side file with some rows pinned. `describe` is given the bytes that the values take.
pub(crate) fn write_side_file(
    id: SegmentId,
    values: &ArrayRef,
    pins: &[u32],
    describe: impl FnOnce(usize) -> ColumnStats,
) -> Result<Bytes> {
    let (rows, mut writer) = (values.len(), Writer::default());
    let runs = Runs::evenly_spaced(rows as u32, 0..=0, 0);
    let start = writer.len();
    let encoding = Encoding::write(&mut writer, values, pins);
    let outliers = Outliers::write(&mut writer, &[]);
    let stats = describe(writer.len() - start);
    let info = SegmentInfo {
        id,
        partition: None,
        stored_rows: rows as u64,
        bytes: 0,
        columns: [stats].into_iter().collect(),
    };
    let (columns, counted) = (
        vec![Column { encoding, per_run: false, outliers, searches: Default::default() }],
        Counted::new(None, &[], Roll::default()),
    );
    Footer { info, runs, columns, hot_keys: Vec::new(), counted, length: 0 }.write(writer)
}
