//! Rows that many nodes spool at once, on their own disks, for each partition's builder to read.
//!
//! A worker that is lost takes its spools with it, and the attempt fails, which is why large loads go in parts. A spool is
//! kept on a lease, so a lost coordinator leaves none.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Definition, Worker};
use ballpark_error::{Error, Result};
use ballpark_node::disk::Disk;
use ballpark_node::with;
use ballpark_scheduler::pool::blocking;
use ballpark_transport::{Request, Router};
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::BoxStream;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::{Notify, broadcast};
use tokio::time::{sleep, timeout};

use super::route::small_load_rows;
use super::spool::{Lent, Spool, Spools};
use super::spooled::Backlog;
use super::{Delivery, Source};
use crate::Replication;
use crate::copies::Fleet;

const LEASE: Duration = Duration::from_secs(60);
/// Among a thousand busy workers, one is now and then silent for seconds. So each is waited for a second for so many of
/// the rows that it has spooled, which is less than making them again would take.
const ROWS_WORTH_A_SECOND: u64 = 500_000;

/// Some spools, with each partition's share of them.
pub type Shares = Vec<Lent>;

/// Renews a lease, or ends it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct HoldSpools {
    lease: u128,
    is_over: bool,
}

impl Request for HoldSpools {
    const METHOD: &'static str = "hold_spools";
    type Reply = ();
}

/// A node's spools.
pub struct Spooler {
    dir: PathBuf,
    address: String,
    pub spools: Arc<Spools>,
    holds: broadcast::Sender<HoldSpools>,
    /// A lease outlasts the threads of a query.
    runtime: Handle,
}

impl Spooler {
    pub fn new(dir: &Path, address: &str) -> Arc<Self> {
        let (dir, address, holds) = (dir.into(), address.into(), broadcast::Sender::new(256));
        Arc::new(Self { dir, address, spools: Arc::default(), holds, runtime: Handle::current() })
    }

    pub fn create(&self) -> Result<Spool> {
        Spool::create(&self.dir)
    }

    /// The same, away from the network's threads.
    pub async fn create_aside(self: &Arc<Self>) -> Result<Spool> {
        let spooler = self.clone();
        blocking(move || spooler.create()).await
    }

    /// Lets builders read a spool for as long as the lease is held.
    pub fn lend(&self, spool: Spool, lease: u128) -> Shares {
        let (spool, mut holds) = (self.spools.offer(spool, &self.address), self.holds.subscribe());
        let shares = vec![spool.lent()];
        self.runtime.spawn(async move {
            let mut next_hold = async || loop {
                match holds.recv().await {
                    Ok(hold) if hold.lease != lease => {}
                    hold => return hold.is_ok_and(|hold| hold.is_over),
                }
            };
            while timeout(LEASE, next_hold()).await == Ok(false) {}
            drop(spool);
        });
        shares
    }
}

pub fn routes(router: Router, spooler: &Arc<Spooler>, disk: &Arc<Disk>) -> Router {
    super::spool::routes(router, &spooler.spools, disk).call(with(
        spooler,
        |spooler, hold: HoldSpools| async move {
            _ = spooler.holds.send(hold);
            Ok(())
        },
    ))
}

impl Replication {
    /// Holds a lease, here and on these workers, for as long as `work` takes.
    pub async fn holding<T>(&self, lease: u128, workers: &[&Worker], work: impl Future<Output = T>) -> T {
        let hold = async |is_over| {
            let hold = HoldSpools { lease, is_over };
            _ = self.spooler.holds.send(hold);
            join_all(workers.iter().map(|worker| self.call(worker, &hold))).await;
        };
        let renewing = async {
            loop {
                tokio::join!(sleep(LEASE / 6), hold(false));
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            never = renewing => never,
        };
        _ = timeout(LEASE / 60, hold(true)).await;
        outcome
    }

    /// Tells one worker of a lease, and so finds out whether it is running.
    pub async fn renew(&self, lease: u128, worker: &Worker) -> Result<()> {
        self.call(worker, &HoldSpools { lease, is_over: false }).await
    }

    /// Builds the rows that are spooled under a lease, and begins as soon as there are enough. Each spool comes with a
    /// number that puts it in the order of the rows.
    pub async fn build_shares(
        &self,
        (lease, mut spools): (u128, BoxStream<'_, (usize, Lent)>),
        table: &Definition,
        delivery: &Delivery<'_, Self>,
    ) -> Result<()> {
        let few_rows = small_load_rows(table.time_column, self.catalog.known().partitions);
        let (backlog, has_begun) = (&Mutex::new(Backlog::new(&self.address, few_rows)), Notify::new());
        let builds = async_stream::stream! {
            while let Some((at, spool)) = spools.next().await {
                let ready = backlog.lock().add(at, spool);
                for build in ready {
                    yield build;
                }
            }
            let last = backlog.lock().finish();
            tracing::info!(table.name, last_builds = last.len(), "the rows are spooled");
            for build in last {
                yield build;
            }
        };
        let builds = builds.map(|(partition, rows)| {
            has_begun.notify_one();
            (partition, Source::Spool(rows))
        });
        let watching = async {
            has_begun.notified().await;
            self.first_loss(backlog, lease).await
        };
        tokio::select! {
            built = delivery.build_in_turns(builds.boxed()) => built,
            // Builders would wait for its spools far longer than it takes to make them again.
            error = watching => Err(error),
        }
    }

    async fn first_loss(&self, backlog: &Mutex<Backlog>, lease: u128) -> Error {
        let hold = HoldSpools { lease, is_over: false };
        let ask = async |worker: &Worker, patience: Duration| {
            let began = Instant::now();
            loop {
                match self.call(worker, &hold).await {
                    Err(_) if began.elapsed() < patience => sleep(LEASE / 60).await,
                    outcome => return outcome,
                }
            }
        };
        loop {
            sleep(LEASE / 60).await;
            let ((addresses, rows), snapshot) = (backlog.lock().holders_and_rows(), self.catalog.known());
            let patience = Duration::from_secs(rows / addresses.len().max(1) as u64 / ROWS_WORTH_A_SECOND);
            let holders = snapshot.workers.values().filter(|it| addresses.contains(&it.address));
            if let Err(error) = try_join_all(holders.map(|it| ask(it, patience)).collect_vec()).await {
                return error.during("a worker was lost with the rows that it had read");
            }
        }
    }
}
