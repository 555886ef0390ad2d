//! Guards for implicit conversions that keep some values and would change others. The statement fails on the first
//! value that would change. A cast that the user writes has no guard.

use std::sync::LazyLock;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::{DataType, Float64Type, TimestampMicrosecondType};
use arrow::util::display::array_value_to_string;
use ballpark_error::{Code, Error};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::adapt::Adapter;
use super::coercion::decimal;
use super::{BARE_DECIMAL, BARE_PLACES, DAY, TIMESTAMP, digits};
use crate::filters;

/// A function that returns its argument, unless a cast to this type would change it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lossless {
    Date,
    Boolean,
    /// A DECIMAL that was declared with no precision, which in PostgreSQL rounds nothing.
    BareDecimal,
    /// A FLOAT column, which may round a fraction and nothing else.
    Float,
    /// A DOUBLE column, which must keep a whole number.
    Double,
    /// A column of integers. What is computed from a row is rounded to it, but not a constant, which says what is to be stored.
    Whole,
    /// A column of texts, in which numbers and times would sort as they are spelled.
    Text,
}

impl Lossless {
    pub const ALL: [Self; 7] =
        [Self::Date, Self::Boolean, Self::BareDecimal, Self::Float, Self::Double, Self::Whole, Self::Text];

    /// The guard that a conversion to this type needs, if any.
    pub fn to(target: &DataType) -> Option<Self> {
        [Self::Date, Self::Boolean].into_iter().find(|guard| guard.target() == *target)
    }

    fn target(self) -> DataType {
        match self {
            Self::Date => DataType::Date32,
            Self::Boolean => DataType::Boolean,
            Self::BareDecimal => BARE_DECIMAL,
            Self::Float => DataType::Float32,
            Self::Double => DataType::Float64,
            Self::Whole => DataType::Int64,
            Self::Text => DataType::Utf8View,
        }
    }

    /// Whether the plan alone shows that the value is kept.
    fn is_needless(self, value: &Expr, of: &DataType) -> bool {
        let constant = value.as_literal().and_then(|it| it.to_array().ok());
        let is_computed =
            || value.any_column_refs() || value.is_volatile() || !filters::subqueries(value).is_empty();
        let is_exempt = match self {
            Self::Whole => of.is_integer() || is_computed(),
            Self::Text => of.is_string(),
            _ => *of == self.target(),
        };
        is_exempt || constant.is_some_and(|it| matches!(self.first_changed(&it), Ok(None)))
    }

    /// A text that is not of the target type at all is left for the cast to refuse.
    fn first_changed(self, values: &ArrayRef) -> Result<Option<usize>> {
        let of = values.data_type();
        Ok(if of.is_null() {
            None
        } else if self == Self::Text {
            (0..values.len()).position(|row| (of.is_numeric() || of.is_temporal()) && values.is_valid(row))
        } else if self == Self::Whole && of.is_numeric() {
            let numbers = cast(values, &DataType::Float64)?;
            numbers
                .as_primitive::<Float64Type>()
                .iter()
                .position(|it| it.is_some_and(|it| it.fract().abs() > 0.0))
        } else if self == Self::Whole {
            None
        } else if of.is_string() {
            let texts = cast(values, &DataType::Utf8View)?;
            texts.as_string_view().iter().position(|text| text.is_some_and(|text| self.changes(text)))
        } else if self == Self::Date && *of == TIMESTAMP {
            let is_within_a_day = |micros: i64| micros % DAY != 0 && micros.saturating_abs() != i64::MAX;
            values
                .as_primitive::<TimestampMicrosecondType>()
                .iter()
                .position(|it| it.is_some_and(is_within_a_day))
        } else if self.target().is_floating() {
            // Only the others need to be judged by their digits.
            let whole_in_float = f64::from(f32::MIN_POSITIVE)..f64::from(1 << f32::MANTISSA_DIGITS);
            let is_safe = |size: f64| match self {
                Self::Float => size == 0.0 || whole_in_float.contains(&size),
                _ => of.is_floating() || size < (1u64 << f64::MANTISSA_DIGITS) as f64,
            };
            let numbers = cast(values, &DataType::Float64)?;
            numbers.as_primitive::<Float64Type>().iter().enumerate().position(|(row, number)| {
                number.is_some_and(|it| !is_safe(it.abs()))
                    && array_value_to_string(values, row).is_ok_and(|text| self.changes(&text))
            })
        } else {
            let round_trip = cast(&cast(values, &self.target())?, of)?;
            distinct(values, &round_trip)?.values().set_indices().next()
        })
    }

