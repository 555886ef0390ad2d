//! Rewriting a file never leaves its rows in fewer zones.
//!
//! While all zones but one are down, new files can only go to that one. A user's write has no better choice. But the rows of
//! a compaction are safe as they are, and would be lost with that zone though the old files lay whole in another.

use ballpark_catalog::{Placed, Snapshot, Stored, Worker};
use ballpark_error::{Code, Error, Result};
use itertools::Itertools;

use super::Steward;
use super::repair::View;
use crate::copies::Fleet;

impl<F: Fleet> Steward<'_, F> {
    /// It only spares the work of a rewrite that [`require_as_many_zones`] would refuse.
    pub(super) fn can_rewrite(&self, file: &Stored, view: &View, snapshot: &Snapshot) -> bool {
        let answers = |worker: &&Worker| !self.fleet.is_silent(worker);
        let holders = || workers(&file.holders, snapshot);
        view.is_reachable(file)
            && (!spans_zones(holders())
                || spans_zones(holders().filter(answers))
                || spans_zones(snapshot.workers.values().filter(answers)))
    }
}

pub(super) fn require_as_many_zones<'a>(
    old: impl IntoIterator<Item = &'a Stored>,
    new: impl IntoIterator<Item = &'a Placed>,
    snapshot: &Snapshot,
) -> Result<()> {
    let is_spread =
        |file: &Placed| spans_zones(workers(file.copies.iter().map(|copy| &copy.worker), snapshot));
    let was_spread = |file: &Stored| spans_zones(workers(&file.holders, snapshot));
    match new.into_iter().all(is_spread) || !old.into_iter().any(was_spread) {
        true => Ok(()),
        false => Err(Error::transient(Code::TooFewCopies, "rows that are in two zones would be left in one")),
    }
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
