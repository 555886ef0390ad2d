//! The queries in progress on this coordinator, and how many it admits, in all and of each user.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use ballpark_error::{Code, Error, Result};
use ballpark_finalize::USABLE;
use ballpark_node::Cancellation;
use ballpark_write::access::Caller;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::publisher::Feed;
use super::steer::{Steer, Steering};
use super::{RunningQuery, State, Update};

/// Ten times the analysts that Ballpark is built for. Beyond it, waiting would help nobody.
const MAX_QUERIES: usize = 2000;
/// So many more may come from users who have only a few here, so that no one user can take every place.
const RESERVED_PLACES: usize = 2000;
const FEW_QUERIES: usize = 32;
/// How many committed changes are remembered for cancels that come after their end.
const MAX_COMMITTED: usize = 4096;

/// What a cancel found. Of several coordinators' answers, the greatest counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum CancelOutcome {
    NotFound,
    Cancelled,
    Committing,
    Committed,
}

#[derive(Default)]
pub(super) struct Registry(Mutex<Places>);

#[derive(Default)]
struct Places {
    /// Empty while a query is being planned.
    taken: BTreeMap<u64, Option<Entry>>,
    by_user: HashMap<String, BTreeSet<u64>>,
    issued: u64,
    /// The id and the owner of each of the latest changes that succeeded.
    committed: VecDeque<(String, String)>,
}

struct Entry {
    query_id: String,
    owner: String,
    sql: String,
    began: Instant,
    latest: Arc<Mutex<Update>>,
    cancellation: Cancellation,
    steering: Steering,
}

/// A query's place, given up when dropped.
pub(super) struct Admitted {
    registry: Arc<Registry>,
    place: u64,
    user: String,
    /// How many other queries of its user were waiting for a usable answer when it came.
    pub rivals: usize,
}

impl Registry {
    /// The user may have `most` queries here at once. If that many are running and one is `resumed`, it gives up its place:
    /// its client has lost it, perhaps before that could be noticed here.
    pub fn admit(self: &Arc<Self>, user: &str, most: usize, resumed: Option<&str>) -> Result<Admitted> {
        let mut places = self.0.lock();
        if let Some(query_id) =
            resumed.filter(|_| places.by_user.get(user).is_some_and(|own| own.len() == most))
        {
            places.supersede(user, query_id);
        }
        let own = places.by_user.get(user).into_iter().flatten();
        let (running, rivals) = (own.count(), places.waiting(user).count());
        if running >= most {
            let advice =
                format!("wait or cancel one, or ask an admin for ALTER USER \"{user}\" SET max_queries");
            let message = format!("{user} is running {running} queries here, and may run no more; {advice}");
            return Err(Error::user(Code::TooManyQueries, message));
        }
        if places.taken.len() >= MAX_QUERIES + if running < FEW_QUERIES { RESERVED_PLACES } else { 0 } {
            let advice = "cancel some, try another coordinator, or try again shortly";
            let message = format!("this coordinator is running {MAX_QUERIES} queries already; {advice}");
            return Err(Error::transient(Code::Overloaded, message));
        }
        places.issued += 1;
        let place = places.issued;
        places.taken.insert(place, None);
        places.by_user.entry(user.into()).or_default().insert(place);
        Ok(Admitted { registry: self.clone(), place, user: user.into(), rivals })
    }

    /// Whether some query of the user's has no usable answer yet.
    pub fn keeps_waiting(&self, user: &str) -> bool {
        self.0.lock().waiting(user).next().is_some()
    }

    pub fn len(&self) -> usize {
        self.0.lock().taken.len()
    }

    pub fn oldest_snapshot(&self) -> Option<u64> {
        self.0.lock().taken.values().flatten().map(|entry| entry.latest.lock().snapshot).min()
    }

    /// Another's query is not to be told from none.
    pub fn cancel(&self, query_id: &str, caller: &Caller) -> CancelOutcome {
        let places = self.0.lock();
        if places.committed.iter().any(|(id, owner)| id == query_id && caller.oversees(owner)) {
            return CancelOutcome::Committed;
        }
        places.named(query_id, caller).map(Entry::cancel).max().unwrap_or(CancelOutcome::NotFound)
    }

