//! Puts a formula in terms of [machine words](ballpark_kernels), if it is made only of what those can do.

use std::ops::RangeInclusive;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, TimeUnit};
use ballpark_kernels::{Binary, ByDay, Constant, General, Node, Unary};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator};

use crate::dialect::{Kernel, Period, TIMESTAMP, arithmetic};
use crate::guards::may_fail;

/// Each part costs a pass over all the rows, where Arrow searches a long list and passes over the branches that no row takes.
const MOST_PARTS: usize = 96;
/// The parts of a timestamp that do not change within a day.
const DAILY_PARTS: [&str; 8] = ["year", "quarter", "month", "week", "day", "dow", "isodow", "doy"];

/// Gives the general way to compute an expression, from these of the formula's arguments, or `None` if there is none.
pub type Generally<'a> = &'a dyn Fn(&Expr, &[usize]) -> Option<General>;

pub fn truncation(expr: &Expr) -> Option<i64> {
    let (Kernel::Truncate, [period, Expr::Column(_)]) = Kernel::called_by(expr)? else { return None };
    let period = Period::named(period.as_literal()?.try_as_str()??)?;
    (!matches!(period, Period::Months(_))).then(|| period.length())
}

/// `None` if no part of it would gain.
pub fn in_words(expr: &Expr, schema: &DFSchema, generally: Generally) -> Option<Node> {
    let mut parts = 0;
    let is_long = expr.exists(|_| {
        parts += 1;
        Ok(parts > MOST_PARTS)
    });
    if is_long.ok()? || expr.is_volatile() {
        return None;
    }
    Lowering { schema, generally }.by_kernels(expr)
}

struct Lowering<'a> {
    schema: &'a DFSchema,
    generally: Generally<'a>,
}

