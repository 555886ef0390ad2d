//! Counts how often stated intervals hold the truth.
//!
//! The intervals of one update share their sample, so they are not independent trials. Each run gives one
//! observation: the share of its intervals that covered. Nothing is pooled across queries, moments, or
//! large and small groups, since a pool lets the many hide the few.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};

use crate::table::close;
use crate::{Interval, Question, Update};

const CONFIDENCE: f64 = 0.95;
/// With fewer runs than this a shortfall cannot be told from bad luck.
const ENOUGH_RUNS: usize = 30;
/// An interval that is narrower than this share of its estimate allows only for rounding.
const NO_WIDTH: f64 = 1e-9;

#[derive(Default)]
pub struct Coverage {
    runs: BTreeMap<String, Vec<Run>>,
    /// The cells that stated an interval, and all that were shown.
    cells: BTreeMap<String, (usize, usize)>,
}

struct Run {
    covered: f64,
    median_error: f64,
    /// For each interval that has a width, the estimate's error as a share of its reach on that side.
    reaches: Vec<f64>,
}

pub struct Verdict {
    /// The query, the moment and the size of group.
    pub label: String,
    pub runs: usize,
    pub covered: f64,
    /// The median relative half-width, which shows bounds that cover only by being useless.
    pub median_error: f64,
    /// How many times narrower the intervals could have been, and still have covered 95%. Infinite if the estimates
    /// were right, and `None` if the intervals had no width.
    pub slack: Option<f64>,
    /// Whether coverage is more than three standard errors under 95%.
    pub short: bool,
}

impl Coverage {
    /// Counts the intervals of one update. `moment` says which it was, such as "first" or "stopping".
    pub fn record(&mut self, question: &Question, moment: &str, update: &Update) {
        let (large, small): (Vec<_>, _) = question.claims(update).into_iter().partition(|claim| claim.large);
        for (size, claims) in [("large", large), ("small", small)] {
            let label = label(question, moment, size);
            let stated: Vec<_> = claims.iter().filter_map(|it| Some((it.interval?, it.truth))).collect();
            let cells = self.cells.entry(label.clone()).or_default();
            *cells = (cells.0 + stated.len(), cells.1 + claims.len());
            if stated.is_empty() {
                continue;
            }
            let hits =
                stated.iter().filter(|(interval, truth)| truth.is_some_and(|it| covers(*interval, it)));
            let run = Run {
                covered: hits.count() as f64 / stated.len() as f64,
                median_error: median(stated.iter().map(|(interval, _)| interval.error()).collect()),
                reaches: stated.iter().filter_map(|&(interval, truth)| reach(interval, truth?)).collect(),
            };
            self.runs.entry(label).or_default().push(run);
        }
    }

    /// `size` is "large" or "small". `None` if too few runs stated an interval.
    pub fn verdict(&self, question: &Question, moment: &str, size: &str) -> Option<Verdict> {
        let (label, runs) = self.runs.get_key_value(&label(question, moment, size))?;
        (runs.len() >= ENOUGH_RUNS).then(|| Verdict::new(label, runs))
    }

    /// The share of the cells shown that stated an interval. `None` if none was shown.
    pub fn stated(&self, question: &Question, moment: &str, size: &str) -> Option<f64> {
        let &(stated, shown) = self.cells.get(&label(question, moment, size))?;
        (shown > 0).then(|| stated as f64 / shown as f64)
    }

    pub fn verdicts(&self) -> Vec<Verdict> {
        let judged = self.runs.iter().filter(|(_, runs)| runs.len() >= ENOUGH_RUNS);
        judged.map(|(label, runs)| Verdict::new(label, runs)).collect()
    }

    /// Prints every verdict, and fails if one is short or there is none.
    pub fn must_be_honest(&self) -> Result<()> {
        let verdicts = self.verdicts();
        verdicts.iter().for_each(|verdict| println!("{verdict}"));
        ensure!(!verdicts.is_empty(), "too few intervals were stated to judge them");
        let short: Vec<_> = verdicts.iter().filter(|it| it.short).map(Verdict::to_string).collect();
        ensure!(short.is_empty(), "dishonest intervals:\n{}", short.join("\n"));
        Ok(())
    }
}

impl Verdict {
    fn new(label: &str, runs: &[Run]) -> Self {
        let n = runs.len() as f64;
        let covered = runs.iter().map(|run| run.covered).sum::<f64>() / n;
        let variance = runs.iter().map(|run| (run.covered - covered).powi(2)).sum::<f64>() / (n - 1.0);
        // An honest share varies no more than a single interval's hit or miss, so a wild one buys no slack.
        let standard_error = (variance.min(CONFIDENCE * (1.0 - CONFIDENCE)) / n).sqrt();
        Self {
            label: label.into(),
            runs: runs.len(),
            covered,
            median_error: median(runs.iter().map(|run| run.median_error).collect()),
            slack: quantile(runs.iter().flat_map(|run| &run.reaches).copied().collect(), CONFIDENCE)
                .map(f64::recip),
            short: covered + 3.0 * standard_error < CONFIDENCE,
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { label, runs, .. } = self;
        let (covered, error) = (100.0 * self.covered, 100.0 * self.median_error);
        let mark = if self.short { "SHORT" } else { "ok   " };
        write!(f, "{mark} {label}: covers {covered:.1}% in {runs} runs, median ±{error:.2}%")
    }
}

fn label(question: &Question, moment: &str, size: &str) -> String {
    format!("{}, {moment}, {size} groups", question.name)
}

pub(crate) fn covers(Interval { low, high, .. }: Interval, truth: f64) -> bool {
    (low..=high).contains(&truth) || close(low, truth) || close(high, truth)
}

fn reach(interval @ Interval { value, low, high }: Interval, truth: f64) -> Option<f64> {
    let side = if truth > value { high - value } else { value - low };
    (interval.error() > NO_WIDTH)
        .then(|| if close(value, truth) { 0.0 } else { (truth - value).abs() / side })
}

fn median(values: Vec<f64>) -> f64 {
    quantile(values, 0.5).unwrap_or(f64::NAN)
}

fn quantile(mut values: Vec<f64>, share: f64) -> Option<f64> {
    let at = (values.len() as f64 * share) as usize;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(at, f64::total_cmp).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_short(hits: usize, runs: usize) -> bool {
        let runs: Vec<_> = (0..runs)
            .map(|i| Run { covered: f64::from(i < hits), median_error: 0.0, reaches: Vec::new() })
            .collect();
        Verdict::new("", &runs).short
    }

    #[test]
    fn intervals_that_are_twice_as_wide_as_the_errors_have_a_slack_of_two() {
        let interval = Interval { value: 0.0, low: -190.0, high: 190.0 };
        let reaches = (0..100).filter_map(|truth| reach(interval, f64::from(truth))).collect();
        assert_eq!(Verdict::new("", &[Run { covered: 1.0, median_error: 0.0, reaches }]).slack, Some(2.0));
    }

    #[test]
    fn a_shortfall_is_judged_against_the_number_of_runs() {
        assert!(!is_short(90, 100));
        assert!(is_short(900, 1000));
        assert!(!is_short(940, 1000));
    }
}
