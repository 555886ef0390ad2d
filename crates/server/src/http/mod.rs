//! The HTTP routes, which docs/http.md describes. Whatever refuses a request, the reply is the same JSON.

mod arrow;
mod console;
mod export;
mod load;
mod lost;
mod parameters;
mod people;
mod render;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ::arrow::datatypes::SchemaRef;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Path, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{delete, get, post, put};
use axum::{Extension, Json, Router};
use ballpark_cluster::{Backup, Caller, QueryRequest, RestoredReaders, Role};
use ballpark_error::{Code, Error, Kind};
use futures::StreamExt;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::time::timeout;

pub use self::export::Export;
pub use self::load::{FILES_KEY, ImportLine, ImportRequest, Sources};
pub use self::lost::GiveUp;
use crate::door::{REQUEST_BYTES, Visitor};
use crate::flight::Flight;
use crate::gateway::{Gateway, MAX_SQL_BYTES, check_sql};
use crate::liveness::ClientLiveness;
use crate::status::Status;
use crate::text::only_reads;

/// How long a client may pause in the middle of a request's body.
const STALL: Duration = Duration::from_secs(120);
/// The routes that read a body for anybody with a token.
const OPEN_TO_READERS: [&str; 4] = ["/v1/query", "/v1/export", "/v1/saved", "/arrow.flight"];
/// Those that read a whole one for a loader. A load itself counts what it holds.
const LISTS_OF_FILES: [&str; 2] = ["/import", "/publish"];

pub fn routes(gateway: &Arc<Gateway>) -> Router {
    Router::new()
        .route("/v1/query", post(query))
        .route("/v1/query/{id}", delete(cancel))
        .route("/v1/query/{id}/focus", put(focus))
        .route("/v1/nonce", post(nonce))
        .merge(load::routes())
        .route("/v1/export", post(export::export))
        .route("/v1/tables/{name}/schema", get(table))
        .route("/v1/tables/{name}/name", get(stored_name))
        .route("/v1/workers/{name}", delete(retire))
        .route("/v1/partitions/{count}", put(grow))
        .route("/v1/copies/{count}", put(set_copies))
        .merge(lost::routes())
        .route("/v1/backup", get(backup))
        .route("/v1/pins/{snapshot}", get(pin_snapshot))
        .route("/v1/backup/{snapshot}", put(save_files))
        .route("/v1/backup/{snapshot}/{segment}", get(segment_file))
        .route("/v1/access", put(restore_access))
        .route("/v1/access/readers", put(restore_readers))
        .route("/v1/access/owners/{table}", put(restore_owner))
        .route("/v1/access/views", put(close_views))
        .route("/v1/access/placeholders", put(hold_places))
        .route("/v1/loads/{id}/receipts", put(restore_receipts))
        .route("/v1/statements", put(restore_statements))
        .route("/v1/status", get(status))
        .route("/metrics", get(metrics))
        .route_service("/arrow.flight.protocol.FlightService/{method}", Flight::service(gateway.clone()))
        .merge(people::routes())
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .fallback(async || Refusal(Error::user(Code::NotFound, "there is nothing at this path")))
        .method_not_allowed_fallback(async || {
            Refusal(Error::user(Code::BadMethod, "this path takes another method"))
        })
        .layer(middleware::from_fn_with_state(gateway.clone(), greet))
        .with_state(gateway.clone())
        .merge(console::routes())
}

/// Whoever cannot be a guest may start no work, but may still watch, steer, cancel, and close a Flight statement.
async fn greet(
    State(gateway): State<Arc<Gateway>>,
    Extension(visitor): Extension<Arc<Visitor>>,
    request: Request,
    next: Next,
) -> Response {
    let path = request.uri().path();
    let starts_work =
        !(request.method().is_safe() || path.starts_with("/v1/query/") || path.ends_with("/DoAction"));
    let is_counted = OPEN_TO_READERS.iter().any(|start| path.starts_with(start))
        || LISTS_OF_FILES.iter().any(|end| path.ends_with(end));
    match gateway.greet(&visitor, bearer(request.headers())) {
        Err(error) if starts_work => {
            gateway.metrics.refused(&error);
            Refusal(error).into_response()
        }
        _ if is_counted => next.run(request.map(|body| counted(body, &visitor))).await,
        _ => next.run(request).await,
    }
}

/// It breaks off if its user has too much on the way.
fn counted(body: Body, visitor: &Visitor) -> Body {
    let (mut held, mut bytes) = (visitor.hold(), REQUEST_BYTES);
    let nothing_yet = futures::stream::iter([Ok(Bytes::new())]);
    Body::from_stream(nothing_yet.chain(body.into_data_stream()).map(move |chunk| {
        bytes += chunk.as_ref().map_or(0, Bytes::len);
        held.resize(bytes).map_err(axum::Error::new).and(chunk)
    }))
}

