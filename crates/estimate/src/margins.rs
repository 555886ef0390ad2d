//! Totals and variances where both sides of a join are sampled.
//!
//! Think of the join as a grid of (left slice, right slice), of which a rectangle has been read. Its cells are
//! far from independent: one heavy left slice raises a whole row. So the variance is taken from the *margins*.
//! Summing over all the right slices read, scaled up, gives each left slice a total, and the differences within
//! pairs of those give the variance due to sampling the left, just as in [`crate::Moments`]. The same goes for
//! the right. Their sum counts the interaction twice, so the interval is at worst √2 too wide.
//!
//! A slice's margin keeps growing as the other side is read, so differences cannot be squared as they come.
//! They are added, with their random signs, into 32 bundles, whose squares have the same expected sum.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::cells::Cells;
use crate::interval::Evidence;
use crate::{Class, Draw, Estimator, Limits, UnitShape, Width};

pub(crate) const BUNDLES: usize = 32;
/// For each two classes, a group has a cell for each side's bundles, and then one for the total.
const TOTAL: usize = 2 * BUNDLES;
const CELLS: usize = TOTAL + 1;

/// Where a row came from. The left side has the low 16 bits and the right side the high, so that a joined
/// row's mark is the OR of its two rows'. A half is its unit's class, then 5 bits for its bundle, then its sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark(pub u32);

impl Mark {
    pub fn new(side: usize, partition: u32, draw: Draw) -> Self {
        let half = (draw.class().number() * BUNDLES + draw.bundle(partition, BUNDLES)) as u32;
        Self((half << 1 | draw.slice_of_pair()) << (16 * side))
    }

    /// What matters of a row to the margins of the other side: its class.
    pub fn as_partner(self) -> Self {
        Self(self.0 & !((2 * BUNDLES as u32 - 1) * 0x1_0001))
    }

    #[inline]
    pub fn class(self, side: usize) -> Class {
        Class::numbered(self.half(side) / (2 * BUNDLES))
    }

    /// That of a row of which only the [number of its class](Self::class_number) is known.
    pub fn of_class(side: usize, number: u32) -> Self {
        Self((number * 2 * BUNDLES as u32) << (16 * side))
    }

    #[inline]
    pub fn class_number(self, side: usize) -> u32 {
        self.class(side).number() as u32
    }

    fn half(self, side: usize) -> usize {
        usize::from((self.0 >> (16 * side)) as u16)
    }
}

/// For each group, the rectangle's totals and margins. Sides are 0 (left) and 1 (right).
///
/// A cell has the total of each measure, and then its joined rows whatever their signs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Margins(Cells);

impl Margins {
    pub fn new(measures: usize) -> Self {
        Self(Cells::new(measures + 1, CELLS))
    }

    pub fn grow(&mut self, groups: usize) {
        self.0.grow(groups);
    }

    /// Whether `other`, which came from another node with so many groups, can be merged in.
    pub fn fits(&self, other: &Self, groups: usize) -> bool {
        self.0.fits(&other.0, groups)
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        self.0.merge(&other.0, into);
    }

    pub fn bytes_of_a_group(&self) -> usize {
        self.0.bytes_of_a_group()
    }

    /// Adds joined rows to one side's margins, which every joined row must be for each side that is sampled.
    /// `values` has a column for each measure.
    pub fn add(&mut self, side: usize, groups: &[u32], marks: &[u32], values: &[Vec<f64>]) {
        for (row, (&group, &mark)) in groups.iter().zip(marks).enumerate() {
            let mark = Mark(mark);
            let first = (mark.class(0).number() * Class::COUNT + mark.class(1).number()) * CELLS;
            let mut add = |cell: usize, sign: f64| {
                let sums = self.0.touch(group as usize, first + cell);
                sums.iter_mut().zip(values).for_each(|(sum, values)| *sum += sign * values[row]);
                sums[values.len()] += values[0][row];
            };
            if side == 0 {
                add(TOTAL, 1.0);
            }
            add(side * BUNDLES + mark.half(side) / 2 % BUNDLES, [1.0, -1.0][mark.half(side) % 2]);
        }
    }
}

