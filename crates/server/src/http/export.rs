//! `POST /v1/export`: a table, or the exact answer to a query, as one Parquet file.
//!
//! A table streams through, a few segments at a time, so it may be of any size. A failure on the way breaks off the reply,
//! and the [`Seal`] shows that to a client even where a proxy hides it.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, Schema, SchemaRef, TimeUnit};
use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use ballpark_catalog::{QUERY_HISTORY, Snapshot, Stored, Table};
use ballpark_cluster::{Caller, Coordinator, Damage, LostDeletions, QueryRequest, Remains, Shortfall};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::Segment;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::load::from_json;
use super::{Authenticated, Refusal, sql_body};
use crate::gateway::{Gateway, HISTORY_IS_BEHIND, check_sql};
use crate::instants;
use crate::liveness::ClientLiveness;
use crate::precision::Precision;
use crate::seal::Seal;
use crate::text::changes_tables;
use crate::whole::widely_known_columns;

const SEGMENTS_AT_ONCE: usize = 4;
const MOST_ROW_GROUP_BYTES: usize = 128 << 20;
/// The reader's right is looked at before each piece.
const PIECE_BYTES: usize = 1 << 20;
const PASS_EVERY: Duration = Duration::from_secs(2);

/// An export holds a few segments, a batch and a row group. Those that might not fit beside the others wait.
static TURNS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(turns()));
/// An export lasts as long as its reader likes. So each user has a share of the turns, and not all.
static SHARES: LazyLock<Mutex<HashMap<String, Weak<Semaphore>>>> = LazyLock::new(Mutex::default);

fn turns() -> usize {
    (ballpark_memory::total() >> 28).clamp(2, 16)
}

fn share_of(caller: &Caller) -> Arc<Semaphore> {
    let mut shares = SHARES.lock();
    shares.retain(|_, share| share.strong_count() > 0);
    let share = shares.get(&caller.name).and_then(Weak::upgrade);
    let share = share.unwrap_or_else(|| Arc::new(Semaphore::new(turns() / 2)));
    shares.insert(caller.name.clone(), Arc::downgrade(&share));
    share
}

