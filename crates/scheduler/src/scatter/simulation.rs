//! The schedule against simulated workers that die, pause, crawl, and answer late or twice.
//!
//! A seed fixes everything, so a violation replays. `SCHEDULES=100000` runs more than the usual share.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use ballpark_transport::Extra;
use rand::prelude::*;

use super::roster::{Address, Roster, Time};
use super::schedule::{AttemptId, Launch, Schedule};

/// How long the transport takes to give up on a worker that has fallen silent.
const DETECTION: Duration = Duration::from_millis(700);

/// Every fault but [`Fault::Stuck`] is over by then.
const CALM: Time = Duration::from_secs(8);

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Killed,
    Paused,
    /// Looks alive, and never answers. Only hedging gets past it.
    Stuck,
}

struct Worker {
    address: Address,
    /// When each thread is next free.
    threads: Vec<Time>,
    slowness: u32,
    faults: Vec<(Fault, Range<Time>)>,
}

impl Worker {
    fn new(index: usize, threads: usize) -> Self {
        let address = index.to_string().into();
        Self { address, threads: vec![Time::ZERO; threads], slowness: 1, faults: Vec::new() }
    }

    fn is_silent(&self, now: Time) -> bool {
        let noticed = |during: &Range<Time>| (during.start + DETECTION..during.end).contains(&now);
        self.faults.iter().any(|(fault, during)| *fault != Fault::Stuck && noticed(during))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Message {
    Reply(AttemptId),
    Failure(AttemptId),
}

struct World {
    rng: StdRng,
    now: Time,
    workers: Vec<Worker>,
    /// For each item, its workers.
    holders: Vec<Vec<usize>>,
    roster: Roster,
    /// The chance that a task fails for no reason, and that a reply comes twice.
    noise: f64,
    is_in_order: bool,
}

#[derive(Default)]
struct Round {
    took: Duration,
    launches: Vec<Launch>,
    ever_stranded: BTreeSet<usize>,
    /// How often the schedule asked for an item's holders.
    looks: Cell<usize>,
}

impl World {
    fn calm(workers: usize, threads: usize, items: usize, copies: usize) -> Self {
        Self {
            rng: StdRng::seed_from_u64(0),
            now: Time::ZERO,
            workers: (0..workers).map(|index| Worker::new(index, threads)).collect(),
            holders: (0..items).map(|item| (0..copies).map(|n| (item + n) % workers).collect()).collect(),
            roster: Roster::default(),
            noise: 0.0,
            is_in_order: false,
        }
    }

    fn hostile(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let workers = rng.random_range(1..=12);
        let copies = rng.random_range(1..=3.min(workers));
        let mut world = Self::calm(workers, rng.random_range(1..=4), rng.random_range(1..=48), copies);
        for holders in &mut world.holders {
            *holders = rand::seq::index::sample(&mut rng, workers, copies).into_vec();
        }
        for worker in &mut world.workers {
            worker.slowness = *[1, 1, 1, 2, 10].choose(&mut rng).unwrap();
            for _ in 0..rng.random_range(0..3) {
                let start = ms(rng.random_range(0..2000));
                let during = start..start + ms(rng.random_range(1..5000));
                worker.faults.push((*[Fault::Killed, Fault::Paused].choose(&mut rng).unwrap(), during));
            }
        }
        if copies > 1 && rng.random_bool(0.3) {
            world.workers[0].faults = vec![(Fault::Stuck, Time::ZERO..Time::MAX)];
        }
        Self { noise: rng.random_range(0.0..0.3), rng, ..world }
    }

    /// What will come back for a task, and when. Withdrawing it does not recall any of that.
    fn send(&mut self, launch: &Launch, cost: Duration) -> Vec<(Time, Message)> {
        let (reply, failure) = (Message::Reply(launch.attempt), Message::Failure(launch.attempt));
        let worker = &mut self.workers[launch.worker.parse::<usize>().unwrap()];
        self.roster.set_threads(&worker.address, worker.threads.len());
        let thread = worker.threads.iter_mut().min().unwrap();
        *thread = self.now.max(*thread) + (cost * worker.slowness).mul_f64(self.rng.random_range(0.7..1.3));
        let done = *thread + ms(self.rng.random_range(1..4));

        let hit = worker.faults.iter().find(|(_, during)| during.start < done && self.now < during.end);
        match hit {
            Some((Fault::Stuck, _)) => vec![],
            Some((Fault::Killed, during)) => vec![(self.now.max(during.start) + ms(1), failure)],
            Some((Fault::Paused, during)) => {
                vec![(self.now.max(during.start) + DETECTION, failure), (done.max(during.end), reply)]
            }
            None if self.now < CALM && self.rng.random_bool(self.noise) => vec![(done, failure)],
            None if self.rng.random_bool(self.noise) => {
                vec![(done, reply), (done + ms(self.rng.random_range(0..300)), reply)]
            }
            None => vec![(done, reply)],
        }
    }

    /// Runs a round to its end, holding the schedule to its rules on the way.
    fn round(&mut self, costs: &[Duration]) -> Round {
        let began = self.now;
        let mut schedule = Schedule::new(costs.iter().copied(), 2.0).in_order(self.is_in_order);
        let mut round = Round::default();
        let mut inbox = BTreeSet::new();
        let mut counted = vec![0; costs.len()];
        let mut live = BTreeMap::new();

        while !schedule.is_whole() {
            assert!(self.now < began.max(CALM) + Duration::from_secs(300), "the round never ends");
            let (now, workers, holders) = (self.now, &self.workers, &self.holders);
            let reachable = |item: usize| -> Vec<Address> {
                let holders = holders[item].iter().map(|&worker| &workers[worker]);
                holders.filter(|worker| !worker.is_silent(now)).map(|worker| worker.address.clone()).collect()
            };
            let counting = |item| {
                round.looks.update(|looks| looks + 1);
                reachable(item)
            };
            let launches = schedule.advance(now, &mut self.roster, &counting);
            for launch in &launches {
                assert!(launch.items.iter().all(|&item| reachable(item).contains(&launch.worker)));
                assert!(launch.items.iter().all(|&item| counted[item] == 0), "sent again after it was in");
                live.insert(launch.attempt, launch.items.clone());
            }
            let stranded = schedule.stranded();
            for item in (0..costs.len()).filter(|&item| counted[item] == 0 && reachable(item).is_empty()) {
                let in_flight = live.values().any(|items| items.contains(&item));
                assert!(in_flight || stranded.contains(&item), "an outage goes unreported");
            }
            round.ever_stranded.extend(stranded);
            for launch in launches {
                inbox.extend(self.send(&launch, launch.items.iter().map(|&item| costs[item]).sum()));
                round.launches.push(launch);
            }

            self.now = schedule.next_deadline(now);
            let Some(&(at, message)) = inbox.first().filter(|(at, _)| *at <= self.now) else { continue };
            inbox.pop_first();
            self.now = at;
            match message {
                Message::Failure(attempt) => {
                    schedule.failed(attempt, at, &mut self.roster);
                    live.remove(&attempt);
                }
                Message::Reply(attempt) => {
                    self.roster.budget.note_reply();
                    let Some(withdrawn) = schedule.replied(attempt, at, &mut self.roster) else { continue };
                    round.launches[attempt].items.iter().for_each(|&item| counted[item] += 1);
                    live.retain(|id, _| *id != attempt && !withdrawn.contains(id));
                }
            }
        }
        assert!(counted.iter().all(|&times| times == 1), "counted {counted:?}");
        assert!(live.is_empty(), "work outlives the round");
        assert!(self.workers.iter().all(|worker| self.roster.load(&worker.address) == 0.0));
        Round { took: self.now - began, ..round }
    }
}

#[test]
fn every_item_counts_once_under_any_schedule() {
    every_item_counts_once(false);
}

#[test]
fn every_item_counts_once_when_holders_are_taken_in_order() {
    every_item_counts_once(true);
}

fn every_item_counts_once(is_in_order: bool) {
    let schedules = std::env::var("SCHEDULES").map_or(3000, |count| count.parse().unwrap());
    let (mut hedged, mut stranded) = (0, 0);
    for seed in 0..schedules {
        let run = std::panic::catch_unwind(|| {
            let mut world = World { is_in_order, ..World::hostile(seed) };
            [2, 20, 150].map(|largest| {
                let cost = |_| ms(world.rng.random_range(0..=largest));
                let costs: Vec<_> = (0..world.holders.len()).map(cost).collect();
                world.round(&costs)
            })
        });
        let rounds = run.unwrap_or_else(|_| panic!("seed {seed} breaks the schedule"));
        hedged += u64::from(rounds.iter().flat_map(|round| &round.launches).any(|launch| launch.is_hedge));
        stranded += u64::from(rounds.iter().any(|round| !round.ever_stranded.is_empty()));
    }
    println!("{schedules} schedules: {hedged} with a hedge, {stranded} with an outage");
    assert!(hedged > schedules / 4 && stranded > schedules / 4, "the faults are too mild to test anything");
}

#[test]
fn a_small_round_takes_few_tasks_and_no_hedges() {
    let round = World::calm(6, 4, 32, 3).round(&[ms(1); 32]);
    assert!(round.launches.len() <= 4, "{:?}", round.launches);
    assert!(round.launches.iter().all(|launch| !launch.is_hedge));
}

#[test]
fn holders_in_order_get_one_task_each_for_the_items_that_prefer_them() {
    let round = World { is_in_order: true, ..World::calm(16, 2, 256, 3) }.round(&[ms(1); 256]);
    assert_eq!(round.launches.len(), 16);
    for Launch { worker, items, .. } in round.launches {
        assert!(items.iter().all(|item| (item % 16).to_string() == *worker));
    }
}

#[test]
fn a_reply_does_not_make_the_schedule_look_at_every_item_and_no_worker_idles() {
    let round = World::calm(32, 4, 4096, 3).round(&[ms(10); 4096]);
    assert!(round.looks.get() < 2 * 32 * round.launches.len(), "{:?} looks", round.looks);
    assert!(round.took < ms(10 * 4096 / 128) * 3 / 2, "{:?}", round.took);
}

#[test]
fn a_paused_worker_is_overtaken_before_it_is_missed_and_then_avoided() {
    let mut world = World::calm(6, 2, 32, 2);
    world.workers[0].faults.push((Fault::Paused, Time::ZERO..CALM));
    let first = world.round(&[ms(10); 32]);
    assert!(first.took < DETECTION / 2 && first.ever_stranded.is_empty(), "{:?}", first.took);
    let second = world.round(&[ms(10); 32]);
    assert!(world.now < DETECTION && second.launches.iter().all(|launch| &*launch.worker != "0"));
}

#[test]
fn a_worker_that_was_slow_is_used_again_in_time() {
    let mut world = World::calm(4, 2, 32, 2);
    let used = |round: Round| round.launches.iter().any(|launch| &*launch.worker == "0");
    world.workers[0].slowness = 10;
    world.round(&[ms(20); 32]);
    assert!(!used(world.round(&[ms(20); 32])));
    world.workers[0].slowness = 1;
    world.now += Duration::from_secs(30);
    assert!(used(world.round(&[ms(20); 32])));
}

#[test]
fn a_worker_that_was_cut_off_is_used_again_as_soon_as_it_is_back() {
    let mut world = World::calm(3, 16, 32, 3);
    let back = Duration::from_secs(5);
    world.workers[0].faults.push((Fault::Paused, Time::ZERO..back));
    while world.now < back {
        world.round(&[ms(20); 32]);
    }
    assert!(world.round(&[ms(20); 32]).launches.iter().any(|launch| &*launch.worker == "0"));
}

#[test]
fn a_worker_that_stays_slow_is_seldom_tried() {
    let mut world = World::calm(6, 2, 32, 3);
    world.workers[0].slowness = 10;
    let mut tries = 0;
    while world.now < Duration::from_secs(120) {
        tries += u32::from(world.round(&[ms(20); 32]).launches.iter().any(|launch| &*launch.worker == "0"));
    }
    assert!(tries <= 20, "it was tried in {tries} rounds");
}

#[test]
fn two_stragglers_in_a_small_round_are_both_overtaken() {
    let mut world = World::calm(3, 2, 3, 3);
    world.workers.iter_mut().take(2).for_each(|worker| worker.faults.push((Fault::Paused, Time::ZERO..CALM)));
    let round = world.round(&[ms(40); 3]);
    assert!(round.took < DETECTION, "{:?}", round.took);
}

#[test]
fn nothing_is_hedged_onto_a_worker_that_is_busy_with_other_queries() {
    let mut world = World::calm(4, 2, 8, 2);
    let mut schedule = Schedule::new([ms(60); 8], 2.0);
    let everyone: Vec<_> = world.workers.iter().map(|worker| worker.address.clone()).collect();
    everyone.iter().cycle().take(8).for_each(|worker| world.roster.task_began(worker));
    let launches = schedule.advance(Time::ZERO, &mut world.roster, &|_| everyone.clone());
    for launch in &launches[1..] {
        schedule.replied(launch.attempt, ms(60), &mut world.roster);
    }
    assert!(schedule.advance(ms(1000), &mut world.roster, &|_| everyone.clone()).is_empty());
    world.roster.task_ended(&everyone[3]);
    assert_eq!(schedule.advance(ms(1050), &mut world.roster, &|_| everyone.clone())[0].worker, everyone[3]);
}

#[test]
fn in_an_overload_a_failed_item_goes_elsewhere_at_once_but_back_only_within_the_budget() {
    let epoch = Instant::now();
    let (mut roster, holders) = (Roster::new(Extra::Hedge, epoch), ["a", "b"].map(Address::from));
    (0..8).for_each(|peer| roster.budget.note_late(&peer.to_string(), 8, epoch));
    while roster.may_retry(Time::ZERO) {}
    let mut schedule = Schedule::new([ms(10)], 2.0);
    let mut asked_at = |now| {
        let launch = schedule.advance(now, &mut roster, &|_| holders.to_vec()).pop()?;
        schedule.failed(launch.attempt, now, &mut roster);
        Some(launch.worker)
    };
    assert_eq!([0, 1].map(|at| asked_at(ms(at))), holders.clone().map(Some));
    assert_eq!([100, 200, 300].map(|at| asked_at(ms(at)).is_some()), [false, false, true]);
}

#[test]
fn little_is_hedged_when_most_workers_are_late_together() {
    let mut world = World::calm(16, 1, 16, 3);
    world.workers.iter_mut().skip(2).for_each(|worker| worker.slowness = 30);
    let round = world.round(&[ms(60); 16]);
    let hedges = round.launches.iter().filter(|launch| launch.is_hedge).count();
    assert!(hedges <= 8, "{hedges} of 16 tasks were hedged");
}
