//! `ballpark restore`.
//!
//! Restoring is loading: each table's live rows are read from the place and go in as one load. So a backup fits a
//! cluster of any shape. The ids of the original loads come with the rows, so that each still counts once.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;

use arrow_schema::{DataType, Field, Schema, SchemaRef};
use ballpark_catalog::{
    BackedUpAccess, MOST_NAME_BYTES, NO_TABLE, Origin, QUERY_HISTORY, SavedStatement, View, is_staging,
    require_table_name, staging_name, tombstones_name, tombstones_owner, tombstones_staging_key,
};
use ballpark_cluster::{
    BackedUpTable, Backup, FormerLoads, Loaded, Publish, ReceiptsToRestore, ViewsToRestore,
    require_history_columns,
};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{File, Reading};
use ballpark_server::ImportRequest;
use ballpark_sql::quoted;
use ballpark_storage::{AS_MARKED, Store, key_names};
use futures::TryStreamExt;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::super::connection::Client;
use super::super::digits::thousands;
use super::super::update::Query;
use super::super::upload::{Load, Source, naming_files};
use super::super::{announced_client, printable_lines};
use super::place::{Place, sizes_in};
use super::readers::Readers;
use super::{list, whole_of};

const LIST_FILE: &str = Backup::LIST_FILE;
const MOST_ATTEMPTS: usize = 5;
/// They make one entry of the catalog.
const RECEIPTS_AT_ONCE: usize = 10_000;
/// So do as many bytes of the names and versions of a table's files.
const RECORD_BYTES_AT_ONCE: usize = 16 << 20;
/// And the ids of as many statements.
const STATEMENTS_AT_ONCE: usize = 1_000;

#[derive(clap::Args)]
pub struct Options {
    /// A folder, or a place such as s3://bucket/backups
    place: PathBuf,
    tables: Vec<String>,
    /// The version to restore, in place of the newest
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Only list the versions
    #[arg(long, conflicts_with_all = ["tables", "version"])]
    list: bool,
    /// Another name for the one table that is named
    #[arg(long = "as", value_name = "NAME", requires = "tables")]
    new_name: Option<String>,
    // Gains the rows of a backup that an earlier release's command made. Off because a load that is retried after the
    // restore would count twice. Turn it on when there is no newer backup. See
    // journal/bugs/an-earlier-command-drops-load-ids.md.
    /// Accept a backup that lacks the ids of its loads. Such a load counts twice if it is sent again
    #[arg(long)]
    without_load_ids: bool,
}

pub async fn restore(
    Options { place, mut tables, version, list, new_name, without_load_ids }: Options,
) -> Result<()> {
    let place = Place::new(&place)?;
    if list {
        println!("{}", place.describe()?);
        return Ok(());
    }
    let client = announced_client()?;
    // No lock is left in a folder that has no backup.
    place.version(version)?;
    let _unchanging = place.lock_to_read()?;
    let mut backup = place.version(version)?;
    let command =
        Vec::from_iter(tables.iter().cloned().chain(new_name.iter().map(|it| format!("--as {it}"))));
    if version.is_none()
        && let Some(begun) = version_begun(&client, &place, &backup, &command).await?
    {
        println!(
            "This finishes the restore of version {begun}. For the newest, give --version {}.",
            backup.snapshot
        );
        backup = place.version(Some(begun))?;
    }
    for name in &mut tables {
        if backup.tables.iter().all(|table| table.definition.name != *name) {
            *name = client.stored_name(name).await?;
        }
    }
    let mut readers = Readers::of(&backup, tables.is_empty());
    if let Some(new_name) = new_name {
        let [name] = &mut tables[..] else {
            return Err(Error::user(Code::BadRequest, "--as gives a name to one table; name just that one"));
        };
        require_table_name(&new_name)?;
        let new_name = client.stored_name(&new_name).await?;
        rename(&mut backup, name, &new_name)?;
        readers.rename(name, &new_name);
        *name = new_name;
    }
    restore_from(&client, &place, (backup, readers), (&tables, &command), without_load_ids).await
}

