//! A worker's folder of segments.
//!
//! A *kept* segment is one of the copies that a load was promised: it is synced, and stays until it is
//! removed. A *cached* one was fetched to be read. It lies in a file with no name, so it vanishes when it is
//! evicted or the process ends, and can never be mistaken for a copy.
//!
//! A kept segment that fails its checks is *quarantined*, never destroyed: the fault may lie in memory or in
//! this program, and every other copy may be failing in the same way.
//!
//! Every call may block on the disk.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use ballpark_error::{Error, Result};
use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::RwLock;

use crate::{Segment, SegmentId};

const KEPT: &str = "segments";
/// Linux allows a process 65,530 mappings by default. These limits together stay well under that.
const MAX_OPEN_SEGMENTS: u64 = 32_768;
const CACHE_KIB: u64 = 4 << 20;
const LEAST_CACHED_KIB: u64 = 256;

pub struct Store {
    kept_dir: PathBuf,
    quarantine_dir: PathBuf,
    scratch_dir: PathBuf,
    disk: String,
    open: Cache<SegmentId, Arc<Segment>>,
    cached: Cache<SegmentId, Arc<Segment>>,
    /// Shared while a file is opened, and exclusive while one is replaced or removed, so that `open` never
    /// holds on to a file that has gone.
    names: RwLock<()>,
}

/// An entry of [`Store::list`].
#[derive(Clone, Copy, Debug)]
pub struct Kept {
    pub id: SegmentId,
    pub bytes: u64,
    pub written: SystemTime,
}

impl Store {
    /// Creates the folder if need be, and clears away what a crash left half written.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let (kept_dir, scratch_dir) = (dir.join(KEPT), dir.join("unfinished"));
        let quarantine_dir = dir.join("quarantine");
        let existing = dir.ancestors().position(Path::exists).unwrap_or(0);
        unless_missing(fs::remove_dir_all(&scratch_dir))?;
        fs::create_dir_all(&kept_dir)?;
        fs::create_dir_all(&quarantine_dir)?;
        fs::create_dir_all(&scratch_dir)?;

        let disk_file = dir.join("disk-id");
        let known = unless_missing(fs::read(&disk_file))?;
        let disk = match known.and_then(|text| uuid::Uuid::try_parse_ascii(&text).ok()) {
            Some(disk) => disk.to_string(),
            None => {
                let disk = uuid::Uuid::new_v4().to_string();
                write_synced(&scratch_dir, disk.as_bytes())?.persist(disk_file).map_err(|e| e.error)?;
                disk
            }
        };
        for changed in dir.ancestors().take(existing + 1) {
            File::open(changed)?.sync_all()?;
        }

