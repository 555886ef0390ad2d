//! The index of a segment: its runs of rows that share a key.
//!
//! Two sorted streams give each run's position and first row. Columns that do not change within a run are
//! stored once for it. So that a few exceptions do not cost a column that saving, a key's rows may be
//! split into several runs.
//!
//! Every slice holds a few rows of every hot key, and finding their run, its position and its values would
//! take a page apiece. So the longest runs are *pinned*: the footer has their rows, and each stream a copy of their values.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use super::grid::Grid;
use super::numbers::{Cursor, Numbers, PAGE_VALUES};
use super::{Decoded, Line, Selection, Writer, corrupt, fetch};
use crate::Position;
use crate::paging::{Contents, NO_STOP};

const LEAST_PINNED_ROWS: usize = 32;
const MOST_PINNED: usize = 128;
/// With fewer than one row in this many, it is quicker to find the run of each than to list those of all.
const SPARSE: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct Runs {
    rows: u32,
    grid: Grid,
    positions: Sorted,
    /// `None` when every row is a run.
    starts: Option<Sorted>,
    /// The runs that carry on the key of the one before.
    continued: Vec<u32>,
    /// The rows of each pinned run, and its number.
    pinned: Vec<(Range<u32>, u32)>,
}

impl Runs {
    pub fn write(
        writer: &mut Writer,
        rows: u32,
        starts: &[u32],
        positions: &[Position],
        continued: Vec<u32>,
    ) -> Self {
        let ends = starts.iter().copied().skip(1).chain([rows]);
        let runs = starts.iter().zip(ends).map(|(&start, end)| start..end).zip(0..);
        let mut pinned: Vec<_> = runs.filter(|(rows, _)| rows.len() >= LEAST_PINNED_ROWS).collect();
        pinned.sort_unstable_by_key(|(rows, _)| Reverse(rows.len()));
        pinned.truncate(MOST_PINNED);
        pinned.sort_unstable_by_key(|&(_, run)| run);

        let grid = Grid::of(rows, starts, positions);
        let positions = Sorted::write(writer, positions, &Vec::from_iter(pinned.iter().map(|&(_, run)| run)));
        let starts = (starts.len() < rows as usize).then(|| Sorted::write(writer, starts, &[]));
        Self { rows, grid, positions, starts, continued, pinned }
    }

    /// Of rows that have no key. It reads no file.
    pub fn evenly_spaced(rows: u32, positions: RangeInclusive<Position>, random: u64) -> Self {
        let line = Line::spread_over(positions, rows as usize, random);
        let at = |row: u32| line.at(row as usize) as Position;
        let firsts = (0..rows).step_by(PAGE_VALUES).map(at).collect();
        let positions = Sorted { numbers: Numbers::on(Some(line), rows), firsts };
        let grid = Grid::of_one_cell((at(0), at(rows.saturating_sub(1))));
        Self { rows, grid, positions, starts: None, continued: Vec::new(), pinned: Vec::new() }
    }

    pub fn pinned(&self) -> Vec<u32> {
        self.pinned.iter().map(|&(_, run)| run).collect()
    }

