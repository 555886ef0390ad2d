//! Lets the percentiles of one large group spill.
//!
//! A group's values are kept in memory, but those that repeat are only counted. So the last attempt sorts them, which can spill,
//! and gives each row the value of the last rank before it that a percentile may need. Those ranks keep their values:
//!
//! ```text
//! sorted     1 3 4 6 7 8 9 12 15 16 20 21 25
//! thinned    1 1 1 1 7 8 9 12 15 15 15 15 15     for the median
//! ```

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{Field, FieldRef, Float64Type};
use ballpark_sql::dialect::Quantile;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Aggregate, Expr, LogicalPlan, PartitionEvaluator, Projection, Signature, Volatility, Window, WindowUDF,
    WindowUDFImpl, ident, when,
};
use itertools::{Itertools, chain};

use super::partitions::joined;

pub const THINNED: &str = "thinned";
/// However a percentile's rank is rounded, it is within so many of its place.
const NEAR: usize = 2;

pub fn with_thinned_percentiles(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_plain = |key: &Expr| !matches!(key, Expr::GroupingSet(_)) && !key.is_volatile();
    plan.transform_up(|step| match step {
        LogicalPlan::Aggregate(it)
            if it.group_expr.iter().all(is_plain)
                && it.aggr_expr.iter().any(|it| percentile(it).is_some()) =>
        {
            over_thinned(it).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

fn percentile(expr: &Expr) -> Option<AggregateFunction> {
    let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data else { return None };
    let has_fraction = matches!(call.params.args[..], [_, Expr::Literal(ScalarValue::Float64(Some(_)), _)]);
    let is_percentile = call.func.inner().downcast_ref::<Quantile>().is_some();
    (is_percentile && has_fraction && !call.params.distinct && !expr.is_volatile()).then_some(call)
}

fn over_thinned(Aggregate { input, group_expr, mut aggr_expr, .. }: Aggregate) -> Result<LogicalPlan> {
    let [key, sorted, thinned] =
        ["group", "sorted", THINNED].map(|it| move |at: usize| format!("#{it} {at}"));
    let (mut values, mut fractions) = (Vec::new(), Vec::new());
    for expr in &mut aggr_expr {
        let Some(mut call) = percentile(expr) else { continue };
        let value = match (call.params.filter.take(), call.params.args[0].clone()) {
            (Some(filter), value) => when(*filter, value).end()?,
            (None, value) => value,
        };
        let at = values.iter().position(|it| *it == value).unwrap_or(values.len());
        values.extend((at == values.len()).then_some(value));
        fractions.push((at, call.params.args[1].clone()));
        call.params.args[0] = ident(thinned(at));
        *expr = NamePreserver::new_for_projection().save(expr).restore(Expr::AggregateFunction(call));
    }
    let columns = chain!(
        input.schema().columns().into_iter().map(Expr::Column),
        group_expr.iter().enumerate().map(|(at, it)| it.clone().unalias().alias(key(at))),
        values.iter().enumerate().map(|(at, it)| it.clone().alias(sorted(at))),
    );
    let mut rows = LogicalPlan::Projection(Projection::try_new(columns.collect(), input)?);
    for at in 0..values.len() {
        let own = fractions.iter().filter(|(of, _)| *of == at).map(|(_, fraction)| fraction.clone());
        let arguments = chain([ident(sorted(at))], own).collect();
        let mut call = WindowFunction::new(Arc::new(WindowUDF::from(Thinned)), arguments);
        call.params.partition_by = (0..group_expr.len()).map(key).map(ident).collect();
        call.params.order_by = vec![ident(sorted(at)).sort(true, false)];
        rows = LogicalPlan::Window(Window::try_new(vec![Expr::from(call).alias(thinned(at))], rows.into())?);
    }
    Aggregate::try_new(rows.into(), group_expr, aggr_expr).map(LogicalPlan::Aggregate)
}

/// It takes the values, in order and with their NULLs last, and the fractions.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Thinned;

impl WindowUDFImpl for Thinned {
    fn name(&self) -> &str {
        THINNED
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(arguments.name(), arguments.input_fields()[0].data_type().clone(), true).into())
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Self))
    }
}

impl PartitionEvaluator for Thinned {
    fn evaluate_all(&mut self, arguments: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        Thinning::of(rows - arguments[0].logical_null_count()).next(arguments, 0..rows)
    }
}

/// Of one group.
pub struct Thinning {
    values: usize,
    last_kept: ScalarValue,
}

impl Thinning {
    /// So many of its values are not NULL.
    pub fn of(values: usize) -> Self {
        Self { values, last_kept: ScalarValue::Null }
    }

    pub fn next(&mut self, arguments: &[ArrayRef], ranks: Range<usize>) -> Result<ArrayRef> {
        let last = self.values.saturating_sub(1);
        let near = arguments[1..].iter().flat_map(|fraction| {
            let fraction = fraction.as_primitive::<Float64Type>().value(0);
            let rank = ((last as f64 * fraction.abs()) as usize).min(last);
            let rank = if fraction.is_sign_negative() { last - rank } else { rank };
            rank.saturating_sub(NEAR)..=rank + NEAR
        });
        let kept: BTreeSet<_> = near.chain([0, self.values]).collect();
        let edges = chain!([ranks.start], kept.range(ranks.clone()).copied(), [ranks.end]).dedup();
        let parts = edges.tuple_windows().map(|(first, end)| {
            if kept.contains(&first) {
                self.last_kept = ScalarValue::try_from_array(&arguments[0], first - ranks.start)?;
            }
            self.last_kept.to_array_of_size(end - first)
        });
        joined(&parts.collect::<Result<Vec<_>>>()?)
    }
}
