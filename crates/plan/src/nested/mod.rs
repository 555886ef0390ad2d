//! A query that does more with its groups than pick and order them.
//!
//! It is cut into *blocks* and an *outer query*. A block is one aggregation over a graph of joins, and is planned and
//! read like any query of that shape. The outer query is all that is computed from the blocks' rows: windows, joins,
//! unions and further aggregates. It is [estimated](crate::finish::outer) from the blocks' samples after every round,
//! and in the end run exactly on their exact rows.
//!
//! ```text
//! cut      finds the blocks, and the parts of the outer query that read only small tables
//! split    makes two levels of an aggregation that is no block as it stands: ROLLUP, UNION ALL, FULL JOIN, DISTINCT
//! inline   subqueries whose values a block needs before it can begin
//! ```

mod cut;
mod inline;
mod split;

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use ballpark_error::Result;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;

pub(crate) use self::cut::{Part, TOO_MANY_GROUPS};
use self::inline::Deferred;
use crate::finish::outer::{Context, Outlook};
use crate::online::{Obstacle, Planned, obstacle};
use crate::sql::Typed;
use crate::{Answer, Asked, ExactPlan, Input, OnlinePlan, Sampled, Source};

#[derive(Clone, Debug)]
pub struct NestedPlan {
    /// Every table reference of the query.
    pub inputs: Vec<Input>,
    pub blocks: Vec<Block>,
    /// The parts of the outer query that read only small tables. They are run once, before the first estimate.
    pub tables: Vec<ExactPlan>,
    pub estimated_columns: Vec<bool>,
    /// For each estimated column that will have no interval, a sentence that says why.
    pub doubts: Vec<String>,
    /// Over the blocks, and then the tables.
    outer: LogicalPlan,
    /// Over the blocks, and stored tables.
    exact: ExactPlan,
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

/// What is known of a block so far.
#[derive(Clone, Debug)]
pub enum Found {
    Sampled(Arc<Sampled>),
    Exact(RecordBatch),
}

/// `flat` is what kept the query from being one block.
pub(crate) fn plan(query: &Typed, avoided: &[Source], flat: Obstacle) -> Planned<NestedPlan> {
    let (cut, blocks, first_obstacle) = cut::blocks(query, avoided)?;
    if blocks.is_empty() {
        return Err(first_obstacle.unwrap_or(flat));
    }
    let cut = query.with(cut);
    let (outer, tables) = cut::tables(&cut, blocks.len()).map_err(|it| first_obstacle.unwrap_or(it))?;
    let unread = |block: &Block| Ok((Found::Sampled(Sampled::unread(&block.plan)?.into()), block.keys()));
    let empty = tables.iter().map(|table| RecordBatch::new_empty(table.schema.clone())).collect();
    let context = Context::new(blocks.iter().map(unread).collect::<Result<_>>()?, empty, 0.95, || Ok(()));
    let outlooks = context.rehearse(&outer)?;
    let doubts =
        outlooks.iter().zip(query.logical.schema().fields()).filter_map(|(outlook, field)| match outlook {
            Outlook::NoInterval(doubt) => Some(format!("{} has no interval, since {doubt}", field.name())),
            _ => None,
        });
    let doubts = doubts.collect_vec();
    if !outlooks.contains(&Outlook::Interval) {
        return obstacle(
            doubts
                .first()
                .map_or("it only lists groups, and no sample tells which groups it missed".into(), |it| {
                    format!("its column {it}")
                }),
        );
    }
    Ok(NestedPlan {
        inputs: query.inputs.clone(),
        estimated_columns: outlooks.iter().map(|outlook| *outlook != Outlook::Certain).collect(),
        exact: ExactPlan { schema: query.schema(), ..cut.exact("its blocks are exact")? },
        blocks,
        tables,
        doubts,
        outer,
    })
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
        context.estimate(&self.outer, (&self.exact.schema, &self.estimated_columns), asked).ok()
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
        lines.extend(self.doubts.iter().cloned());
        lines
    }
}
