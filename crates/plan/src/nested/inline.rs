//! Subqueries whose values a block needs before it can tell which rows count: those above the average, say.
//!
//! A sum over the rows above an *estimated* average would be another sum in every round. So such a subquery is
//! answered first, exactly, and its answer is written into the block, which is then planned and estimated like any.
//!
//! | The subquery | Becomes |
//! |---|---|
//! | `(SELECT AVG(x) ..)` | A constant |
//! | `k IN (SELECT ..)`, where that is no plain join | A list |
//! | `(SELECT AVG(x) .. WHERE inner.k = outer.k)` | A CASE over `outer.k` |
//! | `JOIN (SELECT k, AVG(x) .. GROUP BY k) ON ..` | A CASE for each of its columns |
//! | `AVG(x) OVER (PARTITION BY k)` | The same |

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use ballpark_catalog::Snapshot;
use ballpark_error::Error;
use ballpark_sql::dialect::Kernel;
use ballpark_sql::once::{self, Once};
use ballpark_sql::{Input, Planned, Typed, constants, largest_table};
use chrono::{DateTime, Utc};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue, exec_err};
use datafusion::logical_expr::expr::{AggregateFunction, InSubquery, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Case, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
    Projection, Window, WindowFunctionDefinition, ident, lit,
};
use itertools::Itertools;

use super::cut::{columns, has_subquery, named_as};
use crate::online::{Decorrelated, is_float};
use crate::{Avoided, ExactPlan, OnlinePlan, Statement, paths, values};

/// A list or a CASE travels with every task.
const MOST_VALUES: usize = 30_000;
/// Several keys, or a NULL among them, make one key that is a long CASE itself. This bounds its parts times the rows.
const MOST_COMPARED_PARTS: usize = 2_500_000;
/// Nothing counts the memory of a plan, so a small node takes fewer.
const MEMORY_FOR_A_COMPARED_PART: usize = 4 << 10;
/// A window over fewer rows is soon taken exactly.
const LEAST_ROWS: u64 = 100_000;
const TOO_MANY_KEYS: &str = "its subquery or window has a value for each of too many keys; store those values as a table, and join that";

/// A block that is planned once its subqueries have been answered.
#[derive(Clone, Debug)]
pub struct Deferred {
    pub subqueries: Vec<ExactPlan>,
    /// As they stand in `logical`.
    pub(super) written: Vec<LogicalPlan>,
    pub(super) is_pooled: bool,
    logical: LogicalPlan,
    inputs: Vec<Input>,
    began: DateTime<Utc>,
}

impl Deferred {
    /// With it comes the plan that the block has if its subqueries give some made-up values. `None` if it has no such
    /// subqueries, or if they are most of the work.
    pub(super) fn of(block: &Typed, avoided: &Avoided) -> Planned<Option<(OnlinePlan, Self)>> {
        // No sample makes an extreme precise, so reading a window's rows twice would gain nothing.
        let is_window = |step: &LogicalPlan| Ok(matches!(step, LogicalPlan::Window(_)));
        if takes_only_extremes(&block.logical) && block.logical.exists(is_window)? {
            return Ok(None);
        }
        let mut subqueries = Vec::new();
        let example = write_in(block.logical.clone(), &mut |subquery| {
            let fields = subquery.schema().fields().iter();
            let values =
                fields.map(|field| ScalarValue::new_default(field.data_type())?.to_array()).try_collect()?;
            let rows = RecordBatch::try_new(super::Part::schema(subquery.schema().as_arrow()), values)?;
            if !subqueries.contains(&subquery) {
                subqueries.push(subquery);
            }
            Ok(rows)
        })?;
        let largest = subqueries.iter().map(largest_table).fold_ok(0, u64::max)?;
        // One that is answered apart cannot share its rows with the rest of the query.
        let is_shared = subqueries.iter().any(|it| once::has(it, |step| Once::of(step).is_some()));
        if subqueries.is_empty() || is_shared || largest > largest_table(&example)? {
            return Ok(None);
        }
        let (plan, mut exact) = (paths::online(&block.part(example)?.0, avoided)??, Vec::new());
        for subquery in subqueries.iter().cloned() {
            let groups = aggregation_of(&subquery).map(|it| LogicalPlan::Aggregate(it.clone()));
            if let Some(groups) = groups.filter(|_| subquery.schema().fields().len() > 1)
                && paths::online(&block.part(groups)?.0, avoided)?
                    .is_ok_and(|it| it.pairs_with_last_key.max(it.most_values) > MOST_VALUES as f64)
            {
                return ballpark_sql::obstacle(TOO_MANY_KEYS);
            }
            // One row too many shows that the rest need not come to the coordinator.
            let subquery = LogicalPlanBuilder::from(subquery).limit(0, Some(MOST_VALUES + 1))?.build()?;
            exact.push(paths::exact(&block.part(subquery)?.0, "the rest of the query needs its value")?);
        }
        let (logical, inputs) = (block.logical.clone(), block.inputs.clone());
        Ok(Some((
            plan,
            Self {
                subqueries: exact,
                written: subqueries,
                is_pooled: false,
                logical,
                inputs,
                began: block.began,
            },
        )))
    }

