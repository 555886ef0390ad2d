//! CREATE SCHEMA and DROP SCHEMA.

use ballpark_catalog::{Change, SchemaChange, Snapshot, USER, tombstones_owner};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::{DATABASE, parts_of, require_writable, views};
use datafusion::sql::sqlparser::ast::{self, DropBehavior, ObjectName, SchemaName};

use crate::Write;

pub fn create(statement: &ast::Statement, snapshot: &Snapshot) -> Result<Write> {
    let ast::Statement::CreateSchema {
        schema_name: SchemaName::Simple(name),
        if_not_exists,
        with: None,
        options: None,
        default_collate_spec: None,
        clone: None,
    } = statement
    else {
        return Err(Error::user(Code::Unsupported, "the form is CREATE SCHEMA [IF NOT EXISTS] name"));
    };
    let name = name_of(name)?;
    if *if_not_exists && snapshot.schema_named(&name).is_ok() {
        return Ok(Write::Nothing { outcome: format!("{name} exists") });
    }
    let creator = snapshot.limited_viewer().map(|user| format!("{USER}{user}"));
    let outcome = format!("created {name}");
    Ok(Write::Define { change: Change::Schema(SchemaChange::Create { name, creator }), outcome })
}

pub fn drop(
    name: &ObjectName,
    if_exists: bool,
    behavior: Option<DropBehavior>,
    snapshot: &Snapshot,
) -> Result<Write> {
    let name = name_of(name)?;
    let stored = match snapshot.schema_named(&name) {
        Err(_) if if_exists => return Ok(Write::Nothing { outcome: format!("there is no {name}") }),
        found => found?,
    };
    require_droppable(stored, snapshot)?;
    let change = SchemaChange::Drop { name: stored.into(), cascade: behavior == Some(DropBehavior::Cascade) };
    Ok(Write::Define { change: Change::Schema(change), outcome: format!("dropped {name}") })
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

fn name_of(name: &ObjectName) -> Result<String> {
    match parts_of(name) {
        Ok((database, schema)) if name.0.len() <= 2 && database.as_ref().is_none_or(|it| it == DATABASE) => {
            Ok(schema)
        }
        _ => Err(Error::user(
            Code::BadSql,
            format!("{name} is no name of a schema; write [{DATABASE}.]schema"),
        )),
    }
}
