//! Random queries on random data in random layouts, each compared with DuckDB.
//!
//! A *world* is a cluster, three tables and 260 queries, all fixed by one seed. `WORLDS=100..600` runs
//! other worlds than the usual few, `FLAT=0` asks only the nested ones, and `SQL='SELECT ...'` asks that instead, to narrow down a failure.
//! In a *projected* world the tables have projections, most joins are ones that those have made, and the rows change.
//! In a world of *texts* the names are long and often repeated, and most queries filter or group by them.
//! In a world of *partners* most joins are read as columns, by keys of every kind, and the partners change and repeat.
//! With *side files*, most of those partners count as too large for every worker, and are laid out in part.
//! A *dealt* world is one of either kind, whose tables are read dealt and whose rows are corrected.
//! A *changing* world has queries that are composed of any steps, and large tables if its seed is even.
//! Between them rows are deleted, the partitions
//! grow and projections come and go, and some are resumed. `COMPOSED=1000` asks so many in each.
//! In a world of *versions* every query has an ASOF JOIN.
//! In a *masked* world each query is asked twice, and between the two askings rows of any table are deleted or changed.

mod asof;
mod changing;
mod composed;
mod correlated;
mod data;
mod expression;
mod masked;
mod nested;
mod partners;
mod projections;
mod query;
mod sets;

use std::cell::RefCell;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ballpark_referee::{DuckDbError, Oracle, Table, Update};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use self::changing::Changes;
use crate::harness::Harness;
use crate::partitioned::OTHER_SHAPES;

/// A world asks one query at a time, and so keeps little more than one core busy.
const WORLDS_AT_ONCE: usize = 4;
const FLAT_QUERIES: usize = 200;
const NESTED_QUERIES: usize = 60;
const COMPOSED_QUERIES: usize = 150;
const CORRELATED_QUERIES: usize = 300;
const MASKED_ROUNDS: usize = 30;
/// In each of those, before a change and again after it.
const MASKED_QUERIES: usize = 4;
const QUERIES_BETWEEN_CHANGES: usize = 25;
/// Skewed keys can join to billions of rows, which DuckDB would list one by one.
const MOST_JOINED_ROWS: u64 = 1_000_000;

/// A query that costs the cluster more than this is shown, since it may have been planned badly.
const COSTLY: Duration = Duration::from_secs(3);

/// A query is asked with more seeds if its intervals hold less than this share of their truths.
const SUSPECT: f64 = 0.8;
const LEAST_SEEDS: u32 = 5;
const MOST_SEEDS: u32 = 240;

/// A seeded source of choices that can be used twice in one expression.
struct Dice {
    random: RefCell<StdRng>,
    theme: Theme,
}

/// What a world's tables and queries favour.
#[derive(Clone, Copy, PartialEq)]
enum Theme {
    Anything,
    /// Most joins are of a row to its one partner.
    Projections,
    /// The same, with no projections and more kinds of keys.
    Partners,
    /// The same, where the partners are mostly too large for every worker.
    SideFiles,
    /// The same as either, where the tables have long shard keys and are dealt.
    Dealt,
    Texts,
}

impl Dice {
    fn new(seed: u64, theme: Theme) -> Self {
        Self { random: StdRng::seed_from_u64(seed).into(), theme }
    }

    fn is_projected(&self) -> bool {
        self.theme == Theme::Projections
    }

    fn has_partners(&self) -> bool {
        matches!(self.theme, Theme::Partners | Theme::SideFiles | Theme::Dealt)
    }

    fn below(&self, n: usize) -> usize {
        self.random.borrow_mut().random_range(0..n)
    }

    fn one_in(&self, n: usize) -> bool {
        self.below(n) == 0
    }

    fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }
}

#[derive(Debug, Default)]
struct Tally {
    equal: usize,
    /// Of the equal ones, those that showed an estimate on the way.
    estimated: usize,
    /// And those that read a projection.
    projected: usize,
    /// And those that read joined columns, in a world of partners, or stored ones, in a world of side files.
    widened: usize,
    failed: usize,
    /// Those that DuckDB itself could not answer.
    unjudged: usize,
}

impl Tally {
    fn add(&mut self, Self { equal, estimated, projected, widened, failed, unjudged }: Self) {
        self.equal += equal;
        self.estimated += estimated;
        self.projected += projected;
        self.widened += widened;
        self.failed += failed;
        self.unjudged += unjudged;
    }
}

#[test]
fn random_queries_equal_duckdb() -> Result<()> {
    explore_all("0..4", |seed, tally| explore(seed, Theme::Anything, tally)).map(drop)
}

