//! The masks that a worker has put together from mask files.
//!
//! A new version of a segment begins as a copy of the last one that was made here, and takes in only the files that are
//! new. Whichever way it was made, a mask is used only if it has the very count and digest that the catalog gave.

use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::SegmentSpec;
use ballpark_error::{Error, Result};
use ballpark_storage::{Mask, Segment, SegmentId, SegmentVersion, read_mask_file};
use moka::policy::EvictionPolicy;
use moka::sync::Cache;

/// Each of the two caches may take this share of a worker's memory.
const SHARE_OF_MEMORY: usize = 64;
/// A running query asks for its versions in every round. Later ones mostly want newer versions.
const VERSION_IDLE_FOR: Duration = Duration::from_secs(5);
const LATEST_IDLE_FOR: Duration = Duration::from_secs(3600);

pub(super) struct Masks {
    versions: Cache<SegmentVersion, Arc<Mask>>,
    /// For each segment, the mask with the most rows.
    latest: Cache<SegmentId, Arc<Assembled>>,
}

#[derive(Default)]
struct Assembled {
    mask: Arc<Mask>,
    files: Vec<SegmentId>,
}

impl Default for Masks {
    fn default() -> Self {
        let room = (ballpark_memory::total() / SHARE_OF_MEMORY) as u64;
        let weigh = |mask: &Mask| 256 + mask.bytes() as u32;
        let versions = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(room);
        let latest = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(room);
        Self {
            versions: versions
                .weigher(move |_, it: &Arc<Mask>| weigh(it))
                .time_to_idle(VERSION_IDLE_FOR)
                .build(),
            latest: latest
                .weigher(move |_, it: &Arc<Assembled>| weigh(&it.mask))
                .time_to_idle(LATEST_IDLE_FOR)
                .build(),
        }
    }
}

impl Masks {
    /// Frees the masks that nobody has wanted, even if no query comes.
    pub fn tidy(&self) {
        self.versions.run_pending_tasks();
        self.latest.run_pending_tasks();
    }

    /// Never blocks.
    pub fn get(&self, version: SegmentVersion) -> Option<Arc<Mask>> {
        let latest = self.latest.get(&version.id).filter(|latest| latest.mask.deleted() == version.deleted);
        latest.map(|latest| latest.mask.clone()).or_else(|| self.versions.get(&version))
    }

    /// Makes the mask of a version. `file` gives any of its mask files.
    pub fn assemble<'a>(
        &self,
        segment: &Segment,
        spec: &SegmentSpec,
        file: impl Fn(SegmentId) -> &'a Arc<Segment>,
    ) -> Result<Arc<Mask>> {
        let SegmentVersion { id, deleted } = spec.version;
        let extend = |base: &Assembled| -> Result<Option<Mask>> {
            let mut mask = Mask::clone(&base.mask);
            for &new in spec.mask_files.iter().filter(|file| !base.files.contains(file)) {
                mask.add(segment.info(), &read_mask_file(file(new), id)?)?;
            }
            Ok(Some(mask).filter(|mask| mask.deleted() == deleted))
        };
        // The latest may have rows that this version lacks: the query may be older, or an undo may have brought rows back.
        let earlier = self.latest.get(&id).filter(|latest| latest.mask.deleted().rows < deleted.rows);
        let mask = match earlier.as_deref().map(extend).transpose()?.flatten() {
            Some(mask) => mask,
            None => extend(&Assembled::default())?.ok_or_else(|| {
                Error::bug(format!("the masks of segment {id} are not as the catalog says"))
            })?,
        };
        let mask = Arc::new(mask);
        self.versions.insert(spec.version, mask.clone());
        if self.latest.get(&id).is_none_or(|latest| latest.mask.deleted().rows <= deleted.rows) {
            self.latest
                .insert(id, Arc::new(Assembled { mask: mask.clone(), files: spec.mask_files.clone() }));
        }
        Ok(mask)
    }
}
