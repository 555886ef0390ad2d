//! Corrections: DELETE, UPDATE, ALTER TABLE, replacing rows with a load, undoing a load, and retention.
//!
//! 1. **Examine.** A holder of each segment counts the rows that match, unless the statistics tell already.
//! 2. **Rewrite.** Segments with some are built again, and delivered like a load. One that loses every row is just dropped.
//! 3. **Commit** the swap, as one change. The catalog refuses it if the table has had a load or a correction since step 1,
//!    or if a compaction has taken one of the segments. Then all three steps are repeated, for the new segments only.
//!
//! So a correction takes effect at one instant, on exactly the rows that the table has then, and holds up no load.
//! A DELETE is made of the table's projections too, in the same steps, if they can tell which rows it is of.

mod retention;
mod undo;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::AsArray;
use ballpark_catalog::{Correction, Deletion, Publication, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_plan::{CorrectionPlan, Rewrite};
use ballpark_storage::{Rows, SegmentId};
use ballpark_transport::{Request, Router};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::copies::{Fleet, blocking, with};
use crate::load::{Build, Delivery, Source};
use crate::{Coordinator, Located, WorkerNode};

const EXAMINED_AT_ONCE: usize = 64;
const EXAMINED_ROWS: u32 = 1 << 18;
/// Segments of one partition are rewritten together, up to so many rows.
const REWRITTEN_ROWS: u64 = 4 << 20;
/// A later attempt has only what came during the one before, so it takes a flood of loads to use these up.
const ATTEMPTS: usize = 100;

/// What else the same change does.
#[derive(Default)]
pub(crate) struct Besides {
    pub publication: Option<Publication>,
    pub forgets_files: bool,
}

/// What the attempts so far have done to one table.
struct Correcting<'a> {
    plan: CorrectionPlan,
    delivery: Delivery<'a, Coordinator>,
    matches: HashMap<SegmentId, u64>,
}

impl Coordinator {
    /// Returns how many rows matched, once the change is as safe as an acknowledged load.
    pub(crate) async fn correct(&self, plan: &CorrectionPlan, besides: Besides) -> Result<u64> {
        let correcting = |plan: CorrectionPlan| Correcting {
            delivery: Delivery::new(self, &self.loads.uncommitted, plan.becomes.clone()),
            matches: plan.known_matches.clone(),
            plan,
        };
        let known = self.catalog.known();
        let projections = known.projections.iter().filter(|(_, it)| it.has_all_rows());
        let projections =
            projections.filter_map(|(name, it)| Some((name, correcting(plan.for_projection(it)?))));
        let (mut own, mut projections) = (correcting(plan.clone()), projections.collect_vec());
        let mut attempts = 1..ATTEMPTS;
        let outcome = loop {
            match self.attempt_correction(&mut own, &mut projections, &besides).await {
                Err(error)
                    if ["conflict", "swept"].contains(&error.code.as_str()) && attempts.next().is_some() => {}
                outcome => break outcome,
            }
        };
        own.delivery.clear_away().await;
        outcome
    }

    async fn attempt_correction(
        &self,
        own: &mut Correcting<'_>,
        projections: &mut Vec<(&String, Correcting<'_>)>,
        besides: &Besides,
    ) -> Result<u64> {
        let snapshot = self.catalog.latest().await?;
        let (table, removed) = self.rewrite(own, &snapshot).await?;
        let rows = removed.iter().map(|id| own.matches[id]).sum();
        if rows == 0 && own.plan.becomes == table.definition() && besides.publication.is_none() {
            return Ok(0);
        }
        let mut deletions = Vec::new();
        for (name, mut projection) in std::mem::take(projections) {
            match self.delete_from(name, &mut projection).await {
                Ok(deletion) => {
                    deletions.push(deletion);
                    projections.push((name, projection));
                }
                Err(error) => tracing::warn!(name, %error, "a projection will be built again"),
            }
        }
        let files = table.provenance.files.keys().filter(|_| besides.forgets_files);
        let correction = Correction {
            table: own.plan.becomes.clone(),
            removed,
            forgotten_files: files.cloned().collect(),
            publication: besides.publication.clone(),
            deletions,
            ..Correction::of(table)
        };
        self.witness_load(own.delivery.commit_correction(correction).await?).await.map(|()| rows)
    }

    async fn delete_from(&self, name: &str, projection: &mut Correcting<'_>) -> Result<Deletion> {
        let snapshot = self.catalog.latest().await?;
        let (stored, removed) = self.rewrite(projection, &snapshot).await?;
        let added = projection.delivery.confirm(&snapshot).await?;
        Ok(Deletion { name: name.into(), id: stored.id, begun: snapshot.version, removed, added })
    }

    /// Steps 1 and 2. Returns the table as it now is, and its segments that have a matching row.
    async fn rewrite<'s>(
        &self,
        Correcting { plan, delivery, matches }: &mut Correcting<'_>,
        snapshot: &'s Snapshot,
    ) -> Result<(&'s Table, Vec<SegmentId>)> {
        let table = snapshot.stored_table(&plan.table.name);
        let table =
            table.filter(|now| now.id == plan.table.id && now.definition() == plan.table.definition());
        let table = table
            .ok_or_else(|| Error::user("table_changed", "the table was dropped or altered meanwhile"))?;
        let Some(rewrite) = &plan.rewrite else { return Ok((table, Vec::new())) };

        let unknown = table.segments.iter().filter(|stored| !matches.contains_key(&stored.info.id));
        let counts =
            unknown.map(|stored| self.count_matches(stored, rewrite, snapshot, delivery)).collect_vec();
        matches
            .extend(stream::iter(counts).buffer_unordered(EXAMINED_AT_ONCE).try_collect::<Vec<_>>().await?);
        let hit = table.segments.iter().filter(|stored| matches[&stored.info.id] > 0).collect_vec();
        let has_survivors =
            |stored: &&Arc<Stored>| !rewrite.deletes() || matches[&stored.info.id] < stored.info.rows;
        let rewritten = hit.iter().copied().filter(has_survivors).collect_vec();
        delivery.build_all(builds(&rewritten, table, rewrite, snapshot, delivery)).await?;
        Ok((table, hit.iter().map(|stored| stored.info.id).collect()))
    }

