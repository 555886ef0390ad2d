//! Which computed keys repeat no more often than a stored column does.

use arrow::datatypes::DataType;
use datafusion::logical_expr::{Case, Cast, Expr, Operator};

use crate::dialect::arithmetic;

/// These give few values the same result, if they have only one argument.
const KEEP_APART: [&str; 6] = ["abs", "lower", "upper", "btrim", "ltrim", "rtrim"];

/// The column whose values a key keeps apart, or nearly so, and which it therefore repeats no more than. With it comes whether
/// the key gives that column's NULLs a value.
pub fn repeats_as(key: &Expr) -> Option<(&Expr, bool)> {
    let is_constant = |it: &Expr| !it.any_column_refs();
    if let Some((a, op, b)) = arithmetic(key) {
        let (value, constant) = if is_constant(b) { (a, b) } else { (b, a) };
        let factor = || constant.as_literal()?.cast_to(&DataType::Float64).ok();
        let keeps_apart = match op {
            Operator::Plus | Operator::Minus => is_constant(constant),
            Operator::Multiply => factor().is_some_and(|it| it != 0.0.into()),
            _ => false,
        };
        return repeats_as(value).filter(|_| keeps_apart);
    }
    match key {
        Expr::Column(_) => Some((key, false)),
        Expr::Cast(it) if matches!(it.field.data_type(), DataType::Date32 | DataType::Boolean) => None,
        Expr::Cast(Cast { expr: value, .. }) | Expr::Negative(value) => repeats_as(value),
        Expr::ScalarFunction(call) => match &call.args[..] {
            [value] if KEEP_APART.contains(&call.name()) => repeats_as(value),
            [value, other] if call.name() == "nullif" && is_constant(other) => repeats_as(value),
            _ => None,
        },
        // A COALESCE.
        Expr::Case(Case { expr: None, when_then_expr, else_expr: Some(other) })
            if let [(test, value)] = &when_then_expr[..]
                && matches!(&**test, Expr::IsNotNull(it) if it == value)
                && is_constant(other) =>
        {
            Some((repeats_as(value)?.0, true))
        }
        _ => None,
    }
}
