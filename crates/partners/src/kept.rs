//! One segment's codes by row, and the versions of the partners that they serve.
//!
//! A correction changes a few slots, which few of a segment's rows have, or none. Finding those *touched* rows takes one pass
//! over the keys, and making the codes again would take a gather as well. So the codes stay, and a reader gathers the touched rows.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arrow::buffer::Buffer;
use ballpark_error::Result;
use ballpark_storage::{Projected, Segment};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::changes::Changes;
use crate::route::Root;

/// The pass is made once one row in so many has been gathered for want of it, which has cost about half as much.
const ROWS_FOR_ONE_GATHERED: u64 = 16;
/// A touched row costs a whole page of keys, so codes serve no version in which more than one row in so many is touched.
const ROWS_FOR_ONE_TOUCHED: usize = 256;

/// In ascending order.
pub type TouchedRows = Arc<[u32]>;

pub struct KeptCodes {
    pub store: Store,
    is_damaged: AtomicBool,
    touched: Mutex<Touched>,
    /// Rows, since the last pass.
    gathered: AtomicU64,
}

pub enum Store {
    /// Of the width of their array.
    Memory(Buffer),
    File(Arc<Segment>),
}

struct Touched {
    /// At each of these steps of the column's changes, the codes are right in all but these rows.
    steps: RangeInclusive<u64>,
    rows: TouchedRows,
    /// No step outside these will be served.
    limits: RangeInclusive<u64>,
}

/// One version of a column, as a step of its changes, and the first join of the route to it.
#[derive(Clone, Copy)]
pub struct At<'a> {
    pub changes: &'a Changes,
    pub step: u64,
    pub root: &'a Root,
}

impl KeptCodes {
    /// They were made at this step.
    pub fn new(store: Store, step: u64) -> Self {
        let touched = Touched { steps: step..=step, rows: Arc::default(), limits: 0..=u64::MAX };
        Self { store, is_damaged: false.into(), touched: touched.into(), gathered: 0.into() }
    }

    pub fn distrust(&self) {
        self.is_damaged.store(true, Relaxed);
    }

    pub fn is_at_hand(&self) -> bool {
        let Store::File(segment) = &self.store else { return true };
        !self.is_damaged.load(Relaxed)
            && Projected { segment, columns: vec![0], positions: false }.is_resident()
    }

    /// Comes to serve a version if that takes no pass. Returns false if it will serve neither that nor any later one.
    pub fn follow(&self, at: At, segment: &Segment) -> bool {
        // Another version may have changed a slot that is newer than the route.
        if let Some(slots) = self.changed_slots(at)
            && !at.root.renewed().may_have_any(segment, slots.iter().flat_map(|it| it.iter()))
        {
            self.touched.lock().extend(at.step, &[], segment);
        }
        at.step <= *self.touched.lock().limits.end()
    }

    /// The rows whose codes may be wrong for a version. With `None` any may be, and the caller will gather so many.
    pub fn touched_rows(&self, at: At, segment: &Arc<Segment>, wanted: usize) -> Result<Option<TouchedRows>> {
        if let Some(rows) = self.touched.lock().rows_at(at.step) {
            return Ok(Some(rows));
        }
        let is_due = |gathered: u64| ROWS_FOR_ONE_GATHERED * gathered >= segment.info().stored_rows;
        // Only one reader makes the pass, and no other waits for it.
        if is_due(self.gathered.fetch_add(wanted as u64, Relaxed) + wanted as u64)
            && is_due(self.gathered.swap(0, Relaxed))
            && let Some(slots) = self.changed_slots(at)
        {
            let rows = at.root.renewed().rows_with_any(segment, slots.iter().flat_map(|it| it.iter()))?;
            self.touched.lock().extend(at.step, &rows, segment);
        }
        Ok(self.touched.lock().rows_at(at.step))
    }

    /// Those between a version and the nearest that is served. `None` if it is served itself, or never will be.
    fn changed_slots(&self, At { changes, step, .. }: At) -> Option<Vec<Arc<[u32]>>> {
        let mut touched = self.touched.lock();
        if touched.steps.contains(&step) || !touched.limits.contains(&step) {
            return None;
        }
        let slots = changes.between(step.clamp(*touched.steps.start(), *touched.steps.end()), step);
        if slots.is_none() {
            touched.refuse(step);
        }
        slots
    }
}

impl Touched {
    fn rows_at(&self, step: u64) -> Option<TouchedRows> {
        self.steps.contains(&step).then(|| self.rows.clone())
    }

    /// `more` has every row that is touched between this step and one that was served.
    fn extend(&mut self, step: u64, more: &[u32], segment: &Segment) {
        if self.steps.contains(&step) {
            return;
        }
        if !more.is_empty() {
            let rows: TouchedRows = self.rows.iter().merge(more).dedup().copied().collect();
            if ROWS_FOR_ONE_TOUCHED * rows.len() > segment.info().stored_rows as usize {
                return self.refuse(step);
            }
            self.rows = rows;
        }
        self.steps = step.min(*self.steps.start())..=step.max(*self.steps.end());
    }

    /// That step, and all beyond it.
    fn refuse(&mut self, step: u64) {
        let (first, last) = self.limits.clone().into_inner();
        self.limits =
            if step < *self.steps.start() { first.max(step + 1)..=last } else { first..=last.min(step - 1) };
    }
}
