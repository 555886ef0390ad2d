//! Rewriting a file never leaves its rows in fewer zones.
//!
//! While all zones but one are down, new files can only go to that one. A user's write has no better choice. But the rows of
//! a compaction are safe as they are, and would be lost with that zone though the old files lay whole in another.
//!
//! The catalog does not say which files those are. Repair stops listing the copies of a zone that stays away, and a table that
//! is brought back lists only the holders that answer. So every file is taken to be in two zones, unless this leader has seen
//! it appear during the outage.

use std::collections::HashSet;

use ballpark_catalog::{Placed, Snapshot, Stored, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::SegmentId;
use itertools::Itertools;

use super::Steward;
use super::repair::View;
use crate::Replication;
use crate::copies::Fleet;

/// While only one of several zones answers: all the files that there were when that was found.
#[derive(Default)]
pub(super) struct Outage(Option<HashSet<SegmentId>>);

impl Outage {
    fn may_be_spread(&self, file: &Stored, snapshot: &Snapshot) -> bool {
        let is_older = self.0.as_ref().is_none_or(|older| older.contains(&file.info.id));
        is_older && has_zones(snapshot) || spans_zones(workers(&file.holders, snapshot))
    }
}

impl<F: Fleet> Steward<'_, F> {
    /// After each survey, and so before repair acts on it.
    pub(super) fn note_outage(&self) {
        let history = self.fleet.catalog().referenced();
        let (snapshot, survey) = (history.latest(), self.survey.lock());
        let answering = survey.workers.iter().filter(|(_, seen)| !seen.is_silent()).map(|(name, _)| name);
        let Outage(older) = &mut *self.outage.lock();
        if !has_zones(snapshot) || spans_zones(workers(answering, snapshot)) {
            *older = None;
        } else if older.is_none() {
            let files = snapshot.segments().chain(history.kept_files().map(|file| file.stored));
            *older = Some(files.map(|file| file.info.id).collect());
        }
    }

    /// It only spares the work of a rewrite that [`Self::require_as_many_zones`] would refuse.
    pub(super) fn can_rewrite(&self, file: &Stored, view: &View, snapshot: &Snapshot) -> bool {
        let answers = |worker: &&Worker| !self.fleet.is_silent(worker);
        view.is_reachable(file)
            && (spans_zones(workers(&file.holders, snapshot).filter(answers))
                || !self.outage.lock().may_be_spread(file, snapshot)
                || spans_zones(workers(snapshot.workers.keys(), snapshot).filter(answers)))
    }

    pub(super) fn require_as_many_zones<'a>(
        &self,
        old: impl IntoIterator<Item = &'a Stored>,
        new: impl IntoIterator<Item = &'a Placed>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let is_spread =
            |file: &Placed| spans_zones(workers(file.copies.iter().map(|copy| &copy.worker), snapshot));
        let was_spread = |file: &Stored| self.outage.lock().may_be_spread(file, snapshot);
        match new.into_iter().all(is_spread) || !old.into_iter().any(was_spread) {
            true => Ok(()),
            false => {
                Err(Error::transient(Code::TooFewCopies, "rows that are in two zones would be left in one"))
            }
        }
    }
}

impl Replication {
    /// Whether new files can go to only one zone, though they belong in two.
    pub fn is_down_to_one_zone(&self) -> bool {
        let snapshot = self.catalog.known();
        let answering = workers(snapshot.workers.keys(), &snapshot).filter(|it| !self.is_silent(it));
        has_zones(&snapshot) && !spans_zones(answering)
    }
}

/// Whether files belong in two.
fn has_zones(snapshot: &Snapshot) -> bool {
    snapshot.copies > 1 && spans_zones(workers(snapshot.workers.keys(), snapshot))
}

/// Those that are being retired do not count, since the rows are leaving them anyway.
fn workers<'a>(
    names: impl IntoIterator<Item = &'a String>,
    snapshot: &'a Snapshot,
) -> impl Iterator<Item = &'a Worker> {
    names.into_iter().filter_map(|name| snapshot.workers.get(name)).filter(|worker| !worker.retiring)
}

fn spans_zones<'a>(workers: impl Iterator<Item = &'a Worker>) -> bool {
    !workers.map(Worker::failure_domain).all_equal()
}
