//! Loading and upkeep in a world that a seed decides.
//!
//! The code under test is the real [`Delivery`], [`Steward`], custody and catalog. Only the disks and the
//! network are simulated. In each schedule some clients load, each retrying under its id and some through two
//! coordinators at once, while two coordinators both lead upkeep with no grace and no word of loads in flight.
//! Coordinators pause and crash; workers crash, fill up, lose files or whole disks, join and retire.
//!
//! At every step, each copy that the catalog lists exists, and no segment enters it on fewer than two hosts.
//! Then the faults stop. Every load must be in the table exactly once, and upkeep must bring the files on the
//! disks to just those that belong there.
//!
//! The same must hold if the number of partitions grows meanwhile, and every segment must then have been split.
//!
//! It must also hold if disks hang, so that builds and copies are done again elsewhere, and loads must not wait for such a disk.
//!
//! `SCHEDULES=100000` runs more than the default share, and `SEED=n` runs one.

mod fleet;
mod world;

use std::collections::BTreeSet;
use std::panic::RefUnwindSafe;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use arrow::datatypes::Schema;
use ballpark_catalog::{Change, Definition};
use ballpark_error::{Code, Result};
use ballpark_storage::PartitionId;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use rayon::prelude::*;

use super::simulation::fleet::Simulated;
use super::simulation::world::{Lot, PARTITIONS, World, at_once};
use super::{Delivery, Loaded, Uncommitted};
use crate::copies::{Fleet, home_partition};
use crate::upkeep::{InUse, Steward, UpkeepOptions};

const TABLE: &str = "t";
const LOADS: usize = 5;
const STORMY_STEPS: u64 = 1000;
const MOST_CALM_STEPS: u64 = 5000;

#[test]
fn loads_count_once_and_no_listed_copy_is_removed() {
    for_all_seeds(|seed| _ = run(seed, PARTITIONS, Disks::Prompt));
}

#[test]
fn nor_while_the_number_of_partitions_grows() {
    for_all_seeds(|seed| _ = run(seed, 1, Disks::Prompt));
}

#[test]
fn nor_while_disks_hang() {
    for_all_seeds(|seed| _ = run(seed, PARTITIONS, Disks::Hanging));
}

#[test]
fn loads_go_on_without_a_disk_that_hangs_and_its_files_are_swept() {
    for_all_seeds(|seed| assert!(end_beside_a_hanging_disk(seed, true)));
    assert!(
        (0..50).any(|seed| !end_beside_a_hanging_disk(seed, false)),
        "with no budget, nothing is repeated"
    );
}

fn for_all_seeds(check: impl Fn(u64) + Sync + RefUnwindSafe) {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect("a number"));
    let seeds = setting("SEED").map_or(0..setting("SCHEDULES").unwrap_or(2000), |seed| seed..seed + 1);
    let failed = seeds.into_par_iter().find_any(|&seed| std::panic::catch_unwind(|| check(seed)).is_err());
    assert_eq!(failed, None, "this seed broke a promise");
}

