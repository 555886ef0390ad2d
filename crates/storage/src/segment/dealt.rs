//! A segment whose rows are read in a random order, as if their table had no shard key.
//!
//! The rows of a key lie together and are alike, so a stretch of them is a poor sample. A *dealt* segment has the same
//! rows in an order that follows from the file's id, at evenly spaced positions. Each of its columns is read from a side
//! file that has the values in that order, or else is gathered from the segment's own file. Both give the same rows, so
//! no sample depends on which side files a worker has.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, Int64Type};
use ballpark_error::{Error, Result};
use bytes::Bytes;
use itertools::Itertools;

use super::permutation::Permutation;
use crate::build::{pins_of_outliers, write_side_file};
use crate::rows::test_each;
use crate::{
    ColumnSource, ColumnStats, DerivedColumn, Outlier, Rows, Segment, SegmentId, SegmentInfo, ValueIndex,
};

/// Nothing that is cached under a segment's id may be found for the same rows in another order.
const ID_MARK: u128 = 0xDEA1 << 96;
/// With more than one row in so many to gather, it is quicker to decode the whole column than to sort them.
const SPARSE: usize = 48;

pub(super) struct Dealt {
    /// It has no mask.
    pub stored: Arc<Segment>,
    pub info: SegmentInfo,
    order: Permutation,
}

/// A column that has no side file in some order of a segment's rows.
pub(super) struct Gathered {
    /// It has no mask.
    from: Arc<Segment>,
    order: Reordering,
    column: usize,
}

/// Which row of the segment that is gathered from comes at each place.
pub(super) enum Reordering {
    Dealt(Permutation),
    ByValue(Arc<ValueIndex>),
}

impl Segment {
    /// The same rows, dealt. Each of the `files` is a column's number, and what [`Self::deal_columns`] made of it.
    pub fn dealt(self: &Arc<Self>, files: &[(usize, Arc<Self>)]) -> Result<Self> {
        let (order, masks) = (self.dealing_order(), &self.file.dealt_masks);
        let info = SegmentInfo { id: (self.info().id.as_u128() ^ ID_MARK).into(), ..self.info().clone() };
        let dealt = Arc::new(Dealt { stored: self.unmasked(), info, order });
        let source = |column: usize| match files.iter().find(|(of, _)| *of == column) {
            Some((_, file)) => ColumnSource::Side(file.clone(), 0),
            None => Gathered::source(&dealt.stored, Reordering::Dealt(order), column),
        };
        Ok(Self {
            file: self.file.evenly_spaced().clone(),
            columns: (0..self.width()).map(source).collect(),
            mask: self.mask().map(|mask| masks.by_places(mask, &order, self.info())).transpose()?,
            mapped: None,
            dealt: Some(dealt),
            by_value: None,
        })
    }

    /// A side file that has the stored order of this segment's rows, read as if it had their dealt one.
    pub fn gathered_from(&self, file: &Arc<Self>) -> Self {
        let column = Gathered::source(file, Reordering::Dealt(self.dealing_order()), 0);
        Self { columns: [column].into(), ..Self::clone(file) }
    }

    /// That of a side file, or of what [`Self::gathered_from`] has made of one.
    pub fn only_column(self: &Arc<Self>) -> ColumnSource {
        match &self.columns[0] {
            gathered @ ColumnSource::Derived(_) => gathered.clone(),
            ColumnSource::Own(_) | ColumnSource::Side(..) => ColumnSource::Side(self.clone(), 0),
        }
    }

    /// The id that the side file of a dealt column has.
    pub fn dealt_column_id(&self, column: usize) -> SegmentId {
        (self.column_version(column) ^ ID_MARK).into()
    }

    /// A side file for each of these columns, which have these types in their table.
    pub fn deal_columns(
        self: &Arc<Self>,
        columns: &[(usize, DataType)],
    ) -> Result<impl Iterator<Item = Result<Bytes>>> {
        let (order, end, mut all) = (self.dealing_order(), self.runs().rows(), Rows::new());
        all.push(&self.unmasked(), 0..end);
        let rows = UInt32Array::from(order.rows_at(&Vec::from_iter(0..end)));
        let bulks = (0..self.width()).filter_map(|column| Some((column, self.stats(column).bulk?)));
        let outliers: Vec<_> =
            bulks.map(|(at, bulk)| self.outliers(at).map(|it| (bulk, it))).try_collect()?;
        let pins = pins_of_outliers(&outliers, end).map(|row| order.place_of(row)).sorted().collect_vec();
        Ok(columns.iter().map(move |(column, of)| {
            let values = take(&all.read(*column, of)?, &rows, None)?;
            write_side_file(self.dealt_column_id(*column), &values, &pins, |_| self.stats(*column).clone())
        }))
    }