    /// The rows of each pinned run, in order.
    pub fn pinned_rows(&self) -> impl Iterator<Item = Range<u32>> {
        self.pinned.iter().map(|(rows, _)| rows.start.min(self.rows)..rows.end.min(self.rows))
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    pub fn len(&self) -> u32 {
        self.positions.numbers.len()
    }

    pub fn are_rows(&self) -> bool {
        self.starts.is_none()
    }

    pub fn splits_keys(&self) -> bool {
        !self.continued.is_empty()
    }

    /// Equal for the runs of one key, and only for those.
    pub fn key_of(&self, run: u32) -> u32 {
        run.wrapping_sub(self.continued.partition_point(|&continued| continued <= run) as u32)
    }

    /// The rows at some positions, if the footer alone tells.
    pub fn rows_known_at(&self, positions: &RangeInclusive<Position>) -> Option<Range<u32>> {
        let Some(line) = self.positions.numbers.line().filter(|_| self.are_rows()) else {
            return self.grid.rows_at(positions, self.rows);
        };
        let rows_below = |position: i64| {
            let step = |rows: u32, bit: u32| match rows | 1 << bit {
                more if more <= self.rows && line.at(more as usize - 1) < position => more,
                _ => rows,
            };
            (0..=self.rows.max(1).ilog2()).rfold(0, step)
        };
        let first = rows_below((*positions.start()).into());
        Some(first..first.max(rows_below(i64::from(*positions.end()) + 1)))
    }

    pub fn rows_at(&self, file: &Contents, positions: RangeInclusive<Position>) -> Result<Range<u32>> {
        if let Some(rows) = self.rows_known_at(&positions) {
            return Ok(rows);
        }
        let mut cursor = self.positions.numbers.cursor(file);
        let first = self.positions.count_below(&mut cursor, i64::from(*positions.start()))?;
        let end = self.positions.count_below(&mut cursor, i64::from(*positions.end()) + 1)?;
        let mut starts = self.starts.as_ref().map(|starts| starts.numbers.cursor(file));
        self.rows_of(starts.as_mut(), first..end.max(first))
    }

    /// The least position and the greatest.
    pub fn span(&self) -> RangeInclusive<Position> {
        self.grid.span()
    }

    /// The first row of each run, unless every row is one.
    pub fn starts(&self) -> Option<&Numbers> {
        self.starts.as_ref().map(|starts| &starts.numbers)
    }

    /// The runs of these rows and some more, found without reading anything. Pinned ones are left out.
    pub fn around(&self, ranges: &[Range<u32>]) -> Selection {
        let unpinned = ranges.iter().filter(|rows| self.pinned_around(rows).is_none());
        let runs = |rows: &Range<u32>| match &self.starts {
            Some(starts) => starts.around(rows.start, rows.end - 1),
            None => rows.clone(),
        };
        Selection::union(unpinned.map(runs).collect())
    }

    /// The position of each run.
    pub fn positions(&self) -> &Numbers {
        &self.positions.numbers
    }

    /// The rows at each of these ascending positions, and at so many `more` after it. Reads only the pages that may hold one.
    pub fn rows_from_each(&self, file: &Contents, sought: &[Position], more: u32) -> Result<Vec<Range<u32>>> {
        let around =
            |&position: &Position| self.positions.around(position.saturating_sub(1), position + more);
        let streams = [Some(self.positions()), self.starts()];
        fetch_runs(file, streams.into_iter().flatten(), sought.iter().map(around))?;
        let mut positions = self.positions.numbers.cursor(file);
        let mut starts = self.starts.as_ref().map(|starts| starts.numbers.cursor(file));
        let (mut found, mut run) = (Vec::with_capacity(sought.len()), 0);
        for &position in sought {
            if self.positions.firsts.get(run as usize / PAGE_VALUES + 1).is_some_and(|&next| next < position)
                || sought.len() * SPARSE < self.len() as usize
            {
                run = self.positions.count_below(&mut positions, position.into())?;
            }
            while run < self.len() && positions.get(run)? < position.into() {
                run += 1;
            }
            let first = run;
            while run < self.len() && positions.get(run)? <= i64::from(position + more) {
                run += 1;
            }
            found.push(if first < run { self.rows_of(starts.as_mut(), first..run)? } else { 0..0 });
        }
        Ok(found)
    }

    /// Cuts ascending ranges of rows where runs begin. Returns the run of each part, and the parts.
    pub fn cut(&self, file: &Contents, ranges: &[Range<u32>]) -> Result<(Selection, Vec<Range<u32>>)> {
        let Some(starts) = &self.starts else {
            let rows = Selection::Ranges(ranges.to_vec());
            let parts = rows.iter().map(|row| row..row + 1).collect();
            return Ok((rows, parts));
        };
        let unpinned = ranges.iter().filter(|rows| self.pinned_around(rows).is_none());
        fetch_runs(file, [&starts.numbers], unpinned.map(|rows| starts.around(rows.start, rows.end - 1)))?;
        let mut cursor = starts.numbers.cursor(file);
        let likely = self.runs_in(ranges);
        let (mut runs, mut parts) = (Vec::with_capacity(ranges.len()), Vec::with_capacity(likely));
        let mut bounds = Decoded::with_capacity(likely + 2 * PAGE_VALUES);
        for rows in ranges {
            if let Some(run) = self.pinned_around(rows) {
                runs.push(run..run + 1);
                parts.push(rows.clone());
                continue;
            }
            let first = starts.last_at_most(&mut cursor, rows.start)?;
            bounds.values.clear();
            bounds.values.push(rows.start);
            // Page after page, so that the last one is not read twice.
            let last_page = starts.firsts.partition_point(|&start| start < rows.end);
            let end = match last_page == first as usize / PAGE_VALUES + 1 {
                true => starts.count_below(&mut cursor, rows.end.into())?,
                false => self.len().min((last_page * PAGE_VALUES) as u32),
            };
            cursor.read_range(first + 1..end, &mut bounds, |row| row as u32)?;
            let bounds = &mut bounds.values;
            bounds.truncate(bounds.partition_point(|&start| start < rows.end));
            runs.push(first..first + bounds.len() as u32);
            bounds.push(rows.end);
            let pairs = || bounds.iter().zip(&bounds[1..]);
            if bounds.len() < 2 || !pairs().fold(true, |ascend, (start, end)| ascend & (start < end)) {
                return Err(out_of_order());
            }
            parts.extend(pairs().map(|(&start, &end)| start..end));
        }
        // Two ranges may meet the same run.
        let repeats = runs.windows(2).any(|pair| pair[1].start < pair[0].end);
        let runs = if repeats { Selection::List(flatten(&runs)?) } else { Selection::Ranges(runs) };
        Ok((runs, parts))
    }

    /// The run of each of these ascending rows.
    pub fn of_each(&self, file: &Contents, rows: &[u32]) -> Result<Vec<u32>> {
        let mut found = Vec::with_capacity(rows.len());
        let clusters: Vec<&[u32]> = clusters(rows).collect();
        let spans: Vec<_> = clusters.iter().map(|rows| rows[0]..rows[rows.len() - 1] + 1).collect();
        let (runs, parts) = self.cut(file, &spans)?;
        if rows.len() * SPARSE < spans.iter().map(Range::len).sum() {
            let mut parts = runs.iter().zip(&parts).peekable();
            for row in rows {
                while parts.next_if(|(_, part)| part.end <= *row).is_some() {}
                found.push(parts.peek().ok_or_else(out_of_order)?.0);
            }
        } else {
            let (of_spans, mut before) = (repeat_runs(runs.iter(), &parts), 0);
            for (rows, span) in clusters.iter().zip(spans) {
                found.extend(rows.iter().map(|row| of_spans[before + (row - span.start) as usize]));
                before += span.len();
            }
        }
        Ok(found)
    }

    /// Seldom too few.
    fn runs_in(&self, ranges: &[Range<u32>]) -> usize {
        let rows: usize = ranges.iter().map(Range::len).sum();
        ranges.len() + rows.min(rows * self.len() as usize / self.rows.max(1) as usize * 5 / 4)
    }

    fn pinned_around(&self, rows: &Range<u32>) -> Option<u32> {
        let (around, run) =
            self.pinned.get(self.pinned.partition_point(|(pinned, _)| pinned.end < rows.end))?;
        (around.start <= rows.start && *run < self.len()).then_some(*run)
    }

    fn rows_of(&self, mut starts: Option<&mut Cursor>, runs: Range<u32>) -> Result<Range<u32>> {
        let mut start_of = |run: u32| match &mut starts {
            Some(starts) if run < self.len() => starts.get(run).map(|row| row as u32),
            Some(_) => Ok(self.rows),
            None => Ok(run),
        };
        let rows = start_of(runs.start)?..start_of(runs.end)?;
        if rows.start <= rows.end && rows.end <= self.rows { Ok(rows) } else { Err(out_of_order()) }
    }
}

/// Spares the cursors of these streams a trip to the disk for each page. The runs are looked at only if there may be any.
fn fetch_runs<'a>(
    file: &Contents,
    streams: impl IntoIterator<Item = &'a Numbers>,
    runs: impl Iterator<Item = Range<u32>>,
) -> Result<()> {
    let absent: Vec<_> = streams.into_iter().filter(|stream| !stream.is_resident(file)).collect();
    if absent.is_empty() {
        return Ok(());
    }
    let runs = Selection::union(runs.collect());
    fetch(&Vec::from_iter(absent.iter().filter_map(|stream| stream.cursor_need(file, &runs))), false, NO_STOP)
}