#[test]
fn random_queries_of_texts_equal_duckdb() -> Result<()> {
    explore_all("0..1", |seed, tally| explore(seed, Theme::Texts, tally)).map(drop)
}

#[test]
fn random_queries_of_projections_equal_duckdb() -> Result<()> {
    let tally = explore_all("0..1", |seed, tally| explore(seed, Theme::Projections, tally))?;
    ensure!(env::var("SQL").is_ok() || tally.projected > tally.equal / 4, "{tally:?}");
    Ok(())
}

#[test]
fn random_queries_of_partners_equal_duckdb() -> Result<()> {
    let tally = explore_all("0..2", |seed, tally| explore(seed, Theme::Partners, tally))?;
    ensure!(env::var("SQL").is_ok() || tally.widened > tally.equal / 10, "{tally:?}");
    Ok(())
}

#[test]
fn random_queries_of_side_files_equal_duckdb() -> Result<()> {
    let tally = explore_all("0..2", |seed, tally| explore(seed, Theme::SideFiles, tally))?;
    ensure!(env::var("SQL").is_ok() || tally.widened > tally.equal / 20, "{tally:?}");
    Ok(())
}

#[test]
fn random_queries_of_dealt_tables_equal_duckdb() -> Result<()> {
    let tally = explore_all("0..2", |seed, tally| explore(seed, Theme::Dealt, tally))?;
    ensure!(env::var("SQL").is_ok() || tally.projected > tally.equal / 5, "{tally:?}");
    Ok(())
}

#[test]
fn composed_queries_of_changing_tables_equal_duckdb() -> Result<()> {
    explore_all("0..1", explore_changing).map(drop)
}

#[test]
fn correlated_subqueries_equal_duckdb() -> Result<()> {
    explore_all("0..2", explore_correlated).map(drop)
}

#[test]
fn random_queries_of_masked_tables_equal_duckdb() -> Result<()> {
    explore_all("0..2", explore_masked).map(drop)
}

#[test]
fn random_asof_joins_equal_duckdb() -> Result<()> {
    let tally = explore_all("0..2", asof::explore)?;
    ensure!(tally.estimated > tally.equal / 8, "{tally:?}");
    Ok(())
}

fn explore_all(usual_worlds: &str, explore: fn(u64, &mut Tally) -> Result<()>) -> Result<Tally> {
    let worlds = env::var("WORLDS").unwrap_or(usual_worlds.into());
    let (first, end) = worlds.split_once("..").context("write WORLDS as FIRST..END")?;
    let mut tally = Tally::default();
    for seeds in Vec::from_iter(first.parse()?..end.parse()?).chunks(WORLDS_AT_ONCE) {
        let worlds = thread::scope(|scope| {
            let threads = Vec::from_iter(seeds.iter().map(|&seed| {
                scope.spawn(move || {
                    let mut world = Tally::default();
                    explore(seed, &mut world).map(|()| world)
                })
            }));
            Vec::from_iter(threads.into_iter().map(|thread| thread.join().expect("a world panicked")))
        });
        for (seed, world) in seeds.iter().zip(worlds) {
            tally.add(world.with_context(|| format!("in world {seed}"))?);
            println!("after world {seed}: {tally:?}");
        }
    }
    ensure!(tally.failed == 0 && tally.unjudged <= tally.equal / 1000, "{tally:?}");
    Ok(tally)
}

fn explore(seed: u64, theme: Theme, tally: &mut Tally) -> Result<()> {
    let dice = Dice::new(seed, theme);
    let (workers, partitions) = (dice.pick(&[2, 3, 4]), dice.pick(&[8, 32]));
    // Only a large segment has a large dictionary.
    let partitions = if theme == Theme::Texts { partitions / 4 } else { partitions };
    let flags = match theme {
        Theme::Dealt if seed.is_multiple_of(2) => "--layout auto".into(),
        Theme::Dealt | Theme::SideFiles => partners::side_file_flags(&dice),
        _ => String::new(),
    };
    let harness = start_with(workers, partitions, &flags)?;
    data::load(
        &harness,
        &dice,
        if theme == Theme::Texts { &data::REPEATING_SIZES } else { &data::ANY_SIZES },
    )?;
    if dice.is_projected() {
        projections::create(&harness, &dice)?;
    }
    if theme == Theme::Dealt {
        projections::deal(&harness)?;
    }
    let queries = match env::var("SQL") {
        Ok(sql) => sql.split(';').map(String::from).collect(),
        Err(_) => {
            let flat = env::var("FLAT").map_or(Ok(FLAT_QUERIES), |flat| flat.parse())?;
            let flat = (0..flat).map(|_| affordable_query(&harness, || query::draw(&dice)));
            let nested = (0..NESTED_QUERIES).map(|_| affordable_query(&harness, || nested::draw(&dice)));
            flat.chain(nested).collect::<Result<Vec<_>>>()?
        }
    };
    for (number, sql) in (1..).zip(queries) {
        match theme {
            Theme::Dealt if dice.one_in(20) => masked::correct(&harness, &dice)?,
            Theme::SideFiles | Theme::Dealt => partners::disturb(&harness, &dice)?,
            _ if number % QUERIES_BETWEEN_CHANGES != 0 => {}
            Theme::Projections => projections::change(&harness, &dice)?,
            Theme::Partners => partners::change(&harness, &dice)?,
            Theme::Anything | Theme::Texts => {}
        }
        ask(&harness, &dice, &sql, false, tally)?;
    }
    Ok(())
}

