//! The cells of a sheet of an Excel workbook, each with the type that the workbook gives it.
//!
//! Which of them are a table is a matter for [`super::csv`], since a sheet has the same titles and totals however it is saved.

mod formats;
mod package;

use std::io::{Cursor, Read};
use std::sync::LazyLock;

use ballpark_error::{Error, Result};
use calamine::{DataRef, Dimensions, Reader, SheetType, Xlsx, XlsxFormulaMetadata};
use itertools::Itertools;
use regex::Regex;

use self::formats::Format;
use self::package::Package;
use super::MOST_UNPACKED_BYTES;
use super::notation::Amount;
use crate::options::{DecimalMark, MergedNumbers};
use crate::{Options, bad_file};

pub const ZIP_MAGIC: &[u8] = b"PK\x03\x04";

/// Of a sheet of Excel's. They bound the work that a far cell makes.
const MOST_ROWS: u32 = 1 << 20;
const MOST_COLUMNS: u32 = 1 << 14;

pub struct Sheet {
    /// Those that have a value, in order, without those that `--skip-lines` leaves out.
    pub rows: Vec<Row>,
    pub merges: Vec<Dimensions>,
    /// Whether its serial numbers of days count from 1904, and not from 1900.
    pub counts_from_1904: bool,
}

pub struct Row {
    /// From 0.
    pub number: u32,
    /// Those that have a value, in order.
    pub cells: Vec<Cell>,
    /// Whether one of its formulas sums up other rows of its own column.
    pub has_totals: bool,
}

#[derive(Clone)]
pub struct Cell {
    pub column: u32,
    pub kind: CellKind,
    /// Unless it is a text, this is its value in the plain spelling, which no notation applies to.
    pub text: Box<str>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum CellKind {
    Text,
    Number,
    /// With a time or without.
    Date,
    TimeOfDay,
    Boolean,
}

impl Cell {
    /// A number, or a text such as `980,50 EUR`. A text of nothing but digits is a code.
    pub fn is_amount(&self) -> bool {
        let is_read_by = |mark| Amount::parse(self.text.trim(), mark).is_some();
        self.kind == CellKind::Number
            || self.kind == CellKind::Text
                && !self.text.bytes().all(|byte| byte.is_ascii_digit())
                && [DecimalMark::Point, DecimalMark::Comma].into_iter().any(is_read_by)
    }
}

impl Row {
    pub fn cell(&self, column: u32) -> Option<&Cell> {
        self.cells.binary_search_by_key(&column, |cell| cell.column).ok().map(|at| &self.cells[at])
    }
}

impl Sheet {
    /// If the options name no sheet, the workbook must have only one that is not empty.
    pub fn read(file: impl Read, options: &Options) -> Result<Self> {
        let (sheet, mut packed) = (options.sheet.as_deref(), Vec::new());
        file.take(MOST_UNPACKED_BYTES).read_to_end(&mut packed)?;
        let mut package = Package::open(&packed)?;
        let mut workbook = Xlsx::new(Cursor::new(&packed[..])).map_err(unreadable)?;
        let worksheets = workbook.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet);
        let names = worksheets.map(|it| it.name.clone()).unique().collect_vec();
        let wanted =
            names.iter().filter(|name| sheet.is_none_or(|sheet| sheet.to_lowercase() == name.to_lowercase()));
        let sheets = wanted.map(|name| Self::named(name, &mut workbook, &mut package, options));
        let mut filled: Vec<_> = sheets.filter_ok(|sheet| !sheet.rows.is_empty()).take(2).try_collect()?;
        let names = names.join(", ");
        match (filled.len(), sheet) {
            (1, _) => Ok(filled.remove(0)),
            (0, None) => Err(bad_file("its sheets are empty")),
            (0, Some(sheet)) => {
                Err(bad_file(format!("it has no sheet {sheet} with cells; its sheets are {names}")))
            }
            _ => Err(bad_file(format!("it has the sheets {names}; name one with --sheet"))),
        }
    }

    fn named(
        name: &str,
        workbook: &mut Xlsx<Cursor<&[u8]>>,
        package: &mut Package,
        options: &Options,
    ) -> Result<Self> {
        let merges = workbook.merge_cells_by_sheet_name(name).map_err(unreadable)?;
        let mut sheet = Self { rows: Vec::new(), merges, counts_from_1904: workbook.has_1904_epoch() };
        let (first_row, mut room) =
            (u32::from(options.text.skip_lines.unwrap_or(0)), Room(MOST_UNPACKED_BYTES));
        let mut reader = workbook.worksheet_cells_reader(name).map_err(unreadable)?;
        let (mut cells, mut styles) = (Vec::new(), package.styles_of_cells(name)?.into_iter());
        while let Some(cell) = reader.next_cell_with_formula_metadata().map_err(unreadable)? {
            let ((row, column), format) = (cell.pos, package.format(styles.next().unwrap_or_default()));
            if row >= MOST_ROWS || column >= MOST_COLUMNS {
                return Err(unreadable("a cell lies outside its sheet"));
            }
            let lacks_result = package.has_stale_results || cell.value == DataRef::Empty;
            if cell.formula.is_some() && lacks_result && row >= first_row {
                return Err(not_calculated(name, row));
            }
            let (kind, text) = value_of(cell.value, format, sheet.counts_from_1904);
            let has_totals = cell.formula.is_some_and(|formula| sums_up(&formula, column));
            if !text.is_empty() {
                room.take(text.len())?;
                cells.push((row, has_totals, Cell { column, kind, text: text.into() }));
            }
        }
        cells.sort_unstable_by_key(|(row, _, cell)| (*row, cell.column));
        for (number, cells) in &cells.into_iter().chunk_by(|(row, ..)| *row) {
            room.take(size_of::<Row>())?;
            let mut has_totals = false;
            let mut cells = cells.inspect(|it| has_totals |= it.1).map(|it| it.2).collect_vec();
            cells.shrink_to_fit();
            sheet.rows.push(Row { number, cells, has_totals });
        }
        sheet.repeat_merged(options.merged_numbers == Some(MergedNumbers::Repeat), &mut room)?;
        sheet.rows.retain(|row| row.number >= first_row);
        Ok(sheet)
    }

