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
use ballpark_error::Result;
use bytes::Bytes;
use itertools::Itertools;

use super::permutation::Permutation;
use crate::build::{pins_of_outliers, write_side_file};
use crate::rows::test_each;
use crate::{
    ColumnSource, ColumnStats, DerivedColumn, Outlier, Rows, Segment, SegmentId, SegmentInfo, convert,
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

/// A column that has no side file.
struct Gathered {
    dealt: Arc<Dealt>,
    column: usize,
}

impl Segment {
    /// The same rows, dealt. Each of the `files` is a column's number, and what [`Self::deal_columns`] made of it.
    pub fn dealt(self: &Arc<Self>, files: &[(usize, Arc<Self>)]) -> Result<Self> {
        let (order, masks) = (self.dealing_order(), &self.file.dealt_masks);
        let info = SegmentInfo { id: (self.info().id.as_u128() ^ ID_MARK).into(), ..self.info().clone() };
        let dealt = Arc::new(Dealt { stored: self.unmasked(), info, order });
        let source = |column: usize| match files.iter().find(|(of, _)| *of == column) {
            Some((_, file)) => ColumnSource::Side(file.clone(), 0),
            None => ColumnSource::Derived(Arc::new(Gathered { dealt: dealt.clone(), column })),
        };
        Ok(Self {
            file: self.file.evenly_spaced().clone(),
            columns: (0..self.width()).map(source).collect(),
            mask: self.mask().map(|mask| masks.by_places(mask, &order, self.info())).transpose()?,
            mapped: None,
            dealt: Some(dealt),
        })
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
        let rows = UInt32Array::from_iter_values((0..end).map(|place| order.row_at(place)));
        let bulks = (0..self.width()).filter_map(|column| Some((column, self.stats(column).bulk?)));
        let outliers: Vec<_> =
            bulks.map(|(at, bulk)| self.outliers(at).map(|it| (bulk, it))).try_collect()?;
        let pins = pins_of_outliers(&outliers, end).map(|row| order.place_of(row)).sorted().collect_vec();
        Ok(columns.iter().map(move |(column, of)| {
            let values = convert(&take(&all.read(*column, of)?, &rows, None)?, of)?;
            write_side_file(self.dealt_column_id(*column), &values, &pins, |_| self.stats(*column).clone())
        }))
    }

    /// If it is dealt: its table's own columns, in the order in which they are stored, with no mask.
    pub fn undealt(&self) -> Option<&Arc<Self>> {
        self.dealt.as_ref().map(|dealt| &dealt.stored)
    }

    /// Puts outliers that were found in the order in which the rows are stored into this segment's own order.
    pub fn in_own_order(&self, mut outliers: Vec<Outlier>) -> Vec<Outlier> {
        if let Some(dealt) = &self.dealt {
            outliers.iter_mut().for_each(|(row, _)| *row = dealt.order.place_of(*row));
            outliers.sort_unstable_by_key(|&(place, _)| place);
        }
        outliers
    }

    fn dealing_order(&self) -> Permutation {
        Permutation::new(self.runs().rows(), self.file_id().as_u128() as u64)
    }
}

impl Gathered {
    /// `read` is given stored rows, in ascending order.
    fn gather(&self, places: &Rows, read: impl Fn(&Rows) -> Result<ArrayRef>) -> Result<ArrayRef> {
        let (Dealt { stored, order, .. }, mut rows) = (&*self.dealt, Rows::new());
        let (mut wanted, end) = (places.row_numbers(), stored.runs().rows());
        wanted.iter_mut().for_each(|place| *place = order.row_at(*place));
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
        self.dealt.stored.stats(self.column)
    }

    fn version(&self) -> u128 {
        self.dealt.stored.dealt_column_id(self.column).as_u128()
    }

    fn read(&self, rows: &Rows, data_type: &DataType) -> Result<ArrayRef> {
        self.gather(rows, |stored| stored.read(self.column, data_type))
    }

    fn outliers(&self, segment: &Segment) -> Result<Vec<Outlier>> {
        Ok(segment.in_own_order(self.dealt.stored.outliers(self.column)?))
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
