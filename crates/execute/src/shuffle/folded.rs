//! Partial aggregation and indexing of one side in a single pass, at its owner.
//!
//! Rows that share a join key and a *label* become one *entry*. A label is the rest of the fold's key, with the row's
//! class if the side is a sample. Labels are usually few, so a row costs one hash lookup, of its join key, and the
//! same table then serves the other side's probes.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, DictionaryArray, UInt32Array, new_null_array};
use arrow::datatypes::{DataType, UInt32Type};
use ballpark_error::Result;
use ballpark_estimate::Mark;
use ballpark_memory::compact;
use ballpark_plan::{Polynomial, Side};
use ballpark_sql::Scalar;
use hashbrown::HashMap;

use super::Shuffle;
use crate::dictionary::{ABSENT, Dictionary, Keys};
use crate::frame::{Frame, concatenate, pick, take_all};
use crate::join::{Index, Runs};
use crate::sums::Sums;

/// The entries of the first so many labels to be met, which tend to be the commonest, are found without hashing.
const DIRECT_LABELS: usize = 4;

pub(super) struct FoldedSide<'a> {
    shuffle: Shuffle<'a>,
    side: Side,
    keeps_classes: bool,
    /// The fold's keys that are not join keys.
    label_columns: Vec<Scalar>,
    /// The fold's keys that are join keys, and that the join yields or tests.
    key_columns: Vec<Scalar>,
    polynomials: Vec<Polynomial>,
    keys: Dictionary,
    /// Runs of the `key_columns`, by the id of their key.
    key_values: Vec<Vec<ArrayRef>>,
    labels: Keys,
    /// By key and label.
    direct: Vec<[u32; DIRECT_LABELS]>,
    hashed: HashMap<(u32, u32), u32>,
    /// These three are by entry.
    key_of: Vec<u32>,
    label_of: Vec<u32>,
    sums: Sums,
}

/// The sums of the entries at some moment. Later rows only add entries after these.
pub(super) struct Prefix {
    entries: usize,
    sums: Vec<ArrayRef>,
}

