//! The estimator of a query with one sampled input: what a group's [`Moments`] say, and how far to trust them.

use crate::interval::{self, Evidence, LEAST_FREEDOM, contributions};
use crate::moments::GroupMoments;
use crate::warnings::Seen;
use crate::{Estimator, Histograms, Moments, Percentile, Sampling, Warnings, Width};

/// A group is lopsided when its pairs are worth less than this share of as many equal ones.
const LOPSIDED: f64 = 0.125;
/// Under this share by its rows, a third of it may be one key, and so may all of its variance.
const CONCENTRATED: f64 = 0.25;

pub struct PairedSample<'a> {
    pub moments: &'a Moments,
    pub distributions: &'a [Histograms],
    /// For each measure, each group's total over every row read, sampled or not.
    pub read: &'a [Vec<f64>],
    pub sampling: Sampling,
    /// For each group, the pairs of every partition that have been read for it.
    pub pairs_done: &'a [u32],
    pub warnings: &'a Warnings,
}

impl PairedSample<'_> {
    fn fraction(&self, group: usize) -> f64 {
        f64::from(self.pairs_done[group]) / f64::from(self.sampling.pairs())
    }

    /// `Σ (gradient · (a - b))²`, or zero where rounding may be all that is left of it.
    fn spread(&self, group: usize, gradient: &[f64]) -> f64 {
        let mut products = self.moments.of(group).products.iter();
        let (mut spread, mut magnitude) = (0.0, 0.0);
        for (m, slope) in gradient.iter().enumerate() {
            for (other, product) in (m..gradient.len()).zip(&mut products) {
                let term = slope * gradient[other] * product * if other == m { 1.0 } else { 2.0 };
                (spread, magnitude) = (spread + term, magnitude + term.abs());
            }
        }
        if spread > 1e-12 * magnitude { spread } else { 0.0 }
    }

    /// How many pairs a measure's variance really rests on, of the `present` that have any of it. A hot key can
    /// put most of a group in one partition, whose few pairs then decide. That is judged by their sizes and not
    /// by their differences, since it is just when those come out small that the interval is wrong.
    fn freedom(&self, group: usize, measure: usize, present: f64) -> f64 {
        let worth = |measure: usize| {
            let [sum, squares] = self.moments.of(group).sizes[measure];
            sum * sum / squares
        };
        // Large pairs hold an even greater share of the variance than of the total.
        let by_sizes = |worth: f64| if worth < LOPSIDED * present { worth / 2.0 } else { worth };
        // A few large values must not withhold an interval, or the only ones stated would be of samples that lack them.
        let freedom = by_sizes(worth(measure)).max(by_sizes(worth(0)).min(LEAST_FREEDOM));
        if worth(0) < CONCENTRATED * present { freedom.min(self.pairs_done[group].into()) } else { freedom }
    }

    /// A group's keys are its evidence, unless what is asked about rests on fewer: a measure that is zero
    /// for most of them, a ratio that is the same for most of them, or extreme values.
    fn evidence(&self, group: usize, gradient: &[f64]) -> Evidence {
        let GroupMoments { totals, sizes, present, keys, unlike, .. } = self.moments.of(group);
        let pairs = f64::from(self.pairs_done[group]) * f64::from(self.sampling.partitions);
        let used = (0..gradient.len()).filter(|&m| gradient[m] != 0.0);

        let slices = used.clone().map(|m| f64::from(present[m])).fold(f64::INFINITY, f64::min);
        let mut seen = keys.min(contributions(slices, 2.0 * pairs));
        // Two measures may be in proportion by their nature, but then the doubt must lie between others.
        let couples =
            (0..gradient.len()).flat_map(|m| (0..m).map(move |other| gradient[m] * gradient[other]));
        let unlike = couples.zip(unlike).filter(|(both, _)| *both != 0.0).map(|(_, &unlike)| unlike);
        if let Some(fewest) = unlike.reduce(|a, b| if a * b == 0.0 { a + b } else { a.min(b) }) {
            seen = seen.min(contributions(fewest.into(), pairs));
        }
        let freedom =
            used.map(|m| self.freedom(group, m, pairs.min(slices))).fold(pairs.min(slices / 2.0), f64::min);
        // Freedom as low as this has allowed for a hot key already.
        let pairs_done = f64::from(self.pairs_done[group]);
        let [sum, squares] = sizes[0];
        let excess = if freedom > pairs_done { (squares - sum * sum / pairs).max(0.0) } else { 0.0 };
        let hot_rows = (excess / pairs_done).sqrt();
        let sample =
            Seen { rows: totals[0], keys, fraction: self.fraction(group), row_weight: 1.0, hot_rows };
        let unseen = self.warnings.unseen(gradient, &|measure| totals[measure], sample);
        Evidence { freedom, seen, fraction: self.fraction(group), unseen }
    }
}

