//! Some rows on their way through the steps of a worker plan.

use std::ops::Range;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array, new_empty_array,
};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use ballpark_error::{Error, Result};
use ballpark_memory::{compact, shown_bytes};
use ballpark_plan::Polynomial;
use ballpark_sql::{Scalar, widen};
use ballpark_storage::Position;
use bytes::Bytes;

use crate::numbers::Numbers;

/// Steps hand on about this many rows at a time, so that their columns stay in cache and a join that fans
/// out needs bounded memory.
pub const FRAME_ROWS: usize = 64 << 10;
/// The values of so many formulas are kept for a frame's other measures.
const MOST_KNOWN: usize = 16;
/// More than a packed column takes beside its values and their validity.
const HEADER_BYTES: usize = 512;

#[derive(Clone, Debug)]
pub struct Frame {
    /// Decimals, exact sums and [coded texts](crate::texts) may be narrower than their declared type: see [`widen`].
    pub columns: Vec<ArrayRef>,
    /// For each row, how its row of the driver was [drawn](ballpark_estimate::Draw). In a shuffled join, its
    /// [mark](ballpark_estimate::Mark).
    pub draws: Vec<u32>,
    /// The position of that row. Empty unless an aligned join is still to come.
    pub positions: Vec<Position>,
    /// It has no rows, and says that all those of a batch have come.
    pub ends_batch: bool,
}

impl Frame {
    /// No rows, which no step looks at. Handing it on gives a long step the chance to be stopped.
    pub const EMPTY: Self = Self::new(Vec::new(), Vec::new());

    pub const END_OF_BATCH: Self =
        Self { columns: Vec::new(), draws: Vec::new(), positions: Vec::new(), ends_batch: true };

    pub const fn new(columns: Vec<ArrayRef>, draws: Vec<u32>) -> Self {
        Self { columns, draws, positions: Vec::new(), ends_batch: false }
    }

    /// Other columns for some of its rows.
    pub fn derive(&self, rows: &[u32], columns: Vec<ArrayRef>) -> Self {
        let positions = if self.positions.is_empty() { Vec::new() } else { pick(&self.positions, rows) };
        Self { positions, ..Self::new(columns, pick(&self.draws, rows)) }
    }

    pub fn rows(&self) -> usize {
        self.draws.len()
    }

    pub fn evaluate(&self, scalar: &Scalar) -> Result<ArrayRef> {
        scalar.evaluate(arguments(&self.columns, scalar), self.rows())
    }

    pub fn evaluate_all(&self, scalars: &[Scalar]) -> Result<Vec<ArrayRef>> {
        scalars.iter().map(|scalar| self.evaluate(scalar)).collect()
    }

    /// Values to compare, which need their declared type.
    pub fn key(&self, scalar: &Scalar) -> Result<ArrayRef> {
        key_of(&self.columns, self.rows(), scalar)
    }

    pub fn keys(&self, scalars: &[Scalar]) -> Result<Vec<ArrayRef>> {
        scalars.iter().map(|scalar| self.key(scalar)).collect()
    }

    pub fn numbers(&self, polynomial: &Polynomial) -> Result<Numbers> {
        self.evaluator().numbers(polynomial)
    }

    pub fn evaluator(&self) -> Evaluator<'_> {
        Evaluator { frame: self, known: Vec::new() }
    }

    pub fn take(&self, rows: &UInt32Array) -> Result<Self> {
        Ok(self.derive(rows.values(), take_all(&self.columns, rows)?))
    }

    pub fn slice(&self, rows: Range<usize>) -> Self {
        let columns = self.columns.iter().map(|column| column.slice(rows.start, rows.len())).collect();
        Self {
            positions: self.positions.get(rows.clone()).unwrap_or_default().to_vec(),
            ..Self::new(columns, self.draws[rows].to_vec())
        }
    }

    /// About what these rows take in memory, if nothing else shares their buffers.
    pub fn bytes(&self) -> usize {
        // A slice has its parent's buffers, and must not be charged for all of them. Codes are counted as their texts' views.
        let of = |column: &ArrayRef| match column.data_type() {
            of if let Some(width) = of.primitive_width() => width * column.len(),
            DataType::Dictionary(..) => size_of::<u128>() * column.len(),
            DataType::Utf8View => {
                let texts = column.as_string_view().data_buffers().iter().map(Buffer::capacity);
                size_of::<u128>() * column.len() + texts.sum::<usize>()
            }
            _ => column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_buffer_memory_size()),
        };
        self.columns.iter().map(of).sum::<usize>() + size_of_val(&*self.draws)
    }

    pub fn filter(self, keep: &BooleanBuffer) -> Result<Self> {
        if keep.count_set_bits() == self.rows() {
            return Ok(self);
        }
        self.take(&keep.set_indices_u32().collect())
    }
}

