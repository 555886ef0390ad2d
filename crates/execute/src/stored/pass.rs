//! The values of new side files: for many segments by one exchange with the partner's holders, or from a file that has them
//! in another order.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_finalize::Stop;
use ballpark_storage::{Rows, Segment};

use super::edge::StoredEdge;

/// For each segment in turn, each of the edge's taken columns for every row of its file. The keys of all of them are
/// sought together, so one that several have is sought once.
pub fn sought_together<'a>(
    edge: &StoredEdge,
    segments: &'a [Arc<Segment>],
    stop: Stop,
) -> Result<impl Iterator<Item = Vec<ArrayRef>> + use<'a>> {
    let mut rows = Rows::new();
    for segment in segments {
        rows.push(&segment.unmasked(), 0..segment.info().stored_rows as u32);
    }
    let keys = edge.read_keys(&rows)?;
    stop()?;
    let (columns, mut end) = (edge.find(&keys)?, 0);
    Ok(segments.iter().map(move |segment| {
        let (start, length) = (end, segment.info().stored_rows as usize);
        end += length;
        columns.iter().map(|column| column.slice(start, length)).collect()
    }))
}

/// Those of a side file, in the order that it is read in.
pub fn all_values(file: &Arc<Segment>, data_type: &DataType) -> Result<ArrayRef> {
    let mut rows = Rows::new();
    rows.push(file, 0..file.info().stored_rows as u32);
    rows.read(0, data_type)
}
