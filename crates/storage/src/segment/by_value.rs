//! A [dealt](super::dealt) segment's rows once more, ordered by the values of one column.
//!
//! The sort is stable, so each value has one *stretch* of rows, in which they keep their dealt order. Any range of dealt
//! *places* therefore has a range of each stretch, and a sample finds a value's rows with no search. They are the very
//! rows that a search would find, so no answer depends on which segments have this order.
//!
//! ```text
//! place   0 1 2 3 4 5 6        row     0 1 2 | 3 4 | 5 6
//! value   7 9 7 8 9 7 8        value   7 7 7 | 8 8 | 9 9
//!                              place   0 2 5 | 3 6 | 1 4
//! ```
//!
//! Each column is a side file in that order. One more is the [`ValueIndex`], whose one stream has, end to end: the place
//! of each row, the first row of each stretch, the values, every 256th place, every 256th value, and the number of values.

use std::convert::identity;
use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use bytes::Bytes;
use foldhash::HashMap;
use itertools::{Itertools, chain};
use xxhash_rust::xxh3::xxh3_64;

use super::dealt::{Gathered, Reordering};
use crate::build::write_side_file;
use crate::{ColumnSource, ColumnStats, PAGE_VALUES, Rows, Segment, SegmentId, convert};

const PAGE: u32 = PAGE_VALUES as u32;

/// A dealt segment's rows, in the order of one column's values.
pub struct ByValue {
    pub column: usize,
    pub index: Arc<ValueIndex>,
    /// It has the same columns, and no mask: the dealt segment's own says which places are deleted.
    pub rows: Arc<Segment>,
}

/// Where each value's rows are, and which dealt place each row has. NULLs come last, in no stretch.
pub struct ValueIndex {
    file: Arc<Segment>,
    rows: u32,
    values: u32,
    first_places: Vec<u32>,
    first_values: Vec<i64>,
}

impl Rows {
    /// The number that a [`ValueIndex`] knows each value by: a stored integer, or the hash of a text.
    pub fn value_keys(&self, column: usize, is_text: bool) -> Result<(Vec<i64>, Option<NullBuffer>)> {
        if !is_text {
            return self.integers(column, identity);
        }
        let texts = self.read(column, &DataType::Utf8View)?;
        Ok((texts.as_string_view().bytes_iter().map(text_key).collect(), texts.nulls().cloned()))
    }
}

/// Two texts that share one are merely read together.
pub fn text_key(text: &[u8]) -> i64 {
    xxh3_64(text) as i64
}

impl ValueIndex {
    /// A column with fewer values gains little by one, since each has many rows of every page.
    pub const LEAST_VALUES: u64 = 32;

    /// The file of an index of the column that a dealt side file has.
    pub fn build(id: SegmentId, dealt: &Arc<Segment>, is_text: bool) -> Result<Bytes> {
        let (keys, nulls) = all_rows(dealt).value_keys(0, is_text)?;
        // Values are numbered as they are met, from 1. Zero stands for NULL.
        let (mut numbers, mut lengths) = (HashMap::<i64, u32>::default(), vec![0_u32]);
        let number = |(place, key): (usize, &i64)| {
            let number = match nulls.as_ref().is_none_or(|nulls| nulls.is_valid(place)) {
                true => *numbers.entry(*key).or_insert(lengths.len() as u32),
                false => 0,
            };
            lengths.resize(lengths.len().max(number as usize + 1), 0);
            lengths[number as usize] += 1;
            number
        };
        let numbered = Vec::from_iter(keys.iter().enumerate().map(number));
        let (values, ascending): (Vec<i64>, Vec<u32>) = numbers.into_iter().sorted_unstable().unzip();
        let (mut next, mut starts, mut end) = (lengths, Vec::new(), 0);
        for number in ascending.into_iter().chain([0]) {
            starts.push(i64::from(end));
            end += std::mem::replace(&mut next[number as usize], end);
        }
        let mut places = vec![0; keys.len()];
        for (place, number) in (0..).zip(numbered) {
            places[next[number as usize] as usize] = place;
            next[number as usize] += 1;
        }
        let [first_places, first_values] = [&places, &values].map(|all| all.iter().step_by(PAGE_VALUES));
        let stream = chain!(&places, &starts, &values, first_places, first_values).copied();
        let stream = Int64Array::from(Vec::from_iter(stream.chain([values.len() as i64])));
        write_side_file(id, &(Arc::new(stream) as ArrayRef), &[], |_| ColumnStats::default())
    }

    /// Of a segment with so many rows.
    pub fn open(file: Arc<Segment>, rows: u32) -> Result<Self> {
        let last = file.runs().rows().saturating_sub(1);
        let values = read(&file, once(last..last + 1), |count| count as u32)?[0];
        let first_places = rows + 2 * values + 1;
        let first_values = first_places + rows.div_ceil(PAGE);
        if first_values + values.div_ceil(PAGE) != last {
            return Err(Error::bug(format!("index {} is not of {rows} rows", file.file_id())));
        }
        let first_places = read(&file, once(first_places..first_values), |place| place as u32)?;
        let first_values = read(&file, once(first_values..last), identity)?;
        Ok(Self { file, rows, values, first_places, first_values })
    }

    /// A side file with the values of a dealt one, which its table has as this type, in the order of the index.
    pub fn reorder(&self, id: SegmentId, dealt: &Arc<Segment>, data_type: &DataType) -> Result<Bytes> {
        let places = UInt32Array::from(self.places(once(0..self.rows))?);
        let values = convert(&take(&all_rows(dealt).read(0, data_type)?, &places, None)?, data_type)?;
        write_side_file(id, &values, &[], |_| dealt.stats(0).clone())
    }

