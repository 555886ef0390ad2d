//! One step of a refresh. It is put as SQL over chosen segments, for the exact-only path. But where every partner is sharded
//! by a key of its join, the new rows are [joined by lookups](super::join), which no skew can slow.
//!
//! 1. **Check** that the partners' new rows repeat no key. If one does, a row could have two partners, and the join is broken.
//! 2. **Find** the projection's segments in which a row that had no partner has one among those new rows.
//! 3. **Join** the table's pending rows, and those segments' waiting ones, to all the partners, and build the result.
//!
//! A row *waits* if one of its joins has a key but no partner. Only such rows keep their keys in the projection.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use ballpark_catalog::{
    Projection, ProjectionChange, ProjectionDefinition, Refresh, Snapshot, Stored, Table,
};
use ballpark_error::{Error, Result};
use ballpark_plan::ExactPlan;
use ballpark_replication::Replication;
use ballpark_replication::ingest::{Delivery, Destination};
use futures::future::{try_join, try_join_all};
use itertools::Itertools;

use super::join::Joins;
use crate::Layouts;

type Segments = Vec<Arc<Stored>>;

/// Of its own table.
pub(super) fn pending_rows(projection: &Projection, snapshot: &Snapshot) -> u64 {
    rows(&pending(projection, 0, snapshot))
}

fn pending(projection: &Projection, source: usize, snapshot: &Snapshot) -> Segments {
    let table = projection.definition.sources().nth(source).and_then(|name| snapshot.tables.get(name));
    projection.pending[source].iter().filter_map(|&id| table?.segments.get(id).cloned()).collect()
}

fn rows(segments: &Segments) -> u64 {
    segments.iter().map(|stored| stored.live_rows()).sum()
}

impl Layouts {
    /// Builds the next step, and returns the change that would commit it. `then` is `now`, or what that is about to become.
    pub(super) async fn step(
        &self,
        projection: &Projection,
        (now, then): (&Snapshot, &Snapshot),
        most_rows: u64,
        delivery: &Delivery<'_, Replication>,
    ) -> Result<ProjectionChange> {
        let step = Step::new(projection, then, most_rows)?;
        let ask = async |plan: Result<Option<ExactPlan>>| match plan? {
            Some(plan) => self.run_exactly(&plan, now).await.map(Some),
            None => Ok(None),
        };
        let joins = 0..projection.definition.joins.len();
        let (repeats, gains) = tokio::try_join!(
            try_join_all(joins.clone().map(|join| ask(step.repeated_keys(join))).collect_vec()),
            try_join_all(joins.map(|join| ask(step.gaining_segments(join))).collect_vec()),
        )?;
        if let Some(join) = repeats.iter().position(|found| found.iter().any(|it| it.num_rows() > 0)) {
            return Ok(super::restart(projection, Some(join)));
        }
        tracing::debug!(projection.name, rows = rows(&step.new[0]), "refreshing");
        let again = step.named_by(gains.iter().flatten());
        let joins = Joins::new(step.definition, &step.sources, then);
        let queries = step.rows(joins.is_none(), &again)?;
        let to = Destination::new(projection.stored.definition(), rows(&step.new[0]) + rows(&again), now);
        let looked_up = async {
            let Some(joins) = joins else { return Ok(Vec::new()) };
            self.join_segments((joins, &step.new[0]), now, &to).await
        };
        let spooling = async {
            Ok(try_join(looked_up, self.select(&queries, now, &to)).await.map(<[_; 2]>::from)?.concat())
        };
        self.build_spooled(spooling, &to, now, delivery).await?;

        let snapshot = self.catalog.latest().await?;
        let ids = |segments: &Segments| segments.iter().map(|stored| stored.info.id).collect();
        Ok(ProjectionChange::Refresh(Refresh {
            name: projection.name.clone(),
            basis: projection.refreshed,
            begun: snapshot.version,
            covered: step.new.iter().map(ids).collect(),
            removed: ids(&again),
            added: delivery.confirm(&snapshot).await?,
        }))
    }
}

/// In its SQL, source `n` is the table `tn`, and a table's columns are `c0`, `c1` and so on.
struct Step<'a> {
    definition: &'a ProjectionDefinition,
    stored: &'a Table,
    snapshot: &'a Snapshot,
    sources: Vec<&'a Table>,
    /// For each source, the pending segments that it takes in: some of the table's, and all of the partners'.
    new: Vec<Segments>,
}

