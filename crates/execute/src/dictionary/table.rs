//! A hash table from keys of a few words to ids.

use std::hint::select_unpredictable;

use super::{ABSENT, next};

/// A small table is mostly asked for keys that it lacks, and the emptier it is the sooner it says so.
const LEAST_SLOTS: usize = 8 << 10;
/// So many keys are probed before any of them is searched for, which leaves their entries in the nearest cache.
pub const BLOCK_ROWS: usize = 256;

/// Open addressing. Slots are small and at most a quarter full, so that they stay in cache and the first one
/// looked at nearly always decides.
#[derive(Debug, Default)]
pub struct Table {
    /// How many keys to make room for at once.
    pub expected: usize,
    /// Indexes into `entries`. Zero is a free slot.
    slots: Vec<u32>,
    /// Each is an id followed by its key. The first stands for no key, and its id is [`ABSENT`].
    entries: Vec<u64>,
    len: usize,
}

impl Table {
    pub fn expecting(keys: usize) -> Self {
        Self { expected: keys, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.slots) + size_of_val(&*self.entries)
    }

    /// The slot that holds `key`, or else the free one where it belongs, and the id that it leads to.
    #[inline(always)]
    fn seek(&self, key: &[u64]) -> (usize, u32) {
        let (stride, mask) = (key.len() + 1, self.slots.len() - 1);
        let mut slot = hash(key) as usize & mask;
        loop {
            let held = self.slots[slot] as usize;
            let entry = &self.entries[held * stride..][..stride];
            if (held == 0) | entry[1..].iter().zip(key).fold(true, |same, (a, b)| same & (a == b)) {
                return (slot, entry[0] as u32);
            }
            slot = (slot + 1) & mask;
        }
    }

    /// The id of each of at most [`BLOCK_ROWS`] keys that lies in the first slot it hashes to, as most do, and [`ABSENT`]
    /// for the rest. With no branch that waits on memory, the cache misses overlap, where a search would take one after another.
    #[inline(always)]
    pub fn probe<const N: usize>(&self, words: [&[u64]; N], ids: &mut [u32]) {
        if self.len == 0 {
            return ids.fill(ABSENT);
        }
        let (words, mask) = (words.map(|words| &words[..ids.len()]), self.slots.len() - 1);
        for (row, held) in ids.iter_mut().enumerate() {
            *held = self.slots[hash(&words.map(|words| words[row])) as usize & mask];
        }
        for (row, id) in ids.iter_mut().enumerate() {
            let entry = &self.entries[*id as usize * (N + 1)..][..N + 1];
            let is_same = (0..N).fold(true, |is_same, at| is_same & (entry[at + 1] == words[at][row]));
            *id = select_unpredictable(is_same, entry[0] as u32, ABSENT);
        }
    }

    #[inline(always)]
    pub fn find(&self, key: &[u64]) -> u32 {
        if self.len == 0 { ABSENT } else { self.seek(key).1 }
    }

    #[inline(always)]
    pub fn intern(&mut self, key: &[u64], ids: &mut u32) -> u32 {
        if 4 * self.len >= self.slots.len() {
            self.grow(key.len());
        }
        let (slot, mut id) = self.seek(key);
        if id == ABSENT {
            (id, self.len) = (next(ids), self.len + 1);
            self.slots[slot] = self.len as u32;
            self.entries.push(id.into());
            self.entries.extend_from_slice(key);
        }
        id
    }

    #[cold]
    fn grow(&mut self, width: usize) {
        let (stride, keys) = (width + 1, (2 * self.len).max(self.expected + 1).max(256));
        self.slots = vec![0; (4 * keys).max(LEAST_SLOTS).next_power_of_two()];
        self.entries.resize(self.entries.len().max(stride), ABSENT.into());
        self.entries.reserve((keys - self.len) * stride);
        let mask = self.slots.len() - 1;
        for (held, entry) in (0..).zip(self.entries.chunks(stride)).skip(1) {
            let mut slot = hash(&entry[1..]) as usize & mask;
            while self.slots[slot] != 0 {
                slot = (slot + 1) & mask;
            }
            self.slots[slot] = held;
        }
    }
}

#[inline(always)]
pub fn hash(key: &[u64]) -> u64 {
    key.iter().fold(0x243f_6a88_85a3_08d3, |hash: u64, word| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    })
}
