//! On the exact-only path, drops a hot key's rows before they are paired.
//!
//! A subquery becomes a semi or an anti join above all the joins of its FROM. If one of those could make very many pairs of one
//! key, and the subquery asks about only one of its sides, it is moved to that side. So is a left join whose rows are then
//! tested. `online/sizes.rs` does the same for queries with estimates.
//!
//! It is then asked of rows that have no partner too, and a cast in it may fail on one of those. So a query that fails is tried
//! again with only the [safe](Moved::Safe) ones moved.

use std::sync::Arc;

use ballpark_catalog::{Nulls, Repeats};
use ballpark_error::Code;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinType, Result};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Operator, Projection};

use super::Reference;
use crate::dialect::Kernel;
use crate::largest_table;
use crate::repeats_as;

#[derive(Clone, Copy, PartialEq)]
pub enum Moved {
    All,
    /// Those that compute nothing that could fail.
    Safe,
}

pub fn lower(plan: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    match &plan {
        LogicalPlan::Join(sieve) if matches!(sieve.join_type, JoinType::LeftSemi | JoinType::LeftAnti) => {
            Ok(lowered(sieve, moved)?.unwrap_or(plan))
        }
        // The filter follows in the next pass.
        LogicalPlan::Filter(filter)
            if let LogicalPlan::Join(sieve) = &*filter.input
                && sieve.join_type == JoinType::Left
                && filter.predicate.column_refs().iter().any(|it| sieve.right.schema().has_column(it))
                && let Some(rows) = lowered(sieve, moved)? =>
        {
            Filter::try_new(filter.predicate.clone(), rows.into()).map(LogicalPlan::Filter)
        }
        _ => Ok(plan),
    }
}

/// The same rows, with `sieve` below every hot join that it can pass. `None` if there is no such join.
fn lowered(sieve: &Join, moved: Moved) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Join(pairs) = &*sieve.left else { return Ok(None) };
    let terms = |join: &Join| join.on.iter().flat_map(|(a, b)| [a, b]).chain(&join.filter).cloned().collect();
    let (ours, theirs): (Vec<Expr>, Vec<Expr>) = (terms(sieve), terms(pairs));
    // Only one name for each column lets it be found in its new place.
    let has_namesakes = pairs.schema.join(sieve.right.schema()).is_err();
    if pairs.join_type != JoinType::Inner
        || sieve.null_aware
        || has_namesakes
        || ours.iter().chain(&theirs).any(is_fixed)
        || moved == Moved::Safe && ours.iter().any(may_fail)
    {
        return Ok(None);
    }
    let mut sides = [pairs.left.clone(), pairs.right.clone()];
    let is_asked =
        |side: usize| ours.iter().flat_map(Expr::column_refs).any(|it| sides[side].schema().has_column(it));
    let side = match [0, 1].map(is_asked) {
        [true, false] => 0,
        [false, true] => 1,
        _ => return Ok(None),
    };
    let below = between(sieve, [sides[side].clone(), sieve.right.clone()])?;
    if may_pair_too_many(&below) {
        return Ok(None);
    }
    sides[side] = match lowered(&below, moved)? {
        Some(rows) => rows.into(),
        None if is_hot(pairs) => LogicalPlan::Join(below).into(),
        None => return Ok(None),
    };
    let rows = LogicalPlan::Join(between(pairs, sides)?);
    if rows.schema().columns() == sieve.schema.columns() {
        return Ok(Some(rows));
    }
    let columns = sieve.schema.columns().into_iter().map(Expr::Column).collect();
    Ok(Some(LogicalPlan::Projection(Projection::try_new(columns, rows.into())?)))
}

