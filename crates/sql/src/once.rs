//! Parts of a query that are used twice, and might not give the same rows twice.
//!
//! A CTE or a view is written out at each use. But floats add up otherwise in another order, a LIMIT, a window or an ASOF
//! JOIN breaks ties as the rows come, and `random()` is new each time. So such a part is put under a [`Once`], through which no
//! rule moves anything. It is run for one of its places, and its rows stand in all of them.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Extension, LogicalPlan, LogicalPlanBuilder, Projection, Subquery,
    SubqueryAlias, UserDefinedLogicalNodeCore,
};
use datafusion::sql::sqlparser::ast::{Query, Statement, Visit, Visitor};
use itertools::Itertools;

use super::{Reference, asof};

/// The alias that tells a CTE from a view or a subquery, whose every use has random numbers of its own.
const CTE: &str = "#cte";
/// What the names of [`tell_draws_apart`] begin with.
const DRAW: &str = "#draw ";
/// The aggregates whose value does not depend on the order of their floats.
const STEADY: [&str; 4] = ["count", "min", "max", "median"];
/// And those that depend on the order of any values, or of their ties.
const ORDERED: [&str; 5] = ["string_agg", "first_value", "last_value", "nth_value", "any_value"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Hash)]
pub struct Once {
    /// The same in all its places.
    pub number: usize,
    pub input: LogicalPlan,
}

impl Once {
    pub fn of(step: &LogicalPlan) -> Option<&Self> {
        let LogicalPlan::Extension(Extension { node }) = step else { return None };
        node.as_any().downcast_ref()
    }
}

impl UserDefinedLogicalNodeCore for Once {
    fn name(&self) -> &str {
        "Once"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        vec![&self.input]
    }

    fn schema(&self) -> &DFSchemaRef {
        self.input.schema()
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Once: part {}", self.number)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, mut inputs: Vec<LogicalPlan>) -> Result<Self> {
        Ok(Self { number: self.number, input: inputs.swap_remove(0) })
    }
}

/// The names of a statement's CTEs, in lower case.
pub struct Ctes(Vec<String>);

impl Ctes {
    pub fn of(statement: &Statement) -> Self {
        let mut ctes = Self(Vec::new());
        let _ = statement.visit(&mut ctes);
        ctes
    }

    /// Leaves a sign on those that call `random()` or the like, for [`mark`].
    pub fn label(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if self.0.is_empty() {
            return Ok(plan);
        }
        super::bulk::check(&plan)?;
        plan.transform_up_with_subqueries(|node| match node {
            LogicalPlan::SubqueryAlias(it)
                if self.0.contains(&it.alias.table().to_lowercase()) && has(&it.input, is_volatile) =>
            {
                let labelled = LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(it.input, CTE)?);
                Ok(Transformed::yes(LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(
                    labelled.into(),
                    it.alias,
                )?)))
            }
            other => Ok(Transformed::no(other)),
        })
        .data()
    }
}

impl Visitor for Ctes {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.0.extend(ctes.map(|cte| cte.alias.name.value.to_lowercase()));
        ControlFlow::Continue(())
    }
}

