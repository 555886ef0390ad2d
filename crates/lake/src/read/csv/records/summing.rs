//! Which rows each possible row of totals is compared with, and what becomes of one that is found.
//!
//! Summing a whole file is slow, and few files need it. So at first only the rows at hand are used. If a row may be the sum of
//! more than those, the load is surveyed whole, and that keeps the sums.

use std::collections::VecDeque;

use ballpark_error::{Code, Error, Result};
use itertools::Itertools;

use super::{RecordReader, row_name};
use crate::options::Treatment;
use crate::read::csv::labels;
use crate::read::csv::sums::Sums;
use crate::read::csv::totals::{self, Others, Verdict};
use crate::reading::Stage;
use crate::{Reading, bad_file};

/// A row of totals may sum up so many groups that have subtotals of their own, or else all.
const MOST_GROUPS: usize = 64;
const MOST_NAMED: usize = 20;
const ADVICE: &str = "give --totals skip to leave such rows out, or --totals keep if they are data";

#[derive(Default)]
pub(super) struct Summing {
    /// Whether nothing has judged the whole file yet.
    is_unsurveyed: bool,
    earlier: Option<Earlier>,
    /// The cells of the file's first row, once that has been given out.
    first_row: Vec<String>,
    /// For each of the last rows of totals, the number of the row that follows it.
    group_starts: VecDeque<u64>,
    /// The cells of a row of totals above all the data, and those of the latest.
    top: Vec<String>,
    latest: Vec<String>,
    /// How many rows of totals were left out, and the first of them.
    left_out: u64,
    named: Vec<String>,
}

/// The sums of the rows that have been given out: the first, the others up to the latest totals, and those since.
#[derive(Default)]
struct Earlier {
    first: Sums,
    closed: Sums,
    open: Sums,
}

impl Summing {
    pub fn new(reading: &Reading) -> Self {
        let keeps_sums = matches!(
            (reading.stage, reading.options.text.totals),
            (Stage::Surveying, None) | (Stage::Surveying | Stage::Surveyed, Some(Treatment::Skip))
        );
        Self {
            is_unsurveyed: reading.stage == Stage::Sampled,
            earlier: keeps_sums.then(Earlier::default),
            ..Self::default()
        }
    }
}

impl RecordReader {
    /// Names the rows of totals that were left out.
    pub fn totals_left_out(&self) -> Option<String> {
        let Summing { left_out, named, .. } = &self.summing;
        let more = Some(left_out - named.len() as u64)
            .filter(|&more| more > 0)
            .map(|more| format!("and {more} more"));
        (*left_out > 0).then(|| named.iter().chain(&more).join(", "))
    }

    /// Whether the row that comes after so many at hand follows a row of totals.
    pub(super) fn follows_totals(&self, rows: usize) -> bool {
        self.summing.group_starts.back() == Some(&(self.next_row + rows as u64))
    }

    /// For the row that has just been read. This is asked of every row of every file.
    #[inline]
    pub(super) fn judge_newest(&self) -> Verdict {
        if self.options.totals == Some(Treatment::Keep) {
            return Verdict::Data;
        }
        if self.newest.has_totals || self.unlabelled.is_total(|| self.newest_number()) {
            return Verdict::Totals;
        }
        labels::in_last_row(self.rows())
            .map(|field| self.judge_labelled(field))
            .max()
            .unwrap_or(Verdict::Data)
    }

    /// That of the row that has just been read, with the totals above it counted.
    pub(super) fn newest_number(&self) -> u64 {
        self.next_row + self.rows().len() as u64 - 1 + self.summing.left_out
    }

