//! Keeps a window from holding all the texts that have passed through it.
//!
//! A window that streams keeps only the rows of its frame, and appends each batch to them. But a column of views keeps
//! every buffer that was ever appended to it, and a buffer that came over the network is a whole batch. So a frugal attempt
//! gives such a window copies of its texts.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, ExprSchema, Result};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, Window, WindowFunctionDefinition, cast};
use itertools::Itertools;

/// These see their whole partition at once, whatever their frame.
const OF_WHOLE_PARTITIONS: [&str; 3] = ["ntile", "percent_rank", "cume_dist"];

pub fn with_copied_texts(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| match step {
        LogicalPlan::Window(window) if streams(&window) => over_copies(window).map(Transformed::yes),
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

fn streams(window: &Window) -> bool {
    window.window_expr.iter().all(|expr| match expr.clone().unalias() {
        Expr::WindowFunction(call) => {
            let is_aggregate = matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_));
            let has_frame = is_aggregate || call.fun.name().ends_with("_value");
            !(OF_WHOLE_PARTITIONS.contains(&call.fun.name())
                || has_frame && call.params.window_frame.end_bound.is_unbounded())
        }
        _ => false,
    })
}

fn over_copies(Window { input, window_expr, schema }: Window) -> Result<LogicalPlan> {
    let is_view = |column: &Column| {
        input.schema().field_from_column(column).is_ok_and(|it| *it.data_type() == DataType::Utf8View)
    };
    let with_texts_as = |of: DataType, columns: &DFSchema, rows| {
        let columns = columns.columns().into_iter().map(|column| match is_view(&column) {
            true => cast(column.clone().into(), of.clone()).alias_qualified(column.relation, column.name),
            false => column.into(),
        });
        Projection::try_new(columns.collect(), rows).map(LogicalPlan::Projection)
    };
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
    with_texts_as(DataType::Utf8View, &schema, LogicalPlan::Window(window).into())
}
