//! The values of `$1`, `$2` and so on, as a query's JSON body gives them.

use ballpark_error::{Error, Result};
use serde_json::Value;

use crate::text::{self, decimal_type, literal};

const TYPES: [&str; 6] = ["BIGINT", "BOOLEAN", "DATE", "DOUBLE", "TIMESTAMP", "VARCHAR"];

pub fn bind(sql: &str, values: &[Value]) -> Result<String> {
    let wanted = text::parameter_count(sql);
    if wanted != values.len() {
        let message =
            format!("the SQL takes {wanted} parameters, written $1, $2 and so on, but {} came", values.len());
        return Err(Error::user("bad_request", message));
    }
    let expression = |value: &Value| match value {
        Value::Array(items) if items.is_empty() => Ok("SELECT NULL WHERE false".into()),
        Value::Array(items) => Ok(items.iter().map(scalar).collect::<Result<Vec<_>>>()?.join(", ")),
        value => scalar(value),
    };
    text::bind(sql, &values.iter().map(expression).collect::<Result<Vec<_>>>()?)
}

fn scalar(value: &Value) -> Result<String> {
    Ok(match (value, value["type"].as_str(), value["value"].as_str()) {
        (Value::Null | Value::Bool(_) | Value::Number(_), ..) => value.to_string(),
        (Value::String(text), ..) => literal(Some(text), None),
        // As plain digits, a long list of them counts little toward the planner's limits.
        (_, Some("BIGINT"), Some(text)) if text.parse::<i128>().is_ok() => text.into(),
        (_, Some("DECIMAL"), Some(text)) => literal(Some(text), Some(&decimal_type(text))),
        (_, Some(sql_type), Some(text)) if TYPES.contains(&sql_type) => literal(Some(text), Some(sql_type)),
        _ => {
            let forms =
                r#"a plain value, one like {"type": "DATE", "value": "2026-04-01"}, or a list of those"#;
            let types = TYPES.join(", ");
            return Err(Error::user(
                "bad_request",
                format!("a parameter is {forms}; the types are {types} and DECIMAL"),
            ));
        }
    })
}
