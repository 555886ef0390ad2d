//! What a shuffled join promises: DuckDB's answer for every kind of join and skew, within its memory, whichever
//! sender or owner is lost on the way. The tables are small, so the requests rule the cheaper shapes out.

use anyhow::{Context, Result, ensure};
use ballpark_referee::{State, Update, Updates};
use serde_json::{Value, json};

use crate::harness::Harness;

/// Neither is sharded by a join key. In `k`, some values are NULL and some have no partner. In `hot`, half of the
/// rows have one value, which one row has as its `id`. In `few`, a few values fill both tables.
const TRIPS: &str = "SELECT i AS id, CASE WHEN i % 17 > 0 THEN (hash(i, 1) % 90000)::BIGINT END AS k,
    CASE WHEN i % 2 = 0 THEN 7 ELSE 10 + i END AS hot, CASE WHEN i % 4 = 0 THEN i % 3 ELSE 10 + i END AS few,
    'k' || hash(i, 1) % 90000 AS name, i % 3 AS g, (hash(i, 2) % 1000)::INTEGER AS v FROM range(400000) r(i)";
const BIDS: &str = "SELECT i AS id, CASE WHEN i % 13 > 0 THEN (hash(i, 3) % 120000)::BIGINT END AS k,
    CASE WHEN i % 2 = 0 THEN 7 ELSE 10 + i END AS hot, CASE WHEN i % 500 = 0 THEN i % 3 ELSE 10 + i END AS few,
    'k' || hash(i, 3) % 120000 AS name, i % 2 AS g, (hash(i, 4) % 1000)::INTEGER AS v FROM range(200000) r(i)";

/// The comparison keeps both sides from being folded, so that rows travel.
const SQL: &str = "SELECT t.g, COUNT(*) AS n, SUM(t.v - b.v) AS gap \
                   FROM trips t JOIN bids b ON b.k = t.k AND t.v > b.v GROUP BY t.g";

fn start(flags: &str) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    harness.load("trips", TRIPS, "--shard-key id")?;
    harness.load("bids", BIDS, "--shard-key id")?;
    Ok(harness)
}

fn request(sql: &str, without: &[&str]) -> Value {
    json!({"sql": sql, "max_step": 0.1, "without": ([without, &["cached_lookups", "gathered_lookups"]].concat())})
}

/// Requires DuckDB's answer from a shuffle, and returns what EXPLAIN ANALYZE says of it.
fn check(harness: &Harness, sql: &str, without: &[&str]) -> Result<String> {
    let answer = |sql: &str| anyhow::Ok(harness.client().query(request(sql, without))?.finish()?.table);
    answer(sql)?.must_answer(sql, &harness.duckdb)?;
    let lines = answer(&format!("EXPLAIN ANALYZE {sql}"))?.rows;
    let analysis = lines.iter().filter_map(|row| row[0].as_str()).collect::<Vec<_>>().join("\n");
    ensure!(analysis.contains("shuffle: "), "{sql} was not shuffled: {analysis}");
    Ok(analysis)
}

fn number_after(words: &str, analysis: &str) -> Result<f64> {
    let rest = analysis.split_once(words).with_context(|| format!("no \"{words}\" in: {analysis}"))?.1;
    Ok(rest.split_whitespace().next().context("no number")?.parse()?)
}

fn read_until(updates: &mut Updates, wanted: impl Fn(&Update) -> bool) -> Result<Update> {
    updates.find(|update| update.as_ref().map_or(true, &wanted)).context("the stream ended too soon")?
}

#[test]
fn every_kind_of_join_is_exact_under_every_skew() -> Result<()> {
    let harness = start("--workers 3")?;
    let conditions = [
        "b.k = t.k",
        "b.k = t.k AND b.v < t.v",
        "b.name = t.name AND b.g = t.g",
        "b.id = t.hot AND b.v < t.v",
        "b.hot = t.id AND b.v < t.v",
        "b.few = t.few AND b.v < t.v",
        "b.hot = t.hot AND b.id % 2 + t.g < 9 AND b.id < 40",
        // No right row passes its filter; and no right segment is even read.
        "b.k = t.k AND b.v % 2 = 3",
        "b.k = t.k AND b.id < 0",
    ];
    for on in conditions {
        let measures = "t.g, COUNT(*), SUM(t.v)";
        for join in ["JOIN", "LEFT JOIN"] {
            let sql = format!(
                "SELECT {measures}, SUM(b.v), MAX(b.v) FROM trips t {join} bids b ON {on} GROUP BY 1"
            );
            check(&harness, &sql, &[])?;
        }
        for test in ["EXISTS", "NOT EXISTS"] {
            let sql = format!(
                "SELECT {measures} FROM trips t WHERE {test} (SELECT 1 FROM bids b WHERE {on}) GROUP BY 1"
            );
            check(&harness, &sql, &[])?;
        }
    }
    Ok(())
}

