//! One exact query, from the coordinator's side: it waits its turn, and makes attempts until one gives the answer.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{AsArray, RecordBatch};
use ballpark_catalog::Snapshot;
use ballpark_error::{Code, Error, Kind, Result};
use ballpark_plan::ExactPlan;
use ballpark_sql::Moved;
use ballpark_storage::SegmentId;
use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use crate::attempt::{Attempt, Joins, Shared};
use crate::cuts::{ends_of_cuts, until_healed};
use crate::node::{
    Allowance, Asker, Capacity, ExactLimits, MAX_HOSTED, Resources, Turns, VERDICTS, too_large_to_spill,
};
use crate::optimize::{Needed, Network};
use crate::physical::Manner;
use crate::scan::{Fractions, Pieces, SMALL_ROWS};
use crate::{Cluster, Progress};

/// The most that one materialized result may take: this many bytes, and this share of the coordinator's memory.
const MOST_MATERIALIZED: (usize, usize) = (64 << 20, 64);

/// Every worker that has rows of a query takes part, up to this many for each [`SMALL_ROWS`] of its largest input.
const MEMBERS_FOR_SMALL_ROWS: u64 = 4;

/// After this many attempts have lost a member, the coordinator also runs the plan by itself.
const LOSSES_BEFORE_ALONE: u32 = 2;

/// After each so many attempts that failed though their members answer, the next has half of them.
const SETBACKS_BEFORE_FEWER: u32 = 3;

/// The errors that more members may mend.
const LACK_OF_ROOM: [Code; 2] = [Code::OutOfMemory, Code::TooLargeToSpill];

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A cache may have a segment that no holder keeps. But an attempt takes a turn, and is slow to find that none has.
const TRY_CACHES_EVERY: Duration = Duration::from_secs(300);
/// A cut that stops a query may shift so that it no longer does. But an attempt takes a turn.
const TRY_IN_A_CUT_EVERY: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// A query is taken for the cause of a shortage once that was likely so many times more often than not.
const LIKELY_ENOUGH: u32 = 3;
/// Or once it has found no room for so long on nodes that had no other attempt to wait for.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(300);
/// Long enough for a node that does not answer a ping to be known as silent.
const ROLL_CALL: Duration = Duration::from_secs(1);
const ASK_OF_DISKS_EVERY: Duration = Duration::from_secs(5);

/// Bounds how many of these queries a coordinator runs at once. The rest wait their turn. Small ones,
/// such as a BI tool's look at a table, do not wait behind large ones.
pub struct Lanes {
    large: Lane,
    pub(crate) small: Lane,
    pub(crate) listings: Lane,
}

pub(crate) struct Lane {
    pub turns: Arc<Turns>,
    pub allowance: Allowance,
}

impl Lanes {
    pub fn new(dir: &Path, limits: ExactLimits) -> Self {
        let lane = |turns, threads| Lane {
            turns: Turns::new(turns),
            allowance: Allowance::new(dir, threads, limits),
        };
        let mut listings = lane(2, 1);
        listings.allowance.gives_way = false;
        Self { large: lane(MAX_HOSTED, 4), small: lane(8, 1), listings }
    }
}

/// Runs the plan until it has its answer or an error that no retry can mend. Dropping this cancels it.
pub async fn run(
    cluster: &dyn Cluster,
    plan: &ExactPlan,
    snapshot: &Snapshot,
    asker: Asker,
    progress: &watch::Sender<Progress>,
) -> Result<RecordBatch> {
    run_into(cluster, plan, snapshot, asker, progress, None).await
}

/// Runs the plan into the [`Sink`](crate::Sink) of each node that makes any of its rows. Every row is in exactly one of
/// the receipts. Sinks may have taken other rows too, from attempts that failed.
pub async fn store(
    cluster: &dyn Cluster,
    plan: &ExactPlan,
    snapshot: &Snapshot,
    order: Bytes,
) -> Result<Vec<Bytes>> {
    let receipts =
        run_into(cluster, plan, snapshot, Asker::nobody(), &watch::Sender::default(), Some(order)).await?;
    Ok(receipts.column(0).as_binary::<i32>().iter().flatten().map(Bytes::copy_from_slice).collect())
}

