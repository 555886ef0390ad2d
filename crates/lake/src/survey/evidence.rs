//! Choosing a type for a column of text: the first that keeps every value that was seen.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use itertools::Itertools;

use crate::read::values::{TIMESTAMP, date, double, is_code, nanoseconds, outgrows_double};

/// How R, pandas, spreadsheets and databases write NULL. Among text they are taken at their word: NA is also Namibia.
const USUAL_NULLS: [&str; 11] =
    ["NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "Null", "\\N", "None", "NaT"];
/// Where this share of a column is numbers or times, the rest is more likely a mistake than a reason for text.
const NEARLY_ALL: f64 = 0.9;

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
    /// A string of JSON is never a number, whatever it spells.
    pub fn of(value: &str, is_string: bool) -> Self {
        let is_digits = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
        match value {
            _ if !is_string && double(value).is_some() => match value.parse::<i64>() {
                _ if is_code(value) => Self::Code,
                Ok(_) if outgrows_double(value) => Self::LongInteger,
                Ok(_) => Self::Integer,
                Err(_) if is_digits(value) => Self::Code,
                Err(_) if value.contains(char::is_alphabetic) => Self::Float,
                Err(_) if outgrows_double(value) => Self::LongFraction,
                Err(_) => Self::Fraction,
            },
            _ if !is_string && ["true", "false"].iter().any(|it| it.eq_ignore_ascii_case(value)) => {
                Self::Boolean
            }
            "t" if !is_string => Self::LetterT,
            "f" if !is_string => Self::LetterF,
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

    pub fn is_number_or_time(self) -> bool {
        NUMBERS.contains(&self) || TIMES.contains(&self) || self == Self::Code
    }
}

/// How many values of a kind were seen, and the first.
struct Sighting {
    count: u64,
    value: String,
    place: String,
}

#[derive(Default)]
pub struct Evidence {
    kinds: BTreeMap<Kind, Sighting>,
    nulls: BTreeMap<&'static str, Sighting>,
    /// Where JSON first has a string with nothing in it.
    blank: Option<String>,
    /// The most digits before and after a point.
    digits: (usize, usize),
}

impl Evidence {
    /// `named_nulls` take the place of the usual ones.
    pub fn add(&mut self, value: &str, is_string: bool, named_nulls: &[String], place: impl Fn() -> String) {
        let value = value.trim_ascii();
        if value.is_empty() && is_string {
            self.blank.get_or_insert_with(&place);
        }
        if value.is_empty() || named_nulls.iter().any(|null| null == value) {
            return;
        }
        let first = || Sighting { count: 0, value: format!("{value:.60}"), place: place() };
        if let Some(null) = USUAL_NULLS.iter().find(|null| **null == value && named_nulls.is_empty()) {
            return self.nulls.entry(null).or_insert_with(first).count += 1;
        }
        let kind = Kind::of(value, is_string);
        if NUMBERS.contains(&kind) {
            let (whole, fraction) =
                value.trim_start_matches(['-', '+']).split_once('.').unwrap_or((value, ""));
            self.digits = (self.digits.0.max(whole.len()), self.digits.1.max(fraction.len()));
        }
        self.kinds.entry(kind).or_insert_with(first).count += 1;
    }

    /// What was seen in later rows.
    pub fn merge(&mut self, later: Self) {
        fn merge<K: Ord>(into: &mut BTreeMap<K, Sighting>, later: BTreeMap<K, Sighting>) {
            for (key, seen) in later {
                let count = seen.count;
                into.entry(key).or_insert(Sighting { count: 0, ..seen }).count += count;
            }
        }
        merge(&mut self.kinds, later.kinds);
        merge(&mut self.nulls, later.nulls);
        self.blank = self.blank.take().or(later.blank);
        self.digits = (self.digits.0.max(later.digits.0), self.digits.1.max(later.digits.1));
    }

    pub fn is_empty(&self) -> bool {
        self.kinds.is_empty() && self.nulls.is_empty()
    }

    pub fn has_values(&self) -> bool {
        !self.kinds.is_empty()
    }

    pub fn has_zones(&self) -> bool {
        self.kinds.contains_key(&Kind::ZonedTime)
    }

    /// The usual marks of NULL that were seen, and a remark on them.
    pub fn usual_nulls(&self) -> Option<(Vec<String>, String)> {
        let remarks = self.nulls.values().map(|seen| format!("{:?} (first in {})", seen.value, seen.place));
        let remark = format!("{} is read as NULL", remarks.format(" and "));
        (!self.nulls.is_empty()).then(|| (self.nulls.keys().map(|null| null.to_string()).collect(), remark))
    }

    /// A remark for a column that is not text.
    pub fn about_blanks(&self) -> String {
        self.blank.iter().map(|place| format!("\"\" (first in {place}) is read as NULL")).collect()
    }

    /// The type, and why.
    pub fn choose(&self, name: &str) -> Result<(DataType, String)> {
        use Kind::*;
        let count = |kinds: &[Kind]| {
            kinds.iter().filter_map(|kind| self.kinds.get(kind)).map(|it| it.count).sum::<u64>()
        };
        let total: u64 = self.kinds.values().map(|seen| seen.count).sum();
        let all_are = |kinds: &[Kind]| total == count(kinds);
        let any = |kinds: &[Kind]| kinds.iter().find_map(|kind| self.kinds.get(kind));
        let because = |seen: &Sighting| format!("{} has {:?}", seen.place, seen.value);
        let text = |why: String| Ok((DataType::Utf8View, why));

        if total == 0 {
            return text("no row that was looked at has a value".into());
        } else if let Some(code) = any(&[Code]) {
            return text(format!("{}, which would not be the same as a number", because(code)));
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
                return Ok((DataType::Float64, because(fraction)));
            };
            let why = format!("{}, which is too many digits for a DOUBLE", because(long));
            if self.digits.0 + self.digits.1 <= 38 && any(&[Float]).is_none() {
                return Ok((DataType::Decimal128(38, self.digits.1 as i8), why));
            }
            let advice = format!("give --type {name}=DOUBLE to round it, or --type {name}=VARCHAR");
            return Err(Error::user("bad_value", format!("column {name:?}: {why}; {advice}")));
        }

        let (usual, words) =
            if count(&TIMES) > count(&NUMBERS) { (&TIMES[..], "dates") } else { (&NUMBERS[..], "numbers") };
        let (_, odd) = self.kinds.iter().rfind(|(kind, _)| !usual.contains(kind)).expect("not all are alike");
        match count(usual) as f64 / total as f64 {
            0.0 => text("text".into()),
            share if share < NEARLY_ALL => text(format!("some are {words}, but {}", because(odd))),
            _ => {
                let advice = format!(
                    "give --null {:?} if that means NULL, or --type {name}=VARCHAR to keep it as text",
                    odd.value
                );
                Err(Error::user(
                    "bad_value",
                    format!("column {name:?} is {words}, but {}; {advice}", because(odd)),
                ))
            }
        }
    }
}
