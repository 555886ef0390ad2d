//! Parquet and CSV files.
#![allow(unused_variables)]
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_error::Result;

pub struct FileReader;
#[derive(Clone)]
pub struct Progress;

pub fn read_file(path: impl AsRef<Path>, schema: Option<SchemaRef>) -> Result<FileReader> {
    todo!()
}

impl FileReader {
    pub fn schema(&self) -> SchemaRef {
        todo!()
    }
    pub fn progress(&self) -> Progress {
        todo!()
    }
}

impl Progress {
    pub fn bytes_read(&self) -> u64 {
        todo!()
    }
    pub fn file_bytes(&self) -> u64 {
        todo!()
    }
}

impl Iterator for FileReader {
    type Item = Result<RecordBatch>;
    fn next(&mut self) -> Option<Self::Item> {
        todo!()
    }
}
