//! Lets an aggregate over whole partitions spill.
//!
//! DataFusion's window holds all the rows of its partitions. A grouping and a join need not:
//!
//! ```sql
//! SELECT x, SUM(x) OVER (PARTITION BY k) FROM t
//! -- becomes
//! SELECT x, total FROM t JOIN (SELECT k, SUM(x) AS total FROM t GROUP BY k) g ON t.k IS NOT DISTINCT FROM g.k
//! ```
//!
//! That reads the rows twice, so it is done only after a shortage, and only if they are the same each time.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, JoinConstraint, JoinType, NullEquality};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::{
    Aggregate, Expr, Join, LogicalPlan, Projection, Window, WindowFunctionDefinition, ident,
};
use itertools::Itertools;

use super::null_keys::equalities;
use super::once::{has, is_unsteady};
use super::sieves::is_fixed;

pub fn with_totals_joined(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_down_with_subqueries(|step| match &step {
        LogicalPlan::Window(window) if let Some(rows) = joined(window)? => Ok(Transformed::yes(rows)),
        _ => Ok(Transformed::no(step)),
    })
    .data()
}

/// With the first such call, and all that share its partitions, taken out of the window.
fn joined(window: &Window) -> Result<Option<LogicalPlan>> {
    let Some((keys, _)) = window.window_expr.iter().find_map(as_total) else { return Ok(None) };
    let mut items = window.schema.columns().into_iter().map(Expr::Column).collect_vec();
    let (mut totals, mut others) = (Vec::new(), Vec::new());
    for (call, at) in window.window_expr.iter().zip(window.input.schema().fields().len()..) {
        let (name, (table, field)) = (format!("#partition total {at}"), window.schema.qualified_field(at));
        match as_total(call).filter(|(its_keys, _)| *its_keys == keys) {
            Some((_, total)) => {
                totals.push(total.alias(&name));
                items[at] = ident(name).alias_qualified(table.cloned(), field.name());
            }
            None => others.push(call.clone()),
        }
    }
    let source =
        source_of(&window.input, &keys.iter().chain(&totals).flat_map(Expr::column_refs).collect_vec());
    if has(source, is_unsteady) {
        return Ok(None);
    }
    let names = (0..keys.len()).map(|at| format!("#partition key {at}"));
    let by = keys.iter().zip(names.clone()).map(|(key, name)| key.clone().alias(name)).collect();
    let totals = LogicalPlan::Aggregate(Aggregate::try_new(source.clone(), by, totals)?);
    let rows = match others.is_empty() {
        true => window.input.clone(),
        false => Arc::new(LogicalPlan::Window(Window::try_new(others, window.input.clone())?)),
    };
    let both = rows.schema().join(totals.schema())?;
    let on = keys.iter().zip(names).map(|(key, name)| equalities(key, &ident(name), &both));
    let Some(on) = on.collect::<Option<Vec<_>>>() else { return Ok(None) };
    let sides = |it| if let Expr::BinaryExpr(it) = it { Some((*it.left, *it.right)) } else { None };
    let (on, nulls) = (on.into_iter().flatten().filter_map(sides).collect(), NullEquality::NullEqualsNothing);
    let join =
        Join::try_new(rows, totals.into(), on, None, JoinType::Inner, JoinConstraint::On, nulls, false)?;
    Ok(Some(LogicalPlan::Projection(Projection::try_new(items, LogicalPlan::Join(join).into())?)))
}

/// The keys of its partitions and the plain aggregate, if its frame is the whole partition in no order.
fn as_total(call: &Expr) -> Option<(Vec<Expr>, Expr)> {
    let Expr::WindowFunction(call) = Some(call).filter(|it| !is_fixed(it))?.clone().unalias_nested().data
    else {
        return None;
    };
    let WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(function), params } = *call else {
        return None;
    };
    let frame = &params.window_frame;
    let is_whole =
        params.order_by.is_empty() && frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
    let function = if function.name() == "window_sum" { sum_udaf() } else { function };
    let (filter, nulls) = (params.filter, params.null_treatment);
    let total = AggregateFunction::new_udf(function, params.args, params.distinct, filter, Vec::new(), nulls);
    is_whole.then_some((params.partition_by, Expr::AggregateFunction(total)))
}

/// Another window may break its ties otherwise each time, but leaves the columns below it as they are.
fn source_of<'a>(rows: &'a Arc<LogicalPlan>, columns: &[&Column]) -> &'a Arc<LogicalPlan> {
    match &**rows {
        LogicalPlan::Window(it) if columns.iter().all(|column| it.input.schema().has_column(column)) => {
            source_of(&it.input, columns)
        }
        LogicalPlan::Projection(it)
            if columns.iter().all(|column| it.expr.iter().filter_map(Expr::try_as_col).contains(column)) =>
        {
            source_of(&it.input, columns)
        }
        _ => rows,
    }
}
