//! Statements about tables rather than their rows.
//!
//! ```sql
//! CREATE TABLE quotes (id BIGINT, at TIMESTAMP, cost DECIMAL(12, 2)) WITH (shard_key = id, time_column = at)
//! ```

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, Field, Schema};
use ballpark_catalog::{
    Change, Definition, Retention, Snapshot, TEMPORARY_SCHEMA, Table, TableReplacement, is_temporary,
    schema_granted_by, stored_name,
};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::library::column_types;
use ballpark_sql::shorthand::text_of;
use ballpark_sql::{
    column_type_name, names_in, normalize, parts_of, require_same_relation, require_writable, resolve,
    resolve_new,
};
use ballpark_storage::{LogicalType, local_unless_instant, stored_field};
use datafusion::sql::sqlparser::ast::{self, CreateTable, CreateTableOptions, ObjectName, SqlOption};
use itertools::Itertools;

use super::{clauses, primary_key};
use crate::{Statement, Write};

/// The table or view that a statement changes or drops, if the snapshot's viewer may.
pub fn target(name: &ObjectName, snapshot: &Snapshot) -> Result<String> {
    permitted(resolve(name, snapshot)?, name, snapshot)
}

/// The same for one that it creates.
pub fn new_target(name: &ObjectName, is_temporary: bool, snapshot: &Snapshot) -> Result<String> {
    let stored = match (parts_of(name)?, &snapshot.search_path.temporary) {
        _ if !is_temporary => resolve_new(name, snapshot)?,
        ((schema, table), Some(own)) if schema.as_ref().is_none_or(|it| it == TEMPORARY_SCHEMA) => {
            stored_name(own, &table)
        }
        (_, Some(_)) => return Err(Error::user(Code::BadSql, "a temporary table is named with no schema")),
        (_, None) => {
            let message = "only a PostgreSQL connection has temporary tables; create private.NAME instead";
            return Err(Error::user(Code::Unsupported, message));
        }
    };
    permitted(stored, name, snapshot)
}

/// The same for the name that RENAME TO gives. It is in the schema of the `old` one.
pub fn renamed_target(old: &str, name: &ObjectName, snapshot: &Snapshot) -> Result<String> {
    let schemas = &snapshot.access.schemas;
    let stored = match parts_of(name)? {
        (None, table) => snapshot.stored_name_of(&stored_name(schemas.split(old).0, &table)),
        _ => resolve_new(name, snapshot)?,
    };
    if schemas.split(&stored).0 != schemas.split(old).0 {
        return Err(Error::user(
            Code::Unsupported,
            "a renaming keeps the schema; copy a table to another with CREATE TABLE AS",
        ));
    }
    let stored = permitted(stored, name, snapshot)?;
    snapshot.latest_access().require_no_new_readers(old, &stored).map(|()| stored)
}

/// With OR REPLACE, if there is a table of that name.
pub fn replacement(
    create: &CreateTable,
    table: &Definition,
    snapshot: &Snapshot,
) -> Result<Option<Box<TableReplacement>>> {
    let Some(old) = snapshot.tables.get(&table.name).filter(|_| create.or_replace) else { return Ok(None) };
    if !is_temporary(&old.name) && is_temporary(&resolve(&create.name, snapshot)?) {
        let (schema, name) = snapshot.access.schemas.split(&old.name);
        let advice =
            format!("write CREATE OR REPLACE TEMP TABLE for the first, or {schema}.{name} for the second");
        return Err(Error::user(Code::BadSql, format!("the temporary table {name} hides another; {advice}")));
    }
    Ok(Some(TableReplacement::new(old, table.clone(), snapshot.version).into()))
}

/// `table` is the stored name of `name`.
fn permitted(table: String, name: &ObjectName, snapshot: &Snapshot) -> Result<String> {
    if schema_granted_by(&table).is_some() {
        return Err(Error::user(
            Code::BadSql,
            format!("{table} stands for a whole schema in grants; choose another name"),
        ));
    }
    require_writable(&table, snapshot)?;
    let mut last = name.0.last().and_then(|part| part.as_ident()).into_iter();
    last.try_for_each(|it| require_same_relation(it, snapshot)).map(|()| table)
}

pub fn create_table(create: &CreateTable, snapshot: &Snapshot) -> Result<Statement> {
    let refuse = |what: &str| Err(Error::user(Code::Unsupported, what));
    if !clauses::is_plain_table(create) {
        return Err(clauses::unsupported(clauses::CREATE_TABLE));
    }

    let has_other_precision = |column: &ast::ColumnDef| {
        use ast::DataType::{Datetime, Timestamp};
        matches!(column.data_type, Timestamp(Some(digits), _) | Datetime(Some(digits)) if digits != 6)
    };
    if create.columns.iter().any(has_other_precision) {
        return refuse("a timestamp has microseconds, so declare it with no precision");
    }

    let mut fields: Vec<Field> = Vec::new();
    for (column, data_type) in create.columns.iter().zip(column_types(&create.columns)?) {
        let name = normalize(&column.name);
        if fields.iter().any(|field| *field.name() == name) {
            return Err(Error::user(Code::BadSql, format!("the column {name} is declared twice")));
        }
        let mut field = declared(column, data_type);
        let defaults = column.options.iter().filter_map(|it| {
            if let ast::ColumnOption::Default(value) = &it.option { Some(value) } else { None }
        });
        let twice = |_| Error::user(Code::BadSql, format!("the column {name} has two defaults"));
        if let Some(value) = defaults.at_most_one().map_err(twice)? {
            field = super::write::default_of(value, &field, snapshot)?.given_to(field);
        }
        fields.push(field);
    }
    if fields.is_empty() {
        return Err(Error::user(Code::BadSql, "a table needs at least one column"));
    }
    let schema = ballpark_storage::stored_schema(&Schema::new(fields))?;

    let key = primary_key::declared(create, &schema)?;
    let name = new_target(&create.name, create.temporary, snapshot)?;
    let (shard_key, time_column) = layout(create, &schema)?;
    let table = Definition { name, schema, shard_key, time_column }.keyed_by(&key)?;
    if let Some(replacement) = replacement(create, &table, snapshot)? {
        let (change, outcome) = (Change::ReplaceTable(replacement), format!("created {}", table.name));
        return Ok(Statement::Write(Write::Define { change, outcome }.into()));
    }
    let Definition { name, schema, shard_key, time_column } = table;
    Ok(Statement::CreateTable { name, schema, shard_key, time_column, if_not_exists: create.if_not_exists })
}

