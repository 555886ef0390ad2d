//! A full join whose pairs are then dropped, as in `a FULL JOIN b ON a.k = b.k WHERE a.id IS NULL OR b.id IS NULL`.
//!
//! Neither side can lose a key by itself, since the other's rows would be left without partners. Both lose those keys
//! that both have, and of which no pair gets through the filters and joins above.
//!
//! Those steps are tried on a few pairs of each key. Rows that they cannot tell apart fare alike, so one stands for all:
//! above, a row of `a` matters only by its key and by whether its id is NULL.

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinConstraint, JoinType, Result};
use datafusion::functions_window::row_number::row_number;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, ExprFunctionExt, ExprSchemable, Filter, Join, LogicalPlan, Projection, Window, cast, ident, lit,
};
use itertools::Itertools;

use super::{Link, Reducer, Region, columns, tested};
use crate::once::{has, is_unsteady};

impl Reducer {
    /// A relation of the region, without the keys that are paired in vain if it is a full join.
    pub(super) fn without_vain_keys(&mut self, region: &Region, relation: usize) -> Result<LogicalPlan> {
        let rows = &region.relations[relation];
        let tests = region.filters.iter().filter(|it| it.relation == relation).map(|it| it.expr.clone());
        let (test, asked) = (conjunction(tests), region.asked_of(relation));
        let join = match rows {
            LogicalPlan::Join(join) if join.join_type == JoinType::Full && !join.on.is_empty() => join,
            _ => return Ok(rows.clone()),
        };
        if test.is_none() && asked.is_empty() || region.relations.iter().any(|it| has(it, is_unsteady)) {
            return Ok(rows.clone());
        }
        let keys = join.on.iter().flat_map(|(left, right)| [left, right]);
        let asked = asked.into_iter().chain(keys).chain(&test).chain(&join.filter).collect_vec();
        let [left, right] =
            [&join.left, &join.right].map(|side| one_of_each_kind(side, &asked).map(Into::into));
        let (on, nulls) = (join.on.clone(), join.null_equality);
        let pairs = Join::try_new(
            left?,
            right?,
            on.clone(),
            None,
            JoinType::Inner,
            JoinConstraint::On,
            nulls,
            false,
        )?;
        let (pairs, link) =
            (LogicalPlan::Join(pairs), Link { target: 0, source: 1, on, compared: Vec::new(), nulls });

        let passing = |test| Filter::try_new(test, pairs.clone().into()).map(LogicalPlan::Filter);
        let filtered = test.map_or_else(|| Ok(pairs.clone()), passing)?;
        let kept = self.reduced_from(filtered, region, &[], (relation, None))?;
        // The rows of a pair that fails the join's own condition may come out of it alone.
        let unpaired = join.filter.clone().map(|test| passing(test.is_not_true())).transpose()?;
        let among = |keys: LogicalPlan, kind, others| {
            let on = columns(&keys).into_iter().map(|key| (key.clone(), key)).collect();
            tested(keys, &Link { on, ..link.clone() }, kind, others)
        };
        let (left, right) = (join.left.as_ref(), join.right.as_ref());
        let ours = self.keys(left.clone(), &link.reversed())?;
        let mut vain = among(ours, JoinType::LeftSemi, self.keys(right.clone(), &link)?)?;
        for needed in [kept].into_iter().chain(unpaired) {
            vain = among(vain, JoinType::LeftAnti, self.keys(needed, &link)?)?;
        }
        Ok(LogicalPlan::Join(Join {
            left: tested(left.clone(), &link, JoinType::LeftAnti, vain.clone())?.into(),
            right: tested(right.clone(), &link.reversed(), JoinType::LeftAnti, vain)?.into(),
            ..join.clone()
        }))
    }
}

impl Region {
    /// All that its joins compute from a row of this relation.
    fn asked_of(&self, relation: usize) -> Vec<&Expr> {
        let links = self.needs.iter().chain(&self.marks).chain(self.exclusions.iter().map(|(link, _)| link));
        let keys = links
            .filter(|it| it.target == relation)
            .flat_map(|link| link.on.iter().map(|it| &it.0).chain(link.compared.iter().map(|it| &it.0)));
        keys.chain(self.tests.iter().filter(|it| it.relation == relation).map(|it| &it.expr)).collect()
    }
}

/// One of the rows for each combination of values that the largest parts of `asked` take, of those that read only these rows.
fn one_of_each_kind(rows: &LogicalPlan, asked: &[&Expr]) -> Result<LogicalPlan> {
    let mut kinds = Vec::new();
    for expr in asked {
        expr.apply(|part| {
            if !part.any_column_refs() || !part.column_refs().iter().all(|it| rows.schema().has_column(it)) {
                return Ok(TreeNodeRecursion::Continue);
            }
            // A quotient tells the two zeros apart, which a partition does not.
            let is_float = part.get_type(rows.schema())?.is_floating();
            kinds.push(if is_float { cast(part.clone(), DataType::Utf8) } else { part.clone() });
            Ok(TreeNodeRecursion::Jump)
        })?;
    }
    let named = kinds.into_iter().unique().enumerate().map(|(at, kind)| kind.alias(format!("#kind {at}")));
    let with_kinds =
        Projection::try_new(columns(rows).into_iter().chain(named).collect(), rows.clone().into())?;
    let with_kinds = LogicalPlan::Projection(with_kinds);
    let kinds = columns(&with_kinds).split_off(rows.schema().fields().len());
    let place = row_number().partition_by(kinds).build()?.alias("#place");
    let numbered = LogicalPlan::Window(Window::try_new(vec![place], with_kinds.into())?);
    let is_first = ident("#place").eq(lit(1_u64));
    let firsts = LogicalPlan::Filter(Filter::try_new(is_first, numbered.into())?);
    Projection::try_new(columns(rows), firsts.into()).map(LogicalPlan::Projection)
}
