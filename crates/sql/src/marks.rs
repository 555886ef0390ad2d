//! `EXISTS`, `IN (SELECT ..)`, `ANY` and `ALL` as values, and not as conditions of a WHERE.
//!
//! DataFusion makes joins only of those in a filter. `ahead` brings all others into a select list, and here they get the joins that they
//! would have under an OR, each of which marks the rows that have a partner.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, Filter, LogicalPlan, Projection};
use datafusion::optimizer::decorrelate_predicate_subquery::DecorrelatePredicateSubquery;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{self, OrderBy, Query, Select, VisitMut, VisitorMut};

use crate::correlated::refuse;
use crate::shorthand::label;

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
    let mut values = Labels { queries: 0, calls: 1 };
    _ = (select.projection.visit(&mut values), select.group_by.visit(&mut values));
    _ = (select.named_window.visit(&mut values), order.map(|it| it.visit(&mut values)));
    let mut conditions = Labels { queries: 0, calls: 0 };
    _ = (select.having.visit(&mut conditions), select.qualify.visit(&mut conditions));
}

/// Labels those that are in no subquery, and in a call.
struct Labels {
    queries: usize,
    calls: usize,
}

impl VisitorMut for Labels {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.queries -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        self.calls += usize::from(matches!(expr, ast::Expr::Function(_)));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        use ast::Expr::{AllOp, AnyOp, Exists, Function, InSubquery, Subquery};
        self.calls -= usize::from(matches!(expr, Function(_)));
        let is_one = match &*expr {
            AllOp { right, .. } | AnyOp { right, .. } => matches!(**right, Subquery(_)),
            other => matches!(other, Exists { .. } | InSubquery { .. }),
        };
        if is_one && self.queries == 0 && self.calls > 0 {
            let digest = BuildHasherDefault::<DefaultHasher>::new().hash_one(expr.to_string());
            label(expr, format!("subquery {digest:x}"));
        }
        ControlFlow::Continue(())
    }
}
