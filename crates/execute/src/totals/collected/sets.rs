//! The distinct values of each group, where those are texts, or integers of no known range.
//!
//! A short text that ends in digits, as most references do, is [numbered](word_of) so that successive ones are neighbours. Its
//! repeats are then found in a bitmap, like those of an id, and it travels in four bytes or less.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray};
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_memory::{afford, carry_on};
use ballpark_storage::{text_list, vectorized};
use hashbrown::HashSet;

use super::chunks::Chunks;
use super::section::{Form, Section, range_of, write_bitmap, write_list};
use crate::dictionary::key_integers;

/// Of a text that fits no word.
const NO_WORD: i64 = 0;
/// The bitmap that the groups share may always take so many bytes, and otherwise as many as all their values do.
const FREE_BITMAP_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct ValueSets {
    chunks: Chunks,
}

impl ValueSets {
    pub fn bytes(&self) -> usize {
        self.chunks.bytes()
    }

    pub fn grow(&mut self, groups: usize) {
        self.chunks.groups = groups;
    }

    /// Adds row `i` to the group `groups[i]`. The rows are values, or else the sets that [`Self::encoded`] gave.
    pub fn add(&mut self, rows: &ArrayRef, groups: &[u32]) -> Result<()> {
        match (rows.data_type(), rows.nulls()) {
            (DataType::LargeBinary, _) => self.chunks.add_sections(rows.as_binary().clone(), groups.into()),
            (DataType::Utf8View, _) => self.add_texts(rows.as_string_view(), groups)?,
            (_, None) => self.chunks.add_words(&key_integers(rows)?, groups, |_| true)?,
            (_, Some(nulls)) => {
                self.chunks.add_words(&key_integers(rows)?, groups, |row| nulls.is_valid(row))?
            }
        }
        if self.chunks.should_be_merged() { self.encoded().map(drop) } else { Ok(()) }
    }

    fn add_texts(&mut self, texts: &StringViewArray, groups: &[u32]) -> Result<()> {
        let mut words = Vec::from_iter(views_of(texts).iter().map(word_of));
        if let Some(nulls) = texts.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| words[row] = NO_WORD);
        }
        self.chunks.add_words(&words, groups, |row| words[row] != NO_WORD)?;
        if !words.contains(&NO_WORD) {
            return Ok(());
        }
        let others = (0..words.len()).filter(|&row| words[row] == NO_WORD && texts.is_valid(row));
        let (others, groups): (Vec<_>, Vec<_>) = others.map(|row| (texts.value(row), groups[row])).unzip();
        let mut list = Vec::new();
        self.chunks.add_items(&others, &groups, |texts, out| {
            list.clear();
            texts.iter().for_each(|text| text_list::append(text, &mut list));
            Section::of_texts(&list).write(out)
        })
    }

    /// Each group's set, for another node.
    pub fn encoded(&mut self) -> Result<ArrayRef> {
        let mut union = Union::for_values_of(self.bytes());
        Ok(Arc::new(self.chunks.merge(|sections, out| union.of(sections)?.write(out))?))
    }

    pub fn counts(&mut self) -> Result<ArrayRef> {
        let (mut union, mut counts) = (Union::for_values_of(self.bytes()), Vec::new());
        self.chunks.each_group(|sections| union.of(sections).map(|it| counts.push(it.count() as i64)))?;
        Ok(Arc::new(Int64Array::from(counts)))
    }
}

/// One group's values without repeats. It serves one group after another.
#[derive(Default)]
struct Union {
    /// Its words are in a bitmap from `least` on, or else listed.
    least: i64,
    bitmap: Vec<u64>,
    listed: Vec<i64>,
    texts: Vec<u8>,
    text_count: usize,
    /// All clear between two groups.
    seen: Vec<u64>,
    most_seen_bytes: usize,
}

impl Union {
    fn for_values_of(bytes: usize) -> Self {
        Self { most_seen_bytes: bytes.max(FREE_BITMAP_BYTES), ..Self::default() }
    }

    fn of(&mut self, sections: &mut [Section]) -> Result<&Self> {
        let of_words = itertools::partition(&mut *sections, |it| it.form != Form::Texts);
        let (words, texts) = sections.split_at(of_words);
        self.texts.clear();
        texts.iter().for_each(|section| self.texts.extend_from_slice(section.body));
        self.text_count = if texts.is_empty() { 0 } else { text_list::remove_repeats(&mut self.texts)? };
        self.bitmap.clear();
        self.listed.clear();
        let bytes: usize = words.iter().map(|section| section.body.len()).sum();
        let aligned =
            range_of(words).map(|(least, span)| (least & !63, (span + (least & 63) as usize) / 64 + 1));
        match aligned {
            Some((least, length)) if size_of::<u64>() * length <= bytes => self.mark(words, least, length)?,
            Some((least, length)) if size_of::<u64>() * length <= self.most_seen_bytes => {
                self.list_by_bitmap(words, least, length)
            }
            _ => self.list_by_hashing(words)?,
        }
        Ok(self)
    }

