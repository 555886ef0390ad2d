//! Plans an exact query from statistics, and again whenever it learns the true size of a part.
//!
//! DataFusion joins tables in the order of the FROM list. Here, each pass over the plan does this:
//!
//! 1. Filters move into the scans below them (`input`), which test rows before they decode them.
//! 2. The keys of each result that is already *materialized* become filters on the scans that join it (`reduce`).
//! 3. Joins are put in their cheapest order (`order`), by estimates of their rows (`estimate`, `selectivity`).
//! 4. Each join gets its build side, and a way for its rows to meet (`join`, `exchange`).
//!
//! A side that is best broadcast is a [`Candidate`]: the coordinator runs it first, puts its rows in its place, and
//! plans again. So the sizes that are hardest to guess, those of filtered lookup tables, are never guessed for long.
//! Nothing here reads a row, and no estimate can change an answer.

mod estimate;
mod exchange;
mod input;
mod join;
mod materialized;
mod needed;
mod order;
mod reduce;
mod selectivity;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::DefaultTableSource;
use datafusion::logical_expr::LogicalPlan;

pub use self::estimate::Estimate;
pub use self::exchange::Network;
pub use self::input::{Input, with_inputs};
pub use self::materialized::Materialized;
pub use self::needed::Needed;

/// A plan, and what it is expected to give.
#[derive(Clone)]
pub struct Estimated {
    pub plan: LogicalPlan,
    pub estimate: Estimate,
}

/// A part of the plan that is worth running before the rest. None lies within another.
pub type Candidate = Estimated;

/// `too_large` are earlier candidates that outgrew what may be materialized.
pub fn optimize(
    plan: LogicalPlan,
    network: Network,
    too_large: &[LogicalPlan],
) -> Result<(Estimated, Vec<Candidate>)> {
    let plan = reduce::with_key_filters(input::absorb_filters(plan)?)?;
    let mut pass = Pass { network, too_large, candidates: Vec::new() };
    Ok((pass.arrange(plan)?, pass.candidates))
}

struct Pass<'a> {
    network: Network,
    too_large: &'a [LogicalPlan],
    candidates: Vec<Candidate>,
}

impl Pass<'_> {
    fn arrange(&mut self, plan: LogicalPlan) -> Result<Estimated> {
        if let Some(graph) = order::Graph::of(&plan) {
            return graph.arrange(self);
        }
        if let LogicalPlan::Join(join) = plan {
            let left = self.arrange(join.left.as_ref().clone())?;
            let right = self.arrange(join.right.as_ref().clone())?;
            return self.join(left, right, join.clone().into())?.select(&join.schema.columns());
        }
        let mut inputs = Vec::new();
        let plan = plan.map_children(|input| {
            let Estimated { plan, estimate } = self.arrange(input)?;
            inputs.push(estimate);
            Ok(Transformed::yes(plan))
        })?;
        Ok(Estimated { estimate: Estimate::of(&plan.data, inputs), plan: plan.data })
    }
}

/// The table that `plan` scans, if it is a scan of a `T`.
pub fn scanned<T: datafusion::catalog::TableProvider>(plan: &LogicalPlan) -> Option<&T> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    let source: &DefaultTableSource = (scan.source.as_ref() as &dyn std::any::Any).downcast_ref()?;
    (source.table_provider.as_ref() as &dyn std::any::Any).downcast_ref()
}
