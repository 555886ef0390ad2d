//! A worker's folder of side files, each of which has one column for the rows of one segment.
//!
//! All of them can be made again, so nothing is synced. A file that a loss of power tore fails its checksums like any
//! other damage, and is removed. One that is removed while it is mapped can still be read.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use ballpark_error::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::disk::write_if_room;
use crate::folder::{named, remove_drafts, unless_missing};
use crate::open::{OpenSegments, share_of_memory};
use crate::{Segment, SegmentId};

const SUFFIX: &str = ".side";
/// Linux allows a process 65,530 mappings, most of which are for segments.
const MOST_OPEN: u64 = 12_000;
/// They may take one part in this many of the node's memory.
const OPEN_SHARE: usize = 16;
/// A file's time says when it was last opened, so one that stays in use is opened again this often.
const REOPEN_EVERY: Duration = Duration::from_secs(3600);

/// A segment has one file at most for each column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideName {
    pub segment: SegmentId,
    /// Stands for what the column means.
    pub column: u128,
    /// Stands for the state of the table that its values were taken from.
    pub mark: u64,
    pub rows: u64,
}

#[derive(Clone, Copy)]
pub struct SideFile {
    pub name: SideName,
    pub bytes: u64,
    /// How often it has been asked for.
    pub reads: u64,
    /// When it was written, or else when its worker started.
    pub made: Instant,
    /// When it was last asked for. An `Instant` may not reach back to before the machine started.
    used: (Instant, Duration),
}

pub struct SideFiles {
    dir: PathBuf,
    files: Mutex<HashMap<(SegmentId, u128), SideFile>>,
    /// Each with the id that its footer was found to have.
    open: OpenSegments<(SegmentId, u128)>,
}

impl SideName {
    fn parse(file_name: &str) -> Option<Self> {
        let mut parts = file_name.strip_suffix(SUFFIX)?.split('.');
        let mut number = || u128::from_str_radix(parts.next()?, 16).ok();
        let (segment, column) = (number()?.into(), number()?);
        Some(Self { segment, column, mark: number()? as u64, rows: number()? as u64 })
    }

    fn slot(self) -> (SegmentId, u128) {
        (self.segment, self.column)
    }
}

impl SideFile {
    pub fn unused(&self) -> Duration {
        self.used.0.elapsed() + self.used.1
    }
}

impl SideFiles {
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = std::path::absolute(dir)?;
        let open = OpenSegments::new(Some(REOPEN_EVERY), |file| {
            share_of_memory(file.footer_memory(), OPEN_SHARE).max(1.0 / MOST_OPEN as f64)
        });
        let folder = Self { dir, files: Mutex::default(), open };
        // A worker whose disk is full must still start.
        if fs::create_dir_all(&folder.dir).is_err() {
            return Ok(folder);
        }
        remove_drafts(&folder.dir)?;
        for entry in fs::read_dir(&folder.dir)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(SideName::parse)
                && let Some(file) = unless_missing(entry.metadata())?
            {
                let unused = file.modified()?.elapsed().unwrap_or_default();
                folder.enter(name, file.len(), unused);
            }
        }
        Ok(folder)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A segment's file for a column, which then counts as used. It never blocks.
    pub fn find(&self, segment: SegmentId, column: u128) -> Option<SideFile> {
        let mut files = self.files.lock();
        let file = files.get_mut(&(segment, column))?;
        file.used = (Instant::now(), Duration::ZERO);
        file.reads += 1;
        Some(*file)
    }

    /// A file that is already open, and has this id. It never blocks.
    pub fn opened(&self, name: SideName, id: SegmentId) -> Option<Arc<Segment>> {
        self.open.get(&name.slot()).filter(|file| file.info().id == id)
    }

    /// A file that cannot be opened, or has another id, is removed.
    pub fn get(&self, name: SideName, id: SegmentId) -> Option<Arc<Segment>> {
        self.opened(name, id).or_else(|| {
            let file = self.map(name).and_then(|file| named(id, Ok(file)));
            let file = Arc::new(file.inspect_err(|_| self.remove(name)).ok()?);
            if !file.contents().is_on_heap() {
                self.open.insert(name.slot(), file.clone());
            }
            Some(file)
        })
    }

    /// Takes the place of the segment's other file for that column. It leaves the disk's reserve alone.
    pub fn put(&self, name: SideName, bytes: &[u8]) -> Result<()> {
        fs::create_dir_all(&self.dir)?;
        let draft = NamedTempFile::new_in(&self.dir)?;
        write_if_room(draft.as_file(), bytes)?;
        draft.persist(self.path(name)).map_err(|failed| failed.error)?;
        self.enter(name, bytes.len() as u64, Duration::ZERO);
        Ok(())
    }

    /// Its bytes, which are not checked. The result is `None` if it has been replaced or removed.
    pub fn read(&self, name: SideName) -> Result<Option<Vec<u8>>> {
        unless_missing(fs::read(self.path(name)))
    }

    pub fn remove(&self, name: SideName) {
        let mut files = self.files.lock();
        if files.get(&name.slot()).is_some_and(|file| file.name == name) {
            files.remove(&name.slot());
        }
        drop(files);
        self.unlink(name);
    }

    /// Checks every byte of these segments' files, and removes those that fail.
    pub fn distrust(&self, segments: &[SegmentId]) {
        for SideFile { name, .. } in self.list() {
            if !segments.contains(&name.segment) {
                continue;
            }
            // A mapping may outlive the file that now has its name.
            self.open.close(&name.slot());
            if self.map(name).and_then(|file| file.verify()).is_err() {
                self.remove(name);
            }
        }
    }

    pub fn list(&self) -> Vec<SideFile> {
        self.files.lock().values().copied().collect()
    }

    fn enter(&self, name: SideName, bytes: u64, unused: Duration) {
        let file = SideFile { name, bytes, reads: 0, made: Instant::now(), used: (Instant::now(), unused) };
        let replaced = self.files.lock().insert(file.name.slot(), file);
        match replaced.filter(|old| old.name != file.name) {
            Some(old) => self.unlink(old.name),
            None => self.open.close(&file.name.slot()),
        }
    }

    fn unlink(&self, name: SideName) {
        self.open.close(&name.slot());
        _ = fs::remove_file(self.path(name));
        self.open.tidy();
    }

    fn map(&self, name: SideName) -> Result<Segment> {
        let file = File::open(self.path(name))?;
        _ = file.set_modified(SystemTime::now());
        Segment::map(&file)
    }

    fn path(&self, SideName { segment, column, mark, rows }: SideName) -> PathBuf {
        self.dir.join(format!("{segment}.{column:x}.{mark:x}.{rows:x}{SUFFIX}"))
    }
}
