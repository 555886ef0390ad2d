//! Keys of a join's one side that far outweigh the usual key.
//!
//! A tariff with a fee of millions, or a lane with ten million quotes, makes an extreme value of every row that
//! joins it. No load can list those rows, since it knows nothing of the join. But the heavy keys are plain to
//! see in the join's index, and so is how often the sample has met them.
//!
//! A key matters by its weight *and* by how often it is joined, which the index cannot know. So it is the
//! sample's matches that are weighed, and their kurtosis says how many a group needs. Until the very heaviest
//! keys have been met a few times they say nothing of those, and intervals allow for the worst that they could do.
//! Rows that are read in full do not count: that extreme rows join a key does not show that no ordinary one does.

use std::ops::AddAssign;

use ballpark_estimate::{HeavyKeys, Tail};
use serde::{Deserialize, Serialize};

use crate::dictionary::ABSENT;

/// The usual key is measured without this share of the largest.
const FEW: f64 = 0.005;
/// A key's weight is the square of its size over the usual. With none above this, no sample can be far off.
const HEAVY: f64 = 100.0;
/// Keys are among the heaviest if they are no more than this many times lighter.
const OUTCLASSED: f64 = 16.0;
const ENOUGH_SIGHTINGS: u64 = 5;
const CLASSES: usize = 64;

#[derive(Debug)]
pub struct Heavy {
    /// For each key, the power of two nearest to its weight.
    classes: Vec<u8>,
    greatest: f64,
    /// The most rows of any key. Infinite if that is not known.
    fan_out: f64,
}

impl Heavy {
    /// `sizes` has a number for each key, measured from what is usual.
    pub fn among(sizes: impl Iterator<Item = f64>, fan_out: Option<f64>) -> Option<Self> {
        let squares: Vec<f64> = sizes.map(|size| (size * size).min(f64::MAX)).collect();
        let greatest = squares.iter().copied().reduce(f64::max)?;
        let mut sorted = squares.clone();
        let rest = ((1.0 - FEW) * squares.len() as f64) as usize;
        let (lighter, ..) = sorted.select_nth_unstable_by(rest, f64::total_cmp);
        let usual = lighter.iter().sum::<f64>() / rest as f64;
        let usual = usual.max(greatest / weight_of(CLASSES - 1));
        (rest > 0 && greatest > HEAVY * usual).then(|| Self {
            classes: squares.iter().map(|square| (square / usual).log2().round() as u8).collect(),
            greatest: greatest / usual,
            fan_out: fan_out.unwrap_or(f64::INFINITY),
        })
    }

    pub fn sight(&self, found: Found) -> Sightings {
        let mut met = [0; CLASSES];
        for id in found.counted() {
            met[usize::from(*self.classes.get(id as usize).unwrap_or(&0)) % CLASSES] += 1;
        }
        let mut sightings =
            Sightings { weight: self.greatest, fan_out: self.fan_out, ..Sightings::default() };
        for (class, &times) in met.iter().enumerate().filter(|(_, times)| **times > 0) {
            sightings.add(weight_of(class), times);
        }
        sightings
    }
}

/// The keys that some sampled rows of the other side found.
#[derive(Clone, Copy)]
pub struct Found<'a> {
    pub ids: &'a [u32],
    /// Whether a row that found none goes on too.
    pub is_outer: bool,
}

impl Found<'_> {
    fn counted(self) -> impl Iterator<Item = u32> {
        self.ids.iter().copied().filter(move |&id| self.is_outer | (id != ABSENT))
    }
}

fn is_near(weight: f64, greatest: f64) -> bool {
    weight * OUTCLASSED >= greatest
}

fn weight_of(class: usize) -> f64 {
    2f64.powi(class as i32)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sightings {
    /// Of the heaviest key. Zero while none is known to be heavy.
    weight: f64,
    fan_out: f64,
    /// How many matches were with the heaviest keys.
    heaviest: u64,
    /// Of all the matches.
    tail: Tail,
    /// The most rows of any key, heavy or not. Zero while that is not known.
    pub most_partners: f64,
}

impl Sightings {
    /// In an index with no heavy key. They count, since another part of the same side may have one.
    pub fn of_usual_keys(found: Found) -> Self {
        let mut sightings = Self::default();
        sightings.add(1.0, found.counted().count() as u64);
        sightings
    }

    pub fn with_partners(self, most: Option<f64>) -> Self {
        Self { most_partners: most.unwrap_or(0.0), ..self }
    }

    fn add(&mut self, weight: f64, times: u64) {
        self.heaviest += if is_near(weight, self.weight) { times } else { 0 };
        if times > 0 {
            self.tail.add(times as f64, times as f64, weight.sqrt());
        }
    }

    /// `None` if there are none. `side` is the one that was sampled.
    pub fn heavy_keys(&self, side: usize) -> Option<HeavyKeys> {
        (self.weight > 0.0).then(|| HeavyKeys {
            side,
            rate: self.tail.carriers_per_row().unwrap_or(1.0),
            fan_out: self.fan_out,
            is_unmet: self.heaviest < ENOUGH_SIGHTINGS,
        })
    }
}

/// The owners of a shuffled join each have heavy keys of their own, and so has each column.
impl AddAssign for Sightings {
    fn add_assign(&mut self, other: Self) {
        let weight = self.weight.max(other.weight);
        let counted = |of: &Self| if is_near(of.weight, weight) { of.heaviest } else { 0 };
        let heaviest = counted(self) + counted(&other);
        self.tail += other.tail;
        let (fan_out, most_partners) =
            (self.fan_out.max(other.fan_out), self.most_partners.max(other.most_partners));
        *self = Self { weight, fan_out, heaviest, tail: self.tail, most_partners };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fees(odd_ones: [f64; 2]) -> Option<Heavy> {
        let fee = |key: usize| odd_ones.get(key).copied().unwrap_or((key % 10) as f64);
        Heavy::among((0..10_000).map(fee), Some(1.0))
    }

    fn sampled(ids: &[u32]) -> Found<'_> {
        Found { ids, is_outer: false }
    }

    fn verdict(sightings: Sightings) -> (f64, bool) {
        sightings.heavy_keys(0).map(|keys| ((1.0 / keys.rate).round(), keys.is_unmet)).unwrap()
    }

    #[test]
    fn a_key_that_is_never_joined_does_not_hide_a_lighter_one() {
        assert!(fees([50.0, 40.0]).is_none());
        let (heavy, mut ids) = (fees([1e9, 5000.0]).unwrap(), [5; 500]);
        assert_eq!(verdict(heavy.sight(sampled(&ids))), (1.0, true));
        ids[0] = 1;
        assert_eq!(verdict(heavy.sight(sampled(&ids))), (500.0, true));
        ids[..5].fill(0);
        assert_eq!(verdict(heavy.sight(sampled(&ids))), (100.0, false));
    }
}
