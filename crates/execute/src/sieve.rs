//! Tests that drop a row before most of it is decoded, since it could have no partner.
//!
//! An aligned join sifts its right side by the positions of the left rows that remain. A join to a gathered
//! lookup sifts its driver by the values of each key, one key at a time: a query for one carrier's quotes reads
//! only the time of an event that falls in no minute of theirs.

use std::cell::Cell;

use arrow::array::ArrayRef;
use ballpark_error::Result;
use ballpark_sql::Scalar;

use crate::dictionary::key_integers;

/// So a number that is not held passes one time in this many, at worst.
const BITS_FOR_EACH: usize = 32;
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

    pub fn of_keys(keys: &ArrayRef) -> Result<Self> {
        Ok(Self::of(key_integers(keys)?.iter().copied(), keys.len()))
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

/// One key of a join, as the driver's scan can test it.
#[derive(Clone)]
pub struct KeyTest<'a> {
    /// Of the scan's columns.
    pub key: Scalar,
    pub sieve: &'a Sieve,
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
