//! Whether a query can single out rows of the tables that it samples, by a lookup or by a list of values.
//!
//! Those may be the first rows in the order in which they are stored, and no segment could tell. So such a query's units are
//! [scattered](crate::Units::are_scattered), however large its table is.

use std::collections::HashMap;

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};

use super::chain::{Chain, Shape};
use super::design::KEY_ROWS;
use super::flatten::Block;
use super::scope::Scope;

/// A value of more rows than this has so many of them elsewhere that a few side by side make no difference.
const MOST_NAMED_ROWS: f64 = 16.0;
/// Every interval allows for so many units that the sample lacks.
const FEW_VALUES: usize = 3;
/// A column is taken to be one to one with the shard key if its values have about as many rows.
const TWINS: std::ops::Range<f64> = 0.85..1.15;

/// The columns that a query tests for being one of several values.
pub fn listed_columns(block: &Block, groups: &[Expr], aggregates: &[AggregateFunction]) -> Vec<Column> {
    let arguments = aggregates.iter().flat_map(|it| it.params.args.iter().chain(it.params.filter.as_deref()));
    let mut values = HashMap::<Column, usize>::new();
    for expr in conditions(block).into_iter().chain(groups).chain(arguments) {
        _ = expr.apply(|part| {
            let tested = match part {
                Expr::InList(among) => Some((&*among.expr, among.list.len())),
                Expr::Case(case) => case.expr.as_deref().map(|it| (it, case.when_then_expr.len())),
                Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq | Operator::NotEq, right }) => {
                    (left.any_column_refs() != right.any_column_refs()).then_some((part, 1))
                }
                _ => None,
            };
            if let Some((tested, count)) = tested {
                tested
                    .column_refs()
                    .into_iter()
                    .for_each(|it| *values.entry(it.clone()).or_default() += count);
            }
            Ok(TreeNodeRecursion::Continue)
        });
    }
    values.into_iter().filter(|&(_, count)| count > FEW_VALUES).map(|(column, _)| column).collect()
}

fn conditions(block: &Block) -> Vec<&Expr> {
    let attached = block.attached.iter().flat_map(|it| it.on.iter().chain(conditions(&it.block)));
    block.predicates.iter().chain(attached).collect()
}

/// Whether a `listed` column, or a lookup's key, names single rows or small shard keys.
pub fn singles_out_rows(chain: &Chain, listed: &[Column], scope: &Scope) -> bool {
    let (chains, driver) = (aligned(chain), scope.facts(chain.driver));
    let is_small = |key: &usize| driver.table_rows() <= *KEY_ROWS.end() as f64 * driver.distinct(*key);
    let small_key = driver.table.shard_key.filter(is_small);
    let is_twin_of =
        |at: usize, key: usize| TWINS.contains(&(driver.local_fan_out(at) / driver.local_fan_out(key)));
    let names_rows = |column: &Column| {
        let column = Expr::from(column.clone());
        let Some((input, at)) = scope.stored(&column).filter(|_| !scope.type_of(&column).is_temporal())
        else {
            return false;
        };
        let has_few_rows =
            scope.facts(input).table_rows() <= MOST_NAMED_ROWS * scope.facts(input).distinct(at);
        match input == chain.driver {
            true => has_few_rows || small_key.is_some_and(|key| is_twin_of(at, key)),
            false => has_few_rows && small_key.is_some() && chains.iter().any(|it| it.driver == input),
        }
    };
    let lookups = chains.iter().flat_map(|it| &it.links).filter(|link| link.shape != Shape::Aligned);
    lookups.flat_map(|link| &link.keys).flat_map(|(left, _)| left.column_refs()).chain(listed).any(names_rows)
}

/// Itself, and all that are aligned with it.
fn aligned(chain: &Chain) -> Vec<&Chain> {
    let links = chain.links.iter().filter(|link| link.shape == Shape::Aligned);
    links.flat_map(|link| aligned(&link.right)).chain([chain]).collect()
}
