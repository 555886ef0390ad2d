//! Aggregation below a join: rows with equal keys become one, which carries their sums.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt32Array};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{First, Polynomial, Step, Term, WorkerPlan};
use ballpark_sql::Scalar;

use crate::dictionary::Keys;
use crate::first_rows::FirstRows;
use crate::frame::{Frame, concatenate};
use crate::numbers::Numbers;
use crate::sums::Sums;

/// A fold that may repeat a key starts afresh at this many, which bounds its memory.
const MOST_KEYS: usize = 1 << 20;

/// A fold's keys and sums.
pub type Shape<'a> = (&'a [Scalar], &'a [Polynomial]);

pub struct HashFold<'a> {
    scalars: &'a [Scalar],
    polynomials: &'a [Polynomial],
    /// Whether rows differ in their draws, and must then stay apart.
    is_labelled: bool,
    keys: Keys,
    sums: Sums,
    /// The first row of each key, with no columns.
    firsts: Frame,
    first_rows: Vec<FirstRows<'a>>,
}

impl<'a> HashFold<'a> {
    pub fn new(keys: &'a [Scalar], sums: &'a [Polynomial], is_labelled: bool) -> Self {
        let types = keys.iter().map(|key| key.data_type().clone());
        Self {
            scalars: keys,
            polynomials: sums,
            is_labelled,
            keys: Keys::new(types.chain(is_labelled.then_some(DataType::UInt32)).collect()),
            sums: Sums::new(sums),
            firsts: Frame::EMPTY,
            first_rows: Vec::new(),
        }
    }

    pub fn with_firsts(self, firsts: &'a [First<Scalar>]) -> Self {
        Self { first_rows: firsts.iter().map(FirstRows::new).collect(), ..self }
    }

    pub fn add(&mut self, frame: &Frame) -> Result<()> {
        let mut keys = frame.keys(self.scalars)?;
        if self.is_labelled {
            keys.push(Arc::new(UInt32Array::from(frame.draws.clone())));
        }
        let (ids, firsts) = self.keys.intern(&keys, frame.rows())?;
        let firsts = frame.derive(firsts.values(), Vec::new());
        self.firsts.draws.extend(firsts.draws);
        self.firsts.positions.extend(firsts.positions);
        for rows in &mut self.first_rows {
            rows.add(frame, &ids, self.keys.len())?;
        }
        let numbers: Vec<_> = self.polynomials.iter().map(|sum| frame.numbers(sum)).collect::<Result<_>>()?;
        self.sums.resize(self.keys.len());
        self.sums.add(&numbers, &ids)
    }

    /// Makes room at once for so many keys, if it has none yet.
    pub fn expect(&mut self, keys: usize) {
        self.keys.expect(keys);
    }

    pub fn keys(&self) -> usize {
        self.keys.len()
    }

    pub fn is_full(&self) -> bool {
        self.keys.len() >= MOST_KEYS
    }

    pub fn drain(&mut self) -> Result<Frame> {
        let Self { keys, mut sums, firsts, mut first_rows, .. } =
            std::mem::replace(self, Self::new(self.scalars, self.polynomials, self.is_labelled));
        let mut columns = keys.columns()?;
        columns.truncate(self.scalars.len());
        columns.extend(sums.drain().into_iter().map(Numbers::into_array));
        for rows in &mut first_rows {
            columns.extend(rows.drain()?);
        }
        self.first_rows = first_rows;
        Ok(Frame { columns, ..firsts })
    }
}

/// If `step` is a fold, the keys and sums of one that merges its rows further.
pub fn refold(step: &Step) -> Option<(Vec<Scalar>, Vec<Polynomial>)> {
    let Step::Fold { keys, sums, .. } = step else { return None };
    let column = |(at, key): (usize, &Scalar)| Scalar::column(at, key.data_type().clone());
    let total = |(at, sum): (usize, &Polynomial)| {
        let factors = vec![Scalar::column(keys.len() + at, sum.data_type())];
        Polynomial { terms: vec![Term { coefficient: 1, factors }] }
    };
    Some((keys.iter().enumerate().map(column).collect(), sums.iter().enumerate().map(total).collect()))
}

/// Puts together what `step` yielded in several places, and says how many rows that is. A fold's keys are merged.
pub fn merge_pieces(
    worker_plan: &WorkerPlan,
    step: &Step,
    pieces: impl Iterator<Item = Result<Frame>>,
) -> Result<(Vec<ArrayRef>, usize)> {
    let shape = refold(step);
    let mut fold = shape.as_ref().map(|(keys, sums)| HashFold::new(keys, sums, false));
    let mut frames = Vec::new();
    for piece in pieces {
        let piece = piece?;
        ballpark_memory::afford(piece.bytes())?;
        match &mut fold {
            _ if piece.rows() == 0 => {}
            Some(fold) => fold.add(&piece)?,
            None => frames.push(piece),
        }
    }
    frames.extend(fold.map(|mut fold| fold.drain()).transpose()?);
    let rows = frames.iter().map(Frame::rows).sum();
    let runs: Vec<_> = frames.into_iter().map(|frame| frame.columns).collect();
    Ok((concatenate(&runs, &step.types(worker_plan))?, rows))
}

/// The fold that merges nothing.
pub fn each_row(frame: Frame, keys: &[Scalar], sums: &[Polynomial]) -> Result<Frame> {
    let mut columns = frame.evaluate_all(keys)?;
    for sum in sums {
        columns.push(frame.numbers(sum).map(Numbers::into_array)?);
    }
    Ok(Frame { columns, ..frame })
}

/// The number of rows in each run.
pub fn lengths(starts: &[u32], rows: usize) -> ArrayRef {
    let mut lengths: Vec<i64> = starts.windows(2).map(|run| i64::from(run[1] - run[0])).collect();
    lengths.extend(starts.last().map(|&last| rows as i64 - i64::from(last)));
    Arc::new(Int64Array::from(lengths))
}