/// The body of a request that has SQL in it.
async fn sql_body(body: Body) -> Result<Bytes, Error> {
    let too_long = || Error::user(Code::TooLarge, "the request's body is too long, or did not arrive");
    let body = timeout(STALL, axum::body::to_bytes(body, 2 * MAX_SQL_BYTES)).await.map_err(|_| too_long())?;
    body.map_err(|error| {
        let mut causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        causes.find_map(|it| it.downcast_ref().cloned()).unwrap_or_else(too_long)
    })
}

#[derive(serde::Deserialize)]
struct QueryBody {
    #[serde(flatten)]
    request: QueryRequest,
    parameters: Option<Vec<Box<RawValue>>>,
    nonce: Option<String>,
}

async fn query(
    State(gateway): State<Arc<Gateway>>,
    Extension(liveness): Extension<ClientLiveness>,
    asked: HeaderMap,
    body: Body,
) -> Result<Response, Refusal> {
    let caller = gateway.authenticate(bearer(&asked))?;
    let body = sql_body(body).await?;
    let QueryBody { mut request, parameters, nonce } = serde_json::from_slice(&body).map_err(|error| {
        Error::user(Code::BadRequest, format!("the body is not a query in JSON: {error}"))
    })?;
    if let Some(values) = parameters {
        request.sql = parameters::bind(&request.sql, &values)
            .inspect_err(|error| gateway.audit(&caller, "query", &request.sql).refused(error))?;
    }
    if let Some(nonce) = nonce {
        check_sql(&request.sql)
            .inspect_err(|error| gateway.audit(&caller, "query", &request.sql).refused(error))?;
        if !only_reads(&request.sql) {
            let spent = gateway.coordinator.spend_nonce(nonce).await;
            spent.inspect_err(|error| gateway.audit(&caller, "query", &request.sql).refused(error))?;
        }
    }
    let updates = gateway.query(QueryRequest { may_leave: true, ..request }, &caller, liveness).await?;
    let require_welcome = gateway.welcome_check(caller);
    let (media_type, body) = match asked.get(header::ACCEPT).is_some_and(|kind| kind == arrow::MEDIA_TYPE) {
        true => (arrow::MEDIA_TYPE, Body::from_stream(arrow::frames(updates, require_welcome))),
        false => (
            "application/x-ndjson",
            Body::from_stream(render::lines(updates, require_welcome).map(Ok::<Bytes, Infallible>)),
        ),
    };
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, body).into_response())
}

async fn nonce(State(gateway): State<Arc<Gateway>>, Authenticated(caller): Authenticated) -> Json<Value> {
    Json(json!({ "nonce": gateway.coordinator.issue_nonce(caller.name) }))
}

async fn cancel(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(id): Path<String>,
) -> Result<Json<Value>, Refusal> {
    gateway.audit(&caller, "cancel", &id).of(gateway.coordinator.cancel(&id, &caller)).await?;
    Ok(Json(json!({ "query_id": id })))
}

async fn focus(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(id): Path<String>,
    body: Bytes,
) -> Result<Json<Value>, Refusal> {
    let advice = r#"send {"column": "lane_id", "values": ["417"]}, or null"#;
    let interest = serde_json::from_slice(&body);
    let interest = interest.map_err(|error| Error::user(Code::BadRequest, format!("{error}; {advice}")))?;
    gateway.coordinator.focus(&id, interest, &caller).await?;
    Ok(Json(json!({ "query_id": id })))
}

async fn retire(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(name): Path<String>,
) -> Result<Json<Value>, Refusal> {
    let retiring = async {
        gateway.require_admin(&caller, "retire a worker").await?;
        gateway.coordinator.retire(&name).await
    };
    gateway.audit(&caller, "retire", &name).of(retiring).await?;
    Ok(Json(json!({ "retiring": name })))
}

async fn grow(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(partitions): Path<u32>,
) -> Result<Json<Value>, Refusal> {
    let growing = async {
        gateway.require_admin(&caller, "change the number of partitions").await?;
        gateway.coordinator.grow(partitions).await
    };
    gateway.audit(&caller, "grow", &partitions.to_string()).of(growing).await?;
    Ok(Json(json!({ "partitions": partitions })))
}

async fn set_copies(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(copies): Path<u32>,
) -> Result<Json<Value>, Refusal> {
    let setting = async {
        caller.require(Role::Admin, "change the number of copies")?;
        gateway.coordinator.set_copies(copies).await
    };
    gateway.audit(&caller, "copies", &copies.to_string()).of(setting).await?;
    Ok(Json(json!({ "copies": copies })))
}

