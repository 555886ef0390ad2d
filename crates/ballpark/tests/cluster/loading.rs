//! Loads while machines fail.

use std::fs::File;
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::{Result, ensure};
use arrow::ipc::writer::StreamWriter;
use ballpark::client::{Client, Load, Loaded, Source};
use ballpark_referee::Oracle;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::files::{LAYOUT, TOTALS, each_is_on, files_of, hosts, rows};
use crate::harness::Harness;
use crate::waits::eventually;

#[test]
fn an_acknowledged_load_is_on_three_hosts_and_survives_two() -> Result<()> {
    let harness = Harness::start("--workers 6 --hosts 3")?;
    harness.load("t", &rows(0..100), LAYOUT)?;
    assert_eq!(hosts(&harness, &[])?.len(), 1, "a small load is one file");
    harness.load("t", &rows(100..600_000), "")?;
    assert!(each_is_on(3, &harness, &[])?);

    for node in harness.cluster.nodes()?.iter().filter(|node| node.role == "worker" && node.host != "host-0")
    {
        harness.cluster.kill(&node.name)?;
    }
    harness.check_both_paths(TOTALS)
}

#[test]
fn among_many_partitions_only_a_table_without_time_stays_whole_for_longer() -> Result<()> {
    let harness = Harness::start("--workers 2 --partitions 128")?;
    harness.load("looked_up", &rows(0..300_000), "--shard-key k")?;
    assert_eq!(hosts(&harness, &[])?.len(), 1);
    harness.load("t", &rows(0..300_000), LAYOUT)?;
    assert_eq!(hosts(&harness, &[])?.len(), 1 + 128);
    harness.check_both_paths(TOTALS)
}

#[test]
fn a_load_too_large_for_one_spool_is_still_whole() -> Result<()> {
    let harness = Harness::start("--workers 2 --partitions 1")?;
    harness.load("t", "SELECT (i // 8)::INTEGER AS k FROM range(24000000) r(i)", "--shard-key k")?;
    harness.check("SELECT COUNT(*), SUM(k) FROM t")
}

#[test]
fn loads_go_round_dead_and_paused_workers_but_never_onto_one_host() -> Result<()> {
    let harness = Harness::start("--workers 4")?;
    harness.cluster.kill("worker-0")?;
    harness.cluster.pause("worker-1")?;
    harness.load("t", &rows(0..400_000), LAYOUT)?;
    assert!(each_is_on(2, &harness, &["worker-0", "worker-1"])?);

    harness.cluster.kill("worker-2")?;
    let refusal = harness.load("t", &rows(400_000..400_010), "").unwrap_err().to_string();
    assert!(refusal.contains("must be on 2 hosts"), "{refusal}");
    harness.check_both_paths(TOTALS)
}

#[test]
fn a_worker_lost_with_its_disk_in_mid_load_costs_the_client_nothing() -> Result<()> {
    let harness = Harness::start("--workers 4")?;
    let file = harness.export("rows.parquet", &rows(0..6_000_000))?;
    harness.duckdb.execute(&format!("CREATE TABLE t AS FROM '{}'", file.display()))?;
    let (sent, attempts) = mpsc::channel();
    thread::scope(|scope| {
        let loading = scope.spawn(|| load(&harness, &file, "once", usize::MAX, sent));
        eventually("a segment is written", || Ok(!files_of(&harness, "worker-1")?.is_empty()))?;
        harness.cluster.kill("worker-1")?;
        harness.cluster.wipe("worker-1")?;
        harness.cluster.pause("worker-2")?;
        loading.join().expect("the load panicked").map(drop)
    })?;
    assert_eq!(attempts.try_iter().count(), 1);
    harness.check_both_paths(TOTALS)
}

#[test]
fn racing_loads_with_one_id_count_once() -> Result<()> {
    let harness = Harness::start("--workers 3 --coordinators 2")?;
    let file = harness.export("rows.parquet", &rows(0..300_000))?;
    harness.duckdb.execute(&format!("CREATE TABLE t AS FROM '{}'", file.display()))?;
    let outcomes = thread::scope(|scope| {
        let racers =
            [(); 6].map(|()| scope.spawn(|| load(&harness, &file, "same", usize::MAX, mpsc::channel().0)));
        racers.into_iter().map(|racer| racer.join().expect("a load panicked")).collect::<Result<Vec<_>>>()
    })?;
    assert_eq!(outcomes.iter().filter(|loaded| !loaded.repeated).count(), 1);
    assert!(outcomes.iter().all(|loaded| loaded.rows == 300_000));
    assert_eq!(hosts(&harness, &[])?.len(), 32, "the losers left files");
    harness.check_both_paths(TOTALS)
}

