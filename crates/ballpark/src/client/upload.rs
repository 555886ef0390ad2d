//! Sending a load: rows go to one coordinator as an Arrow IPC stream, a few batches ahead of the network.
//!
//! The stream's end marker is written only when the rows have ended without error, and a coordinator commits
//! nothing without it. Every load has an id, so when a coordinator is lost the whole load is sent to another
//! without knowing whether the first had committed it.

use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::ipc::writer::StreamWriter;
use arrow_schema::SchemaRef;
use ballpark_error::{Error, Result};
use reqwest::{Body, Method};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_stream::wrappers::ReceiverStream;

use super::connection::{Client, Coordinator, OUTAGE, RETRY_PAUSE, send};

const BATCHES_AHEAD: usize = 4;
/// Sending everything again is dear, so a load bears more silence than a query does.
const SILENCE: Duration = Duration::from_secs(5);

/// The shard key and time column apply if the load creates the table.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Load {
    #[serde(skip)]
    pub table: String,
    pub shard_key: Option<String>,
    pub time_column: Option<String>,
    /// A fresh one if `None`.
    pub load_id: Option<String>,
}

/// The rows of a load. The iterator runs on a thread of its own, and may block.
pub struct Source {
    pub schema: SchemaRef,
    pub batches: Box<dyn Iterator<Item = Result<RecordBatch>> + Send>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Loaded {
    pub rows: u64,
    pub snapshot: u64,
    /// A load with this id had been acknowledged before, so nothing was added.
    pub repeated: bool,
}

impl Client {
    /// Returns once the load is acknowledged. `open` is called for each attempt, and must give the same rows.
    pub async fn load(&self, load: &Load, open: impl Fn() -> Result<Source>) -> Result<Loaded> {
        let mut load = load.clone();
        load.load_id.get_or_insert_with(|| uuid::Uuid::new_v4().to_string());
        let (mut first_failure, mut failures) = (None, 0);
        loop {
            let coordinator = self.choose();
            let error = match self.upload(coordinator, &load, open()?).await? {
                Ok(loaded) => return Ok(loaded),
                Err(error) if error.is_transient() => error,
                Err(error) => return Err(error),
            };
            coordinator.note_failure();
            failures += 1;
            let failing_for = first_failure.get_or_insert_with(Instant::now).elapsed();
            if failures >= self.first_attempts() && failing_for > OUTAGE / 4 {
                let id = load.load_id.unwrap_or_default();
                let message = format!("{error}. To be sure that it lands once, repeat it with load id {id}");
                return Err(Error { message, ..error }.during("the load was not acknowledged"));
            }
            sleep(RETRY_PAUSE * failures.min(10) as u32).await;
        }
    }

    /// One attempt. The outer error is the source's, and the inner one the cluster's.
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
        let sending = async {
            send(coordinator, request).await?.json().await.map_err(|error| coordinator.broken(error))
        };
        let watching = async {
            sleep(SILENCE / 5).await;
            while self.is_alive(coordinator, SILENCE).await {
                sleep(SILENCE / 5).await;
            }
        };
        tokio::select! {
            biased;
            Ok(Err((unreadable, _))) = encoding => Err(unreadable),
            reply = sending => Ok(reply),
            () = watching => Ok(Err(coordinator.silent())),
        }
    }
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
