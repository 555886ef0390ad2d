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
/// Rows that join a heavy key are often extreme themselves, and so read in full. That is taken to be so if the
/// sample has met none, where at the rate of those rows it would have met this many.
const NO_COINCIDENCE: u64 = 50;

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
    pub fn sight(&self, ids: &[u32], are_certain: bool) -> Sightings {
        let found = || ids.iter().filter(|&&id| id != ABSENT);
        let heavy = found()
            .filter(|&&id| (id as usize) < self.keys.len() && self.keys.value(id as usize))
            .count() as u64;
        let mut sightings = Sightings { weight: self.weight, ..Sightings::default() };
        let by = usize::from(are_certain);
        (sightings.heavy[by], sightings.matches[by]) = (heavy, found().count() as u64);
        sightings
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sightings {
    /// Zero while no key is known to be heavy.
    weight: f64,
    /// By sampled rows, then by rows that are read in full.
    heavy: [u64; 2],
    matches: [u64; 2],
}

impl Sightings {
    /// The share of sampled matches that were with heavy keys, if there are such keys and a sample may meet them.
    pub fn rate(&self) -> Option<f64> {
        let ([sampled, certain], matches) = (self.heavy, self.matches.map(|matches| matches.max(1)));
        let are_set_aside = sampled == 0 && certain * matches[0] >= NO_COINCIDENCE * matches[1];
        (self.weight > 0.0 && !are_set_aside).then(|| sampled as f64 / matches[0] as f64)
    }
}

/// The owners of a shuffled join each have heavy keys of their own, and only the heaviest count.
impl AddAssign for Sightings {
    fn add_assign(&mut self, other: Self) {
        let weight = self.weight.max(other.weight);
        let counted = |of: &Self| if of.weight * OUTCLASSED >= weight { of.heavy } else { [0; 2] };
        let add = |a: [u64; 2], b: [u64; 2]| [a[0] + b[0], a[1] + b[1]];
        let (heavy, matches) = (add(counted(self), counted(&other)), add(self.matches, other.matches));
        *self = Self { weight, heavy, matches };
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
        assert_eq!(heavy.sight(&[1, 2, ABSENT], false).rate(), Some(0.0));
        assert_eq!(heavy.sight(&[1, 7, 2, 3, ABSENT], false).rate(), Some(0.25));

        let mut sightings = heavy.sight(&[1, 7], true);
        sightings += heavy.sight(&[1; 20], false);
        assert_eq!(sightings.rate(), Some(0.0));
        sightings += heavy.sight(&[1; 80], false);
        assert_eq!(sightings.rate(), None);
    }
}
