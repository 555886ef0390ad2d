//! The last step of a query whose rows are to be stored. It leaves them on the nodes that made them, and gives only a
//! receipt for each stream, so that no row passes through the coordinator.

use std::fmt;
use std::sync::{Arc, LazyLock};

use arrow::array::{BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning, PlanProperties,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::extension;
use crate::Sink;
use crate::answer::explained;

pub static RECEIPTS: LazyLock<SchemaRef> =
    LazyLock::new(|| Arc::new(Schema::new(vec![Field::new("receipt", DataType::Binary, true)])));

#[derive(Debug)]
pub struct SinkExec {
    input: Arc<dyn ExecutionPlan>,
    pub order: Bytes,
    properties: Arc<PlanProperties>,
}

impl SinkExec {
    pub fn over(input: Arc<dyn ExecutionPlan>, order: Bytes) -> Arc<dyn ExecutionPlan> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(RECEIPTS.clone()),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            EmissionType::Final,
            Boundedness::Bounded,
        );
        Arc::new(Self { input, order, properties: properties.into() })
    }
}

impl ExecutionPlan for SinkExec {
    fn name(&self) -> &str {
        "SinkExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.swap_remove(0), self.order.clone()))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, stream: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (sink, order) = (extension::<Arc<dyn Sink>>(&context)?, self.order.clone());
        let rows = self.input.execute(stream, context)?.map_err(explained).boxed();
        let receipt = async move {
            let receipt = BinaryArray::from_iter_values([sink.consume(&order, rows).await?]);
            Ok(RecordBatch::try_new(RECEIPTS.clone(), vec![Arc::new(receipt)])?)
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(RECEIPTS.clone(), stream::once(receipt))))
    }
}

impl DisplayAs for SinkExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
