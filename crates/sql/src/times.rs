//! Zones, precisions and intervals, as they are written. A plan no longer shows them.

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    CastKind, DataType, Expr, Interval, TimezoneInfo, TypedString, UnaryOperator, Value,
};

use itertools::Itertools;

use super::instants::{AN_INSTANT, AT_UTC, IN_UTC, no_instant};
use super::shorthand::{fill, label, text_of};
use crate::dialect::check_interval;

/// Of one expression, before those inside it.
pub fn spell_out(expr: &mut Expr) -> Result<()> {
    let spelled = match &mut *expr {
        Expr::AtTimeZone { timestamp, time_zone } => match unnested(timestamp) {
            Expr::AtTimeZone { timestamp, time_zone: first } if is_utc(first) => {
                in_zone(timestamp, time_zone)
            }
            time if is_instant(time) => in_zone(time, time_zone),
            _ if is_utc(time_zone) && !matches!(unnested(timestamp), Expr::AtTimeZone { .. }) => {
                label(timestamp, AT_UTC.into());
                fill("CAST($1 AS TIMESTAMP)", &[timestamp])
            }
            Expr::AtTimeZone { .. } => return Err(no_instant()),
            _ => {
                label(timestamp, AN_INSTANT.into());
                in_zone(timestamp, time_zone)
            }
        },
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. })
            if matches!(data_type, DataType::Timestamp(Some(..6), _) | DataType::Datetime(Some(..6))) =>
        {
            return refuse("a timestamp has microseconds; to drop them, use date_trunc");
        }
        Expr::TypedString(TypedString { data_type, value, .. }) if has_zone(data_type) => {
            fill("CAST(text_for_instant($1) AS TIMESTAMP)", &[&Expr::Value(value.clone())])
        }
        Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, data_type, .. } if has_zone(data_type) => {
            return refuse("TRY_CAST to TIMESTAMPTZ is not supported; use CAST");
        }
        Expr::Cast { expr: value, data_type, .. } if has_zone(data_type) => {
            fill("CAST(text_for_instant($1) AS TIMESTAMP)", &[value])
        }
        // DataFusion would put the sign before the text, where it turns only the first part.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr: span } if matches!(**span, Expr::Interval(_)) => {
            fill("-($1)", &[span])
        }
        Expr::Interval(Interval { value, leading_field: Some(unit), last_field: None, .. })
            if matches!(**value, Expr::Nested(_)) =>
        {
            fill(&format!("((INTERVAL '1' {unit}) * $1)"), &[value])
        }
        Expr::Interval(Interval { value, leading_field, .. }) => {
            let Expr::Value(value) = &mut **value else { return Ok(()) };
            let mut text = value.value.clone().into_string().unwrap_or_else(|| value.to_string());
            let unit = leading_field.as_ref().map(ToString::to_string).unwrap_or_default();
            if let Some(months) = quarters_in_months(&format!("{text} {unit}")) {
                (value.value, *leading_field, text) =
                    (Value::SingleQuotedString(months.clone()), None, months);
            }
            // The bound of a RANGE takes only this spelling.
            if matches!(value.value, Value::Number(..)) && leading_field.is_some() {
                value.value = Value::SingleQuotedString(text.clone());
            }
            return match (leading_field, text.trim().parse::<f64>()) {
                (Some(unit), Ok(number))
                    if number.fract() != 0.0 && !unit.to_string().starts_with("SECOND") =>
                {
                    refuse("a fraction needs its unit inside the quotes, as in INTERVAL '1.5 hours'")
                }
                (None, Err(_)) => check_interval(&text),
                _ => Ok(()),
            };
        }
        _ => None,
    };
    if let Some(spelled) = spelled {
        *expr = spelled;
    }
    Ok(())
}

/// Arrow knows no quarters.
fn quarters_in_months(span: &str) -> Option<String> {
    let (count, unit) = span.split_whitespace().collect_tuple()?;
    let months = count.parse::<i32>().ok()?.checked_mul(3)?;
    ["quarter", "quarters"].contains(&&*unit.to_lowercase()).then(|| format!("{months} months"))
}

fn in_zone(time: &Expr, zone: &Expr) -> Option<Expr> {
    fill(&format!("time_in_zone(CAST(labelled($1, '{IN_UTC}') AS TIMESTAMPTZ), $2)"), &[time, zone])
}

fn is_instant(time: &Expr) -> bool {
    match time {
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            has_zone(data_type)
        }
        Expr::Function(call) => {
            ["now", "current_timestamp"].contains(&call.name.to_string().to_lowercase().as_str())
        }
        _ => false,
    }
}

pub fn has_zone(of: &DataType) -> bool {
    matches!(of, DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone))
}

fn is_utc(zone: &Expr) -> bool {
    text_of(zone).is_some_and(|name| name.eq_ignore_ascii_case("utc"))
}

pub fn unnested(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { unnested(inner) } else { expr }
}

fn refuse(message: &str) -> Result<()> {
    Err(Error::user(Code::Unsupported, message))
}
