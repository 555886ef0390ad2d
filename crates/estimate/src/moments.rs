//! Totals and variances from slices drawn in pairs.
//!
//! Two slices drawn from one partition, with totals `a` and `b`, say `(a - b)² / 2` about the variance of
//! that partition's slices. With a share `f` of every partition read, the total is estimated by `Σ (a + b) / f`
//! with variance `(1 - f) / f² · Σ (a - b)²`. Both are plain sums over pairs: they merge by addition in any
//! order, no large mean is ever subtracted, and differences *between* partitions, such as a hot key that
//! lives in one of them, add no variance.
//!
//! For example, two partitions of eight slices, with the pairs (10, 14) and (100, 97) read, have `f = 1/4`.
//! The estimate is 221 × 4 = 884, with variance 12 × (16 + 9) = 300.
//!
//! Rows that are read in full, such as extreme values, add to the estimate as they are and to no variance.

use serde::{Deserialize, Serialize};

use crate::interval::{self, Evidence, contributions};
use crate::warnings::Seen;
use crate::{Estimator, Histograms, Percentile, Sampling, Warnings, Width, raw};

/// A group is lopsided when its pairs are worth less than this share of as many equal ones.
const LOPSIDED: f64 = 0.125;
/// Under this share by its rows, a third of it may be one key, and so may all of its variance.
const CONCENTRATED: f64 = 0.25;

/// For each group, what the pairs read so far add up to. Measure 0 counts joined rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moments {
    measures: usize,
    /// For each group: each measure's total, then the upper triangle of `Σ (a - b)(a - b)ᵀ`, then for each
    /// measure the sum of the pairs' sizes `|a| + |b|` and of their squares.
    #[serde(with = "raw")]
    sums: Vec<f64>,
    /// For each group: the slices in which each measure was not zero; its keys; and for each two measures,
    /// the pairs whose slices had them in different proportions.
    #[serde(with = "raw")]
    counts: Vec<f32>,
}

impl Moments {
    pub fn new(measures: usize) -> Self {
        Self { measures, sums: Vec::new(), counts: Vec::new() }
    }

    pub fn groups(&self) -> usize {
        self.counts.len() / self.counts_each()
    }

    pub fn grow(&mut self, groups: usize) {
        self.sums.resize(groups * self.sums_each(), 0.0);
        self.counts.resize(groups * self.counts_each(), 0.0);
    }

    /// Whether these are moments of `measures` measures for `groups` groups.
    pub fn has_shape(&self, measures: usize, groups: usize) -> bool {
        self.measures == measures
            && self.sums.len() == groups * self.sums_each()
            && self.counts.len() == groups * self.counts_each()
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        raw::merge(&mut self.sums, &other.sums, other.sums_each(), into, |a, b| a + b);
        raw::merge(&mut self.counts, &other.counts, other.counts_each(), into, |a, b| a + b);
    }

    pub fn bytes_of_a_group(&self) -> usize {
        size_of::<f64>() * self.sums_each() + size_of::<f32>() * self.counts_each()
    }

    fn add_pair(&mut self, group: usize, a: &[f64], b: &[f64], keys: f32) {
        let (measures, sums_each, counts_each) = (self.measures, self.sums_each(), self.counts_each());
        let (totals, products) = self.sums[group * sums_each..][..sums_each].split_at_mut(measures);
        let (present, varied) = self.counts[group * counts_each..][..counts_each].split_at_mut(measures);
        let (products, sizes) = products.split_at_mut(products.len() - 2 * measures);
        let mut products = products.iter_mut();
        varied[0] += keys;
        let mut varied = varied[1..].iter_mut();
        for m in 0..measures {
            totals[m] += a[m] + b[m];
            let size = a[m].abs() + b[m].abs();
            sizes[2 * m] += size;
            sizes[2 * m + 1] += size * size;
            present[m] += f32::from(u8::from(a[m] != 0.0) + u8::from(b[m] != 0.0));
            for (other, product) in (m..measures).zip(&mut products) {
                *product += (a[m] - b[m]) * (a[other] - b[other]);
            }
            for (other, varied) in (0..m).zip(&mut varied) {
                let (left, right) = (a[m] * b[other], b[m] * a[other]);
                let alone =
                    (a[0] * b[0] == 0.0) & (a[m] + b[m] != 0.0) & (a[m] + b[m] != a[other] + b[other]);
                *varied += f32::from(u8::from(alone | ((left - right).abs() > 1e-12 * left.abs())));
            }
        }
    }

    fn sums_each(&self) -> usize {
        self.measures * (self.measures + 7) / 2
    }

    fn counts_each(&self) -> usize {
        1 + self.measures * (self.measures + 1) / 2
    }
}

/// Turns the totals of one slice after another into [`Moments`]. Its cost follows the groups that a pair
/// touches, not all the groups there are.
#[derive(Debug)]
pub struct Pairs {
    measures: usize,
    /// For each group: the first slice's totals, then the second's.
    totals: Vec<f64>,
    keys: Vec<f32>,
    touched: Vec<u32>,
}

impl Pairs {
    pub fn new(measures: usize) -> Self {
        Self { measures, totals: Vec::new(), keys: Vec::new(), touched: Vec::new() }
    }

    pub fn grow(&mut self, groups: usize) {
        self.totals.resize(groups * 2 * self.measures, 0.0);
        self.keys.resize(groups, 0.0);
    }