#[test]
fn a_seed_decides_everything() {
    for disks in [Disks::Prompt, Disks::Hanging] {
        assert!((0..20).all(|seed| run(seed, PARTITIONS, disks) == run(seed, PARTITIONS, disks)));
        assert_ne!(run(1, PARTITIONS, disks), run(2, PARTITIONS, disks));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Disks {
    Prompt,
    Hanging,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Client { load: usize },
    Leader,
}

/// A coordinator, and the one thing that it is doing.
struct Actor<'a> {
    role: Role,
    work: LocalBoxFuture<'a, ()>,
    paused_until: u64,
}

impl<'a> Actor<'a> {
    fn start(role: Role, world: &'a Mutex<World>, paused_until: u64) -> Self {
        let work = match role {
            Role::Client { load } => insist(world, load).boxed_local(),
            Role::Leader => lead(world).boxed_local(),
        };
        Self { role, work, paused_until }
    }
}

/// On a cluster that is founded with so many partitions. Returns a fingerprint of how the schedule went.
fn run(seed: u64, partitions: u32, disks: Disks) -> u64 {
    let world = Mutex::new(World::new(seed, partitions));
    let clients = (0..LOADS).chain([0, 1]).map(|load| Role::Client { load });
    let start = |role| {
        let delay = world.lock().random.random_range(0..STORMY_STEPS / 4);
        Actor::start(role, &world, delay)
    };
    let mut actors: Vec<_> = clients.chain([Role::Leader; 2]).map(start).collect();

    for step in 0..STORMY_STEPS {
        if partitions < PARTITIONS && step == seed % STORMY_STEPS {
            let world = world.lock();
            world
                .commit(&world.catalog, Change::Grow { partitions: PARTITIONS })
                .expect("no rule forbids it");
        }
        trouble_a_coordinator(&world, &mut actors);
        trouble_a_worker(&mut world.lock());
        if disks == Disks::Hanging {
            trouble_a_disk(&mut world.lock());
        }
        advance(&world, &mut actors);
    }
    settle(&world, actors)
}

/// Whether all the loads end within a minute while one of three or more hosts has a disk that hangs, and nothing else fails.
fn end_beside_a_hanging_disk(seed: u64, has_budget: bool) -> bool {
    let world = Mutex::new(World::new(seed, PARTITIONS));
    {
        let world = &mut *world.lock();
        world.add_machine(world.machines.len());
        (world.unreliability, world.has_budget) = (0.0, has_budget);
        let name = world.machines.keys().choose(&mut world.random).expect("there are machines").clone();
        world.machine(&name).hangs = true;
    }
    let mut actors = Vec::from_iter((0..LOADS).map(|load| Actor::start(Role::Client { load }, &world, 0)));
    (0..600).for_each(|_| advance(&world, &mut actors));
    let have_ended = actors.is_empty();
    world.lock().step = STORMY_STEPS;
    actors.push(Actor::start(Role::Leader, &world, 0));
    settle(&world, actors);
    have_ended
}

/// Ends the faults, and returns a fingerprint once all is as it should be.
fn settle(world: &Mutex<World>, mut actors: Vec<Actor>) -> u64 {
    heal(&mut world.lock());
    for step in 0..MOST_CALM_STEPS {
        advance(world, &mut actors);
        let mut world = world.lock();
        if step % 50 == 0 && actors.iter().all(|actor| actor.role == Role::Leader) && is_tidy(&world) {
            assert_eq!(world.contents(), (0..LOADS).flat_map(lots_of).collect::<Vec<_>>());
            return world.random.random();
        }
    }
    let world = world.lock();
    let files: Vec<_> = world.machines.iter().map(|(name, machine)| (name, &machine.files)).collect();
    panic!("the loads never ended, or upkeep never put the files right: {files:?} {:?}", world.snapshot());
}

fn advance(world: &Mutex<World>, actors: &mut Vec<Actor>) {
    let step = {
        let world = &mut *world.lock();
        if !world.late.is_empty() && world.random.random_bool(0.03) {
            let message = world.late.swap_remove(world.random.random_range(0..world.late.len()));
            world.deliver(message);
        }
        if world.random.random_bool(0.01) {
            world.snapshot();
            at_once(world.catalog.forget_older_than(Duration::ZERO)).expect("the log is in memory");
        }
        world.step += 1;
        world.step
    };
    let mut context = Context::from_waker(Waker::noop());
    actors.retain_mut(|actor| actor.paused_until > step || actor.work.poll_unpin(&mut context).is_pending());
}

fn trouble_a_coordinator<'a>(world: &'a Mutex<World>, actors: &mut [Actor<'a>]) {
    let World { random, step, .. } = &mut *world.lock();
    let actor = &mut actors[random.random_range(0..actors.len())];
    match random.random_range(0..1000) {
        0..40 => actor.paused_until = *step + random.random_range(0..150),
        40..45 => *actor = Actor::start(actor.role, world, 0),
        _ => {}
    }
}

fn trouble_a_worker(world: &mut World) {
    let name = world.machines.keys().choose(&mut world.random).expect("there are machines").clone();
    let is_up = world.machines[&name].is_up;
    match world.random.random_range(0..1000) {
        0..8 => world.machine(&name).is_up = false,
        8..60 if !is_up => world.restart(&name),
        60..62 => world.machine(&name).is_full = true,
        62..80 => world.machine(&name).is_full = false,
        80..86 => {
            let files = spare_files(world, &name);
            files
                .into_iter()
                .choose(&mut world.random)
                .into_iter()
                .for_each(|id| world.machine(&name).destroy(id));
        }
        86..90 if spare_files(world, &name).len() == world.machines[&name].files.len() => {
            spare_files(world, &name).into_iter().for_each(|id| world.machine(&name).destroy(id));
            world.machine(&name).worker.disk = format!("since step {}", world.step);
            world.machine(&name).is_up = false;
        }
        90 => world.add_machine(world.machines.len()),
        91 => _ = world.commit(&world.catalog, Change::Retire { worker: name }),
        _ => {}
    }
}

fn trouble_a_disk(world: &mut World) {
    let name = world.machines.keys().choose(&mut world.random).expect("there are machines").clone();
    match world.random.random_range(0..1000) {
        0..10 => world.machine(&name).hangs = true,
        10..35 => world.release_disk(&name),
        _ => {}
    }
}

/// The files that a fault may take from this worker. Nothing can be promised if it takes the last listed copy.
fn spare_files(world: &World, name: &str) -> Vec<ballpark_storage::SegmentId> {
    let snapshot = world.snapshot();
    let is_spare = |id: &_| {
        let has_it = |other: &String| other != name && world.machines[other].files.contains(id);
        snapshot.segments().all(|stored| stored.info.id != *id || stored.holders.iter().any(has_it))
    };
    world.machines[name].files.iter().copied().filter(is_spare).collect()
}

fn heal(world: &mut World) {
    world.unreliability = 0.0;
    for name in world.machines.keys().cloned().collect::<Vec<_>>() {
        world.machine(&name).is_full = false;
        world.release_disk(&name);
        if !world.machines[&name].is_up {
            world.restart(&name);
        }
    }
}

/// Whether each segment is on just its homes, and no worker has any other file.
fn is_tidy(world: &World) -> bool {
    let snapshot = world.snapshot();
    let mut belong = BTreeSet::new();
    for stored in snapshot.segments() {
        // Faults took every copy between their confirmation and the commit, which is as if just after it.
        if world.machines.values().all(|machine| !machine.files.contains(&stored.info.id)) {
            continue;
        }
        let homes = snapshot.homes_among(home_partition(TABLE, stored.info.partition, PARTITIONS), |_| true);
        if stored.info.is_wider_than(PARTITIONS)
            || homes.len() != stored.holders.len()
            || !homes.iter().all(|home| stored.holders.contains(&home.name))
        {
            return false;
        }
        belong.extend(stored.holders.iter().map(|name| (name, stored.info.id)));
    }
    let files =
        snapshot.workers.keys().flat_map(|name| world.machines[name].files.iter().map(move |id| (name, *id)));
    world.late.is_empty() && files.collect::<BTreeSet<_>>() == belong
}

/// Even loads are small. Odd ones fill two spools, which the last of them builds in turns, as an import does.
fn lots_of(load: usize) -> Vec<Lot> {
    let spools = 0..1 + load % 2;
    spools.flat_map(|spool| (0..PARTITIONS).map(move |partition| Lot { load, spool, partition })).collect()
}

/// A client that sends its load until it is acknowledged.
async fn insist(world: &Mutex<World>, load: usize) {
    let fleet = Simulated::new(world);
    while attempt(&fleet, world, load).await.is_err() {
        fleet.sleep(Duration::from_secs(1)).await;
    }
    let mut contents = world.lock().contents();
    contents.retain(|lot| lot.load == load);
    assert_eq!(contents, lots_of(load), "an acknowledged load is not in the table once");
}

async fn attempt(fleet: &Simulated<'_>, world: &Mutex<World>, load: usize) -> Result<Loaded> {
    let snapshot = fleet.latest().await?;
    let table_id = snapshot.tables.get(TABLE).map(|table| table.id);
    let table = Definition {
        name: TABLE.into(),
        schema: Arc::new(Schema::empty()),
        shard_key: None,
        time_column: None,
    };
    let uncommitted = Uncommitted::default();
    let delivery = Delivery::new(fleet, &uncommitted, table);
    let outcome = async {
        let mut in_turns = Vec::new();
        for spool in lots_of(load).chunks(PARTITIONS as usize) {
            let source = |partition, lots: &[Lot]| (partition, world.lock().spool(lots.into()));
            let sources = match load % 2 {
                0 => vec![source(None, spool)],
                _ => (0..)
                    .zip(spool.chunks((PARTITIONS / snapshot.partitions) as usize))
                    .map(|(number, lots)| source(Some(PartitionId::new(number, snapshot.partitions)), lots))
                    .collect(),
            };
            if load == LOADS - 2 {
                in_turns.extend(sources);
            } else {
                let order = |(partition, source)| delivery.order(partition, source, &[]);
                delivery.build_all(sources.into_iter().map(order).collect()).await?;
            }
        }
        delivery.build_in_turns(stream::iter(in_turns).boxed()).await?;
        let (delivery, load) = (&delivery, &super::Identity { id: load.to_string(), ..Default::default() });
        let commit = |snapshot: std::sync::Arc<_>| async move {
            delivery.commit(delivery.confirm_load(&snapshot, table_id, load, &[]).await?).await
        };
        delivery.loaded(load, delivery.commit_once(&load.id, commit).await?)
    }
    .await;
    delivery.clear_away().await;
    outcome
}

async fn lead(world: &Mutex<World>) {
    let (fleet, uncommitted) = (Simulated::new(world), Uncommitted::default());
    let options = UpkeepOptions {
        away_after: Duration::from_secs(3),
        bytes_per_second: 2 << 20,
        partition_rows: None,
        purge_after: Duration::MAX,
        purge_percent: 100,
        keep_versions: Duration::ZERO,
    };
    let steward = Steward::new(&fleet, &uncommitted, options);
    let repair = async || {
        fleet.latest().await?;
        steward.survey().await;
        steward.repair(steward.plan_repairs(&Default::default())).await?;
        steward.dismiss_retired(async { InUse::default() }).await
    };
    // With no grace at all, a load can be swept from under its feet for ever. That is safe, but never ends.
    let sweep = async || {
        let grace = if world.lock().step < STORMY_STEPS { Duration::ZERO } else { Duration::from_secs(10) };
        steward.sweep(grace, async { InUse::default() }).await
    };
    let compact = async || {
        for table in fleet.catalog().known().stored_tables() {
            steward.compact(table.name.clone()).await?;
        }
        Ok(())
    };
    futures::join!(for_ever(&fleet, repair), for_ever(&fleet, compact), for_ever(&fleet, sweep));
}

async fn for_ever(fleet: &Simulated<'_>, duty: impl AsyncFn() -> Result<()>) {
    loop {
        if let Err(error) = duty().await {
            assert!(error.is_transient() || error.code == Code::UnknownWorker, "{error}");
        }
        fleet.sleep(Duration::from_secs(1)).await;
    }
}
