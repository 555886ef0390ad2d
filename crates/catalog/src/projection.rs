//! Projections: further copies of some of a table's columns, laid out for the queries that read them.
//!
//! A projection has exactly one row for each row of its table. That row may also carry columns of its *partners*: the
//! one row, if there is any, that it joins in each of some other tables. Those tables are its *sources* too.
//!
//! It is derived data, and knows which of its sources' segments it has yet to take in. While any is *pending*, no query
//! reads it. A [`Refresh`] takes some in. A small load brings its own, in the same entry, so that the projection is never
//! behind. So does a [`Deletion`], if the projection can tell which rows it is of. Any other correction empties the
//! projections of its table, which are then built again.
//!
//! Its rows lie in an ordinary [`Table`], which is copied, repaired and compacted like any other. But that table is not
//! among [`Snapshot::tables`], so no statement can name it.

use std::collections::HashSet;
use std::sync::Arc;

use arrow_schema::{DataType, Field, Schema};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::SegmentId;
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::rules::{durable, not_swept};
use crate::{Definition, Placed, Snapshot, Table};

/// A source, and the name of one of its columns. Source 0 is the table, and source `n + 1` is that of join `n`.
pub type SourceColumn = (usize, String);

/// What a projection holds, and how that is laid out.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProjectionDefinition {
    pub table: String,
    /// Each comes after its parent.
    pub joins: Vec<Prejoin>,
    pub columns: Vec<SourceColumn>,
    /// Without one, its rows are dealt at random, which makes the best samples.
    pub shard_key: Option<SourceColumn>,
    /// Its segments are cut by ranges of this column, as a table's are by time.
    pub cluster_by: Option<SourceColumn>,
}

/// A left join on columns that are unique in `table`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prejoin {
    /// A source.
    pub parent: usize,
    pub table: String,
    /// The parent's column, and then the table's. Sorted.
    pub keys: Vec<(String, String)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Projection {
    pub name: String,
    pub definition: ProjectionDefinition,
    /// Why the cluster made it. `None` if an admin did.
    pub reason: Option<String>,
    /// Its id is the version at which it was last empty.
    pub stored: Arc<Table>,
    /// For each source.
    pub pending: Vec<OrdSet<SegmentId>>,
    /// The version of its last refresh.
    pub refreshed: u64,
    /// A join whose key has turned out to repeat. It stays empty until a correction gives it another chance.
    pub broken_join: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProjectionChange {
    Create {
        name: String,
        definition: ProjectionDefinition,
        reason: Option<String>,
    },
    Drop {
        name: String,
    },
    Refresh(Refresh),
    /// Empties the projection whose stored table has this id.
    Restart {
        name: String,
        id: u64,
        broken_join: Option<usize>,
    },
}

/// Some pending segments, taken in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refresh {
    pub name: String,
    /// [`Projection::refreshed`] as it was. Refreshes must see each other's rows, so they land one at a time.
    pub basis: u64,
    pub begun: u64,
    /// For each source.
    pub covered: Vec<Vec<SegmentId>>,
    /// Its own segments in which a row has gained a partner. All their rows are among those added.
    pub removed: Vec<SegmentId>,
    pub added: Vec<Placed>,
}

/// The rows that a correction deletes from a table, deleted from its projection too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deletion {
    pub name: String,
    /// Of its stored table.
    pub id: u64,
    pub begun: u64,
    pub removed: Vec<SegmentId>,
    pub added: Vec<Placed>,
}

impl ProjectionDefinition {
    /// All of a table, with each segment's rows in a random order.
    pub fn dealt(table: String) -> Self {
        Self { table, joins: Vec::new(), columns: Vec::new(), shard_key: None, cluster_by: None }
    }

    /// Such a projection stores nothing in the catalog, since workers [deal](ballpark_storage::Segment::dealt) the
    /// table's own segments. So it is always current.
    pub fn is_dealt(&self) -> bool {
        self.columns.is_empty()
    }

