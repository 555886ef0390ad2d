//! The rows of the driver that one visit to a pair is for, and how many of each input's rows it has then done.
//!
//! A [focused](super::focus) query visits a pair several times, for different values. Each row must count toward
//! its input's fraction exactly once. A row of the driver counts when its value is due. A partner may serve rows
//! of several values, and counts with the first visit that is for any row at its position, or else with the last.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_storage::{Position, Rows};

use super::focus::{Focus, numbers};

/// A slice with more positions than this tells only groups of neighbours apart.
const MOST_BITS: u32 = 22;

/// Which values of the focus column a visit is for. It is the same for a pair in every partition.
pub struct Choice {
    focus: Focus,
    /// Absent on the last visit, which is for all that are not done.
    due: Option<Listed>,
    /// By earlier visits.
    done: Option<Listed>,
}

impl Choice {
    pub fn new(focus: Focus, due: Option<&[i64]>, done: &[i64]) -> Self {
        Self { focus, due: due.and_then(Listed::new), done: Listed::new(done) }
    }

    fn among(&self, rows: &Rows, listed: &Listed) -> Result<Rows> {
        match self.focus {
            Focus { column, is_text: true, .. } => rows.matching(column, |strings| listed.each(&strings)),
            Focus { column, .. } => rows.passing(column, |value| listed.has(value), false),
        }
    }
}

/// One visit.
pub struct Chosen {
    choice: Arc<Choice>,
    /// Of the rows that were due, and of those that were done. Absent if there are no partners to count.
    met: Option<RefCell<[Vec<Position>; 2]>>,
}

impl Chosen {
    pub fn new(choice: Arc<Choice>, has_partners: bool) -> Self {
        Self { choice, met: has_partners.then(RefCell::default) }
    }

    pub fn is_last(&self) -> bool {
        self.choice.due.is_none()
    }

    /// The rows to decode, and how many of them are due. On the last visit most are, and it is cheaper to decode
    /// all and drop the others afterwards, by [`Self::are_due`].
    pub fn narrow(&self, rows: Rows) -> Result<(Rows, u64)> {
        let Choice { due, done, .. } = &*self.choice;
        let among = |listed| self.choice.among(&rows, listed);
        let done = done.as_ref().filter(|_| self.is_last() || self.met.is_some()).map(among).transpose()?;
        let mut due = due.as_ref().map(among).transpose()?;
        if let Some(met) = &self.met {
            due = due.map(Rows::with_runs).transpose()?;
            for (met, rows) in met.borrow_mut().iter_mut().zip([&due, &done]) {
                if let Some(rows) = rows {
                    met.extend(rows.key_runs(&[])?.firsts.positions()?);
                }
            }
        }
        let count = due.as_ref().map_or(rows.len() - done.map_or(0, |done| done.len()), Rows::len);
        Ok((due.unwrap_or(rows), count as u64))
    }

    /// How many of these rows earlier visits were for.
    pub fn count_done(&self, rows: &Rows) -> Result<u64> {
        let Some(done) = &self.choice.done else { return Ok(0) };
        Ok(self.choice.among(rows, done)?.len() as u64)
    }

    /// For each row, whether the last visit is for it.
    pub fn are_due(&self, rows: &Rows, types: &[DataType]) -> Result<BooleanBuffer> {
        let Choice { focus, done: Some(done), .. } = &*self.choice else {
            return Ok(BooleanBuffer::new_set(rows.len()));
        };
        Ok(!&done.each(&rows.read(focus.column, &types[focus.column])?)?)
    }

    /// Once the driver has been scanned: how many of a slice's rows of one partner this visit has done. Those
    /// outside `home` were sought for a hot or a heavy key, and count in their own slice.
    pub fn count_partners(&self, partners: &Rows, home: &RangeInclusive<Position>) -> Result<u64> {
        let Some(met) = &self.met else { return Ok(0) };
        let (first, width) = (*home.start(), home.end() - home.start());
        let shift = (Position::BITS - width.leading_zeros()).saturating_sub(MOST_BITS);
        // One bit beyond the slice's own is for all other positions.
        let elsewhere = (width >> shift) as usize + 1;
        let bit = move |at: Position| ((at.wrapping_sub(first) >> shift) as usize).min(elsewhere);
        let mut counted = vec![if self.is_last() { u64::MAX } else { 0 }; elsewhere / 64 + 1];
        let [due, done] = &*met.borrow();
        due.iter().for_each(|&at| counted[bit(at) / 64] |= 1 << (bit(at) % 64));
        let uncounted = done.iter().map(|&at| bit(at)).chain([elsewhere]);
        uncounted.for_each(|bit| counted[bit / 64] &= !(1 << (bit % 64)));
        let counted = &counted[..];
        Ok(partners.at(move |at| counted[bit(at) / 64] >> (bit(at) % 64) & 1 == 1)?.len() as u64)
    }
}

/// A hash table with no collisions, so that a test has no branch. Free slots hold a listed value too, which
/// cannot match there.
struct Listed {
    slots: Vec<i64>,
    multiplier: u64,
}

impl Listed {
    /// `None` if there is no value.
    fn new(values: &[i64]) -> Option<Self> {
        let slots = vec![*values.first()?; (values.len() * values.len()).next_power_of_two()];
        let mut listed = Self { slots, multiplier: 0 };
        while !values.iter().all(|&value| listed.has(value)) {
            listed.multiplier = rand::random::<u64>() | 1;
            listed.slots.fill(values[0]);
            for &value in values {
                let slot = listed.slot(value);
                listed.slots[slot] = value;
            }
        }
        Some(listed)
    }

    /// For each value, whether it is listed. NULL is not.
    fn each(&self, values: &ArrayRef) -> Result<BooleanBuffer> {
        let numbers = numbers(values)?;
        let listed = BooleanBuffer::collect_bool(numbers.len(), |row| self.has(numbers[row]));
        Ok(values.nulls().map_or_else(|| listed.clone(), |valid| &listed & valid.inner()))
    }

    #[inline]
    fn has(&self, value: i64) -> bool {
        self.slots[self.slot(value)] == value
    }

    #[inline]
    fn slot(&self, value: i64) -> usize {
        let bits = self.slots.len().trailing_zeros();
        ((value as u64).wrapping_mul(self.multiplier) >> 1 >> (63 - bits)) as usize
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_has_its_values_and_no_others(values in proptest::collection::vec(-99..99_i64, 1..64)) {
            let listed = Listed::new(&values).unwrap();
            prop_assert!((-100..100).all(|value| listed.has(value) == values.contains(&value)));
        }
    }
}
