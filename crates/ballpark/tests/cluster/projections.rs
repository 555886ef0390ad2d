//! A query has the same answer whether it reads tables or their projections, whatever happens to either.

use std::collections::HashSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use ballpark_referee::Oracle;
use serde_json::{Value, json};

use crate::files::files_of;
use crate::greedy::peak_mebibytes;
use crate::harness::Harness;
use crate::waits::eventually;

/// Some have no account, and some have one that has yet to come.
fn orders(range: &str) -> String {
    format!(
        "SELECT i AS id, i % 4 AS g, (hash(i) % 1000)::INTEGER AS v, 'r' || i % 3 AS region, \
         CASE WHEN i % 17 > 0 THEN hash(i, 1) % 50000 END::INTEGER AS account, \
         DATE '2026-01-01' + (i // 4000)::INTEGER AS day FROM range({range}) r(i)"
    )
}

/// Its key is wider than the one that refers to it.
fn accounts(range: &str) -> String {
    format!(
        "SELECT i AS id, NULLIF(hash(i, 2) % 100, 7)::INTEGER AS w, 'p' || i % 900 AS plan FROM range({range}) r(i)"
    )
}

/// Its key has two columns.
fn plans(range: &str) -> String {
    format!(
        "SELECT 'p' || i AS name, w::INTEGER AS w, i * 1.5 AS fee FROM range({range}) r(i), range(100) s(w)"
    )
}

const CREATE: &str = "CREATE PROJECTION wide WITH (cluster_by = day) AS SELECT o.g, o.v, o.day, a.w, p.fee FROM orders o \
    LEFT JOIN accounts a ON a.id = o.account LEFT JOIN plans p ON p.name = a.plan AND p.w = a.w";

const SERVED: [&str; 6] = [
    "SELECT g, COUNT(*), SUM(v - w), COUNT(w) FROM orders o JOIN accounts a ON a.id = o.account GROUP BY 1",
    "SELECT a.w % 3, COUNT(*), SUM(v) FROM orders o LEFT JOIN accounts a ON a.id = o.account GROUP BY 1",
    "SELECT SUM(fee * v), COUNT(*) FROM plans p, orders o, accounts a \
     WHERE o.account = a.id AND p.name = a.plan AND a.w = p.w AND day > '2026-01-20' AND a.w < v",
    "SELECT g, AVG(fee), COUNT(*) FROM orders o JOIN accounts a ON a.id = o.account \
     LEFT JOIN plans p ON p.name = a.plan AND p.w = a.w GROUP BY 1",
    "SELECT COUNT(*), SUM(v) FROM orders o JOIN accounts a ON a.id = o.account AND a.w = o.g",
    "SELECT COUNT(*), SUM(p.v) FROM orders o JOIN accounts a ON a.id = o.account JOIN orders p ON p.id = o.v + a.w",
];

/// Each lacks a column, or joins otherwise.
const NOT_SERVED: [&str; 4] = [
    "SELECT region, SUM(w) FROM orders o JOIN accounts a ON a.id = o.account GROUP BY 1",
    "SELECT SUM(w) FROM orders o JOIN accounts a ON a.id = o.id",
    "SELECT COUNT(w), COUNT(*) FROM orders o LEFT JOIN accounts a ON a.id = o.account AND a.w > 50",
    "SELECT COUNT(w), COUNT(*) FROM orders o LEFT JOIN accounts a ON a.id = o.account AND a.w = o.g",
];

fn start(flags: &str) -> Result<Harness> {
    let harness = Harness::start(&format!("--workers 3 --copies 2 --partitions 2 {flags}"))?;
    harness.load("orders", &orders("500000"), "--shard-key id --time-column day")?;
    harness.load("accounts", &accounts("45000"), "--shard-key plan")?;
    harness.load("plans", &plans("800"), "")?;
    Ok(harness)
}

fn run(harness: &Harness, sql: &str) -> Result<Vec<Vec<Value>>> {
    Ok(harness.client().answer(sql)?.rows)
}

