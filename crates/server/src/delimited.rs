//! Rows of texts, as PostgreSQL's COPY reads them in its text and CSV formats. Nothing is guessed, and the bytes may come
//! in pieces that end anywhere.

use ballpark_error::{Code, Error, Result};

/// `None` is NULL.
pub type Fields = Vec<Option<Vec<u8>>>;

#[derive(Clone)]
pub struct Dialect {
    pub delimiter: u8,
    pub null: Vec<u8>,
    /// For CSV: the quote, and what escapes it. The text format has backslashes instead.
    pub quoting: Option<(u8, u8)>,
}

impl Dialect {
    pub fn text() -> Self {
        Self { delimiter: b'\t', null: br"\N".into(), quoting: None }
    }

    pub fn csv() -> Self {
        Self { delimiter: b',', null: Vec::new(), quoting: Some((b'"', b'"')) }
    }

    /// The first row, and how many bytes it takes. `None` if it has yet to end, which it does with the bytes if they `are_all`.
    pub fn row(&self, bytes: &[u8], are_all: bool) -> Result<Option<(Fields, usize)>> {
        let (mut fields, mut value, mut start, mut at, mut is_quoted) = (Vec::new(), Vec::new(), 0, 0, false);
        loop {
            let (byte, next) = (bytes.get(at).copied(), bytes.get(at + 1).copied());
            // What these mean depends on the next byte.
            let is_open = |byte| byte == b'\r' || byte == self.quoting.map_or(b'\\', |(_, escape)| escape);
            if !are_all && (byte.is_none() || next.is_none() && byte.is_some_and(is_open)) {
                return Ok(None);
            }
            match (byte, self.quoting) {
                (None, _) if is_quoted => return Err(malformed("a quoted field has no end")),
                (Some(byte), Some((quote, escape))) if is_quoted || byte == quote => {
                    match next
                        .filter(|&next| is_quoted && byte == escape && (next == quote || next == escape))
                    {
                        Some(escaped) => (_, at) = (value.push(escaped), at + 1),
                        None if byte == quote => is_quoted = !is_quoted,
                        None => value.push(byte),
                    }
                }
                (Some(b'\\'), None) => {
                    let (escaped, length) = unescaped(&bytes[at + 1..])?;
                    value.push(escaped);
                    at += length;
                }
                (Some(byte), _) if ![self.delimiter, b'\n', b'\r'].contains(&byte) => value.push(byte),
                (end, _) => {
                    fields.push(Some(std::mem::take(&mut value)).filter(|_| bytes[start..at] != self.null));
                    start = at + 1;
                    match end {
                        Some(b'\r') if next == Some(b'\n') => return Ok(Some((fields, at + 2))),
                        Some(b'\r' | b'\n') | None => return Ok(Some((fields, start.min(bytes.len())))),
                        Some(_) => {}
                    }
                }
            }
            at += 1;
        }
    }
}

/// The byte that those after a backslash stand for, and how many of them do.
fn unescaped(bytes: &[u8]) -> Result<(u8, usize)> {
    let number = |digits: &[u8], radix: u32, most: usize| {
        let digits = digits.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
        digits.fold((0u8, 0), |(value, length), digit| {
            (value.wrapping_mul(radix as u8) + digit as u8, length + 1)
        })
    };
    Ok(match bytes {
        [] => return Err(malformed("the data ends in a backslash")),
        [b'0'..=b'7', ..] => number(bytes, 8, 3),
        [b'x', digits @ ..] if let (value, length @ 1..) = number(digits, 16, 2) => (value, length + 1),
        [letter, ..] => {
            let control = b"btnvfr".iter().position(|it| it == letter);
            (control.map_or(*letter, |at| 8 + at as u8), 1)
        }
    })
}

pub fn malformed(what: impl std::fmt::Display) -> Error {
    Error::user(Code::BadCopy, what)
}

/// The fields of one line of CSV.
pub fn csv_fields(line: &str) -> Result<Vec<String>> {
    let fields = Dialect::csv().row(line.as_bytes(), true)?.into_iter().flat_map(|(fields, _)| fields);
    Ok(fields.map(|field| String::from_utf8_lossy(&field.unwrap_or_default()).into()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(dialect: &Dialect, line: &str) -> Vec<Option<String>> {
        let (fields, length) = dialect.row(line.as_bytes(), false).unwrap().unwrap();
        assert_eq!(length, line.len());
        assert!((0..line.len()).all(|cut| dialect.row(&line.as_bytes()[..cut], false).unwrap().is_none()));
        fields.into_iter().map(|field| field.map(|bytes| String::from_utf8(bytes).unwrap())).collect()
    }

    #[test]
    fn a_row_is_the_same_wherever_its_bytes_are_cut() {
        let text = |it: &str| Some(it.to_owned());
        let row = read(&Dialect::text(), "a\\tb\\101\\x42\t\\N\t\\\\N\t\r\n");
        assert_eq!(row, [text("a\tbAB"), None, text("\\N"), text("")]);
        let row = read(&Dialect::csv(), "\"a,\"\"b\"\"\n\",,\"\", c\\\n");
        assert_eq!(row, [text("a,\"b\"\n"), None, text(""), text(" c\\")]);
        assert!(Dialect::csv().row(b"\"open", true).is_err());
    }
}