/// The earlier version that the same `command` was restoring when it was broken off, if a backup has been made since.
async fn version_begun(
    client: &Client,
    place: &Place,
    newest: &Backup,
    command: &[String],
) -> Result<Option<u64>> {
    for version in [newest.snapshot].into_iter().chain(place.earlier(Some(newest))?.into_iter().rev()) {
        if Unfinished::of((newest.cluster, version, command), None).is_noted(client).await? {
            return Ok(Some(version).filter(|it| *it != newest.snapshot));
        }
    }
    Ok(None)
}

/// Leaves the backup only this table and its deleted keys, under the new name.
fn rename(backup: &mut Backup, old: &str, new: &str) -> Result<()> {
    require_table_name(new)?;
    if tombstones_owner(old).is_some() || backup.tables.iter().all(|table| table.definition.name != old) {
        return Err(Error::user(Code::UnknownTable, format!("the backup has no table {old}")));
    }
    backup.tables.retain(|table| table.definition.name == old || whole_of(&table.definition.name) == old);
    for table in &mut backup.tables {
        table.definition.name = if table.definition.name == old { new.into() } else { tombstones_name(new) };
        table.notes.clear();
    }
    Ok(())
}

/// Restores the tables named, or else all of them with the views, projections, settings and saved queries. None of the
/// tables may exist, unless this same restore made them and was broken off. A backup that lacks the ids of its loads is refused, unless it is to be restored `without_load_ids`.
async fn restore_from(
    client: &Client,
    place: &Place,
    (backup, mut readers): (Backup, Readers),
    (names, command): (&[String], &[String]),
    without_load_ids: bool,
) -> Result<()> {
    let identity = backup.identity();
    let Backup {
        mut tables,
        views,
        admins_views,
        projections,
        closed,
        mut access,
        mut statements,
        starts,
        cluster,
        snapshot,
        left_out,
        ..
    } = backup;
    for name in left_out.iter().filter(|name| names.is_empty() || names.contains(name)) {
        eprintln!("warning: the backup lacks {}, which could not be read then", printable_lines(name));
    }
    if !without_load_ids && starts.is_empty() && tables.iter().all(|table| table.receipts.is_empty()) {
        let message = "an earlier release's command made this backup without the ids of the loads, so a load that is in it \
                       counts twice if it is sent again; back up again with this release, or add --without-load-ids";
        return Err(Error::user(Code::BadBackup, message));
    }
    if let Some(name) = names.iter().find(|name| tables.iter().all(|table| table.definition.name != **name)) {
        return Err(Error::user(Code::UnknownTable, format!("the backup has no table {name}")));
    }
    let is_named = |name: &str| names.iter().any(|it| it == name || it == whole_of(name));
    tables.retain(|table| names.is_empty() || is_named(&table.definition.name));
    // Earlier releases allowed some names, time columns and changes of the history's columns that are refused now.
    let mut names = names.to_vec();
    let keyed = tables.iter().map(|it| &it.definition).filter(|it| !key_names(&it.schema).is_empty());
    let keyed = HashSet::<String>::from_iter(keyed.map(|it| it.name.clone()));
    let is_misnamed = |BackedUpTable { definition: it, .. }: &BackedUpTable| {
        require_table_name(&it.name).and(require_history_columns(&it.name, Some(&it.schema))).is_err()
            || tombstones_owner(&it.name).is_some_and(|owner| !keyed.contains(owner))
    };
    for table in tables.iter_mut().filter(|table| is_misnamed(table)) {
        let suffix = if is_staging(&table.definition.name) { "restored" } else { "(restored)" };
        let mut name = format!("{} {suffix}", table.definition.name);
        if require_table_name(&name).is_err() {
            name = format!("{name:.100} {:016x} {suffix}", xxh3_64(name.as_bytes()));
        }
        let old = std::mem::replace(&mut table.definition.name, name.clone());
        names.iter_mut().filter(|it| **it == old).for_each(|it| it.clone_from(&name));
        readers.rename(&old, &name);
    }
    for table in tables.iter_mut().map(|table| &mut table.definition) {
        if let Err(error) = table.require_fit_time_column() {
            let warning = format!("{} is restored with no time column: {error}", table.name);
            eprintln!("warning: {}", printable_lines(warning));
            table.time_column = None;
        }
        // Their names go into a URL, as the table's does.
        for (role, column) in [("shard key", &mut table.shard_key), ("time column", &mut table.time_column)] {
            if column.take_if(|at| table.schema.field(*at).name().len() > MOST_NAME_BYTES).is_some() {
                let warning = format!("{} is restored with no {role}: its name is too long", table.name);
                eprintln!("warning: {}", printable_lines(warning));
            }
        }
    }
    let of_owner =
        |it: &BackedUpTable| Some((tombstones_owner(&it.definition.name)?.to_owned(), it.segments.clone()));
    let mut deleted_keys = BTreeMap::from_iter(tables.iter().filter_map(of_owner));
    for table in &mut tables {
        table.deleted_keys = deleted_keys.remove(&table.definition.name).unwrap_or_default();
    }
    // A cluster makes this table for itself, within minutes of starting.
    let may_have_own = |name: &String| names.is_empty() && name == QUERY_HISTORY;
    // A feed may go on as soon as its table is there, so the keys that were deleted are staged before that.
    let turn = |name: &String| (!may_have_own(name), tombstones_owner(name).is_none());
    tables.sort_by_key(|table| turn(&table.definition.name));
    let time_limits = names.is_empty().then(|| access.take_time_limits()).flatten();
    let progress = Unfinished::of((cluster, snapshot, command), time_limits);
    let (is_resumed, mut are_in) = (progress.is_noted(client).await?, HashSet::new());
    for table in &tables {
        let name = &table.definition.name;
        if is_resumed && client.sources(name, Some(&load_id_of(table))).await?.has_load {
            are_in.insert(name.clone());
        } else if !may_have_own(name) && exists(client, name).await? {
            let advice = "drop it, or name the tables to restore";
            return Err(Error::user(Code::TableExists, format!("table {name} already exists; {advice}")));
        }
    }

    // Before any rows, so that what was closed is never open.
    if names.is_empty() && !is_resumed {
        client.put(&["access"], &access).await?;
    }
    let schemas = access.schemas().filter(|it| names.iter().any(|name| name.starts_with(&format!("{it}."))));
    let schemas = schemas.collect_vec();
    for schema in &schemas {
        client.execute(format!("CREATE SCHEMA IF NOT EXISTS {}", quoted(schema))).await?;
    }
    let due = tables.iter().map(|it| &it.definition.name).filter(|name| !are_in.contains(*name)).collect();
    readers.close(client, &due, (!is_resumed, &schemas)).await?;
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
    statements.retain(|it| names.is_empty() || names.iter().any(|name| it.is_about(name)));
    for some in statements.chunks(STATEMENTS_AT_ONCE) {
        client.put(&["statements"], &some.to_vec()).await?;
    }
    let mut held = BTreeSet::new();
    if names.is_empty() && !views.is_empty() {
        held = client.put(&["access", "placeholders"], &views).await?.json()?;
    }
    for table in &tables {
        let definition = &table.definition;
        let pass_over = || {
            println!(
                "This cluster keeps its own {QUERY_HISTORY}. For the backup's, drop it and restore that table by name."
            )
        };
        // The owner and the retention are changes of their own, which are owed for as long as this is noted.
        let owed = Unfinished::of((&progress.key, &definition.name), None);
        if let Some(owner) = tables.iter().find(|it| tombstones_name(&it.definition.name) == definition.name)
        {
            if !are_in.contains(&owner.definition.name) {
                let client = readers.client_for(client, &owner.definition.name).await?;
                stage_tombstones(&client, place, table, owner)
                    .await
                    .map_err(|it| it.during(&definition.name))?;
            }
            continue;
        }
        if are_in.contains(&definition.name) {
            println!("An earlier run has restored {}.", printable_lines(&definition.name));
            free_later_ids(client, &definition.name, &statements).await?;
            if owed.is_noted(client).await? {
                restore_owner(client, table).await?;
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
        let owed = (table.owner.is_some() || table.retention.is_some()).then_some(owed);
        if let Some(owed) = &owed {
            owed.note(client, &identity).await?;
        }
        match restore_closed(client, place, table, &readers).await {
            Err(error) if error.code == Code::TableExists && may_have_own(&definition.name) => pass_over(),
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
                println!("Restored {rows} rows into {}.", printable_lines(&definition.name));
                free_later_ids(client, &definition.name, &statements).await?;
                restore_owner(client, table).await?;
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
                    printable_lines(format!("{name} is not restored: {error}"))
                )
            }
            made => made?,
        }
    }
    for (name, sql) in views.iter().filter(|_| admins_views.is_none()) {
        if ballpark_sql::names_in(sql).iter().any(|name| closed.contains_key(name)) {
            let why = "since the backup does not say who made it; read its SQL, and replace it to trust it";
            eprintln!("warning: the view {} shares nothing that is closed, {why}", printable_lines(name));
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
            Err(error) if error.code == Code::Timeout => {
                eprintln!("warning: all is restored; finish with {statement}")
            }
            dropped => dropped?,
        }
        Ok(())
    }
}