async fn backup(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
) -> Result<Json<Backup>, Refusal> {
    let listing = async {
        gateway.require_admin(&caller, "back up").await?;
        // A backup must not make that table: a cluster that has one keeps it in place of any that is restored.
        if gateway.coordinator.catalog.known().tables.contains_key(ballpark_catalog::QUERY_HISTORY) {
            gateway.coordinator.gather_history().await;
        }
        gateway.coordinator.backup(&caller).await
    };
    Ok(Json(gateway.audit(&caller, "backup", "").of(listing).await?))
}

async fn restore_access(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    let restoring = async {
        gateway.require_admin(&caller, "restore grants, settings and saved queries").await?;
        let unusable =
            |why: String| Error::user(Code::BadRequest, format!("send the `access` of a backup: {why}"));
        let body = timeout(STALL, axum::body::to_bytes(body, usize::MAX)).await;
        let body = body.map_err(|it| unusable(it.to_string()))?.map_err(|it| unusable(it.to_string()))?;
        let access = serde_json::from_slice(&body).map_err(|it| unusable(it.to_string()))?;
        gateway.coordinator.restore_access(access, &caller).await
    };
    gateway.audit(&caller, "restore", "access").of(restoring).await?;
    Ok(Json(json!({ "restored": "access" })))
}

async fn restore_readers(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    let restoring = async {
        gateway.require_admin(&caller, "restore grants").await?;
        gateway.coordinator.restore_readers(load::json_body(body).await?, &caller).await
    };
    Ok(Json(json!(gateway.audit(&caller, "restore", "readers").of(restoring).await?)))
}

async fn restore_owner(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(table): Path<String>,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    let restoring = async {
        caller.require(Role::Admin, "restore the owners of tables")?;
        gateway.coordinator.restore_owner(&table, load::json_body(body).await?).await
    };
    gateway.audit(&caller, "restore", &format!("the owner of {table}")).of(restoring).await?;
    Ok(Json(json!({ "restored": "owner" })))
}

async fn close_views(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    body: Body,
) -> Result<Json<Vec<String>>, Refusal> {
    let closing = async {
        gateway.require_admin(&caller, "restore grants").await?;
        gateway.coordinator.close_views(load::json_body(body).await?).await
    };
    Ok(Json(gateway.audit(&caller, "restore", "views").of(closing).await?))
}

async fn hold_places(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    body: Body,
) -> Result<Json<Vec<String>>, Refusal> {
    let holding = async {
        gateway.require_admin(&caller, "restore views").await?;
        gateway.coordinator.hold_places(load::json_body(body).await?).await
    };
    Ok(Json(gateway.audit(&caller, "restore", "placeholders").of(holding).await?))
}

async fn restore_statements(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    let restoring = async {
        gateway.require_admin(&caller, "restore the ids of statements").await?;
        gateway.coordinator.restore_statements(load::json_body(body).await?).await
    };
    gateway.audit(&caller, "restore", "statements").of(restoring).await?;
    Ok(Json(json!({ "restored": "statements" })))
}

async fn restore_receipts(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(load_id): Path<String>,
    body: Body,
) -> Result<Json<Value>, Refusal> {
    let restoring = async {
        gateway.require_admin(&caller, "restore the ids of loads").await?;
        gateway.coordinator.restore_receipts(load_id.clone(), load::json_body(body).await?).await
    };
    gateway.audit(&caller, "restore", &load_id).of(restoring).await?;
    Ok(Json(json!({ "restored": "receipts" })))
}