async fn run_into(
    cluster: &dyn Cluster,
    plan: &ExactPlan,
    snapshot: &Snapshot,
    asker: Asker,
    progress: &watch::Sender<Progress>,
    order: Option<Bytes>,
) -> Result<RecordBatch> {
    let Needed { ref plan, work, enough_rows } = Needed::of(plan)?;
    let needed = plan.segments.iter().flatten().map(|stored| stored.live_rows()).sum();
    progress.send_modify(|progress| progress.rows = needed);
    let fractions = Arc::new(Fractions::new(plan, progress.clone()));
    let rows = work.into_iter().max().unwrap_or(0);
    let members = ((rows / SMALL_ROWS * MEMBERS_FOR_SMALL_ROWS) as usize).min(snapshot.workers.len());
    let lane = if members == 0 { &cluster.lanes().small } else { &cluster.lanes().large };
    let most_bytes = MOST_MATERIALIZED.0.min(ballpark_memory::total() / MOST_MATERIALIZED.1);
    let network = Network { workers: members, most_bytes };
    let shared = Shared {
        asker,
        peers: cluster.peers(),
        plan,
        sink: cluster.sink(),
        order,
        network,
        fractions,
        results: Arc::default(),
    };
    let query =
        Query { cluster, snapshot, progress, shared, lane, enough_rows, members_lost: Semaphore::new(0) };

    let alone = async {
        loop {
            if let Ok(lost) = query.members_lost.acquire_many(LOSSES_BEFORE_ALONE).await {
                lost.forget();
            }
            // One node may run out of memory where many do not, but it may have been short only for the moment.
            if let Ok(rows) = query.attempts(Tactics::new(0), None).await {
                return rows;
            }
        }
    };
    tokio::select! {
        answer = query.attempts(Tactics::new(members), Some(&lane.turns)) => answer,
        rows = alone => Ok(rows),
    }
}

struct Query<'a> {
    cluster: &'a dyn Cluster,
    snapshot: &'a Snapshot,
    progress: &'a watch::Sender<Progress>,
    shared: Shared<'a>,
    lane: &'a Lane,
    enough_rows: Option<u64>,
    /// A permit for each attempt that was lost with a member.
    members_lost: Semaphore,
}