    #[cold]
    fn judge_labelled(&self, label: usize) -> Verdict {
        let (rows, starts) = (self.rows(), self.summing.group_starts.iter().rev().copied());
        if labels::is_conclusive(rows, label) {
            return Verdict::Totals;
        }
        let (last, cells) = (rows.len() - 1, rows.cells(rows.len() - 1));
        // The first group begins at the second row if the first has totals, which is found out only later.
        let groups = match starts.len() {
            0 => 2,
            _ if self.follows_totals(last) => usize::MAX,
            _ => 1,
        };
        let judge = |start| {
            totals::judge_subtotal(&cells, label, &self.rows_from(start, last), self.summing.left_out > 0)
        };
        starts.chain([1, 2]).take(groups).map(judge).max().unwrap_or(Verdict::Data)
    }

    /// From the row of the file with the number `start`, up to that at hand with the index `end`.
    fn rows_from(&self, start: u64, end: usize) -> Others<'_> {
        let beyond = match &self.summing.earlier {
            _ if start >= self.next_row => Some(Sums::default()),
            Some(Earlier { first, closed, open }) if start <= 2 => {
                Some(if start == 1 { first.clone() } else { Sums::default() }.plus(closed).plus(open))
            }
            Some(Earlier { open, .. }) if self.last_start_up_to(self.next_row) == Some(start) => {
                Some(open.clone())
            }
            _ => None,
        };
        Others {
            rows: self.rows(),
            at_hand: (start.saturating_sub(self.next_row) as usize).min(end)..end,
            beyond,
        }
    }

    fn last_start_up_to(&self, row: u64) -> Option<u64> {
        self.summing.group_starts.iter().copied().rfind(|&start| start <= row)
    }

    pub(super) fn is_totals(&self, verdict: Verdict, row: usize) -> Result<bool> {
        if verdict == Verdict::Unknown && self.summing.is_unsurveyed {
            let error = Error::user(Code::SampleInDoubt, format!("it may be a row of totals; {ADVICE}"));
            return Err(error.during(row_name(self.next_row + row as u64)));
        }
        Ok(verdict == Verdict::Totals)
    }

    /// Whether the last of so many rows at hand has the totals of all above it. The file's first row may have them too.
    pub(super) fn ends_in_totals(&self, count: usize) -> Result<bool> {
        let Some(last) = count.checked_sub(1).filter(|_| self.options.totals != Some(Treatment::Keep)) else {
            return Ok(false);
        };
        let (cells, top) = (self.rows().cells(last), borrowed(&self.summing.top));
        let starts = 1..=1 + u64::from(last > 2 && totals::is_multiple(&cells, &self.first_cells(), 1.0));
        let verdict =
            starts.map(|start| totals::judge_edge(&cells, self.rows_from(start, last), false)).max();
        Ok((top.is_empty() || totals::agrees_with(&cells, &top))
            && self.is_totals(verdict.unwrap_or(Verdict::Data), last)?)
    }

    /// Drops or refuses totals at the end of the file.
    pub(super) fn screen_last_row(&mut self) -> Result<()> {
        let count = self.rows().len();
        // The row above the totals is data, whatever it adds up to.
        if !self.follows_totals(count) && self.ends_in_totals(count)? {
            let flag = format!("--skip-footer {}", u32::from(self.options.skip_footer.unwrap_or(0)) + 1);
            self.require_skipping(count - 1, &self.rows_from(1, count - 1), &flag)?;
            self.note_totals(count - 1);
            self.truncate(self.batch.bounds.len() - self.fields);
        }
        Ok(())
    }

    /// Drops or refuses totals on top of the table, before the first batch is given out. At the end of a long file it is too
    /// late to drop them, but their load has not been committed.
    pub(super) fn screen_first_row(&mut self) -> Result<()> {
        let (count, is_at_hand) = (self.rows().len(), self.next_row == 1);
        let has_sums = self.has_ended && self.summing.earlier.is_some();
        if self.options.totals == Some(Treatment::Keep) || count == 0 || !(is_at_hand || has_sums) {
            return Ok(());
        }
        let (cells, latest) = (self.first_cells(), borrowed(&self.summing.latest));
        let others = || {
            let others = self.rows_from(2, count);
            Others { beyond: others.beyond.filter(|_| self.has_ended), ..others }
        };
        let verdict = if is_at_hand {
            totals::judge_edge(&cells, others(), latest.is_empty())
        } else {
            totals::judge_first_at_last(&cells, &others())
        };
        if !self.summing.top.is_empty()
            || !(latest.is_empty() || totals::agrees_with(&cells, &latest))
            || !self.is_totals(verdict, 0)?
        {
            return Ok(());
        }
        let flag = match self.header {
            Some(_) => {
                format!("--skip-after-header {}", u32::from(self.options.skip_after_header.unwrap_or(0)) + 1)
            }
            None => format!("--skip-lines {}", u32::from(self.options.skip_lines.unwrap_or(0)) + 1),
        };
        if !is_at_hand {
            let advice = format!("give {flag} to leave it out, or --totals keep if it is data");
            let error =
                bad_file(format!("it has the totals of the other rows, which would count twice; {advice}"));
            return Err(error.during(row_name(1)));
        }
        self.require_skipping(0, &others(), &flag)?;
        self.name_totals(0, 1);
        self.summing.top = self.summing.latest.clone();
        self.summing.group_starts.iter_mut().for_each(|start| *start -= 1);
        self.drop_first(1);
        Ok(())
    }

    /// `flag` would leave out just this row.
    fn require_skipping(&self, row: usize, others: &Others, flag: &str) -> Result<()> {
        let error = if totals::may_be_a_name(&self.rows().cells(row), others) {
            bad_file(format!(
                "it may be a row of totals, but only some of it adds up; load this file with {flag} to leave it out, or \
                 with --totals keep if it is data"
            ))
        } else if self.options.totals.is_none() {
            totals_error()
        } else {
            return Ok(());
        };
        Err(error.during(row_name(self.next_row + row as u64)))
    }

    /// For the last row at hand, before it is dropped.
    pub(super) fn note_totals(&mut self, row: usize) {
        let number = self.next_row + row as u64;
        self.name_totals(row, number + self.summing.left_out);
        let Summing { group_starts, top, latest, .. } = &mut self.summing;
        if number == 1 {
            top.clone_from(latest);
        }
        group_starts.push_back(number);
        group_starts.drain(..group_starts.len().saturating_sub(MOST_GROUPS));
    }

    fn name_totals(&mut self, row: usize, number: u64) {
        self.summing.latest = self.rows().cells(row).into_iter().map(String::from).collect();
        let Summing { latest, left_out, named, .. } = &mut self.summing;
        *left_out += 1;
        if named.len() < MOST_NAMED {
            named.push(format!("row {number} ({:.60})", latest.iter().filter(|it| !it.is_empty()).join(" ")));
        }
    }

    /// For so many rows at hand, before they are given out.
    pub(super) fn sum_up(&mut self, count: usize) {
        let start = usize::from(self.next_row == 1).min(count);
        if start > 0 {
            self.summing.first_row = self.rows().cells(0).into_iter().map(String::from).collect();
        }
        let Some(mut earlier) = self.summing.earlier.take() else { return };
        earlier.first.add(self.rows(), 0..start);
        let group =
            self.last_start_up_to(self.next_row + count as u64).and_then(|it| it.checked_sub(self.next_row));
        let group = group.map(|row| (row as usize).max(start));
        if let Some(group) = group {
            earlier.closed = std::mem::take(&mut earlier.open).plus(&earlier.closed);
            earlier.closed.add(self.rows(), start..group);
        }
        earlier.open.add(self.rows(), group.unwrap_or(start)..count);
        self.summing.earlier = Some(earlier);
    }

    fn first_cells(&self) -> Vec<&str> {
        if self.next_row == 1 { self.rows().cells(0) } else { borrowed(&self.summing.first_row) }
    }
}

fn borrowed(cells: &[String]) -> Vec<&str> {
    cells.iter().map(String::as_str).collect()
}

pub(super) fn totals_error() -> Error {
    bad_file(format!("it looks like a row of totals, which would count other rows twice; {ADVICE}"))
}