    /// The name of each source's table.
    pub fn sources(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.table).chain(self.joins.iter().map(|join| &join.table))
    }

    /// The stored column that is 1 if a row has a partner in this join, and otherwise 0.
    pub fn matched_column(&self, join: usize) -> usize {
        self.columns.len() + join
    }

    /// The stored columns with the parent's side of this join's keys. They are NULL but in the rows that may yet gain
    /// a partner, which can be joined again by them.
    pub fn key_columns(&self, join: usize) -> std::ops::Range<usize> {
        let before: usize = self.joins[..join].iter().map(|join| join.keys.len()).sum();
        let first = self.matched_column(self.joins.len()) + before;
        first..first + self.joins[join].keys.len()
    }

    /// The columns that it is joined, sharded and clustered by, each with its source.
    fn keys(&self) -> impl Iterator<Item = (usize, &String)> {
        let joined = (1..).zip(&self.joins).flat_map(|(source, join)| {
            join.keys.iter().flat_map(move |(outer, inner)| [(join.parent, outer), (source, inner)])
        });
        joined.chain(self.shard_key.iter().chain(&self.cluster_by).map(|(source, column)| (*source, column)))
    }

    pub fn position(&self, column: &SourceColumn) -> Option<usize> {
        self.columns.iter().position(|held| held == column)
    }

    /// The table that would hold its rows. It fails unless every table and column that it names is there.
    pub fn stored(&self, name: &str, snapshot: &Snapshot) -> Result<Definition> {
        let tables = self.sources().map(|table| snapshot.table(table)).collect::<Result<Vec<_>>>()?;
        let type_of = |source: usize, column: &str| match tables[source].schema.field_with_name(column) {
            Ok(field) => Ok(field.data_type().clone()),
            Err(_) => {
                Err(Error::user(Code::UnknownColumn, format!("{} has no {column}", tables[source].name)))
            }
        };
        let mut types: Vec<_> =
            self.columns.iter().map(|(source, column)| type_of(*source, column)).collect::<Result<_>>()?;
        types.extend(self.joins.iter().map(|_| DataType::Int8));
        for (source, join) in (1..).zip(&self.joins) {
            for (outer, inner) in &join.keys {
                type_of(source, inner)?;
                types.push(type_of(join.parent, outer)?);
            }
        }
        let fields = types.into_iter().enumerate().map(|(at, of)| Field::new(format!("c{at}"), of, true));
        Ok(Definition {
            name: format!("projection {name}"),
            schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())),
            shard_key: self.shard_key.as_ref().and_then(|column| self.position(column)),
            time_column: self.cluster_by.as_ref().and_then(|column| self.position(column)),
        })
    }
}

impl Projection {
    /// With no rows, at the snapshot's version. `None` if a column that it needs is gone.
    fn new(
        name: String,
        definition: ProjectionDefinition,
        reason: Option<String>,
        broken_join: Option<usize>,
        snapshot: &Snapshot,
    ) -> Option<Self> {
        let stored = Arc::new(Table::new(snapshot.version, definition.stored(&name, snapshot).ok()?));
        let pending = |table: &String| {
            let segments = snapshot.tables[table]
                .segments
                .iter()
                .filter(|_| broken_join.is_none() && !definition.is_dealt());
            segments.map(|stored| stored.info.id).collect()
        };
        let pending = definition.sources().map(pending).collect();
        Some(Self { name, definition, reason, stored, pending, refreshed: snapshot.version, broken_join })
    }

    /// Whether it stores a row for each of its table's, though perhaps not yet with its partners.
    pub fn has_all_rows(&self) -> bool {
        self.broken_join.is_none() && self.pending[0].is_empty() && !self.definition.is_dealt()
    }

    /// Whether it has just the rows that its sources do.
    pub fn is_current(&self) -> bool {
        self.broken_join.is_none() && self.pending.iter().all(OrdSet::is_empty)
    }
}

