//! Text to values. Arrow's own parsers are used with care, since they drop a decimal's excess digits and a date's time.

use std::iter::once;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, PrimitiveBuilder, StringViewArray};
use arrow::compute::kernels::cast_utils::Parser;
use arrow::datatypes::*;
use ballpark_error::{Code, Error};
use ballpark_sql::dialect::outgrows_float;
use ballpark_sql::type_name;

use super::notation::{Amount, PERCENT, WrittenDate, formula_text};
use crate::options::DecimalMark;
use crate::reading::{Column, Origin};
use crate::survey::{Kind, is_number_or_date};

/// A double tells apart all numbers of so many digits.
const DOUBLE_DIGITS: usize = 15;
/// A whole number with up to so many places before its exponent is taken to be round, and not rounded.
const ROUND_PLACES: usize = 3;

pub const DATES_ADVICE: &str = "give --dates dmy if the day is first, or --dates mdy if the month is";
pub const DECIMAL_ADVICE: &str = "give the decimal separator with --decimal point or --decimal comma";
pub const PERCENT_ADVICE: &str =
    "give --percent fraction to read 12% as 0.12, or --percent number to read it as 12";
pub const UNITS_ADVICE: &str =
    ". If that row of CSV has units, give --skip-after-header 1, and if it is the header, --skip-lines 1";

pub fn span_advice(column: &str) -> String {
    format!(
        "give --type {column}=VARCHAR if it is a span of time, or --type {column}=TIMESTAMP if it ends in an offset from UTC"
    )
}

/// The first value that does not fit its column.
pub struct Misfit {
    index: usize,
    value: String,
}

impl Misfit {
    pub fn in_rows_from(self, first_row: u64, column: &Column) -> Error {
        let row = first_row + self.index as u64;
        let may_be_units = row == 1 && !is_number_or_date(&self.value);
        let mut error = self.error(column).during(format_args!("row {row}"));
        error.message += if may_be_units { UNITS_ADVICE } else { "" };
        error
    }

    pub fn error(self, column @ Column { name, data_type, origin, .. }: &Column) -> Error {
        let (value, sql_type) = (self.value, type_name(data_type));
        let advice = match origin {
            _ if *data_type == TIMESTAMP && nanoseconds(&value).is_some() => {
                format!("give --type {name}=TIMESTAMP to drop what is finer than a microsecond")
            }
            Origin::Unseen => {
                format!("the rows that were looked at had no value, so give --type {name}=TYPE")
            }
            Origin::Given
                if parse(once(Some(&*value)), &Column { origin: Origin::Named, ..column.clone() })
                    .is_ok() =>
            {
                format!("give --type '{name}={sql_type}' to store it as nearly as that can")
            }
            _ if let Some(advice) = notation_advice(&value, column) => advice,
            Origin::Guessed => format!(
                "that type was guessed from other rows, so give --type {name}=TYPE, or --null {value:?} if it means NULL"
            ),
            _ => format!("mend it, or give --null {value:?} if it means NULL"),
        };
        Error::user(
            Code::UnforeseenValue,
            format!("column {name:?}: {value:?} does not fit {sql_type}; {advice}"),
        )
    }
}

/// What to do about an amount or a date that the column's notation does not read.
fn notation_advice(value: &str, Column { name, data_type, notation, .. }: &Column) -> Option<String> {
    let amount =
        Amount::parse(value, DecimalMark::Point).or_else(|| Amount::parse(value, DecimalMark::Comma));
    if data_type.is_temporal() && notation.date(value).is_none() {
        return match WrittenDate::parse(value) {
            Some(date) if date.may_be_span => Some(span_advice(name)),
            Some(_) => Some(format!("a column's dates must all be in one order, so {DATES_ADVICE}")),
            None => {
                amount.map(|_| "if it is a spreadsheet's serial number of a day, give --dates serial".into())
            }
        };
    }
    let unit = amount.filter(|_| data_type.is_numeric() && notation.number(value).is_none())?.unit;
    Some(match unit {
        PERCENT if notation.percent.is_none() => PERCENT_ADVICE.into(),
        _ if unit.is_empty() || unit == notation.unit => {
            format!("a column's numbers must all have the same separators, so {DECIMAL_ADVICE}")
        }
        _ => format!("the first rows did not have this currency, so mend it, or give --type {name}=VARCHAR"),
    })
}

pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

pub fn parse<'a>(values: impl Iterator<Item = Option<&'a str>>, column: &Column) -> Result<ArrayRef, Misfit> {
    parse_some_plain(values, column, |_| false)
}

/// `is_plain` says which values, by their index, are in the plain spelling whatever the column's notation is.
pub fn parse_some_plain<'a>(
    values: impl Iterator<Item = Option<&'a str>>,
    column: &Column,
    is_plain: impl Fn(usize) -> bool,
) -> Result<ArrayRef, Misfit> {
    let reader = PrimitiveReader::new(column, &is_plain);
    let values = values.enumerate().map(|(index, value)| value.filter(|it| !reader.is_null(index, it)));
    let (data_type, may_round) = (&column.data_type, column.origin == Origin::Named);
    let is_amount = |value: &str| may_round || !is_code(value);
    // A guess is made again for a value in another spelling.
    let is_chosen = column.origin != Origin::Guessed;
    match *data_type {
        DataType::Int8 => {
            reader.read::<Int8Type>(values, |it| integer(it, is_chosen).filter(|_| is_amount(it)))
        }
        DataType::Int16 => {
            reader.read::<Int16Type>(values, |it| integer(it, is_chosen).filter(|_| is_amount(it)))
        }
        DataType::Int32 => {
            reader.read::<Int32Type>(values, |it| integer(it, is_chosen).filter(|_| is_amount(it)))
        }
        DataType::Int64 => {
            reader.read::<Int64Type>(values, |it| integer(it, is_chosen).filter(|_| is_amount(it)))
        }
        DataType::Float32 => reader.read::<Float32Type>(values, |value| {
            let number = Float32Type::parse(value).filter(|number| number.is_finite() || is_word(value));
            let is_changed = |it| is_code(value) || outgrows_float(value, it);
            number.filter(|&number| may_round || !is_changed(number))
        }),
        DataType::Float64 => reader.read::<Float64Type>(values, |value| {
            double(value).filter(|_| may_round || !(is_code(value) || outgrows_double(value)))
        }),
        DataType::Date32 => reader.read::<Date32Type>(values, |value| {
            let unusual = || midnight(value).or_else(|| Some(infinity(value)? * i32::MAX));
            date(value).or_else(|| unusual().filter(|_| is_chosen))
        }),
        DataType::Timestamp(..) => reader.read::<TimestampMicrosecondType>(values, |value| {
            let Some((micros, rest)) = nanoseconds(value) else {
                return infinity(value).filter(|_| is_chosen).map(|sign| i64::from(sign) * i64::MAX);
            };
            (rest == 0 && !is_finer_than_nanoseconds(value) || may_round).then_some(micros)
        }),
        DataType::Decimal128(digits, scale) => reader.read::<Decimal128Type>(values, |value| {
            // Only the longest is ever guessed. In one that somebody chose for amounts, a plus is a sign.
            let unsigned = if digits < 38 { value.trim_start_matches('+') } else { value };
            decimal(value, digits, scale, may_round).filter(|_| is_amount(unsigned))
        }),
        DataType::Boolean => {
            Ok(Arc::new(parsed(values, |_, value| boolean(value)).collect::<Result<BooleanArray, _>>()?))
        }
        _ => {
            let texts = match column.notation.trims {
                _ if column.notation.has_formulas => StringViewArray::from_iter(values.map(|value| {
                    value.map(|it| formula_text(it.trim()).unwrap_or(it)).filter(|it| !it.is_empty())
                })),
                true => StringViewArray::from_iter(values.map(|value| value.map(str::trim))),
                false => StringViewArray::from_iter(values),
            };
            if column.origin == Origin::Unseen {
                let is_text = |_, value: &str| match Kind::of(value) {
                    Kind::Code => Some(()),
                    kind => (kind == Kind::Text && !is_number_or_date(value)).then_some(()),
                };
                parsed(texts.iter(), is_text).try_for_each(|it| it.map(drop))?;
            }
            Ok(Arc::new(texts))
        }
    }
}

