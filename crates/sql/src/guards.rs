//! One condition may guard the next, as in `y <> 0 AND 100 // y > 20`, or `y = 0 OR 100 // y > 20`.
//!
//! A scan asks its conditions one after another. Anywhere else DataFusion computes both sides of an AND or an OR for nearly all rows.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::split_binary_owned;
use datafusion::logical_expr::{Case, Expr, Join, LogicalPlan, Operator, binary_expr, lit};

use crate::dialect::Kernel;

/// [`in_turn`] for every condition. It comes after all other planning, from which it would hide them.
pub fn with_guards(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        let names = NamePreserver::new(&step);
        let guarded = |expr: Expr| {
            let name = names.save(&expr);
            Ok(with_inner_guards(expr)?.update_data(|expr| name.restore(expr)))
        };
        let mut step = step.map_expressions(guarded)?.data;
        match &mut step {
            LogicalPlan::Filter(it) => guard(&mut it.predicate),
            LogicalPlan::Join(Join { filter: Some(condition), null_aware: false, .. }) => guard(condition),
            _ => {}
        }
        Ok(Transformed::yes(step))
    })
    .data()
}

/// The same value, with [`in_turn`] for the conditions in it: those of a WHEN or a FILTER.
pub fn with_inner_guards(value: Expr) -> Result<Transformed<Expr>> {
    value.transform_up(|mut part| {
        match &mut part {
            Expr::Case(Case { expr: None, when_then_expr, .. }) => {
                when_then_expr.iter_mut().for_each(|(when, _)| guard(when))
            }
            Expr::AggregateFunction(call) => call.params.filter.iter_mut().for_each(|filter| guard(filter)),
            _ => return Ok(Transformed::no(part)),
        }
        Ok(Transformed::yes(part))
    })
}

fn guard(condition: &mut Expr) {
    *condition = in_turn(std::mem::take(condition));
}

/// True for the same rows, but a part that may fail is asked only of those that the parts before it have left in doubt.
pub fn in_turn(condition: Expr) -> Expr {
    let op = match &condition {
        Expr::BinaryExpr(it) if it.op.is_logic_operator() && may_fail(&condition) => it.op,
        _ => return condition,
    };
    let joined = |parts: &mut Vec<Expr>| parts.drain(..).reduce(|all, part| binary_expr(all, op, part));
    let (mut guards, mut parts) = (Vec::new(), Vec::new());
    for part in split_binary_owned(condition, op) {
        if may_fail(&part)
            && let Some(before) = joined(&mut parts)
        {
            let decides = if op == Operator::Or { before.is_true() } else { before.is_not_true() };
            guards.push((decides.into(), lit(op == Operator::Or).into()));
        }
        parts.push(in_turn(part));
    }
    let last = joined(&mut parts).unwrap_or(lit(true));
    if guards.is_empty() { last } else { Expr::Case(Case::new(None, guards, Some(last.is_true().into()))) }
}

pub fn may_fail(condition: &Expr) -> bool {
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