#[test]
fn a_hot_key_on_either_side_floods_no_owner() -> Result<()> {
    let harness = start("--workers 8")?;
    // The filter leaves the left side little to send, so that the right side's hot key is what counts.
    for on in ["b.id = t.hot", "b.hot = t.id AND t.id % 8 = 7"] {
        let sql = format!("SELECT SUM(t.v - b.v) FROM trips t JOIN bids b ON {on} AND b.v < t.v");
        let imbalance = |without| {
            let analysis = check(&harness, &sql, without)?;
            anyhow::Ok(
                number_after("fullest joined", &analysis)? / number_after("a range averages", &analysis)?,
            )
        };
        let (split, whole) = (imbalance(&[])?, imbalance(&["hot_key_splitting"])?);
        ensure!(
            split < 2.0 && split < whole,
            "on {on}, the fullest range has {split} times the mean; unsplit, {whole}"
        );
    }
    Ok(())
}

#[test]
fn rows_without_a_partner_stay_at_home() -> Result<()> {
    let harness = start("--workers 3")?;
    let sql = "SELECT SUM(t.v - b.v) FROM trips t JOIN bids b ON b.k = t.k AND b.v < t.v WHERE b.id < 1000";
    let analysis = check(&harness, sql, &[])?;
    let passed = number_after("key summaries:", &analysis)?;
    let asked = number_after(&format!("{passed} of"), &analysis)?;
    ensure!(asked > 100_000.0 && passed < 0.03 * asked, "{analysis}");
    ensure!(!check(&harness, sql, &["key_summaries"])?.contains("key summaries"));
    Ok(())
}

#[test]
fn a_join_that_spills_goes_on_estimating_and_ends_exact() -> Result<()> {
    let harness = start("--workers 3 --worker-flag=--shuffle-memory=0")?;
    let updates: Vec<Update> = harness.client().query(request(SQL, &[]))?.collect::<Result<_>>()?;
    let mut estimated: Vec<_> =
        updates.iter().filter(|it| it.states_an_interval()).map(|it| &it.inputs).collect();
    estimated.dedup();
    ensure!(estimated.len() >= 3, "estimates came only at {estimated:?}");
    harness.question("gaps", SQL)?.must_be_exact(updates.last().context("no update")?)?;
    ensure!(number_after("hot keys split,", &check(&harness, SQL, &[])?)? > 0.0, "nothing spilled");
    Ok(())
}

/// Every worker both sends and owns. Harms one while both sides are partly read and parcels are everywhere, and
/// another once the right side is whole, as that of an outer join is from the first round on.
fn survive(harm: impl Fn(&Harness, &str) -> Result<()>) -> Result<()> {
    let harness = start("--workers 4 --copies 3")?;
    let outer = SQL.replace("JOIN", "LEFT JOIN");
    for (worker, sql, right_is_whole) in [("worker-0", SQL, false), ("worker-1", &outer, true)] {
        let mut request = request(sql, &[]);
        // Many small rounds, and a target that is never met, so that the right side is not hurried.
        (request["max_step"], request["until"]) = (json!(0.004), json!(1e-12));
        let mut updates = harness.client().query(request)?;
        let reached = read_until(&mut updates, |update| update.inputs["t"] >= 0.05)?;
        harm(&harness, worker)?;
        ensure!((reached.inputs["b"] == 1.0) == right_is_whole, "harmed at {:?}", reached.inputs);
        ensure!(reached.state != State::Exact, "the query was over before {worker} was harmed");
        harness.question("gaps", sql)?.must_be_exact(&updates.finish()?)?;
    }
    Ok(())
}

#[test]
fn killed_workers_are_done_without() -> Result<()> {
    survive(|harness, worker| harness.cluster.kill(worker))
}

#[test]
fn paused_workers_are_done_without() -> Result<()> {
    survive(|harness, worker| harness.cluster.pause(worker))
}

#[test]
fn a_worker_that_comes_back_has_lost_its_parcels_and_nothing_else() -> Result<()> {
    survive(|harness, worker| harness.cluster.kill(worker).and_then(|()| harness.cluster.start(worker)))
}
