//! In a subquery, DataFusion takes `a.k` for a field of its own column `a` before it looks for an outer table `a`.
//!
//! A name with a schema cannot be so mistaken, and a table that was named with no schema answers to any. So the columns of outer
//! tables are given one. The plan has each under its table's own name.
//!
//! A table that was named with a schema answers only to that, which a column may be called too. So that is only a second try.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, TableReference};
use datafusion::logical_expr::{Expr as Planned, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, Statement, TableFactor, VisitMut, VisitorMut,
};

use crate::using::{name_of, tables_of};
use crate::{normalize, parts_of};

const SCHEMA: &str = "of an outer query";

pub fn qualify_columns(statement: &mut Statement) {
    for_each_column(statement, &mut |column, schema| {
        if schema == SCHEMA {
            qualify(column, schema)
        }
    });
}

/// The second try, if it would differ.
pub fn with_own_schemas(statement: &mut Statement) -> Option<Statement> {
    let mut differs = false;
    for_each_column(statement, &mut |_, schema| differs |= schema != SCHEMA);
    let mut other = differs.then(|| statement.clone())?;
    for_each_column(&mut other, &mut qualify);
    Some(other)
}

/// Whether the plan takes a field of anything. DataFusion finds only later that there is none.
pub fn may_be_mistaken(plan: &LogicalPlan) -> bool {
    let is_field =
        |part: &Planned| Ok(matches!(part, Planned::ScalarFunction(it) if it.name() == "get_field"));
    let look = |step: &LogicalPlan| {
        step.apply_expressions(|expr| {
            Ok(if expr.exists(is_field)? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        })
    };
    plan.apply_with_subqueries(look).is_ok_and(|end| end == TreeNodeRecursion::Stop)
}

fn qualify(column: &mut Vec<Ident>, schema: &str) {
    column.insert(0, Ident::with_quote_and_span('"', column[0].span, schema));
}

/// Visits each column of an outer table, with a schema that its table answers to.
fn for_each_column(statement: &mut Statement, visit: &mut dyn FnMut(&mut Vec<Ident>, &str)) {
    _ = statement.visit(&mut Scopes(Vec::new(), visit));
}

/// A column that was not found, as its query has it.
pub fn as_written(column: &Column) -> Column {
    match &column.relation {
        Some(table) if table.schema() == Some(SCHEMA) => {
            column.with_relation(TableReference::bare(table.table()))
        }
        _ => column.clone(),
    }
}

/// The tables of each SELECT that the visit is in. A query's ORDER BY is visited apart from its SELECT, under a `None`.
struct Scopes<'a>(Vec<Option<Tables>>, &'a mut dyn FnMut(&mut Vec<Ident>, &str));

/// By its name, the schema that each answers to.
type Tables = HashMap<String, String>;

impl VisitorMut for Scopes<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.push(None);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let mut tables = Tables::default();
        for (table, _) in tables_of(&select.from) {
            let schema = match table {
                TableFactor::Table { name, alias: None, .. } => parts_of(name).ok().and_then(|it| it.0),
                _ => None,
            };
            tables.extend(name_of(table).map(|name| (normalize(name), schema.unwrap_or(SCHEMA.into()))));
        }
        self.0.push(Some(tables));
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<()> {
        self.0.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let (Expr::CompoundIdentifier(parts), [outer @ .., Some(own)]) = (expr, &self.0[..])
            && let [table, _] = &parts[..]
            && let name = normalize(table)
            && !own.contains_key(&name)
            && let Some(schema) = outer.iter().rev().flatten().find_map(|it| it.get(&name))
        {
            self.1(parts, schema);
        }
        ControlFlow::Continue(())
    }
}
