//! What a cell's format says of its number. A workbook stores dates, times and codes as numbers too.

use std::sync::LazyLock;

use chrono::{Datelike, NaiveDate, NaiveTime, TimeDelta};
use regex::Regex;

use super::CellKind;

#[derive(Clone, Debug, PartialEq)]
pub enum Format {
    /// A duration is one too, of days.
    Number,
    Date,
    Time,
    /// Zeros, and perhaps dashes or spaces, as in `00000-0000`. Each zero is a place that always has a digit.
    Code(String),
}

impl Format {
    /// As ECMA-376 numbers them, with those of East Asia and Thailand.
    pub fn built_in(id: u32) -> Self {
        match id {
            18..=21 | 32..=35 | 45 | 47 | 75 | 76 | 78 | 80 => Self::Time,
            14..=17 | 22 | 27..=31 | 36 | 50..=58 | 71..=74 | 77 | 81 => Self::Date,
            _ => Self::Number,
        }
    }

    /// Of one such as `dd.mm.yyyy;@`. Its first section is that of positive numbers.
    pub fn custom(code: &str) -> Self {
        static NO_FIELD: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r#""[^"]*"|[\\_*].|\[[^\]]*\]|general|e[-+]|am/pm"#).expect("the pattern is fixed")
        });
        let code = code.to_lowercase();
        let fields = NO_FIELD.replace_all(&code, "");
        let fields = fields.split(';').next().unwrap_or_default();
        // A condition may come first, as in the `[<=99999]00000;00000\-0000` of ZIP codes.
        let shown = code.split(';').next().and_then(|it| it.rsplit(']').next()).unwrap_or_default();
        let shown = shown.replace(['\\', '"'], "");
        if ["[h", "[m]", "[mm]", "[s"].iter().any(|elapsed| code.contains(elapsed)) {
            Self::Number
        } else if fields.contains(['d', 'y']) {
            Self::Date
        } else if fields.contains(['h', 's']) {
            Self::Time
        } else if fields.contains('m') {
            Self::Date
        } else if shown.starts_with('0')
            && shown.trim().len() > 1
            && shown.chars().all(|it| "0- ".contains(it))
        {
            Self::Code(shown.trim().into())
        } else {
            Self::Number
        }
    }

    pub fn read(&self, number: f64, counts_from_1904: bool) -> (CellKind, String) {
        match self {
            Self::Time if (0.0..=1.0).contains(&number) => (CellKind::TimeOfDay, time_of_day(number)),
            Self::Date | Self::Time => match date(number, counts_from_1904) {
                Some(date) => (CellKind::Date, date),
                None => (CellKind::Text, format!("#DATE({number})!")),
            },
            Self::Code(places) if number >= 0.0 && number.fract() == 0.0 => {
                (CellKind::Text, code(number, places))
            }
            _ => (CellKind::Number, plain(number)),
        }
    }
}

/// Excel keeps 15 digits of a fraction, and shows the 0.30000000000000004 of a formula as 0.3.
fn plain(number: f64) -> String {
    if number.abs() >= i64::MAX as f64 {
        format!("{number:e}")
    } else if number.fract() == 0.0 {
        (number as i64).to_string()
    } else {
        format!("{number:.14e}").parse().unwrap_or(number).to_string()
    }
}

/// A spreadsheet's finest unit is the millisecond. A sum of hours may fall just short of one.
fn span(days: f64) -> Option<TimeDelta> {
    TimeDelta::try_milliseconds((days * 86_400_000.0).round() as i64)
}

fn time_of_day(days: f64) -> String {
    let time = span(days).filter(|it| it.num_days() == 0);
    time.map_or("24:00:00".into(), |it| (NaiveTime::MIN + it).to_string())
}

/// Excel's calendar has a day 0 of January 1900 and a February 29, which are no dates. Other programs count on below 0.
fn date(days: f64, counts_from_1904: bool) -> Option<String> {
    let day_zero = match days {
        _ if counts_from_1904 => NaiveDate::from_ymd_opt(1904, 1, 1),
        1.0..60.0 => NaiveDate::from_ymd_opt(1899, 12, 31),
        ..0.0 | 61.0.. => NaiveDate::from_ymd_opt(1899, 12, 30),
        _ => None,
    };
    let time = day_zero?.and_time(NaiveTime::MIN).checked_add_signed(span(days)?)?;
    let text = if time.time() == NaiveTime::MIN { time.date().to_string() } else { time.to_string() };
    (1..=9999).contains(&time.year()).then_some(text)
}

/// The digits fill the places from the right, and any more go in front.
fn code(number: f64, places: &str) -> String {
    let mut digits = format!("{:.0}", number.abs());
    let filled = places.chars().rev().map(|it| if it == '0' { digits.pop().unwrap_or('0') } else { it });
    let filled = Vec::from_iter(filled);
    digits.extend(filled.iter().rev());
    digits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_what_its_format_shows() {
        for (format, number, shown) in [
            ("General", 0.1 + 0.2, "0.3"),
            ("0.00E+00", 1e20, "1e20"),
            (r#"#,##0 "days";[Red]\-0"#, 45.0, "45"),
            (r"0\ \m", 45.0, "45"),
            ("[$USD] 0", 7.0, "7"),
            ("[h]:mm", 1.5, "1.5"),
            ("00000", 1234.0, "01234"),
            ("00000", 123456.0, "123456"),
            ("00000", 1.5, "1.5"),
            (r"00000\-0000", 12345678.0, "01234-5678"),
            (r"[<=99999]00000;00000\-0000", 501.0, "00501"),
            ("[$-409]h:mm AM/PM;@", 12.5 / 24.0, "12:30:00"),
            ("hh:mm", 1.0, "24:00:00"),
            ("hh:mm", 46023.25, "2026-01-01 06:00:00"),
            ("mmm", 46023.0, "2026-01-01"),
            ("DD.MM.YYYY", 1.0, "1900-01-01"),
            ("DD.MM.YYYY", -1.0, "1899-12-29"),
            ("DD.MM.YYYY", 0.0, "#DATE(0)!"),
            ("DD.MM.YYYY", 1e9, "#DATE(1000000000)!"),
        ] {
            assert_eq!(Format::custom(format).read(number, false).1, shown, "{format}");
        }
    }
}
