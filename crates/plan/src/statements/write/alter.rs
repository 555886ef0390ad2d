//! ALTER TABLE. A segment knows its columns by their places, so renaming is free, and adding or dropping rewrites them all.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Date32Type, Field, Schema};
use ballpark_catalog::{Change, PUBLIC, Reckoning, Snapshot, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::capitals::require_same_column;
use ballpark_sql::may_name;
use ballpark_sql::normalize;
use ballpark_sql::quoted;
use ballpark_sql::shorthand::text_of;
use ballpark_sql::views::require_same_bindings;
use datafusion::sql::sqlparser::ast::{
    AlterTable, AlterTableOperation, Ident, RenameTableNameKind, SqlOption,
};
use itertools::Itertools;

use super::formulas::{column_of_type, expressions};
use super::rows::writable;
use super::{require_same, unsupported};
use crate::statements::definitions::target;
use crate::write::unchanged;
use crate::{CorrectionPlan, Rewrite, Write};

const FORM: &str = "ALTER TABLE name, and then ADD COLUMN name type, DROP COLUMN name, RENAME COLUMN old TO new, \
                    RENAME TO name, SET (retention = '18 months' or NULL), or SET (newest_day = '2026-04-01')";

pub fn plan(alter: &AlterTable, snapshot: &Snapshot) -> Result<Write> {
    require_same(alter, &format!("ALTER TABLE {} {}", alter.name, alter.operations.iter().join(", ")), FORM)?;
    let table = writable(&alter.name, snapshot)?;
    if let [AlterTableOperation::SetOptionsParens { options }] = &alter.operations[..] {
        return retain(table, options, snapshot);
    }

    let mut becomes = table.definition();
    let mut columns =
        table.schema.fields().iter().map(|it| it.as_ref().clone()).zip(unchanged(table)).collect_vec();
    let find = |columns: &[(Field, _)], name: &Ident| {
        let unknown = || Error::user("unknown_column", format!("{} has no column {name}", table.name));
        columns.iter().position(|(field, _)| *field.name() == normalize(name)).ok_or_else(unknown)
    };
    for operation in &alter.operations {
        columns_named(operation).into_iter().try_for_each(|name| require_same_column(name, &table.schema))?;
        match operation {
            AlterTableOperation::AddColumn { if_not_exists, column_def, column_position: None, .. }
                if column_def.options.is_empty() =>
            {
                if !(*if_not_exists && find(&columns, &column_def.name).is_ok()) {
                    let column = column_of_type(&column_def.data_type.to_string())?;
                    columns.push((column.with_name(normalize(&column_def.name)), None));
                }
            }
            AlterTableOperation::DropColumn { column_names, if_exists, .. } => {
                for name in column_names {
                    match find(&columns, name) {
                        Err(_) if *if_exists => {}
                        found => drop(columns.remove(found?)),
                    }
                }
            }
            AlterTableOperation::RenameColumn { old_column_name, new_column_name } => {
                let at = find(&columns, old_column_name)?;
                columns[at].0.set_name(normalize(new_column_name));
            }
            AlterTableOperation::RenameTable { table_name: RenameTableNameKind::To(name) } => {
                becomes.name = target(name, snapshot)?;
                snapshot.latest_access().require_no_new_readers(&table.name, &becomes.name)?;
                require_no_new_lender(&table.name, &becomes.name, snapshot)?;
            }
            _ => return Err(unsupported(FORM)),
        }
    }

    let (fields, columns): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
    let sources = columns.iter().map(|value| value.as_ref()?.as_column()).collect_vec();
    becomes.schema = ballpark_storage::stored_schema(&Schema::new(fields))?;
    if becomes.schema != table.schema {
        require_same_bindings(table, &becomes.schema, snapshot)?;
    }
    for (role, column) in [("shard key", &mut becomes.shard_key), ("time column", &mut becomes.time_column)] {
        let advice = "make another table with CREATE TABLE AS";
        let needed = || Error::user("unsupported", format!("the {role} cannot be dropped; {advice}"));
        *column = column
            .map(|old| sources.iter().position(|it| *it == Some(old)).ok_or_else(needed))
            .transpose()?;
    }
    let is_renaming = sources.into_iter().eq((0..table.schema.fields().len()).map(Some));
    let rewrite = (!is_renaming).then(|| Rewrite { schema: table.schema.clone(), condition: None, columns });
    Ok(Write::Correct(CorrectionPlan {
        table: table.clone(),
        becomes,
        rewrite,
        known_matches: HashMap::new(),
        condition: None,
    }))
}

fn columns_named(operation: &AlterTableOperation) -> Vec<&Ident> {
    match operation {
        AlterTableOperation::AddColumn { column_def, .. } => vec![&column_def.name],
        AlterTableOperation::DropColumn { column_names, .. } => column_names.iter().collect(),
        AlterTableOperation::RenameColumn { old_column_name, new_column_name } => {
            vec![old_column_name, new_column_name]
        }
        _ => Vec::new(),
    }
}

/// The interval, with `seconds` after each number that has no unit, since that is what it means. Earlier releases took such
/// a one for a retention.
pub fn with_units(interval: &str) -> String {
    let (mut words, mut spelled) = (interval.split_whitespace().peekable(), Vec::new());
    while let Some(word) = words.next() {
        spelled.push(word);
        let has_unit = words.peek().is_some_and(|next| next.starts_with(char::is_alphabetic));
        if word.ends_with(char::is_numeric) && !has_unit {
            spelled.push("seconds");
        }
    }
    spelled.join(" ")
}

fn retain(table: &Arc<Table>, options: &[SqlOption], snapshot: &Snapshot) -> Result<Write> {
    let retention = match options {
        [SqlOption::KeyValue { key, value }] if normalize(key) == "newest_day" => {
            return confirm_newest_day(table, &text_of(value).unwrap_or_default());
        }
        [SqlOption::KeyValue { key, value }] if normalize(key) == "retention" => match text_of(value) {
            None if value.to_string() != "NULL" => return Err(unsupported(FORM)),
            retention => retention,
        },
        _ => return Err(unsupported(FORM)),
    };
    let outcome = match &retention {
        None => format!("{} keeps all its rows", table.name),
        Some(interval) => {
            if !table.time_column.is_some_and(|at| table.schema.field(at).data_type().is_temporal()) {
                return Err(Error::user(
                    "unsupported",
                    "a retention takes a time column that is a date or a timestamp",
                ));
            }
            let is_plain = interval.chars().all(|it| it.is_ascii_alphanumeric() || it == ' ');
            let is_long = format!("TIMESTAMP '2000-01-01' + INTERVAL '{interval}' >= TIMESTAMP '2000-01-02'");
            if !is_plain
                || with_units(interval).split_whitespace().ne(interval.split_whitespace())
                || expressions(&[is_long], &quoted(&table.name), snapshot)?
                    != [datafusion::prelude::lit(true)]
            {
                return Err(Error::user(
                    "bad_value",
                    "a retention is a day or more, with its unit, such as '90 days' or '18 months'",
                ));
            }
            format!("{} keeps its rows for {interval}", table.name)
        }
    };
    Ok(Write::Define { change: Change::Retain { table: table.name.clone(), retention }, outcome })
}

/// An admin's word that the table's rows up to this day are rightly dated, so that its retention may count from them.
/// Whoever runs it moves the day back to the last of those rows.
fn confirm_newest_day(table: &Table, date: &str) -> Result<Write> {
    let no_date = |_| Error::user("bad_value", "newest_day takes a date, such as '2026-04-01'");
    let day = Date32Type::from_naive_date(date.parse().map_err(no_date)?).into();
    let reckoning = Reckoning { day, ..Reckoning::default() };
    let outcome = format!("the retention of {} may count back from {date}", table.name);
    Ok(Write::Define { change: Change::Reckon { table_id: table.id, reckoning }, outcome })
}

/// An admin's view lends whatever bears the names in it. One that was made of a more open name was not meant to share this table.
fn require_no_new_lender(old: &str, new: &str, snapshot: &Snapshot) -> Result<()> {
    let [readers, of_new] = [old, new].map(|name| snapshot.latest_access().readers_of(name));
    let is_more_open = !readers.contains(PUBLIC) && !of_new.is_subset(readers);
    let mut views = snapshot.views.iter();
    let Some((view, _)) = views.find(|(_, view)| is_more_open && view.is_an_admins() && may_name(view, new))
    else {
        return Ok(());
    };
    let what = format!("the view {view} reads {new}, and would share the rows of {old}, which is closed");
    Err(Error::user("bad_request", format!("{what}; drop the view, or first close the name {new} as far")))
}
