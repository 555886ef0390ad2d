//! Which range a key lies in, and what it is known by there.
//!
//! Most keys are integers that count upward, and those are best indexed by an array. So a lone integer is not
//! hashed away. Each run of as many integers as there are ranges gives one to every range, starting at a range that
//! the run's number picks at random. Within a range a key is known by that number, and so its keys count upward too.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt32Array};
use ballpark_error::Result;

use crate::dictionary::{is_integer, key_hashes, key_integers, nulls_of};

/// For each of a power of two of ranges, its rows in order. A row with a NULL in its key matches nothing, and is in none.
pub fn route(keys: &[ArrayRef], rows: usize, ranges: u32) -> Result<Vec<UInt32Array>> {
    let mut lists: Vec<_> = (0..ranges).map(|_| Vec::with_capacity(rows / ranges as usize * 9 / 8)).collect();
    let mut add = |row: usize, range: u64| lists[(range & u64::from(ranges - 1)) as usize].push(row as u32);
    if let [key] = keys
        && is_integer(key.data_type())
    {
        let (nulls, shift) = (nulls_of(keys), ranges.ilog2());
        for (row, &key) in key_integers(key)?.iter().enumerate() {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                let start = ((key >> shift) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 44;
                add(row, start.wrapping_add(key as u64));
            }
        }
    } else {
        // A key filter uses the lower half of the hash.
        let hashes = key_hashes(keys, rows)?.into_iter().enumerate();
        hashes.for_each(|(row, hash)| hash.into_iter().for_each(|hash| add(row, hash >> 32)));
    }
    Ok(lists.into_iter().map(UInt32Array::from).collect())
}

/// Each row's key, as its range knows it.
pub fn within_range(keys: Vec<ArrayRef>, ranges: u32) -> Result<Vec<ArrayRef>> {
    match &keys[..] {
        [key] if is_integer(key.data_type()) => {
            let (values, shift) = (key_integers(key)?, ranges.ilog2());
            Ok(vec![Arc::new(Int64Array::from_iter_values(values.iter().map(|key| key >> shift)))])
        }
        _ => Ok(keys),
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn integers_of_any_stride_are_spread_evenly_and_stay_distinct() {
        for stride in [1, 2, 16, 1000, 1 << 20, -7] {
            let keys: ArrayRef = Arc::new(Int64Array::from_iter_values((-8000..8000).map(|n| n * stride)));
            let rows = route(std::slice::from_ref(&keys), 16_000, 16).unwrap();
            let keys = key_integers(&within_range(vec![keys], 16).unwrap()[0]).unwrap();
            for rows in rows {
                assert!((800..1200).contains(&rows.len()), "{} keys with a stride of {stride}", rows.len());
                assert!(rows.values().iter().map(|&row| keys[row as usize]).all_unique());
            }
        }
    }
}
