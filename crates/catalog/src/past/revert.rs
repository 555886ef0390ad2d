//! The change that brings an earlier version of a table back: RESTORE TABLE and UNDROP TABLE.
//!
//! No row is rewritten, since the version's files are still there. The table comes back under a new id, with all its other
//! versions. Writers and compactions count on a table's masks only ever growing, and the new id turns back those that are under way.

use std::collections::HashMap;
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_storage::SegmentId;
use serde::{Deserialize, Serialize};

use super::{Belongings, Moment, TableVersion, Timeline};
use crate::rules::{count_hosts, not_swept};
use crate::{History, Holder, Receipt, SchemaChange, Snapshot, Stored, Table, tombstones_name};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revert {
    /// What the table is to be called.
    pub name: String,
    pub to: TableVersion,
    /// The id that the table of that name must still have, if there is to be one.
    pub replaces: Option<u64>,
    /// The keys that had been deleted by then, with an id that has been reserved for their table.
    pub tombstones: Option<(TableVersion, u64)>,
    pub begun: u64,
    /// As a load's id does, this makes it count once. It is with the digest of its statement.
    pub id: Option<(String, u128)>,
    /// Where the files are that no table lists now.
    pub copies: Vec<(SegmentId, Vec<Holder>)>,
    mark: u64,
    /// Such an entry gave a table that had been dropped all that it last had, and left the retention's count as it was.
    #[serde(skip)]
    pub(crate) is_of_format_18: bool,
}

/// One of the tables that a revert brings back.
pub struct RevertedTable {
    to: TableVersion,
    pub table: Table,
}

impl Revert {
    /// It has yet to be given its `copies`, and the id of its `tombstones`.
    pub fn new(name: &str, to: TableVersion, now: &Snapshot) -> Self {
        Self {
            name: name.into(),
            to,
            replaces: now.tables.get(name).map(|table| table.id),
            tombstones: now.tombstones_of(to, to.version, now.tables.get(name).is_none()).map(|it| (it, 0)),
            begun: now.version,
            id: None,
            copies: Vec::new(),
            mark: rand::random(),
            is_of_format_18: false,
        }
    }

    /// With the deleted keys of that moment. Up to format 18 they could change while the table's version stayed.
    pub fn as_of(name: &str, moment: Moment, now: &Snapshot) -> Result<Self> {
        let to = now.version_at(name, moment)?;
        let events = now.past.timelines().flat_map(Timeline::events);
        let ended = Self::new(name, to, now).back_to(now);
        let reached = events.filter(|it| it.version <= ended && moment.follows(it)).map(|it| it.version);
        let tombstones =
            now.tombstones_of(to, reached.fold(to.version, u64::max), now.tables.get(name).is_none());
        Ok(Self { tombstones: tombstones.map(|it| (it, 0)), ..Self::new(name, to, now) })
    }

    /// The table, and then any tombstones. `id` is the table's. Their files have the holders that they were last known to have.
    pub fn tables(&self, now: &Snapshot, id: u64) -> Result<Vec<RevertedTable>> {
        let tombstones = self.tombstones.map(|(to, id)| (to, id, tombstones_name(&self.name)));
        let reverted = |(to, id, name): (TableVersion, u64, String)| {
            let table = now.past.of(to.table_id).and_then(|timeline| timeline.table_at(to.version, id));
            let message = || format!("{} was restored, or that version was forgotten, meanwhile", self.name);
            let table = table.ok_or_else(|| Error::user(Code::NotFound, message()))?;
            Ok(RevertedTable { to, table: Table { name, ..table } })
        };
        [(self.to, id, self.name.clone())].into_iter().chain(tombstones).map(reverted).collect()
    }

    /// Of an earlier statement with its id, which is with the table that it would replace, or with the one that it would bring back.
    pub fn receipt(&self, history: &History) -> Option<Receipt> {
        let (id, _) = self.id.as_ref()?;
        history.receipt(&self.name, id).or_else(|| history.receipt_in(self.to.table_id, id))
    }

    /// The last entry that the version lasted through.
    pub(crate) fn back_to(&self, now: &Snapshot) -> u64 {
        let mut earlier = now.past.of(self.to.table_id).into_iter().flat_map(|it| &it.earlier);
        earlier.find(|it| it.made.version == self.to.version).map_or(now.version, |it| it.ended.version) - 1
    }

