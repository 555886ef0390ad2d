//! The versions that can still be read: one coordinator's copy of the log since its checkpoint.
//!
//! A history never changes: reading the log makes another, which shares nearly everything with it. Its snapshots are in
//! [`Versions`].
//!
//! No wall clock decides how old a version is, since one may jump, or differ between machines. A version is at least
//! as old as this coordinator's knowledge of it. Each entry also says how long its writer had known the one before,
//! which carries ages across a restart. Both can only fall short, and that merely keeps files for longer.

use std::io::BufWriter;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Code, Error, Result};
use ballpark_storage::{SegmentId, primary_key};
use imbl::{HashMap, OrdMap};
use itertools::Itertools;
use postcard::ser_flavors::Size;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::log::Tail;
use crate::mirror::Lineage;
use crate::past::Descent;
use crate::precedence::Precedence;
use crate::statements::Statements;
use crate::versions::{Version, Versions};
use crate::{
    Change, Definition, KeptFile, MaskMerge, Projection, ProjectionChange, QUERY_HISTORY, Replacement,
    Revert, Revision, SchemaChange, Snapshot, Stamp, Stored, Swap, Table, Write, tombstones_owner,
};

/// Raise this with any change to how entries and checkpoints are encoded, or to what they mean.
const FORMAT: u32 = 19;
/// Later formats have only added kinds of entry, fields at the end of a checkpoint and its compression, so this one is still read.
const OLDEST_FORMAT: u32 = 13;

#[derive(Serialize, Deserialize)]
pub(crate) struct Entry {
    /// Lets a writer that heard no reply recognise its own entry.
    pub nonce: u128,
    /// The latest version that its writer knew, and for how long it had.
    pub after: (u64, Duration),
    pub change: Change,
}

/// What a load with an id did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub rows: u64,
    pub version: u64,
    /// As in [`Provenance`](crate::Provenance).
    pub digest: u128,
}

/// Tells a version from one that gets the same number after the catalog has lost its last entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Of the last coordinator's start.
    start: u64,
    /// Of the entry itself, until a checkpoint has replaced it.
    entry: Option<u64>,
}

impl Fingerprint {
    pub fn matches(self, other: Self) -> bool {
        self.start == other.start && self.entry.zip(other.entry).is_none_or(|(own, its)| own == its)
    }
}

/// A receipt as it passes from one cluster to another, in a backup.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "StoredReceipt", into = "StoredReceipt")]
pub struct RestoredReceipt {
    /// The hash of the load's id.
    pub id: u128,
    pub rows: u64,
    pub digest: u128,
    /// The backup lacks its rows.
    pub is_taken_out: bool,
}

/// Stored entries have no place for `is_taken_out`, so it is the highest bit of the rows.
type StoredReceipt = (u128, u64, u128);

impl From<StoredReceipt> for RestoredReceipt {
    fn from((id, rows, digest): StoredReceipt) -> Self {
        Self { id, rows: rows << 1 >> 1, digest, is_taken_out: rows >> 63 == 1 }
    }
}

impl From<RestoredReceipt> for StoredReceipt {
    fn from(RestoredReceipt { id, rows, digest, is_taken_out }: RestoredReceipt) -> Self {
        (id, rows | u64::from(is_taken_out) << 63, digest)
    }
}

/// What outlives every version. Receipts are kept for as long as their table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lasting {
    pub cluster: u128,
    pub secret: [u8; 32],
    pub lineage: Lineage,
    /// By table id and the hash of the load's id.
    receipts: OrdMap<(u64, u128), Receipt>,
    /// What a table was until its columns were changed, by its id and the version that changed them. A digest depends on that.
    /// Checkpoints of earlier releases end before this, and those releases read no further.
    #[serde(deserialize_with = "if_present")]
    former: OrdMap<(u64, u64), Definition>,
    /// A checkpoint stores this at its end, since format 18 lacks it.
    #[serde(skip)]
    descent: Descent,
    /// And these.
    #[serde(skip)]
    pub statements: Statements,
}

pub(crate) fn if_present<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// No table's id is this large.
const AWAITING: u64 = 1 << 63;

/// Stands for the id of every table that has been called [`QUERY_HISTORY`], and is no longer.
const FORMER_HISTORIES: u64 = AWAITING - 1;

/// What stands for a table's id in the receipts that await a load.
fn awaiting(load_id: &str) -> u64 {
    AWAITING | xxh3_128(load_id.as_bytes()) as u64
}

impl Lasting {
    /// With whether its rows have been taken out.
    fn receipt(&self, table_id: u64, id: u128) -> Option<(Receipt, bool)> {
        self.descent.receipt(table_id, id, self.receipts.get(&(table_id, id)).copied())
    }

    /// The same of all a table's ids.
    fn receipts_of(&self, table_id: u64) -> impl Iterator<Item = (u128, (Receipt, bool))> {
        let listed = self.receipts.range((table_id, 0)..=(table_id, u128::MAX)).map(|(key, _)| key.1);
        let ids = listed.merge(self.descent.ids(table_id)).dedup();
        ids.filter_map(move |id| Some((id, self.receipt(table_id, id)?)))
    }

