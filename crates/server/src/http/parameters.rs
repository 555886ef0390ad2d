//! The values of `$1`, `$2` and so on, as a query's JSON body gives them.

use ballpark_error::{Code, Error, Result};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::gateway::check_sql;
use crate::text::{self, literal};

const TYPES: [&str; 6] = ["BIGINT", "BOOLEAN", "DATE", "DOUBLE", "TIMESTAMP", "VARCHAR"];

/// The values are as they were written, since reading a number as JSON would keep only the digits of a double.
pub fn bind(sql: &str, values: &[Box<RawValue>]) -> Result<String> {
    check_sql(sql)?;
    let wanted = text::parameter_count(sql);
    if wanted != values.len() {
        let message =
            format!("the SQL takes {wanted} parameters, written $1, $2 and so on, but {} came", values.len());
        return Err(Error::user(Code::BadRequest, message));
    }
    let outside_in = text::parameters_outside_in(sql);
    let expression =
        |(number, value): (usize, &RawValue)| match serde_json::from_str::<Vec<&RawValue>>(value.get()) {
            // Anywhere else it would stand for a NULL.
            Ok(items) if items.is_empty() && outside_in.contains(&number) => Err(Error::user(
                Code::BadRequest,
                format!("an empty list must follow IN, as in id IN ${number}"),
            )),
            Ok(items) if items.is_empty() => Ok(ballpark_sql::NO_ITEMS.into()),
            Ok(items) => Ok(items.into_iter().map(scalar).collect::<Result<Vec<_>>>()?.join(", ")),
            Err(_) => scalar(value),
        };
    text::bind(sql, &(1..).zip(values.iter().map(Box::as_ref)).map(expression).collect::<Result<Vec<_>>>()?)
}

fn scalar(written: &RawValue) -> Result<String> {
    let value: &Value =
        &serde_json::from_str(written.get()).map_err(|why| Error::user(Code::BadRequest, why))?;
    Ok(match (value, value["type"].as_str(), value["value"].as_str()) {
        (Value::Null | Value::Bool(_) | Value::Number(_), ..) => written.get().into(),
        (Value::String(text), ..) => literal(Some(text), None),
        // As plain digits, a long list of them counts little toward the planner's limits.
        (_, Some("BIGINT"), Some(text)) if text.parse::<i128>().is_ok() => text.into(),
        (_, Some("DECIMAL"), Some(text)) => text::decimal(text),
        (_, Some("TIMESTAMP"), Some(text)) => timestamp(text)?,
        (_, Some(sql_type), Some(text)) if TYPES.contains(&sql_type) => literal(Some(text), Some(sql_type)),
        _ => {
            let forms =
                r#"a plain value, one like {"type": "DATE", "value": "2026-04-01"}, or a list of those"#;
            let types = TYPES.join(", ");
            return Err(Error::user(
                Code::BadRequest,
                format!("a parameter is {forms}; the types are {types} and DECIMAL"),
            ));
        }
    })
}

/// A plain cast would drop an offset, which a load of the same text heeds, and any digits past a microsecond.
fn timestamp(text: &str) -> Result<String> {
    let (_, time) = text.split_once(':').unwrap_or_default();
    let (_, fraction) = time.split_once('.').unwrap_or_default();
    if fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0') {
        let message = "a TIMESTAMP parameter has nanoseconds, which would be lost; round it first";
        return Err(Error::user(Code::BadRequest, message));
    }
    Ok(literal(Some(text), Some(if time.contains(['+', '-']) { "TIMESTAMPTZ" } else { "TIMESTAMP" })))
}
