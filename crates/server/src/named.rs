//! The groups that a [wrapper](crate::wrapper) names. An estimate will not do while it lacks one, since that may be a small
//! group that the sample has not met. `lane IN (1, 2) AND month > 5` names two: lane 1 after May, and lane 2 after May.

use ballpark_error::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, Projection, lit};
use itertools::Itertools;

/// Beyond so many, one is taken to be lacking.
const MOST_NAMED: usize = 1024;

/// A plan with a column for each group that `step` names, which is true in some row if that group is there.
pub fn search(step: &LogicalPlan, is_of_keys: &dyn Fn(&Expr) -> bool) -> Result<Option<LogicalPlan>> {
    let [input] = step.inputs()[..] else { return Ok(None) };
    let mut named = Vec::new();
    step.apply_expressions(|expr| {
        expr.apply(|part| {
            if let Expr::Case(case) = part
                && let Some(key) = case.expr.as_deref().filter(|key| is_of_keys(key))
            {
                named.extend(case.when_then_expr.iter().map(|(value, _)| key.clone().eq(*value.clone())));
            }
            let Some(tests) = alternatives(part, is_of_keys) else { return Ok(TreeNodeRecursion::Continue) };
            named.extend(tests);
            Ok(TreeNodeRecursion::Jump)
        })
    })?;
    if named.is_empty() {
        return Ok(None);
    }
    let columns =
        unless_many(named.into_iter()).into_iter().enumerate().map(|(at, it)| it.alias(at.to_string()));
    Ok(Some(LogicalPlan::Projection(Projection::try_new(columns.collect(), input.clone().into())?)))
}

/// The ways to pass a test, if it names any value of a key.
fn alternatives(test: &Expr, is_of_keys: &dyn Fn(&Expr) -> bool) -> Option<Vec<Expr>> {
    let of = |test| alternatives(test, is_of_keys);
    match test {
        Expr::InList(among) if !among.negated && is_of_keys(test) => {
            Some(among.list.iter().map(|value| Expr::clone(&among.expr).eq(value.clone())).collect())
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, left, right }) => {
            [of(left), of(right)].into_iter().flatten().reduce(|a, b| [a, b].concat())
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, left, right }) => {
            let whole = |side: &Expr| vec![if is_of_keys(side) { side.clone() } else { lit(true) }];
            let (a, b) = Some((of(left), of(right))).filter(|(a, b)| a.is_some() || b.is_some())?;
            let both = a
                .unwrap_or_else(|| whole(left))
                .into_iter()
                .cartesian_product(b.unwrap_or_else(|| whole(right)));
            Some(unless_many(both.map(|(a, b)| a.and(b))))
        }
        Expr::BinaryExpr(BinaryExpr { op: Operator::Eq | Operator::IsNotDistinctFrom, .. }) => {
            is_of_keys(test).then(|| vec![test.clone()])
        }
        _ => None,
    }
}

fn unless_many(tests: impl Iterator<Item = Expr>) -> Vec<Expr> {
    let tests = tests.take(MOST_NAMED + 1).collect_vec();
    if tests.len() > MOST_NAMED { vec![lit(false)] } else { tests }
}
