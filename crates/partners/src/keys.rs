//! The slot of each of a partner's keys, which is the same in all its versions.
//!
//! If most keys are integers that lie close together, those in a *window* around them are their own slots, less the
//! window's first. Any other key is numbered when it is first met, and has its slot after the window. So a few late keys
//! may lie far away, and keys that are sparse, are texts or have several columns just have an empty window.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use ballpark_error::{Code, Error, Result};
use ballpark_execute::ABSENT;
use ballpark_storage::{Rows, Segment, mapped, test_each};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::hardware::total_bytes;
use crate::interner::Interner;
use crate::key_table::KeyTable;
use crate::parallel;

/// The keys must fill one in so many of their window's slots, unless those are few anyway.
const SPARSEST: u64 = 8;
const FEW_SLOTS: u64 = 256 << 10;
/// The window is chosen from about so many keys, and may leave out one in `KEYS_PER_STRAY` at each end.
const SAMPLED_KEYS: u64 = 4096;
const KEYS_PER_STRAY: usize = 32;
/// A join index takes the highest bit of a slot for itself.
pub const MOST_SLOTS: u32 = i32::MAX as u32 - 1;

/// Columns of one table that make a key.
#[derive(Clone, Debug, Hash)]
pub struct KeyColumns(pub Vec<(usize, DataType)>);

impl KeyColumns {
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|(column, _)| *column)
    }

    /// Equal for two segments only if every row of their files has the same key.
    pub fn version_in(&self, segment: &Segment) -> u128 {
        ballpark_execute::digest(self.columns().map(|column| segment.column_version(column)).collect_vec())
    }

    /// Its column, if it is one integer.
    pub fn integer(&self) -> Option<usize> {
        self.0.iter().exactly_one().ok().filter(|(_, of)| is_integer(of)).map(|(column, _)| *column)
    }

    /// Integers come in one width, since the two sides of a join may differ in that.
    pub fn read(&self, rows: &Rows) -> Result<Vec<ArrayRef>> {
        let read = |(column, of): &(usize, DataType)| -> Result<ArrayRef> {
            if !is_integer(of) {
                return rows.read(*column, of);
            }
            let (values, nulls) = rows.integers(*column, |value| value)?;
            Ok(Arc::new(Int64Array::new(values.into(), nulls)))
        };
        self.0.iter().map(read).collect()
    }
}

/// Whether its values are stored as integers of at most 64 bits.
pub fn is_integer(of: &DataType) -> bool {
    use DataType::{Date32, Decimal64, Decimal128, Timestamp};
    of.is_signed_integer() || matches!(of, Date32 | Timestamp(..) | Decimal64(..) | Decimal128(..=18, _))
}

/// The slots that had been given out at some moment.
#[derive(Clone, Default)]
pub struct Slots {
    first: i64,
    window: u32,
    others: Interner,
    /// The least and the greatest of those, if there is a window.
    others_range: Option<(i64, i64)>,
}

impl Slots {
    pub fn len(&self) -> u32 {
        self.window + self.others.len() as u32
    }

    pub fn has_window(&self) -> bool {
        self.window > 0
    }

    /// The least and the greatest integer that the key of this slot can be.
    pub fn bounds_of(&self, slot: u32) -> (i64, i64) {
        match slot < self.window {
            true => (self.first + i64::from(slot), self.first + i64::from(slot)),
            false => self.others_range.unwrap_or((i64::MIN, i64::MAX)),
        }
    }

    /// How many slots the window has.
    pub fn window(&self) -> u32 {
        self.window
    }

    /// Where there is no window: the keys of some slots, each at its place in the list. It must not be empty.
    pub fn only(&self, slots: &[u32]) -> Result<KeyTable> {
        self.others.only(slots)
    }

    /// Each row's slot, or [`ABSENT`].
    pub fn find(&self, key: &KeyColumns, rows: &Rows) -> Result<Vec<u32>> {
        let Some(column) = key.integer().filter(|_| self.has_window()) else {
            return self.others.find(&key.read(rows)?);
        };
        let Some((least, greatest)) = self.others_range else {
            let (slots, nulls) = rows.integers(column, self.in_window())?;
            return Ok(without_nulls(slots, nulls.as_ref()));
        };
        let (keys, nulls) = rows.integers(column, |key| key)?;
        let (mut slots, in_window) = (mapped(&keys, self.in_window()), self.in_window());
        let may_be_other =
            test_each(&keys, move |key| (in_window(key) == ABSENT) & (least <= key) & (key <= greatest));
        let strays = may_be_other.set_indices().collect_vec();
        if !strays.is_empty() {
            let numbers = self.others.find(&picked(&keys, &strays))?;
            strays
                .iter()
                .zip(numbers)
                .for_each(|(&row, number)| slots[row] = number.saturating_add(self.window));
        }
        Ok(without_nulls(slots, nulls.as_ref()))
    }

    #[inline(always)]
    fn in_window(&self) -> impl Fn(i64) -> u32 + Copy + use<> {
        let (first, window) = (self.first, u64::from(self.window));
        move |key| {
            Some(key.wrapping_sub(first) as u64).filter(|&slot| slot < window).map_or(ABSENT, |it| it as u32)
        }
    }
}

