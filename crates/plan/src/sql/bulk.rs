//! Refuses a plan that is short to write and endless to optimise.
//!
//! Each CTE may use the one before it twice, as a table or as a column, so sixty of them can stand for 2^60
//! steps or operators. DataFusion would write them all out, and nothing can interrupt it.

use ballpark_error::Error;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};

const MOST_STEPS: usize = 1_000;
const MOST_OPERATORS: usize = 20_000;

pub fn check(plan: &LogicalPlan) -> Result<()> {
    let mut steps = 0;
    plan.apply_with_subqueries(|_| {
        steps += 1;
        if steps > MOST_STEPS { Err(too_large().into()) } else { Ok(TreeNodeRecursion::Continue) }
    })?;
    operators(plan).map(drop)
}

fn too_large() -> Error {
    Error::user(
        "too_large",
        "the query is too large once its CTEs and subqueries are written out; simplify it",
    )
}

/// For each column of a step, the operators that compute it from the stored columns.
fn operators(plan: &LogicalPlan) -> Result<Vec<usize>> {
    plan.apply_subqueries(|subquery| operators(subquery.inputs()[0]).map(|_| TreeNodeRecursion::Continue))?;
    let inputs: Vec<_> = plan
        .inputs()
        .into_iter()
        .map(|it| Ok((it.schema().as_ref(), operators(it)?)))
        .collect::<Result<_>>()?;
    let of = |expr: &Expr| within(expr, &inputs);
    let columns = 0..plan.schema().fields().len();
    match plan {
        LogicalPlan::Projection(projection) => projection.expr.iter().map(of).collect(),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => Ok(columns
            .map(|at| inputs.iter().filter_map(|(_, sizes)| sizes.get(at).copied()).max().unwrap_or(1))
            .collect()),
        _ => plan.schema().columns().into_iter().map(|column| of(&Expr::Column(column))).collect(),
    }
}

fn within(expr: &Expr, inputs: &[(&DFSchema, Vec<usize>)]) -> Result<usize> {
    let mut total = 0;
    expr.apply(|node| {
        let held = |column| {
            inputs.iter().find_map(|(schema, sizes)| Some(sizes[schema.maybe_index_of_column(column)?]))
        };
        total += node.try_as_col().and_then(held).unwrap_or(usize::from(node.as_literal().is_none()));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if total > MOST_OPERATORS { Err(too_large().into()) } else { Ok(total) }
}
