//! A join to each shard key's sums: orders beside their lines' totals, or lines above their own order's mean.
//!
//! An aligned join finds all of a key's partners together, wherever the key's own rows were drawn. So the subquery can be
//! aggregated for just the keys of a slice, and is then the right side of a join like any other. What a key can add to a
//! sum is bounded as in [`super::by_key`].

use arrow::datatypes::DataType;
use ballpark_finalize::Outline;
use ballpark_sql::{EXACT_SUM, NESTED, Planned, obstacle, substitute};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Projection, cast,
    ident, lit, when,
};
use itertools::Itertools;

use super::algebra::{Factor, Terms};
use super::by_key::{ByKey, from_sums, is_a_sum};
use super::chain::Chain;
use super::firsts::Firsts;
use super::flatten::{Attached, Block, Flattener, Query};
use super::measures::{Measure, Sums};
use super::ranges::distinct;
use super::scope::Scope;
use crate::JoinKind;

/// Fewer keys are too few to sample, and their groups are better estimated as a block.
pub const LEAST_KEYS: f64 = 30e3;

/// The aggregation of a join's right side.
#[derive(Clone)]
pub struct Summary {
    pub of: ByKey,
    /// Each after the column that holds it. The first counts the key's rows.
    pub sums: Vec<(Expr, Terms)>,
    pub firsts: Firsts,
    /// The same for the aggregates, and then for that count.
    pub values: Vec<(Expr, Expr)>,
}

impl Flattener<'_> {
    /// The rows that are aggregated, how, and what each column of `plan` holds.
    pub fn summarised(&mut self, plan: &LogicalPlan) -> Planned<(Block, ByKey, Vec<Expr>)> {
        let Ok(Query { block, groups, aggregates, outline, by_key: None, has_regression: false }) =
            self.groups(plan)
        else {
            return obstacle(NESTED);
        };
        if groups.is_empty() || groups.iter().any(|key| self.scope.stored(key).is_none()) {
            return obstacle(NESTED);
        }
        let (schema, mut columns) = (self.scope.schema_of(&outline.layout())?, Vec::new());
        for (call, column) in aggregates.iter().zip(&outline.aggregates) {
            let name = Expr::AggregateFunction(call.clone()).human_display().to_string();
            let data_type = self.scope.type_of(column);
            columns.push(self.scope.define(name, data_type, block.inputs()));
        }
        let layout = [groups.as_slice(), &columns].concat();
        let renamed = |exprs: &[Expr]| exprs.iter().map(|it| substitute(it, &schema, &layout)).try_collect();
        let (having, outputs) = (renamed(&outline.having)?, renamed(&outline.outputs)?);
        let outline = Outline { keys: groups.clone(), aggregates: columns, having, ..Outline::default() };
        Ok((block, ByKey { groups, aggregates, outline }, outputs))
    }

    /// A comparison with a correlated aggregate, as a semi-join. `flatten` rewrites what reads the outer rows.
    pub fn compared(
        &mut self,
        condition: &Expr,
        flatten: &dyn Fn(&Expr) -> Planned<Expr>,
    ) -> Option<Planned<Attached>> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right }) =
            condition
        else {
            return None;
        };
        let sides = [(left, Some(*op), right), (right, op.swap(), left)];
        let (value, op, subquery, Decorrelated { key, grouped, over_nothing }) =
            sides.into_iter().find_map(|(value, op, other)| {
                let (Expr::ScalarSubquery(subquery), _) = uncast(other) else { return None };
                Some((value, op?, other, Decorrelated::of(&subquery.subquery)?))
            })?;
        // A row with no partner must fail the comparison.
        self.scope
            .bind(&over_nothing, &[])
            .ok()?
            .evaluate(Vec::new(), 1)
            .ok()
            .filter(|it| it.logical_null_count() == 1)?;
        Some(self.summarised(&grouped).and_then(|(block, summary, columns)| {
            let theirs =
                uncast(subquery).1.map_or(columns[1].clone(), |to| cast(columns[1].clone(), to.clone()));
            let compared = Expr::BinaryExpr(BinaryExpr::new(flatten(value)?.into(), op, theirs.into()));
            let on = vec![flatten(&key)?.eq(columns[0].clone()), compared];
            Ok(Attached { kind: JoinKind::Semi, block, on, summary: Some(summary) })
        }))
    }
}

fn uncast(expr: &Expr) -> (&Expr, Option<&DataType>) {
    if let Expr::Cast(cast) = expr { (&cast.expr, Some(cast.field.data_type())) } else { (expr, None) }
}

impl Summary {
    /// `rows` is the side that it aggregates, which is aligned.
    pub fn new(of: ByKey, rows: &Chain, scope: &mut Scope) -> Planned<Self> {
        let (firsts, summed, calls) = of.split(scope);
        let (sums, aggregates) = Sums::of(&of.groups, &calls, rows, scope)?;
        let has_many_keys = rows.shard_keys.first().is_some_and(|key| distinct(key, scope) >= LEAST_KEYS);
        if !has_many_keys || sums.counted_key.is_some() || !aggregates.iter().all(is_a_sum) {
            return obstacle(NESTED);
        }
        let mut named = Vec::new();
        for measure in sums.measures {
            let Measure::Sum(terms) = measure else { return obstacle(NESTED) };
            let mut factors = terms.0.iter().flat_map(|term| &term.1);
            let is_float = factors.any(|factor| scope.type_of(factor.expr()).is_floating());
            let of = if is_float { DataType::Float64 } else { EXACT_SUM };
            named.push((scope.define("sum of a key".into(), of, rows.inputs()), terms));
        }
        let columns = named.iter().map(|it| it.0.clone()).collect_vec();
        let mut values = firsts.columns.iter().map(|it| (it.clone(), it.clone())).collect_vec();
        for (column, aggregate) in summed.iter().zip(&aggregates) {
            values.push((column.clone(), from_sums(aggregate, &columns, scope.type_of(column))?));
        }
        values.push((scope.define("rows of a key".into(), EXACT_SUM, rows.inputs()), columns[0].clone()));
        Ok(Self { of, sums: named, firsts, values })
    }
}

