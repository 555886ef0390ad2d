//! What a piece of SQL asks for, in the form that the coordinator acts on.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{AccessChange, Projection, Selection, Stored, Table};
use ballpark_error::Result;
use ballpark_estimate::{Limits, Sample};
use ballpark_finalize::{Domain, Finish, Largest, Part, Shape};
use ballpark_finalize::{Groups, Sampled, Stop};
use ballpark_sql::{Input, Reference, barrier};
use datafusion::logical_expr::{LogicalPlan, TableScan};

use crate::{Edge, NestedPlan, Pilot, WorkerPlan};

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "there is one for each query")]
pub enum Statement {
    Online(OnlinePlan),
    Nested(NestedPlan),
    Exact(ExactPlan),
    /// SHOW TABLES, DESCRIBE and EXPLAIN, which the snapshot alone answers.
    Listing(RecordBatch),
    CreateTable {
        name: String,
        schema: SchemaRef,
        shard_key: Option<usize>,
        time_column: Option<usize>,
        if_not_exists: bool,
    },
    DropTable {
        name: String,
        if_exists: bool,
    },
    Write(Box<crate::Write>),
    /// GRANT, REVOKE and ALTER USER.
    Access(AccessChange),
    /// EXPLAIN of a plan that has a pilot, and so may yet change.
    ExplainPiloted(Box<OnlinePlan>),
    ExplainAnalyze(Box<Statement>),
}

