//! Sending a load: rows go to one coordinator as an Arrow IPC stream, a few batches ahead of the network.
//!
//! The stream's end marker is written only when the rows have ended without error, and a coordinator commits
//! nothing without it. Every load has an id, so when a coordinator is lost the whole load is sent to another
//! without knowing whether the first had committed it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use arrow_schema::{Schema, SchemaRef};
pub use ballpark_cluster::Loaded;
use ballpark_cluster::Publish;
use ballpark_error::{Code, Error, Result};
use ballpark_server::{FILES_KEY, ImportLine, ImportRequest, Sources};
use futures::TryStreamExt;
use reqwest::{Body, Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_stream::wrappers::ReceiverStream;

use super::connection::{
    Client, Coordinator, IN_DOUBT, OUTAGE, RETRY_PAUSE, may_have_happened, send, unless_refused, whole_reply,
};
use super::update::Query;

const BATCHES_AHEAD: usize = 4;
/// Sending everything again is dear, so a load bears more silence than a query does.
pub(super) const SILENCE: Duration = Duration::from_secs(5);

/// The shard key, time column and primary key apply if the load creates the table.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Load {
    #[serde(skip)]
    pub table: String,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    #[serde(serialize_with = "as_csv", skip_serializing_if = "Vec::is_empty")]
    pub primary_key: Vec<String>,
    #[serde(flatten)]
    pub upsert: Option<UpsertOptions>,
    /// A fresh one if `None`.
    pub load_id: Option<String>,
    /// These eight are as in [`ballpark_cluster::LoadRequest`].
    pub table_id: Option<u64>,
    pub id_is_random: bool,
    pub since: Option<u64>,
    pub new_files_only: bool,
    pub files_seen: Option<u64>,
    pub staging: Option<String>,
    pub part_of: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub adds_columns: bool,
}

/// As in [`ballpark_cluster::Upsert`]. `upsert` is always true.
#[derive(Clone, Debug, Default, Serialize)]
pub struct UpsertOptions {
    pub upsert: bool,
    pub version_column: Option<String>,
    pub operation_column: Option<String>,
    pub whole_deletions: bool,
    pub compares_deletions: bool,
    pub mirrors: bool,
}

fn as_csv<S: serde::Serializer>(names: &[String], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&names.iter().map(|name| ballpark_sql::quoted(name)).collect::<Vec<_>>().join(","))
}

/// The rows of a load. The iterator runs on a thread of its own, and may block.
pub struct Source {
    pub schema: SchemaRef,
    pub batches: Box<dyn Iterator<Item = Result<RecordBatch>> + Send>,
}

impl Client {
    /// Returns once the load is acknowledged. `open` is called for each attempt, and must give the same rows.
    pub async fn load(&self, load: &Load, open: impl Fn() -> Result<Source>) -> Result<Loaded> {
        let load = &load.with_id();
        self.insist(load, async |coordinator| self.upload(coordinator, load, open()?).await).await
    }

    /// As [`Self::load`], for files that the workers read. `progress` is told how many bytes they have read.
    pub(super) async fn import(
        &self,
        load: &Load,
        files: &ImportRequest,
        progress: impl Fn(u64),
    ) -> Result<Loaded> {
        let load = &load.with_id();
        let attempt = async |coordinator: &Coordinator| {
            let request = self.request(coordinator, Method::POST, &["tables", &load.table, "import"]);
            let (mut reply, mut line) =
                (send(coordinator, request.query(load).json(files)).await?, Vec::new());
            while let Some(chunk) = reply.chunk().await.map_err(|error| coordinator.broken(error))? {
                for piece in chunk.split_inclusive(|&byte| byte == b'\n') {
                    line.extend_from_slice(piece);
                    if line.ends_with(b"\n") {
                        match serde_json::from_slice(&std::mem::take(&mut line)).map_err(Error::bug)? {
                            ImportLine::BytesRead(bytes) => progress(bytes),
                            ImportLine::Loaded(loaded) => return Ok(loaded),
                            ImportLine::Failed(error) => return Err(error),
                        }
                    }
                }
            }
            Err(coordinator.silent())
        };
        self.insist(load, async |coordinator| Ok(attempt(coordinator).await)).await
    }

    pub(super) async fn publish(&self, table: &str, publish: &Publish) -> Result<Loaded> {
        let load = Load { load_id: Some(publish.load_id.clone()), ..Load::default() };
        let attempt = async |coordinator: &Coordinator| {
            let request =
                self.request(coordinator, Method::POST, &["tables", table, "publish"]).json(publish);
            Ok(reply_to(coordinator, request).await)
        };
        self.insist(&load, attempt).await
    }

