//! Values to text and back, where Arrow's spelling is not DuckDB's.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, BooleanArray, StringViewArray};
use arrow::compute::cast;
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Float64Type};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::LogicalType;
use ballpark_timezone::{parse_instant_in_sql, split_zone_name};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use itertools::Itertools;

use super::{patterns, require_json};

const NEGATIVE_NAN: &str = "-nan";
const TRUTH_VALUES: [&str; 10] = ["true", "t", "yes", "y", "1", "false", "f", "no", "n", "0"];

/// Each gives a text. Those that take one ready it for Arrow's cast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Spelling {
    OfFloat,
    OfTime,
    OfBytes,
    /// A decimal whose type has no digit before the point. DuckDB writes no zero there.
    OfFraction,
    /// A time without its offset, which a TIMESTAMP ignores. Arrow would turn it to UTC.
    ForTime,
    /// The same in UTC, for a TIMESTAMPTZ.
    ForInstant,
    /// A time that is to be stored, or stands beside a column. Whether its offset counts depends on whether the column was a TIMESTAMPTZ, which is no
    /// longer known, so it may have none.
    ForColumn,
    /// A time that ends in the name of a zone is given in UTC, since Arrow's rules for zones are stale.
    ForZoneName,
    /// A format to read a time by, unless it has the name of a zone, which DataFusion would look up in those rules.
    ForTimeFormat,
    /// A number, unless only DuckDB's HUGEINT holds it.
    ForHugeint,
    /// A time of day or a UUID, as a column stores it.
    ForTimeOfDay,
    ForUuid,
    /// A text that is to be stored as JSON, unless it is none.
    ForJson,
    /// A number in plain digits.
    ForNumber,
    /// An interval, unless Arrow would misread it.
    ForInterval,
    /// A text that is to be bytes, unless it has escapes that PostgreSQL and DuckDB read differently. Arrow reads none.
    ForBytes,
    /// A truth value. Arrow reads more words as one than DuckDB does, so the others are put in quotes.
    ForBoolean,
    /// The pattern of a LIKE with no ESCAPE, unless it has a backslash. That escapes in PostgreSQL, and not in DuckDB.
    ForLike,
    /// The arguments of a regular expression's function, for the library that runs it.
    ForPattern,
    ForReplacement,
    ForFlags,
}

impl Spelling {
    pub const ALL: [Self; 21] = [
        Self::OfFraction,
        Self::ForBoolean,
        Self::ForLike,
        Self::OfBytes,
        Self::ForBytes,
        Self::ForColumn,
        Self::ForHugeint,
        Self::ForTimeOfDay,
        Self::ForUuid,
        Self::ForJson,
        Self::OfFloat,
        Self::OfTime,
        Self::ForTime,
        Self::ForInstant,
        Self::ForZoneName,
        Self::ForTimeFormat,
        Self::ForNumber,
        Self::ForInterval,
        Self::ForPattern,
        Self::ForReplacement,
        Self::ForFlags,
    ];

    pub fn writing(of: &DataType) -> Option<Self> {
        match of {
            DataType::Timestamp(..) | DataType::Time64(_) | DataType::Date32 => Some(Self::OfTime),
            _ if of.is_binary() => Some(Self::OfBytes),
            _ => of.is_floating().then_some(Self::OfFloat),
        }
    }

    /// The one that gives a type's canonical spelling, if it has one.
    pub fn canonical(of: LogicalType) -> Option<Self> {
        match of {
            LogicalType::Time => Some(Self::ForTimeOfDay),
            LogicalType::Uuid => Some(Self::ForUuid),
            _ => None,
        }
    }

    pub fn of(self, value: Expr) -> Expr {
        ScalarUDF::from(self).call(vec![value])
    }