impl Query<'_> {
    /// Without `turns`, the attempts share the turn that the query's other attempts have.
    async fn attempts(&self, mut tactics: Tactics, turns: Option<&Arc<Turns>>) -> Result<RecordBatch> {
        let Shared { asker, peers, plan, .. } = self.shared;
        let (mut is_first, mut held_up, mut turn) = (true, false, None);
        let (mut lost, mut tried) = (HashSet::new(), Instant::now());
        loop {
            if let Some(turns) = turns.filter(|_| !held_up && turn.is_none()) {
                turn = Some(turns.take(asker).await);
            }
            let is_suspect = |worker: &String| tactics.leaves_out(worker) || self.cluster.is_suspect(worker);
            let pieces =
                Arc::new(Pieces::locate(plan, self.cluster, is_suspect).in_parts_of(self.enough_rows));
            if !lost.is_empty() {
                lost = self.lost_among(&pieces, |segment| lost.contains(segment)).await;
            }
            held_up = !pieces.unreachable(&HashSet::new()).is_empty()
                || !lost.is_empty() && tried.elapsed() < TRY_CACHES_EVERY;
            let is_in_a_cut = !tactics.cut.ends.is_empty();
            let unreachable =
                if is_in_a_cut && !held_up { pieces.partitions() } else { pieces.unreachable(&lost) };
            self.progress.send_modify(|progress| progress.unreachable = unreachable);
            let (holders, looks) = (pieces.all_holders(), tactics.cut.looks_for_healing());
            if held_up {
                // Waiting out an outage must not hold up queries of other tables.
                turn = None;
            } else if std::mem::take(&mut tactics.cut.stops_the_query) {
                turn = None;
                _ = timeout(TRY_IN_A_CUT_EVERY, until_healed(peers, &holders, looks)).await;
                tactics.heal();
                continue;
            } else if turns.is_some() && turn.is_none() {
                continue;
            } else {
                let mut members = pieces.members(tactics.members);
                members.retain(|member| !tactics.leaves_out(member));
                let (query, manner, is_first) = (&self.shared, tactics.manner, std::mem::take(&mut is_first));
                let (pieces_now, was_crowded) = (pieces.clone(), tactics.crowding.is_felt());
                let attempt = Attempt {
                    query,
                    pieces: pieces_now,
                    members: &members,
                    manner,
                    joins: tactics.joins,
                    is_first,
                    was_crowded,
                };
                let mut trusted = pieces.holders();
                trusted.retain(|holder| !tactics.unfit.contains(*holder));
                let outcome = tokio::select! {
                    biased;
                    outcome = attempt.run(self.lane.allowance.clone()) => outcome,
                    stuck = self.until_disks_stick(trusted.into_iter().cloned().collect()) => {
                        tactics.unfit.extend(stuck?);
                        continue;
                    }
                    () = until_healed(peers, &holders, looks), if is_in_a_cut => {
                        tactics.heal();
                        continue;
                    }
                    never = self.report_that_it_reads(), if is_in_a_cut => match never {},
                };
                // A node that cannot spill runs out of memory instead.
                if outcome
                    .as_ref()
                    .is_err_and(|error| may_be_a_disks(error) || error.code == Code::OutOfMemory)
                {
                    let failed = self.with_bad_disks(&members, |_| true).await;
                    if !failed.is_empty() {
                        tactics.unfit.extend(failed);
                        continue;
                    }
                    self.cluster.disk_fault_of(None).await.map_or(Ok(()), Err)?;
                }
                match outcome {
                    Ok(rows) => return Ok(rows),
                    Err(error) => {
                        let (code, of) = (error.code, members.len());
                        tracing::info!(%error, %code, members = of, "an exact attempt failed");
                        if error.is_transient() {
                            let unknown = pieces.holders().into_iter().filter(|it| !peers.is_silent(it));
                            let pings = unknown.map(|holder| peers.ping(holder));
                            timeout(ROLL_CALL, join_all(pings)).await.ok();
                            // Said at once, since only then does a coordinator ask whether it is cut off.
                            let pieces = Pieces::locate(plan, self.cluster, |_| false);
                            let report = |lost: &_| {
                                self.progress.send_modify(|it| it.unreachable = pieces.unreachable(lost));
                            };
                            report(&lost);
                            if error.code != Code::Busy && !VERDICTS.contains(&code) {
                                lost = self.lost_among(&pieces, |_| true).await;
                                report(&lost);
                                (held_up, tried) = (!lost.is_empty(), Instant::now());
                                turn.take_if(|_| held_up);
                            }
                        }
                        if members.iter().any(|member| peers.is_silent(member)) {
                            self.members_lost.add_permits(1);
                        } else if [Code::Unreachable, Code::NoCopy].contains(&code)
                            && !held_up
                            && let ends = ends_of_cuts(peers, &holders).await
                            && !ends.is_empty()
                        {
                            tracing::info!(
                                workers = ends.len(),
                                "an exact query has met a cut between workers"
                            );
                            tactics.bear_cut(ends, members.len());
                        } else {
                            let capacities = self.capacities(&members, &error).await;
                            tactics.learn(error, members.len(), &capacities)?;
                        }
                    }
                }
            }
            sleep(if held_up { RETRY_PAUSE } else { tactics.crowding.pause() }).await;
            let files = self.cluster.require_segments(self.snapshot.version, &plan.segments);
            if let Ok(Err(error)) = timeout(ROLL_CALL, files).await
                && !error.is_transient()
            {
                return Err(error);
            }
        }
    }

    /// A query that has met a cut says that it waits, until an attempt gets further or there is nothing left to read.
    async fn report_that_it_reads(&self) -> Infallible {
        let mut news = self.progress.subscribe();
        let before = news.borrow().fractions.clone();
        let has_read_all = !before.is_empty() && before.iter().all(|&fraction| fraction >= 1.0);
        _ = news.wait_for(|now| has_read_all || now.fractions != before).await.map(drop);
        self.progress.send_modify(|progress| progress.unreachable.clear());
        std::future::pending().await
    }

    /// Returns those of the workers whose disks have stopped answering, once there are any. Fails if the coordinator's has.
    async fn until_disks_stick(&self, workers: Vec<String>) -> Result<Vec<String>> {
        let is_stuck = |fault: &Error| fault.code == Code::DiskStuck;
        loop {
            sleep(ASK_OF_DISKS_EVERY).await;
            self.cluster.disk_fault_of(None).await.filter(is_stuck).map_or(Ok(()), Err)?;
            let stuck = self.with_bad_disks(&workers, is_stuck).await;
            if !stuck.is_empty() {
                return Ok(stuck);
            }
        }
    }

    async fn with_bad_disks(&self, workers: &[String], counts: fn(&Error) -> bool) -> Vec<String> {
        let ask = async |worker: &String| {
            let fault = self.cluster.disk_fault_of(Some(worker)).await.filter(counts)?;
            tracing::info!(%fault, "an exact query passes over a worker");
            Some(worker.clone())
        };
        let asked: Vec<_> = workers.iter().map(ask).collect();
        join_all(asked).await.into_iter().flatten().collect()
    }

    /// Of the segments that are `doubted`, those of which every holder is silent or says that it has no sound copy.
    async fn lost_among(&self, pieces: &Pieces, doubted: impl Fn(&SegmentId) -> bool) -> HashSet<SegmentId> {
        let (mut lost, mut held) = (HashSet::new(), HashMap::<&String, Vec<SegmentId>>::new());
        for (segment, holders) in pieces.copies().filter(|(segment, _)| doubted(segment)) {
            if lost.insert(segment) {
                let live = holders.filter(|holder| !self.shared.peers.is_silent(holder));
                live.for_each(|holder| held.entry(holder).or_default().push(segment));
            }
        }
        let ask = async |(holder, segments): (&String, Vec<SegmentId>)| {
            let answer = timeout(ROLL_CALL, self.cluster.kept_by(holder, segments.clone())).await;
            answer.ok().and_then(Result::ok).unwrap_or(segments)
        };
        let asked: Vec<_> = held.into_iter().map(ask).collect();
        join_all(asked).await.iter().flatten().for_each(|kept| _ = lost.remove(kept));
        lost
    }

    /// The resources of each node, if the error may be for want of them.
    async fn capacities(&self, members: &[String], error: &Error) -> Capacities {
        let lacks_disk = match error.code {
            Code::OutOfMemory | Code::LikelyGreedy | Code::NodeIsFull | Code::TooLarge => false,
            Code::TooLargeToSpill | Code::DiskFull => true,
            _ => return Capacities::default(),
        };
        let ask = async |member: &String| {
            Some((member.clone(), self.shared.peers.call(member, &Capacity).await.ok()?))
        };
        let asked: Vec<_> = members.iter().map(ask).collect();
        let members = join_all(asked).await.into_iter().flatten().collect();
        let coordinator = self.lane.allowance.clone().resources().await.unwrap_or_default();
        Capacities { members, coordinator, lacks_disk }
    }
}