/// Each run's number, once for each row of its part. Writing a fixed block and letting the next run overwrite
/// the excess spares short runs a loop whose length the processor cannot predict.
pub(crate) fn repeat_runs(runs: impl Iterator<Item = u32>, parts: &[Range<u32>]) -> Vec<u32> {
    const BLOCK: usize = 24;
    let len = |part: &Range<u32>| (part.end - part.start) as usize;
    let mut repeated = vec![0; parts.iter().map(len).sum::<usize>() + BLOCK];
    let (mut parts, mut start) = (parts.iter(), 0);
    runs.for_each(|run| {
        let end = start + parts.next().map_or(0, len);
        repeated[start..start + BLOCK].fill(run);
        if end > start + BLOCK {
            repeated[start + BLOCK..end].fill(run);
        }
        start = end;
    });
    repeated.truncate(start);
    repeated
}

/// Splits ascending rows at each gap so wide that it is cheaper to seek than to read on.
fn clusters(mut rows: &[u32]) -> impl Iterator<Item = &[u32]> {
    const GAP: u32 = 4096;
    std::iter::from_fn(move || {
        let mut len = 1;
        // In leaps, so that a dense list is hardly looked at.
        while rows.get(len).is_some_and(|&next| next - rows[len - 1] < GAP) {
            let ahead = &rows[len..rows.len().min(len + GAP as usize)];
            len += ahead.partition_point(|&row| row - rows[len - 1] < GAP);
        }
        rows.split_off(..len)
    })
}