    fn mark(&mut self, sections: &[Section], least: i64, length: usize) -> Result<()> {
        self.least = least;
        self.bitmap.resize(length, 0);
        let bitmap = &mut self.bitmap[..];
        for section in sections {
            if section.form == Form::Bitmap {
                let ours = &mut bitmap[section.least.abs_diff(least) as usize / 64..][..section.numbers()];
                section.each_number(|nth, bits| ours[nth] |= bits);
            } else {
                section
                    .each_distance(least, |distance| bitmap[distance as usize / 64] |= 1 << (distance % 64));
            }
        }
        carry_on()
    }

    fn list_by_bitmap(&mut self, sections: &[Section], least: i64, length: usize) {
        self.seen.resize(length.max(self.seen.len()), 0);
        self.listed.resize(words_in(sections), 0);
        let (seen, listed, mut kept) = (&mut self.seen[..], &mut self.listed[..], 0);
        for section in sections {
            section.each_distance(least, |distance| {
                let (bits, bit) = (&mut seen[distance as usize / 64], 1 << (distance % 64));
                listed[kept] = least.wrapping_add_unsigned(distance);
                kept += usize::from(*bits & bit == 0);
                *bits |= bit;
            });
        }
        self.listed.truncate(kept);
        self.listed.iter().for_each(|word| seen[word.wrapping_sub(least) as usize / 64] = 0);
    }

    fn list_by_hashing(&mut self, sections: &[Section]) -> Result<()> {
        let words = words_in(sections);
        afford(3 * size_of::<i64>() * words)?;
        let mut seen = HashSet::with_capacity(words);
        for section in sections {
            carry_on()?;
            section.each_distance(0, |word| self.listed.extend(seen.insert(word).then_some(word as i64)));
        }
        Ok(())
    }

    fn count(&self) -> usize {
        let marked: usize = vectorized(
            #[inline(always)]
            || self.bitmap.iter().map(|bits| bits.count_ones() as usize).sum(),
        );
        marked + self.listed.len() + self.text_count
    }

    fn write(&self, out: &mut Vec<u8>) -> Result<()> {
        if !self.texts.is_empty() {
            Section::of_texts(&self.texts).write(out)?;
        }
        if self.bitmap.is_empty() {
            write_list(&self.listed, out)
        } else {
            write_bitmap(self.least, &self.bitmap, out)
        }
    }
}

/// Repeats included.
fn words_in(sections: &[Section]) -> usize {
    let mut words = 0;
    for section in sections {
        match section.form {
            Form::Bitmap => section.each_number(|_, bits| words += bits.count_ones() as usize),
            _ => words += section.numbers(),
        }
    }
    words
}

/// Each has four bytes with the length of its text, and then the text itself if that fits.
fn views_of(texts: &StringViewArray) -> &[[u8; 16]] {
    texts.views().inner().as_chunks().0
}

/// A word that no other text has, from Arrow's view of a text, or else [`NO_WORD`].
///
/// The text is cut into a stem and up to eight last digits. The word's top four bits say how many digits there are. The rest is
/// the stem's bytes behind a set bit, followed in decimal by the digits. So `A07` is 2 · 2⁶⁰ + 0x141 · 100 + 7.
#[inline(always)]
fn word_of(view: &[u8; 16]) -> i64 {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    let eight =
        |from: u32| u64::from_le_bytes(view[from as usize..][..8].try_into().expect("they are eight"));
    let length = eight(0) as u32;
    if !(1..=12).contains(&length) {
        return i64::from(length == 0);
    }
    // The last eight bytes, behind zeros if there are fewer. A digit becomes its value, and any other byte ten or more.
    let text = eight(4);
    let tail =
        if length < 8 { text << (64 - 8 * length) } else { eight(length - 4) } ^ (u64::from(b'0') * EACH);
    let not_digits = (((tail & (0x7f * EACH)) + 0x76 * EACH) | tail) & (0x80 * EACH);
    // The usual case has code of its own, with no shift or factor to work out.
    match not_digits {
        0 => joined((text, length), tail, 8),
        _ => joined((text, length), tail, not_digits.leading_zeros() / 8),
    }
}