    async fn count_matches(
        &self,
        stored: &Stored,
        rewrite: &Rewrite,
        snapshot: &Snapshot,
        delivery: &Delivery<'_, Self>,
    ) -> Result<(SegmentId, u64)> {
        if rewrite.condition.is_none() {
            return Ok((stored.info.id, stored.info.rows));
        }
        let request = CountMatches { segment: Located::of(stored, snapshot), rewrite: rewrite.clone() };
        let ask_holders = || async {
            let mut outcome =
                Err(Error::transient("unreachable", "no copy of some of the rows can be reached"));
            let holders = stored.holders.iter().filter_map(|name| snapshot.workers.get(name));
            for holder in holders.filter(|holder| !self.is_silent(holder)).collect_vec() {
                outcome = self.call(holder, &request).await;
                if !outcome.as_ref().is_err_and(Error::is_transient) {
                    break;
                }
            }
            outcome
        };
        Ok((stored.info.id, delivery.patiently(ask_holders).await?))
    }
}

/// The builds that are still to be made, so that just these segments have been rewritten.
fn builds(
    segments: &[&Arc<Stored>],
    table: &Table,
    rewrite: &Rewrite,
    snapshot: &Snapshot,
    delivery: &Delivery<'_, Coordinator>,
) -> Vec<Build> {
    let done =
        delivery.keep_only_those_from(&segments.iter().map(|stored| stored.info.id).collect::<HashSet<_>>());
    let waiting = segments.iter().filter(|stored| !done.contains(&stored.info.id));
    let mut builds = Vec::new();
    for (partition, segments) in waiting.into_group_map_by(|stored| stored.info.partition) {
        // A build looks at the segments that stay, to see which keys are hot. Those must have the same columns.
        let same_keys =
            table.segments.iter().filter(|it| it.info.partition.is_none_or(|it| Some(it) == partition));
        let replaced = match rewrite.condition {
            Some(_) => segments.iter().map(|stored| stored.info.id).collect_vec(),
            None => same_keys.map(|stored| stored.info.id).collect(),
        };
        let mut rows = 0;
        let fills_build = |stored: &&&Arc<Stored>| {
            rows = Some(rows + stored.info.rows).filter(|&rows| rows < REWRITTEN_ROWS).unwrap_or(0);
            rows == 0
        };
        builds.extend(segments.split_inclusive(fills_build).map(|together| {
            let segments = together.iter().map(|stored| Located::of(stored, snapshot)).collect();
            let source = Source::Segments { segments, rows: together.iter().map(|it| it.info.rows).sum() };
            Build { rewrite: Some(rewrite.clone()), ..delivery.order(partition, source, &replaced) }
        }));
    }
    builds
}

#[derive(Serialize, Deserialize)]
struct CountMatches {
    segment: Located,
    rewrite: Rewrite,
}

impl Request for CountMatches {
    const METHOD: &'static str = "count_matches";
    type Reply = u64;
}

pub(crate) fn worker_routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    router.call(with(node, |node, CountMatches { segment, rewrite }| async move {
        let (id, segment) = (segment.id, node.segment(&segment).await?);
        let condition = rewrite.condition.ok_or_else(|| Error::bug("there is no condition to count by"))?;
        let end = segment.info().rows as u32;
        let count = move |start: u32| {
            let mut rows = Rows::new();
            rows.push(&segment, start..end.min(start + EXAMINED_ROWS));
            let columns = rows.batch(&rewrite.schema, condition.columns())?.columns().to_vec();
            Ok(condition.evaluate(columns, rows.len())?.as_boolean().true_count() as u64)
        };
        let matches = blocking(move || (0..end).step_by(EXAMINED_ROWS as usize).map(count).sum()).await;
        if matches.as_ref().is_err_and(|error| error.code == "corrupt") {
            node.distrust(&[id]).await;
        }
        matches
    }))
}