    fn changes(self, text: &str) -> bool {
        match self {
            Self::Date => text.trim().split_once([' ', 'T', 't']).is_some_and(|(_, time)| {
                time.trim_start()
                    .trim_start_matches(['0', ':', '.'])
                    .starts_with(|it: char| it.is_ascii_digit())
            }),
            Self::Boolean | Self::Whole | Self::Text => false,
            Self::Float => text.trim().parse().is_ok_and(|it: f32| {
                overflows(text, it.into()) || it.is_finite() && outgrows_float(text.trim(), it)
            }),
            Self::Double => text
                .trim()
                .parse()
                .is_ok_and(|it: f64| overflows(text, it) || changes_whole(text.trim(), it) == Some(true)),
            Self::BareDecimal => decimal(text)
                .and_then(|number| digits(&number.data_type()))
                .is_none_or(|(_, places)| places > BARE_PLACES as i32),
        }
    }
}

/// The cast of a text makes an infinity of a number that is too large.
fn overflows(number: &str, nearest: f64) -> bool {
    nearest.is_infinite() && number.contains(|it: char| it.is_ascii_digit())
}

/// `None` unless it is a whole number.
fn changes_whole(number: &str, nearest: impl Copy + Into<f64> + ToString) -> Option<bool> {
    let is_zero = |fraction: &str| fraction.bytes().all(|digit| digit == b'0');
    let number =
        number.split_once('.').filter(|(_, fraction)| is_zero(fraction)).map_or(number, |(whole, _)| whole);
    Some(number.parse::<i128>().ok()? != nearest.into() as i128 && number != nearest.to_string())
}

/// Whoever chose a FLOAT expects a fraction to be rounded, but not a whole part to change, nor a number to vanish.
pub fn outgrows_float(number: &str, nearest: f32) -> bool {
    if let Some(is_changed) = changes_whole(number, nearest) {
        return is_changed;
    }
    let Ok(written) = number.parse::<f64>() else { return false };
    // A FLOAT that was printed with an exponent, such as 1e20, reads back the same to as many digits as it has.
    let is_printed = || {
        number.split_once(['e', 'E']).is_some_and(|(mantissa, _)| {
            let digits =
                mantissa.trim_matches(['-', '+', '0', '.']).bytes().filter(u8::is_ascii_digit).count();
            format!("{nearest:.*e}", digits.clamp(1, f64::DIGITS as usize + 2) - 1).parse() == Ok(written)
        })
    };
    (written - f64::from(nearest)).abs() > 0.5 && !is_printed() || nearest == 0.0 && written != 0.0
}

impl Adapter {
    /// Puts a guard around a value that is about to be converted unasked.
    pub fn guard_conversion(&self, value: &mut Expr, to: &DataType) {
        if let Some(guard) = Lossless::to(to).filter(|it| !it.is_needless(value, &self.type_of(value))) {
            *value = ScalarUDF::from(guard).call(vec![std::mem::take(value)]);
        }
    }

    /// The argument of a guard that can be dropped. An assignment writes its guards before any type is known.
    pub fn needlessly_guarded<'a>(&self, expr: &'a Expr) -> Option<&'a Expr> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let guard = Lossless::ALL.into_iter().find(|guard| guard.name() == call.name())?;
        call.args.first().filter(|value| guard.is_needless(value, &self.type_of(value)))
    }
}

impl ScalarUDFImpl for Lossless {
    fn name(&self) -> &str {
        match self {
            Self::Date => "lossless_date",
            Self::Boolean => "lossless_boolean",
            Self::BareDecimal => "lossless_decimal",
            Self::Float => "lossless_float",
            Self::Double => "lossless_double",
            Self::Whole => "lossless_whole",
            Self::Text => "lossless_text",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(arguments[0].clone())
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = call.args[0].to_array(call.number_rows)?;
        let Some(row) = self.first_changed(&values)? else { return Ok(call.args.swap_remove(0)) };
        let why = match self {
            Self::Date => {
                "has a time of day, which a DATE would lose; cast it to TIMESTAMP to keep that, or to DATE to drop it"
            }
            Self::Boolean => "is neither 0 nor 1; write a condition, as in x <> 0",
            Self::Whole => {
                "has a fraction, and its column has whole numbers; write ROUND(..), or give the table a DECIMAL column"
            }
            Self::Text => {
                "is no text, and its column has texts; write it in quotes or cast it to VARCHAR, or give the table a column of its type"
            }
            Self::Float => {
                "would be another number as a FLOAT; declare the column DOUBLE, or round it with CAST(.. AS FLOAT)"
            }
            Self::Double => {
                "would be another number as a DOUBLE; declare the column BIGINT or DECIMAL, or round it with CAST(.. AS DOUBLE)"
            }
            Self::BareDecimal => {
                "does not fit a DECIMAL or NUMERIC with no precision, which has 18 digits and three places; \
                 declare the column with more, as in DECIMAL(38, 9), or write ROUND(.., 3)"
            }
        };
        Err(Error::user(Code::BadValue, format!("{:.40} {why}", array_value_to_string(&values, row)?)).into())
    }
}
