//! Picks the rows that a filter has left out of an unpacked page.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

use super::PAGE_VALUES;

/// Rows are picked so many at a time.
#[cfg(target_arch = "x86_64")]
const LANES: usize = 16;

pub(super) type Validity = [u8; PAGE_VALUES / 8];

/// What has been picked of one page. Beyond the number that [`Self::pick`] gives, it holds arbitrary values.
pub(super) struct Picked {
    pub values: [u32; PAGE_VALUES],
    /// Only of a page that has NULLs.
    pub validity: Validity,
}

impl Picked {
    /// Takes the first of these ascending indexes, and as many more as are on the same page and fit. Returns their number.
    #[inline(always)]
    pub fn pick(&mut self, page: &[u32; PAGE_VALUES], validity: Option<&Validity>, list: &[u32]) -> usize {
        let list = &list[..list.len().min(PAGE_VALUES)];
        #[cfg(target_arch = "x86_64")]
        if crate::simd::has_avx512() {
            // SAFETY: the processor has those instructions.
            return unsafe { self.pick_by_permutes(page, validity, list) };
        }
        self.pick_one_by_one(page, validity, list)
    }

    fn pick_one_by_one(
        &mut self,
        page: &[u32; PAGE_VALUES],
        validity: Option<&Validity>,
        list: &[u32],
    ) -> usize {
        let here = super::numbers::by_page(list).next().unwrap_or_default();
        for (value, &index) in self.values.iter_mut().zip(here) {
            *value = page[index as usize % PAGE_VALUES];
        }
        if let Some(validity) = validity {
            let bit = |index: u32| validity[index as usize % PAGE_VALUES / 8] >> (index % 8) & 1;
            for (byte, eight) in self.validity.iter_mut().zip(here.chunks(8)) {
                *byte = eight.iter().rfold(0, |byte, &index| byte << 1 | bit(index));
            }
        }
        here.len()
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512f,avx512bw,avx512vl,bmi2,popcnt")]
    fn pick_by_permutes(
        &mut self,
        page: &[u32; PAGE_VALUES],
        validity: Option<&Validity>,
        list: &[u32],
    ) -> usize {
        let validity = validity.map(|bits| _mm512_zextsi256_si512(bytemuck::cast(*bits)));
        let (last, mut count) = (_mm512_set1_epi32((list[0] | (PAGE_VALUES as u32 - 1)) as i32), 0);
        let places = self.values.as_chunks_mut::<LANES>().0.iter_mut().zip(self.validity.as_chunks_mut().0);
        // Where most rows are left, sixteen of them lie within two registers. Elsewhere that test would often be mispredicted.
        let is_dense = (list[list.len() - 1] - list[0]) as usize <= list.len() * 3 / 2;
        for (some, (values, are_valid)) in list.chunks(LANES).zip(places) {
            let listed = _bzhi_u32(!0, some.len() as u32) as u16;
            // SAFETY: the mask selects just the indexes of `some`.
            let indexes = unsafe { _mm512_maskz_loadu_epi32(listed, some.as_ptr().cast()) };
            let first = (some[0] as usize % PAGE_VALUES).min(PAGE_VALUES - 2 * LANES);
            let picked = match is_dense && some[some.len() - 1] - some[0] < 2 * LANES as u32 {
                // SAFETY: so many values from `first` on are all in the page.
                true => unsafe {
                    let [low, high] =
                        [first, first + LANES].map(|at| _mm512_loadu_si512(page.as_ptr().add(at).cast()));
                    _mm512_permutex2var_epi32(
                        low,
                        _mm512_sub_epi32(indexes, _mm512_set1_epi32(first as i32)),
                        high,
                    )
                },
                false => look_up(page, indexes),
            };
            // SAFETY: `values` has sixteen numbers.
            unsafe { _mm512_storeu_si512(values.as_mut_ptr().cast(), picked) };
            if let Some(validity) = validity {
                let words = _mm512_and_si512(_mm512_srli_epi32(indexes, 5), _mm512_set1_epi32(7));
                let bits = _mm512_rorv_epi32(_mm512_permutexvar_epi32(words, validity), indexes);
                *are_valid = _mm512_test_epi32_mask(bits, _mm512_set1_epi32(1)).to_le_bytes();
            }
            let here = _mm512_mask_cmple_epu32_mask(listed, indexes, last);
            if here != u16::MAX {
                return count + here.trailing_ones() as usize;
            }
            count += LANES;
        }
        count
    }
}

/// The entries at the low eight bits of sixteen indexes. The table fits in sixteen registers. Each pair of them gives its
/// answer for the low five bits, and the next three choose among those answers.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
#[inline]
pub(crate) fn look_up(table: &[u32; PAGE_VALUES], indexes: __m512i) -> __m512i {
    // SAFETY: each of the sixteen parts has sixteen numbers.
    let part = |at: usize| unsafe { _mm512_loadu_si512(table.as_chunks::<LANES>().0[at].as_ptr().cast()) };
    let has = |bit| _mm512_test_epi32_mask(indexes, _mm512_set1_epi32(bit));
    let of_32 = |at| _mm512_permutex2var_epi32(part(at), indexes, part(at + 1));
    let of_64 = |at| _mm512_mask_blend_epi32(has(32), of_32(at), of_32(at + 2));
    let of_128 = |at| _mm512_mask_blend_epi32(has(64), of_64(at), of_64(at + 4));
    _mm512_mask_blend_epi32(has(128), of_128(0), of_128(8))
}

#[cfg(test)]
mod tests {
    use arrow::util::bit_util::get_bit;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn both_ways_pick_the_first_pages_values(mut list in vec(256..600_u32, 1..500), validity: Validity) {
            list.sort_unstable();
            let page = std::array::from_fn(|_| rand::random());
            let here = Vec::from_iter(list.iter().take_while(|&index| index / 256 == list[0] / 256).take(256));
            for pick in [Picked::pick, Picked::pick_one_by_one] {
                let mut picked = Picked { values: [0; PAGE_VALUES], validity: [0; _] };
                prop_assert_eq!(pick(&mut picked, &page, Some(&validity), &list[..list.len().min(256)]), here.len());
                for (at, slot) in here.iter().map(|&&index| index as usize % 256).enumerate() {
                    prop_assert_eq!(picked.values[at], page[slot]);
                    prop_assert_eq!(get_bit(&picked.validity, at), get_bit(&validity, slot));
                }
            }
        }
    }
}
