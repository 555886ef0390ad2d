//! Holding a feed's deletions to the rows that they say they delete.
//!
//! Under a deferred constraint, a source's row may take a key before another has left it. If those two records are in
//! different files, the second would delete the newcomer. A row that is merely out of date looks the same, so the load is refused.
//! So it is if the newcomer leaves again while the other stays, since no record would bring that one back.

use std::iter::successors;

use arrow::array::{Array, ArrayRef, BooleanArray, RecordBatch, UInt32Array, make_comparator};
use arrow::compute::SortOptions;
use ballpark_error::Result;
use ballpark_storage::primary_key;
use itertools::Itertools;

use super::violations::key_of_another_row;

/// What one row of a load does to its key.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Operation {
    /// In the source, the row takes the key with this change.
    Create,
    Store,
    Delete,
    /// It deletes a row that was created in the same transaction of the source.
    PassThrough,
    /// It changes nothing, and says that the transaction which created the key's row may go on in another file.
    MayShareKey,
}

impl Operation {
    pub fn deletes(self) -> bool {
        matches!(self, Self::Delete | Self::PassThrough)
    }
}

/// What has a deletion's key just before it.
#[derive(Clone, Copy)]
enum Holder {
    /// The table's row, if it has one.
    Table,
    /// An earlier row of the load.
    Row(usize),
    /// None, since the load has just deleted another row under that key.
    Nobody,
}

/// The old rows that a load's deletions must find in the table.
#[derive(Clone)]
pub(super) struct OldRows {
    /// The table's columns that are compared. A NULL on either side says nothing.
    pub columns: Vec<usize>,
    /// For each of the load's keys, whether it has such a deletion.
    keys: Vec<bool>,
}

impl OldRows {
    /// `replaced` has for each of `rows` the earlier change of its key that it has replaced, and `chosen` are those that count.
    /// A deletion that meets a row of the same load is checked here.
    pub fn of(
        rows: &RecordBatch,
        operations: &[Operation],
        (replaced, chosen): (&[Option<usize>], &UInt32Array),
        columns: Vec<usize>,
    ) -> Result<Self> {
        let own = rows.project(&columns)?;
        let difference = difference(&own, own.columns())?;
        let mut holders = Vec::with_capacity(rows.num_rows());
        for row in 0..rows.num_rows() {
            // A row that passes through must find the key as it was before it came.
            let mut chain = successors(Some(row), |&later| replaced[later]);
            let passes = operations[row] == Operation::PassThrough;
            let creation = passes.then(|| chain.find(|&it| operations[it] == Operation::Create)).flatten();
            holders.push(match replaced[creation.unwrap_or(row)] {
                None => Holder::Table,
                Some(earlier) if !operations[earlier].deletes() => Holder::Row(earlier),
                Some(earlier) if operations[earlier] == Operation::PassThrough && passes => holders[earlier],
                Some(earlier) if passes || difference(row, earlier).is_some() => Holder::Nobody,
                Some(earlier) => holders[earlier],
            });
        }
        let meets_the_table = |row: usize| match holders[row] {
            _ if !operations[row].deletes() => Ok(false),
            Holder::Row(stored) if let Some(column) = difference(row, stored) => refuse(rows, row, &column),
            holder => Ok(matches!(holder, Holder::Table)),
        };
        let keys = chosen.values().iter().map(|&row| meets_the_table(row as usize)).try_collect()?;
        Ok(Self { columns, keys })
    }

    /// `rows` has one change for each key, and `found` the table's values under those keys. Only the rows that `leave` matter.
    pub fn require_in(&self, found: &[ArrayRef], rows: &RecordBatch, leave: &BooleanArray) -> Result<()> {
        let difference = difference(&rows.project(&self.columns)?, found)?;
        let mut deleted = leave.values().set_indices().filter(|&key| self.keys[key]);
        deleted.try_for_each(|key| difference(key, key).map_or(Ok(()), |column| refuse(rows, key, &column)))
    }
}

/// Names the first column in which a row of `left` and one of `right` both have a value, and not the same.
pub(super) fn difference(
    left: &RecordBatch,
    right: &[ArrayRef],
) -> Result<impl Fn(usize, usize) -> Option<String> + use<>> {
    let mut columns = Vec::new();
    for ((field, left), right) in left.schema_ref().fields().iter().zip(left.columns()).zip(right) {
        let order = make_comparator(left, right, SortOptions::default())?;
        columns.push((field.clone(), left.clone(), right.clone(), order));
    }
    Ok(move |a: usize, b: usize| {
        let mut known = columns.iter().filter(|(_, left, right, _)| left.is_valid(a) && right.is_valid(b));
        known.find(|(.., order)| order(a, b).is_ne()).map(|(field, ..)| field.name().clone())
    })
}

fn refuse<T>(rows: &RecordBatch, row: usize, column: &str) -> Result<T> {
    Err(key_of_another_row(&rows.project(&primary_key(rows.schema_ref()))?, row, column))
}
