//! Percentiles, with intervals, from a histogram of each group's values.
//!
//! The median lies below `t` if at least half of all rows do, so an interval for that *share* gives one for
//! the median: with the share known to ±2%, the median lies between the sample's 48th and 52nd percentiles.
//!
//! Rows of one key are alike, so the share's variance must come from the differences `a - b` between paired
//! slices, like any other. But `t` is not known until the end, and a histogram for each pair would cost too
//! much. So pairs are tied into 16 *bundles*, and each bucket keeps the sum of its differences in each. Those
//! are independent and have random signs, so the square of their sum is on average the sum of their squares.
//! The price is a variance with at most 16 degrees of freedom.
//!
//! A bucket takes 150 bytes, and in a small group nearly every row would have its own. So a group first lists its rows,
//! in four bytes each, and makes buckets of them only when it has many.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::interval::Evidence;
use crate::{Class, Draw, sure_half_widths};

const BUNDLES: usize = 16;
/// A bucket is the doubles that share their sign, exponent and first 8 bits: at most 0.4% wide.
const DROPPED_BITS: u32 = 52 - 8;
/// Beyond this many buckets in all, small groups get wider ones.
const MOST_BUCKETS: usize = 1 << 19;
const FEWEST_BUCKETS_EACH: usize = 8;
/// The largest groups decide when an answer is usable, and keep their narrow buckets.
const SPARED_GROUPS: usize = 40;
/// A group with more rows than this keeps buckets.
const MOST_LISTED: usize = 1 << 13;
/// So many listed rows count as one of [`MOST_BUCKETS`]. They take less memory than that, but as long to estimate from.
const LISTED_PER_BUCKET: usize = 8;
/// Where values are spread evenly, an end that is sure lies less than one width further out. At a step it is over so many.
const WIDTHS_OF_A_STEP: f64 = 2.0;
/// A tail is taken to thin out in proportion to the rows that are left of it, but no more than so many times.
const MOST_THINNING: f64 = 10.0;

/// One for each group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histograms {
    groups: Vec<Histogram>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Histogram {
    /// How many times neighbouring buckets have been merged.
    halvings: u32,
    buckets: HashMap<i32, Bucket, FixedState>,
    /// Empty once there are buckets.
    listed: Vec<Row>,
}

/// The number of a row's narrowest bucket, and below that a byte with its bundle and its slice of the pair, or [`Row::CERTAIN`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Row(i32);

impl Row {
    const CERTAIN: u8 = u8::MAX;

    fn new(value: f64, partition: u32, draw: Draw) -> Self {
        // A NaN is the greatest of all numbers, whatever its sign.
        let value = if value.is_nan() { f64::NAN } else { value };
        let place = match draw.class() == Class::TAKE_ALL {
            true => Self::CERTAIN,
            false => 2 * draw.bundle(partition, BUNDLES) as u8 + u8::from(draw.slice_of_pair() != 0),
        };
        Self(((flip(value.to_bits() as i64) >> DROPPED_BITS) as i32) << u8::BITS | i32::from(place))
    }

    fn bucket(self, halvings: u32) -> i32 {
        self.0 >> u8::BITS >> halvings
    }

    /// Its bundle and its sign there, unless it is certain.
    fn difference(self) -> Option<(usize, f64)> {
        let place = self.0 as u8;
        (place != Self::CERTAIN).then(|| (usize::from(place / 2) % BUNDLES, 1.0 - f64::from(place % 2 * 2)))
    }
}

/// Its counts are doubles. A float would round each of millions of equal additions the same way.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Bucket {
    sampled: f64,
    /// Rows that are read in full.
    certain: f64,
    differences: Differences,
}

/// One for each bundle. Most of a task's are zero, and only the others travel.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(u8, f32)>", into = "Vec<(u8, f32)>")]
struct Differences([f64; BUNDLES]);

/// A bound is absent where the sample has too little beyond it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Percentile {
    pub value: f64,
    pub low: Option<f64>,
    pub high: Option<f64>,
}

impl Histograms {
    pub fn grow(&mut self, groups: usize) {
        self.groups.resize_with(groups, Histogram::default);
    }

