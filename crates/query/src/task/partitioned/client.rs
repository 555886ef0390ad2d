//! How one task reaches the owners of its partitioned lookups.
//!
//! Every worker works out the same owners from the task's layout: the holders of the side's table, in turn. An owner
//! that fails or falls silent is passed over for the next. Workers need not agree on that, since any can own any range.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_execute::partitioned::{Owners, Partners, Probe};
use ballpark_execute::{Prepared, Program, digest};
use ballpark_plan::Way;
use ballpark_scheduler::pool::Priority;
use ballpark_scheduler::scatter::Address;
use ballpark_storage::SegmentVersion;
use ballpark_transport::Lease;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_128;

use super::{Answer, Ask, Range, answer};
use crate::TaskRunner;
use crate::task::fanout::send;
use crate::task::lot::Lot;
use crate::task::{Effort, Job, Layout, Output, Stage, Supplies, Task, size};

/// After so many owners have failed at a range, the task fails, and its coordinator looks for news of the holders.
const ATTEMPTS: usize = 3;
/// With more holders than this, the synopsis of a table's outliers goes through relays.
const MOST_ASKERS: usize = 32;
const CHECK_LEASE_EVERY: Duration = Duration::from_millis(50);

pub struct Client {
    node: Arc<TaskRunner>,
    supplies: Arc<Supplies>,
    stage: Arc<Stage>,
    layout: Layout,
    lease: Lease,
    runtime: Handle,
    effort: Mutex<Effort>,
}

impl Client {
    pub(in crate::task) fn new(
        node: &Arc<TaskRunner>,
        supplies: &Arc<Supplies>,
        task: &Task,
        lease: Lease,
    ) -> Self {
        Self {
            node: node.clone(),
            supplies: supplies.clone(),
            stage: task.stage.clone(),
            layout: task.layout.of_lookups(),
            lease,
            runtime: Handle::current(),
            effort: Mutex::default(),
        }
    }

    /// What the owners have spent for this task, building aside, and all that has moved.
    pub fn effort(&self) -> Effort {
        *self.effort.lock()
    }

    /// Has every range indexed, unless this worker remembers their synopses. The lookups before it are ready.
    pub async fn prepare(&self, program: &Arc<Program>, lookup: usize) -> Result<()> {
        let worker_plan = &self.stage.worker_plan;
        let input = worker_plan.lookups[lookup].rows.driver();
        if self.stage.job.partners_by(Way::Stored, worker_plan).contains(&input) {
            program.set_lookup(lookup, self.outliers_of_a_partner(program, lookup, input).await?);
            return Ok(());
        }
        let mut identity = program.identity_of(lookup, &|input| self.layout.looked_up(input))?;
        let is_reusable = worker_plan.is_reusable(lookup);
        if !is_reusable {
            identity = xxh3_128(&[identity.to_le_bytes(), self.stage.run.into_bytes()].concat());
        }
        // The other tasks of a round arrive with this one, and will find its work done.
        let indexes = &self.node.tasks.indexes;
        if is_reusable {
            program.set_lookup(
                lookup,
                indexes.get_or(identity, self.index_all(program, lookup, identity)).await?,
            );
        } else {
            let turn = indexes.turn_of(identity);
            let _held = turn.lock.lock().await;
            if !program.has_lookup(lookup) {
                program.set_lookup(lookup, self.index_all(program, lookup, identity).await?);
            }
        }
        Ok(())
    }

