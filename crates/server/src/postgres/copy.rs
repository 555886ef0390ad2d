//! `COPY (query) TO STDOUT`, which is how the ADBC driver fetches every result, and what psql's `\copy` sends.

use ballpark_error::{Code, Error, Result};
use bytes::{Buf, Bytes};
use datafusion::sql::sqlparser::tokenizer::Token;
use pgwire::messages::data::DataRow;

use crate::cells::csv_line;
use crate::text;

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Binary,
    Csv { header: bool },
}

/// The query, and how its rows are wanted.
pub fn parse(sql: &str) -> Result<(&str, Format)> {
    let unsupported = || {
        let forms = "COPY (SELECT ...) TO STDOUT, with FORMAT csv, HEADER or FORMAT binary";
        Error::user(Code::Unsupported, format!("the forms of COPY are {forms}; and COPY table FROM STDIN"))
    };
    let tokens = text::tokens(sql).unwrap_or_default();
    let close = text::closing(&tokens, 1).ok_or_else(unsupported)?;
    let options = tokens[close + 1..].iter().filter(|(token, _)| {
        matches!(token, Token::Word(_) | Token::Number(..) | Token::SingleQuotedString(_))
    });
    let options: Vec<_> =
        options.map(|(token, _)| token.to_string().trim_matches('\'').to_lowercase()).collect();
    let options =
        options.iter().map(String::as_str).filter(|word| !["with", "format", "true", "1"].contains(word));
    let format = match options.collect::<Vec<_>>()[..] {
        ["to", "stdout", "binary"] => Format::Binary,
        ["to", "stdout", "csv"] => Format::Csv { header: false },
        ["to", "stdout", "csv", "header"] | ["to", "stdout", "header", "csv"] => Format::Csv { header: true },
        _ => return Err(unsupported()),
    };
    Ok((&sql[tokens[1].1.end..tokens[close].1.start], format))
}

impl Format {
    /// As the protocol numbers the formats of values.
    pub fn code(self) -> i16 {
        (self == Self::Binary).into()
    }

    pub fn head<'a>(self, names: impl Iterator<Item = &'a String>) -> Bytes {
        match self {
            // A signature, no flags, and no extension.
            Self::Binary => Bytes::from_static(b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0"),
            Self::Csv { header: true } => csv_line(names.map(|name| Some(name.as_bytes()))),
            Self::Csv { header: false } => Bytes::new(),
        }
    }

    pub fn row(self, DataRow { data, field_count, .. }: &DataRow) -> Bytes {
        if self == Self::Binary {
            return [&field_count.to_be_bytes()[..], data].concat().into();
        }
        let mut rest = &data[..];
        csv_line((0..*field_count).map(|_| {
            let length = usize::try_from(rest.get_i32()).ok()?;
            rest.split_off(..length)
        }))
    }

    pub fn tail(self) -> Bytes {
        Bytes::from_static(if self == Self::Binary { b"\xff\xff" } else { b"" })
    }
}
