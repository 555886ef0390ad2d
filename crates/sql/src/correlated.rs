//! Correlated subqueries.
//!
//! DataFusion makes one a join, by lifting the conditions that name the outer row out of it. It lifts them through
//! anything, though a window, a ROLLUP or an outer join then sees other rows. So the steps that they may pass are
//! listed here, and any other is refused.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, not_impl_err};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{
    conjunction, find_out_reference_exprs, split_conjunction, split_conjunction_owned,
};
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, Filter, Join, JoinType, LogicalPlan, Operator, Projection, Subquery, lit,
};
use itertools::Itertools;

use super::marks::needs_a_mark;
use super::once;
use super::scopes::was_unnamed;
use super::totals::{Total, is_correlated_value};

/// What the names of [`name_keys`] begin with.
const KEY: &str = "#key ";
/// The table of a subquery's column, where its keys must be named since they might be taken for what is sought in it.
pub const AMONG: &str = "#among";

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Exists,
    In,
    Value,
}

/// Refuses those that are no join, after rewriting a few so that they are.
pub fn admit(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        if node.inputs().into_iter().any(is_lateral) {
            return not_impl_err!("LATERAL is not supported; write a join, or a subquery in the select list");
        }
        // A key cannot be lifted through an alias.
        if let LogicalPlan::SubqueryAlias(it) = &node
            && was_unnamed(&it.alias)
            && is_correlated(&it.input)
        {
            let columns = it.input.schema().iter().zip(it.schema.iter());
            let renamed =
                columns.map(|(old, new)| Expr::from(old).alias_qualified(new.0.cloned(), new.1.name()));
            let renamed = Projection::try_new(renamed.collect(), it.input.clone())?;
            return Ok(Transformed::yes(LogicalPlan::Projection(renamed)));
        }
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(admitted)?.update_data(|expr| name.restore(expr)))
        })?
        .transform_data(lift_out_of_join)
    })
    .data()
}

