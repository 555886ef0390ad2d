//! Queries and loads that would take all the memory there is. A query may be answered or refused, but costs no node.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use ballpark_referee::Oracle;
use itertools::Itertools;

use crate::harness::Harness;

const MEBIBYTES: u64 = 1024;
/// Left to itself, a query may spill for as long as the machine's disk lasts.
const LITTLE_DISK: &[&str] = &["--exact-spill=512"];

fn queries() -> Vec<String> {
    let long = |bytes| format!("'{}'", "x".repeat(bytes));
    let many = |count, item: &str| (0..count).map(|n| item.replace('#', &n.to_string())).join(", ");
    let chain = |first: &str, next: &str, last: &str| {
        let links = (1..60).map(|n| format!("w{n} AS (SELECT {next} AS v FROM w{})", n - 1)).join(", ");
        format!("WITH w0 AS (SELECT {first} AS v FROM t), {links} SELECT {last}")
    };
    let wide = many(200, "lpad(name, 4000, '#')");
    vec![
        format!("SELECT COUNT(*) FROM t a LEFT JOIN t b ON 1e308 = {}", long(100_000)),
        format!("SELECT CASE WHEN k > 0 THEN {} END, id, COUNT(*) FROM t GROUP BY 1, 2", long(4000)),
        format!("SELECT COUNT(*) FROM (SELECT {wide} FROM t ORDER BY id OFFSET 1) s"),
        format!("SELECT DISTINCT {wide} FROM t"),
        format!("SELECT DISTINCT {} FROM t WHERE id < 8200", many(50, "lpad(k::TEXT, 4000, '#')")),
        "SELECT repeat('x', 2000000000)".into(),
        "SELECT MAX(length(repeat(name, id))), SUM(length(lpad(name, id * 1000))) FROM t".into(),
        "SELECT SUM(length(replace(repeat(name, 100), 'a', repeat(name, 100)))) FROM t".into(),
        "SELECT rpad(id::TEXT, 4000), COUNT(*) FROM t GROUP BY 1".into(),
        "SELECT COUNT(*) FROM t a JOIN t b ON rpad(a.id::TEXT, 4000) = rpad(b.id::TEXT, 4000)".into(),
        "SELECT a.id, b.id, COUNT(*) FROM t a JOIN t b ON a.k = b.k GROUP BY 1, 2".into(),
        format!("SELECT id, {} FROM t GROUP BY id", many(300, "SUM(k % (# + 1))")),
        "SELECT MAX(s || id) FROM t, (SELECT string_agg(name, ',') AS s FROM t) l".into(),
        "SELECT DISTINCT id, (SELECT string_agg(name, ',') FROM t) FROM t".into(),
        "SELECT MAX(n) FROM (SELECT SUM(a.id + b.id) OVER () AS n FROM t a JOIN t b ON a.k = b.k) s".into(),
        "WITH RECURSIVE r(s) AS (SELECT 'x' UNION ALL SELECT s || s FROM r) SELECT MAX(s) FROM r".into(),
        chain("name", "v || v", "DISTINCT v FROM w59"),
        chain("id", "v + v", "DISTINCT v FROM w59 WHERE v > 0"),
        chain("id", "(v, v)", "DISTINCT v FROM w59"),
    ]
}

#[test]
fn no_query_takes_a_node_down() -> Result<()> {
    withstands(&small_cluster(LITTLE_DISK)?, queries())
}

/// Five texts of a megabyte, which a join gives to every row.
#[test]
fn no_stored_text_takes_a_node_down() -> Result<()> {
    let harness = small_cluster(LITTLE_DISK)?;
    harness.load(
        "docs",
        "SELECT i AS k, repeat('page ' || i || ' ', 150000) AS body FROM range(5) r(i)",
        "",
    )?;
    let joined = "FROM t JOIN docs USING (k)";
    let copies = (0..100).map(|n| format!("body AS b{n}")).join(", ");
    let queries = vec![
        format!("SELECT id, body {joined}"),
        format!("SELECT id, {copies} {joined}"),
        format!("SELECT COUNT(DISTINCT body || id) {joined}"),
        format!("SELECT id, body, COUNT(*) {joined} GROUP BY 1, 2"),
        format!("SELECT MAX(length(m)) FROM (SELECT id, MAX(body) AS m {joined} GROUP BY id) s"),
        format!("SELECT COUNT(upper(CASE WHEN id > 5 THEN body END) || 'x') {joined}"),
    ];
    withstands(&harness, queries)?;
    // Online and exact-only. Each makes a gigabyte of text, but needs little of it at once.
    for distinct in ["", "DISTINCT"] {
        let sql = |length| format!("SELECT SUM({distinct} {length}) {joined} WHERE id < 1000");
        let answer = harness.client().answer(&sql("length(upper(CASE WHEN id > 5 THEN body END))"))?;
        answer.must_answer(&sql("CASE WHEN id > 5 THEN 1050000 END"), &harness.duckdb)?;
    }
    withstands(&harness, vec!["SELECT 1".into()])
}

