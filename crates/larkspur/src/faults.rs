//! The faults of the main job, as far as signals can make them on a local cluster: one machine after
//! another is crashed or paused, while the 5% of machines that hold the most data run ten times slower.
//! Cutting a network takes privileges, and is not done here.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use ballpark_referee::{Cluster, Node};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

/// A slow machine runs for one tick in ten.
const TICK: Duration = Duration::from_millis(5);

/// Runs `work` with a new fault every `period`, each lasting a quarter of it. All are undone on return.
pub fn under_faults<T>(cluster: &Cluster, period: Duration, work: impl FnOnce() -> T) -> Result<T> {
    let faults = Faults { cluster, nodes: cluster.nodes()?, victim: Mutex::default(), over: false.into() };
    thread::scope(|scope| {
        let harms = [scope.spawn(|| faults.slow_the_heaviest()), scope.spawn(|| faults.strike(period))];
        let result = work();
        faults.over.store(true, Relaxed);
        harms.into_iter().try_for_each(|harm| harm.join().expect("a fault panicked"))?;
        Ok(result)
    })
}

struct Faults<'a> {
    cluster: &'a Cluster,
    nodes: Vec<Node>,
    /// The host that is crashed or paused, and so must not be woken by being slowed.
    victim: Mutex<Option<String>>,
    over: AtomicBool,
}

impl Faults<'_> {
    fn strike(&self, period: Duration) -> Result<()> {
        // Nothing can stand in for the only node of a role, so its host is spared.
        let alone = |node: &Node| self.nodes.iter().filter(|other| other.role == node.role).count() == 1;
        let spared = |host: &&String| self.nodes.iter().any(|node| node.host == **host && alone(node));
        let hosts =
            self.nodes.iter().map(|node| &node.host).unique().filter(|host| !spared(host)).collect_vec();
        let mut crash = true;
        while let Some(&host) = hosts.choose(&mut rand::rng())
            && !self.over.load(Relaxed)
        {
            let next = Instant::now() + period;
            eprintln!("{host} {}", if crash { "crashes" } else { "is paused" });
            *self.victim.lock() = Some(host.clone());
            self.apply(host, if crash { Cluster::kill } else { Cluster::pause })?;
            self.wait_until(Instant::now() + period / 4);
            self.apply(host, if crash { Cluster::start } else { Cluster::resume })?;
            *self.victim.lock() = None;
            self.wait_until(next);
            crash = !crash;
        }
        Ok(())
    }

    fn slow_the_heaviest(&self) -> Result<()> {
        let workers = self.nodes.iter().filter(|node| node.role == "worker");
        let bytes = workers.map(|node| (&node.host, bytes_under(&node.data_dir))).into_grouping_map().sum();
        let slow =
            bytes.iter().k_largest_by_key(bytes.len().div_ceil(20), |(_, bytes)| **bytes).collect_vec();
        while !self.over.load(Relaxed) {
            for (action, lasting) in [(Cluster::pause as Action, 9 * TICK), (Cluster::resume, TICK)] {
                let victim = self.victim.lock();
                for (host, _) in slow.iter().filter(|(host, _)| victim.as_ref() != Some(host)) {
                    self.apply(host, action)?;
                }
                drop(victim);
                thread::sleep(lasting);
            }
        }
        Ok(())
    }

    fn apply(&self, host: &str, action: Action) -> Result<()> {
        self.nodes
            .iter()
            .filter(|node| node.host == host)
            .try_for_each(|node| action(self.cluster, &node.name))
    }

    fn wait_until(&self, end: Instant) {
        while Instant::now() < end && !self.over.load(Relaxed) {
            thread::sleep(10 * TICK);
        }
    }
}

type Action = fn(&Cluster, &str) -> Result<()>;

/// The size of a folder. Files that vanish while it is measured count for nothing.
pub(crate) fn bytes_under(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}
