//! A partner that is too large for every worker is stored beside the rows that join it. No answer, estimate or interval
//! depends on how much of it has been.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Oracle, State};
use ballpark_storage::Segment;
use serde_json::{Value, json};

use crate::harness::Harness;
use crate::waits::{eventually, eventually_within};

/// Some have no quote, and some have one that has yet to come. The first hundred quotes are the busiest.
const EVENTS: &str = "SELECT i AS id, i % 4 AS g, (hash(i) % 1000)::INTEGER AS v, \
    CASE WHEN i % 17 > 0 THEN hash(i, 1) % IF(i % 9 = 0, 100, 320000) END::INTEGER AS quote, \
    DATE '2026-01-01' + (i // 8000)::INTEGER AS day FROM range(600000) r(i)";
const TARIFFS: &str = "SELECT i AS id, 't' || i % 7 AS class, i % 90 AS fee FROM range(800) r(i)";
const CHAIN: &str = "SELECT kind, class, COUNT(*) AS n, SUM(v * cost) AS c, SUM(fee) AS f FROM events e \
    JOIN quotes q ON q.id = e.quote LEFT JOIN tariffs t ON t.id = q.tariff WHERE g < 3 GROUP BY 1, 2";
const LEFT: &str = "SELECT g, COUNT(*), COUNT(q.id), SUM(cost), COUNT(*) FILTER (WHERE is_spot) FROM events e \
    LEFT JOIN quotes q ON q.id = e.quote WHERE kind IS DISTINCT FROM 'k2' GROUP BY 1";

pub fn quotes(range: &str) -> String {
    format!(
        "SELECT i AS id, (NULLIF(hash(i, 2) % 100, 7) * IF(i % 5003 = 4, 50, 1))::DECIMAL(12, 2) AS cost, \
         'k' || i % 5 AS kind, i % 3 = 0 AS is_spot, (i % 900)::INTEGER AS tariff FROM range({range}) r(i)"
    )
}

/// Each partition has one holder, or else which segments get laid out would be left to chance.
fn start(flags: &str) -> Result<Harness> {
    let harness = Harness::start(&format!(
        "--workers 3 --partitions 4 --layout auto --coordinator-flag=--replicated-rows=1000 {flags}"
    ))?;
    harness.load("events", EVENTS, "--shard-key id --time-column day")?;
    harness.load("quotes", &quotes("300000"), "--shard-key id")?;
    harness.load("tariffs", TARIFFS, "")?;
    Ok(harness)
}

pub fn plan(harness: &Harness, sql: &str, without: &[&str]) -> Result<String> {
    let last =
        harness.client().query(json!({"sql": format!("EXPLAIN {sql}"), "without": without}))?.finish()?;
    Ok(last.table.rows.concat().iter().filter_map(Value::as_str).collect::<Vec<_>>().join("\n"))
}

fn is_stored(harness: &Harness, sql: &str) -> Result<bool> {
    Ok(plan(harness, sql, &[])?.contains("is stored beside"))
}

fn check(harness: &Harness) -> Result<()> {
    for sql in [CHAIN, LEFT] {
        harness.check(sql)?;
        ensure!(is_stored(harness, sql)?, "{}", plan(harness, sql, &[])?);
    }
    Ok(())
}

fn change(harness: &Harness, sql: &str) -> Result<()> {
    harness.client().answer(sql)?;
    harness.duckdb.execute(sql)
}

/// The join's state and its definition.
fn shown(harness: &Harness) -> Result<[String; 2]> {
    let shown = harness.client().answer("SHOW PROJECTIONS")?;
    let join = shown.rows.iter().find(|row| row[0] == "events with quotes");
    Ok([1, 6].map(|at| join.and_then(|row| row[at].as_str()).unwrap_or_default().into()))
}

fn state(harness: &Harness) -> Result<String> {
    shown(harness).map(|[state, _]| state)
}

/// The state counts only the columns that have some file, and one query's may be whole before the other's are begun.
fn is_laid_out(harness: &Harness) -> Result<bool> {
    let [state, definition] = shown(harness)?;
    Ok(state == "laid out: 100%" && definition.contains("p.cost, p.kind, p.is_spot, p.tariff"))
}

