//! Whether a query can single out rows of a table, by another table or by a list of values.
//!
//! A load shuffles rows that have no key, and those of one key. No stored value can depend on that order, but a query can: it may
//! name the ids that a `LIMIT` gave. Such a query's units are [scattered](crate::Units::are_scattered), however large its table is.
//!
//! No `LIMIT` gives a projection's rows in their order, but an estimate tells of it: the groups that looked largest had many rows in the
//! runs that it read. So there it is a total over a list of many values that is scattered.

use std::collections::{HashMap, HashSet};

use ballpark_sql::columns::Inputs;
use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use itertools::Itertools;

use super::by_key::ByKey;
use super::flatten::{Block, Query};
use super::scope::Scope;

/// A large table has at least so many slices. A choice among fewer values than that cannot put several rare ones in each.
const FEW_COMBINATIONS: f64 = 1024.0;
/// Every interval allows for so many units that the sample lacks.
const FEW_VALUES: f64 = 3.0;
/// The luck of no more picked groups than this adds less to a variance than every interval allows for.
const FEW_PICKS: f64 = 8.0;
/// A table that has rows for less than this share of a column's values is a list of some, and no dimension.
const NEARLY_ALL: f64 = 0.9;
/// A sketch of distinct values is right within this factor, which is three of its standard errors.
const SKETCH_ERROR: f64 = 1.4;
/// A pattern, or any other text that is searched, may list a value for so many of its bytes.
const BYTES_OF_A_VALUE: f64 = 8.0;

/// The inputs whose rows it can.
pub fn singled_out(query: &Query, scope: &Scope) -> Inputs {
    let exprs = all_expressions(query);
    let listed =
        listed(&exprs).into_iter().filter(|&(_, values)| values > FEW_VALUES).map(|(column, _)| column);
    let joined = joining(&exprs, scope).flat_map(Expr::column_refs);
    told_apart_by(joined.chain(listed), scope)
}

/// The inputs whose rows an outer query can single out, by the keys of their groups.
pub fn singled_out_by_groups(query: &Query, scope: &Scope) -> Inputs {
    told_apart_by(query.groups.iter().flat_map(Expr::column_refs), scope) | picked(query, &[], scope)
}

/// The projections of which a list names many values. Those that are each a group by one of these `keys` are never added up.
pub fn picked(query: &Query, keys: &[Expr], scope: &Scope) -> Inputs {
    let exprs = &all_expressions(query);
    let is_key = |column: &Column| keys.iter().any(|key| scope.uncast(key).try_as_col() == Some(column));
    let stored = |column: &Column| scope.stored(&column.clone().into());
    let listed = listed(exprs).into_iter().filter(|&(column, values)| values > FEW_PICKS && !is_key(column));
    let mut picked = listed.filter_map(|(column, _)| stored(column)).collect_vec();
    for columns in joining(exprs, scope).map(Expr::column_refs).filter(|it| !it.iter().any(|it| is_key(it))) {
        let columns = columns.into_iter().filter_map(stored).collect_vec();
        picked.extend(columns.iter().filter(|&&(input, at)| {
            let of_a_list = FEW_PICKS + 1.0..NEARLY_ALL * values_of(input, at, scope);
            columns.iter().any(|&(other, _)| of_a_list.contains(&scope.facts(other).table_rows()))
        }));
    }
    let hidden = picked.into_iter().filter(|&(input, _)| scope.facts(input).is_order_hidden);
    hidden.fold(0, |inputs, (input, _)| inputs | 1 << input)
}

/// The planner's guess counts a foreign key once for each segment that has it, if it seldom repeats within one. That would make a
/// list of every dimension. The table's sketch is rough, but shows when that has happened.
fn values_of(input: usize, column: usize, scope: &Scope) -> f64 {
    let facts = scope.facts(input);
    let (guessed, (table, stored)) = (facts.distinct(column), facts.origin(column));
    let sketched = table.distinct[stored].count();
    if guessed > SKETCH_ERROR * sketched { sketched / SKETCH_ERROR } else { guessed }
}

fn all_expressions(query: &Query) -> Vec<&Expr> {
    let calls = query.aggregates.iter().map(|call| &call.params);
    let mut exprs = expressions(&query.block);
    exprs.extend(calls.flat_map(|call| call.args.iter().chain(call.filter.as_deref())));
    exprs.extend(query.groups.iter().chain(query.by_key.iter().flat_map(ByKey::reads)));
    exprs
}

fn joining<'a>(exprs: &[&'a Expr], scope: &Scope) -> impl Iterator<Item = &'a Expr> {
    exprs.iter().copied().filter(|it| scope.inputs_of(it).count_ones() > 1)
}

/// How many values of each column their constants can name.
fn listed<'a>(exprs: &[&'a Expr]) -> HashMap<&'a Column, f64> {
    let mut constants = HashMap::new();
    for &expr in exprs {
        _ = expr.apply(|part| {
            let named = named_values(part);
            let columns = if named.is_empty() { HashSet::new() } else { part.column_refs() };
            for (column, &(constant, values)) in columns.into_iter().cartesian_product(&named) {
                constants.insert((column, constant), values);
            }
            Ok(TreeNodeRecursion::Continue)
        });
    }
    constants.into_iter().map(|((column, _), values)| (column, values)).into_grouping_map().sum()
}

fn told_apart_by<'a>(columns: impl Iterator<Item = &'a Column>, scope: &Scope) -> Inputs {
    let columns: HashSet<_> = columns.filter_map(|it| scope.stored(&it.clone().into())).collect();
    let columns = columns.into_iter().filter(|&(input, _)| !scope.facts(input).is_order_hidden);
    // Rows that were shuffled together have the same shard key.
    let columns = columns.filter(|&(input, at)| scope.facts(input).table.shard_key != Some(at));
    let combinations = columns.map(|(input, at)| (input, scope.facts(input).distinct(at).ceil()));
    let combinations = combinations.into_grouping_map().product().into_iter();
    combinations
        .filter(|&(_, count)| count > FEW_COMBINATIONS)
        .fold(0, |inputs, (input, _)| inputs | 1 << input)
}

pub fn expressions(block: &Block) -> Vec<&Expr> {
    let attached = block.attached.iter().flat_map(|it| {
        it.on.iter().chain(it.summary.iter().flat_map(ByKey::reads)).chain(expressions(&it.block))
    });
    block.predicates.iter().chain(attached).collect()
}

/// The constants among an expression's own operands, each with how many values it can name.
fn named_values(expr: &Expr) -> Vec<(&Expr, f64)> {
    let mut operands = Vec::new();
    match expr {
        Expr::Case(case) => operands.extend(case.when_then_expr.iter().map(|(when, _)| &**when)),
        _ => {
            _ = expr.apply_children(|operand| {
                operands.push(operand);
                Ok(TreeNodeRecursion::Continue)
            });
        }
    }
    let values = |constant: &Expr| match (expr, constant.as_literal()) {
        (Expr::InList(_) | Expr::Case(_), _) => 1.0,
        (Expr::BinaryExpr(BinaryExpr { op: Operator::Eq | Operator::NotEq, .. }), _) => 1.0,
        (_, Some(value)) if value.data_type().is_nested() => f64::INFINITY,
        (_, Some(value)) if let Some(Some(text)) = value.try_as_str() => {
            (text.len() as f64 / BYTES_OF_A_VALUE).max(0.5)
        }
        // A range has two ends.
        _ => 0.5,
    };
    operands.into_iter().filter(|it| !it.any_column_refs()).map(|it| (it, values(it))).collect()
}
