//! Adds one task's joined rows into totals, keeping each slice's own sums just long enough to learn how much the
//! slices of a pair differ.

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use ballpark_error::Result;
use ballpark_estimate::{Draw, Mark};
use ballpark_plan::{Measure, Recipe};
use hashbrown::HashMap;

use crate::Totals;
use crate::frame::Frame;
use crate::numbers::Sums;

const NO_PAIR: u32 = u32::MAX;

/// Each group has a *slot* for each pair in which the current batch has rows of it.
pub struct Tally<'a> {
    recipe: &'a Recipe,
    totals: &'a mut Totals,
    /// The group of each slot, and a draw of its pair.
    slots: Vec<(u32, Draw)>,
    /// For each group, the first pair that it met and that slot. Most groups meet no other.
    firsts: Vec<(u32, u32)>,
    /// The other slots, by group and pair.
    others: HashMap<u64, u32>,
    /// For each measure that is a sum, two for each slot: one for either slice.
    sums: Vec<Option<Sums>>,
    /// Of the current batch.
    partition: u32,
}

impl<'a> Tally<'a> {
    pub fn new(recipe: &'a Recipe, totals: &'a mut Totals) -> Self {
        let sums =
            |measure: &Measure| if let Measure::Sum(of) = measure { Some(Sums::new(of)) } else { None };
        let (slots, firsts, others) = Default::default();
        Self {
            recipe,
            totals,
            slots,
            firsts,
            others,
            sums: recipe.measures.iter().map(sums).collect(),
            partition: 0,
        }
    }

    pub fn add(&mut self, frame: &Frame, partition: u32) -> Result<()> {
        self.partition = partition;
        let ids = self.totals.intern(&frame.keys(&self.recipe.groups)?, frame.rows())?;
        self.firsts.resize(self.totals.groups(), (NO_PAIR, 0));
        let slice =
            |(&group, &draw): (&u32, &u32)| 2 * self.slot(group, Draw(draw)) + Draw(draw).slice_of_pair();
        let slices: Vec<u32> = ids.iter().zip(&frame.draws).map(slice).collect();
        for (at, measure) in self.recipe.measures.iter().enumerate() {
            match (measure, &mut self.sums[at]) {
                (Measure::Sum(polynomial), Some(sums)) => {
                    sums.grow(2 * self.slots.len());
                    sums.add(&frame.numbers(polynomial)?, &slices)?;
                }
                (Measure::Min(of) | Measure::Max(of), _) => self.totals.add(at, &frame.key(of)?, &ids)?,
                (Measure::Sum(_), None) => unreachable!("every sum has a place"),
            }
        }
        for (of, histograms) in self.recipe.distributions.iter().zip(&mut self.totals.distributions) {
            let (values, rows) = (frame.evaluate(&of.value)?, frame.numbers(&of.rows)?);
            let (values, rows) = (values.as_primitive::<Float64Type>(), rows.floats());
            for (&group, value, &rows, &draw) in itertools::izip!(&ids, values, rows.iter(), &frame.draws) {
                if let Some(value) = value.filter(|_| rows > 0.0) {
                    histograms.add(group, value, rows as f32, partition, Draw(draw));
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn slot(&mut self, group: u32, draw: Draw) -> u32 {
        let (first, new) = (&mut self.firsts[group as usize], self.slots.len() as u32);
        if first.0 == NO_PAIR {
            *first = (draw.pair(), new);
        }
        let slot = match *first {
            (pair, slot) if pair == draw.pair() => slot,
            _ => *self.others.entry(u64::from(group) << 32 | u64::from(draw.pair())).or_insert(new),
        };
        if slot == new {
            self.slots.push((group, draw));
        }
        slot
    }

    /// Ends the pairs that have been added. A slice that did not touch a group counts as a zero for it.
    pub fn end_batch(&mut self) -> Result<()> {
        let groups: Vec<u32> = self.slots.iter().flat_map(|&(group, _)| [group; 2]).collect();
        let measures = self.sums.len();
        let mut slices = vec![0.0; groups.len() * measures];
        for (at, sums) in self.sums.iter_mut().enumerate() {
            let Some(numbers) = sums.as_mut().map(Sums::drain) else { continue };
            slices
                .chunks_exact_mut(measures)
                .zip(&*numbers.floats())
                .for_each(|(slice, &sum)| slice[at] = sum);
            self.totals.add(at, &numbers.into_array(), &groups)?;
        }
        if let Some(replicates) = &mut self.totals.replicates {
            let mark = |draw| Mark::new(0, self.partition, Draw(draw)).0;
            let marks =
                self.slots.iter().flat_map(|(_, draw)| [0, 1].map(|slice| mark(2 * draw.pair() + slice)));
            let values = |at| slices.iter().skip(at).step_by(measures).copied().collect();
            replicates.add(
                0,
                &groups,
                &marks.collect::<Vec<_>>(),
                &(0..measures).map(values).collect::<Vec<_>>(),
            );
        }
        let moments = self.totals.moments()?;
        for ((group, draw), pair) in self.slots.drain(..).zip(slices.chunks_exact(2 * measures)) {
            moments.add_pair(group as usize, draw, &pair[..measures], &pair[measures..]);
            self.firsts[group as usize].0 = NO_PAIR;
        }
        self.others.clear();
        Ok(())
    }
}
