//! A full join whose pairs are then dropped, as in `a FULL JOIN b USING (k) WHERE a.id IS NULL OR b.id IS NULL`.
//!
//! Neither side can lose a key by itself, since the other's rows would be left without partners. Both lose those keys
//! that both have, and of which no row passes any part of the test.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::utils::{disjunction, split_binary, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Operator};

use super::{Link, Reducer, columns, tested};
use crate::once::{has, is_unsteady};
use crate::sieves::is_fixed;

impl Reducer {
    pub(super) fn reduce_full_joins(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|step| {
            let LogicalPlan::Filter(filter) = &step else { return Ok(Transformed::no(step)) };
            let tests = split_conjunction_owned(filter.predicate.clone());
            step.map_children(|rows| self.under(&tests, rows))
        })
        .data()
    }

    fn under(&mut self, tests: &[Expr], rows: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        match &rows {
            LogicalPlan::Projection(it) if it.expr.iter().all(|item| item.try_as_col().is_some()) => {
                return rows.map_children(|rows| self.under(tests, rows));
            }
            LogicalPlan::Join(join) if join.join_type == JoinType::Full && !has(&rows, is_unsteady) => {
                let is_by_keys = join.filter.is_none() && !join.on.is_empty();
                if is_by_keys && let Some(parts) = tests.iter().find_map(|test| by_side(test, join)) {
                    return self.without_failing_keys(join, parts).map(Transformed::yes);
                }
            }
            _ => {}
        }
        Ok(Transformed::no(rows))
    }

    fn without_failing_keys(&mut self, join: &Join, parts: [Option<Expr>; 2]) -> Result<LogicalPlan> {
        let link = Link {
            target: 0,
            source: 1,
            on: join.on.clone(),
            compared: Vec::new(),
            nulls: join.null_equality,
        };
        let (left, right) = (join.left.as_ref(), join.right.as_ref());
        let among = |keys: LogicalPlan, kind, others| {
            let on = columns(&keys).into_iter().map(|key| (key.clone(), key)).collect();
            tested(keys, &Link { on, ..link.clone() }, kind, others)
        };
        let ours = self.keys(left.clone(), &link.reversed())?;
        let mut keys = among(ours, JoinType::LeftSemi, self.keys(right.clone(), &link)?)?;
        for (part, (rows, link)) in parts.into_iter().zip([(left, link.reversed()), (right, link.clone())]) {
            let Some(part) = part else { continue };
            let passing = LogicalPlan::Filter(Filter::try_new(part, rows.clone().into())?);
            keys = among(keys, JoinType::LeftAnti, self.keys(passing, &link)?)?;
        }
        Ok(LogicalPlan::Join(Join {
            left: tested(left.clone(), &link, JoinType::LeftAnti, keys.clone())?.into(),
            right: tested(right.clone(), &link.reversed(), JoinType::LeftAnti, keys)?.into(),
            ..join.clone()
        }))
    }
}

/// A test as one of the left row or one of the right.
fn by_side(test: &Expr, join: &Join) -> Option<[Option<Expr>; 2]> {
    let is_of =
        |side: &LogicalPlan, part: &Expr| part.column_refs().iter().all(|it| side.schema().has_column(it));
    let (left, right): (Vec<_>, Vec<_>) =
        split_binary(test, Operator::Or).into_iter().cloned().partition(|part| is_of(&join.left, part));
    (!is_fixed(test) && right.iter().all(|part| is_of(&join.right, part)))
        .then(|| [left, right].map(disjunction))
}
