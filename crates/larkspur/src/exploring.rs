//! The questions of analysts who explore, and so seldom ask the same thing twice.
//!
//! A session opens with a measure or two by one dimension over a window of time. Each later question changes one thing in the
//! one before. Every list here is in order of popularity, and is drawn from by Zipf's law.

use chrono::{Days, NaiveDate};
use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Draft;

/// The chance of one more question in a session.
const CARRY_ON: f64 = 0.8;
const MOST_GROUPS: usize = 2;
const MOST_FILTERS: usize = 3;
const LAST_DAY: NaiveDate = NaiveDate::from_ymd_opt(2026, 12, 31).expect("a real day");

/// Each after the join that it depends on.
const JOINS: [(&str, &str); 3] = [
    ("q.", "JOIN carrier_quotes q ON q.quote_id = e.quote_id"),
    ("t.", "JOIN tariffs t ON t.tariff_id = q.tariff_id"),
    ("l.", "JOIN lanes l ON l.lane_id = e.lane_id"),
];

const MEASURES: [&str; 11] = [
    "AVG(e.revenue - q.cost * (1 + t.fuel_rate) - t.fee)",
    "SUM(e.revenue - q.cost) / SUM(e.revenue)",
    "SUM(e.revenue)",
    "SUM(q.cost) / SUM(l.miles)",
    "COUNT(*)",
    "SUM(e.revenue - q.cost)",
    "AVG(CASE WHEN e.revenue < 1.2 * q.cost THEN 1.0 ELSE 0.0 END)",
    "100 * SUM(q.cost) / SUM(e.weight_lb)",
    "SUM(q.cost * t.fuel_rate)",
    "AVG(e.revenue / q.cost)",
    "AVG(e.weight_lb)",
];

/// Something to group by, and the values of it that are drilled into.
const DIMENSIONS: [(&str, &[&str]); 12] = [
    ("e.lane_id", &["1", "2", "3", "4", "5", "6", "7", "8"]),
    ("CAST(date_trunc('month', e.event_time) AS DATE)", &[]),
    ("t.equipment", &["'dry van'", "'reefer'", "'flatbed'", "'intermodal'"]),
    ("q.kind", &["'spot'", "'contract'"]),
    ("l.region", &["'Southeast'", "'Midwest'", "'South'", "'Pacific'"]),
    ("q.carrier_id", &["1", "2", "3", "4", "5"]),
    ("e.event_type", &["'delivered'", "'invoiced'", "'pickup'"]),
    ("CAST(date_trunc('week', e.event_time) AS DATE)", &[]),
    ("e.customer_id", &["1", "2", "3", "4", "5"]),
    ("CASE WHEN l.miles < 500 THEN 'short' ELSE 'long' END", &[]),
    ("l.lane", &[]),
    ("CAST(date_trunc('quarter', q.quoted_at) AS DATE)", &[]),
];

/// A comparison, and the least and greatest number that it is made with.
const CONDITIONS: [(&str, u32, u32); 4] = [
    ("e.weight_lb >=", 5_000, 35_000),
    ("q.cost <", 3_000, 20_000),
    ("l.miles >", 100, 700),
    ("t.fee <", 4, 9),
];

#[derive(Clone)]
struct Question {
    measures: Vec<&'static str>,
    groups: Vec<(&'static str, &'static [&'static str])>,
    /// Each with what it tests, which no other one does.
    filters: Vec<(&'static str, String)>,
    since: NaiveDate,
}

/// Session after session, without end.
pub fn questions(mut random: impl Rng) -> impl Iterator<Item = Draft> {
    let mut last: Option<Question> = None;
    std::iter::repeat_with(move || {
        let (name, question) = match last.take().filter(|_| random.random_bool(CARRY_ON)) {
            Some(mut question) => (question.change(&mut random), question),
            None => ("opening", Question::opening(&mut random)),
        };
        let sql = last.insert(question).sql();
        Draft { name, reference_sql: sql.clone(), sql }
    })
}

impl Question {
    fn opening(random: &mut impl Rng) -> Self {
        let measures = (0..random.random_range(1..=2)).map(|_| popular(&MEASURES, random)).unique().collect();
        Self {
            measures,
            groups: vec![popular(&DIMENSIONS, random)],
            filters: Vec::new(),
            since: window(random),
        }
    }

    /// Returns the name of the change.
    fn change(&mut self, random: &mut impl Rng) -> &'static str {
        let dimension = popular(&DIMENSIONS, random);
        let is_new = !self.groups.contains(&dimension) && self.filters.iter().all(|it| it.0 != dimension.0);
        match random.random_range(0..6) {
            0 | 1 if is_new && !self.groups[0].1.is_empty() => {
                let (column, values) = std::mem::replace(&mut self.groups[0], dimension);
                self.filter(column, format!("{column} = {}", popular(values, random)));
                "drill_down"
            }
            0..=2 if is_new => {
                self.groups.insert(0, dimension);
                self.groups.truncate(random.random_range(1..=MOST_GROUPS));
                "regroup"
            }
            3 => {
                let (test, least, most) = popular(&CONDITIONS, random);
                self.filter(test, format!("{test} {}", random.random_range(least..=most)));
                "filter"
            }
            4 if let measure = popular(&MEASURES, random)
                && !self.measures.contains(&measure) =>
            {
                self.measures = vec![measure, self.measures[0]];
                "other_measure"
            }
            _ => {
                self.since = window(random);
                "other_window"
            }
        }
    }

    fn filter(&mut self, tested: &'static str, sql: String) {
        self.filters.retain(|it| it.0 != tested);
        self.filters.insert(0, (tested, sql));
        self.filters.truncate(MOST_FILTERS);
    }

    fn sql(&self) -> String {
        let columns = self.groups.iter().map(|group| group.0).chain(self.measures.iter().copied());
        let columns = columns.enumerate().map(|(at, column)| format!("{column} AS c{at}")).join(", ");
        let filters: String = self.filters.iter().map(|(_, sql)| format!(" AND {sql}")).collect();
        let mut joins = String::new();
        for (alias, join) in JOINS.into_iter().rev() {
            if [&columns, &filters, &joins].iter().any(|part| part.contains(alias)) {
                joins = format!(" {join}{joins}");
            }
        }
        let (since, keys) = (self.since, (1..=self.groups.len()).join(", "));
        format!(
            "SELECT {columns} FROM shipment_events e{joins} WHERE e.event_time >= DATE '{since}'{filters} GROUP BY {keys}"
        )
    }
}

/// Mostly the recent past.
fn window(random: &mut impl Rng) -> NaiveDate {
    let days = popular(&[365.0, 90.0, 548.0, 180.0, 30.0, 1096.0], random) * random.random_range(0.9..1.1);
    LAST_DAY - Days::new(days as u64)
}

fn popular<T: Copy>(choices: &[T], random: &mut impl Rng) -> T {
    let ranks = (1..=choices.len()).collect_vec();
    choices[ranks.choose_weighted(random, |&rank| 1.0 / rank as f64).expect("there is a choice") - 1]
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn few_questions_come_twice_and_each_joins_just_what_it_reads() {
        let asked = questions(StdRng::seed_from_u64(1)).take(2000).map(|draft| draft.sql).collect_vec();
        assert!(asked.iter().unique().count() > 1900);
        for (sql, (alias, join)) in asked.iter().cartesian_product(JOINS) {
            assert_eq!(sql.replace(join, "").contains(alias), sql.contains(join), "{sql}");
        }
    }
}
