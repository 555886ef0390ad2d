//! Ending a change early, for its time limit or because its coordinator is cut off, and saying whether it may have taken effect.

use std::time::Duration;

use ballpark_error::{Code, Error, Result};
use ballpark_node::{Cancellation, until};

use crate::Writes;

const IN_DOUBT: [Code; 2] = [Code::OutcomeUnknown, Code::CatalogFull];
/// These may end a change at any moment, even after it has landed.
const CUT_SHORT: [Code; 3] = [Code::CutOff, Code::DiskFailed, Code::DiskStuck];

impl Writes {
    /// Runs a load that its client can send again under its id. Its error says whether it may have taken effect.
    pub async fn load_unless_cut_off<T>(
        &self,
        load: impl Future<Output = Result<T>>,
        cancellation: &Cancellation,
    ) -> Result<T> {
        let advice = "send the load to another under the same id, and it will count once";
        self.unless_cut_off(load, advice).await.map_err(|error| match cancellation.is_committing() {
            true if CUT_SHORT.contains(&error.code) => Error::transient(Code::OutcomeUnknown, error.message),
            _ => error,
        })
    }

    /// Runs a change that has no id to make it count once. Its error says whether it may have taken effect.
    pub async fn change_unless_cut_off<T>(
        &self,
        change: impl Future<Output = Result<T>>,
        cancellation: &Cancellation,
    ) -> Result<T> {
        match self.unless_cut_off(change, "nothing was changed, so run this on another").await {
            Err(error) if error.code == Code::CutOff && cancellation.is_committing() => {
                let advice = "this may have taken effect, so look before you run it on another";
                Err(Error::transient(Code::OutcomeUnknown, self.cut_off(advice).message))
            }
            Err(error) if CUT_SHORT.contains(&error.code) && cancellation.is_committing() => {
                Err(with_advice(Error::transient(Code::OutcomeUnknown, error.message)))
            }
            Err(error)
                if error.is_transient()
                    && !cancellation.is_committing()
                    && !IN_DOUBT.contains(&error.code) =>
            {
                Err(self.disk.fault(Duration::ZERO).await.unwrap_or(error))
            }
            outcome => outcome.map_err(with_advice),
        }
    }
}

/// A commit is never cut short, so `timeout` always means that nothing changed.
pub async fn unless_overdue<T>(
    timeout: Option<Duration>,
    age: Duration,
    cancellation: &Cancellation,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    let overdue = async {
        let error = overdue(timeout, age).await;
        until(|| !cancellation.is_committing()).await;
        error
    };
    tokio::select! {
        outcome = change => outcome,
        error = overdue => Err(error),
    }
}

/// A resumed query keeps its `age`, so moving it gains no time.
pub async fn overdue(timeout: Option<Duration>, age: Duration) -> Error {
    let Some(timeout) = timeout else { return std::future::pending().await };
    tokio::time::sleep(timeout.saturating_sub(age)).await;
    let advice = "stop at an error such as 1%, raise any statement_timeout that you have SET, or ask an admin for ALTER USER ... SET statement_timeout";
    Error::user(
        Code::Timeout,
        format!("the query ran for longer than its user's limit of {timeout:?}; {advice}"),
    )
}

pub fn with_advice(error: Error) -> Error {
    const ADVICE: &str = "it may have taken effect, so look before you run it again";
    if IN_DOUBT.contains(&error.code) && !error.message.contains(ADVICE) {
        error.during(ADVICE)
    } else {
        error
    }
}
