//! `EXISTS`, `IN (SELECT ..)`, `ANY` and `ALL` as values, and not as conditions of a WHERE.
//!
//! DataFusion makes joins only of those in a filter. `ahead` brings all others into a select list, and here they get the joins that they
//! would have under an OR, each of which marks the rows that have a partner.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection};
use datafusion::optimizer::decorrelate_predicate_subquery::DecorrelatePredicateSubquery;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{self, OrderBy, Select};

use crate::correlated::refuse;
use crate::shorthand::label;
use crate::visit::{Turn, visit_own_expressions};

pub fn needs_a_mark(part: &Expr) -> bool {
    matches!(part, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
}

/// One step, with a join for each that it selects.
pub fn join(step: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let LogicalPlan::Projection(selected) = &step else { return Ok(step) };
    if !selected.expr.iter().any(|expr| matches!(expr.exists(|it| Ok(needs_a_mark(it))), Ok(true))) {
        return Ok(step);
    }
    let (mut rows, names) = (selected.input.clone(), NamePreserver::new(&step));
    let mut marked = |part: Expr| {
        if !needs_a_mark(&part) {
            return Ok(Transformed::no(part));
        }
        let filter = LogicalPlan::Filter(Filter::try_new(part.is_true(), rows.clone())?);
        let joined = DecorrelatePredicateSubquery::new().rewrite(filter, config)?.data;
        let (LogicalPlan::Projection(_), [LogicalPlan::Filter(by_mark)]) = (&joined, &joined.inputs()[..])
        else {
            return refuse();
        };
        rows = by_mark.input.clone();
        Ok(Transformed::yes(by_mark.predicate.clone()))
    };
    let named = |expr: &Expr| Ok(names.save(expr).restore(expr.clone().transform_up(&mut marked).data()?));
    let exprs = selected.expr.iter().map(named).collect::<Result<_>>()?;
    Projection::try_new(exprs, rows).map(LogicalPlan::Projection)
}

/// DataFusion names each just `IN` or `EXISTS`, and would take one key, aggregate or window for another that differs only there.
pub fn tell_apart(select: &mut Select, order: Option<&mut OrderBy>) {
    visit_own_expressions(&mut select.projection, label_in_calls(1));
    visit_own_expressions(&mut select.group_by, label_in_calls(1));
    visit_own_expressions(&mut select.named_window, label_in_calls(1));
    if let Some(order) = order {
        visit_own_expressions(order, label_in_calls(1));
    }
    visit_own_expressions(&mut select.having, label_in_calls(0));
    visit_own_expressions(&mut select.qualify, label_in_calls(0));
}

/// Labels those that are in a call, beginning as if within so many `calls`.
fn label_in_calls(mut calls: usize) -> impl FnMut(&mut ast::Expr, Turn) {
    use ast::Expr::{AllOp, AnyOp, Exists, Function, InSubquery, Subquery};
    move |expr, turn| {
        let is_one = match &*expr {
            AllOp { right, .. } | AnyOp { right, .. } => matches!(**right, Subquery(_)),
            other => matches!(other, Exists { .. } | InSubquery { .. }),
        };
        match (turn, &*expr) {
            (Turn::Before, Function(_)) => calls += 1,
            (Turn::After, Function(_)) => calls -= 1,
            (Turn::After, _) if is_one && calls > 0 => {
                let digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(expr.to_string());
                label(expr, format!("subquery {digest:x}"));
            }
            _ => {}
        }
    }
}