/// [`Sums::of`], but where a summary's aggregates are summed, a joined row stands for all the rows behind them.
pub fn sums(
    (groups, calls): (&[Expr], &[AggregateFunction]),
    chain: &Chain,
    scope: &Scope,
) -> Planned<(Sums, Vec<ballpark_finalize::Aggregate>)> {
    let arguments = calls.iter().flat_map(|call| &call.params.args).flat_map(Expr::column_refs).collect_vec();
    let is_summed = |summary: &&Summary| {
        summary.of.outline.aggregates.iter().filter_map(Expr::try_as_col).any(|it| arguments.contains(&it))
    };
    let (mut all, mut rows) = (ByKey::default(), Vec::new());
    for Summary { of, values, .. } in
        chain.links.iter().filter_map(|link| link.summary.as_ref()).filter(is_summed)
    {
        all.aggregates.extend(of.aggregates.iter().cloned());
        all.outline.aggregates.extend(of.outline.aggregates.iter().cloned());
        let count = &values[values.len() - 1].0;
        let count = when(count.clone().is_not_null(), count.clone()).otherwise(cast(lit(1), EXACT_SUM))?;
        rows.push(Factor::Value(count));
    }
    if rows.is_empty() {
        return Sums::of(groups, calls, chain, scope);
    }
    all.bounded_by_rows(Terms::product(rows), (groups, calls), chain, scope)
}

/// `SELECT f(aggregates) FROM .. WHERE inner = outer AND ..`, for all keys at once.
pub struct Decorrelated {
    /// Of the outer query's columns.
    pub key: Expr,
    /// It gives every inner key with its value.
    pub grouped: LogicalPlan,
    /// The value for a key with no rows.
    pub over_nothing: Expr,
}

impl Decorrelated {
    pub fn of(subquery: &LogicalPlan) -> Option<Self> {
        let LogicalPlan::Projection(Projection { expr: values, input, .. }) = subquery else { return None };
        let LogicalPlan::Aggregate(aggregate) = &**input else { return None };
        let LogicalPlan::Filter(filter) = &*aggregate.input else { return None };
        let (correlated, own): (Vec<_>, _) =
            split_conjunction_owned(filter.predicate.clone()).into_iter().partition(Expr::contains_outer);
        let ([Expr::BinaryExpr(equal)], [value], []) =
            (&correlated[..], &values[..], &aggregate.group_expr[..])
        else {
            return None;
        };
        let (inner, outer) = if equal.left.contains_outer() {
            (&equal.right, &equal.left)
        } else {
            (&equal.left, &equal.right)
        };
        if equal.op != Operator::Eq
            || inner.contains_outer()
            || outer.any_column_refs()
            || is_float(inner, &filter.input)
        {
            return None;
        }
        let rows = LogicalPlanBuilder::from(filter.input.clone())
            .filter(conjunction(own).unwrap_or(lit(true)))
            .ok()?;
        let groups = Aggregate::try_new(
            rows.build().ok()?.into(),
            vec![inner.clone().alias("#key")],
            aggregate.aggr_expr.clone(),
        );
        let grouped = Projection::try_new(
            vec![ident("#key"), value.clone()],
            LogicalPlan::Aggregate(groups.ok()?).into(),
        );
        let grouped =
            Some(LogicalPlan::Projection(grouped.ok()?)).filter(|it| it.all_out_ref_exprs().is_empty())?;

        let over_nothing = value.clone().unalias_nested().data.transform_up(|node| {
            let Expr::Column(column) = &node else { return Ok(Transformed::no(node)) };
            let at = aggregate.schema.index_of_column(column)?;
            let is_count = |call: &Expr| {
                Ok(matches!(call, Expr::AggregateFunction(it) if it.func.name().ends_with("count")))
            };
            let of = aggregate.schema.field(at).data_type();
            let value = if aggregate.aggr_expr[at].exists(is_count)? {
                ScalarValue::new_zero(of)
            } else {
                ScalarValue::try_from(of)
            };
            value.map(|value| Transformed::yes(lit(value)))
        });
        let key = outer.clone().transform_up(|node| match node {
            Expr::OuterReferenceColumn(_, column) => Ok(Transformed::yes(Expr::Column(column))),
            other => Ok(Transformed::no(other)),
        });
        Some(Self { key: key.ok()?.data, grouped, over_nothing: over_nothing.ok()?.data })
    }
}

/// A CASE and a join may differ on NaN and on negative zero.
pub fn is_float(key: &Expr, of: &LogicalPlan) -> bool {
    key.get_type(of.schema()).is_ok_and(|of| of.is_floating())
}
