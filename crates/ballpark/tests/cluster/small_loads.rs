//! Small loads are sampled apart from the rest of their table. They may still hold, or join, what decides an answer.

use anyhow::Result;
use serde_json::json;

use crate::harness::Harness;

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
