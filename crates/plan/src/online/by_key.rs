//! An aggregate for each shard key, and then one over the keys: the average order's value.
//!
//! A slice can hold a key whole, so a worker can finish the inner aggregation by itself. Each key then becomes one row,
//! and the outer aggregates are sums over those rows like any others.
//!
//! What a key can add to one of them is bounded by way of its joined rows. A key's sum is at most its rows' values
//! added up. Its mean, its extreme or a flag is at most what *one* of its rows could add if it were that row's own.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use ballpark_finalize::{Aggregate, Outline};
use ballpark_sql::dialect::{Kernel, arithmetic};
use ballpark_sql::{EXACT_SUM, Planned, obstacle, substitute};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Expr, LogicalPlan, Operator, binary_expr, cast, lit, when};
use itertools::Itertools;

use super::algebra::{Factor, Terms};
use super::chain::Chain;
use super::firsts::{Firsts, first_of};
use super::measures::{Measure, Sums};
use super::scope::Scope;

/// The inner aggregation. The query's own groups and aggregates read the columns of its outline.
#[derive(Clone, Default)]
pub struct ByKey {
    pub groups: Vec<Expr>,
    pub aggregates: Vec<AggregateFunction>,
    pub outline: Outline,
}

/// The outer aggregation, over rows that each have the inner keys and then the inner measures.
pub struct OverKeys {
    pub sums: Sums,
    pub having: Vec<Expr>,
    pub firsts: Firsts,
    /// The column that has each key's joined rows.
    rows: Expr,
    keys: Vec<Expr>,
    aggregates: Vec<(Expr, Aggregate)>,
}

/// Whether these rows are the groups of an aggregation, with no join since.
pub fn is_grouped(plan: &LogicalPlan) -> bool {
    grouping_of(plan).is_some()
}

pub fn grouping_of(plan: &LogicalPlan) -> Option<&datafusion::logical_expr::Aggregate> {
    match plan {
        LogicalPlan::Aggregate(aggregate) => Some(aggregate).filter(|it| !it.aggr_expr.is_empty()),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => {
            grouping_of(plan.inputs()[0])
        }
        _ => None,
    }
}

impl ByKey {
    /// What it computes from the rows that it aggregates.
    pub fn reads(&self) -> impl Iterator<Item = &Expr> {
        let calls = self.aggregates.iter().map(|call| &call.params);
        let read = calls.flat_map(|call| call.args.iter().chain(call.filter.as_deref()));
        let ordering = self.aggregates.iter().flat_map(|call| &call.params.order_by).map(|by| &by.expr);
        self.groups.iter().chain(read).chain(ordering)
    }

    /// Its aggregates that are values of a key's first row, and the columns and calls of the others.
    pub fn split(&self, scope: &Scope) -> (Firsts, Vec<Expr>, Vec<AggregateFunction>) {
        let calls = self.outline.aggregates.iter().zip(&self.aggregates);
        let firsts = Firsts::of(calls.clone(), scope);
        let others = calls.filter(|(column, _)| !firsts.columns.contains(column));
        let (columns, others) = others.map(|(column, call)| (column.clone(), call.clone())).unzip();
        (firsts, columns, others)
    }

    /// Forgets the columns of a key's first row that are not `read`, nor in its own HAVING.
    pub fn drop_unread(&mut self, read: &HashSet<Column>) {
        let Outline { aggregates: columns, having, .. } = &mut self.outline;
        let is_read =
            |it: &Column| read.contains(it) || having.iter().any(|test| test.column_refs().contains(it));
        let all = std::mem::take(columns).into_iter().zip(std::mem::take(&mut self.aggregates));
        (*columns, self.aggregates) = all
            .filter(|(column, call)| {
                call.func.name() != "first_value" || column.try_as_col().is_none_or(is_read)
            })
            .unzip();
    }

