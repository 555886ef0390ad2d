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
//! Most groups are small and touch few buckets, so only the cells that were touched are kept and sent.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::interval::{self, Evidence, LEAST_FREEDOM, contributions};
use crate::warnings::Seen;
use crate::{Estimator, Warnings, Width, raw};

const BUCKETS: usize = 32;
/// Registers of the HyperLogLog that counts one side's keys in a group, to about 13%.
const REGISTERS: usize = 64;
/// Ranks beyond this are kept in steps of two, to fit four bits. That counts too few keys, which is safe.
const FINE_RANKS: u32 = 8;

/// Where a row came from. The left side has the low 16 bits and the right side the high, so that a joined
/// row's mark is the OR of its two rows'. Of each half, 6 bits are the bucket and sign of the row's slice, and
/// the rest are its key's register and rank. A half is zero for a row that is read in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(pub u32);

impl Mark {
    pub const CERTAIN: Self = Self(0);

    /// `drawn` is the slice's place in its partition's order.
    pub fn new(side: usize, position: u32, partition: u32, drawn: u32) -> Self {
        let slice = (2 * partition + drawn) % (2 * BUCKETS as u32);
        let rank = (position >> 6 | 1 << 21).trailing_zeros() + 1;
        let rank = rank.min(rank.midpoint(FINE_RANKS));
        Self((rank << 12 | (position % REGISTERS as u32) << 6 | slice) << (16 * side))
    }

    /// What matters of a row of `side` to the margins of the other: whether it was sampled.
    pub fn as_partner(self, side: usize) -> Self {
        Self(u32::from(self.is_sampled(side)) << (12 + 16 * side))
    }

    /// Rows of one side whose classes are equal may be merged.
    pub fn class(self) -> u8 {
        (self.slice(0) | self.slice(1)) as u8 | u8::from(self != Self::CERTAIN) << 6
    }

    fn half(self, side: usize) -> usize {
        usize::from((self.0 >> (16 * side)) as u16)
    }

    fn is_sampled(self, side: usize) -> bool {
        self.half(side) != 0
    }

    fn slice(self, side: usize) -> usize {
        self.half(side) % (2 * BUCKETS)
    }

    fn register(self, side: usize) -> (usize, u8) {
        let rank = (self.half(side) >> 12) as u32;
        (self.half(side) >> 6 & (REGISTERS - 1), rank.max((2 * rank).saturating_sub(FINE_RANKS)) as u8)
    }
}

/// For each group, the rectangle's totals and margins. Sides are 0 (left) and 1 (right).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Margins {
    measures: usize,
    /// The cells that were touched, each as its group times [`CELLS`] plus its place among them.
    #[serde(with = "raw")]
    touched: Vec<u32>,
    /// For each of those, the total of each measure, and then its joined rows whatever their signs.
    #[serde(with = "raw")]
    totals: Vec<f64>,
    /// For each cell, one more than its place in `touched`, or else zero.
    #[serde(skip)]
    places: Vec<u32>,
    /// For each side that has been added, and each group.
    registers: [Registers; 2],
    groups: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Registers(#[serde(with = "raw")] Vec<u8>);

/// The left side's rows that are read in full, then its sampled ones.
const CORNERS: usize = 2;
/// A group has the corners, then each side's buckets. Each comes twice, for partners read in full and for
/// sampled ones, because only the latter are scaled up.
const CELLS: usize = 2 * (CORNERS + 2 * BUCKETS);

fn cell_of(group: usize, at: usize, partner_is_sampled: bool) -> usize {
    group * CELLS + usize::from(partner_is_sampled) * CELLS / 2 + at
}

impl Margins {
    pub fn new(measures: usize) -> Self {
        let (touched, totals, places, registers) = Default::default();
        Self { measures, touched, totals, places, registers, groups: 0 }
    }

    pub fn grow(&mut self, groups: usize) {
        self.groups = groups;
        self.places.resize(groups * CELLS, 0);
    }

    pub fn has_shape(&self, measures: usize, groups: usize) -> bool {
        self.measures == measures
            && self.totals.len() == self.touched.len() * (measures + 1)
            && self.touched.iter().all(|&cell| (cell as usize) < groups * CELLS)
            && self.registers.iter().all(|registers| registers.0.len() <= groups * REGISTERS)
    }

    /// On average so far.
    pub fn bytes_of_a_group(&self) -> usize {
        let touched = size_of_val(&*self.totals) + size_of_val(&*self.touched);
        size_of::<u32>() * CELLS + 2 * REGISTERS + touched / self.groups.max(1)
    }

    /// Adds joined rows to one side's margins, which every joined row must be for each side that is sampled.
    /// `values` has a column for each measure.
    pub fn add(&mut self, side: usize, groups: &[u32], marks: &[u32], values: &[Vec<f64>]) {
        self.registers[side].0.resize(self.groups * REGISTERS, 0);
        for (row, (&group, &mark)) in groups.iter().zip(marks).enumerate() {
            let (group, mark) = (group as usize, Mark(mark));
            let mut add = |at: usize, sign: f64| {
                let totals = self.totals_of(cell_of(group, at, mark.is_sampled(1 - side)));
                totals.iter_mut().zip(values).for_each(|(total, values)| *total += sign * values[row]);
                totals[values.len()] += values[0][row];
            };
            if side == 0 {
                add(usize::from(mark.is_sampled(0)), 1.0);
            }
            if mark.is_sampled(side) {
                let (slice, (register, rank)) = (mark.slice(side), mark.register(side));
                add(CORNERS + side * BUCKETS + slice / 2, [1.0, -1.0][slice % 2]);
                let register = &mut self.registers[side].0[group * REGISTERS + register];
                *register = rank.max(*register);
            }
        }
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        for (&cell, theirs) in other.touched.iter().zip(other.totals.chunks_exact(self.measures + 1)) {
            let ours = self.totals_of(into[cell as usize / CELLS] as usize * CELLS + cell as usize % CELLS);
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
        }
        for (ours, theirs) in self.registers.iter_mut().zip(&other.registers) {
            ours.0.resize(self.groups * REGISTERS, 0);
            raw::merge(&mut ours.0, &theirs.0, REGISTERS, into, u8::max);
        }
    }

    #[inline]
    fn totals_of(&mut self, cell: usize) -> &mut [f64] {
        let each = self.measures + 1;
        if self.places[cell] == 0 {
            self.touched.push(cell as u32);
            self.totals.resize(self.touched.len() * each, 0.0);
            self.places[cell] = self.touched.len() as u32;
        }
        &mut self.totals[(self.places[cell] as usize - 1) * each..][..each]
    }

    fn total(&self, cell: usize, measure: usize) -> f64 {
        let place = (self.places[cell] as usize).checked_sub(1);
        place.map_or(0.0, |place| self.totals[place * (self.measures + 1) + measure])
    }

    fn keys(&self, group: usize, side: usize) -> f64 {
        let Some(registers) = self.registers[side].0.chunks(REGISTERS).nth(group) else { return 0.0 };
        let (all, set) = (REGISTERS as f64, registers.iter().filter(|&&rank| rank > 0).count() as f64);
        let by_rank =
            0.709 * all * all / registers.iter().map(|&rank| 0.5_f64.powi(rank.into())).sum::<f64>();
        if by_rank < 2.5 * all { contributions(set, all).min(by_rank) } else { by_rank }
    }
}

/// The estimator of a shuffled ripple join.
pub struct Rectangle<'a> {
    margins: &'a Margins,
    /// For each group, the share of each side's slices that has been read for it.
    fractions: &'a [[f64; 2]],
    warnings: [Warnings; 2],
    /// Over the intervals asked for so far: each side's share of the variance, weighted by the group's rows.
    blame: Cell<[f64; 2]>,
}

