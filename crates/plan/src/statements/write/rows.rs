//! DELETE, UPDATE and INSERT.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use ballpark_catalog::{Projection, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_sql::dialect::{Lossless, Spelling};
use ballpark_sql::shorthand::{call_on, fill, label};
use ballpark_sql::{IN_UTC, Scalar, TimeKind, parse, quoted};
use ballpark_sql::{capitals, normalize, type_name};
use ballpark_storage::{LogicalType, SegmentId};
use datafusion::common::plan_err;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, ScalarUDF, binary_expr, ident};
use datafusion::sql::sqlparser::ast::{
    self, AssignmentTarget, CastKind, Delete, FromTable, Insert, ObjectName, SetExpr, TableFactor,
    TableObject, TableWithJoins, Update,
};
use itertools::Itertools;

use super::formulas::{bind, bind_condition, expressions};
use super::{exactly, require_same, typed, unsupported};
use crate::online::segments_of;
use crate::statements::definitions::target;
use crate::write::unchanged;
use crate::{CorrectionPlan, Rewrite, Write};

pub fn delete(delete: &Delete, snapshot: &Snapshot) -> Result<Write> {
    const FORM: &str = "DELETE FROM table [WHERE condition]";
    let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
    let from = from.first().ok_or_else(|| unsupported(FORM))?;
    require_same(delete, &format!("DELETE FROM {from}{}", where_clause(&delete.selection)), FORM)?;
    correction(from, &delete.selection, None, snapshot)
}

pub fn update(update: &Update, snapshot: &Snapshot) -> Result<Write> {
    const FORM: &str = "UPDATE table SET column = value, ... [WHERE condition]";
    let Update { table: from, assignments, selection, .. } = update;
    let understood =
        format!("UPDATE {from} SET {}{}", assignments.iter().join(", "), where_clause(selection));
    require_same(update, &understood, FORM)?;
    let table = table_of(from, snapshot)?;
    let mut values = Vec::new();
    for assignment in assignments {
        let AssignmentTarget::ColumnName(name) = &assignment.target else { return Err(unsupported(FORM)) };
        let at = column_of(table, name)?;
        if table.shard_key == Some(at) {
            let advice = "INSERT the rows with their new key, and DELETE the old ones";
            return Err(Error::user(
                "unsupported",
                format!("the shard key {name} decides where a row is kept; {advice}"),
            ));
        }
        values.push((at, cast_for(&assignment.value, table.schema.field(at))));
    }
    require_distinct(values.iter().map(|(at, _)| *at), table)?;
    correction(from, selection, Some(values), snapshot)
}

pub fn insert(insert: &Insert, snapshot: &Snapshot) -> Result<Write> {
    const FORM: &str = "INSERT INTO table [(columns)], and then VALUES or a SELECT";
    let (TableObject::TableName(name), Some(source)) = (&insert.table, &insert.source) else {
        return Err(unsupported(FORM));
    };
    let columns = if insert.columns.is_empty() {
        String::new()
    } else {
        format!(" ({})", insert.columns.iter().join(", "))
    };
    require_same(insert, &format!("INSERT INTO {name}{columns} {source}"), FORM)?;
    let table = writable(name, snapshot)?;
    let mut given: Vec<usize> = insert.columns.iter().map(|name| column_of(table, name)).try_collect()?;
    require_distinct(given.iter().copied(), table)?;
    if given.is_empty() {
        given.extend(0..table.schema.fields().len());
    }
    let items = table.schema.fields().iter().enumerate().map(|(at, field)| {
        let value = if given.contains(&at) { format!("given_{at}") } else { "NULL".into() };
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
                    "bad_sql",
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
    })
}

