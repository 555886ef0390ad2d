//! What a way in computes for its client from rows that it already has.

use std::time::Duration;

use ballpark_catalog::Setting;
use ballpark_error::{Code, Error, Result};
use ballpark_exact::{Asker, Room};
use ballpark_node::until;
use ballpark_scheduler::fairness::Share;
use ballpark_write::access::Caller;
use ballpark_write::deadline::overdue;

use super::Update;
use crate::QueryEngine;

impl QueryEngine {
    /// Runs the last part of `sql`, which is already `age` old and whose first part has `ended`, as any exact-only query
    /// is run. Dropping this cancels it.
    pub async fn compute<T: Send + 'static, F>(
        &self,
        caller: &Caller,
        (sql, ended): (&str, &Update),
        age: Duration,
        has_client: impl Fn() -> bool,
        work: impl Fn(Room) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let timeout = caller.setting(&self.catalog.known().access, Setting::StatementTimeout);
        let asker = asker(caller, age);
        let admitted = self.queries.registry.admit(&caller.name, usize::MAX, None)?;
        let cancellation = admitted.list_sequel(sql, ended);
        let while_in_reach = async {
            loop {
                tokio::select! {
                    done = self.exact.compute(asker, &work) => return done,
                    () = until(|| !has_client()) => until(&has_client).await,
                }
            }
        };
        tokio::select! {
            done = while_in_reach => done,
            () = cancellation.cancelled() => Err(Error::user(Code::Cancelled, "the query was cancelled")),
            error = overdue(timeout.map(Duration::from_secs_f64), age) => Err(error),
        }
    }

    /// What `now()` was in the query that this update is of.
    pub fn now_of(&self, sql: &str, update: &Update, caller: &Caller) -> Result<std::time::SystemTime> {
        Ok(caller.now(super::Bookmark::open(&update.resume, &self.catalog.secret(), sql, caller)?.asked))
    }

    /// Runs a query of the names of tables and columns. Dropping this cancels it.
    pub async fn compute_listing<T: Send + 'static, F>(
        &self,
        caller: &Caller,
        work: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.exact.list(asker(caller, Duration::ZERO), work).await
    }
}

fn asker(caller: &Caller, age: Duration) -> Asker {
    Asker::new(Share::new(&caller.name, 0).user(), age)
}
