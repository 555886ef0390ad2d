//! What a partitioned lookup promises: DuckDB's answer for any number of large joins, with no table copied to any
//! worker, whichever owner is lost on the way. The tables are small, so the requests rule the other shapes out.

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Oracle, State, Update};
use serde_json::{Value, json};

use crate::files::files_in;
use crate::harness::Harness;

pub const OTHER_SHAPES: [&str; 4] =
    ["cached_lookups", "sought_lookups", "gathered_lookups", "shuffled_joins"];

/// Some of `account` are NULL, some are negative, some have no partner, and one is hot.
const ORDERS: &str = "SELECT i AS id, i % 3 AS g, (hash(i, 2) % 1000)::INTEGER AS v,
    CASE WHEN i % 5 = 0 THEN 7 WHEN i % 17 > 0 THEN (hash(i, 1) % 330000)::INTEGER - 900 END AS account,
    'a name of some length: ' || account AS name, (hash(i, 3) % 280000)::BIGINT AS item FROM range(400000) r(i)";
const ACCOUNTS: &str = "SELECT i::INTEGER AS id, 'a name of some length: ' || i AS name, NULLIF(hash(i, 4) % 1000, 5)::INTEGER AS w,
    (hash(i, 5) % 270000)::BIGINT AS favourite, CASE WHEN i % 999 = 0 THEN 8 ELSE i // 3 END::INTEGER AS family
    FROM range(-500, 300000) r(i)";
const ITEMS: &str = "SELECT i AS id, i * 1000003 AS code, (CASE WHEN i % 40000 = 9 THEN 1e6 ELSE i % 50 END)::DECIMAL(12, 2) AS cost,
    ['red', 'green', NULL][1 + i % 3] AS colour FROM range(270000) r(i)";

/// A star and a snowflake at once.
const SQL: &str = "SELECT o.g, f.colour, COUNT(*) AS n, SUM(o.v * a.w - i.cost - f.cost) AS gain FROM orders o \
    JOIN accounts a ON a.id = o.account JOIN items i ON i.id = o.item JOIN items f ON f.id = a.favourite GROUP BY 1, 2";

fn start(flags: &str) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    harness.load("orders", ORDERS, "--shard-key id")?;
    harness.load("accounts", ACCOUNTS, "")?;
    harness.load("items", ITEMS, "--shard-key id")?;
    Ok(harness)
}

fn request(sql: &str, step: f64) -> Value {
    json!({"sql": sql, "max_step": step, "without": OTHER_SHAPES})
}

fn check(harness: &Harness, sql: &str, lookups: usize) -> Result<Update> {
    let ask = |sql: &str| harness.client().query(request(sql, 0.25))?.finish();
    let plan = json!(ask(&format!("EXPLAIN {sql}"))?.table.rows).to_string();
    ensure!(plan.matches("partitioned lookup").count() == lookups, "{sql} is planned as {plan}");
    let last = ask(sql)?;
    last.table.must_answer(sql, &harness.duckdb)?;
    Ok(last)
}

fn bytes_moved(update: &Update) -> f64 {
    update.extra["bytes_moved"].as_f64().expect("it is a number")
}

#[test]
fn every_kind_of_join_is_exact_and_no_worker_fetches_a_table() -> Result<()> {
    let harness = start("--workers 3 --copies 1")?;
    let conditions = [
        "a.id = o.account",
        "a.name = o.name AND a.w < o.v",
        "a.family = o.account",
        "a.family = o.account AND a.w % 3 = o.g AND a.w < o.v",
        "a.id = o.account AND a.name LIKE '%77%'",
        // No right row passes its filter; and no right segment is even read.
        "a.id = o.account AND a.w % 2 = 3",
        "a.id = o.account AND a.w < 0",
    ];
    for sql in conditions.into_iter().flat_map(|on| crate::seek::each_kind("accounts", on)) {
        check(&harness, &sql, 1)?;
    }
    check(&harness, SQL, 3)?;
    let inside_another = "SELECT o.g, SUM(o.v) FROM orders o WHERE EXISTS (SELECT 1 FROM accounts a \
        JOIN items i ON i.code = a.favourite * 1000003 WHERE a.family = o.account AND i.cost > a.w % 60) GROUP BY 1";
    check(&harness, inside_another, 2)?;
    check(&harness, "SELECT MEDIAN(o.v + a.w) FROM orders o JOIN accounts a ON a.family = o.account", 1)?;
    // The same join, cached, shows that a fetched segment would be seen.
    let fetched = || files_in(&harness.cluster.node("worker-0")?.data_dir, "cache").map(|files| files.len());
    assert_eq!(fetched()?, 0);
    harness.check(SQL)?;
    assert_ne!(fetched()?, 0);
    Ok(())
}