    /// The block, given the rows of each of its subqueries. It runs exactly if they are too many to write in.
    pub fn plan(
        &self,
        answers: Vec<RecordBatch>,
        (sql, snapshot): (&str, &Snapshot),
        avoided: &Avoided,
    ) -> Result<Statement, Error> {
        let (logical, inputs) = (self.logical.clone(), self.inputs.clone());
        let block = Typed { sql, snapshot, logical, inputs, began: self.began, marks: Vec::new() };
        let answer = |to: &LogicalPlan| answers.get(self.written.iter().position(|it| it == to)?);
        let written = write_in(block.logical.clone(), &mut |subquery| match answer(&subquery) {
            Some(rows) if rows.num_rows() <= MOST_VALUES => Ok(rows.clone()),
            _ => exec_err!("too many rows"),
        });
        if let Ok(written) = written
            && let Ok(Ok(mut plan)) = paths::online(&block.part(written)?.0, avoided)
        {
            plan.make_a_block(self.is_pooled);
            return Ok(Statement::Online(plan));
        }
        paths::exact(&block, TOO_MANY_KEYS).map(Statement::Exact)
    }
}

fn takes_only_extremes(block: &LogicalPlan) -> bool {
    let is_extreme = |call: &Expr| matches!(call.clone().unalias(), Expr::AggregateFunction(it) if matches!(it.func.name(), "min" | "max"));
    aggregation_of(block).is_some_and(|it| it.aggr_expr.iter().all(is_extreme))
}

type Answers<'a> = &'a mut dyn FnMut(LogicalPlan) -> Result<RecordBatch>;

/// The plan with the `answers` in place of its subqueries, of which an empty answer may make others needless.
fn write_in(plan: LogicalPlan, answers: Answers) -> Result<LogicalPlan> {
    let replaced = match &plan {
        LogicalPlan::Join(join) => looked_up(join, answers)?,
        LogicalPlan::Projection(it)
            if let LogicalPlan::Window(window) = &*it.input
                && !it.expr.iter().any(has_subquery) =>
        {
            partitioned(window, (&it.expr, &it.schema), answers)?
        }
        LogicalPlan::Window(window) => partitioned(window, (&columns(&plan), &window.schema), answers)?,
        _ => None,
    };
    let plan = replaced.unwrap_or(plan);
    let names = NamePreserver::new(&plan);
    let is_filter = matches!(plan, LogicalPlan::Filter(_));
    let written = plan.map_expressions(|expr| {
        let (name, joins) = (names.save(&expr), split_conjunction(&expr).into_iter().cloned().collect_vec());
        let written = expr.transform_down(|node| {
            let is_join = is_filter && joins.contains(&node);
            Ok(match value_of(&node, is_join, answers)? {
                Some(value) => Transformed::new(value, true, TreeNodeRecursion::Jump),
                None => Transformed::no(node),
            })
        })?;
        Ok(written.update_data(|expr| name.restore(expr)))
    });
    let mut inner = |plan| write_in(plan, answers).map(Transformed::yes);
    written.data()?.map_subqueries(&mut inner)?.data.map_children(inner).data()
}

