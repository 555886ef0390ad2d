//! What one file shows of its columns.

use std::collections::{HashMap, HashSet};

use ballpark_error::Result;
use indexmap::{IndexMap, IndexSet};

use super::Depth;
use super::evidence::{Evidence, Syntax};
use super::kind::{Kind, Value, is_number_or_date};
use crate::object::{GLANCING_BLOCK, Object, READING_BLOCK};
use crate::options::{FileColumn, Treatment};
use crate::read::csv::empty_rows_error;
use crate::read::debezium::DeclaredType;
use crate::read::guarded;
use crate::read::json::Flattened;
use crate::read::nested::Leaf;
use crate::read::sniff::{self, Opened};
use crate::read::workbook::CellKind;
use crate::reading::find;
use crate::{File, Reading, bad_file};

pub struct Look {
    pub shape: Shape,
    /// By the schemas in Debezium's records.
    pub declared_types: HashMap<String, DeclaredType>,
    /// For each column of text, by its name in the file.
    pub evidence: IndexMap<String, Evidence>,
    /// The fields of JSON that were `{}` in some row.
    pub empty_objects: IndexSet<String>,
    /// Whether CSV has rows of bare delimiters, which cannot be data.
    pub has_empty_rows: bool,
    /// Whether CSV loses the spaces around its fields, though no flag says so.
    pub trims_unasked: bool,
    pub has_escapes: bool,
    /// What the user should be told of the lines that were left out.
    pub notes: Vec<String>,
    /// The same of rows of totals, which differ from file to file.
    pub about_totals: Option<String>,
    /// Whether it has no row, and needs some to show its types.
    pub lacks_rows: bool,
    /// Whether the file has nothing more to show.
    pub is_whole: bool,
    /// For the columns of JSON, as in [`FileColumn`].
    outermost: IndexMap<String, usize>,
}

pub enum Shape {
    Parquet(Vec<(Leaf, usize)>),
    Csv(Vec<String>),
    /// Each row has its own fields.
    Json,
    Empty,
}

impl Look {
    /// Of the file's columns.
    pub fn names(&self) -> Vec<FileColumn<'_>> {
        match &self.shape {
            Shape::Parquet(leaves) => leaves.iter().map(|(leaf, _)| leaf.source()).collect(),
            Shape::Csv(names) => names.iter().map(|name| (name, name.len())).collect(),
            // An object that is null in some rows is no column of its own.
            Shape::Json | Shape::Empty => {
                self.outermost.iter().map(|(name, outermost)| (name, *outermost)).collect()
            }
        }
    }
}

