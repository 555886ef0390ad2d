//! The types that a statement's parameters take from their places, for drivers that encode a value by its parameter's type.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use arrow::datatypes::{DataType, TimeUnit};
use ballpark_catalog::Snapshot;
use ballpark_error::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::ast::{self, FromTable, SetExpr, UpdateTableFromKind, Value};
use itertools::{Either, Itertools};

use crate::times::{has_zone, unnested};
use crate::visit::visit_expressions;
use crate::{TimeKind, instants, parse, query, quoted};

pub struct ParameterType {
    pub data_type: DataType,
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
        let demanded =
            || Some(ParameterType { data_type: data_type.clone()?, is_demanded: true, time_kind: None });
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

/// DataFusion has given most parameters the type of what they are compared or combined with. The first place counts.
fn add_inferred(plan: &LogicalPlan, types: &mut HashMap<String, ParameterType>) -> Result<()> {
    // What is added to a time, or multiplies a span, has another type than that.
    let mut computed_with = HashSet::new();
    plan.apply_with_subqueries(|node| {
        let mut note = |expr: &Expr| {
            if let Expr::BinaryExpr(it) = expr
                && it.op.is_numerical_operators()
            {
                for operand in [&*it.left, &it.right] {
                    if let Expr::Placeholder(parameter) = operand {
                        computed_with.insert(parameter.id.clone());
                    }
                }
            }
            if let Expr::Placeholder(parameter) = expr {
                let is_demanded = matches!(node, LogicalPlan::Limit(_));
                let count = is_demanded.then_some(DataType::Int64);
                let inferred = parameter.field.as_ref().map(|it| it.data_type().clone());
                let inferred =
                    inferred.filter(|it| it.is_numeric() || !computed_with.contains(&parameter.id));
                if let Some(data_type) = count.or(inferred).filter(|it| !it.is_null()) {
                    types.entry(parameter.id.clone()).or_insert(ParameterType {
                        data_type,
                        is_demanded,
                        time_kind: None,
                    });
                }
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut note))
    })?;
    Ok(())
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
            tests.iter().zip(0..).map(|(it, at)| format!("{it} AS p{at}")).join(", "),
            tables.join(", ")
        )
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
            let stored = update.assignments.iter().map(|it| format!("{} = ({})", it.target, it.value));
            select(texts(from.chain([&update.table])), stored.chain(texts(&update.selection)).collect())
        }
        ast::Statement::Insert(insert) => {
            let source = insert.source.as_ref()?;
            let SetExpr::Values(values) = &*source.body else { return Some(source.to_string()) };
            let mut columns = texts(&insert.columns);
            if columns.is_empty() {
                let all = plan(&format!("SELECT * FROM {}", insert.table))?;
                columns.extend(all.schema().fields().iter().map(|field| quoted(field.name())));
            }
            let stored = values.rows.iter().flat_map(|row| columns.iter().zip(row.iter()));
            let stored = stored.map(|(column, value)| format!("{column} = ({value})"));
            select(texts([&insert.table]), stored.filter(|test| test.contains('$')).collect())
        }
        _ => return None,
    })
}

fn texts(parts: impl IntoIterator<Item = impl ToString>) -> Vec<String> {
    parts.into_iter().map(|part| part.to_string()).collect()
}
