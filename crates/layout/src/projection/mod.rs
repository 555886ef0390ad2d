//! Laying the tables out for the queries that are asked.
//!
//! - `demand`: every coordinator notes which projections its queries would have liked, and which they used.
//! - `advisor`: from that and the budget, which projections to create and to drop. Pure.
//! - `rebuilds`: how soon one that was emptied is built again. Pure.
//! - `refresh`: taking pending rows into a projection, by a join and the steps of a load.
//! - `join`, `lookup`: that join, where the partners are sharded by its keys.
//! - `show`: SHOW PROJECTIONS.
//!
//! The leader of upkeep advises, and refreshes whatever is behind, a step at a time. So a build survives any fault, and
//! loses one step to it. A small load does not leave its projections behind at all: it refreshes them before it commits.

mod advisor;
mod demand;
mod join;
mod lookup;
mod rebuilds;
mod refresh;
mod show;
mod status;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Change, Definition, Placed, Projection, ProjectionChange, Refresh, Snapshot};
use ballpark_error::{Code, Result};
use ballpark_replication::Replication;
use ballpark_replication::ingest::Delivery;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use scopeguard::ScopeGuard;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{sleep, timeout};

use self::advisor::Advisor;
pub(crate) use self::demand::Demand;
pub use self::demand::routes;
pub use self::join::routes as worker_routes;
use self::rebuilds::Rebuilds;
use self::refresh::pending_rows;
pub use self::show::show;
pub use self::status::{LayoutStatus, layouts};
use crate::Layouts;

/// The most rows that one step takes in, for each worker. A step that shuffles reads the partners again.
const STEP_ROWS: u64 = 11 << 20;
/// The same for a refresh that a load waits for.
const CARRIED_ROWS: u64 = 256 << 10;
/// While a projection is behind, its queries read the tables. On large ones that overloads the cluster, so that the next
/// load cannot carry its refresh either. So a load waits a second for each so many rows of its table, within these limits.
const ROWS_WORTH_A_SECOND: u64 = 25_000_000;
const CARRIED_WITHIN_SECONDS: (u64, u64) = (4, 60);
/// Loads that outrun a projection wait for longer: at first a minute, and so many times as long whenever that was in vain.
const PATIENCE_GROWS: u32 = 4;
const MOST_ATTEMPTS: u32 = 3;
const LONGEST_REFRESH: Duration = Duration::from_secs(64 * 60);
/// A step that has failed is tried again with half the rows, since it must fit between two faults.
const MOST_HALVINGS: u32 = 4;
const WAIT_FOR_ROOM: Duration = Duration::from_secs(60);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct LayoutOptions {
    /// The disk that projections may take, as a multiple of what the tables do. Zero for a fixed layout.
    pub budget: f64,
    /// For how long a projection that the cluster has made may go unread.
    pub unused_after: Duration,
    /// The most rows of a partner that every worker may keep, if that is not left to the planner.
    pub replicated_rows: Option<u64>,
}

pub struct Projections {
    options: LayoutOptions,
    pub demand: Demand,
    /// Held by the one load that is refreshing, since two at once would spoil each other's work.
    turn: Mutex<Missed>,
    /// By table.
    paces: parking_lot::Mutex<HashMap<String, Pace>>,
}

/// The projections that a load has given up waiting for, each with the version of its last refresh. They are left to the
/// leader until that moves. Otherwise every load would begin the same work again, and together they would starve it.
type Missed = HashMap<String, u64>;

/// How the last load of a table fared with its refreshes.
#[derive(Clone, Copy)]
enum Pace {
    Took(Duration),
    /// It gave up after so long.
    Missed(Duration),
}

impl Pace {
    /// How long the next load waits, where it would `usual`ly. After a miss, only one that is outrunning a projection asks.
    fn patience(self, usual: Duration) -> Duration {
        match self {
            Self::Took(last) => (2 * last).clamp(usual, LONGEST_REFRESH),
            Self::Missed(after) => (PATIENCE_GROWS * after).clamp(LONGEST_WAIT, LONGEST_REFRESH),
        }
    }
}

