//! Percentiles, with intervals, from a histogram of each group's values.
//!
//! The median lies below `t` if at least half of all rows do, so an interval for that *share* gives one for
//! the median: with the share known to ±2%, the median lies between the sample's 48th and 52nd percentiles.
//!
//! Rows of one key are alike, so the share is far less sure than their number suggests, and keeping each
//! slice's own histogram to measure that would cost too much. A bound serves instead. At worst each key lies
//! wholly on one side of `t`. A key of `n` rows then moves the count below the `p`th percentile by at most
//! `max(p, 1 - p) · n`, where it moves the count of all rows by `n`, and that count's interval is known. To this
//! is added the plain binomial error, for hot keys, whose rows are dealt too evenly to show in the count.
//!
//! The bound is close for medians, and about three times too wide at the 90th percentile.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};
use statrs::distribution::{ContinuousCDF, Normal};

/// A bucket is the doubles that share their sign, exponent and first 8 bits: at most 0.4% wide.
const DROPPED_BITS: u32 = 52 - 8;
/// Beyond this many buckets in all, small groups get wider ones.
const MOST_BUCKETS: usize = 1 << 20;
const FEWEST_BUCKETS_EACH: usize = 16;
/// A bound needs this many sampled rows beyond it.
const LEAST_TAIL: f64 = 10.0;

/// One for each group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histograms {
    groups: Vec<Histogram>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Histogram {
    /// How many times neighbouring buckets have been merged.
    halvings: u32,
    buckets: HashMap<i32, Weight, FixedState>,
    /// Of the sampled rows' weights.
    squares: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Weight {
    sampled: f64,
    /// Of rows that are read in full.
    certain: f64,
}

/// A bound is absent where the sample has too few rows beyond it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Percentile {
    pub value: f64,
    pub low: Option<f64>,
    pub high: Option<f64>,
}

impl Histograms {
    pub fn groups(&self) -> usize {
        self.groups.len()
    }

    pub fn grow(&mut self, groups: usize) {
        self.groups.resize_with(groups, Histogram::default);
    }

    /// Counts a value `rows` times.
    pub fn add(&mut self, group: u32, value: f64, rows: f64, is_certain: bool) {
        let histogram = &mut self.groups[group as usize];
        let bucket = (flip(value.to_bits() as i64) >> DROPPED_BITS) as i32;
        let weight = histogram.buckets.entry(bucket >> histogram.halvings).or_default();
        if is_certain {
            weight.certain += rows;
        } else {
            weight.sampled += rows;
            histogram.squares += rows * rows;
        }
    }

    /// Adds the other's group `i` to our group `into[i]`.
    pub fn merge(&mut self, other: &Self, into: &[u32]) {
        other.groups.iter().zip(into).for_each(|(theirs, &group)| self.groups[group as usize].absorb(theirs));
        if self.buckets() > MOST_BUCKETS {
            self.shrink(MOST_BUCKETS / 2);
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.groups) + self.buckets() * 2 * size_of::<(i32, Weight)>()
    }

    fn buckets(&self) -> usize {
        self.groups.iter().map(|histogram| histogram.buckets.len()).sum()
    }

    /// A group's error falls as the root of its size, so that is its share of the buckets.
    fn shrink(&mut self, buckets: usize) {
        let root = |it: &Histogram| it.buckets.values().map(|it| it.sampled + it.certain).sum::<f64>().sqrt();
        let roots: Vec<f64> = self.groups.iter().map(root).collect();
        let each = buckets as f64 / roots.iter().sum::<f64>();
        for (histogram, root) in self.groups.iter_mut().zip(roots) {
            while histogram.buckets.len() > FEWEST_BUCKETS_EACH.max((root * each) as usize) {
                histogram.widen(histogram.halvings + 1);
            }
        }
    }