/// Asks, and so checks every state on the way.
fn ask_until(harness: &Harness, what: &str, is_done: impl Fn() -> Result<bool>) -> Result<()> {
    eventually_within(90, what, || Ok(is_done()? || check(harness).map(|()| false)?))
        .with_context(|| state(harness).unwrap_or_default())?;
    check(harness)
}

fn lay_out(harness: &Harness) -> Result<()> {
    ask_until(harness, "laid out", || is_laid_out(harness))
}

fn side_files(harness: &Harness) -> Result<Vec<PathBuf>> {
    let folders =
        harness.cluster.nodes()?.into_iter().flat_map(|node| fs::read_dir(node.data_dir.join("side")));
    let files = folders.flatten().flatten().map(|entry| entry.path());
    let mut files = Vec::from_iter(files.filter(|path| path.extension().is_some_and(|it| it == "side")));
    files.sort();
    Ok(files)
}

/// Those of the segments' own holders. A worker that stands in for a slow one fetches more.
fn holders_files(harness: &Harness) -> Result<Vec<PathBuf>> {
    let lies_by_its_segment = |path: &PathBuf| {
        let segment = path.file_name().and_then(|name| name.to_str()?.split('.').next()).unwrap_or_default();
        path.with_file_name(format!("../segments/{segment}.segment")).exists()
    };
    let files = Vec::from_iter(side_files(harness)?.into_iter().filter(lies_by_its_segment));
    ensure!(!files.is_empty(), "no holder has a side file");
    Ok(files)
}

/// The first estimates of one seed.
fn estimates(harness: &Harness) -> Result<Vec<Vec<Value>>> {
    let updates = harness.client().query(json!({"sql": CHAIN, "seed": 5, "max_step": 0.1}))?;
    let updates = updates.collect::<Result<Vec<_>>>()?;
    let first = updates.into_iter().find(|it| it.state != State::Exact && it.states_an_interval());
    let mut rows = first.context("it showed no estimate")?.table.rows;
    rows.sort_by_key(|row| format!("{:?}", &row[..2]));
    Ok(rows)
}

#[test]
fn a_join_is_right_before_it_is_laid_out_and_after_and_has_the_same_sample() -> Result<()> {
    let harness = start("--copies 1")?;
    let sought = estimates(&harness)?;
    lay_out(&harness)?;
    assert_eq!(estimates(&harness)?, sought);
    let shown = harness.client().answer("SHOW PROJECTIONS")?.rows;
    let definition = shown[0][6].as_str().unwrap_or_default();
    ensure!(
        shown.len() == 1 && definition.contains("p.cost, p.kind") && definition.ends_with("p.id = t.quote")
    );
    ensure!(!plan(&harness, CHAIN, &["projections"])?.contains("is stored beside"));

    // A new column comes to segments that have the others, and a join that reads no column still drops rows.
    let joined = "FROM events e JOIN quotes q ON q.id = e.quote";
    for sql in [
        format!("SELECT q.id % 3, MAX(cost), COUNT(DISTINCT kind) {joined} WHERE q.id > 5000 GROUP BY 1"),
        format!("SELECT COUNT(*) {joined}"),
        format!(
            "SELECT tariff, SUM(v) {joined} WHERE cost BETWEEN 10 AND 20 AND day > '2026-02-01' GROUP BY 1"
        ),
    ] {
        harness.check(&sql)?;
        ensure!(is_stored(&harness, &sql)?, "{sql}");
    }
    Ok(())
}

