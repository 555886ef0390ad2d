//! The shape of a merge tree: which worker reads each partition, and whose replies are merged together. Pure.
//!
//! A task costs several times what one more partition in it does, and each reply repeats the query's groups. So a
//! *branch* is a set of workers with all the partitions that they read, and a small round is one task for each worker.
//!
//! ```text
//! partition   0    1    2    3    4    5         branch of a and b:  a reads 0 and 5, b reads 2
//! holders     a c  c d  b d  d b  c b  a d       branch of c and d:  c reads 1 and 4, d reads 3
//! ```
//!
//! The choice depends only on who holds what. So every round of every query, on any coordinator, finds a partition's
//! pages and statistics where the last one left them, and its other holders spend no memory on it. An ailing worker's
//! partitions move to their other holders, and no others do.

use std::collections::HashMap;

use ballpark_scheduler::scatter::Address;
use itertools::Itertools;

/// A branch of fewer workers would save its parent less than the extra hop costs.
const LEAST_BRANCH: usize = 8;

/// Each pass moves partitions to holders that have two fewer. Few are left to move after so many.
const EVENING_PASSES: usize = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct Branch {
    /// The same whoever is ailing, so that the node that merges for them keeps its connections.
    pub workers: Vec<Address>,
    /// Its partitions in order, each with the worker that should read it. One that has no holder has no reader.
    pub readers: Vec<(u32, Option<Address>)>,
}

/// `holders` has each partition in order. There are about as many branches as each has workers.
pub(super) fn branches(holders: &[(u32, Vec<Address>)], is_ailing: impl Fn(&Address) -> bool) -> Vec<Branch> {
    let workers = holders.iter().flat_map(|(_, holders)| holders).unique().sorted().collect_vec();
    let numbers: HashMap<_, _> = workers.iter().copied().zip(0..).collect();
    let numbered = |(_, holders): &(u32, Vec<Address>)| holders.iter().map(|it| numbers[it]).collect_vec();
    let ailing = workers.iter().map(|worker| is_ailing(worker)).collect_vec();
    let readers = choose_readers(&holders.iter().map(numbered).collect_vec(), &ailing);

    let width = workers.len().isqrt().max(LEAST_BRANCH);
    let mut branches = vec![Branch::default(); workers.len().div_ceil(width).max(1)];
    // Neighbouring addresses may share a machine, so they are dealt to different branches.
    let count = branches.len();
    for (number, &worker) in workers.iter().enumerate() {
        branches[number % count].workers.push(worker.clone());
    }
    // The first workers merge, and those of all branches should not share a few machines either.
    for (number, Branch { workers, .. }) in branches.iter_mut().enumerate() {
        let first = number * workers.len() / count;
        workers.rotate_left(first);
    }
    for (&(partition, _), reader) in holders.iter().zip(readers) {
        let address = reader.map(|number| workers[number].clone());
        branches[reader.unwrap_or(0) % count].readers.push((partition, address));
    }
    branches.retain(|branch| !branch.readers.is_empty());
    branches
}

/// One of each partition's holders, with workers known by their numbers.
fn choose_readers(holders: &[Vec<usize>], ailing: &[bool]) -> Vec<Option<usize>> {
    let (mut readers, mut loads) = (vec![None; holders.len()], vec![0_usize; ailing.len()]);
    for pass in 0..=EVENING_PASSES {
        let is_last = pass == EVENING_PASSES;
        for (reader, holders) in readers.iter_mut().zip(holders) {
            let eligible = holders.iter().copied().filter(|&holder| !(is_last && ailing[holder]));
            let Some(best) = eligible.min_by_key(|&holder| (loads[holder], holder)) else { continue };
            let is_better = |old: usize| if is_last { ailing[old] } else { loads[best] + 1 < loads[old] };
            if reader.is_none_or(is_better) {
                loads[best] += 1;
                reader.replace(best).inspect(|&old| loads[old] -= 1);
            }
        }
    }
    readers
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    /// Three copies of 1,024 partitions on 400 workers.
    fn holders() -> Vec<(u32, Vec<Address>)> {
        let mut rng = StdRng::seed_from_u64(1);
        let mut three =
            || rand::seq::index::sample(&mut rng, 400, 3).iter().map(|it| it.to_string().into()).collect();
        (0..1024).map(|partition| (partition, three())).collect()
    }

    fn readers(branches: &[Branch]) -> BTreeMap<u32, Address> {
        let all = branches.iter().flat_map(|branch| &branch.readers);
        all.map(|(partition, reader)| (*partition, reader.clone().unwrap())).collect()
    }

    #[test]
    fn each_partition_is_in_one_branch_with_its_reader_and_the_load_is_even() {
        let holders = holders();
        let branches = branches(&holders, |_| false);
        assert!(branches.len() <= 21 && branches.iter().all(|branch| branch.workers.len() <= 20));
        assert!(branches.iter().flat_map(|branch| &branch.workers).all_unique());
        assert!(branches.iter().flat_map(|branch| &branch.readers).map(|it| it.0).sorted().eq(0..1024));
        for branch in &branches {
            for (partition, reader) in readers(std::slice::from_ref(branch)) {
                assert!(branch.workers.contains(&reader) && holders[partition as usize].1.contains(&reader));
            }
        }
        assert!(readers(&branches).values().counts().into_values().all(|load| load <= 4));
    }

    #[test]
    fn only_the_partitions_of_ailing_workers_move_and_none_is_left_out() {
        let holders = holders();
        let ailing = &holders[0].1;
        let before = readers(&branches(&holders, |_| false));
        let after = readers(&branches(&holders, |worker| ailing.contains(worker)));
        assert_eq!(before[&0], after[&0], "it has no better holder");
        for partition in 1..1024 {
            assert_eq!(before[&partition] != after[&partition], ailing.contains(&before[&partition]));
        }
    }

    #[test]
    fn a_partition_with_no_holder_is_still_asked_for() {
        assert_eq!(branches(&[(7, Vec::new())], |_| false)[0].readers, [(7, None)]);
    }
}
