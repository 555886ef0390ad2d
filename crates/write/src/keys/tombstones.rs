//! The versions at which a table's keys were deleted. Without them, an older change that comes late would bring its row back.
//!
//! They are an ordinary table beside the one that they are of, so they are copied, repaired and backed up like any rows.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Field, Schema};
use ballpark_catalog::{Change, Definition, History, Snapshot, Table, tombstones_name};
use ballpark_error::{Code, Error, Result};
use ballpark_replication::Replication;
use ballpark_replication::ingest::Delivery;
use ballpark_sql::quoted;
use ballpark_storage::{key_names, primary_key};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::check::first_row;
use super::existing::Existing;
use super::feed::Changes;
use crate::Writes;
use crate::amend::Search;

/// A standing search for the tombstones of a load's keys.
pub(super) struct Tombstones {
    definition: Definition,
    /// The name and the id of the table that they are of.
    owner: (String, u64),
    /// Each key of the load, with its version.
    wanted: RecordBatch,
    search: Option<(Arc<Table>, Search)>,
}

impl Tombstones {
    /// The key's columns are named by their places. The version's has the name of the table's, and is renamed with that.
    pub fn of(table: &Table, changes: &Changes, version: usize) -> Result<Self> {
        let key = primary_key(&table.schema);
        let columns = key.iter().copied().chain([version]).collect_vec();
        let names = (1..=key.len()).map(|place| format!("key_{place}")).chain([table
            .schema
            .field(version)
            .name()
            .clone()]);
        let fields = columns
            .iter()
            .zip(names)
            .map(|(&at, name)| Field::new(name, table.schema.field(at).data_type().clone(), true));
        let (name, schema) = (tombstones_name(&table.name), Schema::new(fields.collect_vec()).into());
        let shard_key = key.iter().position(|&column| Some(column) == table.shard_key);
        let definition = Definition { name, schema, shard_key, time_column: None }
            .keyed_by(&(0..key.len()).collect_vec())?;
        let wanted = RecordBatch::try_new(
            definition.schema.clone(),
            changes.rows.project(&columns)?.columns().to_vec(),
        )?;
        Ok(Self { definition, owner: (table.name.clone(), table.id), wanted, search: None })
    }

    fn version(&self) -> usize {
        self.wanted.num_columns() - 1
    }

    /// Their table, which is made if there is none, and the load's deletions as upserts into that. `None` if it has none.
    pub async fn to_record(
        &self,
        writes: &Writes,
        changes: &Changes,
    ) -> Result<Option<(Arc<Table>, Changes)>> {
        let rows = filter_record_batch(&self.wanted, &changes.deletes)?;
        if rows.num_rows() == 0 {
            return Ok(None);
        }
        // Tombstones without their table would pass for those of the next table of its name.
        let has_owner =
            |history: &History| history.latest().expect_table(&self.owner.0, Some(self.owner.1)).map(drop);
        let table = table_or_new(writes, &self.definition, None, has_owner).await?;
        self.require_fit(&table)?;
        let (deletes, version) = (vec![false; rows.num_rows()].into(), Some(self.version()));
        Ok(Some((
            table,
            Changes {
                count: rows.num_rows() as u64,
                rows,
                deletes,
                are_new: None,
                in_doubt: None,
                old_rows: None,
                version,
                stores_win_ties: false,
                digest: 0,
            },
        )))
    }

    /// As [`Search::look`].
    pub async fn look(&mut self, snapshot: &Snapshot, delivery: &Delivery<'_, Replication>) -> Result<bool> {
        let Some(table) = snapshot.tables.get(&self.definition.name) else {
            return Ok(self.search.take().is_some());
        };
        self.require_fit(table)?;
        let (key, version) = (primary_key(&table.schema), self.version());
        let search = match &mut self.search {
            Some((searched, search)) if searched.id == table.id => search,
            other => {
                let search = Search::by_keys(table, key.clone(), &self.wanted.project(&key)?, vec![version])?;
                &mut other.insert((table.clone(), search)).1
            }
        };
        search.look(table, snapshot, delivery).await
    }

    pub fn found(&self) -> Result<Option<Existing>> {
        let found = |(table, search): &(Arc<Table>, Search)| {
            Existing::found_by(search, self.wanted.num_rows(), table, &[self.version()])
        };
        self.search.as_ref().map(found).transpose()
    }

    pub fn is_current(&self, snapshot: &Snapshot) -> bool {
        match (snapshot.tables.get(&self.definition.name), &self.search) {
            (Some(now), Some((searched, search))) => now.id == searched.id && search.is_current(now),
            (now, searched) => now.is_none() && searched.is_none(),
        }
    }

    fn require_fit(&self, table: &Table) -> Result<()> {
        let types = |of: &Schema| of.fields().iter().map(|field| field.data_type().clone()).collect_vec();
        let (has, needs) = (&table.schema, &self.definition.schema);
        let version = |of: &Schema| of.fields().last().map(|field| field.name().clone()).unwrap_or_default();
        if types(has) == types(needs)
            && version(has) == version(needs)
            && primary_key(has) == primary_key(needs)
        {
            return Ok(());
        }
        let advice =
            format!("use the same version column as before, or first DROP TABLE {}", quoted(&table.name));
        Err(Error::user(
            Code::SchemaMismatch,
            format!("keys were deleted earlier by the version column {}; {advice}", version(has)),
        ))
    }
}

/// Whether the table has a row whose key was deleted at a later version than its own.
pub(crate) async fn has_deleted_row(writes: &Writes, table: &Table, tombstones: &Table) -> Result<bool> {
    let Some(version) = tombstones.schema.fields().last().map(|it| quoted(it.name())) else {
        return Ok(false);
    };
    let keys = key_names(&table.schema).into_iter().zip(key_names(&tombstones.schema));
    let equal = keys.map(|(own, its)| format!("a.{} = b.{}", quoted(&own), quoted(&its))).join(" AND ");
    let (from, with) = (quoted(&table.name), quoted(&tombstones.name));
    let sql =
        format!("SELECT 1 FROM {from} AS a JOIN {with} AS b ON {equal} WHERE a.{version} < b.{version}");
    Ok(first_row(writes, sql, vec![table.clone(), tombstones.clone()]).await?.is_some())
}

/// The id under which a load records its deletions, so that an undo can find them. An attempt that failed may have had other rows.
pub(crate) fn tombstones_load_id(load_id: &str, digest: u128) -> String {
    format!("{:032x}", xxh3_128(format!("{digest} {load_id}").as_bytes()))
}

/// The table of this name, which is made so if there is none and the `rule` allows.
pub(crate) async fn table_or_new(
    writes: &Writes,
    table: &Definition,
    owner: Option<Change>,
    rule: impl Fn(&History) -> Result<()>,
) -> Result<Arc<Table>> {
    if !writes.catalog.known().tables.contains_key(&table.name) {
        let change =
            Change::together([Change::CreateTable(table.clone())].into_iter().chain(owner).collect());
        match writes.catalog.commit_if(change, rule).await {
            Err(error) if error.code != Code::TableExists => return Err(error),
            _ => {}
        }
    }
    writes.catalog.known().table(&table.name).cloned()
}
