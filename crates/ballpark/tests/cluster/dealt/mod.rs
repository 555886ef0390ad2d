//! A table with long shard keys is sampled in a dealt order. No write disturbs that, and no estimate depends on how much
//! of it lies in side files.

pub mod by_value;

use std::fs;

use anyhow::{Result, ensure};
use ballpark_referee::{Oracle, State};
use serde_json::{Value, json};

use crate::harness::Harness;
use crate::side_files::{plan, quotes};
use crate::waits::eventually;

const DEAL: &str = "CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM \"events\"";
const MARGIN: &str = "SELECT lane, kind, COUNT(*) AS n, SUM(revenue - cost) AS margin FROM events e \
    JOIN quotes q ON q.id = e.quote WHERE day > DATE '2026-01-09' AND step <> 's1' GROUP BY 1, 2 ORDER BY 1, 2";

fn events(range: &str) -> String {
    format!(
        "SELECT i AS id, NULLIF(i // 12, 77) AS quote, (hash(i // 12) % 20)::INTEGER AS lane, 's' || i % 3 AS step, \
         ((hash(i // 12, 1) % 1000) * IF(i % 4001 = 0, 90, 1))::DECIMAL(12, 2) AS revenue, \
         DATE '2026-01-01' + (i // 8000)::INTEGER AS day FROM range({range}) r(i)"
    )
}

fn start(flags: &str, rows: &str, [of_events, of_quotes]: [&str; 2]) -> Result<Harness> {
    let harness = Harness::start(&format!("--workers 2 --copies 2 --partitions 4 {flags}"))?;
    harness.load("events", &events(rows), &format!("--shard-key {of_events} --time-column day"))?;
    harness.load("quotes", &quotes("90000"), &format!("--shard-key {of_quotes}"))?;
    Ok(harness)
}

fn is_dealt(harness: &Harness, sql: &str) -> Result<bool> {
    Ok(plan(harness, sql, &[])?.contains("dealt at random"))
}

fn shown(harness: &Harness) -> Result<Vec<Vec<Value>>> {
    Ok(harness.client().answer("SHOW PROJECTIONS")?.rows)
}

#[test]
fn a_dealt_table_is_read_so_after_every_kind_of_write() -> Result<()> {
    let harness = start("--layout auto", "400000", ["quote", "id"])?;
    harness.client().answer(DEAL)?;
    // The last of these reads the partner's codes as they are kept by row.
    (0..6).try_for_each(|_| harness.check(MARGIN))?;
    let row = shown(&harness)?.remove(0);
    ensure!(row[1] == "current" && row[2] == 400_000 && row[3] != 0, "{row:?}");
    ensure!(row[6].as_str().is_some_and(|definition| DEAL.ends_with(definition)), "{row:?}");
    ensure!(!plan(&harness, MARGIN, &["projections"])?.contains("dealt"));

    harness.load("events", &events("400000, 400900"), "")?;
    for sql in [
        "UPDATE events SET revenue = revenue + 5000, step = 'new' WHERE id % 997 = 3",
        "DELETE FROM events WHERE lane = 7",
        "UPDATE quotes SET cost = 9999 WHERE id % 500 = 0",
        "ALTER TABLE events DROP COLUMN id",
        "ALTER TABLE events ADD COLUMN fee INTEGER DEFAULT 3",
    ] {
        harness.client().answer(sql)?;
        harness.duckdb.execute(sql)?;
        ensure!(is_dealt(&harness, MARGIN)?, "after {sql}");
        harness.check(MARGIN)?;
    }
    harness.check("SELECT step, SUM(fee * revenue) FROM events GROUP BY 1")?;
    // Only the stored order keeps the rows of a key together.
    let by_key =
        "SELECT AVG(total) FROM (SELECT SUM(revenue) AS total FROM events WHERE quote > 0 GROUP BY quote)";
    ensure!(!is_dealt(&harness, by_key)?);
    harness.check(by_key)?;
    harness.client().answer("DROP TABLE events")?;
    ensure!(shown(&harness)?.is_empty());
    Ok(())
}

#[test]
fn an_estimate_is_the_same_with_no_side_files_with_all_and_with_damaged_ones() -> Result<()> {
    let harness = start("--layout auto", "900000", ["lane", "id"])?;
    harness.client().answer(DEAL)?;
    let first_estimate = || {
        for update in harness.client().query(json!({"sql": MARGIN, "seed": 5, "max_step": 0.02}))? {
            let update = update?;
            if !update.table.rows.is_empty() {
                ensure!(update.state == State::Running);
                return Ok(update.table.rows);
            }
        }
        anyhow::bail!("it showed no row")
    };
    let gathered = first_estimate()?;
    harness.check(MARGIN)?;
    ensure!(first_estimate()? == gathered);

    harness.cluster.down()?;
    let mut damaged = 0;
    for worker in ["worker-0", "worker-1"] {
        for file in fs::read_dir(harness.cluster.node(worker)?.data_dir.join("side"))? {
            let (path, mut bytes) = file.and_then(|it| Ok((it.path(), fs::read(it.path())?)))?;
            let half = bytes.len() / 2;
            bytes[..half].iter_mut().step_by(97).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes)?;
            damaged += 1;
        }
    }
    ensure!(damaged > 0);
    harness.cluster.up_again()?;
    ensure!(first_estimate()? == gathered);
    harness.check(MARGIN)
}

#[test]
fn tables_that_are_sharded_by_business_keys_come_to_be_dealt_and_joined_by_side_files() -> Result<()> {
    let harness =
        start("--layout auto --coordinator-flag=--replicated-rows=1000", "1100000", ["lane", "tariff"])?;
    (0..5).try_for_each(|_| harness.client().answer(MARGIN).map(drop))?;
    let until_laid_out = || {
        let is_stored = || anyhow::Ok(plan(&harness, MARGIN, &[])?.contains("is stored beside"));
        eventually("it was laid out", || Ok(is_stored()? && is_dealt(&harness, MARGIN)?))?;
        harness.check(MARGIN)
    };
    until_laid_out()?;
    let is_a_join = |row: &Vec<Value>| row[1].as_str().is_some_and(|state| state.starts_with("laid out"));
    eventually("it had side files", || Ok(shown(&harness)?.iter().any(is_a_join)))?;
    harness.load("quotes", &quotes("90000, 91000"), "")?;
    until_laid_out()?;
    for sql in ["DELETE FROM quotes WHERE id % 11 = 0", "UPDATE events SET revenue = 1 WHERE id % 13 = 0"] {
        harness.change(sql)?;
        until_laid_out()?;
    }
    harness.change("UPDATE quotes SET cost = cost + 1 WHERE id % 7 = 0")?;
    harness.check(MARGIN)?;
    until_laid_out()
}
