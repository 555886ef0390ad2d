//! Time zones in SQL. Their rules come from `ballpark_timezone`, and no zone's name may reach Arrow's older ones.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, StringViewArray, TimestampMicrosecondArray};
use arrow::compute::kernels::cmp::eq;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType};
use ballpark_error::{Code, Error, Result};
use ballpark_timezone::Zone;
use chrono::{DateTime, Datelike, Months};
use datafusion::common::{ScalarValue, not_impl_err};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;

use super::adapt::Adapter;
use super::spans::INTERVAL;
use super::spelling::read_time;
use super::{DAY, Period, Spelling, TIMESTAMP};

/// `time_in_zone(instant, zone)`, which `AT TIME ZONE` is written out as. Each row may have a zone of its own.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct TimeInZone;

impl TimeInZone {
    pub fn of(instant: Expr, zone: &str) -> Expr {
        ScalarUDF::from(Self).call(vec![instant, lit(ScalarValue::Utf8View(Some(zone.into())))])
    }
}

impl ScalarUDFImpl for TimeInZone {
    fn name(&self) -> &str {
        "time_in_zone"
    }

    fn signature(&self) -> &Signature {
        static TYPES: LazyLock<Signature> =
            LazyLock::new(|| Signature::exact(vec![TIMESTAMP, DataType::Utf8View], Volatility::Immutable));
        &TYPES
    }

    fn is_strict(&self) -> bool {
        true
    }

    fn return_type(&self, _: &[DataType]) -> Planned<DataType> {
        Ok(TIMESTAMP)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Planned<ColumnarValue> {
        let instants = call.args[0].to_array(call.number_rows)?;
        let instants = instants.as_primitive::<TimestampMicrosecondType>();
        let times = match &call.args[1] {
            ColumnarValue::Scalar(name) if let Some(Some(name)) = name.try_as_str() => {
                let zone = Zone::named(name)?;
                instants.try_unary(|instant| local_time(&zone, instant))?
            }
            names => local_times(instants, names.to_array(call.number_rows)?.as_string_view().iter())?,
        };
        Ok(ColumnarValue::Array(Arc::new(times)))
    }
}

fn local_time(zone: &Zone, instant: i64) -> Result<i64> {
    if is_infinite(instant) { Ok(instant) } else { zone.local_time(instant).ok_or_else(outside) }
}

fn instant_of(zone: &Zone, time: i64) -> Result<i64> {
    if is_infinite(time) { Ok(time) } else { zone.instant_of(time).ok_or_else(outside) }
}

fn is_infinite(time: i64) -> bool {
    time.saturating_abs() == i64::MAX
}

fn outside() -> Error {
    Error::user(Code::Overflow, "a local time lies outside the calendar")
}

/// What a session's zone is written out as. That is the last argument of each, and a constant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum InZone {
    /// Of a local time, or of a text, which may have a zone of its own.
    Instant,
    /// An instant and an interval, whose months and days are added by the zone's clocks.
    Sum,
    /// These keep the offset of their instant, so an hour that the clocks repeat stays two hours.
    StartOfMinute,
    StartOfHour,
    /// An instant as its local time and its offset.
    Text,
    /// A text that names an instant, as one of its local time. Any other stays as it is.
    LocalText,
    /// NULLIF of a local time and an instant.
    NullIf,
}

impl InZone {
    pub const ALL: [Self; 7] = [
        Self::LocalText,
        Self::NullIf,
        Self::Instant,
        Self::Sum,
        Self::StartOfMinute,
        Self::StartOfHour,
        Self::Text,
    ];

    pub fn of(self, mut args: Vec<Expr>, zone: &str) -> Expr {
        args.push(lit(zone));
        ScalarUDF::from(self).call(args)
    }

    /// Of a comparison between the [`Self::Instant`] of a timestamp and a constant. It compares their local times, wherever that
    /// comes to the same, and so can rule out segments.
    pub fn compare_locally(value: &mut Expr, constant: &mut Expr) {
        if let Expr::ScalarFunction(call) = value
            && let [time, Expr::Literal(ScalarValue::Utf8(Some(zone)), _)] = &mut call.args[..]
            && let Expr::Literal(ScalarValue::TimestampMicrosecond(Some(instant), None), _) = constant
            && let Ok(zone) = Zone::named(zone)
            && !zone.changes_near(*instant)
            && let Ok(local) = local_time(&zone, *instant)
        {
            (*instant, *value) = (local, std::mem::take(time));
        }
    }