#[derive(Default)]
struct Capacities {
    /// Those that have answered.
    members: Vec<(String, Resources)>,
    coordinator: Resources,
    /// Whether members are compared by their disks, or else by their memory.
    lacks_disk: bool,
}

impl Capacities {
    /// Whether the coordinator might spill the whole of a query, though some member could not spill its part.
    fn may_spill_alone(&self) -> bool {
        let least = self.members.iter().map(|(_, member)| member.room).min();
        least.is_none_or(|least| least <= self.coordinator.room / 5 * 4)
    }
}

fn may_be_a_disks(error: &Error) -> bool {
    error.code == Code::Io || error.code == crate::node::damaged_spill().code
}

/// How a query has fared beside others on nodes that were short of memory.
#[derive(Default)]
pub(crate) struct Crowding {
    made_way: u32,
    likely_greedy: u32,
    full_since: Option<Instant>,
}

impl Crowding {
    pub fn is_felt(&self) -> bool {
        self.made_way > 0
    }

    /// Before the next attempt, which would otherwise meet the same queries.
    pub fn pause(&self) -> Duration {
        let pause = (RETRY_PAUSE * (1 << self.made_way.min(8))).min(LONGEST_PAUSE);
        // Those that made way together would otherwise come back together, and none could be told from the others.
        if self.is_felt() { pause.mul_f64(0.5 + rand::random::<f64>()) } else { pause }
    }

