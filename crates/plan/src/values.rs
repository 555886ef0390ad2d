//! A join to `VALUES`, put so that it can be estimated.
//!
//! Where no two of its rows have one key, each of its columns is a function of the other side's key. So the join becomes a CASE
//! for each column, and for an inner join a filter, and what is left is an ordinary query of the other side.
//!
//! A key of several columns is first made one number. With the keys `('a', 7)` and `('b', 9)`, that is
//! `CASE x WHEN 'a' THEN 0 WHEN 'b' THEN 1 END + CASE y WHEN 7 THEN 0 WHEN 9 THEN 2 END`, and the rows have 0 and 3.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Case, Expr, Filter, Join, JoinType, LogicalPlan, Operator, Projection, lit};
use itertools::Itertools;

/// Each CASE travels with every task.
const MOST_CELLS: usize = 100_000;

type Column = Vec<ScalarValue>;

pub fn as_lookups(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !plan.exists(|node| Ok(matches!(node, LogicalPlan::Values(_))))? {
        return Ok(plan);
    }
    plan.transform_down(|node| {
        let rewritten = match &node {
            LogicalPlan::Join(join) => as_lookup(join, None),
            // The keys of a comma join are in the WHERE.
            LogicalPlan::Filter(filter)
                if let LogicalPlan::Join(join @ Join { join_type: JoinType::Inner, .. }) = &*filter.input =>
            {
                as_lookup(join, Some(&filter.predicate))
            }
            _ => None,
        };
        Ok(rewritten.map_or(Transformed::no(node), Transformed::yes))
    })
    .data()
}

fn as_lookup(join: &Join, filter: Option<&Expr>) -> Option<LogicalPlan> {
    let (rows, values, constants) = match join.join_type {
        JoinType::Inner | JoinType::Left if let Some(constants) = columns_of(&join.right) => {
            (&join.left, &join.right, constants)
        }
        JoinType::Inner | JoinType::Right => (&join.right, &join.left, columns_of(&join.left)?),
        _ => return None,
    };
    let on = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let conditions = on.chain(join.filter.iter().chain(filter).flat_map(split_conjunction).cloned());
    let as_key = |condition: &Expr| {
        let Expr::BinaryExpr(equal) = condition else { return None };
        [(&equal.left, &equal.right), (&equal.right, &equal.left)].into_iter().find_map(|(ours, theirs)| {
            let is_ours =
                !ours.is_volatile() && ours.column_refs().iter().all(|it| rows.schema().has_column(it));
            let keys = evaluate(theirs, values.schema(), &constants)
                .filter(|_| is_ours && equal.op == Operator::Eq)?;
            // Floats and intervals can be equal without being the same.
            let of = keys.first()?.data_type();
            (!of.is_floating() && !matches!(of, arrow::datatypes::DataType::Interval(_)))
                .then(|| ((**ours).clone(), keys))
        })
    };
    let (keys, mut others): (Vec<_>, Vec<_>) = conditions.map(|it| as_key(&it).ok_or(it)).partition_result();
    let (key, keys) =
        keys.into_iter().exactly_one().map_or_else(|several| combined(several.collect()), Some)?;
    let present = keys.iter().filter(|key| !key.is_null()).collect_vec();
    let is_inner = join.join_type == JoinType::Inner;
    let is_plain = join.null_equality == NullEquality::NullEqualsNothing && (is_inner || others.is_empty());
    if !is_plain || present.is_empty() || !present.iter().all_unique() {
        return None;
    }
    if is_inner {
        others.insert(0, key.clone().in_list(present.into_iter().cloned().map(lit).collect(), false));
    }

    let own = rows.schema().columns().into_iter().map(Expr::Column).collect_vec();
    let looked_up = constants.into_iter().zip(values.schema().iter()).map(|(column, (table, field))| {
        case(&key, keys.iter().cloned().zip(column)).alias_qualified(table.cloned(), field.name())
    });
    let mut sides = [own, looked_up.collect()];
    if !Arc::ptr_eq(rows, &join.left) {
        sides.reverse();
    }
    let joined = LogicalPlan::Projection(Projection::try_new(sides.concat(), rows.clone()).ok()?);
    match conjunction(others) {
        Some(condition) => Filter::try_new(condition, joined.into()).ok().map(LogicalPlan::Filter),
        None => Some(joined),
    }
}

/// Several keys as one number, which is NULL if any of them is, or if it has a value that no row has.
pub fn combined(keys: Vec<(Expr, Column)>) -> Option<(Expr, Column)> {
    let (mut terms, mut numbers, mut step) = (Vec::new(), vec![Some(0); keys.first()?.1.len()], 1_i64);
    for (key, column) in &keys {
        let distinct = column.iter().filter(|value| !value.is_null()).unique().collect_vec();
        let next_step = step.checked_mul(distinct.len() as i64)?;
        let codes = distinct.into_iter().zip(0..).map(|(value, at)| (value, at * step));
        terms.push(case(key, codes.clone().map(|(value, code)| (value.clone(), code.into()))));
        let codes: HashMap<_, i64> = codes.collect();
        for (number, value) in numbers.iter_mut().zip(column) {
            *number = number.zip(codes.get(value)).map(|(sum, code)| sum + code);
        }
        step = next_step;
    }
    Some((
        terms.into_iter().reduce(|sum, term| sum + term)?,
        numbers.into_iter().map(ScalarValue::Int64).collect(),
    ))
}

pub fn case(key: &Expr, pairs: impl Iterator<Item = (ScalarValue, ScalarValue)>) -> Expr {
    let branches =
        pairs.filter(|(when, _)| !when.is_null()).map(|(when, then)| (lit(when).into(), lit(then).into()));
    Expr::Case(Case::new(Some(key.clone().into()), branches.collect(), None))
}

/// `None` unless the plan only names and casts the constants of a `VALUES`.
fn columns_of(plan: &LogicalPlan) -> Option<Vec<Column>> {
    match plan {
        LogicalPlan::Values(values) if values.values.len() * values.schema.fields().len() <= MOST_CELLS => {
            let fields = values.schema.fields().iter().enumerate();
            let cell = |expr: &Expr, of| expr.clone().unalias().as_literal()?.cast_to(of).ok();
            fields
                .map(|(at, field)| {
                    values.values.iter().map(|row| cell(&row[at], field.data_type())).collect()
                })
                .collect()
        }
        LogicalPlan::SubqueryAlias(named) => columns_of(&named.input),
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let columns = columns_of(input)?;
            expr.iter().map(|it| evaluate(it, input.schema(), &columns)).collect()
        }
        _ => None,
    }
}

fn evaluate(expr: &Expr, schema: &DFSchema, columns: &[Column]) -> Option<Column> {
    match expr {
        Expr::Column(column) => columns.get(schema.maybe_index_of_column(column)?).cloned(),
        Expr::Alias(named) => evaluate(&named.expr, schema, columns),
        Expr::Cast(cast) => evaluate(&cast.expr, schema, columns)?
            .iter()
            .map(|it| it.cast_to(cast.field.data_type()).ok())
            .collect(),
        _ => None,
    }
}
