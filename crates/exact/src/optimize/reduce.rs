//! Semi-join reduction: once one side of a join is known to have only certain keys, the scans under the other side
//! drop the rows that have none of them.
//!
//! The join itself stays, so a key filter may let anything through. It passes down only through steps in which a row
//! affects no row with another key.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::logical_expr::{Expr, Join, LogicalPlan};

use super::estimate::column_in;
use super::{Input, Materialized, scanned};
use crate::scan::KeyFilter;

pub fn with_key_filters(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_down(|node| {
        let LogicalPlan::Join(mut join) = node else { return Ok(Transformed::no(node)) };
        use JoinType::*;
        let needs_partner = [
            matches!(join.join_type, Inner | Right | LeftSemi | RightSemi | RightAnti | RightMark),
            matches!(join.join_type, Inner | Left | LeftSemi | RightSemi | LeftAnti | LeftMark),
        ];
        for key in key_columns(&join) {
            for to in (0..2).filter(|&side| needs_partner[side]) {
                let (sides, from) = ([&mut join.left, &mut join.right], 1 - to);
                if let Some(keys) = keys_of(sides[from], key[from])
                    && let Some(reduced) = reduced(sides[to], key[to], &keys)?
                {
                    *sides[to] = Arc::new(reduced);
                }
            }
        }
        Ok(Transformed::yes(LogicalPlan::Join(join)))
    })
    .data()
}

/// The left and the right column of each key that is a plain one.
fn key_columns(join: &Join) -> Vec<[usize; 2]> {
    let is_plain = join.null_equality == NullEquality::NullEqualsNothing && !join.null_aware;
    let places =
        |(a, b): &(Expr, Expr)| Some([column_in(a, join.left.schema())?, column_in(b, join.right.schema())?]);
    join.on.iter().filter(|_| is_plain).filter_map(places).collect()
}

/// The smallest known filter that all of a column's values pass.
fn keys_of(plan: &LogicalPlan, column: usize) -> Option<Arc<KeyFilter>> {
    if let Some(rows) = scanned::<Materialized>(plan) {
        return rows.keys(column);
    }
    let own = scanned::<Input>(plan).into_iter().flat_map(|input| input.key_filters(column)).cloned();
    let origins = origins(plan, column).into_iter().filter(|_| !matches!(plan, LogicalPlan::Union(_)));
    let inherited = origins.filter_map(|(input, column)| keys_of(plan.inputs()[input], column));
    own.chain(inherited).min_by_key(|keys| keys.count())
}

/// `None` if there is no scan that would gain.
fn reduced(plan: &LogicalPlan, column: usize, keys: &Arc<KeyFilter>) -> Result<Option<LogicalPlan>> {
    if let Some(input) = scanned::<Input>(plan) {
        return Ok(input.among(column, keys).map(Input::into_plan));
    }
    if let Some(rows) = scanned::<Materialized>(plan) {
        return Ok(rows.among(column, keys)?.map(|rows| Arc::new(rows).into_plan(plan.schema())));
    }
    let inputs = plan.inputs();
    let mut changed = vec![None; inputs.len()];
    for (input, column) in origins(plan, column) {
        if let Some(less) = reduced(changed[input].as_ref().unwrap_or(inputs[input]), column, keys)? {
            changed[input] = Some(less);
        }
    }
    if changed.iter().all(Option::is_none) {
        return Ok(None);
    }
    let mut changed = changed.into_iter();
    let replace = |input| Ok(Transformed::yes(changed.next().flatten().unwrap_or(input)));
    Ok(Some(plan.clone().map_children(replace)?.data))
}

/// Each input and column of it that has this column's value, in every row that goes into one of this step's.
fn origins(plan: &LogicalPlan, column: usize) -> Vec<(usize, usize)> {
    let in_input = |expr: &Expr| column_in(expr, plan.inputs()[0].schema());
    let only = match plan {
        LogicalPlan::Join(join) => return origins_in_join(join, column),
        LogicalPlan::Union(union) => return (0..union.inputs.len()).map(|input| (input, column)).collect(),
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => Some(column),
        LogicalPlan::Projection(it) => in_input(&it.expr[column]),
        LogicalPlan::Aggregate(it)
            if !it.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) =>
        {
            it.group_expr.get(column).and_then(in_input)
        }
        _ => None,
    };
    only.map(|column| (0, column)).into_iter().collect()
}

fn origins_in_join(join: &Join, column: usize) -> Vec<(usize, usize)> {
    use JoinType::*;
    let widths = [&join.left, &join.right].map(|side| side.schema().fields().len());
    let (side, column) = match join.join_type {
        Inner | Left | LeftSemi | LeftAnti | LeftMark if column < widths[0] => (0, column),
        Inner | Right if column >= widths[0] => (1, column - widths[0]),
        RightSemi | RightAnti | RightMark if column < widths[1] => (1, column),
        _ => return Vec::new(),
    };
    let has_partner = matches!(join.join_type, Inner | LeftSemi | RightSemi);
    let equal = key_columns(join).into_iter().filter(|key| has_partner && key[side] == column);
    equal.map(|key| (1 - side, key[1 - side])).chain([(side, column)]).collect()
}
