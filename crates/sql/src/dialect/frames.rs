//! Calls over a window that DataFusion gets wrong for some rows, which then take their value from a second call.

use std::collections::BTreeSet;

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::{DataType, IntervalMonthDayNano};
use ballpark_timezone::Zone;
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
use itertools::{Itertools, iproduct};

use super::refusals::text_of;
use super::{DAY, InZone, type_of, zones};

/// More would leave the calendar.
const MOST_MONTHS: u32 = 12 * 250_000;
/// No row has one so many rows before it.
const BEYOND_ALL_ROWS: u64 = 1 << 48;

pub fn mend_frames(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|step| {
        let LogicalPlan::Window(window) = &step else { return Ok(Transformed::no(step)) };
        let written = window.window_expr.iter().filter_map(|call| match call.clone().unalias() {
            Expr::WindowFunction(call) => Some(*call),
            _ => None,
        });
        let written = written.collect_vec();
        let is_mended =
            |it| ends_early(it) || is_xor(it) || zone_of(it).is_some() || varies(it, window.input.schema());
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
    /// DataFusion moves a frame only forward. But a month before 06:00 on 31 May is earlier than a month before 18:00 on the 30th, and
    /// the like holds of a day where clocks go back. So there is a call for each length that the months and days can come to, and each row takes its own.
    fn value_of(&mut self, mut call: WindowFunction, rows: &DFSchema) -> Result<Expr> {
        let zone = take_zone(&mut call);
        let spans = calendar_spans(&call);
        let lengths = match &zone {
            Some(zone) => zones::lengths_in(&Zone::named(zone)?, spans)?,
            None if varies(&call, rows) => lengths_in(spans),
            None => return self.of_no_rows_too(call, rows),
        };
        let key = &call.params.order_by[0].expr;
        let moved = |span| {
            let span = lit(ScalarValue::IntervalMonthDayNano(Some(span)));
            match &zone {
                Some(zone) => InZone::Sum.of(vec![key.clone(), span], zone),
                None => key.clone() + span,
            }
        };
        let mut branches: Vec<(Box<Expr>, Box<Expr>)> = Vec::new();
        let (empty, sound): (Vec<_>, Vec<_>) =
            lengths.into_iter().partition(|lengths| is_inverted(&call, *lengths));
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
        for lengths in empty.into_iter().chain(sound) {
            let tests =
                spans.into_iter().zip(lengths).filter(|(span, _)| *span != IntervalMonthDayNano::ZERO);
            let tests = tests.map(|(span, length)| moved(span).eq(key.clone() + lit(fixed(length))));
            let mut of_length = call.clone();
            let WindowFrame { start_bound, end_bound, .. } = &mut of_length.params.window_frame;
            for (bound, place) in [start_bound, end_bound].into_iter().zip(places(&call, lengths)) {
                match (bound, place) {
                    (WindowFrameBound::Preceding(offset), Some(place)) => *offset = fixed(-place),
                    (WindowFrameBound::Following(offset), Some(place)) => *offset = fixed(place),
                    _ => {}
                }
            }
            if is_inverted(&call, lengths) {
                of_length.params.window_frame = nowhere();
            }
            let value = self.of_no_rows_too(of_length, rows)?;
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

/// The key of a RANGE whose days and months are those of this zone. It has the same value.
pub fn in_zone(key: Expr, zone: &str) -> Expr {
    InZone::Sum.of(vec![key, lit(ScalarValue::new_interval_ym(0, 0))], zone)
}

/// The key and the zone that [`in_zone`] was given. No query can write an interval of that type.
pub fn zone_of(call: &WindowFunction) -> Option<(&Expr, &str)> {
    let Expr::ScalarFunction(sum) = &call.params.order_by.first()?.expr else { return None };
    let [key, Expr::Literal(ScalarValue::IntervalYearMonth(_), _), zone] = &sum.args[..] else { return None };
    Some((key, text_of(zone)?))
}

fn take_zone(call: &mut WindowFunction) -> Option<String> {
    let (key, zone) = zone_of(call).map(|(key, zone)| (key.clone(), zone.into()))?;
    call.params.order_by[0].expr = key;
    Some(zone)
}

/// Whether it is a RANGE over timestamps that counts months. Over dates, or with no months, only if its ends can cross.
fn varies(call: &WindowFunction, rows: &DFSchema) -> bool {
    let (frame, [Sort { expr: key, .. }]) = (&call.params.window_frame, &call.params.order_by[..]) else {
        return false;
    };
    let spans = calendar_spans(call);
    if frame.units != WindowFrameUnits::Range || spans.iter().any(|it| it.months.unsigned_abs() > MOST_MONTHS)
    {
        return false;
    }
    let has_spans = span_of(&frame.start_bound).is_some() && span_of(&frame.end_bound).is_some();
    let can_cross = || has_spans && lengths_in(spans).into_iter().any(|lengths| is_inverted(call, lengths));
    match type_of(key, rows) {
        DataType::Timestamp(..) => spans.iter().any(|it| it.months != 0) || can_cross(),
        DataType::Date32 => can_cross(),
        _ => false,
    }
}

/// 1 if later rows have greater keys, and otherwise -1.
fn direction(call: &WindowFunction) -> i32 {
    if call.params.order_by.iter().all(|key| key.asc) { 1 } else { -1 }
}

/// 1 if it lies among later rows, and otherwise -1.
fn side(bound: &WindowFrameBound) -> i32 {
    if matches!(bound, WindowFrameBound::Following(_)) { 1 } else { -1 }
}

/// The months and days that are added to a row's key for the start of its frame, and for its end.
fn calendar_spans(call: &WindowFunction) -> [IntervalMonthDayNano; 2] {
    let frame = &call.params.window_frame;
    [&frame.start_bound, &frame.end_bound].map(|bound| {
        let (span, sign) = (span_of(bound).unwrap_or_default(), side(bound) * direction(call));
        IntervalMonthDayNano::new(span.months.saturating_mul(sign), span.days.saturating_mul(sign), 0)
    })
}

/// How many microseconds after a row each end with an offset lies, if the [`calendar_spans`] come to these lengths.
fn places(call: &WindowFunction, lengths: [i128; 2]) -> [Option<i128>; 2] {
    let frame = &call.params.window_frame;
    [(&frame.start_bound, lengths[0]), (&frame.end_bound, lengths[1])].map(|(bound, length)| {
        let rest = span_of(bound)?.nanoseconds / 1000 * i64::from(side(bound));
        Some(length * i128::from(direction(call)) + i128::from(rest))
    })
}

/// Whether it then starts after it ends. DataFusion would count fewer rows than none.
fn is_inverted(call: &WindowFunction, lengths: [i128; 2]) -> bool {
    matches!(places(call, lengths), [Some(start), Some(end)] if start > end)
}

/// An interval of so many microseconds.
fn fixed(length: i128) -> ScalarValue {
    let (days, rest) = (length / i128::from(DAY), length % i128::from(DAY));
    ScalarValue::new_interval_mdn(0, days.clamp(i32::MIN.into(), i32::MAX.into()) as i32, rest as i64 * 1000)
}

fn span_of(bound: &WindowFrameBound) -> Option<IntervalMonthDayNano> {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else {
        return None;
    };
    parse_interval_month_day_nano(offset.try_as_str()??).ok()
}

/// All the microseconds that two spans can move a time in no zone by. Only the last days of a month differ from its first.
fn lengths_in(spans: [IntervalMonthDayNano; 2]) -> BTreeSet<[i128; 2]> {
    let dates = iproduct!(2000..2400, 1..=12, [1, 29, 30, 31]);
    let dates = dates.filter_map(|(year, month, day)| NaiveDate::from_ymd_opt(year, month, day));
    let length = |date: NaiveDate, span: IntervalMonthDayNano| {
        let months = Months::new(span.months.unsigned_abs());
        let days = (if span.months < 0 { date - months } else { date + months } - date).num_days();
        i128::from(days + i64::from(span.days)) * i128::from(DAY)
    };
    dates.map(|date| spans.map(|span| length(date, span))).collect()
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
