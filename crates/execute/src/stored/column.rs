//! A stored edge's values as columns of segments.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Decimal64Type};
use ballpark_error::{Error, Result};
use ballpark_finalize::Stop;
use ballpark_sql::widen;
use ballpark_storage::{
    ColumnSource, ColumnStats, DerivedColumn, Outlier, PageRun, PageSource, PageValues, Rows, Segment,
};
use itertools::Itertools;

use super::changes::{KeyRange, Mark, Standing};
use super::edge::StoredEdge;
use super::patch::Patches;
use crate::dictionary::key_integers;
use crate::frame::concatenate;
use crate::sample::digest;

/// The keys of so many rows are sought together for a new side file, as far as the memory allows. Each seek calls every
/// holder of the partner, and decodes a page there for each few keys, so the fewer seeks the better.
const ROWS_AT_A_TIME: (usize, usize) = (256 << 10, 2 << 20);
/// A row takes about a fortieth of this while its key is sought.
const MEMORY_FOR_A_ROW: usize = 4 << 10;

/// A side file, and the mark of the partner that it was made at.
pub type Laid = (Arc<Segment>, Mark);

struct StoredColumn {
    edge: Arc<StoredEdge>,
    taken: usize,
    stats: ColumnStats,
    /// With none, every row's key is sought.
    patched: Option<Patches>,
}

impl StoredEdge {
    /// What a segment's side file of this mark is worth, for one taken column.
    pub fn standing(&self, segment: &Segment, taken: usize, mark: Mark) -> Standing {
        // A change compares the rows of each shard key, and so says nothing of which of those has a further key.
        let column = match self.wanted.keys[..] {
            [(shard_key, _)] => Some(self.taken[taken].column.unwrap_or(shard_key)),
            _ => None,
        };
        match self.log.standing((mark, self.mark), KeyRange::of(segment.stats(self.keys[0].0).range), column)
        {
            Standing::Patched(since) if self.is_untouched(segment, since, mark) => Standing::Current,
            standing => standing,
        }
    }

    /// The source of one taken column in each segment, given the side file that each has for it.
    pub fn sources(
        self: &Arc<Self>,
        taken: usize,
        segments: &[Arc<Segment>],
        files: &[Option<Laid>],
    ) -> Vec<ColumnSource> {
        let judge = |(segment, file): (&Arc<Segment>, &Option<Laid>)| {
            file.as_ref().map(|(file, mark)| (file.clone(), self.standing(segment, taken, *mark)))
        };
        let judged = segments.iter().zip(files).map(judge).collect_vec();
        let mut patched = Patches::new();
        for ((segment, file), judged) in segments.iter().zip(files).zip(&judged) {
            if let (Some(file), Some((_, Standing::Patched(since)))) = (file, judged) {
                patched.add(self, segment, file.clone(), *since);
            }
        }
        let [sought, patched] = [None, Some(patched)].map(|patched| {
            let stats = ColumnStats { nulls: u64::MAX, longest_text: u32::MAX, ..ColumnStats::default() };
            ColumnSource::Derived(Arc::new(StoredColumn { edge: self.clone(), taken, stats, patched }))
        });
        let source = |judged| match judged {
            Some((file, Standing::Current)) => Segment::only_column(&file),
            Some((_, Standing::Patched(_))) => patched.clone(),
            Some((_, Standing::Useless)) | None => sought.clone(),
        };
        judged.into_iter().map(source).collect()
    }
}

impl DerivedColumn for StoredColumn {
    fn stats(&self) -> &ColumnStats {
        &self.stats
    }

    fn version(&self) -> u128 {
        digest((self.edge.taken[self.taken].identity, self.edge.mark))
    }

    fn read(&self, rows: &Rows, data_type: &DataType) -> Result<ArrayRef> {
        match &self.patched {
            Some(patches) => patches.read(&self.edge, self.taken, rows, data_type),
            None => self.edge.sought(rows, self.taken),
        }
    }

    /// Rows are sized by their keys, so that no class depends on what has been laid out.
    fn outliers(&self, _: &Segment) -> Result<Vec<Outlier>> {
        Err(Error::bug("a stored edge's column lists no outliers"))
    }

    fn integers(&self, rows: &Rows) -> Result<Int64Array> {
        let values = self.read(rows, &self.edge.taken[self.taken].data_type)?;
        let integers = match values.as_primitive_opt::<Decimal64Type>() {
            Some(decimals) => decimals.values().clone(),
            None => key_integers(&values)?,
        };
        Ok(Int64Array::new(integers, values.nulls().cloned()))
    }

    /// A text that has changed may have no code in its file.
    fn has_pages(&self, segment: &Segment) -> bool {
        let is_text = self.edge.taken[self.taken].data_type.is_string();
        let file = self.patched.as_ref().map(|patches| patches.file_of(segment));
        !is_text && file.is_some_and(|file| file.derived(0).is_none() && file.has_pages(0))
    }

    fn pages(&self, run: &PageRun) -> Result<PageSource> {
        let patched = self.patched.as_ref().ok_or_else(|| Error::bug("a sought column has no pages"))?;
        let ((changed, _), mut patches) = (patched.changed(&self.edge, &run.whole)?, Vec::new());
        if !changed.is_empty() {
            let rows = changed.iter().map(|at| run.span().start + at);
            patches.extend(rows.zip(&self.integers(&run.whole.picked(&changed))?));
        }
        Ok(PageSource { values: PageValues::File(patched.file_of(&run.segment).clone()), base: 0, patches })
    }

    fn arguments(&self) -> Vec<usize> {
        self.edge.keys.iter().map(|(key, _)| *key).collect()
    }

    fn remote(&self) -> Option<u64> {
        match self.patched {
            None => Some(self.edge.id),
            // Once most changed keys are remembered, reading all keys twice costs more than seeking the rest late.
            Some(_) => self.edge.is_cold.then_some(self.edge.id ^ (self.taken as u64 + 1)),
        }
    }

    fn foresee(&self, keys: &[ArrayRef]) -> Result<()> {
        match &self.patched {
            None => self.edge.open_window(keys).map(drop),
            Some(patched) => self.edge.foresee_changed(keys, self.taken, patched.since),
        }
    }
}

/// Each of the edge's taken columns, for every row of a segment's file. `files` are the older ones, if it has any.
pub fn values_for_side_files(
    edge: &Arc<StoredEdge>,
    segment: &Arc<Segment>,
    files: &[Option<Laid>],
    stop: Stop,
) -> Result<Vec<ArrayRef>> {
    let whole = [segment.unmasked()];
    let sources = files.iter().enumerate();
    let sources = sources.flat_map(|(taken, file)| edge.sources(taken, &whole, std::slice::from_ref(file)));
    let (first, wide) = (whole[0].width(), Arc::new(whole[0].widened(sources)));
    let (end, mut runs) = (wide.info().stored_rows as u32, Vec::new());
    let at_a_time = (ballpark_memory::total() / MEMORY_FOR_A_ROW).clamp(ROWS_AT_A_TIME.0, ROWS_AT_A_TIME.1);
    for start in (0..end).step_by(at_a_time) {
        stop()?;
        let mut rows = Rows::new();
        rows.push(&wide, start..end.min(start + at_a_time as u32));
        let read = |(taken, column): (&super::Taken, usize)| {
            widen(&rows.read(column, &taken.data_type)?, &taken.data_type)
        };
        runs.push(edge.taken.iter().zip(first..).map(read).try_collect()?);
    }
    concatenate(&runs, &edge.taken.iter().map(|taken| taken.data_type.clone()).collect_vec())
}
