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
//! made the cut. So a narrow lead is doubted too, over the runner-up or over a threshold.
//!
//! That doubt takes no account of who else was picked. Those may be far smaller groups, or the winners of other
//! partitions of a window, and their number then says nothing of this group's luck.

use arrow::array::{Array, Float64Array};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_estimate::Estimator;
use ballpark_sql::Scalar;
use ballpark_sql::columns::Columns;
use datafusion::common::ExprSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, cast};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use super::delta::Cell;
use super::formula::{Formula, Node, holds};
use super::{Aggregate, Stop, View, order};
use crate::Outline;

/// Groups within so many half-widths of each other may be equal: the winner of thousands is that far ahead.
const REACH: f64 = 2.0;
/// LIMIT picks its number whatever happens, but a group may pass a HAVING by the luck of one run in many.
const PASSING_BY_LUCK: f64 = 1.5;

/// A lead of so many half-widths owes nothing to luck.
pub const CLEAR_LEAD: f64 = 1.5;
/// No lead at all would call for an endless interval. A group is taken to be picked at least once in so many runs, or
/// once for each of its rivals. With few rivals, this makes its interval at most 1.7 times as wide.
const MOST_RUNS_FOR_A_PICK: f64 = 50.0;

/// Rows beyond those in view are doubted in bands, each of which ends so many times further down.
const SCROLLED: usize = 4;

/// How groups are picked by a number.
#[derive(Clone, Copy, Debug)]
pub enum By {
    /// A test of its sign.
    Sign,
    /// The same, of the difference of two estimates. Where that is zero a group is being compared with itself, as the
    /// least of several is, and its lead is over the nearest loser.
    Peer,
    /// A test of a rank, whose lead is over the nearest loser too.
    Rank,
    /// Any other test, whose lead is not known.
    Test,
    Order,
}

impl By {
    /// For one of the [`comparisons`].
    pub fn comparison(test: &Expr) -> Self {
        if matches!(test, Expr::InList(_)) { Self::Test } else { Self::Sign }
    }

    fn power(self) -> f64 {
        if matches!(self, Self::Order) { 1.0 } else { PASSING_BY_LUCK }
    }

    /// How much less often an interval may miss, for a group that was picked over so many with no lead that is known.
    pub fn least_odds(self, rivals: f64) -> f64 {
        MOST_RUNS_FOR_A_PICK.powf(self.power()).max(rivals).recip()
    }
}

/// Which of an estimate's rows its reader will see. To leave any out is one more pick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "`in_view` must be a number of rows")]
pub enum InView {
    #[default]
    All,
    /// The first so many, at least until the reader asks for more.
    First(usize),
    /// The `first`, if there are no more rows than `most`. Otherwise some, which are picked by their estimates in a way that is not known.
    #[serde(skip_deserializing)]
    FirstOrPicked { first: usize, most: usize },
}

impl InView {
    /// Of so many `rows` that are sent, each count of the first that must hold by themselves, in ascending order. A reader
    /// may scroll on, and the next rows are nearly as lucky: of 1,000 equal `groups`, the first 25 all lie too high.
    pub(crate) fn firsts_of(self, rows: usize, groups: usize, confidence: f64) -> Vec<usize> {
        let first = match self {
            Self::First(first) => first,
            Self::FirstOrPicked { first, most } if groups <= most => first,
            _ => return Vec::new(),
        };
        let is_lucky = |count: usize| 0 < count && (count as f64) < (1.0 - confidence) * groups as f64;
        let counts = std::iter::successors(Some(first), |&count| is_lucky(count).then(|| count * SCROLLED));
        counts.take_while(|&count| count < rows).collect()
    }

    /// The same of the last rows, which are as unlucky if all are sent. A terminal is left showing those.
    pub(crate) fn lasts_of(self, rows: usize, groups: usize, confidence: f64) -> Vec<usize> {
        let mut counts = self.firsts_of(rows, groups, confidence);
        let firsts = counts.last().copied().unwrap_or(0);
        counts.retain(|count| rows == groups && firsts + count <= rows);
        counts
    }

    /// How much less often every interval may miss, among so many rows.
    pub(crate) fn odds(self, rows: usize) -> f64 {
        match self {
            Self::FirstOrPicked { most, .. } if rows > most => By::Test.least_odds(rows as f64),
            _ => 1.0,
        }
    }
}

