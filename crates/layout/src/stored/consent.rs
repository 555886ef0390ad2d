//! When a worker may lay out, and deal.
//!
//! A cancel must stop all that its query has set off, also on a worker that it cannot reach. So laying out runs while
//! a task reads side files or a dealt table, and on a short lease after that. It goes on beyond that only once a coordinator has said
//! that such a query has ended uncancelled, and no other has sent a task since. Wishes outlast a pause.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_scheduler::scatter::Address;
use ballpark_transport::{Peers, Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// A merging node that is cut off may send tasks until its own lease lapses. Both together are under 2 s.
const LEASE: Duration = Duration::from_millis(700);

#[derive(Default)]
pub struct Consent {
    term: watch::Sender<Term>,
    /// How many tasks are reading side files.
    tasks: watch::Sender<usize>,
    /// Whatever has yet to come to the end of its wishes holds a copy.
    needed: Needed,
}

/// Consent is needed for as long as one of these is kept.
#[derive(Clone, Default)]
pub(super) struct Needed(Arc<()>);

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
pub struct WishingWorkers(Arc<Mutex<BTreeSet<Address>>>);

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
    /// Does a task that reads side files. One that seeks may well take longer than the lease.
    pub async fn during<T>(&self, query_id: &str, task: impl Future<Output = Result<T>>) -> Result<T> {
        self.tasks.send_modify(|tasks| *tasks += 1);
        scopeguard::defer!(self.tasks.send_modify(|tasks| *tasks -= 1));
        self.renew(query_id);
        task.await.inspect(|_| self.renew(query_id))
    }

    /// A straggler of the query that has just ended changes nothing.
    fn renew(&self, query_id: &str) {
        self.term.send_modify(|term| {
            if !matches!(term, Term::Unlimited(ended) if ended == query_id) {
                *term = Term::Until(Instant::now() + LEASE);
            }
        });
    }

    pub(super) fn is_needed(&self) -> bool {
        Arc::strong_count(&self.needed.0) > 1
    }

    pub(super) fn need(&self) -> Needed {
        self.needed.clone()
    }

    pub(super) async fn until_given(&self) {
        if *self.tasks.borrow() == 0 {
            _ = self.term.subscribe().wait_for(Term::is_running).await;
        }
    }

    pub(super) async fn until_lapsed(&self) {
        let (mut terms, mut tasks) = (self.term.subscribe(), self.tasks.subscribe());
        loop {
            _ = tasks.wait_for(|&tasks| tasks == 0).await;
            let term = terms.borrow_and_update().clone();
            match term {
                Term::Unlimited(_) => _ = terms.changed().await,
                Term::Until(end) if Instant::now() < end => sleep_until(end).await,
                Term::Until(_) | Term::NotGiven => return,
            }
        }
    }

    pub(super) fn routes(&self, router: Router) -> Router {
        let term = self.term.clone();
        router.call(move |FinishLayingOut { query_id }| {
            term.send_replace(Term::Unlimited(query_id));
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
