//! A message that is slow to arrive, on disk until it has all come.

use std::io;
use std::path::PathBuf;

use arrow::buffer::MutableBuffer;
use ballpark_error::{Code, Error, Result};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub struct Spill {
    /// It has no name, so it is gone however its load ends.
    file: File,
    checksum: Xxh3Default,
    pub length: usize,
}

impl Spill {
    pub async fn of(bytes: &[u8], dir: PathBuf) -> io::Result<Self> {
        let file = tokio::task::spawn_blocking(|| tempfile::tempfile_in(dir)).await??;
        let mut spill = Self { file: file.into(), checksum: Xxh3Default::new(), length: 0 };
        spill.append(bytes).await?;
        Ok(spill)
    }

    /// After a failure it takes no more, but still gives back what it had taken before.
    pub async fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(bytes).await?;
        self.file.flush().await?;
        self.checksum.update(bytes);
        self.length += bytes.len();
        Ok(())
    }

    pub async fn into_buffer(mut self, capacity: usize) -> Result<MutableBuffer> {
        let mut bytes = MutableBuffer::with_capacity(capacity);
        bytes.resize(self.length, 0);
        self.file.rewind().await?;
        self.file.read_exact(&mut bytes).await?;
        if xxh3_64(&bytes) != self.checksum.digest() {
            return Err(Error::transient(Code::Corrupt, "a disk damaged the rows; load them again"));
        }
        Ok(bytes)
    }
}
