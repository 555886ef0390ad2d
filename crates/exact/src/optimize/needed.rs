//! Leaves out the rows that an everyday query cannot need, before any worker is asked.
//!
//! | The query | Reads |
//! |---|---|
//! | Wants a few values of a shard key | Only their partitions |
//! | Lists one table's rows under a `LIMIT` | Only as many segments as have that many |
//! | Lists the first rows by a column of stored integers | That column first, for the last value that can be among them. Other columns are read only for the rows up to that value. |

use std::cmp::Reverse;
use std::sync::Arc;

use ballpark_catalog::{Repeats, Stored, Summary};
use ballpark_plan::ExactPlan;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::functions_aggregate::expr_fn::{max, min};
use datafusion::logical_expr::{
    Expr, FetchType, Filter, Limit, LogicalPlan, LogicalPlanBuilder, SkipType, Sort, TableScan,
    scalar_subquery,
};
use itertools::Itertools;

use super::Input;
use crate::scan::SMALL_ROWS;

/// A pass over one column pays if it spares so many others, and all but one row in so many.
const LEAST_SPARED: (usize, u64) = (3, 16);
/// A search of a segment for a few keys takes one call for each piece, which is about this many times less than its scan.
const SEEKING_GAIN: u64 = 128;

pub struct Needed {
    pub plan: ExactPlan,
    /// For each input, how many rows would take as long to scan as it takes to read. Workers are enlisted by this.
    pub work: Vec<u64>,
    /// If the query ends once it has so many rows, whichever they are.
    pub enough_rows: Option<u64>,
}

impl Needed {
    pub fn of(plan: &ExactPlan) -> Result<Self> {
        let work = plan.segments.iter().map(|it| it.iter().map(|stored| stored.info.stored_rows).sum());
        let mut needed = Self { plan: plan.clone(), work: work.collect(), enough_rows: None };
        if plan.edges.is_empty() && !plan.hides_rows() {
            needed.keep_sought_partitions()?;
            needed.keep_first_rows(&plan.logical)?;
        }
        Ok(needed)
    }

