//! What a query reads, and in which order.
//!
//! Rows that are read together or not at all are a *unit*. The units of a *stratum* lie in `grain` slices, which
//! are shuffled by the query's seed and drawn two at a time. A round names the same pairs of every stratum before
//! any is read, so an estimate cannot depend on which machine was quick, and a query's whole state is a seed and a
//! count of pairs.
//!
//! Units that may be large have strata of their own, which are read faster. With 3 pairs of 32 read, a unit of
//! [`Class`] 0 has had a chance of 3/32, one of class 2 a chance of 12/32, and from class 4 on all have been read.

use std::ops::Range;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// Large enough that a slice's fixed costs vanish, small enough that its partners' index stays in cache.
const ROWS_PER_SLICE: u64 = 128 << 10;
/// A round reads a pair of every partition, so where those are many, slices shrink to keep the first one to this.
const FIRST_ROUND_ROWS: u64 = 16 << 20;
const LEAST_SLICE_ROWS: u64 = 32 << 10;
/// A pair of such slices costs about as much to read as its partition does to visit, so smaller ones would save little.
const FINE_SLICE_ROWS: u64 = 8 << 10;
/// With fewer slices than this, the first round would be over a sixteenth of the data.
const LEAST_GRAIN: u64 = 32;
/// The finest grain that `max_step` can ask for.
const FINEST_ASKED_GRAIN: u64 = 1024;
const FINEST_GRAIN: u64 = 1 << 16;
/// A census fetches a partition from its disk in so many parts.
const ZONES: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sampling {
    pub seed: u64,
    pub partitions: u32,
    /// Slices in each partition. A power of two.
    pub grain: u32,
    /// No estimate will be made before every slice has been read, so any way of cutting them will do.
    pub is_census: bool,
}

/// A unit of class `h` can add `2^h` times as much to a total as an ordinary one, and is read that much sooner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Class(u8);

/// Which slice of which stratum a row was drawn in.
///
/// ```text
/// bit 25: split | 21..25: class | 16..21: stratum | 1..16: pair | 0: which slice of the pair
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Draw(pub u32);

impl Sampling {
    pub fn choose(seed: u64, partitions: u32, driver_rows: u64, max_step: Option<f64>) -> Self {
        let slice_rows =
            (FIRST_ROUND_ROWS / 2 / u64::from(partitions)).clamp(LEAST_SLICE_ROWS, ROWS_PER_SLICE);
        let for_size = driver_rows / u64::from(partitions) / slice_rows;
        let for_step = max_step.map_or(0, |step| ((2.0 / step).ceil() as u64).min(FINEST_ASKED_GRAIN));
        let grain = for_size.max(for_step).clamp(LEAST_GRAIN, FINEST_GRAIN).next_power_of_two();
        Self { seed, partitions, grain: grain as u32, is_census: false }
    }

    /// Finer, if one pair of every partition would otherwise be far more than the `wanted` rows, of so many.
    pub fn fine(self, rows: u64, wanted: u64) -> Self {
        let slice_rows = (wanted / u64::from(self.partitions)).max(FINE_SLICE_ROWS);
        let for_size = (rows / u64::from(self.partitions) / slice_rows).min(FINEST_GRAIN);
        Self { grain: self.grain.max(for_size.next_power_of_two() as u32), ..self }
    }

    /// For a table of so many rows that is read whole: as few slices as keep each of the usual size.
    pub fn census(self, rows: u64) -> Self {
        let for_size = rows / u64::from(self.partitions) / ROWS_PER_SLICE;
        Self { grain: for_size.clamp(2, FINEST_GRAIN).next_power_of_two() as u32, is_census: true, ..self }
    }

    /// The same for a table that is still a sample.
    pub fn coarse(self, rows: u64) -> Self {
        Self { grain: self.census(rows).grain.max(LEAST_GRAIN as u32), ..self }
    }

    /// Pairs of slices in each partition.
    pub fn pairs(&self) -> u32 {
        self.grain / 2
    }

    /// In one pair of one partition, of a table of so many.
    pub fn pair_rows(&self, rows: u64) -> f64 {
        rows as f64 / f64::from(self.partitions) / f64::from(self.pairs())
    }

    /// The slices of one partition, in the order they are drawn.
    pub fn order(&self, partition: u32) -> Vec<u32> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(partition.into());
        let mut slices: Vec<u32> = (0..self.grain).collect();
        slices.shuffle(&mut random);
        slices
    }

    /// A census reads ranges of positions in their order. A *zone* is a run of so many of its pairs.
    pub fn zone_pairs(&self) -> u32 {
        self.pairs().div_ceil(ZONES)
    }
}

