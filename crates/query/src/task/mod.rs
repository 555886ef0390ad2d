//! What a coordinator asks of workers for a query, and what they answer.
//!
//! A *stage* is one pass over all partitions: some rounds, the gathering of a lookup, or the sending of a shuffled
//! join's rows. A *task* is a stage narrowed to some partitions. It says everything that is needed to do it, so any
//! worker can, and a worker that has forgotten the query loses only time. Two things that may be large are left out:
//! the rows of gathered lookups, and a long list of a lookup's segments. A worker that lacks either says so, and is
//! supplied once.

mod accumulator;
mod course;
mod digests;
mod fanout;
mod layout;
mod lookups;
mod lot;
pub(crate) mod meetings;
mod partitioned;
mod tree;
mod widen;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use ballpark_estimate::Sampling;
use ballpark_execute::{Extent, Partial};
use ballpark_layout::stored::Terms;
use ballpark_plan::{PilotScan, Source, Way, WorkerPlan};
use ballpark_scheduler::cost::Costs;
use ballpark_scheduler::fairness::Share;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::Address;
use ballpark_shuffle::protocol::{Findings, ShuffleTask, Traffic, Usage};
use ballpark_transport::Request;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use self::accumulator::Arrival;
pub use self::accumulator::{Memory, StageAccumulator};
use self::digests::Lacks;
pub use self::fanout::{Dispatcher, Fanout, Progress, Supplies};
pub use self::layout::Layout;
use self::partitioned::Range;
pub(crate) use self::widen::widen_one;
pub use self::worker::{Tasks, routes};

