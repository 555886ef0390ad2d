//! Copying the segments that have left their tables, for as long as an undo, a resumed query or an earlier version may need them.
//!
//! The catalog does not record where these go. They are put on their partition's homes, which is where an undo has them kept,
//! or on the next in line for a home that cannot take them. The sweep spares any copy of a file that the history has.

use ballpark_catalog::{Located, Snapshot, Stored, Worker};
use ballpark_storage::SegmentId;
use itertools::Itertools;

use super::repair::{LEAST_CHARGE_BYTES, by_receiver};
use super::{Steward, UpkeepStatus};
use crate::copies::{Fleet, Keep, Verify, home_partition};

/// One copy that is to be made.
pub struct Spare {
    from: Located,
    to: String,
    bytes: u64,
}

impl<F: Fleet> Steward<'_, F> {
    /// Adds them to the status. Projections are left out, since nothing brings those back.
    pub fn plan_spares(&self, status: &mut UpkeepStatus) -> Vec<Spare> {
        let history = self.fleet.catalog().referenced();
        let (snapshot, survey, now) = (history.latest(), self.survey.lock(), self.fleet.now());
        let (unlisted, wanted) = (survey.spares(), snapshot.homes_among(0, |_| true).len());
        let hosts = |names: &[&String]| {
            names.iter().filter_map(|name| snapshot.workers.get(*name)).map(|it| &it.host).unique().count()
        };
        let spares_of = |stored: &Stored, table: &str, sources: &[&String]| {
            let seen = |worker: &Worker| survey.workers.get(&worker.name);
            let can_have = |worker: &Worker| {
                seen(worker).is_some_and(|it| {
                    let can_take =
                        it.intake.is_open(now) && it.room.is_none_or(|room| room >= stored.info.bytes);
                    (can_take || sources.contains(&&worker.name)) && !it.is_away(now, self.options.away_after)
                })
            };
            let is_due = |home: &&Worker| {
                !sources.contains(&&home.name) && seen(home).is_some_and(|it| !it.is_silent())
            };
            let partition = home_partition(table, stored.info.partition, snapshot.partitions);
            let spare = |home: &Worker| Spare {
                from: Located::on(stored.info.id, sources.iter().copied(), snapshot),
                to: home.name.clone(),
                bytes: stored.info.bytes,
            };
            snapshot.homes_among(partition, can_have).into_iter().filter(is_due).map(spare).collect_vec()
        };
        let mut spares = Vec::new();
        let is_short = |id: &SegmentId| unlisted.get(id).is_none_or(|sources| hosts(sources) < wanted);
        for (stored, table, last) in history.departed(is_short) {
            let id = stored.info.id;
            let mut sources = unlisted.get(&id).cloned().unwrap_or_default();
            // An inventory from before it left shows it as listed.
            let still_has = |name: &&String| {
                let seen = survey.workers.get(*name).filter(|seen| seen.version <= last);
                seen.is_some_and(|seen| !seen.is_silent() && !seen.missing.contains(&id))
            };
            sources.extend(stored.holders.iter().filter(still_has));
            if hosts(&sources) >= wanted {
                continue;
            }
            // It is short whether or not a copy can be made now, unless it is lost for good.
            let may_return = |name: &String| survey.workers.get(name).is_some_and(|seen| seen.is_silent());
            status.short_segments += u64::from(!sources.is_empty() || stored.holders.iter().any(may_return));
            if !sources.is_empty() {
                spares.extend(spares_of(stored, &table.name, &sources));
            }
        }
        // A retiring worker does not wait for these to expire, so its copies do not count.
        let stays = |name: &&String| snapshot.workers.get(*name).is_some_and(|worker| !worker.retiring);
        for (id, (stored, table)) in snapshot.past.files() {
            if let Some(sources) = unlisted.get(&id)
                && hosts(&sources.iter().copied().filter(stays).collect_vec()) < wanted
                && !history.contains(&id)
            {
                spares.extend(spares_of(stored, table, sources));
            }
        }
        status.bytes_to_copy += spares.iter().map(|spare| spare.bytes).sum::<u64>();
        spares
    }

    /// Sends each worker a second's worth.
    pub async fn make_spares(&self, spares: Vec<Spare>) {
        let snapshot = self.fleet.catalog().known();
        let by_worker = spares.into_iter().into_group_map_by(|spare| spare.to.clone()).into_values();
        let due = by_worker.flat_map(|spares| {
            spares.into_iter().scan(0, |sent, spare| {
                let has_time = *sent < self.options.bytes_per_second;
                *sent += spare.bytes.max(LEAST_CHARGE_BYTES);
                has_time.then_some(spare)
            })
        });
        let making = due.map(|spare| (spare.to.clone(), self.make_spare(spare, &snapshot))).collect();
        by_receiver(making).await;
    }

    async fn make_spare(&self, Spare { from, to, .. }: Spare, snapshot: &Snapshot) {
        let (Some(worker), id) = (snapshot.workers.get(&to), from.id) else { return };
        let keep = Keep { segments: vec![from], verify: Verify::Nothing, is_optional: true };
        if self.ask_to_keep(worker, id, &keep).await
            && let Some(seen) = self.survey.lock().workers.get_mut(&to)
        {
            seen.note_spare(id, self.fleet.now());
        }
    }
}
