//! Times cut back to the start of their minute, day or month, by arithmetic; and intervals.
//!
//! Cut times are the commonest group and join keys, so they are computed for every row. Arrow and DataFusion turn
//! each time into a calendar date to do it, which costs more than reading the row. Here a period of fixed
//! length is a division, and a month is found once for each day that a batch spans.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, Date32Array, Int64Array, IntervalMonthDayNanoArray,
    TimestampMicrosecondArray,
};
use arrow::compute::{cast, max, min, try_binary};
use arrow::datatypes::{
    DataType, DurationMicrosecondType, Float64Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use arrow::error::ArrowError;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::vectorized;
use chrono::{Datelike, NaiveDate};

pub const SECOND: i64 = 1_000_000;
pub const DAY: i64 = 86_400 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Period {
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Months(u32),
}

impl Period {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name.to_lowercase().as_str() {
            "second" => Self::Second,
            "minute" => Self::Minute,
            "hour" => Self::Hour,
            "day" => Self::Day,
            "week" => Self::Week,
            "month" => Self::Months(1),
            "quarter" => Self::Months(3),
            "year" => Self::Months(12),
            _ => return None,
        })
    }

    /// In microseconds, and for months at least.
    pub fn length(self) -> i64 {
        match self {
            Self::Second => SECOND,
            Self::Minute => 60 * SECOND,
            Self::Hour => 3_600 * SECOND,
            Self::Day => DAY,
            Self::Week => 7 * DAY,
            Self::Months(months) => i64::from(months) * 28 * DAY,
        }
    }

    /// `None` beyond the ends of the calendar.
    pub fn start(self, time: i64) -> Option<i64> {
        match self {
            Self::Months(months) => {
                let date = NaiveDate::from_epoch_days(time.div_euclid(DAY) as i32)?;
                let first = NaiveDate::from_ymd_opt(date.year(), date.month0() / months * months + 1, 1)?;
                Some(i64::from(first.to_epoch_days()) * DAY)
            }
            // Weeks begin on Monday, and 1970 on a Thursday.
            Self::Week => time.checked_sub(time.checked_add(3 * DAY)?.rem_euclid(self.length())),
            _ => time.checked_sub(time.rem_euclid(self.length())),
        }
    }

    pub fn starts(self, times: &ArrayRef) -> Result<ArrayRef> {
        let times = times.as_primitive::<TimestampMicrosecondType>();
        // Each length is written out, so that the division is by a constant.
        let floor = |time: i64, length: i64| time.wrapping_sub(time.rem_euclid(length));
        let outside = || Error::user(Code::BadValue, "a timestamp lies outside the calendar");
        let starts: TimestampMicrosecondArray = match self {
            Self::Minute => times.unary(|time| floor(time, 60 * SECOND)),
            Self::Hour => times.unary(|time| floor(time, 3_600 * SECOND)),
            Self::Day => times.unary(|time| floor(time, DAY)),
            _ => {
                let [first, last] = ends(times).map(|time| time.div_euclid(DAY));
                if self.length() < DAY || last - first >= times.len() as i64 {
                    return Ok(Arc::new(times.try_unary::<_, TimestampMicrosecondType, _>(|time| {
                        self.start(time).ok_or_else(outside)
                    })?));
                }
                let by_day =
                    (first..=last).map(|day| self.start(day.saturating_mul(DAY)).ok_or_else(outside));
                let by_day = by_day.collect::<Result<Vec<_>>>()?;
                // A segment spans a few weeks, so its rows are often all of one month.
                if by_day[0] == by_day[by_day.len() - 1] {
                    return Ok(Arc::new(TimestampMicrosecondArray::new(
                        vec![by_day[0]; times.len()].into(),
                        times.nulls().cloned(),
                    )));
                }
                // What lies under a NULL may be any number.
                times.unary(|time| by_day.get((time.div_euclid(DAY) - first) as usize).copied().unwrap_or(0))
            }
        };
        Ok(Arc::new(starts))
    }
}

/// The first and the last of some times, or zeros if there are none.
fn ends(times: &TimestampMicrosecondArray) -> [i64; 2] {
    if times.null_count() > 0 || times.is_empty() {
        return [min(times), max(times)].map(Option::unwrap_or_default);
    }
    vectorized(
        #[inline(always)]
        || {
            times
                .values()
                .iter()
                .fold([i64::MAX, i64::MIN], |[first, last], &time| [first.min(time), last.max(time)])
        },
    )
}

pub fn dates(times: &ArrayRef) -> ArrayRef {
    let dates: Date32Array =
        times.as_primitive::<TimestampMicrosecondType>().unary(|time| time.div_euclid(DAY) as i32);
    Arc::new(dates)
}

