//! The queries in progress on this coordinator, and how many it admits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use ballpark_error::{Error, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::publisher::Feed;
use super::steer::{Helm, Steer};
use super::{RunningQuery, Update};
use crate::Caller;

/// Ten times the analysts that Ballpark is built for. Beyond it, waiting would help nobody.
const MAX_QUERIES: usize = 2000;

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
    helm: Helm,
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
    pub fn cancel(&self, query_id: &str, caller: &Caller) -> bool {
        let places = self.0.lock();
        places.named(query_id, caller).map(|entry| entry.cancellation.cancel()).count() > 0
    }

    /// Likewise.
    pub fn steer(&self, Steer { query_id, caller, interest }: &Steer) -> Result<bool> {
        let places = self.0.lock();
        places
            .named(query_id, caller)
            .try_fold(false, |_, entry| entry.helm.turn(interest.clone()).map(|()| true))
    }

    pub fn list(&self, caller: &Caller) -> Vec<RunningQuery> {
        let places = self.0.lock();
        let entries = places.taken.values().flatten();
        let visible =
            entries.filter(|entry| caller.oversees(&entry.owner) && !entry.cancellation.is_cancelled());
        visible.map(Entry::describe).collect()
    }
}

impl Places {
    fn named(&self, query_id: &str, caller: &Caller) -> impl Iterator<Item = &Entry> {
        let entries = self.taken.values().flatten();
        entries.filter(move |entry| entry.query_id == query_id && caller.oversees(&entry.owner))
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
            error: latest.answer.error.map(|error| error.stated),
        }
    }
}

impl Admitted {
    pub fn list(self, owner: &str, sql: &str, feed: &Feed, helm: Helm) -> Self {
        let entry = Entry {
            query_id: feed.latest.lock().query_id.clone(),
            owner: owner.into(),
            sql: sql.into(),
            began: feed.began,
            latest: feed.latest.clone(),
            cancellation: feed.cancellation(),
            helm,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_coordinator_refuses_until_a_query_ends() {
        let registry = Arc::new(Registry::default());
        let mut admitted: Vec<_> = (0..MAX_QUERIES).map(|_| registry.admit().unwrap()).collect();
        assert!(registry.admit().is_err_and(|error| error.code == "overloaded"));
        admitted.pop();
        assert!(registry.admit().is_ok());
    }
}