    /// The inner sums and the outer ones. With them come the outer `calls` as functions of the outer sums.
    pub fn sums(
        self,
        (groups, calls): (&[Expr], &[AggregateFunction]),
        chain: &Chain,
        scope: &mut Scope,
    ) -> Planned<(Sums, OverKeys, Vec<Aggregate>)> {
        // Rows with no key lie in every slice.
        let key = self.groups.iter().find(|key| chain.is_shard_key(key, scope) && is_never_null(key, scope));
        let (firsts, columns, others) = self.split(scope);
        let (mut inner, of_a_key) = Sums::of(&self.groups, &others, chain, scope)?;
        if key.is_none()
            || chain.has_summary()
            || inner.counted_key.is_some()
            || !of_a_key.iter().all(is_a_sum)
        {
            return obstacle(
                "it aggregates groups that no slice can sum by itself; group them by the shard key, and leave out its NULLs",
            );
        }
        inner.counted_key = key.cloned();
        inner.groups.extend(firsts.reads().cloned());

        let rows = scope.define("rows of a key".into(), EXACT_SUM, 0);
        let first = Terms::product(vec![Factor::Value(rows.clone())]);
        let (mut sums, aggregates) = self.bounded_by_rows(first, (groups, calls), chain, scope)?;
        for (at, measure) in sums.measures.iter_mut().enumerate().skip(1) {
            match measure {
                Measure::Sum(terms) if self.groups.len() == 1 && !sums.summed.contains_key(&at) => {
                    *measure = Measure::Keys(std::mem::take(terms));
                }
                _ => {}
            }
        }
        let Outline { keys, having, .. } = self.outline;
        let over_keys = OverKeys {
            sums,
            having,
            firsts,
            rows,
            keys,
            aggregates: columns.into_iter().zip(of_a_key).collect(),
        };
        Ok((inner, over_keys, aggregates))
    }

    /// The outer sums, where `rows` counts those behind each key.
    pub fn bounded_by_rows(
        &self,
        rows: Terms,
        (groups, calls): (&[Expr], &[AggregateFunction]),
        chain: &Chain,
        scope: &Scope,
    ) -> Planned<(Sums, Vec<Aggregate>)> {
        let (mut sums, aggregates) = Sums::after(rows, groups, calls, chain, scope)?;
        for summed in sums.summed.values_mut() {
            let is_first = |part: &Expr| Ok(self.first_in(part, scope).is_some());
            let is_mean = |part: &Expr| Ok(matches!(Kernel::called_by(part), Some((Kernel::Mean, _))));
            summed.mixes_rows = summed.value.exists(is_first)? || summed.value.exists(is_mean)?;
            let value = if summed.is_squared {
                self.of_one_row(&summed.value, scope)
            } else {
                self.by_row(&summed.value, scope)
            };
            (summed.value, summed.count) = (value, 0);
            summed.filter = summed.filter.as_ref().map(|filter| self.of_rows(filter, scope));
        }
        Ok((sums, aggregates))
    }

    /// A value of a joined row that has no meaning, but for its range: `value` of a key lies within the sum of that
    /// range over the key's rows.
    fn by_row(&self, value: &Expr, scope: &Scope) -> Expr {
        let by_row = |value| self.by_row(value, scope);
        // Such a factor is the same for all of a key's rows.
        let is_stored = |factor: &Expr| {
            factor.column_refs().into_iter().all(|it| scope.stored(&it.clone().into()).is_some())
        };
        match (value, arithmetic(value)) {
            (Expr::Column(_), _) if let Some(each) = self.summed_in(value, scope) => or_zero(each),
            _ if !value
                .column_refs()
                .into_iter()
                .any(|it| self.summed_in(&it.clone().into(), scope).is_some())
                && value.exists(|it| Ok(self.first_in(it, scope).is_some())).unwrap_or(false) =>
            {
                self.of_one_row(value, scope)
            }
            (Expr::Cast(it), _)
                if scope.uncast(value) != value || *it.field.data_type() == DataType::Float64 =>
            {
                cast(by_row(&it.expr), it.field.data_type().clone())
            }
            (Expr::Case(case), _) => {
                let branches = case.when_then_expr.iter().map(|(_, then)| then).chain(&case.else_expr);
                let branches = branches.map(|then| (lit(true).into(), by_row(then).into()));
                or_zero(Expr::Case(Case::new(None, branches.collect(), None)))
            }
            (_, Some((left, op @ (Operator::Plus | Operator::Minus), right))) => {
                binary_expr(by_row(left), op, by_row(right))
            }
            (_, Some((left, op @ (Operator::Multiply | Operator::Divide), right))) if is_stored(right) => {
                binary_expr(by_row(left), op, right.clone())
            }
            (_, Some((left, Operator::Multiply, right))) if is_stored(left) => by_row(right) * left.clone(),
            _ => self.of_one_row(value, scope),
        }
    }

    /// The same for any function of a key's means and keys. Its sums stay, and have no bounds.
    fn of_one_row(&self, value: &Expr, scope: &Scope) -> Expr {
        or_zero(self.of_rows(value, scope))
    }

