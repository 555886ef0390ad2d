//! Telling the earlier workers of those who join, while the replica set is every host.
//!
//! A catalog that is rolled back to before a joining asks only the earlier workers. So the joining is mirrored on a write quorum of
//! them if it can be, and no later change is acknowledged until at least one has it: a cold start waits for them all.

use std::collections::HashSet;
use std::sync::Arc;

use ballpark_catalog::{Snapshot, Worker};
use ballpark_error::{Code, Error, Result};

use super::waits::names_of;
use crate::Metastore;

impl Metastore {
    /// The snapshots before the joinings that no earlier worker is known to have. Until a first change has been acknowledged,
    /// workers come and go freely.
    pub fn before_untold_joinings(&self) -> Vec<Arc<Snapshot>> {
        let marks = self.marks.get();
        if marks.acknowledged == 0 || marks.cluster != self.catalog.cluster() {
            return Vec::new();
        }
        self.before_joinings(marks.acknowledged)
    }

    pub(super) fn before_joinings(&self, since: u64) -> Vec<Arc<Snapshot>> {
        let mut earlier = self.catalog.before_workers_joined(since);
        earlier.retain(|before| before.replicas.spans_all_hosts());
        earlier
    }
}

/// Fails if none of the workers that were there `before` can be told. To retire one is the operator's word that it will not be
/// back, and a catalog that lists it would wait for it.
pub(super) fn require_an_earlier_worker(
    before: &Snapshot,
    now: &Snapshot,
    can: impl Fn(&Worker) -> bool,
) -> Result<()> {
    let earlier: Vec<_> = before.workers.values().filter(|it| !it.retiring).collect();
    let is_down = |then: &&Worker| now.workers.get(&then.name).is_some_and(|it| !it.retiring && !can(it));
    if earlier.is_empty() || !earlier.iter().all(is_down) {
        return Ok(());
    }
    let message = format!(
        "no earlier worker knows of those that have joined; start one of {}, or retire them if they are gone for good",
        names_of(&earlier)
    );
    Err(Error::transient(Code::TooFewCopies, message))
}

/// Adds workers that were there `before`, until the witnesses have enough of their hosts. Says whether they do.
pub(super) fn add_earlier_workers<'s>(
    witnesses: &mut Vec<&'s Worker>,
    before: &Snapshot,
    now: &'s Snapshot,
    can: impl Fn(&Worker) -> bool,
) -> bool {
    let host_then =
        |worker: &Worker| before.workers.get(&worker.name).filter(|it| !it.retiring).map(|it| &it.host);
    let mut hosts: HashSet<_> = witnesses.iter().filter_map(|witness| host_then(witness)).collect();
    for worker in before.workers.keys().filter_map(|name| now.workers.get(name)) {
        if hosts.len() >= before.hosts_needed() {
            break;
        }
        if host_then(worker).is_some_and(|host| can(worker) && hosts.insert(host)) {
            witnesses.push(worker);
        }
    }
    before.workers.is_empty() || hosts.len() >= before.hosts_needed()
}