/// Each value is cast to its column by itself. VALUES would first give it a type that suits the other rows too.
fn cast_cells(rows: &mut SetExpr, columns: &[&Field]) -> Result<()> {
    match rows {
        SetExpr::Query(nested) => cast_cells(&mut nested.body, columns)?,
        SetExpr::Values(values) => {
            for (at, column) in columns.iter().enumerate() {
                let template = fill(&cast_for(&"NULL", column), &[]);
                let Some(ast::Expr::Cast { data_type, .. }) = template else {
                    return Err(Error::bug("a column's type has no name"));
                };
                let guard = guard_for(column);
                for cell in values.rows.iter_mut().filter_map(|row| row.content.get_mut(at)) {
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
        let known_matches = condition.as_ref().map_or(Ok(HashMap::new()), |it| known_matches(table, it))?;
        let rewrite = Some(Rewrite { schema: table.schema.clone(), condition: bound, columns });
        Ok(Self { table: table.clone(), becomes: table.definition(), rewrite, known_matches, condition })
    }

    /// The same DELETE, if the projection has the columns of its condition, and the rows are nobody's partners there.
    pub fn for_projection(&self, Projection { definition, stored, .. }: &Projection) -> Option<Self> {
        let is_only_root = definition.sources().positions(|name| *name == self.table.name).eq([0]);
        let condition = self.condition.clone().filter(|it| !it.is_volatile())?;
        self.rewrite.as_ref().filter(|rewrite| rewrite.deletes() && is_only_root)?;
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

/// No row matches in a segment that the condition rules out. All do where each of its terms compares a column without NULLs
/// to a constant, and the opposite of each is ruled out. That is what makes dropping old months free.
fn known_matches(table: &Arc<Table>, condition: &Expr) -> Result<HashMap<SegmentId, u64>> {
    let ids =
        |segments: Vec<Arc<Stored>>| segments.iter().map(|stored| stored.info.id).collect::<HashSet<_>>();
    let may_match = ids(segments_of(table, std::slice::from_ref(condition))?);
    let mut may_fail = HashSet::new();
    for term in split_conjunction(condition) {
        may_fail.extend(match opposite(term) {
            Some((column, opposite)) => {
                let at = table.schema.index_of(column)?;
                let with_nulls =
                    table.segments.iter().filter(|stored| stored.info.columns.of(at).nulls > 0).cloned();
                ids(with_nulls.chain(segments_of(table, &[opposite])?).collect())
            }
            None => ids(table.segments.iter().cloned().collect()),
        });
    }
    let known = table.segments.iter().map(|stored| &stored.info).filter_map(|info| match info.id {
        id if !may_match.contains(&id) => Some((id, 0)),
        id => (!may_fail.contains(&id)).then_some((id, info.rows)),
    });
    Ok(known.collect())
}

/// Of a comparison between a column and a constant, with the column's name.
fn opposite(term: &Expr) -> Option<(&str, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = term else { return None };
    let column = match left.as_ref() {
        Expr::Cast(cast) => cast.expr.try_as_col(),
        other => other.try_as_col(),
    }?;
    let is_order = matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq);
    let is_constant = right.as_literal().is_some_and(|value| !value.is_null());
    let opposite = binary_expr(*left.clone(), op.negate()?, *right.clone());
    (is_order && is_constant).then_some((&column.name, opposite))
}

fn where_clause(selection: &Option<ast::Expr>) -> String {
    selection.as_ref().map_or(String::new(), |condition| format!(" WHERE {condition}"))
}

fn cast_for(value: &impl std::fmt::Display, column: &Field) -> String {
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
/// Whoever declares a number's places has asked for rounding to them, so such a column has none.
fn guard_for(column: &Field) -> Option<ScalarUDF> {
    match (LogicalType::of(column), column.data_type()) {
        (Some(LogicalType::BareDecimal), _) => Some(Lossless::BareDecimal.into()),
        (Some(LogicalType::Instant), _) => None,
        (_, DataType::Timestamp(..)) => Some(Spelling::ForColumn.into()),
        (Some(logical), _) => Spelling::canonical(logical).map(Into::into),
        (None, DataType::Float32) => Some(Lossless::Float.into()),
        (None, DataType::Float64) => Some(Lossless::Double.into()),
        (None, other) => Lossless::to(other).map(Into::into),
    }
}

fn table_of<'a>(from: &TableWithJoins, snapshot: &'a Snapshot) -> Result<&'a Arc<Table>> {
    match &from.relation {
        TableFactor::Table { name, alias, .. }
            if from.joins.is_empty() && alias.as_ref().is_none_or(|alias| alias.columns.is_empty()) =>
        {
            writable(name, snapshot)
        }
        _ => Err(Error::user("unsupported", "name one table to change, with no join")),
    }
}

pub fn writable<'a>(name: &ObjectName, snapshot: &'a Snapshot) -> Result<&'a Arc<Table>> {
    match target(name, snapshot)? {
        view if snapshot.views.contains_key(&view) => {
            Err(Error::user("unsupported", format!("{view} is a view; change the tables that it reads")))
        }
        table => snapshot.table(&table),
    }
}

pub fn column_of(table: &Table, name: &ObjectName) -> Result<usize> {
    let parts = name.0.iter().filter_map(|part| part.as_ident());
    parts.clone().try_for_each(|part| capitals::require_same_column(part, &table.schema))?;
    let name = parts.map(normalize).join(".");
    let unknown = |_| {
        Error::user("unknown_column", format!("{} has no column {name}; DESCRIBE lists them", table.name))
    };
    table.schema.index_of(&name).map_err(unknown)
}

fn require_distinct(columns: impl Iterator<Item = usize>, table: &Table) -> Result<()> {
    match columns.duplicates().next() {
        Some(at) => Err(Error::user(
            "bad_sql",
            format!("the column {} is named twice", table.schema.field(at).name()),
        )),
        None => Ok(()),
    }
}