/// `is_join` if it is one of the conditions that a filter requires.
fn value_of(expr: &Expr, is_join: bool, answers: Answers) -> Result<Option<Expr>> {
    Ok(match expr {
        Expr::ScalarSubquery(it) if constants(&it.subquery).is_some() => None,
        Expr::ScalarSubquery(it) if it.subquery.all_out_ref_exprs().is_empty() => {
            let rows = answers((*it.subquery).clone())?;
            match &literals(&rows, 0)?[..] {
                [] => Some(lit(ScalarValue::try_from(rows.column(0).data_type())?)),
                [value] => Some(value.clone()),
                _ => return exec_err!("the exact plan reports that"),
            }
        }
        // Two that are written alike would be given one answer.
        Expr::ScalarSubquery(it) if once::has(&it.subquery, once::is_volatile) => None,
        Expr::ScalarSubquery(it) => match Decorrelated::of(&it.subquery) {
            Some(Decorrelated { key, grouped, over_nothing }) => {
                Some(case(&key, &answers(grouped)?, (0, 1), Some(over_nothing))?)
            }
            None => None,
        },
        Expr::InSubquery(InSubquery { expr, subquery, negated })
            if subquery.subquery.all_out_ref_exprs().is_empty()
                && (!is_join || !is_plain(&subquery.subquery)?) =>
        {
            let distinct = LogicalPlanBuilder::from(subquery.subquery.clone()).distinct()?.build()?;
            Some(match literals(&answers(distinct)?, 0)? {
                list if list.is_empty() => lit(*negated),
                list => expr.clone().in_list(list, *negated),
            })
        }
        _ => None,
    })
}

/// Whether it only filters and joins, so that a semi-join needs no list of its rows.
fn is_plain(subquery: &LogicalPlan) -> Result<bool> {
    let is_more = |node: &LogicalPlan| match node {
        LogicalPlan::Aggregate(it) => !it.aggr_expr.is_empty(),
        _ => matches!(node, LogicalPlan::Window(_) | LogicalPlan::Limit(_) | LogicalPlan::Union(_)),
    };
    Ok(!subquery.exists(|node| Ok(is_more(node)))?)
}

fn literals(rows: &RecordBatch, column: usize) -> Result<Vec<Expr>> {
    (0..rows.num_rows()).map(|row| ScalarValue::try_from_array(rows.column(column), row).map(lit)).collect()
}

/// One column of the row that has `key` in another.
fn case(
    key: &Expr,
    rows: &RecordBatch,
    (keys, values): (usize, usize),
    otherwise: Option<Expr>,
) -> Result<Expr> {
    let otherwise =
        otherwise.map_or_else(|| ScalarValue::try_from(rows.column(values).data_type()).map(lit), Ok)?;
    let pairs = literals(rows, keys)?.into_iter().zip(literals(rows, values)?);
    let pairs = pairs.filter(|(key, _)| key.as_literal().is_some_and(|key| !key.is_null()));
    Ok(match pairs.map(|(key, value)| (key.into(), value.into())).collect_vec() {
        pairs if pairs.is_empty() => otherwise,
        pairs => Expr::Case(Case::new(Some(key.clone().into()), pairs, Some(otherwise.into()))),
    })
}

/// The aggregation that these rows are some of the groups of.
fn aggregation_of(plan: &LogicalPlan) -> Option<&Aggregate> {
    use LogicalPlan::{Filter, Limit, Projection, Sort, SubqueryAlias};
    match plan {
        LogicalPlan::Aggregate(aggregate) => Some(aggregate),
        Projection(_) | Filter(_) | SubqueryAlias(_) | Sort(_) | Limit(_) => aggregation_of(plan.inputs()[0]),
        _ => None,
    }
}