impl ProjectionChange {
    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        match self {
            Self::Create { name, .. } if now.projections.contains_key(name) => {
                Err(Error::user(Code::TableExists, format!("projection {name} already exists")))
            }
            Self::Create { name, definition, .. } => now.require_unused(&definition.stored(name, now)?.name),
            Self::Drop { name } => now.projection(name).map(drop),
            Self::Refresh(refresh) => refresh.check(now),
            Self::Restart { name, id, .. } if now.projection(name)?.stored.id != *id => Err(conflict(name)),
            Self::Restart { .. } => Ok(()),
        }
    }
}

impl Refresh {
    /// Whether it can land on this snapshot.
    pub fn check(&self, now: &Snapshot) -> Result<()> {
        let projection = now.projections.get(&self.name).filter(|it| it.refreshed == self.basis);
        let projection = projection.ok_or_else(|| conflict(&self.name))?;
        let are_pending =
            |(covered, pending): (&Vec<_>, &OrdSet<_>)| covered.iter().all(|id| pending.contains(id));
        let rows_of = |ids: &[SegmentId], table: &Table| {
            ids.iter().map(|&id| Some(table.segments.get(id)?.live_rows())).sum::<Option<u64>>()
        };
        let new = rows_of(&self.covered[0], now.table(&projection.definition.table)?);
        let rows = new.zip(rows_of(&self.removed, &projection.stored)).map(|(new, again)| new + again);
        let rows = rows.filter(|_| self.covered.iter().zip(&projection.pending).all(are_pending));
        let rows = rows.ok_or_else(|| conflict(&self.name))?;
        if self.added.iter().map(|placed| placed.info.stored_rows).sum::<u64>() != rows {
            return Err(Error::bug(format!("a refresh of {} does not have its {rows} rows", self.name)));
        }
        not_swept(now, self.begun)?;
        durable(now, &self.added)
    }
}

impl Deletion {
    /// Fails only if another attempt would spare the projection.
    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        match now.projections.get(&self.name).filter(|it| it.stored.id == self.id) {
            Some(it) if !it.stored.is(self.id, &self.removed) => Err(conflict(&self.name)),
            Some(_) => not_swept(now, self.begun),
            None => Ok(()),
        }
    }

    /// What the projection is to become, unless it must be built again. `mark` is the correction's.
    pub(crate) fn applied(&self, now: &Snapshot, mark: u64) -> Option<Projection> {
        let before = now.projections.get(&self.name).filter(|it| it.stored.id == self.id)?;
        if !before.has_all_rows() || durable(now, &self.added).is_err() {
            return None;
        }
        let removed: HashSet<_> = self.removed.iter().collect();
        let kept = before.stored.segments.iter().filter(|it| !removed.contains(&it.info.id)).cloned();
        let mut stored = Table::new(self.id, before.stored.definition());
        stored.append(kept.chain(now.stored(&self.added)).collect());
        stored.last_loads[0] = mark;
        Some(Projection { stored: stored.into(), refreshed: now.version, ..Projection::clone(before) })
    }
}

fn conflict(name: &str) -> Error {
    Error::transient(Code::Conflict, format!("projection {name} was changed meanwhile"))
}

impl Snapshot {
    pub fn projection(&self, name: &str) -> Result<&Arc<Projection>> {
        self.projections.get(name).ok_or_else(|| {
            Error::user(
                Code::UnknownTable,
                format!("there is no projection {name}; SHOW PROJECTIONS lists them"),
            )
        })
    }

    /// The names of those that have it as a source.
    pub fn projections_of(&self, table: &str) -> Vec<String> {
        let reading = self.projections.values().filter(|it| it.definition.sources().any(|it| it == table));
        reading.map(|projection| projection.name.clone()).collect()
    }

    /// Whether some projection has yet to take the segment in. It is seldom compacted until then.
    pub fn is_pending(&self, segment: SegmentId) -> bool {
        self.awaiting(segment).next().is_some()
    }

    /// Whether such a projection has taken others in. One that has not loses nothing by beginning again.
    pub fn is_awaited_by_a_build(&self, segment: SegmentId) -> bool {
        self.awaiting(segment).any(|projection| projection.refreshed != projection.stored.id)
    }

