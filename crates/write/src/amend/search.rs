//! A standing search for some of a table's rows, which is kept true while the table changes.
//!
//! It looks at the table once. After that it looks only at new segments, and at those in which it has found rows and that
//! have been masked since: a mask cannot make a row match. The coordinator rules out what it can by statistics, and asks each
//! worker once for all the rest of its segments.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use ballpark_catalog::{Located, SegmentSpec, Snapshot, Stored, Table, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_exact::Condition;
use ballpark_plan::{CorrectionPlan, Rewrite};
use ballpark_replication::claims::Minds;
use ballpark_replication::copies::Fleet;
use ballpark_replication::ingest::{Delivery, Pace, from_ipc};
use ballpark_storage::{DeletedRows, SegmentId, SegmentInfo};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;

use super::find::{Detail, FindRows, Findings, Matches, Room, Values, Wanted};
use super::keys::{Keys, Whereabouts};

/// A search reads few of its segments' columns, and does little with them.
const BYTES_FOR_EACH_READ: u64 = 16;

/// The most that a search by a condition holds. Beyond it, workers build the new rows from the segments themselves.
const ROOM: Room = Room { rows: 8 << 20, bytes: 32 << 20, lists_most: false };

/// The wanted rows of a segment that has some.
pub struct Found {
    /// The segment as it was last examined.
    pub stored: Arc<Stored>,
    pub count: u64,
    /// A search by keys never has less than [`Detail::Values`].
    pub detail: Detail,
    pub rows: Vec<u32>,
    /// For each row of a search by keys, which of them it has.
    pub keys: Vec<u32>,
    pub values: RecordBatch,
    bytes: u64,
}

pub struct Search {
    wanted: Arc<Wanted>,
    whereabouts: Option<Whereabouts>,
    room: Option<Room>,
    /// The table as it was last examined, but for `unexamined`.
    examined: Option<Arc<Table>>,
    unexamined: Vec<SegmentId>,
    found: BTreeMap<SegmentId, Found>,
    /// The segments whose findings the last look changed. `None` before the first.
    changed: Option<HashSet<SegmentId>>,
}

impl Search {
    /// For the rows that have one of these values in `columns`. It tells their `wanted_columns`.
    pub fn by_keys(
        table: &Table,
        columns: Vec<usize>,
        keys: &RecordBatch,
        wanted_columns: Vec<usize>,
    ) -> Result<Self> {
        let keys = Some(Keys::new(columns, table.shard_key, keys)?);
        Self::new(Wanted { keys, values: Values::Columns(wanted_columns), ..every_row(table) }, None)
    }

    /// For how many of these rows are still there. This state of the table has them all.
    pub fn by_places(table: &Arc<Table>, places: DeletedRows) -> Result<Self> {
        let stored = places.iter().filter_map(|(id, rows)| Some((table.segments.get(id)?, rows.len())));
        let found = stored
            .map(|(stored, count)| (stored.info.id, Found { count, ..Found::all_of(stored) }))
            .collect();
        let search = Self::new(Wanted { places: Some(places), ..every_row(table) }, None)?.only_counting();
        Ok(Self { examined: Some(table.clone()), found, ..search })
    }

    /// For the rows of a DELETE or an UPDATE. It tells what they become.
    pub fn by_condition(CorrectionPlan { table, rewrite, filter, .. }: &CorrectionPlan) -> Result<Self> {
        let mut keys = filter.among.iter().map(|(column, values)| {
            Keys::new(vec![*column], table.shard_key, &RecordBatch::try_from_iter([("", values.clone())])?)
        });
        let ranges =
            filter.ranges.iter().map(|&(column, (low, high))| Condition::Between { column, low, high });
        let conditions = ranges.chain(filter.predicates.iter().cloned().map(Condition::Predicate)).collect();
        let values = match Some(rewrite).filter(|rewrite| !rewrite.deletes()) {
            Some(rewrite) => Values::Rewritten(Rewrite { condition: None, ..rewrite.clone() }),
            None => Values::Columns(Vec::new()),
        };
        let wanted = Wanted { keys: keys.next().transpose()?, conditions, values, ..every_row(table) };
        let search = Self::new(wanted, Some(ROOM))?;
        Ok(match &filter.candidates {
            Some(candidates) => {
                Self { examined: Some(table.clone()), unexamined: candidates.clone(), ..search }
            }
            None => search,
        })
    }

