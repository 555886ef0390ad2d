//! CSV files: UTF-8, separated by commas, tabs, semicolons or bars, and quoted as in RFC 4180.
//!
//! As in DuckDB, an empty field is NULL, quoted or not. A blank line is a NULL too if there is one column, and is otherwise
//! skipped.

mod records;

use arrow::array::RecordBatch;
use ballpark_error::Result;

pub use self::records::{RecordReader, Records};
use super::values;
use crate::reading::Assembly;

/// `bound` has, for each field, the column that it fills.
pub fn parse(records: &Records, bound: &[Option<usize>], assembly: &Assembly) -> Result<RecordBatch> {
    let wanted = bound.iter().enumerate().filter_map(|(field, at)| Some((field, (*at)?)));
    let columns = wanted.map(|(field, at)| {
        let column = &assembly.reading.columns[at];
        let parsed = values::parse(records.column(field), column);
        Ok((at, parsed.map_err(|misfit| misfit.in_rows_from(records.first_row, column))?))
    });
    assembly.rows(columns.collect::<Result<_>>()?, records.len())
}
