//! Runs a tree of steps on one batch. Each step pushes frames to the one above it.
//!
//! A partitioned lookup costs a round trip, and a sample's batches are small. So such a join holds the rows of many
//! batches, and the steps above it are told where each one ends.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::ScalarBuffer;
use ballpark_error::{Error, Result};
use ballpark_plan::{Join, JoinKind, Reach, Right, Source, Step, WorkerPlan};
use ballpark_sql::Scalar;
use itertools::{Itertools, izip};

use crate::dictionary::{is_integer, key_integers};
use crate::fold::{self, HashFold};
use crate::frame::{Frame, concatenate, truths};
use crate::fused::Fused;
use crate::join::Index;
use crate::lineage::{at_scan, stored_column};
use crate::partitioned::Owners;
use crate::prefetch::Reading;
use crate::sample::Batch;
use crate::scan::Scan;
use crate::sieve::{KeyTest, Record, Sieve};
use crate::texts::Texts;
use crate::waste::Waste;
use crate::{Counts, Prepared, Stop};

pub type Sink<'a> = &'a mut dyn FnMut(Frame) -> Result<()>;
pub type Feed<'a> = &'a mut dyn FnMut(Sink) -> Result<()>;
/// Gives its argument one batch after another.
pub type Batches<'a> = &'a dyn Fn(&mut dyn FnMut(&Batch) -> Result<()>) -> Result<()>;

/// An aligned or partitioned join holds this many left rows, which is nearly always all of a batch's, before it reads their
/// partners.
const HELD_ROWS: usize = 256 << 10;

/// What the steps of one task share.
pub struct Runner<'a> {
    worker_plan: &'a WorkerPlan,
    lookups: Vec<Option<Arc<Prepared>>>,
    /// For each lookup, for each of its keys.
    records: Vec<Vec<Record>>,
    owners: Option<&'a dyn Owners>,
    waste: &'a Waste,
    stop: Stop<'a>,
    /// At the owner of a key range, what the shuffled join yields.
    joined: RefCell<Option<Feed<'a>>>,
    counts: RefCell<Vec<Counts>>,
    texts: Option<&'a Texts>,
    fused: Option<&'a Fused<'a>>,
    /// For each input: see [`Scan::at_a_time`].
    at_a_time: Vec<Cell<usize>>,
}

/// What the steps above ask of a tree's leftmost scan.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    batch: &'a Batch,
    /// If present, all of these in its place, each followed by [`Frame::END_OF_BATCH`].
    batches: Option<Batches<'a>>,
    /// Rows at other positions may be left out.
    at: Option<&'a Sieve>,
    /// So may rows that fail one of these.
    tests: &'a [KeyTest<'a>],
    positions: bool,
}

impl<'a> Wanted<'a> {
    fn all_of(batch: &'a Batch) -> Self {
        Self { batch, batches: None, at: None, tests: &[], positions: false }
    }
}

impl<'a> Runner<'a> {
    pub fn new(
        worker_plan: &'a WorkerPlan,
        lookups: Vec<Option<Arc<Prepared>>>,
        owners: Option<&'a dyn Owners>,
        waste: &'a Waste,
        stop: Stop<'a>,
    ) -> Self {
        let counts = vec![Counts::default(); worker_plan.inputs.len()].into();
        let records = worker_plan.lookups.iter().map(|of| vec![Record::default(); of.keys.len()]).collect();
        Self {
            worker_plan,
            lookups,
            records,
            owners,
            waste,
            stop,
            joined: RefCell::default(),
            counts,
            texts: None,
            fused: None,
            at_a_time: vec![Cell::new(0); worker_plan.inputs.len()],
        }
    }

    /// Has the driver's scan yield and test these columns as codes.
    pub fn with_texts(self, texts: &'a Texts) -> Self {
        Self { texts: Some(texts), ..self }
    }

    /// For a worker plan that is nothing but a scan.
    pub fn with_fused(self, fused: Option<&'a Fused<'a>>) -> Self {
        Self { fused, ..self }
    }

    pub fn into_counts(self) -> Vec<Counts> {
        self.counts.into_inner()
    }

    pub fn run(&self, step: &Step, batch: &Batch, sink: Sink) -> Result<()> {
        self.push(step, Wanted::all_of(batch), sink)?;
        self.cover(batch);
        Ok(())
    }

