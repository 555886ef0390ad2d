//! Merging small segments, so that how a table was loaded does not decide how fast it is read.
//!
//! A slice seeks once in every segment of its partition and in every unpartitioned one. So:
//!
//! - Small segments of one partition, or of none, are merged in *tiers*: the smallest few, as many as can be
//!   taken while the largest is no more than twice the rest together. A row's segment then grows by half
//!   each time it is rewritten, which keeps both the rewrites and the number of segments logarithmic.
//! - Once the unpartitioned rows are more than a small load, they are *folded* into the partitions.
//! - Once the number of partitions has grown, the segments from before are *split* in the same way, a few at a time.
//! - A table with no time column may be looked up, and every worker then opens all its segments. So a partition's
//!   *crumbs* are merged at once, without waiting for a tier. Such a table folds 4,096 rows or more into each
//!   partition at a time, which bounds the rewrites.
//!
//! A merge is a build from the live rows of segments, delivered like a load. The catalog swaps new for old in
//! one change, and the old files stay for as long as a snapshot that names them can be read. Until then the
//! rows take their space twice, so a round makes only the merges that there is `room` for. Workers that look the
//! table up fetch the new segments before the swap, so that no query waits while they all do. Side files are
//! [carried over](ballpark_layout::stored) then too.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{LocatedSegment, Snapshot, Stored, Table, Worker};
use ballpark_error::{Code, Result};
use ballpark_storage::PartitionId;
use futures::future::{join, join_all, select};
use itertools::Itertools;

use super::Steward;
use super::repair::View;
use super::room::Claims;
use crate::copies::{CarrySideFiles, Fleet, Prefetch, home_partition};
use crate::ingest::{Delivery, Source, small_load_rows};

const LEAST_MERGED: usize = 4;
/// Segments with fewer rows are small. A build would only cut larger ones into time bands again.
const SMALL_WITH_TIME: u64 = 200_000;
const SMALL_WITHOUT_TIME: u64 = 1 << 20;
/// Segments are crumbs if together they have no more rows than this.
const CRUMB_ROWS: u64 = 128 << 10;
const MOST_MERGED: usize = 512;
/// So many small loads of a table that has masks may wait for a projection.
const MOST_WAITING: usize = 16;
const MOST_MERGED_BYTES: u64 = 128 << 20;
/// However few rows it has, a larger segment is large enough.
const SMALL_BYTES: u64 = MOST_MERGED_BYTES / 2;
/// A worker that takes longer than this fetches the rest when a query wants it.
const LONGEST_PREFETCH: Duration = Duration::from_secs(30);
/// Small loads pile up meanwhile. New segments that have no side files by then are laid out when a query reads them.
const LONGEST_CARRYING: Duration = Duration::from_secs(15);

/// Those of a list.
struct Small(Vec<Arc<Stored>>);

/// Segments to replace, and the partitions to build from their rows.
pub(super) struct Merge {
    pub inputs: Vec<Arc<Stored>>,
    pub into: Vec<Option<PartitionId>>,
}

