//! The table `query_history`: who asked what, when, at what cost, and how it ended. It is the audit log too.
//!
//! It is an ordinary table, so it has copies, is backed up, and can grow to any size. But a load for each query
//! would cost more than the query. So a coordinator appends to a file of its own, and loads that file every few
//! minutes, and whenever somebody is about to read the table. A file's name is its load's id, so it lands once.
//! A coordinator that is stopped may never be back, so it hands its files to another, or else loads them. If it can do
//! neither, it stashes them in the catalog, from where any coordinator loads them.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, BufRead, BufReader, Write as _};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use arrow::array::{RecordBatch, new_null_array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use ballpark_catalog::{Change, QUERY_HISTORY};
use ballpark_error::{Error, Result};
use ballpark_plan::{CorrectionPlan, Statement, Write};
use ballpark_storage::stored_schema;
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::copies::{blocking, with};
use crate::{Coordinator, LoadRequest, Rows};

/// A crash loses no more than this much of the record.
const WRITE_EVERY: Duration = Duration::from_millis(250);
/// The loss of a coordinator's disk, no more than this.
const LOAD_EVERY: Duration = Duration::from_secs(600);
/// A query's first line is due at once, so a reader does not wait long for the latest entries.
const READER_WAITS: Duration = Duration::from_secs(1);
/// Unless there is no table yet, without which the query would fail.
const FIRST_READER_WAITS: Duration = Duration::from_secs(5);
/// Beyond this many that a full disk has not taken, the log has to do.
const MOST_UNWRITTEN: usize = 20_000;
const MOST_STATEMENT_BYTES: usize = 16 << 10;
/// An error may quote a whole statement, or a value.
const MOST_ERROR_BYTES: usize = 2 << 10;
const BATCH_BYTES: usize = 4 << 20;
const OPEN_FILE: &str = "open";
/// One that is handed over is written beside the folder first, since all that is in there gets loaded.
const DRAFT: &str = "history.draft";
/// A larger file is loaded, and not handed over. It is also the most that is stashed in the catalog at one time.
const MOST_HANDED_BYTES: u64 = 32 << 20;
const HAND_OVER_WITHIN: Duration = Duration::from_secs(5);
/// What is left after that has so long to reach the catalog.
const STASH_WITHIN: Duration = Duration::from_secs(2);

/// A row of the table.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// Microseconds after 1970.
    pub began: i64,
    pub user_name: String,
    /// The address that it came from.
    pub client: Option<String>,
    pub coordinator: String,
    pub action: String,
    pub statement: String,
    pub query_id: Option<String>,
    pub outcome: String,
    pub error: Option<String>,
    pub elapsed_ms: u64,
    pub usable_ms: Option<u64>,
    pub rows_read: Option<u64>,
    pub bytes_moved: Option<u64>,
}

impl HistoryEntry {
    /// Of something that begins now.
    pub fn new(user_name: &str, action: &str, statement: &str) -> Self {
        Self {
            began: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64,
            user_name: user_name.into(),
            action: action.into(),
            statement: statement[..statement.floor_char_boundary(MOST_STATEMENT_BYTES)].into(),
            ..Self::default()
        }
    }

    fn shortened(mut self) -> Self {
        if let Some(error) = &mut self.error {
            *error = error[..error.floor_char_boundary(MOST_ERROR_BYTES)].into();
        }
        self
    }

    fn schema() -> SchemaRef {
        let of = |kind: DataType| move |name: &str| Field::new(name, kind.clone(), true);
        let texts =
            ["user_name", "client", "coordinator", "action", "statement", "query_id", "outcome", "error"];
        let fields = [
            &["began"].map(of(DataType::Timestamp(TimeUnit::Microsecond, None)))[..],
            &texts.map(of(DataType::Utf8)),
            &["elapsed_ms", "usable_ms", "rows_read", "bytes_moved"].map(of(DataType::Int64)),
        ];
        Schema::new(fields.concat()).into()
    }
}