    /// For the rows that a rewrite applies to.
    pub fn by_rewrite(table: &Table, rewrite: &Rewrite) -> Result<Self> {
        let conditions = rewrite.condition.iter().cloned().map(Condition::Predicate).collect();
        Ok(Self::new(Wanted { conditions, ..every_row(table) }, None)?.only_counting())
    }

    /// It then tells only how many rows each segment has.
    pub fn only_counting(self) -> Self {
        Self { room: Some(Room { rows: 0, bytes: 0, ..ROOM }), ..self }
    }

    /// From the next look on, it lists the rows that are most of their segment too. Returns whether it has counted some so far.
    pub fn list_most(&mut self) -> bool {
        let Some(room) = self.room.as_mut().filter(|room| !room.lists_most) else { return false };
        room.lists_most = true;
        // They stay among what is found, so that the next look calls them changed whatever has become of them.
        let counted = self.found.iter().filter(|(_, it)| it.detail == Detail::Count && !it.is_all());
        let counted = counted.map(|(id, _)| *id).collect_vec();
        self.unexamined.extend(&counted);
        !counted.is_empty()
    }

    fn new(wanted: Wanted, room: Option<Room>) -> Result<Self> {
        let whereabouts =
            wanted.keys.iter().map(|keys| Ok::<_, Error>(Whereabouts::of(keys, &keys.values()?)));
        let (whereabouts, wanted) = (whereabouts.last().transpose()?, Arc::new(wanted));
        let (examined, unexamined, found, changed) = Default::default();
        Ok(Self { wanted, whereabouts, room, examined, unexamined, found, changed })
    }

    pub fn found(&self) -> &BTreeMap<SegmentId, Found> {
        &self.found
    }

    /// The new segments that it would have to examine.
    pub fn minds(&self) -> Minds {
        let ranges = self.wanted.conditions.iter().filter_map(|condition| match *condition {
            Condition::Between { column, low, high } => Some((column, (low, high))),
            _ => None,
        });
        Minds::Rows(ranges.chain(self.whereabouts.iter().flat_map(Whereabouts::bounds)).collect())
    }

    pub fn count(&self) -> u64 {
        self.found.values().map(|found| found.count).sum()
    }

    /// The rows whose numbers are known.
    pub fn rows(&self) -> DeletedRows {
        let mut rows = DeletedRows::default();
        self.found.iter().for_each(|(id, found)| rows.add(*id, found.rows.iter().copied()));
        rows
    }

    /// Whether the last look found anything else in this segment than the look before.
    pub fn has_changed(&self, segment: &SegmentId) -> bool {
        self.changed.as_ref().is_none_or(|changed| changed.contains(segment))
    }

    /// Whether what has been found is certainly true of this later state of the table too. It asks no worker.
    pub fn is_current(&self, table: &Table) -> bool {
        self.found.keys().all(|&id| table.segments.get(id).is_some()) && self.due(table).is_empty()
    }

    /// Whether this later state of the table certainly has one of the rows that were found. It asks no worker.
    pub fn has_some_left(&self, table: &Table) -> bool {
        self.found.iter().any(|(&id, found)| {
            let others = found.stored.live_rows() - found.count;
            table.segments.get(id).is_some_and(|now| now.live_rows() > others)
        })
    }

