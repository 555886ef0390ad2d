//! Expressions that can make a row far larger than the rest, out of stored values that are all ordinary.
//!
//! No load can list such rows, and until one is sampled nothing hints at them. But the query's text and the
//! columns' ranges do, so the planner warns the estimator.

use ballpark_estimate::Tail;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Case, Expr, Operator};
use itertools::Itertools;

use super::scope::{Scope, branches, scale_of};
use crate::dialect::arithmetic;

/// Rare rows that are so many times larger than the rest can outweigh all that a sample has seen.
const LOPSIDED: f64 = 16.0;

#[derive(Clone, Copy, Debug)]
pub enum Surprise {
    /// One branch of a CASE dwarfs another. Any number of rows may take it, and add up to this much each.
    Branch { most: f64 },
    /// In at least one row, a divisor is so many times smaller than its mean.
    Divisor { times: f64 },
}

impl Surprise {
    /// `value` is summed in units of so many digits after the point.
    pub(super) fn within(value: &Expr, scale: u32, scope: &Scope) -> Vec<Self> {
        let mut surprises = Vec::new();
        let _ = value.apply(|expr| {
            surprises.extend(match (expr, arithmetic(expr)) {
                (Expr::Case(case), _) if is_lopsided(case, scope) => {
                    size(value, scope).map(|most| Self::Branch { most: most * 10f64.powi(scale as i32) })
                }
                (_, Some((_, Operator::Divide, divisor))) => shrinkage(divisor, scope)
                    .filter(|&times| times > LOPSIDED)
                    .map(|times| Self::Divisor { times }),
                _ => None,
            });
            Ok(TreeNodeRecursion::Continue)
        });
        surprises
    }
}

fn size(expr: &Expr, scope: &Scope) -> Option<f64> {
    scope.span(expr).map(|(low, high)| low.abs().max(high.abs()))
}

fn is_lopsided(case: &Case, scope: &Scope) -> bool {
    let sizes = branches(case).filter_map(|value| size(value, scope)).filter(|&size| size > 0.0);
    sizes.minmax().into_option().is_some_and(|(least, most)| most > LOPSIDED * least)
}

/// A stored column's mean over its least value. `None` unless all are positive, since a range that holds zero
/// does not say how near the other values come.
fn shrinkage(divisor: &Expr, scope: &Scope) -> Option<f64> {
    if let Expr::Cast(cast) = divisor {
        return shrinkage(&cast.expr, scope);
    }
    let ((input, column), (least, _)) = (scope.stored(divisor)?, scope.span(divisor)?);
    let mut all = Tail::default();
    scope
        .facts(input)
        .segments
        .iter()
        .filter_map(|it| it.info.columns[column].tail)
        .for_each(|tail| all += tail);
    let unit = 10f64.powi(scale_of(&scope.type_of(divisor)).unwrap_or(0) as i32);
    (least > 0.0).then(|| all.centre() / unit / least)
}
