//! A query that does more with its groups than pick and order them.
//!
//! It is cut into *blocks* and an *outer query*. A block is one aggregation over a graph of joins, and is planned and
//! read like any query of that shape. The outer query is all that is computed from the blocks' rows: windows, joins,
//! unions and further aggregates. It is [estimated](ballpark_finalize::outer) from the blocks' samples after every round,
//! and in the end run exactly on their exact rows.
//!
//! ```text
//! cut      finds the blocks, and the parts of the outer query that read only small tables
//! split    makes two levels of an aggregation that is no block as it stands: ROLLUP, UNION ALL, FULL JOIN, DISTINCT
//! inline   subqueries whose values a block needs before it can begin
//! ```

mod calendar;
mod cut;
mod inline;
mod split;

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use ballpark_error::Result;
use ballpark_finalize::outer::{Context, Outlook};
use ballpark_finalize::{Answer, Asked, Found, Part};
use ballpark_sql::{Input, Obstacle, Planned, Typed, obstacle};
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{JoinType, LogicalPlan};
use itertools::Itertools;

use self::inline::Deferred;
use crate::{Avoided, ExactPlan, OnlinePlan, Statement, paths};

const NOT_YET: &str = "A value that is taken over groups has them once the sample has met each of those often enough. \
                       If some are rare or never occur, join the groups to a list of those that matter.";

#[derive(Clone, Debug)]
pub struct NestedPlan {
    /// Every table reference of the query.
    pub inputs: Vec<Input>,
    pub blocks: Vec<Block>,
    /// Absent if the query has no estimates.
    outer: Option<Outer>,
    /// Over the blocks, and stored tables.
    exact: ExactPlan,
}

/// The outer query, as it is estimated.
#[derive(Clone, Debug)]
struct Outer {
    /// Over the blocks, and then the tables.
    plan: LogicalPlan,
    tables: Vec<ExactPlan>,
    estimated_columns: Vec<bool>,
    /// For each column that will have no interval though it is not certain, a sentence that says why.
    doubts: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Block {
    pub plan: Arc<OnlinePlan>,
    /// For each of the block's own table references, its alias and the query's inputs that it stands for. A CTE that is
    /// used twice is read once.
    pub inputs: Vec<(String, Vec<usize>)>,
    /// If it has subqueries to be answered first, `plan` is only of the right shape.
    pub deferred: Option<Deferred>,
}

/// `flat` is what kept the query from being one block.
pub(crate) fn plan(query: &Typed, avoided: &Avoided, flat: Obstacle) -> Result<Statement> {
    let exactly = |Obstacle(reason), has_blocks: bool| {
        let wants_a_projection = has_blocks || reason == cut::TOO_MANY_GROUPS;
        Ok(Statement::Exact(ExactPlan {
            wants_a_projection,
            ..paths::exact(query, &reason)?.widened(query.snapshot, avoided)?
        }))
    };
    let (cut, mut blocks, first_obstacle) = match cut::blocks(query, avoided) {
        Ok((_, blocks, first)) if blocks.is_empty() => return exactly(first.unwrap_or(flat), false),
        Ok((cut, blocks, first)) => (query.with(cut), blocks, first),
        Err(obstacle) => return exactly(obstacle, false),
    };
    let is_full =
        |step: &LogicalPlan| Ok(matches!(step, LogicalPlan::Join(it) if it.join_type == JoinType::Full));
    if query.logical.exists(is_full)? {
        blocks.iter_mut().for_each(|block| Arc::make_mut(&mut block.plan).worker_plan.is_of_full_join = true);
    }
    let is_plain = blocks.iter().all(|block| block.deferred.is_none());
    let outer = cut::tables(&cut, blocks.len()).map_err(|it| first_obstacle.unwrap_or(it));
    let (outer, reason) = match outer.and_then(|(plan, tables)| Outer::of(plan, tables, &blocks, query)) {
        Ok(outer) => (Some(outer), "its blocks are exact".into()),
        // Only a block can read a projection, so it is kept for that.
        Err(Obstacle(reason)) if is_plain && blocks.iter().any(|block| block.plan.reads_a_copy()) => {
            blocks
                .iter_mut()
                .for_each(|block| Arc::make_mut(&mut block.plan).worker_plan.keeps_replicates = false);
            (None, reason)
        }
        Err(obstacle) => return exactly(obstacle, is_plain),
    };
    let Ok(exact) = paths::exact(&cut, &reason) else { return exactly(flat, false) };
    let exact = ExactPlan { schema: query.schema(), ..exact };
    Ok(Statement::Nested(NestedPlan { inputs: query.inputs.clone(), blocks, outer, exact }))
}

impl Outer {
    /// Unless none of its columns could have an interval.
    fn of(plan: LogicalPlan, tables: Vec<ExactPlan>, blocks: &[Block], query: &Typed) -> Planned<Self> {
        let unread = |block: &Block| Ok((Found::Sampled(block.plan.unread()?.into()), block.keys()));
        let empty = tables.iter().map(|table| RecordBatch::new_empty(table.schema.clone())).collect();
        let context = Context::new(blocks.iter().map(unread).collect::<Result<_>>()?, empty, 0.95, || Ok(()));
        let outlooks = context.rehearse(&plan)?;
        let named = || outlooks.iter().zip(query.logical.schema().fields().iter().map(|field| field.name()));
        let doubts = named().filter_map(|(outlook, name)| match outlook {
            Outlook::NoInterval(doubt) => Some(format!("{name} has no interval, since {doubt}")),
            _ => None,
        });
        let mut doubts = doubts.collect_vec();
        match doubts.first() {
            _ if outlooks.contains(&Outlook::Interval) => {}
            Some(doubt) => return obstacle(format!("its column {doubt}")),
            None => return obstacle("it only lists groups, and no sample tells which groups it missed"),
        }
        doubts.extend(named().filter(|(outlook, _)| **outlook == Outlook::Provisional).map(|(_, name)| {
            format!("{name} may yet change, since the sample decides which row it comes from")
        }));
        let is_estimated = |outlook: &Outlook| matches!(outlook, Outlook::Interval | Outlook::NoInterval(_));
        let estimated_columns = outlooks.iter().map(is_estimated).collect();
        Ok(Self { plan, tables, estimated_columns, doubts })
    }
}

impl Block {
    fn keys(&self) -> usize {
        self.plan.domains.len()
    }
}

impl NestedPlan {
    pub fn schema(&self) -> SchemaRef {
        self.exact.schema.clone()
    }

