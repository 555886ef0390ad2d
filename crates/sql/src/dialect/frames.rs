//! Calls over a window that DataFusion gets wrong for some rows, which then take their value from a second call.

use std::collections::BTreeSet;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use chrono::{Months, NaiveDate};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::{Sort, WindowFunction};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Case, Expr, LogicalPlan, Projection, Window, WindowFrame, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, cast, ident, lit, when,
};
use itertools::{Itertools, iproduct, izip};

use super::type_of;

/// More would leave the calendar.
const MOST_MONTHS: u32 = 12 * 250_000;
/// No row has one so many rows before it.
const BEYOND_ALL_ROWS: u64 = 1 << 48;
const NANOSECONDS_IN_A_DAY: i128 = 86_400_000_000_000;

pub fn mend_frames(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Window(window) = &step else { return Ok(Transformed::no(step)) };
        let written = window.window_expr.iter().filter_map(|call| match call.clone().unalias() {
            Expr::WindowFunction(call) => Some(*call),
            _ => None,
        });
        let written = written.collect_vec();
        let is_mended = |it| ends_early(it) || is_xor(it) || months_of(it, window.input.schema()).is_some();
        if written.len() != window.window_expr.len() || !written.iter().any(is_mended) {
            return Ok(Transformed::no(step));
        }
        let (mut items, mut calls) =
            (window.input.schema().columns().into_iter().map(Expr::Column).collect_vec(), Calls::default());
        for (call, name) in written.into_iter().zip(window.schema.columns().split_off(items.len())) {
            items
                .push(calls.value_of(call, window.input.schema())?.alias_qualified(name.relation, name.name));
        }
        let rows = LogicalPlan::Window(Window::try_new(calls.0, window.input.clone())?);
        Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(items, rows.into())?)))
    })
    .data()
}

#[derive(Default)]
struct Calls(Vec<Expr>);

impl Calls {
    /// DataFusion moves a frame only forward. But a month before 06:00 on 31 May is earlier than a month before 18:00 on the 30th.
    /// So there is a call for each number of days that the months can come to, and each row takes its own.
    fn value_of(&mut self, call: WindowFunction, rows: &DFSchema) -> Result<Expr> {
        let Some(months) = months_of(&call, rows) else { return self.of_no_rows_too(call, rows) };
        let key = &call.params.order_by[0].expr;
        let moved = |months, days| key.clone() + lit(ScalarValue::new_interval_mdn(months, days, 0));
        let mut branches: Vec<(Box<Expr>, Box<Expr>)> = Vec::new();
        let frame = &call.params.window_frame;
        let (empty, sound): (Vec<_>, Vec<_>) =
            days_in(months).into_iter().partition(|days| is_inverted(frame, *days));
        if sound.is_empty() {
            // A row with no key has its peers in any RANGE.
            let (peers, mut of_peers) = (WindowFrameBound::CurrentRow, call.clone());
            of_peers.params.window_frame =
                WindowFrame::new_bounds(WindowFrameUnits::Range, peers.clone(), peers);
            let mut of_none = call.clone();
            of_none.params.window_frame = nowhere();
            return when(key.clone().is_null(), self.of_no_rows_too(of_peers, rows)?)
                .otherwise(self.of_no_rows_too(of_none, rows)?);
        }
        for days in empty.into_iter().chain(sound) {
            let (mut by_days, mut tests) = (call.clone(), Vec::new());
            let WindowFrame { start_bound, end_bound, .. } = &mut by_days.params.window_frame;
            for (bound, months, days) in izip!([start_bound, end_bound], months, days) {
                if let Some(span) = span_of(bound).filter(|_| months != 0)
                    && let WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) = bound
                {
                    let days_alone = span.days.saturating_add(days.abs() * span.months.signum());
                    *offset = ScalarValue::new_interval_mdn(0, days_alone, span.nanoseconds);
                    tests.push(moved(months, 0).eq(moved(0, days)));
                }
            }
            if is_inverted(frame, days) {
                by_days.params.window_frame = nowhere();
            }
            let value = self.of_no_rows_too(by_days, rows)?;
            branches.push((conjunction(tests).unwrap_or(lit(true)).into(), value.into()));
        }
        // For a row with no key, any will do that is not empty.
        let last = branches.pop().map(|(_, value)| value);
        Ok(match last {
            Some(only) if branches.is_empty() => *only,
            last => Expr::Case(Case::new(None, branches, last)),
        })
    }

    /// Once a value has passed through its frame, a BIT_XOR of none is 0 and not NULL.
    fn of_no_rows_too(&mut self, call: WindowFunction, rows: &DFSchema) -> Result<Expr> {
        if !is_xor(&call) {
            return self.over_all_peers(call, rows);
        }
        let count =
            WindowFunction { fun: WindowFunctionDefinition::AggregateUDF(count_udaf()), ..call.clone() };
        when(self.over_all_peers(count, rows)?.gt(lit(0i64)), self.over_all_peers(call, rows)?).end()
    }

    /// Such a frame ends, for a row whose key the offset does not move, with the last of its peers. But DataFusion takes it to need no
    /// later row, and so gives its value without waiting for the next batch.
    fn over_all_peers(&mut self, call: WindowFunction, rows: &DFSchema) -> Result<Expr> {
        if !ends_early(&call) {
            return Ok(self.column(call));
        }
        let mut to_peers = call.clone();
        let start = call.params.window_frame.start_bound.clone();
        to_peers.params.window_frame =
            WindowFrame::new_bounds(WindowFrameUnits::Range, start, WindowFrameBound::CurrentRow);
        when(is_unmoved(&call, rows), self.column(to_peers)).otherwise(self.column(call))
    }

    fn column(&mut self, call: WindowFunction) -> Expr {
        let name = format!("#frame {}", self.0.len());
        self.0.push(Expr::from(call).alias(&name));
        ident(name)
    }
}

