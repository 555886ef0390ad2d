//! Whether a range of positions is a fair sample of a partition, as it is where a hash has spread the rows.
//!
//! A `LIMIT` takes rows in the order in which they are stored. So a `DELETE` of such rows leaves a hole, a copy of them fills
//! only a part of its partition, and an `UPDATE` of them does the same to a column. The segments know.

use ballpark_error::Result;
use ballpark_plan::{Filter, Right, Step};
use ballpark_storage::{PartitionId, Segment};

use super::sizes::Sizer;
use crate::Segments;

/// Whether the driver of a tree, or a table that is aligned with it, has clustered rows or reads a clustered column.
/// `is_ranged` says of an input's segment whether it would be read by ranges at all.
pub fn reads_clustered(
    sizer: Sizer,
    step: &Step,
    (segments, partition): (&Segments, PartitionId),
    is_ranged: &dyn Fn(usize, &Segment) -> bool,
) -> Result<bool> {
    let of = |step| reads_clustered(sizer, step, (segments, partition), is_ranged);
    let (input, filters, columns) = match step {
        Step::Scan { input, filters, columns } => (*input, filters, columns),
        Step::Filter { input, .. } | Step::Fold { input, .. } => return of(input),
        Step::Join(join) => match &join.right {
            Right::Aligned { rows, .. } => return Ok(of(&join.left)? || of(rows)?),
            Right::Lookup(_) => return of(&join.left),
        },
    };
    let types = &sizer.program.recipe().inputs[input].types;
    for segment in segments[input].iter().filter(|it| it.info().overlaps(partition) && is_ranged(input, it)) {
        (sizer.stop)()?;
        if segment.are_keys_clustered()? {
            return Ok(true);
        }
        for column in columns_read(segment, filters, columns) {
            if segment.is_clustered(column, &types[column])? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// By a scan with these filters and columns.
pub fn columns_read(segment: &Segment, filters: &[Filter], columns: &[usize]) -> Vec<usize> {
    let tested = filters.iter().flat_map(|filter| match filter {
        &Filter::Between { column, low, high } if segment.info().lies_between(column, low, high) => &[],
        Filter::Between { column, .. } => std::slice::from_ref(column),
        Filter::Predicate(predicate) => predicate.columns(),
    });
    columns.iter().chain(tested).copied().collect()
}
