//! How far a summed expression can go, so that a sample which has not met such rows can be warned of them.
//!
//! A load lists extreme *stored* values. But `1 / x`, `EXP(x)` and `x * y` make extremes out of ordinary ones, and
//! a value that is ordinary for its table can be extreme for a group. The query's text and the columns'
//! statistics show both beforehand.
//!
//! These are no strict bounds. Mostly the terms of a difference are taken to be high together and low together: a
//! revenue of 300 to 6,500 less a cost of 250 to 5,400 is usually 50 to 1,100. That a rare row may pair one's low
//! with the other's high, for -5,100 to 6,250, is counted among the extremes that an expression makes.

use arrow::datatypes::{DataType, TimeUnit};
use ballpark_estimate::{Ends, Values};
use ballpark_storage::Bulk;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, Operator};
use itertools::Itertools;

use super::scope::{Inputs, Scope, branches, scale_of};
use crate::dialect::arithmetic;

/// Nothing says how near to zero a difference of two floats comes, if it usually keeps away. It is taken to be
/// this share of its usual size.
const NEARLY_CANCELLED: f64 = 1e-4;

/// An expression that a measure sums.
pub struct Summed<'a> {
    pub value: &'a Expr,
    /// The sum is in units of so many digits after the point.
    pub scale: u32,
    /// If it is squares that are summed, what the value's distance is taken from.
    pub squared_about: Option<f64>,
    /// By a FILTER, which can make its large values far rarer than they are in their table.
    pub is_filtered: bool,
}

impl Summed<'_> {
    pub fn values(&self, count: usize, driver: usize, scope: &Scope) -> Values {
        let usual = Reckoner { scope, far: 0, with_listed: false, apart: false };
        let ends = |reckoner: Reckoner| {
            let unit = 10f64.powi(self.scale as i32);
            let ends =
                map(reckoner.ends(self.value)?, |end| (end - self.squared_about.unwrap_or(0.0)) * unit)?;
            Some(if self.squared_about.is_some() { (0.0, size(ends).powi(2)) } else { ends })
        };
        let sampled = [Reckoner { far: Inputs::MAX, ..usual }, Reckoner { apart: true, ..usual }];
        let mut curves = curves(self.value, scope);
        if self.squared_about.is_some() || self.is_filtered {
            curves.push(scope.inputs_of(self.value));
        }
        Values {
            count,
            usual: ends(usual),
            sampled: hull(sampled.into_iter().filter_map(ends).flat_map(<[f64; 2]>::from)),
            curved_in: curves.iter().map(|inputs| inputs.count_ones()).min(),
            joined: [!(1 << driver), 1 << driver]
                .map(|far| ends(Reckoner { far, with_listed: true, ..usual })),
        }
    }
}

/// For each part that does more to stored values than to add them up and scale them, the inputs that it reads.
fn curves(value: &Expr, scope: &Scope) -> Vec<Inputs> {
    let mut curves = Vec::new();
    let _ = value.apply(|node| {
        curves.extend(match (node, arithmetic(node)) {
            (_, Some((left, Operator::Multiply | Operator::Minus, right))) => {
                let (left, right) = (scope.inputs_of(left), scope.inputs_of(right));
                (left != 0 && right != 0).then_some(left | right)
            }
            (_, Some((_, Operator::Divide, divisor))) => Some(scope.inputs_of(divisor)),
            (Expr::ScalarFunction(_) | Expr::Case(_), None) => Some(scope.inputs_of(node)),
            _ => None,
        });
        Ok(TreeNodeRecursion::Continue)
    });
    curves.retain(|&inputs| inputs != 0);
    curves
}

#[derive(Clone, Copy)]
struct Reckoner<'a> {
    scope: &'a Scope,
    /// The inputs whose columns go as far as a sample can find them. The others keep to their usual values.
    far: Inputs,
    /// Whether they go further still, to the values that are listed as extreme.
    with_listed: bool,
    /// Whether one term of a difference may be high while the other is low.
    apart: bool,
}