pub(crate) struct History {
    dir: PathBuf,
    unwritten: Mutex<Vec<HistoryEntry>>,
    news: Notify,
    /// Held by whoever writes or renames the open file.
    file: Mutex<()>,
    loading: tokio::sync::Mutex<()>,
    /// It then takes no other's files. Two that passed one to and fro could both remove it.
    is_stopping: AtomicBool,
}

impl History {
    pub fn new(dir: &Path) -> Arc<Self> {
        let (unwritten, news, file, loading, is_stopping) = Default::default();
        Arc::new(Self { dir: dir.join("history"), unwritten, news, file, loading, is_stopping })
    }

    /// Blocks. What cannot be written is kept for the next time.
    pub fn write(&self) -> io::Result<()> {
        let _file = self.file.lock();
        let entries = std::mem::take(&mut *self.unwritten.lock());
        if entries.is_empty() {
            return Ok(());
        }
        let append = || {
            // Each line begins with its own break, so one that a crash or a full disk tore spoils no other.
            let line = |json: String| format!("\n{json}\t{:08x}", crc32fast::hash(json.as_bytes()));
            let lines = entries.iter().map(|entry| serde_json::to_string(entry).map(line));
            let lines = lines.collect::<Result<String, _>>()?;
            self.make_folder()?;
            let mut file =
                OpenOptions::new().append(true).create(true).mode(0o600).open(self.dir.join(OPEN_FILE))?;
            let before = file.metadata()?.len();
            file.write_all(lines.as_bytes()).inspect_err(|_| drop(file.set_len(before)))?;
            // A sync that fails must not have the rows written twice.
            _ = file.sync_data();
            if before == 0 {
                _ = ballpark_storage::sync_folder(&self.dir);
            }
            Ok(())
        };
        append().inspect_err(|_| drop(self.unwritten.lock().splice(..0, entries.iter().cloned())))
    }

    /// It holds everybody's SQL, so it is closed to the machine's other users, even if it was made open.
    fn make_folder(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.dir)?;
        fs::set_permissions(&self.dir, Permissions::from_mode(0o700))
    }

    /// Blocks.
    fn adopt(&self, HandOver { id, lines }: HandOver) -> Result<()> {
        let _file = self.file.lock();
        if self.is_stopping.load(SeqCst) {
            return Err(Error::transient("unreachable", "it is stopping too"));
        }
        self.make_folder()?;
        let draft = self.dir.with_file_name(DRAFT);
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&lines).and_then(|()| file.sync_all())?;
        fs::rename(draft, self.dir.join(id.to_string()))?;
        Ok(File::open(&self.dir)?.sync_all()?)
    }

    /// Blocks. Closes the open file, and returns all that are yet to be loaded.
    fn seal(&self) -> io::Result<Vec<PathBuf>> {
        self.write()?;
        let _file = self.file.lock();
        self.make_folder()?;
        if self.dir.join(OPEN_FILE).exists() {
            File::open(self.dir.join(OPEN_FILE))?.sync_all()?;
            fs::rename(self.dir.join(OPEN_FILE), self.dir.join(uuid::Uuid::new_v4().to_string()))?;
            File::open(&self.dir)?.sync_all()?;
        }
        fs::read_dir(&self.dir)?.map(|file| Ok(file?.path())).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct LoadHistory;

impl Request for LoadHistory {
    const METHOD: &'static str = "load_history";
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
    type Reply = ();
}

pub(crate) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    router
        .call(with(coordinator, |coordinator, LoadHistory| coordinator.load_history_aside()))
        .call(with(coordinator, |coordinator, file: HandOver| {
            blocking(move || coordinator.history_log.adopt(file))
        }))
}

