//! Which workers a partition belongs on.
//!
//! Hashing alone is too lumpy for a few dozen partitions: the busiest of six workers would get a third
//! more than its share, and every round waits for it. So the homes are part of the catalog's state, and
//! are mended whenever the workers change, with four aims, in this order:
//!
//! 1. *Apart.* A partition's copies are on different hosts, and in different [zones](crate::zones) as far as those go.
//! 2. *Even.* No worker has two partitions more than another that could take one from it.
//! 3. *Stable.* A copy moves only to fill a gap or to even out two workers.
//! 4. *Spread.* Two workers share as few partitions as can be, so a lost worker's load falls on many.
//!
//! All of it is a pure function of the log, so every coordinator agrees.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Worker;
use crate::zones::allowed_repeats;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Placement {
    /// Workers' names, by partition.
    homes: Vec<Vec<String>>,
    /// Worked out on first use: most placements of a starting cluster are never used.
    #[serde(skip)]
    rankings: OnceLock<Rankings>,
}

#[derive(Debug)]
struct Rankings {
    workers: Vec<Worker>,
    /// By partition, indexes into `workers`.
    order: Vec<Vec<usize>>,
    allowed_repeats: usize,
}

impl Placement {
    pub(crate) fn rebalanced(
        &self,
        partitions: u32,
        copies: u32,
        workers: &BTreeMap<String, Worker>,
    ) -> Self {
        let mut deal = Deal::new(&self.homes, partitions as usize, copies as usize, workers);
        deal.trim();
        deal.fill();
        deal.even_out();
        let names = |homes: &Vec<usize>| homes.iter().map(|&w| deal.workers[w].name.clone()).collect();
        Self { homes: deal.homes.iter().map(names).collect(), rankings: OnceLock::new() }
    }

    fn rankings(&self, copies: usize, workers: &BTreeMap<String, Worker>) -> &Rankings {
        self.rankings.get_or_init(|| Deal::new(&self.homes, self.homes.len(), copies, workers).rankings())
    }

    /// Every worker that is not retiring: the partition's homes, then those to stand in for them.
    pub(crate) fn ranking<'a>(
        &'a self,
        partition: u32,
        copies: usize,
        workers: &BTreeMap<String, Worker>,
    ) -> impl Iterator<Item = &'a Worker> + use<'a> {
        let rankings = self.rankings(copies, workers);
        rankings.order.get(partition as usize).into_iter().flatten().map(|&w| &rankings.workers[w])
    }

    /// The first of the ranking that are available and as far apart as homes are. Zones repeat more often only if those
    /// are too few, and then as seldom as can be.
    pub(crate) fn homes_among(
        &self,
        partition: u32,
        copies: usize,
        workers: &BTreeMap<String, Worker>,
        available: impl Fn(&Worker) -> bool,
    ) -> Vec<&Worker> {
        let (mut homes, mut repeats_left) =
            (Vec::<&Worker>::new(), self.rankings(copies, workers).allowed_repeats);
        for is_strict in [true, false] {
            for worker in self.ranking(partition, copies, workers) {
                if homes.len() == copies {
                    return homes;
                }
                let repeats = homes.iter().any(|home| home.failure_domain() == worker.failure_domain());
                if !(is_strict && repeats && repeats_left == 0)
                    && homes.iter().all(|home| home.host != worker.host)
                    && available(worker)
                {
                    repeats_left = repeats_left.saturating_sub(repeats.into());
                    homes.push(worker);
                }
            }
        }
        homes
    }
}

/// Gives equal names one number.
fn numbered(names: impl Iterator<Item = impl Eq + Hash>) -> Vec<usize> {
    let mut numbers = HashMap::new();
    names.enumerate().map(|(at, name)| *numbers.entry(name).or_insert(at)).collect()
}

/// A placement being worked on, with workers, hosts and zones as small numbers.
struct Deal<'a> {
    workers: Vec<&'a Worker>,
    host: Vec<usize>,
    zone: Vec<usize>,
    copies: usize,
    /// How many of a partition's homes may be in a zone that has one already.
    allowed_repeats: usize,
    hash: Vec<u64>,
    homes: Vec<Vec<usize>>,
    /// By worker, the partitions that it is a home of.
    held: Vec<Vec<usize>>,
    /// How many partitions each two workers share.
    shared: Pairs,
}

/// A count for each ordered pair of workers.
struct Pairs {
    workers: usize,
    counts: Vec<i32>,
}