fn flatten(runs: &[Range<u32>]) -> Result<Vec<u32>> {
    let mut all = Vec::with_capacity(runs.iter().map(Range::len).sum());
    for runs in runs {
        if all.last().is_some_and(|&last| last > runs.start) {
            return Err(out_of_order());
        }
        all.extend(runs.clone());
    }
    Ok(all)
}

fn out_of_order() -> ballpark_error::Error {
    corrupt("its index is out of order")
}

/// An ascending stream, with the first value of each page at hand, so that a search reads one page.
#[derive(Serialize, Deserialize)]
struct Sorted {
    numbers: Numbers,
    firsts: Vec<u32>,
}

impl Sorted {
    fn write(writer: &mut Writer, values: &[u32], pin: &[u32]) -> Self {
        let widened: Vec<i64> = values.iter().map(|&value| value.into()).collect();
        let firsts = values.iter().copied().step_by(PAGE_VALUES).collect();
        Self { numbers: Numbers::write(writer, &widened, None, pin), firsts }
    }

    /// The indexes of the pages in which a search for any value from `least` to `greatest` ends.
    fn around(&self, least: u32, greatest: u32) -> Range<u32> {
        let pages_from = |value: u32| self.firsts.partition_point(|&first| first <= value);
        let (first, end) = (pages_from(least).saturating_sub(1), pages_from(greatest));
        (first * PAGE_VALUES) as u32..self.numbers.len().min((end * PAGE_VALUES) as u32)
    }

    fn count_below(&self, cursor: &mut Cursor, value: i64) -> Result<u32> {
        match self.firsts.partition_point(|&first| i64::from(first) < value).checked_sub(1) {
            Some(page) => Ok((page * PAGE_VALUES) as u32 + cursor.count_below(page, value)?),
            None => Ok(0),
        }
    }

    fn last_at_most(&self, cursor: &mut Cursor, value: u32) -> Result<u32> {
        self.count_below(cursor, i64::from(value) + 1)?.checked_sub(1).ok_or_else(out_of_order)
    }
}
