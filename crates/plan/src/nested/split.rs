//! An aggregation that is no block, as blocks with an aggregation over them.
//!
//! | It has | The blocks | Over them |
//! |---|---|---|
//! | Grouping sets | One, by all the keys | The sets |
//! | `COUNT(DISTINCT x)` | One, by the keys and `x` | A count of its rows |
//! | UNION ALL below | One for each branch | The union's totals |
//! | FULL JOIN below | The left join, and the right rows with no partner | The same |
//!
//! All of these may come together. The other aggregates must be sums, counts or extremes, which can be taken in two steps.
//! Failing that, the rows are read several times: once for each grouping set, or for each column whose values are counted.
//! No part is copied that might not give the same rows twice, since each block would have its own.

use std::sync::Arc;

use ballpark_finalize::outer::grouping_sets::{grouping_id, sets};
use ballpark_sql::Planned;
use ballpark_sql::once::unsteady_steps;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::sum::sum;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{
    Aggregate, Expr, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Union, binary_expr, cast,
    ident, lit, when,
};
use itertools::Itertools;

use super::cut::{columns, named_as};

const MOST_BRANCHES: usize = 16;
/// Of the same rows.
const MOST_READINGS: usize = 4;

/// A block has at least one aggregate.
pub fn with_a_count(aggregate: &Aggregate) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Aggregate(match aggregate.aggr_expr.is_empty() {
        true => Aggregate::try_new(
            aggregate.input.clone(),
            aggregate.group_expr.clone(),
            vec![count(lit(1_i64)).alias("#rows")],
        )?,
        false => aggregate.clone(),
    }))
}

pub struct Levels<'a> {
    aggregate: &'a Aggregate,
    /// Each has the same columns.
    pub lower: Vec<LogicalPlan>,
    /// The last key of the lower level is the value of a COUNT(DISTINCT).
    pub counts_last_key: bool,
    group_by: Vec<Expr>,
    /// Each with whether it adds counts up, and so is zero over no rows.
    calls: Vec<(Expr, bool)>,
}

impl<'a> Levels<'a> {
    /// `None` if that would not help.
    pub fn of(aggregate: &'a Aggregate) -> Result<Option<Self>> {
        let mut keys =
            grouping_set_to_exprlist(&aggregate.group_expr)?.into_iter().unique().cloned().collect_vec();
        let key = |at: usize| format!("#key{at}");
        let as_column = |expr: Expr| {
            Ok(Transformed::yes(ident(key(keys.iter().position(|it| *it == expr).unwrap_or(0)))))
        };
        let (group_by, has_sets) = match &aggregate.group_expr[..] {
            [sets @ Expr::GroupingSet(_)] => (vec![sets.clone().map_children(as_column)?.data], true),
            _ => ((0..keys.len()).map(|at| ident(key(at))).collect(), false),
        };
        let (mut partial, mut calls, mut counted) =
            (vec![count(lit(1_i64)).alias("#rows")], Vec::new(), None);
        for (at, call) in aggregate.aggr_expr.iter().enumerate() {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else { return Ok(None) };
            let (name, params) = (format!("#{at}"), &call.params);
            let upper = match (call.func.name(), params.distinct, &params.args[..]) {
                ("count", true, [value]) if !has_sets => {
                    let filtered = |filter: &Expr| when(filter.clone(), value.clone()).end();
                    let value = params.filter.as_deref().map_or(Ok(value.clone()), filtered)?;
                    if *counted.get_or_insert(value.clone()) != value {
                        return Ok(None);
                    }
                    calls.push((count(ident(key(keys.len()))).alias(name), false));
                    continue;
                }
                _ if let Some(upper) = second_step(&call, ident(&name)) => upper,
                _ => return Ok(None),
            };
            calls.push((upper.alias(format!("#all{at}")), call.func.name() == "count"));
            partial.push(Expr::AggregateFunction(call).alias(name));
        }
        let inputs = branches(&aggregate.input)?;
        // Rows of two blocks may have the same value, which must count once.
        if inputs.len() > MOST_BRANCHES
            || (inputs.len() > 1) == counted.is_some() && (counted.is_some() || !has_sets)
        {
            return Ok(None);
        }
        let counts_last_key = counted.is_some();
        keys.extend(counted);
        let keys = keys.into_iter().enumerate().map(|(at, expr)| expr.unalias().alias(key(at))).collect_vec();
        let lower = |input: LogicalPlan| {
            Aggregate::try_new(input.into(), keys.clone(), partial.clone()).map(LogicalPlan::Aggregate)
        };
        let lower: Vec<_> = inputs.into_iter().map(lower).try_collect()?;
        let unsteady = unsteady_steps(&LogicalPlan::Aggregate(aggregate.clone()));
        let copies_any = lower.iter().map(unsteady_steps).sum::<usize>() > unsteady;
        Ok((!copies_any).then_some(Self { aggregate, lower, counts_last_key, group_by, calls }))
    }

