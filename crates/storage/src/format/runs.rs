//! The index of a segment: its runs of rows that share a key.
//!
//! Two sorted streams give each run's position and first row. Columns that do not change within a run are
//! stored once for it. So that a few exceptions do not cost a column that saving, a key's rows may be
//! split into several runs.
//!
//! Every slice holds a few rows of every hot key, and finding their run, its position and its values would
//! take a page apiece. So the longest runs are *pinned*: the footer has a copy of all that.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use ballpark_error::Result;
use serde::{Deserialize, Serialize};

use super::numbers::{Cursor, Numbers, PAGE_VALUES};
use super::{Decoded, Selection, Writer, corrupt};
use crate::Position;

const LEAST_PINNED_ROWS: usize = 32;
const MOST_PINNED: usize = 128;

#[derive(Serialize, Deserialize)]
pub(crate) struct Runs {
    rows: u32,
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

        let positions = Sorted::write(writer, positions, &Vec::from_iter(pinned.iter().map(|&(_, run)| run)));
        let starts = (starts.len() < rows as usize).then(|| Sorted::write(writer, starts, &[]));
        Self { rows, positions, starts, continued, pinned }
    }

    pub fn pinned(&self) -> Vec<u32> {
        self.pinned.iter().map(|&(_, run)| run).collect()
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

    pub fn rows_at(&self, file: &[u8], positions: RangeInclusive<Position>) -> Result<Range<u32>> {
        let mut cursor = self.positions.numbers.cursor(file);
        let first = self.positions.count_below(&mut cursor, i64::from(*positions.start()))?;
        let end = self.positions.count_below(&mut cursor, i64::from(*positions.end()) + 1)?;
        let mut starts = self.starts.as_ref().map(|starts| starts.numbers.cursor(file));
        self.rows_of(starts.as_mut(), first..end.max(first))
    }

    pub fn position_of(&self, file: &[u8], row: u32) -> Result<Position> {
        let run = match &self.starts {
            Some(starts) => starts.last_at_most(&mut starts.numbers.cursor(file), row)?,
            None => row,
        };
        Ok(self.positions.numbers.cursor(file).get(run)? as Position)
    }

    /// The position of each run.
    pub fn positions(&self) -> &Numbers {
        &self.positions.numbers
    }

    /// Adds to each count the rows at its position, reading only the pages that may hold one. The
    /// positions ascend.
    pub fn add_rows(&self, file: &[u8], counts: &mut [(Position, u64)]) -> Result<()> {
        let mut positions = self.positions.numbers.cursor(file);
        let mut starts = self.starts.as_ref().map(|starts| starts.numbers.cursor(file));
        let mut run = 0;
        for (position, count) in counts {
            let next_page = self.positions.firsts.get(run as usize / PAGE_VALUES + 1);
            if next_page.is_some_and(|first| first < position) {
                run = self.positions.count_below(&mut positions, i64::from(*position))?;
            }
            while run < self.len() && positions.get(run)? < i64::from(*position) {
                run += 1;
            }
            while run < self.len() && positions.get(run)? == i64::from(*position) {
                *count += self.rows_of(starts.as_mut(), run..run + 1)?.len() as u64;
                run += 1;
            }
        }
        Ok(())
    }

    /// The runs that meet a range of rows, which is not empty, and the first of those rows in each.
    pub fn within(&self, file: &[u8], rows: Range<u32>) -> Result<(Range<u32>, Vec<u32>)> {
        let Some(starts) = &self.starts else { return Ok((rows.clone(), rows.collect())) };
        if let Some(run) = self.pinned_around(&rows) {
            return Ok((run..run + 1, vec![rows.start]));
        }
        let mut cursor = starts.numbers.cursor(file);
        let last = starts.last_at_most(&mut cursor, rows.end - 1)?;
        let runs = starts.last_at_most(&mut cursor, rows.start)?..last + 1;
        let mut firsts = Decoded::with_capacity(runs.len());
        cursor.read_range(runs.clone(), &mut firsts, |row| row as u32)?;
        let mut firsts = firsts.values;
        if let Some(first) = firsts.first_mut() {
            *first = rows.start;
        }
        let ascending = firsts.iter().zip(firsts.iter().skip(1)).fold(true, |all, (a, b)| all & (a < b));
        if !ascending || firsts.last().is_none_or(|&last| last >= rows.end) {
            return Err(out_of_order());
        }
        Ok((runs, firsts))
    }

    /// The run of each row. There is at least one.
    pub fn of_each(&self, file: &[u8], rows: &Selection) -> Result<Vec<u32>> {
        let span = rows.span();
        let (runs, mut firsts) = self.within(file, span.clone())?;
        firsts.push(span.end);
        Ok(match rows {
            Selection::List(list) if list.len() * 16 < span.len() => {
                let mut run = 0;
                let find = |&row: &u32| {
                    run += firsts[run + 1..].iter().take_while(|&&next| next <= row).count();
                    runs.start + run as u32
                };
                list.iter().map(find).collect()
            }
            Selection::List(list) => {
                let of_span = repeat_runs(runs, &firsts);
                list.iter().map(|row| of_span[(row - span.start) as usize]).collect()
            }
            Selection::Range(_) => repeat_runs(runs, &firsts),
        })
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

/// Each run's number, once for each of its rows. Writing a fixed block and letting the next run overwrite
/// the excess spares short runs a loop whose length the processor cannot predict.
fn repeat_runs(runs: Range<u32>, bounds: &[u32]) -> Vec<u32> {
    const BLOCK: usize = 24;
    let offset = |row: u32| (row - bounds[0]) as usize;
    let len = offset(bounds[bounds.len() - 1]);
    let mut repeated = vec![0; len + BLOCK];
    for (run, rows) in runs.zip(bounds.windows(2)) {
        let (start, end) = (offset(rows[0]), offset(rows[1]));
        repeated[start..start + BLOCK].fill(run);
        if end > start + BLOCK {
            repeated[start + BLOCK..end].fill(run);
        }
    }
    repeated.truncate(len);
    repeated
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
