//! What DataFusion would accept, and answer wrongly.

use std::ops::ControlFlow;

use ballpark_error::{Error, Result};
use datafusion::common::not_impl_err;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr as Expression, Filter, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArgumentClause, FunctionArguments, Ident, JoinConstraint, JoinOperator, NamedWindowExpr,
    Query, Select, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor, TableWithJoins, WindowSpec,
    WindowType, visit_expressions,
};

/// Of one query, but not of those inside it.
pub fn in_query(query: &Query) -> Result<()> {
    let mut bodies = vec![&*query.body];
    while let Some(body) = bodies.pop() {
        match body {
            // It keeps or drops all the copies of a row, where SQL counts them.
            SetExpr::SetOperation { op, set_quantifier: SetQuantifier::All, .. }
                if *op != SetOperator::Union =>
            {
                return Err(Error::user("unsupported", format!("{op} ALL is not supported")));
            }
            SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, right]),
            SetExpr::Select(select) if select.from.iter().any(|from| merges_columns(from, select, query)) => {
                let advice = "join with ON, and name the column as COALESCE(a.key, b.key)";
                let message = format!("this join cannot merge the columns that it joins by; {advice}");
                return Err(Error::user("unsupported", message));
            }
            SetExpr::Select(select) => {
                select.from.iter().try_for_each(in_joins)?;
                for window in &select.named_window {
                    if let NamedWindowExpr::WindowSpec(window) = &window.1 {
                        in_window(window)?;
                    }
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// It would list all pairs. That is also how it reads `a POSITIONAL JOIN b`, with an alias for `a`.
fn in_joins(from: &TableWithJoins) -> Result<()> {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for join in &from.joins {
        if let Join(by) | Inner(by) | Left(by) | LeftOuter(by) | Right(by) | RightOuter(by) | FullOuter(by) =
            &join.join_operator
            && *by == JoinConstraint::None
        {
            return Err(Error::user(
                "unsupported",
                "a JOIN needs ON or USING; for all pairs, write CROSS JOIN",
            ));
        }
    }
    Ok(())
}

/// It would ignore the clauses of the window that this one builds on.
fn in_window(window: &WindowSpec) -> Result<()> {
    let Some(name) = &window.window_name else { return Ok(()) };
    let message = format!("a window cannot build on another; write OVER {name}, or repeat its clauses");
    Err(Error::user("unsupported", message))
}

/// Of one expression, but not of those inside it.
pub fn in_expr(expr: &Expr) -> Result<()> {
    let Expr::Function(call) = expr else { return Ok(()) };
    // It would ignore the order.
    if let FunctionArguments::List(list) = &call.args
        && list.clauses.iter().any(|clause| matches!(clause, FunctionArgumentClause::OrderBy(_)))
        && call.name.to_string().eq_ignore_ascii_case("any_value")
    {
        return Err(Error::user(
            "unsupported",
            "ANY_VALUE takes no ORDER BY; filter on ROW_NUMBER() instead",
        ));
    }
    match &call.over {
        Some(WindowType::WindowSpec(window)) => in_window(window),
        _ => Ok(()),
    }
}

pub fn in_table(table: &TableFactor) -> Result<()> {
    match table {
        TableFactor::NestedJoin { table_with_joins, .. } => in_joins(table_with_joins),
        // It would read the whole table.
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => Err(
            Error::user("unsupported", "TABLESAMPLE is not supported; ask about all rows, and stop early"),
        ),
        _ => Ok(()),
    }
}

pub fn in_plan(node: &LogicalPlan) -> datafusion::common::Result<TreeNodeRecursion> {
    node.apply_expressions(|expr| match expr.exists(|part| Ok(is_no_join(part)))? {
        true => not_impl_err!(
            "this correlated subquery is not supported; compare its value instead, as in (SELECT COUNT(*) ..) > 5"
        ),
        false => Ok(TreeNodeRecursion::Continue),
    })
}

/// A correlated subquery becomes a join, which has no row where nothing matches. But an aggregate with no GROUP BY
/// has one, with a count of zero. And a join knows nothing of an OFFSET.
fn is_no_join(expr: &Expression) -> bool {
    let (subquery, is_exists, is_value) = match expr {
        Expression::Exists(it) => (&it.subquery, true, false),
        Expression::InSubquery(it) => (&it.subquery, false, false),
        Expression::SetComparison(it) => return !it.subquery.outer_ref_columns.is_empty(),
        Expression::ScalarSubquery(subquery) => (subquery, false, true),
        _ => return false,
    };
    let (mut top, mut has_having) = (subquery.subquery.as_ref(), false);
    while let LogicalPlan::Projection(Projection { input, .. }) | LogicalPlan::Filter(Filter { input, .. }) =
        top
    {
        has_having |= matches!(top, LogicalPlan::Filter(_));
        top = input;
    }
    let is_count = |expr: &Expression| matches!(expr.clone().unalias(), Expression::AggregateFunction(call) if call.func.name() == "count");
    let is_misread = match top {
        LogicalPlan::Aggregate(it) if it.group_expr.is_empty() => {
            is_exists && !has_having || it.aggr_expr.iter().any(is_count) && (has_having || !is_value)
        }
        LogicalPlan::Limit(it) => it.skip.is_some(),
        _ => false,
    };
    is_misread && !subquery.outer_ref_columns.is_empty()
}

/// The bare name of a USING column is taken for the left side's, even where only the right side has a row. And `*`
/// takes that of the table whose name sorts first.
fn merges_columns(from: &TableWithJoins, select: &Select, query: &Query) -> bool {
    let is_named = |column: &Ident| {
        let is_it = |expr: &Expr| matches!(expr, Expr::Identifier(it) if it.value.eq_ignore_ascii_case(&column.value));
        let find = |expr: &Expr| if is_it(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
        visit_expressions(select, find).is_break() || visit_expressions(&query.order_by, find).is_break()
    };
    let names_all = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    let merges = |operator: &JoinOperator| match operator {
        JoinOperator::FullOuter(by) | JoinOperator::Right(by) | JoinOperator::RightOuter(by) => match by {
            JoinConstraint::Using(columns) => {
                let mut columns = columns.iter().filter_map(|name| name.0.last()?.as_ident());
                names_all || from.joins.len() > 1 || columns.any(is_named)
            }
            other => *other == JoinConstraint::Natural,
        },
        JoinOperator::Left(by)
        | JoinOperator::LeftOuter(by)
        | JoinOperator::Join(by)
        | JoinOperator::Inner(by) => {
            names_all && matches!(by, JoinConstraint::Using(_) | JoinConstraint::Natural)
        }
        _ => false,
    };
    let mut tables = from.joins.iter().map(|join| &join.relation).chain([&from.relation]);
    from.joins.iter().any(|join| merges(&join.join_operator))
        || tables.any(|table| {
            matches!(table, TableFactor::NestedJoin { table_with_joins: inner, .. } if merges_columns(inner, select, query))
        })
}
