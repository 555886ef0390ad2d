//! A new table from one small file, for clients that cannot make Arrow of it themselves, as the console cannot.

use std::io::Write;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use ballpark_catalog::NO_TABLE;
use ballpark_cluster::{LoadRequest, Rows};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{Depth, File, Options, Survey};
use ballpark_storage::with_local_times;
use futures::{StreamExt, TryStreamExt};
use serde_json::{Value, json};
use tempfile::NamedTempFile;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::gateway::Gateway;
use crate::http::{Authenticated, Refusal, STALL};

const MOST_BYTES: usize = 32 << 20;
/// The coordinator reads these files itself, beside its other work, so it reads one at a time.
static TURN: Semaphore = Semaphore::const_new(1);

pub async fn upload(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(name): Path<String>,
    flags: Result<Query<Vec<(String, String)>>, QueryRejection>,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    let table = gateway.stored_name(&name, &caller);
    let receiving = async {
        let Query(flags) = flags.map_err(|error| Error::user(Code::BadRequest, error.body_text()))?;
        gateway.require_loader(&caller, &table).await?;
        let reading = Options::of_upload(&flags)?;
        let file = receive(body, &gateway.coordinator.dir).await?;
        if gateway.coordinator.catalog.known().has_relation(&table) {
            return Err(Error::user(
                Code::TableExists,
                format!("{name} already exists; drop it, or choose another name"),
            ));
        }
        Ok((file, reading))
    };
    let refused = |error: &Error| gateway.audit(&caller, "load", &table).refused(error);
    let (file, options) = receiving.await.inspect_err(refused)?;

    let path = file.path().display().to_string();
    let file_name = path.rsplit('/').next().unwrap_or(&path);
    let reworded = |text: &str| text.replace(&path, "the file").replace(file_name, "the file");
    let without_path = |error: Error| Error { message: reworded(&error.message), ..error };
    let (turn, sources) = (TURN.acquire().await, [path.clone()]);
    let surveying = move || {
        let listing = ballpark_lake::list(&sources, &options)?;
        Ok((
            ballpark_lake::survey(&listing, &listing.files, &options, None, Depth::Whole)?,
            listing.files,
            turn,
        ))
    };
    let surveyed = spawn_blocking(surveying).await.map_err(Error::bug)?;
    let (survey, files, _turn) = surveyed.map_err(without_path).inspect_err(refused)?;

    let request = LoadRequest {
        table: table.clone(),
        table_id: Some(NO_TABLE),
        schema: with_local_times(&survey.reading.schema()),
        ..LoadRequest::default()
    };
    let loaded = gateway.load(request, rows_of(&survey, files), &caller).await.map_err(without_path)?;
    let notes = Vec::from_iter(survey.notes.iter().map(|note| reworded(note)));
    Ok(Json(json!({ "rows": loaded.rows, "notes": notes })))
}

/// Its first bytes tell what kind it is. Whatever they do not tell is taken for CSV.
async fn receive(body: Body, dir: &std::path::Path) -> Result<NamedTempFile> {
    let mut file = tempfile::Builder::new().prefix("upload-").suffix(".csv").tempfile_in(dir)?;
    let (mut chunks, mut left) = (body.into_data_stream(), MOST_BYTES);
    let broken = || Error::user(Code::BadRequest, "the file did not arrive whole");
    let too_large = || {
        Error::user(
            Code::TooLarge,
            format!("an upload may have {} MiB; use `ballpark load`", MOST_BYTES >> 20),
        )
    };
    while let Some(chunk) =
        timeout(STALL, chunks.try_next()).await.ok().and_then(|it| it.ok()).ok_or_else(broken)?
    {
        left = left.checked_sub(chunk.len()).ok_or_else(too_large)?;
        file.write_all(&chunk)?;
    }
    Ok(file)
}

fn rows_of(survey: &Survey, files: Vec<File>) -> Rows<'static> {
    let (reading, (sender, mut batches)) = (survey.reading.clone(), tokio::sync::mpsc::channel(1));
    let reader = spawn_blocking(move || {
        reading.batches(files, |_, _| ()).try_for_each(|batch| sender.blocking_send(batch).ok())
    });
    let rows = async_stream::try_stream! {
        while let Some(batch) = batches.recv().await {
            yield batch?;
        }
        // A reader that has panicked must not pass for the end of the file.
        reader.await.map_err(Error::bug)?;
    };
    Rows::Sent(rows.boxed())
}
