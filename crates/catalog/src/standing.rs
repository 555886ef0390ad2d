//! Whether a log that reads well may also be believed.
//!
//! A coordinator that keeps reading the log sees it grow shorter if it is rolled back. One that has only just
//! started, or has not read it for a while, may have missed both a change and its loss. Each such *lapse* holds
//! back every answer and every change, until the coordinator has confirmed with other nodes that nothing is missing.

use std::time::{Duration, Instant};

use ballpark_error::{Error, Result};
use tokio::sync::watch;

/// A longer time between two reads of the log is a lapse.
pub const LAPSE: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub struct Standing(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// `None` unless someone is there to confirm.
    last_read: Option<Instant>,
    lapses: u64,
    /// The last lapse that has been made up for.
    confirmed: u64,
    /// What those are told who would otherwise wait.
    refusal: Option<Error>,
}

impl Standing {
    /// Begins with a lapse, since nothing is known of the time before.
    pub(crate) fn watch(&self) {
        self.0.send_modify(|state| (state.last_read, state.lapses) = (Some(Instant::now()), 1));
    }

    /// Says whether there has been a lapse.
    pub(crate) fn note_read(&self) -> bool {
        self.0.send_if_modified(|state| {
            let Some(last_read) = &mut state.last_read else { return false };
            let has_lapsed = std::mem::replace(last_read, Instant::now()).elapsed() > LAPSE;
            state.lapses += u64::from(has_lapsed);
            has_lapsed
        })
    }

    /// Begins a lapse, unless one is waiting to be confirmed.
    pub fn doubt(&self) {
        self.0.send_modify(|state| state.lapses = state.lapses.max(state.confirmed + 1));
    }

    /// How long ago the log last answered.
    pub fn unread_for(&self) -> Duration {
        self.0.borrow().last_read.map_or(Duration::ZERO, |read| read.elapsed())
    }

    pub fn is_confirmed(&self) -> bool {
        let state = self.0.borrow();
        state.confirmed == state.lapses
    }

    /// Waits until there is a lapse to confirm, and returns its number.
    pub async fn lapse(&self) -> u64 {
        self.0.subscribe().wait_for(|state| state.lapses > state.confirmed).await.map_or(0, |it| it.lapses)
    }

    pub fn confirm(&self, lapse: u64) {
        self.0.send_modify(|state| (state.confirmed, state.refusal) = (lapse, None));
    }

    /// Until the next confirmation, nobody waits for it.
    pub fn refuse(&self, why: Error) {
        self.0.send_modify(|state| state.refusal = Some(why));
    }

    /// Waits for the lapses so far. Later ones do not count, or a slow log could keep a reader waiting for ever.
    pub(crate) async fn until_confirmed(&self) -> Result<()> {
        let lapses = self.0.borrow().lapses;
        if self.is_confirmed() {
            return Ok(());
        }
        let mut changes = self.0.subscribe();
        let is_decided = |state: &State| state.confirmed >= lapses || state.refusal.is_some();
        let state = changes.wait_for(is_decided).await.map_err(Error::bug)?;
        state.refusal.clone().filter(|_| state.confirmed < lapses).map_or(Ok(()), Err)
    }
}
