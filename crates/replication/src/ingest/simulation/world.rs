//! The simulated workers, network and catalog log, and the checks that hold at every step.
//!
//! A segment here is a list of *lots*, each standing for the rows that one load had for one partition.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use ballpark_catalog::{Catalog, Change, Holder, Located, Log, Snapshot, Tail, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::{SegmentId, SegmentInfo};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::copies::{Custody, Inventory, Keep, Remove};
use crate::ingest::build::Built;
use crate::ingest::{Build, Source};

pub const PARTITIONS: u32 = 2;
/// Two small loads are then enough to be folded into the partitions.
const ROWS_IN_A_LOT: u64 = 70_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lot {
    pub load: usize,
    pub spool: usize,
    pub partition: u32,
}

/// A request that has left its sender. It may arrive after the sender has given up on it.
pub enum Message {
    Build(String, Build),
    Keep(String, Keep),
    Remove(String, Remove),
    Commit(Change),
}

pub struct Machine {
    pub worker: Worker,
    pub files: BTreeSet<SegmentId>,
    /// What a fault took from the disk. The catalog may list these until upkeep notices.
    destroyed: BTreeSet<SegmentId>,
    custody: Custody,
    pub is_up: bool,
    pub is_full: bool,
    /// Its disk ends no write, while it still answers all else.
    pub hangs: bool,
    /// What it has been asked meanwhile.
    pub held_up: Vec<Message>,
}

impl Machine {
    pub fn destroy(&mut self, id: SegmentId) {
        self.files.remove(&id);
        self.destroyed.insert(id);
    }

    fn has_or_had(&self, id: SegmentId) -> bool {
        self.files.contains(&id) || self.destroyed.contains(&id)
    }

    fn write(&mut self, id: SegmentId) -> Result<()> {
        if self.is_full {
            return Err(Error::transient(Code::DiskFull, "the disk is full"));
        }
        self.files.insert(id);
        self.destroyed.remove(&id);
        Ok(())
    }
}

pub struct World {
    pub random: SmallRng,
    pub step: u64,
    /// How often a message is lost or late.
    pub unreliability: f64,
    /// For work that is done again because it was late.
    pub has_budget: bool,
    pub machines: BTreeMap<String, Machine>,
    pub late: Vec<Message>,
    pub log: SharedLog,
    /// Reads the log without delay.
    pub catalog: Catalog,
    pub lots: BTreeMap<SegmentId, Vec<Lot>>,
}

impl World {
    pub fn new(seed: u64, partitions: u32) -> Self {
        let (mut random, log) = (SmallRng::seed_from_u64(seed), SharedLog::default());
        let copies = random.random_range(2..=3);
        let mut world = Self {
            unreliability: [0.0, 0.02, 0.1][random.random_range(0..3)],
            catalog: Catalog::over(Box::new(log.clone())),
            random,
            log,
            step: 0,
            has_budget: true,
            machines: BTreeMap::new(),
            late: Vec::new(),
            lots: BTreeMap::new(),
        };
        world.must_commit(Change::Found { cluster: 1, secret: [0; 32], partitions, copies });
        let hosts = world.random.random_range(2..=4);
        for index in 0..hosts + world.random.random_range(0..2) {
            world.add_machine(index % hosts);
        }
        world
    }

    pub fn add_machine(&mut self, host: usize) {
        let (name, host) = (format!("worker-{}", self.machines.len()), format!("host-{host}"));
        let worker = Worker {
            address: name.clone(),
            name: name.clone(),
            host,
            zone: None,
            disk: "first".into(),
            joined: 0,
            retiring: false,
        };
        let (files, destroyed, held_up, is_up, is_full, hangs) = Default::default();
        let machine =
            Machine { worker, files, destroyed, custody: Custody::new(0), is_up, is_full, hangs, held_up };
        self.machines.insert(name.clone(), machine);
        self.restart(&name);
    }

    pub fn machine(&mut self, name: &str) -> &mut Machine {
        self.machines.get_mut(name).expect("addresses are names")
    }

    pub fn restart(&mut self, name: &str) {
        let run = self.random.random();
        let machine = self.machine(name);
        (machine.is_up, machine.custody) = (true, Custody::new(run));
        let worker = machine.worker.clone();
        self.must_commit(Change::Join(vec![worker]));
    }

    pub fn release_disk(&mut self, name: &str) {
        let machine = self.machine(name);
        machine.hangs = false;
        let held_up = std::mem::take(&mut machine.held_up);
        self.late.extend(held_up);
    }

    pub fn snapshot(&self) -> Arc<Snapshot> {
        at_once(self.catalog.latest()).expect("the log is in memory")
    }

    fn must_commit(&mut self, change: Change) {
        at_once(self.catalog.commit(change)).expect("no rule forbids it");
    }

    /// A segment that exists only to be the source of a build, as a share of a spool does.
    pub fn spool(&mut self, lots: Vec<Lot>) -> Source {
        let id = self.name_segment(lots);
        Source::Segments(vec![Located { id, holders: vec!["spool".into()] }.into()])
    }

    fn name_segment(&mut self, lots: Vec<Lot>) -> SegmentId {
        let id = SegmentId::from(self.random.random::<u128>());
        self.lots.insert(id, lots);
        id
    }

    fn reach(&mut self, name: &str) -> Result<&mut Machine> {
        Some(self.machine(name)).filter(|machine| machine.is_up).ok_or_else(lost)
    }

    fn fetch(&self, by: &str, Located { id, holders }: &Located) -> Result<()> {
        let has = |name: &str| {
            name == "spool" || (self.machines[name].is_up && self.machines[name].files.contains(id))
        };
        if has(by) || holders.iter().any(|holder| has(holder)) {
            return Ok(());
        }
        Err(Error::transient(Code::NoCopy, "no holder has it"))
    }

