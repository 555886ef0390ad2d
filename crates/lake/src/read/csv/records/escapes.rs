//! Refusing texts whose backslashes may be escapes that nothing else in their file shows.

use ballpark_error::Result;

use super::{Records, row_name};
use crate::bad_file;

impl Records {
    /// `asked` is what the user has said of escapes. It is not for the survey, where another file may yet show them.
    pub fn require_no_escapes(&self, field: usize, asked: Option<bool>) -> Result<()> {
        if asked == Some(false) || asked.is_none() && self.dialect.has_escapes || !self.has_backslashes {
            return Ok(());
        }
        for (row, text) in (self.first_row..).zip(self.column(field).map(Option::unwrap_or_default)) {
            let advice = if self.dialect.delimiter == b'\t' && may_be_dumped(text) {
                "if it is a database's text dump, read it with COPY .. FROM STDIN or dump it as CSV, and otherwise give \
                 --backslash-escapes no"
            } else if asked.is_none() && may_be_doubled(text, self.dialect.delimiter) {
                "give --backslash-escapes yes if two stand for one, as Spark writes them, or else --backslash-escapes no"
            } else {
                continue;
            };
            let error = bad_file(format!("the backslashes of `{text:.60}` may be escapes; {advice}"));
            return Err(error.during(row_name(row)));
        }
        Ok(())
    }
}

/// Whether it has backslashes, and each begins a pair with one of these.
fn has_only_pairs(text: &str, seconds: &[u8]) -> bool {
    let mut bytes = text.bytes();
    while bytes.any(|byte| byte == b'\\') {
        if bytes.next().is_none_or(|second| !seconds.contains(&second)) {
            return false;
        }
    }
    text.contains('\\')
}

/// PostgreSQL and MySQL write a line break, a tab and a backslash so. They would have doubled that of `C:\temp`.
fn may_be_dumped(text: &str) -> bool {
    let is_path = matches!(text.as_bytes(), [_, b':', b'\\', next, ..] if *next != b'\\');
    has_only_pairs(text, b"nrt\\") && !is_path
}

/// Spark doubles backslashes only in a field that needs quotes. One with a quote in it would have shown how it is escaped.
fn may_be_doubled(text: &str, delimiter: u8) -> bool {
    has_only_pairs(text, b"\\")
        && !text.contains('"')
        && text.bytes().any(|it| [delimiter, b'\n'].contains(&it))
}