#[test]
fn changes_to_a_partner_are_patched_in_and_outlive_a_restart() -> Result<()> {
    let harness = start("--copies 1")?;
    lay_out(&harness)?;
    let files = holders_files(&harness)?;
    // A change costs no file. They are made again only once a good share of their rows has changed.
    change(&harness, "UPDATE quotes SET cost = cost + 5, kind = 'new' WHERE id IN (3, 77, 123456)")?;
    harness.check(CHAIN)?;
    harness.cluster.down()?;
    harness.cluster.up_again()?;
    change(&harness, "DELETE FROM quotes WHERE id IN (5, 77, 200000)")?;
    change(&harness, "ALTER TABLE events ADD COLUMN note INTEGER")?;
    change(&harness, "ALTER TABLE quotes ADD COLUMN note INTEGER DEFAULT 4")?;
    harness.check(CHAIN)?;
    sleep(Duration::from_secs(2));
    assert_eq!(holders_files(&harness)?, files);

    for sql in [
        "UPDATE quotes SET cost = NULL, tariff = 5, is_spot = NOT is_spot WHERE id % 40 = 3",
        "INSERT INTO quotes SELECT id + 310000, cost, kind, is_spot, tariff, 1 FROM quotes WHERE id < 20",
        "DELETE FROM quotes WHERE id < 20",
        "INSERT INTO quotes VALUES (5, 9, 'back', true, 1, 1), (305000, 7, 'late', false, 2, 1)",
        "UPDATE quotes SET is_spot = NOT is_spot WHERE id IN (21, 22)",
        "UPDATE quotes SET kind = IF(id = 30, 'k1', 'k0') WHERE id IN (30, 31)",
        "UPDATE tariffs SET fee = 1000 WHERE id = 5",
        "DELETE FROM events WHERE id % 11 = 0",
        "UPDATE events SET quote = 3 WHERE id % 1000 = 1",
        "UPDATE quotes SET cost = cost + 1",
    ] {
        change(&harness, sql)?;
        check(&harness).context(sql)?;
    }
    lay_out(&harness)?;
    let patched = side_files(&harness)?;
    change(&harness, "DELETE FROM quotes WHERE id % 20 = 10")?;
    let is_folded =
        || Ok(side_files(&harness)?.iter().filter(|it| patched.contains(it)).count() < patched.len() / 2);
    ask_until(&harness, "folded", is_folded)
}

#[test]
fn a_few_changed_rows_have_no_file_made_again_however_often_they_are_read() -> Result<()> {
    let harness = start("--copies 1")?;
    lay_out(&harness)?;
    let files = holders_files(&harness)?;
    // Each change comes after the rows that the last one touched have been listed. The second quote is a busy one.
    for ids in ["123456, 200", "123456, 8", "299999"] {
        change(
            &harness,
            &format!("UPDATE quotes SET cost = cost + 1, kind = kind || '+' WHERE id IN ({ids})"),
        )?;
        (0..4).try_for_each(|_| check(&harness))?;
    }
    assert_eq!(holders_files(&harness)?, files);
    Ok(())
}

#[test]
fn a_correction_does_not_send_the_partners_outliers_again() -> Result<()> {
    // Each worker is sent the list with its first task. Among several, the load would decide which query pays for that.
    let harness = Harness::start(
        "--workers 1 --copies 1 --partitions 4 --layout auto --coordinator-flag=--replicated-rows=1000",
    )?;
    harness.load("events", EVENTS, "--shard-key id --time-column day")?;
    let costs =
        "SELECT i AS id, (hash(i) % 100 * IF(i % 150 = 4, 500, 1))::INTEGER AS cost FROM range(500000) r(i)";
    harness.load("quotes", costs, "--shard-key id")?;
    // No event passes, so no key is sought, and all that moves is the same but for the list.
    let sql = "SELECT g, SUM(cost) FROM events e JOIN quotes q ON q.id = e.quote WHERE v * v = 2 GROUP BY 1";
    let moved = || -> Result<f64> {
        let last = harness.client().query(json!({"sql": sql, "seed": 1, "max_step": 0.5}))?.finish()?;
        last.extra["bytes_moved"].as_f64().context("no bytes")
    };
    ensure!(is_stored(&harness, sql)?);
    let (cold, warm) = (moved()?, moved()?);
    ensure!(cold - warm > 15e3, "{cold} bytes with the list, and {warm} without");
    change(&harness, "UPDATE quotes SET cost = cost + 1 WHERE id IN (1000, 2000, 300001)")?;
    let corrected = moved()?;
    ensure!(corrected - warm < (cold - warm) / 3.0, "{cold}, {warm} and then {corrected} bytes");
    Ok(())
}

