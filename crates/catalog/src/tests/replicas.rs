use std::collections::BTreeSet;
use std::time::Duration;

use super::worker;
use crate::{Backend, Catalog, Change, ReplicaSet, Settings, Snapshot};

const SETTINGS: Settings = Settings { partitions: 8, copies: 3 };

fn cluster(workers: usize, hosts: usize) -> Snapshot {
    let found = Change::Found { cluster: 1, secret: [0; 32], partitions: 8, copies: 3 };
    Snapshot::default()
        .after(&found)
        .after(&Change::Join((0..workers).map(|n| worker(n, n % hosts)).collect()))
}

fn members(set: &ReplicaSet) -> BTreeSet<String> {
    match set {
        ReplicaSet::AllHosts => BTreeSet::new(),
        ReplicaSet::Members(members) => members.clone(),
    }
}

#[test]
fn the_replica_set_has_one_member_on_each_of_seven_hosts_at_most() {
    for (workers, hosts, size) in [(3, 3, 0), (8, 4, 0), (5, 5, 5), (12, 6, 6), (400, 400, 7)] {
        let snapshot = cluster(workers, hosts);
        let members = members(&snapshot.wanted_replicas(|_| true));
        let hosts: BTreeSet<_> = members.iter().map(|name| &snapshot.workers[name].host).collect();
        assert_eq!((members.len(), hosts.len()), (size, size));
    }
}

#[test]
fn only_members_that_are_unfit_or_retiring_are_replaced() {
    let snapshot = cluster(12, 12);
    let set = snapshot.wanted_replicas(|_| true);
    let snapshot = snapshot.after(&Change::ProposeReplicas(set.clone()));
    let grown = snapshot.after(&Change::Join((12..40).map(|n| worker(n, n)).collect()));
    assert_eq!(grown.wanted_replicas(|_| true), set);

    let mut staying = members(&set);
    let (dead, retired) = (staying.pop_first().unwrap(), staying.pop_first().unwrap());
    let next = grown.after(&Change::Retire { worker: retired }).wanted_replicas(|it| it.name != dead);
    assert_eq!((members(&next).len(), &members(&next) & &members(&set)), (7, staying.clone()));
    assert_eq!(members(&grown.wanted_replicas(|it| staying.contains(&it.name))), staying);
    assert_eq!(members(&grown.wanted_replicas(|_| false)).intersection(&members(&set)).count(), 3);
}

#[tokio::test]
async fn only_the_latest_proposal_is_adopted_and_a_checkpoint_keeps_it() {
    let dir = tempfile::tempdir().unwrap();
    let backend = Backend::Embedded(dir.path().into());
    let catalog = Catalog::open(&backend, SETTINGS).await.unwrap();
    let snapshot = catalog.commit(Change::Join((0..6).map(|n| worker(n, n)).collect())).await.unwrap();
    let set = snapshot.wanted_replicas(|_| true);
    let first = catalog.commit(Change::ProposeReplicas(ReplicaSet::AllHosts)).await.unwrap().version;
    let second = catalog.commit(Change::ProposeReplicas(set.clone())).await.unwrap().version;
    catalog.commit(Change::StashHistory { id: 7, lines: b"a line".into() }).await.unwrap();
    catalog.forget_older_than(Duration::ZERO).await.unwrap();

    let catalog = Catalog::open(&backend, SETTINGS).await.unwrap();
    assert_eq!(catalog.oldest(), second + 1);
    assert_eq!(&*catalog.known().stashed_history[&7], b"a line");
    assert!(catalog.commit(Change::AdoptReplicas { proposal: first }).await.is_err());
    let snapshot = catalog.commit(Change::AdoptReplicas { proposal: second }).await.unwrap();
    assert_eq!(Vec::from_iter(snapshot.replicas.sets()), [&set]);

    catalog.commit(Change::Retire { worker: "worker-0".into() }).await.unwrap();
    assert!(catalog.commit(Change::Remove { worker: "worker-0".into() }).await.is_err());
}
