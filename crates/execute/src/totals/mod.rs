//! Each group's sums and moments over the slices read so far.

mod answer;
mod collected;
mod dense;
mod deviations;
mod distinct;
mod measures;

use std::ops::AddAssign;

use arrow::array::{ArrayRef, AsArray};
use ballpark_error::{Error, Result};
use ballpark_estimate::{Ends, Histograms, Margins, Moments};
use ballpark_finalize::{GROUPS_IN_A_STEP, Groups, Stop};
use ballpark_plan::{Quotient, WorkerPlan};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::answer::{Blame, Contender, Rectangle};
use self::dense::DenseSums;
use self::measures::Measures;
pub(crate) use self::measures::{Values, sums_of};
use crate::Basis;
use crate::dictionary::{Grid, Keys};
use crate::frame::{Frame, concatenate, pack, unpack};
use crate::fused::Summed;
use crate::numbers::Numbers;
use crate::texts::ComputedText;

/// Rows of one input.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// In the slices that were named. Over a whole query, each row is covered once.
    pub covered: u64,
    /// Given to the filters. Partners are read only where the driver has rows, and for a hot key, often.
    pub read: u64,
    pub passed: u64,
    /// Of those that were read, so many were found in a segment's order by value.
    pub by_value: u64,
    /// Of those that passed, so many were summed a page at a time, by the fused loop.
    pub fused: u64,
    /// If it is sampled, the most rows in a unit of size 1.
    pub unit_rows: f32,
    /// If it is joined to, the most rows of a key that leaves the size of its partners at 1.
    pub key_rows: f32,
    /// And how much more than their number those rows' sizes can add up to.
    pub excess: f32,
    /// For each of the quotients that size it, where the ordinary values lie.
    pub spans: [Option<Ends>; Quotient::MOST],
}

impl Counts {
    /// What the partners of an ordinary row can weigh in this input. Where its own joins repeat its rows, an outlier
    /// may be in every row of its key.
    pub fn key_weight(&self, repeats: bool) -> f64 {
        let rows = self.key_rows.max(1.0);
        f64::from(rows + self.excess * if repeats { rows } else { 1.0 })
    }

    pub fn add_all(ours: &mut [Self], theirs: &[Self]) {
        ours.iter_mut().zip(theirs).for_each(|(ours, &theirs)| *ours += theirs);
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.covered += other.covered;
        self.read += other.read;
        self.passed += other.passed;
        self.by_value += other.by_value;
        self.fused += other.fused;
        self.unit_rows = self.unit_rows.max(other.unit_rows);
        self.key_rows = self.key_rows.max(other.key_rows);
        self.excess = self.excess.max(other.excess);
        for (ours, theirs) in self.spans.iter_mut().zip(other.spans) {
            *ours = ours.iter().copied().chain(theirs).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        }
    }
}

/// Totals on their way to another node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Partial {
    /// For each input.
    pub counts: Vec<Counts>,
    basis: Basis,
    /// The groups' keys, then their measures.
    columns: Bytes,
    spread: Spread,
    replicates: Option<Box<Margins>>,
    distributions: Vec<Histograms>,
}

pub struct Totals {
    keys: Keys,
    grid: Grid,
    /// Takes most rows of a task that needs only sums. Nothing but [`Self::into_partial`] reads it.
    dense: Option<Box<DenseSums>>,
    /// For each key.
    computed: Vec<Option<ComputedText>>,
    pub(crate) measures: Measures,
    spread: Spread,
    /// Beside the moments of one side, if the worker plan asks. Two sides have their margins anyway.
    pub(crate) replicates: Option<Box<Margins>>,
    pub(crate) distributions: Vec<Histograms>,
    counts: Vec<Counts>,
    basis: Basis,
}

/// What is known of how slices differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Spread {
    OneSide(Moments),
    TwoSides(Margins),
    /// The last round has begun, after which there is nothing to estimate.
    Needless,
}

impl Totals {
    pub fn new(worker_plan: &WorkerPlan) -> Result<Self> {
        Ok(Self {
            keys: Keys::new(worker_plan.groups.iter().map(|key| key.data_type().clone()).collect()),
            grid: Grid::new(worker_plan.key_values.clone()),
            dense: DenseSums::of(worker_plan).map(Box::new),
            computed: worker_plan.groups.iter().map(ComputedText::new).collect(),
            measures: Measures::new(worker_plan)?,
            spread: match worker_plan.shuffled() {
                None => Spread::OneSide(Moments::new(worker_plan.measures.len())),
                Some(_) => Spread::TwoSides(Margins::new(worker_plan.measures.len())),
            },
            replicates: (worker_plan.keeps_replicates && worker_plan.shuffled().is_none())
                .then(|| Margins::new(worker_plan.measures.len()).into()),
            distributions: vec![Histograms::default(); worker_plan.distributions.len()],
            counts: vec![Counts::default(); worker_plan.inputs.len()],
            basis: Basis::default(),
        })
    }

