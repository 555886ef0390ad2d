//! Telling a table's ordinary progress from a jump of its newest day, as one stray row or a wrong clock makes it.
//!
//! A retention follows the days on which its table has rows, one after another, and stops before a gap that is unusual
//! for that table. With rows on days 1 to 30, a load of days 31 to 60 takes it to 60. One row of day 60 leaves it at 30.

use ballpark_catalog::Reckoning;
use itertools::Itertools;

/// No shorter gap is unusual, unless it is longer than the retention itself.
const WEEK: i64 = 7;
const QUARTER: i64 = 92;
/// No longer gap is a table's pace.
const YEAR: i64 = 366;
/// A reckoning does not remember three longer ones.
const LONGEST_OF_THREE_RUNS: usize = 10;
/// How many of the latest gaps tell a table's present pace.
const LATEST: usize = 5;

/// The longest gap that needs no precedent.
pub(super) fn free_gap(days_kept: i64) -> i64 {
    days_kept.clamp(1, WEEK)
}

/// Where a table's first reckoning begins: before the first gap that strays may follow. `days` are in order, each with its
/// number of rows. They came together, so only their share tells strays from a table's newer part.
pub(super) fn first_day(days: &[(i64, i64)], days_kept: i64) -> Option<i64> {
    let all_rows: i64 = days.iter().map(|(_, rows)| rows).sum();
    let mut rows_after = all_rows;
    for (days_before, (&(day, rows), &(next, _))) in (1..).zip(days.iter().tuple_windows()) {
        rows_after -= rows;
        let days_after = days.len() as i64 - days_before;
        // A feed that has since run for longer than it paused has shown itself to be real.
        let is_long = next - day > free_gap(days_kept).max(days_after);
        if is_long && (days_after < days_before || rows_after < all_rows / 5) {
            return Some(day);
        }
    }
    days.last().map(|(day, _)| *day)
}

/// The reckoning that has come by all of these days.
pub(super) fn through(days: impl Iterator<Item = i64>) -> Option<Reckoning> {
    days.map(|day| Reckoning { day, ..Reckoning::default() }).reduce(|so_far, next| so_far.moved_to(next.day))
}

/// The newest first. Only the gaps that the reckoning itself has passed are precedents. Rows that come or go behind it are none.
fn gaps(reckoning: &Reckoning) -> Vec<i64> {
    let days = reckoning.earlier.iter().chain([&reckoning.day]).rev();
    days.tuple_windows().map(|(later, earlier)| later - earlier).collect()
}

fn longest_precedent(gaps: &[i64]) -> i64 {
    let gaps = gaps.iter().copied().sorted().rev().collect_vec();
    let longest = |most: i64, nth: usize| gaps.iter().copied().filter(|gap| *gap <= most).nth(nth);
    // The longest may itself have been a jump, so a gap must recur, and a long one twice. A young table has only its first.
    longest(QUARTER, 1).or(longest(QUARTER, 0)).max(longest(YEAR, 2)).unwrap_or(0)
}

/// A precedent says that such a gap has been, and not that one is due. That takes a table which is about so sparse at present, or
/// whose days have come in runs of one length, as weekdays do. Ten days in a row after two late rows are neither.
fn is_due(gap: i64, gaps: &[i64]) -> bool {
    let latest = &gaps[..gaps.len().min(LATEST)];
    let is_alike = |it: &i64| 4 * it >= gap;
    let is_sparse = latest.iter().take(2).any(is_alike)
        && 2 * latest.iter().copied().filter(is_alike).count() > latest.len();
    let runs = gaps.split(|it| 3 * it > gap).map(|run| run.len() + 1).collect_vec();
    let (shortest, longest) = runs.iter().copied().take(3).minmax().into_option().unwrap_or_default();
    // Where the oldest run began says little, so a long gap after a long run needs three whole runs, or all that are remembered.
    is_sparse
        || gap <= WEEK && longest <= 2 * shortest
        || longest < 2 * shortest && (runs.len() > 3 || longest <= 2)
        || matches!(runs[..], [last, before, _] if last == before && last > LONGEST_OF_THREE_RUNS)
}

