//! The ways to write ROLLUP, CUBE and GROUPING SETS that DataFusion does not know: keys by position, keys that go
//! together as in `ROLLUP ((a, b), c)`, one of them inside GROUPING SETS, `GROUPING` of an alias, and computed keys.

use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, not_impl_err};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{self as logical, Aggregate, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, Select, SelectItem, Value,
};
use itertools::Itertools;

use super::clauses::one_column;
use super::shorthand::arguments;
use crate::visit::visit_expressions_mut;

/// Spelling sets out copies their keys. This bounds the text of all the copies.
const MOST_BYTES: usize = 1 << 20;

const MOST_SETS: f64 = 4096.0;
/// In all the sets together.
const MOST_KEYS: f64 = 100_000.0;

type Sets = Vec<Vec<Expr>>;

pub fn spell_out(select: &mut Select) -> Result<()> {
    let GroupByExpr::Expressions(items, _) = &mut select.group_by else { return Ok(()) };
    // They are counted before any is listed, here or by DataFusion.
    let (sets, keys) = items.iter().map(count).fold((1.0, 0.0), |all, one| (all.0 * one.0, all.1 + one.1));
    if sets > MOST_SETS || sets > 1.0 && sets * keys > MOST_KEYS {
        return Err(too_many());
    }
    let mut keys = Vec::new();
    for item in items {
        match item {
            Expr::Rollup(units) if units.iter().any(|unit| unit.len() != 1) => {
                *item = Expr::GroupingSets(rollup(units)?);
            }
            Expr::Cube(units) if units.iter().any(|unit| unit.len() != 1) => {
                *item = Expr::GroupingSets(cube(units)?);
            }
            Expr::GroupingSets(sets) => {
                *sets = sets.iter().map(|set| nested(set)).flatten_ok().try_collect()?;
            }
            _ => {}
        }
        let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = item else { continue };
        let mut bytes = 0;
        for key in sets.iter_mut().flatten() {
            if let Some(selected) = at_position(key, &select.projection)? {
                bytes += selected.to_string().len();
                within_limit(bytes)?;
                *key = selected.clone();
            }
        }
        keys.extend(sets.iter().flatten().unique().cloned());
    }
    resolve_aliases(select, &keys);
    Ok(())
}

/// Computes the keys of grouping sets in a step of their own. A rewrite keeps the name of each of a step's
/// expressions, but all the sets together are one expression, so a key that was rewritten in place would lose its name.
pub fn compute_keys_first(plan: LogicalPlan) -> Planned<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let [sets @ logical::Expr::GroupingSet(_)] = &aggregate.group_expr[..] else {
            return Ok(Transformed::no(node));
        };
        let mut keys = grouping_set_to_exprlist(&aggregate.group_expr)?;
        if keys.is_empty() {
            // DataFusion would take them for no sets at all.
            return not_impl_err!("grouping sets that are all empty are not supported; write GROUP BY ()");
        }
        keys.retain(|key| !matches!(key, logical::Expr::Column(_)));
        if keys.is_empty() {
            return Ok(Transformed::no(node));
        }
        let name = |key: &logical::Expr| key.schema_name().to_string();
        let as_column = |key: logical::Expr| match keys.contains(&&key) {
            true => Ok(Transformed::yes(Column::from_name(name(&key)).into())),
            false => Ok(Transformed::no(key)),
        };
        let calls = aggregate.aggr_expr.iter().cloned().map(|call| match &call {
            logical::Expr::AggregateFunction(it) if it.func.name() == "grouping" => {
                call.map_children(as_column).data()
            }
            _ => Ok(call),
        });
        let given = aggregate.input.schema().columns().into_iter().map(logical::Expr::Column);
        let computed = keys.iter().map(|&key| key.clone().alias(name(key)));
        let input = LogicalPlan::Projection(Projection::try_new(
            given.chain(computed).collect(),
            aggregate.input.clone(),
        )?);
        let sets = sets.clone().map_children(as_column)?.data;
        Ok(Transformed::yes(LogicalPlan::Aggregate(Aggregate::try_new(
            input.into(),
            vec![sets],
            calls.try_collect()?,
        )?)))
    })
    .data()
}

