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

use ballpark_catalog::{Change, Fingerprint, Worker};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::replace_file;
use ballpark_transport::{Backoff, Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::witness::Outages;
use crate::{Member, Metastore};
use ballpark_node::with;

const CLUSTER_FILE: &str = "cluster-id";
const ADMISSION_FILE: &str = "admission";
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A machine that is in reach refuses a connection to a stopped worker by then.
const REFUSES_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Join {
    #[serde(with = "ballpark_catalog::with_zone")]
    pub worker: Worker,
    /// The cluster that the disk belongs to, unless it is new.
    pub cluster: Option<u128>,
}

impl Request for Join {
    const METHOD: &'static str = "join";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Admission;
}

/// A version of the catalog that has the worker. A log that has this version, and no longer the worker, has retired it. Any other
/// has only lost its joining.
#[derive(Serialize, Deserialize)]
pub(crate) struct Admission {
    cluster: u128,
    version: u64,
    fingerprint: Fingerprint,
}

/// Joins unless the worker has been retired since it was last admitted.
#[derive(Serialize, Deserialize)]
struct Rejoin(Join, Option<Admission>);

impl Request for Rejoin {
    const METHOD: &'static str = "rejoin";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Admission;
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

pub(crate) fn routes(router: Router, metastore: &Arc<Metastore>) -> Router {
    router
        .call(with(metastore, |metastore, join: Join| metastore.admit(join, false, None)))
        .call(with(metastore, |metastore, Rejoin(join, last)| metastore.admit(join, true, last)))
}

impl Metastore {
    async fn admit(
        self: Arc<Self>,
        join: Join,
        unless_retired: bool,
        last: Option<Admission>,
    ) -> Result<Admission> {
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
            && !self.doubts.is_trusted()
            && !self.catalog.latest().await?.workers.contains_key(&join.worker.name)
            && last.is_none_or(|last| self.log_has(last.version, last.fingerprint))
        {
            return Err(Error::user(Code::Retired, format!("{} has left the cluster", join.worker.name)));
        }
        let is_retired = |known: &Worker| known.retiring && known.disk != join.worker.disk;
        let version = match self.catalog.known().workers.get(&join.worker.name).is_some_and(is_retired) {
            true => self.join_in_place_of_retired(join.worker).await?,
            false => self.commit_join(join.worker).await?,
        };
        self.offer_to_witnesses(version).await;
        Ok(Admission {
            cluster: self.catalog.cluster(),
            version,
            fingerprint: self.catalog.fingerprint(version),
        })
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
                return Err(Error::user(Code::BadSettings, message));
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
            self.away_after
        );
        Err(Error::transient(Code::Unreachable, message))
    }

    /// For a worker that has just failed to answer. Upkeep may have no leader, so this coordinator counts the time too.
    async fn has_stayed_away(&self, worker: &Worker) -> bool {
        self.arrivals.namesakes.note(worker, true);
        self.arrivals.namesakes.length(worker) >= Some(self.away_after) || self.is_away(&worker.name).await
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
            return Err(Error::user(Code::BadSettings, message));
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
                    Code::BadRequest,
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

    /// Loads make so many copies from now on, and repair brings the older segments to that.
    pub async fn set_copies(&self, copies: u32) -> Result<()> {
        self.define(Change::SetCopies { copies }).await
    }
}

impl Member {
    pub(crate) fn introduction(&self) -> Join {
        let worker = Worker {
            name: self.name.clone(),
            host: self.host.clone(),
            zone: self.zone.clone(),
            address: self.address.clone(),
            disk: self.disk_id.clone(),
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
                true => self.peers.call(address, &Rejoin(self.introduction(), self.last_admission())).await,
                false => self.peers.call(address, &join).await,
            };
            match reply {
                Ok(admission) => return self.remember(&admission),
                Err(error) if error.is_transient() => tracing::warn!(address, %error, "could not join yet"),
                Err(error) => return Err(error),
            }
            tokio::time::sleep(backoff.next_pause()).await;
        }
        Err(Error::user(Code::BadSettings, "a worker needs the address of a coordinator"))
    }

    fn remember(&self, admission: &Admission) -> Result<()> {
        // A member whose disk is full must still start.
        let bytes = postcard::to_stdvec(admission).map_err(Error::bug)?;
        if let Err(error) = replace_file(&self.dir, ADMISSION_FILE, &bytes) {
            tracing::warn!(%error, "could not note when this worker joined");
        }
        if self.cluster.get().is_none() {
            remember_cluster(&self.dir, admission.cluster)?;
            self.cluster.get_or_init(|| admission.cluster);
        }
        Ok(())
    }

    fn last_admission(&self) -> Option<Admission> {
        postcard::from_bytes(&fs::read(self.dir.join(ADMISSION_FILE)).ok()?).ok()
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
