//! Keys of a join's one side that outweigh all the rest.
//!
//! A tariff with a fee of millions, or a lane with ten million quotes, makes an extreme value of every row that
//! joins it. No load can list those rows, since it knows nothing of the join. But the heavy keys are plain to
//! see in the join's index, and so is how often the sample has met them. A group gets an interval only once it
//! can expect to have met them several times.

use std::ops::AddAssign;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use serde::{Deserialize, Serialize};

use crate::dictionary::ABSENT;

/// Keys are heavy if no more than this share of them make up half the sum of squares.
const FEW: f64 = 0.005;
/// Sightings of keys this many times lighter say nothing of the heavier.
const OUTCLASSED: f64 = 16.0;

#[derive(Debug)]
pub struct Heavy {
    /// Their mean square, over that of all keys.
    pub weight: f64,
    keys: BooleanBuffer,
}

impl Heavy {
    /// `sizes` has a number for each key, measured from what is usual.
    pub fn among(sizes: impl Iterator<Item = f64>) -> Option<Self> {
        let mut squares: Vec<(f64, usize)> = sizes.map(|size| size * size).zip(0..).collect();
        let (all, count) = (squares.iter().map(|(square, _)| square).sum::<f64>(), squares.len());
        let few = ((FEW * count as f64) as usize).max(1);
        if few >= count || all <= 0.0 {
            return None;
        }
        let larger = |a: &(f64, usize), b: &(f64, usize)| b.0.total_cmp(&a.0);
        let largest = squares.select_nth_unstable_by(few, larger).0;
        largest.sort_unstable_by(larger);

        let (mut keys, mut theirs) = (BooleanBufferBuilder::new(count), 0.0);
        keys.append_n(count, false);
        for (taken, &(square, key)) in (1..).zip(&*largest) {
            keys.set_bit(key, true);
            theirs += square;
            if theirs > all / 2.0 {
                return Some(Self {
                    weight: theirs / f64::from(taken) / (all / count as f64),
                    keys: keys.finish(),
                });
            }
        }
        None
    }

    /// `ids` are the keys that some rows of the other side found.
    pub fn sight(&self, ids: &[u32]) -> Sightings {
        let found = || ids.iter().filter(|&&id| id != ABSENT);
        let heavy = found().filter(|&&id| self.keys.value(id as usize)).count() as u64;
        Sightings { weight: self.weight, heavy, matches: found().count() as u64 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sightings {
    /// Zero while no key is known to be heavy.
    weight: f64,
    heavy: u64,
    matches: u64,
}

impl Sightings {
    /// The share of matches that were with heavy keys, if there are such keys.
    pub fn rate(&self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.heavy as f64 / self.matches.max(1) as f64)
    }
}

/// The owners of a shuffled join each have heavy keys of their own, and only the heaviest count.
impl AddAssign for Sightings {
    fn add_assign(&mut self, other: Self) {
        let weight = self.weight.max(other.weight);
        let counted = |of: &Self| if of.weight * OUTCLASSED >= weight { of.heavy } else { 0 };
        *self =
            Self { weight, heavy: counted(self) + counted(&other), matches: self.matches + other.matches };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_few_keys_that_outweigh_the_rest_are_heavy() {
        let fees =
            |odd_one: f64| (0..10_000).map(move |key| if key == 7 { odd_one } else { f64::from(key % 10) });
        assert!(Heavy::among(fees(50.0)).is_none());
        let heavy = Heavy::among(fees(5000.0)).unwrap();
        assert_eq!(heavy.sight(&[1, 2, ABSENT]).rate(), Some(0.0));
        assert_eq!(heavy.sight(&[1, 7, 2, 3, ABSENT]).rate(), Some(0.25));
    }
}
