//! How a [relay](ballpark_replication::grid) merges the keys that its askers send at about the same time into one *batch*.
//!
//! It has one batch of a kind out at a time, and whoever comes meanwhile joins the next, whatever query it is for. So the
//! later the holders answer, the fewer calls they get.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ballpark_error::Result;
use futures::future::{BoxFuture, WeakShared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

/// The keys of a batch may take one part in so many of the memory. Seeking them takes about twelve times that.
const SHARE_OF_MEMORY: usize = 384;

/// A relay's batches, by what they seek in. Each takes the keys `K` of each of its askers, and gives it a `T`.
pub(super) struct Batches<K, T>(Mutex<HashMap<u128, Latest<K, T>>>);

struct Latest<K, T> {
    /// The batch that is out holds it.
    turn: Weak<tokio::sync::Mutex<()>>,
    intake: Weak<Intake<K>>,
    outcome: Option<WeakShared<Outcome<T>>>,
}

type Outcome<T> = BoxFuture<'static, Result<Arc<Vec<T>>>>;

struct Intake<K> {
    /// Each asker's with the bytes that they take, until the batch goes out.
    keys: Mutex<Option<Vec<(K, usize)>>>,
    is_whole: Notify,
}

impl<K, T> Default for Batches<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Clone + Send + 'static, T: Clone + Send + Sync + 'static> Batches<K, T> {
    /// Adds one asker's keys to the next batch of a subject, which waits for so many `askers` for at most `gather_for`.
    /// The first one's `seek_all` serves them all. A batch ends as soon as none of its askers waits for it.
    pub fn join<F>(
        &self,
        subject: u128,
        keys: (K, usize),
        (askers, gather_for): (usize, Duration),
        seek_all: F,
    ) -> impl Future<Output = Result<T>> + use<K, T, F>
    where
        F: FnOnce(Vec<K>) -> BoxFuture<'static, Result<Vec<T>>> + Send + 'static,
    {
        let mut batches = self.0.lock();
        batches.retain(|_, latest| latest.turn.strong_count() > 0);
        let latest = batches.get(&subject);
        let joined = latest.and_then(|latest| {
            let (outcome, intake) = (latest.outcome.as_ref()?.upgrade()?, latest.intake.upgrade()?);
            Some((outcome, intake.add(&keys, askers)?))
        });
        let turn = latest.and_then(|latest| latest.turn.upgrade()).unwrap_or_default();
        let (outcome, place) = joined.unwrap_or_else(|| {
            let intake = Arc::new(Intake { keys: Some(vec![keys]).into(), is_whole: Notify::new() });
            let (weak_turn, weak_intake) = (Arc::downgrade(&turn), Arc::downgrade(&intake));
            let outcome = async move {
                _ = timeout(gather_for * u32::from(askers > 1), intake.is_whole.notified()).await;
                let _turn = turn.lock().await;
                let keys = intake.keys.lock().take().unwrap_or_default();
                seek_all(keys.into_iter().map(|(keys, _)| keys).collect()).await.map(Arc::new)
            };
            let outcome = outcome.boxed().shared();
            batches.insert(
                subject,
                Latest { turn: weak_turn, intake: weak_intake, outcome: outcome.downgrade() },
            );
            (outcome, 0)
        });
        outcome.map_ok(move |all| all[place].clone())
    }
}

impl<K: Clone> Intake<K> {
    /// Returns the asker's place, unless the batch has gone or has no room.
    fn add(&self, more: &(K, usize), askers: usize) -> Option<usize> {
        let mut keys = self.keys.lock();
        let keys = keys.as_mut()?;
        let bytes = keys.iter().chain([more]).map(|(_, bytes)| bytes).sum::<usize>();
        let has_room = bytes <= ballpark_memory::total() / SHARE_OF_MEMORY;
        keys.extend(has_room.then(|| more.clone()));
        if !has_room || keys.len() >= askers {
            self.is_whole.notify_one();
        }
        has_room.then(|| keys.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending};
    use tokio::sync::oneshot;

    use super::*;

    const FOR_EVER: Duration = Duration::from_secs(3600);

    /// Each asker is told its own keys, and how many shared its batch.
    fn echo(keys: Vec<String>) -> BoxFuture<'static, Result<Vec<(String, usize)>>> {
        std::future::ready(Ok(keys.iter().map(|own| (own.clone(), keys.len())).collect())).boxed()
    }

    #[tokio::test]
    async fn whoever_comes_while_a_batch_is_out_joins_the_next() {
        let (batches, (release, held)) = (Batches::default(), oneshot::channel::<()>());
        let slowly = |keys| held.then(|_| echo(keys)).boxed();
        let mut out = [batches.join(0, ("a".into(), 1), (2, FOR_EVER), slowly).boxed()];
        let second = batches.join(0, ("b".into(), 1), (2, FOR_EVER), echo);
        assert!((&mut out[0]).now_or_never().is_none());
        let later = ["c", "d", "e"].map(|keys| batches.join(0, (keys.into(), 1), (2, FOR_EVER), echo));
        let other = batches.join(1, ("f".into(), 1), (1, FOR_EVER), echo);
        assert_eq!(other.await, Ok(("f".into(), 1)));

        drop((out, release));
        assert_eq!(second.await, Ok(("b".into(), 2)), "it outlives the asker that began it");
        assert_eq!(join_all(later).await, ["c", "d", "e"].map(|keys| Ok((keys.into(), 3))));
    }

    #[tokio::test]
    async fn a_batch_that_nobody_waits_for_holds_up_no_other() {
        let batches = Batches::default();
        let mut stuck = batches.join(0, ("a".into(), 1), (2, FOR_EVER), |_| pending().boxed()).boxed();
        let beside = batches.join(0, ("b".into(), 1), (2, FOR_EVER), echo);
        assert!((&mut stuck).now_or_never().is_none());
        let next = batches.join(0, ("c".into(), 1), (2, Duration::ZERO), echo);
        drop((stuck, beside));
        assert_eq!(next.await, Ok(("c".into(), 1)));
    }
}
