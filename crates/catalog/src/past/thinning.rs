//! Which earlier versions to forget.
//!
//! Those that are old enough go first. The rest may take, on the disks and in the catalog, as much as the present tables do,
//! the largest single change, and a little more. So one mistake of any size can be taken back, and no feed makes them grow for ever.
//!
//! Beyond that, the table whose versions cost most is thinned. A version is worth more the longer the time that it alone
//! stands for, the more rows the next change removed, and the more unusual that change was for its table. So the
//! version before somebody's UPDATE outlasts thousands of a feed's.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use ballpark_storage::SegmentId;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::delta::{Cost, USUAL_BYTES};
use super::{Action, Earlier, Timeline};
use crate::{Snapshot, personal_schema_of, tombstones_owner};

/// A day of small writes, one every five seconds, weighs about half of this.
const SPARE_WEIGHT: f64 = 50_000.0;
/// On a small coordinator it is less, so that they take at most one part in this many of its memory.
const SHARE_OF_MEMORY: usize = 8;
const SPARE_BYTES: f64 = (1u64 << 30) as f64;
/// The share of a table's versions that one step of thinning forgets.
const THINNED: f64 = 0.125;

/// By table id, the versions to forget.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forgetting(pub(super) BTreeMap<u64, BTreeSet<u64>>);

/// What the earlier versions may take beyond the present tables and the largest change.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// In the catalog, counted in segments.
    pub weight: f64,
    pub bytes: f64,
}

impl Default for Allowance {
    fn default() -> Self {
        let affordable = (ballpark_memory::total() / SHARE_OF_MEMORY) as f64 / USUAL_BYTES;
        Self { weight: SPARE_WEIGHT.min(affordable), bytes: SPARE_BYTES }
    }
}

/// A version that has ended before the log's checkpoint. The files of any other stay whatever is forgotten.
struct Candidate<'a> {
    table_id: u64,
    timeline: &'a Timeline,
    /// Tables that take each other's place share one, and so do one user's private ones. Deleted keys are on their table's.
    account: &'a str,
    place: usize,
    earlier: &'a Earlier,
    cost: Cost,
}

impl Forgetting {
    pub fn len(&self) -> usize {
        self.0.values().map(BTreeSet::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of<'a>(candidates: impl IntoIterator<Item = &'a Candidate<'a>>) -> Self {
        let mut forgetting = Self::default();
        candidates.into_iter().for_each(|it| forgetting.add(it.table_id, it.earlier));
        forgetting
    }

    fn add(&mut self, table_id: u64, earlier: &Earlier) {
        self.0.entry(table_id).or_default().insert(earlier.made.version);
    }
}

impl Candidate<'_> {
    fn is_of_tombstones(&self) -> bool {
        tombstones_owner(&self.timeline.name).is_some()
    }

    /// The seconds that would have no version if it went. The oldest decides how far back the table reaches, so it goes late.
    fn span(&self) -> f64 {
        let (timeline, place) = (self.timeline, self.place);
        let next = timeline.earlier.get(place + 1).map_or(&timeline.last, |next| &next.made);
        let (from, to) = match place.checked_sub(1) {
            Some(before) => (&timeline.earlier[before].ended, next),
            None => (&self.earlier.made, &timeline.last),
        };
        to.stamp.time.saturating_sub(from.stamp.time).as_secs_f64() + 1.0
    }
}

impl Snapshot {
    /// The versions that had ended by version `old` of the catalog, and those that had by both this `time` and version `timed`.
    pub fn expired_versions(&self, old: u64, (time, timed): (Duration, u64)) -> Forgetting {
        let mut forgetting = Forgetting::default();
        let is_old = |Earlier { made, ended, .. }: &Earlier| {
            ended.version <= old || ended.version <= timed && made.stamp.time.max(ended.stamp.time) <= time
        };
        for (&id, timeline) in &self.past.timelines {
            timeline.earlier.iter().take_while(|it| is_old(it)).for_each(|it| forgetting.add(id, it));
        }
        forgetting
    }

    /// A table's earlier versions that cannot be read without some files, none of which the table itself lists.
    pub fn versions_that_need(&self, table_id: u64, is_lost: impl Fn(SegmentId) -> bool) -> Forgetting {
        let (mut forgetting, mut needy) = (Forgetting::default(), HashSet::new());
        // Deleted keys go only with the versions of their table.
        let timeline = self.past.of(table_id).filter(|it| tombstones_owner(&it.name).is_none());
        for earlier in timeline.iter().flat_map(|it| it.earlier.iter().rev()) {
            earlier.delta.trace_need(&mut needy, &is_lost);
            if !needy.is_empty() {
                forgetting.add(table_id, earlier);
            }
        }
        forgetting
    }

