//! The exact-only path: a query that cannot be estimated runs to its end on datafusion-distributed's own
//! planner.
//!
//! Such a plan holds state on every node that takes part, so losing any of them loses the whole
//! *attempt*, and the query starts again on those that are left. One attempt goes like this:
//!
//! 1. The inputs are cut into pieces, and a few live workers that hold most of them are chosen (`pieces`).
//! 2. Each of these *members* opens a sandbox for the attempt, under a lease (`host`, `sandbox`).
//! 3. The coordinator plans the query (`session`) and runs its top stage, in a sandbox too (`attempt`).
//!    Scans (`scan`) read what their own node holds, and ask a holder for the rest (`read`).
//! 4. The answer counts only if every member then confirms that its sandbox is still open and sound.
//!
//! An input's fraction is the share of its rows that have been read at least once, by any attempt.

mod attempt;
mod host;
mod interrupt;
mod pieces;
mod read;
mod sandbox;
mod scan;
mod session;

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

use self::attempt::Attempt;
pub(crate) use self::host::{Hosted, routes};
use self::pieces::{Pieces, Tally};
use self::sandbox::Allowance;
use self::session::Joins;
use crate::Coordinator;

/// Every member streams to every other, so this bounds an attempt's connections whatever the cluster's size.
const MAX_MEMBERS: usize = 16;
/// An input of fewer rows is not worth spreading over workers.
const SMALL_ROWS: u64 = 50_000;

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
    pub fn new(dir: &Path) -> Self {
        Self {
            large: Lane { turns: Semaphore::new(host::MAX_HOSTED), allowance: Allowance::new(dir, 4, None) },
            small: Lane { turns: Semaphore::new(8), allowance: Allowance::new(dir, 1, None) },
        }
    }
}

/// Runs the plan until it has its answer or an error that no retry can mend. Dropping this cancels it.
pub async fn run(
    coordinator: &Arc<Coordinator>,
    plan: &ExactPlan,
    snapshot: &Snapshot,
    progress: &watch::Sender<Progress>,
) -> Result<RecordBatch> {
    let Coordinator { catalog, peers, exact: lanes, .. } = coordinator.as_ref();
    let tally = Tally::new(plan, progress);
    let small = tally.largest_input() < SMALL_ROWS;
    let lane = if small { &lanes.small } else { &lanes.large };
    let _turn = lane.turns.acquire().await.map_err(Error::bug)?;
    let mut tactics =
        Tactics { members: if small { 0 } else { MAX_MEMBERS }, joins: Joins::Hash, setbacks: 0 };

    loop {
        let pieces = Arc::new(Pieces::locate(plan, &catalog.known(), peers));
        let unreachable = pieces.unreachable(snapshot.partitions);
        let held_up = !unreachable.is_empty();
        progress.send_modify(|progress| progress.unreachable = unreachable);
        if !held_up {
            let members = pieces.members(tactics.members);
            let attempt = Attempt { peers, plan, pieces: &pieces, members: &members, tally: &tally };
            let error = match attempt.run(tactics.joins, lane.allowance.clone()).await {
                Ok(rows) => return Ok(rows),
                Err(error) => error,
            };
            tracing::info!(%error, members = members.len(), "an exact attempt failed");
            if error.is_transient() {
                timeout(ROLL_CALL, join_all(pieces.holders().iter().map(|holder| peers.ping(holder))))
                    .await
                    .ok();
            }
            let lost_a_member = members.iter().any(|member| peers.is_silent(member));
            if !lost_a_member {
                tactics.learn(error, members.len())?;
            }
        }
        sleep(RETRY_PAUSE).await;
        // Once the catalog has forgotten the snapshot, its files may be gone for good.
        if let Ok(Err(error)) = timeout(ROLL_CALL, catalog.at(snapshot.version)).await
            && !error.is_transient()
        {
            return Err(error);
        }
    }
}

/// How the next attempt is made.
struct Tactics {
    /// At most. With none, the coordinator runs the whole plan on rows that it asks of their holders.
    members: usize,
    joins: Joins,
    setbacks: u32,
}

impl Tactics {
    /// Adapts to an attempt that failed though all its `members` still answer, or gives up.
    fn learn(&mut self, error: Error, members: usize) -> Result<()> {
        match error.kind {
            Kind::Transient if error.code == host::BUSY => {}
            // Members may be unable to reach each other, and the coordinator cannot see that.
            Kind::Transient => {
                self.setbacks += 1;
                if self.setbacks.is_multiple_of(3) {
                    self.members = members / 2;
                }
            }
            Kind::User if error.code == OUT_OF_MEMORY && self.joins == Joins::Hash => {
                self.joins = Joins::SortMerge;
            }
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
        Tactics { members: MAX_MEMBERS, joins: Joins::Hash, setbacks: 0 }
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
        for error in [Error::user(OUT_OF_MEMORY, ""), Error::bug("")] {
            let mut tactics = tactics();
            assert_eq!(tactics.learn(error.clone(), tactics.members), Ok(()));
            assert_eq!(tactics.learn(error.clone(), tactics.members), Err(error));
        }
    }
}
