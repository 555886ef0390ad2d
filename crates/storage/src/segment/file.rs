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

const REMEMBERED_SEEKS: usize = 1024;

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
            let footer = Footer { info, runs, columns: Vec::new(), hot_keys: Vec::new(), counted };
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
        remembered(&self.rows_of_keys, key, || self.rows_at(key..=key))
    }

    pub fn rows_of_slice(&self, positions: &RangeInclusive<Position>) -> Result<Range<u32>> {
        if let Some(rows) = self.footer.runs.rows_known_at(positions) {
            return Ok(rows);
        }
        remembered(&self.rows_of_slices, positions.clone(), || self.rows_at(positions.clone()))
    }

    #[cold]
    pub fn blame(&self, error: Error) -> Error {
        error.during(format_args!("segment {}", self.footer.info.id))
    }
}

fn remembered<K: Hash + Eq, T: Clone>(
    known: &Mutex<HashMap<K, T>>,
    sought: K,
    seek: impl FnOnce() -> Result<T>,
) -> Result<T> {
    if let Some(found) = known.lock().get(&sought) {
        return Ok(found.clone());
    }
    let (found, mut known) = (seek()?, known.lock());
    if known.len() < REMEMBERED_SEEKS {
        known.insert(sought, found.clone());
    }
    Ok(found)
}