impl Estimator for PairedSample<'_> {
    fn groups(&self) -> usize {
        self.moments.groups()
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.read[measure][group]
            + self.moments.of(group).totals[measure] * (1.0 / self.fraction(group) - 1.0)
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        let fraction = self.fraction(group);
        if fraction == 1.0 {
            // It is certain, but for the rounding of sums that will be exact in the end.
            let sizes = gradient.iter().zip(self.read).map(|(slope, read)| (slope * read[group]).abs());
            return Some(Width::plain(1e-12 * sizes.sum::<f64>()));
        }
        interval::half_width(self.spread(group, gradient), self.evidence(group, gradient), confidence)
    }

    fn percentile(
        &self,
        group: usize,
        distribution: usize,
        count: usize,
        p: f64,
        confidence: f64,
    ) -> Option<Percentile> {
        let gradient: Vec<f64> = (0..self.read.len()).map(|measure| f64::from(measure == count)).collect();
        self.distributions[distribution].percentile(group, p, self.evidence(group, &gradient), confidence)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rand_distr::LogNormal;

    use super::*;
    use crate::Pairs;

    /// Reads `pairs_done` pairs of every partition. A slice is a count of keys and their sum.
    fn read(slices: &[Vec<[f64; 2]>], sampling: Sampling, pairs_done: u32) -> (Moments, Vec<Vec<f64>>) {
        let (mut moments, mut pairs) = (Moments::new(2), Pairs::new(2));
        moments.grow(1);
        pairs.grow(1);
        for (partition, slices) in slices.iter().enumerate() {
            for pair in sampling.order(partition as u32).chunks(2).take(pairs_done as usize) {
                for (which, totals) in pair.iter().map(|&slice| slices[slice as usize]).enumerate() {
                    if totals[0] > 0.0 {
                        pairs.note(0, which, totals[0] as f32).copy_from_slice(&totals);
                    }
                }
                pairs.close(&mut moments);
            }
        }
        let read = moments.of(0).totals.iter().map(|&total| vec![total]).collect();
        (moments, read)
    }

    /// The shares of 1,000 runs that state an interval for the mean, and of those that cover it.
    fn coverage(keys: usize, pairs_done: u32, mut value: impl FnMut(&mut ChaCha8Rng) -> f64) -> (f64, f64) {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut slices = vec![vec![[0.0; 2]; 32]; 32];
        for _ in 0..keys {
            let slice = &mut slices[random.random_range(0..32)][random.random_range(0..32)];
            *slice = [slice[0] + 1.0, slice[1] + value(&mut random)];
        }
        let truth = slices.iter().flatten().map(|slice| slice[1]).sum::<f64>() / keys as f64;
        let (mut stated, mut covered) = (0.0, 0.0);
        for seed in 0..1000 {
            let sampling = Sampling { seed, partitions: 32, grain: 32 };
            let (moments, read) = read(&slices, sampling, pairs_done);
            let sample = PairedSample {
                moments: &moments,
                distributions: &[],
                read: &read,
                sampling,
                pairs_done: &[pairs_done],
                warnings: &Warnings::default(),
            };
            let (count, mean) = (sample.total(0, 0), sample.total(0, 1) / sample.total(0, 0));
            if let Some(width) = sample.half_width(0, &[-mean / count, 1.0 / count], 0.95) {
                stated += 1.0;
                covered += f64::from((mean - truth).abs() <= width.stated);
            }
        }
        (stated / 1000.0, covered / stated)
    }

    #[test]
    fn the_worked_example() {
        let (mut moments, mut pairs) = (Moments::new(1), Pairs::new(1));
        moments.grow(1);
        pairs.grow(1);
        for (a, b) in [(10.0, 14.0), (100.0, 97.0)] {
            pairs.note(0, 0, 1.0)[0] = a;
            pairs.note(0, 1, 1.0)[0] = b;
            pairs.close(&mut moments);
        }
        let sampling = Sampling { seed: 0, partitions: 2, grain: 8 };
        let read = &[vec![221.0]];
        let sample = PairedSample {
            moments: &moments,
            distributions: &[],
            read,
            sampling,
            pairs_done: &[1],
            warnings: &Warnings::default(),
        };
        assert_eq!(sample.total(0, 0), 884.0);
        assert_eq!(sample.spread(0, &[1.0]), 25.0);
    }

    #[test]
    fn skewed_means_are_covered_from_the_first_round_to_the_last() {
        let skewed = LogNormal::new(0.0, 1.0).unwrap();
        for (keys, pairs_done) in [(1000, 1), (1000, 15), (100_000, 1), (100_000, 8), (100_000, 15)] {
            let (stated, covered) = coverage(keys, pairs_done, |random| random.sample(skewed));
            assert!(stated > 0.9 && covered >= 0.95, "{keys} keys, {pairs_done} pairs: {stated} {covered}");
        }
    }

    #[test]
    fn ample_evidence_is_not_widened_much() {
        let (_, covered) = coverage(400_000, 4, |random| random.random());
        assert!((0.95..0.985).contains(&covered), "{covered}");
    }

    #[test]
    fn a_mean_with_few_exceptions_gets_no_interval() {
        let (stated, _) = coverage(100_000, 1, |random| f64::from(random.random_bool(0.9995)));
        assert_eq!(stated, 0.0);
    }
}