    fn compute(self, args: &[ArrayRef], zone: &Zone) -> Result<ArrayRef> {
        let texts = || cast(&args[0], &DataType::Utf8View).map(|it| it.as_string_view().clone());
        let times =
            || cast(&args[0], &TIMESTAMP).map(|it| it.as_primitive::<TimestampMicrosecondType>().clone());
        let start = |period: Period, instant: i64| {
            instant.checked_sub(local_time(zone, instant)?.rem_euclid(period.length())).ok_or_else(outside)
        };
        let instants: TimestampMicrosecondArray = match self {
            Self::Instant if args[0].data_type().is_string() => {
                let read = |text: &str| match read_time(text)? {
                    (instant, true) => Ok(instant),
                    (local, false) => instant_of(zone, local),
                };
                texts()?.iter().map(|text| text.map(read).transpose()).collect::<Result<_>>()?
            }
            Self::Instant => times()?.try_unary(|time| instant_of(zone, time))?,
            Self::StartOfMinute => times()?.try_unary(|instant| start(Period::Minute, instant))?,
            Self::StartOfHour => times()?.try_unary(|instant| start(Period::Hour, instant))?,
            Self::NullIf => {
                let are_equal = eq(&Self::Instant.compute(args, zone)?, &cast(&args[1], &TIMESTAMP)?)?;
                return Ok(nullif(&args[0], &are_equal)?);
            }
            Self::LocalText => {
                let local = |text: &str| match read_time(text) {
                    Ok((instant, true)) => local_text(zone, instant),
                    _ => Ok(text.into()),
                };
                let texts: Result<StringViewArray> =
                    texts()?.iter().map(|it| it.map(local).transpose()).collect();
                return Ok(Arc::new(texts?));
            }
            Self::Sum => {
                let (times, spans) = (times()?, cast(&args[1], &INTERVAL)?);
                let pairs = times.iter().zip(spans.as_primitive::<IntervalMonthDayNanoType>());
                let sums =
                    pairs.map(|(instant, span)| Some(sum(zone, instant?, span?, drop).ok_or_else(outside)));
                sums.map(Option::transpose).collect::<Result<_>>()?
            }
            Self::Text => {
                let times = times()?;
                let texts = times.iter().map(|instant| instant.map(|it| text(zone, it)).transpose());
                return Ok(Arc::new(texts.collect::<Result<StringViewArray>>()?));
            }
        };
        Ok(Arc::new(instants))
    }
}

/// `pass` is shown each instant and local time that is converted on the way.
pub(super) fn sum(
    zone: &Zone,
    mut instant: i64,
    span: IntervalMonthDayNano,
    mut pass: impl FnMut([i64; 3]),
) -> Option<i64> {
    let mut by_clocks = |add: &dyn Fn(i64) -> Option<i64>| {
        let local = zone.local_time(instant)?;
        let moved = add(local)?;
        pass([instant, local, moved]);
        zone.instant_of(moved).map(|it| instant = it)
    };
    if span.months != 0 {
        let add = if span.months > 0 { DateTime::checked_add_months } else { DateTime::checked_sub_months };
        let months = Months::new(span.months.unsigned_abs());
        by_clocks(&|time| Some(add(DateTime::from_timestamp_micros(time)?, months)?.timestamp_micros()))?;
    }
    if span.days != 0 {
        by_clocks(&|time| time.checked_add(DAY.checked_mul(span.days.into())?))?;
    }
    instant.checked_add(span.nanoseconds / 1000)
}

/// All the pairs of microseconds by which two spans can move one instant. They change only where a time on the way meets a change of the clocks, or
/// one of the last days of a month, so this goes from one such place to the next. No clock was changed before 1840, and by 2120 the rules only repeat.
pub fn lengths_in(zone: &Zone, spans: [IntervalMonthDayNano; 2]) -> Result<BTreeSet<[i128; 2]>> {
    const YEAR: i64 = 366 * DAY;
    const MOST_YEARS: i64 = 1_000;
    let years = spans.map(|it| (i64::from(it.months) / 12).abs() + (i64::from(it.days) / 365).abs());
    let years = years[0].max(years[1]);
    if years > MOST_YEARS {
        let message =
            format!("outside UTC, a RANGE over instants may span {MOST_YEARS} years; write UNBOUNDED");
        return Err(Error::user(Code::Unsupported, message));
    }
    let (mut instant, mut lengths) = (-(130 + years) * YEAR, BTreeSet::new());
    while instant < (150 + years) * YEAR {
        ballpark_memory::carry_on()?;
        let mut step = YEAR;
        if spans.iter().any(|it| it.months != 0) {
            let local = local_time(zone, instant)?;
            let day = DateTime::from_timestamp_micros(local).ok_or_else(outside)?.day();
            step = i64::from(29 - day.min(28)) * DAY - local.rem_euclid(DAY);
        }
        let mut length = |span| {
            let shorten =
                |times: [i64; 3]| step = times.map(|it| zone.steady_for(it)).into_iter().fold(step, i64::min);
            sum(zone, instant, span, shorten).map(|moved| i128::from(moved - instant)).ok_or_else(outside)
        };
        lengths.insert([length(spans[0])?, length(spans[1])?]);
        instant += step;
    }
    Ok(lengths)
}