fn is_lateral(table: &LogicalPlan) -> bool {
    match table {
        LogicalPlan::SubqueryAlias(alias) => is_lateral(&alias.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

fn is_correlated(plan: &LogicalPlan) -> bool {
    !plan.all_out_ref_exprs().is_empty()
}

/// An inner join's conditions on the outer row, as a filter above it.
fn lift_out_of_join(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match node {
        // An EXISTS or an IN has become a value, which no ON can have.
        LogicalPlan::Join(Join { filter: Some(on), .. })
            if on.exists(|it| Ok(is_correlated_value(it)))? =>
        {
            refuse()
        }
        LogicalPlan::Join(mut join)
            if join.join_type == JoinType::Inner
                && join.filter.as_ref().is_some_and(Expr::contains_outer) =>
        {
            let conditions = join.filter.take().into_iter().flat_map(split_conjunction_owned);
            let (outer, inner): (Vec<_>, Vec<_>) = conditions.partition(Expr::contains_outer);
            join.filter = conjunction(inner);
            let filter =
                Filter::try_new(conjunction(outer).unwrap_or_default(), LogicalPlan::Join(join).into());
            Ok(Transformed::yes(LogicalPlan::Filter(filter?)))
        }
        other => Ok(Transformed::no(other)),
    }
}

fn admitted(mut expr: Expr) -> Result<Transformed<Expr>> {
    // What an EXISTS selects does not matter.
    if let Expr::Exists(it) = &mut expr
        && let LogicalPlan::Projection(selected) = &*it.subquery.subquery
        && selected.expr.iter().any(Expr::contains_outer)
    {
        it.subquery.subquery =
            LogicalPlan::Projection(Projection::try_new(vec![lit(true)], selected.input.clone())?).into();
        it.subquery.outer_ref_columns = it.subquery.subquery.all_out_ref_exprs();
        return Ok(Transformed::yes(admitted(expr)?.data));
    }
    let (rows, used) = match &expr {
        Expr::Exists(it) => (&it.subquery.subquery, Some(Use::Exists)),
        Expr::InSubquery(it) => (&it.subquery.subquery, Some(Use::In)),
        Expr::ScalarSubquery(it) => (&it.subquery, Some(Use::Value)),
        Expr::SetComparison(it) => (&it.subquery.subquery, None),
        _ => return Ok(Transformed::no(expr)),
    };
    if !is_correlated(rows) || used.is_some_and(|used| is_join(rows, used)) {
        return Ok(Transformed::no(expr));
    }
    // A total may have a row where a join has none, and so is asked for as a value.
    let total = Total::of(rows).filter(|it| it.can_be_lifted() && is_join(&it.aggregate.input, Use::Value));
    let Some(has_row) = total.map(|it| it.conditions.is_empty()) else { return refuse() };
    // Its conditions and its value would each draw their own random numbers.
    if !has_row && once::has(rows, once::is_volatile) {
        return refuse();
    }
    let (answer, negated) = match expr {
        Expr::ScalarSubquery(_) => return Ok(Transformed::no(expr)),
        Expr::Exists(it) => (has_a_row(&it.subquery)?, it.negated),
        Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
            let (exists, equals) = (has_a_row(&subquery)?, (*expr).eq(Expr::ScalarSubquery(subquery)));
            (if has_row { equals } else { exists.and(equals) }, negated)
        }
        _ => return refuse(),
    };
    Ok(Transformed::yes(if negated { !answer } else { answer }))
}

pub const REFUSAL: &str = "this correlated subquery is not supported; join to it, or match its rows by equalities and \
                           compare its value, as in (SELECT COUNT(*) .. WHERE k = o.k) > 5";

pub fn refuse<T>() -> Result<T> {
    not_impl_err!("{REFUSAL}")
}

/// Of a plan as it was `written`, and as the optimiser has left it. DataFusion would fail on what has not become a join, in words of its own.
pub fn require_joined(written: &LogicalPlan, optimized: &LogicalPlan) -> Result<()> {
    let was_correlated = once::has(written, LogicalPlan::contains_outer_reference);
    let check = |step: &LogicalPlan, part: &Expr| match part {
        _ if needs_a_mark(part) && matches!(step, LogicalPlan::Join(_)) => not_impl_err!(
            "EXISTS or IN (SELECT ..) in the ON of this join is not supported; select it as a column of one side first"
        ),
        _ if needs_a_mark(part) || is_correlated_value(part) => refuse(),
        Expr::OuterReferenceColumn(..) => refuse(),
        // It belongs to a query further out.
        Expr::Column(column)
            if was_correlated
                && matches!(step, LogicalPlan::Join(_) | LogicalPlan::Filter(_))
                && !step.inputs().iter().any(|rows| rows.schema().has_column(column)) =>
        {
            refuse()
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    optimized
        .apply_with_subqueries(|step| step.apply_expressions(|expr| expr.apply(|part| check(step, part))))?;
    Ok(())
}

fn has_a_row(total: &Subquery) -> Result<Expr> {
    let found = Projection::try_new(vec![lit(true).alias("#found")], total.subquery.clone())?;
    let found = Subquery { subquery: LogicalPlan::Projection(found).into(), ..total.clone() };
    Ok(Expr::ScalarSubquery(found).is_true())
}

/// Whether it has the same rows if its conditions on the outer row are asked last.
fn is_join(step: &LogicalPlan, used: Use) -> bool {
    if !is_correlated(step) {
        return true;
    }
    match step {
        LogicalPlan::Projection(it) => !it.expr.iter().any(Expr::contains_outer) && is_join(&it.input, used),
        LogicalPlan::Distinct(Distinct::All(input)) => is_join(input, used),
        LogicalPlan::Filter(it) => match Total::of(step).filter(Total::drops_empty) {
            Some(total) => only_computes(&it.input) && is_join(&total.aggregate.input, Use::Value),
            None => is_join(&it.input, used),
        },
        // DataFusion removes it, which only EXISTS cannot tell.
        LogicalPlan::Limit(it) => used == Use::Exists && it.skip.is_none() && is_join(&it.input, used),
        LogicalPlan::Aggregate(it) => {
            !it.group_expr.is_empty()
                && !it.group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_)))
                && is_join(&it.input, if it.aggr_expr.is_empty() { used } else { Use::Value })
        }
        _ => false,
    }
}

/// Whether a key can be lifted through all the steps above a total's aggregate.
fn only_computes(step: &LogicalPlan) -> bool {
    match step {
        LogicalPlan::Projection(it) => !it.expr.iter().any(Expr::contains_outer) && only_computes(&it.input),
        LogicalPlan::Filter(it) => only_computes(&it.input),
        other => matches!(other, LogicalPlan::Aggregate(_)) || !is_correlated(other),
    }
}

/// DataFusion drops a condition on the outer row that says `x = x`, though it does not hold where `x` is NULL.
fn keep_reflexive(step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let is_reflexive = |condition: &Expr| {
        matches!(condition, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if left == right && left.contains_outer())
    };
    match step {
        LogicalPlan::Filter(mut filter)
            if split_conjunction(&filter.predicate).into_iter().any(is_reflexive) =>
        {
            let conditions = split_conjunction_owned(filter.predicate).into_iter();
            let kept = conditions.map(|it| if is_reflexive(&it) { it.is_true() } else { it });
            filter.predicate = conjunction(kept).unwrap_or_default();
            Ok(Transformed::yes(LogicalPlan::Filter(filter)))
        }
        other => Ok(Transformed::no(other)),
    }
}

/// Computes, under names of their own, the keys that DataFusion would get wrong as it lifts them. It finds a key by
/// its bare name, and so may take another table's column. And for `CAST(time AS DATE) = day` it would group by `time`.
/// The casts must have been written out.
pub fn name_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Subquery(it) if needs_names(&it.subquery)? => {
            let mut count = keys_named(&it.subquery)?;
            let named = Arc::unwrap_or_clone(it.subquery).transform_up(|step| match step {
                LogicalPlan::Filter(filter) if filter.predicate.contains_outer() => {
                    with_named_keys(filter, &mut count).map(Transformed::yes)
                }
                other => Ok(Transformed::no(other)),
            });
            Ok(Transformed::yes(LogicalPlan::Subquery(Subquery { subquery: named.data()?.into(), ..it })))
        }
        other => keep_reflexive(other),
    })
    .data()
}