/// 1.2 GB of distinct rows, more than a node's memory, with the usual share of the disk.
#[test]
fn a_large_spill_is_merged_within_memory() -> Result<()> {
    let harness = small_cluster(&[])?;
    let wide = (0..200).map(|n| format!("lpad(name, 4000, '{n}')")).join(", ");
    let sql = |columns| format!("SELECT COUNT(*) FROM (SELECT DISTINCT {columns} FROM t WHERE id < 1500) s");
    let folders: Vec<_> =
        harness.cluster.nodes()?.iter().map(|node| node.data_dir.join("exact-spill")).collect();
    let (client, mut spilled) = (harness.client(), 0);
    let answer = thread::scope(|scope| {
        let asking = scope.spawn(|| client.answer(&sql(&*wide)));
        while !asking.is_finished() {
            spilled = spilled.max(folders.iter().map(|folder| bytes_under(folder)).sum());
            thread::sleep(Duration::from_millis(20));
        }
        asking.join().expect("the client panicked")
    });
    answer?.must_answer(&sql("name"), &harness.duckdb)?;
    ensure!(spilled >> 20 > MEBIBYTES / 4, "only {spilled} bytes were spilled");
    withstands(&harness, vec!["SELECT 1".into()])
}

/// Files may go while they are counted.
fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// A gigabyte of rows, all for one builder.
#[test]
fn a_large_load_keeps_within_memory() -> Result<()> {
    let flag = format!("--memory={MEBIBYTES}");
    let harness = Harness::start(&format!(
        "--workers 2 --partitions 1 --worker-flag={flag} --coordinator-flag={flag}"
    ))?;
    let rows = "SELECT i AS id, i % 5 AS k, repeat('x', 500) || i % 1000 AS name FROM range(2000000) r(i)";
    harness.load("t", rows, "--shard-key id")?;
    withstands(&harness, vec!["SELECT 1".into()])
}

fn small_cluster(limits: &[&str]) -> Result<Harness> {
    let memory = format!("--memory={MEBIBYTES}");
    let limits = limits.iter().copied().chain([&*memory]);
    let limits = limits.map(|limit| format!("--worker-flag={limit} --coordinator-flag={limit}")).join(" ");
    let harness = Harness::start(&format!("--workers 2 {limits}"))?;
    let rows = "SELECT i AS id, i % 5 AS k, 'a name and a half ' || i AS name FROM range(400000) r(i)";
    harness.load("t", rows, "--shard-key id")?;
    Ok(harness)
}

/// Each query must end, with an answer or a clear refusal, and no node may ever have passed its limit.
fn withstands(harness: &Harness, queries: Vec<String>) -> Result<()> {
    let nodes = ["coordinator-0", "worker-0", "worker-1"];
    let pids: Vec<_> =
        nodes.iter().map(|name| harness.cluster.node(name).map(|node| node.pid)).try_collect()?;
    for pid in &pids {
        // A node that breaks its limit should end, and not the machine.
        let limit = Command::new("prlimit").arg(format!("--pid={pid}")).arg("--data=8000000000").status()?;
        ensure!(limit.success());
    }
    for sql in queries {
        let (shown, client) = (&sql[..sql.len().min(100)], harness.client().within(Duration::from_secs(60)));
        let outcome = client.answer(&sql).map(drop).map_err(|error| format!("{error:#}"));
        let peaks: Vec<_> =
            pids.iter().map(|&pid| peak_mebibytes(pid)).try_collect().context(shown.to_owned())?;
        println!("{peaks:?} MiB after {shown}");
        ensure!(peaks.iter().all(|&peak| peak < MEBIBYTES), "{peaks:?} MiB after {shown}");
        let is_clear =
            |error: &str| ["too_large", "out_of_memory", "unsupported"].iter().any(|it| error.contains(it));
        ensure!(outcome.as_ref().err().is_none_or(|error| is_clear(error)), "{shown}: {outcome:?}");
        harness.check("SELECT k, SUM(id) FROM t GROUP BY k")?;
    }
    Ok(())
}

#[test]
fn groups_that_outgrow_the_coordinator_still_give_an_answer() -> Result<()> {
    let harness = Harness::start("--workers 2 --coordinator-flag=--query-memory=8")?;
    harness.load("t", "SELECT i AS id, i * 7919 % 300007 AS k FROM range(600000) r(i)", "--shard-key id")?;
    harness.check("SELECT k, SUM(id) FROM t GROUP BY k")?;
    harness.check("SELECT k, SUM(id) FROM t GROUP BY k ORDER BY 2 DESC, 1 LIMIT 5")
}

pub fn peak_mebibytes(pid: impl std::fmt::Display) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("a node is dead")?;
    Ok(peak.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
}