    /// Notes that `keys` keys, at least one, of the pair's slice 0 or 1 fell in a group. The caller fills
    /// in their totals.
    pub fn note(&mut self, group: u32, slice: usize, keys: f32) -> &mut [f64] {
        if self.keys[group as usize] == 0.0 {
            self.touched.push(group);
        }
        self.keys[group as usize] += keys;
        &mut self.totals[(group as usize * 2 + slice) * self.measures..][..self.measures]
    }

    /// Ends the pair. A slice that did not touch a group counts as a zero for it.
    pub fn close(&mut self, moments: &mut Moments) {
        for group in self.touched.drain(..).map(|group| group as usize) {
            let totals = &mut self.totals[group * 2 * self.measures..][..2 * self.measures];
            let (a, b) = totals.split_at(self.measures);
            moments.add_pair(group, a, b, std::mem::take(&mut self.keys[group]));
            totals.fill(0.0);
        }
    }
}

/// The estimator of a query with one sampled input.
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

    fn sums(&self, group: usize) -> (&[f64], &[f64]) {
        let each = self.moments.sums_each();
        self.moments.sums[group * each..][..each].split_at(self.moments.measures)
    }

    /// `Σ (gradient · (a - b))²`, or zero where rounding may be all that is left of it.
    fn spread(&self, group: usize, gradient: &[f64]) -> f64 {
        let mut products = self.sums(group).1.iter();
        let (mut spread, mut magnitude) = (0.0, 0.0);
        for (m, slope) in gradient.iter().enumerate() {
            for (other, product) in (m..gradient.len()).zip(&mut products) {
                let term = slope * gradient[other] * product * if other == m { 1.0 } else { 2.0 };
                (spread, magnitude) = (spread + term, magnitude + term.abs());
            }
        }
        if spread > 1e-12 * magnitude { spread } else { 0.0 }
    }

    /// The sum of the pairs' sizes, and of their squares.
    fn sizes(&self, group: usize, measure: usize) -> (f64, f64) {
        let products = self.sums(group).1;
        let sizes = &products[products.len() - 2 * (self.moments.measures - measure)..];
        (sizes[0], sizes[1])
    }

    /// How many pairs a measure's variance really rests on, of the `present` that have any of it. A hot key can
    /// put most of a group in one partition, whose few pairs then decide. That is judged by their sizes and not
    /// by their differences, since it is just when those come out small that the interval is wrong.
    fn freedom(&self, group: usize, measure: usize, present: f64) -> f64 {
        let worth = |measure: usize| {
            let (sum, squares) = self.sizes(group, measure);
            sum * sum / squares
        };
        let effective = worth(measure);
        // Large pairs hold an even greater share of the variance than of the total.
        let freedom = if effective < LOPSIDED * present { effective / 2.0 } else { effective };
        if worth(0) < CONCENTRATED * present { freedom.min(self.pairs_done[group].into()) } else { freedom }
    }

    /// A group's keys are its evidence, unless what is asked about rests on fewer: a measure that is zero
    /// for most of them, a ratio that is the same for most of them, or extreme values.
    fn evidence(&self, group: usize, gradient: &[f64]) -> Evidence {
        let each = self.moments.counts_each();
        let (present, varied) = self.moments.counts[group * each..][..each].split_at(self.moments.measures);
        let pairs = f64::from(self.pairs_done[group]) * f64::from(self.sampling.partitions);
        let used = (0..gradient.len()).filter(|&m| gradient[m] != 0.0);

        let keys = f64::from(varied[0]);
        let slices = used.clone().map(|m| f64::from(present[m])).fold(f64::INFINITY, f64::min);
        let mut seen = keys.min(contributions(slices, 2.0 * pairs));
        // Two measures may be in proportion by their nature, but then the doubt must lie between others.
        let couples =
            (0..gradient.len()).flat_map(|m| (0..m).map(move |other| gradient[m] * gradient[other]));
        let unlike = couples.zip(&varied[1..]).filter(|(both, _)| *both != 0.0).map(|(_, &unlike)| unlike);
        if let Some(fewest) = unlike.reduce(|a, b| if a * b == 0.0 { a + b } else { a.min(b) }) {
            seen = seen.min(contributions(fewest.into(), pairs));
        }
        let freedom =
            used.map(|m| self.freedom(group, m, pairs.min(slices))).fold(pairs.min(slices / 2.0), f64::min);
        // Freedom as low as this has allowed for a hot key already.
        let pairs_done = f64::from(self.pairs_done[group]);
        let (sum, squares) = self.sizes(group, 0);
        let excess = if freedom > pairs_done { (squares - sum * sum / pairs).max(0.0) } else { 0.0 };
        let (sampled, hot_rows) = (self.sums(group).0, (excess / pairs_done).sqrt());
        let sample = Seen { rows: sampled[0], keys, fraction: self.fraction(group), row_weight: 1.0, hot_rows };
        let unseen = self.warnings.unseen(gradient, &|measure| sampled[measure], sample);
        Evidence { freedom, seen, fraction: self.fraction(group), unseen }
    }
}

impl Estimator for PairedSample<'_> {
    fn groups(&self) -> usize {
        self.moments.groups()
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.read[measure][group] + self.sums(group).0[measure] * (1.0 / self.fraction(group) - 1.0)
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
        let gradient: Vec<f64> =
            (0..self.moments.measures).map(|measure| f64::from(measure == count)).collect();
        self.distributions[distribution].percentile(group, p, self.evidence(group, &gradient), confidence)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rand_distr::LogNormal;

    use super::*;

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
        let read = vec![vec![moments.sums[0]], vec![moments.sums[1]]];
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
