//! JSON: one object for each row, on lines of their own or in one array.
//!
//! Nested objects are flattened, so that `{"a": {"b": 1}}` fills the column `a.b`. Arrays stay JSON. Numbers are kept as
//! they were written and parsed like those of CSV, because Arrow's reader cuts 1.5 down to fit an integer without a word.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io::BufRead;
use std::sync::LazyLock;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::kernels::zip::zip;
use ballpark_error::Result;
use ballpark_storage::LogicalType;
use indexmap::{IndexMap, IndexSet};
use regex::bytes::{Captures, Regex};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::debezium::{Debezium, DeclaredType};
use super::sniff::{NOT_UTF8, Text, skip_line, unread};
use super::{BATCH_BYTES, BATCH_ROWS, MAX_ROW_BYTES, values};
use crate::reading::{Assembly, Column, Origin};
use crate::{Format, Reading, bad_file};

/// Deeper objects stay JSON.
const MOST_DEPTH: usize = 8;
const MOST_COLUMNS: usize = 1000;

/// Some objects, end to end.
pub struct Objects {
    pub first_row: u64,
    text: Vec<u8>,
    ends: Vec<usize>,
}

pub struct ObjectCutter {
    file: Text,
    next_row: u64,
    in_array: bool,
    /// Present if each object is a record of a change to a row.
    records: Option<Box<Debezium>>,
    /// The last record's rows that have yet to be taken.
    waiting: std::vec::IntoIter<String>,
}

impl ObjectCutter {
    pub fn new(file: Text, records: Option<Debezium>) -> Self {
        Self {
            file,
            next_row: 1,
            in_array: false,
            records: records.map(Box::new),
            waiting: Default::default(),
        }
    }

    /// The types that the records so far have declared for their columns.
    pub fn into_declared_types(self) -> HashMap<String, DeclaredType> {
        self.records.map(|records| records.types).unwrap_or_default()
    }

    pub fn has_ended(&mut self) -> Result<bool> {
        Ok(unread(&mut self.file)?.is_empty())
    }

    pub fn next_batch(&mut self) -> Result<Option<Objects>> {
        let mut objects = Objects { first_row: self.next_row, text: Vec::new(), ends: Vec::new() };
        while objects.ends.len() < BATCH_ROWS / 4 && objects.text.len() < BATCH_BYTES {
            if !self
                .cut_row(&mut objects.text)
                .map_err(|error| error.during(format_args!("row {}", self.next_row)))?
            {
                break;
            }
            objects.ends.push(objects.text.len());
            self.next_row += 1;
        }
        Ok((!objects.ends.is_empty()).then_some(objects))
    }

    /// Adds the next row's object, unless the file has ended.
    fn cut_row(&mut self, text: &mut Vec<u8>) -> Result<bool> {
        let start = text.len();
        loop {
            if let Some(row) = self.waiting.next() {
                text.extend_from_slice(row.as_bytes());
                return Ok(true);
            }
            let has_more = self.cut(text)?;
            let Some(records) = &mut self.records else { return Ok(has_more) };
            let rows =
                if has_more { records.rows_of(&text.split_off(start))? } else { records.last_rows()? };
            if !has_more && rows.is_empty() {
                return Ok(false);
            }
            self.waiting = rows.into_iter();
        }
    }

