//! DataFusion's spill files, with checksums.
//!
//! The kernel may drop what was spilled, and fetch it again from a disk that has since gone bad. The checksums stay in
//! memory, at 16 bytes for each block, and no byte is given back until its block has been checked.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::Arc;

use ballpark_error::{Code, Error};
use bytes::{Bytes, BytesMut};
use datafusion::common::{DataFusionError, Result, resources_err};
use datafusion::execution::disk_manager::DiskManager;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const BLOCK_BYTES: usize = 128 << 10;
/// How a join without an equality names its memory and its files. Its way of spilling gives wrong rows: each stream takes a
/// row for unmatched if that stream did not match it. It tries that way even when it is one of its inputs that lacks memory.
pub(super) const NESTED_LOOP: &str = "NestedLoopJoin";

/// The next attempt writes its own files.
pub fn damaged_spill() -> Error {
    Error::transient(Code::DamagedSpill, "a disk did not give back what a query had spilled to it")
}

pub(super) struct CheckedFiles(pub Arc<DiskManager>);

impl TempFileFactory for CheckedFiles {
    fn create_temp_file(&self, purpose: &str) -> Result<Arc<dyn SpillFile>> {
        if purpose.starts_with(NESTED_LOOP) {
            return resources_err!("a join without an equality cannot spill");
        }
        Ok(Arc::new(Checked { inner: self.0.create_tmp_file(purpose)?, blocks: Arc::default() }))
    }
}

/// A file, or its writer.
struct Checked<T> {
    inner: T,
    blocks: Arc<Mutex<Blocks>>,
}

#[derive(Default)]
struct Blocks {
    /// The length and the checksum of each.
    sealed: Vec<(usize, u64)>,
    /// The same of what has been written since.
    open: (usize, Xxh3Default),
}

impl Blocks {
    fn seal(&mut self) {
        let (length, hasher) = std::mem::take(&mut self.open);
        self.sealed.extend((length > 0).then(|| (length, hasher.digest())));
    }

    /// A file may be read while it is still being written, so its reader ends a block if it must.
    fn get(&mut self, number: usize) -> Option<(usize, u64)> {
        if number == self.sealed.len() {
            self.seal();
        }
        self.sealed.get(number).copied()
    }
}

impl SpillFile for Checked<Arc<dyn SpillFile>> {
    fn size(&self) -> Option<u64> {
        self.inner.size()
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let (mut chunks, blocks) = (self.inner.read_stream()?, self.blocks.clone());
        let damaged = || DataFusionError::from(damaged_spill());
        Ok(Box::pin(async_stream::try_stream! {
            let mut unchecked = BytesMut::new();
            for (length, checksum) in (0..).map_while(|number| blocks.lock().get(number)) {
                while unchecked.len() < length {
                    unchecked.extend_from_slice(&chunks.try_next().await?.ok_or_else(damaged)?);
                }
                let block = unchecked.split_to(length).freeze();
                yield (xxh3_64(&block) == checksum).then_some(block).ok_or_else(damaged)?;
            }
        }))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Checked { inner: self.inner.open_writer()?, blocks: self.blocks.clone() }))
    }
}

impl Write for Checked<Box<dyn SpillWriter>> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A spill is written in one step, which holds all of its rows.
        ballpark_memory::carry_on().map_err(io::Error::other)?;
        let written = self.inner.write(bytes)?;
        let mut blocks = self.blocks.lock();
        for part in bytes[..written].chunks(BLOCK_BYTES) {
            blocks.open.0 += part.len();
            blocks.open.1.update(part);
            if blocks.open.0 >= BLOCK_BYTES {
                blocks.seal();
            }
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl SpillWriter for Checked<Box<dyn SpillWriter>> {
    fn finish(&mut self) -> Result<()> {
        self.inner.finish()
    }
}
