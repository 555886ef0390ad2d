//! A query that has read further for some groups than for others still counts every row once.

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Client, Oracle, State, Update};
use serde_json::{Value, json};

use crate::harness::Harness;
use crate::rounds::{assert_same_estimates, metric, read_until};

/// Each joins `facts f` to `partners p` on their shard key, and can be focused.
const QUERIES: [&str; 7] = [
    "SELECT f.name, AVG(f.v + p.w) FROM facts f JOIN partners p ON p.k = f.k GROUP BY 1",
    "SELECT f.g, AVG(f.v + p.w), COUNT(p.w) / COUNT(*) FROM facts f JOIN partners p ON p.k = f.k GROUP BY 1",
    "SELECT f.g, AVG(f.v + COALESCE(p.w, 0)) FROM facts f LEFT JOIN partners p ON p.k = f.k AND p.w > 9 GROUP BY 1",
    "SELECT f.g, AVG(f.v) FROM facts f WHERE NOT EXISTS (SELECT 1 FROM partners p WHERE p.k = f.k AND p.w > 40) GROUP BY 1",
    "SELECT f.day, p.w % 2, AVG(f.v) FROM facts f JOIN partners p ON p.k = f.k GROUP BY 1, 2",
    "SELECT f.of_key, AVG(f.v) FROM facts f LEFT JOIN partners p ON p.k = f.k WHERE p.w IS NULL OR p.w > 5 GROUP BY 1",
    "SELECT f.g, COUNT(DISTINCT f.k), SUM(p.w) FROM facts f JOIN partners p ON p.k = f.k GROUP BY 1",
];

/// Group values are skewed, of both signs, and sometimes NULL. `of_key` is stored once for each key. One key
/// is hot, some are NULL, some have no partner or two, and a few values are extreme. The last load is small.
fn start() -> Result<Harness> {
    start_with("")
}

fn start_with(flags: &str) -> Result<Harness> {
    let harness = Harness::start(&format!("--workers 3 --coordinators 2 {flags}"))?;
    let skewed = |of: &str| {
        let rank = format!("pow(20000, hash({of}, 1) % 1000000 / 1e6)::INTEGER");
        format!("CASE WHEN hash({of}, 2) % 2000 > 0 THEN {rank} * (1 - {rank} % 2 * 2) + 1 END")
    };
    for (first, end) in [(0, 2_000_000), (2_000_000, 3_500_000), (3_500_000, 3_503_000)] {
        let facts = format!(
            "SELECT CASE WHEN i % 50 = 0 THEN 7 WHEN i % 97 > 0 THEN (hash(i) % 600000)::BIGINT END AS k, \
             {} AS g, DATE '1970-01-01' + g AS day, 'the name of group ' || g AS name, ({})::BIGINT AS of_key, \
             CASE WHEN i % 700001 = 0 THEN 90000 ELSE 300 + hash(i, 3) % 200 END::INTEGER AS v \
             FROM range({first}, {end}) r(i)",
            skewed("i"),
            skewed("k"),
        );
        harness.load("facts", &facts, "--shard-key k")?;
    }
    for keys in ["range(550000)", "range(0, 600000, 11)"] {
        let partners = format!("SELECT i AS k, (hash(i, 4) % 50)::INTEGER AS w FROM {keys} r(i)");
        harness.load("partners", &partners, "--shard-key k")?;
    }
    Ok(harness)
}

/// An even round reads a 64th of the rows, or a little less of a table with hot keys.
fn focused(updates: &[Update]) -> Vec<&Update> {
    let is_focused = |[before, after]: &[&Update; 2]| {
        before.inputs["f"] > 0.0 && (1e-9..0.5 / 64.0).contains(&(after.inputs["f"] - before.inputs["f"]))
    };
    let rounds = updates.iter().zip(&updates[1..]).map(<[_; 2]>::from);
    rounds.filter(is_focused).map(|[_, after]| after).collect()
}

fn all_updates(client: &Client, request: Value) -> Result<Vec<Update>> {
    client.query(request)?.collect()
}

#[test]
fn a_focused_query_ends_exact_having_read_each_row_once() -> Result<()> {
    let harness = start()?;
    for sql in QUERIES {
        let question = harness.question("focused", sql)?;
        for max_step in [None, Some(0.03)] {
            let updates =
                all_updates(&harness.client(), json!({"sql": sql, "seed": 1, "max_step": max_step}))?;
            ensure!(max_step.is_none() || !focused(&updates).is_empty(), "never focused: {sql}");
            question.must_be_exact(&updates[updates.len() - 1])?;
        }
        let request = json!({"sql": format!("EXPLAIN ANALYZE {sql}"), "seed": 1, "max_step": 0.03});
        let report = Value::from(harness.client().query(request)?.finish()?.table.rows.concat()).to_string();
        ensure!(
            report.contains("f: 3503000 rows read") && report.contains("p: 604546 rows read"),
            "{report}"
        );
    }
    Ok(())
}

