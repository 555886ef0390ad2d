//! Where a byte of CSV stands among the quotes, and the dialects that csv-core does not read.

use std::io::{self, BufRead, Cursor, Read};

use ballpark_error::Result;

use crate::bad_file;
use crate::read::sniff::Text;

pub const ESCAPE_ADVICE: &str = "If a backslash escapes a quote in this file, give --backslash-escapes yes";

/// Follows the quotes of a row, to see that a quoted field ends where its quotes do.
pub struct Quoting {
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
    pub fn new(delimiter: u8) -> Self {
        Self { delimiter, at: At::Start }
    }

    pub fn is_open(&self) -> bool {
        self.at == At::Quoted
    }

    #[inline]
    pub fn follow(&mut self, bytes: &[u8]) -> Result<()> {
        let is_plain = self.at != At::Quote && !bytes.contains(&b'"');
        for &byte in if is_plain { &bytes[bytes.len().saturating_sub(1)..] } else { bytes } {
            let next = self.after(byte);
            if (self.at, next) == (At::Quote, At::Bare) {
                let advice = "If quotes mean nothing in it, give --no-quotes";
                return Err(bad_file(format!(
                    "a field goes on after its closing quote; is a quote left open? {ESCAPE_ADVICE}. {advice}"
                )));
            }
            self.at = next;
        }
        Ok(())
    }

    #[inline]
    fn after(&self, byte: u8) -> At {
        match (self.at, byte) {
            (At::Quoted, b'"') => At::Quote,
            (At::Quoted, _) | (At::Start | At::Quote, b'"') => At::Quoted,
            _ if [self.delimiter, b'\r', b'\n'].contains(&byte) => At::Start,
            _ => At::Bare,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Dialect {
    pub delimiter: u8,
    pub has_quotes: bool,
    /// Whether spaces around a field, outside any quotes, are no part of it.
    pub is_padded: bool,
    /// Whether a quoted field has `\"` for a quote, and `\\` for a backslash.
    pub has_escapes: bool,
}

/// Rewrites a dialect as RFC 4180. csv-core sees no quote that follows a space, and its own escape would drop the
/// backslash from `C:\temp`.
pub struct Rewriter {
    dialect: Dialect,
    quoting: Quoting,
    /// Spaces that are padding if the field ends after them.
    spaces: usize,
    after_backslash: bool,
}

impl Rewriter {
    pub fn new(dialect: Dialect) -> Self {
        Self { dialect, quoting: Quoting::new(dialect.delimiter), spaces: 0, after_backslash: false }
    }

    /// Takes the next bytes of the file.
    pub fn rewrite(&mut self, bytes: &[u8]) -> Vec<u8> {
        let Dialect { delimiter, has_quotes, is_padded, has_escapes } = self.dialect;
        let mut rewritten = Vec::with_capacity(bytes.len());
        for &byte in bytes {
            if std::mem::take(&mut self.after_backslash) {
                match byte {
                    b'"' => rewritten.extend(b"\"\""),
                    b'\\' => rewritten.push(byte),
                    _ => rewritten.extend([b'\\', byte]),
                }
            } else if has_escapes && byte == b'\\' && self.quoting.is_open() {
                self.after_backslash = true;
            } else if is_padded && byte == b' ' && byte != delimiter && !self.quoting.is_open() {
                self.spaces += usize::from(self.quoting.at != At::Start);
            } else {
                self.quoting.at =
                    if has_quotes || byte != b'"' { self.quoting.after(byte) } else { At::Bare };
                let spaces = std::mem::take(&mut self.spaces);
                if self.quoting.at != At::Start {
                    rewritten.resize(rewritten.len() + spaces, b' ');
                }
                rewritten.push(byte);
            }
        }
        // A row with more spaces than this is refused for its length, so the rest need no memory.
        self.spaces = self.spaces.min(crate::read::MAX_ROW_BYTES as usize * 2);
        rewritten
    }

    pub fn reading(self, file: Text) -> impl Read + Send {
        Rewritten { rewriter: self, file, ready: Cursor::default() }
    }
}

struct Rewritten {
    rewriter: Rewriter,
    file: Text,
    ready: Cursor<Vec<u8>>,
}

impl Read for Rewritten {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.ready.fill_buf()?.is_empty() && !self.file.fill_buf()?.is_empty() {
            self.ready = Cursor::new(self.rewriter.rewrite(self.file.buffer()));
            self.file.consume(self.file.buffer().len());
        }
        self.ready.read(buffer)
    }
}