    /// If it is dealt: its table's own columns, in the order in which they are stored, with no mask.
    pub fn undealt(&self) -> Option<&Arc<Self>> {
        self.dealt.as_ref().map(|dealt| &dealt.stored)
    }

    /// The same, if a pass over these columns is cheaper there, because some would be gathered here.
    pub fn undealt_for(&self, columns: &[usize]) -> Option<&Arc<Self>> {
        let is_gathered = columns.iter().any(|&column| self.derived(column).is_some());
        self.undealt().filter(|stored| is_gathered && columns.iter().all(|&column| column < stored.width()))
    }

    /// Puts rows that were found in the order in which they are stored, such as outliers, into this segment's own order.
    pub fn in_own_order<T>(&self, mut found: Vec<(u32, T)>) -> Vec<(u32, T)> {
        if let Some(dealt) = &self.dealt {
            found.iter_mut().for_each(|(row, _)| *row = dealt.order.place_of(*row));
            found.sort_unstable_by_key(|&(place, _)| place);
        }
        found
    }

    fn dealing_order(&self) -> Permutation {
        Permutation::new(self.runs().rows(), self.file_id().as_u128() as u64)
    }
}

impl Gathered {
    pub fn source(from: &Arc<Segment>, order: Reordering, column: usize) -> ColumnSource {
        ColumnSource::Derived(Arc::new(Self { from: from.clone(), order, column }))
    }

    /// `read` is given stored rows, in ascending order.
    fn gather(&self, places: &Rows, read: impl Fn(&Rows) -> Result<ArrayRef>) -> Result<ArrayRef> {
        let (stored, end, mut rows) = (&self.from, self.from.runs().rows(), Rows::new());
        let mut wanted: Vec<u32> = match &self.order {
            Reordering::Dealt(order) => order.rows_at(&places.row_numbers()),
            Reordering::ByValue(index) => index.places_of(places)?,
        };
        // Texts can be long, so those that are not wanted are never decoded.
        if wanted.len() * SPARSE > end as usize && self.stats().longest_text == 0 {
            rows.push(stored, 0..end);
        } else {
            let mut sorted = (0..).zip(&wanted).map(|(at, &row)| u64::from(row) << 32 | at).collect_vec();
            sorted.sort_unstable();
            let mut ranges = Vec::with_capacity(sorted.len());
            for alike in sorted.chunk_by(|a, b| a >> 32 == b >> 32) {
                let row = (alike[0] >> 32) as u32;
                alike.iter().for_each(|&entry| wanted[entry as u32 as usize] = ranges.len() as u32);
                ranges.push((row..row + 1, 0));
            }
            rows.push_labelled(stored, &ranges);
        }
        Ok(take(&read(&rows)?, &UInt32Array::from(wanted), None)?)
    }
}

impl DerivedColumn for Gathered {
    fn stats(&self) -> &ColumnStats {
        self.from.stats(self.column)
    }

    fn version(&self) -> u128 {
        self.from.dealt_column_id(self.column).as_u128()
    }

    fn read(&self, rows: &Rows, data_type: &DataType) -> Result<ArrayRef> {
        self.gather(rows, |stored| stored.read(self.column, data_type))
    }

    fn outliers(&self, segment: &Segment) -> Result<Vec<Outlier>> {
        match self.order {
            Reordering::Dealt(_) => Ok(segment.in_own_order(self.from.outliers(self.column)?)),
            Reordering::ByValue(_) => Err(Error::bug("outliers are listed only in the dealt order")),
        }
    }

    fn between(&self, rows: &Rows, low: i64, high: i64) -> Result<BooleanBuffer> {
        Ok(match self.stats().lies_between(low, high) {
            true => BooleanBuffer::new_set(rows.len()),
            false => test_each(&self.integers(rows)?, move |value| (low..=high).contains(&value), false),
        })
    }

    fn integers(&self, rows: &Rows) -> Result<Int64Array> {
        let read = |stored: &Rows| -> Result<ArrayRef> {
            let (values, nulls) = stored.integers(self.column, |value| value)?;
            Ok(Arc::new(Int64Array::new(values.into(), nulls)))
        };
        Ok(self.gather(rows, read)?.as_primitive::<Int64Type>().clone())
    }
}
