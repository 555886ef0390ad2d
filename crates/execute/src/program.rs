//! A worker's view of one query: its worker plan, and its lookups once they are prepared.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use ballpark_error::{Error, Result};
use ballpark_estimate::Sampling;
use ballpark_finalize::Stop;
use ballpark_plan::{Right, Source, Step, WorkerPlan};
use ballpark_storage::Segment;

use crate::basis::{Basis, Subject};
use crate::fused::Fused;
use crate::lineage::multiplying_sides;
use crate::partitioned::Owners;
use crate::prefetch::each_fetched_batch;
use crate::sample::{Focus, HeavyKeys, Itinerary, Sample, Sizer, Strata, Wanted, digest};
use crate::steps::{Batches, Runner};
use crate::tally::{Tally, takes_rows_alone};
use crate::texts::{Texts, VerdictTable};
use crate::waste::Waste;
use crate::{Counts, Extent, Partial, Prepared, Remembered, Totals, small_loads};

/// For each input, the segments that a call may read. Those of other partitions are passed over.
pub type Segments = Vec<Vec<Arc<Segment>>>;

/// Its clones share its lookups.
#[derive(Clone)]
pub struct Program {
    worker_plan: Arc<WorkerPlan>,
    focus: Option<Focus>,
    pub(crate) lookups: Arc<[OnceLock<Arc<Prepared>>]>,
    owners: Option<Arc<dyn Owners>>,
    pub(crate) remembered: Remembered,
    pub(crate) waste: Arc<Waste>,
    /// For each filter of the driver's scan.
    pub(crate) verdicts: Arc<[Arc<VerdictTable>]>,
}

impl Program {
    pub fn new(worker_plan: Arc<WorkerPlan>, remembered: Remembered) -> Self {
        Self {
            focus: Focus::of(&worker_plan),
            lookups: vec![OnceLock::new(); worker_plan.lookups.len()].into(),
            owners: None,
            verdicts: worker_plan.rows.driver_filters().iter().map(|_| Arc::default()).collect(),
            remembered,
            waste: Waste::of(&worker_plan).into(),
            worker_plan,
        }
    }

    /// For one task, which reaches the owners of partitioned lookups in this way.
    pub fn asking(&self, owners: Arc<dyn Owners>) -> Self {
        Self { owners: Some(owners), ..self.clone() }
    }

    pub fn worker_plan(&self) -> &Arc<WorkerPlan> {
        &self.worker_plan
    }