impl Pairs {
    fn new(workers: usize) -> Self {
        Self { workers, counts: vec![0; workers * workers] }
    }

    fn get(&self, a: usize, b: usize) -> i32 {
        self.counts[a * self.workers + b]
    }

    fn add(&mut self, a: usize, b: usize, amount: i32) {
        self.counts[a * self.workers + b] += amount;
    }
}

impl<'a> Deal<'a> {
    /// Keeps as much of `before` as is still allowed. If that had fewer partitions, the first part of each keeps its
    /// homes, and so its segments stay where they are until they are split.
    fn new(
        before: &[Vec<String>],
        partitions: usize,
        copies: usize,
        workers: &'a BTreeMap<String, Worker>,
    ) -> Self {
        let workers: Vec<_> = workers.values().filter(|worker| !worker.retiring).collect();
        let mut deal = Self {
            host: numbered(workers.iter().map(|worker| &worker.host)),
            zone: numbered(workers.iter().map(|worker| worker.failure_domain())),
            copies,
            allowed_repeats: allowed_repeats(&workers, copies),
            hash: workers.iter().map(|worker| xxh3_64(worker.name.as_bytes())).collect(),
            homes: vec![Vec::new(); partitions],
            held: vec![Vec::new(); workers.len()],
            shared: Pairs::new(workers.len()),
            workers,
        };
        for (partition, names) in (0..).step_by((partitions / before.len().max(1)).max(1)).zip(before) {
            for name in names {
                match deal.workers.binary_search_by_key(&name, |worker| &worker.name) {
                    Ok(w) if deal.fits(partition, w, None) => deal.add(partition, w),
                    _ => {}
                }
            }
        }
        deal
    }

    fn add(&mut self, partition: usize, w: usize) {
        self.count_shared(partition, w, 1);
        self.homes[partition].push(w);
        self.held[w].push(partition);
    }

    fn remove(&mut self, partition: usize, w: usize) {
        self.homes[partition].retain(|&home| home != w);
        self.held[w].retain(|&held| held != partition);
        self.count_shared(partition, w, -1);
    }

    fn count_shared(&mut self, partition: usize, w: usize, amount: i32) {
        for &home in &self.homes[partition] {
            self.shared.add(home, w, amount);
            self.shared.add(w, home, amount);
        }
    }

    fn others(&self, partition: usize, leaving: Option<usize>) -> impl Iterator<Item = usize> + Clone {
        self.homes[partition].iter().copied().filter(move |&home| Some(home) != leaving)
    }

    fn is_on_another_host(&self, partition: usize, w: usize, leaving: Option<usize>) -> bool {
        self.others(partition, leaving).all(|home| self.host[home] != self.host[w])
    }

    /// How many of these workers are in the zone of an earlier one.
    fn repeats(&self, homes: impl Iterator<Item = usize> + Clone) -> usize {
        let repeats =
            |&(at, w): &(usize, usize)| homes.clone().take(at).any(|it| self.zone[it] == self.zone[w]);
        homes.clone().enumerate().filter(repeats).count()
    }

    fn fits(&self, partition: usize, w: usize, leaving: Option<usize>) -> bool {
        self.is_on_another_host(partition, w, leaving)
            && self.repeats(self.others(partition, leaving).chain([w])) <= self.allowed_repeats
    }

    /// How many partitions `w` already shares with the partition's other homes.
    fn overlap(&self, partition: usize, w: usize, leaving: Option<usize>) -> i32 {
        self.others(partition, leaving).map(|home| self.shared.get(home, w)).sum()
    }

    /// Breaks ties differently for each partition.
    fn lot(&self, partition: usize, w: usize) -> u64 {
        xxh3_64_with_seed(&(partition as u64).to_le_bytes(), self.hash[w])
    }

    /// Takes away the homes that are too many, in all or in one zone: the fullest, of those that share a zone if any do.
    fn trim(&mut self) {
        for partition in 0..self.homes.len() {
            while self.homes[partition].len() > self.copies
                || self.repeats(self.others(partition, None)) > self.allowed_repeats
            {
                let cost = |&w: &usize| {
                    let repeats_left = self.repeats(self.others(partition, Some(w)));
                    (repeats_left, Reverse(self.held[w].len()), self.lot(partition, w))
                };
                let Some(w) = self.others(partition, None).min_by_key(cost) else { break };
                self.remove(partition, w);
            }
        }
    }

