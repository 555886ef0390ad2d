//! A table that is loaded in the order of a version column keeps the keys that were deleted in a second table, which it holds.
//!
//! That one is made only in an entry of its owner, which it names by id. It has the same readers, and follows that id when the
//! owner, or its version column, is renamed or dropped. Nothing else may take such a name, and no table may take the place of
//! an owner that is missing. So the name tells whose they are, and no table ever finds tombstones that are not its own.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use arrow_schema::{Schema, SchemaRef};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{ColumnMap, primary_key};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::rules::durable;
use crate::snapshot::changes_between;
use crate::{Change, Definition, Placed, Publication, Snapshot, Table, staging_name};

const SUFFIX: &str = " (deleted keys)";

pub fn tombstones_name(table: &str) -> String {
    format!("{table}{SUFFIX}")
}

/// The table whose tombstones have this name, if it is such a name.
pub fn tombstones_owner(name: &str) -> Option<&str> {
    name.strip_suffix(SUFFIX)
}

/// The key of the staging table in which tombstones wait for the load, with this id, that restores their owner from a backup.
pub fn tombstones_staging_key(load_id: &str) -> String {
    format!("{:012x}", xxh3_64(load_id.as_bytes()) >> 16)
}

/// The table for the first keys that a write deletes, which follows in the same entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewTombstones {
    pub owner_id: u64,
    /// It has been reserved.
    pub id: u64,
    pub table: Definition,
}

impl NewTombstones {
    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        let owner = tombstones_owner(&self.table.name).and_then(|name| now.tables.get(name));
        if owner.is_none_or(|owner| owner.id != self.owner_id) {
            return Err(Error::user(Code::TableChanged, "the table was dropped or renamed meanwhile"));
        }
        now.require_reserved(self.id)?;
        now.require_unused(&self.table.name)
    }
}

impl Change {
    /// Fails if it would make any table another's tombstones merely by their names.
    pub(crate) fn require_no_adoption(&self, now: &Snapshot) -> Result<()> {
        let name = match self {
            Self::CreateTable(table)
            | Self::CreateReserved { table, .. }
            | Self::Load { table, .. }
            | Self::Publish(Publication { table, .. }) => &table.name,
            Self::Alter(alteration) => &alteration.becomes.name,
            Self::ReplaceTable(replacement) => &replacement.table.name,
            Self::SetPrimaryKey { table, .. } => table,
            _ => return Ok(()),
        };
        let present = now.tables.get(name);
        if let Some(owner) = tombstones_owner(name).filter(|_| present.is_none()) {
            let message = format!("the name {name} is kept for the deleted keys of {owner}; choose another");
            return Err(Error::user(Code::BadSchema, message));
        }
        // Only an earlier release has left tombstones that no table holds.
        let stray = tombstones_name(name);
        if now.tables.contains_key(&stray) && present.is_none_or(|it| primary_key(&it.schema).is_empty()) {
            let message = format!("\"{stray}\" has the deleted keys of no table; first drop or rename it");
            return Err(Error::user(Code::BadSchema, message));
        }
        Ok(())
    }
}

/// Tombstones that come back, because the load that dropped them is undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoredTombstones {
    /// The id that their table had. The history has its loads under that, and so those can still be undone.
    pub table_id: u64,
    pub table: Definition,
    pub segments: Vec<Placed>,
}

impl RestoredTombstones {
    /// What the tombstones of the `earlier` table would be by now, had they stayed. `None` if they would have been dropped.
    pub fn definition(tombstones: &Table, earlier: &Table, now: &Table) -> Option<Definition> {
        let has_same_key = primary_key(&earlier.schema) == primary_key(&now.schema);
        let schema = columns_after(tombstones, earlier, now).filter(|_| has_same_key)?;
        Some(Definition { name: tombstones_name(&now.name), schema, ..tombstones.definition() })
    }

