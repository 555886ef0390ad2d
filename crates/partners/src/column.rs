//! One version of one column of a partner, as a code for each slot.
//!
//! Whatever its type, a value is first made an integer, and its code is that less the column's *base*. The base is one
//! that no value has, so that a code of zero can stand for NULL. A version is made from the nearest other by clearing
//! the rows that went and setting those that came. Only a value that the codes have no room for has it made afresh.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, UInt32Array, new_empty_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{DataType, Decimal128Type};
use ballpark_error::Result;
use ballpark_storage::{mapped, test_each};
use itertools::Itertools;

use crate::arrivals::{Arrivals, Build, ColumnContent};
use crate::codes::{Codes, Edit, Places, Width};
use crate::contents::{Batch, Contents};
use crate::interner::Interner;
use crate::parallel;

/// A dictionary is begun again once changes have left it with so many more entries than twice its rows.
const STALE_ENTRIES: usize = 1024;
/// A run of flags is used if it lacks no more than one in so many of them.
const SLOTS_PER_STRAY: u64 = 16;

pub struct Column {
    /// Random. Whatever holds its codes is remembered under it.
    pub id: u128,
    pub codes: Codes,
    pub base: i64,
    /// For texts and long decimals, the value that each integer stands for.
    pub entries: Option<ArrayRef>,
    dictionary: Interner,
    /// Of flags: slots with no gap between them, if those are nearly all that are filled.
    run: Option<Range<u32>>,
    pub contents: Contents,
}

impl Column {
    /// From whichever of some other versions leaves the least to do.
    pub fn new(build: Build, others: &[Arc<Self>]) -> Result<Self> {
        let rows = build.contents.rows();
        let is_tidy =
            |it: &&Arc<Self>| it.entries.as_ref().map_or(0, |it| it.len()) <= 2 * rows + STALE_ENTRIES;
        let distances =
            others.iter().filter(is_tidy).map(|other| (other, other.contents.distance(&build.contents)));
        let nearest =
            distances.min_by_key(|&(_, distance)| distance).filter(|&(_, distance)| distance <= rows);
        if let Some((nearest, _)) = nearest {
            let arrivals = Arrivals::new(&build, &nearest.contents, nearest.dictionary.clone())?;
            if let Some(codes) = nearest.edit(Edit::new(&nearest.codes, build.slots), &arrivals)? {
                return nearest.with(codes, &arrivals);
            }
        }
        let arrivals = Arrivals::new(&build, &Contents::default(), Interner::default())?;
        let (mut width, mut base) = arrivals.coding();
        loop {
            ballpark_memory::afford(rows * width as usize)?;
            let (dictionary, contents) = Default::default();
            let empty = Self {
                id: 0,
                codes: Codes::empty(width),
                base,
                entries: None,
                run: None,
                dictionary,
                contents,
            };
            let edit = Edit::new(&empty.codes, build.slots);
            // Most chunks of flags end up as one, which would keep all the pages.
            let edit = if matches!(build.source, ColumnContent::Flag) { edit } else { edit.in_huge_pages()? };
            if let Some(codes) = empty.edit(edit, &arrivals)? {
                return empty.with(codes, &arrivals);
            }
            // Every value has a code in these, unless it is the base itself.
            (width, base) = (Width::U64, rand::random());
        }
    }

    /// The integer that a code stands for.
    #[inline(always)]
    pub fn integer(&self) -> impl Fn(u64) -> i64 + Copy + use<> {
        let base = self.base;
        move |code| base.wrapping_add_unsigned(code)
    }

    /// The number that a code of a column of this type stands for, in stored units.
    pub fn number(&self, of: &DataType) -> impl Fn(u64) -> f64 {
        let long = self.entries.as_ref().and_then(|it| it.as_primitive_opt::<Decimal128Type>());
        move |code| match (self.integer()(code), of, long) {
            (entry, _, Some(long)) => long.value(entry as usize) as f64,
            (bits, DataType::Float32, _) => f32::from_bits(bits as u32).into(),
            (bits, DataType::Float64, _) => f64::from_bits(bits as u64),
            (integer, ..) => integer as f64,
        }
    }

