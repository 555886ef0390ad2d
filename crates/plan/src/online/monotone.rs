//! Functions of one stored column that never decrease, such as `CAST(date_trunc('month', at) AS DATE)`.
//!
//! Each is modelled on the stored integers. Only its forward direction is written down: a range of results is
//! turned into a range of the column by bisection, which cannot disagree with it at the edges.

use arrow::datatypes::{DataType, TimeUnit};
use ballpark_sql::columns::facts::{Range, intersect};
use ballpark_sql::columns::scale_of;
use ballpark_sql::dialect::{DAY, Period, TIMESTAMP, arithmetic};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, Operator};

use super::scope::Scope;
use crate::Periods;

/// Every task carries the list of them.
const MOST_PERIODS: f64 = 200.0;

pub struct Monotone {
    pub input: usize,
    pub column: usize,
    /// The column's stored range, outside which the model is not used.
    domain: Range,
    stages: Vec<Stage>,
}

#[derive(Clone, Copy)]
enum Stage {
    Plus(i128),
    Times(i128),
    /// Rounds down.
    Over(i128),
    Start(Period),
}

impl Monotone {
    pub fn of(expr: &Expr, scope: &Scope) -> Option<Self> {
        if let Some((input, column)) = scope.stored(expr) {
            let domain = scope.facts(input).stored_range(column)?;
            return Some(Self { input, column, domain, stages: Vec::new() });
        }
        let (inner, stages) = match (expr, arithmetic(expr)) {
            (Expr::Cast(cast), _) => {
                (&*cast.expr, cast_stages(&scope.type_of(&cast.expr), cast.field.data_type())?)
            }
            (Expr::ScalarFunction(call), None) => match (call.name(), call.args.as_slice()) {
                ("date_trunc", [unit, time])
                    if [expr, time].iter().all(|it| scope.type_of(it) == TIMESTAMP) =>
                {
                    (time, vec![Stage::Start(Period::named(unit.as_literal()?.try_as_str()??)?)])
                }
                _ => return None,
            },
            (_, Some((value, op, Expr::Literal(amount, _)))) if scope.type_of(expr).is_integer() => {
                let amount = stored_integer(amount).filter(|_| scope.type_of(value).is_integer())?;
                match op {
                    Operator::Plus => (value, vec![Stage::Plus(amount)]),
                    Operator::Minus => (value, vec![Stage::Plus(-amount)]),
                    _ => return None,
                }
            }
            _ => return None,
        };
        let mut monotone = Self::of(inner, scope)?;
        monotone.stages.extend(stages);
        // What works at both ends of the domain works between them.
        monotone.apply(monotone.domain.0).and(monotone.apply(monotone.domain.1)).map(|_| monotone)
    }

    fn apply(&self, stored: i64) -> Option<i128> {
        self.stages.iter().try_fold(i128::from(stored), |value, stage| match *stage {
            Stage::Plus(amount) => value.checked_add(amount),
            Stage::Times(factor) => value.checked_mul(factor),
            Stage::Over(divisor) => Some(value.div_euclid(divisor)),
            Stage::Start(period) => period.start(value.try_into().ok()?).map(i128::from),
        })
    }

    /// The results for a range within the column's stored range.
    pub fn image(&self, (low, high): Range) -> Option<(i128, i128)> {
        if low > high { Some((1, 0)) } else { Some((self.apply(low)?, self.apply(high)?)) }
    }

    /// The stored values whose results lie in `low..=high`.
    pub fn preimage(&self, (low, high): (i128, i128)) -> Range {
        let first = self.first_where(|result| result >= low);
        let last = self.first_where(|result| result > high) - 1;
        if first > last { (1, 0) } else { (first as i64, last as i64) }
    }

    /// About how many results a range has.
    pub fn distinct(&self, range: Range) -> f64 {
        let step = self.stages.iter().fold(1.0, |step: f64, stage| match *stage {
            Stage::Plus(_) => step,
            Stage::Times(factor) => step * factor as f64,
            Stage::Over(divisor) => (step / divisor as f64).max(1.0),
            Stage::Start(period) => step.max(period.length() as f64),
        });
        self.image(range).map_or(f64::MAX, |(low, high)| (high as f64 - low as f64) / step + 1.0)
    }

    /// One past the domain if there is none.
    fn first_where(&self, reached: impl Fn(i128) -> bool) -> i128 {
        let (mut low, mut high) = (i128::from(self.domain.0), i128::from(self.domain.1) + 1);
        while low < high {
            let middle = (low + high).div_euclid(2);
            if self.apply(middle as i64).is_some_and(&reached) { high = middle } else { low = middle + 1 }
        }
        low
    }
}

/// Those of the `groups` that are a few periods of one of the driver's times.
pub fn periods(groups: &[Expr], driver: usize, scope: &Scope) -> Vec<Periods> {
    let of_key = |(key, expr): (usize, &Expr)| {
        let is_time = [DataType::Date32, TIMESTAMP].contains(&scope.type_of(expr));
        let of =
            Monotone::of(expr, scope).filter(|it| is_time && it.input == driver && !it.stages.is_empty())?;
        let (mut first, last) = intersect(scope.facts(driver).range(of.column)?, of.domain);
        if of.distinct((first, last)) > MOST_PERIODS {
            return None;
        }
        let mut values = Vec::new();
        while first <= last {
            let value = of.apply(first)?;
            let stored = of.preimage((value, value));
            values.push((value.try_into().ok()?, stored));
            first = stored.1.checked_add(1)?;
        }
        Some(Periods { key, column: of.column, values })
    };
    groups.iter().enumerate().filter_map(of_key).collect()
}

fn cast_stages(from: &DataType, to: &DataType) -> Option<Vec<Stage>> {
    let ticks_a_day = |of: &DataType| match of {
        DataType::Date32 => Some(1),
        DataType::Timestamp(TimeUnit::Microsecond, None) => Some(i128::from(DAY)),
        DataType::Timestamp(TimeUnit::Nanosecond, None) => Some(i128::from(DAY) * 1_000),
        _ => None,
    };
    if let (Some(from), Some(to)) = (scale_of(from), scale_of(to)) {
        return Some(vec![Stage::Times(10i128.checked_pow(to.checked_sub(from)?)?)]);
    }
    match (ticks_a_day(from)?, ticks_a_day(to)?) {
        (from, 1) => Some(vec![Stage::Over(from)]),
        (from, to) => (to >= from).then(|| vec![Stage::Times(to / from)]),
    }
}

pub fn stored_integer(value: &ScalarValue) -> Option<i128> {
    use ScalarValue as V;
    match *value {
        V::Int8(value) => value.map(i128::from),
        V::Int16(value) => value.map(i128::from),
        V::Int32(value) | V::Date32(value) => value.map(i128::from),
        V::Int64(value) | V::TimestampMicrosecond(value, None) | V::TimestampNanosecond(value, None) => {
            value.map(i128::from)
        }
        V::Decimal128(value, ..) => value,
        _ => None,
    }
}