impl<F: Fleet> Steward<'_, F> {
    pub async fn compact(&self, table: String) -> Result<()> {
        self.rewrite(&table, |table, snapshot| self.merges(table, snapshot)).await
    }

    /// Makes one round of merges in a table, of those that are `due`.
    pub(super) async fn rewrite(
        &self,
        name: &str,
        due: impl Fn(&Table, &Snapshot) -> Vec<Merge>,
    ) -> Result<()> {
        let snapshot = self.fleet.catalog().known();
        let Some(table) = snapshot.stored_table(name) else { return Ok(()) };
        let merges = self.affordable(due(table, &snapshot), table, &snapshot);
        if merges.is_empty() {
            return Ok(());
        }
        let inputs = || merges.iter().flat_map(|merge| &merge.inputs).map(|stored| stored.info.id);
        self.busy.lock().extend(inputs());
        let delivery =
            Delivery::new(self.fleet, self.uncommitted, table.definition()).optional().only_to_its_homes();
        let merged = self.merge(&delivery, table, &merges, &snapshot).await;
        inputs().for_each(|id| _ = self.busy.lock().remove(&id));
        delivery.clear_away().await;
        let mut most = self.most_merges.lock();
        match &merged {
            Ok(()) => *most = most.saturating_mul(2),
            Err(error) if error.code == Code::NoRoom => *most = merges.len().div_ceil(2),
            Err(_) => {}
        }
        merged
    }

    fn merges(&self, table: &Table, snapshot: &Snapshot) -> Vec<Merge> {
        let small = if table.time_column.is_some() { SMALL_WITH_TIME } else { SMALL_WITHOUT_TIME };
        let (survey, unmergeable) = (self.survey.lock(), self.unmergeable.lock());
        let view = View::new(snapshot, &survey, self.fleet.now(), self.options.away_after);
        let is_urgent =
            table.segments.has_masks() && table.segments.of_partition(None).nth(MOST_WAITING).is_some();
        let mut candidates: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (partition, list) in table.segments.lists() {
            let is_small =
                |stored: &&Arc<Stored>| stored.info.stored_rows < small && stored.info.bytes <= SMALL_BYTES;
            let smaller = list.remembered(small as usize, || {
                Small(list.segments().iter().filter(is_small).cloned().collect())
            });
            let due = if partition.is_some_and(|it| it.of == snapshot.partitions) {
                &smaller.0
            } else {
                list.segments()
            };
            let is_urgent = is_urgent || partition.is_some_and(|it| it.of < snapshot.partitions);
            for stored in due.iter().filter(|it| self.can_replace(it, is_urgent, &view, snapshot)) {
                candidates.entry(partition).or_default().push(stored.clone());
            }
        }
        let parts_of = |whole: PartitionId| {
            whole
                .among(snapshot.partitions)
                .map(|number| Some(PartitionId::new(number, snapshot.partitions)))
                .collect()
        };
        let merges = candidates.into_iter().filter_map(|(partition, segments)| {
            if let Some(wider) = partition.filter(|partition| partition.of < snapshot.partitions) {
                // Neighbours in time go together, so that the new bands are as narrow as the old.
                let time =
                    |stored: &Arc<Stored>| table.time_column.map(|at| stored.info.columns.of(at).range);
                return Some(Merge { inputs: first_by(segments, time), into: parts_of(wider) });
            }
            let mut inputs = first_by(segments, |stored| stored.live_rows());
            if partition.is_none() && rows(&inputs) > small_load_rows(table.time_column, snapshot.partitions)
            {
                return Some(Merge { inputs, into: parts_of(PartitionId::new(0, 1)) });
            }
            inputs.retain(|stored| !unmergeable.contains(&stored.info.id));
            let sizes: Vec<_> = inputs.iter().map(|stored| stored.live_rows()).collect();
            let crumbs = crumbs(&sizes).filter(|_| partition.is_some() && table.time_column.is_none());
            inputs.truncate(tier(&sizes).max(crumbs)?);
            Some(Merge { inputs, into: vec![partition] })
        });
        merges.collect()
    }

    /// Compaction waits for the projections that have yet to take a segment in. But a steady feed of deletions keeps emptying
    /// those, so what `is_urgent` waits only for one that has got somewhere.
    pub(super) fn can_replace(
        &self,
        stored: &Arc<Stored>,
        is_urgent: bool,
        view: &View,
        snapshot: &Snapshot,
    ) -> bool {
        let id = stored.info.id;
        let is_awaited = if is_urgent { snapshot.is_awaited_by_a_build(id) } else { snapshot.is_pending(id) };
        !is_awaited
            && stored.files().all(|file| self.can_rewrite(file, view, snapshot))
            && !self.busy.lock().contains(&id)
    }

    /// Those that every home has room for, even if the new files should be half as large again as the old.
    fn affordable(&self, merges: Vec<Merge>, table: &Table, snapshot: &Snapshot) -> Vec<Merge> {
        let (mut survey, mut claims) = (self.survey.lock(), Claims::default());
        let answers =
            |worker: &Worker| survey.workers.get(&worker.name).is_some_and(|seen| !seen.is_silent());
        let homes = |&partition: &Option<PartitionId>| {
            snapshot.homes_among(home_partition(&table.name, partition, snapshot.partitions), answers)
        };
        let fitting = merges.into_iter().filter(|Merge { inputs, into }| {
            let bytes: u64 = inputs.iter().map(|stored| stored.info.bytes).sum();
            let writes = into.iter().flat_map(homes).map(|home| (home, bytes * 3 / 2 / into.len() as u64));
            claims.add(&survey, &writes.collect::<Vec<_>>())
        });
        let merges = fitting.take(*self.most_merges.lock()).collect();
        claims.settle(&mut survey, snapshot, self.fleet.now());
        merges
    }

    async fn merge(
        &self,
        delivery: &Delivery<'_, F>,
        table: &Table,
        merges: &[Merge],
        snapshot: &Snapshot,
    ) -> Result<()> {
        let (mut builds, mut removed) = (Vec::new(), Vec::new());
        for Merge { inputs, into } in merges {
            let ids: Vec<_> = inputs.iter().map(|stored| stored.info.id).collect();
            let segments = inputs.iter().map(|stored| LocatedSegment::of(stored, snapshot)).collect();
            let source = Source::Segments(segments);
            builds.extend(into.iter().map(|&partition| delivery.order(partition, source.clone(), &ids)));
            removed.extend(ids);
        }
        delivery.build_all(builds).await?;

        // Very wide rows are cut by size, and come out as they went in. Without this they would go round for ever.
        let is_fold = merges.iter().any(|merge| merge.into[0] != merge.inputs[0].info.partition);
        let inputs = Vec::from_iter(merges.iter().flat_map(|merge| &merge.inputs));
        if !is_fold
            && inputs.iter().all(|stored| stored.mask.unpurged_since().is_none())
            && delivery.segments() >= removed.len()
        {
            self.unmergeable.lock().extend(removed);
            return Ok(());
        }
        tracing::info!(table = table.name, from = removed.len(), into = delivery.segments(), "compacting");
        let carrying = join_all(merges.iter().map(|merge| self.carry(delivery, table, merge, snapshot)));
        let carrying = async { _ = select(pin!(carrying), pin!(self.fleet.sleep(LONGEST_CARRYING))).await };
        join(self.prefetch(delivery, table, snapshot), carrying).await;
        self.replace(delivery, (table, snapshot.version), &inputs).await
    }

    /// Has a holder of the old segments give the new ones their side files. That too only saves time.
    async fn carry(&self, delivery: &Delivery<'_, F>, table: &Table, merge: &Merge, snapshot: &Snapshot) {
        let holders = merge.inputs.iter().flat_map(|stored| &stored.holders).unique();
        let may_have_some = |name: &&String| {
            let survey = self.survey.lock();
            survey.workers.get(*name).is_some_and(|it| !it.is_silent() && it.widened.contains(&table.name))
        };
        for holder in
            holders.filter(may_have_some).filter_map(|name| snapshot.workers.get(name)).collect_vec()
        {
            let request = CarrySideFiles {
                table: table.name.clone(),
                from: merge.inputs.iter().map(|stored| LocatedSegment::of(stored, snapshot)).collect(),
                into: delivery
                    .located_from(merge.inputs[0].info.id, snapshot)
                    .into_iter()
                    .map_into()
                    .collect(),
            };
            if self.fleet.call(holder, &request).await == Ok(true) {
                return;
            }
        }
    }

    /// It only saves queries time, so a failure is of no account.
    async fn prefetch(&self, delivery: &Delivery<'_, F>, table: &Table, snapshot: &Snapshot) {
        let is_reader = |worker: &&Worker| {
            let survey = self.survey.lock();
            survey
                .workers
                .get(&worker.name)
                .is_some_and(|it| !it.is_silent() && it.looked_up.contains(&table.name))
        };
        let readers: Vec<_> = snapshot.workers.values().filter(is_reader).collect();
        if !readers.is_empty() {
            let prefetch = Prefetch(delivery.located(snapshot));
            let fetching = join_all(readers.into_iter().map(|reader| self.fleet.call(reader, &prefetch)));
            select(pin!(fetching), pin!(self.fleet.sleep(LONGEST_PREFETCH))).await;
        }
    }
}

