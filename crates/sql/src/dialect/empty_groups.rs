//! DataFusion's accumulators count on each group to get a row in the batch that first tells of it. Given a batch with no NULL and no
//! filter, they take every group for one that has a value, and the MIN of an empty one is then the largest number of its type.

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use datafusion::common::Result;
use datafusion::logical_expr::GroupsAccumulator;

/// Adds rows to some of `all` groups. Any that never gets a value stays NULL.
pub fn add_to_some_groups(
    accumulator: &mut dyn GroupsAccumulator,
    values: &[ArrayRef],
    groups: &[usize],
    all: usize,
) -> Result<()> {
    let every_row = BooleanArray::from(BooleanBuffer::new_set(groups.len()));
    accumulator.update_batch(values, groups, Some(&every_row), all)
}
