//! Statements about tables rather than their rows.
//!
//! ```sql
//! CREATE TABLE quotes (id BIGINT, at TIMESTAMP, cost DECIMAL(12, 2)) WITH (shard_key = id, time_column = at)
//! ```

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::{DataType, Field, Schema};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::library::column_types;
use ballpark_sql::shorthand::text_of;
use ballpark_sql::{
    column_type_name, names_in, normalize, require_same_relation, require_writable, table_name,
};
use ballpark_storage::{LogicalType, local_unless_instant, stored_field};
use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    self, ColumnOption, CreateTable, CreateTableOptions, ObjectName, SqlOption,
};

use crate::Statement;

/// The table or view that a statement creates, changes or drops, if the snapshot's viewer may.
pub fn target(name: &ObjectName, snapshot: &Snapshot) -> Result<String> {
    let table = table_name(name)?;
    require_writable(&table, snapshot)?;
    let mut last = name.0.last().and_then(|part| part.as_ident()).into_iter();
    last.try_for_each(|it| require_same_relation(it, snapshot)).map(|()| table)
}

pub fn create_table(create: &CreateTable, snapshot: &Snapshot) -> Result<Statement> {
    let refuse = |what: &str| Err(Error::user("unsupported", what));
    if create.external || create.temporary || create.or_replace {
        return refuse("a table cannot be external or temporary, nor take the place of another");
    }
    let mut options = create.columns.iter().flat_map(|column| &column.options);
    if !create.constraints.is_empty() || options.any(|option| option.option != ColumnOption::Null) {
        return refuse("constraints and defaults are not enforced, so they cannot be declared");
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
            return Err(Error::user("bad_sql", format!("the column {name} is declared twice")));
        }
        fields.push(declared(column, data_type));
    }
    if fields.is_empty() {
        return Err(Error::user("bad_sql", "a table needs at least one column"));
    }
    let schema = ballpark_storage::stored_schema(&Schema::new(fields))?;

    let (name, (shard_key, time_column)) = (target(&create.name, snapshot)?, layout(create, &schema)?);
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
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .table_options(create.table_options.clone())
        .query(create.query.clone());
    if understood.build().to_string() != create.to_string() {
        let form = "CREATE TABLE [IF NOT EXISTS] name, its columns or AS SELECT, and WITH (options)";
        return Err(Error::user(
            "unsupported",
            format!("this statement has more than is supported, which is {form}"),
        ));
    }
    options(create, schema, ["shard_key", "time_column"]).map(Into::into)
}

/// The column that each of these options names.
pub fn options(create: &CreateTable, schema: &Schema, names: [&str; 2]) -> Result<[Option<usize>; 2]> {
    let refusal = || {
        Error::user("unsupported", format!("the options are WITH ({} = COLUMN)", names.join(" = COLUMN, ")))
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
        columns[at] = Some(column_named(value, schema)?);
    }
    Ok(columns)
}

fn column_named(value: &ast::Expr, schema: &Schema) -> Result<usize> {
    let name = match value {
        ast::Expr::Identifier(ident) => Some(normalize(ident)),
        other => text_of(other),
    };
    name.and_then(|name| schema.index_of(&name).ok())
        .ok_or_else(|| Error::user("unknown_column", format!("{value} is not one of the table's columns")))
}

pub fn show_tables(snapshot: &Snapshot) -> Result<Statement> {
    let tables = || snapshot.tables.values().filter(|table| snapshot.may_read(&table.name));
    let column = |of: fn(&Table) -> Option<usize>| {
        texts(tables().map(|table| of(table).map(|at| table.schema.field(at).name().clone())))
    };
    let total = |of: fn(&ballpark_storage::SegmentInfo) -> u64| -> ArrayRef {
        let sums =
            tables().map(|table| table.segments.iter().map(|stored| of(&stored.info) as i64).sum::<i64>());
        Arc::new(Int64Array::from_iter_values(sums))
    };
    listing(vec![
        ("name", texts(tables().map(|table| Some(table.name.clone())))),
        ("rows", total(|segment| segment.rows)),
        ("bytes", total(|segment| segment.bytes)),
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
    let role = |at| match (table.shard_key == Some(at), table.time_column == Some(at)) {
        (true, true) => Some("shard key, time column".into()),
        (true, false) => Some("shard key".into()),
        (false, true) => Some(match &table.retention {
            Some(retention) => format!("time column, kept for {retention}"),
            None => "time column".into(),
        }),
        (false, false) => None,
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

fn texts(values: impl Iterator<Item = Option<String>>) -> ArrayRef {
    Arc::new(StringViewArray::from_iter(values))
}

fn listing(columns: Vec<(&str, ArrayRef)>) -> Result<Statement> {
    let columns = columns.into_iter().map(|(name, array)| (name, array, true));
    Ok(Statement::Listing(RecordBatch::try_from_iter_with_nullable(columns)?))
}
