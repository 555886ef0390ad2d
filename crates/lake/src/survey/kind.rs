//! What one value is, and which type keeps every value of a column.

use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::options::DecimalMark;
use crate::read::notation::{Amount, WrittenDate};
use crate::read::values::{TIMESTAMP, UNITS_ADVICE, date, double, is_code, nanoseconds, outgrows_double};

/// Where this share of a column is numbers or times, the rest is more likely a mistake than a reason for text.
const NEARLY_ALL: f64 = 0.9;
/// So few different texts among numbers are more likely marks, such as `-` and `?`, than names.
const FEW_TEXTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Integer,
    /// An integer too large for a double to hold exactly.
    LongInteger,
    Fraction,
    /// A fraction with more digits than a double has.
    LongFraction,
    /// With an exponent, or infinite, or NaN.
    Float,
    /// Digits that are no amount, as in a postcode.
    Code,
    Date,
    Time,
    ZonedTime,
    /// Only a cell of a sheet says that it is one. No text is taken for one.
    TimeOfDay,
    Boolean,
    /// How PostgreSQL writes true and false.
    LetterT,
    LetterF,
    Text,
}

const NUMBERS: [Kind; 5] =
    [Kind::Integer, Kind::LongInteger, Kind::Fraction, Kind::LongFraction, Kind::Float];
const TIMES: [Kind; 3] = [Kind::Date, Kind::Time, Kind::ZonedTime];

impl Kind {
    /// Of a value in its plain spelling.
    pub fn of(value: &str) -> Self {
        let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
        match value {
            _ if double(value).is_some() => match value.parse::<i64>() {
                _ if is_code(value) => Self::Code,
                Ok(_) if outgrows_double(value) => Self::LongInteger,
                Ok(_) => Self::Integer,
                Err(_) if is_digits(value) => Self::Code,
                Err(_) if value.contains(char::is_alphabetic) => Self::Float,
                Err(_) if outgrows_double(value) => Self::LongFraction,
                Err(_) => Self::Fraction,
            },
            _ if ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(value)) => Self::Boolean,
            "t" => Self::LetterT,
            "f" => Self::LetterF,
            _ if is_digits(value) || !value.starts_with(|first: char| first.is_ascii_digit()) => Self::Text,
            _ if date(value).is_some() => Self::Date,
            _ if nanoseconds(value).is_none() => Self::Text,
            _ if value
                .bytes()
                .skip("2026-04-01T".len())
                .all(|it| it.is_ascii_digit() || b":.".contains(&it)) =>
            {
                Self::Time
            }
            _ => Self::ZonedTime,
        }
    }

    pub fn is_number(self) -> bool {
        NUMBERS.contains(&self)
    }

    pub fn is_number_or_time(self) -> bool {
        NUMBERS.contains(&self) || TIMES.contains(&self) || self == Self::Code
    }
}

/// Whether it is one in any notation.
pub fn is_number_or_date(value: &str) -> bool {
    let is_amount =
        || [DecimalMark::Point, DecimalMark::Comma].iter().any(|&it| Amount::parse(value, it).is_some());
    value.contains(char::is_numeric)
        && (Kind::of(value).is_number_or_time() || WrittenDate::parse(value).is_some() || is_amount())
}

pub fn refusal(column: &str, why: impl std::fmt::Display, advice: impl std::fmt::Display) -> Error {
    Error::user(ballpark_error::Code::BadValue, format!("column {column:?}: {why}; {advice}"))
}

/// A value as the file has it.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    pub text: &'a str,
    /// Its row and its file, unless it is in a folder's name.
    pub place: Option<(u64, &'a str)>,
}

/// How many values of some sort were seen, and the first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sighting {
    pub count: u64,
    pub value: String,
    pub place: String,
    is_in_first_row: bool,
}

impl Sighting {
    #[inline]
    pub fn add(&mut self, value: Value) {
        if self.count == 0 {
            self.value = format!("{:.60}", value.text);
            self.place =
                value.place.map_or("a folder's name".into(), |(row, file)| format!("row {row} of {file}"));
            self.is_in_first_row = matches!(value.place, Some((1, _)));
        }
        self.count += 1;
    }

