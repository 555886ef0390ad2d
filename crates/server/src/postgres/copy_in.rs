//! `COPY table FROM STDIN`, which is what psql's `\copy` and the drivers' bulk inserts send. It is one load, so its rows go in all
//! at once or not at all.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewBuilder};
use arrow::datatypes::DataType;
use ballpark_error::{Code, Error, Result};
use ballpark_plan::TextColumns;
use ballpark_storage::LogicalType;
use bytes::{Buf, Bytes, BytesMut};
use datafusion::sql::sqlparser::ast::{Ident, ObjectName};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use datafusion::sql::sqlparser::tokenizer::Token;
use futures::StreamExt;
use futures::stream::BoxStream;
use pgwire::api::Type;

use super::values::{pg_type, read_binary};
use crate::delimited::{Dialect, Fields, malformed};
use crate::text;

/// So many bytes are gathered before they are made into rows.
const BATCH_BYTES: usize = 1 << 20;
const MOST_ROW_BYTES: usize = 64 << 20;
const SIGNATURE: &[u8] = b"PGCOPY\n\xff\r\n\0";

pub struct CopyIn {
    pub table: ObjectName,
    pub columns: Vec<Ident>,
    /// `None` for the binary format.
    pub dialect: Option<Dialect>,
    has_header: bool,
}

impl CopyIn {
    /// `None` for a statement that is no COPY .. FROM STDIN.
    pub fn of(sql: &str) -> Option<Result<Self>> {
        if text::verb(sql) != "COPY" {
            return None;
        }
        let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).ok()?;
        parser.expect_keyword(Keyword::COPY).ok()?;
        let table = parser.parse_object_name(false).ok()?;
        let columns = parser.parse_parenthesized_column_list(IsOptional::Optional, false).ok()?;
        parser.expect_keywords(&[Keyword::FROM, Keyword::STDIN]).ok()?;
        let tokens = std::iter::repeat_with(|| parser.next_token().token).take_while(|it| *it != Token::EOF);
        let forms =
            "FORMAT (text, csv or binary), HEADER, DELIMITER, NULL, QUOTE, ESCAPE and ENCODING 'UTF8'";
        let unsupported =
            || Error::user(Code::Unsupported, format!("the options of COPY .. FROM STDIN are {forms}"));
        let options = options(tokens).ok_or_else(unsupported);
        Some(options.map(|(dialect, has_header)| Self { table, columns, dialect, has_header }))
    }

    /// The table's rows that these bytes spell.
    pub fn rows(
        self,
        columns: Arc<TextColumns>,
        mut data: BoxStream<'static, Result<Bytes>>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let has_head = self.has_header || self.dialect.is_none();
        let mut decoder =
            Decoder { dialect: self.dialect, columns, has_head, rows: 0, line_end: None, has_ended: false };
        let batches = async_stream::try_stream! {
            let (mut bytes, mut are_all) = (BytesMut::new(), false);
            while !are_all {
                // A long row is looked at again only once there is twice as much of it.
                let wanted = BATCH_BYTES.max(2 * bytes.len());
                while !are_all && bytes.len() < wanted {
                    match data.next().await {
                        Some(more) => bytes.extend_from_slice(&more?),
                        None => are_all = true,
                    }
                }
                let decoding = move || (decoder.batch(&mut bytes, are_all), decoder, bytes);
                let batch;
                (batch, decoder, bytes) = tokio::task::spawn_blocking(decoding).await.map_err(Error::bug)?;
                yield batch?;
            }
        };
        batches.boxed()
    }
}