    /// Examines what is new in this state of the table. Returns whether that has changed what is found, as the first look does.
    /// Dropping it loses only that look.
    pub async fn look<F: Fleet>(
        &mut self,
        table: &Arc<Table>,
        snapshot: &Snapshot,
        delivery: &Delivery<'_, F>,
    ) -> Result<bool> {
        let due = self.due(table);
        let (whole, unsure): (Vec<_>, Vec<_>) = due.iter().copied().partition(|it| self.is_all_of(&it.info));
        let mut news = self.ask(unsure, snapshot, delivery).await?;
        news.extend(whole.into_iter().map(|stored| (stored.info.id, Found::all_of(stored))));

        let mut changed: HashSet<_> =
            self.found.keys().copied().filter(|&id| table.segments.get(id).is_none()).collect();
        self.found.retain(|id, _| !changed.contains(id));
        for stored in due {
            let id = stored.info.id;
            match (self.found.get_mut(&id), news.remove(&id)) {
                // Its values are kept too, since they may have been drawn at random and built already.
                (Some(old), Some(new)) if old.detail != Detail::Count && old.rows == new.rows => {
                    old.stored = new.stored
                }
                (None, None) => {}
                (_, new) => {
                    changed.insert(id);
                    self.found.remove(&id);
                    self.found.extend(new.map(|new| (id, new)));
                }
            }
        }
        let has_changed = self.changed.is_none() || !changed.is_empty();
        (self.examined, self.unexamined, self.changed) = (Some(table.clone()), Vec::new(), Some(changed));
        Ok(has_changed)
    }

