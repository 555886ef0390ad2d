//! Replaces each of many indexes by a table's entry, as fast as the size of the table allows.

use crate::{PAGE_VALUES, ask_for};

/// More entries than this do not stay in the nearest cache, so each is asked for so many rows before it is needed.
const NEAR_ENTRIES: usize = 4 << 10;
const ROWS_AHEAD: usize = 32;

/// An index beyond the table gets its last entry. An empty table changes nothing.
pub fn gather(table: &[u32], mut indexes: &mut [u32]) {
    let Some(last) = table.len().checked_sub(1) else { return };
    #[cfg(target_arch = "x86_64")]
    if last < PAGE_VALUES && crate::simd::has_avx512() {
        let (whole, rest) = indexes.as_chunks_mut();
        // SAFETY: the processor has those instructions.
        unsafe { gather_by_permutes(table, whole) };
        indexes = rest;
    }
    let far = if last < NEAR_ENTRIES { 0 } else { indexes.len().saturating_sub(ROWS_AHEAD) };
    for row in 0..far {
        ask_for(table.as_ptr().wrapping_add(indexes[row + ROWS_AHEAD] as usize));
        indexes[row] = table[last.min(indexes[row] as usize)];
    }
    indexes[far..].iter_mut().for_each(|index| *index = table[last.min(*index as usize)]);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn gather_by_permutes(table: &[u32], indexes: &mut [[u32; 16]]) {
    use std::arch::x86_64::*;
    let (mut padded, last) = ([0; PAGE_VALUES], _mm512_set1_epi32(table.len() as i32 - 1));
    padded[..table.len()].copy_from_slice(table);
    for sixteen in indexes.iter_mut().map(|it| it.as_mut_ptr().cast()) {
        // SAFETY: it points at sixteen numbers.
        unsafe {
            _mm512_storeu_si512(
                sixteen,
                crate::format::look_up(&padded, _mm512_min_epu32(_mm512_loadu_si512(sixteen), last)),
            )
        };
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn tables_of_every_size_give_their_entries() {
        for len in [1, 17, 256, 257, 5000] {
            let table = Vec::from_iter((0..len).map(|at| at * 3 + 1));
            let indexes = Vec::from_iter((0..1001).map(|row| row * 7919 % (len + 9)).chain([u32::MAX]).rev());
            let mut found = indexes.clone();
            super::gather(&table, &mut found);
            assert!(found.into_iter().eq(indexes.iter().map(|&index| index.min(len - 1) * 3 + 1)));
        }
    }
}