    /// The table gets the id `version`. All its ids stay used, and so do those of a table whose place it takes.
    fn revert(&mut self, revert: &Revert, before: &Snapshot, version: u64) {
        // A new field must say here what becomes of it.
        let Self { cluster: _, secret: _, lineage: _, receipts: _, former: _, descent: _, statements: _ } =
            self;
        self.statements.hand_over(revert.to.table_id, version);
        self.hand_over(revert.to.table_id, version);
        self.descent.cut(version, version, revert.back_to(before));
        if let Some(replaced) = revert.replaces.filter(|id| *id != revert.to.table_id) {
            for (id, (receipt, _)) in self.clone().receipts_of(replaced) {
                self.descent.inherit(version, id, receipt);
            }
        }
    }

    fn hand_over(&mut self, from: u64, to: u64) {
        self.descent.hand_over(from, to);
        for (&(_, id), &receipt) in self.receipts.clone().range((from, 0)..=(from, u128::MAX)) {
            self.receipts.remove(&(from, id));
            self.receipts.entry((to, id)).or_insert(receipt);
        }
        for (&(_, until), table) in self.former.clone().range((from, 0)..=(from, u64::MAX)) {
            self.former.remove(&(from, until));
            self.former.insert((to, until), table.clone());
        }
    }

    fn copy_receipts(&mut self, from: u64, to: u64) {
        for (&(_, id), &receipt) in self.receipts.clone().range((from, 0)..=(from, u128::MAX)) {
            self.receipts.insert((to, id), receipt);
        }
    }

    /// Those that are there already stay as they are.
    fn restore(
        &mut self,
        owner: u64,
        version: u64,
        receipts: &[RestoredReceipt],
        former: &Option<Definition>,
    ) {
        let mut has_new = false;
        for &RestoredReceipt { id, rows, digest, is_taken_out } in receipts {
            if self.receipt(owner, id).is_none() {
                let receipt = Receipt { rows, version, digest };
                match is_taken_out {
                    true => self.descent.inherit(owner, id, receipt),
                    false => _ = self.receipts.insert((owner, id), receipt),
                }
                has_new = true;
            }
        }
        if let Some(table) = former.as_ref().filter(|_| has_new) {
            self.former.insert((owner, version + 1), table.clone());
        }
    }

    fn as_loaded(&self, id: u64, receipt: &Receipt) -> Option<&Definition> {
        self.former.range((id, receipt.version + 1)..=(id, u64::MAX)).next().map(|(_, table)| table)
    }

    /// Only if a load went in while the table was so.
    fn remember(&mut self, id: u64, until: u64, table: Definition) {
        let since = self.former.range((id, 0)..(id, until)).next_back().map_or(0, |(key, _)| key.1);
        if self.receipts_of(id).any(|(_, (receipt, _))| receipt.version >= since) {
            self.former.insert((id, until), table);
        }
    }

    fn retain_former(&mut self, keep: impl Fn(u64, u64) -> bool) {
        retain(&mut self.former, |key, _| keep(key.0, key.1));
    }

    /// It looks at each table once, and not at each receipt.
    fn retain_receipts_of_tables(&mut self, stays: impl Fn(u64) -> bool) {
        let (all, mut next) = (self.receipts.clone(), Some(0));
        while let Some((&(id, _), _)) = next.and_then(|id| all.range((id, 0)..).next()) {
            if !stays(id) {
                all.range((id, 0)..=(id, u128::MAX)).for_each(|(key, _)| _ = self.receipts.remove(key));
            }
            next = id.checked_add(1);
        }
    }
}

/// What stays is still shared with the map's other copies.
pub(crate) fn retain<K: Ord + Clone, V: Clone>(map: &mut OrdMap<K, V>, keep: impl Fn(&K, &V) -> bool) {
    for (key, _) in map.clone().iter().filter(|(key, value)| !keep(key, value)) {
        map.remove(key);
    }
}

/// A version whose entry is being taken in, part by part.
struct Making {
    version: Version,
    snapshot: Arc<Snapshot>,
    /// The files that have left the catalog.
    left: Vec<SegmentId>,
    /// The segments that it has loaded, each with its table's id. A later part may take them away, so that no snapshot has them.
    loaded: Vec<(u64, Arc<Stored>)>,
}

/// A segment or a mask file that has left the catalog.
#[derive(Clone)]
struct Departed {
    /// The last version that has it.
    last: u64,
    stored: Option<Arc<Stored>>,
    /// `None` for a projection's.
    table_id: Option<u64>,
}

#[derive(Clone)]
pub struct History {
    pub(crate) lasting: Lasting,
    versions: Versions,
    departed: HashMap<SegmentId, Departed>,
    /// By the hash of a load's id, the last version that has had one with it. Nearly every id that is looked for is new.
    load_ids: HashMap<u64, u64>,
    pub(crate) precedence: Precedence,
}

impl Default for History {
    fn default() -> Self {
        Self::starting_at(Arc::default(), Lasting::default())
    }
}

impl History {
    fn starting_at(snapshot: Arc<Snapshot>, lasting: Lasting) -> Self {
        Self {
            lasting,
            versions: Versions::starting_at(snapshot),
            departed: HashMap::new(),
            load_ids: HashMap::new(),
            precedence: Precedence::default(),
        }
    }

    /// Whether any snapshot that can still be read has the segment.
    pub fn contains(&self, id: &SegmentId) -> bool {
        self.departed.contains_key(id) || self.latest().segment(*id).is_some()
    }

