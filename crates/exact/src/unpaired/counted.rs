//! Aggregates over joins, with each relation but one as its kinds and their counts.
//!
//! ```sql
//! SELECT a.g, MEDIAN(b.x) FROM a JOIN b ON a.k = b.k GROUP BY 1
//! -- becomes
//! SELECT a.g, repeated_median(b.x, a.times) FROM (SELECT k, g, COUNT(*) AS times FROM a GROUP BY 1, 2) a JOIN b ..
//! ```
//!
//! Calls that read different relations each get such a join, as a *branch* of a union, and take only that branch's rows.

use std::collections::BTreeSet;
use std::ops::RangeFrom;
use std::sync::Arc;

use arrow::datatypes::DataType;
use ballpark_sql::dialect::Kernel;
use ballpark_sql::{
    EXACT_SUM, Moved, has, has_one_inequality, is_fixed, is_unsteady, may_fail, with_partners_summed,
};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, JoinType, Result, ScalarValue, assert_eq_or_internal_err};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, Join, LogicalPlan, Projection, Union, cast, ident, lit, when,
};
use itertools::{Itertools, chain};

use super::{can_be_kinds, columns, lists_pairs, passed_on};
use crate::physical::Repeated;

const BRANCH: &str = "#branch";
const TIMES: &str = "#times";
/// It is all one to these how often a row comes.
const UNWEIGHED: [&str; 10] = [
    "min",
    "max",
    "min_float",
    "max_float",
    "bool_and",
    "bool_or",
    "bit_and",
    "bit_or",
    "first_value",
    "last_value",
];
/// These keep every row, so the pairs are needed.
const LISTING: [&str; 3] = ["string_agg", "array_agg", "nth_value"];

type Columns = BTreeSet<Column>;
/// The way down to a relation: which input to take at each step.
type Path = Vec<usize>;

pub fn applies(step: &LogicalPlan, moved: Moved) -> bool {
    let LogicalPlan::Aggregate(aggregate) = step else { return false };
    if !lists_pairs(&aggregate.input) || step.expressions().iter().any(is_fixed) {
        return false;
    }
    // Each branch reads the relations again, and a call is computed of the NULLs in the other branches' rows.
    let can_branch = || {
        let mut values = aggregate.aggr_expr.iter().filter_map(call_in).flat_map(operands);
        !has(&aggregate.input, is_unsteady) && (moved == Moved::All || !values.any(may_fail))
    };
    branches_of(aggregate).is_some_and(|branches| branches.iter().all(|&it| it == 0) || can_branch())
}

fn call_in(expr: &Expr) -> Option<&AggregateFunction> {
    match expr {
        Expr::Alias(alias) => call_in(&alias.expr),
        Expr::AggregateFunction(call) => Some(call),
        _ => None,
    }
}

fn operands(AggregateFunction { params, .. }: &AggregateFunction) -> impl Iterator<Item = &Expr> {
    chain!(&params.args, params.order_by.iter().map(|by| &by.expr), params.filter.as_deref())
}

fn needs_times(call: &AggregateFunction) -> bool {
    !call.params.distinct && !UNWEIGHED.contains(&call.func.name())
}

/// The branch of each call. `None` if one needs the pairs.
fn branches_of(aggregate: &Aggregate) -> Option<Vec<usize>> {
    let mut relations = Vec::new();
    let branch = |expr: &Expr| {
        let call = call_in(expr)?;
        if needs_times(call) && (LISTING.contains(&call.func.name()) || !call.params.order_by.is_empty()) {
            return None;
        }
        let read = relations_of(&columns_in(&call.params.args), &aggregate.input);
        let ordered =
            relations_of(&columns_in(call.params.order_by.iter().map(|by| &by.expr)), &aggregate.input);
        let Some(relation) = read.union(&ordered).at_most_one().ok()? else { return Some(0) };
        if !relations.contains(relation) {
            relations.push(relation.clone());
        }
        relations.iter().position(|it| it == relation)
    };
    aggregate.aggr_expr.iter().map(branch).collect()
}