    /// They may take the place of a table that has no rows.
    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        match now.tables.get(&self.table.name) {
            Some(table) if table.rows() == 0 => {}
            Some(_) => return Err(Error::transient(Code::Conflict, "keys were deleted meanwhile")),
            None => now.require_unused(&self.table.name)?,
        }
        durable(now, &self.segments)
    }
}

impl Snapshot {
    /// The table of the keys that this one has deleted.
    pub fn tombstones(&self, owner: &Table) -> Option<&Arc<Table>> {
        self.tables.get(&tombstones_name(&owner.name))
    }

    /// The ids of the tables whose tombstones have come, gone, or got other rows since.
    pub(crate) fn owners_of_changed_tombstones(&self, before: &Self) -> HashSet<u64> {
        let rows = |of: &Self, name: &str| of.tables.get(name).map(|table| (table.id, table.last_loads[0]));
        let names = self.changed_tables(before).filter_map(|(old, new)| Some(&new.or(old)?.name));
        let changed = names.filter_map(|name| {
            let owner = self.tables.get(tombstones_owner(name)?)?;
            (rows(self, name) != rows(before, name)).then_some(owner.id)
        });
        changed.collect()
    }

    /// If this load has just made its table, that takes the tombstones which were staged for it.
    pub(crate) fn take_staged_tombstones(&mut self, owner: &str, load_id: &str) {
        if self.tables.get(owner).is_none_or(|table| table.id != self.version) {
            return;
        }
        let name = tombstones_name(owner);
        if let Some(staged) = self.tables.remove(&staging_name(&name, &tombstones_staging_key(load_id))) {
            self.tables.insert(name.clone(), Arc::new(Table { name, ..Table::clone(&staged) }));
        }
    }

    pub(crate) fn restore_tombstones(&mut self, restored: &RestoredTombstones, mark: u64) {
        let mut table = Table::new(restored.table_id, restored.table.clone());
        table.add(self.stored(&restored.segments));
        table.last_loads[0] = mark;
        self.tables.insert(table.name.clone(), Arc::new(table));
        self.restart_projections_of(&restored.table.name);
    }

    /// `before` are the tables as they were before the last change.
    pub(crate) fn move_tombstones(&mut self, before: &OrdMap<String, Arc<Table>>) {
        let keyed = |table: &&Arc<Table>| !primary_key(&table.schema).is_empty();
        let changed = changes_between(before, &self.tables).filter_map(|(old, _)| old);
        let names = changed.flat_map(|table| [table.name.clone(), tombstones_name(&table.name)]);
        for name in &BTreeSet::from_iter(names.filter(|name| before.contains_key(name))) {
            let Some(owner) = tombstones_owner(name).and_then(|owner| before.get(owner)).filter(keyed) else {
                continue;
            };
            let now = self.tables.values().find(|table| table.id == owner.id).filter(keyed);
            let moved = now.and_then(|now| {
                Some((tombstones_name(&now.name), columns_after(&before[name], owner, now)?))
            });
            if moved
                .as_ref()
                .is_none_or(|(new_name, schema)| new_name != name || *schema != before[name].schema)
                && let Some(tombstones) = self.tables.remove(name)
                && let Some((name, schema)) = moved.filter(|(name, _)| self.require_unused(name).is_ok())
            {
                self.tables
                    .insert(name.clone(), Arc::new(Table { name, schema, ..Table::clone(&tombstones) }));
            }
        }
    }
}

/// The last column of the tombstones has the name of their owner's version column. `None` if that has been dropped.
fn columns_after(tombstones: &Table, earlier: &Table, later: &Table) -> Option<SchemaRef> {
    let (version, key) = tombstones.schema.fields().split_last()?;
    let Some((place, _)) =
        earlier.schema.column_with_name(version.name()).filter(|_| earlier.schema != later.schema)
    else {
        return Some(tombstones.schema.clone());
    };
    let (place, _) =
        ColumnMap::between(&earlier.schema, &later.schema)?.kept().find(|&(_, was)| was == place)?;
    let version = version.as_ref().clone().with_name(later.schema.field(place).name());
    Some(Schema::new([key, &[version.into()]].concat()).into())
}