/// The word of a text, from its first eight bytes and its last. So many of those are digits, and are given as their values.
#[inline(always)]
fn joined((text, length): (u64, u32), tail: u64, digits: u32) -> i64 {
    const POWERS: [u64; 9] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
    /// For each count of digits, the bytes of the longest stem that leaves them room in 60 bits.
    const LONGEST_STEM: [u32; 9] = [7, 6, 6, 6, 5, 5, 4, 4, 4];
    let stem_bytes = length - digits;
    if stem_bytes > LONGEST_STEM[digits as usize] {
        return NO_WORD;
    }
    // Neighbouring digits are joined into twos, fours and then all eight.
    let ones = tail & !u64::MAX.unbounded_shr(8 * digits);
    let twos = (ones.wrapping_mul(10) + (ones >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (twos.wrapping_mul(100) + (twos >> 16)) & 0x0000_ffff_0000_ffff;
    let number = (fours & 0xffff) * 10_000 + (fours >> 32);
    let mark = 1 << (8 * stem_bytes);
    let stem = mark | text & (mark - 1);
    (u64::from(digits) << 60 | (stem * POWERS[digits as usize] + number)) as i64
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option::weighted;
    use proptest::prelude::*;

    use super::*;

    fn word(text: &str) -> i64 {
        word_of(&views_of(&StringViewArray::from(vec![text]))[0])
    }

    /// Each task's rows are merged into the groups in the opposite order.
    fn check<T: Clone + Eq + std::hash::Hash>(
        tasks: Vec<Vec<(u32, Option<T>)>>,
        array: fn(Vec<Option<T>>) -> ArrayRef,
    ) {
        let (mut all, mut expected) = (ValueSets::default(), vec![HashSet::new(); 3]);
        all.grow(3);
        for rows in tasks {
            rows.iter().for_each(|(group, value)| expected[2 - *group as usize].extend(value.clone()));
            let ((groups, values), mut own): ((Vec<_>, _), _) =
                (rows.into_iter().unzip(), ValueSets::default());
            own.grow(3);
            own.add(&array(values), &groups).unwrap();
            all.add(&own.encoded().unwrap(), &[2, 1, 0]).unwrap();
        }
        let expected = Int64Array::from_iter_values(expected.iter().map(|set: &HashSet<T>| set.len() as i64));
        assert_eq!(all.counts().unwrap().as_primitive(), &expected);
        all.encoded().unwrap();
        assert_eq!(all.counts().unwrap().as_primitive(), &expected);
    }

    #[test]
    fn successive_references_are_neighbours() {
        assert_eq!(word("A07"), (2 << 60) + 0x141 * 100 + 7);
        assert_eq!(word("INV-20000000") - word("INV-19999999"), 1);
    }

    proptest! {
        #[test]
        fn a_word_gives_its_text_back(text in "[\\x00/0:é¹z]{0,8}[0-9]{0,10}") {
            let word = word(&text) as u64;
            if word != NO_WORD as u64 {
                let (digits, rest) = ((word >> 60) as u32, word << 4 >> 4);
                let (stem, number) = (rest / 10_u64.pow(digits), rest % 10_u64.pow(digits));
                let number = (10_u64.pow(digits) + number).to_string();
                let spelled = [&stem.to_le_bytes()[..stem.ilog2() as usize / 8], &number.as_bytes()[1..]].concat();
                prop_assert_eq!(spelled, text.as_bytes());
            }
        }

        #[test]
        fn texts_are_counted_once(tasks in vec(vec((0..3_u32, weighted(0.9, "(|A|a longer stem)[09]{0,3}")), 0..200), 0..4)) {
            check(tasks, |texts| Arc::new(StringViewArray::from(texts)));
        }

        #[test]
        fn integers_are_counted_once_however_they_are_spread(
            tasks in vec((0..4_usize, prop_oneof![Just(0), Just(9), 0..56], vec((0..3_u32, weighted(0.9, 0..200_i64)), 0..200)), 0..4),
        ) {
            let spread = |(start, shift, rows): (usize, i32, Vec<(u32, Option<i64>)>)| {
                let value = |it: i64| [0, -100, i64::MIN, i64::MAX - 199][start].wrapping_add(it << shift);
                rows.into_iter().map(|row| (row.0, row.1.map(value))).collect()
            };
            check(tasks.into_iter().map(spread).collect(), |values| Arc::new(Int64Array::from(values)));
        }
    }
}
