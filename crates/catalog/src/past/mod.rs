//! The earlier versions of tables, which can be read and brought back long after the log has forgotten their entries.
//!
//! A table gets a new version when its rows or its columns change, and not when it is compacted. Each earlier version is
//! kept as a `delta` from the one after it, so it costs what has changed, and the present table is stored as it always
//! was. All this is a function of the log, and so the same at every coordinator. A version stays until an entry forgets it.
//!
//! - `stamp`: who wrote an entry, and when.
//! - `delta`: the way from a table back to an earlier version.
//! - `lookup`: which table a name meant at some moment, and who may see it.
//! - `readers`: who could read a table when each version ended, and `renamings`: the names that outlast its versions.
//! - `revert`: the change that brings a version back.
//! - `state`: what that does with each part of a table's state, and `ids`: with the ids of its loads.
//! - `thinning`: which versions to forget.

mod delta;
mod ids;
mod lookup;
mod readers;
mod renamings;
mod revert;
mod stamp;
mod state;
mod thinning;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use ballpark_storage::SegmentId;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use self::delta::Delta;
pub(crate) use self::ids::Descent;
pub use self::lookup::{Moment, TableVersion, is_earlier_version, without_version};
use self::readers::FormerReaders;
pub use self::renamings::Renamings;
pub use self::revert::{Revert, RevertedTable};
pub use self::stamp::{Reading, Stamp, agree_on_time, agreed_time, on_behalf_of};
pub use self::state::Belongings;
pub use self::thinning::{Allowance, Forgetting};
use crate::{
    Change, QUERY_HISTORY, Reckoning, Snapshot, Stored, Table, is_staging, is_temporary, tombstones_owner,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    /// By table id.
    timelines: OrdMap<u64, Timeline>,
    /// That of the last entry that had one. Until there is one, nothing is kept.
    last_stamp: Option<Stamp>,
    /// A checkpoint stores these at its end, since earlier ones lack them.
    #[serde(skip)]
    pub renamings: Renamings,
}

/// All that is kept of one table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timeline {
    /// The table as the last entry left it, unless it has been dropped. A transaction's own rows are never in it.
    #[serde(skip)]
    present: Option<Arc<Table>>,
    /// What it was last called.
    name: Arc<str>,
    /// What created it, or first saw it.
    began: Arc<Event>,
    /// What dropped it and what brought it back, each time. Another table may have had its name meanwhile.
    absences: Vector<[Arc<Event>; 2]>,
    /// Those that it had before it was restored.
    former_ids: Vector<u64>,
    /// What made its present version, or dropped it.
    last: Arc<Event>,
    /// The oldest first.
    earlier: Vector<Arc<Earlier>>,
    /// What it had when it was dropped.
    dropped: Option<Arc<Belongings>>,
    /// A checkpoint stores these at its end, since format 18 lacks them.
    #[serde(skip)]
    notes: Notes,
    /// And these.
    #[serde(skip)]
    former_readers: FormerReaders,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notes {
    /// Where its retention's count stood when each version was made, unless it stood there at the one before.
    reckonings: OrdMap<u64, Option<Reckoning>>,
    /// Whether another table had had its name when it took that. The other's versions may be forgotten before its own.
    has_used_name: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Earlier {
    made: Arc<Event>,
    ended: Arc<Event>,
    /// From the next version that is kept.
    delta: Delta,
}

/// A segment or a mask file that no table lists, and that must not be lost.
#[derive(Clone, Copy)]
pub struct KeptFile<'a> {
    /// With the holders that it had at some time while it was listed.
    pub stored: &'a Arc<Stored>,
    pub table: &'a str,
    /// It was listed up to this version at least.
    pub last_listed: u64,
}

/// A change to one table.
#[derive(Debug, Serialize, Deserialize)]
pub struct Event {
    pub version: u64,
    pub stamp: Stamp,
    pub action: Action,
    /// The table's rows afterwards.
    pub rows: u64,
    /// Those that it deleted, or replaced with others.
    pub removed_rows: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    /// The table was there before versions were kept.
    Upgrade,
    Create,
    Insert,
    Delete,
    Update,
    Alter,
    Restore,
    Drop,
}

