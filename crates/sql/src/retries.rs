//! Names that DataFusion refuses though they mean one thing. Only the planner knows which columns there are, so each is
//! spelled otherwise once the planner has failed on it.

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, SchemaError};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderBy, Query, Select, SelectItem, SetExpr, Statement, VisitMut, VisitorMut,
};

use crate::{normalize, sort_keys};

/// Whether it is worth keeping a copy of the statement for another try.
pub fn may_help(statement: &mut Statement) -> bool {
    let mut may_help = false;
    each_select(statement, |select, order| {
        may_help |= select.projection.len() > 1 && has_star(select)
            || order.is_some_and(|order| sort_keys::may_clash(select, order))
    });
    may_help
}

/// Says whether anything was changed.
pub fn respell(statement: &mut Statement, error: &DataFusionError) -> bool {
    let first = error.iter().next().unwrap_or(error);
    match first.find_root() {
        DataFusionError::SchemaError(cause, _)
            if let SchemaError::AmbiguousReference { field } = &**cause =>
        {
            field.relation.is_some() && sort_keys::select_apart(statement, &field.name)
        }
        DataFusionError::Plan(what) if let Some(rest) = what.strip_prefix(TWICE) => {
            rest.split_once("\" at position").is_some_and(|(column, _)| name_apart(statement, column))
        }
        _ => false,
    }
}

const TWICE: &str = "Projections require unique expression names but the expression \"";

/// A column that is selected beside a `*` that has it gets the name of any that is selected twice.
fn name_apart(statement: &mut Statement, column: &str) -> bool {
    let mut has_changed = false;
    each_select(statement, |select, _| {
        let is_starred = has_star(select);
        for item in select.projection.iter_mut().filter(|_| is_starred) {
            let SelectItem::UnnamedExpr(expr) = item else { continue };
            let name = match expr {
                Expr::Identifier(name) => normalize(name),
                Expr::CompoundIdentifier(parts) if let Some(name) = parts.last() => normalize(name),
                _ => continue,
            };
            if column == name || column.ends_with(&format!(".{name}")) {
                let alias = Ident::with_quote('"', format!("{name}_"));
                (*item, has_changed) = (SelectItem::ExprWithAlias { expr: expr.clone(), alias }, true);
            }
        }
    });
    has_changed
}

/// Whether it selects every column of all its tables.
fn has_star(select: &Select) -> bool {
    let has_one_table = matches!(&select.from[..], [only] if only.joins.is_empty());
    select.projection.iter().any(|item| match item {
        SelectItem::Wildcard(options) => options.to_string().is_empty(),
        SelectItem::QualifiedWildcard(_, options) => has_one_table && options.to_string().is_empty(),
        _ => false,
    })
}

/// With the ORDER BY that sees its tables.
fn each_select(statement: &mut Statement, visit: impl FnMut(&mut Select, Option<&mut OrderBy>)) {
    struct Each<F>(F);
    impl<F: FnMut(&mut Select, Option<&mut OrderBy>)> VisitorMut for Each<F> {
        type Break = ();

        fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
            let mut bodies = vec![(&mut *query.body, query.order_by.as_mut())];
            while let Some((body, order)) = bodies.pop() {
                match body {
                    SetExpr::SetOperation { left, right, .. } => {
                        bodies.extend([(&mut **left, None), (right, None)])
                    }
                    SetExpr::Select(select) => self.0(select, order),
                    _ => {}
                }
            }
            ControlFlow::Continue(())
        }
    }
    _ = statement.visit(&mut Each(visit));
}
