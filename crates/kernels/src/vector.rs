//! The value of part of a formula for each row, and its way from and to Arrow's arrays.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;
use ballpark_storage::mapped;

use crate::lanes::Lanes;

/// What lies under a NULL is computed with like any other value. It can only make a formula decline.
pub struct Vector {
    pub values: Values,
    pub nulls: Option<NullBuffer>,
}

pub enum Values {
    /// With bounds on them, if those are known.
    Integers(Lanes<i64>, Option<[i64; 2]>),
    Floats(Lanes<f64>),
    Truths(BooleanBuffer),
}

impl Vector {
    pub fn of(array: &ArrayRef) -> Option<Self> {
        fn long<T: ArrowPrimitiveType<Native = i64>>(array: &ArrayRef) -> Values {
            Values::Integers(Lanes::Each(array.as_primitive::<T>().values().clone()), None)
        }
        fn short<T: ArrowPrimitiveType<Native: Into<i64>>>(array: &ArrayRef) -> Values {
            Values::Integers(Lanes::Each(mapped(array.as_primitive::<T>().values(), Into::into).into()), None)
        }
        let values = match array.data_type() {
            DataType::Int8 => short::<Int8Type>(array),
            DataType::Int16 => short::<Int16Type>(array),
            DataType::Int32 => short::<Int32Type>(array),
            DataType::Date32 => short::<Date32Type>(array),
            DataType::Int64 => long::<Int64Type>(array),
            DataType::Decimal64(..) => long::<Decimal64Type>(array),
            DataType::Timestamp(TimeUnit::Microsecond, _) => long::<TimestampMicrosecondType>(array),
            DataType::Decimal128(..) => {
                let values = array.as_primitive::<Decimal128Type>().values();
                let fit = values.iter().fold(true, |fit, &value| fit & (value == i128::from(value as i64)));
                Values::Integers(Lanes::Each(fit.then(|| mapped(values, |value| value as i64))?.into()), None)
            }
            DataType::Float64 => {
                Values::Floats(Lanes::Each(array.as_primitive::<Float64Type>().values().clone()))
            }
            DataType::Boolean => Values::Truths(array.as_boolean().values().clone()),
            _ => return None,
        };
        Some(Self { values, nulls: array.nulls().filter(|nulls| nulls.null_count() > 0).cloned() })
    }

    /// The integers must be known to fit the type.
    pub fn into_array(self, rows: usize, of: &DataType, may_be_narrow: bool) -> Option<ArrayRef> {
        fn array<T: ArrowPrimitiveType>(
            values: Lanes<T::Native>,
            (rows, of, nulls): (usize, DataType, Option<NullBuffer>),
        ) -> ArrayRef {
            Arc::new(PrimitiveArray::<T>::new(values.into_buffer(rows), nulls).with_data_type(of))
        }
        const SHORT: i64 = 10_i64.pow(DECIMAL64_MAX_PRECISION as u32);
        let nulls = self.nulls.clone().filter(|nulls| nulls.null_count() > 0);
        let is_short = || self.bounds().is_some_and(|[low, high]| -SHORT < low && high < SHORT);
        let (values, shape) = match (&self.values, of) {
            (Values::Integers(values, _), _) => (values.clone(), (rows, of.clone(), nulls)),
            (Values::Floats(values), DataType::Float64) => {
                return Some(Arc::new(Float64Array::new(values.clone().into_buffer(rows), nulls)));
            }
            (Values::Truths(truths), DataType::Boolean) => {
                return Some(Arc::new(BooleanArray::new(truths.clone(), nulls)));
            }
            _ => return None,
        };
        Some(match *of {
            DataType::Int8 => array::<Int8Type>(values.map(|value| value as i8), shape),
            DataType::Int16 => array::<Int16Type>(values.map(|value| value as i16), shape),
            DataType::Int32 => array::<Int32Type>(values.map(|value| value as i32), shape),
            DataType::Date32 => array::<Date32Type>(values.map(|value| value as i32), shape),
            DataType::Int64 => array::<Int64Type>(values, shape),
            DataType::Timestamp(TimeUnit::Microsecond, _) => array::<TimestampMicrosecondType>(values, shape),
            DataType::Decimal128(digits, scale @ ..=DECIMAL64_MAX_SCALE) if may_be_narrow && is_short() => {
                let short = DataType::Decimal64(digits.min(DECIMAL64_MAX_PRECISION), scale);
                array::<Decimal64Type>(values, (rows, short, shape.2))
            }
            DataType::Decimal128(..) => array::<Decimal128Type>(values.map(i128::from), shape),
            _ => return None,
        })
    }

    pub fn truths(truths: BooleanBuffer) -> Self {
        Self { values: Values::Truths(truths), nulls: None }
    }

    /// No integer lies outside them.
    pub fn bounds(&self) -> Option<[i64; 2]> {
        let Values::Integers(values, known) = &self.values else { return None };
        Some(known.unwrap_or_else(|| values.bounds()))
    }

    pub fn validity(&self, rows: usize) -> BooleanBuffer {
        self.nulls.as_ref().map_or_else(|| BooleanBuffer::new_set(rows), |nulls| nulls.inner().clone())
    }

    /// Where a condition has this value, and so is not NULL.
    pub fn is(&self, value: bool) -> Option<BooleanBuffer> {
        let Values::Truths(truths) = &self.values else { return None };
        let matches = if value { truths.clone() } else { !truths };
        Some(self.nulls.as_ref().map_or(matches.clone(), |nulls| &matches & nulls.inner()))
    }

    /// `then` where the condition is set, and elsewhere `otherwise`.
    pub fn choose(condition: &BooleanBuffer, then: Self, otherwise: Self) -> Option<Self> {
        let bits = |then: &BooleanBuffer, otherwise: &BooleanBuffer| {
            &(then & condition) | &(otherwise & &!condition)
        };
        let values = match (&then.values, &otherwise.values) {
            (Values::Integers(a, ours), Values::Integers(b, theirs)) => {
                let bounds = ours.zip(*theirs).map(|(a, b)| [a[0].min(b[0]), a[1].max(b[1])]);
                Values::Integers(a.choose(b, condition), bounds)
            }
            (Values::Floats(a), Values::Floats(b)) => Values::Floats(a.choose(b, condition)),
            (Values::Truths(a), Values::Truths(b)) => Values::Truths(bits(a, b)),
            _ => return None,
        };
        let (rows, has_nulls) = (condition.len(), then.nulls.is_some() || otherwise.nulls.is_some());
        let nulls = has_nulls.then(|| NullBuffer::new(bits(&then.validity(rows), &otherwise.validity(rows))));
        Some(Self { values, nulls })
    }
}
