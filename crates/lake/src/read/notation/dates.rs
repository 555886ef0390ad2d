//! Dates and times in other spellings than that of ISO 8601.

use std::ops::Range;
use std::sync::LazyLock;

use chrono::{NaiveDate, NaiveTime, TimeDelta};
use itertools::Itertools;
use regex::{Captures, Regex};

use crate::options::DateStyle;

/// The serial numbers by which spreadsheets count the days from 1990 to 2049.
pub const LIKELY_SERIALS: Range<f64> = 32874.0..54789.0;

/// In English, German, French, Spanish, Italian, Portuguese and Dutch.
const MONTHS: [&str; 12] = [
    "january januar jänner janvier enero gennaio janeiro januari",
    "february februar février febrero febbraio fevereiro februari",
    "march märz mrz mars marzo março maart mrt",
    "april avril abril aprile",
    "may mai mayo maggio maio mei",
    "june juni juin junio giugno junho",
    "july juli juillet julio luglio julho",
    "august août agosto augustus",
    "september septembre septiembre settembre setembro",
    "october oktober octobre octubre ottobre outubro",
    "november novembre noviembre novembro",
    "december dezember décembre diciembre dicembre dezembro",
];

/// Each names the three parts of a date `a`, `b` and `c`, in the order in which they are written.
static PATTERNS: LazyLock<[Regex; 6]> = LazyLock::new(|| {
    let weekday = r"(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\s+)?";
    let (name, ordinal, year) = ("[a-zäçéû]{3,10}", "(?:st|nd|rd|th|er)?", "[0-9]{4}|[0-9]{2}");
    let clock = r"(?<hour>[0-9]{1,2})(?:[:.](?<minute>[0-9]{2})(?:[:.](?<second>[0-9]{2}(?:[.,][0-9]+)?))?)?";
    // An offset settles the zone, whatever name stands beside it.
    let offset = r"(?:gmt|utc)?(?<offset>[-+][0-9:]+)(?: [a-z]{3,5}| \([a-z ]+\))?";
    let clock =
        format!(r"{clock}(?:\s*(?<half>[ap])\.?m\.?)?\s*(?:{offset}|(?<zone>[a-z]{{0,5}}|[a-z]+/[-a-z_/]+))");
    let time = format!(r"(?:(?:[T:]|,?\s+(?:(?:at|-)\s+)?){clock})?");
    let compact_clock = clock.replace("{1,2})", "{2})").replace("[:.]", "");
    let gap = r"(?:\sde\s|[-/.,\s]{0,2})";
    [
        format!(r"{weekday}(?<a>[0-9]{{1,4}})(?<one>[-/]|\. ?)(?<b>[0-9]{{1,2}})(?<two>[-/]|\. ?)(?<c>[0-9]{{1,4}})\.?{time}"),
        format!(r"{weekday}(?<a>[0-9]{{1,4}}){ordinal}{gap}(?<b>{name}){gap}(?<c>{year}){time}"),
        format!(r"{weekday}(?<a>{name}){gap}(?<b>[0-9]{{1,2}}){ordinal}[-/,\s]+(?<c>{year}){time}"),
        format!(r"{weekday}(?<a>{name})\s+(?<b>[0-9]{{1,2}})\s{clock}\s(?<c>[0-9]{{4}})"),
        format!(r"(?<a>[0-9]{{4}})[年년] ?(?<b>[0-9]{{1,2}})[月월] ?(?<c>[0-9]{{1,2}})[日일]{time}"),
        format!(r"(?<a>[0-9]{{4}})(?<b>[0-9]{{2}})(?<c>[0-9]{{2}})T{compact_clock}"),
    ]
    .map(|pattern| Regex::new(&format!("(?i)^{pattern}$")).expect("the patterns are fixed"))
});

/// A date, with what it would mean in each order of its parts. At least one order gives a day of the calendar.
pub struct WrittenDate {
    pub day_first: Option<NaiveDate>,
    pub month_first: Option<NaiveDate>,
    year_first: Option<NaiveDate>,
    pub has_short_year: bool,
    /// Whether its offset may be the end of a span, as in `08:00-10:00`.
    pub may_be_span: bool,
    /// What follows the day in ISO 8601, or nothing.
    time: String,
}

