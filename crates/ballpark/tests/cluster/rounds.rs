//! What rounds promise: updates depend on the seed and never on who did the work, an outage holds them
//! still, and a query can move to another coordinator.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use ballpark_referee::{Client, Interval, Oracle, Refusal, State, Update, Updates};
use serde_json::{Value, json};

use crate::harness::Harness;

const SQL: &str = "SELECT d.colour, SUM(f.v * d.weight) AS total FROM facts f JOIN dims d ON d.id = f.dim \
                   GROUP BY d.colour ORDER BY d.colour";

pub fn start(flags: &str) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    let facts = "SELECT i AS k, i % 97 AS dim, (hash(i) % 1000)::INTEGER AS v FROM range(3000000) r(i)";
    harness.load("facts", facts, "--shard-key k")?;
    harness.load("dims", "SELECT i AS id, i % 3 AS colour, 1 + i % 5 AS weight FROM range(97) r(i)", "")?;
    Ok(harness)
}

pub fn read_until(updates: &mut Updates, wanted: impl Fn(&Update) -> bool) -> Result<Update> {
    updates.find(|update| update.as_ref().map_or(true, &wanted)).context("the stream ended too soon")?
}

/// Zero for a counter that has not counted yet.
pub fn metric(harness: &Harness, name: &str) -> Result<u64> {
    let (metrics, prefix) = (harness.client().get("/metrics")?, format!("ballpark_{name} "));
    Ok(metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap_or("0").parse()?)
}

/// Sums of floats depend on the order in which replies came, in their last digits.
pub fn assert_same_estimates(a: &Update, b: &Update) {
    let bounds = |update: &Update| -> Vec<f64> {
        let intervals = update.table.rows.iter().flatten().filter_map(Interval::of);
        intervals.flat_map(|interval| [interval.low, interval.high]).collect()
    };
    let (ours, theirs) = (bounds(a), bounds(b));
    assert_eq!((&a.inputs, ours.len()), (&b.inputs, theirs.len()));
    assert!(!ours.is_empty());
    assert!(ours.iter().zip(&theirs).all(|(a, b)| (a - b).abs() <= 1e-9 * b.abs()), "{ours:?} {theirs:?}");
}

#[test]
fn faults_do_not_change_an_estimate() -> Result<()> {
    let harness = start("--workers 4 --copies 3")?;
    let request = json!({"sql": SQL, "seed": 5, "max_step": 0.1, "until": 0.005});
    let calm = harness.client().query(request.clone())?.finish()?;
    assert_eq!(calm.state, State::Stopped);

    harness.cluster.pause("worker-0")?;
    harness.cluster.kill("worker-1")?;
    assert_same_estimates(&harness.client().query(request)?.finish()?, &calm);
    harness.check(SQL)
}

/// A pause keeps the first stage waiting, so that the second reads many rounds.
#[test]
fn small_rounds_that_are_read_together_give_the_same_updates() -> Result<()> {
    let harness = start("--workers 3 --copies 3")?;
    let ask = || harness.client().query(json!({"sql": SQL, "seed": 5, "max_step": 0.02}));
    let calm: Vec<Update> = ask()?.collect::<Result<_>>()?;

    let workers = ["worker-0", "worker-1", "worker-2"];
    workers.iter().try_for_each(|worker| harness.cluster.pause(worker))?;
    let (before, mut updates) = (metric(&harness, "rounds_read_ahead_total")?, ask()?);
    read_until(&mut updates, |update| update.state == State::Waiting)?;
    workers.iter().try_for_each(|worker| harness.cluster.resume(worker))?;
    let held: Vec<Update> = updates.collect::<Result<_>>()?;
    assert!(metric(&harness, "rounds_read_ahead_total")? > before);

    let [calm, held] = [calm, held].map(|mut updates| {
        updates.retain(|update| update.state != State::Exact && update.states_an_interval());
        updates.dedup_by(|a, b| a.inputs == b.inputs);
        updates
    });
    assert!(calm.len() > 50 && calm.len() == held.len(), "{} and {} updates", calm.len(), held.len());
    calm.iter().zip(&held).for_each(|(a, b)| assert_same_estimates(a, b));
    Ok(())
}