/// Picking groups by their size flatters their totals. It flatters a mean only as far as that errs together with the size.
#[derive(Clone, Copy)]
pub struct Confidence {
    pub of_means: f64,
    pub of_totals: f64,
}

impl Confidence {
    pub fn at_odds(self, odds: f64) -> Self {
        Self { of_means: at_odds(self.of_means, odds), of_totals: at_odds(self.of_totals, odds) }
    }
}

/// The confidence whose misses are only so many times as frequent.
pub fn at_odds(confidence: f64, odds: f64) -> f64 {
    1.0 - ((1.0 - confidence) * odds).max(1e-15)
}

/// An estimate by which groups are picked.
#[derive(Clone, Debug)]
pub struct Criterion {
    value: Scalar,
    formula: Option<Formula>,
}

/// A test that some groups may pass, or fail, by luck.
#[derive(Clone, Debug)]
pub struct Threshold {
    passes: Scalar,
    /// Groups in which this is alike could as well have fared alike.
    criterion: Criterion,
    by: By,
}

impl Criterion {
    /// `None` unless `expr` depends on aggregates.
    fn of(expr: &Expr, outline: &Outline, aggregates: &[Aggregate], scope: &Columns) -> Option<Self> {
        let value = scope.bind(expr, &outline.layout()).ok()?;
        let is_estimated = value.columns().iter().any(|&at| at >= outline.keys.len());
        is_estimated.then(|| Self { value, formula: Formula::of(expr, outline, aggregates, scope) })
    }

    /// The estimated keys of ORDER BY.
    pub fn of_order(outline: &Outline, aggregates: &[Aggregate], scope: &Columns) -> Vec<Self> {
        outline.order.iter().filter_map(|by| Self::of(&by.expr, outline, aggregates, scope)).collect()
    }

    /// NULL if it is no number.
    fn values(&self, view: &View, groups: &[u32]) -> Result<Float64Array> {
        match self.value.data_type().is_numeric() {
            true => view.floats(&self.value, groups),
            false => Ok(Float64Array::new_null(groups.len())),
        }
    }
}

impl Threshold {
    /// Those in HAVING and in ORDER BY.
    pub fn all(outline: &Outline, aggregates: &[Aggregate], scope: &Columns) -> Vec<Self> {
        let picking = outline.having.iter().chain(outline.order.iter().map(|by| &by.expr));
        let of = |(test, compared): (Expr, Expr)| {
            let criterion = Criterion::of(&compared, outline, aggregates, scope)?;
            Some(Self {
                passes: scope.bind(&test, &outline.layout()).ok()?,
                criterion,
                by: By::comparison(&test),
            })
        };
        // What is no comparison of numbers is its own criterion, by which no lead can be measured.
        let untraced = outline.having.iter().flat_map(tests_in).filter(|test| {
            !is_for_good(test) && comparisons(test, scope).first().is_none_or(|(first, _)| first != *test)
        });
        let compared = picking.flat_map(|expr| comparisons(expr, scope));
        compared.chain(untraced.map(|test| (test.clone(), test.clone()))).filter_map(of).collect()
    }
}

/// Whether a group that passes it now is sure to in the end, as an aggregate that has a value keeps one.
pub fn is_for_good(test: &Expr) -> bool {
    let may_lose_it = |node: &Expr| match node {
        Expr::ScalarFunction(call) => call.name() == "nullif",
        _ => matches!(node, Expr::Case(_) | Expr::TryCast(_)),
    };
    matches!(test, Expr::IsNotNull(_)) && test.exists(|node| Ok(may_lose_it(node))).is_ok_and(|may| !may)
}

