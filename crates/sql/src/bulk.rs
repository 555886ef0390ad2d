//! Refuses a plan that is short to write and endless to optimise, or too deep to walk once its steps are merged.
//!
//! Each CTE may use the one before it twice, as a table or as a column, so sixty of them can stand for 2^60
//! steps or operators. DataFusion would write them all out, and nothing can interrupt it.
//!
//! Rewrites copy too. The copies that a query cannot do without are foreseen here, as of the subject of a BETWEEN. Those that
//! only save time are made out of an [`Allowance`], and left unmade once that is spent.

use std::cell::Cell;
use std::collections::HashSet;

use ballpark_error::{Code, Error};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, GroupingSet, LogicalPlan};

use crate::dialect::MOST_SPELLED_OUT;

const MOST_STEPS: usize = 1_000;
const MOST_OPERATORS: usize = 20_000;
/// The operators and values of a whole plan, were each column written out wherever something is made of it.
const MOST_TERMS: usize = 1_000_000;
/// A small node allows one for each so many of its bytes, and always a few more than a statement can spell out.
const NODE_BYTES_A_TERM: usize = 4096;
const SPELLED_TERMS: usize = 205_000;
/// About what one copy of a term takes. A plan of over so many asks whether the node has room for them.
const BYTES_A_TERM: usize = 200;
const TRIFLING_TERMS: usize = 10_000;
/// To be estimated, an aggregate of pairs becomes several sums, each of which has both values and its FILTER.
const COPIES_OF_A_PAIR: usize = 24;
/// A step weighs as much as so many.
const TERMS_A_STEP: usize = 20;
/// What one pass may add to a plan in order to save time.
const SPARE_TERMS: usize = 1 << 16;
/// A text counts as one more term for each so many bytes.
const TERM_BYTES: usize = 128;
/// A cast counts twice.
const MOST_DEPTH: usize = 500;
/// All the conditions of a plan may end up in one chain of ANDs.
const MOST_CONDITIONS: usize = 2_500;
/// DataFusion checks each subquery twice for each time that it checks the query around it.
const MOST_VISITS: usize = 1 << 23;
/// Each `SELECT *` over a join may double them, and DataFusion compares each with all the others.
const MOST_COLUMNS: usize = 10_000;

pub fn check(plan: &LogicalPlan) -> Result<()> {
    let (mut steps, mut conditions) = (0, 0);
    plan.apply_with_subqueries(|node| {
        steps += 1;
        conditions += match node {
            LogicalPlan::Filter(filter) => split_conjunction(&filter.predicate).len(),
            LogicalPlan::Join(join) => join.filter.iter().flat_map(split_conjunction).count(),
            _ => 0,
        };
        if steps > MOST_STEPS || conditions > MOST_CONDITIONS {
            Err(too_large().into())
        } else {
            Ok(TreeNodeRecursion::Continue)
        }
    })?;
    if visits(plan)? > MOST_VISITS {
        return Err(too_large().into());
    }
    let written_out = Cell::new(0);
    sizes(plan, &written_out)?;
    match terms_of_plan(plan).max(written_out.get()) {
        terms if terms > most_terms() => Err(too_large().into()),
        // Several such plans may be under way.
        terms if terms > TRIFLING_TERMS => Ok(ballpark_memory::Watch::default().check(terms * BYTES_A_TERM)?),
        _ => Ok(()),
    }
}

fn most_terms() -> usize {
    (ballpark_memory::total() / NODE_BYTES_A_TERM).clamp(SPELLED_TERMS, MOST_TERMS)
}

/// How many terms a pass may still add to a plan.
pub struct Allowance(usize);

impl Allowance {
    pub fn of(plan: &LogicalPlan) -> Self {
        Self((most_terms().saturating_sub(terms_of_plan(plan)) / 2).clamp(SPARE_TERMS / 16, SPARE_TERMS))
    }

