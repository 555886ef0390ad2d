//! Telling a table's ordinary progress from a jump of its newest day, as one stray row or a wrong clock makes it.
//!
//! A retention follows the days on which its table has rows, one after another, and stops before a gap that is unusual
//! for that table. With rows on days 1 to 30, a load of days 31 to 60 takes it to 60. One row of day 60 leaves it at 30.

use ballpark_catalog::Reckoning;
use itertools::Itertools;

/// No shorter gap is unusual, unless it is longer than the retention itself.
const WEEK: i64 = 7;
/// How many of the gaps that have been passed show the table's pace.
const GAPS_RECALLED: usize = 32;

/// The longest gap that needs no precedent.
pub(super) fn free_gap(days_kept: i64) -> i64 {
    days_kept.clamp(1, WEEK)
}

/// Where a table's first reckoning begins. The last fifth of its `days` may be strays.
pub(super) fn first_day(days: &[i64]) -> Option<i64> {
    days.iter().nth_back(days.len() / 5).copied()
}

/// Moves the reckoning as far as it may go among `days`, which are those with rows, in order and up to today.
pub(super) fn follow(from: &Reckoning, days: &[i64], days_kept: i64) -> Reckoning {
    let start = days.partition_point(|day| *day <= from.day).saturating_sub(1);
    let Some(&first) = days.get(start) else { return from.clone() };
    // Deleting the rows before a jump, as to load them again, does not confirm it.
    if from.jumped_to.is_some() && first - from.day > free_gap(days_kept) {
        return Reckoning { jumped_to: days.last().copied(), ..from.clone() };
    }
    let expired = from.earlier.iter().filter(|day| **day < days[0]);
    let gaps = expired.chain(&days[..=start]).rev().tuple_windows().map(|(later, earlier)| later - earlier);
    let gaps = gaps.take(GAPS_RECALLED).sorted().collect_vec();
    // The longest may itself have been a jump.
    let usual = gaps.get(gaps.len().saturating_sub(2)).copied().unwrap_or(0);
    let mut reached = from.moved_to(first);
    for &day in &days[start + 1..] {
        if day - reached.day > free_gap(days_kept).max(2 * usual) {
            return Reckoning { jumped_to: days.last().copied(), ..reached };
        }
        reached = reached.moved_to(day);
    }
    reached
}

#[cfg(test)]
mod tests {
    use super::*;

    fn followed(day: i64, days: impl IntoIterator<Item = i64>, days_kept: i64) -> (i64, Option<i64>) {
        let reached = follow(&Reckoning { day, ..Reckoning::default() }, &Vec::from_iter(days), days_kept);
        (reached.day, reached.jumped_to)
    }

    #[test]
    fn a_table_is_followed_at_its_own_pace() {
        assert_eq!(followed(30, 1..=600, 90), (600, None));
        assert_eq!(followed(30, (1..=30).chain([37]), 90), (37, None));
        assert_eq!(followed(59, [0, 31, 59, 90, 120], 90), (120, None));
        assert_eq!(followed(900, 1..=30, 90), (30, None));
        let weekdays =
            Reckoning { day: 19, earlier: vec![4, 5, 8, 9, 10, 11, 12, 15, 16, 17, 18], jumped_to: None };
        assert_eq!(follow(&weekdays, &[18, 19, 22], 1).day, 22);
    }

    #[test]
    fn it_stops_before_a_jump() {
        assert_eq!(followed(20, (1..=30).chain([60]), 90), (30, Some(60)));
        assert_eq!(followed(30, (1..=30).chain([400, 800, 1200]), 90), (30, Some(1200)));
        assert_eq!(followed(30, (1..=30).chain(700..=999), 90), (30, Some(999)));
        assert_eq!(followed(30, [-900, 29, 30, 700], 365), (30, Some(700)));
        assert_eq!(followed(30, [28, 29, 30, 35], 2), (30, Some(35)));
        assert_eq!(followed(30, (1..=30).chain((60..=3000).step_by(30)), 90), (30, Some(3000)));
        assert_eq!(followed(30, [30, 700], 90), (30, Some(700)));
    }
}
