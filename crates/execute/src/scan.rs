//! Reads the rows of a batch. Rows are narrowed down while they are still on disk, the cheapest test
//! first, and only those that are left are decoded.

use std::cell::Cell;
use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{Filter, Polynomial};
use ballpark_sql::Scalar;
use ballpark_storage::{PAGE_VALUES, Rows, Segment};

use crate::Counts;
use crate::dictionary::key_integers;
use crate::fold::{self, Shape};
use crate::frame::{Frame, truths};
use crate::fused::Fused;
use crate::numbers::Numbers;
use crate::sample::Batch;
use crate::sieve::{KeySieve, KeyTest, Sieve};
use crate::steps::Sink;
use crate::tally::ALONE;
use crate::texts::{self, Texts};

/// Rows are read so many at a time that about this many pass the filters. A frame's columns, and what is computed from
/// them, then leave most of a core's own cache to the groups.
const PASSING_ROWS: usize = 8 << 10;
const MOST_SCANNED_ROWS: usize = 32 << 10;
/// Long texts make them fewer.
const MOST_SCANNED_BYTES: usize = 8 << 20;

pub struct Scan<'a> {
    /// Of the table's columns.
    pub types: &'a [DataType],
    pub filters: &'a [Filter],
    pub columns: &'a [usize],
    /// Whether anything above looks at [`Frame::positions`].
    pub positions: bool,
    /// Rows that fail one may be left out.
    pub tests: &'a [KeyTest<'a>],
    pub texts: Option<&'a Texts>,
    /// It is offered the rows first, and those that it takes are not yielded.
    pub fused: Option<&'a Fused<'a>>,
    /// How many rows to read at a time, by what the last of this input's rows yielded.
    pub at_a_time: &'a Cell<usize>,
}

