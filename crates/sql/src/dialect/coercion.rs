//! The implicit conversions that are allowed. Every other one is refused, with what to write instead.
//!
//! Values meet in a comparison, `IN`, `BETWEEN`, `CASE`, `COALESCE`, `NULLIF`, `GREATEST`, `LEAST`, the default of `LAG`
//! and `LEAD`, a join, a set operation and `VALUES`. They must then be of one [`Family`], or be in this list:
//!
//! | From | To | |
//! |---|---|---|
//! | NULL | any type | |
//! | a constant in quotes, or an untyped parameter | any type | A number keeps all its digits. |
//! | any text | a date, a timestamp, a time of day or bytes | A text with a time of day fails as a date, unless it is the last of a range. |
//! | a number | a text | Only in a `UNION`. |
//!
//! DataFusion would convert far more: an integer to days since 1970, and a text to its neighbour's number of places.
//! This module decides what may be converted, and `casts` chooses the common type within a family. Stored
//! times of day, UUIDs and lists count as texts here, and `logical_types` has dealt with them before.

use std::str::FromStr;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use ballpark_error::{Code, Error};
use bigdecimal::{BigDecimal, ToPrimitive};
use chrono::NaiveDateTime;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Expr, Operator, Subquery, lit};
use itertools::Itertools;

use super::adapt::Adapter;
use super::refusals::text_of;
use super::{digits, is_comparison};

/// Types that measure the same kind of thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Family {
    Text,
    Number,
    Boolean,
    DateOrTimestamp,
    TimeOfDay,
    Interval,
    Bytes,
    Tuple,
}

impl Family {
    /// `None` for NULL, which belongs to every family.
    fn of(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Boolean => Self::Boolean,
            DataType::Date32 | DataType::Date64 | DataType::Timestamp(..) => Self::DateOrTimestamp,
            DataType::Time32(_) | DataType::Time64(_) => Self::TimeOfDay,
            DataType::Interval(_) | DataType::Duration(_) => Self::Interval,
            DataType::Struct(_) => Self::Tuple,
            _ if data_type.is_numeric() => Self::Number,
            _ if data_type.is_string() => Self::Text,
            _ if data_type.is_binary() => Self::Bytes,
            _ => return None,
        })
    }

    fn name(self) -> &'static str {
        match self {
            Self::Text => "a text",
            Self::Number => "a number",
            Self::Boolean => "a boolean",
            Self::DateOrTimestamp => "a date or timestamp",
            Self::TimeOfDay => "a time of day",
            Self::Interval => "an interval",
            Self::Bytes => "bytes",
            Self::Tuple => "a tuple",
        }
    }
}

/// Where values meet.
#[derive(Clone, Copy, PartialEq)]
pub enum Context {
    Operands,
    Union,
}

/// Refuses types that meet, unless the list allows every conversion between them.
pub fn require_compatible<'a>(types: impl IntoIterator<Item = &'a DataType>, context: Context) -> Result<()> {
    use Family::*;
    for (a, b) in types.into_iter().unique().collect_vec().into_iter().tuple_combinations() {
        if let (DataType::Struct(a), DataType::Struct(b)) = (a, b) {
            a.iter()
                .zip(b)
                .try_for_each(|(a, b)| require_compatible([a.data_type(), b.data_type()], context))?;
        }
        let Some((a, b)) = Family::of(a).zip(Family::of(b)) else { continue };
        let advice = match (a.min(b), a.max(b)) {
            _ if a == b => continue,
            (Text, DateOrTimestamp | TimeOfDay | Bytes) => continue,
            (Text, Number) if context == Context::Union => continue,
            (Text, Number) => "cast the text, as in CAST(.. AS DOUBLE), or put the number in quotes",
            (Number, DateOrTimestamp) => {
                "write a date in quotes, as in DATE '2026-03-01', or convert with EXTRACT or to_timestamp"
            }
            (Number, TimeOfDay) => "write a time in quotes, as in TIME '12:30:00', or convert with EXTRACT",
            (Number, Interval) => {
                "give the number a unit, as in INTERVAL 5 DAY, or use EXTRACT(epoch FROM ..)"
            }
            (Number, Boolean) => "write TRUE or FALSE, or cast the boolean to INTEGER",
            _ => "cast one of them to the type of the other",
        };
        return plan_err!("{} cannot be compared or combined with {}; {advice}", a.name(), b.name());
    }
    Ok(())
}

