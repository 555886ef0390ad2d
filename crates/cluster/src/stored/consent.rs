//! When a worker may lay out.
//!
//! A cancel must stop all that its query has set off, also on a worker that it cannot reach. So laying out runs on a
//! short lease, which each task that reads side files renews. It goes on beyond that only once a coordinator has said
//! that such a query has ended uncancelled, and no other has sent a task since. Wishes outlast a pause.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use ballpark_scheduler::scatter::Address;
use ballpark_transport::{Peers, Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// A merging node that is cut off may send tasks until its own lease lapses. Both together are under 2 s.
const LEASE: Duration = Duration::from_millis(700);

#[derive(Clone, Default)]
pub(crate) struct Consent {
    term: watch::Sender<Term>,
    is_needed: Arc<AtomicBool>,
}

#[derive(Clone, Default, PartialEq)]
enum Term {
    #[default]
    NotGiven,
    Until(Instant),
    /// The query with this id has ended uncancelled.
    Unlimited(String),
}

/// The workers that have told one query that they have something to lay out.
#[derive(Clone, Default)]
pub(crate) struct WishingWorkers(Arc<Mutex<BTreeSet<Address>>>);

#[derive(Serialize, Deserialize)]
struct FinishLayingOut {
    query_id: String,
}

impl Request for FinishLayingOut {
    const METHOD: &'static str = "finish_laying_out";
    type Reply = ();
}

impl Term {
    fn is_running(&self) -> bool {
        match self {
            Self::NotGiven => false,
            Self::Until(end) => Instant::now() < *end,
            Self::Unlimited(_) => true,
        }
    }
}

impl Consent {
    /// For each task that reads side files. A straggler of the query that has just ended changes nothing.
    pub fn renew(&self, query_id: &str) {
        self.term.send_modify(|term| {
            if !matches!(term, Term::Unlimited(ended) if ended == query_id) {
                *term = Term::Until(Instant::now() + LEASE);
            }
        });
    }

    /// Whether the worker has begun on wishes, and has not yet come to the end of them.
    pub(super) fn is_needed(&self) -> bool {
        self.is_needed.load(SeqCst)
    }

    pub(super) fn set_needed(&self, is_needed: bool) {
        self.is_needed.store(is_needed, SeqCst);
    }

    pub(super) fn is_given(&self) -> bool {
        self.term.borrow().is_running()
    }

    pub(super) async fn until_given(&self) {
        _ = self.term.subscribe().wait_for(Term::is_running).await;
    }

    pub(super) async fn until_lapsed(&self) {
        let mut terms = self.term.subscribe();
        loop {
            let term = terms.borrow_and_update().clone();
            match term {
                Term::Unlimited(_) => _ = terms.changed().await,
                Term::Until(end) if timeout_at(end, terms.changed()).await.is_ok() => {}
                Term::Until(_) | Term::NotGiven => return,
            }
        }
    }

    pub(super) fn routes(self, router: Router) -> Router {
        router.call(move |FinishLayingOut { query_id }| {
            self.term.send_replace(Term::Unlimited(query_id));
            std::future::ready(Ok(()))
        })
    }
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
