//! Gives each step its rows where and in the order that it needs them.
//!
//! DataFusion's rule for this skips a sort or a shuffle wherever it believes that the rows are already so, and moves
//! sorts and their limits through other steps. It has been wrong in both. Here nothing is believed and nothing moves:
//! a step that needs an order gets a sort of its own, and one that needs its keys together gets a shuffle of its own.

use std::sync::Arc;

use ballpark_sql::Outline;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_err};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr::{Distribution, LexOrdering};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;

use super::opaque::{OPAQUE, Opaque};
use super::peers::with_peers_together;
use super::through::{Plan, Through, ThroughExec};

#[derive(Debug)]
pub struct Arrange {
    /// A sort under a LIMIT keeps only its first rows, but cannot spill them. Beyond so many, it sorts all of its rows.
    pub most_kept: usize,
}

impl PhysicalOptimizerRule for Arrange {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        plan.transform_up(|step| {
            arranged(step, options.execution.target_partitions, self.most_kept)
                .and_then(with_peers_together)
                .map(Transformed::yes)
        })
        .data()
    }

    fn name(&self) -> &str {
        "arrange"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn arranged(step: Plan, streams: usize, most_kept: usize) -> Result<Plan> {
    if let Some(sort) = step.downcast_ref::<SortExec>() {
        let (input, kept) =
            (OPAQUE.over(sort.input().clone()), sort.fetch().filter(|&rows| rows <= most_kept));
        let rows = merged(sorted(input, sort.expr().clone(), kept), sort.expr().clone(), kept);
        // The limit is a step of its own, since datafusion-distributed would hand the merge's down to the sort.
        let is_limited = kept == sort.fetch();
        return Ok(if is_limited { rows } else { Arc::new(GlobalLimitExec::new(rows, 0, sort.fetch())) });
    }
    if let Some(limit) = step.downcast_ref::<LocalLimitExec>().filter(|it| !can_be_sent(it.fetch())) {
        return Ok(limit.input().clone());
    }
    let needs = |step: &Plan| {
        step.input_distribution_requirements()
            .into_per_child()
            .into_iter()
            .zip(step.required_input_ordering())
    };
    let is_content = needs(&step).all(|need| matches!(need, (Distribution::UnspecifiedDistribution, None)));
    if is_content && !step.is::<AggregateExec>() {
        return Ok(step);
    }
    // What a step needs may follow from what it knows of its input.
    let step = step.map_children(|input| Ok(Transformed::yes(OPAQUE.over(input))))?.data;
    let most_rows = step.downcast_ref::<GlobalLimitExec>().and_then(|it| it.fetch()?.checked_add(it.skip()));
    let mut needs = needs(&step);
    step.map_children(|input| {
        let Some((spread, order)) = needs.next() else { return Ok(Transformed::no(input)) };
        let order = order.map(|order| LexOrdering::from(order.into_single()));
        let input = match spread {
            Distribution::UnspecifiedDistribution => input,
            _ if streams == 1 || matches!(spread, Distribution::SinglePartition) => {
                return Ok(Transformed::yes(match order {
                    Some(order) => merged(sorted(input, order.clone(), None), order, None),
                    None => gathered(input, most_rows),
                }));
            }
            by_keys => Arc::new(RepartitionExec::try_new(input, by_keys.create_partitioning(streams))?),
        };
        Ok(Transformed::yes(match order {
            Some(order) => sorted(input, order, None),
            None => input,
        }))
    })
    .data()
}

/// A plan that goes to a worker keeps only 32 bits of an OFFSET, and of the limit of each stream.
pub fn can_be_sent(rows: usize) -> bool {
    u32::try_from(rows).is_ok()
}

/// Each stream by itself.
fn sorted(input: Plan, order: LexOrdering, fetch: Option<usize>) -> Plan {
    Arc::new(SortExec::new(order, input).with_preserve_partitioning(true).with_fetch(fetch))
}

fn merged(sorted: Plan, order: LexOrdering, fetch: Option<usize>) -> Plan {
    Arc::new(SortPreservingMergeExec::new(order, sorted).with_fetch(fetch))
}

fn gathered(input: Plan, most_rows: Option<usize>) -> Plan {
    match most_rows.filter(|&most| can_be_sent(most)) {
        _ if is_gathered(&input) => input,
        Some(most) => Arc::new(CoalescePartitionsExec::new(Arc::new(LocalLimitExec::new(input, most)))),
        None => Arc::new(CoalescePartitionsExec::new(input)),
    }
}

/// That it has one stream is not enough, since every task of a stage would have that one.
fn is_gathered(plan: &Plan) -> bool {
    plan.is::<CoalescePartitionsExec>()
        || plan.is::<SortPreservingMergeExec>()
        || plan.output_partitioning().partition_count() == 1 && plan.children().into_iter().any(is_gathered)
}

/// Fails unless the finished plan has the order, the limit and the columns of the one that it was made from.
pub fn require_kept(asked: &LogicalPlan, finished: &Plan) -> Result<()> {
    let kept = outline(finished);
    match Outline::of(asked) {
        Some(asked) if !kept.keeps(&asked) => internal_err!("{asked:?} was planned as {kept:?}"),
        _ if asked.schema().fields().len() != finished.schema().fields().len() => {
            internal_err!("{} was planned as {}", asked.schema(), finished.schema())
        }
        _ => Ok(()),
    }
}

fn outline(step: &Plan) -> Outline {
    if let Some(merge) = step.downcast_ref::<SortPreservingMergeExec>() {
        let descending = merge.expr().iter().map(|by| by.options.descending).collect();
        Outline { descending, skip: 0, fetch: merge.fetch() }
    } else if let Some(limit) = step.downcast_ref::<GlobalLimitExec>() {
        outline(limit.input()).limited(limit.skip(), limit.fetch())
    } else if step.is::<ProjectionExec>() || step.is::<ThroughExec<Opaque>>() || step.is::<CooperativeExec>()
    {
        outline(step.children()[0])
    } else {
        Outline::default()
    }
}
