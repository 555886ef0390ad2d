//! How workers enter and leave the cluster.
//!
//! A worker joins each time it starts, through any coordinator, with its address and the identity of
//! its disk. Nothing tracks whether it is up: whoever needs a worker finds out by asking it.
//!
//! A disk remembers its cluster and joins no other. Otherwise a catalog that was lost and founded again
//! would take every file on it for an orphan.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Change, Worker};
use ballpark_error::{Error, Result};
use ballpark_storage::replace_file;
use ballpark_transport::{Backoff, Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::copies::with;
use crate::witness::Outages;
use crate::{Coordinator, WorkerNode};

const CLUSTER_FILE: &str = "cluster-id";
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A machine that is in reach refuses a connection to a stopped worker by then.
const REFUSES_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    pub worker: Worker,
    /// The cluster that the disk belongs to, unless it is new.
    pub cluster: Option<u128>,
}

impl Request for Join {
    const METHOD: &'static str = "join";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = u128;
}

/// The same, unless the worker has been retired.
#[derive(Serialize, Deserialize)]
struct Rejoin(Join);

impl Request for Rejoin {
    const METHOD: &'static str = "rejoin";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = u128;
}

/// Workers that arrive while a commit is under way share the next one, so that a thousand can start at once.
#[derive(Default)]
pub(crate) struct Arrivals {
    waiting: Mutex<Vec<Worker>>,
    committing: tokio::sync::Mutex<()>,
    /// The silent workers whose names others have asked for.
    namesakes: Outages,
}

/// A place among those that wait, which is given up with the request. The worker may have moved by the next commit.
struct Waiting<'a>(&'a Arrivals, Worker);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().retain(|worker| *worker != self.1);
    }
}

pub(crate) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    router
        .call(with(coordinator, |coordinator, join: Join| coordinator.admit(join, false)))
        .call(with(coordinator, |coordinator, Rejoin(join)| coordinator.admit(join, true)))
}

impl Coordinator {
    async fn admit(self: Arc<Self>, join: Join, unless_retired: bool) -> Result<u128> {
        if !self.has_caught_up() {
            self.meet(&join).await?;
            self.until_caught_up().await;
        }
        self.require_free_name(&join.worker).await?;
        self.require_no_twin(&join.worker).await?;
        // However long the request has waited, the worker must still be where it says.
        self.meet(&join).await?;
        // A catalog that is taken on trust may be older than the worker.
        if unless_retired
            && join.cluster.is_some()
            && !self.doubts.is_trusted
            && !self.catalog.latest().await?.workers.contains_key(&join.worker.name)
        {
            return Err(Error::user("retired", format!("{} has left the cluster", join.worker.name)));
        }
        let is_retired = |known: &Worker| known.retiring && known.disk != join.worker.disk;
        let version = match self.catalog.known().workers.get(&join.worker.name).is_some_and(is_retired) {
            true => self.join_in_place_of_retired(join.worker).await?,
            false => self.commit_join(join.worker).await?,
        };
        self.offer_to_witnesses(version).await;
        Ok(self.catalog.cluster())
    }

