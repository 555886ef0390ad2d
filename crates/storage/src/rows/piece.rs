//! The rows that are left of one range of one segment.

use std::borrow::Cow;
use std::sync::Arc;

use ballpark_error::Result;

use crate::Segment;
use crate::format::{Column, Decoded, Numbers, Selection};

#[derive(Clone)]
pub(super) struct Piece {
    pub segment: Arc<Segment>,
    pub rows: Selection,
    /// The run of each row, if that has been looked up already.
    pub runs: Option<Selection>,
}

impl Piece {
    /// The rows at these ascending offsets.
    pub fn pick(&self, offsets: &[u32]) -> Self {
        self.with(self.rows.pick(offsets), self.runs.as_ref().map(|runs| runs.pick(offsets)))
    }

    /// Where in the column's streams the value of each row lies.
    pub fn values_of(&self, column: &Column) -> Result<Cow<'_, Selection>> {
        if column.per_run { self.run_of_each() } else { Ok(Cow::Borrowed(&self.rows)) }
    }

    /// The rows whose number in `stream`, which belongs to `column`, passes `test`.
    pub fn passing(
        &self,
        column: &Column,
        stream: &Numbers,
        test: impl Fn(i64) -> bool + Copy,
        null_passes: bool,
    ) -> Result<Self> {
        let file = self.segment.bytes();
        let passing = |at: &Selection| -> Result<Vec<u32>> {
            let mut passes = Decoded::with_capacity(at.len());
            stream.read(file, at, &mut passes, test)?;
            let (mut passes, nulls) = passes.finish();
            if let Some(nulls) = nulls {
                (!nulls.inner()).set_indices().for_each(|offset| passes[offset] = null_passes);
            }
            Ok(offsets_where(passes.into_iter()))
        };
        let (Selection::Range(range), true) = (&self.rows, column.per_run) else {
            return Ok(self.pick(&passing(self.values_of(column)?.as_ref())?));
        };
        // Whole runs pass or fail together.
        let (runs, mut bounds) = self.segment.runs().within(file, range.clone())?;
        bounds.push(range.end);
        let (mut kept_rows, mut kept_runs) = (Vec::new(), Vec::new());
        for offset in passing(&Selection::Range(runs.clone()))? {
            kept_rows.extend(bounds[offset as usize]..bounds[offset as usize + 1]);
            kept_runs.resize(kept_rows.len(), runs.start + offset);
        }
        Ok(self.with(Selection::List(kept_rows), Some(Selection::List(kept_runs))))
    }

    /// The offset at which each run starts, and the rows there.
    pub fn key_runs(&self, columns: &[usize]) -> Result<(Vec<u32>, Self)> {
        let index = self.segment.runs();
        for &column in columns {
            if !self.segment.column(column)?.per_run {
                return Ok(((0..self.rows.len() as u32).collect(), self.clone()));
            }
        }
        let rejoins_keys = columns.is_empty() && index.splits_keys();
        if let (Selection::Range(range), false) = (&self.rows, rejoins_keys) {
            let (runs, firsts) = index.within(self.segment.bytes(), range.clone())?;
            let offsets = firsts.iter().map(|row| row - range.start).collect();
            return Ok((offsets, self.with(Selection::List(firsts), Some(Selection::Range(runs)))));
        }
        let runs = self.run_of_each()?;
        let offsets = match runs.as_ref() {
            _ if rejoins_keys => offsets_of_changes((0..runs.len()).map(|row| index.key_of(runs.get(row)))),
            Selection::Range(runs) => offsets_of_changes(runs.clone()),
            Selection::List(runs) => offsets_of_changes(runs.iter().copied()),
        };
        let firsts = self.with(self.rows.pick(&offsets), Some(runs.pick(&offsets)));
        Ok((offsets, firsts))
    }

    pub fn run_of_each(&self) -> Result<Cow<'_, Selection>> {
        Ok(match &self.runs {
            Some(runs) => Cow::Borrowed(runs),
            None if self.segment.runs().are_rows() => Cow::Borrowed(&self.rows),
            None => {
                Cow::Owned(Selection::List(self.segment.runs().of_each(self.segment.bytes(), &self.rows)?))
            }
        })
    }

    fn with(&self, rows: Selection, runs: Option<Selection>) -> Self {
        Self { segment: self.segment.clone(), rows, runs }
    }
}

fn offsets_of_changes(values: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
    let mut last = None;
    offsets_where(values.map(|value| last.replace(value) != Some(value)))
}

/// Writes every offset and keeps only some, because a branch here would be mispredicted half the time.
fn offsets_where(tests: impl Iterator<Item = bool>) -> Vec<u32> {
    let (mut offsets, mut kept) = (vec![0; tests.size_hint().0], 0);
    for (offset, passes) in tests.enumerate() {
        offsets[kept] = offset as u32;
        kept += usize::from(passes);
    }
    offsets.truncate(kept);
    offsets
}
