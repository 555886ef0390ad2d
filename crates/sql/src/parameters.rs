//! The types that a statement's parameters take from their places, for drivers that encode a value by its parameter's type.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::fmt::Display;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use arrow::datatypes::{DataType, TimeUnit};
use ballpark_catalog::Snapshot;
use ballpark_error::Result;
use ballpark_storage::LogicalType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, FromTable, MergeAction, MergeInsertExpr, MergeInsertKind, ObjectName,
    OnConflict, OnConflictAction, OnInsert, SetExpr, TableFactor, TableObject, UpdateTableFromKind, Value,
};
use itertools::{Either, Itertools};
use regex::Regex;

use crate::dialect::{OF_DOUBLES, operand_groups, type_of};
use crate::times::{has_zone, unnested};
use crate::visit::visit_expressions;
use crate::{Reference, TimeKind, instants, parse, query, quoted};

pub struct ParameterType {
    pub data_type: DataType,
    pub logical: Option<LogicalType>,
    /// Whether a cast or a LIMIT demands that type. Otherwise it is only a neighbour's, and another might do as well.
    pub is_demanded: bool,
    /// Of a timestamp that is not demanded: that of its neighbours, if all its places agree.
    pub time_kind: Option<TimeKind>,
}

impl ParameterType {
    pub fn is_beside_timestamp(&self) -> bool {
        !self.is_demanded && matches!(self.data_type, DataType::Timestamp(..))
    }
}

/// By each parameter's name, such as `$1`. One whose place says nothing of its type is left out.
pub fn parameter_types(sql: &str, snapshot: &Snapshot) -> Result<HashMap<String, ParameterType>> {
    let sql = &moment_of_restore(sql).unwrap_or_else(|| sql.into());
    let (statement, mut types, mut casts) = (parse::as_written(sql)?, HashMap::new(), Vec::new());
    _ = visit_expressions(&statement, |expr| {
        if let ast::Expr::Cast { expr, data_type, .. } = expr
            && let ast::Expr::Value(value) = unnested(expr)
            && let Value::Placeholder(name) = &value.value
        {
            casts.push((data_type.clone(), name.clone()));
        }
        ControlFlow::<()>::Continue(())
    });
    let plan = |sql: &str| query::plan_as_written(sql, snapshot).ok();
    for (to, names) in casts.into_iter().unique_by(|(_, name)| name.clone()).into_group_map() {
        let data_type = match has_zone(&to) {
            true => Some(DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))),
            false => {
                plan(&format!("SELECT CAST(NULL AS {to})")).map(|it| it.schema().field(0).data_type().clone())
            }
        };
        let demanded = || {
            Some(ParameterType {
                data_type: data_type.clone()?,
                logical: None,
                is_demanded: true,
                time_kind: None,
            })
        };
        types.extend(names.into_iter().filter_map(|name| Some((name, demanded()?))));
    }
    if let Some(plan) = as_query(&statement, sql, plan).as_deref().and_then(plan) {
        add_inferred(&plan, &mut types)?;
        if types.values().any(ParameterType::is_beside_timestamp) {
            add_time_kinds(&plan, &mut types)?;
        }
    }
    Ok(types)
}

/// The parser knows no RESTORE. This is a query of its one value.
fn moment_of_restore(sql: &str) -> Option<String> {
    static RESTORE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?is)^\s*restore\s.*?\sto\s+(version|timestamp)\s+as\s+of\b(.*?);?\s*$")
            .expect("the pattern is valid")
    });
    let (_, [kind, value]) = RESTORE.captures(sql)?.extract();
    let to = if kind.eq_ignore_ascii_case("version") { "BIGINT" } else { "TIMESTAMPTZ" };
    Some(format!("SELECT CAST(({value}\n) AS {to})"))
}

/// The functions that take whole numbers, each with the place of one.
const COUNTS: [(&str, usize); 13] = [
    ("lag", 1),
    ("lead", 1),
    ("left", 1),
    ("lpad", 1),
    ("ntile", 0),
    ("repeat", 1),
    ("right", 1),
    ("round", 1),
    ("rpad", 1),
    ("split_part", 2),
    ("substr", 1),
    ("substr", 2),
    ("trunc", 1),
];

