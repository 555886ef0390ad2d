//! Reading one file, a few megabytes at a time.

mod calendar;
pub(crate) mod csv;
pub mod debezium;
mod deltas;
mod encoding;
mod footer;
mod gzip;
pub(crate) mod json;
pub(crate) mod nested;
pub(crate) mod notation;
mod pages;
pub(crate) mod parquet;
mod range_index;
pub(crate) mod sniff;
pub(crate) mod values;
pub(crate) mod workbook;

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use arrow::array::RecordBatch;
use ballpark_error::Result;

use self::sniff::Opened;
use crate::object::{GLANCING_BLOCK, Object, READING_BLOCK};
use crate::reading::Assembly;
use crate::{File, Reading, bad_file};

const BATCH_ROWS: usize = 1 << 16;
const BATCH_BYTES: usize = 8 << 20;
/// Without a limit, one stray quote would pull the rest of the file into memory.
const MAX_ROW_BYTES: u64 = 16 << 20;
const BATCHES_AHEAD: usize = 4;
/// Of a workbook, which is read into memory, and of an upload. A small file may unpack to any size.
const MOST_UNPACKED_BYTES: u64 = 256 << 20;

/// Yields the file's rows in order. It ends after its first error.
struct FileReader {
    name: String,
    object: Arc<Object>,
    source: Option<Reader>,
    bytes_read: u64,
}

enum Reader {
    Parquet(Box<parquet::Batches>),
    Text(Box<dyn Iterator<Item = Result<RecordBatch>> + Send>),
}

impl Reading {
    /// The rows of these files, in order. `advance` is told of every few more bytes and rows that have been read.
    pub fn batches<A: Fn(u64, usize) + Send>(
        self: &Arc<Self>,
        files: Vec<File>,
        advance: A,
    ) -> impl Iterator<Item = Result<RecordBatch>> + Send + use<A> {
        if let Some(schema) = &self.backed_up {
            return itertools::Either::Left(crate::backed_up::batches(files, schema.clone()));
        }
        let (reading, mut files) = (self.clone(), files.into_iter());
        let mut open: Option<FileReader> = None;
        itertools::Either::Right(std::iter::from_fn(move || {
            loop {
                if let Some(reader) = &mut open {
                    let (before, batch) = (reader.bytes_read, reader.next());
                    let after = if batch.is_some() { reader.bytes_read } else { reader.object.bytes };
                    advance(
                        after.saturating_sub(before),
                        batch.iter().flatten().map(RecordBatch::num_rows).sum(),
                    );
                    if batch.is_some() {
                        return batch;
                    }
                }
                match reading.open(&files.next()?) {
                    Ok(reader) => open = Some(reader),
                    Err(error) => return Some(Err(error)),
                }
            }
        }))
    }

    fn open(self: &Arc<Self>, file: &File) -> Result<FileReader> {
        let is_later_range = file.range.as_ref().is_some_and(|range| range.start > 0);
        let object = Object::open(file, if is_later_range { GLANCING_BLOCK } else { READING_BLOCK })
            .map_err(|error| error.during(file.name()))?;
        let source = guarded(file.name(), &object, || {
            let assembly = |reading| Assembly::new(reading, file).map(Arc::new);
            Ok(match sniff::open(file, &object, self)? {
                Opened::Parquet(parquet) => {
                    Reader::Parquet(Box::new(parquet.batches(file, assembly(self)?)?))
                }
                _ if is_later_range => Reader::Text(Box::new(std::iter::empty())),
                Opened::Empty => Reader::Text(Box::new(std::iter::empty())),
                Opened::Csv(mut reader) => {
                    let reading = self.for_delimiter(reader.dialect.delimiter);
                    let assembly = Assembly::new(&reading.counting_from_1904(reader.counts_from_1904), file)?;
                    self.options
                        .require_spared(&Vec::from_iter(reader.names.iter().map(|it| (it, it.len()))))?;
                    let bound = self.bind_all(&reader.names, file)?;
                    let parse = move |records| csv::parse(&records, &bound, &assembly);
                    Reader::Text(Box::new(in_parallel(move || reader.next_batch(), parse)))
                }
                Opened::Json(mut reader) => {
                    let assembly = assembly(self)?;
                    let parse = move |objects| json::parse(&objects, &assembly);
                    Reader::Text(Box::new(in_parallel(move || reader.next_batch(), parse)))
                }
            })
        })?;
        Ok(FileReader { name: file.name().into(), object, source: Some(source), bytes_read: 0 })
    }
}

impl Iterator for FileReader {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        let (source, object) = (self.source.as_mut()?, &self.object);
        let batch = guarded(&self.name, object, || {
            let batch;
            (batch, self.bytes_read) = match source {
                Reader::Parquet(batches) => (batches.next_batch()?, batches.share_of(object.bytes)),
                Reader::Text(batches) => {
                    // A search for subtotals reads ahead.
                    (
                        batches.next().transpose()?,
                        object.position.load(Ordering::Relaxed).max(self.bytes_read),
                    )
                }
            };
            if batch.is_none() { object.require_unchanged().map(|()| None) } else { Ok(batch) }
        });
        if !matches!(batch, Ok(Some(_))) {
            self.source = None;
        }
        batch.transpose()
    }
}

/// They are joined though their results are not wanted. To detach a thread that is just ending can crash glibc.
struct Threads<T>(VecDeque<thread::JoinHandle<T>>);

impl<T> Threads<T> {
    fn join_first(&mut self) -> Option<T> {
        Some(self.0.pop_front()?.join().unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

impl<T> Drop for Threads<T> {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// Only a reader that has seen every quote knows where a row of text ends, so one thread cuts a file into batches. Each
/// is then parsed on a thread of its own.
fn in_parallel<T: Send + 'static>(
    mut cut: impl FnMut() -> Result<Option<T>>,
    parse: impl Fn(T) -> Result<RecordBatch> + Send + Sync + 'static,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let (parse, mut parsing) = (Arc::new(parse), Threads(VecDeque::new()));
    std::iter::from_fn(move || {
        while parsing.0.len() < BATCHES_AHEAD {
            let (Some(rows), parse) = (cut().transpose(), parse.clone()) else { break };
            match rows {
                Ok(rows) => parsing.0.push_back(thread::spawn(move || parse(rows))),
                Err(error) => return Some(Err(error)),
            }
        }
        parsing.join_first()
    })
}

/// Names the file in any error. Decoders panic on some malformed files, and that is such an error too.
pub(crate) fn guarded<T>(name: &str, object: &Object, read: impl FnOnce() -> Result<T>) -> Result<T> {
    let outcome = catch_unwind(AssertUnwindSafe(read));
    let outcome = outcome.unwrap_or_else(|_| Err(bad_file("the file is damaged; write it again")));
    outcome.map_err(|error| object.failure.get().cloned().unwrap_or(error).during(name))
}
