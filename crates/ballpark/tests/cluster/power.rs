//! A loss of power at the instant of an acknowledgment, with the embedded catalog.
//!
//! Killing a process loses nothing that it wrote, so it proves nothing about syncing. Here the whole cluster runs
//! under `strace`, and whatever it had not synced by the acknowledgment is then taken from its disks: a name whose
//! folder was not synced afterwards is removed, and a file that was not synced before it got its name is torn.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::files::{LAYOUT, TOTALS, hosts, rows};
use crate::harness::{BINARY, Harness};
use crate::rollback::trust_the_catalog;
use crate::waits::eventually;

const CALLS: &str = "trace=/^(f(data)?sync|(mkdir|link|rename)(at2?)?)$";

/// What a stretch of `strace --decode-fds` leaves at the mercy of the power.
#[derive(Default)]
struct Unsynced {
    names: HashSet<PathBuf>,
    contents: HashSet<PathBuf>,
}

impl Unsynced {
    /// `trace` runs on to the kill, but nothing that was synced after `acknowledged` bytes of it counts.
    fn after(trace: &str, acknowledged: usize) -> Self {
        let (mut unsynced, mut synced, mut read) = (Self::default(), HashSet::new(), 0);
        for line in trace.split_inclusive('\n') {
            read += line.len();
            let paths: Vec<_> = line.split('"').skip(1).step_by(2).map(PathBuf::from).collect();
            match &paths[..] {
                [] if read <= acknowledged => {
                    let Some(path) = line.split(['<', '>']).nth(1).map(Path::new) else { continue };
                    unsynced.names.retain(|name| name.parent() != Some(path));
                    unsynced.contents.remove(path);
                    synced.insert(path.to_owned());
                }
                [folder] => _ = unsynced.names.insert(folder.clone()),
                [draft, name] => {
                    unsynced.names.insert(name.clone());
                    unsynced.contents.extend((!synced.contains(draft)).then(|| name.clone()));
                }
                _ => {}
            }
        }
        unsynced
    }

    fn lose(&self, under: &Path) -> Result<()> {
        for file in self.contents.iter().filter(|file| file.starts_with(under) && file.is_file()) {
            let bytes = fs::read(file)?;
            fs::write(file, &bytes[..bytes.len() / 2])?;
        }
        for name in self.names.iter().filter(|name| name.starts_with(under) && name.exists()) {
            if name.is_dir() { fs::remove_dir_all(name) } else { fs::remove_file(name) }?;
        }
        Ok(())
    }
}

#[test]
fn an_acknowledged_load_outlives_whatever_was_not_synced() -> Result<()> {
    let harness = Harness::start("--workers 2 --partitions 2")?;
    let (cluster, dir, trace) = (&harness.cluster, harness.cluster.dir(), harness.path("trace"));
    cluster.down()?;
    ["data", "catalog"].iter().try_for_each(|folder| fs::remove_dir_all(dir.join(folder)))?;
    let mut tracer = Command::new("strace")
        .args(["--follow-forks", "--seccomp-bpf", "--successful-only", "--decode-fds", "-e", CALLS, "-o"])
        .arg(&trace)
        .args([BINARY, "cluster", "up", "--dir"])
        .arg(dir)
        .stderr(Stdio::null())
        .spawn()
        .context("running strace")?;
    eventually("the cluster serves", || {
        ensure!(tracer.try_wait()?.is_none(), "strace could not run the cluster");
        Ok(cluster
            .run(&["status"])
            .is_ok_and(|status| status.contains("host-0") && status.contains("host-1")))
    })?;

    harness.load("t", &rows(0..300_000), LAYOUT)?;
    harness.load("t", &rows(300_000..300_100), "")?;
    let acknowledged = fs::metadata(&trace)?.len() as usize;
    let copies = hosts(&harness, &[])?;
    cluster.nodes()?.iter().try_for_each(|node| cluster.kill(&node.name))?;
    tracer.wait()?;

    Unsynced::after(&fs::read_to_string(&trace)?, acknowledged).lose(dir)?;
    assert_eq!(hosts(&harness, &[])?, copies);
    // A trusted start would overrule a fork, or marks that the log lacks, so this one has none. It runs on links to the same
    // files, which are no copies, and leaves the folders as the power left them.
    let (folders, aside) = (["data", "catalog"], harness.path("aside"));
    fs::create_dir(&aside)?;
    ensure!(Command::new("cp").arg("-al").args(folders).arg(&aside).current_dir(dir).status()?.success());
    cluster.up_again()?;
    harness.check(TOTALS).context("with every node")?;
    cluster.down()?;
    for folder in folders {
        fs::remove_dir_all(dir.join(folder))?;
        fs::rename(aside.join(folder), dir.join(folder))?;
    }
    // Either host will do, before the other can make up for anything. A cold start without one takes the operator's word.
    trust_the_catalog(&harness)?;
    for (worker, other) in [("worker-0", "worker-1"), ("worker-1", "worker-0")] {
        ["coordinator-0", worker].iter().try_for_each(|node| cluster.start(node))?;
        harness.check_both_paths(TOTALS).with_context(|| format!("without {other}"))?;
        cluster.down()?;
    }
    Ok(())
}