    /// Passes an error on, unless waiting for other queries may mend it.
    pub fn bear(&mut self, error: Error) -> Result<()> {
        let full_since = self.full_since.take().unwrap_or_else(Instant::now);
        match error.code {
            Code::NodeIsFull if full_since.elapsed() > LONGEST_WAIT_FOR_ROOM => {
                return Err(ballpark_memory::shortage());
            }
            Code::CrowdedOut | Code::NodeIsFull => {
                (self.made_way, self.likely_greedy) =
                    (self.made_way + 1, self.likely_greedy.saturating_sub(1));
                self.full_since = (error.code == Code::NodeIsFull).then_some(full_since);
            }
            Code::LikelyGreedy if self.likely_greedy + 1 < LIKELY_ENOUGH => {
                (self.made_way, self.likely_greedy) = (self.made_way.max(2), self.likely_greedy + 1);
            }
            Code::LikelyGreedy => {
                self.likely_greedy = 0;
                return Err(ballpark_memory::shortage());
            }
            _ => return Err(error),
        }
        Ok(())
    }
}

/// How a query has fared with workers that cannot reach each other.
#[derive(Default)]
struct Cut {
    /// Of every broken link that it has met since the last healing.
    ends: BTreeSet<String>,
    /// Nothing is left to try while it lasts.
    stops_the_query: bool,
    healings: u32,
}

impl Cut {
    /// Going back to all the workers throws an attempt away. So links that come and go must stay whole for longer.
    fn looks_for_healing(&self) -> u32 {
        1 << self.healings.min(5)
    }
}

/// How the next attempt is made.
struct Tactics {
    /// At most. With none, the coordinator runs the whole plan on rows that it asks of their holders.
    members: usize,
    members_at_first: usize,
    /// Whether it has gone back to that many for want of memory or disk.
    has_gone_back: bool,
    /// Workers with too little memory or a bad disk.
    unfit: HashSet<String>,
    cut: Cut,
    manner: Manner,
    joins: Joins,
    setbacks: u32,
    full_disks: u32,
    crowding: Crowding,
}

impl Tactics {
    fn new(members: usize) -> Self {
        Self {
            members,
            members_at_first: members,
            has_gone_back: false,
            unfit: HashSet::new(),
            cut: Cut::default(),
            manner: Manner::Quick,
            joins: Joins::Watched,
            setbacks: 0,
            full_disks: 0,
            crowding: Crowding::default(),
        }
    }

    fn leaves_out(&self, worker: &String) -> bool {
        self.unfit.contains(worker) || self.cut.ends.contains(worker)
    }

    /// Adapts to an attempt that failed while these workers could not reach each other. It does without them, and then
    /// without any member, and then waits.
    fn bear_cut(&mut self, ends: BTreeSet<String>, members: usize) {
        if members == 0 {
            self.cut.stops_the_query = true;
        } else if ends.is_subset(&self.cut.ends) {
            self.members = 0;
        }
        self.cut.ends.extend(ends);
    }

    /// Takes back all that it has given up for a cut, or for want of the workers that it left out.
    fn heal(&mut self) {
        tracing::info!("an exact query that met a cut goes back to all its workers");
        let (cut, unfit) =
            (Cut { healings: self.cut.healings + 1, ..Cut::default() }, std::mem::take(&mut self.unfit));
        *self = Self { cut, unfit, joins: self.joins, ..Self::new(self.members_at_first) };
    }