fn nowhere() -> WindowFrame {
    let bound = WindowFrameBound::Preceding(BEYOND_ALL_ROWS.into());
    WindowFrame::new_bounds(WindowFrameUnits::Rows, bound.clone(), bound)
}

/// Whether the row's key is NULL, or a float that is too large for the offset to matter.
fn is_unmoved(call: &WindowFunction, rows: &DFSchema) -> Expr {
    let Sort { expr: key, asc, .. } = &call.params.order_by[0];
    match (&call.params.window_frame.end_bound, type_of(key, rows)) {
        (WindowFrameBound::Preceding(offset), of) if of.is_floating() => {
            let offset = cast(lit(offset.clone()), of);
            let moved = if *asc { key.clone() - offset } else { key.clone() + offset };
            key.clone().is_null().or(moved.eq(key.clone()))
        }
        _ => key.clone().is_null(),
    }
}

/// Of a RANGE over timestamps that counts months: how many are added to a row's key for its start, and for its end.
/// Over dates, or with no months, only if its ends can cross.
fn months_of(call: &WindowFunction, rows: &DFSchema) -> Option<[i32; 2]> {
    let (frame, [Sort { expr: key, asc, .. }]) = (&call.params.window_frame, &call.params.order_by[..])
    else {
        return None;
    };
    let months = [&frame.start_bound, &frame.end_bound].map(|bound| {
        let months = span_of(bound).map_or(0, |span| span.months);
        if matches!(bound, WindowFrameBound::Following(_)) == *asc { months } else { months.saturating_neg() }
    });
    let are_near = months.iter().all(|it| it.unsigned_abs() <= MOST_MONTHS);
    if frame.units != WindowFrameUnits::Range || !are_near {
        return None;
    }
    let has_spans = span_of(&frame.start_bound).is_some() && span_of(&frame.end_bound).is_some();
    let can_cross = || has_spans && days_in(months).into_iter().any(|days| is_inverted(frame, days));
    match type_of(key, rows) {
        DataType::Timestamp(..) => months != [0, 0] || can_cross(),
        DataType::Date32 => can_cross(),
        _ => false,
    }
    .then_some(months)
}

/// Whether it starts after it ends, if its months come to so many days. DataFusion would count fewer rows than none.
fn is_inverted(frame: &WindowFrame, days: [i32; 2]) -> bool {
    let place = |bound: &WindowFrameBound, days: i32| {
        let span = span_of(bound)?;
        let days = i128::from(span.days) + i128::from(days.abs() * span.months.signum());
        let length = days * NANOSECONDS_IN_A_DAY + i128::from(span.nanoseconds);
        Some(if matches!(bound, WindowFrameBound::Following(_)) { length } else { -length })
    };
    place(&frame.start_bound, days[0])
        .zip(place(&frame.end_bound, days[1]))
        .is_some_and(|(start, end)| start > end)
}

fn span_of(bound: &WindowFrameBound) -> Option<IntervalMonthDayNano> {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
        return None;
    };
    parse_interval_month_day_nano(offset.try_as_str()??).ok()
}

/// All the days that so many months can move a date by. Only the last days of a month differ from its first.
fn days_in(months: [i32; 2]) -> BTreeSet<[i32; 2]> {
    let dates = iproduct!(2000..2400, 1..=12, [1, 29, 30, 31]);
    let dates = dates.filter_map(|(year, month, day)| NaiveDate::from_ymd_opt(year, month, day));
    let days = |date: NaiveDate, months: i32| {
        let span = Months::new(months.unsigned_abs());
        (if months < 0 { date - span } else { date + span } - date).num_days() as i32
    };
    dates.map(|date| months.map(|months| days(date, months))).collect()
}

fn is_xor(call: &WindowFunction) -> bool {
    call.fun.name() == "bit_xor" && call.params.args.len() == 1
}

/// Whether it is a RANGE that ends so much before the row's own key.
fn ends_early(call: &WindowFunction) -> bool {
    let frame = &call.params.window_frame;
    frame.units == WindowFrameUnits::Range
        && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
        && call.params.order_by.len() == 1
}
