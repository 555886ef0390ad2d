//! How a coordinator tells a worker which keys of a table have changed.
//!
//! The catalog's history has every recent snapshot, so it shows which segments each change added, masked or dropped. A
//! compaction leaves the table's mark as it is, and is passed over. The holders list the keys of those rows, once for
//! all the workers that ask. What the history no longer has is a change of every key.

use std::num::Wrapping;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::DataType;
use arrow::row::{RowConverter, SortField};
use ballpark_catalog::{LocatedSegment, Snapshot, Stored, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_execute::stored::{Change, KeyRange, Mark, mark_of};
use ballpark_node::with;
use ballpark_replication::copies::first_reply;
use ballpark_scheduler::pool::Priority;
use ballpark_sql::{Edition, widen};
use ballpark_storage::{ColumnMap, Position, Rows, stored_integers};
use ballpark_transport::{Request, Router};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_128;

use crate::cache::weighed;
use crate::{LayoutStore, Layouts};

/// A change of more rows than this is known only by the range of their keys. A worker takes 20 bytes to list one.
const MOST_LISTED: u64 = 2 << 20;
/// So is a change of more than this, if its keys fill one in so many of the places that they span.
const FEW_ROWS: u64 = 64 << 10;
const DENSE: u64 = 4;
/// The columns of a change are compared, to find those that it has spared, if it has no more rows than this.
const MOST_COMPARED: u64 = 256 << 10;
const ASKED_AT_ONCE: usize = 16;
const HEDGE_AFTER: Duration = Duration::from_millis(150);
/// Every worker asks within seconds of a change.
const REMEMBER_FOR: Duration = Duration::from_secs(60);

/// Say how this table's keys have changed since it had this mark.
#[derive(Serialize, Deserialize)]
pub(super) struct ListChanges {
    pub table: String,
    pub since: Mark,
    /// A version of the catalog by which the table had that mark, and which the answer must reach.
    pub at_least: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Changes {
    pub changes: Vec<Change>,
    /// The version of the catalog that they reach.
    pub through: u64,
}

impl Request for ListChanges {
    const METHOD: &'static str = "list_changes";
    const IS_FOR_COORDINATORS: bool = true;
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Changes;
}

/// Say which keys are in one of these two versions of a segment, and not in the other.
#[derive(Serialize, Deserialize)]
struct ListKeys {
    one: LocatedSegment,
    /// With none, the segment came or went whole.
    other: Option<LocatedSegment>,
    shard_key: usize,
    /// Of the table's columns.
    types: Vec<DataType>,
    wants_sums: bool,
}

#[derive(Serialize, Deserialize)]
struct ListedKeys {
    positions: Vec<Position>,
    range: KeyRange,
    /// For each column, a hash of each row's shard key and value: the sum over the one version, less that over the other.
    sums: Vec<Wrapping<u128>>,
}

impl Request for ListKeys {
    const METHOD: &'static str = "list_keys";
    type Reply = ListedKeys;
}

/// The changes that a coordinator has lately worked out, by their two marks.
pub struct KnownChanges(Cache<(Mark, Mark), Arc<OnceCell<Change>>>);

impl Default for KnownChanges {
    fn default() -> Self {
        let bytes = |known: &Arc<OnceCell<Change>>| known.get().map_or(0, |it| size_of_val(&*it.positions));
        Self(weighed(bytes).time_to_live(REMEMBER_FOR).build())
    }
}

/// A table on either side of one entry of the catalog.
struct Step {
    before: Arc<Table>,
    after: Arc<Table>,
    version: u64,
}

/// A segment that differs across a step, with its other version if it is on both sides.
type Touched<'a> = (&'a Arc<Stored>, Option<&'a Arc<Stored>>);

pub(super) fn coordinator_routes(router: Router, layouts: &Arc<Layouts>) -> Router {
    router.call(with(layouts, list_changes))
}

pub(super) fn worker_routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    router.call(with(node, |node, request| async move {
        node.disk.unless_reads_stick(list_keys(node.clone(), request)).await
    }))
}

async fn list_changes(layouts: Arc<Layouts>, request: ListChanges) -> Result<Changes> {
    let (ListChanges { table, since, at_least }, catalog) = (request, &layouts.catalog);
    let latest = if catalog.known().version < at_least { catalog.latest().await? } else { catalog.known() };
    if latest.version < at_least {
        return Err(Error::transient(Code::Behind, "this coordinator has yet to learn of that version"));
    }
    let newest = latest.stored_table(&table).map_or_else(|| latest.table(&table), Ok)?;
    let (mut after, mut version, mut steps) = (newest.clone(), latest.version, Vec::new());
    let head = mark(&after);
    while mark(&after) != since {
        let earlier = catalog.at(version.saturating_sub(1)).await.ok().filter(|it| it.version < version);
        let Some(before) =
            earlier.and_then(|it| it.stored_table(&table).filter(|it| it.id == after.id).cloned())
        else {
            let all = Change { unlisted: KeyRange::ALL, ..Change::between(since, head, latest.version) };
            return Ok(Changes { changes: vec![all], through: latest.version });
        };
        if mark(&before) != mark(&after) {
            steps.push(Step { before: before.clone(), after, version });
        }
        (after, version) = (before, version - 1);
    }
    let change = async |step: Step| {
        let (all, marks) = (&layouts.known_changes.0, (mark(&step.before), mark(&step.after)));
        let known = all.get_with(marks, Arc::default);
        let is_new = !known.initialized();
        let change = known.get_or_try_init(|| step.change(&layouts, &latest)).await.cloned();
        if is_new {
            all.insert(marks, known); // to be weighed again
        }
        change
    };
    let changes = stream::iter(steps.into_iter().rev()).map(change).buffered(4).try_collect().await?;
    Ok(Changes { changes, through: latest.version })
}

fn mark(table: &Table) -> Mark {
    mark_of(&Edition::of(table))
}

impl Step {
    async fn change(&self, layouts: &Layouts, latest: &Snapshot) -> Result<Change> {
        let mut change = Change::between(mark(&self.before), mark(&self.after), self.version);
        let (before, after) = (&self.before.schema, &self.after.schema);
        // Side files know columns by their places, so only adding one leaves the others as they were.
        let stays = |map: ColumnMap| map.kept().eq((0..before.fields().len()).zip(0..));
        let keeps_columns = ColumnMap::between(before, after).is_some_and(stays)
            && self.before.shard_key == self.after.shard_key;
        let Some(key) = self.after.shard_key.filter(|_| keeps_columns) else {
            return Ok(Change { unlisted: KeyRange::ALL, ..change });
        };
        let touched = self.touched();
        let rows = |(one, other): &Touched| one.live_rows().abs_diff(other.map_or(0, |it| it.live_rows()));
        let ranges = touched.iter().map(|(one, _)| KeyRange::of(one.info.columns.of(key).range));
        let (rows, range) =
            (touched.iter().map(rows).sum::<u64>(), ranges.fold(KeyRange::NONE, KeyRange::and));
        if rows > MOST_LISTED || rows > FEW_ROWS && range.1.abs_diff(range.0) < DENSE * rows {
            return Ok(Change { unlisted: range, ..change });
        }

        let locate =
            |stored: &Arc<Stored>| LocatedSegment::of(&layouts.whereabouts.of(stored, latest), latest);
        // An UPDATE deletes whole rows and adds them again, though most of their columns stay as they were.
        let wants_sums = rows <= MOST_COMPARED && before == after;
        let types = after.fields().iter().map(|field| field.data_type().clone()).collect_vec();
        let request = |(one, other): Touched| {
            let has_gone = self.after.segments.get(one.info.id).is_none();
            let (one, other) = (locate(one), other.map(locate));
            (ListKeys { one, other, shard_key: key, types: types.clone(), wants_sums }, has_gone)
        };
        let list = async |(request, has_gone): (ListKeys, bool)| {
            let mut holders = request.one.holders.iter().map(String::as_str).collect_vec();
            holders.sort_by_key(|holder| layouts.peers.is_silent(holder));
            (first_reply(&layouts.peers, &mut holders, &request, HEDGE_AFTER).await, has_gone)
        };
        let requests = touched.into_iter().map(request).collect_vec();
        let mut lists = stream::iter(requests).map(list).buffer_unordered(ASKED_AT_ONCE);
        let mut gained = vec![Wrapping(0); if wants_sums { types.len() } else { 0 }];
        while let Some((listed, has_gone)) = lists.next().await {
            // A segment may have left its table because every copy of it was lost.
            if has_gone && listed.is_err() {
                let change = Change::between(mark(&self.before), mark(&self.after), self.version);
                return Ok(Change { unlisted: range, ..change });
            }
            let ListedKeys { positions, range, sums } = listed?;
            change.positions.extend(positions);
            change.listed = change.listed.and(range);
            gained.iter_mut().zip_eq(sums).for_each(|(all, sum)| *all += if has_gone { -sum } else { sum });
        }
        change.spared = gained.iter().positions(|sum| sum.0 == 0).collect();
        change.positions.sort_unstable();
        change.positions.dedup();
        Ok(change)
    }

    fn touched(&self) -> Vec<Touched<'_>> {
        let (before, after) = (&self.before.segments, &self.after.segments);
        let is_shared = |list| before.lists().any(|(_, earlier)| Arc::ptr_eq(earlier, list));
        let new = after.lists().filter(|(_, list)| !is_shared(list)).flat_map(|(_, list)| list.segments());
        let changed = new.map(|stored| (stored, before.get(stored.info.id)));
        let changed =
            changed.filter(|(one, other)| other.is_none_or(|it| it.mask.deleted() != one.mask.deleted()));
        let gone = before.iter().filter(|stored| after.get(stored.info.id).is_none());
        changed.chain(gone.map(|stored| (stored, None))).collect()
    }
}