/// DataFusion has given most parameters the type of what they are compared or combined with. The first place counts.
fn add_inferred(plan: &LogicalPlan, types: &mut HashMap<String, ParameterType>) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        let columns = merge_schema(&node.inputs());
        let mut add = |value: &Expr, data_type: DataType, logical: Option<LogicalType>| {
            if let (Expr::Placeholder(parameter), false) = (value, data_type.is_null()) {
                let is_demanded = matches!(node, LogicalPlan::Limit(_));
                let found = ParameterType { data_type, logical, is_demanded, time_kind: None };
                types.entry(parameter.id.clone()).or_insert(found);
            }
        };
        let mut note = |expr: &Expr| {
            if let Expr::Placeholder(_) = expr {
                let is_count = matches!(node, LogicalPlan::Limit(_));
                add(expr, if is_count { DataType::Int64 } else { type_of(expr, &columns) }, None);
            }
            let operands = instants::operands_of(expr);
            if !operands.iter().any(|it| matches!(it, Expr::Placeholder(_))) {
                return Ok(TreeNodeRecursion::Continue);
            }
            for (at, operand) in operands.into_iter().enumerate() {
                add(operand, of_argument(expr, at), None);
            }
            for values in <[_; 2]>::from(operand_groups(&mut expr.clone())) {
                let typed = values.iter().filter(|it| !matches!(it, Expr::Placeholder(_)));
                if let Some(neighbour) = typed.min_by_key(|it| it.as_literal().is_some()) {
                    let logical = neighbour.try_as_col().and_then(|it| logical_type(node, &it.name));
                    let data_type = type_of(neighbour, &columns);
                    values.iter().for_each(|value| add(value, data_type.clone(), logical));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut note))
    })?;
    Ok(())
}

/// NULL unless the function takes a number there.
fn of_argument(call: &Expr, at: usize) -> DataType {
    let name = match call {
        Expr::ScalarFunction(call) => call.name(),
        Expr::WindowFunction(call) => call.fun.name(),
        _ => "",
    };
    match (name, at) {
        place if COUNTS.contains(&place) => DataType::Int64,
        _ if OF_DOUBLES.contains(&name) => DataType::Float64,
        _ => DataType::Null,
    }
}

