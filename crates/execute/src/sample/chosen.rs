//! The rows of the driver that one visit to a pair is for, and how many of each input's rows it has then done.
//!
//! A [focused](super::focus) query visits a pair several times, for different values. Each row must count toward
//! its input's fraction exactly once. A row of the driver counts when its value is due. A partner may serve rows
//! of several values, and counts with the first visit that is for any row at its position, or else with the last.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use ballpark_error::Result;
use ballpark_storage::{Position, Rows};
use hashbrown::HashSet;

use super::focus::{Focus, numbers};
use crate::texts::{self, Texts, Verdicts};

/// Which values of the focus column a visit is for. It is the same for a pair in every partition.
pub struct Choice {
    focus: Focus,
    /// Absent on the last visit, which is for all that are not done.
    due: Option<Listed>,
    /// By earlier visits.
    done: Option<Listed>,
    /// For each kind of [`Values`].
    verdicts: [Verdicts; 3],
}

impl Choice {
    pub fn new(focus: Focus, due: Option<&[i64]>, done: &[i64]) -> Self {
        Self { focus, due: due.and_then(Listed::new), done: Listed::new(done), verdicts: Default::default() }
    }

    fn among(&self, rows: &Rows, values: Values, texts: Option<&Texts>) -> Result<Rows> {
        let (Focus { column, is_text, .. }, is_negated) = (self.focus, values == Values::NotDone);
        match if values == Values::Due { &self.due } else { &self.done } {
            None if is_negated => Ok(rows.clone()),
            None => Ok(Rows::new()),
            Some(listed) if is_text => {
                let known = texts.map(|texts| (texts, &self.verdicts[values as usize]));
                texts::matching(rows, column, known, |strings| {
                    listed.each(&strings).map(|it| if is_negated { !&it } else { it })
                })
            }
            Some(listed) => {
                let has = listed.test();
                rows.passing(column, move |value| has(value) != is_negated, is_negated)
            }
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Values {
    Due,
    Done,
    NotDone,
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

    /// Those of these rows that the visit is for.
    pub fn narrow(&self, rows: &Rows, texts: Option<&Texts>) -> Result<Rows> {
        let due =
            self.choice.among(rows, if self.is_last() { Values::NotDone } else { Values::Due }, texts)?;
        let Some(met) = &self.met else { return Ok(due) };
        let ([met_due, met_done], due) = (&mut *met.borrow_mut(), due.with_runs()?);
        if !self.is_last() {
            met_due.extend(due.key_runs(&[])?.firsts.positions()?);
        }
        met_done.extend(self.choice.among(rows, Values::Done, texts)?.key_runs(&[])?.firsts.positions()?);
        Ok(due)
    }

    /// Once the driver has been scanned: how many of a slice's rows of one partner this visit has done.
    pub fn count_partners(&self, partners: &Rows) -> Result<u64> {
        let Some(met) = self.met.as_ref().filter(|_| !partners.is_empty()) else { return Ok(0) };
        let [due, done] =
            met.borrow().each_ref().map(|met| HashSet::<Position>::from_iter(met.iter().copied()));
        let is_counted = |at: &&Position| (self.is_last() || due.contains(*at)) && !done.contains(*at);
        Ok(partners.positions()?.iter().filter(is_counted).count() as u64)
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
        let slots = vec![*values.first()?; (values.len() * values.len()).max(2).next_power_of_two()];
        let mut listed = Self { slots, multiplier: 0 };
        while !values.iter().copied().all(listed.test()) {
            listed.multiplier = rand::random::<u64>() | 1;
            listed.slots.fill(values[0]);
            for &value in values {
                let slot = slot(value, listed.multiplier, listed.slots.len());
                listed.slots[slot] = value;
            }
        }
        Some(listed)
    }

    /// For each value, whether it is listed. NULL is not.
    fn each(&self, values: &ArrayRef) -> Result<BooleanBuffer> {
        let numbers = numbers(values)?;
        let listed = BooleanBuffer::collect_bool(numbers.len(), |row| self.test()(numbers[row]));
        Ok(values.nulls().map_or_else(|| listed.clone(), |valid| &listed & valid.inner()))
    }

    /// Whether a value is listed. It holds all that it needs by value, so that a loop over it can be vectorised.
    #[inline]
    fn test(&self) -> impl Fn(i64) -> bool + Copy {
        let (slots, multiplier) = (&self.slots[..], self.multiplier);
        // SAFETY: the slots are a power of two, at least two, and a slot has only so many bits.
        move |value| unsafe { *slots.get_unchecked(slot(value, multiplier, slots.len())) == value }
    }
}

/// Of a power of two of slots.
#[inline(always)]
fn slot(value: i64, multiplier: u64, slots: usize) -> usize {
    ((value as u64).wrapping_mul(multiplier) >> (64 - slots.trailing_zeros())) as usize
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_list_has_its_values_and_no_others(values in proptest::collection::vec(-99..99_i64, 1..64)) {
            let listed = Listed::new(&values).unwrap();
            prop_assert!((-100..100).all(|value| listed.test()(value) == values.contains(&value)));
        }
    }
}