impl Lowering<'_> {
    fn node(&self, expr: &Expr) -> Option<Node> {
        self.by_kernels(expr).or_else(|| self.other_condition(expr))
    }

    /// A condition on texts, as a rule. It will be asked of rows that a CASE would have spared it.
    fn other_condition(&self, expr: &Expr) -> Option<Node> {
        if self.type_of(expr)? != DataType::Boolean || may_fail(expr) {
            return None;
        }
        let columns = self.columns_of(expr)?;
        let compute = (self.generally)(expr, &columns)?;
        Some(Node::General(Box::new(move |arguments: &[ArrayRef], rows| {
            compute(&Vec::from_iter(columns.iter().map(|&at| arguments[at].clone())), rows)
        })))
    }

    fn by_kernels(&self, expr: &Expr) -> Option<Node> {
        let of = self.type_of(expr)?;
        if range_of(&of).is_none() && !matches!(of, DataType::Float64 | DataType::Boolean) {
            return None;
        }
        if let (Some(_), Some(time)) = (range_of(&of), self.time_whose_day_decides(expr)) {
            return Some(Node::ByDay(
                Node::Argument(time).into(),
                ByDay::new((self.generally)(expr, &[time])?),
            ));
        }
        if let Some((left, op, right)) = arithmetic(expr) {
            return self.arithmetic((left, op, right), &of);
        }
        let alike = |value: &Expr| self.node(value).filter(|_| self.type_of(value).as_ref() == Some(&of));
        Some(match expr {
            Expr::Alias(alias) => self.by_kernels(&alias.expr)?,
            Expr::Column(column) => Node::Argument(self.schema.index_of_column(column).ok()?),
            Expr::Literal(value, _) => constant(value)?,
            Expr::Cast(cast) => self.cast(&cast.expr, &of)?,
            Expr::Negative(value) if of.is_signed_integer() || of.is_decimal() => {
                within(binary(Binary::Subtract, integer(0), alike(value)?), &of)?
            }
            Expr::Not(value) => not(self.node(value)?),
            Expr::IsNull(value) => unary(Unary::IsNull, self.node(value)?),
            Expr::IsNotNull(value) => not(unary(Unary::IsNull, self.node(value)?)),
            Expr::IsTrue(value) => unary(Unary::IsTrue, self.node(value)?),
            Expr::IsNotTrue(value) => not(unary(Unary::IsTrue, self.node(value)?)),
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
                let operation = if *op == Operator::And { Binary::And } else { Binary::Or };
                let both = [self.node(left)?, self.node(right)?];
                let gains = both.iter().any(|it| !matches!(it, Node::General(_)));
                gains.then(|| Node::Binary(operation, both.into()))?
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => self.comparison(left, *op, right)?,
            Expr::InList(among) if among.list.len() <= 8 => {
                let each = among.list.iter().map(|value| self.comparison(&among.expr, Operator::Eq, value));
                let any = folded(Binary::Or, each)?;
                if among.negated { not(any) } else { any }
            }
            Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
                let last = else_expr.as_deref().map_or_else(|| constant(&(&of).try_into().ok()?), alike)?;
                when_then_expr.iter().try_rfold(last, |otherwise, (when, then)| {
                    Some(Node::Choice([self.node(when)?, alike(then)?, otherwise].into()))
                })?
            }
            Expr::ScalarFunction(call) => match (call.name(), Kernel::called_by(expr)) {
                (_, Some((Kernel::Double, [value]))) => self.cast(value, &of)?,
                (_, Some((Kernel::Labelled, [value, ..]))) => alike(value)?,
                ("coalesce", _) => folded(Binary::Coalesce, call.args.iter().map(alike))?,
                ("greatest", _) if range_of(&of).is_some() => {
                    folded(Binary::Greatest, call.args.iter().map(alike))?
                }
                ("least", _) if range_of(&of).is_some() => {
                    folded(Binary::Least, call.args.iter().map(alike))?
                }
                ("nullif", _) if let [value, other] = &call.args[..] => {
                    let null = constant(&(&of).try_into().ok()?)?;
                    Node::Choice([self.comparison(value, Operator::Eq, other)?, null, alike(value)?].into())
                }
                _ => return None,
            },
            _ => return None,
        })
    }

    fn arithmetic(&self, (left, op, right): (&Expr, Operator, &Expr), of: &DataType) -> Option<Node> {
        let operation = match op {
            Operator::Plus => Binary::Add,
            Operator::Minus => Binary::Subtract,
            Operator::Multiply => Binary::Multiply,
            Operator::Divide if of.is_floating() => Binary::Divide,
            _ => return None,
        };
        let types = [self.type_of(left)?, self.type_of(right)?];
        if of.is_floating() {
            return types.iter().all(|it| it == of).then_some(binary(
                operation,
                self.node(left)?,
                self.node(right)?,
            ));
        }
        let scale = places(of)?;
        let [left, right] = match op {
            Operator::Multiply if places(&types[0])? + places(&types[1])? != scale => return None,
            Operator::Multiply => [self.node(left)?, self.node(right)?],
            _ => [self.rescaled(left, scale)?, self.rescaled(right, scale)?],
        };
        within(binary(operation, left, right), of)
    }

    fn cast(&self, value: &Expr, to: &DataType) -> Option<Node> {
        match self.type_of(value)? {
            from if from == *to => self.node(value),
            // Doubles hold the powers of ten up to the 22nd.
            from if to.is_floating() => {
                let unit = 10_f64.powi(places(&from).filter(|&places| places <= 22)?.into());
                Some(unary(Unary::Double(unit), self.node(value)?))
            }
            _ => within(self.rescaled(value, places(to)?)?, to),
        }
    }

    /// An exact number with so many places, unless it has more.
    fn rescaled(&self, value: &Expr, to: u8) -> Option<Node> {
        Some(match to.checked_sub(places(&self.type_of(value)?)?)? {
            0 => self.node(value)?,
            more => binary(Binary::Multiply, self.node(value)?, integer(10_i64.checked_pow(more.into())?)),
        })
    }

    fn comparison(&self, left: &Expr, op: Operator, right: &Expr) -> Option<Node> {
        let of = self.type_of(left).filter(|of| self.type_of(right).as_ref() == Some(of))?;
        let ranked = |value: &Expr| match (value, Kernel::called_by(value)) {
            _ if range_of(&of).is_some() => self.node(value),
            (_, Some((Kernel::Comparable, [value]))) | (value @ Expr::Literal(..), _) if of.is_floating() => {
                Some(unary(Unary::Rank, self.node(value)?))
            }
            _ => None,
        };
        let (left, right) = (ranked(left)?, ranked(right)?);
        Some(match op {
            Operator::Eq => binary(Binary::Equal, left, right),
            Operator::NotEq => not(binary(Binary::Equal, left, right)),
            Operator::Lt => binary(Binary::Less, left, right),
            Operator::Gt => binary(Binary::Less, right, left),
            Operator::GtEq => not(binary(Binary::Less, left, right)),
            Operator::LtEq => not(binary(Binary::Less, right, left)),
            _ => return None,
        })
    }

    /// The one column that an expression reads, if that is a timestamp and it looks only at its day.
    fn time_whose_day_decides(&self, expr: &Expr) -> Option<usize> {
        let [time] = self.columns_of(expr)?[..] else { return None };
        let name = |literal: &Expr| Some(literal.as_literal()?.try_as_str()??.to_lowercase());
        let is_daily = |part: &Expr| match (part, Kernel::called_by(part)) {
            (_, Some((Kernel::Date, [Expr::Column(_)]))) => true,
            (_, Some((Kernel::Truncate, [period, Expr::Column(_)]))) => name(period)
                .and_then(|it| Period::named(&it))
                .is_some_and(|it| it.length() >= Period::Day.length()),
            (Expr::ScalarFunction(call), _)
                if let ("date_part", [part, Expr::Column(_)]) = (call.name(), &call.args[..]) =>
            {
                name(part).is_some_and(|part| DAILY_PARTS.contains(&&*part))
            }
            _ => false,
        };
        let walk = expr.apply(|part| {
            Ok(match part {
                _ if is_daily(part) => TreeNodeRecursion::Jump,
                Expr::Column(_) => TreeNodeRecursion::Stop,
                _ => TreeNodeRecursion::Continue,
            })
        });
        (walk.ok()? != TreeNodeRecursion::Stop && *self.schema.field(time).data_type() == TIMESTAMP)
            .then_some(time)
    }

    fn columns_of(&self, expr: &Expr) -> Option<Vec<usize>> {
        expr.column_refs().into_iter().map(|column| self.schema.index_of_column(column).ok()).collect()
    }

    fn type_of(&self, expr: &Expr) -> Option<DataType> {
        expr.get_type(self.schema).ok()
    }
}