    /// All the files that no table lists, and that an undo, a resumed query, an earlier version or an UNDROP may need. Repair,
    /// retirement and the status go by this one list. Projections are left out, since nothing brings those back.
    pub fn kept_files(&self) -> impl Iterator<Item = KeptFile<'_>> {
        let past = self.latest().past.files();
        let others = self.departed(|id| !past.contains_key(id));
        let others =
            others.map(|(stored, table, last_listed)| KeptFile { stored, table: &table.name, last_listed });
        others.collect_vec().into_iter().chain(past.into_values())
    }

    /// The segments and mask files that have left a table which still exists. Each is with that table, and the last version before it left.
    pub(crate) fn departed(
        &self,
        is_wanted: impl Fn(&SegmentId) -> bool,
    ) -> impl Iterator<Item = (&Arc<Stored>, &Table, u64)> {
        let tables: HashMap<_, _> = self.latest().tables.values().map(|table| (table.id, &**table)).collect();
        self.departed.iter().filter(move |(id, _)| is_wanted(id)).filter_map(move |(&id, it)| {
            let table = tables.get(&it.table_id?).filter(|table| table.segments.file(id).is_none())?;
            Some((it.stored.as_ref()?, *table, it.last))
        })
    }

    pub fn latest(&self) -> &Arc<Snapshot> {
        self.versions.latest()
    }

    pub fn oldest(&self) -> u64 {
        self.versions.oldest()
    }

    /// `None` for a version that is too old, or not yet known.
    pub fn at(&self, version: u64) -> Option<Arc<Snapshot>> {
        self.versions.snapshot(version)
    }

    /// The oldest version from which on the history takes no more than about so much memory.
    pub(crate) fn oldest_within(&self, bytes: u64) -> u64 {
        self.versions.oldest_within(bytes)
    }

    /// The snapshots after which more workers joined, from version `since` on.
    pub(crate) fn before_workers_joined(&self, since: u64) -> Vec<Arc<Snapshot>> {
        let joinings = self.after(since).filter(|version| version.adds_workers).collect_vec();
        joinings.into_iter().rev().filter_map(|version| self.at(version.number - 1)).collect()
    }

    /// Of the entry that made a version.
    pub(crate) fn nonce(&self, version: u64) -> Option<u128> {
        self.versions.get(version)?.nonce
    }

    pub(crate) fn fingerprint(&self, version: u64) -> Fingerprint {
        let start = self.lasting.lineage.up_to(version).last().map_or(0, |(_, nonce)| *nonce as u64);
        Fingerprint { start, entry: self.nonce(version).map(|nonce| nonce as u64) }
    }

    /// The version at which each coordinator has started, with a random number. Logs are one history as far as these agree.
    pub fn starts(&self) -> impl Iterator<Item = (u64, u64)> {
        self.lasting.lineage.0.iter().map(|(version, nonce)| (*version, *nonce as u64))
    }

    pub(crate) fn swap(&self, version: u64) -> Option<Arc<Swap>> {
        self.versions.get(version)?.swap.clone()
    }

    /// A segment with the holders that it last had, if any snapshot that can still be read has it.
    pub fn last_seen(&self, id: SegmentId) -> Option<Arc<Stored>> {
        self.latest().segment(id).or_else(|| self.departed.get(&id)?.stored.as_ref()).cloned()
    }

    /// The oldest snapshot, and the loads and corrections of a table since.
    pub fn revisions(&self, table_id: u64) -> (Arc<Snapshot>, Vec<Arc<Revision>>) {
        let revisions = self.versions.iter().skip(1).flat_map(|version| version.revisions.iter().cloned());
        let oldest = self.at(self.oldest()).expect("a history is never empty");
        (oldest, revisions.filter(|it| it.table_id == table_id).collect())
    }

    /// A table's loads and corrections after a version, the newest first.
    pub fn revisions_after(&self, table_id: u64, since: u64) -> impl Iterator<Item = &Arc<Revision>> {
        let revisions =
            self.after(since.max(self.oldest())).flat_map(|version| version.revisions.iter().rev());
        revisions.filter(move |it| it.table_id == table_id)
    }

    /// The newest first.
    fn after(&self, since: u64) -> impl Iterator<Item = &Version> {
        self.versions.iter().rev().take_while(move |version| version.number > since)
    }

    /// The id of the table that has had this load after version `since`, and had this name at the time.
    pub fn table_loaded(&self, table: &str, load_id: &str, since: u64) -> Option<u64> {
        self.load_after(table, load_id, since).map(|load| load.table_id)
    }

    /// That load itself.
    pub fn load_after(&self, table: &str, load_id: &str, since: u64) -> Option<&Arc<Revision>> {
        self.load_ids.get(&xxh3_64(load_id.as_bytes())).filter(|last| **last > since)?;
        self.after(since).find_map(|version| {
            let load = version.revisions.iter().find(|it| it.load_id.as_deref() == Some(load_id))?;
            (self.at(version.number)?.tables.get(table)?.id == load.table_id).then_some(load)
        })
    }

    /// For a load that does not say when it began. It may be a repeat, or meant for a new table in the renamed one's place.
    pub fn require_not_renamed(
        &self,
        table: &str,
        load_id: &str,
        may_read: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let Some(id) = self.table_loaded(table, load_id, 0) else { return Ok(()) };
        let mut tables = self.latest().tables.values();
        let Some(now) = tables.find(|it| it.id == id && self.receipt(&it.name, load_id).is_some()) else {
            return Ok(());
        };
        let advice = "to load its rows a second time, give them another load id";
        let now = if may_read(&now.name) { &now.name } else { "called otherwise" };
        let message = format!(
            "load {load_id} went into {table}, which is now {now}; it was not loaded again; {advice}"
        );
        Err(Error::user(Code::TableChanged, message))
    }

    /// An undo frees a load's id, and a renaming or a drop takes it away from the table's name. A slow attempt at that very
    /// load, begun at version `since`, must not put it in again.
    pub fn require_not_overtaken(&self, table: &str, load_id: &str, since: u64) -> Result<()> {
        let table_id = self.latest().tables.get(table).map(|table| table.id);
        if self.table_loaded(table, load_id, since).is_some_and(|loaded| Some(loaded) != table_id) {
            let message = format!(
                "load {load_id} went into {table}, which has since been dropped or renamed; it was not loaded again"
            );
            return Err(Error::user(Code::TableChanged, message));
        }
        let undoes =
            |it: &Arc<Revision>| Some(it.table_id) == table_id && it.undone_load.as_deref() == Some(load_id);
        if self.after(since).flat_map(|version| &version.revisions).any(undoes) {
            let message = format!("load {load_id} was undone while this attempt at it was under way");
            return Err(Error::user(Code::LoadUndone, message));
        }
        Ok(())
    }

    pub(crate) fn next_entry(&self, change: Change) -> Entry {
        let after = (self.latest().version, self.versions.last().known_since.elapsed());
        Entry { nonce: rand::random(), after, change }
    }

    pub fn receipt(&self, table: &str, load_id: &str) -> Option<Receipt> {
        self.receipt_in(self.latest().tables.get(table)?.id, load_id)
    }

    pub(crate) fn receipt_in(&self, table_id: u64, load_id: &str) -> Option<Receipt> {
        Some(self.lasting.receipt(table_id, xxh3_128(load_id.as_bytes()))?.0)
    }

    /// Whether the table has had this load, and has since been emptied, or restored to a version without it.
    pub fn is_taken_out(&self, table: &str, load_id: &str) -> bool {
        let receipt = |table: &Arc<Table>| self.lasting.receipt(table.id, xxh3_128(load_id.as_bytes()));
        self.latest().tables.get(table).and_then(receipt).is_some_and(|(_, is_out)| is_out)
    }

    /// Those of the query history outlast its table, or a copy of a file that turns up late would bring dropped rows back.
    pub fn receipt_of_history(&self, load_id: &str) -> Option<Receipt> {
        let former = self.lasting.receipts.get(&(FORMER_HISTORIES, xxh3_128(load_id.as_bytes())));
        self.receipt(QUERY_HISTORY, load_id).or(former.copied())
    }

    /// What the table was when it had this load, if its columns have been changed since.
    pub fn as_loaded(&self, table: &str, load_id: &str) -> Option<Definition> {
        let id = self.latest().tables.get(table)?.id;
        let former = self.lasting.as_loaded(id, &self.receipt(table, load_id)?)?;
        Some(Definition { name: table.into(), ..former.clone() })
    }

    /// Whether the table has had no load, and no other columns, since the load that made it.
    pub fn is_as_made(&self, table_id: u64) -> bool {
        let mut receipts = self.lasting.receipts.range((table_id, 0)..=(table_id, u128::MAX));
        receipts.all(|(_, receipt)| receipt.version <= table_id)
            && self.latest().past.of(table_id).is_none_or(|it| it.former_ids().is_empty())
            && self.lasting.former.range((table_id, table_id + 1)..=(table_id, u64::MAX)).next().is_none()
    }

    /// Of a table's loads, each with what the table then was, if its columns have been changed since.
    pub fn receipts_of(&self, table_id: u64) -> impl Iterator<Item = (RestoredReceipt, Option<&Definition>)> {
        self.lasting.receipts_of(table_id).map(move |(id, (receipt, is_taken_out))| {
            let Receipt { rows, digest, .. } = receipt;
            (RestoredReceipt { id, rows, digest, is_taken_out }, self.lasting.as_loaded(table_id, &receipt))
        })
    }

    /// This history, and what has been read from the log since.
    pub(crate) fn followed_by(&self, tail: &Tail) -> Result<Self> {
        let mut history = match tail.checkpoint.as_ref().filter(|_| tail.oldest > self.latest().version) {
            Some(bytes) => decode_checkpoint(bytes)
                .map(|(snapshot, lasting)| Self::starting_at(snapshot.into(), lasting))?,
            None => self.clone(),
        };
        for (version, bytes) in &tail.entries {
            if *version == history.latest().version + 1 {
                history.push(bytes)?;
            }
        }
        history.forget_before(tail.oldest);
        Ok(history)
    }

    fn push(&mut self, record: &[u8]) -> Result<()> {
        let (began, before) = (Instant::now(), self.latest().clone());
        let ((entry, stamp), number) = (read_entry(record)?, before.version + 1);
        if matches!(entry.change, Change::Found { .. } | Change::Coordinator { .. }) {
            self.lasting.lineage.0.push((number, entry.nonce));
        }
        let gap = if entry.after.0 == before.version { entry.after.1 } else { Duration::ZERO };
        let mut made = Making {
            version: Version { nonce: Some(entry.nonce), gap, ..Version::new(number) },
            snapshot: Arc::new(Snapshot { version: number, ..Snapshot::clone(&before) }),
            left: Vec::new(),
            loaded: Vec::new(),
        };
        entry.change.parts().iter().for_each(|part| self.take_in(part, &mut made));
        // Up to format 18 no entry says which changes its upsert passed over, so they may be any.
        if format_of(record) <= 18 && entry.change.parts().iter().any(may_be_an_upsert) {
            self.take_in(&Change::PassOver { keys: Vec::new() }, &mut made);
        }
        Arc::make_mut(&mut made.snapshot).keep_past(&before, &entry.change, stamp, format_of(record));
        if entry.change.parts().iter().any(may_end_a_table)
            || made.snapshot.tables.len() < before.tables.len()
            || made.snapshot.past.tables() < before.past.tables()
        {
            self.forget_receipts(&made.snapshot);
        }
        if let [Change::Statement(record), parts @ ..] = entry.change.parts() {
            let rows = parts.iter().rev().find_map(|part| self.load_in(part)).map_or(0, |load| load.2.rows);
            self.lasting.statements.note(record, rows, &before, &made.snapshot);
        }
        self.note_departures(&before, &made);
        let load_ids = made.version.revisions.iter().filter_map(|it| it.load_id.as_ref());
        self.load_ids.extend(load_ids.map(|id| (xxh3_64(id.as_bytes()), number)));
        made.version.adds_workers = made.snapshot.workers.len() > before.workers.len();
        self.versions.push(made.version, made.snapshot, record, began.elapsed());
        Ok(())
    }

    fn note_departures(&mut self, before: &Snapshot, made: &Making) {
        if made.left.is_empty() {
            return;
        }
        let changed = made.snapshot.changed_tables(before).filter_map(|(old, _)| old).collect_vec();
        let loaded: std::collections::HashMap<_, _> =
            made.loaded.iter().map(|it| (it.1.info.id, it)).collect();
        for &id in &made.left {
            let of_table = changed.iter().find_map(|table| Some((table.id, table.segments.file(id)?)));
            let of_table = of_table.or_else(|| loaded.get(&id).map(|(table, stored)| (*table, stored)));
            let of_projection = || before.projections.values().find_map(|it| it.stored.segments.file(id));
            let stored = of_table.map(|(_, stored)| stored).or_else(of_projection).cloned();
            self.departed
                .insert(id, Departed { last: before.version, stored, table_id: of_table.map(|it| it.0) });
        }
    }

    /// For checking the next part of a [`Change::Together`]. A load or a new column leaves its table's mark as it was, since a
    /// correction's basis and a check of keys name the mark from before all the parts.
    pub(crate) fn suppose(&mut self, part: &Change) {
        let now = self.versions.latest_mut();
        let before = now.tables.clone();
        now.amend(part);
        let name = match part {
            Change::Load { table, .. } => &table.name,
            Change::Alter(alteration) if alteration.only_adds_columns() => &alteration.table.name,
            _ => return,
        };
        if let Some(old) = before.get(name) {
            Arc::make_mut(&mut now.tables[name]).last_loads = old.last_loads;
        }
    }

    /// Adds one part of an entry to the version that is to follow the latest.
    fn take_in(&mut self, change: &Change, made: &mut Making) {
        let before = made.snapshot.clone();
        let mut snapshot = Snapshot::clone(&before);
        snapshot.amend(change);
        self.precedence.note(change);
        let Snapshot { version, tables, .. } = &snapshot;
        match change {
            Change::Found { cluster, secret, .. } => {
                (self.lasting.cluster, self.lasting.secret) = (*cluster, *secret)
            }
            Change::DropTable { .. }
            | Change::ReplaceTable(_)
            | Change::Revert(_)
            | Change::Schema(SchemaChange::Drop { .. }) => {
                let is_dropped = |old: &&Arc<Table>| tables.get(&old.name).is_none_or(|new| new.id != old.id);
                let dropped = snapshot.changed_tables(&before).filter_map(|(old, _)| old).filter(is_dropped);
                made.left.extend(dropped.flat_map(|it| it.segments.files()).map(|stored| stored.info.id));
            }
            Change::Correct { correction, .. } if let Some(id) = &correction.undone_load => {
                let (table_id, id) = (correction.table_id, xxh3_128(id.as_bytes()));
                if let Some(load) = self.lasting.receipts.remove(&(table_id, id)) {
                    self.lasting.descent.undo(table_id, id, load, *version);
                }
            }
            Change::Write(write) if empties(write, &before) => {
                self.lasting.descent.cut(write.table_id, *version, 0)
            }
            Change::Alter(it) if it.table.schema != it.becomes.schema => {
                self.lasting.remember(it.table_id, *version, it.table.clone())
            }
            Change::RestoreStatements(saved) => self.lasting.statements.restore(saved, *version),
            Change::Receipts { load_id, receipts, former } => {
                self.lasting.restore(awaiting(load_id), *version, receipts, former)
            }
            _ => {}
        }
        if let Some((table, id, receipt)) = self.load_in(change) {
            self.lasting.hand_over(awaiting(id), tables[table].id);
            self.lasting.receipts.insert((tables[table].id, xxh3_128(id.as_bytes())), receipt);
        }
        if let Change::Correct { correction, .. } = change
            && let Some(table) = before.tables.values().find(|table| table.id == correction.table_id)
            && table.schema != correction.table.schema
        {
            self.lasting.remember(table.id, *version, table.definition());
        }
        if let Some(former) = before.tables.get(QUERY_HISTORY)
            && tables.get(QUERY_HISTORY).is_none_or(|now| now.id != former.id)
        {
            self.lasting.copy_receipts(former.id, FORMER_HISTORIES);
        }
        if let Change::Revert(revert) = change {
            self.lasting.revert(revert, &before, *version);
        }
        let swap = Swap::in_change(change).map(Arc::new);
        made.left.extend(swap.iter().flat_map(|swap| &swap.removed));
        made.left.extend(left_with_tombstones(&before, &snapshot));
        made.left.extend(left_by_masks(&before, &snapshot, change));
        made.left.extend(left_projections(&before, &snapshot, change));
        if let Some(revision) = Revision::in_change(change, &before, &snapshot) {
            let mut changed = snapshot.changed_tables(&before).filter_map(|(_, new)| new);
            let table = changed.find(|table| table.id == revision.table_id);
            made.loaded.extend(
                revision.loaded.iter().filter_map(|&id| Some((table?.id, table?.segments.get(id)?.clone()))),
            );
            made.version.revisions.push(Arc::new(revision));
        }
        if let Change::PassOver { keys } = change
            && let Some(write) = made.version.revisions.last_mut().and_then(Arc::get_mut)
        {
            write.passed_over = Some(keys.clone());
        }
        (made.snapshot, made.version.swap) = (Arc::new(snapshot), swap.or(made.version.swap.take()));
    }

    /// Those of the tables that are gone, and cannot be undropped.
    fn forget_receipts(&mut self, now: &Snapshot) {
        // A table's id is the version that makes it. A checkpoint may have restored receipts under one that is to come.
        let stays =
            |id| id > now.version || now.past.of(id).is_some() || now.tables.values().any(|it| it.id == id);
        self.lasting.statements.retain_tables(stays);
        self.lasting.retain_former(|id, _| stays(id));
        self.lasting.retain_receipts_of_tables(stays);
        self.lasting.descent.retain(|id, _| stays(id));
    }

    /// The table, the id and the receipt of the load that the next change makes, if it makes one.
    fn load_in<'a>(&self, change: &'a Change) -> Option<(&'a String, &'a String, Receipt)> {
        let version = self.latest().version + 1;
        let publication = match change {
            Change::Load { table, load_id, segments, provenance, .. } => {
                let rows = segments.iter().map(|placed| placed.info.stored_rows).sum();
                return Some((
                    &table.name,
                    load_id.as_ref()?,
                    Receipt { rows, version, digest: provenance.digest },
                ));
            }
            Change::ReplaceTable(it) => {
                let rows = it.segments.iter().map(|placed| placed.info.stored_rows).sum();
                return Some((&it.table.name, it.load_id.as_ref()?, Receipt { rows, version, digest: 0 }));
            }
            Change::Revert(revert) => {
                let (id, digest) = revert.id.as_ref()?;
                return Some((&revert.name, id, Receipt { rows: 0, version, digest: *digest }));
            }
            Change::Write(write) if let Some(publication) = &write.publication => publication,
            Change::Write(write) => {
                let receipt = Receipt { rows: write.receipt_rows, version, digest: write.provenance.digest };
                return Some((&write.table.name, write.id.as_ref()?, receipt));
            }
            Change::Publish(publication) => publication,
            Change::Correct { correction, .. } => correction.publication.as_ref()?,
            _ => return None,
        };
        let rows = self.latest().tables.get(&publication.staging)?.rows();
        Some((
            &publication.table.name,
            &publication.load_id,
            Receipt { rows, version, digest: publication.identity },
        ))
    }

    fn forget_before(&mut self, version: u64) {
        if self.versions.forget_before(version) {
            self.departed.retain(|_, it| it.last >= version);
            self.load_ids.retain(|_, last| *last >= version);
        }
    }

    /// The newest version that is certainly `age` old.
    pub(crate) fn as_old_as(&self, age: Duration) -> Option<u64> {
        let mut least_age = Duration::ZERO;
        let is_old = |version: &&Version| {
            let its_age = least_age.max(version.known_since.elapsed());
            least_age = its_age + version.gap;
            its_age >= age
        };
        Some(self.versions.iter().rev().find(is_old)?.number)
    }

    /// The version from which history is needed, so that the loads after `version` can be undone. One that came between another
    /// load and its undo is worked out from before that other one.
    pub(crate) fn needed_to_undo(&self, version: u64) -> u64 {
        // Each undo whose load is yet to be met, and whether a load that needs it has been.
        let (mut needed, mut undos) = (version, Vec::<(&Revision, bool)>::new());
        for revision in self.after(self.oldest()).flat_map(|it| it.revisions.iter().rev()) {
            if revision.undone_load.is_some() && revision.version > version {
                undos.push((revision, false));
            }
            let is_of_table =
                |undo: &Revision| undo.table_id == revision.table_id && revision.load_id.is_some();
            for (_, is_needed) in
                undos.extract_if(.., |(undo, _)| is_of_table(undo) && undo.undone_load == revision.load_id)
            {
                needed = if is_needed { needed.min(revision.version - 1) } else { needed };
            }
            undos
                .iter_mut()
                .for_each(|(undo, is_needed)| *is_needed |= is_of_table(undo) && revision.version > version);
        }
        needed
    }

    /// A checkpoint of that version, unless it is the oldest already.
    pub(crate) fn checkpoint(&self, version: u64) -> Option<(Arc<Snapshot>, Lasting)> {
        let snapshot = self.at(version).filter(|_| version > self.oldest())?;
        let mut lasting = self.lasting.clone();
        retain(&mut lasting.receipts, |_, receipt| receipt.version <= snapshot.version);
        lasting.descent.retain(|_, version| version <= snapshot.version);
        // Those that were restored, ahead of their table, are filed under the version after the one that brought them.
        lasting.retain_former(|id, until| until - u64::from(id >= until) <= snapshot.version);
        lasting.statements.retain_up_to(snapshot.version);
        lasting.lineage.0.retain(|(version, _)| *version <= snapshot.version);
        Some((snapshot, lasting))
    }
}

