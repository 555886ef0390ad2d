//! Parts of an ORDER BY that look like a selected key or aggregate, and are something else.
//!
//! DataFusion looks each part up among the selected columns by a name that has no parentheses, and that for a subquery is the name of
//! its column. So it would take `j * i - 4` for the key `j * (i - 4)`, and `(SELECT max(t.x) ..)` for the group's own `max(t.x)`.

use std::collections::HashMap;
use std::ops::ControlFlow;

use ballpark_error::Result;
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Ident, OrderBy, Select, SelectItem, SetExpr};

use super::clauses::one_column;
use super::limits::flow;
use super::shorthand::label;
use super::times::unnested;
use crate::visit::{visit_expressions, visit_expressions_mut};

/// Labels each selected column that has such a lookalike, which gives it another name.
pub fn tell_apart(select: &mut Select, order: Option<&OrderBy>) -> Result<()> {
    let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let Some(order) = order.filter(|_| is_grouped) else { return Ok(()) };
    let mut shapes: HashMap<String, Vec<String>> = HashMap::new();
    let noted = visit_expressions(order, |part| {
        flow(ballpark_memory::carry_on())?;
        if is_computed(part) {
            shapes.entry(name(part)).or_default().push(shape(part));
        }
        ControlFlow::Continue(())
    });
    if let ControlFlow::Break(error) = noted {
        return Err(error);
    }
    for item in select.projection.iter_mut().filter(|_| !shapes.is_empty()) {
        if let SelectItem::ExprWithAlias { expr, .. } = item
            && is_computed(unnested(expr))
            && let Some(alike) = shapes.get(&name(expr))
            && let own = shape(expr)
            && alike.iter().any(|other| *other != own)
        {
            label(expr, "selected".into());
        }
    }
    Ok(())
}

fn is_computed(expr: &Expr) -> bool {
    !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) | Expr::Nested(_))
}

/// The same for any two that DataFusion may give one name.
fn name(expr: &Expr) -> String {
    spelled(expr, |part| match part {
        Expr::Subquery(query) => first_column(&query.body).cloned(),
        _ => None,
    })
}

/// The same for two that differ only in their spelling.
fn shape(expr: &Expr) -> String {
    spelled(expr, |part| Some(Expr::Nested(std::mem::replace(part, Expr::Identifier(Ident::new(""))).into())))
}

/// With no parentheses, casts, tables or capitals, and then with what `instead` gives for each part.
fn spelled(expr: &Expr, instead: fn(&mut Expr) -> Option<Expr>) -> String {
    let mut expr = expr.clone();
    _ = visit_expressions_mut(&mut expr, |part| {
        let plain = match part {
            Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => {
                Some(std::mem::replace(&mut **inner, Expr::Identifier(Ident::new(""))))
            }
            Expr::Identifier(name) => Some(Expr::Identifier(Ident::new(&name.value))),
            Expr::CompoundIdentifier(parts) => parts.last().map(|it| Expr::Identifier(Ident::new(&it.value))),
            _ => instead(part),
        };
        if let Some(plain) = plain {
            *part = plain;
        }
        ControlFlow::<()>::Continue(())
    });
    expr.to_string().to_lowercase()
}

fn first_column(body: &SetExpr) -> Option<&Expr> {
    match body {
        SetExpr::Select(select) => one_column(select.projection.first()?),
        SetExpr::Query(inner) => first_column(&inner.body),
        SetExpr::SetOperation { left, .. } => first_column(left),
        _ => None,
    }
}
