//! What the names in a view stand for. They are bound at each use, so one that has lost its column may come to mean another
//! table's, the outer row's or an alias, and a new column may take a name over.
//!
//! A view stores the digest, so a change to what goes into it stops the views that are shared until each is replaced. It leaves
//! out what may change without harm: types, the columns that only a `*` names, and all that is inside other views.

use std::collections::{BTreeSet, HashSet};

use datafusion::common::Column;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::error::Result as Planned;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

/// Of a view's plan, before the views in it are written out.
pub fn digest(plan: &LogicalPlan) -> Planned<u64> {
    // Only a column that is written in the text has a span. The planner may repeat it.
    let (mut written, mut facts) = (BTreeSet::new(), Vec::new());
    plan.apply_with_subqueries(|node| {
        facts.extend(implied(node));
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

/// The columns that a node takes by their places, or by their names being alike.
fn implied(node: &LogicalPlan) -> Vec<String> {
    match node {
        LogicalPlan::Join(join) => {
            let keys = join.on.iter().flat_map(|(left, right)| [left, right]).flat_map(Expr::column_refs);
            keys.map(|column| format!("joined by {}", column.flat_name())).collect()
        }
        // That is what a list of names after an alias makes.
        LogicalPlan::Projection(all) if all.expr.iter().all(|it| matches!(it, Expr::Alias(_))) => {
            let renamed = all.expr.iter().filter_map(|it| match it {
                Expr::Alias(alias) => Some((unwritten(&alias.expr)?, &alias.name)),
                _ => None,
            });
            renamed
                .filter(|(old, new)| old.name != **new)
                .map(|(old, new)| format!("{} as {new}", old.name))
                .collect()
        }
        // As in ORDER BY 2.
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().enumerate().filter_map(|(at, key)| Some((at, unwritten(&key.expr)?)));
            keys.map(|(at, column)| format!("sorted by {} at {at}", column.name)).collect()
        }
        // The sides may differ in a name, as while it is being renamed in one after the other, but not in its place.
        LogicalPlan::Union(union) => {
            let names = union.inputs.iter().flat_map(|side| side.schema().fields().iter().enumerate());
            let places: HashSet<_> = names.map(|(at, field)| (field.name(), at)).collect();
            let moved = places.into_iter().map(|(name, _)| name).filter(|name| is_plain(name)).duplicates();
            moved.map(|name| format!("moved {name}")).collect()
        }
        _ => Vec::new(),
    }
}

fn unwritten(expr: &Expr) -> Option<&Column> {
    expr.try_as_col().filter(|column| column.spans().first().is_none() && is_plain(&column.name))
}

/// The name that the planner gives an expression may depend on types.
fn is_plain(name: &str) -> bool {
    !name.contains(['(', ' '])
}
