//! A pseudo-random order of a segment's rows that takes no memory, and can be followed in both directions.
//!
//! It is a Feistel network over the two digits of a row's number, the lower of which is a power of two. The few numbers
//! that it maps beyond the last row are mapped again, which is known as cycle walking.

use std::sync::Arc;

use ballpark_error::Result;
use parking_lot::Mutex;

use super::mask::Mask;
use crate::position::hash_integer;
use crate::{SegmentInfo, mapped};

const ROUNDS: usize = 3;

#[derive(Clone, Copy)]
pub struct Permutation {
    len: u32,
    low_bits: u32,
    high_digits: u32,
    /// For each round, one for each digit.
    keys: [[u32; 2]; ROUNDS],
}

impl Permutation {
    pub fn new(len: u32, seed: u64) -> Self {
        let low_bits = len.max(1).ilog2().div_ceil(2);
        let key = |round: usize| hash_integer(seed.wrapping_add(round as u64) as i64);
        let keys = std::array::from_fn(|round| [key(round) as u32, (key(round) >> 32) as u32]);
        Self { len, low_bits, high_digits: len.div_ceil(1 << low_bits), keys }
    }

    /// The stored row that comes at this place.
    #[inline]
    pub fn row_at(&self, place: u32) -> u32 {
        self.walk(place, |high, low| self.forward(high, low))
    }

    /// The same for many places, at a tenth of the cost.
    pub fn rows_at(&self, places: &[u32]) -> Vec<u32> {
        assert!(places.iter().max().is_none_or(|&last| last < self.len), "a row is not in the segment");
        let order = *self;
        let mut rows = mapped(
            places,
            #[inline(always)]
            move |place| order.step(place, |high, low| order.forward(high, low)),
        );
        let beyond = rows.iter_mut().zip(places).filter(|(row, _)| **row >= self.len);
        beyond.for_each(|(row, &place)| *row = self.row_at(place));
        rows
    }

    pub fn place_of(&self, row: u32) -> u32 {
        self.walk(row, |mut high, mut low| {
            for [first, second] in self.keys.into_iter().rev() {
                low ^= self.low_digit(high, second);
                high = self.add(high, self.high_digits - self.high_digit(low, first));
            }
            (high, low)
        })
    }

    #[inline(always)]
    fn walk(&self, mut number: u32, rounds: impl Fn(u32, u32) -> (u32, u32)) -> u32 {
        assert!(number < self.len, "row {number} is not in the segment");
        loop {
            number = self.step(number, &rounds);
            if number < self.len {
                return number;
            }
        }
    }

    #[inline(always)]
    fn step(&self, number: u32, rounds: impl Fn(u32, u32) -> (u32, u32)) -> u32 {
        let (high, low) = rounds(number >> self.low_bits, number & ((1 << self.low_bits) - 1));
        high << self.low_bits | low
    }

    #[inline(always)]
    fn forward(&self, mut high: u32, mut low: u32) -> (u32, u32) {
        for [first, second] in &self.keys {
            high = self.add(high, self.high_digit(low, *first));
            low ^= self.low_digit(high, *second);
        }
        (high, low)
    }

    #[inline(always)]
    fn add(&self, high: u32, other: u32) -> u32 {
        (high + other).min((high + other).wrapping_sub(self.high_digits))
    }

    #[inline(always)]
    fn high_digit(&self, low: u32, key: u32) -> u32 {
        ((u64::from(scramble(low ^ key)) * u64::from(self.high_digits)) >> 32) as u32
    }

    #[inline(always)]
    fn low_digit(&self, high: u32, key: u32) -> u32 {
        ((u64::from(scramble(high ^ key)) << self.low_bits) >> 32) as u32
    }
}

/// The last mask of a file that was put in its dealt order: by stored rows, and by places.
#[derive(Default)]
pub(super) struct DealtMasks(Mutex<[Arc<Mask>; 2]>);

impl DealtMasks {
    /// A mask mostly has all the rows of the last one, and then only the others are looked up.
    pub fn by_places(&self, mask: &Arc<Mask>, order: &Permutation, info: &SegmentInfo) -> Result<Arc<Mask>> {
        let last = self.0.lock().clone();
        if last[0].deleted() == mask.deleted() {
            return Ok(last[1].clone());
        }
        let [known, mut places] =
            if last[0].without(mask).next().is_none() { last } else { Default::default() };
        let further = Vec::from_iter(mask.without(&known).map(|row| order.place_of(row)));
        Arc::make_mut(&mut places).add(info, &further)?;
        *self.0.lock() = [mask.clone(), places.clone()];
        Ok(places)
    }
}

/// Only its high bits are used. The factor is 2³² over the golden ratio.
#[inline(always)]
fn scramble(digit: u32) -> u32 {
    let spread = digit.wrapping_mul(0x9E37_79B9);
    (spread ^ spread >> 15).wrapping_mul(0x9E37_79B9)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_row_has_one_place(len in 1..3000_u32, seed: u64) {
            let order = Permutation::new(len, seed);
            prop_assert!((0..len).all(|place| order.place_of(order.row_at(place)) == place));
            let places = (0..len).collect_vec();
            prop_assert!(order.rows_at(&places).into_iter().eq(places.iter().map(|&it| order.row_at(it))));
        }
    }

    /// Sorted rows are dealt into 64 slices. Each slice must have as many rows of each 64th of them as chance would give it.
    #[test]
    fn a_stretch_of_places_varies_as_a_random_sample_does() {
        for (len, seed) in [64 * 64 * 9, 64 * 64 * 50].into_iter().cartesian_product(0..8) {
            let (order, part) = (Permutation::new(len, seed), len / 64);
            let classes: [&dyn Fn(u32) -> u32; 2] = [&|row| row / part, &|row| row % 64];
            for class in classes {
                let mut counts = [0.0; 64 * 64];
                (0..len).for_each(|at| counts[(at / part * 64 + class(order.row_at(at))) as usize] += 1.0);
                let mean = f64::from(part) / 64.0;
                let chi_square: f64 = counts.iter().map(|count| (count - mean).powi(2) / mean).sum();
                assert!((0.9..1.1).contains(&(chi_square / (63.0 * 63.0))), "{len}, {seed}: {chi_square}");
            }
        }
    }
}
