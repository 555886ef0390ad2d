//! Finding the values that a sample would most likely miss, and could not afford to.
//!
//! The plain standard deviation is no yardstick, because the extremes themselves inflate it. The median
//! deviation is none either: it is so small for skewed prices that their ordinary tail looks extreme. So the
//! scale is *winsorised*: the deviation after the farthest 1% on each side are pulled in to the rest.
//!
//! For prices around 1,950 with a deviation of 1,500, anything over 12,450 is listed, and a charter at 200
//! times the cheapest price is far beyond that. For a column that is 0 in more than 99% of rows the
//! deviation is 0, and every other value is extreme.
//!
//! A hot key can be most of a segment, so its rows have no say in the scale. They are dealt evenly over the
//! slices, so if a great many of them are far out, only those that are unusual for that key are a risk.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, Float64Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use ballpark_error::Result;
use ballpark_estimate::{Ends, Tail};

use super::sway::{self, keys_in};
use crate::format::Scale;
use crate::schema::SHORT_DECIMAL_DIGITS;
use crate::{Bulk, Segment, Sway};

const DEVIATIONS: f64 = 7.0;
const SAMPLED_VALUES: usize = 4096;
/// Every query that sums the column reads the whole list first, so it must stay short.
const ROWS_PER_LISTED: usize = 1000;
const LEAST_CAP: usize = 8;
const GREATEST_CAP: usize = 512;
/// A segment this many times smaller than an earlier one might be nothing but extremes.
const DWARFED: u64 = 16;
/// So many far rows of one hot key are in every sample.
const EVENLY_DEALT: usize = 256;
/// Stands for anything larger, and for NaN, so that fourth powers stay finite.
const VAST: f64 = 1e60;

#[derive(Default)]
pub(super) struct Extremes {
    pub rows: Vec<u32>,
    pub tail: Option<Tail>,
    pub bulk: Option<Bulk>,
    pub sway: Option<Sway>,
    pub scale: Option<Scale>,
}

impl Extremes {
    /// `hot` are the rows of each hot key, in order.
    pub fn find(
        values: &ArrayRef,
        key_starts: &BooleanBuffer,
        hot: &[Range<usize>],
        column: usize,
        largest_earlier: Option<&Segment>,
    ) -> Result<Self> {
        if !values.data_type().is_numeric() {
            return Ok(Self::default());
        }
        let values = in_stored_units(values)?;
        let cap = (values.len() / ROWS_PER_LISTED).clamp(LEAST_CAP, GREATEST_CAP);
        let ordinary = between(hot, values.len());
        let whole = 0..values.len();
        let (scale, usual) = winsorised_scale(&values, &ordinary)
            .or_else(|| winsorised_scale(&values, std::slice::from_ref(&whole)))
            .unzip();
        let larger = largest_earlier.filter(|earlier| earlier.info().rows > DWARFED * values.len() as u64);
        let borrowed =
            larger.map(|earlier| earlier.column(column)).transpose()?.and_then(|found| found.scale);
        // A column with no finite value has nothing but extremes, by any scale.
        let judge = borrowed.or(scale).unwrap_or(Scale { centre: 0.0, deviation: 0.0 });

        let is_far = |row: usize, scale: Scale| {
            let value = values.value(row);
            let far = (value - scale.centre).abs() > DEVIATIONS * scale.deviation || !value.is_finite();
            far && values.is_valid(row)
        };
        let mut far: Vec<usize> = Vec::new();
        for rows in &ordinary {
            far.extend(rows.clone().filter(|&row| is_far(row, judge)));
        }
        for rows in hot {
            let mut of_key: Vec<usize> = rows.clone().filter(|&row| is_far(row, judge)).collect();
            if of_key.len() > EVENLY_DEALT
                && let Some((own, _)) = winsorised_scale(&values, std::slice::from_ref(rows))
            {
                of_key.retain(|&row| is_far(row, own));
            }
            far.extend(of_key);
        }

        // A tail too long to list is common enough for samples to meet it. Only its far end is worth listing.
        if far.len() > cap {
            let distance = |row: &usize| (values.value(*row) - judge.centre).abs();
            far.select_nth_unstable_by(cap / 2, |a, b| distance(b).total_cmp(&distance(a)));
            far.truncate(cap / 2);
        }
        far.sort_unstable();
        let rows = far.iter().map(|&row| row as u32).collect();
        let sampled = unlisted(&values, &far);
        let hot_deviation =
            hot.iter().map(|rows| unsteadiness(&values, rows, &sampled, judge)).fold(0.0, f64::max);
        let bulk = usual.and_then(|usual| bulk(&values, &sampled, usual, hot_deviation));
        let value = |row: usize| sampled.value(row).then(|| bounded(values.value(row)));
        let sway = bulk.map(|Bulk { sampled: (low, high), .. }| {
            sway::measure(value, bounded(judge.centre.max(low).min(high)), key_starts, &ordinary, hot)
        });
        Ok(Self { rows, tail: Some(tail(&values, key_starts, hot, &sampled)), bulk, sway, scale })
    }
}

fn bounded(value: f64) -> f64 {
    if value.abs() < VAST { value } else { VAST }
}

fn unlisted(values: &Float64Array, listed: &[usize]) -> BooleanBuffer {
    let mut rows = BooleanBufferBuilder::new(values.len());
    match values.nulls() {
        Some(nulls) => rows.append_buffer(nulls.inner()),
        None => rows.append_n(values.len(), true),
    }
    listed.iter().for_each(|&row| rows.set_bit(row, false));
    rows.finish()
}

