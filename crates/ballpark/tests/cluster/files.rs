//! The segment files on the workers' disks, seen and damaged from outside.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use crate::harness::Harness;

/// A sum that changes if any row of [`rows`] is lost, repeated or altered.
pub const TOTALS: &str = "SELECT v, COUNT(*), COUNT(k), SUM(i), MAX(note) FROM t GROUP BY v";
pub const LAYOUT: &str = "--shard-key k --time-column day";

/// Over 262,144 of them make a partitioned load.
pub fn rows(range: std::ops::Range<u64>) -> String {
    format!(
        "SELECT i, NULLIF(i // 3 % 50000, 7) AS k, i % 5 AS v, DATE '2026-01-01' + (i // 5000)::INTEGER AS day, \
         'a note too long to inline ' || i % 100 AS note FROM range({}, {}) r(i)",
        range.start, range.end
    )
}

pub fn files_in(dir: &Path, folder: &str) -> Result<Vec<PathBuf>> {
    fs::read_dir(dir.join(folder))?.map(|entry| Ok(entry?.path())).collect()
}

pub fn files_of(harness: &Harness, worker: &str) -> Result<Vec<PathBuf>> {
    files_in(&harness.cluster.node(worker)?.data_dir, "segments")
}

/// For each segment, the hosts that have it, leaving out some workers.
pub fn hosts(harness: &Harness, except: &[&str]) -> Result<BTreeMap<String, BTreeSet<String>>> {
    let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
    for node in harness.cluster.nodes()? {
        if node.role == "worker" && !except.contains(&node.name.as_str()) {
            for file in files_in(&node.data_dir, "segments")? {
                let name = file.file_name().unwrap_or_default().display().to_string();
                hosts.entry(name).or_default().insert(node.host.clone());
            }
        }
    }
    Ok(hosts)
}

/// Whether there are segments, and each is on just so many hosts.
pub fn each_is_on(copies: usize, harness: &Harness, except: &[&str]) -> Result<bool> {
    let hosts = hosts(harness, except)?;
    Ok(!hosts.is_empty() && hosts.values().all(|hosts| hosts.len() == copies))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    ensure!(Command::new("cp").arg("-R").args([from, to]).status()?.success());
    Ok(())
}

/// Flips bits all through the file but for its ends, in place, so that a worker that has it open sees them.
pub fn rot(file: &Path) -> Result<()> {
    let mut bytes = fs::read(file)?;
    let length = bytes.len();
    bytes[length / 50..length * 3 / 4].iter_mut().step_by(61).for_each(|byte| *byte ^= 0x10);
    Ok(std::io::Write::write_all(&mut fs::OpenOptions::new().write(true).open(file)?, &bytes)?)
}
