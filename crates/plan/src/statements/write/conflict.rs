//! INSERT .. ON CONFLICT. Its rows meet the table's by a search for their keys, which reads far less than a join would.

use std::ops::ControlFlow;

use arrow::datatypes::{Field, Schema};
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::visit::visit_expressions_mut;
use ballpark_sql::{normalize, quoted};
use ballpark_storage::{key_names, primary_key};
use datafusion::sql::sqlparser::ast::{
    ConflictTarget, DoUpdate, Expr, Ident, Insert, OnConflict, OnConflictAction,
};
use itertools::Itertools;

use super::formulas::over_row;
use super::merge::has_subquery;
use super::rows::{self, assigned, cast_for, column_of};
use crate::statements::primary_key::constraint_name;
use crate::{ConflictUpdate, UpsertPlan, Write};

pub fn insert(
    insert: &Insert,
    OnConflict { conflict_target, action }: &OnConflict,
    snapshot: &Snapshot,
) -> Result<Write> {
    let plain = rows::insert(insert, snapshot)?;
    let Write::Append { table, rows, .. } = &plain else { return Err(Error::bug("an INSERT adds no rows")) };
    let (table, rows) = (snapshot.table(&table.name)?.clone(), rows.clone());
    let key = primary_key(&table.schema);
    let names_the_key = match conflict_target {
        None if key.is_empty() && *action == OnConflictAction::DoNothing => return Ok(plain),
        None => true,
        Some(ConflictTarget::OnConstraint(name)) => {
            ballpark_sql::table_name(name)? == constraint_name(&table, snapshot)
        }
        Some(ConflictTarget::Columns(names)) => {
            let columns: Vec<_> =
                names.iter().map(|name| column_of(&table, &vec![name.clone()].into())).try_collect()?;
            columns.iter().sorted().eq(key.iter().sorted())
        }
    };
    if key.is_empty() || !names_the_key {
        let has =
            if key.is_empty() { "none".into() } else { format!("({})", key_names(&table.schema).join(", ")) };
        let message = format!(
            "ON CONFLICT goes by the primary key, and {} has {has}; for other columns, use MERGE",
            table.name
        );
        return Err(Error::user(Code::BadSql, message));
    }
    let (_, own_name) = snapshot.access.schemas.split(&table.name);
    let alias = insert.table_alias.as_ref().map_or(own_name.into(), |it| normalize(&it.alias));
    let update = match action {
        OnConflictAction::DoNothing => None,
        OnConflictAction::DoUpdate(update) => Some(do_update(update, &table, &alias, snapshot)?),
    };
    Ok(Write::Upsert(UpsertPlan { table, rows, update }))
}

fn do_update(update: &DoUpdate, table: &Table, alias: &str, snapshot: &Snapshot) -> Result<ConflictUpdate> {
    if has_subquery(update) {
        return Err(Error::user(
            Code::Unsupported,
            "DO UPDATE takes no subquery; put that in the SELECT, or use MERGE",
        ));
    }
    let (given, fields) = (assigned(table, &update.assignments, in_one_row)?, table.schema.fields());
    let value_of = |at: usize| given.iter().find(|(column, _)| *column == at).map(|(_, value)| value);
    for at in primary_key(&table.schema) {
        let name = fields[at].name();
        if value_of(at).is_some_and(|value| *value != quoted(&excluded(name))) {
            return Err(Error::user(
                Code::Unsupported,
                format!("DO UPDATE cannot change {name}, which is in the primary key; use MERGE"),
            ));
        }
    }
    let values = fields
        .iter()
        .enumerate()
        .map(|(at, field)| value_of(at).map_or(quoted(field.name()), |it| cast_for(it, field)));
    let proposed = fields.iter().map(|field| Field::clone(field).with_name(excluded(field.name())).into());
    let both = Schema::new(fields.iter().cloned().chain(proposed).collect_vec());
    let condition = update.selection.as_ref().map(in_one_row);
    let (columns, condition) =
        over_row(&values.collect_vec(), condition.as_deref(), alias, both.into(), snapshot)?;
    Ok(ConflictUpdate { condition, columns })
}

fn excluded(column: &str) -> String {
    format!("excluded.{column}")
}

/// The value, with each `excluded.x` as the one column of that name.
fn in_one_row(value: &Expr) -> String {
    let mut value = value.clone();
    _ = visit_expressions_mut(&mut value, |expr| {
        if let Expr::CompoundIdentifier(parts) = expr
            && let [row, column] = &parts[..]
            && normalize(row) == "excluded"
        {
            *expr = Expr::Identifier(Ident::with_quote('"', excluded(&normalize(column))));
        }
        ControlFlow::<()>::Continue(())
    });
    value.to_string()
}
