//! An alias that a later item of its select list uses, or its WHERE, as in `SELECT a - b AS margin, margin / a`.
//!
//! As in DuckDB, a column of that name comes first. Only the planner knows whether there is one, so an alias is written
//! out once the planner has failed to find its name.

use ballpark_error::{Code, Error};
use datafusion::common::{DataFusionError, Result, SchemaError, plan_err};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Ident, Select, SelectItem, Statement};

use super::scopes::has_own;
use super::{draws, limits};
use crate::normalize;
use crate::visit::{visit_own_expressions_mut, visit_selects_mut};

/// Each costs one more try at planning.
const MOST_ALIASES: usize = 64;
const MOST_COPIED_BYTES: usize = 20_000;

pub fn planned<T>(mut statement: Statement, mut plan: impl FnMut(Statement) -> Result<T>) -> Result<T> {
    let mut may_use_alias = false;
    visit_selects_mut(&mut statement, |select| visit_uses(select, |_, _, _| may_use_alias = true));
    if !may_use_alias {
        return plan(statement);
    }
    let mut copied = 0;
    for _ in 0..=MOST_ALIASES {
        match plan(statement.clone()) {
            Err(error) if write_out(&mut statement, &error, &mut copied)? => limits::check_tree(&statement)?,
            outcome => return outcome,
        }
    }
    Err(too_many())
}

fn too_many() -> DataFusionError {
    Error::user(Code::TooLarge, "too many aliases build on each other; compute some in a subquery").into()
}

/// Returns whether the error was about an alias.
fn write_out(statement: &mut Statement, error: &DataFusionError, copied: &mut usize) -> Result<bool> {
    let first = error.iter().next().unwrap_or(error);
    let DataFusionError::SchemaError(cause, _) = first.find_root() else { return Ok(false) };
    let SchemaError::FieldNotFound { field, .. } = &**cause else { return Ok(false) };
    let is_missing = |name: &Ident| normalize(name) == field.name;
    let stated = first.diagnostic().and_then(|it| it.span).map(|span| (span.start.line, span.start.column));
    let Some(place) = stated.or_else(|| only_place(statement, is_missing)) else { return Ok(false) };
    let mut outcome = Ok(false);
    visit_selects_mut(statement, |select| {
        let mut is_here = false;
        visit_uses(select, |_, name, _| {
            is_here |= is_missing(name) && place_of(name) == place;
        });
        visit_uses(select, |used, name, meant| {
            if !is_here || !is_missing(name) || outcome.is_err() {
                return;
            }
            *copied += meant.to_string().len();
            outcome = if *copied > MOST_COPIED_BYTES {
                Err(too_many())
            } else if has_own(meant, may_differ) {
                plan_err!(
                    "{name} is random or has a subquery, so its own SELECT cannot use it; compute it in a subquery"
                )
            } else {
                *used = Expr::Nested(meant.clone().into());
                Ok(true)
            };
        });
    });
    outcome
}

fn place_of(name: &Ident) -> (u64, u64) {
    (name.span.start.line, name.span.start.column)
}

/// The planner gives no place for a name under a sign. That is no loss if only one SELECT uses such an alias.
fn only_place(statement: &mut Statement, is_missing: impl Fn(&Ident) -> bool) -> Option<(u64, u64)> {
    let mut places = Vec::new();
    visit_selects_mut(statement, |select| {
        let mut place = None;
        visit_uses(select, |_, name, _| place = place.or(is_missing(name).then(|| place_of(name))));
        places.extend(place);
    });
    places.pop().filter(|_| places.is_empty())
}

/// Whether two copies of it might have different values.
fn may_differ(part: &Expr) -> bool {
    match part {
        Expr::Function(_) => draws::is_one(part),
        other => matches!(other, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. }),
    }
}

/// Visits each name that is an earlier alias, with what that stands for.
fn visit_uses(select: &mut Select, mut visit: impl FnMut(&mut Expr, &Ident, &Expr)) {
    let mut within = |expr: &mut Expr, earlier: &[SelectItem]| {
        visit_own_expressions_mut(expr, |part| {
            let Expr::Identifier(name) = &*part else { return };
            let meant = earlier.iter().rev().find_map(|item| match item {
                SelectItem::ExprWithAlias { expr, alias }
                    if alias.value.len() == name.value.len() && normalize(alias) == normalize(name) =>
                {
                    Some(expr)
                }
                _ => None,
            });
            if let Some(meant) = meant {
                let name = name.clone();
                visit(part, &name, meant);
            }
        });
    };
    for at in 1..select.projection.len() {
        if let (earlier, [SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }, ..]) =
            select.projection.split_at_mut(at)
        {
            within(expr, earlier);
        }
    }
    // The others may hold copies of the items.
    let keys =
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by { &mut keys[..] } else { &mut [] };
    for expr in select.selection.iter_mut().chain(&mut select.having).chain(keys) {
        within(expr, &select.projection);
    }
}
