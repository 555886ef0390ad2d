//! The winner's curse: a group that is shown because its estimate came out high is probably too high.
//!
//! Of 400 equal groups, ten lie above their 95% intervals, and `LIMIT 10` shows exactly those. So a group
//! that was picked from a crowd gets a higher confidence, in proportion to the crowd: with 10 picked of 400,
//! a miss is allowed 10 / 390 as often, which is 99.87%.
//!
//! The crowd is only the groups that the sample cannot tell from this one. A clear winner has none, and is
//! not widened. HAVING, LIMIT and `max_rows` all pick.
//!
//! A group needs no crowd to be lucky. The 21st largest, 2.5% behind the 20th, is shown in 20 rows only when its count
//! has come out far too high, and then its interval misses half the time. All that gives it away is that it only just
//! made the cut. So where groups are picked by size, a narrow lead is doubted too.

use arrow::array::{Array, Float64Array};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_estimate::Estimator;
use datafusion::common::ExprSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use itertools::{Itertools, izip};

use super::delta::Cell;
use super::formula::{Formula, Node, holds};
use super::{Aggregate, Stop, View, order};
use crate::Scalar;
use crate::online::{Outline, Scope};

/// Groups within so many half-widths of each other may be equal: the winner of thousands is that far ahead.
pub const REACH: f64 = 2.0;
/// LIMIT picks its number whatever happens, but a group may pass a HAVING by the luck of one run in many.
pub const PASSING_BY_LUCK: f64 = 1.5;

/// A lead of so many half-widths owes nothing to luck.
const CLEAR_LEAD: f64 = 1.5;
/// No lead at all would call for an endless interval. This makes it at most 1.7 times as wide.
const LEAST_FOR_A_LEAD: f64 = 0.02;

/// Picking groups by their size flatters their totals, but not their means.
#[derive(Clone, Copy)]
pub struct Confidence {
    pub of_means: f64,
    pub of_totals: f64,
}

/// An estimated number by which groups are picked.
#[derive(Clone, Debug)]
pub struct Criterion {
    value: Scalar,
    formula: Option<Formula>,
}

/// A comparison that some groups may pass, or fail, by luck.
#[derive(Clone, Debug)]
pub struct Threshold {
    passes: Scalar,
    /// Groups in which this is alike could as well have fared alike.
    criterion: Criterion,
}

impl Criterion {
    /// `None` unless `expr` is a number that depends on aggregates.
    fn of(expr: &Expr, outline: &Outline, aggregates: &[Aggregate], scope: &Scope) -> Option<Self> {
        let value = scope.bind(expr, &outline.layout()).ok()?;
        let is_estimated = value.columns().iter().any(|&at| at >= outline.keys.len());
        (is_estimated && value.data_type().is_numeric())
            .then(|| Self { value, formula: Formula::of(expr, outline, aggregates, scope) })
    }

    /// The estimated keys of ORDER BY, up to the first that leaves few ties for the next to break.
    pub fn of_order(outline: &Outline, aggregates: &[Aggregate], scope: &Scope) -> Vec<Self> {
        let ties = |it: &Self| {
            let root = it.formula.as_ref().map(|formula| &formula.root);
            matches!(root, None | Some(Node::Extreme { .. } | Node::Round { .. } | Node::Choice { .. }))
        };
        let keys = outline.order.iter().filter_map(|by| Self::of(&by.expr, outline, aggregates, scope));
        keys.take_while_inclusive(ties).collect()
    }
}

impl Threshold {
    /// Those in HAVING and in ORDER BY.
    pub fn all(outline: &Outline, aggregates: &[Aggregate], scope: &Scope) -> Vec<Self> {
        let picking = outline.having.iter().chain(outline.order.iter().map(|by| &by.expr));
        let of = |(test, compared): (Expr, Expr)| {
            let criterion = Criterion::of(&compared, outline, aggregates, scope)?;
            Some(Self { passes: scope.bind(&test, &outline.layout()).ok()?, criterion })
        };
        picking.flat_map(|expr| comparisons(expr, scope)).filter_map(of).collect()
    }
}

