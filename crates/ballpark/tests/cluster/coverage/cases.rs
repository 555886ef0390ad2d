//! Data and queries that were made to break the intervals, each asked with many seeds.
//!
//! `tables.sql` and `cases.sql` say how they are written. `make coverage` runs every case 1,000 times and
//! writes `docs/coverage.md`. To study a few, and write nothing: `make coverage CASES='Pareto|LIMIT' RUNS=300`.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Instant;
use std::{env, fs, iter, thread};

use anyhow::{Context, Result};
use ballpark_referee::Oracle;
use parking_lot::Mutex;

use super::report::Report;
use super::trial::Trial;
use crate::harness::Harness;
use crate::projections::until_built;

const TABLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/coverage.md");
const CASES: &str = include_str!("cases.sql");
const TABLES: &str = include_str!("tables.sql");
/// A fixed layout has no orders by value, and those of narrow tables take more than the usual budget.
const ORDERING: &str = "--layout auto --coordinator-flag=--projection-budget=2000";

/// Thirty runs call an entry short at 6 misses, which one that covers 96% has 1 time in 1,000. There are hundreds of
/// entries, and dealing and compaction differ from one cluster to the next, so the seeds do not fix the outcome.
/// A case that looks short is therefore judged on 300 new runs, which an entry that covers 83% passes 1 time in 40,000.
/// One that covers just 95% fails them 1 time in 400, and there are many such. So 1,500 more have the last word, which
/// an entry that covers 90% passes less than 1 time in 100,000.
#[test]
fn hard_cases_cover() -> Result<()> {
    let screen = |trial: &Trial| {
        let judge_again =
            |report: Report, seeds| if report.falls_short() { trial.judge(seeds) } else { Ok(report) };
        [30..330, 330..1830].into_iter().try_fold(trial.judge(0..30)?, judge_again)
    };
    judge(&Case::all(), 3, screen)?.into_iter().collect::<Report>().must_be_honest()
}

#[test]
#[ignore = "takes minutes; `make coverage` runs it"]
fn the_coverage_table() -> Result<()> {
    let runs = env::var("RUNS").map_or(Ok(1000), |runs| runs.parse())?;
    let only = env::var("CASES").unwrap_or_default();
    let mut cases = Case::all();
    cases.retain(|case| only.split('|').any(|words| case.title.contains(words)));
    let (began, cores) = (Instant::now(), thread::available_parallelism()?.get());
    let commit = Command::new("git").args(["describe", "--always", "--dirty"]).output()?.stdout;
    let reports = judge(&cases, cores.div_ceil(4), |trial| trial.judge(0..runs))?;
    let report: Report = reports.into_iter().collect();
    if only.is_empty() {
        let (commit, minutes) = (String::from_utf8(commit)?, began.elapsed().as_secs().div_ceil(60));
        let commit = commit.trim();
        let how =
            format!("Each case ran {runs} times, at `{commit}`, in {minutes} minutes on {cores} cores.");
        fs::write(TABLE, report.page(&how))?;
    }
    report.must_be_honest()
}

#[derive(Clone)]
pub struct Case {
    pub title: String,
    /// What its EXPLAIN must say.
    pub shape: String,
    /// A column, then its values.
    pub focus: Vec<String>,
    /// Its rounds are as large as the engine makes them.
    pub is_paced: bool,
    /// It is judged only once it finds rows in an order by value.
    pub is_ordered: bool,
    /// The rule by which it stops, while it is looked at in fine rounds.
    pub until: Option<String>,
    /// If it is nested, how many of its first columns are keys.
    pub keys: Option<usize>,
    /// The flags of a cluster of its own.
    cluster: Option<String>,
    pub sql: String,
}

impl Case {
    /// Whether it is of a join that the planner, left to itself, reads as joined columns wherever its key may be unique.
    pub fn is_of_a_join_step(&self) -> bool {
        ["cached", "narrowed by a join", "gathered"].contains(&self.shape.as_str())
    }

