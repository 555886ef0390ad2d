//! Ctrl-C during a statement that changes something.
//!
//! Closing the connection would leave open whether the change was committed. So the cancel is a request of its own,
//! and the statement's last update says which of the two came first.

use async_stream::try_stream;
use ballpark_error::{Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::task::AbortOnDropHandle;

use super::connection::Client;
use super::update::{State, Update};

type Updates = BoxStream<'static, Result<Update>>;

/// The same updates. The first Ctrl-C asks for a cancel, and a second stops waiting for the outcome.
pub fn cancel_on_ctrl_c(client: Client, mut updates: Updates) -> Result<Updates> {
    let mut ctrl_c = signal(SignalKind::interrupt())?;
    let updates = try_stream! {
        let (mut is_interrupted, mut query_id, mut cancelling) = (false, None::<String>, None);
        loop {
            let next = tokio::select! {
                biased;
                update = updates.try_next() => Some(update),
                _ = ctrl_c.recv() => None,
            };
            match next {
                Some(update) => {
                    let Some(mut update) = update? else { break };
                    if is_interrupted {
                        update.notice = Some(notice(update.state).into());
                    }
                    query_id = Some(update.query_id.clone());
                    yield update;
                }
                None if is_interrupted => {
                    let message = "interrupted twice; it may have taken effect, so look before you run it again";
                    Err(Error::user("outcome_unknown", message))?;
                }
                None => is_interrupted = true,
            }
            if is_interrupted && cancelling.is_none() {
                cancelling = query_id.clone().map(|id| {
                    let client = client.without_hold();
                    AbortOnDropHandle::new(tokio::spawn(async move { client.cancel(&id).await }))
                });
            }
        }
    };
    Ok(updates.boxed())
}

fn notice(state: State) -> &'static str {
    match state {
        State::Exact => "It was too late to cancel: the change was committed.",
        State::Cancelled => "Nothing was changed.",
        _ => "Cancelling. Press Ctrl-C again to leave without knowing the outcome.",
    }
}
