//! Running sums of several measures for each group.
//!
//! A group's exact sums lie side by side in 64 bits, so one pass over the rows adds them all and touches one cache line
//! for each row. No addition is checked. Each measure has a bound on its sums instead, which grows with every frame, and
//! a measure whose bound cannot be kept moves to checked sums of 128 bits.

use arrow::array::ArrayRef;
use ballpark_error::{Error, Result};
use ballpark_plan::Polynomial;

use crate::numbers::{NARROW_LIMIT, Numbers, overflow};

/// A measure stays narrow only if so many more frames like the last would fit, since looking takes a pass over the groups.
const FRAMES_BETWEEN_LOOKS: f64 = 16.0;

#[derive(Debug)]
pub struct Sums {
    measures: Vec<Place>,
    groups: usize,
    /// For each group, one lane for each exact measure.
    narrow: Vec<i64>,
    lanes: usize,
}

#[derive(Debug)]
enum Place {
    /// No group's sum is larger in magnitude than `bound`.
    Narrow {
        lane: usize,
        bound: f64,
    },
    Wide(Vec<i128>),
    Float(Vec<f64>),
}

impl Sums {
    pub fn new<'a>(polynomials: impl IntoIterator<Item = &'a Polynomial>) -> Self {
        let (mut measures, mut lanes) = (Vec::new(), 0);
        for polynomial in polynomials {
            if polynomial.is_exact() {
                measures.push(Place::Narrow { lane: lanes, bound: 0.0 });
                lanes += 1;
            } else {
                measures.push(Place::Float(Vec::new()));
            }
        }
        Self { measures, groups: 0, narrow: Vec::new(), lanes }
    }

    /// New groups begin at zero.
    pub fn resize(&mut self, groups: usize) {
        self.groups = groups;
        self.narrow.resize(groups * self.lanes, 0);
        for measure in &mut self.measures {
            match measure {
                Place::Narrow { bound, .. } if groups == 0 => *bound = 0.0,
                Place::Narrow { .. } => {}
                Place::Wide(sums) => sums.resize(groups, 0),
                Place::Float(sums) => sums.resize(groups, 0.0),
            }
        }
    }

    /// Adds row `i` of each measure's numbers to the group `groups[i]`.
    pub fn add(&mut self, measures: &[Numbers], groups: &[u32]) -> Result<()> {
        let mut narrow = Vec::with_capacity(self.lanes);
        for (at, numbers) in measures.iter().enumerate() {
            self.make_room(at, numbers.largest() * groups.len().max(1) as f64);
            match (&mut self.measures[at], numbers) {
                (Place::Narrow { lane, .. }, Numbers::Narrow(values)) => narrow.push((*lane, &values[..])),
                (Place::Wide(sums), Numbers::Narrow(values)) => add_checked(sums, values, groups)?,
                (Place::Wide(sums), Numbers::Wide(values)) => add_checked(sums, values, groups)?,
                (Place::Float(sums), numbers) => numbers
                    .floats()
                    .iter()
                    .zip(groups)
                    .for_each(|(value, &group)| sums[group as usize] += value),
                _ => return Err(Error::bug("a float was added to an exact sum")),
            }
        }
        for some in narrow.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|neighbours| neighbours.chunks(4)) {
            let add = [add_lanes::<1>, add_lanes::<2>, add_lanes::<3>, add_lanes::<4>][some.len() - 1];
            add(&mut self.narrow, self.lanes, some, groups);
        }
        Ok(())
    }

    /// Sees to it that any of a measure's sums can grow by so much.
    fn make_room(&mut self, measure: usize, growth: f64) {
        let Place::Narrow { lane, bound } = self.measures[measure] else { return };
        self.measures[measure] = if bound + growth < NARROW_LIMIT {
            Place::Narrow { lane, bound: bound + growth }
        } else {
            let sums = self.numbers(measure);
            match sums.largest() {
                bound if bound + FRAMES_BETWEEN_LOOKS * growth < NARROW_LIMIT => {
                    Place::Narrow { lane, bound: bound + growth }
                }
                _ => Place::Wide(sums.wide().into_owned()),
            }
        };
    }

    /// One measure's sum for each group.
    pub fn numbers(&self, measure: usize) -> Numbers {
        match &self.measures[measure] {
            Place::Narrow { lane, .. } => {
                Numbers::Narrow(self.narrow.chunks_exact(self.lanes).map(|sums| sums[*lane]).collect())
            }
            Place::Wide(sums) => Numbers::narrowest(sums.clone().into()),
            Place::Float(sums) => Numbers::Float(sums.clone().into()),
        }
    }

    /// The same in its declared type.
    pub fn declared(&self, measure: usize) -> ArrayRef {
        match self.numbers(measure) {
            floats @ Numbers::Float(_) => floats.into_array(),
            exact => Numbers::Wide(exact.wide().into_owned().into()).into_array(),
        }
    }

    /// Every measure's sums. It leaves no groups.
    pub fn drain(&mut self) -> Vec<Numbers> {
        let all = (0..self.measures.len()).map(|measure| self.numbers(measure)).collect();
        self.resize(0);
        all
    }
}

/// Adds `N` measures, each given with its lane. Those are neighbours.
fn add_lanes<const N: usize>(sums: &mut [i64], lanes: usize, measures: &[(usize, &[i64])], groups: &[u32]) {
    let values: [&[i64]; N] = std::array::from_fn(|at| &measures[at].1[..groups.len()]);
    let first = measures[0].0;
    for (row, &group) in groups.iter().enumerate() {
        for (sum, values) in sums[group as usize * lanes + first..][..N].iter_mut().zip(values) {
            *sum += values[row];
        }
    }
}

fn add_checked<T: Copy + Into<i128>>(sums: &mut [i128], values: &[T], groups: &[u32]) -> Result<()> {
    for (&value, &group) in values.iter().zip(groups) {
        let sum = &mut sums[group as usize];
        *sum = sum.checked_add(value.into()).ok_or_else(overflow)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn exact_sums(measures: usize, groups: usize) -> Sums {
        let mut sums = Sums::new(&vec![Polynomial { terms: Vec::new() }; measures]);
        sums.resize(groups);
        sums
    }

    proptest! {
        #[test]
        fn sums_equal_those_in_128_bits(
            shifts in vec(prop_oneof![0..14, 0..64], 1..8), frames in vec(vec((0..3_u32, -(1_i64 << 60)..i64::MAX), 0..4), 0..400),
        ) {
            let (mut sums, mut expected) = (exact_sums(shifts.len(), 3), vec![[0_i128; 3]; shifts.len()]);
            for rows in frames {
                let numbers = shifts.iter().map(|shift| Numbers::Narrow(rows.iter().map(|row| row.1 >> shift).collect()));
                sums.add(&Vec::from_iter(numbers), &Vec::from_iter(rows.iter().map(|row| row.0)))?;
                for (expected, shift) in expected.iter_mut().zip(&shifts) {
                    rows.iter().for_each(|&(group, value)| expected[group as usize] += i128::from(value >> shift));
                }
            }
            for (found, expected) in sums.drain().iter().zip(expected) {
                prop_assert_eq!(&*found.wide(), &expected[..]);
            }
        }
    }

    #[test]
    fn a_sum_beyond_128_bits_is_an_error() {
        let most = Numbers::Wide(vec![i128::MAX, 1].into());
        assert_eq!(exact_sums(1, 1).add(&[most], &[0, 0]).unwrap_err().code, "overflow");
    }
}
