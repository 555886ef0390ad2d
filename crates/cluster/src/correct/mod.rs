//! Corrections: DELETE, UPDATE, ALTER TABLE, replacing rows with a load, undoing a load, and retention.
//!
//! 1. **Examine.** A holder of each segment counts the rows that match, unless the statistics tell already.
//! 2. **Rewrite.** Segments with some are built again, and delivered like a load. One that loses every row is just dropped.
//! 3. **Commit** the swap, as one change. The catalog refuses it if the table has had a load or a correction since step 1,
//!    or if a compaction has taken one of the segments. Then all three steps are repeated, for the new segments only.
//!
//! So a correction takes effect at one instant, on exactly the rows that the table has then. It holds up loads only once they
//! have overtaken several of its `attempts`.
//! A DELETE is made of the table's projections too, in the same steps, if they can tell which rows it is of.

mod attempts;
mod files;
mod jumps;
mod recount;
mod replay;
mod retention;
mod undo;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::AsArray;
use ballpark_catalog::{Change, Correction, Deletion, Publication, Snapshot, Stored, Table};
use ballpark_error::{Error, Result};
use ballpark_plan::{CorrectionPlan, Rewrite};
use ballpark_storage::{Rows, SegmentId};
use ballpark_transport::{Request, Router};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use self::attempts::Attempts;
pub(crate) use self::retention::NewestDays;
use crate::copies::{Fleet, blocking, with};
use crate::load::{Build, Delivery, Source, stretches};
use crate::query::until;
use crate::{Caller, Cancellation, Coordinator, Draft, Located, WorkerNode};

const EXAMINED_AT_ONCE: usize = 64;
/// Segments of one partition are rewritten together, up to so many rows.
const REWRITTEN_ROWS: u64 = 4 << 20;

/// What else the same change does.
#[derive(Default)]
pub(crate) struct Besides {
    pub publication: Option<Publication>,
    pub forgets_files: bool,
    /// What a retention went by, and the day that it counted back from. The rows are deleted only if that still holds.
    pub expired: Option<(retention::Expiry, i64)>,
    /// Whether the client that asked is in reach. Nothing is examined or rewritten while it is not.
    pub has_client: Option<HasClient>,
    pub cancellation: Cancellation,
    /// Whose statement it is. What their transaction has added is corrected too, and committed in the same entry.
    pub writer: Option<Caller>,
    /// It fails unless just so many rows match.
    pub promised_rows: Option<u64>,
}

pub(crate) type HasClient = Arc<dyn Fn() -> bool + Send + Sync>;

/// What the attempts so far have done to one table.
struct Correcting<'a> {
    plan: CorrectionPlan,
    delivery: Delivery<'a, Coordinator>,
    matches: HashMap<SegmentId, u64>,
}

impl Correcting<'_> {
    /// The table as it now is.
    fn table_in<'s>(&self, snapshot: &'s Snapshot) -> Result<&'s Arc<Table>> {
        let planned = &self.plan.table;
        let table = snapshot.stored_table(&planned.name);
        let table = table.filter(|now| now.id == planned.id && now.definition() == planned.definition());
        table.ok_or_else(|| Error::user("table_changed", "the table was dropped or altered meanwhile"))
    }
}

impl Coordinator {
    /// Returns how many rows matched, once the change is as safe as an acknowledged load.
    pub(crate) async fn correct(&self, plan: &CorrectionPlan, besides: Besides) -> Result<u64> {
        let correcting = |plan| self.correcting(plan);
        let known = self.catalog.known();
        let keeps_columns = plan.becomes.schema == plan.table.schema;
        let projections = known.projections.iter().filter(|(_, it)| keeps_columns && it.has_all_rows());
        let projections =
            projections.filter_map(|(name, it)| Some((name, correcting(plan.for_projection(it)?))));
        let (mut own, mut projections) = (correcting(plan.clone()), projections.collect_vec());
        let mut attempts = Attempts::new(plan.table.id);
        let outcome = async {
            loop {
                match self.attempt_correction(&mut own, &mut projections, &besides, attempts.mark).await {
                    Err(error) => attempts.go_on_after(error, self, &besides.cancellation).await?,
                    done => return done,
                }
            }
        }
        .await;
        attempts.end(self).await;
        own.delivery.clear_away().await;
        outcome
    }

    /// Corrects a table that only this draft has.
    pub(crate) async fn correct_in_draft(&self, draft: &Draft, plan: &CorrectionPlan) -> Result<u64> {
        let mut own = self.correcting(plan.clone());
        let removed = self.rewrite(&mut own, &plan.table, &self.catalog.known()).await?;
        let rows = removed.iter().map(|id| own.matches[id]).sum();
        draft.correct(plan.table.id, &plan.becomes, own.delivery.hand_over(0), &removed);
        self.leave_note().await;
        Ok(rows)
    }