/// A join to an aggregation by all its keys, as columns that are computed from the other side's.
fn looked_up(join: &Join, answers: Answers) -> Result<Option<LogicalPlan>> {
    let is_small = |side: &LogicalPlan| {
        aggregation_of(side).is_some_and(|it| !it.aggr_expr.is_empty()) && side.all_out_ref_exprs().is_empty()
    };
    let (rows, groups) = match join.join_type {
        JoinType::Inner | JoinType::Left if is_small(&join.right) => (&join.left, &join.right),
        JoinType::Inner if is_small(&join.left) => (&join.right, &join.left),
        _ => return Ok(None),
    };
    let on = join.on.iter().map(|(left, right)| left.clone().eq(right.clone()));
    let mut conditions = on.chain(join.filter.iter().flat_map(split_conjunction).cloned()).collect_vec();
    let as_key = |condition: &Expr| {
        let Expr::BinaryExpr(equal) = condition else { return None };
        [(&equal.left, &equal.right), (&equal.right, &equal.left)].into_iter().find_map(|(ours, theirs)| {
            let is_ours = ours.column_refs().iter().all(|column| rows.schema().has_column(column));
            let at = groups.schema().index_of_column(theirs.try_as_col()?).ok()?;
            (equal.op == Operator::Eq && is_ours && !is_float(theirs, groups)).then(|| ((**ours).clone(), at))
        })
    };
    let mut keys = Vec::new();
    for _ in aggregation_of(groups).iter().flat_map(|it| &it.group_expr) {
        let found = conditions.iter().enumerate().find_map(|(place, it)| Some((place, as_key(it)?)));
        let Some((place, key)) = found else { return Ok(None) };
        conditions.remove(place);
        keys.push(key);
    }
    if join.join_type == JoinType::Left && !conditions.is_empty() {
        return Ok(None);
    }
    let found = answers((**groups).clone())?;
    let values = columns_by(&keys, &found, false)?;
    if let (Some((_, key)), JoinType::Inner) = (keys.first(), join.join_type) {
        conditions.push(Expr::from(groups.schema().qualified_field(*key)).is_not_null());
    }
    let exprs = if Arc::ptr_eq(rows, &join.left) { [columns(rows), values] } else { [values, columns(rows)] };
    let joined = named_as(&join.schema, exprs.concat(), (**rows).clone())?;
    Ok(Some(match conjunction(conditions) {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, joined.into())?),
        None => joined,
    }))
}

/// The `exprs` over aggregates of whole partitions of rows, with those computed from the partitions' keys.
fn partitioned(
    window: &Window,
    (exprs, schema): (&[Expr], &DFSchema),
    answers: Answers,
) -> Result<Option<LogicalPlan>> {
    let (mut calls, mut partitions) = (Vec::new(), Vec::new());
    for (call, field) in
        window.window_expr.iter().zip(&window.schema.fields()[window.input.schema().fields().len()..])
    {
        let Expr::WindowFunction(call) = call.clone().unalias() else { return Ok(None) };
        let WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(function), params } = *call else {
            return Ok(None);
        };
        let WindowFunctionParams {
            args,
            partition_by,
            order_by,
            window_frame,
            filter,
            null_treatment,
            distinct,
        } = params;
        if !(order_by.is_empty()
            && window_frame.start_bound.is_unbounded()
            && window_frame.end_bound.is_unbounded())
        {
            return Ok(None);
        }
        let call = AggregateFunction::new_udf(function, args, distinct, filter, Vec::new(), null_treatment);
        calls.push(Expr::AggregateFunction(call).alias(field.name()));
        partitions.push(partition_by);
    }
    let Ok(keys) = partitions.into_iter().all_equal_value() else { return Ok(None) };
    // The rows are read twice, and must be the same both times. A window over groups belongs to the outer query.
    let is_steady = once::unsteady_steps(&LogicalPlan::Window(window.clone())) == 0
        && !window.input.exists(|step| Ok(matches!(step, LogicalPlan::Aggregate(_))))?
        && window.input.all_out_ref_exprs().is_empty();
    let is_plain = |key: &Expr| {
        key.get_type(window.input.schema())
            .is_ok_and(|of| !(of.is_floating() || of.is_nested() || matches!(of, DataType::Interval(_))))
    };
    if !is_steady || !keys.iter().all(is_plain) || largest_table(&window.input)? < LEAST_ROWS {
        return Ok(None);
    }
    // An average is a quotient of two windows, which the subquery takes so that its values bound it.
    let is_of_windows = |part: &Expr| {
        (part.try_as_col().is_some() || matches!(Kernel::called_by(part), Some((Kernel::Mean, _))))
            && part.column_refs().iter().all(|it| !window.input.schema().has_column(it))
    };
    let mut wanted = Vec::new();
    for expr in exprs {
        expr.apply(|part| {
            wanted.extend((is_of_windows(part) && !wanted.contains(part)).then(|| part.clone()));
            Ok(if is_of_windows(part) { TreeNodeRecursion::Jump } else { TreeNodeRecursion::Continue })
        })?;
    }
    let name = |at: usize| format!("#partition {at}");
    let values = wanted.iter().enumerate().map(|(at, it)| it.clone().alias(format!("#of a partition {at}")));
    let named = keys.iter().enumerate().map(|(at, key)| key.clone().alias(name(at))).collect();
    let groups = LogicalPlan::Aggregate(Aggregate::try_new(window.input.clone(), named, calls)?);
    let selected = (0..keys.len()).map(|at| ident(name(at))).chain(values).collect();
    let found = answers(LogicalPlan::Projection(Projection::try_new(selected, groups.into())?))?;
    let keys = keys.into_iter().zip(0..).collect_vec();
    let values = columns_by(&keys, &found, true)?.split_off(keys.len());
    let written = |part: Expr| {
        Ok(match wanted.iter().position(|it| *it == part) {
            Some(at) => Transformed::new(values[at].clone(), true, TreeNodeRecursion::Jump),
            None => Transformed::no(part),
        })
    };
    let exprs =
        exprs.iter().map(|expr| expr.clone().unalias().transform_down(written).data()).try_collect()?;
    named_as(schema, exprs, (*window.input).clone()).map(Some)
}

