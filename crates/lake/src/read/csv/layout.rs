//! What the start of a CSV file shows: its dialect, and where its table begins.

use ballpark_error::{Error, Result};
use itertools::Itertools;

use super::quoting::{Dialect, Quoting, Rewriter};
use crate::read::sniff::{START_BYTES, Text, buffered, rejoined, skip_line, start_of, unread};
use crate::reading::find;
use crate::survey::{is_named_like_a_column, is_number_or_date, is_usual_null};
use crate::{Options, Reading, bad_file};

const DELIMITERS: [u8; 4] = *b"|;\t,";
const SAMPLED_ROWS: usize = 200;
/// Above a list of one column.
const MOST_TITLE_ROWS: usize = 3;

pub struct Layout {
    pub dialect: Dialect,
    /// The first of the lines above the header that were left out unasked.
    pub title: Option<String>,
    /// How many fields the first rows under the header have, if there are several and they agree.
    pub width: Option<usize>,
    /// How many fields there are up to the last that has a value in those rows.
    pub used_width: usize,
    /// As in [`string_fields`].
    pub string_fields: Vec<usize>,
    /// Whether it has one column and no header, so that even its first line is a NULL if it is empty.
    pub is_bare_list: bool,
}

/// Returns the file from its header on, as RFC 4180.
pub fn open(mut file: Text, reading: &Reading) -> Result<(Layout, Text)> {
    let options = &reading.options;
    for _ in 0..options.text.skip_lines.unwrap_or(0) {
        skip_line(&mut file)?;
    }
    while options.text.comment.is_some() && unread(&mut file)?.first() == options.text.comment.as_ref() {
        skip_line(&mut file)?;
    }
    let start = start_of(&mut file)?;
    let is_whole = (start.len() as u64) < START_BYTES;
    let (declared, start) = split_declaration(&start);
    let given = options.delimiter.or(declared);

    let candidates = DELIMITERS.into_iter().rev().map(|it| given.unwrap_or(it)).dedup();
    let samples = candidates.map(|delimiter| Sample::of(start, delimiter, is_whole, options));
    let sample = samples.max_by_key(|it| it.usual_width()).expect("there is a delimiter");
    let header = sample.header(reading)?;
    let title = sample.title(header);
    let is_bare_list =
        options.header == Some(false) && sample.usual_width().is_none() && options.text.skip_lines <= Some(0);
    let start = &start[sample
        .rows
        .get(header)
        .filter(|_| !is_bare_list || declared.is_some())
        .map_or(0, |row| row.offset)..];

    let delimiter = given.map_or_else(|| guess_delimiter(start, options.header != Some(false)), Ok)?;
    let dialect = guess_dialect(start, delimiter, is_whole, reading);
    let Sample { rows } = Sample::of(&Rewriter::new(dialect).rewrite(start), delimiter, is_whole, options);
    let rows = rows.iter().skip(1).filter(|row| !row.is_blank()).collect_vec();
    let width = rows.iter().map(|row| row.cells.len()).all_equal_value().ok().filter(|_| rows.len() > 1);
    let last_used =
        rows.iter().filter_map(|row| row.cells.iter().rposition(|it| !it.trim().is_empty())).max();

    let string_fields = string_fields(start, dialect, is_whole);
    let mut file = rejoined(start, file);
    if dialect.is_padded || dialect.has_escapes {
        file = buffered(Rewriter::new(dialect).reading(file));
    }
    Ok((
        Layout { dialect, title, width, used_width: last_used.unwrap_or(0) + 1, string_fields, is_bare_list },
        file,
    ))
}

/// For a sheet's rows that are not empty, each with the number of those above it. Also returns which of them begins the table.
pub fn of_sheet(
    rows: impl Iterator<Item = (usize, Vec<String>)>,
    reading: &Reading,
) -> Result<(usize, Layout)> {
    let mut sample = Sample { rows: Vec::new() };
    for (line, cells) in rows.take(SAMPLED_ROWS) {
        let follows_empty_line = sample.rows.last().is_some_and(|above| above.line + 1 < line);
        sample.rows.push(Row { offset: 0, line, follows_empty_line, cells });
    }
    let header = if sample.rows.is_empty() { 0 } else { sample.header(reading)? };
    let dialect = Dialect { delimiter: b',', has_quotes: false, is_padded: false, has_escapes: false };
    let (title, string_fields) = (sample.title(header), Vec::new());
    Ok((header, Layout { dialect, title, width: None, used_width: 0, string_fields, is_bare_list: false }))
}

