//! How a [wrapper](crate::wrapper) picks among its subquery's rows. The subquery is estimated by itself, and must be told:
//! rows that are picked by their estimates need wider intervals, and rows that are picked by their keys may be small ones.

use std::collections::HashSet;

use arrow::array::RecordBatch;
use ballpark_error::Result;
use ballpark_finalize::InView;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, FetchType, LogicalPlan, SkipType};

use crate::named;

#[derive(Clone, Debug, Default)]
pub struct Picking {
    /// The reader may see only so many of the wrapper's rows.
    first_rows: usize,
    /// With more rows than this, estimates decide which are seen.
    by_estimates_beyond: Option<usize>,
    /// The same, if several rows have the same keys, as where the subquery does not select all that it groups by.
    among_ties_beyond: Option<usize>,
    /// With more rows than this, it leaves some out by their keys.
    by_keys_beyond: Option<usize>,
    /// A [search](named::search) for each step that names groups.
    pub searches: Vec<LogicalPlan>,
}

/// Follows a plan from its scan upward. Columns go by their bare names, so one that only shares a name with an estimate
/// is taken for one.
struct Trace {
    picking: Picking,
    estimates: HashSet<String>,
    /// For each of the subquery's other columns, the names that it goes by.
    keys: Vec<HashSet<String>>,
    order: Order,
}

#[derive(Clone, Copy, PartialEq)]
enum Order {
    /// That is largest first, unless it has an ORDER BY.
    OfSubquery,
    ByEstimates,
    /// Rows that tie keep the order that they had.
    BySomeKeys,
    ByAllKeys,
}

impl Picking {
    /// `None` if estimates pick no rows.
    pub fn in_view(&self, have_same_keys: bool) -> Option<InView> {
        let among_ties = self.among_ties_beyond.filter(|_| have_same_keys);
        let most = self.by_estimates_beyond.into_iter().chain(among_ties).min()?;
        Some(InView::FirstOrPicked { first: self.first_rows, most })
    }

    /// Whether, of so many rows, it leaves some out whatever their estimates. The largest may be among those.
    pub fn is_by_keys(&self, rows: usize) -> bool {
        self.by_keys_beyond.is_some_and(|most| rows > most)
    }

    /// Each of the subquery's `columns` comes with whether it is a key: neither an estimate nor a bound.
    pub fn of(
        plan: &LogicalPlan,
        columns: impl Iterator<Item = (String, bool)>,
        first_rows: usize,
    ) -> Result<Self> {
        let (keys, estimates): (Vec<_>, Vec<_>) = columns.partition(|&(_, is_key)| is_key);
        let mut trace = Trace {
            picking: Self { first_rows, ..Self::default() },
            estimates: estimates.into_iter().map(|(name, _)| name).collect(),
            keys: keys.into_iter().map(|(name, _)| [name].into()).collect(),
            order: Order::OfSubquery,
        };
        let mut steps = Vec::new();
        plan.apply_with_subqueries(|step| {
            steps.push(step.clone());
            Ok(TreeNodeRecursion::Continue)
        })?;
        steps.iter().rev().try_for_each(|step| trace.follow(step))?;
        // The subquery itself allows for the first rows of its own order.
        if trace.order != Order::OfSubquery {
            trace.shows_first(first_rows);
        }
        Ok(trace.picking)
    }
}

impl Trace {
    fn follow(&mut self, step: &LogicalPlan) -> Result<()> {
        let search = named::search(step, &|test| !self.is_estimated(test))?;
        self.picking.searches.extend(search);
        match step {
            LogicalPlan::TableScan(_) | LogicalPlan::SubqueryAlias(_) => {}
            LogicalPlan::Projection(projection) => self.name(&projection.expr, 0, step),
            LogicalPlan::Filter(filter) => {
                if self.reads_key(&filter.predicate) {
                    self.picks_by_keys_beyond(0);
                }
                if self.is_estimated(&filter.predicate) {
                    self.picks_beyond(0);
                }
            }
            LogicalPlan::Aggregate(aggregate) => {
                // The greatest of several rows is a pick too.
                lower(&mut self.picking.among_ties_beyond, 1);
                if !self.has_all_keys(aggregate.group_expr.iter()) {
                    self.picks_beyond(1);
                }
                // As a pivot does.
                if aggregate.aggr_expr.iter().any(|it| self.reads_key(it) && self.is_estimated(it)) {
                    self.picks_by_keys_beyond(0);
                }
                self.name(&aggregate.group_expr, 0, step);
                self.name(
                    &aggregate.aggr_expr,
                    step.schema().fields().len() - aggregate.aggr_expr.len(),
                    step,
                );
            }
            LogicalPlan::Window(window) => {
                self.picks_beyond(1);
                self.name(&window.window_expr, window.input.schema().fields().len(), step);
            }
            LogicalPlan::Sort(sort) => {
                let by = sort.expr.iter().map(|by| &by.expr);
                self.order = match self.has_all_keys(by.clone()) {
                    _ if by.clone().any(|by| self.is_estimated(by)) => Order::ByEstimates,
                    true => Order::ByAllKeys,
                    false => Order::BySomeKeys,
                };
                sort.fetch.into_iter().for_each(|rows| self.keeps_first(rows));
            }
            LogicalPlan::Limit(limit) => match (limit.get_skip_type()?, limit.get_fetch_type()?) {
                (SkipType::Literal(0), FetchType::Literal(rows)) => {
                    self.keeps_first(rows.unwrap_or(usize::MAX))
                }
                _ => self.keeps_first(0),
            },
            _ => self.picks_beyond(0),
        }
        Ok(())
    }