/// An entry means what it did in the format that it was written in.
fn read_entry(record: &[u8]) -> Result<(Entry, Option<Stamp>)> {
    let entry: Entry = decode(record)?;
    let (stamp, mut change) = match entry.change {
        Change::Stamped(stamp, change) => (Some(stamp), *change),
        unstamped => (None, unstamped),
    };
    if let Change::Revert(revert) = &mut change {
        revert.is_of_format_18 = format_of(record) == 18;
    }
    Ok((Entry { change: change.updated(), ..entry }, stamp))
}

/// The snapshot that an entry made when a history took it in.
pub(crate) fn replayed(before: &Snapshot, record: &[u8]) -> Snapshot {
    let (entry, stamp) = read_entry(record).expect("it has been read before");
    let mut snapshot = Snapshot { version: before.version + 1, ..before.clone() };
    entry.change.parts().iter().for_each(|part| snapshot.amend(part));
    snapshot.keep_past(before, &entry.change, stamp, format_of(record));
    snapshot
}

fn may_end_a_table(change: &Change) -> bool {
    use Change::{Correct, DropTable, Publish, ReplaceTable, Revert};
    matches!(change, Correct { .. } | DropTable { .. } | Publish(_) | ReplaceTable(_) | Revert(_))
}

/// Whether it is a statement or a replacement that leaves none of its table's rows. An upsert leaves their successors.
fn empties(write: &Write, before: &Snapshot) -> bool {
    let segments = before.tables.get(&write.table.name).map(|table| table.segments.len());
    let is_statement = write.rewrite.as_ref().is_some_and(|record| !record.is_empty());
    write.drops_tombstones
        || is_statement && write.added.is_empty() && write.deletes() && segments == Some(write.dropped.len())
}