    /// A worker that joins with another disk strikes out the copies of its name, so whoever has those must have stopped. One that
    /// is silent may only be paused or cut off, so it keeps its name until it is away, when its copies no longer count anyway.
    async fn require_free_name(&self, newcomer: &Worker) -> Result<()> {
        let snapshot = self.catalog.known();
        let is_another = |known: &&Worker| known.disk != newcomer.disk && known.address != newcomer.address;
        let Some(known @ Worker { name, address, .. }) =
            snapshot.workers.get(&newcomer.name).filter(is_another)
        else {
            return Ok(());
        };
        let advice = "stop it, or choose another --name";
        let is_gone = if self.peers.ping(address).await.is_ok() {
            if self.disk_of(known).await.is_ok_and(|disk| disk == known.disk) {
                self.arrivals.namesakes.note(known, false);
                let message = format!("a worker called {name} is running at {address}; {advice}");
                return Err(Error::user("bad_settings", message));
            }
            true
        } else {
            let knock = timeout(REFUSES_WITHIN, TcpStream::connect(address)).await;
            matches!(knock, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
        };
        if is_gone || self.has_stayed_away(known).await {
            return Ok(());
        }
        let message = format!(
            "a worker called {name} is silent at {address}, and keeps its name for {:?} in case it is only paused or cut off; \
             wait, or {advice}",
            self.upkeep.away_after()
        );
        Err(Error::transient("unreachable", message))
    }

    /// For a worker that has just failed to answer. Upkeep may have no leader, so this coordinator counts the time too.
    async fn has_stayed_away(&self, worker: &Worker) -> bool {
        self.arrivals.namesakes.note(worker, true);
        self.arrivals.namesakes.length(worker) >= Some(self.upkeep.away_after())
            || self.is_away(&worker.name).await
    }

    pub(crate) async fn is_away(&self, worker: &String) -> bool {
        self.upkeep_status().await.is_some_and(|status| status.away.contains(worker))
    }

    /// It was the former disk that was retired, so that retirement is over, and this worker is a new one.
    async fn join_in_place_of_retired(&self, worker: Worker) -> Result<u64> {
        self.replace_retiring_witnesses().await?;
        let join = || Change::Join(vec![worker.clone()]);
        let parts = vec![join(), Change::Remove { worker: worker.name.clone() }, join()];
        Ok(self.catalog.commit(Change::Together(parts)).await?.version)
    }

    /// Every mirror has the identities of all disks, so claiming one must not take a running worker's place.
    async fn require_no_twin(&self, newcomer @ Worker { name, .. }: &Worker) -> Result<()> {
        let snapshot = self.catalog.known();
        if let Some(known) = snapshot.workers.get(name)
            && known.disk == newcomer.disk
            && known.address != newcomer.address
            && let Ok(running) = self.health_of(name, &known.address).await
            // One worker may have two addresses.
            && running.folder_made != self.health_of(name, &newcomer.address).await?.folder_made
        {
            let message =
                format!("{name} is running at {}, in another copy of this folder; stop one", known.address);
            return Err(Error::user("bad_settings", message));
        }
        Ok(())
    }

    /// Returns a version that has the worker.
    async fn commit_join(&self, worker: Worker) -> Result<u64> {
        self.arrivals.waiting.lock().push(worker.clone());
        let _waiting = Waiting(&self.arrivals, worker.clone());
        let asked_at = self.catalog.known().version;
        let _turn = self.arrivals.committing.lock().await;
        let is_in = |known: &Worker| {
            known.joined > asked_at && (&known.disk, &known.address) == (&worker.disk, &worker.address)
        };
        if !self.catalog.known().workers.get(&worker.name).is_some_and(is_in) {
            let mut joining = std::mem::take(&mut *self.arrivals.waiting.lock());
            // It is missing if it was part of a commit that failed.
            if !joining.contains(&worker) {
                joining.push(worker);
            }
            let workers = joining.len();
            let snapshot = self.catalog.commit(Change::Join(joining)).await?;
            tracing::info!(workers, snapshot.version, "workers joined");
        }
        Ok(self.catalog.known().version)
    }

    /// Starts moving the worker's copies elsewhere. It leaves the catalog once it holds none.
    /// A coordinator, which holds nothing, is forgotten at once. It must have been stopped, since one that served unlisted
    /// would be neither told of changes nor asked for its history.
    pub async fn retire(&self, node: &str) -> Result<()> {
        let change = if let Some(address) = self.catalog.latest().await?.coordinators.get(node) {
            if self.is_following(node, address).await {
                return Err(Error::user(
                    "bad_request",
                    format!("{node} is running; stop it, and then retire it"),
                ));
            }
            Change::CoordinatorGone { name: node.into() }
        } else {
            Change::Retire { worker: node.into() }
        };
        self.define(change).await?;
        self.replace_retiring_witnesses().await
    }

    /// Raises the number of partitions. Loads and queries use it at once, and compaction splits the older segments.
    pub async fn grow(&self, partitions: u32) -> Result<()> {
        self.define(Change::Grow { partitions }).await
    }
}

impl WorkerNode {
    pub(crate) fn introduction(&self) -> Join {
        let worker = Worker {
            name: self.name.clone(),
            host: self.host.clone(),
            address: self.address.clone(),
            disk: self.store.disk().into(),
            joined: 0,
            retiring: false,
        };
        Join { worker, cluster: self.cluster.get().copied() }
    }

    /// Keeps trying the coordinators at these addresses until one admits this worker, or refuses it.
    pub async fn join(&self, coordinators: &[String]) -> Result<()> {
        let join = self.introduction();
        let mut backoff = Backoff::new(FIRST_PAUSE, LONGEST_PAUSE);
        for address in coordinators.iter().cycle().skip(rand::random::<u8>().into()) {
            let reply = match self.unless_retired {
                true => self.peers.call(address, &Rejoin(self.introduction())).await,
                false => self.peers.call(address, &join).await,
            };
            match reply {
                Ok(_) if join.cluster.is_some() => return Ok(()),
                Ok(cluster) => return self.remember_cluster(cluster),
                Err(error) if error.is_transient() => tracing::warn!(address, %error, "could not join yet"),
                Err(error) => return Err(error),
            }
            tokio::time::sleep(backoff.next_pause()).await;
        }
        Err(Error::user("bad_settings", "a worker needs the address of a coordinator"))
    }

    fn remember_cluster(&self, cluster: u128) -> Result<()> {
        remember_cluster(&self.dir, cluster)?;
        self.cluster.get_or_init(|| cluster);
        Ok(())
    }
}

/// Whether a node's folder belongs to a cluster.
pub fn has_joined(dir: &Path) -> bool {
    dir.join(CLUSTER_FILE).exists()
}

pub(crate) fn remember_cluster(dir: &Path, cluster: u128) -> Result<()> {
    Ok(replace_file(dir, CLUSTER_FILE, uuid::Uuid::from_u128(cluster).to_string().as_bytes())?)
}

pub(crate) fn remembered_cluster(dir: &Path) -> Result<Option<u128>> {
    match fs::read(dir.join(CLUSTER_FILE)) {
        Ok(text) => Ok(uuid::Uuid::try_parse_ascii(&text).ok().map(|id| id.as_u128())),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}
