//! Fields to values. Arrow's own reader is not used, since it drops a decimal's excess digits.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{ArrayRef, BooleanArray, PrimitiveBuilder, StringViewArray};
use arrow::compute::kernels::cast_utils::{Parser, string_to_datetime};
use arrow::datatypes::*;

use super::records::Records;

/// The first type that fits every value of the sample.
pub fn guess_type(sample: &Records, field: usize) -> DataType {
    let values = || sample.column(field).filter(|value| !value.is_empty());
    // Postcodes and serial numbers would lose their leading zeros, or their last digits.
    let is_code = |value: &str| {
        let digits = value.bytes().all(|byte| byte.is_ascii_digit());
        digits && value.len() > 1 && (value.starts_with('0') || value.parse::<i64>().is_err())
    };
    if values().next().is_none() || values().any(is_code) {
        return DataType::Utf8View;
    }
    let timestamp = DataType::Timestamp(TimeUnit::Microsecond, None);
    let candidates = [DataType::Int64, DataType::Float64, DataType::Boolean, DataType::Date32, timestamp];
    let fitting = candidates.into_iter().find(|data_type| parse(sample, field, data_type).is_ok());
    fitting.unwrap_or(DataType::Utf8View)
}

/// One column, or else the index of the first record whose value does not fit.
pub fn parse(records: &Records, field: usize, data_type: &DataType) -> Result<ArrayRef, usize> {
    let column = Column { records, field, data_type };
    match *data_type {
        DataType::Int8 => column.numbers::<Int8Type>(|value| value.parse().ok()),
        DataType::Int16 => column.numbers::<Int16Type>(|value| value.parse().ok()),
        DataType::Int32 => column.numbers::<Int32Type>(|value| value.parse().ok()),
        DataType::Int64 => column.numbers::<Int64Type>(|value| value.parse().ok()),
        DataType::Float32 => column.numbers::<Float32Type>(Float32Type::parse),
        DataType::Float64 => column.numbers::<Float64Type>(Float64Type::parse),
        DataType::Date32 => column.numbers::<Date32Type>(date),
        DataType::Timestamp(..) => {
            let utc: Tz = "+00:00".parse().expect("UTC is a time zone");
            let micros = |value: &str| Some(string_to_datetime(&utc, value).ok()?.timestamp_micros());
            column.numbers::<TimestampMicrosecondType>(micros)
        }
        DataType::Decimal128(digits, scale) => {
            column.numbers::<Decimal128Type>(|value| decimal(value, digits, scale))
        }
        DataType::Boolean => Ok(Arc::new(column.parsed(boolean).collect::<Result<BooleanArray, _>>()?)),
        _ => {
            let strings = records.column(field).map(|value| Some(value).filter(|value| !value.is_empty()));
            Ok(Arc::new(StringViewArray::from_iter(strings)))
        }
    }
}

struct Column<'a> {
    records: &'a Records,
    field: usize,
    data_type: &'a DataType,
}

impl Column<'_> {
    fn parsed<T>(&self, parse: impl Fn(&str) -> Option<T>) -> impl Iterator<Item = Result<Option<T>, usize>> {
        self.records.column(self.field).enumerate().map(move |(index, value)| match value.trim_ascii() {
            "" => Ok(None),
            value => parse(value).map(Some).ok_or(index),
        })
    }

    fn numbers<T: ArrowPrimitiveType>(
        &self,
        parse: impl Fn(&str) -> Option<T::Native>,
    ) -> Result<ArrayRef, usize> {
        let mut numbers = PrimitiveBuilder::<T>::with_capacity(self.records.len());
        for number in self.parsed(parse) {
            numbers.append_option(number?);
        }
        Ok(Arc::new(numbers.finish().with_data_type(self.data_type.clone())))
    }
}

fn boolean(value: &str) -> Option<bool> {
    let any_of = |words: [&str; 3]| words.iter().any(|word| word.eq_ignore_ascii_case(value));
    any_of(["true", "t", "1"]).then_some(true).or_else(|| any_of(["false", "f", "0"]).then_some(false))
}

/// Arrow would accept a timestamp, and drop its time.
fn date(value: &str) -> Option<i32> {
    Date32Type::parse(value).filter(|_| value.len() <= "2026-04-01".len())
}

/// Refuses what would have to be rounded.
fn decimal(value: &str, digits: u8, scale: i8) -> Option<i128> {
    let (mantissa, exponent) = value.split_once(['e', 'E']).unwrap_or((value, "0"));
    let unsigned = mantissa.strip_prefix(['+', '-']).filter(|rest| !rest.is_empty()).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').filter(|_| unsigned != ".").unwrap_or((unsigned, ""));
    let fraction = fraction.trim_end_matches('0');
    let written = whole
        .chars()
        .chain(fraction.chars())
        .try_fold(0i128, |sum, digit| sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()))?;
    let shift = i32::from(scale) + i32::from(exponent.parse::<i8>().ok()?) - fraction.len() as i32;
    let power = 10i128.checked_pow(shift.unsigned_abs())?;
    let scaled = if shift < 0 {
        (written % power == 0).then(|| written / power)?
    } else {
        written.checked_mul(power)?
    };
    let fits = !mantissa.is_empty() && scaled < 10i128.pow(digits.into());
    fits.then_some(if mantissa.starts_with('-') { -scaled } else { scaled })
}