#[derive(Clone, Serialize, Deserialize)]
pub struct Stage {
    /// For logs. A resumed query keeps its id, so `run` is what names a worker's state.
    pub query_id: String,
    pub run: Uuid,
    pub worker_plan: Arc<WorkerPlan>,
    pub job: Job,
    pub priority: Priority,
    /// Whose query it is, whatever its priority. A starved query's turn is nobody's, so that even its own user's queries pass
    /// a task of it that has run for long. All the analysts may share one token.
    pub share: Share,
    /// The query's, when the stage began.
    pub age: Duration,
    /// The seconds that this stage should take for each row that a partition holds, read or not.
    pub cost_per_row: f64,
    /// What its tasks are packed up to.
    pub task_cost: Duration,
    /// Most workers are short of memory for what they read.
    pub is_disk_bound: bool,
    /// For how long workers that lack memory are asked again, before the query gives up its rounds.
    pub wait_for_room: Duration,
    pub(crate) side_files: Terms,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Job {
    Pilot(Vec<PilotScan>),
    Gather {
        lookup: usize,
        partitions: u32,
    },
    /// A round from each extent to the next.
    Rounds {
        sampling: Sampling,
        path: Vec<Extent>,
    },
    Shuffle(ShuffleTask),
    /// A worker asks these of others: to own a range of a partitioned lookup, and for the rows that lie in it.
    Index(Range),
    Split(Range),
}

impl Job {
    /// The lookups that must be at hand.
    pub fn lookups<'a>(&self, worker_plan: &'a WorkerPlan) -> impl Iterator<Item = usize> + use<'a> {
        let lookups = match self {
            Self::Pilot(_) => Vec::new(),
            Self::Gather { lookup, .. } => worker_plan.lookups_under(*lookup),
            Self::Index(range) | Self::Split(range) => worker_plan.lookups_under(range.lookup),
            _ => (0..worker_plan.lookups.len()).collect(),
        };
        lookups.into_iter().filter(|&lookup| worker_plan.lookups[lookup].source != Source::Shuffled)
    }

    /// The partners that must be at hand whole, for the inputs that they widen. A pilot reads tables as they are.
    pub fn partners(&self, worker_plan: &WorkerPlan) -> Vec<usize> {
        self.partners_by(Way::Replicated, worker_plan)
    }

    pub fn partners_by(&self, way: Way, worker_plan: &WorkerPlan) -> Vec<usize> {
        if matches!(self, Self::Pilot(_)) {
            return Vec::new();
        }
        let edges = worker_plan.widenings.iter().flat_map(|widening| &widening.edges);
        edges.filter(|edge| edge.way == way).map(|edge| edge.partner).collect()
    }

    /// The inputs that are read partition by partition, the driver first.
    pub fn inputs(&self, worker_plan: &WorkerPlan) -> Vec<usize> {
        match self {
            Self::Pilot(scans) => scans.iter().map(|scan| scan.rows.driver()).collect(),
            Self::Gather { lookup, .. } => worker_plan.lookups[*lookup].rows.aligned_inputs(),
            Self::Index(range) | Self::Split(range) => {
                worker_plan.lookups[range.lookup].rows.aligned_inputs()
            }
            Self::Rounds { .. } => worker_plan.rows.aligned_inputs(),
            Self::Shuffle(task) => task.inputs(worker_plan),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Task {
    stage: Arc<Stage>,
    layout: Layout,
    /// Pass the partitions on to their holders, and merge what they answer.
    delegate: bool,
}

impl Request for Task {
    const METHOD: &'static str = "task";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Reply;
}

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every reply is the large one")]
enum Reply {
    Done(Done),
    LacksRows { lookup: usize },
    LacksLayout(Lacks),
}

#[derive(Serialize, Deserialize)]
struct Done {
    output: Output,
    /// Partitions that a merging node could not reach, and that `output` leaves out.
    missing: Vec<u32>,
    /// The holders that a merging node has found slow or silent. Its parent cannot see that for itself.
    ailing: Vec<Address>,
    /// Those that have background work left.
    wishing: Vec<Address>,
    effort: Effort,
    costs: Costs,
    /// How many tasks the worker can run at once.
    threads: usize,
    /// Its place in the memory of the node that has received it.
    #[serde(skip)]
    _arrival: Option<Arrival>,
}

impl Done {
    /// By a worker that delegated nothing.
    fn alone(output: Output, effort: Effort, threads: usize) -> Self {
        Self {
            output,
            missing: Vec::new(),
            ailing: Vec::new(),
            wishing: Vec::new(),
            effort,
            costs: Costs::default(),
            threads,
            _arrival: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Output {
    /// For each round.
    Totals(Vec<Partial>),
    Pieces(Vec<Bytes>),
    /// Only a meeting has totals, for each of its rounds.
    Shuffled(Vec<Partial>, Box<Findings>),
}

/// What some accepted tasks cost.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    pub tasks: u64,
    /// Those whose worker has lately read more from its disk than its memory holds.
    pub disk_bound_tasks: u64,
    /// Those that lacked side files for much of what they read.
    pub seeking_tasks: u64,
    pub cpu: Duration,
    pub bytes_moved: u64,
    /// The most that one of their jobs took. A difference of efforts keeps the later one's.
    pub memory_bytes: u64,
    /// Of a shuffled join. It only ever adds up: a difference of efforts keeps the later one's.
    pub traffic: Traffic,
}

impl From<Usage> for Effort {
    fn from(Usage { cpu, bytes_moved, memory_bytes, traffic }: Usage) -> Self {
        Self { cpu, bytes_moved, memory_bytes, traffic, ..Self::default() }
    }
}

impl std::ops::AddAssign for Effort {
    fn add_assign(&mut self, other: Self) {
        self.tasks += other.tasks;
        self.disk_bound_tasks += other.disk_bound_tasks;
        self.seeking_tasks += other.seeking_tasks;
        self.cpu += other.cpu;
        self.bytes_moved += other.bytes_moved;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        self.traffic += other.traffic;
    }
}

impl std::ops::Sub for Effort {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            tasks: self.tasks - earlier.tasks,
            disk_bound_tasks: self.disk_bound_tasks - earlier.disk_bound_tasks,
            seeking_tasks: self.seeking_tasks - earlier.seeking_tasks,
            cpu: self.cpu - earlier.cpu,
            bytes_moved: self.bytes_moved - earlier.bytes_moved,
            memory_bytes: self.memory_bytes,
            traffic: self.traffic,
        }
    }
}

/// The rows of a gathered lookup.
#[derive(Serialize, Deserialize)]
struct Supply {
    run: Uuid,
    lookup: usize,
    pieces: Arc<Vec<Bytes>>,
}

impl Request for Supply {
    const METHOD: &'static str = "supply";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = ();
}

fn size(message: &impl Serialize) -> u64 {
    postcard::experimental::serialized_size(message).unwrap_or(0) as u64
}
