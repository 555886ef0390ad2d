//! A worker's folder of segments.
//!
//! A *kept* segment is one of the copies that a load was promised: it is synced, and stays until it is
//! removed. Those that were only fetched to be read lie in a [`Cache`](crate::Cache), and are never taken for one.
//!
//! A kept segment that fails its checks is *quarantined*, never destroyed: the fault may lie in memory or in
//! this program, and every other copy may be failing in the same way. One that cannot be opened, or that the disk will
//! not move, stays where it is, and is quarantined only in memory.
//!
//! Every call may block on the disk.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ballpark_error::Result;
use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use parking_lot::{Mutex, RwLock};
use tempfile::NamedTempFile;

use crate::disk::{room, write_if_room};
use crate::folder::{
    create_synced_folder, named, remove_drafts, replace_file, sync_folder, synced_draft, unless_missing,
};
use crate::open::{OpenSegments, share_of_memory};
use crate::{Segment, SegmentId};

const KEPT: &str = "segments";
const DISK_FILE: &str = "disk-id";
const TRIAL_FILE: &str = "trial.segment";
/// Linux allows a process 65,530 mappings by default. This leaves room for those of the cache and of side files.
const MAX_OPEN_SEGMENTS: u64 = 28_000;
/// They may take one part in this many of the node's memory.
const OPEN_SHARE: usize = 8;
/// A copy that was checked as it was written is taken to be sound for so long, unless its file has changed.
const FRESH_FOR: Duration = Duration::from_secs(3600);

pub struct Store {
    kept_dir: PathBuf,
    quarantine_dir: PathBuf,
    scratch_dir: PathBuf,
    disk: String,
    open: OpenSegments<SegmentId>,
    /// The files that were written lately, each with the time of its last change.
    fresh: Cache<SegmentId, (i64, i64)>,
    /// Shared while a file is opened, and exclusive while one is replaced or removed, so that `open` never
    /// holds on to a file that has gone.
    names: RwLock<()>,
    /// The files among the kept ones that are no copies.
    unsound: Mutex<HashMap<SegmentId, Flaw>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// That may pass, so each reader tries again.
    Unreadable,
    Corrupt,
}

/// An entry of [`Store::list`].
#[derive(Clone, Copy, Debug)]
pub struct Kept {
    pub id: SegmentId,
    pub bytes: u64,
}

impl Store {
    /// Creates the folder if need be, and clears away what a crash left half written.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let (kept_dir, scratch_dir) = (dir.join(KEPT), dir.join("unfinished"));
        let quarantine_dir = dir.join("quarantine");
        fs::create_dir_all(&scratch_dir)?;
        remove_drafts(&scratch_dir)?;
        fs::create_dir_all(&quarantine_dir)?;
        create_synced_folder(&kept_dir)?;

