//! An immutable file of rows sorted by position, mapped so that the nodes of one host share its pages.
//!
//! Opening one reads only its footer. Every page is checked when it is read, however often that is, because
//! the kernel may have dropped it and fetched it again from a disk that has since gone bad.

use std::fs::File;
use std::hash::Hash;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::array::StringViewArray;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::format::{self, Column, Footer, PAGE_VALUES, Runs};
use crate::keys::{Counted, Rolls};
use crate::paging::Contents;
use crate::{Outlier, Position, Rows, SegmentInfo};

const BATCH_ROWS: u64 = 1 << 16;
const BATCH_BYTES: u64 = 4 << 20;
const REMEMBERED_SEEKS: usize = 1024;

pub struct Segment {
    file: Contents,
    footer: Footer,
    /// Every query seeks the same hot keys and slices, in every segment of a partition.
    rows_of_keys: Mutex<HashMap<Position, Range<u32>>>,
    rows_of_slices: Mutex<HashMap<RangeInclusive<Position>, Range<u32>>>,
    rolls: Rolls,
}

impl Segment {
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::map(&File::open(path)?)
    }

    pub fn from_bytes(file: Bytes) -> Result<Self> {
        Self::of(file.into())
    }

    fn of(file: Contents) -> Result<Self> {
        Ok(Self {
            footer: Footer::read(&file)?,
            file,
            rows_of_keys: Mutex::default(),
            rows_of_slices: Mutex::default(),
            rolls: Rolls::default(),
        })
    }

    pub(crate) fn map(file: &File) -> Result<Self> {
        Self::of(Contents::map(file)?)
    }

    pub fn info(&self) -> &SegmentInfo {
        &self.footer.info
    }

    /// The whole file, unchecked.
    pub fn bytes(&self) -> Result<Bytes> {
        self.bytes_at(0..self.file.len())
    }

    /// As much of this range of the file as there is, unchecked. What was not in memory does not stay there.
    pub fn bytes_at(&self, range: Range<usize>) -> Result<Bytes> {
        self.file.copy(range.start.min(self.file.len())..range.end.min(self.file.len()))
    }

    /// Checks every byte of the file. Those that were not in memory do not stay there.
    pub fn verify(&self) -> Result<()> {
        let checked = Footer::read(&self.file).and_then(|_| format::verify(&self.file));
        checked.map_err(|error| self.blame(error))
    }

    pub fn rows_at(&self, positions: RangeInclusive<Position>) -> Result<Range<u32>> {
        self.runs().rows_at(&self.file, positions).map_err(|error| self.blame(error))
    }

    pub fn rows_of(&self, key: Position) -> Result<Range<u32>> {
        remembered(&self.rows_of_keys, key, || self.rows_at(key..=key))
    }

    /// As [`Self::rows_at`], for positions that will be sought again.
    pub fn rows_of_slice(&self, positions: &RangeInclusive<Position>) -> Result<Range<u32>> {
        remembered(&self.rows_of_slices, positions.clone(), || self.rows_at(positions.clone()))
    }

    /// Its least and its greatest position.
    pub fn span(&self) -> RangeInclusive<Position> {
        self.runs().span()
    }

    /// The rows at each of these ascending positions.
    pub fn rows_of_each(&self, positions: &[Position]) -> Result<Vec<Range<u32>>> {
        self.rows_from_each(positions, 0)
    }

    /// The same, with those at so many `more` positions after each. The ranges must not overlap.
    pub fn rows_from_each(&self, positions: &[Position], more: u32) -> Result<Vec<Range<u32>>> {
        self.runs().rows_from_each(&self.file, positions, more).map_err(|error| self.blame(error))
    }

    /// About how many keys there are among so many of its rows.
    pub fn keys_among(&self, rows: usize) -> u64 {
        (rows as u64 * u64::from(self.runs().len())).div_ceil(self.info().rows.max(1))
    }

    /// The keys of this segment that have far more rows than is typical, counting the rest of its load and
    /// the loads before it. Sorted.
    pub fn hot_keys(&self) -> &[Position] {
        &self.footer.hot_keys
    }

    /// Its longest runs of rows that share a key, in order. The rows of a key were shuffled when it was built.
    pub fn longest_runs(&self) -> impl Iterator<Item = Range<u32>> {
        self.runs().pinned_rows()
    }

    /// The rows whose value lies outside the column's [ordinary span](crate::Bulk::ordinary), in order.
    pub fn outliers(&self, column: usize) -> Result<Vec<Outlier>> {
        self.column(column)?.outliers.read(&self.file, self.runs().rows()).map_err(|error| self.blame(error))
    }

    /// How many distinct strings a column has, if they are stored as codes.
    pub fn dictionary_len(&self, column: usize) -> Option<usize> {
        Some(self.column(column).ok()?.encoding.coded()?.1.len())
    }

    /// The string of each code of such a column. They are decoded at each call.
    pub fn dictionary(&self, column: usize) -> Result<StringViewArray> {
        let coded = self.column(column)?.encoding.coded();
        let (_, entries) = coded.ok_or_else(|| Error::bug(format!("column {column} has no dictionary")))?;
        Ok(entries.read_all(&self.file).map_err(|error| self.blame(error))?.finish())
    }

    /// Every row, in the table's own types, a few megabytes at a time.
    pub fn batches(self: &Arc<Self>, table: &SchemaRef) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let (segment, table, end) = (self.clone(), table.clone(), self.runs().rows());
        let (columns, step) = (Vec::from_iter(0..table.fields().len()), self.batch_rows());
        let stretches = (0..end).step_by(step as usize).map(move |start| {
            let mut rows = Rows::new();
            rows.push(&segment, start..end.min(start + step));
            rows.batch(&table, &columns).map(bounded)
        });
        stretches.flatten_ok()
    }

    /// As many as fit if each has the longest texts. But a page is read whole, so one long text does not make it
    /// fewer than a page of average rows.
    fn batch_rows(&self) -> u32 {
        let info = self.info();
        let widest: u64 =
            info.columns.each().map(|stats| size_of::<u128>() as u64 + u64::from(stats.longest_text)).sum();
        let average = info.bytes / info.rows.max(1);
        let fitting = |row_bytes: u64| BATCH_BYTES / row_bytes.max(1);
        fitting(widest).max(fitting(average).min(PAGE_VALUES as u64)).clamp(1, BATCH_ROWS) as u32
    }

    pub(crate) fn contents(&self) -> &Contents {
        &self.file
    }

    pub(crate) fn counted(&self) -> &Counted {
        &self.footer.counted
    }

    pub(crate) fn rolls(&self) -> &Rolls {
        &self.rolls
    }

    pub(crate) fn runs(&self) -> &Runs {
        &self.footer.runs
    }

    pub(crate) fn column(&self, column: usize) -> Result<&Column> {
        let missing = || Error::bug(format!("there is no column {column}"));
        self.footer.columns.get(column).ok_or_else(missing)
    }

    #[cold]
    pub(crate) fn blame(&self, error: Error) -> Error {
        error.during(format_args!("segment {}", self.info().id))
    }
}

/// Cuts up a batch that has met a run of long texts. The parts still share its buffers.
fn bounded(mut rest: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    std::iter::from_fn(move || {
        let (rows, _) = ballpark_memory::rows_within(rest.columns(), 2 * BATCH_BYTES as usize);
        let part = rest.slice(0, rows);
        rest = rest.slice(rows, rest.num_rows() - rows);
        (rows > 0).then_some(part)
    })
}

fn remembered<K: Hash + Eq, T: Clone>(
    known: &Mutex<HashMap<K, T>>,
    sought: K,
    seek: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if let Some(found) = known.lock().get(&sought) {
        return Ok(found.clone());
    }
    let (found, mut known) = (seek()?, known.lock());
    if known.len() < REMEMBERED_SEEKS {
        known.insert(sought, found.clone());
    }
    Ok(found)
}