impl Reckoner<'_> {
    fn ends(self, expr: &Expr) -> Option<Ends> {
        if let Some((left, op, right)) = arithmetic(expr) {
            return self.combined(left, op, right);
        }
        match expr {
            Expr::Column(_) if self.scope.type_of(expr).is_temporal() => {
                let (input, at) = self.scope.stored(expr)?;
                self.scope.facts(input).range(at).map(|(low, high)| (low as f64, high as f64))
            }
            Expr::Column(_) => {
                let span = self.scope.span(expr);
                let ends = match (self.bulk(expr), self.goes_far(expr)) {
                    (Some(bulk), false) => bulk.usual,
                    (Some(bulk), true) if !self.with_listed => bulk.sampled,
                    _ => return span,
                };
                span.map_or(Some(ends), |(low, high)| map(ends, |end| end.max(low).min(high)))
            }
            Expr::Cast(cast) if self.scope.type_of(&cast.expr) == DataType::Boolean => Some((0.0, 1.0)),
            Expr::Cast(cast) => {
                let units = self.seconds_in_a_unit(&cast.expr).zip(self.seconds_in_a_unit(expr));
                map(self.ends(&cast.expr)?, |end| end * units.map_or(1.0, |(from, to)| from / to))
            }
            Expr::Negative(value) => map(self.ends(value)?, |end| -end),
            Expr::Case(case) => self.any_of(branches(case)),
            Expr::ScalarFunction(call) => self.called(call.name(), &call.args),
            _ => self.scope.span(expr),
        }
    }

    fn combined(self, left: &Expr, op: Operator, right: &Expr) -> Option<Ends> {
        let (a, b) = self.ends(left)?;
        let (c, d) = if op == Operator::Divide { self.reciprocal(right)? } else { self.ends(right)? };
        match op {
            Operator::Plus => hull([a + c, b + d]),
            Operator::Minus if self.apart => hull([a - d, b - c]),
            Operator::Minus => hull([a - c, b - d]),
            Operator::Multiply | Operator::Divide => hull([a * c, a * d, b * c, b * d]),
            Operator::Modulo => Some((a.min(0.0).max(-size((c, d))), b.max(0.0).min(size((c, d))))),
            _ => None,
        }
    }

    fn called(self, function: &str, arguments: &[Expr]) -> Option<Ends> {
        let first = || self.ends(arguments.first()?);
        let each = |pick: fn(f64, f64) -> f64| {
            let ends: Option<Vec<_>> = arguments.iter().map(|argument| self.ends(argument)).collect();
            ends?.into_iter().reduce(|a, b| (pick(a.0, b.0), pick(a.1, b.1)))
        };
        match (function, arguments) {
            ("coalesce" | "nvl", _) => self.any_of(arguments.iter()),
            ("greatest", _) => each(f64::max),
            ("least", _) => each(f64::min),
            ("nullif" | "round" | "round_float" | "nearest" | "floor" | "ceil" | "trunc", _) => first(),
            ("date_part", [part, time]) if is_epoch(part) => {
                let unit = self.seconds_in_a_unit(time)?;
                map(self.ends(time)?, |end| end * unit)
            }
            ("quotient", [left, right]) => self.combined(left, Operator::Divide, right),
            ("abs", _) => Some((0.0, size(first()?))),
            ("exp", _) => map(first()?, f64::exp),
            ("sqrt", _) => map(first()?, |end| end.max(0.0).sqrt()),
            ("ln", _) => map(first()?, f64::ln),
            ("power", [base, exponent]) => {
                let (c, d) = self.ends(exponent)?;
                let ((a, b), (c, d)) =
                    if d < 0.0 { (self.reciprocal(base)?, (-d, -c)) } else { (first()?, (c, d)) };
                hull([a.powf(c), a.powf(d), b.powf(c), b.powf(d)])
            }
            _ => None,
        }
    }

    /// One unknown branch does not hide what the others can do.
    fn any_of<'e>(self, values: impl Iterator<Item = &'e Expr>) -> Option<Ends> {
        hull(values.filter_map(|value| self.ends(value)).flat_map(<[f64; 2]>::from))
    }

    fn reciprocal(self, divisor: &Expr) -> Option<Ends> {
        let ends = self.ends(divisor);
        if !self.goes_far(divisor) {
            return hull(<[f64; 2]>::from(ends?).into_iter().filter(|&end| end != 0.0).map(f64::recip));
        }
        let most = self.nearest_zero(divisor)?.recip();
        Some((if ends.is_some_and(|(low, _)| low >= 0.0) { 0.0 } else { -most }, most))
    }

    /// The least size that a divisor has, zero aside.
    fn nearest_zero(self, divisor: &Expr) -> Option<f64> {
        // Going far here too would take time exponential in the depth of a fraction.
        let usual = |part| Self { far: 0, apart: false, ..self }.ends(part);
        let by_span = self.scope.span(divisor).map(|(low, high)| low.max(-high)).filter(|&least| least > 0.0);
        let by_parts = match (divisor, arithmetic(divisor)) {
            (Expr::Column(_), _) => self.bulk(divisor).map(|bulk| bulk.nearest_zero),
            (Expr::Cast(cast), _) => self.nearest_zero(&cast.expr),
            (Expr::ScalarFunction(call), _) if matches!(call.name(), "nullif" | "abs") => {
                self.nearest_zero(&call.args[0])
            }
            (_, Some((a, Operator::Multiply, b))) => Some(self.nearest_zero(a)? * self.nearest_zero(b)?),
            (_, Some((a, Operator::Divide, b))) => Some(self.nearest_zero(a)? / size(usual(b)?)),
            _ => None,
        };
        by_span.into_iter().chain(by_parts).reduce(f64::max).or_else(|| {
            let unit = scale_of(&self.scope.type_of(divisor)).map(|scale| 0.1f64.powi(scale as i32));
            unit.into_iter()
                .chain(usual(divisor).map(|ends| size(ends) * self.cancelled(divisor, ends)))
                .reduce(f64::max)
        })
    }

    /// The share of its usual size that is left of a computed divisor at its least. Values that run through zero,
    /// or up to it, come the nearer the more rows there are.
    fn cancelled(self, divisor: &Expr, (low, high): Ends) -> f64 {
        if low * high > 0.0 && divisor.column_refs().len() > 1 {
            return NEARLY_CANCELLED;
        }
        self.scope
            .facts_of(self.scope.inputs_of(divisor))
            .map(|it| it.table_rows())
            .fold(1.0, f64::max)
            .recip()
    }

    /// Times are reckoned in their stored units.
    fn seconds_in_a_unit(self, time: &Expr) -> Option<f64> {
        match self.scope.type_of(time) {
            DataType::Date32 => Some(86_400.0),
            DataType::Timestamp(TimeUnit::Microsecond, _) | DataType::Duration(TimeUnit::Microsecond) => {
                Some(1e-6)
            }
            _ => None,
        }
    }

    fn goes_far(self, expr: &Expr) -> bool {
        self.scope.inputs_of(expr) & self.far != 0
    }

    fn bulk(self, column: &Expr) -> Option<Bulk> {
        self.scope.stored(column).and_then(|(input, at)| self.scope.facts(input).bulk(at))
    }
}

fn is_epoch(part: &Expr) -> bool {
    part.as_literal()
        .and_then(|part| part.try_as_str()?)
        .is_some_and(|part| part.eq_ignore_ascii_case("epoch"))
}

fn hull(values: impl IntoIterator<Item = f64>) -> Option<Ends> {
    values.into_iter().filter(|value| !value.is_nan()).minmax().into_option()
}

fn map((low, high): Ends, function: impl Fn(f64) -> f64) -> Option<Ends> {
    hull([function(low), function(high)])
}

fn size((low, high): Ends) -> f64 {
    low.abs().max(high.abs())
}
