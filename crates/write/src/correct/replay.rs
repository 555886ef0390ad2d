//! Working out a table without one of its loads, when the merges that took that load in cannot be unwound.
//!
//! That is so once a correction has rewritten a merged segment, if only for another load's row. Nor can replaced rows just be put
//! back after a correction. So this begins with the
//! table as it was before the load, adds the later loads' own segments, and makes each later correction again.
//!
//! An UPDATE to `random()` cannot be made again. So it puts the rows that it changes in segments of their own, and counts as
//! a deletion of those rows and a load of these segments.
//!
//! An expiry is made again from an earlier day, if only the load had, or led to, the day that it counted back from.

use std::collections::HashMap;
use std::sync::Arc;

use ballpark_catalog::{History, Placed, Revision, Snapshot, Stored, Table};
use ballpark_error::Result;
use ballpark_plan::Rewrite;
use ballpark_replication::Replication;
use ballpark_replication::ingest::{Build, Delivery};
use ballpark_storage::{SegmentId, SegmentVersion};

use super::recount::Reckoned;
use super::rewriting::builds;
use super::undo::{Segments, last_seen, too_late};
use crate::Writes;
use crate::amend::{EXPIRY, Search, counted_from, split_expiry};

/// Each coordinator has it in memory for as long as history is kept.
const MOST_RECORDED_BYTES: usize = 1 << 20;
/// While rows may come back, which would be lost for good without it. It has room for the longest SQL.
const MOST_NEEDED_BYTES: usize = 16 << 20;

/// Begins the record of a deletion and the segments that take its rows' place. No `Rewrite` begins so, and an earlier
/// release therefore takes it for one that cannot be made again.
const WITH_SEGMENTS: [u8; 10] = [0xff; 10];

/// What the catalog keeps of a rewrite. `apart` has the rows that it changed, if it would give other values the next time.
pub(super) fn record(
    rewrite: &Rewrite,
    apart: Vec<SegmentId>,
    counted_from: Option<i64>,
    may_get_rows_back: bool,
) -> Vec<u8> {
    let record = match rewrite.condition {
        _ if let Some(day) = counted_from => postcard::to_stdvec(&(EXPIRY, day, rewrite)).ok(),
        _ if rewrite.is_repeatable() => postcard::to_stdvec(rewrite).ok(),
        Some(_) => postcard::to_stdvec(&(WITH_SEGMENTS, rewrite.deletion(), apart)).ok(),
        None => None,
    };
    let most = if may_get_rows_back { MOST_NEEDED_BYTES } else { MOST_RECORDED_BYTES };
    record.filter(|record| record.len() <= most).unwrap_or_default()
}

struct Recorded {
    rewrite: Rewrite,
    /// What the rows that it deletes became.
    apart: Option<Vec<SegmentId>>,
}

/// Fails if the revision cannot be made again without the load.
fn recorded(revision: &Revision) -> Result<Option<Recorded>> {
    let read = |record: &[u8]| match record.strip_prefix(&WITH_SEGMENTS) {
        Some(rest) => {
            postcard::from_bytes(rest).map(|(rewrite, apart)| Recorded { rewrite, apart: Some(apart) })
        }
        None => {
            let record = split_expiry(record).map_or(record, |(_, rest)| rest);
            postcard::from_bytes(record).map(|rewrite| Recorded { rewrite, apart: None })
        }
    };
    let recorded = revision.rewrite.as_deref().map(read).transpose();
    match recorded
        .map_err(|_| too_late("its rows, or others that lay with them, have been corrected since"))?
    {
        Some(it) if it.rewrite.alters_columns() => Err(too_late("its rows have been corrected since")),
        recorded => Ok(recorded),
    }
}

/// Whether it is a load that took the place of whatever the table had.
pub(super) fn replaces_all_rows(revision: &Revision) -> bool {
    revision.load_id.is_some() && empties_the_table(revision)
}

pub(super) fn empties_the_table(revision: &Revision) -> bool {
    matches!(recorded(revision), Ok(Some(it)) if it.rewrite.condition.is_none() && it.rewrite.deletes())
}

/// It outlasts an attempt, so that the next has only what has come since.
#[derive(Default)]
pub(super) struct Replay<'a> {
    /// The version that it started from, and those of the revisions that have been made again.
    done: Vec<u64>,
    segments: Segments,
    /// From where the last expiry that was counted anew has counted.
    pub reckoned: Option<Reckoned>,
    /// They keep the sweep from what they have built.
    deliveries: Vec<Delivery<'a, Replication>>,
}