fn states(harness: &Harness) -> Result<Vec<String>> {
    Ok(run(harness, "SHOW PROJECTIONS")?.iter().filter_map(|row| row[1].as_str().map(String::from)).collect())
}

fn until_current(harness: &Harness) -> Result<()> {
    eventually("it was built", || Ok(states(harness)? == ["current"]))
}

pub fn until_built(harness: &Harness) -> Result<()> {
    eventually("all were built", || Ok(states(harness)?.iter().all(|state| state == "current")))
}

fn is_served(harness: &Harness, sql: &str) -> Result<bool> {
    Ok(Value::from(run(harness, &format!("EXPLAIN {sql}"))?.concat()).to_string().contains("from projection"))
}

/// At once, and again when the projection has caught up.
fn check_all(harness: &Harness) -> Result<()> {
    SERVED.iter().try_for_each(|sql| harness.check(sql))?;
    until_current(harness)?;
    for sql in SERVED {
        ensure!(is_served(harness, sql)?, "{sql} does not read the projection");
        harness.check(sql)?;
    }
    Ok(())
}

#[test]
fn a_projection_follows_every_load_into_its_sources() -> Result<()> {
    follows_every_load(start("")?)
}

/// The accounts are so many that they are partitioned, and that some share a position with an absent one.
#[test]
fn so_does_one_whose_partners_are_looked_up_by_their_shard_keys() -> Result<()> {
    let harness = Harness::start("--workers 3 --copies 2 --partitions 4")?;
    harness.load("orders", &orders("500000"), "--shard-key id --time-column day")?;
    harness.load("accounts", &accounts("-1500000, 45000"), "--shard-key id")?;
    harness.load("plans", &plans("800"), "--shard-key name")?;
    follows_every_load(harness)
}

/// One store has half the items. To compare each of its keys with each of its rows would take gigabytes.
#[test]
fn a_partner_that_is_sharded_by_a_part_of_its_key_is_looked_up_in_little_memory() -> Result<()> {
    let harness = Harness::start("--workers 2 --copies 2 --partitions 2")?;
    let items = "SELECT i * (i % 2) AS store, i AS item, i % 97 AS price FROM range(24000) r(i)";
    harness.load("items", items, "--shard-key store")?;
    harness.load("sales", &format!("SELECT store, item + item % 7 // 6 AS item FROM ({items})"), "")?;
    let joined = "sales s LEFT JOIN items i ON i.store = s.store AND i.item = s.item";
    run(&harness, &format!("CREATE PROJECTION priced AS SELECT price FROM {joined}"))?;
    until_current(&harness)?;
    for worker in ["worker-0", "worker-1"] {
        let peak = peak_mebibytes(harness.cluster.node(worker)?.pid)?;
        ensure!(peak < 1024, "{worker} took {peak} MiB");
    }
    let sql = format!("SELECT COUNT(price), SUM(price) FROM {joined}");
    ensure!(is_served(&harness, &sql)?);
    harness.check(&sql)
}

fn follows_every_load(harness: Harness) -> Result<()> {
    run(&harness, CREATE)?;
    check_all(&harness)?;
    for sql in NOT_SERVED {
        ensure!(!is_served(&harness, sql)?, "{sql} reads the projection");
        harness.check(sql)?;
    }
    // Partners of old rows, of new ones and of partners, and a load too large to carry its refresh.
    for (table, rows) in [
        ("orders", orders("500000, 500900")),
        ("accounts", accounts("45000, 47000")),
        ("plans", plans("800, 850")),
        ("accounts", accounts("70000, 70010")),
        ("orders", orders("600000, 1500000")),
        ("accounts", accounts("47000, 50000")),
        ("plans", plans("850, 900")),
    ] {
        harness.load(table, &rows, "")?;
        check_all(&harness).with_context(|| rows)?;
    }
    Ok(())
}