/// The pause comes when some builds are done and others not begun, and lasts until the sweep has taken their files.
#[test]
fn a_coordinator_that_is_paused_in_mid_load_holds_up_nobody_and_loses_nothing() -> Result<()> {
    let flags = "--workers 3 --coordinators 2 --partitions 256 --coordinator-flag=--history-seconds=1";
    let harness = Harness::start(flags)?;
    let (cluster, urls) = (&harness.cluster, harness.cluster.urls()?);
    let client = |url: &String| ballpark_referee::Client::new(vec![url.clone()], &cluster.token()?);
    let large = ipc_stream(&harness.export("large.parquet", &rows(10..3_000_000))?)?;
    let small = ipc_stream(&harness.export("small.parquet", &rows(0..10))?)?;
    // Ballpark's own client would give up on a silent coordinator, and the first attempt would end with it.
    let http = reqwest::blocking::Client::builder().no_proxy().timeout(None).build()?;
    let load_through = |url: &str, rows: &[u8], id: &str| {
        let request = http.post(format!("{url}/v1/tables/t/load?shard_key=k&load_id={id}"));
        anyhow::Ok(request.bearer_auth(cluster.token()?).body(rows.to_vec()).send()?.status().is_success())
    };
    harness.duckdb.execute(&format!("CREATE TABLE t AS {}", rows(0..3_000_000)))?;
    // A coordinator that knows of another leaves a note of its files every second, and the sweep spares those for a day.
    cluster.kill("coordinator-1")?;
    eventually("the second coordinator is forgotten", || {
        Ok(cluster.run(&["retire", "coordinator-1"]).is_ok())
    })?;
    thread::scope(|scope| {
        let sleeper = scope.spawn(|| load_through(&urls[0], &large, "large"));
        // It stands still while the files are counted, so it cannot commit between the count and the pause.
        eventually("some builds are done", || {
            for _ in 0..500 {
                cluster.pause("coordinator-0")?;
                if hosts(&harness, &[])?.len() > 40 {
                    return Ok(true);
                }
                cluster.resume("coordinator-0")?;
                thread::sleep(std::time::Duration::from_millis(2));
            }
            Ok(false)
        })?;
        let meanwhile = || {
            cluster.start("coordinator-1")?;
            ensure!(load_through(&urls[1], &small, "small")?);
            eventually("the sleeper's files are swept", || Ok(hosts(&harness, &[])?.len() == 1))
        };
        meanwhile().and(cluster.resume("coordinator-0"))?;
        let is_acknowledged = sleeper.join().expect("the load panicked")?;
        ensure!(is_acknowledged || load_through(&urls[0], &large, "large")?);
        Ok(())
    })?;
    assert!(hosts(&harness, &[])?.len() > 256, "the load was acknowledged without its files");
    urls.iter().try_for_each(|url| client(url)?.answer(TOTALS)?.must_answer(TOTALS, &harness.duckdb))
}

#[test]
fn a_load_that_is_broken_off_leaves_no_table_and_no_files() -> Result<()> {
    let harness = Harness::start("--workers 3")?;
    let file = harness.export("rows.parquet", &rows(0..2_000_000))?;
    assert!(load(&harness, &file, "broken", 1500, mpsc::channel().0).is_err());
    assert!(harness.client().refusal(TOTALS)?.message.contains("no table"));
    assert!(hosts(&harness, &[])?.is_empty());
    Ok(())
}

#[test]
fn a_load_must_agree_with_the_tables_layout() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let refusal = |flags| harness.load("t", &rows(0..10), flags).unwrap_err().to_string();
    assert!(refusal("--shard-key nothing").contains("the shard key nothing is not one of the columns"));
    assert!(refusal("--time-column note").contains("the time column note is"));
    harness.load("t", &rows(0..10), "--shard-key K")?;
    assert!(refusal("--shard-key v").contains("the shard key of t is k, not v"));
    assert!(refusal("--time-column day").contains("the time column of t is none, not day"));
    harness.check_both_paths(TOTALS)
}

fn ipc_stream(file: &Path) -> Result<Vec<u8>> {
    let file = ParquetRecordBatchReaderBuilder::try_new(File::open(file)?)?;
    let mut stream = StreamWriter::try_new(Vec::new(), file.schema())?;
    file.build()?.try_for_each(|batch| stream.write(&batch?))?;
    Ok(stream.into_inner()?)
}

/// Loads the file into `t` in batches of 1,024 rows, of which the one numbered `failing` cannot be read.
fn load(
    harness: &Harness,
    file: &Path,
    id: &str,
    failing: usize,
    attempts: mpsc::Sender<()>,
) -> Result<Loaded> {
    let open = || {
        _ = attempts.send(());
        let file = ParquetRecordBatchReaderBuilder::try_new(File::open(file)?).expect("DuckDB wrote it");
        let schema = file.schema().clone();
        let batches = file.build().expect("DuckDB wrote it").enumerate().map(move |(index, batch)| {
            if index == failing { Err(std::io::Error::other("the source broke").into()) } else { Ok(batch?) }
        });
        Ok(Source { schema, batches: Box::new(batches) })
    };
    let load =
        Load { table: "t".into(), shard_key: Some("k".into()), load_id: Some(id.into()), ..Load::default() };
    let client = Client::new(&harness.cluster.urls()?, &harness.cluster.token()?)?;
    Ok(tokio::runtime::Runtime::new()?.block_on(client.load(&load, open))?)
}
