//! Giving a task [dealt](Segment::dealt) segments, and making their side files.
//!
//! A task that lacks files gathers the same rows from the stored order, so it pays for what it reads and no more. It deals a
//! segment itself only where that is the cheaper way to its own rows. It leaves the rest to its worker's
//! [governor](ballpark_scheduler::governor), which begins with the segments that are gathered from most.
//!
//! Each holder deals its own copy, since a file costs about as much to send as to make.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use ballpark_error::{Code, Result};
use ballpark_execute::Stop;
use ballpark_plan::{Filter, WorkerPlan};
use ballpark_scheduler::governor::{Rank, When};
use ballpark_storage::{Segment, SegmentId, SideName};
use itertools::Itertools;
use moka::sync::Cache;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;

use super::by_value::Orders;
use super::join::digest;
use super::terms::Terms;
use crate::LayoutStore;
use crate::cache::weighed;

/// About so many rows can be dealt in the time that it takes to gather one.
const DEALT_PER_GATHERED: f64 = 8.0;
/// A task may always deal so many, which covers the small loads that came since the last.
const ALLOWANCE: u64 = 65_536;
/// A view keeps its files open, and does not count as a use of them, so it is soon made again.
const VIEWS_LAST: Duration = Duration::from_secs(10);
/// A view has a source for every column of its table, read or not.
const BYTES_A_COLUMN: usize = 128;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(30);
/// A column is left to be gathered if dealing it would take more than one part in so many of the memory.
const SHARE_OF_MEMORY: usize = 16;
const BYTES_A_VALUE: usize = 40;

/// What a worker remembers between the tasks that read dealt segments.
pub struct Dealing {
    /// Those that have a file for each column that they were asked for.
    views: Cache<u128, Arc<Segment>>,
    /// The segments that some thread is dealing. No other waits for it.
    under_way: Mutex<HashSet<SegmentId>>,
    lacked_room: Mutex<Option<Instant>>,
    wishes: Mutex<HashMap<SegmentId, Wish>>,
    pub orders: Orders,
}

/// Some columns of a segment that tasks have had to gather.
#[derive(Clone)]
struct Wish {
    segment: Arc<Segment>,
    table: u64,
    columns: Columns,
    /// The shares of its rows that they have read, in all.
    gathered: f64,
    last: Instant,
}

impl Default for Dealing {
    fn default() -> Self {
        let views =
            weighed(|view: &Arc<Segment>| BYTES_A_COLUMN * view.width()).time_to_live(VIEWS_LAST).build();
        let (under_way, lacked_room, wishes, orders) = Default::default();
        Self { views, under_way, lacked_room, wishes, orders }
    }
}

impl Dealing {
    pub fn tidy(&self) {
        self.views.run_pending_tasks();
        self.orders.tidy();
    }

    /// For when some file has turned out to be damaged.
    pub fn forget_views(&self) {
        self.views.invalidate_all();
        self.orders.forget();
    }

    pub(super) fn has_wishes(&self) -> bool {
        !self.wishes.lock().is_empty()
    }

    /// A wish keeps its segment's file on the disk. `keep` is told for how long no task has renewed it.
    pub(super) fn forget_idle(&self, keep: impl Fn(SegmentId, Duration) -> bool) {
        self.wishes.lock().retain(|&id, wish| keep(id, wish.last.elapsed()));
    }

    fn wish(&self, mut wish: Wish) {
        let (mut wishes, id) = (self.wishes.lock(), wish.segment.file_id());
        // Columns are known by their places, which mean others once the table's have changed.
        if let Some(earlier) = wishes.remove(&id).filter(|it| it.segment.info().id == wish.segment.info().id)
        {
            wish.columns = wish.columns.into_iter().chain(earlier.columns).unique_by(|it| it.0).collect();
            wish.gathered += earlier.gathered;
        }
        wishes.insert(id, wish);
    }

    fn take_next(&self) -> Option<Wish> {
        let mut wishes = self.wishes.lock();
        let (&id, _) = wishes.iter().max_by(|(_, a), (_, b)| a.gathered.total_cmp(&b.gathered))?;
        wishes.remove(&id)
    }

    fn lacks_room(&self) -> bool {
        self.lacked_room.lock().is_some_and(|then| then.elapsed() < WAIT_FOR_ROOM)
            || ballpark_memory::is_nearly_full()
    }
}

/// One task's need of one table.
pub struct Dealer<'a> {
    pub node: &'a LayoutStore,
    pub terms: &'a Terms,
    /// Its [identity](ballpark_sql::Edition::table).
    pub table: u64,
    /// Of the rows of the segments.
    pub share: f64,
    pub stop: Stop<'a>,
}

type Columns = Vec<(usize, DataType)>;