/// The files of the tombstones that a change has dropped.
fn left_with_tombstones<'a>(before: &'a Snapshot, after: &'a Snapshot) -> impl Iterator<Item = SegmentId> {
    let tables = (after.tables.len() < before.tables.len()).then(|| after.changed_tables(before));
    let is_dropped = |table: &&Arc<Table>| {
        tombstones_owner(&table.name).is_some() && after.tables.values().all(|it| it.id != table.id)
    };
    let dropped = tables.into_iter().flatten().filter_map(|(old, _)| old).filter(is_dropped);
    dropped.flat_map(|table| table.segments.files()).map(|stored| stored.info.id)
}

/// The segments that a write has emptied, and the mask files that no segment lists any more.
fn left_by_masks<'a>(
    before: &'a Snapshot,
    after: &'a Snapshot,
    change: &'a Change,
) -> impl Iterator<Item = SegmentId> + 'a {
    let (table_id, masks, dropped) = match change {
        Change::Write(write) => (Some(write.table_id), &write.masks[..], &write.dropped[..]),
        Change::Replace(Replacement { table_id, .. }) | Change::MergeMasks(MaskMerge { table_id, .. }) => {
            (Some(*table_id), &[][..], &[][..])
        }
        Change::Correct { correction, .. } => (Some(correction.table_id), &[][..], &[][..]),
        _ => (None, &[][..], &[][..]),
    };
    let mut changed = after.changed_tables(before).filter_map(|(old, _)| old);
    let table = changed.find(|table| Some(table.id) == table_id);
    let files = table.into_iter().flat_map(|table| table.segments.mask_files()).map(|file| file.info.id);
    let masked = masks.iter().flat_map(|mask| &mask.segments).map(|(id, _)| *id);
    let touched = files.chain(masked).chain(dropped.iter().copied());
    // Nearly all are still in their table, which spares a look at every other.
    let now = table.and_then(|table| after.tables.get(&table.name));
    let may_have_left = move |id: &SegmentId| now.is_none_or(|table| table.segments.file(*id).is_none());
    touched.filter(may_have_left).filter(|&id| after.segment(id).is_none() && before.segment(id).is_some())
}

