//! The perfect hash join, for a right side whose one key is an integer that counts upward and never repeats.
//!
//! Most joins are of that kind. A probe of a large [`Index`](crate::join::Index) waits for memory once to find the row,
//! and once more for each column. Here a key less the least is the place of its row, and the row is one packed
//! [record](records). So a probe waits once, and a row takes a quarter of the memory.
//!
//! A record's first field says whether any row has that key. Each column then has two: whether it is NULL, and its
//! value. The first of those takes no bits in a column that has no NULLs.

mod records;

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, Int64Array, UInt32Array, make_array};
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_finalize::Stop;
use serde::{Deserialize, Serialize};

use self::records::{Layout, Span};
pub use self::records::{Plane, Words};
use crate::dictionary::{Keys, is_integer, key_integers};
use crate::frame::{FRAME_ROWS, pick};
use crate::join::Matches;

/// The keys must fill one in so many of the places that they span, unless those are few anyway.
const SPARSEST: u64 = 8;
const FEW_PLACES: u64 = 64 << 10;
/// A column that is no number gets a code for each value if it has no more than this. If not, its code is its row.
const MOST_CODES: usize = 4096;

const IS_TAKEN: usize = 0;

pub struct PerfectTable {
    least: i64,
    places: usize,
    planes: Vec<Plane>,
    format: Format,
    /// For each column that is coded, what its codes stand for.
    values: Vec<Option<ArrayRef>>,
}

/// How to read records.
#[derive(Clone, Serialize, Deserialize)]
pub struct Format {
    layout: Layout,
    /// Of each column, or of its codes.
    types: Vec<DataType>,
}

impl PerfectTable {
    /// `None` if the keys do not suit.
    pub fn of(keys: &[ArrayRef], columns: &[ArrayRef], stop: Stop) -> Result<Option<Self>> {
        let Some(key) = keys.first().filter(|key| keys.len() == 1 && is_integer(key.data_type())) else {
            return Ok(None);
        };
        let (rows, keys) = (key.len(), key_integers(key)?);
        let (least, greatest) = span(&keys, key.nulls());
        let (last, keyed) = (greatest.abs_diff(least), (rows - key.null_count()) as u64);
        if keyed == 0 || last < keyed - 1 || last >= FEW_PLACES.max(SPARSEST * keyed) {
            return Ok(None);
        }
        let (columns, values): (Vec<_>, _) =
            columns.iter().map(|it| coded(it, stop)).collect::<Result<_>>()?;
        let integers = columns.iter().map(bits).collect::<Vec<_>>();
        let spans = columns.iter().zip(&integers).flat_map(|(column, integers)| {
            [(i64::from(column.null_count() == 0), 1), span(integers, column.nulls())]
        });
        let (layout, places) = (Layout::of([(0, 1)].into_iter().chain(spans)), last as usize + 1);

        ballpark_memory::afford(places * size_of::<u64>() * layout.blank(0).len())?;
        let mut words = layout.blank(places);
        for first in (0..rows).step_by(FRAME_ROWS) {
            stop()?;
            let some = first..rows.min(first + FRAME_ROWS);
            let mut records = layout.blank(some.len());
            layout.set(IS_TAKEN, &mut records, std::iter::repeat(1));
            for (at, (column, integers)) in columns.iter().zip(&integers).enumerate() {
                let [is_valid, value] = fields_of(at);
                layout.set(is_valid, &mut records, some.clone().map(|row| column.is_valid(row).into()));
                layout.set(value, &mut records, integers[some.clone()].iter().copied());
            }
            for (words, records) in words.iter_mut().zip(records) {
                let each = some.clone().zip(records).filter(|&(row, _)| key.is_valid(row));
                each.for_each(|(row, record)| words[keys[row].abs_diff(least) as usize] = record);
            }
        }
        let is_unique = layout.get(IS_TAKEN, &words).sum::<i64>() as u64 == keyed;
        let types = columns.iter().map(|column| column.data_type().clone()).collect();
        Ok(is_unique.then(|| Self {
            least,
            places,
            planes: layout.pack(&words),
            format: Format { layout, types },
            values,
        }))
    }

    pub fn bytes(&self) -> usize {
        let values = self.values.iter().flatten().map(|values| values.get_array_memory_size());
        self.planes.iter().map(Plane::bytes).chain(values).sum()
    }

    pub fn find(&self, keys: &ArrayRef) -> Result<Matches> {
        let Matches { found, columns } = self.format.open(self.records(keys)?)?;
        let decoded = columns.into_iter().zip(&self.values).map(|(column, values)| match values {
            Some(values) => Ok(take(values, &column, None)?),
            None => Ok(column),
        });
        Ok(Matches { found, columns: decoded.collect::<Result<_>>()? })
    }