impl Action {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

fn has_versions(name: &str) -> bool {
    !is_staging(name) && !is_temporary(name) && name != QUERY_HISTORY
}

/// How many of a table's rows an entry has deleted or updated, if plain statements have done all of that.
fn matched_rows(entry: &Change, table_id: u64) -> Option<u64> {
    let counts = entry.parts().iter().filter_map(|part| match part {
        Change::Write(write) if write.table_id == table_id => {
            let is_statement = write.rewrite.as_ref().is_some_and(|it| !it.is_empty());
            Some((is_statement && write.publication.is_none()).then_some(write.receipt_rows))
        }
        _ => None,
    });
    counts.reduce(|all, count| Some(all? + count?))?
}

impl Past {
    pub fn of(&self, table_id: u64) -> Option<&Timeline> {
        self.timelines.get(&table_id)
    }

    pub fn timelines(&self) -> impl Iterator<Item = &Timeline> {
        self.timelines.values()
    }

    /// Dropped or not.
    pub(crate) fn tables(&self) -> usize {
        self.timelines.len()
    }

    /// The files that only earlier versions have.
    pub fn files(&self) -> HashMap<SegmentId, KeptFile<'_>> {
        let mut files = HashMap::new();
        for timeline in self.timelines() {
            let is_listed =
                |id| timeline.present.as_ref().is_some_and(|table| table.segments.file(id).is_some());
            for earlier in &timeline.earlier {
                let (table, last_listed) = (&*timeline.name, earlier.ended.version - 1);
                let unlisted = earlier.delta.files().filter(|file| !is_listed(file.info.id));
                files
                    .extend(unlisted.map(|stored| (stored.info.id, KeptFile { stored, table, last_listed })));
            }
        }
        files
    }

    /// The table that was last dropped under this name, with its id.
    fn last_dropped(&self, name: &str) -> Option<(u64, &Timeline)> {
        let dropped = self.timelines.iter().filter(|(_, it)| it.is_dropped() && *it.name == *name);
        dropped.max_by_key(|(_, it)| it.last.version).map(|(id, it)| (*id, it))
    }

    /// By table id.
    pub(crate) fn notes(&self) -> Vec<(u64, &Notes)> {
        self.timelines.iter().map(|(id, it)| (*id, &it.notes)).collect()
    }

    pub(crate) fn restore_notes(&mut self, notes: Vec<(u64, Notes)>) {
        for (id, notes) in notes {
            if let Some(timeline) = self.timelines.get_mut(&id) {
                timeline.notes = notes;
            }
        }
    }

    /// What it adds to a checkpoint, counted in segments.
    pub fn weight(&self) -> usize {
        let earlier = self.timelines().flat_map(|timeline| &timeline.earlier);
        earlier.map(|it| it.delta.cost().weight).sum::<f64>() as usize
    }

    pub(crate) fn forget(&mut self, forgetting: &Forgetting) {
        for (id, versions) in &forgetting.0 {
            let Some(timeline) = self.timelines.get_mut(id) else { continue };
            let versions: HashSet<_> = versions.iter().collect();
            let mut kept = Vector::<Arc<Earlier>>::new();
            for earlier in &timeline.earlier {
                if !versions.contains(&earlier.made.version) {
                    kept.push_back(earlier.clone());
                } else if let Some(older) = kept.back_mut() {
                    Arc::make_mut(older).delta.begin_after(&earlier.delta);
                }
            }
            timeline.earlier = kept;
            let oldest = timeline.oldest().version;
            let reckonings = &mut timeline.notes.reckonings;
            let needed = reckonings.get_prev(&oldest).map_or(0, |(version, _)| *version);
            while reckonings.get_min().is_some_and(|(version, _)| *version < needed) {
                *reckonings = reckonings.without_min().1;
            }
            timeline.former_readers = timeline.former_readers.split(&oldest).1;
            if timeline.is_dropped() && timeline.earlier.is_empty() {
                self.timelines.remove(id);
            }
        }
    }
}

