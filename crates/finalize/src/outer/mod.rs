//! Estimates of an *outer query*: whatever is computed from the groups of one or more aggregations, its *blocks*.
//!
//! The outer query is run on the blocks' estimates, step by step, as on any tables. Beside its values, each estimated
//! column knows how to work out a row's [`Quantity`]: how that value errs, as a linear function of the errors of the
//! groups that it came from. That is the delta method again, carried through joins, sums and windows by the chain rule.
//! It is done only for the rows that are shown.
//!
//! ```text
//! column      values with their quantities; expressions
//! relation    rows, and what is known of those that the sample lacks; filters, sorts and unions
//! block       a block's groups as a relation
//! join        joins
//! runs        folds over ranges of rows that overlap
//! curves      sums of estimates that are no totals
//! frames      SUM, COUNT, MIN and MAX over sets of rows, for the next two
//! aggregate   GROUP BY and grouping sets
//! window      window functions
//! fates       the rows that may yet enter the answer, or leave it
//! answer      the rows to show, with their intervals
//! ```
//!
//! What needs care is the groups that the sample has not met. To a sum of totals they are zeros, which the bound allows
//! for. To a count, a mean or a LAG they matter however small they are. So a relation keeps track of how many rows it
//! may lack, and a column that cannot have an honest interval says why.
//!
//! Nothing is taken for certain unless a step knows it to be: not that a NULL will stay one, nor that a value will stay a
//! value, nor a key that came from another row. An answer is not usable while one of its largest rows has such a cell.
//!
//! Nothing here touches the exact answer, for which DataFusion runs the outer query on the blocks' exact rows.

mod aggregate;
mod answer;
mod block;
mod column;
mod curves;
mod fates;
mod frames;
pub mod grouping_sets;
mod join;
pub(crate) mod part;
mod relation;
mod runs;
mod window;

use std::cell::Cell;
use std::rc::Rc;

use arrow::array::RecordBatch;
use ballpark_error::Result;
use ballpark_estimate::{Estimator, for_few_pairs, for_one_order};
use ballpark_sql::{Planned, obstacle, reason_against};
use datafusion::logical_expr::{FetchType, LogicalPlan, SkipType};
use itertools::Itertools;

use self::column::Column;
use self::relation::Relation;
use crate::Found;
use crate::Part;
pub use answer::Outlook;

/// No step makes more rows than this.
const MOST_ROWS: usize = 2_000_000;

/// What one round's estimates are made from.
pub struct Context {
    /// Each with the number of its keys.
    blocks: Vec<(Found, usize)>,
    /// The rows of the parts that read only small tables, which are numbered after the blocks.
    tables: Vec<RecordBatch>,
    confidence: f64,
    /// Nothing has been read yet, and the question is which columns can hope for an interval.
    is_rehearsal: bool,
    stop: Box<dyn Fn() -> Result<()>>,
    names: Cell<u64>,
    /// How some rows have been let in where others may belong.
    picking: Cell<Picking>,
    admitted: Cell<Admitted>,
    /// The square of the half-width of a row's size, over that size. Absent until a block that is sampled has been read.
    size_doubt: Cell<Option<f64>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Picking {
    None,
    Test,
    Contest,
}

/// Which rows a step that picks by estimates lets in.
#[derive(Clone, Copy, PartialEq)]
enum Admitted {
    Passing,
    /// All that it cannot rule out, to find those that are undecided.
    Possible,
    /// To see what the others would look like.
    All,
}

impl Context {
    pub fn new(
        blocks: Vec<(Found, usize)>,
        tables: Vec<RecordBatch>,
        confidence: f64,
        stop: impl Fn() -> Result<()> + 'static,
    ) -> Self {
        let pairs = |(found, _): &(Found, usize)| match found {
            Found::Sampled(sampled) => sampled.pairs,
            Found::Exact(_) => u32::MAX,
        };
        let reads_ranges = blocks.iter().any(|it| matches!(&it.0, Found::Sampled(it) if !it.is_scattered));
        let confidence = if reads_ranges { for_one_order(confidence) } else { confidence };
        let confidence = for_few_pairs(confidence, blocks.iter().map(pairs).min().unwrap_or(u32::MAX));
        let (stop, names, picking, admitted) =
            (Box::new(stop), Cell::new(0), Picking::None.into(), Admitted::Passing.into());
        Self {
            blocks,
            tables,
            confidence,
            is_rehearsal: false,
            stop,
            names,
            picking,
            admitted,
            size_doubt: None.into(),
        }
    }

    /// For a set of groups, unlike any other's.
    fn name(&self) -> u64 {
        self.names.replace(self.names.get() + 1)
    }

    /// Notes that estimates have let rows in. In a contest they vie for a fixed number of places.
    fn note_pick(&self, is_contest: bool) {
        self.picking.set(self.picking.get().max(if is_contest { Picking::Contest } else { Picking::Test }));
    }

    /// An aggregation with no GROUP BY has its one row in the end, but none until the sample meets some of its own.
    fn lacks_a_sure_row(&self) -> bool {
        self.blocks.iter().any(|block| matches!(block, (Found::Sampled(it), 0) if it.sample.groups() == 0))
    }

    /// Whether some block may lack the groups in which no row has a partner.
    fn may_lack_empty_groups(&self) -> bool {
        self.blocks.iter().any(|block| matches!(block, (Found::Sampled(it), _) if it.may_lack_empty_groups))
    }

    fn run(self: &Rc<Self>, plan: &LogicalPlan) -> Planned<Relation> {
        (self.stop)()?;
        let input = || self.run(plan.inputs()[0]);
        let relation = match plan {
            LogicalPlan::TableScan(scan) if let Some(part) = Part::of(scan) => {
                let mut relation = match self.blocks.get(part) {
                    Some((found, keys)) => block::relation(self, found, *keys),
                    None => Relation::certain(self, &self.tables[part - self.blocks.len()]),
                };
                room_for(relation.rows())?;
                scan.projection.iter().for_each(|columns| relation.keep(columns));
                relation
            }
            LogicalPlan::SubqueryAlias(_) => input()?,
            LogicalPlan::Projection(projection) => input()?.project(&projection.expr)?,
            LogicalPlan::Filter(filter) => input()?.filter(&filter.predicate)?,
            LogicalPlan::Sort(sort) => input()?.sort(&sort.expr, sort.fetch)?,
            LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(skip), FetchType::Literal(fetch)) => input()?.limit(skip, fetch)?,
                _ => return obstacle("its LIMIT is not a constant"),
            },
            LogicalPlan::Union(union) => {
                let inputs = union.inputs.iter().map(|input| self.run(input)).try_collect()?;
                Relation::union(inputs, &union.schema)?
            }
            LogicalPlan::Join(join) => join::join(self.run(&join.left)?, self.run(&join.right)?, join)?,
            LogicalPlan::Aggregate(aggregate) => aggregate::aggregate(&input()?, aggregate)?,
            LogicalPlan::Window(window) => window::window(input()?, window)?,
            other => return obstacle(reason_against(other)),
        };
        // A small table comes to depend on a block by way of a subquery's value.
        let is_sampled =
            relation.is_sampled || relation.is_picked || !relation.columns.iter().all(Column::is_certain);
        Ok(Relation { schema: plan.schema().clone(), is_sampled, ..relation })
    }
}

fn room_for(rows: usize) -> Planned<()> {
    if rows > MOST_ROWS { obstacle("it makes too many rows from its groups") } else { Ok(()) }
}