/// The comparisons of numbers in `expr`, each with a number on which its outcome depends.
pub fn comparisons(expr: &Expr, schema: &dyn ExprSchema) -> Vec<(Expr, Expr)> {
    let float = |side: &Expr| {
        side.get_type(schema).is_ok_and(|of| of.is_numeric()).then(|| cast(side.clone(), DataType::Float64))
    };
    let compared = |test: &Expr| match test {
        Expr::BinaryExpr(compare) if holds(compare.op, 0.0).is_some() => {
            Some(float(&compare.left)? - float(&compare.right)?)
        }
        Expr::InList(list) => float(&list.expr),
        _ => None,
    };
    let mut found = Vec::new();
    _ = expr.apply(|test| {
        found.extend(compared(test).map(|number| (test.clone(), number)));
        Ok(TreeNodeRecursion::Continue)
    });
    found
}

/// The confidence that each of `rows` needs for its intervals to hold as often as `confidence` says.
/// `shown` are those of the `passing` groups that the answer has room for.
pub fn confidences(
    view: &View,
    estimator: &dyn Estimator,
    rows: &[u32],
    (shown, passing): (&[u32], &[u32]),
    confidence: f64,
) -> Result<Vec<Confidence>> {
    let plain = vec![Confidence { of_means: confidence, of_totals: confidence }; rows.len()];
    let all: Vec<u32> = (0..estimator.groups() as u32).collect();
    let reaches = |formula: Option<&Formula>| -> Result<Vec<Option<f64>>> {
        let Some(formula) = formula else { return Ok(vec![None; rows.len()]) };
        let cells = view.cells(formula, estimator, rows, &plain)?;
        Ok(cells.iter().map(|cell: &Cell| Some(REACH * (cell.high? - cell.low?) / 2.0)).collect())
    };
    let mut misses = vec![1.0 - confidence; rows.len()];

    for Threshold { passes, criterion } in &view.finish.thresholds {
        let (values, passes) = (view.floats(&criterion.value, &all)?, view.floats(passes, &all)?);
        let passed = |group: u32| passes.is_valid(group as usize) && passes.value(group as usize) > 0.0;
        let (yes, no): (Vec<u32>, _) = all.iter().partition(|&&group| passed(group));
        let (yes, no) = (Crowd::new(&values, &yes, view.stop)?, Crowd::new(&values, &no, view.stop)?);
        for ((miss, &group), reach) in misses.iter_mut().zip(rows).zip(reaches(criterion.formula.as_ref())?) {
            let (ours, others) = if passed(group) { (&yes, &no) } else { (&no, &yes) };
            *miss *= ours.odds(others, values.value(group as usize), reach).powf(PASSING_BY_LUCK);
        }
    }

    let before_ranking = misses.clone();
    let by_size = Formula { root: Node::Aggregate(Aggregate::Count(0)), given: Vec::new() };
    let rankings: Vec<(Float64Array, _)> = if shown.len() == passing.len() {
        Vec::new()
    } else if view.finish.order.is_empty() {
        vec![(all.iter().map(|&group| estimator.total(group as usize, 0)).collect(), Some(&by_size))]
    } else {
        let keys = view.finish.ranking.iter();
        keys.map(|it| view.floats(&it.value, &all).map(|values| (values, it.formula.as_ref())))
            .try_collect()?
    };
    for (values, formula) in rankings {
        let mut is_shown = vec![false; all.len()];
        shown.iter().for_each(|&group| is_shown[group as usize] = true);
        let beaten: Vec<u32> = passing.iter().copied().filter(|&group| !is_shown[group as usize]).collect();
        let (winners, beaten) =
            (Crowd::new(&values, shown, view.stop)?, Crowd::new(&values, &beaten, view.stop)?);
        for (miss, before, &group, reach) in izip!(&mut misses, &before_ranking, rows, reaches(formula)?) {
            if is_shown[group as usize] {
                let value = values.value(group as usize);
                *miss = miss.min(before * winners.odds(&beaten, value, reach));
                if view.finish.order.is_empty() {
                    *miss = miss.min(before * beaten.odds_of_lead(value, reach));
                }
            }
        }
    }
    let of_means = if view.finish.order.is_empty() { &before_ranking } else { &misses };
    let both = |(mean, total): (&f64, &f64)| Confidence { of_means: 1.0 - mean, of_totals: 1.0 - total };
    Ok(of_means.iter().zip(&misses).map(both).collect())
}