/// The segments that a change has taken from projections, other than by compaction.
fn left_projections<'a>(
    before: &'a Snapshot,
    after: &'a Snapshot,
    change: &'a Change,
) -> impl Iterator<Item = SegmentId> + 'a {
    let replaced: Vec<_> = match change {
        Change::Load { refreshes, .. } => refreshes.iter().flat_map(|it| &it.removed).collect(),
        Change::Projection(ProjectionChange::Refresh(refresh)) => refresh.removed.iter().collect(),
        Change::Correct { correction, .. } => {
            correction.deletions.iter().flat_map(|it| &it.removed).collect()
        }
        Change::Write(write) => write.deletions.iter().flat_map(|it| &it.removed).collect(),
        _ => Vec::new(),
    };
    let is_emptied = |old: &&Arc<Projection>| {
        after.projections.get(&old.name).is_none_or(|new| new.stored.id != old.stored.id)
    };
    let emptied = before.projections.values().filter(is_emptied).flat_map(|old| old.stored.segments.iter());
    emptied
        .map(|stored| stored.info.id)
        .chain(replaced.into_iter().copied().filter(|&id| after.segment(id).is_none()))
}

fn may_be_an_upsert(change: &Change) -> bool {
    matches!(change, Change::Write(it) if it.rewrite.is_none() && !primary_key(&it.table.schema).is_empty())
}

