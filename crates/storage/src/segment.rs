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
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::Mutex;

use crate::build::piece_rows;
use crate::format::{self, Column, Footer, Runs};
use crate::keys::{Counted, Rolls};
use crate::{Position, Rows, SegmentInfo, mapping};

const BATCH_ROWS: u32 = 1 << 16;
const REMEMBERED_SEEKS: usize = 1024;

pub struct Segment {
    file: Bytes,
    footer: Footer,
    /// Every query seeks the same hot keys, extreme rows and slices, in every segment of a partition.
    rows_of_keys: Mutex<HashMap<Position, Range<u32>>>,
    rows_of_slices: Mutex<HashMap<RangeInclusive<Position>, Range<u32>>>,
    keys_of_rows: Mutex<HashMap<u32, Position>>,
    rolls: Rolls,
}

impl Segment {
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::map(&File::open(path)?)
    }

    pub fn from_bytes(file: Bytes) -> Result<Self> {
        Ok(Self {
            footer: Footer::read(&file)?,
            file,
            rows_of_keys: Mutex::default(),
            rows_of_slices: Mutex::default(),
            keys_of_rows: Mutex::default(),
            rolls: Rolls::default(),
        })
    }

    pub(crate) fn map(file: &File) -> Result<Self> {
        Self::from_bytes(mapping::map(file)?)
    }

    pub fn info(&self) -> &SegmentInfo {
        &self.footer.info
    }

    /// The whole file, unchecked.
    pub fn bytes(&self) -> &Bytes {
        &self.file
    }

    /// Checks every byte of the file.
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
    pub fn span(&self) -> Result<RangeInclusive<Position>> {
        Ok(self.position_of(0)?..=self.position_of(self.runs().rows().saturating_sub(1))?)
    }

    /// The rows at each of these ascending positions.
    pub fn rows_of_each(&self, positions: &[Position]) -> Result<Vec<Range<u32>>> {
        self.runs().rows_of_each(&self.file, positions).map_err(|error| self.blame(error))
    }

    pub fn position_of(&self, row: u32) -> Result<Position> {
        remembered(&self.keys_of_rows, row, || {
            self.runs().position_of(&self.file, row).map_err(|error| self.blame(error))
        })
    }

    /// The keys of this segment that have far more rows than is typical, counting the rest of its load and
    /// the loads before it. Sorted.
    pub fn hot_keys(&self) -> &[Position] {
        &self.footer.hot_keys
    }

    /// The hot keys, and those with hundreds of rows, however typical that is. Sorted.
    pub fn long_keys(&self) -> &[Position] {
        &self.footer.long_keys
    }

    /// The largest of its keys that are not hot, if it stands out.
    pub fn largest_key(&self) -> Option<Position> {
        self.counted().roll.listed.iter().max_by_key(|&&(_, rows)| rows).map(|&(key, _)| key)
    }

    /// The fewest rows in a piece of a key that is dealt.
    pub fn piece_rows(&self) -> u32 {
        piece_rows(self.counted().roll.hot_rows)
    }

    /// The rows whose value lies far from the column's others. Sorted.
    pub fn extreme_rows(&self, column: usize) -> &[u32] {
        self.footer.columns.get(column).map_or(&[], |column| &column.extreme_rows)
    }

    /// Every row, in the table's own types.
    pub fn batches(self: &Arc<Self>, table: &SchemaRef) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let (segment, table, end) = (self.clone(), table.clone(), self.runs().rows());
        let columns: Vec<usize> = (0..table.fields().len()).collect();
        (0..end).step_by(BATCH_ROWS as usize).map(move |start| {
            let mut rows = Rows::new();
            rows.push(&segment, start..end.min(start + BATCH_ROWS));
            rows.batch(&table, &columns)
        })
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
