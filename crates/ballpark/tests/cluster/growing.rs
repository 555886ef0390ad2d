//! The number of partitions grows under queries, loads and faults, and every answer stays right.

use std::fs;

use anyhow::{Context, Result, ensure};
use ballpark_referee::Oracle;
use serde_json::{Value, json};

use crate::files::{LAYOUT, TOTALS, each_is_on, files_of, rows};
use crate::harness::Harness;
use crate::partitioned::OTHER_SHAPES;
use crate::waits::eventually;

const ALIGNED: &str = "SELECT t.v, COUNT(*), SUM(u.w) FROM t JOIN u ON u.k = t.k GROUP BY 1";
const UNALIGNED: &str = "SELECT t.v, COUNT(*), SUM(u.w) FROM t JOIN u ON u.k = t.i GROUP BY 1";
const EXACT_ONLY: &str = "SELECT MAX(rank), COUNT(*) FROM \
    (SELECT RANK() OVER (PARTITION BY t.v ORDER BY u.w) AS rank FROM t JOIN u ON u.k = t.k)";
const UNKEYED: &str = "SELECT v, COUNT(*), SUM(i) FROM unkeyed GROUP BY 1";

fn partners(range: &str) -> String {
    format!(
        "SELECT i AS k, CASE WHEN i % 9000 = 1 THEN 1000000 ELSE hash(i) % 1000 END::INTEGER AS w FROM range({range}) r(i)"
    )
}

fn status(harness: &Harness) -> Result<Value> {
    Ok(serde_json::from_str(&harness.cluster.run(&["status", "--json"])?)?)
}

/// In every shape of join, by way of estimates.
fn check_all(harness: &Harness) -> Result<()> {
    let client = harness.client().resuming()?;
    let ruled_out = (0..=OTHER_SHAPES.len()).map(|shapes| (UNALIGNED, &OTHER_SHAPES[..shapes]));
    for (sql, without) in ruled_out.chain([TOTALS, ALIGNED, EXACT_ONLY, UNKEYED].map(|sql| (sql, &[][..]))) {
        let last = client.query(json!({"sql": sql, "max_step": 0.3, "without": without}))?.finish()?;
        last.table.must_answer(sql, &harness.duckdb).with_context(|| format!("without {without:?}"))?;
    }
    Ok(())
}

#[test]
fn two_workers_become_six_with_sixteen_times_the_partitions() -> Result<()> {
    let flags =
        "--workers 2 --copies 2 --partitions 2 --coordinators 2 --coordinator-flag=--history-seconds=20";
    let harness = Harness::start(flags)?;
    let Harness { cluster, .. } = &harness;
    harness.load("t", &rows(0..400_000), LAYOUT)?;
    harness.load("t", &rows(400_000..401_000), "")?;
    harness.load("u", &partners("300000"), "--shard-key k")?;
    harness.load("unkeyed", &rows(0..300_000), "")?;
    let question = harness.question("early", ALIGNED)?;
    let mut early = json!({"sql": ALIGNED, "max_step": 0.1});
    early["resume"] = json!(harness.client().query(early.clone())?.nth(2).context("no update")??.resume);

    // With one host down nothing can be split, so these read segments that span four partitions.
    cluster.kill("worker-1")?;
    cluster.run(&["grow", "8"])?;
    question.must_be_exact(&harness.client().query(early)?.finish()?)?;
    check_all(&harness)?;
    let question = harness.question("unsplit", ALIGNED)?;
    harness.coverage(&question, 100)?.must_be_honest()?;
    ensure!(status(&harness)?["segments_to_split"].as_u64() >= Some(6));

    // Compaction has failed so often that it is slow to try again, so here segments of three widths are likely to meet.
    cluster.start("worker-1")?;
    harness.load("u", &partners("250000, 550000"), "")?;
    cluster.run(&["grow", "32"])?;
    harness.load("t", &rows(401_000..700_000), "")?;
    cluster.kill("worker-0")?;
    check_all(&harness)?;

    cluster.start("worker-0")?;
    for _ in 2..6 {
        cluster.run(&["cluster", "add", "--dir", &cluster.dir().display().to_string()])?;
    }
    let correction = "DELETE FROM t WHERE i % 1000 = 3";
    harness.client().answer(correction)?;
    harness.duckdb.execute(correction)?;
    for victim in ["coordinator-0", "worker-0", "worker-3"] {
        cluster.kill(victim)?;
        check_all(&harness)?;
        cluster.start(victim)?;
    }
    eventually("every segment is split, and the new workers have their share", || {
        let has_share = files_of(&harness, "worker-5")?.len() >= 30;
        Ok(has_share && status(&harness)?["segments_to_split"] == 0 && each_is_on(2, &harness, &[])?)
    })?;
    cluster.kill("worker-1")?;
    check_all(&harness)?;

    for refused in ["16", "48", "65536"] {
        assert!(cluster.run(&["grow", refused]).unwrap_err().to_string().contains("there are 32 partitions"));
    }
    Ok(())
}

#[test]
fn partitions_are_split_when_a_table_outgrows_them_and_its_readers_fetch_ahead() -> Result<()> {
    let harness =
        Harness::start("--workers 2 --copies 1 --partitions 2 --coordinator-flag=--partition-rows=160000")?;
    let sql = "SELECT COUNT(*), SUM(u.w) FROM t JOIN u ON u.k = t.i";
    harness.load("t", &rows(0..310_000), LAYOUT)?;
    harness.load("u", &partners("300000"), "--shard-key k")?;
    harness.check(sql)?;
    assert_eq!(status(&harness)?["partitions"], 2);

    // A survey tells upkeep who looks a table up. That there has been one since shows in its missing these files.
    let files = [files_of(&harness, "worker-0")?.remove(0), files_of(&harness, "worker-1")?.remove(0)];
    let sound = files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    let are_short = |segments: u64| Ok(status(&harness)?["upkeep"]["short_segments"] == segments);
    files.iter().try_for_each(fs::remove_file)?;
    eventually("both are missed", || are_short(2))?;
    files.iter().zip(sound).try_for_each(|(file, sound)| fs::write(file, sound))?;
    eventually("both are found", || are_short(0))?;

    let cached = || -> Result<usize> {
        let folder = |worker| harness.cluster.dir().join(format!("data/worker-{worker}/cache"));
        (0..2).map(|worker| Ok(fs::read_dir(folder(worker))?.count())).sum()
    };
    harness.load("larger", &rows(0..1_000_000), "")?;
    eventually("there are twice as many as workers", || {
        let status = status(&harness)?;
        Ok(status["partitions"] == 4 && status["segments_to_split"] == 0)
    })?;
    let before = cached()?;
    harness.check(sql)?;
    assert_eq!(cached()?, before, "the query had to fetch");
    Ok(())
}
