//! `POST /v1/export`: a table, or the exact answer to a query, as one Parquet file.
//!
//! A table streams through, a few segments at a time, so it may be of any size. A failure on the way breaks off the reply,
//! and a Parquet file without its footer can be mistaken for nothing.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{Schema, SchemaRef};
use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use ballpark_cluster::{Caller, Coordinator};
use ballpark_error::{Error, Result};
use ballpark_storage::Segment;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::load::json_body;
use super::{Authenticated, Refusal};
use crate::earshot::Earshot;
use crate::gateway::Gateway;
use crate::precision::Precision;
use crate::text::changes_tables;
use crate::whole::{pieces, widely_known_columns};

const SEGMENTS_AT_ONCE: usize = 4;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Export {
    Table(String),
    Sql(String),
}

type Batches = BoxStream<'static, Result<Vec<RecordBatch>>>;

pub async fn export(
    State(gateway): State<Arc<Gateway>>,
    Authenticated(caller): Authenticated,
    Extension(earshot): Extension<Earshot>,
    body: Body,
) -> Result<Response, Refusal> {
    let sql = match json_body(body).await? {
        Export::Table(view) if gateway.coordinator.catalog.latest().await?.views.contains_key(&view) => {
            format!("SELECT * FROM {}", ballpark_plan::quoted(&view))
        }
        Export::Table(table) => {
            let rows = rows_of(&gateway.coordinator, &table, &caller);
            return reply(gateway.audit(&caller, "export", &table).of(rows).await?);
        }
        Export::Sql(sql) if changes_tables(&sql) => {
            let refusal = Error::user("bad_sql", "export a SELECT");
            gateway.audit(&caller, "export", &sql).refused(&refusal);
            return Err(refusal.into());
        }
        Export::Sql(sql) => sql,
    };
    let rows = gateway.whole(&sql, Precision::default(), &caller, earshot).await?.rows;
    let schema = widely_known_columns(rows.schema_ref());
    reply((schema, stream::iter(pieces(rows)).map_ok(|piece| vec![piece]).boxed()))
}

async fn rows_of(
    coordinator: &Arc<Coordinator>,
    table: &str,
    caller: &Caller,
) -> Result<(SchemaRef, Batches)> {
    let (snapshot, coordinator) = (coordinator.catalog.latest().await?, coordinator.clone());
    caller.require_not_shut_out(&snapshot.access)?;
    caller.require_read(&snapshot.access, table)?;
    let (table, pinned) = (snapshot.table(table)?.clone(), Arc::new(coordinator.pin(&snapshot)));
    let schema = table.schema.clone();
    let batches = stream::iter(Vec::from_iter(table.segments.iter().cloned())).map(move |stored| {
        let (coordinator, schema, pinned) = (coordinator.clone(), table.schema.clone(), pinned.clone());
        async move {
            let (file, _pinned) = (coordinator.file_of(&stored).await?, pinned);
            let decode = move || Arc::new(Segment::from_bytes(file)?).batches(&schema).collect();
            spawn_blocking(decode).await.map_err(Error::bug)?
        }
    });
    Ok((schema, batches.buffered(SEGMENTS_AT_ONCE).boxed()))
}

fn reply((schema, batches): (SchemaRef, Batches)) -> Result<Response, Refusal> {
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    let schema = Arc::new(Schema::new(schema.fields().clone()));
    let unfit =
        |error| Error::user("unsupported", format!("Parquet cannot hold these columns; cast them ({error})"));
    let writer = ArrowWriter::try_new(Vec::new(), schema, Some(properties)).map_err(unfit)?;
    let file = encode(writer, batches).inspect_err(|error| tracing::warn!(%error, "an export broke off"));
    Ok(([(header::CONTENT_TYPE, "application/vnd.apache.parquet")], Body::from_stream(file)).into_response())
}

fn encode(mut writer: ArrowWriter<Vec<u8>>, mut batches: Batches) -> impl Stream<Item = Result<Bytes>> {
    async_stream::try_stream! {
        while let Some(batches) = batches.try_next().await? {
            let write = move || batches.iter().try_for_each(|batch| writer.write(batch)).map(|()| writer);
            writer = spawn_blocking(write).await.map_err(Error::bug)?.map_err(Error::bug)?;
            yield std::mem::take(writer.inner_mut()).into();
        }
        yield spawn_blocking(|| writer.into_inner()).await.map_err(Error::bug)?.map_err(Error::bug)?.into();
    }
}
