//! Runs a tree of steps on one slice. Each step pushes frames to the one above it.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::ArrayRef;
use ballpark_error::{Error, Result};
use ballpark_plan::{Join, JoinKind, Reach, Recipe, Right, Scalar, Source, Step};
use itertools::izip;

use crate::dictionary::ABSENT;
use crate::directory::Partners;
use crate::fold::{self, HashFold};
use crate::frame::{Frame, concatenate, truths};
use crate::heavy::Found;
use crate::join::Index;
use crate::lineage::{Weights, at_scan};
use crate::scan::Scan;
use crate::sieve::{KeyTest, Record, Sieve};
use crate::slices::Slice;
use crate::{Counts, Prepared, Segments, Stop, seek};

pub type Sink<'a> = &'a mut dyn FnMut(Frame) -> Result<()>;
pub type Feed<'a> = &'a mut dyn FnMut(Sink) -> Result<()>;

/// The id of a key that is there, but in no list of heavy ones.
const USUAL: u32 = ABSENT - 1;

/// An aligned or sought join holds this many left rows, which is nearly always all of a slice's, before it reads their
/// partners.
const HELD_ROWS: usize = 256 << 10;

/// What the steps of one task share.
pub struct Runner<'a> {
    recipe: &'a Recipe,
    lookups: Vec<Option<Arc<Prepared>>>,
    /// For each lookup.
    weights: &'a [Weights],
    /// For each lookup, for each of its keys.
    records: Vec<Vec<Record>>,
    segments: &'a Segments,
    stop: Stop<'a>,
    /// At the owner of a key range, what the shuffled join yields.
    joined: RefCell<Option<Feed<'a>>>,
    counts: RefCell<Vec<Counts>>,
}

/// What the steps above ask of a tree's leftmost scan.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    slice: &'a Slice,
    /// Rows at other positions may be left out.
    at: Option<&'a Sieve>,
    /// So may rows that fail one of these.
    tests: &'a [KeyTest<'a>],
    origins: bool,
}

impl<'a> Wanted<'a> {
    fn all_of(slice: &'a Slice) -> Self {
        Self { slice, at: None, tests: &[], origins: false }
    }
}

impl<'a> Runner<'a> {
    pub fn new(
        recipe: &'a Recipe,
        lookups: Vec<Option<Arc<Prepared>>>,
        weights: &'a [Weights],
        segments: &'a Segments,
        stop: Stop<'a>,
    ) -> Self {
        let counts = vec![Counts::default(); recipe.inputs.len()].into();
        let records = recipe.lookups.iter().map(|of| vec![Record::default(); of.keys.len()]).collect();
        Self { recipe, lookups, weights, records, segments, stop, joined: RefCell::default(), counts }
    }

    pub fn into_counts(self) -> Vec<Counts> {
        self.counts.into_inner()
    }

    pub fn run(&self, step: &Step, slice: &Slice, sink: Sink) -> Result<()> {
        self.push(step, Wanted { origins: true, ..Wanted::all_of(slice) }, sink)?;
        let mut counts = self.counts.borrow_mut();
        for (input, rows) in slice.done()? {
            counts[input].covered += rows;
        }
        counts[step.driver()] += Counts { dealt: slice.dealt, ..Counts::default() };
        for &(input, largest_left) in &slice.largest_left {
            counts[input] += Counts { largest_left, ..Counts::default() };
        }
        Ok(())
    }