/// Stops a query in its middle by pausing all workers but one, and then lets it finish.
pub fn sit_out_an_outage(harness: &Harness, workers: usize, sql: &str) -> Result<()> {
    let away: Vec<String> = (1..workers).map(|n| format!("worker-{n}")).collect();
    let mut updates = harness.client().query(json!({"sql": sql, "max_step": 0.002}))?;
    read_until(&mut updates, Update::states_an_interval)?;
    away.iter().try_for_each(|worker| harness.cluster.pause(worker))?;

    // Counted in lines that say nothing new, so that a slow machine is given more time.
    let mut held = updates.next().context("no line")??;
    let mut repeats = 0;
    while held.state != State::Waiting {
        let next = updates.next().context("no line")??;
        repeats = if next.inputs == held.inputs { repeats + 1 } else { 0 };
        assert!(repeats < 6, "the outage goes unreported");
        held = next;
    }
    for update in updates.by_ref().take(4) {
        let update = update?;
        assert!(update.state == State::Waiting && !update.unreachable.is_empty());
        assert_eq!((&update.inputs, &update.table.rows), (&held.inputs, &held.table.rows));
    }
    away.iter().try_for_each(|worker| harness.cluster.resume(worker))?;
    let last = updates.finish()?;
    assert_eq!(last.state, State::Exact);
    last.table.must_answer(sql, &harness.duckdb)
}

#[test]
fn an_outage_holds_the_last_answer_until_it_ends() -> Result<()> {
    sit_out_an_outage(&start("--workers 4 --copies 2")?, 4, SQL)
}

#[test]
fn an_outage_is_reported_while_the_last_worker_tries_to_fetch_what_it_lacks() -> Result<()> {
    let harness = start("--workers 4 --copies 2")?;
    // Small loads span every partition, so that worker-0 holds a little of each.
    for _ in 0..8 {
        harness.load("facts", "SELECT i AS k, 1::BIGINT AS dim, 7 AS v FROM range(1000) r(i)", "")?;
    }
    sit_out_an_outage(&harness, 4, SQL)
}

#[test]
fn a_waiting_query_finds_workers_that_come_back() -> Result<()> {
    let harness = start("--workers 2")?;
    ["worker-0", "worker-1"].iter().try_for_each(|worker| harness.cluster.kill(worker))?;
    let mut updates = harness.client().query(json!({"sql": SQL}))?;
    let waiting = read_until(&mut updates, |update| update.state == State::Waiting)?;
    assert!(waiting.table.rows.is_empty() && waiting.inputs["f"] == 0.0);
    harness.cluster.start("worker-1")?;
    harness.question("totals", SQL)?.must_be_exact(&updates.finish()?)
}

#[test]
fn another_coordinator_carries_on_from_a_token_on_the_same_snapshot() -> Result<()> {
    let harness = start("--workers 2 --coordinators 2")?;
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let through = |n: usize| Client::new(vec![urls[n].clone()], &token);
    let question = harness.question("totals", SQL)?;
    let mut updates = through(0)?.query(json!({"sql": SQL, "max_step": 0.1}))?;
    let left = read_until(&mut updates, |update| update.inputs["f"] > 0.2)?;
    harness.cluster.kill("coordinator-0")?;
    harness.load("facts", "SELECT i AS k, 1::BIGINT AS dim, 7 AS v FROM range(1000) r(i)", "")?;

    let mut updates = through(1)?.query(json!({"sql": SQL, "resume": left.resume}))?;
    let first = updates.next().context("no first line")??;
    assert_eq!((&first.query_id, &first.inputs), (&left.query_id, &left.inputs));
    assert_same_estimates(&read_until(&mut updates, Update::states_an_interval)?, &left);
    question.must_be_exact(&updates.finish()?)?;

    let other_sql = through(1)?.query(json!({"sql": "SELECT COUNT(*) FROM facts", "resume": left.resume}));
    assert_eq!(other_sql.err().context("it was accepted")?.downcast::<Refusal>()?.code, "bad_resume");
    Ok(())
}

