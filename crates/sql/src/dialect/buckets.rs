//! `time_bucket`, as in DuckDB: periods of any width, counted from a Monday or a New Year's Day.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalUnit, TimestampMicrosecondType};
use ballpark_error::Error;
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime};
use datafusion::common::{Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use super::{DAY, TIMESTAMP, infinity};

/// 2000-01-03. Buckets of months take only its month.
const MONDAY: i64 = 10_959 * DAY;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct TimeBucket;

#[derive(Clone, Copy)]
enum Width {
    Months(i32),
    Microseconds(i64),
}

impl Width {
    fn of(span: IntervalMonthDayNano) -> Result<Self> {
        let time =
            i64::from(span.days).checked_mul(DAY).and_then(|it| it.checked_add(span.nanoseconds / 1000));
        match (span.months, time) {
            (1.., Some(0)) => Ok(Self::Months(span.months)),
            (0, Some(time @ 1..)) => Ok(Self::Microseconds(time)),
            _ => exec_err!(
                "the width of a time_bucket must be positive, and cannot mix months with days or hours"
            ),
        }
    }

    fn start(self, time: i64, origin: i64) -> Option<i64> {
        match self {
            _ if time.unsigned_abs() >= i64::MAX as u64 => Some(time),
            Self::Microseconds(width) => time.checked_sub(time.checked_sub(origin)?.rem_euclid(width)),
            Self::Months(width) => {
                let month_of = |time| {
                    DateTime::from_timestamp_micros(time).map(|it| it.year() * 12 + it.month0() as i32)
                };
                let month = month_of(time)?;
                let first = month - (month - month_of(origin)?).rem_euclid(width);
                let day = NaiveDate::from_ymd_opt(first.div_euclid(12), first.rem_euclid(12) as u32 + 1, 1)?;
                Some(day.and_time(NaiveTime::MIN).and_utc().timestamp_micros())
            }
        }
    }
}

impl ScalarUDFImpl for TimeBucket {
    fn name(&self) -> &str {
        "time_bucket"
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_time =
            |of: &DataType| matches!(of, DataType::Date32 | DataType::Timestamp(..) | DataType::Null);
        match types {
            [width, times @ ..]
                if (width.is_string() || matches!(width, DataType::Interval(_)))
                    && (1..=2).contains(&times.len())
                    && times.iter().all(is_time) =>
            {
                let are_dates = times.iter().all(|of| *of == DataType::Date32);
                let mut wanted = vec![if are_dates { DataType::Date32 } else { TIMESTAMP }; types.len()];
                wanted[0] = DataType::Interval(IntervalUnit::MonthDayNano);
                Ok(wanted)
            }
            _ => plan_err!(
                "time_bucket takes an interval, a date or a timestamp, and perhaps another as its origin"
            ),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[1].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(ScalarValue::IntervalMonthDayNano(Some(span))) = call.args[0] else {
            return exec_err!("the width of a time_bucket must be a constant");
        };
        let (width, are_dates) = (Width::of(span)?, *call.return_type() == DataType::Date32);
        let instants = |arg: &ColumnarValue| -> Result<TimestampMicrosecondArray> {
            let times = arg.to_array(call.number_rows)?;
            let times = if are_dates { infinity::timestamps(&times)? } else { times };
            Ok(times.as_primitive::<TimestampMicrosecondType>().clone())
        };
        let start = |time, origin| width.start(time, origin).ok_or_else(|| Error::overflow("a time_bucket"));
        let times = instants(&call.args[1])?;
        let starts: TimestampMicrosecondArray = match call.args.get(2) {
            None => times.try_unary(|time| start(time, MONDAY))?,
            Some(origins) => (times.iter().zip(&instants(origins)?))
                .map(|(time, origin)| time.zip(origin).map(|(time, origin)| start(time, origin)).transpose())
                .collect::<Result<_, Error>>()?,
        };
        let starts: ArrayRef = Arc::new(starts);
        Ok(if are_dates { infinity::dates(&starts) } else { starts }.into())
    }
}