/// How many sets one item of a GROUP BY stands for, and the most keys that one of them has.
fn count(item: &Expr) -> (f64, f64) {
    let keys = |units: &Sets| units.iter().map(Vec::len).sum::<usize>() as f64;
    match item {
        Expr::Rollup(units) => (units.len() as f64 + 1.0, keys(units)),
        Expr::Cube(units) => ((units.len() as f64).exp2(), keys(units)),
        Expr::GroupingSets(sets) => {
            let each = sets.iter().map(|set| as_item(set).map_or((1.0, set.len() as f64), |it| count(&it)));
            each.fold((0.0, 0.0), |all, one| (all.0 + one.0, f64::max(all.1, one.1)))
        }
        _ => (1.0, 1.0),
    }
}

fn rollup(units: &[Vec<Expr>]) -> Result<Sets> {
    within_limit(text_bytes(units) * units.len())?;
    Ok((0..=units.len()).rev().map(|kept| units[..kept].concat()).collect())
}

fn cube(units: &[Vec<Expr>]) -> Result<Sets> {
    within_limit(text_bytes(units) << units.len().min(32))?;
    Ok(units.iter().cloned().powerset().map(|kept| kept.concat()).collect())
}

/// The sets that one member of GROUPING SETS stands for.
fn nested(set: &[Expr]) -> Result<Sets> {
    match as_item(set) {
        Some(Expr::Rollup(units)) => rollup(&units),
        Some(Expr::Cube(units)) => cube(&units),
        _ => Ok(vec![set.to_vec()]),
    }
}

/// Inside GROUPING SETS, the parser takes ROLLUP and CUBE for functions.
fn as_item(set: &[Expr]) -> Option<Expr> {
    let [Expr::Function(call)] = set else { return None };
    let unit = |key: &Expr| if let Expr::Tuple(keys) = key { keys.clone() } else { vec![key.clone()] };
    let units = arguments(call).map(|keys| keys.into_iter().map(unit).collect_vec());
    match (call.name.to_string().to_lowercase().as_str(), units) {
        ("rollup", Some(units)) => Some(Expr::Rollup(units)),
        ("cube", Some(units)) => Some(Expr::Cube(units)),
        _ => None,
    }
}

pub fn at_position<'a>(key: &Expr, selected: &'a [SelectItem]) -> Result<Option<&'a Expr>> {
    let Expr::Value(value) = key else { return Ok(None) };
    let Value::Number(digits, _) = &value.value else { return Ok(None) };
    let Ok(position) = digits.parse::<usize>() else { return Ok(None) };
    let named = selected.iter().map_while(one_column);
    let found = position.checked_sub(1).and_then(|before| named.into_iter().nth(before));
    let message =
        || format!("GROUP BY names column {position}, but SELECT lists no such column; give its name");
    found.map(Some).ok_or_else(|| Error::user(Code::BadSql, message()))
}

/// An alias in `GROUPING(..)` may also be a column's name, which wins. But where only one of the alias and its
/// expression is among the `keys`, there is no doubt which key is meant.
fn resolve_aliases(select: &mut Select, keys: &[Expr]) {
    let aliased = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((Expr::Identifier(alias.clone()), expr.clone())),
        _ => None,
    });
    let mentions = |expr: &Expr, name: &Expr| {
        let is_it =
            |part: &mut Expr| if part == name { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        visit_expressions_mut(&mut expr.clone(), is_it).is_break()
    };
    let aliases = aliased
        .filter(|(alias, expr)| keys.contains(alias) != keys.contains(expr) && !mentions(expr, alias))
        .collect_vec();
    let mut resolve = |expr: &mut Expr| {
        if let Expr::Function(call) = expr
            && call.name.to_string().eq_ignore_ascii_case("grouping")
            && let FunctionArguments::List(list) = &mut call.args
        {
            for argument in &mut list.args {
                if let FunctionArg::Unnamed(FunctionArgExpr::Expr(key)) = argument
                    && let Some((_, meant)) = aliases.iter().find(|(alias, _)| alias == key)
                {
                    *key = meant.clone();
                }
            }
        }
        ControlFlow::<()>::Continue(())
    };
    let _ = visit_expressions_mut(&mut select.projection, &mut resolve);
    let _ = visit_expressions_mut(&mut select.having, &mut resolve);
}

fn text_bytes(units: &[Vec<Expr>]) -> usize {
    units.iter().flatten().map(|key| key.to_string().len()).sum::<usize>() + units.len()
}

fn within_limit(bytes: usize) -> Result<()> {
    match bytes {
        ..=MOST_BYTES => Ok(()),
        _ => Err(too_many()),
    }
}

fn too_many() -> Error {
    Error::user(Code::TooLarge, "the query has too many grouping sets; list those that you need")
}
