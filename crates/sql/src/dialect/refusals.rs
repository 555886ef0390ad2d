//! Calls and casts that DataFusion would answer otherwise than DuckDB, and that are too rare to mend.

use arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, NullEquality, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::expr::NullTreatment;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Expr, LogicalPlan, Operator, TryCast, Union, WindowFrame, WindowFrameBound,
    WindowFrameUnits,
};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;

use super::adapt::{Adapter, constant};
use super::spelling::has_zone;
use super::{CAST_BRANCH, DAY, Kernel, digits};
use crate::once::{has, is_volatile};

/// Of one expression, but not of those inside it.
pub fn check(expr: &Expr, adapter: &Adapter) -> Result<()> {
    reason(expr, adapter).map_or(Ok(()), |reason| not_impl_err!("{reason}"))
}

pub fn check_step(step: &LogicalPlan, adapter: &Adapter) -> Result<()> {
    // The rows of a grouping are sorted once, for all the aggregates that need them so.
    if let LogicalPlan::Aggregate(groups) = step {
        let order = |call: &Expr| match call.clone().unalias() {
            Expr::AggregateFunction(it) if ["string_agg", "nth_value"].contains(&it.func.name()) => {
                it.params.order_by.into_iter().filter(|key| !groups.group_expr.contains(&key.expr)).collect()
            }
            _ => Vec::new(),
        };
        let orders = Vec::from_iter(groups.aggr_expr.iter().map(order));
        let longest = orders.iter().max_by_key(|it| it.len());
        let ways =
            longest.map(|it| [it.clone(), it.iter().map(|key| key.reverse()).collect()]).unwrap_or_default();
        if !orders.iter().all(|it| ways.iter().any(|way| way.starts_with(it))) {
            return not_impl_err!(
                "these aggregates need their rows in different orders; compute each in a subquery"
            );
        }
    }
    // EXCEPT and INTERSECT are joins, which would compare a text with a number as numbers, and give the left side's type.
    let LogicalPlan::Join(join) = step else { return Ok(()) };
    let kind = |key: &Expr| {
        let of = adapter.type_of(key);
        (!of.is_null()).then(|| (of.is_string(), of == DataType::Float32))
    };
    let differ = |(a, b): &(Expr, Expr)| kind(a).zip(kind(b)).is_some_and(|(a, b)| a != b);
    if join.null_equality == NullEquality::NullEqualsNull && join.on.iter().any(differ) {
        return not_impl_err!("the two sides of this EXCEPT or INTERSECT differ in type; cast one of them");
    }
    Ok(())
}

/// DuckDB gives these unions other types than DataFusion does.
pub fn check_union(union: &Union) -> Result<()> {
    let Some(last) = union.inputs.last() else { return Ok(()) };
    let is_cast =
        matches!(last.inputs()[..], [LogicalPlan::SubqueryAlias(it)] if it.alias.table() == CAST_BRANCH);
    for (at, number) in (0..last.schema().fields().len()).zip(1..) {
        let types: Vec<_> = union.inputs.iter().map(|branch| branch.schema().field(at).data_type()).collect();
        if types.iter().any(|of| of.is_string())
            && types.iter().any(|of| matches!(of, DataType::Interval(_) | DataType::Duration(_)))
        {
            return not_impl_err!(
                "column {number} of a UNION has a text beside an interval; cast one of them"
            );
        }
        if let [earlier @ .., last] = &types[..]
            && is_cast
            && !earlier.iter().any(|of| holds_all(of, last))
        {
            return not_impl_err!(
                "under WITH RECURSIVE, column {number} of a UNION has another type in its last branch; cast it"
            );
        }
    }
    Ok(())
}

/// Whether a cast to `wider` changes no value of `other`, though it may fail.
fn holds_all(wider: &DataType, other: &DataType) -> bool {
    wider == other
        || other.is_null()
        || wider.is_string() && other.is_string()
        || digits(wider).zip(digits(other)).is_some_and(|((_, kept), (_, places))| places <= kept)
}

/// DuckDB answers a subquery anew in every turn of a recursive CTE, and DataFusion only once.
pub fn check_recursive_step(step: &LogicalPlan) -> Result<()> {
    let is_drawn_once = |node: &LogicalPlan| matches!(node, LogicalPlan::Subquery(it) if it.outer_ref_columns.is_empty() && has(node, is_volatile));
    if has(step, is_drawn_once) {
        return not_impl_err!(
            "a subquery in the step of a recursive CTE cannot be random; call random() outside it"
        );
    }
    Ok(())
}

