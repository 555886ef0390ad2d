use std::time::Duration;

use itertools::Itertools;

use super::worker;
use crate::{Backend, Catalog, Change, ReplicaSet, Settings, Snapshot, Worker, count_zones};

/// So many in each zone, each on a host of its own.
fn workers(zones: &[usize]) -> Vec<Worker> {
    let zone_of_each = zones.iter().enumerate().flat_map(|(zone, &size)| vec![zone; size]);
    let in_zone =
        |(number, zone): (_, usize)| Worker { zone: Some(zone.to_string()), ..worker(number, number) };
    zone_of_each.enumerate().map(in_zone).collect()
}

/// They join one at a time and zone after zone, so the first zone begins with all the copies.
fn cluster(zones: &[usize], copies: u32) -> Snapshot {
    let empty = Snapshot { partitions: 128, copies, ..Snapshot::default() };
    workers(zones).into_iter().fold(empty, |so_far, worker| so_far.after(&Change::Join(vec![worker])))
}

fn homes(snapshot: &Snapshot, available: impl Fn(&Worker) -> bool) -> Vec<Vec<&Worker>> {
    (0..snapshot.partitions).map(|partition| snapshot.homes_among(partition, &available)).collect()
}

fn is_in(worker: &Worker, zone: usize) -> bool {
    worker.zone == Some(zone.to_string())
}

#[test]
fn copies_span_the_zones_and_are_even_within_each() {
    for (zones, copies, spanned) in
        [(&[4, 4, 4][..], 3, 3), (&[3, 3], 3, 2), (&[7, 5, 4], 3, 3), (&[9, 1], 2, 2), (&[5; 8], 3, 3)]
    {
        let snapshot = cluster(zones, copies);
        let homes = homes(&snapshot, |_| true);
        for homes in &homes {
            assert_eq!((homes.len(), count_zones(homes.clone())), (copies as usize, spanned), "{zones:?}");
        }
        for (zone, &size) in zones.iter().enumerate() {
            let loads = homes.iter().flatten().filter(|it| is_in(it, zone)).counts_by(|it| &it.name);
            let (least, most) = loads.values().minmax().into_option().unwrap();
            assert!(loads.len() == size && most - least <= 1, "{zones:?}: {loads:?}");
        }
    }
}

#[test]
fn the_first_worker_of_a_third_zone_is_not_given_a_copy_of_everything() {
    let snapshot = cluster(&[20, 20, 1], 3);
    let homes = homes(&snapshot, |_| true);
    assert!(homes.iter().all(|homes| count_zones(homes.clone()) >= 2));
    assert!(homes.iter().flatten().filter(|it| is_in(it, 2)).count() <= (3 * 128usize).div_ceil(41));
}

#[test]
fn copies_span_as_many_zones_as_are_up_whichever_workers_are_down() {
    let snapshot = cluster(&[3, 3, 3], 3);
    for up in snapshot.workers.values().powerset() {
        for homes in homes(&snapshot, |worker| up.contains(&worker)) {
            assert_eq!((homes.len(), count_zones(homes)), (up.len().min(3), count_zones(up.clone())));
        }
    }
}

#[test]
fn zones_are_given_to_a_cluster_one_worker_at_a_time_without_heaping_copies_on_any() {
    let unzoned = Change::Join((0..12).map(|number| worker(number, number)).collect());
    let mut snapshot = Snapshot { partitions: 128, copies: 3, ..Snapshot::default() }.after(&unzoned);
    for worker in workers(&[4, 4, 4]) {
        snapshot.apply(&Change::Join(vec![worker]));
        let loads = homes(&snapshot, |_| true).into_iter().flatten().counts_by(|it| &it.name);
        assert!(loads.values().all(|&load| load <= 34), "{loads:?}");
    }
    assert!(homes(&snapshot, |_| true).into_iter().all(|homes| count_zones(homes) == 3));
}

#[test]
fn the_replica_set_keeps_its_quorums_without_any_one_zone() {
    for zones in
        [&[2, 1, 1][..], &[2, 2, 2], &[9, 1, 1], &[9, 9, 1], &[40, 40, 40], &[5; 8], &[3, 3], &[9, 2]]
    {
        let snapshot = cluster(zones, 3);
        let set = snapshot.wanted_replicas(|_| true);
        let ReplicaSet::Members(members) = &set else { panic!("{zones:?} has no members") };
        let quorum = set.write_quorum(&snapshot);
        for lost in members.iter().counts_by(|name| &snapshot.workers[name].zone).into_values() {
            assert!(members.len() - lost >= quorum && (lost < quorum || zones.len() == 2), "{zones:?}");
        }
        assert_eq!(snapshot.after(&Change::ProposeReplicas(set.clone())).wanted_replicas(|_| true), set);
    }
}

#[tokio::test]
async fn zones_and_a_new_number_of_copies_outlive_a_checkpoint() {
    let dir = tempfile::tempdir().unwrap();
    let (backend, settings) = (Backend::Embedded(dir.path().into()), Settings { partitions: 32, copies: 3 });
    let catalog = Catalog::open(&backend, settings).await.unwrap();
    catalog.commit(Change::Join(workers(&[3, 3]))).await.unwrap();
    for (copies, code) in [(0, "bad_settings"), (1, "bad_settings"), (7, "too_few_hosts")] {
        assert_eq!(catalog.commit(Change::SetCopies { copies }).await.unwrap_err().code.as_str(), code);
    }
    for copies in [4, 2] {
        catalog.commit(Change::SetCopies { copies }).await.unwrap();
        catalog.forget_older_than(Duration::ZERO).await.unwrap();
        let reopened = Catalog::open(&backend, settings).await.unwrap().known();
        assert_eq!(reopened.workers, catalog.known().workers);
        for homes in homes(&reopened, |_| true) {
            assert_eq!((homes.len(), count_zones(homes)), (copies as usize, 2));
        }
    }
}
