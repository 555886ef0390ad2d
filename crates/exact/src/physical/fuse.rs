//! Fuses each scan with as many of the steps above it as can run on one unit at a time, and sets how the other
//! joins run. It replaces DataFusion's own choice of joins, since the sides are already in their places.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{CastExpr, Column};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, HashJoinExecBuilder, NestedLoopJoinExec, PartitionMode, SortMergeJoinExec,
};
use datafusion::physical_plan::projection::ProjectionExec;

use super::BatchesExec;
use super::fragment::{Fragment, Steps};
use super::interrupt::MakeStoppable;
use super::pairs::Pairs;
use super::through::{Plan, Through};
use crate::scan::{Pieces, ScanExec, copied_bytes};

const MOST_FRUGALLY_HASHED: usize = 512 << 10;

#[derive(Debug)]
pub struct Fuse {
    pub pieces: Arc<Pieces>,
    /// If present, each join by keys is put under [`Pairs`].
    pub spare_pairs: Option<u64>,
}

/// What is known of steps that may yet be fused with those above them.
#[derive(Clone, Default)]
struct Open {
    inputs: BTreeSet<usize>,
    /// A unit must be a whole partition.
    is_aligned: bool,
    shard_keys: Vec<ShardKey>,
    /// It ends in a partial aggregate.
    is_capped: bool,
}

/// A column whose value, unless it is NULL, says which partition a row is in.
#[derive(Clone, Copy)]
struct ShardKey {
    column: usize,
    is_integer: bool,
    may_be_null: bool,
}

impl PhysicalOptimizerRule for Fuse {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        self.closed(self.fused(plan, options)?, options)
    }

    fn name(&self) -> &str {
        "fuse"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

impl Fuse {
    fn fused(&self, plan: Plan, options: &ConfigOptions) -> Result<(Plan, Option<Open>)> {
        if let Some(ScanExec { leaf: scan, .. }) = plan.downcast_ref() {
            let key = |(column, may_be_null)| ShardKey {
                column,
                is_integer: plan.schema().field(column).data_type().is_integer(),
                may_be_null,
            };
            let shard_keys = scan
                .shard_key
                .filter(|_| self.pieces.is_partitioned(scan.input))
                .map(key)
                .into_iter()
                .collect();
            let open = Open { inputs: [scan.input].into(), shard_keys, ..Open::default() };
            return Ok((plan, Some(open)));
        }
        let plan = hashed_if_small(plan)?;
        let inputs = plan.children().into_iter().map(|input| self.fused(input.clone(), options));
        let inputs = inputs.collect::<Result<Vec<_>>>()?;
        if let [(partial, Some(open))] = &inputs[..]
            && let Some(whole) = by_shard_key(&plan, partial, open)?
        {
            return Ok(whole);
        }
        let (open, is_collected) =
            (extended(&plan, &inputs), inputs.first().is_some_and(|(it, _)| is_batches(it)));
        let mut inputs = inputs.into_iter();
        let mut plan = plan
            .map_children(|old| match inputs.next() {
                Some((input, _)) if open.is_some() => Ok(Transformed::yes(input)),
                Some(input) => self.closed(input, options).map(Transformed::yes),
                None => Ok(Transformed::no(old)),
            })?
            .data;
        if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
            let is_collected = is_collected || join.null_aware;
            let mode = if is_collected { PartitionMode::CollectLeft } else { PartitionMode::Partitioned };
            plan = join.builder().with_partition_mode(mode).recompute_properties().build_exec()?;
        }
        if let Some(spare) = self.spare_pairs
            && (plan.is::<HashJoinExec>() || plan.is::<SortMergeJoinExec>())
        {
            plan = Pairs { spare }.over(plan);
        }
        Ok((plan, open))
    }

    fn closed(&self, (plan, open): (Plan, Option<Open>), options: &ConfigOptions) -> Result<Plan> {
        let Some(Open { inputs, is_aligned, .. }) = open else { return Ok(plan) };
        let units = match inputs.first().filter(|_| !is_aligned) {
            Some(&input) => self.pieces.in_runs(input),
            None => self.pieces.by_partition(&inputs),
        };
        let plan = MakeStoppable.optimize(plan, options)?;
        let (steps, streams) = (Arc::new(Steps::new(plan)), options.execution.target_partitions);
        Ok(Fragment { steps, units, replayed: Vec::new(), streams }.into_plan())
    }
}

/// A frugal attempt merges its joins, which sorts both sides and holds all the rows of a key. With a very small side, a hash table takes less.
fn hashed_if_small(plan: Plan) -> Result<Plan> {
    let is_small = |step: &Plan| {
        let bytes = |rows: &BatchesExec| rows.leaf.batches.iter().map(copied_bytes).sum::<usize>();
        Ok(step.downcast_ref().is_some_and(|rows| bytes(rows) <= MOST_FRUGALLY_HASHED))
    };
    let Some(it) = plan.downcast_ref::<SortMergeJoinExec>() else { return Ok(plan) };
    if !is_batches(it.left()) || !it.left().exists(is_small)? {
        return Ok(plan);
    }
    HashJoinExecBuilder::new(it.left().clone(), it.right().clone(), it.on().to_vec(), it.join_type())
        .with_filter(it.filter().clone())
        .with_null_equality(it.null_equality())
        .build_exec()
}

