//! The rows of a CSV file or of a sheet, a batch at a time, without those that are no data.

mod cutting;
mod escapes;
mod screening;
mod summing;
mod unlabelled;

use std::collections::VecDeque;
use std::sync::Arc;

use ballpark_error::{Error, Result};

use self::cutting::Cutter;
use self::summing::Summing;
pub use self::unlabelled::Reopen;
use self::unlabelled::Unlabelled;
use super::layout::{self, Layout};
use super::quoting::Dialect;
use super::sheet::SheetRows;
use crate::options::TextOptions;
use crate::read::sniff::{NOT_UTF8, Text};
use crate::read::workbook::{CellKind, Sheet};
use crate::read::{BATCH_BYTES, BATCH_ROWS};
use crate::{Reading, bad_file};

/// So many rows are held back for the next batch, so that the end of a file is judged beside the rows above it.
const HELD_ROWS: usize = 256;

/// Some rows, with their fields end to end.
pub struct Records {
    /// The number of the first. The header is row 0.
    pub first_row: u64,
    /// Whether rows of bare delimiters were left out among them.
    pub had_empty_rows: bool,
    /// Those whose quotes show that they were written as texts.
    pub string_fields: Vec<usize>,
    dialect: Dialect,
    /// Never for a sheet, whose cells have no escapes.
    has_backslashes: bool,
    text: String,
    /// Where each field starts, and where the last one ends.
    bounds: Vec<usize>,
    /// Of each field, if they are the cells of a sheet.
    kinds: Vec<CellKind>,
    fields: usize,
}

impl Records {
    pub fn len(&self) -> usize {
        (self.bounds.len() - 1) / self.fields
    }

    pub fn column(&self, field: usize) -> impl Iterator<Item = Option<&str>> + Clone {
        let bounds = self.bounds.windows(2).skip(field).step_by(self.fields);
        bounds.map(|bounds| Some(&self.text[bounds[0]..bounds[1]]).filter(|value| !value.is_empty()))
    }

    /// `None` for a field of CSV, which has no type.
    pub fn kind(&self, row: usize, field: usize) -> Option<CellKind> {
        self.kinds.get(row * self.fields + field).copied()
    }

    /// Whether it is a value in the plain spelling, which no notation applies to.
    pub fn is_typed(&self, row: usize, field: usize) -> bool {
        self.kind(row, field).is_some_and(|kind| kind != CellKind::Text)
    }
}

/// The rows of a batch that is still being read, laid out as in [`Records`].
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    text: &'a [u8],
    bounds: &'a [usize],
    pub fields: usize,
}

impl<'a> Rows<'a> {
    pub fn len(self) -> usize {
        (self.bounds.len() - 1) / self.fields
    }

    /// Without the spaces around it. One that is not UTF-8 counts as empty here, and is refused with its batch.
    pub fn cell(self, row: usize, field: usize) -> &'a str {
        str::from_utf8(self.bytes(row, field)).unwrap_or_default().trim()
    }

    pub fn bytes(self, row: usize, field: usize) -> &'a [u8] {
        let at = row * self.fields + field;
        &self.text[self.bounds[at]..self.bounds[at + 1]]
    }

    pub fn cells(self, row: usize) -> Vec<&'a str> {
        (0..self.fields).map(|field| self.cell(row, field)).collect()
    }

    #[inline]
    pub fn last_cells(self) -> impl Iterator<Item = &'a [u8]> {
        self.bounds[self.bounds.len() - 1 - self.fields..].windows(2).map(move |it| &self.text[it[0]..it[1]])
    }
}

pub enum Input {
    Text(Text),
    Sheet(Arc<Sheet>),
}

enum Source {
    Text(Box<Cutter>),
    Sheet(SheetRows),
}

/// The rows that are being read, as in [`Records`].
pub struct Batch {
    pub text: Vec<u8>,
    pub bounds: Vec<usize>,
    pub kinds: Vec<CellKind>,
}

/// What came of reading one more row.
#[derive(Clone, Copy, Default)]
pub struct Found {
    /// If not, the file has ended.
    pub is_row: bool,
    /// Whether an empty line came before it.
    pub follows_gap: bool,
    /// Whether a byte order mark did.
    pub follows_mark: bool,
    pub may_be_quoted: bool,
    /// Whether its formulas say that it has the totals of other rows.
    pub has_totals: bool,
}