    /// Absent if a column is coded, since its records would mean nothing elsewhere.
    pub fn format(&self) -> Option<&Format> {
        self.values.iter().all(Option::is_none).then_some(&self.format)
    }

    /// A record for each key, as it travels. The format is ours, or has been widened from it.
    pub fn export(&self, keys: &ArrayRef, Format { layout, .. }: &Format) -> Result<Vec<Plane>> {
        Ok(layout.pack(&self.format.layout.convert(&self.records(keys)?, layout)))
    }

    pub fn keys(&self) -> ArrayRef {
        let words = vec![(0..self.places).map(self.planes[0].reader()).collect()];
        let places =
            (0..).zip(self.format.layout.get(IS_TAKEN, &words)).filter(|&(_, is_taken)| is_taken == 1);
        Arc::new(Int64Array::from_iter_values(places.map(|(place, _)| self.least + place)))
    }

    /// Blank where a key has no row.
    fn records(&self, keys: &ArrayRef) -> Result<Words> {
        let (integers, nulls) = (key_integers(keys)?, keys.nulls().map(|nulls| !nulls.inner()));
        let words = |plane: &Plane| {
            let (read, least) = (plane.reader(), self.least);
            let mut words: Vec<_> =
                integers.iter().map(|key| read(key.wrapping_sub(least) as usize)).collect();
            nulls.iter().flat_map(|nulls| nulls.set_indices()).for_each(|row| words[row] = 0);
            words
        };
        Ok(self.planes.iter().map(words).collect())
    }
}

impl Format {
    /// One that can hold the records of both, if they are of the same types.
    pub fn widened(&self, other: &Self) -> Option<Self> {
        (self.types == other.types)
            .then(|| Self { layout: self.layout.widened(&other.layout), types: self.types.clone() })
    }

    /// Records of keys that have no row.
    pub fn blank(&self, records: usize) -> Words {
        self.layout.blank(records)
    }

    pub fn open(&self, mut words: Words) -> Result<Matches> {
        let Self { layout, types } = self;
        // Written without a branch, since whether a row matches is hard to predict.
        let (mut found, mut count) = (vec![0; words[0].len()], 0);
        for (row, is_taken) in (0..).zip(layout.get(IS_TAKEN, &words)) {
            found[count] = row;
            count += is_taken as usize;
        }
        if count < found.len() {
            found.truncate(count);
            words = words.iter().map(|words| pick(words, &found)).collect();
        }
        let column = |(at, of): (usize, &DataType)| {
            let [is_valid, value] = fields_of(at);
            let nulls = (!layout.is_constant(is_valid, 1))
                .then(|| layout.get(is_valid, &words).map(|is_valid| is_valid == 1).collect());
            let values = layout.get(value, &words);
            let values = match of.primitive_width() {
                Some(1) => Buffer::from_vec(values.map(|value| value as i8).collect()),
                Some(2) => Buffer::from_vec(values.map(|value| value as i16).collect()),
                Some(4) => Buffer::from_vec(values.map(|value| value as i32).collect()),
                _ => Buffer::from_vec(values.collect()),
            };
            Ok(make_array(ArrayData::builder(of.clone()).len(count).add_buffer(values).nulls(nulls).build()?))
        };
        Ok(Matches { columns: types.iter().enumerate().map(column).collect::<Result<_>>()?, found })
    }
}

fn fields_of(column: usize) -> [usize; 2] {
    [1 + 2 * column, 2 + 2 * column]
}

/// A column whose values fit in a word, with what they stand for if they are codes.
fn coded(column: &ArrayRef, stop: Stop) -> Result<(ArrayRef, Option<ArrayRef>)> {
    if column.data_type().primitive_width().is_some_and(|width| width <= size_of::<i64>()) {
        return Ok((column.clone(), None));
    }
    let (mut values, mut codes) = (Keys::new(vec![column.data_type().clone()]), Vec::new());
    for first in (0..column.len()).step_by(FRAME_ROWS) {
        stop()?;
        let rows = FRAME_ROWS.min(column.len() - first);
        codes.extend(values.intern(&[column.slice(first, rows)], rows)?.0);
        if values.len() > MOST_CODES {
            return Ok((
                Arc::new(UInt32Array::from_iter_values(0..column.len() as u32)),
                Some(column.clone()),
            ));
        }
    }
    Ok((Arc::new(UInt32Array::from(codes)), values.columns()?.pop()))
}

