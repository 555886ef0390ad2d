//! The log as a folder of files: nothing to install, and for one machine only.
//!
//! ```text
//! entries/41  entries/42 ..   checkpoints/40   entries.spare  checkpoints.spare  entries.inodes/  checkpoints.inodes/
//! ```
//!
//! Several coordinators can share it, and there is no lock for a paused one to keep from the others. A record is
//! written and synced under a name of its own, and then hard-linked to its version, which only one writer can do.
//!
//! A writer that slept through a checkpoint may link a version that had been cleared away. Nobody reads it:
//! a reader starts after the newest checkpoint, and starts again if another has appeared meanwhile.
//!
//! Freeing a full disk takes entries, to drop a table and to sweep, and a checkpoint between them. Room is set aside for each.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{Birth, Spare, birth, create_synced_folder, sync_folder};
use parking_lot::Mutex;

use super::{Log, LogSize, PAGE, PAGE_BYTES, Tail};

/// The room for entries, and the step by which that for a checkpoint grows.
const SPARE_BYTES: u64 = 1 << 20;
const ENTRY_INODES: usize = 64;
const CHECKPOINT_INODES: usize = 4;
/// The spare room is looked at again when so much has been written, or any of it has been used.
const RESTOCK_AFTER: u64 = SPARE_BYTES / 4;
const LEAST_FILE_BYTES: u64 = 4096;

#[derive(Clone)]
pub struct Embedded {
    entries: Records,
    checkpoints: Records,
    /// The bytes since the spare room was last found whole.
    written: Arc<AtomicU64>,
    /// The newest checkpoint and the last entry, as they were when their names were last synced.
    synced: Arc<Mutex<Option<(u64, u64)>>>,
    measured: Arc<Mutex<Measured>>,
}

/// The bytes of the entries from one checkpoint up to some version.
#[derive(Clone, Copy, Default)]
struct Measured {
    oldest: u64,
    end: u64,
    bytes: u64,
}

impl Embedded {
    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let log = Self {
            entries: Records(path.join("entries")),
            checkpoints: Records(path.join("checkpoints")),
            written: Arc::new(RESTOCK_AFTER.into()),
            synced: Arc::default(),
            measured: Arc::default(),
        };
        create_synced_folder(&log.entries.0)?;
        create_synced_folder(&log.checkpoints.0)?;
        Ok(log)
    }

    /// For a small file that must be written before an entry can be.
    pub(crate) fn with_room(&self, bytes: usize, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        self.borrowing_from(&self.entries, bytes, write)
    }

    fn borrowing_from(
        &self,
        records: &Records,
        bytes: usize,
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        self.written.fetch_add(LEAST_FILE_BYTES.max(bytes as u64), Relaxed);
        records.spare().lend(bytes, || write().inspect_err(|_| self.written.store(RESTOCK_AFTER, Relaxed)))
    }

    /// A checkpoint is no larger than the one before it and the entries since.
    fn restock(&self) {
        if self.written.load(Relaxed) < RESTOCK_AFTER {
            return;
        }
        let whole_log = self.bytes() + RESTOCK_AFTER;
        if self.checkpoints.spare().hold(whole_log.next_multiple_of(SPARE_BYTES))
            & self.checkpoints.spare().hold_inodes(CHECKPOINT_INODES)
            & self.entries.spare().hold(SPARE_BYTES)
            & self.entries.spare().hold_inodes(ENTRY_INODES)
        {
            self.written.store(0, Relaxed);
        }
    }

    /// Only the entries that are new since the last call are looked at.
    fn bytes(&self) -> u64 {
        let (mut so_far, oldest) = (*self.measured.lock(), self.checkpoints.newest().unwrap_or(0));
        if so_far.oldest != oldest || !self.entries.has(so_far.end).unwrap_or(false) {
            so_far = Measured { oldest, end: oldest, bytes: 0 };
        }
        while let Ok(file) = fs::metadata(self.entries.path(so_far.end + 1)) {
            (so_far.end, so_far.bytes) = (so_far.end + 1, so_far.bytes + file.len());
        }
        *self.measured.lock() = so_far;
        so_far.bytes + self.checkpoints.bytes()
    }

    /// What follows `after`, unless the checkpoint `oldest` has been replaced meanwhile.
    fn tail(&self, after: u64, oldest: u64) -> io::Result<Tail> {
        let checkpoint = (after < oldest).then(|| self.checkpoints.read(oldest)).transpose()?;
        let mut end = after.max(oldest);
        if end > oldest && !self.entries.has(end)? {
            end = self.entries.newest()?.min(end - 1);
            return Ok(Tail { oldest, end, checkpoint, entries: Vec::new() });
        }
        // Only a reader that starts afresh looks for a gap: any other saw each entry before the next was written.
        let newest = if after == 0 || after < oldest { self.entries.newest()? } else { 0 };
        let (mut entries, mut bytes, mut is_full) = (Vec::new(), 0, false);
        while !is_full && self.entries.has(end + 1)? {
            end += 1;
            let record = self.entries.read(end)?;
            bytes += record.len();
            entries.push((end, record));
            is_full = entries.len() == PAGE || bytes >= PAGE_BYTES;
        }
        if is_full {
            end = last_from(end, |version| self.entries.has(version))?;
        }
        // Appending to a log that ended at a gap would fork it. `Catalog` refuses an end that it cannot read up to.
        end = end.max(newest);
        // Their writers may not have got that far.
        if end > after {
            self.sync_names(oldest, end)?;
        }
        Ok(Tail { oldest, end, checkpoint, entries })
    }

    /// An entry is read once by its writer and once more for each mirror, and a client waits for every sync.
    fn sync_names(&self, oldest: u64, end: u64) -> io::Result<()> {
        let synced = *self.synced.lock();
        if synced.is_none_or(|(checkpoint, _)| checkpoint != oldest) {
            self.checkpoints.sync()?;
        }
        if synced != Some((oldest, end)) {
            self.entries.sync()?;
            *self.synced.lock() = Some((oldest, end));
        }
        Ok(())
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let log = self.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&log)).await.map_err(Error::bug)?;
        outcome.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => error.into(),
            _ => Error::transient(Code::CatalogUnavailable, format!("the embedded catalog failed: {error}")),
        })
    }
}

