//! `ballpark backup`, which adds a version to a place.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use ballpark_catalog::QUERY_HISTORY;
use ballpark_cluster::{Backup, FilesToSave};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::Bucket;
use ballpark_sql::quoted;
use ballpark_storage::SegmentId;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish};
use itertools::Itertools;
use parking_lot::Mutex;
use reqwest::Method;
use tokio::task::{block_in_place, spawn_blocking};

use super::super::connection::{Client, GLANCE, RETRY_PAUSE, send};
use super::super::digits::thousands;
use super::place::{Files, Place};
use super::pruning::{Ageing, Pruning};
use super::versions::file_ids;
use super::{download, list, whole_of};

const DOWNLOADS_AT_ONCE: usize = 4;
/// In one request that has the workers copy. Two are out at once, so that none waits for another's last file.
const FILES_FOR_EACH_WORKER: usize = 8;
const REQUESTS_AT_ONCE: usize = 2;

#[derive(clap::Args)]
pub struct Options {
    /// A folder, or a place such as s3://bucket/backups
    place: PathBuf,
    /// Prune each version once the one after it is so many days old. With 0, only the newest is kept
    #[arg(long, value_name = "DAYS", default_value_t = 30)]
    keep_days: u32,
    /// Add to the place though every node's data has since been moved to another folder. Not for a copy of a cluster
    #[arg(long)]
    moved: bool,
}

/// Files of a snapshot that are to be copied, each with its table's name.
type Due<'a> = Vec<(SegmentId, &'a String)>;
/// The tables that have a file which no worker can give.
type Unread = BTreeMap<String, Error>;

pub async fn back_up(client: &Client, Options { place, keep_days, moved }: Options) -> Result<()> {
    let place = Place::new(&place)?;
    let files = place.lock_to_write()?;
    let mut sound = HashSet::new();
    let (backup, pruning, failure) = loop {
        let (earlier, earlier_file) = place.newest()?.unzip();
        files.require_still_alone()?;
        let mut backup = list(client).await?;
        if let Some(doubt) = &backup.doubt {
            return Err(Error::transient(Code::CatalogUnavailable, doubt));
        }
        let ageing = Ageing::new(&backup, earlier.as_ref(), keep_days);
        let restores = std::mem::take(&mut backup.unfinished_restores);
        require_own_place(client, &place, (&backup, earlier.as_ref()), moved)?;
        let versions =
            earlier.iter().map(|it| it.snapshot).chain(place.earlier(earlier.as_ref())?).collect_vec();
        let is_from_here =
            |of: &String| versions.iter().any(|&version| Backup::identity_of(backup.cluster, version) == *of);
        if let Some((note, _)) = restores.into_iter().find(|(_, of)| is_from_here(of)) {
            let advice = format!("run it again, or give it up with DROP TABLE {}", quoted(&note));
            return Err(Error::user(Code::Busy, format!("a restore from {place} has not ended; {advice}")));
        }
        // What a backup that failed has left may be all that fills the disk. In a bucket, a list of it may yet arrive.
        if let Place::Folder(_) = place {
            let newest = earlier.as_ref().unwrap_or(&backup);
            place.prune(&files, place.pruning(earlier.as_ref(), newest, ageing)?, &backup)?;
        }
        let copied = tokio::select! {
            copied = copy_all(client, &backup, &files, &mut sound) => copied,
            never = pin(client, backup.snapshot) => match never {},
        };
        let failure = match copied {
            Ok(unread) => leave_out(unread, &mut backup, earlier.as_ref())?,
            // The pin was lost, or the log has gone too far on. Most of what it fetched is in the next one too.
            Err(error) if error.code == Code::SnapshotGone => continue,
            Err(error) => return Err(error),
        };
        require_files(&place, &files, &backup)?;
        (backup.format, backup.made, backup.workers) = (Backup::FORMAT, Some(ageing.made), None);
        let pruning = place.pruning(earlier.as_ref(), &backup, ageing)?;
        (backup.kept, backup.pruned) = (pruning.kept.clone(), pruning.pruned);
        // If a backup that was paused has added its version meanwhile, this one has to follow that.
        if place.add(&files, &backup, earlier.as_ref().zip(earlier_file.as_ref()))? {
            break (backup, pruning, failure);
        }
    };
    let checked = check_earlier_files(client, &place, &files, (&pruning, backup.snapshot)).await?;
    if let Files::Bucket(objects) = &*files {
        block_in_place(|| objects.note_sound(&checked))?;
    }
    place.prune(&files, pruning, &backup)?;
    let versions = 1 + backup.kept.len();
    let rows = thousands(backup.tables.iter().map(|table| table.rows).sum::<u64>());
    println!("Backed up {} tables and {rows} rows, as of snapshot {}.", backup.tables.len(), backup.snapshot);
    if versions > 1 {
        println!("{place} has {versions} versions, which `ballpark restore --list` shows.");
    }
    failure.map_or(Ok(()), Err)
}

