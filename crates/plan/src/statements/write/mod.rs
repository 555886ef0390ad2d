//! Statements that change a table's rows or columns, and views.
//!
//! Each is put as a SELECT, so that its expressions mean just what they do in a query.

mod alter;
mod conflict;
mod copy;
mod filter;
mod formulas;
mod merge;
mod rows;
mod using;

use arrow::datatypes::{FieldRef, Schema};
use ballpark_catalog::{
    AccessChange, Change, Definition, Origin, Snapshot, Source, View, personal_schema_of,
};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::{Typed, parse, qualified, views};
use ballpark_storage::{LogicalType, stored_like, stored_schema};
use datafusion::sql::sqlparser::ast::{self, CreateTable, CreateView};
use itertools::Itertools;

pub(super) use self::alter::default_of;
pub use self::alter::with_units;
pub use self::copy::TextColumns;
pub use self::formulas::{column_of_type, condition};
pub(super) use self::rows::writable;
use super::clauses::{require_understood, unsupported};
use super::definitions::{self, new_target};
use super::primary_key;
use crate::{CorrectionPlan, ExactPlan, Write, paths};

pub fn is_one(statement: &ast::Statement) -> bool {
    use ast::Statement::*;
    match statement {
        CreateTable(create) => create.query.is_some(),
        other => {
            matches!(
                other,
                Delete(_) | Update(_) | Insert(_) | Merge(_) | Truncate(_) | AlterTable(_) | CreateView(_)
            )
        }
    }
}

pub fn plan(sql: &str, snapshot: &Snapshot) -> Result<Write> {
    let mut statement = qualified(parse::as_written(sql)?, snapshot)?;
    require_understood(&statement)?;
    // The parts are about to be written out and parsed again.
    parse::make_printable(&mut statement);
    if !parse::as_written(&statement.to_string()).is_ok_and(|again| again == statement) {
        return Err(Error::user(
            Code::Unsupported,
            "this statement cannot be put as a query; add parentheses",
        ));
    }
    if !matches!(statement, ast::Statement::CreateView(_)) {
        ballpark_sql::require_unrounded_constants(&statement)?;
    }
    Ok(match &statement {
        ast::Statement::Delete(delete) if let Some(write) = merge::delete(delete, snapshot)? => write,
        ast::Statement::Update(update) if let Some(write) = merge::update(update, snapshot)? => write,
        ast::Statement::Merge(merge) => merge::merge(merge, snapshot)?,
        ast::Statement::Insert(insert) if let Some(ast::OnInsert::OnConflict(action)) = &insert.on => {
            conflict::insert(insert, action, snapshot)?
        }
        ast::Statement::Delete(delete) => rows::delete(delete, snapshot)?,
        ast::Statement::Update(update) => rows::update(update, snapshot)?,
        ast::Statement::Insert(insert) => rows::insert(insert, snapshot)?,
        ast::Statement::Truncate(truncate) => match plan(&as_delete(truncate)?, snapshot)? {
            Write::Correct(plan) => Write::Correct(CorrectionPlan { forgets_files: true, ..plan }),
            other => other,
        },
        ast::Statement::AlterTable(alter) if let Some(write) = primary_key::altered(alter, snapshot) => {
            write?
        }
        ast::Statement::AlterTable(alter) => alter::plan(alter, snapshot)?,
        ast::Statement::CreateTable(create) => create_table_as(create, snapshot)?,
        ast::Statement::CreateView(create) => create_view(create, sql, snapshot)?,
        _ => return Err(Error::bug("a statement was taken for a change")),
    })
}

/// A DELETE with no condition reads no row either. There are no sequences, foreign keys or heirs of tables for the options to speak of.
fn as_delete(truncate: &ast::Truncate) -> Result<String> {
    match truncate {
        ast::Truncate {
            table_names,
            partitions: None,
            table: _,
            if_exists: false,
            identity: _,
            cascade: _,
            on_cluster: None,
        } if let [ast::TruncateTableTarget { name, only: _, has_asterisk: _ }] = &table_names[..] => {
            Ok(format!("DELETE FROM {name}"))
        }
        _ => Err(unsupported("TRUNCATE [TABLE] name, of one table at a time")),
    }
}

