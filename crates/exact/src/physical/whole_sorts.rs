//! A sort under a LIMIT keeps only its first rows, but all in memory. With a large OFFSET they may not fit.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;

/// Has a sort that would keep more than so many rows take them all, so that it can spill.
#[derive(Debug)]
pub struct WholeSorts(pub usize);

impl PhysicalOptimizerRule for WholeSorts {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|step| {
            Ok(match step.downcast_ref::<SortExec>().zip(step.fetch().filter(|&rows| rows > self.0)) {
                Some((sort, rows)) => {
                    let whole = SortExec::new(sort.expr().clone(), sort.input().clone())
                        .with_preserve_partitioning(sort.preserve_partitioning());
                    Transformed::yes(Arc::new(LocalLimitExec::new(Arc::new(whole), rows)) as _)
                }
                None => Transformed::no(step),
            })
        })
        .data()
    }

    fn name(&self) -> &str {
        "whole_sorts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