impl Adapter {
    /// Applies the list to the operands of one expression, but not to the expressions inside them.
    pub fn coerce_operands(&self, expr: &mut Expr) -> Result<()> {
        self.drop_time_from_upper_bound(expr);
        let (compared, chosen) = operand_groups(expr);
        self.coerce(compared)?;
        self.coerce(chosen)?;
        match expr {
            Expr::InSubquery(it) => self.coerce_with_rows(&mut it.expr, &it.subquery)?,
            Expr::SetComparison(it) => self.coerce_with_rows(&mut it.expr, &it.subquery)?,
            // The default of LAG or LEAD takes the value's type, even if its own is wider.
            Expr::WindowFunction(_) => {
                if let [value, default] = &mut operand_groups(expr).1[..] {
                    self.guard_conversion(default, &self.type_of(value));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// `day <= '2026-03-31 23:59:59'` holds for the same days with its time as without, so dropping that loses nothing.
    fn drop_time_from_upper_bound(&self, expr: &mut Expr) {
        let (day, bound) = match expr {
            Expr::Between(it) => (&it.expr, &mut it.high),
            Expr::BinaryExpr(it) => match it.op {
                Operator::LtEq | Operator::Gt => (&it.left, &mut it.right),
                Operator::GtEq | Operator::Lt => (&it.right, &mut it.left),
                _ => return,
            },
            _ => return,
        };
        if let Some(time) =
            text_of(bound).and_then(|it| it.replacen(' ', "T", 1).parse::<NaiveDateTime>().ok())
            && self.type_of(day) == DataType::Date32
        {
            **bound = lit(time.date().to_string());
        }
    }

    /// Applies the list to values that must share a type. Tuples are taken field by field.
    pub fn coerce(&self, mut values: Vec<&mut Expr>) -> Result<()> {
        take_fields(&mut values).into_iter().try_for_each(|fields| self.coerce(fields))?;
        let (quoted, typed): (Vec<_>, Vec<_>) = values.into_iter().partition(|it| text_of(it).is_some());
        let types = typed.iter().map(|value| self.type_of(value)).unique().collect_vec();
        require_compatible(&types, Context::Operands)?;
        match types.iter().find(|of| of.is_numeric()) {
            Some(exact) if !types.iter().any(DataType::is_floating) => {
                quoted.into_iter().try_for_each(|constant| {
                    *constant = lit(exact_number(text_of(constant).unwrap_or_default(), exact)?);
                    Ok(())
                })
            }
            _ => Ok(()),
        }
    }

    fn coerce_with_rows(&self, value: &mut Expr, rows: &Subquery) -> Result<()> {
        let [column] = &rows.subquery.schema().fields()[..] else { return Ok(()) };
        self.coerce(vec![value, &mut lit(ScalarValue::try_from(column.data_type())?)])
    }
}

/// The operands of an expression that must share a type: those that it compares, and those that it only chooses among.
pub fn operand_groups(expr: &mut Expr) -> (Vec<&mut Expr>, Vec<&mut Expr>) {
    match expr {
        Expr::BinaryExpr(it) if is_comparison(it.op) => (vec![&mut it.left, &mut it.right], vec![]),
        Expr::Between(it) => (vec![&mut it.expr, &mut it.low, &mut it.high], vec![]),
        Expr::InList(it) => ([&mut *it.expr].into_iter().chain(&mut it.list).collect(), vec![]),
        Expr::Case(case) => {
            let (tests, values): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            let compared =
                case.expr.as_deref_mut().map(|subject| [subject].into_iter().chain(tests).collect());
            (compared.unwrap_or_default(), values.into_iter().chain(case.else_expr.as_deref_mut()).collect())
        }
        Expr::ScalarFunction(call) => match (call.func.name(), call.args.as_mut_slice()) {
            ("nullif" | "greatest" | "least", values) => (values.iter_mut().collect(), vec![]),
            ("coalesce", values) | ("nvl2", [_, values @ ..]) => (vec![], values.iter_mut().collect()),
            _ => Default::default(),
        },
        Expr::WindowFunction(call) => match (call.fun.name(), call.params.args.as_mut_slice()) {
            ("lag" | "lead", [value, _, default]) => (vec![], vec![value, default]),
            _ => Default::default(),
        },
        _ => Default::default(),
    }
}

/// Takes the tuples out of `values`, and returns their first fields, their second fields and so on.
pub fn take_fields<'a>(values: &mut Vec<&'a mut Expr>) -> Vec<Vec<&'a mut Expr>> {
    let mut fields: Vec<Vec<&mut Expr>> = Vec::new();
    for tuple in values.extract_if(.., |it| matches!(it, Expr::ScalarFunction(it) if it.name() == "struct")) {
        let Expr::ScalarFunction(tuple) = tuple else { continue };
        fields.resize_with(fields.len().max(tuple.args.len()), Vec::new);
        fields.iter_mut().zip(&mut tuple.args).for_each(|(same, field)| same.push(field));
    }
    fields
}

/// The number that a text spells. It has its neighbour's type if that holds it, and otherwise a decimal type that does.
fn exact_number(text: &str, neighbour: &DataType) -> Result<ScalarValue> {
    let Some(number) = decimal(text) else {
        let advice = "mend it, or cast it to DOUBLE";
        let message = format!("'{text:.40}' is beside a number, but is not one of up to 38 digits; {advice}");
        return Err(Error::user(Code::BadValue, message).into());
    };
    let places = |of: &DataType| digits(of).map_or(0, |(_, places)| places);
    let narrowed =
        number.cast_to(neighbour).ok().filter(|_| places(&number.data_type()) <= places(neighbour));
    Ok(narrowed.unwrap_or(number))
}

/// The number that a text spells, in the narrowest decimal type that holds it.
pub fn decimal(text: &str) -> Option<ScalarValue> {
    let number = BigDecimal::from_str(text.trim()).ok()?.normalized();
    let scale = i64::from(i8::try_from(number.fractional_digit_count()).ok()?);
    let (whole, places) = ((number.digits() as i64 - scale).max(0), scale.max(0));
    let precision = u8::try_from(whole + places).ok().filter(|it| *it <= DECIMAL128_MAX_PRECISION)?;
    let (unscaled, _) = number.with_scale(places).into_bigint_and_scale();
    Some(ScalarValue::Decimal128(Some(unscaled.to_i128()?), precision, places as i8))
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType::{Decimal128, Int8};
    use datafusion::common::ScalarValue;

    use super::exact_number;

    #[test]
    fn a_number_in_quotes_takes_its_neighbours_type_only_if_that_holds_it() {
        let decimal = |unscaled, digits, places| ScalarValue::Decimal128(Some(unscaled), digits, places);
        for (text, neighbour, wanted) in [
            (" 12.0 ", Int8, ScalarValue::Int8(Some(12))),
            ("0", Int8, ScalarValue::Int8(Some(0))),
            ("300", Int8, decimal(300, 3, 0)),
            ("-2.5", Int8, decimal(-25, 2, 1)),
            ("0.1", Decimal128(10, 2), decimal(10, 10, 2)),
            ("0.125", Decimal128(10, 2), decimal(125, 3, 3)),
            ("1e-7", Decimal128(10, 2), decimal(1, 7, 7)),
            ("1e9", Decimal128(10, 2), decimal(1_000_000_000, 10, 0)),
        ] {
            assert_eq!(exact_number(text, &neighbour).unwrap(), wanted, "{text}");
        }
        for text in ["", ".", "x", "NaN", "1e38", "1e-39", "1e999999999999"] {
            assert!(exact_number(text, &Int8).is_err(), "{text}");
        }
    }
}