/// The tests that AND, OR and NOT have made a predicate of.
pub fn tests_in(predicate: &Expr) -> Vec<&Expr> {
    match predicate {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
            [tests_in(left), tests_in(right)].concat()
        }
        Expr::Not(test) => tests_in(test),
        test => vec![test],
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
    let cells = |formula: Option<&Formula>| match formula {
        Some(formula) => view.cells(formula, estimator, rows, &plain),
        None => Ok(vec![Cell::default(); rows.len()]),
    };
    let mut misses = vec![1.0 - confidence; rows.len()];

    for Threshold { passes, criterion, by } in &view.finish.thresholds {
        let passes = view.floats(passes, &all)?;
        let passed = |group: u32| passes.is_valid(group as usize) && passes.value(group as usize) > 0.0;
        let (yes, no): (Vec<u32>, _) = all.iter().partition(|&&group| passed(group));
        let contest = Contest::new(criterion.values(view, &all)?, [&no, &yes], *by, view.stop)?;
        for (miss, &group, cell) in izip!(&mut misses, rows, cells(criterion.formula.as_ref())?) {
            *miss *= contest.odds(group as usize, passed(group), cell);
        }
    }

    let before_ranking = misses.clone();
    if shown.len() != passing.len() {
        let mut is_shown = vec![false; all.len()];
        shown.iter().for_each(|&group| is_shown[group as usize] = true);
        let beaten: Vec<u32> = passing.iter().copied().filter(|&group| !is_shown[group as usize]).collect();
        // A key picks only among the groups that the keys before it have left tied.
        let mut is_open = rows.iter().map(|&group| is_shown[group as usize]).collect_vec();
        let mut rank = |values, formula| -> Result<bool> {
            let contest = Contest::new(values, [&beaten, shown], By::Order, view.stop)?;
            let each = izip!(&mut is_open, &mut misses, &before_ranking, rows, cells(formula)?);
            for (is_open, miss, before, &group, cell) in each.filter(|it| *it.0) {
                *miss = miss.min(before * contest.odds(group as usize, true, cell));
                *is_open = contest.is_tied(group as usize, true);
            }
            Ok(is_open.contains(&true))
        };
        let by_size = Formula { root: Node::Aggregate(Aggregate::Count(0)), given: Vec::new() };
        if view.finish.order.is_empty() {
            rank(all.iter().map(|&group| estimator.total(group as usize, 0)).collect(), Some(&by_size))?;
        }
        for key in &view.finish.ranking {
            if !rank(key.values(view, &all)?, key.formula.as_ref())? {
                break;
            }
        }
    }
    let of_means = if view.finish.order.is_empty() { &before_ranking } else { &misses };
    let both = |(mean, total): (&f64, &f64)| Confidence { of_means: 1.0 - mean, of_totals: 1.0 - total };
    Ok(of_means.iter().zip(&misses).map(both).collect())
}

/// The groups that failed and those that passed, with their values of what picked them.
pub struct Contest {
    values: Float64Array,
    crowds: [Crowd; 2],
    by: By,
}

impl Contest {
    pub fn new(values: Float64Array, [failed, passed]: [&[u32]; 2], by: By, stop: Stop) -> Result<Self> {
        let crowds = [Crowd::new(&values, failed, stop)?, Crowd::new(&values, passed, stop)?];
        Ok(Self { values, crowds, by })
    }

    fn value(&self, group: usize) -> Option<f64> {
        self.values.is_valid(group).then(|| self.values.value(group)).filter(|value| !value.is_nan())
    }

    /// Whether a group that fared otherwise may have the same value.
    pub fn is_tied(&self, group: usize, passed: bool) -> bool {
        self.value(group).is_none_or(|value| self.crowds[usize::from(!passed)].gaps(value).contains(&0.0))
    }

    /// How much less often the intervals of a group may miss. `cell` is the interval of its value.
    pub fn odds(&self, group: usize, passed: bool, cell: Cell) -> f64 {
        let (ours, others) = (&self.crowds[usize::from(passed)], &self.crowds[usize::from(!passed)]);
        let Some(value) = self.value(group) else { return self.by.least_odds(others.size as f64) };
        let reach = cell.high.zip(cell.low).map(|(high, low)| REACH * (high - low) / 2.0);
        let rivals = others.near(value, reach);
        let of_crowd = (ours.near(value, reach).max(1.0) / rivals).min(1.0).powf(self.by.power());

        let gaps = match self.by {
            By::Sign | By::Peer if value > 0.0 => [value, f64::INFINITY],
            By::Sign | By::Peer if value < 0.0 => [f64::INFINITY, -value],
            By::Sign | By::Test => [0.0; 2],
            By::Peer | By::Rank | By::Order => others.gaps(value),
        };
        let side = |end: Option<f64>| end.zip(cell.value).map_or(f64::INFINITY, |(end, at)| (end - at).abs());
        let leads = gaps.into_iter().zip([cell.low, cell.high].map(side)).map(|(gap, side)| gap / side);
        // Given the pick, its estimate is a normal that is cut off where it would have lost. The power stays just under
        // the tail that is left. A NaN is a side with nothing to lose to, or no room to err.
        let of_lead = (leads.fold(CLEAR_LEAD, f64::min) / CLEAR_LEAD).powi(4);
        of_crowd.min(of_lead.max(self.by.least_odds(rivals)))
    }
}