#[test]
fn a_replay_is_urgent_only_if_the_analyst_was_still_waiting() -> Result<()> {
    let harness = start("--workers 2")?;
    for (sql, is_urgent) in
        [("SELECT AVG(v + 5000) FROM facts", false), ("SELECT AVG(v - 499) FROM facts", true)]
    {
        let request = json!({"sql": sql, "max_step": 0.1});
        let updates: Vec<Update> = harness.client().query(request)?.collect::<Result<_>>()?;
        let left =
            updates.iter().rfind(|update| update.state == State::Running).context("it was exact at once")?;
        let before = metric(&harness, "urgent_rounds_total")?;
        harness.client().query(json!({"sql": sql, "resume": left.resume}))?.finish()?;
        assert_eq!(metric(&harness, "urgent_rounds_total")? > before, is_urgent, "{sql}");
    }
    Ok(())
}

/// A token brings its fine slices along, and without `max_step` nothing holds the query to them.
#[test]
fn a_usable_query_goes_on_with_coarser_slices_and_counts_each_row_once() -> Result<()> {
    let harness = start("--workers 2 --worker-flag=--crowded")?;
    let sql = "SELECT AVG(1000 + f.v * d.weight / 100), AVG(f.v + 5000) \
               FROM facts f JOIN dims d ON d.id = f.dim";
    let mut updates = harness.client().query(json!({"sql": sql, "seed": 3, "max_step": 0.002}))?;
    let left = read_until(&mut updates, Update::states_an_interval)?;
    drop(updates);

    let updates: Vec<Update> =
        harness.client().query(json!({"sql": sql, "resume": left.resume}))?.collect::<Result<_>>()?;
    let last = updates.last().context("no update")?;
    let rows_read = last.extra["rows_read"].as_u64().context("no count")?;
    assert!(rows_read > 3_000_097, "it never began again: {rows_read} rows were read");
    harness.question("means", sql)?.must_be_exact(last)
}

#[test]
fn only_its_owner_or_an_admin_cancels_a_query() -> Result<()> {
    let harness = start("--workers 2 --coordinators 2")?;
    let manifest: Value =
        serde_json::from_slice(&std::fs::read(harness.cluster.dir().join("cluster.json"))?)?;
    let client = |role: &str| {
        Client::new(harness.cluster.urls()?, manifest["tokens"][role].as_str().context("no such token")?)
    };
    ["worker-0", "worker-1"].iter().try_for_each(|worker| harness.cluster.pause(worker))?;
    for canceller in ["reader", "admin"] {
        let mut updates = client("reader")?.query(json!({"sql": SQL}))?;
        let id = updates.next().context("no first line")??.query_id;
        assert_eq!(client("loader")?.cancel(&id).unwrap_err().downcast::<Refusal>()?.code, "unknown_query");
        assert!(!updates.next().context("no second line")??.state.is_last());
        client(canceller)?.cancel(&id)?;
        assert_eq!(updates.finish()?.state, State::Cancelled);
    }
    assert_eq!(client("reader")?.refusal("DROP TABLE facts")?.code, "forbidden");
    Ok(())
}

#[test]
fn a_coordinator_that_was_paused_hears_of_a_cancel_when_it_wakes() -> Result<()> {
    let harness = start("--workers 2 --coordinators 2")?;
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let through = |n: usize| Client::new(vec![urls[n].clone()], &token);
    ["worker-0", "worker-1"].iter().try_for_each(|worker| harness.cluster.pause(worker))?;
    let mut updates = through(0)?.within(Duration::from_secs(60)).query(json!({"sql": SQL}))?;
    let id = updates.next().context("no first line")??.query_id;
    harness.cluster.pause("coordinator-0")?;
    assert_eq!(through(1)?.cancel(&id).unwrap_err().downcast::<Refusal>()?.code, "unreachable");
    harness.cluster.resume("coordinator-0")?;
    assert_eq!(updates.finish()?.state, State::Cancelled);
    Ok(())
}

#[test]
fn a_client_that_does_not_read_holds_up_nothing_and_misses_only_old_updates() -> Result<()> {
    let harness = start("--workers 2")?;
    let sql = "SELECT k % 5000 AS g, AVG(v), SUM(v) FROM facts GROUP BY 1";
    let updates = harness.client().query(json!({"sql": sql, "max_step": 0.005, "max_rows": 5000}))?;
    loop {
        // In this order, a query that ends between the two looks is seen by the second.
        let running = metric(&harness, "queries_running")?;
        if metric(&harness, r#"queries_total{end="exact"}"#)? > 0 {
            break;
        }
        assert_eq!(running, 1);
        sleep(Duration::from_millis(100));
    }
    let updates: Vec<Update> = updates.collect::<Result<_>>()?;
    assert!((updates.len() as u64) < metric(&harness, "rounds_total")? / 2, "{} were kept", updates.len());
    harness.question("groups", sql)?.must_be_exact(&updates[updates.len() - 1])
}

