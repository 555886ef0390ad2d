//! Holding a feed's new rows to keys that no other row has.
//!
//! Under a deferred constraint, two of a source's rows may share a key for a part of a transaction. If the newcomer is the one
//! that leaves, no record tells of the other again. So a row may not be replaced by a newcomer that passes through, or whose
//! transaction may go on in another file. A record that is delivered twice replaces only the row that the load itself tells of.

use std::iter::successors;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use ballpark_catalog::Definition;
use ballpark_error::Result;
use ballpark_storage::primary_key;
use itertools::Itertools;

use super::old_rows::{Operation, difference};
use super::values::{keys_of, one_for_each};
use super::violations::key_shared;

/// Those that meet the table's rows.
#[derive(Clone)]
pub(super) struct Newcomers {
    /// The table's columns that are compared.
    pub columns: Vec<usize>,
    /// All of the load's.
    rows: RecordBatch,
    /// The number of a key, and the rows that the load stores under it.
    keys: Vec<(usize, Vec<usize>)>,
}

impl Newcomers {
    /// Which of a load's rows take a key that another row may keep.
    pub fn among(rows: &RecordBatch, operations: &[Operation], table: &Definition) -> Result<BooleanArray> {
        let mut are_newcomers = vec![false; rows.num_rows()];
        let shows_one = |it: &Operation| matches!(it, Operation::PassThrough | Operation::MayShareKey);
        if operations.iter().any(shows_one) {
            for changes in by_key(rows, table)? {
                let mut creation = None;
                for row in changes {
                    match creation {
                        _ if operations[row] == Operation::Create => creation = Some(row),
                        Some(creation) if shows_one(&operations[row]) => are_newcomers[creation] = true,
                        _ => {}
                    }
                }
            }
        }
        Ok(are_newcomers.into())
    }

    /// One that meets a row of the same load is checked here.
    pub fn of(
        (rows, operations): (&RecordBatch, &[Operation]),
        are_newcomers: &BooleanArray,
        columns: Vec<usize>,
        table: &Definition,
    ) -> Result<Self> {
        let own = rows.project(&columns)?;
        let (difference, mut keys) = (difference(&own, own.columns())?, Vec::new());
        let is_stored = |row: &usize| !operations[*row].deletes();
        for (key, changes) in by_key(rows, table)?.enumerate() {
            for at in changes.iter().positions(|&row| are_newcomers.value(row)) {
                let (earlier, later) = changes.split_at(at);
                let is_among = |row, others: &[usize]| {
                    others.iter().copied().filter(is_stored).any(|other| difference(row, other).is_none())
                };
                match earlier.last() {
                    None => keys.push((key, later.iter().copied().filter(is_stored).collect())),
                    Some(holder)
                        if is_stored(holder)
                            && let Some(column) = difference(*holder, later[0])
                            && !is_among(*holder, later)
                            && !is_among(later[0], earlier) =>
                    {
                        return refuse(rows, later[0], &column);
                    }
                    Some(_) => {}
                }
            }
        }
        Ok(Self { columns, rows: rows.clone(), keys })
    }

    /// `found` has the table's values under each of the load's keys. Only the rows that `leave` matter.
    pub fn require_alone_in(&self, found: &[ArrayRef], leave: &BooleanArray) -> Result<()> {
        let difference = difference(&self.rows.project(&self.columns)?, found)?;
        for (key, stored) in self.keys.iter().filter(|(key, _)| leave.value(*key)) {
            let columns: Option<Vec<_>> = stored.iter().map(|&row| difference(row, *key)).collect();
            if let Some(columns) = columns {
                return refuse(&self.rows, stored[0], &columns[0]);
            }
        }
        Ok(())
    }
}

/// The rows of each key in their order, and the keys in that in which they first come.
fn by_key(rows: &RecordBatch, table: &Definition) -> Result<impl Iterator<Item = Vec<usize>> + use<>> {
    let mut before = vec![None; rows.num_rows()];
    let last = one_for_each(&keys_of(rows, table)?, |later, earlier| {
        before[later] = Some(earlier);
        Ok(true)
    })?;
    Ok((0..last.len()).map(move |key| {
        let mut changes = successors(Some(last.value(key) as usize), |&row| before[row]).collect_vec();
        changes.reverse();
        changes
    }))
}

fn refuse<T>(rows: &RecordBatch, row: usize, column: &str) -> Result<T> {
    Err(key_shared(&rows.project(&primary_key(rows.schema_ref()))?, row, column))
}
