//! Moves each condition as near to its table as it may go, one step at a time.
//!
//! Conditions keep their order, since one may guard the next, and none is ever merged with another or left out.
//! A move can multiply a condition: by the branches of a union, the keys of a join, or what its columns stand for. Once the
//! plan may grow no more, conditions stay where they are.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, JoinType, NullEquality, Result};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::utils::{
    conjunction, split_binary, split_conjunction, split_conjunction_owned,
};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, Join, LogicalPlan, Operator, Subquery};
use itertools::Itertools;

use super::bulk::{self, Allowance};
use super::guards::may_fail;
use super::sieves::Moved;
use super::simplify::is_comparison;
use super::{Reference, asof};

/// The least that a new condition costs. Each makes a chain of ANDs one level deeper.
const TERMS_A_CONDITION: usize = 128;

pub fn push_down(plan: LogicalPlan, moved: Moved) -> Result<LogicalPlan> {
    let mut allowance = Allowance::of(&plan);
    plan.transform_down_with_subqueries(|step| one_step(step, moved, &mut allowance).map(Transformed::yes))
        .data()
}

fn one_step(mut plan: LogicalPlan, moved: Moved, allowance: &mut Allowance) -> Result<LogicalPlan> {
    ballpark_memory::carry_on()?;
    let mut conditions = Vec::new();
    while let LogicalPlan::Filter(filter) = plan {
        conditions.splice(..0, split_conjunction_owned(filter.predicate));
        plan = Arc::unwrap_or_clone(filter.input);
    }
    match plan {
        LogicalPlan::Join(join) => into_join(join, conditions, moved, allowance),
        LogicalPlan::TableScan(mut scan) if Reference::of(&scan).is_some() && scan.fetch.is_none() => {
            // They only rule out segments there, so the filter stays.
            let known = conditions.iter().filter(|it| may_move(it) && subqueries(it).is_empty());
            scan.filters = scan.filters.iter().chain(known).unique().cloned().collect();
            filtered(LogicalPlan::TableScan(scan), conditions)
        }
        _ if conditions.is_empty() => Ok(plan),
        _ => through(plan, conditions, allowance),
    }
}

