//! Gives each table of a statement its schema, by the search path.
//!
//! This is done once, before planning. From then on a name without a schema is in `public`, whoever reads it. So the SQL that a
//! view stores means the same to all its readers, and so does the SQL that the planner writes for itself.

use std::ops::ControlFlow;

use ballpark_catalog::{PUBLIC_SCHEMA, Snapshot, stored_name};
use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectName, Query, Select, Statement, TableFactor, VisitMut, VisitorMut,
};

use crate::limits::flow;
use crate::names::{normalize, parts_of};
use crate::shadowed::{FromItem, Scope};
use crate::versions;
use crate::visit::visit_expressions_mut;

pub fn qualified(mut statement: Statement, snapshot: &Snapshot) -> Result<Statement> {
    let is_view = matches!(statement, Statement::CreateView(_));
    if versions::is_in_target(&mut statement) {
        let advice = "to go back to one, use RESTORE TABLE";
        return Err(Error::user(
            Code::Unsupported,
            format!("an earlier version cannot be changed; {advice}"),
        ));
    }
    let mut qualify =
        Qualify { snapshot, is_view, scopes: Vec::new(), froms: vec![Scope::default()], items: Vec::new() };
    if let ControlFlow::Break(error) = statement.visit(&mut qualify) {
        return Err(error);
    }
    qualify.end_scope(Scope::end)?;
    if qualify.items.iter().all(|item| schema_apart(item).is_none()) {
        return Ok(statement);
    }
    let outcome = visit_expressions_mut(&mut statement, |expr| match expr {
        Expr::CompoundIdentifier(parts) => flow(qualify.shorten(parts)),
        _ => ControlFlow::Continue(()),
    });
    outcome.break_value().map_or(Ok(statement), Err)
}

/// The stored name of the table or view that a name finds.
pub fn resolve(name: &ObjectName, snapshot: &Snapshot) -> Result<String> {
    locate(name, snapshot, |table| snapshot.schema_with(table))
}

/// The stored name that a new table or view gets.
pub fn resolve_new(name: &ObjectName, snapshot: &Snapshot) -> Result<String> {
    locate(name, snapshot, |_| snapshot.current_schema())
}

fn locate<'a>(
    name: &ObjectName,
    snapshot: &'a Snapshot,
    usual_schema: impl Fn(&str) -> Result<&'a str>,
) -> Result<String> {
    let (schema, table) = parts_of(name)?;
    let schema = match &schema {
        Some(schema) => snapshot.schema_named(schema)?,
        None => usual_schema(&table)?,
    };
    Ok(snapshot.stored_name_of(&stored_name(schema, &table)))
}

struct Qualify<'a> {
    snapshot: &'a Snapshot,
    is_view: bool,
    /// One for each query that the visit is in.
    scopes: Vec<WithTables>,
    /// The statement's own, and one for each query and SELECT that the visit is in.
    froms: Vec<Scope>,
    /// The items of the whole statement.
    items: Vec<FromItem>,
}

struct WithTables {
    names: Vec<String>,
    /// How many can be named at this point. Each sees those before it, and under RECURSIVE itself too.
    visible: usize,
}

