//! Finds a query's blocks, from the top down, and puts a scan of each one's rows in its place.

use std::collections::BTreeSet;
use std::sync::Arc;

use ballpark_finalize::{MOST_GROUPS, Part};
use ballpark_sql::dialect::arithmetic;
use ballpark_sql::{Obstacle, Planned, Typed, largest_table, obstacle};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, TableReference, plan_err};
use datafusion::logical_expr::utils::{conjunction, disjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, Filter, LogicalPlan, LogicalPlanBuilder, Projection, TableScan,
};
use itertools::Itertools;

use super::calendar::Calendar;
use super::inline::Deferred;
use super::{Block, split};
use crate::{Avoided, ExactPlan, OnlinePlan, paths};

pub const TOO_MANY_GROUPS: &str =
    "it goes on from more groups than can be estimated; group by the shard key, or by fewer values";

/// Each has rounds of its own.
const MOST_BLOCKS: usize = 16;
/// Of a table that the outer query reads, since the coordinator joins it in every round.
const MOST_JOINED_ROWS: u64 = 1_000_000;

pub fn columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// A projection whose columns have the names of `schema`.
pub fn named_as(schema: &DFSchema, exprs: Vec<Expr>, input: LogicalPlan) -> Result<LogicalPlan> {
    let named = exprs
        .into_iter()
        .zip(schema.iter())
        .map(|(expr, (table, field))| expr.alias_qualified(table.cloned(), field.name()));
    Ok(LogicalPlan::Projection(Projection::try_new(named.collect(), input.into())?))
}

/// The outer query and its blocks, and why the first aggregation that is no block is not.
pub fn blocks(query: &Typed, avoided: &Avoided) -> Planned<(LogicalPlan, Vec<Block>, Option<Obstacle>)> {
    let mut cutter = Cutter { query, avoided, blocks: Vec::new(), obstacle: None };
    let outer = cutter.cut(query.logical.clone(), Above::default())?;
    if cutter.blocks.len() > MOST_BLOCKS {
        return obstacle("it has too many aggregations to read them all at once");
    }
    if cutter.takes_a_total_twice() {
        return obstacle("it uses a total of floats in two ways, which must agree to the last digit");
    }
    if !cutter.blocks.is_empty() {
        cutter.narrow(&query.with(outer.clone()).outer()?)?;
    }
    let blocks = cutter.blocks.into_iter().map(|(_, mut block, is_pooled)| {
        Arc::make_mut(&mut block.plan).make_a_block(is_pooled);
        block.deferred.iter_mut().for_each(|deferred| deferred.is_pooled = is_pooled);
        block
    });
    Ok((outer, blocks.collect(), cutter.obstacle))
}

/// Whether a block whose keys have so many values is likely to have more groups than can be estimated.
fn are_too_many(values: f64, plan: &OnlinePlan) -> bool {
    values.min(plan.joined_rows) > 4.0 * MOST_GROUPS as f64
}

/// What is done with a step's rows.
#[derive(Clone, Copy, Default)]
struct Above {
    /// An aggregate or a window is taken over them.
    is_pooled: bool,
    /// An aggregate is taken over them with no join between.
    is_counted: bool,
}

struct Cutter<'a> {
    query: &'a Typed<'a>,
    avoided: &'a Avoided,
    /// Each with its logical plan, and whether it is pooled.
    blocks: Vec<(LogicalPlan, Block, bool)>,
    obstacle: Option<Obstacle>,
}

