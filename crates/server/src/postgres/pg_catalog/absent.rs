//! The catalogs in which Ballpark has nothing: indexes, constraints, triggers, policies and most of the rest.
//!
//! Clients ask about these in PostgreSQL's most elaborate SQL, but it need not be understood. A query that needs a
//! row of one is empty, and an outer join to one gives only NULLs.

use ballpark_sql::library::LIBRARY;
use ballpark_sql::visit::visit_own_expressions;
use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, Join, JoinOperator, Query, Select, SelectItem, SetExpr, TableFactor, Value,
};

use super::{has_view, plain_name};

/// Whether every row of the query needs a row of an absent catalog, or of the `WITH` tables that are `known` empty.
pub fn is_empty(query: &Query, known: &[String]) -> bool {
    let mut known = known.to_vec();
    for table in query.with.iter().flat_map(|with| &with.cte_tables) {
        if is_empty(&table.query, &known) {
            known.push(table.alias.name.value.to_lowercase());
        }
    }
    has_no_rows(&query.body, &known)
}

/// An aggregate with no GROUP BY has a row even if it reads none. This writes the values for no rows in its place, and says
/// whether it was such a one.
pub fn total_nothing(select: &mut Select) -> bool {
    let total = reads_nothing(select, &[]).then(|| over_no_rows(select)).flatten();
    total.map(|total| *select = total).is_some()
}

/// The value of a subquery that is such a total, and has no other clause.
pub fn value_of_total(query: &mut Query) -> Option<Expr> {
    let SetExpr::Select(select) = &mut *query.body else { return None };
    match (
        query.limit_clause.is_none() && select.having.is_none() && total_nothing(select),
        &select.projection[..],
    ) {
        (true, [SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }]) => {
            Some(Expr::Nested(expr.clone().into()))
        }
        _ => None,
    }
}

/// `None` unless it is a total.
fn over_no_rows(select: &Select) -> Option<Select> {
    if !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty()) {
        return None;
    }
    let mut total =
        Select { from: Vec::new(), selection: select.having.clone(), having: None, ..select.clone() };
    let mut has_aggregates = false;
    visit_own_expressions(&mut total, |expr, _| {
        if let Expr::Function(call) = expr
            && let name = plain_name(&call.name)
            && (name.ends_with("_agg") || name == "every" || LIBRARY.is_aggregate(&name))
            && call.over.is_none()
        {
            *expr = Expr::value(if name == "count" { Value::Number("0".into(), false) } else { Value::Null });
            has_aggregates = true;
        }
    });
    has_aggregates.then_some(total)
}

fn reads_nothing(select: &Select, known: &[String]) -> bool {
    let is_inner =
        |join: &&Join| matches!(join.join_operator, JoinOperator::Join(_) | JoinOperator::Inner(_));
    select.from.iter().any(|from| {
        is_absent(&from.relation, known)
            || from.joins.iter().filter(is_inner).any(|join| is_absent(&join.relation, known))
    })
}

fn has_no_rows(body: &SetExpr, known: &[String]) -> bool {
    match body {
        SetExpr::Select(select) => reads_nothing(select, known) && over_no_rows(select).is_none(),
        SetExpr::SetOperation { left, right, .. } => has_no_rows(left, known) && has_no_rows(right, known),
        SetExpr::Query(query) => is_empty(query, known),
        _ => false,
    }
}

fn is_absent(relation: &TableFactor, known: &[String]) -> bool {
    match relation {
        TableFactor::Table { name, args: None, .. } => {
            let name = plain_name(name);
            let is_catalog = name.starts_with("pg_") || name.starts_with("information_schema_");
            is_catalog && !has_view(&name) || known.contains(&name)
        }
        // JDBC numbers the schemas of the search path, only to rank types that have the same name.
        TableFactor::Table { .. } => relation.to_string().contains("current_schemas"),
        TableFactor::Derived { subquery, .. } => is_empty(subquery, known),
        _ => false,
    }
}

/// Removes the outer joins to absent catalogs, and returns the names whose columns are therefore NULL.
pub fn remove_outer_joins(select: &mut Select) -> Vec<String> {
    let is_idle = |join: &mut Join| {
        matches!(join.join_operator, JoinOperator::Left(_) | JoinOperator::LeftOuter(_))
            && is_absent(&join.relation, &[])
    };
    let removed =
        select.from.iter_mut().flat_map(|from| from.joins.extract_if(.., is_idle).collect::<Vec<_>>());
    let name = |join: Join| match join.relation {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(alias.name.value.to_lowercase())
        }
        TableFactor::Table { name, .. } => Some(plain_name(&name)),
        _ => None,
    };
    removed.filter_map(name).collect()
}
