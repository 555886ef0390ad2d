//! Bytes to fields.
//!
//! csv-core does the cutting. Two things that it passes over would lose rows here: a blank line, which is how a
//! table of one column writes NULL, and a file that ends inside a quoted field.

use std::fs::File;
use std::io::{BufRead, BufReader};

use ballpark_error::{Error, Result};
use csv_core::ReadRecordResult;

use crate::file::{BATCH_BYTES, BATCH_ROWS, bad_file};

/// Without a limit, one stray quote would pull the rest of the file into memory.
const MAX_ROW_BYTES: u64 = 16 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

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

    pub fn column(&self, field: usize) -> impl Iterator<Item = &str> {
        let bounds = self.bounds.windows(2).skip(field).step_by(self.fields);
        bounds.map(|bounds| &self.text[bounds[0]..bounds[1]])
    }
}

pub struct RecordReader {
    pub header: Vec<String>,
    pub bytes_read: u64,
    file: BufReader<File>,
    cutter: csv_core::Reader,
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
    pub fn new(mut file: BufReader<File>) -> Result<Self> {
        let start = file.fill_buf().map_err(bad_file)?;
        let mark = if start.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        let mut reader = Self {
            header: Vec::new(),
            bytes_read: 0,
            cutter: csv_core::ReaderBuilder::new().delimiter(guess_delimiter(&start[mark..])).build(),
            file,
            next_row: 0,
            after_return: false,
            text: Vec::new(),
            bounds: vec![0],
            cut_text: vec![0; 1 << 16],
            cut_ends: vec![0; 1 << 10],
        };
        reader.consume(mark);
        if !reader.read_row().map_err(|error| error.during(row_name(0)))? {
            return Err(bad_file("the file is empty; a CSV file needs a header"));
        }
        let header = reader.take_rows(reader.bounds.len() - 1)?;
        reader.header = (0..header.fields).flat_map(|field| header.column(field)).map(Into::into).collect();
        Ok(reader)
    }

    /// Empty at the end of the file.
    pub fn next_batch(&mut self) -> Result<Records> {
        let fields = self.header.len();
        for row in (self.next_row..).take(BATCH_ROWS) {
            let before = self.bounds.len();
            if self.text.len() + 8 * before >= BATCH_BYTES
                || !self.read_row().map_err(|error| error.during(row_name(row)))?
            {
                break;
            }
            let found = self.bounds.len() - before;
            if found != fields {
                let error = bad_file(format!("it has {found} fields, and the header {fields}"));
                return Err(error.during(row_name(row)));
            }
        }
        self.take_rows(fields)
    }

    /// Adds one row to the batch, unless the file has ended.
    fn read_row(&mut self) -> Result<bool> {
        loop {
            match self.file.fill_buf().map_err(bad_file)?.first() {
                None => return Ok(false),
                Some(b'\n') if self.after_return => self.consume(1),
                Some(b'\n' | b'\r') if self.header.len() == 1 => {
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
        let (start, limit) = (self.text.len(), self.bytes_read + MAX_ROW_BYTES);
        while self.bytes_read < limit {
            let unread = self.file.fill_buf().map_err(bad_file)?;
            // A line feed ends a last line that has none, unless it falls within quotes.
            let (is_end, input) = if unread.is_empty() { (true, &b"\n"[..]) } else { (false, unread) };
            let (outcome, read, bytes, ends) =
                self.cutter.read_record(input, &mut self.cut_text, &mut self.cut_ends);
            self.text.extend_from_slice(&self.cut_text[..bytes]);
            self.bounds.extend(self.cut_ends[..ends].iter().map(|end| start + end));
            self.consume(if is_end { 0 } else { read });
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
        self.bytes_read += bytes as u64;
    }

    fn take_rows(&mut self, fields: usize) -> Result<Records> {
        let text = str::from_utf8(&self.text).ok();
        let Some(text) = text.filter(|text| self.bounds.iter().all(|&at| text.is_char_boundary(at))) else {
            return Err(self.not_text(fields));
        };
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
        bad_file("it is not UTF-8 text; only Parquet and plain CSV can be loaded")
            .during(row_name(self.next_row + sound_rows as u64))
    }
}

fn row_name(row: u64) -> String {
    if row == 0 { "header".into() } else { format!("row {row}") }
}

/// The one that the header uses most.
fn guess_delimiter(start: &[u8]) -> u8 {
    let header = start.split(|byte| b"\r\n".contains(byte)).find(|line| !line.is_empty()).unwrap_or_default();
    let unquoted = || header.split(|&byte| byte == b'"').step_by(2).flatten();
    let uses = |delimiter: &u8| unquoted().filter(|&byte| byte == delimiter).count();
    b"|;\t,".iter().copied().max_by_key(uses).unwrap_or(b',')
}
