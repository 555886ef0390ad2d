//! What work has cost the nodes that did it, as an operator is told. No decision rests on it.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// From each task's arrival to its reply.
    pub elapsed: Duration,
    pub cpu: Duration,
    /// The part of a task's time that its CPU does not account for: it waited for a thread, a disk or another node.
    pub waiting: Duration,
    /// The most that one task took.
    pub memory_bytes: u64,
    pub bytes_moved: u64,
}

impl Cost {
    pub fn of_task(elapsed: Duration, cpu: Duration, memory_bytes: u64, bytes_moved: u64) -> Self {
        Self { elapsed, cpu, waiting: elapsed.saturating_sub(cpu), memory_bytes, bytes_moved }
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Self) {
        self.elapsed += other.elapsed;
        self.cpu += other.cpu;
        self.waiting += other.waiting;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        self.bytes_moved += other.bytes_moved;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    pub total: Cost,
    /// By address.
    nodes: BTreeMap<String, Cost>,
}

impl Costs {
    pub fn add(&mut self, node: &str, cost: Cost) {
        self.total += cost;
        *self.nodes.entry(node.into()).or_default() += cost;
    }

    pub fn merge(&mut self, other: Self) {
        self.total += other.total;
        other.nodes.into_iter().for_each(|(node, cost)| *self.nodes.entry(node).or_default() += cost);
    }

    pub fn slowest(&self) -> Option<(&String, &Cost)> {
        self.nodes.iter().max_by_key(|(_, cost)| cost.elapsed)
    }

    /// A merging node names only its branch's slowest worker, so that replies do not grow with the cluster.
    pub fn with_only_the_slowest(self) -> Self {
        let nodes = self.slowest().map(|(node, cost)| (node.clone(), *cost)).into_iter().collect();
        Self { nodes, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_tree_keeps_the_total_and_the_slowest_worker() {
        let task = |seconds| Cost::of_task(Duration::from_secs(seconds), Duration::from_secs(1), seconds, 10);
        let mut root = Costs::default();
        for workers in [[("a", 2), ("b", 3)], [("c", 9), ("d", 1)]] {
            let mut branch = Costs::default();
            workers.into_iter().for_each(|(worker, seconds)| branch.add(worker, task(seconds)));
            root.merge(branch.with_only_the_slowest());
        }
        assert_eq!(root.slowest(), Some((&"c".to_string(), &task(9))));
        assert_eq!(root.total, Cost::of_task(Duration::from_secs(15), Duration::from_secs(4), 9, 40));
    }
}
