//! Dates and timestamps that are infinite, which a file may bring as the greatest and least of their types.
//!
//! They sort, compare and group like any others, and stay infinite from one type to the other. Anything else would
//! compute with their bits. So a query that names one, or reads a table which has one, fails if it is about to do that.
//! The same goes for a stored day that lies beyond Arrow's calendar.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Date32Type, TimestampMicrosecondType};
use arrow::error::ArrowError;
use ballpark_error::{Code, Error};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Cast, Expr, LogicalPlan, TryCast, lit};

use super::adapt::Adapter;
use super::frames::zone_of;
use super::refusals::adds_to_key;
use super::{DAY, Kernel, TIMESTAMP};
use crate::Reference;
use crate::columns::facts::stored_range;

/// From 1970, either way. Arrow's calendar ends soon after, about the year 262,000, and gives NULL for the parts of a later day.
const MOST_DAYS: i64 = 95_000_000;
/// These only choose among their arguments.
const CHOOSERS: [&str; 7] = ["coalesce", "nvl", "nvl2", "nullif", "greatest", "least", "struct"];
/// These give an infinity back as it is.
const KEEPERS: [&str; 4] = ["labelled", "time_in_zone", "instant_in_zone", "nullif_in_zone"];

/// Of a plan whose casts are all written out.
pub fn guard(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !reads_any(&plan)? {
        return Ok(plan);
    }
    plan.transform_up_with_subqueries(|node| {
        let (adapter, names) = (Adapter::over(&node.inputs()), NamePreserver::new(&node));
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            let guarded = expr.transform_up(|part| Ok(Transformed::yes(guarded(part, &adapter))))?;
            Ok(guarded.update_data(|expr| name.restore(expr)))
        })
    })
    .data()
}

/// The constant of this type that a text stands for, if that is an infinity.
pub fn named(text: &str, of: &DataType) -> Option<Expr> {
    let (sign, word) = text.strip_prefix('-').map_or((1, text), |word| (-1, word));
    let value = sign * infinity_of(of).filter(|_| word.eq_ignore_ascii_case("infinity"))?;
    Some(lit(match of {
        DataType::Date32 => ScalarValue::Date32(Some(value as i32)),
        _ => ScalarValue::TimestampMicrosecond(Some(value), None),
    }))
}

fn is_infinite(constant: &Expr) -> bool {
    match constant.as_literal() {
        Some(ScalarValue::Date32(Some(day))) => day.saturating_abs() == i32::MAX,
        Some(ScalarValue::TimestampMicrosecond(Some(time), _)) => time.saturating_abs() == i64::MAX,
        _ => false,
    }
}

fn reads_any(plan: &LogicalPlan) -> Result<bool> {
    let found = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && let Some(Reference { table, .. }) = Reference::of(scan)
        {
            // The filter of a load is planned over a table that is not in the catalog, and whose rows may be any.
            let is_unknown = table.id == 0 && table.segments.is_empty();
            for (at, field) in table.schema.fields().iter().enumerate() {
                if let Some(limit) = limit_of(field.data_type())
                    && (is_unknown
                        || stored_range(table, at).is_some_and(|(low, high)| low < -limit || high > limit))
                {
                    return Ok(TreeNodeRecursion::Stop);
                }
            }
        }
        node.apply_expressions(|expr| match expr.exists(|part| Ok(is_infinite(part)))? {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        })
    })?;
    Ok(found == TreeNodeRecursion::Stop)
}

fn infinity_of(of: &DataType) -> Option<i64> {
    match of {
        DataType::Date32 => Some(i32::MAX.into()),
        _ => (*of == TIMESTAMP).then_some(i64::MAX),
    }
}

/// The greatest value that can be computed with.
fn limit_of(of: &DataType) -> Option<i64> {
    infinity_of(of).map(|_| if *of == TIMESTAMP { MOST_DAYS * DAY } else { MOST_DAYS })
}

fn guarded(mut expr: Expr, adapter: &Adapter) -> Expr {
    let may_be_infinite = |value: &Expr| {
        let uncast = if let Expr::Cast(cast) = value { &cast.expr } else { value };
        (uncast.as_literal().is_none() || is_infinite(uncast))
            && infinity_of(&adapter.type_of(value)).is_some()
    };
    let computed_with: Vec<&mut Expr> = match &mut expr {
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            match field.data_type() {
                to if !may_be_infinite(value) || adapter.type_of(value) == *to => Vec::new(),
                DataType::Date32 => return Kernel::EndlessDate.of(vec![std::mem::take(value)]),
                to if *to == TIMESTAMP => return Kernel::EndlessTimestamp.of(vec![std::mem::take(value)]),
                _ => vec![value],
            }
        }
        Expr::BinaryExpr(binary) if binary.op.is_numerical_operators() => {
            vec![&mut binary.left, &mut binary.right]
        }
        Expr::ScalarFunction(call) if !CHOOSERS.contains(&call.name()) && !KEEPERS.contains(&call.name()) => {
            call.args.iter_mut().collect()
        }
        Expr::AggregateFunction(call) if call.func.name() == "quantile_cont" => {
            vec![&mut call.params.args[0]]
        }
        Expr::WindowFunction(call) => {
            // A key with a zone has been guarded as the argument that it is.
            let adds = adds_to_key(&call.params.window_frame) && zone_of(call).is_none();
            let (interpolates, params) = (call.fun.name() == "quantile_cont", &mut call.params);
            let keys = params.order_by.iter_mut().map(|by| &mut by.expr).filter(|_| adds);
            keys.chain(params.args.first_mut().filter(|_| interpolates)).collect()
        }
        _ => Vec::new(),
    };
    computed_with.into_iter().filter(|it| may_be_infinite(it)).for_each(|it| Kernel::Finite.apply(it));
    expr
}

pub(super) fn finite(times: ArrayRef) -> Result<ArrayRef> {
    let has_one = match times.data_type() {
        DataType::Date32 => {
            times.as_primitive::<Date32Type>().iter().flatten().any(|day| i64::from(day).abs() > MOST_DAYS)
        }
        _ => {
            let mut times = times.as_primitive::<TimestampMicrosecondType>().iter().flatten();
            times.any(|time| time.saturating_abs() > MOST_DAYS * DAY)
        }
    };
    if has_one {
        let advice = "leave it out first, as in CASE WHEN day < '9999-12-31' THEN day END";
        let message = format!(
            "an infinite date can only be selected, compared and grouped, like one beyond the year 262,000; {advice}"
        );
        return Err(Error::user(Code::Unsupported, message).into());
    }
    Ok(times)
}

pub(super) fn dates(times: &ArrayRef) -> ArrayRef {
    Arc::new(times.as_primitive::<TimestampMicrosecondType>().unary::<_, Date32Type>(|time| {
        match time.saturating_abs() {
            i64::MAX => time.signum() as i32 * i32::MAX,
            _ => time.div_euclid(DAY) as i32,
        }
    }))
}

pub(super) fn timestamps(dates: &ArrayRef) -> Result<ArrayRef> {
    let too_far = || ArrowError::ArithmeticOverflow("a date is too distant for a timestamp".into());
    let times = dates.as_primitive::<Date32Type>().try_unary::<_, TimestampMicrosecondType, _>(|day| {
        match day.saturating_abs() {
            i32::MAX => Ok(i64::from(day.signum()) * i64::MAX),
            _ => i64::from(day).checked_mul(DAY).ok_or_else(too_far),
        }
    })?;
    Ok(Arc::new(times))
}
