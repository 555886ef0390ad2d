//! Which groups may yet enter an answer, or leave it.
//!
//! HAVING, QUALIFY, a filter over groups and a top N all pick by estimates. A large group whose estimate falls short by
//! luck is then in no row, so the widths of the rows say nothing of it. Here each group gets a [`Fate`] from its
//! intervals, and a query may stop only once the largest groups that are not ruled out are known to its tolerance.
//!
//! Under `HAVING AVG(price) > 1000`, a lane at 800 ± 50 is ruled out, and one at 1,200 ± 50 is in. One at 970 ± 200 is
//! undecided, and holds up a stop at 1%. At 995 ± 9 it is still undecided, but is as close as was asked.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::ops::Range;

use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices, partition, take};
use ballpark_error::Result;
use ballpark_estimate::{Ends, Estimator, Width};
use ballpark_sql::dialect::arithmetic;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, binary_expr};
use itertools::Itertools;

use crate::certain::ANYTHING;
use crate::delta::Cell;
use crate::formula::holds;
use crate::luck::CLEAR_LEAD;
use crate::{Asked, worse};

/// Each group costs an interval. A query that will not stop by itself has them counted only if there are no more than this.
pub const MOST_COUNTED_UNASKED: usize = 5_000;

/// The groups of which the sample cannot tell whether the exact answer has them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Undecided {
    pub groups: usize,
    /// The worst relative half-width of what decides them, among the largest groups that are not ruled out.
    pub error: Option<Width>,
}

impl Undecided {
    pub const NONE: Self = Self { groups: 0, error: Some(Width { stated: 0.0, measured: 0.0 }) };

    /// `largest` are places in `fates`, and so are their [`rivals`].
    pub(crate) fn among(fates: &[Fate], largest: &[u32], rivals: &[u32], asked: &Asked) -> Self {
        let error_of = |groups: &[u32]| {
            let errors = groups.iter().map(|&at| fates[at as usize].error().unwrap_or(Self::NONE.error));
            if groups.is_empty() { Self::NONE.error } else { asked.error_of(errors) }
        };
        Self {
            groups: fates.iter().filter_map(|it| it.error()).count(),
            error: worse(error_of(largest), error_of(&[largest, rivals].concat())),
        }
    }

    pub fn notice(self) -> Option<String> {
        match self.groups {
            0 => None,
            1 => Some("1 group is still undecided: it may yet enter this answer, or leave it.".into()),
            groups => Some(format!(
                "{groups} groups are still undecided: each may yet enter this answer, or leave it."
            )),
        }
    }
}

/// The other groups that are not ruled out, and may be as large as the last of the `largest`. Of 21 equal groups, luck decides
/// which seems the smallest, and it must not be lost by that. `doubt` is a [`size_doubt`].
pub(crate) fn rivals(fates: &[Fate], largest: &[u32], size: impl Fn(usize) -> f64, doubt: f64) -> Vec<u32> {
    let Some(least) = largest.last().map(|&at| size(at as usize)) else { return Vec::new() };
    let half_width = |size: f64| (doubt * size).sqrt();
    let may_be_as_large = |at: &usize| size(*at) + half_width(size(*at)) >= least - half_width(least);
    let largest: HashSet<_> = largest.iter().collect();
    let in_play = fates.iter().positions(|it| *it != Fate::Out);
    in_play.filter(may_be_as_large).map(|at| at as u32).filter(|at| !largest.contains(at)).collect()
}

/// The square of the half-width of a group's size, for each of its joined rows. It is about the same for all groups, and
/// for sums of them, so it is pooled over a few.
pub(crate) fn size_doubt(sample: &dyn Estimator, measures: usize, confidence: f64) -> f64 {
    const POOLED: usize = 256;
    let of_rows = Vec::from_iter((0..measures).map(|measure| f64::from(measure == 0)));
    let (mut squares, mut rows) = (0.0, 0.0);
    for group in (0..sample.groups()).step_by(sample.groups() / POOLED + 1) {
        let size = sample.total(group, 0);
        squares += sample.half_width(group, &of_rows, confidence).map_or(size, |half| half.measured).powi(2);
        rows += size;
    }
    squares / f64::max(rows, 1.0)
}