#[test]
fn small_loads_take_their_side_files_along_when_they_are_merged_and_folded() -> Result<()> {
    for is_dealt in [false, true] {
        let harness = start("--copies 1")?;
        if is_dealt {
            harness.client().answer("CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM events")?;
        }
        let segments = || -> Result<u64> {
            let status: Value = serde_json::from_str(&harness.client().get("/v1/status")?)?;
            let events = status["tables"].as_array().into_iter().flatten().find(|it| it["name"] == "events");
            events.and_then(|it| it["segments"].as_u64()).context("no events")
        };
        let load = |range: &str| harness.load("events", &EVENTS.replace("600000", range), "");
        // No query reads the last load of each kind before it is compacted, or what comes of that.
        let load_unread = |range: &str| {
            let before = segments()?;
            load(range)?;
            eventually("they are compacted", || Ok(segments()? != before + 1))?;
            eventually("all is laid out", || is_laid_out(&harness))
        };
        ["600000, 680000", "680000, 760000", "760000, 840000"].into_iter().try_for_each(load)?;
        lay_out(&harness)?;
        change(&harness, "UPDATE quotes SET cost = cost + 5, kind = 'new' WHERE id IN (3, 123456)")?;
        change(&harness, "DELETE FROM events WHERE id BETWEEN 600100 AND 600200")?;
        check(&harness)?;
        // Upkeep learns who has side files from inventories. They are up to 6 s apart, and each waits for a disk to sync.
        sleep(Duration::from_secs(15));
        load_unread("840000, 850000")?;
        check(&harness)?;
        load_unread("850000, 900000")?;
        check(&harness)?;
    }
    Ok(())
}

#[test]
fn a_side_file_is_not_taken_for_another_column_that_comes_to_have_its_place() -> Result<()> {
    let harness = start("--copies 1")?;
    change(&harness, "ALTER TABLE quotes ADD COLUMN fee INTEGER DEFAULT 4")?;
    change(&harness, "ALTER TABLE events ADD COLUMN other INTEGER DEFAULT 8")?;
    let by = |key: &str, column: &str| {
        format!("SELECT g, SUM(q.{column}) FROM events e JOIN quotes q ON q.id = e.{key} GROUP BY 1")
    };
    let ask_until_laid_out = |sql: String| -> Result<()> {
        let (before, began) = (side_files(&harness)?, Instant::now());
        eventually_within(60, &format!("{sql} is laid out"), || {
            harness.check(&sql)?;
            Ok(began.elapsed() >= Duration::from_secs(3) && side_files(&harness)? != before)
        })?;
        harness.check(&sql)
    };
    ask_until_laid_out(by("quote", "tariff"))?;
    change(&harness, "ALTER TABLE quotes DROP COLUMN tariff")?;
    ask_until_laid_out(by("quote", "fee"))?;
    change(&harness, "ALTER TABLE events DROP COLUMN quote")?;
    change(&harness, "ALTER TABLE events ADD COLUMN last INTEGER")?;
    harness.check(&by("other", "fee"))?;
    change(&harness, "ALTER TABLE events DROP COLUMN v")?;
    harness.check(&by("other", "fee"))?;
    harness.check(&by("last", "fee"))
}

#[test]
fn a_key_that_comes_to_repeat_is_found_though_its_rows_are_laid_out() -> Result<()> {
    let harness = start("--copies 1")?;
    lay_out(&harness)?;
    change(&harness, "INSERT INTO quotes VALUES (12, 33, 'twin', true, 4)")?;
    let no_columns = "SELECT COUNT(*), SUM(v) FROM events e LEFT JOIN quotes q ON q.id = e.quote";
    for sql in [no_columns, CHAIN, LEFT] {
        harness.check(sql)?;
        ensure!(!is_stored(&harness, sql)?, "{sql}");
    }
    change(&harness, "DELETE FROM quotes WHERE kind = 'twin'")?;
    check(&harness)
}

#[test]
fn a_damaged_side_file_is_made_again_and_one_whose_segment_has_gone_is_swept() -> Result<()> {
    let harness = start("--copies 1 --coordinator-flag=--history-seconds=2")?;
    lay_out(&harness)?;
    harness.cluster.down()?;
    let files = holders_files(&harness)?;
    let largest =
        files.iter().max_by_key(|path| fs::metadata(path).map_or(0, |it| it.len())).context("none")?;
    let mut rotten = fs::read(largest)?;
    let bytes = rotten.len();
    rotten[bytes / 4..bytes / 2].fill(0x55);
    fs::write(largest, rotten)?;
    let others = Vec::from_iter(files.iter().filter(|&path| path != largest));
    fs::write(others[0], b"torn")?;
    fs::copy(others[2], others[1])?;
    harness.cluster.up_again()?;
    let is_sound = |path: &PathBuf| Segment::open(path).and_then(|file| file.verify()).is_ok();
    ask_until(&harness, "mended", || Ok(files.iter().all(is_sound)))?;
    lay_out(&harness)?;

    change(&harness, "DELETE FROM events")?;
    eventually("side files go with their segments", || Ok(side_files(&harness)?.is_empty()))
}

