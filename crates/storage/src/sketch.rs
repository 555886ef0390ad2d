//! How many distinct values a column has, in a form that adds up across segments.
//!
//! This is HyperLogLog (Flajolet and others, 2007) with 64 registers. Its standard error of 13% is enough to order
//! joins by, and a catalog can afford 64 bytes for each column of each segment.

use serde::{Deserialize, Serialize};

const REGISTERS: usize = 64;
/// The paper's correction for that many registers.
const ALPHA: f64 = 0.709;

/// Each register has the longest run of zeros among its hashes, plus one. They are in two halves because
/// serde takes no longer arrays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistinctSketch([[u8; REGISTERS / 2]; 2]);

impl DistinctSketch {
    pub(crate) fn add(&mut self, hash: u64) {
        // The top half of a shard key's hash is its position, which is far from random within a partition.
        let register = &mut self.0.as_flattened_mut()[hash as usize % REGISTERS];
        let run = (hash >> REGISTERS.ilog2()).trailing_zeros() as u8 + 1;
        // This is rare, and a write for every value would make each wait for the one before.
        if run > *register {
            *register = run;
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (ours, theirs) in self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()) {
            *ours = (*ours).max(*theirs);
        }
    }

    /// NULL is not counted.
    pub fn count(&self) -> f64 {
        let (registers, size) = (self.0.as_flattened(), REGISTERS as f64);
        let estimate =
            ALPHA * size * size / registers.iter().map(|&run| 0.5f64.powi(run.into())).sum::<f64>();
        match registers.iter().filter(|&&run| run == 0).count() {
            empty @ 1.. if estimate <= 2.5 * size => size * (size / empty as f64).ln(),
            _ => estimate,
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;
    use crate::position::hash_values;

    fn sketch_of(values: std::ops::Range<i64>) -> DistinctSketch {
        let mut sketch = DistinctSketch::default();
        hash_values(&Int64Array::from_iter_values(values)).into_iter().for_each(|hash| sketch.add(hash));
        sketch
    }

    #[test]
    fn merged_sketches_count_shared_values_once() {
        assert_eq!(DistinctSketch::default().count(), 0.0);
        for values in [3, 90, 3_000, 900_000] {
            let mut merged = sketch_of(0..values * 2 / 3);
            merged.merge(&sketch_of(values / 3..values));
            assert_eq!(merged, sketch_of(0..values));
            assert!((merged.count() / values as f64 - 1.0).abs() < 0.35, "{} for {values}", merged.count());
        }
    }
}