/// Subqueries that are alike are answered once. But each that was written has random numbers of its own, and so gets a name.
pub fn tell_draws_apart(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut draws = 0;
    plan.transform_down_with_subqueries(|node| match node {
        _ if is_random_cte(&node) => Ok(Transformed::new(node, false, TreeNodeRecursion::Jump)),
        LogicalPlan::Subquery(it) if it.outer_ref_columns.is_empty() && has(&it.subquery, is_volatile) => {
            draws += 1;
            let named = LogicalPlanBuilder::from(it.subquery).alias(format!("{DRAW}{draws}"))?;
            let columns = named.schema().columns().into_iter().map(Expr::Column);
            let subquery = named.project(columns)?.build()?.into();
            Ok(Transformed::yes(LogicalPlan::Subquery(Subquery { subquery, ..it })))
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}

/// For a subquery that is about to be copied, even inside a CTE. Its copies will share their random numbers.
pub fn keep_draw(rows: &mut Arc<LogicalPlan>) -> Result<()> {
    if rows.all_out_ref_exprs().is_empty() && has(rows, is_volatile) {
        let labelled = LogicalPlanBuilder::from(rows.clone()).alias(format!("{DRAW}kept"))?;
        let columns = labelled.schema().columns().into_iter().map(Expr::Column);
        *rows = labelled.project(columns)?.build()?.into();
    }
    Ok(())
}

pub fn mark(plan: LogicalPlan) -> Result<LogicalPlan> {
    mark_where(plan, is_unsteady)
}

/// For an exact answer, in which even the last digit of a grand total must be the same at each use.
pub fn mark_totals(plan: &LogicalPlan) -> Result<LogicalPlan> {
    fn is_total(step: &LogicalPlan) -> bool {
        !float_totals(step).is_empty()
    }
    let mut totals = Vec::new();
    plan.apply_with_subqueries(|step| {
        totals.extend(is_total(step).then(|| step.clone()));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if totals.iter().all_unique() {
        return Ok(plan.clone());
    }
    mark_where(unmark(plan.clone())?, |step| is_unsteady(step) || is_total(step))
}

/// The calls of a grand total whose last digit depends on the order of its rows.
fn float_totals(step: &LogicalPlan) -> Vec<AggregateFunction> {
    match step {
        LogicalPlan::Aggregate(it) if it.group_expr.is_empty() => rounded_calls(it).collect(),
        _ => Vec::new(),
    }
}

/// Whether a plan uses a CTE or a view that takes a total of floats which this aggregate takes too.
pub fn names_total_of(plan: &LogicalPlan, aggregate: &LogicalPlan) -> bool {
    let (totals, mut is_named) = (float_totals(aggregate), false);
    let is_same = |step: &LogicalPlan| {
        Ok(step.inputs() == aggregate.inputs() && float_totals(step).iter().any(|it| totals.contains(it)))
    };
    _ = plan.apply_with_subqueries(|step| {
        is_named |= matches!(step, LogicalPlan::SubqueryAlias(_)) && step.exists(is_same)?;
        Ok(TreeNodeRecursion::Continue)
    });
    is_named
}

/// Whether two of these plans take the same total of floats, so that they might not agree if each were run by itself.
pub fn share_a_total<'a>(plans: impl Iterator<Item = &'a LogicalPlan>) -> bool {
    let totals = |plan: &LogicalPlan| {
        let mut totals = HashSet::new();
        _ = plan.apply_with_subqueries(|step| {
            totals.extend(float_totals(step).into_iter().map(|call| (call, rows_of(step))));
            Ok(TreeNodeRecursion::Continue)
        });
        totals
    };
    !plans.flat_map(totals).all_unique()
}

/// The tables and conditions beneath an aggregate, without the columns, of which each use keeps only its own.
fn rows_of(aggregate: &LogicalPlan) -> Vec<String> {
    let mut parts = Vec::new();
    _ = aggregate.apply(|step| {
        match step {
            LogicalPlan::TableScan(it) => parts.push(format!("{} {:?}", it.table_name, it.filters)),
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) => parts.push(step.display().to_string()),
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    });
    parts
}

fn mark_where(plan: LogicalPlan, is_unsteady: fn(&LogicalPlan) -> bool) -> Result<LogicalPlan> {
    let mut uses = HashMap::new();
    let mut count = |node: &LogicalPlan| {
        if !has(node, is_unsteady) {
            return Ok(TreeNodeRecursion::Jump);
        }
        let number = uses.len();
        uses.entry(node.clone()).or_insert((number, 0)).1 += 1;
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| {
        // What a recursive CTE reads in its step, it reads again in every turn.
        if let LogicalPlan::RecursiveQuery(it) = node {
            it.recursive_term.apply_with_subqueries(&mut count)?;
        }
        // The rows of `x > ALL (..)` will be read a second time, to find a NULL.
        node.apply_expressions(|expr| {
            expr.apply(|part| {
                if let Expr::SetComparison(it) = part
                    && has(&it.subquery.subquery, is_volatile)
                {
                    it.subquery.subquery.apply_with_subqueries(&mut count)?;
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        count(node)
    })?;
    uses.retain(|part, (_, count)| {
        *count > 1 && stands_alone(part) && (is_random_cte(part) || is_draw(part) || !has(part, is_volatile))
    });
    if uses.is_empty() { Ok(plan) } else { marked(plan, &uses, 1).data() }
}

/// `uses` has each repeated part's number and count. It is marked if it has more than the `copies` of the one around it.
fn marked(
    plan: LogicalPlan,
    uses: &HashMap<LogicalPlan, (usize, usize)>,
    copies: usize,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down_with_subqueries(|node| {
        let Some(&(number, count)) = uses.get(&node).filter(|(_, count)| *count > copies) else {
            return Ok(Transformed::no(node));
        };
        let inner = |plan| marked(plan, uses, count);
        let input = node.map_subqueries(inner)?.data.map_children(inner)?.data;
        let once = LogicalPlan::Extension(Extension { node: Arc::new(Once { number, input }) });
        // DataFusion cannot find the column of a subquery that ends in a step that it does not know.
        let columns = once.schema().columns().into_iter().map(Expr::Column).collect();
        let once = LogicalPlan::Projection(Projection::try_new(columns, once.into())?);
        Ok(Transformed::new(once, true, TreeNodeRecursion::Jump))
    })
}

/// Its uses must stay alike until they have been marked.
pub fn is_random_cte(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::SubqueryAlias(it) if it.alias.table() == CTE)
}

/// It was written once, so any copy of it is the planner's.
fn is_draw(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::SubqueryAlias(it) if it.alias.table().starts_with(DRAW))
}

/// For estimates, which need not agree to the last digit.
pub fn unmark(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| match Once::of(&node) {
        Some(once) => Ok(Transformed::yes(once.input.clone())),
        None => Ok(Transformed::no(node)),
    })
    .data()
}

/// Whether any of its steps, or of its subqueries', is so.
pub fn has(plan: &LogicalPlan, is_so: fn(&LogicalPlan) -> bool) -> bool {
    let stop = |step: &LogicalPlan| {
        Ok(if is_so(step) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    plan.apply_with_subqueries(stop).is_ok_and(|end| end == TreeNodeRecursion::Stop)
}

/// Whether it needs neither an outer row, nor the last turn of a recursive CTE around it.
fn stands_alone(plan: &LogicalPlan) -> bool {
    let needs_turn = plan.apply_with_subqueries(|step| {
        Ok(match step {
            LogicalPlan::RecursiveQuery(_) => TreeNodeRecursion::Jump,
            LogicalPlan::TableScan(scan) if Reference::of(scan).is_none() => TreeNodeRecursion::Stop,
            _ => TreeNodeRecursion::Continue,
        })
    });
    !matches!(plan, LogicalPlan::Subquery(_))
        && plan.all_out_ref_exprs().is_empty()
        && needs_turn.is_ok_and(|end| end != TreeNodeRecursion::Stop)
}

pub fn is_volatile(step: &LogicalPlan) -> bool {
    let stop = |expr: &Expr| {
        Ok(if expr.is_volatile() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    step.apply_expressions(stop).is_ok_and(|end| end == TreeNodeRecursion::Stop)
}

/// How many of its steps, and of its subqueries', call `random()` or the like.
pub fn random_steps(plan: &LogicalPlan) -> usize {
    let mut steps = 0;
    _ = plan.apply_with_subqueries(|step| {
        steps += usize::from(is_volatile(step));
        Ok(TreeNodeRecursion::Continue)
    });
    steps
}

/// How many steps of an aggregation and its subqueries might not give the same rows twice. Its own sums do not count.
pub fn unsteady_steps(aggregation: &LogicalPlan) -> usize {
    let mut steps = 0;
    _ = aggregation.apply_with_subqueries(|step| {
        steps +=
            usize::from(if std::ptr::eq(step, aggregation) { is_volatile(step) } else { is_unsteady(step) });
        Ok(TreeNodeRecursion::Continue)
    });
    steps
}

pub fn is_unsteady(step: &LogicalPlan) -> bool {
    breaks_ties(step) || rounds_by_order(step) || is_volatile(step)
}

/// Whether another reading may pick other rows or values, which differ by far more than a last digit.
pub fn breaks_ties(step: &LogicalPlan) -> bool {
    match step {
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) => true,
        LogicalPlan::Join(join) => asof::is_one(join),
        LogicalPlan::Aggregate(it) => calls(it).any(|call| ORDERED.contains(&call.func.name())),
        _ => false,
    }
}

fn rounds_by_order(step: &LogicalPlan) -> bool {
    let LogicalPlan::Aggregate(it) = step else { return false };
    // The last digit of a grand total picks no group, and a block may need its value first.
    !it.group_expr.is_empty() && rounded_calls(it).next().is_some()
}

fn rounded_calls(aggregate: &Aggregate) -> impl Iterator<Item = AggregateFunction> {
    let is_float = |arg: &Expr| arg.get_type(aggregate.input.schema()).is_ok_and(|of| of.is_floating());
    calls(aggregate)
        .filter(move |call| call.params.args.iter().any(is_float) && !STEADY.contains(&call.func.name()))
}

fn calls(aggregate: &Aggregate) -> impl Iterator<Item = AggregateFunction> {
    aggregate.aggr_expr.iter().filter_map(|call| match call.clone().unalias() {
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    })
}
