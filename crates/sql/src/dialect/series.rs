//! The values of `generate_series` and `range` as one list, which a FROM unnests.
//!
//! A series of instants has the session's zone as a fourth argument, since its days and months go by that zone's clocks.

use std::cmp::Ordering;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, Int64Array, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, IntervalUnit};
use ballpark_error::{Code, Error};
use ballpark_timezone::Zone;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue, exec_err, plan_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};
use itertools::Itertools;

use super::{TIMESTAMP, zones};

const MOST_VALUES: usize = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Series {
    /// With its last value.
    Closed,
    Open,
}

impl Series {
    pub const ALL: [Self; 2] = [Self::Closed, Self::Open];

    pub fn of_table_function(name: &str) -> Option<Self> {
        match name {
            "generate_series" => Some(Self::Closed),
            "range" => Some(Self::Open),
            _ => None,
        }
    }

    /// `parts` are those of the step. `next` gives `None` beyond the range of the type.
    fn values(self, ends: (i64, i64), parts: &[i64], next: impl Fn(&i64) -> Option<i64>) -> Result<Vec<i64>> {
        let signs = parts.iter().map(|part| 0.cmp(part)).filter(|sign| sign.is_ne());
        let Ok(before) = signs.dedup().exactly_one() else {
            return exec_err!("the step of a series cannot be zero, or go both ways");
        };
        let is_within = |value: &i64| match value.cmp(&ends.1) {
            Ordering::Equal => self == Self::Closed,
            side => side == before,
        };
        let values = std::iter::successors(Some(ends.0), next).take_while(is_within);
        let values = values.take(MOST_VALUES + 1).collect_vec();
        if values.len() > MOST_VALUES {
            return Err(Error::user(Code::TooLarge, "a series may have a million values").into());
        }
        Ok(values)
    }
}

impl ScalarUDFImpl for Series {
    fn name(&self) -> &str {
        match self {
            Self::Closed => "series_through",
            Self::Open => "series_until",
        }
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> = LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_time =
            |of: &DataType| matches!(of, DataType::Date32 | DataType::Timestamp(..)) || of.is_string();
        match types {
            [_, _, _] if types.iter().all(|of| of.is_integer() || of.is_null()) => {
                Ok(vec![DataType::Int64; 3])
            }
            [first, last, step, zone @ ..]
                if is_time(first)
                    && is_time(last)
                    && (step.is_string() || matches!(step, DataType::Interval(_))) =>
            {
                Ok([&[TIMESTAMP, TIMESTAMP, DataType::Interval(IntervalUnit::MonthDayNano)], zone].concat())
            }
            _ => plan_err!("a series takes integers, or two dates or timestamps and an interval"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(types[0].clone(), true))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        use ScalarValue::{Int64, IntervalMonthDayNano as Span, TimestampMicrosecond as Time};
        let constant = |arg: &ColumnarValue| match arg {
            ColumnarValue::Scalar(value) => Ok(value.clone()),
            ColumnarValue::Array(values) if values.len() == 1 => ScalarValue::try_from_array(values, 0),
            ColumnarValue::Array(_) => exec_err!("a series takes constants"),
        };
        let args: Vec<_> = call.args.iter().map(constant).try_collect()?;
        let values: ArrayRef = match args[..] {
            [Int64(Some(first)), Int64(Some(last)), Int64(Some(step))] => {
                Arc::new(Int64Array::from(self.values((first, last), &[step], |it| it.checked_add(step))?))
            }
            [Time(Some(first), _), Time(Some(last), _), Span(Some(step)), ..] => {
                let zone = Zone::named(args.get(3).and_then(|it| it.try_as_str()?).unwrap_or("UTC"))?;
                let parts = [step.months.into(), step.days.into(), step.nanoseconds / 1000];
                let times =
                    self.values((first, last), &parts, |&time| zones::sum(&zone, time, step, drop))?;
                Arc::new(TimestampMicrosecondArray::from(times))
            }
            _ => return Ok(ScalarValue::try_from(call.return_type())?.into()),
        };
        Ok(SingleRowListArrayBuilder::new(values).build_list_scalar().into())
    }
}
