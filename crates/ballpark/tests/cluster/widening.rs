//! A many-to-one join is read as columns from its first asking, and stays right whatever happens to its partner.

use anyhow::{Result, ensure};
use ballpark_referee::{Oracle, State, Table};
use serde_json::{Value, json};

use crate::harness::Harness;

/// What a query does without, to have every join made as a step.
pub const IN_STEPS: &[&str] = &["joined_columns"];

/// Some have no account, and some have one that has yet to come. The first thousand accounts are the busiest.
const ORDERS: &str = "SELECT i AS id, i % 4 AS g, (hash(i) % 1000)::INTEGER AS v, \
    CASE WHEN i % 17 > 0 THEN hash(i, 1) % IF(i % 3 = 0, 1000, 50000) END::INTEGER AS account, \
    DATE '2026-01-01' + (i // 4000)::INTEGER AS day FROM range(500000) r(i)";
/// Its key is a text and a number.
const PLANS: &str =
    "SELECT 'p' || i AS name, w::INTEGER AS w, i * 1.5 AS fee FROM range(800) r(i), range(100) s(w)";
const CHAIN: &str = "SELECT g, COUNT(*), SUM(v * fee) FROM orders o JOIN accounts a ON a.id = o.account \
    LEFT JOIN plans p ON p.name = a.plan AND p.w = a.w WHERE a.w > 20 GROUP BY 1";

fn accounts(range: &str) -> String {
    format!(
        "SELECT i AS id, NULLIF(hash(i, 2) % 100, 7)::INTEGER AS w, 'p' || i % 900 AS plan FROM range({range}) r(i)"
    )
}

fn start() -> Result<Harness> {
    let harness = Harness::start("--workers 3 --copies 2 --partitions 4")?;
    harness.load("orders", ORDERS, "--shard-key id --time-column day")?;
    harness.load("accounts", &accounts("45000"), "--shard-key plan")?;
    harness.load("plans", PLANS, "")?;
    Ok(harness)
}

fn answer_without(harness: &Harness, sql: &str, without: &[&str]) -> Result<Table> {
    Ok(harness.client().query(json!({"sql": sql, "without": without}))?.finish()?.table)
}

pub fn plan_without(harness: &Harness, sql: &str, without: &[&str]) -> Result<String> {
    let lines = answer_without(harness, &format!("EXPLAIN {sql}"), without)?.rows.concat();
    Ok(lines.iter().filter_map(Value::as_str).collect::<Vec<_>>().join(
        "
",
    ))
}

/// Requires DuckDB's answer, and returns the plan.
pub fn check_without(harness: &Harness, sql: &str, without: &[&str]) -> Result<String> {
    answer_without(harness, sql, without)?.must_answer(sql, &harness.duckdb)?;
    plan_without(harness, sql, without)
}

/// Requires DuckDB's answer, and that so many joins are read as columns.
fn check(harness: &Harness, sql: &str, joins: usize) -> Result<String> {
    let plan = check_without(harness, sql, &[])?;
    ensure!(plan.matches("joined columns").count() == joins, "{sql}\n{plan}");
    Ok(plan)
}

fn change(harness: &Harness, sql: &str) -> Result<()> {
    harness.client().answer(sql)?;
    harness.duckdb.execute(sql)
}

#[test]
fn many_to_one_joins_are_read_as_columns_and_others_are_not() -> Result<()> {
    let harness = start()?;
    let claims = "SELECT (hash(i) % 600000)::INTEGER AS order_id, i % 50 AS paid FROM range(40000) r(i)";
    harness.load("claims", claims, "")?;
    let chain = check(&harness, CHAIN, 2)?;
    ensure!(!chain.contains("ripple") && !chain.contains("measured"), "{chain}");
    ensure!(!plan_without(&harness, CHAIN, IN_STEPS)?.contains("joined columns"));
    let smaller = check(
        &harness,
        "SELECT g, SUM(paid) FROM claims c JOIN orders o ON o.id = c.order_id GROUP BY 1",
        1,
    )?;
    ensure!(smaller.starts_with("sample claims"), "{smaller}");
    let joined = "FROM orders o JOIN accounts a ON a.id = o.account";
    for (joins, sql) in [
        (1, format!("SELECT COUNT(*) {joined}")),
        (
            1,
            format!("SELECT plan, COUNT(*), MAX(w) {joined} AND a.w <> o.g WHERE plan LIKE 'p1%' GROUP BY 1"),
        ),
        (2, format!("SELECT g, COUNT(DISTINCT w), MEDIAN(w) {joined} GROUP BY 1")),
        (1, format!("SELECT g, RANK() OVER (ORDER BY SUM(w)) {joined} GROUP BY 1")),
        (
            1,
            "SELECT COUNT(*), SUM(v) FROM orders o LEFT JOIN accounts a ON a.id = o.account WHERE w IS NULL"
                .into(),
        ),
        // The side that is widened is looked up, and then aligned.
        (1, format!("SELECT SUM(paid) FROM claims c WHERE paid IN (SELECT v - w {joined} WHERE v < 90)")),
        (
            1,
            format!("SELECT SUM(p.v * w) FROM orders p LEFT JOIN (SELECT o.id, w {joined}) s ON s.id = p.id"),
        ),
        (
            1,
            "SELECT COUNT(*), SUM(w) FROM orders o LEFT JOIN accounts a ON a.id = o.account AND w > 50"
                .into(),
        ),
        (0, "SELECT COUNT(*), SUM(v) FROM orders o JOIN claims c ON c.paid = o.account".into()),
        (0, "SELECT SUM(o.v * p.g) FROM orders o JOIN orders p ON p.id = o.id".into()),
    ] {
        check(&harness, &sql, joins)?;
    }
    Ok(())
}