impl Scan<'_> {
    pub fn run(&self, batch: &Batch, at: Option<&Sieve>, fold: Option<Shape>, sink: Sink) -> Result<Counts> {
        let mut counts = Counts::default();
        let at_a_time = self.at_a_time;
        at_a_time.set(at_a_time.get().max(PASSING_ROWS));
        let are_alone =
            batch.rows.first().is_some_and(|(_, ranges)| ranges.first().is_some_and(|it| it.1 == ALONE.0));
        let mut flush = |mut rows: Rows| {
            let scanned = rows.len();
            if let Some(sieve) = at {
                rows = rows.at(|position| sieve.may_hold(position.into()))?;
            }
            if let Some(chosen) = &batch.chosen {
                rows = chosen.narrow(&rows, self.texts)?;
                counts.covered += rows.len() as u64;
            }
            counts.read += rows.len() as u64;
            let earlier = self.fused.map_or(0, Fused::earlier_filters);
            rows = self.filtered(rows, 0..earlier)?;
            if let Some(fused) = self.fused {
                let passed = fused.take(&mut rows, are_alone)?;
                (counts.passed, counts.fused) = (counts.passed + passed, counts.fused + passed);
            }
            rows = self.filtered(rows, earlier..self.filters.len())?;
            counts.passed += rows.len() as u64;
            for test in self.tests {
                rows = self.sifted(rows, test)?;
            }
            rows = rows.with_runs()?;
            let frame = match fold {
                _ if rows.is_empty() => Frame::EMPTY,
                Some(shape) => self.fold_runs(&rows, shape)?,
                None => self.frame(&rows, self.columns.iter().map(|&column| self.read(&rows, column)))?,
            };
            if scanned >= PASSING_ROWS {
                at_a_time.set((PASSING_ROWS * scanned / frame.rows().max(1)).min(MOST_SCANNED_ROWS));
            }
            sink(frame)
        };
        let (mut rows, mut some, mut waiting, mut bytes) = (Rows::new(), Vec::new(), 0, 0);
        for (nth, (segment, ranges)) in batch.rows.iter().enumerate() {
            let row_bytes = self.row_bytes(segment);
            for (range, draw) in ranges {
                let mut start = range.start;
                while start < range.end {
                    // A cut inside a page would have it unpacked twice.
                    let end = (start as usize + at_a_time.get() - waiting).next_multiple_of(PAGE_VALUES);
                    let fitting = (MOST_SCANNED_BYTES - bytes).div_ceil(row_bytes);
                    let end = range.end.min(end.min(start as usize + fitting) as u32);
                    some.push((start..end, *draw));
                    let taken = (end - std::mem::replace(&mut start, end)) as usize;
                    (waiting, bytes) = (waiting + taken, bytes + taken * row_bytes);
                    if waiting >= at_a_time.get() || bytes >= MOST_SCANNED_BYTES {
                        rows.push_excerpted(segment, &some, batch.excerpt(nth));
                        some.clear();
                        flush(std::mem::take(&mut rows))?;
                        (waiting, bytes) = (0, 0);
                    }
                }
            }
            rows.push_excerpted(segment, &some, batch.excerpt(nth));
            some.clear();
        }
        flush(rows)?;
        Ok(counts)
    }

    /// What it may decode of an average row, joined columns included. One, if that is too little to matter.
    fn row_bytes(&self, segment: &Segment) -> usize {
        let tested = self.filters.iter().flat_map(|filter| match filter {
            Filter::Between { .. } => &[],
            Filter::Predicate(predicate) => predicate.columns(),
        });
        let read = self.columns.iter().chain(tested).map(|&column| segment.stats(column).value_bytes);
        let bytes: usize = read.map(|bytes| bytes as usize).sum();
        if bytes <= MOST_SCANNED_BYTES / MOST_SCANNED_ROWS { 1 } else { bytes }
    }

    fn filtered(&self, mut rows: Rows, filters: Range<usize>) -> Result<Rows> {
        for at in filters {
            if !rows.is_empty() {
                rows = self.passing(&rows, at, &self.filters[at])?;
            }
        }
        Ok(rows)
    }

    fn passing(&self, rows: &Rows, at: usize, filter: &Filter) -> Result<Rows> {
        match filter {
            Filter::Between { column, low, high } => rows.between(*column, *low, *high),
            Filter::Predicate(predicate) => {
                let rows = &*predicate.candidates(rows)?;
                if rows.is_empty() {
                    return Ok(Rows::new());
                }
                if let &[column] = predicate.columns()
                    && self.types[column] == DataType::Utf8View
                {
                    let known = self.texts.map(|texts| (texts, &texts.verdicts[at]));
                    return texts::matching(rows, column, known, |strings| {
                        truths(&predicate.evaluate(vec![strings.clone()], strings.len())?)
                    });
                }
                let arguments = predicate.columns().iter().map(|&column| self.read(rows, column));
                Ok(rows.filter(&truths(&predicate.evaluate(arguments.collect::<Result<_>>()?, rows.len())?)?))
            }
        }
    }

    fn sifted(&self, rows: Rows, KeyTest { key, sieve, record }: &KeyTest) -> Result<Rows> {
        if rows.is_empty() || !record.may_pay() {
            return Ok(rows);
        }
        let kept = match (sieve, key.as_column()) {
            (KeySieve::Dense(bitmap), _) => {
                rows.passing(self.columns[key.columns()[0]], bitmap.test(), false)?
            }
            (KeySieve::Hashed(sieve), Some(at)) => {
                rows.passing(self.columns[at], |value| sieve.may_hold(value), false)?
            }
            (KeySieve::Hashed(sieve), None) => {
                let values = key_integers(&self.evaluate(&rows, key)?)?;
                rows.filter(&BooleanBuffer::collect_bool(rows.len(), |row| sieve.may_hold(values[row])))
            }
        };
        record.note(rows.len(), kept.len());
        Ok(kept)
    }

    /// A fold straight off the disk. Its keys are read once for each run of rows that share them, so that
    /// only the summed columns are decoded row by row.
    fn fold_runs(&self, rows: &Rows, (keys, sums): Shape) -> Result<Frame> {
        let key_columns: Vec<usize> =
            keys.iter().flat_map(Scalar::columns).map(|&at| self.columns[at]).collect();
        let runs = rows.key_runs(&key_columns)?;
        let sum = |sum: &Polynomial| match sum.is_one() {
            true => Ok(fold::lengths(&runs.starts, rows.len())),
            false => {
                let numbers = Numbers::evaluate(sum, rows.len(), |factor| self.evaluate(rows, factor))?;
                Ok(numbers.sum_runs(&runs.starts)?.into_array())
            }
        };
        let columns = keys.iter().map(|key| self.evaluate(&runs.firsts, key)).chain(sums.iter().map(sum));
        self.frame(&runs.firsts, columns)
    }

    fn evaluate(&self, rows: &Rows, scalar: &Scalar) -> Result<ArrayRef> {
        let arguments = scalar.columns().iter().map(|&at| self.read(rows, self.columns[at]));
        scalar.evaluate(arguments.collect::<Result<_>>()?, rows.len())
    }

    fn read(&self, rows: &Rows, column: usize) -> Result<ArrayRef> {
        let coded = self.texts.map_or(Ok(None), |texts| texts.read(rows, column))?;
        coded.map_or_else(|| rows.read(column, &self.types[column]), Ok)
    }

    fn frame(&self, rows: &Rows, columns: impl Iterator<Item = Result<ArrayRef>>) -> Result<Frame> {
        let positions = if self.positions { rows.positions()? } else { Vec::new() };
        Ok(Frame { positions, ..Frame::new(columns.collect::<Result<_>>()?, rows.labels()) })
    }
}
