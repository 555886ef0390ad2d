//! Holds a record of the analysts' work against the truth.
//!
//! "Usable" is the referee's verdict here, since only the truth says which 20 groups are the largest. A wait
//! ends at the first update that is usable. If the analyst stopped before there was one, it is infinite.

use std::collections::HashMap;
use std::fmt;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Client, Coverage, DuckDb, Oracle, Question, State, Table, Update};
use itertools::Itertools;

use super::waits::{Wait, Waits, percentile, place};
use super::{Ask, Record};
use crate::Draft;

/// Where the true answers come from.
pub enum Truth<'a> {
    DuckDb(&'a DuckDb),
    /// Its exact answers, of which the record already holds many. That shows only that they agree.
    Cluster(&'a Client),
}

#[derive(Default)]
pub struct Report {
    waits: Waits,
    /// The analysts who stopped on the engine's word, and had seen no usable update.
    misled: usize,
    /// For each query and each usable update, the share of the joined rows that lay in groups within 1%.
    shares: HashMap<&'static str, Vec<f64>>,
    coverage: Coverage,
    errors: Vec<String>,
    right_answers: usize,
    wrong_answers: Vec<String>,
}

impl Record {
    pub fn judge(self, truth: Truth) -> Result<Report> {
        let mut report = Report { errors: self.errors, ..Report::default() };
        let mut asks = self.asks.iter().into_group_map_by(|ask| &ask.draft);
        let exact_lines = self.exact_answers.iter().map(|(draft, line)| (draft, line)).into_group_map();
        let (began, count) = (Instant::now(), asks.len());
        for (done, draft) in self.asks.iter().map(|ask| &ask.draft).unique().enumerate() {
            let lines = exact_lines.get(draft).into_iter().flatten();
            let exact: Vec<Update> = lines.map(|line| line.parse()).try_collect()?;
            let question =
                truth.of(draft, &exact).with_context(|| format!("finding the truth of {}", draft.sql))?;
            eprintln!("truth {} of {count}, after {:.0?}: {}", done + 1, began.elapsed(), draft.name);
            for update in &exact {
                match question.must_be_exact(update) {
                    Ok(()) => report.right_answers += 1,
                    Err(error) => report.wrong_answers.push(format!("{error:#}")),
                }
            }
            asks.remove(draft).into_iter().flatten().try_for_each(|ask| report.add(&question, ask))?;
        }
        Ok(report)
    }
}

impl Truth<'_> {
    fn of(&self, draft: &Draft, seen: &[Update]) -> Result<Question> {
        match *self {
            Self::DuckDb(duckdb) => draft.ask(duckdb),
            Self::Cluster(client) => {
                let answer = seen.iter().find(|last| last.state == State::Exact).map(|last| &last.table);
                Question::new(&Recalling { client, sql: &draft.sql, answer }, draft.name, &draft.sql)
            }
        }
    }
}

/// A cluster that need not be asked again for an answer that it has given.
struct Recalling<'a> {
    client: &'a Client,
    sql: &'a str,
    answer: Option<&'a Table>,
}

impl Oracle for Recalling<'_> {
    fn answer(&self, sql: &str) -> Result<Table> {
        match self.answer {
            Some(answer) if sql == self.sql => Ok(answer.clone()),
            _ => self.client.answer(sql),
        }
    }
}

impl Report {
    fn add(&mut self, question: &Question, ask: &Ask) -> Result<()> {
        let seen: Vec<(f64, Update)> = ask
            .seen
            .iter()
            .map(|(seconds, line)| line.parse().map(|update| (*seconds, update)))
            .try_collect()?;
        let stopping = seen.last().filter(|_| ask.wait.seconds.is_finite());
        let usable = seen.iter().find(|(_, update)| question.is_usable(update));
        if let Some((_, update)) = stopping {
            self.coverage.record(question, "stopping", update);
            self.misled += usize::from(usable.is_none());
        }
        if let Some((_, update)) = usable {
            self.coverage.record(question, "usable", update);
            self.shares.entry(ask.draft.name).or_default().push(question.share_within_error(update));
        }
        let seconds = stopping.and(usable).map_or(f64::INFINITY, |(seconds, _)| *seconds);
        self.waits.0.push(Wait { seconds, ..ask.wait.clone() });
        Ok(())
    }

    /// A time measured with wrong answers or dishonest intervals is void.
    pub fn must_be_valid(&self) -> Result<()> {
        ensure!(self.wrong_answers.is_empty(), "void: an exact answer was wrong: {}", self.wrong_answers[0]);
        ensure!(self.coverage.verdicts().iter().all(|it| !it.short), "void: the intervals were dishonest");
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "By the truth:")?;
        for error in self.errors.iter().take(10) {
            writeln!(f, "error {error}")?;
        }
        for verdict in self.coverage.verdicts() {
            writeln!(f, "{verdict}")?;
        }
        for (name, shares) in self.shares.iter().sorted_by_key(|(name, _)| place(name)) {
            let share = 100.0 * percentile(shares, 0.5);
            writeln!(f, "{name}: when usable, a median of {share:.0}% of the rows lay in groups within 1%")?;
        }
        let (right, wrong, errors) = (self.right_answers, self.wrong_answers.len(), self.errors.len());
        writeln!(
            f,
            "exact: {right} right, {wrong} wrong; {errors} errors; {} stopped too soon",
            self.misled
        )?;
        write!(f, "{}", self.waits)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;

    const SQL: &str = "SELECT lane, AVG(margin) FROM events GROUP BY lane";

    /// Of 21 lanes, the lower numbers are the larger. Every margin is 100.
    struct Lanes;

    impl Oracle for Lanes {
        fn answer(&self, _: &str) -> Result<Table> {
            let rows = (1..=21).map(|lane| vec![json!(lane), json!(100), json!(1000 - lane)]).collect();
            Ok(Table { columns: Vec::new(), rows })
        }
    }

    /// The wait of an analyst who got one update a second, each with one lane over 1%, and stopped at the last.
    fn wait(loose_lanes: &[u32]) -> f64 {
        let update = |loose: &u32| {
            let cell = |half_width| json!({"value": 100, "low": 100 - half_width, "high": 100 + half_width});
            let rows =
                (1..=21).map(|lane| json!([lane, cell(if lane == *loose { 2 } else { 1 })])).collect_vec();
            json!({"query_id": "", "seq": 0, "state": "running", "snapshot": 0, "inputs": {}, "unreachable": [], "rows": rows})
        };
        let ask = Ask {
            draft: Draft { name: "", sql: SQL.into(), reference_sql: SQL.into() },
            wait: Wait { seconds: loose_lanes.len() as f64, ..Wait::endless("", Duration::ZERO) },
            seen: (1..).map(f64::from).zip(loose_lanes.iter().map(|lane| update(lane).to_string())).collect(),
        };
        let mut report = Report::default();
        report.add(&Question::new(&Lanes, "", SQL).unwrap(), &ask).unwrap();
        report.waits.0[0].seconds
    }

    #[test]
    fn a_wait_ends_when_the_truly_largest_groups_are_within_one_percent() {
        assert_eq!(wait(&[3, 20, 21]), 3.0);
        assert_eq!(wait(&[3, 21, 21]), 2.0);
        assert_eq!(wait(&[3, 20]), f64::INFINITY);
    }
}
