//! A worker's part in a search: which rows of these segments are wanted, and what they hold.
//!
//! A reply is bounded, however many rows match. It says as much of each segment as there is room for: the rows' values, or
//! only their numbers, or only how many there are.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use arrow::array::RecordBatch;
use arrow::buffer::BooleanBuffer;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Located, SegmentSpec};
use ballpark_error::Result;
use ballpark_exact::{Condition, KeyFilter};
use ballpark_memory::shown_bytes;
use ballpark_node::with;
use ballpark_plan::Rewrite;
use ballpark_replication::ingest::{own_strings, stretch_rows, to_ipc};
use ballpark_replication::{SegmentStore, copies};
use ballpark_scheduler::pool::blocking;
use ballpark_storage::{DeletedRows, Rows, Segment, SegmentId};
use ballpark_transport::{Request, Router};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::keys::{KeyNumbers, Keys, Whereabouts};

/// A seek takes microseconds, so a thread is given many at once.
const SOUGHT_TOGETHER: usize = 32;
/// So few rows are listed even if they are most of their segment.
const ALWAYS_LISTED: u64 = 4096;
/// Besides its value. [`afford`](ballpark_memory::afford) allows for a few copies of both.
const MEMORY_FOR_A_KEY: usize = 16;

/// The rows that a search is for. Each must pass every test.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Wanted {
    pub schema: SchemaRef,
    pub keys: Option<Keys>,
    pub places: Option<DeletedRows>,
    /// Each is asked only of the rows that have passed those before it.
    pub conditions: Vec<Condition>,
    pub values: Values,
}

/// What a search wants to know of each row that it finds.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Values {
    Columns(Vec<usize>),
    /// What the row becomes. The rewrite has no condition.
    Rewritten(Rewrite),
}

/// How much is known of the rows that were found in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    Count,
    Numbers,
    Values,
}

/// The most that may be told of the rows that are found.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Room {
    pub rows: u64,
    /// Of their values.
    pub bytes: u64,
    /// Whether rows are listed even if they are most of their segment.
    pub lists_most: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FindRows {
    pub wanted: Arc<Wanted>,
    /// Each with the addresses of its holders.
    pub segments: Vec<(SegmentSpec, Vec<String>)>,
    /// Those of all the segments, which mostly share them.
    pub mask_files: Vec<Located>,
    /// Without it, every row is told of in full.
    pub room: Option<Room>,
}

impl Request for FindRows {
    const METHOD: &'static str = "find_rows";
    type Reply = Findings;

