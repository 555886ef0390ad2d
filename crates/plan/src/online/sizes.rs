//! How many rows a join is likely to give, which decides the order of a chain.

use datafusion::logical_expr::Expr;

use super::chain::TRIFLING_ROWS;
use super::flatten::{Block, equality};
use super::ranges::{distinct, expected_rows};
use super::scope::{Inputs, Scope};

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

/// A small table that hangs on `input` alone and would undo its fan-out. The two are joined first, or every
/// pair would be listed only to be dropped.
pub fn sieve_of(
    input: usize,
    partners: f64,
    tables: &[usize],
    predicates: &[Expr],
    scope: &Scope,
) -> Option<usize> {
    let undoes = |&other: &usize| {
        let mut reads =
            predicates.iter().map(|it| scope.inputs_of(it)).filter(|reads| reads >> other & 1 == 1);
        let keys = keys_of(other, 1 << input, predicates, scope);
        let values = keys.iter().map(|(key, _)| distinct(key, scope)).reduce(f64::max);
        reads.all(|reads| reads == 1 << input | 1 << other)
            && scope.facts(other).table_rows() <= TRIFLING_ROWS
            && values.is_some_and(|values| partners * expected_rows(other, scope) / values <= 2.0)
    };
    tables.iter().copied().filter(|&other| other != input && partners >= 10.0).find(undoes)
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
