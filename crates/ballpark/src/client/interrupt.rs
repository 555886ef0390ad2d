//! Ctrl-C, which ends the statement that it meets and all that were to follow.
//!
//! Closing the connection would leave open whether a change was committed. So its cancel is a request of its own,
//! and the statement's last update says which of the two came first.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use async_stream::try_stream;
use ballpark_error::{Code, Error, Result};
use futures::future::{OptionFuture, pending};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::{SIGINT, SigHandler, raise};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::connection::Client;
use super::update::{State, Update};

type Updates = BoxStream<'static, Result<Update>>;

/// All the presses so far, counted in the signal's handler. The runtime hears of one later, perhaps after a reply that came later.
static PRESSES: AtomicUsize = AtomicUsize::new(0);

/// Counts the presses since it was made. None is missed for want of somebody who waits for it at that moment.
#[derive(Clone)]
pub struct CtrlC {
    counted: watch::Receiver<usize>,
    presses_before: usize,
}

impl CtrlC {
    pub fn listen() -> Result<Self> {
        static COUNTING: LazyLock<Result<()>> = LazyLock::new(|| {
            // SAFETY: adding to an atomic number is allowed in a handler.
            unsafe { signal_hook_registry::register(SIGINT as i32, || _ = PRESSES.fetch_add(1, SeqCst)) }?;
            Ok(())
        });
        let presses_before = PRESSES.load(SeqCst);
        COUNTING.clone()?;
        let (mut presses, (count, counted)) = (signal(SignalKind::interrupt())?, watch::channel(0));
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    Some(()) = presses.recv() => count.send_modify(|count| *count += 1),
                    () = count.closed() => break,
                }
            }
        });
        Ok(Self { counted, presses_before })
    }

    fn presses(&self) -> usize {
        PRESSES.load(SeqCst) - self.presses_before
    }

    pub async fn pressed(&self, times: usize) {
        _ = self.counted.clone().wait_for(|&count| count.max(self.presses()) >= times).await;
    }

    /// For work that may be dropped at any point. It does not begin after a press.
    pub async fn unless_pressed<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.pressed(1) => Err(Error::user(Code::Cancelled, "cancelled; no further statement was run")),
            outcome = work => Ok(outcome),
        }
    }

    /// After a press, the command dies of the signal. That alone makes a shell stop its own script.
    pub fn pass_on(&self, outcome: Result<()>) -> Result<()> {
        // From here on a press ends the command by itself, so none can come between the look and the exit.
        // SAFETY: the default action runs no code of ours.
        _ = unsafe { nix::sys::signal::signal(SIGINT, SigHandler::SigDfl) };
        if self.presses() > 0 {
            _ = outcome.as_ref().inspect_err(|error| super::shell::complain(error));
            _ = raise(SIGINT);
        }
        outcome
    }
}

/// The same updates. The first Ctrl-C asks for a cancel, and a second stops waiting for the outcome.
pub fn cancel_on_ctrl_c(client: Client, mut updates: Updates, ctrl_c: CtrlC) -> Updates {
    let updates = try_stream! {
        let (mut is_interrupted, mut query_id, mut cancelling) = (false, None::<String>, None::<AbortOnDropHandle<Error>>);
        loop {
            let refusal = OptionFuture::from(cancelling.as_mut());
            let next = tokio::select! {
                biased;
                update = updates.try_next() => Some(update),
                () = ctrl_c.pressed(2) => Some(Err(hang_up("interrupted twice"))),
                () = ctrl_c.pressed(1), if !is_interrupted => None,
                Some(Ok(refusal)) = refusal => Some(Err(hang_up(format!("the cancel failed ({refusal})")))),
            };
            match next {
                Some(update) => {
                    let Some(mut update) = update? else { break };
                    if is_interrupted {
                        update.notice = Some(notice(update.state).into());
                    }
                    // A statement that has moved to another coordinator has another id.
                    cancelling.take_if(|_| query_id.as_ref() != Some(&update.query_id));
                    query_id = Some(update.query_id.clone());
                    yield update;
                }
                None => is_interrupted = true,
            }
            if is_interrupted && cancelling.is_none() && let Some(id) = query_id.clone() {
                cancelling = Some(AbortOnDropHandle::new(tokio::spawn(failure_to_cancel(client.without_hold(), id))));
            }
        }
    };
    updates.boxed()
}

/// Never returns if the cancel reached the statement, whether in time or too late.
async fn failure_to_cancel(client: Client, query_id: String) -> Error {
    match client.cancel(&query_id).await {
        Err(error) if !["committing", "committed"].contains(&error.code.as_str()) => error,
        _ => pending().await,
    }
}

/// Ending the updates closes the connection, which cancels a change that has not begun to commit.
fn hang_up(why: impl std::fmt::Display) -> Error {
    Error::user(
        Code::OutcomeUnknown,
        format!("{why}; it may have taken effect, so look before you run it again"),
    )
}

fn notice(state: State) -> &'static str {
    match state {
        State::Exact => "It was too late to cancel: the change was committed.",
        State::Cancelled => "Nothing was changed.",
        _ => "Cancelling. Press Ctrl-C again to leave without knowing the outcome.",
    }
}