/// Copies again, or names, each damaged file that only an earlier version has. Returns all the files that are sound.
async fn check_earlier_files(
    client: &Client,
    place: &Place,
    files: &Arc<Files>,
    (pruning, newest): (&Pruning, u64),
) -> Result<Vec<SegmentId>> {
    let there = files.ids()?;
    let check = async |(&id, &version): (&SegmentId, &u64)| {
        if version != newest
            && let Err(error) = copy(client, version, (id, there.contains(&id)), files.clone()).await
        {
            eprintln!("warning: version {version} in {place} needs segment {id}, which may be lost: {error}");
            return None;
        }
        Some(id)
    };
    let checked: Vec<_> =
        stream::iter(&pruning.files).map(check).buffer_unordered(DOWNLOADS_AT_ONCE).collect().await;
    Ok(checked.into_iter().flatten().collect())
}

/// Workers that were given other credentials or another endpoint may have written somewhere else.
fn require_files(place: &Place, files: &Files, backup: &Backup) -> Result<()> {
    let there = files.ids()?;
    let Some(id) = file_ids(backup)?.into_iter().find(|id| !there.contains(id)) else { return Ok(()) };
    files.require_still_alone()?;
    Err(Error::user(Code::BadBackup, format!("{place} lacks segment {id}, which was copied there")))
}

/// A cluster that was lost and started afresh must not come to prune the only copy of what it had.
fn require_own_place(
    client: &Client,
    place: &Place,
    (backup, earlier): (&Backup, Option<&Backup>),
    has_moved: bool,
) -> Result<()> {
    let is_empty =
        backup.views.is_empty() && backup.tables.iter().all(|it| it.definition.name == QUERY_HISTORY);
    if is_empty && client.embedded.is_some() {
        let advice = "to back up another, set BALLPARK_URL and BALLPARK_TOKEN";
        return Err(Error::user(Code::BadRequest, format!("the embedded cluster has no tables; {advice}")));
    }
    if earlier.is_none() && !place.listed()?.is_empty() {
        let advice = format!("copy the last of its versions to {}, or choose another", Backup::LIST_FILE);
        return Err(Error::user(Code::BadBackup, format!("{place} has lost its newest list; {advice}")));
    }
    if earlier.is_some_and(|earlier| !backup.follows(earlier)) {
        let what = "a backup of another cluster or another copy of this one, or of a later snapshot";
        return Err(Error::user(Code::OtherCluster, format!("{place} has {what}; choose another")));
    }
    if !has_moved && earlier.is_some_and(|earlier| backup.is_elsewhere_than(earlier)) {
        let what = "a backup from when every node had another folder, so this may be a copy of that cluster";
        let advice = "give a copy a folder of its own, or add --moved if the cluster itself has moved";
        return Err(Error::user(Code::OtherCluster, format!("{place} has {what}; {advice}")));
    }
    Ok(())
}

