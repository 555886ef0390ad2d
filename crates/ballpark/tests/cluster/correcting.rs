//! DELETE and UPDATE: how rows are found, what is written, writers that race, and undoing loads across masks.

use std::collections::HashSet;
use std::path::PathBuf;
use std::{fs, thread};

use anyhow::Result;
use ballpark_referee::Oracle;
use itertools::Itertools;
use serde_json::json;

use crate::harness::Harness;

const LAYOUT: &str = "--shard-key id --time-column day";
const TOTALS: &str =
    "SELECT kind, COUNT(*), SUM(n), SUM(id), SUM(price), COUNT(note), MAX(day) FROM t GROUP BY 1 ORDER BY 1";

fn rows(ids: &str) -> String {
    format!(
        "SELECT id, id % 7 AS kind, (id % 1000)::INTEGER AS n, (id % 5000 / 100)::DECIMAL(9, 2) AS price, \
         DATE '2026-01-01' + (id // 4000 % 300)::INTEGER AS day, CASE WHEN id % 5 > 0 THEN 'ref ' || id // 3 END AS note \
         FROM range({ids}) r(id)"
    )
}

/// Makes a change in both engines, and compares what is left.
fn change(harness: &Harness, sql: &str) -> Result<()> {
    harness.client().answer(sql)?;
    harness.duckdb.execute(sql)?;
    harness.check_both_paths(TOTALS).map_err(|error| error.context(sql.to_owned()))
}

fn files(harness: &Harness) -> Result<HashSet<PathBuf>> {
    let folders = harness.cluster.nodes()?.into_iter().map(|node| node.data_dir.join("segments"));
    Ok(folders.flat_map(fs::read_dir).flatten().flatten().map(|file| file.path()).collect())
}

#[test]
fn every_way_of_finding_and_changing_rows_leaves_what_duckdb_does() -> Result<()> {
    let harness = Harness::start("--workers 3 --partitions 4")?;
    harness.load("t", &rows("1200000"), LAYOUT)?;
    let scattered = (0..500).map(|nth| nth * 2381).join(", ");
    for sql in [
        "UPDATE t SET n = n + 1 WHERE id = 77",
        "UPDATE t SET n = n + 1, day = DATE '2030-01-01' WHERE id = 77 OR id = 78",
        "DELETE FROM t WHERE id IN (77, 79, -5, NULL)",
        &format!("UPDATE t SET price = price * 2, note = NULL WHERE id IN ({scattered}) AND kind <> 3"),
        &format!("DELETE FROM t WHERE id IN ({scattered}) AND note IS NULL AND 1000 < id"),
        "UPDATE t SET n = 0 WHERE note = 'ref 40000'",
        "DELETE FROM t WHERE note IN ('ref 7', 'ref 300001') AND price >= 0.22",
        "UPDATE t SET kind = 9 WHERE n IN (5, 6, 700, 701) AND price < 20",
        "DELETE FROM t WHERE id NOT IN (1, 2, 3, 4) AND id <= 9",
        // Too many values for the coordinator, and then most of each segment.
        "UPDATE t SET note = note || repeat('x', 60) WHERE kind IN (1, 2)",
        "UPDATE t SET n = n + 2 WHERE kind <> 0",
        "DELETE FROM t WHERE day < DATE '2026-04-11'",
        "DELETE FROM t WHERE kind > 1",
        "UPDATE t SET n = 1",
        "DELETE FROM t",
    ] {
        change(&harness, sql)?;
    }
    Ok(())
}

#[test]
fn a_correction_of_scattered_rows_writes_little() -> Result<()> {
    let harness = Harness::start("--workers 3 --partitions 4")?;
    harness.load("t", &rows("1200000"), LAYOUT)?;
    let before = files(&harness)?;
    change(
        &harness,
        &format!("UPDATE t SET n = -1 WHERE id IN ({})", (0..100).map(|nth| nth * 11_003).join(", ")),
    )?;
    let bytes = |files: HashSet<_>| files.iter().flat_map(fs::metadata).map(|file| file.len()).sum::<u64>();
    let written = bytes(&files(&harness)? - &before);
    assert!(0 < written && written < 64 << 10, "{written} bytes");
    Ok(())
}