/// The reply is empty lines. The snapshot's files stay for as long as it is read.
async fn pin_snapshot(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(snapshot): Path<u64>,
) -> Result<Body, Refusal> {
    caller
        .require(Role::Admin, "back up")
        .inspect_err(|error| gateway.audit(&caller, "backup", "").refused(error))?;
    let pinned = gateway.coordinator.pin(&*gateway.coordinator.catalog.at(snapshot).await?).await;
    Ok(Body::from_stream(async_stream::stream! {
        let _pinned = pinned;
        while !gateway.door.is_closing() {
            yield Ok::<_, Infallible>("\n");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }))
}

async fn save_files(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(snapshot): Path<u64>,
    body: Body,
) -> Result<Json<std::collections::BTreeMap<String, Error>>, Refusal> {
    caller
        .require(Role::Admin, "back up")
        .inspect_err(|error| gateway.audit(&caller, "backup", "").refused(error))?;
    Ok(Json(gateway.coordinator.save_files(snapshot, load::json_body(body).await?).await?))
}

async fn segment_file(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path((snapshot, segment)): Path<(u64, String)>,
) -> Result<Bytes, Refusal> {
    caller
        .require(Role::Admin, "back up")
        .inspect_err(|error| gateway.audit(&caller, "backup", &segment).refused(error))?;
    Ok(gateway.coordinator.segment_file(snapshot, segment.parse()?).await?)
}

/// A table's Arrow schema, which a loader needs in order to read text as the right types.
async fn table(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(name): Path<String>,
) -> Result<Json<SchemaRef>, Refusal> {
    let (snapshot, caller) = gateway.coordinator.present_for(&caller).await?;
    let snapshot = caller.sight_of(&snapshot, &snapshot);
    let name = snapshot.table_named(&name);
    caller
        .require_read(&snapshot.access, &name)
        .inspect_err(|error| gateway.audit(&caller, "describe", &name).refused(error))?;
    Ok(Json(snapshot.table(&name)?.schema.clone()))
}

/// What a table is stored as, or would be.
async fn stored_name(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Path(name): Path<String>,
) -> Result<Json<String>, Refusal> {
    let (snapshot, caller) = gateway.coordinator.present_for(&caller).await?;
    Ok(Json(caller.sight_of(&snapshot, &snapshot).table_named(&name)))
}

async fn status(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
) -> Result<Json<Status>, Refusal> {
    let mut status = Status::gather(&gateway.coordinator, &caller).await;
    let known = gateway.coordinator.catalog.known();
    let caller = caller.as_of(&known)?;
    let seen = caller.sight_of(&known, &known);
    status.tables.retain(|table| caller.may_read(&known.access, &table.name));
    status.tables.iter_mut().for_each(|table| table.name = seen.shown_name(&table.name));
    Ok(Json(status))
}

async fn metrics(State(gateway): State<Arc<Gateway>>, Authenticated(caller): Authenticated) -> Response {
    let text = gateway.metrics.encode(&Status::gather(&gateway.coordinator, &caller).await);
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
        .into_response()
}

/// Ready means that a query could start: the catalog answers, with a quorum behind it.
async fn ready(State(gateway): State<Arc<Gateway>>) -> (StatusCode, &'static str) {
    if gateway.door.is_closing() {
        return (StatusCode::SERVICE_UNAVAILABLE, "stopping\n");
    }
    if gateway.coordinator.disk_fault().await.is_some() {
        return (StatusCode::SERVICE_UNAVAILABLE, "its disk has failed or does not answer\n");
    }
    match timeout(Duration::from_secs(2), gateway.coordinator.catalog.latest()).await {
        Ok(Ok(_)) => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "the catalog does not answer\n"),
    }
}

/// Somebody with a valid token, who has not been shut out.
struct Authenticated(Caller);

impl FromRequestParts<Arc<Gateway>> for Authenticated {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Refusal> {
        let address = parts.extensions.get().and_then(ClientLiveness::address);
        let mut caller = Caller { address, ..gateway.authenticate(bearer(&parts.headers))? };
        if let Some(names) = parts.headers.get(RestoredReaders::HEADER).filter(|_| caller.role == Role::Admin)
        {
            let names = url::form_urlencoded::parse(names.as_bytes()).map(|(_, name)| name.into());
            caller.copied = ballpark_cluster::Sources::restored_from(names.collect());
        }
        gateway.require_not_shut_out(&caller, &format!("{} {}", parts.method, parts.uri.path()))?;
        Ok(Self(caller))
    }
}

/// The token of an `Authorization: Bearer` header, or an empty one.
pub fn bearer(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => token.trim(),
        _ => "",
    }
}

struct Refusal(Error);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match (self.0.kind, self.0.code) {
            (_, Code::Unauthenticated) => StatusCode::UNAUTHORIZED,
            (_, Code::Forbidden) => StatusCode::FORBIDDEN,
            (_, Code::NotFound | Code::UnknownQuery) => StatusCode::NOT_FOUND,
            (_, Code::BadMethod) => StatusCode::METHOD_NOT_ALLOWED,
            (_, Code::Committing | Code::Committed) => StatusCode::CONFLICT,
            (_, Code::TooLarge) => StatusCode::PAYLOAD_TOO_LARGE,
            (_, Code::Overloaded | Code::TooManyQueries) => StatusCode::TOO_MANY_REQUESTS,
            (Kind::User, _) => StatusCode::BAD_REQUEST,
            (Kind::Transient, _) => StatusCode::SERVICE_UNAVAILABLE,
            (Kind::Bug, _) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let pause = (status == StatusCode::TOO_MANY_REQUESTS).then_some([(header::RETRY_AFTER, "1")]);
        (status, challenge, pause, Json(json!({ "error": render::error(&self.0) }))).into_response()
    }
}
