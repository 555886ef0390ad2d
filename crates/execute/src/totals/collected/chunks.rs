//! The sections of all groups, in the chunks in which they were written or received.

use arrow::array::{Array, LargeBinaryArray};
use arrow::buffer::OffsetBuffer;
use ballpark_error::{Error, Result};
use ballpark_memory::{afford, carry_on};

use super::section::{Section, write_list};

/// Rows are sorted by group once there are so many, which a core's own cache holds, and so many for each group.
const LEAST_SORTED: usize = 16 << 10;
const SORTED_PER_GROUP: usize = 32;
/// Chunks are merged once they take so many times what the last merge left, and so much more.
const GROWTH: usize = 3;
const SLACK_BYTES: usize = 32 << 20;
/// A cancellation is noticed after about so many bytes of sections.
const BYTES_IN_A_STEP: usize = 1 << 20;

#[derive(Default)]
pub struct Chunks {
    pub groups: usize,
    chunks: Vec<Chunk>,
    /// The rows that are in no chunk yet.
    pending_groups: Vec<u32>,
    pending_words: Vec<i64>,
    chunk_bytes: usize,
    merged_bytes: usize,
}

struct Chunk {
    /// Each element is the sections of one of these groups.
    sections: LargeBinaryArray,
    groups: Vec<u32>,
}

impl Chunks {
    pub fn bytes(&self) -> usize {
        self.chunk_bytes + size_of_val(&*self.pending_groups) + size_of_val(&*self.pending_words)
    }

    pub fn should_be_merged(&self) -> bool {
        self.chunk_bytes > GROWTH * self.merged_bytes + SLACK_BYTES
    }

    /// Adds word `i` to the group `groups[i]`, if that row is kept.
    pub fn add_words(
        &mut self,
        words: &[i64],
        groups: &[u32],
        is_kept: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let mut kept = self.pending_words.len();
        self.pending_words.extend_from_slice(words);
        self.pending_groups.extend_from_slice(groups);
        if !(0..words.len()).all(&is_kept) {
            let (kept_words, kept_groups) = (&mut self.pending_words[..], &mut self.pending_groups[..]);
            for (row, (&word, &group)) in words.iter().zip(groups).enumerate() {
                (kept_words[kept], kept_groups[kept]) = (word, group);
                kept += usize::from(is_kept(row));
            }
            self.pending_words.truncate(kept);
            self.pending_groups.truncate(kept);
        }
        if self.pending_words.len() < LEAST_SORTED.max(SORTED_PER_GROUP * self.groups) {
            Ok(())
        } else {
            self.flush()
        }
    }

    /// Adds the sections of element `i` to the group `groups[i]`.
    pub fn add_sections(&mut self, sections: LargeBinaryArray, groups: Vec<u32>) {
        self.chunk_bytes +=
            sections.value_data().len() + (size_of::<i64>() + size_of::<u32>()) * sections.len();
        self.chunks.push(Chunk { sections, groups });
    }

    /// Adds the sections that `write` makes of each group's items. Item `i` is of the group `groups[i]`.
    pub fn add_items<T: Copy + Default>(
        &mut self,
        items: &[T],
        groups: &[u32],
        mut write: impl FnMut(&[T], &mut Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        if items.is_empty() {
            return Ok(());
        }
        let (starts, sorted) = by_group(groups.iter().copied(), items.iter().copied(), self.groups)?;
        let (mut bytes, mut ends, mut met) =
            (Vec::with_capacity(size_of_val(items) / 2), vec![0], Vec::new());
        for (group, range) in (0..).zip(starts.windows(2)).filter(|(_, range)| range[0] < range[1]) {
            write(&sorted[range[0]..range[1]], &mut bytes)?;
            ends.push(bytes.len() as i64);
            met.push(group);
        }
        self.add_sections(array_of(bytes, ends), met);
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let (mut words, mut groups) =
            (std::mem::take(&mut self.pending_words), std::mem::take(&mut self.pending_groups));
        self.add_items(&words, &groups, write_list)?;
        words.clear();
        groups.clear();
        (self.pending_words, self.pending_groups) = (words, groups);
        Ok(())
    }

    /// Gives `take` the sections of every group in turn.
    pub fn each_group(&mut self, mut take: impl FnMut(&mut [Section]) -> Result<()>) -> Result<()> {
        self.flush()?;
        let groups = self.chunks.iter().flat_map(|chunk| chunk.groups.iter().copied());
        let parts = self.chunks.iter().flat_map(|chunk| chunk.sections.iter().map(Option::unwrap_or_default));
        let (starts, parts) = by_group(groups, parts, self.groups)?;
        let (mut sections, mut unchecked) = (Vec::new(), 0);
        for range in starts.windows(2) {
            sections.clear();
            for mut bytes in parts[range[0]..range[1]].iter().copied() {
                unchecked += bytes.len();
                while !bytes.is_empty() {
                    sections.push(
                        Section::take(&mut bytes)
                            .ok_or_else(|| Error::bug("a group's values are malformed"))?,
                    );
                }
            }
            if unchecked > BYTES_IN_A_STEP {
                unchecked = 0;
                carry_on()?;
            }
            take(&mut sections)?;
        }
        Ok(())
    }

    /// Replaces each group's sections by what `merge` writes of them, and returns that.
    pub fn merge(
        &mut self,
        mut merge: impl FnMut(&mut [Section], &mut Vec<u8>) -> Result<()>,
    ) -> Result<LargeBinaryArray> {
        self.flush()?;
        afford(self.chunk_bytes)?;
        let (mut bytes, mut ends) = (Vec::with_capacity(self.chunk_bytes), vec![0]);
        self.each_group(|sections| merge(sections, &mut bytes).map(|()| ends.push(bytes.len() as i64)))?;
        if bytes.len() < bytes.capacity() / 2 {
            bytes.shrink_to_fit();
        }
        let merged = array_of(bytes, ends);
        (self.chunks, self.chunk_bytes) = (Vec::new(), 0);
        self.add_sections(merged.clone(), (0..self.groups as u32).collect());
        self.merged_bytes = self.chunk_bytes;
        Ok(merged)
    }
}

fn array_of(bytes: Vec<u8>, ends: Vec<i64>) -> LargeBinaryArray {
    LargeBinaryArray::new(OffsetBuffer::new(ends.into()), bytes.into(), None)
}

/// A counting sort of items by their groups, of which there are `count`. Returns where each group begins and the last one ends,
/// and the items.
fn by_group<T: Copy + Default>(
    groups: impl Iterator<Item = u32> + Clone,
    items: impl Iterator<Item = T>,
    count: usize,
) -> Result<(Vec<usize>, Vec<T>)> {
    let mut starts = vec![0; count + 1];
    let next = &mut starts[1..];
    groups.clone().for_each(|group| next[group as usize] += 1);
    let total = next.iter_mut().fold(0, |start, length| start + std::mem::replace(length, start));
    afford(2 * total * size_of::<T>())?;
    let mut sorted = vec![T::default(); total];
    for (group, item) in groups.zip(items) {
        let place = &mut next[group as usize];
        sorted[*place] = item;
        *place += 1;
    }
    Ok((starts, sorted))
}
