//! Clauses that the parser takes and that DataFusion would pass over.
//!
//! Each part of a query is taken apart with no `..`, so a field that a later parser adds does not compile until it is judged.
//! One that is `_` here is obeyed, or is refused by DataFusion or by [`crate::unsupported`].

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{Query, Select, TableAlias, TableFactor};

use crate::versions;

pub fn in_query(query: &Query) -> Result<()> {
    let Query {
        with,
        body: _,
        order_by: _,
        limit_clause: _,
        fetch: _,
        locks,
        for_clause,
        settings,
        format_clause,
        pipe_operators: _,
    } = query;
    with.iter().flat_map(|with| &with.cte_tables).try_for_each(|table| in_alias(&table.alias))?;
    require_none(&[
        (!locks.is_empty(), "FOR UPDATE or FOR SHARE, which would lock rows,"),
        (for_clause.is_some(), "FOR JSON, FOR XML or FOR BROWSE"),
        (settings.is_some(), "SETTINGS"),
        (format_clause.is_some(), "FORMAT"),
    ])
}

pub fn in_select(select: &Select) -> Result<()> {
    let Select {
        select_token: _,
        optimizer_hints: _,
        distinct: _,
        select_modifiers,
        top: _,
        top_before_distinct: _,
        projection: _,
        exclude,
        into,
        from: _,
        lateral_views: _,
        prewhere: _,
        selection: _,
        connect_by: _,
        group_by: _,
        cluster_by: _,
        distribute_by,
        sort_by: _,
        having: _,
        named_window: _,
        qualify: _,
        window_before_qualify: _,
        value_table_mode,
        flavor: _,
    } = select;
    require_none(&[
        (select_modifiers.is_some() || value_table_mode.is_some(), "a modifier of SELECT"),
        (exclude.is_some(), "EXCLUDE anywhere but after *"),
        (into.is_some(), "SELECT INTO, for which there is CREATE TABLE AS,"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
    ])
}

pub fn in_table(table: &mut TableFactor) -> Result<()> {
    let names_a_version = versions::has_clause(table);
    match table {
        TableFactor::Table {
            name: _,
            alias,
            args,
            with_hints,
            version: _,
            with_ordinality: _,
            partitions: _,
            json_path,
            sample: _,
            index_hints,
        } => {
            require_none(&[
                (
                    !with_hints.is_empty() && !names_a_version,
                    "WITH (..) after a table, whose earlier versions are read by AT (VERSION => 5),",
                ),
                (args.as_ref().is_some_and(|it| it.settings.is_some()), "SETTINGS"),
                (json_path.is_some(), "a path after a table"),
                (!index_hints.is_empty(), "a hint of an index"),
            ])?;
            alias.iter().try_for_each(in_alias)
        }
        TableFactor::Derived { lateral: _, subquery: _, alias, sample: _ }
        | TableFactor::NestedJoin { table_with_joins: _, alias } => alias.iter().try_for_each(in_alias),
        _ => Ok(()),
    }
}

fn in_alias(TableAlias { explicit: _, name: _, columns, at }: &TableAlias) -> Result<()> {
    require_none(&[
        (columns.iter().any(|it| it.data_type.is_some()), "a type among the columns of an alias"),
        (at.is_some(), "AT after an alias"),
    ])
}

fn require_none(clauses: &[(bool, &str)]) -> Result<()> {
    match clauses.iter().find(|(is_there, _)| *is_there) {
        Some((_, clause)) => Err(Error::user(Code::Unsupported, format!("{clause} is not supported"))),
        None => Ok(()),
    }
}