/// A record is its format (4 bytes), the checksum of the rest (8 bytes), and the value in postcard.
pub(crate) fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok(record_of(&postcard::to_stdvec(value).map_err(Error::bug)?))
}

pub(crate) fn record_of(body: &[u8]) -> Vec<u8> {
    [&FORMAT.to_le_bytes()[..], &xxh3_64(body).to_le_bytes(), body].concat()
}

pub(crate) fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T> {
    postcard::from_bytes(verified(record)?).map_err(Error::bug)
}

pub(crate) fn encode_checkpoint(snapshot: &Snapshot, lasting: &Lasting) -> Result<Vec<u8>> {
    let Snapshot { replicas, stashed_history, reckonings, people, access, past, .. } = snapshot;
    let since_18 = (snapshot.saved_masks(), &access.writers, snapshot.saved_zones(), &access.schemas);
    let since_19 =
        (past.notes(), &lasting.descent, &lasting.statements, &past.renamings, past.former_readers());
    compressed(&(snapshot, lasting, replicas, stashed_history, reckonings, people, since_18, past, since_19))
}

/// A record whose value is in a zstd frame, as a checkpoint's is from format 18. Neighbouring segments have like statistics.
fn compressed(value: &impl Serialize) -> Result<Vec<u8>> {
    // It can be several times as long as the frame, and is never in memory at once.
    let length: usize = postcard::serialize_with_flavor(value, Size::default()).map_err(Error::bug)?;
    let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
    encoder.set_pledged_src_size(Some(length as u64))?;
    let written = postcard::to_io(value, BufWriter::new(encoder)).map_err(Error::bug)?;
    let frame = written.into_inner().map_err(|failed| failed.into_error())?.finish()?;
    encode(&(length, serde_bytes::Bytes::new(&frame)))
}