fn rows(segments: &[Arc<Stored>]) -> u64 {
    segments.iter().map(|stored| stored.live_rows()).sum()
}

/// As many as one build may take, in some order, and at least one.
fn first_by<K: Ord>(mut segments: Vec<Arc<Stored>>, key: impl Fn(&Arc<Stored>) -> K) -> Vec<Arc<Stored>> {
    segments.sort_by_cached_key(key);
    let mut bytes = 0;
    let fitting = segments.iter().take(MOST_MERGED).take_while(|stored| {
        bytes += stored.info.bytes;
        bytes <= MOST_MERGED_BYTES
    });
    segments.truncate(fitting.count().max(1));
    segments
}

/// How many of these sizes, in ascending order, to merge. Of 1, 1, 1, 1, 6 and 40 it is the first five: 6 is
/// within twice 4, and 40 is beyond twice 10.
pub(super) fn tier(sizes: &[u64]) -> Option<usize> {
    (LEAST_MERGED..=sizes.len()).rev().find(|&n| sizes[n - 1] <= 2 * sizes[..n - 1].iter().sum::<u64>())
}

/// How many of these sizes, in ascending order, are crumbs.
fn crumbs(sizes: &[u64]) -> Option<usize> {
    (2..=sizes.len()).rev().find(|&n| sizes[..n].iter().sum::<u64>() <= CRUMB_ROWS)
}

#[cfg(test)]
mod tests {
    use super::tier;

    #[test]
    fn a_trickle_leaves_few_segments_and_is_rewritten_few_times() {
        const LOADS: u64 = 3600;
        let (mut sizes, mut most, mut rewritten) = (Vec::new(), 0, 0);
        for _ in 0..LOADS {
            sizes.insert(0, 1);
            most = most.max(sizes.len());
            if let Some(n) = tier(&sizes) {
                let merged = sizes.drain(..n).sum();
                rewritten += merged;
                sizes.push(merged);
                sizes.sort_unstable();
            }
        }
        assert!(most <= 10, "{most} segments at once");
        assert!(rewritten <= 12 * LOADS, "each row was rewritten {} times", rewritten / LOADS);
    }
}