impl Coordinator {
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
        for path in self.sealed_history().await? {
            let is_small = fs::metadata(&path)?.len() <= MOST_HANDED_BYTES;
            let is_taken = match id_of(&path).filter(|_| is_small) {
                Some(id) => self.hand_to_any(HandOver { id, lines: fs::read(&path)?.into() }).await,
                None => false,
            };
            if !is_taken {
                if is_small && !has_table {
                    return Err(Error::transient("unreachable", "no other coordinator is serving"));
                }
                self.load_history_file(&path).await?;
            }
            fs::remove_file(path)?;
        }
        Ok(())
    }

    async fn stash_history(&self) -> Result<()> {
        for path in self.sealed_history().await? {
            let stashed: usize = self.catalog.known().stashed_history.values().map(|lines| lines.len()).sum();
            let has_room = stashed as u64 + fs::metadata(&path)?.len() <= MOST_HANDED_BYTES;
            let Some(id) = id_of(&path).filter(|_| has_room && self.has_caught_up()) else {
                return Err(Error::transient("catalog_unavailable", "the catalog cannot take the file"));
            };
            let change = Change::StashHistory { id: id.as_u128(), lines: fs::read(&path)? };
            let version = self.catalog.commit(change).await?.version;
            // Until the entry is witnessed, a rollback of the catalog could lose it. Both copies load under one id.
            if self.witness(version).await.is_ok() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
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

    pub fn record(&self, entry: HistoryEntry) {
        let mut unwritten = self.history_log.unwritten.lock();
        if unwritten.len() >= MOST_UNWRITTEN {
            let HistoryEntry { user_name, action, statement, outcome, .. } = entry;
            return tracing::error!(user_name, action, statement, outcome, "left out of the history");
        }
        unwritten.push(HistoryEntry { coordinator: self.name.clone(), ..entry.shortened() });
        self.history_log.news.notify_one();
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
    pub(crate) async fn keep_history(&self) {
        let writing = async {
            loop {
                self.history_log.news.notified().await;
                sleep(WRITE_EVERY).await;
                let history = self.history_log.clone();
                if let Ok(Err(error)) = spawn_blocking(move || history.write()).await {
                    tracing::warn!(%error, "cannot write the history of queries");
                }
            }
        };
        let loading = async {
            loop {
                sleep(LOAD_EVERY).await;
                let _ = self.load_history().await;
            }
        };
        tokio::join!(writing, loading);
    }

    /// The load goes on if its caller stops waiting.
    async fn load_history_aside(self: Arc<Self>) -> Result<()> {
        tokio::spawn(async move { self.load_history().await }).await.map_err(Error::bug)?
    }

    async fn load_history(&self) -> Result<()> {
        let _loading = self.history_log.loading.lock().await;
        let loading = async {
            for (id, lines) in self.catalog.latest().await?.stashed_history.clone() {
                self.load_history_lines(uuid::Uuid::from_u128(id).to_string(), io::Cursor::new(lines))
                    .await?;
                self.catalog.commit(Change::DropStashedHistory { id }).await?;
            }
            for path in self.sealed_history().await? {
                self.load_history_file(&path).await?;
                fs::remove_file(path)?;
            }
            Ok(())
        };
        loading.await.inspect_err(|error| tracing::warn!(%error, "cannot load the history of queries yet"))
    }

    async fn load_history_file(&self, path: &Path) -> Result<()> {
        let load_id = path.file_name().unwrap_or_default().to_string_lossy().into();
        self.load_history_lines(load_id, BufReader::new(File::open(path)?)).await
    }

    async fn load_history_lines(&self, load_id: String, lines: impl BufRead + Send) -> Result<()> {
        // An admin may have added columns to the table, or made it anew.
        let table = self.catalog.latest().await?.tables.get(QUERY_HISTORY).map(|table| table.schema.clone());
        let request = LoadRequest {
            table: QUERY_HISTORY.into(),
            time_column: table.is_none().then(|| "began".into()),
            load_id: Some(load_id),
            schema: table.unwrap_or_else(HistoryEntry::schema),
            ..LoadRequest::default()
        };
        let (mut lines, schema) = (lines.split(b'\n'), request.schema.clone());
        let batches = std::iter::from_fn(move || {
            let mut bytes = 0;
            let has_room = |line: &io::Result<Vec<u8>>| {
                bytes += line.as_ref().map_or(0, Vec::len);
                bytes < BATCH_BYTES
            };
            let lines: io::Result<Vec<_>> = lines.by_ref().take_while_inclusive(has_room).try_collect();
            (!lines.as_ref().is_ok_and(Vec::is_empty)).then(|| batch(&lines?, &schema))
        });
        self.load(request, Rows::Sent(stream::iter(batches).boxed())).await.map(drop)
    }
}

fn id_of(file: &Path) -> Option<uuid::Uuid> {
    file.file_name()?.to_str()?.parse().ok()
}

/// The coordinators fill the table by its columns' names, so it must have them all, and be a table.
pub(super) fn require_intact(statement: &Statement) -> Result<()> {
    let (name, columns) = match statement {
        Statement::CreateTable { name, schema, .. } => (name, Some(schema)),
        Statement::Write(write) => match write.as_ref() {
            Write::Correct(CorrectionPlan { table, becomes, .. }) if table.definition() != *becomes => {
                (&becomes.name, Some(&becomes.schema))
            }
            Write::Append { table, creates: true, .. } => (&table.name, Some(&table.schema)),
            Write::Define { change: Change::CreateView { name, .. }, .. } => (name, None),
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    require_history_columns(name, columns)
}

/// Of whatever is to bear this name. A view has no `columns`.
pub fn require_history_columns(name: &str, columns: Option<&SchemaRef>) -> Result<()> {
    if name != QUERY_HISTORY {
        return Ok(());
    }
    let needed = stored_schema(&HistoryEntry::schema())?;
    let is_kept = |needed: &FieldRef| {
        let kept = columns.and_then(|columns| columns.field_with_name(needed.name()).ok());
        kept.is_some_and(|kept| kept.data_type() == needed.data_type())
    };
    if needed.fields().iter().all(is_kept) {
        return Ok(());
    }
    let advice = "you can add columns to it, empty one with UPDATE, or drop the table";
    Err(Error::user(
        "unsupported",
        format!("{QUERY_HISTORY} must keep the columns that are recorded in it; {advice}"),
    ))
}

/// In the columns of `table`. Those that an entry has nothing for are NULL.
fn batch(lines: &[Vec<u8>], table: &SchemaRef) -> Result<RecordBatch> {
    let entries = lines.iter().filter(|line| !line.is_empty()).filter_map(|line| entry_of(line));
    let mut decoder = arrow::json::ReaderBuilder::new(HistoryEntry::schema())
        .with_batch_size(lines.len())
        .build_decoder()?;
    decoder.serialize(&entries.map(HistoryEntry::shortened).collect_vec())?;
    let rows = decoder.flush()?.unwrap_or_else(|| RecordBatch::new_empty(HistoryEntry::schema()));
    let column = |field: &FieldRef| {
        let own = rows.column_by_name(field.name()).and_then(|own| cast(own, field.data_type()).ok());
        own.unwrap_or_else(|| new_null_array(field.data_type(), rows.num_rows()))
    };
    Ok(RecordBatch::try_new(table.clone(), table.fields().iter().map(column).collect())?)
}

/// `None` if the line is torn or damaged. Those of earlier releases have no checksum.
fn entry_of(line: &[u8]) -> Option<HistoryEntry> {
    let json = match line.iter().position(|byte| *byte == b'\t').map(|at| line.split_at(at)) {
        Some((json, sum)) => (sum == format!("\t{:08x}", crc32fast::hash(json)).as_bytes()).then_some(json),
        None => Some(line),
    };
    let entry = json.and_then(|json| serde_json::from_slice(json).ok());
    if entry.is_none() {
        tracing::error!("a torn or damaged line is left out of the history");
    }
    entry
}
