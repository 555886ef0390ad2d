//! Scattered rows of one segment that query after query reads, with copies of their values in memory.
//!
//! A page is checked as a whole, so reading one row in a hundred costs about as much as reading them all. Two kinds of
//! rows are read like that: a design's outliers, and the rows of a column's [busy values](busy). An *excerpt* gives each
//! such row a *place*, and keeps for each column an array of the values by place.
//!
//! A column is copied once reads have spent about as much on its pages as the copy costs. That price is drawn at random,
//! so a table's segments are copied a few at a time, and no query does much more than its own work. Only time depends on
//! what has been copied: a read gives the same rows in the same order either way.

mod busy;
mod room;

use std::ops::Range;
use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use ballpark_error::Result;
use parking_lot::Mutex;

pub(crate) use self::busy::LazyBusyRows;
pub use self::busy::{forget_busy_rows, tidy_busy_rows};
use self::room::Room;
use crate::format::{Decoded, Numbers, PAGE_VALUES, Packed, Selection};
use crate::paging::{Contents, minute};

/// Rows are listed by blocks of so many, so that those of a slice lie together and each takes two bytes.
const BLOCK_ROWS: usize = 4096;
/// Rows that lie closer together than this are read about as quickly from their pages.
const LEAST_SPACING: usize = 16;
/// Excerpts may take one part in so many of a worker's memory. Outliers gain most for a byte, so they are the last to stop.
const MEMORY_PARTS_FOR_BUSY_ROWS: usize = 16;
const MEMORY_PARTS: usize = 12;
/// A copy that has gone unused for so long is dropped when another column is first read, since its side file may be gone.
const IDLE_MINUTES: u32 = 10;
/// So many rows are asked of memory before any is looked up.
const ASKED_AHEAD: usize = 16;

pub struct Excerpt {
    /// The row at each place, counted from the start of its block.
    offsets: Box<[u16]>,
    /// Each block has so many ascending lists of rows.
    lists: usize,
    /// The first place of each list of each block, and then the number of places.
    starts: Box<[u32]>,
    columns: Mutex<Vec<ExcerptedColumn>>,
}

struct ExcerptedColumn {
    /// It is drawn for each column of each open file.
    key: u128,
    /// How many more values of pages must be unpacked before the column is copied.
    price: usize,
    used_in_minute: u32,
    copy: Option<Arc<ColumnCopy>>,
}

/// One column's value at each place of an excerpt.
pub(crate) struct ColumnCopy {
    values: Packed,
    nulls: Option<NullBuffer>,
    _room: Room,
}

/// Where each of some rows is in an excerpt.
#[derive(Clone)]
pub(crate) struct Places {
    pub excerpt: Arc<Excerpt>,
    pub places: Vec<u32>,
}

impl Excerpt {
    /// Of some ascending ranges of rows, unless they are too dense to gain from one.
    pub fn of_scattered(ranges: &[Range<u32>]) -> Option<Self> {
        let (end, len) = (ranges.last()?.end as usize, ranges.iter().map(Range::len).sum::<usize>());
        if len * LEAST_SPACING > end {
            return None;
        }
        let (mut offsets, mut starts) = (Vec::with_capacity(len), Vec::new());
        for row in ranges.iter().cloned().flatten() {
            starts.resize(row as usize / BLOCK_ROWS + 1, offsets.len() as u32);
            offsets.push((row as usize % BLOCK_ROWS) as u16);
        }
        starts.push(len as u32);
        Some(Self::new(offsets, 1, starts))
    }

    fn new(offsets: Vec<u16>, lists: usize, starts: Vec<u32>) -> Self {
        Self { offsets: offsets.into(), lists, starts: starts.into(), columns: Mutex::default() }
    }

