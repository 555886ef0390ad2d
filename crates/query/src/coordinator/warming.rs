//! Keeps every holder of a large partition ready to read it.
//!
//! Under a merge tree one holder gets all of a partition's tasks. The others have not dealt its columns or searched its keys
//! for outliers, which takes a pass over all its rows. They would do that while an analyst waits, for the first hedge or when
//! the reader ails. That makes their own tasks late, so those are hedged to more cold holders, and it spreads.
//!
//! So when a query has ended uncancelled, the smallest round of it is sent to every holder, in the background, and the replies
//! are thrown away. Such a *warm-up* is made once in a while for each set of columns, and a coordinator has one out at a time.
//! A later cancel that leaves the coordinator with no query stops it, as it does the workers' own background work.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_execute::{Extent, digest};
use ballpark_layout::stored::WishingWorkers;
use ballpark_plan::{Filter, WorkerPlan};
use ballpark_scheduler::interest::Interest;
use ballpark_scheduler::pool::Priority;
use futures::future::join_all;
use itertools::Itertools;
use moka::sync::Cache;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{sleep, timeout};

use crate::task::{Dispatcher, Effort, Fanout, Job, Layout, Progress, Stage, StageAccumulator, Supplies};

/// A pass over fewer rows takes no longer than a hedge waits.
const LEAST_ROWS: u64 = 1 << 20;
/// Workers restart, and segments are compacted. A holder that is still warm pays only for the round.
const REPEAT_AFTER: Duration = Duration::from_secs(300);
/// It is repeated sooner for a query that chooses from one part in so many more rows, and so from other segments.
const GROWTH: u64 = 20;
const MOST_KINDS: u64 = 4096;
const MOST_WAITING: usize = 8;
/// With its wait. No snapshot is held for it, so its segments may be gone by then.
const LASTS_AT_MOST: Duration = Duration::from_secs(60);
const REST: Duration = Duration::from_millis(500);

pub(super) struct Warming {
    /// For each kind of query, the rows that its last warm-up chose from.
    warmed: Cache<u128, u64>,
    places: Arc<Semaphore>,
    turn: Mutex<()>,
    /// Every query that reads asks for it.
    pub lease: Interest,
}

pub(super) struct WarmUp {
    /// Equal for queries that read the same columns.
    kind: u128,
    rows: u64,
    stage: Arc<Stage>,
    layout: Layout,
    supplies: Arc<Supplies>,
}

impl Default for Warming {
    fn default() -> Self {
        let warmed = Cache::builder().max_capacity(MOST_KINDS).time_to_live(REPEAT_AFTER).build();
        Self {
            warmed,
            places: Semaphore::new(MOST_WAITING).into(),
            turn: Mutex::default(),
            lease: Interest::default(),
        }
    }
}

impl Warming {
    /// It never waits. A warm-up that finds no place is left to the next query of its kind.
    pub fn begin(self: &Arc<Self>, warm_up: WarmUp, dispatcher: &Dispatcher) {
        let (kind, rows) = (warm_up.kind, warm_up.rows);
        let place = self.is_due(kind, rows).then(|| self.places.clone().try_acquire_owned());
        let Some(Ok(place)) = place else { return };
        let (warming, dispatcher) = (self.clone(), dispatcher.apart());
        tokio::spawn(timeout(LASTS_AT_MOST, async move {
            let (_place, Ok(_turn)) = (place, warming.lease.unless_lapsed(warming.turn.lock()).await) else {
                return;
            };
            if warming.is_due(kind, rows) && !dispatcher.peers.is_overloaded() {
                warming.warmed.insert(kind, rows);
                if warming.lease.unless_lapsed(warm_up.run(&dispatcher)).await.is_err() {
                    warming.warmed.invalidate(&kind);
                }
                sleep(REST).await;
            }
        }));
    }

    fn is_due(&self, kind: u128, rows: u64) -> bool {
        self.warmed.get(&kind).is_none_or(|warmed| rows > warmed + warmed / GROWTH)
    }
}

