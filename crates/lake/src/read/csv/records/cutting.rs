//! Bytes to fields.
//!
//! csv-core does the cutting. Three things that it passes over would lose rows here: a blank line, which is how a table of
//! one column writes NULL, a file that ends inside a quoted field, and a stray quote, which swallows all up to the next.

use std::io::BufRead;

use ballpark_error::Result;
use csv_core::ReadRecordResult;

use super::{Batch, Found};
use crate::bad_file;
use crate::read::MAX_ROW_BYTES;
use crate::read::csv::quoting::{Dialect, ESCAPE_ADVICE, Quoting};
use crate::read::sniff::{BYTE_ORDER_MARK, Text, buffered, rejoined, skip_line, start_of, unread};

pub struct Cutter {
    file: Text,
    reader: csv_core::Reader,
    quoting: Option<Quoting>,
    comment: Option<u8>,
    /// If so, a line feed now belongs to the line before.
    after_return: bool,
    /// Room for what one call of the reader gives.
    cut_text: Vec<u8>,
    cut_ends: Vec<usize>,
}

impl Cutter {
    pub fn new(file: Text, Dialect { delimiter, has_quotes, .. }: Dialect, comment: Option<u8>) -> Self {
        Self {
            file,
            reader: csv_core::ReaderBuilder::new().delimiter(delimiter).quoting(has_quotes).build(),
            quoting: has_quotes.then_some(Quoting::new(delimiter)),
            comment,
            after_return: false,
            cut_text: vec![0; 1 << 16],
            cut_ends: vec![0; 1 << 10],
        }
    }

    /// Adds one row to the batch, unless the file has ended.
    #[inline]
    pub fn read_row(&mut self, batch: &mut Batch, fields: usize) -> Result<Found> {
        let mut found = Found::default();
        loop {
            match unread(&mut self.file)?.first().copied() {
                Some(0xef) if self.skip_mark()? => found.follows_mark = true,
                None => return Ok(found),
                Some(b'\n') if self.after_return => self.consume(1),
                Some(b'\n' | b'\r') if fields == 1 => {
                    let is_second_return = self.after_return;
                    self.consume(1);
                    // On Windows, Python ends each line in CR CR LF.
                    if is_second_return && unread(&mut self.file)?.starts_with(b"\n") {
                        continue;
                    }
                    batch.bounds.push(batch.text.len());
                    return Ok(Found { is_row: true, ..found });
                }
                Some(b'\n' | b'\r') => {
                    self.consume(1);
                    found.follows_gap = true;
                }
                Some(first) if Some(first) == self.comment => skip_line(&mut self.file)?,
                Some(_) => return Ok(Found { is_row: true, may_be_quoted: self.cut_row(batch)?, ..found }),
            }
        }
    }

    /// Returns whether a byte order mark came next.
    #[cold]
    fn skip_mark(&mut self) -> Result<bool> {
        if self.file.buffer().len() < BYTE_ORDER_MARK.len() {
            let next = start_of(&mut self.file)?;
            self.file = rejoined(&next, std::mem::replace(&mut self.file, buffered(std::io::empty())));
        }
        let is_mark = unread(&mut self.file)?.starts_with(BYTE_ORDER_MARK);
        self.consume(if is_mark { BYTE_ORDER_MARK.len() } else { 0 });
        Ok(is_mark)
    }

    /// Returns whether the row may have had a quoted field.
    fn cut_row(&mut self, batch: &mut Batch) -> Result<bool> {
        let (start, mut row_bytes) = (batch.text.len(), 0);
        while row_bytes < MAX_ROW_BYTES {
            let unread = unread(&mut self.file)?;
            // A line feed ends a last line that has none, unless it falls within quotes.
            let (is_end, input) = if unread.is_empty() { (true, &b"\n"[..]) } else { (false, unread) };
            let (outcome, read, bytes, ends) =
                self.reader.read_record(input, &mut self.cut_text, &mut self.cut_ends);
            // A whole row that lost only its delimiters and its end had no quoted field.
            let may_be_quoted = row_bytes > 0 || outcome != ReadRecordResult::Record || read != bytes + ends;
            if may_be_quoted {
                self.quoting.iter_mut().try_for_each(|quoting| quoting.follow(&input[..read]))?;
            }
            batch.text.extend_from_slice(&self.cut_text[..bytes]);
            batch.bounds.extend(self.cut_ends[..ends].iter().map(|end| start + end));
            self.consume(if is_end { 0 } else { read });
            row_bytes += read as u64;
            match outcome {
                ReadRecordResult::Record => return Ok(may_be_quoted),
                _ if is_end => {
                    return Err(bad_file(format!(
                        "a quote is never closed; was the file cut short? {ESCAPE_ADVICE}"
                    )));
                }
                _ => {}
            }
        }
        Err(bad_file("it is longer than 16 MiB; is a quote left open?"))
    }

    fn consume(&mut self, bytes: usize) {
        self.after_return = self.file.buffer()[..bytes].ends_with(b"\r");
        self.file.consume(bytes);
    }
}
