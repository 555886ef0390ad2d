//! Running sums of several measures for each group.
//!
//! A group's exact sums lie side by side in 64 bits, so one pass over the rows adds them all and touches one cache line
//! for each row. No addition is checked. Each measure has a bound on its sums instead, which grows with every frame, and
//! a measure whose bound cannot be kept moves to checked sums of 128 bits.

use arrow::array::ArrayRef;
use ballpark_error::{Error, Result};
use ballpark_plan::Polynomial;
use ballpark_storage::{ask_for, test_each, vectorized};

use crate::frame::pick;
use crate::numbers::{NARROW_LIMIT, Numbers, are_ones, overflow};

/// A measure stays narrow only if so many more frames like the last would fit, since looking takes a pass over the groups.
const FRAMES_BETWEEN_LOOKS: f64 = 16.0;
/// Sums that take more than this are not all in the core's own cache, so each is asked for so many rows before it is needed.
const NEAR_BYTES: usize = 256 << 10;
const ROWS_AHEAD: usize = 128;
/// With few groups, a row would often wait for the last one's addition. So successive rows go to so many copies of the sums,
/// if there are so many rows for each group.
const COPIES: usize = 4;
const ROWS_FOR_COPIES: usize = 32;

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
                (Place::Float(sums), numbers) => add_floats(sums, &numbers.floats(), groups),
                _ => return Err(Error::bug("a float was added to an exact sum")),
            }
        }
        let last = vectorized(
            #[inline(always)]
            || groups.iter().fold(0, |last, &group| group.max(last)),
        );
        assert!(groups.is_empty() || (last as usize) < self.groups, "group {last} has no sums");
        for some in narrow.chunk_by(|a, b| a.0 + 1 == b.0).flat_map(|neighbours| neighbours.chunks(4)) {
            let add = match are_ones(some[0].1) {
                true => {
                    [add_lanes::<1, true>, add_lanes::<2, true>, add_lanes::<3, true>, add_lanes::<4, true>]
                }
                false => [
                    add_lanes::<1, false>,
                    add_lanes::<2, false>,
                    add_lanes::<3, false>,
                    add_lanes::<4, false>,
                ],
            };
            // SAFETY: every group has its lanes, and these are among them.
            unsafe { add[some.len() - 1](&mut self.narrow, self.lanes, some, groups) };
        }
        Ok(())
    }

    pub fn groups(&self) -> usize {
        self.groups
    }

    /// Those whose first sum, which counts rows, is not zero.
    pub fn counted_groups(&self) -> Vec<u32> {
        match self.numbers(0) {
            Numbers::Narrow(counts) => test_each(&counts, |count| count != 0),
            counts => test_each(&counts.floats(), |count| count != 0.0),
        }
        .set_indices_u32()
        .collect()
    }

    /// Gains a group for each of these groups of the other, with the same sums.
    pub fn append(&mut self, other: &Self, groups: &[u32]) -> Result<()> {
        let picked = other.measures.iter().map(|place| match place {
            Place::Narrow { lane, .. } => Numbers::Narrow(
                groups.iter().map(|&group| other.narrow[group as usize * other.lanes + lane]).collect(),
            ),
            Place::Wide(sums) => Numbers::narrowest(pick(sums, groups).into()),
            Place::Float(sums) => Numbers::Float(pick(sums, groups).into()),
        });
        let first = self.groups as u32;
        self.resize(self.groups + groups.len());
        self.add(&Vec::from_iter(picked), &Vec::from_iter(first..self.groups as u32))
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

/// Adds `N` measures, each given with its lane. Those are neighbours. With `COUNTS`, the first is 1 in every row.
///
/// # Safety
///
/// `sums` must have so many `lanes` for each of the groups, and the measures' lanes must be fewer than that.
unsafe fn add_lanes<const N: usize, const COUNTS: bool>(
    sums: &mut [i64],
    lanes: usize,
    measures: &[(usize, &[i64])],
    groups: &[u32],
) {
    let values: [&[i64]; N] = std::array::from_fn(|at| &measures[at].1[..groups.len()]);
    let (first, count, is_far) = (measures[0].0, sums.len() / lanes, size_of_val(sums) > NEAR_BYTES);
    // SAFETY: the callers below give only rows of `groups`.
    let add = |sums: &mut [i64; N], row: usize| unsafe {
        for (at, sum) in sums.iter_mut().enumerate() {
            *sum += if COUNTS && at == 0 { 1 } else { *values[at].get_unchecked(row) };
        }
    };
    let start = sums.as_mut_ptr().wrapping_add(first);
    let place = |group: u32| start.wrapping_add(group as usize * lanes).cast::<[i64; N]>();
    let mut done = 0;
    // SAFETY: in each branch, `place` is given a group that the caller vouches for, or one under `count`.
    unsafe {
        if count == 1 {
            for (at, (sum, values)) in (*place(0)).iter_mut().zip(values).enumerate() {
                *sum += if COUNTS && at == 0 { values.len() as i64 } else { total(values) };
            }
            return;
        } else if count * ROWS_FOR_COPIES <= groups.len() {
            let mut copies = vec![[[0; N]; COPIES]; count];
            for some in groups.as_chunks::<COPIES>().0 {
                for (copy, &group) in some.iter().enumerate() {
                    add(&mut copies.get_unchecked_mut(group as usize)[copy], done + copy);
                }
                done += COPIES;
            }
            for (group, copies) in (0..).zip(copies) {
                copies.iter().for_each(|copy| {
                    (*place(group)).iter_mut().zip(copy).for_each(|(sum, more)| *sum += more)
                });
            }
        } else if is_far {
            for (&group, &later) in groups.iter().zip(groups.get(ROWS_AHEAD..).unwrap_or_default()) {
                ask_for(place(later));
                add(&mut *place(group), done);
                done += 1;
            }
        }
        for (row, &group) in groups.iter().enumerate().skip(done) {
            add(&mut *place(group), row);
        }
    }
}

fn total(values: &[i64]) -> i64 {
    vectorized(
        #[inline(always)]
        || values.iter().sum(),
    )
}

fn add_floats(sums: &mut [f64], values: &[f64], groups: &[u32]) {
    let mut done = 0;
    if sums.len() * ROWS_FOR_COPIES <= groups.len() {
        let mut copies = vec![[0.0; COPIES]; sums.len()];
        for (groups, values) in groups.as_chunks::<COPIES>().0.iter().zip(values.as_chunks::<COPIES>().0) {
            (0..COPIES).for_each(|copy| copies[groups[copy] as usize][copy] += values[copy]);
            done += COPIES;
        }
        sums.iter_mut().zip(copies).for_each(|(sum, copies)| *sum += copies.iter().sum::<f64>());
    }
    values.iter().zip(groups).skip(done).for_each(|(value, &group)| sums[group as usize] += value);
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
    fn one_group_a_few_and_many_are_counted_and_summed_alike() {
        for count in [1, 3, 200, 40_000] {
            let groups = Vec::from_iter((0..1001).map(|row| row * 7919 % count));
            let one = Polynomial { terms: vec![ballpark_plan::Term { coefficient: 1, factors: Vec::new() }] };
            let ones = Numbers::evaluate(&one, groups.len(), |_| unreachable!()).unwrap();
            let mut sums = exact_sums(2, count as usize);
            sums.add(&[ones, Numbers::Narrow((0..1001).collect())], &groups).unwrap();
            let (mut expected, mut floats) = (vec![vec![0; count as usize]; 2], vec![0.0; count as usize]);
            for (row, &group) in (0..).zip(&groups) {
                expected[0][group as usize] += 1;
                expected[1][group as usize] += row;
            }
            add_floats(&mut floats, &Vec::from_iter((0..1001).map(f64::from)), &groups);
            assert!(floats.iter().map(|&sum| sum as i128).eq(expected[1].iter().copied()));
            assert_eq!(Vec::from_iter(sums.drain().iter().map(|it| it.wide().into_owned())), expected);
        }
    }

    #[test]
    fn a_sum_beyond_128_bits_is_an_error() {
        let most = Numbers::Wide(vec![i128::MAX, 1].into());
        assert_eq!(exact_sums(1, 1).add(&[most], &[0, 0]).unwrap_err().code.as_str(), "overflow");
    }
}