impl<'a> Step<'a> {
    fn new(projection: &'a Projection, snapshot: &'a Snapshot, most_rows: u64) -> Result<Self> {
        let Projection { definition, stored, .. } = projection;
        let sources: Vec<&Table> =
            definition.sources().map(|name| Ok::<_, Error>(&**snapshot.table(name)?)).try_collect()?;
        let mut new = (0..sources.len()).map(|source| pending(projection, source, snapshot)).collect_vec();
        // Small loads wait to be compacted. The rest go in order of time, which keeps the new segments' bands narrow.
        let time = |stored: &Stored| sources[0].time_column.and_then(|at| stored.info.columns.of(at).range);
        new[0].sort_by_key(|stored| (stored.info.partition.is_some(), time(stored)));
        let (all, mut taken) = (rows(&new[0]), 0);
        let even_share = all.div_ceil(all.div_ceil(most_rows.max(1)).max(1));
        let is_due = |stored: &&Arc<Stored>| {
            taken += stored.live_rows();
            taken - stored.live_rows() < even_share
        };
        new[0] = new[0].iter().take_while(is_due).cloned().collect();
        Ok(Self { definition, stored, snapshot, sources, new })
    }

    fn column(&self, source: usize, name: &str) -> String {
        let at =
            self.sources[source].schema.index_of(name).expect("a projection has only columns that exist");
        format!("t{source}.c{at}")
    }

    /// The partner's side of a join's keys.
    fn inner_keys(&self, join: usize) -> Vec<String> {
        self.definition.joins[join].keys.iter().map(|(_, inner)| self.column(join + 1, inner)).collect()
    }

    /// Gives a row if a new one of the partner's rows shares its key with any other.
    fn repeated_keys(&self, join: usize) -> Result<Option<ExactPlan>> {
        let (source, keys) = (join + 1, self.inner_keys(join));
        let (table, new, name) = (self.sources[source], &self.new[source], format!("t{source}"));
        if new.is_empty() {
            return Ok(None);
        }
        let is_new =
            keys.iter().map(|key| format!("{} = {key}", key.replacen(&name, "added", 1))).join(" AND ");
        let condition = match new.len() == table.segments.len() {
            true => keys.iter().map(|key| format!("{key} IS NOT NULL")).join(" AND "),
            false => format!("EXISTS (SELECT 1 FROM added WHERE {is_new})"),
        };
        let sql = format!(
            "SELECT 1 FROM {name} WHERE {condition} GROUP BY {} HAVING COUNT(*) > 1 LIMIT 1",
            keys.join(", ")
        );
        self.plan(&sql, [renamed(table, &name), part(table, "added", new)]).map(Some)
    }

    /// Gives the projection's segments that have a row whose partner is among the new ones.
    fn gaining_segments(&self, join: usize) -> Result<Option<ExactPlan>> {
        let (source, stored_keys) = (join + 1, self.definition.key_columns(join));
        let has_keys = |it: &&Arc<Stored>| it.info.columns.of(stored_keys.start).nulls < it.info.stored_rows;
        let waiting = self.stored.segments.iter().filter(has_keys);
        let waiting: Segments =
            waiting.take_while(|_| !self.new[source].is_empty()).map(with_room_for_id).collect();
        if waiting.is_empty() {
            return Ok(None);
        }
        let mut held = part(self.stored, "held", &waiting);
        let id = Arc::new(Field::new("segment", DataType::Int64, true));
        held.schema = Schema::new([&held.schema.fields()[..], &[id]].concat()).into();
        held.distinct.push(Default::default());
        let keys =
            self.inner_keys(join).into_iter().zip(stored_keys).map(|(key, at)| format!("{key} = held.c{at}"));
        let sql = format!(
            "SELECT DISTINCT segment FROM held WHERE c{} = 0 AND EXISTS (SELECT 1 FROM t{source} WHERE {})",
            self.definition.matched_column(join),
            keys.format(" AND "),
        );
        self.plan(&sql, [held, part(self.sources[source], &format!("t{source}"), &self.new[source])])
            .map(Some)
    }