/// `reading` has only the columns that the table has already.
pub fn look(file: &File, reading: &Reading, depth: Depth) -> Result<Look> {
    let block = if depth == Depth::Sample { GLANCING_BLOCK } else { READING_BLOCK };
    let object = Object::open(file, block).map_err(|error| error.during(file.name()))?;
    let short_name = file.name().rsplit('/').next().unwrap_or_default();
    let mut evidence: IndexMap<String, Evidence> = IndexMap::new();
    let mut note = |name: &str,
                    first_row: u64,
                    is_quoted: bool,
                    values: &mut dyn Iterator<Item = Option<(&str, Syntax)>>| {
        let evidence = evidence.entry(name.into()).or_default();
        for (row, value) in (first_row..).zip(values) {
            let Some((text, syntax)) = value else { continue };
            let value = Value { text, place: Some((row, short_name)) };
            evidence.add(value, syntax, &reading.options);
            if is_quoted || syntax == Syntax::TextCell {
                evidence.versions.add_quoted(Kind::of(text), value);
            }
        }
    };
    let (mut empty_objects, mut has_escapes, mut declared_types) = (IndexSet::new(), false, HashMap::new());
    let (mut has_empty_rows, mut trims_unasked, mut notes) = (false, false, Vec::new());
    let (mut about_totals, mut has_rows, mut is_whole, mut outermost) = (None, false, true, IndexMap::new());
    let shape = guarded(file.name(), &object, || match sniff::open(file, &object, reading)? {
        Opened::Parquet(parquet) => {
            has_rows = reading.declared.is_some() || !parquet.lacks_rows_and_types();
            Ok(Shape::Parquet(parquet.leaves(reading)?))
        }
        Opened::Empty => Ok(Shape::Empty),
        Opened::Csv(mut reader) => {
            require_header(&reader.names, reading)?;
            reader.names.iter().for_each(|name| note(name, 0, false, &mut std::iter::empty()));
            let syntax =
                if reader.dialect.delimiter == b';' { Syntax::SemicolonField } else { Syntax::Field };
            while let Some(records) = reader.next_batch()? {
                has_rows |= records.len() > 0;
                has_empty_rows |= records.had_empty_rows && reading.options.text.empty_rows.is_none();
                for (field, name) in reader.names.iter().enumerate() {
                    let mut values = records.column(field).enumerate().map(|(row, value)| {
                        let syntax = match records.kind(row, field) {
                            None => syntax,
                            Some(CellKind::Text) => Syntax::TextCell,
                            Some(CellKind::TimeOfDay) => Syntax::TimeCell,
                            Some(CellKind::Number | CellKind::Date | CellKind::Boolean) => Syntax::Literal,
                        };
                        Some((value?, syntax))
                    });
                    note(name, records.first_row, records.string_fields.contains(&field), &mut values);
                }
                if depth == Depth::Sample {
                    break;
                }
            }
            // A database writes a row of NULLs as a sheet writes an empty row, but it writes no title and no totals.
            let flags = &reading.options.text;
            let is_sheet = reader.is_sheet()
                || reader.title.is_some()
                || flags.skip_lines > Some(0)
                || flags.totals == Some(Treatment::Skip);
            if has_empty_rows && !is_sheet {
                return Err(empty_rows_error());
            }
            (is_whole, has_escapes) = (reader.has_ended, reader.dialect.has_escapes);
            about_totals = reader
                .totals_left_out()
                .map(|rows| format!("The totals of {short_name} are left out: {rows}."));
            notes.extend(reader.title.map(|title| {
                format!("The lines above the header of {short_name} are left out, from {title:?} on.")
            }));
            trims_unasked = reader.dialect.is_padded && flags.trim_spaces.is_none();
            if trims_unasked {
                notes.push(format!(
                    "The spaces around the fields of {short_name} are left out; --trim-spaces no keeps them."
                ));
            }
            if has_empty_rows {
                notes.push(format!(
                    "The empty rows of {short_name} are left out; --empty-rows keep loads them as NULLs."
                ));
            }
            Ok(Shape::Csv(reader.names))
        }
        Opened::Json(mut reader) => {
            while let Some(objects) = reader.next_batch()? {
                has_rows = true;
                let Flattened { cells: columns, outermost: lengths, empty, .. } =
                    objects.cells(&|name| reading.keeps_whole(name))?;
                empty_objects.extend(empty);
                if objects.first_row == 1
                    && columns.values().all(|it| it.len() == 1)
                    && reading.options.format.is_none()
                {
                    require_no_frame(columns.keys())?;
                }
                for ((name, cells), length) in columns.into_iter().zip(lengths) {
                    if cells.iter().any(Option::is_some) {
                        let longest = outermost.entry(name.clone()).or_default();
                        *longest = length.max(*longest);
                    }
                    let mut values = cells.iter().map(|cell| {
                        cell.as_ref().map(|it| {
                            (&*it.text, if it.is_string { Syntax::JsonString } else { Syntax::Literal })
                        })
                    });
                    note(&name, objects.first_row, false, &mut values);
                }
                if depth == Depth::Sample {
                    break;
                }
            }
            is_whole = reader.has_ended()?;
            declared_types = reader.into_declared_types();
            Ok(Shape::Json)
        }
    })?;
    let lacks_rows = !has_rows;
    Ok(Look {
        shape,
        declared_types,
        evidence,
        empty_objects,
        has_empty_rows,
        trims_unasked,
        has_escapes,
        notes,
        about_totals,
        lacks_rows,
        is_whole,
        outermost,
    })
}

/// A file with no header would lose its first row to the names of the columns.
fn require_header(names: &[String], reading: &Reading) -> Result<()> {
    let is_known = |name: &str| find(reading.columns.iter().map(|column| &column.name), name).is_some();
    let is_in_single_quotes =
        |name: &String| name.len() > 2 && name.starts_with('\'') && name.ends_with('\'');
    if names.iter().all(|it| is_in_single_quotes(it) && !is_known(it)) && !reading.options.no_quotes {
        return Err(bad_file(
            "its fields are in single quotes; save it with double quotes, or give --no-quotes to keep them in the values",
        ));
    }
    let is_value = |name: &&String| is_number_or_date(name) && !is_known(name);
    match names.iter().find(is_value).filter(|_| reading.options.header.is_none()) {
        None => Ok(()),
        Some(value) => Err(bad_file(format!(
            "its first line has {value}, which looks like a value and not a name; give --header no or --header yes"
        ))),
    }
}

/// Of the columns of a file's only object. By default pandas writes a whole frame as one, with a field for each row.
fn require_no_frame<'a>(names: impl Iterator<Item = &'a String> + Clone) -> Result<()> {
    let are_rows = |end: fn(&str) -> Option<&str>| {
        let numbers: Option<HashSet<i64>> = names.clone().map(|name| end(name)?.parse().ok()).collect();
        numbers.is_some_and(|it| it.len() > 1)
    };
    match are_rows(|it| Some(it.rsplit_once('.')?.1)) || are_rows(|it| Some(it.split_once('.')?.0)) {
        true => Err(bad_file(
            "it is one object with a field for each row; write it with orient=\"records\", or give --format json to load it as one row",
        )),
        false => Ok(()),
    }
}