fn keys_named(subquery: &LogicalPlan) -> Result<usize> {
    let mut count = 0;
    subquery.apply(|step| {
        let numbers =
            step.schema().fields().iter().filter_map(|it| it.name().strip_prefix(KEY)?.parse().ok());
        count = numbers.map(|number: usize| number.saturating_add(1)).fold(count, usize::max);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(count)
}

fn needs_names(subquery: &LogicalPlan) -> Result<bool> {
    let (mut keys, mut is_grouped, mut is_among) = (Vec::new(), false, false);
    // The names that a key would meet on its way up, and those of the outer row.
    let mut others = Vec::new();
    let mut meets_its_name = false;
    subquery.apply(|step| {
        match step {
            LogicalPlan::Filter(filter) => {
                let own = keys_of(&filter.predicate);
                others.extend(find_out_reference_exprs(&filter.predicate).into_iter().filter_map(
                    |it| match it {
                        Expr::OuterReferenceColumn(_, column) => Some(column.flat_name()),
                        _ => None,
                    },
                ));
                meets_its_name |= own.iter().flat_map(Expr::column_refs).any(|key| {
                    !key.name.starts_with(KEY)
                        && (is_among || others.contains(&key.name) || others.contains(&key.flat_name()))
                });
                keys.extend(own.into_iter().map(|key| (key, is_grouped)));
            }
            LogicalPlan::Projection(it) => {
                let computed = it.schema.iter().zip(&it.expr).filter(|(_, expr)| expr.try_as_col().is_none());
                for ((table, field), _) in computed {
                    is_among |= table.is_some_and(|it| it.table() == AMONG);
                    others.push(field.name().clone());
                }
            }
            _ => is_grouped |= matches!(step, LogicalPlan::Aggregate(_)),
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let columns = keys.iter().flat_map(|(key, _)| key.column_refs()).cloned().collect_vec();
    let selected = subquery.schema().columns();
    let has_namesake =
        |key: &Column| columns.iter().chain(&selected).any(|other| other.name == key.name && other != key);
    Ok(meets_its_name
        || columns.iter().any(has_namesake)
        || keys.iter().any(|(key, is_grouped)| *is_grouped && key.try_as_col().is_none()))
}

/// What the conditions on the outer row take from the inner one: a whole side of an equality, or else columns.
/// One that takes nothing has the key TRUE.
fn keys_of(predicate: &Expr) -> Vec<Expr> {
    let keys = |condition: &Expr| {
        if is_of_outer_row(condition) {
            return vec![lit(true)];
        }
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition
            && let Ok(side) = [left, right].into_iter().filter(|side| side.any_column_refs()).exactly_one()
            && !side.contains_outer()
        {
            return vec![(**side).clone()];
        }
        condition.column_refs().into_iter().cloned().sorted().map(Expr::Column).collect()
    };
    split_conjunction(predicate)
        .into_iter()
        .filter(|it| it.contains_outer())
        .flat_map(keys)
        .unique()
        .collect()
}

fn is_of_outer_row(condition: &Expr) -> bool {
    let varies = |part: &Expr| {
        let is_subquery = needs_a_mark(part)
            || matches!(part, Expr::ScalarSubquery(it) if !it.outer_ref_columns.is_empty());
        Ok(is_subquery || part.is_volatile_node() || part.try_as_col().is_some())
    };
    condition.contains_outer() && matches!(condition.exists(varies), Ok(false))
}

fn with_named_keys(filter: Filter, count: &mut usize) -> Result<LogicalPlan> {
    let (keys, first) = (keys_of(&filter.predicate), *count);
    *count += keys.len();
    let name = |at: usize| format!("{KEY}{}", first + at);
    let named = |part: Expr| match keys.iter().position(|key| *key == part) {
        Some(at) => Ok(Transformed::yes(Expr::Column(Column::new_unqualified(name(at))))),
        None => Ok(Transformed::no(part)),
    };
    // DataFusion lifts only an equality with a column out of an aggregate.
    let conditions = split_conjunction_owned(filter.predicate).into_iter().map(|condition| {
        match is_of_outer_row(&condition) {
            true => Ok(named(lit(true))?.data.eq(condition)),
            false if condition.contains_outer() => condition.transform_down(named).data(),
            false => Ok(condition),
        }
    });
    let predicate = conjunction(conditions.collect::<Result<Vec<_>>>()?).unwrap_or_default();
    let columns = filter.input.schema().columns().into_iter().map(Expr::Column);
    let columns = columns.chain(keys.iter().enumerate().map(|(at, key)| key.clone().alias(name(at))));
    let input = LogicalPlan::Projection(Projection::try_new(columns.collect(), filter.input)?);
    Filter::try_new(predicate, input.into()).map(LogicalPlan::Filter)
}
