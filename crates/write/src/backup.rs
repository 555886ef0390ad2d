//! The cluster's side of a backup: a list of one snapshot's segments, and the file of each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use arrow::temporal_conversions::date32_to_datetime;
use ballpark_catalog::{
    AccessChange, BackedUpAccess, Change, Definition, History, Origin, PUBLIC, QUERY_HISTORY,
    RestoredReceipt, Retention, SavedStatement, SchemaChange, Snapshot, Stored, Table, View,
    is_staged_by_a_load, is_temporary, personal_schema_of, staging_name,
};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::BackedUpSegment;
use ballpark_storage::SegmentId;
use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Writes;
use crate::access::Caller;
use crate::correct::Rule;

/// How the SQL begins of a view that holds the place of a backup's. There is no such column, so it cannot be read.
const PLACEHOLDER: &str = "SELECT \"the restore of this view has not ended\" FROM ";

/// Every table, at one snapshot.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub format: u32,
    pub cluster: uuid::Uuid,
    pub snapshot: u64,
    /// When it was made, in seconds since 1970, by the later of the cluster's clock and the command's. Older backups do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made: Option<u64>,
    /// The versions that its place kept beside it, since a store's listing may lack one. Older backups do not say.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub kept: BTreeSet<u64>,
    /// Every other version up to this one had been pruned, whether or not its list was still there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pruned: Option<u64>,
    /// How many workers could copy its files side by side. No place's list has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub workers: Option<usize>,
    /// What tells the cluster from a copy of it that has gone its own way: see [`History::starts`]. Older backups do not say.
    #[serde(default)]
    pub starts: BTreeMap<u64, String>,
    /// The last version that the catalog could not have lost since. Older backups do not say.
    #[serde(default)]
    pub witnessed: Option<u64>,
    /// Why this may not be the cluster's newest version. No backup is made of such a list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// When the folder was made of each node that answered, in nanoseconds after 1970. Older backups do not say.
    #[serde(default)]
    pub folders: BTreeSet<String>,
    pub tables: Vec<BackedUpTable>,
    /// The tables that it lacks, since some of their rows had no copy in reach.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub left_out: BTreeSet<String>,
    /// The [`BackedUpTable::id`] of each of those. Older backups do not say.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub left_out_ids: BTreeSet<u64>,
    /// The notes of the restores that have not ended, each with the [`Self::identity`] of its backup. No folder's list has these.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unfinished_restores: BTreeMap<String, String>,
    pub views: BTreeMap<String, String>,
    /// Those of them that an admin is known to have made. Older backups do not say.
    pub admins_views: Option<BTreeSet<String>>,
    /// Those that an admin created, each as what follows its name in CREATE PROJECTION. They are built again.
    pub projections: BTreeMap<String, String>,
    /// The readers of each table and view that not everybody may read.
    pub closed: BTreeMap<String, BTreeSet<String>>,
    /// All the grants, and everybody's settings and saved queries.
    pub access: BackedUpAccess,
    /// Those with an id that were no change of rows. They would otherwise take effect again if they were sent again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub statements: Vec<SavedStatement>,
}

#[derive(Serialize, Deserialize)]
pub struct BackedUpTable {
    #[serde(flatten)]
    pub definition: Definition,
    /// It outlasts a renaming, and no later table of the same name has it. Older backups do not say.
    #[serde(default)]
    pub id: Option<u64>,
    pub rows: u64,
    /// The loader who made it, and so may drop it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Without these, `ballpark sync` would load them all again after a restore.
    pub files: BTreeMap<String, String>,
    /// One for each load, which would otherwise count again if it were sent again. Older backups have none.
    #[serde(default)]
    pub receipts: Vec<String>,
    /// Some of those again, by the columns that the table had for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<FormerLoads>,
    /// The files of the notes that interrupted commands keep their load ids in, by each one's staging key.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub notes: BTreeMap<String, BTreeMap<String, String>>,
    pub retention: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_gap_days: Option<u32>,
    /// The date that its retention counts back from, which a restore confirms.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newest_day: Option<String>,
    /// In its place, that of a count which is not established yet. A restore confirms nothing by it, and only keeps a gap after it held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unconfirmed_day: Option<String>,
    /// Oldest rows first, so that loading them in this order makes narrow time bands again. Each is its id, then
    /// those of its mask files, then its map of columns if it has one. A release that knows neither cannot read such an entry, and so
    /// brings back no deleted row or column.
    pub segments: Vec<String>,
    /// The segments of its deleted keys, as a restore finds them in the list.
    #[serde(skip)]
    pub deleted_keys: Vec<String>,
}

