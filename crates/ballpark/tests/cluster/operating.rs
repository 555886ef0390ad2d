//! What an operator does to a cluster, and the mistakes that must cost nothing.

use std::fs;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::harness::Harness;

const ROWS: &str = "SELECT i AS k, i % 7 AS g FROM range(2000000) r(i)";
const TOTALS: &str = "SELECT g, SUM(k) FROM t GROUP BY g ORDER BY g";

fn manage(harness: &Harness, verb: &str) -> Result<String> {
    harness.cluster.run(&["cluster", verb, "--dir", &harness.cluster.dir().to_string_lossy()])
}

/// Asks with Ballpark's own client, again and again, for as long as `work` takes. No query may fail.
fn while_querying(harness: &Harness, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let ask = || harness.cluster.run(&["query", "--format", "csv", "--max-step", "0.05", TOTALS]);
    harness.check(TOTALS)?;
    let (expected, done) = (ask()?, AtomicBool::new(false));
    thread::scope(|scope| {
        let analyst = || -> Result<()> {
            while !done.load(Ordering::Relaxed) {
                assert_eq!(ask()?, expected);
            }
            Ok(())
        };
        let analysts = [scope.spawn(analyst), scope.spawn(analyst)];
        let worked = work();
        done.store(true, Ordering::Relaxed);
        analysts.into_iter().try_for_each(|analyst| analyst.join().expect("a wrong answer")).and(worked)
    })
}

#[test]
fn a_rolling_restart_fails_no_query() -> Result<()> {
    let harness = Harness::start("--workers 3 --coordinators 2 --copies 2 --catalog etcd")?;
    harness.load("t", ROWS, "--shard-key k")?;
    let before = harness.cluster.nodes()?;
    while_querying(&harness, || manage(&harness, "restart").map(drop))?;
    assert!(before.iter().zip(harness.cluster.nodes()?).all(|(before, after)| before.pid != after.pid));
    Ok(())
}

#[test]
fn every_worker_can_be_replaced_under_queries() -> Result<()> {
    let harness = Harness::start("--workers 2 --copies 2 --coordinator-flag=--history-seconds=5")?;
    harness.load("t", ROWS, "--shard-key k")?;
    assert!(harness.cluster.run(&["retire", "worker-0"]).is_err(), "one host would be left");
    while_querying(&harness, || {
        for old in ["worker-0", "worker-1"] {
            manage(&harness, "add")?;
            harness.cluster.run(&["retire", old])?;
            let mut patience = 0..600;
            while harness.client().get("/v1/status")?.contains(old) {
                patience.next().with_context(|| format!("{old} never finished retiring"))?;
                thread::sleep(Duration::from_millis(200));
            }
            harness.cluster.kill(old)?;
        }
        Ok(())
    })?;
    harness.check(TOTALS)
}

#[test]
fn nodes_whose_ports_were_taken_come_back_on_others() -> Result<()> {
    let harness = Harness::start("--workers 2 --copies 1")?;
    harness.load("t", ROWS, "--shard-key k")?;
    harness.cluster.down()?;
    let manifest: Value = serde_json::from_slice(&fs::read(harness.cluster.dir().join("cluster.json"))?)?;
    let squat = |node: usize| TcpListener::bind(format!("127.0.0.1:{}", manifest["nodes"][node]["port"]));
    let _squatters = [squat(0)?, squat(1)?];
    harness.cluster.up_again()?;
    harness.check(TOTALS)
}

#[test]
fn workers_refuse_a_catalog_that_was_founded_again_and_keep_their_data() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load("t", ROWS, "--shard-key k")?;
    harness.cluster.down()?;
    let (catalog, aside) = (harness.cluster.dir().join("catalog"), harness.path("catalog"));
    fs::rename(&catalog, &aside)?;
    let path = harness.cluster.dir().join("cluster.json");
    let described = fs::read(&path)?;
    let mut manifest: Value = serde_json::from_slice(&described)?;
    manifest["nodes"][0]["flags"] = serde_json::json!(["--new-cluster"]);
    fs::write(&path, manifest.to_string())?;
    assert!(format!("{:#}", harness.cluster.up_again().unwrap_err()).contains("another cluster's data"));
    fs::write(&path, described)?;

    fs::remove_dir_all(&catalog)?;
    fs::rename(&aside, &catalog)?;
    harness.cluster.up_again()?;
    harness.check(TOTALS)
}

#[test]
fn a_node_is_not_started_twice_and_a_paused_one_is_stopped_too() -> Result<()> {
    let harness = Harness::start("--workers 1")?;
    let pid = harness.cluster.node("worker-0")?.pid;
    assert!(format!("{:#}", harness.cluster.start("worker-0").unwrap_err()).contains("running already"));
    harness.cluster.up_again()?;
    assert_eq!(harness.cluster.node("worker-0")?.pid, pid);

    harness.cluster.pause("worker-0")?;
    manage(&harness, "down")?;
    harness.cluster.start("coordinator-0")?;
    harness.cluster.start("worker-0")
}
