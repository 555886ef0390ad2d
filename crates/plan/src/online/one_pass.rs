//! Measures that spare a query its second pass.
//!
//! A histogram estimates a percentile, and sums of squares a variance of floats, but neither gives every digit. Where memory allows, the
//! worker plan also keeps what does: each group's values, or its deviations from its mean.

use arrow::datatypes::DataType;
use ballpark_finalize::Aggregate;
use ballpark_sql::columns::scale_of;
use ballpark_sql::dialect::Quantile;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDFImpl, Expr};

use super::chain::Chain;
use super::measures::{MOST_KEPT_BYTES, Measure, Sums, as_float, finite_span, multiplies_rows, number};
use super::ranges::expected_rows;
use super::scope::Scope;
use crate::Percentile;

/// Gives every aggregate that needs one a measure with its exact value, or else leaves them all to a second pass.
pub fn add_exact_measures(
    (sums, aggregates): (&mut Sums, &mut Vec<Aggregate>),
    calls: &[AggregateFunction],
    chain: &Chain,
    scope: &Scope,
) {
    // Neither kind of measure can be folded, as the sums of one shard key and those of a join that multiplies rows are.
    let is_folded = sums.counted_key.is_some() || multiplies_rows(chain) || chain.has_summary();
    if !is_folded
        && !aggregates.iter().any(|it| matches!(it, Aggregate::Withheld))
        && aggregates.iter().any(|it| it.needs_second_pass().is_some())
        && let Some(exact) = with_exact_measures(sums, aggregates.clone(), calls, chain, scope)
    {
        (sums.measures, *aggregates) = exact;
    }
}

fn with_exact_measures(
    sums: &Sums,
    mut aggregates: Vec<Aggregate>,
    calls: &[AggregateFunction],
    chain: &Chain,
    scope: &Scope,
) -> Option<(Vec<Measure>, Vec<Aggregate>)> {
    let (rows, mut measures) = (expected_rows(chain.driver, scope), sums.measures.clone());
    let bytes =
        sums.distributions.iter().map(|(value, _)| kept_bytes(value, rows, sums.expected_groups, scope));
    if bytes.sum::<Option<f64>>()? > MOST_KEPT_BYTES {
        return None;
    }
    for (aggregate, call) in aggregates.iter_mut().zip(calls) {
        match (aggregate, &call.params.args[..]) {
            (Aggregate::Variance { count, scale: None, deviations, .. }, [value]) => {
                *deviations =
                    Some(number(&mut measures, Measure::Deviations(as_float(value, scope), *count)));
            }
            (
                &mut Aggregate::Percentile { distribution, ref mut exact, .. },
                &[ref value, Expr::Literal(ScalarValue::Float64(Some(fraction)), _)],
            ) => {
                let kind = Quantile::named(call.func.name()).filter(|_| fraction.abs() <= 1.0)?;
                let data_type = kind.return_type(&[scope.type_of(value)]).ok()?;
                // Two fractions may be equal and yet count from opposite ends, as zero and its negative do.
                *exact = Some(measures.len());
                measures.push(Measure::Percentile(Percentile { distribution, kind, fraction, data_type }));
            }
            _ => {}
        }
    }
    Some((measures, aggregates))
}

/// About what a value of so many rows takes in so many groups, listed or counted. `None` if it may need over 64 bits.
fn kept_bytes(value: &Expr, rows: f64, groups: f64, scope: &Scope) -> Option<f64> {
    let of = scope.type_of(value);
    let unscaled =
        |(scale, (low, high)): (u32, (f64, f64))| [low, high].map(|end| end * 10f64.powi(scale as i32));
    let ends = scale_of(&of).zip(finite_span(value, scope)).map(unscaled);
    let is_narrow =
        of.is_floating() || of.is_signed_integer() || matches!(of, DataType::Decimal128(..=18, _));
    let span = ends.map_or(f64::INFINITY, |[low, high]| high - low + 1.0);
    let width = [1.0, 2.0, 4.0].into_iter().find(|&bytes| span <= 256f64.powf(bytes)).unwrap_or(8.0);
    (is_narrow || ends.is_some_and(|[low, high]| high.max(-low) < 1e18))
        .then(|| f64::min(width * rows, 4.0 * groups * span))
}
