//! Keeps a window, or a sort under a LIMIT, from holding all the texts that have passed through it.
//!
//! A window that streams keeps only the rows of its frame, and appends each batch to them. But a column of views keeps
//! every buffer that was ever appended to it, and a buffer that came over the network is a whole batch. So a frugal attempt
//! gives such a window copies of its texts. The same holds for a sort that keeps only its first rows.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Sort, Window, WindowFunctionDefinition, cast};
use itertools::Itertools;

use super::thinning::THINNED;

/// These see their whole partition at once, whatever their frame.
const OF_WHOLE_PARTITIONS: [&str; 4] = ["ntile", "percent_rank", "cume_dist", THINNED];

/// A sort of over `most_kept` rows spills them, and needs no copies.
pub fn with_copied_texts(plan: LogicalPlan, most_kept: usize) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Window(window) if streams(&window) => over_copies(window).map(Transformed::yes),
        LogicalPlan::Sort(sort) if sort.fetch.is_some_and(|rows| rows <= most_kept) => {
            first_of_copies(sort).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// DataFusion leaves a window's IGNORE NULLS out of the plan that it sends to a worker.
pub fn ignores_nulls(plan: &LogicalPlan) -> Result<bool> {
    let ignores = |part: &Expr| {
        Ok(
            matches!(part, Expr::WindowFunction(it) if it.params.null_treatment == Some(NullTreatment::IgnoreNulls)),
        )
    };
    plan.exists(|step| match step {
        LogicalPlan::Window(window) => {
            window.window_expr.iter().map(|it| it.exists(ignores)).process_results(|mut all| all.any(|it| it))
        }
        _ => Ok(false),
    })
}

/// Whether any of its calls does.
fn streams(window: &Window) -> bool {
    window.window_expr.iter().any(|expr| match expr.clone().unalias() {
        Expr::WindowFunction(call) => {
            let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
            let has_frame = is_aggregate || call.fun.name().ends_with("_value");
            !(OF_WHOLE_PARTITIONS.contains(&call.fun.name())
                || has_frame && call.params.window_frame.end_bound.is_unbounded())
        }
        _ => false,
    })
}

fn is_view(column: &Column, given: &DFSchema) -> bool {
    given.field_from_column(column).is_ok_and(|it| *it.data_type() == DataType::Utf8View)
}

/// The rows, with those columns cast that are views in what was `given`.
fn with_texts_as(of: DataType, given: &DFSchema, rows: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    let columns = rows.schema().columns().into_iter().map(|column| match is_view(&column, given) {
        true => cast(column.clone().into(), of.clone()).alias_qualified(column.relation, column.name),
        false => column.into(),
    });
    Projection::try_new(columns.collect(), rows).map(LogicalPlan::Projection)
}

/// Its keys of text are columns, since the others have been computed ahead.
fn first_of_copies(sort: Sort) -> Result<LogicalPlan> {
    let given = sort.input.schema().clone();
    if !given.columns().iter().any(|column| is_view(column, &given)) {
        return Ok(LogicalPlan::Sort(sort));
    }
    let input = with_texts_as(DataType::LargeUtf8, &given, sort.input)?.into();
    with_texts_as(DataType::Utf8View, &given, LogicalPlan::Sort(Sort { input, ..sort }).into())
}

fn over_copies(Window { input, window_expr, .. }: Window) -> Result<LogicalPlan> {
    let is_view = |column: &Column| is_view(column, input.schema());
    let as_views = |expr: &mut Expr| -> Result<()> {
        let view = |part: Expr| match part.try_as_col().is_some_and(is_view) {
            true => Ok(Transformed::yes(cast(part, DataType::Utf8View))),
            false => Ok(Transformed::no(part)),
        };
        *expr = std::mem::take(expr).transform_up(view).data()?;
        Ok(())
    };
    let names = NamePreserver::new_for_projection();
    let adapted = |expr: Expr| -> Result<Expr> {
        let (name, mut expr) = (names.save(&expr), expr.unalias());
        if let Expr::WindowFunction(call) = &mut expr {
            let params = &mut call.params;
            let keys = params.order_by.iter_mut().map(|by| &mut by.expr).chain(&mut params.partition_by);
            let computed = keys.filter(|key| key.try_as_col().is_none());
            params
                .args
                .iter_mut()
                .chain(params.filter.as_deref_mut())
                .chain(computed)
                .try_for_each(as_views)?;
        }
        Ok(name.restore(expr))
    };
    let copies = with_texts_as(DataType::LargeUtf8, input.schema(), input.clone())?;
    let window = Window::try_new(window_expr.into_iter().map(adapted).try_collect()?, copies.into())?;
    with_texts_as(DataType::Utf8View, input.schema(), LogicalPlan::Window(window).into())
}