/// `None` unless `step` can join the fragment of its inputs.
fn extended(step: &Plan, inputs: &[(Plan, Option<Open>)]) -> Option<Open> {
    if step.fetch().is_some() || inputs.iter().flat_map(|(_, open)| open).any(|open| open.is_capped) {
        return None;
    }
    match inputs {
        [(_, Some(open))]
            if step.downcast_ref::<FilterExec>().is_some_and(|it| it.projection().is_none()) =>
        {
            Some(open.clone())
        }
        [(_, Some(open))] if let Some(projection) = step.downcast_ref::<ProjectionExec>() => {
            Some(open.computing(projection.expr().iter().map(|it| &it.expr)))
        }
        [(_, Some(open))] if let Some(aggregate) = step.downcast_ref::<AggregateExec>() => {
            let is_unordered = aggregate.aggr_expr().iter().all(|call| call.order_bys().is_empty());
            let keys = aggregate.group_expr().expr().iter().map(|(key, _)| key);
            (*aggregate.mode() == AggregateMode::Partial && is_unordered)
                .then(|| Open { is_capped: true, ..open.computing(keys) })
        }
        [(build, None), (_, Some(probe))] if is_batches(build) => {
            let before = match kind_of(step)? {
                JoinType::Inner | JoinType::Right => build.schema().fields().len(),
                JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark => 0,
                // These give rows of the build side once all the units have been seen.
                _ => return None,
            };
            Some(Open { shard_keys: shifted(&probe.shard_keys, before), ..probe.clone() })
        }
        [(build, Some(left)), (_, Some(right))] => {
            aligned(step.downcast_ref()?, left, right, build.schema().fields().len())
        }
        _ => None,
    }
}

fn aligned(join: &HashJoinExec, left: &Open, right: &Open, left_columns: usize) -> Option<Open> {
    use JoinType::*;
    let is_aligned =
        join.on().iter().any(|(a, b)| left.shard_key(a).is_some() && right.shard_key(b).is_some());
    let is_plain = !join.null_aware
        && !join.contains_projection()
        && join.null_equality() == NullEquality::NullEqualsNothing;
    let (ours, theirs) = (left.shard_keys.clone(), shifted(&right.shard_keys, left_columns));
    let shard_keys = match join.join_type() {
        Inner => [ours, theirs].concat(),
        Left | LeftSemi | LeftAnti | LeftMark => ours,
        Right => theirs,
        RightSemi | RightAnti | RightMark => right.shard_keys.clone(),
        Full => Vec::new(),
    };
    (is_aligned && is_plain).then(|| Open {
        inputs: &left.inputs | &right.inputs,
        is_aligned,
        shard_keys,
        is_capped: false,
    })
}

/// Both halves of an aggregate as one step, if each of its groups lies in one partition.
fn by_shard_key(step: &Plan, partial: &Plan, open: &Open) -> Result<Option<(Plan, Option<Open>)>> {
    let (Some(last), Some(first)) =
        (step.downcast_ref::<AggregateExec>(), partial.downcast_ref::<AggregateExec>())
    else {
        return Ok(None);
    };
    let is_final = matches!(last.mode(), AggregateMode::Final | AggregateMode::FinalPartitioned);
    let has_key = open.shard_keys.iter().any(|key| !key.may_be_null);
    if !(is_final && open.is_capped && has_key && !first.group_expr().has_grouping_set()) {
        return Ok(None);
    }
    let (keys, calls, filters) =
        (first.group_expr().clone(), first.aggr_expr().to_vec(), first.filter_expr().to_vec());
    let whole = AggregateExec::try_new(
        AggregateMode::Single,
        keys,
        calls,
        filters,
        first.input().clone(),
        first.input_schema(),
    )?;
    Ok(Some((Arc::new(whole), Some(Open { is_aligned: true, is_capped: false, ..open.clone() }))))
}

impl Open {
    /// An integer's position does not depend on its width.
    fn shard_key(&self, expr: &Arc<dyn PhysicalExpr>) -> Option<ShardKey> {
        if let Some(cast) = expr.downcast_ref::<CastExpr>() {
            return self
                .shard_key(cast.expr())
                .filter(|key| key.is_integer && cast.cast_type().is_signed_integer());
        }
        let column = expr.downcast_ref::<Column>()?.index();
        self.shard_keys.iter().copied().find(|key| key.column == column)
    }

    fn computing<'a>(&self, exprs: impl Iterator<Item = &'a Arc<dyn PhysicalExpr>>) -> Self {
        let keys =
            exprs.enumerate().filter_map(|(column, expr)| Some(ShardKey { column, ..self.shard_key(expr)? }));
        Self { shard_keys: keys.collect(), ..self.clone() }
    }
}

fn shifted(keys: &[ShardKey], by: usize) -> Vec<ShardKey> {
    keys.iter().map(|&key| ShardKey { column: key.column + by, ..key }).collect()
}

fn kind_of(join: &Plan) -> Option<JoinType> {
    let hashed = join.downcast_ref::<HashJoinExec>().filter(|it| !it.null_aware && !it.contains_projection());
    let looped = join.downcast_ref::<NestedLoopJoinExec>().filter(|it| !it.contains_projection());
    let crossed = join.is::<CrossJoinExec>().then_some(JoinType::Inner);
    hashed.map(|it| *it.join_type()).or(looped.map(|it| *it.join_type())).or(crossed)
}

/// Materialized rows in memory, perhaps with a key computed from them.
fn is_batches(plan: &Plan) -> bool {
    plan.downcast_ref::<BatchesExec>().is_some_and(|it| !it.leaf.is_on_disk)
        || plan.downcast_ref::<ProjectionExec>().is_some_and(|it| is_batches(it.input()))
}
