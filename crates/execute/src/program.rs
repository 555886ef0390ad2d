//! A worker's view of one query: its recipe, and its lookups once they are prepared.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use ballpark_error::{Error, Result};
use ballpark_estimate::Sampling;
use ballpark_finalize::Stop;
use ballpark_plan::{Recipe, Right, Source, Step};
use ballpark_storage::Segment;

use crate::basis::{Basis, Subject};
use crate::lineage::multiplying_sides;
use crate::partitioned::Owners;
use crate::prefetch::each_fetched_batch;
use crate::sample::{Focus, HeavyKeys, Itinerary, Sample, Sizer, Strata, digest};
use crate::steps::{Batches, Runner};
use crate::tally::Tally;
use crate::texts::Texts;
use crate::waste::Waste;
use crate::{Counts, Extent, Partial, Prepared, Remembered, Totals};

/// For each input, the segments that a call may read. Those of other partitions are passed over.
pub type Segments = Vec<Vec<Arc<Segment>>>;

/// Its clones share its lookups.
#[derive(Clone)]
pub struct Program {
    recipe: Arc<Recipe>,
    focus: Option<Focus>,
    pub(crate) lookups: Arc<[OnceLock<Arc<Prepared>>]>,
    owners: Option<Arc<dyn Owners>>,
    pub(crate) remembered: Remembered,
    pub(crate) waste: Arc<Waste>,
}

impl Program {
    pub fn new(recipe: Arc<Recipe>, remembered: Remembered) -> Self {
        Self {
            focus: Focus::of(&recipe),
            lookups: vec![OnceLock::new(); recipe.lookups.len()].into(),
            owners: None,
            remembered,
            waste: Waste::of(&recipe).into(),
            recipe,
        }
    }

    /// For one task, which reaches the owners of partitioned lookups in this way.
    pub fn asking(&self, owners: Arc<dyn Owners>) -> Self {
        Self { owners: Some(owners), ..self.clone() }
    }

    pub fn recipe(&self) -> &Arc<Recipe> {
        &self.recipe
    }

    /// Runs the recipe in some partitions, on what lies between each extent of `path` and the next. The results
    /// depend on nothing but the arguments.
    pub fn run(
        &self,
        sampling: Sampling,
        path: &[Extent],
        partitions: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Vec<Partial>> {
        let (Some(first), Some(last), step) = (path.first(), path.last(), &self.recipe.rows) else {
            return Err(Error::bug("a task names no round"));
        };
        let mut counts = self.partner_counts()?;
        let sample = |&partition| {
            self.sample(step, (sampling, partition), (first, last), (segments, stop), &mut counts)
        };
        let samples = partitions.iter().map(sample).collect::<Result<Vec<_>>>()?;
        let mut basis = self.basis();
        samples.iter().zip(partitions).for_each(|(sample, &partition)| sample.note_in(&mut basis, partition));
        let share = first.span(last).len() as f64 / f64::from(sampling.pairs());
        let texts = Texts::new(self, segments, share, stop)?;
        let round = |ends: &[Extent]| {
            let (runner, mut totals) =
                (self.runner(segments, stop).with_texts(&texts), Totals::new(&self.recipe)?);
            let needs_only_sums = sampling.is_census || ends[1].pairs == sampling.pairs();
            let itinerary = self.itinerary((&ends[0], &ends[1]), !needs_only_sums)?;
            // The partition of each batch that has been read, and has not yet come out of the last step.
            let under_way = RefCell::new(VecDeque::new());
            let batches: Batches = &|read| {
                samples.iter().zip(partitions).try_for_each(|(sample, &partition)| {
                    each_fetched_batch(step, &itinerary, sample, stop, |batch| {
                        under_way.borrow_mut().push_back(partition);
                        read(batch)
                    })
                })
            };
            if needs_only_sums {
                totals.keep_only_sums();
                runner.run_all(step, batches, false, &mut |frame| match frame.ends_batch {
                    true => Ok(()),
                    false => totals.add_rows(&self.recipe, &frame),
                })?;
            } else {
                let mut tally = Tally::new(&self.recipe, &mut totals);
                runner.run_all(step, batches, true, &mut |frame| {
                    if frame.ends_batch {
                        under_way.borrow_mut().pop_front();
                        return tally.end_batch();
                    }
                    tally.add(&frame, under_way.borrow()[0])
                })?;
            }
            totals.rest_on(&basis)?;
            totals.count(&counts);
            totals.count(&runner.into_counts());
            totals.into_partial()
        };
        path.windows(2).map(round).collect()
    }

    /// Of the lookups that are ready.
    pub fn basis(&self) -> Basis {
        let mut basis = Basis::default();
        for (at, prepared) in self.lookups.iter().enumerate().filter_map(|(at, it)| Some((at, it.get()?))) {
            basis.note(Subject::Lookup(at), digest((prepared.rows, prepared.heavy.digest)));
        }
        basis
    }

    pub(crate) fn itinerary(&self, ends: (&Extent, &Extent), is_labelled: bool) -> Result<Itinerary> {
        Itinerary::new(self.focus, ends, is_labelled)
    }

    /// One partition of a tree's driver, ready to be read between two extents. The sizes of its units go into `counts`.
    pub(crate) fn sample(
        &self,
        step: &Step,
        (sampling, partition): (Sampling, u32),
        (from, to): (&Extent, &Extent),
        (segments, stop): (&Segments, Stop),
        counts: &mut [Counts],
    ) -> Result<Sample> {
        let strata = Strata::new(Sizer { program: self, stop }, step, segments, sampling, partition)?;
        Counts::add_all(counts, &strata.counts);
        Ok(Sample::new(strata, sampling, partition, from.span(to)))
    }

    /// What an ordinary row's partners can weigh in each lookup, as far as the lookups themselves tell.
    pub(crate) fn partner_counts(&self) -> Result<Vec<Counts>> {
        let Recipe { inputs, lookups, sizings, .. } = &*self.recipe;
        let (mut counts, mut trees) = (vec![Counts::default(); inputs.len()], vec![&self.recipe.rows]);
        while let Some(tree) = trees.pop() {
            for side in multiplying_sides(tree) {
                let &Right::Lookup(at) = side else { continue };
                // The index of any other has the rows that its own joins made.
                if matches!(lookups[at].source, Source::Sought | Source::Shuffled) {
                    trees.push(&lookups[at].rows);
                }
                if lookups[at].source != Source::Shuffled {
                    let heavy = self.heavy_keys(at)?;
                    let is_probed =
                        sizings.iter().flat_map(|sizing| &sizing.probes).any(|probe| probe.lookup == at);
                    counts[lookups[at].rows.driver()].key_rows =
                        if is_probed { heavy.usual } else { heavy.most() };
                }
            }
        }
        self.lookups
            .iter()
            .filter_map(OnceLock::get)
            .for_each(|lookup| Counts::add_all(&mut counts, &lookup.counts));
        Ok(counts)
    }

    pub(crate) fn heavy_keys(&self, lookup: usize) -> Result<&HeavyKeys> {
        let prepared = self.lookups[lookup].get().ok_or_else(|| Error::bug("a lookup was not prepared"))?;
        Ok(&prepared.heavy)
    }

    pub(crate) fn runner<'a>(&'a self, segments: &'a Segments, stop: Stop<'a>) -> Runner<'a> {
        Runner::new(
            &self.recipe,
            self.lookups.iter().map(|lookup| lookup.get().cloned()).collect(),
            self.owners.as_deref(),
            &self.waste,
            segments,
            stop,
        )
    }
}
