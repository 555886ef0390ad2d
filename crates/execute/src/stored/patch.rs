//! One task's reading of a column from side files, some of whose keys have changed.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_storage::{Rows, Segment, SegmentId};
use itertools::Itertools;

use super::changes::Mark;
use super::edge::StoredEdge;
use super::touched::Touched;

/// A task lists a segment's touched rows only if it has itself read one row in so many. So no analyst waits for a pass
/// over a large table.
const ROWS_FOR_ONE_READ: u64 = 64;
/// The keys of so many rows stay in a core's own cache.
const LISTED_AT_A_TIME: usize = 8 << 10;

pub(super) struct Patches {
    by_segment: HashMap<SegmentId, Patch>,
    /// The earliest step of the log that any of them needs.
    pub since: u32,
}

struct Patch {
    file: Arc<Segment>,
    /// The changes after the one step and up to the other lie between the file and the query.
    since: u32,
    through: u32,
    touched: Arc<Touched>,
    /// How many keys this task has tested.
    tested: AtomicU64,
}

impl StoredEdge {
    /// Whether a patched file, which is right but for the changes since this step, is worth making again.
    pub fn is_much_changed(&self, segment: &Segment, since: u32) -> bool {
        self.touched(segment, since).is_much_changed()
    }

    /// Whether it is known that no row of a segment needs the patch that a file of this mark would get.
    pub(super) fn is_untouched(&self, segment: &Segment, since: u32, mark: Mark) -> bool {
        self.touched(segment, since).rows(self.later_step(mark)).is_some_and(|rows| rows.is_empty())
    }

    fn touched(&self, segment: &Segment, since: u32) -> Arc<Touched> {
        self.log.touched.of(segment.column_version(self.keys[0].0), since, segment.info().stored_rows)
    }

    /// Of a file's mark and the query's. The file may be the later.
    fn later_step(&self, mark: Mark) -> u32 {
        let [file, query] = [mark, self.mark].map(|mark| self.log.step_of(mark).unwrap_or(u32::MAX));
        file.max(query)
    }
}

impl Patches {
    pub fn new() -> Self {
        Self { by_segment: HashMap::new(), since: u32::MAX }
    }

    pub fn add(
        &mut self,
        edge: &StoredEdge,
        segment: &Segment,
        (file, mark): (Arc<Segment>, Mark),
        since: u32,
    ) {
        let (through, touched) = (edge.later_step(mark), edge.touched(segment, since));
        self.by_segment.insert(segment.info().id, Patch { file, since, through, touched, tested: 0.into() });
        self.since = self.since.min(since);
    }

    pub fn read(
        &self,
        edge: &StoredEdge,
        taken: usize,
        rows: &Rows,
        data_type: &DataType,
    ) -> Result<ArrayRef> {
        let stored = rows.beside(|segment| self.file_of(segment)).read(0, data_type)?;
        let (changed, steps) = self.changed(edge, rows)?;
        edge.patched(rows, taken, stored, (&changed, &steps))
    }

    pub fn file_of(&self, segment: &Segment) -> &Arc<Segment> {
        &self.of(segment).file
    }

    /// As [`StoredEdge::changed_among`], which it spares all but the touched rows where it can.
    pub fn changed(&self, edge: &StoredEdge, rows: &Rows) -> Result<(Vec<u32>, Vec<u32>)> {
        let touched = |(segment, len)| self.touched_rows(edge, segment, len);
        let lists: Vec<_> = rows.segments().map(touched).try_collect()?;
        if lists.iter().any(Option::is_none) {
            let (changed, steps) = edge.changed_among(rows, self.since)?;
            self.count(rows, (&changed, &steps));
            return Ok((changed, steps));
        }
        let places = rows.offsets_of(lists.iter().flatten().map(|list| &list[..]));
        if places.is_empty() {
            return Ok(Default::default());
        }
        // A key may have changed again since it was listed, so its step is asked of the log.
        let (changed, steps) = edge.changed_among(&rows.picked(&places), self.since)?;
        Ok((changed.into_iter().map(|at| places[at as usize]).collect(), steps))
    }

    fn of(&self, segment: &Segment) -> &Patch {
        &self.by_segment[&segment.info().id]
    }

    /// Those of a segment, of which so many rows are wanted. They are listed now, if that has come to pay.
    fn touched_rows(
        &self,
        edge: &StoredEdge,
        segment: &Arc<Segment>,
        wanted: usize,
    ) -> Result<Option<Arc<[u32]>>> {
        let Patch { since, through, touched, tested, .. } = self.of(segment);
        if let Some(rows) = touched.rows(*through) {
            return Ok(Some(rows));
        }
        let tested = tested.fetch_add(wanted as u64, Relaxed) + wanted as u64;
        if ROWS_FOR_ONE_READ * tested >= segment.info().stored_rows && touched.claim_listing() {
            let (through, _) = edge.log.last_steps();
            touched.set_rows(through, &list_touched(edge, segment, *since)?);
        }
        Ok(touched.rows(*through))
    }

    /// Notes what testing each of these rows has found.
    fn count(&self, rows: &Rows, (changed, steps): (&[u32], &[u32])) {
        let (mut each, mut end) = (changed.iter().zip(steps).peekable(), 0);
        for (segment, len) in rows.segments() {
            let Patch { since, touched, .. } = self.of(segment);
            end += len as u32;
            let here = each.peeking_take_while(|&(&place, _)| place < end);
            touched.count(len, here.filter(|&(_, step)| step > since).count());
        }
    }
}

fn list_touched(edge: &StoredEdge, segment: &Arc<Segment>, since: u32) -> Result<Vec<u32>> {
    let segment = &segment.unmasked();
    let (end, mut touched) = (segment.info().stored_rows as u32, Vec::new());
    for first in (0..end).step_by(LISTED_AT_A_TIME) {
        let mut rows = Rows::new();
        rows.push(segment, first..end.min(first + LISTED_AT_A_TIME as u32));
        touched.extend(edge.changed_among(&rows, since)?.0.into_iter().map(|at| first + at));
    }
    Ok(touched)
}
