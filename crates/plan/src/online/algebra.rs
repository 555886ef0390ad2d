//! An aggregate's argument as a sum of products, so that each table can sum its own factors before a join.
//!
//! `revenue - cost * (1 + rate)` becomes `revenue - cost - cost·rate`. SQL drops a row if any part of it is
//! NULL, so an expression is expanded together with its *presence*, which is 1 where it has a value:
//!
//! ```text
//! value(a + b) = value(a)·present(b) + value(b)·present(a)      present(a + b) = present(a)·present(b)
//! value(a · b) = value(a)·value(b)                              present(a · b) = present(a)·present(b)
//! ```
//!
//! Where the stored counts show that a column has no NULLs, its presence is 1 and vanishes. Whatever cannot be
//! expanded stays whole, as one factor, which is always right and only slower.

use std::cmp::Ordering;

use arrow::datatypes::DataType;
use ballpark_sql::columns::scale_of;
use ballpark_sql::dialect::arithmetic;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Case, Expr, Operator};

use super::monotone::stored_integer;
use super::scope::Scope;

const MOST_TERMS: usize = 32;

#[derive(Clone, Debug, PartialEq, PartialOrd)]
pub enum Factor {
    /// A number, or nothing where it is NULL. A decimal counts as its unscaled integer.
    Value(Expr),
    /// 1 where this is true, and otherwise nothing.
    Test(Expr),
}

impl Factor {
    pub fn expr(&self) -> &Expr {
        let (Self::Value(expr) | Self::Test(expr)) = self;
        expr
    }

    pub fn expr_mut(&mut self) -> &mut Expr {
        let (Self::Value(expr) | Self::Test(expr)) = self;
        expr
    }
}

/// Coefficients with their factors. Factors and terms are kept in order, so equal sums compare equal.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Terms(pub Vec<(i128, Vec<Factor>)>);

impl Terms {
    pub fn one() -> Self {
        Self::product(Vec::new())
    }

    pub fn product(factors: Vec<Factor>) -> Self {
        Self(vec![(1, tidy(factors))])
    }

    /// Each of these gives `None` if the result is too long or a coefficient too large.
    pub fn plus(&self, other: &Self) -> Option<Self> {
        Self::collect(self.0.iter().chain(&other.0).cloned().map(Some))
    }

    pub fn times(&self, other: &Self) -> Option<Self> {
        let pairs = self.0.iter().flat_map(|a| other.0.iter().map(move |b| (a, b)));
        Self::collect(pairs.map(|(a, b)| Some((a.0.checked_mul(b.0)?, tidy([&a.1[..], &b.1].concat())))))
    }

    pub fn scaled(&self, by: i128) -> Option<Self> {
        self.times(&Self(vec![(by, Vec::new())]))
    }

    fn collect(terms: impl Iterator<Item = Option<(i128, Vec<Factor>)>>) -> Option<Self> {
        let mut sum: Vec<(i128, Vec<Factor>)> = Vec::new();
        for term in terms {
            let (coefficient, factors) = term?;
            match sum.iter_mut().find(|(_, known)| *known == factors) {
                Some((known, _)) => *known = known.checked_add(coefficient)?,
                None => sum.push((coefficient, factors)),
            }
        }
        sum.retain(|(coefficient, _)| *coefficient != 0);
        sum.sort_by(|a, b| a.1.partial_cmp(&b.1).unwrap_or(Ordering::Equal));
        (sum.len() <= MOST_TERMS).then_some(Self(sum))
    }
}

/// Drops the tests that another factor already makes.
fn tidy(mut factors: Vec<Factor>) -> Vec<Factor> {
    factors.sort_by(|a, b| a.partial_cmp(b).unwrap_or(Ordering::Equal));
    factors.dedup_by(|a, b| matches!(a, Factor::Test(_)) && a == b);
    let all = factors.clone();
    factors.retain(|factor| match factor {
        Factor::Test(Expr::IsNotNull(value)) => !all.contains(&Factor::Value((**value).clone())),
        _ => true,
    });
    factors
}

pub struct Expansion {
    /// At the scale of the expression's type.
    pub value: Terms,
    pub present: Terms,
}

pub struct Expander<'a> {
    pub scope: &'a Scope,
}

