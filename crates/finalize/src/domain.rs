//! The values that a group's key can have, where the stored ranges list them all: integers, flags, days and periods.
//!
//! No sample shows that it has met every group. But one that has met twelve months of twelve has.

use ballpark_sql::dialect::Period;
use chrono::{DateTime, Datelike};

#[derive(Clone, Copy, Debug)]
pub struct Domain {
    /// The numbers of its first and last values.
    ends: (i64, i64),
    has_null: bool,
    /// If its values are the starts of periods. With it come the microseconds in one stored unit.
    period: Option<(Period, i64)>,
}

impl Domain {
    /// `first` and `last` are stored values.
    pub fn new(first: i128, last: i128, has_null: bool, period: Option<(Period, i64)>) -> Option<Self> {
        let domain = Self { ends: (0, 0), has_null, period };
        let [first, last] = [first, last].map(|end| domain.number(end.try_into().ok()?));
        Some(Self { ends: (first?, last?), ..domain })
    }

    pub fn size(&self) -> f64 {
        (self.ends.1 as f64 - self.ends.0 as f64 + 1.0).max(0.0) + f64::from(self.has_null)
    }

    /// How many of its values come before this stored one, in an order.
    pub fn place(&self, value: Option<i64>, ascending: bool, nulls_first: bool) -> Option<f64> {
        let Some(value) = value else { return Some(if nulls_first { 0.0 } else { self.size() - 1.0 }) };
        let (number, (first, last)) = (self.number(value)?, self.ends);
        let before = if ascending { number.checked_sub(first)? } else { last.checked_sub(number)? };
        Some(before as f64 + f64::from(self.has_null && nulls_first))
    }

    /// Neighbouring values have neighbouring numbers.
    fn number(&self, value: i64) -> Option<i64> {
        let Some((period, unit)) = self.period else { return Some(value) };
        let time = value.checked_mul(unit)?;
        let Period::Months(months) = period else { return Some(time.div_euclid(period.length())) };
        let time = DateTime::from_timestamp_micros(time)?;
        Some((i64::from(time.year()) * 12 + i64::from(time.month0())).div_euclid(months.into()))
    }
}
