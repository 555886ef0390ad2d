//! A dealt table that is searched for a few values comes to be ordered by them, and no estimate changes with that.

use std::fs;

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Oracle, State, Update};
use serde_json::{Value, json};

use super::DEAL;
use crate::harness::Harness;
use crate::rounds::{assert_same_estimates, read_until};
use crate::side_files::quotes;
use crate::waits::eventually;

const JOINED: &str = "events e JOIN quotes q ON q.id = e.quote WHERE day > DATE '2026-01-09'";

/// The busiest lanes and customers have a few percent of the rows each, and some rows have none.
fn events(range: &str) -> String {
    let busy = |salt: u8| format!("NULLIF(floor(pow(3000, hash(i, {salt}) % 99991 / 99991)), 3)::INTEGER");
    format!(
        "SELECT i AS id, i % 90000 AS quote, {} AS lane, 'c' || {} AS customer, \
         ((100 + hash(i, 3) % 1000) * IF(i % 1009 = 0, 1 + i % 40, 1))::DECIMAL(12, 2) AS revenue, \
         DATE '2026-01-01' + (i // 50000)::INTEGER AS day FROM range({range}) r(i)",
        busy(1),
        busy(2)
    )
}

fn start(rows: u32, flags: &str) -> Result<Harness> {
    // Queries read nearly all the columns of so narrow a table, in several orders.
    let layout = "--layout auto --coordinator-flag=--projection-budget=900";
    let harness = Harness::start(&format!("--workers 2 --copies 1 --partitions 32 {layout} {flags}"))?;
    harness.load("events", &events(&rows.to_string()), "--shard-key id --time-column day")?;
    harness.load("quotes", &quotes("90000"), "--shard-key id")?;
    harness.client().answer(DEAL)?;
    Ok(harness)
}

/// How many rows a run of this request finds by value.
pub fn found_by_value(harness: &Harness, request: &Value) -> Result<u64> {
    let mut request = request.clone();
    request["sql"] = format!("EXPLAIN ANALYZE {}", request["sql"].as_str().context("no SQL")?).into();
    let lines = harness.client().query(request)?.finish()?.table.rows.concat();
    let found =
        lines.iter().filter_map(|line| line.as_str()?.strip_suffix(" found by value")?.rsplit(' ').next());
    found.map(|rows| Ok(rows.parse::<u64>()?)).sum()
}

/// Until it finds some rows so, and no more at a second asking.
fn until_ordered(harness: &Harness, request: &Value) -> Result<()> {
    let mut before = 0;
    eventually("it was ordered", || {
        let now = found_by_value(harness, request)?;
        Ok(std::mem::replace(&mut before, now) == now && now > 0)
    })
}

/// Asks while there is no order, and once there is, goes the same way again from each update's token.
fn must_repeat_once_ordered(harness: &Harness, request: Value) -> Result<()> {
    let updates: Vec<Update> = harness.client().query(request.clone())?.collect::<Result<_>>()?;
    ensure!(updates.last().is_some_and(|it| it.state == State::Stopped), "{request} did not stop early");
    until_ordered(harness, &request)?;
    for left in updates.iter().filter(|it| it.states_an_interval()) {
        let mut again = request.clone();
        again["resume"] = json!(left.resume);
        let mut resumed = harness.client().query(again)?;
        assert_same_estimates(&read_until(&mut resumed, Update::states_an_interval)?, left);
    }
    Ok(())
}

/// In small steps the other groups catch up, where a plain scan would begin again.
fn must_be_exact(harness: &Harness, sql: &str) -> Result<()> {
    let last = harness.client().query(json!({"sql": sql, "max_step": 0.1}))?.finish()?;
    harness.question("ordered", sql)?.must_be_exact(&last)?;
    harness.check(sql)
}