    fn named_by<'b>(&self, answers: impl Iterator<Item = &'b RecordBatch>) -> Segments {
        let ids = answers.flat_map(|rows| rows.column(0).as_primitive::<Int64Type>().values()).counts();
        self.stored.segments.iter().filter(|it| ids.contains_key(&it.info.id.low_bits())).cloned().collect()
    }

    /// The queries that together give all the rows of the segments that are built `again`, and perhaps the new ones.
    fn rows(&self, with_new: bool, again: &Segments) -> Result<Vec<ExactPlan>> {
        let partners =
            || (1..self.sources.len()).map(|source| renamed(self.sources[source], &format!("t{source}")));
        let mut plans = Vec::new();
        if with_new && !self.new[0].is_empty() {
            let sql = self.joined(|name| self.column(0, name));
            plans.push(self.plan(&sql, partners().chain([part(self.sources[0], "t0", &self.new[0])]))?);
        }
        if !again.is_empty() {
            let joins = &self.definition.joins;
            let keys = (0..joins.len()).flat_map(|join| {
                self.definition.key_columns(join).zip(&joins[join].keys).map(move |it| (join, it))
            });
            let waits = keys.clone().map(|(_, (at, _))| format!("t0.c{at} IS NOT NULL")).join(" OR ");
            let held = |name: &str| {
                let as_key = keys.clone().find(|(join, (_, key))| joins[*join].parent == 0 && key.0 == name);
                let at = self.definition.position(&(0, name.into())).or(as_key.map(|(_, (at, _))| at));
                format!("t0.c{}", at.expect("it holds the columns that it was made of"))
            };
            let table = || part(self.stored, "t0", again);
            plans.push(
                self.plan(&format!("{} WHERE {waits}", self.joined(held)), partners().chain([table()]))?,
            );
            plans.push(self.plan(&format!("SELECT * FROM t0 WHERE NOT ({waits})"), [table()])?);
        }
        Ok(plans)
    }

    /// The projection's stored columns, for the rows of a table `t0` whose columns are spelled by `own`.
    fn joined(&self, own: impl Fn(&str) -> String) -> String {
        let column =
            |source: usize, name: &str| if source == 0 { own(name) } else { self.column(source, name) };
        let joins = self.definition.joins.iter().enumerate().map(|(at, join)| {
            (join.keys.iter().map(|(outer, _)| column(join.parent, outer)).collect_vec(), self.inner_keys(at))
        });
        let joins = joins.collect_vec();
        let waits_in = |(outer, inner): &(Vec<String>, Vec<String>)| {
            format!("{} IS NULL AND {} IS NOT NULL", inner[0], outer.join(" IS NOT NULL AND "))
        };
        let waits = joins.iter().map(waits_in).join(" OR ");
        let columns = itertools::chain!(
            self.definition.columns.iter().map(|(source, name)| column(*source, name)),
            joins.iter().map(|(_, inner)| format!("CAST({} IS NOT NULL AS TINYINT)", inner[0])),
            joins.iter().flat_map(|(outer, _)| outer).map(|key| format!("CASE WHEN {waits} THEN {key} END")),
        );
        let tables = (1..).zip(&joins).map(|(source, (outer, inner))| {
            let keys = outer.iter().zip(inner).map(|(outer, inner)| format!("{inner} = {outer}"));
            format!(" LEFT JOIN t{source} ON {}", keys.format(" AND "))
        });
        let columns = columns.enumerate().map(|(at, value)| format!("{value} AS c{at}"));
        format!("SELECT {} FROM t0{}", columns.format(", "), tables.format(""))
    }

    fn plan(&self, sql: &str, tables: impl IntoIterator<Item = Table>) -> Result<ExactPlan> {
        let tables = tables.into_iter().map(|table| (table.name.clone(), Arc::new(table))).collect();
        let snapshot = Snapshot { tables, views: Arc::default(), ..self.snapshot.clone() };
        ballpark_plan::plan_exactly(sql, &snapshot, "its rows are for a projection")
    }
}

/// Its columns lose their logical types, since a projection joins values as they are stored.
fn renamed(table: &Table, name: &str) -> Table {
    let numbered =
        |(at, field): (usize, &Arc<Field>)| Field::new(format!("c{at}"), field.data_type().clone(), true);
    let schema = Schema::new(table.schema.fields().iter().enumerate().map(numbered).collect_vec());
    Table { name: name.into(), schema: schema.into(), ..table.clone() }
}

/// Just these of its segments, with the statistics that they alone have, but for its counts of distinct values.
fn part(table: &Table, name: &str, segments: &Segments) -> Table {
    let mut part = Table::new(table.id, renamed(table, name).definition());
    part.merge_distinct(table);
    part.append(segments.clone());
    part
}

/// A scan fills a column beyond a segment's own with the segment's id.
fn with_room_for_id(stored: &Arc<Stored>) -> Arc<Stored> {
    let mut stored = Stored::clone(stored);
    stored.info.columns =
        stored.info.columns.with_stats(stored.info.columns.each().chain([Default::default()]));
    stored.into()
}
