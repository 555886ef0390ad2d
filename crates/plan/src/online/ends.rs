//! How far a summed expression can go, given spans for its columns: interval arithmetic.
//!
//! A revenue of 300 to 6,500 less a cost of 250 to 5,400 lies between -5,100 and 6,250. Mostly the two are high together,
//! but nothing says that they always are. What cannot be bounded is infinite, and a sum of it has no interval until it
//! is exact. So it is with a quotient whose divisor may be zero: one unread row would make the sum infinite.
//!
//! NaN is greater than every number, so a value that may be NaN has no upper end. A step that tames an infinity, as `1 / x` does,
//! passes a NaN on, and so keeps that end open. Only `LEAST` closes it.

use std::collections::BTreeMap;
use std::f64::consts::PI;
use std::iter::successors;

use arrow::datatypes::{DataType, TimeUnit};
use ballpark_catalog::LongestText;
use ballpark_estimate::Ends;
use ballpark_sql::columns::{branches, is_strict, scale_of};
use ballpark_sql::dialect::{Kernel, arithmetic};
use ballpark_storage::Span;
use datafusion::logical_expr::{Case, Cast, Expr, Operator, TryCast, lit};

use super::monotone::stored_integer;
use super::scope::Scope;
use super::zeros::{Test, is_a_floor, outcome_at_zero};

pub const UNBOUNDED: Ends = (f64::NEG_INFINITY, f64::INFINITY);
/// It adds nothing to a sum.
const NULL: Ends = (0.0, 0.0);
const SECONDS_IN_A_YEAR: f64 = 31_556_952.0;
/// No year, and no ISO year, begins further than this from where one of average length would.
const YEARS_IN_A_WEEK: f64 = 0.02;

/// In stored units, by input and column. A column that has none may have any of its values.
pub type Spans = BTreeMap<(usize, usize), Span>;

/// An expression that a measure sums.
#[derive(Clone)]
pub struct Summed {
    pub value: Expr,
    /// It is summed only where this holds.
    pub filter: Option<Expr>,
    /// The measure that counts the rows in which it is summed.
    pub count: usize,
    /// The sum is in units of so many digits after the point.
    pub scale: u32,
    /// This is taken from each value first.
    pub offset: f64,
    pub is_squared: bool,
    /// Its columns may come from different rows of a key, so its values in single rows do not bound it.
    pub mixes_rows: bool,
}

impl Summed {
    /// Of what one row adds.
    pub fn ends(&self, spans: &Spans, scope: &Scope) -> Ends {
        let unit = 10f64.powi(self.scale as i32);
        let known = &Known { passed: self.filter.as_ref(), ..Known::default() };
        let ends = map(Reckoner { scope, spans, known }.ends(&self.value), |end| (end - self.offset) * unit);
        if self.is_squared { (0.0, size(ends).powi(2)) } else { ends }
    }
}

pub fn ends_of(value: &Expr, spans: &Spans, scope: &Scope) -> Ends {
    Reckoner { scope, spans, known: &Known::default() }.ends(value)
}

/// Ends that an answer may show as its bounds, from a way of working ends out.
///
/// The end of a stored range may be the value of a deleted row. So an end is kept only if it comes out the same without
/// the segments that have one. Of any other, only the sign is kept.
pub fn showable(scope: &Scope, ends: impl Fn(&Scope) -> Option<Ends>) -> Option<Ends> {
    let (low, high) = ends(scope)?;
    let Some(columns) = scope.of_intact_segments() else { return Some((low, high)) };
    let (least, most) = ends(&Scope { columns, ..scope.clone() }).unwrap_or(UNBOUNDED);
    let (floor, ceiling) =
        (if low >= 0.0 { 0.0 } else { UNBOUNDED.0 }, if high <= 0.0 { 0.0 } else { UNBOUNDED.1 });
    Some((if least == low { low } else { floor }, if most == high { high } else { ceiling }))
}

#[derive(Clone, Copy)]
struct Reckoner<'a> {
    scope: &'a Scope,
    spans: &'a Spans,
    known: &'a Known<'a>,
}

