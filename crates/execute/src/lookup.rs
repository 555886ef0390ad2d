//! Getting a lookup ready to be probed, from segments that the worker keeps or from rows that were gathered.

use std::hash::Hash;
use std::sync::Arc;

use ballpark_error::Result;
use ballpark_plan::{Edition, Recipe, Scalar, Source, Stop};
use ballpark_storage::{Position, positions_of_partition};
use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::dictionary::is_integer;
use crate::directory::Directory;
use crate::frame::{concatenate, key_of, pack, unpack};
use crate::join::Index;
use crate::lineage::lookups_of;
use crate::sieve::Sieve;
use crate::slices::Slice;
use crate::{Program, Segments, seek};

/// A gathered partition is read in pieces of about this many rows, which bounds its aligned joins' memory.
const GATHER_ROWS: u64 = 4 << 20;

/// A sought table is held in memory only if a worker's memory is so many times as large.
const DIRECTORIES: usize = 24;

/// A lookup that is ready. Queries may share one.
pub struct Prepared {
    /// Random, and so unlike that of any other.
    identity: u128,
    /// Of all its rows; or if it is sought, of its [witness](seek::witness).
    pub(crate) index: Index,
    /// If it was gathered: for each key that is an integer, what the driver's scan can sift its rows by.
    pub(crate) sieves: Vec<Option<Sieve>>,
    /// If it is sought, and suits one.
    pub(crate) directory: Option<Directory>,
}

impl Prepared {
    fn of(index: Index) -> Self {
        Self { identity: rand::random(), index, sieves: Vec::new(), directory: None }
    }

    pub fn bytes(&self) -> usize {
        self.index.bytes() + self.directory.as_ref().map_or(0, Directory::bytes)
    }
}

/// `None` if some of the table's segments have been ruled out.
pub(crate) fn whole_edition(recipe: &Recipe, input: usize, segments: &Segments) -> Option<Edition> {
    let rows: u64 = segments[input].iter().map(|segment| segment.info().rows).sum();
    Some(recipe.inputs[input].edition).filter(|edition| edition.rows == rows)
}

impl Program {
    /// Equal for two lookups, of any queries, only if their indexes are the same.
    pub fn lookup_key(&self, lookup: usize, segments: &Segments) -> u128 {
        let of = &self.recipe().lookups[lookup];
        let mut hash = Xxh3::new();
        // Two sides with no segments differ in nothing but their types.
        postcard::to_stdvec(&(&of.rows, &of.keys, of.source, of.rows.types(self.recipe())))
            .ok()
            .hash(&mut hash);
        for input in of.rows.aligned_inputs() {
            // An index of a whole table outlives a compaction. A witness is drawn from the segments' footers.
            match whole_edition(self.recipe(), input, segments).filter(|_| of.source == Source::Cached) {
                Some(edition) => edition.hash(&mut hash),
                None => segments[input].iter().map(|it| it.info().id).collect::<Vec<_>>().hash(&mut hash),
            }
        }
        if of.source == Source::Sought {
            self.summed.hash(&mut hash);
        }
        // An index that was itself built with another is as fresh as that one.
        lookups_of(&of.rows)
            .into_iter()
            .for_each(|inner| self.lookups[inner].get().map(|inner| inner.identity).hash(&mut hash));
        hash.digest128()
    }

    /// Indexes a side whose segments the worker keeps: all of a small one, or the witness of one that is
    /// sought. The lookups that it probes are already set. `kept` are others, of which it may inherit a directory.
    pub fn prepare_cached(
        &self,
        lookup: usize,
        segments: &Segments,
        kept: &[Arc<Prepared>],
        stop: Stop,
    ) -> Result<Arc<Prepared>> {
        let (of, runner) = (&self.recipe().lookups[lookup], self.runner(segments, stop));
        let slice = match of.source {
            Source::Sought => seek::witness(of, &self.summed, segments)?,
            _ => Slice::plain(&of.rows, segments, &(0..=Position::MAX))?,
        };
        let (columns, rows) = runner.collect(&of.rows, |sink| runner.run(&of.rows, &slice, sink))?;
        let directory = match of.source {
            Source::Sought => {
                Directory::of(self.recipe(), of, segments, ballpark_memory::total() / DIRECTORIES)
            }
            _ => None,
        };
        if let Some(directory) = &directory {
            directory.inherit(kept.iter().filter_map(|prepared| prepared.directory.as_ref()))?;
        }
        Ok(Arc::new(Prepared { directory, ..Prepared::of(Index::new(columns, rows, &of.keys)?) }))
    }

    /// What is left of some partitions of a large side, as a piece for [`Self::prepare_gathered`].
    pub fn gather(
        &self,
        lookup: usize,
        partitions: u32,
        which: &[u32],
        segments: &Segments,
        stop: Stop,
    ) -> Result<Bytes> {
        let step = &self.recipe().lookups[lookup].rows;
        let runner = self.runner(segments, stop);
        let (columns, rows) = runner.collect(step, |sink| {
            for &partition in which {
                let all = step.aligned_inputs().into_iter().flat_map(|input| &segments[input]);
                let rows: u64 = all
                    .map(|segment| segment.info())
                    .filter(|info| info.partition == Some(partition))
                    .map(|info| info.rows)
                    .sum();
                let pieces = (rows / GATHER_ROWS).next_power_of_two() as u32;
                for piece in 0..pieces {
                    let positions = positions_of_partition(partition * pieces + piece, partitions * pieces);
                    runner.run(step, &Slice::plain(step, segments, &positions)?, sink)?;
                }
            }
            Ok(())
        })?;
        pack(&columns, rows)
    }

    pub fn prepare_gathered(&self, lookup: usize, pieces: &[Bytes]) -> Result<Arc<Prepared>> {
        let of = &self.recipe().lookups[lookup];
        let (columns, rows): (Vec<_>, Vec<_>) = pieces.iter().map(unpack).collect::<Result<_>>()?;
        let columns = concatenate(&columns, &of.rows.types(self.recipe()))?;
        let rows = rows.iter().sum();
        let sieve = |key: &Scalar| {
            is_integer(key.data_type()).then(|| Sieve::of_keys(&key_of(&columns, rows, key)?)).transpose()
        };
        let sieves = of.keys.iter().map(sieve).collect::<Result<_>>()?;
        Ok(Arc::new(Prepared { sieves, ..Prepared::of(Index::new(columns, rows, &of.keys)?) }))
    }

    /// The first to be set stays. Any other holds the same rows.
    pub fn set_lookup(&self, lookup: usize, prepared: Arc<Prepared>) {
        self.lookups[lookup].get_or_init(|| prepared);
    }

    pub fn has_lookup(&self, lookup: usize) -> bool {
        self.lookups[lookup].get().is_some()
    }
}
