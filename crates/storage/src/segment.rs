//! An immutable file of rows sorted by position.
#![allow(unused_variables)]
use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::Result;
use bytes::Bytes;

use crate::{Position, SegmentInfo};

pub struct Segment;

impl Segment {
    pub fn open(path: impl AsRef<std::path::Path>) -> Result<Self> {
        todo!()
    }
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        todo!()
    }
    pub(crate) fn map(file: &File) -> Result<Self> {
        todo!()
    }
    pub fn info(&self) -> &SegmentInfo {
        todo!()
    }
    pub fn bytes(&self) -> &Bytes {
        todo!()
    }
    /// Checks every byte of the file.
    pub fn verify(&self) -> Result<()> {
        todo!()
    }
    pub fn rows_at(&self, positions: RangeInclusive<Position>) -> Result<Range<u32>> {
        todo!()
    }
    pub fn position_of(&self, row: u32) -> Result<Position> {
        todo!()
    }
    pub fn hot_keys(&self) -> &[Position] {
        todo!()
    }
    pub fn long_keys(&self) -> &[Position] {
        todo!()
    }
    pub fn extreme_rows(&self, column: usize) -> &[u32] {
        todo!()
    }
    /// Every row, in the table's own types.
    pub fn batches(
        self: &Arc<Self>,
        schema: &SchemaRef,
    ) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        std::iter::from_fn(|| todo!())
    }
}
