//! The outlier index of a column: the rows that a sample would most likely miss, and could least afford to.
//!
//! Those are its greatest values, its least, and for whoever divides by it, those nearest zero: one row in 512 of
//! each. An end that is not much further out than the rest is not worth listing. So a column of uniform values lists
//! nothing, and one of prices around 1,950 lists those over about 9,000.
//!
//! Which rows are listed decides only how fast intervals narrow. They are honest because the range of the *other*
//! rows is exact.

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use ballpark_error::Result;

use crate::schema::SHORT_DECIMAL_DIGITS;
use crate::{Bulk, Outlier, Span};

const ROWS_PER_OUTLIER: usize = 512;
/// The ends are chosen from a sample of about this size.
const SAMPLED_VALUES: usize = 32 << 10;
/// An end is listed if it lies so many times further from the centre than the rest do, or nearer zero.
const WORTH_LISTING: f64 = 1.25;

/// Where a column's numbers lie, and its outliers with their rows. `None` if it holds no numbers.
pub(super) fn find(values: &ArrayRef) -> Result<Option<(Bulk, Vec<Outlier>)>> {
    if !values.data_type().is_numeric() || values.null_count() == values.len() {
        return Ok(None);
    }
    let values = in_stored_units(values)?;
    let numbers: Cow<[f64]> = match values.nulls() {
        Some(nulls) => nulls.valid_indices().map(|row| values.value(row)).collect(),
        None => values.values()[..].into(),
    };
    let all = numbers.iter().copied().fold(Span::EMPTY, widened);
    let mut sample: Vec<f64> =
        numbers.iter().copied().step_by(numbers.len().div_ceil(SAMPLED_VALUES)).collect();
    sample.retain(|value| value.is_finite());
    let (centre, ends) = if sample.is_empty() { (0.0, all) } else { choose_ends(sample, all) };
    if ends == all {
        return Ok(Some((Bulk { centre, ordinary: all, all }, Vec::new())));
    }
    let (mut ordinary, mut outliers) = (Span::EMPTY, Vec::new());
    for (row, &value) in (0..).zip(values.values()) {
        // What lies in the span so far lies between the ends too.
        if ordinary.holds(value) || values.is_null(row as usize) {
            continue;
        }
        if ends.holds(value) {
            ordinary = ordinary.with(value);
        } else {
            outliers.push((row, value));
        }
    }
    Ok(Some((Bulk { centre, ordinary, all }, outliers)))
}

/// Few values widen a span. The processor foresees that, and so need not wait for one value before it takes the next.
fn widened(span: Span, value: f64) -> Span {
    if span.holds(value) {
        return span;
    }
    std::hint::cold_path();
    span.with(value)
}

/// The median, and the span beyond which values are listed.
fn choose_ends(mut sample: Vec<f64>, all: Span) -> (f64, Span) {
    let (len, listed) = (sample.len(), sample.len() / ROWS_PER_OUTLIER);
    let nth = |values: &mut [f64], n: usize| *values.select_nth_unstable_by(n, f64::total_cmp).1;
    let [low, centre, high] = [listed, len / 2, len - 1 - listed].map(|n| nth(&mut sample, n));
    let mut sizes: Vec<f64> = sample.iter().filter(|&&value| value != 0.0).map(|value| value.abs()).collect();
    let nearest_zero = if sizes.len() > listed { nth(&mut sizes, listed) } else { 0.0 };

    let spread = f64::max(high - centre, centre - low);
    let end = |end: f64, last: f64| if (last - centre).abs() > WORTH_LISTING * spread { end } else { last };
    let is_near = WORTH_LISTING * all.nearest_zero < nearest_zero;
    let nearest_zero = if is_near { nearest_zero } else { all.nearest_zero };
    (centre, Span { low: end(low, all.low), high: end(high, all.high), nearest_zero })
}

fn in_stored_units(values: &ArrayRef) -> Result<Float64Array> {
    Ok(match values.data_type() {
        DataType::Decimal128(..=SHORT_DECIMAL_DIGITS, _) => {
            values.as_primitive::<Decimal128Type>().unary(|value| value as i64 as f64)
        }
        DataType::Decimal128(..) => values.as_primitive::<Decimal128Type>().unary(|value| value as f64),
        _ => cast(values, &DataType::Float64)?.as_primitive::<Float64Type>().clone(),
    })
}
