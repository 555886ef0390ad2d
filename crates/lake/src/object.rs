//! The bytes of one file, on this machine or in an object store, for any number of threads.

use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use ballpark_error::{Error, Result};
use bytes::Bytes;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore};
use xxhash_rust::xxh3::xxh3_64;

use crate::list::VERSION_MARK;
use crate::store::{changed, failure, gone, is_remote, store_of, wait};
use crate::{File, bad_file};

/// A request for less would spend most of its time waiting for the first byte.
pub const READING_BLOCK: u64 = 4 << 20;
/// For a look at a file's footer or first rows.
pub const GLANCING_BLOCK: u64 = 512 << 10;
/// A temporary copy has a checksum for each of these.
pub const CHECKED_BLOCK: usize = 16 << 10;
const KEPT_BYTES: u64 = 192 << 20;

pub struct Object {
    pub bytes: u64,
    version: Option<String>,
    place: Place,
    /// Decoders take a failed read for a damaged file. This is the truth.
    pub failure: OnceLock<Error>,
    /// Where the last read ended.
    pub position: AtomicU64,
}

enum Place {
    Local(std::fs::File),
    Copied { file: std::fs::File, checksums: Arc<[u64]> },
    Remote { store: Arc<dyn ObjectStore>, key: Path, block: AtomicU64, blocks: Cache<Range<u64>, Bytes> },
}

impl Object {
    pub fn open(file: &File, block: u64) -> Result<Arc<Self>> {
        let open = || {
            std::fs::File::open(&file.place).map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => gone(),
                _ => bad_file(error),
            })
        };
        let place = if is_remote(&file.place) {
            let (store, key) = store_of(&file.place)?;
            let blocks = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(KEPT_BYTES);
            let blocks = blocks.weigher(|_, block: &Bytes| block.len() as u32);
            Place::Remote { store, key, block: block.into(), blocks: blocks.build() }
        } else if !file.checksums.is_empty() {
            let checksums = file.checksums.clone();
            Place::Copied { file: open()?, checksums }
        } else {
            Place::Local(open()?)
        };
        let version = file.is_mutable.then(|| file.version.clone());
        let object = Self { bytes: file.bytes, version, place, failure: OnceLock::new(), position: 0.into() };
        object.require_unchanged().map(|()| Arc::new(object))
    }

    /// A store checks this for itself, at every request.
    pub fn require_unchanged(&self) -> Result<()> {
        match (&self.place, &self.version) {
            (Place::Local(file), Some(version)) if local_version(&file.metadata()?) != *version => {
                Err(changed())
            }
            _ => Ok(()),
        }
    }

    /// Each column of a Parquet file is read from a place of its own. Its block must be kept until its next turn.
    pub fn expect_readers(&self, readers: usize) {
        if let Place::Remote { block, .. } = &self.place {
            let affordable = KEPT_BYTES / (2 * readers.max(1) as u64);
            block.store(affordable.clamp(64 << 10, READING_BLOCK), Ordering::Relaxed);
        }
    }

    pub fn reader(self: &Arc<Self>, offset: u64) -> ObjectReader {
        ObjectReader { object: self.clone(), offset }
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let wanted = self.bytes.saturating_sub(offset).min(buffer.len() as u64) as usize;
        match &self.place {
            _ if wanted == 0 => Ok(0),
            Place::Local(file) => match file.read_at(&mut buffer[..wanted], offset).map_err(bad_file)? {
                0 => Err(changed()),
                read => Ok(read),
            },
            Place::Copied { file, checksums } => {
                let (offset, size) = (offset as usize, self.bytes as usize);
                let blocks = offset / CHECKED_BLOCK..(offset + wanted).div_ceil(CHECKED_BLOCK);
                let start = blocks.start * CHECKED_BLOCK;
                let mut whole = vec![0; size.min(blocks.end * CHECKED_BLOCK) - start];
                file.read_exact_at(&mut whole, start as u64).map_err(bad_file)?;
                if !whole.chunks(CHECKED_BLOCK).map(xxh3_64).eq(checksums[blocks].iter().copied()) {
                    return Err(bad_file("a disk damaged its temporary copy (see TMPDIR); load it again"));
                }
                Ok((&whole[offset - start..]).read(&mut buffer[..wanted])?)
            }
            Place::Remote { store, key, block, blocks } => {
                let block = block.load(Ordering::Relaxed);
                let start = offset - offset % block;
                let range = start..self.bytes.min(start + block);
                let tag =
                    self.version.as_deref().map(|it| it.rsplit_once(VERSION_MARK).map_or(it, |(tag, _)| tag));
                let options = GetOptions::new().with_range(Some(range.clone())).with_if_match(tag);
                let fetch = || wait(async { store.get_opts(key, options).await?.bytes().await });
                let failed = |error| match error {
                    object_store::Error::NotFound { .. } => gone(),
                    error => failure(error),
                };
                let held = blocks.try_get_with(range, || fetch().map_err(failed));
                let held = held.map_err(Arc::unwrap_or_clone)?;
                let mut rest = held.get((offset - start) as usize..).filter(|rest| !rest.is_empty());
                Ok(rest.as_mut().ok_or_else(changed)?.read(&mut buffer[..wanted])?)
            }
        }
    }
}

pub fn read_whole(file: &File) -> Result<Vec<u8>> {
    let (object, mut bytes) = (Object::open(file, READING_BLOCK)?, Vec::new());
    let failed = |error| object.failure.get().cloned().unwrap_or_else(|| bad_file(error));
    object.reader(0).read_to_end(&mut bytes).map_err(failed)?;
    Ok(bytes)
}

/// A program can set the time at which a file was modified, but not the time at which it was last changed in any way.
pub fn local_version(metadata: &std::fs::Metadata) -> String {
    let modified = metadata.modified().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    let (modified, changed) =
        (modified.unwrap_or_default().as_nanos(), (metadata.ctime(), metadata.ctime_nsec()));
    format!("{}-{modified}{VERSION_MARK}{}.{}", metadata.len(), changed.0, changed.1)
}

pub struct ObjectReader {
    object: Arc<Object>,
    offset: u64,
}

impl Read for ObjectReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.object.read_at(buffer, self.offset);
        let read =
            read.map_err(|error| io::Error::other(self.object.failure.get_or_init(|| error).clone()))?;
        self.offset += read as u64;
        self.object.position.store(self.offset, Ordering::Relaxed);
        Ok(read)
    }
}
