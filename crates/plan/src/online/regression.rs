//! CORR, COVAR and the regression aggregates, as expressions over plain sums.
//!
//! Their intervals then come by the delta method like those of any expression. Sums of products of floats lose digits,
//! so the exact answer takes a second pass.

use arrow::datatypes::DataType;
use ballpark_sql::dialect::Kernel;
use datafusion::functions::math::expr_fn::sqrt;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, cast, lit};

use super::ends::{Spans, ends_of};
use super::scope::Scope;

/// `column` gives a column of this type for each sum that is needed. `None` if `call` is none of these aggregates.
pub fn expand(
    call: &AggregateFunction,
    scope: &mut Scope,
    column: &mut dyn FnMut(AggregateFunction, DataType, &mut Scope) -> Expr,
) -> Option<Expr> {
    let ([y, x], false) = (&call.params.args[..], call.params.distinct) else { return None };
    let name = call.func.name();
    if !["corr", "covar_", "regr_"].iter().any(|family| name.starts_with(family)) {
        return None;
    }
    let present = [y, x].into_iter().filter(|it| scope.may_be_null(it)).map(|it| it.clone().is_not_null());
    let filter = conjunction(call.params.filter.as_deref().cloned().into_iter().chain(present)).map(Box::new);
    let offsets = [y, x].map(|value| middle(value, scope));
    let centred = [(y, offsets[0]), (x, offsets[1])].map(|(value, offset)| value.clone() - lit(offset));
    let mut total = |function, value: Expr, of: DataType| {
        column(
            AggregateFunction::new_udf(function, vec![value], false, filter.clone(), Vec::new(), None),
            of,
            scope,
        )
    };
    let count = total(count_udaf(), lit(1_i64), DataType::Int64);
    let n = || cast(count.clone(), DataType::Float64);
    let mut mean = |factors: &[usize]| {
        let product = factors.iter().map(|&at| centred[at].clone()).reduce(|a, b| a * b).unwrap_or(lit(1.0));
        Kernel::Mean.of(vec![total(sum_udaf(), product, DataType::Float64), count.clone()])
    };
    let mut covariance = |a: usize, b: usize| mean(&[a, b]) - mean(&[a]) * mean(&[b]);
    let (y, x) = (0, 1);
    Some(match name {
        "regr_count" => count.clone(),
        "regr_avgy" => mean(&[y]) + lit(offsets[y]),
        "regr_avgx" => mean(&[x]) + lit(offsets[x]),
        "covar_pop" => covariance(y, x),
        "covar_samp" => covariance(y, x) * (n() / (n() - lit(1.0))),
        "regr_syy" => covariance(y, y) * n(),
        "regr_sxx" => covariance(x, x) * n(),
        "regr_sxy" => covariance(y, x) * n(),
        "corr" => covariance(y, x) / (sqrt(covariance(y, y)) * sqrt(covariance(x, x))),
        "regr_slope" => covariance(y, x) / covariance(x, x),
        "regr_r2" => covariance(y, x) / covariance(x, x) * (covariance(y, x) / covariance(y, y)),
        "regr_intercept" => {
            let slope = covariance(y, x) / covariance(x, x);
            mean(&[y]) + lit(offsets[y]) - slope * (mean(&[x]) + lit(offsets[x]))
        }
        _ => return None,
    })
}

/// Of its ordinary values. The sums are taken about it, since each is bounded by itself, and those about zero would
/// mostly cancel.
fn middle(value: &Expr, scope: &Scope) -> f64 {
    let columns = value.column_refs().into_iter().filter_map(|column| scope.stored(&column.clone().into()));
    let ordinary = |(input, at)| Some(((input, at), scope.facts(input).bulk(at)?.ordinary));
    let (low, high) = ends_of(value, &columns.filter_map(ordinary).collect::<Spans>(), scope);
    Some(low.midpoint(high)).filter(|middle| middle.is_finite()).unwrap_or(0.0)
}
