//! Committing a compaction while rows go on being deleted.
//!
//! The catalog takes new segments only for the very versions of the old ones that it has. Building again whenever one has
//! lost a row would never end under a steady feed. So the builders say where the *late* deletions lie in the new
//! segments, and those enter the catalog with a mask. Only that last step, of some milliseconds, races with the writers.
//! If it loses, it claims its segments for that long, as a writer does.

use std::collections::HashMap;
use std::sync::Arc;

use ballpark_catalog::{Change, LocatedSegment, Replacement, Snapshot, Stored, Table};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{DeletedRows, SegmentId};
use futures::future::try_join_all;
use itertools::Itertools;

use super::Steward;
use crate::copies::Fleet;
use crate::ingest::{Delivery, FindLateDeletions};

const ATTEMPTS: usize = 20;

/// By the id of each segment that has lost rows since it was read: its present entry, or `None` if it has lost them all.
type Changed<'a> = HashMap<SegmentId, Option<&'a Arc<Stored>>>;

impl<F: Fleet> Steward<'_, F> {
    /// Swaps segments of a `table`, as it was at version `since`, for those that the delivery has built of them.
    pub(super) async fn replace(
        &self,
        delivery: &Delivery<'_, F>,
        (table, since): (&Table, u64),
        inputs: &[&Arc<Stored>],
    ) -> Result<()> {
        let confirm = || async {
            let confirmed = self.fleet.latest().await?;
            let added = delivery.confirm(&confirmed).await?;
            self.require_as_many_zones(inputs.iter().map(|input| &***input), &added, &confirmed)?;
            Ok::<_, Error>((confirmed.version, added))
        };
        let (mut begun, mut added) = confirm().await?;
        let (mut claimant, mut refusal) =
            (self.claimant.map(|claimant| claimant(table.id).of_compaction()), None);
        for _ in 0..ATTEMPTS {
            if let Some(claimant) = &mut claimant {
                let segments = inputs.iter().map(|input| input.info.id).collect();
                claimant.set_rows(DeletedRows::default(), segments, since);
                claimant.set_new_segments(added.iter().map(|placed| &placed.info));
                claimant.begin_attempt().await;
                claimant.take_turn().await;
            }
            let now = self.fleet.latest().await?;
            let changed = self.changed(inputs, (table, since), &now)?;
            let present = |input: &&Arc<Stored>| match changed.get(&input.info.id) {
                Some(stored) => stored.map(|stored| stored.version()),
                None => Some(input.version()),
            };
            let removed = inputs.iter().filter_map(present).collect_vec();
            match refusal {
                _ if removed.is_empty() => return Ok(()),
                // It was not refused for any deletion, so another attempt would fare no better.
                Some((offered, error)) if offered == removed => return Err(error),
                _ => {}
            }
            delivery.forget_masks();
            delivery.deliver_masks(&self.late_deletions(delivery, &changed, &now).await?).await?;
            let replacement = Replacement {
                table_id: table.id,
                schema: Some(table.schema.clone()),
                begun,
                removed: removed.clone(),
                added: added.clone(),
                masks: delivery.masks(),
            };
            match delivery.commit(Change::Replace(replacement)).await {
                Err(error) if error.code == Code::Conflict => {
                    claimant.iter_mut().try_for_each(|claimant| claimant.has_lost(error.clone()))?;
                    refusal = Some((removed, error));
                }
                // A sweep has passed while it raced with the writers.
                Err(error) if error.code == Code::Swept => (begun, added) = confirm().await?,
                Ok(_) if !changed.is_empty() => {
                    tracing::info!(
                        table = table.name,
                        segments = changed.len(),
                        "carried late deletions over"
                    );
                    return Ok(());
                }
                outcome => return outcome.map(drop),
            }
        }
        Err(Error::transient(Code::Conflict, "the segments to replace kept losing rows"))
    }

    /// Whyever a segment has left its table, its rows must not come back with the new ones. If another compaction has taken
    /// it, this one is not worth keeping. A projection's segments have no masks.
    fn changed<'a>(
        &self,
        inputs: &[&Arc<Stored>],
        (table, since): (&Table, u64),
        now: &'a Snapshot,
    ) -> Result<Changed<'a>> {
        let Some(present) = now.tables.values().find(|it| it.id == table.id && it.name == table.name) else {
            return Ok(Changed::new());
        };
        let each = inputs.iter().map(|input| (input, present.segments.get(input.info.id)));
        let changed = each.filter(|(input, stored)| stored.is_none_or(|it| it.version() != input.version()));
        let changed: Changed = changed.map(|(input, stored)| (input.info.id, stored)).collect();
        let swaps = self.fleet.catalog().swaps(since + 1..=now.version);
        let compacted =
            swaps.iter().filter(|(_, swap)| swap.has_same_rows).flat_map(|(_, swap)| &swap.removed);
        let may_have_been = self.fleet.catalog().oldest() > since && changed.values().any(Option::is_none);
        if may_have_been || compacted.into_iter().any(|id| changed.contains_key(id)) {
            return Err(Error::transient(
                Code::Conflict,
                "another compaction may have taken some of the segments",
            ));
        }
        Ok(changed)
    }

    async fn late_deletions(
        &self,
        delivery: &Delivery<'_, F>,
        changed: &Changed<'_>,
        now: &Snapshot,
    ) -> Result<DeletedRows> {
        let ask = |(builder, (built, inputs)): (String, (Vec<_>, Vec<_>))| async move {
            let inputs = inputs.into_iter().unique().filter_map(|id| Some((id, changed.get(&id)?)));
            let (changed, gone) =
                inputs.map(|(id, it)| it.map(|it| LocatedSegment::of(it, now)).ok_or(id)).partition_result();
            let builder = now.workers.get(&builder);
            let builder = builder
                .ok_or_else(|| Error::transient(Code::Unreachable, "a builder has left the cluster"))?;
            self.fleet.call(builder, &FindLateDeletions { built, changed, gone }).await
        };
        let asked =
            delivery.by_builder(|input| changed.contains_key(input)).into_iter().map(ask).collect_vec();
        let mut late = DeletedRows::default();
        for found in try_join_all(asked).await? {
            found.iter().for_each(|(segment, rows)| late.add(segment, rows));
        }
        Ok(late)
    }
}
