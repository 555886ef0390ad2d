//! Doing a piece of work once for all who want it at the same time, and for only as long as any of them does.

use std::collections::HashMap;
use std::hash::Hash;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

pub struct SingleFlight<K, T>(Mutex<HashMap<K, WeakShared<BoxFuture<'static, T>>>>);

impl<K, T> Default for SingleFlight<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, T: Clone> SingleFlight<K, T> {
    /// `work` is dropped unstarted if the same is under way.
    pub fn join(
        &self,
        key: K,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Shared<BoxFuture<'static, T>> {
        let mut flights = self.0.lock();
        let under_way = |flight: &WeakShared<_>| flight.upgrade().filter(|it| it.peek().is_none());
        flights.retain(|_, flight| under_way(flight).is_some());
        flights.get(&key).and_then(under_way).unwrap_or_else(|| {
            let flight = work.boxed().shared();
            flights.insert(key, flight.downgrade().expect("it has not been polled"));
            flight
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{pending, ready};
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn work_is_shared_and_outlives_its_first_caller_but_not_its_last() {
        let (flights, (release, released)) = (SingleFlight::default(), oneshot::channel());
        let (first, second) = (flights.join(0, released.map(Result::unwrap)), flights.join(0, ready(2)));
        drop(first);
        release.send(1).unwrap();
        assert_eq!(second.await, 1);

        drop(flights.join(0, pending()));
        assert_eq!(flights.join(0, ready(3)).await, 3);
    }
}
