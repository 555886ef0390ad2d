//! Names that DataFusion refuses though they mean one thing. Only the planner knows which columns there are, so each is
//! spelled otherwise once the planner has failed on it.

use std::ops::ControlFlow;

use ballpark_catalog::Snapshot;
use datafusion::common::{Column, DataFusionError, SchemaError};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderBy, Query, Select, SelectItem, SetExpr, Statement, VisitMut, VisitorMut,
};
use itertools::Itertools;

use crate::visit::{Turn, visit_own_expressions};
use crate::{normalize, sort_keys};

/// Whether it is worth keeping a copy of the statement for another try.
pub fn may_help(statement: &mut Statement, snapshot: &Snapshot) -> bool {
    let mut columns = snapshot.tables.values().flat_map(|table| table.schema.fields());
    let mut may_help = columns.any(|it| it.name().contains(|it: char| it.is_ascii_uppercase()));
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
            if let SchemaError::FieldNotFound { field, valid_fields } = &**cause =>
        {
            let place = first.diagnostic().and_then(|it| it.span).map(|it| (it.start.line, it.start.column));
            give_capitals(statement, field, valid_fields, place).is_some()
        }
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

/// As in DuckDB, a name with no quotes finds the one column that differs from it only by capitals. Within one SELECT it has one meaning.
fn give_capitals(
    statement: &mut Statement,
    missing: &Column,
    known: &[Column],
    place: Option<(u64, u64)>,
) -> Option<()> {
    let table_of = |column: &Column| column.relation.as_ref().map(|it| it.table().to_owned());
    let table = table_of(missing);
    let alike = known.iter().filter(|it| it.name.eq_ignore_ascii_case(&missing.name));
    let meant = alike.filter(|it| table.is_none() || table_of(it) == table).map(|it| &it.name);
    let meant = meant.unique().exactly_one().ok().filter(|it| **it != missing.name)?;
    let is_missing = |name: &Ident| name.quote_style.is_none() && normalize(name) == missing.name;
    let each_use = |select: &mut Select, order: Option<&mut OrderBy>, visit: &mut dyn FnMut(&mut [Ident])| {
        let mut within = |expr: &mut Expr, turn| {
            let parts = match expr {
                Expr::Identifier(name) => std::slice::from_mut(name),
                Expr::CompoundIdentifier(parts) => &mut parts[..],
                _ => return,
            };
            let is_of_table = parts.iter().nth_back(1).map(normalize) == table;
            if turn == Turn::After && is_of_table && parts.last().is_some_and(is_missing) {
                visit(parts)
            }
        };
        visit_own_expressions(select, &mut within);
        order.into_iter().for_each(|order| visit_own_expressions(order, &mut within));
    };
    // The planner gives no place for a name in a GROUP BY or an ORDER BY.
    let is_it =
        |parts: &[Ident]| place.is_none_or(|it| it == (parts[0].span.start.line, parts[0].span.start.column));
    let mut are_meant = Vec::new();
    each_select(statement, |select, order| {
        let mut has_it = false;
        each_use(select, order, &mut |parts| has_it |= is_it(parts));
        are_meant.push(has_it);
    });
    let count = are_meant.iter().filter(|it| **it).count();
    (count == 1 || count > 1 && place.is_some()).then_some(())?;
    let quote = |name: &mut Ident| *name = Ident::with_quote_and_span('"', name.span, meant);
    let mut are_meant = are_meant.into_iter();
    each_select(statement, |select, order| {
        if are_meant.next() == Some(true) {
            each_use(select, order, &mut |parts| parts.last_mut().into_iter().for_each(quote));
            for item in select.projection.iter_mut().filter(|_| table.is_none()) {
                if let SelectItem::ExprWithAlias { alias, .. } = item
                    && is_missing(alias)
                {
                    quote(alias)
                }
            }
        }
    });
    Some(())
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
