//! An order of slices that queries have in common, for data that does not fit in memory.
//!
//! Queries with independent orders read different rows, so each finds little of its sample in memory. Here a partition's
//! slices form 16 *zones*. One zone, the *panel*, is read first by every query, and is drawn afresh every half minute,
//! at another moment in each partition. A query that needs more then joins a circular scan of the zones, where that
//! was as it began. When the scan comes to its panel, it reads in its place the one zone that it would otherwise leave out:
//!
//! ```text
//! the scan, of 6 zones        4 0 5 1 3 2
//! panel 3, joining at 5       3 | 5 1 0 2 4
//! panel 4, joining at 1       4 | 1 3 2 5 0
//! ```
//!
//! Within a zone the query's own seed orders the slices. Every slice is as likely as any other to have each place, so
//! estimates stay unbiased. A zone is a range of hashes, so its slices are no more alike than any others, but by chance.
//! That chance must average out over the partitions, which is why there must be enough of them.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

const PANEL_SECONDS: u64 = 30;
/// Two queries share no scan of a partition whose order was drawn again between their starts.
const SCAN_SECONDS: u64 = 240;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// When the query began, by any clock that its neighbours agree on. A wrong one costs only time.
    pub second: u64,
    /// The stop at which it joins the scan. It must not change once anything has been read.
    pub first_stop: u32,
}

impl Rotation {
    pub const ZONES: u32 = 16;
    /// With these, the variance between zones is known to within a tenth from that within them.
    pub const LEAST_PARTITIONS: u32 = 16;

    /// One of several that are independent of each other, for the samples of one query. The first is this one.
    pub fn apart(self, number: u32) -> Self {
        Self { second: self.second.wrapping_add(u64::from(number) << 40), ..self }
    }

    /// The stop of the scan at which a query reads its zone of this number, which is not the panel's.
    pub fn stop(self, number: u32) -> u32 {
        (self.first_stop + number - 1) % Self::ZONES
    }

    /// One partition's, in the order they are read.
    pub(crate) fn zones(self, partition: u32) -> Vec<u32> {
        let drawn_every = |seconds: u64| {
            let stream = seconds << 32 | u64::from(partition);
            let phase = ChaCha8Rng::seed_from_u64(stream).random_range(0..seconds);
            let mut random = ChaCha8Rng::seed_from_u64(self.second.wrapping_add(phase) / seconds);
            random.set_stream(stream);
            random
        };
        let mut zones: Vec<u32> = (0..Self::ZONES).collect();
        zones.shuffle(&mut drawn_every(SCAN_SECONDS));
        zones.rotate_left(self.stop(Self::ZONES) as usize);
        let panel = drawn_every(PANEL_SECONDS).random_range(0..Self::ZONES);
        let place = zones.iter().position(|&zone| zone == panel).expect("every zone is there");
        zones.swap(0, place);
        zones
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sampling;

    fn sampling(seed: u64, second: u64, first_stop: u32) -> Sampling {
        let rotation = Some(Rotation { second, first_stop });
        Sampling { seed, partitions: 16, grain: 128, is_census: false, rotation }
    }

    #[test]
    fn neighbours_share_their_panels_and_the_stops_of_their_scans() {
        let [early, late] =
            [(1000, 3), (1003, 9)].map(|(second, first_stop)| Rotation { second, first_stop });
        let (mut panels, mut stops) = (0, 0);
        for partition in 0..1000 {
            let (ours, theirs) = (early.zones(partition), late.zones(partition));
            panels += u32::from(ours[0] == theirs[0]);
            assert_eq!(early.stop(7), late.stop(1));
            stops += u32::from(ours[7] == theirs[1]);
        }
        assert!((880..930).contains(&panels) && stops > 880, "{panels} and {stops}");
    }

    #[test]
    fn every_slice_has_the_same_chance_of_each_place() {
        for place in [0, 7, 8, 127] {
            let mut times = [0; 128];
            (0..12_800).for_each(|at| times[sampling(at, 241 * at, 5).positions(3)[place] as usize] += 1);
            assert!(times.iter().all(|times| (60..140).contains(times)), "{place}: {times:?}");
        }
    }

    /// The data is fixed and skewed. Only the moment and the seed vary.
    #[test]
    fn pairs_give_an_honest_variance_inside_the_panel_at_its_end_and_beyond() {
        for data in 0..4 {
            let random = &mut ChaCha8Rng::seed_from_u64(data);
            let totals: [[f64; 128]; 16] =
                [(); 16].map(|()| [(); 128].map(|()| -random.random::<f64>().ln()));
            let truth: f64 = totals.as_flattened().iter().sum();
            let mut covered = [0; 3];
            for run in 0..1000 {
                let orders =
                    Vec::from_iter((0..16).map(|it| sampling(run, 97 * run, run as u32 % 16).positions(it)));
                for (places, covered) in [4, 8, 40].into_iter().zip(&mut covered) {
                    let (mut sum, mut squares, share) = (0.0, 0.0, places as f64 / 128.0);
                    for (order, totals) in orders.iter().zip(&totals) {
                        for pair in order[..places].chunks(2) {
                            let [a, b] = [pair[0], pair[1]].map(|slice| totals[slice as usize]);
                            (sum, squares) = (sum + a + b, squares + (a - b) * (a - b));
                        }
                    }
                    let half_width = 1.05 * 2.0 * ((1.0 - share) * squares).sqrt() / share;
                    *covered += u32::from((sum / share - truth).abs() <= half_width);
                }
            }
            assert!(covered.iter().all(|covered| (930..990).contains(covered)), "{data}: {covered:?}");
        }
    }
}
