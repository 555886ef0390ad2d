//! Small loads are sampled apart from the rest of their table. They may still hold, or join, what decides an answer.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use ballpark_referee::{Oracle, State, Update};
use ballpark_storage::Segment;
use serde_json::json;

use crate::files::files_in;
use crate::harness::Harness;
use crate::rounds::{assert_same_estimates, read_until};
use crate::side_files::plan;

fn orders(range: &str, key: &str, value: &str) -> String {
    format!("SELECT ({key})::BIGINT AS k, ({value})::INTEGER AS v FROM range({range}) r(i)")
}

fn accounts(range: &str, weight: &str) -> String {
    format!("SELECT i AS k, ({weight})::INTEGER AS w FROM range({range}) r(i)")
}

#[test]
fn outliers_and_hot_keys_on_either_side_of_a_small_load_are_covered() -> Result<()> {
    let harness = Harness::start("--workers 2 --partitions 4")?;
    let usual = "1 + hash(i) % 9";
    harness.load("orders", &orders("600000", "i % 290000", usual), "--shard-key k")?;
    harness.load(
        "accounts",
        &accounts("280000", &format!("IF(i % 70000 = 5, 3000, {usual})")),
        "--shard-key k",
    )?;
    // New orders of old heavy accounts, new heavy accounts of old orders, a key that is hot only here, and second rows.
    harness.load(
        "orders",
        &orders("20000", "IF(i < 400, i % 4 * 70000 + 5, IF(i % 2 = 0, 77, i * 14))", usual),
        "",
    )?;
    harness.load(
        "accounts",
        &accounts("279000, 290000", &format!("IF(i % 4000 = 1, 100000, {usual})")),
        "",
    )?;
    harness.load("orders", &orders("3000", "i * 90", &format!("IF(i % 1000 = 3, 50000, {usual})")), "")?;

    for sql in [
        "SELECT o.v % 3, SUM(o.v * a.w), COUNT(*) FROM orders o JOIN accounts a ON a.k = o.k GROUP BY 1",
        "SELECT k, SUM(v) FROM orders WHERE k % 90 = 0 AND k < 9000 GROUP BY 1",
    ] {
        let question = harness.question("small loads", sql)?;
        question.must_be_exact(&harness.client().query(json!({"sql": sql, "max_step": 0.2}))?.finish()?)?;
        harness.coverage(&question, 100)?.must_be_honest()?;
    }
    Ok(())
}

/// Half of each sum is in small loads, and groups 3 and 4 are in nothing else.
fn start_with_small_loads(flags: &str) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    let rows = |range: &str, group: &str, value: &str| {
        format!("SELECT i AS k, ({group})::INTEGER AS g, ({value})::INTEGER AS v FROM range({range}) r(i)")
    };
    harness.load("orders", &rows("400000", "i % 3", "hash(i) % 100"), "--shard-key k")?;
    harness.load("orders", &rows("400000, 430000", "i % 4", "hash(i) % 100"), "")?;
    harness.load("orders", &rows("430000, 433000", "4", "IF(i % 500 = 0, 90000, i % 7)"), "")?;
    harness.change("UPDATE orders SET v = v + 20000 WHERE k % 400 = 1")?;
    Ok(harness)
}

const BY_GROUP: &str = "SELECT g, SUM(v), COUNT(*) FROM orders GROUP BY 1 ORDER BY 1";

#[test]
fn small_loads_are_covered_as_a_stratum_of_their_own_whether_dealt_or_not() -> Result<()> {
    let harness = start_with_small_loads("--workers 2 --partitions 32 --layout auto")?;
    let only_theirs = "SELECT k % 5, AVG(v) FROM orders WHERE k BETWEEN 400000 AND 429999 GROUP BY 1";
    let judge = |name: &str| {
        [BY_GROUP, only_theirs].into_iter().try_for_each(|sql| {
            harness.coverage(&harness.question(name, sql)?, 100)?.must_be_honest()?;
            harness.check(sql)
        })
    };
    harness.change("DELETE FROM orders WHERE k % 1000 = 2")?;
    judge("as stored")?;
    harness.client().answer("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM orders")?;
    ensure!(plan(&harness, BY_GROUP, &[])?.contains("dealt at random"));
    judge("dealt")
}

#[test]
fn only_a_holder_reads_small_loads_and_any_holder_gives_the_same_estimates() -> Result<()> {
    let harness = start_with_small_loads("--workers 6 --partitions 8 --copies 2 --coordinators 2")?;
    let nodes = harness.cluster.nodes()?;
    // The readers do fetch the UPDATE's mask file, which has fewer rows than the loads.
    let is_a_load = |path: &PathBuf| Segment::open(path).is_ok_and(|it| it.info().stored_rows >= 3000);
    let cached = || {
        nodes.iter().flat_map(|node| files_in(&node.data_dir, "cache")).flatten().filter(is_a_load).count()
    };
    let request = json!({"sql": BY_GROUP, "seed": 5, "max_step": 0.1});
    let first = || read_until(&mut harness.client().query(request.clone())?, Update::states_an_interval);
    let calm = first()?;
    harness.check(BY_GROUP)?;
    ensure!(cached() == 0, "a worker fetched a small load");

    for worker in (0..6).map(|number| format!("worker-{number}")) {
        harness.cluster.pause(&worker)?;
        let estimate = first();
        harness.cluster.resume(&worker)?;
        assert_same_estimates(&estimate?, &calm);
    }
    let last =
        harness.client().query(json!({"sql": BY_GROUP, "max_step": 0.1, "resume": calm.resume}))?.finish()?;
    ensure!(last.state == State::Exact, "{}", last.line);
    last.table.must_answer(BY_GROUP, &harness.duckdb)?;

    // A key's rows must be together here, so every reader takes its part of the small loads.
    harness.check("SELECT k, SUM(v) FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5")?;
    ensure!(cached() > 0, "the caches are elsewhere");
    Ok(())
}
