//! A worker's two parts in a shuffled join: sending parcels, and owning a range of keys.
//!
//! A sender only puts its parcels on its shelf. Owners pull them when they are asked to meet, and keep what
//! they will need again. An owner that has lost its shelf pulls everything anew; a parcel that its sender
//! cannot supply is named in the reply, and the coordinator has it made again on another copy.
//!
//! ```text
//! room        the memory that all of a worker's shuffles share
//! shelf       one query's parcels on one worker
//! sender      making parcels, and supplying them a page at a time
//! pull        collecting one side's parcels from their senders
//! relay       a merging node takes over its children's small parcels
//! owner       a meeting: what to pull and in which order, and the join
//! meetings    on the coordinator: every range met, by the owner that met it last
//! ```

mod meetings;
mod owner;
mod pull;
mod relay;
mod room;
mod sender;
mod shelf;

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Consignment, KeySample, Routing, Shuffle, Survey, Verdicts};
use ballpark_execute::{Basis, Counts, Program, Segments};
use ballpark_plan::{Recipe, Side};
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::Address;
use ballpark_transport::Lease;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

pub use self::meetings::{Meetings, Met, Owners};
pub(super) use self::room::Room;
pub(super) use self::sender::supply;
use self::shelf::Label;
pub(super) use self::shelf::Shelf;
use super::worker::thread_time;
use super::{Effort, Output};
use crate::WorkerNode;

/// A job of a shuffled join.
#[derive(Clone, Serialize, Deserialize)]
pub struct Errand {
    pub duty: Duty,
    /// Other shuffled joins that have lately ended. Their room is wanted now, and no sooner.
    pub ended: Vec<Uuid>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Duty {
    /// Look for hot keys in the first pair of each side.
    Survey([Sampling; 2]),
    Send {
        /// At most one of each side.
        sendings: Vec<Sending>,
        /// Left parcels of earlier consignments will never be asked for again.
        keep_left_from: u32,
    },
    /// The one job that reads no partition.
    Meet(Meeting),
}

/// Read some pairs of one side into parcels.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sending {
    /// A query's consignments are numbered as they are made.
    pub number: u32,
    pub consignment: Consignment,
    /// Leave out the rows that the right side's filters rule out, where those are at hand.
    pub sift: bool,
}

/// One partition's parcels of one consignment are on a sender's shelf.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    pub side: Side,
    pub consignment: u32,
    pub partition: u32,
    /// A digest of how its rows were dealt to the ranges.
    pub dealt: u64,
    pub sender: Address,
    /// Over all ranges.
    pub rows: u64,
    pub bytes: u64,
}

/// Join one range's border.
#[derive(Clone, Serialize, Deserialize)]
pub struct Meeting {
    pub range: u32,
    pub routing: Arc<Routing>,
    /// The parcels to join. Those of the consignments before `first_new` have met each other already.
    pub receipts: Arc<Vec<Receipt>>,
    pub first_new: u32,
    /// For each side, whether some of it is still unread.
    pub sampled: [bool; 2],
    /// The least chance that an ordinary left unit has had of being read.
    pub left_fraction: f64,
    /// For each side, whether its rows must pass a filter of the other's keys before they move.
    pub sift: [bool; 2],
    /// It is the first round in which right rows are deferred, and an estimate will be made of it.
    pub weigh: bool,
    /// With these it is no join, but the settling of the common range's left rows.
    pub verdicts: Option<Verdicts>,
}

/// What errands report, besides totals.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    pub surveys: [Survey; 2],
    pub receipts: Vec<Receipt>,
    /// For each side, of the rows that were sent.
    pub keys: [KeySample; 2],
    pub counts: Vec<Vec<Counts>>,
    pub bases: Vec<Basis>,
    /// The receipts whose parcels an owner could not get.
    pub missing: Vec<usize>,
    pub verdicts: Verdicts,
}

/// What the senders and owners of a shuffled join saw.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// For each side, the rows that a key filter was asked about, and that it let through.
    pub sifted: [[u64; 2]; 2],
    pub spilled_bytes: u64,
    /// In the round in which each was new.
    pub joined_rows: u64,
    /// What went on sending and indexing the right side's rows.
    pub right_cpu: Duration,
}