/// Loads that went in before their table's columns were changed. A repeat of one is compared in the columns that it had.
#[derive(Clone, Serialize, Deserialize)]
pub struct FormerLoads {
    pub table: Definition,
    pub receipts: Vec<String>,
}

/// Some of those of a backup's table. The former ones must all come first.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum ReceiptsToRestore {
    Any(Vec<String>),
    Former(FormerLoads),
}

#[derive(Serialize, Deserialize)]
pub struct ViewsToRestore {
    /// As in a [`Backup`].
    pub views: BTreeMap<String, String>,
    /// The names that it has closed to everybody, as it does a view that had stopped lending.
    pub unread: BTreeSet<String>,
    /// Once its tables are in: their names, and those of the views that have been made so far.
    #[serde(default)]
    pub restored: Option<BTreeSet<String>>,
}

impl Backup {
    /// How the id begins of a load that restores a table.
    pub const LOAD_ID: &str = "restored from a backup";
    pub const LIST_FILE: &str = "backup.json";
    /// The commands that read only 9 would remove files of the versions that a place keeps.
    pub const FORMAT: u32 = 10;
    pub const OLDEST_FORMAT: u32 = 9;
    /// The note of a restore is a staging table of this name, whose column is named after the backup.
    pub const UNFINISHED: &str = "unfinished restore";

    pub fn identity(&self) -> String {
        Self::identity_of(self.cluster, self.snapshot)
    }

    pub fn identity_of(cluster: uuid::Uuid, snapshot: u64) -> String {
        format!("snapshot {snapshot} of {cluster}")
    }

    /// A restore that sends no receipts has the bare prefix as its load's id.
    pub fn require_receipts(load_id: &str) -> Result<()> {
        if load_id == Self::LOAD_ID {
            let message = "this `ballpark restore` is of an earlier release, and would leave out the ids of the loads, so that \
                           one that is sent again would count twice; restore with the cluster's own release";
            return Err(Error::user(Code::BadRequest, message));
        }
        Ok(())
    }

    /// Whether no node runs in a folder of that one's. Nothing tells whether the cluster has moved, or this is a copy of it.
    pub fn is_elsewhere_than(&self, earlier: &Self) -> bool {
        !self.folders.is_empty() && !earlier.folders.is_empty() && self.folders.is_disjoint(&earlier.folders)
    }

    /// Whether all that had been acknowledged by that one's snapshot is in this one's past.
    pub fn follows(&self, earlier: &Self) -> bool {
        let past = earlier.witnessed.unwrap_or(earlier.snapshot);
        self.cluster == earlier.cluster
            && self.snapshot >= past
            && (earlier.starts.is_empty() || self.starts.range(..=past).eq(earlier.starts.range(..=past)))
    }
}

/// Ends the receipt of a load whose rows are no longer in its table.
const TAKEN_OUT: &str = " taken out";

fn entry_of(stored: &Arc<Stored>) -> String {
    let map = stored.info.columns.map().map(|map| serde_json::json!(map).to_string());
    stored.files().map(|file| file.info.id.to_string()).chain(map).join(" ")
}

impl BackedUpTable {
    pub fn segment_files(&self) -> Result<Vec<BackedUpSegment>> {
        self.segments.iter().map(|entry| BackedUpSegment::parse(entry)).collect()
    }

    /// The longest gap in its days that its retention passes.
    pub fn max_gap(&self) -> i64 {
        let retention =
            self.retention.clone().map(|interval| Retention { interval, max_gap_days: self.max_gap_days });
        Rule::of(retention.as_ref()).max_gap
    }