    /// Whether the caller has such a query.
    pub fn steer(&self, Steer { query_id, caller, interest }: &Steer) -> Result<bool> {
        let places = self.0.lock();
        places
            .named(query_id, caller)
            .try_fold(false, |_, entry| entry.steering.turn(interest.clone()).map(|()| true))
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
    fn waiting(&self, user: &str) -> impl Iterator<Item = &u64> {
        let own = self.by_user.get(user).into_iter().flatten();
        own.filter(|place| self.taken[*place].as_ref().is_none_or(|entry| !entry.is_usable()))
    }

    fn supersede(&mut self, user: &str, query_id: &str) -> Option<()> {
        let is_it = |place: &&u64| self.taken[place].as_ref().is_some_and(|entry| entry.query_id == query_id);
        let place = *self.by_user.get(user)?.iter().find(is_it)?;
        self.release(user, place)?.cancel();
        Some(())
    }

    fn release(&mut self, user: &str, place: u64) -> Option<Entry> {
        if self.by_user.get_mut(user).is_some_and(|own| own.remove(&place) && own.is_empty()) {
            self.by_user.remove(user);
        }
        let entry = self.taken.remove(&place)??;
        if entry.is_committed() {
            self.committed.push_front((entry.query_id.clone(), entry.owner.clone()));
            self.committed.truncate(MAX_COMMITTED);
        }
        Some(entry)
    }

    fn named(&self, query_id: &str, caller: &Caller) -> impl Iterator<Item = &Entry> {
        let entries = self.taken.values().flatten();
        entries.filter(move |entry| entry.query_id == query_id && caller.oversees(&entry.owner))
    }
}

impl Entry {
    fn cancel(&self) -> CancelOutcome {
        if self.cancellation.cancel() {
            CancelOutcome::Cancelled
        } else if self.is_committed() {
            CancelOutcome::Committed
        } else {
            CancelOutcome::Committing
        }
    }

    fn is_committed(&self) -> bool {
        self.cancellation.is_committing() && self.latest.lock().state == State::Exact
    }

    fn is_usable(&self) -> bool {
        self.latest.lock().answer.error.is_some_and(|error| error.stated <= USABLE)
    }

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
    pub fn list(&self, owner: &str, sql: &str, feed: &Feed, steering: Steering) {
        let entry = Entry {
            query_id: feed.latest.lock().query_id.clone(),
            owner: owner.into(),
            sql: sql.into(),
            began: feed.began,
            latest: feed.latest.clone(),
            cancellation: feed.cancellation(),
            steering,
        };
        self.registry.0.lock().taken.insert(self.place, Some(entry));
    }

    /// For what is still to be computed from the answer of a query that has ended. It goes by that query's id.
    pub fn list_sequel(&self, sql: &str, ended: &Update) -> Cancellation {
        let entry = Entry {
            query_id: ended.query_id.clone(),
            owner: self.user.clone(),
            sql: sql.into(),
            began: Instant::now().checked_sub(ended.elapsed).unwrap_or_else(Instant::now),
            latest: Arc::new(Mutex::new(Update { state: State::Running, ..ended.clone() })),
            cancellation: Cancellation::default(),
            steering: Steering::default(),
        };
        let cancellation = entry.cancellation.clone();
        self.registry.0.lock().taken.insert(self.place, Some(entry));
        cancellation
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.registry.0.lock().release(&self.user, self.place);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_coordinator_refuses_until_a_query_ends() {
        let registry = Arc::new(Registry::default());
        let mut admitted: Vec<_> =
            (0..MAX_QUERIES).map(|_| registry.admit("ada", usize::MAX, None).unwrap()).collect();
        assert!(
            registry.admit("ada", usize::MAX, None).is_err_and(|error| error.code.as_str() == "overloaded")
        );
        assert!(registry.admit("bo", usize::MAX, None).is_ok());
        admitted.pop();
        assert!(registry.admit("ada", usize::MAX, None).is_ok());
    }
}