    /// Of a column with entries: each row's place among those. That of a NULL is zero.
    pub fn places(&self, at: &Places) -> UInt32Array {
        let (places, valid) = self.codes.read(at, |code| (code as u32).saturating_sub(1));
        UInt32Array::new(places.into(), Some(NullBuffer::new(valid)).filter(|it| it.null_count() > 0))
    }

    /// Of flags that are mostly one run: whether each slot is filled. Only those outside the run are gathered.
    pub fn filled_by_run(&self, slots: &[u32]) -> Option<BooleanBuffer> {
        let (first, len) = self.run.as_ref().map(|run| (run.start, run.len() as u32))?;
        let within = test_each(slots, move |slot| slot.wrapping_sub(first) < len);
        if u64::from(len) == self.codes.filled() {
            return Some(within);
        }
        let outside = (!&within).set_indices().collect_vec();
        let codes = self.codes.values(&outside.iter().map(|&row| slots[row]).collect_vec(), |code| code);
        let mut filled = BooleanBufferBuilder::new(slots.len());
        filled.append_buffer(&within);
        outside.into_iter().zip(codes).for_each(|(row, code)| filled.set_bit(row, code != 0));
        Some(filled.finish())
    }

    /// The code of each slot. Flags that are all one run need no gather.
    pub fn codes_of(&self, slots: &[u32]) -> Buffer {
        match self.run.as_ref().filter(|run| run.len() as u64 == self.codes.filled()) {
            Some(&Range { start, end }) if self.codes.width() == Width::U8 => {
                mapped(slots, move |slot| u8::from(slot.wrapping_sub(start) < end - start)).into()
            }
            _ => self.codes.buffer_of(slots),
        }
    }

    /// Of a link: the further partner's slot for each of these, or [`ballpark_execute::ABSENT`].
    pub fn follow(&self, slots: &[u32]) -> Vec<u32> {
        self.codes.values(slots, |code| (code as u32).wrapping_sub(1))
    }

    /// The address and the bytes of each part of its dictionary, which it may share with other versions.
    pub fn dictionary_allocations(&self) -> impl Iterator<Item = (usize, usize)> {
        let entries = self.entries.iter().map(|it| (Arc::as_ptr(it).addr(), it.len() * size_of::<u128>()));
        entries.chain(self.dictionary.allocations())
    }

    /// `None` if some value has no code.
    fn edit(&self, edit: Edit, arrivals: &Arrivals) -> Result<Option<Codes>> {
        let gone = self.contents.slots_beyond(&arrivals.build.contents);
        parallel::map(&gone, gone.iter().map(Vec::len).sum(), |slots| {
            edit.set(slots.iter().map(|&slot| (slot, 0)));
            Ok(())
        })?;
        let (base, last) = (self.base, self.codes.width().last_code());
        let set = |&(at, batch): &(usize, &Batch)| {
            let (integers, nulls) = arrivals.integers(at)?;
            let mut codes = mapped(&integers, move |integer| integer.wrapping_sub(base) as u64);
            let mut misfits = test_each(&codes, move |code| code.wrapping_sub(1) >= last);
            if let Some(nulls) = nulls {
                misfits = &misfits & nulls.inner();
                (!nulls.inner()).set_indices().for_each(|row| codes[row] = 0);
            }
            edit.set(batch.slots().zip(codes));
            Ok(misfits.count_set_bits() == 0)
        };
        let fit = parallel::map(&arrivals.batches.iter().enumerate().collect_vec(), arrivals.rows(), set)?;
        Ok(fit.into_iter().all(|fits| fits).then(|| edit.finish()))
    }

    fn with(&self, codes: Codes, Arrivals { build, dictionary, .. }: &Arrivals) -> Result<Self> {
        let entries = match (&self.entries, build.source.numbered()) {
            (Some(unchanged), _) if unchanged.len() == dictionary.len() => Some(unchanged.clone()),
            (_, Some((_, of))) => Some(dictionary.keys()?.pop().unwrap_or_else(|| new_empty_array(of))),
            (_, None) => None,
        };
        let (dictionary, contents) = (dictionary.clone(), build.contents.clone());
        let run = matches!(build.source, ColumnContent::Flag).then(|| codes.first_run());
        let run = run.filter(|run| run.len() as u64 >= codes.filled() - codes.filled() / SLOTS_PER_STRAY);
        Ok(Self { id: rand::random(), codes, base: self.base, entries, run, dictionary, contents })
    }
}