    /// Without its copies, which have a budget of their own.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.offsets) + size_of_val(&*self.starts)
    }

    /// The place of each row in an excerpt of scattered rows, if it has them all.
    pub(crate) fn locate(self: &Arc<Self>, rows: &[u32]) -> Option<Places> {
        let block = |row: u32| self.starts.get(row as usize / BLOCK_ROWS..)?.first_chunk::<2>();
        for &row in rows.iter().take(ASKED_AHEAD) {
            crate::ask_for(self.offsets.as_ptr().wrapping_add(block(row)?[0] as usize));
        }
        let mut places = Vec::with_capacity(rows.len());
        for &row in rows {
            let (&[start, end], offset) = (block(row)?, (row as usize % BLOCK_ROWS) as u16);
            places
                .push(start + self.offsets[start as usize..end as usize].binary_search(&offset).ok()? as u32);
        }
        Some(Places { excerpt: self.clone(), places })
    }

    /// The copy of a stream that has a value for each row. If there is none, the caller is about to read `rows` from its pages.
    pub(crate) fn copy_of(
        &self,
        key: u128,
        (file, stream): (&Contents, &Numbers),
        rows: &Selection,
    ) -> Result<Option<Arc<ColumnCopy>>> {
        let (mut columns, now) = (self.columns.lock(), minute());
        let full_price = (self.offsets.len() * PAGE_VALUES).min(stream.len() as usize);
        let at = columns.iter().position(|it| it.key == key).unwrap_or_else(|| {
            columns.retain(|it| it.used_in_minute + IDLE_MINUTES > now);
            let price = rand::random_range(0..=full_price);
            columns.push(ExcerptedColumn { key, price, used_in_minute: now, copy: None });
            columns.len() - 1
        });
        let column = &mut columns[at];
        column.used_in_minute = now;
        column.price =
            column.price.saturating_sub((rows.len() * PAGE_VALUES).min(rows.span().len() + PAGE_VALUES));
        if column.copy.is_some() || column.price > 0 {
            return Ok(column.copy.clone());
        }
        // Nobody waits for the copy, since the thread that makes it may get little time.
        column.price = full_price;
        drop(columns);
        let parts = if self.lists == 1 { MEMORY_PARTS } else { MEMORY_PARTS_FOR_BUSY_ROWS };
        if !stream.is_resident(file) || !Room::is_left(parts) {
            return Ok(None);
        }
        let copy = Some(Arc::new(self.copy(file, stream)?));
        if let Some(column) = self.columns.lock().iter_mut().find(|it| it.key == key) {
            column.copy.clone_from(&copy);
        }
        Ok(copy)
    }

    fn copy(&self, file: &Contents, stream: &Numbers) -> Result<ColumnCopy> {
        let mut copied = Decoded::with_capacity(self.offsets.len());
        if self.lists == 1 {
            let rows =
                self.blocks().flat_map(|(first, all)| all.iter().map(move |&it| first + u32::from(it)));
            stream.read(file, &Selection::List(rows.collect()), &mut copied, |value| value)?;
        } else {
            for (first, offsets) in self.blocks() {
                let (values, nulls) = read_block(file, stream, first)?;
                let nulls = nulls.map(|nulls| validity_at(&nulls, offsets));
                copied.extend(offsets.iter().map(|&offset| values[usize::from(offset)]), nulls);
            }
        }
        let (values, nulls) = copied.finish();
        let values = Packed::new(&values);
        let bytes = values.bytes() + nulls.as_ref().map_or(0, |nulls| nulls.buffer().capacity());
        Ok(ColumnCopy { values, nulls, _room: Room::take(bytes) })
    }

    /// The first row of each block, and the offsets of all its lists.
    fn blocks(&self) -> impl Iterator<Item = (u32, &[u16])> {
        let blocks = self.starts.windows(self.lists + 1).step_by(self.lists);
        let offsets = blocks.map(|starts| &self.offsets[starts[0] as usize..starts[self.lists] as usize]);
        (0..).step_by(BLOCK_ROWS).zip(offsets)
    }
}

impl ColumnCopy {
    pub fn ask_for(&self, places: &[u32]) {
        // A line of the cache has a dozen values or more, so a long read has several places in most of its lines.
        let step = if places.len() > 2 * ASKED_AHEAD { 3 } else { 1 };
        places.iter().step_by(step).for_each(|&place| self.values.ask_for(place as usize));
    }

    pub fn read<T>(&self, places: &[u32], out: &mut Decoded<T>, convert: impl Fn(i64) -> T) {
        let (value_at, nulls) = (self.values.reader(), self.nulls.as_ref().map(|it| validity_at(it, places)));
        out.extend(places.iter().map(move |&place| convert(value_at(place as usize))), nulls);
    }
}

fn validity_at<Index: Copy + Into<u32>>(nulls: &NullBuffer, indexes: &[Index]) -> BooleanBuffer {
    BooleanBuffer::collect_bool(indexes.len(), |at| nulls.is_valid(indexes[at].into() as usize))
}

fn read_block(file: &Contents, stream: &Numbers, first: u32) -> Result<(Vec<i64>, Option<NullBuffer>)> {
    let (rows, mut values) =
        (first..stream.len().min(first + BLOCK_ROWS as u32), Decoded::with_capacity(BLOCK_ROWS));
    stream.read(file, &Selection::range(rows), &mut values, |value| value)?;
    Ok(values.finish())
}
