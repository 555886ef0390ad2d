//! Parquet files. Pages are streamed, so memory does not depend on the size of a row group.

use std::fs::File;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};

use super::{BATCH_BYTES, BATCH_ROWS, bad_file};
use crate::schema::match_columns;
use crate::{conform, stored_schema};

pub(super) struct ParquetFile {
    pub table: SchemaRef,
    batches: ParquetRecordBatchReader,
    file_bytes: u64,
    file_rows: u64,
    rows_read: u64,
}

impl ParquetFile {
    pub fn open(file: File, file_bytes: u64, table: Option<SchemaRef>) -> Result<Self> {
        let unreadable = |error| bad_file(format!("not a whole Parquet file; was it cut short? ({error})"));
        let builder = ParquetRecordBatchReaderBuilder::try_new(file).map_err(unreadable)?;
        let table = table.map_or_else(|| stored_schema(builder.schema()), Ok)?;
        match_columns(builder.schema(), &table)?;

        let groups = builder.metadata().row_groups();
        let file_rows = builder.metadata().file_metadata().num_rows();
        if groups.iter().map(|group| i128::from(group.num_rows())).sum::<i128>() != file_rows.into() {
            return Err(bad_file("its footer contradicts itself on the number of rows; write it again"));
        }
        let widest =
            groups.iter().filter_map(|group| group.total_byte_size().checked_div(group.num_rows())).max();
        let row_bytes = (widest.unwrap_or(0).max(1) as usize).max(8 * table.fields().len());
        let batches = builder.with_batch_size((BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS)).build();
        Ok(Self {
            table,
            batches: batches.map_err(unreadable)?,
            file_bytes,
            file_rows: file_rows as u64,
            rows_read: 0,
        })
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let (read, promised) = (self.rows_read, self.file_rows);
        let damaged = |error| bad_file(format!("the file is damaged at or after row {} ({error})", read + 1));
        let Some(batch) = self.batches.next().transpose().map_err(damaged)? else {
            let short = || bad_file(format!("it ends at row {read}, but its footer promises {promised}"));
            return if read == promised { Ok(None) } else { Err(short()) };
        };
        let conformed = conform(&batch, &self.table).map_err(|error| self.find_row(&batch, error))?;
        self.rows_read += batch.num_rows() as u64;
        Ok(Some(conformed))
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