    fn keep_sought_partitions(&mut self) -> Result<()> {
        let (mut scans, mut sought) = (Vec::new(), Vec::new());
        self.plan.logical.apply_with_subqueries(|step| {
            match step {
                LogicalPlan::TableScan(scan) => scans.extend(input_of(scan)),
                LogicalPlan::Filter(filter) => sought.extend(Input::sought_by(filter, &self.plan)),
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        // The optimiser may have copied a scan, and given each copy its own predicates.
        let scans = scans.into_iter().counts();
        for (input, key, positions) in sought.into_iter().filter(|(input, ..)| scans[input] == 1) {
            self.plan.segments[input].retain(|stored| {
                stored.info.partition.map(|it| it.positions()).is_none_or(|own| {
                    let next = positions.get(positions.partition_point(|at| at < own.start()));
                    next.is_some_and(|at| own.contains(at))
                })
            });
            let work = |stored: &Arc<Stored>| {
                stored.info.stored_rows / SEEKING_GAIN + Repeats::of(&stored.info, key).0 as u64
            };
            self.work[input] =
                positions.len() as u64 + self.plan.segments[input].iter().map(work).sum::<u64>();
        }
        Ok(())
    }

    fn keep_first_rows(&mut self, step: &LogicalPlan) -> Result<()> {
        match step {
            LogicalPlan::Sort(sort) => self.keep_top(sort),
            LogicalPlan::Limit(limit) => {
                self.keep_any(limit)?;
                self.keep_first_rows(&limit.input)
            }
            LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                self.keep_first_rows(step.inputs()[0])
            }
            _ => Ok(()),
        }
    }

    fn keep_any(&mut self, limit: &Limit) -> Result<()> {
        if let (SkipType::Literal(skip), FetchType::Literal(Some(fetch))) =
            (limit.get_skip_type()?, limit.get_fetch_type()?)
            && let Some(Listing { filter: None, input, .. }) = Listing::of(&limit.input, None)
            && !has_subquery(&self.plan.logical)?
        {
            let (rows, segments) = (skip.saturating_add(fetch) as u64, &mut self.plan.segments[input]);
            segments.truncate(enough_for(rows, segments).unwrap_or(usize::MAX));
            self.work[input] = self.work[input].min(rows);
            self.enough_rows = Some(rows);
        }
        Ok(())
    }

    fn keep_top(&mut self, sort: &Sort) -> Result<()> {
        let (Some(rows), Some(first)) = (sort.fetch, sort.expr.first()) else { return Ok(()) };
        let key = first.expr.try_as_col().and_then(|key| sort.input.schema().maybe_index_of_column(key));
        let Some(listing @ Listing { scan, filter, input, key: Some(key) }) = Listing::of(&sort.input, key)
        else {
            return Ok(());
        };
        let (segments, column) =
            (&mut self.plan.segments[input], scan.projection.as_ref().map_or(key, |it| it[key]));
        // Of a segment's values, the one that comes first and the one that comes last. Both are greater the sooner they come.
        let ends = |stored: &Arc<Stored>| {
            let stats = (column < stored.info.columns.len()).then(|| stored.info.columns.of(column))?;
            let (low, high) = stats.range.filter(|_| stats.nulls == 0)?;
            Some(if first.asc { (!low, !high) } else { (high, low) })
        };
        if !segments.iter().all(|stored| ends(stored).is_some()) || has_subquery(&self.plan.logical)? {
            return Ok(());
        }
        let last_of = |stored: &Arc<Stored>| ends(stored).map(|(_, last)| last);
        let best = segments.iter().cloned().sorted_by_key(|stored| Reverse(last_of(stored))).collect_vec();
        if let Some(count) = enough_for(rows as u64, &best).filter(|_| filter.is_none()) {
            segments.retain(|stored| ends(stored).map(|(first, _)| first) >= last_of(&best[count - 1]));
        }
        let left: u64 = segments.iter().map(|stored| stored.live_rows()).sum();
        if scan.projected_schema.fields().len() > LEAST_SPARED.0
            && left >= SMALL_ROWS.max(LEAST_SPARED.1.saturating_mul(rows as u64))
            && !filter.is_some_and(|it| it.predicate.is_volatile())
        {
            let (whole, bounded) = listing.up_to(rows, key, first.asc)?;
            let replace = |step: LogicalPlan| match step == whole {
                true => Ok(Transformed::new(bounded.clone(), true, TreeNodeRecursion::Stop)),
                false => Ok(Transformed::no(step)),
            };
            self.plan.logical = self.plan.logical.clone().transform_down(replace).data()?;
        }
        Ok(())
    }
}

/// The rows of one stored table, under steps that give one row for each.
#[derive(Clone, Copy)]
struct Listing<'p> {
    scan: &'p TableScan,
    filter: Option<&'p Filter>,
    input: usize,
    /// The place of a column among the scan's.
    key: Option<usize>,
}

impl<'p> Listing<'p> {
    /// `key` is the place of a column of `step`. It is followed down for as long as it is only passed on.
    fn of(step: &'p LogicalPlan, key: Option<usize>) -> Option<Self> {
        match step {
            LogicalPlan::TableScan(scan) => Some(Self { scan, filter: None, input: input_of(scan)?, key }),
            LogicalPlan::Filter(filter) if matches!(*filter.input, LogicalPlan::TableScan(_)) => {
                Some(Self { filter: Some(filter), ..Self::of(&filter.input, key)? })
            }
            LogicalPlan::SubqueryAlias(alias) => Self::of(&alias.input, key),
            LogicalPlan::Projection(projection) => {
                let passed_on = key.and_then(|key| {
                    let value = projection.expr[key].clone().unalias();
                    projection.input.schema().maybe_index_of_column(value.try_as_col()?)
                });
                Self::of(&projection.input, passed_on)
            }
            _ => None,
        }
    }

    /// Its rows, and the same without those whose key comes after that of the first so many.
    fn up_to(self, rows: usize, key: usize, is_ascending: bool) -> Result<(LogicalPlan, LogicalPlan)> {
        let scan = LogicalPlan::TableScan(self.scan.clone());
        let whole = self.filter.map_or_else(|| scan.clone(), |it| LogicalPlan::Filter(it.clone()));
        let key = Expr::from(scan.schema().qualified_field(key));
        let last = LogicalPlanBuilder::from(whole.clone())
            .project([key.clone()])?
            .sort_with_limit([key.clone().sort(is_ascending, false)], Some(rows))?
            .aggregate(
                Vec::<Expr>::new(),
                [if is_ascending { max(key.clone()) } else { min(key.clone()) }],
            )?;
        let last = scalar_subquery(last.build()?.into());
        let bound = if is_ascending { key.lt_eq(last) } else { key.gt_eq(last) };
        let predicate = self.filter.iter().fold(bound, |bound, it| bound.and(it.predicate.clone()));
        Ok((whole, LogicalPlan::Filter(Filter::try_new(predicate, scan.into())?)))
    }
}

fn input_of(scan: &TableScan) -> Option<usize> {
    ExactPlan::input_of(scan).map(|(input, _)| input)
}

/// A subquery may read all of a table, beside the few rows that are listed.
fn has_subquery(plan: &LogicalPlan) -> Result<bool> {
    let walk = plan.apply_with_subqueries(|step| {
        Ok(if matches!(step, LogicalPlan::Subquery(_)) {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    });
    Ok(walk? == TreeNodeRecursion::Stop)
}

/// How many of these segments, from the first, have so many rows that are not deleted.
fn enough_for(rows: u64, segments: &[Arc<Stored>]) -> Option<usize> {
    let mut found = 0;
    let last = segments.iter().position(|stored| {
        found += stored.live_rows();
        found >= rows
    });
    last.map(|last| last + 1)
}
