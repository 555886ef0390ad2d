//! Which segments a stage reads, and where they are.
//!
//! The segments are those of the query's snapshot, and never change. Their holders come from the newest
//! state known, so that a long query follows repairs and restarted workers.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use ballpark_catalog::{Snapshot, Stored};
use ballpark_plan::{OnlinePlan, Source};
use ballpark_storage::SegmentId;
use serde::{Deserialize, Serialize};

use super::Job;
use crate::copies::Located;
use crate::scatter::Address;

/// A worker is asked for a partition only if it holds this much of what the best reachable one does.
/// It fetches the rest.
const WELL_STOCKED: f64 = 0.9;

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    /// What every task needs: the segments of cached and sought lookups, and those that span all partitions.
    common: Arc<Vec<Read>>,
    /// Partitions with no rows are left out.
    shares: BTreeMap<u32, Arc<Share>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Read {
    pub input: usize,
    pub segment: Located,
}

/// One partition's part of a stage.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Share {
    reads: Vec<Read>,
    rows: u64,
    /// Each worker that has any of those rows, and how many.
    holders: Vec<(Address, u64)>,
}

impl Share {
    fn count(&mut self, segment: &Located, rows: u64) {
        self.rows += rows;
        for address in &segment.holders {
            match self.holders.iter_mut().find(|(holder, _)| **holder == **address) {
                Some((_, held)) => *held += rows,
                None => self.holders.push((address.as_str().into(), rows)),
            }
        }
    }
}

impl Layout {
    pub fn new(plan: &OnlinePlan, job: &Job, newest: &Snapshot) -> Self {
        let mut common = Vec::new();
        for lookup in job.lookups(&plan.recipe).map(|lookup| &plan.recipe.lookups[lookup]) {
            if matches!(lookup.source, Source::Cached | Source::Sought) {
                for input in lookup.rows.aligned_inputs() {
                    common.extend(locate(plan, input, newest).map(|(_, read)| read));
                }
            }
        }
        let mut shares = BTreeMap::<u32, Share>::new();
        for input in job.inputs(&plan.recipe) {
            for (stored, read) in locate(plan, input, newest) {
                if let Some(partition) = stored.info.partition {
                    let share = shares.entry(partition).or_default();
                    share.count(&read.segment, stored.info.rows);
                    share.reads.push(read);
                } else {
                    let rows = stored.info.rows.div_ceil(newest.partitions.into());
                    (0..newest.partitions)
                        .for_each(|p| shares.entry(p).or_default().count(&read.segment, rows));
                    common.push(read);
                }
            }
        }
        let shares = shares.into_iter().map(|(partition, share)| (partition, Arc::new(share))).collect();
        Self { common: Arc::new(common), shares }
    }

    pub fn narrowed(&self, partitions: impl IntoIterator<Item = u32>) -> Self {
        let share = |partition| (partition, self.shares[&partition].clone());
        Self { common: self.common.clone(), shares: partitions.into_iter().map(share).collect() }
    }

    /// Only these partitions, each with a worker that failed at it and is now the last to be turned to.
    pub fn again(&self, failures: &[(u32, Address)]) -> Self {
        let mut layout = self.narrowed(failures.iter().map(|&(partition, _)| partition));
        for (partition, failed) in failures {
            let share = layout.shares.get_mut(partition).map(Arc::make_mut);
            let holders = share.into_iter().flat_map(|share| &mut share.holders);
            holders.filter(|(holder, _)| holder == failed).for_each(|(_, held)| *held /= 2);
        }
        layout
    }

    pub fn partitions(&self) -> Vec<u32> {
        self.shares.keys().copied().collect()
    }

    pub fn rows(&self, partition: u32) -> u64 {
        self.shares[&partition].rows
    }

    pub fn reads(&self) -> impl Iterator<Item = &Read> {
        self.common.iter().chain(self.shares.values().flat_map(|share| &share.reads))
    }

    pub fn worker_count(&self) -> usize {
        let holders = self.shares.values().flat_map(|share| &share.holders);
        holders.map(|(address, _)| address).collect::<HashSet<_>>().len()
    }

    /// The partitions that need a segment none of whose holders is `reachable`. A worker can still be
    /// asked for such a partition, and may have a cached copy, but more likely it waits in vain to fetch one.
    pub fn cut_off(&self, reachable: impl Fn(&str) -> bool) -> Vec<u32> {
        let is_lost = |read: &Read| !read.segment.holders.iter().any(|holder| reachable(holder));
        let all = self.common.iter().any(is_lost);
        let shares = self.shares.iter().filter(|(_, share)| all || share.reads.iter().any(is_lost));
        shares.map(|(&partition, _)| partition).collect()
    }

    /// The workers worth asking for a partition, among those that are `reachable`.
    pub fn holders(&self, partition: u32, reachable: impl Fn(&str) -> bool) -> Vec<Address> {
        let holders = self.shares[&partition].holders.iter();
        let holders: Vec<_> = holders.filter(|(address, _)| reachable(address)).collect();
        let enough = holders.iter().map(|(_, held)| *held).max().unwrap_or(0) as f64 * WELL_STOCKED;
        let stocked = holders.into_iter().filter(|(_, held)| *held as f64 >= enough);
        stocked.map(|(address, _)| address.clone()).collect()
    }
}

/// A segment that has been compacted or dropped since the snapshot is looked for where it was then.
fn locate<'a>(
    plan: &'a OnlinePlan,
    input: usize,
    newest: &'a Snapshot,
) -> impl Iterator<Item = (&'a Stored, Read)> {
    let table = newest.tables.get(&plan.recipe.inputs[input].table);
    let current: HashMap<SegmentId, &Arc<Stored>> =
        table.iter().flat_map(|table| &table.segments).map(|stored| (stored.info.id, stored)).collect();
    plan.segments[input].iter().map(move |stored| {
        let stored = current.get(&stored.info.id).copied().unwrap_or(stored);
        (&**stored, Read { input, segment: Located::of(stored, newest) })
    })
}