/// Whether it has a NOT IN above a hot join, of something that could fail with this code. Only a query with estimates asks
/// that before the join.
pub fn is_risked_for_estimates(plan: &LogicalPlan, code: Code) -> bool {
    let is_hot_join = |step: &LogicalPlan| Ok(matches!(step, LogicalPlan::Join(it) if is_hot(it)));
    let fails = |part: &Expr| {
        let divides = matches!(Kernel::called_by(part), Some((Kernel::Quotient, _)))
            || matches!(part, Expr::BinaryExpr(it) if it.op == Operator::Modulo);
        Ok(if code == Code::DivisionByZero { divides } else { may_fail(part) })
    };
    let look = |step: &LogicalPlan| {
        let is_risked = matches!(step, LogicalPlan::Join(it) if it.null_aware
            && it.on.iter().any(|(sought, _)| sought.exists(fails).unwrap_or(true))
            && it.left.exists(is_hot_join)?);
        Ok(if is_risked { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    matches!(plan.apply_with_subqueries(look), Ok(TreeNodeRecursion::Stop))
}

pub fn may_fail(term: &Expr) -> bool {
    let computes = |part: &Expr| match part {
        Expr::Column(_) | Expr::Literal(..) | Expr::Alias(_) | Expr::IsNull(_) | Expr::IsNotNull(_) => false,
        Expr::BinaryExpr(it) => it.op.is_numerical_operators(),
        _ => true,
    };
    term.exists(|part| Ok(computes(part))).unwrap_or(true)
}

/// Whether it must be computed where it stands, and only there.
pub fn is_fixed(term: &Expr) -> bool {
    term.is_volatile() || term.contains_outer() || !super::filters::subqueries(term).is_empty()
}

fn between(join: &Join, [left, right]: [Arc<LogicalPlan>; 2]) -> Result<Join> {
    let Join { on, filter, join_type, join_constraint, null_equality, null_aware, .. } = join.clone();
    Join::try_new(left, right, on, filter, join_type, join_constraint, null_equality, null_aware)
}

fn is_hot(join: &Join) -> bool {
    let pairs = join.on.iter().map(|(a, b)| repeats(a, &join.left, None) * repeats(b, &join.right, None));
    pairs.reduce(f64::min).is_some_and(|pairs| pairs >= Repeats::TOO_MANY_PAIRS)
}

/// A left join lists pairs itself, and so does one that tests more than its keys. The join above it may be what drops its hot key.
/// Where the key of one side is likely to be hot, no chance is taken on the other.
fn may_pair_too_many(sieve: &Join) -> bool {
    let mut pairs = sieve.on.iter().map(|(a, b)| {
        let product =
            |ours, theirs| repeats(a, &sieve.left, Some(ours)) * repeats(b, &sieve.right, Some(theirs));
        product(Guess::Likely, Guess::Worst).max(product(Guess::Worst, Guess::Likely))
    });
    (sieve.join_type == JoinType::Left || sieve.filter.is_some())
        && pairs.all(|it| it >= Repeats::TOO_MANY_PAIRS)
}

/// How often a key that is computed is taken to repeat.
#[derive(Clone, Copy, PartialEq)]
enum Guess {
    /// As often as the columns that it is made of.
    Likely,
    /// In every row, unless it keeps the values of a column apart.
    Worst,
    /// The same, where all its NULLs will be given one value.
    Filled,
}

/// How many rows one value of a stored column can have. Zero for anything else, unless there is a `guess`.
fn repeats(key: &Expr, rows: &LogicalPlan, guess: Option<Guess>) -> f64 {
    let (every_row, is_filled) = (|| largest_table(rows).unwrap_or(0) as f64, guess == Some(Guess::Filled));
    let at = match key {
        Expr::Cast(cast) => return repeats(&cast.expr, rows, guess),
        Expr::Alias(alias) => return repeats(&alias.expr, rows, guess),
        Expr::Column(column) => rows.schema().maybe_index_of_column(column),
        _ if matches!(guess, Some(Guess::Worst | Guess::Filled)) => {
            return match repeats_as(key) {
                Some((column, fills)) => {
                    repeats(column, rows, if fills { Some(Guess::Filled) } else { guess })
                }
                None => every_row(),
            };
        }
        _ => {
            let parts = key.column_refs().into_iter().filter(|_| guess.is_some());
            return parts.map(|it| repeats(&Expr::Column(it.clone()), rows, guess)).fold(0.0, f64::max);
        }
    };
    let Some(at) = at else { return 0.0 };
    let by_place = |input: &LogicalPlan| {
        repeats(&Expr::Column(Column::from(input.schema().qualified_field(at))), input, guess)
    };
    let by_name = || rows.inputs().into_iter().map(|input| repeats(key, input, guess)).fold(0.0, f64::max);
    match rows {
        LogicalPlan::TableScan(scan) => {
            let Some(Reference { table, .. }) = Reference::of(scan) else { return 0.0 };
            let Ok(column) = table.schema.index_of(rows.schema().field(at).name()) else { return 0.0 };
            let nulls = if is_filled { table.segments.summary::<Nulls>(column).0 } else { 0.0 };
            table.segments.summary::<Repeats>(column).0 + nulls
        }
        LogicalPlan::Projection(it) => repeats(&it.expr[at], &it.input, guess),
        LogicalPlan::SubqueryAlias(it) => by_place(&it.input),
        LogicalPlan::Join(it) if is_filled && it.join_type.is_outer() => every_row(),
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) => by_name(),
        LogicalPlan::Union(it) if guess.is_some() => it.inputs.iter().map(|input| by_place(input)).sum(),
        LogicalPlan::Window(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) | LogicalPlan::Extension(_)
            if guess.is_some() =>
        {
            by_name()
        }
        // A key that is the only one does not repeat.
        LogicalPlan::Aggregate(it) if guess.is_some() && it.group_expr.len() > 1 => {
            it.group_expr.get(at).map_or(0.0, |key| repeats(key, &it.input, guess))
        }
        _ => 0.0,
    }
}
