//! DELETE, UPDATE and INSERT.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use ballpark_catalog::{Projection, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::dialect::{Lossless, Spelling};
use ballpark_sql::shorthand::{call_on, fill, label};
use ballpark_sql::{IN_UTC, Scalar, TimeKind, parse, quoted};
use ballpark_sql::{capitals, normalize, type_name};
use ballpark_storage::{ColumnDefault, LogicalType};
use datafusion::common::plan_err;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, ScalarUDF, ident};
use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, CastKind, Delete, FromTable, Insert, ObjectName, SelectItem, SetExpr,
    TableFactor, TableObject, TableWithJoins, Update,
};
use itertools::Itertools;

use super::filter::filter_of;
use super::formulas::{bind, bind_condition, expressions};
use super::{exactly, typed};
use crate::statements::clauses::{DELETE, INSERT, is_plain_target, unsupported};
use crate::statements::definitions::target;
use crate::write::unchanged;
use crate::{CorrectionPlan, Rewrite, Write};

pub fn delete(delete: &Delete, snapshot: &Snapshot) -> Result<Write> {
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
    let from = from.first().ok_or_else(|| unsupported(DELETE))?;
    correction(from, &delete.selection, None, snapshot)
}

pub fn update(update: &Update, snapshot: &Snapshot) -> Result<Write> {
    let Update { table: from, assignments, selection, .. } = update;
    let table = table_of(from, snapshot)?;
    let values = assigned(table, assignments, ToString::to_string)?.into_iter();
    let values = values.map(|(at, value)| (at, cast_for(&value, table.schema.field(at)))).collect();
    correction(from, selection, Some(values), snapshot)
}

/// The columns that a SET names, each with its value as `spell` has it.
pub(super) fn assigned(
    table: &Table,
    assignments: &[Assignment],
    spell: impl Fn(&ast::Expr) -> String,
) -> Result<Vec<(usize, String)>> {
    let mut values = Vec::new();
    for Assignment { target, value } in assignments {
        let (names, given) = match (target, value) {
            (AssignmentTarget::ColumnName(name), value) => {
                (std::slice::from_ref(name), std::slice::from_ref(value))
            }
            (AssignmentTarget::Tuple(names), ast::Expr::Tuple(given)) if names.len() == given.len() => {
                (&names[..], &given[..])
            }
            _ => return Err(unsupported("SET column = value, or SET (column, ...) = (value, ...)")),
        };
        for (name, value) in names.iter().zip(given) {
            let at = column_of(table, name)?;
            values.push((at, default_in(value, table.schema.field(at)).unwrap_or_else(|| spell(value))));
        }
    }
    require_distinct(values.iter().map(|(at, _)| *at), table).map(|()| values)
}

pub fn insert(insert: &Insert, snapshot: &Snapshot) -> Result<Write> {
    let (TableObject::TableName(name), Some(source)) = (&insert.table, &insert.source) else {
        return Err(unsupported(INSERT));
    };
    let table = writable(name, snapshot)?;
    let mut given: Vec<usize> = insert.columns.iter().map(|name| column_of(table, name)).try_collect()?;
    require_distinct(given.iter().copied(), table)?;
    if given.is_empty() {
        given.extend(0..table.schema.fields().len());
    }
    let items = table.schema.fields().iter().enumerate().map(|(at, field)| {
        let value = if given.contains(&at) { format!("given_{at}") } else { omitted(field) };
        format!("{} AS {}", cast_for(&value, field), quoted(field.name()))
    });
    let names = given.iter().map(|at| format!("given_{at}")).join(", ");
    let sql = format!("SELECT {} FROM (SELECT 1) AS given ({names})", items.format(", "));
    let mut typed_source = source.clone();
    cast_cells(&mut typed_source.body, &given.iter().map(|&at| table.schema.field(at)).collect_vec())?;
    let rows = exactly(parse::around(&sql, typed_source)?, snapshot).map_err(|error| {
        let alone = parse::prepared(ast::Statement::Query(source.clone())).and_then(|it| typed(it, snapshot));
        match alone.map(|rows| rows.logical.schema().fields().len()) {
            Ok(width) if width != given.len() => {
                let advice = format!("name the columns, as in INSERT INTO {name} (a, b)");
                Error::user(
                    Code::BadSql,
                    format!("{} columns need a value, and each row has {width}; {advice}", given.len()),
                )
            }
            _ => error,
        }
    })?;
    super::require_no_new_readers(&table.name, source, snapshot)?;
    Ok(Write::Append {
        table: table.definition(),
        rows,
        creates: false,
        if_not_exists: false,
        closing: Vec::new(),
        replacement: None,
    })
}