    /// `sink` gets each batch's rows in turn, and then [`Frame::END_OF_BATCH`].
    pub fn run_all(&self, step: &Step, batches: Batches, is_labelled: bool, sink: Sink) -> Result<()> {
        let mut like = Batch::default();
        like.is_labelled = is_labelled;
        self.push(step, Wanted { batches: Some(batches), ..Wanted::all_of(&like) }, sink)
    }

    fn cover(&self, batch: &Batch) {
        let mut counts = self.counts.borrow_mut();
        batch.done().iter().for_each(|&(input, rows)| counts[input].covered += rows);
        batch.by_value.iter().for_each(|&(input, rows)| counts[input].by_value += rows);
    }

    /// Runs the worker plan from its shuffled join upward.
    pub fn meet(self, joined: Feed<'a>, sink: Sink) -> Result<Vec<Counts>> {
        self.joined.replace(Some(joined));
        self.run(&self.worker_plan.rows, &Batch::default(), sink)?;
        Ok(self.into_counts())
    }

    /// All that a step yields for some batches, and how many rows that is.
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
        Ok((concatenate(&frames, &step.types(self.worker_plan))?, rows))
    }

    fn push(&self, step: &Step, wanted: Wanted, above: Sink) -> Result<()> {
        if let Some(batches) = wanted.batches.filter(|_| !self.spans_batches(step)) {
            return batches(&mut |batch| {
                self.push(step, Wanted { batch, batches: None, ..wanted }, above)?;
                self.cover(batch);
                above(Frame::END_OF_BATCH)
            });
        }
        let sink = &mut |frame: Frame| {
            (self.stop)()?;
            self.waste.note(step, frame.rows())?;
            if frame.rows() > 0 || frame.ends_batch { above(frame) } else { Ok(()) }
        };
        match step {
            Step::Scan { .. } => self.scan(step, wanted, None, sink),
            Step::Filter { input, predicate } => self.map(input, wanted, sink, |frame, sink| {
                let keep = truths(&frame.evaluate(predicate)?)?;
                sink(frame.filter(&keep)?)
            }),
            Step::Fold { input, keys, sums, reach: Reach::Neighbours, .. } => match **input {
                Step::Scan { .. } => self.scan(input, wanted, Some((keys, sums)), sink),
                _ => self.map(input, wanted, sink, |frame, sink| sink(fold::each_row(frame, keys, sums)?)),
            },
            Step::Fold { input, keys, sums, firsts, reach } => {
                let mut fold = HashFold::new(keys, sums, wanted.batch.is_labelled).with_firsts(firsts);
                self.push(input, wanted, &mut |frame| {
                    if frame.ends_batch {
                        return sink(fold.drain()?).and_then(|()| sink(frame));
                    }
                    fold.add(&frame)?;
                    if *reach == Reach::Hashed && fold.is_full() { sink(fold.drain()?) } else { Ok(()) }
                })?;
                sink(fold.drain()?)
            }
            Step::Join(join) => match &join.right {
                Right::Aligned { rows, keys } => self.aligned_join(join, (rows, keys), wanted, sink),
                Right::Lookup(lookup) if self.worker_plan.lookups[*lookup].source == Source::Shuffled => {
                    self.joined.take().ok_or_else(|| Error::bug("a shuffled join has no sides"))?(sink)
                }
                Right::Lookup(lookup) if self.worker_plan.lookups[*lookup].source == Source::Partitioned => {
                    let remote = self.lookup(*lookup)?.remote.as_ref().zip(self.owners);
                    let (remote, owners) = remote.ok_or_else(|| Error::bug("a lookup has no owners"))?;
                    self.hold_left(join, wanted, &mut |held| {
                        remote.join((self.worker_plan, join, *lookup), held, owners, sink)
                    })
                }
                Right::Lookup(lookup) => {
                    let (Prepared { index, perfect, versions, .. }, tests) =
                        (self.lookup(*lookup)?, self.tests(join, *lookup, wanted.tests)?);
                    self.map(
                        &join.left,
                        Wanted { tests: &tests, ..wanted },
                        sink,
                        |frame, sink| match perfect {
                            Some((table, returned)) => table
                                .find(&frame.key(&join.left_keys[0])?)?
                                .join(join, &frame, returned, sink),
                            None if let Some((versions, asof)) =
                                versions.as_ref().zip(join.asof.as_ref()) =>
                            {
                                index.probe(join, &frame, versions.find(asof, &frame, &join.left_keys)?, sink)
                            }
                            None => index.probe(join, &frame, index.find(&frame, &join.left_keys)?, sink),
                        },
                    )
                }
            },
        }
    }

    /// A step that takes one frame at a time, and passes the ends of batches on.
    fn map(
        &self,
        input: &Step,
        wanted: Wanted,
        sink: Sink,
        each: impl Fn(Frame, Sink) -> Result<()>,
    ) -> Result<()> {
        self.push(input, wanted, &mut |frame| if frame.ends_batch { sink(frame) } else { each(frame, sink) })
    }

    /// Whether a step leads down to a partitioned lookup, by way of none that must know its batch.
    fn spans_batches(&self, step: &Step) -> bool {
        match step {
            Step::Scan { .. } => false,
            Step::Filter { input, .. } | Step::Fold { input, .. } => self.spans_batches(input),
            Step::Join(join) => match join.right {
                Right::Aligned { .. } => false,
                Right::Lookup(at) => match self.worker_plan.lookups[at].source {
                    Source::Partitioned => true,
                    Source::Shuffled => false,
                    Source::Cached | Source::Gathered => self.spans_batches(&join.left),
                },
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
                let (key, _) = at_scan(self.worker_plan, &join.left, key)?;
                Some(KeyTest { key, sieve: sieve.as_ref()?, record })
            }));
        }
        tests.sort_by(|a, b| a.record.pass_rate().total_cmp(&b.record.pass_rate()));
        Ok(tests)
    }

    /// The left side goes first, so that the right is decoded only at positions where something is left.
    fn aligned_join(
        &self,
        join: &Join,
        (right, keys): (&Step, &[Scalar]),
        wanted: Wanted,
        sink: Sink,
    ) -> Result<()> {
        let column = keys.first().and_then(|key| stored_column(self.worker_plan, right, key));
        self.hold_left(join, Wanted { positions: true, ..wanted }, &mut |held| {
            let mut sought = Vec::new();
            for frame in held {
                let away: Vec<u32> = (0..frame.rows() as u32)
                    .filter(|&row| !wanted.batch.is_at_home(frame.positions[row as usize]))
                    .collect();
                let away = frame.take(&away.into())?;
                let keys = integers(&away.key(&join.left_keys[0])?)?;
                sought.extend(
                    away.positions
                        .iter()
                        .enumerate()
                        .map(|(row, &at)| (at, keys.as_ref().map(|keys| keys[row])))
                        .dedup(),
                );
            }
            let positions = held.iter().flat_map(|frame| &frame.positions);
            let sieve = Sieve::of(positions.map(|&at| at.into()), held.iter().map(Frame::rows).sum());
            let partners = wanted.batch.of(right.driver(), sought, column)?;
            let index =
                self.index_of((right, keys), Wanted { at: Some(&sieve), ..Wanted::all_of(&partners) })?;
            held.iter()
                .try_for_each(|frame| index.probe(join, frame, index.find(frame, &join.left_keys)?, sink))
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
        Index::new(columns, rows, keys, self.stop)
    }

    fn scan(&self, step: &Step, wanted: Wanted, fold: Option<fold::Shape>, sink: Sink) -> Result<()> {
        let Step::Scan { input, filters, columns } = step else { unreachable!("only a scan is scanned") };
        Reading::of(step, wanted.positions || wanted.at.is_some()).fetch_batch(wanted.batch, self.stop)?;
        let scan = Scan {
            types: &self.worker_plan.inputs[*input].types,
            filters,
            columns,
            positions: wanted.positions,
            tests: wanted.tests,
            at_a_time: &self.at_a_time[*input],
            texts: self.texts.filter(|texts| texts.input == *input),
            fused: self.fused,
        };
        let counts = scan.run(wanted.batch, wanted.at, fold, sink)?;
        self.waste.note_read(*input, counts.read);
        self.counts.borrow_mut()[*input] += counts;
        Ok(())
    }
}

fn integers(key: &ArrayRef) -> Result<Option<ScalarBuffer<i64>>> {
    is_integer(key.data_type()).then(|| key_integers(key)).transpose()
}
