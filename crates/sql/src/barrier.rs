//! What stands between a view and a reader who may not read its tables.
//!
//! An optimiser moves conditions to where they are cheapest, which may be before the view's own. A cast that fails there
//! quotes a hidden row, and even one that fails in silence says that there is such a row. So the view and the query
//! around it are optimised apart, each in ignorance of the other, and only the choice of columns passes between them.
//!
//! Such a query has no estimates. Every interval rests on the ranges, outliers and sizes of whole segments, hidden rows
//! included, and a sample can pass a HAVING that the whole group fails.

use std::any::Any;
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result, TableReference};
use datafusion::logical_expr::{
    Expr, Extension, LogicalPlan, LogicalPlanBuilder, Projection, SortExpr, TableScan, TableSource,
    UserDefinedLogicalNodeCore, ident,
};
use itertools::Itertools;

use super::Reference;
use crate::Input;

pub const REASON: &str = "it reads a view of rows that are closed to you, and intervals would tell of those";

/// Gives its input's rows as they are. Nothing that is computed from them may move below it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Barrier {
    view: String,
    input: LogicalPlan,
}

impl Barrier {
    pub fn of(plan: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(Extension { node }) = plan else { return None };
        node.as_any().downcast_ref()
    }

    fn over(view: &str, input: LogicalPlan) -> LogicalPlan {
        LogicalPlan::Extension(Extension { node: Arc::new(Self { view: view.into(), input }) })
    }
}

/// The plan of a view whose reader may not read all that it names.
pub fn around(view: &str, plan: LogicalPlan) -> Result<LogicalPlan> {
    // It keeps its estimates. Only the names of what it reads are hidden, behind its own.
    if let Some((scan, shown)) = whole_columns(&plan) {
        let table = LogicalPlanBuilder::scan(TableReference::bare(view), scan.source.clone(), None)?;
        let stored = table.schema().columns();
        let items =
            shown.into_iter().zip(plan.schema().fields()).map(|(at, field)| match stored[at].clone() {
                column if column.name == *field.name() => Expr::Column(column),
                column => Expr::Column(column).alias(field.name()),
            });
        return table.project(items)?.build();
    }
    let behind = |plan| -> Result<_> {
        Ok(Barrier::over(view, LogicalPlanBuilder::from(plan).alias(TableReference::bare(view))?.build()?))
    };
    // No order passes a barrier, so the rows are sorted again in front of it.
    let Some((keyed, order)) = with_sort_keys(view, &plan)? else { return behind(plan) };
    let barrier = behind(keyed)?;
    let shown = columns(barrier.schema()).take(plan.schema().fields().len()).collect_vec();
    LogicalPlanBuilder::from(barrier).sort(order)?.project(shown)?.build()
}

/// The table and the places of its columns, if the plan only picks some. Such a view hides no row, and what is known of
/// its columns is the reader's to know. That does not hold while the table's files have deleted rows, which their ranges still cover.
fn whole_columns(plan: &LogicalPlan) -> Option<(&TableScan, Vec<usize>)> {
    match plan {
        LogicalPlan::Projection(it) => {
            let (scan, below) = whole_columns(&it.input)?;
            let place =
                |item: &Expr| it.input.schema().maybe_index_of_column(item.clone().unalias().try_as_col()?);
            Some((scan, it.expr.iter().map(|item| Some(below[place(item)?])).collect::<Option<_>>()?))
        }
        LogicalPlan::SubqueryAlias(it) => whole_columns(&it.input),
        LogicalPlan::TableScan(scan)
            if Reference::of(scan)
                .is_some_and(|it| it.table.segments.iter().any(|it| !it.mask.is_empty())) =>
        {
            None
        }
        LogicalPlan::TableScan(scan) => Some((scan, (0..plan.schema().fields().len()).collect())),
        _ => None,
    }
}