fn text(zone: &Zone, instant: i64) -> Result<String> {
    Ok(local_text(zone, instant)? + &zone.offset_text(instant))
}

fn local_text(zone: &Zone, instant: i64) -> Result<String> {
    let time = DateTime::from_timestamp_micros(local_time(zone, instant)?).ok_or_else(outside)?;
    Ok(Spelling::OfTime.respell(&time.naive_utc().to_string())?.into_owned())
}

impl ScalarUDFImpl for InZone {
    fn name(&self) -> &str {
        match self {
            Self::Instant => "instant_in_zone",
            Self::Sum => "add_in_zone",
            Self::StartOfMinute => "minute_in_zone",
            Self::StartOfHour => "hour_in_zone",
            Self::Text => "text_in_zone",
            Self::LocalText => "local_text_in_zone",
            Self::NullIf => "nullif_in_zone",
        }
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn is_strict(&self) -> bool {
        *self != Self::NullIf
    }

    fn return_type(&self, types: &[DataType]) -> Planned<DataType> {
        Ok(match self {
            Self::Text | Self::LocalText => DataType::Utf8View,
            Self::NullIf => types[0].clone(),
            _ => TIMESTAMP,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Planned<ColumnarValue> {
        let [args @ .., ColumnarValue::Scalar(ScalarValue::Utf8(Some(zone)))] = &call.args[..] else {
            return Err(Error::bug("a session's zone is no constant").into());
        };
        let args = args.iter().map(|it| it.to_array(call.number_rows)).collect::<Planned<Vec<_>>>()?;
        Ok(ColumnarValue::Array(self.compute(&args, &Zone::named(zone)?)?))
    }
}

fn local_times<'a>(
    instants: &TimestampMicrosecondArray,
    names: impl Iterator<Item = Option<&'a str>>,
) -> Result<TimestampMicrosecondArray> {
    // Finding a zone takes a lock that all threads share, so each is found once for the batch.
    let mut zones = HashMap::new();
    let times = instants.iter().zip(names).map(|row| {
        let (Some(instant), Some(name)) = row else { return Ok(None) };
        let zone = match zones.entry(name) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Zone::named(name)?),
        };
        local_time(zone, instant).map(Some)
    });
    times.collect()
}

impl Adapter {
    /// Some of DataFusion's functions read a text as a time by themselves. A zone that it names is resolved first.
    pub fn resolve_zone_names(&self, expr: &mut Expr) -> Planned<()> {
        // The default of LAG or LEAD.
        if let Expr::WindowFunction(call) = expr
            && let [value, _, default @ ..] = call.params.args.as_mut_slice()
            && self.type_of(value).is_temporal()
        {
            self.respell_texts(default, Spelling::ForZoneName);
        }
        let Expr::ScalarFunction(call) = expr else { return Ok(()) };
        let times = match (call.func.name(), call.args.as_mut_slice()) {
            ("from_unixtime", [_, _]) => {
                return not_impl_err!(
                    "from_unixtime takes no zone; write to_timestamp(..) AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Oslo'"
                );
            }
            (name, [time, formats @ ..])
                if name.starts_with("to_timestamp") || ["to_date", "to_unixtime"].contains(&name) =>
            {
                self.respell_texts(formats, Spelling::ForTimeFormat);
                std::slice::from_mut(time)
            }
            ("to_char", [time, _]) => std::slice::from_mut(time),
            ("date_part" | "date_bin", [_, times @ ..]) => times,
            ("nvl2", [_, values @ ..]) if values.iter().any(|value| self.type_of(value).is_temporal()) => {
                values
            }
            _ => return Ok(()),
        };
        self.respell_texts(times, Spelling::ForZoneName);
        Ok(())
    }

    fn respell_texts(&self, values: &mut [Expr], spelling: Spelling) {
        for text in values.iter_mut().filter(|value| self.type_of(value).is_string()) {
            *text = spelling.of(std::mem::take(text));
        }
    }
}
