//! A sender's partial aggregation, where the join's keys have [cells](super::cells).
//!
//! An array that fits the core's cache remembers the entries of the latest cells, one in each slot. A row whose slot has
//! another cell begins a new entry, so a key may come out more than once, which its owner does not mind. With no search and no
//! branch, that costs so little that it pays even where it merges only a third of the rows. Busy keys are always merged.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::Side;
use ballpark_sql::Scalar;
use ballpark_storage::{mapped, test_each};
use itertools::izip;

use super::cells::{Cells, NO_CELL};
use super::entries::coded;
use crate::dictionary::Keys;
use crate::fold::Shape;
use crate::frame::{Frame, concatenate, pick, take_all};
use crate::numbers::Numbers;
use crate::sums::Sums;

const SLOT_BITS: u32 = 15;
/// No row that can be merged has this tag.
const FREE: u64 = u64::MAX;
/// Set in the entry of a row that begins it.
const IS_FIRST: u32 = 1 << 31;
/// More labels than this are dear to number, and leave little to merge.
const MOST_LABELS: usize = 4 << 10;
/// Texts stay codes if they are so few that every block may as well list them all.
const MOST_CODED_TEXTS: usize = 16;

pub(super) struct CellFold<'a> {
    side: Side,
    cells: Cells<'a>,
    shape: Shape<'a>,
    /// They number the fold's keys.
    joined_on: &'a [Scalar],
    /// The fold's keys that are join keys, and its others. With its mark, if it has one, the others are a row's *label*.
    key_columns: Vec<usize>,
    label_columns: Vec<usize>,
    is_marked: bool,
    labels: Keys,
    /// For each slot: a label and a cell, and their entry.
    tags: Vec<u64>,
    held: Vec<u32>,
    /// These are by entry. The first has runs of the `key_columns`.
    keys: Vec<Vec<ArrayRef>>,
    label_of: Vec<u32>,
    marks: Vec<u32>,
    sums: Sums,
}

impl<'a> CellFold<'a> {
    pub fn new(
        (side, cells): (Side, Cells<'a>),
        shape: Shape<'a>,
        joined_on: &'a [Scalar],
        is_marked: bool,
    ) -> Self {
        let (key_columns, label_columns): (Vec<_>, Vec<_>) =
            (0..shape.0.len()).partition(|&at| joined_on.iter().any(|key| key.as_column() == Some(at)));
        Self {
            labels: no_labels(shape.0, &label_columns, is_marked),
            tags: Vec::new(),
            held: Vec::new(),
            keys: Vec::new(),
            label_of: Vec::new(),
            marks: Vec::new(),
            sums: Sums::new(shape.1),
            side,
            cells,
            shape,
            joined_on,
            key_columns,
            label_columns,
            is_marked,
        }
    }

    pub fn entries(&self) -> usize {
        self.marks.len()
    }

    pub fn has_many_labels(&self) -> bool {
        self.labels.len() > MOST_LABELS
    }

    pub fn add(&mut self, frame: Frame) -> Result<()> {
        let numbers: Vec<_> = self.shape.1.iter().map(|sum| frame.numbers(sum)).collect::<Result<_>>()?;
        let keyed = Frame::new(frame.keys(self.shape.0)?, frame.draws);
        let cells = self.cells.of(self.side, &keyed.keys(self.joined_on)?, keyed.rows())?;
        let labels = self.labels_of(&keyed)?;
        let entries = self.look_up(&cells, labels.as_deref().unwrap_or(&keyed.draws));

        let firsts = Vec::from_iter(test_each(&entries, |entry| entry >= IS_FIRST).set_indices_u32());
        self.marks.extend(firsts.iter().map(|&row| keyed.draws[row as usize]));
        self.label_of.extend(labels.map(|labels| pick(&labels, &firsts)).unwrap_or_default());
        if !firsts.is_empty() {
            let keys = Vec::from_iter(self.key_columns.iter().map(|&at| keyed.columns[at].clone()));
            self.keys.push(take_all(&keys, &firsts.into())?);
        }
        self.sums.resize(self.entries());
        self.sums.add(&numbers, &mapped(&entries, |entry| entry & !IS_FIRST))
    }

    /// `None` where the marks are all that there is to them.
    fn labels_of(&mut self, keyed: &Frame) -> Result<Option<Vec<u32>>> {
        let mut labels = Vec::from_iter(self.label_columns.iter().map(|&at| keyed.columns[at].clone()));
        if labels.is_empty() {
            return Ok(None);
        } else if self.is_marked {
            labels.push(Arc::new(UInt32Array::from(keyed.draws.clone())));
        }
        Ok(Some(self.labels.intern(&labels, keyed.rows())?.0))
    }

    /// Each row's entry, with [`IS_FIRST`]. No address depends on what an earlier row has found, so the loads overlap.
    fn look_up(&mut self, cells: &[u32], labels: &[u32]) -> Vec<u32> {
        let (mut entries, mut next) = (vec![0; cells.len()], self.entries() as u32);
        self.tags.resize(1 << SLOT_BITS, FREE);
        self.held.resize(1 << SLOT_BITS, 0);
        let (tags, held) = (&mut self.tags[..1 << SLOT_BITS], &mut self.held[..1 << SLOT_BITS]);
        for (entry, &cell, &label) in izip!(&mut entries, cells, labels) {
            let tag = u64::from(label) << 32 | u64::from(cell);
            let slot = (tag.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOT_BITS)) as usize;
            // Keys that have no cell may differ.
            let is_known = (tags[slot] == tag) & (cell != NO_CELL);
            *entry = select_unpredictable(is_known, held[slot], next | IS_FIRST);
            (tags[slot], held[slot]) = (tag, *entry & !IS_FIRST);
            next += u32::from(!is_known);
        }
        entries
    }

