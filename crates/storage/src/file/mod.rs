//! Reading a user's Parquet or CSV file, a few megabytes at a time, as batches of stored types.
//!
//! Whatever is wrong with a file is the user's to mend, so the error names the file and, where there is
//! one, the row (the first is 1, and a header is not a row).

mod csv;
mod parquet;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};

use self::csv::CsvFile;
use self::parquet::ParquetFile;

const BATCH_ROWS: usize = 1 << 16;
const BATCH_BYTES: usize = 8 << 20;

/// Yields the file's rows in order. It ends after its first error.
pub struct FileReader {
    path: PathBuf,
    schema: SchemaRef,
    source: Option<Source>,
    progress: Progress,
}

enum Source {
    Parquet(ParquetFile),
    Csv(Box<CsvFile>),
}

/// How far a reader has come. It can be watched from another thread.
#[derive(Clone)]
pub struct Progress {
    bytes_read: Arc<AtomicU64>,
    file_bytes: u64,
}

/// Opens a file to be loaded into a table with `schema`, or into a new one that takes the file's own.
/// Columns that do not match are refused here, before any row is read.
pub fn read_file(path: impl AsRef<Path>, schema: Option<SchemaRef>) -> Result<FileReader> {
    let path = path.as_ref();
    guarded(path, || {
        let metadata = path.metadata().map_err(bad_file)?;
        // A load reads its files more than once, and a pipe would give each reading different rows.
        if !metadata.is_file() {
            return Err(bad_file(
                "it is not a plain file; name the files themselves, not a folder or a pipe",
            ));
        }
        let (file, file_bytes) = (File::open(path).map_err(bad_file)?, metadata.len());
        let mut file = BufReader::with_capacity(1 << 16, file);
        let is_parquet = file.fill_buf().map_err(bad_file)?.starts_with(b"PAR1")
            || path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("parquet"));
        let (schema, source) = if is_parquet {
            let parquet = ParquetFile::open(path, file_bytes, schema)?;
            (parquet.table.clone(), Source::Parquet(parquet))
        } else {
            let csv = CsvFile::open(file, schema)?;
            (csv.table(), Source::Csv(Box::new(csv)))
        };
        let progress = Progress { bytes_read: Arc::default(), file_bytes };
        Ok(FileReader { path: path.into(), schema, source: Some(source), progress })
    })
}

impl FileReader {
    /// The schema of every batch.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }
}

impl Iterator for FileReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let source = self.source.as_mut()?;
        let read = guarded(&self.path, || match source {
            Source::Parquet(file) => Ok((file.next_batch()?, file.bytes_read())),
            Source::Csv(file) => Ok((file.next_batch()?, file.bytes_read())),
        });
        let batch = read.map(|(batch, bytes_read)| {
            self.progress.bytes_read.store(bytes_read, Ordering::Relaxed);
            batch
        });
        if !matches!(batch, Ok(Some(_))) {
            self.source = None;
        }
        batch.transpose()
    }
}

impl Progress {
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read.load(Ordering::Relaxed).min(self.file_bytes)
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }
}

/// Names the file in any error. Decoders panic on some malformed files, and that is such an error too.
fn guarded<T>(path: &Path, read: impl FnOnce() -> Result<T>) -> Result<T> {
    let outcome = catch_unwind(AssertUnwindSafe(read));
    let outcome = outcome.unwrap_or_else(|_| Err(bad_file("the file is damaged; write it again")));
    outcome.map_err(|error| error.during(path.display()))
}

fn bad_file(what: impl std::fmt::Display) -> Error {
    Error::user("bad_file", what)
}
