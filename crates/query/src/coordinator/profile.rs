//! Where a query's time went: the cost of each of its steps, and of the slowest node in each.
//!
//! EXPLAIN ANALYZE and the history of queries both read it. Most queries end by being dropped, so it is filled in as they go.

use std::sync::Arc;

use ballpark_catalog::Snapshot;
use ballpark_scheduler::cost::{Cost, Costs};
use ballpark_write::access::history::HistoryEntry;
use parking_lot::Mutex;

/// Clones share their steps, which are in the order in which they began.
#[derive(Clone, Debug, Default)]
pub struct Profile(Arc<Mutex<Vec<(String, Costs)>>>);

impl Profile {
    pub(super) fn add(&self, step: &str, costs: Costs) {
        let mut steps = self.0.lock();
        match steps.iter_mut().find(|(name, _)| name == step) {
            Some((_, so_far)) => so_far.merge(costs),
            None => steps.push((step.into(), costs)),
        }
    }

    /// Adds a step that counts for itself, and returns what replaces its costs so far.
    pub(super) fn begin(&self, step: &str) -> impl Fn(Costs) + use<> {
        let (mut steps, profile) = (self.0.lock(), self.clone());
        let at = steps.len();
        steps.push((step.into(), Costs::default()));
        move |costs| profile.0.lock()[at].1 = costs
    }

    /// The snapshot gives the nodes' names.
    pub(super) fn lines(&self, snapshot: &Snapshot) -> Vec<String> {
        let mut lines = Vec::new();
        for (step, costs) in self.0.lock().iter() {
            let Some((address, slowest)) = costs.slowest() else { continue };
            let (node, elapsed) = (name_of(address, snapshot), slowest.elapsed);
            lines.push(format!("cost of {step}: {}", describe(&costs.total)));
            lines.push(format!("  the slowest, {node}, took {elapsed:.1?}: {}", describe(slowest)));
        }
        lines
    }

    /// Leaves the entry as it is if no node has done anything.
    pub fn record_in(&self, entry: &mut HistoryEntry, snapshot: &Snapshot) {
        let mut all = Costs::default();
        self.0.lock().iter().for_each(|(_, costs)| all.merge(costs.clone()));
        let Some((slowest, _)) = all.slowest() else { return };
        entry.cpu_ms = Some(all.total.cpu.as_millis() as u64);
        entry.waiting_ms = Some(all.total.waiting.as_millis() as u64);
        entry.memory_bytes = Some(all.total.memory_bytes);
        entry.slowest_node = Some(name_of(slowest, snapshot).clone());
        entry.steps = Some(self.lines(snapshot).join("\n"));
    }
}

/// The exact-only path does not count its bytes.
fn describe(Cost { cpu, waiting, memory_bytes, bytes_moved, .. }: &Cost) -> String {
    let moved = if *bytes_moved > 0 { format!(", {bytes_moved} bytes moved") } else { String::new() };
    format!("{cpu:.1?} of CPU, {waiting:.1?} of waiting, up to {memory_bytes} bytes of memory{moved}")
}

fn name_of<'a>(address: &'a String, snapshot: &'a Snapshot) -> &'a String {
    snapshot.workers.values().find(|worker| worker.address == *address).map_or(address, |worker| &worker.name)
}
