//! `PIVOT (.. FOR .. IN (..))`, as an aggregation with a FILTER for each value. So it is estimated like any other.

use std::collections::HashSet;

use ballpark_error::{Code, Error};
use datafusion::common::{Column, Result, not_impl_err, plan_err};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::utils::find_aggregate_exprs;
use datafusion::logical_expr::{self as logical, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{Expr, ExprWithAlias, Ident, PivotValueSource, TableFactor, Value};
use itertools::Itertools;

use super::limits::MOST_ITEMS;
use super::scopes::is_aggregate;
use super::shorthand::{fill, text_of};
use crate::visit::visit_own_expressions_mut;

pub const USAGE: &str =
    "list a PIVOT's values, as in SELECT * FROM sales PIVOT (SUM(price) FOR mode IN ('air', 'sea'))";

/// Gives each value, and each of several aggregates, the name that it was written with, before it is spelled out.
pub fn name_columns(table: &mut TableFactor) {
    let TableFactor::Pivot { aggregate_functions, value_source: PivotValueSource::List(values), .. } = table
    else {
        return;
    };
    for ExprWithAlias { expr, alias } in values {
        // As in DuckDB, a bare word in the list is a text.
        if let Expr::Identifier(word) = expr {
            *expr = Expr::value(Value::SingleQuotedString(word.value.clone()));
        }
        let name = match &*expr {
            Expr::TypedString(typed) => typed.value.clone().into_string(),
            other => text_of(other),
        };
        alias.get_or_insert(Ident::with_quote('"', name.unwrap_or_else(|| expr.to_string())));
    }
    if aggregate_functions.len() > 1 {
        for ExprWithAlias { expr, alias } in aggregate_functions {
            alias.get_or_insert(Ident::with_quote('"', expr.to_string().to_lowercase()));
        }
    }
}

#[derive(Debug)]
pub struct Pivots;

impl RelationPlanner for Pivots {
    fn plan_relation(
        &self,
        table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let TableFactor::Pivot {
            table,
            aggregate_functions,
            value_column,
            value_source,
            default_on_null,
            alias,
        } = table
        else {
            return Ok(RelationPlanning::Original(table.into()));
        };
        let ([pivoted], PivotValueSource::List(values), None) =
            (&value_column[..], value_source, default_on_null)
        else {
            return not_impl_err!("{USAGE}");
        };
        if values.len() * aggregate_functions.len() > MOST_ITEMS {
            return Err(Error::user(Code::TooLarge, format!("a PIVOT may make {MOST_ITEMS} columns")).into());
        }
        let rows = context.plan(*table)?;
        let mut cells = Vec::new();
        for (value, measure) in values.iter().cartesian_product(&aggregate_functions) {
            let names = [&value.alias, &measure.alias].into_iter().flatten();
            let name = names.map(|it| context.normalize_ident(it.clone())).join("_");
            let cell = context.sql_to_expr(filtered(&measure.expr, pivoted, &value.expr), rows.schema())?;
            if find_aggregate_exprs([&cell]).is_empty() {
                return plan_err!("a PIVOT takes aggregates, such as SUM(price)");
            }
            cells.push(cell.alias(name));
        }
        let used: HashSet<&Column> = cells.iter().flat_map(logical::Expr::column_refs).collect();
        let keys = rows.schema().columns().into_iter().filter(|column| !used.contains(column));
        let keys = keys.map(logical::Expr::Column).collect_vec();
        let groups = LogicalPlanBuilder::from(rows).aggregate(keys.clone(), find_aggregate_exprs(&cells))?;
        let plan = groups.project(keys.into_iter().chain(cells))?.build()?;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias).into()))
    }
}

/// The measure, with each of its aggregates over only the rows that have this value.
fn filtered(measure: &Expr, pivoted: &Expr, value: &Expr) -> Expr {
    let is_null = matches!(value, Expr::Value(it) if it.value == Value::Null);
    let test = if is_null { "($1) IS NULL" } else { "($1) = $2" };
    let mut measure = measure.clone();
    visit_own_expressions_mut(&mut measure, |part| {
        if is_aggregate(part)
            && let Expr::Function(call) = part
        {
            let condition = match &call.filter {
                Some(own) => fill(&format!("({test}) AND ($3)"), &[pivoted, value, own]),
                None => fill(test, &[pivoted, value]),
            };
            call.filter = condition.map(Box::new);
        }
    });
    measure
}
