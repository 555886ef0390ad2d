//! SQL cases as data files, one statement a line.
//!
//! A comment says what is expected of the statements below it. After `-- online`, `-- nested` or `-- exact`, each must
//! take that path and give DuckDB's answer, as a nested one must with no estimates too. After `-- error`, each must be
//! refused as the user's mistake. Words after a colon must appear in the statement's EXPLAIN, or in its error. A statement that
//! reads joined columns is asked without them too, and the words may be in either plan.

mod intervals;

use anyhow::{Context, Result, bail, ensure};
use ballpark_referee::Oracle;

use crate::exact_only::must_be_exact_only;
use crate::harness::Harness;
use crate::widening::{IN_STEPS, check_without, plan_without};

const FILES: [&str; 15] = [
    include_str!("aggregates.sql"),
    include_str!("asof.sql"),
    include_str!("floats.sql"),
    include_str!("found.sql"),
    include_str!("idioms.sql"),
    include_str!("inherited.sql"),
    include_str!("joins.sql"),
    include_str!("mistakes.sql"),
    include_str!("nested.sql"),
    include_str!("numbers.sql"),
    include_str!("optimiser.sql"),
    include_str!("percentiles.sql"),
    include_str!("pricing.sql"),
    include_str!("ranges.sql"),
    include_str!("types.sql"),
];

fn start() -> Result<Harness> {
    let harness = Harness::start("--workers 2")?;
    for paragraph in include_str!("tables.sql").split("\n\n").skip(1) {
        let (heading, select) = paragraph.split_once('\n').context("a heading and a query")?;
        let heading = heading.trim_start_matches("-- ");
        let (table, flags) = heading.split_once(' ').unwrap_or((heading, ""));
        harness.load(table, select, flags)?;
    }
    Ok(harness)
}

fn check(harness: &Harness, sql: &str, expected: &str, words: &str) -> Result<()> {
    let said = if expected == "error" {
        let Err(error) = harness.client().answer(sql) else { bail!("it was answered") };
        format!("{error:#}")
    } else {
        harness.check(sql)?;
        let mut plan = plan_without(harness, sql, &[])?;
        if plan.contains("joined columns") {
            plan += &check_without(harness, sql, IN_STEPS)?;
        }
        let path = match plan.split(' ').next() {
            Some("exact") => "exact",
            Some("block") => "nested",
            _ => "online",
        };
        ensure!(path == expected, "it is not {expected}: {plan}");
        if path == "nested" {
            must_be_exact_only(harness, sql)?;
        }
        plan
    };
    ensure!(said.contains(words) && !said.contains("internal"), "wanted \"{words}\", got: {said}");
    Ok(())
}

/// DuckDB has no `width_bucket`, so it is asked in whole cents.
#[test]
fn a_decimal_on_a_boundary_opens_its_bucket() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load("t", "SELECT i AS cents, (i * 0.01)::DECIMAL(6, 2) AS x FROM range(-5, 106) r(i)", "")?;
    let ours = "SELECT cents, width_bucket(x, 0, 1, 100), width_bucket(x, 0.9, 0.3, 6), width_bucket(cents / 8, 0, 8, 4) FROM t";
    let bucket = |offset, width, count| {
        format!("CASE WHEN {offset} < 0 THEN 0 ELSE LEAST({offset} // {width}, {count}) + 1 END")
    };
    let theirs = [bucket("cents", 1, 100), bucket("(90 - cents)", 10, 6), bucket("cents", 16, 4)].join(", ");
    harness.client().answer(ours)?.must_answer(&format!("SELECT cents, {theirs} FROM t"), &harness.duckdb)
}

/// DuckDB is itself off in the fifth digit here, so it is asked about the same values less their offset.
#[test]
fn a_small_deviation_of_large_values_keeps_its_digits() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load(
        "t",
        "SELECT i, 1e12 + hash(i) % 7000 / 1000 AS x FROM range(300000) r(i)",
        "--shard-key i",
    )?;
    for grouping in ["", "GROUP BY i % 3"] {
        let sql = |x| format!("SELECT STDDEV({x}), VAR_POP({x}) FILTER (WHERE i > 9) FROM t {grouping}");
        harness.client().answer(&sql("x"))?.must_answer(&sql("x - 1e12"), &harness.duckdb)?;
    }
    Ok(())
}

#[test]
fn every_case_does_what_its_comment_says() -> Result<()> {
    let harness = start()?;
    let (mut expected, mut words, mut failures) = ("", "", Vec::new());
    for line in FILES.iter().flat_map(|file| file.lines()).filter(|line| !line.is_empty()) {
        match line.strip_prefix("-- ").map(|comment| comment.split_once(": ").unwrap_or((comment, ""))) {
            Some(heading @ ("online" | "nested" | "exact" | "error", _)) => (expected, words) = heading,
            Some(_) => {}
            None => {
                let checked = check(&harness, line.trim_end_matches(';'), expected, words);
                failures.extend(checked.err().map(|error| format!("{line}\n    {error:#}")));
            }
        }
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}