/// The load that is to be left out.
pub(super) struct Without<'a> {
    pub load: &'a Revision,
    /// A version from before it, the table's segments then, and the other revisions since.
    pub start: u64,
    pub before: &'a Segments,
    pub others: &'a [Arc<Revision>],
    /// The versions of the expiries to whose days undone loads may have led, each with the reckoning from before those.
    pub unfounded: &'a HashMap<u64, Reckoned>,
}

impl Writes {
    /// Returns the segments that the table would have.
    pub(super) async fn replay<'a>(
        &'a self,
        replay: &mut Replay<'a>,
        Without { load, start, before, others, unfounded }: Without<'_>,
        table: &Table,
        history: &History,
        now: &Arc<Snapshot>,
    ) -> Result<Segments> {
        let versions: Vec<_> = [start].into_iter().chain(others.iter().map(|it| it.version)).collect();
        if replay.done.is_empty() || !versions.starts_with(&replay.done) {
            (replay.done, replay.segments, replay.reckoned) = (vec![start], before.clone(), None);
        }
        let own = self.as_brought(table, load.version, &load.loaded, history).await?;
        let own = self.with_segments(table, &own, history, now).await;
        let waiting = &others[replay.done.len() - 1..];
        let rewrites: Vec<_> = waiting.iter().map(|revision| recorded(revision)).collect::<Result<_>>()?;
        for (revision, mut rewrite) in waiting.iter().zip(rewrites) {
            let (counted_from, mut reckoned) = (counted_from(revision), replay.reckoned.clone());
            if let Some(day) = counted_from {
                let rest = self.with_segments(table, &replay.segments, history, now).await;
                let from = unfounded.get(&revision.version).map(|from| reckoned.as_ref().unwrap_or(from));
                if from.is_some() || !self.has_row_of(&rest, day, now).await? {
                    let (reached, recounted) =
                        self.recounted((revision, day), from.cloned(), &rest, now).await?;
                    rewrite = recounted.map(|rewrite| Recorded { rewrite, apart: None });
                    reckoned = Some(reached);
                }
            }
            if let Some(Recorded { rewrite, apart }) = rewrite {
                // Columns may have been renamed since.
                let rewrite = Rewrite { schema: table.schema.clone(), ..rewrite };
                let delivery = self.delivery(table.definition());
                let examine = async |rows: &Arc<Table>| {
                    let mut search = Search::by_rewrite(table, &rewrite)?;
                    search.look(rows, now, &delivery).await.map(|_| search)
                };
                if revision.version > load.version
                    && counted_from.is_none()
                    && examine(&own).await?.count() > 0
                {
                    return Err(too_late("its rows have been corrected since"));
                }
                let rest = self.with_segments(table, &replay.segments, history, now).await;
                let hit = examine(&rest).await?;
                let changed = self
                    .as_brought(table, revision.version, apart.as_deref().unwrap_or_default(), history)
                    .await?;
                if apart.is_some()
                    && hit.count() != changed.values().map(|stored| stored.live_rows()).sum::<u64>()
                {
                    return Err(too_late("rows that it would bring back have missed an UPDATE to random()"));
                }
                // The table's own segments have these very rows, and would make every key look twice as hot.
                let alone = |build| Build { earlier: Vec::new(), ..build };
                let builds = builds(&hit, &rewrite, &rest, now, &delivery);
                delivery.build_all(builds.into_iter().map(alone).collect()).await?;
                hit.found().values().for_each(|found| _ = replay.segments.remove(&found.stored.version()));
                replay.segments.extend(delivery.placed().into_iter().map(stored));
                replay.segments.extend(changed);
                replay.deliveries.push(delivery);
            }
            replay
                .segments
                .extend(self.as_brought(table, revision.version, &revision.loaded, history).await?);
            replay.reckoned = reckoned;
            replay.done.push(revision.version);
        }
        Ok(replay.segments.clone())
    }

    /// Repair goes on copying segments that have left the table, and the catalog does not say where to.
    pub(super) async fn with_segments(
        &self,
        table: &Table,
        segments: &Segments,
        history: &History,
        now: &Arc<Snapshot>,
    ) -> Arc<Table> {
        let located = self.locate(segments.values().map(|it| last_seen(it, history)).collect(), now).await;
        Arc::new(Table { segments: located.into_iter().collect(), ..table.clone() })
    }
}

fn stored(Placed { info, copies }: Placed) -> (SegmentVersion, Arc<Stored>) {
    let stored = Stored::new(info, copies.into_iter().map(|copy| copy.worker).collect());
    (stored.version(), Arc::new(stored))
}