    fn awaiting(&self, segment: SegmentId) -> impl Iterator<Item = &Arc<Projection>> {
        self.projections
            .values()
            .filter(move |it| it.pending.iter().any(|pending| pending.contains(&segment)))
    }

    /// After a compaction has taken these segments.
    pub(crate) fn restart_projections_awaiting(&mut self, segments: &[SegmentId]) {
        let names =
            segments.iter().flat_map(|&id| self.awaiting(id)).map(|projection| projection.name.clone());
        HashSet::<_>::from_iter(names).iter().for_each(|name| self.restart(name, None));
    }

    pub(crate) fn change_projection(&mut self, change: &ProjectionChange) {
        match change {
            ProjectionChange::Create { name, definition, reason } => {
                let new = Projection::new(name.clone(), definition.clone(), reason.clone(), None, self);
                self.projections.extend(new.map(|new| (name.clone(), Arc::new(new))));
            }
            ProjectionChange::Drop { name } => drop(self.projections.remove(name)),
            ProjectionChange::Refresh(refresh) => self.refresh(refresh),
            ProjectionChange::Restart { name, broken_join, .. } => self.restart(name, *broken_join),
        }
    }

    /// One that came with a load may have been overtaken. The load is then in the table, and pending.
    pub(crate) fn refresh(&mut self, refresh: &Refresh) {
        if refresh.check(self).is_err() {
            return;
        }
        let (added, version) = (self.stored(&refresh.added), self.version);
        let projection = Arc::make_mut(&mut self.projections[&refresh.name]);
        for (covered, pending) in refresh.covered.iter().zip(&mut projection.pending) {
            covered.iter().for_each(|id| _ = pending.remove(id));
        }
        projection.refreshed = version;
        let stored = Arc::make_mut(&mut projection.stored);
        if !refresh.removed.is_empty() {
            refresh.removed.iter().for_each(|&id| stored.segments.remove(id));
            stored.last_loads = Default::default();
        }
        stored.append(added);
    }

    pub(crate) fn mark_pending(&mut self, table: &str, segments: &[SegmentId]) {
        for name in self.projections_of(table) {
            let Projection { definition, pending, broken_join, .. } =
                Arc::make_mut(&mut self.projections[&name]);
            for (source, pending) in definition.sources().zip(pending) {
                if source == table && broken_join.is_none() && !definition.is_dealt() {
                    pending.extend(segments.iter().copied());
                }
            }
        }
    }

    /// After the table's rows or columns have changed, or it is gone.
    pub(crate) fn restart_projections_of(&mut self, table: &str) {
        self.projections_of(table).iter().for_each(|name| self.restart(name, None));
    }

    /// Drops those that are joined, sharded or clustered by a column which is about to become one of another kind. They
    /// might never be built again, and would keep their sources from being compacted.
    pub(crate) fn drop_projections_keyed_by_changes(&mut self, old: &Table, new: &Definition) {
        let changes = |column: &String| {
            let [old, new] =
                [&old.schema, &new.schema].map(|it| it.field_with_name(column).ok().map(Field::data_type));
            old != new && ![old, new].iter().all(|of| of.is_some_and(DataType::is_signed_integer))
        };
        for name in self.projections_of(&old.name) {
            let definition = &self.projections[&name].definition;
            let sources: Vec<_> = definition.sources().collect();
            if definition.keys().any(|(source, column)| *sources[source] == old.name && changes(column)) {
                self.projections.remove(&name);
            }
        }
    }

    fn restart(&mut self, name: &str, broken_join: Option<usize>) {
        let definition = self.projections.get(name).map(|it| &it.definition);
        if definition.is_some_and(|it| it.is_dealt() && self.tables.contains_key(&it.table)) {
            return;
        }
        let Some(Projection { name, definition, reason, .. }) =
            self.projections.remove(name).map(Arc::unwrap_or_clone)
        else {
            return;
        };
        let empty = Projection::new(name.clone(), definition, reason, broken_join, self);
        self.projections.extend(empty.map(|empty| (name, Arc::new(empty))));
    }
}
