//! Sums of estimates that are no totals: of each lane's mean times its loads, say.
//!
//! The terms' errors mostly cancel, but their biases add up, and so does the slack of every group that was barely seen.
//! So such a sum has a narrow interval only once nearly all of its groups have a few dozen rows.
//!
//! A sum of few terms keeps each one's error apart, so that it cancels against another use of the same group. One of
//! many pools them.

use ballpark_estimate::Tangents;

use super::column::{Estimated, Quantity};
use super::frames::Frame;
use super::runs::{Fold, Runs};
use crate::certain::ANYTHING;
use crate::delta::Presence;

/// The errors of so many groups are kept apart.
const MOST_TERMS: usize = 128;
/// Each term is worked out in every round, on one thread. Beyond this many, the exact answer is there sooner.
const MOST_POOLED: usize = 200_000;
/// A bias is itself estimated, and only to the second order.
const FOR_BIAS: f64 = 1.5;

pub struct Curves {
    of: Estimated,
    is_estimated: bool,
    may_be_pooled: bool,
    /// The most that the rows which have not been seen can take from the sum, if that is known.
    unseen: Option<f64>,
    runs: Runs<Terms>,
}

#[derive(Default)]
enum Terms {
    #[default]
    None,
    Sum(Quantity),
    Unknown,
}

impl Curves {
    pub fn new(of: Estimated, is_estimated: bool, unseen: Option<f64>, frames: &[Frame]) -> Self {
        // The rows of a partition are neighbours, and share a frame unless the window slides.
        let distinct = frames.chunk_by(|a, b| a.rows == b.rows).map(|alike| alike[0].rows.len());
        let rows = frames.iter().map(|frame| frame.rows.end).max().unwrap_or(0);
        let may_be_pooled = is_estimated && distinct.sum::<usize>() <= rows.min(MOST_POOLED);
        Self { of, is_estimated, may_be_pooled, unseen, runs: Runs::default() }
    }

    pub fn sum(&self, frame: &Frame) -> Option<Quantity> {
        let is_whole = frame.missing.most == 0.0;
        let unseen = if is_whole { 0.0 } else { self.unseen? };
        let keeps_terms = is_whole && (frame.rows.len() <= MOST_TERMS || !self.may_be_pooled);
        let sum = keeps_terms.then(|| self.term_by_term(frame)).flatten().or_else(|| self.pooled(frame))?;
        let slack = sum.slack + unseen + FOR_BIAS * sum.bias.abs();
        let ends = if is_whole { sum.ends } else { ANYTHING };
        Some(Quantity { slack, stray: 0.0, bias: 0.0, ends, ..sum })
    }

    fn term_by_term(&self, frame: &Frame) -> Option<Quantity> {
        let terms = self.runs.fold(&frame.rows, |all, row| match (self.of.quantity)(row) {
            Some(member) => all.merge(&Terms::Sum(member.rounded())),
            None if self.is_estimated => *all = Terms::Unknown,
            None => {}
        });
        if let Terms::Sum(sum) = terms { Some(sum) } else { None }
    }

    fn pooled(&self, frame: &Frame) -> Option<Quantity> {
        self.may_be_pooled.then_some(())?;
        let (mut sum, mut tangents, mut strays) = (None::<Quantity>, Tangents::default(), 0.0);
        for row in frame.rows.clone() {
            let mut term = match (self.of.quantity)(row) {
                Some(term) if term.slack.is_finite() => term.rounded(),
                None if (self.of.presence)(row) == Presence::Never => continue,
                _ => return None,
            };
            tangents.add(std::mem::take(&mut term.deviation));
            (tangents.shared_terms() <= MOST_TERMS).then_some(())?;
            strays += term.stray.powi(2);
            term.slack = (term.slack - term.stray).max(0.0);
            match &mut sum {
                Some(sum) => add(sum, &term),
                None => sum = Some(term),
            }
        }
        // Strays add in squares, but for those of terms that share a group, which may all go the same way.
        let (sum, strays) = (sum?, (tangents.most_uses() as f64 * strays).sqrt());
        Some(Quantity { deviation: tangents.deviation(), slack: sum.slack + strays, ..sum })
    }
}

fn add(sum: &mut Quantity, more: &Quantity) {
    sum.deviation.add(&more.deviation, 1.0);
    (sum.value, sum.slack, sum.bias) = (sum.value + more.value, sum.slack + more.slack, sum.bias + more.bias);
    sum.is_soft = [0, 1].map(|end| sum.is_soft[end] || more.is_soft[end]);
    sum.ends = (sum.ends.0 + more.ends.0, sum.ends.1 + more.ends.1);
}

impl Fold for Terms {
    fn merge(&mut self, other: &Self) {
        match (&mut *self, other) {
            (Self::Unknown, _) | (_, Self::None) => {}
            (_, Self::Unknown) => *self = Self::Unknown,
            (Self::None, Self::Sum(first)) => *self = Self::Sum(first.clone()),
            (Self::Sum(sum), Self::Sum(more)) => add(sum, more),
        }
        if matches!(self, Self::Sum(sum) if sum.deviation.terms() > MOST_TERMS) {
            *self = Self::Unknown;
        }
    }
}
