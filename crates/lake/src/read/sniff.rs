//! What kind of file this is. Its first bytes count for more than its name. Almost any text can pass for CSV with one
//! column, so that is the one kind that has to look the part.

use std::io::{BufRead, BufReader, Cursor, Read};
use std::sync::Arc;

use ballpark_error::Result;

use super::csv::RecordReader;
use super::debezium::Debezium;
use super::encoding::as_utf8;
use super::json::ObjectCutter;
use super::parquet::ParquetFile;
use super::{MOST_UNPACKED_BYTES, workbook};
use crate::object::Object;
use crate::{File, Format, Reading, bad_file};

pub const START_BYTES: u64 = 1 << 16;
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
pub const NOT_UTF8: &str = "it is not UTF-8 text, or not in the encoding that was named; if it is CSV or JSON in another encoding, name that, as in --encoding windows-1252";
const OTHER_KINDS: [(&[u8], &str); 10] = [
    (b"Obj\x01", "Avro"),
    (b"ARROW1", "Arrow IPC"),
    (workbook::ZIP_MAGIC, "a zip archive or a spreadsheet"),
    (b"BZh9", "compressed with bzip2"),
    (b"\xfd7zXZ", "compressed with xz"),
    (b"SQLite format", "a database"),
    (b"<?xml", "XML"),
    (b"<!DOCTYPE", "HTML"),
    (b"<!doctype", "HTML"),
    (b"<html", "HTML"),
];

/// As many as `SELECT *` can give. Surveying a file takes time by the square of their number.
const MOST_UPLOADED_COLUMNS: usize = 2_500;

pub type Text = BufReader<Box<dyn Read + Send>>;

pub enum Opened {
    Parquet(ParquetFile),
    Csv(Box<RecordReader>),
    Json(ObjectCutter),
}

pub fn open(file: &File, object: &Arc<Object>, reading: &Reading) -> Result<Opened> {
    let opened = open_by_content(file, object, reading)?;
    if reading.options.is_upload {
        require_small(&opened, object)?;
    }
    Ok(opened)
}

fn require_small(opened: &Opened, object: &Arc<Object>) -> Result<()> {
    let text_bytes = || -> Result<u64> {
        let mut text = unpacked(&start_of(object.reader(0))?, object)?.0.take(MOST_UNPACKED_BYTES + 1);
        std::io::copy(&mut text, &mut std::io::sink()).map_err(cut_short)
    };
    let (columns, bytes) = match opened {
        Opened::Parquet(file) => file.size(),
        Opened::Csv(reader) => (reader.names.len(), text_bytes()?),
        // JSON has a lower limit of its own on columns.
        Opened::Json(_) => (0, text_bytes()?),
    };
    if columns > MOST_UPLOADED_COLUMNS || bytes > MOST_UNPACKED_BYTES {
        let most = format!("{} MiB and {MOST_UPLOADED_COLUMNS} columns", MOST_UNPACKED_BYTES >> 20);
        return Err(bad_file(format!("an upload may unpack to {most}; use `ballpark load`")));
    }
    Ok(())
}

/// The bytes of a file that begins with `start`, and whether they were compressed.
fn unpacked(start: &[u8], object: &Arc<Object>) -> Result<(Box<dyn Read + Send>, bool)> {
    Ok(match start {
        [0x1f, 0x8b, ..] => (Box::new(flate2::read::MultiGzDecoder::new(object.reader(0))), true),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => (Box::new(zstd::Decoder::new(object.reader(0))?), true),
        _ => (Box::new(object.reader(0)), false),
    })
}

