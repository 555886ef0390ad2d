//! Reading and testing a column that is derived in some of the rows' segments.
//!
//! The rows are cut into stretches that have one source. Each derived stretch goes to its column in one call, and each
//! stored one is read as usual.

use std::borrow::Cow;
use std::convert::identity;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Int64Type};
use ballpark_error::Result;

use super::Rows;
use super::piece::{Piece, Stream};
use crate::{DerivedColumn, Segment, mapped, vectorized};

/// Some of the rows, and what derives their column if it is not stored.
type Stretch<'a> = (Cow<'a, Rows>, Option<&'a dyn DerivedColumn>);

impl Rows {
    /// The segment of each stretch of the rows, with the length of that stretch.
    pub fn segments(&self) -> impl Iterator<Item = (&Arc<Segment>, usize)> {
        self.pieces.iter().map(|piece| (&piece.segment, piece.rows.len()))
    }

    /// `convert` of each stored integer of an integer, date, timestamp, short decimal or boolean column, and its NULLs.
    pub fn integers<T>(
        &self,
        column: usize,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<(Vec<T>, Option<NullBuffer>)> {
        if !self.has_derived(column) {
            return Ok(self.read_numbers(|segment| Stream::of_column(segment, column), convert)?.finish());
        }
        let integers = self.integers_of_any_source(column)?;
        let integers = integers.as_primitive::<Int64Type>();
        Ok((mapped(integers.values(), convert), integers.nulls().cloned()))
    }

    fn integers_of_any_source(&self, column: usize) -> Result<ArrayRef> {
        let read = |(rows, derived): Stretch| -> Result<ArrayRef> {
            let stored =
                || rows.integers(column, identity).map(|(all, nulls)| Int64Array::new(all.into(), nulls));
            Ok(Arc::new(derived.map_or_else(stored, |derived| derived.integers(&rows))?))
        };
        joined(self.stretches(column).map(read))
    }

    /// A derived text as codes into `texts`, if those are the [texts](DerivedColumn::texts) of all its rows.
    pub fn derived_codes(&self, column: usize, texts: &ArrayRef) -> Result<Option<UInt32Array>> {
        let Some((rows, Some(derived))) = self.stretches(column).next() else { return Ok(None) };
        let has_codes = rows.len == self.len && derived.texts().is_some_and(|own| Arc::ptr_eq(own, texts));
        has_codes.then(|| derived.codes(self)).transpose()
    }

    pub(super) fn has_derived(&self, column: usize) -> bool {
        self.pieces.iter().any(|piece| piece.segment.derived(column).is_some())
    }

    pub(super) fn read_derived(&self, column: usize, data_type: &DataType) -> Result<ArrayRef> {
        let read = |(rows, derived): Stretch| match derived {
            Some(derived) => derived.read(&rows, data_type),
            None => rows.read(column, data_type),
        };
        joined(self.stretches(column).map(read))
    }

    /// The rows that `of_derived` says pass where the column is derived, and those that `of_stored` keeps elsewhere.
    pub(super) fn filter_derived(
        &self,
        column: usize,
        of_derived: impl Fn(&Rows, &dyn DerivedColumn) -> Result<BooleanBuffer>,
        of_stored: &dyn Fn(&Rows) -> Result<Rows>,
    ) -> Result<Rows> {
        let mut kept = Rows::new();
        for (rows, derived) in self.stretches(column) {
            let passing = match derived {
                Some(derived) => match of_derived(&rows, derived)? {
                    all if all.count_set_bits() == rows.len => Rows::clone(&rows),
                    some => rows.filter(&some),
                },
                None => of_stored(&rows)?,
            };
            if rows.len == self.len {
                return Ok(passing);
            }
            passing.pieces.into_iter().for_each(|piece| kept.push_piece(piece));
        }
        Ok(kept)
    }

    fn stretches(&self, column: usize) -> impl Iterator<Item = Stretch<'_>> {
        let address = move |piece: &Piece| {
            piece.segment.derived(column).map(|derived| std::ptr::from_ref(derived).cast::<()>())
        };
        self.pieces.chunk_by(move |a, b| address(a) == address(b)).map(move |pieces| {
            let rows = match pieces.len() == self.pieces.len() {
                true => Cow::Borrowed(self),
                false => Cow::Owned(Rows {
                    pieces: pieces.to_vec(),
                    len: pieces.iter().map(|piece| piece.rows.len()).sum(),
                    ..Rows::new()
                }),
            };
            (rows, pieces[0].segment.derived(column))
        })
    }
}

fn joined(parts: impl Iterator<Item = Result<ArrayRef>>) -> Result<ArrayRef> {
    let mut parts: Vec<_> = parts.collect::<Result<_>>()?;
    match parts.len() {
        1 => Ok(parts.remove(0)),
        _ => Ok(concat(&Vec::from_iter(parts.iter().map(Arc::as_ref)))?),
    }
}

pub(crate) fn test_each(
    values: &Int64Array,
    test: impl Fn(i64) -> bool + Copy,
    null_passes: bool,
) -> BooleanBuffer {
    let integers = &values.values()[..];
    let passes = vectorized(
        #[inline(always)]
        move || BooleanBuffer::collect_bool(integers.len(), move |row| test(integers[row])),
    );
    match values.nulls() {
        None => passes,
        Some(nulls) if null_passes => &passes | &!nulls.inner(),
        Some(nulls) => &passes & nulls.inner(),
    }
}
