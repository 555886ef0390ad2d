//! Which workers are sent a change, and whether they are a write quorum. `hearing` has the reader's side.

use ballpark_catalog::{ReplicaSet, Snapshot, Worker};
use itertools::Itertools;

use super::PARTITION;

/// The `available` workers that should mirror the log. `None` if they are too few for a change to be acknowledged.
pub(super) fn witnesses(snapshot: &Snapshot, available: impl Fn(&Worker) -> bool) -> Option<Vec<&Worker>> {
    let of_each_set: Option<Vec<_>> =
        snapshot.replicas.sets().map(|set| targets(set, snapshot, &available)).collect();
    let mut witnesses = of_each_set?.into_iter().flatten().unique_by(|worker| &worker.name).collect_vec();
    // Members are chosen on distinct hosts, but may have moved since.
    let hosts = witnesses.iter().map(|worker| &worker.host).unique().count();
    // This one counts towards no quorum.
    let elsewhere = in_other_zones(&witnesses, snapshot, available).next();
    witnesses.extend(elsewhere);
    (hosts >= snapshot.hosts_needed()).then_some(witnesses)
}

/// If the witnesses would all be lost with their zone, the `available` workers that would not.
pub(super) fn in_other_zones<'s>(
    witnesses: &[&'s Worker],
    snapshot: &'s Snapshot,
    available: impl Fn(&Worker) -> bool,
) -> impl Iterator<Item = &'s Worker> {
    let zone = witnesses.iter().map(|it| it.zone.as_ref()).all_equal_value().ok().flatten();
    let is_elsewhere = move |worker: &Worker| worker.zone.as_ref() != zone && available(worker);
    zone.map(|_| snapshot.one_on_each_host(PARTITION, is_elsewhere)).into_iter().flatten()
}

/// The same for one replica set.
pub(super) fn targets<'s>(
    set: &ReplicaSet,
    snapshot: &'s Snapshot,
    available: impl Fn(&Worker) -> bool,
) -> Option<Vec<&'s Worker>> {
    let quorum = set.write_quorum(snapshot);
    let (targets, needed) = match set {
        ReplicaSet::AllHosts => (snapshot.homes_among(PARTITION, available), quorum),
        ReplicaSet::Members(names) => {
            let members = names.iter().filter_map(|name| snapshot.workers.get(name));
            // Retiring them is how an operator replaces members whose loss has left no quorum.
            let staying = members.clone().filter(|member| !member.retiring).count();
            (members.filter(|member| available(member)).collect(), quorum.min(staying))
        }
    };
    (targets.len() >= needed).then_some(targets)
}
