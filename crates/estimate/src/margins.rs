//! Totals and variances when both sides of a join are sampled.
//!
//! Think of the join as a grid of (left slice, right slice), of which a rectangle has been read. Its cells are
//! far from independent: one heavy left slice raises a whole row. So the variance is taken from the *margins*.
//! Summing over all the right slices read, scaled up, gives each left slice a total, and the differences within
//! pairs of those give the variance due to sampling the left, just as in [`crate::Moments`]. The same goes for
//! the right. Their sum counts the interaction twice, so the interval is at worst √2 too wide.
//!
//! A slice's margin keeps growing as the other side is read, so differences cannot be squared as they come.
//! They are added, with their random signs, into 32 buckets, whose squares have the same expected sum.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::interval::{self, Evidence, contributions};
use crate::warnings::Seen;
use crate::{Estimator, Warnings, Width, raw};

const BUCKETS: usize = 32;
/// Registers of the HyperLogLog that counts one side's keys in a group, to about 13%.
const REGISTERS: usize = 64;

/// Where a row of one side came from: 24 bits of its key's position, 7 for the bucket and sign of its slice
/// (zero if it is read in full), and one that is set if its partner on the other side was sampled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(pub u32);

impl Mark {
    /// `drawn` is the slice's place in its partition's order, or `None` for rows that are read in full.
    pub fn new(position: u32, partition: u32, drawn: Option<u32>) -> Self {
        let slice = drawn.map_or(0, |drawn| 1 + (2 * partition + drawn) % (2 * BUCKETS as u32));
        Self(position << 8 | slice << 1)
    }

    /// What matters of this row to the margins of the other side. Joined marks are combined by OR.
    pub fn as_partner(self) -> Self {
        Self(u32::from(self.slice().is_some()))
    }

    /// Rows whose classes are equal may be merged.
    pub fn class(self) -> u8 {
        self.0 as u8
    }

    fn slice(self) -> Option<usize> {
        usize::from(self.class() >> 1).checked_sub(1)
    }

    fn partner_is_sampled(self) -> bool {
        self.0 & 1 == 1
    }
}

/// For each group, the rectangle's totals and margins. Sides are 0 (left) and 1 (right).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Margins {
    measures: usize,
    /// For each group and measure: the corners, then each side's buckets. Each comes twice, for partners read
    /// in full and for sampled ones, because only the latter are scaled up.
    #[serde(with = "raw")]
    cells: Vec<f64>,
    #[serde(with = "raw")]
    registers: Vec<u8>,
}

/// The left side's rows that are read in full, then its sampled ones.
const CORNERS: usize = 2;
const CELLS: usize = 2 * (CORNERS + 2 * BUCKETS);

impl Margins {
    pub fn new(measures: usize) -> Self {
        Self { measures, cells: Vec::new(), registers: Vec::new() }
    }

    pub fn grow(&mut self, groups: usize) {
        self.cells.resize(groups * self.measures * CELLS, 0.0);
        self.registers.resize(groups * 2 * REGISTERS, 0);
    }

    pub fn has_shape(&self, measures: usize, groups: usize) -> bool {
        self.measures == measures
            && self.cells.len() == groups * measures * CELLS
            && self.registers.len() == groups * 2 * REGISTERS
    }

    pub fn bytes_of_a_group(&self) -> usize {
        size_of::<f64>() * self.measures * CELLS + 2 * REGISTERS
    }

