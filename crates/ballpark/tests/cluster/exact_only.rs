//! Queries with no estimates: they equal DuckDB, and keep the promises while workers fail.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ballpark_referee::{Oracle, State, Update, Updates};
use serde_json::{Value, json};

use crate::harness::Harness;

pub fn why_exact_only(update: &Update) -> Option<&str> {
    update.extra.get("notice")?.as_str().filter(|notice| notice.to_lowercase().contains("no estimates"))
}

fn exactly(sql: &str) -> Value {
    json!({"sql": sql, "without": ["estimates"]})
}

pub fn must_be_exact_only(harness: &Harness, sql: &str) -> Result<()> {
    must_finish(harness, harness.client().query(exactly(sql)).with_context(|| sql.to_owned())?, sql)
}

fn must_finish(harness: &Harness, updates: Updates, sql: &str) -> Result<()> {
    let last = updates.finish().with_context(|| sql.to_owned())?;
    ensure!(last.state == State::Exact && why_exact_only(&last).is_some(), "{sql} ended as {:?}", last.extra);
    last.table.must_answer(sql, &harness.duckdb)
}

/// `big` and `other` are spread over the workers, by different keys. `small` is not.
fn cluster(flags: &str, rows: u64) -> Result<Harness> {
    let harness = Harness::start(flags)?;
    let big = format!(
        "SELECT i AS id, NULLIF(i % 1000, 7) AS k, (i * 7919 % 10007 / 100)::DECIMAL(9, 2) AS price, \
         'a name too long to inline ' || i % 97 AS name, DATE '2026-01-01' + (i % 300)::INT AS day \
         FROM range({rows}) r(i)"
    );
    harness.load("big", &big, "--shard-key id --time-column day")?;
    harness.load(
        "other",
        "SELECT i * 3 AS id, NULLIF(i % 13, 0) AS v FROM range(80000) r(i)",
        "--shard-key v",
    )?;
    harness.load("small", "SELECT i AS k, 'group ' || i % 5 AS label FROM range(900, 1100) r(i)", "")?;
    Ok(harness)
}

