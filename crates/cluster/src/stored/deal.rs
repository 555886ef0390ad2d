//! Giving a task [dealt](Segment::dealt) segments, and making their side files on the way.
//!
//! Nothing is dealt in the background. A task that lacks files spends about as much on making some as it would on
//! gathering its rows without them. So no query waits for more than its own share, a cancel ends the work, and the
//! segments that are read most have their files first.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use ballpark_error::Result;
use ballpark_execute::Stop;
use ballpark_storage::{Segment, SegmentId, SideName, Store};
use itertools::Itertools;
use moka::sync::Cache;
use parking_lot::Mutex;

use super::folder::StoredEdges;
use super::join::digest;

/// About so many rows can be dealt in the time that it takes to gather one.
const DEALT_PER_GATHERED: f64 = 8.0;
/// A task may always deal so many, which covers the small loads that came since the last.
const LEAST_ALLOWANCE: f64 = 65_536.0;
/// A view keeps its files open, and does not count as a use of them, so it is soon made again.
const VIEWS_LAST: Duration = Duration::from_secs(10);
const MOST_VIEWS: u64 = 16 << 10;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(30);
/// A column is left to be gathered if dealing it would take more than one part in so many of the memory.
const SHARE_OF_MEMORY: usize = 16;
const BYTES_A_VALUE: usize = 40;

/// What a worker remembers between the tasks that read dealt segments.
pub(crate) struct Dealing {
    /// Those that have a file for each column that they were asked for.
    views: Cache<u128, Arc<Segment>>,
    /// The segments that some task is dealing. No other waits for it.
    under_way: Mutex<HashSet<SegmentId>>,
    lacked_room: Mutex<Option<Instant>>,
}

impl Default for Dealing {
    fn default() -> Self {
        let views = Cache::builder().max_capacity(MOST_VIEWS).time_to_live(VIEWS_LAST).build();
        Self { views, under_way: Mutex::default(), lacked_room: Mutex::default() }
    }
}

impl Dealing {
    pub fn tidy(&self) {
        self.views.run_pending_tasks();
    }

    /// For when some file has turned out to be damaged.
    pub fn forget_views(&self) {
        self.views.invalidate_all();
    }
}

/// One task's need of one table.
pub(crate) struct Dealer<'a> {
    pub dealing: &'a Dealing,
    pub folder: &'a StoredEdges,
    pub store: &'a Store,
    /// What side files may take, as a multiple of the segments.
    pub budget: f64,
    /// Its [identity](ballpark_sql::Edition::table).
    pub table: u64,
    /// Of the rows of the segments.
    pub share: f64,
    pub stop: Stop<'a>,
}

type Columns = Vec<(usize, DataType)>;

impl Dealer<'_> {
    /// `columns_of` gives those that will be read of a segment. It waits for the disk, and computes.
    pub fn deal(
        &self,
        segments: &[Arc<Segment>],
        columns_of: impl Fn(&Segment) -> Columns,
    ) -> Result<Vec<Arc<Segment>>> {
        *self.folder.budget.lock() = Some(self.budget);
        let rows = |at: usize| segments[at].info().stored_rows;
        let gathered = self.share * (0..segments.len()).map(rows).sum::<u64>() as f64;
        let (mut allowance, mut views) =
            (LEAST_ALLOWANCE.max(DEALT_PER_GATHERED * gathered), segments.to_vec());
        for at in (0..segments.len()).sorted_by_key(|&at| rows(at)) {
            let (segment, columns) = (&segments[at], columns_of(&segments[at]));
            let name = digest((segment.version(), &columns));
            if let Some(view) = self.dealing.views.get(&name) {
                views[at] = view;
                continue;
            }
            let lacking = columns.iter().filter(|(column, _)| self.file(segment, *column).is_none());
            let lacking =
                lacking.filter(|(column, _)| fits_in_memory(segment, *column)).cloned().collect_vec();
            if allowance > 0.0 && !lacking.is_empty() && self.make_files(segment, &lacking)? {
                allowance -= rows(at) as f64;
            }
            let files = columns.iter().filter_map(|&(column, _)| Some((column, self.file(segment, column)?)));
            let files = files.collect_vec();
            views[at] = segment.dealt(&files)?.into();
            if files.len() == columns.len() {
                self.dealing.views.insert(name, views[at].clone());
            }
        }
        Ok(views)
    }

    fn file(&self, segment: &Segment, column: usize) -> Option<Arc<Segment>> {
        let (files, id) = (&self.folder.files, segment.dealt_column_id(column));
        files.get(files.find(segment.file_id(), id.as_u128())?.name, id)
    }

    /// Returns whether it did the work. A disk that takes no more fails no query.
    fn make_files(&self, segment: &Arc<Segment>, columns: &Columns) -> Result<bool> {
        let (Dealing { under_way, lacked_room, .. }, id) = (self.dealing, segment.file_id());
        if lacked_room.lock().is_some_and(|then| then.elapsed() < WAIT_FOR_ROOM)
            || ballpark_memory::is_nearly_full()
            || !under_way.lock().insert(id)
        {
            return Ok(false);
        }
        scopeguard::defer!(_ = under_way.lock().remove(&id));
        for ((column, _), file) in columns.iter().zip(segment.deal_columns(columns)?) {
            let (file, column) = (file?, segment.dealt_column_id(*column).as_u128());
            let name = SideName { segment: id, column, mark: self.table, rows: segment.info().stored_rows };
            if self.folder.make_room(self.store, file.len() as u64) != Ok(true)
                || self.folder.files.put(name, &file).is_err()
            {
                *lacked_room.lock() = Some(Instant::now());
                break;
            }
            (self.stop)()?;
        }
        Ok(true)
    }
}

fn fits_in_memory(segment: &Segment, column: usize) -> bool {
    let value = BYTES_A_VALUE + 2 * segment.stats(column).longest_text as usize;
    let bytes = value * segment.info().stored_rows as usize;
    bytes <= ballpark_memory::total() / SHARE_OF_MEMORY
}