/// Each value is cast to its column by itself. VALUES would first give it a type that suits the other rows too.
fn cast_cells(rows: &mut SetExpr, columns: &[&Field]) -> Result<()> {
    match rows {
        SetExpr::Query(nested) => cast_cells(&mut nested.body, columns)?,
        // Outside, a constant would be only a column of the rows.
        SetExpr::Select(select) => {
            for (item, column) in select.projection.iter_mut().zip(columns) {
                let (SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. }) = item
                else {
                    break;
                };
                if column.data_type().is_integer() && parse::is_constant(value) {
                    call_on(value, ScalarUDF::from(Lossless::Whole).name(), None);
                }
            }
        }
        SetExpr::Values(values) => {
            for (at, column) in columns.iter().enumerate() {
                let template = fill(&cast_for(&"NULL", column), &[]);
                let Some(ast::Expr::Cast { data_type, .. }) = template else {
                    return Err(Error::bug("a column's type has no name"));
                };
                let guard = guard_for(column);
                for cell in values.rows.iter_mut().filter_map(|row| row.content.get_mut(at)) {
                    if let Some(default) = default_in(cell, column).and_then(|sql| fill(&sql, &[])) {
                        *cell = default;
                    }
                    if TimeKind::of(column) == TimeKind::Unmarked {
                        label(cell, IN_UTC.into());
                    }
                    if let Some(guard) = &guard {
                        call_on(cell, guard.name(), None);
                    }
                    let expr = std::mem::replace(cell, ast::Expr::value(ast::Value::Null)).into();
                    let (kind, data_type) = (CastKind::Cast, data_type.clone());
                    *cell = ast::Expr::Cast { kind, expr, data_type, array: false, format: None };
                }
            }
        }
        _ => {}
    }
    Ok(())
}

/// `values` are those that an UPDATE gives, each with its column.
fn correction(
    from: &TableWithJoins,
    selection: &Option<ast::Expr>,
    values: Option<Vec<(usize, String)>>,
    snapshot: &Snapshot,
) -> Result<Write> {
    let table = table_of(from, snapshot)?;
    let condition = selection.as_ref().map_or("TRUE".into(), ToString::to_string);
    let texts = values.iter().flatten().map(|(_, value)| value.clone()).chain([condition]).collect_vec();
    let mut planned = expressions(&texts, &from.to_string(), snapshot)?;
    let condition = planned.pop().expect("it came last");

    let mut columns = Vec::new();
    if let Some(values) = values {
        columns = unchanged(table);
        for ((at, _), value) in values.iter().zip(&planned) {
            columns[*at] = Some(bind(value, &table.schema)?);
        }
    }
    CorrectionPlan::of_rows(table, selection.as_ref().map(|_| condition), columns).map(Write::Correct)
}

impl CorrectionPlan {
    fn of_rows(table: &Arc<Table>, condition: Option<Expr>, columns: Vec<Option<Scalar>>) -> Result<Self> {
        let bound = condition.as_ref().map(|it| bind_condition(it, &table.schema)).transpose()?;
        let filter = condition.as_ref().map(|it| filter_of(it, table)).transpose()?.unwrap_or_default();
        let rewrite = Rewrite { schema: table.schema.clone(), condition: bound, columns };
        Ok(Self { table: table.clone(), rewrite, filter, forgets_files: false, condition })
    }

    /// The same DELETE, if the projection has the columns of its condition, and the rows are nobody's partners there.
    pub fn for_projection(&self, Projection { definition, stored, .. }: &Projection) -> Option<Self> {
        let is_only_root = definition.sources().positions(|name| *name == self.table.name).eq([0]);
        let condition = self.condition.clone().filter(|it| !it.is_volatile())?;
        (self.rewrite.deletes() && is_only_root).then_some(())?;
        let renamed = condition.transform(|node| match node {
            Expr::Column(column) => match definition.position(&(0, column.name)) {
                Some(at) => Ok(Transformed::yes(ident(stored.schema.field(at).name()))),
                None => plan_err!("the projection lacks a column"),
            },
            other => Ok(Transformed::no(other)),
        });
        Self::of_rows(stored, Some(renamed.ok()?.data), Vec::new()).ok()
    }
}