#[test]
fn a_projection_is_built_again_after_a_correction_and_gives_way_to_a_repeated_key() -> Result<()> {
    let harness = start("")?;
    run(&harness, CREATE)?;
    let change = |sql: &str| run(&harness, sql).and_then(|_| harness.duckdb.execute(sql));
    for sql in ["UPDATE accounts SET w = w + 1 WHERE id % 5 = 0", "DELETE FROM orders WHERE id % 10 = 0"] {
        until_current(&harness)?;
        change(sql)?;
        check_all(&harness)?;
    }

    change("INSERT INTO accounts VALUES (12, 3, 'twin')")?;
    SERVED.iter().try_for_each(|sql| harness.check(sql))?;
    eventually("it was given up", || Ok(states(&harness)?[0].contains("rows of accounts have the same id")))?;
    SERVED.iter().try_for_each(|sql| harness.check(sql))?;
    change("DELETE FROM accounts WHERE plan = 'twin'")?;
    check_all(&harness)?;

    change("ALTER TABLE plans DROP COLUMN fee")?;
    ensure!(states(&harness)?.is_empty(), "it has outlived one of its columns");
    Ok(())
}

#[test]
fn a_deletion_by_its_own_columns_leaves_a_projection_current() -> Result<()> {
    let harness = start("")?;
    run(&harness, CREATE)?;
    until_current(&harness)?;
    harness.load("orders", &orders("500000, 500900"), "")?;
    until_current(&harness)?;
    // The second takes whole segments, and leaves no new one to tell its rows from those before.
    for condition in ["day < '2026-01-25'", "day >= '2026-05-06'", "v % 7 = g", "orders.v > 5000"] {
        let sql = format!("DELETE FROM orders WHERE {condition}");
        run(&harness, &sql)?;
        ensure!(states(&harness)? == ["current"], "{sql} has emptied it");
        harness.duckdb.execute(&sql)?;
        check_all(&harness)?;
    }
    harness.load("accounts", &accounts("45000, 50000"), "")?;
    check_all(&harness)
}

/// Only the table can count its ids. So the accounts are measured, and then the projection is weighed again.
#[test]
fn what_a_pilot_finds_of_a_partner_does_not_upset_a_plan_that_has_absorbed_it() -> Result<()> {
    let (harness, partner) = (start("")?, "JOIN accounts a ON a.id = o.account");
    run(&harness, &format!("CREATE PROJECTION p AS SELECT o.id, w FROM orders o LEFT {partner}"))?;
    until_current(&harness)?;
    harness.check(&format!("SELECT COUNT(DISTINCT o.id) FROM orders o {partner} WHERE w % 7 = 1"))
}

#[test]
fn two_projections_with_one_shard_key_align_a_join_of_many_to_many() -> Result<()> {
    let harness = start("")?;
    harness.load("refunds", &orders("300000"), "--shard-key day")?;
    let sql = "SELECT o.g, COUNT(*), SUM(o.v - r.v) FROM orders o JOIN refunds r ON r.account = o.account GROUP BY 1";
    for table in ["orders", "refunds"] {
        run(
            &harness,
            &format!(
                "CREATE PROJECTION {table} WITH (shard_key = account) AS SELECT g, v, account FROM {table}"
            ),
        )?;
    }
    eventually("they were built", || Ok(states(&harness)? == ["current"; 2]))?;
    let plan = Value::from(run(&harness, &format!("EXPLAIN {sql}"))?.concat()).to_string();
    ensure!(plan.contains("aligned"), "{plan}");
    harness.check(sql)
}

#[test]
fn losing_every_copy_of_a_projection_costs_only_time() -> Result<()> {
    let harness = start("")?;
    let workers = ["worker-0", "worker-1", "worker-2"];
    let files = || {
        anyhow::Ok(workers.map(|it| files_of(&harness, it)).into_iter().collect::<Result<Vec<_>>>()?.concat())
    };
    let tables: HashSet<_> = files()?.into_iter().collect();
    run(&harness, CREATE)?;
    until_current(&harness)?;
    harness.cluster.down()?;
    files()?.iter().filter(|file| !tables.contains(*file)).try_for_each(fs::remove_file)?;
    harness.cluster.up_again()?;
    check_all(&harness)
}

