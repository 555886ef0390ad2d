//! The deleted rows of one segment.
//!
//! A mask is a bitmap in chunks. A chunk without a deleted row takes no memory, and a later version shares the chunks
//! that it does not change. So a new version costs what it touches, however much has been deleted before.

use std::ops::Range;
use std::sync::Arc;

use ballpark_error::{Error, Result};

use crate::{Deleted, SegmentInfo};

const WORD_ROWS: u32 = u64::BITS;
const CHUNK_WORDS: usize = 128;
const CHUNK_ROWS: u32 = WORD_ROWS * CHUNK_WORDS as u32;

type Chunk = [u64; CHUNK_WORDS];

#[derive(Clone, Debug, Default)]
pub struct Mask {
    chunks: Vec<Option<Arc<Chunk>>>,
    deleted: Deleted,
}

impl Mask {
    /// Adds rows of this segment, in any order. Those that it has already count once.
    pub fn add(&mut self, segment: &SegmentInfo, rows: &[u32]) -> Result<()> {
        self.chunks.resize((segment.stored_rows as u32).div_ceil(CHUNK_ROWS) as usize, None);
        for &row in rows {
            if u64::from(row) >= segment.stored_rows {
                return Err(Error::bug(format!(
                    "a mask names row {row}, which segment {} lacks",
                    segment.id
                )));
            }
            if !self.contains(row) {
                let chunk = self.chunks[(row / CHUNK_ROWS) as usize].get_or_insert_with(|| [0; _].into());
                Arc::make_mut(chunk)[(row % CHUNK_ROWS / WORD_ROWS) as usize] |= 1 << (row % WORD_ROWS);
                self.deleted = self.deleted + Deleted::row(row);
            }
        }
        Ok(())
    }

    pub fn deleted(&self) -> Deleted {
        self.deleted
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.word(row / WORD_ROWS) >> (row % WORD_ROWS) & 1 == 1
    }

    /// In ascending order.
    pub fn rows(&self) -> impl Iterator<Item = u32> {
        self.rows_in(0..self.chunks.len() as u32 * CHUNK_ROWS)
    }

    /// Its rows that another mask of the same segment lacks, in ascending order. Chunks that the two share are not read.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u32> + 'a {
        let differs = |&at: &usize| match (&self.chunks[at], other.chunks.get(at)) {
            (Some(own), Some(Some(theirs))) => !Arc::ptr_eq(own, theirs),
            (own, _) => own.is_some(),
        };
        let changed = (0..self.chunks.len()).filter(differs).map(|at| at as u32 * CHUNK_ROWS);
        changed.flat_map(|first| self.rows_in(first..first + CHUNK_ROWS)).filter(|&row| !other.contains(row))
    }

    /// Of the memory that it holds, shared or not.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.chunks) + size_of::<Chunk>() * self.chunks.iter().flatten().count()
    }

    pub(crate) fn count_in(&self, rows: &Range<u32>) -> usize {
        words_of(rows).map(|(at, wanted)| (self.word(at) & wanted).count_ones() as usize).sum()
    }

    /// A bit for each row from the one that is returned, which is set if the row is live and in the range.
    pub(crate) fn live_bits(&self, rows: &Range<u32>) -> (u32, Vec<u64>) {
        (
            rows.start / WORD_ROWS * WORD_ROWS,
            words_of(rows).map(|(at, wanted)| !self.word(at) & wanted).collect(),
        )
    }

    pub fn rows_in(&self, rows: Range<u32>) -> impl Iterator<Item = u32> {
        words_of(&rows).flat_map(|(at, wanted)| rows_of(at, self.word(at) & wanted))
    }

    #[inline]
    fn word(&self, at: u32) -> u64 {
        match self.chunks.get(at as usize / CHUNK_WORDS) {
            Some(Some(chunk)) => chunk[at as usize % CHUNK_WORDS],
            _ => 0,
        }
    }
}

/// The number of each word that has some of these rows, and which of its bits they are.
#[inline]
fn words_of(&Range { start, end }: &Range<u32>) -> impl Iterator<Item = (u32, u64)> + use<> {
    let words = if start < end { start / WORD_ROWS..end.div_ceil(WORD_ROWS) } else { 0..0 };
    words.map(move |at| {
        let first = at * WORD_ROWS;
        (at, u64::MAX << start.saturating_sub(first) & u64::MAX >> (first + WORD_ROWS).saturating_sub(end))
    })
}

/// The rows that the set bits of a word stand for.
#[inline]
fn rows_of(at: u32, mut bits: u64) -> impl Iterator<Item = u32> {
    (0..bits.count_ones()).map(move |_| {
        let row = at * WORD_ROWS + bits.trailing_zeros();
        bits &= bits - 1;
        row
    })
}