        let known = unless_missing(fs::read(dir.join(DISK_FILE)))?;
        let disk = match known.and_then(|text| uuid::Uuid::try_parse_ascii(&text).ok()) {
            Some(disk) => disk.to_string(),
            None => {
                let disk = uuid::Uuid::new_v4().to_string();
                replace_file(&dir, DISK_FILE, disk.as_bytes())?;
                disk
            }
        };
        let open = OpenSegments::new(None, |segment| {
            share_of_memory(segment.memory(), OPEN_SHARE).max(1.0 / MAX_OPEN_SEGMENTS as f64)
        });
        let fresh = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(MAX_OPEN_SEGMENTS);
        let (fresh, names, unsound) =
            (fresh.time_to_live(FRESH_FOR).build(), RwLock::default(), Mutex::default());
        Ok(Self { kept_dir, quarantine_dir, scratch_dir, disk, open, fresh, names, unsound })
    }

    /// Reads a kept segment of a folder without writing anything there, as for a backup.
    pub fn peek(dir: &Path, id: SegmentId) -> Result<Segment> {
        named(id, Segment::open(dir.join(KEPT).join(file_name(id))))
    }

    /// When a folder was made, which no copy of its files can carry over. Where the file system does not record that, the
    /// last change of a file that is written only once stands for it.
    pub fn made(dir: &Path) -> Option<SystemTime> {
        dir.metadata().and_then(|it| it.created()).ok().or_else(|| {
            let file = dir.join(DISK_FILE).metadata().ok()?;
            Some(
                UNIX_EPOCH + Duration::new(file.ctime().try_into().ok()?, file.ctime_nsec().try_into().ok()?),
            )
        })
    }

    /// Drawn when the folder was first used, so a worker that returns with an empty disk has a new one.
    pub fn disk(&self) -> &str {
        &self.disk
    }

    /// Checks every byte, then keeps the segment in place of any earlier copy. When this returns, the
    /// file and its name will survive a loss of power.
    pub fn put(&self, id: SegmentId, bytes: &Bytes) -> Result<()> {
        self.write(id, bytes)?;
        self.sync()
    }

    /// The same, but its name is durable only after the next [`Self::sync`], which serves any number of files.
    pub fn write(&self, id: SegmentId, bytes: &Bytes) -> Result<()> {
        named(id, Segment::from_bytes(bytes.clone()))?.verify()?;
        self.adopt(id, synced_draft(&self.scratch_dir, bytes)?)
    }

    /// The same, for a copy that can wait. It fails with [`Code::NoRoom`](ballpark_error::Code::NoRoom) sooner than use the disk's reserve.
    pub fn write_if_room(&self, id: SegmentId, bytes: &Bytes) -> Result<()> {
        named(id, Segment::from_bytes(bytes.clone()))?.verify()?;
        let draft = NamedTempFile::new_in(&self.scratch_dir)?;
        write_if_room(draft.as_file(), bytes)?;
        draft.as_file().sync_all()?;
        self.adopt(id, draft)
    }

    /// The free bytes beyond the disk's reserve.
    pub fn room(&self) -> Result<u64> {
        Ok(room(&File::open(&self.kept_dir)?)?)
    }

    fn adopt(&self, id: SegmentId, file: NamedTempFile) -> Result<()> {
        {
            let _names = self.names.write();
            file.persist(self.path(id)).map_err(|failed| failed.error)?;
            self.open.close(&id);
            // A disk may take files that it will not give back.
            File::open(self.path(id)).inspect_err(|_| _ = self.note_unreadable(id))?;
            self.unsound.lock().remove(&id);
            self.last_change(id).into_iter().for_each(|time| self.fresh.insert(id, time));
        }
        // A copy in quarantine is given up only for one that is durable.
        if self.quarantined_path(id).try_exists()? {
            self.sync()?;
            unless_missing(fs::remove_file(self.quarantined_path(id)))?;
        }
        Ok(())
    }

    /// Stops reading and listing the segment. Its file stays until `put` or `remove`.
    pub fn quarantine(&self, id: SegmentId) {
        let _names = self.names.write();
        self.open.close(&id);
        if fs::rename(self.path(id), self.quarantined_path(id)).is_err() {
            self.unsound.lock().insert(id, Flaw::Corrupt);
        }
    }

    /// Stops listing the segment until it has been opened. Returns whether that is news.
    pub fn note_unreadable(&self, id: SegmentId) -> bool {
        self.open.close(&id);
        self.unsound.lock().insert(id, Flaw::Unreadable).is_none()
    }

    /// A file that somebody has deleted since does not count.
    pub fn list_unreadable(&self) -> Vec<SegmentId> {
        let unsound = self.unsound.lock().clone().into_iter();
        let is_there = |id| self.path(id).try_exists().unwrap_or(true);
        unsound.filter(|&(id, flaw)| flaw == Flaw::Unreadable && is_there(id)).map(|(id, _)| id).collect()
    }

    /// What [`Self::require_readable`] would say of a segment, for a folder that has none to try.
    pub fn require_trial_readable(&self) -> Result<()> {
        let path = self.scratch_dir.join(TRIAL_FILE);
        synced_draft(&self.scratch_dir, &[1; 4096])?.persist(&path).map_err(|failed| failed.error)?;
        Ok(read_past_the_cache(&path).and(fs::remove_file(&path))?)
    }

    /// Keeps a quarantined segment again, if it now passes its checks.
    pub fn release(&self, id: SegmentId) -> Result<()> {
        self.require_readable(id)?;
        let is_moved = self.quarantined_path(id).exists();
        named(id, Segment::open(if is_moved { self.quarantined_path(id) } else { self.path(id) }))?
            .verify()?;
        if is_moved {
            fs::rename(self.quarantined_path(id), self.path(id))?;
        }
        self.unsound.lock().remove(&id);
        self.sync()
    }

    /// Makes the names of all kept segments durable.
    pub fn sync(&self) -> Result<()> {
        Ok(sync_folder(&self.kept_dir)?)
    }

    /// A segment that is already open. This is the one call that never blocks.
    pub fn opened(&self, id: SegmentId) -> Option<Arc<Segment>> {
        self.open.get(&id)
    }

    pub fn get(&self, id: SegmentId) -> Result<Option<Arc<Segment>>> {
        if let Some(segment) = self.opened(id) {
            return Ok(Some(segment));
        }
        let _names = self.names.read();
        let flaw = self.unsound.lock().get(&id).copied();
        match flaw {
            Some(Flaw::Corrupt) => return Ok(None),
            Some(Flaw::Unreadable) => self.require_readable(id)?,
            None => {}
        }
        let Some(file) = unless_missing(File::open(self.path(id)))? else { return Ok(None) };
        let segment = Arc::new(named(id, Segment::map(&file))?);
        self.unsound.lock().remove(&id);
        if !segment.contents().is_on_heap() {
            self.open.insert(id, segment.clone());
        }
        Ok(Some(segment))
    }

    /// Fails if the segment has a file here, and the disk itself does not give its start.
    pub fn require_readable(&self, id: SegmentId) -> Result<()> {
        unless_missing(read_past_the_cache(&self.path(id))).map(drop)
    }

    pub fn keeps(&self, id: SegmentId) -> bool {
        self.path(id).exists() && !self.unsound.lock().contains_key(&id)
    }

    /// Whether this process has lately checked and written the segment's file, and nothing has touched that since.
    pub fn is_fresh(&self, id: SegmentId) -> bool {
        self.fresh.get(&id).is_some_and(|time| self.last_change(id) == Some(time))
    }

    /// No program can set this time.
    fn last_change(&self, id: SegmentId) -> Option<(i64, i64)> {
        self.path(id).metadata().ok().map(|file| (file.ctime(), file.ctime_nsec()))
    }

    pub fn list(&self) -> Result<Vec<Kept>> {
        let (mut kept, unsound) = (list(&self.kept_dir)?, self.unsound.lock());
        kept.retain(|file| !unsound.contains_key(&file.id));
        Ok(kept)
    }

    pub fn list_quarantined(&self) -> Result<Vec<Kept>> {
        let (mut files, unsound) = (list(&self.quarantine_dir)?, self.unsound.lock().clone());
        if !unsound.is_empty() {
            files.extend(list(&self.kept_dir)?.into_iter().filter(|file| unsound.contains_key(&file.id)));
        }
        Ok(files)
    }

    /// Drops the kept or quarantined copy, if there is one. Whoever is reading one can finish.
    pub fn remove(&self, id: SegmentId) -> Result<()> {
        let _names = self.names.write();
        self.open.close(&id);
        unless_missing(fs::remove_file(self.path(id)))?;
        self.unsound.lock().remove(&id);
        unless_missing(fs::remove_file(self.quarantined_path(id)))?;
        self.open.tidy();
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

fn read_past_the_cache(path: &Path) -> io::Result<()> {
    #[repr(align(4096))]
    struct Block([u8; 4096]);

    let mut options = File::options();
    #[cfg(target_os = "linux")]
    std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options, nix::libc::O_DIRECT);
    match options.read(true).open(path).and_then(|mut file| file.read(&mut Block([0; 4096]).0)) {
        // The file system has no such reads.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
            File::open(path).map(drop)
        }
        read => read.map(drop),
    }
}

fn list(dir: &Path) -> Result<Vec<Kept>> {
    let mut kept = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name();
        let id = name.to_str().and_then(|name| name.strip_suffix(".segment")?.parse().ok());
        if let (Some(id), Some(file)) = (id, unless_missing(entry.metadata())?) {
            kept.push(Kept { id, bytes: file.len() });
        }
    }
    Ok(kept)
}