/// The estimator of a shuffled ripple join.
pub struct TwoSided<'a> {
    pub margins: &'a Margins,
    /// For each group and side, the chance that an ordinary unit has been read for it.
    pub fractions: &'a [[f64; 2]],
    pub limits: &'a Limits,
    /// For each side, were all of the other side read.
    pub units: [UnitShape; 2],
    /// Over the intervals asked for so far: each side's share of the squared width, weighted by the group's rows.
    pub blame: Cell<[f64; 2]>,
}

impl TwoSided<'_> {
    /// How much of the squared widths asked for so far comes of sampling the left side.
    pub fn left_share(&self) -> Option<f64> {
        let [left, right] = self.blame.get();
        Some(left / (left + right)).filter(|share| share.is_finite())
    }

    /// Each cell's place among those of its two classes, the chances of their units, and its sums.
    fn cells(&self, group: usize) -> impl Iterator<Item = (usize, [f64; 2], &[f64])> {
        self.margins.0.of(group).map(move |(cell, sums)| (cell % CELLS, self.chances(group, cell), sums))
    }

    fn chances(&self, group: usize, cell: usize) -> [f64; 2] {
        let classes = [cell / CELLS / Class::COUNT, cell / CELLS].map(Class::numbered);
        [0, 1].map(|side| classes[side].chance(self.fractions[group][side]))
    }

    /// For each group in turn, the total of each measure. With them come its bundles that have rows, as bits by side.
    pub(crate) fn survey(&self) -> (Vec<f64>, Vec<[u32; 2]>) {
        let measures = self.limits.addends.len();
        let (mut totals, mut met) = (vec![0.0; self.groups() * measures], vec![[0; 2]; self.groups()]);
        for (group, cell, sums) in self.margins.0.all() {
            let (chances, place) = (self.chances(group, cell), cell % CELLS);
            if place == TOTAL {
                let totals = totals[group * measures..][..measures].iter_mut();
                totals.zip(sums).for_each(|(total, sum)| *total += sum / (chances[0] * chances[1]));
            } else if chances[place / BUNDLES] < 1.0 && sums[measures] > 0.0 {
                met[group][place / BUNDLES] |= 1 << (place % BUNDLES);
            }
        }
        (totals, met)
    }

    /// Each bundle's difference, weighted so that the squares add up to the variance, and its joined rows.
    pub(crate) fn bundles(
        &self,
        group: usize,
        gradient: &[f64],
        side: usize,
    ) -> ([f64; BUNDLES], [f64; BUNDLES]) {
        // Classes are independent, so their differences may share a bundle once each has its weight.
        let (mut differences, mut rows) = ([0.0; BUNDLES], [0.0; BUNDLES]);
        for (cell, chances, sums) in self.cells(group) {
            if cell / BUNDLES == side && chances[side] < 1.0 {
                let terms = gradient.iter().zip(sums).filter(|(slope, _)| **slope != 0.0);
                let difference: f64 = terms.map(|(slope, sum)| slope * sum).sum();
                differences[cell % BUNDLES] +=
                    difference * (1.0 - chances[side]).sqrt() / (chances[0] * chances[1]);
                rows[cell % BUNDLES] += sums[gradient.len()];
            }
        }
        (differences, rows)
    }

    pub(crate) fn evidence(&self, group: usize, gradient: &[f64], side: usize) -> Evidence {
        let (differences, rows) = self.bundles(group, gradient, side);
        let squares = |of: [f64; BUNDLES]| of.iter().map(|it| it * it).sum::<f64>();
        let all: f64 = rows.iter().sum();
        Evidence {
            variance: squares(differences),
            freedom: all * all / squares(rows),
            rows: all,
            bound: self.limits.reach(gradient, self.units[side]) / self.fractions[group][side],
        }
    }
}

