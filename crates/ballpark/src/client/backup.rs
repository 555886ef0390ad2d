//! `ballpark backup` and `ballpark restore`.
//!
//! A backup is a folder like a worker's, with one copy of every segment of one snapshot, and `backup.json`,
//! which says what tables they make. Segments never change, so backing up again into the same folder fetches
//! only the new ones. The list is replaced last, in one step, so a backup that is broken off leaves the one
//! before it whole.
//!
//! Restoring is loading: each table's rows are read from the folder and sent as one load. So a backup fits a
//! cluster of any shape. The ids of the original loads come with the rows, so that each still counts once.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use ballpark_catalog::{
    BackedUpAccess, MOST_NAME_BYTES, NO_TABLE, Origin, QUERY_HISTORY, View, is_staging, require_table_name,
    staging_name,
};
use ballpark_cluster::{
    BackedUpTable, Backup, FormerLoads, Publish, ReceiptsToRestore, ViewsToRestore, require_history_columns,
};
use ballpark_error::{Error, Result};
use ballpark_sql::quoted;
use ballpark_storage::{AS_MARKED, SegmentId, Store};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish};
use itertools::Itertools;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use super::connection::{Client, GLANCE, RETRY_PAUSE, send};
use super::digits::thousands;
use super::upload::{Load, Source, naming_files};

const LIST_FILE: &str = Backup::LIST_FILE;
/// A field of the list, which covers all its others. Earlier releases did not write it.
const CHECKSUM: &str = "checksum";
const LOCK_FILE: &str = "backup.lock";
/// They make one entry of the catalog.
const RECEIPTS_AT_ONCE: usize = 10_000;
/// So do as many bytes of the names and versions of a table's files.
const RECORD_BYTES_AT_ONCE: usize = 16 << 20;
const DOWNLOADS_AT_ONCE: usize = 4;
const DOWNLOAD_WITHIN: Duration = Duration::from_secs(300);

pub async fn back_up(client: &Client, dir: &Path, has_moved: bool) -> Result<()> {
    if dir.join("cluster-id").exists() {
        return Err(Error::user(
            "bad_request",
            format!("{} is a worker's folder; choose another", dir.display()),
        ));
    }
    let _alone = lock_to_write(dir)?;
    let earlier = dir.join(LIST_FILE).exists().then(|| read_list(dir)).transpose()?;
    let store = Arc::new(Store::open(dir)?);
    let mut sound = HashSet::new();
    let (backup, failure) = loop {
        let mut backup = list(client).await?;
        let is_empty =
            backup.views.is_empty() && backup.tables.iter().all(|it| it.definition.name == QUERY_HISTORY);
        if is_empty && client.embedded.is_some() {
            let advice = "to back up another, set BALLPARK_URL and BALLPARK_TOKEN";
            return Err(Error::user("bad_request", format!("the embedded cluster has no tables; {advice}")));
        }
        // A cluster that was lost and started afresh must not replace the only copy of what it had.
        if earlier.as_ref().is_some_and(|earlier| !backup.follows(earlier)) {
            let what = "a backup of another cluster or another copy of this one, or of a later snapshot";
            return Err(Error::user(
                "other_cluster",
                format!("{} has {what}; choose another", dir.display()),
            ));
        }
        if !has_moved && earlier.as_ref().is_some_and(|earlier| backup.is_elsewhere_than(earlier)) {
            let what =
                "a backup from when every node had another folder, so this may be a copy of that cluster";
            let advice = "give a copy a folder of its own, or add --moved if the cluster itself has moved";
            return Err(Error::user("other_cluster", format!("{} has {what}; {advice}", dir.display())));
        }
        let mut restores = std::mem::take(&mut backup.unfinished_restores).into_iter();
        if let Some((note, _)) =
            restores.find(|(_, of)| earlier.as_ref().is_some_and(|it| it.identity() == *of))
        {
            let advice = format!("run it again, or give it up with DROP TABLE {}", quoted(&note));
            return Err(Error::user(
                "busy",
                format!("a restore from {} has not ended; {advice}", dir.display()),
            ));
        }
        // What a backup that failed has left may be all that fills the disk.
        keep_only(&store, all_segment_ids(earlier.iter().chain([&backup]))?)?;
        let copied = tokio::select! {
            copied = copy_all(client, &backup, &store, &mut sound) => copied,
            never = pin(client, backup.snapshot) => match never {},
        };
        match copied {
            Ok(unread) => {
                let failure = leave_out(unread, &mut backup, earlier.as_ref())?;
                break (backup, failure);
            }
            // The pin was lost, or the log has gone too far on. Most of what it fetched is in the next one too.
            Err(error) if error.code == "snapshot_gone" => {}
            Err(error) => return Err(error),
        }
    };

    let mut list = tempfile::NamedTempFile::new_in(dir)?;
    let mut fields = serde_json::to_value(&backup).map_err(Error::bug)?;
    fields[CHECKSUM] = checksum(&fields).into();
    list.write_all(&serde_json::to_vec_pretty(&fields).map_err(Error::bug)?)?;
    list.as_file().sync_all()?;
    list.persist(dir.join(LIST_FILE)).map_err(|failed| failed.error)?;
    File::open(dir)?.sync_all()?;

    keep_only(&store, all_segment_ids([&backup])?)?;
    let rows = thousands(backup.tables.iter().map(|table| table.rows).sum::<u64>());
    println!("Backed up {} tables and {rows} rows, as of snapshot {}.", backup.tables.len(), backup.snapshot);
    failure.map_or(Ok(()), Err)
}

