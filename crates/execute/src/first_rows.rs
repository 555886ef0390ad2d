//! The first row of each of a fold's keys, in some order: a shipment's last event, or its least time.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::{LexicographicalComparator, SortColumn, SortOptions};
use ballpark_error::Result;
use ballpark_plan::{Direction, First};
use ballpark_sql::Scalar;
use itertools::Itertools;

use crate::frame::{Frame, concatenate, take_all};

/// Rows wait until they are so many more than twice the keys, so a hot key takes little memory.
const SPARE_ROWS: usize = 64 << 10;

pub struct FirstRows<'a> {
    first: &'a First<Scalar>,
    /// The rows that may yet prove to be first, with all that is read of them.
    runs: Vec<Vec<ArrayRef>>,
    /// The key of each. Keys are numbered as they are met.
    keys: Vec<u32>,
}

impl<'a> FirstRows<'a> {
    pub fn new(first: &'a First<Scalar>) -> Self {
        Self { first, runs: Vec::new(), keys: Vec::new() }
    }

    /// Its rows have these `keys`, of which so many have been `met` in all.
    pub fn add(&mut self, frame: &Frame, keys: &[u32], met: usize) -> Result<()> {
        self.runs.push(self.first.reads().map(|value| frame.key(value)).try_collect()?);
        self.keys.extend(keys);
        if self.keys.len() > 2 * met + SPARE_ROWS {
            self.runs = vec![self.take_firsts()?];
            self.keys.extend(0..met as u32);
        }
        Ok(())
    }

    /// Its values for each key in turn.
    pub fn drain(&mut self) -> Result<Vec<ArrayRef>> {
        let mut columns = self.take_firsts()?;
        columns.truncate(self.first.values.len());
        Ok(columns)
    }

    /// Of rows that tie, the earlier one stays.
    fn take_firsts(&mut self) -> Result<Vec<ArrayRef>> {
        let types = self.first.reads().map(|value| value.data_type().clone()).collect_vec();
        let columns = concatenate(&std::mem::take(&mut self.runs), &types)?;
        let order = columns[self.first.values.len()..].iter().zip(&self.first.order);
        let order = order.map(|(values, &(_, Direction { descending, nulls_first }))| SortColumn {
            values: values.clone(),
            options: Some(SortOptions { descending, nulls_first }),
        });
        let order = LexicographicalComparator::try_new(&order.collect_vec())?;
        let mut firsts = vec![u32::MAX; self.keys.iter().max().map_or(0, |&last| last as usize + 1)];
        for (row, key) in self.keys.drain(..).enumerate() {
            let first = &mut firsts[key as usize];
            if *first == u32::MAX || order.compare(row, *first as usize).is_lt() {
                *first = row as u32;
            }
        }
        take_all(&columns, &UInt32Array::from(firsts))
    }
}