    /// The segments that must be examined before what is found is true of this state of the table.
    fn due<'t>(&self, table: &'t Table) -> Vec<&'t Arc<Stored>> {
        let before = self.examined.as_ref().map(|examined| &examined.segments);
        // Snapshots share the lists that have not changed, so this costs little more for a larger table.
        let same: HashSet<_> = before.iter().flat_map(|it| it.lists()).map(|it| Arc::as_ptr(it.1)).collect();
        let lists = table.segments.lists().filter(|(_, list)| !same.contains(&Arc::as_ptr(list)));
        let is_news = |stored: &&Arc<Stored>| match self.found.get(&stored.info.id) {
            Some(found) => found.stored.version() != stored.version(),
            None => before.is_none_or(|before| before.get(stored.info.id).is_none()),
        };
        let news = lists.flat_map(|(_, list)| list.segments()).filter(is_news);
        let unexamined = self.unexamined.iter().filter_map(|&id| table.segments.get(id));
        let due = news.chain(unexamined).filter(|stored| self.may_be_in(&stored.info));
        due.unique_by(|stored| stored.info.id).collect()
    }

    fn may_be_in(&self, segment: &SegmentInfo) -> bool {
        self.wanted.places.as_ref().is_none_or(|places| !places.of(segment.id).is_empty())
            && !self.wanted.conditions.iter().any(|condition| condition.rules_out(segment))
            && self.whereabouts.as_ref().is_none_or(|keys| keys.within(segment).next().is_some())
    }

    /// Whether the statistics show that every row is wanted, and no more need be known. That makes dropping old months free.
    fn is_all_of(&self, segment: &SegmentInfo) -> bool {
        let Wanted { keys, places, conditions, values, .. } = &*self.wanted;
        let holds = |condition: &Condition| matches!(*condition, Condition::Between { column, low, high } if segment.lies_between(column, low, high));
        let wants_no_values =
            matches!(values, Values::Columns(_)) || self.room.is_some_and(|it| it.rows == 0);
        self.room.is_some()
            && wants_no_values
            && keys.is_none()
            && places.is_none()
            && conditions.iter().all(holds)
    }

    /// Asks one holder of each segment, and the next if that fails.
    async fn ask<F: Fleet>(
        &self,
        segments: Vec<&Arc<Stored>>,
        snapshot: &Snapshot,
        delivery: &Delivery<'_, F>,
    ) -> Result<HashMap<SegmentId, Found>> {
        let (state, pace) = (parking_lot::Mutex::new((segments, HashMap::new())), Pace::of_computing());
        let attempt = || async {
            // Since the last attempt, holders may have moved to other addresses, and copies to other holders.
            let known = delivery.fleet().catalog().known();
            let snapshot = if known.version > snapshot.version { &*known } else { snapshot };
            let mut failures = HashMap::<&str, Error>::new();
            loop {
                let (waiting, room) = {
                    let (waiting, found) = &*state.lock();
                    (waiting.clone(), self.room_left(found, waiting))
                };
                let can = |worker: &Worker| {
                    !failures.contains_key(&*worker.name) && !delivery.fleet().is_silent(worker)
                };
                let Some(shares) = share_out(&waiting, snapshot, can) else {
                    let unreachable =
                        Error::transient(Code::Unreachable, "no copy of some of the rows can be reached");
                    return Err(failures.into_values().next().unwrap_or(unreachable));
                };
                if shares.is_empty() {
                    return Ok(());
                }
                let room = room.map(|all| all.shared_by(shares.len()));
                let calls = shares.iter().map(|(worker, share)| {
                    self.ask_first(delivery.fleet(), (worker, share), room, (snapshot, &can), &pace)
                });
                let replies = join_all(calls.collect_vec()).await;
                let (waiting, found) = &mut *state.lock();
                waiting.clear();
                let mut fatal = None;
                for ((worker, share), reply) in shares.into_iter().zip(replies) {
                    match reply {
                        Ok(more) => found.extend(more),
                        Err(error) if error.is_transient() => {
                            waiting.extend(share);
                            failures.insert(&worker.name, error);
                        }
                        Err(error) => fatal = Some(error),
                    }
                }
                fatal.map_or(Ok(()), Err)?;
            }
        };
        delivery.patiently(attempt).await?;
        Ok(state.into_inner().1)
    }

    /// If the worker is late, the other holders that `can` be asked search its share too, and the first answer counts.
    async fn ask_first(
        &self,
        fleet: &impl Fleet,
        (worker, share): (&Worker, &[&Arc<Stored>]),
        room: Option<Room>,
        (snapshot, can): (&Snapshot, &(impl Fn(&Worker) -> bool + Sync)),
        pace: &Pace,
    ) -> Result<Vec<(SegmentId, Found)>> {
        let (began, bytes) =
            (fleet.now(), share.iter().map(|it| it.info.bytes).sum::<u64>() / BYTES_FOR_EACH_READ);
        let again = async {
            pace.until_late(fleet, began, bytes).await;
            let shares = share_out(share, snapshot, |other| other.name != worker.name && can(other))?;
            tracing::info!(late = worker.name, "a search is late, and is repeated");
            let room = room.map(|all| all.shared_by(shares.len()));
            let calls =
                shares.iter().map(|(other, share)| self.ask_one(fleet, (other, share), room, snapshot));
            try_join_all(calls.collect_vec()).await.ok()
        };
        let found = tokio::select! {
            biased;
            found = self.ask_one(fleet, (worker, share), room, snapshot) => found?,
            Some(found) = again => found.into_iter().flatten().collect(),
        };
        pace.note(bytes, fleet.now() - began);
        Ok(found)
    }

    async fn ask_one(
        &self,
        fleet: &impl Fleet,
        (worker, share): (&Worker, &[&Arc<Stored>]),
        room: Option<Room>,
        snapshot: &Snapshot,
    ) -> Result<Vec<(SegmentId, Found)>> {
        let holders = |it| Located::file_of(as_listed(it, snapshot), snapshot).holders;
        let segments = share.iter().map(|&it| (SegmentSpec::of(it), holders(it))).collect();
        let mask_files = Located::masks_of(share.iter().map(|it| it.as_ref()), snapshot);
        let own_places = |all: &DeletedRows| Wanted {
            places: Some(all.only(share.iter().map(|it| it.info.id))),
            ..Wanted::clone(&self.wanted)
        };
        let wanted =
            self.wanted.places.as_ref().map_or_else(|| self.wanted.clone(), |all| own_places(all).into());
        let request = FindRows { wanted, segments, mask_files, room };
        Found::each_in(fleet.call(worker, &request).await?, share)
    }

    /// Beside what is held already. What was found in the `waiting` segments is about to be replaced.
    fn room_left(&self, more: &HashMap<SegmentId, Found>, waiting: &[&Arc<Stored>]) -> Option<Room> {
        let waiting: HashSet<_> = waiting.iter().map(|stored| stored.info.id).collect();
        let held = self.found.iter().chain(more).filter(|(id, _)| !waiting.contains(id));
        Some(held.fold(self.room?, |left, (_, found)| Room {
            rows: left.rows.saturating_sub(found.rows.len() as u64),
            bytes: left.bytes.saturating_sub(found.bytes),
            ..left
        }))
    }
}

