//! Expressions over one row of one table.

use arrow::datatypes::{DataType, Field, SchemaRef};
use ballpark_catalog::{Definition, Snapshot, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_sql::dialect::{mend_floats, quicken};
use ballpark_sql::{Scalar, in_turn, parse, quoted};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, cast, lit};
use itertools::Itertools;

use super::typed;
use crate::Statement;

/// A condition on rows with these columns. It is never NULL.
pub fn condition(sql: &str, schema: SchemaRef) -> Result<Scalar> {
    Ok(over_row(&[], Some(sql), "t", schema, &Snapshot::default())?.1.expect("a condition was given"))
}

/// Values, and perhaps a condition, for rows with these columns that go by this name. Of the snapshot, only its
/// session's clock counts.
pub(super) fn over_row(
    values: &[String],
    condition: Option<&str>,
    name: &str,
    schema: SchemaRef,
    snapshot: &Snapshot,
) -> Result<(Vec<Scalar>, Option<Scalar>)> {
    let table = Definition { name: "t".into(), schema: schema.clone(), shard_key: None, time_column: None };
    let texts = values.iter().cloned().chain(condition.map(String::from)).collect_vec();
    let from = format!("t AS {}", quoted(name));
    let planned = expressions(&texts, &from, &snapshot.with_only(Table::new(0, table)))?;
    let condition = planned.get(values.len()).map(|it| bind_condition(it, &schema)).transpose()?;
    Ok((planned[..values.len()].iter().map(|it| bind(it, &schema)).try_collect()?, condition))
}

/// A column of the type that SQL calls by this name.
pub fn column_of_type(name: &str) -> Result<Field> {
    match crate::plan(&format!("CREATE TABLE t (c {name})"), &Snapshot::default()) {
        Ok(Statement::CreateTable { schema, .. }) => Ok(schema.field(0).clone()),
        _ => {
            let types = "BOOLEAN, INTEGER, BIGINT, DOUBLE, DECIMAL(12,2), DATE, TIMESTAMP, TIME, VARCHAR, UUID or JSON";
            Err(Error::user(Code::BadRequest, format!("{name} is not a type such as {types}")))
        }
    }
}

/// Typed and simplified together, so that `now()` is one constant in all of them. Their columns have no qualifier.
pub(super) fn expressions(texts: &[String], from: &str, snapshot: &Snapshot) -> Result<Vec<Expr>> {
    let items = texts.iter().enumerate().map(|(at, text)| format!("({text}\n) AS value_{at}")).join(", ");
    let sql = format!("SELECT {items} FROM {from}");
    let refusal = || {
        let advice = "look the values up first, and list them";
        Error::user(
            Code::Unsupported,
            format!("this may use only one row's columns, and no subquery or aggregate; {advice}"),
        )
    };
    let LogicalPlan::Projection(projection) = typed(parse::parse(&sql)?, snapshot)?.simplified()? else {
        return Err(refusal());
    };
    let scan = match projection.input.as_ref() {
        LogicalPlan::SubqueryAlias(named) => named.input.as_ref(),
        other => other,
    };
    let has_subquery = |expr: &Expr| {
        let is_one = |node: &Expr| {
            Ok(matches!(
                node,
                Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_)
            ))
        };
        expr.exists(is_one).unwrap_or(true)
    };
    if matches!(scan, LogicalPlan::Projection(ahead) if ahead.expr.iter().any(Expr::is_volatile)) {
        let message =
            "here a random value under BETWEEN, IN or COALESCE would be drawn twice; store it first";
        return Err(Error::user(Code::Unsupported, message));
    }
    if !matches!(scan, LogicalPlan::TableScan(_))
        || projection.expr.len() != texts.len()
        || projection.expr.iter().any(has_subquery)
    {
        return Err(refusal());
    }
    let unqualified = |node| match node {
        Expr::Column(column) => Ok(Transformed::yes(Expr::Column(Column::from_name(column.name)))),
        other => Ok(Transformed::no(other)),
    };
    projection.expr.into_iter().map(|expr| Ok(expr.unalias().transform(unqualified).data()?)).collect()
}

pub(super) fn bind(expr: &Expr, schema: &SchemaRef) -> Result<Scalar> {
    let field = |column: &Column| {
        let at = schema.index_of(&column.name)?;
        Ok((at, column.name.clone(), schema.field(at).data_type().clone()))
    };
    let fields: Vec<_> = expr.column_refs().into_iter().map(field).collect::<Result<_>>()?;
    let columns = DFSchema::try_from(schema.clone())?;
    Scalar::computed(&mend_floats(quicken(expr.clone(), &columns)?, &columns)?, fields)
}

pub(super) fn bind_condition(expr: &Expr, schema: &SchemaRef) -> Result<Scalar> {
    if !matches!(expr.get_type(&DFSchema::try_from(schema.clone())?)?, DataType::Boolean | DataType::Null) {
        return Err(Error::user(Code::BadSql, "the condition must be true or false, as in amount > 0"));
    }
    // It is evaluated once to find the segments, and again to rewrite them, or on each attempt at a load.
    if expr.is_volatile() {
        return Err(Error::user(
            Code::Unsupported,
            "the condition calls a function that gives a new value each time",
        ));
    }
    // As in a SELECT, each condition is asked only of the rows that have passed those before it.
    let mut tests = split_conjunction(expr)
        .into_iter()
        .map(|it| cast(in_turn(it.clone()), DataType::Boolean))
        .collect_vec();
    let last = tests.pop().unwrap_or_default().is_true();
    if tests.is_empty() {
        return bind(&last, schema);
    }
    let guards = tests.into_iter().map(|test| (test.is_not_true().into(), lit(false).into())).collect();
    bind(&Expr::Case(Case::new(None, guards, Some(last.into()))), schema)
}
