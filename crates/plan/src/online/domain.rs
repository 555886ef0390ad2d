//! The values that a group's key can have, where the stored ranges list them all: integers, flags, days and periods.
//!
//! No sample shows that it has met every group. But one that has met twelve months of twelve has.

use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike};
use datafusion::logical_expr::Expr;

use super::ends::{Spans, ends_of};
use super::monotone::Monotone;
use super::scope::{Scope, is_strict};
use crate::dialect::{DAY, Period, TIMESTAMP};

#[derive(Clone, Copy, Debug)]
pub struct Domain {
    /// The numbers of its first and last values.
    ends: (i64, i64),
    has_null: bool,
    /// If its values are the starts of periods. With it come the microseconds in one stored unit.
    period: Option<(Period, i64)>,
}

impl Domain {
    pub fn of(key: &Expr, scope: &Scope) -> Option<Self> {
        let of = scope.type_of(key);
        let period = match of {
            DataType::Date32 => period_of(key).filter(|period| period.length() > DAY).map(|it| (it, DAY)),
            TIMESTAMP => Some((period_of(key)?, 1)),
            _ if of.is_integer() || of == DataType::Boolean => None,
            _ => return None,
        };
        let (first, last) = match Monotone::of(key, scope) {
            Some(monotone) => monotone.image(scope.facts(monotone.input).range(monotone.column)?)?,
            None if of == DataType::Boolean => (0, 1),
            None if of.is_integer() => {
                let (low, high) = ends_of(key, &Spans::new(), scope);
                (low.ceil() as i128, high.floor() as i128)
            }
            None => return None,
        };
        let may_be_null = |column: &datafusion::common::Column| scope.may_be_null(&column.clone().into());
        let has_null =
            scope.may_be_null(key) && (!is_strict(key) || key.column_refs().into_iter().any(may_be_null));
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

fn period_of(key: &Expr) -> Option<Period> {
    match key {
        Expr::Cast(cast) => period_of(&cast.expr),
        Expr::ScalarFunction(call) if call.name() == "date_trunc" => {
            Period::named(call.args[0].as_literal()?.try_as_str()??)
        }
        _ => None,
    }
}
