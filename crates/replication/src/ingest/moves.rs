//! Where a compaction has put each row, so that rows which are deleted meanwhile can be deleted from its segments too.
//!
//! The builder remembers this for a few minutes. If it has forgotten, the compaction is given up and made again.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::LocatedSegment;
use ballpark_error::{Code, Error, Result};
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{DeletedRows, Mask, Place, SegmentId};
use ballpark_transport::{Request, Router};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use serde::{Deserialize, Serialize};

use crate::SegmentStore;

const REMEMBERED_FOR: Duration = Duration::from_secs(180);
const SHARE_OF_MEMORY: usize = 16;

/// Some rows of one segment that were read as one batch, in ascending order.
pub(super) struct Origin {
    pub segment: SegmentId,
    pub rows: Vec<u32>,
}

/// The rows of one part of a build.
struct Part {
    built: Vec<SegmentId>,
    /// For each row of each origin: which of `built` has it, and its number there.
    batches: Vec<(Origin, Vec<(u32, u32)>)>,
}

/// A worker's recent parts, each under the first segment that it built.
pub(super) struct Moves(Cache<SegmentId, Arc<Part>>);

impl Default for Moves {
    fn default() -> Self {
        let kibibytes = |part: &Part| {
            let each =
                part.batches.iter().map(|(origin, moved)| size_of_val(&*origin.rows) + size_of_val(&**moved));
            1 + (each.sum::<usize>() >> 10) as u32
        };
        let parts = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity((ballpark_memory::total() / SHARE_OF_MEMORY) as u64 >> 10)
            .weigher(move |_, part: &Arc<Part>| kibibytes(part));
        Self(parts.time_to_live(REMEMBERED_FOR).build())
    }
}

impl Moves {
    /// `built` gives, for each new segment, the place of each of its rows among the batches.
    pub fn remember<'a>(&self, origins: Vec<Origin>, built: impl Iterator<Item = (SegmentId, &'a [Place])>) {
        let unmoved = |origin: Origin| {
            let moved = vec![(0, 0); origin.rows.len()];
            (origin, moved)
        };
        let mut part = Part { built: Vec::new(), batches: origins.into_iter().map(unmoved).collect() };
        for (segment, (id, places)) in (0..).zip(built) {
            part.built.push(id);
            for (row, &(batch, at)) in (0..).zip(places) {
                part.batches[batch as usize].1[at as usize] = (segment, row);
            }
        }
        if let Some(&first) = part.built.first() {
            self.0.insert(first, Arc::new(part));
        }
    }

    /// Frees what has lapsed, even if no other compaction comes.
    pub fn tidy(&self) {
        self.0.run_pending_tasks();
    }

    fn parts(&self, built: &[SegmentId]) -> Result<Vec<Arc<Part>>> {
        let parts: Vec<_> = built.iter().filter_map(|id| self.0.get(id)).collect();
        if BTreeSet::from_iter(parts.iter().flat_map(|part| &part.built)) != BTreeSet::from_iter(built) {
            return Err(Error::transient(
                Code::Conflict,
                "rows were deleted meanwhile, and their builder has forgotten them",
            ));
        }
        Ok(parts)
    }
}

impl Part {
    /// Where the rows have gone that are in `masks`. A segment that has `None` there has lost them all.
    fn list_deleted(&self, masks: &HashMap<SegmentId, Option<Arc<Mask>>>, out: &mut Vec<(SegmentId, u32)>) {
        let named = |&(segment, row): &(u32, u32)| (self.built[segment as usize], row);
        for (Origin { segment, rows }, moved) in &self.batches {
            let (Some(mask), Some(&first), Some(&last)) = (masks.get(segment), rows.first(), rows.last())
            else {
                continue;
            };
            match mask {
                // Those that were not read had been deleted before the build.
                Some(mask) => {
                    let read = mask.rows_in(first..last + 1).filter_map(|row| rows.binary_search(&row).ok());
                    out.extend(read.map(|at| named(&moved[at])));
                }
                None => out.extend(moved.iter().map(named)),
            }
        }
    }
}

/// Say which rows of these segments, which you have built, are no longer in the segments that they came from.
#[derive(Serialize, Deserialize)]
pub struct FindLateDeletions {
    pub built: Vec<SegmentId>,
    /// The present versions of those that have lost some rows.
    pub changed: Vec<LocatedSegment>,
    /// Those that have lost them all.
    pub gone: Vec<SegmentId>,
}

impl Request for FindLateDeletions {
    const METHOD: &'static str = "find_late_deletions";
    type Reply = DeletedRows;
}

pub fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    router.call(with(node, |node, request| async move { node.disk.unless_stuck(find(&node, request)).await }))
}

async fn find(
    node: &Arc<SegmentStore>,
    FindLateDeletions { built, changed, gone }: FindLateDeletions,
) -> Result<DeletedRows> {
    let parts = node.builds.moves.parts(&built)?;
    let changed = node.segments(changed.iter().map(Into::into).collect()).await?;
    let masks = changed.iter().filter_map(|segment| Some((segment.file_id(), Some(segment.mask()?.clone()))));
    let masks = masks.chain(gone.into_iter().map(|id| (id, None))).collect();
    blocking(move || {
        let mut deleted = Vec::new();
        parts.iter().for_each(|part| part.list_deleted(&masks, &mut deleted));
        Ok(deleted.into_iter().collect())
    })
    .await
}
