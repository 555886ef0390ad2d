//! The rule that says from which day a retention counts back. It goes only by the days that have rows, and guesses nothing.
//!
//! The count begins at a table's oldest day, moves from each day with rows to the next, and is held before a gap that is
//! longer than the table's `max_gap`. With rows on days 1 to 30, a load of days 31 to 60 takes it to 60. Any number of
//! rows on days 40 to 900 leave it at 30, until an admin confirms them.
//!
//! A count is *established* once it has come a whole retention's length, or has been confirmed. Until then it deletes nothing,
//! and older rows make it begin anew, since its own days may be the strays.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{Date32Type, IntervalMonthDayNano};
use arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use ballpark_catalog::{Reckoning, Retention};

const WEEK: i64 = 7;

/// The days up to today that have rows, in order, each with its number of rows. Days are counted from 1970.
pub(super) type Days = [(i64, i64)];

#[derive(Clone, Copy, PartialEq)]
pub struct Rule {
    /// `None` if all rows are kept.
    kept: Option<IntervalMonthDayNano>,
    pub max_gap: i64,
}

impl Rule {
    pub fn of(retention: Option<&Retention>) -> Self {
        let interval = retention.map(|it| ballpark_plan::with_units(&it.interval));
        let kept = interval.and_then(|it| parse_interval_month_day_nano(&it).ok());
        let days = kept
            .map(|it| i64::from(it.months) * 30 + i64::from(it.days) + it.nanoseconds / NANOSECONDS_IN_DAY);
        // One step that is longer than the retention itself would make all the earlier rows due.
        let usual = days.map_or(WEEK, |days| days.clamp(1, WEEK));
        Self { kept, max_gap: retention.and_then(|it| it.max_gap_days).map_or(usual, i64::from) }
    }

    /// The first day that is kept, counting back from this one. A day is kept whole if any of it is within the retention.
    pub fn limit(&self, day: i64) -> Option<i64> {
        let kept = self.kept?;
        let whole_days = IntervalMonthDayNano { nanoseconds: 0, ..kept };
        let limit = Date32Type::subtract_month_day_nano_opt(day.try_into().ok()?, whole_days)?;
        Some(i64::from(limit) + kept.nanoseconds.saturating_neg().div_euclid(NANOSECONDS_IN_DAY))
    }

    pub fn is_established(&self, count: &Reckoning) -> bool {
        count.since <= self.limit(count.day).unwrap_or(i64::MIN)
    }

    /// Whether the count holds for a table whose rows go back to this day.
    pub fn covers(&self, count: &Reckoning, oldest: i64) -> bool {
        count.since <= oldest || self.is_established(count)
    }

    /// Where the count stands among all of a table's days, if it last stood at `from`.
    pub(super) fn reckon(&self, from: Option<&Reckoning>, days: &Days) -> Option<Reckoning> {
        let Some(&(oldest, _)) = days.first() else { return from.map(|it| it.moved_to(it.day)) };
        let start = match from {
            // Deleting the rows before a gap, as to load them again, does not confirm it.
            Some(from) if from.day < oldest => from.clone(),
            Some(from) if let Some(reached) = self.carry_on(from, days, oldest) => return Some(reached),
            _ => Reckoning::starting_on(oldest),
        };
        Some(self.follow(&start, days))
    }

    /// The same, unless the count must begin anew. It needs no day that lies more than a gap before `from`.
    pub(super) fn carry_on(&self, from: &Reckoning, days: &Days, oldest: i64) -> Option<Reckoning> {
        let &(last, _) = days.iter().rfind(|(day, _)| (from.day - self.max_gap..=from.day).contains(day))?;
        let from = from.moved_to(last);
        self.covers(&from, oldest).then(|| self.follow(&from, days))
    }

