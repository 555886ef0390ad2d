//! Data and queries that were made to break the intervals, each asked with many seeds.
//!
//! `tables.sql` and `cases.sql` say how they are written. `make coverage` runs every case 1,000 times and
//! writes `docs/coverage.md`. To study a few, run that test with `CASES='Pareto|LIMIT'` and `RUNS=300`.

use std::collections::BTreeMap;
use std::{env, fs, iter, thread};

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Client, Coverage, Question, State, Update};
use parking_lot::Mutex;
use serde_json::json;

use super::report::Report;
use crate::harness::Harness;

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/coverage");
const TABLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/coverage.md");

const ROUNDS: u32 = 8;
/// A large table's first round is a far smaller share of it than one in eight.
const FINE_ROUNDS: u32 = 128;
/// Twenty large groups and twenty small ones.
const MAX_ROWS: usize = 40;
const USABLE: f64 = 0.01;
const AT_ONCE: usize = 8;
/// What tables as small as these would get in place of a shuffle, and of a sought lookup.
const PREFERRED: [&str; 3] = ["cached_lookups", "gathered_lookups", "shuffled_joins"];

#[test]
fn hard_cases_cover() -> Result<()> {
    judge(30, "", 3)?.must_be_honest()
}

#[test]
#[ignore = "takes minutes; `make coverage` runs it"]
fn the_coverage_table() -> Result<()> {
    let runs = env::var("RUNS").map_or(Ok(1000), |runs| runs.parse())?;
    let only = env::var("CASES").unwrap_or_default();
    let report = judge(runs, &only, thread::available_parallelism()?.get().div_ceil(4))?;
    if only.is_empty() {
        fs::write(TABLE, report.markdown(runs)?)?;
    }
    report.must_be_honest()
}

/// Runs the cases whose titles hold one of the alternatives in `only`, on so many clusters at once.
fn judge(runs: u64, only: &str, clusters: usize) -> Result<Report> {
    let mut cases = paragraphs("cases.sql")?;
    cases.retain(|(heading, _)| only.split('|').any(|words| heading.contains(words)));
    // The slowest are at the end, and go first.
    let (waiting, reports) = (Mutex::new(cases.iter().enumerate().rev()), Mutex::new(BTreeMap::new()));
    on_threads(clusters, |_| {
        let (harness, mut tables) = (Harness::start("--workers 2")?, paragraphs("tables.sql")?);
        harness.duckdb.execute(&tables.remove(0).1)?;
        for (at, (heading, sql)) in iter::from_fn(|| waiting.lock().next()) {
            let is_read =
                |heading: &str| sql.split_whitespace().any(|word| heading.split(' ').next() == Some(word));
            for (heading, rows) in tables.extract_if(.., |(heading, _)| is_read(heading)) {
                load(&harness, &heading, &rows).context(heading)?;
            }
            let report = judge_case(&harness, heading, sql, runs).with_context(|| heading.clone())?;
            reports.lock().insert(at, report);
        }
        Ok(())
    })?;
    Ok(reports.into_inner().into_values().fold(Report::default(), Report::and))
}

fn judge_case(harness: &Harness, heading: &str, sql: &str, runs: u64) -> Result<Report> {
    let (title, shape) = heading.split_once(": ").unwrap_or((heading, "sample"));
    let without = match shape {
        "shuffled" => &PREFERRED[..2],
        "sought" => &PREFERRED[..],
        _ => &[],
    };
    let explain = json!({"sql": format!("EXPLAIN {sql}"), "without": without});
    let plan = serde_json::to_string(&harness.client().query(explain)?.finish()?.table.rows)?;
    ensure!(plan.contains(shape) && !plan.contains("exact only"), "it is not {shape}: {plan}");

    let trial = Trial::new(harness.client(), harness.question(title, sql)?, without)?;
    on_threads(AT_ONCE, |first| (first as u64..runs).step_by(AT_ONCE).try_for_each(|seed| trial.run(seed)))?;
    Ok(Report::of(title, &trial.columns, &trial.coverage.lock()))
}

fn on_threads(count: usize, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|at| scope.spawn(move || work(at))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a run panicked"))
    })
}

/// The first line of each, which is a comment, and the rest. The first paragraph describes the file.
fn paragraphs(file: &str) -> Result<Vec<(String, String)>> {
    let split = |paragraph: &str| {
        let (heading, sql) = paragraph.split_once('\n').context("a heading and a statement")?;
        Ok((heading.trim_start_matches("-- ").to_owned(), sql.trim().to_owned()))
    };
    fs::read_to_string(format!("{FOLDER}/{file}"))?.split("\n\n").skip(1).map(split).collect()
}

fn load(harness: &Harness, heading: &str, rows: &str) -> Result<()> {
    let (heading, loads) = heading.split_once(", loads: ").unwrap_or((heading, "1"));
    let (table, flags) = heading.split_once(' ').unwrap_or((heading, ""));
    (0..loads.parse::<u32>()?)
        .try_for_each(|load| harness.load(table, &rows.replace("$load", &load.to_string()), flags))
}

/// The runs of one case.
struct Trial {
    client: Client,
    question: Question,
    columns: Vec<Question>,
    without: &'static [&'static str],
    /// The error at which the analyst stops.
    target: f64,
    coverage: Mutex<Coverage>,
}

impl Trial {
    /// Most of these tables are too small to give 1% before the end. There the analyst settles for what a
    /// pilot run reached halfway, so that when she stops is still a matter of luck.
    fn new(client: Client, question: Question, without: &'static [&'static str]) -> Result<Self> {
        let (columns, coverage) = (question.by_column(), Mutex::default());
        let mut trial = Self { client, question, columns, without, target: USABLE, coverage };
        let pilot = trial.estimates(u32::MAX.into())?;
        trial.target = pilot[pilot.len() / 2..].iter().find_map(error).unwrap_or(USABLE).max(USABLE);
        Ok(trial)
    }

    fn run(&self, seed: u64) -> Result<()> {
        let fine = self.ask(seed, FINE_ROUNDS)?.find(|update| update.as_ref().map_or(true, has_a_round));
        let (early, estimates) = (fine.transpose()?.filter(|it| !it.state.is_last()), self.estimates(seed)?);
        let is_enough = |update: &&Update| error(update).is_some_and(|error| error <= self.target);
        let (stopping, last) = (estimates.iter().find(is_enough), estimates.last());

        let mut coverage = self.coverage.lock();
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
        let step = 1.0 / f64::from(rounds);
        self.client
            .query(json!({"sql": self.question.sql, "seed": seed, "max_step": step, "max_rows": MAX_ROWS, "without": self.without}))
    }

    /// Every update from the first round to the last before the exact one, which must be right.
    fn estimates(&self, seed: u64) -> Result<Vec<Update>> {
        let mut updates = self.ask(seed, ROUNDS)?.collect::<Result<Vec<_>>>()?;
        self.question.must_be_exact(&updates.pop().context("an empty stream")?)?;
        updates.retain(has_a_round);
        Ok(updates)
    }
}

fn has_a_round(update: &Update) -> bool {
    update.state == State::Exact || update.inputs.values().all(|&fraction| fraction > 0.0)
}

fn error(update: &Update) -> Option<f64> {
    update.extra.get("relative_error")?.as_f64()
}