/// Another coordinator must come the same way.
#[test]
fn queries_that_share_their_reads_end_exact_and_are_resumed_where_they_were() -> Result<()> {
    let harness = start_with("--partitions 16 --coordinator-flag=--share-reads=true")?;
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let clients = [0, 1].map(|at| Client::new(vec![urls[at].clone()], &token).expect("it has a URL"));
    let shuffled = QUERIES[1].replace("p.k = f.k", "p.k * 2 = f.k * 2");
    let request = |sql: &str| json!({"sql": sql, "max_step": 0.25, "without": ["cached_lookups", "gathered_lookups", "sought_lookups"]});
    let all = [QUERIES[0], QUERIES[2], QUERIES[3], QUERIES[5], &shuffled];
    let runs = std::thread::scope(|scope| {
        let runs = all.map(|sql| scope.spawn(|| all_updates(&clients[0], request(sql))));
        runs.map(|run| run.join().expect("a client panicked"))
    });
    for (sql, updates) in all.into_iter().zip(runs) {
        let (updates, question) = (updates?, harness.question("shared", sql)?);
        question.must_be_exact(&updates[updates.len() - 1])?;
        let late = updates
            .iter()
            .rfind(|it| (0.2..0.9).contains(&it.inputs["f"]))
            .context("it took no small steps")?;
        let mut again = request(sql);
        again["resume"] = json!(late.resume);
        let resumed = all_updates(&clients[1], again)?;
        question.must_be_exact(&resumed[resumed.len() - 1])?;
        if sql != shuffled {
            let first = resumed.iter().find(|it| !it.table.rows.is_empty()).context("no estimate")?;
            ensure!(
                first.inputs == late.inputs,
                "{sql} was resumed at {:?}, not {:?}",
                first.inputs,
                late.inputs
            );
        }
    }
    Ok(())
}

/// Each begins while others are under way.
#[test]
fn queries_that_share_their_reads_count_each_outlier_once() -> Result<()> {
    let harness =
        Harness::start("--workers 2 --partitions 16 --layout fixed --coordinator-flag=--share-reads=true")?;
    let values = "SELECT (hash(i) % 100 * CASE WHEN i % 997 = 0 THEN 5 ELSE 1 END)::BIGINT AS v FROM range(3000000) r(i)";
    harness.load("facts", values, "")?;
    let (sql, client) = ("SELECT SUM(v), COUNT(*) FROM facts", harness.client());
    let ask = || {
        (0..8)
            .map(|_| client.query(json!({"sql": sql, "max_step": 0.03}))?.finish())
            .collect::<Result<Vec<_>>>()
    };
    let answers = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(ask)).map(|it| it.join().expect("a client panicked"))
    });
    let question = harness.question("shared", sql)?;
    answers.into_iter().try_for_each(|answers| answers?.iter().try_for_each(|it| question.must_be_exact(it)))
}

/// The inner join is focused while its right side is still a sample.
#[test]
fn a_shuffled_join_is_focused_too() -> Result<()> {
    let (harness, without) = (start()?, ["cached_lookups", "gathered_lookups", "sought_lookups"]);
    for sql in QUERIES[..3].iter().map(|sql| sql.replace("p.k = f.k", "p.k * 2 = f.k * 2")) {
        let request = |sql: &str| json!({"sql": sql, "seed": 1, "max_step": 0.03, "without": without});
        let updates = all_updates(&harness.client(), request(&sql))?;
        ensure!(!focused(&updates).is_empty(), "never focused: {sql}");
        harness.question("focused", &sql)?.must_be_exact(&updates[updates.len() - 1])?;
        let plan = harness.client().query(request(&format!("EXPLAIN {sql}")))?.finish()?.table.rows;
        ensure!(json!(plan).to_string().contains("shuffled ripple"), "{sql} was not shuffled");
    }
    Ok(())
}

#[test]
fn a_partner_counts_as_soon_as_it_is_joined() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let facts = "SELECT i // 3 AS k, pow(20000, hash(k, 1) % 1000000 / 1e6)::INTEGER AS g, \
                 (hash(i) % 200)::INTEGER AS v FROM range(1500000) r(i)";
    harness.load("facts", facts, "--shard-key k")?;
    harness.load("partners", "SELECT i AS k, i % 50 AS w FROM range(500000) r(i)", "--shard-key k")?;
    let sql =
        "SELECT f.g, AVG(f.v + p.w) FROM facts f JOIN partners p ON p.k = f.k WHERE f.v % 2 = 0 GROUP BY 1";
    let updates = all_updates(&harness.client(), json!({"sql": sql, "seed": 1, "max_step": 0.03}))?;
    ensure!(!focused(&updates).is_empty(), "never focused");
    // Every partner serves three rows, all of one group. Only keys that share a position blur that.
    for Update { inputs, .. } in &updates {
        ensure!((inputs["f"] - inputs["p"]).abs() < 1e-3, "{inputs:?}");
    }

    let request = json!({"sql": format!("EXPLAIN ANALYZE {sql}"), "seed": 1, "max_step": 0.03});
    let report = Value::from(harness.client().query(request)?.finish()?.table.rows.concat()).to_string();
    let passed = &harness.duckdb.answer("SELECT COUNT(*) FROM facts WHERE v % 2 = 0")?.rows[0][0];
    ensure!(report.contains(&format!(" {} passed", passed.to_string().trim_matches('"'))), "{report}");
    Ok(())
}

