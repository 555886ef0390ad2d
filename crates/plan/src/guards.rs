//! One condition may guard the next, as in `y <> 0 AND 100 // y > 20`.
//!
//! A scan asks its conditions one after another. Anywhere else DataFusion computes both sides of an AND for nearly all rows.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Case, Expr, Join, LogicalPlan, Operator, lit};

use crate::dialect::Kernel;

/// [`in_turn`] for every filter and join. It comes after all other planning, from which it would hide the conditions.
pub fn with_guards(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|mut step| {
        let condition = match &mut step {
            LogicalPlan::Filter(it) => &mut it.predicate,
            LogicalPlan::Join(Join { filter: Some(condition), null_aware: false, .. }) => condition,
            _ => return Ok(Transformed::no(step)),
        };
        *condition = in_turn(std::mem::take(condition));
        Ok(Transformed::yes(step))
    })
    .data()
}

/// True for the same rows, but a part that may fail is asked only of those that have passed the parts before it.
pub fn in_turn(condition: Expr) -> Expr {
    let (mut guards, mut parts) = (Vec::new(), Vec::new());
    for part in split_conjunction_owned(condition) {
        if may_fail(&part)
            && let Some(before) = conjunction(parts.drain(..))
        {
            guards.push((before.is_not_true().into(), lit(false).into()));
        }
        parts.push(part);
    }
    let last = conjunction(parts).unwrap_or(lit(true));
    if guards.is_empty() { last } else { Expr::Case(Case::new(None, guards, Some(last.is_true().into()))) }
}

fn may_fail(condition: &Expr) -> bool {
    let fails = |part: &Expr| {
        Ok(match part {
            Expr::BinaryExpr(it) => {
                it.op.is_numerical_operators()
                    || matches!(it.op, Operator::RegexMatch | Operator::RegexIMatch)
            }
            Expr::ScalarFunction(_) => !matches!(Kernel::called_by(part), Some((Kernel::Comparable, _))),
            _ => matches!(part, Expr::Cast(_) | Expr::Negative(_)),
        })
    };
    condition.exists(fails).unwrap_or(true)
}