/// Of a stored name. If no table bears it, the same text may mean another, as `public.t` does.
async fn exists(client: &Client, name: &str) -> Result<bool> {
    Ok(client.schema(name).await?.is_some() && client.stored_name(name).await? == name)
}

/// Whether running the restore again would not help the view or projection.
fn is_broken(error: &Error) -> bool {
    !error.is_transient() && ![Code::Timeout, Code::Cancelled, Code::OutOfMemory].contains(&error.code)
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

/// Leaves a restored table's name only the ids of the backup's statements, in one step.
async fn free_later_ids(client: &Client, table: &str, saved: &[SavedStatement]) -> Result<()> {
    let Some(id) = client.sources(table, None).await?.table_id else { return Ok(()) };
    let own = saved.iter().filter(|it| it.subject.name() == Some(table)).cloned();
    let all = [SavedStatement::none_since_backup_of(table, id)].into_iter().chain(own).collect_vec();
    client.put(&["statements"], &all).await.map(drop)
}

async fn restore_owner(client: &Client, table: &BackedUpTable) -> Result<()> {
    let Some(owner) = &table.owner else { return Ok(()) };
    client.put(&["access", "owners", &table.definition.name], owner).await.map(drop)
}

async fn restore_retention(client: &Client, table: &BackedUpTable) -> Result<()> {
    let option = |name: &str, value: &str| format!("{name} = '{}'", value.replace('\'', "''"));
    let newest_day = day_to_confirm(client, table).await?.map(|day| option("newest_day", day));
    let retention = table.retention.as_ref().map(|interval| {
        let max_gap = table.max_gap_days.map(|days| format!(", max_gap = '{days} days'"));
        option("retention", &ballpark_plan::with_units(interval)) + &max_gap.unwrap_or_default()
    });
    for options in [newest_day, retention].into_iter().flatten() {
        client.execute(format!("ALTER TABLE {} SET ({options})", quoted(&table.definition.name))).await?;
    }
    Ok(())
}

/// A backup may be made after the table has lost the rows of its counted day, and before its retention has seen that. To confirm
/// the day then would confirm the last one before it that has rows, however far back. An unconfirmed day is given only if no row
/// precedes it, and then only holds the count back.
async fn day_to_confirm<'a>(client: &Client, table: &'a BackedUpTable) -> Result<Option<&'a String>> {
    let definition = &table.definition;
    let day = table.newest_day.as_ref().or(table.unconfirmed_day.as_ref());
    let Some((day, column)) = day.zip(definition.time_column) else {
        return Ok(table.newest_day.as_ref());
    };
    let days = format!("CAST({} AS DATE)", quoted(definition.schema.field(column).name()));
    let (name, date, gap) =
        (quoted(&definition.name), format!("DATE '{}'", day.replace('\'', "''")), table.max_gap());
    let sql = match table.newest_day {
        Some(_) => format!(
            "SELECT 1 FROM {name} WHERE {days} <= {date} HAVING MAX({days}) < {date} - INTERVAL '{gap} days'"
        ),
        None => format!("SELECT 1 FROM {name} WHERE {days} <= {date} LIMIT 1"),
    };
    let is_stale =
        client.query(Query::new(sql)).try_fold(false, async |_, last| Ok(!last.rows.is_empty())).await?;
    Ok(Some(day).filter(|_| !is_stale))
}