#[test]
fn a_query_is_resumed_in_mid_focus() -> Result<()> {
    let (harness, sql) = (start()?, QUERIES[2]);
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let through = |n: usize| Client::new(vec![urls[n].clone()], &token);
    let truth = harness.duckdb.answer(sql)?;
    let updates = all_updates(&through(0)?, json!({"sql": sql, "seed": 2, "max_step": 0.03}))?;
    let focused = focused(&updates);
    harness.cluster.kill("coordinator-0")?;
    harness.cluster.kill("worker-0")?;

    for left in [focused.first(), focused.last()] {
        let left = left.context("never focused")?;
        let resumed = all_updates(&through(1)?, json!({"sql": sql, "resume": left.resume}))?;
        let last = &resumed[resumed.len() - 1];
        assert_eq!((&resumed[0].inputs, last.state), (&left.inputs, State::Exact));
        last.table.must_equal(&truth, false)?;

        // It is not made to read everything, merely to get back to where it was.
        let request = json!({"sql": sql, "resume": left.resume, "until": 0.01, "max_step": 0.03});
        let stopped = through(1)?.query(request)?.finish()?;
        assert!(stopped.state == State::Stopped && stopped.states_an_interval());
    }
    Ok(())
}

/// From before the focus, within it, and while the other groups catch up.
#[test]
fn a_replay_repeats_any_update_in_a_few_rounds() -> Result<()> {
    let (harness, sql) = (start()?, format!("{} ORDER BY 1", QUERIES[2]));
    let client = Client::new(harness.cluster.urls()?[..1].to_vec(), &harness.cluster.token()?)?;
    let updates = all_updates(&client, json!({"sql": sql, "seed": 2, "max_step": 0.01}))?;
    ensure!(focused(&updates).len() > 20, "hardly focused");
    let running = updates.iter().filter(|it| it.state == State::Running && it.states_an_interval());
    for left in running.step_by(15) {
        let before = metric(&harness, "rounds_total")?;
        let request = json!({"sql": sql, "resume": left.resume, "max_step": 0.01, "until": 0.99});
        assert_same_estimates(&read_until(&mut client.query(request)?, Update::states_an_interval)?, left);
        let rounds = metric(&harness, "rounds_total")? - before;
        ensure!(rounds < 16, "{rounds} rounds to reach {:?}", left.inputs);
    }
    Ok(())
}

#[test]
fn an_analyst_focuses_a_running_query_through_another_coordinator() -> Result<()> {
    let (harness, sql) = (start()?, QUERIES[2]);
    let (urls, token) = (harness.cluster.urls()?, harness.cluster.token()?);
    let through = |n: usize| Client::new(vec![urls[n].clone()], &token);
    let small = json!({"column": "g", "values": ["-98"]});
    let shows_small = |update: &Update| update.table.rows.iter().any(|row| row[0] == -98);

    // It is held at its start, until the focus has been changed.
    let workers = ["worker-0", "worker-1", "worker-2"];
    workers.iter().try_for_each(|worker| harness.cluster.pause(worker))?;
    let mut updates =
        through(0)?.query(json!({"sql": sql, "max_rows": 5, "until": 0.01, "max_step": 0.1}))?;
    let id = updates.next().context("no update")??.query_id;
    let focus = |on: Value| through(1)?.put(&format!("/v1/query/{id}/focus"), &on);
    for (column, value, complaint) in [("h", "1", "grouping columns"), ("g", "one", "one")] {
        let refusal = focus(json!({"column": column, "values": [value]})).unwrap_err().to_string();
        assert!(refusal.contains(complaint), "{refusal}");
    }
    focus(small.clone())?;
    workers.iter().try_for_each(|worker| harness.cluster.resume(worker))?;
    let last = updates.finish()?;
    assert!(last.state == State::Stopped && shows_small(&last), "{:?} at {:?}", last.state, last.inputs);
    let evenly = json!({"sql": sql, "until": 0.01, "max_step": 0.1, "focus": small, "without": ["focus"]});
    let evenly = through(0)?.query(evenly)?.finish()?;
    assert!(2.0 * last.inputs["f"] < evenly.inputs["f"], "{:?} against {:?}", last.inputs, evenly.inputs);

    // A group that does not exist is never precise.
    let absent = json!({"sql": sql, "until": 0.5, "focus": {"column": "g", "values": ["-98", "999999"]}});
    assert_eq!(through(0)?.query(absent)?.finish()?.state, State::Exact);
    let whole = json!({"sql": sql, "max_step": 0.1, "focus": small});
    harness.question("focused", sql)?.must_be_exact(&through(0)?.query(whole)?.finish()?)
}
