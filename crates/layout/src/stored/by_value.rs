//! Giving a task's dealt segments their [order by value](ballpark_storage::ByValue), and making its side files.
//!
//! A worker orders a table by a column once a few queries have searched it for some of that column's values. It does so in
//! the background, a segment at a time, from the dealt side files. So no query waits for it.
//! A segment that lacks any file which a task would read is searched as before.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use ballpark_error::{Code, Result};
use ballpark_plan::{Way, WorkerPlan};
use ballpark_scheduler::governor::{Rank, When};
use ballpark_storage::{ColumnSource, Segment, SegmentId, SideFiles, SideName, ValueIndex};
use itertools::Itertools;
use moka::sync::Cache;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use uuid::Uuid;

use super::deal::{columns_read, fits_in_memory};
use super::join::{Join, digest};
use super::lay_out::distrust;
use crate::LayoutStore;
use crate::cache::weighed;

/// An order costs some twenty searches of its table, so a column that is searched once or twice gets none.
const LEAST_QUERIES: usize = 3;
const QUERIES_COUNT_FOR: Duration = Duration::from_secs(3600);
/// With fewer rows for a value, the column is nearly a key, which filters of whole segments serve better.
const LEAST_ROWS_FOR_A_VALUE: u64 = 2;
const LEAST_ROWS: u64 = 4096;
const LONGEST_TEXT: u32 = 256;
/// Orders are made only while all side files together stay within this share of their budget. The others gain more.
const SHARE_OF_BUDGET: f64 = 0.75;
/// A wish keeps its files open.
const WISHES_LAST: Duration = Duration::from_secs(60);
const WAIT_FOR_ROOM: Duration = Duration::from_secs(30);
/// So does an index, and that does not count as a use of its file.
const INDEXES_LAST: Duration = Duration::from_secs(10);
/// What an open index keeps in memory, at most, for the largest segment.
const BYTES_AN_INDEX: usize = 16 << 10;
const MOST_COLUMNS: u64 = 1024;

/// What a worker remembers of its orders.
pub struct Orders {
    /// The first few runs that have searched each column of each table.
    queries: Cache<(u64, usize), Arc<Mutex<HashSet<Uuid>>>>,
    indexes: Cache<SegmentId, Arc<ValueIndex>>,
    /// By the id of their index, and when each was last made.
    wishes: Mutex<BTreeMap<SegmentId, (Order, Instant)>>,
}

/// The files of one segment in one order.
#[derive(Clone)]
struct Order {
    key: Dealt,
    /// The key among them.
    columns: Vec<Dealt>,
    /// All but its column.
    name: SideName,
}

/// A column that lies in a side file in the dealt order.
#[derive(Clone)]
struct Dealt {
    column: usize,
    data_type: DataType,
    /// What the column means. A joined one keeps this when its partner changes, and so its ordered file is replaced.
    meaning: u128,
    file: Arc<Segment>,
}

impl Default for Orders {
    fn default() -> Self {
        Self {
            queries: Cache::builder().max_capacity(MOST_COLUMNS).time_to_idle(QUERIES_COUNT_FOR).build(),
            indexes: weighed(|_| BYTES_AN_INDEX).time_to_live(INDEXES_LAST).build(),
            wishes: Mutex::default(),
        }
    }
}

impl Orders {
    pub(super) fn tidy(&self) {
        self.wishes.lock().retain(|_, (_, made)| made.elapsed() < WISHES_LAST);
        self.indexes.run_pending_tasks();
    }

    /// For when some file has turned out to be damaged.
    pub(super) fn forget(&self) {
        self.wishes.lock().clear();
        self.indexes.invalidate_all();
    }

    fn index(&self, order: &Order, files: &SideFiles) -> Result<Option<Arc<ValueIndex>>> {
        let (name, id) = order.index();
        if let Some(index) = self.indexes.get(&id) {
            return Ok(Some(index));
        }
        let Some(file) = open(files, (name, id)) else { return Ok(None) };
        let index = Arc::new(ValueIndex::open(file, name.rows as u32)?);
        self.indexes.insert(id, index.clone());
        Ok(Some(index))
    }

