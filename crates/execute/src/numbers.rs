//! Exact arithmetic at the speed of machine words.
//!
//! SQL's decimals need 128 bits and a check on every operation, but real prices almost never do. So each
//! column's largest magnitude is measured first, and where that proves that nothing can overflow, the loop
//! runs unchecked on 64 bits. Otherwise it runs checked on 128, and an overflow is an error.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int16Array, Int32Array, Int64Array,
};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{
    ArrowNativeType, ArrowPrimitiveType, DataType, Decimal64Type, Decimal128Type, Float64Type, Int16Type,
    Int32Type, Int64Type,
};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::Polynomial;
use ballpark_sql::{EXACT_SUM, Scalar};
use ballpark_storage::{mapped, vectorized};
use itertools::izip;
use multiversion::multiversion;

use crate::frame::{FRAME_ROWS, truths};

/// One number for each row. Decimals are unscaled, and NULL is zero.
#[derive(Clone, Debug)]
pub enum Numbers {
    Narrow(ScalarBuffer<i64>),
    Wide(ScalarBuffer<i128>),
    Float(ScalarBuffer<f64>),
}

/// What a count of rows adds. It is known by its address, so that nobody need read it.
static ONES: LazyLock<ScalarBuffer<i64>> = LazyLock::new(|| vec![1; FRAME_ROWS].into());

pub fn are_ones(values: &[i64]) -> bool {
    values.as_ptr() == ONES.as_ptr()
}

pub fn overflow() -> Error {
    Error::overflow("a sum or a product needs more than 38 digits")
}

impl Numbers {
    pub fn of(array: &ArrayRef) -> Result<Self> {
        fn values<T: ArrowPrimitiveType>(array: &ArrayRef) -> ScalarBuffer<T::Native> {
            let array = array.as_primitive::<T>();
            match array.null_count() {
                0 => array.values().clone(),
                _ => zero_nulls(array.values().to_vec(), array),
            }
        }
        fn widened<T: ArrowPrimitiveType<Native: Into<i64>>>(array: &ArrayRef) -> Numbers {
            Numbers::Narrow(zero_nulls(mapped(array.as_primitive::<T>().values(), Into::into), array))
        }
        Ok(match array.data_type() {
            DataType::Boolean => Self::Narrow(zero_unless(vec![1; array.len()], &truths(array)?).into()),
            DataType::Int16 => widened::<Int16Type>(array),
            DataType::Int32 => widened::<Int32Type>(array),
            DataType::Int64 => Self::Narrow(values::<Int64Type>(array)),
            DataType::Decimal64(..) => Self::Narrow(values::<Decimal64Type>(array)),
            DataType::Decimal128(..) => Self::narrowest(values::<Decimal128Type>(array)),
            DataType::Float64 => Self::Float(values::<Float64Type>(array)),
            DataType::Float16 | DataType::Float32 => Self::of(&cast(array, &DataType::Float64)?)?,
            DataType::UInt64 => Self::of(&cast(array, &EXACT_SUM)?)?,
            of if of.is_integer() || of.is_null() => Self::of(&cast(array, &DataType::Int64)?)?,
            other => {
                return Err(Error::user(Code::Unsupported, format!("cannot sum values of type {other}")));
            }
        })
    }

    pub fn narrowest(values: ScalarBuffer<i128>) -> Self {
        if values.iter().fold(true, |fits, &value| fits & (value == i128::from(value as i64))) {
            Self::Narrow(values.iter().map(|&value| value as i64).collect())
        } else {
            Self::Wide(values)
        }
    }

    /// Evaluates a polynomial on `rows` rows, given a way to evaluate its factors.
    pub fn evaluate<'a>(
        polynomial: &'a Polynomial,
        rows: usize,
        mut factor: impl FnMut(&'a Scalar) -> Result<ArrayRef>,
    ) -> Result<Self> {
        if polynomial.is_one() {
            return Ok(Self::Narrow(if rows <= FRAME_ROWS {
                ONES.slice(0, rows)
            } else {
                vec![1; rows].into()
            }));
        }
        let mut terms = Vec::with_capacity(polynomial.terms.len());
        for term in &polynomial.terms {
            let arrays = term.factors.iter().map(&mut factor).collect::<Result<Vec<_>>>()?;
            let factors = arrays.iter().map(Self::of).collect::<Result<Vec<_>>>()?;
            terms.push(Product { coefficient: term.coefficient, arrays, factors });
        }
        if let [Product { coefficient: 1, factors, .. }] = &terms[..]
            && let [only] = &factors[..]
        {
            return Ok(only.clone());
        }
        if !polynomial.is_exact() {
            return Ok(Self::Float(add_floats(&terms, rows).into()));
        }
        if let Some(sum) = add_narrow(&terms, rows) {
            return Ok(Self::Narrow(sum.into()));
        }
        Ok(Self::narrowest(add_wide(&terms, rows).ok_or_else(overflow)?.into()))
    }

