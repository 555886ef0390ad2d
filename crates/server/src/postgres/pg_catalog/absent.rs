//! The catalogs in which Ballpark has nothing: indexes, constraints, triggers, policies and most of the rest.
//!
//! Clients ask about these in PostgreSQL's most elaborate SQL, but it need not be understood. A query that needs a
//! row of one is empty, and an outer join to one gives only NULLs.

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

/// Makes zeros of the counts of a SELECT that only counts such rows.
pub fn count_nothing(select: &mut Select) {
    if only_counts(select) && reads_nothing(select, &[]) {
        (select.from, select.selection) = (Vec::new(), None);
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(count) | SelectItem::ExprWithAlias { expr: count, .. } = item {
                *count = Expr::value(Value::Number("0".into(), false));
            }
        }
    }
}

fn only_counts(select: &Select) -> bool {
    let is_count = |item: &SelectItem| {
        matches!(item, SelectItem::UnnamedExpr(Expr::Function(call)) | SelectItem::ExprWithAlias { expr: Expr::Function(call), .. }
            if plain_name(&call.name) == "count" && call.over.is_none())
    };
    select.projection.iter().all(is_count)
        && select.having.is_none()
        && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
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
        SetExpr::Select(select) => reads_nothing(select, known) && !only_counts(select),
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
