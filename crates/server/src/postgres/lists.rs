//! An array as the parameter of `= ANY(..)`, which is how PostgreSQL's drivers pass a list.

use ballpark_error::{Code, Error, Result};
use ballpark_sql::NO_ITEMS;
use bytes::Buf;
use pgwire::api::Type;

use super::values::literal;
use crate::gateway::check_length;
use crate::text;

/// The items of any other array are read as texts.
pub const ITEM_TYPES: [(Type, Type); 13] = [
    (Type::BOOL_ARRAY, Type::BOOL),
    (Type::INT2_ARRAY, Type::INT2),
    (Type::INT4_ARRAY, Type::INT4),
    (Type::INT8_ARRAY, Type::INT8),
    (Type::FLOAT4_ARRAY, Type::FLOAT4),
    (Type::FLOAT8_ARRAY, Type::FLOAT8),
    (Type::NUMERIC_ARRAY, Type::NUMERIC),
    (Type::DATE_ARRAY, Type::DATE),
    (Type::TIME_ARRAY, Type::TIME),
    (Type::TIMESTAMP_ARRAY, Type::TIMESTAMP),
    (Type::TIMESTAMPTZ_ARRAY, Type::TIMESTAMPTZ),
    (Type::INTERVAL_ARRAY, Type::INTERVAL),
    (Type::UUID_ARRAY, Type::UUID),
];

/// What is to follow IN, without its parentheses. Each item is `cast_to` a type of SQL, if the array was.
pub fn items(array: Option<&[u8]>, oid: u32, is_binary: bool, cast_to: Option<&str>) -> Result<String> {
    let Some(array) = array else { return Ok("NULL".into()) };
    let mut items = String::new();
    let mut add = |item: Option<&[u8]>, oid| {
        items += if items.is_empty() { "" } else { ", " };
        let mut item = literal(item, oid, is_binary)?;
        if let Some(to) = cast_to {
            item = plain_integer(&item)
                .map_or(format!("CAST(({item}) AS {to})"), |it| text::literal(Some(it), cast_to));
        }
        items += plain_integer(&item).unwrap_or(&item);
        check_length(&items)
    };
    if is_binary {
        read_binary(array, add)?;
    } else {
        let kind = ITEM_TYPES.iter().find(|(array, _)| array.oid() == oid);
        read_text(array.trim_ascii(), |item| add(item, kind.map_or(0, |(_, item)| item.oid())))?;
    }
    Ok(if items.is_empty() { NO_ITEMS.into() } else { items })
}

/// As plain digits, a long list of them counts little toward the planner's limits.
fn plain_integer(literal: &str) -> Option<&str> {
    let (digits, sql_type) = literal.strip_prefix("CAST('")?.split_once("' AS ")?;
    let is_whole = ["INT)", "INTEGER)", "BIGINT)"].contains(&sql_type) || sql_type.ends_with(", 0))");
    (is_whole && digits.parse::<i64>().is_ok()).then_some(digits)
}

pub fn is_array(oid: u32) -> bool {
    Type::from_oid(oid).is_some_and(|kind| kind.name().starts_with('_'))
}

/// Anywhere else a list would be taken for one text.
pub fn misplaced() -> Error {
    Error::user(
        Code::BadSql,
        "a parameter can be a list only as in `x = ANY($1)` or `x <> ALL($1)`, and never follows IN",
    )
}

fn unreadable() -> Error {
    Error::user(Code::BadValue, "the parameter of ANY or ALL must be an array of one dimension")
}

/// A count of dimensions, flags, the items' type, each dimension's length and first index, and each item after its length.
fn read_binary(mut bytes: &[u8], mut add: impl FnMut(Option<&[u8]>, u32) -> Result<()>) -> Result<()> {
    let number = |bytes: &mut &[u8]| bytes.try_get_u32().map_err(|_| unreadable());
    let (dimensions, _, oid) = (number(&mut bytes)?, number(&mut bytes)?, number(&mut bytes)?);
    let (count, _) = match dimensions {
        0 => (0, 0),
        1 => (number(&mut bytes)?, number(&mut bytes)?),
        _ => return Err(unreadable()),
    };
    for _ in 0..count {
        match number(&mut bytes)? {
            u32::MAX => add(None, oid)?,
            length => add(Some(bytes.split_off(..length as usize).ok_or_else(unreadable)?), oid)?,
        }
    }
    if bytes.is_empty() { Ok(()) } else { Err(unreadable()) }
}

/// As in `{1, NULL, "a \"b\""}`.
fn read_text(text: &[u8], mut add: impl FnMut(Option<&[u8]>) -> Result<()>) -> Result<()> {
    let [b'{', inside @ .., b'}'] = text else { return Err(unreadable()) };
    let mut rest = inside.trim_ascii();
    while !rest.is_empty() {
        if let Some(quoted) = rest.strip_prefix(b"\"") {
            let (mut item, mut bytes) = (Vec::new(), quoted.iter());
            loop {
                match *bytes.next().ok_or_else(unreadable)? {
                    b'"' => break,
                    b'\\' => item.extend(bytes.next()),
                    byte => item.push(byte),
                }
            }
            add(Some(&item))?;
            rest = bytes.as_slice().trim_ascii_start();
        } else {
            let (item, after) =
                rest.split_at(rest.iter().position(|byte| *byte == b',').unwrap_or(rest.len()));
            let item = item.trim_ascii_end();
            if item.is_empty() || item.iter().any(|byte| b"{}\"\\".contains(byte)) {
                return Err(unreadable());
            }
            add(Some(item).filter(|item| !item.eq_ignore_ascii_case(b"null")))?;
            rest = after;
        }
        rest = match rest {
            [] => rest,
            [b',', more @ ..] if !more.is_empty() => more.trim_ascii_start(),
            _ => return Err(unreadable()),
        };
    }
    Ok(())
}