/// How tests have gone wherever a value is worked out. It copies none, since a CASE may have thousands of branches, and an
/// operand that is itself such a CASE.
#[derive(Default)]
struct Known<'a> {
    /// With one, the tests are values that it is compared with.
    operand: Option<&'a Expr>,
    /// The branches before this one.
    failed: &'a [(Box<Expr>, Box<Expr>)],
    passed: Option<&'a Expr>,
    outer: Option<&'a Known<'a>>,
}

impl<'a> Known<'a> {
    /// Its own tests, each with whether it holds. That an operand is not one value says next to nothing of a constant, and
    /// asking would take a walk through the operand for each pair of branches.
    fn tests_of(&'a self, value: &Expr) -> impl Iterator<Item = (Test<'a>, bool)> + use<'a> {
        let failed = if self.operand.is_some() && !value.any_column_refs() { &[] } else { self.failed };
        let tests = failed.iter().map(|(test, _)| (&**test, false)).chain(self.passed.map(|it| (it, true)));
        tests.map(|(test, holds)| {
            (self.operand.map_or(Test::Condition(test), |it| Test::Equal(it, test)), holds)
        })
    }
}

impl Reckoner<'_> {
    fn ends(self, expr: &Expr) -> Ends {
        let (low, high) = self.unrounded(expr);
        let is_rounded = self.scope.type_of(expr) == DataType::Float32 && expr.try_as_col().is_none();
        let by = |end: f64| if is_rounded { end.abs() * f64::from(f32::EPSILON) } else { 0.0 };
        hull([low - by(low), high + by(high)])
    }

    /// Asks about each branch that is not NULL, knowing how the tests went that lead to it.
    fn of_branches<T>(self, case: &Case, ask: impl Fn(Reckoner, &Expr) -> T) -> impl Iterator<Item = T> {
        let tested = case.when_then_expr.iter().map(|(test, then)| (Some(&**test), then));
        let all = tested.chain(case.else_expr.iter().map(|value| (None, value))).enumerate();
        all.filter(|(_, (_, value))| !value.as_literal().is_some_and(|it| it.is_null())).map(
            move |(at, (passed, value))| {
                let (operand, failed) = (case.expr.as_deref(), &case.when_then_expr[..at]);
                let known = &Known { operand, failed, passed, outer: Some(self.known) };
                ask(Reckoner { known, ..self }, value)
            },
        )
    }

    fn unrounded(self, expr: &Expr) -> Ends {
        if matches!(self.scope.type_of(expr), DataType::Interval(_)) {
            return UNBOUNDED;
        } else if let Some((left, op @ (Operator::Plus | Operator::Minus), right)) = arithmetic(expr)
            && let Some(unit) = self.seconds_in_a_unit(expr).or_else(|| self.seconds_in_a_unit(left))
        {
            let [(a, b), (c, d)] = [left, right].map(|side| self.in_units_of(unit, side));
            return rounded(if op == Operator::Plus { (a + c, b + d) } else { (a - d, b - c) }, 0.0);
        } else if let Some((left, op, right)) = arithmetic(expr) {
            return self.combined(left, op, right);
        }
        match expr {
            Expr::Column(_) => self.stored(expr).unwrap_or(UNBOUNDED),
            Expr::Literal(value, _) if value.is_null() => NULL,
            Expr::Literal(value, _) if value.data_type().is_temporal() => {
                stored_integer(value).map_or(UNBOUNDED, |time| (time as f64, time as f64))
            }
            Expr::Cast(Cast { expr: value, .. }) | Expr::TryCast(TryCast { expr: value, .. }) => {
                let unit = self.seconds_in_a_unit(expr);
                let ends = || unit.map_or_else(|| self.ends(value), |unit| self.in_units_of(unit, value));
                match self.scope.type_of(value) {
                    DataType::Boolean => (0.0, 1.0),
                    _ if self.rounds(expr, value) => {
                        rounded(ends(), scale_of(&self.scope.type_of(expr)).unwrap_or(0).into())
                    }
                    _ => ends(),
                }
            }
            Expr::Negative(value) => {
                let ends = self.ends(value);
                or_nan(map(ends, |end| -end), self.may_be_nan(value, ends))
            }
            Expr::Case(case) => {
                self.of_branches(case, |it, value| it.ends(value)).reduce(either).unwrap_or(NULL)
            }
            Expr::ScalarFunction(call) => self.called(call.name(), &call.args),
            _ => self.scope.span(expr).unwrap_or(UNBOUNDED),
        }
    }

    /// A time in units of so many seconds. A plain number is taken to count those already.
    fn in_units_of(self, seconds: f64, time: &Expr) -> Ends {
        let time = self.duration_in(time);
        let factor = self.seconds_in_a_unit(time).map_or(1.0, |own| own / seconds);
        map(self.ends(time), |end| end * factor)
    }

    /// The duration that an interval was made from. Anything else is left as it is.
    fn duration_in(self, span: &Expr) -> &Expr {
        let from = match (span, Kernel::called_by(span)) {
            (_, Some((Kernel::InDays, [from]))) => from,
            (Expr::Cast(cast), _) if matches!(cast.field.data_type(), DataType::Interval(_)) => &cast.expr,
            _ => return span,
        };
        if matches!(self.scope.type_of(from), DataType::Duration(_)) { from } else { span }
    }

    fn rounds(self, cast: &Expr, value: &Expr) -> bool {
        let [to, from] = [cast, value].map(|it| self.scope.type_of(it));
        !to.is_floating() && scale_of(&to).zip(scale_of(&from)).is_none_or(|(to, from)| to < from)
    }

    fn stored(self, column: &Expr) -> Option<Ends> {
        let (input, at) = self.scope.stored(column)?;
        let facts = self.scope.facts(input);
        if facts.is_always_null(at) {
            return Some(NULL);
        } else if self.scope.type_of(column).is_temporal() {
            return facts.range(at).map(|(low, high)| (low as f64, high as f64));
        }
        let (Span { low: least, high: most, .. }, (low, high)) =
            (self.span(column)?, facts.span(at).unwrap_or(UNBOUNDED));
        Some(map((least, most), |end| end.max(low).min(high)))
    }

    /// Of a stored column, in numbers.
    fn span(self, column: &Expr) -> Option<Span> {
        let (input, at) = self.scope.stored(column)?;
        let facts = self.scope.facts(input);
        let Span { low, high, nearest_zero } = match (self.spans.get(&(input, at)), facts.bulk(at)) {
            (Some(&span), _) => span,
            (None, Some(bulk)) => bulk.all,
            (None, None) => return facts.span(at).map(|(low, high)| Span { low, high, nearest_zero: 0.0 }),
        };
        let unit = facts.unit(at);
        Some(Span { low: low / unit, high: high / unit, nearest_zero: nearest_zero / unit })
    }

    fn combined(self, left: &Expr, op: Operator, right: &Expr) -> Ends {
        let (a, b) = self.ends(left);
        let (c, d) = if op == Operator::Divide { self.reciprocal(right) } else { self.ends(right) };
        let ends = match op {
            Operator::Plus => hull([a + c, b + d]),
            Operator::Minus => hull([a - d, b - c]),
            Operator::Divide if a >= 0.0 && c >= 0.0 && d.is_infinite() => hull([a * c, d]),
            Operator::Multiply if left == right && a < 0.0 && b > 0.0 => (0.0, size((a, b)).powi(2)),
            Operator::Multiply | Operator::Divide => hull([a * c, a * d, b * c, b * d]),
            // That of a float by zero is NaN.
            Operator::Modulo
                if self.scope.type_of(right).is_floating() && self.may_be_zero(right, (c, d)) =>
            {
                UNBOUNDED
            }
            Operator::Modulo => {
                let is_whole = [left, right].iter().all(|side| self.scope.type_of(side).is_integer());
                let most = (size((c, d)) - f64::from(is_whole)).max(0.0);
                (a.min(0.0).max(-most), b.max(0.0).min(most))
            }
            _ => UNBOUNDED,
        };
        let has_no_reciprocal = op == Operator::Divide && !size((c, d)).is_finite();
        or_nan(ends, has_no_reciprocal || self.may_be_nan(left, (a, b)) || self.may_be_nan(right, (c, d)))
    }

    fn called(self, function: &str, arguments: &[Expr]) -> Ends {
        let first = || self.ends(&arguments[0]);
        match (function, arguments) {
            ("coalesce", _) => self.each(arguments, either),
            ("greatest", _) => self.picked(arguments, |a, b| (a.0.max(b.0), a.1.max(b.1))),
            ("least", _) => self.picked(arguments, |a, b| (a.0.min(b.0), a.1.min(b.1))),
            ("nullif", _) => first(),
            ("round" | "round_float" | "nearest" | "floor" | "ceil" | "trunc", [_, places @ ..]) => {
                rounded(first(), places.first().map_or(0.0, |places| self.ends(places).0))
            }
            ("labelled" | "single_of" | "try_single_of" | "finite", _) => first(),
            ("date_trunc", [part, time]) => self.truncated(part, time).unwrap_or(UNBOUNDED),
            ("date_part", [part, time]) => self.part_of(part, time).map_or(UNBOUNDED, |it| rounded(it, 0.0)),
            ("quotient", [left, right]) => {
                // That of integers by zero is NULL.
                let test = (!self.scope.type_of(right).is_floating()).then(|| right.clone().not_eq(lit(0)));
                let known = Known { passed: test.as_ref(), outer: Some(self.known), ..Known::default() };
                rounded(Reckoner { known: &known, ..self }.combined(left, Operator::Divide, right), 0.0)
            }
            ("character_length" | "octet_length" | "strpos", [text, ..]) => {
                self.longest(text).map_or(UNBOUNDED, |bytes| (0.0, bytes.into()))
            }
            ("abs", _) => (0.0, size(first())),
            ("exp", [value]) => map(self.ends(value), f64::exp),
            ("sqrt", _) => map(first(), |end| end.max(0.0).sqrt()),
            ("cbrt", _) => map(first(), f64::cbrt),
            ("radians", _) => map(first(), f64::to_radians),
            ("degrees", _) => map(first(), f64::to_degrees),
            ("asin" | "acos", _) if size(first()) > 1.0 => UNBOUNDED,
            ("sin" | "cos" | "tanh" | "atan" | "atan2", _)
                if arguments.iter().any(|it| self.may_be_nan(it, self.ends(it))) =>
            {
                UNBOUNDED
            }
            ("signum" | "sin" | "cos" | "tanh", _) => (-1.0, 1.0),
            ("asin" | "acos" | "atan" | "atan2", _) => (-PI, PI),
            ("ln", [value]) => map(self.positive(value), f64::ln),
            ("log2", [value]) => map(self.positive(value), f64::log2),
            ("log" | "log10", [value]) => map(self.positive(value), f64::log10),
            ("power", [base, exponent]) => {
                let (c, d) = self.ends(exponent);
                // A root of a negative number is NaN.
                let is_whole = c == d && c.fract() == 0.0
                    || matches!(exponent, Expr::Cast(cast) if self.scope.type_of(&cast.expr).is_integer());
                let (low, high) = self.floored(base);
                if !is_whole && low < 0.0
                    || self.may_be_nan(base, (low, high))
                    || self.may_be_nan(exponent, (c, d))
                {
                    return UNBOUNDED;
                }
                let ((a, b), (c, d)) =
                    if d < 0.0 { (self.reciprocal(base), (-d, -c)) } else { ((low, high.max(low)), (c, d)) };
                let sizes = hull([a.abs().powf(c), a.abs().powf(d), b.abs().powf(c), b.abs().powf(d)]);
                if a < 0.0 { (-sizes.1.max(0f64.powf(c)), sizes.1.max(0f64.powf(c))) } else { sizes }
            }
            _ => UNBOUNDED,
        }
    }

    fn each<'e>(self, values: impl IntoIterator<Item = &'e Expr>, pick: fn(Ends, Ends) -> Ends) -> Ends {
        values.into_iter().map(|value| self.ends(value)).reduce(pick).unwrap_or(NULL)
    }

    /// GREATEST and LEAST pass over NULLs, so the pick may be among only those that never are.
    fn picked(self, values: &[Expr], pick: fn(Ends, Ends) -> Ends) -> Ends {
        let each: Vec<_> = values.iter().map(|it| (self.ends(it), self.scope.may_be_null(it))).collect();
        let sure = each.iter().filter(|it| !it.1).map(|it| it.0).reduce(pick);
        each.iter()
            .map(|it| sure.map_or(it.0, |sure| either(sure, pick(sure, it.0))))
            .reduce(either)
            .unwrap_or(NULL)
    }

    /// A time moves back by less than the longest such part.
    fn truncated(self, part: &Expr, time: &Expr) -> Option<Ends> {
        let days = match part.as_literal()?.try_as_str()??.to_lowercase().as_str() {
            "microsecond" | "millisecond" | "second" | "minute" | "hour" => 1.0 / 24.0,
            "day" => 1.0,
            "week" => 7.0,
            "month" => 31.0,
            "quarter" | "year" => 366.0,
            _ => return None,
        };
        let (low, high) = self.ends(time);
        Some((low - days * 86_400.0 / self.seconds_in_a_unit(time)?, high))
    }

    fn part_of(self, part: &Expr, time: &Expr) -> Option<Ends> {
        let is_in_days = matches!(Kernel::called_by(time), Some((Kernel::InDays, _)));
        let time = self.duration_in(time);
        let seconds = || self.seconds_in_a_unit(time).map(|unit| map(self.ends(time), |end| end * unit));
        let is_moment = matches!(self.scope.type_of(time), DataType::Date32 | DataType::Timestamp(..));
        Some(match part.as_literal()?.try_as_str()??.to_lowercase().trim_end_matches('s') {
            "epoch" => return seconds(),
            "day" if !is_moment => return Some(map(seconds()?, |end| end / 86_400.0)),
            // An interval keeps all its hours, unless they were carried into its days.
            "hour" if !is_moment && !is_in_days => return Some(map(seconds()?, |end| end / 3_600.0)),
            "hour" | "minute" | "second" if !is_moment => return Some((-60.0, 60.0)),
            "year" | "isoyear" if is_moment => {
                let (first, last) = map(seconds()?, |end| 1970.0 + end / SECONDS_IN_A_YEAR);
                return Some((first - YEARS_IN_A_WEEK, last + YEARS_IN_A_WEEK));
            }
            _ if !is_moment => return None,
            "quarter" => (1.0, 4.0),
            "dow" => (0.0, 6.0),
            "isodow" => (1.0, 7.0),
            "month" => (1.0, 12.0),
            "hour" => (0.0, 23.0),
            "day" => (1.0, 31.0),
            "week" => (1.0, 53.0),
            "minute" => (0.0, 59.0),
            "second" => (0.0, 60.0),
            "doy" => (1.0, 366.0),
            _ => return None,
        })
    }

    /// The most bytes of a stored text, or of a part of one.
    fn longest(self, text: &Expr) -> Option<u32> {
        const NO_LONGER: [&str; 9] =
            ["substr", "left", "right", "split_part", "btrim", "ltrim", "rtrim", "lower", "upper"];
        match text {
            Expr::ScalarFunction(call) if NO_LONGER.contains(&call.name()) => self.longest(&call.args[0]),
            _ => {
                let (input, at) = self.scope.stored(text)?;
                let (table, at) = self.scope.facts(input).origin(at);
                Some(table.segments.summary::<LongestText>(at).0)
            }
        }
    }

    /// Of a value with these `ends`. Infinities make NaN of each other, and a stored NaN shows as a span with no end.
    fn may_be_nan(self, value: &Expr, ends: Ends) -> bool {
        let is_of_exact_number =
            matches!(value, Expr::Cast(cast) if scale_of(&self.scope.type_of(&cast.expr)).is_some());
        !size(ends).is_finite() && self.scope.type_of(value).is_floating() && !is_of_exact_number
    }

    /// Its ends, of which the lower is not under zero if a test says so.
    fn floored(self, value: &Expr) -> Ends {
        let (low, high) = self.ends(value);
        let has_floor = |&(test, holds): &(Test, bool)| holds && is_a_floor(test, value, self.scope);
        (if self.tests_of(value).iter().any(has_floor) { low.max(0.0) } else { low }, high)
    }

    /// Of the values that have a logarithm. That of a negative one is NaN.
    fn positive(self, value: &Expr) -> Ends {
        let (low, high) = self.floored(value);
        or_nan((if low > 0.0 { low } else { self.least_size(value, (low, high)) }, high), low < 0.0)
    }

    fn reciprocal(self, divisor: &Expr) -> Ends {
        let (low, high) = self.ends(divisor);
        let nearest = self.least_size(divisor, (low, high));
        let most = nearest.max(low).max(-high).abs().recip();
        let ends = match (low, high) {
            _ if low > 0.0 => (high.recip().min(most), most),
            _ if most.is_infinite() && self.has_signed_zeros(divisor) => UNBOUNDED,
            _ if low >= 0.0 => (0.0, most),
            _ => (-most, most),
        };
        or_nan(ends, self.may_be_nan(divisor, (low, high)))
    }

    /// A float's zero may be the negative one, unless it was cast from a number that has only one.
    fn has_signed_zeros(self, value: &Expr) -> bool {
        self.scope.type_of(value).is_floating()
            && !matches!(value, Expr::Cast(cast) if !self.has_signed_zeros(&cast.expr))
    }

    /// Of a value with these `ends`.
    fn least_size(self, value: &Expr, ends: Ends) -> f64 {
        if self.may_be_zero(value, ends) { 0.0 } else { self.nearest_zero(value) }
    }

    fn may_be_zero(self, value: &Expr, (low, high): Ends) -> bool {
        low <= 0.0 && 0.0 <= high && !self.shuns_zero(value)
    }

    /// The tests that may bear on a value, each with whether it holds.
    fn tests_of(&self, value: &Expr) -> Vec<(Test<'_>, bool)> {
        // A row with no partner has passed none of the partner's tests, so they tell only of what is NULL there.
        let tables = self.scope.facts_of(self.scope.inputs_of(value));
        let own =
            tables.filter(|facts| !facts.optional || is_strict(value)).flat_map(|facts| &facts.predicates);
        let stated = own.chain(&self.scope.joint_predicates).map(|test| (Test::Condition(test), true));
        stated.chain(successors(Some(self.known), |it| it.outer).flat_map(|it| it.tests_of(value))).collect()
    }

    /// Whether the query, or a stored range, keeps it from being zero.
    fn shuns_zero(self, value: &Expr) -> bool {
        let is_never_negative = |part| self.scope.span(part).is_some_and(|(low, _)| low >= 0.0);
        let turns_away =
            |(test, holds): (Test, bool)| outcome_at_zero(test, value, self.scope) == Some(!holds);
        if self.scope.span(value).is_some_and(|(low, high)| low > 0.0 || high < 0.0)
            || self.tests_of(value).into_iter().any(turns_away)
        {
            return true;
        }
        match (value, arithmetic(value)) {
            (Expr::Column(_), _) => {
                self.scope.stored(value).is_some_and(|(input, at)| self.scope.facts(input).has_no_zero(at))
            }
            (Expr::Cast(cast), _) if !self.rounds(value, &cast.expr) => self.shuns_zero(&cast.expr),
            (Expr::Negative(value), _) => self.shuns_zero(value),
            (Expr::Case(case), _) => {
                self.of_branches(case, |it, value| it.shuns_zero(value)).all(|shuns| shuns)
            }
            (_, Some((a, Operator::Plus, b))) if is_never_negative(a) && is_never_negative(b) => {
                self.shuns_zero(a) || self.shuns_zero(b)
            }
            (_, Some((a, Operator::Multiply, b))) => self.shuns_zero(a) && self.shuns_zero(b),
            (_, Some((a, Operator::Divide, _))) if self.scope.type_of(value).is_floating() => {
                self.shuns_zero(a)
            }
            (Expr::ScalarFunction(call), _) => match call.name() {
                "nullif" => self.scope.span(&call.args[1]) == Some(NULL) || self.shuns_zero(&call.args[0]),
                "abs" | "sqrt" | "labelled" => self.shuns_zero(&call.args[0]),
                "coalesce" | "greatest" | "least" => call.args.iter().all(|it| self.shuns_zero(it)),
                _ => false,
            },
            _ => false,
        }
    }

    /// A size that a value is never under, unless it is zero. Nothing says how nearly two floats may cancel.
    ///
    /// It goes by spans, and not by ends, which would take time exponential in the depth of a fraction.
    fn nearest_zero(self, value: &Expr) -> f64 {
        let span = |part| self.scope.span(part).unwrap_or(UNBOUNDED);
        let least =
            |parts: Vec<&Expr>| parts.into_iter().map(|it| self.nearest_zero(it)).fold(f64::MAX, f64::min);
        let by_parts = match (value, arithmetic(value)) {
            (Expr::Literal(..), _) if span(value) == NULL => f64::MAX,
            (Expr::Column(_), _) => self.span(value).map_or(0.0, |span| span.nearest_zero),
            (Expr::Cast(cast), _) if !self.rounds(value, &cast.expr) => self.nearest_zero(&cast.expr),
            (Expr::Case(case), _) => least(branches(case).collect()),
            (_, Some((a, Operator::Plus, b))) if span(a).0 >= 0.0 && span(b).0 >= 0.0 => least(vec![a, b]),
            (_, Some((a, Operator::Multiply, b))) => self.nearest_zero(a) * self.nearest_zero(b),
            (_, Some((a, Operator::Divide, b))) => self.nearest_zero(a) / size(span(b)),
            (Expr::ScalarFunction(call), _) => match call.name() {
                "nullif" | "abs" | "labelled" => self.nearest_zero(&call.args[0]),
                "floor" | "ceil" | "nearest" => 1.0,
                "sqrt" => self.nearest_zero(&call.args[0]).sqrt(),
                "coalesce" | "greatest" | "least" => least(call.args.iter().collect()),
                _ => 0.0,
            },
            _ => 0.0,
        };
        let unit = scale_of(&self.scope.type_of(value)).map_or(0.0, |scale| 0.1f64.powi(scale as i32));
        let (low, high) = span(value);
        [by_parts, unit, low, -high].into_iter().fold(0.0, f64::max)
    }

    /// Times are reckoned in their stored units.
    fn seconds_in_a_unit(self, time: &Expr) -> Option<f64> {
        match self.scope.type_of(time) {
            DataType::Date32 => Some(86_400.0),
            DataType::Timestamp(unit, _) | DataType::Duration(unit) => Some(match unit {
                TimeUnit::Second => 1.0,
                TimeUnit::Millisecond => 1e-3,
                TimeUnit::Microsecond => 1e-6,
                TimeUnit::Nanosecond => 1e-9,
            }),
            _ => None,
        }
    }
}

/// A NaN is what infinities make of each other.
fn hull<const N: usize>(values: [f64; N]) -> Ends {
    let point = |value: f64| if value.is_nan() { UNBOUNDED } else { (value, value) };
    values.into_iter().map(point).reduce(either).unwrap_or(NULL)
}

fn or_nan((low, high): Ends, may_be_nan: bool) -> Ends {
    (low, if may_be_nan { UNBOUNDED.1 } else { high })
}

fn either(a: Ends, b: Ends) -> Ends {
    (a.0.min(b.0), a.1.max(b.1))
}

fn map((low, high): Ends, function: impl Fn(f64) -> f64) -> Ends {
    hull([function(low), function(high)])
}

/// Whichever way, to so many places after the point.
fn rounded((low, high): Ends, places: f64) -> Ends {
    let unit = 10f64.powf(places);
    hull([(low * unit).floor() / unit, (high * unit).ceil() / unit])
}

fn size((low, high): Ends) -> f64 {
    low.abs().max(high.abs())
}
