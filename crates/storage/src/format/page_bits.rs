//! Rows of which a page has many, as a bit for each row of each of their pages.
//!
//! A join's flag or a wide filter leaves most rows, and every column would then pick those by their numbers. With bits, a page's
//! values are *compressed* a register at a time, with no branch that depends on which are left.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;
use std::ops::Range;

use bytemuck::Pod;

use super::PAGE_VALUES;

/// With fewer rows on an average page, picking them by their numbers is quicker.
const LEAST_ROWS_A_PAGE: usize = 32;
/// The bytes of a register. Compressing may write so many beyond the values that it keeps.
const REGISTER: usize = 64;
/// The processor stops fetching ahead at the end of each 4 KB, so an array is asked for so many bytes ahead.
const BYTES_AHEAD: usize = 2048;
/// The room that a vector needs beyond the values that are appended to it, if it is not to be moved.
pub(crate) const SPARE_VALUES: usize = PAGE_VALUES + REGISTER;

/// A bit for each row of a page.
pub type PageWords = [u64; PAGE_VALUES / 64];

pub(crate) struct PageBits {
    /// Each page that has a row, in order, with its first index.
    pub pages: Vec<(u32, PageWords)>,
}

impl PageBits {
    /// Whether so many rows on so many pages are quicker to read by their bits, on this processor.
    pub fn pay(rows: usize, pages: usize) -> bool {
        rows >= LEAST_ROWS_A_PAGE * pages.max(1) && can_compress()
    }

    /// The ranges ascend, and do not overlap.
    pub fn of(ranges: &[Range<u32>]) -> Self {
        let mut pages: Vec<(u32, PageWords)> = Vec::new();
        for &Range { mut start, end } in ranges {
            while start < end {
                let (first, last) = (start - start % PAGE_VALUES as u32, (end - 1).min(start | 63));
                if pages.last().is_none_or(|page| page.0 != first) {
                    pages.push((first, PageWords::default()));
                }
                let (_, words) = pages.last_mut().expect("it has this page");
                words[(start - first) as usize / 64] |=
                    u64::MAX << (start % 64) & u64::MAX >> (63 - last % 64);
                start = last + 1;
            }
        }
        Self { pages }
    }

    /// `None` if an index repeats.
    pub fn of_list(list: &[u32]) -> Option<Self> {
        let page = |here: &[u32]| {
            let mut words = PageWords::default();
            here.iter().for_each(|&index| words[index as usize % PAGE_VALUES / 64] |= 1 << (index % 64));
            (here[0] - here[0] % PAGE_VALUES as u32, words)
        };
        list.is_sorted_by(|a, b| a < b)
            .then(|| Self { pages: super::numbers::by_page(list).map(page).collect() })
    }

    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    /// Those that a filter keeps, which has one bit for each of them.
    pub fn kept(&self, filter: &[u64]) -> Self {
        let (mut pages, mut done) = (Vec::with_capacity(self.pages.len()), 0);
        let word = |at: usize| u128::from(filter.get(at).copied().unwrap_or(0));
        crate::vectorized(
            #[inline(always)]
            || {
                for &(first, mut words) in &self.pages {
                    for rows in &mut words {
                        let verdicts = (word(done / 64 + 1) << 64 | word(done / 64)) >> (done % 64);
                        done += rows.count_ones() as usize;
                        *rows = deposit(verdicts as u64, *rows);
                    }
                    pages.extend((words != PageWords::default()).then_some((first, words)));
                }
            },
        );
        Self { pages }
    }

    /// The indexes of its rows, which are so many.
    pub fn list(&self, rows: usize) -> Vec<u32> {
        let mut list = Vec::with_capacity(rows + SPARE_VALUES);
        crate::vectorized(
            #[inline(always)]
            || {
                let mut indexes = [0; PAGE_VALUES];
                for (first, words) in &self.pages {
                    (0..PAGE_VALUES).for_each(|slot| indexes[slot] = first + slot as u32);
                    append(&indexes, words, &mut list);
                }
            },
        );
        list
    }

    /// Appends its rows' values, of an array that has one for every row.
    pub fn pick<T: Pod>(&self, values: &[T], picked: &mut Vec<T>) {
        for (first, words) in &self.pages {
            let page = &values[*first as usize..];
            for line in 0..PAGE_VALUES * size_of::<T>() / REGISTER {
                crate::ask_for(page.as_ptr().wrapping_byte_add(BYTES_AHEAD + line * REGISTER));
            }
            match page.first_chunk() {
                Some(whole) => append(whole, words, picked),
                None => picked.extend(slots(words).map(|slot| page[slot])),
            }
        }
    }
}

