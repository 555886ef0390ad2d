//! The slot of each of a segment's rows, for keys that have to be hashed to find theirs.
//!
//! A row's entry is made when the row is first read, so no answer waits for a pass over the segment. A slot is for good,
//! so no change to the partner outdates an entry. A row whose key had no slot notes how many slots there were, and looks
//! again once there are more.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use ballpark_error::Result;
use ballpark_execute::{ABSENT, Remembered};
use ballpark_storage::{Rows, test_each};

use crate::keys::{KeyColumns, Slots};

const BLOCK_ROWS: usize = 1024;
/// An entry with this bit is a slot. One without is the number of slots among which its key was not.
const FOUND: u32 = 1 << 31;

struct JoinIndex(Vec<OnceLock<Box<[AtomicU32; BLOCK_ROWS]>>>);

impl JoinIndex {
    #[inline]
    fn entry(&self, row: u32) -> &AtomicU32 {
        let block = &self.0[row as usize / BLOCK_ROWS];
        &block.get_or_init(|| Box::new([const { AtomicU32::new(0) }; BLOCK_ROWS]))[row as usize % BLOCK_ROWS]
    }
}

/// As [`Slots::find`], through the indexes of the rows' segments. `space` is the id of the slots' key space.
pub fn find(
    kept: &Remembered,
    (space, slots): (u128, &Slots),
    key: &KeyColumns,
    rows: &Rows,
) -> Result<Vec<u32>> {
    let (numbers, mut entries, mut indexes) =
        (rows.row_numbers(), Vec::with_capacity(rows.len()), Vec::new());
    for (segment, len) in rows.segments() {
        let index = kept.get_or(("join index", space, key.version_in(segment)), || {
            let rows = segment.info().stored_rows as usize;
            let blocks = (0..rows.div_ceil(BLOCK_ROWS)).map(|_| OnceLock::new());
            Ok((JoinIndex(blocks.collect()), rows.next_multiple_of(BLOCK_ROWS) * size_of::<u32>()))
        })?;
        entries.extend(numbers[entries.len()..][..len].iter().map(|&row| index.entry(row).load(Relaxed)));
        indexes.push((entries.len(), index));
    }
    let known = slots.len();
    let unknown = test_each(&entries, move |entry| entry < known);
    if unknown.count_set_bits() > 0 {
        let mut indexes = &indexes[..];
        for (at, slot) in unknown.set_indices().zip(slots.find(key, &rows.filter(&unknown))?) {
            while indexes[0].0 <= at {
                indexes = &indexes[1..];
            }
            entries[at] = if slot == ABSENT { known } else { FOUND | slot };
            // A scan at an older version may overwrite a newer entry, which is then only sought again.
            indexes[0].1.entry(numbers[at]).store(entries[at], Relaxed);
        }
    }
    Ok(ballpark_storage::mapped(&entries, |entry| if entry >= FOUND { entry - FOUND } else { ABSENT }))
}