    fn is_estimated(&self, expr: &Expr) -> bool {
        let is_estimated = |part: &Expr| match part {
            Expr::Column(column) => self.estimates.contains(&column.name),
            _ => matches!(part, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)),
        };
        expr.exists(|part| Ok(is_estimated(part))).unwrap_or(true)
    }

    /// These are the step's columns from the `first` on.
    fn name(&mut self, exprs: &[Expr], first: usize, step: &LogicalPlan) {
        let before = self.keys.clone();
        for (expr, field) in exprs.iter().zip(&step.schema().fields()[first..]) {
            let (is_estimated, expr) = (self.is_estimated(expr), expr.clone().unalias());
            if is_estimated {
                self.estimates.insert(field.name().clone());
            }
            // A name that is given to something else, as in `date_trunc('month', day) AS day`, is the key's no more.
            for (names, before) in self.keys.iter_mut().zip(&before) {
                match !is_estimated && expr.try_as_col().is_some_and(|it| before.contains(&it.name)) {
                    true => names.insert(field.name().clone()),
                    false => names.remove(field.name()),
                };
            }
        }
    }

    /// A column that is no estimate is a key, or was computed from some.
    fn reads_key(&self, expr: &Expr) -> bool {
        let is_key = |name: &String| self.keys.iter().any(|names| names.contains(name));
        expr.column_refs().iter().any(|it| is_key(&it.name) || !self.estimates.contains(&it.name))
    }

    fn has_all_keys<'a>(&self, exprs: impl Iterator<Item = &'a Expr>) -> bool {
        let columns = Vec::from_iter(exprs.filter_map(Expr::try_as_col));
        self.keys.iter().all(|names| columns.iter().any(|it| names.contains(&it.name)))
    }

    fn picks_by_keys_beyond(&mut self, rows: usize) {
        lower(&mut self.picking.by_keys_beyond, rows);
    }

    fn keeps_first(&mut self, rows: usize) {
        if matches!(self.order, Order::BySomeKeys | Order::ByAllKeys) {
            self.picks_by_keys_beyond(rows);
        }
        self.shows_first(rows);
    }

    fn shows_first(&mut self, rows: usize) {
        match self.order {
            Order::ByAllKeys => lower(&mut self.picking.among_ties_beyond, rows),
            _ => self.picks_beyond(rows),
        }
    }

    /// Notes that estimates decide which rows are seen, if there are more than so many.
    fn picks_beyond(&mut self, rows: usize) {
        lower(&mut self.picking.by_estimates_beyond, rows);
    }
}

fn lower(most: &mut Option<usize>, rows: usize) {
    *most = Some(rows.min(most.unwrap_or(rows)));
}

/// For each column. A provisional one depends on the sample as an estimate does, so it picks rows as one.
pub fn are_keys(estimated: &[bool], provisional: &[bool]) -> Vec<bool> {
    let is_key = |(at, is_estimated): (usize, &bool)| !is_estimated && provisional.get(at) != Some(&true);
    estimated.iter().enumerate().map(is_key).collect()
}

/// Whether any two of these rows are alike in all the columns that [`are_keys`].
pub fn have_same_keys(rows: &RecordBatch, are_keys: &[bool]) -> Result<bool> {
    let keys = rows.columns().iter().zip(are_keys).filter(|(_, is_key)| **is_key);
    let mut hashes = vec![0; rows.num_rows()];
    create_hashes(keys.map(|(key, _)| key), &RandomState::default(), &mut hashes)?;
    Ok(HashSet::<u64>::from_iter(hashes).len() < rows.num_rows())
}
