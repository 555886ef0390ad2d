//! Spares a join the pairs that the answer does not need one by one, for a query that has been found to list very many.
//!
//! The rows of a relation that agree in all that the joins, filters and groups above ask of them are of one *kind*, and have the same
//! partners. An aggregate of another relation's values needs only how many there are of each kind (`counted`). An order with a limit
//! needs only the first few of each (`firsts`).

mod counted;
mod firsts;

use ballpark_sql::{Moved, is_fixed};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, JoinType, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

/// Whether [`unpaired`] would change it.
pub fn may_be_unpaired(plan: &LogicalPlan) -> bool {
    ballpark_sql::has(plan, |step| counted::applies(step, Moved::All) || firsts::applies(step))
}

/// The same rows. With [`Moved::All`], a value may be computed for a row that the plan would not have computed it for.
pub fn unpaired(plan: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    let mut names = 0..;
    plan.transform_up_with_subqueries(|step| match step {
        _ if firsts::applies(&step) => firsts::rewrite(step, moved).map(Transformed::yes),
        _ if counted::applies(&step, moved) => {
            counted::rewrite(step, moved, &mut names).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    })
    .data()
}

/// The inputs of a step that treats each of their rows by itself, and so rows of one kind alike. Any other step is a *relation*.
fn passed_on(step: &LogicalPlan) -> Vec<&LogicalPlan> {
    if step.expressions().iter().any(is_fixed) {
        return Vec::new();
    }
    match step {
        LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => step.inputs(),
        LogicalPlan::Join(join) => match join.join_type {
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => step.inputs(),
            JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark => vec![&join.left],
            JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => Vec::new(),
        },
        _ => Vec::new(),
    }
}

fn lists_pairs(step: &LogicalPlan) -> bool {
    match passed_on(step)[..] {
        [] => false,
        [input] => lists_pairs(input),
        _ => true,
    }
}

/// A grouping has only one zero, which a later step might tell from the other.
fn can_be_kinds<'a>(values: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> bool {
    values.into_iter().all(|it| it.get_type(schema).is_ok_and(|of| !of.is_floating() && !of.is_nested()))
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}