async fn list_keys(node: Arc<LayoutStore>, request: ListKeys) -> Result<ListedKeys> {
    let (id, one) = (request.one.id(), node.segment(&request.one).await?);
    let other = if let Some(other) = &request.other { Some(node.segment(other).await?) } else { None };
    let list = move || {
        let [mut only_here, mut only_there] = [Rows::new(), Rows::new()];
        if let Some(other) = &other {
            let [ours, theirs] = [&one, other].map(|segment| segment.mask().cloned().unwrap_or_default());
            let each = |row| (row..row + 1, 0);
            only_here.push_labelled(&one.unmasked(), &theirs.without(&ours).map(each).collect_vec());
            only_there.push_labelled(&one.unmasked(), &ours.without(&theirs).map(each).collect_vec());
        } else {
            only_here.push(&one, 0..one.info().stored_rows as u32);
        }
        let (mut listed, there) = (request.list(&only_here)?, request.list(&only_there)?);
        listed.positions.extend(there.positions);
        listed.sums.iter_mut().zip(there.sums).for_each(|(sum, less)| *sum -= less);
        Ok(ListedKeys { range: listed.range.and(there.range), ..listed })
    };
    let listed = node.probes.run(Priority::FIRST, list).await;
    if listed.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
        node.distrust(&[id]).await;
    }
    listed
}

impl ListKeys {
    fn list(&self, rows: &Rows) -> Result<ListedKeys> {
        let read = |column: usize| widen(&rows.read(column, &self.types[column])?, &self.types[column]);
        let keys = read(self.shard_key)?;
        let range = stored_integers(&keys).map_or(KeyRange::ALL, |values| {
            let valid = values.into_iter().enumerate().filter(|&(row, _)| keys.is_valid(row));
            valid.fold(KeyRange::NONE, |range, (_, key)| range.and(KeyRange(key, key)))
        });
        let sum = |column: usize| {
            let pair = [keys.clone(), read(column)?];
            let fields = pair.iter().map(|values| SortField::new(values.data_type().clone()));
            let encoded = RowConverter::new(fields.collect())?.convert_columns(&pair)?;
            Ok(encoded.iter().map(|row| Wrapping(xxh3_128(row.data()))).sum())
        };
        let sums = (0..self.types.len()).filter(|_| self.wants_sums).map(sum).collect::<Result<_>>()?;
        Ok(ListedKeys { positions: rows.positions()?, range, sums })
    }
}
