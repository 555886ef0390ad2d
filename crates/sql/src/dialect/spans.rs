//! Intervals compare by their length. Arrow compares their months, then their days, then the rest, so that 100 hours
//! are less than a day. The time between two timestamps is a plain duration, and has no such trouble.

use std::cell::LazyCell;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, NullEquality, Result, not_impl_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Case, Distinct, Expr, LogicalPlan, Operator, Projection, ident};
use itertools::Itertools;

use super::adapt::Adapter;
use super::casts::convert;
use super::refusals::text_of;
use super::{Kernel, is_comparison};
use crate::Reference;
use crate::once::has;

pub const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const AS_KEYS: &str = "intervals cannot be grouped or matched here; take EXTRACT(epoch FROM ..) of them";

impl Adapter {
    pub fn is_span(&self, expr: &Expr) -> bool {
        matches!(self.type_of(expr), DataType::Interval(_) | DataType::Duration(_))
    }

    pub fn is_interval(&self, expr: &Expr) -> bool {
        matches!(self.type_of(expr), DataType::Interval(_))
    }

    /// Of one expression, but not of those inside it.
    pub fn compare_lengths(&self, expr: &mut Expr) -> Result<()> {
        let is_extreme = |name: &str| ["min", "max"].contains(&name);
        match expr {
            Expr::BinaryExpr(binary) if is_comparison(binary.op) => {
                self.each(Kernel::Length, [&mut *binary.left, &mut binary.right])
            }
            Expr::Between(it) => self.each(Kernel::Length, [&mut *it.expr, &mut it.low, &mut it.high]),
            Expr::InList(among) => self.each(Kernel::Length, among.list.iter_mut().chain([&mut *among.expr])),
            Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
                let tests = when_then_expr.iter_mut().map(|(when, _)| &mut **when);
                self.each(Kernel::Length, tests.chain([&mut **value]))
            }
            Expr::ScalarFunction(call) if ["greatest", "least", "nullif"].contains(&call.name()) => {
                self.each(Kernel::InDays, &mut call.args)
            }
            // The first by its length keeps its own months, days and hours.
            Expr::AggregateFunction(call)
                if is_extreme(call.func.name())
                    && let [span] = &call.params.args[..]
                    && self.is_interval(span)
                    && !span.is_volatile() =>
            {
                call.params.order_by =
                    vec![Kernel::Length.of(vec![span.clone()]).sort(call.func.name() == "min", false)];
                call.func = first_value_udaf();
            }
            Expr::AggregateFunction(call) => {
                let compares = call.params.distinct || is_extreme(call.func.name());
                self.intervals(Kernel::InDays, call.params.args.iter_mut().filter(|_| compares));
                self.intervals(Kernel::Length, call.params.order_by.iter_mut().map(|by| &mut by.expr));
            }
            Expr::WindowFunction(call) => {
                let compares = call.params.distinct || is_extreme(call.fun.name());
                self.intervals(Kernel::InDays, call.params.args.iter_mut().filter(|_| compares));
                self.intervals(Kernel::InDays, call.params.order_by.iter_mut().map(|by| &mut by.expr));
                // DataFusion has no RANGE over a span, not even the one that goes without saying.
                call.params.order_by.iter_mut().for_each(|by| self.each(Kernel::Length, [&mut by.expr]));
                self.intervals(Kernel::Length, &mut call.params.partition_by);
            }
            Expr::InSubquery(it) if self.is_interval(&it.expr) || has_interval(&it.subquery.subquery) => {
                return not_impl_err!("{AS_KEYS}");
            }
            Expr::SetComparison(it) if self.is_interval(&it.expr) || has_interval(&it.subquery.subquery) => {
                return not_impl_err!("{AS_KEYS}");
            }
            _ => {}
        }
        Ok(())
    }

    /// A grouping or a DISTINCT by the lengths of the intervals among its keys, if it has any. Each group shows one of its own.
    pub fn grouped_by_lengths(&self, step: &LogicalPlan) -> Result<Option<LogicalPlan>> {
        let (rows, mut keys, mut calls) = match step {
            LogicalPlan::Aggregate(it) if it.group_expr.iter().any(|key| self.is_interval(key)) => {
                (&it.input, it.group_expr.iter().unique().cloned().collect_vec(), it.aggr_expr.clone())
            }
            LogicalPlan::Distinct(Distinct::All(rows)) if has_interval(rows) => {
                (rows, rows.schema().columns().into_iter().map(Expr::Column).collect(), Vec::new())
            }
            _ => return Ok(None),
        };
        if keys.iter().any(|key| key.is_volatile() || matches!(key, Expr::GroupingSet(_))) {
            return Ok(None);
        }
        let mut shown = step.schema().columns().into_iter().map(Expr::Column).collect_vec();
        for (at, key) in keys.iter_mut().enumerate().filter(|(_, key)| self.is_interval(key)) {
            let (span, first) = (key.clone().unalias(), format!("interval of key {at}"));
            let (table, name) = shown[at].qualified_name();
            *key = Kernel::Length.of(vec![span.clone()]).alias(format!("length of key {at}"));
            calls.push(first_value_udaf().call(vec![span]).alias(&first));
            shown[at] = ident(first).alias_qualified(table, name);
        }
        let groups = LogicalPlan::Aggregate(Aggregate::try_new(rows.clone(), keys, calls)?);
        Ok(Some(LogicalPlan::Projection(Projection::try_new(shown, groups.into())?)))
    }

    /// Of what a step sorts, groups or matches by.
    pub fn compare_lengths_in(&self, step: &mut LogicalPlan) -> Result<()> {
        let has_interval_key = match step {
            LogicalPlan::Sort(sort) => {
                self.intervals(Kernel::Length, sort.expr.iter_mut().map(|by| &mut by.expr));
                false
            }
            LogicalPlan::Aggregate(it) => {
                let keys = &it.schema.fields()[..it.group_expr_len()?];
                keys.iter().any(|key| matches!(key.data_type(), DataType::Interval(_)))
            }
            LogicalPlan::Join(join) => {
                join.on.iter().any(|(a, b)| self.is_interval(a) || self.is_interval(b))
            }
            _ => false,
        };
        if has_interval_key { not_impl_err!("{AS_KEYS}") } else { Ok(()) }
    }

    /// Applies the kernel to all the operands, if any is an interval or a duration.
    fn each<'a>(&self, kernel: Kernel, operands: impl IntoIterator<Item = &'a mut Expr>) {
        let operands: Vec<_> = operands.into_iter().collect();
        if operands.iter().any(|operand| self.is_span(operand)) {
            for operand in operands {
                // The kernel would take a text that it cannot read for NULL.
                if !self.is_span(operand) {
                    self.prepare_for_cast(operand, &INTERVAL);
                    convert(operand, &INTERVAL);
                }
                kernel.apply(operand);
            }
        }
    }

    fn intervals<'a>(&self, kernel: Kernel, values: impl IntoIterator<Item = &'a mut Expr>) {
        values.into_iter().filter(|value| self.is_interval(value)).for_each(|value| kernel.apply(value));
    }
}