impl Class {
    pub const ORDINARY: Self = Self(0);
    /// Read whole with the first pair, at any grain. Its units may be of any size.
    pub const TAKE_ALL: Self = Self(FINEST_GRAIN.ilog2() as u8 - 1);
    pub(crate) const COUNT: usize = Self::TAKE_ALL.0 as usize + 1;

    /// Of a unit that can add `size` times as much as an ordinary one.
    pub fn of(size: f32) -> Self {
        Self(size.log2().ceil().clamp(0.0, Self::TAKE_ALL.0.into()) as u8)
    }

    pub(crate) fn numbered(number: usize) -> Self {
        Self((number % Self::COUNT) as u8)
    }

    pub(crate) fn number(self) -> usize {
        self.0.into()
    }

    /// The greatest size of its units.
    pub fn size(self) -> f64 {
        if self == Self::TAKE_ALL { f64::INFINITY } else { f64::from(1_u32 << self.0) }
    }

    /// The chance that one of its units has been read, when that of an ordinary unit is `fraction`.
    pub fn chance(self, fraction: f64) -> f64 {
        (fraction * self.size()).min(1.0)
    }

    /// The places in its strata's order of the slices that are read with these ordinary pairs.
    pub fn places(self, pairs: &Range<u32>, grain: u32) -> Range<u32> {
        let place = |pair: u32| (u64::from(2 * pair) << self.0).min(grain.into()) as u32;
        place(pairs.start)..place(pairs.end)
    }
}

impl Draw {
    /// The strata of a partition are told apart by up to so many numbers. Those that share one are merged for the variance.
    pub const STRATA: u32 = 32;

    /// How many of those numbers a pair uses. One partition may hold all of a group's variance, which must then rest on
    /// [`Self::STRATA`] squares. Each later pair adds to those, and so needs fewer.
    #[inline]
    pub fn strata(pair: u32) -> u32 {
        (Self::STRATA >> (pair + 1).ilog2()).max(1)
    }

    /// `place` is that of the slice in its stratum's order. The rows of a key are *split* if they lie in many units.
    #[inline]
    pub fn new(class: Class, stratum: u32, place: u32, is_split: bool) -> Self {
        let number = stratum & (Self::strata(place / 2) - 1);
        Self(u32::from(is_split) << 25 | u32::from(class.0) << 21 | number << 16 | place)
    }

    pub fn class(self) -> Class {
        Class::numbered(self.0 as usize >> 21)
    }

    pub fn is_split(self) -> bool {
        self.0 >> 25 != 0
    }

    /// The ordinary pair that it is read with.
    pub fn read_with(self) -> u32 {
        (self.0 & 0xffff) >> 1 >> self.class().0
    }

    /// Equal for the two slices of a pair, and for no others of their partition.
    #[inline]
    pub fn pair(self) -> u32 {
        self.0 >> 1
    }

    /// 0 or 1.
    #[inline]
    pub fn slice_of_pair(self) -> u32 {
        self.0 & 1
    }

    /// Which of `count` bundles its pair is tied into. A stratum's first pairs, a partition's strata and all
    /// the partitions are each spread over the bundles.
    pub(crate) fn bundle(self, partition: u32, count: usize) -> usize {
        (partition + (self.0 >> 16) + ((self.0 & 0xffff) >> 1) * 17) as usize % count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worked_example() {
        let chances =
            [1.0, 1.5, 4.0, 16.0, f32::INFINITY].map(|size| Class::of(size).chance(3.0 / 32.0) * 32.0);
        assert_eq!(chances, [3.0, 6.0, 12.0, 32.0, 32.0]);
        assert_eq!(Class::of(4.0).places(&(1..3), 64), 8..24);
        let read_with = |place| Draw::new(Class::of(4.0), 5, place, false).read_with();
        assert_eq!([7, 8, 23, 24].map(read_with), [0, 1, 2, 3]);
        assert_eq!(Class::TAKE_ALL.places(&(0..1), FINEST_GRAIN as u32), 0..FINEST_GRAIN as u32);
    }

    #[test]
    fn an_order_names_every_slice_once_and_depends_on_seed_and_partition() {
        let sampling = Sampling::choose(7, 32, 0, None);
        let mut order = sampling.order(3);
        assert_eq!(order, sampling.order(3));
        assert_ne!(order, sampling.order(4));
        assert_ne!(order, Sampling { seed: 8, ..sampling }.order(3));
        order.sort_unstable();
        assert!(order.into_iter().eq(0..sampling.grain));
    }

    #[test]
    fn one_pair_is_within_the_step() {
        for step in [0.5, 0.1, 0.03, 0.01] {
            assert!(1.0 / f64::from(Sampling::choose(1, 32, 1000, Some(step)).pairs()) <= step);
        }
    }
}