    pub fn build(&mut self, name: &str, build: &Build) -> Result<Built> {
        let holder = self.reach(name)?.worker.holder();
        let Source::Segments(segments) = &build.source else { unreachable!("see `spool`") };
        segments
            .iter()
            .try_for_each(|it| self.fetch(name, &Located { id: it.id(), holders: it.holders.clone() }))?;
        let partition = build.layout.partition_id();
        let lots = segments.iter().flat_map(|located| &self.lots[&located.id()]);
        let lots: Vec<_> = lots
            .filter(|lot| partition.is_none_or(|it| it.among(PARTITIONS).contains(&lot.partition)))
            .copied()
            .collect();
        let rows = ROWS_IN_A_LOT * lots.len() as u64;
        let id = self.name_segment(lots);
        self.machine(name).custody.promise(id);
        self.machine(name).write(id)?;
        Ok(Built {
            apart: Vec::new(),
            segments: vec![SegmentInfo {
                id,
                partition,
                stored_rows: rows,
                bytes: rows,
                columns: Default::default(),
            }],
            holder,
        })
    }

    pub fn keep(&mut self, name: &str, Keep { segments, .. }: &Keep) -> Result<Holder> {
        for located in segments {
            let machine = self.reach(name)?;
            machine.custody.promise(located.id);
            if !machine.files.contains(&located.id) {
                self.fetch(name, located)?;
                self.machine(name).write(located.id)?;
            }
        }
        Ok(self.reach(name)?.worker.holder())
    }

    pub fn inventory(&mut self, name: &str) -> Result<Inventory> {
        let Machine { worker, custody, files, is_full, .. } = self.reach(name)?;
        Ok(Inventory {
            holder: worker.holder(),
            taken: custody.now(),
            cached: Vec::new(),
            looked_up: Vec::new(),
            widened: Vec::new(),
            segments: files.iter().copied().collect(),
            quarantined: Vec::new(),
            unreadable: Vec::new(),
            room: if *is_full { 0 } else { u64::MAX },
        })
    }

    pub fn remove(&mut self, name: &str, remove: &Remove) -> Result<()> {
        let machine = self.reach(name)?;
        for id in &remove.segments {
            if machine.custody.release(*id, remove.unless_kept_since) {
                machine.files.remove(id);
            }
        }
        self.check();
        Ok(())
    }

    /// Commits through one coordinator's catalog, or through the world's own for a late message.
    pub fn commit(&self, through: &Catalog, change: Change) -> Result<Arc<Snapshot>> {
        let is_join = matches!(change, Change::Join(_));
        let before = self.snapshot();
        let after = at_once(through.commit(change))?;
        let hosts = |snapshot: &Snapshot, holders: &[String]| {
            holders.iter().map(|name| &snapshot.workers[name].host).collect::<BTreeSet<_>>().len()
        };
        for stored in after.segments().filter(|_| !is_join) {
            let old = before.segments().find(|old| old.info.id == stored.info.id);
            let least = old.map_or(2, |old| hosts(&before, &old.holders).min(2));
            assert!(hosts(&after, &stored.holders) >= least, "{stored:?} is on too few hosts");
        }
        self.check();
        Ok(after)
    }

    pub fn deliver(&mut self, message: Message) {
        match message {
            Message::Build(name, build) => _ = self.build(&name, &build),
            Message::Keep(name, keep) => _ = self.keep(&name, &keep),
            Message::Remove(name, remove) => _ = self.remove(&name, &remove),
            Message::Commit(change) => _ = self.commit(&self.catalog, change),
        }
    }

    /// Every copy that the catalog lists is there, unless a fault took it.
    fn check(&self) {
        for stored in self.snapshot().segments() {
            for name in &stored.holders {
                assert!(self.machines[name].has_or_had(stored.info.id), "{name} lacks {stored:?}");
            }
        }
    }

    /// The lots in the table, in order.
    pub fn contents(&self) -> Vec<Lot> {
        let snapshot = self.snapshot();
        let mut lots: Vec<_> =
            snapshot.segments().flat_map(|stored| &self.lots[&stored.info.id]).copied().collect();
        lots.sort();
        lots
    }
}

pub fn lost() -> Error {
    Error::transient(Code::Unreachable, "no reply")
}

pub fn at_once<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("nothing in memory waits")
}

#[derive(Clone, Default)]
pub struct SharedLog(Arc<Mutex<Records>>);

#[derive(Default)]
struct Records {
    entries: Vec<Vec<u8>>,
    oldest: u64,
    checkpoint: Vec<u8>,
}

#[async_trait]
impl Log for SharedLog {
    async fn read(&self, after: u64) -> Result<Tail> {
        let Records { entries, oldest, checkpoint } = &*self.0.lock();
        let (oldest, end) = (*oldest, entries.len() as u64);
        let entries = (after.max(oldest)..end).map(|index| (index + 1, entries[index as usize].clone()));
        Ok(Tail {
            oldest,
            end,
            checkpoint: (after < oldest).then(|| checkpoint.clone()),
            entries: entries.collect(),
        })
    }

    async fn append(&self, version: u64, record: &[u8]) -> Result<()> {
        let entries = &mut self.0.lock().entries;
        if entries.len() as u64 + 1 == version {
            entries.push(record.into());
        }
        Ok(())
    }

    async fn checkpoint(&self, version: u64, record: &[u8]) -> Result<()> {
        let mut records = self.0.lock();
        if version > records.oldest {
            (records.oldest, records.checkpoint) = (version, record.into());
        }
        Ok(())
    }
}
