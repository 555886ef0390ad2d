//! The table `query_history`: who asked what, when, at what cost, and how it ended. It is the audit log too.
//!
//! It is an ordinary table, so it has copies, is backed up, and can grow to any size. But a load for each query
//! would cost more than the query. So a coordinator appends to a file of its own, and loads that file every few
//! minutes, and whenever somebody is about to read the table. A file's name is its load's id, so it lands once.
//! A coordinator that is stopped may never be back, so it hands its files to another, or else loads them. If it can do
//! neither, it stashes them in the catalog, from where any coordinator loads them. Workers keep `copies` meanwhile.
//! What a full disk refuses is handed over or stashed at once.

mod copies;
mod entry;
mod files;
mod recovery;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use ballpark_catalog::{Change, QUERY_HISTORY, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

pub use self::copies::worker_routes;
pub(super) use self::entry::require_intact;
pub use self::entry::{HistoryEntry, require_history_columns};
pub(crate) use self::files::History;
use self::files::id_of;
use crate::Writes;
use crate::load::{LoadRequest, Rows};

/// A crash loses no more than this much of the record.
const WRITE_EVERY: Duration = Duration::from_millis(5);
/// A loss of power, no more than this.
const SYNC_EVERY: Duration = Duration::from_millis(250);
/// A crash on a full disk, no more than this.
const PASS_ON_EVERY: Duration = Duration::from_secs(1);
const LOAD_EVERY: Duration = Duration::from_secs(600);
/// A query's first line is due at once, so a reader does not wait long for the latest entries.
const READER_WAITS: Duration = Duration::from_secs(1);
/// Unless there is no table yet, without which the query would fail.
const FIRST_READER_WAITS: Duration = Duration::from_secs(5);
/// A reader waits meanwhile. The search of a worker that is slower goes on without them.
const RECOVER_WITHIN: Duration = Duration::from_millis(250);
const BATCH_ROWS: usize = 256;
/// A larger file is loaded, and not handed over. It is also the most that is stashed in the catalog at one time.
const MOST_HANDED_BYTES: u64 = 32 << 20;
const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);
/// What is left after that has so long to reach the catalog.
const STASH_WITHIN: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct LoadHistory;

impl Request for LoadHistory {
    const METHOD: &'static str = "load_history";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct HandOver {
    /// The file's name.
    id: uuid::Uuid,
    lines: Bytes,
}

impl Request for HandOver {
    const METHOD: &'static str = "hand_over_history";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

fn no_room_to_stash() -> Error {
    Error::transient(Code::CatalogUnavailable, "the catalog cannot take the file")
}

pub fn routes(router: Router, writes: &Arc<Writes>) -> Router {
    router
        .call(with(writes, |writes, LoadHistory| writes.load_history_aside()))
        .call(with(writes, |writes, file: HandOver| {
            blocking(move || writes.history_log.adopt(file.id, &file.lines))
        }))
}

impl Writes {
    /// Comes after the last client has left. What no other coordinator, no worker and not the catalog can take stays in
    /// this one's folder, for its next start.
    pub async fn hand_over_history(&self) {
        self.history_log.is_stopping.store(true, SeqCst);
        if !matches!(timeout(HAND_OVER_WITHIN, self.hand_over_or_load()).await, Ok(Ok(())))
            && !matches!(timeout(STASH_WITHIN, self.stash_history()).await, Ok(Ok(())))
        {
            tracing::warn!(
                "the last of the history of queries stays here until this coordinator is started again"
            );
        }
    }

    async fn hand_over_or_load(&self) -> Result<()> {
        let _loading = self.history_log.loading.lock().await;
        // A stop must not make the table: a new cluster that is then restored into would keep it in place of the backup's.
        let has_table = self.catalog.known().tables.contains_key(QUERY_HISTORY);
        while self.pass_on_refused().await? {}
        for path in self.sealed_history().await? {
            let is_small = fs::metadata(&path)?.len() <= MOST_HANDED_BYTES;
            let is_taken = match id_of(&path).filter(|_| is_small) {
                Some(id) => self.hand_to_any(HandOver { id, lines: fs::read(&path)?.into() }).await,
                None => false,
            };
            if !is_taken {
                if is_small && !has_table {
                    return Err(Error::transient(Code::Unreachable, "no other coordinator is serving"));
                }
                self.load_history_file(&path).await?;
            }
            fs::remove_file(path)?;
        }
        Ok(())
    }

