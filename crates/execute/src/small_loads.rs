//! A driver's small loads, as one more stratum beside its partitions.
//!
//! A small load has rows in every partition. If each partition's reader took its part, all of them would fetch the
//! load, and all would seek its partners at all the others. So where a plan does not need the rows of a key together,
//! the small loads are sampled by themselves, as a table of one partition would be, and only one task has them.

use std::borrow::Cow;

use ballpark_plan::{Units, WorkerPlan};

use crate::Segments;
use crate::lineage::needs_whole_keys;

/// Their number among the strata of a table of so many partitions.
pub fn stratum(partitions: u32) -> u32 {
    partitions
}

/// Whether a plan's totals are right, and its groups no less certain, if a key's rows in small loads are read apart from
/// its others.
pub fn can_be_apart(worker_plan: &WorkerPlan) -> bool {
    let step = &worker_plan.rows;
    let Units { are_groups, span_loads, .. } = worker_plan.sizings[step.driver()].units;
    step.aligned_inputs().len() == 1
        && worker_plan.shuffled().is_none()
        && !(are_groups || span_loads || needs_whole_keys(step))
}

/// What one of a task's `strata` may read of the task's segments.
pub(crate) fn segments_of<'a>(
    number: u32,
    (strata, partitions): (&[u32], u32),
    (driver, segments): (usize, &'a Segments),
) -> Cow<'a, Segments> {
    let mut segments = Cow::Borrowed(segments);
    if strata.contains(&stratum(partitions)) {
        let is_theirs = number == stratum(partitions);
        segments.to_mut()[driver].retain(|segment| segment.info().partition.is_none() == is_theirs);
    }
    segments
}
