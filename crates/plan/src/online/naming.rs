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
    let facts = scope.facts(chain.driver);
    let names_rows = |column: &Column| {
        let column = Expr::from(column.clone());
        let Some((_, at)) = scope.stored(&column).filter(|&(input, _)| input == chain.driver) else {
            return false;
        };
        let most = if facts.table.shard_key == Some(at) { *KEY_ROWS.end() as f64 } else { MOST_NAMED_ROWS };
        !scope.type_of(&column).is_temporal() && facts.table_rows() <= most * facts.distinct(at)
    };
    listed.iter().any(names_rows)
        || chain.links.iter().any(|link| match link.shape {
            Shape::Aligned => singles_out_rows(&link.right, listed, scope),
            Shape::Lookup(_) => link.keys.iter().flat_map(|(left, _)| left.column_refs()).any(names_rows),
        })
}
