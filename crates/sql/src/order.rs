//! What an ORDER BY means.
//!
//! SQL promises nothing of a subquery's order, and DataFusion drops it. But DuckDB and PostgreSQL both keep it, and
//! analysts count on that in `SELECT * FROM ranked LIMIT 10`. So it is kept where rows only pass on their way to the
//! answer or to a LIMIT, refused where a list or a window would depend on it, and dropped elsewhere.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result, internal_err, not_impl_err, plan_err};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Sort, WindowFunctionDefinition};

use super::filters::outer_columns;
use super::once;

/// What becomes of the order in which a step gives its rows.
#[derive(Clone, Copy, PartialEq)]
enum Order {
    Seen,
    Unseen,
    ReliedOn,
}

pub fn settle(plan: LogicalPlan) -> Result<LogicalPlan> {
    sorted(plan, Order::Seen).data()
}

/// What a plan says of its answer's rows: the direction of each key that they are sorted by, and how many are skipped and
/// kept. A limit that is not yet a number counts as none.
#[derive(Debug, Default, PartialEq)]
pub struct Outline {
    pub descending: Vec<bool>,
    pub skip: usize,
    pub fetch: Option<usize>,
}

impl Outline {
    /// `None` if the plan is known to have no rows.
    pub fn of(plan: &LogicalPlan) -> Option<Self> {
        match plan {
            LogicalPlan::EmptyRelation(it) if !it.produce_one_row => None,
            LogicalPlan::Sort(it) => Some(Self {
                descending: it.expr.iter().map(|by| !by.asc).collect(),
                skip: 0,
                fetch: it.fetch,
            }),
            LogicalPlan::Limit(it) => {
                let (skip, fetch) = (plan.skip().ok().flatten(), plan.fetch().ok().flatten());
                Some(Self::of(&it.input)?.limited(skip.unwrap_or(0), fetch))
            }
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) if !becomes_a_join(plan) => {
                Self::of(plan.inputs()[0])
            }
            _ => Some(Self::default()),
        }
    }

    pub fn limited(self, skip: usize, fetch: Option<usize>) -> Self {
        let left = self.fetch.map(|before| before.saturating_sub(skip));
        Self { skip: self.skip.saturating_add(skip), fetch: left.into_iter().chain(fetch).min(), ..self }
    }

    /// Whether it has the first key of the other's order, and leaves out as much. Later keys may have proved needless.
    pub fn keeps(&self, asked: &Self) -> bool {
        asked.descending.first().is_none_or(|first| self.descending.first() == Some(first))
            && self.skip >= asked.skip
            && asked.fetch.is_none_or(|most| self.fetch.is_some_and(|fetch| fetch <= most))
    }
}

/// An error is better than rows in another order than was asked for, or more of them, or other columns.
pub fn require_kept(asked: &LogicalPlan, optimized: &LogicalPlan) -> Result<()> {
    let has_columns = asked.schema().columns() == optimized.schema().columns();
    match (Outline::of(asked), Outline::of(optimized)) {
        (Some(asked), Some(kept)) if !kept.keeps(&asked) => {
            internal_err!("{asked:?} was planned as {kept:?}")
        }
        _ if !has_columns => internal_err!("{} was planned as {}", asked.schema(), optimized.schema()),
        _ => Ok(()),
    }
}