#[test]
fn every_kind_of_select_equals_duckdb() -> Result<()> {
    let harness = cluster("--workers 4 --copies 2", 300_000)?;
    // DuckDB itself has crashed on the first FULL JOIN, on many threads.
    harness.duckdb.execute("SET threads = 1")?;
    let queries = [
        "SELECT * FROM small ORDER BY k",
        "SELECT * FROM big WHERE k = 3 AND day > DATE '2026-06-01' ORDER BY id",
        "SELECT * FROM big WHERE day > DATE '2030-01-01'",
        "SELECT id, name FROM big ORDER BY price DESC, id LIMIT 7 OFFSET 3",
        "SELECT COUNT(*) FROM (SELECT id FROM big LIMIT 1234) AS t",
        "SELECT name, COUNT(DISTINCT k), COUNT(DISTINCT price), SUM(price), AVG(price) FROM big GROUP BY name",
        "SELECT k % 3 AS a, name, COUNT(*) FROM big GROUP BY ROLLUP (k % 3, name)",
        "SELECT k, SUM(r) FROM (SELECT k, RANK() OVER (PARTITION BY k ORDER BY price) AS r FROM big) AS t GROUP BY k",
        "SELECT MAX(s) FROM (SELECT SUM(price) OVER (ORDER BY id) AS s FROM big) AS t",
        "SELECT id, COUNT(*) OVER w, MAX(price) OVER w, AVG(k) OVER w FROM big WHERE k < 9 \
         WINDOW w AS (PARTITION BY k ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)",
        "SELECT id FROM big WHERE k = 3 UNION ALL SELECT k FROM small UNION ALL SELECT 5 UNION ALL SELECT v FROM other",
        "SELECT k FROM big UNION SELECT k FROM small EXCEPT SELECT v FROM other",
        "SELECT k FROM big INTERSECT SELECT v FROM other",
        "SELECT label, COUNT(*), COUNT(id) FROM big FULL JOIN small ON big.k = small.k GROUP BY label",
        "SELECT COUNT(*), COUNT(v), COUNT(name) FROM big FULL JOIN other ON big.id = other.id + 200000 AND k > v",
        "SELECT DISTINCT small.k, name FROM small LEFT JOIN big ON big.k = small.k AND id < 5000",
        "SELECT DISTINCT small.k, id FROM small FULL JOIN other ON id + 1098 < small.k",
        "SELECT id FROM big WHERE k NOT IN (SELECT v FROM other)",
        "SELECT id FROM big WHERE id < 2000 AND k NOT IN (SELECT v FROM other WHERE v IS NOT NULL)",
        "SELECT k FROM small WHERE k > 1090 OR EXISTS (SELECT 1 FROM big WHERE big.k = small.k)",
        "SELECT k, (SELECT COUNT(*) FROM big WHERE big.k = small.k) AS n FROM small",
        "SELECT id FROM big WHERE price = (SELECT MAX(price) FROM big WHERE k < (SELECT MAX(v) FROM other))",
        "SELECT k, (SELECT id FROM big WHERE id < 0) AS nothing FROM small",
        "WITH t AS (SELECT k, COUNT(*) AS n FROM big GROUP BY k) SELECT a.k, b.n FROM t a JOIN t b ON a.k = b.k + 1",
        "WITH RECURSIVE r(n) AS (SELECT 1::BIGINT UNION ALL SELECT id + 3 FROM r JOIN other ON id = n + 2 WHERE n < 40) \
         SELECT n FROM r",
    ];
    let failures = queries.iter().filter_map(|sql| must_be_exact_only(&harness, sql).err());
    let failures: Vec<String> = failures.map(|error| format!("{error:#}")).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));

    harness.check("SELECT 1 + 1 AS two")?;
    let refusal = |sql| harness.client().refusal(sql).map(|refusal| refusal.code);
    assert_eq!(refusal("SELECT DISTINCT id * 9223372036854775807 FROM big")?, "overflow");
    assert_eq!(refusal("SELECT k, (SELECT id FROM big WHERE k = 3) FROM small")?, "bad_value");
    Ok(())
}

#[test]
fn what_outgrows_its_memory_spills_or_fails_clearly() -> Result<()> {
    let harness = cluster("--workers 2 --worker-flag=--exact-memory=160", 6_000_000)?;
    for sql in [
        "SELECT COUNT(*), MAX(n) FROM (SELECT name || id AS a, COUNT(*) AS n FROM big GROUP BY a) AS t",
        "SELECT SUM(r) FROM (SELECT RANK() OVER (PARTITION BY k ORDER BY name, id) AS r FROM big) AS t",
        "SELECT DISTINCT a.k FROM big a JOIN big b ON a.name || a.id = b.name || b.id",
    ] {
        must_be_exact_only(&harness, sql)?;
    }
    let cannot_spill = "SELECT DISTINCT a.name || a.id || b.name || b.id FROM big a CROSS JOIN big b";
    assert_eq!(harness.client().refusal(cannot_spill)?.code, "out_of_memory");
    must_be_exact_only(&harness, "SELECT DISTINCT k FROM big")
}

/// Every worker reads, sends and receives for as long as this runs.
const SLOW: &str =
    "SELECT big.k, COUNT(DISTINCT price) FROM big JOIN small ON (id + small.k) % 199 = 0 GROUP BY big.k";

fn wait_for(updates: &mut Updates, condition: impl Fn(&Update) -> bool) -> Result<Update> {
    updates.find(|update| update.as_ref().map_or(true, &condition)).context("the query ended first")?
}

fn under_way(update: &Update) -> bool {
    update.inputs["big"] > 0.0 && update.inputs["big"] < 1.0
}

