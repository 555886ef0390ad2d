//! Perfect hashing of a shuffled join's keys, where they are integers or dates in short ranges.
//!
//! A key's *cell* is its place in an array that has an axis for each of its columns. With 20,000 lanes and 300 days, lane 7
//! on the third day is cell 2 · 20,000 + 6. Equal cells mean equal keys, so senders sum rows by their cells, and owners
//! index them in an array. Keys that lie close stay close there, and the busy ones mostly in the processor's cache.

use std::hint::select_unpredictable;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Date32Type, Int32Type};
use ballpark_error::Result;
use ballpark_plan::{KeyRange, Side};
use ballpark_storage::{test_each, vectorized};
use itertools::Itertools;

use crate::dictionary::{key_integers, nulls_of};
use crate::disagreement;
use crate::sample::mix;

/// Of a key that can have no partner: it has a NULL, or lies outside the right side's ranges.
pub(super) const NO_CELL: u32 = u32::MAX;

/// The ranges of the right side's keys.
#[derive(Clone, Copy)]
pub(super) struct Cells<'a>(pub &'a [KeyRange]);

impl Cells<'_> {
    pub fn count(self) -> usize {
        self.0.iter().map(|range| range.values as usize).product()
    }

    /// The cell of each of so many rows of a side's keys.
    pub fn of(self, side: Side, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let mut cells = vec![0; rows];
        // A segment has a band of time, so with dates as the outer axes its cells lie together.
        for (key, &range) in keys.iter().zip(self.0).sorted_by_key(|it| *it.0.data_type() != DataType::Date32)
        {
            match key.data_type() {
                DataType::Int32 => add_axis(&mut cells, key.as_primitive::<Int32Type>().values(), range),
                DataType::Date32 => add_axis(&mut cells, key.as_primitive::<Date32Type>().values(), range),
                _ => add_axis(&mut cells, &key_integers(key)?, range),
            }
        }
        let mut null_count = 0;
        if let Some(nulls) = nulls_of(keys) {
            (!nulls.inner()).set_indices().for_each(|row| cells[row] = NO_CELL);
            null_count = nulls.null_count();
        }
        if side == Side::Right && test_each(&cells, |cell| cell == NO_CELL).count_set_bits() > null_count {
            return Err(disagreement("a join key lies outside the range that its table states".into()));
        }
        Ok(cells)
    }
}

fn add_axis<T: Copy + Into<i64>>(cells: &mut [u32], keys: &[T], KeyRange { least, values }: KeyRange) {
    vectorized(
        #[inline(always)]
        move || {
            for (cell, &key) in cells.iter_mut().zip(keys) {
                let place = key.into().wrapping_sub(least) as u64;
                let is_inside = (place < values.into()) & (*cell != NO_CELL);
                let next = cell.wrapping_mul(values).wrapping_add(place as u32);
                *cell = select_unpredictable(is_inside, next, NO_CELL);
            }
        },
    );
}

/// What stands for a key's hash: its cell, and then a fingerprint.
#[inline]
pub(super) fn hash_of(cell: u32) -> Option<u64> {
    (cell != NO_CELL).then_some(u64::from(cell) << 32 | mix(cell.into()) >> 32)
}

/// Deals cells to so many ranges. Each run of that many gives one to every range, so a range's cells have *places* with no
/// gaps. Each run begins at a range of its own, lest keys that are busy at even steps all go to one.
#[derive(Clone, Copy)]
pub(super) struct Deal {
    ranges: u32,
    reciprocal: u64,
}

impl Deal {
    pub fn new(ranges: u32) -> Self {
        Self { ranges, reciprocal: u64::MAX / u64::from(ranges) }
    }

    /// The cell over the number of ranges. A division would take several times as long.
    #[inline]
    pub fn place(self, cell: u32) -> u32 {
        ((u128::from(self.reciprocal) * (u128::from(cell) + 1)) >> 64) as u32
    }

    /// Of a [`hash_of`] a cell.
    #[inline]
    pub fn range(self, hash: u64) -> u32 {
        let cell = (hash >> 32) as u32;
        let place = self.place(cell);
        let first = (((mix(place.into()) >> 32) * u64::from(self.ranges)) >> 32) as u32;
        let range = first + (cell - place * self.ranges);
        select_unpredictable(range < self.ranges, range, range.wrapping_sub(self.ranges))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Date32Array, Int64Array};
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_worked_example_and_keys_with_no_cell() {
        let ranges = [KeyRange { least: 1, values: 20_000 }, KeyRange { least: -2, values: 300 }];
        let keys: [ArrayRef; 2] = [
            Arc::new(Int64Array::from(vec![Some(7), None, Some(0), Some(20_001), Some(i64::MIN), Some(1)])),
            Arc::new(Date32Array::from(vec![0, 0, 0, 0, 0, 298])),
        ];
        let cells = |side, rows| Cells(&ranges).of(side, &keys.each_ref().map(|it| it.slice(0, rows)), rows);
        assert_eq!(cells(Side::Left, 6).unwrap(), [40_006, NO_CELL, NO_CELL, NO_CELL, NO_CELL, NO_CELL]);
        assert_eq!(cells(Side::Right, 2).unwrap(), [40_006, NO_CELL]);
        assert!(cells(Side::Right, 3).is_err(), "a right row would be lost");
    }

    #[test]
    fn keys_at_even_steps_are_spread() {
        let loads = (0..3200).map(|day| Deal::new(32).range(hash_of(day * 6400).unwrap())).counts();
        assert!(loads.len() == 32 && loads.values().all(|&load| load < 150), "{loads:?}");
    }

    proptest! {
        #[test]
        fn cells_of_one_place_go_to_different_ranges(ranges in 1..1100_u32, cell in prop_oneof![0..3000_u32, 0..1_u32 << 31]) {
            let (deal, place) = (Deal::new(ranges), cell / ranges);
            let run = place * ranges..(place + 1) * ranges;
            prop_assert!(run.clone().all(|cell| deal.place(cell) == place));
            prop_assert!(run.map(|cell| deal.range(hash_of(cell).unwrap())).sorted().eq(0..ranges));
        }
    }
}
