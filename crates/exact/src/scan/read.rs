//! Turns a piece into batches, on whichever node the plan put its scan.
//!
//! A node that does not hold the piece asks a holder for just the rows and columns that it needs. Fetching the
//! segment would move every column, and push what online queries use out of the cache.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use ballpark_error::{Code, Error, Result};
use ballpark_memory::{compact, shown_bytes};
use ballpark_storage::{Projected, Rows, Segment, SegmentInfo, prefetch};
use ballpark_transport::{Peers, Request};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::{Piece, Scan};
use crate::Holder;
use crate::node::verdict_on_read;

/// With conditions, rows are taken more at a time, so that those that pass still make batches of some size.
const BATCH_ROWS: u32 = 8192;
const TESTED_ROWS: u32 = 4 * BATCH_ROWS;
/// A guess at how many keys can be tested in the time that it takes to seek one.
const ROWS_A_SEEK: usize = 256;

/// What a scan gives of one piece. The reply is an Arrow IPC stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct Read {
    pub piece: Piece,
    pub scan: Arc<Scan>,
}

impl Request for Read {
    const METHOD: &'static str = "exact.read";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Bytes;
}

impl Read {
    pub async fn answer(self, node: Arc<dyn Holder>) -> Result<Bytes> {
        let id = self.piece.segment.id();
        let segment = self.open(node.clone()).await?;
        let encode = move || {
            let mut writer =
                StreamWriter::try_new(Vec::new(), &self.scan.table.project(&self.scan.columns)?)?;
            let batches = self.batches(&segment).map_err(verdict_on_read)?;
            batches.iter().try_for_each(|batch| writer.write(&compacted(batch)?))?;
            Ok(writer.into_inner()?.into())
        };
        let encoded = node.in_background(Box::new(encode)).await;
        if is_corrupt(&encoded) {
            node.check_segment(id).await;
        }
        encoded
    }

    fn open(&self, node: Arc<dyn Holder>) -> impl Future<Output = Result<Arc<Segment>>> + use<> {
        let (located, joined) = (self.piece.located(), self.scan.joined.clone());
        async move {
            let segment = node.clone().open_segment(located).await?;
            match joined {
                Some(joined) => node.widen(segment, joined).await,
                None => Ok(segment),
            }
        }
    }

    fn batches(&self, segment: &Arc<Segment>) -> Result<Vec<RecordBatch>> {
        let Scan { table, conditions, columns, .. } = &*self.scan;
        if conditions.iter().any(|condition| condition.rules_out(segment.info())) {
            return Ok(Vec::new());
        }
        let mut range = self.piece.rows.clone();
        if let Some(positions) = &self.piece.only {
            let there = segment.rows_at(positions.clone())?;
            range = range.start.max(there.start)..range.end.min(there.end);
        }
        let ranges = self.ranges_within(range, segment)?;
        // Where the first condition passes few rows, most pages of the other columns are never read.
        let first_read = conditions.first().map_or(columns.clone(), |it| it.columns_read(segment.info()));
        let projected = Projected { segment, columns: first_read, positions: false };
        if !ranges.is_empty() && !projected.is_resident() {
            prefetch(vec![(projected, ranges.clone())], false, &|| Ok(()))?;
        }
        let step = if conditions.is_empty() { BATCH_ROWS } else { TESTED_ROWS };
        let mut steps = ranges
            .into_iter()
            .flat_map(|range| {
                range
                    .clone()
                    .step_by(step as usize)
                    .map(move |first| first..range.end.min(first.saturating_add(step)))
            })
            .peekable();
        let mut batches = Vec::new();
        while steps.peek().is_some() {
            let mut rows = Rows::new();
            while let Some(more) = steps.next_if(|more| rows.len() + more.len() <= step as usize) {
                rows.push(segment, more);
            }
            for condition in conditions {
                if !rows.is_empty() {
                    rows = condition.passing(&rows, table)?;
                }
            }
            if !rows.is_empty() {
                batches.push(decode(&rows, segment, table, columns)?);
            }
        }
        Ok(batches)
    }

    /// The parts of a range that are to be read, none of them empty.
    fn ranges_within(&self, range: Range<u32>, segment: &Segment) -> Result<Vec<Range<u32>>> {
        let span = segment.span();
        let sought = self.scan.sought.as_ref().map(|all| {
            &all[all.partition_point(|at| at < span.start())..all.partition_point(|at| at <= span.end())]
        });
        let found = match sought.filter(|sought| sought.len() * ROWS_A_SEEK < range.len()) {
            Some(sought) => segment.rows_of_each(sought)?,
            None => vec![range.clone()],
        };
        let within = found.into_iter().map(|rows| rows.start.max(range.start)..rows.end.min(range.end));
        Ok(within.filter(|rows| !rows.is_empty()).collect())
    }
}

