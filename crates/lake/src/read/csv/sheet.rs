//! Where the table of a workbook's sheet lies, and its rows one by one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ballpark_error::Result;
use calamine::Dimensions;
use itertools::Itertools;

use super::layout::{self, Layout};
use super::records::{Batch, Found};
use crate::read::MOST_UNPACKED_BYTES;
use crate::read::workbook::{Cell, CellKind, Row, Sheet, letters, too_large};
use crate::{Reading, bad_file};

pub struct SheetRows {
    sheet: Arc<Sheet>,
    /// The sheet's column of each field.
    columns: Vec<u32>,
    comment: Option<u8>,
    /// The index of the next row that has values, and the number of the next row, which may have none.
    next: usize,
    number: u32,
}

impl SheetRows {
    pub fn new(sheet: Arc<Sheet>, reading: &Reading) -> Result<(Layout, Self)> {
        let (options, comment) = (&reading.options, reading.options.text.comment);
        let has_header = options.header != Some(false);
        let first = sheet.rows.iter().take_while(|row| is_comment(row, comment)).count();
        let rows = &sheet.rows[first..];
        if let Some(header) = rows.iter().position(|row| row.cells.len() > 1).filter(|_| has_header) {
            require_one_header_row(&sheet, first + header, reading)?;
        }
        let columns = used_columns(rows);
        let lines = rows.iter().map(|row| {
            let text = |&column| row.cell(column).map_or(String::new(), |cell| format!("{:.100}", cell.text));
            (row.number as usize, columns.iter().map(text).collect())
        });
        let (header, layout) = layout::of_sheet(lines, reading)?;

        let (next, rows) = (first + header, &rows[header..]);
        let (Some(top), Some(bottom)) = (rows.first(), rows.last()) else {
            return Err(bad_file("the file is empty"));
        };
        let columns = if has_header { used_columns(rows) } else { columns_by_place(rows, reading)? };
        if columns.len() as u64 * u64::from(bottom.number - top.number) > MOST_UNPACKED_BYTES {
            return Err(too_large());
        }
        if options.merged_numbers.is_none() {
            require_no_merged_numbers(&sheet, top.number + u32::from(has_header), &columns)?;
        }
        let (layout, number) = (Layout { used_width: columns.len(), ..layout }, top.number);
        Ok((layout, Self { sheet, columns, comment, next, number }))
    }

    /// Adds one row to the batch, unless the sheet has ended.
    pub fn read_row(&mut self, batch: &mut Batch) -> Found {
        while let Some(next) = self.sheet.rows.get(self.next) {
            let row = Some(next).filter(|row| row.number == self.number);
            self.next += usize::from(row.is_some());
            self.number = self.number.saturating_add(1);
            if row.is_some_and(|row| is_comment(row, self.comment)) {
                continue;
            }
            for cell in self.columns.iter().map(|&column| row?.cell(column)) {
                batch.text.extend_from_slice(cell.map_or("", |cell| &cell.text).as_bytes());
                batch.bounds.push(batch.text.len());
                batch.kinds.push(cell.map_or(CellKind::Text, |cell| cell.kind));
            }
            return Found {
                is_row: true,
                has_totals: row.is_some_and(|row| row.has_totals),
                ..Found::default()
            };
        }
        Found::default()
    }
}

fn is_comment(row: &Row, mark: Option<u8>) -> bool {
    row.cells[0].kind == CellKind::Text && row.cells[0].text.bytes().next() == mark
}

fn used_columns(rows: &[Row]) -> Vec<u32> {
    let mut columns = BTreeSet::new();
    columns.extend(rows.iter().flat_map(|row| &row.cells).map(|cell| cell.column));
    columns.into_iter().collect()
}

/// With no header a field is known only by its place, so an empty column keeps that. One on the left may also be a margin.
fn columns_by_place(rows: &[Row], reading: &Reading) -> Result<Vec<u32>> {
    let used = used_columns(rows);
    let (first, last) = (used[0], used[used.len() - 1]);
    if first > 0 && ((last - first) as usize) + 1 < reading.field_names.len() {
        return Err(bad_file(
            "its column A is empty, and may be a margin or the table's first column; give the sheet a header",
        ));
    }
    Ok((first..=last).collect())
}

/// A header goes on in the next row if one of its cells is merged down into that, or if that has a name where it has none.
fn require_one_header_row(sheet: &Sheet, at: usize, reading: &Reading) -> Result<()> {
    let header = &sheet.rows[at];
    let next = sheet.rows.get(at + 1).filter(|row| row.number - header.number == 1);
    let Some(next) = next.filter(|_| reading.options.text.skip_after_header.is_none()) else { return Ok(()) };
    let merges = sheet.merges.iter().filter(|it| it.start.0 == header.number);
    let merged_down = merges.clone().find(|it| it.end.0 > header.number);
    let merged_across = BTreeMap::from_iter(merges.map(|it| (it.start.1, it.end.1)));
    let is_merged_into =
        |column| merged_across.range(..=column).next_back().is_some_and(|(_, &last)| column <= last);
    let lacks_name = |cell: &&Cell| header.cell(cell.column).is_none();
    // pandas gives its index no name, or under a header of several rows gives it one in a row of its own.
    let first = if next.cells.iter().all(|it| lacks_name(&it)) { 0 } else { header.cells[0].column };
    let mut unnamed = next.cells.iter().filter(lacks_name).filter(|cell| cell.column >= first);
    let unnamed = unnamed.find(|cell| cell.kind == CellKind::Text || is_merged_into(cell.column));
    let Some(column) = merged_down.map(|it| it.start.1).or(unnamed.map(|cell| cell.column)) else {
        return Ok(());
    };
    let (column, above) = (letters(column), u64::from(header.number));
    let (upper, lower) = (above + 1, above + 2);
    Err(bad_file(format!(
        "its header may have two rows, {upper} and {lower}, as column {column} shows; make them one, or give --skip-lines \
         {upper} to take the names from the lower. To take them from the upper, give --skip-lines {above} \
         --skip-after-header 1, or --skip-after-header 0 if the lower is data"
    )))
}

/// A year that is merged over several rows belongs to each, but a cost that is would then count several times.
fn require_no_merged_numbers(sheet: &Sheet, first_row: u32, columns: &[u32]) -> Result<()> {
    let is_in_doubt = |merge: &&Dimensions| {
        let up_to = |last: u32| columns.partition_point(|&column| column <= last);
        let is_wide = up_to(merge.end.1) > up_to(merge.start.1);
        sheet.merged(merge).is_some_and(|(cell, rows)| cell.is_amount() && (is_wide || rows.len() > 1))
    };
    let Some(merge) = sheet.merges.iter().filter(|merge| merge.start.0 >= first_row).find(is_in_doubt) else {
        return Ok(());
    };
    let cells =
        [merge.start, merge.end].map(|(row, column)| format!("{}{}", letters(column), u64::from(row) + 1));
    Err(bad_file(format!(
        "the merged cells {} have one number; unmerge them, or give --merged-numbers repeat if it belongs to each of them, or \
         --merged-numbers once if it counts once",
        cells.iter().format(":")
    )))
}
