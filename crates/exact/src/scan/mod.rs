//! Our segments as a leaf of DataFusion's plans.
//!
//! A scan does not know which rows it is to read. It always lies within a fragment, which runs it once for each
//! [`Unit`] and passes that in the task's context.

mod condition;
mod keys;
mod pieces;
mod read;

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_catalog::LocatedSegment;
use ballpark_plan::Widening;
use ballpark_sql::Input;
use ballpark_storage::Position;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

pub use self::condition::Condition;
pub use self::keys::KeyFilter;
pub use self::pieces::{Fractions, Piece, Pieces, Unit, deal};
pub use self::read::{Read, Reader, compacted, copied_bytes};
use crate::physical::{Leaf, LeafExec, extension};

/// An input of fewer rows is not worth spreading over workers.
pub const SMALL_ROWS: u64 = 50_000;

pub type ScanExec = LeafExec<Arc<Scan>>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Scan {
    pub input: usize,
    pub table: SchemaRef,
    /// They are tested in order, each on the rows that those before it kept.
    pub conditions: Vec<Condition>,
    pub columns: Vec<usize>,
    /// The place of the shard key among `columns`, and whether it may be NULL.
    pub shard_key: Option<(usize, bool)>,
    /// If a join or a list wants only a few values of the shard key, their positions, ascending. Rows elsewhere need not be read.
    pub sought: Option<Vec<Position>>,
    /// Present if `table` has joined columns.
    pub joined: Option<Arc<JoinedColumns>>,
}

/// All that a worker needs to widen a segment.
#[derive(Debug, Serialize, Deserialize)]
pub struct JoinedColumns {
    pub widening: Widening,
    pub inputs: Vec<Input>,
    /// For each edge, all the segments of its partner.
    pub partners: Vec<Vec<LocatedSegment>>,
}

impl ScanExec {
    pub fn of(scan: Arc<Scan>) -> Result<Arc<dyn ExecutionPlan>> {
        let schema = Arc::new(scan.table.project(&scan.columns)?);
        Ok(LeafExec::plan(scan, schema, 1))
    }
}

impl Leaf for Arc<Scan> {
    const NAME: &'static str = "ScanExec";

    fn describe(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "input={}, columns={:?}, conditions={}", self.input, self.columns, self.conditions.len())
    }

    fn execute(
        &self,
        _: usize,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (reader, unit) = (extension::<Reader>(&context)?, extension::<Unit>(&context)?);
        let pieces = unit.pieces.iter().filter(|piece| piece.input == self.input);
        let reads: Vec<_> =
            pieces.flat_map(Piece::parts).map(|piece| Read { piece, scan: self.clone() }).collect();
        let batch_rows = context.session_config().batch_size();
        let batches = stream::iter(reads).then(move |read| {
            let reader = reader.clone();
            async move {
                let batches = reader.read(read).await?;
                ballpark_memory::afford(batches.iter().map(copied_bytes).sum())?;
                let batches = batches.into_iter().flat_map(move |batch| cut(batch, batch_rows));
                Ok::<_, DataFusionError>(stream::iter(batches).map(Ok))
            }
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches.try_flatten())))
    }
}

fn cut(batch: RecordBatch, most: usize) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows).step_by(most).map(move |first| batch.slice(first, most.min(rows - first)))
}