    /// The stretch of each of these ascending values. It is empty if no row has the value.
    pub fn stretches(&self, values: &[i64]) -> Result<Vec<Range<u32>>> {
        let page_of = |value: &i64| self.first_values.partition_point(|first| first <= value).checked_sub(1);
        let mut stretches = Vec::with_capacity(values.len());
        for (page, sought) in &values.iter().chunk_by(|value| page_of(value)) {
            let Some(first) = page.map(|page| page as u32 * PAGE) else {
                stretches.extend(sought.map(|_| 0..0));
                continue;
            };
            let (len, starts) = (PAGE.min(self.values - first), self.rows + first);
            let values = starts + self.values + 1;
            let both = read(&self.file, [starts..starts + len + 1, values..values + len], identity)?;
            let (starts, values) = both.split_at(len as usize + 1);
            let stretch = |at: usize| starts[at] as u32..starts[at + 1] as u32;
            stretches.extend(sought.map(|value| values.binary_search(value).map_or(0..0, stretch)));
        }
        Ok(stretches)
    }

    /// The rows that a stretch has in each page, with a range that holds all their places. It reads nothing.
    pub fn pages(&self, &Range { start, end }: &Range<u32>) -> impl Iterator<Item = [Range<u32>; 2]> {
        let pages = if start < end { start / PAGE..end.div_ceil(PAGE) } else { 0..0 };
        pages.map(move |page| {
            let (first, next, at) = (page * PAGE, (page + 1) * PAGE, page as usize);
            let least = if first >= start { self.first_places[at] } else { 0 };
            let beyond = if next < end { self.first_places[at + 1] } else { self.rows };
            [first.max(start)..next.min(end), least..beyond]
        })
    }

    /// The dealt place of each row of some ascending ranges.
    pub fn places(&self, rows: impl IntoIterator<Item = Range<u32>>) -> Result<Vec<u32>> {
        read(&self.file, rows, |place| place as u32)
    }

    /// The same for some rows of [`ByValue::rows`].
    pub(super) fn places_of(&self, rows: &Rows) -> Result<Vec<u32>> {
        Ok(rows.beside(|_| &self.file).integers(0, |place| place as u32)?.0)
    }
}

impl Segment {
    pub fn by_value(&self) -> Option<&ByValue> {
        self.by_value.as_deref()
    }

    /// The same dealt segment, knowing its order by one column. The `files` are what the index has
    /// [reordered](ValueIndex::reorder), that column among them, and some columns are `derived` from those. Any other
    /// is gathered from the dealt order, which is slow.
    pub fn with_by_value(
        self: &Arc<Self>,
        (column, index): (usize, Arc<ValueIndex>),
        files: &[(usize, Arc<Self>)],
        derived: &[(usize, ColumnSource)],
    ) -> Result<Self> {
        let (from, file_of) = (self.unmasked(), |at| files.iter().find(|it| it.0 == at).map(|it| &it.1));
        let source = |column: usize| match file_of(column) {
            Some(file) => ColumnSource::Side(file.clone(), 0),
            None if let Some((_, source)) = derived.iter().find(|it| it.0 == column) => source.clone(),
            None => Gathered::source(&from, Reordering::ByValue(index.clone()), column),
        };
        // The file of the ordered column lends the rows its id, which no other order has.
        let ordered = file_of(column).ok_or_else(|| Error::bug("an order lacks its own column"))?;
        let rows = Self { columns: (0..self.width()).map(source).collect(), ..Self::clone(ordered) }.into();
        Ok(Self { by_value: Some(Arc::new(ByValue { column, index, rows })), ..Self::clone(self) })
    }
}

fn all_rows(file: &Arc<Segment>) -> Rows {
    let mut all = Rows::new();
    all.push(file, 0..file.runs().rows());
    all
}

fn read<T>(
    file: &Arc<Segment>,
    ranges: impl IntoIterator<Item = Range<u32>>,
    convert: impl Fn(i64) -> T + Copy,
) -> Result<Vec<T>> {
    let mut rows = Rows::new();
    ranges.into_iter().for_each(|range| rows.push(file, range));
    Ok(rows.integers(0, convert)?.0)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::build_side_file;

    fn open(file: Result<Bytes>) -> Arc<Segment> {
        Segment::from_bytes(file.unwrap()).unwrap().into()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]
        #[test]
        fn each_value_has_a_stretch_of_just_its_rows_in_their_dealt_order(
            drawn in proptest::collection::vec(proptest::option::weighted(0.9, -400..400_i64), 1..3000),
            divisor in 1..300_i64,
        ) {
            let column: Int64Array = drawn.iter().map(|value| value.map(|it| it / divisor * 3)).collect();
            let dealt = open(build_side_file(SegmentId::random(), &(Arc::new(column.clone()) as ArrayRef)));
            let index = open(ValueIndex::build(SegmentId::random(), &dealt, false));
            let index = ValueIndex::open(index, column.len() as u32).unwrap();
            let ordered = open(index.reorder(SegmentId::random(), &dealt, &DataType::Int64));
            let sought = Vec::from_iter(-1300..1300);
            for (&value, stretch) in sought.iter().zip(index.stretches(&sought).unwrap()) {
                let expected = column.iter().positions(|it| it == Some(value)).map(|place| place as u32);
                let mut found = Vec::new();
                for [rows, bounds] in index.pages(&stretch) {
                    let places = index.places([rows]).unwrap();
                    prop_assert!(places.iter().all(|place| bounds.contains(place)));
                    found.extend(places);
                }
                prop_assert!(expected.eq(found));
                prop_assert!(read(&ordered, [stretch], identity).unwrap().iter().all(|it| *it == value));
            }
        }
    }
}
