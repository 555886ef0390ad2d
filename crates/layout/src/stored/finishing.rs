//! How a query that has ended uncancelled lets the workers finish what its tasks have wished for.
//!
//! Until then their [background work](ballpark_scheduler::governor) runs only while tasks keep coming.

use std::collections::BTreeSet;
use std::sync::Arc;

use ballpark_node::with;
use ballpark_scheduler::scatter::Address;
use ballpark_transport::{Peers, Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::LayoutStore;

/// The workers that have told one query that they have background work left.
#[derive(Clone, Default)]
pub struct WishingWorkers(Arc<Mutex<BTreeSet<Address>>>);

#[derive(Serialize, Deserialize)]
struct FinishLayingOut {
    query_id: String,
}

impl Request for FinishLayingOut {
    const METHOD: &'static str = "finish_laying_out";
    type Reply = ();
}

pub(super) fn routes(router: Router, node: &Arc<LayoutStore>) -> Router {
    router.call(with(node, |node, FinishLayingOut { query_id }| async move {
        node.governor.lease.let_finish(query_id);
        Ok(())
    }))
}

impl WishingWorkers {
    pub fn extend(&self, workers: Vec<Address>) {
        self.0.lock().extend(workers);
    }

    /// For a query that has ended uncancelled. A worker that does not hear of it carries on with the next one.
    pub fn let_finish(&self, peers: &Peers, query_id: &str) {
        for worker in std::mem::take(&mut *self.0.lock()) {
            let (peers, request) = (peers.clone(), FinishLayingOut { query_id: query_id.into() });
            tokio::spawn(async move { peers.call(&worker, &request).await });
        }
    }
}
