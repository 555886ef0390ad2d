//! The rows of a folded side, summed at their owner in arrays.
//!
//! Rows that share a join key and a *label* become one *entry*. A label is the rest of the fold's key, with the row's
//! class if the side is a sample. Join keys come as the ids that an index gives them, and labels are usually few, so a
//! row finds its entry in an array, with no hashing.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, UInt32Array, new_null_array};
use arrow::datatypes::{DataType, UInt32Type};
use ballpark_error::Result;
use ballpark_estimate::Mark;
use ballpark_memory::compact;
use ballpark_plan::{Polynomial, Side};
use ballpark_sql::Scalar;
use ballpark_storage::{gather, mapped, test_each};
use hashbrown::HashMap;

use super::Shuffle;
use crate::dictionary::{ABSENT, Keys};
use crate::frame::{Frame, concatenate, pick, take_all};
use crate::sums::Sums;

/// The entries of the first so many labels to be met, which tend to be the commonest, are found without hashing.
const DIRECT_LABELS: usize = 4;

pub(super) struct Entries<'a> {
    shuffle: Shuffle<'a>,
    side: Side,
    keeps_classes: bool,
    /// The fold's keys that are not join keys.
    label_columns: Vec<Scalar>,
    /// The fold's keys that are join keys, and that the join yields or tests.
    key_columns: Vec<Scalar>,
    polynomials: Vec<Polynomial>,
    labels: Keys,
    /// For each key, the entries of its first `1 << label_bits` labels.
    direct: Vec<u32>,
    label_bits: u32,
    hashed: HashMap<(u32, u32), u32>,
    /// These four are by entry. The first has runs of the `key_columns`.
    key_values: Vec<Vec<ArrayRef>>,
    key_of: Vec<u32>,
    label_of: Vec<u32>,
    sums: Sums,
}

/// The sums of the entries at some moment. Later rows only add entries after these.
pub(super) struct Prefix {
    pub entries: usize,
    sums: Vec<ArrayRef>,
}