/// Some groups' values of a criterion, in order.
pub struct Crowd(Vec<f64>);

impl Crowd {
    pub fn new(values: &Float64Array, groups: &[u32], stop: Stop) -> Result<Self> {
        let known = groups.iter().filter(|&&group| values.is_valid(group as usize));
        let mut values: Vec<f64> = known.map(|&group| values.value(group as usize)).collect();
        values.retain(|value| !value.is_nan());
        order::first(values, usize::MAX, f64::total_cmp, stop).map(Self)
    }

    /// How much less often an interval may miss, for a group that was picked by its lead over all of these. Given the
    /// pick, its estimate is a normal that is cut off at the runner-up's. The power stays just under the tail that is left.
    pub fn odds_of_lead(&self, value: f64, reach: Option<f64>) -> f64 {
        let (Some(runner_up), Some(reach)) = (self.0.last(), reach.filter(|&reach| reach > 0.0)) else {
            return 1.0;
        };
        let half_widths = (value - runner_up).abs() / (reach / REACH);
        (half_widths / CLEAR_LEAD).powi(4).clamp(LEAST_FOR_A_LEAD, 1.0)
    }

    /// With no reach, nothing can be told apart.
    fn near(&self, value: f64, reach: Option<f64>) -> f64 {
        let Some(reach) = reach else { return self.0.len() as f64 };
        let before = |edge: f64| self.0.partition_point(|&other| other < edge);
        before(value + reach).saturating_sub(before(value - reach)) as f64
    }

    /// How much less often an interval may miss, for one of ours that was picked over `others`.
    pub fn odds(&self, others: &Self, value: f64, reach: Option<f64>) -> f64 {
        (self.near(value, reach).max(1.0) / others.near(value, reach)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_that_is_shown_only_when_it_is_too_high_is_still_covered() {
        use rand::{SeedableRng, rngs::StdRng};
        use rand_distr::{Distribution, StandardNormal};
        use statrs::distribution::{ContinuousCDF, Normal};

        let (mut random, normal) = (StdRng::seed_from_u64(1), Normal::standard());
        for behind in [0.0, 1.0, 2.0, 3.0] {
            let (mut shown, mut missed) = (0.0, 0.0);
            for _ in 0..100_000 {
                let [error, rival]: [f64; 2] = [(); 2].map(|()| StandardNormal.sample(&mut random));
                if error > behind + rival {
                    let miss = 0.05 * Crowd(vec![behind + rival]).odds_of_lead(error, Some(REACH * 1.96));
                    shown += 1.0;
                    missed += f64::from(error.abs() > normal.inverse_cdf(1.0 - miss / 2.0));
                }
            }
            assert!(missed / shown < 0.05, "{missed} of {shown}, at {behind} standard errors behind");
        }
    }

    #[test]
    fn only_a_winner_from_a_crowd_is_doubted() {
        let (winners, beaten) = (Crowd([vec![101.0; 10], vec![150.0]].concat()), Crowd(vec![100.0; 390]));
        assert_eq!(winners.odds(&beaten, 101.0, Some(2.0)), 10.0 / 390.0);
        assert_eq!(winners.odds(&beaten, 150.0, Some(2.0)), 1.0);
    }
}
