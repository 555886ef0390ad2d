//! CSV files: separated by commas, tabs, semicolons or bars, and quoted as in RFC 4180.
//!
//! As in DuckDB, an empty field is NULL, quoted or not. A blank line is a NULL too if there is one column, and is otherwise
//! skipped. What a sheet has around its table is no data: see [`layout`] for what is above it, and [`labels`], [`totals`] and [`subtotals`] for its sums.

mod labels;
mod layout;
mod quoting;
mod records;
mod subtotals;
mod sums;
mod totals;

use arrow::array::RecordBatch;
use ballpark_error::{Error, Result};

pub use self::records::{RecordReader, Records};
use super::values;
use crate::UNFORESEEN;
use crate::reading::Assembly;

/// `bound` has, for each field, the column that it fills.
pub fn parse(records: &Records, bound: &[Option<usize>], assembly: &Assembly) -> Result<RecordBatch> {
    if records.had_empty_rows && assembly.reading.options.text.empty_rows.is_none() {
        return Err(empty_rows_error());
    }
    let wanted = bound.iter().enumerate().filter_map(|(field, at)| Some((field, (*at)?)));
    let columns = wanted.map(|(field, at)| {
        let column = &assembly.reading.columns[at];
        let parsed = values::parse(records.column(field), column);
        let parsed = parsed.map_err(|misfit| misfit.in_rows_from(records.first_row, column))?;
        column.check_values(records.column(field).flatten())?;
        if assembly.reading.options.text.trim_spaces.is_none() {
            column.check_spaces(records.column(field).flatten())?;
        }
        if records.string_fields.contains(&field) {
            column.check_strings(records.column(field).flatten())?;
        }
        Ok((at, parsed))
    });
    assembly.rows(columns.collect::<Result<_>>()?, records.len())
}

pub fn empty_rows_error() -> Error {
    let advice = "give --empty-rows skip if they are a sheet's empty rows, or --empty-rows keep if they are rows of NULLs";
    Error::user(UNFORESEEN, format!("it has rows with nothing but delimiters; {advice}"))
}
