//! Partial aggregation and indexing of one side in a single pass, at its owner.
//!
//! A row costs one lookup of its join key, in an array or a hash table, and the same one then serves the other side's probes.

use std::sync::Arc;

use ballpark_error::Result;
use ballpark_plan::{Polynomial, Side};
use ballpark_sql::Scalar;

use super::Shuffle;
use super::cells::Deal;
use super::entries::{Entries, Prefix};
use crate::dictionary::Dictionary;
use crate::frame::Frame;
use crate::join::{Index, Runs};

/// A hash table begins with room for no more keys than this, since millions of rows may have few.
const MOST_EXPECTED_KEYS: usize = 250_000;
/// An array takes the place of a hash table if it has no more places than this for each row. It is then the smaller.
const MOST_PLACES_OF_A_ROW: usize = 8;

pub(super) struct FoldedSide<'a> {
    shuffle: Shuffle<'a>,
    side: Side,
    deal: Option<Deal>,
    keys: Dictionary,
    entries: Entries<'a>,
}

impl<'a> FoldedSide<'a> {
    /// `shape` is that of a fold which merges the side's rows further. It is likely to get so many `rows`, or entries if
    /// those are limited.
    pub fn new(
        shuffle: Shuffle<'a>,
        (side, deal): (Side, Option<Deal>),
        shape: (Vec<Scalar>, Vec<Polynomial>),
        keeps_classes: bool,
        rows: usize,
    ) -> Self {
        let expected = (rows / 2).min(MOST_EXPECTED_KEYS);
        let places =
            shuffle.cells().zip(deal).map(|(cells, deal)| deal.place(cells.count() as u32) as usize + 1);
        let keys = match places {
            Some(places) if places <= MOST_PLACES_OF_A_ROW * rows => Dictionary::direct(places),
            Some(_) => Dictionary::new(1, expected),
            None => Dictionary::new(shuffle.keys(side).len(), expected),
        };
        Self { shuffle, side, deal, keys, entries: Entries::new(shuffle, side, shape, keeps_classes) }
    }

    pub fn entries(&self) -> usize {
        self.entries.keys().len()
    }

    pub fn add(&mut self, frame: &Frame) -> Result<()> {
        let ids = self.keys.intern(&self.shuffle.indexed_keys(self.side, frame, self.deal)?, frame.rows())?;
        self.entries.add(frame, &ids, self.keys.len())
    }

    /// The rows that have been added so far.
    pub fn prefix(&self) -> Prefix {
        self.entries.prefix()
    }

    /// An index of each prefix. They share their keys' ids.
    pub fn into_indexes(self, prefixes: Vec<Prefix>) -> Result<Vec<Index>> {
        let keys = Arc::new(self.keys);
        let index = |prefix: Prefix| {
            (self.shuffle.stop)()?;
            let (runs, order) = Runs::of(&self.entries.keys()[..prefix.entries], keys.len());
            Ok(Index::of_side(self.side, self.entries.rows(&prefix, order)?, keys.clone(), runs))
        };
        prefixes.into_iter().map(index).collect()
    }
}
