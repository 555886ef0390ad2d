//! Makes one aggregate of all the percentiles of one value, so that the values are computed, kept and sent once.

use std::sync::Arc;

use ballpark_sql::dialect::{Quantile, Quantiles};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions::core::expr_fn::get_field;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Projection, ident};
use itertools::Itertools;

pub fn with_shared_percentiles(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|step| {
        let LogicalPlan::Aggregate(aggregate) = &step else { return Ok(Transformed::no(step)) };
        Ok(shared(aggregate)?.map_or(Transformed::no(step), Transformed::yes))
    })
    .data()
}

/// A percentile as a call of [`Quantiles`] that has no fractions yet, and its fraction.
fn split_fraction(expr: &Expr) -> Option<(AggregateFunction, Expr)> {
    let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data else { return None };
    let quantile = *call.func.inner().downcast_ref::<Quantile>().filter(|_| !expr.is_volatile())?;
    call.func = Arc::new(Quantiles(quantile).into());
    let fraction = call.params.args.pop()?;
    Some((call, fraction))
}

/// `None` unless two percentiles differ only in their fractions.
fn shared(aggregate: &Aggregate) -> Result<Option<LogicalPlan>> {
    let (bases, fractions): (Vec<_>, Vec<_>) =
        aggregate.aggr_expr.iter().map(|it| split_fraction(it).unzip()).unzip();
    if bases.iter().flatten().all_unique() {
        return Ok(None);
    }
    let mut results = aggregate.schema.columns().into_iter().map(Expr::Column).collect_vec();
    let (keys, mut calls) = (results.len() - bases.len(), Vec::new());
    for (at, base) in bases.iter().enumerate() {
        let Some(mut call) = base.clone() else {
            calls.push(aggregate.aggr_expr[at].clone());
            continue;
        };
        if bases[..at].contains(base) {
            continue;
        }
        let name = format!("#percentiles {at}");
        for (place, sharer) in bases.iter().positions(|other| other == base).enumerate() {
            call.params.args.extend(fractions[sharer].clone());
            let (table, field) = aggregate.schema.qualified_field(keys + sharer);
            results[keys + sharer] =
                get_field(ident(&name), place.to_string()).alias_qualified(table.cloned(), field.name());
        }
        calls.push(Expr::AggregateFunction(call).alias(name));
    }
    let rows = Aggregate::try_new(aggregate.input.clone(), aggregate.group_expr.clone(), calls)?;
    Ok(Some(LogicalPlan::Projection(Projection::try_new(results, LogicalPlan::Aggregate(rows).into())?)))
}