pub struct RecordReader {
    /// Fields after the last of these have no name, and must have no value.
    pub names: Vec<String>,
    pub dialect: Dialect,
    /// The first of the lines above the header that were left out unasked.
    pub title: Option<String>,
    fields: usize,
    string_fields: Vec<usize>,
    options: TextOptions,
    had_empty_rows: bool,
    /// The number of the row that follows the last empty line or row of totals.
    after_gap: Option<u64>,
    /// How many rows have been read that are not empty, totals included.
    rows_read: u64,
    /// For each of the last rows, which may be the footer: whether it is in the batch.
    footer: VecDeque<bool>,
    /// The first fault, with the count of rows read up to it. It is forgiven if it turns out to be in the footer.
    fault: Option<(u64, Error)>,
    summing: Summing,
    unlabelled: Unlabelled,
    pub has_ended: bool,
    /// The header's fields, end to end. Files that were joined by `cat` repeat it.
    header: Option<Vec<u8>>,
    source: Source,
    /// Whether the user has said that the file is CSV, whose quotes are then sure to be meant as such.
    is_vouched_for: bool,
    /// Whether it is a sheet whose serial numbers of days count from 1904.
    pub counts_from_1904: bool,
    next_row: u64,
    /// Of the row that has just been read.
    newest: Found,
    batch: Batch,
}

impl RecordReader {
    pub fn new(input: Input, reading: &Reading, reopen: Reopen) -> Result<Self> {
        let has_header = reading.options.header != Some(false);
        let counts_from_1904 = matches!(&input, Input::Sheet(sheet) if sheet.counts_from_1904);
        let (Layout { dialect, title, width, used_width, string_fields, is_bare_list }, source) = match input
        {
            Input::Text(file) => {
                let (layout, file) = layout::open(file, reading)?;
                let cutter = Cutter::new(file, layout.dialect, reading.options.text.comment);
                (layout, Source::Text(Box::new(cutter)))
            }
            Input::Sheet(sheet) => {
                SheetRows::new(sheet, reading).map(|(layout, rows)| (layout, Source::Sheet(rows)))?
            }
        };
        let mut reader = Self {
            names: Vec::new(),
            dialect,
            title,
            fields: is_bare_list.into(),
            string_fields,
            options: reading.options.text.clone(),
            had_empty_rows: false,
            after_gap: None,
            rows_read: 0,
            footer: VecDeque::new(),
            fault: None,
            summing: Summing::new(reading),
            unlabelled: Unlabelled::new(reading, reopen)?,
            has_ended: false,
            header: None,
            source,
            is_vouched_for: reading.options.format.is_some(),
            counts_from_1904,
            next_row: u64::from(!has_header),
            newest: Found::default(),
            batch: Batch { text: Vec::new(), bounds: vec![0], kinds: Vec::new() },
        };
        if !reader.read_row().map_err(|error| error.during(row_name(reader.next_row)))? {
            return Err(bad_file("the file is empty"));
        }
        let fields = reader.batch.bounds.len() - 1;
        reader.fields = fields;
        let mut names = reading.field_names.clone();
        names.resize(fields, String::new());
        if has_header {
            // A list of words may have its own name among them.
            reader.header = Some(reader.batch.text.clone())
                .filter(|it| fields > 1 || reading.options.header.is_none() && !it.is_empty());
            let header = reader.take_rows(1)?;
            let name = |field| header.column(field).flatten().collect::<String>().trim().to_owned();
            names = (0..fields).map(name).collect();
            // A delimiter at the end of each line, or of each but the header, makes no column.
            while names.len() > used_width
                && names[names.len() - 1].is_empty()
                && !reading.names(&numbered(names.len() - 1))
            {
                names.pop();
            }
            reader.fields = width.filter(|&it| it == fields + 1 && used_width <= fields).unwrap_or(fields);
            for _ in 0..reader.options.skip_after_header.unwrap_or(0) {
                reader.read_row()?;
                reader.truncate(1);
            }
        } else {
            reader.admit(1)?;
        }
        let or_numbered = |(field, name): (_, String)| if name.is_empty() { numbered(field) } else { name };
        reader.names = names.into_iter().enumerate().map(or_numbered).collect();
        Ok(reader)
    }

