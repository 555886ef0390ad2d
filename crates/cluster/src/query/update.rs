//! What a client asks for, and what it is told.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use ballpark_error::{Error, Result};
use ballpark_finalize::{Answer, InView, Interest, Largest};
use ballpark_plan::{Avoided, Source};
use serde::{Deserialize, Serialize};

use super::Unread;
use crate::Cancellation;

/// Reads from the JSON body of a query request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default)]
pub struct QueryRequest {
    pub sql: String,
    pub confidence: f64,
    /// Fixes the random order. Fresh if absent.
    pub seed: Option<u64>,
    /// Stop once usable at this relative half-width. Runs to exact if absent.
    pub until: Option<f64>,
    /// The groups that must be that close.
    pub largest: Largest,
    /// How many groups an inexact update carries.
    pub max_rows: usize,
    /// Which of those its reader sees.
    pub in_view: InView,
    /// The groups to put first, in place of the largest.
    pub focus: Option<Interest>,
    /// The token of an earlier update of the same SQL, from which to carry on.
    pub resume: Option<String>,
    /// The largest share of an input to read between two updates.
    pub max_step: Option<f64>,
    /// What to do without, in order to measure what it is worth. The answer is the same.
    pub without: Vec<Technique>,
    /// Its client goes elsewhere after a silence, and so would rather have a first line that a later one may correct.
    #[serde(skip)]
    pub may_leave: bool,
    /// For a caller that must know, when it drops the statement, whether its commit has begun.
    #[serde(skip)]
    pub cancellation: Option<Cancellation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Technique {
    Estimates,
    Focus,
    Projections,
    KeyFilters,
    ParcelPacking,
    HotKeySplitting,
    CachedLookups,
    SoughtLookups,
    GatheredLookups,
    PartitionedLookups,
    ShuffledJoins,
}

impl Default for QueryRequest {
    fn default() -> Self {
        Self {
            sql: String::new(),
            confidence: 0.95,
            seed: None,
            until: None,
            largest: Largest::default(),
            max_rows: 1000,
            in_view: InView::All,
            focus: None,
            resume: None,
            max_step: None,
            without: Vec::new(),
            may_leave: false,
            cancellation: None,
        }
    }
}

impl QueryRequest {
    pub fn new(sql: impl Into<String>) -> Self {
        Self { sql: sql.into(), ..Self::default() }
    }

    pub(super) fn uses(&self, technique: Technique) -> bool {
        !self.without.contains(&technique)
    }

    pub(super) fn avoided(&self) -> Avoided {
        let source = |technique: &Technique| match technique {
            Technique::CachedLookups => Some(Source::Cached),
            Technique::SoughtLookups => Some(Source::Sought),
            Technique::GatheredLookups => Some(Source::Gathered),
            Technique::PartitionedLookups => Some(Source::Partitioned),
            Technique::ShuffledJoins => Some(Source::Shuffled),
            _ => None,
        };
        let sources = self.without.iter().filter_map(source).collect();
        Avoided { sources, estimates: !self.uses(Technique::Estimates) }
    }

    /// With no target so loose that luck would meet it.
    pub(super) fn tightened(self) -> Self {
        let loosest = ballpark_estimate::loosest_target(self.confidence);
        Self { until: self.until.map(|until| until.min(loosest)), ..self }
    }

    pub(super) fn check(&self) -> Result<()> {
        let demand = |holds: bool, rule: &str| holds.then_some(()).ok_or(Error::user("bad_request", rule));
        demand(self.confidence > 0.0 && self.confidence < 1.0, "confidence must lie between 0 and 1")?;
        demand(self.until.is_none_or(|until| until > 0.0), "until must be above 0, such as 0.01 for 1%")?;
        demand(self.max_step.is_none_or(|step| step > 0.0), "max_step must be above 0, such as 0.1")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Running,
    /// Held up by the partitions in [`Update::unreachable`].
    Waiting,
    Exact,
    /// Ended by [`QueryRequest::until`].
    Stopped,
    Cancelled,
    Failed,
}

impl State {
    /// Whether an update in this state is the last of its stream.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Running | Self::Waiting)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Running => "running",
            Self::Waiting => "waiting",
            Self::Exact => "exact",
            Self::Stopped => "stopped",
            Self::Cancelled => "cancelled",
            Self::Failed => "failed",
        }
    }
}

/// All that is known of a query at one moment. Each stands alone.
#[derive(Clone)]
pub struct Update {
    pub query_id: String,
    pub seq: u64,
    pub state: State,
    pub elapsed: Duration,
    pub snapshot: u64,
    pub resume: String,
    /// The fraction read of each table reference, by alias.
    pub inputs: Vec<(String, f64)>,
    /// The share of the work to the exact answer that is done, if that can be told.
    pub progress: Option<f64>,
    pub unreachable: Vec<u32>,
    /// The columns of the exact answer.
    pub schema: SchemaRef,
    /// For each of them, whether it has bounds until then.
    pub estimated: Vec<bool>,
    /// Without rows before the first round. An update that repeats an answer shares its allocation.
    pub answer: Arc<Answer>,
    /// To be kept for as long as any of its rows are.
    pub unread: Arc<Unread>,
    /// Something the analyst should know, such as why there are no estimates.
    pub notice: Option<String>,
    /// Present when the state is [`State::Failed`].
    pub error: Option<Error>,
    /// Rows of the slices that count toward the answer, before filters.
    pub rows_read: u64,
    /// In the place of those, if some are closed to the client. Only the history of queries is told.
    pub hidden_rows_read: u64,
    /// Bytes of tasks, lookups and results that those slices cost the network.
    pub bytes_moved: u64,
}

/// A query in progress, as an operator sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunningQuery {
    pub query_id: String,
    pub owner: String,
    pub sql: String,
    pub state: State,
    pub elapsed: Duration,
    pub snapshot: u64,
    pub inputs: Vec<(String, f64)>,
    /// The worst relative half-width among the largest groups, if they all have intervals.
    pub error: Option<f64>,
}