#[test]
fn a_query_outlives_a_killed_and_a_paused_worker() -> Result<()> {
    let harness = cluster("--workers 4", 6_000_000)?;
    let mut updates = harness.client().query(exactly(SLOW))?;
    wait_for(&mut updates, under_way)?;
    harness.cluster.kill("worker-1")?;
    must_finish(&harness, updates, SLOW)?;

    let mut updates = harness.client().query(exactly(SLOW))?;
    wait_for(&mut updates, under_way)?;
    harness.cluster.pause("worker-2")?;
    must_finish(&harness, updates, SLOW)?;
    harness.cluster.resume("worker-2")
}

/// No set of members lasts as long as the query takes.
#[test]
fn a_query_ends_though_its_workers_keep_failing() -> Result<()> {
    let harness = cluster("--workers 3", 6_000_000)?;
    let updates = harness.client().query(exactly(SLOW))?;
    thread::scope(|scope| {
        let query = scope.spawn(|| updates.finish());
        for worker in
            ["worker-0", "worker-1", "worker-2"].into_iter().cycle().take_while(|_| !query.is_finished())
        {
            // Whichever are up may be members, so the next goes as soon as the last is back.
            harness.cluster.kill(worker)?;
            sleep(Duration::from_millis(300));
            harness.cluster.start(worker)?;
        }
        query.join().expect("the client panicked")?.table.must_answer(SLOW, &harness.duckdb)
    })
}

/// Their sandboxes close, which ends their streams as if they were whole.
#[test]
fn lapsed_leases_never_make_a_partial_answer() -> Result<()> {
    let harness = cluster("--workers 3", 6_000_000)?;
    let mut updates = harness.client().query(exactly(SLOW))?;
    wait_for(&mut updates, under_way)?;
    harness.cluster.pause("coordinator-0")?;
    until_idle(&harness)?;
    harness.cluster.resume("coordinator-0")?;
    must_finish(&harness, updates, SLOW)
}

#[test]
fn a_query_waits_for_the_only_copy() -> Result<()> {
    let harness = cluster("--workers 3 --copies 1", 300_000)?;
    harness.cluster.kill("worker-0")?;
    let sql = "SELECT DISTINCT k FROM big";
    let mut updates = harness.client().query(exactly(sql))?;
    let waiting = wait_for(&mut updates, |update| update.state == State::Waiting)?;
    assert!(!waiting.unreachable.is_empty() && waiting.inputs["big"] < 1.0, "{waiting:?}");
    harness.cluster.start("worker-0")?;
    must_finish(&harness, updates, sql)
}

#[test]
fn a_large_query_takes_every_worker_and_a_small_one_reads_from_those_that_it_leaves_out() -> Result<()> {
    let harness = cluster("--workers 20 --partitions 64 --copies 1", 1_000_000)?;
    let sql = "SELECT name, COUNT(DISTINCT v), COUNT(*) FROM big JOIN other USING (id) GROUP BY name";
    must_be_exact_only(&harness, sql)?;
    must_be_exact_only(&harness, &sql.replace("GROUP", "WHERE day < DATE '2026-01-20' GROUP"))?;
    must_be_exact_only(&harness, "SELECT DISTINCT v FROM other")?;
    let members = logged(&harness, "an exact attempt begins", "members")?;
    ensure!(matches!(members[..], [17..=20, 1..=20, 1..16]), "{members:?}");
    Ok(())
}

/// A field of each line of the coordinator's log that has this message.
fn logged(harness: &Harness, message: &str, field: &str) -> Result<Vec<u64>> {
    let log = std::fs::read_to_string(harness.cluster.dir().join("logs/coordinator-0.log"))?;
    let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    Ok(lines.filter(|line| line["message"] == message).filter_map(|line| line[field].as_u64()).collect())
}

