//! What becomes of each part of a table's state when a version is brought back.
//!
//! docs/versions.md has the same as a table, with what the other changes do. The patterns here name every field and have no
//! `..`, so a new part does not compile until it is decided.

use std::sync::Arc;

use arrow_schema::Field;
use serde::{Deserialize, Serialize};

use super::{Past, Revert, TableVersion, Timeline};
use crate::{Reckoning, Retention, Snapshot, Table};

/// What a table has beside its rows and columns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Belongings {
    pub(super) owner: Option<String>,
    pub retention: Option<Retention>,
    pub(super) reckoning: Option<Reckoning>,
}

impl Table {
    /// An earlier version, as the present table.
    pub(super) fn brought_back(self, retention: Option<Retention>, mark: u64) -> Self {
        let Self {
            // The id is new, and the name is the statement's.
            id,
            name,
            // The columns, the keys, the rows and the record of `sync` are the version's.
            schema,
            shard_key,
            time_column,
            segments,
            distinct,
            provenance,
            // Nothing that workers have made of other rows may be taken for these.
            last_loads: _,
            // See `Snapshot::belongings_after`.
            retention: _,
        } = self;
        let mut last_loads = [0; _];
        last_loads[0] = mark;
        Self {
            id,
            name,
            schema,
            shard_key,
            time_column,
            segments,
            distinct,
            provenance,
            last_loads,
            retention,
        }
    }

    fn time_field(&self) -> Option<&Field> {
        Some(self.schema.field(self.time_column?)).filter(|it| it.data_type().is_temporal())
    }
}

impl Snapshot {
    pub(super) fn belongings_of(&self, table: &Table) -> Belongings {
        let Self {
            // The deleted keys are a table, and are the version's.
            tables: _,
            reckonings,
            // The owner goes by the table's id. Grants and views go by its name, and so stay.
            access,
            views: _,
            // They are built again, or are dropped with their columns.
            projections: _,
            // All the table's versions stay, under its new id.
            past: _,
            // None of these is a table's.
            version: _,
            partitions: _,
            copies: _,
            workers: _,
            coordinators: _,
            horizon: _,
            placement: _,
            replicas: _,
            stashed_history: _,
            people: _,
            viewpoint: _,
            search_path: _,
        } = self;
        Belongings {
            owner: access.schemas.owners.get(&table.id).cloned(),
            retention: table.retention.clone(),
            reckoning: reckonings.get(&table.id).cloned(),
        }
    }

    /// What a `table` gets, which is that version brought back under its name.
    ///
    /// A retention and an owner are settings, and belong to no version: they stay as the name has them, or last had. The
    /// retention's count follows from the rows, and so is the version's.
    pub fn belongings_after(&self, revert: &Revert, to: TableVersion, table: &Table) -> Belongings {
        let Some(timeline) = self.past.of(to.table_id) else { return Belongings::default() };
        let present = self.tables.get(&table.name);
        let as_dropped = |it: &Timeline| it.dropped.as_deref().cloned();
        let kept = present.map(|it| self.belongings_of(it));
        if revert.is_of_format_18 {
            return as_dropped(timeline).or(kept).unwrap_or_default();
        }
        let Belongings { owner, reckoning, .. } = kept.or_else(|| as_dropped(timeline)).unwrap_or_default();
        let last_bearer = present.cloned().or_else(|| self.past.as_last_dropped(&table.name));
        let retention = match last_bearer.filter(|it| it.id != to.table_id) {
            // A retention that was set for one column says nothing of another.
            Some(other) => {
                let [its, own] = [&*other, table].map(|it| it.time_field().map(Field::name));
                other.retention.clone().filter(|_| its == own)
            }
            None => present.map_or_else(|| as_dropped(timeline)?.retention, |it| it.retention.clone()),
        };
        let is_undrop = present.is_none() && timeline.is_last(to.version);
        Belongings {
            owner,
            retention,
            reckoning: if is_undrop { reckoning } else { timeline.reckoning_at(to.version).cloned() },
        }
    }
}

impl Past {
    /// The table that was last dropped under this name, with its retention.
    fn as_last_dropped(&self, name: &str) -> Option<Arc<Table>> {
        let (id, timeline) = self.last_dropped(name)?;
        let table = timeline.table_at(timeline.earlier.back()?.made.version, id)?;
        Some(Arc::new(Table { retention: timeline.dropped.as_ref()?.retention.clone(), ..table }))
    }
}