fn explore_changing(seed: u64, tally: &mut Tally) -> Result<()> {
    let dice = Dice::new(seed, Theme::Anything);
    let partitions = dice.pick(&[2, 8]);
    let harness = start(dice.pick(&[2, 3]), partitions)?;
    data::load(
        &harness,
        &dice,
        if seed.is_multiple_of(2) { &data::LARGE_SIZES } else { &data::SMALL_SIZES },
    )?;
    if let Ok(sql) = env::var("SQL") {
        return sql.split(';').try_for_each(|sql| ask(&harness, &dice, sql, true, tally));
    }
    let mut changes = Changes::new(&harness, &dice, partitions)?;
    for number in 1..=env::var("COMPOSED").map_or(Ok(COMPOSED_QUERIES), |count| count.parse())? {
        if number % QUERIES_BETWEEN_CHANGES == 0 {
            changes.make_one(&harness, &dice)?;
            for sql in
                changes.lookups(&dice).into_iter().chain([affordable_query(&harness, || query::draw(&dice))?])
            {
                ask(&harness, &dice, &sql, true, tally)?;
            }
        }
        ask(&harness, &dice, &composed::draw(&dice), true, tally)?;
    }
    Ok(())
}

fn explore_correlated(seed: u64, tally: &mut Tally) -> Result<()> {
    let (dice, harness) = (Dice::new(seed, Theme::Anything), start(2, 2)?);
    data::load(&harness, &dice, &data::SMALL_SIZES)?;
    let queries = match env::var("SQL") {
        Ok(sql) => Vec::from_iter(sql.split(';').map(String::from)),
        Err(_) => Vec::from_iter((0..CORRELATED_QUERIES).map(|_| correlated::draw(&dice))),
    };
    queries.iter().try_for_each(|sql| ask(&harness, &dice, sql, false, tally))
}

fn explore_masked(seed: u64, tally: &mut Tally) -> Result<()> {
    // Every other world has mostly joins of a row to its one partner, and no projections.
    let dice = Dice::new(seed, if seed.is_multiple_of(2) { Theme::Anything } else { Theme::Projections });
    let harness = start_with(dice.pick(&[2, 3, 4]), dice.pick(&[2, 8]), &masked::flags(seed))?;
    data::load(&harness, &dice, &data::ANY_SIZES)?;
    for _ in 0..MASKED_ROUNDS {
        let draw = || if dice.one_in(5) { nested::draw(&dice) } else { query::draw(&dice) };
        let queries =
            (0..MASKED_QUERIES).map(|_| affordable_query(&harness, draw)).collect::<Result<Vec<_>>>()?;
        queries.iter().try_for_each(|sql| ask(&harness, &dice, sql, false, tally))?;
        masked::change(&harness, &dice)?;
        queries.iter().try_for_each(|sql| ask(&harness, &dice, sql, true, tally))?;
    }
    Ok(())
}

fn start(workers: usize, partitions: usize) -> Result<Harness> {
    start_with(workers, partitions, "")
}

fn start_with(workers: usize, partitions: usize, flags: &str) -> Result<Harness> {
    let harness =
        Harness::start(&format!("--workers {workers} --copies 2 --partitions {partitions} {flags}"))?;
    // With this optimiser DuckDB 2.0.1 is itself wrong about once in 20,000 of these queries.
    harness.duckdb.execute("SET threads = 1; SET disabled_optimizers = 'statistics_propagation'")?;
    Ok(harness)
}

