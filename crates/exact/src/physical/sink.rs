//! The last step of a query whose rows are to be stored. It leaves them on the nodes that made them, and gives only a
//! receipt for each stream, so that no row passes through the coordinator.

use std::sync::{Arc, LazyLock};

use arrow::array::{BinaryArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{ExecutionPlanProperties, Partitioning, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::extension;
use super::through::{Output, Plan, Through, ThroughExec};
use crate::Sink;
use crate::answer::explained;

pub static RECEIPTS: LazyLock<SchemaRef> =
    LazyLock::new(|| Arc::new(Schema::new(vec![Field::new("receipt", DataType::Binary, true)])));

/// With what each node's sink is told.
#[derive(Clone, Debug)]
pub struct Sunk(pub Bytes);

impl Through for Sunk {
    const NAME: &'static str = "SinkExec";
    type Shared = ();

    fn properties(input: &Plan) -> Arc<PlanProperties> {
        Arc::new(PlanProperties::new(
            EquivalenceProperties::new(RECEIPTS.clone()),
            Partitioning::UnknownPartitioning(input.output_partitioning().partition_count()),
            EmissionType::Final,
            Boundedness::Bounded,
        ))
    }

    fn execute(step: &ThroughExec<Self>, stream: usize, context: Arc<TaskContext>) -> Result<Output> {
        let (sink, order) = (extension::<Arc<dyn Sink>>(&context)?, step.kind.0.clone());
        let rows = step.input.execute(stream, context)?.map_err(explained).boxed();
        let receipt = async move {
            let receipt = BinaryArray::from_iter_values([sink.consume(&order, rows).await?]);
            Ok(RecordBatch::try_new(RECEIPTS.clone(), vec![Arc::new(receipt)])?)
        };
        Ok(stream::once(receipt).boxed())
    }
}