    /// Counts a value `rows` times. Its unit is an ordinary one, or else of the take-all class.
    pub fn add(&mut self, group: u32, value: f64, rows: f64, partition: u32, draw: Draw) {
        self.groups[group as usize].add(Row::new(value, partition, draw), rows);
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        other.groups.iter().zip(into).for_each(|(theirs, &group)| self.groups[group as usize].absorb(theirs));
        let sizes = || self.groups.iter().map(Histogram::size);
        if sizes().map(|size| size.saturating_sub(FEWEST_BUCKETS_EACH)).sum::<usize>() > MOST_BUCKETS {
            self.shrink(MOST_BUCKETS / 2, SPARED_GROUPS);
        }
    }

    pub fn bytes(&self) -> usize {
        let room: usize = self.groups.iter().map(|histogram| histogram.buckets.capacity()).sum();
        let listed: usize = self.groups.iter().map(|histogram| histogram.listed.capacity()).sum();
        size_of_val(&*self.groups) + room * size_of::<(i32, Bucket)>() + listed * size_of::<Row>()
    }

    /// A group's error falls as the root of its size, so that is its share of the buckets.
    fn shrink(&mut self, buckets: usize, spared: usize) {
        let root = |it: &Histogram| {
            (it.listed.len() as f64 + it.buckets.values().map(|it| it.sampled + it.certain).sum::<f64>())
                .sqrt()
        };
        let mut groups: Vec<_> =
            self.groups.iter_mut().map(|histogram| (root(histogram), histogram)).collect();
        groups.sort_by(|a, b| b.0.total_cmp(&a.0));
        let each = buckets as f64 / groups.iter().map(|(root, _)| root).sum::<f64>();
        for (rank, (root, histogram)) in groups.into_iter().enumerate() {
            let share = if rank < spared { buckets / spared } else { (root * each) as usize };
            histogram.shrink(share.max(FEWEST_BUCKETS_EACH));
        }
    }

    /// The value below which a share `p` of a group's rows lie. `evidence` is that for the group's count of rows.
    pub(crate) fn percentile(
        &self,
        group: usize,
        p: f64,
        (evidence, fraction): (Evidence, f64),
        confidence: f64,
    ) -> Option<Percentile> {
        let histogram = &self.groups[group];
        let buckets = histogram.estimated_rows(fraction);
        // The estimated rows before each bucket, and then in all.
        let mut before = vec![0.0];
        for (at, (_, rows)) in buckets.iter().enumerate() {
            before.push(before[at] + rows);
        }
        let (last, rows) = (buckets.len().checked_sub(1)?, before[buckets.len()]);
        let holding = |share: f64| before[1..].partition_point(|&through| through < share * rows).min(last);

        let at = holding(p);
        let (from, to) = histogram.edges(buckets[at].0);
        let value = from + (to - from) * (p * rows - before[at]) / (before[at + 1] - before[at]);

        let [below, within, above] = histogram.differences_around(buckets[at].0);
        let spread = |end: usize| -> f64 {
            let of_bundle = |bundle: usize| {
                let through = below[bundle] + within[bundle];
                (if end > at { through } else { below[bundle] })
                    - before[end] / rows * (through + above[bundle])
            };
            (0..BUNDLES).map(|bundle| of_bundle(bundle).powi(2)).sum()
        };
        // With many ties the bucket's two edges are far apart in share, and the answer may cross either.
        let squares = spread(at).max(spread(at + 1)) / (rows * rows);
        let of_share = Evidence {
            variance: squares * (1.0 - fraction) / (fraction * fraction),
            freedom: evidence.freedom.min(BUNDLES as f64),
            bound: evidence.bound * p.hypot(1.0 - p) / rows,
            ..evidence
        };
        let reach = of_share.half_width(confidence).map(|it| it.stated);

        let edges =
            |share: f64| (0.0 < share && share < 1.0).then(|| histogram.edges(buckets[holding(share)].0));
        let mut low =
            reach.and_then(|reach| edges(p - reach)).map(|edges| edges.0).filter(|it| it.is_finite());
        let mut high =
            reach.and_then(|reach| edges(p + reach)).map(|edges| edges.1).filter(|it| it.is_finite());

        // An interval that has only just left a step behind is narrow by luck, so it spans that step until it is sure.
        if let (Some(reach), Some(low), Some(high)) = (reach, &mut low, &mut high) {
            let (sure, width) = (sure_half_widths(confidence) * reach, *high - *low);
            let edges = |share: f64| histogram.edges(buckets[holding(share)].0);
            let is_step = |further: f64, tail: f64| {
                let thinning = ((tail - reach) / (tail - sure).max(0.0)).min(MOST_THINNING);
                further.is_finite() && further > WIDTHS_OF_A_STEP * thinning * width
            };
            let (lowest, highest) = (edges(p - sure).0, edges(p + sure).1);
            *low = if is_step(*low - lowest, p) { lowest } else { *low };
            *high = if is_step(highest - *high, 1.0 - p) { highest } else { *high };
        }
        value.is_finite().then_some(Percentile { value, low, high })
    }
}

