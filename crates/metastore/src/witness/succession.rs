//! Keeping a coordinator that has been replaced from serving beside its successor.
//!
//! The successor may have an embedded catalog of its own, which it has filled from the mirrors. If both then wrote, the log would fork.

use std::sync::Arc;

use ballpark_catalog::{LAPSE, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_storage::Birth;
use ballpark_transport::{Request, Router};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::ToWorker;
use crate::liveness::call_unless_silent;
use crate::{Member, Metastore};
use ballpark_node::with;

/// Two coordinators may reach the workers and not each other. So this many workers ask too.
const GO_BETWEENS: usize = 3;

/// Asks which folder a coordinator's embedded catalog is, if it serves this cluster from one.
#[derive(Serialize, Deserialize)]
struct AskCatalogFolder {
    cluster: u128,
}

impl Request for AskCatalogFolder {
    const METHOD: &'static str = "ask_catalog_folder";
    const WORKERS_MAY_ASK: bool = true;
    type Reply = Option<Birth>;
}

/// Has a worker put that question to a coordinator.
#[derive(Serialize, Deserialize)]
struct PassOn {
    name: String,
    address: String,
}

impl Request for ToWorker<PassOn> {
    const METHOD: &'static str = "pass_on_ask_catalog_folder";
    type Reply = Option<Birth>;
}

pub(super) fn worker_routes(router: Router, node: &Arc<Member>) -> Router {
    router.call(with(node, |node, request: ToWorker<PassOn>| async move {
        let question = AskCatalogFolder { cluster: request.cluster };
        let PassOn { name, address } = request.if_for(&node)?;
        call_unless_silent(&node.peers, &name, &address, &question).await
    }))
}

pub(super) fn routes(router: Router, metastore: &Arc<Metastore>) -> Router {
    router.call(with(metastore, |metastore, AskCatalogFolder { cluster }| async move {
        let catalog = &metastore.catalog;
        let serves = metastore.has_caught_up() && !catalog.has_renounced() && catalog.cluster() == cluster;
        Ok(catalog.folder().await.filter(|_| serves))
    }))
}

impl Metastore {
    /// The others know one coordinator of each name, so they tell this one of no more changes. If it has a catalog of its
    /// own, its next entry would also fork the log.
    pub(super) fn renounce_if_replaced(&self) {
        if self.has_caught_up()
            && let Some(address) = self.catalog.known().coordinators.get(&self.name)
            && *address != self.address
        {
            let message =
                format!("{} has been started again at {address}; use that one, and stop this one", self.name);
            self.catalog.renounce(Error::transient(Code::CoordinatorReplaced, message));
        }
    }

    /// After catching up from a mirror. A coordinator that only the mirror could tell of has most likely another catalog.
    pub(super) fn renounce_if_succeeded(&self, before: &Snapshot) {
        if self.has_caught_up()
            && let Some((name, address)) =
                self.catalog.known().coordinators.iter().find(|it| !before.coordinators.contains_key(it.0))
        {
            let message = format!(
                "{name} has been started at {address}, and not on this catalog; use that one, and stop this one. \
                 If they do share a catalog that was rolled back, restart this one"
            );
            self.catalog.renounce(Error::transient(Code::CoordinatorReplaced, message));
        }
    }

    /// Before one that has had to catch up writes again. What it lacked may be from a coordinator that it knew of, and that has
    /// been started again on another catalog while this one was out of reach.
    pub(super) async fn renounce_if_another_catalog_serves(&self) {
        if let Err(error) = self.require_no_other_catalog().await {
            self.catalog.renounce(Error::transient(Code::CoordinatorReplaced, error.message));
        }
    }

    /// For one that is starting, as a lost machine's does when that comes back.
    pub(super) async fn require_no_other_catalog(&self) -> Result<()> {
        let Some(own) = self.catalog.folder().await else { return Ok(()) };
        let known = self.catalog.known();
        let others = known.coordinators.iter().filter(|(_, address)| **address != self.address);
        let checks: Vec<_> =
            others.map(|(name, address)| self.require_same_folder(name, address, own)).collect();
        try_join_all(checks).await.map(drop)
    }

    async fn require_same_folder(&self, name: &str, address: &str, own: Birth) -> Result<()> {
        let (snapshot, question) =
            (self.catalog.known(), AskCatalogFolder { cluster: self.catalog.cluster() });
        let folder = match self.call_unless_silent(name, address, &question).await {
            Ok(folder) => folder,
            Err(_) => {
                let pass_on = |worker| {
                    timeout(LAPSE, self.order(worker, PassOn { name: name.into(), address: address.into() }))
                };
                let asking =
                    Vec::from_iter(self.markers(&snapshot).into_iter().take(GO_BETWEENS).map(pass_on));
                join_all(asking).await.into_iter().find_map(|reply| reply.ok()?.ok()?)
            }
        };
        match folder {
            Some(its) if its != own => {
                let advice = "use that one, or give both the same --catalog-dir, or stop it first";
                let message =
                    format!("{name} is serving at {address} from another embedded catalog; {advice}");
                Err(Error::user(Code::CoordinatorReplaced, message))
            }
            _ => Ok(()),
        }
    }
}
