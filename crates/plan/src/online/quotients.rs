//! Choosing the summed quotients that are worth an outlier index of their own.
//!
//! A cost of 250 to 9,000 over a distance of 120 to 2,300 may be anything up to 75, to go by the columns. But long hauls
//! cost more, so nearly all lie under 6. Only the rows can show that, so workers work such a value out once for each
//! segment. That is done only where the columns' bound would have a good part of the table read anyway, so the work does
//! not grow beyond a size that the question sets.

use ballpark_finalize::Largest;
use ballpark_sql::dialect::arithmetic;
use ballpark_storage::Span;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, Operator};
use itertools::Itertools;

use super::ends::{Spans, ends_of};
use super::measures::{Sums, as_float};
use super::scope::Scope;
use crate::{Expected, Quotient};

/// The rows of a group that bring the allowance for unseen units down to 1%, if one unit can be as large as the mean.
const ROWS_PER_BOUND: f64 = 360.0;
/// Working a quotient out for so many rows costs as much as sampling one.
const PASS_ROWS_PER_SAMPLED: f64 = 32.0;
/// A bound that is less than so many times a typical value cannot be narrowed by much.
const LEAST_LOOSENESS: f64 = 8.0;
/// A standard deviation is taken to be this share of a typical value.
const GUESSED_SPREAD: f64 = 0.125;

/// Each with the expression that it is summed as.
pub fn choose(sums: &Sums, driver: usize, expected: Expected, scope: &Scope) -> Vec<(Expr, Quotient)> {
    let facts = scope.facts(driver);
    let quotient = |value: &Expr| {
        let layout = value.column_refs().into_iter().sorted().map(|it| Expr::from(it.clone())).collect_vec();
        let local = |column| {
            scope.stored(column).filter(|&(input, at)| input == driver && is_local(input, at, scope))
        };
        let columns: Vec<usize> = layout.iter().map(|it| Some(local(it)?.1)).collect::<Option<_>>()?;
        let bulks: Vec<_> =
            columns.iter().map(|&at| Some(((driver, at), facts.bulk(at)?))).collect::<Option<_>>()?;
        let size = |spans: Spans| {
            let (low, high) = ends_of(value, &spans, scope);
            high.max(-low)
        };
        let point = |centre: f64| Span::EMPTY.with(centre);
        let looseness = size(bulks.iter().map(|(column, bulk)| (*column, bulk.ordinary)).collect())
            / size(bulks.iter().map(|(column, bulk)| (*column, point(bulk.centre))).collect());

        let is_squared = sums.summed.values().any(|it| it.is_squared && it.value == *value);
        let bound = if is_squared { (looseness / GUESSED_SPREAD).powi(2) } else { looseness };
        let sampled_rows = ROWS_PER_BOUND * bound * expected.one_in(Largest::default()) / expected.passing;
        let pays = (LEAST_LOOSENESS..f64::INFINITY).contains(&looseness)
            && facts.scanned_rows() <= PASS_ROWS_PER_SAMPLED * sampled_rows;
        let bound = scope.bind(&as_float(value, scope), &layout).ok()?;
        (pays && size(Spans::new()).is_finite())
            .then(|| (value.clone(), Quotient { value: bound, columns, power: 1 + i32::from(is_squared) }))
    };
    let divides =
        |part: &Expr| Ok(matches!(arithmetic(part), Some((_, Operator::Divide, by)) if by.any_column_refs()));
    let values = sums.summed.values().filter(|it| !it.mixes_rows).map(|summed| &summed.value).unique();
    let values = values.filter(|it| it.column_refs().len() > 1 && !it.is_volatile());
    values
        .filter(|it| it.exists(divides).unwrap_or(false))
        .filter_map(quotient)
        .take(Quotient::MOST)
        .collect()
}

/// A column behind a stored edge may have to be asked of other workers, key by key.
fn is_local(input: usize, column: usize, scope: &Scope) -> bool {
    let joined = scope.widened(input).zip(column.checked_sub(scope.facts(input).own_columns()));
    joined.is_none_or(|(of, at)| !of.widening.leads_through_stored(of.widening.columns[at].edge))
}
