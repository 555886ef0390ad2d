//! Random values without a random stream. Each is a hash of (row, purpose, seed), so any machine can make
//! any row, and an event can recompute its quote's lane and price without looking the quote up.

use std::f64::consts::TAU;

/// What a value is drawn for. Draws for different purposes are independent.
#[derive(Clone, Copy)]
pub enum Purpose {
    Miles,
    Market,
    Charter,
    Equipment,
    Fuel,
    Fee,
    Carrier,
    Tariff,
    Kind,
    Cost,
    Lane,
    Orphan,
    Customer,
    EventType,
    Weight,
    Revenue,
    Standing,
    StandingRank,
    StandingQuote,
    Lag,
    Detail,
}

#[derive(Clone, Copy)]
pub struct Draw {
    seed: u64,
}

impl Draw {
    pub fn new(seed: u64) -> Self {
        Self { seed: scramble(seed) }
    }

    /// Draws that are independent of these, and of those for any other number.
    pub fn apart(self, number: u64) -> Self {
        Self::new(self.seed ^ scramble(number))
    }

    pub fn bits(self, row: u64, purpose: Purpose) -> u64 {
        scramble(scramble(row) ^ scramble(self.seed.wrapping_add(purpose as u64)))
    }

    /// Uniform between 0 and 1, and never either.
    pub fn uniform(self, row: u64, purpose: Purpose) -> f64 {
        unit(self.bits(row, purpose))
    }

    /// `exp(sigma * z)` for a standard normal z, by the Box-Muller transform.
    pub fn log_normal(self, row: u64, purpose: Purpose, sigma: f64) -> f64 {
        let bits = self.bits(row, purpose);
        let normal = (-2.0 * unit(bits).ln()).sqrt() * (TAU * unit(scramble(bits))).cos();
        (sigma * normal).exp()
    }

    /// A rank from 1 to `n`, with a share of about 1/rank.
    pub fn zipf(self, row: u64, purpose: Purpose, n: u64) -> u64 {
        ((((n + 1) as f64).ln() * self.uniform(row, purpose)).exp() as u64).min(n)
    }

    /// One of `choices`, the earlier ones more often.
    pub fn pick(self, row: u64, purpose: Purpose, choices: &[&'static str]) -> &'static str {
        choices[self.zipf(row, purpose, choices.len() as u64) as usize - 1]
    }
}

fn unit(bits: u64) -> f64 {
    ((bits >> 12) as f64 + 0.5) / (1u64 << 52) as f64
}

/// SplitMix64's step: a bijection in which every input bit moves every output bit.
fn scramble(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
