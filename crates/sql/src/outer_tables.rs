//! In a subquery, DataFusion takes `a.k` for a field of its own column `a` before it looks for an outer table `a`.
//!
//! A name with a schema cannot be so mistaken, and a table that was named with no schema answers to any. So the columns of outer
//! tables are given one. The plan has each under its table's own name.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::common::{Column, TableReference};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, Statement, TableFactor, VisitMut, VisitorMut,
};

use crate::normalize;
use crate::using::{name_of, tables_of};

const SCHEMA: &str = "of an outer query";

pub fn qualify_columns(statement: &mut Statement) {
    _ = statement.visit(&mut Scopes::default());
}

/// A column that was not found, as its query has it.
pub fn as_written(column: &Column) -> Column {
    match &column.relation {
        Some(table) if table.schema() == Some(SCHEMA) => {
            column.with_relation(TableReference::bare(table.table()))
        }
        _ => column.clone(),
    }
}

/// The tables of each SELECT that the visit is in. A query's ORDER BY is visited apart from its SELECT, under a `None`.
#[derive(Default)]
struct Scopes(Vec<Option<Tables>>);

#[derive(Default)]
struct Tables {
    bare: HashSet<String>,
    /// These answer only to the schema that they were named with.
    public: HashSet<String>,
}

impl VisitorMut for Scopes {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.push(None);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let mut tables = Tables::default();
        for (table, _) in tables_of(&select.from) {
            let has_schema =
                matches!(table, TableFactor::Table { name, alias: None, .. } if name.0.len() > 1);
            if has_schema { &mut tables.public } else { &mut tables.bare }
                .extend(name_of(table).map(normalize));
        }
        self.0.push(Some(tables));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<()> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Expr::CompoundIdentifier(parts), [outer @ .., Some(own)]) = (expr, &self.0[..])
            && let [table, _] = &parts[..]
            && let name = normalize(table)
            && !own.bare.contains(&name)
            && outer.iter().flatten().any(|it| it.bare.contains(&name))
            && !self.0.iter().flatten().any(|it| it.public.contains(&name))
        {
            parts.insert(0, Ident::with_quote_and_span('"', table.span, SCHEMA));
        }
        ControlFlow::Continue(())
    }
}