    /// Runs the recipe from its shuffled join upward.
    pub fn meet(self, joined: Feed<'a>, sink: Sink) -> Result<Vec<Counts>> {
        self.joined.replace(Some(joined));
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
            Step::Fold { input, keys, sums, reach: Reach::Neighbours } => match **input {
                Step::Scan { .. } => self.scan(input, wanted, Some((keys, sums)), sink),
                _ => self.push(input, wanted, &mut |frame| sink(fold::each_row(frame, keys, sums)?)),
            },
            Step::Fold { input, keys, sums, reach } => {
                let mut fold = HashFold::new(keys, sums, false);
                self.push(input, wanted, &mut |frame| {
                    fold.add(&frame)?;
                    if *reach == Reach::Hashed && fold.is_full() { sink(fold.drain()?) } else { Ok(()) }
                })?;
                sink(fold.drain()?)
            }
            Step::Join(join) => match &join.right {
                Right::Aligned { rows, keys } => self.aligned_join(join, (rows, keys), wanted, sink),
                Right::Lookup(lookup) if self.recipe.lookups[*lookup].source == Source::Shuffled => {
                    self.joined.take().ok_or_else(|| Error::bug("a shuffled join has no sides"))?(sink)
                }
                Right::Lookup(lookup) if self.recipe.lookups[*lookup].source == Source::Sought => {
                    self.sought_join(join, *lookup, wanted, sink)
                }
                Right::Lookup(lookup) => {
                    let (index, tests) =
                        (&self.lookup(*lookup)?.index, self.tests(join, *lookup, wanted.tests)?);
                    self.push(&join.left, Wanted { tests: &tests, ..wanted }, &mut |frame| {
                        self.look_up(join, (*lookup, index), wanted.slice, frame, sink)
                    })
                }
            },
        }
    }

    fn lookup(&self, lookup: usize) -> Result<&Prepared> {
        self.lookups[lookup].as_deref().ok_or_else(|| Error::bug("a lookup was not prepared"))
    }

    /// Those of the joins above, and what this one adds. The one that has dropped most comes first.
    fn tests<'b>(&'b self, join: &Join, lookup: usize, above: &[KeyTest<'b>]) -> Result<Vec<KeyTest<'b>>> {
        let mut tests = above.to_vec();
        if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
            let keys = izip!(&join.left_keys, &self.lookup(lookup)?.sieves, &self.records[lookup]);
            tests.extend(keys.filter_map(|(key, sieve, record)| {
                let (key, _) = at_scan(self.recipe, &join.left, key)?;
                Some(KeyTest { key, sieve: sieve.as_ref()?, record })
            }));
        }
        tests.sort_by(|a, b| a.record.pass_rate().total_cmp(&b.record.pass_rate()));
        Ok(tests)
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
        self.sight(join, (lookup, index), &ids, slice);
        index.probe(join, &frame, ids, sink)
    }

    fn sight(&self, join: &Join, (lookup, index): (usize, &Index), ids: &[u32], slice: &Slice) {
        if matches!(join.kind, JoinKind::Inner | JoinKind::Left) && !slice.is_certain {
            let found = Found { ids, is_outer: join.kind == JoinKind::Left };
            self.counts.borrow_mut()[self.recipe.lookups[lookup].rows.driver()].sightings +=
                index.sight(&self.weights[lookup], found);
        }
    }

    /// The left side goes first, so that the right is decoded only at positions where something is left.
    fn aligned_join(
        &self,
        join: &Join,
        (right, keys): (&Step, &[Scalar]),
        wanted: Wanted,
        sink: Sink,
    ) -> Result<()> {
        self.hold_left(join, Wanted { origins: true, ..wanted }, &mut |held| {
            let origins = held.iter().flat_map(|frame| &frame.origins);
            let sieve = Sieve::of(origins.map(|&at| at.into()), held.iter().map(Frame::rows).sum());
            let index =
                self.index_of((right, keys), Wanted { at: Some(&sieve), ..Wanted::all_of(wanted.slice) })?;
            held.iter()
                .try_for_each(|frame| index.probe(join, frame, index.find(frame, &join.left_keys)?, sink))
        })
    }

    fn sought_join(&self, join: &Join, lookup: usize, wanted: Wanted, sink: Sink) -> Result<()> {
        let (of, Prepared { index: witness, directory, .. }) =
            (&self.recipe.lookups[lookup], self.lookup(lookup)?);
        let mut probe = |frame: &Frame, index: &Index, ids: Vec<u32>| {
            // A key that the witness lacks is a usual one.
            let witnessed = witness.find(frame, &join.left_keys)?.into_iter().zip(&ids);
            let witnessed = witnessed.map(|(seen, &id)| if id == ABSENT { id } else { seen.min(USUAL) });
            self.sight(join, (lookup, witness), &witnessed.collect::<Vec<_>>(), wanted.slice);
            index.probe(join, frame, ids, sink)
        };
        if let Some(directory) = directory
            && directory.fill(self.segments, self.stop)?
        {
            return self.push(&join.left, wanted, &mut |frame| {
                let Partners { columns, ids } = directory.find(&frame.key(&join.left_keys[0])?)?;
                probe(&frame, &Index::new(columns, 0, &[])?, ids)
            });
        }
        self.hold_left(join, wanted, &mut |held| {
            let keys = held.iter().map(|frame| frame.key(&join.left_keys[0])).collect::<Result<Vec<_>>>()?;
            let mut partners = seek::partners(self.recipe, of, &keys, self.segments)?;
            partners.is_certain = wanted.slice.is_certain;
            let index = self.index_of((&of.rows, &of.keys), Wanted::all_of(&partners))?;
            held.iter().try_for_each(|frame| probe(frame, &index, index.find(frame, &join.left_keys)?))
        })
    }

    /// Gives `each` the left side's frames, many at a time, so that their partners can be read together.
    fn hold_left(
        &self,
        join: &Join,
        wanted: Wanted,
        each: &mut dyn FnMut(&[Frame]) -> Result<()>,
    ) -> Result<()> {
        let (mut held, mut rows) = (Vec::new(), 0);
        self.push(&join.left, wanted, &mut |frame| {
            rows += frame.rows();
            held.push(frame);
            if rows < HELD_ROWS {
                return Ok(());
            }
            rows = 0;
            each(&std::mem::take(&mut held))
        })?;
        if held.is_empty() { Ok(()) } else { each(&held) }
    }

    fn index_of(&self, (step, keys): (&Step, &[Scalar]), wanted: Wanted) -> Result<Index> {
        let (columns, rows) = self.collect(step, |sink| self.push(step, wanted, sink))?;
        Index::new(columns, rows, keys)
    }

    fn scan(&self, step: &Step, wanted: Wanted, fold: Option<fold::Shape>, sink: Sink) -> Result<()> {
        let Step::Scan { input, filters, columns } = step else { unreachable!("only a scan is scanned") };
        let scan = Scan {
            input: *input,
            types: &self.recipe.inputs[*input].types,
            filters,
            columns,
            origins: wanted.origins,
            tests: wanted.tests,
        };
        let counts = scan.run(wanted.slice, wanted.at, fold, sink)?;
        self.counts.borrow_mut()[*input] += counts;
        Ok(())
    }
}