impl Dealer<'_> {
    /// `columns_of` gives those that will be read of a segment. It waits for the disk, and computes.
    pub fn deal(
        &self,
        segments: &[Arc<Segment>],
        columns_of: impl Fn(&Segment) -> Columns,
    ) -> Result<Vec<Arc<Segment>>> {
        let (&Self { node, table, share, .. }, dealing) = (self, &self.node.dealing);
        node.stored.heed(self.terms);
        let rows = |at: usize| segments[at].info().stored_rows;
        let mut allowance = if share * DEALT_PER_GATHERED >= 1.0 { u64::MAX } else { ALLOWANCE };
        let mut views = segments.to_vec();
        for at in (0..segments.len()).sorted_by_key(|&at| rows(at)) {
            let (segment, columns) = (&segments[at], columns_of(&segments[at]));
            let name = digest((segment.version(), &columns));
            if let Some(view) = dealing.views.get(&name) {
                views[at] = view;
                continue;
            }
            let lacking = lacking(node, segment, &columns);
            if !lacking.is_empty() && self.terms.budget > 0.0 && !dealing.lacks_room() {
                if rows(at) <= allowance {
                    allowance -= rows(at);
                    make_files(node, (segment, table), &lacking, self.stop)?;
                } else {
                    let (segment, last) = (segment.clone(), Instant::now());
                    dealing.wish(Wish { segment, table, columns: lacking, gathered: share, last });
                    node.governor.note_wish();
                }
            }
            let files =
                columns.iter().filter_map(|&(column, _)| Some((column, file(node, segment, column)?)));
            let files = files.collect_vec();
            views[at] = segment.dealt(&files)?.into();
            if files.len() == columns.len() {
                dealing.views.insert(name, views[at].clone());
            }
        }
        Ok(views)
    }
}

/// Runs for as long as the worker does.
pub(super) async fn keep_dealt(node: &Arc<LayoutStore>) {
    node.governor.attend(When::Behind, || node.dealing.has_wishes(), || deal_next(node)).await;
}

async fn deal_next(node: &Arc<LayoutStore>) -> Duration {
    let dealing = &node.dealing;
    let Some(wish) = dealing.take_next().filter(|_| !dealing.lacks_room()) else { return Duration::ZERO };
    let (worker, Wish { segment, table, columns, .. }) = (node.clone(), wish.clone());
    let deal = move || {
        let lacking = lacking(&worker, &segment, &columns);
        make_files(&worker, (&segment, table), &lacking, &ballpark_memory::carry_on)
    };
    let unfinished = scopeguard::guard(wish, |wish| dealing.wish(wish));
    let outcome = node.governor.compute(Rank::Cure, deal).await;
    let Wish { segment, .. } = ScopeGuard::into_inner(unfinished);
    match outcome {
        Ok(()) => {}
        Err(error) if error.code == Code::Corrupt => node.distrust(&[segment.file_id()]).await,
        Err(error) => tracing::debug!(%error, "could not deal a segment"),
    }
    Duration::ZERO
}

fn file(node: &LayoutStore, segment: &Segment, column: usize) -> Option<Arc<Segment>> {
    let (files, id) = (&node.stored.files, segment.dealt_column_id(column));
    files.get(files.find(segment.file_id(), id.as_u128())?.name, id)
}

/// Those of the columns that have no file, and could have one.
fn lacking(node: &LayoutStore, segment: &Segment, columns: &Columns) -> Columns {
    let lacks = |&column: &usize| file(node, segment, column).is_none() && fits_in_memory(segment, column);
    columns.iter().filter(|(column, _)| lacks(column)).cloned().collect()
}

/// It leaves the segment to another thread that is at it. A disk that takes no more fails no query.
fn make_files(
    node: &LayoutStore,
    (segment, table): (&Arc<Segment>, u64),
    columns: &Columns,
    stop: Stop,
) -> Result<()> {
    let (Dealing { under_way, lacked_room, .. }, id) = (&node.dealing, segment.file_id());
    if columns.is_empty() || !under_way.lock().insert(id) {
        return Ok(());
    }
    scopeguard::defer!(_ = under_way.lock().remove(&id));
    for ((column, _), file) in columns.iter().zip(segment.deal_columns(columns)?) {
        let (file, column) = (file?, segment.dealt_column_id(*column).as_u128());
        let name = SideName { segment: id, column, mark: table, rows: segment.info().stored_rows };
        if node.stored.make_room(&node.store, file.len() as u64) != Ok(true)
            || node.stored.files.put(name, &file).is_err()
        {
            *lacked_room.lock() = Some(Instant::now());
            break;
        }
        stop()?;
    }
    Ok(())
}

/// The driver's columns that its scan decodes in one of its segments.
pub(super) fn columns_read(worker_plan: &WorkerPlan, segment: &Segment) -> impl Iterator<Item = usize> {
    let (_, filters, columns) = worker_plan.rows.driver_scan();
    let tested = filters.iter().flat_map(|filter| match filter {
        &Filter::Between { column, low, high }
            if column < segment.width() && segment.stats(column).lies_between(low, high) =>
        {
            &[][..]
        }
        Filter::Between { column, .. } => std::slice::from_ref(column),
        Filter::Predicate(predicate) => predicate.columns(),
    });
    columns.iter().chain(tested).copied()
}

/// Those of them that a segment has before it is widened, and the keys that it is widened by.
pub fn columns_dealt(worker_plan: &WorkerPlan, segment: &Segment) -> impl Iterator<Item = usize> {
    let edges = worker_plan.widening_of(worker_plan.rows.driver()).into_iter().flat_map(|it| &it.edges);
    let keys = edges.filter(|edge| edge.parent.is_none()).flat_map(|edge| &edge.parent_keys);
    let all = columns_read(worker_plan, segment).chain(keys.copied());
    all.filter(|&column| column < segment.width()).sorted().dedup()
}

pub(super) fn fits_in_memory(segment: &Segment, column: usize) -> bool {
    let value = BYTES_A_VALUE + 2 * segment.stats(column).longest_text as usize;
    let bytes = value * segment.info().stored_rows as usize;
    bytes <= ballpark_memory::total() / SHARE_OF_MEMORY
}