    /// Its segments and their mask files, each once.
    pub fn file_ids(&self) -> Result<Vec<SegmentId>> {
        let files = self.segment_files()?.into_iter().flat_map(|it| it.masks.into_iter().chain([it.id]));
        Ok(files.unique().collect())
    }

    fn of(table: &Table, history: &History) -> Self {
        let (mut receipts, mut former) = (Vec::new(), Vec::<FormerLoads>::new());
        for (RestoredReceipt { id, rows, digest, is_taken_out }, then) in history.receipts_of(table.id) {
            let receipt = format!("{id:x} {rows:x} {digest:x}{}", if is_taken_out { TAKEN_OUT } else { "" });
            if let Some(then) = then {
                match former.iter_mut().find(|it| it.table == *then) {
                    Some(loads) => loads.receipts.push(receipt.clone()),
                    None => former.push(FormerLoads { table: then.clone(), receipts: vec![receipt.clone()] }),
                }
            }
            receipts.push(receipt);
        }
        let time =
            |stored: &&Arc<Stored>| table.time_column.and_then(|column| stored.info.columns.of(column).range);
        let segments = table.segments.iter().sorted_by_cached_key(time);
        let segments = segments.map(entry_of).collect();
        let (files, retention) =
            (table.provenance.files.clone().into_iter().collect(), table.retention.as_ref());
        let staged = history.latest().tables.values().filter(|it| it.name.starts_with(&table.name));
        let notes = staged.filter_map(|note| {
            let key = note
                .name
                .strip_prefix(staging_name(&table.name, "").strip_suffix(')')?)?
                .strip_suffix(')')?;
            let is_note = key.ends_with(" end") && is_staged_by_a_load(&note.name);
            is_note.then(|| (key.to_owned(), note.provenance.files.clone().into_iter().collect()))
        });
        let count = retention.and(history.latest().reckonings.get(&table.id));
        let day_if = |is_established: bool| {
            let count = count.filter(|it| Rule::of(retention).is_established(it) == is_established)?;
            Some(date32_to_datetime(count.day.try_into().ok()?)?.date().to_string())
        };
        Self {
            notes: notes.collect(),
            definition: table.definition(),
            id: Some(table.id),
            owner: history.latest().access.schemas.owners.get(&table.id).cloned(),
            rows: table.rows(),
            files,
            receipts,
            former,
            retention: retention.map(|it| it.interval.clone()),
            max_gap_days: retention.and_then(|it| it.max_gap_days),
            newest_day: day_if(true),
            unconfirmed_day: day_if(false),
            segments,
            deleted_keys: Vec::new(),
        }
    }
}

/// The views that come to name something closed which they do not lend. A restored view is made of that, and would.
/// So would one that reads something closed, once it or a view under it is among those whose meaning has `changed`.
fn unsound_views(snapshot: &Snapshot, mut changed: BTreeSet<String>) -> BTreeSet<&String> {
    let views = snapshot.views.iter().map(|(name, view)| (name, view, ballpark_sql::names_in(&view.sql)));
    let (views, mut unsound) = (Vec::from_iter(views), BTreeSet::new());
    let is_closed = |name: &String| {
        (snapshot.tables.contains_key(name) || snapshot.views.contains_key(name))
            && !snapshot.access.readers_of(name).contains(PUBLIC)
    };
    while let Some((name, ..)) =
        views.iter().find(|(name, _, names)| !changed.contains(*name) && !names.is_disjoint(&changed))
    {
        changed.insert((*name).clone());
    }
    while let Some((name, ..)) = views.iter().find(|(name, view, names)| {
        let lends = |it: &str| view.lends(it, snapshot) && !changed.contains(*name);
        !unsound.contains(name) && names.iter().any(|it| unsound.contains(it) || is_closed(it) && !lends(it))
    }) {
        unsound.insert(*name);
    }
    unsound
}

/// The views of a backup that would lend something which this cluster had before.
fn lending_its_own(mut views: BTreeMap<String, String>, now: &Snapshot) -> BTreeSet<String> {
    views.retain(|name, _| now.require_unused(name).is_ok());
    let is_closed = |name: &String| {
        // Every cluster comes to have a history of its own.
        (name == QUERY_HISTORY || now.require_unused(name).is_err())
            && !now.access.readers_of(name).contains(PUBLIC)
    };
    let reached = reached_by(&views).into_iter().filter(|(_, names)| names.iter().any(is_closed));
    reached.map(|(name, _)| name.clone()).collect()
}

