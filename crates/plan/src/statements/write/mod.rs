//! Statements that change a table's rows or columns, and views.
//!
//! Each is put as a SELECT, so that its expressions mean just what they do in a query. A statement is accepted only if it
//! reads the same when it is spelled again from the parts that are understood, so no clause can be ignored.

mod alter;
mod formulas;
mod rows;

use arrow::datatypes::{FieldRef, Schema};
use ballpark_catalog::{AccessChange, Change, Definition, Origin, Snapshot, View};
use ballpark_error::{Error, Result};
use ballpark_sql::{Typed, parse, views};
use ballpark_storage::{LogicalType, stored_like, stored_schema};
use datafusion::sql::sqlparser::ast::{self, CreateTable, CreateView, ObjectType};
use itertools::Itertools;

pub use self::alter::with_units;
pub use self::formulas::{column_of_type, condition};
use super::definitions::{self, target};
use crate::{ExactPlan, Write, paths};

pub fn is_one(statement: &ast::Statement) -> bool {
    use ast::Statement::*;
    match statement {
        CreateTable(create) => create.query.is_some(),
        Drop { object_type, .. } => *object_type == ObjectType::View,
        other => matches!(other, Delete(_) | Update(_) | Insert(_) | AlterTable(_) | CreateView(_)),
    }
}

pub fn plan(sql: &str, snapshot: &Snapshot) -> Result<Write> {
    let mut statement = parse::as_written(sql)?;
    // The parts are about to be written out and parsed again.
    parse::make_printable(&mut statement);
    if !parse::as_written(&statement.to_string()).is_ok_and(|again| again == statement) {
        return Err(Error::user("unsupported", "this statement cannot be put as a query; add parentheses"));
    }
    if !matches!(statement, ast::Statement::CreateView(_)) {
        ballpark_sql::require_unrounded_constants(&statement)?;
    }
    Ok(match &statement {
        ast::Statement::Delete(delete) => rows::delete(delete, snapshot)?,
        ast::Statement::Update(update) => rows::update(update, snapshot)?,
        ast::Statement::Insert(insert) => rows::insert(insert, snapshot)?,
        ast::Statement::AlterTable(alter) => alter::plan(alter, snapshot)?,
        ast::Statement::CreateTable(create) => create_table_as(create, snapshot)?,
        ast::Statement::CreateView(create) => create_view(create, sql, snapshot)?,
        ast::Statement::Drop { object_type: ObjectType::View, if_exists, names, .. } if names.len() == 1 => {
            match target(&names[0], snapshot)? {
                name if *if_exists && !snapshot.views.contains_key(&name) => {
                    Write::Nothing { outcome: format!("there is no {name}") }
                }
                name => {
                    views::require_changeable(&name, snapshot)?;
                    Write::Define { outcome: format!("dropped {name}"), change: Change::DropView { name } }
                }
            }
        }
        _ => return Err(unsupported("DROP VIEW [IF EXISTS] name")),
    })
}

fn create_table_as(create: &CreateTable, snapshot: &Snapshot) -> Result<Write> {
    let name = target(&create.name, snapshot)?;
    let is_plain = !(create.external || create.temporary || create.or_replace) && create.columns.is_empty();
    let Some(query) = create.query.as_ref().filter(|_| is_plain && create.constraints.is_empty()) else {
        return Err(unsupported("CREATE TABLE [IF NOT EXISTS] name [WITH (options)] AS SELECT ..."));
    };
    if let Err(error) = snapshot.require_unused(&name) {
        return if create.if_not_exists {
            Ok(Write::Nothing { outcome: format!("{name} exists") })
        } else {
            Err(error)
        };
    }
    let rows = exactly(parse::prepared(ast::Statement::Query(query.clone()))?, snapshot)?;
    let stored = |it: &FieldRef| stored_like(it, it.data_type().clone(), LogicalType::marked(it));
    let schema = stored_schema(&Schema::new(Vec::from_iter(rows.schema.fields().iter().map(stored))))?;
    let (shard_key, time_column) = definitions::layout(create, &schema)?;
    let closing = closing_copy(&name, query, snapshot)?;
    Ok(Write::Append {
        table: Definition { name, schema, shard_key, time_column },
        rows,
        creates: true,
        if_not_exists: create.if_not_exists,
        closing,
    })
}

/// What keeps a new table from those who could not run its query. Only an admin changes grants, since they outlive the table.
fn closing_copy(name: &str, query: &ast::Query, snapshot: &Snapshot) -> Result<Vec<AccessChange>> {
    let changes = snapshot.latest_access().closing_copy(name, &views::grants_needed(query, snapshot));
    match snapshot.limited_viewer() {
        Some(who) if !changes.is_empty() => {
            let why = "it would have readers who may not read what it is made of";
            let advice = format!("an admin can make it, or first give the name {name} the grants of that");
            Err(Error::user("forbidden", format!("{who} may not create {name}: {why}; {advice}")))
        }
        _ => Ok(changes),
    }
}

