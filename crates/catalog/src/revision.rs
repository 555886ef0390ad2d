//! The changes that do more to a table than append one load: publishing a load that came in parts, and correcting rows.
//!
//! A long load goes part by part into a *staging table*, which is copied, repaired and compacted like any other. So an
//! interruption costs one part. A [`Publication`] then moves all its segments to the real table at once.
//!
//! A [`Correction`] swaps segments for others that were built without some rows, or with other values. The segments that stay keep
//! their masks.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_storage::SegmentId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::History;
use crate::rules::{count_hosts, new_load, same_files};
use crate::{Change, Definition, Deletion, Holder, Retention, Snapshot, Stored, Table};

const STAGING: &str = " (loading ";

pub fn staging_name(table: &str, key: &str) -> String {
    format!("{table}{STAGING}{key})")
}

/// The table that a staging table's rows are for. Any other table is its own.
pub fn staged_for(table: &str) -> &str {
    table.split_once(STAGING).filter(|_| is_staging(table)).map_or(table, |(table, _)| table)
}

pub fn is_staging(table: &str) -> bool {
    table.contains(STAGING) && table.ends_with(')')
}

/// Whether it has a key such as `ballpark load` gives. Earlier releases let users name their own tables `x (loading y)`.
pub fn is_staged_by_a_load(table: &str) -> bool {
    let key = table.rsplit_once(STAGING).and_then(|(_, rest)| rest.strip_suffix(')'));
    let key = key.map(|key| key.strip_suffix(" end").unwrap_or(key));
    key.is_some_and(|key| key.len() == 12 && key.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f')))
}

pub const MOST_NAME_BYTES: usize = 4096;

/// Any loader may drop what is named like a staging table, and a URL cannot hold `.`, `..` or a very long name.
pub fn require_table_name(name: &str) -> Result<()> {
    if is_staging(name) || ["", ".", ".."].contains(&name) || name.len() > MOST_NAME_BYTES {
        let rule = "of at most 4,096 bytes that is not `.` or `..`, and does not end in `(loading ...)`";
        return Err(Error::user(Code::BadSchema, format!("a table needs a name {rule}")));
    }
    Ok(())
}

/// What has been loaded: by one load, or by all the loads of a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The sum of a hash of each row. It depends neither on their order, nor on how they were cut into files or parts.
    pub digest: u128,
    /// The version of each file, by its name.
    pub files: OrdMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publication {
    pub staging: String,
    /// The staging table's, when it was seen to be complete.
    pub digest: u128,
    /// What the receipt has in its place. It also tells apart loads that replace different rows.
    pub identity: u128,
    /// These five are as for a [`Load`](crate::Change::Load).
    pub table: Definition,
    pub table_id: Option<u64>,
    pub load_id: String,
    pub new_files_only: bool,
    #[serde(skip)]
    pub files_seen: Option<u64>,
    #[serde(skip)]
    pub keys_checked_at: Option<u64>,
    /// Who has just said that they keep each of its segments. Only the rules need it, so the log does without.
    #[serde(skip)]
    pub confirmed: HashMap<SegmentId, Vec<Holder>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Correction {
    pub table_id: u64,
    /// The table's last mark when its rows were examined. If rows have come or changed since, they must be examined too.
    pub basis: u64,
    /// Its only mark afterwards. What workers have made of its earlier rows is then of no use to them.
    pub mark: u64,
    /// What the table was then, and must still be: a new primary key leaves the mark as it is. Only the rules need it.
    #[serde(skip)]
    pub examined: Option<Definition>,
    /// What it becomes.
    pub table: Definition,
    pub removed: Vec<SegmentId>,
    /// Files that are no longer to count as loaded.
    pub forgotten_files: Vec<String>,
    /// A load whose id becomes free again.
    pub undone_load: Option<String>,
    /// Rows that take the place of those removed, in the same step.
    pub publication: Option<Publication>,
    /// For those of the table's projections that need not be built again.
    pub deletions: Vec<Deletion>,
    /// The retention that it carries out, which the table must still have. Only the rules need it.
    #[serde(skip)]
    pub retention: Option<Retention>,
    /// The same of the day that it counts back from.
    #[serde(skip)]
    pub counted_from: Option<i64>,
}

/// A load or a correction, or both in one step, as an undo needs to know it.
#[derive(Default)]
pub struct Revision {
    pub version: u64,
    pub table_id: u64,
    pub load_id: Option<String>,
    /// The segments that its load brought.
    pub loaded: Vec<SegmentId>,
    /// The table forgot these files, and then had those.
    pub forgotten_files: Vec<String>,
    pub files: OrdMap<String, String>,
    pub undone_load: Option<String>,
    pub drops_tombstones: bool,
    /// As in [`Change::Correct`].
    pub rewrite: Option<Vec<u8>>,
    /// As in [`Change::PassOver`].
    pub passed_over: Option<Vec<u8>>,
}

impl Revision {
    pub(crate) fn in_change(change: &Change, before: &Snapshot, after: &Snapshot) -> Option<Self> {
        let of = |table: &Definition| {
            Some(Self {
                version: after.version,
                table_id: after.tables.get(&table.name)?.id,
                ..Self::default()
            })
        };
        let published = |Publication { staging, table, load_id, .. }: &Publication| {
            let staged = before.tables.get(staging)?;
            let loaded = staged.segments.iter().map(|stored| stored.info.id).collect();
            Some(Self {
                load_id: Some(load_id.clone()),
                loaded,
                files: staged.provenance.files.clone(),
                ..of(table)?
            })
        };
        match change {
            Change::Load { table, load_id, segments, provenance, .. } => {
                let loaded = segments.iter().map(|placed| placed.info.id).collect();
                Some(Self { load_id: load_id.clone(), loaded, files: provenance.files.clone(), ..of(table)? })
            }
            Change::Publish(publication) => published(publication),
            Change::Alter(alteration) => {
                Some(Self { files: alteration.remembered_files.clone(), ..of(&alteration.becomes)? })
            }
            Change::Write(write) => {
                let mut load = match &write.publication {
                    Some(publication) => published(publication)?,
                    None => Self {
                        load_id: write.id.clone(),
                        files: write.provenance.files.clone(),
                        ..of(&write.table)?
                    },
                };
                let brought = write.added.iter().filter(|_| write.rewrite.is_none());
                load.loaded.extend(brought.map(|placed| placed.info.id));
                let rewrite = write.rewrite.clone().or_else(|| write.deletes().then(Vec::new));
                let (forgotten_files, drops_tombstones) =
                    (write.forgotten_files.clone(), write.drops_tombstones);
                Some(Self { forgotten_files, drops_tombstones, rewrite, ..load })
            }
            Change::Correct { correction, remembered_files, rewrite, .. } => {
                let load = match &correction.publication {
                    Some(publication) => published(publication)?,
                    None => Self { files: remembered_files.clone(), ..of(&correction.table)? },
                };
                let Correction { forgotten_files, undone_load, .. } = &**correction;
                let (forgotten_files, undone_load) = (forgotten_files.clone(), undone_load.clone());
                Some(Self { forgotten_files, undone_load, rewrite: rewrite.clone(), ..load })
            }
            _ => None,
        }
    }
}

/// Which segments of a table took the place of which.
pub struct Swap {
    pub table_id: u64,
    pub removed: Vec<SegmentId>,
    pub added: Vec<SegmentId>,
    /// If not, it was a correction.
    pub has_same_rows: bool,
}

impl Swap {
    pub(crate) fn in_change(change: &Change) -> Option<Self> {
        let (table_id, removed, added, has_same_rows) = match change {
            Change::Replace(it) => (it.table_id, it.removed_ids(), &it.added, true),
            Change::Correct { correction, added, .. } => {
                (correction.table_id, correction.removed.clone(), added, false)
            }
            _ => return None,
        };
        let added = added.iter().map(|placed| placed.info.id).collect();
        Some(Self { table_id, removed, added, has_same_rows })
    }
}

impl Provenance {
    pub fn digest_of_files(&self) -> u64 {
        let hash = |(name, version): (&String, &String)| {
            xxh3_64_with_seed(version.as_bytes(), xxh3_64(name.as_bytes()))
        };
        self.files.iter().map(hash).fold(0, u64::wrapping_add)
    }

    pub(crate) fn add(&mut self, load: &Self) {
        self.digest = self.digest.wrapping_add(load.digest);
        self.files.extend(load.files.clone());
    }

    pub(crate) fn must_be_new_to(&self, table: Option<&Arc<Table>>) -> Result<()> {
        match self.files.keys().find(|file| table.is_some_and(|it| it.provenance.files.contains_key(*file))) {
            Some(file) => {
                Err(Error::user(Code::RepeatedFile, format!("another command has just loaded {file}")))
            }
            None => Ok(()),
        }
    }
}

impl Publication {
    /// `before` is what the table is until then.
    pub(crate) fn check(
        &self,
        history: &History,
        before: &Definition,
        forgotten_files: &[String],
    ) -> Result<()> {
        let now = history.latest();
        new_load(history, before, self.table_id, Some(&self.load_id))?;
        let staged = now.table(&self.staging)?;
        if staged.provenance.digest != self.digest || !self.table.gives_ids_to(&staged.definition()) {
            return Err(Error::user(Code::TableChanged, "the table changed during the load; run it again"));
        }
        if self.new_files_only && forgotten_files.is_empty() {
            staged.provenance.must_be_new_to(now.tables.get(&self.table.name))?;
        }
        same_files(now, &self.table.name, self.files_seen)?;
        now.require_keys_checked(&self.table, self.keys_checked_at)?;
        let hosts = |stored: &Stored| {
            let confirmed = self.confirmed.get(&stored.info.id).map_or(&[][..], Vec::as_slice);
            count_hosts(now.standing(confirmed).filter(|worker| stored.holders.contains(&worker.name)))
        };
        if staged.segments.iter().any(|stored| hosts(stored) < now.hosts_needed()) {
            return Err(Error::transient(
                Code::Conflict,
                "some of its rows have been moved since their copies were confirmed",
            ));
        }
        Ok(())
    }
}

impl Correction {
    /// One that changes nothing.
    pub fn of(table: &Table) -> Self {
        Self {
            table_id: table.id,
            basis: table.last_loads[0],
            mark: rand::random(),
            examined: Some(table.definition()),
            table: table.definition(),
            removed: Vec::new(),
            forgotten_files: Vec::new(),
            undone_load: None,
            publication: None,
            deletions: Vec::new(),
            retention: None,
            counted_from: None,
        }
    }

    pub(crate) fn check(&self, history: &History) -> Result<()> {
        let now = history.latest();
        let dropped = || Error::user(Code::TableChanged, "the table was dropped meanwhile");
        let table = now.tables.values().find(|table| table.id == self.table_id).ok_or_else(dropped)?;
        let removed: HashSet<_> = self.removed.iter().collect();
        let found = table.segments.iter().filter(|stored| removed.contains(&stored.info.id)).count();
        let has_lapsed = self.retention.is_some() && self.retention != table.retention
            || self.counted_from.is_some_and(|day| !now.may_count_from(table.id, day));
        // Once a load has left the history, a correction that matches no rows is no longer recorded for the sake of its undo.
        let undone = self.undone_load.as_ref().and_then(|id| history.receipt(&table.name, id));
        let is_late = undone.is_some_and(|load| load.version <= history.oldest());
        let is_altered = self.examined.as_ref().is_some_and(|examined| *examined != table.definition());
        if table.last_loads[0] != self.basis || is_altered || found < removed.len() || has_lapsed || is_late {
            return Err(Error::transient(Code::Conflict, format!("{} was changed meanwhile", table.name)));
        }
        let types =
            |of: &Definition| of.schema.fields().iter().map(|it| it.data_type().clone()).collect::<Vec<_>>();
        if found < table.segments.len() && types(&self.table) != types(&table.definition()) {
            return Err(Error::bug("segments were to be left with columns that their table has not"));
        }
        if self.table.name != table.name {
            require_table_name(&self.table.name)?;
            now.require_unused(&self.table.name)?;
        }
        self.deletions.iter().try_for_each(|it| it.check(now))?;
        let before =
            |it: &Publication| if it.table == self.table { table.definition() } else { it.table.clone() };
        self.publication.iter().try_for_each(|it| it.check(history, &before(it), &self.forgotten_files))
    }
}

impl Snapshot {
    /// An undo or an admin may put a table's reckoning back while an expiry is under way.
    pub fn may_count_from(&self, table_id: u64, day: i64) -> bool {
        self.reckonings.get(&table_id).is_some_and(|reckoning| day <= reckoning.day)
    }

    pub fn require_unused(&self, name: &str) -> Result<()> {
        let kind = match (self.stored_table(name).is_some(), self.views.contains_key(name)) {
            (false, false) => return Ok(()),
            (is_table, _) => ["view", "table"][usize::from(is_table)],
        };
        Err(Error::user(Code::TableExists, format!("{kind} {name} already exists")))
    }

    pub(crate) fn publish(&mut self, publication: &Publication) {
        if let Some(staged) = self.tables.remove(&publication.staging) {
            self.append(&publication.table, staged.segments.iter().cloned().collect(), &staged.provenance);
            self.restart_projections_of(&publication.staging);
            Arc::make_mut(&mut self.tables[&publication.table.name]).merge_distinct(&staged);
            self.take_staged_tombstones(&publication.table.name, &publication.load_id);
        }
    }

    pub(crate) fn correct(
        &mut self,
        correction: &Correction,
        added: Vec<Arc<Stored>>,
        remembered_files: &OrdMap<String, String>,
    ) {
        let Correction { table_id, mark, removed, forgotten_files, publication, deletions, .. } = correction;
        let spared: Vec<_> = deletions.iter().filter_map(|it| it.applied(self, *mark)).collect();
        let name = self.tables.values().find(|table| table.id == *table_id).map(|table| table.name.clone());
        let Some(table) = name.and_then(|name| self.tables.remove(&name)) else { return };
        if table.name != correction.table.name {
            Arc::make_mut(&mut self.access).follow_rename(&table.name, &correction.table.name);
        }
        let Table { name: old_name, segments, mut provenance, retention, .. } = Table::clone(&table);
        for file in forgotten_files {
            Arc::make_mut(&mut provenance).files.remove(file);
        }
        Arc::make_mut(&mut provenance).files.extend(remembered_files.clone());
        // It is filled again from empty, so that no answer can rest on what it knew of the rows that are gone.
        let (name, removed) = (&correction.table.name, removed.iter().collect::<HashSet<_>>());
        let mut empty = Table { provenance, retention, ..Table::new(*table_id, correction.table.clone()) };
        let mut kept =
            segments.iter().filter(|stored| !removed.contains(&stored.info.id)).cloned().peekable();
        if kept.peek().is_some() {
            empty.merge_distinct(&table);
        }
        self.tables.insert(name.clone(), Arc::new(empty));
        self.append(&correction.table, kept.chain(added).collect(), &Provenance::default());
        Arc::make_mut(&mut self.tables[name]).last_loads[0] = *mark;
        self.drop_projections_keyed_by_changes(&table, &correction.table);
        self.restart_projections_of(&old_name);
        for projection in spared.into_iter().filter(|it| it.stored.rows() == self.tables[name].rows()) {
            self.projections.insert(projection.name.clone(), Arc::new(projection));
        }
        publication.iter().for_each(|publication| self.publish(publication));
    }
}