#[test]
fn an_index_is_kept_for_other_queries_but_has_the_rows_of_its_own_snapshot() -> Result<()> {
    // With one copy, building the index moves rows, and both runs have their tasks on the same workers.
    let harness = start("--workers 3 --copies 1")?;
    let sql = "SELECT SUM(a.w + a.favourite) FROM orders o JOIN accounts a ON a.id = o.account WHERE o.v = 1";
    let first = check(&harness, sql, 1)?;
    let [cold, warm] = [&first, &check(&harness, sql, 1)?].map(bytes_moved);
    ensure!(3.0 * warm < cold, "{cold} bytes moved, and then {warm}");

    let mut updates = harness.client().query(request(sql, 0.25))?;
    let token = updates.next().context("no update")??.resume;
    harness.load("accounts", &ACCOUNTS.replace("-500, 300000", "290000, 330000"), "")?;
    check(&harness, sql, 1)?;
    let delete = "DELETE FROM accounts WHERE w < 100";
    harness.client().answer(delete)?;
    harness.duckdb.execute(delete)?;
    check(&harness, sql, 1)?;
    let mut resumed = request(sql, 0.25);
    resumed["resume"] = json!(token);
    assert_eq!(harness.client().query(resumed)?.finish()?.table.rows, first.table.rows);
    Ok(())
}

#[test]
fn keys_without_a_partner_stay_at_home() -> Result<()> {
    let harness = start("--workers 3")?;
    // Long keys, so that they are most of what moves. Only the first join finds nearly every one.
    let moved = |filter: &str| {
        let sql = format!("SELECT COUNT(*) FROM orders o JOIN accounts a ON a.name = o.name WHERE {filter}");
        let last = harness.client().query(request(&sql, 0.05))?.finish()?;
        last.table.must_answer(&sql, &harness.duckdb).map(|()| bytes_moved(&last))
    };
    moved("true")?;
    let (all, few) = (moved("true")?, moved("a.w % 100 = 0")?);
    ensure!(3.0 * few < all, "{few} bytes moved with few partners, and {all} with many");
    Ok(())
}

/// Every worker both probes and owns. One is lost early, and another once the first one's ranges have been rebuilt.
fn survive(harm: impl Fn(&Harness, &str) -> Result<()>) -> Result<()> {
    let harness = start("--workers 4 --copies 3")?;
    let mut updates = harness.client().query(request(SQL, 0.004))?;
    for (worker, read) in [("worker-0", 0.01), ("worker-1", 0.2)] {
        let reached = updates.find(|it| it.as_ref().map_or(true, |it| it.inputs["o"] >= read));
        ensure!(reached.context("the stream ended too soon")??.state != State::Exact, "it was over at once");
        harm(&harness, worker)?;
    }
    harness.question("gains", SQL)?.must_be_exact(&updates.finish()?)?;
    // A new query finds the owners gone, however soon the first one was over.
    check(&harness, &SQL.replace("GROUP BY", "WHERE a.w % 9 = 0 GROUP BY"), 3).map(drop)
}

#[test]
fn killed_owners_are_done_without() -> Result<()> {
    survive(|harness, worker| harness.cluster.kill(worker))
}

#[test]
fn paused_owners_are_done_without() -> Result<()> {
    survive(|harness, worker| harness.cluster.pause(worker))
}

#[test]
fn an_owner_that_comes_back_has_lost_its_ranges_and_nothing_else() -> Result<()> {
    survive(|harness, worker| harness.cluster.kill(worker).and_then(|()| harness.cluster.start(worker)))
}

/// With one thread, a worker whose tasks all wait must still serve the others.
#[test]
fn a_join_under_a_merge_tree_is_exact() -> Result<()> {
    let harness = start("--workers 40 --partitions 64 --worker-flag=--threads=1")?;
    check(&harness, SQL, 3)?;
    harness.cluster.kill("worker-3")?;
    check(&harness, &SQL.replace("GROUP BY", "WHERE a.w % 9 = 0 GROUP BY"), 3).map(drop)
}