fn open_by_content(file: &File, object: &Arc<Object>, reading: &Reading) -> Result<Opened> {
    let raw = start_of(object.reader(0))?;
    if raw.starts_with(workbook::ZIP_MAGIC) {
        let (mut reading, skipped) = (reading.clone(), reading.options.text.skip_lines);
        let csv = workbook::as_csv(object.reader(0), &reading.options)?;
        (reading.options.delimiter, reading.options.text.skip_lines) = (Some(b','), skipped.and(Some(0)));
        return Ok(Opened::Csv(Box::new(RecordReader::new(buffered(Cursor::new(csv)), &reading)?)));
    }
    let (stream, is_packed) = unpacked(&raw, object)?;
    let mut stream = as_utf8(stream, reading.options.text.encoding.as_deref()).map_err(cut_short)?;
    let text = &start_of(&mut stream)?;

    let name = file.name().to_lowercase();
    let name = [".gz", ".zst", ".zstd"].iter().find_map(|end| name.strip_suffix(end)).unwrap_or(&name);
    let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
    let format = reading.options.format.map_or_else(|| format_of(text, extension), Ok)?;
    let rest = || rejoined(text, stream);
    match format {
        Format::Parquet if is_packed => Err(bad_file("it is Parquet inside gzip or zstd; unpack it first")),
        Format::Parquet => Ok(Opened::Parquet(ParquetFile::open(object, file, reading)?)),
        Format::Json => Ok(Opened::Json(ObjectCutter::new(rest(), None))),
        Format::Debezium => {
            let records = Debezium::new(&reading.options);
            Ok(Opened::Json(ObjectCutter::new(rest(), Some(records))))
        }
        Format::Csv => {
            let reader = RecordReader::new(rest(), reading)?;
            let is_word = |name: &str| name.chars().all(|it| it.is_alphanumeric() || it == '_');
            let is_claimed = reading.options.format.is_some() || ["csv", "tsv"].contains(&extension);
            match &reader.names[..] {
                [only] if only.contains(char::is_control) || !(is_claimed || is_word(only)) => Err(bad_file(
                    "it is not Parquet or JSON, and as CSV it would be one column; give --delimiter or \
                     --format csv, or leave it out with a pattern such as '*.parquet'",
                )),
                _ => Ok(Opened::Csv(Box::new(reader))),
            }
        }
    }
}

pub fn buffered(stream: impl Read + Send + 'static) -> Text {
    BufReader::with_capacity(1 << 16, Box::new(stream))
}

/// Puts back what [`start_of`] took.
pub fn rejoined(start: &[u8], rest: impl Read + Send + 'static) -> Text {
    buffered(Cursor::new(start.to_vec()).chain(rest))
}

pub fn start_of(stream: impl Read) -> Result<Vec<u8>> {
    let mut start = Vec::new();
    stream.take(START_BYTES).read_to_end(&mut start).map_err(cut_short)?;
    Ok(start)
}

fn format_of(start: &[u8], extension: &str) -> Result<Format> {
    let mut marks = start.iter().filter(|byte| !byte.is_ascii_whitespace());
    let is_json =
        matches!((marks.next(), marks.next()), (Some(b'{'), Some(b'"' | b'}')) | (Some(b'['), Some(b'{')));
    if let Some((_, kind)) = OTHER_KINDS.iter().find(|(magic, _)| start.starts_with(magic)) {
        return Err(bad_file(format!("it is {kind}; only Parquet, CSV, JSON and .xlsx can be loaded")));
    }
    Ok(match extension {
        _ if start.starts_with(b"PAR1") => Format::Parquet,
        _ if is_json => Format::Json,
        "parquet" => Format::Parquet,
        "json" | "jsonl" | "ndjson" => Format::Json,
        _ => Format::Csv,
    })
}

/// What is buffered, after reading more if there is none.
pub fn unread(text: &mut Text) -> Result<&[u8]> {
    text.fill_buf().map_err(cut_short)
}

/// Passes over the rest of a line, whichever way it ends.
pub fn skip_line(text: &mut Text) -> Result<()> {
    while let Some(&byte) = unread(text)?.first() {
        text.consume(1);
        if byte == b'\n' || byte == b'\r' && !unread(text)?.starts_with(b"\n") {
            break;
        }
    }
    Ok(())
}

fn cut_short(error: std::io::Error) -> ballpark_error::Error {
    bad_file(format!("it cannot be unpacked; was it cut short? ({error})"))
}
