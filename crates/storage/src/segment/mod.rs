//! A segment as it is read: a cheap view of a [file](file), in which each column has a [source](source).
//!
//! Whatever reads [`Rows`] sees one table, whether a column lies in the file, lies in a side file or is derived.
//! It sees no row that the segment's [mask](mask) has. But rows keep the numbers that they have in the file, so whatever gives
//! ranges of rows or statistics speaks of the deleted ones too.

mod by_value;
mod constant;
mod dealt;
mod file;
mod mapped;
mod mask;
mod permutation;
mod source;

use std::fs::File;
use std::hash::Hash;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use arrow::array::{RecordBatch, StringViewArray};
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3Default;

pub use self::by_value::{ByValue, ValueIndex, text_key};
use self::dealt::Dealt;
use self::file::SegmentFile;
use self::mapped::Mapped;
pub use self::mask::Mask;
pub use self::permutation::Permutation;
pub(crate) use self::source::StoredColumn;
pub use self::source::{ColumnSource, DerivedColumn};
use crate::format::{self, Footer, PAGE_VALUES, Runs};
use crate::keys::{Counted, Rolls};
use crate::paging::Contents;
use crate::{ColumnMap, ColumnStats, Outlier, Position, Rows, SegmentId, SegmentInfo, SegmentVersion};

const BATCH_ROWS: u64 = 1 << 16;
const BATCH_BYTES: u64 = 4 << 20;

#[derive(Clone)]
pub struct Segment {
    file: Arc<SegmentFile>,
    columns: Arc<[ColumnSource]>,
    mask: Option<Arc<Mask>>,
    mapped: Option<Arc<Mapped>>,
    dealt: Option<Arc<Dealt>>,
    by_value: Option<Arc<ByValue>>,
}