/// The integers that a type holds, as far as 64 bits do. `None` if its values are not integers.
fn range_of(of: &DataType) -> Option<RangeInclusive<i64>> {
    Some(match of {
        DataType::Int8 => i8::MIN.into()..=i8::MAX.into(),
        DataType::Int16 => i16::MIN.into()..=i16::MAX.into(),
        DataType::Int32 | DataType::Date32 => i32::MIN.into()..=i32::MAX.into(),
        DataType::Int64 | DataType::Timestamp(TimeUnit::Microsecond, _) => i64::MIN..=i64::MAX,
        DataType::Decimal128(digits, 0..) => {
            let most = 10_i64.checked_pow((*digits).into()).map_or(i64::MAX, |power| power - 1);
            -most..=most
        }
        _ => return None,
    })
}

/// The digits after the point of an exact number. A time is none.
fn places(of: &DataType) -> Option<u8> {
    match of {
        DataType::Decimal128(_, scale) => (*scale).try_into().ok(),
        _ => of.is_signed_integer().then_some(0),
    }
}

fn constant(literal: &ScalarValue) -> Option<Node> {
    let value = match *literal {
        ScalarValue::Int8(value) => Constant::Integer(value.unwrap_or(0).into()),
        ScalarValue::Int16(value) => Constant::Integer(value.unwrap_or(0).into()),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => {
            Constant::Integer(value.unwrap_or(0).into())
        }
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => {
            Constant::Integer(value.unwrap_or(0))
        }
        ScalarValue::Decimal128(value, ..) => Constant::Integer(value.unwrap_or(0).try_into().ok()?),
        ScalarValue::Float64(value) => Constant::Float(value.unwrap_or(0.0)),
        ScalarValue::Boolean(value) => Constant::Truth(value.unwrap_or(false)),
        _ => return None,
    };
    Some(Node::Constant { value, is_null: literal.is_null() })
}

fn integer(value: i64) -> Node {
    Node::Constant { value: Constant::Integer(value), is_null: false }
}

fn within(value: Node, of: &DataType) -> Option<Node> {
    Some(unary(Unary::Within(range_of(of)?), value))
}

fn not(value: Node) -> Node {
    unary(Unary::Not, value)
}

fn unary(operation: Unary, value: Node) -> Node {
    Node::Unary(operation, value.into())
}

fn binary(operation: Binary, left: Node, right: Node) -> Node {
    Node::Binary(operation, [left, right].into())
}

