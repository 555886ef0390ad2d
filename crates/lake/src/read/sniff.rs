//! What kind of file this is. Its first bytes count for more than its name. Almost any text can pass for CSV with one
//! column, so that is the one kind that has to look the part.

use std::io::{BufRead, BufReader, Cursor, Read};
use std::sync::Arc;

use ballpark_error::Result;

use super::csv::{Input, RecordReader};
use super::debezium::Debezium;
use super::encoding::as_utf8;
use super::gzip;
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
    /// Nothing but line ends, once it is unpacked.
    Empty,
}

pub fn open(file: &File, object: &Arc<Object>, reading: &Reading) -> Result<Opened> {
    let opened = open_by_content(file, object, reading)?;
    if reading.options.is_upload {
        require_small(&opened, object, reading)?;
    }
    Ok(opened)
}

fn require_small(opened: &Opened, object: &Arc<Object>, reading: &Reading) -> Result<()> {
    let text_bytes = || -> Result<u64> {
        let mut text = unpacked(object, reading)?.0.take(MOST_UNPACKED_BYTES + 1);
        std::io::copy(&mut text, &mut std::io::sink()).map_err(cut_short)
    };
    let (columns, bytes) = match opened {
        Opened::Parquet(file) => file.size(),
        Opened::Csv(reader) => (reader.names.len(), text_bytes()?),
        // JSON has a lower limit of its own on columns.
        Opened::Json(_) | Opened::Empty => (0, text_bytes()?),
    };
    if columns > MOST_UPLOADED_COLUMNS || bytes > MOST_UNPACKED_BYTES {
        let most = format!("{} MiB and {MOST_UPLOADED_COLUMNS} columns", MOST_UNPACKED_BYTES >> 20);
        return Err(bad_file(format!("an upload may unpack to {most}; use `ballpark load`")));
    }
    Ok(())
}

fn open_by_content(file: &File, object: &Arc<Object>, reading: &Reading) -> Result<Opened> {
    if start_of(object.reader(0))?.starts_with(workbook::ZIP_MAGIC) {
        let sheet = Arc::new(workbook::Sheet::read(object.reader(0), &reading.options)?);
        let reopen = Arc::new(move |_: &Reading| Ok(Input::Sheet(sheet.clone())));
        return Ok(Opened::Csv(Box::new(RecordReader::new(reopen(reading)?, reading, reopen)?)));
    }
    let (mut stream, is_packed) = unpacked(object, reading)?;
    let text = &start_of(&mut stream)?;

    let name = file.name().to_lowercase();
    let name = [".gz", ".zst", ".zstd"].iter().find_map(|end| name.strip_suffix(end)).unwrap_or(&name);
    let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
    let format = reading.options.format.map_or_else(|| format_of(text, extension), Ok)?;
    if let Some(wanted) = reading.options.only_format.filter(|wanted| *wanted != format) {
        let [format, wanted] = [format, wanted].map(|it| format!("{it:?}").to_lowercase());
        return Err(bad_file(format!(
            "it is a {format} file; name only those of {wanted}, with a pattern such as '*.{wanted}'"
        )));
    }
    let may_be_nulls = reading.options.header == Some(false)
        && reading.columns.len() == 1 + file.constants.len()
        && !text.is_empty();
    let rest = || rejoined(text, stream);
    match format {
        Format::Parquet if is_packed => Err(bad_file("it is Parquet inside gzip or zstd; unpack it first")),
        Format::Parquet => Ok(Opened::Parquet(ParquetFile::open(object, file, reading)?)),
        Format::Json => Ok(Opened::Json(ObjectCutter::new(rest(), None))),
        Format::Debezium => {
            let records = Debezium::new(&reading.options);
            Ok(Opened::Json(ObjectCutter::new(rest(), Some(records))))
        }
        Format::Csv if !may_be_nulls && text.trim_ascii().is_empty() && (text.len() as u64) < START_BYTES => {
            Ok(Opened::Empty)
        }
        Format::Csv => {
            let object = object.clone();
            let reopen =
                Arc::new(move |reading: &Reading| Ok(Input::Text(buffered(unpacked(&object, reading)?.0))));
            let reader = RecordReader::new(Input::Text(rest()), reading, reopen)?;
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

/// The file as UTF-8, and whether it is compressed.
fn unpacked(object: &Arc<Object>, reading: &Reading) -> Result<(impl Read + Send + use<>, bool)> {
    let raw = start_of(object.reader(0))?;
    let (stream, is_packed): (Box<dyn Read + Send>, _) = match raw[..] {
        [0x1f, 0x8b, ..] => (Box::new(gzip::Members::new(buffered(object.reader(0)))), true),
        // The second is a frame to be skipped, with which pzstd begins.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            (Box::new(zstd::Decoder::new(object.reader(0))?), true)
        }
        _ => (Box::new(object.reader(0)), false),
    };
    Ok((as_utf8(stream, reading.options.text.encoding.as_deref()).map_err(cut_short)?, is_packed))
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
    if let Some((_, kind)) = OTHER_KINDS.iter().find(|(magic, _)| start.trim_ascii_start().starts_with(magic))
    {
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
