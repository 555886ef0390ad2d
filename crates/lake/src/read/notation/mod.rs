//! Numbers and dates as people write them, such as `$1,200.75` and `28.09.2026`.
//!
//! The survey settles one [`Notation`] for each column. A value that is not in the plain spelling is rewritten to it under
//! that notation, and then parsed like any other, so plain values pay nothing for this module.

mod amounts;
mod dates;

use serde::{Deserialize, Serialize};

pub use self::amounts::{Amount, LEDGER_SIDES, PERCENT, may_be_same_unit, may_group_thousands};
pub use self::dates::{LIKELY_SERIALS, WrittenDate};
use crate::options::{DateStyle, DecimalMark, Percent};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notation {
    pub decimals: Decimals,
    /// The only currency or percent sign that an amount may have.
    pub unit: String,
    pub percent: Option<Percent>,
    pub dates: Option<DateStyle>,
    /// A year of two digits may stand anywhere in a date, so it is read only in an order that the user gave.
    pub has_short_years: bool,
    /// Whether `08:00-10:00` is a time with an offset, which only the user can say.
    #[serde(default)]
    pub has_short_offsets: bool,
    /// Whether texts lose the spaces around them.
    pub trims: bool,
    /// Whether texts are written as [formulas](formula_text).
    #[serde(default)]
    pub has_formulas: bool,
    /// Whether serial numbers of days do so. Each workbook says that for itself.
    #[serde(skip)]
    pub counts_from_1904: bool,
}

/// A file that is made for Excel writes `="01234"`, so that it keeps the zero.
pub fn formula_text(value: &str) -> Option<&str> {
    value.strip_prefix("=\"")?.strip_suffix('"').filter(|text| !text.contains('"'))
}

/// What is known of a column's decimal separator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Decimals {
    /// Nothing speaks against a point. `1.200` is a fraction, and `1,200` is not read.
    #[default]
    Plain,
    /// The file may use either, so neither `1.200` nor `1,200` is read.
    Unknown,
    Known(DecimalMark),
}

impl Notation {
    /// Whether a point in a plain number is sure to be its decimal separator.
    pub fn has_plain_points(&self) -> bool {
        matches!(self.decimals, Decimals::Plain | Decimals::Known(DecimalMark::Point))
    }

    /// The number in its plain spelling, if this notation leaves no doubt about it.
    pub fn number(&self, value: &str) -> Option<String> {
        let read = |mark| Amount::parse(value, mark);
        let amount = match self.decimals {
            Decimals::Known(mark) => read(mark)?,
            _ => read(DecimalMark::Point)
                .filter(|it| read(DecimalMark::Comma).is_none_or(|other| other == *it))?,
        };
        let is_foreseen = match amount.unit {
            PERCENT => self.percent.is_some() && ["", PERCENT].contains(&&*self.unit),
            unit => unit.is_empty() || may_be_same_unit(unit, &self.unit),
        };
        is_foreseen.then(|| amount.plain(self.percent))
    }

    /// The date or time in its ISO 8601 spelling, if this notation leaves no doubt about it.
    pub fn date(&self, value: &str) -> Option<String> {
        match WrittenDate::parse(value) {
            Some(date) if date.has_short_year && !self.has_short_years => None,
            Some(date) if date.may_be_span && !self.has_short_offsets => None,
            Some(date) => date.iso(self.dates),
            None => self.serial(&self.number(value)?),
        }
    }

    /// The same for a number in its plain spelling.
    pub fn serial(&self, number: &str) -> Option<String> {
        dates::from_serial(number, self.counts_from_1904).filter(|_| self.dates == Some(DateStyle::Serial))
    }
}