    /// Adds the next object, unless the file has ended. Only its braces and quotes are looked at here.
    fn cut(&mut self, text: &mut Vec<u8>) -> Result<bool> {
        loop {
            match (unread(&mut self.file)?.first().copied(), self.in_array) {
                (Some(b'{'), _) => break,
                (None, false) => return Ok(false),
                (None, true) => return Err(bad_file("the array is never closed; was the file cut short?")),
                (Some(b'['), false) | (Some(b']'), true) => self.in_array = !self.in_array,
                (Some(b' ' | b'\t' | b'\r' | b'\n'), _) | (Some(b','), true) => {}
                (Some(b'#' | b'/'), _) if self.skip_comment()? => continue,
                (Some(b'n'), _) if self.records.is_some() && self.skip_null()? => continue,
                _ => return Err(bad_file("it is not a JSON object; each row must be one, as {\"id\": 1}")),
            }
            self.file.consume(1);
        }
        let (start, mut depth, mut in_string, mut is_escaped) = (text.len(), 0, false, false);
        let mut has_non_finite = false;
        while ((text.len() - start) as u64) < MAX_ROW_BYTES {
            let unread = unread(&mut self.file)?;
            if unread.is_empty() {
                return Err(bad_file("the object is never closed; was the file cut short?"));
            }
            let end = unread.iter().position(|&byte| {
                match byte {
                    _ if is_escaped => is_escaped = false,
                    b'\\' => is_escaped = true,
                    b'"' => in_string = !in_string,
                    b'{' if !in_string => depth += 1,
                    b'}' if !in_string => depth -= 1,
                    b'N' | b'I' if !in_string => has_non_finite = true,
                    _ => {}
                }
                depth == 0
            });
            let taken = end.map_or(unread.len(), |end| end + 1);
            text.extend_from_slice(&unread[..taken]);
            self.file.consume(taken);
            if end.is_some() {
                if has_non_finite {
                    let object = text.split_off(start);
                    text.extend_from_slice(&quote_non_finite(&object));
                }
                return Ok(true);
            }
        }
        Err(bad_file("it is longer than 16 MiB; is a quote or a brace left open?"))
    }

    /// Passes over a `null`, which is how Kafka's tombstones are printed. Returns whether this is one.
    fn skip_null(&mut self) -> Result<bool> {
        for letter in b"null" {
            if unread(&mut self.file)?.first() != Some(letter) {
                return Ok(false);
            }
            self.file.consume(1);
        }
        Ok(true)
    }

    /// Passes over a line that starts with `#` or `//`. Returns whether this is one.
    fn skip_comment(&mut self) -> Result<bool> {
        let is_hash = unread(&mut self.file)?.starts_with(b"#");
        self.file.consume(1);
        let is_comment = is_hash || unread(&mut self.file)?.starts_with(b"/");
        skip_line(&mut self.file).map(|()| is_comment)
    }
}

/// Python writes a bare `NaN` or `Infinity`, which JSON lacks. As strings they are sound, and are read as numbers all the same.
fn quote_non_finite(object: &[u8]) -> Cow<'_, [u8]> {
    static STRING_OR_WORD: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?s-u)"(?:[^"\\]|\\.)*"|NaN|-?Infinity"#).expect("the pattern is fixed")
    });
    STRING_OR_WORD.replace_all(object, |found: &Captures| match &found[0] {
        string @ [b'"', ..] => string.to_vec(),
        word => [b"\"", word, b"\""].concat(),
    })
}

#[derive(Clone)]
pub struct Cell<'a> {
    pub text: Cow<'a, str>,
    pub is_string: bool,
    /// As the file has it, with any quotes.
    json: &'a str,
}

impl Cell<'_> {
    /// Debezium sends a document as a string that has it.
    fn as_json(&self, column: &Column, reading: &Reading) -> Result<Cow<'_, str>> {
        if column.nulls.iter().any(|null| null == self.text.trim_ascii()) {
            return Ok(Cow::Borrowed(&self.text));
        }
        if !(self.is_string && reading.options.format == Some(Format::Debezium)) {
            return Ok(ballpark_sql::compact_json(self.json));
        }
        let document: &RawValue = serde_json::from_str(&self.text).map_err(|_| {
            bad_file(format!(
                "column {:?} is JSON, and {:?} is not",
                column.name,
                format!("{:.60}", self.text)
            ))
        })?;
        Ok(ballpark_sql::compact_json(document.get()))
    }
}

/// By name, each column's cell in every row.
pub type Cells<'a> = IndexMap<String, Vec<Option<Cell<'a>>>>;