fn decompressed(mut body: &[u8]) -> Result<Vec<u8>> {
    let length = take(&mut body)?;
    Ok(zstd::bulk::decompress(postcard::from_bytes(body).map_err(Error::bug)?, length)?)
}

fn decode_checkpoint(record: &[u8]) -> Result<(Snapshot, Lasting)> {
    let (body, format) = (verified(record)?, format_of(record));
    let plain = (format >= 18).then(|| decompressed(body)).transpose()?;
    let mut rest = plain.as_deref().unwrap_or(body);
    let (mut snapshot, mut lasting): (Snapshot, Lasting) = take(&mut rest)?;
    if format >= 15 {
        (snapshot.replicas, snapshot.stashed_history) = take(&mut rest)?;
    }
    if format >= 16 {
        snapshot.reckonings = take(&mut rest)?;
    }
    if format >= 17 {
        snapshot.people = take(&mut rest)?;
    }
    if format >= 18 {
        snapshot.restore_masks(take(&mut rest)?)?;
        Arc::make_mut(&mut snapshot.access).writers = take(&mut rest)?;
        snapshot.restore_zones(take(&mut rest)?);
        Arc::make_mut(&mut snapshot.access).schemas = take(&mut rest)?;
    }
    if format >= 18 && !rest.is_empty() {
        snapshot.restore_past(take(&mut rest)?);
    }
    if format >= 19 {
        snapshot.past.restore_notes(take(&mut rest)?);
        lasting.descent = take(&mut rest)?;
        lasting.statements = take(&mut rest)?;
    }
    if format >= 19 && !rest.is_empty() {
        snapshot.past.renamings = take(&mut rest)?;
        snapshot.past.restore_former_readers(take(&mut rest)?);
    } else {
        snapshot.past.renamings.forget_up_to(snapshot.version);
    }
    Ok((snapshot, lasting))
}

fn format_of(record: &[u8]) -> u32 {
    record.first_chunk().map_or(0, |it| u32::from_le_bytes(*it))
}

/// Decodes the next value of a record, and leaves the rest.
fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<T> {
    let (value, after) = postcard::take_from_bytes(rest).map_err(Error::bug)?;
    *rest = after;
    Ok(value)
}

/// The record's value, still encoded.
pub(crate) fn verified(record: &[u8]) -> Result<&[u8]> {
    let corrupt = || Error::transient(Code::CorruptCatalog, "a record of the catalog is damaged");
    let (format, rest) = record.split_first_chunk().ok_or_else(corrupt)?;
    let (checksum, body) = rest.split_first_chunk().ok_or_else(corrupt)?;
    match u32::from_le_bytes(*format) {
        OLDEST_FORMAT..=FORMAT if xxh3_64(body) == u64::from_le_bytes(*checksum) => Ok(body),
        OLDEST_FORMAT..=FORMAT => Err(corrupt()),
        other => Err(Error::user(
            Code::FormatMismatch,
            format!(
                "the catalog is in format {other} and this Ballpark reads {FORMAT}; run the release that wrote it"
            ),
        )),
    }
}
