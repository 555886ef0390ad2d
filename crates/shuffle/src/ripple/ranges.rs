//! What is settled before a shuffled join's first round: how many ranges its keys are cut into, which keys are too
//! hot for one, and who may own them.

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Routing, Survey};
use ballpark_plan::Side::Left;
use ballpark_plan::{Reach, Step};
use ballpark_sql::Scalar;

use super::query::Query;
use crate::protocol::{Duty, ShuffleTask};

/// A large left side wants a range for every so many rows, up to so many for each owner.
const LEFT_ROWS_PER_RANGE: u64 = 8 << 20;
const LEFT_RANGES_PER_OWNER: u64 = 3;
/// Every range is pulled from every sender. Beyond this many pulls, they cost more than small ranges save.
const CHEAP_PULLS: u64 = 768;
const USUAL_OWNERS: usize = 32;
/// There are twice as many, again and again, while each would keep more right rows than this. Their blocks are then about a
/// quarter of what a worker of 8 GiB keeps for all its shuffles.
const RIGHT_ROWS_PER_OWNER: u64 = 8 << 20;
/// A survey reads about this many rows of each side.
const SURVEYED_ROWS: u64 = 256 << 10;

/// `right_rows` are those that are likely to pass their filters. Every owner gets as many ranges as every other.
pub fn how_many(left_rows: u64, right_rows: u64, senders: usize, workers: usize) -> u32 {
    let wanted = USUAL_OWNERS.max(right_rows.div_ceil(RIGHT_ROWS_PER_OWNER).next_power_of_two() as usize);
    let (owners, cheap) = (workers.clamp(1, wanted) as u64, CHEAP_PULLS / senders as u64);
    let for_left = (left_rows / LEFT_ROWS_PER_RANGE).min(LEFT_RANGES_PER_OWNER * owners);
    Routing::ranges_for(right_rows, cheap).max(for_left.min(cheap)).next_multiple_of(owners) as u32
}

/// Whether a key could be hot, given each side's steps and join keys. None can if both sides are folded, and one of
/// them by the join keys alone: it then has a row for each slice at most, and the other a row for each of its groups too.
pub fn may_flood(sides: [(&Step, &Vec<Scalar>); 2]) -> bool {
    let spare_keys = sides.map(|(step, joined_on)| match step {
        Step::Fold { keys, reach: Reach::Hashed, .. } => Some(keys.len().saturating_sub(joined_on.len())),
        _ => None,
    });
    !matches!(spare_keys, [Some(0), Some(_)] | [Some(_), Some(0)])
}

/// Looks for hot keys in a small sample of each side, of finer slices than the join's.
pub async fn survey(query: &mut impl Query, rows: [u64; 2]) -> Result<[Survey; 2]> {
    let pairs = rows.map(|rows| (rows / SURVEYED_ROWS).clamp(16, 1 << 15).next_power_of_two() as u32);
    let samplings = pairs.map(|pairs| Sampling { grain: 2 * pairs, run: 1, ..query.sampling() });
    let task = ShuffleTask { duty: Duty::Survey(samplings), ended: Vec::new() };
    let cost = query.row_cost() / f64::from(pairs[Left]);
    Ok(query.run_everywhere(task, cost).await?.surveys)
}

#[cfg(test)]
mod tests {
    #[test]
    fn owners_grow_with_the_right_side_as_far_as_there_are_workers() {
        let ranges =
            |right_rows: u64, workers| super::how_many(13 * right_rows, right_rows, workers, workers);
        assert_eq!([100_000_000, 500_000_000, 1_000_000_000].map(|rows| ranges(rows, 400)), [32, 64, 128]);
        assert_eq!(ranges(1_000_000_000, 100), 100);
    }
}