    /// Only the list of the partner's [settled](Layout::settled) segments comes from an owner. What its small loads add
    /// to that is worked out here, so a correction costs each worker its own few rows.
    async fn outliers_of_a_partner(
        &self,
        program: &Arc<Program>,
        lookup: usize,
        input: usize,
    ) -> Result<Arc<Prepared>> {
        let (node, lots) = (&self.node, || self.layout.lots_of(input));
        let files = || lots().filter(|lot| !lot.is_of_small_loads()).flat_map(Lot::segments);
        let identity = program
            .identity_of(lookup, &|_| (0, files().map(|it| SegmentVersion::whole(it.id())).collect()))?;
        let ask = async {
            let (layout, lease) = (self.layout.settled(input), self.lease.clone());
            let task = Task { stage: self.stage.clone(), layout, delegate: false };
            let client = Self::new(node, &self.supplies, &task, lease);
            let settled = client.index_all(program, lookup, identity).await;
            *self.effort.lock() += client.effort();
            settled
        };
        let settled = node.tasks.indexes.get_or(identity, ask).await?;

        let recent = lots().filter(|lot| lot.is_of_small_loads()).flat_map(Lot::wanted).collect_vec();
        if recent.is_empty() {
            return Ok(settled);
        }
        let name = digest((identity, recent.iter().map(|it| it.spec).collect_vec()));
        let work_out = async {
            let mut segments = vec![Vec::new(); self.stage.worker_plan.inputs.len()];
            segments[input] = node.segments(recent).await?;
            let (program, settled, lease) = (program.clone(), settled.clone(), self.lease.clone());
            let list = move || program.raised_outliers(lookup, &settled, &segments, &|| lease.check());
            let raised = node.tasks.builders(lookup).run(Priority::FIRST, list).await;
            if raised.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
                let recent = lots().filter(|lot| lot.is_of_small_loads()).flat_map(Lot::segments);
                node.distrust(&recent.map(|spec| spec.id()).collect_vec()).await;
            }
            raised
        };
        settled.raised_by(&*node.tasks.indexes.get_or(name, work_out).await?)
    }

    async fn index_all(
        &self,
        program: &Arc<Program>,
        lookup: usize,
        identity: u128,
    ) -> Result<Arc<Prepared>> {
        let worker_plan = &self.stage.worker_plan;
        let of = &worker_plan.lookups[lookup];
        let ranges = (0..of.ranges(worker_plan.partitions)).collect_vec();
        let mut asked = self.owners(lookup);
        let is_relayed = of.is_of_outliers && asked.len() > MOST_ASKERS;
        if is_relayed {
            asked = relays(&asked, &self.node.address);
        }
        let synopses =
            self.synopses(&asked, Range { lookup, identity, number: 0, is_relayed }, &ranges).await?;
        let program = program.clone();
        let merge = move || program.prepare_partitioned(lookup, identity, &synopses);
        self.node.tasks.builders(lookup).run(Priority::FIRST, merge).await
    }

    /// For a relay.
    pub(super) async fn synopsis_from_owner(self, range: Range) -> Result<Bytes> {
        let (owners, range) = (self.owners(range.lookup), Range { is_relayed: false, ..range });
        Ok(self.synopses(&owners, range, &[range.number]).await?.remove(0))
    }

    async fn synopses(&self, owners: &[Address], like: Range, ranges: &[u32]) -> Result<Vec<Bytes>> {
        self.at_owners(owners, ranges, |owner, places| {
            let range = |at: usize| Range { number: ranges[at], ..like };
            try_join_all(places.iter().map(|&at| self.index(owner.clone(), range(at)))).boxed()
        })
        .await
    }

    /// One result for each of `ranges`. `ask` is given an owner, and the places in `ranges` of those that it owns.
    async fn at_owners<'a, T>(
        &'a self,
        owners: &[Address],
        ranges: &[u32],
        ask: impl Fn(Address, &[usize]) -> BoxFuture<'a, Result<Vec<T>>>,
    ) -> Result<Vec<T>> {
        let mut failed = Vec::new();
        let mut results: Vec<Option<T>> = ranges.iter().map(|_| None).collect();
        let mut error = Error::transient(Code::Unreachable, "no worker that could index a lookup answers");
        for _ in 0..ATTEMPTS {
            let is_well = |owner: &&Address| !failed.contains(*owner) && !self.node.peers.is_silent(owner);
            let owner_of = |at: &usize| {
                let turns = owners.iter().cycle().skip(ranges[*at] as usize % owners.len());
                turns.take(owners.len()).find(is_well).cloned()
            };
            let due = results.iter().positions(Option::is_none).into_group_map_by(owner_of);
            let due =
                due.into_iter().map(|(owner, places)| Some((owner?, places))).collect::<Option<Vec<_>>>();
            let Some(due) = due else { break };
            let replies = join_all(due.iter().map(|(owner, places)| ask(owner.clone(), places))).await;
            for ((owner, places), reply) in due.into_iter().zip(replies) {
                match reply {
                    Ok(some) => places.into_iter().zip(some).for_each(|(at, one)| results[at] = Some(one)),
                    Err(cause) if cause.is_transient() => {
                        failed.push(owner);
                        error = cause;
                    }
                    Err(cause) => return Err(cause),
                }
            }
        }
        results.into_iter().collect::<Option<_>>().ok_or(error)
    }

    /// Each table begins with another, so that no worker owns the first range of all. One with no segments to read
    /// has no holders, and each worker then indexes its nothing for itself.
    fn owners(&self, lookup: usize) -> Vec<Address> {
        let input = self.stage.worker_plan.lookups[lookup].rows.driver();
        let holders = self.layout.lots_of(input).flat_map(|lot| &lot.holders).unique().sorted();
        let mut owners = holders.map(|holder| Address::from(holder.as_str())).collect_vec();
        if owners.is_empty() {
            owners.push(self.node.address.as_str().into());
        }
        let first =
            BuildHasherDefault::<DefaultHasher>::new().hash_one(&self.stage.worker_plan.inputs[input].table);
        let first = first as usize % owners.len();
        owners.rotate_left(first);
        owners
    }

    /// Returns the range's synopsis.
    async fn index(&self, owner: Address, range: Range) -> Result<Bytes> {
        // An urgent query may come to wait for the same index.
        let priority = self.stage.priority.min(Priority::urgent_for(Duration::ZERO));
        let stage = Arc::new(Stage { job: Job::Index(range), priority, ..Stage::clone(&self.stage) });
        let task = Task { stage, layout: self.layout.clone(), delegate: false };
        let done = send(self.node.tasks.dispatcher.clone(), self.supplies.clone(), owner, task).await?;
        *self.effort.lock() += done.effort;
        let Output::Pieces(mut pieces) = done.output else { return Err(Error::bug("that is no synopsis")) };
        pieces.pop().ok_or_else(|| Error::bug("a range has no synopsis"))
    }

    async fn probe(&self, owner: Address, lookup: usize, ask: Ask) -> Result<Vec<Partners>> {
        for _ in 0..ATTEMPTS {
            let reply = if *owner == *self.node.address {
                answer(&self.node, Ask { probes: ask.probes.clone(), ..ask }, self.lease.clone()).await?
            } else {
                let reply = self.node.peers.run(&owner, &ask).await?;
                self.effort.lock().bytes_moved += size(&ask) + size(&reply);
                reply
            };
            match reply {
                Answer::Partners(partners, effort) => {
                    *self.effort.lock() += effort;
                    return Ok(partners);
                }
                Answer::Lacks { ranges } => {
                    let range = |number| Range { lookup, identity: ask.identity, number, is_relayed: false };
                    try_join_all(ranges.into_iter().map(|number| self.index(owner.clone(), range(number))))
                        .await?;
                }
            }
        }
        Err(Error::transient(
            Code::Overloaded,
            format!("the worker at {owner} has no room for this query's indexes"),
        ))
    }

    async fn lapse(&self) -> Error {
        loop {
            match self.lease.check() {
                Ok(()) => tokio::time::sleep(CHECK_LEASE_EVERY).await,
                Err(lapsed) => return lapsed,
            }
        }
    }
}

/// About as many as each has askers, in the order in which this asker tries them. The first owner is not among them.
fn relays(owners: &[Address], asker: &str) -> Vec<Address> {
    let mut relays = owners[1..].iter().rev().step_by(owners.len().isqrt()).cloned().collect_vec();
    let first = xxh3_128(asker.as_bytes()) as usize % relays.len();
    relays.rotate_left(first);
    relays
}

impl Owners for Client {
    fn ask(&self, lookup: usize, identity: u128, probes: Vec<Probe>) -> Result<Vec<Partners>> {
        if probes.is_empty() {
            return Ok(Vec::new());
        }
        let ranges = probes.iter().map(|probe| probe.range).collect_vec();
        let owners = self.owners(lookup);
        let answers = self.at_owners(&owners, &ranges, |owner, places| {
            let probes = places.iter().map(|&at| probes[at].clone()).collect();
            self.probe(owner, lookup, Ask { identity, priority: self.stage.priority, probes }).boxed()
        });
        self.runtime.block_on(async {
            tokio::select! {
                answers = answers => answers,
                lapsed = self.lapse() => Err(lapsed),
            }
        })
    }
}