fn parsed<'a, T>(
    values: impl Iterator<Item = Option<&'a str>>,
    parse: impl Fn(usize, &str) -> Option<T>,
) -> impl Iterator<Item = Result<Option<T>, Misfit>> {
    values.enumerate().map(move |(index, value)| match value.map_or("", str::trim_ascii) {
        "" => Ok(None),
        value => parse(index, value).map(Some).ok_or_else(|| Misfit { index, value: format!("{value:.60}") }),
    })
}

/// Reads a column of numbers, dates or times.
struct PrimitiveReader<'a> {
    column: &'a Column,
    is_plain: &'a dyn Fn(usize) -> bool,
    /// The marks for NULL that are numbers, each with its [`significant_digits`].
    null_numbers: Vec<(f64, String)>,
}

/// Two numbers that are one as floats may still differ in these.
fn significant_digits(plain: &str) -> String {
    let mantissa = plain.chars().take_while(|it| !matches!(it, 'e' | 'E'));
    mantissa.filter(char::is_ascii_digit).collect::<String>().trim_matches('0').into()
}

impl<'r> PrimitiveReader<'r> {
    fn new(column: &'r Column, is_plain: &'r dyn Fn(usize) -> bool) -> Self {
        let number = |plain: &str| Some((plain.parse().ok()?, significant_digits(plain)));
        let marks = column.nulls.iter().filter(|it| column.data_type.is_numeric() && !is_code(it));
        let null_numbers = marks.filter_map(|it| {
            let plain = number(it).filter(|_| column.notation.has_plain_points());
            plain.or_else(|| number(&column.notation.number(it)?))
        });
        Self { column, is_plain, null_numbers: null_numbers.filter(|it| f64::is_finite(it.0)).collect() }
    }

    #[inline]
    fn is_null(&self, index: usize, value: &str) -> bool {
        self.column.nulls.iter().any(|null| null == value.trim_ascii())
            || !self.null_numbers.is_empty() && self.is_null_number(index, value.trim_ascii())
    }

    /// A column of floats has `-999.0` for the mark `-999`. But `999.000` may be thousands.
    fn is_null_number(&self, index: usize, value: &str) -> bool {
        let Column { data_type, notation, .. } = self.column;
        let is_mark = |plain: &str| {
            let read = plain.parse();
            self.null_numbers.iter().any(|(number, digits)| {
                read == Ok(*number) && (data_type.is_floating() || significant_digits(plain) == *digits)
            })
        };
        if (notation.has_plain_points() || (self.is_plain)(index)) && value.parse::<f64>().is_ok() {
            is_mark(value) && !(data_type.is_integer() && value.ends_with(".000"))
        } else {
            notation.number(value).is_some_and(|it| is_mark(&it))
        }
    }

    /// `parse` knows only the plain spelling. It is tried first, unless it could take a thousands separator for a decimal point.
    fn read<'a, T: ArrowPrimitiveType>(
        &self,
        values: impl Iterator<Item = Option<&'a str>>,
        parse: impl Fn(&str) -> Option<T::Native>,
    ) -> Result<ArrayRef, Misfit> {
        let Column { data_type, notation, .. } = self.column;
        let trusts_points = data_type.is_temporal() || notation.has_plain_points();
        let parse = |index, value: &str| {
            let may_be_plain = trusts_points || !value.contains('.') || (self.is_plain)(index);
            may_be_plain.then(|| parse(value)).flatten().or_else(|| parse(&self.respelled(index, value)?))
        };
        let mut numbers = PrimitiveBuilder::<T>::with_capacity(values.size_hint().0);
        for number in parsed(values, parse) {
            numbers.append_option(number?);
        }
        Ok(Arc::new(numbers.finish().with_data_type(data_type.clone())))
    }

    #[cold]
    fn respelled(&self, index: usize, value: &str) -> Option<String> {
        let Column { data_type, notation, .. } = self.column;
        match (data_type.is_temporal(), (self.is_plain)(index)) {
            (true, true) => notation.serial(value),
            (true, false) => notation.date(value),
            (false, true) => None,
            (false, false) => notation.number(value),
        }
    }
}

