//! A table that is loaded in the order of a version column keeps the keys that were deleted in a second table. That one has the
//! same readers, and follows the first when that, or its version column, is renamed or dropped.

use std::sync::Arc;

use arrow_schema::{Schema, SchemaRef};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{ColumnMap, primary_key};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::rules::durable;
use crate::{Definition, Placed, Snapshot, Table};

const SUFFIX: &str = " (deleted keys)";

pub fn tombstones_name(table: &str) -> String {
    format!("{table}{SUFFIX}")
}

/// The table whose tombstones have this name, if it is such a name.
pub fn tombstones_owner(name: &str) -> Option<&str> {
    name.strip_suffix(SUFFIX)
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
        for name in before.keys() {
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
