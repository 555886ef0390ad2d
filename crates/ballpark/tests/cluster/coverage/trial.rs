//! One case, asked with many seeds as an analyst would ask it.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Client, Coverage, Question, State, Update};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::cases::{Case, on_threads};
use super::report::Report;
use crate::dealt::by_value::found_by_value;
use crate::harness::Harness;
use crate::partitioned::OTHER_SHAPES;
use crate::waits::eventually;

const ROUNDS: u32 = 8;
/// A large table's first round is a far smaller share of it than one in eight.
const FINE_ROUNDS: u32 = 128;
/// Twenty large groups and twenty small ones.
const MAX_ROWS: usize = 40;
const USABLE: f64 = 0.01;
const AT_ONCE: usize = 8;
/// What tables as small as these would get in place of a shuffle.
const PREFERRED: [&str; 2] = ["cached_lookups", "gathered_lookups"];

pub struct Trial {
    client: Client,
    question: Question,
    columns: Vec<Question>,
    /// All but its seed and its step.
    request: Value,
    /// The error at which the analyst stops.
    target: f64,
    /// Or else the rule by which the engine does.
    until: Option<String>,
    is_paced: bool,
}

impl Trial {
    pub fn new(harness: &Harness, case: &Case) -> Result<Self> {
        let Case { title, shape, focus, sql, .. } = case;
        let without = match shape.as_str() {
            "shuffled" if title.ends_with("with no search") => {
                &[PREFERRED[0], PREFERRED[1], "outlier_search"]
            }
            "shuffled" => &PREFERRED[..],
            "partitioned" => &OTHER_SHAPES[..],
            _ if case.is_of_a_join_step() => &["joined_columns"],
            _ => &[],
        };
        let question = match case.keys {
            Some(keys) => Question::nested(&harness.duckdb, title, sql, keys)?,
            None => harness.question(title, sql)?,
        };
        let client = harness.client();
        let explain = json!({"sql": format!("EXPLAIN {sql}"), "without": without});
        let plan = serde_json::to_string(&client.query(explain)?.finish()?.table.rows)?;
        ensure!(plan.contains(shape) && !plan.contains("exact only"), "it is not {shape}: {plan}");

        // The groups in focus are shown whatever the room.
        let request = match focus.split_first() {
            Some((column, values)) => {
                let focus = json!({"column": column, "values": values});
                json!({"sql": sql, "without": without, "max_rows": 0, "focus": focus})
            }
            None => json!({"sql": sql, "without": without, "max_rows": MAX_ROWS}),
        };
        let (columns, is_paced) = (question.by_column(), case.is_paced);
        let mut trial =
            Self { client, columns, question, request, target: USABLE, until: case.until.clone(), is_paced };
        if case.is_ordered {
            // A paced query ends with a plain scan, and would then report only that.
            let mut request = trial.request(u32::MAX.into(), ROUNDS);
            request["until"] = is_paced.then_some(USABLE).into();
            eventually("it found rows by value", || Ok(found_by_value(harness, &request)? > 0))?;
        }
        if is_paced {
            return Ok(trial);
        }
        // Most of these tables are too small to give 1% before the end. There the analyst settles for what a
        // pilot run reached halfway, so that when she stops is still a matter of luck.
        let pilot = trial.estimates(u32::MAX.into())?;
        trial.target = pilot[pilot.len() / 2..].iter().find_map(error).unwrap_or(USABLE).max(USABLE);
        Ok(trial)
    }

    pub fn judge(&self, seeds: Range<u64>) -> Result<Report> {
        let coverage = Mutex::default();
        on_threads(AT_ONCE, |first| {
            seeds.clone().skip(first).step_by(AT_ONCE).try_for_each(|seed| self.run(seed, &coverage))
        })?;
        Ok(Report::of(&self.question.name, &self.columns, &coverage.into_inner()))
    }

    fn run(&self, seed: u64, coverage: &Mutex<Coverage>) -> Result<()> {
        let fine = self.ask(seed, FINE_ROUNDS)?.find(|update| update.as_ref().map_or(true, has_a_round));
        let (early, estimates) = (fine.transpose()?.filter(|it| !it.state.is_last()), self.estimates(seed)?);
        let is_enough = |update: &&Update| error(update).is_some_and(|error| error <= self.target);
        let stopped = self.until.as_ref().map(|until| self.stop(seed, until)).transpose()?.flatten();
        let stopping = if self.until.is_some() { stopped.as_ref() } else { estimates.iter().find(is_enough) };
        let last = estimates.last();

        let mut coverage = coverage.lock();
        for column in &self.columns {
            let first = estimates.iter().find(|update| column.states_an_interval(update));
            let moments = [
                ("early", early.as_ref()),
                ("first", first.or(last)),
                ("stopping", stopping.or(last)),
                ("last", last),
            ];
            for (moment, update) in moments {
                update.into_iter().for_each(|update| coverage.record(column, moment, update));
            }
        }
        Ok(())
    }

    fn ask(&self, seed: u64, rounds: u32) -> Result<impl Iterator<Item = Result<Update>>> {
        self.client.query(self.request(seed, rounds))
    }

    /// `None` if it runs to its exact answer.
    fn stop(&self, seed: u64, until: &str) -> Result<Option<Update>> {
        let mut request = self.request(seed, FINE_ROUNDS);
        request["until"] = until.into();
        Ok(Some(self.client.query(request)?.finish()?).filter(|last| last.state == State::Stopped))
    }

    fn request(&self, seed: u64, rounds: u32) -> Value {
        let mut request = self.request.clone();
        let step = (!self.is_paced).then(|| f64::from(rounds).recip());
        (request["seed"], request["max_step"]) = (seed.into(), step.into());
        request
    }

    /// Every update from the first round to the last before the exact one, which must be right.
    fn estimates(&self, seed: u64) -> Result<Vec<Update>> {
        let mut updates = self.ask(seed, ROUNDS)?.collect::<Result<Vec<_>>>()?;
        self.question.must_be_exact(&updates.pop().context("an empty stream")?)?;
        // The groups in focus are read to their end first, and from then on are no estimates.
        let is_over = |update: &Update| {
            self.request.get("focus").is_some() && error(update).is_some_and(|it| it < 1e-9)
        };
        updates.retain(|update| has_a_round(update) && !is_over(update));
        Ok(updates)
    }
}

fn has_a_round(update: &Update) -> bool {
    update.state == State::Exact || update.inputs.values().all(|&fraction| fraction > 0.0)
}

fn error(update: &Update) -> Option<f64> {
    update.extra.get("relative_error")?.as_f64()
}
