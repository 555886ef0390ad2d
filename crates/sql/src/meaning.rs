//! What the names in a view stand for. They are bound at each use, so one that has lost its column may come to mean another
//! table's, the outer row's or an alias, and a new column may take a name over.
//!
//! A view stores the digest, so a change to what goes into it stops the views that are shared until each is replaced. It leaves
//! out what may change without harm: types, the columns that only a `*` names, and all that is inside other views.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ballpark_catalog::{PUBLIC_SCHEMA, stored_name};
use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{Expr, LogicalPlan, SubqueryAlias, TableScan};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

/// Of a view's plan, before the views in it are written out.
pub fn digest(plan: &LogicalPlan) -> Planned<u64> {
    let mut stored = HashSet::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            stored.extend(scan.projected_schema.fields().iter().map(|field| field.name().clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    // The name that the planner gives an expression may depend on types.
    let is_lasting = |name: &str| !name.contains(['(', ' ']) || stored.contains(name);
    // Only a column that is written in the text has a span. The planner may repeat it.
    let (mut written, mut facts) = (BTreeSet::new(), Vec::new());
    plan.apply_with_subqueries(|node| {
        facts.extend(implied(node, &is_lasting));
        node.apply_expressions(|whole| {
            whole.apply(|part| {
                match part {
                    Expr::Column(column) if let Some(span) = column.spans().first() => {
                        written.insert((span, column.flat_name()));
                    }
                    Expr::OuterReferenceColumn(_, column) => {
                        facts.push(format!("outer {}", column.flat_name()))
                    }
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    facts.extend(written.into_iter().map(|(_, name)| name));
    Ok(xxh3_64(facts.iter().sorted().join("\n").as_bytes()))
}

/// Names of columns, by the stored name of their table.
pub type Reused = BTreeMap<String, BTreeSet<String>>;

/// Whether a plan reads one of these columns. It first does so under the name of its table, or under an alias of that.
pub fn uses_any(plan: &LogicalPlan, columns: &Reused) -> Planned<bool> {
    let mut sought = HashSet::new();
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(TableScan { table_name: name, .. })
        | LogicalPlan::SubqueryAlias(SubqueryAlias { alias: name, .. }) = node
        {
            sought
                .extend(passed_on(node, columns).into_iter().map(|it| (name.table().to_owned(), it.clone())));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let mut is_used = false;
    plan.apply_with_subqueries(|node| {
        let is_one = |column: &Column| match &column.relation {
            Some(table) => sought.contains(&(table.table().to_owned(), column.name.clone())),
            None => node.inputs().iter().any(|input| passed_on(input, columns).contains(&&column.name)),
        };
        node.apply_expressions(|whole| {
            is_used |= whole.exists(|it| {
                Ok(matches!(it, Expr::Column(it) | Expr::OuterReferenceColumn(_, it) if is_one(it)))
            })?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(is_used)
}

/// The names of those columns that come out of a node with no expression having named them.
fn passed_on<'a>(node: &LogicalPlan, columns: &'a Reused) -> Vec<&'a String> {
    match node {
        LogicalPlan::TableScan(TableScan { table_name: it, .. }) => columns
            .get(&stored_name(it.schema().unwrap_or(PUBLIC_SCHEMA), it.table()))
            .into_iter()
            .flatten()
            .collect(),
        LogicalPlan::Projection(_) => Vec::new(),
        _ => node.inputs().into_iter().flat_map(|input| passed_on(input, columns)).collect(),
    }
}

/// The columns that a node takes by their places, or by their names being alike.
fn implied(node: &LogicalPlan, is_lasting: &dyn Fn(&str) -> bool) -> Vec<String> {
    let unwritten = |expr: &Expr| {
        let column = expr.try_as_col().filter(|it| it.spans().first().is_none() && is_lasting(&it.name));
        column.map(|it| it.name.clone())
    };
    match node {
        LogicalPlan::Join(join) => {
            let names = |key: &Expr| key.column_refs().into_iter().map(Column::flat_name).sorted().join(" ");
            join.on
                .iter()
                .map(|(left, right)| format!("joined {} to {}", names(left), names(right)))
                .collect()
        }
        // That is what a list of names after an alias makes.
        LogicalPlan::Projection(all) if all.expr.iter().all(|it| matches!(it, Expr::Alias(_))) => {
            let renamed = all.expr.iter().filter_map(|it| match it {
                Expr::Alias(alias) => Some((unwritten(&alias.expr)?, &alias.name)),
                _ => None,
            });
            renamed.filter(|(old, new)| old != *new).map(|(old, new)| format!("{old} as {new}")).collect()
        }
        // As in ORDER BY 2.
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().enumerate().filter_map(|(at, key)| Some((at, unwritten(&key.expr)?)));
            keys.map(|(at, name)| format!("sorted by {name} at {at}")).collect()
        }
        // The sides may differ at one place, as while a column is renamed in one after the other. A move makes two differ.
        LogicalPlan::Union(union) => {
            let names = union.inputs.iter().flat_map(|side| side.schema().fields().iter().enumerate());
            let places: HashSet<_> = names.map(|(at, field)| (field.name(), at)).collect();
            let unlike: HashSet<_> = places.iter().map(|(_, at)| *at).duplicates().collect();
            let telling = places
                .into_iter()
                .filter(|(name, at)| unlike.len() > 1 && unlike.contains(at) && is_lasting(name));
            telling.map(|(name, at)| format!("united {name} at {at}")).collect()
        }
        _ => Vec::new(),
    }
}
