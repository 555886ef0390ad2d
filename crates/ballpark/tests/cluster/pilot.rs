//! Plans follow what filters really leave: in their shapes, in their order, and in the segments that they read.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::harness::Harness;
use crate::widening::{IN_STEPS, check_without};

/// Sales come in three loads, a year in each. The calendar has a last day with no key.
fn start() -> Result<Harness> {
    let harness = Harness::start("--workers 2 --partitions 4")?;
    for year in 0..3 {
        let sales = format!(
            "SELECT i AS id, CASE WHEN i % 50 > 0 THEN 365 * {year} + hash(i) % 365 END::INTEGER AS day,
             (hash(i, 1) % 700000)::INTEGER AS part, (hash(i, 2) % 100)::INTEGER AS v
             FROM range({year} * 300000, ({year} + 1) * 300000) r(i)"
        );
        harness.load("sales", &sales, "--shard-key id --time-column day")?;
    }
    let days = "SELECT NULLIF(i, 3000)::INTEGER AS day, 2000 + i // 365 AS year, i // 7 AS week FROM range(3001) r(i)";
    harness.load("days", days, "")?;
    let parts = "SELECT i::INTEGER AS id, IF(hash(i) % 100 = 0, 'green', 'red') || i AS name, i % 9 AS size \
                 FROM range(700000) r(i)";
    harness.load("parts", parts, "--shard-key id")?;
    Ok(harness)
}

/// Requires DuckDB's answer, and returns the plan.
fn check(harness: &Harness, sql: &str) -> Result<String> {
    check_without(harness, sql, &[])
}

fn sampled_rows(plan: &str) -> Result<u64> {
    let line = plan.lines().find(|line| line.contains("sample sales")).context("no sales are sampled")?;
    Ok(line.rsplit(' ').nth(1).context("no rows")?.parse()?)
}

#[test]
fn a_filter_on_a_dimension_rules_out_segments_of_its_facts() -> Result<()> {
    let harness = start()?;
    let sales = "SELECT COUNT(*), SUM(s.v) FROM sales s";
    for sql in [
        format!("{sales} JOIN days d ON d.day = s.day WHERE d.year = 2001"),
        format!("{sales} JOIN days d ON d.day = s.day + 1 WHERE d.year % 50 = 1 AND d.week % 52 > 10"),
        format!(
            "{sales} JOIN days d ON d.day = s.day JOIN days e ON e.week = d.week WHERE e.day % 2900 = 500"
        ),
    ] {
        for without in [&[], IN_STEPS] {
            let plan = check_without(&harness, &sql, without)?;
            ensure!(sampled_rows(&plan)? <= 300_000, "{plan}");
        }
    }
    // No day passes; the sales with no such day are wanted too; and so is the day with no key.
    check(&harness, &format!("{sales} JOIN days d ON d.day = s.day WHERE d.year % 100 = 77"))?;
    check(&harness, &format!("{sales} LEFT JOIN days d ON d.day = s.day AND d.year = 2001"))?;
    check(
        &harness,
        &format!("{sales} WHERE NOT EXISTS (SELECT 1 FROM days d WHERE d.day = s.day AND d.year = 2001)"),
    )?;
    check(
        &harness,
        "SELECT COUNT(*), COUNT(s.v) FROM days d LEFT JOIN sales s ON d.day = s.day WHERE d.year = 2008",
    )?;
    Ok(())
}

#[test]
fn the_shape_of_a_join_and_its_place_follow_what_a_filter_leaves() -> Result<()> {
    let harness = start()?;
    let sql = |colour| {
        format!(
            "SELECT p.size, SUM(s.v) FROM sales s JOIN days d ON d.day = s.day JOIN parts p ON p.id = s.part \
             WHERE p.name LIKE '%{colour}%' AND d.week % 3 = 0 GROUP BY 1"
        )
    };
    for (colour, shape, is_first) in [("green", "broadcast", true), ("red", "partitioned lookup", false)] {
        check(&harness, &sql(colour))?;
        let plan = check_without(&harness, &sql(colour), IN_STEPS)?;
        let mut joins = plan.lines().filter(|line| line.starts_with("join")).enumerate();
        let (place, join) = joins.find(|(_, join)| join.contains("p.id")).context("no join of parts")?;
        ensure!(join.contains(shape) && (place == 0) == is_first, "{plan}");
    }

    let ask = |mut request: Value| {
        request["without"] = IN_STEPS.into();
        harness.client().query(request)
    };
    let updates: Vec<_> = ask(json!({"sql": sql("green"), "max_step": 0.1}))?.collect::<Result<_>>()?;
    let early = updates.iter().find(|it| !it.table.rows.is_empty()).context("no estimate")?;
    let resumed = ask(json!({"sql": sql("green"), "max_step": 0.1, "resume": early.resume}))?.finish()?;
    resumed.table.must_answer(&sql("green"), &harness.duckdb)
}

#[test]
fn a_large_side_is_filtered_by_its_own_dimensions_before_it_moves() -> Result<()> {
    let harness = start()?;
    let sql = "SELECT COUNT(*), SUM(a.v * b.v) FROM sales a JOIN sales b ON b.part % 300000 = a.part \
               JOIN parts p ON p.id = b.id WHERE p.name LIKE 'green%'";
    check(&harness, sql)?;
    let plan = check_without(&harness, sql, IN_STEPS)?;
    ensure!(plan.contains("\n  join on b.id = ") || plan.contains("\n  join on CAST(p.id"), "{plan}");
    ensure!(!plan.contains("shuffled") && !plan.contains("partitioned"), "{plan}");
    Ok(())
}
