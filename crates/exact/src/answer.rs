//! Gathers what a plan gives, under the names and types that were promised for it.
//!
//! No row of an answer may be sent before every member has vouched for all of them. So an answer that outgrows a few
//! megabytes is written to the coordinator's disk as it comes (`spool`).

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::{BatchCoalescer, CastOptions, cast_with_options, concat_batches};
use arrow::datatypes::{Decimal128Type, Schema, SchemaRef};
use ballpark_error::{Code, Error, Result};
use datafusion::common::DataFusionError;
use datafusion::execution::SendableRecordBatchStream;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use crate::node::Spill;
use crate::scan::{compacted, copied_bytes};
use crate::spool::Spool;

const MOST_BYTES_IN_MEMORY: usize = 16 << 20;

pub type Rows = BoxStream<'static, Result<RecordBatch>>;

/// In batches of `batch_rows`, but for the last.
pub fn conformed(mut stream: SendableRecordBatchStream, schema: SchemaRef, batch_rows: usize) -> Rows {
    let batches = async_stream::try_stream! {
        let mut coalescer = BatchCoalescer::new(schema.clone(), batch_rows);
        let mut has_ended = false;
        while !has_ended {
            match stream.try_next().await.map_err(explained)? {
                Some(batch) => coalescer.push_batch(as_promised(&batch, schema.clone())?)?,
                None => has_ended = coalescer.finish_buffered_batch().map(|()| true)?,
            }
            while let Some(batch) = coalescer.next_completed_batch() {
                yield compacted(&batch)?;
            }
        }
    };
    batches.boxed()
}

pub fn nullable(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Takes batches until they are over `most_bytes`. With them comes whether they are all that there are.
pub async fn up_to(most_bytes: usize, rows: &mut Rows) -> Result<(Vec<RecordBatch>, bool)> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while bytes <= most_bytes {
        let Some(batch) = rows.try_next().await? else { return Ok((batches, true)) };
        bytes += copied_bytes(&batch);
        batches.push(batch);
    }
    Ok((batches, false))
}

pub async fn whole(mut rows: Rows, schema: SchemaRef, disk: &Spill) -> Result<RecordBatch> {
    let (first, is_all) = up_to(MOST_BYTES_IN_MEMORY, &mut rows).await?;
    if is_all {
        return Ok(concat_batches(&schema, &first)?);
    }
    spooled(first, rows, schema, disk).await
}

pub async fn spooled(
    first: Vec<RecordBatch>,
    rest: Rows,
    schema: SchemaRef,
    disk: &Spill,
) -> Result<RecordBatch> {
    let (mut spool, mut rows) = (Spool::new(schema, disk)?, futures::stream::iter(first).map(Ok).chain(rest));
    while let Some(batch) = rows.try_next().await? {
        spool.push(&batch)?;
    }
    spool.finish()
}

pub fn explained(error: DataFusionError) -> Error {
    let DataFusionError::ResourcesExhausted(error) = error.find_root() else { return error.into() };
    let advice = "filter its inputs, or raise --exact-memory";
    Error::user(
        Code::OutOfMemory,
        format!("the query needs more memory than it may have; {advice} ({error})"),
    )
}

pub fn as_promised(rows: &RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let columns = rows.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast_with_options(column, field.data_type(), &strictly));
    let columns: Vec<_> = columns.collect::<Result<_, _>>()?;
    // Arrow's sums may reach a 39th digit, which would be cut off as they are written.
    for decimals in columns.iter().filter_map(|column| column.as_primitive_opt::<Decimal128Type>()) {
        decimals.validate_decimal_precision(38)?;
    }
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema, columns, &options)?)
}