/// Each column of the row that has these `keys` in those columns of `rows`.
fn columns_by(keys: &[(Expr, usize)], rows: &RecordBatch, nulls_match: bool) -> Result<Vec<Expr>> {
    let scalars = |at: usize| -> Result<Vec<_>> {
        (0..rows.num_rows()).map(|row| ScalarValue::try_from_array(rows.column(at), row)).collect()
    };
    let mut listed = Vec::new();
    for (key, at) in keys {
        let values = scalars(*at)?;
        listed.push(match values.iter().position(ScalarValue::is_null).filter(|_| nulls_match) {
            // Every row has a partition, so a key that is none of the others is the NULL.
            Some(_) => {
                let known = values.iter().filter(|it| !it.is_null()).unique().zip(1_i64..).collect_vec();
                let branches =
                    known.iter().map(|(value, code)| (lit((*value).clone()).into(), lit(*code).into()));
                let code = Expr::Case(Case::new(
                    Some(key.clone().into()),
                    branches.collect(),
                    Some(lit(0_i64).into()),
                ));
                let code = if known.is_empty() { lit(0_i64) } else { code };
                let codes: HashMap<_, _> = known.into_iter().collect();
                (code, values.iter().map(|it| codes.get(it).copied().unwrap_or(0).into()).collect())
            }
            None => (key.clone(), values),
        });
    }
    let key = listed.into_iter().exactly_one().map_or_else(|all| values::combined(all.collect()), Some);
    let mut parts = 0;
    if let Some((key, _)) = &key {
        key.apply(|_| {
            parts += 1;
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    if parts * rows.num_rows()
        > MOST_COMPARED_PARTS.min(ballpark_memory::total() / MEMORY_FOR_A_COMPARED_PART)
    {
        return exec_err!("its keys are too many");
    }
    let column = |at: usize| match &key {
        Some((_, keys)) if keys.iter().all(ScalarValue::is_null) => {
            ScalarValue::try_from(rows.column(at).data_type()).map(lit)
        }
        Some((key, keys)) if keys.iter().filter(|it| !it.is_null()).all_unique() => {
            Ok(values::case(key, keys.iter().cloned().zip(scalars(at)?)))
        }
        None if keys.is_empty() && rows.num_rows() == 1 => Ok(lit(scalars(at)?.remove(0))),
        _ => exec_err!("a row has no partner, or several"),
    };
    (0..rows.num_columns()).map(column).collect()
}