    fn follow(&self, from: &Reckoning, days: &Days) -> Reckoning {
        let mut reached = from.moved_to(from.day);
        for &(day, _) in days.iter().filter(|(day, _)| *day > from.day) {
            if day - reached.day > self.max_gap {
                return Reckoning { jumped_to: days.last().map(|(newest, _)| *newest), ..reached };
            }
            reached.day = day;
        }
        reached
    }

    /// The first of the days from which the last is reached with no long gap.
    pub(super) fn start_of_last_run(&self, days: &Days) -> Option<i64> {
        let mut runs = days.chunk_by(|(day, _), (next, _)| next - day <= self.max_gap);
        runs.next_back().map(|run| run[0].0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rule(interval: &str, max_gap_days: Option<u32>) -> Rule {
        Rule::of(Some(&Retention { interval: interval.into(), max_gap_days }))
    }

    /// The counted day and the day beyond the gap, after a pass over each of these states of a table.
    fn after(rule: Rule, states: &[Vec<i64>]) -> (i64, Option<i64>) {
        let count = states.iter().fold(None, |count, days| {
            rule.reckon(count.as_ref(), &Vec::from_iter(days.iter().map(|day| (*day, 1))))
        });
        count.map(|it| (it.day, it.jumped_to)).unwrap()
    }

    fn days(runs: &[(i64, i64)]) -> Vec<i64> {
        runs.iter().flat_map(|&(first, last)| first..=last).collect()
    }

    #[test]
    fn it_is_held_at_the_first_long_gap_whatever_lies_on_either_side() {
        let usual = rule("90 days", None);
        assert_eq!(after(usual, &[days(&[(1, 30), (37, 600)])]), (600, None));
        assert_eq!(after(usual, &[days(&[(1, 30), (38, 9000)])]), (30, Some(9000)));
        assert_eq!(after(usual, &[days(&[(-900, -900), (1, 600)])]), (-900, Some(600)));
        assert_eq!(after(usual, &[Vec::from_iter((0..=3000).step_by(30))]), (0, Some(3000)));
        assert_eq!(after(rule("2 days", None), &[days(&[(28, 30), (33, 33)])]), (30, Some(33)));
    }

    #[test]
    fn a_part_of_a_day_keeps_that_day() {
        let limits = ["1 second", "24 hours", "47 hours", "1.5 days", "2 days -1 hour", "2 days 1 hour"];
        assert_eq!(limits.map(|interval| rule(interval, None).limit(10)), [9, 9, 8, 8, 8, 7].map(Some));
    }

    #[test]
    fn a_declared_gap_is_passed_and_no_longer_one() {
        assert_eq!(after(rule("20 days", Some(31)), &[vec![0, 31, 59, 91]]), (59, Some(91)));
        assert_eq!(after(rule("90 days", Some(1)), &[vec![0, 1, 3]]), (1, Some(3)));
    }

    #[test]
    fn older_rows_make_it_begin_anew_until_it_is_established() {
        let (usual, archive) = (rule("90 days", None), (1, 30));
        for (first, reached) in [(611, (30, Some(700))), (610, (700, None))] {
            assert_eq!(after(usual, &[days(&[(first, 700)]), days(&[archive, (first, 700)])]), reached);
        }
        let confirmed = usual.reckon(Some(&Reckoning::confirmed_on(700)), &[(1, 1), (700, 1)]);
        assert_eq!(confirmed.map(|it| (it.day, it.jumped_to)), Some((700, None)));
    }

    #[test]
    fn a_day_that_has_lost_its_rows_vouches_only_for_those_near_it() {
        let (usual, before) = (rule("90 days", None), days(&[(500, 700)]));
        let then = |runs| after(usual, &[before.clone(), days(runs)]);
        assert_eq!(then(&[(1, 30), (693, 693)]), (693, None));
        assert_eq!(then(&[(1, 30), (692, 692)]), (30, Some(692)));
        assert_eq!(then(&[(1, 30), (701, 701)]), (30, Some(701)));
        assert_eq!(then(&[(701, 800)]), (800, None));
        assert_eq!(then(&[(900, 2000)]), (700, Some(2000)));
    }
}
