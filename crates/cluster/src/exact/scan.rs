//! Our segments as DataFusion sees them: a table while it plans, and a leaf of the plan that it runs.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, SchemaRef};
use async_trait::async_trait;
use ballpark_error::Error;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, Statistics, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, StatisticsArgs,
};
use datafusion_proto::physical_plan::{PhysicalExtensionCodec, PhysicalProtoConverterExtension};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::opaque::OpaqueExec;
use super::pieces::{Piece, Pieces};
use super::read::{Read, Reader};

/// A guess at a string's size, for choosing the smaller side of a join.
const STRING_BYTES: usize = 32;

/// One input of the query.
#[derive(Debug)]
pub struct Input {
    pub table: SchemaRef,
    pub pieces: Arc<Pieces>,
    pub input: usize,
}

#[async_trait]
impl TableProvider for Input {
    fn schema(&self) -> SchemaRef {
        self.table.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    /// Filters have already pruned the segments, and the plan applies them again above the scan.
    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let scan = Scan {
            table: self.table.clone(),
            columns: projection.cloned().unwrap_or_else(|| (0..self.table.fields().len()).collect()),
            pieces: self.pieces.by_input[self.input].clone(),
            streams: session.config().target_partitions(),
        };
        scan.into_plan()
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Scan {
    table: SchemaRef,
    columns: Vec<usize>,
    pieces: Vec<Piece>,
    /// DataFusion's "partitions", which have nothing to do with ours.
    streams: usize,
}

impl Scan {
    fn into_plan(self) -> Result<Arc<dyn ExecutionPlan>> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(Arc::new(self.table.project(&self.columns)?)),
            Partitioning::UnknownPartitioning(self.streams),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Ok(Arc::new(ScanExec { scan: self, properties: Arc::new(properties) }))
    }
}

#[derive(Debug)]
pub struct ScanExec {
    scan: Scan,
    properties: Arc<PlanProperties>,
}

impl ScanExec {
    pub fn pieces(&self) -> &[Piece] {
        &self.scan.pieces
    }

    pub fn rows(&self) -> usize {
        self.pieces().iter().map(|piece| piece.rows.len()).sum()
    }

    fn row_bytes(&self) -> usize {
        let width = |field: &FieldRef| field.data_type().primitive_width().unwrap_or(STRING_BYTES);
        self.schema().fields().iter().map(width).sum()
    }

    /// The same scan over other pieces.
    pub fn over(&self, pieces: Vec<Piece>) -> Result<Arc<dyn ExecutionPlan>> {
        Scan { table: self.scan.table.clone(), columns: self.scan.columns.clone(), pieces, ..self.scan }
            .into_plan()
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    /// Never exact, so that the planner may choose by them but not answer from them.
    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let statistics = Statistics::new_unknown(&self.schema())
            .with_num_rows(Precision::Inexact(self.rows()))
            .with_total_byte_size(Precision::Inexact(self.rows() * self.row_bytes()));
        Ok(Arc::new(statistics))
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let reader = context.session_config().get_extension::<Reader>();
        let reader = reader.ok_or_else(|| internal_datafusion_err!("a scan needs a reader"))?;
        let Scan { table, columns, pieces, streams } = &self.scan;
        let read =
            |piece: &Piece| Read { piece: piece.clone(), table: table.clone(), columns: columns.clone() };
        let reads: Vec<Read> = pieces.iter().skip(stream).step_by(*streams).map(read).collect();
        let (batch_rows, row_bytes) = (context.session_config().batch_size(), self.row_bytes());
        let batches = stream::iter(reads).then(move |read| {
            let (reader, bytes) = (reader.clone(), read.piece.rows.len() * row_bytes);
            async move {
                let batches = reader.read(read).await?;
                ballpark_memory::afford(bytes)?;
                let batches = batches.into_iter().flat_map(move |batch| cut(batch, batch_rows));
                Ok::<_, DataFusionError>(stream::iter(batches).map(Ok))
            }
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.try_flatten())))
    }
}

fn cut(batch: RecordBatch, most: usize) -> impl Iterator<Item = RecordBatch> {
    let rows = batch.num_rows();
    (0..rows).step_by(most).map(move |first| batch.slice(first, most.min(rows - first)))
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "ScanExec: columns={:?}, rows={}", self.scan.columns, self.rows())
    }
}

/// Of our two steps, only the scan has no input, and only it has anything to write.
#[derive(Debug)]
pub struct ScanCodec;

impl PhysicalExtensionCodec for ScanCodec {
    fn try_decode(
        &self,
        bytes: &[u8],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &TaskContext,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        if let [input] = inputs {
            return Ok(OpaqueExec::over(input.clone()));
        }
        postcard::from_bytes::<Scan>(bytes).map_err(Error::bug)?.into_plan()
    }

    fn try_encode(
        &self,
        node: Arc<dyn ExecutionPlan>,
        bytes: &mut Vec<u8>,
        _: &dyn PhysicalProtoConverterExtension,
    ) -> Result<()> {
        if node.is::<OpaqueExec>() {
            return Ok(());
        }
        let node = node.downcast_ref::<ScanExec>().ok_or_else(|| internal_datafusion_err!("not a scan"))?;
        postcard::to_io(&node.scan, bytes).map_err(Error::bug)?;
        Ok(())
    }
}