/// A table that cannot be read must not keep the others from being saved, nor may it lose an earlier backup of its own.
/// Returns the error to end with, once the rest is written.
fn leave_out(
    unread: BTreeMap<String, Error>,
    backup: &mut Backup,
    earlier: Option<&Backup>,
) -> Result<Option<Error>> {
    let Some(cause) = unread.values().next().cloned() else { return Ok(None) };
    // Without its tombstones a table would take back the rows that were deleted, so the two are saved together or not at all.
    let unread: BTreeSet<_> = unread.keys().map(|name| whole_of(name)).collect();
    let unsaved = backup.tables.extract_if(.., |table| unread.contains(whole_of(&table.definition.name)));
    let (ids, names): (Vec<_>, _) = unsaved.map(|table| (table.id, table.definition.name)).unzip();
    backup.left_out_ids = ids.iter().flatten().copied().collect();
    backup.left_out = names;
    let names = backup.left_out.iter().join(", ");
    if backup.tables.iter().all(|table| table.segments.is_empty()) {
        return Err(cause.during(names));
    }
    // Names would not do: a table that was saved then may since have taken the name of one that was not.
    let lacks_them_too =
        |it: &Backup| ids.iter().all(|id| id.is_some_and(|id| it.left_out_ids.contains(&id)));
    if !earlier.is_none_or(lacks_them_too) {
        let advice = "to save the other tables, back up into a new folder";
        return Err(cause.during(format!("{names} cannot be read, so the earlier backup stays; {advice}")));
    }
    Ok(Some(cause.during(format!("the backup lacks {names}"))))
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

/// Adds to those that are known to be `sound` in the place. The new ones come first, since compaction soon replaces them.
async fn copy_all(
    client: &Client,
    backup: &Backup,
    files: &Arc<Files>,
    sound: &mut HashSet<SegmentId>,
) -> Result<Unread> {
    let (mut due, there) = (Vec::new(), files.ids()?);
    for table in &backup.tables {
        due.extend(table.file_ids()?.into_iter().map(|id| (id, &table.definition.name)));
    }
    due.retain(|(id, _)| !(sound.contains(id) && there.contains(id)));
    due.sort_by_key(|(id, _)| there.contains(id));
    let bar = ProgressBar::new(due.len() as u64).with_finish(ProgressFinish::AndClear);
    let mut unread = Unread::new();
    if let Files::Bucket(objects) = &**files {
        let (rest, plain): (Due, Due) =
            due.iter().partition(|(id, _)| there.contains(id) || objects.needs_spare(*id));
        match have_workers_copy(client, backup, &objects.bucket, &plain, &bar).await {
            Err(error) if error.code == Code::Forbidden => {
                eprintln!("The files go through this machine, since {}.", error.message)
            }
            outcome => (unread, due) = (outcome?, rest),
        }
    }
    let unread = Mutex::new(unread);
    let due = due.into_iter().filter(|(_, table)| !unread.lock().contains_key(*table));
    let copy = async |(id, table)| {
        (id, table, copy(client, backup.snapshot, (id, there.contains(&id)), files.clone()).await)
    };
    let mut copies = stream::iter(due).map(copy).buffer_unordered(DOWNLOADS_AT_ONCE);
    while let Some((id, table, copied)) = copies.next().await {
        match copied {
            Ok(()) => _ = sound.insert(id),
            Err(error) if error.code == Code::NoCopy => _ = unread.lock().insert(String::clone(table), error),
            Err(error) => return Err(error),
        }
        bar.inc(1);
    }
    Ok(unread.lock().clone())
}

/// Fetches a segment, unless the place has a sound copy.
async fn copy(
    client: &Client,
    snapshot: u64,
    (id, is_there): (SegmentId, bool),
    files: Arc<Files>,
) -> Result<()> {
    let checked = files.clone();
    if is_there && spawn_blocking(move || checked.is_sound(id)).await.map_err(Error::bug)?? {
        return Ok(());
    }
    let bytes = download(client, &["backup", &snapshot.to_string(), &id.to_string()]).await?;
    spawn_blocking(move || files.put(id, bytes)).await.map_err(Error::bug)?
}

async fn have_workers_copy(
    client: &Client,
    backup: &Backup,
    bucket: &Bucket,
    due: &Due<'_>,
    bar: &ProgressBar,
) -> Result<Unread> {
    // Neighbours in the list are of one partition, and so have the same holders. Ids are random.
    let due = due.iter().sorted_by_key(|(id, _)| *id).collect_vec();
    let save = async |some: &[&(SegmentId, &String)]| {
        let order = FilesToSave {
            place: bucket.place().into(),
            ids: some.iter().map(|(id, _)| id.to_string()).collect(),
        };
        let reply = client.put(&["backup", &backup.snapshot.to_string()], &order).await?;
        let mut failures: BTreeMap<String, Error> = reply.json()?;
        bar.inc(some.len() as u64);
        let failure = |(id, table): &&(SegmentId, &String)| {
            Some((String::clone(table), failures.remove(&id.to_string())?))
        };
        Ok::<_, Error>(some.iter().filter_map(failure).collect_vec())
    };
    let requests = due.chunks(FILES_FOR_EACH_WORKER * backup.workers.unwrap_or(1).max(1));
    let (mut replies, mut unread) =
        (stream::iter(requests).map(save).buffer_unordered(REQUESTS_AT_ONCE), Unread::new());
    while let Some(failures) = replies.next().await {
        unread.extend(failures?);
    }
    Ok(unread)
}