impl WarmUp {
    /// From a stage that is whole, if it was a query's first round.
    ///
    /// Where side files are lacking, each holder would seek the same keys. Where memory is, they would evict what they do read.
    pub fn after(stage: &Stage, effort: Effort, layout: &Layout, supplies: &Arc<Supplies>) -> Option<Self> {
        let Job::Rounds { sampling, ref path } = stage.job else { return None };
        let is_first = !sampling.is_census && path[0].pairs == 0;
        let may = stage.side_files.is_layout_auto && !stage.is_disk_bound && effort.seeking_tasks == 0;
        if !is_first || !may || !Fanout::has_a_tree(layout) {
            return None;
        }
        let large = layout.partitions().into_iter().filter(|&it| layout.rows(it) >= LEAST_ROWS).collect_vec();
        let rows = large.iter().map(|&it| layout.rows(it)).sum();
        let job = Job::Rounds { sampling, path: [0, sampling.stride(0).end].map(Extent::even).into() };
        (rows > 0).then(|| Self {
            kind: kind_of(&stage.worker_plan),
            rows,
            stage: Stage { job, priority: Priority::Background, ..stage.clone() }.into(),
            layout: layout.narrowed(large),
            supplies: supplies.clone(),
        })
    }

    async fn run(&self, dispatcher: &Dispatcher) {
        let copies = self.layout.at_each_holder(|address| !dispatcher.peers.is_silent(address));
        let outcomes = join_all(copies.into_iter().map(|layout| self.read(layout, dispatcher))).await;
        let errors = outcomes.iter().filter_map(|it| it.as_ref().err()).join("; ");
        tracing::info!(query_id = self.stage.query_id, errors, "every holder has had a warm-up");
    }

    /// A holder that cannot be reached is left out.
    async fn read(&self, layout: Layout, dispatcher: &Dispatcher) -> Result<()> {
        let accumulator = StageAccumulator::new(dispatcher, &self.stage.worker_plan)?;
        let (mut due, mut unreachable) = (BTreeSet::from_iter(layout.partitions()), BTreeSet::new());
        let mut fanout = Fanout::new(dispatcher, &self.supplies, self.stage.clone(), layout);
        while !due.is_subset(&unreachable) {
            match fanout.next(&accumulator).await? {
                Some(Progress::Accumulated(partitions)) => {
                    partitions.iter().for_each(|it| _ = due.remove(it));
                }
                Some(Progress::Unreachable(partitions)) => unreachable = partitions.into_iter().collect(),
                None => break,
            }
            let wishing = WishingWorkers::default();
            wishing.extend(accumulator.take_wishing());
            wishing.let_finish(&dispatcher.peers, &self.stage.query_id);
        }
        Ok(())
    }
}

/// It leaves out the literals.
fn kind_of(worker_plan: &WorkerPlan) -> u128 {
    let WorkerPlan { inputs, widenings, is_dealt, rows, sizings, .. } = worker_plan;
    let (driver, filters, columns) = rows.driver_scan();
    let tested = filters.iter().flat_map(|filter| match filter {
        Filter::Between { column, .. } => std::slice::from_ref(column),
        Filter::Predicate(predicate) => predicate.columns(),
    });
    let read = BTreeSet::from_iter(columns.iter().chain(tested));
    let joined = widenings.iter().flat_map(|it| &it.columns).map(|it| (it.edge, it.column));
    let sized = sizings.iter().flat_map(|it| &it.columns).map(|(column, _)| column);
    let tables = inputs.iter().map(|input| input.edition.table);
    digest((tables.collect_vec(), driver, is_dealt, read, joined.collect_vec(), sized.collect_vec()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kind_is_warmed_again_only_for_many_more_rows() {
        let warming = Warming::default();
        warming.warmed.insert(1, 1000);
        assert_eq!([10, 1050, 1051].map(|rows| warming.is_due(1, rows)), [false, false, true]);
        assert!(warming.is_due(2, 10));
    }
}