    fn wish(&self, order: Order) {
        let mut wishes = self.wishes.lock();
        let earlier = wishes.remove(&order.index().1).into_iter().flat_map(|(it, _)| it.columns);
        let columns = order.columns.iter().cloned().chain(earlier).unique_by(|it| it.meaning).collect();
        wishes.insert(order.index().1, (Order { columns, ..order }, Instant::now()));
    }

    fn next_wish(&self) -> Option<Order> {
        self.wishes.lock().pop_first().map(|(_, (order, _))| order)
    }
}

impl Order {
    /// The name of a file, and the id that its footer must have.
    fn index(&self) -> (SideName, SegmentId) {
        let name = SideName { column: digest(("index", self.key.meaning)), ..self.name };
        (name, digest(("index", self.key.file.file_id())).into())
    }

    fn file_of(&self, of: &Dealt) -> (SideName, SegmentId) {
        let name = SideName { column: digest(("ordered", self.key.meaning, of.meaning)), ..self.name };
        (name, digest(("ordered", self.key.file.file_id(), of.file.file_id())).into())
    }

    /// Returns whether there was room for all the files that it lacked.
    fn make(&self, node: &LayoutStore) -> Result<bool> {
        let files = &node.stored.files;
        let put = |name: SideName, file: &[u8]| {
            let has_room = node.stored.take_room(&node.store, file.len() as u64, SHARE_OF_BUDGET);
            has_room == Ok(true) && files.put(name, file).is_ok()
        };
        let (orders, (name, id)) = (&node.dealing.orders, self.index());
        if orders.index(self, files)?.is_none()
            && !put(name, &ValueIndex::build(id, &self.key.file, self.key.data_type == DataType::Utf8View)?)
        {
            return Ok(false);
        }
        let Some(index) = orders.index(self, files)? else { return Ok(false) };
        for column in self.columns.iter().filter(|it| open(files, self.file_of(it)).is_none()) {
            ballpark_memory::carry_on()?;
            let (name, id) = self.file_of(column);
            if !put(name, &index.reorder(id, &column.file, &column.data_type)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn open(files: &SideFiles, (name, id): (SideName, SegmentId)) -> Option<Arc<Segment>> {
    files.get(files.find(name.segment, name.column)?.name, id)
}

/// Gives the driver's dealt and widened segments their order by `key`, or else wishes for it, for a task of this run. The
/// `gathered` columns are those of the partners that the worker holds. It may wait for the disk.
pub fn order_by_value(
    node: &LayoutStore,
    (run, worker_plan): (Uuid, &WorkerPlan),
    (key, gathered): (usize, &[(usize, ColumnSource)]),
    mut segments: Vec<Arc<Segment>>,
) -> Result<Vec<Arc<Segment>>> {
    let (orders, files, driver) = (&node.dealing.orders, &node.stored.files, Driver::of(worker_plan));
    let queries = orders.queries.get_with((driver.table, key), Arc::default);
    let is_popular = {
        let mut queries = queries.lock();
        queries.len() >= LEAST_QUERIES || queries.insert(run) && queries.len() == LEAST_QUERIES
    };
    for segment in segments.iter_mut().filter(|it| it.info().stored_rows >= LEAST_ROWS) {
        let Some(order) = driver.order(segment, key) else { continue };
        let file = |it: &Dealt| Some((it.column, open(files, order.file_of(it))?));
        match order.columns.iter().map(file).collect::<Option<Vec<_>>>().zip(orders.index(&order, files)?) {
            Some((files, index)) => {
                *segment = segment.with_by_value((key, index), &files, gathered)?.into();
            }
            None if is_popular && order.columns.iter().all(|it| fits_in_memory(segment, it.column)) => {
                orders.wish(order);
                node.governor.note_wish();
            }
            None => {}
        }
    }
    Ok(segments)
}

/// Of these columns, the one with the most values, as the largest segment tells.
pub fn best_key(searched: &[usize], segments: &[Arc<Segment>]) -> Option<usize> {
    let largest = segments.iter().max_by_key(|it| it.info().stored_rows)?;
    let values = ValueIndex::LEAST_VALUES..=largest.info().stored_rows / LEAST_ROWS_FOR_A_VALUE;
    let all = searched.iter().map(|&it| (it, largest.stats(it)));
    let fit = all.filter(|(_, stats)| values.contains(&stats.distinct) && stats.longest_text <= LONGEST_TEXT);
    fit.max_by_key(|(_, stats)| stats.distinct).map(|(column, _)| column)
}

/// What a worker plan reads of the table that it samples.
struct Driver<'a> {
    worker_plan: &'a WorkerPlan,
    table: u64,
    types: &'a [DataType],
    /// What each joined column means, if it lies in side files. Any other is gathered from a partner that the worker holds.
    joined: Vec<Option<u128>>,
    /// The columns that those are gathered by.
    keys: Vec<usize>,
}

impl<'a> Driver<'a> {
    fn of(worker_plan: &'a WorkerPlan) -> Self {
        let input = worker_plan.rows.driver();
        let (table, types) = (worker_plan.inputs[input].edition.table, &worker_plan.inputs[input].types[..]);
        let mut driver = Self { worker_plan, table, types, joined: Vec::new(), keys: Vec::new() };
        if let Some(widening) = worker_plan.widening_of(input) {
            for (joined, data_type) in
                widening.columns.iter().zip(&types[types.len() - widening.columns.len()..])
            {
                let stored = Some(&widening.edges[joined.edge]).filter(|edge| edge.way == Way::Stored);
                let join = stored.map(|edge| Join::of(input, edge, worker_plan));
                driver.joined.push(join.map(|join| join.taken(joined.column, data_type).identity));
            }
            let roots = widening.replicated_part(&worker_plan.inputs).0.edges.into_iter();
            driver.keys.extend(roots.filter(|edge| edge.parent.is_none()).flat_map(|edge| edge.parent_keys));
        }
        driver
    }

    /// `None` for one of the table's own columns.
    fn joined(&self, column: usize) -> Option<Option<u128>> {
        Some(self.joined[column.checked_sub(self.types.len() - self.joined.len())?])
    }

    fn is_gathered(&self, column: usize) -> bool {
        self.joined(column) == Some(None)
    }

    /// `None` if some column that it reads has no dealt file, or one that must be patched.
    fn order(&self, segment: &Segment, key: usize) -> Option<Order> {
        let dealt = |column: usize| {
            let file = segment.side_file(column)?.clone();
            let meaning = self.joined(column).flatten().unwrap_or(file.file_id().as_u128());
            Some(Dealt { column, data_type: self.types[column].clone(), meaning, file })
        };
        let read = columns_read(self.worker_plan, segment).chain(self.keys.iter().copied()).chain([key]);
        let columns = read.filter(|&it| !self.is_gathered(it)).sorted().dedup().map(dealt);
        let (id, rows) = (segment.file_id(), segment.info().stored_rows);
        let name = SideName { segment: id, column: 0, mark: self.table, rows };
        Some(Order { key: dealt(key)?, columns: columns.collect::<Option<_>>()?, name })
    }
}

/// Runs for as long as the worker does.
pub(super) async fn keep_ordered(node: &Arc<LayoutStore>) {
    let is_due = || !node.dealing.orders.wishes.lock().is_empty();
    node.governor.attend(When::Behind, is_due, || order_next(node)).await;
}

async fn order_next(node: &Arc<LayoutStore>) -> Duration {
    let orders = &node.dealing.orders;
    let Some(order) = orders.next_wish().filter(|_| !ballpark_memory::is_nearly_full()) else {
        return Duration::ZERO;
    };
    let (worker, unfinished) = (node.clone(), scopeguard::guard(order.clone(), |order| orders.wish(order)));
    let outcome = node.governor.compute(Rank::Saving, move || order.make(&worker)).await;
    let segment = ScopeGuard::into_inner(unfinished).name.segment;
    match outcome {
        Ok(true) => {}
        Err(error) if error.code == Code::Corrupt => distrust(node, vec![segment]).await,
        outcome => {
            tracing::debug!(?outcome, "could not order a segment by value");
            return WAIT_FOR_ROOM;
        }
    }
    Duration::ZERO
}
