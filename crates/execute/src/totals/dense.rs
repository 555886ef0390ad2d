//! Sums that are indexed by their rows' [cells](Axes), for a task that needs nothing but sums.
//!
//! No row looks its group up, and no key is hashed or kept. Keys are made at the end, of the cells that rows have reached. A key may
//! come out more than once, as when the axes were outgrown, and whoever merges the task's reply adds those up.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{Measure, WorkerPlan};

use super::measures::sums_of;
use crate::dictionary::Axes;
use crate::numbers::Numbers;
use crate::sums::Sums;

/// It may have the first number of sums at once, and up to the second as rows come that can pay for clearing and searching them.
const FREE_SUMS: usize = 64 << 10;
const MOST_SUMS: usize = 2 << 20;
const SUMS_A_ROW: usize = 48;

pub struct DenseSums {
    axes: Axes,
    pub types: Vec<DataType>,
    /// By cell. The first counts rows.
    by_cell: Sums,
    /// The groups that have been taken out of their cells: their keys, in some batches, and their sums.
    pub keys: Vec<Vec<ArrayRef>>,
    pub sums: Sums,
}

impl DenseSums {
    /// Unless a worker plan has other measures, or keys whose equal values may be written differently, as the zeros of a float are.
    pub fn of(worker_plan: &WorkerPlan) -> Option<Self> {
        let types = Vec::from_iter(worker_plan.groups.iter().map(|key| key.data_type().clone()));
        let suits = !types.is_empty()
            && !types.iter().any(DataType::is_floating)
            && worker_plan.measures.iter().all(|it| matches!(it, Measure::Sum(_)))
            && matches!(&worker_plan.measures[0], Measure::Sum(rows) if rows.is_one());
        suits.then(|| Self::new(Axes::new(worker_plan.key_values.clone()), types, || sums_of(worker_plan)))
    }

    fn new(axes: Axes, types: Vec<DataType>, sums: impl Fn() -> Sums) -> Self {
        Self { axes, types, by_cell: sums(), keys: Vec::new(), sums: sums() }
    }

    /// Says whether it has taken the rows.
    pub fn add(&mut self, keys: &[ArrayRef], measures: &[Numbers]) -> Result<bool> {
        self.axes.rows += keys[0].len();
        let mut cells = self.axes.places(keys)?;
        if cells.is_none() {
            self.empty_cells()?;
            let affordable = (SUMS_A_ROW * self.axes.rows).clamp(FREE_SUMS, MOST_SUMS) / measures.len();
            let count = self.axes.lay_out(keys, affordable)?.unwrap_or(0);
            ballpark_memory::afford(size_of::<i64>() * measures.len() * count)?;
            self.by_cell.resize(count);
            cells = self.axes.places(keys)?;
        }
        cells.map_or(Ok(false), |cells| self.by_cell.add(measures, &cells).map(|()| true))
    }

    /// Moves the groups from their cells to [`Self::keys`] and [`Self::sums`].
    pub fn empty_cells(&mut self) -> Result<()> {
        let reached = self.by_cell.counted_groups();
        if !reached.is_empty() {
            self.keys.push(self.axes.keys_of(&reached, &self.types)?);
            self.sums.append(&self.by_cell, &reached)?;
        }
        self.by_cell.resize(0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{BooleanArray, DictionaryArray, Int32Array, Int64Array, StringViewArray, UInt32Array};
    use arrow::compute::cast;
    use ballpark_plan::Polynomial;
    use proptest::collection::vec;
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;
    use crate::dictionary::Keys;
    use crate::frame::concatenate;

    proptest! {
        #[test]
        fn each_key_gets_the_sums_of_its_rows(
            frames in vec((0..8, -40..40_i32, vec((weighted(0.9, 0..9_i32), weighted(0.9, 0..4_u32), 0..5_i64), 1..60)), 1..30),
            start in prop_oneof![Just(0), Just(i32::MAX - 20), Just(i32::MIN)],
            expected in vec(0..100_u64, 4),
            width in 1..=4_usize,
        ) {
            let texts = [[Some("a"), Some("b"), None, Some("d")], ["d", "e", "d", "a"].map(Some)];
            let texts = texts.map(|it| Arc::new(StringViewArray::from(it.to_vec())) as ArrayRef);
            let types = [DataType::Int32, DataType::Utf8View, DataType::Boolean, DataType::Int64][..width].to_vec();
            let sums = || Sums::new(&vec![Polynomial { terms: Vec::new() }; 2]);
            let (mut dense, mut known) = (DenseSums::new(Axes::new(expected), types.clone(), sums), Keys::new(types.clone()));
            let mut add = |to: &mut Sums, keys: &[ArrayRef], measures: &[Numbers]| {
                let (ids, _) = known.intern(keys, keys[0].len())?;
                to.resize(known.len());
                to.add(measures, &ids)
            };
            let (mut plain, mut merged) = (sums(), sums());
            for (form, shift, rows) in frames {
                let codes = UInt32Array::from_iter(rows.iter().map(|row| row.1));
                let coded: ArrayRef = Arc::new(DictionaryArray::new(codes, texts[usize::from(form == 0)].clone()));
                let keys: [ArrayRef; 4] = [
                    Arc::new(Int32Array::from_iter(rows.iter().map(|row| Some(start.wrapping_add(row.0? + shift))))),
                    if form == 1 { cast(&coded, &DataType::Utf8View)? } else { coded },
                    Arc::new(BooleanArray::from_iter(rows.iter().map(|row| (row.2 > 0).then_some(row.2 > 2)))),
                    Arc::new(Int64Array::from_iter(rows.iter().map(|row| (row.2 != 3).then_some(row.2 << 40)))),
                ];
                let measures = [vec![1; rows.len()], rows.iter().map(|row| row.2 - 2).collect()].map(|it| Numbers::Narrow(it.into()));
                if dense.add(&keys[..width], &measures)? {
                    add(&mut plain, &keys[..width], &measures)?;
                }
            }
            dense.empty_cells()?;
            add(&mut merged, &concatenate(&dense.keys, &types)?, &dense.sums.drain())?;
            for (plain, merged) in plain.drain().iter().zip(merged.drain()) {
                prop_assert_eq!(plain.wide(), merged.wide());
            }
        }
    }
}
