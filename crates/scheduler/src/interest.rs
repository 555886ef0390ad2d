//! Whether anybody still wants some work that outlives those who asked for it. This is the one rule for stopping such work.
//!
//! A cold worker loses every race against a warm one, and would stay cold for ever if losing threw its work away. But a cancel
//! must stop all that its query has set off, also on a worker that it cannot reach. So the work has a lease, which each asker
//! renews by being there. It lapses a moment after the last one has left, unless a query has ended uncancelled and nobody
//! else has asked since.
//!
//! ```text
//! askers   ──────    ───────────              ─────        ───────
//! work     ────────────────────────           ─────────────────────────
//!                               └─┘ grace          └ let finish   └─┘ another query, which is cancelled
//! ```

use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_transport::awake_for;
use tokio::sync::watch;

/// An asker may be a task whose own lease takes 1.2 s to lapse, and a cancel must quiet a worker within 2 s.
const GRACE: Duration = Duration::from_millis(600);

/// Its clones share it.
#[derive(Clone, Default)]
pub struct Interest(watch::Sender<State>);

#[derive(Default)]
struct State {
    askers: usize,
    /// The id of the query that has let the work finish.
    finishes_for: Option<String>,
}

/// Renews the lease for as long as it is kept.
pub struct Asker(Interest);

impl State {
    fn is_wanted(&self) -> bool {
        self.askers > 0 || self.finishes_for.is_some()
    }
}

impl Interest {
    pub fn ask(&self) -> Asker {
        self.change(|state| state.askers += 1);
        Asker(self.clone())
    }

    /// From now on a cancel of this query stops the work. A straggler of the one that has let it finish changes nothing.
    pub fn ask_as(&self, query_id: &str) -> Asker {
        let asker = self.ask();
        self.change(|state| _ = state.finishes_for.take_if(|ended| ended != query_id));
        asker
    }

    /// For a query that has ended uncancelled.
    pub fn let_finish(&self, query_id: String) {
        self.change(|state| state.finishes_for = Some(query_id));
    }

    pub async fn until_wanted(&self) {
        _ = self.0.subscribe().wait_for(State::is_wanted).await;
    }

    /// Drops the work when the lease lapses. What it has given to other threads then fails at [`ballpark_memory::carry_on`].
    pub async fn unless_lapsed<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            () = self.until_lapsed() => Err(Error::transient(Code::Abandoned, "no query wants this work any more")),
        }
    }

    /// Asks for some work, which goes on under the lease even if this future is dropped.
    pub async fn adopt<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (_asker, interest) = (self.ask(), self.clone());
        tokio::spawn(async move { interest.unless_lapsed(work).await? }).await.map_err(Error::bug)?
    }

    async fn until_lapsed(&self) {
        let mut states = self.0.subscribe();
        loop {
            _ = states.wait_for(|state| !state.is_wanted()).await;
            tokio::select! {
                biased;
                _ = states.changed() => {}
                () = awake_for(GRACE) => return,
            }
        }
    }

    /// Most changes wake nobody.
    fn change(&self, change: impl FnOnce(&mut State)) {
        self.0.send_if_modified(|state| {
            let was_wanted = state.is_wanted();
            change(state);
            state.is_wanted() != was_wanted
        });
    }
}

impl Drop for Asker {
    fn drop(&mut self) {
        self.0.change(|state| state.askers -= 1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::pending;
    use tokio::sync::oneshot;

    use super::*;

    /// It is timed by the lease's own clock, so a crowded machine stretches both alike.
    async fn ends_soon(work: impl Future) -> bool {
        tokio::select! {
            biased;
            _ = work => true,
            () = awake_for(2 * GRACE) => false,
        }
    }

    async fn lapses(interest: &Interest) -> bool {
        ends_soon(interest.unless_lapsed(pending::<()>())).await
    }

    #[tokio::test]
    async fn it_lapses_only_once_the_last_asker_has_left() {
        let interest = Interest::default();
        let (first, second) = (interest.ask(), interest.ask());
        drop(first);
        assert!(!lapses(&interest).await);
        drop(second);
        assert!(lapses(&interest).await);
    }

    #[tokio::test]
    async fn a_query_that_has_ended_lets_it_finish_until_another_asks() {
        let interest = Interest::default();
        interest.let_finish("ended".into());
        drop(interest.ask_as("ended"));
        assert!(!lapses(&interest).await);
        drop(interest.ask_as("cancelled"));
        assert!(lapses(&interest).await);
    }

    #[tokio::test]
    async fn adopted_work_lasts_from_one_asker_to_the_next_and_no_longer() {
        let (interest, (mut alive, work)) = (Interest::default(), oneshot::channel::<()>());
        assert!(interest.adopt(work.map(Ok)).now_or_never().is_none());
        tokio::task::yield_now().await;
        let next = interest.ask();
        assert!(!ends_soon(alive.closed()).await);
        drop(next);
        assert!(ends_soon(alive.closed()).await);
    }
}
