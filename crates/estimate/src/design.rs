//! What a query reads, and in which order.
//!
//! Rows that are read together or not at all are a *unit*. The units of a *stratum* lie in `grain` slices, which
//! are shuffled by the query's seed and drawn two at a time. A round names the same pairs of every stratum before
//! any is read, so an estimate cannot depend on which machine was quick, and a query's whole state is a seed and a
//! count of pairs.
//!
//! Units that may be large have strata of their own, which are read faster. With 3 pairs of 32 read, a unit of
//! [`Class`] 0 has had a chance of 3/32, one of class 2 a chance of 12/32, and from class 4 on all have been read.
//!
//! A first round should be small, but small slices are dear in bulk: each is sought in every segment, and tallied for
//! every group. So neighbouring slices may form *runs*. The first slices of successive pairs then go through one run,
//! and the second through another. Pairs are read in *strides* that double up to a run, and a stride counts as one pair
//! of long slices. Only shuffled rows lie side by side in a run, so its strides are as good as drawn apart. A small
//! sample is then two ranges of each segment, however many rounds it took. With runs of 8:
//!
//! ```text
//! pairs           0 | 1 | 2 3 | 4 5 6 7 | 8 .. 15 | 16 .. 23 | .. | 128 .. 143 | ..
//! pairs of runs   A                     | B       | C        |    | two more   |
//! ```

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
const FINE_SLICE_ROWS: u64 = 4 << 10;
/// Nearly every row of a first round may be a new group for its worker to send, which costs twenty times its reading. So
/// where partitions are many, slices shrink as far as the finest to keep that round to so many rows.
const FIRST_FINE_ROUND_ROWS: u64 = 256 << 10;
const FINEST_SLICE_ROWS: u64 = 512;
/// Slices that lie in runs are never larger than this, since nothing is gained by it.
const LARGEST_FINE_SLICE_ROWS: u64 = 32 << 10;
const LONGEST_RUN: u64 = 32;
/// A table has at least so many runs, so that its variance soon rests on many squares, however few its partitions are.
const LEAST_RUNS: u64 = 1024;
/// A stratum of ranges is drawn in at least so many blocks. A stored shuffle fixes their totals, and those of 32 blocks vary
/// half as much again as their rows say for one group in forty, which would then be covered nine times in ten.
const LEAST_BLOCKS: u32 = 256;
/// Beyond the first runs, a stride is this share of what has been read, and has at most so many runs on each side.
const STRIDES_TO_DOUBLE: u32 = 8;
const MOST_RUNS_IN_A_STRIDE: u32 = 8;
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
    /// Slices in each run. A power of two, and 1 if there are no runs.
    pub run: u32,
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
        Self { seed, partitions, grain: grain as u32, run: 1, is_census: false }
    }

    /// In runs, for a table of so many rows. One pair of every partition has up to the `wanted` rows, as far as slices
    /// allow.
    pub fn in_runs(seed: u64, partitions: u32, rows: u64, wanted: u64) -> Self {
        let (count, rows) = (u64::from(partitions), rows / u64::from(partitions));
        let finest = (FIRST_FINE_ROUND_ROWS / 2 / count).clamp(FINEST_SLICE_ROWS, FINE_SLICE_ROWS);
        let slice_rows = (wanted / 2 / count).clamp(finest, LARGEST_FINE_SLICE_ROWS);
        let grain = (rows / slice_rows).clamp(LEAST_GRAIN, FINEST_GRAIN).next_power_of_two();
        let runs = (rows / ROWS_PER_SLICE).max(LEAST_GRAIN).max(LEAST_RUNS / count).next_power_of_two();
        let run = (grain / runs).clamp(1, LONGEST_RUN * FINE_SLICE_ROWS / finest);
        Self { seed, partitions, grain: grain as u32, run: run as u32, is_census: false }
    }

    /// For a table of so many rows that is read whole: as few slices as keep each of the usual size.
    pub fn census(self, rows: u64) -> Self {
        let for_size = rows / u64::from(self.partitions) / ROWS_PER_SLICE;
        let grain = for_size.clamp(2, FINEST_GRAIN).next_power_of_two() as u32;
        Self { grain, run: 1, is_census: true, ..self }
    }

    /// The same with a slice for each run.
    pub fn of_runs(self) -> Self {
        Self { grain: self.grain / self.run, run: 1, ..self }
    }

    /// In how many *sectors* a partition's ranges are drawn. Each has every run, in an order of its own. A power of two.
    pub fn sectors(self) -> u32 {
        if self.is_census { 1 } else { (LEAST_BLOCKS / (self.grain / self.run)).max(1) }
    }

    /// The pairs that count as one with this one. A round may end inside a stride, which then counts as two.
    #[inline]
    pub fn stride(&self, pair: u32) -> Range<u32> {
        let doubled = 1 << pair.max(1).ilog2();
        let width = match self.run {
            1 => 1,
            run if pair < run => doubled,
            run => (doubled / STRIDES_TO_DOUBLE).clamp(run, MOST_RUNS_IN_A_STRIDE * run),
        };
        let first = pair & !(width - 1);
        first..first + width
    }

    /// These pairs, cut where strides end.
    pub fn strides(self, pairs: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        cut(pairs, move |first, _| self.stride(first).end)
    }

    /// These pairs in parts whose slices are neighbours on either side. Each lies in one stride, is a power of two long,
    /// and begins at a multiple of that.
    pub fn neighbours(self, pairs: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        cut(pairs, move |first, end| {
            first + self.run.min(1 << first.max(1).trailing_zeros()).min(1 << (end - first).ilog2())
        })
    }

    /// How many pairs of one size would say as much about a partition's variance as the first so many do.
    pub fn freedom(self, pairs: u32) -> f64 {
        let squares: f64 = self.strides(0..pairs).map(|stride| (stride.len() as f64).powi(2)).sum();
        f64::from(pairs).powi(2) / squares
    }

    /// How many squares a partition has in the stride of this pair. One partition may hold all of a group's variance, so no
    /// square may stand for more than one in [`Draw::STRATA`] of the rows that have been read. A power of two.
    #[inline]
    pub fn squares(&self, pair: u32) -> u32 {
        let stride = self.stride(pair);
        (Draw::STRATA >> (stride.end.ilog2() - stride.len().ilog2())).max(1)
    }

    /// The draw under which a slice is tallied: that of its stride. A stride's pairs are spread over its squares, so that a
    /// small stratum keeps as many as it has pairs.
    #[inline]
    pub fn tallied(&self, draw: Draw) -> Draw {
        let pair = (draw.0 & 0xffff) >> 1;
        let first = self.stride(pair).start;
        let number = match self.run {
            1 => pair,
            run => first.min(run).checked_ilog2().map_or(0, |it| it + 1) + (first >> run.ilog2()),
        };
        let square = ((draw.0 >> 16) + pair - first) & (self.squares(pair) - 1);
        Draw::new(draw.class(), square, 2 * number + draw.slice_of_pair(), draw.is_split())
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

/// `end_of` is given the first pair of a part, and the end of them all.
fn cut(mut pairs: Range<u32>, end_of: impl Fn(u32, u32) -> u32) -> impl Iterator<Item = Range<u32>> {
    std::iter::from_fn(move || {
        let end = (!pairs.is_empty()).then(|| end_of(pairs.start, pairs.end).min(pairs.end))?;
        Some(std::mem::replace(&mut pairs.start, end)..end)
    })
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

    /// `place` is that of the slice in its stratum's order. The rows of a key are *split* if they lie in many units.
    #[inline]
    pub fn new(class: Class, stratum: u32, place: u32, is_split: bool) -> Self {
        Self(u32::from(is_split) << 25 | u32::from(class.0) << 21 | (stratum % Self::STRATA) << 16 | place)
    }

    /// The same in another of its stride's [squares](Sampling::squares), if it is in the first.
    #[inline]
    pub fn in_square(self, square: u32) -> Self {
        Self(self.0 | square << 16)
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
    fn strides_double_up_to_a_run_and_end_where_those_of_every_class_do() {
        let sampling = Sampling { grain: 4096, run: 8, ..Sampling::choose(0, 32, 0, None) };
        let ends = Vec::from_iter(sampling.strides(0..2048).map(|stride| stride.end));
        assert_eq!((&ends[..6], &ends[18..21]), (&[1, 2, 4, 8, 16, 24][..], &[128, 144, 160][..]));
        assert!(ends.iter().all(|end| 2 * end > 2048 || ends.contains(&(2 * end))));
        assert_eq!(Vec::from_iter(sampling.neighbours(3..23)), [3..4, 4..8, 8..16, 16..20, 20..22, 22..23]);

        // No two strides are tallied as one.
        let tallied =
            |pair: u32| sampling.tallied(Draw::new(Class::ORDINARY, 15, 2 * pair + 1, false)).0 & 0xffff;
        assert!((1..2048).all(|pair| (tallied(pair - 1) < tallied(pair)) == ends.contains(&pair)));
    }

    #[test]
    fn no_square_stands_for_more_than_its_share_of_a_partitions_sample_wherever_a_round_ends() {
        for run in [1, 8, 32] {
            let sampling = Sampling { grain: 4096, run, ..Sampling::choose(0, 32, 0, None) };
            let mut rows = std::collections::HashMap::<u32, u32>::new();
            for pair in 0..2048 {
                for stratum in 0..Draw::STRATA {
                    let draw = Draw::new(Class::ORDINARY, stratum, 2 * pair, false);
                    *rows.entry(sampling.tallied(draw).pair()).or_default() += 1;
                }
                assert!(rows.values().all(|&rows| rows <= pair + 1), "{pair} in runs of {run}");
            }
        }
    }

    #[test]
    fn every_partition_is_drawn_in_many_blocks_and_a_large_one_in_one_sector() {
        for rows in (10..36).map(|bits| 1 << bits) {
            for sampling in [Sampling::in_runs(0, 32, rows, 0), Sampling::choose(0, 32, rows, Some(0.1))] {
                assert!(sampling.sectors() * sampling.grain / sampling.run >= LEAST_BLOCKS);
                assert!(rows < 1 << 30 || sampling.sectors() == 1);
            }
        }
    }

    #[test]
    fn more_partitions_make_no_shorter_runs_and_no_larger_first_round_while_slices_can_shrink() {
        for (partitions, first_round) in [(128, 256 << 10), (256, 256 << 10), (1024, 1 << 20)] {
            let sampling = Sampling::in_runs(0, partitions, 1 << 33, 0);
            let pair = sampling.pair_rows(1 << 33) as u32;
            assert_eq!((pair * partitions, pair / 2 * sampling.run), (first_round, 128 << 10));
        }
    }

    #[test]
    fn one_pair_is_within_the_step() {
        for step in [0.5, 0.1, 0.03, 0.01] {
            assert!(1.0 / f64::from(Sampling::choose(1, 32, 1000, Some(step)).pairs()) <= step);
        }
    }
}
