//! The rows of the driver that one visit to a pair is for.
//!
//! A [focused](super::focus) query visits a pair several times, for different values. A row counts toward its input's
//! fraction when its value is due.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use ballpark_error::Result;
use ballpark_storage::{FewIntegers, Rows};

use super::focus::{Focus, numbers};
use crate::texts::{self, Located, Texts, Verdicts};

/// Which values of the focus column a visit is for. It is the same for a pair in every partition.
pub struct Choice {
    focus: Focus,
    listed: Option<Listed>,
    /// The last visit is for all values but those that earlier ones have done, which are then the ones listed.
    is_negated: bool,
    verdicts: Verdicts,
    /// Of all the values of its round.
    located: Arc<Located>,
}

impl Choice {
    pub fn new(focus: Focus, due: Option<&[i64]>, done: &[i64], located: Arc<Located>) -> Self {
        Self {
            focus,
            listed: Listed::new(due.unwrap_or(done)),
            is_negated: due.is_none(),
            verdicts: Verdicts::default(),
            located,
        }
    }

    /// Those of these rows that the visit is for.
    pub fn narrow(&self, rows: &Rows, texts: Option<&Texts>) -> Result<Rows> {
        let (&Focus { column, is_text, .. }, is_negated) = (&self.focus, self.is_negated);
        match &self.listed {
            None if is_negated => Ok(rows.clone()),
            None => Ok(Rows::new()),
            Some(listed) if let Some(ranges) = self.focus.ranges(listed.test()) => {
                rows.within(column, &ranges, is_negated)
            }
            Some(listed) if is_text => {
                if let Some(texts) = texts
                    && let Some(kept) =
                        self.located.among((rows, column), texts, listed.test(), is_negated)?
                {
                    return Ok(kept);
                }
                texts::matching(rows, column, texts.map(|texts| (texts, &self.verdicts)), |strings| {
                    listed.each(&strings).map(|it| if is_negated { !&it } else { it })
                })
            }
            Some(Listed { few: Some(few), .. }) => rows.among(column, few, is_negated),
            Some(listed) => {
                let has = listed.test();
                rows.passing(column, move |value| has(value) != is_negated, is_negated)
            }
        }
    }
}

/// A hash table in which a value lies in one of two neighbouring slots, so that a test has no branch. Free slots hold a
/// listed value too, which does no harm.
struct Listed {
    slots: Vec<i64>,
    multiplier: u64,
    /// The same values, if they suit the quicker test.
    few: Option<FewIntegers>,
}

impl Listed {
    /// `None` if there is no value.
    fn new(values: &[i64]) -> Option<Self> {
        let slots = vec![*values.first()?; (values.len().pow(3).isqrt()).max(2).next_power_of_two()];
        let mut listed = Self { slots, multiplier: 0, few: FewIntegers::new(values) };
        while !values.iter().copied().all(listed.test()) {
            listed.multiplier = rand::random::<u64>() | 1;
            listed.slots.fill(values[0]);
            for &value in values {
                let slot = slot(value, listed.multiplier, listed.slots.len());
                listed.slots[slot | 1] = std::mem::replace(&mut listed.slots[slot & !1], value);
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
        let holds = move |slot: usize, value: i64| unsafe { *slots.get_unchecked(slot) == value };
        move |value| {
            let slot = slot(value, multiplier, slots.len());
            holds(slot, value) | holds(slot ^ 1, value)
        }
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
        fn a_list_has_its_values_and_no_others(values in proptest::collection::vec(-999..999_i64, 1..1024)) {
            let listed = Listed::new(&values).unwrap();
            prop_assert!((-1000..1000).all(|value| listed.test()(value) == values.contains(&value)));
        }
    }
}