    pub fn merge(&mut self, later: &Self) {
        match self.count {
            0 => self.clone_from(later),
            _ => self.count += later.count,
        }
    }

    pub fn any(&self) -> Option<&Self> {
        (self.count > 0).then_some(self)
    }
}

impl std::fmt::Display for Sighting {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{} has {:?}", self.place, self.value)
    }
}

pub fn merge_each<K: Ord + Copy>(into: &mut BTreeMap<K, Sighting>, later: &BTreeMap<K, Sighting>) {
    later.iter().for_each(|(key, seen)| into.entry(*key).or_default().merge(seen));
}

/// The kinds of some values.
#[derive(Clone, Default)]
pub struct Tally {
    pub kinds: BTreeMap<Kind, Sighting>,
    /// Whether a number has a minus or a unit, which no code has.
    pub has_amounts: bool,
    /// The most digits before and after a point.
    digits: (usize, usize),
    /// The different texts, until there are more than a few.
    texts: BTreeSet<String>,
}

/// What later rows may have if a column is to stay text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TextLimits {
    /// Its only texts so far, if beside any number they would be taken for marks.
    pub marks: Vec<String>,
    pub share_of_numbers: f64,
}

impl Tally {
    /// `plain` is the value in its plain spelling.
    pub fn add(&mut self, kind: Kind, plain: &str, value: Value) {
        if kind.is_number() || kind == Kind::Code {
            let (whole, fraction) =
                plain.trim_start_matches(['-', '+']).split_once('.').unwrap_or((plain, ""));
            self.digits = (self.digits.0.max(whole.len()), self.digits.1.max(fraction.len()));
            self.has_amounts |= plain.starts_with('-');
        } else if kind == Kind::Text && self.texts.len() <= FEW_TEXTS && !self.texts.contains(plain) {
            self.texts.insert(plain.into());
        }
        self.kinds.entry(kind).or_default().add(value);
    }

    pub fn merge(&mut self, later: &Self) {
        merge_each(&mut self.kinds, &later.kinds);
        self.has_amounts |= later.has_amounts;
        self.digits = (self.digits.0.max(later.digits.0), self.digits.1.max(later.digits.1));
        self.texts.extend(later.texts.iter().cloned());
    }

    fn count(&self, kinds: &[Kind]) -> u64 {
        kinds.iter().filter_map(|kind| self.kinds.get(kind)).map(|it| it.count).sum()
    }

    /// Whether all its values are one sign such as `-` or `?`, which more likely stands for none.
    pub fn has_only_a_sign(&self) -> bool {
        self.kinds.len() == 1
            && self.texts.len() == 1
            && !self.texts.iter().any(|it| it.contains(char::is_alphanumeric))
    }

    fn has_only_marks(&self) -> bool {
        let is_sheet_error = |text: &String| text.starts_with('#') && text.ends_with(['!', '?']);
        self.texts.len() == 1 || self.texts.iter().any(is_sheet_error)
    }

    /// `None` unless it is its texts that make a column text. One code does so whatever else there is.
    pub fn text_limits(&self) -> Option<TextLimits> {
        let (texts, numbers) = (self.count(&[Kind::Text]), self.count(&NUMBERS) + self.count(&TIMES));
        (texts > 0 && self.count(&[Kind::Code]) == 0).then(|| TextLimits {
            marks: self.texts.iter().filter(|_| self.has_only_marks()).take(FEW_TEXTS).cloned().collect(),
            share_of_numbers: if 2 * numbers > texts { NEARLY_ALL } else { 0.5 },
        })
    }