    /// The sum of each run of rows. A run begins at each of `starts`, the first of which is 0.
    pub fn sum_runs(&self, starts: &[u32]) -> Result<Self> {
        let ends = |rows: usize| starts.iter().skip(1).map(|&start| start as usize).chain([rows]);
        let runs = |rows: usize| starts.iter().map(|&start| start as usize).zip(ends(rows));
        Ok(match self {
            // Short runs of uneven length defeat the branch predictor. Differences of a running sum do not.
            Self::Narrow(values) if self.largest() * (values.len() as f64) < NARROW_LIMIT => {
                let (mut sum, mut before) = (0, 0);
                let mut add = |value: &i64| {
                    sum += value;
                    sum
                };
                let running: Vec<i64> = values.iter().map(&mut add).collect();
                let through = ends(values.len()).map(|end| running[end - 1]);
                Self::Narrow(through.map(|sum| sum - std::mem::replace(&mut before, sum)).collect())
            }
            Self::Float(values) => {
                Self::Float(runs(values.len()).map(|(a, b)| values[a..b].iter().sum()).collect())
            }
            _ => {
                let values = self.wide();
                let sum =
                    |(a, b): (usize, usize)| values[a..b].iter().try_fold(0_i128, |s, &v| s.checked_add(v));
                Self::narrowest(
                    runs(values.len()).map(sum).collect::<Option<Vec<_>>>().ok_or_else(overflow)?.into(),
                )
            }
        })
    }

    pub fn into_array(self) -> ArrayRef {
        match self {
            Self::Narrow(values) => Arc::new(Int64Array::new(values, None)),
            Self::Wide(values) => Arc::new(Decimal128Array::new(values, None).with_data_type(EXACT_SUM)),
            Self::Float(values) => Arc::new(Float64Array::new(values, None)),
        }
    }

    /// The same in as few bytes as [`Self::of`] takes, for another node. Most groups are small, if there are many.
    pub fn into_narrowest_array(self) -> ArrayRef {
        match (&self, self.largest()) {
            (Self::Narrow(values), ..=32_767.0) => {
                Arc::new(Int16Array::from(mapped(values, |value| value as i16)))
            }
            (Self::Narrow(values), ..=2_147_483_647.0) => {
                Arc::new(Int32Array::from(mapped(values, |value| value as i32)))
            }
            _ => self.into_array(),
        }
    }

    /// No value is larger in magnitude. Infinite unless the numbers are narrow.
    pub fn largest(&self) -> f64 {
        match self {
            Self::Narrow(values) if are_ones(values) => 1.0,
            Self::Narrow(values) => vectorized(
                #[inline(always)]
                || magnitude_bits(values) as f64 + 1.0,
            ),
            _ => f64::INFINITY,
        }
    }

    pub fn wide(&self) -> Cow<'_, [i128]> {
        match self {
            Self::Narrow(values) => values.iter().map(|&value| i128::from(value)).collect(),
            Self::Wide(values) => Cow::Borrowed(values),
            Self::Float(_) => unreachable!("floats take no part in exact arithmetic"),
        }
    }

    pub fn floats(&self) -> Cow<'_, [f64]> {
        match self {
            Self::Narrow(values) => mapped(values, |value| value as f64).into(),
            Self::Wide(values) => values.iter().map(|&value| value as f64).collect(),
            Self::Float(values) => Cow::Borrowed(values),
        }
    }
}

fn zero_nulls<T: ArrowNativeType>(values: Vec<T>, array: &dyn Array) -> ScalarBuffer<T> {
    match array.nulls() {
        Some(nulls) => zero_unless(values, nulls.inner()).into(),
        None => values.into(),
    }
}

pub fn zero_unless<T: ArrowNativeType>(mut values: Vec<T>, keep: &BooleanBuffer) -> Vec<T> {
    vectorized(
        #[inline(always)]
        || {
            for (values, word) in values.chunks_mut(64).zip(keep.bit_chunks().iter_padded()) {
                for (bit, value) in values.iter_mut().enumerate() {
                    *value = std::hint::select_unpredictable(word >> bit & 1 == 1, *value, T::default());
                }
            }
        },
    );
    values
}

/// Half of what 64 bits hold, which leaves room for rounding in the bound itself.
pub const NARROW_LIMIT: f64 = (1_u64 << 62) as f64;

struct Product {
    coefficient: i128,
    arrays: Vec<ArrayRef>,
    factors: Vec<Numbers>,
}

/// At least the magnitude of every value, less one.
#[inline(always)]
fn magnitude_bits(values: &[i64]) -> i64 {
    values.iter().fold(0, |bits, &value| bits | (value ^ (value >> 63)))
}

