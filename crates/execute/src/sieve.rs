//! Tests that drop a row before most of it is decoded, since it could have no partner.
//!
//! An aligned join sifts its right side by the positions of the left rows that remain. A join to a gathered
//! lookup sifts its driver by the values of each key, one key at a time: a query for one carrier's quotes reads
//! only the time of an event that falls in no minute of theirs.

use std::cell::Cell;

use arrow::array::{Array, ArrayRef};
use ballpark_error::Result;
use ballpark_sql::Scalar;

use crate::dictionary::key_integers;

/// So a number that is not held passes one time in this many, at worst.
const BITS_FOR_EACH: usize = 32;
/// A bitmap may always have so many bits. A segment spans only a part of it, as a rule.
const MOST_DENSE_BITS: usize = 8 << 20;
/// A key is tried on this many rows, and given up if most of them pass.
const TRIAL_ROWS: usize = 32 << 10;

/// A set of numbers that may hold a few more.
#[derive(Debug)]
pub struct Sieve {
    words: Vec<u64>,
    shift: u32,
}

impl Sieve {
    /// There are at most `count` numbers.
    pub fn of(numbers: impl Iterator<Item = i64>, count: usize) -> Self {
        let bits = (BITS_FOR_EACH * count).max(1 << 16).next_power_of_two();
        let mut sieve = Self { words: vec![0; bits / 64], shift: 64 - bits.trailing_zeros() };
        for number in numbers {
            let bit = sieve.bit(number);
            sieve.words[bit / 64] |= 1 << (bit % 64);
        }
        sieve
    }

    #[inline]
    pub fn may_hold(&self, number: i64) -> bool {
        let bit = self.bit(number);
        self.words[bit / 64] >> (bit % 64) & 1 == 1
    }

    #[inline]
    fn bit(&self, number: i64) -> usize {
        ((number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> self.shift) as usize
    }
}

/// The values of one key that a lookup has.
#[derive(Debug)]
pub enum KeySieve {
    Hashed(Sieve),
    /// It tests the key's one column as it is stored, so a key such as the minute of a time is never computed.
    Dense(Bitmap),
}

/// A bit for each of some equal stretches of the integers. The last stands for all that lie outside them.
#[derive(Debug)]
pub struct Bitmap {
    least: i64,
    shift: u32,
    words: Vec<u64>,
}

impl KeySieve {
    /// `probed_by` is the key on the other side, as its scan would compute it.
    pub fn of(keys: &ArrayRef, probed_by: &Scalar) -> Result<Self> {
        let values = key_integers(keys)?;
        let values = Vec::from_iter((0..keys.len()).filter(|&row| keys.is_valid(row)).map(|row| values[row]));
        let width = probed_by.as_column().map(|_| 1).or_else(|| probed_by.truncation());
        let hashed = || Self::Hashed(Sieve::of(values.iter().copied(), values.len()));
        Ok(width.and_then(|width| Bitmap::of(&values, width)).map_or_else(hashed, Self::Dense))
    }
}

impl Bitmap {
    /// It holds `width` integers from each of the `starts` on, unless those lie too far apart.
    fn of(starts: &[i64], width: i64) -> Option<Self> {
        let (least, shift) = (*starts.iter().min()?, width.ilog2().saturating_sub(1));
        let last = starts.iter().max()?.checked_add(width - 1)?.abs_diff(least) >> shift;
        if last > MOST_DENSE_BITS.max(BITS_FOR_EACH * starts.len()) as u64 {
            return None;
        }
        let mut words = vec![0; last as usize / 64 + 2];
        for start in starts {
            for bit in start.abs_diff(least) >> shift..=(start + (width - 1)).abs_diff(least) >> shift {
                words[bit as usize / 64] |= 1 << (bit % 64);
            }
        }
        Some(Self { least, shift, words })
    }

    /// A test with no branch in it.
    pub fn test(&self) -> impl Fn(i64) -> bool + Copy {
        let (least, shift, words) = (self.least, self.shift, &self.words[..]);
        #[inline(always)]
        move |value: i64| {
            let bit = value.wrapping_sub(least) as u64 >> shift;
            // SAFETY: there are always two words or more.
            unsafe { words.get_unchecked((bit as usize / 64).min(words.len() - 1)) >> (bit % 64) & 1 == 1 }
        }
    }
}

/// One key of a join, as the driver's scan can test it.
#[derive(Clone)]
pub struct KeyTest<'a> {
    /// Of the scan's columns.
    pub key: Scalar,
    pub sieve: &'a KeySieve,
    pub record: &'a Record,
}

/// How a test has done in this task.
#[derive(Clone, Default)]
pub struct Record {
    tried: Cell<usize>,
    passed: Cell<usize>,
}

impl Record {
    pub fn note(&self, tried: usize, passed: usize) {
        self.tried.update(|before| before + tried);
        self.passed.update(|before| before + passed);
    }

    pub fn pass_rate(&self) -> f64 {
        self.passed.get() as f64 / self.tried.get().max(1) as f64
    }

    pub fn may_pay(&self) -> bool {
        self.tried.get() < TRIAL_ROWS || self.pass_rate() < 0.5
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bitmap_holds_all_of_each_period_and_little_else() {
        let bitmap = Bitmap::of(&[-600, 0, 6000], 60).unwrap();
        let held = Vec::from_iter((-9000..9000).chain([i64::MIN, i64::MAX]).filter(|&it| bitmap.test()(it)));
        assert!([-600..-540, 0..60, 6000..6060].into_iter().flatten().all(|value| held.contains(&value)));
        assert!(held.len() <= 3 * 90);
        assert!(Bitmap::of(&[i64::MAX], 60).is_none() && Bitmap::of(&[i64::MIN, 0], 1).is_none());
    }
}