fn relations_of(wanted: &Columns, step: &LogicalPlan) -> BTreeSet<Path> {
    let inputs = passed_on(step);
    if wanted.is_empty() || inputs.is_empty() {
        return wanted.first().map(|_| Path::new()).into_iter().collect();
    }
    let wanted = sources(wanted, step);
    let paths = inputs.into_iter().enumerate().flat_map(|(at, input)| {
        relations_of(&among(&wanted, input), input).into_iter().map(move |path| [path, vec![at]].concat())
    });
    paths.collect()
}

fn columns_in<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Columns {
    exprs.into_iter().flat_map(Expr::column_refs).cloned().collect()
}

/// Those that the step has, under their full names.
fn among(wanted: &Columns, step: &LogicalPlan) -> Columns {
    let places = wanted.iter().filter_map(|it| step.schema().maybe_index_of_column(it));
    places.map(|at| step.schema().qualified_field(at).into()).collect()
}

/// What a projection or an alias makes these of its columns from, under their names.
fn definitions(wanted: &Columns, step: &LogicalPlan) -> Option<Vec<Expr>> {
    let all = match step {
        LogicalPlan::Projection(it) => it.expr.clone(),
        LogicalPlan::SubqueryAlias(it) => columns(&it.input),
        _ => return None,
    };
    let wanted = among(wanted, step);
    let kept = all.into_iter().zip(step.schema().columns()).filter(|(_, name)| wanted.contains(name));
    Some(kept.map(|(value, name)| value.unalias().alias_qualified(name.relation, name.name)).collect())
}

/// The columns of its inputs that these of a step's come from.
fn sources(wanted: &Columns, step: &LogicalPlan) -> Columns {
    definitions(wanted, step).map_or_else(|| wanted.clone(), |values| columns_in(&values))
}

pub fn rewrite(step: LogicalPlan, moved: Moved, names: &mut RangeFrom<usize>) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(aggregate) = &step else { return Ok(step) };
    let Some(branches) = branches_of(aggregate) else { return Ok(step) };
    let calls = aggregate.aggr_expr.iter().filter_map(call_in).zip(branches.iter().copied()).collect_vec();
    let (input, count) = (&*aggregate.input, branches.iter().max().map_or(1, |last| last + 1));
    let read = among(&columns_in(chain(&aggregate.group_expr, &aggregate.aggr_expr)), input);
    // A union's columns belong to no table.
    let renamed = |column: &Column| {
        let place = input.schema().maybe_index_of_column(column);
        place.map_or_else(|| column.name.clone(), |at| format!("#paired {at}"))
    };

    let mut branch = |number: usize| {
        let own = calls.iter().filter(|(_, branch)| *branch == number).map(|(call, _)| &call.params);
        let values = own.clone().flat_map(|it| chain(&it.args, it.order_by.iter().map(|by| &by.expr)));
        let kinds = chain(&aggregate.group_expr, own.filter_map(|it| it.filter.as_deref()));
        let needs = Needs { kinds: columns_in(kinds), values: columns_in(values) }.among(input);
        let Counted { rows, times } = Counter { moved, names }.counted(input, &needs)?;
        let column = |column: &Column| {
            let null = ScalarValue::try_from(Expr::from(column.clone()).get_type(input.schema())?)?;
            let value = if needs.all().contains(column) { column.clone().into() } else { lit(null) };
            Ok(value.alias(renamed(column)))
        };
        let own = [times.unwrap_or(lit(1i64)).alias(TIMES), lit(number as u32).alias(BRANCH)];
        projected(chain(read.iter().map(column), own.map(Ok)).collect::<Result<_>>()?, rows).map(Arc::new)
    };
    let mut all: Vec<_> = (0..count).map(&mut branch).try_collect()?;
    let rows = if count == 1 {
        all.remove(0)
    } else {
        LogicalPlan::Union(Union::try_new_with_loose_types(all)?).into()
    };

    let over_union = |expr: Expr| {
        expr.transform_up(|part| {
            Ok(part.try_as_col().map(renamed).map_or(Transformed::no(part), |it| Transformed::yes(ident(it))))
        })
        .data()
    };
    let keys = aggregate.group_expr.iter().map(|key| over_union(key.clone())).try_collect()?;
    let calls = calls.into_iter().enumerate().map(|(at, (call, branch))| {
        let mut call = call.clone();
        if needs_times(&call) {
            call.func = Repeated::of(&call.func);
            call.params.args.push(ident(TIMES));
        }
        if count > 1 {
            let is_own = ident(BRANCH).eq(lit(branch as u32));
            call.params.filter = Some(call.params.filter.map_or(is_own.clone(), |it| is_own.and(*it)).into());
        }
        over_union(Expr::AggregateFunction(call).alias(format!("#call {at}")))
    });
    let rows = LogicalPlan::Aggregate(Aggregate::try_new(rows, keys, calls.try_collect()?)?);
    assert_eq_or_internal_err!(rows.schema().fields().len(), step.schema().fields().len());
    let named = columns(&rows).into_iter().zip(step.schema().columns());
    projected(named.map(|(value, name)| value.alias_qualified(name.relation, name.name)).collect(), rows)
}