/// The place of each set bit.
pub fn slots(words: &PageWords) -> impl Iterator<Item = usize> {
    arrow::util::bit_iterator::BitIndexIterator::new(bytemuck::bytes_of(words), 0, PAGE_VALUES)
}

/// Appends those of a page's values whose bits are set.
#[inline(always)]
pub(super) fn append<T: Pod>(page: &[T; PAGE_VALUES], words: &PageWords, out: &mut Vec<T>) {
    out.reserve(SPARE_VALUES);
    #[cfg(target_arch = "x86_64")]
    if matches!(size_of::<T>(), 1 | 2 | 4 | 8) && can_compress() {
        // SAFETY: the processor has those instructions, and just so many values are written at the start of the spare room.
        return unsafe {
            let count =
                compress(page, words, out.spare_capacity_mut().first_chunk_mut().expect("it has room"));
            out.set_len(out.len() + count);
        };
    }
    out.extend(slots(words).map(|slot| page[slot]));
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
fn compress<T: Pod>(
    page: &[T; PAGE_VALUES],
    words: &PageWords,
    out: &mut [std::mem::MaybeUninit<T>; SPARE_VALUES],
) -> usize {
    let (lanes, mut count) = (REGISTER / size_of::<T>(), 0);
    for first in (0..PAGE_VALUES).step_by(lanes) {
        let bits = words[first / 64] >> (first % 64) & u64::MAX >> (64 - lanes);
        // SAFETY: the page has a whole register from `first` on, and `out` has one after as many values as a page has.
        unsafe {
            let values = _mm512_loadu_si512(page.as_ptr().add(first).cast());
            // Merging into the source spares some processors a wait for the register's last value.
            let kept = match size_of::<T>() {
                1 => _mm512_mask_compress_epi8(values, bits, values),
                2 => _mm512_mask_compress_epi16(values, bits as u32, values),
                4 => _mm512_mask_compress_epi32(values, bits as u16, values),
                _ => _mm512_mask_compress_epi64(values, bits as u8, values),
            };
            _mm512_storeu_si512(out.as_mut_ptr().add(count).cast(), kept);
        }
        count += bits.count_ones() as usize;
    }
    count
}

/// Spreads the low bits of `bits` over the set bits of `places`.
#[inline(always)]
fn deposit(mut bits: u64, mut places: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if can_compress() {
        // SAFETY: the processor has that instruction.
        return unsafe { _pdep_u64(bits, places) };
    }
    let mut spread = 0;
    while places != 0 {
        spread |= (bits & 1) << places.trailing_zeros();
        (bits, places) = (bits >> 1, places & (places - 1));
    }
    spread
}

/// The other way about.
#[inline(always)]
pub(super) fn extract(bits: u64, places: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if can_compress() {
        // SAFETY: the processor has that instruction.
        return unsafe { _pext_u64(bits, places) };
    }
    (0..64).filter(|at| places >> at & 1 == 1).rfold(0, |packed, at| packed << 1 | bits >> at & 1)
}

#[inline(always)]
fn can_compress() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512vbmi2") && crate::simd::has_avx512();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::format::Selection;
    use crate::offsets::words_of;

    fn assert_picks<T: Pod + PartialEq>(bits: &PageBits, rows: &[u32], value: fn(u32) -> T) {
        let (values, mut picked) =
            (Vec::from_iter((0..rows.last().map_or(0, |last| last + 1)).map(value)), Vec::new());
        bits.pick(&values, &mut picked);
        assert!(picked.into_iter().eq(rows.iter().copied().map(value)));
    }

    proptest! {
        #[test]
        fn it_has_the_rows_that_filters_leave_of_some_ranges(
            ranges in vec((0..5000_u32, 0..700_u32), 0..8), shares in vec(0.0..=1.0, 0..3),
        ) {
            let all = Selection::union(ranges.into_iter().map(|(start, len)| start..start + len).collect());
            let Selection::Ranges(ranges) = &all else { unreachable!() };
            let (mut bits, mut rows) = (PageBits::of(ranges), Vec::from_iter(all.iter()));
            for share in shares {
                let passes = Vec::from_iter(rows.iter().map(|_| rand::random_bool(share)));
                bits = bits.kept(&words_of(&passes));
                rows = rows.into_iter().zip(passes).filter_map(|(row, passes)| passes.then_some(row)).collect();
            }
            prop_assert_eq!(&bits.list(rows.len()), &rows);
            assert_picks(&bits, &rows, |row| (row * 7) as u8);
            assert_picks(&bits, &rows, |row| row as u16);
            assert_picks(&bits, &rows, |row| !u64::from(row));
            assert_picks(&bits, &rows, u128::from);
        }
    }
}