    /// Adapts to an attempt that failed though all its `members` still answer, or gives up.
    fn learn(&mut self, error: Error, members: usize, capacities: &Capacities) -> Result<()> {
        let is_short_handed = !self.cut.ends.is_empty() && self.members_at_first > 0;
        match self.adapt(error, members, capacities) {
            Err(error) if is_short_handed && LACK_OF_ROOM.contains(&error.code) => {
                self.cut.stops_the_query = true;
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn adapt(&mut self, error: Error, members: usize, capacities: &Capacities) -> Result<()> {
        if self.pass_over_smaller(capacities, 0.5) {
            return Ok(());
        }
        let Err(error) = self.crowding.bear(error) else { return Ok(()) };
        // An attempt is ended before it fills a disk. So something else did, and perhaps only for a moment.
        self.full_disks += u32::from(error.code == Code::DiskFull);
        if error.code == Code::DiskFull && !self.full_disks.is_multiple_of(SETBACKS_BEFORE_FEWER) {
            return Ok(());
        }
        let error = if error.code == Code::DiskFull { too_large_to_spill() } else { error };
        match error.kind {
            Kind::Transient if error.code == Code::Busy => {}
            // With no members, it is the coordinator's own disk that fails.
            Kind::Transient
                if may_be_a_disks(&error) && members == 0 && self.setbacks >= SETBACKS_BEFORE_FEWER =>
            {
                return Err(error);
            }
            // Members may be unable to reach the holders of their rows.
            Kind::Transient => {
                self.setbacks += 1;
                if self.setbacks.is_multiple_of(SETBACKS_BEFORE_FEWER) {
                    self.members = members / 2;
                }
            }
            Kind::User if error.code == Code::TooManyPairs => self.joins = Joins::Reduced(Moved::All),
            Kind::User if error.code == Code::OutOfMemory && self.manner == Manner::Quick => {
                self.manner = Manner::Frugal;
            }
            // It was refused by its own budget, and not by a node.
            Kind::User
                if error.code == Code::OutOfMemory
                    && self.manner == Manner::Frugal
                    && error != ballpark_memory::shortage() =>
            {
                self.manner = Manner::Unshared;
            }
            // What made it do with fewer members may have passed.
            Kind::User
                if LACK_OF_ROOM.contains(&error.code)
                    && self.setbacks >= SETBACKS_BEFORE_FEWER
                    && !self.has_gone_back =>
            {
                (self.members, self.has_gone_back) = (self.members_at_first, true);
            }
            Kind::User if self.pass_over_smaller(capacities, 0.8) => {}
            // It may be only one member's disk that is nearly full.
            Kind::User
                if error.code == Code::TooLargeToSpill && members > 0 && capacities.may_spill_alone() =>
            {
                self.members = 0
            }
            // Some plans that DataFusion can run cannot be distributed.
            Kind::Bug if members > 0 => {
                tracing::warn!(%error, "a distributed plan failed, so the coordinator will run it alone");
                self.members = 0;
            }
            // A reduction takes memory and disk of its own.
            _ if matches!(self.joins, Joins::Reduced(_))
                && (error.kind == Kind::Bug
                    || [Code::OutOfMemory, Code::TooLarge, Code::TooLargeToSpill].contains(&error.code)) =>
            {
                tracing::warn!(%error, "a reduced plan failed, so its joins will run as they are");
                (self.joins, self.members) = (Joins::AsTheyAre, self.members_at_first);
            }
            // It may have computed a key of a row that the query drops before that.
            Kind::User if self.joins == Joins::Reduced(Moved::All) => {
                self.joins = Joins::Reduced(Moved::Safe)
            }
            Kind::User | Kind::Bug => return Err(error),
        }
        Ok(())
    }

    /// Leaves out the members that have less than this share of the largest one's memory or disk. Returns whether there were any.
    fn pass_over_smaller(&mut self, capacities: &Capacities, share: f64) -> bool {
        let size = |it: &Resources| if capacities.lacks_disk { it.disk } else { it.memory };
        let largest = capacities.members.iter().map(|(_, it)| size(it)).max().unwrap_or(0);
        let smaller = capacities.members.iter().filter(|(_, it)| (size(it) as f64) < share * largest as f64);
        let before = self.unfit.len();
        self.unfit.extend(smaller.map(|(member, _)| member.clone()));
        self.unfit.len() > before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tactics() -> Tactics {
        Tactics::new(16)
    }

    #[test]
    fn members_that_keep_failing_each_other_are_given_up_but_the_query_is_not() {
        let mut tactics = tactics();
        for _ in 0..100 {
            tactics.learn(Error::transient(Code::Busy, ""), tactics.members, &Capacities::default()).unwrap();
        }
        assert_eq!(tactics.members, 16);
        for _ in 0..100 {
            tactics
                .learn(Error::transient(Code::Unreachable, ""), tactics.members, &Capacities::default())
                .unwrap();
        }
        assert_eq!(tactics.members, 0);
    }

    #[test]
    fn a_cut_costs_its_ends_and_then_all_members_and_then_time_but_nothing_once_it_has_healed() {
        let (mut tactics, ends) = (tactics(), BTreeSet::from(["a", "b"].map(String::from)));
        tactics.bear_cut(ends.clone(), 16);
        assert!(tactics.members == 16 && ends.iter().all(|end| tactics.leaves_out(end)));
        tactics.bear_cut(ends.clone(), 14);
        assert!(tactics.members == 0 && !tactics.cut.stops_the_query);
        tactics.learn(too_large_to_spill(), 0, &Capacities::default()).unwrap();
        assert!(tactics.cut.stops_the_query);

        tactics.heal();
        assert!(tactics.members == 16 && !ends.iter().any(|end| tactics.leaves_out(end)));
        assert_eq!(tactics.learn(too_large_to_spill(), 0, &Capacities::default()), Err(too_large_to_spill()));
    }

    #[test]
    fn blame_does_not_add_up_while_others_hold_the_memory() {
        let mut crowding = Crowding::default();
        for code in [Code::LikelyGreedy, Code::CrowdedOut, Code::LikelyGreedy, Code::NodeIsFull].repeat(100) {
            crowding.bear(Error::transient(code, "")).unwrap();
        }
        assert!((0..LIKELY_ENOUGH).any(|_| crowding.bear(Error::transient(Code::LikelyGreedy, "")).is_err()));
    }

    #[test]
    fn a_query_does_not_fail_for_want_of_the_members_that_it_gave_up() {
        let mut tactics = tactics();
        let errors = [vec![Error::transient(Code::Unreachable, ""); 9], vec![ballpark_memory::shortage(); 2]];
        for error in errors.concat() {
            tactics.learn(error, tactics.members, &Capacities::default()).unwrap();
        }
        assert_eq!(tactics.members, 16);
        assert!(tactics.learn(ballpark_memory::shortage(), 16, &Capacities::default()).is_err());
    }

    #[test]
    fn the_coordinator_repeats_a_spill_only_if_it_has_more_room_than_some_member() {
        let learn = |rooms: [u64; 2], own| {
            let with = |room| Resources { memory: 1 << 30, disk: 0, room };
            let members = rooms.map(|room| (room.to_string(), with(room))).into();
            tactics().learn(
                too_large_to_spill(),
                2,
                &Capacities { members, coordinator: with(own), lacks_disk: true },
            )
        };
        assert_eq!(learn([1000, 990], 1010), Err(too_large_to_spill()));
        assert_eq!(learn([1000, 100], 1000), Ok(()));
        assert_eq!(learn([1000, 0], 0), Ok(()));
    }

    #[test]
    fn a_disk_that_is_full_for_a_moment_costs_no_member_but_one_that_stays_so_ends_the_query() {
        let (mut tactics, full) = (tactics(), Error::transient(Code::DiskFull, ""));
        tactics.learn(full.clone(), 16, &Capacities::default()).unwrap();
        assert_eq!(tactics.members, 16);
        let last =
            (0..10).find_map(|_| tactics.learn(full.clone(), tactics.members, &Capacities::default()).err());
        assert_eq!(last, Some(too_large_to_spill()));
    }

    #[test]
    fn other_errors_end_the_query_once_there_is_nothing_left_to_try() {
        assert!(tactics().learn(Error::overflow("a sum"), 4, &Capacities::default()).is_err());
        for error in [ballpark_memory::shortage(), Error::user(Code::TooLargeToSpill, ""), Error::bug("")] {
            let mut tactics = tactics();
            assert_eq!(tactics.learn(error.clone(), tactics.members, &Capacities::default()), Ok(()));
            assert_eq!(tactics.learn(error.clone(), tactics.members, &Capacities::default()), Err(error));
        }
    }
}