/// pandas writes `12.0` in a column of whole numbers that has a NULL. Three zeros may be thousands, and are not dropped.
/// `any_spelling` also takes R's `1e+05` and a database's `5.0000`.
#[inline]
fn integer<T: std::str::FromStr + TryFrom<i128>>(value: &str, any_spelling: bool) -> Option<T> {
    let exactly = || {
        decimal(value, 38, 0, false)
            .filter(|_| any_spelling && !value.ends_with(".000") && !may_have_lost_digits(value))
    };
    value
        .parse()
        .ok()
        .or_else(|| value.strip_suffix(".0").or_else(|| value.strip_suffix(".00"))?.parse().ok())
        .or_else(|| exactly()?.try_into().ok())
}

/// Of a whole number. Excel's `1.23457E+11` and awk's `1.23457e+11` were cut to fit, while R's `1.2e+07` is just round.
fn may_have_lost_digits(number: &str) -> bool {
    let Some((mantissa, exponent)) = number.split_once('e') else { return number.contains('E') };
    let places = mantissa.split_once('.').map_or(0, |(_, places)| places.len());
    exponent
        .parse()
        .is_ok_and(|power: usize| power >= DOUBLE_DIGITS || places > ROUND_PLACES && power > places)
}

/// The sign of a date or a timestamp that PostgreSQL writes as infinite.
fn infinity(value: &str) -> Option<i32> {
    [("infinity", 1), ("-infinity", -1)].into_iter().find_map(|(word, sign)| (word == value).then_some(sign))
}

/// pandas writes a date in JSON as `2026-01-01T00:00:00.000`.
fn midnight(value: &str) -> Option<i32> {
    let (day, time) = value.split_once([' ', 'T'])?;
    date(day).filter(|_| matches!(time.trim_start_matches(['0', ':', '.']), "" | "Z"))
}

/// Of a number: whether it is more likely a postcode, a telephone number or a code like `038.9`, which would lose its start.
pub fn is_code(number: &str) -> bool {
    match number.as_bytes() {
        [b'0', b'0'..=b'9', ..] | [b'+', b'0', b'0'..=b'9', ..] => true,
        [b'+', digits @ ..] => !digits.is_empty() && digits.iter().all(u8::is_ascii_digit),
        _ => false,
    }
}

/// Arrow drops a time's tenth place and those after it.
fn is_finer_than_nanoseconds(time: &str) -> bool {
    if time.len() <= "2026-04-01T083000.123456789".len() {
        return false;
    }
    let places = time.split_once('.').map_or("", |(_, places)| places);
    places.bytes().take_while(u8::is_ascii_digit).skip(9).any(|digit| digit != b'0')
}

