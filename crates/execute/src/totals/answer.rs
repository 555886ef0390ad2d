//! From totals to an answer, and to what the next round should be aimed at.

use std::collections::BTreeMap;

use ballpark_error::{Error, Result};
use ballpark_estimate::{Estimator, PairedSample, Rectangle, Sampling, Width};
use ballpark_plan::{Answer, Asked, Groups, OnlinePlan, Side, Stop};

use super::{Spread, Total, Totals};
use crate::focus::{Extent, Focus, MOST_VALUES};
use crate::numbers::Numbers;
use crate::warnings::warnings;

/// A focus on more of the rows than this saves too little.
const MOST_FOCUSED_SHARE: f64 = 0.6;

/// A value of the focus column that has a group which may be among the largest.
#[derive(Clone, Copy, Debug)]
pub struct Contender {
    pub value: i64,
    /// The worst relative half-width of those groups.
    pub error: Option<Width>,
}

/// Where the variance of a shuffled join comes from.
#[derive(Clone, Copy, Debug)]
pub struct Blame {
    /// For the largest groups, the part that is due to sampling the left side.
    pub left_share: f64,
    /// How many partners a left row has met, on average.
    pub partners: f64,
}

impl Totals {
    /// The answer once exactly `extent` is merged, which is at least one pair. With it come the values that
    /// the next round could be focused on: none unless that would pay.
    pub fn answer(
        &self,
        plan: &OnlinePlan,
        (sampling, extent): (Sampling, &Extent),
        asked: &Asked,
        stop: Stop,
    ) -> Result<(Answer, Vec<Contender>)> {
        let groups = self.read(&plan.recipe)?;
        if extent.pairs == sampling.pairs() {
            return Ok((plan.finish.exact(&groups, stop)?, Vec::new()));
        }
        let floats = |total: &Total| match total {
            Total::Sum(sums) => sums.numbers().floats().into_owned(),
            Total::Extreme(_) => vec![0.0; self.groups()],
        };
        let read = &self.measures.iter().map(floats).collect::<Vec<_>>();
        let Spread::OneSide(moments) = &self.spread else { return Err(Error::bug("two sides were sampled")) };
        let values = self.focus_values(plan, &groups)?;
        let pairs_done = &values.iter().map(|&value| extent.of(value)).collect::<Vec<_>>();
        let sample = PairedSample {
            moments,
            distributions: &self.distributions,
            read,
            sampling,
            pairs_done,
            warnings: &warnings(plan, self, Side::Left),
        };
        let answer = plan.finish.estimate(&groups, &sample, asked, stop)?;
        let contenders = contenders(&answer, &values, &sample).unwrap_or_default();
        Ok((answer, contenders))
    }

    /// The same for a shuffled join, once `extent` of its left side has met this share of its right.
    pub fn answer_rectangle(
        &self,
        plan: &OnlinePlan,
        (sampling, extent, right): (Sampling, &Extent, f64),
        asked: &Asked,
        stop: Stop,
    ) -> Result<(Answer, Vec<Contender>, Option<Blame>)> {
        let groups = self.read(&plan.recipe)?;
        if extent.pairs == sampling.pairs() {
            return Ok((plan.finish.exact(&groups, stop)?, Vec::new(), None));
        }
        let Spread::TwoSides(margins) = &self.spread else { return Err(Error::bug("one side was sampled")) };
        let values = self.focus_values(plan, &groups)?;
        let left = |&value| f64::from(extent.of(value)) / f64::from(sampling.pairs());
        let fractions: Vec<_> = values.iter().map(|value| [left(value), right]).collect();
        let rectangle = Rectangle::new(
            margins,
            &fractions,
            [Side::Left, Side::Right].map(|side| warnings(plan, self, side)),
        );
        let answer = plan.finish.estimate(&groups, &rectangle, asked, stop)?;
        let contenders = contenders(&answer, &values, &rectangle).unwrap_or_default();
        let joined: f64 = Numbers::of(&groups.measures[0])?.floats().iter().sum();
        let partners = joined / self.counts[plan.recipe.rows.driver()].passed as f64;
        Ok((answer, contenders, rectangle.left_share().map(|left_share| Blame { left_share, partners })))
    }

    /// Each group's value of the column that the query can be focused by.
    fn focus_values(&self, plan: &OnlinePlan, groups: &Groups) -> Result<Vec<Option<i64>>> {
        // A value that is read to its end would claim certainty for sums that only lead toward the answer.
        let focus = Focus::of(&plan.recipe).filter(|_| plan.second_pass.is_none());
        focus.map_or_else(|| Ok(vec![None; self.groups()]), |focus| focus.values(&groups.keys))
    }
}

fn contenders(answer: &Answer, values: &[Option<i64>], sample: &dyn Estimator) -> Option<Vec<Contender>> {
    let mut errors = BTreeMap::<i64, Option<Width>>::new();
    for &(group, error) in &answer.contenders {
        let worst = errors.entry(values[group as usize]?).or_insert(error);
        *worst = worst.zip(error).map(|(a, b)| a.zip(b, f64::max));
    }
    let (mut theirs, mut all) = (0.0, 0.0);
    for (group, value) in values.iter().enumerate() {
        let rows = sample.total(group, 0);
        all += rows;
        theirs += if value.is_some_and(|value| errors.contains_key(&value)) { rows } else { 0.0 };
    }
    let pays = errors.len() <= MOST_VALUES && theirs <= MOST_FOCUSED_SHARE * all;
    pays.then(|| errors.into_iter().map(|(value, error)| Contender { value, error }).collect())
}
