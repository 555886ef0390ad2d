//! The log as a folder of files: nothing to install, and for one machine only.
//!
//! ```text
//! entries/41  entries/42 ..   checkpoints/40
//! ```
//!
//! Several coordinators can share it, and there is no lock for a paused one to keep from the others. A record is
//! written and synced under a name of its own, and then hard-linked to its version, which only one writer can do.
//!
//! A writer that slept through a checkpoint may link a version that had been cleared away. Nobody reads it:
//! a reader starts after the newest checkpoint, and starts again if another has appeared meanwhile.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use async_trait::async_trait;
use ballpark_error::{Error, Result};
use ballpark_storage::{create_synced_folder, sync_folder};

use super::{Log, PAGE, Tail};

#[derive(Clone)]
pub struct Embedded {
    entries: Records,
    checkpoints: Records,
}

impl Embedded {
    pub fn open(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let log =
            Self { entries: Records(path.join("entries")), checkpoints: Records(path.join("checkpoints")) };
        create_synced_folder(&log.entries.0)?;
        create_synced_folder(&log.checkpoints.0)?;
        Ok(log)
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
        let mut entries = Vec::new();
        while self.entries.has(end + 1)? {
            end += 1;
            if entries.len() < PAGE {
                entries.push((end, self.entries.read(end)?));
            }
        }
        // Appending to a log that ended at a gap would fork it. `Catalog` refuses an end that it cannot read up to.
        end = end.max(newest);
        // Their writers may not have got that far.
        if end > after {
            self.checkpoints.sync()?;
            self.entries.sync()?;
        }
        Ok(Tail { oldest, end, checkpoint, entries })
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let log = self.clone();
        let outcome = tokio::task::spawn_blocking(move || work(&log)).await.map_err(Error::bug)?;
        outcome.map_err(|error| match error.kind() {
            ErrorKind::StorageFull => error.into(),
            _ => Error::transient("catalog_unavailable", format!("the embedded catalog failed: {error}")),
        })
    }
}

#[async_trait]
impl Log for Embedded {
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
            if follows { log.entries.offer(version, &record) } else { Ok(()) }
        })
        .await
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        let record = record.to_vec();
        self.on_disk(move |log| {
            log.checkpoints.offer(version, &record)?;
            log.checkpoints.sync()?;
            log.checkpoints.remove_before(version)?;
            log.entries.remove_before(version + 1)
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

fn unless(expected: ErrorKind, outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == expected { Ok(()) } else { Err(error) })
}