/// Whether a group will pass.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fate {
    #[default]
    In,
    Out,
    /// With the relative half-width of what decides it.
    Undecided(Option<Width>),
}

impl Fate {
    pub fn of(passes: bool) -> Self {
        if passes { Self::In } else { Self::Out }
    }

    /// Of a comparison whose two sides differ by something within these ends.
    pub fn of_comparison(op: Operator, (low, high): Ends, error: Option<Width>) -> Self {
        match [low, high, 0.0_f64.max(low).min(high)].map(|it| holds(op, it) == Some(true)) {
            [true, true, true] => Self::In,
            [false, false, false] => Self::Out,
            _ => Self::Undecided(error),
        }
    }

    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Out, _) | (_, Self::Out) => Self::Out,
            (Self::In, only) | (only, Self::In) => only,
            (Self::Undecided(a), Self::Undecided(b)) => Self::Undecided(worse(a, b)),
        }
    }

    pub fn or(self, other: Self) -> Self {
        self.opposite().and(other.opposite()).opposite()
    }

    pub fn opposite(self) -> Self {
        match self {
            Self::In => Self::Out,
            Self::Out => Self::In,
            undecided => undecided,
        }
    }

    /// Present if it is undecided.
    fn error(self) -> Option<Option<Width>> {
        if let Self::Undecided(error) = self { Some(error) } else { None }
    }
}

/// What is known of an estimate by which a group is picked.
#[derive(Clone, Copy, Default)]
pub struct Score {
    pub cell: Cell,
    /// It is NULL so far, and may stay so. The cell is of what it may be otherwise.
    pub may_be_null: bool,
    /// The worst relative half-width of the estimates that it only [restates](restated).
    pub error_within: Option<Width>,
}

/// The estimate that an expression only shifts or bends, if it does. `AVG(x) + 10000` and `LN(AVG(x))` pick the same groups as
/// `AVG(x)`, but are within a share of themselves much sooner.
pub fn restated<'a>(expr: &'a Expr, is_estimated: &dyn Fn(&Expr) -> bool) -> Option<&'a Expr> {
    let operands = match (expr, arithmetic(expr)) {
        (Expr::Cast(cast), _) => return restated(&cast.expr, is_estimated),
        (_, Some((left, _, right))) => vec![left, right],
        (Expr::Negative(value), _) => vec![&**value],
        (Expr::ScalarFunction(call), _) => call.args.iter().collect(),
        _ => return None,
    };
    let only = operands.into_iter().filter(|it| is_estimated(it)).exactly_one().ok()?;
    restated(only, is_estimated).or(Some(only))
}

impl Score {
    pub fn new(cell: Cell, may_be_null: bool) -> Self {
        Self { cell, may_be_null, error_within: Undecided::NONE.error }
    }

    /// With one more estimate that it restates.
    pub fn restating(self, estimate: &Cell) -> Self {
        Self { error_within: worse(self.error_within, estimate.relative_half_width()), ..self }
    }

    /// Wider than its interval, since every round is another chance to rule a group out by luck.
    pub fn ends(&self) -> Ends {
        let Some(value) = self.cell.value else { return ANYTHING };
        let beyond = |end: f64| value + CLEAR_LEAD * (end - value);
        (self.cell.low.map_or(ANYTHING.0, beyond), self.cell.high.map_or(ANYTHING.1, beyond))
    }

    /// If it is the difference of the two `sides` of a comparison. Its tolerance is a share of the larger of those.
    pub fn compared(&self, op: Operator, sides: [Option<f64>; 2]) -> Fate {
        let larger = sides.into_iter().flatten().map(f64::abs).reduce(f64::max);
        let error = worse(Cell { value: larger, ..self.cell }.relative_half_width(), self.error_within);
        match Fate::of_comparison(op, self.ends(), error) {
            Fate::In if self.may_be_null => Fate::Undecided(error),
            fate => fate,
        }
    }