/// A column, given the type in which it is stored.
fn declared(column: &ast::ColumnDef, stored: DataType) -> Field {
    let instant = ballpark_sql::has_zone(&column.data_type).then_some(LogicalType::Instant);
    let logical = instant.or(LogicalType::named(&column.data_type.to_string()));
    local_unless_instant(stored_field(normalize(&column.name), stored, logical))
}

/// The shard key and the time column.
pub fn layout(create: &CreateTable, schema: &Schema) -> Result<(Option<usize>, Option<usize>)> {
    options(create, schema, ["shard_key", "time_column"]).map(Into::into)
}

/// The column that each of these options names.
pub fn options(create: &CreateTable, schema: &Schema, names: [&str; 2]) -> Result<[Option<usize>; 2]> {
    let refusal = || {
        Error::user(
            Code::Unsupported,
            format!("the options are WITH ({} = COLUMN)", names.join(" = COLUMN, ")),
        )
    };
    let options = match &create.table_options {
        CreateTableOptions::None => &[][..],
        CreateTableOptions::With(options) => options,
        _ => return Err(refusal()),
    };
    let mut columns = [None; 2];
    for option in options {
        let SqlOption::KeyValue { key, value } = option else { return Err(refusal()) };
        let at = names.iter().position(|name| *name == normalize(key)).ok_or_else(refusal)?;
        if columns[at].replace(column_named(value, schema)?).is_some() {
            return Err(Error::user(Code::BadSql, format!("the option {key} is given twice")));
        }
    }
    Ok(columns)
}

fn column_named(value: &ast::Expr, schema: &Schema) -> Result<usize> {
    let name = match value {
        ast::Expr::Identifier(ident) => Some(normalize(ident)),
        other => text_of(other),
    };
    name.and_then(|name| schema.index_of(&name).ok())
        .ok_or_else(|| Error::user(Code::UnknownColumn, format!("{value} is not one of the table's columns")))
}

pub fn show_tables(snapshot: &Snapshot) -> Result<Statement> {
    let tables = || snapshot.tables.values().filter(|table| snapshot.may_read(&table.name));
    let column = |of: fn(&Table) -> Option<usize>| {
        texts(tables().map(|table| of(table).map(|at| table.schema.field(at).name().clone())))
    };
    let total = |of: fn(&Table) -> u64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(tables().map(|table| of(table) as i64)))
    };
    listing(vec![
        ("name", texts(tables().map(|table| Some(snapshot.shown_name(&table.name))))),
        ("rows", total(Table::rows)),
        ("bytes", total(Table::bytes)),
        ("shard_key", column(|table| table.shard_key)),
        ("time_column", column(|table| table.time_column)),
    ])
}

pub fn show_views(snapshot: &Snapshot) -> Result<Statement> {
    let views = || snapshot.views.iter().filter(|(name, _)| snapshot.may_read(name));
    // A filter can spell out the very values that it hides.
    let is_shown = |sql: &&String| names_in(sql).iter().all(|name| snapshot.may_read(name));
    let queries = views().map(|(_, view)| Some(&view.sql).filter(is_shown).cloned());
    listing(vec![("name", texts(views().map(|(name, _)| Some(name.clone())))), ("sql", texts(queries))])
}

pub fn describe(table: &Table) -> Result<Statement> {
    let fields = || table.schema.fields().iter();
    let key = ballpark_storage::primary_key(&table.schema);
    let role = |at| {
        let in_key = key.iter().position(|&column| column == at).map(|place| match key.len() {
            1 => "primary key".into(),
            all => format!("primary key ({} of {all})", place + 1),
        });
        let shards = (table.shard_key == Some(at)).then(|| "shard key".into());
        let times = (table.time_column == Some(at)).then(|| match &table.retention {
            Some(Retention { interval, max_gap_days: Some(days) }) => {
                format!("time column, kept for {interval}, max_gap {days} days")
            }
            Some(Retention { interval, .. }) => format!("time column, kept for {interval}"),
            None => "time column".into(),
        });
        let roles: Vec<String> = [in_key, shards, times].into_iter().flatten().collect();
        (!roles.is_empty()).then(|| roles.join(", "))
    };
    listing(vec![
        ("column_name", texts(fields().map(|field| Some(field.name().clone())))),
        ("column_type", texts(fields().map(|field| Some(column_type_name(field))))),
        ("role", texts((0..fields().len()).map(role))),
    ])
}

pub fn lines(name: &str, lines: Vec<String>) -> Result<Statement> {
    listing(vec![(name, texts(lines.into_iter().map(Some)))])
}

pub fn texts(values: impl Iterator<Item = Option<String>>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter(values))
}

pub fn listing(columns: Vec<(&str, ArrayRef)>) -> Result<Statement> {
    let columns = columns.into_iter().map(|(name, array)| (name, array, true));
    Ok(Statement::Listing(RecordBatch::try_from_iter_with_nullable(columns)?))
}