    /// Runs the worker plan in some partitions, on what lies between each extent of `path` and the next. The results
    /// depend on nothing but the arguments. The [stratum of the small loads](small_loads) may be among the partitions.
    pub fn run(
        &self,
        sampling: Sampling,
        path: &[Extent],
        partitions: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Vec<Partial>> {
        let (Some(first), Some(last), step) = (path.first(), path.last(), &self.worker_plan.rows) else {
            return Err(Error::bug("a task names no round"));
        };
        let mut counts = self.partner_counts()?;
        let sample = |&partition| {
            let task = (partitions, sampling.partitions);
            let segments = small_loads::segments_of(partition, task, (step.driver(), segments));
            self.sample(step, (sampling, partition), (first, last), (&segments, stop), &mut counts)
        };
        let samples = partitions.iter().map(sample).collect::<Result<Vec<_>>>()?;
        let mut basis = self.basis();
        samples.iter().zip(partitions).for_each(|(sample, &partition)| sample.note_in(&mut basis, partition));
        let share = first.span(last).len() as f64 / f64::from(sampling.pairs());
        let texts = Texts::new(self, segments, share, stop)?;
        let round = |ends: &[Extent]| {
            let needs_only_sums = sampling.is_census || ends[1].pairs == sampling.pairs();
            let fused = Fused::new(&self.worker_plan, &segments[step.driver()], &texts, !needs_only_sums);
            let runner = self.runner(stop).with_texts(&texts).with_fused(fused.as_ref());
            let mut totals = Totals::new(&self.worker_plan)?;
            let summed = |is_last: bool| fused.as_ref().map_or(Ok(Vec::new()), |it| it.end_batch(is_last));
            let itinerary = self.itinerary((&ends[0], &ends[1]), !needs_only_sums)?;
            let itinerary = itinerary.wanting(self.wanted(ends));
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
            let batches: Batches = &|read| self.with_foresight((step, batches), (segments, stop), read);
            if needs_only_sums {
                totals.keep_only_sums();
                runner.run_all(step, batches, false, &mut |frame| match frame.ends_batch {
                    true => summed(false)?.into_iter().try_for_each(|it| totals.add_summed(it)),
                    false => totals.add_rows(&self.worker_plan, &frame),
                })?;
                summed(true)?.into_iter().try_for_each(|it| totals.add_summed(it))?;
            } else {
                let mut tally = Tally::new(&self.worker_plan, &mut totals);
                runner.run_all(step, batches, true, &mut |frame| {
                    if frame.ends_batch {
                        let partition = under_way.borrow_mut().pop_front().unwrap_or_default();
                        summed(false)?.iter().try_for_each(|it| tally.add_summed(it, partition))?;
                        return tally.end_batch();
                    }
                    tally.add(&frame, under_way.borrow()[0])
                })?;
                tally.finish(&summed(true)?)?;
            }
            totals.rest_on(&basis)?;
            totals.count(&counts);
            totals.count(&runner.into_counts());
            totals.into_partial()
        };
        path.windows(2).map(round).collect()
    }

    /// The columns by which an order of the `driver`'s segments would spare these rounds a long search for a few values.
    pub fn searched_columns(
        &self,
        sampling: Sampling,
        path: &[Extent],
        driver: &[Arc<Segment>],
    ) -> Vec<usize> {
        let rows = driver.iter().map(|it| it.info().stored_rows).max().unwrap_or(0);
        let of_a_round = |ends: &[Extent]| {
            let pairs = ends[0].span(&ends[1]).len();
            self.wanted(ends).into_iter().filter(move |it| it.is_worth_an_order(sampling, pairs, rows))
        };
        path.windows(2).flat_map(of_a_round).map(|it| it.column).collect()
    }

    fn wanted(&self, ends: &[Extent]) -> Vec<Wanted> {
        Wanted::all(&self.worker_plan, self.focus.as_ref(), (&ends[0], &ends[1]))
    }

    /// Of the lookups that are ready.
    pub fn basis(&self) -> Basis {
        let mut basis = Basis::default();
        for (at, prepared) in self.lookups.iter().enumerate().filter_map(|(at, it)| Some((at, it.get()?))) {
            basis.note(Subject::Lookup(at), digest((prepared.rows, prepared.heavy.digest)));
        }
        basis
    }

    pub(crate) fn itinerary<'a>(
        &'a self,
        ends: (&'a Extent, &'a Extent),
        is_labelled: bool,
    ) -> Result<Itinerary<'a>> {
        Itinerary::new(self.focus.as_ref(), ends, is_labelled, takes_rows_alone(&self.worker_plan))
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
        let WorkerPlan { inputs, lookups, sizings, .. } = &*self.worker_plan;
        let (mut counts, mut trees) = (vec![Counts::default(); inputs.len()], vec![&self.worker_plan.rows]);
        while let Some(tree) = trees.pop() {
            for side in multiplying_sides(tree) {
                let &Right::Lookup(at) = side else { continue };
                // The index of any other has the rows that its own joins made.
                if lookups[at].source == Source::Shuffled {
                    trees.push(&lookups[at].rows);
                } else {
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

    pub(crate) fn runner<'a>(&'a self, stop: Stop<'a>) -> Runner<'a> {
        Runner::new(
            &self.worker_plan,
            self.lookups.iter().map(|lookup| lookup.get().cloned()).collect(),
            self.owners.as_deref(),
            &self.waste,
            stop,
        )
    }
}