impl Segment {
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        Self::map(&File::open(path)?)
    }

    pub fn from_bytes(file: Bytes) -> Result<Self> {
        Self::of(file.into())
    }

    fn of(contents: Contents) -> Result<Self> {
        let file = Arc::new(SegmentFile::of(contents)?);
        Ok(Self {
            columns: (0..file.footer.columns.len()).map(ColumnSource::Own).collect(),
            file,
            mask: None,
            mapped: None,
            dealt: None,
            by_value: None,
        })
    }

    pub(crate) fn map(file: &File) -> Result<Self> {
        Self::of(Contents::map(file)?)
    }

    /// The same rows, in the columns that their table has come to have. With a map, it is known by another id than its file.
    pub fn mapped(self: Arc<Self>, map: Option<&ColumnMap>) -> Result<Arc<Self>> {
        let Some(map) = map else { return Ok(self) };
        let mapped = self.file.mapped(map)?;
        Ok(Arc::new(Self { columns: mapped.columns.clone(), mapped: Some(mapped), ..Self::clone(&self) }))
    }

    /// The same rows, with further columns after those that it has.
    pub fn widened(&self, further: impl IntoIterator<Item = ColumnSource>) -> Self {
        let columns = self.columns.iter().cloned().chain(further).collect();
        Self { columns, by_value: None, ..self.clone() }
    }

    /// The same columns, without the rows of this mask.
    pub fn masked(&self, mask: Arc<Mask>) -> Self {
        Self { mask: Some(mask).filter(|mask| !mask.deleted().is_empty()), ..self.clone() }
    }

    /// The same columns, with every row of the file. What is worked out from this may be kept under the file's id.
    pub fn unmasked(self: &Arc<Self>) -> Arc<Self> {
        match self.mask {
            Some(_) => Arc::new(Self { mask: None, ..Self::clone(self) }),
            None => self.clone(),
        }
    }

    /// `None` if it has no deleted row.
    #[inline]
    pub fn mask(&self) -> Option<&Arc<Mask>> {
        self.mask.as_ref()
    }

    pub fn version(&self) -> SegmentVersion {
        SegmentVersion {
            id: self.info().id,
            deleted: self.mask().map(|mask| mask.deleted()).unwrap_or_default(),
        }
    }

    pub fn live_rows(&self) -> u64 {
        self.info().stored_rows - self.version().deleted.rows
    }

    #[inline]
    pub fn live_rows_in(&self, rows: &Range<u32>) -> u64 {
        (rows.len() - self.mask().map_or(0, |mask| mask.count_in(rows))) as u64
    }

    /// How many columns it is read with.
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// Of its table's own columns. [`Self::stats`] has those that it was widened by too.
    pub fn info(&self) -> &SegmentInfo {
        match (&self.dealt, &self.mapped) {
            (Some(dealt), _) => &dealt.info,
            (None, Some(mapped)) => &mapped.info,
            (None, None) => &self.file.footer.info,
        }
    }

    /// The id by which the catalog and the store know it. It is no key for a cache, since it ignores a map of columns.
    pub fn file_id(&self) -> SegmentId {
        self.file.footer.info.id
    }

    pub fn stats(&self, column: usize) -> &ColumnStats {
        match &self.columns[column] {
            ColumnSource::Own(at) => &self.file.footer.info.columns[*at],
            ColumnSource::Side(side, at) => side.stats(*at),
            ColumnSource::Derived(derived) => derived.stats(),
        }
    }

    /// Equal for two columns only if they have the same value in every row of one file, masked or not.
    pub fn column_version(&self, column: usize) -> u128 {
        if let Some(stored) = self.undealt().filter(|stored| column < stored.width()) {
            return stored.dealt_column_id(column).as_u128();
        }
        let mut hash = Xxh3Default::new();
        (self.file_id(), self.dealt.is_some()).hash(&mut hash);
        match &self.columns[column] {
            ColumnSource::Own(at) => ("own", at).hash(&mut hash),
            ColumnSource::Side(side, at) => ("side", side.column_version(*at)).hash(&mut hash),
            ColumnSource::Derived(derived) => {
                let arguments =
                    Vec::from_iter(derived.arguments().into_iter().map(|at| self.column_version(at)));
                ("derived", derived.version(), arguments).hash(&mut hash);
            }
        }
        hash.digest128()
    }

    /// What derives a column, unless a file holds it.
    #[inline]
    pub fn derived(&self, column: usize) -> Option<&dyn DerivedColumn> {
        match self.columns.get(column)? {
            ColumnSource::Derived(derived) => Some(derived.as_ref()),
            ColumnSource::Own(_) | ColumnSource::Side(..) => None,
        }
    }

    /// The side file that has a column and no other, if there is one.
    pub fn side_file(&self, column: usize) -> Option<&Arc<Self>> {
        if let ColumnSource::Side(file, 0) = &self.columns[column] { Some(file) } else { None }
    }

    /// The whole file, unchecked.
    pub fn bytes(&self) -> Result<Bytes> {
        self.bytes_at(0..self.contents().len())
    }

    /// As much of this range of the file as there is, unchecked. What was not in memory does not stay there.
    pub fn bytes_at(&self, range: Range<usize>) -> Result<Bytes> {
        let file = self.contents();
        file.copy(range.start.min(file.len())..range.end.min(file.len()))
    }

    /// Checks every byte of the file. Those that were not in memory do not stay there.
    pub fn verify(&self) -> Result<()> {
        let checked = Footer::read(self.contents()).and_then(|_| format::verify(self.contents()));
        checked.map_err(|error| self.blame(error))
    }

    pub fn rows_at(&self, positions: RangeInclusive<Position>) -> Result<Range<u32>> {
        self.file.rows_at(positions)
    }

    pub fn rows_of(&self, key: Position) -> Result<Range<u32>> {
        self.file.rows_of(key)
    }

    /// As [`Self::rows_at`], for positions that will be sought again.
    pub fn rows_of_slice(&self, positions: &RangeInclusive<Position>) -> Result<Range<u32>> {
        self.file.rows_of_slice(positions)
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
        self.runs().rows_from_each(self.contents(), positions, more).map_err(|error| self.blame(error))
    }

    /// About how many keys there are among so many of its stored rows.
    pub fn keys_among(&self, rows: usize) -> u64 {
        (rows as u64 * u64::from(self.runs().len())).div_ceil(self.info().stored_rows.max(1))
    }

    /// The keys of this segment that have far more rows than is typical, counting the rest of its load and
    /// the loads before it. Sorted.
    pub fn hot_keys(&self) -> &[Position] {
        &self.file.footer.hot_keys
    }

    /// Its longest runs of rows that share a key, in order. The rows of a key were shuffled when it was built.
    pub fn longest_runs(&self) -> impl Iterator<Item = Range<u32>> {
        self.runs().pinned_rows()
    }

    /// The rows whose value lies outside the column's [ordinary span](crate::Bulk::ordinary), in order. Some may be deleted.
    pub fn outliers(&self, column: usize) -> Result<Vec<Outlier>> {
        if let Some(stored) = self.undealt().filter(|stored| column < stored.width()) {
            return Ok(self.in_own_order(stored.outliers(column)?));
        }
        if let Some(derived) = self.derived(column) {
            return derived.outliers(&Self { mask: None, ..self.clone() });
        }
        let StoredColumn { file, column } = self.column(column)?;
        column.outliers.read(file, self.runs().rows()).map_err(|error| self.blame(error))
    }

    /// How many distinct strings a column has, if they are stored as codes.
    pub fn dictionary_len(&self, column: usize) -> Option<usize> {
        let stored = self.derived(column).is_none().then(|| self.column(column).ok())??;
        Some(stored.column.encoding.coded()?.1.len())
    }

    /// The string of each code of such a column. They are decoded at each call.
    pub fn dictionary(&self, column: usize) -> Result<StringViewArray> {
        let stored = self.column(column)?;
        let coded = stored.column.encoding.coded();
        let (_, entries) = coded.ok_or_else(|| Error::bug(format!("column {column} has no dictionary")))?;
        Ok(entries.read_all(stored.file).map_err(|error| self.blame(error))?.finish())
    }

    /// Every live row, in the table's own types, a few megabytes at a time.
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
        let widest: u64 = (0..self.columns.len())
            .map(|at| size_of::<u128>() as u64 + u64::from(self.stats(at).longest_text))
            .sum();
        let average = info.bytes / info.stored_rows.max(1);
        let fitting = |row_bytes: u64| BATCH_BYTES / row_bytes.max(1);
        fitting(widest).max(fitting(average).min(PAGE_VALUES as u64)).clamp(1, BATCH_ROWS) as u32
    }

    /// About how much memory its file takes while it is open, if nothing is sought in it.
    pub(crate) fn footer_memory(&self) -> usize {
        size_of::<SegmentFile>() + size_of_val(&*self.columns) + self.file.footer.memory()
    }

    /// The same, however much is.
    pub fn memory(&self) -> usize {
        self.footer_memory() + self.file.memory_for_seeks()
    }

    pub(crate) fn contents(&self) -> &Contents {
        &self.file.contents
    }

    pub(crate) fn counted(&self) -> &Counted {
        &self.file.footer.counted
    }

    /// The place of the shard key among its columns.
    pub(crate) fn shard_key(&self) -> Result<usize> {
        let stored = self.counted().key.as_ref().map(|key| key.column);
        let place =
            self.columns.iter().position(|it| matches!(*it, ColumnSource::Own(at) if Some(at) == stored));
        place.ok_or_else(|| Error::bug(format!("segment {} has no shard key", self.info().id)))
    }

    pub(crate) fn rolls(&self) -> &Rolls {
        &self.file.rolls
    }

    pub(crate) fn runs(&self) -> &Runs {
        &self.file.footer.runs
    }

    pub(crate) fn column(&self, column: usize) -> Result<StoredColumn<'_>> {
        match self.columns.get(column) {
            Some(&ColumnSource::Own(at)) => {
                Ok(StoredColumn { file: self.contents(), column: &self.file.footer.columns[at] })
            }
            Some(ColumnSource::Side(side, at)) => side.column(*at),
            Some(ColumnSource::Derived(_)) | None => {
                Err(Error::bug(format!("no file holds column {column}")))
            }
        }
    }

    #[cold]
    pub(crate) fn blame(&self, error: Error) -> Error {
        self.file.blame(error)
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
