//! A coordinator's part: the catalog, and all that must be known before it is written to or answered from.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use ballpark_catalog::{Backend, Catalog, Settings, Signer};
use ballpark_error::{Code, Error, Result};
use ballpark_node::clock::KeptClock;
use ballpark_transport::{Backoff, Peers, Router};
use itertools::Itertools;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{membership, witness};

/// How stale [`Catalog::known`] gets on a coordinator that nobody is querying. It is well within a lapse.
const FOLLOW_EVERY: Duration = Duration::from_millis(500);

pub struct MetastoreOptions {
    /// The coordinator's.
    pub name: String,
    /// Where other nodes reach the coordinator.
    pub address: String,
    pub dir: PathBuf,
    pub backend: Backend,
    pub signer: Signer,
    pub settings: Settings,
    /// Present if it is to serve without the workers that are lost, and to give up what others have of another history.
    pub trust_catalog: Option<witness::Trust>,
    /// Whether an empty catalog is known to be a new one, and not one that has lost its data.
    pub new_cluster: bool,
    /// A worker that has been silent for so long is *away*: its copies no longer count, and another may take its name.
    pub away_after: Duration,
}

/// Whoever watches the workers for the whole cluster, and so may have seen one fall silent before this coordinator did.
#[async_trait]
pub trait Absences: Send + Sync {
    async fn is_away(&self, worker: &str) -> bool;
}

pub struct Metastore {
    pub name: String,
    pub address: String,
    /// For files that need not outlive the process, and the latest of the history of queries.
    pub dir: PathBuf,
    pub catalog: Catalog,
    pub peers: Peers,
    pub clock: KeptClock,
    pub(crate) away_after: Duration,
    absences: OnceLock<Weak<dyn Absences>>,
    pub(crate) arrivals: membership::Arrivals,
    pub(crate) witnesses: witness::Witnesses,
    pub(crate) doubts: witness::Doubts,
    pub(crate) marks: witness::MarksFile,
    /// Cancelled once the catalog has caught up with the workers.
    catching_up: CancellationToken,
}

impl Metastore {
    /// Opens the catalog, which refuses every reader until [`Self::catch_up`] returns.
    pub async fn open(options: MetastoreOptions, peers: Peers) -> Result<Arc<Self>> {
        let MetastoreOptions {
            name,
            address,
            dir,
            backend,
            signer,
            settings,
            trust_catalog,
            new_cluster,
            away_after,
        } = options;
        let doubts = witness::Doubts::new(&dir, settings.check()?, trust_catalog, new_cluster)?;
        let catalog = patiently(|| Catalog::open_in_doubt(&backend, signer.clone())).await?;
        let metastore = Arc::new(Self {
            clock: KeptClock::open(&dir),
            marks: witness::MarksFile::open(&dir),
            absences: OnceLock::new(),
            arrivals: membership::Arrivals::default(),
            witnesses: witness::Witnesses::default(),
            catching_up: CancellationToken::new(),
            name,
            address,
            dir,
            catalog,
            peers,
            away_after,
            doubts,
        });
        metastore.catalog.set_neighbours(Arc::<Self>::downgrade(&metastore));
        Ok(metastore)
    }

    pub fn set_absences(&self, absences: Weak<dyn Absences>) {
        self.absences.get_or_init(|| absences);
    }

    pub fn routes(self: &Arc<Self>, router: Router) -> Router {
        let metastore = self.clone();
        let router = router.relay(self.peers.clone(), move |address| {
            metastore.catalog.known().workers.values().any(|worker| worker.address == address)
        });
        witness::coordinator_routes(membership::routes(router, self), self)
    }

    /// Returns once the catalog may be written to and answered from, and has this coordinator.
    pub async fn catch_up(&self) -> Result<()> {
        self.recover().await?;
        self.catching_up.cancel();
        Ok(())
    }

    /// Does the background work, after [`Self::catch_up`]. It returns only if this coordinator has been retired.
    pub async fn run(&self) -> Result<()> {
        tokio::select! {
            () = self.stay_caught_up() => Ok(()),
            () = self.make_offers() => Ok(()),
            () = self.catch_up_laggards() => Ok(()),
            () = self.clock.keep() => Ok(()),
            retired = self.follow_catalog() => Err(retired),
        }
    }

    pub async fn until_caught_up(&self) {
        self.catching_up.cancelled().await
    }

    pub fn has_caught_up(&self) -> bool {
        self.catching_up.is_cancelled()
    }

    /// The addresses of the other coordinators.
    pub fn others(&self) -> Vec<String> {
        self.catalog
            .known()
            .coordinators
            .values()
            .filter(|other| **other != self.address)
            .unique()
            .cloned()
            .collect()
    }

    pub(crate) async fn is_away(&self, worker: &str) -> bool {
        let Some(absences) = self.absences.get().and_then(Weak::upgrade) else { return false };
        absences.is_away(worker).await
    }

    /// Returns if this coordinator was retired while it was paused or cut off. The others would tell it of no change or cancel.
    async fn follow_catalog(&self) -> Error {
        let mut was_reachable = true;
        loop {
            sleep(FOLLOW_EVERY).await;
            let latest = self.catalog.unconfirmed().await;
            match &latest {
                Ok(snapshot) if !snapshot.coordinators.contains_key(&self.name) => {
                    let message =
                        format!("{} has been retired; if it is started again, it joins again", self.name);
                    return Error::user(Code::Retired, message);
                }
                Err(error) if was_reachable => tracing::warn!(%error, "lost the catalog"),
                Ok(snapshot) if !was_reachable => tracing::info!(snapshot.version, "the catalog is back"),
                _ => {}
            }
            was_reachable = latest.is_ok();
        }
    }
}

/// Nodes may start in any order, so a catalog that is not there yet is no reason to give up.
pub async fn patiently<T, A: Future<Output = Result<T>>>(attempt: impl Fn() -> A) -> Result<T> {
    const WORTH_WAITING: [Code; 4] =
        [Code::CatalogUnavailable, Code::CatalogFull, Code::DiskFull, Code::OutcomeUnknown];
    let mut backoff = Backoff::new(Duration::from_millis(100), Duration::from_millis(500));
    loop {
        match attempt().await {
            Err(error) if WORTH_WAITING.contains(&error.code) => {
                tracing::warn!(%error, "waiting for the catalog");
                sleep(backoff.next_pause()).await;
            }
            outcome => return outcome,
        }
    }
}