impl<'a> FoldedSide<'a> {
    /// `shape` is that of a fold which merges the side's rows further.
    pub fn new(
        shuffle: Shuffle<'a>,
        side: Side,
        (keys, polynomials): (Vec<Scalar>, Vec<Polynomial>),
        keeps_classes: bool,
        expected_keys: usize,
    ) -> Self {
        let (join, joined_on) = (shuffle.join, shuffle.keys(side));
        let (mut key_columns, label_columns): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| joined_on.iter().any(|it| it.as_column() == key.as_column()));
        let first = [0, join.left.types(shuffle.program.worker_plan()).len()][side];
        let read = join.columns.iter().chain(join.condition.iter().flat_map(Scalar::columns));
        key_columns.retain(|key| read.clone().any(|&at| at == first + key.columns()[0]));
        let label_types = label_columns.iter().map(|key| key.data_type().clone());
        Self {
            keys: Dictionary::new(joined_on.len(), expected_keys),
            key_values: Vec::new(),
            labels: Keys::new(label_types.chain(keeps_classes.then_some(DataType::UInt32)).collect()),
            direct: Vec::new(),
            hashed: HashMap::new(),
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

    pub fn entries(&self) -> usize {
        self.key_of.len()
    }

    pub fn add(&mut self, frame: &Frame) -> Result<()> {
        let (joined_on, mut firsts) = (frame.keys(self.shuffle.keys(self.side))?, Vec::new());
        let keys = self.keys.intern_noting(&joined_on, frame.rows(), |row| firsts.push(row))?;
        let values = take_all(&frame.evaluate_all(&self.key_columns)?, &firsts.into())?;
        self.key_values.push(values.iter().map(compact).collect());
        self.direct.resize(self.keys.len(), [ABSENT; DIRECT_LABELS]);

        let mut labels = frame.keys(&self.label_columns)?;
        if self.keeps_classes {
            let classes = frame.draws.iter().map(|&mark| Mark(mark).class_number(self.side as usize));
            labels.push(Arc::new(UInt32Array::from(Vec::from_iter(classes))));
        }
        let (labels, _) = self.labels.intern(&labels, frame.rows())?;

        // The first look has no branch, so that its cache misses overlap.
        let look = |(&key, &label): (&u32, &u32)| self.direct[key as usize][label as usize % DIRECT_LABELS];
        let mut entries: Vec<u32> = keys.iter().zip(&labels).map(look).collect();
        for ((entry, &key), &label) in entries.iter_mut().zip(&keys).zip(&labels) {
            if *entry == ABSENT || label as usize >= DIRECT_LABELS {
                *entry = self.entry(key, label);
            }
        }
        let numbers: Vec<_> = self.polynomials.iter().map(|sum| frame.numbers(sum)).collect::<Result<_>>()?;
        self.sums.resize(self.entries());
        self.sums.add(&numbers, &entries)
    }

    #[inline]
    fn entry(&mut self, key: u32, label: u32) -> u32 {
        let entry = match self.direct[key as usize].get_mut(label as usize) {
            Some(entry) => entry,
            None => self.hashed.entry((key, label)).or_insert(ABSENT),
        };
        if *entry == ABSENT {
            *entry = self.key_of.len() as u32;
            self.key_of.push(key);
            self.label_of.push(label);
        }
        *entry
    }

    /// The rows that have been added so far.
    pub fn prefix(&self) -> Prefix {
        let sums = (0..self.polynomials.len()).map(|at| self.sums.numbers(at).into_array());
        Prefix { entries: self.entries(), sums: sums.collect() }
    }

    /// An index of each prefix. They share their hash table.
    pub fn into_indexes(self, prefixes: Vec<Prefix>) -> Result<Vec<Index>> {
        let mut labels = self.labels.columns()?;
        let marks: Vec<u32> = match labels.pop_if(|_| self.keeps_classes) {
            Some(classes) => {
                let classes = classes.as_primitive::<UInt32Type>().values().iter();
                classes.map(|&class| Mark::of_class(self.side as usize, class).0).collect()
            }
            None => vec![Mark::default().0; self.labels.len()],
        };
        let labels = labels.iter().map(coded).collect::<Result<Vec<_>>>()?;
        let types = Vec::from_iter(self.key_columns.iter().map(|key| key.data_type().clone()));
        let (key_values, keys) = (concatenate(&self.key_values, &types)?, Arc::new(self.keys));
        let width = self.shuffle.rows(self.side).types(self.shuffle.program.worker_plan()).len();
        let places = self.key_columns.iter().chain(&self.label_columns).map(|key| key.columns()[0]);
        let places = Vec::from_iter(places.chain(width - self.polynomials.len()..width));

        let index = |Prefix { entries, sums }| {
            (self.shuffle.stop)()?;
            let (runs, order) = Runs::of(&self.key_of[..entries], keys.len());
            let label_of = pick(&self.label_of, &order);
            let marks = pick(&marks, &label_of);
            let mut columns = match key_values.is_empty() {
                true => Vec::new(),
                false => take_all(&key_values, &pick(&self.key_of, &order).into())?,
            };
            columns.extend(take_all(&labels, &label_of.into())?);
            columns.extend(take_all(&sums, &order.into())?);
            let mut placed = vec![new_null_array(&DataType::Null, 0); width];
            places.iter().zip(columns).for_each(|(&at, column)| placed[at] = column);
            Ok(Index::of_side(self.side, Frame::new(placed, marks), keys.clone(), runs))
        };
        prefixes.into_iter().map(index).collect()
    }
}

/// Texts become codes, by which a joined row finds its group without hashing.
fn coded(column: &ArrayRef) -> Result<ArrayRef> {
    if *column.data_type() != DataType::Utf8View || column.is_empty() {
        return Ok(column.clone());
    }
    let mut texts = Keys::new(vec![DataType::Utf8View]);
    let (codes, _) = texts.intern(std::slice::from_ref(column), column.len())?;
    let codes = UInt32Array::new(codes.into(), column.nulls().cloned());
    Ok(Arc::new(DictionaryArray::try_new(codes, texts.columns()?.remove(0))?))
}