impl Timeline {
    /// From the newest to the oldest, the changes that made the versions which are kept, and any that dropped the table.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        let earlier = self.earlier.iter().rev().flat_map(|it| {
            let was_undropped = it.ended.action == Action::Drop && it.ended.version != self.last.version;
            was_undropped.then_some(&*it.ended).into_iter().chain([&*it.made])
        });
        std::iter::once(&*self.last).chain(earlier)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn former_ids(&self) -> &Vector<u64> {
        &self.former_ids
    }

    pub fn is_dropped(&self) -> bool {
        self.present.is_none()
    }

    /// What made the oldest version that is kept.
    pub fn oldest(&self) -> &Event {
        self.earlier.front().map_or(&self.last, |earlier| &earlier.made)
    }

    /// The same, of the oldest after which none has been forgotten.
    pub fn oldest_of_all(&self) -> &Event {
        let mut oldest = &*self.last;
        for earlier in self.earlier.iter().rev() {
            if earlier.ended.version != oldest.version && earlier.ended.action != Action::Drop {
                break;
            }
            oldest = &earlier.made;
        }
        oldest
    }

    /// Whether this entry made the version with which it was dropped, or the one before the present.
    fn is_last(&self, version: u64) -> bool {
        self.earlier.back().is_some_and(|it| it.made.version == version)
    }

    /// Where its retention's count stood when this entry had made a version.
    fn reckoning_at(&self, version: u64) -> Option<&Reckoning> {
        self.notes.reckonings.get_prev(&version)?.1.as_ref()
    }

    fn note_reckoning(&mut self, version: u64, reckoning: Option<&Reckoning>) {
        if self.last.version == version && self.reckoning_at(version) != reckoning {
            self.notes.reckonings.insert(version, reckoning.cloned());
        }
    }

    /// Takes in what an entry has made of the table, which is `None` if it has dropped it.
    /// `matched` is how many rows its statements have changed, if that is known.
    fn follow(
        &mut self,
        table: Option<&Arc<Table>>,
        (has_other_keys, matched): (bool, Option<u64>),
        version: u64,
        stamp: &Stamp,
    ) {
        let before = std::mem::replace(&mut self.present, table.cloned());
        let (delta, removed_rows) = Delta::between(before.as_deref(), table.map(Arc::as_ref));
        let rows = table.map_or(0, |table| table.rows());
        // The rows that stay leave their segment too, if it is written again without the others.
        let fewer = before.as_ref().map_or(0, |old| old.rows().saturating_sub(rows));
        let removed_rows = matched.map_or(removed_rows, |it| removed_rows.min(it).max(fewer));
        let action = match (&before, table) {
            (_, None) => Some(Action::Drop),
            (None, _) => Some(Action::Restore),
            (Some(old), Some(new)) if old.id != new.id => Some(Action::Restore),
            (Some(old), Some(new)) if old.definition() != new.definition() => Some(Action::Alter),
            (Some(old), Some(new)) if old.last_loads[0] == new.last_loads[0] => {
                has_other_keys.then_some(Action::Update)
            }
            (Some(old), _) if removed_rows == 0 && rows > old.rows() => Some(Action::Insert),
            (Some(old), _) if removed_rows > 0 && rows + removed_rows == old.rows() => Some(Action::Delete),
            _ => Some(Action::Update),
        };
        let event = action.map(|action| Event { version, stamp: stamp.clone(), action, rows, removed_rows });
        let ended = event.map(|event| std::mem::replace(&mut self.last, event.into()));
        if let Some(dropped) = ended.clone().filter(|_| before.is_none()) {
            self.absences.push_back([dropped, self.last.clone()]);
        }
        match ended.filter(|_| before.is_some()) {
            Some(made) => self.earlier.push_back(Earlier { made, ended: self.last.clone(), delta }.into()),
            None if let Some(newest) = self.earlier.back_mut() => {
                Arc::make_mut(newest).delta.begin_after(&delta)
            }
            None => {}
        }
        if let Some(table) = table.filter(|table| *self.name != table.name) {
            self.name = table.name.as_str().into();
        }
    }
}

impl Snapshot {
    /// Keeps what the entry that has made this snapshot has taken away from the one `before`.
    pub(crate) fn keep_past(&mut self, before: &Self, change: &Change, stamp: Option<Stamp>, format: u32) {
        let is_first = self.past.last_stamp.is_none();
        let stamp = stamp.map(|it| it.after(self.past.last_stamp.as_ref().filter(|_| format >= 19)));
        let Some(stamp) = stamp.or_else(|| self.past.last_stamp.as_ref().map(Stamp::by_nobody)) else {
            return;
        };
        self.past.last_stamp = Some(stamp.clone());
        if is_first {
            self.past.renamings.forget_up_to(self.version);
        }
        let has_renamed = (is_first || !self.tables.ptr_eq(&before.tables))
            && self.follow_tables(before, change, &stamp, format);
        if has_renamed || !Arc::ptr_eq(&self.access, &before.access) {
            self.keep_former_readers(before);
        }
    }