impl Expander<'_> {
    pub fn expand(&self, expr: &Expr) -> Expansion {
        let mut expansion = self.split(expr).unwrap_or_else(|| Expansion {
            value: Terms::product(vec![Factor::Value(expr.clone())]),
            present: self.presence(expr),
        });
        if !self.scope.may_be_null(expr) {
            expansion.present = Terms::one();
        }
        expansion
    }

    pub fn presence(&self, expr: &Expr) -> Terms {
        let known = self.scope.uncast(expr).clone().is_not_null();
        Terms::product(self.scope.may_be_null(expr).then_some(Factor::Test(known)).into_iter().collect())
    }

    /// Whether computing any of their factors could raise an error.
    pub fn may_fail(&self, terms: &Terms) -> bool {
        terms.0.iter().flat_map(|(_, factors)| factors).any(|factor| self.scope.may_fail(factor.expr()))
    }

    /// 1 where `condition` is true.
    pub fn test(&self, condition: &Expr) -> Terms {
        let parts =
            if self.scope.may_fail(condition) { vec![condition] } else { split_conjunction(condition) };
        Terms::product(parts.into_iter().cloned().map(Factor::Test).collect())
    }

    fn split(&self, expr: &Expr) -> Option<Expansion> {
        let data_type = self.scope.type_of(expr);
        let is_mixed = self.scope.inputs_of(expr).count_ones() > 1;
        if scale_of(&data_type).is_none() && !(data_type == DataType::Float64 && is_mixed) {
            return None;
        }
        match (expr, arithmetic(expr)) {
            (_, Some((left, op, right))) if self.fits(expr, &data_type) => {
                self.combine(left, op, right, &data_type)
            }
            (Expr::Literal(value, _), _) if value.is_null() => {
                Some(Expansion { value: Terms::default(), present: Terms::default() })
            }
            (Expr::Literal(value, _), _) => {
                Some(Expansion { value: Terms::one().scaled(stored_integer(value)?)?, present: Terms::one() })
            }
            (Expr::Cast(cast), _) if self.scope.uncast(expr) != expr => self.rescaled(&cast.expr, &data_type),
            (Expr::Negative(value), _) => {
                let Expansion { value, present } = self.expand(value);
                Some(Expansion { value: value.scaled(-1)?, present })
            }
            (Expr::Case(case), _) if is_mixed && !self.scope.may_fail(expr) => self.choose(case, &data_type),
            _ => None,
        }
    }

    /// Integer arithmetic that could overflow must be done as written, to fail as it would in DuckDB.
    fn fits(&self, expr: &Expr, of: &DataType) -> bool {
        let Some(bytes) = of.primitive_width().filter(|_| of.is_integer()) else { return true };
        let limit = 0.999 * 2f64.powi(8 * bytes as i32 - 1);
        self.scope.span(expr).is_some_and(|(low, high)| -limit < low && high < limit)
    }

    /// `expr` at the scale of a wider type of the same kind.
    fn rescaled(&self, expr: &Expr, to: &DataType) -> Option<Expansion> {
        let from = self.scope.type_of(expr);
        let places = if from == *to { 0 } else { scale_of(to)?.checked_sub(scale_of(&from)?)? };
        let Expansion { value, present } = self.expand(expr);
        Some(Expansion { value: value.scaled(10i128.checked_pow(places)?)?, present })
    }

    fn combine(&self, left: &Expr, op: Operator, right: &Expr, of: &DataType) -> Option<Expansion> {
        let (value, a, b) = match op {
            // In floats, `Σa - Σb` can lose every digit of `Σ(a - b)`, and no stored range tells when.
            Operator::Plus | Operator::Minus if !of.is_floating() => {
                let (a, b) = (self.rescaled(left, of)?, self.rescaled(right, of)?);
                let sign = if op == Operator::Plus { 1 } else { -1 };
                (a.value.times(&b.present)?.plus(&b.value.times(&a.present)?.scaled(sign)?)?, a, b)
            }
            Operator::Multiply => {
                let [x, y] = [left, right].map(|operand| self.scope.type_of(operand));
                if !(of.is_floating() && x == *of && y == *of)
                    && scale_of(&x)? + scale_of(&y)? != scale_of(of)?
                {
                    return None;
                }
                let (a, b) = (self.expand(left), self.expand(right));
                (a.value.times(&b.value)?, a, b)
            }
            _ => return None,
        };
        Some(Expansion { value, present: a.present.times(&b.present)? })
    }

    fn choose(&self, case: &Case, of: &DataType) -> Option<Expansion> {
        if case.expr.is_some() {
            return None;
        }
        let branches = case.when_then_expr.iter().map(|(when, then)| (Some(when), then));
        let mut sum = Expansion { value: Terms::default(), present: Terms::default() };
        let mut undecided = Terms::one();
        for (when, then) in branches.chain(case.else_expr.iter().map(|value| (None, value))) {
            let taken = undecided.times(&when.map_or_else(Terms::one, |when| self.test(when)))?;
            let Expansion { value, present } = self.rescaled(then, of)?;
            sum.value = sum.value.plus(&value.times(&taken)?)?;
            sum.present = sum.present.plus(&present.times(&taken)?)?;
            if let Some(when) = when {
                undecided = undecided.times(&self.test(&(**when).clone().is_not_true()))?;
            }
        }
        Some(sum)
    }
}
