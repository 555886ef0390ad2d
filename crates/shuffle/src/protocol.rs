//! What a coordinator asks of the workers in a shuffled join, and what they report.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use ballpark_estimate::Sampling;
use ballpark_execute::shuffle::{Consignment, KeySample, Routing, Survey, Verdicts};
use ballpark_execute::{Basis, Counts};
use ballpark_plan::{Side, WorkerPlan};
use ballpark_scheduler::scatter::Address;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// A job of a shuffled join.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShuffleTask {
    pub duty: Duty,
    /// Other shuffled joins that have lately ended. Their room is wanted now, and no sooner.
    pub ended: Vec<Uuid>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Duty {
    /// Look for hot keys in the first pair of each side.
    Survey([Sampling; 2]),
    Send {
        /// Those of each round in turn. A round ends with its left side.
        sendings: Vec<Sending>,
        /// Left blocks of earlier consignments will never be asked for again.
        keep_left_from: u32,
    },
    /// The one job that reads no partition.
    Meet(Meeting),
}

/// Read some pairs of one side into blocks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sending {
    /// A query's consignments are numbered as they are made.
    pub number: u32,
    pub consignment: Consignment,
    /// Leave out the rows that the right side's filters rule out, where those are at hand.
    pub sift: bool,
}

/// One partition's blocks of one consignment are in a sender's store.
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

/// Names some blocks. Whichever worker makes them, they hold the same rows that have a partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    pub side: Side,
    pub consignment: u32,
    pub partition: u32,
    /// As in the receipt.
    pub dealt: u64,
    pub range: u32,
}

/// Join one range's border in each of some rounds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Meeting {
    pub range: u32,
    pub routing: Arc<Routing>,
    /// The blocks to join.
    pub receipts: Arc<Vec<Receipt>>,
    /// One or more, which are pulled together and joined apart. The right side is sampled in all of them or in none.
    pub rounds: Vec<Round>,
    /// For each side, whether its rows must pass a filter of the other's keys before they move.
    pub sift: [bool; 2],
    /// It is the first round in which right rows are deferred, and an estimate will be made of it.
    pub weigh: bool,
    /// With these it is no join, but the settling of the common range's left rows in each round.
    pub verdicts: Option<Vec<Verdicts>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Round {
    /// Its consignments are `first_new..end`. The blocks of earlier ones have met each other already.
    pub first_new: u32,
    pub end: u32,
    /// For each side, whether an estimate will rest on a sample of it.
    pub sampled: [bool; 2],
    /// Whether it leaves no left row unread.
    pub is_last: bool,
    /// As in a [`Border`](ballpark_execute::shuffle::Border).
    pub fractions: [f64; 2],
}

/// What tasks report, besides totals.
#[derive(Default, Serialize, Deserialize)]
pub struct Findings {
    pub surveys: [Survey; 2],
    pub receipts: Vec<Receipt>,
    /// For each side, of the rows that were sent.
    pub keys: [KeySample; 2],
    /// For each round, and each input.
    pub counts: Vec<Vec<Counts>>,
    pub bases: Vec<Basis>,
    /// The receipts whose blocks an owner could not get.
    pub missing: Vec<usize>,
    /// For each round.
    pub verdicts: Vec<Verdicts>,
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

/// What a task or a pull has cost.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu: Duration,
    pub bytes_moved: u64,
    /// The most that one of its jobs took.
    pub memory_bytes: u64,
    pub traffic: Traffic,
}

impl ShuffleTask {
    /// The inputs that are read partition by partition.
    pub fn inputs(&self, worker_plan: &WorkerPlan) -> Vec<usize> {
        let Some((join, right)) = worker_plan.shuffled() else { return Vec::new() };
        let is_read = |side: Side| match &self.duty {
            Duty::Survey(_) => true,
            Duty::Send { sendings, .. } => sendings.iter().any(|sending| sending.consignment.side == side),
            Duty::Meet(_) => false,
        };
        let sides = [(Side::Left, &join.left), (Side::Right, &right.rows)].into_iter();
        sides.filter(|&(side, _)| is_read(side)).flat_map(|(_, rows)| rows.aligned_inputs()).collect()
    }
}

impl Meeting {
    /// Its rounds as if they were one, which is how their blocks are pulled.
    pub(crate) fn as_one_round(&self) -> Round {
        let Round { end, fractions, .. } = self.rounds[self.rounds.len() - 1];
        Round { end, fractions, ..self.rounds[0] }
    }
}

impl Receipt {
    pub(crate) fn label(&self, range: u32) -> Label {
        let &Self { side, consignment, partition, dealt, .. } = self;
        Label { side, consignment, partition, dealt, range }
    }
}

impl Findings {
    pub fn merge(&mut self, other: Self) {
        self.surveys.iter_mut().zip(other.surveys).for_each(|(ours, theirs)| ours.merge(theirs));
        self.receipts.extend(other.receipts);
        self.keys.iter_mut().zip(other.keys).for_each(|(ours, theirs)| ours.merge(theirs));
        (0..).zip(other.counts).for_each(|(round, counts)| self.count(round, &counts));
        self.bases.extend(other.bases);
        self.missing.extend(other.missing);
        self.verdicts.resize(self.verdicts.len().max(other.verdicts.len()), Verdicts::default());
        self.verdicts.iter_mut().zip(other.verdicts).for_each(|(ours, theirs)| ours.merge(theirs));
    }

    pub(crate) fn count(&mut self, round: usize, counts: &[Counts]) {
        self.counts.resize(self.counts.len().max(round + 1), vec![Counts::default(); counts.len()]);
        Counts::add_all(&mut self.counts[round], counts);
    }
}

impl Traffic {
    pub(crate) fn sifted(side: Side, rows: [u64; 2]) -> Self {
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

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.bytes_moved += other.bytes_moved;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        self.traffic += other.traffic;
    }
}
