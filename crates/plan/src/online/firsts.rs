//! A shard key's extremes and its first or last row: when a shipment was picked up, and what its last event was.
//!
//! A slice can hold a key whole, so a worker finds these beside the key's sums. Each is a value of the key's first row in
//! some order, and so lies in the range of that value.

use arrow::datatypes::DataType;
use ballpark_sql::dialect::comparable;
use ballpark_sql::{Planned, Scalar};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, NullTreatment};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, LogicalPlan, Operator, Projection, Window, cast, lit, when,
};
use itertools::Itertools;

use super::measures::is_plainly_ordered;
use super::scope::Scope;
use crate::{Direction, First};

/// The aggregates of one grouping that are values of a first row. Those with one order share it.
#[derive(Clone, Default)]
pub struct Firsts {
    /// The column that holds each of their values, in turn.
    pub columns: Vec<Expr>,
    firsts: Vec<First<Expr>>,
}

impl Firsts {
    /// Each call comes after its column. The others are passed over.
    pub fn of<'a>(calls: impl Iterator<Item = (&'a Expr, &'a AggregateFunction)>, scope: &Scope) -> Self {
        let mut shared: Vec<(First<Expr>, Vec<Expr>)> = Vec::new();
        for (column, first) in calls.filter_map(|(column, call)| Some((column, first_of(call, scope)?))) {
            let of = scope.type_of(column);
            let typed = |it: Expr| if scope.type_of(&it) == of { it } else { cast(it, of.clone()) };
            let values = first.values.into_iter().map(typed);
            match shared.iter_mut().find(|(known, _)| known.order == first.order) {
                Some((known, columns)) => {
                    known.values.extend(values);
                    columns.push(column.clone());
                }
                None => shared
                    .push((First { values: values.collect(), order: first.order }, vec![column.clone()])),
            }
        }
        let (firsts, columns): (_, Vec<_>) = shared.into_iter().unzip();
        Self { columns: columns.concat(), firsts }
    }

    /// These go through the planner as the last keys of their fold, which keeps apart all the rows that differ in them.
    pub fn reads(&self) -> impl Iterator<Item = &Expr> {
        self.firsts.iter().flat_map(First::reads)
    }

    /// Takes what they read off the end of those `keys`.
    pub fn lower(&self, keys: &mut Vec<Scalar>) -> Vec<First<Scalar>> {
        let mut read = keys.split_off(keys.len() - self.reads().count()).into_iter();
        let lower = |first: &First<Expr>| First {
            values: read.by_ref().take(first.values.len()).collect(),
            order: first.order.iter().map(|it| it.1).zip(read.by_ref()).map(|(way, by)| (by, way)).collect(),
        };
        self.firsts.iter().map(lower).collect()
    }
}

/// `None` unless the aggregate is a value of the first row in some order.
pub fn first_of(call: &AggregateFunction, scope: &Scope) -> Option<First<Expr>> {
    let (name, params) = (call.func.name(), &call.params);
    let [value] = &params.args[..] else { return None };
    let order = match name {
        "min" | "any_value" | "bool_and" if params.order_by.is_empty() => vec![(value, Direction::default())],
        "max" | "bool_or" => vec![(value, Direction { descending: true, nulls_first: false })],
        "first_value" | "last_value" if params.null_treatment != Some(NullTreatment::IgnoreNulls) => {
            let is_last = name == "last_value";
            let way = |asc: bool, nulls_first: bool| Direction {
                descending: asc == is_last,
                nulls_first: nulls_first != is_last,
            };
            params.order_by.iter().map(|by| (&by.expr, way(by.asc, by.nulls_first))).collect()
        }
        _ => return None,
    };
    let is_plain =
        |it: &Expr| is_plainly_ordered(&scope.type_of(it)) || scope.type_of(it) == DataType::Boolean;
    if order.is_empty() || !is_plain(value) || !order.iter().all(|(by, _)| is_plain(by)) {
        return None;
    }
    // A row that fails the filter is NULL in all of these, and so comes last.
    let filter = params.filter.as_deref();
    let filtered = |it: Expr| filter.map_or(Some(it.clone()), |filter| when(filter.clone(), it).end().ok());
    let passes = filter.filter(|_| !params.order_by.is_empty()).map(|_| (lit(true), Direction::default()));
    let order = order.into_iter().map(|(by, way)| (comparable(by.clone(), &scope.columns), way));
    let order = passes.into_iter().chain(order).map(|(by, way)| Some((filtered(by)?, way)));
    Some(First { values: vec![filtered(value.clone())?], order: order.collect::<Option<_>>()? })
}

