//! Adds one task's joined rows into totals, keeping each slice's own sums just long enough to learn how much the
//! slices of a pair differ.

use std::hint::select_unpredictable;

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use ballpark_error::Result;
use ballpark_estimate::{Draw, Mark};
use ballpark_plan::Recipe;
use hashbrown::HashMap;
use itertools::izip;

use crate::Totals;
use crate::frame::Frame;
use crate::sums::Sums;
use crate::totals::sums_of;

const NO_PAIR: u32 = u32::MAX;
const UNKNOWN: u32 = u32::MAX;

/// Each group has a *slot* for each pair in which the current batch has rows of it.
pub struct Tally<'a> {
    recipe: &'a Recipe,
    totals: &'a mut Totals,
    /// The group of each slot, and a draw of its pair.
    slots: Vec<(u32, Draw)>,
    /// For each group, the pair that it met last and that slot. Its next row is most likely of the same.
    latest: Vec<(u32, u32)>,
    /// For each group, whether it has met a second pair. Most do not.
    has_others: Vec<bool>,
    /// All the slots of those that have, by group and pair.
    others: HashMap<u64, u32>,
    /// For each measure that is a sum, two for each slot: one for either slice.
    sums: Sums,
    /// Of the current batch.
    partition: u32,
}

impl<'a> Tally<'a> {
    pub fn new(recipe: &'a Recipe, totals: &'a mut Totals) -> Self {
        let (slots, latest, has_others, others) = Default::default();
        Self { recipe, totals, slots, latest, has_others, others, sums: sums_of(recipe), partition: 0 }
    }

    pub fn add(&mut self, frame: &Frame, partition: u32) -> Result<()> {
        self.partition = partition;
        let (ids, values) = self.totals.measure(self.recipe, frame)?;
        self.latest.resize(self.totals.groups(), (NO_PAIR, 0));
        self.has_others.resize(self.totals.groups(), false);
        let slices = self.slices(&ids, &frame.draws);
        self.sums.resize(2 * self.slots.len());
        self.sums.add(&values.sums, &slices)?;
        self.totals.measures.add_extremes(&values.extremes, &ids)?;
        for (of, histograms) in self.recipe.distributions.iter().zip(&mut self.totals.distributions) {
            let (values, rows) = (frame.evaluate(&of.value)?, frame.numbers(&of.rows)?);
            let (values, rows) = (values.as_primitive::<Float64Type>(), rows.floats());
            for (&group, value, &rows, &draw) in izip!(&ids, values, rows.iter(), &frame.draws) {
                if let Some(value) = value.filter(|_| rows > 0.0) {
                    histograms.add(group, value, rows, partition, Draw(draw));
                }
            }
        }
        Ok(())
    }

    /// Where in `sums` each row goes.
    fn slices(&mut self, groups: &[u32], draws: &[u32]) -> Vec<u32> {
        // No branch waits for a group's entry, so the cache misses of this pass overlap.
        let known = |(&group, &draw): (&u32, &u32)| {
            let ((pair, slot), draw) = (self.latest[group as usize], Draw(draw));
            select_unpredictable(pair == draw.pair(), 2 * slot + draw.slice_of_pair(), UNKNOWN)
        };
        let mut slices: Vec<u32> = groups.iter().zip(draws).map(known).collect();
        for (slice, &group, &draw) in izip!(&mut slices, groups, draws).filter(|it| *it.0 == UNKNOWN) {
            *slice = 2 * self.slot(group, Draw(draw)) + Draw(draw).slice_of_pair();
        }
        slices
    }

    #[inline]
    fn slot(&mut self, group: u32, draw: Draw) -> u32 {
        let (latest, new) = (&mut self.latest[group as usize], self.slots.len() as u32);
        let key = |pair: u32| u64::from(group) << 32 | u64::from(pair);
        let slot = match *latest {
            (NO_PAIR, _) => new,
            (pair, slot) if pair == draw.pair() => slot,
            (pair, slot) => {
                if !std::mem::replace(&mut self.has_others[group as usize], true) {
                    self.others.insert(key(pair), slot);
                }
                *self.others.entry(key(draw.pair())).or_insert(new)
            }
        };
        *latest = (draw.pair(), slot);
        if slot == new {
            self.slots.push((group, draw));
        }
        slot
    }

    /// Ends the pairs that have been added. A slice that did not touch a group counts as a zero for it.
    pub fn end_batch(&mut self) -> Result<()> {
        let groups: Vec<u32> = self.slots.iter().flat_map(|&(group, _)| [group; 2]).collect();
        let sums = self.sums.drain();
        let slices = self.totals.measures.floats(groups.len(), |at| sums[at].clone());
        self.totals.measures.sums.add(&sums, &groups)?;
        if let Some(replicates) = &mut self.totals.replicates {
            let mark = |draw| Mark::new(0, self.partition, Draw(draw)).0;
            let marks =
                self.slots.iter().flat_map(|(_, draw)| [0, 1].map(|slice| mark(2 * draw.pair() + slice)));
            replicates.add(0, &groups, &marks.collect::<Vec<_>>(), &slices);
        }
        let moments = self.totals.moments()?;
        let [mut a, mut b] = [(); 2].map(|()| vec![0.0; slices.len()]);
        for (slot, (group, draw)) in self.slots.drain(..).enumerate() {
            izip!(&mut a, &mut b, &slices)
                .for_each(|(a, b, sums)| (*a, *b) = (sums[2 * slot], sums[2 * slot + 1]));
            moments.add_pair(group as usize, draw, &a, &b);
            (self.latest[group as usize].0, self.has_others[group as usize]) = (NO_PAIR, false);
        }
        self.others.clear();
        Ok(())
    }
}