    fn fill(&mut self) {
        for partition in 0..self.homes.len() {
            while self.homes[partition].len() < self.copies {
                let fitting = (0..self.workers.len()).filter(|&w| self.fits(partition, w, None));
                let cost = |&w: &usize| {
                    (self.held[w].len(), self.overlap(partition, w, None), self.lot(partition, w))
                };
                let Some(w) = fitting.min_by_key(cost) else { break };
                self.add(partition, w);
            }
        }
    }

    /// Moves one copy at a time to the emptiest worker. Each move lowers the sum of squared loads, so it ends.
    fn even_out(&mut self) {
        let mut stuck = HashSet::new();
        let takers = 0..self.workers.len();
        while let Some(taker) =
            takers.clone().filter(|w| !stuck.contains(w)).min_by_key(|&w| self.held[w].len())
        {
            let most = self.held.iter().map(Vec::len).max().unwrap_or(0);
            if most < self.held[taker].len() + 2 {
                return;
            }
            if let Some((partition, giver)) = self.best_gift(taker) {
                self.remove(partition, giver);
                self.add(partition, taker);
            } else {
                stuck.insert(taker);
            }
        }
    }

    /// The partition that `taker` should get, and from whom: the fullest worker that has one that fits.
    fn best_gift(&self, taker: usize) -> Option<(usize, usize)> {
        let mut givers: Vec<_> =
            (0..self.workers.len()).filter(|&w| self.held[w].len() >= self.held[taker].len() + 2).collect();
        givers.sort_by_key(|&w| Reverse(self.held[w].len()));
        givers.chunk_by(|&a, &b| self.held[a].len() == self.held[b].len()).find_map(|equals| {
            let gifts =
                equals.iter().flat_map(|&giver| self.held[giver].iter().map(move |&held| (held, giver)));
            gifts.filter(|&(partition, giver)| self.fits(partition, taker, Some(giver))).min_by_key(
                |&(partition, giver)| {
                    let overlap = |w| self.overlap(partition, w, Some(giver));
                    (overlap(taker) - overlap(giver), self.lot(partition, taker), giver)
                },
            )
        })
    }

    /// For each partition, the worker to take a copy while one of its homes is down, chosen so that the
    /// loads stay even whichever worker that is. Each pass chooses again in the light of the other choices.
    fn stand_ins(&self) -> Vec<Option<usize>> {
        let mut duty = Pairs::new(self.workers.len());
        let mut chosen = vec![None; self.homes.len()];
        for partition in (0..self.homes.len()).cycle().take(3 * self.homes.len()) {
            let homes = &self.homes[partition];
            if let Some(w) = chosen[partition] {
                homes.iter().for_each(|&home| duty.add(home, w, -1));
            }
            let load = |w: usize| {
                homes.iter().map(|&home| self.held[w].len() as i32 + duty.get(home, w)).sum::<i32>()
            };
            let fitting = (0..self.workers.len()).filter(|&w| self.is_on_another_host(partition, w, None));
            chosen[partition] = fitting.min_by_key(|&w| (load(w), self.lot(partition, w)));
            if let Some(w) = chosen[partition] {
                homes.iter().for_each(|&home| duty.add(home, w, 1));
            }
        }
        chosen
    }

    /// Orders each partition's workers: its homes, which take turns at being first, then its stand-in,
    /// then the rest by lot.
    fn rankings(self) -> Rankings {
        let mut firsts = vec![0; self.workers.len()];
        let mut chances_left: Vec<_> = self.held.iter().map(Vec::len).collect();
        let mut order = Vec::new();
        for (partition, stand_in) in self.stand_ins().into_iter().enumerate() {
            let mut ranking = self.homes[partition].clone();
            ranking.sort_by_key(|&w| (firsts[w], chances_left[w], self.lot(partition, w)));
            ranking.first().inspect(|&&first| firsts[first] += 1);
            ranking.iter().for_each(|&w| chances_left[w] -= 1);

            let mut rest: Vec<_> = (0..self.workers.len()).filter(|w| !ranking.contains(w)).collect();
            rest.sort_by_cached_key(|&w| (Some(w) != stand_in, self.lot(partition, w)));
            ranking.extend(rest);
            order.push(ranking);
        }
        Rankings {
            workers: self.workers.into_iter().cloned().collect(),
            order,
            allowed_repeats: self.allowed_repeats,
        }
    }
}