impl Histogram {
    fn add(&mut self, row: Row, times: f64) {
        if times == 1.0 && self.buckets.is_empty() && self.listed.len() < MOST_LISTED {
            return self.listed.push(row);
        }
        if !self.listed.is_empty() {
            self.count_listed();
        }
        self.count(row, times);
    }

    fn count(&mut self, row: Row, times: f64) {
        let bucket = self.buckets.entry(row.bucket(self.halvings)).or_default();
        let Some((bundle, sign)) = row.difference() else { return bucket.certain += times };
        bucket.sampled += times;
        bucket.differences.0[bundle] += sign * times;
    }

    fn count_listed(&mut self) {
        std::mem::take(&mut self.listed).into_iter().for_each(|row| self.count(row, 1.0));
    }

    /// What it takes of [`MOST_BUCKETS`].
    fn size(&self) -> usize {
        self.buckets.len() + self.listed.len() / LISTED_PER_BUCKET
    }

    fn shrink(&mut self, size: usize) {
        if self.size() > size {
            self.count_listed();
        }
        while self.buckets.len() > size {
            self.widen(self.halvings + 1);
        }
    }

    /// The number of each bucket that has rows, in order, and how many rows of the table those stand for.
    fn estimated_rows(&self, fraction: f64) -> Vec<(i32, f64)> {
        let counted = self.buckets.iter().map(|(&number, it)| (number, it.certain + it.sampled / fraction));
        let mut buckets: Vec<_> = counted.collect();
        buckets.sort_unstable_by_key(|&(number, _)| number);
        let mut listed = self.listed.clone();
        listed.sort_unstable_by_key(|row| row.bucket(0));
        buckets.extend(listed.chunk_by(|a, b| a.bucket(0) == b.bucket(0)).map(|rows| {
            let certain = rows.iter().filter(|row| row.difference().is_none()).count();
            (rows[0].bucket(0), certain as f64 + (rows.len() - certain) as f64 / fraction)
        }));
        buckets
    }

    /// Each bundle's difference over the buckets below this one, in it, and above it.
    fn differences_around(&self, bucket: i32) -> [[f64; BUNDLES]; 3] {
        let mut sums = [[0.0; BUNDLES]; 3];
        let side = |number: i32| usize::from(number >= bucket) + usize::from(number > bucket);
        for (&number, it) in &self.buckets {
            sums[side(number)]
                .iter_mut()
                .zip(it.differences.0)
                .for_each(|(sum, difference)| *sum += difference);
        }
        for row in &self.listed {
            if let Some((bundle, sign)) = row.difference() {
                sums[side(row.bucket(0))][bundle] += sign;
            }
        }
        sums
    }

    fn absorb(&mut self, other: &Self) {
        if other.buckets.is_empty() {
            return other.listed.iter().for_each(|&row| self.add(row, 1.0));
        }
        self.count_listed();
        self.widen(other.halvings);
        for (number, theirs) in &other.buckets {
            let ours = self.buckets.entry(number >> (self.halvings - other.halvings)).or_default();
            *ours = ours.plus(theirs);
        }
    }

    fn widen(&mut self, halvings: u32) {
        if halvings > self.halvings {
            let narrow = std::mem::replace(self, Self { halvings, ..Self::default() });
            self.absorb(&narrow);
        }
    }

    /// The least and greatest value of a bucket.
    fn edges(&self, number: i32) -> (f64, f64) {
        let shift = DROPPED_BITS + self.halvings;
        let first = i64::from(number) << shift;
        let value = |ordered: i64| f64::from_bits(flip(ordered) as u64);
        (value(first), value(first | ((1 << shift) - 1)))
    }
}

impl Bucket {
    fn plus(&self, other: &Self) -> Self {
        Self {
            sampled: self.sampled + other.sampled,
            certain: self.certain + other.certain,
            differences: Differences(std::array::from_fn(|at| {
                self.differences.0[at] + other.differences.0[at]
            })),
        }
    }
}

