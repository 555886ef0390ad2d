//! The errors for rows that would break a primary key. Whoever may write a table may read it, so they can quote a key.

use arrow::array::RecordBatch;
use arrow::util::display::array_value_to_string;
use ballpark_catalog::staged_for;
use ballpark_error::{Code, Error};
use itertools::Itertools;

/// `keys` has the key's columns.
fn spelled(keys: &RecordBatch, row: usize) -> String {
    let names = keys.schema_ref().fields().iter().map(|field| field.name()).join(", ");
    let mut values = keys
        .columns()
        .iter()
        .map(|it| format!("{:.100}", array_value_to_string(it, row).unwrap_or_default()));
    format!("({names}) = ({})", values.join(", "))
}

pub fn key_twice(table: &str, keys: &RecordBatch, row: usize) -> Error {
    let (table, key) = (staged_for(table), spelled(keys, row));
    Error::user(
        Code::DuplicateKey,
        format!("two rows of {table} would have the primary key {key}, so nothing was changed"),
    )
}

pub fn key_taken(table: &str, keys: &RecordBatch, row: usize) -> Error {
    let (key, advice) = (spelled(keys, row), "to replace its row, use ON CONFLICT or an upserting load");
    Error::user(
        Code::DuplicateKey,
        format!("{table} has the primary key {key} already, so nothing was changed; {advice}"),
    )
}

/// `column` is one in which the two rows differ.
pub fn key_of_another_row(keys: &RecordBatch, row: usize, column: &str) -> Error {
    let key = spelled(keys, row);
    Error::user(
        Code::BadValue,
        format!(
            "a record takes a row from the key {key}, but the row with that key has another {column}, so nothing was loaded; \
             under a deferred constraint that row may have taken the key first, so load all the records of this transaction \
             from one file, or give this table the source's primary key; if the row is merely out of date, DELETE it and load again"
        ),
    )
}

/// `column` is one in which the newcomer differs from the row that has the key.
pub fn key_shared(keys: &RecordBatch, row: usize, column: &str) -> Error {
    let key = spelled(keys, row);
    Error::user(
        Code::BadValue,
        format!(
            "a record gives a new row the key {key}, but the row with that key has another {column}, so nothing was loaded; \
             under a deferred constraint the source may still have that row, so load all the records of this transaction from \
             one file, with their schemas or --whole-deletions, or give this table the source's primary key; if the records \
             were loaded before, or the row is out of date, DELETE it and load again"
        ),
    )
}

pub fn null_key(table: &str, column: &str) -> Error {
    let table = staged_for(table);
    Error::user(
        Code::NullKey,
        format!("{column} would be NULL in the primary key of {table}, so nothing was changed"),
    )
}

pub fn matched_twice(table: &str) -> Error {
    let advice = "leave one row of the source for each, as with GROUP BY or ROW_NUMBER()";
    Error::user(
        Code::MatchedTwice,
        format!("a row of {table} would be changed twice, so nothing was changed; {advice}"),
    )
}