    pub(crate) fn check(&self, history: &History) -> Result<()> {
        if self.receipt(history).is_some() {
            return Err(Error::user(Code::RepeatedLoad, "that statement has taken effect already"));
        }
        let now = history.latest();
        if self.replaces.is_none() {
            now.require_unused(&self.name).map_err(|error| error.during("nothing was brought back"))?;
        }
        let is_elsewhere = |table: &Arc<Table>| table.id == self.to.table_id && table.name != self.name;
        if now.tables.get(&self.name).map(|table| table.id) != self.replaces
            || now.tables.values().any(is_elsewhere)
        {
            let message =
                format!("{} was created, dropped or renamed meanwhile; nothing was restored", self.name);
            return Err(Error::user(Code::TableChanged, message));
        }
        not_swept(now, self.begun)?;
        let copies: HashMap<_, _> = self.copies.iter().map(|(id, copies)| (*id, copies)).collect();
        for RevertedTable { table, .. } in self.tables(now, 0)? {
            for file in table.segments.files().filter(|file| now.segment(file.info.id).is_none()) {
                let conflict =
                    || Error::transient(Code::Conflict, format!("{} kept being compacted", self.name));
                if count_hosts(now.standing(copies.get(&file.info.id).ok_or_else(conflict)?))
                    < now.hosts_needed()
                {
                    let message = format!("segment {} is on too few hosts; try again", file.info.id);
                    return Err(Error::transient(Code::TooFewCopies, message));
                }
            }
        }
        Ok(())
    }
}

impl Snapshot {
    /// A version has the deleted keys that there were `then`, and a table that is undropped has its last ones. If
    /// those have been forgotten, the next that are kept stand in.
    fn tombstones_of(&self, of: TableVersion, then: u64, is_undropped: bool) -> Option<TableVersion> {
        let owner = self.past.of(of.table_id)?;
        let then = if is_undropped && owner.is_last(of.version) { owner.last.version - 1 } else { then };
        let name = tombstones_name(owner.name_at(then));
        let of_then = |(&table_id, timeline): (&u64, &Timeline)| {
            let kept = timeline.earlier.iter().find(|it| it.ended.version > then).map(|it| &it.made);
            let version = kept.or((!timeline.is_dropped()).then_some(&timeline.last))?.version;
            let was_away =
                timeline.absences.iter().any(|[from, to]| (from.version..to.version).contains(&then));
            (timeline.began.version <= then && !was_away && timeline.name_at(then) == name)
                .then_some(TableVersion { table_id, version })
        };
        self.past.timelines.iter().find_map(of_then)
    }

    pub(crate) fn revert(&mut self, revert: &Revert) {
        let Ok(tables) = revert.tables(self, self.version) else { return };
        let standing =
            |copies: &[Holder]| self.standing(copies).map(|worker| worker.name.clone()).collect::<Vec<_>>();
        let holders: HashMap<_, _> =
            revert.copies.iter().map(|(id, copies)| (*id, standing(copies))).collect();
        let placed = |file: &Arc<Stored>| {
            let listed = self.segment(file.info.id).map(|listed| &listed.holders);
            let holders = listed.or(holders.get(&file.info.id)).unwrap_or(&file.holders).clone();
            Stored { holders, ..Stored::clone(file) }
        };
        let with_holders = |RevertedTable { to, table }| {
            let whole =
                |it: &Arc<Stored>| Stored { mask: it.mask.relisted(|it| placed(it).into()), ..placed(it) };
            (to, Table { segments: table.segments.iter().map(whole).map(Arc::new).collect(), ..table })
        };
        let tables = Vec::from_iter(tables.into_iter().map(with_holders));
        self.tables.remove(&tombstones_name(&revert.name));
        for (to, table) in tables {
            let Belongings { owner, retention, reckoning } = self.belongings_after(revert, to, &table);
            let (former_id, replaced) = (to.table_id, self.tables.remove(&table.name));
            let replaced_id = replaced.as_ref().map_or(former_id, |table| table.id);
            self.reckonings.remove(&replaced_id);
            self.disown(replaced_id);
            let table = table.brought_back(retention, revert.mark);
            let (id, definition) = (table.id, table.definition());
            self.tables.insert(table.name.clone(), Arc::new(table));
            self.reckonings.extend(reckoning.map(|reckoning| (id, reckoning)));
            if let Some(owner) = owner {
                self.change_schema(&SchemaChange::SetOwner { table_id: id, owner });
            }
            if let Some(mut timeline) = self.past.timelines.remove(&former_id) {
                timeline.former_ids.push_back(former_id);
                self.past.timelines.insert(id, timeline);
            }
            replaced.inspect(|old| self.drop_projections_keyed_by_changes(old, &definition));
            self.restart_projections_of(&definition.name);
        }
    }
}