#[test]
fn an_admins_projection_is_built_again_after_a_restore() -> Result<()> {
    let (harness, tables) = (start("")?, ["orders", "accounts", "plans"]);
    let folder = harness.path("backup").display().to_string();
    run(&harness, CREATE)?;
    harness.cluster.run(&["backup", &folder])?;
    tables.iter().try_for_each(|table| run(&harness, &format!("DROP TABLE {table}")).map(drop))?;
    ensure!(states(&harness)?.is_empty(), "it has outlived its tables");
    harness.cluster.run(&["restore", &folder])?;
    check_all(&harness)
}

#[test]
fn what_cannot_be_a_projection_is_refused_and_none_can_be_named_as_a_table() -> Result<()> {
    let harness = start("")?;
    run(&harness, CREATE)?;
    for (sql, why) in [
        ("CREATE PROJECTION p AS SELECT v FROM orders WHERE g = 1", "every row"),
        ("CREATE PROJECTION p AS SELECT v, w FROM orders o JOIN accounts a ON a.id = o.account", "LEFT JOIN"),
        (
            "CREATE PROJECTION p AS SELECT v, w FROM orders o LEFT JOIN accounts a ON a.id > o.account",
            "equate",
        ),
        ("CREATE PROJECTION p AS SELECT v + 1 FROM orders", "stored columns"),
        ("CREATE PROJECTION p AS SELECT g, SUM(v) FROM orders GROUP BY 1", "cannot be a projection"),
        ("CREATE PROJECTION p WITH (cluster_by = region) AS SELECT region FROM orders", "cluster_by"),
        (CREATE, "already exists"),
        ("SELECT COUNT(*) FROM \"projection wide\"", "no table"),
        ("DROP PROJECTION p", "no projection"),
    ] {
        let error = run(&harness, sql).err().with_context(|| format!("{sql} was taken"))?;
        ensure!(format!("{error:#}").contains(why), "{sql}: {error:#}");
    }
    // What is shown would make it again.
    let definition = run(&harness, "SHOW PROJECTIONS")?[0][6].clone();
    run(&harness, "DROP PROJECTION wide")?;
    run(&harness, &format!("CREATE PROJECTION again {}", definition.as_str().context("no text")?))?;
    ensure!(run(&harness, "SHOW PROJECTIONS")?[0][6] == definition);
    Ok(())
}

#[test]
fn the_cluster_builds_what_is_asked_for_on_any_coordinator_and_drops_what_is_not() -> Result<()> {
    let harness = start("--layout auto --coordinators 2 --coordinator-flag=--unused-seconds=15")?;
    harness.load("orders", &orders("500000, 1200000"), "")?;
    let second =
        ballpark_referee::Client::new(harness.cluster.urls()?[1..].into(), &harness.cluster.token()?)?;
    for _ in 0..5 {
        // The first is read as columns, and wishes only to be dealt. Its region would show in the copy.
        second.answer(NOT_SERVED[0])?;
        second.query(json!({"sql": SERVED[0], "without": ["joined_columns"]}))?.finish()?;
    }
    // A table is dealt at once, and that may have lapsed unused by the time that the copy is built.
    let plan = |sql: &str| crate::side_files::plan(&harness, sql, &[]);
    eventually("it was dealt", || Ok(plan(NOT_SERVED[0])?.contains("dealt at random")))?;
    eventually("it was built", || Ok(plan(SERVED[0])?.contains("already joined")))?;
    ensure!(!plan(NOT_SERVED[0])?.contains("already joined"));
    harness.check(SERVED[0])?;
    eventually("they were dropped", || Ok(states(&harness)?.is_empty()))
}
