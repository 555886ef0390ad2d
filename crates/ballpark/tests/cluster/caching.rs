//! The segments that workers fetch in order to read them.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;

use crate::files::{files_in, files_of, hosts, rot, rows};
use crate::harness::Harness;
use crate::waits::eventually;

const JOIN: &str = "SELECT COUNT(*), SUM(t.k) FROM facts f JOIN t ON t.i = f.i";

/// Leaves a stopped cluster whose two hosts have each fetched the one file of `t`. Returns the holder's file and theirs.
fn fetched() -> Result<(Harness, PathBuf, Vec<PathBuf>)> {
    let harness = Harness::start("--workers 4 --hosts 2 --copies 1")?;
    harness.load("t", &rows(0..100_000), "")?;
    let kept = (0..4).map(|worker| files_of(&harness, &format!("worker-{worker}")));
    let kept = kept.collect::<Result<Vec<_>>>()?.concat().remove(0);
    harness.load("facts", "SELECT n, n % 100000 AS i FROM range(1000000) r(n)", "--shard-key n")?;
    harness.check(JOIN)?;
    harness.cluster.down()?;
    let caches = harness.cluster.dir().join("cache");
    let cached = [files_in(&caches, "host-0")?, files_in(&caches, "host-1")?].concat();
    assert_eq!(cached.len(), 2, "one for each host");
    Ok((harness, kept, cached))
}

#[test]
fn what_was_fetched_is_not_fetched_again_after_a_restart() -> Result<()> {
    let (harness, kept, _) = fetched()?;
    fs::remove_file(kept)?;
    harness.cluster.up_again()?;
    harness.check(JOIN)
}

#[test]
fn cached_files_that_a_loss_of_power_tore_are_fetched_again() -> Result<()> {
    let (harness, kept, cached) = fetched()?;
    rot(&cached[0])?;
    fs::write(&cached[1], "")?;
    harness.cluster.up_again()?;
    harness.check(JOIN)?;
    harness.check(JOIN)?;
    let sound = fs::read(kept)?;
    assert!(cached.iter().filter_map(|file| fs::read(file).ok()).all(|bytes| bytes == sound));
    Ok(())
}

#[test]
fn a_table_that_may_be_looked_up_is_not_left_in_crumbs() -> Result<()> {
    let harness = Harness::start("--workers 2 --coordinator-flag=--history-seconds=1")?;
    harness.load("t", &rows(0..300_000), "--shard-key i")?;
    harness.load("t", &rows(300_000..600_000), "")?;
    eventually("each partition has one file", || Ok(hosts(&harness, &[])?.len() == 32))?;
    harness.check("SELECT COUNT(*), SUM(i) FROM t")
}