impl<'a> Entries<'a> {
    /// `shape` is that of a fold which merges the side's rows further.
    pub fn new(
        shuffle: Shuffle<'a>,
        side: Side,
        (keys, polynomials): (Vec<Scalar>, Vec<Polynomial>),
        keeps_classes: bool,
    ) -> Self {
        let (join, joined_on) = (shuffle.join, shuffle.keys(side));
        let (mut key_columns, label_columns): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| joined_on.iter().any(|it| it.as_column() == key.as_column()));
        let first = [0, join.left.types(shuffle.program.worker_plan()).len()][side];
        let read = join.columns.iter().chain(join.condition.iter().flat_map(Scalar::columns));
        key_columns.retain(|key| read.clone().any(|&at| at == first + key.columns()[0]));
        let label_types = label_columns.iter().map(|key| key.data_type().clone());
        Self {
            labels: Keys::new(label_types.chain(keeps_classes.then_some(DataType::UInt32)).collect()),
            direct: Vec::new(),
            label_bits: if label_columns.is_empty() && !keeps_classes { 0 } else { DIRECT_LABELS.ilog2() },
            hashed: HashMap::new(),
            key_values: Vec::new(),
            key_of: Vec::new(),
            label_of: Vec::new(),
            sums: Sums::new(&polynomials),
            shuffle,
            side,
            keeps_classes,
            label_columns,
            key_columns,
            polynomials,
        }
    }

    /// The id of each entry's key.
    pub fn keys(&self) -> &[u32] {
        &self.key_of
    }

    /// Adds rows whose keys have these `ids`, which are all below `keys`.
    pub fn add(&mut self, frame: &Frame, ids: &[u32], keys: usize) -> Result<()> {
        let (labels, bits) = (self.labels_of(frame)?, self.label_bits);
        self.direct.resize(keys << bits, ABSENT);

        // The first look has no branch, so that its cache misses overlap.
        let place = |(&id, &label): (&u32, &u32)| id << bits | label & ((1 << bits) - 1);
        let mut entries = Vec::from_iter(ids.iter().zip(&labels).map(place));
        gather(&self.direct, &mut entries);
        let mut unknown = test_each(&entries, |entry| entry == ABSENT);
        if self.labels.len() > 1 << bits {
            unknown = &unknown | &test_each(&labels, |label| label >> bits != 0);
        }
        let mut firsts = Vec::new();
        for row in unknown.set_indices() {
            let (id, label) = (ids[row], labels[row]);
            let entry = match label >> bits {
                0 => &mut self.direct[(id << bits | label) as usize],
                _ => self.hashed.entry((id, label)).or_insert(ABSENT),
            };
            if *entry == ABSENT {
                *entry = self.key_of.len() as u32;
                self.key_of.push(id);
                self.label_of.push(label);
                firsts.push(row as u32);
            }
            entries[row] = *entry;
        }
        let values = take_all(&frame.evaluate_all(&self.key_columns)?, &firsts.into())?;
        self.key_values.push(values.iter().map(compact).collect());

        let numbers: Vec<_> = self.polynomials.iter().map(|sum| frame.numbers(sum)).collect::<Result<_>>()?;
        self.sums.resize(self.key_of.len());
        self.sums.add(&numbers, &entries)
    }

    fn labels_of(&mut self, frame: &Frame) -> Result<Vec<u32>> {
        if self.label_bits == 0 && self.labels.len() == 1 {
            return Ok(vec![0; frame.rows()]);
        }
        let (mut labels, side) = (frame.keys(&self.label_columns)?, self.side as usize);
        if self.keeps_classes {
            labels.push(Arc::new(UInt32Array::from(mapped(&frame.draws, |it| Mark(it).class_number(side)))));
        }
        Ok(self.labels.intern(&labels, frame.rows())?.0)
    }

    /// The rows that have been added so far.
    pub fn prefix(&self) -> Prefix {
        let sums = (0..self.polynomials.len()).map(|at| self.sums.numbers(at).into_array());
        Prefix { entries: self.key_of.len(), sums: sums.collect() }
    }

    /// Some entries of a prefix, as marked rows of their side. Columns that nothing reads are left empty.
    pub fn rows(&self, prefix: &Prefix, entries: Vec<u32>) -> Result<Frame> {
        let mut labels = self.labels.columns()?;
        let marks: Vec<u32> = match labels.pop_if(|_| self.keeps_classes) {
            Some(classes) => {
                let classes = classes.as_primitive::<UInt32Type>().values().iter();
                classes.map(|&class| Mark::of_class(self.side as usize, class).0).collect()
            }
            None => vec![Mark::default().0; self.labels.len()],
        };
        let labels = labels.iter().map(coded).collect::<Result<Vec<_>>>()?;
        let (label_of, entries) = (pick(&self.label_of, &entries), UInt32Array::from(entries));
        let marks = pick(&marks, &label_of);

        let types = Vec::from_iter(self.key_columns.iter().map(|key| key.data_type().clone()));
        let mut columns = take_all(&concatenate(&self.key_values, &types)?, &entries)?;
        columns.extend(take_all(&labels, &label_of.into())?);
        columns.extend(take_all(&prefix.sums, &entries)?);

        let width = self.shuffle.rows(self.side).types(self.shuffle.program.worker_plan()).len();
        let places = self.key_columns.iter().chain(&self.label_columns).map(|key| key.columns()[0]);
        let mut placed = vec![new_null_array(&DataType::Null, 0); width];
        places.chain(width - self.polynomials.len()..width).zip(columns).for_each(|(at, it)| placed[at] = it);
        Ok(Frame::new(placed, marks))
    }
}

/// Texts become codes, by which a joined row finds its group without hashing.
pub(super) fn coded(column: &ArrayRef) -> Result<ArrayRef> {
    if *column.data_type() != DataType::Utf8View || column.is_empty() {
        return Ok(column.clone());
    }
    let mut texts = Keys::new(vec![DataType::Utf8View]);
    let (codes, _) = texts.intern(std::slice::from_ref(column), column.len())?;
    let codes = UInt32Array::new(codes.into(), column.nulls().cloned());
    Ok(Arc::new(DictionaryArray::try_new(codes, texts.columns()?.remove(0))?))
}