pub struct Flattened<'a> {
    pub cells: Cells<'a>,
    /// For each of those columns, how much of its name is that of its outermost field. A key may have a dot in it.
    pub outermost: Vec<usize>,
    /// The fields that were `{}`, and so gave no cell.
    pub empty: IndexSet<String>,
    /// For each of those columns, the rows that say `null`. The others that have no cell leave the field out.
    nulls: Vec<Vec<usize>>,
}

impl Objects {
    /// `keeps_whole` says which objects are not to be flattened.
    pub fn cells(&self, keeps_whole: &dyn Fn(&str) -> bool) -> Result<Flattened<'_>> {
        let mut flattening = Flattening {
            cells: Cells::new(),
            outermost: Vec::new(),
            key_bytes: 0,
            empty: IndexSet::new(),
            nulls: Vec::new(),
            name: String::new(),
            row: 0,
            keeps_whole,
        };
        for (row, (&start, &end)) in [0].iter().chain(&self.ends).zip(&self.ends).enumerate() {
            flattening.row = row;
            let object = str::from_utf8(&self.text[start..end]).map_err(|_| bad_file(NOT_UTF8));
            let added = object.and_then(|object| flattening.add(object, 0));
            added.map_err(|error| error.during(format_args!("row {}", self.first_row + row as u64)))?;
        }
        flattening.cells.values_mut().for_each(|cells| cells.resize(self.ends.len(), None));
        let Flattening { cells, outermost, empty, nulls, .. } = flattening;
        Ok(Flattened { cells, outermost, empty, nulls })
    }
}

pub fn parse(objects: &Objects, assembly: &Assembly) -> Result<RecordBatch> {
    let reading: &Reading = &assembly.reading;
    // A field may hold an object in some rows and a plain value in others. It then has columns for both.
    let Flattened { cells, outermost, nulls, .. } =
        objects.cells(&|name| reading.keeps_whole(name) && !reading.has_fields(name))?;
    let filled = cells.iter().zip(outermost).filter(|((_, cells), _)| cells.iter().any(Option::is_some));
    reading
        .options
        .require_spared(&Vec::from_iter(filled.map(|((name, _), outermost)| (name, outermost))))?;
    let has_default = |name: &str| {
        let column = reading.column_for(name).ok().flatten();
        column.and_then(|at| reading.columns[at].default.as_ref()?.text()).is_some()
    };
    let mut fields = Vec::from_iter(cells.iter().zip(&nulls));
    fields.retain(|((name, cells), _)| cells.iter().any(Option::is_some) || has_default(name));
    let bound = reading.bind(&Vec::from_iter(fields.iter().map(|((name, _), _)| String::clone(name))))?;
    let fields = fields.into_iter().zip(bound).filter_map(|(field, at)| Some((field, at?)));
    let columns = fields.map(|(((name, cells), nulls), at)| {
        let column = &reading.columns[at];
        let is_json = match column.origin {
            Origin::Named => reading.options.is_named_json(&column.name),
            _ => column.logical_type == Some(LogicalType::Json),
        };
        let of_json = cells.iter().take_while(|_| is_json);
        let json = of_json.map(|cell| cell.as_ref().map(|it| it.as_json(column, reading)).transpose());
        let json: Vec<_> = json.collect::<Result<_>>()?;
        let text = |row: usize| Some(&*cells[row].as_ref()?.text);
        let values = (0..cells.len()).map(|row| if is_json { json[row].as_deref() } else { text(row) });
        // Whichever notation the strings have, a number of JSON has a decimal point.
        let is_plain = |row: usize| cells[row].as_ref().is_some_and(|cell| !cell.is_string);
        let parsed = values::parse_some_plain(values, column, is_plain);
        let parsed = parsed.map_err(|misfit| misfit.in_rows_from(objects.first_row, column))?;
        check_guess(cells, column)?;
        if !has_default(name) {
            return Ok((at, parsed));
        }
        let is_omitted = |row: usize| cells[row].is_none() && nulls.binary_search(&row).is_err();
        let omitted = BooleanArray::from(Vec::from_iter((0..cells.len()).map(is_omitted)));
        Ok((at, zip(&omitted, &column.omitted(cells.len())?, &parsed)?))
    });
    assembly.rows(columns.collect::<Result<_>>()?, objects.ends.len())
}