/// DuckDB adds the days and the hours of two durations apart, so that 20 hours and 20 hours have no day. Only EXTRACT can tell, and
/// a duration is good for more than an interval is. So such a sum becomes an interval only in a query that may take one apart.
pub fn keep_parts_of_sums(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has(&plan, takes_a_sum_apart) {
        return Ok(plan);
    }
    plan.transform_up_with_subqueries(|step| {
        let (adapter, names) = (Adapter::over(&step.inputs()), NamePreserver::new(&step));
        let is_duration = |it: &Expr| matches!(adapter.type_of(it), DataType::Duration(_));
        let as_interval = |mut part: Expr| {
            if let Expr::BinaryExpr(sum) = &mut part
                && matches!(sum.op, Operator::Plus | Operator::Minus)
                && is_duration(&sum.left)
                && is_duration(&sum.right)
            {
                convert(&mut sum.left, &INTERVAL);
            }
            Ok(Transformed::yes(part))
        };
        step.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(as_interval)?.update_data(|expr| name.restore(expr)))
        })
    })
    .data()
}

fn takes_a_sum_apart(step: &LogicalPlan) -> bool {
    let adapter = LazyCell::new(|| Adapter::over(&step.inputs()));
    let takes_a_part = |part: &Expr| {
        Ok(matches!(part, Expr::ScalarFunction(call) if call.name() == "date_part"
            && matches!(&call.args[..], [unit, span]
                if !text_of(unit).is_some_and(|it| it.eq_ignore_ascii_case("epoch"))
                    && adapter.is_span(span) && may_be_a_sum(span, &step.inputs()))))
    };
    let mut is_found = false;
    _ = step.apply_expressions(|expr| {
        is_found |= expr.exists(takes_a_part)?;
        Ok(TreeNodeRecursion::Continue)
    });
    is_found
}

/// False only if the value is sure to come from no sum or difference of two spans.
fn may_be_a_sum(value: &Expr, inputs: &[&LogicalPlan]) -> bool {
    let adapter = Adapter::over(inputs);
    let may_be_a_span = |it: &Expr| {
        let of = adapter.type_of(it);
        !of.is_numeric() && !matches!(of, DataType::Timestamp(..) | DataType::Date32)
    };
    let is_one = |part: &Expr| {
        Ok(match part {
            Expr::BinaryExpr(it) => {
                matches!(it.op, Operator::Plus | Operator::Minus)
                    && may_be_a_span(&it.left)
                    && may_be_a_span(&it.right)
            }
            Expr::Column(column) => may_be_a_span(part) && is_from_a_sum(column, inputs),
            Expr::ScalarSubquery(_) | Expr::OuterReferenceColumn(..) => may_be_a_span(part),
            _ => false,
        })
    };
    value.exists(is_one).unwrap_or(true)
}

/// The same of a column of one of the inputs.
fn is_from_a_sum(column: &Column, inputs: &[&LogicalPlan]) -> bool {
    let places = inputs.iter().filter_map(|rows| Some((*rows, rows.schema().maybe_index_of_column(column)?)));
    let Ok((rows, at)) = places.exactly_one() else { return true };
    let below = rows.inputs();
    match rows {
        LogicalPlan::TableScan(scan) => Reference::of(scan).is_none(),
        LogicalPlan::Projection(it) => may_be_a_sum(&it.expr[at], &below),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            it.group_expr.iter().chain(&it.aggr_expr).nth(at).is_none_or(|it| may_be_a_sum(it, &below))
        }
        LogicalPlan::SubqueryAlias(it) => {
            is_from_a_sum(&it.input.schema().qualified_field(at).into(), &below)
        }
        // EXCEPT and INTERSECT are joins too, whose columns take a type from both sides.
        LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull => true,
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => {
            is_from_a_sum(column, &below)
        }
        _ => true,
    }
}

fn has_interval(rows: &LogicalPlan) -> bool {
    rows.schema().fields().iter().any(|field| matches!(field.data_type(), DataType::Interval(_)))
}
