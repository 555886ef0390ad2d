//! Lookups find every partner: those that send keys to their owners, and those that sift the left side by the keys that
//! were gathered.

use anyhow::{Context, Result, ensure};
use ballpark_referee::Oracle;
use serde_json::{Value, json};

use crate::harness::Harness;
use crate::waits::eventually;

const PARTITIONED: [&str; 3] = ["cached_lookups", "gathered_lookups", "shuffled_joins"];

/// Some of `account` are NULL, some have no partner, and one is hot. It is narrower than the key that it joins.
const ORDERS: &str = "SELECT (hash(i) % 60000)::BIGINT AS k, i % 3 AS g, (hash(i, 2) % 1000)::INTEGER AS v,
    CASE WHEN i % 5 = 0 THEN 7 WHEN i % 17 > 0 THEN hash(i, 1) % 450000 END::INTEGER AS account,
    'a' || account AS name, (k % 500)::INTEGER AS of_key,
    TIMESTAMP '2026-01-01' + to_seconds((hash(i, 3) % 900000)::BIGINT) AS placed FROM range(500000) r(i)";

/// Accounts come in three loads, whose keys partly overlap. The last is small. No key repeats in `uniques`.
fn start() -> Result<Harness> {
    let harness = Harness::start("--workers 3 --copies 1")?;
    harness.load("orders", ORDERS, "--shard-key k")?;
    for keys in ["range(200000)", "range(190000, 400000)", "range(-50, 400000, 997)"] {
        let accounts = format!(
            "SELECT i AS id, 'a' || i AS name, (hash(i, 4) % 1000)::INTEGER AS w, (i % 400)::INTEGER AS kind, \
             TIMESTAMP '2026-01-01' + to_minutes(i % 15000) AS opened FROM {keys} r(i)"
        );
        harness.load("accounts", &accounts, "--shard-key id")?;
        if !keys.starts_with("range(1") {
            let unique = format!(
                "FROM ({accounts}) WHERE id % 7 <> 3 AND (id < 0 OR id > 200000) = {}",
                keys.contains('-')
            );
            let nulls = "SELECT * REPLACE (NULLIF(id, 11) AS id, NULLIF(w, 5) AS w)";
            harness.load("uniques", &format!("{nulls} {unique}"), "--shard-key id")?;
        }
        harness.load("names", &accounts, "--shard-key name")?;
    }
    Ok(harness)
}

fn check(harness: &Harness, sql: &str, without: &[&str], shape: &str) -> Result<()> {
    let answer = |sql: &str| {
        let request = json!({"sql": sql, "max_step": 0.25, "without": without});
        anyhow::Ok(harness.client().query(request)?.finish()?.table)
    };
    let plan = Value::from(answer(&format!("EXPLAIN {sql}"))?.rows.concat()).to_string();
    ensure!(plan.contains(shape), "{sql} has no {shape} join: {plan}");
    answer(sql)?.must_answer(sql, &harness.duckdb)
}

/// An inner, a left, a semi and an anti join.
pub fn each_kind(table: &str, on: &str) -> [String; 4] {
    let (select, exists) =
        ("SELECT o.g, COUNT(*), SUM(o.v)", format!("EXISTS (SELECT 1 FROM {table} a WHERE {on})"));
    [
        format!("{select}, SUM(a.w) FROM orders o JOIN {table} a ON {on} GROUP BY 1"),
        format!("{select}, SUM(a.w) FROM orders o LEFT JOIN {table} a ON {on} GROUP BY 1"),
        format!("{select} FROM orders o WHERE {exists} GROUP BY 1"),
        format!("{select} FROM orders o WHERE NOT {exists} GROUP BY 1"),
    ]
}

#[test]
fn a_partitioned_table_yields_every_partner() -> Result<()> {
    let harness = start()?;
    let joins = [
        ("accounts", "a.id = o.account"),
        ("accounts", "a.kind % 3 = o.g AND a.id = o.account - 20 AND a.w < o.v"),
        ("accounts", "a.id = o.account AND a.name LIKE '%7%'"),
        ("uniques", "a.id = o.account - 60"),
        ("uniques", "a.id = o.account AND a.id + a.kind > o.v AND a.w < 700"),
        ("uniques", "a.id = o.account AND a.name >= o.name"),
        ("names", "a.name = o.name"),
    ];
    for sql in joins.into_iter().flat_map(|(table, on)| each_kind(table, on)) {
        check(&harness, &sql, &PARTITIONED, "partitioned")?;
    }
    Ok(())
}

