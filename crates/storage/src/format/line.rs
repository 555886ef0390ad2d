//! Evenly spaced integers, which take no room to store.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Position;

/// Its values ascend, and span less than 2³².
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Line {
    first: i64,
    /// With 32 bits after the point.
    slope: u64,
}

impl Line {
    /// `len` values from `first`, the last of which is `rise` further.
    pub fn through(first: i64, rise: u32, len: usize) -> Self {
        Self { first, slope: (u64::from(rise) << 32).div_ceil((len as u64).max(2) - 1) }
    }

    /// `len` positions that share a range evenly. The `random` number says where the first lies in its share.
    pub fn spread_over(positions: RangeInclusive<Position>, len: usize, random: u64) -> Self {
        let width = u64::from(positions.end() - positions.start()) + 1;
        let gap = width.div_ceil(len.max(1) as u64);
        Self::through((u64::from(*positions.start()) + random % gap) as i64, (width - gap) as u32, len)
    }

    /// The one that these values lie on, if they do.
    pub fn of(values: &[i64]) -> Option<Self> {
        let (&first, &last) = values.first().zip(values.last())?;
        let line = Self::through(first, last.checked_sub(first)?.try_into().ok()?, values.len());
        values.iter().enumerate().all(|(index, &value)| line.at(index) == value).then_some(line)
    }

    /// Beyond its end, any value.
    #[inline]
    pub fn at(self, index: usize) -> i64 {
        self.first.wrapping_add_unsigned(self.slope.wrapping_mul(index as u64) >> 32)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_line_ends_where_it_should_and_is_found_again(first: i32, rise: u32, len in 2..3000_usize) {
            let line = Line::through(first.into(), rise, len);
            let mut values: Vec<_> = (0..len).map(|index| line.at(index)).collect();
            prop_assert!(values.is_sorted() && values[len - 1] == i64::from(first) + i64::from(rise));
            prop_assert!(Line::of(&values).is_some());
            values.insert(1, i64::MIN);
            prop_assert!(Line::of(&values).is_none());
        }
    }
}