/// That of the columns of this name in the tables that a node reads, if they agree.
fn logical_type(node: &LogicalPlan, column: &str) -> Option<LogicalType> {
    let mut found = Vec::new();
    _ = node.apply(|below| {
        if let LogicalPlan::TableScan(scan) = below
            && let Some(Reference { table, .. }) = Reference::of(scan)
        {
            found.extend(table.schema.field_with_name(column).map(LogicalType::of));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    found.into_iter().all_equal_value().ok()?
}

fn add_time_kinds(plan: &LogicalPlan, types: &mut HashMap<String, ParameterType>) -> Result<()> {
    let mut places = Vec::new();
    plan.apply_with_subqueries(|node| {
        let scope = LazyCell::new(|| instants::of_inputs(node, &[]));
        let mut note = |expr: &Expr| {
            let (names, neighbours): (Vec<_>, Vec<_>) =
                instants::operands_of(expr).into_iter().partition_map(|operand| match operand {
                    Expr::Placeholder(parameter) => Either::Left(parameter.id.clone()),
                    neighbour => Either::Right(neighbour),
                });
            if !names.is_empty() {
                let compares = matches!(expr, Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_));
                let kinds = neighbours.into_iter().map(|it| instants::of_expr(it, &scope));
                let kind = kinds.max().filter(|_| compares);
                places.extend(names.into_iter().map(|name| (name, kind)));
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut note))
    })?;
    for (name, kinds) in places.into_iter().into_group_map() {
        if let (Some(parameter), Ok(kind)) = (types.get_mut(&name), kinds.into_iter().all_equal_value()) {
            parameter.time_kind = kind;
        }
    }
    Ok(())
}

/// A query in which each value that the statement stores is compared with its column. It is only planned.
fn as_query(
    statement: &ast::Statement,
    sql: &str,
    plan: impl Fn(&str) -> Option<LogicalPlan>,
) -> Option<String> {
    let select = |tables: Vec<String>, tests: Vec<String>| {
        format!(
            "SELECT {} FROM {}",
            tests
                .iter()
                .filter(|it| it.contains('$'))
                .zip(0..)
                .map(|(it, at)| format!("{it} AS p{at}"))
                .join(", "),
            tables.join(", ")
        )
    };
    let inserted = |table: &dyn Display, prefix: &str, columns: &[ObjectName], values: &ast::Values| {
        let mut columns = texts(columns);
        if columns.is_empty() {
            let all = plan(&format!("SELECT * FROM {table}"))?;
            columns.extend(all.schema().fields().iter().map(|field| quoted(field.name())));
        }
        let stored = values.rows.iter().flat_map(|row| columns.iter().zip(row.iter()));
        Some(stored.map(|(column, value)| format!("{prefix}{column} = ({value})")).collect_vec())
    };
    Some(match statement {
        ast::Statement::Query(_) => sql.into(),
        ast::Statement::CreateTable(create) => create.query.as_ref()?.to_string(),
        ast::Statement::Delete(delete) => {
            let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
            select(texts(from.iter().chain(delete.using.iter().flatten())), texts(&delete.selection))
        }
        ast::Statement::Update(update) => {
            let from = update
                .from
                .iter()
                .flat_map(|(UpdateTableFromKind::BeforeSet(it) | UpdateTableFromKind::AfterSet(it))| it);
            let stored = assigned(&name_of(&update.table.relation)?, &update.assignments);
            select(texts(from.chain([&update.table])), [stored, texts(&update.selection)].concat())
        }
        ast::Statement::Merge(merge) => {
            let (table, mut tests) = (name_of(&merge.table)?, texts([&merge.on]));
            for clause in &merge.clauses {
                tests.extend(texts(&clause.predicate));
                match &clause.action {
                    MergeAction::Update(update) => tests.extend(assigned(&table, &update.assignments)),
                    MergeAction::Insert(MergeInsertExpr {
                        columns,
                        kind: MergeInsertKind::Values(values),
                        ..
                    }) => tests.extend(inserted(&merge.table, &format!("{table}."), columns, values)?),
                    _ => {}
                }
            }
            select(texts([&merge.table, &merge.source]), tests)
        }
        ast::Statement::Insert(insert) => {
            let (source, table) = (insert.source.as_ref()?, &insert.table);
            let TableObject::TableName(name) = table else { return None };
            let own =
                insert.table_alias.as_ref().map_or(name.0.last()?.to_string(), |it| it.alias.to_string());
            let mut tables = vec![format!("{table} AS {own}")];
            let mut tests = match &*source.body {
                SetExpr::Values(values) => inserted(table, &format!("{own}."), &insert.columns, values)?,
                _ if insert.on.is_none() => return Some(source.to_string()),
                _ => vec![format!("EXISTS ({source})")],
            };
            if let Some(OnInsert::OnConflict(OnConflict {
                action: OnConflictAction::DoUpdate(update), ..
            })) = &insert.on
            {
                tables.push(format!("{table} AS excluded"));
                tests.extend(assigned(&own, &update.assignments).into_iter().chain(texts(&update.selection)));
            }
            select(tables, tests)
        }
        _ => return None,
    })
}

/// What a statement calls the table that it changes.
fn name_of(table: &TableFactor) -> Option<String> {
    let TableFactor::Table { name, alias, .. } = table else { return None };
    Some(alias.as_ref().map_or(name.0.last()?.to_string(), |it| it.name.to_string()))
}

fn assigned(table: &str, assignments: &[Assignment]) -> Vec<String> {
    let each = assignments.iter().flat_map(|it| match (&it.target, &it.value) {
        (AssignmentTarget::Tuple(columns), ast::Expr::Tuple(values)) => columns.iter().zip(values).collect(),
        (AssignmentTarget::ColumnName(column), value) => vec![(column, value)],
        _ => Vec::new(),
    });
    each.map(|(column, value)| format!("{table}.{column} = ({value})")).collect()
}

fn texts(parts: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    parts.into_iter().map(|part| part.to_string()).collect()
}
