//! How CREATE TABLE and ALTER TABLE declare a primary key.

use arrow::datatypes::Schema;
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::normalize;
use ballpark_storage::{key_names, require_fit_key};
use datafusion::sql::sqlparser::ast::{
    AlterTable, AlterTableOperation, ColumnOption, CreateTable, Expr, PrimaryKeyConstraint, TableConstraint,
};
use itertools::Itertools;

use super::clauses::is_plain_key;
use super::write::writable;
use crate::Write;

/// The columns of the key that a CREATE TABLE declares. It fails if there is any other constraint.
pub fn declared(create: &CreateTable, schema: &Schema) -> Result<Vec<usize>> {
    let refusal = || {
        let what = "the only constraint that is enforced is a PRIMARY KEY, whose columns are NOT NULL";
        Error::user(Code::Unsupported, format!("{what}, so other constraints cannot be declared"))
    };
    let (mut keys, mut not_null) = (Vec::new(), Vec::new());
    for (at, column) in create.columns.iter().enumerate() {
        for option in &column.options {
            match &option.option {
                ColumnOption::Null | ColumnOption::Default(_) => {}
                ColumnOption::NotNull => not_null.push(at),
                ColumnOption::PrimaryKey(key) if is_plain_key(key) => keys.push(vec![at]),
                _ => return Err(refusal()),
            }
        }
    }
    for constraint in &create.constraints {
        let TableConstraint::PrimaryKey(key) = constraint else { return Err(refusal()) };
        keys.push(columns_of(key, schema)?);
    }
    let key = keys.into_iter().at_most_one().map_err(|_| one_key())?.unwrap_or_default();
    if not_null.iter().all(|column| key.contains(column)) { Ok(key) } else { Err(refusal()) }
}

/// `None` for any other ALTER TABLE.
pub fn altered(alter: &AlterTable, snapshot: &Snapshot) -> Option<Result<Write>> {
    use AlterTableOperation::{AddConstraint, DropConstraint, DropPrimaryKey};
    let [operation @ (AddConstraint { .. } | DropConstraint { .. } | DropPrimaryKey { .. })] =
        &alter.operations[..]
    else {
        return None;
    };
    Some(writable(&alter.name, snapshot).and_then(|table| {
        let has_key = !key_names(&table.schema).is_empty();
        let key = match operation {
            AddConstraint { .. } if has_key => return Err(one_key()),
            AddConstraint { constraint: TableConstraint::PrimaryKey(key), not_valid: false } => {
                columns_of(key, &table.schema)?
            }
            // No other key can refer to it, so CASCADE drops no more.
            DropPrimaryKey { drop_behavior: _ } if has_key => Vec::new(),
            DropConstraint { name, if_exists: _, drop_behavior: _ }
                if has_key && normalize(name) == constraint_name(table, snapshot) =>
            {
                Vec::new()
            }
            DropConstraint { if_exists: true, name, drop_behavior: _ } if !has_key => {
                return Ok(Write::Nothing { outcome: format!("there is no {name}") });
            }
            _ => {
                let forms = "ADD PRIMARY KEY (columns), and DROP PRIMARY KEY of a table that has one";
                return Err(Error::user(
                    Code::Unsupported,
                    format!("the constraints that can be changed are {forms}"),
                ));
            }
        };
        Ok(Write::PrimaryKey { table: table.clone(), key })
    }))
}

/// As PostgreSQL names it.
pub fn constraint_name(table: &Table, snapshot: &Snapshot) -> String {
    format!("{}_pkey", snapshot.access.schemas.split(&table.name).1)
}

fn columns_of(key: &PrimaryKeyConstraint, schema: &Schema) -> Result<Vec<usize>> {
    let names = key.columns.iter().map(|it| &it.column.expr);
    if !is_plain_key(key) {
        return Err(Error::user(
            Code::Unsupported,
            "a primary key takes no options; write PRIMARY KEY (columns)",
        ));
    }
    let column = |name: &Expr| {
        let found =
            if let Expr::Identifier(name) = name { schema.index_of(&normalize(name)).ok() } else { None };
        found.ok_or_else(|| {
            Error::user(Code::UnknownColumn, format!("{name} is not one of the table's columns"))
        })
    };
    let columns: Vec<_> = names.map(column).try_collect()?;
    require_fit_key(schema, &columns).map(|()| columns)
}

fn one_key() -> Error {
    Error::user(
        Code::BadSql,
        "a table has at most one primary key, which may have several columns: PRIMARY KEY (a, b)",
    )
}