impl<'a> Rectangle<'a> {
    pub fn new(margins: &'a Margins, fractions: &'a [[f64; 2]], warnings: [Warnings; 2]) -> Self {
        Self { margins, fractions, warnings, blame: Cell::default() }
    }

    /// How much of the variance behind the intervals asked for so far comes of sampling the left side.
    pub fn left_share(&self) -> Option<f64> {
        let [left, right] = self.blame.get();
        Some(left / (left + right)).filter(|share| share.is_finite())
    }

    /// One corner or bucket, as if all of the other side had been read.
    fn cell(&self, group: usize, measure: usize, at: usize, partner: usize) -> f64 {
        let with = |sampled| self.margins.total(cell_of(group, at, sampled), measure);
        with(false) + with(true) / self.fractions[group][partner]
    }

    /// The squared differences within one side's pairs, and the evidence for them. `None` if that side is whole.
    fn spread(&self, group: usize, gradient: &[f64], side: usize) -> Option<(f64, Evidence)> {
        let fraction = Some(self.fractions[group][side]).filter(|&fraction| fraction < 1.0)?;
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
        let (rows, row_squares) = self.sizes(group, side);
        let sample = Seen {
            rows: total(0) * fraction,
            keys,
            fraction,
            row_weight: self.fractions[group][1 - side].recip(),
            hot_rows: (row_squares - rows * rows / BUCKETS as f64).max(0.0).sqrt(),
        };
        let unseen = self.warnings[side].unseen(gradient, &total, sample);
        // Satterthwaite's rule: a few buckets that outweigh the rest are worth only a few. But it must not withhold
        // an interval, or the only ones stated would be those of samples that lack the large values.
        let freedom = f64::max(3.0 * squares * squares / fourths, LEAST_FREEDOM);
        // A hot key can put most of a group in one partition, whose few pairs then decide, even when their
        // differences happen to be small.
        let effective = rows * rows / row_squares;
        let by_sizes = if effective < buckets / 2.0 { effective / 2.0 } else { effective };
        Some((squares, Evidence { freedom: freedom.min(buckets).min(by_sizes), seen, fraction, unseen }))
    }

    /// The sum of the joined rows in one side's buckets, and of their squares.
    fn sizes(&self, group: usize, side: usize) -> (f64, f64) {
        let rows =
            |bucket| self.cell(group, self.margins.measures, CORNERS + side * BUCKETS + bucket, 1 - side);
        (0..BUCKETS).map(rows).fold((0.0, 0.0), |(sum, squares), rows| (sum + rows, squares + rows * rows))
    }
}

impl Estimator for Rectangle<'_> {
    fn groups(&self) -> usize {
        self.margins.groups
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        self.cell(group, measure, 0, 1) + self.cell(group, measure, 1, 1) / self.fractions[group][0]
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        if self.fractions[group] == [1.0; 2] {
            // It is certain, but for the rounding of sums that will be exact in the end.
            let terms = gradient.iter().enumerate().map(|(m, slope)| (slope * self.total(group, m)).abs());
            return Some(Width::plain(1e-12 * terms.sum::<f64>()));
        }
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
                Some(Mark::new(side, position, position >> 27, drawn as u32))
            };
            let mut margins = Margins::new(1);
            margins.grow(1);
            for &(positions, value) in &matches {
                if let Some((a, b)) = mark(0, positions[0]).and_then(|a| Some((a, mark(1, positions[1])?))) {
                    (0..2).for_each(|side| margins.add(side, &[0], &[a.0 | b.0], &[vec![value]]));
                }
            }
            let fractions = &[pairs_done.map(|pairs| f64::from(pairs) / 16.0)];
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