impl WrittenDate {
    pub fn parse(value: &str) -> Option<Self> {
        // A date that was copied from a web page often ends in a no-break space.
        let value = value.trim();
        let mut numbers = value.as_bytes().split(|byte| !byte.is_ascii_digit()).filter(|it| !it.is_empty());
        if value.len() > 80 || numbers.nth(1).is_none() {
            return None;
        }
        let found = PATTERNS.iter().find(|pattern| pattern.is_match(value))?.captures(value)?;
        let part = |name| found.name(name).map_or("", |it| it.as_str());
        let (a, b, c, separator) = (part("a"), part("b"), part("c"), part("one"));
        let is_name = |part: &str| part.starts_with(char::is_alphabetic);
        let starts_with_year = a.len() == 4 && !is_name(a);
        let has_short_year = !starts_with_year && c.len() != 4;
        let is_version = has_short_year && separator == "." && (a.len(), b.len()) != (2, 2);
        if separator != part("two") || is_version {
            return None;
        }
        let [day_first, month_first, year_first] = match () {
            _ if starts_with_year => [day(a, b, c); 3],
            _ if is_name(a) => [day(c, a, b); 3],
            _ if is_name(b) && !has_short_year => [day(c, b, a); 3],
            _ if is_name(b) => [day(c, b, a), day(c, b, a), day(a, b, c)],
            _ => [day(c, b, a), day(c, a, b), day(a, b, c)],
        };
        day_first.or(month_first).or(year_first)?;
        let span = || format!(" {}:{}{}", part("hour"), part("minute"), part("offset"));
        let may_be_span =
            part("offset").starts_with('-') && part("offset").contains(':') && value.ends_with(&span());
        Some(Self { day_first, month_first, year_first, has_short_year, may_be_span, time: time_of(&found)? })
    }

    /// With no order given, it is read only if the order makes no difference.
    pub fn iso(&self, style: Option<DateStyle>) -> Option<String> {
        let day = match style {
            Some(DateStyle::Dmy) => self.day_first,
            Some(DateStyle::Mdy) => self.month_first,
            Some(DateStyle::Ymd) => self.year_first,
            _ => self.day_first.filter(|_| self.day_first == self.month_first && !self.has_short_year),
        };
        Some(format!("{}{}", day?, self.time))
    }

    /// For telling a date from a time, which does not depend on the order.
    pub fn iso_in_any_order(&self) -> String {
        let mut orders = [DateStyle::Dmy, DateStyle::Mdy, DateStyle::Ymd].into_iter();
        orders.find_map(|order| self.iso(Some(order))).expect("some order gives a day")
    }
}

fn day(year: &str, month: &str, day: &str) -> Option<NaiveDate> {
    let year = match (year.len(), year.parse().ok()?) {
        (4, year @ 1000..) => year,
        // The centuries are those of POSIX's strptime.
        (2, year @ 69..) => 1900 + year,
        (2, year) => 2000 + year,
        _ => return None,
    };
    let month = month.parse().ok().or_else(|| month_named(month))?;
    NaiveDate::from_ymd_opt(year, month, day.parse().ok().filter(|_| day.len() <= 2)?)
}

/// The one month that has a name which starts so.
fn month_named(start: &str) -> Option<u32> {
    let start = start.to_lowercase();
    let fitting =
        (1..).zip(MONTHS).filter(|(_, names)| names.split(' ').any(|name| name.starts_with(&start)));
    fitting.map(|(month, _)| month).exactly_one().ok()
}

fn time_of(found: &Captures) -> Option<String> {
    let Some(hour) = found.name("hour") else { return Some(String::new()) };
    let hour = match (hour.as_str().parse::<u32>().ok()?, found.name("half").map(|it| it.as_str())) {
        (hour, None) => hour,
        (hour @ ..=12, Some("a" | "A")) => hour % 12,
        (hour @ 1..=12, Some(_)) => hour % 12 + 12,
        _ => return None,
    };
    // Without AM or PM, a lone number after a date need not be an hour.
    let minute = found.name("minute").map(|it| it.as_str()).or(found.name("half").map(|_| "00"))?;
    let second = found.name("second").map_or("00", |it| it.as_str()).replace(',', ".");
    let zone = found.name("offset").or(found.name("zone"))?.as_str();
    Some(format!("T{hour:02}:{minute}:{second}{zone}"))
}

/// A spreadsheet's count of days, to the nearest second. Before March 1900 spreadsheets disagree about it.
pub fn from_serial(number: &str, counts_from_1904: bool) -> Option<String> {
    const FIRST_OF_1904: f64 = 1462.0;
    let days = number.parse::<f64>().ok()? + if counts_from_1904 { FIRST_OF_1904 } else { 0.0 };
    let days = Some(days).filter(|days| (61.0..2_958_466.0).contains(days))?;
    let epoch = NaiveDate::from_ymd_opt(1899, 12, 30)?.and_time(NaiveTime::MIN);
    let time = epoch + TimeDelta::seconds((days * 86_400.0).round() as i64);
    Some(if days.fract() == 0.0 { time.date().to_string() } else { time.to_string() })
}