/// Workers hand an index on from one edition of a table to the next.
#[test]
fn a_lookup_has_the_rows_of_its_own_snapshot() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load("orders", ORDERS, "--shard-key k")?;
    let [sql, ..] = each_kind("accounts", "a.id = o.account - 1000");
    let other = "SELECT SUM(a.u) FROM orders o JOIN accounts a ON a.id = o.account - 1000";
    let load = |keys: &str, w: &str| {
        let accounts = format!("SELECT i AS id, ({w})::INTEGER AS w, i % 5 AS u FROM range({keys}) r(i)");
        harness.load("accounts", &accounts, "--shard-key id")
    };
    let check_both =
        || check(&harness, &sql, &PARTITIONED, "partitioned").and(check(&harness, &sql, &[], "cached"));
    let segments = || {
        let status: Value = serde_json::from_str(&harness.client().get("/v1/status")?)?;
        anyhow::Ok(
            status["tables"][0]["segments"].as_u64().filter(|_| status["tables"][0]["name"] == "accounts"),
        )
    };

    load("0, 400000, 2", "NULLIF(i % 9, 4)")?;
    let ask = |request: Value| harness.client().query(request);
    let mut updates = ask(json!({"sql": other}))?;
    let (token, at_first) = (updates.next().context("no update")??.resume, updates.finish()?.table.rows);
    check_both()?;
    // Keys below, above and between the others, with values of their own. Four small loads are merged.
    let large = segments()?.context("no accounts")?;
    for (keys, w) in
        [("-900, 0", "50"), ("400001, 400900", "i % 70"), ("1, 999, 2", "NULL"), ("1001, 1999, 2", "8")]
    {
        load(keys, w)?;
        check_both()?;
    }
    eventually("they were merged", || Ok(segments()? < Some(large + 4)))?;
    check_both()?;

    // An index of a later snapshot is no use to an earlier one.
    check(&harness, other, &PARTITIONED, "partitioned")?;
    assert_eq!(
        ask(json!({"sql": other, "without": PARTITIONED, "resume": token}))?.finish()?.table.rows,
        at_first
    );

    // Keys that repeat, and then another table with as many rows as the first had.
    load("0, 400, 2", "3")?;
    check_both()?;
    harness.client().answer("DROP TABLE accounts")?;
    harness.duckdb.execute("DROP TABLE accounts")?;
    load("1, 400001, 2", "i % 11")?;
    check_both()
}

#[test]
fn a_selective_filter_changes_the_shape() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load(
        "orders",
        "SELECT i AS id, i * 7 % 1500000 AS account FROM range(4000000) r(i)",
        "--shard-key id",
    )?;
    harness.load("accounts", "SELECT i AS id, i % 1000 AS w FROM range(1500000) r(i)", "--shard-key id")?;
    let uncached = &["cached_lookups"][..];
    for (below, without, shape) in [
        (900, &[][..], "joined columns"),
        (10, &[], "joined columns"),
        (900, &["joined_columns"], "cached"),
        (10, &["joined_columns"], "gathered"),
        (900, uncached, "partitioned"),
        (220, uncached, "partitioned"),
    ] {
        let sql =
            format!("SELECT COUNT(*) FROM orders o JOIN accounts a ON a.id = o.account WHERE a.w < {below}");
        check(&harness, &sql, without, shape)?;
    }
    Ok(())
}

/// The outliers of a gathered table are gathered after the cached lookups are made, and its rows before.
#[test]
fn a_cached_lookup_is_whole_beside_a_gathered_one_with_outliers() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load("orders", ORDERS, "--shard-key k")?;
    let accounts =
        "SELECT i AS id, i % 200 AS w, IF(i % 9000 = 0, 1e6, i % 7) AS fee FROM range(400000) r(i)";
    harness.load("accounts", accounts, "--shard-key id")?;
    harness.load("kinds", "SELECT i AS g, i + 1 AS factor FROM range(3) r(i)", "")?;
    let sql = "SELECT SUM(a.fee * k.factor) FROM orders o JOIN accounts a ON a.id = o.account \
               JOIN kinds k ON k.g = o.g WHERE a.w = 0";
    check(&harness, sql, &[], "joined columns")?;
    check(&harness, sql, &["joined_columns"], "gathered")
}

#[test]
fn sifting_by_gathered_keys_loses_no_match() -> Result<()> {
    let harness = start()?;
    let conditions = [
        "a.id = o.account AND a.w = 5",
        "a.kind = o.of_key AND a.id < 30",
        "a.kind = o.of_key AND a.opened = date_trunc('minute', o.placed) AND a.w < 9",
    ];
    for sql in conditions.into_iter().flat_map(|on| each_kind("accounts", on)) {
        check(&harness, &sql, &["cached_lookups"], "gathered")?;
    }
    Ok(())
}