impl Statement {
    /// The lines that EXPLAIN prints for a query.
    pub fn explain(&self) -> Vec<String> {
        match self {
            Self::Online(plan) => {
                let again = plan
                    .second_pass
                    .iter()
                    .map(|it| format!("read again for the exact answer: {}", it.reason));
                plan.explanation.iter().cloned().chain(again).collect()
            }
            Self::Nested(plan) => plan.explain(),
            Self::Exact(plan) => {
                let shown = barrier::sealed(plan.logical.clone());
                let tree = shown.map(|shown| shown.display_indent().to_string()).unwrap_or_default();
                let heading = format!("exact only, because {}", plan.reason);
                std::iter::once(heading).chain(tree.lines().map(String::from)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// If it has estimates: the columns of its answer, and which of them are estimated.
    pub fn estimated_columns(&self) -> Option<(SchemaRef, Vec<bool>)> {
        match self {
            Self::Online(plan) => Some((plan.schema.clone(), plan.finish.estimated_columns())),
            Self::Nested(plan) => Some((plan.schema(), plan.estimated_columns())),
            _ => None,
        }
    }
}

/// A query that is estimated from samples on its way to the exact answer.
#[derive(Clone, Debug)]
pub struct OnlinePlan {
    pub worker_plan: WorkerPlan,
    /// For each of the worker plan's inputs, the segments that its predicates do not rule out.
    pub segments: Vec<Selection>,
    /// Those that it reads in the place of tables.
    pub projections: Vec<Arc<Projection>>,
    /// Each input whose columns are in one of those or in a widened input, with the input that reads them.
    pub absorbed: Vec<(usize, usize)>,
    /// What should be measured, so that a better plan can take its place.
    pub pilot: Pilot,
    /// What a joined row can add to each measure.
    pub limits: Limits,
    pub finish: Finish,
    /// The columns of the exact answer.
    pub schema: SchemaRef,
    /// Present when totals are good for estimates but cannot give every digit, as for a median. After the
    /// last round, this gives the exact answer in place of [`Finish::exact`].
    pub second_pass: Option<ExactPlan>,
    /// Present if a left join is sampled as an inner one. It lists the keys of all the groups, for
    /// [`Finish::set_listed_keys`].
    pub key_listing: Option<ExactPlan>,
    /// Present if each group lies within one value of the driver's shard key, and so may be read whole at once.
    pub key_of_a_group: Option<KeyOfAGroup>,
    pub expected: Expected,
    /// For each of the groups' keys, the values that it can have, if they can be counted.
    pub(crate) domains: Vec<Option<Domain>>,
    /// About how many values the key with the most has.
    pub(crate) most_values: f64,
    /// About how many combinations the last key makes with any one other.
    pub(crate) pairs_with_last_key: f64,
    /// About how many rows its filters leave, if no join multiplies them.
    pub(crate) joined_rows: f64,
    /// Whether its driver's rows must be scattered whatever the query is.
    pub(crate) is_unshuffled: bool,
    /// The inputs that must be scattered if an outer query can choose among the groups.
    pub(crate) singled_out_by_groups: ballpark_sql::columns::Inputs,
    /// What is read and how each join is made, in lines of words.
    pub explanation: Vec<String>,
}

impl OnlinePlan {
    /// Whether a sample draws its driver's units apart from their neighbours, at a page for each.
    pub fn is_scattered(&self) -> bool {
        self.is_unshuffled || self.worker_plan.sizings[self.worker_plan.rows.driver()].units.are_scattered
    }

    /// Whether it reads a projection that has rows of its own. A dealt table is of no use to an exact answer.
    pub(crate) fn reads_a_copy(&self) -> bool {
        self.projections.iter().any(|it| !it.definition.is_dealt())
    }

    /// Its groups after so many pairs of slices, for an outer query to read.
    pub fn sampled(&self, groups: &Groups, sample: Sample, pairs: u32, stop: Stop) -> Result<Sampled> {
        let shape = Shape {
            finish: &self.finish,
            schema: &self.schema,
            domains: &self.domains,
            is_scattered: self.is_scattered(),
            are_whole: self.key_of_a_group.is_some(),
            may_lack_groups: self.second_pass.is_some(),
        };
        Sampled::new(shape, groups, sample, pairs, stop)
    }

    /// Before the first round.
    pub(crate) fn unread(&self) -> Result<Sampled> {
        let (keys, measures) = (self.worker_plan.groups.iter(), self.worker_plan.measures.iter());
        let groups = Groups {
            keys: keys.map(|key| arrow::array::new_empty_array(key.data_type())).collect(),
            measures: measures.map(|measure| arrow::array::new_empty_array(&measure.data_type())).collect(),
        };
        self.sampled(&groups, Sample::empty(&self.limits), u32::MAX, &|| Ok(()))
    }
}

/// Guesses from statistics. They decide only how much the first round reads.
#[derive(Clone, Copy, Debug)]
pub struct Expected {
    pub groups: f64,
    /// The share of the driver's rows that pass its filters.
    pub passing: f64,
}

impl Expected {
    /// The least of the largest groups has about one row in so many. That of 20 among 2,000 has at most one in 20, and one
    /// in 2,000 if all are alike. The guess lies between: one in 200.
    pub fn one_in(self, largest: Largest) -> f64 {
        (self.groups * self.groups.min(largest.count() as f64)).sqrt()
    }
}

#[derive(Clone, Copy, Debug)]
pub enum KeyOfAGroup {
    /// A filter leaves only one.
    Filtered,
    /// It is this one of the group's keys, unless that is NULL.
    Grouped(usize),
}

/// A query that DataFusion runs to its end, with no estimates on the way.
#[derive(Clone, Debug)]
pub struct ExactPlan {
    /// Optimised. Its scans know only schemas: whoever runs it gives them their rows.
    pub logical: LogicalPlan,
    /// Why there are no estimates, as a clause: "it uses a window function".
    pub reason: String,
    pub inputs: Vec<Input>,
    /// For each input, the segments that its predicates do not rule out.
    pub segments: Vec<Vec<Arc<Stored>>>,
    pub schema: SchemaRef,
    /// About the most that any step holds for one row.
    pub row_bytes: usize,
    /// Of an outer query, the rows of the blocks that it reads.
    pub given: Vec<RecordBatch>,
    /// Those of its [wide scans](crate::WideSource).
    pub edges: Vec<Edge>,
    /// Whether some aggregation in it could read one.
    pub wants_a_projection: bool,
}

impl ExactPlan {
    /// Whether it reads rows that its reader may not, so that nothing but its answer may tell of what it read.
    pub fn hides_rows(&self) -> bool {
        barrier::is_in(&self.logical)
    }

    /// Which of [`Self::inputs`] a scan of [`Self::logical`] reads, and its table, if it reads a stored one.
    pub fn input_of(scan: &TableScan) -> Option<(usize, &Arc<Table>)> {
        Reference::of(scan).map(|reference| (reference.input, &reference.table))
    }

    /// Those of [`Self::given`] that a scan reads, if it reads any, with all their columns.
    pub fn given_to(&self, scan: &TableScan) -> Option<&RecordBatch> {
        self.given.get(Part::of(scan)?)
    }
}