    /// For a disk that is nearly full: the oldest versions, as many as have half of the bytes. Those that one entry has ended go
    /// together, so no table's version outlasts its deleted keys.
    pub fn oldest_versions(&self, checkpoint: u64) -> Forgetting {
        let mut candidates = self.candidates(checkpoint);
        candidates.sort_by_key(|it| it.earlier.ended.version);
        let mut wanted = candidates.iter().map(|it| it.cost.bytes).sum::<f64>() / 2.0;
        let by_entry = candidates.chunk_by(|a, b| a.earlier.ended.version == b.earlier.ended.version);
        let oldest = by_entry.take_while(|ended| {
            let is_wanted = wanted > 0.0;
            wanted -= ended.iter().map(|it| it.cost.bytes).sum::<f64>();
            is_wanted
        });
        Forgetting::of(oldest.flatten())
    }

    /// One step of thinning, or nothing if the versions are within their allowance.
    pub fn surplus_versions(&self, checkpoint: u64, allowance: Allowance) -> Forgetting {
        let candidates = self.candidates(checkpoint);
        let segments: usize = self.tables.values().map(|table| table.segments.len()).sum();
        let bytes: u64 = self.tables.values().map(|table| table.bytes()).sum();
        let account = costliest(&candidates, |cost| cost.weight, segments as f64 + allowance.weight)
            .or_else(|| costliest(&candidates, |cost| cost.bytes, bytes as f64 + allowance.bytes));
        let of_account = candidates.iter().filter(|it| Some(it.account) == account);
        let (tombstones, own): (Vec<_>, Vec<_>) = of_account.partition(|it| it.is_of_tombstones());

        let kind = |it: &Candidate| (it.earlier.ended.stamp.user.clone(), it.earlier.ended.action);
        let alike = own.iter().map(|it| kind(it)).counts();
        let worth =
            |it: &Candidate| it.span() * (1 + it.earlier.ended.removed_rows) as f64 / alike[&kind(it)] as f64;
        let ranked = own.iter().map(|it| (worth(it), *it)).sorted_by(|a, b| a.0.total_cmp(&b.0));
        // A version's worth rises when its neighbour goes.
        let mut taken = HashSet::new();
        let least =
            ranked.take((2.0 * THINNED * own.len() as f64).ceil() as usize).map(|(_, it)| it).filter(|it| {
                let is_taken = |place| taken.contains(&(it.table_id, place));
                !is_taken(it.place + 1)
                    && !is_taken(it.place.wrapping_sub(1))
                    && taken.insert((it.table_id, it.place))
            });
        let mut forgetting = Forgetting::of(least.collect_vec());

        // Deleted keys are needed as they were when each version that stays was made, and when their table was dropped.
        for of_one in tombstones.chunk_by(|a, b| a.table_id == b.table_id) {
            let events = self.possible_owners(of_one[0].timeline).flat_map(Timeline::events);
            let made: BTreeSet<_> = events.map(|it| it.version).collect();
            for Candidate { table_id, earlier, .. } in of_one {
                let is_needed = made.range(earlier.made.version..earlier.ended.version).next().is_some();
                if !is_needed && (own.is_empty() || earlier.ended.action != Action::Drop) {
                    forgetting.add(*table_id, earlier);
                }
            }
        }
        forgetting
    }

    /// Of a table of deleted keys. If that has been dropped, its owner may have been renamed since.
    fn possible_owners<'a>(&'a self, tombstones: &'a Timeline) -> impl Iterator<Item = &'a Timeline> {
        let names: HashSet<_> = tombstones.names().filter_map(tombstones_owner).collect();
        self.past.timelines().filter(move |it| it.names().any(|name| names.contains(name)))
    }

    fn account_of<'a>(&'a self, timeline: &'a Timeline) -> &'a str {
        let name = match tombstones_owner(&timeline.name) {
            Some(owner) if timeline.is_dropped() => {
                let owners =
                    self.possible_owners(timeline).filter(|it| it.began.version <= timeline.began.version);
                owners.max_by_key(|it| it.began.version).map_or(owner, Timeline::name)
            }
            owner => owner.unwrap_or(&timeline.name),
        };
        personal_schema_of(name).unwrap_or(name)
    }

    fn candidates(&self, checkpoint: u64) -> Vec<Candidate<'_>> {
        let each = self.past.timelines.iter().flat_map(|(&table_id, timeline)| {
            let old = timeline.earlier.iter().take_while(move |it| it.ended.version <= checkpoint);
            let account = self.account_of(timeline);
            old.enumerate().map(move |(place, earlier)| Candidate {
                table_id,
                timeline,
                account,
                place,
                earlier,
                cost: earlier.delta.cost(),
            })
        });
        each.collect()
    }
}

/// The account that costs most, if all together cost more than the `limit`. The largest single version is not counted.
fn costliest<'a>(candidates: &'a [Candidate], measure: fn(Cost) -> f64, limit: f64) -> Option<&'a str> {
    let largest = candidates.iter().position_max_by(|a, b| measure(a.cost).total_cmp(&measure(b.cost)))?;
    let mut accounts = BTreeMap::<_, f64>::new();
    for (_, candidate) in candidates.iter().enumerate().filter(|(at, _)| *at != largest) {
        *accounts.entry(candidate.account).or_default() += measure(candidate.cost);
    }
    let is_over = accounts.values().sum::<f64>() > limit;
    accounts.into_iter().filter(|_| is_over).max_by(|a, b| a.1.total_cmp(&b.1)).map(|(account, _)| account)
}
