//! A whole cluster on one small disk, which its workers share and which something else fills.
//!
//! The disk is a tmpfs. Mounting one takes a namespace, so each test runs itself again inside one.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::files::{LAYOUT, TOTALS, each_is_on, files_of, hosts, rows};
use crate::harness::Harness;
use crate::waits::eventually;

const IN_NAMESPACE: &str = "BALLPARK_TEST_IN_NAMESPACE";
const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 200 * MIB;
const RESERVE: u64 = DISK_BYTES / 5;

struct Disk(PathBuf);

impl Disk {
    fn free(&self) -> Result<u64> {
        let disk = nix::sys::statvfs::statvfs(&self.0)?;
        Ok(disk.blocks_available() * disk.fragment_size())
    }

    fn fill_until(&self, free: u64) -> Result<()> {
        let mut ballast = File::options().create(true).append(true).open(self.0.join("ballast"))?;
        while self.free()? > free {
            // It fails if a node took the last page first.
            _ = ballast.write(&[0; 4096]);
        }
        Ok(())
    }

    fn empty(&self) -> Result<()> {
        Ok(fs::remove_file(self.0.join("ballast"))?)
    }
}

fn run(program: &str, args: &[&str], paths: &[&Path]) -> Result<()> {
    ensure!(Command::new(program).args(args).args(paths).status()?.success(), "{program} failed");
    Ok(())
}

/// The nodes' folders and caches are on the small disk. The embedded catalog, the logs and the clients' files are not.
fn on_small_disk(flags: &str, test: impl FnOnce(&Harness, &Disk) -> Result<()>) -> Result<()> {
    if env::var_os(IN_NAMESPACE).is_none() {
        let name = thread::current().name().context("a test's thread has its name")?.to_owned();
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--mount"]).arg(env::current_exe()?).args(["--exact", &name]);
        let output = again.env(IN_NAMESPACE, "").output().context("running unshare")?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        ensure!(said.contains("1 passed"), "{said}");
        return Ok(());
    }
    let harness = Harness::start(flags)?;
    harness.cluster.down()?;
    let disk = Disk(harness.path("disk"));
    fs::create_dir(&disk.0)?;
    run("mount", &["-t", "tmpfs", "-o", &format!("size={DISK_BYTES}"), "small"], &[&disk.0])?;
    for folder in ["data", "cache"] {
        let (usual, moved) = (harness.cluster.dir().join(folder), disk.0.join(folder));
        fs::create_dir_all(&usual)?;
        run("mv", &[], &[&usual, &moved])?;
        std::os::unix::fs::symlink(moved, usual)?;
    }
    harness.cluster.up_again()?;
    let outcome = test(&harness, &disk);
    run("umount", &["--lazy"], &[&disk.0]).and(outcome)
}

fn status(harness: &Harness) -> Result<Value> {
    Ok(serde_json::from_str(&harness.client().get("/v1/status")?)?)
}

fn has_logged(harness: &Harness, words: &str) -> Result<bool> {
    Ok(fs::read_to_string(harness.cluster.dir().join("logs/coordinator-0.log"))?.contains(words))
}

#[test]
fn compaction_stops_at_the_reserve_and_goes_on_when_there_is_room() -> Result<()> {
    on_small_disk("--workers 6 --hosts 3", |harness, disk| {
        let segments = || anyhow::Ok(status(harness)?["tables"][0]["segments"].as_u64().unwrap_or(0));
        // Loads may use the reserve.
        disk.fill_until(RESERVE)?;
        harness.load("t", &rows(0..300_000), "--shard-key i")?;
        harness.load("t", &rows(300_000..600_000), "")?;
        eventually("compaction waits", || Ok(segments()? < 64 || has_logged(harness, "waits for room")?))?;
        assert_eq!(segments()?, 64);

        // Each host believes that this room is its own, and it is too little for all.
        harness.cluster.down()?;
        disk.empty()?;
        disk.fill_until(RESERVE + 2 * MIB)?;
        harness.cluster.up_again()?;
        eventually("some are merged", || Ok(segments()? < 64))?;
        harness.check_both_paths(TOTALS)?;
        // The mirrors of the catalog are not optional, and take a few pages.
        eventually("the reserve is whole", || Ok(disk.free()? >= RESERVE - MIB / 4))?;
        assert!(segments()? > 32);

        disk.empty()?;
        eventually("all are merged", || Ok(segments()? == 32))?;
        assert!(each_is_on(3, harness, &[])?);
        harness.check_both_paths(TOTALS)
    })
}

#[test]
fn rebalancing_leaves_the_reserve_to_repair() -> Result<()> {
    on_small_disk("--workers 3", |harness, disk| {
        harness.load("t", &rows(0..400_000), LAYOUT)?;
        harness.cluster.kill("worker-0")?;
        harness.cluster.wipe("worker-0")?;
        disk.fill_until(RESERVE)?;
        harness.cluster.start("worker-0")?;
        eventually("the lost copies are made again", || each_is_on(3, harness, &[]))?;

        harness.cluster.run(&["cluster", "add", "--dir", &harness.cluster.dir().display().to_string()])?;
        let moved = || anyhow::Ok(files_of(harness, "worker-3")?.len());
        eventually("rebalancing waits", || Ok(moved()? > 0 || has_logged(harness, "waits for room")?))?;
        assert_eq!(moved()?, 0);
        disk.empty()?;
        eventually("the new worker has its share", || Ok(moved()? >= 24))?;
        harness.check_both_paths(TOTALS)
    })
}

#[test]
fn on_a_full_disk_joins_are_answered_loads_are_refused_and_nodes_restart() -> Result<()> {
    const JOIN: &str = "SELECT COUNT(*), SUM(t.k) FROM facts f JOIN t ON t.i = f.i";
    on_small_disk("--workers 4 --hosts 4 --copies 2", |harness, disk| {
        harness.load("t", &rows(0..100_000), "")?;
        harness.load("facts", "SELECT n, n % 100000 AS i FROM range(1000000) r(n)", "--shard-key n")?;
        let files = hosts(harness, &[])?;
        disk.fill_until(0)?;
        harness.check(JOIN)?;

        let refusal = harness.load("t", &rows(0..100_000), "").err().context("the load was acknowledged")?;
        assert!(refusal.to_string().contains("disk"), "{refusal}");
        harness.cluster.down()?;
        disk.fill_until(0)?;
        harness.cluster.up_again()?;
        harness.check(JOIN)?;
        assert_eq!(hosts(harness, &[])?, files);

        disk.empty()?;
        harness.load("t", &rows(0..100_000), "")?;
        harness.check(JOIN)
    })
}

#[test]
fn the_cache_leaves_half_of_the_reserve() -> Result<()> {
    on_small_disk("--workers 4 --hosts 4 --copies 2 --layout fixed", |harness, disk| {
        harness.load(
            "t",
            "SELECT i, (hash(i) >> 24)::BIGINT AS k FROM range(600000) r(i)",
            "--shard-key i",
        )?;
        harness.load("facts", "SELECT n, n % 600000 AS i FROM range(1000000) r(n)", "--shard-key n")?;
        disk.fill_until(RESERVE / 2 + MIB)?;
        harness.check("SELECT COUNT(*), SUM(t.k) FROM facts f JOIN t ON t.i = f.i")?;
        // Workers that look at the same instant each overstep by a file.
        ensure!(disk.free()? > RESERVE / 2 - 2 * MIB, "{} bytes are free", disk.free()?);
        Ok(())
    })
}
