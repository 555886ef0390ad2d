//! A folder of segments that were fetched to be read.
//!
//! Every worker reads all of a table that is looked up, and fetching it is most of what a first query costs. So
//! the files outlive the process, and the workers of one machine may share them: each is then fetched once, and
//! lies in the page cache once.
//!
//! None of them counts as a copy, so nothing is synced and nothing is locked. A file that a loss of power tore
//! fails its checksums like any other damage, and is fetched again. One that is removed while it is mapped can
//! still be read.
//!
//! The cache leaves half of the disk's reserve to loads and spills. What it then has no room for is held in memory for a while,
//! or else every task would fetch it again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use ballpark_error::Result;
use bytes::Bytes;

use crate::disk::lack_for_cache;
use crate::folder::{named, unless_missing};
use crate::open::{OpenSegments, share_of_memory};
use crate::{Segment, SegmentId};

/// Whatever else is in the folder is left alone.
const SUFFIX: &str = ".cached";
/// What even the smallest file is charged. It bounds the mappings, of which Linux allows a process 65,530.
const LEAST_BYTES: u64 = 256 << 10;
/// A file's time says when it was last opened, so one that stays in use is opened again this often.
const REOPEN_EVERY: Duration = Duration::from_secs(3600);
const UNUSED_FOR: Duration = Duration::from_secs(24 * 3600);
/// A segment that the disk refused is held for this long. Then it is fetched again, and the disk has another chance.
const UNWRITTEN_FOR: Duration = Duration::from_secs(600);
/// Such segments may take one part in this many of the node's memory.
const UNWRITTEN_SHARE: u64 = 8;
/// They need no mapping, so a small one is charged less.
const LEAST_UNWRITTEN_BYTES: u64 = 32 << 10;
/// The others may take one part in this many while they are open.
const OPEN_SHARE: usize = 16;

pub struct Cache {
    dir: PathBuf,
    capacity: u64,
    open: OpenSegments<SegmentId>,
    unwritten: OpenSegments<SegmentId>,
    /// The bytes that this process has added since it last trimmed the folder.
    added: AtomicU64,
}

impl Cache {
    /// The folder is kept to about `capacity` bytes.
    pub fn open(dir: impl AsRef<Path>, capacity: u64) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        fs::create_dir_all(&dir)?;
        let open = OpenSegments::new(Some(REOPEN_EVERY), move |segment| {
            let of_disk = segment.info().bytes.max(LEAST_BYTES) as f64 / capacity as f64;
            share_of_memory(segment.memory(), OPEN_SHARE).max(of_disk)
        });
        let memory = capacity.min(ballpark_memory::total() as u64 / UNWRITTEN_SHARE);
        let unwritten = OpenSegments::new(Some(UNWRITTEN_FOR), move |segment| {
            (segment.info().bytes + segment.memory() as u64).max(LEAST_UNWRITTEN_BYTES) as f64 / memory as f64
        });
        Ok(Self { dir, capacity, open, unwritten, added: AtomicU64::new(0) })
    }

    /// A segment that is already open. This is the one call that never blocks.
    pub fn opened(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.open.get(&id).or_else(|| self.unwritten.get(&id))
    }

    /// `None` also if the file cannot be opened, whatever the reason: it can be fetched again.
    pub fn get(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.opened(id).or_else(|| {
            let file = File::open(self.path(id)).ok()?;
            _ = file.set_modified(SystemTime::now());
            let segment = Arc::new(named(id, Segment::map(&file)).inspect_err(|_| self.remove(id)).ok()?);
            if !segment.contents().is_on_heap() {
                self.open.insert(id, segment.clone());
            }
            Some(segment)
        })
    }

    /// Holds the segment for as long as there is room: on the disk, or failing that in memory.
    pub fn add(&self, id: SegmentId, bytes: &Bytes) -> Result<Arc<Segment>> {
        let in_memory = named(id, Segment::from_bytes(bytes.clone()))?;
        let charge = LEAST_BYTES.max(bytes.len() as u64);
        if self.added.fetch_add(charge, Ordering::Relaxed) > self.capacity / 64 {
            self.trim();
        }
        _ = self.write(id, bytes);
        Ok(self.get(id).unwrap_or_else(|| self.hold(id, Arc::new(in_memory))))
    }

    /// The workers of a machine cannot share these, and each has a share of the whole. So it also asks what is left.
    fn hold(&self, id: SegmentId, segment: Arc<Segment>) -> Arc<Segment> {
        if ballpark_memory::is_plentiful() {
            self.unwritten.insert(id, segment.clone());
            self.unwritten.tidy();
        }
        segment
    }

    /// Fails if another worker was first, whose file is then the one that all map.
    fn write(&self, id: SegmentId, bytes: &[u8]) -> Result<()> {
        fs::create_dir_all(&self.dir)?;
        self.evict(lack_for_cache(&File::open(&self.dir)?, bytes.len() as u64)?)?;
        let mut draft = tempfile::NamedTempFile::with_suffix_in(SUFFIX, &self.dir)?;
        draft.write_all(bytes)?;
        draft.persist_noclobber(self.path(id)).map_err(io::Error::from)?;
        Ok(())
    }

    /// Frees so many bytes of the disk, the least recently used first. It fails, and removes nothing, if it has not so many.
    fn evict(&self, mut bytes: u64) -> Result<()> {
        let mut files = if bytes > 0 { self.files()? } else { Vec::new() };
        if files.iter().map(|(_, size, _)| size).sum::<u64>() < bytes {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        while let Some((_, size, path)) = files.pop().filter(|_| bytes > 0) {
            if let Some(id) = path.file_stem().and_then(|name| name.to_str()?.parse().ok()) {
                self.remove(id);
                bytes = bytes.saturating_sub(size);
            }
        }
        Ok(())
    }

    pub fn remove(&self, id: SegmentId) {
        self.open.close(&id);
        self.unwritten.close(&id);
        _ = fs::remove_file(self.path(id));
        self.open.tidy();
    }

    /// The segments on the disk, whichever worker put them there.
    pub fn list(&self) -> Vec<SegmentId> {
        let names = fs::read_dir(&self.dir).into_iter().flatten().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| name.to_str()?.strip_suffix(SUFFIX)?.parse().ok()).collect()
    }

    /// Removes what has long been unused, and then the least recently used of what does not fit.
    pub fn trim(&self) {
        self.added.store(0, Ordering::Relaxed);
        self.unwritten.tidy();
        _ = self.trim_to(self.capacity);
    }

    /// Gives the disk its whole space back.
    pub fn clear(&self) {
        self.open.close_all();
        _ = self.trim_to(0);
    }

    /// For how long each has been unused, its size and its path, the most recently used first.
    fn files(&self) -> Result<Vec<(Duration, u64, PathBuf)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().ends_with(SUFFIX)
                && let Some(file) = unless_missing(entry.metadata())?
            {
                // One that was stamped while the clock was fast must not pass for the newest until that time comes.
                let unused = file.modified()?.elapsed().unwrap_or_else(|ahead| ahead.duration());
                files.push((unused, file.len(), entry.path()));
            }
        }
        files.sort_unstable();
        Ok(files)
    }

    fn trim_to(&self, capacity: u64) -> Result<()> {
        self.open.tidy();
        let mut total = 0;
        for (unused, bytes, path) in self.files()? {
            total += bytes.max(LEAST_BYTES);
            if total > capacity || unused > UNUSED_FOR {
                unless_missing(fs::remove_file(path))?;
            }
        }
        Ok(())
    }

    fn path(&self, id: SegmentId) -> PathBuf {
        self.dir.join(format!("{id}{SUFFIX}"))
    }
}
