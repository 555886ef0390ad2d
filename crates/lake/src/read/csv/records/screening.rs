//! Which of the rows that are read are data. Empty rows, totals and a footer are dropped, or the file is refused for them.

use ballpark_error::{Error, Result};

use super::summing::totals_error;
use super::{RecordReader, row_name};
use crate::bad_file;
use crate::options::Treatment;
use crate::read::csv::labels;
use crate::read::csv::totals::Verdict;
use crate::survey::is_number_or_date;

impl RecordReader {
    /// Keeps, drops or refuses the row that has just been read. The batch had `before` bounds without it.
    #[inline]
    pub(super) fn admit(&mut self, before: usize) -> Result<()> {
        let row = &self.batch.text[self.batch.bounds[before - 1]..];
        let is_ordinary = self.batch.bounds.len() - before == self.fields
            && row.first().is_some_and(|byte| !byte.is_ascii_whitespace())
            && self.options.skip_footer.is_none()
            && !self.starts_another_file(row)
            && self.judge_newest() == Verdict::Data;
        if is_ordinary { Ok(()) } else { self.admit_unusual(before) }
    }

    fn admit_unusual(&mut self, before: usize) -> Result<()> {
        let (row, found) =
            (&self.batch.text[self.batch.bounds[before - 1]..], self.batch.bounds.len() - before);
        let keeps_empty =
            found == self.fields && (found == 1 || self.options.empty_rows == Some(Treatment::Keep));
        if row.trim_ascii().is_empty() && !keeps_empty {
            self.had_empty_rows |= found == self.fields;
            self.drop_as_gap(before);
            return Ok(());
        }
        let (is_kept, fault) = if found != self.fields {
            (false, Some(ragged_error(row, found, self.fields)))
        } else if self.starts_another_file(row) {
            let or_else = if found == 1 { ", or give --header yes if it is a value" } else { "" };
            let advice = format!("load files that each have one as they are, not joined{or_else}");
            (false, Some(bad_file(format!("it repeats the header; {advice}"))))
        } else if self.is_totals(self.judge_newest(), self.rows().len() - 1)? {
            self.note_totals(self.rows().len() - 1);
            (false, self.options.totals.is_none().then(totals_error))
        } else {
            (true, None)
        };
        if !is_kept {
            self.drop_as_gap(before);
        }
        self.rows_read += 1;
        if self.fault.is_none() {
            self.fault = fault.map(|error| (self.rows_read, error.during(row_name(self.row_at(before)))));
        }
        let footer_rows = self.options.skip_footer.unwrap_or(0);
        self.footer.push_front(is_kept);
        self.footer.truncate(footer_rows.into());
        let is_above_footer = |(at, _): &mut (u64, _)| self.rows_read - *at >= footer_rows.into();
        self.fault.take_if(is_above_footer).map_or(Ok(()), |(_, error)| Err(error))
    }

    fn drop_as_gap(&mut self, before: usize) {
        self.truncate(before);
        self.after_gap = Some(self.row_at(before));
    }

    /// Drops or refuses what a sheet has below its table.
    pub(super) fn end(&mut self) -> Result<()> {
        self.has_ended = true;
        let footer_rows = self.footer.iter().filter(|is_kept| **is_kept).count();
        // Empty lines are rows if there is one column, but not those below a footer.
        let is_below_footer =
            |&row: &usize| footer_rows > 0 && self.fields == 1 && self.rows().cell(row, 0).is_empty();
        let blank_rows = (0..self.rows().len()).rev().take_while(is_below_footer).count();
        self.truncate(1 + self.rows().len().saturating_sub(footer_rows + blank_rows) * self.fields);
        if self.options.skip_footer.is_none() {
            self.require_no_notes()?;
            self.require_no_statistics()?;
        }
        self.screen_last_row()?;
        self.screen_first_row()
    }

    /// Two lone quotes in one column, as ditto marks are typed, would make one field of the rows from the first to the second.
    /// Only a file with tabs is doubted, since those are as often written with no quoting at all.
    pub(super) fn require_no_ditto_marks(&self, first_bound: usize) -> Result<()> {
        let delimiter = self.dialect.delimiter;
        let is_edge = |byte: &u8| [delimiter, b'\r', b'\n'].contains(byte);
        let has_whole_rows = |cell: &[u8]| {
            let count = |wanted| cell.iter().filter(|&&byte| byte == wanted).count();
            count(delimiter) > 0
                && count(delimiter) == count(b'\n').max(count(b'\r')) * self.fields.saturating_sub(1)
        };
        let mut cells = self.batch.bounds[first_bound..].windows(2).map(|it| &self.batch.text[it[0]..it[1]]);
        if self.is_vouched_for
            || delimiter != b'\t'
            || !cells
                .any(|cell| matches!(cell, [a, .., z] if is_edge(a) && is_edge(z) && has_whole_rows(cell)))
        {
            return Ok(());
        }
        Err(bad_file(
            "it has a lone quote that may be a ditto mark; give --no-quotes if so, or --format csv if it opens a field",
        ))
    }

