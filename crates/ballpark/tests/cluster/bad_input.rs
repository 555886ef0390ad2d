//! Bad input gets an error that says what is wrong and where, and loses nothing.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use ballpark_referee::{Client, Oracle, Refusal};

use crate::harness::Harness;

const ORDERS: &str = "SELECT i AS id, (i % 100)::DECIMAL(12, 2) AS price FROM range(300000) r(i)";
const TOTALS: &str = "SELECT COUNT(*), SUM(id), SUM(price) FROM orders";

fn with_orders() -> Result<Harness> {
    let harness = Harness::start("--workers 2")?;
    harness.load("orders", ORDERS, "--shard-key id")?;
    Ok(harness)
}

#[track_caller]
fn assert_mentions(message: &str, parts: &[&str]) {
    let lowered = message.to_lowercase();
    for part in parts {
        assert!(lowered.contains(part), "`{part}` is not in: {message}");
    }
}

#[test]
fn bad_requests_are_refused_before_they_start() -> Result<()> {
    let harness = with_orders()?;
    let escape = harness.path("escape.csv");
    let cases: [(&str, &[&str]); 6] = [
        ("SELECT SUM(price)\nFROM orders\nGROUP id", &["line", "3", "column"]),
        ("SELECT SUM(prise) FROM orders", &["prise", "did you mean", "price"]),
        ("SELECT SUM(price) FROM ordres", &["ordres", "did you mean", "orders"]),
        ("SELECT id, SUM(price) FROM orders", &["group by"]),
        (&format!("COPY (SELECT 1) TO '{}'", escape.display()), &[]),
        ("SELECT COUNT(*) FROM '/etc/passwd'", &[]),
    ];
    for (sql, parts) in cases {
        let refusal = harness.client().refusal(sql)?;
        assert!(matches!(refusal.status, Some(400..500)), "{sql}: {refusal:?}");
        assert_mentions(&refusal.message, parts);
    }
    assert!(!escape.exists());
    let stranger = Client::new(harness.cluster.urls()?, "wrong")?;
    assert!(matches!(stranger.refusal(TOTALS)?, Refusal { status: Some(401), .. }));
    harness.check(TOTALS)
}

#[test]
fn overflow_is_an_error_and_never_a_wrapped_answer() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let rows = "SELECT i AS id, 9000000000000000000 - i AS big, 2000000000 AS small FROM range(50000) r(i)";
    harness.load("t", rows, "--shard-key id")?;
    for sql in [
        "SELECT SUM(big + big) FROM t",
        "SELECT SUM(big * id) FROM t",
        "SELECT COUNT(*) FROM t WHERE small + small > 0",
        "SELECT SUM(CAST(big AS DECIMAL(38, 0)) * big) FROM t",
        "SELECT big + big FROM t ORDER BY id LIMIT 1",
    ] {
        assert!(harness.duckdb.answer(sql).is_err(), "DuckDB answers {sql}");
        assert_eq!(harness.client().refusal(sql)?.code, "overflow", "{sql}");
    }
    // A total may be far wider than what it adds up.
    harness.check("SELECT SUM(big), AVG(big), SUM(small) FROM t")
}

/// Files that cannot join the table `orders`, each with what its error must mention.
fn bad_files(harness: &Harness) -> Result<Vec<(PathBuf, Vec<&'static str>)>> {
    let spoil = |name: &str, change: &dyn Fn(&mut Vec<u8>)| -> Result<PathBuf> {
        let path = harness.export(name, ORDERS)?;
        let mut bytes = fs::read(&path)?;
        change(&mut bytes);
        fs::write(&path, bytes)?;
        Ok(path)
    };
    let middle = |bytes: &[u8]| bytes.len() / 2;
    Ok(vec![
        (spoil("cut.parquet", &|bytes| bytes.truncate(middle(bytes)))?, vec!["cut.parquet"]),
        (spoil("empty.parquet", &Vec::clear)?, vec!["empty.parquet"]),
        (
            spoil("torn.parquet", &|bytes| {
                let (start, end) = (middle(bytes), bytes.len() * 9 / 10);
                bytes[start..end].fill(0xff);
            })?,
            vec!["torn.parquet", "row"],
        ),
        (spoil("word.csv", &|bytes| bytes.extend(b"7,cheap\n"))?, vec!["word.csv", "30000", "cheap"]),
        (spoil("cut.csv", &|bytes| bytes.extend(b"7"))?, vec!["cut.csv", "30000"]),
        (spoil("wide.csv", &|bytes| bytes.extend(b"7,1,1\n"))?, vec!["wide.csv", "30000"]),
        (harness.export("missing.parquet", "SELECT 1::BIGINT AS id")?, vec!["price"]),
        (harness.export("extra.parquet", &format!("SELECT *, 1 AS tax FROM ({ORDERS})"))?, vec!["tax"]),
        (harness.export("text.parquet", "SELECT 1::BIGINT AS id, 'free' AS price")?, vec!["price"]),
        (harness.export("finer.parquet", "SELECT 1::BIGINT AS id, 0.125 AS price")?, vec!["price"]),
        (harness.path("absent.csv"), vec!["absent.csv"]),
    ])
}

#[test]
fn a_refused_load_names_its_fault_and_leaves_no_trace() -> Result<()> {
    let harness = with_orders()?;
    for (bad, parts) in bad_files(&harness)? {
        // The good file comes first, so that rows are on their way when the fault is met.
        let good = harness.export("good.parquet", ORDERS)?;
        let error = harness.load_files("orders", &[good, bad.clone()], "").err();
        assert_mentions(&error.unwrap_or_else(|| panic!("{bad:?} was loaded")).to_string(), &parts);
        harness.check(TOTALS)?;
    }
    let error = harness.load("orders", ORDERS, "--shard-key price").expect_err("the table has another key");
    assert_mentions(&error.to_string(), &["shard"]);
    harness.load("orders", ORDERS, "")?;
    harness.check(TOTALS)
}

#[test]
fn a_refused_first_load_creates_no_table_and_spends_no_load_id() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let good = harness.export("good.parquet", ORDERS)?;
    let bad = harness.export("bad.parquet", "SELECT 'one' AS id")?;
    assert!(harness.load_files("orders", &[good.clone(), bad], "--load-id first").is_err());
    let error = harness.load("orders", ORDERS, "--shard-key idd").expect_err("there is no such column");
    assert_mentions(&error.to_string(), &["idd"]);
    assert!(harness.client().answer("SHOW TABLES")?.rows.is_empty());
    harness.load_files("orders", &[good], "--load-id first")?;
    harness.check(TOTALS)
}