async fn has_retention(client: &Client, name: &str) -> Result<bool> {
    Ok(list(client).await?.tables.iter().any(|it| it.definition.name == name && it.retention.is_some()))
}

/// Two restores that race load the table once. Receipts and deleted keys that wait for another backup's rows stay apart.
fn load_id_of(table: &BackedUpTable) -> String {
    let identity = xxh3_64(
        format!("{:?}{}", (&table.definition.name, &table.receipts), table.deleted_keys.concat()).as_bytes(),
    );
    format!("{} {identity:016x}", Backup::LOAD_ID)
}

/// They wait for the load that makes their `owner`, which takes them in the same step.
async fn stage_tombstones(
    client: &Client,
    place: &Place,
    table: &BackedUpTable,
    owner: &BackedUpTable,
) -> Result<()> {
    let staging = Some(tombstones_staging_key(&load_id_of(owner)));
    let load = Load { staging, ..load_of(client, table).await? };
    load_rows(client, &load, place, table, &BTreeMap::new()).await.map(drop)
}

async fn load_of(client: &Client, table: &BackedUpTable) -> Result<Load> {
    let definition = &table.definition;
    let name_of = |column: Option<usize>| column.map(|column| definition.schema.field(column).name().clone());
    Ok(Load {
        table: definition.name.clone(),
        table_id: Some(NO_TABLE),
        since: Some(client.sources(&definition.name, None).await?.snapshot),
        shard_key: name_of(definition.shard_key),
        time_column: name_of(definition.time_column),
        primary_key: key_names(&definition.schema),
        load_id: Some(load_id_of(table)),
        ..Load::default()
    })
}