/// The refreshes that go with a load. It must be kept until the load is committed.
#[derive(Default)]
pub struct Carried<'a> {
    pub refreshes: Vec<Refresh>,
    deliveries: Vec<Delivery<'a, Replication>>,
    unfinished: Missed,
    /// How often they were begun.
    attempts: u32,
    turn: Option<MutexGuard<'a, Missed>>,
}

impl Projections {
    pub fn new(options: LayoutOptions) -> Self {
        let (turn, paces) = Default::default();
        Self { options, demand: Demand::new(options.budget > 0.0), turn, paces }
    }
}

impl Layouts {
    /// What would keep the projections current, if these segments were loaded now. No load fails for want of that.
    pub async fn refreshes_for(&self, table: &Definition, segments: Vec<Placed>) -> Carried<'_> {
        let load = Change::Load {
            table: table.clone(),
            segments,
            table_id: None,
            load_id: None,
            begun: 0,
            provenance: Default::default(),
            new_files_only: false,
            files_seen: None,
            keys_checked_at: None,
            refreshes: Vec::new(),
        };
        let mut carried = Carried::default();
        let known = self.catalog.known();
        let of_table = known.projections_of(&table.name).into_iter().map(|name| &known.projections[&name]);
        if let Some(rows) = of_table.filter(|it| !it.definition.is_dealt()).map(|it| it.stored.rows()).max() {
            let (least, most) = CARRIED_WITHIN_SECONDS;
            let usual = Duration::from_secs((rows / ROWS_WORTH_A_SECOND).clamp(least, most));
            let pace = self.projections.paces.lock().get(&table.name).copied();
            // Where loads come faster than a refresh is made, only their waiting lets a projection ever be current.
            let is_outrun =
                matches!(pace, Some(Pace::Missed(_))) && !behind_by_little(&known, &table.name).is_empty();
            let patience = match pace {
                Some(pace) if is_outrun || matches!(pace, Pace::Took(_)) => pace.patience(usual),
                _ => usual,
            };
            let for_leader = if is_outrun { patience / 2 } else { Duration::ZERO };
            // A client that will not wait so long must get its load in when it tries again.
            let given_up = scopeguard::guard((), |()| _ = self.projections.paces.lock().remove(&table.name));
            let (began, carrying) =
                (Instant::now(), self.carry(&load, &table.name, for_leader, &mut carried));
            let pace = match timeout(patience, carrying).await {
                Ok(Ok(())) if carried.refreshes.is_empty() => pace,
                Ok(Ok(())) => Some(Pace::Took(began.elapsed())),
                Ok(Err(error)) => {
                    tracing::warn!(table.name, %error, "a load leaves a projection behind");
                    None
                }
                Err(_) => {
                    tracing::warn!(table.name, "a load is not waiting for its projections");
                    carried.turn.iter_mut().for_each(|missed| missed.extend(carried.unfinished.drain()));
                    // Time is no help to a refresh that keeps failing, or being overtaken.
                    let was_slow = carried.attempts <= MOST_ATTEMPTS && patience < LONGEST_REFRESH;
                    (patience < LONGEST_WAIT || was_slow).then_some(Pace::Missed(patience))
                }
            };
            ScopeGuard::into_inner(given_up);
            if carried.turn.is_some() {
                let mut paces = self.projections.paces.lock();
                paces.retain(|name, _| *name != table.name && known.tables.contains_key(name));
                paces.extend(pace.map(|pace| (table.name.clone(), pace)));
            }
        }
        carried
    }

    async fn carry<'a>(
        &'a self,
        load: &Change,
        table: &str,
        for_leader: Duration,
        carried: &mut Carried<'a>,
    ) -> Result<()> {
        let missed = carried.turn.insert(self.projections.turn.lock().await);
        // The leader is at work on those, and would spoil this load's refresh. One that it is stuck at is not waited for.
        let is_moving =
            |it: &Arc<Projection>| missed.get(&it.name).is_some_and(|&basis| basis != it.refreshed);
        let began = Instant::now();
        while began.elapsed() < for_leader
            && behind_by_little(&self.catalog.known(), table).iter().any(is_moving)
        {
            sleep(LOOK_EVERY).await;
        }
        let mut now = self.catalog.latest().await?;
        loop {
            carried.attempts += 1;
            let (then, most) = (now.after(load), CARRIED_ROWS * now.workers.len() as u64);
            missed.retain(|name, basis| now.projections.get(name).is_some_and(|it| it.refreshed == *basis));
            let behind = then.projections_of(table).into_iter().map(|name| &then.projections[&name]);
            let behind = behind.filter(|it| !it.is_current() && it.broken_join.is_none());
            let behind = behind.filter(|it| !missed.contains_key(&it.name));
            let behind = behind.filter(|it| !is_being_built(&now.projections[&it.name], &now));
            let behind = behind.filter(|it| pending_rows(it, &then) <= most).collect_vec();
            carried.unfinished = behind.iter().map(|it| (it.name.clone(), it.refreshed)).collect();
            carried.deliveries = behind.iter().map(|it| self.delivery_for(it)).collect();
            let steps =
                behind.iter().zip(&carried.deliveries).map(|(it, to)| self.step(it, (&now, &then), most, to));
            let mut outcome = Ok(());
            carried.refreshes.clear();
            // Those that finish in time land, whatever becomes of the rest.
            let mut steps: FuturesUnordered<_> = steps.collect();
            while let Some(step) = steps.next().await {
                match step {
                    Ok(ProjectionChange::Refresh(refresh)) => {
                        carried.unfinished.remove(&refresh.name);
                        carried.refreshes.push(refresh);
                    }
                    other => outcome = outcome.and(other.map(drop)),
                }
            }
            drop(steps);
            now = self.catalog.latest().await?;
            let then = now.after(load);
            if outcome.as_ref().is_err_and(|error| error.is_transient() && error.code != Code::NoRoom) {
                sleep(LOOK_EVERY).await;
            } else if carried.refreshes.iter().all(|refresh| refresh.check(&then).is_ok()) {
                return outcome;
            }
        }
    }

    fn delivery_for(&self, projection: &Projection) -> Delivery<'_, Replication> {
        self.delivery(projection.stored.definition()).optional()
    }

    /// The leader's duty. `is_lost` says whether some of a projection's rows can be had only from its sources.
    pub async fn lay_out(&self, is_lost: impl Fn(&Projection, &Snapshot) -> bool) {
        let advising = async {
            let mut advisor = Advisor::new(self.projections.options, Instant::now());
            loop {
                sleep(5 * LOOK_EVERY).await;
                let snapshot = self.catalog.known();
                let lost = snapshot.projections.values().filter(|it| is_lost(it, &snapshot));
                let mut changes = lost.map(|it| restart(it, None)).collect_vec();
                changes.extend(advisor.advise(&snapshot, &self.projections.demand.of_all(), Instant::now()));
                for change in changes {
                    tracing::info!(?change, "laying out");
                    if let Err(error) = self.catalog.commit(Change::Projection(change)).await {
                        tracing::warn!(%error, "the layout will be tried again");
                    }
                }
            }
        };
        // A long build does not hold up one that is only a load behind.
        tokio::join!(advising, self.catch_up_projections(false), self.catch_up_projections(true));
    }

    async fn catch_up_projections(&self, builds: bool) {
        let mut failures: HashMap<String, (u32, Instant)> = HashMap::new();
        let mut rebuilds: HashMap<String, Rebuilds> = HashMap::new();
        loop {
            sleep(LOOK_EVERY).await;
            let snapshot = self.catalog.known();
            failures.retain(|name, _| snapshot.projections.contains_key(name));
            rebuilds.retain(|name, _| snapshot.projections.contains_key(name));
            let workers = snapshot.workers.len() as u64;
            for projection in
                snapshot.projections.values().filter(|it| !it.is_current() && it.broken_join.is_none())
            {
                let (failed, next) = failures.entry(projection.name.clone()).or_insert((0, Instant::now()));
                if builds != is_being_built(projection, &snapshot) || Instant::now() < *next {
                    continue;
                }
                let (earlier, began) = (rebuilds.entry(projection.name.clone()).or_default(), Instant::now());
                if builds && !earlier.may_build(projection.stored.id, began) {
                    continue;
                }
                let outcome = self.take_step(&projection.name, (STEP_ROWS * workers) >> *failed).await;
                earlier.note_step(projection.stored.id, began, Instant::now());
                match outcome {
                    Ok(()) => *failed = failed.saturating_sub(1),
                    Err(error) if error.code == Code::Conflict => {}
                    Err(error) => {
                        tracing::warn!(projection.name, %error, "a refresh will be tried again");
                        *failed = (*failed + 1).min(MOST_HALVINGS);
                        let backoff = LOOK_EVERY * 2_u32.pow(*failed);
                        *next =
                            Instant::now() + if error.code == Code::NoRoom { WAIT_FOR_ROOM } else { backoff };
                    }
                }
            }
        }
    }

    async fn take_step(&self, name: &str, most_rows: u64) -> Result<()> {
        let now = self.catalog.latest().await?;
        let Some(projection) = now.projections.get(name).filter(|it| !it.is_current()) else { return Ok(()) };
        let delivery = self.delivery_for(projection);
        let overtaken = async {
            while self
                .catalog
                .known()
                .projections
                .get(name)
                .is_some_and(|it| it.refreshed == projection.refreshed)
            {
                sleep(LOOK_EVERY).await;
            }
        };
        let outcome = tokio::select! {
            step = self.step(projection, (&now, &now), most_rows, &delivery) => match step {
                Ok(change) => delivery.commit(Change::Projection(change)).await.map(drop),
                Err(error) => Err(error),
            },
            () = overtaken => Ok(()),
        };
        delivery.clear_away().await;
        outcome
    }
}

