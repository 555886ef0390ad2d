//! CSV files: separated by commas, tabs, semicolons or bars, and quoted as in RFC 4180.
//!
//! As in DuckDB, an empty field is NULL, quoted or not. A blank line is a NULL too if there is one column, and is otherwise
//! skipped. What a sheet has around its table is no data: see [`layout`] for what is above it, and [`labels`], [`totals`] and [`subtotals`] for its sums.
//! The rows of a workbook's [`sheet`] are judged in the same way, but its cells keep their types.

mod labels;
mod layout;
mod quoting;
mod records;
mod sheet;
mod subtotals;
mod sums;
mod totals;

use arrow::array::RecordBatch;
use ballpark_error::{Code, Error, Result};

pub use self::records::{Input, RecordReader, Records};
use super::values;
use crate::reading::Assembly;

/// `bound` has, for each field, the column that it fills.
pub fn parse(records: &Records, bound: &[Option<usize>], assembly: &Assembly) -> Result<RecordBatch> {
    if records.had_empty_rows && assembly.reading.options.text.empty_rows.is_none() {
        return Err(empty_rows_error());
    }
    let wanted = bound.iter().enumerate().filter_map(|(field, at)| Some((field, (*at)?)));
    let columns = wanted.map(|(field, at)| {
        let column = &assembly.reading.columns[at];
        let parsed =
            values::parse_some_plain(records.column(field), column, |row| records.is_typed(row, field));
        let parsed = parsed.map_err(|misfit| misfit.in_rows_from(records.first_row, column))?;
        records.require_no_escapes(field, assembly.reading.options.text.backslash_escapes)?;
        column.check_values(records.column(field).flatten())?;
        let cells = records.column(field).enumerate();
        let texts = cells.filter_map(|(row, value)| value.filter(|_| !records.is_typed(row, field)));
        column.check_thousands(texts.clone())?;
        if assembly.reading.options.text.trim_spaces.is_none() {
            column.check_spaces(texts.clone())?;
        }
        if records.string_fields.contains(&field) || records.kind(0, field).is_some() {
            column.check_strings(texts)?;
        }
        Ok((at, parsed))
    });
    assembly.rows(columns.collect::<Result<_>>()?, records.len())
}

pub fn empty_rows_error() -> Error {
    let advice = "give --empty-rows skip if they are a sheet's empty rows, or --empty-rows keep if they are rows of NULLs";
    Error::user(Code::UnforeseenValue, format!("it has rows with nothing but delimiters; {advice}"))
}