/// Whether only an admin can take the reckoning to this day in one step.
pub(super) fn is_jump(from: &Reckoning, day: i64, days_kept: i64) -> bool {
    let (gap, gaps) = (day - from.day, gaps(from));
    gap > free_gap(days_kept) && (gap > 2 * longest_precedent(&gaps) || !is_due(gap, &gaps))
}

/// Where a reckoning stands among these `days`, each with its number of rows, as for [`first_day`].
///
/// One whose own day has no rows left does not vouch for whatever lies before it: those may be other rows, with strays of their
/// own. It goes back to a day that it has come by, or else begins anew.
pub(super) fn reckon(from: &Reckoning, days: &[(i64, i64)], days_kept: i64) -> Reckoning {
    let passed = &days[..days.partition_point(|(day, _)| *day <= from.day)];
    let is_known = |day: &i64| from.day - day <= free_gap(days_kept) || from.earlier.contains(day);
    let start = passed.iter().map(|(day, _)| *day).rfind(is_known).max(first_day(passed, days_kept));
    let days = days.iter().map(|(day, _)| *day).collect_vec();
    follow(&from.moved_to(start.unwrap_or(from.day)), &days, days_kept)
}

/// Moves the reckoning as far as it may go among `days`, which are those with rows, in order and up to today.
fn follow(from: &Reckoning, days: &[i64], days_kept: i64) -> Reckoning {
    let (passed, ahead) = days.split_at(days.partition_point(|day| *day <= from.day));
    // Deleting the rows before a jump, as to load them again, does not confirm it.
    let mut reached = passed.last().map_or(from.moved_to(from.day), |day| from.moved_to(*day));
    if from.earlier.is_empty() {
        reached = through(passed.iter().copied()).unwrap_or(reached);
    }
    for &day in ahead {
        if is_jump(&reached, day, days_kept) {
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
    fn a_first_reckoning_begins_before_the_lesser_part_of_a_table() {
        let first = |parts: &[(std::ops::Range<i64>, i64)]| {
            let days = parts.iter().flat_map(|(days, rows)| days.clone().map(|day| (day, *rows)));
            first_day(&days.collect_vec(), 30).unwrap()
        };
        assert_eq!(first(&[(0..30, 1), (1500..1529, 1)]), 29);
        assert_eq!(first(&[(0..30, 1), (1500..1501, 9000)]), 29);
        assert_eq!(first(&[(0..30, 900), (1500..2500, 1)]), 29);
        assert_eq!(first(&[(0..1, 900), (1500..1501, 1)]), 0);
        assert_eq!(first(&[(0..1, 5), (900..930, 9), (1500..1503, 1)]), 929);
        assert_eq!(first(&[(0..1, 200), (1500..1600, 1)]), 1599);
        assert_eq!(first(&[(0..30, 1), (1500..1530, 1)]), 1529);
        assert_eq!(first(&[(0..900, 1), (914..950, 1)]), 949);
    }

    #[test]
    fn a_precedent_counts_only_while_the_table_keeps_its_rhythm() {
        let is_held = |days: &[i64], next| is_jump(&through(days.iter().copied()).unwrap(), next, 30);
        for run in 3..40 {
            for old in [&[-130, -60][..], &[-270, -180, -90], &[-1095, -730, -365]] {
                assert!(is_held(&[old, &Vec::from_iter(0..run)].concat(), run + 60));
            }
            assert!(is_held(&Vec::from_iter((0..run).chain(80..80 + run)), 140 + run));
        }
        for run in 1..=10 {
            let months = Vec::from_iter((0..6).flat_map(|month| 30 * month..30 * month + run));
            assert!(!is_held(&months, 180));
        }
        assert!(!is_held(&[0, 9, 31, 34, 52, 60, 73, 75], 101));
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
        assert_eq!(followed(30, [700], 90), (30, Some(700)));
        assert_eq!(followed(30, [-9000, -4000, 28, 29, 30, 700], 90), (30, Some(700)));
        assert_eq!(follow(&through(1..=30).unwrap(), &[-9000, -4000, 30, 700], 90).day, 30);
    }
}
