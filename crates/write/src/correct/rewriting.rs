//! Having workers build new rows from segments, where a correction changes too many to pass through the coordinator.

use std::sync::Arc;

use ballpark_catalog::{LocatedSegment, Snapshot, Stored, Table};
use ballpark_error::Result;
use ballpark_plan::Rewrite;
use ballpark_replication::copies::Fleet;
use ballpark_replication::ingest::{Build, Changed, Delivery, Source};
use itertools::Itertools;

use crate::amend::{Detail, Found, Search};

/// Segments of one partition are rewritten together, up to so many rows.
const REWRITTEN_ROWS: u64 = 4 << 20;

/// Builds what is still missing for the segments of which a search holds no values.
pub(super) async fn rewrite_segments<F: Fleet>(
    search: &Search,
    rewrite: &Rewrite,
    table: &Table,
    snapshot: &Snapshot,
    delivery: &Delivery<'_, F>,
) -> Result<()> {
    delivery.build_all(builds(search, rewrite, table, snapshot, delivery)).await
}

pub(super) fn builds<F: Fleet>(
    search: &Search,
    rewrite: &Rewrite,
    table: &Table,
    snapshot: &Snapshot,
    delivery: &Delivery<'_, F>,
) -> Vec<Build> {
    let is_drawn_at_random = || !rewrite.is_repeatable() && rewrite.condition.is_some();
    let way = |found: &Found| match found.detail {
        Detail::Values => None,
        Detail::Numbers => Some(Changed::Alone),
        Detail::Count if rewrite.deletes() && found.is_all() => None,
        Detail::Count if is_drawn_at_random() => Some(Changed::Apart),
        Detail::Count => Some(Changed::AmongTheRest),
    };
    let done = delivery.inputs();
    let waiting = search.found().iter().filter(|(id, _)| !done.contains(id));
    let waiting = waiting.filter_map(|(id, found)| {
        let stored = table.segments.get(*id)?;
        Some(((stored.info.partition, way(found)?), stored))
    });
    let mut builds = Vec::new();
    for ((partition, changed), segments) in waiting.into_group_map() {
        // A build looks at the segments that stay, to see which keys are hot. Those must have the same columns.
        let same_keys =
            table.segments.iter().filter(|it| it.info.partition.is_none_or(|it| Some(it) == partition));
        let replaced = match rewrite.condition {
            _ if changed == Changed::Alone => Vec::new(),
            Some(_) => segments.iter().map(|stored| stored.info.id).collect_vec(),
            None => same_keys.map(|stored| stored.info.id).collect(),
        };
        let mut rows = 0;
        let fills_build = |stored: &&Arc<Stored>| {
            rows = Some(rows + stored.live_rows()).filter(|&rows| rows < REWRITTEN_ROWS).unwrap_or(0);
            rows == 0
        };
        builds.extend(segments.split_inclusive(fills_build).map(|together| {
            let segments = together.iter().map(|stored| LocatedSegment::of(stored, snapshot)).collect();
            let order = delivery.order(partition, Source::Segments(segments), &replaced);
            Build { rewrite: Some(rewrite.clone()), changed, ..order }
        }));
    }
    builds
}