    pub fn has_estimates(&self) -> bool {
        self.outer.is_some()
    }

    pub fn estimated_columns(&self) -> Vec<bool> {
        let none = || vec![false; self.exact.schema.fields().len()];
        self.outer.as_ref().map_or_else(none, |outer| outer.estimated_columns.clone())
    }

    /// The parts of the outer query that read only small tables. They are run once, before the first estimate.
    pub fn tables(&self) -> &[ExactPlan] {
        self.outer.as_ref().map_or(&[], |outer| &outer.tables)
    }

    /// Why it has no estimates, or some of them no interval.
    pub fn notice(&self) -> Option<String> {
        match &self.outer {
            None => Some(format!("This query has no estimates, because {}.", self.exact.reason)),
            Some(outer) if outer.doubts.is_empty() => None,
            Some(outer) => Some(format!("The column {}.", outer.doubts.join(". The column "))),
        }
    }

    /// From what is known of each block, and the rows of each of [`Self::tables`]. `None` if this round can have none,
    /// as when a join would make too many rows.
    pub fn estimate(
        &self,
        found: Vec<Found>,
        tables: Vec<RecordBatch>,
        asked: &Asked,
        stop: impl Fn() -> Result<()> + 'static,
    ) -> Option<Answer> {
        let blocks = found.into_iter().zip(self.blocks.iter().map(Block::keys)).collect();
        let context = Context::new(blocks, tables, asked.confidence, stop);
        let Outer { plan, estimated_columns, doubts, .. } = self.outer.as_ref()?;
        let mut answer = context.estimate(plan, (&self.exact.schema, estimated_columns), asked).ok()?;
        let is_bare = |at: &usize| {
            let has_none = |values: &dyn Array| values.null_count() == values.len();
            answer.bounds[*at].as_ref().is_some_and(|it| has_none(&it.low) && has_none(&it.high))
                && !has_none(answer.rows.column(*at))
        };
        let bare = (0..estimated_columns.len())
            .filter(is_bare)
            .map(|at| self.exact.schema.field(at).name())
            .join(", ");
        if !bare.is_empty() && doubts.is_empty() && !answer.is_ambiguous {
            answer.caveats.push(format!("No bounds yet for {bare}. {NOT_YET}"));
        }
        Some(answer)
    }

    /// The plan that gives the exact answer from the blocks' exact rows.
    pub fn exactly(&self, blocks: Vec<RecordBatch>) -> Result<ExactPlan> {
        let named =
            |rows: &RecordBatch| RecordBatch::try_new(Part::schema(&rows.schema()), rows.columns().into());
        let longest =
            |texts: &Arc<dyn Array>| texts.as_string_view_opt()?.lengths().max().map(|it| it as usize);
        let text_bytes: usize = blocks.iter().flat_map(RecordBatch::columns).filter_map(longest).sum();
        let given = blocks.iter().map(named).try_collect()?;
        Ok(ExactPlan { given, row_bytes: self.exact.row_bytes + text_bytes, ..self.exact.clone() })
    }

    pub(crate) fn explain(&self) -> Vec<String> {
        let mut lines = Vec::new();
        let indented = |line: &str| format!("  {line}");
        for (number, Block { plan, deferred, .. }) in self.blocks.iter().enumerate() {
            lines.push(format!("block {number}:"));
            for subquery in deferred.iter().flat_map(|deferred| &deferred.subqueries) {
                let aliases = subquery.inputs.iter().map(|input| &input.alias).join(", ");
                lines.push(format!("  first answer exactly a subquery over {aliases}"));
            }
            lines.extend(plan.explanation.iter().map(|line| indented(line)));
            let again =
                plan.second_pass.iter().map(|it| format!("  read again for the exact answer: {}", it.reason));
            lines.extend(again);
        }
        lines.push("outer query:".into());
        lines.extend(self.exact.logical.display_indent().to_string().lines().map(indented));
        lines.extend(self.notice());
        lines
    }
}
