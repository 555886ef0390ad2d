//! Semi, anti and filtered left joins, restated as the plain joins that can become columns.
//!
//! Where a row has one partner at most, a semi join is an inner join. An anti join is a left join that keeps the rows
//! with no match. A left join whose `ON` does more is a plain one, whose columns are NULL unless the rest of it holds.
//! None of that is true of a key that repeats, which only a widening finds out. So a join is restated only if it then
//! becomes columns.

use ballpark_sql::Planned;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, when};
use itertools::Itertools;

use super::choose::{Tree, trees};
use crate::JoinKind;
use crate::online::flatten::{Attached, Query, equality};
use crate::online::scope::Scope;

/// The query with as many joins restated as become columns, and its trees. `None` if there is no such join.
pub fn restated(query: &Query, scope: &Scope) -> Option<(Query, Vec<Tree>, Scope)> {
    let is_one_table = |it: &&Attached| it.summary.is_none() && it.block.inputs().count_ones() == 1;
    let mut children =
        query.block.attached.iter().filter(is_one_table).map(|it| it.block.tables[0]).collect_vec();
    while !children.is_empty() {
        let (mut query, mut scope) = (query.clone(), scope.clone());
        let mut done = Vec::new();
        for child in children {
            done.extend(restate(&mut query, child, &mut scope).ok()?.then_some(child));
        }
        let trees = trees(&query.block, &query.read_from_rows(), &scope);
        let partners = trees.iter().flat_map(|tree| &tree.partners).map(|it| it.edge.child).collect_vec();
        children = done.iter().copied().filter(|child| partners.contains(child)).collect();
        if !done.is_empty() && children == done {
            return Some((query, trees, scope));
        }
    }
    None
}

/// Returns whether it has changed anything.
fn restate(query: &mut Query, child: usize, scope: &mut Scope) -> Planned<bool> {
    let at = query.block.attached.iter().position(|it| it.block.tables == [child]).expect("it is attached");
    let Attached { kind, block, on, .. } = query.block.attached[at].clone();
    let own_key = |condition: &Expr| {
        let is_own = |side: &Expr| scope.stored(scope.uncast(side)).map(|(input, _)| input == child);
        let (a, b) = equality(condition)?;
        let (of_a, of_b) = (is_own(a)?, is_own(b)?);
        (of_a != of_b).then(|| scope.uncast(if of_a { a } else { b }).clone())
    };
    let (keys, mut rest): (Vec<_>, Vec<_>) = on.into_iter().partition(|it| own_key(it).is_some());
    rest.extend(block.predicates);
    // A restated test would meet rows that the join keeps from it.
    let is_safe = rest.iter().all(|it| !scope.may_fail(it) && !it.is_volatile());
    let Some(key) = keys.first().and_then(own_key).filter(|_| is_safe) else { return Ok(false) };
    let (is_filtered, matches) = (!rest.is_empty(), rest.into_iter().fold(key.is_not_null(), Expr::and));
    match kind {
        JoinKind::Semi => {
            query.block.make_inner(at);
            return Ok(true);
        }
        JoinKind::Anti if query.block.predicates.iter().all(|it| !scope.may_fail(it)) => {
            query.block.predicates.push(matches.is_not_true())
        }
        JoinKind::Left if is_filtered && is_only_aggregated(query, at, scope) => {
            null_unless(query, child, &matches, scope)?
        }
        _ => return Ok(false),
    }
    let attached = &mut query.block.attached[at];
    (attached.kind, attached.on, attached.block.predicates) = (JoinKind::Left, keys, Vec::new());
    scope.facts_mut(child).optional = true;
    // A pilot has measured the table under filters that it no longer has.
    scope.measured.retain(|measured| measured.input != child);
    Ok(true)
}

/// Whether no condition but its own reads an attached table.
fn is_only_aggregated(query: &Query, at: usize, scope: &Scope) -> bool {
    let (attached, inside) = (&query.block.attached, query.block.attached[at].block.inputs());
    let others = attached[..at].iter().chain(&attached[at + 1..]).flat_map(|it| &it.on);
    query.by_key.is_none()
        && others.chain(&query.block.predicates).all(|it| scope.inputs_of(it) & inside == 0)
}

/// Makes each column of a table NULL in the groups and aggregates, but where a condition holds.
fn null_unless(query: &mut Query, input: usize, condition: &Expr, scope: &Scope) -> Planned<()> {
    let guard = |node: Expr| match scope.stored(&node) {
        Some((of, _)) if of == input => when(condition.clone(), node).end().map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    };
    for group in &mut query.groups {
        *group = group.clone().transform_up(guard).data()?;
    }
    for call in &mut query.aggregates {
        if let Expr::AggregateFunction(guarded) =
            Expr::AggregateFunction(call.clone()).transform_up(guard).data()?
        {
            *call = guarded;
        }
    }
    Ok(())
}