fn sorted(plan: LogicalPlan, order: Order) -> Result<Transformed<LogicalPlan>> {
    let below = match &plan {
        LogicalPlan::Sort(sort) if order == Order::Unseen => {
            return sorted(Arc::unwrap_or_clone(sort.input.clone()), order)
                .map(|it| Transformed::yes(it.data));
        }
        LogicalPlan::Sort(_) if order == Order::ReliedOn => {
            return not_impl_err!(
                "a subquery's order does not reach an aggregate or a window; write it there, as in \
                 STRING_AGG(x, ',' ORDER BY y) or OVER (ORDER BY y)"
            );
        }
        LogicalPlan::Sort(sort) if let Some(name) = hidden_column(sort) => {
            return not_impl_err!("in this ORDER BY, {name} is both a column and an alias; rename the alias");
        }
        // DataFusion adds such a column to just the branches that have it.
        LogicalPlan::Union(it)
            if it.inputs.iter().any(|branch| branch.schema().fields().len() != it.schema.fields().len()) =>
        {
            return plan_err!("a UNION can be ordered only by the columns that it gives");
        }
        LogicalPlan::Limit(_) if order == Order::Unseen => Order::Seen,
        _ if order == Order::Unseen && once::is_random_cte(&plan) => Order::Seen,
        LogicalPlan::Limit(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::SubqueryAlias(_) => order,
        LogicalPlan::Aggregate(it) if it.aggr_expr.iter().any(takes_rows_as_they_come) => Order::ReliedOn,
        LogicalPlan::Window(it) if it.window_expr.iter().any(takes_rows_as_they_come) => Order::ReliedOn,
        _ => Order::Unseen,
    };
    let plan = plan
        .map_subqueries(|subquery| sorted(subquery, Order::Unseen))?
        .transform_sibling(|plan| plan.map_children(|input| sorted(input, below)))?;
    let passes_rows = matches!(plan.data, LogicalPlan::Filter(_) | LogicalPlan::Projection(_));
    if order == Order::Seen && passes_rows && becomes_a_join(&plan.data) && is_sorted(&plan.data) {
        return sorted_again(plan.data).map(Transformed::yes);
    }
    Ok(plan)
}

fn is_sorted(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias};
    match plan {
        Limit(_) | Projection(_) | Filter(_) | SubqueryAlias(_) => is_sorted(plan.inputs()[0]),
        other => matches!(other, Sort(_)),
    }
}

/// A join keeps no order. So the rows are numbered on their way into this step, and sorted by that on their way out.
fn sorted_again(step: LogicalPlan) -> Result<LogicalPlan> {
    let (columns, place) = (step.schema().columns(), Expr::from(Column::from_name("#place")));
    let numbered = |rows| LogicalPlanBuilder::from(rows).window([row_number().alias("#place")]);
    let rows = match step {
        LogicalPlan::Filter(it) => numbered(it.input)?.filter(it.predicate)?,
        LogicalPlan::Projection(it) => {
            numbered(it.input)?.project(it.expr.into_iter().chain([place.clone()]))?
        }
        other => return Ok(other),
    };
    rows.sort([place.sort(true, false)])?.project(columns.into_iter().map(Expr::Column))?.build()
}

/// Whether a step has a subquery that is more than a constant.
fn becomes_a_join(step: &LogicalPlan) -> bool {
    let joins = |expr: &Expr| {
        Ok(match expr {
            Expr::ScalarSubquery(it) => !it.outer_ref_columns.is_empty(),
            _ => matches!(expr, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)),
        })
    };
    step.expressions().iter().any(|expr| expr.exists(joins).unwrap_or(true))
}

fn takes_rows_as_they_come(expr: &Expr) -> bool {
    match expr {
        Expr::Alias(alias) => takes_rows_as_they_come(&alias.expr),
        Expr::AggregateFunction(call) => {
            call.params.order_by.is_empty()
                && ["string_agg", "first_value", "last_value", "nth_value"].contains(&call.func.name())
        }
        Expr::WindowFunction(call) => {
            let frame = &call.params.window_frame;
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            call.params.order_by.is_empty()
                && (!is_whole || matches!(call.fun, WindowFunctionDefinition::WindowUDF(_)))
        }
        _ => false,
    }
}

/// In `SELECT -a AS a .. ORDER BY a + b`, the last `a` is the column. DataFusion would take the alias.
fn hidden_column(sort: &Sort) -> Option<&str> {
    let LogicalPlan::Projection(selected) = sort.input.as_ref() else { return None };
    let hides = |name: &Column| {
        selected.input.schema().has_column_with_unqualified_name(&name.name)
            && selected.expr.iter().any(|item| {
                matches!(item, Expr::Alias(alias) if alias.name == name.name
                    && alias.expr.try_as_col().is_none_or(|column| column.name != name.name))
            })
    };
    let computed = sort.expr.iter().filter(|by| by.expr.try_as_col().is_none());
    let mut names = computed.flat_map(|by| by.expr.column_refs().into_iter().chain(outer_columns(&by.expr)));
    names.find(|name| name.relation.is_none() && hides(name)).map(|name| name.name.as_str())
}