    /// It computes what a client wrote, which may take any time.
    fn wants_a_lease(&self) -> bool {
        true
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Findings {
    pub segments: Vec<Matches>,
    /// Those of each segment that has its values told, in order, as an Arrow stream. Empty if there are none.
    pub values: Bytes,
}

/// Of a segment that has some.
#[derive(Serialize, Deserialize)]
pub(super) struct Matches {
    pub segment: SegmentId,
    pub count: u64,
    pub detail: Detail,
    pub rows: Vec<u32>,
    pub keys: Vec<u32>,
    /// What its values take.
    pub bytes: u64,
}

/// One request's tests, ready to be put to segments.
struct Sieve {
    wanted: Arc<Wanted>,
    /// Present if the keys are sought by position.
    whereabouts: Option<Whereabouts>,
    /// Otherwise it passes the rows that may have a key, by one column, before any is decoded.
    key_filter: Option<Condition>,
    key_numbers: Option<KeyNumbers>,
    /// The rows and the bytes that are left.
    room: Option<(AtomicU64, AtomicU64)>,
    lists_most: bool,
}

impl Sieve {
    fn new(wanted: Arc<Wanted>, room: Option<Room>) -> Result<Self> {
        let (mut whereabouts, mut key_filter, mut key_numbers) = (None, None, None);
        if let Some(keys) = &wanted.keys {
            let values = keys.values()?;
            ballpark_memory::begin_work();
            ballpark_memory::afford(
                values.iter().map(shown_bytes).sum::<usize>() + values[0].len() * MEMORY_FOR_A_KEY,
            )?;
            if keys.are_sought_by_position() {
                whereabouts = Some(Whereabouts::of(keys, &values));
            } else {
                let among = |filter| Condition::Among { column: keys.columns[0], keys: Arc::new(filter) };
                key_filter = KeyFilter::of(&values[..1])?.map(among);
            }
            key_numbers = Some(KeyNumbers::of(&values)?);
        }
        let lists_most = room.is_some_and(|room| room.lists_most);
        let room = room.map(|room| (room.rows.into(), room.bytes.into()));
        Ok(Self { wanted, whereabouts, key_filter, key_numbers, room, lists_most })
    }

    /// The ascending ranges of a segment that are worth testing.
    fn candidates(&self, segment: &Segment) -> Result<Vec<Range<u32>>> {
        let info = segment.info();
        if let Some(places) = &self.wanted.places {
            return Ok(places.of(segment.file_id()).iter().map(|row| row..row + 1).collect());
        }
        match &self.whereabouts {
            Some(whereabouts) => segment.rows_of_each(&whereabouts.within(info).collect_vec()),
            None => Ok(Vec::from_iter(Some(0..info.stored_rows as u32))),
        }
    }

    /// The numbers of the wanted rows of a segment, and those of their keys.
    fn rows(&self, segment: &Arc<Segment>) -> Result<(Vec<u32>, Vec<u32>)> {
        let Wanted { schema, keys, conditions, .. } = &*self.wanted;
        let key_columns = keys.as_ref().map_or(&[][..], |keys| &keys.columns);
        let tested = conditions.iter().flat_map(|it| it.columns_read(segment.info()));
        let tested = tested.chain(key_columns.iter().copied()).collect_vec();
        let (mut numbers, mut key_numbers) = (Vec::new(), Vec::new());
        for mut rows in in_stretches(segment, self.candidates(segment)?, &tested) {
            ballpark_memory::begin_work();
            if let Some(filter) = &self.key_filter {
                rows = filter.passing(&rows, schema)?;
            }
            // The keys come first, so that a condition which can fail meets no row of another key.
            let mut found = Vec::new();
            if let Some(sought) = self.key_numbers.as_ref().filter(|_| !rows.is_empty()) {
                let keys = sought.find(rows.batch(schema, key_columns)?.columns())?;
                rows = rows.filter(&BooleanBuffer::collect_bool(keys.len(), |row| keys[row].is_some()));
                found = rows.row_numbers().into_iter().zip(keys.into_iter().flatten()).collect();
            }
            for condition in conditions {
                if !rows.is_empty() {
                    rows = condition.passing(&rows, schema)?;
                }
            }
            let passed = rows.row_numbers();
            found.retain(|(row, _)| passed.binary_search(row).is_ok());
            key_numbers.extend(found.into_iter().map(|(_, key)| key));
            numbers.extend(passed);
        }
        Ok((numbers, key_numbers))
    }

    /// `None` if there is no room for them.
    fn values(&self, segment: &Arc<Segment>, rows: &[u32]) -> Result<Option<(Vec<RecordBatch>, u64)>> {
        let schema = &self.wanted.schema;
        let columns = match &self.wanted.values {
            Values::Columns(columns) if columns.is_empty() => return Ok(Some((Vec::new(), 0))),
            Values::Columns(columns) => columns.clone(),
            Values::Rewritten(_) => (0..schema.fields().len()).collect(),
        };
        let (mut batches, mut bytes) = (Vec::new(), 0);
        for rows in in_stretches(segment, rows.iter().map(|&row| row..row + 1), &columns) {
            ballpark_memory::begin_work();
            let read = rows.batch(schema, &columns)?;
            let made = match &self.wanted.values {
                Values::Columns(_) => vec![read],
                Values::Rewritten(rewrite) => rewrite.apply(&read, schema)?,
            };
            for batch in made {
                let size = batch.columns().iter().map(shown_bytes).sum::<usize>() as u64;
                if self.room.as_ref().is_some_and(|(_, left)| !take(left, size)) {
                    return Ok(None);
                }
                bytes += size;
                let columns = batch.columns().iter().cloned().map(own_strings).collect();
                batches.push(RecordBatch::try_new(batch.schema(), columns)?);
            }
        }
        Ok(Some((batches, bytes)))
    }

    fn matches(&self, segment: &Arc<Segment>) -> Result<Option<(Matches, Vec<RecordBatch>)>> {
        let (rows, keys) = self.rows(segment)?;
        let count = rows.len() as u64;
        if count == 0 {
            return Ok(None);
        }
        let id = segment.file_id();
        // A segment that loses most of its rows is better built again at once, than masked and then compacted.
        let is_most = !self.lists_most && count > ALWAYS_LISTED.max(segment.live_rows() / 2);
        if self.room.as_ref().is_some_and(|(rows_left, _)| is_most || !take(rows_left, count)) {
            let (detail, rows, keys) = (Detail::Count, Vec::new(), Vec::new());
            return Ok(Some((Matches { segment: id, count, detail, rows, keys, bytes: 0 }, Vec::new())));
        }
        let values = self.values(segment, &rows)?;
        let detail = if values.is_some() { Detail::Values } else { Detail::Numbers };
        let (batches, bytes) = values.unwrap_or_default();
        Ok(Some((Matches { segment: id, count, detail, rows, keys, bytes }, batches)))
    }
}

/// Whether there was so much left. Once there has not been, none is.
fn take(left: &AtomicU64, amount: u64) -> bool {
    left.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(amount)))
        .is_ok_and(|was| was >= amount)
}