/// Some groups' values of a criterion.
struct Crowd {
    /// In order.
    known: Vec<f64>,
    size: usize,
}

impl Crowd {
    fn new(values: &Float64Array, groups: &[u32], stop: Stop) -> Result<Self> {
        let known = groups.iter().filter(|&&group| values.is_valid(group as usize));
        let mut values: Vec<f64> = known.map(|&group| values.value(group as usize)).collect();
        values.retain(|value| !value.is_nan());
        Ok(Self { known: order::first(values, usize::MAX, f64::total_cmp, stop)?, size: groups.len() })
    }

    /// How far it is down to the nearest of them, and up.
    fn gaps(&self, value: f64) -> [f64; 2] {
        let below = self.known[..self.known.partition_point(|&other| other <= value)].last();
        let above = self.known.get(self.known.partition_point(|&other| other < value));
        [below, above].map(|other| other.map_or(f64::INFINITY, |other| (value - other).abs()))
    }

    /// With no reach, nothing can be told apart.
    fn near(&self, value: f64, reach: Option<f64>) -> f64 {
        let Some(reach) = reach else { return self.known.len() as f64 };
        let before = |edge: f64| self.known.partition_point(|&other| other < edge);
        before(value + reach).saturating_sub(before(value - reach)) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For the first of those that passed.
    fn odds(failed: &[f64], passed: &[f64], half: f64, by: By) -> f64 {
        let (value, all) = (passed[0], Vec::from_iter(0..(passed.len() + failed.len()) as u32));
        let (yes, no) = all.split_at(passed.len());
        let contest = Contest::new([passed, failed].concat().into(), [no, yes], by, &|| Ok(())).unwrap();
        let cell =
            Cell { value: Some(value), low: Some(value - half), high: Some(value + half), widening: 0.0 };
        contest.odds(0, true, cell)
    }

    #[test]
    fn a_group_that_is_shown_only_when_it_is_too_high_is_still_covered() {
        use rand::{SeedableRng, rngs::StdRng};
        use rand_distr::{Distribution, StandardNormal};
        use statrs::distribution::{ContinuousCDF, Normal};

        let (mut random, normal) = (StdRng::seed_from_u64(1), Normal::standard());
        for (behind, by) in
            [0.0, 1.0, 2.0, 3.0].map(|it| (it, By::Order)).into_iter().chain([(1.7, By::Sign)])
        {
            let (mut shown, mut missed) = (0.0, 0.0);
            for _ in 0..100_000 {
                let [error, rival]: [f64; 2] = [(); 2].map(|()| StandardNormal.sample(&mut random));
                let rival = Vec::from_iter(matches!(by, By::Order).then_some(rival));
                if error - behind > rival.first().copied().unwrap_or(0.0) {
                    let miss = 0.05 * odds(&rival, &[error - behind], 1.96, by);
                    shown += 1.0;
                    missed += f64::from(error.abs() > normal.inverse_cdf(1.0 - miss / 2.0));
                }
            }
            assert!(missed / shown < 0.05, "{missed} of {shown}, at {behind} standard errors behind");
        }
    }

    #[test]
    fn only_a_winner_from_a_crowd_is_doubted() {
        assert_eq!(odds(&[100.0; 390], &[101.0; 10], 1.0, By::Order), 10.0 / 390.0);
        assert_eq!(odds(&[100.0; 390], &[150.0, 101.0], 1.0, By::Order), 1.0);
    }

    #[test]
    fn other_winners_do_not_excuse_a_narrow_lead() {
        assert_eq!(odds(&[100.0; 390], &[100.1; 5000], 1.0, By::Order), 1.0 / 390.0);
    }
}