#[test]
fn the_workers_that_are_left_do_not_repeat_what_they_have_done() -> Result<()> {
    let harness = cluster("--workers 3", 6_000_000)?;
    // A worker keeps nothing of its first half second, and this takes many seconds on any machine.
    let sql = "SELECT k % 5, COUNT(DISTINCT day), SUM(length(made)) FROM (SELECT big.k, day, \
        regexp_replace(name || (id + small.k), '[0-4]', 'xx', 'g') AS made FROM big, small WHERE small.k < 903) AS t GROUP BY 1";
    let mut updates = harness.client().query(exactly(sql))?;
    wait_for(&mut updates, |update| update.inputs["big"] > 0.6)?;
    harness.cluster.kill("worker-1")?;
    must_finish(&harness, updates, sql)?;
    let kept = logged(&harness, "a fragment resumes from its checkpoints", "kept")?;
    ensure!(!kept.is_empty(), "the query began again from nothing");
    Ok(())
}

/// 320 MB, with every kind of column, through a coordinator that lets no query hold as much.
#[test]
fn an_answer_may_be_larger_than_its_coordinator_can_hold() -> Result<()> {
    let harness = cluster("--workers 2 --coordinator-flag=--memory=600", 1_000_000)?;
    let sql = |text| {
        format!(
            "SELECT id, k, k > 500 AS high, price, price / 3 AS third, day, NULL AS nothing, \
             CASE WHEN k % 3 = 0 THEN 'short' WHEN k > 9 THEN {text} END AS text FROM big WHERE id < 120000 ORDER BY id"
        )
    };
    let mut answer = harness.client().answer(&sql("repeat('x', 3960) || name"))?;
    let padding = "x".repeat(3960);
    for cell in answer.rows.iter_mut().filter_map(|row| row.last_mut()) {
        if let Some(name) = cell.as_str().and_then(|text| text.strip_prefix(&padding)) {
            *cell = json!(format!("padded {name}"));
        }
    }
    answer.must_answer(&sql("'padded ' || name"), &harness.duckdb)
}

/// The queries that call this would otherwise keep every core busy for hours.
fn until_idle(harness: &Harness) -> Result<()> {
    const WINDOW: Duration = Duration::from_millis(500);
    for _ in 0..40 {
        let before = harness.cluster.cpu()?;
        sleep(WINDOW);
        if harness.cluster.cpu()? - before < WINDOW / 10 {
            return Ok(());
        }
    }
    anyhow::bail!("the cluster is still working")
}

#[test]
fn endless_queries_stop_when_cancelled_and_when_their_coordinator_is_paused() -> Result<()> {
    let harness = cluster("--workers 2", 3_000_000)?;
    let gives_nothing = "SELECT DISTINCT a.id FROM big a JOIN big b ON a.id * 2 + b.id * 4 = 1";
    let gives_everything = "SELECT COUNT(DISTINCT a.k + b.k) FROM big a, big b";
    let has_huge_frames = "SELECT SUM(m) FROM (SELECT SUM(levenshtein(repeat(n::TEXT, 300), repeat(id::TEXT, 300))) OVER (ORDER BY n) AS m
        FROM (SELECT id, ROW_NUMBER() OVER (ORDER BY id DESC) AS n FROM big) AS numbered) AS t";
    for sql in [gives_nothing, gives_everything, has_huge_frames] {
        for pause in [false, true] {
            let mut updates = harness.client().query(exactly(sql))?;
            let started = wait_for(&mut updates, |update| update.inputs.values().all(|&read| read > 0.0))?;
            if sql == has_huge_frames {
                // Its work begins only when all the rows are in, and sorted.
                wait_for(&mut updates, |update| update.inputs["big"] == 1.0)?;
                updates.nth(2).context("the query ended")??;
            }
            if pause {
                harness.cluster.pause("coordinator-0")?;
                until_idle(&harness)?;
                harness.cluster.resume("coordinator-0")?;
            }
            harness.client().cancel(&started.query_id)?;
            assert_eq!(updates.finish()?.state, State::Cancelled);
            until_idle(&harness)?;
        }
    }
    Ok(())
}
