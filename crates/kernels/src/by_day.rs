//! A formula that depends only on the day of a timestamp, such as its month or its weekday.
//!
//! It is computed once for each day, in the general way, and each row then looks its day up.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, TimestampMicrosecondArray};
use arrow::buffer::ScalarBuffer;
use parking_lot::RwLock;

use crate::General;
use crate::lanes::Lanes;
use crate::vector::{Values, Vector};

const DAY: i64 = 86_400_000_000;
/// A table begins and ends at a multiple of so many days, so that it is seldom made again.
const DAYS_AT_A_TIME: i64 = 512;
/// Only days within so many of 1970 are looked up, which bounds the table.
const FURTHEST_DAY: i64 = 1 << 16;

pub struct ByDay {
    /// Of the timestamps, which are its one argument.
    formula: General,
    table: RwLock<Table>,
}

#[derive(Clone, Default)]
struct Table {
    days: Range<i64>,
    /// Absent if the formula fails or is NULL on one of the days, or if it is not NULL for NULL.
    values: Option<(ScalarBuffer<i64>, [i64; 2])>,
}

impl ByDay {
    pub fn new(formula: General) -> Self {
        Self { formula, table: RwLock::default() }
    }

    pub(crate) fn look_up(&self, times: Vector) -> Option<Vector> {
        let ([first, last], Values::Integers(each, _)) =
            (times.bounds()?.map(|time| time.div_euclid(DAY)), &times.values)
        else {
            return None;
        };
        if first < -FURTHEST_DAY || last > FURTHEST_DAY {
            return None;
        }
        let mut table = self.table.read().clone();
        if !(table.days.contains(&first) && table.days.contains(&last)) {
            let known = if table.days.is_empty() { first..last } else { table.days };
            let floor = |day: i64| day - day.rem_euclid(DAYS_AT_A_TIME);
            let days = floor(first.min(known.start))..floor(last.max(known.end - 1)) + DAYS_AT_A_TIME;
            table = Table { values: self.values_of(days.clone()), days };
            *self.table.write() = table.clone();
        }
        let ((values, bounds), start) = (table.values?, table.days.start * DAY);
        let values = &values[..];
        let found =
            each.map(move |time| whole_days(time.wrapping_sub(start))).map(move |day| values[day as usize]);
        Some(Vector { values: Values::Integers(found, Some(bounds)), ..times })
    }

    fn values_of(&self, days: Range<i64>) -> Option<(ScalarBuffer<i64>, [i64; 2])> {
        let times: TimestampMicrosecondArray = days.map(|day| Some(day * DAY)).chain([None]).collect();
        let count = times.len() - 1;
        let results = (self.formula)(&[Arc::new(times) as ArrayRef], count + 1)?;
        let vector =
            Vector::of(&results.slice(0, count)).filter(|it| it.nulls.is_none() && results.is_null(count))?;
        let (bounds, Values::Integers(values, _)) = (vector.bounds()?, vector.values) else { return None };
        Some((Lanes::into_buffer(values, count), bounds))
    }
}

/// No vector instruction divides integers. A day is 2¹³ times an odd number, and after that shift a double holds the rest.
/// The half keeps the product further from a whole number than rounding can move it. Adding 2⁵² leaves its floor in the low bits.
#[inline(always)]
fn whole_days(microseconds: i64) -> u32 {
    let days = ((microseconds >> 13) as f64 + 0.5) * (1.0 / (DAY >> 13) as f64);
    (days.floor() + (1_u64 << 52) as f64).to_bits() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_day_begins_and_ends_where_it_should() {
        for day in 0..2 * (FURTHEST_DAY + DAYS_AT_A_TIME) {
            assert_eq!([day * DAY, (day + 1) * DAY - 1].map(whole_days), [day as u32; 2]);
        }
    }
}
