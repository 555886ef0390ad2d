use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::worker;
use crate::{Change, Snapshot, Worker};

/// A cluster whose workers join one at a time, in an order that the seed decides.
fn cluster(workers: usize, hosts: usize, partitions: u32, copies: u32, seed: u64) -> Snapshot {
    let mut snapshot = Snapshot { partitions, copies, ..Snapshot::default() };
    let mut numbers: Vec<_> = (0..workers).collect();
    numbers.shuffle(&mut StdRng::seed_from_u64(seed));
    for number in numbers {
        snapshot.apply(&Change::Join(vec![worker(number, number % hosts)]));
    }
    snapshot
}

/// Each (worker, partition) that has a copy while only the `available` workers are up.
fn copies(snapshot: &Snapshot, available: impl Fn(&Worker) -> bool) -> BTreeSet<(String, u32)> {
    let of = |partition| {
        snapshot.homes_among(partition, &available).into_iter().map(move |w| (w.name.clone(), partition))
    };
    (0..snapshot.partitions).flat_map(of).collect()
}

/// The gap between the most and the least frequent of `expected` different names.
fn gap<'a>(names: impl Iterator<Item = &'a String>, expected: usize) -> usize {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_insert(0) += 1);
    let least = if counts.len() < expected { 0 } else { *counts.values().min().unwrap() };
    counts.values().max().unwrap() - least
}

#[test]
fn six_workers_are_even_also_with_one_down() {
    for (seed, wanted) in (0..50).flat_map(|seed| [(seed, 2), (seed, 3)]) {
        let snapshot = cluster(6, 6, 32, wanted, seed);
        assert!(gap(copies(&snapshot, |_| true).iter().map(|copy| &copy.0), 6) <= 1);
        assert!(gap((0..32).map(|partition| &snapshot.homes_among(partition, |_| true)[0].name), 6) <= 2);
        for down in snapshot.workers.keys() {
            let left = copies(&snapshot, |worker| worker.name != *down);
            assert_eq!(left.len(), 32 * wanted as usize);
            assert!(
                gap(left.iter().map(|copy| &copy.0), 5) <= 3,
                "seed {seed}, {wanted} copies, {down} down"
            );
        }
    }
}

#[test]
fn one_workers_partitions_are_shared_with_all_the_others() {
    for (seed, wanted) in (0..50).flat_map(|seed| [(seed, 2), (seed, 3)]) {
        let all = copies(&cluster(6, 6, 32, wanted, seed), |_| true);
        for name in (0..6).map(|number| format!("worker-{number}")) {
            let partners = all
                .iter()
                .filter(|(other, partition)| *other != name && all.contains(&(name.clone(), *partition)));
            assert!(gap(partners.map(|copy| &copy.0), 5) <= 3, "seed {seed}, {wanted} copies, {name}");
        }
    }
}

#[test]
fn copies_move_only_to_a_newcomer_and_from_a_retiree() {
    let mut snapshot = cluster(6, 6, 32, 3, 0);
    let six = copies(&snapshot, |_| true);
    snapshot.apply(&Change::Join(vec![worker(3, 3)]));
    assert_eq!(copies(&snapshot, |_| true), six, "a restart moves nothing");

    snapshot.apply(&Change::Join(vec![worker(6, 6)]));
    let seven = copies(&snapshot, |_| true);
    assert!(seven.difference(&six).all(|(name, _)| name == "worker-6"));
    assert_eq!(seven.difference(&six).count(), 96 / 7);

    snapshot.apply(&Change::Retire { worker: "worker-0".into() });
    let after = copies(&snapshot, |_| true);
    assert!(after.iter().all(|(name, _)| name != "worker-0"));
    assert!(after.difference(&seven).count() <= 96 / 7 + 3);
}

#[test]
fn a_worker_that_is_down_is_replaced_from_its_own_host_if_there_is_no_other() {
    let snapshot = cluster(6, 2, 32, 3, 0);
    for partition in 0..32 {
        let homes = snapshot.homes_among(partition, |worker| worker.name != "worker-0");
        assert!(matches!(homes[..], [a, b] if a.host != b.host));
    }
}

#[test]
fn a_thousand_workers_on_fifty_hosts_are_even_and_apart() {
    let snapshot = cluster(1000, 50, 1024, 3, 0);
    assert!(gap(copies(&snapshot, |_| true).iter().map(|copy| &copy.0), 1000) <= 1);
    for partition in 0..1024 {
        let homes = snapshot.homes_among(partition, |_| true);
        assert_eq!(homes.iter().map(|worker| &worker.host).collect::<BTreeSet<_>>().len(), 3);
    }
}

#[test]
fn four_workers_become_four_hundred_and_no_copy_moves_for_the_growth_itself() {
    let mut snapshot = cluster(4, 4, 32, 2, 0);
    let before = copies(&snapshot, |_| true);
    snapshot.apply(&Change::Grow { partitions: 1024 });
    let after = copies(&snapshot, |_| true);
    assert!(before.into_iter().all(|(worker, partition)| after.contains(&(worker, 32 * partition))));

    snapshot.apply(&Change::Join((4..400).map(|number| worker(number, number)).collect()));
    let all = copies(&snapshot, |_| true);
    assert!(all.len() == 2048 && gap(all.iter().map(|(worker, _)| worker), 400) <= 1);
}