fn filtered(plan: LogicalPlan, mut conditions: Vec<Expr>) -> Result<LogicalPlan> {
    let firsts = conditions.iter().enumerate().unique_by(|(at, it)| (*it, it.is_volatile().then_some(*at)));
    conditions = firsts.map(|(_, it)| it.clone()).collect();
    match conjunction(conditions) {
        Some(all) => Filter::try_new(all, plan.into()).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

/// One that gives a new value each time must be asked of just the rows for which it was written. So must an ASOF JOIN's inequality.
fn may_move(condition: &Expr) -> bool {
    !condition.is_volatile() && !condition.contains_outer() && asof::marked(condition).is_none()
}

pub fn subqueries(expr: &Expr) -> Vec<&Subquery> {
    let mut found = Vec::new();
    let _ = expr.apply(|node| {
        found.extend(match node {
            Expr::ScalarSubquery(it) => Some(it),
            Expr::Exists(it) => Some(&it.subquery),
            Expr::InSubquery(it) => Some(&it.subquery),
            Expr::SetComparison(it) => Some(&it.subquery),
            _ => None,
        });
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// Those that its subqueries take from the row.
pub fn outer_columns(expr: &Expr) -> Vec<&Column> {
    let references = subqueries(expr).into_iter().flat_map(|it| &it.outer_ref_columns);
    references
        .filter_map(|it| if let Expr::OuterReferenceColumn(_, it) = it { Some(it) } else { None })
        .collect()
}

/// For any step but a join. A condition passes only if it can be put to all of the step's inputs.
fn through(plan: LogicalPlan, conditions: Vec<Expr>, allowance: &mut Allowance) -> Result<LogicalPlan> {
    let sources = plan.inputs().into_iter().map(|input| sources(&plan, input)).collect::<Option<Vec<_>>>();
    let Some(sources) = sources.filter(|it| !it.is_empty()) else { return filtered(plan, conditions) };
    let (mut below, mut kept) = (vec![Vec::new(); sources.len()], Vec::new());
    let (schema, mut conditions) = (plan.schema(), conditions.into_iter());
    for condition in conditions.by_ref() {
        // One that stays, such as a HAVING, may guard those after it.
        let is_guarded = !kept.is_empty() && may_fail(&condition);
        if is_guarded || !sources.iter().all(|sources| passes(&condition, schema, sources)) {
            kept.push(condition);
            continue;
        }
        let terms = sources.iter().map(|sources| {
            bulk::terms_with(&condition, &|part| source(part.try_as_col()?, schema, sources).map(bulk::terms))
        });
        if !allowance.spend(terms.fold(0, usize::saturating_add).saturating_sub(bulk::terms(&condition))) {
            kept.push(condition);
            break;
        }
        for (below, sources) in below.iter_mut().zip(&sources) {
            below.push(rewritten(&condition, schema, sources)?);
        }
    }
    // The one that was too large may guard these.
    kept.extend(conditions);
    let mut below = below.into_iter();
    let plan =
        plan.map_children(|input| filtered(input, below.next().unwrap_or_default()).map(Transformed::yes));
    filtered(plan?.data, kept)
}

/// For each of a step's first columns, what it is in `input`, if a condition on it may be put there instead.
fn sources(step: &LogicalPlan, input: &LogicalPlan) -> Option<Vec<Option<Expr>>> {
    let columns = || input.schema().columns().into_iter().map(Expr::Column);
    let computed = |exprs: &[Expr]| exprs.iter().map(|it| Some(it.clone().unalias_nested().data)).collect();
    match step {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => Some(columns().map(Some).collect()),
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => Some(columns().map(Some).collect()),
        LogicalPlan::Projection(it) => Some(computed(&it.expr)),
        // A grand total has its row even if nothing is summed.
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [] | [Expr::GroupingSet(_), ..]) => {
            it.group_expr.iter().all_unique().then(|| computed(&it.group_expr))
        }
        LogicalPlan::Window(it) => {
            let divides = |column: &Expr| {
                it.window_expr.iter().all(|call| {
                    matches!(call.clone().unalias(), Expr::WindowFunction(it) if it.params.partition_by.contains(column))
                })
            };
            Some(columns().map(|column| divides(&column).then_some(column)).collect())
        }
        _ => None,
    }
}

fn source<'a>(column: &Column, schema: &DFSchema, sources: &'a [Option<Expr>]) -> Option<&'a Expr> {
    sources.get(schema.maybe_index_of_column(column)?)?.as_ref()
}

fn passes(condition: &Expr, schema: &DFSchema, sources: &[Option<Expr>]) -> bool {
    let is_free = |expr: &Expr| may_move(expr) && outer_columns(expr).is_empty();
    is_free(condition)
        && condition.column_refs().into_iter().all(|it| source(it, schema, sources).is_some_and(is_free))
}

fn rewritten(condition: &Expr, schema: &DFSchema, sources: &[Option<Expr>]) -> Result<Expr> {
    let replace = |node: Expr| match node.try_as_col().and_then(|it| source(it, schema, sources)) {
        Some(source) => Ok(Transformed::yes(source.clone())),
        None => Ok(Transformed::no(node)),
    };
    condition.clone().transform_up(replace).data()
}

fn into_join(
    mut join: Join,
    conditions: Vec<Expr>,
    moved: Moved,
    allowance: &mut Allowance,
) -> Result<LogicalPlan> {
    use JoinType::*;
    // Which sides may lose the rows that fail a condition of the WHERE, and which those that fail one of the ON.
    let (for_where, for_on) = match join.join_type {
        Inner => ([true, true], [true, true]),
        _ if join.null_aware => ([true, false], [false, false]),
        LeftSemi => ([true, false], [true, true]),
        RightSemi => ([false, true], [true, true]),
        Left | LeftAnti | LeftMark => ([true, false], [false, true]),
        Right | RightAnti | RightMark => ([false, true], [true, false]),
        Full => ([false, false], [false, false]),
    };
    let schemas = [join.left.schema().clone(), join.right.schema().clone()];
    let reads_only = |side: usize, condition: &Expr| {
        let is_its = |column| schemas[side].has_column(column) && !schemas[1 - side].has_column(column);
        may_move(condition) && condition.column_refs().into_iter().chain(outer_columns(condition)).all(is_its)
    };
    let (mut below, mut between, mut above) = ([Vec::new(), Vec::new()], Vec::new(), Vec::new());
    let on = join.filter.take().into_iter().flat_map(split_conjunction_owned).map(|it| (it, true));
    for (condition, is_on) in on.chain(conditions.into_iter().map(|it| (it, false))) {
        // A selected subquery may guard those after it. They wait for it only once the query has failed, since that is slower.
        if moved == Moved::Safe && join.join_type == LeftMark && !above.is_empty() && may_fail(&condition) {
            above.push(condition);
            continue;
        }
        let mut open = (0..2).filter(|&side| if is_on { for_on[side] } else { for_where[side] });
        if let Some(side) = open.clone().find(|&side| reads_only(side, &condition)) {
            below[side].push(condition);
            continue;
        }
        for side in &mut open {
            let implied = implied(&condition, &|part| is_plain(part) && reads_only(side, part));
            below[side].extend(implied.filter(|it| allowance.spend(bulk::terms(it))));
        }
        let is_between = match join.join_type {
            Inner => subqueries(&condition).is_empty() && (is_on || may_move(&condition)),
            _ => is_on,
        };
        if is_between { between.push(condition) } else { above.push(condition) }
    }
    if join.null_equality == NullEquality::NullEqualsNothing {
        let stated = between.iter().filter_map(|condition| match condition {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => Some((&**left, &**right)),
            _ => None,
        });
        let keys = join.on.iter().map(|(a, b)| (a, b)).chain(stated).flat_map(|(a, b)| [(a, b), (b, a)]);
        for (from, to) in keys.filter(|(a, b)| a.try_as_col().is_some() && b.try_as_col().is_some()) {
            for side in (0..2).filter(|&side| for_on[side] && reads_only(side, to)) {
                let carried = below[1 - side].iter().filter_map(|it| carried(it, from, to, allowance));
                let carried = carried.collect_vec();
                below[side].extend(carried);
            }
        }
    }
    let [left, right] = below;
    join.left = filtered(Arc::unwrap_or_clone(join.left), left)?.into();
    join.right = filtered(Arc::unwrap_or_clone(join.right), right)?.into();
    join.filter = conjunction(between);
    filtered(LogicalPlan::Join(join), above)
}

/// Whether it only compares a column with constants, and so cannot fail.
fn is_plain(condition: &Expr) -> bool {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            is_comparison(*op) && left.try_as_col().is_some() && right.as_literal().is_some()
        }
        Expr::InList(it) => {
            it.expr.try_as_col().is_some() && it.list.iter().all(|it| it.as_literal().is_some())
        }
        _ => false,
    }
}

/// A weaker condition that is made only of the `wanted` parts of an OR.
fn implied(condition: &Expr, wanted: &dyn Fn(&Expr) -> bool) -> Option<Expr> {
    let alternatives = split_binary(condition, Operator::Or);
    let part = |it: &Expr| conjunction(split_conjunction(it).into_iter().filter(|it| wanted(it)).cloned());
    alternatives.into_iter().map(part).reduce(|a, b| Some(a?.or(b?)))?
}

/// What a plain condition on one key says of its partner's.
fn carried(condition: &Expr, from: &Expr, to: &Expr, allowance: &mut Allowance) -> Option<Expr> {
    let (Expr::BinaryExpr(BinaryExpr { left: key, .. }) | Expr::InList(InList { expr: key, .. })) = condition
    else {
        return None;
    };
    if **key != *from
        || !is_plain(condition)
        || !allowance.spend(bulk::terms(condition).max(TERMS_A_CONDITION))
    {
        return None;
    }
    let partner = |part: Expr| Ok(Transformed::yes(if part == *from { to.clone() } else { part }));
    condition.clone().map_children(partner).data().ok()
}
