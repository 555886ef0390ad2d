//! What becomes of each part of a table's state when a version is brought back.
//!
//! docs/versions.md has the same as a table, with what the other changes do. The patterns here name every field and have no
//! `..`, so a new part does not compile until it is decided.

use serde::{Deserialize, Serialize};

use super::{Action, Past, Revert, TableVersion, Timeline};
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

    /// Of a time column that a retention can go by.
    fn time_name(&self) -> Option<&String> {
        let field = self.schema.field(self.time_column?);
        field.data_type().is_temporal().then(|| field.name())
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
    /// A retention and an owner are settings, and belong to no version: they stay as the name has them, or as it was dropped. The
    /// retention's count follows from the rows, and so is the version's.
    pub fn belongings_after(&self, revert: &Revert, to: TableVersion, table: &Table) -> Belongings {
        let Some(timeline) = self.past.of(to.table_id) else { return Belongings::default() };
        let present = self.tables.get(&table.name);
        let as_dropped = |it: &Timeline| it.dropped.as_deref().cloned();
        let kept = present.map(|it| self.belongings_of(it));
        if revert.is_of_format_18 {
            return as_dropped(timeline).or(kept).unwrap_or_default();
        }
        let Belongings { owner, retention, reckoning } =
            kept.or_else(|| as_dropped(timeline)).unwrap_or_default();
        let holds = match present {
            None if timeline.is_last(to.version) => return Belongings { owner, retention, reckoning },
            // Whoever gave its successor another retention has ended this one. The other may be meant for other rows.
            None => {
                self.past.successors(timeline, &table.name).all(|it| it.retention() == retention.as_ref())
            }
            // A retention that was set for one column says nothing of another.
            Some(other) => other.id == to.table_id || other.time_name() == table.time_name(),
        };
        let reckoning = timeline.reckoning_at(to.version).cloned();
        Belongings { owner, retention: retention.filter(|_| holds), reckoning }
    }
}

impl Timeline {
    /// The one that it has, or had when it was dropped.
    pub fn retention(&self) -> Option<&Retention> {
        let dropped = self.dropped.as_ref().map(|it| &it.retention);
        self.present.as_ref().map(|it| &it.retention).or(dropped)?.as_ref()
    }
}

impl Past {
    /// The tables that have had this name since one was dropped.
    fn successors<'a>(&'a self, dropped: &'a Timeline, name: &'a str) -> impl Iterator<Item = &'a Timeline> {
        self.timelines().filter(move |it| {
            let since = it.events().take_while(|event| event.version >= dropped.last.version);
            since.filter(|event| event.action != Action::Drop).any(|event| it.name_at(event.version) == name)
        })
    }
}
