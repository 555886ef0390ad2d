//! A sheet of an Excel workbook, as CSV. Its header and the types of its columns are then found as any CSV's are.

use std::collections::BTreeMap;
use std::io::{Cursor, Read};

use ballpark_error::{Error, Result};
use calamine::{DataRef, Reader, SheetType, Xlsx};
use chrono::NaiveDate;
use itertools::Itertools;
use regex::bytes::Regex;

use super::MOST_UNPACKED_BYTES;
use crate::options::DecimalMark;
use crate::{Options, bad_file};

pub const ZIP_MAGIC: &[u8] = b"PK\x03\x04";

/// One that is not empty.
struct Cell {
    row: u32,
    column: u32,
    text: String,
}

/// If the options name no sheet, the workbook must have only one that is not empty.
pub fn as_csv(file: impl Read, options: &Options) -> Result<Vec<u8>> {
    let (sheet, mut packed) = (options.sheet.as_deref(), Vec::new());
    file.take(MOST_UNPACKED_BYTES).read_to_end(&mut packed)?;
    require_small(&packed)?;
    let mut workbook = Xlsx::new(Cursor::new(packed)).map_err(unreadable)?;
    let worksheets = workbook.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet);
    let names = worksheets.map(|it| it.name.clone()).collect_vec();
    let wanted =
        names.iter().filter(|name| sheet.is_none_or(|sheet| sheet.to_lowercase() == name.to_lowercase()));
    let filled =
        wanted.map(|name| cells_of(&mut workbook, name, options)).filter_ok(|cells| !cells.is_empty());
    let (filled, names): (Vec<_>, _) = (filled.take(2).try_collect()?, names.join(", "));
    match (&filled[..], sheet) {
        ([cells], _) => csv_of(cells),
        ([], None) => Err(bad_file("its sheets are empty")),
        ([], Some(sheet)) => {
            Err(bad_file(format!("it has no sheet {sheet} with cells; its sheets are {names}")))
        }
        _ => Err(bad_file(format!("it has the sheets {names}; name one with --sheet"))),
    }
}

/// The sizes that an archive states need not be true, so it is unpacked once to count.
fn require_small(packed: &[u8]) -> Result<()> {
    let (mut archive, mut left) =
        (zip::ZipArchive::new(Cursor::new(packed)).map_err(unreadable)?, MOST_UNPACKED_BYTES);
    // The library reserves room for as many texts as a workbook claims, and an allocation that fails ends the process.
    let wild_claim = Regex::new(r#"uniqueCount\s*=\s*["']\+?[0-9]{8}"#).map_err(Error::bug)?;
    for at in 0..archive.len() {
        let mut part = archive.by_index(at).map_err(unreadable)?.take(left);
        let mut texts = Vec::new();
        if part.get_ref().name().to_lowercase().ends_with("sharedstrings.xml") {
            part.read_to_end(&mut texts).map_err(unreadable)?;
        }
        std::io::copy(&mut part, &mut std::io::sink()).map_err(unreadable)?;
        left = if wild_claim.is_match(&texts) { 0 } else { part.limit() };
    }
    if left == 0 { Err(too_large()) } else { Ok(()) }
}

fn cells_of(workbook: &mut Xlsx<Cursor<Vec<u8>>>, sheet: &str, options: &Options) -> Result<Vec<Cell>> {
    let mut reader = workbook.worksheet_cells_reader(sheet).map_err(unreadable)?;
    let (mut cells, mut left) = (Vec::new(), MOST_UNPACKED_BYTES);
    while let Some(cell) = reader.next_cell_with_formula_metadata().map_err(unreadable)? {
        let ((row, column), mut text) = (cell.pos, text_of(&cell.value));
        match cell.value {
            _ if row < options.text.skip_lines.unwrap_or(0).into() => continue,
            DataRef::Empty if cell.formula.is_some() => return Err(not_calculated(sheet, row)),
            // The option is about numbers that are written as text. It must not make 1234 of a cell's 1.234.
            DataRef::Float(_) if options.text.decimal == Some(DecimalMark::Comma) => {
                text = text.replace('.', ",")
            }
            _ => {}
        }
        if !text.is_empty() {
            left = left.checked_sub((size_of::<Cell>() + text.len()) as u64).ok_or_else(too_large)?;
            cells.push(Cell { row, column, text });
        }
    }
    cells.sort_unstable_by_key(|cell| (cell.row, cell.column));
    Ok(cells)
}

/// A formula has the value that it had when the workbook was saved.
fn text_of(cell: &DataRef) -> String {
    match cell {
        // Excel keeps 15 digits, and shows the 0.30000000000000004 of a formula as 0.3.
        DataRef::Float(number) if number.fract() != 0.0 => {
            format!("{number:.14e}").parse().unwrap_or(*number).to_string()
        }
        DataRef::DateTime(time) if time.is_datetime() => {
            let (year, month, day, hour, minute, second, milli) = time.to_ymd_hms_milli();
            let date = format!("{year:04}-{month:02}-{day:02}");
            let clock = format!("{hour:02}:{minute:02}:{second:02}.{milli:03}");
            let clock = clock.trim_end_matches(".000");
            match time.as_f64() {
                ..1.0 => clock.into(),
                days if days.fract() == 0.0 => date,
                // A sum of hours may fall just short of midnight, and the library rounds that to 24:00.
                _ if hour == 24 => {
                    let next = NaiveDate::from_ymd_opt(year.into(), month.into(), day.into())
                        .and_then(|it| it.succ_opt());
                    next.map_or(date, |it| it.to_string())
                }
                _ => format!("{date} {clock}"),
            }
        }
        other => calamine::Data::from(other.clone()).to_string(),
    }
}

/// Rows and columns that are wholly empty are left out.
fn csv_of(cells: &[Cell]) -> Result<Vec<u8>> {
    let rows = cells.chunk_by(|a, b| a.row == b.row);
    let columns = cells.iter().map(|cell| cell.column).unique().sorted().collect_vec();
    if (columns.len() * rows.clone().count()) as u64 > MOST_UNPACKED_BYTES {
        return Err(too_large());
    }
    let mut csv = csv::Writer::from_writer(Vec::new());
    for row in rows {
        let texts: BTreeMap<_, _> = row.iter().map(|cell| (cell.column, cell.text.as_str())).collect();
        csv.write_record(columns.iter().map(|column| texts.get(column).unwrap_or(&"")))
            .map_err(Error::bug)?;
    }
    csv.into_inner().map_err(Error::bug)
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    bad_file(format!("it is a zip archive or a spreadsheet, but no .xlsx workbook that can be read ({why})"))
}

fn not_calculated(sheet: &str, row: u32) -> Error {
    let advice = "open the workbook in a spreadsheet program and save it, which calculates its formulas";
    bad_file(format!("a formula in row {} of {sheet} was saved with no value; {advice}", u64::from(row) + 1))
}

fn too_large() -> Error {
    bad_file(format!("a workbook may unpack to {} MiB; save it as CSV", MOST_UNPACKED_BYTES >> 20))
}