/// The dialect, and whether there is a header. Options may be in parentheses or, as in older releases of PostgreSQL, bare.
fn options(tokens: impl Iterator<Item = Token>) -> Option<(Option<Dialect>, bool)> {
    let words = tokens.filter_map(|token| match token {
        Token::LParen | Token::RParen | Token::Comma => None,
        Token::Word(word) if [Keyword::WITH, Keyword::AS].contains(&word.keyword) => None,
        Token::Word(word) if word.quote_style.is_some() => Some(word.value),
        Token::DollarQuotedString(text) => Some(text.value),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => Some(text),
        other => Some(other.to_string().to_lowercase()),
    });
    let (mut words, mut format, mut has_header) = (words.peekable(), "text".to_owned(), false);
    let (mut delimiter, mut null, mut quote, mut escape) = (None, None, None, None);
    let one_byte = |text: String| {
        <[u8; 1]>::try_from(text.as_bytes()).ok().map(|[byte]| byte).filter(|it| !b"\r\n".contains(it))
    };
    while let Some(option) = words.next() {
        let mut truth = || {
            let is_no = words.next_if(|it| ["false", "off", "0"].contains(&it.as_str())).is_some();
            words.next_if(|it| !is_no && ["true", "on", "1"].contains(&it.as_str()));
            !is_no
        };
        match option.as_str() {
            "csv" | "binary" => format = option,
            "header" => has_header = truth(),
            "freeze" => _ = truth(),
            "format" => format = words.next()?.to_lowercase(),
            "delimiter" => delimiter = Some(one_byte(words.next()?)?),
            "quote" => quote = Some(one_byte(words.next()?)?),
            "escape" => escape = Some(one_byte(words.next()?)?),
            "null" => null = Some(words.next()?.into_bytes()),
            "encoding" if words.next()?.to_lowercase().replace('-', "") == "utf8" => {}
            _ => return None,
        }
    }
    let usual = match (format.as_str(), quote.or(escape)) {
        ("binary", None) if delimiter.is_none() && null.is_none() && !has_header => {
            return Some((None, false));
        }
        ("text", None) => Dialect::text(),
        ("csv", _) => Dialect::csv(),
        _ => return None,
    };
    let quoting = usual.quoting.map(|(usual, _)| quote.unwrap_or(usual)).map(|it| (it, escape.unwrap_or(it)));
    let dialect = Dialect {
        delimiter: delimiter.unwrap_or(usual.delimiter),
        null: null.unwrap_or(usual.null),
        quoting,
    };
    (dialect.delimiter != quoting.map_or(b'\\', |(quote, _)| quote)).then_some((Some(dialect), has_header))
}

struct Decoder {
    dialect: Option<Dialect>,
    columns: Arc<TextColumns>,
    /// Whether a header is still to come.
    has_head: bool,
    rows: u64,
    /// How its first line has ended.
    line_end: Option<&'static str>,
    /// Whether the data has had its end marker.
    has_ended: bool,
}

impl Decoder {
    /// Takes all the whole rows from the bytes.
    fn batch(&mut self, bytes: &mut BytesMut, are_all: bool) -> Result<RecordBatch> {
        let mut texts = Vec::from_iter(self.columns.given.iter().map(|_| StringViewBuilder::new()));
        let first = self.rows + 1;
        while !bytes.is_empty() {
            let read = self.read_row(bytes, are_all, &mut texts);
            if !read.map_err(|error| error.during(format_args!("row {}", self.rows + 1)))? {
                break;
            }
        }
        if bytes.len() > MOST_ROW_BYTES {
            return Err(Error::user(Code::TooLarge, format!("a row is limited to {MOST_ROW_BYTES} bytes")));
        }
        let texts = Vec::from_iter(texts.iter_mut().map(|it| Arc::new(it.finish()) as ArrayRef));
        let rows = self.columns.rows(&texts, (self.rows + 1 - first) as usize);
        rows.map_err(|error| error.during(format_args!("rows {first} to {}", self.rows)))
    }