/// Those that read something closed together with something that is not as the backup has it. Whoever decides what a view's
/// filter reads decides what it shares, and until the view is made nothing keeps a loader from that.
fn tampered_with(
    mut views: BTreeMap<String, String>,
    restored: &BTreeSet<String>,
    now: &Snapshot,
    history: &History,
) -> BTreeSet<String> {
    let is_alike = |name: &String, sql: &String| {
        now.views.get(name).is_some_and(|view| {
            let is_by_another = view.author().is_some() && !view.is_restored();
            restored.contains(name) || view.sql == Origin::split_from(sql).0 && !is_by_another
        })
    };
    views.retain(|name, sql| now.require_unused(name).is_ok() || is_alike(name, sql));
    let is_other = |name: &&String| match now.tables.get(*name) {
        Some(table) => *name != QUERY_HISTORY && !(restored.contains(*name) && history.is_as_made(table.id)),
        None => now.views.contains_key(*name) && !views.contains_key(*name),
    };
    let is_closed = |name: &String| {
        (now.require_unused(name).is_err() || views.contains_key(name))
            && !now.access.readers_of(name).contains(PUBLIC)
    };
    let tampered = reached_by(&views).into_iter().filter(|(view, names)| {
        (restored.contains(*view) || !now.views.contains_key(*view))
            && names.iter().filter(is_other).any(|other| names.iter().any(|it| it != other && is_closed(it)))
    });
    tampered.map(|(name, _)| name.clone()).collect()
}

fn without_placeholders(snapshot: &Snapshot) -> Snapshot {
    let mut rest = snapshot.clone();
    Arc::make_mut(&mut rest.views)
        .retain(|_, view| !(view.is_an_admins() && view.sql.starts_with(PLACEHOLDER)));
    rest
}

/// All that each view names, by itself or through the others.
fn reached_by(views: &BTreeMap<String, String>) -> Vec<(&String, BTreeSet<String>)> {
    let named: BTreeMap<_, _> = views.iter().map(|(name, sql)| (name, ballpark_sql::names_in(sql))).collect();
    let reached = |view| {
        let (mut reached, mut waiting) = (BTreeSet::new(), vec![view]);
        while let Some(next) = waiting.pop() {
            waiting
                .extend(named.get(next).into_iter().flatten().filter(|it| reached.insert(String::clone(it))));
        }
        (view, reached)
    };
    views.keys().map(reached).collect()
}

impl Writes {
    pub async fn backup(&self, caller: &Caller) -> Result<Backup> {
        let asked = Instant::now();
        self.snapshot_to_read(false).await?;
        let doubt = match self.require_not_replaced(asked).await {
            Ok(()) => None,
            Err(error) if error.code == Code::CatalogUnavailable => Some(error.to_string()),
            Err(error) => return Err(error),
        };
        let folders = self.folders().await;
        let known = self.catalog.known();
        let changed = self.plan_aside(caller, move || Ok(ballpark_sql::changed_views(&known))).await?;
        let backup = self.listed(changed, caller);
        // A version that the catalog loses would make this cluster seem another to the next backup.
        self.offer_to_witnesses(backup.snapshot).await;
        Ok(Backup { witnessed: Some(self.last_witnessed().min(backup.snapshot)), doubt, folders, ..backup })
    }

    async fn folders(&self) -> BTreeSet<String> {
        let now = self.catalog.known();
        let nodes = now.workers.iter().map(|(name, it)| (name, &it.address)).chain(&*now.coordinators);
        let answers =
            join_all(nodes.map(|(name, address)| self.health_of(name, address)).collect_vec()).await;
        let made = answers.into_iter().filter_map(|it| it.ok()?.folder_made?.duration_since(UNIX_EPOCH).ok());
        made.map(|it| it.as_nanos().to_string()).collect()
    }