/// A table that cannot be read must not keep the others from being saved, nor may it lose an earlier backup of its own.
/// Returns the error to end with, once the rest is written.
fn leave_out(
    unread: BTreeMap<String, Error>,
    backup: &mut Backup,
    earlier: Option<&Backup>,
) -> Result<Option<Error>> {
    let Some(cause) = unread.values().next().cloned() else { return Ok(None) };
    let unsaved = backup.tables.extract_if(.., |table| unread.contains_key(&table.definition.name));
    let unsaved: HashSet<_> = unsaved.flat_map(|table| table.segments).collect();
    backup.left_out = unread.into_keys().collect();
    let names = backup.left_out.iter().join(", ");
    if backup.tables.iter().all(|table| table.segments.is_empty()) {
        return Err(cause.during(names));
    }
    // One that was saved then may since have taken the name of one that was not.
    let is_saved_again = |old: &BackedUpTable| {
        backup.tables.iter().any(|it| it.definition.name == old.definition.name)
            && !old.segments.iter().any(|id| unsaved.contains(id))
    };
    if earlier
        .is_some_and(|it| !backup.left_out.is_subset(&it.left_out) || !it.tables.iter().all(is_saved_again))
    {
        let advice = "to save the other tables, back up into a new folder";
        return Err(cause.during(format!("{names} cannot be read, so the earlier backup stays; {advice}")));
    }
    Ok(Some(cause.during(format!("the backup lacks {names}"))))
}

fn all_segment_ids<'a>(backups: impl IntoIterator<Item = &'a Backup>) -> Result<Vec<SegmentId>> {
    let tables = backups.into_iter().flat_map(|backup| &backup.tables);
    Ok(tables.map(segment_ids).collect::<Result<Vec<_>>>()?.concat())
}

fn keep_only(store: &Store, ids: Vec<SegmentId>) -> Result<()> {
    let listed: HashSet<_> = ids.into_iter().collect();
    store.list()?.iter().filter(|kept| !listed.contains(&kept.id)).try_for_each(|old| store.remove(old.id))
}

/// A backup removes the files that its own list does not name, so nothing else may use the folder meanwhile.
fn lock_to_write(dir: &Path) -> Result<File> {
    fs::create_dir_all(dir)?;
    let lock = File::options().append(true).create(true).open(dir.join(LOCK_FILE))?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::Error(error)) => Err(Error::from(error).during(dir.display())),
        Err(TryLockError::WouldBlock) => Err(Error::user(
            "busy",
            format!("another backup or a restore is using {}; try again once it has ended", dir.display()),
        )),
    }
}