/// The SQL of a column's value in a row that does not give it one.
pub(super) fn omitted(column: &Field) -> String {
    let default = ColumnDefault::of(column).unwrap_or_default();
    // An instant is stored in UTC, whatever the session's zone.
    let zone = if TimeKind::of(column).is_instant() { "Z" } else { "" };
    default.text().map_or("NULL".into(), |text| format!("'{}{zone}'", text.replace('\'', "''")))
}

/// The same, if the value is the keyword DEFAULT.
pub(super) fn default_in(value: &ast::Expr, column: &Field) -> Option<String> {
    let is_keyword =
        |word: &ast::Ident| word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default");
    matches!(value, ast::Expr::Identifier(word) if is_keyword(word)).then(|| omitted(column))
}

pub(super) fn cast_for(value: &impl std::fmt::Display, column: &Field) -> String {
    let mut value = value.to_string();
    if TimeKind::of(column) == TimeKind::Unmarked {
        value = format!("labelled({value}, '{IN_UTC}')");
    }
    if let Some(guard) = guard_for(column) {
        value = format!("{}({value})", guard.name());
    }
    let to = match LogicalType::of(column) {
        Some(logical @ (LogicalType::HugeInt | LogicalType::Instant)) => logical.name().into(),
        _ => type_name(column.data_type()),
    };
    format!("CAST({value} AS {to})")
}

/// The function that a value goes through before it is cast for a column, and that fails if the cast would change it.
/// Whoever declares a number's places has asked for rounding to them, so a DECIMAL column has none.
fn guard_for(column: &Field) -> Option<ScalarUDF> {
    match (LogicalType::of(column), column.data_type()) {
        (Some(LogicalType::BareDecimal), _) => Some(Lossless::BareDecimal.into()),
        (Some(LogicalType::Instant), _) => None,
        (Some(LogicalType::Json), _) => Some(Spelling::ForJson.into()),
        (_, DataType::Timestamp(..)) => Some(Spelling::ForColumn.into()),
        (Some(logical), _) => Spelling::canonical(logical).map(Into::into),
        (None, DataType::Float32) => Some(Lossless::Float.into()),
        (None, DataType::Float64) => Some(Lossless::Double.into()),
        (None, whole) if whole.is_integer() => Some(Lossless::Whole.into()),
        (None, text) if text.is_string() => Some(Lossless::Text.into()),
        (None, other) => Lossless::to(other).map(Into::into),
    }
}

fn table_of<'a>(from: &TableWithJoins, snapshot: &'a Snapshot) -> Result<&'a Arc<Table>> {
    match &from.relation {
        table @ TableFactor::Table { name, .. } if from.joins.is_empty() && is_plain_target(table) => {
            writable(name, snapshot)
        }
        _ => Err(Error::user(Code::Unsupported, "name one table to change, with no join")),
    }
}

pub fn writable<'a>(name: &ObjectName, snapshot: &'a Snapshot) -> Result<&'a Arc<Table>> {
    match target(name, snapshot)? {
        view if snapshot.views.contains_key(&view) => {
            Err(Error::user(Code::Unsupported, format!("{view} is a view; change the tables that it reads")))
        }
        table => snapshot.table(&table),
    }
}

pub fn column_of(table: &Table, name: &ObjectName) -> Result<usize> {
    let parts = name.0.iter().filter_map(|part| part.as_ident());
    parts.clone().try_for_each(|part| capitals::require_same_column(part, &table.schema))?;
    let name = parts.map(normalize).join(".");
    let unknown = |_| {
        Error::user(Code::UnknownColumn, format!("{} has no column {name}; DESCRIBE lists them", table.name))
    };
    table.schema.index_of(&name).map_err(unknown)
}

pub(super) fn require_distinct(columns: impl Iterator<Item = usize>, table: &Table) -> Result<()> {
    match columns.duplicates().next() {
        Some(at) => Err(Error::user(
            Code::BadSql,
            format!("the column {} is named twice", table.schema.field(at).name()),
        )),
        None => Ok(()),
    }
}