    /// Adds joined rows that carry one side's marks. Every joined row is added once for each side.
    pub fn add(&mut self, side: usize, measure: usize, groups: &[u32], marks: &[u32], values: &[f64]) {
        for ((&group, &mark), &value) in groups.iter().zip(marks).zip(values) {
            let (group, mark) = (group as usize, Mark(mark));
            let cells = &mut self.cells[(group * self.measures + measure) * CELLS..][..CELLS];
            let partner = usize::from(mark.partner_is_sampled());
            if side == 0 {
                cells[2 * usize::from(mark.slice().is_some()) + partner] += value;
            }
            let Some(slice) = mark.slice() else { continue };
            let sign = if slice % 2 == 0 { 1.0 } else { -1.0 };
            cells[2 * (CORNERS + side * BUCKETS + slice / 2) + partner] += sign * value;
            if measure == 0 {
                let key = mark.0 >> 8;
                let register = &mut self.registers[(2 * group + side) * REGISTERS + key as usize % REGISTERS];
                *register = (*register).max(((key >> 6) | (1 << 18)).trailing_zeros() as u8 + 1);
            }
        }
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        raw::merge(&mut self.cells, &other.cells, self.measures * CELLS, into, |a, b| a + b);
        raw::merge(&mut self.registers, &other.registers, 2 * REGISTERS, into, u8::max);
    }

    fn keys(&self, group: usize, side: usize) -> f64 {
        let registers = &self.registers[(2 * group + side) * REGISTERS..][..REGISTERS];
        let (all, set) = (REGISTERS as f64, registers.iter().filter(|&&rank| rank > 0).count() as f64);
        let by_rank =
            0.709 * all * all / registers.iter().map(|&rank| 0.5_f64.powi(rank.into())).sum::<f64>();
        if by_rank < 2.5 * all { contributions(set, all).min(by_rank) } else { by_rank }
    }
}

/// The estimator of a shuffled ripple join.
pub struct Rectangle<'a> {
    margins: &'a Margins,
    /// The share of each side's slices that has been read.
    fractions: [f64; 2],
    warnings: [Warnings; 2],
    /// Over the intervals asked for so far: each side's share of the variance, weighted by the group's rows.
    blame: Cell<[f64; 2]>,
}

impl<'a> Rectangle<'a> {
    pub fn new(margins: &'a Margins, fractions: [f64; 2], warnings: [Warnings; 2]) -> Self {
        Self { margins, fractions, warnings, blame: Cell::default() }
    }

    /// How much of the variance behind the intervals asked for so far comes of sampling the left side.
    pub fn left_share(&self) -> Option<f64> {
        let [left, right] = self.blame.get();
        Some(left / (left + right)).filter(|share| share.is_finite())
    }

    /// One corner or bucket, as if all of the other side had been read.
    fn cell(&self, group: usize, measure: usize, at: usize, partner: usize) -> f64 {
        let cells = &self.margins.cells[(group * self.margins.measures + measure) * CELLS + 2 * at..];
        cells[0] + cells[1] / self.fractions[partner]
    }

    /// The squared differences within one side's pairs, and the evidence for them. `None` if that side is whole.
    fn spread(&self, group: usize, gradient: &[f64], side: usize) -> Option<(f64, Evidence)> {
        let fraction = Some(self.fractions[side]).filter(|&fraction| fraction < 1.0)?;
        let (mut squares, mut fourths, mut buckets) = (0.0, 0.0, 0.0);
        for bucket in 0..BUCKETS {
            let at = CORNERS + side * BUCKETS + bucket;
            let terms =
                gradient.iter().enumerate().map(|(m, slope)| slope * self.cell(group, m, at, 1 - side));
            let (sum, magnitude) =
                terms.fold((0.0, 0.0), |(sum, size), term: f64| (sum + term, size + term.abs()));
            if sum.abs() > 1e-9 * magnitude {
                (squares, fourths, buckets) = (squares + sum * sum, fourths + sum.powi(4), buckets + 1.0);
            }
        }
        let keys = self.margins.keys(group, side);
        let seen = keys.min(contributions(buckets, BUCKETS as f64));
        let total = |measure| self.total(group, measure);
        let sample = Seen { rows: total(0) * fraction, keys, row_weight: self.fractions[1 - side].recip() };
        let unseen = self.warnings[side].unseen(gradient, &total, sample);
        // Satterthwaite's rule: a few buckets that outweigh the rest are worth only a few.
        let freedom = f64::min(buckets, 3.0 * squares * squares / fourths);
        Some((squares, Evidence { freedom, seen, fraction, unseen }))
    }
}