    /// Says whether any has been renamed.
    fn follow_tables(&mut self, before: &Self, change: &Change, stamp: &Stamp, format: u32) -> bool {
        let (only_moves_copies, mut has_renamed) = (matches!(change, Change::Holders { .. }), false);
        // A table's deleted keys are a part of each of its versions. Up to format 18 they made none by themselves.
        let has_other_keys =
            if format >= 19 { self.owners_of_changed_tombstones(before) } else { HashSet::new() };
        let changes = Vec::from_iter(self.changed_tables(before));
        let suspects = match before.past.last_stamp.is_none() {
            true => Vec::from_iter(self.tables.values()),
            false => {
                let tables = changes.iter().filter_map(|(old, new)| new.or(*old));
                let names =
                    tables.flat_map(|table| [Some(table.name.as_str()), tombstones_owner(&table.name)]);
                BTreeSet::from_iter(names.flatten())
                    .into_iter()
                    .filter_map(|name| self.tables.get(name))
                    .collect()
            }
        };
        let suspects = Vec::from_iter(suspects.into_iter().cloned());
        let replaced = BTreeSet::from_iter(changes.iter().filter_map(|(old, _)| Some(old.as_ref()?.id)));
        let (version, timelines) = (self.version, &mut self.past.timelines);
        let mut live = HashSet::new();
        for table in suspects.iter().filter(|table| has_versions(&table.name)) {
            live.insert(table.id);
            let has_other_keys = has_other_keys.contains(&table.id);
            match timelines.get(&table.id) {
                Some(it)
                    if !has_other_keys && it.present.as_ref().is_some_and(|it| Arc::ptr_eq(it, table)) => {}
                Some(_) if only_moves_copies => timelines[&table.id].present = Some(table.clone()),
                Some(_) => {
                    if *timelines[&table.id].name != table.name {
                        let mut others = timelines.iter().filter(|(id, _)| **id != table.id);
                        let has_used_name = others.any(|(_, it)| it.has_been_called(&table.name));
                        timelines[&table.id].notes.has_used_name = has_used_name;
                        self.past.renamings.note(&timelines[&table.id].name, &table.name, version);
                        has_renamed = true;
                    }
                    let timeline = &mut timelines[&table.id];
                    let matched = matched_rows(change, table.id).filter(|_| format >= 19);
                    timeline.follow(Some(table), (has_other_keys, matched), version, stamp);
                    timeline.note_reckoning(version, self.reckonings.get(&table.id));
                    timeline.dropped = None;
                }
                None => {
                    let was_there = before.tables.get(&table.name).is_some_and(|it| it.id == table.id);
                    let (action, stamp) = match was_there {
                        true => (Action::Upgrade, stamp.by_nobody()),
                        false => (Action::Create, stamp.clone()),
                    };
                    let last = Event { version, stamp, action, rows: table.rows(), removed_rows: 0 }.into();
                    let (present, name) = (Some(table.clone()), table.name.as_str().into());
                    let (absences, former_ids, earlier, dropped, notes, former_readers) = Default::default();
                    timelines.insert(
                        table.id,
                        Timeline {
                            present,
                            name,
                            began: Arc::clone(&last),
                            absences,
                            former_ids,
                            last,
                            earlier,
                            dropped,
                            notes,
                            former_readers,
                        },
                    );
                }
            }
        }
        for id in replaced.iter().filter(|id| !live.contains(*id)) {
            let Some(timeline) = timelines.get_mut(id).filter(|it| it.present.is_some()) else { continue };
            timeline.dropped = timeline.present.as_ref().map(|table| before.belongings_of(table).into());
            timeline.follow(None, (false, None), version, stamp);
        }
        has_renamed
    }

    /// A checkpoint does not store the present tables twice.
    pub(crate) fn restore_past(&mut self, past: Past) {
        self.past = past;
        for table in self.tables.values().filter(|table| has_versions(&table.name)) {
            if let Some(timeline) = self.past.timelines.get_mut(&table.id) {
                timeline.present = Some(table.clone());
            }
        }
    }
}