/// The columns of a step that those above it read.
#[derive(Clone)]
struct Needs {
    kinds: Columns,
    /// Those that are aggregated. Rows that have any stay apart, since few would be equal.
    values: Columns,
}

impl Needs {
    fn all(&self) -> Columns {
        &self.kinds | &self.values
    }

    fn among(&self, step: &LogicalPlan) -> Self {
        Self { kinds: among(&self.kinds, step), values: among(&self.values, step) }
    }

    /// Of the step's inputs.
    fn below(&self, step: &LogicalPlan) -> Self {
        let mut kinds = sources(&self.kinds, step);
        if matches!(step, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) {
            kinds.extend(columns_in(&step.expressions()));
        }
        Self { kinds, values: sources(&self.values, step) }
    }
}

/// A step's rows, with at least the columns that are needed.
struct Counted {
    rows: LogicalPlan,
    /// How many each stands for, if not one.
    times: Option<Expr>,
}

struct Counter<'a> {
    moved: Moved,
    names: &'a mut RangeFrom<usize>,
}

impl Counter<'_> {
    fn name(&mut self) -> String {
        format!("{TIMES} {}", self.names.next().unwrap_or_default())
    }

    fn counted(&mut self, step: &LogicalPlan, needs: &Needs) -> Result<Counted> {
        if !lists_pairs(step) {
            return Ok(Counted { rows: step.clone(), times: None });
        }
        let below = needs.below(step);
        let input = match (step, &passed_on(step)[..]) {
            (LogicalPlan::Join(join), [_, _]) => return self.joined(join, needs, &below),
            (_, inputs) => inputs[0],
        };
        let Counted { rows, mut times } = self.counted(input, &below.among(input))?;
        let rows = match step {
            LogicalPlan::Filter(it) => {
                LogicalPlan::Filter(Filter::try_new(it.predicate.clone(), rows.into())?)
            }
            LogicalPlan::Join(join) => LogicalPlan::Join(between(join, rows, (*join.right).clone())?),
            _ => {
                let (values, name) = (definitions(&needs.all(), step).unwrap_or_default(), self.name());
                let counts = times.replace(ident(&name)).unwrap_or(lit(1i64)).alias(name);
                projected(chain(values, [counts]).collect(), rows)?
            }
        };
        Ok(Counted { rows, times })
    }

    fn joined(&mut self, join: &Join, needs: &Needs, below: &Needs) -> Result<Counted> {
        let is_read = |side: &LogicalPlan| !among(&needs.all(), side).is_empty();
        if has_one_inequality(join) && (self.moved == Moved::All || !join.filter.iter().any(may_fail)) {
            match join.join_type {
                JoinType::Inner | JoinType::Left if !is_read(&join.right) => return self.swept(join, below),
                JoinType::Inner | JoinType::Right if !is_read(&join.left) => {
                    return self.swept(&turned(join)?, below);
                }
                _ => {}
            }
        }
        let (left, right) = (self.folded(&join.left, below)?, self.folded(&join.right, below)?);
        let times = product([left.times, right.times].into_iter().flatten().map(or_one).try_collect()?);
        Ok(Counted { rows: LogicalPlan::Join(between(join, left.rows, right.rows)?), times })
    }

    /// A side of a join, as one row for each kind.
    fn folded(&mut self, side: &LogicalPlan, needs: &Needs) -> Result<Counted> {
        let needs = needs.among(side);
        let Counted { mut rows, times } = self.counted(side, &needs)?;
        let (kinds, name) = (needs.all().into_iter().map(Expr::Column).collect_vec(), self.name());
        if needs.values.is_empty() && !kinds.is_empty() && can_be_kinds(&kinds, side.schema()) {
            let count = match times {
                Some(times) => Repeated::of(&count_udaf()).call(vec![lit(1i64), times]),
                None => count_udaf().call(vec![lit(1i64)]),
            };
            rows = LogicalPlan::Aggregate(Aggregate::try_new(rows.into(), kinds, vec![count.alias(&name)])?);
        } else if let Some(times) = times {
            // It must be a column, which an outer join can leave NULL.
            rows = projected(chain(kinds, [times.alias(&name)]).collect(), rows)?;
        } else {
            return Ok(Counted { rows, times });
        }
        Ok(Counted { rows, times: Some(ident(name)) })
    }

    /// The left rows of a join on an inequality, which stand for their partners too.
    fn swept(&mut self, join: &Join, needs: &Needs) -> Result<Counted> {
        let left = self.counted(&join.left, &needs.among(&join.left))?;
        let right = self.counted(&join.right, &needs.among(&join.right))?;
        let (name, each) = (self.name(), cast(right.times.unwrap_or(lit(1i64)), EXACT_SUM));
        let mut rows = with_partners_summed(&between(join, left.rows, right.rows)?, each, &name)?;
        if join.join_type == JoinType::Inner {
            rows = LogicalPlan::Filter(Filter::try_new(ident(&name).is_not_null(), rows.into())?);
        }
        let partners = or_one(cast(ident(name), DataType::Int64))?;
        Ok(Counted { rows, times: product(chain(left.times, [partners]).collect()) })
    }
}

/// A row with no partner comes once.
fn or_one(times: Expr) -> Result<Expr> {
    when(times.clone().is_not_null(), times).otherwise(lit(1i64))
}

fn product(factors: Vec<Expr>) -> Option<Expr> {
    factors.into_iter().reduce(|a, b| Kernel::Multiply.of(vec![a, b]))
}

fn projected(values: Vec<Expr>, rows: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(values, rows.into()).map(LogicalPlan::Projection)
}

fn between(join: &Join, left: LogicalPlan, right: LogicalPlan) -> Result<Join> {
    let Join { on, filter, join_type, join_constraint, null_equality, null_aware, .. } = join.clone();
    Join::try_new(
        left.into(),
        right.into(),
        on,
        filter,
        join_type,
        join_constraint,
        null_equality,
        null_aware,
    )
}

fn turned(join: &Join) -> Result<Join> {
    let on = join.on.iter().map(|(left, right)| (right.clone(), left.clone())).collect();
    let turned = Join { on, join_type: join.join_type.swap(), ..join.clone() };
    between(&turned, (*join.right).clone(), (*join.left).clone())
}