    /// The whole aggregation, from the rows of each of the lower ones.
    pub fn upper(&self, mut lower: Vec<LogicalPlan>) -> Result<LogicalPlan> {
        let input = match lower.len() {
            1 => lower.remove(0),
            _ => LogicalPlan::Union(Union::try_new_with_loose_types(
                lower.into_iter().map(Arc::new).collect(),
            )?),
        };
        regrouped(input, self.group_by.clone(), &self.calls, &self.aggregate.schema)
    }
}

/// What gives an aggregate of all rows from its values over `parts` of them, if anything does.
pub fn second_step(call: &AggregateFunction, parts: Expr) -> Option<Expr> {
    match (call.func.name(), call.params.distinct, &call.params.args[..]) {
        ("sum" | "count", false, [_]) => Some(sum(parts)),
        ("min" | "max", _, [_]) => Some(call.func.call(vec![parts])),
        _ => None,
    }
}

/// The second step, with the names of `schema`. Each call comes with whether it adds counts up, and so is zero over no rows.
pub fn regrouped(
    parts: LogicalPlan,
    keys: Vec<Expr>,
    calls: &[(Expr, bool)],
    schema: &DFSchema,
) -> Result<LogicalPlan> {
    let totals = calls.iter().map(|call| call.0.clone()).collect();
    let upper = LogicalPlan::Aggregate(Aggregate::try_new(parts.into(), keys, totals)?);
    let mut exprs = columns(&upper);
    for (expr, _) in exprs.iter_mut().rev().zip(calls.iter().rev()).filter(|it| it.1.1) {
        *expr = when(expr.clone().is_not_null(), expr.clone()).otherwise(lit(0_i64))?;
    }
    named_as(schema, exprs, upper)
}