impl Estimator for TwoSided<'_> {
    fn groups(&self) -> usize {
        self.fractions.len()
    }

    fn total(&self, group: usize, measure: usize) -> f64 {
        let totals = self.cells(group).filter(|&(cell, ..)| cell == TOTAL);
        totals.map(|(_, [left, right], sums)| sums[measure] / (left * right)).sum()
    }

    fn half_width(&self, group: usize, gradient: &[f64], confidence: f64) -> Option<Width> {
        if self.fractions[group] == [1.0; 2] {
            return Some(Width::of_rounding(
                gradient.iter().enumerate().map(|(m, slope)| slope * self.total(group, m)),
            ));
        }
        let of_side = |side: usize| match self.fractions[group][side] {
            1.0 => Some(Width::default()),
            _ => self.evidence(group, gradient, side).half_width(confidence),
        };
        let widths = [of_side(0)?, of_side(1)?];
        let both = widths[0].zip(widths[1], f64::hypot);
        let weight = self.total(group, 0) / both.stated.powi(2);
        if weight.is_finite() {
            self.blame.update(|blame| [0, 1].map(|side| blame[side] + weight * widths[side].stated.powi(2)));
        }
        Some(both)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Addend;

    /// The share of intervals that cover the count of a join of 3,000 rows with 3,000 on so many keys, and their
    /// mean width over the estimates' deviation. One row in ten is of class 2.
    fn coverage(keys: u32, pairs: [u32; 2]) -> (f64, f64) {
        const ROWS: usize = 3000;
        let mut random = ChaCha8Rng::seed_from_u64(2);
        let sides = [(); 2].map(|()| Vec::from_iter((0..ROWS).map(|_| random.random_range(0..keys))));
        let grid = (0..ROWS).flat_map(|left| (0..ROWS).map(move |right| [left, right]));
        let matches: Vec<_> = grid.filter(|&[left, right]| sides[0][left] == sides[1][right]).collect();
        let most_of_a_key = |side: usize| {
            (0..keys).map(|key| sides[side].iter().filter(|&&it| it == key).count()).max().unwrap() as f64
        };
        let units = [1, 0].map(|other| UnitShape { rows: 1.0, partners: most_of_a_key(other) });
        let limits = &Limits { addends: vec![Addend::Count], sizes: vec![1.0], measured: Vec::new() };

        let (mut covered, mut widths, mut squared_errors) = (0.0, 0.0, 0.0);
        for _ in 0..1000 {
            let marks = [0, 1].map(|side| {
                let mark = |row: usize| {
                    let class = Class::of(if row.is_multiple_of(10) { 4.0 } else { 1.0 });
                    let draw = Draw::new(class, 0, random.random_range(0..32), false);
                    (draw.read_with() < pairs[side]).then(|| Mark::new(side, row as u32 / 10, draw).0)
                };
                Vec::from_iter((0..ROWS).map(mark))
            });
            let met = Vec::from_iter(matches.iter().filter_map(|&[a, b]| Some(marks[0][a]? | marks[1][b]?)));
            let mut margins = Margins::new(1);
            margins.grow(1);
            (0..2).for_each(|side| margins.add(side, &vec![0; met.len()], &met, &[vec![1.0; met.len()]]));
            let fractions = &[pairs.map(|pairs| f64::from(pairs) / 16.0)];
            let sample = TwoSided { margins: &margins, fractions, limits, units, blame: Cell::default() };
            let error = sample.total(0, 0) - matches.len() as f64;
            let width = sample.half_width(0, &[1.0], 0.95).unwrap().stated;
            covered += f64::from(error.abs() <= width);
            (widths, squared_errors) = (widths + width, squared_errors + error * error);
        }
        (covered / 1000.0, widths / (1000.0 * squared_errors).sqrt())
    }

    #[test]
    fn dense_and_sparse_joins_are_covered_with_little_slack() {
        for (keys, pairs) in [(100, [2, 2]), (100, [1, 16]), (3000, [6, 6]), (3000, [15, 4])] {
            let (covered, deviations) = coverage(keys, pairs);
            assert!(
                covered >= 0.95 && deviations < 3.0,
                "{keys} keys, {pairs:?} pairs: {covered}, {deviations}"
            );
        }
    }
}