    fn all() -> Vec<Self> {
        let case = |(heading, sql): (&str, &str)| {
            let (heading, options) = heading.split_once("; ").unwrap_or((heading, ""));
            let option = |name: &str| options.split("; ").find_map(|it| it.strip_prefix(name).map(str::trim));
            let (title, shape) = heading.split_once(": ").unwrap_or((heading, "sample"));
            Self {
                title: title.into(),
                shape: shape.into(),
                focus: option("focus").unwrap_or_default().split_whitespace().map(String::from).collect(),
                is_paced: option("paced").is_some(),
                is_ordered: option("ordered").is_some(),
                until: option("until").map(String::from),
                keys: option("keys").map(|keys| keys.parse().expect("a number of keys")),
                cluster: option("cluster").map(String::from),
                sql: sql.into(),
            }
        };
        let with_twin = |case: Self| {
            let title = format!("{}, with joined columns allowed", case.title);
            let twin =
                case.is_of_a_join_step().then(|| Self { title, shape: "join on".into(), ..case.clone() });
            iter::once(case).chain(twin)
        };
        paragraphs(CASES).map(case).flat_map(with_twin).collect()
    }
}

/// A cluster that loads each table when a case first reads it.
struct Stage {
    harness: Harness,
    unloaded: Vec<(&'static str, &'static str)>,
}

impl Stage {
    fn new(flags: &str) -> Result<Self> {
        let (harness, mut tables) = (Harness::start(&format!("--workers 2 {flags}"))?, paragraphs(TABLES));
        harness.duckdb.execute(tables.next().context("the macros")?.1)?;
        Ok(Self { harness, unloaded: tables.collect() })
    }

    fn set(&mut self, case: &Case) -> Result<Trial> {
        let is_read =
            |heading: &str| case.sql.split_whitespace().any(|word| heading.split(' ').next() == Some(word));
        for (heading, rows) in self.unloaded.extract_if(.., |(heading, _)| is_read(heading)) {
            load(&self.harness, heading, rows).context(heading)?;
        }
        Trial::new(&self.harness, case)
    }
}

/// A report for each case, from so many clusters at once.
fn judge(
    cases: &[Case],
    clusters: usize,
    verdict: impl Fn(&Trial) -> Result<Report> + Sync,
) -> Result<Vec<Report>> {
    // The slowest are at the end, and go first.
    let (waiting, reports) = (Mutex::new(cases.iter().enumerate().rev()), Mutex::new(BTreeMap::new()));
    on_threads(clusters.min(cases.len()), |_| {
        let (mut shared, mut ordering) = (Stage::new("")?, None);
        for (at, case) in iter::from_fn(|| waiting.lock().next()) {
            let mut own = case.cluster.as_deref().map(Stage::new).transpose()?;
            ordering = match ordering.take() {
                None if case.is_ordered => Some(Stage::new(ORDERING)?),
                stage => stage.filter(|_| case.is_ordered),
            };
            let trial = own.as_mut().or(ordering.as_mut()).unwrap_or(&mut shared).set(case);
            let report = trial.and_then(|trial| verdict(&trial)).with_context(|| case.title.clone())?;
            reports.lock().insert(at, report);
        }
        Ok(())
    })?;
    Ok(reports.into_inner().into_values().collect())
}

pub fn on_threads(count: usize, work: impl Fn(usize) -> Result<()> + Sync) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|at| scope.spawn(move || work(at))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a run panicked"))
    })
}

/// The first line of each, which is a comment, and the rest. The first paragraph describes the file.
fn paragraphs(file: &str) -> impl Iterator<Item = (&str, &str)> {
    file.split("\n\n").skip(1).map(|paragraph| {
        let (heading, sql) = paragraph.split_once('\n').expect("a heading and a statement");
        (heading.trim_start_matches("-- "), sql.trim())
    })
}

fn load(harness: &Harness, heading: &str, rows: &str) -> Result<()> {
    let (heading, loads) = heading.split_once(", ").unwrap_or((heading, "loads: 1"));
    let (table, flags) = heading.split_once(' ').unwrap_or((heading, ""));
    let (manner, count) = loads.split_once(": ").context("a number of loads")?;
    let mut statements = rows.split(";\n");
    let rows = statements.next().context("a query for the rows")?;
    let (projections, corrections): (Vec<_>, _) = statements.partition(|sql| sql.starts_with("CREATE"));
    let export = |load: u32| harness.export("rows.parquet", &rows.replace("$load", &load.to_string()));
    let files = (0..count.parse()?).map(export).collect::<Result<Vec<_>>>()?;
    let load = |at: usize| harness.load_files(table, &files[at..=at], flags);
    if manner == "loads at once" {
        return on_threads(files.len(), load);
    }
    load(0)?;
    for sql in projections {
        harness.client().answer(sql)?;
    }
    (1..files.len()).try_for_each(load)?;
    corrections.into_iter().try_for_each(|sql| harness.change(sql))?;
    until_built(harness)
}
