//! What the planner has measured before it settles on a plan.
//!
//! No statistic says how many parts are `LIKE '%green%'`, or which keys of a calendar have `year = 2001`. So a plan
//! with joins may come with a *pilot*: the filters of all its tables but the largest, for the workers to try. The query
//! is then planned again, knowing two things.
//!
//! - **How many rows pass**, which decides the order of the joins and their shapes. A large table is sampled.
//! - **Between which values their join keys lie**, if the table is small enough to read whole. That range is exact, and
//!   crosses joins like one that the query states. So a filter on a dimension rules out segments of its facts.
//!
//! The tables of a widened driver have no order to be decided, so one of them is tried only if its range could do that.
//!
//! The new plan may have a pilot too, for a table that those ranges have only now narrowed. What a pilot reads
//! depends on the snapshot alone, so a query that is resumed comes to the same plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use ballpark_catalog::{Projection, Selected, Selection, Snapshot};
use ballpark_sql::columns::facts::Range;
use ballpark_sql::{Input, Planned};
use ballpark_storage::PartitionId;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::flatten::{Block, equality};
use super::lower::scan;
use super::monotone::Monotone;
use super::plan_knowing;
use super::scope::Scope;
use super::widen::{Partner, Tree};
use crate::{Avoided, OnlinePlan, Step};

/// No plan for fewer rows than this is bad enough to pay for a round trip.
const LEAST_ROWS: f64 = 200e3;
/// A table is read whole up to so many rows. Of a larger one, so many are read in so many partitions.
const WHOLE_ROWS: f64 = 256e3;
const SAMPLED_ROWS: f64 = 64e3;
const SAMPLED_PARTITIONS: usize = 8;
/// A range costs every row of the other table a test. It is used if it leaves no more than this share of the values.
const NARROW: f64 = 0.75;

#[derive(Clone, Debug, Default)]
pub struct Pilot {
    pub scans: Vec<PilotScan>,
    /// For each input, as in [`OnlinePlan::segments`].
    pub segments: Vec<Selection>,
    origin: Option<Arc<Origin>>,
    /// If the plan is a block of a nested query, whether that is pooled.
    block: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PilotScan {
    /// A [`Step::Scan`], which yields the join keys whose ranges are wanted.
    pub rows: Step,
    /// Of each segment's rows, in these partitions.
    pub share: f64,
    pub partitions: BTreeSet<u32>,
}

/// What a scan found in some partitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observation {
    pub read: u64,
    pub passed: u64,
    /// For each key, its least and greatest value in the rows that passed, and whether it was NULL in any.
    pub keys: Vec<(Option<Range>, bool)>,
}

/// All that it takes to plan again.
#[derive(Debug)]
pub(super) struct Origin {
    pub logical: LogicalPlan,
    pub inputs: Vec<Input>,
    pub snapshot: Snapshot,
    pub avoided: Avoided,
    pub known: Vec<Measured>,
}

/// Of the rows of one input that pass its filters.
#[derive(Clone, Debug)]
pub struct Measured {
    pub input: usize,
    table: String,
    rows: f64,
    ranges: Vec<(usize, Range)>,
}

impl PilotScan {
    /// The partition, of so many, with which a segment is read: the first that it spans.
    pub fn reader_of(segment: Option<PartitionId>, partitions: u32) -> u32 {
        segment.map_or(0, |spanned| spanned.among(partitions).start)
    }
}

impl Observation {
    pub fn merge(&mut self, other: Self) {
        (self.read, self.passed) = (self.read + other.read, self.passed + other.passed);
        self.keys.resize(self.keys.len().max(other.keys.len()), (None, false));
        for (ours, (range, has_nulls)) in self.keys.iter_mut().zip(other.keys) {
            let range = ours.0.into_iter().chain(range).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
            *ours = (range, ours.1 || has_nulls);
        }
    }
}

impl Pilot {
    /// Once each table has its own predicates, and before any is moved above a join.
    pub(super) fn of(block: &Block, trees: &[Tree], scope: &Scope) -> Planned<Self> {
        let mut pilot = Self::default();
        let is_partner = |input: usize| trees.iter().any(|tree| tree.inputs().skip(1).contains(&input));
        let scanned = scope.inputs.iter().filter(|(input, _)| !is_partner(**input));
        let largest = scanned.max_by_key(|(_, facts)| facts.scanned_rows() as u64);
        let Some((&largest, _)) = largest.filter(|(_, facts)| facts.scanned_rows() >= LEAST_ROWS) else {
            return Ok(pilot);
        };
        let of_the_largest = trees.iter().filter(|tree| tree.root == largest).flat_map(|tree| &tree.partners);
        let may_prune = |it: &Partner| {
            scope.facts(it.edge.child).scanned_rows() <= WHOLE_ROWS && it.may_prune(largest, scope)
        };
        let needless = of_the_largest.filter(|it| !may_prune(it)).map(|it| it.edge.child);
        let needless = needless.chain([largest]).collect_vec();
        let keys = join_keys(block).into_iter().filter_map(|key| Monotone::of(key, scope));
        let keys = keys.map(|key| (key.input, key.column)).unique().into_group_map();
        for (&input, facts) in &scope.inputs {
            let (rows, is_whole) = (facts.scanned_rows(), facts.scanned_rows() <= WHOLE_ROWS);
            let keys = keys.get(&input).filter(|_| is_whole).into_iter().flatten().copied();
            let is_integer =
                |&at: &usize| !matches!(facts.table.schema.field(at).data_type(), DataType::Decimal128(..));
            let keys = keys.filter(is_integer).collect_vec();
            // The statistics tell well enough how many rows lie in a range, but not where their other keys lie.
            let tells = !facts.predicates.is_empty()
                || keys.iter().any(|key| facts.ranges.keys().any(|column| column != key));
            if needless.contains(&input) || rows == 0.0 || facts.passing.is_some() || !tells {
                continue;
            }
            let reader = |list: &Selected| PilotScan::reader_of(list.partition, scope.partitions);
            let lists = facts.segments().lists();
            let partitions: BTreeSet<_> = lists
                .iter()
                .map(reader)
                .unique()
                .take(if is_whole { usize::MAX } else { SAMPLED_PARTITIONS })
                .collect();
            let read = lists.iter().filter(|list| partitions.contains(&reader(list)));
            let held: u64 = read.map(|list| list.list.rows(&list.kept)).sum();
            pilot.scans.push(PilotScan {
                rows: scan(input, &keys.iter().map(|&at| facts.columns[at].clone()).collect_vec(), scope)?.0,
                share: if is_whole { 1.0 } else { (SAMPLED_ROWS / held as f64).min(1.0) },
                partitions,
            });
        }
        if !pilot.scans.is_empty() {
            pilot.segments = scope.inputs.values().map(|facts| facts.segments().clone()).collect();
        }
        Ok(pilot)
    }

