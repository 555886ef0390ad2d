//! Intervals compare by their length. Arrow compares their months, then their days, then the rest, so that 100 hours
//! are less than a day. The time between two timestamps is a plain duration, and has no such trouble.

use std::cell::LazyCell;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Case, Distinct, Expr, LogicalPlan, Operator};

use super::adapt::Adapter;
use super::casts::convert;
use super::refusals::text_of;
use super::{Kernel, is_comparison};
use crate::sql::once::has;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
const AS_KEYS: &str = "intervals cannot be grouped or matched; take EXTRACT(epoch FROM ..) of them";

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
            Expr::AggregateFunction(call) => {
                let compares = call.params.distinct || is_extreme(call.func.name());
                self.intervals(Kernel::InDays, call.params.args.iter_mut().filter(|_| compares));
                self.intervals(Kernel::Length, call.params.order_by.iter_mut().map(|by| &mut by.expr));
            }
            Expr::WindowFunction(call) => {
                let compares = call.params.distinct || is_extreme(call.fun.name());
                self.intervals(Kernel::InDays, call.params.args.iter_mut().filter(|_| compares));
                self.intervals(Kernel::InDays, call.params.order_by.iter_mut().map(|by| &mut by.expr));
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
            LogicalPlan::Distinct(Distinct::All(input)) => has_interval(input),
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
/// a duration is good for more than an interval is. So such a sum becomes an interval only in a query that takes a span apart.
pub fn keep_parts_of_sums(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has(&plan, takes_a_span_apart) {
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

fn takes_a_span_apart(step: &LogicalPlan) -> bool {
    let adapter = LazyCell::new(|| Adapter::over(&step.inputs()));
    let takes_a_part = |part: &Expr| {
        Ok(matches!(part, Expr::ScalarFunction(call) if call.name() == "date_part"
            && matches!(&call.args[..], [unit, span]
                if !text_of(unit).is_some_and(|it| it.eq_ignore_ascii_case("epoch")) && adapter.is_span(span))))
    };
    let mut is_found = false;
    _ = step.apply_expressions(|expr| {
        is_found |= expr.exists(takes_a_part)?;
        Ok(TreeNodeRecursion::Continue)
    });
    is_found
}

fn has_interval(rows: &LogicalPlan) -> bool {
    rows.schema().fields().iter().any(|field| matches!(field.data_type(), DataType::Interval(_)))
}
