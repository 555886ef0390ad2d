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
fn a_scorecard_stops_for_a_share_of_its_groups_and_some_of_its_columns() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let rows = "SELECT IF(i % 100000 = 0, 9, i % 9) AS g, (hash(i) % 1000)::INTEGER AS v, 'lane ' || g AS name,
        IF(g > 0, 'n' || hash(i) % 50, NULL) AS note, TIMESTAMP '2026-01-01' + to_seconds(i) AS seen FROM range(1000000) r(i)
        UNION ALL SELECT 9, (hash(i) % 1000)::INTEGER, 'lane 9', NULL, NULL FROM range(500) r(i)";
    harness.load("facts", rows, "")?;
    let sql = "SELECT g, AVG(v) AS mean, SUM(v - 499.5) AS noise, MAX(seen) AS last, MIN(note) AS note,
        ANY_VALUE(name) AS name, MIN(seen::DATE) AS first, ANY_VALUE(g * 2) AS twice FROM facts GROUP BY g ORDER BY g";
    harness.check(sql)?;
    let ask = |share: f64, columns: &[&str]| {
        let rule = json!({"sql": sql, "until": 0.02, "share": share, "columns": columns, "max_step": 0.02, "seed": 1});
        harness.client().query(rule)?.finish()
    };
    let (most, all) = (ask(0.9, &["mean"])?, ask(1.0, &["mean"])?);
    assert!(most.inputs["facts"] < 0.15 && all.inputs["facts"] > 0.5, "{:?} {:?}", most.inputs, all.inputs);
    let intervals = most.table.rows.iter().filter_map(|row| Interval::of(&row[1]));
    assert_eq!(intervals.filter(|it| it.high - it.low <= 0.02 * (it.high + it.low)).count(), 9);
    assert_eq!(most.table.rows[1][4..], [json!("n0"), json!("lane 1"), json!("2026-01-01"), json!(2)]);

    assert_eq!(ask(0.9, &[])?.state, State::Exact);
    assert!(
        [ask(0.0, &[]), ask(95.0, &[]), ask(1.0, &["g"]), ask(1.0, &["last"])].iter().all(Result::is_err)
    );
    Ok(())
}

/// By its columns' ranges alone, a rate could be thirty times what any is, and only the exact answer would do.
#[test]
fn a_quotient_is_bounded_by_its_own_values() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let rows = "SELECT i % 10 AS g, IF(i % 50 = 0, 0, 50 + hash(i) % 3000)::INTEGER AS miles,
        (miles * (2 + hash(i + 7) % 100 / 100) * IF(i % 99991 = 1, 5, 1))::DECIMAL(12, 2) AS cost FROM range(2000000) r(i)";
    harness.load("hauls", rows, "")?;
    for (measure, most) in [("AVG", 0.03), ("STDDEV_SAMP", 0.3)] {
        let sql = format!("SELECT g, {measure}(cost / miles) FROM hauls WHERE miles > 0 GROUP BY g");
        let request = json!({"sql": sql, "until": 0.01, "max_step": 0.01, "seed": 1});
        let last = harness.client().query(request)?.finish()?;
        assert!(last.inputs["hauls"] < most, "{measure}: {:?}", last.inputs);
        harness.check(&sql)?;
    }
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
