//! The exact-only path: a query that cannot be estimated runs to its end on datafusion-distributed's own
//! planner.
//!
//! Such a plan holds state on every node that takes part, so losing any of them loses the whole
//! *attempt*, and the query starts again on those that are left. One attempt goes like this:
//!
//! 1. The inputs are cut into pieces, and a few live workers that hold most of them are chosen (`pieces`).
//! 2. Each of these *members* opens a sandbox for the attempt, under a lease (`host`, `sandbox`, `allowance`).
//! 3. The coordinator plans the query (`session`) and runs its top stage, in a sandbox too (`attempt`).
//!    Scans (`scan`) read what their own node holds, and ask a holder for the rest (`read`).
//! 4. The answer counts only if every member then confirms that its sandbox is still open and sound.
//!
//! A query that takes longer than the time between failures would start again for ever. So one that keeps
//! losing members is also run by the coordinator alone, which is slow but outlives any worker, since each read
//! goes to whichever holder answers. The first answer counts.
//!
//! An input's fraction is the share of its rows that have been read at least once, by any attempt.

mod allowance;
mod attempt;
mod budget;
mod host;
mod interrupt;
mod opaque;
mod pieces;
mod read;
mod sandbox;
mod scan;
mod session;

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use ballpark_catalog::Snapshot;
use ballpark_error::{Error, Kind, Result};
use ballpark_memory::OUT_OF_MEMORY;
use ballpark_plan::ExactPlan;
use futures::future::join_all;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

pub use self::allowance::ExactLimits;
use self::allowance::{Allowance, TOO_LARGE_TO_SPILL};
use self::attempt::{Attempt, Outcome};
pub(crate) use self::host::{Hosted, routes};
use self::pieces::{Fractions, Pieces};
use self::session::Joins;
use crate::Coordinator;

/// Every member streams to every other, so this bounds an attempt's connections whatever the cluster's size.
const MAX_MEMBERS: usize = 16;
/// An input of fewer rows is not worth spreading over workers.
const SMALL_ROWS: u64 = 50_000;

/// After this many attempts have lost a member, the coordinator also runs the plan by itself.
const LOSSES_BEFORE_ALONE: u32 = 2;

const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// Long enough for a node that does not answer a ping to be known as silent.
const ROLL_CALL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// For each of the plan's inputs. Empty until the query has started.
    pub fractions: Vec<f64>,
    /// The partitions that hold the query up.
    pub unreachable: Vec<u32>,
}

/// Bounds how many of these queries a coordinator runs at once. The rest wait their turn. Small ones,
/// such as a BI tool's look at a table, do not wait behind large ones.
pub(crate) struct Lanes {
    large: Lane,
    small: Lane,
}

struct Lane {
    turns: Semaphore,
    allowance: Allowance,
}

impl Lanes {
    pub fn new(dir: &Path, limits: ExactLimits) -> Self {
        let lane = |turns, threads| Lane {
            turns: Semaphore::new(turns),
            allowance: Allowance::new(dir, threads, limits),
        };
        Self { large: lane(host::MAX_HOSTED, 4), small: lane(8, 1) }
    }
}

/// Runs the plan until it has its answer or an error that no retry can mend. Dropping this cancels it.
pub async fn run(
    coordinator: &Coordinator,
    plan: &ExactPlan,
    snapshot: &Snapshot,
    progress: &watch::Sender<Progress>,
) -> Result<RecordBatch> {
    let fractions = Fractions::new(plan, progress);
    let small = fractions.largest_input() < SMALL_ROWS;
    let lane = if small { &coordinator.exact.small } else { &coordinator.exact.large };
    let _turn = lane.turns.acquire().await.map_err(Error::bug)?;
    let query =
        Query { coordinator, plan, snapshot, progress, fractions, lane, members_lost: Semaphore::new(0) };

    let alone = async {
        let _lost = query.members_lost.acquire_many(LOSSES_BEFORE_ALONE).await;
        match query.attempts(Tactics::new(0)).await {
            Ok(rows) => rows,
            // One node may run out of memory where sixteen do not.
            Err(_) => std::future::pending().await,
        }
    };
    tokio::select! {
        answer = query.attempts(Tactics::new(if small { 0 } else { MAX_MEMBERS })) => answer,
        rows = alone => Ok(rows),
    }
}

struct Query<'a> {
    coordinator: &'a Coordinator,
    plan: &'a ExactPlan,
    snapshot: &'a Snapshot,
    progress: &'a watch::Sender<Progress>,
    fractions: Fractions<'a>,
    lane: &'a Lane,
    /// A permit for each attempt that was lost with a member.
    members_lost: Semaphore,
}

