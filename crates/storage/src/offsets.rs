//! From the outcome of a test for each row to the offsets of the rows that passed.

use crate::vectorized;

pub(crate) fn offsets_where(tests: &[bool]) -> Vec<u32> {
    set_bits(&words_of(tests))
}

/// The last word is partly filled, or empty.
pub(crate) fn words_of(tests: &[bool]) -> Vec<u64> {
    let (words, rest) = bytemuck::cast_slice::<bool, u8>(tests).as_chunks::<64>();
    let last = rest.iter().rfold(0, |all, &bit| all << 1 | u64::from(bit));
    words.iter().map(word_of).chain([last]).collect()
}

/// Of bytes that are 0 or 1.
#[inline(always)]
pub(crate) fn word_of(tests: &[u8; 64]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has SSE2.
    let bits = |sixteen: &[u8; 16]| unsafe {
        use std::arch::x86_64::{_mm_movemask_epi8, _mm_slli_epi16};
        _mm_movemask_epi8(_mm_slli_epi16(bytemuck::cast(*sixteen), 7)) as u64
    };
    #[cfg(not(target_arch = "x86_64"))]
    let bits = |sixteen: &[u8; 16]| {
        // It gathers the low bit of each byte in the top byte.
        const GATHER: u64 = 0x0102_0408_1020_4080;
        let byte = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(GATHER) >> 56;
        sixteen.as_chunks().0.iter().rfold(0, |all, eight| all << 8 | byte(eight))
    };
    tests.as_chunks().0.iter().rfold(0, |all, sixteen| all << 16 | bits(sixteen))
}

/// For each byte, the places of its set bits.
static PLACES: [[u8; 8]; 256] = {
    let (mut places, mut at) = ([[0; 8]; 256], 0);
    while at < 256 * 8 {
        let (byte, bit): (usize, usize) = (at / 8, at % 8);
        if byte >> bit & 1 == 1 {
            places[byte][(byte & ((1 << bit) - 1)).count_ones() as usize] = bit as u8;
        }
        at += 1;
    }
    places
};

pub(crate) fn count_ones(words: &[u64]) -> usize {
    vectorized(
        #[inline(always)]
        || words.iter().fold(0, |count, word| count + word.count_ones() as usize),
    )
}

/// The offset of each set bit.
pub(crate) fn set_bits(words: &[u64]) -> Vec<u32> {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() {
        // SAFETY: the processor has those instructions.
        return unsafe { set_bits_by_compressing(words) };
    }
    set_bits_by_table(words)
}

/// The same, where a word has only a few. Four offsets are written at a time, and the next word overwrites the excess.
pub(crate) fn few_set_bits(words: &[u64]) -> Vec<u32> {
    let count = count_ones(words);
    if count > 4 * words.len() {
        return set_bits(words);
    }
    let mut offsets = vec![0; count + 4];
    vectorized(
        #[inline(always)]
        || {
            let mut len = 0;
            for (first, mut word) in (0_u32..).step_by(64).zip(words.iter().copied()) {
                let end = len + word.count_ones() as usize;
                loop {
                    for offset in &mut offsets[len..len + 4] {
                        *offset = first + word.trailing_zeros();
                        word &= word.wrapping_sub(1);
                    }
                    len = end.min(len + 4);
                    if word == 0 {
                        break;
                    }
                }
            }
        },
    );
    offsets.truncate(count);
    offsets
}

/// The values whose bits are set. No bit is set beyond the last value's.
pub(crate) fn kept(values: &[u32], words: &[u64]) -> Vec<u32> {
    #[cfg(target_arch = "x86_64")]
    if crate::simd::has_avx512() {
        // SAFETY: the processor has those instructions.
        return unsafe { kept_by_compressing(values, words) };
    }
    set_bits_by_table(words).into_iter().map(|offset| values[offset as usize]).collect()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
fn kept_by_compressing(values: &[u32], words: &[u64]) -> Vec<u32> {
    let ((whole, rest), mut last) = (values.as_chunks::<16>(), [0; 16]);
    last[..rest.len()].copy_from_slice(rest);
    // SAFETY: each load is of sixteen numbers.
    compressed(words, |nth| unsafe {
        std::arch::x86_64::_mm512_loadu_si512(whole.get(nth).unwrap_or(&last).as_ptr().cast())
    })
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
fn set_bits_by_compressing(words: &[u64]) -> Vec<u32> {
    use std::arch::x86_64::*;
    let first = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
    compressed(words, |nth| _mm512_add_epi32(first, _mm512_set1_epi32(16 * nth as i32)))
}

/// `values` gives the nth sixteen.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
#[inline]
fn compressed(words: &[u64], values: impl Fn(usize) -> std::arch::x86_64::__m512i) -> Vec<u32> {
    use std::arch::x86_64::*;
    let mut offsets: Vec<u32> = Vec::with_capacity(count_ones(words) + 16);
    let mut len = 0;
    for (nth, &sixteen) in bytemuck::cast_slice::<u64, u16>(words).iter().enumerate() {
        let places = values(nth);
        // SAFETY: there is room for sixteen more than all the set bits.
        unsafe {
            _mm512_storeu_si512(
                offsets.as_mut_ptr().add(len).cast(),
                _mm512_mask_compress_epi32(places, sixteen, places),
            )
        };
        len += sixteen.count_ones() as usize;
    }
    // SAFETY: each store began where the offsets before it ended.
    unsafe { offsets.set_len(len) };
    offsets
}

/// Each byte writes eight offsets, and the next overwrites the excess, so no branch depends on it.
fn set_bits_by_table(words: &[u64]) -> Vec<u32> {
    vectorized(
        #[inline(always)]
        || {
            let mut offsets = vec![0; count_ones(words) + 8];
            let mut len = 0;
            for (at, word) in words.iter().enumerate().filter(|(_, word)| **word != 0) {
                for (nth, byte) in word.to_le_bytes().into_iter().enumerate() {
                    let first = (64 * at + 8 * nth) as u32;
                    for (offset, place) in offsets[len..len + 8].iter_mut().zip(PLACES[usize::from(byte)]) {
                        *offset = first + u32::from(place);
                    }
                    len += byte.count_ones() as usize;
                }
            }
            offsets.truncate(len);
            offsets
        },
    )
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn both_ways_list_the_rows_that_passed(tests in vec(any::<bool>(), 0..300)) {
            let expected = Vec::from_iter((0..tests.len() as u32).filter(|&row| tests[row as usize]));
            prop_assert_eq!(&offsets_where(&tests), &expected);
            prop_assert_eq!(&kept(&Vec::from_iter(0..tests.len() as u32), &words_of(&tests)), &expected);
            prop_assert_eq!(&set_bits_by_table(&words_of(&tests)), &expected);
        }
    }
}
