//! ALTER TABLE, as the table's new definition. Its columns keep their ids, by which the catalog maps the old segments.

use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{Date32Type, Field, Schema};
use ballpark_catalog::{Alteration, Change, PUBLIC, Reckoning, Retention, SchemaChange, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::capitals::require_same_column;
use ballpark_sql::shorthand::text_of;
use ballpark_sql::views::{require_changeable, require_same_bindings};
use ballpark_sql::{TimeKind, may_name, normalize, quoted};
use ballpark_storage::{
    ColumnDefault, LOCAL_TIME, LogicalType, added_column, convert, primary_key, stored_schema, with_column_id,
};
use datafusion::sql::sqlparser::ast::{
    AlterColumnOperation, AlterTable, AlterTableOperation, ColumnDef, ColumnOption, Expr, Ident,
    RenameTableNameKind, SqlOption, visit_expressions,
};
use itertools::Itertools;

use super::formulas::{column_of_type, expressions, over_row};
use super::rows::{cast_for, writable};
use crate::Write;
use crate::statements::clauses::{ALTER as FORM, unsupported};
use crate::statements::definitions::{renamed_target, target};
use crate::statements::drop::require_no_view_of;

pub fn plan(alter: &AlterTable, snapshot: &Snapshot) -> Result<Write> {
    if let [AlterTableOperation::RenameTable { table_name: RenameTableNameKind::To(name) }] =
        &alter.operations[..]
        && let from = target(&alter.name, snapshot)?
        && snapshot.views.contains_key(&from)
    {
        let to = renamed_target(&from, name, snapshot)?;
        [&from, &to].into_iter().try_for_each(|name| require_changeable(name, snapshot))?;
        require_no_new_lender(&from, &to, snapshot)?;
        let outcome = format!("altered {to}");
        return Ok(Write::Define { change: Change::Schema(SchemaChange::RenameView { from, to }), outcome });
    }
    let table = writable(&alter.name, snapshot)?;
    if let [AlterTableOperation::SetOptionsParens { options }] = &alter.operations[..] {
        return retain(table, options, snapshot);
    }

    let mut becomes = table.definition();
    // Each with the place that it had.
    let mut columns = Vec::from_iter(
        table.schema.fields().iter().enumerate().map(|(at, it)| (with_column_id(at, it), Some(at))),
    );
    let find = |columns: &[(Field, _)], name: &Ident| {
        let unknown = || Error::user(Code::UnknownColumn, format!("{} has no column {name}", table.name));
        columns.iter().position(|(field, _)| *field.name() == normalize(name)).ok_or_else(unknown)
    };
    let mut declared = Vec::new();
    for operation in &alter.operations {
        columns_named(operation).into_iter().try_for_each(|name| require_same_column(name, &table.schema))?;
        match operation {
            AlterTableOperation::AddColumn {
                column_keyword: _,
                if_not_exists,
                column_def,
                column_position: None,
            } => {
                if !(*if_not_exists && find(&columns, &column_def.name).is_ok()) {
                    columns.push((added(column_def, snapshot)?, None));
                }
            }
            AlterTableOperation::DropColumn {
                has_column_keyword: _,
                column_names,
                if_exists,
                drop_behavior,
            } => {
                require_no_view_of(&table.name, *drop_behavior, snapshot)?;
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
            AlterTableOperation::AlterColumn {
                column_name,
                op: AlterColumnOperation::SetDataType { data_type, using: None, had_set: _ },
            } => {
                let at = find(&columns, column_name)?;
                let (field, source) = &mut columns[at];
                let kind = kind_for(field, &data_type.to_string(), snapshot)?;
                *field = of_kind(field, kind);
                declared.push((*source, kind));
            }
            AlterTableOperation::RenameTable { table_name: RenameTableNameKind::To(name) } => {
                becomes.name = renamed_target(&table.name, name, snapshot)?;
                require_no_new_lender(&table.name, &becomes.name, snapshot)?;
            }
            _ => return Err(unsupported(FORM)),
        }
    }

    let (mut fields, sources): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
    // While a column keeps its place, that is its id.
    for (at, field) in fields.iter_mut().enumerate().filter(|&(at, _)| sources[at] == Some(at)) {
        field.set_metadata(table.schema.field(at).metadata().clone());
        if let Some((_, kind)) = declared.iter().rfind(|(source, _)| *source == Some(at)) {
            *field = of_kind(field, *kind);
        }
    }
    becomes.schema = Schema::new(fields).into();
    stored_schema(&becomes.schema)?;
    if primary_key(&table.schema).into_iter().any(|column| !sources.contains(&Some(column))) {
        let message = "a column of the primary key cannot be dropped; first DROP PRIMARY KEY";
        return Err(Error::user(Code::Unsupported, message));
    }
    if becomes.schema != table.schema {
        require_same_bindings(table, &becomes.schema, snapshot)?;
    }
    for (role, column) in [("shard key", &mut becomes.shard_key), ("time column", &mut becomes.time_column)] {
        let advice = "make another table with CREATE TABLE AS";
        let needed = || Error::user(Code::Unsupported, format!("the {role} cannot be dropped; {advice}"));
        *column = column
            .map(|old| sources.iter().position(|it| *it == Some(old)).ok_or_else(needed))
            .transpose()?;
    }
    let outcome = format!("altered {}", becomes.name);
    if becomes == table.definition() {
        return Ok(Write::Nothing { outcome });
    }
    Ok(Write::Define { change: Change::Alter(Alteration::new(table, becomes).into()), outcome })
}

/// What a column's timestamps are declared to stand for. No value changes, so the session's clock must show UTC, unless the
/// column has never said what it holds.
fn kind_for(column: &Field, sql_type: &str, snapshot: &Snapshot) -> Result<TimeKind> {
    let wanted = column_of_type(sql_type)?;
    if [column, &wanted].iter().any(|it| *it.data_type() != LogicalType::Instant.stored_type()) {
        let advice = "for any other, make another table with CREATE TABLE AS";
        let message = format!("a column's type can change only between TIMESTAMP and TIMESTAMPTZ; {advice}");
        return Err(Error::user(Code::Unsupported, message));
    }
    let (was, becomes) = (TimeKind::of(column), TimeKind::of(&wanted));
    if snapshot.clock().zone.is_some() && ![TimeKind::Unmarked, becomes].contains(&was) {
        let message =
            "this converts no value, so it takes the times for those of UTC; first SET TIME ZONE 'UTC'";
        return Err(Error::user(Code::Unsupported, message));
    }
    Ok(becomes)
}

fn of_kind(column: &Field, kind: TimeKind) -> Field {
    let marks = [LOCAL_TIME, LogicalType::Instant.metadata_key()];
    let mut metadata = column.metadata().clone();
    metadata.retain(|key, _| !marks.contains(&key.as_str()));
    metadata.insert(marks[usize::from(kind.is_instant())].into(), "true".into());
    column.clone().with_metadata(metadata)
}

fn added(column: &ColumnDef, snapshot: &Snapshot) -> Result<Field> {
    let field = column_of_type(&column.data_type.to_string())?.with_name(normalize(&column.name));
    let default = match &Vec::from_iter(column.options.iter().map(|it| &it.option))[..] {
        [] => ColumnDefault::NULL,
        [ColumnOption::Default(value)] => default_of(value, &field, snapshot)?,
        _ => return Err(unsupported(FORM)),
    };
    Ok(added_column(field, &default))
}

/// A default is worked out once. So it calls no function, of which some, like `now()`, are expected to give each row its own value.
pub fn default_of(value: &Expr, column: &Field, snapshot: &Snapshot) -> Result<ColumnDefault> {
    let calls = |it: &Expr| {
        if matches!(it, Expr::Function(_) | Expr::Identifier(_)) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    let refusal =
        || Error::user(Code::Unsupported, "a default is a constant, such as 0, 'none' or DATE '2026-01-01'");
    if visit_expressions(value, calls).is_break() {
        return Err(refusal());
    }
    let alone = Schema::new(vec![column.clone()]).into();
    let planned = over_row(&[cast_for(value, column)], None, "t", alone, snapshot)?.0.remove(0);
    if !planned.columns().is_empty() {
        return Err(refusal());
    }
    ColumnDefault::of_value(&convert(&planned.evaluate(Vec::new(), 1)?, column.data_type())?)
}

fn columns_named(operation: &AlterTableOperation) -> Vec<&Ident> {
    match operation {
        AlterTableOperation::AddColumn { column_def, .. } => vec![&column_def.name],
        AlterTableOperation::DropColumn { column_names, .. } => column_names.iter().collect(),
        AlterTableOperation::RenameColumn { old_column_name, new_column_name } => {
            vec![old_column_name, new_column_name]
        }
        AlterTableOperation::AlterColumn { column_name, .. } => vec![column_name],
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
    let mut given = Vec::new();
    for option in options {
        let SqlOption::KeyValue { key, value } = option else { return Err(unsupported(FORM)) };
        match text_of(value) {
            None if value.to_string() != "NULL" => return Err(unsupported(FORM)),
            text => given.push((normalize(key), text)),
        }
    }
    let given = given.iter().map(|(key, text)| (key.as_str(), text.as_deref())).sorted().collect_vec();
    let (interval, max_gap) = match given[..] {
        [("newest_day", date)] => return confirm_newest_day(table, date.unwrap_or_default()),
        [("retention", None)] => {
            let change = Change::Retain { table: table.name.clone(), retention: None };
            return Ok(Write::Define { change, outcome: format!("{} keeps all its rows", table.name) });
        }
        [("retention", Some(interval))] => (interval, None),
        [("max_gap", max_gap), ("retention", Some(interval))] => (interval, max_gap),
        [("max_gap", _)] => {
            let form = "SET (retention = '18 months', max_gap = '31 days')";
            return Err(Error::user(Code::BadValue, format!("max_gap is set with its retention: {form}")));
        }
        _ => return Err(unsupported(FORM)),
    };
    if !table.time_column.is_some_and(|at| table.schema.field(at).data_type().is_temporal()) {
        return Err(Error::user(
            Code::Unsupported,
            "a retention takes a time column that is a date or a timestamp",
        ));
    }
    let is_long = format!("TIMESTAMP '2000-01-01' + INTERVAL '{interval}' >= TIMESTAMP '2000-01-02'");
    if !is_plain(interval)
        || expressions(&[is_long], &quoted(&table.name), snapshot)? != [datafusion::prelude::lit(true)]
    {
        return Err(Error::user(
            Code::BadValue,
            "a retention is a day or more, with its unit, such as '90 days' or '18 months'",
        ));
    }
    let retention =
        Retention { interval: interval.into(), max_gap_days: max_gap.map(whole_days).transpose()? };
    let outcome = format!("{} keeps its rows for {interval}", table.name);
    Ok(Write::Define {
        change: Change::Retain { table: table.name.clone(), retention: Some(retention) },
        outcome,
    })
}

/// Whether it has only numbers and their units.
fn is_plain(interval: &str) -> bool {
    interval.chars().all(|it| it.is_ascii_alphanumeric() || it == ' ')
        && with_units(interval).split_whitespace().eq(interval.split_whitespace())
}

/// A month counts as the longest, so that `1 month` passes from the first of any month to that of the next.
fn whole_days(max_gap: &str) -> Result<u32> {
    let gap =
        parse_interval_month_day_nano(max_gap).ok().filter(|it| is_plain(max_gap) && it.nanoseconds == 0);
    let days = gap.and_then(|it| u32::try_from(i64::from(it.months) * 31 + i64::from(it.days)).ok());
    let advice = "max_gap is a whole number of days, with its unit, such as '10 days' or '1 month'";
    days.filter(|days| *days > 0).ok_or_else(|| Error::user(Code::BadValue, advice))
}

/// An admin's word that the table's rows up to this day are rightly dated, so that its retention may count from them.
/// Whoever runs it moves the day back to the last of those rows.
fn confirm_newest_day(table: &Table, date: &str) -> Result<Write> {
    let no_date = |_| Error::user(Code::BadValue, "newest_day takes a date, such as '2026-04-01'");
    let reckoning =
        Reckoning::confirmed_on(Date32Type::from_naive_date(date.parse().map_err(no_date)?).into());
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
    Err(Error::user(Code::BadRequest, format!("{what}; drop the view, or first close the name {new} as far")))
}