/// `None` unless 64 bits are sure to do. It goes by blocks, so that a factor is measured and used while it is in the nearest cache.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn add_narrow(terms: &[Product], rows: usize) -> Option<Vec<i64>> {
    const BLOCK: usize = 512;
    let (mut sums, mut product) = (Vec::with_capacity(rows), [0; BLOCK]);
    for first in (0..rows).step_by(BLOCK) {
        let (end, mut bound) = (rows.min(first + BLOCK), 0.0);
        sums.resize(end, 0_i64);
        let sum = &mut sums[first..];
        for term in terms {
            let coefficient = i64::try_from(term.coefficient).ok()?;
            let (mut largest, mut so_far): (f64, Option<&[i64]>) = ((coefficient as f64).abs(), None);
            if term.factors.is_empty() {
                sum.iter_mut().for_each(|sum| *sum = sum.wrapping_add(coefficient));
            }
            for (at, factor) in term.factors.iter().enumerate() {
                let Numbers::Narrow(values) = factor else { return None };
                let values = &values[first..end];
                let bits = match (term.factors.len() - at, at) {
                    (1, 0) => add_times(sum, values, coefficient),
                    (1, _) => add_products(sum, so_far.unwrap_or(&product), values, coefficient),
                    (_, 0) => magnitude_bits(so_far.insert(values)),
                    _ => {
                        if let Some(first) = so_far.take() {
                            product[..first.len()].copy_from_slice(first);
                        }
                        izip!(&mut product, values)
                            .for_each(|(product, by)| *product = product.wrapping_mul(*by));
                        magnitude_bits(values)
                    }
                };
                largest *= bits as f64 + 1.0;
            }
            bound += largest;
        }
        if bound >= NARROW_LIMIT || bound.is_nan() {
            return None;
        }
    }
    Some(sums)
}

/// These two return the [`magnitude_bits`] of `values`.
#[inline(always)]
fn add_times(sums: &mut [i64], values: &[i64], times: i64) -> i64 {
    let mut bits = 0;
    for (sum, &value) in sums.iter_mut().zip(values) {
        *sum = sum.wrapping_add(times.wrapping_mul(value));
        bits |= value ^ (value >> 63);
    }
    bits
}

#[inline(always)]
fn add_products(sums: &mut [i64], others: &[i64], values: &[i64], times: i64) -> i64 {
    let mut bits = 0;
    for ((sum, &other), &value) in sums.iter_mut().zip(others).zip(values) {
        *sum = sum.wrapping_add(times.wrapping_mul(other).wrapping_mul(value));
        bits |= value ^ (value >> 63);
    }
    bits
}

fn add_wide(terms: &[Product], rows: usize) -> Option<Vec<i128>> {
    let mut sum = vec![0_i128; rows];
    for term in terms {
        let factors: Vec<_> = term.factors.iter().map(Numbers::wide).collect();
        for (row, sum) in sum.iter_mut().enumerate() {
            let product = factors.iter().try_fold(term.coefficient, |p, values| p.checked_mul(values[row]));
            *sum = sum.checked_add(product?)?;
        }
    }
    Some(sum)
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn add_floats(terms: &[Product], rows: usize) -> Vec<f64> {
    let mut sum = vec![0.0; rows];
    for term in terms {
        let mut product = vec![term.coefficient as f64; rows];
        for factor in &term.factors {
            product.iter_mut().zip(&*factor.floats()).for_each(|(product, value)| *product *= value);
        }
        // A NULL was read as zero, but zero times infinity is not nothing.
        for nulls in term.arrays.iter().filter_map(|array| array.nulls()) {
            product = zero_unless(product, nulls.inner());
        }
        sum.iter_mut().zip(&product).for_each(|(sum, product)| *sum += product);
    }
    sum
}

#[cfg(test)]
mod tests {
    use ballpark_plan::Term;

    use super::*;

    fn product_of(columns: &[Vec<Option<i64>>]) -> Result<Vec<i128>> {
        let factors = (0..columns.len()).map(|at| Scalar::column(at, DataType::Int64)).collect();
        let polynomial = Polynomial { terms: vec![Term { coefficient: -3, factors }] };
        let read =
            |factor: &Scalar| Ok(Arc::new(Int64Array::from(columns[factor.columns()[0]].clone())) as _);
        Ok(Numbers::evaluate(&polynomial, columns[0].len(), read)?.wide().to_vec())
    }

    #[test]
    fn products_widen_before_they_overflow_and_fail_when_they_cannot() {
        assert_eq!(product_of(&[vec![Some(2), None], vec![Some(-5), Some(1)]]).unwrap(), [30, 0]);
        let huge = vec![Some(1 << 60)];
        assert_eq!(product_of(&[huge.clone(), huge.clone()]).unwrap(), [-3 << 120]);
        assert_eq!(product_of(&[huge.clone(), huge.clone(), huge]).unwrap_err().code.as_str(), "overflow");
    }

    #[test]
    fn runs_sum_beyond_64_bits() {
        let sums =
            |values: Vec<i64>| Numbers::Narrow(values.into()).sum_runs(&[0, 2]).unwrap().wide().to_vec();
        assert_eq!(sums(vec![1, 2, -4]), [3, -4]);
        assert_eq!(sums(vec![i64::MAX, i64::MAX, 1]), [2 * i128::from(i64::MAX), 1]);
    }
}