    pub(super) fn respell(self, text: &str) -> Result<Cow<'_, str>> {
        Ok(match self {
            Self::OfFloat if text == NEGATIVE_NAN => text.into(),
            Self::OfFloat => float(text).into(),
            Self::OfTime if text.starts_with(['-', '+']) || text.starts_with("0000") => {
                return Err(unsupported(text, "only the years from 1 to 9999 can be written as text"));
            }
            Self::OfTime if text.contains('.') => text.trim_end_matches('0').replace('T', " ").into(),
            Self::OfTime => text.replace('T', " ").into(),
            Self::ForTime | Self::ForInstant | Self::ForColumn if let Some(whole) = with_seconds(text) => {
                self.respell(&whole)?.into_owned().into()
            }
            Self::ForTime => without_offset(text)?.into(),
            Self::ForInstant => in_utc(text)?.into(),
            Self::ForZoneName if split_zone_name(text).is_some() => in_utc(text)?.into(),
            Self::ForTimeFormat if text.contains("%Z") => {
                return Err(unsupported(text, "cast a time that names its zone to TIMESTAMPTZ"));
            }
            Self::ForZoneName | Self::ForTimeFormat => text.into(),
            Self::ForColumn if has_zone(text) => {
                let advice =
                    "write TIMESTAMPTZ '..' for that time in UTC, or TIMESTAMP '..' to drop its offset";
                return Err(unsupported(text, advice));
            }
            Self::ForHugeint if text.parse::<i128>().is_ok_and(|it| it.unsigned_abs() >= 10u128.pow(38)) => {
                return Err(unsupported(text, "a HUGEINT has 38 digits"));
            }
            Self::ForBytes if text.contains('\\') => {
                let advice = "write bytes with no backslash, or as decode('..', 'hex')";
                unescaped(text).ok_or_else(|| unsupported(text, advice))?.into()
            }
            Self::ForLike if text.contains('\\') => {
                let advice = r"after the pattern of this LIKE, write ESCAPE '\' if a backslash escapes, or else ESCAPE ''";
                return Err(unsupported(text, advice));
            }
            Self::ForBoolean if !TRUTH_VALUES.iter().any(|word| word.eq_ignore_ascii_case(text)) => {
                format!("\"{text}\"").into()
            }
            Self::ForColumn | Self::ForHugeint | Self::ForBytes | Self::ForLike | Self::ForBoolean => {
                text.into()
            }
            Self::OfFraction => text.replacen("0.", ".", 1).into(),
            Self::OfBytes => text.bytes().map(escaped).join("").into(),
            Self::ForTimeOfDay => LogicalType::Time.canonical(text)?.into(),
            Self::ForUuid => LogicalType::Uuid.canonical(text)?.into(),
            Self::ForJson => require_json(text).map(|()| text)?.into(),
            Self::ForNumber => plain_digits(text),
            Self::ForInterval => {
                let text = with_units(text).map_or(text.into(), Cow::Owned);
                check_interval(&text).map(|()| text)?
            }
            Self::ForPattern => patterns::pattern(text).into(),
            Self::ForReplacement => patterns::replacement(text).into(),
            Self::ForFlags => patterns::flags(text).into(),
        })
    }
}

fn unsupported(text: &str, advice: &str) -> Error {
    Error::user(Code::Unsupported, format!("'{text:.40}' is not supported; {advice}"))
}

fn in_utc(text: &str) -> Result<String> {
    Ok(parse_in_utc(text)?.naive_utc().to_string())
}

fn parse_in_utc(text: &str) -> Result<chrono::DateTime<chrono::Utc>> {
    parse_instant_in_sql(text).ok_or_else(|| {
        let advice = "write one like 2024-02-29 13:05:00 Europe/Oslo";
        Error::user(Code::BadValue, format!("'{text:.60}' cannot be read as a timestamp; {advice}"))
    })
}

/// Its microseconds since 1970, and whether it says its zone. If it does, they are those of its instant.
pub(super) fn read_time(text: &str) -> Result<(i64, bool)> {
    let text = text.trim();
    let whole: Cow<str> = match date_before_offset(text) {
        Some(date) => format!("{date} 00:00:00{}", text[date.len()..].trim_start()).into(),
        None => with_seconds(text).map_or(text.into(), Cow::Owned),
    };
    let after_date = whole.get("2026-04-01T".len()..).unwrap_or_default();
    let says_zone = after_date.contains(|it: char| !it.is_ascii_digit() && !":.".contains(it));
    Ok((parse_in_utc(&whole)?.timestamp_micros(), says_zone))
}

fn escaped(byte: u8) -> String {
    match byte {
        b' '..=b'~' if !br#"\'""#.contains(&byte) => char::from(byte).into(),
        _ => format!("\\x{byte:02X}"),
    }
}

