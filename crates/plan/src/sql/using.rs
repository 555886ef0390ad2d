//! The column that an inner or left join merges by USING is the left side's. DataFusion must be told so.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Join, JoinConstraint, JoinOperator, ObjectName, Query, Select, SelectItem, TableFactor,
    TableWithJoins, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;

use super::definitions::normalize;

/// `*`.
pub fn open_wildcard(select: &mut Select) {
    if let Some(at) = select
        .projection
        .iter()
        .position(|item| matches!(item, SelectItem::Wildcard(_)) && item.to_string() == "*")
        && let Some(items) = each_table(&select.from)
    {
        select.projection.splice(at..=at, items);
    }
}

/// `*` over tables that are joined with USING, table by table, so that such a column is the left side's.
fn each_table(from: &[TableWithJoins]) -> Option<Vec<SelectItem>> {
    let all_but = |table: &TableFactor, merged: &[ObjectName]| {
        let name = name_of(table)?;
        let but =
            if merged.is_empty() { String::new() } else { format!("EXCLUDE ({})", merged.iter().join(", ")) };
        Parser::new(&DuckDbDialect {}).try_with_sql(&format!("{name}.* {but}")).ok()?.parse_select_item().ok()
    };
    let [TableWithJoins { relation, joins }] = from else { return None };
    let (mut items, mut is_needed) = (vec![all_but(relation, &[])?], false);
    for join in joins {
        let merged = match keeping_left(join)? {
            JoinConstraint::Using(columns) => &columns[..],
            JoinConstraint::Natural => return None,
            _ => &[],
        };
        is_needed |= !merged.is_empty();
        items.push(all_but(&join.relation, merged)?);
    }
    is_needed.then_some(items)
}

/// In a WHERE, DataFusion finds the bare name of a USING column ambiguous. It is the first table's, if that is joined by it.
pub fn qualify_merged(select: &mut Select) {
    let [TableWithJoins { relation, joins }] = &select.from[..] else { return };
    let constraints: Option<Vec<_>> = joins.iter().map(keeping_left).collect();
    let (Some(table), Some([JoinConstraint::Using(merged), ..])) =
        (name_of(relation), constraints.as_deref())
    else {
        return;
    };
    let merged = merged.iter().filter_map(|name| name.0.last()?.as_ident()).collect();
    let _ = select.selection.visit(&mut Qualify { table, merged, subqueries: 0 });
}

struct Qualify<'a> {
    table: &'a Ident,
    merged: Vec<&'a Ident>,
    subqueries: usize,
}

impl VisitorMut for Qualify<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subqueries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.subqueries -= 1;
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Expr::Identifier(name), 0) = (&*expr, self.subqueries)
            && self.merged.iter().any(|it| it.value.eq_ignore_ascii_case(&name.value))
        {
            *expr = Expr::CompoundIdentifier(vec![self.table.clone(), name.clone()]);
        }
        ControlFlow::Continue(())
    }
}

pub fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(&alias.name)
        }
        TableFactor::Table { name, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// The name of a column that a join merges. Those of a NATURAL JOIN are not known.
pub type Merged = Option<String>;

pub fn merged_by(from: &[TableWithJoins]) -> Vec<Merged> {
    use JoinOperator::{FullOuter, Right, RightOuter};
    let mut merged = Vec::new();
    for TableWithJoins { relation, joins } in from {
        for table in joins.iter().map(|join| &join.relation).chain([relation]) {
            if let TableFactor::NestedJoin { table_with_joins, .. } = table {
                merged.extend(merged_by(std::slice::from_ref(table_with_joins)));
            }
        }
        for join in joins {
            let by = match &join.join_operator {
                FullOuter(by) | Right(by) | RightOuter(by) => Some(by),
                _ => keeping_left(join),
            };
            match by {
                Some(JoinConstraint::Using(columns)) => {
                    merged.extend(columns.iter().map(|name| Some(normalize(name.0.last()?.as_ident()?))))
                }
                Some(JoinConstraint::Natural) => merged.push(None),
                _ => {}
            }
        }
    }
    merged
}

fn keeping_left(join: &Join) -> Option<&JoinConstraint> {
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    if let Left(by) | LeftOuter(by) | Join(by) | Inner(by) = &join.join_operator { Some(by) } else { None }
}
