//! Finds most rows' groups with one look into an array, which holds the id of each [cell](super::axes).
//!
//! The grid is only a cache in front of the [`Keys`]: a row whose cell is empty is looked up there, and a grid that no longer fits
//! the keys is thrown away.

use arrow::array::{ArrayRef, UInt32Array};
use ballpark_error::Result;
use ballpark_storage::{gather, test_each};

use super::{ABSENT, Axes, Keys};
use crate::frame::take_all;

/// A grid may have the first number of cells at once, and up to the second as rows come that can pay for clearing them.
const FREE_CELLS: usize = 128 << 10;
const MOST_CELLS: usize = 8 << 20;
const CELLS_A_ROW: usize = 16;

/// Gives an id to each of so many rows of keys.
type Find<'a> = &'a mut dyn FnMut(&[ArrayRef], usize) -> Result<Vec<u32>>;

pub struct Grid {
    axes: Axes,
    cells: Vec<u32>,
}

impl Grid {
    /// For each key, about how many values it has.
    pub fn new(expected: Vec<u64>) -> Self {
        Self { axes: Axes::new(expected), cells: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.cells)
    }

    /// Each row's id in `known`, which gains the keys that are new.
    pub fn intern(&mut self, known: &mut Keys, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        if keys.is_empty() && known.len() == 1 {
            return Ok(vec![0; rows]);
        }
        self.look_up(keys, rows, &mut |keys, rows| Ok(known.intern(keys, rows)?.0))
    }

    /// What `find` gives each row, which must depend only on its keys. It is asked about few rows whose keys it has seen.
    pub fn look_up(&mut self, keys: &[ArrayRef], rows: usize, find: Find) -> Result<Vec<u32>> {
        self.axes.rows += rows;
        let mut places = self.axes.places(keys)?;
        if places.is_none() {
            let affordable = (CELLS_A_ROW * self.axes.rows).clamp(FREE_CELLS, MOST_CELLS);
            let cells = self.axes.lay_out(keys, affordable)?.unwrap_or(0);
            ballpark_memory::afford(size_of::<u32>() * cells)?;
            (self.cells, places) = (vec![ABSENT; cells], self.axes.places(keys)?);
        }
        let Some(places) = places else { return find(keys, rows) };
        let mut ids = places.clone();
        gather(&self.cells, &mut ids);
        let missed = UInt32Array::from(Vec::from_iter(test_each(&ids, |id| id == ABSENT).set_indices_u32()));
        if !missed.is_empty() {
            for (&row, id) in missed.values().iter().zip(find(&take_all(keys, &missed)?, missed.len())?) {
                (ids[row as usize], self.cells[places[row as usize] as usize]) = (id, id);
            }
        }
        Ok(ids)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{DictionaryArray, Int32Array, Int64Array, StringViewArray};
    use arrow::compute::cast;
    use arrow::datatypes::DataType;
    use proptest::collection::vec;
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_gives_the_ids_that_the_dictionary_alone_would(
            frames in vec((0..8, -40..40_i32, vec((weighted(0.9, 0..9_i32), weighted(0.9, 0..4_u32), weighted(0.9, 0..5_i64)), 1..60)), 1..30),
            start in prop_oneof![Just(0), Just(i32::MAX - 20), Just(i32::MIN)],
            expected in vec(0..100_u64, 3),
            width in 1..=3_usize,
        ) {
            let texts = [["a", "b", "c", "d"], ["d", "e", "d", "a"]].map(|it| Arc::new(StringViewArray::from(it.to_vec())) as ArrayRef);
            let types = [DataType::Int32, DataType::Utf8View, DataType::Int64][..width].to_vec();
            let (mut grid, mut behind, mut alone) = (Grid::new(expected), Keys::new(types.clone()), Keys::new(types));
            for (form, shift, rows) in frames {
                let codes = UInt32Array::from_iter(rows.iter().map(|row| row.1));
                let coded: ArrayRef = Arc::new(DictionaryArray::new(codes, texts[usize::from(form == 0)].clone()));
                let keys: [ArrayRef; 3] = [
                    Arc::new(Int32Array::from_iter(rows.iter().map(|row| Some(start.wrapping_add(row.0? + shift))))),
                    if form == 1 { cast(&coded, &DataType::Utf8View)? } else { coded },
                    Arc::new(Int64Array::from_iter(rows.iter().map(|row| Some(row.2? << 40)))),
                ];
                let keys = &keys[..width];
                prop_assert_eq!(grid.intern(&mut behind, keys, rows.len())?, alone.intern(keys, rows.len())?.0);
            }
        }
    }
}
