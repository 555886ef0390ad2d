//! A catalog that comes back, whole, on an old disk, while no coordinator is left to remember better.

use std::fs;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use ballpark_referee::Oracle;
use serde_json::{Value, json};

use crate::files::{LAYOUT, TOTALS, copy, files_in, hosts, rot, rows};
use crate::harness::Harness;
use crate::waits::eventually;

const SHORT_HISTORY: &str = "--coordinator-flag=--history-seconds=1";

/// Copies of the catalog's folders, and where each belongs.
struct OldDisks(Vec<(PathBuf, PathBuf)>);

impl OldDisks {
    fn take(harness: &Harness) -> Result<Self> {
        harness.cluster.down()?;
        let members = harness.cluster.nodes()?.into_iter().filter(|node| node.role == "catalog");
        let mut folders: Vec<_> = members.map(|member| member.data_dir).collect();
        folders.extend(folders.is_empty().then(|| harness.cluster.dir().join("catalog")));
        let disks: Vec<_> = folders.into_iter().map(|folder| (harness.path("old"), folder)).collect();
        disks.iter().try_for_each(|(old, folder)| copy(folder, old))?;
        harness.cluster.up_again()?;
        Ok(Self(disks))
    }

    fn put_back(&self) -> Result<()> {
        self.0.iter().try_for_each(|(old, folder)| {
            fs::remove_dir_all(folder)?;
            copy(old, folder)
        })
    }
}

fn mirror(harness: &Harness, worker: &str) -> Result<PathBuf> {
    Ok(harness.cluster.node(worker)?.data_dir.join("catalog"))
}

fn restore_from_mirror(harness: &Harness, worker: &str) -> Result<()> {
    OldDisks(vec![(mirror(harness, worker)?, harness.cluster.dir().join("catalog"))]).put_back()
}

fn crash(harness: &Harness, nodes: &[&str]) -> Result<()> {
    nodes.iter().try_for_each(|node| harness.cluster.kill(node))
}

fn start(harness: &Harness, nodes: &[&str]) -> Result<()> {
    nodes.iter().try_for_each(|node| harness.cluster.start(node))
}

fn answers(harness: &Harness) -> Result<()> {
    eventually("a coordinator serves", || Ok(harness.client().get("/readyz").is_ok()))?;
    harness.check_both_paths(TOTALS)
}

pub fn trust_the_catalog(harness: &Harness) -> Result<()> {
    set_flags(harness, &["--trust-catalog"])
}

fn set_flags(harness: &Harness, flags: &[&str]) -> Result<()> {
    let path = harness.cluster.dir().join("cluster.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path)?)?;
    manifest["nodes"][0]["flags"] = json!(flags);
    Ok(fs::write(path, manifest.to_string())?)
}

#[test]
fn a_load_outlives_a_rollback_at_the_instant_of_its_acknowledgment_and_the_loss_of_any_worker() -> Result<()>
{
    let harness = Harness::start("--workers 3 --copies 2")?;
    let old = OldDisks::take(&harness)?;
    for (round, lost) in (0..).zip(["worker-0", "worker-1", "worker-2"]) {
        let file = [harness.export("rows.parquet", &rows(round * 1000..(round + 1) * 1000))?];
        let flags = format!("{LAYOUT} --load-id {round}");
        harness.load_files("t", &file, &flags)?;
        crash(&harness, &["coordinator-0", lost])?;
        old.put_back()?;
        harness.cluster.start("coordinator-0")?;
        harness.check_both_paths(TOTALS).with_context(|| format!("without {lost}"))?;
        harness.cluster.start(lost)?;
        harness.cluster.run(&["load", "t", &file[0].to_string_lossy(), "--load-id", &round.to_string()])?;
        harness.check_both_paths(TOTALS).context("after the load was repeated")?;
    }
    Ok(())
}

#[test]
fn either_catalog_catches_up_past_a_checkpoint_and_files_that_were_swept() -> Result<()> {
    for kind in ["embedded", "etcd"] {
        let harness =
            Harness::start(&format!("--workers 3 --coordinators 2 --catalog {kind} {SHORT_HISTORY}"))?;
        harness.load("t", &rows(0..1000), LAYOUT)?;
        let (old, first_files) = (OldDisks::take(&harness)?, hosts(&harness, &[])?);
        harness.client().answer("DROP TABLE t")?;
        harness.duckdb.execute("DROP TABLE t")?;
        harness.load("t", &rows(1000..3000), LAYOUT)?;
        eventually("the first files are swept", || {
            Ok(hosts(&harness, &[])?.keys().all(|file| !first_files.contains_key(file)))
        })?;
        let entries = mirror(&harness, "worker-0")?;
        eventually("the mirror is trimmed", || Ok(files_in(&entries, "entries")?.is_empty()))?;

        harness.cluster.down()?;
        old.put_back()?;
        harness.cluster.up_again()?;
        harness.check_both_paths(TOTALS).context(kind)?;
        harness.load("t", &rows(3000..4000), "")?;
        harness.check_both_paths(TOTALS).context(kind)?;
    }
    Ok(())
}

#[test]
fn a_damaged_mirror_is_made_again_and_can_stand_in_for_a_lost_catalog() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    let old = OldDisks::take(&harness)?;
    harness.load("t", &rows(0..1000), LAYOUT)?;
    harness.cluster.down()?;
    let mirror = mirror(&harness, "worker-0")?;
    files_in(&mirror, "entries")?.iter().try_for_each(|entry| rot(entry))?;
    old.put_back()?;
    harness.cluster.up_again()?;
    harness.load("t", &rows(1000..2000), "")?;

    harness.cluster.down()?;
    restore_from_mirror(&harness, "worker-0")?;
    harness.cluster.up_again()?;
    harness.check_both_paths(TOTALS)
}