    pub fn merge(&mut self, partial: Partial, stop: Stop) -> Result<()> {
        self.rest_on(&partial.basis)?;
        let (columns, groups) = unpack(&partial.columns)?;
        let foreign = || Error::bug("a partial is of another query");
        let count = self.measures.count();
        let (keys, measures) = columns.split_at(columns.len().checked_sub(count).ok_or_else(foreign)?);
        if matches!(partial.spread, Spread::Needless) {
            self.keep_only_sums();
        } else if groups == 0 && matches!(self.spread, Spread::Needless) {
            // A merging node that has had no reply cannot tell that this is the last round.
            self.count(&partial.counts);
            return Ok(());
        }
        let mut ids = Vec::with_capacity(groups);
        for first in (0..groups).step_by(GROUPS_IN_A_STEP) {
            stop()?;
            let rows = GROUPS_IN_A_STEP.min(groups - first);
            ids.extend(
                self.intern(&keys.iter().map(|key| key.slice(first, rows)).collect::<Vec<_>>(), rows)?,
            );
        }
        stop()?;
        self.measures.merge(measures, &ids)?;
        stop()?;
        match (&mut self.spread, &partial.spread) {
            (Spread::OneSide(ours), Spread::OneSide(theirs)) if ours.fits(theirs, groups) => {
                ours.merge(theirs, &ids)
            }
            (Spread::TwoSides(ours), Spread::TwoSides(theirs)) if ours.fits(theirs, groups) => {
                ours.merge(theirs, &ids)
            }
            (Spread::Needless, Spread::Needless) => {}
            _ => return Err(foreign()),
        }
        match (&mut self.replicates, &partial.replicates) {
            (Some(ours), Some(theirs)) if ours.fits(theirs, groups) => ours.merge(theirs, &ids),
            (None, None) => {}
            _ => return Err(foreign()),
        }
        for (ours, theirs) in self.distributions.iter_mut().zip(&partial.distributions) {
            ours.merge(theirs, &ids);
        }
        self.count(&partial.counts);
        Ok(())
    }

    pub fn to_partial(&self) -> Result<Partial> {
        Ok(Partial {
            columns: self.packed()?,
            counts: self.counts.clone(),
            basis: self.basis.clone(),
            spread: self.spread.clone(),
            replicates: self.replicates.clone(),
            distributions: self.distributions.clone(),
        })
    }

    pub fn into_partial(mut self) -> Result<Partial> {
        Ok(Partial {
            columns: self.dense.take().map_or_else(|| self.packed(), |dense| self.packed_with(*dense))?,
            counts: self.counts,
            basis: self.basis,
            spread: self.spread,
            replicates: self.replicates,
            distributions: self.distributions,
        })
    }

    fn packed(&self) -> Result<Bytes> {
        let mut columns = self.keys.columns()?;
        columns.extend(self.measures.columns()?);
        pack(&columns, self.groups())
    }

    fn packed_with(&self, mut dense: DenseSums) -> Result<Bytes> {
        dense.empty_cells()?;
        if dense.keys.is_empty() {
            return self.packed();
        }
        if self.groups() > 0 {
            dense.keys.push(self.keys.columns()?);
            dense.sums.append(&self.measures.sums, &Vec::from_iter(0..self.groups() as u32))?;
        }
        let mut columns = concatenate(&dense.keys, &dense.types)?;
        columns.extend((0..self.measures.count()).map(|at| dense.sums.numbers(at).into_narrowest_array()));
        pack(&columns, dense.sums.groups())
    }

    pub fn groups(&self) -> usize {
        self.keys.len()
    }

    pub fn bytes(&self) -> usize {
        let distributions: usize = self.distributions.iter().map(Histograms::bytes).sum();
        self.keys.bytes()
            + self.grid.bytes()
            + self.measures.bytes_of_states()
            + distributions
            + self.bytes_of_a_group() * self.groups()
    }

    /// Its key and its histograms aside.
    fn bytes_of_a_group(&self) -> usize {
        let spread = match &self.spread {
            Spread::OneSide(moments) => moments.bytes_of_a_group(),
            Spread::TwoSides(margins) => margins.bytes_of_a_group(),
            Spread::Needless => 0,
        };
        let replicates = self.replicates.as_deref().map_or(0, Margins::bytes_of_a_group);
        spread + replicates + size_of::<i128>() * self.measures.count()
    }

    /// For each input.
    pub fn counts(&self) -> &[Counts] {
        &self.counts
    }

