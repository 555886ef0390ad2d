//! What a query reads, and in which order.
//!
//! Partitions are the strata. Each is cut into `grain` slices, which are shuffled by the query's seed and
//! drawn two at a time. A round names the same pairs of every partition before any is read, so an estimate
//! cannot depend on which machine was quick, and a query's whole state is a seed and a count of pairs.

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

/// Large enough that a slice's fixed costs vanish, small enough that its partners' index stays in cache.
const ROWS_PER_SLICE: u64 = 128 << 10;
/// A round reads a pair of every partition, so where those are many, slices shrink to keep the first one to this.
const FIRST_ROUND_ROWS: u64 = 16 << 20;
const LEAST_SLICE_ROWS: u64 = 32 << 10;
/// With fewer slices than this, the first round would be over a sixteenth of the data.
const LEAST_GRAIN: u64 = 32;
/// The finest grain that `max_step` can ask for.
const FINEST_ASKED_GRAIN: u64 = 1024;
const FINEST_GRAIN: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sampling {
    pub seed: u64,
    pub partitions: u32,
    /// Slices in each partition. A power of two.
    pub grain: u32,
}

impl Sampling {
    pub fn choose(seed: u64, partitions: u32, driver_rows: u64, max_step: Option<f64>) -> Self {
        let slice_rows =
            (FIRST_ROUND_ROWS / 2 / u64::from(partitions)).clamp(LEAST_SLICE_ROWS, ROWS_PER_SLICE);
        let for_size = driver_rows / u64::from(partitions) / slice_rows;
        let for_step = max_step.map_or(0, |step| ((2.0 / step).ceil() as u64).min(FINEST_ASKED_GRAIN));
        let grain = for_size.max(for_step).clamp(LEAST_GRAIN, FINEST_GRAIN).next_power_of_two();
        Self { seed, partitions, grain: grain as u32 }
    }

    /// For a table of so many rows that is read whole: as few slices as keep each of the usual size.
    pub fn coarsest(self, rows: u64) -> Self {
        let for_size = rows / u64::from(self.partitions) / ROWS_PER_SLICE;
        Self { grain: for_size.clamp(2, FINEST_GRAIN).next_power_of_two() as u32, ..self }
    }

    /// The same for a table that is still a sample.
    pub fn coarse(self, rows: u64) -> Self {
        Self { grain: self.coarsest(rows).grain.max(LEAST_GRAIN as u32), ..self }
    }

    /// Pairs of slices in each partition.
    pub fn pairs(&self) -> u32 {
        self.grain / 2
    }

    /// The slices of one partition, in the order they are drawn.
    pub fn order(&self, partition: u32) -> Vec<u32> {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        random.set_stream(partition.into());
        let mut slices: Vec<u32> = (0..self.grain).collect();
        slices.shuffle(&mut random);
        slices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
