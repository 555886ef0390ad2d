//! A query of several blocks keeps the promises of a plain one, and can have a projection built for it.

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Client, Oracle, Question, State, Update};
use serde_json::json;

use crate::exact_only::why_exact_only;
use crate::harness::Harness;
use crate::rounds::{assert_same_estimates, read_until, sit_out_an_outage, start};
use crate::waits::eventually;

/// Two blocks, of which one needs a subquery first, and a small table.
const SQL: &str = "SELECT d.colour, SUM(t.total) / (SELECT SUM(v) FROM facts WHERE v > (SELECT AVG(weight) FROM dims)) AS share \
    FROM (SELECT dim, SUM(v) AS total FROM facts f GROUP BY dim) t JOIN dims d ON d.id = t.dim GROUP BY 1 ORDER BY 1";

#[test]
fn faults_change_no_estimate_and_an_outage_holds_the_last() -> Result<()> {
    let harness = start("--workers 4 --copies 2")?;
    let request = json!({"sql": SQL, "seed": 5, "max_step": 0.02, "until": 0.006});
    let calm = harness.client().query(request.clone())?.finish()?;
    assert_eq!(calm.state, State::Stopped);
    sit_out_an_outage(&harness, 4, SQL)?;

    harness.cluster.kill("worker-1")?;
    assert_same_estimates(&harness.client().query(request)?.finish()?, &calm);
    harness.check(SQL)
}

#[test]
fn another_coordinator_carries_on_from_no_less_on_the_same_snapshot() -> Result<()> {
    let harness = start("--workers 2 --coordinators 2")?;
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let through = |n: usize| Client::new(vec![urls[n].clone()], &token);
    let question = Question::nested(&harness.duckdb, "shares", SQL, 1)?;
    let mut updates = through(0)?.query(json!({"sql": SQL, "max_step": 0.05}))?;
    let left = read_until(&mut updates, |update| update.inputs["f"] > 0.2)?;
    harness.cluster.kill("coordinator-0")?;
    harness.load("facts", "SELECT i AS k, 1::BIGINT AS dim, 7 AS v FROM range(1000) r(i)", "")?;

    let mut updates = through(1)?.query(json!({"sql": SQL, "resume": left.resume, "max_step": 0.05}))?;
    let first = updates.next().context("no first line")??;
    assert_eq!((&first.query_id, &first.inputs), (&left.query_id, &left.inputs));
    assert_same_estimates(&read_until(&mut updates, Update::states_an_interval)?, &left);
    question.must_be_exact(&updates.finish()?)
}

#[test]
fn a_projection_brings_together_the_rows_of_each_value_that_is_counted_or_summed() -> Result<()> {
    let harness = Harness::start("--workers 2 --partitions 2 --layout auto")?;
    let sales = "SELECT i AS id, hash(i) % 200000 AS customer, i % 7 AS v, hash(i, 1) AS other FROM range(1200000) r(i)";
    harness.load("sales", sales, "--shard-key id")?;
    let queries = [
        "SELECT v % 2, COUNT(DISTINCT customer) FROM sales GROUP BY 1",
        "SELECT AVG(total) FROM (SELECT customer, SUM(v) AS total FROM sales GROUP BY 1) t",
    ];
    (0..5).try_for_each(|_| harness.check(queries[0]))?;
    for sql in queries {
        eventually("it reads a projection", || {
            let plan = harness.client().answer(&format!("EXPLAIN {sql}"))?;
            Ok(plan.rows[0][0].as_str().is_some_and(|line| line.contains("from projection")))
        })?;
        let last = harness.client().query(json!({"sql": sql, "until": 0.02, "max_step": 0.1}))?.finish()?;
        ensure!(last.state == State::Stopped && last.inputs["sales"] < 0.5, "{}", last.line);
        harness.check(sql)?;
    }

    let listing = format!("SELECT DISTINCT n > 99000 FROM ({}) t(odd, n)", queries[0]);
    let plan = harness.client().answer(&format!("EXPLAIN {listing}"))?;
    ensure!(format!("{plan:?}").contains("from projection"), "{plan:?}");
    let last = harness.client().query(json!({"sql": listing, "until": 0.5}))?.finish()?;
    ensure!(last.state == State::Exact && why_exact_only(&last).is_some(), "{}", last.line);
    last.table.must_answer(&listing, &harness.duckdb)?;
    Ok(())
}
