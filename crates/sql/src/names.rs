//! How SQL spells the names of tables, columns and types.

use arrow::datatypes::{DataType, Field};
use ballpark_catalog::{PUBLIC_SCHEMA, stored_name};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::LogicalType;
use datafusion::sql::sqlparser::ast::{Ident, ObjectName};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

/// The name of the one database that a cluster is.
pub use ballpark_catalog::DATABASE;

/// The stored name that a name spells, with no regard to a search path.
pub fn table_name(name: &ObjectName) -> Result<String> {
    parts_of(name).map(|(schema, table)| stored_name(schema.as_deref().unwrap_or(PUBLIC_SCHEMA), &table))
}

/// A name's schema, if it has one, and its last part.
pub fn parts_of(name: &ObjectName) -> Result<(Option<String>, String)> {
    match name.0.iter().map(|part| part.as_ident().map(normalize)).collect::<Vec<_>>().as_slice() {
        [Some(table)] => Ok((None, table.clone())),
        [schema @ Some(_), Some(table)] => Ok((schema.clone(), table.clone())),
        [Some(database), schema @ Some(_), Some(table)] if database == DATABASE => {
            Ok((schema.clone(), table.clone()))
        }
        _ => Err(Error::user(
            Code::BadSql,
            format!("{name} is no name of a table; write [[{DATABASE}.]schema.]table"),
        )),
    }
}

/// SQL for a stored name, which means it under any search path.
pub fn absolute(name: &str) -> String {
    format!("{PUBLIC_SCHEMA}.{}", quoted(name))
}

/// The table that a query would read by this text, if it is a name.
pub fn name_in_sql(text: &str) -> Option<String> {
    table_name(&parsed_name(text)?).ok()
}

/// As [`parts_of`], if the text is a name.
pub fn parts_in_sql(text: &str) -> Option<(Option<String>, String)> {
    parts_of(&parsed_name(text)?).ok()
}

fn parsed_name(text: &str) -> Option<ObjectName> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    parser.parse_object_name(false).ok().filter(|_| parser.peek_token().token == Token::EOF)
}

pub fn normalize(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_lowercase() }
}

/// A name as SQL writes it.
pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// A type as SQL spells it.
pub fn type_name(data_type: &DataType) -> String {
    let name = match data_type {
        DataType::Boolean => "BOOLEAN",
        DataType::Int8 => "TINYINT",
        DataType::Int16 => "SMALLINT",
        DataType::Int32 => "INTEGER",
        DataType::Int64 => "BIGINT",
        DataType::UInt64 => "UBIGINT",
        DataType::Float32 => "FLOAT",
        DataType::Float64 => "DOUBLE",
        DataType::Date32 => "DATE",
        DataType::Timestamp(..) => "TIMESTAMP",
        DataType::Utf8 | DataType::Utf8View | DataType::LargeUtf8 => "VARCHAR",
        DataType::Decimal128(precision, scale) => return format!("DECIMAL({precision},{scale})"),
        other => return other.to_string().to_uppercase(),
    };
    name.into()
}

/// A column's type as SQL declares it. A number is shown with its digits and places.
pub fn column_type_name(column: &Field) -> String {
    let logical = LogicalType::of(column).filter(|_| column.data_type().is_string());
    logical.map_or_else(|| type_name(column.data_type()), |it| it.name().into())
}
