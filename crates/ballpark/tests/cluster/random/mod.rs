//! Random queries on random data in random layouts, each compared with DuckDB.
//!
//! A *world* is a cluster, three tables and 200 queries, all fixed by one seed. `WORLDS=100..600` runs
//! other worlds than the usual few, and `SQL='SELECT ...'` asks that instead, to narrow down a failure.

mod data;
mod expression;
mod query;

use std::cell::RefCell;
use std::env;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ballpark_referee::{DuckDbError, Oracle};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::harness::Harness;
use crate::partitioned::OTHER_SHAPES;

const QUERIES_IN_A_WORLD: usize = 200;
/// Skewed keys can join to billions of rows, which DuckDB would list one by one.
const MOST_JOINED_ROWS: u64 = 1_000_000;

/// A query that costs the cluster more than this is shown, since it may have been planned badly.
const COSTLY: Duration = Duration::from_secs(3);

/// A seeded source of choices that can be used twice in one expression.
struct Dice(RefCell<StdRng>);

impl Dice {
    fn below(&self, n: usize) -> usize {
        self.0.borrow_mut().random_range(0..n)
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
    failed: usize,
    /// Those that DuckDB itself could not answer.
    unjudged: usize,
}

#[test]
fn random_queries_equal_duckdb() -> Result<()> {
    let worlds = env::var("WORLDS").unwrap_or("0..4".into());
    let (first, end) = worlds.split_once("..").context("write WORLDS as FIRST..END")?;
    let mut tally = Tally::default();
    for seed in first.parse()?..end.parse()? {
        explore(seed, &mut tally).with_context(|| format!("in world {seed}"))?;
        println!("after world {seed}: {tally:?}");
    }
    ensure!(tally.failed == 0 && tally.unjudged <= tally.equal / 1000, "{tally:?}");
    Ok(())
}

fn explore(seed: u64, tally: &mut Tally) -> Result<()> {
    let dice = Dice(StdRng::seed_from_u64(seed).into());
    let (workers, partitions) = (dice.pick(&[2, 3, 4]), dice.pick(&[8, 32]));
    let harness = Harness::start(&format!("--workers {workers} --copies 2 --partitions {partitions}"))?;
    // With this optimiser DuckDB 2.0.1 is itself wrong about once in 20,000 of these queries.
    harness.duckdb.execute("SET threads = 1; SET disabled_optimizers = 'statistics_propagation'")?;
    data::load(&harness, &dice)?;
    let queries = match env::var("SQL") {
        Ok(sql) => sql.split(';').map(String::from).collect(),
        Err(_) => {
            (0..QUERIES_IN_A_WORLD).map(|_| affordable_query(&harness, &dice)).collect::<Result<Vec<_>>>()?
        }
    };
    for sql in queries {
        let seed = dice.below(1 << 30);
        // Tables as small as these would seldom be partitioned.
        let without = if seed.is_multiple_of(3) { &OTHER_SHAPES[..] } else { &[] };
        let mut request = json!({"sql": sql, "seed": seed, "without": without});
        if dice.one_in(2) {
            request["max_step"] = json!(dice.pick(&[0.25, 0.5]));
        }
        let cpu = harness.cluster.cpu()?;
        let outcome = compare(&harness, &sql, request.clone());
        let cpu = harness.cluster.cpu()? - cpu;
        if cpu > COSTLY {
            println!("COSTLY in world {seed}: {cpu:.1?} of CPU\n  {request}{}", explain(&harness, &sql));
        }
        match outcome {
            Ok(estimated) => {
                tally.equal += 1;
                tally.estimated += usize::from(estimated);
            }
            Err(error) if error.is::<DuckDbError>() => {
                tally.unjudged += 1;
                println!("UNJUDGED in world {seed}: {}\n  {request}", error.root_cause());
            }
            Err(error) => {
                tally.failed += 1;
                println!(
                    "FAILED in world {seed}: {}\n  {request}{}",
                    error.root_cause(),
                    explain(&harness, &sql)
                );
            }
        }
    }
    Ok(())
}

fn affordable_query(harness: &Harness, dice: &Dice) -> Result<String> {
    'drawing: loop {
        let query = query::draw(dice);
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
fn compare(harness: &Harness, sql: &str, request: serde_json::Value) -> Result<bool> {
    let updates =
        harness.client().within(Duration::from_secs(60)).query(request)?.collect::<Result<Vec<_>>>()?;
    let (last, earlier) = updates.split_last().context("no update")?;
    last.table.must_answer(sql, &harness.duckdb)?;
    Ok(earlier.iter().any(|update| !update.table.rows.is_empty()))
}