    /// Its entries, as the rows of the fold. They are as narrow as can be, since each column is copied on its way out.
    pub fn drain(&mut self) -> Result<Frame> {
        let types = Vec::from_iter(self.key_columns.iter().map(|&at| self.shape.0[at].data_type().clone()));
        let mut keys = concatenate(&std::mem::take(&mut self.keys), &types)?.into_iter();
        let fresh = no_labels(self.shape.0, &self.label_columns, self.is_marked);
        let labels = std::mem::replace(&mut self.labels, fresh).columns()?;
        let (label_of, mut columns) = (UInt32Array::from(std::mem::take(&mut self.label_of)), Vec::new());
        for at in 0..self.shape.0.len() {
            match self.label_columns.iter().position(|&label| label == at) {
                Some(nth) => columns.push(take(&coded_if_few(&labels[nth])?, &label_of, None)?),
                None => columns.extend(keys.next()),
            }
        }
        columns.extend(self.sums.drain().into_iter().map(narrowed));
        self.tags.clear();
        Ok(Frame::new(columns, std::mem::take(&mut self.marks)))
    }
}

fn no_labels(keys: &[Scalar], label_columns: &[usize], is_marked: bool) -> Keys {
    let types = label_columns.iter().map(|&at| keys[at].data_type().clone());
    Keys::new(types.chain(is_marked.then_some(DataType::UInt32)).collect())
}

fn coded_if_few(column: &ArrayRef) -> Result<ArrayRef> {
    let codes = coded(column)?;
    let are_few = codes.as_any_dictionary_opt().is_some_and(|it| it.values().len() <= MOST_CODED_TEXTS);
    Ok(if are_few && column.null_count() == 0 { codes } else { column.clone() })
}

fn narrowed(sums: Numbers) -> ArrayRef {
    match &sums {
        Numbers::Narrow(values) if sums.largest() <= f64::from(i32::MAX) => {
            Arc::new(Int32Array::from(mapped(values, |value| value as i32)))
        }
        _ => sums.into_array(),
    }
}