impl Room {
    fn shared_by(self, workers: usize) -> Self {
        Self { rows: self.rows / workers as u64, bytes: self.bytes / workers as u64, ..self }
    }
}

fn every_row(table: &Table) -> Wanted {
    let (schema, values) = (table.schema.clone(), Values::Columns(Vec::new()));
    Wanted { schema, keys: None, places: None, conditions: Vec::new(), values }
}

/// For its holders only, since the snapshot may have another version of it.
fn as_listed<'a>(stored: &'a Arc<Stored>, snapshot: &'a Snapshot) -> &'a Arc<Stored> {
    snapshot.segment(stored.info.id).unwrap_or(stored)
}

type Share<'s, 't> = (&'s Worker, Vec<&'t Arc<Stored>>);

/// Gives each segment to the holder that has the fewest so far. `None` if some segment has none that `can` be asked.
fn share_out<'s, 't>(
    segments: &[&'t Arc<Stored>],
    snapshot: &'s Snapshot,
    can: impl Fn(&Worker) -> bool,
) -> Option<Vec<Share<'s, 't>>> {
    let mut shares = BTreeMap::<&str, Share>::new();
    for &stored in segments {
        let holders = as_listed(stored, snapshot)
            .holders
            .iter()
            .filter_map(|name| snapshot.workers.get(name))
            .filter(|it| can(it));
        let holder = holders.min_by_key(|it| shares.get(&*it.name).map_or(0, |(_, share)| share.len()))?;
        shares.entry(&holder.name).or_insert((holder, Vec::new())).1.push(stored);
    }
    Some(shares.into_values().collect())
}

impl Found {
    /// Whether every live row of the segment is wanted.
    pub fn is_all(&self) -> bool {
        self.count == self.stored.live_rows()
    }

    fn all_of(stored: &Arc<Stored>) -> Self {
        let (rows, keys, bytes) = Default::default();
        let (count, detail) = (stored.live_rows(), Detail::Count);
        Self { stored: stored.clone(), count, detail, rows, keys, values: no_values(), bytes }
    }

    fn each_in(findings: Findings, asked: &[&Arc<Stored>]) -> Result<Vec<(SegmentId, Self)>> {
        let all_values = if findings.values.is_empty() { None } else { from_ipc(&findings.values)?.pop() };
        let asked: HashMap<_, _> = asked.iter().map(|&stored| (stored.info.id, stored)).collect();
        let mut taken = 0;
        let each =
            findings.segments.into_iter().map(|Matches { segment, count, detail, rows, keys, bytes }| {
                let stored =
                    asked.get(&segment).ok_or_else(|| Error::bug("rows were found in another segment"))?;
                let values = all_values.as_ref().filter(|_| detail == Detail::Values);
                let values = values.map_or_else(no_values, |all| all.slice(taken, rows.len()));
                taken += values.num_rows();
                Ok((segment, Self { stored: Arc::clone(stored), count, detail, rows, keys, values, bytes }))
            });
        each.collect()
    }
}

fn no_values() -> RecordBatch {
    RecordBatch::new_empty(Arc::new(Schema::empty()))
}