impl Qualify<'_> {
    /// The table of a column that is written as `schema.table.column`.
    fn table_of(&self, column: &[Ident]) -> Option<FromItem> {
        let [.., schema, table, _] = column else { return None };
        let written = normalize(schema);
        Some(FromItem {
            schema: Some(self.snapshot.schema_named(&written).ok()?.into()),
            name: normalize(table),
        })
    }

    /// Takes the schema off such a column. Its table may be spelled otherwise by now.
    fn shorten(&self, column: &mut Vec<Ident>) -> Result<()> {
        if let Some(table) = self.table_of(column).filter(|table| self.items.contains(table)) {
            require_no_namesake(&table, &self.items)?;
            column.drain(..column.len() - 2);
        }
        Ok(())
    }

    fn end_scope(&mut self, end: fn(Scope, &mut Scope) -> Result<()>) -> Result<()> {
        let ended = self.froms.pop().unwrap_or_default();
        end(ended, self.froms.last_mut().unwrap_or(&mut Scope::default()))
    }

    fn add(&mut self, table: &mut TableFactor) -> Result<()> {
        use TableFactor::{Derived, NestedJoin, Table};
        let is_stored = match table {
            Table { name, args: None, .. } => self.qualify(name)?,
            _ => false,
        };
        match versions::has_clause(table) {
            true if self.is_view => {
                return Err(Error::user(
                    Code::Unsupported,
                    "a view cannot read an earlier version, since none is kept for long",
                ));
            }
            true if is_stored => versions::settle(table, self.snapshot)?,
            true => return Err(Error::user(Code::BadSql, "AT must follow the name of a stored table")),
            false => {}
        }
        let item = match table {
            Table { alias: Some(alias), .. }
            | Derived { alias: Some(alias), .. }
            | NestedJoin { alias: Some(alias), .. } => {
                FromItem { schema: None, name: normalize(&alias.name) }
            }
            Table { name, .. } if let Ok((schema, name)) = parts_of(name) => {
                FromItem { schema: schema.or_else(|| is_stored.then(|| PUBLIC_SCHEMA.into())), name }
            }
            _ => return Ok(()),
        };
        if let Some(from) = self.froms.last_mut() {
            require_no_namesake(&item, &from.items)?;
            from.items.push(item.clone());
        }
        self.items.push(item);
        Ok(())
    }

    /// Returns whether it may be the name of a table or a view.
    fn qualify(&self, name: &mut ObjectName) -> Result<bool> {
        if name.0.len() == 3
            && name.0[0].as_ident().is_some_and(|it| versions::version_in(&it.value).is_some())
        {
            return Err(Error::user(
                Code::UnknownTable,
                format!("there is no table {name}; try SHOW TABLES"),
            ));
        }
        let Ok((written, table)) = parts_of(name) else { return Ok(false) };
        let mut with_tables = self.scopes.iter().flat_map(|scope| scope.names.iter().take(scope.visible));
        let is_left_to_planner = match &written {
            Some(schema) => self.snapshot.schema_named(schema).is_err(),
            None => with_tables.any(|it| *it == table),
        };
        if is_left_to_planner {
            return Ok(false);
        }
        let stored = resolve(name, self.snapshot)?;
        if stored != stored_name(written.as_deref().unwrap_or(PUBLIC_SCHEMA), &table) {
            let parts = <[&str; 2]>::from(self.snapshot.access.schemas.split(&stored));
            *name = Vec::from(parts.map(|part| Ident::with_quote('"', part))).into();
        }
        Ok(true)
    }
}

/// DataFusion takes `t.x` and `s.t.x` for one column, so it cannot tell items apart that differ only in their schemas.
fn require_no_namesake(item: &FromItem, others: &[FromItem]) -> Result<()> {
    match others.iter().any(|other| other.name == item.name && schema_apart(other) != schema_apart(item)) {
        true => Err(item.namesake_error()),
        false => Ok(()),
    }
}

/// `None` for what is planned without a schema.
fn schema_apart(item: &FromItem) -> Option<&str> {
    item.schema.as_deref().filter(|schema| *schema != PUBLIC_SCHEMA)
}

impl VisitorMut for Qualify<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        let names = tables.map(|table| normalize(&table.alias.name)).collect();
        let visible = usize::from(query.with.as_ref().is_some_and(|with| with.recursive));
        self.scopes.push(WithTables { names, visible });
        self.froms.push(Scope::default());
        ControlFlow::Continue(())
    }

    /// The first queries that are visited within another are its WITH tables, in order.
    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.scopes.pop();
        if let Some(outer) = self.scopes.last_mut() {
            outer.visible += 1;
        }
        flow(self.end_scope(Scope::end))
    }

    fn pre_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.froms.push(Scope::default());
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        flow(self.end_scope(Scope::end_select))
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let Expr::CompoundIdentifier(column) = expr
            && let Some(table) = self.table_of(column)
            && let Some(scope) = self.froms.last_mut()
        {
            scope.seek(table);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Error> {
        flow(self.add(table))
    }
}