fn folded(operation: Binary, values: impl Iterator<Item = Option<Node>>) -> Option<Node> {
    values.reduce(|all, value| Some(binary(operation, all?, value?)))?
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{
        Decimal64Array, Float64Array, Int32Array, Int64Array, StringViewArray, TimestampMicrosecondArray,
    };
    use datafusion::optimizer::simplify_expressions::{ExprSimplifier, SimplifyContext};
    use datafusion::prelude::SessionContext;

    use super::*;
    use crate::dialect::{DAY, mend_floats, quicken};
    use crate::{Scalar, widen};

    const FORMULAS: &[&str] = &[
        "price * (1 - CASE WHEN rate IS NOT NULL THEN rate ELSE 0 END) - small",
        "checked_multiply(small, small)",
        "checked_add(large, CAST(small AS BIGINT)) > -large",
        "CAST(large AS INT)",
        "CAST(price * 100 AS DECIMAL(9, 3))",
        "CAST(price AS DOUBLE) / CAST(rate AS DOUBLE) - real * CAST(large AS DOUBLE)",
        "CAST(price * rate AS DOUBLE)",
        "CASE WHEN price < rate THEN 1.5 WHEN real >= 0.0 THEN real END",
        "CASE WHEN name = 'a' AND small > 0 THEN price WHEN name IN ('b', 'c') OR small <= 0 THEN 2 * price END",
        "NOT (small IN (1, 2, NULL) OR real = real * 2) AND (large <> 3 OR price IS NULL)",
        "(small NOT IN (0, 3)) IS NOT TRUE",
        "greatest(price, rate, 1) + least(small, large) + nullif(small, 1)",
        "CAST(date_trunc('month', at) AS DATE)",
        "date_trunc('week', at) < at",
        "CAST(date_part('dow', at) AS INT) + small",
        "CAST(at AS DATE) >= DATE '1970-03-01'",
    ];

    /// Every column goes round its values at a pace of its own, so that the rows have most of their pairs.
    fn columns(large: i64) -> Vec<(&'static str, ArrayRef)> {
        fn cycle<T: Copy>(values: &[T]) -> impl Iterator<Item = Option<T>> {
            values.iter().copied().map(Some).chain([None]).cycle().take(1000)
        }
        let decimals = |values: &[i64], digits, scale| {
            Arc::new(
                Decimal64Array::from_iter(cycle(values)).with_precision_and_scale(digits, scale).unwrap(),
            )
        };
        let times = [-1, 0, DAY - 1, 59 * DAY, 400 * DAY + 5, -800 * DAY, 31 * DAY - 1, 4 * DAY, 1, large];
        vec![
            (
                "small",
                Arc::new(Int32Array::from_iter(cycle(&[0, 1, -2, large.clamp(-1 << 31, 1 << 30) as i32]))),
            ),
            ("large", Arc::new(Int64Array::from_iter(cycle(&[3, -1, large])))),
            ("price", decimals(&[0, 1, -250, 1999, 100, large % 10_i64.pow(18)], 18, 2)),
            ("rate", decimals(&[0, 100, 99_999, -1, 10_000, 7, 3, 250], 5, 4)),
            (
                "real",
                Arc::new(Float64Array::from_iter(cycle(&[
                    0.0,
                    -0.0,
                    0.1,
                    -3.0,
                    f64::NAN,
                    -f64::NAN,
                    f64::INFINITY,
                    1e308,
                    -1e-9,
                    2.0,
                    1.0,
                    -1.0,
                ]))),
            ),
            ("name", Arc::new(StringViewArray::from_iter(cycle(&["a", "b"])))),
            ("at", Arc::new(TimestampMicrosecondArray::from_iter(cycle(&times)))),
        ]
    }

    #[test]
    fn words_give_arrows_result_or_decline_and_never_decline_small_numbers() {
        let session = SessionContext::new();
        [Kernel::Add, Kernel::Multiply].into_iter().for_each(|kernel| session.register_udf(kernel.into()));
        for large in [7, 1 << 20, 1 << 31, (1 << 53) + 1, i64::MAX, i64::MIN] {
            let (names, arrays): (Vec<_>, Vec<_>) = columns(large).into_iter().unzip();
            let declared = |array: &ArrayRef| match *array.data_type() {
                DataType::Decimal64(digits, scale) => DataType::Decimal128(digits, scale),
                ref other => other.clone(),
            };
            let fields =
                Vec::from_iter(names.iter().zip(&arrays).map(|(&name, it)| (name.into(), declared(it))));
            let schema = DFSchema::try_from(crate::scalar::schema_of(&fields)).unwrap();
            for sql in FORMULAS {
                let simplifier = ExprSimplifier::new(
                    SimplifyContext::builder().with_schema(schema.clone().into()).build(),
                );
                let expr = simplifier.coerce(session.parse_sql_expr(sql, &schema).unwrap(), &schema).unwrap();
                let expr =
                    mend_floats(quicken(simplifier.simplify(expr).unwrap(), &schema).unwrap(), &schema)
                        .unwrap();
                let numbered = fields.iter().cloned().enumerate().map(|(at, (name, of))| (at, name, of));
                let scalar = Scalar::computed(&expr, numbered.collect()).unwrap();
                let compiled = scalar.formula.as_ref().unwrap().compiled().unwrap();
                let node = compiled.in_words.as_ref().unwrap_or_else(|| panic!("{expr} has no words"));
                for (first, rows, may_be_narrow) in
                    [(0, 1000, false), (3, 129, true), (5, 64, true), (1, 1, false)]
                {
                    let arrays = Vec::from_iter(arrays.iter().map(|array| array.slice(first, rows)));
                    let Some(found) = node.evaluate(&arrays, rows, scalar.data_type(), may_be_narrow) else {
                        assert_ne!(large, 7, "{sql} declined");
                        continue;
                    };
                    let expected = compiled.by_arrow.evaluate(&arrays, rows).unwrap();
                    let [found, expected] = [widen(&found, scalar.data_type()).unwrap(), expected]
                        .map(|it| crate::dialect::as_keys(&it));
                    assert_eq!(&found, &expected, "{sql} with {large}");
                }
            }
        }
    }
}
