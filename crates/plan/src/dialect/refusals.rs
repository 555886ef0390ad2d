//! Calls and casts that DataFusion would answer otherwise than DuckDB, and that are too rare to mend.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, TryCast};

/// Of one expression, but not of those inside it.
pub fn check(expr: &Expr, schema: &DFSchema) -> Result<()> {
    reason(expr, schema).map_or(Ok(()), |reason| not_impl_err!("{reason}"))
}

fn reason(expr: &Expr, schema: &DFSchema) -> Option<&'static str> {
    const SPAN_AS_TEXT: &str = "an interval as text is not supported; take its parts with EXTRACT";
    let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
    let is_span = |expr: &Expr| matches!(type_of(expr), DataType::Interval(_) | DataType::Duration(_));
    let is_negative = |expr: &Expr| matches!(expr.as_literal(), Some(ScalarValue::Int64(Some(..0))));
    let is_count = |expr: &Expr| matches!(expr.as_literal(), Some(ScalarValue::Int64(Some(0..))));
    Some(match expr {
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            let tries_text = matches!(expr, Expr::TryCast(_)) && type_of(value).is_string();
            match field.data_type() {
                to if to.is_nested() => "lists are not supported",
                to if to.is_string() && is_span(value) => SPAN_AS_TEXT,
                DataType::Interval(_) | DataType::Time64(_) if tries_text => {
                    "TRY_CAST of a text to an interval or a time of day is not supported; use CAST"
                }
                _ => return None,
            }
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right })
            if is_span(left) || is_span(right) =>
        {
            SPAN_AS_TEXT
        }
        Expr::ScalarFunction(call) => match (call.name(), call.args.as_slice()) {
            ("concat" | "concat_ws", parts) if parts.iter().any(is_span) => SPAN_AS_TEXT,
            ("split_part", [_, separator, _]) if text_of(separator) == Some("") => {
                "an empty separator is not supported; use SUBSTR"
            }
            ("overlay", [_, _, _, count]) if !is_count(count) => {
                "OVERLAY is not supported unless its count is a constant, and not negative; use SUBSTR"
            }
            ("substr", [_, numbers @ ..]) if numbers.iter().any(is_negative) => {
                "SUBSTR with a negative start or length is not supported; use RIGHT or LEFT"
            }
            _ => return None,
        },
        Expr::AggregateFunction(call)
            if let ("string_agg", [_, separator]) = (call.func.name(), call.params.args.as_slice())
                && separator.as_literal().is_some_and(ScalarValue::is_null) =>
        {
            "a NULL separator is not supported; use ''"
        }
        _ => return None,
    })
}

pub fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}