/// Of a number: whether a double would lose any of its digits. One with an exponent was a float all along.
pub fn outgrows_double(number: &str) -> bool {
    /// No amount has more places than this. A number that does was printed from a double.
    const AMOUNT_PLACES: usize = 6;
    let nearest = || number.parse::<f64>().unwrap_or(f64::NAN);
    if let Some((mantissa, _)) = number.split_once(['e', 'E']) {
        return mantissa.contains(|digit| ('1'..='9').contains(&digit))
            && number.len() > 5
            && nearest() == 0.0;
    }
    if number.len() <= DOUBLE_DIGITS {
        return false;
    }
    if let Ok(whole) = number.parse::<i128>() {
        return whole.unsigned_abs() > 1 << f64::MANTISSA_DIGITS;
    }
    let digits = |text: &str| text.trim_matches(['-', '+', '0', '.']).replace('.', "");
    let (written, places) =
        (digits(number), number.split_once('.').map_or(0, |(_, it)| it.trim_end_matches('0').len()));
    let shortest = || digits(&nearest().to_string());
    // Some programs print a double to 17 digits, though fewer would tell it from its neighbours. And where the last of
    // the fewest digits is a tie, most programs make it even, and Rust does not.
    let is_printed = || {
        (places > AMOUNT_PLACES && written.len() <= 17 || written.len() == shortest().len())
            && written == digits(&format!("{:.places$}", nearest()))
    };
    !(written.len() <= DOUBLE_DIGITS || written == shortest() || is_printed())
}

/// One that is too large is refused, where it would become infinite.
pub fn double(value: &str) -> Option<f64> {
    Float64Type::parse(value).filter(|number| number.is_finite() || is_word(value))
}

fn is_word(value: &str) -> bool {
    !value.ends_with(|last: char| last.is_ascii_digit())
}

fn boolean(value: &str) -> Option<bool> {
    let any_of = |words: [&str; 3]| words.iter().any(|word| word.eq_ignore_ascii_case(value));
    any_of(["true", "t", "1"]).then_some(true).or_else(|| any_of(["false", "f", "0"]).then_some(false))
}

/// Arrow would ignore whatever follows the day.
pub fn date(value: &str) -> Option<i32> {
    let dashes = value.bytes().filter(|&byte| byte == b'-').count();
    let is_plain = value.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-')
        && matches!(
            (dashes, value.bytes().rev().take_while(u8::is_ascii_digit).count()),
            (2, 1 | 2) | (0, 8)
        );
    Date32Type::parse(value).filter(|_| is_plain && value.len() <= "2026-04-01".len())
}

/// A time's microseconds in UTC, and the nanoseconds beyond them.
pub fn nanoseconds(value: &str) -> Option<(i64, u32)> {
    let time = ballpark_timezone::parse_instant(value)?;
    Some((time.timestamp_micros(), time.timestamp_subsec_nanos() % 1000))
}

/// If it may round, a half goes away from zero.
fn decimal(value: &str, digits: u8, scale: i8, may_round: bool) -> Option<i128> {
    let (mantissa, exponent) = value.split_once(['e', 'E']).unwrap_or((value, "0"));
    let unsigned = mantissa.strip_prefix(['+', '-']).filter(|rest| !rest.is_empty()).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').filter(|_| unsigned != ".").unwrap_or((unsigned, ""));
    let exponent = i32::from(exponent.parse::<i16>().ok()?);
    // Only the first of the digits that are rounded off counts, and all of them might overflow.
    let counted = if may_round { (i32::from(scale) + exponent + 1).max(0) as usize } else { usize::MAX };
    let (fraction, rest) = fraction.split_at_checked(counted.min(fraction.len()))?;
    let fraction = rest.bytes().all(|byte| byte.is_ascii_digit()).then(|| fraction.trim_end_matches('0'))?;
    let written = whole
        .chars()
        .chain(fraction.chars())
        .try_fold(0i128, |sum, digit| sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()))?;
    let shift = i32::from(scale) + exponent - fraction.len() as i32;
    let scaled = match 10i128.checked_pow(shift.unsigned_abs()) {
        Some(power) if shift >= 0 => written.checked_mul(power)?,
        Some(power) if may_round || written % power == 0 => {
            written / power + i128::from(written % power >= power / 2)
        }
        None if shift < 0 && may_round => 0,
        _ => return None,
    };
    let fits = !mantissa.is_empty() && scaled < 10i128.pow(digits.into());
    fits.then_some(if mantissa.starts_with('-') { -scaled } else { scaled })
}
