//! A sought table, held in memory at two bytes a value.
//!
//! Seeking costs a page for each key and column, which is ten times what an index costs. But a large dimension
//! mostly has keys that count upward, and columns with few values. So each column becomes an array of codes,
//! and a key says where its code lies. Twenty million tariffs then take 40 MB a column.
//!
//! It takes a second or so to fill, which may be longer than any one task is allowed to live. So it is filled a
//! segment at a time, and each task carries on where the last was stopped. A table that turns out not to suit
//! is sought as before.
//!
//! Every load and compaction changes the table's segments on all workers at once, and analysts would wait while
//! they all filled theirs again. So a directory begins as a copy of an earlier edition's, and reads only what is new.

use std::collections::HashSet;
use std::slice;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, Int64Array, UInt16Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_plan::{DIRECTORY_SPARSEST, Lookup, Recipe, Step};
use ballpark_sql::Edition;
use ballpark_storage::{Rows, Segment, SegmentId};
use parking_lot::Mutex;

use crate::dictionary::{Keys, is_integer, key_integers};
use crate::join::Matches;
use crate::lineage::stored_column;
use crate::lookup::whole_edition;
use crate::{Segments, Stop};

#[derive(Debug)]
pub struct Directory {
    input: usize,
    edition: Edition,
    segments: HashSet<SegmentId>,
    /// The key's column in the table, and its type.
    key: (usize, DataType),
    /// The same for each column that is yielded.
    columns: Vec<(usize, DataType)>,
    /// How many rows have a key.
    keyed_rows: u64,
    least: i64,
    places: usize,
    filling: Mutex<Option<Filling>>,
    /// Holds `None` if a key repeats, or a column has too many values.
    filled: OnceLock<Option<Arc<Filled>>>,
}

#[derive(Debug)]
struct Filling {
    unread: HashSet<SegmentId>,
    taken: BooleanBufferBuilder,
    /// For each column but the key, a code for each place, and what the codes stand for.
    columns: Vec<(Vec<u16>, Keys)>,
}

#[derive(Debug)]
struct Filled {
    taken: BooleanBuffer,
    columns: Vec<(Vec<u16>, ArrayRef)>,
}