/// Computes each formula once for a frame, however many measures have it as a factor.
pub struct Evaluator<'a> {
    frame: &'a Frame,
    known: Vec<(&'a Scalar, ArrayRef)>,
}

impl<'a> Evaluator<'a> {
    pub fn numbers(&mut self, polynomial: &'a Polynomial) -> Result<Numbers> {
        Numbers::evaluate(polynomial, self.frame.rows(), |factor| self.narrow(factor))
    }

    /// A decimal may come in 64 bits.
    pub fn narrow(&mut self, scalar: &'a Scalar) -> Result<ArrayRef> {
        if let Some(at) = scalar.as_column() {
            return Ok(self.frame.columns[at].clone());
        } else if let Some((_, values)) = self.known.iter().find(|(known, _)| known.is_computed_as(scalar)) {
            return Ok(values.clone());
        }
        let values = scalar.evaluate_narrow(arguments(&self.frame.columns, scalar), self.frame.rows())?;
        if self.known.len() < MOST_KNOWN {
            self.known.push((scalar, values.clone()));
        }
        Ok(values)
    }
}

fn arguments(columns: &[ArrayRef], scalar: &Scalar) -> Vec<ArrayRef> {
    scalar.columns().iter().map(|&at| columns[at].clone()).collect()
}

/// [`Frame::key`], of columns that are in no frame.
pub fn key_of(columns: &[ArrayRef], rows: usize, scalar: &Scalar) -> Result<ArrayRef> {
    let key = widen(&scalar.evaluate(arguments(columns, scalar), rows)?, scalar.data_type())?;
    ballpark_memory::afford(shown_bytes(&key))?;
    Ok(key)
}

/// Where a predicate's result is true, and so not NULL.
pub fn truths(result: &ArrayRef) -> Result<BooleanBuffer> {
    let result: &BooleanArray =
        result.as_boolean_opt().ok_or_else(|| Error::bug("a filter is not boolean"))?;
    Ok(result.nulls().map_or_else(|| result.values().clone(), |valid| result.values() & valid.inner()))
}

pub fn pick<T: Copy>(values: &[T], rows: &[u32]) -> Vec<T> {
    rows.iter().map(|&row| values[row as usize]).collect()
}

pub fn take_all(columns: &[ArrayRef], rows: &UInt32Array) -> Result<Vec<ArrayRef>> {
    columns.iter().map(|column| Ok(take(column, rows, None)?)).collect()
}

/// Puts runs of rows end to end. A column stays narrow if it is narrow in all of them.
pub fn concatenate(runs: &[Vec<ArrayRef>], types: &[DataType]) -> Result<Vec<ArrayRef>> {
    let column = |(at, declared): (usize, &DataType)| {
        let mut pieces: Vec<ArrayRef> = runs.iter().map(|run| run[at].clone()).collect();
        if pieces.iter().any(|piece| piece.data_type() != pieces[0].data_type()) {
            pieces = pieces.iter().map(|piece| widen(piece, declared)).collect::<Result<_>>()?;
        }
        Ok(match pieces.len() {
            0 => new_empty_array(declared),
            1 => pieces.remove(0),
            _ => concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?,
        })
    };
    types.iter().enumerate().map(column).collect()
}

/// Columns as bytes for another node.
pub fn pack(columns: &[ArrayRef], rows: usize) -> Result<Bytes> {
    let fields: Vec<_> =
        columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    ballpark_memory::afford(columns.iter().map(shown_bytes).sum())?;
    let columns = columns.iter().map(compact).collect();
    let batch = RecordBatch::try_new_with_options(Schema::new(fields).into(), columns, &options)?;
    let bytes = batch
        .columns()
        .iter()
        .map(|it| it.to_data().get_slice_memory_size().unwrap_or(0) + rows / 8 + HEADER_BYTES);
    let mut writer = StreamWriter::try_new(Vec::with_capacity(bytes.sum()), batch.schema_ref())?;
    writer.write(&batch)?;
    Ok(writer.into_inner()?.into())
}

pub fn unpack(bytes: &Bytes) -> Result<(Vec<ArrayRef>, usize)> {
    let batch = StreamReader::try_new(&bytes[..], None)?.next();
    let (_, columns, rows) = batch.ok_or_else(|| Error::bug("packed columns are missing"))??.into_parts();
    Ok((columns, rows))
}