/// As several aggregations of the same rows, each of which `cut` makes a plan of. `None` if that would not help.
pub fn apart(
    aggregate: &Aggregate,
    cut: &mut dyn FnMut(&Aggregate) -> Planned<LogicalPlan>,
) -> Planned<Option<LogicalPlan>> {
    if unsteady_steps(&LogicalPlan::Aggregate(aggregate.clone())) > 0 {
        return Ok(None);
    }
    let keys = grouping_set_to_exprlist(&aggregate.group_expr)?.into_iter().unique().collect_vec();
    let type_of = |at: usize| aggregate.schema.field(at).data_type();
    let calls = aggregate.aggr_expr.iter().map(|call| call.clone().unalias_nested().data).collect_vec();
    let (key, call) =
        (|part: usize, at: usize| format!("#key{at} of {part}"), |at: usize| format!("#call{at}"));
    let mut part = |part: usize, by: &[usize], of: &[usize]| {
        let by = by.iter().map(|&at| keys[at].clone().unalias().alias(key(part, at))).collect();
        let of = of.iter().map(|&at| calls[at].clone().alias(call(at))).collect();
        cut(&Aggregate::try_new(aggregate.input.clone(), by, of)?)
    };
    let (all_keys, all_calls) = ((0..keys.len()).collect_vec(), (0..calls.len()).collect_vec());
    let values = all_calls.iter().map(|&at| ident(call(at)));

    if matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) {
        let sets = sets(&aggregate.group_expr, &keys)?;
        if !(2..=MOST_READINGS).contains(&sets.len()) || !sets.iter().all_unique() || calls.is_empty() {
            return Ok(None);
        }
        let mut branches = Vec::new();
        for set in &sets {
            let key = |&at: &usize| match set.contains(&at) {
                true => Ok(ident(key(0, at))),
                false => ScalarValue::try_from(type_of(at)).map(lit),
            };
            let mut exprs: Vec<_> = all_keys.iter().map(key).try_collect()?;
            exprs.push(cast(lit(grouping_id(set, keys.len())), type_of(keys.len()).clone()));
            let named = exprs
                .into_iter()
                .chain(values.clone())
                .enumerate()
                .map(|(at, it)| it.alias(format!("#set{at}")));
            branches
                .push(LogicalPlanBuilder::from(part(0, set, &all_calls)?).project(named)?.build()?.into());
        }
        let union = LogicalPlan::Union(Union::try_new_with_loose_types(branches)?);
        return Ok(Some(named_as(&aggregate.schema, columns(&union), union)?));
    }

    let counted = |at: &usize| match &calls[*at] {
        Expr::AggregateFunction(it) if it.params.distinct => Some((&it.params.args, &it.params.filter)),
        _ => None,
    };
    let kinds = all_calls.iter().map(counted).unique().collect_vec();
    // A join and a grouping may differ on NaN and on negative zero.
    if !(2..=MOST_READINGS).contains(&kinds.len()) || all_keys.iter().any(|&at| type_of(at).is_floating()) {
        return Ok(None);
    }
    let of_kind =
        |kind: usize| all_calls.iter().copied().filter(|at| counted(at) == kinds[kind]).collect_vec();
    let mut joined = LogicalPlanBuilder::from(part(0, &all_keys, &of_kind(0))?);
    for kind in 1..kinds.len() {
        let same =
            |&at: &usize| binary_expr(ident(key(0, at)), Operator::IsNotDistinctFrom, ident(key(kind, at)));
        let right = part(kind, &all_keys, &of_kind(kind))?;
        joined = match keys.is_empty() {
            true => joined.cross_join(right)?,
            false => joined.join_on(right, JoinType::Inner, all_keys.iter().map(same))?,
        };
    }
    let exprs = all_keys.iter().map(|&at| ident(key(0, at))).chain(values).collect();
    Ok(Some(named_as(&aggregate.schema, exprs, joined.build()?)?))
}

/// Plans with the same columns as this one, which have each of its rows once between them.
fn branches(plan: &LogicalPlan) -> Result<Vec<LogicalPlan>> {
    use JoinType::{Full, Inner, Left, LeftAnti, LeftSemi, Right, RightAnti};
    let whole = || Ok(vec![plan.clone()]);
    let divisible: &[usize] = match plan {
        LogicalPlan::Union(union) => {
            let renamed = |input: LogicalPlan| named_as(&union.schema, columns(&input), input);
            return union
                .inputs
                .iter()
                .map(|input| branches(input))
                .flatten_ok()
                .map(|it| renamed(it?))
                .collect();
        }
        LogicalPlan::Join(join) if join.join_type == Full => {
            let Join { left, right, on, filter, join_constraint, null_equality, .. } = join.clone();
            let of = |kind| {
                Join::try_new(
                    left.clone(),
                    right.clone(),
                    on.clone(),
                    filter.clone(),
                    kind,
                    join_constraint,
                    null_equality,
                    false,
                )
                .map(LogicalPlan::Join)
            };
            let nulls =
                left.schema().fields().iter().map(|field| ScalarValue::try_from(field.data_type()).map(lit));
            let padded = nulls.chain(columns(&right).into_iter().map(Ok)).try_collect()?;
            let halves = [of(Left)?, named_as(plan.schema(), padded, of(RightAnti)?)?];
            return halves.iter().map(branches).flatten_ok().collect();
        }
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => &[0],
        LogicalPlan::Join(join) => match join.join_type {
            Inner => &[0, 1],
            Left | LeftSemi | LeftAnti => &[0],
            Right | RightAnti => &[1],
            _ => return whole(),
        },
        _ => return whole(),
    };
    let inputs = plan.inputs().into_iter().enumerate();
    let choices = inputs
        .map(|(at, input)| if divisible.contains(&at) { branches(input) } else { Ok(vec![input.clone()]) });
    let with = |inputs: Vec<LogicalPlan>| {
        let mut inputs = inputs.into_iter();
        plan.clone().map_children(|own| Ok(Transformed::yes(inputs.next().unwrap_or(own)))).data()
    };
    let choices: Vec<_> = choices.try_collect()?;
    choices.into_iter().multi_cartesian_product().take(MOST_BRANCHES + 1).map(with).collect()
}