fn bulk(values: &Float64Array, sampled: &BooleanBuffer, usual: Ends, hot_deviation: f64) -> Option<Bulk> {
    let (mut low, mut high, mut nearest_zero) = (VAST, -VAST, VAST);
    for (start, end) in sampled.set_slices() {
        for &value in &values.values()[start..end] {
            (low, high) = (low.min(value), high.max(value));
            nearest_zero = nearest_zero.min(if value == 0.0 { VAST } else { value.abs() });
        }
    }
    let sampled = (low.max(-VAST), high.min(VAST));
    let within = |end: f64| end.max(sampled.0).min(sampled.1);
    let usual = (within(usual.0), within(usual.1));
    (low <= high).then_some(Bulk { usual, sampled, nearest_zero, hot_deviation })
}

/// The deviation of one hot key's rows.
fn unsteadiness(values: &Float64Array, rows: &Range<usize>, sampled: &BooleanBuffer, usual: Scale) -> f64 {
    let numbers = rows.clone().filter(|&row| sampled.value(row)).map(|row| values.value(row) - usual.centre);
    let add_up =
        |[count, sum, squares]: [f64; 3], number| [count + 1.0, sum + number, squares + number * number];
    let [count, sum, squares] = numbers.fold([0.0; 3], add_up);
    let variance = squares / count - (sum / count).powi(2);
    if variance > 0.0 { variance.sqrt().min(VAST) } else { 0.0 }
}

/// A key's rows are sampled together, so it counts once, by their mean. Its size is left out: no key that is
/// not hot is far above the usual. A hot key's rows are dealt, so only their distances from each other count,
/// each as one row's share of a usual key.
fn tail(
    values: &Float64Array,
    key_starts: &BooleanBuffer,
    hot: &[Range<usize>],
    sampled: &BooleanBuffer,
) -> Tail {
    let numbers =
        |rows: Range<usize>| rows.filter(|&row| sampled.value(row)).map(|row| bounded(values.value(row)));
    let add_up = |(rows, sum): (f64, f64), distance: f64| (rows + 1.0, sum + distance);
    // Measured from one of them, so that a constant's mean is exactly that constant.
    let mean = |ranges: &[Range<usize>]| {
        let all = || ranges.iter().cloned().flat_map(numbers);
        let first = all().next()?;
        let (rows, sum) = all().map(|value| value - first).fold((0.0, 0.0), add_up);
        Some(first + sum / rows)
    };

    let (ordinary, whole) = (between(hot, values.len()), 0..values.len());
    let centre = mean(&ordinary).or_else(|| mean(&[whole])).unwrap_or(0.0);
    let keys: usize =
        ordinary.iter().map(|rows| key_starts.slice(rows.start, rows.len()).count_set_bits()).sum();
    let usual_rows = ordinary.iter().map(Range::len).sum::<usize>() as f64 / keys.max(1) as f64;
    let usual_rows = usual_rows.max(1.0);
    let mut tail = Tail::about(centre);
    for rows in ordinary.iter().flat_map(|rows| keys_in(rows, key_starts)) {
        let (count, sum) = numbers(rows).map(|value| value - centre).fold((0.0, 0.0), add_up);
        if count > 0.0 {
            tail.add(count, 1.0, sum / count);
        }
    }
    for rows in hot {
        let own = mean(std::slice::from_ref(rows)).unwrap_or(centre);
        numbers(rows.clone()).for_each(|value| tail.add(1.0, 1.0, (value - own) / usual_rows));
    }
    tail
}

/// The rows that lie in none of these ranges.
fn between(ranges: &[Range<usize>], len: usize) -> Vec<Range<usize>> {
    let starts = [0].into_iter().chain(ranges.iter().map(|range| range.end));
    let ends = ranges.iter().map(|range| range.start).chain([len]);
    starts.zip(ends).map(|(start, end)| start..end).collect()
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

/// With it come the values that the farthest are pulled in to. `None` if a sample of these rows holds no finite one.
fn winsorised_scale(values: &Float64Array, rows: &[Range<usize>]) -> Option<(Scale, Ends)> {
    let present = |rows: &Range<usize>| rows.len() - values.slice(rows.start, rows.len()).null_count();
    let stride = rows.iter().map(present).sum::<usize>().div_ceil(SAMPLED_VALUES).max(1);
    let rows = rows.iter().cloned().flatten();
    let mut sample: Vec<f64> = match values.nulls() {
        Some(nulls) => {
            rows.filter(|&row| nulls.is_valid(row)).step_by(stride).map(|row| values.value(row)).collect()
        }
        None => rows.step_by(stride).map(|row| values.value(row)).collect(),
    };
    sample.retain(|value| value.is_finite());
    sample.sort_unstable_by(f64::total_cmp);
    let last = sample.len().checked_sub(1)?;
    let pulled_in = sample.len().div_ceil(100).min(last.saturating_sub(1) / 2);
    // Measured from the median, so that a constant has a deviation of exactly zero.
    let (least, median, greatest) = (sample[pulled_in], sample[last / 2], sample[last - pulled_in]);
    let distances = sample.iter().map(|value| value.clamp(least, greatest) - median);
    let mean = distances.clone().sum::<f64>() / sample.len() as f64;
    let variance = distances.map(|distance| (distance - mean).powi(2)).sum::<f64>() / sample.len() as f64;
    Some((Scale { centre: median + mean, deviation: variance.sqrt() }, (least, greatest)))
}
