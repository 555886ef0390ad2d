//! An immutable file of rows sorted by position, mapped so that the nodes of one host share its pages.
//!
//! Opening one reads only its footer. Every page is checked when it is read, however often that is, because
//! the kernel may have dropped it and fetched it again from a disk that has since gone bad.

use std::hash::Hash;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use ballpark_error::{Error, Result};
use bytes::Bytes;
use hashbrown::HashMap;
use parking_lot::Mutex;

use super::mapped::Mapped;
use super::permutation::DealtMasks;
use crate::format::{Footer, Runs};
use crate::keys::{Counted, Roll, Rolls};
use crate::paging::Contents;
use crate::{ColumnMap, PartitionId, Position};

/// The fewest and the most seeks of one kind that a file remembers. Between those it is one for so many rows.
const REMEMBERED_SEEKS: (usize, usize) = (16, 896);
const ROWS_FOR_A_SEEK: usize = 32;
/// For one of each kind, with the spare room of their tables.
const BYTES_FOR_SEEKS: usize = 40;

/// What all the views of one file share.
pub(super) struct SegmentFile {
    pub contents: Contents,
    pub footer: Footer,
    pub rolls: Rolls,
    /// It has the positions of the file's [dealt](super::dealt) views, and no column.
    evenly_spaced: OnceLock<Arc<SegmentFile>>,
    pub dealt_masks: DealtMasks,
    /// The last that was asked for.
    mapped: Mutex<Option<Arc<Mapped>>>,
    /// Every query seeks the same hot keys and slices, in every segment of a partition.
    rows_of_keys: Mutex<HashMap<Position, Range<u32>>>,
    rows_of_slices: Mutex<HashMap<RangeInclusive<Position>, Range<u32>>>,
}

impl SegmentFile {
    pub fn of(contents: Contents) -> Result<Self> {
        Ok(Self::new(Footer::read(&contents)?, contents))
    }

    fn new(footer: Footer, contents: Contents) -> Self {
        let (rolls, evenly_spaced, dealt_masks, mapped, rows_of_keys, rows_of_slices) = Default::default();
        Self { contents, footer, rolls, evenly_spaced, dealt_masks, mapped, rows_of_keys, rows_of_slices }
    }

    pub fn evenly_spaced(&self) -> &Arc<Self> {
        self.evenly_spaced.get_or_init(|| {
            let (info, counted) = (self.footer.info.clone(), Counted::new(None, &[], Roll::default()));
            let positions = info.partition.map_or(0..=Position::MAX, PartitionId::positions);
            let runs = Runs::evenly_spaced(self.footer.runs.rows(), positions, info.id.as_u128() as u64);
            let footer = Footer { info, runs, columns: Vec::new(), hot_keys: Vec::new(), counted, length: 0 };
            Self::new(footer, Bytes::new().into()).into()
        })
    }

    pub fn mapped(&self, map: &ColumnMap) -> Result<Arc<Mapped>> {
        let mut last = self.mapped.lock();
        match last.as_ref().filter(|last| last.map == *map) {
            Some(same) => Ok(same.clone()),
            None => Ok(last.insert(Mapped::of(&self.footer.info, map)?.into()).clone()),
        }
    }

    pub fn rows_at(&self, positions: RangeInclusive<Position>) -> Result<Range<u32>> {
        self.footer.runs.rows_at(&self.contents, positions).map_err(|error| self.blame(error))
    }

    pub fn rows_of(&self, key: Position) -> Result<Range<u32>> {
        remembered(&self.rows_of_keys, self.most_seeks(), key, || self.rows_at(key..=key))
    }

    pub fn rows_of_slice(&self, positions: &RangeInclusive<Position>) -> Result<Range<u32>> {
        if let Some(rows) = self.footer.runs.rows_known_at(positions) {
            return Ok(rows);
        }
        remembered(&self.rows_of_slices, self.most_seeks(), positions.clone(), || {
            self.rows_at(positions.clone())
        })
    }

    fn most_seeks(&self) -> usize {
        (self.footer.info.stored_rows as usize / ROWS_FOR_A_SEEK)
            .clamp(REMEMBERED_SEEKS.0, REMEMBERED_SEEKS.1)
    }

    /// The most that the seeks which it remembers can take.
    pub fn memory_for_seeks(&self) -> usize {
        self.most_seeks() * BYTES_FOR_SEEKS
    }

    #[cold]
    pub fn blame(&self, error: Error) -> Error {
        error.during(format_args!("segment {}", self.footer.info.id))
    }
}

fn remembered<K: Hash + Eq, T: Clone>(
    known: &Mutex<HashMap<K, T>>,
    most: usize,
    sought: K,
    seek: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if let Some(found) = known.lock().get(&sought) {
        return Ok(found.clone());
    }
    let (found, mut known) = (seek()?, known.lock());
    if known.len() < most {
        known.insert(sought, found.clone());
    }
    Ok(found)
}
