//! The routes by which rows come in, and by which a load is taken back.

mod ipc;
mod spill;
mod upload;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use axum::body::{Body, Bytes};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::routing::{delete, get, post};
use axum::{Extension, Json, Router};
use ballpark_catalog::{Privilege, Provenance, staged_for};
use ballpark_cluster::{Backup, Caller, Import, LoadRequest, Loaded, Publish, Role, Rows, Upsert};
use ballpark_error::{Code, Error, Result};
use ballpark_lake::{File, Places, Reading};
use ballpark_storage::{AS_MARKED, ColumnDefault, with_local_times};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{Authenticated, Refusal, STALL};
use crate::delimited::csv_fields;
use crate::door::Visitor;
use crate::gateway::Gateway;

/// In the metadata of a load's schema: a JSON object with the version of each file that the rows are from.
pub const FILES_KEY: &str = "ballpark.files";
const MAX_JSON_BYTES: usize = 64 << 20;
const PROGRESS_EVERY: Duration = Duration::from_millis(500);

pub fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/v1/tables/{name}/load", post(load))
        .route("/v1/tables/{name}/upload", post(upload::upload))
        .route("/v1/tables/{name}/import", post(import))
        .route("/v1/tables/{name}/publish", post(publish))
        .route("/v1/tables/{name}/sources", get(sources))
        .route("/v1/tables/{name}/loads/{id}", delete(undo))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    table_id: Option<u64>,
    #[serde(default)]
    id_is_random: bool,
    since: Option<u64>,
    shard_key: Option<String>,
    time_column: Option<String>,
    /// The names of its columns, as a line of CSV.
    primary_key: Option<String>,
    #[serde(default)]
    upsert: bool,
    version_column: Option<String>,
    operation_column: Option<String>,
    #[serde(default)]
    whole_deletions: bool,
    #[serde(default)]
    compares_deletions: bool,
    #[serde(default)]
    mirrors: bool,
    load_id: Option<String>,
    staging: Option<String>,
    part_of: Option<String>,
    #[serde(default)]
    adds_columns: bool,
    #[serde(default)]
    new_files_only: bool,
    files_seen: Option<u64>,
}

type Given = Result<Query<Options>, QueryRejection>;

fn request(table: String, options: Given) -> Result<LoadRequest> {
    let Query(Options {
        table_id,
        id_is_random,
        since,
        shard_key,
        time_column,
        primary_key,
        upsert,
        version_column,
        operation_column,
        whole_deletions,
        compares_deletions,
        mirrors,
        load_id,
        staging,
        part_of,
        adds_columns,
        new_files_only,
        files_seen,
    }) = options.map_err(|error| Error::user(Code::BadRequest, error.body_text()))?;
    let is_upsert = upsert || version_column.is_some() || operation_column.is_some();
    Ok(LoadRequest {
        upsert: is_upsert.then_some(Upsert {
            version_column,
            operation_column,
            whole_deletions,
            compares_deletions,
            mirrors,
        }),
        table,
        table_id,
        id_is_random,
        since,
        shard_key,
        time_column,
        load_id,
        staging,
        part_of,
        adds_columns,
        new_files_only,
        files_seen,
        primary_key: primary_key.as_deref().map_or(Ok(Vec::new()), csv_fields)?,
        ..LoadRequest::default()
    })
}

/// Its stored name. A backup has those already.
fn table_to_load(table: String, options: &Given, gateway: &Gateway, caller: &Caller) -> String {
    let load_id =
        options.as_ref().ok().and_then(|it| it.load_id.as_ref()).filter(|_| caller.role == Role::Admin);
    let is_stored = load_id.is_some_and(|id| id.starts_with(Backup::LOAD_ID));
    if is_stored { table } else { gateway.stored_name(&table, caller) }
}