/// Rows go only where everybody who can then read them could have run their query.
fn require_no_new_readers(name: &str, query: &ast::Query, snapshot: &Snapshot) -> Result<()> {
    let sources = views::grants_needed(query, snapshot);
    let Some(closed) = sources.iter().find(|source| snapshot.has_other_readers(name, source)) else {
        return Ok(());
    };
    let why = format!("some who may read {name} may not read {closed}, so its rows cannot go there");
    let advice =
        format!("an admin can close {name} as far, or else share those rows by a view to select from");
    Err(Error::user("forbidden", format!("{why}; {advice}")))
}

fn create_view(create: &CreateView, statement: &str, snapshot: &Snapshot) -> Result<Write> {
    let CreateView { name, columns, query, or_replace, if_not_exists, .. } = create;
    let columns = columns.iter().map(|column| &column.name).join(", ");
    let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
    let (replace, unless) =
        (if *or_replace { "OR REPLACE " } else { "" }, if *if_not_exists { "IF NOT EXISTS " } else { "" });
    let understood = format!("CREATE {replace}VIEW {unless}{name}{columns} AS {query}");
    require_same(create, &understood, "CREATE [OR REPLACE] VIEW name [(columns)] AS SELECT ...")?;

    let name = target(name, snapshot)?;
    if *if_not_exists && snapshot.views.contains_key(&name) {
        return Ok(Write::Nothing { outcome: format!("{name} exists") });
    }
    views::require_changeable(&name, snapshot)?;
    let sql =
        if columns.is_empty() { query.to_string() } else { format!("SELECT * FROM ({query}) AS v{columns}") };
    let mut view = View::new(sql.clone(), views::names_in(&sql), snapshot);
    // An origin says whose grants a view goes by, so only an admin's restore may bring one.
    let restored = Origin::split_from(statement).1.filter(|_| snapshot.limited_viewer().is_none());
    view.origin = restored.clone().or(view.origin);
    let mut view = match view {
        _ if statement.starts_with(View::OF_ANOTHER_AUTHOR) => view.given_back(snapshot),
        _ if statement.starts_with(View::OF_AN_UNKNOWN_AUTHOR) => view.distrusted(snapshot),
        view => view,
    };
    // Tried with the view in place, so that one which names itself is found out now. It is the very text that will be
    // stored, so what it reads is checked against its author's grants.
    let mut with_it = snapshot.clone();
    std::sync::Arc::make_mut(&mut with_it.views).insert(name.clone(), view.clone());
    // A restored view may make sense only with the columns that it was made with.
    let tried =
        if restored.is_some() { format!("SELECT * FROM {}", ballpark_sql::quoted(&name)) } else { sql };
    exactly(parse::parse(&tried)?, &with_it)?;
    // A query of the view has one view more than the view's own text.
    let reading = parse::parse(&format!("SELECT 1 FROM {}", ballpark_sql::quoted(&name)))?;
    if let Err(error) = typed(reading, &Snapshot { viewpoint: None, ..with_it.clone() })
        && error.code == "too_large"
    {
        let advice = "store one of the views that it reads as a table";
        return Err(Error::user(
            "too_large",
            format!("no query could read {name}, with all the views in it; {advice}"),
        ));
    }
    let binding = views::bind(&view, &with_it)?;
    view.meaning = binding.meaning;
    if let Some(origin) = &mut view.origin
        && restored.is_none_or(|it| it == Origin::default())
    {
        origin.columns = binding.columns;
    }
    let outcome = format!("created {name}");
    Ok(Write::Define { change: Change::CreateView { name, view, or_replace: *or_replace }, outcome })
}

/// The user did not write this SQL, so an error does not point into it.
fn typed(statement: ast::Statement, snapshot: &Snapshot) -> Result<Typed<'_>> {
    match statement {
        ast::Statement::Query(query) => Typed::new(query, "", snapshot),
        _ => Err(Error::user("bad_sql", "this must be a SELECT")),
    }
}

fn exactly(statement: ast::Statement, snapshot: &Snapshot) -> Result<ExactPlan> {
    paths::exact(&typed(statement, snapshot)?, "its rows are to be stored")
}

fn require_same(statement: &impl ToString, understood: &str, form: &str) -> Result<()> {
    if statement.to_string() == understood { Ok(()) } else { Err(unsupported(form)) }
}

fn unsupported(form: &str) -> Error {
    Error::user("unsupported", format!("this statement has more than is supported, which is {form}"))
}
