//! The versions at which a table's keys were deleted. Without them, an older change that comes late would bring its row back.
//!
//! They are a second table, so they are copied, repaired and backed up like any rows. It is made and changed in its owner's entries.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Field, Schema};
use ballpark_catalog::{Change, Definition, NewTombstones, Snapshot, Table, tombstones_name};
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
    owner_id: u64,
    /// Each key of the load, with its version.
    wanted: RecordBatch,
    search: Option<(Arc<Table>, Search)>,
}

/// A load's deletions, as upserts into the table of tombstones.
pub(super) struct Recording {
    pub table: Arc<Table>,
    /// As in [`Terms`](crate::amend::Terms).
    pub creation: Vec<Change>,
    pub deletions: Changes,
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
        Ok(Self { definition, owner_id: table.id, wanted, search: None })
    }

    fn version(&self) -> usize {
        self.wanted.num_columns() - 1
    }

    /// `None` if the load has no deletions.
    pub async fn to_record(&self, writes: &Writes, changes: &Changes) -> Result<Option<Recording>> {
        let rows = filter_record_batch(&self.wanted, &changes.deletes)?;
        if rows.num_rows() == 0 {
            return Ok(None);
        }
        let (table, creation) = match writes.catalog.known().tables.get(&self.definition.name) {
            Some(table) => (table.clone(), Vec::new()),
            None => {
                let (id, table) = (writes.reserve_table_id().await?, self.definition.clone());
                let new = NewTombstones { owner_id: self.owner_id, id, table: table.clone() };
                (Table::new(id, table).into(), vec![Change::CreateTombstones(new.into())])
            }
        };
        self.require_fit(&table)?;
        let deletions = Changes {
            count: rows.num_rows() as u64,
            deletes: vec![false; rows.num_rows()].into(),
            rows,
            are_new: None,
            in_doubt: None,
            old_rows: None,
            newcomers: None,
            version: Some(self.version()),
            stores_win_ties: false,
            digest: 0,
        };
        Ok(Some(Recording { table, creation, deletions }))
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
