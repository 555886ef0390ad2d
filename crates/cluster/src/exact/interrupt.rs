//! Lets a join be stopped.
//!
//! A closed sandbox ends each task when it next yields, and DataFusion yields only where rows come in. A
//! join can work for hours on one batch of them. If it gives rows, it is made to yield as it gives them.
//! If its condition rejects them all, the condition itself fails once the sandbox has closed.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, exec_err};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{ColumnarValue, Join, ScalarUDF, Volatility, create_udf};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec};

use super::sandbox::Sandbox;

/// Returns its argument, while the sandbox is open.
pub fn while_open() -> ScalarUDF {
    let pass = |arguments: &[ColumnarValue]| {
        if Sandbox::is_closed_here() { exec_err!("the attempt is over") } else { Ok(arguments[0].clone()) }
    };
    create_udf(
        "while_open",
        vec![DataType::Boolean],
        DataType::Boolean,
        Volatility::Immutable,
        Arc::new(pass),
    )
}

pub fn with_stoppable_condition(join: Join) -> Join {
    Join { filter: join.filter.map(|condition| while_open().call(vec![condition])), ..join }
}

#[derive(Debug)]
pub struct YieldAfterJoins;

impl PhysicalOptimizerRule for YieldAfterJoins {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            let is_join = node.is::<HashJoinExec>()
                || node.is::<SortMergeJoinExec>()
                || node.is::<NestedLoopJoinExec>()
                || node.is::<CrossJoinExec>();
            Ok(if is_join {
                Transformed::yes(Arc::new(CooperativeExec::new(node)) as _)
            } else {
                Transformed::no(node)
            })
        })
        .data()
    }

    fn name(&self) -> &str {
        "yield_after_joins"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