/// The bits of each value, whatever they mean.
fn bits(column: &ArrayRef) -> ScalarBuffer<i64> {
    let (data, rows) = (column.to_data(), column.len());
    match column.data_type().primitive_width() {
        Some(1) => data.buffer::<i8>(0)[..rows].iter().map(|&value| i64::from(value)).collect(),
        Some(2) => data.buffer::<i16>(0)[..rows].iter().map(|&value| i64::from(value)).collect(),
        Some(4) => data.buffer::<i32>(0)[..rows].iter().map(|&value| i64::from(value)).collect(),
        _ => ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), rows),
    }
}

fn span(values: &[i64], nulls: Option<&NullBuffer>) -> Span {
    let (widen, none) =
        (|(low, high): Span, value: i64| (low.min(value), high.max(value)), (i64::MAX, i64::MIN));
    let (low, high) = match nulls {
        Some(nulls) => nulls.valid_indices().map(|row| values[row]).fold(none, widen),
        None => values.iter().copied().fold(none, widen),
    };
    if low <= high { (low, high) } else { (0, 0) }
}

#[cfg(test)]
mod tests {
    use arrow::array::{BooleanArray, Float64Array, Int8Array, Int32Array, StringViewArray};
    use itertools::Itertools;
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;
    use crate::frame::take_all;

    fn table(keys: &[Option<i64>], columns: &[ArrayRef]) -> Option<PerfectTable> {
        PerfectTable::of(&[Arc::new(Int64Array::from(keys.to_vec()))], columns, &|| Ok(())).unwrap()
    }

    proptest! {
        #[test]
        fn keys_find_their_rows_here_and_from_afar(
            rows in proptest::collection::btree_map(0..300_i64, (weighted(0.9, any::<i64>()), any::<u8>()), 1..200),
            sought in proptest::collection::vec(weighted(0.9, prop_oneof![9 => -9..320_i64, 1 => any::<i64>()]), 0..300),
            least in prop_oneof![Just(i64::MIN), Just(i64::MAX - 300), -400..400_i64],
            dropped_bits in 0..64,
        ) {
            let rows = rows.into_iter().sorted_by_key(|(_, (_, order))| *order).collect_vec();
            let keys = rows.iter().map(|(key, _)| Some(least + key)).chain([None, None]).collect_vec();
            let values = || rows.iter().map(|(_, (value, _))| value.map(|it| it >> dropped_bits)).chain([Some(0); 2]);
            let columns: [ArrayRef; 6] = [
                Arc::new(values().collect::<Int64Array>()),
                Arc::new(values().map(|it| it.map(|it| it as i8)).collect::<Int8Array>()),
                Arc::new(values().map(|it| Some(it.unwrap_or(7) as i32)).collect::<Int32Array>()),
                Arc::new(values().map(|it| it.map(|it| -(it as f64))).collect::<Float64Array>()),
                Arc::new(values().map(|it| it.map(|it| it.to_string())).collect::<StringViewArray>()),
                Arc::new(values().map(|it| it.map(|it| it > 0)).collect::<BooleanArray>()),
            ];
            let sought = sought.iter().map(|key| key.map(|key| least.wrapping_add(key))).collect_vec();
            let row_of = |key: &Option<i64>| keys.iter().position(|it| it.is_some() && it == key);
            let found = sought.iter().positions(|key| row_of(key).is_some()).map(|at| at as u32).collect_vec();
            let wanted = take_all(&columns, &sought.iter().filter_map(row_of).map(|row| row as u32).collect())?;
            let sought: ArrayRef = Arc::new(Int64Array::from(sought));

            let here = table(&keys, &columns).unwrap().find(&sought)?;
            prop_assert_eq!((&here.found, &here.columns), (&found, &wanted));

            let numbers = table(&keys, &columns[..4]).unwrap();
            let other = table(&[Some(0)], &columns[..4].iter().map(|it| it.slice(keys.len() - 1, 1)).collect_vec());
            let format = other.unwrap().format().unwrap().widened(numbers.format().unwrap()).unwrap();
            let planes = numbers.export(&sought, &format)?;
            let afar = format.open(planes.iter().map(|it| (0..sought.len()).map(it.reader()).collect()).collect())?;
            prop_assert_eq!((&afar.found, &afar.columns[..]), (&found, &wanted[..4]));
        }
    }

    #[test]
    fn keys_that_repeat_or_lie_far_apart_do_not_suit() {
        assert!(table(&[Some(1), Some(9), Some(5)], &[]).is_some());
        assert!(table(&[Some(1), Some(9), Some(1)], &[]).is_none());
        assert!(table(&[Some(i64::MIN), Some(i64::MAX)], &[]).is_none());
    }
}