async fn load(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(table): Path<String>,
    options: Given,
    Extension(visitor): Extension<Arc<Visitor>>,
    body: Body,
) -> Result<Json<Loaded>, Refusal> {
    let table = table_to_load(table, &options, &gateway, &caller);
    let mut reader = ipc::Reader::new(body, visitor.hold(), gateway.coordinator.dir.clone());
    let reading = async {
        if caller.role < Role::Loader {
            gateway.require_loader(&caller, &table).await?;
        }
        let request = request(table.clone(), options)?;
        request.load_id.as_deref().map_or(Ok(()), Backup::require_receipts)?;
        let schema = reader.schema().await?;
        let files = schema.metadata().get(FILES_KEY).map(|files| from_json(files.as_bytes())).transpose()?;
        let sent = with_local_times(&without_defaults(&schema));
        let schema = Arc::new(arrow::datatypes::Schema::new(sent.fields().clone()));
        Ok((LoadRequest { schema, files: files.unwrap_or_default(), ..request }, sent))
    };
    // The rows keep their schema's metadata, which says whether they are a backup's.
    let (request, schema) =
        reading.await.inspect_err(|error| gateway.audit(&caller, "load", &table).refused(error))?;
    let batches = async_stream::try_stream! {
        while let Some(batch) = reader.batch(&schema).await? {
            yield batch;
        }
    };
    Ok(Json(gateway.load(request, Rows::Sent(batches.boxed()), &caller).await?))
}

/// A client's columns may be those of an export, which tell of its table's defaults. Only a restore brings those back.
fn without_defaults(sent: &arrow::datatypes::Schema) -> arrow::datatypes::Schema {
    if sent.metadata().contains_key(AS_MARKED) {
        return sent.clone();
    }
    let fields = sent.fields().iter().map(|it| ColumnDefault::taken_from(it.as_ref().clone()));
    arrow::datatypes::Schema::new_with_metadata(Vec::from_iter(fields), sent.metadata().clone())
}

#[derive(Serialize, Deserialize)]
pub struct ImportRequest {
    pub files: Vec<File>,
    pub reading: Arc<Reading>,
    /// For a backup's segments: the files that count as loaded into the table, in place of those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sources: Option<BTreeMap<String, String>>,
}

/// The reply to an import is one of these a line, and ends with either of the last two.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportLine {
    BytesRead(u64),
    Loaded(Loaded),
    Failed(Error),
}

async fn import(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(table): Path<String>,
    options: Given,
    body: Body,
) -> Result<Body, Refusal> {
    let table = table_to_load(table, &options, &gateway, &caller);
    let asking = async {
        caller.require(Role::Loader, "have the workers read files")?;
        let (request, import): (_, ImportRequest) =
            (request(table.clone(), options)?, json_body(body).await?);
        if import.reading.is_of_a_backup() || import.sources.is_some() {
            caller.require(Role::Admin, "have the workers read a backup")?;
        }
        Ok((request, import))
    };
    let (request, ImportRequest { files, reading, sources }) =
        asking.await.inspect_err(|error| gateway.audit(&caller, "load", &table).refused(error))?;
    let schema =
        Arc::new(arrow::datatypes::Schema::new(with_local_times(&reading.schema()).fields().clone()));
    let request = LoadRequest { schema, files: sources.unwrap_or_else(|| File::versions(&files)), ..request };
    let bytes_read = Arc::new(AtomicU64::new(0));
    let import = Rows::Imported(Import { files, reading, bytes_read: bytes_read.clone() });
    let lines = async_stream::stream! {
        let mut loading = std::pin::pin!(gateway.load(request, import, &caller));
        loop {
            yield ImportLine::BytesRead(bytes_read.load(Ordering::Relaxed));
            if let Ok(outcome) = timeout(PROGRESS_EVERY, &mut loading).await {
                break yield outcome.map_or_else(ImportLine::Failed, ImportLine::Loaded);
            }
        }
    };
    Ok(Body::from_stream(lines.map(|line| Ok::<_, Infallible>(Bytes::from(format!("{}\n", json!(line)))))))
}