/// The workers that are up have no mirror, so nothing can tell the coordinator of the load until another returns.
#[test]
fn a_rollback_that_no_running_worker_knows_of_is_waited_out_and_removes_nothing() -> Result<()> {
    let harness = Harness::start(&format!("--workers 4 --copies 4 {SHORT_HISTORY}"))?;
    harness.load("t", &rows(0..1000), LAYOUT)?;
    let old = OldDisks::take(&harness)?;
    harness.load("t", &rows(1000..2000), "")?;
    harness.cluster.down()?;
    old.put_back()?;
    for worker in ["worker-0", "worker-1"] {
        fs::remove_dir_all(mirror(&harness, worker)?)?;
    }
    let files = hosts(&harness, &[])?;

    start(&harness, &["coordinator-0", "worker-0", "worker-1"])?;
    // Long enough for several sweeps.
    sleep(Duration::from_secs(8));
    assert_eq!(hosts(&harness, &[])?, files);
    assert!(harness.client().refusal(TOTALS)?.message.contains("worker-2, worker-3"));
    start(&harness, &["worker-2", "worker-3"])?;
    answers(&harness)
}

/// Every disk that is up is as old as the catalog, which nothing can show until the last worker returns.
#[test]
fn a_fork_is_found_out_and_an_operator_can_choose_a_history() -> Result<()> {
    let harness = Harness::start("--workers 3")?;
    harness.load("t", &rows(0..1000), LAYOUT)?;
    let old = OldDisks::take(&harness)?;
    harness.load("t", &rows(1000..2000), "")?;
    harness.cluster.down()?;
    old.put_back()?;
    for worker in ["worker-0", "worker-1"] {
        let (catalog, mirror) = (harness.cluster.dir().join("catalog"), mirror(&harness, worker)?);
        OldDisks(vec![(catalog.join("entries"), mirror.join("entries"))]).put_back()?;
    }
    for node in ["coordinator-0", "worker-0", "worker-1"] {
        fs::remove_file(harness.cluster.node(node)?.data_dir.join("catalog-marks"))?;
    }

    // A cold start without a host takes the operator's word. The next start does not.
    trust_the_catalog(&harness)?;
    start(&harness, &["coordinator-0", "worker-0", "worker-1"])?;
    let log = harness.cluster.dir().join("logs/worker-0.log");
    eventually("a worker has joined again", || {
        Ok(fs::read_to_string(&log)?.matches("\"ready\"").count() > 1)
    })?;
    crash(&harness, &["coordinator-0"])?;
    set_flags(&harness, &[])?;
    start(&harness, &["coordinator-0"])?;
    eventually("the coordinator serves", || Ok(harness.client().get("/readyz").is_ok()))?;
    // It may be refused, since the coordinator stops.
    let _ = harness.cluster.start("worker-2");
    eventually("the coordinator refuses", || {
        Ok(harness
            .client()
            .answer(TOTALS)
            .is_err_and(|error| format!("{error:#}").contains("--trust-catalog")))
    })?;

    harness.cluster.down()?;
    restore_from_mirror(&harness, "worker-2")?;
    trust_the_catalog(&harness)?;
    harness.cluster.up_again()?;
    harness.check_both_paths(TOTALS)?;
    harness.load("t", &rows(2000..3000), "")?;
    harness.check_both_paths(TOTALS)
}

#[test]
fn a_cold_start_serves_nobody_until_all_hosts_have_answered_or_it_is_told_to() -> Result<()> {
    let harness = Harness::start("--workers 3")?;
    let old = OldDisks::take(&harness)?;
    harness.load("t", &rows(0..1000), LAYOUT)?;
    harness.cluster.down()?;
    old.put_back()?;
    harness.cluster.start("coordinator-0")?;
    let log = harness.cluster.dir().join("logs/coordinator-0.log");
    eventually("it says what it waits for", || Ok(fs::read_to_string(&log)?.contains("--trust-catalog")))?;
    assert!(harness.client().answer("SHOW TABLES").is_err());
    start(&harness, &["worker-2", "worker-1"])?;
    eventually("it waits for the last", || Ok(fs::read_to_string(&log)?.contains("start worker-0 with")))?;
    assert!(harness.client().answer("SHOW TABLES").is_err());
    start(&harness, &["worker-0"])?;
    answers(&harness)?;

    harness.cluster.down()?;
    trust_the_catalog(&harness)?;
    harness.cluster.start("coordinator-0")?;
    eventually("it serves alone", || Ok(harness.client().answer("SHOW TABLES").is_ok()))
}

#[test]
fn an_emptied_catalog_does_not_say_that_there_are_no_tables() -> Result<()> {
    let harness = Harness::start("--workers 2")?;
    harness.load("t", &rows(0..1000), LAYOUT)?;
    harness.cluster.down()?;
    fs::remove_dir_all(harness.cluster.dir().join("catalog"))?;
    start(&harness, &["coordinator-0"])?;
    eventually("it listens", || Ok(harness.client().get("/healthz").is_ok()))?;
    assert_eq!(harness.client().refusal("SHOW TABLES")?.code, "no_workers");

    start(&harness, &["worker-0", "worker-1"])?;
    answers(&harness)
}
