//! Copying the segments that have left their tables, for as long as an undo, a resumed query or an earlier version may need them.
//!
//! The catalog does not record where these go. They are put on their partition's homes, which is where an undo has them kept,
//! or on the next in line for a home that cannot take them. The sweep spares any copy of a file that the history has.

use std::time::{Duration, Instant};

use ballpark_catalog::{KeptFile, Located, Snapshot, Worker};
use itertools::Itertools;

use super::Steward;
use super::repair::{LEAST_CHARGE_BYTES, Repairs, View, by_receiver};
use crate::copies::{Fleet, Keep, Verify, home_partition};

/// A feed leaves tens of thousands of such files. While all have their copies, the next look at them waits so long for each.
const REST_FOR_A_FILE: Duration = Duration::from_micros(200);

/// What a look has found in order. Any news of a worker ends it at once.
pub(super) struct Rest {
    until: Instant,
    /// When each had started, and whether it was retiring, was silent, and had been asked for its files since.
    workers: Vec<(u64, bool, bool, bool)>,
}

/// One copy that is to be made.
pub struct Spare {
    from: Located,
    to: String,
    bytes: u64,
}

impl<F: Fleet> Steward<'_, F> {
    /// Those that need not wait for the `repairs`, the most urgent first. All are added to the status.
    pub fn plan_spares(&self, repairs: &mut Repairs) -> Vec<Spare> {
        let history = self.fleet.catalog().referenced();
        let (snapshot, survey, now) = (history.latest(), self.survey.lock(), self.fleet.now());
        let workers = Vec::from_iter(snapshot.workers.values().map(|worker| {
            let seen = survey.workers.get(&worker.name);
            let is_surveyed = seen.is_some_and(|it| it.version >= worker.joined);
            (worker.joined, worker.retiring, seen.is_some_and(|it| it.is_silent()), is_surveyed)
        }));
        let mut rest = self.rest.lock();
        rest.take_if(|rest| now >= rest.until || rest.workers != workers);
        if rest.is_some() {
            return Vec::new();
        }
        let (unlisted, view) = (survey.spares(), View::new(snapshot, &survey, now, self.options.away_after));
        let spares_of = |KeptFile { stored, table, .. }: KeptFile, sources: &[&String]| {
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
        let silent = survey.workers.iter().filter(|(_, seen)| seen.is_silent()).collect_vec();
        let (mut due, mut files, mut in_order) = (Vec::new(), 0, 0);
        for file in history.kept_files() {
            files += 1;
            let sources = survey.holders_of(&file, &unlisted);
            let is_awaited = history.contains(&file.stored.info.id);
            if view.are_enough(&if is_awaited { sources.clone() } else { staying(&sources, snapshot) }) {
                in_order += 1;
                continue;
            }
            if sources.is_empty() {
                let may_return = silent.iter().any(|(name, seen)| seen.may_have(name, &file));
                let status = &mut repairs.status;
                *(if may_return { &mut status.short_segments } else { &mut status.lost_earlier_files }) += 1;
                continue;
            }
            // It is short whether or not a copy can be made now.
            let (safety, is_short) = (view.spread_of(&sources), !view.are_enough(&sources));
            let spares = spares_of(file, &sources);
            repairs.status.short_segments += u64::from(is_short);
            repairs.status.bytes_to_copy += spares.iter().map(|spare| spare.bytes).sum::<u64>();
            due.push(((safety, is_short), spares));
        }
        *rest = (in_order == files).then(|| Rest { until: now + REST_FOR_A_FILE * files, workers });
        let by_danger = due.into_iter().into_group_map().into_iter().sorted_by_key(|(danger, _)| danger.0);
        let urgent = by_danger.filter(|&((safety, is_short), _)| repairs.can_wait_for(safety, is_short));
        urgent.flat_map(|(_, spares)| spares).flatten().collect()
    }

    /// Sends each worker a second's worth. Returns whether any copy was made.
    pub async fn make_spares(&self, spares: Vec<Spare>) -> bool {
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
        by_receiver(making).await.contains(&true)
    }

    async fn make_spare(&self, Spare { from, to, .. }: Spare, snapshot: &Snapshot) -> bool {
        let (Some(worker), id) = (snapshot.workers.get(&to), from.id) else { return false };
        let keep = Keep { segments: vec![from], verify: Verify::Nothing, is_optional: true };
        let is_kept = self.ask_to_keep(worker, id, &keep).await;
        if is_kept && let Some(seen) = self.survey.lock().workers.get_mut(&to) {
            seen.note_spare(id, self.fleet.now());
        }
        is_kept
    }
}

/// A retiring worker waits for the history's files to expire, but not for those of earlier versions. Its copies of these do not count.
pub(super) fn staying<'a>(names: &[&'a String], snapshot: &Snapshot) -> Vec<&'a String> {
    let stays = |name: &&String| snapshot.workers.get(*name).is_some_and(|worker| !worker.retiring);
    names.iter().copied().filter(stays).collect()
}