/// A first line such as `sep=;` tells Excel the delimiter.
fn split_declaration(start: &[u8]) -> (Option<u8>, &[u8]) {
    let (line, rest) = start.split_at(start.iter().take_while(|byte| !b"\r\n".contains(byte)).count());
    let unquoted = line.iter().filter(|&&byte| byte != b'"').map(u8::to_ascii_lowercase).collect_vec();
    match unquoted.strip_prefix(b"sep=").map(|it| it.iter().all_equal_value()) {
        Some(Ok(&delimiter)) if delimiter.is_ascii() => (Some(delimiter), rest),
        _ => (None, start),
    }
}

struct Row {
    offset: usize,
    /// How many lines are above it.
    line: usize,
    follows_empty_line: bool,
    cells: Vec<String>,
}

impl Row {
    fn cell(&self, field: usize) -> &str {
        self.cells.get(field).map_or("", |cell| cell.trim())
    }

    fn filled(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(|cell| cell.trim()).filter(|cell| !cell.is_empty())
    }

    fn is_blank(&self) -> bool {
        self.filled().next().is_none()
    }

    fn is_padded(&self) -> bool {
        let mut later = self.cells.iter().skip(1).filter(|cell| !cell.is_empty()).peekable();
        later.peek().is_some() && later.all(|cell| cell.starts_with(' '))
    }
}

/// The first rows, as one delimiter would cut them.
struct Sample {
    rows: Vec<Row>,
}

impl Sample {
    fn of(start: &[u8], delimiter: u8, is_whole: bool, options: &Options) -> Self {
        let mut reader = csv::ReaderBuilder::new();
        reader.delimiter(delimiter).quoting(!options.no_quotes).has_headers(false).flexible(true);
        let records = reader.from_reader(start).into_byte_records().map_while(Result::ok);
        let is_break = |byte: &&u8| b"\r\n".contains(byte);
        let (mut line, mut counted) = (0, 0);
        let row = |record: csv::ByteRecord| {
            let after_last = record.position().map_or(0, |it| it.byte() as usize);
            let offset = after_last + start[after_last..].iter().take_while(is_break).count();
            let breaks = start[..offset].iter().rev().take_while(is_break).count();
            // Bytes that are not UTF-8 are refused later, with their row.
            let cells = record.iter().map(|cell| String::from_utf8_lossy(cell).into()).collect();
            line += count_lines(&start[std::mem::replace(&mut counted, offset)..offset]);
            Row { offset, line, follows_empty_line: count_lines(&start[offset - breaks..offset]) > 1, cells }
        };
        let mut rows = records.take(SAMPLED_ROWS).map(row).collect_vec();
        // The last may be cut short.
        rows.truncate(rows.len().saturating_sub(usize::from(!is_whole)));
        Self { rows }
    }

    /// Of the rows that have several fields: how many have the most usual number, and that number.
    fn usual_width(&self) -> Option<(usize, usize)> {
        let widths = self.rows.iter().map(|row| row.cells.len()).filter(|&width| width > 1);
        widths.counts().into_iter().map(|(width, rows)| (rows, width)).max()
    }

    /// For a file of one column, in which a title may as well be the header, and an empty line a NULL.
    fn require_no_title(&self, reading: &Reading) -> Result<()> {
        let (rows, options) = (&self.rows, &reading.options);
        let Some(first) = rows.first().map(|row| row.cell(0)).filter(|it| it.contains(' ')) else {
            return Ok(());
        };
        if options.text.skip_lines.is_some() || options.header == Some(false) || reading.names(first) {
            return Ok(());
        }
        let follows_gap = |at: usize| rows[at].follows_empty_line || rows[at - 1].is_blank();
        let mut gaps = (1..rows.len()).filter(|&at| !rows[at].is_blank() && follows_gap(at));
        let below_gap = gaps.next().filter(|&at| at <= MOST_TITLE_ROWS && gaps.next().is_none());
        let comments = rows.iter().take_while(|row| row.cell(0).starts_with("# ")).count();
        let has_prose_above = |at: usize| {
            rows[1..at].iter().flat_map(Row::filled).all(|it| it.starts_with("# ") || it.contains(": "))
        };
        let is_value = |at: usize| {
            let (own, below) = (rows[at].cell(0), rows[at + 1..].iter().flat_map(Row::filled).collect_vec());
            let is_alike = 2 * below.iter().filter(|it| outline(it) == outline(own)).count() >= below.len();
            is_number_or_date(own)
                || below.contains(&own)
                || is_alike && at <= 2 && is_named_like_a_column(first) && !is_named_like_a_column(own)
        };
        match below_gap.or((comments > 1 || comments == 1 && first.contains(": ")).then_some(comments)) {
            Some(at) if at + 1 < rows.len() && !is_value(at) && has_prose_above(at) => {
                Err(self.maybe_title(at))
            }
            _ => Ok(()),
        }
    }

