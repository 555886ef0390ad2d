//! Texts end to end in one buffer, each behind its length, for counting the distinct ones.

use std::hash::BuildHasher;

use ballpark_error::Result;
use hashbrown::DefaultHashBuilder;

/// A hash table has so many slots for each text.
const TABLE_OVERHEAD: usize = 2;
/// A cancellation is noticed after at most so many texts.
const TEXTS_BETWEEN_CHECKS: usize = 1 << 16;
/// A text follows one byte with its length, or else this byte and eight with its length.
const LONG_TEXT: u8 = u8::MAX;

pub fn append(text: &str, bytes: &mut Vec<u8>) {
    if text.len() < usize::from(LONG_TEXT) {
        bytes.push(text.len() as u8);
    } else {
        bytes.push(LONG_TEXT);
        bytes.extend_from_slice(&(text.len() as u64).to_le_bytes());
    }
    bytes.extend_from_slice(text.as_bytes());
}

/// The text that begins at `start`, with its length before it.
fn text_at(bytes: &[u8], start: usize) -> &[u8] {
    let length = match bytes[start] {
        LONG_TEXT => size_of::<u64>() + u64::from_le_bytes(bytes[start + 1..].as_chunks().0[0]) as usize,
        short => usize::from(short),
    };
    &bytes[start..=start + length]
}

/// Returns how many texts are left.
///
/// A long list's table is in no cache. So all the hashes are worked out first, and each slot is asked for ahead. A slot has
/// some bits of its text's hash beside the text's place, so that other texts are seldom looked at.
pub fn remove_repeats(bytes: &mut Vec<u8>) -> Result<usize> {
    const PLACE: u64 = (1 << 44) - 1;
    const TEXTS_AHEAD: usize = 16;
    let (hasher, mut hashes, mut start) = (DefaultHashBuilder::default(), Vec::new(), 0);
    while start < bytes.len() {
        if hashes.len().is_multiple_of(TEXTS_BETWEEN_CHECKS) {
            ballpark_memory::afford(size_of::<u64>() * TEXTS_BETWEEN_CHECKS.min(bytes.len()))?;
        }
        let text = text_at(bytes, start);
        hashes.push(hasher.hash_one(text));
        start += text.len();
    }
    ballpark_memory::afford(TABLE_OVERHEAD * size_of_val(&*hashes))?;
    // Zero is a free slot, and any other has one more than the place of its text.
    let mut slots = vec![0_u64; TABLE_OVERHEAD * hashes.len()];
    let (size, mut start, mut kept, mut count) = (slots.len(), 0, 0, 0);
    let slot_of = |hash: u64| ((u128::from(hash & PLACE) * size as u128) >> PLACE.count_ones()) as usize;
    for (nth, &hash) in hashes.iter().enumerate() {
        if nth.is_multiple_of(TEXTS_BETWEEN_CHECKS) {
            ballpark_memory::carry_on()?;
        }
        if let Some(&later) = hashes.get(nth + TEXTS_AHEAD) {
            crate::ask_for(&slots[slot_of(later)]);
        }
        let (text, mut slot) = (text_at(bytes, start), slot_of(hash));
        let holds_it =
            |held: u64| (held ^ hash) <= PLACE && text_at(bytes, (held & PLACE) as usize - 1) == text;
        while slots[slot] != 0 && !holds_it(slots[slot]) {
            slot = if slot + 1 == size { 0 } else { slot + 1 };
        }
        let length = text.len();
        if slots[slot] == 0 {
            slots[slot] = hash & !PLACE | (kept as u64 + 1);
            if kept < start {
                bytes.copy_within(start..start + length, kept);
            }
            (kept, count) = (kept + length, count + 1);
        }
        start += length;
    }
    bytes.truncate(kept);
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_text_is_kept_once_in_the_order_of_its_first_row() {
        let text = |nth: usize| "x".repeat(nth % 300) + &(nth / 300).to_string()[usize::from(nth == 0)..];
        let (mut bytes, mut expected) = (Vec::new(), Vec::new());
        (0..5000).flat_map(|nth| [nth, nth / 2]).for_each(|nth| append(&text(nth), &mut bytes));
        (0..5000).for_each(|nth| append(&text(nth), &mut expected));
        assert_eq!(remove_repeats(&mut bytes).unwrap(), 5000);
        assert!(bytes == expected);
        assert_eq!(remove_repeats(&mut Vec::new()).unwrap(), 0);
    }
}