/// Reads DuckDB's escapes. `None` for the likes of `\x6162`, which is `ab` in PostgreSQL and `a62` there.
fn unescaped(text: &str) -> Option<String> {
    let is_hex = |digits: &str| digits.bytes().all(|it| it.is_ascii_hexdigit());
    let has_pairs =
        |it: &str| it.len() > 2 && it.split_ascii_whitespace().all(|it| it.len() % 2 == 0 && is_hex(it));
    if text.strip_prefix("\\x").is_some_and(has_pairs) {
        return None;
    }
    let mut parts = text.split('\\');
    let mut bytes = Vec::from(parts.next()?);
    for part in parts {
        let (digits, rest) = part.strip_prefix('x')?.split_at_checked(2).filter(|(it, _)| is_hex(it))?;
        bytes.push(u8::from_str_radix(digits, 16).ok()?);
        bytes.extend(rest.bytes());
    }
    String::from_utf8(bytes).ok()
}

/// Floats as texts. Arrow writes every NaN alike.
fn with_signs_of_nans(floats: &ArrayRef) -> Planned<ArrayRef> {
    let doubles = cast(floats, &DataType::Float64)?;
    let has_sign = BooleanArray::from_unary(doubles.as_primitive::<Float64Type>(), |it| {
        it.is_nan() && it.is_sign_negative()
    });
    Ok(zip(&has_sign, &StringViewArray::new_scalar(NEGATIVE_NAN), &cast(floats, &DataType::Utf8View)?)?)
}

/// Takes the shortest digits that tell it from its neighbours.
fn float(digits: &str) -> String {
    let value: f64 = digits.parse().unwrap_or(f64::NAN);
    match format!("{value:?}").split_once('e') {
        Some((digits, power)) => format!("{digits}e{:+03}", power.parse::<i32>().unwrap_or(0)),
        None => format!("{value:?}").to_lowercase(),
    }
}

/// Whether it has a time of day, in any zone but UTC.
pub fn has_zone(text: &str) -> bool {
    date_before_offset(text).is_none() && has_offset(text)
}

/// Of a time such as `2026-04-01 07:30` or `2026-04-01 07:30+02`, which Arrow does not read.
pub fn with_seconds(text: &str) -> Option<String> {
    const SHAPE: &str = "9999-99-99 99:99";
    let (time, zone) = text.split_at_checked(SHAPE.len())?;
    let shape = || time.replace(|it: char| it.is_ascii_digit(), "9").replace('T', " ");
    let ends_there = zone.is_empty() || zone.starts_with([' ', '+', '-', 'Z', 'z']);
    (ends_there && shape() == SHAPE).then(|| format!("{time}:00{zone}"))
}

/// JDBC writes a date as `2026-04-01 +02`.
fn date_before_offset(text: &str) -> Option<&str> {
    let shape: String = text.chars().take(21).map(|it| if it.is_ascii_digit() { '9' } else { it }).collect();
    let offset = shape.strip_prefix("9999-99-99 ")?.strip_prefix(['+', '-'])?;
    ["99", "99:99", "99:99:99"].contains(&offset).then(|| &text[..10])
}

/// Whether a date or a time ends in something that a cast is to ignore.
pub fn has_offset(text: &str) -> bool {
    without_offset(text).ok() != Some(text)
}

fn without_offset(text: &str) -> Result<&str> {
    if let Some(date) = date_before_offset(text) {
        return Ok(date);
    }
    const ADVICE: &str = "write a time as 2024-02-29 13:05:00, and one with a zone as a TIMESTAMPTZ";
    if split_zone_name(text).is_some_and(|(_, name)| name.trim_end() != "UTC") {
        return Err(unsupported(text, ADVICE));
    }
    let Some(clock) = text.find(':') else { return Ok(text) };
    let zone = text[clock..].trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it));
    let offset = zone.trim().strip_prefix(['+', '-']);
    if ["", "Z", "z", "UTC"].contains(&zone.trim())
        || offset.is_some_and(|it| it.trim_matches(['0', ':']).is_empty())
    {
        Ok(text)
    } else if offset.is_some_and(|it| it.chars().all(|it| it.is_ascii_digit() || it == ':')) {
        Ok(&text[..text.len() - zone.len()])
    } else {
        Err(unsupported(text, ADVICE))
    }
}