/// If its rows come in some order: the plan with a further column for each key, and the order by those.
fn with_sort_keys(view: &str, plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    use LogicalPlan::{Filter, Limit, Sort, SubqueryAlias};
    let project = |items, input| Projection::try_new(items, Arc::new(input)).map(LogicalPlan::Projection);
    if let Sort(sort) = plan {
        let named = || sort.expr.iter().enumerate().map(|(at, by)| (format!("{view} order {at}"), by));
        let keys = named().map(|(name, by)| by.expr.clone().unalias().alias(name));
        let order = named().map(|(name, by)| by.with_expr(ident(name))).collect();
        return Ok(Some((project(columns(plan.schema()).chain(keys).collect(), plan.clone())?, order)));
    }
    if !matches!(plan, LogicalPlan::Projection(_) | Filter(_) | Limit(_) | SubqueryAlias(_)) {
        return Ok(None);
    }
    let Some((input, order)) = with_sort_keys(view, plan.inputs()[0])? else { return Ok(None) };
    let keyed = match plan {
        LogicalPlan::Projection(it) => {
            let keys = columns(input.schema()).skip(input.schema().fields().len() - order.len());
            project(it.expr.iter().cloned().chain(keys).collect(), input)?
        }
        _ => plan.with_new_exprs(plan.expressions(), vec![input])?,
    };
    Ok(Some((keyed, order)))
}

fn columns(schema: &DFSchemaRef) -> impl Iterator<Item = Expr> + use<> {
    schema.columns().into_iter().map(Expr::Column)
}

pub fn is_in(plan: &LogicalPlan) -> bool {
    let look = |node: &LogicalPlan| {
        Ok(if Barrier::of(node).is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    !matches!(plan.apply_with_subqueries(look), Ok(TreeNodeRecursion::Continue))
}

/// Has the plan optimised, and then what lies behind each of its barriers.
pub fn apart(
    plan: LogicalPlan,
    optimize: &impl Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    if !is_in(&plan) {
        return optimize(plan);
    }
    let unseal = |node: LogicalPlan| {
        let LogicalPlan::TableScan(scan) = &node else { return Ok(Transformed::no(node)) };
        let Some(Sealed(Barrier { view, input })) = (scan.source.as_ref() as &dyn Any).downcast_ref() else {
            return Ok(Transformed::no(node));
        };
        let wanted = Projection::try_new(columns(&scan.projected_schema).collect(), input.clone().into())?;
        Ok(Transformed::yes(Barrier::over(view, apart(LogicalPlan::Projection(wanted), optimize)?)))
    };
    optimize(sealed(plan)?)?.transform_up_with_subqueries(unseal).data()
}

/// With a table in the place of each barrier, of which nothing is known but its columns.
pub fn sealed(plan: LogicalPlan) -> Result<LogicalPlan> {
    let seal = |node: LogicalPlan| {
        let Some(barrier) = Barrier::of(&node) else { return Ok(Transformed::no(node)) };
        let (name, source) = (TableReference::bare(&*barrier.view), Arc::new(Sealed(barrier.clone())));
        LogicalPlanBuilder::scan(name, source, None)?.build().map(Transformed::yes)
    };
    plan.transform_down_with_subqueries(seal).data()
}

/// Calls the inputs behind each barrier after its view, since their own names may be closed too.
pub fn rename_inputs(plan: &LogicalPlan, inputs: &mut [Input]) -> Result<()> {
    let mut hidden = Vec::new();
    plan.apply_with_subqueries(|node| {
        let Some(Barrier { view, input }) = Barrier::of(node) else { return Ok(TreeNodeRecursion::Continue) };
        input.apply_with_subqueries(|node| {
            if let LogicalPlan::TableScan(scan) = node {
                hidden.extend(Reference::of(scan).map(|it| (it.input, view.clone())));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(TreeNodeRecursion::Jump)
    })?;
    for (at, view) in hidden {
        let mut candidates = (1..).map(|n| if n == 1 { view.clone() } else { format!("{view}_{n}") });
        let free = candidates.find(|name| inputs.iter().all(|input| input.alias != *name));
        inputs[at].alias = free.unwrap_or_default();
    }
    Ok(())
}

struct Sealed(Barrier);

impl TableSource for Sealed {
    fn schema(&self) -> SchemaRef {
        self.0.input.schema().inner().clone()
    }
}

impl UserDefinedLogicalNodeCore for Barrier {
    fn name(&self) -> &str {
        "Barrier"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Barrier: {}", self.view)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { view: self.view.clone(), input: inputs.swap_remove(0) })
    }
}
