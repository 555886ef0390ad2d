//! Bytes to fields.
//!
//! csv-core does the cutting. Three things that it passes over would lose rows here: a blank line, which is how a table of
//! one column writes NULL, a file that ends inside a quoted field, and a stray quote, which swallows all up to the next.

use std::io::BufRead;

use ballpark_error::{Error, Result};
use csv_core::ReadRecordResult;

use crate::read::sniff::{BYTE_ORDER_MARK, Text, unread};
use crate::read::{BATCH_BYTES, BATCH_ROWS, MAX_ROW_BYTES};
use crate::{Reading, bad_file};

/// Some rows, with their fields end to end.
pub struct Records {
    /// The number of the first. The header is row 0.
    pub first_row: u64,
    text: String,
    /// Where each field starts, and where the last one ends.
    bounds: Vec<usize>,
    fields: usize,
}

impl Records {
    pub fn len(&self) -> usize {
        (self.bounds.len() - 1) / self.fields
    }

    pub fn column(&self, field: usize) -> impl Iterator<Item = Option<&str>> {
        let bounds = self.bounds.windows(2).skip(field).step_by(self.fields);
        bounds.map(|bounds| Some(&self.text[bounds[0]..bounds[1]]).filter(|value| !value.is_empty()))
    }
}

pub struct RecordReader {
    pub names: Vec<String>,
    /// The header's fields, end to end. Files that were joined by `cat` repeat it.
    header: Option<Vec<u8>>,
    file: Text,
    cutter: csv_core::Reader,
    quoting: Option<Quoting>,
    next_row: u64,
    /// If so, a line feed now belongs to the line before.
    after_return: bool,
    /// The batch that is being read, as in [`Records`].
    text: Vec<u8>,
    bounds: Vec<usize>,
    /// Room for what one call of the cutter gives.
    cut_text: Vec<u8>,
    cut_ends: Vec<usize>,
}

impl RecordReader {
    pub fn new(mut file: Text, reading: &Reading) -> Result<Self> {
        let (has_header, has_quotes) = (reading.options.header != Some(false), !reading.options.no_quotes);
        let delimiter = match reading.options.delimiter {
            Some(given) => given,
            None => guess_delimiter(unread(&mut file)?, has_header)?,
        };
        let mut reader = Self {
            names: Vec::new(),
            header: None,
            cutter: csv_core::ReaderBuilder::new().delimiter(delimiter).quoting(has_quotes).build(),
            quoting: has_quotes.then_some(Quoting { delimiter, at: At::Start }),
            file,
            next_row: u64::from(!has_header),
            after_return: false,
            text: Vec::new(),
            bounds: vec![0],
            cut_text: vec![0; 1 << 16],
            cut_ends: vec![0; 1 << 10],
        };
        if !reader.read_row().map_err(|error| error.during(row_name(reader.next_row)))? {
            return Err(bad_file("the file is empty"));
        }
        let fields = reader.bounds.len() - 1;
        let mut names = reading.field_names.clone();
        if has_header {
            reader.header = Some(reader.text.clone()).filter(|_| fields > 1);
            let header = reader.take_rows(fields)?;
            let name = |field| header.column(field).flatten().collect::<String>().trim().to_owned();
            names = (0..fields).map(name).collect();
        }
        names.resize(fields, String::new());
        let or_numbered =
            |(field, name): (_, String)| if name.is_empty() { format!("column{field}") } else { name };
        reader.names = names.into_iter().enumerate().map(or_numbered).collect();
        Ok(reader)
    }

    pub fn next_batch(&mut self) -> Result<Option<Records>> {
        let fields = self.names.len();
        for row in (self.next_row..).take(BATCH_ROWS).skip((self.bounds.len() - 1) / fields) {
            let (before, start) = (self.bounds.len(), self.text.len());
            if start + 8 * before >= BATCH_BYTES
                || !self.read_row().map_err(|error| error.during(row_name(row)))?
            {
                break;
            }
            let found = self.bounds.len() - before;
            if found != fields {
                let error = bad_file(format!("it has {found} fields, and the first line {fields}"));
                return Err(error.during(row_name(row)));
            }
            if self.starts_another_file(&self.text[start..]) {
                let error = bad_file(
                    "it repeats the header or a byte order mark; load files that each have one as they are, not joined",
                );
                return Err(error.during(row_name(row)));
            }
        }
        self.take_rows(fields).map(|records| (records.len() > 0).then_some(records))
    }

    /// Spreadsheets begin each file with a byte order mark.
    fn starts_another_file(&self, row: &[u8]) -> bool {
        row.starts_with(BYTE_ORDER_MARK) || self.header.as_deref() == Some(row)
    }

    /// Adds one row to the batch, unless the file has ended.
    fn read_row(&mut self) -> Result<bool> {
        loop {
            match unread(&mut self.file)?.first() {
                None => return Ok(false),
                Some(b'\n') if self.after_return => self.consume(1),
                Some(b'\n' | b'\r') if self.names.len() == 1 => {
                    self.consume(1);
                    self.bounds.push(self.text.len());
                    return Ok(true);
                }
                Some(b'\n' | b'\r') => self.consume(1),
                Some(_) => return self.cut_row().map(|()| true),
            }
        }
    }