    /// The value below which a share `p` of a group's rows lie, when `fraction` of the data has been sampled.
    /// `count_error` is the relative half-width, at the same confidence, of the number of those rows.
    pub fn percentile(
        &self,
        group: usize,
        p: f64,
        fraction: f64,
        count_error: Option<f64>,
        confidence: f64,
    ) -> Option<Percentile> {
        let histogram = &self.groups[group];
        let scaled = |(&bucket, it): (&i32, &Weight)| (bucket, it.certain + it.sampled / fraction);
        let mut through: Vec<(i32, f64)> = histogram.buckets.iter().map(scaled).collect();
        through.sort_unstable_by_key(|&(bucket, _)| bucket);
        let mut rows = 0.0;
        for (_, weight) in &mut through {
            rows += *weight;
            *weight = rows;
        }
        let last = through.len().checked_sub(1)?;
        let holding = |share: f64| through.partition_point(|&(_, below)| below < share * rows).min(last);

        let at = holding(p);
        let before = at.checked_sub(1).map_or(0.0, |at| through[at].1);
        let (from, to) = histogram.edges(through[at].0);
        let value = from + (to - from) * (p * rows - before) / (through[at].1 - before);

        let z = Normal::standard().inverse_cdf(0.5 + confidence / 2.0);
        let one_row = histogram.squares / (fraction * rows).powi(2);
        let binomial = z * (p * (1.0 - p) * (1.0 - fraction) * one_row).sqrt();
        let reach = count_error.map(|error| (p.max(1.0 - p) * error).hypot(binomial));
        let edges = |share: f64| {
            (share.min(1.0 - share) > LEAST_TAIL * one_row)
                .then(|| histogram.edges(through[holding(share)].0))
        };
        let low = reach.and_then(|reach| edges(p - reach)).map(|edges| edges.0).filter(|it| it.is_finite());
        let high = reach.and_then(|reach| edges(p + reach)).map(|edges| edges.1).filter(|it| it.is_finite());
        value.is_finite().then_some(Percentile { value, low, high })
    }
}

impl Histogram {
    fn absorb(&mut self, other: &Self) {
        self.widen(other.halvings);
        self.squares += other.squares;
        for (bucket, theirs) in &other.buckets {
            let ours = self.buckets.entry(bucket >> (self.halvings - other.halvings)).or_default();
            (ours.sampled, ours.certain) = (ours.sampled + theirs.sampled, ours.certain + theirs.certain);
        }
    }

    fn widen(&mut self, halvings: u32) {
        if halvings > self.halvings {
            let narrow = std::mem::replace(self, Self { halvings, ..Self::default() });
            self.absorb(&narrow);
        }
    }

    /// The least and greatest value of a bucket.
    fn edges(&self, bucket: i32) -> (f64, f64) {
        let shift = DROPPED_BITS + self.halvings;
        let first = i64::from(bucket) << shift;
        let value = |ordered: i64| f64::from_bits(flip(ordered) as u64);
        (value(first), value(first | ((1 << shift) - 1)))
    }
}

/// Turns a double's bits into an integer of the same order, and back.
pub fn flip(bits: i64) -> i64 {
    bits ^ ((bits >> 63) & i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One group with the values -2,999 to 7,000.
    fn ten_thousand() -> Histograms {
        let mut histograms = Histograms::default();
        histograms.grow(1);
        (-2_999..=7_000).for_each(|value| histograms.add(0, value.into(), 1.0, false));
        histograms
    }

    fn bounds(histograms: &Histograms, p: f64, count_error: Option<f64>) -> (Option<f64>, Option<f64>) {
        let Percentile { low, high, .. } = histograms.percentile(0, p, 0.1, count_error, 0.95).unwrap();
        (low.map(f64::round), high.map(f64::round))
    }

    #[test]
    fn an_interval_of_shares_becomes_one_of_values() {
        // The share is known to √(2² + 0.93²) = 2.2%, which is 221 values. Buckets here are 4 and 8 wide.
        assert_eq!(bounds(&ten_thousand(), 0.5, Some(0.04)), (Some(1_780.0), Some(2_224.0)));
        assert_eq!(bounds(&ten_thousand(), 0.1, Some(0.0)), (Some(-2_056.0), Some(-1_944.0)));
    }

    #[test]
    fn no_bound_is_stated_beyond_the_sample() {
        assert_eq!(bounds(&ten_thousand(), 0.5, None), (None, None));
        assert_eq!(bounds(&ten_thousand(), 0.99, Some(0.04)).1, None);
        assert_eq!(bounds(&ten_thousand(), 1.0, Some(0.0)), (None, None));
    }

    #[test]
    fn certain_rows_stand_only_for_themselves() {
        let mut histograms = ten_thousand();
        histograms.add(0, 1e9, 20_000.0, true);
        let median = histograms.percentile(0, 0.5, 0.1, None, 0.95).unwrap().value;
        assert!((median - 3_000.0).abs() < 2.0, "{median}");
    }

    #[test]
    fn wider_buckets_only_widen_an_interval() {
        let (mut coarse, mut merged) = (ten_thousand(), ten_thousand());
        coarse.shrink(100);
        merged.merge(&coarse, &[0]);
        assert!(merged.buckets() <= 100);
        let (low, high) = bounds(&merged, 0.5, Some(0.04));
        assert!(low.unwrap() <= 1_780.0 && high.unwrap() >= 2_224.0);
    }
}
