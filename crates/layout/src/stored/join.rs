//! A stored edge as a worker knows it from one query to the next, and how its side files are named.

use std::hash::Hash;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Result};
use ballpark_execute::Stop;
use ballpark_execute::seek::{Partners, Sought, Wanted};
use ballpark_execute::stored::{Holders, Mark, Taken};
use ballpark_plan::{Edge, JoinedColumn, Way, Widening, WorkerPlan};
use ballpark_storage::{Segment, SegmentId, SideName};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use xxhash_rust::xxh3::Xxh3;

use super::terms::Terms;
use crate::LayoutStore;
use crate::seek::{Holdings, Lane, Spent};

const CHECK_EVERY: Duration = Duration::from_millis(50);

/// A large table has thousands of segments, and most tasks seek nothing in them.
pub type LazyHoldings = Arc<LazyLock<Holdings, Box<dyn FnOnce() -> Holdings + Send>>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Join {
    /// The widened table and its partner, each by its name and its [identity](ballpark_sql::Edition::table).
    pub tables: [(String, u64); 2],
    /// Each is a column of the one and a column of the other. The partner's shard key comes first.
    pub keys: Vec<[(usize, DataType); 2]>,
    /// Whether the widened rows are in their dealt order.
    pub is_dealt: bool,
}

impl Join {
    pub fn of(widened: usize, edge: &Edge, worker_plan: &WorkerPlan) -> Self {
        let sides = [&worker_plan.inputs[widened], &worker_plan.inputs[edge.partner]];
        let key = |(&ours, &theirs): (&usize, &usize)| {
            [(ours, sides[0].types[ours].clone()), (theirs, sides[1].types[theirs].clone())]
        };
        Self {
            tables: sides.map(|input| (input.table.clone(), input.edition.table)),
            keys: edge.parent_keys.iter().zip(&edge.partner_keys).map(key).collect(),
            is_dealt: worker_plan.dealt_input() == Some(widened),
        }
    }

    pub fn taken(&self, column: Option<usize>, data_type: &DataType) -> Taken {
        Taken { column, data_type: data_type.clone(), identity: digest((self, column, data_type)) }
    }

    pub fn undealt(&self) -> Self {
        Self { is_dealt: false, ..self.clone() }
    }

    /// A stored segment in the order that the join's side files have.
    pub fn view(&self, segment: &Arc<Segment>) -> Result<Arc<Segment>> {
        if self.is_dealt { segment.dealt(&[]).map(Arc::new) } else { Ok(segment.clone()) }
    }

    /// What the footer of a side file must say. It stands for all that the file's values depend on.
    pub fn id_of(
        &self,
        SideName { segment: id, column, mark, rows }: SideName,
        segment: &Segment,
    ) -> SegmentId {
        let keys = Vec::from_iter(self.keys.iter().map(|[(key, _), _]| segment.column_version(*key)));
        digest((id, column, mark, rows, keys)).into()
    }
}

/// The identities of the columns for which a widening would seek at other workers, if it had no side files.
pub fn remote_columns(widening: &Widening, worker_plan: &WorkerPlan, snapshot: &Snapshot) -> Vec<u128> {
    let input = &worker_plan.inputs[widening.input];
    let shard_key = snapshot.stored_table(&input.table).and_then(|table| table.shard_key);
    let types = &input.types[input.types.len() - widening.columns.len()..];
    let identity = |(column, data_type): (&JoinedColumn, _)| {
        let edge = &widening.edges[column.edge];
        let is_remote = edge.way == Way::Stored && edge.parent_keys.first().copied() != shard_key;
        is_remote
            .then(|| Join::of(widening.input, edge, worker_plan).taken(column.column, data_type).identity)
    };
    widening.columns.iter().zip(types).filter_map(identity).collect()
}

/// A partner as it is at one mark.
#[derive(Clone)]
pub(super) struct Partner {
    pub mark: Mark,
    /// Of a query that read it at that mark.
    pub terms: Terms,
    /// Of its columns.
    pub types: Arc<[DataType]>,
    pub holdings: LazyHoldings,
    /// What to answer if a key has two rows.
    pub repeated_key: Error,
}

/// Seeks keys for a thread that computes, which waits meanwhile.
pub(super) struct Seeker {
    pub node: Arc<LayoutStore>,
    pub runtime: Handle,
    pub partner: Partner,
    pub lane: Lane,
    /// Fails once the work is no longer wanted.
    pub stop: Arc<dyn Fn() -> Result<()> + Send + Sync>,
    pub spent: Arc<Mutex<Spent>>,
}

impl Holders for Seeker {
    fn find(&self, keys: &[ArrayRef], wanted: &Wanted) -> Result<Partners> {
        let sought = Sought::new(keys, wanted)?;
        let (replies, spent) = self.runtime.block_on(async {
            tokio::select! {
                replies = self.partner.holdings.seek(&self.node, (&sought, wanted), self.lane) => replies,
                stopped = until_stopped(&*self.stop) => Err(stopped),
            }
        })?;
        *self.spent.lock() += spent;
        Some(sought.partners(&replies, wanted)?)
            .filter(|it| !it.repeats)
            .ok_or(self.partner.repeated_key.clone())
    }
}

async fn until_stopped(stop: Stop<'_>) -> Error {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        if let Err(stopped) = stop() {
            return stopped;
        }
    }
}

pub(super) fn digest(subject: impl Hash) -> u128 {
    let mut hash = Xxh3::new();
    subject.hash(&mut hash);
    hash.digest128()
}
