//! The ways that a query ends before it is exact.

use anyhow::{Context, Result};
use ballpark_larkspur::{DataSet, Part};
use ballpark_referee::{Interval, State};
use serde_json::json;

use crate::harness::Harness;

const SQL: &str = "SELECT event_type, AVG(weight_lb) FROM shipment_events GROUP BY event_type";

#[test]
fn until_stops_a_query_once_it_is_usable() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load_larkspur(DataSet::new(3_000_000, 3), Part::WHOLE)?;
    let request = json!({"sql": SQL, "until": 0.01, "max_step": 0.05, "seed": 1});
    let last = harness.client().query(request)?.finish()?;
    assert_eq!(last.state, State::Stopped);
    assert!(last.inputs["shipment_events"] < 0.5, "{:?}", last.inputs);
    assert!(harness.question("weights", SQL)?.is_usable(&last));
    Ok(())
}

/// The second question is as easy as the first, to go by the statistics, but only one row in 40 adds to its sum.
#[test]
fn a_query_reads_about_as_much_as_its_question_needs() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load("facts", "SELECT (hash(i) % 1000)::SMALLINT AS v FROM range(24000000) r(i)", "")?;
    let read = |sql: &str| -> Result<f64> {
        let last = harness.client().query(json!({"sql": sql, "until": 0.01}))?.finish()?;
        assert_eq!(last.state, State::Stopped);
        let resumed = harness.client().query(json!({"sql": sql, "resume": last.resume}))?.finish()?;
        harness.question("resumed", sql)?.must_be_exact(&resumed)?;
        Ok(last.inputs["facts"])
    };
    assert!(read("SELECT AVG(v) FROM facts")? < 0.02);
    assert!((0.04..0.3).contains(&read("SELECT SUM(CASE WHEN v % 40 = 0 THEN v ELSE 0 END) FROM facts")?));
    Ok(())
}

/// Group `g` has about one row in `2^g`, and the smallest few have too few rows for any sample to do.
#[test]
fn until_waits_for_as_many_of_the_largest_groups_as_were_asked_for() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let rows =
        "SELECT bit_count(xor(i, i + 1)) AS g, (hash(i) % 1000)::INTEGER AS v FROM range(3000000) r(i)";
    harness.load("facts", rows, "")?;
    let sql = "SELECT g, AVG(v) FROM facts GROUP BY g ORDER BY g";
    let ask = |largest| json!({"sql": sql, "until": 0.02, "largest": largest, "max_step": 0.01, "seed": 1});
    let close_groups = |largest| -> Result<usize> {
        let last = harness.client().query(ask(largest))?.finish()?;
        assert_eq!(last.state, State::Stopped);
        let intervals = last.table.rows.iter().map_while(|row| Interval::of(&row[1]));
        Ok(intervals.take_while(|it| it.high - it.low <= 0.02 * (it.high + it.low)).count())
    };
    assert!((2..7).contains(&close_groups(json!(2))?) && close_groups(json!("7"))? >= 7);
    assert_eq!(harness.client().query(ask(json!("all")))?.finish()?.state, State::Exact);
    assert!(
        [json!(0), json!(1.5), json!("most")].into_iter().all(|it| harness.client().query(ask(it)).is_err())
    );
    Ok(())
}

#[test]
fn any_coordinator_cancels_a_query() -> Result<()> {
    let harness = Harness::start("--workers 2 --coordinators 2")?;
    harness.load_larkspur(DataSet::new(1_000_000, 3), Part::WHOLE)?;
    // With the workers paused, no query can end by itself before its cancel arrives.
    let workers = ["worker-0", "worker-1"];
    workers.iter().try_for_each(|worker| harness.cluster.pause(worker))?;
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let through = |url: &String| ballpark_referee::Client::new(vec![url.clone()], &token);
    for url in &urls {
        let mut updates = through(&urls[0])?.query(json!({"sql": SQL}))?;
        through(url)?.cancel(&updates.next().context("no first line")??.query_id)?;
        assert_eq!(updates.finish()?.state, State::Cancelled);
    }
    workers.iter().try_for_each(|worker| harness.cluster.resume(worker))?;
    harness.check(SQL)
}
