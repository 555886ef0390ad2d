//! Saying beforehand what will be read.
//!
//! Every read fetches what it lacks by itself, but it knows of only a few rows of one column. Told of all that a task
//! will read, the disk gets neighbouring slices in one request, and has many requests to work on at once.

use std::ops::Range;

use ballpark_error::Result;

use crate::format::{self, Numbers, Selection};
use crate::paging::{Contents, Stop};
use crate::segment::StoredColumn;
use crate::{Reader, Segment};

/// What will be read of some rows.
#[derive(Clone)]
pub struct Projected<'a> {
    pub segment: &'a Segment,
    /// Strings that have no dictionary are left to their reads. Their pages are large, and a filter may spare most.
    pub columns: Vec<usize>,
    pub positions: bool,
}

/// Brings rows into memory. The ranges of a segment may come in any order and may overlap, but none is empty.
///
/// Where this `is_a_use`, and the thread is [urgent](Reader::is_urgent), whatever is found in memory has been wanted
/// by two queries, and is kept there for longer. Only the first to announce some rows should say so.
pub fn prefetch(wanted: Vec<(Projected, Vec<Range<u32>>)>, is_a_use: bool, stop: Stop) -> Result<()> {
    let mut needs = Vec::new();
    for (projected, rows) in wanted {
        let runs = projected.segment.runs();
        let (of_runs, of_rows) = (runs.around(&rows), Selection::union(rows));
        for (file, stream, per_run) in
            projected.streams().filter(|(file, stream, _)| !stream.is_resident(file))
        {
            needs.extend(stream.need(file, if per_run { of_runs.clone() } else { of_rows.clone() }));
        }
    }
    format::fetch(&needs, is_a_use && Reader::is_urgent(), stop)
}

impl<'a> Projected<'a> {
    /// Whether every row is in memory, so that there is no need to work out which will be read.
    pub fn is_resident(&self) -> bool {
        self.streams().all(|(file, stream, _)| stream.is_resident(file))
    }

    /// Each with its file, and with whether it has a value for each run, and not for each row.
    fn streams(&self) -> impl Iterator<Item = (&'a Contents, &'a Numbers, bool)> {
        let (segment, runs) = (self.segment, self.segment.runs());
        let mut columns = Vec::new();
        self.columns.iter().for_each(|&column| list_stored(segment, column, &mut columns));
        let needs_runs = self.positions || columns.iter().any(|stored| stored.column.per_run);
        let index = [runs.starts().filter(|_| needs_runs), self.positions.then(|| runs.positions())];
        let index = index.into_iter().flatten().map(|stream| (segment.contents(), stream, !runs.are_rows()));
        index.chain(columns.into_iter().flat_map(|StoredColumn { file, column }| {
            column.encoding.streams().map(move |stream| (file, stream, column.per_run))
        }))
    }
}

/// Adds a column to `stored`, or else those that it is derived from.
fn list_stored<'a>(segment: &'a Segment, column: usize, stored: &mut Vec<StoredColumn<'a>>) {
    match segment.derived(column) {
        Some(derived) => derived.arguments().into_iter().for_each(|it| list_stored(segment, it, stored)),
        None => stored.extend(segment.column(column).ok()),
    }
}
