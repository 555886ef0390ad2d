//! Runs a tree of steps on one slice. Each step pushes frames to the one above it.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use ballpark_error::{Error, Result};
use ballpark_plan::{Filter, Polynomial, Reach, Recipe, Right, Scalar, Source, Step};
use ballpark_storage::Rows;

use crate::fold::{self, HashFold};
use crate::frame::{FRAME_ROWS, Frame, concatenate, truths};
use crate::numbers::Numbers;
use crate::slices::Slice;
use crate::{Counts, Index, Stop};

pub type Sink<'a> = &'a mut dyn FnMut(Frame) -> Result<()>;

pub type Feed<'a> = &'a dyn Fn(Sink) -> Result<()>;

/// What the steps of one task share.
pub struct Runner<'a> {
    recipe: &'a Recipe,
    lookups: Vec<Option<Arc<Index>>>,
    stop: Stop<'a>,
    /// The input whose keys are the evidence.
    driver: Option<usize>,
    /// At the owner of a key range, the two sides of the shuffled join.
    meeting: Option<(Feed<'a>, &'a Index)>,
    counts: RefCell<Vec<Counts>>,
}

impl<'a> Runner<'a> {
    pub fn new(
        recipe: &'a Recipe,
        lookups: Vec<Option<Arc<Index>>>,
        driver: Option<usize>,
        stop: Stop<'a>,
    ) -> Self {
        Self {
            recipe,
            lookups,
            stop,
            driver,
            meeting: None,
            counts: vec![Counts::default(); recipe.inputs.len()].into(),
        }
    }

    pub fn into_counts(self) -> Vec<Counts> {
        self.counts.into_inner()
    }

    pub fn run(&self, step: &Step, slice: &Slice, sink: Sink) -> Result<()> {
        for &(input, rows) in &slice.covered {
            self.counts.borrow_mut()[input].covered += rows;
        }
        self.push(step, slice, sink)
    }