    fn listed(&self, changed_views: BTreeSet<String>, caller: &Caller) -> Backup {
        // The tables must be of the very version that the receipts are of.
        let history = self.catalog.referenced();
        let snapshot = history.latest();
        let tables = snapshot
            .tables
            .values()
            .filter(|table| !is_staged_by_a_load(&table.name) && !is_temporary(&table.name))
            .map(|table| BackedUpTable::of(table, &history))
            .collect();
        let cluster = uuid::Uuid::from_u128(self.catalog.cluster());
        let names = snapshot
            .tables
            .keys()
            .chain(snapshot.views.keys())
            .filter(|name| !is_staged_by_a_load(name) && personal_schema_of(name).is_none());
        // Only the caller knows which groups the views' authors are in.
        let seen = caller.sight_of(snapshot, snapshot);
        let unsound = unsound_views(&seen, changed_views);
        let readers = names.map(|name| match unsound.contains(name) {
            true => (name.clone(), BTreeSet::new()),
            false => (name.clone(), snapshot.access.readers_of(name).clone()),
        });
        let created = snapshot.projections.values().filter(|it| it.reason.is_none());
        let admins_views = snapshot.views.iter().filter(|(_, view)| view.is_an_admins());
        let notes = snapshot
            .tables
            .values()
            .filter(|it| is_staged_by_a_load(&it.name) && it.name.starts_with(Backup::UNFINISHED));
        Backup {
            unfinished_restores: notes
                .filter_map(|it| Some((it.name.clone(), it.schema.fields().first()?.name().clone())))
                .collect(),
            admins_views: Some(admins_views.map(|(name, _)| name.clone()).collect()),
            projections: created
                .map(|it| (it.name.clone(), ballpark_plan::spelled(&it.definition)))
                .collect(),
            closed: readers.filter(|(_, readers)| !readers.contains(PUBLIC)).collect(),
            format: Backup::FORMAT,
            cluster,
            snapshot: snapshot.version,
            made: UNIX_EPOCH.elapsed().ok().map(|it| it.as_secs()),
            kept: BTreeSet::new(),
            pruned: None,
            workers: Some(snapshot.workers.len()),
            witnessed: None,
            doubt: None,
            folders: BTreeSet::new(),
            starts: history.starts().map(|(version, number)| (version, format!("{number:x}"))).collect(),
            tables,
            left_out: BTreeSet::new(),
            left_out_ids: BTreeSet::new(),
            views: snapshot
                .views
                .iter()
                .map(|(name, view)| (name.clone(), view.backed_up(snapshot)))
                .collect(),
            access: snapshot.access.backed_up(),
            statements: history.saved_statements(),
        }
    }

    pub async fn restore_access(&self, mut access: BackedUpAccess, caller: &Caller) -> Result<()> {
        let latest = self.catalog.latest().await?;
        access.spare(latest.tables.keys().filter(|name| *name != QUERY_HISTORY), &latest.access.writers);
        access.narrow_to(&latest.access);
        let change = AccessChange::Restore(access);
        if caller.require_not_shut_out(&latest.access.after(&change)).is_err() {
            let advice = format!("first ALTER USER \"{}\" SET max_queries = off", caller.grantee());
            return Err(Error::user(
                Code::BadRequest,
                format!("the backup's settings would shut you out; {advice}"),
            ));
        }
        self.define(Change::Access(change)).await
    }

    /// Takes the `owner` of a backup's table, once that is restored.
    pub async fn restore_owner(&self, table: &str, owner: String) -> Result<()> {
        let table_id = self.catalog.latest().await?.table(table)?.id;
        self.define(Change::Schema(SchemaChange::SetOwner { table_id, owner })).await
    }

