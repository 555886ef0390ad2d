//! How many rows a join is likely to give, which decides the order of a chain.

use datafusion::logical_expr::Expr;

use super::chain::is_unique_in;
use super::flatten::{Block, equality};
use super::ranges::{distinct, expected_rows};
use super::scope::{Inputs, Scope};
use super::source::TRIFLING_ROWS;

/// The keys by which `input` could be joined to the inputs so far.
pub fn keys_of<'a>(
    input: usize,
    joined: Inputs,
    predicates: &'a [Expr],
    scope: &Scope,
) -> Vec<(&'a Expr, &'a Expr)> {
    let usable = predicates.iter().filter(|it| scope.inputs_of(it) & !(joined | 1 << input) == 0);
    usable.filter_map(|it| as_key(it, 1 << input, scope)).collect()
}

/// How many rows of `input` each joined row is likely to meet.
pub fn partners(input: usize, joined: Inputs, predicates: &[Expr], scope: &Scope) -> f64 {
    let values = keys_of(input, joined, predicates, scope)
        .iter()
        .map(|(_, key)| distinct(key, scope))
        .product::<f64>();
    expected_rows(input, scope) / values.min(scope.facts(input).table_rows().max(1.0))
}

/// A small table that hangs on `input` alone, and is better joined to it first: otherwise every pair that `input`
/// makes would be listed, most of them only to be dropped.
///
/// That keeps `input` from being folded. So it is done where the small table would undo a large fan-out, or where
/// it asks for a column that leaves nothing to fold. A small average then says little, since one key may be hot.
pub fn sieve_of(
    input: usize,
    joined: Inputs,
    tables: &[usize],
    predicates: &[Expr],
    scope: &Scope,
) -> Option<usize> {
    let is_unique = |expr: &Expr| is_unique_in(input, expr, scope);
    let fan_out = partners(input, joined, predicates, scope);
    let may_fan_out = !keys_of(input, joined, predicates, scope).iter().any(|(_, key)| is_unique(key));
    let is_sieve = |&other: &usize| {
        let mut between = predicates.iter().filter(|it| scope.inputs_of(it) >> other & 1 == 1);
        let keys = keys_of(other, 1 << input, predicates, scope);
        let Some(values) = keys.iter().map(|(key, _)| distinct(key, scope)).reduce(f64::max) else {
            return false;
        };
        let undoes_it = fan_out >= 10.0 && fan_out * expected_rows(other, scope) / values <= 2.0;
        let spoils_fold =
            |it: &Expr| matches!(it, Expr::BinaryExpr(it) if is_unique(&it.left) || is_unique(&it.right));
        let adds_no_rows = partners(other, 1 << input, predicates, scope) < 1.5;
        scope.facts(other).table_rows() <= TRIFLING_ROWS
            && between.clone().all(|it| scope.inputs_of(it) == 1 << input | 1 << other)
            && (undoes_it || may_fan_out && adds_no_rows && between.any(spoils_fold))
    };
    tables.iter().copied().filter(|&other| other != input).find(is_sieve)
}

/// The largest table's rows, thinned by the filters of all.
pub fn joined_rows(block: &Block, scope: &Scope) -> f64 {
    let rows = |&input: &usize| scope.facts(input).table_rows().max(1.0);
    let passing = block.tables.iter().map(|input| expected_rows(*input, scope) / rows(input));
    block.tables.iter().map(rows).fold(0.0, f64::max) * passing.product::<f64>()
}

/// The first of them, if several are as large.
pub fn largest(block: &Block, scope: &Scope) -> usize {
    let by_rows =
        |a: &usize, b: &usize| scope.facts(*a).scanned_rows().total_cmp(&scope.facts(*b).scanned_rows());
    block.tables.iter().copied().rev().max_by(by_rows).expect("a block has a table")
}

/// An equality between something outside the given inputs and something inside, in that order.
pub fn as_key<'a>(condition: &'a Expr, inside: Inputs, scope: &Scope) -> Option<(&'a Expr, &'a Expr)> {
    let (a, b) = equality(condition)?;
    [(a, b), (b, a)].into_iter().find(|(left, right)| {
        let (outer, inner) = (scope.inputs_of(left), scope.inputs_of(right));
        let sides = outer != 0 && outer & inside == 0 && inner != 0 && inner & !inside == 0;
        sides && scope.type_of(left) == scope.type_of(right)
    })
}