/// A REVOKE on the table that it is a copy of turns the load back, and its name is then closed further.
async fn restore_closed(
    client: &Client,
    place: &Place,
    table: &BackedUpTable,
    readers: &Readers,
) -> Result<u64> {
    let mut attempts = 1..MOST_ATTEMPTS;
    loop {
        let client = readers.client_for(client, whole_of(&table.definition.name)).await?;
        match restore_rows(&client, place, table).await {
            Err(error) if error.code == Code::Overtaken && attempts.next().is_some() => {}
            outcome => return outcome,
        }
    }
}

/// Makes the table, with all that lets its loads count once. Returns how many rows it has.
async fn restore_rows(client: &Client, place: &Place, table: &BackedUpTable) -> Result<u64> {
    let (definition, load_id) = (&table.definition, load_id_of(table));
    for (key, files) in &table.notes {
        make_note(client, &definition.name, key, as_backed_up(&definition.schema, files)).await?;
    }
    let former = table.former.iter().flat_map(|FormerLoads { table, receipts }| {
        let some = |receipts: &[String]| FormerLoads { table: table.clone(), receipts: receipts.into() };
        receipts.chunks(RECEIPTS_AT_ONCE).map(some).map(ReceiptsToRestore::Former)
    });
    let all = table.receipts.chunks(RECEIPTS_AT_ONCE).map(|some| ReceiptsToRestore::Any(some.into()));
    for receipts in Vec::from_iter(former.chain(all)) {
        let path = ["loads", &load_id, "receipts"];
        client.put(&path, &receipts).await?;
    }
    let load = load_of(client, table).await?;
    let pieces = pieces_of(&table.files);
    if pieces.len() <= 1 {
        return Ok(load_rows(client, &load, place, table, &table.files).await?.rows);
    }
    // As in a long load, the parts gather in a staging table, so the rows and their record still arrive together.
    let key = format!("{:012x}", xxh3_64(format!("{:?}", (&load_id, &table.segments)).as_bytes()) >> 16);
    let part = |number: usize| Load {
        staging: Some(key.clone()),
        load_id: Some(format!("{load_id} {number}")),
        ..load.clone()
    };
    load_rows(client, &part(0), place, table, &BTreeMap::new()).await?;
    for (number, files) in (1..).zip(pieces) {
        client.load(&part(number), || Ok(no_rows(as_backed_up(&definition.schema, &files)))).await?;
    }
    let digest = client.sources(&staging_name(&definition.name, &key), None).await?.provenance.digest;
    let Load { table_id, since, .. } = load;
    let publish = Publish { staging: key, digest, table_id, since, load_id, ..Publish::default() };
    Ok(client.publish(&definition.name, &publish).await?.rows)
}