impl From<Differences> for Vec<(u8, f32)> {
    fn from(all: Differences) -> Self {
        (0..)
            .zip(all.0.map(|difference| difference as f32))
            .filter(|&(_, difference)| difference != 0.0)
            .collect()
    }
}

impl From<Vec<(u8, f32)>> for Differences {
    fn from(some: Vec<(u8, f32)>) -> Self {
        let mut all = Self::default();
        some.into_iter()
            .for_each(|(bundle, difference)| all.0[usize::from(bundle) % BUNDLES] = difference.into());
        all
    }
}

/// Turns a double's bits into an integer of the same order, and back.
pub fn flip(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const KEYS: usize = 4_000;
    const EVIDENCE: (Evidence, f64) =
        (Evidence { variance: 0.0, freedom: 128.0, rows: 10.0 * KEYS as f64, bound: 10.0 / 0.01 }, 0.01);

    /// A sample of keys with 10 equal rows each, from values spread evenly between -300 and 700.
    fn sample(seed: u64) -> Histograms {
        let (mut random, mut histograms) = (ChaCha8Rng::seed_from_u64(seed), Histograms::default());
        histograms.grow(1);
        for _ in 0..KEYS {
            let partition = random.random_range(0..32);
            let draw = Draw::new(Class::ORDINARY, 0, random.random_range(0..8), false);
            let value = random.random_range(-300.0..700.0);
            (0..10).for_each(|_| histograms.add(0, value, 1.0, partition, draw));
        }
        histograms
    }

    fn bounds(histograms: &Histograms, p: f64) -> Option<(f64, f64)> {
        histograms.percentile(0, p, EVIDENCE, 0.95).and_then(|it| it.low.zip(it.high))
    }

    #[test]
    fn percentiles_of_clustered_rows_are_covered_but_not_always() {
        let samples: Vec<_> = (0..500).map(sample).collect();
        for (p, truth) in [(0.05, -250.0), (0.3, 0.0), (0.5, 200.0), (0.9, 600.0)] {
            let covers =
                |it: &&Histograms| bounds(it, p).is_some_and(|(low, high)| low <= truth && truth <= high);
            let covered = samples.iter().filter(covers).count();
            assert!((475..500).contains(&covered), "{covered} of 500 at {p}");
        }
    }

    #[test]
    fn no_bound_is_stated_at_the_edge_of_the_sample() {
        assert_eq!(bounds(&sample(0), 0.999), None);
        assert_eq!(bounds(&sample(0), 1.0), None);
    }

    #[test]
    fn certain_rows_stand_only_for_themselves() {
        let mut histograms = sample(0);
        histograms.add(0, 1e9, 800_000.0, 0, Draw::new(Class::TAKE_ALL, 0, 0, false));
        let (low, high) = bounds(&histograms, 0.5).unwrap();
        assert!(low <= 300.0 && (300.0..350.0).contains(&high), "{low} {high}");
    }

    #[test]
    fn listed_rows_give_the_same_percentiles_as_their_buckets() {
        let (mut listed, draw) = (Histograms::default(), |class, slice| Draw::new(class, 0, slice, false));
        let mut random = ChaCha8Rng::seed_from_u64(0);
        listed.grow(1);
        for class in [Class::ORDINARY, Class::TAKE_ALL].repeat(KEYS) {
            let (value, slice) = (random.random_range(-300.0..700.0), random.random_range(0..8));
            listed.add(0, value, 1.0, random.random_range(0..32), draw(class, slice));
        }
        let mut counted = listed.clone();
        counted.groups[0].count_listed();
        assert!(listed.groups[0].buckets.is_empty() && bounds(&listed, 0.5).is_some());
        for p in [0.0, 0.2, 0.5, 0.9] {
            assert_eq!(listed.percentile(0, p, EVIDENCE, 0.95), counted.percentile(0, p, EVIDENCE, 0.95));
        }
    }

    #[test]
    fn a_coarse_histogram_merges_with_a_fine_one() {
        let (mut coarse, mut merged) = (sample(0), sample(1));
        coarse.shrink(100, 0);
        merged.merge(&coarse, &[0]);
        let (low, high) = bounds(&merged, 0.5).unwrap();
        assert!(merged.groups[0].buckets.len() < 120 && low <= 200.0 && 200.0 <= high);
    }
}