    pub(super) fn remember(&mut self, origin: impl FnOnce() -> Origin) {
        self.origin = (!self.scans.is_empty()).then(|| origin().into());
    }
}

impl OnlinePlan {
    /// Makes it a block of a nested query, and so too any plan that takes its place.
    ///
    /// A group that lies within one key is certain once it is met. But a sum over such groups must allow for the others,
    /// so in a block that `is_pooled` they are scaled up like any.
    pub(crate) fn make_a_block(&mut self, is_pooled: bool) {
        let plan = &mut self.worker_plan;
        (plan.keeps_replicates, self.pilot.block) = (true, Some(is_pooled));
        let shuffled = plan.shuffled().map(|(_, right)| right.rows.driver());
        for driver in shuffled.into_iter().chain([plan.rows.driver()]) {
            plan.sizings[driver].units.are_scattered |= self.singled_out_by_groups >> driver & 1 == 1;
        }
        if is_pooled {
            self.key_of_a_group = None;
            self.worker_plan.sizings.iter_mut().for_each(|sizing| sizing.units.are_groups = false);
        }
    }

    /// The plan that follows from what each scan of its pilot found. `None` if that is no online one, or if it takes a
    /// second pass that this one does not.
    pub fn informed_by(&self, observations: &[Observation]) -> Option<Self> {
        let Origin { logical, inputs, snapshot, avoided, known } = self.pilot.origin.as_deref()?;
        let measured = |(scan, found): (&PilotScan, &Observation)| {
            let Step::Scan { input, columns, .. } = &scan.rows else { unreachable!("a pilot only scans") };
            let (all, passed) = (self.pilot.segments[*input].rows(), found.passed as f64);
            let keys = columns.iter().zip(&found.keys).filter(|(_, (_, has_nulls))| !has_nulls);
            let ranges = keys.map(|(&column, (range, _))| (column, range.unwrap_or((1, 0))));
            let (rows, ranges) = match found.read == all {
                true => (passed, ranges.collect()),
                false => (passed.max(1.0) / found.read.max(1) as f64 * all as f64, Vec::new()),
            };
            Measured { input: *input, table: self.worker_plan.inputs[*input].table.clone(), rows, ranges }
        };
        let known = known.iter().cloned().chain(self.pilot.scans.iter().zip(observations).map(measured));
        let (mut plan, second_pass) =
            plan_knowing(logical, inputs, self.schema.clone(), snapshot, avoided, known.collect()).ok()?;
        if second_pass.is_some() && self.second_pass.is_none() {
            return None;
        }
        self.pilot.block.into_iter().for_each(|is_pooled| plan.make_a_block(is_pooled));
        // The query is watching only those, for one that is given up.
        let is_read = |new: &Arc<Projection>| self.projections.iter().any(|old| old.name == new.name);
        (plan.second_pass, plan.key_listing) = (self.second_pass.clone(), self.key_listing.clone());
        plan.projections.iter().all(is_read).then_some(plan)
    }
}

/// Tells each table what has been measured of it. No row that passes its filters lies outside those ranges.
pub(super) fn apply(scope: &mut Scope) {
    for Measured { input, table, rows, ranges } in scope.measured.clone() {
        let facts = scope.facts_mut(input);
        // In this plan a projection may stand for the table, or have absorbed it and left it no columns.
        if facts.table.name != table || facts.columns.is_empty() {
            continue;
        }
        facts.passing = Some(rows);
        let width = |(low, high): Range| high as f64 - low as f64 + 1.0;
        for (column, range) in ranges {
            if facts.stored_range(column).is_some_and(|all| width(range) <= NARROW * width(all)) {
                facts.restrict(column, range);
            }
        }
    }
}

fn join_keys(block: &Block) -> Vec<&Expr> {
    let conditions = block.predicates.iter().chain(block.attached.iter().flat_map(|it| &it.on));
    let inner = block.attached.iter().flat_map(|it| join_keys(&it.block));
    conditions.filter_map(equality).flat_map(|(a, b)| [a, b]).chain(inner).collect()
}