#[test]
fn an_aggregation_with_no_estimates_scans_joined_columns_too() -> Result<()> {
    let harness = start()?;
    let joined = "FROM orders o JOIN accounts a ON a.id = o.account LEFT JOIN plans p ON p.name = a.plan AND p.w = a.w";
    let queries = [
        format!(
            "SELECT g, BIT_XOR(v + a.w), COUNT(fee) {joined} WHERE a.id % 5 > 0 AND 100 % (a.id % 5) < v GROUP BY 1"
        ),
        format!("SELECT plan, BIT_XOR(o.id) {joined} WHERE plan LIKE 'p8%' AND fee IS NULL GROUP BY 1"),
    ];
    for (changed, joins) in [
        ("UPDATE accounts SET w = w + 1 WHERE id % 3 = 0", 0),
        ("INSERT INTO accounts VALUES (12, 33, 'p801')", 2),
        ("DELETE FROM accounts WHERE id = 12", 0),
    ] {
        change(&harness, changed)?;
        for sql in &queries {
            let plan = check_without(&harness, sql, &[])?;
            ensure!(plan.starts_with("exact only") && plan.matches(" Join").count() == joins, "{plan}");
        }
    }
    Ok(())
}

#[test]
fn a_key_that_repeats_is_found_before_any_estimate_and_tried_again_once_it_is_corrected() -> Result<()> {
    let harness = start()?;
    check(&harness, CHAIN, 2)?;
    change(&harness, "INSERT INTO accounts VALUES (12, 33, 'twin')")?;
    ensure!(
        plan_without(&harness, CHAIN, &[])?.contains("joined columns: accounts"),
        "the statistics cannot know"
    );
    let updates =
        harness.client().query(json!({"sql": CHAIN, "max_step": 0.2}))?.collect::<Result<Vec<_>>>()?;
    ensure!(updates.iter().any(|update| update.state != State::Exact && update.states_an_interval()));
    updates[updates.len() - 1].table.must_answer(CHAIN, &harness.duckdb)?;

    // The accounts are looked up, and still have their plans' columns.
    check(&harness, CHAIN, 1)?;
    harness.load("accounts", &accounts("45000, 46000"), "")?;
    ensure!(
        !plan_without(&harness, CHAIN, &[])?.contains("joined columns: accounts"),
        "a load cannot mend it"
    );
    change(&harness, "UPDATE plans SET fee = 2 WHERE w % 2 = 0")?;
    check(&harness, CHAIN, 1)?;
    change(&harness, "DELETE FROM accounts WHERE plan = 'twin'")?;
    check(&harness, CHAIN, 2).map(drop)
}

/// A few rows then carry half of each sum, and a sample that lacked them would be sure of far too little.
#[test]
fn a_partner_that_is_raised_or_comes_late_reaches_the_intervals() -> Result<()> {
    let harness = start()?;
    let sql = "SELECT g, SUM(w) AS w FROM orders o JOIN accounts a ON a.id = o.account GROUP BY 1";
    check(&harness, sql, 1)?;
    for changed in [
        "UPDATE accounts SET w = 2000000 WHERE id = 30011",
        "INSERT INTO accounts VALUES (47123, 900000000, 'late')",
    ] {
        change(&harness, changed)?;
        check(&harness, sql, 1)?;
        for verdict in harness.coverage(&harness.question(changed, sql)?, 60)?.verdicts() {
            ensure!(!verdict.short, "{verdict}");
        }
    }
    Ok(())
}
