//! Correlated subqueries that are values, as left joins.
//!
//! Most are a *total*: an aggregate with no GROUP BY. It has a row even where nothing matches, and a join has none. So only
//! its aggregates are joined, and a missing count is read as zero. What the subquery makes of them, in its HAVING and its
//! select list, is computed after the join, in the same way for rows with partners and for rows without:
//!
//! ```sql
//! (SELECT 100 / COUNT(*) FROM t WHERE k = o.k HAVING MAX(x) > o.x)
//! CASE WHEN s.max > o.x THEN 100 / COALESCE(s.count, 0) END .. LEFT JOIN (SELECT k, MAX(x), COUNT(*) .. GROUP BY k) s
//! ```

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::{NamePreserver, strip_outer_reference};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprSchemable, FetchType, Filter, LogicalPlan, LogicalPlanBuilder, Projection,
    lit, when,
};
use datafusion::optimizer::OptimizerConfig;
use datafusion::optimizer::decorrelate::PullUpCorrelatedExpr;
use itertools::Itertools;

use crate::correlated::refuse;
use crate::dialect::Kernel;
use crate::marks::needs_a_mark;

/// A plan that only filters the one row of an aggregate, and computes from it.
pub struct Total<'a> {
    pub aggregate: &'a Aggregate,
    /// The plan has a row if all these hold. They are written in the aggregate's columns, as are the `columns`.
    pub conditions: Vec<Expr>,
    columns: Vec<Expr>,
}

impl<'a> Total<'a> {
    pub fn of(plan: &'a LogicalPlan) -> Option<Self> {
        let input = match plan {
            LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
                return Some(Self { aggregate, conditions: Vec::new(), columns: columns(plan) });
            }
            LogicalPlan::Projection(Projection { input, .. })
            | LogicalPlan::Filter(Filter { input, .. })
            | LogicalPlan::Distinct(Distinct::All(input)) => input,
            LogicalPlan::SubqueryAlias(it) => &it.input,
            // So DISTINCT is written by the time that it is joined.
            LogicalPlan::Aggregate(it) if it.aggr_expr.is_empty() && it.group_expr == columns(&it.input) => {
                &it.input
            }
            LogicalPlan::Limit(it)
                if it.skip.is_none() && matches!(it.get_fetch_type(), Ok(FetchType::Literal(Some(1..)))) =>
            {
                &it.input
            }
            _ => return None,
        };
        let mut total = Self::of(input)?;
        let written_out = |expr: &Expr| {
            let source = |part: Expr| match part.try_as_col() {
                Some(it) => Ok(Transformed::yes(total.columns[input.schema().index_of_column(it)?].clone())),
                None => Ok(Transformed::no(part.unalias())),
            };
            expr.clone().transform_up(source).data().ok()
        };
        match plan {
            LogicalPlan::Projection(it) => {
                total.columns = it.expr.iter().map(written_out).collect::<Option<_>>()?
            }
            LogicalPlan::Filter(it) => total.conditions.push(written_out(&it.predicate)?),
            _ => {}
        }
        Some(total)
    }

    /// Whether it has no row where nothing matches, just as a join has none.
    pub fn drops_empty(&self) -> bool {
        self.conditions.iter().flat_map(split_conjunction).any(|it| self.is_null_for_no_rows(it))
    }

    /// Whether the outer query can compute it from the aggregates.
    pub fn can_be_lifted(&self) -> bool {
        let needs_a_join = |part: &Expr| Ok(is_correlated_value(part) || needs_a_mark(part));
        self.conditions.iter().chain(&self.columns).all(|it| matches!(it.exists(needs_a_join), Ok(false)))
    }

    fn is_null_for_no_rows(&self, value: &Expr) -> bool {
        let is_null = |operand: &Expr| self.is_null_for_no_rows(operand);
        let is_count = |call: &Expr| {
            Ok(matches!(call, Expr::AggregateFunction(it) if it.func.name().ends_with("count")))
        };
        match value {
            Expr::Column(column) => (self.aggregate.schema.maybe_index_of_column(column))
                .is_some_and(|at| matches!(self.aggregate.aggr_expr[at].exists(is_count), Ok(false))),
            Expr::Cast(it) => is_null(&it.expr),
            Expr::Negative(it) | Expr::Not(it) => is_null(it),
            Expr::BinaryExpr(it) => it.op.returns_null_on_null() && (is_null(&it.left) || is_null(&it.right)),
            Expr::ScalarFunction(call) => call.func.is_strict() && call.args.iter().any(is_null),
            _ => false,
        }
    }

    /// The rows to be joined as `alias`, and the subquery's value in their columns.
    fn split(&self, alias: &str) -> Result<(LogicalPlan, Expr)> {
        let mut value = self.columns[0].clone();
        for condition in self.conditions.iter().rev() {
            value = when(condition.clone(), value).end()?;
        }
        let mut selected = Vec::new();
        let value = value.transform_down(|part| {
            let is_null = self.is_null_for_no_rows(&part);
            // Nothing that may fail is computed before the join, where it would lose its guard. A mean stays in one piece,
            // since its interval is narrower than that of a sum over a count.
            let is_mean = is_null && matches!(Kernel::called_by(&part), Some((Kernel::Mean, _)));
            if !is_mean && part.try_as_col().is_none() {
                return Ok(Transformed::no(part));
            }
            let name = format!("#total {}", selected.len());
            let mut joined = Expr::Column(Column::new(Some(alias), &name));
            if !is_null {
                let zero = ScalarValue::new_zero(&part.get_type(&self.aggregate.schema)?)?;
                joined = when(joined.clone().is_not_null(), joined).otherwise(lit(zero))?;
            }
            selected.push(part.alias(name));
            Ok(Transformed::new(joined, true, TreeNodeRecursion::Jump))
        });
        let value = strip_outer_reference(value.data()?);
        let rows = Projection::try_new(selected, LogicalPlan::Aggregate(self.aggregate.clone()).into())?;
        Ok((LogicalPlan::Projection(rows), value))
    }
}

fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// Whether some total in it may keep the row that it has where nothing matches.
fn has_row_for_no_rows(plan: &LogicalPlan) -> bool {
    match Total::of(plan) {
        Some(total) if total.drops_empty() => has_row_for_no_rows(&total.aggregate.input),
        Some(total) => !total.aggregate.input.all_out_ref_exprs().is_empty(),
        None => plan.inputs().into_iter().any(has_row_for_no_rows),
    }
}

pub fn is_correlated_value(part: &Expr) -> bool {
    matches!(part, Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty())
}

/// One step, with a left join for each correlated subquery that is a value in it.
pub fn join(step: LogicalPlan, config: &dyn OptimizerConfig) -> Result<LogicalPlan> {
    let (input, exprs) = match &step {
        LogicalPlan::Filter(it) => (&it.input, std::slice::from_ref(&it.predicate)),
        LogicalPlan::Projection(it) => (&it.input, &it.expr[..]),
        _ => return Ok(step),
    };
    if !exprs.iter().any(|expr| matches!(expr.exists(|it| Ok(is_correlated_value(it))), Ok(true))) {
        return Ok(step);
    }
    let (mut rows, names) = (input.clone(), NamePreserver::new(&step));
    let mut joined = |part: Expr| match &part {
        Expr::ScalarSubquery(it) if is_correlated_value(&part) => {
            let alias = config.alias_generator().next("__scalar_sq");
            let (partners, value) = match Total::of(&it.subquery).filter(Total::can_be_lifted) {
                Some(total) => total.split(&alias)?,
                None if has_row_for_no_rows(&it.subquery) => return refuse(),
                None => {
                    let value = Column::new(Some(&*alias), it.subquery.schema().field(0).name());
                    ((*it.subquery).clone(), Expr::Column(value))
                }
            };
            rows = left_join(rows.clone(), partners, &alias)?.into();
            Ok(Transformed::yes(value))
        }
        _ => Ok(Transformed::no(part)),
    };
    let named = |expr: &Expr| Ok(names.save(expr).restore(expr.clone().transform_up(&mut joined).data()?));
    let mut exprs = exprs.iter().map(named).collect::<Result<Vec<_>>>()?;
    if matches!(step, LogicalPlan::Filter(_)) {
        rows = LogicalPlan::Filter(Filter::try_new(exprs.remove(0), rows)?).into();
        exprs = columns(input);
    }
    Projection::try_new(exprs, rows).map(LogicalPlan::Projection)
}

/// On those conditions in `partners` that name the outer row.
fn left_join(rows: Arc<LogicalPlan>, partners: LogicalPlan, alias: &str) -> Result<LogicalPlan> {
    let mut lifted = PullUpCorrelatedExpr::new();
    let partners = partners.rewrite(&mut lifted).data()?;
    if !lifted.can_pull_up {
        return refuse();
    }
    let keys = lifted.correlated_subquery_cols_map.values().flatten().collect_vec();
    let renamed = |part: Expr| match part.try_as_col().filter(|it| keys.contains(it)) {
        Some(key) => Ok(Transformed::yes(Expr::Column(Column::new(Some(alias), &key.name)))),
        None => Ok(Transformed::no(part)),
    };
    let on = conjunction(lifted.join_filters).unwrap_or(lit(true)).transform_up(renamed).data()?;
    let partners = LogicalPlanBuilder::from(partners).alias(alias)?.build()?;
    LogicalPlanBuilder::from(rows).join_on(partners, JoinType::Left, [on])?.build()
}
