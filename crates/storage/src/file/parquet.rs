//! Parquet files. Pages are streamed, so memory does not depend on the size of a row group. Decoding is
//! the slowest step of a load that comes through one client, so the columns are dealt to several threads.

use std::fs::File;
use std::path::Path;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use ballpark_error::{Error, Result};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};

use super::{BATCH_BYTES, BATCH_ROWS, bad_file};
use crate::schema::match_columns;
use crate::{conform, stored_schema};

const MOST_READERS: usize = 8;
const BATCHES_AHEAD: usize = 4;

pub(super) struct ParquetFile {
    pub table: SchemaRef,
    file_schema: SchemaRef,
    /// Each reads the next few columns, in batches of the same rows.
    unstarted: Vec<ParquetRecordBatchReader>,
    decoded: Vec<Receiver<Result<RecordBatch, ArrowError>>>,
    file_bytes: u64,
    file_rows: u64,
    rows_read: u64,
}

impl ParquetFile {
    pub fn open(path: &Path, file_bytes: u64, table: Option<SchemaRef>) -> Result<Self> {
        let unreadable = |error| bad_file(format!("not a whole Parquet file; was it cut short? ({error})"));
        // Handles that were cloned would share one position in the file.
        let open = || File::open(path).map_err(bad_file);
        let footer = ArrowReaderMetadata::load(&open()?, Default::default()).map_err(unreadable)?;
        let table = table.map_or_else(|| stored_schema(footer.schema()), Ok)?;
        match_columns(footer.schema(), &table)?;

        let groups = footer.metadata().row_groups();
        let file_rows = footer.metadata().file_metadata().num_rows();
        if groups.iter().map(|group| i128::from(group.num_rows())).sum::<i128>() != file_rows.into() {
            return Err(bad_file("its footer contradicts itself on the number of rows; write it again"));
        }
        let widest =
            groups.iter().filter_map(|group| group.total_byte_size().checked_div(group.num_rows())).max();
        let row_bytes = (widest.unwrap_or(0).max(1) as usize).max(8 * table.fields().len());
        let columns: Vec<_> = (0..table.fields().len()).collect();
        let readers = columns.chunks(columns.len().div_ceil(MOST_READERS)).map(|columns| {
            ParquetRecordBatchReaderBuilder::new_with_metadata(open()?, footer.clone())
                .with_projection(ProjectionMask::roots(footer.parquet_schema(), columns.iter().copied()))
                .with_batch_size((BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS))
                .build()
                .map_err(unreadable)
        });
        Ok(Self {
            table,
            file_schema: footer.schema().clone(),
            unstarted: readers.collect::<Result<_>>()?,
            decoded: Vec::new(),
            file_bytes,
            file_rows: file_rows as u64,
            rows_read: 0,
        })
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let (read, promised) = (self.rows_read, self.file_rows);
        let damaged = |error| bad_file(format!("the file is damaged at or after row {} ({error})", read + 1));
        let Some(batch) = self.decode().map_err(damaged)? else {
            let short = || bad_file(format!("it ends at row {read}, but its footer promises {promised}"));
            return if read == promised { Ok(None) } else { Err(short()) };
        };
        let conformed = conform(&batch, &self.table).map_err(|error| self.find_row(&batch, error))?;
        self.rows_read += batch.num_rows() as u64;
        Ok(Some(conformed))
    }

    fn decode(&mut self) -> Result<Option<RecordBatch>, ArrowError> {
        // The threads start only now, since a file is often opened just for its schema. Each ends when its
        // batches are no longer wanted. One that panics leaves its columns missing, which is an error below.
        for mut reader in self.unstarted.drain(..) {
            let (sender, receiver) = sync_channel(BATCHES_AHEAD);
            thread::spawn(move || reader.try_for_each(|part| sender.send(part)));
            self.decoded.push(receiver);
        }
        let parts: Vec<_> = self.decoded.iter().flat_map(Receiver::recv).collect::<Result<_, _>>()?;
        let columns = parts.iter().flat_map(RecordBatch::columns).cloned().collect();
        (!parts.is_empty()).then(|| RecordBatch::try_new(self.file_schema.clone(), columns)).transpose()
    }

    /// Reckoned from the rows, since columns lie apart in the file.
    pub fn bytes_read(&self) -> u64 {
        let bytes = u128::from(self.file_bytes) * u128::from(self.rows_read);
        bytes.checked_div(self.file_rows.into()).map_or(self.file_bytes, |bytes| bytes as u64)
    }

    /// Arrow says which value it refused, but not where.
    fn find_row(&self, batch: &RecordBatch, of_batch: Error) -> Error {
        let refused = (0..batch.num_rows()).find_map(|row| {
            let error = conform(&batch.slice(row, 1), &self.table).err()?;
            Some(error.during(format_args!("row {}", self.rows_read + row as u64 + 1)))
        });
        refused.unwrap_or(of_batch)
    }
}
