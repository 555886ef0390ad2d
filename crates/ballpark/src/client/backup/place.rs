//! The files of a backup's place, which is a folder like a worker's, or a bucket with the same names in it.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use ballpark_lake::{Bucket, Found};
use ballpark_storage::{SegmentId, Store, create_synced_folder, replace_file};
use bytes::Bytes;
use tokio::task::block_in_place;

use super::objects::{Objects, files_in};

pub(super) const LOCK_FILE: &str = "backup.lock";

#[derive(Clone)]
pub(super) enum Place {
    Folder(PathBuf),
    Bucket(Bucket),
}

/// A place's segments and mask files, while one backup has it to itself. That removes the files which no list names.
pub(super) enum Files {
    Folder { store: Box<Store>, _lock: File },
    Bucket(Box<Objects>),
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Folder(dir) => dir.display().fmt(formatter),
            Self::Bucket(bucket) => bucket.place().fmt(formatter),
        }
    }
}

impl Place {
    pub fn new(path: &Path) -> Result<Self> {
        match path.to_str().filter(|text| text.contains("://")) {
            Some(remote) => Bucket::new(remote).map(Self::Bucket),
            None => Ok(Self::Folder(path.into())),
        }
    }

    /// `None` if there is no such file.
    pub fn read(&self, name: &str) -> Result<Option<Found>> {
        match self {
            Self::Folder(dir) => match fs::read(dir.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                Err(error) => Err(Error::user(Code::BadBackup, format!("{self}/{name}: {error}"))),
                Ok(bytes) => Ok(Some(Bytes::from(bytes).into())),
            },
            Self::Bucket(bucket) => block_in_place(|| bucket.get(name)),
        }
    }

    /// The same for a file that ought to be there. In a bucket, the proof that it is not leaves a filler, to be [removed](Self::remove).
    pub fn read_surely(&self, name: &str) -> Result<Option<Found>> {
        match self {
            Self::Folder(_) => self.read(name),
            Self::Bucket(bucket) => block_in_place(|| bucket.get_or_fill(name, b"deleted")),
        }
    }

    /// The file is replaced in one step, and is durable when this returns. Returns false if it is no longer as it was `found`,
    /// which a folder's lock rules out.
    pub fn replace(&self, name: &str, found: Option<&Found>, bytes: Bytes) -> Result<bool> {
        match self {
            Self::Folder(dir) => {
                let (folder, name) = name.split_once('/').unwrap_or(("", name));
                create_synced_folder(&dir.join(folder))?;
                replace_file(&dir.join(folder), name, &bytes)?;
                Ok(true)
            }
            Self::Bucket(bucket) => block_in_place(|| bucket.replace(name, found, bytes)),
        }
    }

    /// They are gone for good when this returns, so no list can come back after its files have been removed.
    pub fn remove(&self, folder: &str, names: &[String]) -> Result<()> {
        match self {
            _ if names.is_empty() => Ok(()),
            Self::Folder(dir) => {
                for file in names.iter().map(|name| dir.join(folder).join(name)).filter(|it| it.exists()) {
                    fs::remove_file(file)?;
                    File::open(dir.join(folder))?.sync_all()?;
                }
                Ok(())
            }
            Self::Bucket(bucket) => {
                let names = Vec::from_iter(names.iter().map(|name| format!("{folder}/{name}")));
                block_in_place(|| bucket.delete(&names).map(drop))
            }
        }
    }

    pub fn names_in(&self, folder: &str) -> Result<Vec<String>> {
        match self {
            Self::Folder(dir) if !dir.join(folder).try_exists()? => Ok(Vec::new()),
            Self::Folder(dir) => fs::read_dir(dir.join(folder))?
                .map(|it| Ok(it?.file_name().to_string_lossy().into()))
                .collect(),
            Self::Bucket(bucket) => {
                let files = block_in_place(|| bucket.list(folder))?;
                Ok(files.into_iter().map(|file| file.name[folder.len() + 1..].into()).collect())
            }
        }
    }

    pub fn lock_to_write(&self) -> Result<Arc<Files>> {
        let busy = || {
            let message = format!("another backup or a restore is using {self}; try again once it has ended");
            Error::user(Code::Busy, message)
        };
        Ok(Arc::new(match self {
            Self::Folder(dir) if dir.join("cluster-id").exists() => {
                return Err(Error::user(
                    Code::BadRequest,
                    format!("{self} is a worker's folder; choose another"),
                ));
            }
            Self::Folder(dir) => {
                fs::create_dir_all(dir)?;
                let lock = File::options().append(true).create(true).open(dir.join(LOCK_FILE))?;
                lock.try_lock().map_err(|error| match error {
                    TryLockError::Error(error) => Error::from(error).during(self),
                    TryLockError::WouldBlock => busy(),
                })?;
                Files::Folder { store: Store::open(dir)?.into(), _lock: lock }
            }
            Self::Bucket(bucket) => {
                Files::Bucket(block_in_place(|| Objects::take(bucket))?.ok_or_else(busy)?.into())
            }
        }))
    }

    /// Waits for a backup that is under way. A folder that has no lock, and in which we cannot make one, takes no backup either.
    /// A bucket's reader may have no right to write, and takes no lock. If its version is pruned meanwhile, it fails.
    pub fn lock_to_read(&self) -> Result<Option<File>> {
        let Self::Folder(dir) = self else { return Ok(None) };
        let path = dir.join(LOCK_FILE);
        let Ok(lock) =
            File::open(&path).or_else(|_| File::options().read(true).append(true).create(true).open(&path))
        else {
            return Ok(None);
        };
        if let Err(TryLockError::WouldBlock) = lock.try_lock_shared() {
            eprintln!("Waiting for a backup into {self} to end.");
            lock.lock_shared()?;
        }
        Ok(Some(lock))
    }
}

/// The size of each segment and mask file.
pub(super) fn sizes_in(bucket: &Bucket) -> Result<HashMap<SegmentId, u64>> {
    Ok(block_in_place(|| files_in(bucket))?.into_iter().map(|(id, file)| (id, file.bytes)).collect())
}

impl Files {
    pub fn ids(&self) -> Result<HashSet<SegmentId>> {
        match self {
            Self::Folder { store, .. } => Ok(store.list()?.iter().map(|kept| kept.id).collect()),
            Self::Bucket(objects) => block_in_place(|| objects.ids()),
        }
    }

    /// Of a file that is there. This blocks.
    pub fn is_sound(&self, id: SegmentId) -> Result<bool> {
        match self {
            Self::Folder { store, .. } => Ok(matches!(store.get(id), Ok(Some(it)) if it.verify().is_ok())),
            Self::Bucket(objects) => objects.is_sound(id),
        }
    }

    /// Checks every byte first. This blocks.
    pub fn put(&self, id: SegmentId, bytes: Bytes) -> Result<()> {
        match self {
            Self::Folder { store, .. } => store.put(id, &bytes),
            Self::Bucket(objects) => objects.put(id, bytes),
        }
    }

    /// Before anything is removed or replaced.
    pub fn require_still_alone(&self) -> Result<()> {
        match self {
            Self::Folder { .. } => Ok(()),
            Self::Bucket(objects) => block_in_place(|| objects.lease.require_held()),
        }
    }

    pub fn keep_only(&self, listed: &HashSet<SegmentId>) -> Result<()> {
        match self {
            Self::Folder { store, .. } => {
                (&self.ids()? - listed).into_iter().try_for_each(|id| store.remove(id))
            }
            Self::Bucket(objects) => block_in_place(|| objects.keep_only(listed)),
        }
    }
}
