//! What the planner is told about a column.

use arrow::array::{Array, AsArray, Int64Array};
use arrow::compute::{max, min};
use arrow::datatypes::{DataType, Float32Type, Float64Type};

use crate::format::{PAGE_VALUES, stored_integers};
use crate::position::hash_values;
use crate::{Bulk, ColumnStats, DistinctSketch};

/// `values` holds every value of the column, but perhaps not as often as the column does.
pub(super) fn describe(values: &dyn Array, nulls: u64, bulk: Option<Bulk>, bytes: usize) -> ColumnStats {
    let float_range = match values.data_type() {
        DataType::Float32 => {
            let floats = values.as_primitive::<Float32Type>();
            min(floats).map(f64::from).zip(max(floats).map(f64::from))
        }
        DataType::Float64 => {
            let floats = values.as_primitive::<Float64Type>();
            min(floats).zip(max(floats))
        }
        _ => None,
    };
    let range = integer_range(values);
    let ends = range.map(|(least, greatest)| (least as f64, greatest as f64)).or(float_range);
    let (distinct, sketch) = count_distinct(values);
    ColumnStats {
        nulls,
        range,
        has_no_zero: ends.is_some_and(|ends| !has_a_zero(values, ends)),
        float_range: float_range.filter(|(least, greatest)| !least.is_nan() && !greatest.is_nan()),
        distinct,
        sketch,
        longest_text: values.as_string_view_opt().and_then(|texts| texts.lengths().max()).unwrap_or(0),
        bulk,
        // A few values take a whole page, as many more would.
        value_bytes: bytes as f32 / values.len().next_multiple_of(PAGE_VALUES) as f32,
    }
}

pub(super) fn integer_range(values: &dyn Array) -> Option<(i64, i64)> {
    let integers = Int64Array::new(stored_integers(values)?.into(), values.nulls().cloned());
    min(&integers).zip(max(&integers))
}

/// The values are looked at only if their `ends` lie on both sides of zero.
fn has_a_zero(values: &dyn Array, (least, greatest): (f64, f64)) -> bool {
    match values.data_type() {
        _ if least > 0.0 || greatest < 0.0 => false,
        _ if least == 0.0 || greatest == 0.0 => true,
        DataType::Float32 => values.as_primitive::<Float32Type>().iter().any(|value| value == Some(0.0)),
        DataType::Float64 => values.as_primitive::<Float64Type>().iter().any(|value| value == Some(0.0)),
        _ => stored_integers(values).is_none_or(|all| {
            Int64Array::new(all.into(), values.nulls().cloned()).iter().any(|value| value == Some(0))
        }),
    }
}

/// Linear counting: `d` distinct values leave a share `exp(-d / bits)` of a bitmap unset.
fn count_distinct(values: &dyn Array) -> (u64, DistinctSketch) {
    let bits = (2 * values.len()).next_power_of_two().max(4096);
    let mut bitmap = vec![0u64; bits / 64];
    let mut sketch = DistinctSketch::default();
    let mut set = |hash: u64| {
        bitmap[(hash as usize & (bits - 1)) / 64] |= 1 << (hash % 64);
        sketch.add(hash);
    };
    let hashes = hash_values(values);
    match values.nulls() {
        Some(nulls) => nulls.valid_indices().for_each(|row| set(hashes[row])),
        None => hashes.into_iter().for_each(set),
    }
    let unset: u32 = bitmap.iter().map(|word| word.count_zeros()).sum();
    let estimate = bits as f64 * (bits as f64 / f64::from(unset)).ln();
    ((estimate.round() as u64).min((values.len() - values.null_count()) as u64), sketch)
}
