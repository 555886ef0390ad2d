//! Turns a piece into batches, on whichever node the plan put its scan.
//!
//! A node that does not hold the piece asks a holder for just the columns that it needs. Fetching the
//! segment would move every column, and push what online queries use out of the cache.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use ballpark_error::{Error, Result};
use ballpark_memory::compact;
use ballpark_storage::{Rows, Segment};
use ballpark_transport::{Peers, Request};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::pieces::Piece;
use crate::WorkerNode;
use crate::pool::Priority;

const BATCH_ROWS: u32 = 8192;

/// Some columns of one piece. The reply is an Arrow IPC stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct Read {
    pub piece: Piece,
    pub table: SchemaRef,
    pub columns: Vec<usize>,
}

impl Request for Read {
    const METHOD: &'static str = "exact.read";
    type Reply = Bytes;
}

impl Read {
    pub async fn answer(self, node: Arc<WorkerNode>) -> Result<Bytes> {
        let id = self.piece.segment.id;
        let segment = node.segment(&self.piece.segment).await?;
        let encode = move || {
            let mut writer = StreamWriter::try_new(Vec::new(), &self.table.project(&self.columns)?)?;
            self.batches(&segment)?.iter().try_for_each(|batch| writer.write(&compacted(batch)?))?;
            Ok(writer.into_inner()?.into())
        };
        let encoded = node.tasks.pool.run(Priority::Background, encode).await;
        if is_corrupt(&encoded) {
            node.distrust(&[id]).await;
        }
        encoded
    }

    fn batches(&self, segment: &Arc<Segment>) -> Result<Vec<RecordBatch>> {
        let Range { start, end } = self.piece.rows;
        let batch = |first: u32| {
            let mut rows = Rows::new();
            rows.push(segment, first..end.min(first.saturating_add(BATCH_ROWS)));
            rows.batch(&self.table, &self.columns)
        };
        (start..end).step_by(BATCH_ROWS as usize).map(batch).collect()
    }
}

fn is_corrupt<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.code == "corrupt")
}

pub fn compacted(batch: &RecordBatch) -> Result<RecordBatch, ArrowError> {
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(batch.schema(), batch.columns().iter().map(compact).collect(), &options)
}

/// Reads for the scans of one attempt on one node.
pub struct Reader {
    peers: Peers,
    /// `None` on a coordinator, which holds nothing.
    node: Option<Arc<WorkerNode>>,
    /// Fetching and mending copies serves other queries too, so it must outlive the sandbox.
    outside: Handle,
    read: Mutex<Vec<u32>>,
}

impl Reader {
    pub fn new(peers: &Peers, node: Option<Arc<WorkerNode>>) -> Arc<Self> {
        Arc::new(Self { peers: peers.clone(), node, outside: Handle::current(), read: Mutex::default() })
    }

    /// The numbers of the pieces read since this was last called.
    pub fn newly_read(&self) -> Vec<u32> {
        std::mem::take(&mut self.read.lock())
    }

    pub async fn read(&self, read: Read) -> Result<Vec<RecordBatch>> {
        let batches =
            match self.node.as_ref().filter(|node| read.piece.segment.holders.contains(&node.address)) {
                Some(node) => self.read_here(node.clone(), &read).await?,
                None => self.read_elsewhere(&read).await?,
            };
        self.read.lock().push(read.piece.number);
        Ok(batches)
    }

    async fn read_here(&self, node: Arc<WorkerNode>, read: &Read) -> Result<Vec<RecordBatch>> {
        let (opener, located) = (node.clone(), read.piece.segment.clone());
        let batches = read.batches(&self.outside(async move { opener.segment(&located).await }).await??);
        if !is_corrupt(&batches) {
            return batches;
        }
        let id = read.piece.segment.id;
        self.outside(async move { node.distrust(&[id]).await }).await?;
        self.read_elsewhere(read).await
    }

    async fn read_elsewhere(&self, read: &Read) -> Result<Vec<RecordBatch>> {
        let mut holders = read.piece.segment.holders.clone();
        let first = read.piece.number as usize % holders.len().max(1);
        holders.rotate_left(first);
        holders.extend_from_slice(&read.piece.spares);
        holders.sort_by_key(|holder| self.peers.is_silent(holder));
        let mut failure = Error::transient("unreachable", "a segment has no live holder");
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
        AbortOnDropHandle::new(self.outside.spawn(work)).await.map_err(|error| Error::transient("io", error))
    }
}