    /// With a joined row's values in the place of the key's means and keys.
    fn of_rows(&self, value: &Expr, scope: &Scope) -> Expr {
        let replaced = value.clone().transform_down(|node| {
            let by = match Kernel::called_by(&node) {
                // A mean may lie far nearer zero than any of its rows. So may a difference, and is bounded accordingly.
                Some((Kernel::Mean, [sum, _])) => {
                    self.summed_in(sum, scope).map(|each| cast(each, DataType::Float64) - lit(0.0))
                }
                _ if let Some(value) = self.first_in(&node, scope) => Some(value),
                _ => self.outline.keys.iter().position(|key| *key == node).map(|at| self.groups[at].clone()),
            };
            Ok(by.map_or(Transformed::no(node), Transformed::yes))
        });
        replaced.map_or_else(|_| value.clone(), |it| it.data)
    }

    /// A value with the range of this column, if that is of a key's first row. Each column gets one that is spelled
    /// otherwise, since two may come from different rows: `MIN(x) * MAX(x)` is no square.
    fn first_in(&self, column: &Expr, scope: &Scope) -> Option<Expr> {
        let at = self.outline.aggregates.iter().position(|it| it == column)?;
        first_of(&self.aggregates[at], scope)?;
        when(lit(at as i64).is_not_null(), self.aggregates[at].params.args[0].clone()).end().ok()
    }

    /// What each row adds to this column, if it is one of the inner sums or counts.
    fn summed_in(&self, column: &Expr, scope: &Scope) -> Option<Expr> {
        let call =
            &self.aggregates[self.outline.aggregates.iter().position(|it| it == scope.uncast(column))?];
        match call.func.name() {
            "count" => Some(lit(1_i64)),
            "sum" => Some(call.params.args[0].clone()),
            _ => None,
        }
    }
}

fn is_never_null(key: &Expr, scope: &Scope) -> bool {
    let key = scope.uncast(key);
    let is_stated = |(input, _)| {
        !scope.facts(input).optional && scope.facts(input).predicates.contains(&key.clone().is_not_null())
    };
    !scope.may_be_null(key) || scope.stored(key).is_some_and(is_stated)
}

pub fn is_a_sum(aggregate: &Aggregate) -> bool {
    matches!(aggregate, Aggregate::Count(_) | Aggregate::Sum { .. })
}

/// The value of one that [is a sum](is_a_sum), from the columns that hold a key's measures.
pub fn from_sums(aggregate: &Aggregate, measures: &[Expr], of: DataType) -> Planned<Expr> {
    Ok(match *aggregate {
        Aggregate::Sum { sum, count, scale, .. } => {
            let unit = lit(ScalarValue::Decimal128(Some(1), scale as u8 + 1, scale as i8));
            let sum = if scale > 0 { measures[sum].clone() * unit } else { measures[sum].clone() };
            when(measures[count].clone().gt(cast(lit(0), EXACT_SUM)), cast(sum, of)).end()?
        }
        Aggregate::Count(count) => cast(measures[count].clone(), of),
        _ => unreachable!("only sums were let in"),
    })
}

fn or_zero(value: Expr) -> Expr {
    Expr::Case(Case::new(None, vec![(lit(true).into(), value.into())], Some(lit(0_i64).into())))
}

impl OverKeys {
    /// Has its expressions read the inner measures, which are of these types. Returns the columns of its rows.
    pub fn read_measures(&mut self, types: &[DataType], scope: &mut Scope) -> Planned<Vec<Expr>> {
        let others = types.iter().skip(1).map(|of| scope.define("sum of a key".into(), of.clone(), 0));
        let measures = std::iter::once(self.rows.clone()).chain(others).collect_vec();
        let mut values = [&self.keys[..], &self.firsts.columns, &measures[..1]].concat();
        let held = values.clone();
        for (column, aggregate) in &self.aggregates {
            values.push(from_sums(aggregate, &measures, scope.type_of(column))?);
        }
        let names = self.aggregates.iter().map(|(column, _)| column.clone());
        let schema = scope.schema_of(&held.into_iter().chain(names).collect_vec())?;
        let Sums { groups, measures: outer, distributions, .. } = &mut self.sums;
        let summed = outer.iter_mut().flat_map(|measure| match measure {
            Measure::Sum(terms) | Measure::Keys(terms) => {
                terms.0.iter_mut().flat_map(|term| &mut term.1).map(Factor::expr_mut).collect()
            }
            Measure::Min(value)
            | Measure::Max(value)
            | Measure::Distinct(value, _)
            | Measure::Deviations(value, _) => vec![value],
            Measure::Percentile(_) => Vec::new(),
        });
        for expr in
            summed.chain(groups).chain(distributions.iter_mut().map(|it| &mut it.0)).chain(&mut self.having)
        {
            *expr = substitute(expr, &schema, &values)?;
        }
        Ok([self.keys.clone(), measures, self.firsts.columns.clone()].concat())
    }
}