    /// Comes after the grants, and before any table or view of the backup is made. Whatever the grants say, it closes the views
    /// that nobody could read, and those that would lend something of this cluster's own. It returns the latter.
    ///
    /// Asked again with what has been `restored`, it closes and returns those that somebody may have widened meanwhile.
    pub async fn close_views(
        &self,
        ViewsToRestore { views, mut unread, restored }: ViewsToRestore,
    ) -> Result<Vec<String>> {
        self.catalog.latest().await?;
        let history = self.catalog.referenced();
        let now = &without_placeholders(history.latest());
        unread.retain(|name| views.contains_key(name) && now.require_unused(name).is_ok());
        let lending = match restored {
            None => lending_its_own(views, now),
            Some(restored) => tampered_with(views, &restored, now, &history),
        };
        let relations = unread.union(&lending).cloned().collect_vec();
        if !relations.is_empty() {
            let grantees =
                relations.iter().flat_map(|name| now.access.readers_of(name)).unique().cloned().collect();
            self.define(Change::Access(AccessChange::Grant { relations, grantees, may_read: false })).await?;
        }
        Ok(lending.into_iter().collect())
    }

    /// Only a view keeps loaders from what it reads, and a backup's views are made last. So until then each that reads something
    /// closed has a placeholder, which names the same. Returns the names that are so held.
    pub async fn hold_places(&self, views: BTreeMap<String, String>) -> Result<Vec<String>> {
        let latest = self.catalog.latest().await?;
        let (now, mut held) = (without_placeholders(&latest), Vec::new());
        for (name, reached) in reached_by(&views) {
            let is_closed = |name: &String| !now.access.readers_of(name).contains(PUBLIC);
            if reached.len() < 2 || !reached.iter().any(is_closed) || now.require_unused(name).is_err() {
                continue;
            }
            let sql =
                format!("{PLACEHOLDER}{}", reached.iter().map(|it| ballpark_sql::quoted(it)).join(", "));
            let (view, or_replace) = (View::new(sql, reached, &now), latest.views.contains_key(name));
            match self.define(Change::CreateView { name: name.clone(), view, or_replace }).await {
                Err(error) if !error.is_transient() => {
                    tracing::warn!(name, %error, "could not hold the place of a view")
                }
                made => made.map(|()| held.push(name.clone()))?,
            }
        }
        Ok(held)
    }

    /// Takes some of the `receipts` of a backup's table, for the load that is to restore it.
    pub async fn restore_receipts(&self, load_id: String, receipts: ReceiptsToRestore) -> Result<()> {
        let (receipts, former) = match receipts {
            ReceiptsToRestore::Any(receipts) => (receipts, None),
            ReceiptsToRestore::Former(FormerLoads { table, receipts }) => (receipts, Some(table)),
        };
        let lacks =
            |table: &Definition| table.shard_key.max(table.time_column) >= Some(table.schema.fields().len());
        if former.as_ref().is_some_and(lacks) {
            return Err(Error::user(Code::BadBackup, "the former columns of a table are damaged"));
        }
        let read = |text: &String| {
            let is_taken_out = text.ends_with(TAKEN_OUT);
            let (id, rows, digest) = text
                .trim_end_matches(TAKEN_OUT)
                .split(' ')
                .map(|it| u128::from_str_radix(it, 16).ok())
                .collect_tuple()?;
            Some(RestoredReceipt { id: id?, rows: rows?.try_into().ok()?, digest: digest?, is_taken_out })
        };
        let receipts = receipts.iter().map(read).collect::<Option<_>>();
        let receipts =
            receipts.ok_or_else(|| Error::user(Code::BadBackup, "the receipt of a load is damaged"))?;
        self.define(Change::Receipts { load_id, receipts, former }).await
    }

    pub async fn restore_statements(&self, statements: Vec<SavedStatement>) -> Result<()> {
        self.define(Change::RestoreStatements(statements)).await
    }

    pub async fn segment_file(&self, snapshot: u64, id: SegmentId) -> Result<Bytes> {
        self.catalog.latest().await?;
        self.file_of(&self.listed_file(snapshot, id).await?).await
    }

    /// A segment or a mask file that the snapshot has, or that the latest one still does.
    pub(super) async fn listed_file(&self, snapshot: u64, id: SegmentId) -> Result<Arc<Stored>> {
        let latest = self.catalog.known();
        let listing = if latest.segment(id).is_some() { latest } else { self.catalog.at(snapshot).await? };
        let unknown = || Error::user(Code::NotFound, format!("snapshot {snapshot} has no segment {id}"));
        listing.segment(id).cloned().ok_or_else(unknown)
    }
}
