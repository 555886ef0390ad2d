//! The exact-only path: a query that cannot be estimated runs to its end on datafusion-distributed.
//!
//! Such a plan holds state on every node that takes part, so losing any of them loses the *attempt*, and the query
//! makes another with those that are left (`query`). One attempt goes like this (`attempt`):
//!
//! 1. The inputs are cut into pieces, and the live workers that hold them become its *members* (`scan`).
//! 2. Each member opens a sandbox for the attempt, under a lease (`node`).
//! 3. The coordinator orders the joins from statistics (`optimize`). It runs the small parts of the plan first,
//!    keeps their rows, and plans again with what they show (`steps`).
//! 4. Each part becomes stages on the members (`physical`). Its top stage runs on the coordinator, in a sandbox too.
//! 5. Rows count only if every member then confirms that its sandbox is still open and sound. So the answer is
//!    gathered whole, on disk if it is large, before the client sees any of it (`answer`).
//!
//! Two things outlive an attempt: the coordinator's materialized results, and the checkpoints in which workers keep
//! what their scans have given so far. The next attempt does only the lost worker's share of the scans, and the
//! steps above the first shuffle.
//!
//! A query may still lose members faster than it gains ground. So one that keeps losing them is also run by the
//! coordinator alone, which is slow but outlives any worker, since each read goes to whichever holder answers. The
//! first answer counts.
//!
//! Workers that cannot reach each other are left out (`cuts`), until they can again. If the rest cannot do the query, it waits.
//!
//! An input's fraction is the share of its rows that have been read at least once, by any attempt.

mod answer;
mod attempt;
mod cuts;
mod local;
mod mapped;
mod members;
mod node;
mod optimize;
mod physical;
mod query;
mod scan;
mod spool;
mod steps;
mod unpaired;

use std::sync::Arc;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use ballpark_catalog::{LocatedSegment, Snapshot, Stored};
use ballpark_error::Result;
use ballpark_scheduler::cost::{Cost, Costs};
use ballpark_storage::{Segment, SegmentId};
use ballpark_transport::Peers;
use bytes::Bytes;
use futures::stream::BoxStream;

pub use self::local::{Room, execute_here};
pub use self::mapped::{
    bytes_to_send, checked, checked_pieces, checked_rows, ranges_to_check, unmapped_bytes,
};
pub use self::node::{Asker, ExactLimits, Hosted, routes};
pub use self::physical::trusted_rules;
pub use self::query::{Lanes, run, store};
pub use self::scan::{Condition, JoinedColumns, KeyFilter};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// For each of the plan's inputs. Empty until the query has started.
    pub fractions: Vec<f64>,
    /// Those of the segments that the query needs.
    pub rows: u64,
    /// The partitions that hold the query up.
    pub unreachable: Vec<u32>,
    /// What each attempt has cost each of its nodes so far.
    pub spent: std::collections::HashMap<(uuid::Uuid, String), Cost>,
}

impl Progress {
    pub fn costs(&self) -> Costs {
        let mut costs = Costs::default();
        self.spent.iter().for_each(|((_, node), cost)| costs.add(node, *cost));
        costs
    }
}

/// Where a node puts the rows of a query that are to be stored.
#[async_trait]
pub trait Sink: Send + Sync {
    /// Returns a receipt. It is called on the attempt's own threads, and may compute there.
    async fn consume(&self, order: &[u8], rows: BoxStream<'static, Result<RecordBatch>>) -> Result<Bytes>;
}

/// What a query needs of the coordinator that runs it.
#[async_trait]
pub trait Cluster: Send + Sync {
    fn peers(&self) -> &Peers;

    fn lanes(&self) -> &Lanes;

    fn sink(&self) -> Arc<dyn Sink>;

    /// The newest snapshot that it knows, for where copies are now.
    fn latest(&self) -> Arc<Snapshot>;

    /// A segment with the holders that it has now, though `latest` may no longer list it.
    fn locate(&self, stored: &Arc<Stored>, latest: &Snapshot) -> Arc<Stored>;

    /// Whether other queries have found a worker slow.
    fn is_suspect(&self, address: &str) -> bool;

    /// What is wrong with a worker's disk just now, or with the coordinator's own.
    async fn disk_fault_of(&self, worker: Option<&str>) -> Option<ballpark_error::Error>;

    /// Those of these segments of which a worker keeps a copy that it has not found damaged.
    async fn kept_by(&self, address: &str, segments: Vec<SegmentId>) -> Result<Vec<SegmentId>>;

    /// Has them looked for if they have been replaced. Fails for good once any of these segments of an old snapshot has been removed.
    async fn require_segments(&self, snapshot: u64, segments: &[Vec<Arc<Stored>>]) -> Result<()>;
}

/// What an attempt needs of a worker.
#[async_trait]
pub trait Holder: Send + Sync + 'static {
    fn address(&self) -> &str;

    fn peers(&self) -> &Peers;

    fn hosted(&self) -> &Hosted;

    fn sink(&self) -> Arc<dyn Sink>;

    /// From its own disk, or else from one of the `holders`.
    async fn open_segment(self: Arc<Self>, segment: LocatedSegment) -> Result<Arc<Segment>>;

    /// The same segment with its partners' columns after its own.
    async fn widen(
        self: Arc<Self>,
        segment: Arc<Segment>,
        joined: Arc<JoinedColumns>,
    ) -> Result<Arc<Segment>>;

    /// Checks every byte of its copy.
    async fn check_segment(self: Arc<Self>, id: SegmentId);

    /// Frees what it keeps only to make later queries quicker.
    /// Returns whether that leaves the node with nothing of any query with estimates.
    fn forget_indexes(&self) -> bool;

    /// Runs a job on a thread that gives way to queries with estimates.
    async fn in_background(&self, job: Box<dyn FnOnce() -> Result<Bytes> + Send>) -> Result<Bytes>;
}
