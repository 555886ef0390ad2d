//! The values of a window's frame, in order.
//!
//! A percentile moves by about as many ranks as rows enter and leave the frame, so it is sought from where it last was.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::multiset::Key;

#[derive(Debug, Default)]
pub struct Ranked<K> {
    counts: BTreeMap<K, u64>,
    /// Whether a value has one rank, however often it is there.
    is_distinct: bool,
    pub rows: u64,
    /// The value that was selected last, which may since have left, and the rows that are less.
    cursor: K,
    rows_below: u64,
}

impl<K: Key> Ranked<K> {
    pub fn new(is_distinct: bool) -> Self {
        Self { is_distinct, ..Self::default() }
    }

    fn ranks_of(&self, count: u64) -> u64 {
        if self.is_distinct { count.min(1) } else { count }
    }

    pub fn insert(&mut self, value: K, count: u64) {
        let kept = self.counts.entry(value).or_default();
        let before = std::mem::replace(kept, *kept + count);
        let ranks = self.ranks_of(before + count) - self.ranks_of(before);
        self.rows += ranks;
        self.rows_below += if value < self.cursor { ranks } else { 0 };
    }

    pub fn remove(&mut self, value: K) {
        let Entry::Occupied(mut kept) = self.counts.entry(value) else { return };
        let before = if *kept.get() == 1 { kept.remove() } else { kept.insert(kept.get() - 1) };
        let ranks = self.ranks_of(before) - self.ranks_of(before - 1);
        self.rows -= ranks;
        self.rows_below -= if value < self.cursor { ranks } else { 0 };
    }

    /// The rank counts from zero, and is less than the rows.
    pub fn select(&mut self, rank: u64) -> K {
        let (mut cursor, mut below) = (self.cursor, self.rows_below);
        for (&value, &count) in self.counts.range(..cursor).rev() {
            if below <= rank {
                break;
            }
            (cursor, below) = (value, below - self.ranks_of(count));
        }
        for (&value, &count) in self.counts.range(cursor..) {
            cursor = value;
            if rank < below + self.ranks_of(count) {
                break;
            }
            below += self.ranks_of(count);
        }
        (self.cursor, self.rows_below) = (cursor, below);
        cursor
    }

    /// The tree's nodes are at least half full.
    pub fn allocated_bytes(&self) -> usize {
        2 * self.counts.len() * size_of::<(K, u64)>()
    }
}