/// These ascending ranges of a segment, so few rows at a time that the columns take little memory.
fn in_stretches(
    segment: &Arc<Segment>,
    ranges: impl IntoIterator<Item = Range<u32>>,
    columns: &[usize],
) -> impl Iterator<Item = Rows> {
    let most = stretch_rows(segment.info(), columns);
    let cut = move |range: Range<u32>| {
        range.clone().step_by(most as usize).map(move |start| start..range.end.min(start + most))
    };
    ranges.into_iter().flat_map(cut).batching(move |ranges| {
        let mut rows = Rows::new();
        for range in ranges {
            rows.push(segment, range);
            if 2 * rows.len() >= most as usize {
                break;
            }
        }
        (!rows.is_empty()).then_some(rows)
    })
}

pub fn routes(router: Router, node: &Arc<SegmentStore>) -> Router {
    let find =
        with(
            node,
            |node, request: FindRows| async move { node.disk.unless_stuck(find(&node, request)).await },
        );
    router.task(move |request, _| find(request))
}

async fn find(
    node: &Arc<SegmentStore>,
    FindRows { wanted, segments, mask_files, room }: FindRows,
) -> Result<Findings> {
    let sieve = Arc::new(blocking(move || Sieve::new(wanted, room)).await?);
    let together = if sieve.whereabouts.is_some() { SOUGHT_TOGETHER } else { 1 };
    let chunks =
        segments.chunks(together).map(|chunk| find_in(node, sieve.clone(), chunk, &mask_files)).collect_vec();
    let found: Vec<_> = stream::iter(chunks).buffer_unordered(node.builds.threads()).try_concat().await?;
    blocking(move || {
        let (segments, batches): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let batches = batches.concat();
        let values = match batches.first() {
            Some(first) => to_ipc(&concat_batches(first.schema_ref(), &batches)?, None)?.into(),
            None => Bytes::new(),
        };
        Ok(Findings { segments, values })
    })
    .await
}

async fn find_in(
    node: &Arc<SegmentStore>,
    sieve: Arc<Sieve>,
    segments: &[(SegmentSpec, Vec<String>)],
    mask_files: &[Located],
) -> Result<Vec<(Matches, Vec<RecordBatch>)>> {
    let wanted =
        segments.iter().map(|(spec, holders)| copies::Wanted { spec, holders, mask_files }).collect();
    let opened = node.segments(wanted).await?;
    let place = node.builds.place(&opened.iter().map(|segment| segment.info()).collect_vec()).await;
    node.read_checked(opened, move |_, segments| {
        let _place = place;
        segments.values().filter_map(|segment| sieve.matches(segment).transpose()).collect()
    })
    .await
}