#[test]
fn side_files_stay_within_the_budget_and_a_lost_holder_costs_no_answer() -> Result<()> {
    let harness = start("--copies 2 --coordinator-flag=--projection-budget=10")?;
    ask_until(&harness, "begun", || Ok(!side_files(&harness)?.is_empty()))?;
    for _ in 0..5 {
        check(&harness)?;
        sleep(Duration::from_millis(300));
    }
    let bytes = |files: Vec<PathBuf>| files.iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>();
    let kept = harness.cluster.nodes()?.into_iter().flat_map(|it| fs::read_dir(it.data_dir.join("segments")));
    let kept = bytes(kept.flatten().flatten().map(|entry| entry.path()).collect());
    ensure!(bytes(side_files(&harness)?) <= kept / 10 && state(&harness)? != "laid out: 100%");

    change(&harness, "UPDATE quotes SET cost = 1 WHERE id % 100 = 3")?;
    harness.cluster.pause("worker-1")?;
    let checked = check(&harness);
    harness.cluster.resume("worker-1")?;
    checked?;
    harness.cluster.kill("worker-2")?;
    check(&harness)
}

/// A few rows then carry half of each sum, and a sample that lacked them would be sure of far too little.
#[test]
fn a_patched_value_or_a_late_partner_reaches_the_intervals() -> Result<()> {
    let harness = start("--copies 1")?;
    lay_out(&harness)?;
    let sql = "SELECT g, SUM(cost + fee) AS c FROM events e JOIN quotes q ON q.id = e.quote \
        JOIN tariffs t ON t.id = q.tariff GROUP BY 1";
    for changed in [
        "UPDATE quotes SET cost = 2000000 WHERE id BETWEEN 30011 AND 30018",
        "INSERT INTO quotes SELECT 310000 + id, 900000000, 'late', true, 3 FROM tariffs WHERE id < 8",
        "UPDATE quotes SET tariff = 890 WHERE id BETWEEN 40000 AND 40007",
        "INSERT INTO tariffs VALUES (890, 'dear', 90000000000)",
    ] {
        change(&harness, changed)?;
        ensure!(is_stored(&harness, sql)?);
        for verdict in harness.coverage(&harness.question(changed, sql)?, 60)?.verdicts() {
            ensure!(!verdict.short, "{verdict}");
        }
    }
    Ok(())
}

#[test]
fn semi_anti_and_filtered_left_joins_are_columns_until_their_key_repeats() -> Result<()> {
    let harness = start("")?;
    let queries = [("quotes", "e.quote", "p.cost"), ("tariffs", "e.v", "p.fee")].map(|(table, key, value)| {
        [
            format!("SELECT g, SUM(v) FROM events e WHERE {key} IN (SELECT id FROM {table} p WHERE {value} > 40) GROUP BY 1"),
            format!("SELECT COUNT(*) FROM events e WHERE NOT EXISTS (SELECT 1 FROM {table} p WHERE p.id = {key} AND {value} > e.g)"),
            format!("SELECT p.id % 3, COUNT(*), SUM({value}) FROM events e LEFT JOIN {table} p ON p.id = {key} AND {value} < 60 AND g > 0 GROUP BY 1"),
        ]
    });
    for sql in queries.as_flattened() {
        let plan = plan(&harness, sql, &[])?;
        ensure!(plan.contains("joined columns"), "{plan}");
        harness.check(sql)?;
    }
    harness.load("quotes", &quotes("90"), "")?;
    harness.change("INSERT INTO tariffs VALUES (50, 'twin', 55)")?;
    queries.as_flattened().iter().try_for_each(|sql| harness.check(sql))
}