fn reason(expr: &Expr, adapter: &Adapter) -> Option<&'static str> {
    const SPAN_AS_TEXT: &str = "an interval as text is not supported; take its parts with EXTRACT";
    let type_of = |expr: &Expr| adapter.type_of(expr);
    let is_span = |expr: &Expr| adapter.is_span(expr);
    let is_negative = |expr: &Expr| {
        matches!(uncast(expr).map(|it| it.cast_to(&DataType::Int64)), Some(Ok(ScalarValue::Int64(Some(..0)))))
            || constant(expr).is_some_and(|it| it < 0)
    };
    let is_count = |expr: &Expr| matches!(expr.as_literal(), Some(ScalarValue::Int64(Some(0..))));
    let places = |expr: &Expr| Some(digits(&type_of(expr))?.1);
    // Whether its offset counts depends on whether the other was a TIMESTAMPTZ, which is no longer known.
    let is_zoned = |time: &Expr, other: &Expr| {
        text_of(time).is_some_and(has_zone) && matches!(type_of(other), DataType::Timestamp(..))
    };
    const ZONED: &str = "write a time that has an offset as TIMESTAMPTZ '..'";
    const DISTINCT_PAIRS: &str =
        "CORR, COVAR and REGR take no DISTINCT; select the distinct pairs in a subquery";
    Some(match expr {
        Expr::BinaryExpr(it)
            if it.op != Operator::StringConcat
                && (is_zoned(&it.left, &it.right) || is_zoned(&it.right, &it.left)) =>
        {
            ZONED
        }
        Expr::Between(it) if is_zoned(&it.low, &it.expr) || is_zoned(&it.high, &it.expr) => ZONED,
        Expr::InList(it) if it.list.iter().any(|item| is_zoned(item, &it.expr)) => ZONED,
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            let tries_text = matches!(expr, Expr::TryCast(_)) && type_of(value).is_string();
            match field.data_type() {
                to if to.is_nested() => "lists are not supported",
                to if to.is_string() && is_span(value) => SPAN_AS_TEXT,
                to if to.is_numeric() && type_of(value).is_temporal()
                    || to.is_temporal() && type_of(value).is_numeric() =>
                {
                    "a time and a number cannot be cast to each other; use EXTRACT(epoch FROM ..) or to_timestamp"
                }
                DataType::Interval(_) | DataType::Time64(_) if tries_text => {
                    "TRY_CAST of a text to an interval or a time of day is not supported; use CAST"
                }
                _ => return None,
            }
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right })
            if is_span(left) || is_span(right) =>
        {
            SPAN_AS_TEXT
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::BitwiseShiftLeft | Operator::BitwiseShiftRight,
            ..
        }) if type_of(left).is_decimal() => "only integers of up to 64 bits can be shifted",
        _ if let Some((Kernel::Stretch, [_, times])) = Kernel::called_by(expr)
            && !type_of(times).is_integer() =>
        {
            "an interval can be multiplied only by a whole number"
        }
        Expr::AggregateFunction(call) if call.params.distinct && takes_pairs(call.func.name()) => {
            DISTINCT_PAIRS
        }
        Expr::WindowFunction(call) if call.params.distinct && takes_pairs(call.fun.name()) => DISTINCT_PAIRS,
        Expr::WindowFunction(call)
            if call.params.order_by.iter().any(|key| is_span(&key.expr))
                && adds_to_key(&call.params.window_frame) =>
        {
            "a RANGE with an offset cannot be over intervals; take EXTRACT(epoch FROM ..) of them"
        }
        Expr::WindowFunction(call)
            if let [key] = &call.params.order_by[..]
                && misses_offset(&call.params.window_frame, &type_of(&key.expr)) =>
        {
            "the key of this RANGE cannot hold its offset; cast the key to a wider DECIMAL, or to a TIMESTAMP"
        }
        Expr::WindowFunction(call)
            if !call.params.window_frame.start_bound.is_unbounded()
                && cannot_slide(call.fun.name(), call.params.distinct) =>
        {
            "this aggregate takes only a frame that starts at UNBOUNDED PRECEDING; join each row to those of its frame instead"
        }
        Expr::WindowFunction(call) => match (call.fun.name(), call.params.args.as_slice()) {
            ("lag" | "lead", [_, offset, ..]) if may_be_null(offset) => "an offset cannot be NULL",
            ("lag" | "lead", [value, _, default])
                if places(value).is_some_and(|kept| {
                    places(default).map_or(type_of(default).is_floating(), |it| it > kept)
                }) =>
            {
                "this default has more places than the value; cast the value"
            }
            ("lag" | "lead", [value, _, default]) if is_zoned(default, value) => ZONED,
            ("lag" | "lead", [_, offset, _])
                if call.params.null_treatment == Some(NullTreatment::IgnoreNulls)
                    && count_of(offset).is_none_or(|it| it == 0) =>
            {
                "under IGNORE NULLS, an offset takes a default only if it is a constant other than 0"
            }
            ("nth_value", [_, place]) if is_negative(place) || count_of(place).is_none_or(|it| it < 0) => {
                "NTH_VALUE takes a constant, and counts from 1"
            }
            _ => return None,
        },
        Expr::ScalarFunction(call) => match (call.name(), call.args.as_slice()) {
            ("concat" | "concat_ws", parts) if parts.iter().any(is_span) => SPAN_AS_TEXT,
            ("struct", fields) if fields.iter().any(|field| adapter.is_interval(field)) => {
                "a tuple cannot hold an interval; take EXTRACT(epoch FROM ..) of it"
            }
            ("date_part", [part, span]) if is_span(span) && text_of(part).is_some_and(is_under_a_second) => {
                "an interval has no parts under a second; take EXTRACT(epoch FROM ..) of it"
            }
            ("trunc", [value, _]) if type_of(value) == DataType::Float32 => {
                "cast a FLOAT to DOUBLE before it is cut to so many places"
            }
            ("overlay", [_, _, _, count]) if !is_count(count) => {
                "OVERLAY is not supported unless its count is a constant, and not negative; use SUBSTR"
            }
            _ => return None,
        },
        Expr::AggregateFunction(call)
            if let ("string_agg", [_, separator]) = (call.func.name(), call.params.args.as_slice())
                && may_be_null(separator) =>
        {
            "a NULL separator is not supported; use ''"
        }
        _ => return None,
    })
}

