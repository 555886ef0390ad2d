//! The values that Debezium puts where PostgreSQL's log has none.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::value::RawValue;
use serde_json::{Value, json};

const UNAVAILABLE: &str = "__debezium_unavailable_value";
/// The UUID of version 3 that has those bytes as its name.
const UNAVAILABLE_UUID: &str = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";
/// No placeholder takes more, however its JSON is spaced.
const MOST_BYTES: usize = 1000;

/// Whether it stands for a long value that an update has left as it was. Each type has a form of its own.
pub fn is_unavailable(value: &RawValue) -> bool {
    static TEXTS: LazyLock<[String; 5]> = LazyLock::new(|| {
        let hex = UNAVAILABLE.bytes().map(|byte| format!("{byte:02x}")).collect();
        let hstore = json!({ UNAVAILABLE: UNAVAILABLE }).to_string();
        [UNAVAILABLE.into(), BASE64_STANDARD.encode(UNAVAILABLE), hex, hstore, UNAVAILABLE_UUID.into()]
    });
    fn is_it(value: &Value) -> bool {
        match value {
            Value::String(text) => TEXTS.contains(text),
            Value::Array(items) if let [only] = &items[..] => is_it(only),
            Value::Array(items) => {
                items.iter().map(Value::as_u64).eq(UNAVAILABLE.bytes().map(|it| Some(it.into())))
            }
            Value::Object(fields) => fields.values().any(is_it),
            _ => false,
        }
    }
    (UNAVAILABLE.len()..MOST_BYTES).contains(&value.get().len())
        && serde_json::from_str(value.get()).is_ok_and(|value| is_it(&value))
}

/// Whether it is what an old row has in a column that was not logged: NULL, the column's default, or else its type's zero.
pub fn may_be_unlogged(value: &RawValue, default: &Value) -> bool {
    let is_zero = |text: &str| {
        text == "AA==" || text.starts_with("1970-01-01") || text.bytes().all(|byte| b"0.:-".contains(&byte))
    };
    serde_json::from_str(value.get()).is_ok_and(|value| match value {
        _ if value == *default => true,
        Value::Null | Value::Bool(false) => true,
        Value::Number(number) => number.as_f64() == Some(0.0),
        Value::String(text) => is_zero(&text),
        // A NUMERIC that declares no scale.
        Value::Object(fields) => fields.get("value").and_then(Value::as_str).is_some_and(is_zero),
        Value::Array(items) => items.is_empty(),
        Value::Bool(true) => false,
    })
}