    /// The cell that has the value of some merged ones, and the indexes of the rows with values that those lie in.
    pub fn merged(&self, Dimensions { start, end }: &Dimensions) -> Option<(&Cell, std::ops::Range<usize>)> {
        let first = self.rows.binary_search_by_key(&start.0, |row| row.number).ok()?;
        let after_last = self.rows.partition_point(|row| row.number <= end.0);
        Some((self.rows[first].cell(start.1)?, first..after_last))
    }

    /// A label that is merged down belongs to each of its rows. One that is merged across is only a wide one, as a title is.
    fn repeat_merged(&mut self, with_numbers: bool, room: &mut Room) -> Result<()> {
        let mut added = Vec::new();
        for merge in &self.merges {
            let Some((cell, rows)) = self.merged(merge) else { continue };
            let last_column = match cell.is_amount() {
                true if with_numbers => merge.end.1.min(MOST_COLUMNS - 1),
                true => continue,
                false => cell.column,
            };
            for (row, column) in rows.cartesian_product(cell.column..=last_column) {
                room.take(cell.text.len())?;
                added.push((row, Cell { column, ..cell.clone() }));
            }
        }
        added.into_iter().for_each(|(row, cell)| self.rows[row].cells.push(cell));
        // The sort is stable, so a cell that has a value of its own keeps it.
        for row in &mut self.rows {
            row.cells.sort_by_key(|cell| cell.column);
            row.cells.dedup_by_key(|cell| cell.column);
        }
        Ok(())
    }
}

/// The bytes that a sheet's cells may yet take. A small file can have any number of them.
struct Room(u64);

impl Room {
    fn take(&mut self, text_bytes: usize) -> Result<()> {
        self.0 = self.0.checked_sub((size_of::<Cell>() + text_bytes) as u64).ok_or_else(too_large)?;
        Ok(())
    }
}

/// A formula has the value that it had when the workbook was saved. An error, such as `#N/A`, is that text.
fn value_of(value: DataRef, format: &Format, counts_from_1904: bool) -> (CellKind, String) {
    match value {
        DataRef::Float(number) => format.read(number, counts_from_1904),
        DataRef::DateTime(days) => format.read(days.as_f64(), counts_from_1904),
        DataRef::DateTimeIso(text) if text.contains('-') => (CellKind::Date, text),
        DataRef::DateTimeIso(text) => (CellKind::TimeOfDay, text),
        DataRef::Bool(value) => (CellKind::Boolean, value.to_string()),
        other => (CellKind::Text, calamine::Data::from(other).to_string()),
    }
}

/// Whether the whole formula is an aggregate of a stretch of this column, or is that of the last row of one of Excel's tables.
fn sums_up(formula: &XlsxFormulaMetadata, column: u32) -> bool {
    static AGGREGATE: LazyLock<Regex> = LazyLock::new(|| {
        let stretch = r"\$?(?<first>[A-Z]+)\$?[0-9]+:\$?(?<last>[A-Z]+)\$?[0-9]+";
        let subtotal = r"SUBTOTAL\([0-9]+, ?";
        Regex::new(&format!(r"^(?:(?:SUM\(|AVERAGE\(|{subtotal}){stretch}|{subtotal}\w*\[[^@#\[\]]+\])\)$"))
            .expect("the pattern is fixed")
    });
    let (XlsxFormulaMetadata::Normal { formula } | XlsxFormulaMetadata::Shared { formula, .. }) = formula
    else {
        return false;
    };
    AGGREGATE.captures(formula).is_some_and(|found| {
        ["first", "last"].iter().filter_map(|end| found.name(end)).all(|it| it.as_str() == letters(column))
    })
}

/// The name of a column, such as `AB`.
pub fn letters(column: u32) -> String {
    let last = char::from(b'A' + (column % 26) as u8);
    (column / 26).checked_sub(1).map(letters).unwrap_or_default() + last.encode_utf8(&mut [0; 4])
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    bad_file(format!("it is a zip archive or a spreadsheet, but no .xlsx workbook that can be read ({why})"))
}

fn not_calculated(sheet: &str, row: u32) -> Error {
    let advice = "open the workbook in a spreadsheet program and save it, which calculates its formulas";
    let row = u64::from(row) + 1;
    bad_file(format!(
        "a formula in row {row} of {sheet} was saved with no value, or with a stale one; {advice}"
    ))
}

pub fn too_large() -> Error {
    bad_file(format!("a workbook may unpack to {} MiB; save it as CSV", MOST_UNPACKED_BYTES >> 20))
}
