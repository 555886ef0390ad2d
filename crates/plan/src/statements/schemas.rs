//! CREATE SCHEMA and DROP SCHEMA.

use ballpark_catalog::{Change, SchemaChange, Snapshot, USER, tombstones_owner};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::{normalize, require_writable, views};
use datafusion::sql::sqlparser::ast::{self, ObjectName, SchemaName};

use crate::Write;

pub fn plan(statement: &ast::Statement, snapshot: &Snapshot) -> Result<Write> {
    let (change, outcome) = match statement {
        ast::Statement::CreateSchema {
            schema_name: SchemaName::Simple(name),
            if_not_exists,
            with: None,
            options: None,
            default_collate_spec: None,
            clone: None,
            ..
        } => {
            let name = name_of(name)?;
            if *if_not_exists && snapshot.schema_named(&name).is_ok() {
                return Ok(Write::Nothing { outcome: format!("{name} exists") });
            }
            let creator = snapshot.limited_viewer().map(|user| format!("{USER}{user}"));
            (SchemaChange::Create { name: name.clone(), creator }, format!("created {name}"))
        }
        ast::Statement::Drop { names, if_exists, cascade, .. } if names.len() == 1 => {
            let name = name_of(&names[0])?;
            let stored = match snapshot.schema_named(&name) {
                Err(_) if *if_exists => return Ok(Write::Nothing { outcome: format!("there is no {name}") }),
                found => found?,
            };
            require_droppable(stored, snapshot)?;
            (SchemaChange::Drop { name: stored.into(), cascade: *cascade }, format!("dropped {name}"))
        }
        _ => return Err(unsupported()),
    };
    Ok(Write::Define { change: Change::Schema(change), outcome })
}

/// The refusal names nothing in the schema, and is the same for another user's private one whether or not that is empty.
fn require_droppable(schema: &str, snapshot: &Snapshot) -> Result<()> {
    let may_drop = |name: &String| {
        let name = tombstones_owner(name).unwrap_or(name);
        require_writable(name, snapshot).and_then(|()| views::require_changeable(name, snapshot)).is_ok()
    };
    let all_tables = ballpark_catalog::all_tables_in(schema);
    if snapshot.relations_in(schema).chain([&all_tables]).all(may_drop) {
        return Ok(());
    }
    Err(Error::user(
        Code::Forbidden,
        format!("not all of {schema} is yours to drop, so that takes the admin role"),
    ))
}

/// A database's name before it is ignored, as it is before a table's.
fn name_of(name: &ObjectName) -> Result<String> {
    match &name.0[..] {
        [schema] | [_, schema] => schema.as_ident().map(normalize).ok_or_else(unsupported),
        _ => Err(unsupported()),
    }
}

fn unsupported() -> Error {
    let forms = "CREATE SCHEMA [IF NOT EXISTS] name, and DROP SCHEMA [IF EXISTS] name [CASCADE]";
    Error::user(Code::Unsupported, format!("the forms are {forms}"))
}