/// Those of a table that lack no more than a load could bring.
fn behind_by_little(snapshot: &Snapshot, table: &str) -> Vec<Arc<Projection>> {
    let all = snapshot.projections_of(table).into_iter().map(|name| snapshot.projections[&name].clone());
    all.filter(|it| !it.is_current() && it.broken_join.is_none() && !is_being_built(it, snapshot)).collect()
}

/// Whether it lacks most of its rows, or more than a load would wait for.
fn is_being_built(projection: &Projection, snapshot: &Snapshot) -> bool {
    let most = CARRIED_ROWS * snapshot.workers.len() as u64;
    pending_rows(projection, snapshot) > most.min(projection.stored.rows())
}

fn restart(projection: &Projection, broken_join: Option<usize>) -> ProjectionChange {
    ProjectionChange::Restart { name: projection.name.clone(), id: projection.stored.id, broken_join }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A load that outruns a projection may have to wait for two of the leader's steps, and then for its own.
    #[test]
    fn loads_come_to_wait_long_enough_for_a_slow_refresh_and_go_on_doing_so() {
        let usual = Duration::from_secs(CARRIED_WITHIN_SECONDS.0);
        for (seconds, most_misses) in [(5, 0), (70, 1), (300, 2), (1200, 3)] {
            let refresh = Duration::from_secs(seconds);
            let waits = std::iter::successors(Some(usual), |&last| Some(Pace::Missed(last).patience(usual)));
            assert_eq!(waits.skip(1).take(9).position(|wait| wait > 3 * refresh), Some(most_misses));
            assert!(Pace::Took(refresh).patience(usual) > refresh);
        }
    }
}
