//! ALTER TABLE, which is one entry and rewrites nothing. Each segment gets a [`ColumnMap`] from its file to the new columns.

use std::sync::Arc;

use arrow_schema::Schema;
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{ColumnMap, primary_key, without_column_id};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::masks::unix_time;
use crate::{Definition, Snapshot, Stored, Table, require_table_name};

/// Adds, drops or renames columns, or renames the table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alteration {
    pub table_id: u64,
    /// What the table must still be. Rows may have come and gone.
    pub table: Definition,
    pub becomes: Definition,
    /// The records of loaded files that change with the columns, since what was found in a file goes by their places.
    pub remembered_files: OrdMap<String, String>,
    /// Its only mark afterwards, since what workers have made of it goes by the places of its columns.
    mark: u64,
    /// In seconds since 1970. It decides only when a dropped column is purged.
    made: u64,
}

impl Alteration {
    pub fn new(table: &Table, becomes: Definition) -> Self {
        Self {
            table_id: table.id,
            table: table.definition(),
            becomes,
            remembered_files: OrdMap::new(),
            mark: rand::random(),
            made: unix_time(),
        }
    }

    pub fn only_adds_columns(&self) -> bool {
        self.becomes.extends(&self.table)
    }

    pub fn check(&self, now: &Snapshot) -> Result<()> {
        let table = now.tables.get(&self.table.name);
        if table.is_none_or(|table| table.id != self.table_id || table.definition() != self.table) {
            return Err(Error::user(Code::TableChanged, "the table was dropped or altered meanwhile"));
        }
        if self.becomes.name != self.table.name {
            require_table_name(&self.becomes.name)?;
            now.require_unused(&self.becomes.name)?;
        }
        let map = ColumnMap::between(&self.table.schema, &self.becomes.schema);
        map.map(drop).ok_or_else(|| Error::bug("a table was to get a column that its rows have no value for"))
    }
}

impl Definition {
    /// Whether it is an earlier one with columns added, so that rows which fit that one fit this one too.
    pub fn extends(&self, earlier: &Self) -> bool {
        (&self.name, self.shard_key, self.time_column)
            == (&earlier.name, earlier.shard_key, earlier.time_column)
            && primary_key(&self.schema) == primary_key(&earlier.schema)
            && ColumnMap::only_adds(&earlier.schema, &self.schema)
    }

    /// Whether it has the same columns and keys as a load's, but for the ids that the load's new columns have yet to get.
    pub fn gives_ids_to(&self, load: &Self) -> bool {
        let (own, its) = (self.schema.fields(), load.schema.fields());
        (self.shard_key, self.time_column, own.len()) == (load.shard_key, load.time_column, its.len())
            && own.iter().zip(its).all(|(own, its)| own == its || without_column_id(own) == **its)
    }
}

impl Table {
    /// Segments that were built for these columns, which it has or once had, as it now reads them.
    pub(crate) fn in_own_columns(&self, built_for: &Schema, segments: Vec<Arc<Stored>>) -> Vec<Arc<Stored>> {
        if *built_for == *self.schema {
            return segments;
        }
        let map = ColumnMap::between(built_for, &self.schema).expect("the rules have checked its columns");
        if map.is_identity(built_for.fields().len()) {
            return segments;
        }
        let mapped = |stored: Arc<Stored>| {
            let info = map.apply(&stored.info).expect("each default was checked when it was given");
            Arc::new(Stored { info, ..Stored::clone(&stored) })
        };
        segments.into_iter().map(mapped).collect()
    }
}

/// How many of the columns of a segment's file its table has.
fn columns_read(Stored { info, .. }: &Stored) -> usize {
    info.columns.map().map_or_else(|| info.columns.each().count(), |map| map.kept().count())
}

impl Snapshot {
    pub(crate) fn alter(&mut self, alteration: &Alteration) {
        let Alteration { table: before, becomes, remembered_files, mark, made, .. } = alteration;
        let Some(old) = self.tables.remove(&before.name) else { return };
        let (mut provenance, retention) = (old.provenance.clone(), old.retention.clone());
        Arc::make_mut(&mut provenance).files.extend(remembered_files.clone());
        let mut table = Table { provenance, retention, ..Table::new(old.id, becomes.clone()) };
        let mut segments = table.in_own_columns(&before.schema, old.segments.iter().cloned().collect());
        for (stored, earlier) in segments.iter_mut().zip(old.segments.iter()) {
            if columns_read(stored) < columns_read(earlier) {
                Arc::make_mut(stored).mask.note_loss(*made);
            }
        }
        table.add(segments);
        for (at, earlier) in
            ColumnMap::between(&before.schema, &becomes.schema).iter().flat_map(ColumnMap::kept)
        {
            table.distinct[at].merge(&old.distinct[earlier]);
        }
        table.last_loads[0] = *mark;
        if becomes.name != before.name {
            Arc::make_mut(&mut self.access).follow_rename(&before.name, &becomes.name);
        }
        self.tables.insert(becomes.name.clone(), Arc::new(table));
        self.drop_projections_keyed_by_changes(&old, becomes);
        self.restart_projections_of(&before.name);
    }
}