    fn correcting(&self, plan: CorrectionPlan) -> Correcting<'_> {
        let delivery = Delivery::new(self, &self.loads.uncommitted, plan.becomes.clone());
        Correcting { delivery, matches: plan.known_matches.clone(), plan }
    }

    async fn attempt_correction(
        &self,
        own: &mut Correcting<'_>,
        projections: &mut Vec<(&String, Correcting<'_>)>,
        besides: &Besides,
        mark: u64,
    ) -> Result<u64> {
        self.catalog.latest().await?;
        let history = self.catalog.referenced();
        let shared = history.latest().clone();
        let basis = shared.tables.get(&own.plan.table.name).map_or(0, |table| table.last_loads[0]);
        let snapshot = match &besides.writer {
            Some(writer) => writer.with_own_changes(shared)?,
            None => shared,
        };
        let table = own.table_in(&snapshot)?;
        // Of the very version that is examined. An undo may land meanwhile, and only a commit finds that out.
        let may_get_rows_back = undo::may_get_rows_back(&history, table);
        drop(history);
        if let Some((expiry, day)) = &besides.expired
            && !(expiry.holds_for(table) && snapshot.may_count_from(table.id, *day))
        {
            return Ok(0);
        }
        self.require_hosts(&snapshot)?;
        let has_client = || besides.has_client.as_ref().is_none_or(|has_client| has_client());
        let removed = loop {
            tokio::select! {
                removed = self.rewrite(own, table, &snapshot) => break removed?,
                () = until(|| !has_client()) => tracing::info!("its client is out of reach"),
            }
            until(has_client).await;
        };
        let rows = removed.iter().map(|id| own.matches[id]).sum();
        if besides.promised_rows.is_some_and(|promised| promised != rows) {
            let message = "the rows that this batch corrects were changed before its end, so it changed nothing; run it again";
            return Err(Error::user("overtaken", message));
        }
        let changes_nothing =
            rows == 0 && own.plan.becomes == table.definition() && besides.publication.is_none();
        // It is recorded all the same if it may be of rows that an undo brings back. A retention would find those later.
        let is_for_later = own.plan.rewrite.is_some() && besides.expired.is_none() && may_get_rows_back;
        if changes_nothing && !is_for_later {
            // It may have found nothing only because of an earlier attempt, which is not safe yet.
            if besides.expired.is_none() {
                self.witness_load(snapshot.version).await?;
            }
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
        let publication = match &besides.publication {
            Some(publication) => {
                let confirm =
                    || async { self.confirm_staged(publication, &*self.catalog.latest().await?).await };
                Some(own.delivery.patiently(confirm).await?)
            }
            None => None,
        };
        let correction = Correction {
            basis,
            mark,
            table: own.plan.becomes.clone(),
            removed,
            forgotten_files: files.cloned().collect(),
            publication,
            deletions,
            retention: besides.expired.as_ref().and(table.retention.clone()),
            counted_from: besides.expired.as_ref().map(|(_, day)| *day),
            ..Correction::of(table)
        };
        let (begun, added) = own.delivery.confirm_patiently().await?;
        let counted_from = correction.counted_from;
        let record = |rewrite| {
            replay::record(rewrite, own.delivery.apart_among(&added), counted_from, may_get_rows_back)
        };
        let (correction, rewrite) = (correction.into(), own.plan.rewrite.as_ref().map(record));
        let remembered_files =
            own.plan.rewrite.iter().flat_map(|it| files::after_altering(table, it)).collect();
        let change = Change::Correct { correction, begun, added, remembered_files, rewrite };
        let change = match &besides.writer {
            Some(writer) => self.after_draft(writer, change).await?,
            None => change,
        };
        besides.cancellation.begin_commit()?;
        let version = own.delivery.commit(change).await?;
        besides.writer.iter().filter_map(Caller::draft).for_each(Draft::mark_committed);
        self.witness_load(version).await.map(|()| rows)
    }

    /// How many rows of its table a correction would leave as they are. Nothing is changed.
    pub(crate) async fn count_unmatched(&self, plan: &CorrectionPlan) -> Result<u64> {
        let rewrite = plan.rewrite.as_ref().ok_or_else(|| Error::bug("a correction has no rows to match"))?;
        let delivery = Delivery::new(self, &self.loads.uncommitted, plan.becomes.clone());
        let mut matches = plan.known_matches.clone();
        self.examine(&plan.table, rewrite, &mut matches, &self.catalog.known(), &delivery).await?;
        Ok(plan.table.segments.iter().map(|stored| stored.info.rows - matches[&stored.info.id]).sum())
    }

    async fn delete_from(&self, name: &str, projection: &mut Correcting<'_>) -> Result<Deletion> {
        let snapshot = self.catalog.latest().await?;
        let stored = projection.table_in(&snapshot)?;
        let removed = self.rewrite(projection, stored, &snapshot).await?;
        let added = projection.delivery.confirm(&snapshot).await?;
        Ok(Deletion { name: name.into(), id: stored.id, begun: snapshot.version, removed, added })
    }

    /// Steps 1 and 2. Returns the segments that have a matching row.
    async fn rewrite(
        &self,
        Correcting { plan, delivery, matches }: &mut Correcting<'_>,
        table: &Table,
        snapshot: &Snapshot,
    ) -> Result<Vec<SegmentId>> {
        let Some(rewrite) = &plan.rewrite else { return Ok(Vec::new()) };
        let mut hit = self.examine(table, rewrite, matches, snapshot, delivery).await?;
        // A load may replace some rows, and give all the others new columns.
        if plan.becomes.schema.fields().len() > table.schema.fields().len() {
            hit = table.segments.iter().collect();
        }
        delivery.build_all(builds(&hit, matches, table, rewrite, snapshot, delivery)).await?;
        Ok(hit.iter().map(|stored| stored.info.id).collect())
    }

    /// Step 1. Adds to `matches`, and returns the segments that have some.
    async fn examine<'t>(
        &self,
        table: &'t Table,
        rewrite: &Rewrite,
        matches: &mut HashMap<SegmentId, u64>,
        snapshot: &Snapshot,
        delivery: &Delivery<'_, Self>,
    ) -> Result<Vec<&'t Arc<Stored>>> {
        let unknown = table.segments.iter().filter(|stored| !matches.contains_key(&stored.info.id));
        let counts =
            unknown.map(|stored| self.count_matches(stored, rewrite, snapshot, delivery)).collect_vec();
        matches
            .extend(stream::iter(counts).buffer_unordered(EXAMINED_AT_ONCE).try_collect::<Vec<_>>().await?);
        Ok(table.segments.iter().filter(|stored| matches[&stored.info.id] > 0).collect())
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
        let ask_holders = || async {
            // Holders may come back on other addresses, and copies may move.
            let latest = self.catalog.known();
            let (stored, snapshot) =
                latest.segment(stored.info.id).map_or((stored, snapshot), |it| (it, &latest));
            let request = CountMatches { segment: Located::of(stored, snapshot), rewrite: rewrite.clone() };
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

/// The builds that are still to be made, so that of these segments just those that keep some rows have been rewritten.
fn builds(
    hit: &[&Arc<Stored>],
    matches: &HashMap<SegmentId, u64>,
    table: &Table,
    rewrite: &Rewrite,
    snapshot: &Snapshot,
    delivery: &Delivery<'_, Coordinator>,
) -> Vec<Build> {
    let has_survivors =
        |stored: &&Arc<Stored>| !rewrite.deletes() || matches[&stored.info.id] < stored.info.rows;
    let segments = hit.iter().copied().filter(has_survivors).collect_vec();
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
            let source = Source::Segments(segments);
            Build {
                rewrite: Some(rewrite.clone()),
                keeps_apart: !rewrite.is_repeatable() && rewrite.condition.is_some(),
                ..delivery.order(partition, source, &replaced)
            }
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

    fn wants_a_lease(&self) -> bool {
        true
    }
}

pub(crate) fn worker_routes(router: Router, node: &Arc<WorkerNode>) -> Router {
    let count = with(node, |node, request: CountMatches| async move {
        node.disk.unless_stuck(node.count_matches(request)).await
    });
    router.task(move |request, _| count(request))
}

impl WorkerNode {
    async fn count_matches(self: &Arc<Self>, CountMatches { segment, rewrite }: CountMatches) -> Result<u64> {
        let (id, segment) = (segment.id, self.segment(&segment).await?);
        let condition = rewrite.condition.ok_or_else(|| Error::bug("there is no condition to count by"))?;
        let place = self.builds.place(segment.info()).await;
        let counting = blocking(move || {
            let _place = place;
            ballpark_memory::begin_work();
            let count = |stretch| {
                let mut rows = Rows::new();
                rows.push(&segment, stretch);
                let columns = rows.batch(&rewrite.schema, condition.columns())?.columns().to_vec();
                Ok(condition.evaluate(columns, rows.len())?.as_boolean().true_count() as u64)
            };
            stretches(segment.info(), condition.columns(), 0..segment.info().rows as u32).map(count).sum()
        });
        let matches: Result<u64> = counting.await;
        if matches.as_ref().is_err_and(|error| error.code == "corrupt") {
            self.distrust(&[id]).await;
        }
        matches
    }
}
