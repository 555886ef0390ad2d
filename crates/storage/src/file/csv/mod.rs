//! CSV files: UTF-8, with a header, separated by commas, tabs, semicolons or bars.
//!
//! An empty field is NULL. A blank line is a NULL too if there is one column, and is otherwise skipped, as in
//! DuckDB. Without a table to follow, each column gets the first type that fits its first batch of rows.
//!
//! Only a reader that has seen every quote knows where a row ends, so one thread cuts the file into `records`.
//! Each batch of them then has its `values` parsed on a thread of its own.

mod records;
mod values;

use std::collections::VecDeque;
use std::fs::File;
use std::io::BufReader;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use ballpark_error::{Error, Result};

use self::records::{RecordReader, Records};
use crate::schema::match_columns;
use crate::stored_schema;

const BATCHES_AHEAD: usize = 4;

pub(super) struct CsvFile {
    columns: Arc<Columns>,
    reader: RecordReader,
    /// The rows that were read on opening, to guess types from.
    sample: Option<Records>,
    parsing: VecDeque<JoinHandle<Result<RecordBatch>>>,
}

struct Columns {
    table: SchemaRef,
    /// For each column of the table, its field in the file.
    sources: Vec<usize>,
    guessed: bool,
}

impl CsvFile {
    pub fn open(file: BufReader<File>, table: Option<SchemaRef>) -> Result<Self> {
        let mut reader = RecordReader::new(file)?;
        let sample = reader.next_batch()?;
        let guessed = table.is_none();
        let fields = reader.header.iter().enumerate().map(|(field, name)| {
            let data_type = if guessed { values::guess_type(&sample, field) } else { DataType::Null };
            Field::new(name.trim(), data_type, true)
        });
        let own = Schema::new(fields.collect::<Vec<_>>());
        let table = table.map_or_else(|| stored_schema(&own), Ok)?;
        let columns = Arc::new(Columns { sources: match_columns(&own, &table)?, table, guessed });
        Ok(Self { columns, reader, sample: Some(sample), parsing: VecDeque::new() })
    }

    pub fn table(&self) -> SchemaRef {
        self.columns.table.clone()
    }

    pub fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        while self.parsing.len() < BATCHES_AHEAD {
            let records = self.sample.take().map_or_else(|| self.reader.next_batch(), Ok)?;
            if records.len() == 0 {
                break;
            }
            let columns = self.columns.clone();
            self.parsing.push_back(thread::spawn(move || columns.parse(&records)));
        }
        let oldest = self.parsing.pop_front();
        oldest.map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic))).transpose()
    }

    pub fn bytes_read(&self) -> u64 {
        self.reader.bytes_read
    }
}

impl Columns {
    fn parse(&self, records: &Records) -> Result<RecordBatch> {
        let columns = self.table.fields().iter().zip(&self.sources).map(|(column, &field)| {
            values::parse(records, field, column.data_type()).map_err(|index| {
                let value = records.column(field).nth(index).unwrap_or_default();
                self.bad_value(records.first_row + index as u64, column, value)
            })
        });
        Ok(RecordBatch::try_new(self.table.clone(), columns.collect::<Result<_>>()?)?)
    }

    fn bad_value(&self, row: u64, column: &Field, value: &str) -> Error {
        let (name, data_type) = (column.name(), column.data_type());
        let value: String = value.chars().take(60).collect();
        let advice = match self.guessed {
            true => {
                "; that type was guessed from the first rows, so create the table first to choose another"
            }
            false => "",
        };
        Error::user(
            "bad_value",
            format!("row {row}: column {name:?}: {value:?} does not fit {data_type}{advice}"),
        )
    }
}
