//! What a client asks for, and what it is told.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use ballpark_error::{Code, Error, Result};
use ballpark_finalize::{Answer, InView, Interest, Largest, USABLE, Until};
use ballpark_layout::projection::LayoutOptions;
use ballpark_node::Cancellation;
use ballpark_plan::{Avoided, RepeatedKey, Source};
use serde::{Deserialize, Serialize};

use super::Unread;

/// Reads from the JSON body of a query request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default)]
pub struct QueryRequest {
    pub sql: String,
    pub confidence: f64,
    /// Fixes the random order. Fresh if absent.
    pub seed: Option<u64>,
    /// Stop once this close. Runs to exact if absent.
    pub until: Option<Until>,
    /// The groups that must be that close.
    pub largest: Largest,
    /// The share of those groups that is enough.
    pub share: f64,
    /// The names of the columns that must be that close. With none, all must.
    pub columns: Vec<String>,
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
    /// Makes a change count once, however often it is sent with this id.
    pub statement_id: Option<String>,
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
    JoinedColumns,
    KeyFilters,
    ParcelPacking,
    HotKeySplitting,
    OutlierSearch,
    CachedLookups,
    /// No plan has this shape, so doing without it changes nothing.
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
            share: 1.0,
            columns: Vec::new(),
            max_rows: 1000,
            in_view: InView::All,
            focus: None,
            resume: None,
            max_step: None,
            without: Vec::new(),
            may_leave: false,
            statement_id: None,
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

    pub(super) fn avoided(&self, repeated_keys: Vec<RepeatedKey>, layout: LayoutOptions) -> Avoided {
        let source = |technique: &Technique| match technique {
            Technique::CachedLookups => Some(Source::Cached),
            Technique::GatheredLookups => Some(Source::Gathered),
            Technique::PartitionedLookups => Some(Source::Partitioned),
            Technique::ShuffledJoins => Some(Source::Shuffled),
            _ => None,
        };
        let sources = self.without.iter().filter_map(source).collect();
        let [estimates, joined_columns, outlier_search] =
            [Technique::Estimates, Technique::JoinedColumns, Technique::OutlierSearch]
                .map(|it| !self.uses(it));
        // Seeking every key costs more than a partitioned lookup does, unless side files will take its place.
        let side_files = layout.budget == 0.0 || !self.uses(Technique::Projections);
        let replicas_of_over = layout.replicated_rows;
        Avoided {
            sources,
            estimates,
            outlier_search,
            joined_columns,
            side_files,
            replicas_of_over,
            repeated_keys,
        }
    }

    /// With no target so loose that luck would meet it.
    pub(super) fn tightened(self) -> Self {
        Self { until: self.until.map(|until| until.tightened(self.confidence)), ..self }
    }

    /// The error that its rounds are aimed at.
    pub(super) fn target(&self) -> f64 {
        self.until.map_or(USABLE, Until::target)
    }

    pub(super) fn check(&self) -> Result<()> {
        let demand = |holds: bool, rule: &str| holds.then_some(()).ok_or(Error::user(Code::BadRequest, rule));
        demand(self.confidence > 0.0 && self.confidence < 1.0, "confidence must lie between 0 and 1")?;
        demand(self.share > 0.0 && self.share <= 1.0, "share must be above 0 and at most 1, such as 0.95")?;
        demand(self.max_step.is_none_or(|step| step > 0.0), "max_step must be above 0, such as 0.1")
    }

    /// A statement with no estimates is as close as anyone could ask, whatever is named.
    pub(super) fn check_columns(&self, schema: &SchemaRef, estimated: &[bool]) -> Result<()> {
        let names =
            Vec::from_iter(schema.fields().iter().zip(estimated).filter(|it| *it.1).map(|it| &**it.0.name()));
        match self.columns.iter().find(|column| !names.is_empty() && !names.contains(&column.as_str())) {
            Some(column) => Err(Error::user(
                Code::BadRequest,
                format!("{column} is not one of the estimated columns, which are {}", names.join(", ")),
            )),
            None => Ok(()),
        }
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
    /// For each column, whether it has no bounds and yet may change until it is exact.
    pub provisional: Vec<bool>,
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
    /// All of a query's updates share it. Only the history of queries is told.
    pub profile: super::Profile,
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