/// The first column beyond the segment's own is its [`SegmentId::low_bits`](ballpark_storage::SegmentId::low_bits), and the
/// second is each row's number in it.
fn decode(rows: &Rows, segment: &Segment, table: &SchemaRef, columns: &[usize]) -> Result<RecordBatch> {
    let SegmentInfo { id, columns: stored, .. } = segment.info();
    let is_there = |&&column: &&usize| column < stored.len() || segment.derived(column).is_some();
    let (own, ids) = columns.split_at(columns.iter().take_while(is_there).count());
    let batch = rows.batch(table, own)?;
    if ids.is_empty() {
        return Ok(batch);
    }
    let place = |&column: &usize| -> ArrayRef {
        Arc::new(match column - stored.len() {
            0 => Int64Array::from_value(id.low_bits(), rows.len()),
            _ => Int64Array::from_iter_values(rows.row_numbers().into_iter().map(i64::from)),
        })
    };
    let all = batch.columns().iter().cloned().chain(ids.iter().map(place)).collect();
    Ok(RecordBatch::try_new(table.project(columns)?.into(), all)?)
}

fn is_corrupt<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.code == Code::Corrupt)
}

/// About what a copy of a batch takes, whether its texts are views or not.
pub fn copied_bytes(batch: &RecordBatch) -> usize {
    let bytes = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => shown_bytes(column),
        _ => column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_buffer_memory_size()),
    };
    batch.columns().iter().map(bytes).sum::<usize>().max(batch.num_rows())
}

pub fn compacted(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(batch.schema(), batch.columns().iter().map(compact).collect(), &options)
}

/// Reads for the scans of one attempt on one node.
pub struct Reader {
    peers: Peers,
    /// `None` on a coordinator, which holds nothing.
    node: Option<Arc<dyn Holder>>,
    /// Fetching and mending copies serves other queries too, so it must outlive the sandbox.
    outside: Handle,
    read: Mutex<Vec<u32>>,
}

impl Reader {
    pub fn new(peers: &Peers, node: Option<Arc<dyn Holder>>) -> Arc<Self> {
        Arc::new(Self { peers: peers.clone(), node, outside: Handle::current(), read: Mutex::default() })
    }

    /// The numbers of the pieces read since this was last called.
    pub fn newly_read(&self) -> Vec<u32> {
        std::mem::take(&mut self.read.lock())
    }

    pub async fn read(&self, read: Read) -> Result<Vec<RecordBatch>> {
        let batches = match self
            .node
            .as_ref()
            .filter(|node| read.piece.holders.iter().any(|it| it == node.address()))
        {
            Some(node) => self.read_here(node.clone(), &read).await?,
            None => self.read_elsewhere(&read).await?,
        };
        self.read.lock().extend(read.piece.only.is_none().then_some(read.piece.number));
        Ok(batches)
    }

    async fn read_here(&self, node: Arc<dyn Holder>, read: &Read) -> Result<Vec<RecordBatch>> {
        let id = read.piece.segment.id();
        let batches = read.batches(&self.outside(read.open(node.clone())).await??);
        if !is_corrupt(&batches) {
            return batches;
        }
        self.outside(node.check_segment(id)).await?;
        self.read_elsewhere(read).await
    }

    async fn read_elsewhere(&self, read: &Read) -> Result<Vec<RecordBatch>> {
        let mut holders = read.piece.holders.clone();
        let first = read.piece.number as usize % holders.len().max(1);
        holders.rotate_left(first);
        holders.extend_from_slice(&read.piece.spares);
        holders.sort_by_key(|holder| self.peers.is_silent(holder));
        let mut failure = Error::transient(Code::Unreachable, "a segment has no live holder");
        for holder in holders {
            match self.peers.run(&holder, read).await {
                Ok(bytes) => return Ok(StreamReader::try_new(&bytes[..], None)?.collect::<Result<_, _>>()?),
                Err(error) if error.is_transient() => failure = error,
                Err(error) => return Err(error),
            }
        }
        Err(failure)
    }

    async fn outside<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Result<T> {
        AbortOnDropHandle::new(self.outside.spawn(work))
            .await
            .map_err(|error| Error::transient(Code::Io, error))
    }
}