impl Cutter<'_> {
    fn cut(&mut self, plan: LogicalPlan, above: Above) -> Result<LogicalPlan> {
        let aggregate = match &plan {
            _ if !plan.all_out_ref_exprs().is_empty() => None,
            LogicalPlan::Aggregate(it) if above.is_counted || !it.aggr_expr.is_empty() => Some(it.clone()),
            LogicalPlan::Distinct(Distinct::All(input)) if above.is_counted => {
                Some(Aggregate::try_new(input.clone(), columns(input), Vec::new())?)
            }
            _ => None,
        };
        if let Some(aggregate) = aggregate {
            match self.aggregation(&aggregate, above.is_pooled) {
                Ok(cut) => return Ok(cut),
                // The reason of an inner aggregation says more.
                Err(obstacle) => self.obstacle = Some(obstacle),
            }
        }
        let inner = match plan {
            LogicalPlan::Aggregate(ref it) => Above { is_pooled: true, is_counted: !it.aggr_expr.is_empty() },
            LogicalPlan::Window(_) => Above { is_pooled: true, is_counted: false },
            // A part that is run once for several places must be cut alike in all of them.
            LogicalPlan::Join(_) | LogicalPlan::Extension(_) => Above { is_counted: false, ..above },
            _ => above,
        };
        plan.map_subqueries(|subquery| self.cut(subquery, Above::default()).map(Transformed::yes))?
            .transform_data(|plan| plan.map_children(|input| self.cut(input, inner).map(Transformed::yes)))
            .data()
    }

    fn aggregation(&mut self, aggregate: &Aggregate, is_pooled: bool) -> Planned<LogicalPlan> {
        self.read_once(aggregate, is_pooled).or_else(|obstacle| {
            let before = self.blocks.clone();
            let apart = split::apart(aggregate, &mut |part| self.aggregation(part, is_pooled));
            apart.ok().flatten().ok_or(obstacle).inspect_err(|_| self.blocks = before)
        })
    }

    /// As one block, or else as a few with an aggregation over them.
    fn read_once(&mut self, aggregate: &Aggregate, is_pooled: bool) -> Planned<LogicalPlan> {
        let whole = split::with_a_count(aggregate)?;
        let obstacle = match self.block(&whole) {
            Ok(block) => {
                let scan = self.scan(whole, block, is_pooled)?;
                return Ok(named_as(&aggregate.schema, columns(&scan), scan)?);
            }
            Err(obstacle) => obstacle,
        };
        if let Some(calendar) = Calendar::of(aggregate)
            && let Ok(block) = self.block(&calendar.block)
        {
            let groups = self.scan(calendar.block.clone(), block, true)?;
            return Ok(calendar.over(groups)?);
        }
        let Some(levels) = split::Levels::of(aggregate)? else { return Err(obstacle) };
        let blocks: Vec<_> = levels.lower.iter().map(|lower| self.block(lower)).try_collect()?;
        // The exact-only path could not read a block's projections.
        let has_too_many_pairs =
            |Block { plan, .. }: &Block| !plan.reads_a_copy() && are_too_many(plan.pairs_with_last_key, plan);
        if levels.counts_last_key && blocks.iter().any(has_too_many_pairs) {
            return Err(Obstacle(TOO_MANY_GROUPS.into()));
        }
        let scans =
            levels.lower.iter().zip(blocks).map(|(lower, block)| self.scan(lower.clone(), block, true));
        Ok(levels.upper(scans.try_collect()?)?)
    }

    fn block(&self, logical: &LogicalPlan) -> Planned<Block> {
        let (part, places) = self.query.part(logical.clone())?;
        let (plan, deferred) = match paths::online(&part, self.avoided)? {
            Ok(plan) => (plan, None),
            Err(obstacle) => {
                Deferred::of(&part, self.avoided)?.map(|(plan, it)| (plan, Some(it))).ok_or(obstacle)?
            }
        };
        if are_too_many(plan.most_values, &plan) {
            return obstacle(TOO_MANY_GROUPS);
        }
        if plan.finish.provisional_columns().contains(&true) {
            return obstacle(
                "it goes on from a first or last value, or from MIN or MAX of something other than a number, which a \
                 sample can find only for each shard key; group by that key, and leave out its NULLs",
            );
        }
        let inputs = part.inputs.iter().zip(places).map(|(input, place)| (input.alias.clone(), vec![place]));
        Ok(Block { plan: plan.into(), inputs: inputs.collect(), deferred })
    }

    /// A subquery that is answered first is summed apart from the others, and from any block that is the same CTE.
    fn takes_a_total_twice(&self) -> bool {
        let deferred = self.blocks.iter().flat_map(|(_, block, _)| &block.deferred);
        let is_a_block = |subquery: &LogicalPlan| {
            self.blocks.iter().any(|(block, ..)| ballpark_sql::once::names_total_of(subquery, block))
        };
        deferred.clone().flat_map(|it| &it.written).any(is_a_block)
            || ballpark_sql::once::share_a_total(deferred.flat_map(|it| &it.subqueries).map(|it| &it.logical))
    }

    /// Has each block read only for the groups that some use of it in the `outer` query lets through by their keys.
    fn narrow(&mut self, outer: &LogicalPlan) -> Result<()> {
        let (mut wanted, mut filter) = (vec![Vec::new(); self.blocks.len()], None);
        outer.apply_with_subqueries(|node| {
            let above = filter.take();
            match node {
                LogicalPlan::Filter(it)
                    if matches!(*it.input, LogicalPlan::TableScan(_)) && !has_subquery(&it.predicate) =>
                {
                    filter = Some(it.predicate.clone());
                }
                LogicalPlan::TableScan(scan) if let Some(part) = Part::of(scan) => wanted[part].push(above),
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        for (at, uses) in wanted.into_iter().enumerate() {
            let LogicalPlan::Aggregate(mut aggregate) = self.blocks[at].0.clone() else { continue };
            let keys = aggregate.group_expr.iter().unique().map(|key| key.clone().unalias()).collect_vec();
            let uses = uses.into_iter().map(|filter| on_keys(filter?, &keys)).collect::<Option<Vec<_>>>();
            let Some(filter) = uses.and_then(|uses| disjunction(uses.into_iter().unique())) else { continue };
            aggregate.input = Arc::new(LogicalPlan::Filter(Filter::try_new(filter, aggregate.input)?));
            if let Ok(Block { plan, deferred, .. }) = self.block(&LogicalPlan::Aggregate(aggregate)) {
                (self.blocks[at].1.plan, self.blocks[at].1.deferred) = (plan, deferred);
            }
        }
        Ok(())
    }

    /// Equal blocks are one, so that they are read once and their errors are known to be the same.
    fn scan(&mut self, logical: LogicalPlan, block: Block, is_pooled: bool) -> Result<LogicalPlan> {
        let number = self.blocks.iter().position(|known| known.0 == logical).unwrap_or(self.blocks.len());
        let scan = scan_of_part(number, logical.schema());
        match self.blocks.get_mut(number) {
            None => self.blocks.push((logical, block, is_pooled)),
            Some((_, known, was_pooled)) => {
                known.inputs.iter_mut().zip(block.inputs).for_each(|(known, more)| known.1.extend(more.1));
                *was_pooled |= is_pooled;
            }
        }
        scan
    }
}

pub fn has_subquery(expr: &Expr) -> bool {
    let is_one =
        |node: &Expr| Ok(matches!(node, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)));
    expr.contains_outer() || expr.exists(is_one).unwrap_or(true)
}

/// Those conditions of a filter on a block's rows that read only its keys, as conditions on the rows below.
fn on_keys(filter: Expr, keys: &[Expr]) -> Option<Expr> {
    let below = |condition: Expr| {
        let key = |node| match node {
            Expr::Column(column) => match (0..keys.len()).find(|at| column.name == format!("#{at}")) {
                Some(at) => Ok(Transformed::yes(keys[at].clone())),
                None => plan_err!("it reads an aggregate"),
            },
            other => Ok(Transformed::no(other)),
        };
        condition.transform_up(key).data().ok().filter(|it| it.any_column_refs() && !it.is_volatile())
    };
    // One that follows a test of an aggregate may rely on it as a guard, unless it only compares.
    let is_plain = |condition: &Expr| {
        let computes = |node: &Expr| {
            Ok(matches!(node, Expr::ScalarFunction(_) | Expr::Cast(_)) || arithmetic(node).is_some())
        };
        !condition.exists(computes).unwrap_or(true)
    };
    let mut is_guarded = false;
    conjunction(split_conjunction_owned(filter).into_iter().filter_map(|condition| {
        let moved = (!is_guarded || is_plain(&condition)).then(|| below(condition)).flatten();
        is_guarded |= moved.is_none();
        moved
    }))
}

/// Optimises the outer query for its estimates, and cuts out the parts that read no block. They are numbered from `first`.
pub fn tables(query: &Typed, first: usize) -> Planned<(LogicalPlan, Vec<ExactPlan>)> {
    if largest_table(&query.logical)? > MOST_JOINED_ROWS {
        return obstacle(
            "it joins its groups to a large table; aggregate that table first, or store the groups as a table",
        );
    }
    if ballpark_sql::asof::is_in(&query.logical) {
        return obstacle("it has an ASOF JOIN of its groups, and a sample may miss the nearest one");
    }
    let mut parts = Vec::new();
    let outer = query.outer()?.transform_down_with_subqueries(|node| {
        let mut must_stay = matches!(node, LogicalPlan::Subquery(_)) || !node.all_out_ref_exprs().is_empty();
        node.apply_with_subqueries(|step| {
            must_stay |= match step {
                LogicalPlan::TableScan(scan) => Part::of(scan).is_some(),
                // The estimates give up on one that is too large, but the exact path would not.
                LogicalPlan::Join(join) => join.on.is_empty(),
                _ => false,
            };
            Ok(TreeNodeRecursion::Continue)
        })?;
        if must_stay {
            return Ok(Transformed::no(node));
        }
        let scan = TableScan {
            table_name: TableReference::partial("table", parts.len().to_string()),
            source: Arc::new(Part { number: first + parts.len(), schema: node.schema().inner().clone() }),
            projection: None,
            projected_schema: node.schema().clone(),
            filters: Vec::new(),
            fetch: None,
            statistics_requests: BTreeSet::new(),
        };
        parts.push(node);
        Ok(Transformed::new(LogicalPlan::TableScan(scan), true, TreeNodeRecursion::Jump))
    });
    let outer = outer.data()?;
    let exact = |part: LogicalPlan| paths::exact(&query.part(part)?.0, "it reads only small tables");
    Ok((outer, parts.into_iter().map(exact).try_collect()?))
}

fn scan_of_part(number: usize, of: &DFSchema) -> Result<LogicalPlan> {
    let source = Arc::new(Part { number, schema: Part::schema(of.as_arrow()) });
    let scan = LogicalPlanBuilder::scan(TableReference::partial("block", number.to_string()), source, None)?
        .build()?;
    named_as(of, columns(&scan), scan)
}