    pub fn next_batch(&mut self) -> Result<Option<Records>> {
        let least_held = usize::from(self.options.skip_footer.unwrap_or(0)) + 1;
        let (least_bounds, most_bounds) = (least_held * self.fields + 1, BATCH_ROWS * self.fields);
        while !self.has_ended {
            let before = self.batch.bounds.len();
            if before > least_bounds
                && (before > most_bounds || self.batch.text.len() + 8 * before >= BATCH_BYTES)
            {
                self.screen_first_row()?;
                break;
            }
            match self.read_row().map_err(|error| error.during(row_name(self.row_at(before))))? {
                true => self.admit(before)?,
                false => self.end()?,
            }
        }
        self.require_no_rule()?;
        self.require_no_subtotals()?;
        let rows = self.rows().len();
        let held = if self.has_ended { 0 } else { (rows / 2).min(HELD_ROWS).max(least_held) };
        if !self.has_ended {
            self.sum_up(rows - held);
        }
        let records = self.take_rows(rows - held)?;
        for field in self.names.len()..self.fields {
            if let Some(row) = records.column(field).position(|it| it.is_some_and(|it| !it.trim().is_empty()))
            {
                let error = bad_file(format!(
                    "it has a value in field {}, which has no name; name it in the header, or give --type {}=VARCHAR",
                    field + 1,
                    numbered(field)
                ));
                return Err(error.during(row_name(records.first_row + row as u64)));
            }
        }
        Ok((records.len() > 0 || records.had_empty_rows).then_some(records))
    }

    pub fn is_sheet(&self) -> bool {
        matches!(self.source, Source::Sheet(_))
    }

    fn rows(&self) -> Rows<'_> {
        Rows { text: &self.batch.text, bounds: &self.batch.bounds, fields: self.fields }
    }

    /// The number of the row that was read when the batch had so many bounds.
    fn row_at(&self, bounds: usize) -> u64 {
        self.next_row + ((bounds - 1) / self.fields.max(1)) as u64
    }

    /// Takes back the rows that were read since the batch had so many bounds.
    fn truncate(&mut self, bounds: usize) {
        self.batch.bounds.truncate(bounds);
        self.batch.kinds.truncate(bounds - 1);
        self.batch.text.truncate(self.batch.bounds[bounds - 1]);
    }

    /// Adds one row to the batch, unless the file has ended.
    fn read_row(&mut self) -> Result<bool> {
        let before = self.batch.bounds.len();
        self.newest = match &mut self.source {
            Source::Text(cutter) => cutter.read_row(&mut self.batch, self.fields)?,
            Source::Sheet(rows) => rows.read_row(&mut self.batch),
        };
        if self.newest.follows_gap {
            self.after_gap = Some(self.row_at(before));
        }
        if self.newest.may_be_quoted {
            self.require_no_ditto_marks(before - 1)?;
        }
        Ok(self.newest.is_row)
    }

    /// Takes the first rows of the batch. The others begin the next.
    fn take_rows(&mut self, rows: usize) -> Result<Records> {
        let fields = self.fields;
        let bounds = &self.batch.bounds[..=rows * fields];
        let end = bounds[rows * fields];
        let is_cut_between_characters =
            |text: &&str| text.is_ascii() || bounds.iter().all(|&at| text.is_char_boundary(at));
        let Some(text) = str::from_utf8(&self.batch.text[..end]).ok().filter(is_cut_between_characters)
        else {
            return Err(self.not_text(fields));
        };
        if self.next_row == 0 && text.contains('\0') {
            return Err(self.not_text(usize::MAX));
        }
        let had_empty_rows = std::mem::take(&mut self.had_empty_rows);
        let records = Records {
            first_row: self.next_row,
            had_empty_rows,
            string_fields: self.string_fields.clone(),
            dialect: self.dialect,
            has_backslashes: !self.is_sheet() && text.contains('\\'),
            text: text.into(),
            bounds: bounds.into(),
            kinds: self.batch.kinds.iter().take(rows * fields).copied().collect(),
            fields,
        };
        self.next_row += rows as u64;
        self.drop_first(rows);
        Ok(records)
    }

    fn drop_first(&mut self, rows: usize) {
        let end = self.batch.bounds[rows * self.fields];
        self.batch.text.drain(..end);
        self.batch.kinds.drain(..self.batch.kinds.len().min(rows * self.fields));
        self.batch.bounds.drain(..rows * self.fields);
        self.batch.bounds.iter_mut().for_each(|bound| *bound -= end);
    }

    fn not_text(&self, fields: usize) -> Error {
        let is_text = |bounds: &&[usize]| str::from_utf8(&self.batch.text[bounds[0]..bounds[1]]).is_ok();
        let sound_rows = self.batch.bounds.windows(2).take_while(is_text).count() / fields;
        bad_file(NOT_UTF8).during(row_name(self.next_row + sound_rows as u64))
    }
}

fn numbered(field: usize) -> String {
    format!("column{field}")
}

fn row_name(row: u64) -> String {
    if row == 0 { "header".into() } else { format!("row {row}") }
}
