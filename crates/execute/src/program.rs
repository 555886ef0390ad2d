//! A worker's view of one query: its recipe, and the indexes of its lookups.

use std::hash::Hash;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ballpark_error::{Error, Result};
use ballpark_estimate::Sampling;
use ballpark_plan::{Recipe, Source, Step, Stop};
use ballpark_storage::{Position, Segment, positions_of_partition};
use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::chosen::{Choice, Chosen};
use crate::directory::Directory;
use crate::focus::{Due, Focus};
use crate::frame::{concatenate, pack, unpack};
use crate::lineage::{Sources, Weights, lookups_of, summed_columns};
use crate::slices::{Cut, Slice};
use crate::steps::Runner;
use crate::tally::Tally;
use crate::{Extent, Index, Partial, Totals, seek};

/// For each input, the segments that a call may read. Those of other partitions are passed over.
pub type Segments = Vec<Vec<Arc<Segment>>>;

/// A gathered partition is read in pieces of about this many rows, which bounds its aligned joins' memory.
const GATHER_ROWS: u64 = 4 << 20;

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

/// A sought table is held in memory only if a worker's memory is so many times as large.
const DIRECTORIES: usize = 24;

pub struct Program {
    recipe: Arc<Recipe>,
    pub(crate) summed: Sources,
    /// For each lookup.
    weights: Vec<Weights>,
    focus: Option<Focus>,
    lookups: Vec<OnceLock<Arc<Index>>>,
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

    /// Runs the recipe on what lies between two extents in some partitions. The result depends on nothing
    /// but the arguments.
    pub fn run(
        &self,
        sampling: Sampling,
        (from, to): (&Extent, &Extent),
        partitions: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Partial> {
        let (step, runner) = (&self.recipe.rows, self.runner(segments, stop));
        let (itinerary, mut totals) = (self.itinerary(sampling, from, to)?, Totals::new(&self.recipe)?);
        if to.pairs == sampling.pairs() {
            totals.keep_only_sums();
            self.each_slice(step, &itinerary, partitions, segments, |slice, _, _| {
                runner.run(step, slice, &mut |frame| totals.add_rows(&self.recipe, &frame))
            })?;
        } else {
            let mut tally = Tally::new(&self.recipe, &mut totals);
            self.each_slice(step, &itinerary, partitions, segments, |slice, partition, drawn| {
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

    /// Equal for two lookups, of any queries, only if their indexes are the same.
    pub fn lookup_key(&self, lookup: usize, segments: &Segments) -> u128 {
        let of = &self.recipe.lookups[lookup];
        let mut hash = Xxh3::new();
        // Two sides with no segments differ in nothing but their types.
        postcard::to_stdvec(&(&of.rows, &of.keys, of.source, of.rows.types(&self.recipe)))
            .ok()
            .hash(&mut hash);
        for input in of.rows.aligned_inputs() {
            segments[input].iter().map(|segment| segment.info().id).collect::<Vec<_>>().hash(&mut hash);
        }
        if of.source == Source::Sought {
            self.summed.hash(&mut hash);
        }
        // An index that was itself built with another is as fresh as that one.
        lookups_of(&of.rows)
            .into_iter()
            .for_each(|inner| self.lookups[inner].get().map(|index| index.identity).hash(&mut hash));
        hash.digest128()
    }

    /// Indexes a side whose segments the worker keeps: all of a small one, or the witness of one that is
    /// sought. The lookups that it probes are already set.
    pub fn index_cached(&self, lookup: usize, segments: &Segments, stop: Stop) -> Result<Arc<Index>> {
        let (of, runner) = (&self.recipe.lookups[lookup], self.runner(segments, stop));
        let slice = match of.source {
            Source::Sought => seek::witness(of, &self.summed, segments)?,
            _ => Slice::plain(&of.rows, segments, &(0..=Position::MAX))?,
        };
        let (columns, rows) = runner.collect(&of.rows, |sink| runner.run(&of.rows, &slice, sink))?;
        let mut index = Index::new(columns, rows, &of.keys)?;
        if of.source == Source::Sought {
            index.directory =
                Directory::of(&self.recipe, of, segments, ballpark_memory::total() / DIRECTORIES);
        }
        Ok(Arc::new(index))
    }

    /// What is left of some partitions of a large side, as a piece for [`Self::index_gathered`].
    pub fn gather(
        &self,
        lookup: usize,
        partitions: u32,
        which: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Bytes> {
        let step = &self.recipe.lookups[lookup].rows;
        let runner = self.runner(segments, stop);
        let (columns, rows) = runner.collect(step, |sink| {
            for &partition in which {
                let all = step.aligned_inputs().into_iter().flat_map(|input| &segments[input]);
                let rows: u64 = all
                    .map(|segment| segment.info())
                    .filter(|info| info.partition == Some(partition))
                    .map(|info| info.rows)
                    .sum();
                let pieces = (rows / GATHER_ROWS).next_power_of_two() as u32;
                for piece in 0..pieces {
                    let positions = positions_of_partition(partition * pieces + piece, partitions * pieces);
                    runner.run(step, &Slice::plain(step, segments, &positions)?, sink)?;
                }
            }
            Ok(())
        })?;
        pack(&columns, rows)
    }

    pub fn index_gathered(&self, lookup: usize, pieces: &[Bytes]) -> Result<Arc<Index>> {
        let of = &self.recipe.lookups[lookup];
        let (columns, rows): (Vec<_>, Vec<_>) = pieces.iter().map(unpack).collect::<Result<_>>()?;
        let columns = concatenate(&columns, &of.rows.types(&self.recipe))?;
        Ok(Arc::new(Index::sifting(columns, rows.iter().sum(), &of.keys)?))
    }

    /// The first index to be set stays. Any other holds the same rows.
    pub fn set_lookup(&self, lookup: usize, index: Arc<Index>) {
        self.lookups[lookup].get_or_init(|| index);
    }

    pub fn has_lookup(&self, lookup: usize) -> bool {
        self.lookups[lookup].get().is_some()
    }

    /// Gives `read` each slice that is due, with its partition and its place in that partition's order. The rows
    /// that are read in full have no place, and come with the first pair.
    pub(crate) fn each_slice(
        &self,
        step: &Step,
        Itinerary { sampling, pairs, visits }: &Itinerary,
        partitions: &[u32],
        segments: &Segments,
        mut read: impl FnMut(&Slice, u32, Option<u32>) -> Result<()>,
    ) -> Result<()> {
        for &partition in partitions {
            let cut =
                Cut::new(step, &self.summed, segments, (partition, sampling.partitions), sampling.grain)?;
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

    pub(crate) fn runner<'a>(&'a self, segments: &'a Segments, stop: Stop<'a>) -> Runner<'a> {
        Runner::new(
            &self.recipe,
            self.lookups.iter().map(|index| index.get().cloned()).collect(),
            &self.weights,
            segments,
            stop,
        )
    }
}