/// `1_000`, `1e3` and `0x3e8` are all 1000.
fn plain_digits(text: &str) -> Cow<'_, str> {
    let text = text.trim();
    let whole = |prefix, radix| u64::from_str_radix(text.strip_prefix(prefix)?, radix).ok();
    if let Some(number) = whole("0x", 16).or(whole("0b", 2)) {
        return number.to_string().into();
    }
    let is_digit = |it: char| it.is_ascii_digit();
    let parts_digits =
        text.split('_').tuple_windows().all(|(a, b)| a.ends_with(is_digit) && b.starts_with(is_digit));
    let text: Cow<str> =
        if parts_digits && text.contains('_') { text.replace('_', "").into() } else { text.into() };
    match text.contains(['e', 'E']).then(|| text.parse::<f64>()) {
        Some(Ok(number)) if number.is_finite() => number.to_string().into(),
        _ => text,
    }
}

/// Of an interval that ends as a clock does, such as `1 day 0:30:00`. Drivers write one so.
fn with_units(text: &str) -> Option<String> {
    let (days, clock) = text.trim().rsplit_once(' ').unwrap_or(("", text.trim()));
    let (sign, clock) = clock.split_at(usize::from(clock.starts_with('-')));
    let (hours, minutes, seconds) = clock.split(':').collect_tuple()?;
    let (whole, fraction) = seconds.split_once('.').unwrap_or((seconds, "0"));
    let is_number = |part: &&str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    let is_clock = [hours, minutes, whole, fraction].iter().all(is_number)
        && [minutes, whole].iter().all(|part| part.parse::<u8>().is_ok_and(|it| it < 60))
        && fraction.len() <= 6;
    let spelled = format!("{days} {sign}{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds");
    is_clock.then(|| spelled.trim_start().into())
}

/// Arrow takes a number with no unit for months, and rounds the months in a fraction of a year otherwise.
pub fn check_interval(text: &str) -> Result<()> {
    let lower = text.to_lowercase();
    let misrounded = |(at, _): (usize, &str)| {
        let (digits, unit) =
            lower[at + 1..].split_at(lower[at + 1..].find(|it: char| !it.is_ascii_digit()).unwrap_or(0));
        let is_quarters = ["", "25", "5", "75"].contains(&digits.trim_end_matches('0'));
        !is_quarters && ["y", "dec", "c"].iter().any(|long| unit.trim_start().starts_with(long))
    };
    if lower.match_indices('.').any(misrounded) {
        return Err(unsupported(text, "write a fraction of a year in months"));
    }
    match text.split_whitespace().last() {
        Some(last) if last.parse::<f64>().is_ok() => {
            Err(unsupported(text, "give each number of an interval its unit"))
        }
        _ => Ok(()),
    }
}

impl ScalarUDFImpl for Spelling {
    fn name(&self) -> &str {
        match self {
            Self::OfFloat => "text_of_float",
            Self::OfTime => "text_of_time",
            Self::OfBytes => "text_of_bytes",
            Self::ForBytes => "text_for_bytes",
            Self::ForTime => "text_for_time",
            Self::ForInstant => "text_for_instant",
            Self::ForColumn => "text_for_column",
            Self::ForZoneName => "text_for_zone_name",
            Self::ForTimeFormat => "text_for_time_format",
            Self::ForHugeint => "text_for_hugeint",
            Self::ForTimeOfDay => "text_for_time_of_day",
            Self::ForUuid => "text_for_uuid",
            Self::ForJson => "text_for_json",
            Self::ForNumber => "text_for_number",
            Self::ForInterval => "text_for_interval",
            Self::ForPattern => "text_for_pattern",
            Self::ForReplacement => "text_for_replacement",
            Self::ForFlags => "text_for_flags",
            Self::OfFraction => "text_of_fraction",
            Self::ForBoolean => "text_for_boolean",
            Self::ForLike => "text_for_like",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::any(1, Volatility::Immutable));
        &ANY
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, _: &[DataType]) -> Planned<DataType> {
        Ok(DataType::Utf8View)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Planned<ColumnarValue> {
        let values = match self {
            // This cast fails where the next would give a NULL.
            Self::OfBytes => call.args[0].cast_to(&DataType::Utf8View, None)?.to_array(call.number_rows)?,
            Self::OfFloat => with_signs_of_nans(&call.args[0].to_array(call.number_rows)?)?,
            _ => call.args[0].to_array(call.number_rows)?,
        };
        let texts = cast(&values, &DataType::Utf8View)?;
        let respelled = texts.as_string_view().iter().map(|text| text.map(|it| self.respell(it)).transpose());
        Ok(ColumnarValue::Array(Arc::new(respelled.collect::<Result<StringViewArray>>()?)))
    }
}
