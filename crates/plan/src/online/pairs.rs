//! When a query with estimates should leave a hot key's pairs to the exact-only path.
//!
//! That path aggregates them in time that grows with the rows, if each call reads one table. But it reads all the rows, and gives no
//! estimates. So a query goes there only once it has spent on pairs about as much as that would take.

use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, Operator};
use itertools::{Itertools, chain};

use super::chain::Chain;
use super::scope::Scope;

/// Those of about half a second, and so many for each row of a worker's share of the tables.
const MOST_PAIRS: (f64, f64) = (6.4e7, 64.0);

/// On one worker. `None` if the exact-only path would list as many.
pub fn most_worth_listing(
    groups: &[Expr],
    calls: &[AggregateFunction],
    joins: &Chain,
    scope: &Scope,
) -> Option<u64> {
    let reads_one_table = |call: &AggregateFunction| {
        let values = chain(&call.params.args, call.params.order_by.iter().map(|by| &by.expr));
        values.fold(0, |inputs, value| inputs | scope.inputs_of(value)).count_ones() <= 1
    };
    let tests = joins.links.iter().flat_map(|link| chain(&link.conditions, &link.filters));
    let has_fewer = match tests.filter(|test| scope.inputs_of(test).count_ones() > 1).at_most_one().ok()? {
        None => joins.links.iter().all(|link| link.right.fold.is_none() && link.right.last_fold.is_none()),
        Some(Expr::BinaryExpr(test)) => {
            groups.is_empty()
                && [Operator::Lt, Operator::LtEq, Operator::Gt, Operator::GtEq].contains(&test.op)
        }
        Some(_) => false,
    };
    let rows: f64 = scope.facts_of(joins.inputs()).map(|facts| facts.scanned_rows()).sum();
    let most = MOST_PAIRS.0 + MOST_PAIRS.1 * rows / scope.readers.max(1) as f64;
    (has_fewer && !joins.has_summary() && calls.iter().all(reads_one_table)).then_some(most as u64)
}