    pub(crate) fn keep_only_sums(&mut self) {
        (self.spread, self.replicates) = (Spread::Needless, None);
    }

    /// Adds joined rows with no regard for their slices.
    pub(crate) fn add_rows(&mut self, worker_plan: &WorkerPlan, frame: &Frame) -> Result<()> {
        let (keys, values) = (self.keys_of(worker_plan, frame)?, Values::of(worker_plan, frame)?);
        self.add_values(&keys, &values, frame.rows())
    }

    pub(crate) fn add_summed(&mut self, Summed { keys, sums, labels, .. }: Summed) -> Result<()> {
        self.add_values(&keys, &Values::of_sums(sums), labels.len())
    }

    fn add_values(&mut self, keys: &[ArrayRef], values: &Values, rows: usize) -> Result<()> {
        if let Some(dense) = &mut self.dense
            && dense.add(keys, &values.sums)?
        {
            return Ok(());
        }
        let ids = self.look_up(keys, rows)?;
        self.measures.add(values, &ids)
    }

    /// Adds some sums of a shuffled join's matches, each with its group and its mark, to the margins of some sides.
    pub(crate) fn add_margins(
        &mut self,
        sides: [bool; 2],
        (groups, marks): (&[u32], &[u32]),
        sums: &[Numbers],
    ) -> Result<()> {
        let Spread::TwoSides(margins) = &mut self.spread else {
            return Err(Error::bug("one side is sampled"));
        };
        let floats = self.measures.floats(groups.len(), |at| sums[at].clone());
        (0..2).filter(|&side| sides[side]).for_each(|side| margins.add(side, groups, marks, &floats));
        Ok(())
    }

    /// Each row's group, and what it adds to each measure.
    pub(crate) fn measure(&mut self, worker_plan: &WorkerPlan, frame: &Frame) -> Result<(Vec<u32>, Values)> {
        let keys = self.keys_of(worker_plan, frame)?;
        Ok((self.look_up(&keys, frame.rows())?, Values::of(worker_plan, frame)?))
    }

    /// Texts come as codes wherever they can.
    fn keys_of(&mut self, worker_plan: &WorkerPlan, frame: &Frame) -> Result<Vec<ArrayRef>> {
        let mut keys = Vec::new();
        for (key, computed) in worker_plan.groups.iter().zip(&mut self.computed) {
            let coded = match computed {
                Some(computed) => computed.evaluate(key, frame)?,
                None => key
                    .as_column()
                    .map(|at| frame.columns[at].clone())
                    .filter(|it| it.as_any_dictionary_opt().is_some()),
            };
            keys.push(coded.map_or_else(|| frame.key(key), Ok)?);
        }
        Ok(keys)
    }

    /// As [`Self::intern`], for rows that mostly repeat their keys.
    pub(crate) fn look_up(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let before = self.groups();
        let ids = self.grid.intern(&mut self.keys, keys, rows)?;
        self.grow(before).map(|()| ids)
    }

    /// The groups so far, with their measures in their declared types.
    pub(crate) fn read(&self, worker_plan: &WorkerPlan, has_all_rows: bool) -> Result<Groups> {
        Ok(Groups {
            keys: self.keys.columns()?,
            measures: self.measures.declared(worker_plan, has_all_rows)?,
        })
    }

    /// Each row's group, which is made if it is new.
    fn intern(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
        let before = self.groups();
        let (ids, _) = self.keys.intern(keys, rows)?;
        self.grow(before).map(|()| ids)
    }

    /// Makes room for the groups that have come since there were so many.
    fn grow(&mut self, before: usize) -> Result<()> {
        ballpark_memory::afford((self.groups() - before) * self.bytes_of_a_group())?;
        match &mut self.spread {
            Spread::OneSide(moments) => moments.grow(self.keys.len()),
            Spread::TwoSides(margins) => margins.grow(self.keys.len()),
            Spread::Needless => {}
        }
        self.replicates.iter_mut().for_each(|replicates| replicates.grow(self.keys.len()));
        self.distributions.iter_mut().for_each(|histograms| histograms.grow(self.keys.len()));
        self.measures.grow(self.keys.len());
        Ok(())
    }

    pub fn basis(&self) -> &Basis {
        &self.basis
    }

    /// Fails if what has been added so far rests on other lookups, or on other slices of the same partitions.
    pub fn rest_on(&mut self, basis: &Basis) -> Result<()> {
        self.basis.merge(basis)
    }

    pub fn count(&mut self, counts: &[Counts]) {
        Counts::add_all(&mut self.counts, counts);
    }

    pub(crate) fn moments(&mut self) -> Result<&mut Moments> {
        match &mut self.spread {
            Spread::OneSide(moments) => Ok(moments),
            _ => Err(Error::bug("these totals keep no moments")),
        }
    }
}
