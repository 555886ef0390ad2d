//! Lets aggregates of distinct values spill.
//!
//! DataFusion keeps the distinct values of a group in one set, which cannot spill. It makes them keys of a grouping, which can, only
//! if all are of one expression and no plain count stands beside them. A frugal attempt does that for any number of them:
//!
//! ```sql
//! SELECT k, COUNT(DISTINCT a), COUNT(DISTINCT b), COUNT(*) FROM t GROUP BY k
//! -- becomes
//! SELECT k, COUNT(a), COUNT(b), SUM(n) FILTER (plain)
//! FROM (SELECT k, a, b, true AS plain, COUNT(*) AS n FROM t GROUP BY GROUPING SETS ((k, a), (k, b), (k, plain)))
//! GROUP BY k
//! ```
//!
//! A key is NULL outside its own set, and these aggregates pass over NULLs. The rows are read once.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::{
    Aggregate, Expr, LogicalPlan, Projection, cast, grouping_set, ident, lit, when,
};
use itertools::{Itertools, chain};

/// DataFusion numbers the sets by a bit for each key.
const MOST_KEYS: usize = 63;
const PLAIN: &str = "#plain";

pub fn with_distinct_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|step| match &step {
        LogicalPlan::Aggregate(it) if let Some(calls) = calls_of(it) => {
            in_two_steps(it, calls).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    })
    .data()
}

/// `None` unless some are of distinct values, and all can be made in two steps.
fn calls_of(aggregate: &Aggregate) -> Option<Vec<AggregateFunction>> {
    let call = |expr: &Expr| match expr.clone().unalias_nested().data {
        Expr::AggregateFunction(it)
            if it.params.args.len() == 1
                && it.params.order_by.is_empty()
                && is_made_of_parts(it.func.name()) =>
        {
            Some(it)
        }
        _ => None,
    };
    let calls: Vec<_> = aggregate.aggr_expr.iter().map(call).collect::<Option<_>>()?;
    let (keys, distinct) = (&aggregate.group_expr, calls.iter().filter(|it| it.params.distinct).count());
    let has_plain_keys = !keys.iter().any(|key| matches!(key, Expr::GroupingSet(_)));
    let has_all_keys = keys.len() + calls.len() == aggregate.schema.fields().len();
    (distinct > 0 && keys.len() + distinct < MOST_KEYS && has_plain_keys && has_all_keys).then_some(calls)
}

/// Whether it can be had from the same aggregate of parts of the rows.
fn is_made_of_parts(function: &str) -> bool {
    ["count", "sum", "long_sum", "min", "max", "min_float", "max_float", "bool_and", "bool_or"]
        .contains(&function)
}

fn in_two_steps(whole: &Aggregate, calls: Vec<AggregateFunction>) -> Result<LogicalPlan> {
    let mut computed = vec![lit(true).alias(PLAIN)];
    let mut compute = |value: Expr| {
        let name = format!("#value {}", computed.len());
        computed.push(value.unalias().alias(&name));
        ident(name)
    };
    let keys = whole.group_expr.iter().cloned().map(&mut compute).collect_vec();
    let (mut own_keys, mut parts, mut totals, mut results) =
        (Vec::new(), Vec::new(), Vec::new(), keys.clone());
    for (at, mut call) in calls.into_iter().enumerate() {
        let (part, total) = (format!("#part {at}"), format!("#total {at}"));
        let (function, is_count) = (call.func.clone(), call.func.name() == "count");
        let AggregateFunctionParams { args, distinct, filter, .. } = &mut call.params;
        let (function, value, filter) = if *distinct {
            let value = match filter.take() {
                Some(filter) => when(*filter, args.remove(0)).end()?,
                None => args.remove(0),
            };
            let key = compute(value);
            own_keys.push(key.clone());
            (function, key, None)
        } else {
            // A part may have more digits than the whole.
            if function.name() == "long_sum" {
                call.func = sum_udaf();
            }
            parts.push(Expr::AggregateFunction(call).alias(&part));
            (if is_count { sum_udaf() } else { function }, ident(part), Some(ident(PLAIN).into()))
        };
        let call = AggregateFunction::new_udf(function, vec![value], false, filter, Vec::new(), None);
        totals.push(Expr::AggregateFunction(call).alias(&total));
        let total = ident(total);
        // A sum of no counts is NULL.
        results.push(if is_count {
            when(total.clone().is_null(), lit(0_i64)).otherwise(total)?
        } else {
            total
        });
    }
    own_keys.extend((!parts.is_empty()).then(|| ident(PLAIN)));
    let sets = own_keys.into_iter().map(|own| chain(keys.clone(), [own]).collect()).collect();
    let given = parts.iter().flat_map(Expr::column_refs).unique().cloned().map(Expr::Column);
    let rows = Projection::try_new(given.chain(computed).collect(), whole.input.clone())?;
    let rows = Aggregate::try_new(LogicalPlan::Projection(rows).into(), vec![grouping_set(sets)], parts)?;
    let rows = Aggregate::try_new(LogicalPlan::Aggregate(rows).into(), keys, totals)?;
    let named = results.into_iter().zip(whole.schema.iter()).map(|(result, (table, field))| {
        cast(result, field.data_type().clone()).alias_qualified(table.cloned(), field.name())
    });
    Projection::try_new(named.collect(), LogicalPlan::Aggregate(rows).into()).map(LogicalPlan::Projection)
}
