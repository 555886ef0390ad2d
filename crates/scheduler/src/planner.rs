//! Where SQL is planned: on threads of its own, so that no first line waits for another query's merges.
//!
//! A first line is due at once, and needs a snapshot and a plan. When hundreds of queries come together, the rounds
//! of the first would take the cores from the last, and from a catalog member on the same machine. So no query
//! begins to read while many others are still *arriving*: on their way to a first line.
//!
//! A client that has no first line in time asks elsewhere, where its query is planned again. So slow plans would make
//! for more plans, and in the end none would be of use. A query whose plan is slow therefore gets its first line from
//! an *outline*: the plan that it would have if its tables were empty, which costs the same whatever their size. And
//! in the queue for outlines, one that is already late stands aside for those that can still be in time.

use std::sync::Arc;
use std::time::Duration;

use ballpark_error::Result;
use ballpark_node::until;
use futures::FutureExt;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::pool::{Pool, Priority};

/// More queries than this are a burst. Analysts who ask as they please seldom have two arriving at once.
const FEW: usize = 8;
/// The longest that a query gives way. By then a client that has no first line has gone elsewhere.
const COURTESY: Duration = Duration::from_millis(1500);
const OUTLINE_AFTER: Duration = Duration::from_millis(400);
/// From then.
const LATE_AFTER: Duration = Duration::from_millis(600);
/// About what planning takes for each value of a statement, and for each of its bytes.
const BYTES_A_VALUE: usize = 2 << 10;
const BYTES_A_BYTE: usize = 32;
const ROOM_KEPT_FOR: Duration = Duration::from_secs(20);

pub struct Planner {
    pool: Pool,
    outlines: Pool,
    /// One for each of its threads.
    outliners: Arc<Semaphore>,
    /// Held by the one late query that is queueing for an outline among the others.
    late: Mutex<()>,
    arriving: watch::Sender<usize>,
    /// A permit for each mebibyte that long statements may take together.
    room: Arc<Semaphore>,
}

/// Dropped once its query has a first line, or has failed.
pub struct Arriving<'a>(&'a Planner);

impl Planner {
    pub fn new(threads: usize) -> Self {
        let (pool, outliners) = (Pool::new(threads), Arc::new(Semaphore::new(threads)));
        Self {
            pool,
            outlines: Pool::new(threads),
            outliners,
            late: Mutex::default(),
            arriving: watch::Sender::new(0),
            room: Arc::new(Semaphore::new(room_in_mebibytes())),
        }
    }

    pub fn arrive(&self) -> Arriving<'_> {
        self.count(|arriving| arriving + 1);
        Arriving(self)
    }

    /// To be held while the statement is planned. A short one takes none, and never waits.
    pub fn room_for(&self, sql: &str) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let values = sql.bytes().filter(|&byte| byte == b',').count();
        let mebibytes = ((values * BYTES_A_VALUE + sql.len() * BYTES_A_BYTE) >> 20).min(room_in_mebibytes());
        let room = (mebibytes > 4).then(|| self.room.clone());
        async move { room?.acquire_many_owned(mebibytes as u32).await.ok() }
    }

    pub async fn plan<T: Send + 'static>(
        &self,
        priority: Priority,
        plan: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.pool.run(priority, plan).await
    }

    /// To be raced against the plan. It begins only once that is slow.
    pub async fn outline<T: Send + 'static>(
        &self,
        outline: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        sleep(OUTLINE_AFTER).await;
        let thread = self.outliner().await;
        let outlining = move || {
            let _thread = thread;
            outline()
        };
        self.outlines.run(Priority::FIRST, outlining).await
    }

    async fn outliner(&self) -> OwnedSemaphorePermit {
        let queue = async || self.outliners.clone().acquire_owned().await.expect("it is never closed");
        if let Ok(thread) = timeout(LATE_AFTER, queue()).await {
            return thread;
        }
        let _first_of_the_late = self.late.lock().await;
        queue().await
    }

    /// Returns at once except in a burst.
    pub async fn give_way(&self) {
        _ = timeout(COURTESY, self.arriving.subscribe().wait_for(|&arriving| arriving <= FEW)).await;
    }

    /// Those that give way are woken only when the burst is over.
    fn count(&self, change: fn(usize) -> usize) {
        self.arriving.send_if_modified(|arriving| {
            *arriving = change(*arriving);
            *arriving == FEW
        });
    }
}

/// A long statement's plan is copied as it runs, and made again if it loses its estimates. So its room is kept for as long as its
/// `query` is, unless that takes a while and leaves memory to spare.
pub fn kept_while<Q: Send + Sync + 'static>(
    room: OwnedSemaphorePermit,
    query: &Arc<Q>,
) -> Arc<OwnedSemaphorePermit> {
    let (room, query, began) = (Arc::new(room), Arc::downgrade(query), Instant::now());
    let is_needless = move || {
        query.strong_count() == 0 || began.elapsed() > ROOM_KEPT_FOR && ballpark_memory::is_plentiful()
    };
    let kept = room.clone();
    tokio::spawn(until(is_needless).map(|()| drop(kept)));
    room
}

fn room_in_mebibytes() -> usize {
    (ballpark_memory::total() / 4) >> 20
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.0.count(|arriving| arriving - 1);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn an_outline_does_not_wait_for_plans() {
        let (planner, (release, held)) = (Planner::new(1), std::sync::mpsc::channel::<()>());
        tokio::select! {
            _ = planner.plan(Priority::FIRST, move || Ok(held.recv())) => unreachable!(),
            outline = planner.outline(|| Ok(7)) => assert_eq!(outline, Ok(7)),
        }
        drop(release);
    }

    #[tokio::test]
    async fn a_fresh_query_is_outlined_before_a_queue_of_late_ones_which_are_not_forgotten() {
        let planner = Planner::new(1);
        let (busy, order) = (planner.outliner().await, parking_lot::Mutex::new(Vec::new()));
        let outline = |name| planner.outliner().map(move |_| name).map(|name| order.lock().push(name));
        let mut late = join_all(["late"; 3].map(outline));
        assert!(timeout(2 * LATE_AFTER, &mut late).await.is_err());
        let mut fresh = outline("fresh").boxed();
        assert!((&mut fresh).now_or_never().is_none());
        drop(busy);
        tokio::join!(late, fresh);
        assert_eq!(*order.lock(), ["late", "fresh", "late", "late"]);
    }

    #[tokio::test]
    async fn a_query_gives_way_to_a_burst_but_not_to_a_few_and_not_for_ever() {
        let planner = Planner::new(1);
        let mut burst: Vec<_> = (0..2 * FEW).map(|_| planner.arrive()).collect();
        timeout(60 * COURTESY, planner.give_way()).await.expect("it waited for ever");

        let mut first = planner.give_way().boxed();
        assert!((&mut first).now_or_never().is_none());
        burst.truncate(FEW);
        assert!(first.now_or_never().is_some() && planner.give_way().now_or_never().is_some());
    }
}