impl Directory {
    /// An empty one, if the lookup is a whole table by one dense integer, and would take no more than `room`.
    pub fn of(recipe: &Recipe, lookup: &Lookup, segments: &Segments, room: usize) -> Option<Self> {
        let (Step::Scan { input, filters, columns }, [key]) = (&lookup.rows, &lookup.keys[..]) else {
            return None;
        };
        let typed = |column: usize| (column, recipe.inputs[*input].types[column].clone());
        let key = typed(stored_column(recipe, &lookup.rows, key)?);
        let infos = || segments[*input].iter().map(|segment| segment.info());
        let ranges = infos().filter_map(|info| info.columns[key.0].range);
        let (least, greatest) = ranges.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))?;
        let edition = whole_edition(recipe, *input, segments)?;
        let is_dense = greatest.abs_diff(least) < DIRECTORY_SPARSEST * edition.rows;
        (filters.is_empty() && is_integer(&key.1) && is_dense)
            .then(|| Self {
                input: *input,
                edition,
                segments: infos().map(|info| info.id).collect(),
                keyed_rows: infos().map(|info| info.rows - info.columns[key.0].nulls).sum(),
                key,
                columns: columns.iter().copied().map(typed).collect(),
                least,
                places: greatest.abs_diff(least) as usize + 1,
                filling: Mutex::default(),
                filled: OnceLock::new(),
            })
            .filter(|directory| directory.bytes() <= room)
    }

    /// Once it is full.
    pub fn bytes(&self) -> usize {
        self.places / 8 + 2 * self.places * self.coded().count()
    }

    /// Takes over the rows of whichever of `others` is full, and has the most of its own and no more.
    pub fn inherit<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Result<()> {
        let is_earlier = |other: &Self| {
            self.edition.includes(&other.edition)
                && (&other.key, &other.columns) == (&self.key, &self.columns)
        };
        let full = others.filter(|other| is_earlier(other)).filter_map(|it| Some((it, it.filled.get()?)));
        match full.max_by_key(|(earlier, _)| earlier.edition.rows) {
            Some((earlier, Some(filled))) if earlier.edition != self.edition => {
                *self.filling.lock() = Some(self.copy_of(earlier, filled)?);
            }
            // A table that did not suit never will.
            Some((_, filled)) => drop(self.filled.set(filled.clone())),
            None => {}
        }
        Ok(())
    }

    /// Fills what is left of it, and says whether it can be used. `segments` are those that it was made for.
    pub fn fill(&self, segments: &Segments, stop: Stop) -> Result<bool> {
        while self.filled.get().is_none() {
            stop()?;
            let mut lock = self.filling.lock();
            if self.filled.get().is_some() {
                break;
            }
            // Should the segment fail to be read, it starts again from nothing.
            let mut filling = lock.take().unwrap_or_else(|| self.empty());
            match segments[self.input].iter().find(|segment| filling.unread.remove(&segment.info().id)) {
                Some(segment) if self.add(segment, &mut filling)? => *lock = Some(filling),
                Some(_) => drop(self.filled.set(None)),
                None => {
                    let filled = filling.finish()?;
                    let has_unique_keys = filled.taken.count_set_bits() as u64 == self.keyed_rows;
                    drop(self.filled.set(has_unique_keys.then(|| Arc::new(filled))));
                }
            }
        }
        Ok(matches!(self.filled.get(), Some(Some(_))))
    }

    /// Only once [`Self::fill`] has said that it can be used.
    pub fn find(&self, keys: &ArrayRef) -> Result<Matches> {
        let filled = self.filled.get().and_then(Option::as_ref).expect("it has been filled");
        let (mut found, mut rows) = (Vec::with_capacity(keys.len()), Vec::with_capacity(keys.len()));
        let nulls = keys.nulls();
        for (row, &key) in key_integers(keys)?.iter().enumerate() {
            let place = self.place(key);
            if place < self.places && filled.taken.value(place) && nulls.is_none_or(|it| it.is_valid(row)) {
                rows.push(row as u32);
                found.push(key);
            }
        }
        let mut coded = filled.columns.iter();
        let column = |(column, of): &(usize, DataType)| {
            if *column == self.key.0 {
                return Ok(cast(&Int64Array::from(found.clone()), of)?);
            }
            let (codes, values) = coded.next().expect("every other column is coded");
            let codes = UInt16Array::from_iter_values(found.iter().map(|&key| codes[self.place(key)]));
            Ok(take(values, &codes, None)?)
        };
        Ok(Matches { columns: self.columns.iter().map(column).collect::<Result<_>>()?, found: rows })
    }

    fn empty(&self) -> Filling {
        let mut taken = BooleanBufferBuilder::new(self.places);
        taken.append_n(self.places, false);
        let columns = self.coded().map(|(_, of)| (vec![0; self.places], Keys::new(vec![of.clone()])));
        Filling { unread: self.segments.clone(), taken, columns: columns.collect() }
    }

    fn copy_of(&self, earlier: &Self, filled: &Filled) -> Result<Filling> {
        let (mut filling, first) = (self.empty(), self.place(earlier.least));
        filling.unread.retain(|segment| !earlier.segments.contains(segment));
        filling.taken.truncate(first);
        filling.taken.append_buffer(&filled.taken);
        filling.taken.resize(self.places);
        for ((codes, values), (old_codes, old_values)) in filling.columns.iter_mut().zip(&filled.columns) {
            let (ids, _) = values.intern(slice::from_ref(old_values), old_values.len())?;
            codes[first..]
                .iter_mut()
                .zip(old_codes)
                .for_each(|(code, &old)| *code = ids[old as usize] as u16);
        }
        Ok(filling)
    }

    /// False if a column does not suit. A merged segment may bring rows that are here already.
    fn add(&self, segment: &Arc<Segment>, filling: &mut Filling) -> Result<bool> {
        let mut rows = Rows::new();
        rows.push(segment, 0..segment.info().rows as u32);
        let rows = rows.passing(self.key.0, |_| true, false)?;
        let keys = key_integers(&rows.read(self.key.0, &self.key.1)?)?;
        for place in keys.iter().map(|&key| self.place(key)) {
            if place >= self.places {
                return Ok(false);
            }
            filling.taken.set_bit(place, true);
        }
        for ((column, of), (codes, values)) in self.coded().zip(&mut filling.columns) {
            let (ids, _) = values.intern(&[rows.read(*column, of)?], rows.len())?;
            // Coding would take zeros of two signs for one value.
            if values.len() > usize::from(u16::MAX) || of.is_floating() {
                return Ok(false);
            }
            keys.iter().zip(ids).for_each(|(&key, id)| codes[self.place(key)] = id as u16);
        }
        Ok(true)
    }

    fn coded(&self) -> impl Iterator<Item = &(usize, DataType)> {
        self.columns.iter().filter(|(column, _)| *column != self.key.0)
    }

    fn place(&self, key: i64) -> usize {
        key.wrapping_sub(self.least) as usize
    }
}

impl Filling {
    fn finish(mut self) -> Result<Filled> {
        let column = |(codes, values): (Vec<u16>, Keys)| Ok((codes, values.columns()?.remove(0)));
        Ok(Filled {
            taken: self.taken.finish(),
            columns: self.columns.into_iter().map(column).collect::<Result<_>>()?,
        })
    }
}