/// Waits for a backup that is under way. A folder that has no lock, and in which we cannot make one, takes no backup either.
fn lock_to_read(dir: &Path) -> Result<Option<File>> {
    read_list(dir)?;
    let path = dir.join(LOCK_FILE);
    let Ok(lock) =
        File::open(&path).or_else(|_| File::options().read(true).append(true).create(true).open(&path))
    else {
        return Ok(None);
    };
    if let Err(TryLockError::WouldBlock) = lock.try_lock_shared() {
        eprintln!("Waiting for a backup into {} to end.", dir.display());
        lock.lock_shared()?;
    }
    Ok(Some(lock))
}

/// Keeps the snapshot's files on the cluster, through whichever coordinator answers.
async fn pin(client: &Client, snapshot: u64) -> Infallible {
    loop {
        let coordinator = client.choose_alive(GLANCE).await;
        let request = client.request(coordinator, Method::GET, &["pins", &snapshot.to_string()]);
        let holding = async {
            let mut reply = send(coordinator, request).await?;
            while let Ok(Some(_)) = reply.chunk().await {}
            Ok(())
        };
        _ = client.while_alive(coordinator, holding).await;
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

/// Adds to those that are known to be `sound` in the folder. The new ones come first, since compaction soon replaces them.
/// Returns the tables that have a segment which no worker can give.
async fn copy_all(
    client: &Client,
    backup: &Backup,
    store: &Arc<Store>,
    sound: &mut HashSet<SegmentId>,
) -> Result<BTreeMap<String, Error>> {
    let mut due = Vec::new();
    for table in &backup.tables {
        due.extend(segment_ids(table)?.into_iter().map(|id| (id, &table.definition.name)));
    }
    due.retain(|&(id, _)| !(sound.contains(&id) && store.keeps(id)));
    due.sort_by_cached_key(|&(id, _)| store.keeps(id));
    let bar = ProgressBar::new(due.len() as u64).with_finish(ProgressFinish::AndClear);
    let unread = Mutex::new(BTreeMap::new());
    let due = due.into_iter().filter(|(_, table)| !unread.lock().contains_key(*table));
    let copy = async |(id, table)| (id, table, copy(client, backup.snapshot, id, store.clone()).await);
    let mut copies = stream::iter(due).map(copy).buffer_unordered(DOWNLOADS_AT_ONCE);
    while let Some((id, table, copied)) = copies.next().await {
        match copied {
            Ok(()) => _ = sound.insert(id),
            Err(error) if error.code == "no_copy" => _ = unread.lock().insert(String::clone(table), error),
            Err(error) => return Err(error),
        }
        bar.inc(1);
    }
    Ok(unread.lock().clone())
}

/// Fetches a segment, unless the folder has a sound copy.
async fn copy(client: &Client, snapshot: u64, id: SegmentId, store: Arc<Store>) -> Result<()> {
    let folder = store.clone();
    if spawn_blocking(move || folder.get(id).ok()??.verify().ok()).await.map_err(Error::bug)?.is_some() {
        return Ok(());
    }
    let bytes = download(client, &["backup", &snapshot.to_string(), &id.to_string()]).await?;
    spawn_blocking(move || store.put(id, &bytes)).await.map_err(Error::bug)?
}

async fn list(client: &Client) -> Result<Backup> {
    serde_json::from_slice(&download(client, &["backup"]).await?).map_err(Error::bug)
}

/// Waits for a coordinator for as long as it is alive.
async fn download(client: &Client, path: &[&str]) -> Result<Bytes> {
    let mut failures = 0;
    loop {
        let coordinator = client.choose_alive(GLANCE).await;
        let request = client.request(coordinator, Method::GET, path);
        let download = async {
            let reply = send(coordinator, request.timeout(DOWNLOAD_WITHIN)).await?;
            reply.bytes().await.map_err(|error| coordinator.broken(error))
        };
        failures += 1;
        match client.while_alive(coordinator, download).await {
            Err(error) if error.is_transient() && failures < client.first_attempts() => {
                coordinator.note_failure()
            }
            outcome => return outcome,
        }
    }
}

/// Restores the tables named, or else all of them with the views, projections, settings and saved queries. None of the
/// tables may exist, unless this same restore made them and was broken off. A backup that lacks the ids of its loads is refused, unless it is to be restored `without_load_ids`.
pub async fn restore(client: &Client, dir: &Path, names: &[String], without_load_ids: bool) -> Result<()> {
    let _unchanging = lock_to_read(dir)?;
    let backup = read_list(dir)?;
    let identity = backup.identity();
    let Backup {
        mut tables,
        views,
        admins_views,
        projections,
        mut closed,
        mut access,
        starts,
        cluster,
        snapshot,
        left_out,
        ..
    } = backup;
    for name in left_out.iter().filter(|name| names.is_empty() || names.contains(name)) {
        eprintln!("warning: the backup lacks {}, which could not be read then", super::printable_lines(name));
    }
    if !without_load_ids && starts.is_empty() && tables.iter().all(|table| table.receipts.is_empty()) {
        let message = "an earlier release's command made this backup without the ids of the loads, so a load that is in it \
                       counts twice if it is sent again; back up again with this release, or add --without-load-ids";
        return Err(Error::user("bad_backup", message));
    }
    if let Some(name) = names.iter().find(|name| tables.iter().all(|table| table.definition.name != **name)) {
        return Err(Error::user("unknown_table", format!("the backup has no table {name}")));
    }
    tables.retain(|table| names.is_empty() || names.contains(&table.definition.name));
    // Earlier releases allowed some names, time columns and changes of the history's columns that are refused now.
    let mut names = names.to_vec();
    let is_misnamed = |BackedUpTable { definition: it, .. }: &BackedUpTable| {
        require_table_name(&it.name).and(require_history_columns(&it.name, Some(&it.schema))).is_err()
    };
    for table in tables.iter_mut().filter(|table| is_misnamed(table)) {
        let suffix = if is_staging(&table.definition.name) { "restored" } else { "(restored)" };
        let mut name = format!("{} {suffix}", table.definition.name);
        if require_table_name(&name).is_err() {
            name = format!("{name:.100} {:016x} {suffix}", xxh3_64(name.as_bytes()));
        }
        let old = std::mem::replace(&mut table.definition.name, name.clone());
        names.iter_mut().filter(|it| **it == old).for_each(|it| it.clone_from(&name));
        let readers = closed.remove(&old);
        closed.extend(readers.map(|readers| (name, readers)));
    }
    for table in tables.iter_mut().map(|table| &mut table.definition) {
        if let Err(error) = table.require_fit_time_column() {
            let warning = format!("{} is restored with no time column: {error}", table.name);
            eprintln!("warning: {}", super::printable_lines(warning));
            table.time_column = None;
        }
        // Their names go into a URL, as the table's does.
        for (role, column) in [("shard key", &mut table.shard_key), ("time column", &mut table.time_column)] {
            if column.take_if(|at| table.schema.field(*at).name().len() > MOST_NAME_BYTES).is_some() {
                let warning = format!("{} is restored with no {role}: its name is too long", table.name);
                eprintln!("warning: {}", super::printable_lines(warning));
            }
        }
    }
    // A cluster makes this table for itself, within minutes of starting.
    let may_have_own = |name: &String| names.is_empty() && name == QUERY_HISTORY;
    tables.sort_by_key(|table| !may_have_own(&table.definition.name));
    let time_limits = names.is_empty().then(|| access.take_time_limits()).flatten();
    let progress = Unfinished::of((cluster, snapshot, &names), time_limits);
    let (is_resumed, mut are_in) = (progress.is_noted(client).await?, HashSet::new());
    for table in &tables {
        let name = &table.definition.name;
        if is_resumed && client.sources(name, Some(&load_id_of(table))).await?.has_load {
            are_in.insert(name.clone());
        } else if !may_have_own(name) && client.schema(name).await?.is_some() {
            let advice = "drop it, or name the tables to restore";
            return Err(Error::user("table_exists", format!("table {name} already exists; {advice}")));
        }
    }

    // Before any rows, so that what was closed is never open.
    if names.is_empty() {
        if !is_resumed {
            client.put(&["access"], &access).await?;
        }
        // A cluster that is closed by default takes none of those grants, and its default readers may be others.
        for (name, readers) in access.closed().filter(|(name, _)| *name != QUERY_HISTORY) {
            closed.entry(name.clone()).or_insert_with(|| readers.clone());
        }
    }
    closed.retain(|name, _| names.is_empty() || names.contains(name));
    if !closed.is_empty() && !is_resumed {
        client.put(&["access", "readers"], &closed).await?;
    }
    // On a second run, the tables of the first would be taken for the cluster's own.
    if names.is_empty() && !views.is_empty() && !is_resumed {
        let unread = closed.iter().filter(|(_, readers)| readers.is_empty()).map(|(name, _)| name.clone());
        let asking = ViewsToRestore { views: views.clone(), unread: unread.collect(), restored: None };
        warn_closed(
            close_views(client, asking).await?,
            "it reads something of this cluster's own that is closed",
        );
    }
    progress.note(client, &identity).await?;
    let mut held = BTreeSet::new();
    if names.is_empty() && !views.is_empty() {
        held = client.put(&["access", "placeholders"], &views).await?.json().await.map_err(Error::bug)?;
    }
    for table in &tables {
        let definition = &table.definition;
        let pass_over = || {
            println!(
                "This cluster keeps its own {QUERY_HISTORY}. For the backup's, drop it and restore that table by name."
            )
        };
        // The retention is a change of its own, which is owed for as long as this is noted.
        let owed = Unfinished::of((&progress.key, &definition.name), None);
        if are_in.contains(&definition.name) {
            println!("An earlier run has restored {}.", super::printable_lines(&definition.name));
            if owed.is_noted(client).await? {
                if !has_retention(client, &definition.name).await? {
                    restore_retention(client, table).await?;
                }
                owed.end(client).await?;
            }
            continue;
        }
        if may_have_own(&definition.name) && client.schema(QUERY_HISTORY).await?.is_some() {
            pass_over();
            continue;
        }
        let owed = table.retention.is_some().then_some(owed);
        if let Some(owed) = &owed {
            owed.note(client, &identity).await?;
        }
        match restore_rows(client, dir, table).await {
            Err(error) if error.code == "table_exists" && may_have_own(&definition.name) => pass_over(),
            // Nothing has begun that a second run would have to carry on.
            Err(error) if is_broken(&error) && !names.is_empty() && !is_resumed && are_in.is_empty() => {
                for note in owed.into_iter().chain([progress]) {
                    _ = note.end(client).await;
                }
                return Err(error.during(&definition.name));
            }
            rows => {
                let rows = thousands(rows.map_err(|error| error.during(&definition.name))?);
                are_in.insert(definition.name.clone());
                println!("Restored {rows} rows into {}.", super::printable_lines(&definition.name));
                restore_retention(client, table).await?;
            }
        }
        if let Some(owed) = owed {
            owed.end(client).await?;
        }
    }
    if !names.is_empty() {
        if !(views.is_empty() && projections.is_empty()) {
            println!(
                "Views and projections are restored only with a whole backup. {LIST_FILE} has their SQL."
            );
        }
        return progress.end(client).await;
    }
    for (name, rest) in projections {
        match client.execute(format!("CREATE PROJECTION IF NOT EXISTS {} {rest}", quoted(&name))).await {
            Err(error) if is_broken(&error) => {
                eprintln!(
                    "warning: the projection {}",
                    super::printable_lines(format!("{name} is not restored: {error}"))
                )
            }
            made => made?,
        }
    }
    for (name, sql) in views.iter().filter(|_| admins_views.is_none()) {
        if ballpark_sql::names_in(sql).iter().any(|name| closed.contains_key(name)) {
            let why = "since the backup does not say who made it; read its SQL, and replace it to trust it";
            eprintln!(
                "warning: the view {} shares nothing that is closed, {why}",
                super::printable_lines(name)
            );
        }
    }
    if views.is_empty() {
        return progress.end(client).await;
    }
    // This is for what the cluster had before the placeholders, or what was then on its way in.
    let mut restored = BTreeSet::from_iter(tables.into_iter().map(|table| table.definition.name));
    let asking =
        |restored| ViewsToRestore { views: views.clone(), unread: BTreeSet::new(), restored: Some(restored) };
    let mut tampered = close_views(client, asking(restored.clone())).await?;
    let mut missing = views.clone();
    if is_resumed {
        let made = list(client).await?.views;
        missing.retain(|name, sql| {
            made.get(name).is_none_or(|it| Origin::split_from(it).0 != Origin::split_from(sql).0)
        });
    }
    restored.extend(restore_views(client, missing, admins_views.as_ref(), &held).await?);
    for name in held.difference(&restored) {
        client.execute(format!("DROP VIEW IF EXISTS {}", quoted(name))).await?;
    }
    tampered.extend(close_views(client, asking(restored)).await?);
    warn_closed(
        tampered,
        "it reads something closed together with something that is not as the backup has it",
    );
    progress.end(client).await
}

/// An empty staging table, which tells a restore that was broken off from one that ended and is being repeated by mistake.
struct Unfinished {
    key: String,
    /// They come last, or they would stop the restore's own statements.
    time_limits: Option<BackedUpAccess>,
}

impl Unfinished {
    fn of(command: impl std::fmt::Debug, time_limits: Option<BackedUpAccess>) -> Self {
        Self { key: format!("{:012x} end", xxh3_64(format!("{command:?}").as_bytes()) >> 16), time_limits }
    }

    async fn is_noted(&self, client: &Client) -> Result<bool> {
        Ok(client.schema(&staging_name(Backup::UNFINISHED, &self.key)).await?.is_some())
    }

    async fn note(&self, client: &Client, backup: &str) -> Result<()> {
        if self.is_noted(client).await? {
            return Ok(());
        }
        let schema = Schema::new(vec![Field::new(backup, DataType::Boolean, true)]);
        make_note(client, Backup::UNFINISHED, &self.key, schema.into()).await
    }

    async fn end(self, client: &Client) -> Result<()> {
        if let Some(limits) = &self.time_limits {
            client.put(&["access"], limits).await?;
        }
        let statement =
            format!("DROP TABLE IF EXISTS {}", quoted(&staging_name(Backup::UNFINISHED, &self.key)));
        match client.execute(statement.clone()).await {
            Err(error) if error.code == "timeout" => {
                eprintln!("warning: all is restored; finish with {statement}")
            }
            dropped => dropped?,
        }
        Ok(())
    }
}

/// Whether running the restore again would not help the view or projection.
fn is_broken(error: &Error) -> bool {
    !error.is_transient()
        && !["timeout", "cancelled", ballpark_memory::OUT_OF_MEMORY].contains(&error.code.as_str())
}

async fn make_note(client: &Client, table: &str, key: &str, schema: SchemaRef) -> Result<()> {
    let load = Load { table: table.into(), staging: Some(key.into()), ..Load::default() };
    client.load(&load, || Ok(no_rows(schema.clone()))).await.map(drop)
}

/// The schema of a load that restores a table with these files.
fn as_backed_up(schema: &Schema, files: &BTreeMap<String, String>) -> SchemaRef {
    let mut schema = Arc::unwrap_or_clone(naming_files(schema, files));
    schema.metadata.insert(AS_MARKED.into(), "true".into());
    schema.into()
}

fn no_rows(schema: SchemaRef) -> Source {
    Source { schema, batches: Box::new(std::iter::empty()) }
}

async fn restore_retention(client: &Client, table: &BackedUpTable) -> Result<()> {
    let retention = table.retention.as_deref().map(ballpark_plan::with_units);
    // Going over the same days again gives the table its pace.
    let days = table.earlier_days.iter().chain(&table.newest_day).map(|day| ("newest_day", day));
    for (option, value) in Vec::from_iter(days.chain(retention.iter().map(|it| ("retention", it)))) {
        let (name, value) = (quoted(&table.definition.name), value.replace('\'', "''"));
        client.execute(format!("ALTER TABLE {name} SET ({option} = '{value}')")).await?;
    }
    Ok(())
}

async fn has_retention(client: &Client, name: &str) -> Result<bool> {
    Ok(list(client).await?.tables.iter().any(|it| it.definition.name == name && it.retention.is_some()))
}

/// Two restores that race load the table once. Receipts that wait for another backup's rows stay apart.
fn load_id_of(table: &BackedUpTable) -> String {
    let identity = xxh3_64(format!("{:?}", (&table.definition.name, &table.receipts)).as_bytes());
    format!("{} {identity:016x}", Backup::LOAD_ID)
}

/// Makes the table, with all that lets its loads count once. Returns how many rows it has.
async fn restore_rows(client: &Client, dir: &Path, table: &BackedUpTable) -> Result<u64> {
    let (definition, ids, load_id) = (&table.definition, segment_ids(table)?, load_id_of(table));
    for (key, files) in &table.notes {
        make_note(client, &definition.name, key, as_backed_up(&definition.schema, files)).await?;
    }
    let name_of = |column: Option<usize>| column.map(|column| definition.schema.field(column).name().clone());
    let former = table.former.iter().flat_map(|FormerLoads { table, receipts }| {
        let some = |receipts: &[String]| FormerLoads { table: table.clone(), receipts: receipts.into() };
        receipts.chunks(RECEIPTS_AT_ONCE).map(some).map(ReceiptsToRestore::Former)
    });
    let all = table.receipts.chunks(RECEIPTS_AT_ONCE).map(|some| ReceiptsToRestore::Any(some.into()));
    for receipts in Vec::from_iter(former.chain(all)) {
        let path = ["loads", &load_id, "receipts"];
        client.put(&path, &receipts).await?;
    }
    let load = Load {
        table: definition.name.clone(),
        table_id: Some(NO_TABLE),
        since: Some(client.sources(&definition.name, None).await?.snapshot),
        shard_key: name_of(definition.shard_key),
        time_column: name_of(definition.time_column),
        load_id: Some(load_id.clone()),
        ..Load::default()
    };
    let source = |files: &BTreeMap<String, String>| {
        let (dir, schema) = (dir.to_owned(), definition.schema.clone());
        let batches = ids.clone().into_iter().flat_map(move |id| -> Box<dyn Iterator<Item = _> + Send> {
            match Store::peek(&dir, id) {
                Ok(segment) => Box::new(Arc::new(segment).batches(&schema).map(|batch| compacted(&batch?))),
                Err(error) => Box::new(std::iter::once(Err(error))),
            }
        });
        Ok(Source { schema: as_backed_up(&definition.schema, files), batches: Box::new(batches) })
    };
    let pieces = pieces_of(&table.files);
    if pieces.len() <= 1 {
        return Ok(client.load(&load, || source(&table.files)).await?.rows);
    }
    // As in a long load, the parts gather in a staging table, so the rows and their record still arrive together.
    let key = format!("{:012x}", xxh3_64(format!("{:?}", (&load_id, &table.segments)).as_bytes()) >> 16);
    let part = |number: usize| Load {
        staging: Some(key.clone()),
        load_id: Some(format!("{load_id} {number}")),
        ..load.clone()
    };
    client.load(&part(0), || source(&BTreeMap::new())).await?;
    for (number, files) in (1..).zip(pieces) {
        client.load(&part(number), || Ok(no_rows(as_backed_up(&definition.schema, &files)))).await?;
    }
    let digest = client.sources(&staging_name(&definition.name, &key), None).await?.provenance.digest;
    let Load { table_id, since, .. } = load;
    let publish = Publish { staging: key, digest, table_id, since, load_id, ..Publish::default() };
    Ok(client.publish(&definition.name, &publish).await?.rows)
}

fn pieces_of(files: &BTreeMap<String, String>) -> Vec<BTreeMap<String, String>> {
    let mut bytes = 0;
    let pieces = files.clone().into_iter().chunk_by(|(name, version)| {
        bytes += name.len() + version.len();
        bytes / RECORD_BYTES_AT_ONCE
    });
    pieces.into_iter().map(|(_, files)| files.collect()).collect()
}

async fn close_views(client: &Client, views: ViewsToRestore) -> Result<BTreeSet<String>> {
    client.put(&["access", "views"], &views).await?.json().await.map_err(Error::bug)
}

fn warn_closed(views: BTreeSet<String>, why: &str) {
    for name in views {
        eprintln!("warning: the view {} is restored closed, since {why}", super::printable_lines(&name));
    }
}

/// Each batch would otherwise be sent with the whole dictionary of each of its columns.
fn compacted(batch: &RecordBatch) -> Result<RecordBatch> {
    Ok(RecordBatch::try_new(batch.schema(), batch.columns().iter().map(ballpark_memory::compact).collect())?)
}

/// A view can be made only after those that it reads, so each round makes the ones that can be made. Returns their names.
async fn restore_views(
    client: &Client,
    views: BTreeMap<String, String>,
    admins: Option<&BTreeSet<String>>,
    held: &BTreeSet<String>,
) -> Result<Vec<String>> {
    let (mut waiting, mut made) = (Vec::from_iter(views), Vec::new());
    loop {
        let mut refused = Vec::new();
        for (name, sql) in &waiting {
            let author = match admins {
                Some(admins) if admins.contains(name) => "",
                Some(_) => View::OF_ANOTHER_AUTHOR,
                None => View::OF_AN_UNKNOWN_AUTHOR,
            };
            let verb = if held.contains(name) { "CREATE OR REPLACE" } else { "CREATE" };
            let statement = format!("{author}{verb} VIEW {} AS {}", quoted(name), Origin::ensure_in(sql));
            match client.execute(statement).await {
                Err(error) if is_broken(&error) => refused.push(((name.clone(), sql.clone()), error)),
                outcome => outcome.map(|()| made.push(name.clone()))?,
            }
        }
        if refused.len() == waiting.len() {
            // It may have been broken before the backup, by dropping its table.
            refused.iter().for_each(|((name, _), error)| {
                eprintln!(
                    "warning: the view {}",
                    super::printable_lines(format!("{name} is not restored: {error}"))
                )
            });
            return Ok(made);
        }
        waiting = refused.into_iter().map(|(view, _)| view).collect();
    }
}

fn read_list(dir: &Path) -> Result<Backup> {
    let path = dir.join(LIST_FILE);
    let unusable =
        |why: &dyn std::fmt::Display| Error::user("bad_backup", format!("{}: {why}", path.display()));
    let mut list: serde_json::Value =
        serde_json::from_slice(&fs::read(&path).map_err(|error| unusable(&error))?)
            .map_err(|error| unusable(&error))?;
    if list["format"] != Backup::FORMAT {
        let (theirs, ours) = (&list["format"], Backup::FORMAT);
        return Err(unusable(&format!("it is in format {theirs}, and this Ballpark reads {ours}")));
    }
    let written = list.as_object_mut().and_then(|fields| fields.shift_remove(CHECKSUM));
    if written.is_some_and(|written| written != checksum(&list)) {
        let advice = format!("if it was edited on purpose, remove its `{CHECKSUM}`");
        return Err(unusable(&format!("it is damaged; use another backup, or {advice}")));
    }
    serde_json::from_value(list).map_err(|error| unusable(&error))
}

fn checksum(list: &serde_json::Value) -> String {
    format!("{:016x}", xxh3_64(list.to_string().as_bytes()))
}

fn segment_ids(table: &BackedUpTable) -> Result<Vec<SegmentId>> {
    table.segments.iter().map(|id| id.parse()).collect()
}