    /// Runs the recipe from its shuffled join upward.
    pub fn meet(self, left: Feed<'a>, right: &'a Index, sink: Sink) -> Result<()> {
        Self { meeting: Some((left, right)), ..self }.push(&self.recipe.rows, &Slice::default(), sink)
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

    fn push(&self, step: &Step, slice: &Slice, above: Sink) -> Result<()> {
        let sink = &mut |frame: Frame| {
            (self.stop)()?;
            if frame.rows() > 0 { above(frame) } else { Ok(()) }
        };
        match step {
            Step::Scan { input, filters, columns } => self.scan(*input, filters, slice, &mut |rows| {
                let read = |&column: &usize| rows.read(column, &self.recipe.inputs[*input].types[column]);
                sink(Frame {
                    columns: columns.iter().map(read).collect::<Result<_>>()?,
                    origins: self.origins(*input, rows)?,
                })
            }),
            Step::Filter { input, predicate } => self.push(input, slice, &mut |frame| {
                let keep = truths(&frame.evaluate(predicate)?)?;
                sink(frame.filter(&keep)?)
            }),
            Step::Project { input, columns } => self.push(input, slice, &mut |frame| {
                sink(Frame { columns: frame.evaluate_all(columns)?, origins: frame.origins })
            }),
            Step::Fold { input, keys, sums, reach: Reach::Neighbours } => match &**input {
                Step::Scan { input, filters, columns } => self.scan(*input, filters, slice, &mut |rows| {
                    sink(self.fold_runs(*input, rows, columns, keys, sums)?)
                }),
                _ => self.push(input, slice, &mut |frame| sink(fold::each_row(frame, keys, sums)?)),
            },
            Step::Fold { input, keys, sums, reach } => {
                let mut fold = HashFold::new(keys, sums, self.meeting.is_some());
                self.push(input, slice, &mut |frame| {
                    fold.add(&frame)?;
                    if *reach == Reach::Hashed && fold.is_full() { sink(fold.drain()?) } else { Ok(()) }
                })?;
                sink(fold.drain()?)
            }
            Step::Join(join) => {
                let index = match &join.right {
                    Right::Aligned { rows, keys } => {
                        let (columns, len) = self.collect(rows, |sink| self.push(rows, slice, sink))?;
                        &Index::new(columns, len, keys)?
                    }
                    Right::Lookup(lookup) if self.recipe.lookups[*lookup].source == Source::Shuffled => {
                        let (left, index) =
                            self.meeting.ok_or_else(|| Error::bug("a shuffled join has no sides"))?;
                        return left(&mut |frame| {
                            if frame.rows() > 0 { index.probe(join, &frame, sink) } else { sink(frame) }
                        });
                    }
                    Right::Lookup(lookup) => self.lookups[*lookup]
                        .as_deref()
                        .ok_or_else(|| Error::bug("a lookup was not prepared"))?,
                };
                self.push(&join.left, slice, &mut |frame| index.probe(join, &frame, sink))
            }
        }
    }

    /// Gives `each` the rows that pass the filters, still undecoded, a frame's worth at a time.
    fn scan(
        &self,
        input: usize,
        filters: &[Filter],
        slice: &Slice,
        each: &mut dyn FnMut(&Rows) -> Result<()>,
    ) -> Result<()> {
        let mut flush = |mut rows: Rows| {
            (self.stop)()?;
            let read = rows.len() as u64;
            for filter in filters {
                if !rows.is_empty() {
                    rows = passing(&rows, filter, &self.recipe.inputs[input].types)?;
                }
            }
            self.counts.borrow_mut()[input] += Counts { covered: 0, read, passed: rows.len() as u64 };
            if rows.is_empty() { Ok(()) } else { each(&rows) }
        };
        let mut rows = Rows::new();
        for (_, segment, range) in slice.rows.iter().filter(|(of, ..)| *of == input) {
            for start in range.clone().step_by(FRAME_ROWS) {
                rows.push(segment, start..range.end.min(start.saturating_add(FRAME_ROWS as u32)));
                if rows.len() >= FRAME_ROWS {
                    flush(std::mem::take(&mut rows))?;
                }
            }
        }
        flush(rows)
    }

    /// A fold straight off the disk. Its keys are read once for each run of rows that share them, so that
    /// only the summed columns are decoded row by row.
    fn fold_runs(
        &self,
        input: usize,
        rows: &Rows,
        columns: &[usize],
        keys: &[Scalar],
        sums: &[Polynomial],
    ) -> Result<Frame> {
        let types = &self.recipe.inputs[input].types;
        let evaluate = |rows: &Rows, scalar: &Scalar| {
            let read = |&at: &usize| rows.read(columns[at], &types[columns[at]]);
            scalar.evaluate(scalar.columns().iter().map(read).collect::<Result<_>>()?, rows.len())
        };
        let key_columns: Vec<usize> = keys.iter().flat_map(Scalar::columns).map(|&at| columns[at]).collect();
        let runs = rows.key_runs(&key_columns)?;
        let sum = |sum: &Polynomial| match &sum.terms[..] {
            [term] if term.coefficient == 1 && term.factors.is_empty() => {
                Ok(fold::lengths(&runs.starts, rows.len()))
            }
            _ => Ok(Numbers::evaluate(sum, rows.len(), |factor| evaluate(rows, factor))?
                .sum_runs(&runs.starts)?
                .into_array()),
        };
        let columns = keys.iter().map(|key| evaluate(&runs.firsts, key)).chain(sums.iter().map(sum));
        Ok(Frame { columns: columns.collect::<Result<_>>()?, origins: self.origins(input, &runs.firsts)? })
    }

    fn origins(&self, input: usize, rows: &Rows) -> Result<Vec<u32>> {
        if self.driver == Some(input) { rows.positions() } else { Ok(vec![0; rows.len()]) }
    }
}

fn passing(rows: &Rows, filter: &Filter, types: &[DataType]) -> Result<Rows> {
    match filter {
        Filter::Between { column, low, high } => rows.between(*column, *low, *high),
        Filter::Predicate(predicate) => {
            if let &[column] = predicate.columns()
                && types[column] == DataType::Utf8View
            {
                return rows.matching(column, |strings| {
                    let len = strings.len();
                    truths(&predicate.evaluate(vec![strings], len)?)
                });
            }
            let arguments = predicate.columns().iter().map(|&column| rows.read(column, &types[column]));
            Ok(rows.filter(&truths(&predicate.evaluate(arguments.collect::<Result<_>>()?, rows.len())?)?))
        }
    }
}
