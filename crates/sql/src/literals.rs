//! Places where DataFusion reads only a bare constant.
//!
//! A parameter is bound in parentheses, with a cast if it has a type, and SQLAlchemy adds a cast of its own to each text.

use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, LimitClause, NamedWindowExpr,
    Query, SetExpr, Value, WindowFrameBound, WindowSpec, WindowType,
};

/// What follows IN, for a list that is empty.
pub const NO_ITEMS: &str = "SELECT NULL WHERE false";

/// Of one expression, before those inside it.
pub fn in_expr(expr: &mut Expr) {
    match expr {
        Expr::Interval(it) if it.leading_field.is_some() => as_count(&mut it.value),
        Expr::AtTimeZone { time_zone, .. } => as_text(time_zone),
        Expr::Like { pattern, escape_char: Some(_), .. }
        | Expr::ILike { pattern, escape_char: Some(_), .. } => as_text(pattern),
        // As a subquery it could only filter rows.
        Expr::InSubquery { expr: sought, subquery, negated } if has_no_items(subquery) => {
            *expr = Expr::InList { expr: sought.clone(), list: Vec::new(), negated: *negated }
        }
        Expr::Function(call) => {
            if let Some(WindowType::WindowSpec(window)) = &mut call.over {
                in_window(window);
            }
            let at = match call.name.to_string().to_lowercase().as_str() {
                "date_part" | "datepart" | "date_trunc" | "datetrunc" | "date_diff" | "datediff" => 0,
                "strftime" | "to_char" | "date_format" | "to_date" | "to_timestamp" => 1,
                _ => return,
            };
            if let FunctionArguments::List(list) = &mut call.args
                && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(text))) = list.args.get_mut(at)
            {
                as_text(text);
            }
        }
        _ => {}
    }
}

pub fn in_query(query: &mut Query) {
    if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
        limit.iter_mut().chain(offset.iter_mut().map(|it| &mut it.value)).for_each(as_count);
    }
    if let SetExpr::Select(select) = &mut *query.body {
        for named in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = &mut named.1 {
                in_window(window);
            }
        }
    }
}

fn has_no_items(rows: &Query) -> bool {
    rows.body.as_select().is_some_and(|it| it.from.is_empty()) && rows.to_string() == NO_ITEMS
}

fn in_window(window: &mut WindowSpec) {
    let Some(frame) = &mut window.window_frame else { return };
    for bound in frame.end_bound.iter_mut().chain([&mut frame.start_bound]) {
        if let WindowFrameBound::Preceding(Some(offset)) | WindowFrameBound::Following(Some(offset)) = bound {
            as_count(offset);
        }
    }
}

/// The constant under any parentheses, and any casts to such types.
fn constant(expr: &Expr, is_idle: fn(&DataType) -> bool) -> Option<&Value> {
    match expr {
        Expr::Value(it) => Some(&it.value),
        Expr::Nested(inner) => constant(inner, is_idle),
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, .. }
            if is_idle(data_type) =>
        {
            constant(expr, is_idle)
        }
        _ => None,
    }
}

fn as_text(expr: &mut Expr) {
    if !matches!(expr, Expr::Value(_))
        && let Some(text @ Value::SingleQuotedString(_)) =
            constant(expr, |to| matches!(to, DataType::Text | DataType::Varchar(None)))
    {
        *expr = Expr::value(text.clone());
    }
}

fn as_count(expr: &mut Expr) {
    let is_integer =
        |to: &DataType| matches!(to, DataType::Int(_) | DataType::Integer(_) | DataType::BigInt(_));
    if !matches!(expr, Expr::Value(_))
        && let Some(Value::Number(digits, _) | Value::SingleQuotedString(digits)) = constant(expr, is_integer)
        && let Ok(count) = digits.trim().parse::<i64>()
        && (i32::try_from(count).is_ok() || constant(expr, |to| matches!(to, DataType::BigInt(_))).is_some())
    {
        *expr = Expr::value(Value::Number(count.to_string(), false));
    }
}
