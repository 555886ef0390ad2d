//! Some rows of some segments of one table.
#![allow(unused_variables)]
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, SchemaRef};
use ballpark_error::Result;

use crate::Segment;

#[derive(Clone, Default)]
pub struct Rows {}

pub struct KeyRuns {
    /// The index of each run's first row.
    pub starts: Vec<u32>,
    /// Those first rows. Reading from them gives one value for each run.
    pub firsts: Rows,
}

impl Rows {
    pub fn new() -> Self {
        Self {}
    }
    pub fn push(&mut self, segment: &Arc<Segment>, rows: Range<u32>) {
        todo!()
    }
    pub fn len(&self) -> usize {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn read(&self, column: usize, data_type: &DataType) -> Result<ArrayRef> {
        todo!()
    }
    /// These columns of `table`, in the table's own types.
    pub fn batch(&self, table: &SchemaRef, columns: &[usize]) -> Result<RecordBatch> {
        todo!()
    }
    pub fn filter(&self, keep: &BooleanBuffer) -> Rows {
        todo!()
    }
    pub fn between(&self, column: usize, low: i64, high: i64) -> Result<Rows> {
        todo!()
    }
    pub fn positions(&self) -> Result<Vec<u32>> {
        todo!()
    }
    pub fn key_starts(&self) -> Result<Vec<u32>> {
        todo!()
    }
    pub fn read_per_key(&self, column: usize, data_type: &DataType) -> Result<ArrayRef> {
        todo!()
    }
    pub fn key_runs(&self, columns: &[usize]) -> Result<KeyRuns> {
        todo!()
    }
}
