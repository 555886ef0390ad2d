//! A worker's view of one query: its recipe, and its lookups once they are prepared.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ballpark_error::{Error, Result};
use ballpark_estimate::Sampling;
use ballpark_plan::{Recipe, Step, Stop};
use ballpark_storage::Segment;

use crate::chosen::{Choice, Chosen};
use crate::focus::{Due, Focus};
use crate::lineage::{Sources, Weights, summed_columns};
use crate::slices::{Cut, Slice};
use crate::steps::Runner;
use crate::tally::Tally;
use crate::{Extent, Partial, Prepared, Totals};

/// For each input, the segments that a call may read. Those of other partitions are passed over.
pub type Segments = Vec<Vec<Arc<Segment>>>;

/// What a round wants of every partition.
pub(crate) struct Itinerary {
    sampling: Sampling,
    pairs: Range<u32>,
    /// For each of those.
    visits: Vec<Visit>,
}

enum Visit {
    None,
    Whole,
    For(Arc<Choice>),
}

impl Itinerary {
    /// Gives `read` each slice that is due, with its partition and its place in that partition's order. The rows
    /// that are read in full have no place, and come with the first pair.
    pub fn each_slice(
        &self,
        step: &Step,
        cuts: &[(u32, Cut)],
        mut read: impl FnMut(&Slice, u32, Option<u32>) -> Result<()>,
    ) -> Result<()> {
        let Self { sampling, pairs, visits } = self;
        for &(partition, ref cut) in cuts {
            let order = sampling.order(partition);
            for (pair, visit) in pairs.clone().zip(visits).filter(|(_, visit)| !matches!(visit, Visit::None))
            {
                let certain = (pair == 0).then_some(None);
                for drawn in certain.into_iter().chain([Some(2 * pair), Some(2 * pair + 1)]) {
                    let mut slice =
                        drawn.map_or_else(|| Ok(cut.certain()), |at| cut.slice(order[at as usize]))?;
                    if let Visit::For(choice) = visit {
                        slice.narrow(step.driver(), choice);
                    }
                    read(&slice, partition, drawn)?;
                }
            }
        }
        Ok(())
    }
}

pub struct Program {
    recipe: Arc<Recipe>,
    pub(crate) summed: Sources,
    /// For each lookup.
    weights: Vec<Weights>,
    focus: Option<Focus>,
    pub(crate) lookups: Vec<OnceLock<Arc<Prepared>>>,
}

impl Program {
    pub fn new(recipe: Arc<Recipe>) -> Self {
        let summed = summed_columns(&recipe);
        Self {
            weights: recipe
                .lookups
                .iter()
                .map(|lookup| Weights::of(&recipe, &summed, &lookup.rows))
                .collect(),
            summed,
            focus: Focus::of(&recipe),
            lookups: vec![OnceLock::new(); recipe.lookups.len()],
            recipe,
        }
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
        let cuts = self.cuts(&self.recipe.rows, sampling, partitions, segments, stop)?;
        let round =
            |ends: &[Extent]| self.round(sampling, (&ends[0], &ends[1]), &cuts, self.runner(segments, stop));
        path.windows(2).map(round).collect()
    }

    fn round(
        &self,
        sampling: Sampling,
        (from, to): (&Extent, &Extent),
        cuts: &[(u32, Cut)],
        runner: Runner,
    ) -> Result<Partial> {
        let step = &self.recipe.rows;
        let (itinerary, mut totals) = (self.itinerary(sampling, from, to)?, Totals::new(&self.recipe)?);
        if to.pairs == sampling.pairs() {
            totals.keep_only_sums();
            itinerary.each_slice(step, cuts, |slice, _, _| {
                runner.run(step, slice, &mut |frame| totals.add_rows(&self.recipe, &frame))
            })?;
        } else {
            let mut tally = Tally::new(&self.recipe, &mut totals);
            itinerary.each_slice(step, cuts, |slice, partition, drawn| {
                let is_fair = slice.chosen.as_ref().is_none_or(Chosen::is_last);
                runner.run(step, slice, &mut |frame| tally.add(&frame, partition, drawn, is_fair))?;
                tally.end_slice(drawn.map(|drawn| drawn as usize % 2))
            })?;
        }
        totals.count(&runner.into_counts());
        totals.into_partial()
    }

    pub(crate) fn itinerary(&self, sampling: Sampling, from: &Extent, to: &Extent) -> Result<Itinerary> {
        let visits = from.span(to).map(|pair| self.visit(from.due(to, pair))).collect::<Result<_>>()?;
        Ok(Itinerary { sampling, pairs: from.span(to), visits })
    }

    fn visit(&self, Due { values, done }: Due) -> Result<Visit> {
        Ok(match values.as_deref() {
            Some([]) => Visit::None,
            None if done.is_empty() => Visit::Whole,
            due => {
                let focus = self.focus.ok_or_else(|| Error::bug("the query cannot be focused"))?;
                Visit::For(Arc::new(Choice::new(focus, due, &done)))
            }
        })
    }

    pub(crate) fn cuts(
        &self,
        step: &Step,
        Sampling { partitions, grain, .. }: Sampling,
        which: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Vec<(u32, Cut)>> {
        let cut = |partition| Cut::new(step, &self.summed, segments, (partition, partitions), grain, stop);
        which.iter().map(|&partition| Ok((partition, cut(partition)?))).collect()
    }

    pub(crate) fn runner<'a>(&'a self, segments: &'a Segments, stop: Stop<'a>) -> Runner<'a> {
        Runner::new(
            &self.recipe,
            self.lookups.iter().map(|lookup| lookup.get().cloned()).collect(),
            &self.weights,
            segments,
            stop,
        )
    }
}
