//! One join of a projection, made by [seeking](crate::seek) its keys in a table that is sharded by one of them.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use ballpark_catalog::{Snapshot, Table};
use ballpark_error::Result;
use ballpark_execute::seek::{Partners, Sought, Wanted};
use ballpark_scheduler::pool::Priority;
use ballpark_sql::widen;
use ballpark_storage::positions_agree;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::LayoutStore;
use crate::seek::{Holdings, patiently};

/// A key's lookup reads all the rows that share its shard key, so a table with more of those is better shuffled.
const MOST_KEY_ROWS: f64 = 64.0;

/// A table in which keys can be sought, and what is wanted of it.
#[derive(Serialize, Deserialize)]
pub(super) struct Lookup {
    wanted: Wanted,
    /// Which of the join's keys is the shard key.
    shard_key: usize,
    holdings: Holdings,
}

impl Lookup {
    /// `None` unless the table is sharded by one of the `keys`, and each compares as stored with its `outer` one.
    pub fn new(
        table: &Table,
        (mut keys, outer): (Vec<usize>, &[DataType]),
        columns: Vec<usize>,
        snapshot: &Snapshot,
    ) -> Option<Self> {
        let shard_key = keys.iter().position(|&key| Some(key) == table.shard_key)?;
        let values = table.distinct[keys[shard_key]].count();
        (table.rows() as f64 <= MOST_KEY_ROWS * values).then_some(())?;
        let agrees = |(&key, outer)| positions_agree(table.schema.field(key).data_type(), outer);
        keys.iter().zip(outer).all(agrees).then_some(())?;
        keys.swap(0, shard_key);
        let [keys, columns] = [keys, columns].map(|some| {
            some.into_iter().map(|at| (at, table.schema.field(at).data_type().clone())).collect()
        });
        Some(Self { wanted: Wanted { keys, columns }, shard_key, holdings: Holdings::of(table, snapshot) })
    }

    /// The columns have the table's own types.
    pub async fn join(
        &self,
        node: &Arc<LayoutStore>,
        mut keys: Vec<ArrayRef>,
        priority: Priority,
    ) -> Result<Partners> {
        keys.swap(0, self.shard_key);
        let (wanted, pool) = (self.wanted.clone(), &node.pool);
        let sought = pool.run(priority, move || Sought::new(&keys, &wanted)).await?;
        let (replies, _) =
            patiently(&node.peers, || self.holdings.seek(node, (&sought, &self.wanted), priority)).await?;
        let wanted = self.wanted.clone();
        let join = move || {
            let found = sought.partners(&replies, &wanted)?;
            let columns =
                found.columns.iter().zip(&wanted.columns).map(|(column, (_, of))| widen(column, of));
            Ok(Partners { columns: columns.try_collect()?, ..found })
        };
        pool.run(priority, join).await
    }
}

/// The rows that have no NULL in any of these columns, of which there is at least one.
pub(super) fn all_valid(columns: &[ArrayRef]) -> BooleanBuffer {
    let nulls = columns.iter().fold(None, |all, column| NullBuffer::union(all.as_ref(), column.nulls()));
    nulls.map_or_else(|| BooleanBuffer::new_set(columns[0].len()), NullBuffer::into_inner)
}