    /// The type, and why.
    pub fn choose(&self, name: &str) -> Result<(DataType, String)> {
        use Kind::*;
        let count = |kinds: &[Kind]| self.count(kinds);
        let total: u64 = self.kinds.values().map(|seen| seen.count).sum();
        let all_are = |kinds: &[Kind]| total == count(kinds);
        let any = |kinds: &[Kind]| kinds.iter().find_map(|kind| self.kinds.get(kind));
        let text = |why: String| Ok((DataType::Utf8View, why));

        if total == 0 {
            return text("no row that was looked at has a value".into());
        } else if all_are(&[TimeOfDay]) {
            return text("times of day".into());
        } else if any(&[TimeOfDay]).is_some() {
            let (_, odd) =
                self.kinds.iter().find(|(kind, _)| **kind != TimeOfDay).expect("not all are alike");
            let advice = format!(
                "give --type {name}=TIME if that is one too, --null {:?} if it means NULL, or --type {name}=VARCHAR",
                odd.value
            );
            return Err(refusal(name, format!("it has times of day, but {odd}"), advice));
        } else if let Some(code) = any(&[Code]).filter(|_| 2 * count(&TIMES) < total) {
            let why = format!("{code}, which would not be the same as a number");
            let is_mostly_fractions = 2 * count(&[Fraction, LongFraction]) > total;
            if (self.has_amounts || is_mostly_fractions) && 2 * count(&[Text]) < total {
                let advice =
                    format!("give --type {name}=DOUBLE for amounts, or --type {name}=VARCHAR for codes");
                return Err(refusal(name, why, advice));
            }
            return text(why);
        } else if all_are(&[Integer, LongInteger]) {
            return Ok((DataType::Int64, "whole numbers".into()));
        } else if all_are(&[Boolean]) || (all_are(&[LetterT, LetterF]) && self.kinds.len() == 2) {
            return Ok((DataType::Boolean, "true or false".into()));
        } else if all_are(&[Date]) {
            return Ok((DataType::Date32, "dates".into()));
        } else if all_are(&TIMES) {
            return Ok((TIMESTAMP, "dates with times".into()));
        } else if let Some(fraction) = any(&[Float, Fraction, LongFraction]).filter(|_| all_are(&NUMBERS)) {
            let Some(long) = any(&[LongInteger, LongFraction]) else {
                return Ok((DataType::Float64, fraction.to_string()));
            };
            let why = format!("{long}, which is too many digits for a DOUBLE");
            if self.digits.0 + self.digits.1 <= 38 && any(&[Float]).is_none() {
                return Ok((DataType::Decimal128(38, self.digits.1 as i8), why));
            }
            let advice = format!("give --type {name}=DOUBLE to round it, or --type {name}=VARCHAR");
            return Err(refusal(name, why, advice));
        }

        let (usual, words) =
            if count(&TIMES) > count(&NUMBERS) { (&TIMES[..], "dates") } else { (&NUMBERS[..], "numbers") };
        let (_, odd) = self.kinds.iter().rfind(|(kind, _)| !usual.contains(kind)).expect("not all are alike");
        let share = count(usual) as f64 / total as f64;
        // Whole numbers among many different texts are names too, like the 12 beside 12A and 14B.
        let may_be_names = self.texts.len() > FEW_TEXTS && count(usual) == count(&[Integer, LongInteger]);
        if share == 0.0 {
            return text("text".into());
        } else if let Some(nan) =
            any(&[Float]).filter(|it| it.count == count(usual) && it.value.eq_ignore_ascii_case("nan"))
        {
            // pandas writes this for a missing text.
            return text(format!("text; {nan}, which is kept unless you give --null {}", nan.value));
        } else if !self.has_only_marks() && share < if may_be_names { NEARLY_ALL } else { 0.5 } {
            return text(format!("some are {words}, but {odd}"));
        }
        let units = if odd.is_in_first_row && odd.count == 1 { UNITS_ADVICE } else { "" };
        let advice = format!(
            "give --null {:?} if that means NULL, or --type {name}=VARCHAR to keep it as text{units}",
            odd.value
        );
        Err(Error::user(
            ballpark_error::Code::BadValue,
            format!("column {name:?} is {words}, but {odd}; {advice}"),
        ))
    }
}
