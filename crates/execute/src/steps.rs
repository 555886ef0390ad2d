//! Runs a tree of steps on one slice. Each step pushes frames to the one above it.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::ArrayRef;
use ballpark_error::{Error, Result};
use ballpark_plan::{Join, JoinKind, Reach, Recipe, Right, Scalar, Source, Step};

use crate::fold::{self, HashFold};
use crate::frame::{Frame, concatenate, truths};
use crate::lineage::Weights;
use crate::scan::{Scan, Sieve};
use crate::slices::Slice;
use crate::{Counts, Index, Stop};

pub type Sink<'a> = &'a mut dyn FnMut(Frame) -> Result<()>;
pub type Feed<'a> = &'a dyn Fn(Sink) -> Result<()>;

/// An aligned join holds this many left rows, which is nearly always all of a slice's, before it reads their
/// partners.
const HELD_ROWS: usize = 256 << 10;

/// What the steps of one task share.
pub struct Runner<'a> {
    recipe: &'a Recipe,
    lookups: Vec<Option<Arc<Index>>>,
    /// For each lookup.
    weights: &'a [Weights],
    stop: Stop<'a>,
    /// At the owner of a key range, the two sides of the shuffled join.
    meeting: Option<(Feed<'a>, &'a Index)>,
    counts: RefCell<Vec<Counts>>,
}

/// What the steps above ask of a tree's leftmost scan.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    slice: &'a Slice,
    /// Rows at other positions may be left out.
    at: Option<&'a Sieve>,
    origins: bool,
}

impl<'a> Runner<'a> {
    pub fn new(
        recipe: &'a Recipe,
        lookups: Vec<Option<Arc<Index>>>,
        weights: &'a [Weights],
        stop: Stop<'a>,
    ) -> Self {
        let counts = vec![Counts::default(); recipe.inputs.len()].into();
        Self { recipe, lookups, weights, stop, meeting: None, counts }
    }

    pub fn into_counts(self) -> Vec<Counts> {
        self.counts.into_inner()
    }

    pub fn run(&self, step: &Step, slice: &Slice, sink: Sink) -> Result<()> {
        for &(input, rows) in &slice.covered {
            self.counts.borrow_mut()[input].covered += rows;
        }
        self.push(step, Wanted { slice, at: None, origins: true }, sink)
    }

    /// Runs the recipe from its shuffled join upward.
    pub fn meet(mut self, left: Feed<'a>, right: &'a Index, sink: Sink) -> Result<Vec<Counts>> {
        self.meeting = Some((left, right));
        self.run(&self.recipe.rows, &Slice::default(), sink)?;
        Ok(self.into_counts())
    }

    /// All that a step yields for some slices, and how many rows that is.
    pub fn collect(
        &self,
        step: &Step,
        run: impl FnOnce(Sink) -> Result<()>,
    ) -> Result<(Vec<ArrayRef>, usize)> {
        let (mut frames, mut rows) = (Vec::new(), 0);
        run(&mut |frame| {
            rows += frame.rows();
            frames.push(frame.columns);
            Ok(())
        })?;
        Ok((concatenate(&frames, &step.types(self.recipe))?, rows))
    }