#[test]
fn a_giant_group_by_fails_alone() -> Result<()> {
    let harness =
        start("--workers 2 --coordinator-flag=--query-memory=32 --coordinator-flag=--exact-spill=1")?;
    for _ in 0..3 {
        assert_eq!(
            harness.client().refusal("SELECT k, SUM(v) FROM facts GROUP BY k")?.code,
            "too_large_to_spill"
        );
    }
    harness.check("SELECT k % 20000, SUM(v) FROM facts GROUP BY 1")
}

#[test]
fn explain_analyze_counts_what_was_read() -> Result<()> {
    let harness = start("--workers 2")?;
    let report = harness.client().answer("EXPLAIN ANALYZE SELECT SUM(v) FROM facts f WHERE k % 4 = 0")?;
    let report = Value::from(report.rows.concat()).to_string();
    assert!(report.contains("f: 3000000 rows read") && report.contains("750000 passed"), "{report}");
    Ok(())
}

#[test]
fn a_merge_tree_survives_the_loss_of_any_node() -> Result<()> {
    let harness = start("--workers 40 --partitions 128")?;
    let request = json!({"sql": SQL, "seed": 5, "max_step": 0.1, "until": 0.005});
    let calm = harness.client().query(request.clone())?.finish()?;
    let first_tries = metric(&harness, "tasks_total")?
        - metric(&harness, "tasks_hedged_total")?
        - metric(&harness, "tasks_failed_total")?;
    assert!((1..=16 * metric(&harness, "rounds_total")?).contains(&first_tries), "{first_tries} tasks");

    // In turn, so that the merging nodes are among them.
    for n in 0..40 {
        let worker = format!("worker-{n}");
        if n % 4 == 0 {
            harness.cluster.kill(&worker)?
        } else {
            harness.cluster.pause(&worker)?
        }
        assert_same_estimates(&harness.client().query(request.clone())?.finish()?, &calm);
        if n % 4 == 0 { harness.cluster.start(&worker)? } else { harness.cluster.resume(&worker)? }
    }
    sit_out_an_outage(&harness, 40, SQL)
}

#[test]
fn a_group_that_is_one_hot_shard_key_gets_an_early_interval() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let rows = "SELECT CASE WHEN i % 2 = 0 THEN i % 8 ELSE i % 5000 END AS k, (hash(i) % 1000)::INTEGER AS v \
                FROM range(3000000) r(i)";
    harness.load("facts", rows, "--shard-key k")?;
    for sql in ["SELECT k, AVG(v) FROM facts GROUP BY k", "SELECT AVG(v) FROM facts WHERE k = 2"] {
        let mut updates = harness.client().query(json!({"sql": sql, "seed": 1, "max_step": 0.1}))?;
        let first = read_until(&mut updates, Update::states_an_interval)?;
        assert!(first.inputs["facts"] < 0.5, "{sql}: the first interval came at {:?}", first.inputs);
    }
    Ok(())
}

#[test]
fn a_group_that_has_been_read_whole_is_not_scaled_up() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let rows = "SELECT i // 4 AS order_id, 10 + i // 4 % 50 AS amount FROM range(3000000) r(i)";
    harness.load("orders", rows, "--shard-key order_id")?;
    let sql = "SELECT order_id, SUM(amount) FROM orders GROUP BY 1 ORDER BY 2 DESC LIMIT 3";
    let mut updates = harness.client().query(json!({"sql": sql, "seed": 1, "max_step": 0.1}))?;
    let first = read_until(&mut updates, |update| !update.table.rows.is_empty())?;
    assert!(first.inputs["orders"] < 0.5, "the first rows came at {:?}", first.inputs);
    for row in &first.table.rows {
        assert_eq!(row[1]["value"].as_f64(), Some(4.0 * 59.0), "{row:?}");
    }
    Ok(())
}