fn ask(harness: &Harness, dice: &Dice, sql: &str, resumes: bool, tally: &mut Tally) -> Result<()> {
    let seed = dice.below(1 << 30);
    // Tables as small as these would seldom be partitioned.
    let without = match seed % 6 {
        _ if dice.has_partners() => &[][..],
        0 | 3 => &OTHER_SHAPES,
        1 => &["joined_columns"],
        _ => &[],
    };
    let mut request = json!({"sql": sql, "seed": seed, "without": without});
    if dice.one_in(2) {
        request["max_step"] = json!(dice.pick(&[0.25, 0.5]));
    }
    let cpu = harness.cluster.cpu()?;
    let outcome = compare(harness, sql, request.clone(), resumes);
    let cpu = harness.cluster.cpu()? - cpu;
    if cpu > COSTLY {
        println!("COSTLY: {cpu:.1?} of CPU\n  {request}{}", explain(harness, sql));
    }
    match outcome {
        Ok(estimated) => {
            tally.equal += 1;
            tally.estimated += usize::from(estimated);
            tally.projected += usize::from(
                (dice.is_projected() || dice.theme == Theme::Dealt)
                    && explain(harness, sql).contains("from projection"),
            );
            let words = if dice.theme == Theme::SideFiles { "is stored beside" } else { "joined columns" };
            tally.widened += usize::from(dice.has_partners() && explain(harness, sql).contains(words));
        }
        Err(error) if error.is::<DuckDbError>() => {
            tally.unjudged += 1;
            println!("UNJUDGED: {}\n  {request}", error.root_cause());
        }
        Err(error) => {
            tally.failed += 1;
            println!("FAILED: {}\n  {request}{}", error.root_cause(), explain(harness, sql));
        }
    }
    Ok(())
}

fn affordable_query(harness: &Harness, draw: impl Fn() -> query::Query) -> Result<String> {
    'drawing: loop {
        let query = draw();
        for joined in &query.joins {
            let count = format!("SELECT COUNT(*) FROM (SELECT 1 FROM {joined} LIMIT {MOST_JOINED_ROWS})");
            match harness.duckdb.answer(&count) {
                Ok(count) if count.rows[0][0] != MOST_JOINED_ROWS => {}
                Err(error) if !error.to_string().contains("Out of Memory") => {
                    return Err(error.context(count));
                }
                _ => continue 'drawing,
            }
        }
        return Ok(query.sql);
    }
}

fn explain(harness: &Harness, sql: &str) -> String {
    let plan = harness.client().answer(&format!("EXPLAIN {sql}")).unwrap_or_default();
    plan.rows.iter().map(|row| format!("\n    {}", row[0].as_str().unwrap_or_default())).collect()
}

/// Returns whether the query showed an estimate before its exact answer.
fn compare(harness: &Harness, sql: &str, request: serde_json::Value, resumes: bool) -> Result<bool> {
    let updates = harness
        .client()
        .within(Duration::from_secs(60))
        .query(request.clone())?
        .collect::<Result<Vec<_>>>()?;
    let (last, earlier) = updates.split_last().context("no update")?;
    last.table.must_answer(sql, &harness.duckdb)?;
    if resumes && let Some(token) = earlier.get(earlier.len() / 2).and_then(|update| update.resume.as_ref()) {
        let mut resumed = request.clone();
        resumed["resume"] = json!(token);
        let table = harness.client().within(Duration::from_secs(60)).query(resumed)?.finish()?.table;
        table.must_answer(sql, &harness.duckdb).map_err(|error| anyhow!("once resumed: {error:#}"))?;
    }
    if coverage(earlier, &last.table) < SUSPECT {
        must_cover(harness, request, &last.table)?;
    }
    Ok(earlier.iter().any(|update| !update.table.rows.is_empty()))
}

/// Asks with more seeds until the intervals have mostly held. The worst of a few columns that each cover 95% holds about
/// 90% of the time, which fails that 1 time in 20 million. The coverage table judges more finely.
fn must_cover(harness: &Harness, mut request: serde_json::Value, truth: &Table) -> Result<()> {
    let mut covered = 0.0;
    for runs in 1..=MOST_SEEDS {
        request["seed"] = runs.into();
        covered += coverage(&harness.client().query(request.clone())?.collect::<Result<Vec<_>>>()?, truth);
        if runs >= LEAST_SEEDS && covered >= SUSPECT * f64::from(runs) {
            return Ok(());
        }
    }
    bail!("its intervals cover {:.0}%", 100.0 * covered / f64::from(MOST_SEEDS))
}

fn coverage(updates: &[Update], truth: &Table) -> f64 {
    let shares: Vec<_> = updates.iter().filter_map(|update| update.coverage_of(truth)).collect();
    if shares.is_empty() { 1.0 } else { shares.iter().sum::<f64>() / shares.len() as f64 }
}