impl Errand {
    /// The inputs that are read partition by partition.
    pub(super) fn inputs(&self, recipe: &Recipe) -> Vec<usize> {
        let Some((join, right)) = recipe.shuffled() else { return Vec::new() };
        let is_read = |side: Side| match &self.duty {
            Duty::Survey(_) => true,
            Duty::Send { sendings, .. } => sendings.iter().any(|sending| sending.consignment.side == side),
            Duty::Meet(_) => false,
        };
        let sides = [(Side::Left, &join.left), (Side::Right, &right.rows)].into_iter();
        sides.filter(|&(side, _)| is_read(side)).flat_map(|(_, rows)| rows.aligned_inputs()).collect()
    }
}

impl Receipt {
    fn label(&self, range: u32) -> Label {
        let &Self { side, consignment, partition, dealt, .. } = self;
        Label { side, consignment, partition, dealt, range }
    }
}

impl Findings {
    pub(super) fn merge(&mut self, other: Self) {
        self.surveys.iter_mut().zip(other.surveys).for_each(|(ours, theirs)| ours.merge(theirs));
        self.receipts.extend(other.receipts);
        self.keys.iter_mut().zip(other.keys).for_each(|(ours, theirs)| ours.merge(theirs));
        self.counts.extend(other.counts);
        self.bases.extend(other.bases);
        self.missing.extend(other.missing);
        self.verdicts.merge(other.verdicts);
    }
}

impl Traffic {
    fn sifted(side: Side, rows: [u64; 2]) -> Self {
        let mut traffic = Self::default();
        traffic.sifted[side] = rows;
        traffic
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, other: Self) {
        let sifted = self.sifted.as_flattened_mut().iter_mut().zip(other.sifted.as_flattened());
        sifted.for_each(|(ours, theirs)| *ours += theirs);
        self.spilled_bytes += other.spilled_bytes;
        self.joined_rows += other.joined_rows;
        self.right_cpu += other.right_cpu;
    }
}

/// Where one errand or one pull is carried out.
#[derive(Clone)]
pub(super) struct Workplace {
    node: Arc<WorkerNode>,
    shelf: Arc<Shelf>,
    program: Arc<Program>,
    segments: Arc<Segments>,
    run: Uuid,
    priority: Priority,
    lease: Lease,
    effort: Arc<Mutex<Effort>>,
}

impl Workplace {
    pub fn new(
        node: &Arc<WorkerNode>,
        shelf: Arc<Shelf>,
        (program, segments): (Arc<Program>, Arc<Segments>),
        (run, priority): (Uuid, Priority),
        lease: Lease,
    ) -> Self {
        Self { node: node.clone(), shelf, program, segments, run, priority, lease, effort: Arc::default() }
    }

    pub async fn run(self, Errand { duty, ended }: Errand, partitions: Vec<u32>) -> Result<(Output, Effort)> {
        ended.iter().for_each(|run| self.node.tasks.forget(run));
        let (partial, findings) = match duty {
            Duty::Survey(samplings) => (None, self.survey(samplings, partitions).await?),
            Duty::Send { sendings, keep_left_from } => {
                self.shelf.clear_left_before(keep_left_from);
                (None, self.send(sendings, partitions).await?)
            }
            Duty::Meet(meeting) => self.meet(meeting).await?,
        };
        Ok((Output::Shuffled(partial, Box::new(findings)), Effort { tasks: 1, ..*self.effort.lock() }))
    }

    /// Computes on the pool, as soon as there is a desk of so many bytes to do it at.
    async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Self, Shuffle) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (desk, place) = (self.room().desk(bytes, self.priority).await?, self.clone());
        let job = move || {
            let (_desk, began) = (desk, thread_time()?);
            let result = work(&place, Shuffle::of(&place.program, &place.segments, &|| place.lease.check())?);
            place.room().sweep();
            place.effort.lock().cpu += thread_time()? - began;
            result
        };
        self.node.tasks.pool.run(self.priority, job).await
    }

    fn room(&self) -> &Arc<Room> {
        &self.node.tasks.room
    }

    fn note(&self, traffic: Traffic) {
        self.effort.lock().traffic += traffic;
    }
}