    /// Returns how many rows the load had. It is not asked again once it may have begun, since a repeat would find no such load.
    pub(super) async fn undo(&self, table: &str, load_id: &str) -> Result<u64> {
        let mut attempts = 1..self.first_attempts();
        loop {
            let coordinator = self.choose_alive(SILENCE).await;
            let request = self.request(coordinator, Method::DELETE, &["tables", table, "loads", load_id]);
            // The inner error is of a request that was never begun.
            let attempt = async {
                let reply = match request.send().await {
                    Err(error) if error.is_connect() => return Ok(Err(coordinator.broken(error))),
                    reply => reply.map_err(|error| coordinator.broken(error))?,
                };
                match unless_refused(coordinator, reply).await {
                    Err(error) if error.is_transient() && !IN_DOUBT.contains(&error.code) => Ok(Err(error)),
                    reply => {
                        reply?.json::<serde_json::Value>().await.map(Ok).map_err(|it| coordinator.broken(it))
                    }
                }
            };
            match self.while_alive(coordinator, attempt).await.map_err(may_have_happened)? {
                Ok(reply) => return Ok(reply["rows"].as_u64().unwrap_or_default()),
                Err(error) if attempts.next().is_none() => return Err(error),
                Err(_) => coordinator.note_failure(),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Which files the table has had, and whether it has had this load.
    pub(super) async fn sources(&self, table: &str, load_id: Option<&str>) -> Result<Sources> {
        let attempt = async |coordinator: &Coordinator| {
            let request = self.request(coordinator, Method::GET, &["tables", table, "sources"]);
            Ok(reply_to(coordinator, request.query(&[("load_id", load_id)])).await)
        };
        self.insist(&Load::default(), attempt).await
    }

    /// For a command that has found its rows in the table already. Whatever put them there may not have been acknowledged.
    pub(super) async fn require_safe(&self, table: &str) -> Result<()> {
        let attempt = async |coordinator: &Coordinator| {
            let request = self.request(coordinator, Method::GET, &["tables", table, "sources"]);
            Ok(reply_to(coordinator, request.query(&[("safe", true)])).await)
        };
        self.insist::<Sources>(&Load::default(), attempt).await.map(drop)
    }

    /// Runs a statement for its effect.
    pub(super) async fn execute(&self, sql: String) -> Result<()> {
        self.query(Query::new(sql)).try_for_each(async |_| Ok(())).await
    }

    /// Goes from one coordinator to another. Of an attempt's errors, the outer is the source's and the inner the cluster's.
    async fn insist<T>(
        &self,
        load: &Load,
        attempt: impl AsyncFn(&Coordinator) -> Result<Result<T>>,
    ) -> Result<T> {
        let (mut first_failure, mut failures) = (None, 0);
        let id = load.load_id.as_ref().filter(|_| load.staging.is_none());
        loop {
            let coordinator = self.choose();
            let error = match self.while_alive(coordinator, async { Ok(attempt(coordinator).await) }).await {
                Ok(Ok(Ok(done))) => return Ok(done),
                // The workers have tried the store for long enough.
                Ok(Ok(Err(error))) | Err(error)
                    if error.is_transient() && error.code != Code::StoreUnreachable =>
                {
                    error
                }
                Ok(Ok(Err(error)) | Err(error)) | Err(error) => {
                    // This attempt has loaded nothing, but one whose reply was lost may have.
                    let Some(id) = id.filter(|_| failures > 0) else { return Err(error) };
                    let advice = format!(
                        "An earlier attempt may have taken effect, so repeat it only with load id {id}"
                    );
                    return Err(Error { message: format!("{error}. {advice}"), ..error });
                }
            };
            coordinator.note_failure();
            failures += 1;
            let failing_for = first_failure.get_or_insert_with(Instant::now).elapsed();
            if failures >= self.first_attempts() && failing_for > OUTAGE / 4 {
                let advice =
                    id.map(|id| format!(". To be sure that it lands once, repeat it with load id {id}"));
                let message = format!("{error}{}", advice.unwrap_or_default());
                return Err(Error { message, ..error }.during("the load was not acknowledged"));
            }
            sleep(RETRY_PAUSE * failures.min(10) as u32).await;
        }
    }

    /// For a request whose reply may take any time.
    pub(super) async fn while_alive<T>(
        &self,
        coordinator: &Coordinator,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let watching = async {
            sleep(SILENCE / 5).await;
            while self.is_alive(coordinator, SILENCE).await {
                sleep(SILENCE / 5).await;
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            () = watching => Err(coordinator.silent()),
        }
    }

    async fn upload(&self, coordinator: &Coordinator, load: &Load, source: Source) -> Result<Result<Loaded>> {
        let (sender, receiver) = mpsc::channel(BATCHES_AHEAD);
        // After an error the sender is kept, so that the error is seen here before the body ends short.
        let encoding =
            tokio::task::spawn_blocking(move || encode(source, &sender).map_err(|error| (error, sender)));
        let request = self
            .request(coordinator, Method::POST, &["tables", &load.table, "load"])
            .query(load)
            .header("content-type", "application/vnd.apache.arrow.stream")
            .body(Body::wrap_stream(ReceiverStream::new(receiver)));
        tokio::select! {
            biased;
            Ok(Err((unreadable, _))) = encoding => Err(unreadable),
            reply = reply_to(coordinator, request) => Ok(reply),
        }
    }
}

impl Load {
    fn with_id(&self) -> Self {
        let load_id = self.load_id.clone().or_else(|| Some(uuid::Uuid::new_v4().to_string()));
        Self { load_id, ..self.clone() }
    }
}

/// The schema for a [`Source`] whose rows are from these files, which the table will then remember.
pub(super) fn naming_files(schema: &Schema, versions: &BTreeMap<String, String>) -> SchemaRef {
    schema.clone().with_metadata([(FILES_KEY.into(), serde_json::json!(versions).to_string())].into()).into()
}

async fn reply_to<T: DeserializeOwned>(coordinator: &Coordinator, request: RequestBuilder) -> Result<T> {
    // A proxy may answer in its place.
    whole_reply(coordinator, request).await?.json().map_err(|_| coordinator.silent())
}

/// Stops quietly once the request has gone: its own outcome says why.
fn encode(source: Source, sender: &mpsc::Sender<Result<Vec<u8>>>) -> Result<()> {
    let mut writer = StreamWriter::try_new(Vec::new(), &source.schema)?;
    for batch in source.batches {
        writer.write(&batch?)?;
        if sender.blocking_send(Ok(std::mem::take(writer.get_mut()))).is_err() {
            return Ok(());
        }
    }
    let _ = sender.blocking_send(Ok(writer.into_inner()?));
    Ok(())
}