/// `None` for an export that runs beside those that have the turns. Two slow users would otherwise hold them all, so a user's
/// only export does that once it has waited, if the coordinator has memory to spare.
async fn turn(share: &Semaphore) -> Result<Option<SemaphorePermit<'static>>> {
    /// One at a time, so that each finds the memory that the one before it took.
    static PASSING: Semaphore = Semaphore::const_new(1);
    let beside = async {
        loop {
            let _passing = PASSING.acquire().await;
            tokio::time::sleep(PASS_EVERY).await;
            if share.available_permits() + 1 == turns() / 2 && ballpark_memory::is_plentiful() {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        turn = TURNS.acquire() => turn.map(Some).map_err(Error::bug),
        () = beside => Ok(None),
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Export {
    Table(String),
    Sql(String),
    /// A table without the rows of which no copy can be reached.
    Remains {
        table: String,
        lost_deletions: Option<LostDeletions>,
    },
}

impl Export {
    /// The header that says what the file may lack.
    pub const NOTICE: &str = "ballpark-notice";
}

/// It may block.
type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

pub async fn export(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Extension(liveness): Extension<ClientLiveness>,
    body: Body,
) -> Result<Response, Refusal> {
    let export = from_json(&sql_body(body).await?)?;
    if let Export::Sql(sql) = &export {
        check_sql(sql).inspect_err(|error| gateway.audit(&caller, "export", sql).refused(error))?;
    }
    let sql = match export {
        Export::Table(name)
            if gateway
                .coordinator
                .snapshot_to_read(false)
                .await?
                .views
                .contains_key(&gateway.stored_name(&name, &caller)) =>
        {
            format!("SELECT * FROM {}", ballpark_sql::quoted(&gateway.stored_name(&name, &caller)))
        }
        Export::Table(table) => {
            let table = gateway.stored_name(&table, &caller);
            let is_behind = table == QUERY_HISTORY && !gateway.gather_history_for(&table, &caller).await;
            let mut audit = gateway.audit(&caller, "export", &table);
            let rows = rows_of(&gateway.coordinator, &table, &caller).await;
            let require_reader = guard(gateway.coordinator.clone(), caller.clone(), table);
            let file =
                rows.and_then(|rows| parquet(rows, &caller)).inspect_err(|error| audit.refused(error))?;
            let file = file.map(move |bytes| require_reader().and(bytes));
            return Ok(reply(audit.of_stream(file), is_behind));
        }
        Export::Remains { table, lost_deletions } => {
            let mut audit = gateway.audit(&caller, "export", &table);
            let opening = async {
                gateway.require_admin(&caller, "export what is left of a table").await?;
                let (rows, shortfall) = remains_of(&gateway.coordinator, &table, lost_deletions).await?;
                Ok((parquet(rows, &caller)?, shortfall))
            };
            let (file, shortfall) = opening.await.inspect_err(|error| audit.refused(error))?;
            let require_reader = guard(gateway.coordinator.clone(), caller, table);
            let file = reply(audit.of_stream(file.map(move |bytes| require_reader().and(bytes))), false);
            let notice = [(Export::NOTICE, format!("in this file, {shortfall}"))];
            return Ok(((shortfall != Shortfall::default()).then_some(notice), file).into_response());
        }
        Export::Sql(sql) if changes_tables(&sql) => {
            let refusal = Error::user(Code::BadSql, "export a SELECT");
            gateway.audit(&caller, "export", &sql).refused(&refusal);
            return Err(refusal.into());
        }
        Export::Sql(sql) => sql,
    };
    let snapshot = gateway.coordinator.snapshot_to_read(false).await;
    let snapshot = snapshot.inspect_err(|error| gateway.audit(&caller, "export", &sql).refused(error))?;
    liveness.probe();
    let whole = gateway.whole(&sql, Precision::default(), &caller, liveness).await?;
    let schema = widely_known_columns(whole.rows.schema_ref());
    let is_behind = whole.notice.as_ref().is_some_and(|notice| notice.contains(HISTORY_IS_BEHIND));
    let file = parquet((schema, Box::new(whole.into_pieces())), &caller)?;
    let revocation = gateway.coordinator.revocation(QueryRequest::new(&sql), snapshot, caller);
    Ok(reply(until_refused(file, revocation), is_behind))
}

/// The refusal has a task of its own, so that it is looked for while the client takes nothing.
fn until_refused(
    file: impl Stream<Item = Result<Bytes>>,
    refusal: impl Future<Output = Error> + Send + 'static,
) -> impl Stream<Item = Result<Bytes>> {
    let refusal = AbortOnDropHandle::new(tokio::spawn(refusal));
    async_stream::stream! {
        for await bytes in file {
            if refusal.is_finished() {
                yield Err(refusal.await.unwrap_or_else(Error::bug));
                return;
            }
            yield bytes;
        }
    }
}

fn reply(file: impl Stream<Item = Result<Bytes>> + Send + 'static, is_history_behind: bool) -> Response {
    let file = file.inspect_err(|error| tracing::warn!(%error, "an export broke off"));
    let mut reply =
        ([(header::CONTENT_TYPE, "application/vnd.apache.parquet")], Body::from_stream(file)).into_response();
    if is_history_behind {
        reply.headers_mut().insert(Export::NOTICE, HeaderValue::from_static(HISTORY_IS_BEHIND));
    }
    reply
}

/// What it returns fails once the caller may no longer read the table, whatever that is called by then.
fn guard(coordinator: Arc<Coordinator>, caller: Caller, name: String) -> impl Fn() -> Result<()> {
    let id = coordinator.catalog.known().tables.get(&name).map(|table| table.id);
    move || {
        let now = coordinator.catalog.known();
        let name = now.tables.values().find(|it| Some(it.id) == id).map_or(&name, |table| &table.name);
        caller.still_welcome(&now)?.require_read(&now.access, name)
    }
}

async fn rows_of(
    coordinator: &Arc<Coordinator>,
    table: &str,
    caller: &Caller,
) -> Result<(SchemaRef, Batches)> {
    let asked = std::time::Instant::now();
    let (snapshot, caller) = coordinator.present_for(caller).await?;
    caller.require_read(&snapshot.access, table)?;
    let table = snapshot.table(table)?;
    coordinator.require_fit_to_read(table).await?;
    // Any other needs a worker for its rows.
    if table.segments.iter().next().is_none() {
        coordinator.require_checked_read(asked).await?;
    }
    Ok(read(coordinator, &snapshot, table.clone(), table.segments.iter().cloned().collect()).await)
}

async fn remains_of(
    coordinator: &Arc<Coordinator>,
    table: &str,
    choice: Option<LostDeletions>,
) -> Result<((SchemaRef, Batches), Shortfall)> {
    let damage = Damage::assess(coordinator).await?;
    let table = damage.snapshot.table(table)?;
    let Remains { sound, unmasked, shortfall } = damage.remains(table, choice)?;
    Ok((read(coordinator, &damage.snapshot, table.clone(), [sound, unmasked].concat()).await, shortfall))
}

async fn read(
    coordinator: &Arc<Coordinator>,
    snapshot: &Arc<Snapshot>,
    table: Arc<Table>,
    segments: Vec<Arc<Stored>>,
) -> (SchemaRef, Batches) {
    let (coordinator, pinned) = (coordinator.clone(), Arc::new(coordinator.pin(snapshot).await));
    let schema = table.schema.clone();
    let files = stream::iter(segments).map(move |stored| {
        let (coordinator, pinned) = (coordinator.clone(), pinned.clone());
        async move { (coordinator.segment_of(&stored).await, pinned).0 }
    });
    let (mut files, runtime) = (files.buffered(SEGMENTS_AT_ONCE).boxed(), Handle::current());
    let segments = std::iter::from_fn(move || runtime.block_on(files.next()));
    let decode = move |segment: Result<Arc<Segment>>| -> Batches {
        match segment {
            Ok(segment) => Box::new(segment.batches(&table.schema)),
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
    };
    (schema, Box::new(segments.flat_map(decode)))
}

fn parquet(
    (schema, batches): (SchemaRef, Batches),
    caller: &Caller,
) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let schema = Arc::new(Schema::new(schema.fields().iter().map(in_parquets_units).collect::<Vec<_>>()));
    let fields = schema.clone();
    let batches = Box::new(batches.map(move |batch| converted(&batch?, &fields)));
    let unfit = |error| {
        Error::user(Code::Unsupported, format!("Parquet cannot hold these columns; cast them ({error})"))
    };
    // The writer fails at the first row of the one, and writes the other as a bare number.
    let is_span = |it: &&FieldRef| {
        matches!(it.data_type(), DataType::Interval(IntervalUnit::MonthDayNano) | DataType::Duration(_))
    };
    if let Some(field) = schema.fields().iter().find(is_span) {
        let message =
            format!("Parquet cannot hold the interval {:?}; select it as a number or as text", field.name());
        return Err(Error::user(Code::Unsupported, message));
    }
    let writer = ArrowWriter::try_new(Vec::new(), schema, Some(properties)).map_err(unfit)?;
    Ok(encode(writer, batches, share_of(caller)))
}

/// Parquet has no seconds. They would be written as bare numbers.
fn in_parquets_units(field: &FieldRef) -> Field {
    Field::clone(field).with_data_type(match instants::zoned_type(field) {
        DataType::Timestamp(TimeUnit::Second, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone),
        DataType::Time32(TimeUnit::Second) => DataType::Time64(TimeUnit::Microsecond),
        other => other,
    })
}

fn converted(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| instants::convert(column, field.data_type()));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
}

/// One thread does all of it. Each of many would keep the memory that it had freed.
fn encode(
    writer: ArrowWriter<Vec<u8>>,
    batches: Batches,
    share: Arc<Semaphore>,
) -> impl Stream<Item = Result<Bytes>> {
    async_stream::try_stream! {
        let own = share.clone().acquire_owned().await.map_err(Error::bug)?;
        let (turn, (sender, mut chunks)) = (turn(&share).await?, mpsc::channel(1));
        let writing = spawn_blocking(move || (write(writer, batches, &sender), turn, own).0);
        while let Some(chunk) = chunks.recv().await {
            let mut rest = Bytes::from(chunk);
            while rest.len() > PIECE_BYTES {
                yield rest.split_to(PIECE_BYTES);
            }
            yield rest;
        }
        writing.await.map_err(Error::bug)??;
    }
}

fn write(mut writer: ArrowWriter<Vec<u8>>, batches: Batches, out: &mpsc::Sender<Vec<u8>>) -> Result<()> {
    let send =
        |chunk| out.blocking_send(chunk).map_err(|_| Error::user(Code::Cancelled, "the client has left"));
    let (row_group_bytes, mut unflushed) = (MOST_ROW_GROUP_BYTES.min(ballpark_memory::total() / 64), 0);
    let mut seal = Seal::default();
    for batch in batches {
        let batch = batch?;
        writer.write(&batch).map_err(Error::bug)?;
        unflushed += batch.columns().iter().map(held_bytes).sum::<usize>();
        if unflushed > row_group_bytes {
            writer.flush().map_err(Error::bug)?;
            unflushed = 0;
        }
        seal.take_in(writer.inner());
        send(std::mem::take(writer.inner_mut()))?;
        ballpark_memory::tidy();
    }
    writer.append_key_value_metadata(Seal::blank());
    send(seal.close(writer.into_inner().map_err(Error::bug)?)?)
}

fn held_bytes(column: &ArrayRef) -> usize {
    ballpark_memory::shown_bytes(column)
        + column.as_string_opt::<i32>().map_or(0, |texts| texts.values().len())
}
