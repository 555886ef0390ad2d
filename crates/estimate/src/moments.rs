//! Totals and variances where one table is sampled.
//!
//! Two slices drawn from one stratum, with totals `a` and `b`, say `(a - b)² / 2` about the variance of that stratum's
//! slices. If each unit of a class has had the chance `p`, the class's total is estimated by `Σ (a + b) / p` with
//! variance `(1 - p) / p² · Σ (a - b)²`. Both are plain sums over pairs: they merge by addition in any order, no large
//! mean is ever subtracted, and differences *between* strata add no variance.
//!
//! For example, two partitions of eight slices, with the pairs (10, 14) and (100, 97) read, have `p = 1/4`. Their
//! estimate is 221 × 4 = 884, with variance 12 × (16 + 9) = 300. Outliers of class 1, with the pairs (50, 0) and
//! (0, 0) read, add 50 × 2 to the estimate and 2 × 2,500 to the variance.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::cells::Cells;
use crate::interval::Evidence;
use crate::{Class, Draw, Estimator, Histograms, Limits, Percentile, UnitShape, Width};

/// Of the terms of a variance, about this share of their sizes may be lost to rounding.
const ROUNDING: f64 = 1e-14;

/// For each group and class, what the pairs read so far add up to. Measure 0 counts joined rows.
///
/// ```text
/// Σ (a + b) of each measure | the upper triangle of Σ (a - b)(a - b)ᵀ | Σ (joined rows)² | rows of split keys
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moments {
    measures: usize,
    cells: Cells,
}

impl Moments {
    pub fn new(measures: usize) -> Self {
        Self { measures, cells: Cells::new(cell_width(measures), 1) }
    }

    pub fn grow(&mut self, groups: usize) {
        self.cells.grow(groups);
    }

    /// Whether `other`, which came from another node with so many groups, can be merged in.
    pub fn fits(&self, other: &Self, groups: usize) -> bool {
        self.cells.fits(&other.cells, groups)
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        self.cells.merge(&other.cells, into);
    }

    pub fn bytes_of_a_group(&self) -> usize {
        self.cells.bytes_of_a_group()
    }

    /// Adds a pair in which a group has rows, given each measure's total in either slice.
    #[inline(always)]
    pub fn add_pair(&mut self, group: usize, draw: Draw, a: &[f64], b: &[f64]) {
        let measures = a.len();
        assert!(measures == self.measures && measures == b.len(), "a pair needs a total of each measure");
        let cell = &mut self.cells.touch(group, draw.class().number())[..cell_width(measures)];
        let (totals, rest) = cell.split_at_mut(measures);
        let [products @ .., squared_rows, split_rows] = rest else { unreachable!("a cell has those") };
        let mut product = 0;
        for m in 0..measures {
            totals[m] += a[m] + b[m];
            for other in m..measures {
                products[product] += (a[m] - b[m]) * (a[other] - b[other]);
                product += 1;
            }
        }
        let rows = a[0] + b[0];
        *squared_rows += rows * rows;
        *split_rows += if draw.is_split() { rows } else { 0.0 };
    }

    /// The same for many pairs, each given with its group. Each measure has two totals for each pair.
    pub fn add_pairs(&mut self, pairs: &[(u32, Draw)], totals: &[Vec<f64>]) {
        // The loops over a known number of measures are unrolled, and several groups' cells are then awaited at once.
        match totals.len() {
            1 => self.add_each(pairs, totals, [0.0; 1]),
            2 => self.add_each(pairs, totals, [0.0; 2]),
            3 => self.add_each(pairs, totals, [0.0; 3]),
            4 => self.add_each(pairs, totals, [0.0; 4]),
            measures => self.add_each(pairs, totals, vec![0.0; measures]),
        }
    }

    fn add_each(&mut self, pairs: &[(u32, Draw)], totals: &[Vec<f64>], mut a: impl AsMut<[f64]> + Clone) {
        let mut b = a.clone();
        let (a, b) = (a.as_mut(), b.as_mut());
        for (at, &(group, draw)) in pairs.iter().enumerate() {
            for m in 0..a.len() {
                (a[m], b[m]) = (totals[m][2 * at], totals[m][2 * at + 1]);
            }
            self.add_pair(group as usize, draw, a, b);
        }
    }

    /// Adds ordinary rows of a simple random sample, each as a pair whose other slice is empty. They are given by each measure's
    /// total, and by the upper triangle of the sums of their products.
    pub fn add_rows(
        &mut self,
        group: usize,
        totals: impl Iterator<Item = f64> + Clone,
        products: impl Iterator<Item = f64>,
    ) {
        let cell = self.cells.touch(group, Class::ORDINARY.number());
        let rows = totals.clone().take(1);
        cell.iter_mut().zip(totals.chain(products).chain(rows)).for_each(|(sum, more)| *sum += more);
    }