#[test]
fn writers_on_two_coordinators_lose_no_update() -> Result<()> {
    const EACH: usize = 25;
    let harness = Harness::start("--workers 3 --coordinators 2 --partitions 4")?;
    harness.load("t", &rows("400000"), LAYOUT)?;
    let statements = [
        "UPDATE t SET n = n + 1 WHERE id IN (10, 20000, 300000)",
        "UPDATE t SET n = n + 10 WHERE id IN (10, 20000, 300001)",
        "UPDATE t SET n = n + 100 WHERE note = 'ref 100000'",
        "UPDATE t SET price = price + 1 WHERE id % 1000 = 0",
        "UPDATE t SET n = n + 1000 WHERE id = 11",
        "INSERT INTO t (id, kind, n) VALUES (-1, 1, 1)",
    ];
    thread::scope(|scope| {
        let writers = statements.map(|sql| {
            let client = harness.client();
            scope.spawn(move || (0..EACH).try_for_each(|_| client.answer(sql).map(drop)))
        });
        writers.into_iter().try_for_each(|writer| writer.join().expect("no writer panics"))
    })?;
    statements.iter().try_for_each(|sql| harness.duckdb.execute(&format!("{sql};").repeat(EACH)))?;
    harness.check_both_paths(TOTALS)?;
    harness.check("SELECT id, n, price FROM t WHERE id IN (10, 11, 20000, 300000, 300001) ORDER BY id")
}

#[test]
fn a_statement_with_an_id_counts_once() -> Result<()> {
    let harness = Harness::start("--workers 2 --coordinators 2")?;
    harness.load("t", &rows("1000"), LAYOUT)?;
    let send =
        |id: &str, sql: &str| harness.client().query(json!({"sql": sql, "statement_id": id}))?.finish();
    let statements = [
        ("matches nothing yet", "DELETE FROM t WHERE id = 5000"),
        ("adds", "INSERT INTO t (id, kind, n) VALUES (5000, 1, 1)"),
        ("raises", "UPDATE t SET n = n + 1 WHERE kind = 1"),
    ];
    for (id, sql) in statements.iter().chain(&statements) {
        send(id, sql)?;
    }
    statements.iter().try_for_each(|(_, sql)| harness.duckdb.execute(sql))?;
    assert!(send("raises", "UPDATE t SET n = n + 2").is_err());
    harness.check_both_paths(TOTALS)
}

#[test]
fn an_undo_keeps_the_corrections_from_before_its_load_and_after_it() -> Result<()> {
    let harness = Harness::start("--workers 3 --partitions 4")?;
    harness.load("t", &rows("400000"), LAYOUT)?;
    change(&harness, "DELETE FROM t WHERE id IN (1, 8, 9, 300000)")?;
    let load = |id: &str, ids: &str, flags: &[&str]| {
        let file = harness.export("rows.parquet", &rows(ids))?;
        let file = file.to_str().expect("a UTF-8 path");
        harness.cluster.run(&[&["load", "t", file, "--load-id", id], flags].concat())
    };
    let undo =
        |id: &str| harness.cluster.run(&["undo", "t", id]).and_then(|_| harness.check_both_paths(TOTALS));

    load("at-once", "0, 20", &["--replace-where", "id < 50"])?;
    undo("at-once")?;

    load("later", "0, 20", &["--replace-where", "id < 50"])?;
    for sql in ["UPDATE t SET n = n + 5 WHERE id IN (30, 31, 200000)", "DELETE FROM t WHERE id = 40"] {
        harness.client().answer(sql)?;
        harness.duckdb.execute(sql)?;
    }
    undo("later")?;

    load("corrected", "500000, 500100", &[])?;
    harness.client().answer("DELETE FROM t WHERE id = 500007")?;
    let refusal = harness.cluster.run(&["undo", "t", "corrected"]).expect_err("its rows have been corrected");
    assert!(format!("{refusal:#}").contains("corrected since"), "{refusal:#}");
    Ok(())
}