/// A constant, under any casts. A driver's parameter is one.
fn uncast(expr: &Expr) -> Option<&ScalarValue> {
    if let Expr::Cast(cast) = expr { uncast(&cast.expr) } else { expr.as_literal() }
}

/// Of a constant that DataFusion has yet to work out.
fn may_be_null(constant: &Expr) -> bool {
    let gives_null = |part: &Expr| {
        Ok(match part {
            Expr::ScalarFunction(call) => call.name() == "nullif",
            Expr::Literal(value, _) => value.is_null(),
            other => matches!(other, Expr::Case(_) | Expr::TryCast(_)),
        })
    };
    constant.exists(gives_null).unwrap_or(true) && worked_out(constant).is_none_or(|value| value.is_null())
}

pub fn worked_out(constant: &Expr) -> Option<ScalarValue> {
    let simplifier = ExprSimplifier::new(SimplifyContext::default());
    let coerced = simplifier.coerce(constant.clone(), &DFSchema::empty()).ok()?;
    simplifier.simplify(coerced).ok()?.as_literal().cloned()
}

/// An offset or a place, however it is computed.
fn count_of(expr: &Expr) -> Option<i64> {
    constant(expr).or_else(|| worked_out(expr)?.cast_to(&DataType::Int64).ok()?.try_into().ok())
}

/// Whether DataFusion cannot take a row out of it again.
fn cannot_slide(aggregate: &str, is_distinct: bool) -> bool {
    ["any_value", "bit_and", "bit_or"].contains(&aggregate)
        || is_distinct && ["sum", "var", "stddev"].iter().any(|family| aggregate.starts_with(family))
}

fn takes_pairs(aggregate: &str) -> bool {
    ["corr", "covar", "regr_"].iter().any(|family| aggregate.starts_with(family))
}

/// Whether it is a RANGE with an offset.
pub fn adds_to_key(frame: &WindowFrame) -> bool {
    let has_offset =
        |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
    frame.units == WindowFrameUnits::Range && (has_offset(&frame.start_bound) || has_offset(&frame.end_bound))
}

/// DataFusion rounds the offset of a RANGE to the type of its key, and takes one that is too large for no bound at all.
fn misses_offset(frame: &WindowFrame, key: &DataType) -> bool {
    let misses = |offset: &str| match (key, digits(key), offset.parse::<f64>()) {
        (DataType::Date32, _, Ok(days)) => days.fract() != 0.0,
        (DataType::Date32, ..) => {
            parse_interval_month_day_nano(offset).is_ok_and(|it| it.nanoseconds % (1000 * DAY) != 0)
        }
        (_, Some((_, places)), Ok(number)) => {
            let fraction = offset.split_once('.').map_or("", |(_, fraction)| fraction.trim_end_matches('0'));
            let fits = |number: f64| ScalarValue::from(number).cast_to(key).is_ok();
            fraction.len() > places as usize || !fits(number) && fits(number / 2.0)
        }
        _ => false,
    };
    let is_missed = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => {
            offset.try_as_str().flatten().is_some_and(misses)
        }
        WindowFrameBound::CurrentRow => false,
    };
    frame.units == WindowFrameUnits::Range && (is_missed(&frame.start_bound) || is_missed(&frame.end_bound))
}

fn is_under_a_second(part: &str) -> bool {
    ["millis", "micro", "nano", "ms", "us"].iter().any(|unit| part.to_lowercase().starts_with(unit))
}

pub fn text_of(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}