    /// Its earliest and latest value in this order, turned so that the lesser comes first.
    fn places(&self, order: SortOptions) -> Ends {
        let (low, high) = self.ends();
        let (first, last) = if order.descending { (-high, -low) } else { (low, high) };
        match (self.may_be_null, order.nulls_first) {
            (false, _) => (first, last),
            (true, true) => (ANYTHING.0, last),
            (true, false) => (first, ANYTHING.1),
        }
    }
}

/// A predicate as AND and OR of its tests.
#[derive(Clone, Debug)]
pub enum Logic<T> {
    Test(T),
    All(Vec<Self>),
    Any(Vec<Self>),
    /// It is false or NULL.
    Fails(Box<Self>),
}

impl<T> Logic<T> {
    /// NOT is moved into the tests, because a NULL fails both a test and its opposite.
    pub fn of<E>(predicate: &Expr, test: &mut impl FnMut(Expr) -> Result<T, E>) -> Result<Self, E> {
        let mut each = |parts: Vec<Expr>| parts.iter().map(|part| Self::of(part, test)).try_collect();
        let (plain, is_negated) =
            if let Expr::Not(plain) = predicate { (&**plain, true) } else { (predicate, false) };
        let (parts, are_all) = match plain {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_logic_operator() => {
                (vec![*left.clone(), *right.clone()], *op == Operator::And)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if is_negated && let Some(op) = op.negate() => {
                return test(Expr::BinaryExpr(BinaryExpr::new(left.clone(), op, right.clone())))
                    .map(Self::Test);
            }
            Expr::InList(list) => {
                let equal = |item: &Expr| (*list.expr).clone().eq(item.clone());
                let tests = list.list.iter().map(equal).map(|it| if list.negated { !it } else { it });
                (tests.collect(), list.negated)
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let Expr::Case(case) = &**left
                    && let (None, [(when, then)], Some(otherwise)) =
                        (&case.expr, &case.when_then_expr[..], &case.else_expr)
                    && !is_negated =>
            {
                let compared = |value: &Expr| binary_expr(value.clone(), *op, *right.clone());
                let (yes, no) = ((**when).clone(), (**when).clone().is_not_true());
                (vec![yes.and(compared(then)), no.and(compared(otherwise))], false)
            }
            Expr::IsTrue(inner) | Expr::IsNotTrue(inner) | Expr::IsFalse(inner) | Expr::IsNotFalse(inner) => {
                let is_of_truth = matches!(plain, Expr::IsTrue(_) | Expr::IsNotTrue(_));
                let holds = Self::of(&if is_of_truth { *inner.clone() } else { !*inner.clone() }, test)?;
                let must_hold = matches!(plain, Expr::IsTrue(_) | Expr::IsFalse(_)) != is_negated;
                return Ok(if must_hold { holds } else { Self::Fails(holds.into()) });
            }
            Expr::Not(twice) => return Self::of(twice, test),
            _ => return test(predicate.clone()).map(Self::Test),
        };
        let parts = each(if is_negated { parts.into_iter().map(|it| !it).collect() } else { parts })?;
        Ok(if are_all != is_negated { Self::All(parts) } else { Self::Any(parts) })
    }

    /// For each of so many groups.
    pub fn fates<E>(&self, groups: usize, of: &impl Fn(&T) -> Result<Vec<Fate>, E>) -> Result<Vec<Fate>, E> {
        let (parts, of_none, both): (_, _, fn(Fate, Fate) -> Fate) = match self {
            Self::Test(test) => return of(test),
            Self::Fails(logic) => {
                return Ok(logic.fates(groups, of)?.into_iter().map(Fate::opposite).collect());
            }
            Self::All(parts) => (parts, Fate::In, Fate::and),
            Self::Any(parts) => (parts, Fate::Out, Fate::or),
        };
        parts.iter().try_fold(vec![of_none; groups], |fates, part| {
            Ok(fates.into_iter().zip(part.fates(groups, of)?).map(|(a, b)| both(a, b)).collect())
        })
    }
}

/// One key of an order, for each group.
pub enum OrderKey {
    Certain(SortColumn),
    Estimated(Vec<Score>, SortOptions),
}

/// Keeps only these `places` of an order. `fates` says at first which of the groups take part.
pub fn cut(fates: &mut [Fate], keys: &[OrderKey], places: Range<usize>) -> Result<()> {
    let scores = keys
        .iter()
        .filter_map(|key| if let OrderKey::Estimated(scores, _) = key { Some(scores) } else { None });
    let scores = scores.collect_vec();
    let spans = spans(keys, fates.len(), !scores.is_empty())?;
    // A place is a group, with whether all its keys are taken at their latest, or at their earliest.
    let by_place = |a: (usize, bool), b: (usize, bool)| {
        let value = |key: &[Ends], (group, is_latest): (usize, bool)| {
            0.0 + if is_latest { key[group].1 } else { key[group].0 }
        };
        spans
            .iter()
            .fold(Ordering::Equal, |so_far, key| so_far.then_with(|| value(key, a).total_cmp(&value(key, b))))
    };
    let sorted = |is_latest: bool, counts: fn(&Fate) -> bool| {
        fates
            .iter()
            .positions(counts)
            .map(|group| (group, is_latest))
            .sorted_by(|a, b| by_place(*a, *b))
            .collect_vec()
    };
    let (earliest, latest) = (sorted(false, |it| *it != Fate::Out), sorted(true, |it| *it == Fate::In));
    let best = |group| latest.partition_point(|&other| by_place(other, (group, false)).is_lt());
    let worst =
        |group| earliest.partition_point(|&other| by_place(other, (group, true)).is_le()).saturating_sub(1);
    // A group that OFFSET is sure to skip is in no answer, but whether it passes moves all that follow it.
    let skipped = fates
        .iter()
        .enumerate()
        .filter_map(|(group, fate)| fate.error().filter(|_| worst(group) < places.start));
    let of_skipped = skipped.fold(Undecided::NONE.error, worse);
    for (group, fate) in fates.iter_mut().enumerate().filter(|(_, fate)| **fate != Fate::Out) {
        let (best, worst) = (best(group), worst(group));
        // Any key may come to decide, since those before it may tie. With no estimate, its place depends only on whether
        // the groups before it pass.
        let errors =
            scores.iter().flat_map(|it| [it[group].cell.relative_half_width(), it[group].error_within]);
        *fate = fate.and(match () {
            () if best >= places.end || worst < places.start => Fate::Out,
            () if places.contains(&best) && places.contains(&worst) => Fate::In,
            () => Fate::Undecided(errors.fold(of_skipped, worse)),
        });
    }
    Ok(())
}

/// For each key, each group's earliest and latest value. Certain keys that follow each other are numbered as one.
fn spans(keys: &[OrderKey], groups: usize, has_estimates: bool) -> Result<Vec<Vec<Ends>>> {
    let numbered = |keys: &[SortColumn]| -> Result<Vec<Ends>> {
        Ok(runs(keys, groups, has_estimates)?.into_iter().map(|run| (run as f64, run as f64)).collect())
    };
    let (mut spans, mut certain) = (Vec::new(), Vec::new());
    for key in keys {
        match key {
            OrderKey::Certain(column) => certain.push(column.clone()),
            OrderKey::Estimated(scores, order) => {
                spans.push(numbered(&std::mem::take(&mut certain))?);
                spans.push(scores.iter().map(|score| score.places(*order)).collect());
            }
        }
    }
    spans.push(numbered(&certain)?);
    Ok(spans)
}

/// Numbers the groups in the order of these keys. Equal keys share a number only if something else will order them.
fn runs(keys: &[SortColumn], groups: usize, has_ties: bool) -> Result<Vec<usize>> {
    if keys.is_empty() {
        return Ok(if has_ties { vec![0; groups] } else { (0..groups).collect() });
    }
    let (order, mut runs) = (lexsort_to_indices(keys, None)?, vec![0; groups]);
    let sorted: Vec<_> = keys.iter().map(|key| take(&key.values, &order, None)).try_collect()?;
    for run in partition(&sorted)?.ranges() {
        run.clone()
            .for_each(|place| runs[order.value(place) as usize] = if has_ties { run.start } else { place });
    }
    Ok(runs)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int32Array;
    use datafusion::logical_expr::{col, lit};

    use super::*;

    const FALLING: SortOptions = SortOptions { descending: true, nulls_first: false };

    fn score(value: f64, half: f64) -> Score {
        let cell =
            Cell { value: Some(value), low: Some(value - half), high: Some(value + half), widening: 0.0 };
        Score::new(cell, false)
    }

    fn undecided(share: f64) -> Fate {
        Fate::Undecided(Some(Width::plain(share)))
    }

    #[test]
    fn a_threshold_rules_out_only_what_is_well_clear_of_it() {
        let fate =
            |mean: f64, half| score(mean - 1000.0, half).compared(Operator::Gt, [Some(mean), Some(1000.0)]);
        let fates = [fate(800.0, 50.0), fate(1200.0, 50.0), fate(970.0, 200.0), fate(940.0, 50.0)];
        assert_eq!(fates, [Fate::Out, Fate::In, undecided(0.2), undecided(0.05)]);
        assert_eq!(Score::default().compared(Operator::Gt, [None, Some(1.0)]), Fate::Undecided(None));
        assert_eq!(score(1.0, 2.0).compared(Operator::Eq, [Some(20.0), Some(19.0)]), undecided(0.1));
    }

    #[test]
    fn a_not_is_moved_into_the_tests() {
        let predicate = !(col("a").gt(lit(1)).or(col("b").in_list(vec![lit(2), lit(3)], false)));
        let logic = Logic::of(&predicate, &mut |test| Ok::<_, ()>(test.to_string())).unwrap();
        let expected = r#"All([Test("a <= Int32(1)"), All([Test("b != Int32(2)"), Test("b != Int32(3)")])])"#;
        assert_eq!(format!("{logic:?}"), expected);
    }

    #[test]
    fn a_top_two_keeps_whatever_may_overtake_the_second() {
        let scores = [score(100.0, 1.0), score(80.0, 2.0), score(50.0, 25.0), score(50.0, 1.0)];
        let mut fates = [Fate::In; 4];
        cut(&mut fates, &[OrderKey::Estimated(scores.into(), FALLING)], 0..2).unwrap();
        assert_eq!(fates, [Fate::In, undecided(0.025), undecided(0.5), Fate::Out]);
    }

    #[test]
    fn a_leader_that_may_fail_its_having_rules_nobody_out() {
        let scores = [score(100.0, 1.0), score(80.0, 2.0), score(50.0, 1.0)];
        let mut fates = [undecided(0.3), Fate::In, undecided(0.9)];
        cut(&mut fates, &[OrderKey::Estimated(scores.into(), FALLING)], 0..1).unwrap();
        assert_eq!(fates, [undecided(0.3), undecided(0.025), Fate::Out]);
    }

    #[test]
    fn an_estimate_orders_only_the_groups_that_their_keys_leave_tied() {
        let month = SortColumn { values: Arc::new(Int32Array::from(vec![2, 1, 1, 3])), options: None };
        let scores = [score(500.0, 400.0), score(10.0, 1.0), score(20.0, 1.0), Score::default()];
        let mut fates = [Fate::In; 4];
        cut(&mut fates, &[OrderKey::Certain(month), OrderKey::Estimated(scores.into(), FALLING)], 1..3)
            .unwrap();
        assert_eq!(fates, [Fate::In, Fate::In, Fate::Out, Fate::Out]);
    }

    #[test]
    fn a_later_estimate_orders_the_groups_that_an_earlier_one_leaves_tied() {
        let stars = [score(5.0, 0.0), score(5.0, 0.0), score(5.0, 0.0), score(4.0, 0.0)];
        let prices = [score(100.0, 1.0), score(80.0, 40.0), score(50.0, 1.0), score(900.0, 1.0)];
        let mut fates = [Fate::In; 4];
        cut(&mut fates, &[stars, prices].map(|it| OrderKey::Estimated(it.into(), FALLING)), 0..1).unwrap();
        assert_eq!(fates, [undecided(0.01), undecided(0.5), Fate::Out, Fate::Out]);
    }
}
