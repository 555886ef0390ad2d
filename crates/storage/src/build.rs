//! Rows to segments.
#![allow(unused_variables)]
use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_error::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Segment, SegmentInfo};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub shard_key: Option<usize>,
    pub time_column: Option<usize>,
    /// The partition that all the rows belong to, or `None` for a small load of any positions.
    pub partition: Option<u32>,
    pub partitions: u32,
}

pub fn build_segments(
    batches: &[RecordBatch],
    layout: Layout,
    earlier: &[Arc<Segment>],
) -> Result<Vec<(SegmentInfo, Bytes)>> {
    todo!()
}