fn check_guess(cells: &[Option<Cell>], column: &Column) -> Result<()> {
    let texts = |are_strings| {
        cells.iter().flatten().filter(move |it| it.is_string == are_strings).map(|it| &*it.text)
    };
    if column.origin == Origin::Unseen
        && let Some(nested) = texts(false).find(|it| it.starts_with(['[', '{']) && *it != "{}")
    {
        return Err(column.doubt(nested));
    }
    column.check_values(cells.iter().flatten().map(|it| &*it.text))?;
    column.check_thousands(texts(true))?;
    column.check_strings(texts(true))
}

struct Flattening<'a, 'b> {
    cells: Cells<'a>,
    outermost: Vec<usize>,
    /// Of the outermost field at hand.
    key_bytes: usize,
    empty: IndexSet<String>,
    nulls: Vec<Vec<usize>>,
    /// Of the field at hand.
    name: String,
    row: usize,
    keeps_whole: &'b dyn Fn(&str) -> bool,
}

impl<'a> Flattening<'a, '_> {
    fn add(&mut self, object: &'a str, depth: usize) -> Result<()> {
        let malformed = |error| bad_file(format!("it is not JSON ({error})"));
        let Members(members) = serde_json::from_str(object).map_err(malformed)?;
        if members.is_empty() && depth > 0 && self.empty.len() < MOST_COLUMNS {
            self.empty.insert(self.name.clone());
        }
        let outer = self.name.len();
        for (Unescaped(key), value) in members {
            self.name.truncate(outer);
            self.name.extend([if depth > 0 { "." } else { "" }, &key]);
            self.key_bytes = if depth == 0 { key.len() } else { self.key_bytes };
            let cell = match value.get() {
                object
                    if object.starts_with('{') && depth < MOST_DEPTH && !(self.keeps_whole)(&self.name) =>
                {
                    self.add(object, depth + 1)?;
                    continue;
                }
                "null" => None,
                string if string.starts_with('"') => {
                    let Unescaped(text) = serde_json::from_str(string).map_err(malformed)?;
                    Some(Cell { text, is_string: true, json: string })
                }
                other => Some(Cell { text: other.into(), is_string: false, json: other }),
            };
            self.put(cell)?;
        }
        self.name.truncate(outer);
        Ok(())
    }

    fn put(&mut self, cell: Option<Cell<'a>>) -> Result<()> {
        let name = &self.name;
        let at = match self.cells.get_index_of(name) {
            Some(at) => at,
            None if self.cells.len() < MOST_COLUMNS => self.cells.insert_full(name.clone(), Vec::new()).0,
            None => {
                let advice = format!(
                    "keep an object whole with --type {}=JSON",
                    name.split('.').next().unwrap_or(name)
                );
                return Err(bad_file(format!("its fields make over {MOST_COLUMNS} columns; {advice}")));
            }
        };
        self.outermost.resize(self.cells.len(), self.key_bytes);
        let cells = &mut self.cells[at];
        if cells.len() > self.row {
            return Err(bad_file(format!("it has the field {name:?} twice")));
        }
        self.nulls.resize(self.nulls.len().max(at + 1), Vec::new());
        self.nulls[at].extend(cell.is_none().then_some(self.row));
        cells.resize(self.row, None);
        cells.push(cell);
        Ok(())
    }
}

#[derive(Deserialize)]
pub(super) struct Unescaped<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// Unlike a map, it keeps a key that is repeated.
#[derive(Default)]
pub(super) struct Members<'a>(pub Vec<(Unescaped<'a>, &'a RawValue)>);

impl<'de: 'a, 'a> Deserialize<'de> for Members<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de: 'a, 'a> Visitor<'de> for Members<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
