//! Long runs of rows are summed a page at a time, and no answer or interval changes with that.

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Interval, Oracle, State, Update};
use serde_json::{Value, json};

use crate::harness::Harness;
use crate::side_files::quotes;
use crate::waits::eventually;

/// A few of each column are NULL, and a few events have no quote. `huge` needs more than 32 bits. A few of it, and of the squares of
/// `large`, would soon overflow 64.
const EVENTS: &str = "SELECT i AS id, NULLIF(hash(i, 1) % 60500, 5)::INTEGER AS quote, \
    NULLIF(floor(pow(1500, hash(i, 2) % 9973 / 9973)), 700)::INTEGER - 20 AS lane, \
    NULLIF('s' || hash(i, 3) % 40, 's9') AS state, (i % 3)::TINYINT AS third, \
    (NULLIF(hash(i, 4) % 1000, 3)::BIGINT * 5 - 900)::DECIMAL(12, 2) AS revenue, \
    (hash(i, 5) % 1000000000000)::BIGINT * IF(i % 50000 = 1, 999999, 1) AS huge, 7 AS seven, \
    (hash(i, 6) % IF(i % 9000 = 0, 999999999, 99999))::DECIMAL(9) AS large, \
    DATE '2026-01-01' + (i // 200000)::INTEGER AS day FROM range(600000) r(i)";
const TARIFFS: &str = "SELECT i AS id, 't' || i % 7 AS class, (NULLIF(i % 90, 4) / 100)::DECIMAL(5, 4) AS rate FROM range(890) r(i)";
const JOINED: &str = "events e JOIN quotes q ON q.id = e.quote JOIN tariffs t ON t.id = q.tariff";

fn start(flags: &str, shard_key: &str) -> Result<Harness> {
    let harness = Harness::start(&format!("--workers 1 --copies 1 --partitions 2 {flags}"))?;
    harness.load("events", EVENTS, &format!("--time-column day {shard_key}"))?;
    harness.load("quotes", &quotes("60000"), "--shard-key id")?;
    harness.load("tariffs", TARIFFS, "")?;
    Ok(harness)
}

fn fused_rows(harness: &Harness, sql: &str, max_step: Option<f64>) -> Result<u64> {
    let request = json!({"sql": format!("EXPLAIN ANALYZE {sql}"), "max_step": max_step});
    let lines = harness.client().query(request)?.finish()?.table.rows.concat();
    let counts = lines
        .iter()
        .filter_map(|line| line.as_str()?.split_once(" summed by the page")?.0.rsplit(' ').next());
    counts.map(|rows| Ok(rows.parse::<u64>()?)).sum()
}

fn queries() -> [String; 6] {
    [
        format!("SELECT lane, AVG(revenue - cost * (1 + rate)), COUNT(*) FROM {JOINED} GROUP BY 1"),
        format!(
            "SELECT class, third, SUM(revenue - cost), SUM(revenue), COUNT(rate) FROM {JOINED} GROUP BY 1, 2"
        ),
        "SELECT state, SUM(revenue), SUM(seven), SUM(revenue * third * seven) FROM events GROUP BY 1".into(),
        "SELECT day, SUM(huge), SUM(3) FROM events WHERE third < 2 GROUP BY 1".into(),
        "SELECT COUNT(*), COUNT(cost), SUM(cost) FROM events e LEFT JOIN quotes q ON q.id = e.quote".into(),
        format!("SELECT COUNT(*) FROM {JOINED}"),
    ]
}

fn check(harness: &Harness) -> Result<()> {
    for sql in queries() {
        harness.check(&sql)?;
        let last = harness.client().query(json!({"sql": sql, "max_step": 0.25}))?.finish()?;
        harness.question("in steps", &sql)?.must_be_exact(&last)?;
    }
    Ok(())
}

fn correct_and_check(harness: &Harness) -> Result<()> {
    for change in [
        "UPDATE quotes SET cost = cost + 70000 WHERE id IN (1, 2, 30000)",
        "UPDATE quotes SET cost = NULL WHERE id = 3",
        "UPDATE tariffs SET rate = 0.5 WHERE id = 17",
        "DELETE FROM quotes WHERE id IN (8, 9)",
        "INSERT INTO quotes VALUES (60001, 5, 'k1', true, 6)",
        "DELETE FROM events WHERE id % 401 = 0",
        "DELETE FROM events WHERE id % 7 = 0",
    ] {
        harness.change(change)?;
        check(harness).context(change)?;
    }
    Ok(())
}

#[test]
fn answers_are_exact_with_nulls_large_values_and_corrections() -> Result<()> {
    let harness = start("", "")?;
    for sql in queries() {
        let fused = fused_rows(&harness, &sql, None)?;
        ensure!(fused > 200_000, "only {fused} rows of {sql}");
    }
    check(&harness)?;
    harness.check("SELECT third, SUM(large * large) FROM events GROUP BY 1")?;
    correct_and_check(&harness)
}

#[test]
fn so_they_are_where_a_partner_lies_in_side_files() -> Result<()> {
    let harness = start("--layout auto --coordinator-flag=--replicated-rows=1000", "--shard-key id")?;
    eventually("its joined columns were summed by the page", || {
        Ok(fused_rows(&harness, &queries()[0], None)? > 200_000)
    })?;
    check(&harness)?;
    correct_and_check(&harness)
}

/// A greatest value is no sum, so a query that has one too goes by the steps.
#[test]
fn intervals_are_those_of_the_steps() -> Result<()> {
    let harness = start("--layout auto", "--shard-key id")?;
    harness.client().answer("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM events")?;
    for key in ["lane", "class"] {
        let [fused, stepped] = ["", ", MAX(seven)"].map(|more| {
            format!(
                "SELECT {key}, AVG(revenue - cost), SUM(revenue){more} FROM {JOINED} GROUP BY 1 ORDER BY 1"
            )
        });
        eventually("its columns were dealt", || Ok(fused_rows(&harness, &fused, Some(0.25))? > 300_000))?;
        ensure!(fused_rows(&harness, &stepped, Some(0.25))? == 0);
        let updates = |sql: &str| -> Result<Vec<Update>> {
            let request = json!({"sql": sql, "seed": 3, "max_step": 0.25, "without": ["focus"]});
            harness.client().query(request)?.collect()
        };
        let (ours, theirs, mut compared) = (updates(&fused)?, updates(&stepped)?, 0);
        for ours in ours.iter().filter(|it| it.state != State::Exact && it.states_an_interval()) {
            let Some(theirs) = theirs.iter().find(|it| it.inputs == ours.inputs) else { continue };
            let [ours, theirs] = [ours, theirs].map(|update| bounds(&update.table.rows));
            ensure!(ours.len() == theirs.len());
            ensure!(ours.iter().zip(&theirs).all(|(a, b)| (a - b).abs() <= 1e-7 * b.abs().max(1.0)));
            compared += 1;
        }
        ensure!(compared > 0, "no two updates by {key} had read the same rows");
    }
    Ok(())
}

fn bounds(rows: &[Vec<Value>]) -> Vec<f64> {
    let intervals = rows.iter().flat_map(|row| &row[1..3]).filter_map(Interval::of);
    intervals.flat_map(|interval| [interval.low, interval.high]).collect()
}