/// The slots of one partner's keys. A slot is never taken back.
pub struct KeySpace {
    /// Random. Whatever holds slots is remembered under it.
    pub id: u128,
    slots: Mutex<Slots>,
    /// Only builds take it, and none of those runs in the background.
    growing: Mutex<()>,
}

impl KeySpace {
    /// With a window that suits the keys of these segments, and leaves room for keys that count upward from them.
    pub fn new(key: &KeyColumns, segments: &[Arc<Segment>]) -> Result<Self> {
        let window = key.integer().map(|column| choose_window(column, segments)).transpose()?.flatten();
        let (first, window) = window.unwrap_or_default();
        let slots = Slots { first, window, ..Slots::default() };
        Ok(Self { id: rand::random(), slots: slots.into(), growing: Mutex::default() })
    }

    pub fn slots(&self) -> Slots {
        self.slots.lock().clone()
    }

    /// How many keys lie outside the window, and what they take.
    pub fn numbered(&self) -> (usize, usize) {
        let others = self.slots().others;
        (others.len(), total_bytes(others.allocations()))
    }

    /// The slot of each row of each batch. A key that has none is given one, unless it has a NULL in it.
    pub fn assign(&self, key: &KeyColumns, batches: &[Rows]) -> Result<Vec<Vec<u32>>> {
        let (known, rows) = (self.slots(), batches.iter().map(Rows::len).sum());
        // The slots that are known, the rows whose keys are not, and those keys.
        let sort = |rows: &Rows| {
            let slots = known.find(key, rows)?;
            let unknown = test_each(&slots, |slot| slot == ABSENT);
            Ok((slots, key.read(&rows.filter(&unknown))?, unknown))
        };
        let (mut slots, new_keys, unknown): (Vec<_>, Vec<_>, Vec<_>) =
            parallel::map(batches, rows, sort)?.into_iter().multiunzip();
        if new_keys.iter().all(|keys| keys.iter().any(|key| key.null_count() == key.len())) {
            return Ok(slots);
        }

        let _turn = self.growing.lock();
        let mut grown = self.slots();
        for ((slots, unknown), numbers) in slots.iter_mut().zip(unknown).zip(grown.others.intern(&new_keys)?)
        {
            unknown
                .set_indices()
                .zip(numbers)
                .for_each(|(row, it)| slots[row] = it.saturating_add(grown.window));
        }
        if grown.window as usize + grown.others.len() > MOST_SLOTS as usize {
            return Err(Error::user(Code::TooLarge, "a joined table has too many keys for one worker"));
        }
        if grown.has_window() {
            let integers = new_keys.iter().filter_map(|keys| keys[0].as_any().downcast_ref::<Int64Array>());
            let ends = grown.others_range.into_iter().flat_map(<[i64; 2]>::from);
            grown.others_range = integers.flatten().flatten().chain(ends).minmax().into_option();
        }
        *self.slots.lock() = grown;
        Ok(slots)
    }
}

/// The window's first key and its length, unless the keys are sparse.
fn choose_window(column: usize, segments: &[Arc<Segment>]) -> Result<Option<(i64, u32)>> {
    let rows: u64 = segments.iter().map(|segment| segment.info().stored_rows).sum();
    let most = FEW_SLOTS.max(SPARSEST * rows).min(u64::from(MOST_SLOTS) / 2);
    // A segment's rows are in the order of a hash, so its first ones are a sample.
    let mut sampled = Rows::new();
    for segment in segments {
        let own = segment.info().stored_rows;
        sampled.push(segment, 0..(own * SAMPLED_KEYS).div_ceil(rows.max(1)).min(own) as u32);
    }
    let (keys, nulls) = sampled.integers(column, |key| key)?;
    let keys = Int64Array::new(keys.into(), nulls).iter().flatten().sorted_unstable().collect_vec();
    let strays = keys.len() / KEYS_PER_STRAY;
    let (low, high) = if keys.is_empty() { (0, 0) } else { (keys[strays], keys[keys.len() - 1 - strays]) };
    if high.abs_diff(low) >= most {
        return Ok(None);
    }
    // Small slots make narrow links, so the window begins no lower than it must.
    let slack = (high - low) / 4 + 1024;
    let least = segments.iter().filter_map(|it| it.stats(column).range).map(|(least, _)| least).min();
    let first = least.unwrap_or(low).clamp(low.saturating_sub(slack), low);
    Ok(Some((first, (high.saturating_add(slack) - first + 1) as u32)))
}

fn without_nulls(mut slots: Vec<u32>, nulls: Option<&NullBuffer>) -> Vec<u32> {
    if let Some(nulls) = nulls {
        (!nulls.inner()).set_indices().for_each(|row| slots[row] = ABSENT);
    }
    slots
}

fn picked(keys: &[i64], rows: &[usize]) -> [ArrayRef; 1] {
    [Arc::new(Int64Array::from_iter_values(rows.iter().map(|&row| keys[row])))]
}
