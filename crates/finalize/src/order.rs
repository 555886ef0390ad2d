//! Sorting that can be stopped. A query may have tens of millions of groups, and one sort of them all would
//! outlast a cancel by many seconds.

use std::cmp::Ordering;

use ballpark_error::Result;
use itertools::Itertools;

use super::{GROUPS_IN_A_STEP, Stop};

/// The first `most` of `items`, in order.
pub fn first<T: Copy>(
    mut items: Vec<T>,
    most: usize,
    order: impl Fn(&T, &T) -> Ordering,
    stop: Stop,
) -> Result<Vec<T>> {
    let mut runs = Vec::new();
    for mut run in items.chunks_mut(GROUPS_IN_A_STEP) {
        stop()?;
        if most < run.len() {
            run = run.select_nth_unstable_by(most, &order).0;
        }
        run.sort_unstable_by(&order);
        runs.push(&*run);
    }
    let mut merged = runs.into_iter().kmerge_by(|a, b| order(a, b).is_lt()).take(most).peekable();
    let mut sorted = Vec::new();
    while merged.peek().is_some() {
        stop()?;
        sorted.extend(merged.by_ref().take(GROUPS_IN_A_STEP));
    }
    Ok(sorted)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn few_comparisons_lie_between_two_chances_to_stop() {
        let count = 40 * GROUPS_IN_A_STEP;
        let items: Vec<usize> = (0..count).map(|at| at * 7919 % count).collect();
        let (since, longest) = (Cell::new(0), Cell::new(0));
        let order = |a: &usize, b: &usize| {
            since.set(since.get() + 1);
            a.cmp(b)
        };
        let stop = || {
            longest.set(longest.get().max(since.take()));
            Ok(())
        };
        for most in [0, 7, count - 1, usize::MAX] {
            assert!(first(items.clone(), most, order, &stop).unwrap().into_iter().eq(0..most.min(count)));
        }
        assert!(longest.get().max(since.get()) < 30 * GROUPS_IN_A_STEP);
    }
}