/// Its slices lie in runs. Its deleted rows, its outliers and a small load that has no order must all be allowed for.
#[test]
fn focused_rounds_and_filters_give_the_same_estimates_with_the_order_as_without() -> Result<()> {
    let harness = start(8_500_000, "")?;
    harness.change("DELETE FROM events WHERE id % 23 = 0")?;
    harness.load("events", &events("8500000, 8500900"), "")?;
    // A round that reaches only a few pages of each segment wants no order, so each of these needs a good part of the table.
    let customers = "customer IN ('c1', 'c5', 'none')";
    for (sql, until) in [
        (
            format!(
                "SELECT lane, AVG(revenue - cost) FROM {JOINED} AND lane IS NOT NULL GROUP BY 1 ORDER BY 1"
            ),
            0.01,
        ),
        (format!("SELECT customer, AVG(revenue) FROM events WHERE {customers} GROUP BY 1 ORDER BY 1"), 0.004),
    ] {
        must_repeat_once_ordered(&harness, json!({"sql": sql, "seed": 3, "until": until}))?;
        must_be_exact(&harness, &sql)?;
    }
    Ok(())
}

#[test]
fn small_steps_do_too_with_texts_and_with_a_partner_in_side_files() -> Result<()> {
    let harness = start(1_200_000, "--coordinator-flag=--replicated-rows=1000")?;
    for sql in [
        format!(
            "SELECT customer, AVG(revenue - cost) FROM {JOINED} AND customer <> '' GROUP BY 1 ORDER BY 1"
        ),
        format!("SELECT kind, AVG(revenue - cost) FROM {JOINED} AND lane = 2 GROUP BY 1 ORDER BY 1"),
        format!("SELECT AVG(revenue) FROM {JOINED} AND tariff IN (3, 4, 5, 60, 700)"),
    ] {
        must_repeat_once_ordered(
            &harness,
            json!({"sql": sql, "seed": 4, "until": 0.03, "max_step": 0.05, "largest": 6}),
        )?;
        must_be_exact(&harness, &sql)?;
        harness.change("UPDATE quotes SET cost = cost + 1 WHERE id % 7 = 0")?;
        must_be_exact(&harness, &sql)?;
    }
    Ok(())
}

#[test]
fn a_filter_reads_only_its_rows_after_every_kind_of_write_and_after_damage() -> Result<()> {
    let harness = start(1_200_000, "")?;
    let sql = "SELECT COUNT(*), MAX(id) FROM events WHERE lane = 7";
    let must_read_its_rows = || {
        let rows = harness.client().answer(sql)?.rows[0][0].to_string();
        let rows: u64 = rows.trim_matches('"').parse()?;
        // A small load has no order.
        let is_near = |found: u64| (rows * 9 / 10..=rows).contains(&found);
        eventually("it read its rows", || Ok(is_near(found_by_value(&harness, &json!({"sql": sql}))?)))?;
        must_be_exact(&harness, sql)
    };
    ensure!(found_by_value(&harness, &json!({"sql": sql}))? == 0);
    must_read_its_rows()?;
    harness.load("events", &events("1200000, 1200900"), "")?;
    for change in [
        "UPDATE events SET lane = 7 WHERE id % 997 = 3",
        "DELETE FROM events WHERE id % 31 = 0",
        "ALTER TABLE events DROP COLUMN quote",
    ] {
        harness.change(change)?;
        must_be_exact(&harness, sql)?;
    }
    must_read_its_rows()?;

    harness.cluster.down()?;
    // Every other file is left whole, so that some orders are damaged where their dealt columns are not.
    for file in fs::read_dir(harness.cluster.node("worker-0")?.data_dir.join("side"))?.step_by(2) {
        let (path, mut bytes) = file.and_then(|it| Ok((it.path(), fs::read(it.path())?)))?;
        let half = bytes.len() / 2;
        bytes[..half].iter_mut().step_by(97).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes)?;
    }
    harness.cluster.up_again()?;
    must_be_exact(&harness, sql)?;
    must_read_its_rows()
}