    /// Returns whether it took any bytes.
    fn read_row(
        &mut self,
        bytes: &mut BytesMut,
        are_all: bool,
        texts: &mut [StringViewBuilder],
    ) -> Result<bool> {
        if self.has_ended {
            return Err(malformed("there is more data after the end marker"));
        }
        let row = match &self.dialect {
            Some(dialect) => dialect.row(bytes, are_all)?,
            None => binary_row(bytes, self.has_head)?,
        };
        let Some((fields, length)) = row else {
            return if are_all { Err(malformed("the data ends in the middle of a row")) } else { Ok(false) };
        };
        let row = bytes.split_to(length);
        if self.dialect.is_some() {
            self.require_same_end(&row)?;
        }
        self.has_ended =
            if self.dialect.is_some() { row.trim_ascii_end() == br"\." } else { *row == [0xff; 2] };
        if std::mem::take(&mut self.has_head) || self.has_ended {
            return Ok(true);
        }
        if fields.len() != texts.len() {
            return Err(malformed(format!("it has {} values, for {} columns", fields.len(), texts.len())));
        }
        for ((field, texts), &column) in fields.into_iter().zip(texts).zip(&self.columns.given) {
            texts.append_option(field.map(|value| self.text_of(value, column)).transpose()?);
        }
        self.rows += 1;
        Ok(true)
    }

    /// As in PostgreSQL. A line that ends in another way than the first more likely goes on, with that character in a value.
    fn require_same_end(&mut self, line: &[u8]) -> Result<()> {
        let Some(end) = ["\r\n", "\n", "\r"].into_iter().find(|end| line.ends_with(end.as_bytes())) else {
            return Ok(());
        };
        let first = *self.line_end.get_or_insert(end);
        let advice = "end all lines alike, and put a line break of a value in quotes for CSV, or else write it as \\r or \\n";
        if end == first {
            Ok(())
        } else {
            Err(malformed(format!("it ends in {end:?}, and the first line in {first:?}; {advice}")))
        }
    }

    fn text_of(&self, value: Vec<u8>, column: usize) -> Result<String> {
        let field = self.columns.table.schema.field(column);
        let unreadable = |kind| malformed(format!("its value for {} cannot be read as {kind}", field.name()));
        if self.dialect.is_some() {
            let text = String::from_utf8(value).map_err(|_| unreadable("UTF-8".into()))?;
            // Python writes a decimal under a millionth with an exponent, which a cast does not read.
            let is_decimal = matches!(field.data_type(), DataType::Decimal128(..));
            return Ok(is_decimal.then(|| text::without_exponent(text.trim())).flatten().unwrap_or(text));
        }
        let kind = match (LogicalType::of(field), value.len()) {
            (Some(LogicalType::Uuid), 16) => Type::UUID,
            // A driver that was told of a text sends one, and 08:30:00 has eight bytes too.
            (Some(LogicalType::Time), 8) if value[0] == 0 => Type::TIME,
            (Some(LogicalType::Instant), _) => Type::TIMESTAMPTZ,
            _ => pg_type(field.data_type()).0,
        };
        // A value of another width is of another type, and its first bytes alone would be a wrong one.
        let width = match kind {
            Type::BOOL => 1,
            Type::INT2 => 2,
            Type::INT4 | Type::FLOAT4 | Type::DATE => 4,
            Type::INT8 | Type::FLOAT8 | Type::TIMESTAMP | Type::TIMESTAMPTZ => 8,
            _ => value.len(),
        };
        read_binary(&value, &kind)
            .filter(|_| value.len() == width)
            .ok_or_else(|| unreadable(kind.to_string()))
    }
}

/// As [`Dialect::row`]. The file's head and its end marker are rows with no fields.
fn binary_row(bytes: &[u8], is_head: bool) -> Result<Option<(Fields, usize)>> {
    let (mut rest, mut fields) = (bytes, Vec::new());
    if is_head && !bytes.iter().zip(SIGNATURE).all(|(byte, expected)| byte == expected) {
        return Err(malformed("the data does not begin as binary COPY does"));
    }
    let mut read = || {
        if is_head {
            // Flags come next, and then an extension with its length.
            rest.split_off(..SIGNATURE.len() + size_of::<u32>())?;
            let extension = rest.try_get_u32().ok()?;
            return rest.split_off(..extension as usize).map(drop);
        }
        for _ in 0..rest.try_get_i16().ok()? {
            fields.push(match usize::try_from(rest.try_get_i32().ok()?) {
                Ok(length) => Some(rest.split_off(..length)?.to_vec()),
                Err(_) => None,
            });
        }
        Some(())
    };
    Ok(read().map(|()| (fields, bytes.len() - rest.len())))
}
