//! What a worker's fragments have given, kept in its memory in case the attempt is lost with another worker.
//!
//! A checkpoint is all the output of one fragment for some of its units. It depends on no other node, so it is right
//! whatever became of the attempt. The next one gives it again, and runs only the units that no member has. Keeping
//! one is never required: without room, it is dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::RecordBatch;
use ballpark_error::{Error, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::scan::{compacted, copied_bytes};

/// All the checkpoints on a node may take this share of its memory.
const SHARE_OF_MEMORY: usize = 32;
/// For each second of its run, one may take this many bytes, and this share. What gives more is quick to make again.
const MOST_A_SECOND: (usize, usize) = (64 << 20, 256);

static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Its place among the query's checkpoints on its worker.
    pub number: usize,
    /// A hash of the fragment's whole plan, with the rows that are joined in it.
    pub fragment: u128,
    pub units: Vec<u32>,
}

/// Those of one query, on one node.
#[derive(Default)]
pub struct Checkpoints(Mutex<Vec<(Checkpoint, Arc<Recording>)>>);

impl Checkpoints {
    pub fn list(&self) -> Vec<Checkpoint> {
        self.0.lock().iter().map(|(checkpoint, _)| checkpoint.clone()).collect()
    }

    pub(super) fn keep(&self, fragment: u128, units: Vec<u32>, output: Recording) {
        let mut all = self.0.lock();
        let checkpoint = Checkpoint { number: all.len(), fragment, units };
        all.push((checkpoint, Arc::new(output)));
    }

    pub(super) fn output(&self, number: usize) -> Result<Vec<RecordBatch>> {
        let output = self.0.lock().get(number).map(|(_, output)| output.batches.clone());
        output.ok_or_else(|| Error::bug("a checkpoint that was listed is gone"))
    }
}

/// Batches that count against the node's share for as long as they are held.
#[derive(Default)]
pub(super) struct Recording {
    batches: Vec<RecordBatch>,
    bytes: usize,
}

impl Recording {
    /// `None` if it would then take more than a run of this `length` is worth, or than the node can spare.
    pub fn and(mut self, batch: &RecordBatch, length: Duration) -> Option<Self> {
        let most_a_second = MOST_A_SECOND.0.min(ballpark_memory::total() / MOST_A_SECOND.1);
        let most_bytes = (most_a_second as f64 * length.as_secs_f64()) as usize;
        let bytes = copied_bytes(batch);
        self.bytes += bytes;
        self.batches.push(batch.clone());
        let kept = KEPT_BYTES.fetch_add(bytes, Relaxed) + bytes;
        (self.bytes <= most_bytes && kept <= ballpark_memory::total() / SHARE_OF_MEMORY).then_some(self)
    }

    /// Without the text of other rows that its views keep alive, which was not counted.
    pub fn compacted(mut self) -> Option<Self> {
        self.batches = self.batches.iter().map(compacted).collect::<Result<_, _>>().ok()?;
        Some(self)
    }
}

impl Drop for Recording {
    fn drop(&mut self) {
        KEPT_BYTES.fetch_sub(self.bytes, Relaxed);
    }
}
