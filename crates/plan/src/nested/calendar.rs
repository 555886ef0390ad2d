//! An aggregation of a large table that is joined to rows of no table, as a calendar from `generate_series` is.
//!
//! No worker has those rows, so the join cannot be sampled. But the table can be aggregated by the join's keys first, as a block.
//! The calendar is then joined to those few groups, which are aggregated again.

use arrow::datatypes::DataType;
use ballpark_sql::columns::{is_lossless, is_strict};
use ballpark_sql::dialect::{arithmetic, type_of};
use ballpark_sql::largest_table;
use ballpark_sql::once::unsteady_steps;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, Result};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::sum::sum;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, ident, lit, when,
};
use itertools::Itertools;

use super::cut::has_subquery;
use super::split::{regrouped, second_step};

/// A smaller table is joined exactly in less time than a block takes.
const LEAST_ROWS: u64 = 100_000;
const ROWS: &str = "#rows of a key";

pub struct Calendar<'a> {
    aggregate: &'a Aggregate,
    rows: &'a LogicalPlan,
    kind: JoinType,
    /// Between those rows and the block.
    on: Vec<Expr>,
    pub block: LogicalPlan,
    /// Each with whether it adds counts up.
    calls: Vec<(Expr, bool)>,
}

impl<'a> Calendar<'a> {
    /// `None` unless it is grouped by the calendar's columns alone, and aggregates only the table's.
    pub fn of(aggregate: &'a Aggregate) -> Option<Self> {
        let LogicalPlan::Join(join) = &*aggregate.input else { return None };
        let (rows, table) =
            match (join.join_type, largest_table(&join.left).ok()?, largest_table(&join.right).ok()?) {
                (JoinType::Inner | JoinType::Left, 0, LEAST_ROWS..) => (&*join.left, &*join.right),
                (JoinType::Inner | JoinType::Right, LEAST_ROWS.., 0) => (&*join.right, &*join.left),
                _ => return None,
            };
        let is_plain = |key: &Expr| is_of(key, rows) && !matches!(key, Expr::GroupingSet(_));
        if !aggregate.group_expr.iter().all(is_plain) || unsteady_steps(&aggregate.input) > 0 {
            return None;
        }
        let (mut partial, mut calls) = (vec![count(lit(1_i64)).alias(ROWS)], Vec::new());
        for (at, call) in aggregate.aggr_expr.iter().enumerate() {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return None };
            let (name, is_count) = (format!("#of a key {at}"), call.func.name() == "count");
            let ([value], None) = (&call.params.args[..], &call.params.filter) else { return None };
            let mut total = second_step(&call, ident(&name))?;
            if is_count && value.as_literal().is_some_and(|it| !it.is_null()) {
                // A day with no partner is one row of a left join.
                total = sum(when(ident(ROWS).is_not_null(), ident(ROWS)).otherwise(lit(1_i64)).ok()?);
            } else if is_of(value, table) && is_strict(value) && cannot_fail(value, table.schema()) {
                partial.push(Expr::AggregateFunction(call).alias(name));
            } else {
                return None;
            }
            calls.push((total.alias(format!("#all{at}")), is_count));
        }
        let named = keys(join, rows, table)?.into_iter().enumerate().map(|(at, (ours, theirs))| {
            let name = format!("#joined by {at}");
            (ours.eq(ident(&name)), theirs.alias(name))
        });
        let (on, keys) = named.unzip();
        let block = LogicalPlan::Aggregate(Aggregate::try_new(table.clone().into(), keys, partial).ok()?);
        let kind = if join.join_type == JoinType::Inner { JoinType::Inner } else { JoinType::Left };
        Some(Self { aggregate, rows, kind, on, block, calls })
    }

    /// The whole aggregation, from the groups of the block.
    pub fn over(self, groups: LogicalPlan) -> Result<LogicalPlan> {
        let joined =
            LogicalPlanBuilder::from(self.rows.clone()).join_on(groups, self.kind, self.on)?.build()?;
        regrouped(joined, self.aggregate.group_expr.clone(), &self.calls, &self.aggregate.schema)
    }
}

/// Those of `rows`, and those of `table`. `None` if the join has no key, or any other condition.
fn keys(join: &Join, rows: &LogicalPlan, table: &LogicalPlan) -> Option<Vec<(Expr, Expr)>> {
    let stated = join.filter.iter().flat_map(split_conjunction).map(|condition| match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((&**left, &**right)),
        _ => None,
    });
    // Floats and intervals can be equal in a join, and yet be two groups.
    let groups_alike = |of: DataType| !of.is_floating() && !matches!(of, DataType::Interval(_));
    let in_order = |(a, b): (&Expr, &Expr)| {
        let is_key = |&(ours, theirs): &(&Expr, &Expr)| {
            is_of(ours, rows) && is_of(theirs, table) && groups_alike(type_of(theirs, table.schema()))
        };
        [(a, b), (b, a)].into_iter().find(is_key).map(|(ours, theirs)| (ours.clone(), theirs.clone()))
    };
    let pairs = join.on.iter().map(|(a, b)| Some((a, b))).chain(stated).collect_vec();
    pairs.first()?;
    pairs.into_iter().map(|pair| in_order(pair?)).collect()
}

fn is_of(value: &Expr, side: &LogicalPlan) -> bool {
    value.any_column_refs()
        && value.column_refs().iter().all(|column| side.schema().has_column(column))
        && !(value.is_volatile() || has_subquery(value))
}

/// The block also computes it for the rows that the join would have dropped.
fn cannot_fail(value: &Expr, schema: &DFSchema) -> bool {
    let is_safe = |part: &Expr| match (part, type_of(part, schema)) {
        (Expr::Column(_) | Expr::Literal(..), _) => true,
        (Expr::Cast(cast), to) => {
            let from = type_of(&cast.expr, schema);
            is_lossless(&from, &to) || from.is_numeric() && to == DataType::Float64
        }
        // The type of a decimal's sum or product has room for any value, until it reaches 38 digits.
        (_, DataType::Float64 | DataType::Decimal128(..38, _)) => {
            matches!(arithmetic(part), Some((_, Operator::Plus | Operator::Minus | Operator::Multiply, _)))
        }
        _ => false,
    };
    matches!(value.exists(|part| Ok(!is_safe(part))), Ok(false))
}
