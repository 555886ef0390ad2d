//! A struct is stored as one column for each field, named as `address.city`. This lets a query write that without quotes.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use ballpark_catalog::Snapshot;
use datafusion::sql::sqlparser::ast::{self, Expr, Ident, TableFactor, Visit, Visitor};
use itertools::Itertools;

use crate::normalize;
use crate::visit::visit_expressions_mut;

pub fn name_as_columns(statement: &mut ast::Statement, snapshot: &Snapshot) {
    let columns = snapshot.tables.values().flat_map(|table| table.schema.fields()).map(|field| field.name());
    let dotted: HashSet<_> = columns.filter(|name| name.contains('.')).collect();
    if dotted.is_empty() {
        return;
    }
    let mut tables = Tables::default();
    _ = statement.visit(&mut tables);
    _ = visit_expressions_mut(statement, |expr| {
        if let Expr::CompoundIdentifier(parts) = expr {
            // The name of a table comes before that of a struct.
            let qualifiers = usize::from(tables.0.contains(&normalize(&parts[0])));
            let name = parts[qualifiers..].iter().map(normalize).join(".");
            if dotted.contains(&name) {
                let column = Ident::with_quote_and_span('"', parts[0].span, name);
                *expr = match qualifiers {
                    0 => Expr::Identifier(column),
                    _ => Expr::CompoundIdentifier(vec![parts[0].clone(), column]),
                };
            }
        }
        ControlFlow::<Infallible>::Continue(())
    });
}

/// What the query calls its tables.
#[derive(Default)]
struct Tables(HashSet<String>);

impl Visitor for Tables {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Infallible> {
        use TableFactor::{Derived, NestedJoin, Table};
        let name = match table {
            Table { alias: Some(alias), .. }
            | Derived { alias: Some(alias), .. }
            | NestedJoin { alias: Some(alias), .. } => Some(&alias.name),
            Table { name, .. } => name.0.last().and_then(|part| part.as_ident()),
            _ => None,
        };
        self.0.extend(name.map(normalize));
        ControlFlow::Continue(())
    }
}