    fn title(&self, header: usize) -> Option<String> {
        self.rows[..header].iter().flat_map(Row::filled).next().map(|it| format!("{it:.60}"))
    }

    fn maybe_title(&self, header: usize) -> Error {
        let lines = self.rows[header].line;
        let [first, header] =
            [0, header].map(|row| format!("{:.60}", self.rows[row].filled().next().unwrap_or_default()));
        bad_file(format!(
            "its first line, which starts with {first:?}, may be a title above the table that starts with {header:?}; give \
             --skip-lines {lines} to leave out what is above that, or --skip-lines 0 if the table starts at the first line"
        ))
    }

    /// Which row begins the table. Rows above it are left out only if they cannot be part of it.
    fn header(&self, reading: &Reading) -> Result<usize> {
        let (rows, has_header) = (&self.rows, reading.options.header != Some(false));
        let Some((_, width)) = self.usual_width() else {
            return self.require_no_title(reading).map(|()| 0);
        };
        let first_filled = rows.iter().position(|row| !row.is_blank()).unwrap_or(0);
        let is_column = |name| find(reading.columns.iter().map(|column| &column.name), name).is_some();
        match reading.options.text.skip_lines {
            Some(1..) if has_header => return Ok(first_filled),
            Some(_) => return Ok(0),
            None if reading.stored == 1 && is_column(rows[0].cell(0)) => return Ok(0),
            None => {}
        }

        let is_title = |row: &&Row| match row.cells.len() == width {
            // pandas leaves the name of its index empty, so `,price` is a header.
            true => has_header && row.filled().count() <= 1 && (width > 2 || row.cell(1).is_empty()),
            false => row.filled().count() <= 1 || row.cell(0).starts_with('#'),
        };
        let used =
            (1..width).filter(|&field| rows.iter().any(|row| !row.cell(field).is_empty())).collect_vec();
        let is_full = |row: &Row| row.cells.len() <= width && used.iter().all(|&it| !row.cell(it).is_empty());
        let is_header = |at: usize| {
            let has_values_below = |field| {
                let below = rows[at + 1..].iter().map(|row| row.cell(field)).filter(|it| !it.is_empty());
                2 * below.clone().filter(|it| is_number_or_date(it)).count() > below.count()
            };
            is_full(&rows[at])
                && !rows[at].filled().any(|it| is_number_or_date(it) || is_usual_null(it))
                && (0..width).any(has_values_below)
        };
        let titles = rows.iter().take_while(|row| is_title(row) && !is_full(row)).count();
        let table = &rows[titles..];
        let table_rows = table.iter().filter(|row| row.cells.len() == width).count();
        if is_full(&rows[0]) || table_rows < 2 || 2 * table_rows <= table.len() {
            return Ok(0);
        }

        // Directly above the table, one word or a line of the table's width may be a header with only one name.
        let is_word =
            rows[first_filled].filled().all(|it| it.chars().all(|it| it.is_alphanumeric() || it == '_'));
        let may_be_header = is_word || rows[first_filled].cells.len() == width;
        let follows_gap = table[0].follows_empty_line && !table[1].follows_empty_line;
        let stands_apart = titles > 0 && (rows[titles - 1].is_blank() || follows_gap);
        let first_full = rows.iter().position(is_full).filter(|&at| has_header && is_header(at));
        let header = match first_full {
            Some(at) if at == titles && (stands_apart || !may_be_header) => return Ok(at),
            Some(at) => at,
            None if rows[..titles].iter().all(|row| row.is_blank() && row.cells.len() == 1) => {
                return Ok(titles);
            }
            None => titles,
        };
        Err(self.maybe_title(header))
    }
}

/// `Ann Lee` and `Cy Doe` have the same one.
fn outline(text: &str) -> String {
    let class = |letter: char| match letter {
        _ if letter.is_numeric() => '0',
        _ if letter.is_uppercase() => 'A',
        _ if letter.is_alphabetic() => 'a',
        _ => letter,
    };
    text.chars().map(class).dedup().collect()
}

