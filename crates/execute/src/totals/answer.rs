//! From totals to an answer, and to what the next round should be aimed at.

use std::collections::BTreeMap;

use arrow::array::Array;
use ballpark_error::{Error, Result};
use ballpark_estimate::{
    Estimator, OneSided, Sample, Sampling, TwoSided, UnitShape, Width, for_few_pairs, for_one_order,
};
use ballpark_finalize::{Answer, Asked, Groups, Stop};
use ballpark_plan::Side::{Left, Right};
use ballpark_plan::{KeyOfAGroup, OnlinePlan, Side, WorkerPlan};

use super::{Counts, Spread, Totals};
use crate::lineage::multiplying_sides;
use crate::numbers::Numbers;
use crate::sample::{Extent, Focus};

/// A key may have so many more units on a sampled side than the sample suggests: the rule of three.
const UNSEEN_UNITS: f64 = 3.0;
const WHOLE_GROUPS: &str = "The stop waits, since each of these groups is read whole or not at all, and larger ones may not have been met.";

/// A value of the focus column that has a group which may be among the largest.
#[derive(Clone, Copy, Debug)]
pub struct Contender {
    pub value: i64,
    /// The worst relative half-width of those groups.
    pub error: Option<Width>,
    /// Whether none of them is among the largest by its estimate.
    pub is_rival: bool,
    /// Of all joined rows, those that have this value.
    pub share: f64,
}

/// Where the variance of a shuffled join comes from.
#[derive(Clone, Copy, Debug)]
pub struct Blame {
    /// For the largest groups, the part that is due to sampling the left side.
    pub left_share: f64,
    /// How many partners a left row has met, on average.
    pub partners: f64,
}

/// How far a shuffled join has come.
#[derive(Clone, Copy)]
pub struct Rectangle {
    /// The share of its right side that has been read.
    pub right: f64,
    /// For each side, over how many owners the rows of a key may be spread.
    pub owners: [u32; 2],
    /// What [unsought outliers](WorkerPlan::unsought_outliers) add to a right key at most, once that side is whole.
    pub right_excess: f32,
}

impl Totals {
    /// The answer once exactly `extent` is merged, which is at least one pair. With it come the values that
    /// the next round could be focused on: none if they are too many.
    pub fn answer(
        &self,
        plan: &OnlinePlan,
        (sampling, extent): (Sampling, &Extent),
        asked: &Asked,
        stop: Stop,
    ) -> Result<(Answer, Vec<Contender>)> {
        let groups = self.read(&plan.worker_plan, extent.pairs == sampling.pairs())?;
        if extent.pairs == sampling.pairs() {
            return Ok((plan.finish.exact(&groups, stop)?, Vec::new()));
        }
        let Spread::OneSide(moments) = &self.spread else { return Err(Error::bug("two sides were sampled")) };
        // A group within one key is read whole or not at all, unless that key is split.
        let is_whole = |group: usize| match plan.key_of_a_group {
            Some(KeyOfAGroup::Grouped(key)) if groups.keys[key].is_null(group) => false,
            Some(_) => !moments.has_split_keys(group),
            None => false,
        };
        let values = self.focus_values(plan, &groups)?;
        let fraction = |(group, &value)| match is_whole(group) {
            true => 1.0,
            false => f64::from(extent.of(value)) / f64::from(sampling.pairs()),
        };
        let driver = plan.worker_plan.rows.driver();
        let sample = OneSided {
            moments,
            distributions: &self.distributions,
            counted: &self.measures.floats(self.groups(), |at| self.measures.sums.numbers(at)),
            fractions: &values.iter().enumerate().map(fraction).collect::<Vec<_>>(),
            limits: &plan.limits.given(&self.counts[driver].spans),
            unit: UnitShape {
                rows: self.counts[driver].unit_rows.into(),
                partners: self.partners_but_in(&plan.worker_plan, &[driver]),
            },
            sizes: Default::default(),
        };
        let pairs = extent.furthest() * sampling.partitions;
        let mut answer = estimate(plan, &groups, &sample, pairs, asked, stop)?;
        let is_named = |key| asked.interest.as_ref().is_some_and(|it| it.names_key(&plan.finish, key));
        let are_keys = matches!(plan.key_of_a_group, Some(KeyOfAGroup::Grouped(key)) if !is_named(key));
        // However certain such a group is, those that have not been met may be larger.
        if are_keys && answer.deciding.iter().any(|&group| is_whole(group as usize)) {
            (answer.error, answer.toward) = (None, None);
            answer.caveats.extend(asked.until.map(|_| WHOLE_GROUPS.into()));
        }
        if let Some(margins) = self.replicates.as_deref() {
            let fractions = &sample.fractions.iter().map(|&left| [left, 1.0]).collect::<Vec<_>>();
            let (limits, units) = (sample.limits, [sample.unit; 2]);
            let read = TwoSided { margins, fractions, limits, units, blame: Default::default() };
            let fraction = [f64::from(extent.pairs) / f64::from(sampling.pairs()), 1.0];
            let sample = Sample::new(&read, fraction, self.distributions.clone());
            answer.sampled = Some(plan.sampled(&groups, sample, pairs, stop)?.into());
        }
        let contenders = contenders(&answer, &values, &sample).unwrap_or_default();
        Ok((answer, contenders))
    }