#[async_trait]
impl Log for Embedded {
    async fn size(&self, within: Duration) -> Option<LogSize> {
        let bytes = self.on_disk(|log| Ok(log.bytes()));
        Some(LogSize { bytes: tokio::time::timeout(within, bytes).await.ok()?.ok()?, quota_bytes: None })
    }

    async fn read(&self, after: u64) -> Result<Tail> {
        self.on_disk(move |log| {
            loop {
                let oldest = log.checkpoints.newest()?;
                let tail = log.tail(after, oldest);
                if log.checkpoints.newest()? == oldest {
                    return tail;
                }
            }
        })
        .await
    }

    async fn append(&self, version: u64, record: &[u8]) -> Result<()> {
        let record = record.to_vec();
        self.on_disk(move |log| {
            let follows = log.entries.has(version - 1)? || log.checkpoints.newest()? == version - 1;
            if follows {
                // If the log has been rolled back, another entry has had this name.
                log.synced.lock().take_if(|(_, end)| *end >= version);
                log.with_room(record.len(), || log.entries.offer(version, &record))?;
                log.restock();
            }
            Ok(())
        })
        .await
    }

    async fn folder(&self) -> Option<Birth> {
        self.on_disk(|log| Ok(birth(&fs::File::open(&log.entries.0)?))).await.ok()?
    }

    async fn spare_room_left(&self) -> f64 {
        if self.written.load(Relaxed) < RESTOCK_AFTER {
            return 1.0;
        }
        let look = |log: &Self| {
            log.restock();
            let spare = log.entries.spare();
            let bytes = fs::metadata(&spare.0)?.len() as f64 / SPARE_BYTES as f64;
            Ok(bytes.min(spare.inodes() as f64 / ENTRY_INODES as f64))
        };
        self.on_disk(look).await.unwrap_or(1.0)
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        let record = record.to_vec();
        self.on_disk(move |log| {
            log.borrowing_from(&log.checkpoints, record.len(), || log.checkpoints.offer(version, &record))?;
            log.checkpoints.sync()?;
            log.checkpoints.remove_before(version)?;
            log.entries.remove_before(version + 1)?;
            log.restock();
            Ok(())
        })
        .await
    }
}

/// A folder of files named `VERSION`, and of drafts named `VERSION.RANDOM`.
#[derive(Clone)]
struct Records(PathBuf);

impl Records {
    fn path(&self, version: u64) -> PathBuf {
        self.0.join(version.to_string())
    }

    fn spare(&self) -> Spare {
        Spare(self.0.with_extension("spare"))
    }

    /// Of the files that can be seen.
    fn bytes(&self) -> u64 {
        let files = fs::read_dir(&self.0).into_iter().flatten().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
    }

    fn has(&self, version: u64) -> io::Result<bool> {
        self.path(version).try_exists()
    }

    fn read(&self, version: u64) -> io::Result<Vec<u8>> {
        fs::read(self.path(version))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.0)?.map(|file| Ok(file?.file_name().to_string_lossy().into_owned())).collect()
    }

    /// 0 if there is none.
    fn newest(&self) -> io::Result<u64> {
        Ok(self.names()?.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0))
    }

    /// Does nothing if the version is taken.
    fn offer(&self, version: u64, record: &[u8]) -> io::Result<()> {
        let mut draft = tempfile::NamedTempFile::with_prefix_in(format!("{version}."), &self.0)?;
        draft.write_all(record)?;
        draft.as_file().sync_all()?;
        unless(ErrorKind::AlreadyExists, fs::hard_link(draft.path(), self.path(version)))
    }

    fn sync(&self) -> io::Result<()> {
        sync_folder(&self.0)
    }

    fn remove_before(&self, version: u64) -> io::Result<()> {
        let version_of = |name: &str| name.split('.').next()?.parse::<u64>().ok();
        let mut older =
            self.names()?.into_iter().filter(|name| version_of(name).is_some_and(|its| its < version));
        older.try_for_each(|name| unless(ErrorKind::NotFound, fs::remove_file(self.0.join(name))))
    }
}

/// The last of the versions that follow `first` without a gap, by an exponential search. It may step over a gap, which a
/// reader then finds in its turn.
pub(crate) fn last_from(first: u64, has: impl Fn(u64) -> io::Result<bool>) -> io::Result<u64> {
    let (mut last, mut step) = (first, 1);
    while has(last + step)? {
        (last, step) = (last + step, 2 * step);
    }
    while step > 1 {
        step /= 2;
        last += if has(last + step)? { step } else { 0 };
    }
    Ok(last)
}

fn unless(expected: ErrorKind, outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == expected { Ok(()) } else { Err(error) })
}