    async fn stash_history(&self) -> Result<()> {
        for path in self.sealed_history().await? {
            self.require_room_to_stash(fs::metadata(&path)?.len())?;
            let id = id_of(&path).ok_or_else(no_room_to_stash)?;
            let version = self.stash(id, fs::read(&path)?).await?;
            // Until the entry is witnessed, a rollback of the catalog could lose it. Both copies load under one id.
            if self.witness(version).await.is_ok() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn require_room_to_stash(&self, bytes: u64) -> Result<()> {
        let stashed: usize = self.catalog.known().stashed_history.values().map(|lines| lines.len()).sum();
        let has_room = stashed as u64 + bytes <= MOST_HANDED_BYTES;
        (has_room && self.has_caught_up()).then_some(()).ok_or_else(no_room_to_stash)
    }

    /// Returns a version of the catalog that has it.
    async fn stash(&self, id: uuid::Uuid, lines: Vec<u8>) -> Result<u64> {
        let (id, known) = (id.as_u128(), self.catalog.known());
        // This may be a copy of a file that is there already.
        Ok(match known.stashed_history.get(&id) {
            Some(stashed) if stashed.len() >= lines.len() => known.version,
            _ => self.catalog.commit(Change::StashHistory { id, lines }).await?.version,
        })
    }

    /// Gives what the disk has refused to another coordinator, or else to the catalog. Says whether there was any.
    /// The caller holds `loading`.
    async fn pass_on_refused(&self) -> Result<bool> {
        let history = self.history_log.clone();
        let Some((id, lines)) = blocking(move || Ok(history.refused()?)).await? else { return Ok(false) };
        if !self.hand_to_any(HandOver { id, lines: lines.clone() }).await {
            self.require_room_to_stash(lines.len() as u64)?;
            self.witness(self.stash(id, lines.into()).await?).await?;
        }
        let history = self.history_log.clone();
        spawn_blocking(move || history.forget_refused()).await.map_err(Error::bug)?;
        Ok(true)
    }

    async fn sealed_history(&self) -> Result<Vec<PathBuf>> {
        let history = self.history_log.clone();
        blocking(move || Ok(history.seal()?)).await
    }

    /// Says whether one took it.
    async fn hand_to_any(&self, file: HandOver) -> bool {
        for other in self.others().iter().filter(|other| !self.peers.is_silent(other)) {
            if self.peers.call(other, &file).await.is_ok() {
                return true;
            }
        }
        false
    }

    /// Should this coordinator crash before the action is [recorded](Self::record), it has a row all the same.
    pub fn record_beginning(&self, entry: HistoryEntry) {
        self.history_log.begin(HistoryEntry { coordinator: self.name.clone(), ..entry })
    }

    pub fn record(&self, entry: HistoryEntry) {
        self.history_log.end(HistoryEntry { coordinator: self.name.clone(), ..entry })
    }

    /// Brings the table up to date, from the coordinators that can do so in time. Says whether all did.
    pub async fn gather_history(self: &Arc<Self>) -> bool {
        let others = self.others();
        let others = join_all(others.iter().map(|other| self.peers.call(other, &LoadHistory)));
        let has_table = self.catalog.known().tables.contains_key(QUERY_HISTORY);
        let own = timeout(
            if has_table { READER_WAITS } else { FIRST_READER_WAITS },
            self.clone().load_history_aside(),
        );
        let (others, own) = tokio::join!(timeout(READER_WAITS, others), own);
        matches!(own, Ok(Ok(()))) && others.is_ok_and(|others| others.iter().all(Result::is_ok))
    }

    /// Runs for as long as the coordinator does.
    pub async fn keep_history(&self) {
        let refusals = Notify::new();
        let bypassing = async {
            loop {
                refusals.notified().await;
                let loading = self.history_log.loading.lock().await;
                if let Err(error) = self.pass_on_refused().await {
                    tracing::warn!(%error, "cannot pass on the history of queries that the disk has refused");
                    refusals.notify_one();
                }
                drop(loading);
                sleep(PASS_ON_EVERY).await;
            }
        };
        let writing = async {
            loop {
                self.history_log.news.notified().await;
                let history = self.history_log.clone();
                if let Ok(Err(error)) = spawn_blocking(move || history.write()).await {
                    tracing::warn!(%error, "cannot write the history of queries");
                    refusals.notify_one();
                    sleep(SYNC_EVERY).await;
                }
                self.history_log.written.send_replace(());
                sleep(WRITE_EVERY).await;
            }
        };
        let mut written = self.history_log.written.subscribe();
        let syncing = async {
            while written.changed().await.is_ok() {
                sleep(SYNC_EVERY).await;
                let history = self.history_log.clone();
                _ = spawn_blocking(move || history.sync()).await;
            }
        };
        let loading = async {
            loop {
                sleep(LOAD_EVERY).await;
                let _ = self.load_history().await;
            }
        };
        tokio::join!(
            self.copy_history(),
            self.keep_recovering_history(),
            syncing,
            writing,
            bypassing,
            loading
        );
    }

    /// The load goes on if its caller stops waiting.
    async fn load_history_aside(self: Arc<Self>) -> Result<()> {
        tokio::spawn(async move { self.load_history().await }).await.map_err(Error::bug)?
    }

    /// It fails, having loaded all that it can, if a worker that is away may have more.
    async fn load_history(&self) -> Result<()> {
        let is_complete = || self.history_log.recovery.lock().is_complete(&self.catalog.known());
        let _loading = self.history_log.loading.lock().await;
        let loading = async {
            let latest = self.catalog.latest().await?;
            _ = timeout(RECOVER_WITHIN, self.recover_history()).await;
            let is_complete = is_complete();
            self.load_history_files(&latest).await?;
            let away = || Error::transient(Code::Unreachable, "a worker that is away may have some of it");
            is_complete.then_some(()).ok_or_else(away)
        };
        loading.await.inspect_err(|error| tracing::warn!(%error, "cannot load the history of queries yet"))
    }

    /// Those in the catalog and this coordinator's own.
    async fn load_history_files(&self, latest: &Snapshot) -> Result<()> {
        // Whoever takes them may have loaded its own already.
        if self.pass_on_refused().await? {
            return Err(Error::transient(
                Code::DiskFull,
                "its disk is full, so its latest rows are elsewhere",
            ));
        }
        for (id, lines) in latest.stashed_history.clone() {
            self.load_history_lines(&uuid::Uuid::from_u128(id).to_string(), io::Cursor::new(lines)).await?;
            self.catalog.commit(Change::DropStashedHistory { id }).await?;
        }
        for path in self.sealed_history().await? {
            let (history, length) = (self.history_log.clone(), fs::metadata(&path)?.len());
            self.load_history_file(&path).await?;
            blocking(move || Ok(history.remove_loaded(&path, length)?)).await?;
        }
        Ok(())
    }

    async fn load_history_file(&self, path: &Path) -> Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        self.load_history_lines(&name, BufReader::new(File::open(path)?)).await
    }

    /// Leaves out as many rows as the table, or an earlier one of its name, has had from the file of this name, or from copies of it.
    async fn load_history_lines(&self, name: &str, lines: impl BufRead + Send) -> Result<()> {
        if let Some(table) = self.catalog.latest().await?.tables.get(QUERY_HISTORY)
            && let Some(alteration) = entry::adding_later_columns(table)?
            && let Err(error) = self.catalog.commit(alteration).await
        {
            // Most likely another coordinator has just added them.
            tracing::info!(%error, "could not add columns to the history of queries");
        }
        // An admin may have added columns to the table, or made it anew.
        let table = self.catalog.known().tables.get(QUERY_HISTORY).map(|table| table.schema.clone());
        let (mut load_id, mut had) = (name.to_owned(), 0);
        while let Some(receipt) = self.catalog.referenced().receipt_of_history(&load_id) {
            self.witness_own_load(receipt.version).await?;
            had += receipt.rows as usize;
            load_id.push('+');
        }
        let mut entries = entry::entries(lines).skip(had).peekable();
        if entries.peek().is_none() {
            return Ok(());
        }
        let request = LoadRequest {
            table: QUERY_HISTORY.into(),
            time_column: table.is_none().then(|| "began".into()),
            load_id: Some(load_id),
            schema: table.unwrap_or_else(HistoryEntry::schema),
            ..LoadRequest::default()
        };
        let schema = request.schema.clone();
        let batches = stream::iter(entries)
            .try_chunks(BATCH_ROWS)
            .map(move |entries| entry::batch(&entries.map_err(|failed| failed.1)?, &schema));
        self.load(request, Rows::Sent(batches.boxed())).await.map(drop)
    }
}