impl Query<'_> {
    async fn attempts(&self, mut tactics: Tactics) -> Result<RecordBatch> {
        let Self { coordinator: Coordinator { catalog, peers, queries, .. }, plan, fractions, .. } = self;
        loop {
            let is_suspect =
                |worker: &String| tactics.estranged.contains(worker) || queries.is_shunned(worker);
            let pieces = Arc::new(Pieces::locate(plan, &catalog.known(), peers, is_suspect));
            let unreachable = pieces.unreachable(self.snapshot.partitions);
            let held_up = !unreachable.is_empty();
            self.progress.send_modify(|progress| progress.unreachable = unreachable);
            if !held_up {
                let mut members = pieces.members(tactics.members);
                members.retain(|member| !tactics.estranged.contains(member));
                let attempt = Attempt { peers, plan, pieces: &pieces, members: &members, fractions };
                match attempt.run(tactics.joins, self.lane.allowance.clone()).await {
                    Ok(Outcome::Answer(rows)) => return Ok(rows),
                    Ok(Outcome::Estranged(pair)) => {
                        tracing::info!(?pair, "two members of an exact attempt cannot reach each other");
                        tactics.estranged.extend(pair);
                    }
                    Err(error) => {
                        tracing::info!(%error, members = members.len(), "an exact attempt failed");
                        if error.is_transient() {
                            let pings = pieces.holders().into_iter().map(|holder| peers.ping(holder));
                            timeout(ROLL_CALL, join_all(pings)).await.ok();
                        }
                        if members.iter().any(|member| peers.is_silent(member)) {
                            self.members_lost.add_permits(1);
                        } else {
                            tactics.learn(error, members.len())?;
                        }
                    }
                }
            }
            sleep(RETRY_PAUSE).await;
            let files = self.coordinator.require_files(self.snapshot.version, &plan.segments);
            if let Ok(Err(error)) = timeout(ROLL_CALL, files).await
                && !error.is_transient()
            {
                return Err(error);
            }
        }
    }
}

/// How the next attempt is made.
struct Tactics {
    /// At most. With none, the coordinator runs the whole plan on rows that it asks of their holders.
    members: usize,
    /// Workers that could not reach another member, or be reached by one.
    estranged: HashSet<String>,
    joins: Joins,
    setbacks: u32,
}

impl Tactics {
    fn new(members: usize) -> Self {
        Self { members, estranged: HashSet::new(), joins: Joins::Hash, setbacks: 0 }
    }

    /// Adapts to an attempt that failed though all its `members` still answer, or gives up.
    fn learn(&mut self, error: Error, members: usize) -> Result<()> {
        match error.kind {
            Kind::Transient if error.code == host::BUSY => {}
            // Members may be unable to reach the holders of their rows.
            Kind::Transient => {
                self.setbacks += 1;
                if self.setbacks.is_multiple_of(3) {
                    self.members = members / 2;
                }
            }
            Kind::User if error.code == OUT_OF_MEMORY && self.joins == Joins::Hash => {
                self.joins = Joins::SortMerge;
            }
            // It may be only one member's disk that is nearly full.
            Kind::User if error.code == TOO_LARGE_TO_SPILL && members > 0 => self.members = 0,
            // Some plans that DataFusion can run cannot be distributed.
            Kind::Bug if members > 0 => {
                tracing::warn!(%error, "a distributed plan failed, so the coordinator will run it alone");
                self.members = 0;
            }
            Kind::User | Kind::Bug => return Err(error),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tactics() -> Tactics {
        Tactics::new(MAX_MEMBERS)
    }

    #[test]
    fn members_that_keep_failing_each_other_are_given_up_but_the_query_is_not() {
        let mut tactics = tactics();
        for _ in 0..100 {
            tactics.learn(Error::transient(host::BUSY, ""), tactics.members).unwrap();
        }
        assert_eq!(tactics.members, MAX_MEMBERS);
        for _ in 0..100 {
            tactics.learn(Error::transient("unreachable", ""), tactics.members).unwrap();
        }
        assert_eq!(tactics.members, 0);
    }

    #[test]
    fn other_errors_end_the_query_once_there_is_nothing_left_to_try() {
        assert!(tactics().learn(Error::overflow("a sum"), 4).is_err());
        for error in [Error::user(OUT_OF_MEMORY, ""), Error::user(TOO_LARGE_TO_SPILL, ""), Error::bug("")] {
            let mut tactics = tactics();
            assert_eq!(tactics.learn(error.clone(), tactics.members), Ok(()));
            assert_eq!(tactics.learn(error.clone(), tactics.members), Err(error));
        }
    }
}
