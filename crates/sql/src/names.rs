//! How SQL spells the names of tables, columns and types.

use arrow::datatypes::{DataType, Field};
use ballpark_error::{Error, Result};
use ballpark_storage::LogicalType;
use datafusion::sql::sqlparser::ast::{Ident, ObjectName};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;

pub fn table_name(name: &ObjectName) -> Result<String> {
    match name.0.iter().map(|part| part.as_ident().map(normalize)).collect::<Vec<_>>().as_slice() {
        [Some(table)] => Ok(table.clone()),
        [Some(schema), Some(table)] if schema == "public" => Ok(table.clone()),
        _ => Err(Error::user("bad_sql", format!("there are no schemas; name {name} by its last part alone"))),
    }
}

/// The table that a query would read by this text, if it is a name.
pub fn name_in_sql(text: &str) -> Option<String> {
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    let name = parser.parse_object_name(false).ok().filter(|_| parser.peek_token().token == Token::EOF)?;
    let parts: Option<Vec<_>> = name.0.iter().map(|part| part.as_ident().map(normalize)).collect();
    match &parts?[..] {
        [table] => Some(table.clone()),
        [schema, table] if schema == "public" => Some(table.clone()),
        [catalog, schema, table] if catalog == "ballpark" && schema == "public" => Some(table.clone()),
        _ => None,
    }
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