fn count_lines(text: &[u8]) -> usize {
    text.iter().filter(|byte| b"\r\n".contains(byte)).count()
        - text.windows(2).filter(|it| it == b"\r\n").count()
}

fn guess_dialect(start: &[u8], delimiter: u8, is_whole: bool, reading: &Reading) -> Dialect {
    let options = &reading.options;
    // A space inside quotes is no padding, so the quotes must stay in sight.
    let unquoted = Options { no_quotes: true, ..Options::default() };
    let is_padded = match &Sample::of(&without_quoted(start), delimiter, is_whole, &unquoted).rows[..] {
        [header, ..] if options.header != Some(false) && header.is_padded() => true,
        // The texts of one column may all start with a space, but hardly those of several, and never a number.
        [first, later @ ..] => {
            let rows = if later.is_empty() { std::slice::from_ref(first) } else { later };
            rows.iter().all(|row| row.is_blank() || row.is_padded())
                && (rows.len() > 1 && first.cells.len() > 2
                    || rows[0].filled().skip(1).any(is_number_or_date))
        }
        [] => false,
    };
    let is_padded = options.text.trim_spaces.unwrap_or(is_padded);
    let with = |has_escapes| Dialect { delimiter, has_quotes: !options.no_quotes, is_padded, has_escapes };
    let is_sound = |dialect| {
        let mut quoting = Quoting::new(delimiter);
        quoting.follow(&Rewriter::new(dialect).rewrite(start)).is_ok() && !(is_whole && quoting.is_open())
    };
    let needs_escapes =
        || (reading.has_escapes || start.contains(&b'\\') && !is_sound(with(false))) && is_sound(with(true));
    with(options.text.backslash_escapes.unwrap_or_else(needs_escapes))
}

/// The fields that are always in quotes, in a file that has other numbers without. Their writer took them for texts, like strings of JSON.
fn string_fields(start: &[u8], dialect: Dialect, is_whole: bool) -> Vec<usize> {
    if !dialect.has_quotes || !start.contains(&b'"') {
        return Vec::new();
    }
    let unquoted = Options { no_quotes: true, ..Options::default() };
    let Sample { rows } = Sample::of(&without_quoted(start), dialect.delimiter, is_whole, &unquoted);
    let Some((header, rows)) = rows.split_first() else { return Vec::new() };
    let has_bare_numbers = rows.iter().flat_map(Row::filled).any(is_number_or_date);
    let is_quoted = |&field: &usize| {
        let mut cells =
            rows.iter().map(|row| row.cell(field)).filter(|it| !it.is_empty() && !is_usual_null(it));
        has_bare_numbers && cells.all_equal_value() == Ok("\"")
    };
    (0..header.cells.len()).filter(is_quoted).collect()
}

/// With one quote in the place of each quoted stretch.
fn without_quoted(text: &[u8]) -> Vec<u8> {
    text.split(|&byte| byte == b'"').step_by(2).collect::<Vec<_>>().join(&b'"')
}

/// The one that the header uses most. Values may have any of them, so in a tie, or without a header, it is the one that all rows use alike.
fn guess_delimiter(start: &[u8], has_header: bool) -> Result<u8> {
    let unquoted = without_quoted(start);
    let mut lines: Vec<_> = unquoted.split(|byte| b"\r\n".contains(byte)).collect();
    // The last may be cut short.
    lines.truncate((lines.len() - 1).max(1));
    lines.retain(|line| !line.is_empty());
    let uses = |line: &[u8], delimiter: u8| line.iter().filter(|&&byte| byte == delimiter).count();
    let first = lines.first().copied().unwrap_or_default();
    let is_used_alike =
        |&it: &u8| uses(first, it) > 0 && lines.iter().all(|line| uses(line, it) == uses(first, it));
    let most_used = DELIMITERS.into_iter().max_by_key(|&it| uses(first, it)).unwrap_or(b',');
    // A name may have more commas than the header has delimiters.
    let is_in_a_name =
        lines.len() > 2 && lines[1..].iter().all(|line| uses(line, most_used) < uses(first, most_used));
    let may_be = |&it: &u8| !has_header || is_in_a_name || uses(first, it) == uses(first, most_used);
    match DELIMITERS.into_iter().filter(may_be).filter(is_used_alike).collect::<Vec<_>>()[..] {
        [only] => Ok(only),
        [one, other, ..] => {
            let (one, other) = (char::from(one), char::from(other));
            Err(bad_file(format!(
                "its fields may be parted by {one:?} or by {other:?}; say which with --delimiter"
            )))
        }
        _ => Ok(most_used),
    }
}
