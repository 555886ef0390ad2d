//! Writing down what a caller did, however it ends. Most queries end by being dropped, so that is when it is written.

use std::sync::Arc;
use std::time::Instant;

use ballpark_cluster::{Caller, Cancellation, Coordinator, HistoryEntry, Profile, Update};
use ballpark_error::{Code, Error, Result};
use ballpark_finalize::USABLE;
use futures::Stream;

use crate::gateway::Gateway;

pub struct Audit {
    coordinator: Arc<Coordinator>,
    began: Instant,
    profile: Option<Profile>,
    pub entry: HistoryEntry,
    /// That of a statement or a change, until its outcome is known.
    pub unfinished: Option<Cancellation>,
}

impl Gateway {
    pub fn audit(&self, caller: &Caller, action: &str, statement: &str) -> Audit {
        let entry = HistoryEntry {
            outcome: "cancelled".into(),
            client: caller.address.clone(),
            ..HistoryEntry::new(&caller.name, action, statement)
        };
        self.coordinator.record_beginning(entry.clone());
        Audit {
            coordinator: self.coordinator.clone(),
            began: Instant::now(),
            profile: None,
            entry,
            unfinished: None,
        }
    }
}

impl Audit {
    pub async fn of<T>(&mut self, action: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = ballpark_catalog::on_behalf_of(&self.entry.user_name, action)
            .await
            .inspect_err(|error| self.refused(error));
        self.unfinished = None;
        outcome.inspect(|_| self.done())
    }

    /// The action is done once all of it has been sent.
    pub fn of_stream<T>(mut self, action: impl Stream<Item = Result<T>>) -> impl Stream<Item = Result<T>> {
        async_stream::try_stream! {
            for await item in action {
                yield item.inspect_err(|error| self.refused(error))?;
            }
            self.done();
        }
    }

    fn done(&mut self) {
        self.entry.outcome = "done".into();
    }

    /// For a change, which tells this when its commit begins.
    pub fn watch_commit(&mut self) -> Cancellation {
        self.unfinished.get_or_insert_default().clone()
    }

    pub fn refused(&mut self, error: &Error) {
        self.unfinished = None;
        self.entry.outcome = if error.code == Code::Forbidden { "forbidden" } else { "failed" }.into();
        self.entry.error = Some(error.to_string());
    }

    pub fn note(&mut self, update: &Update) {
        self.profile.get_or_insert_with(|| update.profile.clone());
        let entry = &mut self.entry;
        entry.query_id.get_or_insert_with(|| update.query_id.clone());
        (entry.rows_read, entry.bytes_moved) =
            (Some(update.rows_read + update.hidden_rows_read), Some(update.bytes_moved));
        if update.answer.error.is_some_and(|error| error.stated <= USABLE) {
            entry.usable_ms.get_or_insert(update.elapsed.as_millis() as u64);
        }
        if update.state.is_final() {
            self.unfinished = None;
            (entry.outcome, entry.error) =
                (update.state.name().into(), update.error.as_ref().map(Error::to_string));
        }
    }
}

impl Drop for Audit {
    fn drop(&mut self) {
        if self.unfinished.as_ref().is_some_and(|statement| !statement.cancel()) {
            let message = "its client left during the commit, so it may have taken effect";
            self.refused(&Error::transient(Code::OutcomeUnknown, message));
        }
        if let Some(profile) = &self.profile {
            profile.record_in(&mut self.entry, &self.coordinator.catalog.known());
        }
        let elapsed_ms = self.began.elapsed().as_millis() as u64;
        self.coordinator.record(HistoryEntry { elapsed_ms, ..std::mem::take(&mut self.entry) });
    }
}
