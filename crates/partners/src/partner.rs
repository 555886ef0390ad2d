//! A table by one of its keys: its slots, which of them each version fills, and the columns that are read through them.

use std::hash::Hash;
use std::sync::Arc;

use ballpark_error::{Error, Result};
use ballpark_execute::{Remembered, digest};
use ballpark_storage::Segment;
use itertools::Itertools;

use crate::arrivals::{Build, ColumnContent};
use crate::column::Column;
use crate::contents::{Contents, version_of};
use crate::keys::{KeyColumns, KeySpace};
use crate::series::Series;

/// Stray keys are never worth a new key space while there are no more than this.
const FEW_STRAYS: usize = 4096;

/// What all the versions of a partner share.
struct Lineage {
    space: Arc<KeySpace>,
    flags: Series,
    /// How many keys its first version had to number, and how many the later ones.
    numbered: parking_lot::Mutex<(Option<usize>, usize)>,
}

impl Lineage {
    /// Whether its keys have moved out of their window, or most that it has numbered are gone.
    fn is_outgrown(&self, rows: usize) -> bool {
        let (first, later) = *self.numbered.lock();
        let tolerated = if self.space.slots().has_window() { rows / 8 } else { 4 * rows };
        later > first.unwrap_or(0) + tolerated + FEW_STRAYS
    }

    fn bytes(&self) -> usize {
        self.space.numbered().1 + self.flags.bytes() + self.flags.contents_bytes()
    }
}

/// One version of a partner, in which no key repeats.
pub struct Partner {
    pub space: Arc<KeySpace>,
    /// Of its rows and their keys.
    version: u128,
    flags: Arc<Column>,
    /// In the order of their keys, so that the threads of a build write to different memory.
    segments: Vec<Arc<Segment>>,
}

impl Partner {
    /// The error `repeated` is that for a key which repeats. The table's id only says where to look for a version to
    /// start from: what a version holds depends on its segments alone.
    pub fn open(
        kept: &Remembered,
        (table, key): (u64, &KeyColumns),
        segments: &[Arc<Segment>],
        repeated: Error,
    ) -> Result<Self> {
        let (name, version) = (("partner", table, key), version_of(segments, key));
        let verdict = ("repeats", key, version);
        let least_key = |segment: &Arc<Segment>| key.integer().and_then(|column| segment.stats(column).range);
        let segments = segments.iter().cloned().sorted_by_key(least_key).collect_vec();
        let found = || {
            let space = Arc::new(KeySpace::new(key, &segments)?);
            Ok(Lineage { space, flags: Series::default(), numbered: Default::default() })
        };
        let mut lineage = kept.get_or_share(name, found)?;
        if lineage.is_outgrown(segments.iter().map(|segment| segment.info().stored_rows as usize).sum()) {
            kept.forget(name);
            lineage = kept.get_or_share(name, found)?;
        }
        let make = |others: &[Arc<Column>]| {
            if kept.get::<()>(verdict).is_some() {
                return Err(repeated);
            }
            let (space, before) = (&lineage.space, lineage.space.numbered().0);
            let placed = others.iter().map(|other| &other.contents).collect_vec();
            let contents = Contents::place(&segments, key, space, &placed)?;
            match (&mut *lineage.numbered.lock(), space.numbered().0 - before) {
                ((first @ None, _), numbered) => *first = Some(numbered),
                ((_, later), numbered) => *later += numbered,
            }
            let (keyed, slots) = (contents.keyed_rows(), space.slots().len() as usize);
            let flags = Column::new(
                Build { source: &ColumnContent::Flag, segments: &segments, contents, slots },
                others,
            )?;
            if flags.codes.filled() < keyed as u64 {
                kept.put(verdict, Arc::new(()), 0);
                return Err(repeated);
            }
            Ok(flags)
        };
        let flags = match lineage.flags.get(version) {
            Some(flags) => flags,
            None => {
                let flags = lineage.flags.get_or(version, make);
                kept.put(name, lineage.clone(), lineage.bytes());
                flags?
            }
        };
        Ok(Self { space: lineage.space.clone(), version, flags, segments })
    }

    /// Equal for all the versions of one column, and for no other column.
    pub fn name_of(&self, source: &ColumnContent) -> impl Hash + use<> {
        let further = if let ColumnContent::Link(_, space) = source { Some(space.id) } else { None };
        ("column", self.space.id, source.columns(), further)
    }

    /// Equal for two columns only if they give each key the same value. It is the same on every worker.
    pub fn version_of(&self, source: &ColumnContent) -> u128 {
        let columns = source.columns();
        digest((self.version, version_of(&self.segments, &columns), columns))
    }

    pub fn column(&self, kept: &Remembered, source: &ColumnContent) -> Result<Arc<Column>> {
        if matches!(source, ColumnContent::Flag) {
            return Ok(self.flags.clone());
        }
        let name = self.name_of(source);
        let series = kept.get_or_share(&name, || Ok(Series::default()))?;
        let version = self.version_of(source);
        if let Some(column) = series.get(version) {
            return Ok(column);
        }
        let column = series.get_or(version, |others| {
            let contents = self.flags.contents.with_values(&self.segments, &source.columns());
            let slots = self.space.slots().len() as usize;
            Column::new(Build { source, segments: &self.segments, contents, slots }, others)
        })?;
        kept.put(name, series.clone(), series.bytes());
        Ok(column)
    }
}