impl Estimator for Rectangle<'_> {
    fn groups(&self) -> usize {
        self.margins.registers.len() / (2 * REGISTERS)
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.cell(group, measure, 0, 1) + self.cell(group, measure, 1, 1) / self.fractions[0]
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        let sides = [0, 1].map(|side| self.spread(group, gradient, side));
        let variances = sides.map(|side| {
            side.map_or(0.0, |(squares, it)| squares * (1.0 - it.fraction) / it.fraction.powi(2))
        });
        let weight = self.total(group, 0) / (variances[0] + variances[1]);
        if weight.is_finite() {
            self.blame.update(|blame| [0, 1].map(|side| blame[side] + weight * variances[side]));
        }
        let mut widths = sides
            .into_iter()
            .flatten()
            .map(|(squares, evidence)| interval::half_width(squares, evidence, confidence));
        widths.try_fold(Width::default(), |sum, width| Some(sum.zip(width?, f64::hypot)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Sampling;

    /// The share of intervals that cover the total of a join of 3,000 rows with 3,000 on so many keys.
    fn coverage(keys: u32, pairs_done: [u32; 2]) -> f64 {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        let mut side = || -> Vec<(u32, u32, f64)> {
            (0..3000)
                .map(|_| (random.random(), random.random_range(0..keys), random.random_range(1.0..9.0)))
                .collect()
        };
        let (left, right) = (side(), side());
        let matches = left
            .iter()
            .flat_map(|a| right.iter().filter(move |b| a.1 == b.1).map(move |b| ([a.0, b.0], a.2 * b.2)));
        let matches: Vec<_> = matches.collect();
        let truth: f64 = matches.iter().map(|(_, value)| value).sum();

        let (mut stated, mut covered) = (0.0, 0.0);
        for seed in 0..1000 {
            let orders = [seed, !seed].map(|seed| {
                (0..32)
                    .map(|partition| Sampling { seed, partitions: 32, grain: 32 }.order(partition))
                    .collect::<Vec<_>>()
            });
            let mark = |side: usize, position: u32| {
                let order = &orders[side][position as usize >> 27][..2 * pairs_done[side] as usize];
                let drawn = order.iter().position(|&slice| slice == (position >> 22) % 32)?;
                Some(Mark::new(position, position >> 27, Some(drawn as u32)))
            };
            let mut margins = Margins::new(1);
            margins.grow(1);
            for &(positions, value) in &matches {
                if let Some((a, b)) = mark(0, positions[0]).and_then(|a| Some((a, mark(1, positions[1])?))) {
                    margins.add(0, 0, &[0], &[a.0 | b.as_partner().0], &[value]);
                    margins.add(1, 0, &[0], &[b.0 | a.as_partner().0], &[value]);
                }
            }
            let fractions = pairs_done.map(|pairs| f64::from(pairs) / 16.0);
            let rectangle = Rectangle::new(&margins, fractions, Default::default());
            if let Some(width) = rectangle.half_width(0, &[1.0], 0.95) {
                stated += 1.0;
                covered += f64::from((rectangle.total(0, 0) - truth).abs() <= width.stated);
            }
        }
        assert!(stated > 800.0, "only {stated} intervals");
        covered / stated
    }

    #[test]
    fn dense_and_sparse_joins_are_covered() {
        for (keys, pairs_done) in [(100, [2, 2]), (100, [1, 16]), (3000, [6, 6]), (3000, [15, 4])] {
            let covered = coverage(keys, pairs_done);
            assert!(covered >= 0.95, "{keys} keys, {pairs_done:?} pairs: {covered}");
        }
    }
}
