//! A call of `random()` or the like gives a new value each time, so no step that spells a query out may copy one.

use std::ops::ControlFlow;

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, SelectItem};

use crate::library::LIBRARY;
use crate::normalize;
use crate::scopes::has_own;
use crate::visit::visit_expressions;

pub fn is_one(expr: &Expr) -> bool {
    name_of(expr).is_some_and(|name| LIBRARY.is_volatile(&name))
}

fn name_of(call: &Expr) -> Option<String> {
    if let Expr::Function(call) = call { call.name.0.last()?.as_ident().map(normalize) } else { None }
}

fn count_in(expr: &Expr) -> usize {
    let mut draws = 0;
    _ = visit_expressions(expr, |part| {
        draws += usize::from(is_one(part));
        ControlFlow::<()>::Continue(())
    });
    draws
}

/// Has a call spelled out, unless that copies a draw among its arguments.
pub fn without_copies(expr: &mut Expr, spell_out: fn(&mut Expr) -> Result<()>) -> Result<()> {
    let Some(name) = name_of(expr) else { return spell_out(expr) };
    let before = count_in(expr);
    spell_out(expr)?;
    if before > 0 && count_in(expr) > before {
        Err(drawn_twice(&format!("the argument of {name}")))
    } else {
        Ok(())
    }
}

/// The planner copies what an alias stands for into HAVING and QUALIFY. It works a key, an aggregate or a window out once.
pub fn require_no_tested_alias(select: &Select) -> Result<()> {
    let is_shared = |part: &Expr| {
        matches!(part, Expr::Function(call) if call.over.is_some())
            || name_of(part).is_some_and(|it| LIBRARY.is_aggregate(&it))
    };
    for (at, item) in select.projection.iter().enumerate() {
        let SelectItem::ExprWithAlias { expr, alias } = item else { continue };
        let is_alias =
            |part: &Expr| matches!(part, Expr::Identifier(name) if normalize(name) == normalize(alias));
        let is_key = || match &select.group_by {
            GroupByExpr::All(_) => true,
            GroupByExpr::Expressions(keys, _) => {
                keys.iter().any(|key| key == expr || is_alias(key) || key.to_string() == (at + 1).to_string())
            }
        };
        let find =
            |part: &Expr| if is_alias(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        let mut tests = select.having.iter().chain(&select.qualify);
        if has_own(expr, is_one)
            && !has_own(expr, is_shared)
            && !is_key()
            && tests.any(|it| visit_expressions(it, find).is_break())
        {
            return Err(drawn_twice(&alias.to_string()));
        }
    }
    Ok(())
}

fn drawn_twice(what: &str) -> Error {
    Error::user(
        Code::Unsupported,
        format!("{what} is random, and would be drawn twice; compute it in a subquery"),
    )
}