    fn cut_row(&mut self) -> Result<()> {
        let (start, mut row_bytes) = (self.text.len(), 0);
        while row_bytes < MAX_ROW_BYTES {
            let unread = unread(&mut self.file)?;
            // A line feed ends a last line that has none, unless it falls within quotes.
            let (is_end, input) = if unread.is_empty() { (true, &b"\n"[..]) } else { (false, unread) };
            let (outcome, read, bytes, ends) =
                self.cutter.read_record(input, &mut self.cut_text, &mut self.cut_ends);
            self.quoting.iter_mut().try_for_each(|quoting| quoting.follow(&input[..read]))?;
            self.text.extend_from_slice(&self.cut_text[..bytes]);
            self.bounds.extend(self.cut_ends[..ends].iter().map(|end| start + end));
            self.consume(if is_end { 0 } else { read });
            row_bytes += read as u64;
            match outcome {
                ReadRecordResult::Record => return Ok(()),
                _ if is_end => return Err(bad_file("a quote is never closed; was the file cut short?")),
                _ => {}
            }
        }
        Err(bad_file("it is longer than 16 MiB; is a quote left open?"))
    }

    fn consume(&mut self, bytes: usize) {
        self.after_return = self.file.buffer()[..bytes].ends_with(b"\r");
        self.file.consume(bytes);
    }

    fn take_rows(&mut self, fields: usize) -> Result<Records> {
        let text = str::from_utf8(&self.text).ok();
        let Some(text) = text.filter(|text| self.bounds.iter().all(|&at| text.is_char_boundary(at))) else {
            return Err(self.not_text(fields));
        };
        if self.next_row == 0 && text.contains('\0') {
            return Err(self.not_text(usize::MAX));
        }
        let records =
            Records { first_row: self.next_row, text: text.into(), bounds: self.bounds.clone(), fields };
        self.next_row += records.len() as u64;
        self.text.clear();
        self.bounds.truncate(1);
        Ok(records)
    }

    fn not_text(&self, fields: usize) -> Error {
        let is_text = |bounds: &&[usize]| str::from_utf8(&self.text[bounds[0]..bounds[1]]).is_ok();
        let sound_rows = self.bounds.windows(2).take_while(is_text).count() / fields;
        bad_file("it is not UTF-8 text; only Parquet, and CSV and JSON in UTF-8, can be loaded")
            .during(row_name(self.next_row + sound_rows as u64))
    }
}

/// Follows the quotes of a row, to see that a quoted field ends where its quotes do.
struct Quoting {
    delimiter: u8,
    at: At,
}

#[derive(Clone, Copy, PartialEq)]
enum At {
    Start,
    Bare,
    Quoted,
    /// After a quote that either ends the field or is the first of two.
    Quote,
}

impl Quoting {
    fn follow(&mut self, bytes: &[u8]) -> Result<()> {
        let is_plain = self.at != At::Quote && !bytes.contains(&b'"');
        for &byte in if is_plain { &bytes[bytes.len().saturating_sub(1)..] } else { bytes } {
            self.at = match (self.at, byte) {
                (At::Quoted, b'"') => At::Quote,
                (At::Quoted, _) | (At::Start | At::Quote, b'"') => At::Quoted,
                _ if [self.delimiter, b'\r', b'\n'].contains(&byte) => At::Start,
                (At::Quote, _) => {
                    let advice =
                        "is a quote left open? If quotes mean nothing in this file, give --no-quotes";
                    return Err(bad_file(format!("a field goes on after its closing quote; {advice}")));
                }
                _ => At::Bare,
            };
        }
        Ok(())
    }
}

fn row_name(row: u64) -> String {
    if row == 0 { "header".into() } else { format!("row {row}") }
}

/// The one that the header uses most. Values may have any of them, so in a tie, or without a header, it is the one that all rows use alike.
fn guess_delimiter(start: &[u8], has_header: bool) -> Result<u8> {
    const DELIMITERS: [u8; 4] = *b"|;\t,";
    let unquoted: Vec<u8> = start.split(|&byte| byte == b'"').step_by(2).collect::<Vec<_>>().join(&b'"');
    let mut lines: Vec<_> = unquoted.split(|byte| b"\r\n".contains(byte)).collect();
    // The last may be cut short.
    lines.truncate((lines.len() - 1).max(1));
    lines.retain(|line| !line.is_empty());
    let uses = |line: &[u8], delimiter: u8| line.iter().filter(|&&byte| byte == delimiter).count();
    let first = lines.first().copied().unwrap_or_default();
    let is_used_alike =
        |&it: &u8| uses(first, it) > 0 && lines.iter().all(|line| uses(line, it) == uses(first, it));
    let most_used = DELIMITERS.into_iter().max_by_key(|&it| uses(first, it)).unwrap_or(b',');
    let may_be = |&it: &u8| !has_header || uses(first, it) == uses(first, most_used);
    match DELIMITERS.into_iter().filter(may_be).filter(is_used_alike).collect::<Vec<_>>()[..] {
        [only] => Ok(only),
        [one, other, ..] => {
            let (one, other) = (char::from(one), char::from(other));
            Err(bad_file(format!(
                "its fields may be parted by {one:?} or by {other:?}; say which with --delimiter"
            )))
        }
        _ => Ok(most_used),
    }
}