    /// sqlcmd draws a line of dashes under its header.
    pub(super) fn require_no_rule(&self) -> Result<()> {
        if self.next_row != 1
            || self.rows().len() == 0
            || self.header.is_none()
            || self.options.skip_after_header.is_some()
        {
            return Ok(());
        }
        let cells = self.rows().cells(0);
        if cells.iter().any(|it| it.is_empty() || it.contains(|letter| letter != '-'))
            || cells.iter().all(|it| it.len() < 3)
        {
            return Ok(());
        }
        let advice = "give --skip-after-header 1 to leave it out, or --skip-after-header 0 if it is data";
        Err(bad_file(format!("it has only dashes, and may be a line under the header; {advice}"))
            .during(row_name(1)))
    }

    /// An average below the totals is no data either, and would keep the totals from being judged as the last row.
    fn require_no_statistics(&self) -> Result<()> {
        let count = labels::count_statistics(self.rows());
        if count == 0 || self.options.totals == Some(Treatment::Keep) {
            return Ok(());
        }
        let above = self.rows().len() - count;
        if !self.follows_totals(above) && !self.ends_in_totals(above)? {
            return Ok(());
        }
        Err(bad_file(format!(
            "its last rows look like totals and other statistics; give --skip-footer {} to leave them out, or \
             --totals keep if they are data",
            count + 1
        )))
    }

    /// Notes under a table have words in their first field and nothing else, unlike every row above them.
    fn require_no_notes(&self) -> Result<()> {
        let rows = self.rows();
        let count = (self.next_row + rows.len() as u64).saturating_sub(2);
        if rows.len() > 0
            && [format!("({count} rows)"), format!("({count} row)")]
                .iter()
                .any(|it| it == rows.cell(rows.len() - 1, 0))
        {
            return Err(bad_file(
                "its last line counts its rows, as psql's does; give --skip-footer 1 to leave it out",
            ));
        }
        let is_lone = |&row: &usize| (1..rows.fields).all(|field| rows.cell(row, field).is_empty());
        let is_words = |text: &str| !text.is_empty() && !is_number_or_date(text);
        let notes =
            (0..rows.len()).rev().take_while(|row| is_lone(row) && is_words(rows.cell(*row, 0))).count();
        let first = rows.len() - notes;
        if notes == 0 || first == 0 || (0..first).any(|row| is_lone(&row)) {
            return Ok(());
        }
        let (text, number) = (rows.cell(first, 0), self.next_row + first as u64);
        // Beside only one other column, a name with no amount is nothing unusual.
        let is_prose =
            if rows.fields == 2 { text.contains(": ") || text.starts_with('*') } else { text.contains(' ') };
        if self.after_gap != Some(number) && !is_prose && !self.ends_in_totals(first)? {
            return Ok(());
        }
        let advice = format!("give --skip-footer {notes} to leave it out, or --skip-footer 0 if it is data");
        let error = bad_file(format!(
            "it has only {:?}, and may be a note below the table; {advice}",
            format!("{text:.60}")
        ));
        Err(error.during(row_name(number)))
    }

    /// Spreadsheets begin each file with a byte order mark. So does a program each time that it adds rows, with no header.
    fn starts_another_file(&self, row: &[u8]) -> bool {
        let is_name =
            |cell: &[u8]| self.names.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(cell.trim_ascii()));
        self.newest.follows_mark && self.rows().last_cells().any(is_name)
            || self.header.as_deref() == Some(row)
    }
}

fn ragged_error(row: &[u8], found: usize, fields: usize) -> Error {
    let advice = match row {
        [b'#', ..] => "if it is a comment, give --comment '#'",
        _ => {
            "mend it, name another --delimiter, or leave out what is above the header with --skip-lines, and what is below the table with --skip-footer"
        }
    };
    bad_file(format!("it has {found} fields, and the first line {fields}; {advice}"))
}