    fn push(&self, step: &Step, wanted: Wanted, above: Sink) -> Result<()> {
        let sink = &mut |frame: Frame| {
            (self.stop)()?;
            if frame.rows() > 0 { above(frame) } else { Ok(()) }
        };
        match step {
            Step::Scan { .. } => self.scan(step, wanted, None, sink),
            Step::Filter { input, predicate } => self.push(input, wanted, &mut |frame| {
                let keep = truths(&frame.evaluate(predicate)?)?;
                sink(frame.filter(&keep)?)
            }),
            Step::Project { input, columns } => self.push(input, wanted, &mut |frame| {
                sink(Frame { columns: frame.evaluate_all(columns)?, origins: frame.origins })
            }),
            Step::Fold { input, keys, sums, reach: Reach::Neighbours } => match **input {
                Step::Scan { .. } => self.scan(input, wanted, Some((keys, sums)), sink),
                _ => self.push(input, wanted, &mut |frame| sink(fold::each_row(frame, keys, sums)?)),
            },
            Step::Fold { input, keys, sums, reach } => {
                let mut fold = HashFold::new(keys, sums, self.meeting.is_some());
                self.push(input, wanted, &mut |frame| {
                    fold.add(&frame)?;
                    if *reach == Reach::Hashed && fold.is_full() { sink(fold.drain()?) } else { Ok(()) }
                })?;
                sink(fold.drain()?)
            }
            Step::Join(join) => match &join.right {
                Right::Aligned { rows, keys } => self.aligned_join(join, (rows, keys), wanted, sink),
                Right::Lookup(lookup) if self.recipe.lookups[*lookup].source == Source::Shuffled => {
                    let (left, index) =
                        self.meeting.ok_or_else(|| Error::bug("a shuffled join has no sides"))?;
                    left(&mut |frame| self.look_up(join, (*lookup, index), wanted.slice, frame, sink))
                }
                Right::Lookup(lookup) => {
                    let index = self.lookups[*lookup]
                        .as_ref()
                        .ok_or_else(|| Error::bug("a lookup was not prepared"))?;
                    self.push(&join.left, wanted, &mut |frame| {
                        self.look_up(join, (*lookup, index), wanted.slice, frame, sink)
                    })
                }
            },
        }
    }

    fn look_up(
        &self,
        join: &Join,
        (lookup, index): (usize, &Index),
        slice: &Slice,
        frame: Frame,
        sink: Sink,
    ) -> Result<()> {
        if frame.rows() == 0 {
            return sink(frame);
        }
        let ids = index.find(&frame, &join.left_keys)?;
        let passes_weight = matches!(join.kind, JoinKind::Inner | JoinKind::Left);
        if let Some(heavy) = passes_weight.then(|| index.heaviest(&self.weights[lookup])).flatten() {
            self.counts.borrow_mut()[self.recipe.lookups[lookup].rows.driver()].sightings +=
                heavy.sight(&ids, slice.is_certain);
        }
        index.probe(join, &frame, ids, sink)
    }

    /// The left side goes first, so that the right is decoded only at positions where something is left.
    fn aligned_join(
        &self,
        join: &Join,
        (right, keys): (&Step, &[Scalar]),
        wanted: Wanted,
        sink: Sink,
    ) -> Result<()> {
        let mut flush = |held: Vec<Frame>| {
            let sieve = Sieve::of(held.iter().flat_map(|frame| &frame.origins));
            let partners = Wanted { slice: wanted.slice, at: Some(&sieve), origins: false };
            let (columns, rows) = self.collect(right, |sink| self.push(right, partners, sink))?;
            let index = Index::new(columns, rows, keys)?;
            held.iter()
                .try_for_each(|frame| index.probe(join, frame, index.find(frame, &join.left_keys)?, sink))
        };
        let (mut held, mut rows) = (Vec::new(), 0);
        self.push(&join.left, Wanted { origins: true, ..wanted }, &mut |frame| {
            rows += frame.rows();
            held.push(frame);
            if rows < HELD_ROWS {
                return Ok(());
            }
            rows = 0;
            flush(std::mem::take(&mut held))
        })?;
        if held.is_empty() { Ok(()) } else { flush(held) }
    }

    fn scan(&self, step: &Step, wanted: Wanted, fold: Option<fold::Shape>, sink: Sink) -> Result<()> {
        let Step::Scan { input, filters, columns } = step else { unreachable!("only a scan is scanned") };
        let scan = Scan {
            input: *input,
            types: &self.recipe.inputs[*input].types,
            filters,
            columns,
            origins: wanted.origins,
        };
        let counts = scan.run(wanted.slice, wanted.at, fold, sink)?;
        self.counts.borrow_mut()[*input] += counts;
        Ok(())
    }
}
