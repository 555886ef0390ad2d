//! The queries in progress: admitting them, listing them and cancelling them, through any coordinator.
//!
//! Each coordinator knows only its own. A cancel or a listing is put to all of them, since a query that
//! was resumed has moved, and may for a moment be in two places.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use ballpark_transport::{Request, Router};
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::publisher::Feed;
use super::{RunningQuery, Update};
use crate::{Caller, Coordinator};

/// Ten times the analysts that Ballpark is built for. Beyond it, waiting would help nobody.
const MAX_QUERIES: usize = 2000;

/// How long to wait for the other coordinators.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Registry(Mutex<Places>);

#[derive(Default)]
struct Places {
    /// Empty while a query is being planned.
    taken: BTreeMap<u64, Option<Entry>>,
    issued: u64,
}

struct Entry {
    query_id: String,
    owner: String,
    sql: String,
    began: Instant,
    latest: Arc<Mutex<Update>>,
    cancellation: CancellationToken,
}

/// A query's place, given up when dropped.
pub(super) struct Admitted {
    registry: Arc<Registry>,
    place: u64,
}

impl Registry {
    pub fn admit(self: &Arc<Self>) -> Result<Admitted> {
        let mut places = self.0.lock();
        if places.taken.len() >= MAX_QUERIES {
            let advice = "cancel some, try another coordinator, or try again shortly";
            let message = format!("this coordinator is running {MAX_QUERIES} queries already; {advice}");
            return Err(Error::transient("overloaded", message));
        }
        places.issued += 1;
        let place = places.issued;
        places.taken.insert(place, None);
        Ok(Admitted { registry: self.clone(), place })
    }

    pub fn len(&self) -> usize {
        self.0.lock().taken.len()
    }

    pub fn oldest_snapshot(&self) -> Option<u64> {
        self.0.lock().taken.values().flatten().map(|entry| entry.latest.lock().snapshot).min()
    }

    /// Whether there was such a query. Another's is not to be told from none.
    fn cancel(&self, Cancel { query_id, caller }: &Cancel) -> bool {
        let places = self.0.lock();
        let entries = places.taken.values().flatten();
        let named = entries.filter(|entry| entry.query_id == *query_id && caller.oversees(&entry.owner));
        named.map(|entry| entry.cancellation.cancel()).count() > 0
    }

    fn list(&self, List { caller }: &List) -> Vec<RunningQuery> {
        let places = self.0.lock();
        let entries = places.taken.values().flatten();
        let visible =
            entries.filter(|entry| caller.oversees(&entry.owner) && !entry.cancellation.is_cancelled());
        visible.map(Entry::describe).collect()
    }
}

impl Entry {
    fn describe(&self) -> RunningQuery {
        let latest = self.latest.lock();
        RunningQuery {
            query_id: self.query_id.clone(),
            owner: self.owner.clone(),
            sql: self.sql.clone(),
            state: latest.state,
            elapsed: self.began.elapsed(),
            snapshot: latest.snapshot,
            inputs: latest.inputs.clone(),
            error: latest.answer.error,
        }
    }
}

impl Admitted {
    pub fn list(self, owner: &str, sql: &str, feed: &Feed) -> Self {
        let entry = Entry {
            query_id: feed.latest.lock().query_id.clone(),
            owner: owner.into(),
            sql: sql.into(),
            began: feed.began,
            latest: feed.latest.clone(),
            cancellation: feed.cancellation(),
        };
        self.registry.0.lock().taken.insert(self.place, Some(entry));
        self
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.registry.0.lock().taken.remove(&self.place);
    }
}

#[derive(Serialize, Deserialize)]
struct Cancel {
    query_id: String,
    caller: Caller,
}

impl Request for Cancel {
    const METHOD: &'static str = "cancel";
    type Reply = bool;
}

#[derive(Serialize, Deserialize)]
struct List {
    caller: Caller,
}

impl Request for List {
    const METHOD: &'static str = "running";
    type Reply = Vec<RunningQuery>;
}

pub(crate) fn routes(router: Router, coordinator: &Arc<Coordinator>) -> Router {
    let (to_cancel, to_list) = (coordinator.queries.registry.clone(), coordinator.queries.registry.clone());
    router
        .call(move |cancel: Cancel| ready(Ok(to_cancel.cancel(&cancel))))
        .call(move |list: List| ready(Ok(to_list.list(&list))))
}

impl Coordinator {
    /// Stops a query of the caller's, or anyone's for an admin, wherever it runs.
    pub async fn cancel(&self, query_id: &str, caller: &Caller) -> Result<()> {
        let cancel = Cancel { query_id: query_id.into(), caller: caller.clone() };
        let here = self.queries.registry.cancel(&cancel);
        let elsewhere = self.ask_the_others(&cancel).await;
        if here || elsewhere.contains(&Some(true)) {
            Ok(())
        } else if elsewhere.contains(&None) {
            let advice = "close its connection, or cancel it through the coordinator that it was sent to";
            let message = format!("{query_id} may be on a coordinator that cannot be reached; {advice}");
            Err(Error::transient("unreachable", message))
        } else {
            Err(Error::user("unknown_query", format!("you have no running query {query_id}")))
        }
    }

    /// The caller's queries, or everyone's for an admin, on the coordinators that answer. Oldest first.
    pub async fn running(&self, caller: &Caller) -> Vec<RunningQuery> {
        let list = List { caller: caller.clone() };
        let mut running = self.queries.registry.list(&list);
        running.extend(self.ask_the_others(&list).await.into_iter().flatten().flatten());
        running.sort_by_key(|query| std::cmp::Reverse(query.elapsed));
        running
    }

    async fn ask_the_others<R: Request>(&self, request: &R) -> Vec<Option<R::Reply>> {
        let known = self.catalog.known();
        let asking = FuturesUnordered::new();
        for address in known.coordinators.values().filter(|address| **address != self.address) {
            asking.push(async { timeout(PATIENCE, self.peers.call(address, request)).await.ok()?.ok() });
        }
        asking.collect().await
    }
}