    /// Whether any of a group's rows so far belongs to a key that is spread over many units.
    pub fn has_split_keys(&self, group: usize) -> bool {
        self.cells.of(group).any(|(_, sums)| sums[sums.len() - 1] > 0.0)
    }

    /// The cells of the classes that have units left to read, each with the chance of one having been.
    fn sampled(&self, group: usize, fraction: f64) -> impl Iterator<Item = (f64, &[f64])> {
        let classes =
            self.cells.of(group).map(move |(class, sums)| (Class::numbered(class).chance(fraction), sums));
        classes.filter(|&(chance, _)| chance < 1.0)
    }

    /// `Σ (gradient · (a - b))²`, and whatever rounding may have taken from that.
    fn squares(&self, sums: &[f64], gradient: &[f64]) -> f64 {
        let mut products = sums[self.measures..].iter();
        let (mut squares, mut size) = (0.0, 0.0);
        for (m, slope) in gradient.iter().enumerate() {
            for (other, product) in (m..gradient.len()).zip(&mut products) {
                let weight = slope * gradient[other] * if other == m { 1.0 } else { 2.0 };
                // A measure that is not finite must not spoil the others.
                let term = if weight == 0.0 { 0.0 } else { weight * product };
                (squares, size) = (squares + term, size + term.abs());
            }
        }
        squares.max(0.0) + ROUNDING * size
    }
}

fn cell_width(measures: usize) -> usize {
    measures * (measures + 3) / 2 + 2
}

/// The estimator of a query with one sampled table.
pub struct OneSided<'a> {
    pub moments: &'a Moments,
    pub distributions: &'a [Histograms],
    /// For each measure, each group's total over every row read.
    pub counted: &'a [Vec<f64>],
    /// For each group, the chance that an ordinary unit has been read for it.
    pub fractions: &'a [f64],
    pub limits: &'a Limits,
    pub unit: UnitShape,
    /// Each group's estimated rows, by which all groups are ranked several times for one answer.
    pub sizes: OnceLock<Vec<f64>>,
}

impl OneSided<'_> {
    fn all_sizes(&self) -> Vec<f64> {
        let mut sizes = self.counted[0].clone();
        for (group, class, sums) in self.moments.cells.all() {
            sizes[group] += sums[0] * (1.0 / Class::numbered(class).chance(self.fractions[group]) - 1.0);
        }
        sizes
    }

    fn evidence(&self, group: usize, gradient: &[f64]) -> Evidence {
        let (fraction, mut variance, mut rows, mut squared_rows) = (self.fractions[group], 0.0, 0.0, 0.0);
        for (chance, sums) in self.moments.sampled(group, fraction) {
            variance += self.moments.squares(sums, gradient) * (1.0 - chance) / (chance * chance);
            (rows, squared_rows) = (rows + sums[0], squared_rows + sums[sums.len() - 2]);
        }
        // Satterthwaite's rule, going by the pairs' rows and not their differences: it is just when those come out
        // small that an interval is wrong.
        let freedom = rows * rows / squared_rows;
        Evidence { variance, freedom, rows, bound: self.limits.reach(gradient, self.unit) / fraction }
    }
}