/// Texts as dates or timestamps, or NULL. DuckDB knows more spellings than Arrow, so a text that it might read is
/// an error rather than a NULL.
pub fn read(texts: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let times = cast(texts, to)?;
    if times.null_count() == texts.null_count() {
        return Ok(times);
    }
    let texts = cast(texts, &DataType::Utf8View)?;
    let mut unread = texts.as_string_view().iter().enumerate().filter(|(at, _)| times.is_null(*at));
    match unread.find_map(|(_, text)| text.filter(|text| may_be_time(text))) {
        Some(text) => Err(Error::user(
            Code::Unsupported,
            format!(
                "'{text:.40}' may be a time, but its spelling is not supported; write 2024-02-29 or 2024-02-29 13:05:00"
            ),
        )),
        None => Ok(times),
    }
}

/// Whether it begins with a year, a month and a day of that month, or is a word for a time.
fn may_be_time(text: &str) -> bool {
    let text = text.trim().trim_start_matches('-');
    let mut numbers = text.split(|it: char| !it.is_ascii_digit()).map(|digits| digits.parse::<u32>().ok());
    match [(); 3].map(|()| numbers.next().flatten()) {
        // The calendar repeats every 400 years.
        [Some(year), Some(month), Some(day)] => {
            NaiveDate::from_ymd_opt((year % 400) as i32, month, day).is_some()
        }
        _ => ["inf", "infinity", "epoch"].iter().any(|word| text.eq_ignore_ascii_case(word)),
    }
}

/// Takes intervals and whole numbers.
pub fn stretched(args: &[ArrayRef]) -> Result<ArrayRef> {
    let spans = cast(&args[0], &IntervalMonthDayNanoType::DATA_TYPE)?;
    let times = cast(&args[1], &DataType::Int64)?;
    let stretch = |span: IntervalMonthDayNano, times: i64| {
        let part = |part: i32| i32::try_from(times.checked_mul(part.into())?).ok();
        Some(IntervalMonthDayNano::new(
            part(span.months)?,
            part(span.days)?,
            span.nanoseconds.checked_mul(times)?,
        ))
    };
    let stretched: IntervalMonthDayNanoArray = try_binary(
        spans.as_primitive::<IntervalMonthDayNanoType>(),
        times.as_primitive::<Int64Type>(),
        |span, times| {
            stretch(span, times).ok_or_else(|| ArrowError::ArithmeticOverflow("an interval".into()))
        },
    )?;
    Ok(cast(&stretched, args[0].data_type())?)
}

/// Intervals as DuckDB compares them, in microseconds. A month has 30 days.
pub fn lengths(spans: &ArrayRef) -> Result<Int64Array> {
    if matches!(spans.data_type(), DataType::Duration(_)) {
        let spans = cast(spans, &DurationMicrosecondType::DATA_TYPE)?;
        return Ok(spans.as_primitive::<DurationMicrosecondType>().reinterpret_cast());
    }
    let length = |span: IntervalMonthDayNano| {
        let days = 30 * i64::from(span.months) + i64::from(span.days);
        days.saturating_mul(DAY).saturating_add(span.nanoseconds / 1000)
    };
    Ok(cast(spans, &IntervalMonthDayNanoType::DATA_TYPE)?
        .as_primitive::<IntervalMonthDayNanoType>()
        .unary(length))
}

/// Intervals of the same lengths, as whole days and less than a day.
pub fn in_days(spans: &ArrayRef) -> Result<ArrayRef> {
    let split = |length: i64| IntervalMonthDayNano::new(0, (length / DAY) as i32, length % DAY * 1000);
    let split = lengths(spans)?.unary::<_, IntervalMonthDayNanoType>(split);
    if spans.as_primitive_opt().is_some_and(|spans| *spans != split) {
        let message = "intervals with months, or with over 24 hours, cannot be ranked here; write them in days, \
                       or take EXTRACT(epoch FROM ..) of them";
        return Err(Error::user(Code::Unsupported, message));
    }
    Ok(Arc::new(split))
}

/// Here each twelve months are a year of 365.25 days.
pub fn seconds(spans: &ArrayRef) -> Result<ArrayRef> {
    let seconds = |span: IntervalMonthDayNano| {
        let days =
            365.25 * f64::from(span.months / 12) + f64::from(span.months % 12 * 30) + f64::from(span.days);
        days * 86_400.0 + span.nanoseconds as f64 / 1e9
    };
    let spans = cast(spans, &IntervalMonthDayNanoType::DATA_TYPE)?;
    Ok(Arc::new(spans.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Float64Type>(seconds)))
}
