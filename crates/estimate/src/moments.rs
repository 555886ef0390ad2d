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

use crate::raw;

/// For each group, what the pairs read so far add up to. Measure 0 counts joined rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moments {
    measures: usize,
    /// These two hold each group's [`GroupMoments`], in the order of its fields.
    #[serde(with = "raw")]
    sums: Vec<f64>,
    #[serde(with = "raw")]
    counts: Vec<f32>,
}

pub(crate) struct GroupMoments<'a> {
    /// For each measure.
    pub totals: &'a [f64],
    /// The upper triangle of `Σ (a - b)(a - b)ᵀ`.
    pub products: &'a [f64],
    /// For each measure, the sum of the pairs' sizes `|a| + |b|`, and of their squares.
    pub sizes: &'a [[f64; 2]],
    /// For each measure, the slices in which it was not zero.
    pub present: &'a [f32],
    pub keys: f64,
    /// For each two measures, the pairs whose slices had them in different proportions.
    pub unlike: &'a [f32],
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

    pub(crate) fn of(&self, group: usize) -> GroupMoments<'_> {
        let sums = &self.sums[group * self.sums_each()..][..self.sums_each()];
        let counts = &self.counts[group * self.counts_each()..][..self.counts_each()];
        let ((totals, rest), (present, varied)) =
            (sums.split_at(self.measures), counts.split_at(self.measures));
        let (products, sizes) = rest.split_at(rest.len() - 2 * self.measures);
        GroupMoments {
            totals,
            products,
            sizes: sizes.as_chunks().0,
            present,
            keys: varied[0].into(),
            unlike: &varied[1..],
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