/// `sources` are the files that are to count as loaded. Workers read a bucket for themselves, if they may.
async fn load_rows(
    client: &Client,
    load: &Load,
    place: &Place,
    table: &BackedUpTable,
    sources: &BTreeMap<String, String>,
) -> Result<Loaded> {
    let (segments, columns) = (table.segment_files()?, &table.definition.schema);
    let schema = as_backed_up(columns, sources);
    let bucket = match place {
        Place::Bucket(bucket) => bucket,
        Place::Folder(dir) => {
            let source = || {
                let (dir, columns) = (dir.clone(), columns.clone());
                let batches = segments.clone().into_iter().flat_map(move |segment| {
                    let dir = dir.clone();
                    segment.batches(&columns, move |id| Store::peek(&dir, id).map(Arc::new))
                });
                Ok(Source { schema: schema.clone(), batches: Box::new(batches) })
            };
            return client.load(load, source).await;
        }
    };
    let sizes = sizes_in(bucket)?;
    let entries = table.segments.iter().zip(&segments);
    let files =
        entries.map(|(entry, it)| File::backed_up(bucket, entry, sizes.get(&it.id).copied().unwrap_or(0)));
    let reading = Arc::new(Reading::of_a_backup(as_backed_up(columns, &BTreeMap::new())));
    let import = ImportRequest { files: files.collect(), reading, sources: Some(sources.clone()) };
    if !import.files.is_empty() {
        match client.import(load, &import, drop).await {
            Err(error) if error.code == Code::Forbidden => {
                eprintln!("The rows go through this machine, since {}.", error.message)
            }
            outcome => return outcome,
        }
    }
    let batches = || Box::new(import.reading.batches(import.files.clone(), |_, _| ()));
    client.load(load, || Ok(Source { schema: schema.clone(), batches: batches() })).await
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
    client.put(&["access", "views"], &views).await?.json()
}

fn warn_closed(views: BTreeSet<String>, why: &str) {
    for name in views {
        eprintln!("warning: the view {} is restored closed, since {why}", printable_lines(&name));
    }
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
                eprintln!("warning: the view {}", printable_lines(format!("{name} is not restored: {error}")))
            });
            return Ok(made);
        }
        waiting = refused.into_iter().map(|(view, _)| view).collect();
    }
}
