//! Lets aggregates of distinct values spill.
//!
//! DataFusion keeps the distinct values of a group in one set, which cannot spill. It makes them keys of a grouping, which can, only
//! if all are of one expression and no plain count stands beside them. A frugal attempt does that for any number of them:
//!
//! ```sql
//! SELECT k, COUNT(DISTINCT a), COUNT(DISTINCT b), COUNT(*) FROM t GROUP BY k
//! -- becomes
//! SELECT k, COUNT(a), COUNT(b), SUM(n) FILTER (plain)
//! FROM (SELECT k, a, b, GROUPING(a, b) = 3 AS plain, COUNT(*) AS n FROM t GROUP BY GROUPING SETS ((k), (k, a), (k, b)))
//! GROUP BY k
//! ```
//!
//! A key is NULL outside its own set, and these aggregates pass over NULLs. The rows are read once. Any other aggregate is whole
//! in its group's one plain row. Under a ROLLUP, each of its sets is treated so.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::{
    Aggregate, Expr, GroupingSet, LogicalPlan, Projection, cast, grouping_set, ident, lit, when,
};
use itertools::{Itertools, chain, iproduct};

/// DataFusion numbers the sets by a bit for each key.
const MOST_KEYS: usize = 63;
/// Which of the query's own sets a row is of.
const SET: &str = "#set";

pub fn with_distinct_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|step| match &step {
        LogicalPlan::Aggregate(it) if let Some(grouping) = Grouping::of(it) => {
            in_two_steps(it, grouping).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(step)),
    })
    .data()
}

struct Grouping<'a> {
    keys: Vec<&'a Expr>,
    /// The places of each set's keys. Each key first appears after those before it, which is how DataFusion orders their bits.
    sets: Vec<Vec<usize>>,
    /// Whether its rows have the number of their set after their keys.
    is_numbered: bool,
    calls: Vec<AggregateFunction>,
}

impl<'a> Grouping<'a> {
    /// `None` unless some calls are of distinct values, and it can be made in two steps.
    fn of(aggregate: &'a Aggregate) -> Option<Self> {
        let call = |expr: &Expr| match expr.clone().unalias_nested().data {
            Expr::AggregateFunction(it) => Some(it),
            _ => None,
        };
        let calls: Vec<_> = aggregate.aggr_expr.iter().map(call).collect::<Option<_>>()?;
        let distinct = calls.iter().filter(|it| gets_a_key(it)).count();
        let (keys, several) = match &aggregate.group_expr[..] {
            _ if distinct == 0 => return None,
            [Expr::GroupingSet(sets)] => (sets.distinct_expr(), Some(sets)),
            keys => (keys.iter().collect(), None),
        };
        let all = 0..keys.len();
        let sets: Vec<Vec<usize>> = match several {
            None => vec![all.collect()],
            Some(GroupingSet::Rollup(_)) => (0..=keys.len()).map(|kept| (0..kept).collect()).collect(),
            Some(GroupingSet::Cube(_)) => all.powerset().collect(),
            Some(GroupingSet::GroupingSets(sets)) => {
                let places = |set: &Vec<Expr>| keys.iter().positions(|key| set.contains(key)).collect();
                sets.iter().map(places).collect()
            }
        };
        let is_numbered = several.is_some();
        let has_all_keys =
            keys.len() + usize::from(is_numbered) + calls.len() == aggregate.schema.fields().len();
        // A set that is repeated has further bits in its number, above those of the keys.
        let repeats = sets.iter().counts().into_values().max().unwrap_or(1);
        let bits = keys.len() + distinct + repeats.next_power_of_two().ilog2() as usize;
        (bits < MOST_KEYS && has_all_keys && (!is_numbered || keys.iter().all_unique())).then_some(Self {
            keys,
            sets,
            is_numbered,
            calls,
        })
    }
}

fn gets_a_key(call: &AggregateFunction) -> bool {
    call.params.distinct && is_made_of_parts(call)
}

/// Whether it can be had from the same aggregate of parts of the rows.
fn is_made_of_parts(call: &AggregateFunction) -> bool {
    call.params.args.len() == 1
        && ["count", "sum", "long_sum", "min", "max", "min_float", "max_float", "bool_and", "bool_or"]
            .contains(&call.func.name())
}

fn in_two_steps(whole: &Aggregate, grouping: Grouping) -> Result<LogicalPlan> {
    let Grouping { keys, sets, is_numbered, calls } = grouping;
    let mut computed = Vec::new();
    let mut compute = |value: Expr| {
        let name = format!("#value {}", computed.len());
        computed.push(value.unalias().alias(&name));
        ident(name)
    };
    let mut keys = keys.into_iter().cloned().map(&mut compute).collect_vec();
    let sets = sets.iter().map(|set| set.iter().map(|&at| keys[at].clone()).collect_vec()).collect_vec();
    // The lowest bits of a set's number say which of the distinct values it leaves out.
    let number = cast(ident(Aggregate::INTERNAL_GROUPING_ID), DataType::Int64);
    let span = 1_i64 << calls.iter().filter(|it| gets_a_key(it)).count();
    let is_plain = (number.clone() % lit(span)).eq(lit(span - 1));
    let mut results = chain(keys.clone(), is_numbered.then(|| ident(SET))).collect_vec();
    keys.extend(is_numbered.then(|| (number / lit(span)).alias(SET)));

    let (mut own_keys, mut parts, mut totals) = (Vec::new(), Vec::new(), Vec::new());
    for (at, mut call) in calls.into_iter().enumerate() {
        let (part, total) = (format!("#part {at}"), format!("#total {at}"));
        let (function, is_count) = (call.func.clone(), call.func.name() == "count");
        let (function, value, filter) = if gets_a_key(&call) {
            let AggregateFunctionParams { mut args, filter, .. } = call.params;
            let value = match filter {
                Some(filter) => when(*filter, args.remove(0)).end()?,
                None => args.remove(0),
            };
            let key = compute(value);
            own_keys.push(key.clone());
            (function, key, None)
        } else {
            let function = match is_made_of_parts(&call) {
                true if is_count => sum_udaf(),
                true => function,
                false => first_value_udaf(),
            };
            // A part may have more digits than the whole.
            if function.name() == "long_sum" {
                call.func = sum_udaf();
            }
            parts.push(Expr::AggregateFunction(call).alias(&part));
            (function, ident(part), Some(is_plain.clone().into()))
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
    // A ROLLUP of no rows still has its total, and only the plain set gives that.
    let plain = sets.iter().filter(|_| is_numbered || !parts.is_empty()).cloned();
    let finer = iproduct!(&sets, own_keys).map(|(set, own)| chain(set.clone(), [own]).collect());
    let sets = chain(plain, finer).collect();
    let given = parts.iter().flat_map(Expr::column_refs).unique().cloned().map(Expr::Column);
    let rows = Projection::try_new(given.chain(computed).collect(), whole.input.clone())?;
    let rows = Aggregate::try_new(LogicalPlan::Projection(rows).into(), vec![grouping_set(sets)], parts)?;
    let rows = Aggregate::try_new(LogicalPlan::Aggregate(rows).into(), keys, totals)?;
    let named = results.into_iter().zip(whole.schema.iter()).map(|(result, (table, field))| {
        cast(result, field.data_type().clone()).alias_qualified(table.cloned(), field.name())
    });
    Projection::try_new(named.collect(), LogicalPlan::Aggregate(rows).into()).map(LogicalPlan::Projection)
}
