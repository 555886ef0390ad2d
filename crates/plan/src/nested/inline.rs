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

use std::sync::Arc;

use arrow::array::RecordBatch;
use ballpark_catalog::Snapshot;
use ballpark_error::Error;
use ballpark_sql::once::{self, Once};
use ballpark_sql::{Input, Planned, Typed, constants, largest_table};
use chrono::{DateTime, Utc};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Case, Expr, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, lit,
};
use itertools::Itertools;

use super::cut::{columns, named_as};
use crate::online::{Decorrelated, is_float};
use crate::{ExactPlan, OnlinePlan, Source, Statement, paths};

/// A list or a CASE travels with every task.
const MOST_VALUES: usize = 30_000;

/// A block that is planned once its subqueries have been answered.
#[derive(Clone, Debug)]
pub struct Deferred {
    pub subqueries: Vec<ExactPlan>,
    /// As they stand in `logical`.
    written: Vec<LogicalPlan>,
    pub(super) is_pooled: bool,
    logical: LogicalPlan,
    inputs: Vec<Input>,
    began: DateTime<Utc>,
}

impl Deferred {
    /// With it comes the plan that the block has if its subqueries give some made-up values. `None` if it has no such
    /// subqueries, or if they are most of the work.
    pub(super) fn of(block: &Typed, avoided: &[Source]) -> Planned<Option<(OnlinePlan, Self)>> {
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
                    .is_ok_and(|it| it.most_values > MOST_VALUES as f64)
            {
                return ballpark_sql::obstacle("its subquery has a value for each of too many keys");
            }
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
        avoided: &[Source],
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
        paths::exact(&block, "its subquery has too many rows").map(Statement::Exact)
    }
}

type Answers<'a> = &'a mut dyn FnMut(LogicalPlan) -> Result<RecordBatch>;

/// The plan with the `answers` in place of its subqueries, of which an empty answer may make others needless.
fn write_in(plan: LogicalPlan, answers: Answers) -> Result<LogicalPlan> {
    let plan = match plan {
        LogicalPlan::Join(join) => looked_up(&join, answers)?.unwrap_or(LogicalPlan::Join(join)),
        other => other,
    };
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

/// A join to an aggregation with at most one key, as columns that are computed from the other side's.
fn looked_up(join: &Join, answers: Answers) -> Result<Option<LogicalPlan>> {
    let is_small = |side: &LogicalPlan| {
        aggregation_of(side).is_some_and(|it| !it.aggr_expr.is_empty() && it.group_expr.len() <= 1)
            && side.all_out_ref_exprs().is_empty()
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
    let key = conditions.iter().enumerate().find_map(|(place, condition)| Some((place, as_key(condition)?)));
    let has_keys = aggregation_of(groups).is_some_and(|it| !it.group_expr.is_empty());
    let key = key.filter(|_| has_keys).map(|(place, key)| (conditions.remove(place), key).1);
    if has_keys && key.is_none() || join.join_type == JoinType::Left && !conditions.is_empty() {
        return Ok(None);
    }
    let found = answers((**groups).clone())?;
    let mut values = Vec::new();
    for at in 0..found.num_columns() {
        values.push(match &key {
            Some((key, keys)) if literals(&found, *keys)?.iter().all_unique() => {
                case(key, &found, (*keys, at), None)?
            }
            None if found.num_rows() == 1 => literals(&found, at)?.remove(0),
            _ => return exec_err!("a row has no partner, or several"),
        });
    }
    if let (Some((_, keys)), JoinType::Inner) = (&key, join.join_type) {
        conditions.push(Expr::from(groups.schema().qualified_field(*keys)).is_not_null());
    }
    let exprs = if Arc::ptr_eq(rows, &join.left) { [columns(rows), values] } else { [values, columns(rows)] };
    let joined = named_as(&join.schema, exprs.concat(), (**rows).clone())?;
    Ok(Some(match conjunction(conditions) {
        Some(condition) => LogicalPlan::Filter(Filter::try_new(condition, joined.into())?),
        None => joined,
    }))
}