async fn publish(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(table): Path<String>,
    body: Body,
) -> Result<Json<Loaded>, Refusal> {
    let table = gateway.stored_name(&table, &caller);
    let mut audit = gateway.audit(&caller, "publish", &table);
    let cancellation = audit.watch_commit();
    let publishing = async {
        gateway.require_loader(&caller, &table).await?;
        let request: Publish = json_body(body).await?;
        if request.replacing.is_some() {
            caller.require_privileges(
                &gateway.coordinator.catalog.known().access,
                &table,
                &[Privilege::Delete],
            )?;
        }
        gateway.coordinator.publish(&table, request, &caller, &cancellation).await
    };
    let publishing = gateway.coordinator.load_unless_cut_off(publishing, &cancellation);
    Ok(Json(audit.of(publishing).await?))
}

/// What a client needs to know to plan a load.
#[derive(Serialize, Deserialize)]
pub struct Sources {
    /// What a load gives, so that it enters this table and no other of its name.
    pub table_id: Option<u64>,
    /// What it gives as `since`, so that it is found again in a table that it has created.
    pub snapshot: u64,
    /// What the table has so far. Empty if there is no such table.
    pub provenance: Arc<Provenance>,
    /// Whether another table had its name before it.
    #[serde(default)]
    pub is_successor: bool,
    /// Whether it has had the load with the id that was asked about.
    pub has_load: bool,
    /// That load's rows have been taken out since.
    #[serde(default)]
    pub is_taken_out: bool,
    /// The columns that it had then, if it has others now.
    pub columns_then: Option<SchemaRef>,
    /// From where workers may read.
    pub allowed: Places,
    pub workers: usize,
}

async fn sources(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(table): Path<String>,
    Query(options): Query<BTreeMap<String, String>>,
) -> Result<Json<Sources>, Refusal> {
    let table = gateway.stored_name(&table, &caller);
    // The command asks this first, and never sends a load that it refuses.
    let allowed = gateway.require_loader(&caller, &table).await;
    allowed.inspect_err(|error| gateway.audit(&caller, "load", staged_for(&table)).refused(error))?;
    let coordinator = &gateway.coordinator;
    let snapshot = coordinator.catalog.latest().await?;
    if options.contains_key("safe") {
        coordinator.witness_nothing().await?;
    }
    Ok(Json(Sources {
        table_id: snapshot.tables.get(&table).map(|table| table.id),
        snapshot: snapshot.version,
        provenance: snapshot.tables.get(&table).map(|table| table.provenance.clone()).unwrap_or_default(),
        is_successor: snapshot.is_successor(&table),
        has_load: options.get("load_id").is_some_and(|id| coordinator.catalog.receipt(&table, id).is_some()),
        is_taken_out: options
            .get("load_id")
            .is_some_and(|id| coordinator.catalog.referenced().is_taken_out(&table, id)),
        columns_then: options
            .get("load_id")
            .and_then(|id| coordinator.catalog.referenced().as_loaded(&table, id))
            .map(|it| it.schema),
        allowed: if caller.role < Role::Loader {
            Places::default()
        } else {
            coordinator.allowed_sources().clone()
        },
        workers: snapshot.workers.len(),
    }))
}

async fn undo(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path((table, load_id)): Path<(String, String)>,
) -> Result<Json<Value>, Refusal> {
    let table = gateway.stored_name(&table, &caller);
    let mut audit = gateway.audit(&caller, "undo", &format!("{load_id} of {table}"));
    let cancellation = audit.watch_commit();
    let undoing = async {
        caller.require(Role::Admin, "undo a load")?;
        gateway.coordinator.undo_load(&table, &load_id, &caller, &cancellation).await
    };
    let rows = audit.of(gateway.coordinator.change_unless_cut_off(undoing, &cancellation)).await?;
    Ok(Json(json!({ "rows": rows })))
}

pub(super) async fn json_body<T: DeserializeOwned>(body: Body) -> Result<T> {
    let body = timeout(STALL, axum::body::to_bytes(body, MAX_JSON_BYTES)).await;
    let too_large = || Error::user(Code::TooLarge, "the request's body is too long, or did not arrive");
    from_json(&body.ok().and_then(|body| body.ok()).ok_or_else(too_large)?)
}

pub(super) fn from_json<T: DeserializeOwned>(text: &[u8]) -> Result<T> {
    serde_json::from_slice(text).map_err(|error| {
        Error::user(Code::BadRequest, format!("this is not the JSON that was expected: {error}"))
    })
}