impl Estimator for OneSided<'_> {
    fn groups(&self) -> usize {
        self.fractions.len()
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        if measure == 0 {
            return self.sizes.get_or_init(|| self.all_sizes())[group];
        }
        let sampled = self.moments.sampled(group, self.fractions[group]);
        self.counted[measure][group]
            + sampled.map(|(chance, sums)| sums[measure] * (1.0 / chance - 1.0)).sum::<f64>()
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        if self.fractions[group] == 1.0 {
            return Some(Width::of_rounding(
                gradient.iter().zip(self.counted).map(|(slope, of)| slope * of[group]),
            ));
        }
        self.evidence(group, gradient).half_width(confidence)
    }

    fn percentile(&self, group: usize, distribution: usize, p: f64, confidence: f64) -> Option<Percentile> {
        let of_rows: Vec<f64> = (0..self.counted.len()).map(|measure| f64::from(measure == 0)).collect();
        let evidence = (self.evidence(group, &of_rows), self.fractions[group]);
        self.distributions[distribution].percentile(group, p, evidence, confidence)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rand_distr::{LogNormal, Pareto};

    use super::*;
    use crate::Addend;

    const GRAIN: u32 = 64;

    /// With a count and one value, whose outliers lie in steps that double from `ordinary`.
    fn limits(ordinary: f64) -> Limits {
        let sizes: Vec<f32> = (0..15).map(|step| 2f32.powi(step)).collect();
        let steps = sizes.iter().map(|&size| (0.0, ordinary * f64::from(size))).collect();
        Limits {
            addends: vec![Addend::Count, Addend::Value { count: 0, steps }],
            sizes,
            measured: Vec::new(),
        }
    }

    fn estimate<T>(
        pairs: &[(Class, [[f64; 2]; 2])],
        fraction: f64,
        limits: &Limits,
        ask: fn(&OneSided) -> T,
    ) -> T {
        let (mut moments, mut counted) = (Moments::new(2), vec![vec![0.0]; 2]);
        moments.grow(1);
        for (class, [a, b]) in pairs {
            moments.add_pair(0, Draw::new(*class, 0, 0, false), a, b);
            (0..2).for_each(|measure| counted[measure][0] += a[measure] + b[measure]);
        }
        let (moments, counted, fractions) = (&moments, &counted, &[fraction]);
        ask(&OneSided {
            moments,
            distributions: &[],
            counted,
            fractions,
            limits,
            unit: UnitShape { rows: 1.0, partners: 1.0 },
            sizes: OnceLock::new(),
        })
    }

    /// Of intervals for the mean of these values, in 2,000 runs: the share that cover it, and how many times
    /// narrower they could be and still cover 95%.
    fn coverage(values: &[f64], ordinary: f64, pairs: u32) -> (f64, f64) {
        let (truth, limits) = (values.iter().sum::<f64>() / values.len() as f64, limits(ordinary));
        let classes: Vec<_> = values.iter().map(|value| Class::of((value / ordinary) as f32)).collect();
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let mut strain = || {
            const STRATA: usize = 32;
            let mut slices = std::collections::BTreeMap::<_, [[f64; 2]; 2]>::new();
            for (row, (&value, &class)) in values.iter().zip(&classes).enumerate() {
                let draw = Draw::new(class, 0, random.random_range(0..GRAIN), false);
                if draw.read_with() < pairs {
                    let pair = slices.entry((class, row % STRATA, draw.pair())).or_default();
                    let [count, sum] = &mut pair[draw.slice_of_pair() as usize];
                    (*count, *sum) = (*count + 1.0, *sum + value);
                }
            }
            let read: Vec<_> = slices.into_iter().map(|((class, ..), pair)| (class, pair)).collect();
            let (mean, half) = estimate(&read, f64::from(2 * pairs) / f64::from(GRAIN), &limits, |sample| {
                let (count, mean) = (sample.total(0, 0), sample.total(0, 1) / sample.total(0, 0));
                (mean, sample.half_width(0, &[-mean / count, 1.0 / count], 0.95).unwrap().stated)
            });
            (mean - truth).abs() / half
        };
        let mut strains: Vec<f64> = (0..2000).map(|_| strain()).collect();
        strains.sort_by(f64::total_cmp);
        (strains.partition_point(|&strain| strain <= 1.0) as f64 / 2000.0, 1.0 / strains[1900])
    }

    #[test]
    fn the_worked_example() {
        let ordinary = |a, b| (Class::ORDINARY, [[1.0, a], [1.0, b]]);
        let mut pairs = vec![ordinary(10.0, 14.0), ordinary(100.0, 97.0)];
        let ask = |sample: &OneSided| (sample.total(0, 1), sample.evidence(0, &[0.0, 1.0]).variance.round());
        assert_eq!(estimate(&pairs, 0.25, &limits(100.0), ask), (884.0, 300.0));
        pairs.push((Class::of(2.0), [[1.0, 50.0], [0.0, 0.0]]));
        assert_eq!(estimate(&pairs, 0.25, &limits(100.0), ask), (984.0, 5300.0));
    }

    #[test]
    fn rows_count_as_pairs_with_an_empty_slice() {
        let [mut rows, mut pairs] = [(); 2].map(|()| Moments::new(2));
        [&mut rows, &mut pairs].into_iter().for_each(|moments| moments.grow(1));
        [3.0, -5.0].iter().for_each(|&value| pairs.add_pair(0, Draw(0), &[1.0, value], &[0.0; 2]));
        rows.add_rows(0, [2.0, -2.0].into_iter(), [2.0, -2.0, 34.0].into_iter());
        assert!(rows.cells.all().eq(pairs.cells.all()));
    }

    #[test]
    fn skewed_means_are_covered_with_little_slack_from_the_first_round_to_the_last() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let lognormal: Vec<f64> =
            (0..20_000).map(|_| random.sample(LogNormal::new(0.0, 1.0).unwrap())).collect();
        let pareto: Vec<f64> = (0..20_000).map(|_| random.sample(Pareto::new(1.0, 1.1).unwrap())).collect();
        for (values, ordinary) in [(&lognormal, 18.0), (&pareto, 50.0)] {
            for pairs in [2, 8, 24] {
                let (covered, slack) = coverage(values, ordinary, pairs);
                assert!(covered >= 0.95 && slack < 1.4, "{ordinary}, {pairs} pairs: {covered}, {slack}");
            }
        }
    }

    #[test]
    fn a_constant_with_exceptions_that_the_sample_often_lacks_is_covered() {
        let values: Vec<f64> = (0..20_000).map(|row| f64::from(row % 400 != 0)).collect();
        let (covered, slack) = coverage(&values, 1.0, 2);
        assert!(covered >= 0.95 && slack < 1.6, "{covered}, {slack}");
    }
}
