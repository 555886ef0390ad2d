//! Rows that many nodes spool at once, on their own disks, for each partition's builder to read.
//!
//! A worker that is lost takes its spools with it, and the attempt fails, which is why large loads go in parts. A spool is
//! kept on a lease, so a lost coordinator leaves none.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_catalog::{Definition, Worker};
use ballpark_error::{Error, Result};
use ballpark_storage::PartitionId;
use ballpark_transport::{Request, Router};
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::broadcast;
use tokio::time::{sleep, timeout};

use super::Delivery;
use super::route::small_load_rows;
use super::spool::{Spool, SpooledRows, Spools};
use crate::Coordinator;
use crate::copies::{Fleet, blocking, with};
use crate::disk::Disk;

const LEASE: Duration = Duration::from_secs(60);
/// Among a thousand busy workers, one is now and then silent for seconds. So each is waited for a second for so many of
/// the rows that it has spooled, which is less than making them again would take.
const ROWS_WORTH_A_SECOND: u64 = 500_000;

/// Each partition's part of some spools.
pub(crate) type Shares = Vec<(Option<PartitionId>, SpooledRows)>;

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
pub(crate) struct Spooler {
    dir: PathBuf,
    address: String,
    pub(super) spools: Arc<Spools>,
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
        let shares = spool.partitions().collect();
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

pub(super) fn routes(router: Router, spooler: &Arc<Spooler>, disk: &Arc<Disk>) -> Router {
    super::spool::routes(router, &spooler.spools, disk).call(with(
        spooler,
        |spooler, hold: HoldSpools| async move {
            _ = spooler.holds.send(hold);
            Ok(())
        },
    ))
}

impl Coordinator {
    /// Holds a lease, here and on these workers, for as long as `work` takes.
    pub(super) async fn holding<T>(
        &self,
        lease: u128,
        workers: &[&Worker],
        work: impl Future<Output = T>,
    ) -> T {
        let hold = async |is_over| {
            let hold = HoldSpools { lease, is_over };
            _ = self.loads.spooler.holds.send(hold);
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
    pub(super) async fn renew(&self, lease: u128, worker: &Worker) -> Result<()> {
        self.call(worker, &HoldSpools { lease, is_over: false }).await
    }

    /// Builds the rows that were spooled under a lease.
    pub(super) async fn build_shares(
        &self,
        (lease, shares): (u128, Shares),
        table: &Definition,
        delivery: &Delivery<'_, Self>,
    ) -> Result<()> {
        let snapshot = self.catalog.known();
        tracing::info!(table.name, shares = shares.len(), "the rows are spooled");
        let addresses: HashSet<_> = shares.iter().flat_map(|(_, share)| share.addresses()).collect();
        let holders = snapshot.workers.values().filter(|it| addresses.contains(&it.address)).collect_vec();
        let rows: u64 = shares.iter().map(|(_, share)| share.rows()).sum();
        let patience = Duration::from_secs(rows / holders.len().max(1) as u64 / ROWS_WORTH_A_SECOND);
        tokio::select! {
            built = build(shares, table, snapshot.partitions, &self.address, delivery) => built,
            // Builders would wait for its spools far longer than it takes to make them again.
            error = self.first_loss(&holders, lease, patience) => Err(error),
        }
    }

    async fn first_loss(&self, holders: &[&Worker], lease: u128, patience: Duration) -> Error {
        let hold = HoldSpools { lease, is_over: false };
        let ask = async |worker: &Worker| {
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
            if let Err(error) = try_join_all(holders.iter().copied().map(&ask).collect_vec()).await {
                return error.during("a worker was lost with the rows that it had read");
            }
        }
    }
}

async fn build(
    shares: Shares,
    table: &Definition,
    partitions: u32,
    relay: &str,
    delivery: &Delivery<'_, Coordinator>,
) -> Result<()> {
    let rows: u64 = shares.iter().map(|(_, share)| share.rows()).sum();
    let is_small = rows <= small_load_rows(table.time_column, partitions);
    let shares = shares.into_iter().map(|(partition, share)| (partition.filter(|_| !is_small), share));
    let partitions = shares.into_group_map().into_iter();
    delivery
        .build_partitions(partitions.map(|(at, shares)| (at, SpooledRows::builds(shares, relay))).collect())
        .await
}