    /// The same for a shuffled join, of whose left side `extent` has been read.
    pub fn answer_rectangle(
        &self,
        plan: &OnlinePlan,
        (sampling, extent, rectangle): (Sampling, &Extent, Rectangle),
        asked: &Asked,
        stop: Stop,
    ) -> Result<(Answer, Vec<Contender>, Option<Blame>)> {
        let groups = self.read(&plan.worker_plan, extent.pairs == sampling.pairs())?;
        if extent.pairs == sampling.pairs() {
            return Ok((plan.finish.exact(&groups, stop)?, Vec::new(), None));
        }
        let (Spread::TwoSides(margins), Some((_, right))) = (&self.spread, plan.worker_plan.shuffled())
        else {
            return Err(Error::bug("one side was sampled"));
        };
        let values = self.focus_values(plan, &groups)?;
        let fractions = |value| [f64::from(extent.of(value)) / f64::from(sampling.pairs()), rectangle.right];
        let inputs = [plan.worker_plan.rows.driver(), right.rows.driver()];
        // What one key weighs on a side is known only from the sample of that side.
        let heaviest = [Left, Right].map(|side| {
            let (Counts { unit_rows, key_rows, excess, .. }, fraction) =
                (self.counts[inputs[side]], fractions(None)[side]);
            let unseen = if fraction < 1.0 { UNSEEN_UNITS * f64::from(unit_rows) } else { 0.0 };
            let seen = f64::from(key_rows) * f64::from(rectangle.owners[side]);
            ((seen + unseen) / fraction).max(1.0) + f64::from(excess + [0.0, rectangle.right_excess][side])
        });
        let unit = |side: Side, other: Side| UnitShape {
            rows: self.counts[inputs[side]].unit_rows.into(),
            partners: heaviest[other] * self.partners_but_in(&plan.worker_plan, &inputs),
        };
        let sample = TwoSided {
            margins,
            fractions: &values.iter().copied().map(fractions).collect::<Vec<_>>(),
            limits: &plan.limits.given(&self.counts[inputs[Left]].spans),
            units: [unit(Left, Right), unit(Right, Left)],
            blame: Default::default(),
        };
        let pairs = extent.furthest() * sampling.partitions;
        let mut answer = estimate(plan, &groups, &sample, pairs, asked, stop)?;
        if plan.worker_plan.keeps_replicates {
            let sample = Sample::new(&sample, fractions(None), Vec::new());
            answer.sampled = Some(plan.sampled(&groups, sample, pairs, stop)?.into());
        }
        let contenders = contenders(&answer, &values, &sample).unwrap_or_default();
        let joined: f64 = Numbers::of(&groups.measures[0])?.floats().iter().sum();
        let partners = joined / self.counts[inputs[Left]].passed as f64;
        Ok((answer, contenders, sample.left_share().map(|left_share| Blame { left_share, partners })))
    }

    /// What an ordinary row's partners can weigh, in the joins with all other inputs together.
    fn partners_but_in(&self, worker_plan: &WorkerPlan, inputs: &[usize]) -> f64 {
        let others = self.counts.iter().enumerate().filter(|(input, _)| !inputs.contains(input));
        let repeats_rows = |input: usize| {
            worker_plan
                .lookups
                .iter()
                .any(|it| it.rows.driver() == input && !multiplying_sides(&it.rows).is_empty())
        };
        others.map(|(input, counts)| counts.key_weight(repeats_rows(input))).product()
    }

    /// Each group's value of the column that the query can be focused by.
    fn focus_values(&self, plan: &OnlinePlan, groups: &Groups) -> Result<Vec<Option<i64>>> {
        // A value that is read to its end would claim certainty for sums that only lead toward the answer.
        let focus = Focus::of(&plan.worker_plan).filter(|_| plan.second_pass.is_none());
        focus.map_or_else(|| Ok(vec![None; self.groups()]), |focus| focus.values(&groups.keys))
    }
}

/// From so many `pairs`, over all partitions.
fn estimate(
    plan: &OnlinePlan,
    groups: &Groups,
    sample: &dyn Estimator,
    pairs: u32,
    asked: &Asked,
    stop: Stop,
) -> Result<Answer> {
    let confidence = if plan.is_scattered() { asked.confidence } else { for_one_order(asked.confidence) };
    let asked = Asked { confidence: for_few_pairs(confidence, pairs), ..asked.clone() };
    plan.finish.estimate(groups, sample, &asked, stop)
}

fn contenders(answer: &Answer, values: &[Option<i64>], sample: &dyn Estimator) -> Option<Vec<Contender>> {
    let mut errors = BTreeMap::<i64, Contender>::new();
    for &(group, error) in &answer.contenders {
        let value = values[group as usize]?;
        let worst = errors.entry(value).or_insert(Contender { value, error, is_rival: true, share: 0.0 });
        worst.error = worst.error.zip(error).map(|(a, b)| a.zip(b, f64::max));
        worst.is_rival &= !answer.deciding.contains(&group);
    }
    let mut all = 0.0;
    for (group, value) in values.iter().enumerate() {
        let rows = sample.total(group, 0);
        all += rows;
        if let Some(contender) = value.and_then(|value| errors.get_mut(&value)) {
            contender.share += rows;
        }
    }
    errors.values_mut().for_each(|contender| contender.share /= all);
    Some(errors.into_values().collect())
}