        let cached = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .max_capacity(CACHE_KIB)
            .weigher(|_, segment: &Arc<Segment>| (segment.info().bytes >> 10).max(LEAST_CACHED_KIB) as u32)
            .build();
        let open = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(MAX_OPEN_SEGMENTS);
        Ok(Self {
            kept_dir,
            quarantine_dir,
            scratch_dir,
            disk,
            open: open.build(),
            cached,
            names: RwLock::new(()),
        })
    }

    /// Reads a kept segment of a folder without writing anything there, as for a backup.
    pub fn peek(dir: &Path, id: SegmentId) -> Result<Segment> {
        named(id, Segment::open(dir.join(KEPT).join(file_name(id))))
    }

    /// Drawn when the folder was first used, so a worker that returns with an empty disk has a new one.
    pub fn disk(&self) -> &str {
        &self.disk
    }

    /// Checks every byte, then keeps the segment in place of any earlier copy. When this returns, the
    /// file and its name will survive a loss of power.
    pub fn put(&self, id: SegmentId, bytes: &Bytes) -> Result<()> {
        named(id, Segment::from_bytes(bytes.clone()))?.verify()?;
        let file = write_synced(&self.scratch_dir, bytes)?;
        {
            let _names = self.names.write();
            file.persist(self.path(id)).map_err(|failed| failed.error)?;
            self.open.invalidate(&id);
        }
        self.cached.invalidate(&id);
        File::open(&self.kept_dir)?.sync_all()?;
        unless_missing(fs::remove_file(self.quarantined_path(id))).map(drop)
    }

    /// Stops reading, listing and caching the segment. Its file stays until `put` or `remove`.
    pub fn quarantine(&self, id: SegmentId) -> Result<()> {
        let _names = self.names.write();
        self.open.invalidate(&id);
        self.cached.invalidate(&id);
        unless_missing(fs::rename(self.path(id), self.quarantined_path(id))).map(drop)
    }

    /// Keeps a quarantined segment again, if it now passes its checks.
    pub fn release(&self, id: SegmentId) -> Result<()> {
        named(id, Segment::open(self.quarantined_path(id)))?.verify()?;
        fs::rename(self.quarantined_path(id), self.path(id))?;
        Ok(File::open(&self.kept_dir)?.sync_all()?)
    }

    /// Checks every byte, and holds the segment for as long as there is room.
    pub fn cache(&self, id: SegmentId, bytes: &Bytes) -> Result<Arc<Segment>> {
        let in_memory = named(id, Segment::from_bytes(bytes.clone()))?;
        in_memory.verify()?;
        let written = tempfile::tempfile_in(&self.scratch_dir)
            .and_then(|mut file| file.write_all(bytes).map(|()| file));
        // A full disk must not stop reading. It only means that the next reader fetches again.
        let Ok(file) = written else { return Ok(Arc::new(in_memory)) };
        let segment = Arc::new(Segment::map(&file)?);
        self.cached.insert(id, segment.clone());
        Ok(segment)
    }

    /// A segment that is already open. This is the one call that never blocks.
    pub fn opened(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.open.get(&id).or_else(|| self.cached.get(&id))
    }

    /// A kept or cached segment.
    pub fn get(&self, id: SegmentId) -> Result<Option<Arc<Segment>>> {
        if let Some(segment) = self.opened(id) {
            return Ok(Some(segment));
        }
        let _names = self.names.read();
        let Some(file) = unless_missing(File::open(self.path(id)))? else { return Ok(None) };
        let segment = Arc::new(named(id, Segment::map(&file))?);
        self.open.insert(id, segment.clone());
        Ok(Some(segment))
    }

    /// The whole file of a kept or cached segment, unchecked: `put` and `cache` check it where it arrives.
    pub fn bytes(&self, id: SegmentId) -> Result<Option<Bytes>> {
        Ok(self.get(id)?.map(|segment| segment.bytes().clone()))
    }

    /// Whether the segment is kept, and not merely cached.
    pub fn keeps(&self, id: SegmentId) -> bool {
        self.path(id).exists()
    }

    pub fn list(&self) -> Result<Vec<Kept>> {
        list(&self.kept_dir)
    }

    pub fn list_quarantined(&self) -> Result<Vec<Kept>> {
        list(&self.quarantine_dir)
    }

    /// Drops the kept, cached or quarantined copy, if there is one. Whoever is reading one can finish.
    pub fn remove(&self, id: SegmentId) -> Result<()> {
        let _names = self.names.write();
        self.open.invalidate(&id);
        self.cached.invalidate(&id);
        unless_missing(fs::remove_file(self.path(id)))?;
        unless_missing(fs::remove_file(self.quarantined_path(id)))?;
        // The disk gets its space back only once the mapping is dropped, which the caches would put off.
        self.open.run_pending_tasks();
        self.cached.run_pending_tasks();
        Ok(())
    }

    fn path(&self, id: SegmentId) -> PathBuf {
        self.kept_dir.join(file_name(id))
    }

    fn quarantined_path(&self, id: SegmentId) -> PathBuf {
        self.quarantine_dir.join(file_name(id))
    }
}

fn file_name(id: SegmentId) -> String {
    format!("{id}.segment")
}

fn list(dir: &Path) -> Result<Vec<Kept>> {
    let mut kept = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name();
        let id = name.to_str().and_then(|name| name.strip_suffix(".segment")?.parse().ok());
        if let (Some(id), Some(file)) = (id, unless_missing(entry.metadata())?) {
            kept.push(Kept { id, bytes: file.len(), written: file.modified()? });
        }
    }
    Ok(kept)
}

/// Refuses a sound file under the wrong name, which no checksum would notice.
fn named(id: SegmentId, segment: Result<Segment>) -> Result<Segment> {
    let segment = segment.map_err(|error| error.during(format_args!("segment {id}")))?;
    match segment.info().id {
        found if found == id => Ok(segment),
        found => Err(Error::transient("corrupt", format!("segment {id}: its file holds segment {found}"))),
    }
}

fn write_synced(dir: &Path, bytes: &[u8]) -> Result<tempfile::NamedTempFile> {
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn unless_missing<T>(outcome: std::io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => Ok(Some(other?)),
    }
}
