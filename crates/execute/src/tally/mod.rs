//! Adds one task's joined rows into totals, keeping each slice's own sums just long enough to learn how much the
//! slices of a pair differ. Rows that are drawn [alone] need no slices.

mod alone;

use std::hint::select_unpredictable;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Float64Type};
use ballpark_error::Result;
use ballpark_estimate::{Draw, Mark};
use ballpark_plan::WorkerPlan;
use ballpark_sql::widen;
use ballpark_storage::{gather, test_each, vectorized};
use hashbrown::HashMap;
use itertools::izip;

use self::alone::RowMoments;
pub use self::alone::{ALONE, Products, takes_rows_alone, triangle};
use crate::Totals;
use crate::frame::Frame;
use crate::fused::Summed;
use crate::numbers::Numbers;
use crate::sums::Sums;
use crate::totals::sums_of;

const NO_PAIR: u32 = u32::MAX;
const UNKNOWN: u32 = u32::MAX;
/// Finding a slot that is not the latest costs as much as so many rows do whose slot is.
const ROWS_FOR_A_SLOT: usize = 8;

/// Each group has a *slot* for each pair in which the current batch has rows of it.
pub struct Tally<'a> {
    worker_plan: &'a WorkerPlan,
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
    alone: RowMoments,
}

impl<'a> Tally<'a> {
    pub fn new(worker_plan: &'a WorkerPlan, totals: &'a mut Totals) -> Self {
        let (slots, latest, has_others, others) = Default::default();
        Self {
            worker_plan,
            totals,
            slots,
            latest,
            has_others,
            others,
            sums: sums_of(worker_plan),
            partition: 0,
            alone: RowMoments::new(worker_plan),
        }
    }

    pub fn add(&mut self, frame: &Frame, partition: u32) -> Result<()> {
        self.partition = partition;
        let (ids, values) = self.totals.measure(self.worker_plan, frame)?;
        self.totals.measures.add_to_states(&values, &ids)?;
        self.add_sums(&values.sums, &ids, &frame.draws)?;
        for (of, histograms) in self.worker_plan.distributions.iter().zip(&mut self.totals.distributions) {
            let (values, rows) =
                (widen(&frame.key(&of.value)?, &DataType::Float64)?, frame.numbers(&of.rows)?);
            let (values, rows) = (values.as_primitive::<Float64Type>(), rows.floats());
            for (&group, value, &rows, &draw) in izip!(&ids, values, rows.iter(), &frame.draws) {
                if let Some(value) = value.filter(|_| rows > 0.0) {
                    histograms.add(group, value, rows, partition, Draw(draw));
                }
            }
        }
        Ok(())
    }

    pub fn add_summed(
        &mut self,
        Summed { keys, sums, labels, products }: &Summed,
        partition: u32,
    ) -> Result<()> {
        self.partition = partition;
        let ids = self.totals.look_up(keys, labels.len())?;
        match products {
            Some(products) => self.alone.add_summed((sums, products), &ids, self.totals.groups()),
            None => self.add_sums(sums, &ids, labels),
        }
    }

    fn add_sums(&mut self, sums: &[Numbers], groups: &[u32], draws: &[u32]) -> Result<()> {
        // Such rows have batches of their own.
        if draws.first() == Some(&ALONE.0) {
            return self.alone.add(sums, groups, self.totals.groups());
        }
        self.latest.resize(self.totals.groups(), (NO_PAIR, 0));
        self.has_others.resize(self.totals.groups(), false);
        let slices = self.slices(groups, draws);
        self.sums.resize(2 * self.slots.len());
        self.sums.add(sums, &slices)
    }

    /// Where in `sums` each row goes.
    fn slices(&mut self, groups: &[u32], draws: &[u32]) -> Vec<u32> {
        if let Some(slices) = self.slices_by_runs(groups, draws) {
            return slices;
        }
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

    /// The same, if the groups are so few and the runs of one draw so long that every group may as well have a slot in each.
    fn slices_by_runs(&mut self, groups: &[u32], draws: &[u32]) -> Option<Vec<u32>> {
        let most_runs = draws.len() / (ROWS_FOR_A_SLOT * self.totals.groups().max(1));
        if most_runs == 0 || self.totals.replicates.is_some() {
            return None;
        }
        let changes = vectorized(
            #[inline(always)]
            || {
                let mut changes = vec![false; draws.len() - 1];
                izip!(&mut changes, draws, &draws[1..])
                    .for_each(|(changes, draw, next)| *changes = draw != next);
                changes
            },
        );
        let changes = test_each(&changes, |changes| changes);
        if changes.count_set_bits() >= most_runs {
            return None;
        }
        let (mut slices, mut table, mut start) = (groups.to_vec(), Vec::new(), 0);
        for last in changes.set_indices().chain([draws.len() - 1]) {
            let (draw, groups) = (Draw(draws[last]), 0..self.totals.groups() as u32);
            table.clear();
            table.extend(groups.map(|group| 2 * self.slot(group, draw) + draw.slice_of_pair()));
            gather(&table, &mut slices[start..=last]);
            start = last + 1;
        }
        Some(slices)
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
        self.totals.moments()?.add_pairs(&self.slots, &slices);
        for (group, _) in self.slots.drain(..) {
            (self.latest[group as usize].0, self.has_others[group as usize]) = (NO_PAIR, false);
        }
        self.others.clear();
        Ok(())
    }

    /// Follows the end of the last batch. The sums that are still to be added are all of rows that were drawn alone.
    pub fn finish(mut self, summed: &[Summed]) -> Result<()> {
        summed.iter().try_for_each(|it| self.add_summed(it, self.partition))?;
        self.alone.add_to(self.worker_plan, self.totals)
    }
}