fn create_table_as(create: &CreateTable, snapshot: &Snapshot) -> Result<Write> {
    let name = new_target(&create.name, create.temporary, snapshot)?;
    let is_plain = create.columns.is_empty();
    let Some(query) = create.query.as_ref().filter(|_| is_plain && create.constraints.is_empty()) else {
        return Err(unsupported("CREATE TABLE [IF NOT EXISTS] name [WITH (options)] AS SELECT ..."));
    };
    if !(create.or_replace && snapshot.tables.contains_key(&name))
        && let Err(error) = snapshot.require_unused(&name)
    {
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
    let table = Definition { name, schema, shard_key, time_column };
    let replacement = definitions::replacement(create, &table, snapshot)?;
    let if_not_exists = create.if_not_exists;
    Ok(Write::Append { table, rows, creates: true, if_not_exists, closing, replacement })
}

/// The tables and views whose grants bind this copy of the query's rows.
fn sources(copy: &str, query: &ast::Query, snapshot: &Snapshot) -> Vec<Source> {
    snapshot.sources(copy, views::grants_needed(query, snapshot), &views::versions_read(query, snapshot))
}

/// What keeps a new table from those who could not run its query. Only an admin changes grants, since they outlive the table.
fn closing_copy(name: &str, query: &ast::Query, snapshot: &Snapshot) -> Result<Vec<AccessChange>> {
    if personal_schema_of(name).is_some() {
        return require_no_new_readers(name, query, snapshot).map(|()| Vec::new());
    }
    let changes = snapshot.latest_access().closing_copy(name, &sources(name, query, snapshot));
    match snapshot.limited_viewer() {
        Some(who) if !changes.is_empty() => {
            let why = "it would have readers who may not read what it is made of";
            let advice = format!("an admin can make it, or first give the name {name} the grants of that");
            Err(Error::user(Code::Forbidden, format!("{who} may not create {name}: {why}; {advice}")))
        }
        _ => Ok(changes),
    }
}

/// Rows go only where everybody who can then read them could have run their query.
fn require_no_new_readers(name: &str, query: &ast::Query, snapshot: &Snapshot) -> Result<()> {
    let sources = sources(name, query, snapshot);
    let Some(Source { name: closed, .. }) =
        sources.iter().find(|source| snapshot.has_other_readers(name, source))
    else {
        return Ok(());
    };
    let why = format!("some who may read {name} may not read {closed}, so its rows cannot go there");
    let advice =
        format!("an admin can close {name} as far, or else share those rows by a view to select from");
    Err(Error::user(Code::Forbidden, format!("{why}; {advice}")))
}

fn create_view(create: &CreateView, statement: &str, snapshot: &Snapshot) -> Result<Write> {
    let CreateView { name, columns, query, or_replace, if_not_exists, .. } = create;
    let columns = columns.iter().map(|column| &column.name).join(", ");
    let columns = if columns.is_empty() { columns } else { format!(" ({columns})") };
    let name = new_target(name, false, snapshot)?;
    if views::names_in(&query.to_string()).iter().chain([&name]).any(|it| personal_schema_of(it).is_some()) {
        return Err(Error::user(
            Code::Unsupported,
            "a view cannot be private or temporary, nor read a table that is",
        ));
    }
    if *if_not_exists && snapshot.views.contains_key(&name) {
        return Ok(Write::Nothing { outcome: format!("{name} exists") });
    }
    views::require_changeable(&name, snapshot)?;
    let sql =
        if columns.is_empty() { query.to_string() } else { format!("SELECT * FROM ({query}) AS v{columns}") };
    let mut view = View::new(sql.clone(), views::names_in(&sql), snapshot);
    let restored = super::restored_origin(statement, snapshot);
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
        && error.code == Code::TooLarge
    {
        let advice = "store one of the views that it reads as a table";
        return Err(Error::user(
            Code::TooLarge,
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
        _ => Err(Error::user(Code::BadSql, "this must be a SELECT")),
    }
}

fn exactly(statement: ast::Statement, snapshot: &Snapshot) -> Result<ExactPlan> {
    paths::exact(&typed(statement, snapshot)?, "its rows are to be stored")
}
