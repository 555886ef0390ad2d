//! Rows that travel inside a plan.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch, UInt32Array, new_empty_array};
use arrow::compute::take_record_batch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use ballpark_error::Result;
use bytes::Bytes;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;

use super::{Leaf, LeafExec};
use crate::answer::as_promised;
use crate::mapped::checked_rows;
use crate::scan::compacted;

pub type BatchesExec = LeafExec<Arc<Batches>>;

pub struct Batches {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    /// They are views of files, and too many to travel.
    pub is_on_disk: bool,
    encoded: OnceLock<Result<Bytes>>,
}

impl Batches {
    pub fn new(schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self { schema, batches, is_on_disk: false, encoded: OnceLock::new() }
    }

    /// There every text is a view, whatever the `schema`, until it is read.
    pub fn on_disk(schema: SchemaRef, rows: &RecordBatch, batch_rows: usize) -> Self {
        let count = rows.num_rows();
        let batches =
            (0..count).step_by(batch_rows).map(|first| rows.slice(first, batch_rows.min(count - first)));
        Self { is_on_disk: true, ..Self::new(schema, batches.collect()) }
    }

    /// Each batch gets a buffer of its own. DataFusion would count a shared one once for each.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let reader = StreamReader::try_new(bytes, None)?;
        Ok(Self::new(reader.schema(), reader.collect::<Result<_, _>>()?))
    }

    pub fn encode(&self) -> Result<Bytes> {
        let encode = || {
            let mut writer = StreamWriter::try_new(Vec::new(), &self.schema)?;
            self.batches.iter().try_for_each(|batch| writer.write(batch))?;
            Ok(writer.into_inner()?.into())
        };
        self.encoded.get_or_init(encode).clone()
    }

    pub fn count(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }

    /// In parts, of which there is at least one.
    pub fn column(&self, at: usize) -> Vec<ArrayRef> {
        let parts = self.batches.iter().map(|batch| batch.column(at).clone());
        parts.chain([new_empty_array(self.schema.field(at).data_type())]).collect()
    }
}

/// DataFusion counts all that a slice was cut from, for each slice.
pub fn copied(slice: &RecordBatch) -> datafusion::common::Result<RecordBatch> {
    if slice.num_columns() == 0 {
        return Ok(slice.clone());
    }
    Ok(compacted(&take_record_batch(slice, &UInt32Array::from_iter_values(0..slice.num_rows() as u32))?)?)
}

impl fmt::Debug for Batches {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} rows", self.count())
    }
}

impl BatchesExec {
    pub fn of(rows: Arc<Batches>) -> Arc<dyn ExecutionPlan> {
        let schema = rows.schema.clone();
        LeafExec::plan(rows, schema, 1)
    }
}

impl Leaf for Arc<Batches> {
    const NAME: &'static str = "BatchesExec";

    fn describe(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }

    fn execute(
        &self,
        _: usize,
        schema: SchemaRef,
        _: Arc<TaskContext>,
    ) -> datafusion::common::Result<SendableRecordBatchStream> {
        let (is_on_disk, promised) = (self.is_on_disk, self.schema.clone());
        let own = move |batch| {
            if is_on_disk {
                Ok(as_promised(&copied(&checked_rows(&batch)?)?, promised.clone())?)
            } else {
                Ok(batch)
            }
        };
        let batches = futures::stream::iter(self.batches.clone().into_iter().map(own));
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches)))
    }

    fn rows(&self) -> Option<usize> {
        Some(self.count())
    }
}