/// The plan with a grouping for each window that only serves to keep the first row of each partition. `None` if it has
/// no such window.
pub fn as_groups(plan: &LogicalPlan) -> Planned<Option<LogicalPlan>> {
    if !plan.exists(|step| Ok(matches!(step, LogicalPlan::Window(_))))? {
        return Ok(None);
    }
    let grouped = plan.clone().transform_down(|step| {
        let LogicalPlan::Filter(filter) = &step else { return Ok(Transformed::no(step)) };
        let tested = split_conjunction(&filter.predicate).into_iter().filter_map(kept_if_one);
        let places = tested.filter_map(|it| filter.input.schema().maybe_index_of_column(it.try_as_col()?));
        match places.map(|at| first_rows(&filter.input, at)).flatten_ok().next().transpose()? {
            Some(rows) => step.map_children(|_| Ok(Transformed::yes(rows.clone()))),
            None => Ok(Transformed::no(step)),
        }
    })?;
    Ok(grouped.transformed.then_some(grouped.data))
}

/// The number that a test lets through only if it is 1, where none is less.
fn kept_if_one(test: &Expr) -> Option<&Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = test else { return None };
    let (number, op, limit) =
        if left.any_column_refs() { (left, *op, right) } else { (right, op.swap()?, left) };
    let limit = limit.as_literal()?.cast_to(&DataType::Float64).ok()?;
    let keeps_one = match op {
        Operator::Eq | Operator::LtEq => limit == ScalarValue::Float64(Some(1.0)),
        Operator::Lt => limit == ScalarValue::Float64(Some(2.0)),
        _ => false,
    };
    keeps_one.then(|| uncast(number))
}

/// A row's number is the same in any type that holds it.
fn uncast(number: &Expr) -> &Expr {
    match number {
        Expr::Alias(alias) => uncast(&alias.expr),
        Expr::Cast(cast) if cast.field.data_type().is_numeric() => uncast(&cast.expr),
        other => other,
    }
}

/// Only the rows in which this column is 1, if it is a ROW_NUMBER.
fn first_rows(plan: &LogicalPlan, column: usize) -> Result<Option<LogicalPlan>> {
    let (input, column) = match plan {
        LogicalPlan::Window(window) if column == window.input.schema().fields().len() => {
            return grouped(window);
        }
        LogicalPlan::SubqueryAlias(alias) => (&alias.input, Some(column)),
        LogicalPlan::Projection(Projection { expr, input, .. }) => (
            input,
            uncast(&expr[column]).try_as_col().and_then(|it| input.schema().maybe_index_of_column(it)),
        ),
        _ => return Ok(None),
    };
    let Some(rows) = column.map(|at| first_rows(input, at)).transpose()?.flatten() else { return Ok(None) };
    plan.clone().map_children(|_| Ok(Transformed::yes(rows.clone()))).data().map(Some)
}

fn grouped(window: &Window) -> Result<Option<LogicalPlan>> {
    let [call] = &window.window_expr[..] else { return Ok(None) };
    let Expr::WindowFunction(call) = call.clone().unalias() else { return Ok(None) };
    let keys = call.params.partition_by.iter().unique().cloned().collect_vec();
    if call.fun.name() != "row_number" || keys.is_empty() || call.params.order_by.is_empty() {
        return Ok(None);
    }
    let given = window.input.schema().columns().into_iter().map(Expr::Column).collect_vec();
    let first = |(at, column): (usize, &Expr)| {
        let (value, order) = (vec![column.clone()], call.params.order_by.clone());
        Expr::AggregateFunction(AggregateFunction::new_udf(
            first_value_udaf(),
            value,
            false,
            None,
            order,
            None,
        ))
        .alias(format!("#first {at}"))
    };
    let groups = Aggregate::try_new(
        window.input.clone(),
        keys.clone(),
        given.iter().enumerate().map(first).collect(),
    )?;
    let held = groups.schema.columns();
    let column =
        |(at, column)| held[keys.iter().position(|key| key == column).unwrap_or(keys.len() + at)].clone();
    let one = ScalarValue::new_one(window.schema.field(given.len()).data_type())?;
    let exprs = given.iter().enumerate().map(column).map(Expr::Column).chain([lit(one)]).collect();
    let rows =
        Projection::try_new_with_schema(exprs, LogicalPlan::Aggregate(groups).into(), window.schema.clone())?;
    Ok(Some(LogicalPlan::Projection(rows)))
}