    /// False, and nothing is spent, if there are not so many left.
    pub fn spend(&mut self, terms: usize) -> bool {
        self.0.checked_sub(terms).map(|left| self.0 = left).is_some()
    }
}

fn terms_of_plan(plan: &LogicalPlan) -> usize {
    let mut all = 0_usize;
    _ = plan.apply(|step| {
        all = all.saturating_add(TERMS_A_STEP);
        step.apply_expressions(|expr| {
            all = all.saturating_add(terms(expr));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    all
}

/// The operators and values of an expression and its subqueries, once each operand is written as often as it will be needed.
pub fn terms(expr: &Expr) -> usize {
    terms_with(expr, &|_| None)
}

/// The same, where `known` has the terms of the parts that are to be replaced.
pub fn terms_with(expr: &Expr, known: &dyn Fn(&Expr) -> Option<usize>) -> usize {
    if let Some(terms) = known(expr) {
        return terms;
    }
    let mut all = own_terms(expr).saturating_add(match expr {
        Expr::ScalarSubquery(it) => terms_of_plan(&it.subquery),
        Expr::Exists(it) => terms_of_plan(&it.subquery.subquery),
        Expr::InSubquery(it) => terms_of_plan(&it.subquery.subquery),
        Expr::SetComparison(it) => terms_of_plan(&it.subquery.subquery),
        _ => 0,
    });
    let (copies, mut operands) = (first_operands_and_copies(expr), 0);
    _ = expr.apply_children(|operand| {
        let times = if operands < copies.0 { copies.1 } else { 1 };
        (all, operands) =
            (all.saturating_add(terms_with(operand, known).saturating_mul(times)), operands + 1);
        Ok(TreeNodeRecursion::Continue)
    });
    all
}

/// How many of its first operands a rewrite will copy, and how often each is then written.
fn first_operands_and_copies(expr: &Expr) -> (usize, usize) {
    let is_unknown =
        |part: &Expr| Ok(part.try_as_col().is_some() || part.as_literal().is_some_and(ScalarValue::is_null));
    match expr {
        Expr::Between(_) => (1, 2),
        Expr::InSubquery(_) | Expr::SetComparison(_) => (1, 3),
        Expr::InList(it)
            if it.list.len() <= MOST_SPELLED_OUT
                && it.list.iter().any(|item| item.exists(is_unknown).unwrap_or(true)) =>
        {
            (1, it.list.len())
        }
        Expr::ScalarFunction(call) if ["coalesce", "nvl"].contains(&call.name()) => {
            (call.args.len().saturating_sub(1), 2)
        }
        _ => (0, 1),
    }
}

fn is_of_pairs(aggregate: &str) -> bool {
    ["corr", "covar", "regr_"].iter().any(|start| aggregate.starts_with(start))
}

fn own_terms(expr: &Expr) -> usize {
    1 + expr.as_literal().and_then(|it| it.try_as_str().flatten()).map_or(0, str::len) / TERM_BYTES
}

/// Those of all the items of a query's FROMs, while it is still being planned.
pub fn check_columns(count: usize) -> Result<()> {
    ballpark_memory::carry_on()?;
    if count > MOST_COLUMNS { Err(too_large().into()) } else { Ok(()) }
}

/// How many steps and operators DataFusion looks at to check a plan.
fn visits(plan: &LogicalPlan) -> Result<usize> {
    let mut count = 0usize;
    plan.apply(|step| {
        let mut add = |more: usize| {
            count = count.saturating_add(more);
            Ok(TreeNodeRecursion::Continue)
        };
        step.apply_expressions(|expr| expr.apply(|_| add(1)))?;
        step.apply_subqueries(|subquery| add(visits(subquery.inputs()[0])?.saturating_mul(2)))?;
        add(1)
    })?;
    Ok(count)
}

fn too_large() -> Error {
    Error::user(
        Code::TooLarge,
        "the query is too large once its CTEs and subqueries are written out; simplify it",
    )
}

/// Of an expression, were the columns that it names written out down to the stored ones.
#[derive(Clone, Copy)]
struct Size {
    operators: usize,
    depth: usize,
    terms: usize,
}

impl Size {
    const STORED: Self = Self { operators: 1, depth: 1, terms: 1 };

    fn or(self, other: Self) -> Self {
        Self {
            operators: self.operators.max(other.operators),
            depth: self.depth.max(other.depth),
            terms: self.terms.max(other.terms),
        }
    }
}

/// For each column of a step. `terms` counts those of all the steps so far.
fn sizes(plan: &LogicalPlan, terms: &Cell<usize>) -> Result<Vec<Size>> {
    ballpark_memory::carry_on()?;
    plan.apply_subqueries(|subquery| {
        sizes(subquery.inputs()[0], terms).map(|_| TreeNodeRecursion::Continue)
    })?;
    let inputs: Vec<_> = plan
        .inputs()
        .into_iter()
        .map(|it| Ok((it.schema().as_ref(), sizes(it, terms)?)))
        .collect::<Result<_>>()?;
    let of = |expr: &Expr| within(expr, &inputs);
    let counted = |expr: &Expr| {
        let size = of(expr)?;
        terms.set(terms.get().saturating_add(size.terms));
        if terms.get() > most_terms() { Err(too_large().into()) } else { Ok(size) }
    };
    // Only the first use of a column is no copy.
    let mut passed = HashSet::new();
    let columns = 0..plan.schema().fields().len();
    match plan {
        LogicalPlan::Projection(projection) => projection
            .expr
            .iter()
            .map(|item| {
                let bare = if let Expr::Alias(named) = item { &*named.expr } else { item };
                if bare.try_as_col().is_some_and(|column| passed.insert(column)) {
                    of(item)
                } else {
                    counted(item)
                }
            })
            .collect(),
        LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) => Ok(columns
            .map(|at| {
                inputs.iter().filter_map(|(_, sizes)| sizes.get(at).copied()).fold(Size::STORED, Size::or)
            })
            .collect()),
        _ => {
            plan.apply_expressions(|expr| counted(expr).map(|_| TreeNodeRecursion::Continue))?;
            // A filter on the key of a group is moved below the grouping.
            let keys = if let LogicalPlan::Aggregate(it) = plan { &it.group_expr[..] } else { &[] };
            let columns = plan.schema().columns().into_iter().map(Expr::Column).enumerate();
            columns.map(|(at, column)| of(keys.get(at).unwrap_or(&column))).collect()
        }
    }
}

fn within(expr: &Expr, inputs: &[(&DFSchema, Vec<Size>)]) -> Result<Size> {
    let held =
        |column| inputs.iter().find_map(|(schema, sizes)| Some(sizes[schema.maybe_index_of_column(column)?]));
    ballpark_memory::carry_on()?;
    if let Some(size) = expr.try_as_col().and_then(held) {
        return Ok(size);
    }
    let mut size =
        Size { operators: usize::from(expr.as_literal().is_none()), depth: 1, terms: own_terms(expr) };
    expr.apply_children(|operand| {
        let operand = within(operand, inputs)?;
        size = Size {
            operators: size.operators + operand.operators,
            depth: size.depth.max(operand.depth + 1),
            terms: size.terms.saturating_add(operand.terms),
        };
        Ok(TreeNodeRecursion::Continue)
    })?;
    // Each key is in about half of the sets.
    size.terms = size.terms.saturating_mul(match expr {
        Expr::GroupingSet(GroupingSet::Cube(keys)) => 2_usize.saturating_pow(keys.len() as u32).div_ceil(2),
        Expr::GroupingSet(GroupingSet::Rollup(keys)) => keys.len().div_ceil(2),
        Expr::AggregateFunction(call) if is_of_pairs(call.func.name()) => COPIES_OF_A_PAIR,
        _ => 1,
    });
    if size.operators > MOST_OPERATORS || size.depth > MOST_DEPTH {
        Err(too_large().into())
    } else {
        Ok(size)
    }
}
