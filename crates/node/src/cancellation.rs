//! Settling the race between a statement's cancel and its commit.
//!
//! Whichever comes first wins. A cancel that is accepted means that the statement changes nothing. One that comes
//! during the commit is refused and has no effect, so the statement runs on and reports its own outcome.

use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// Shared by a statement and everyone who may cancel it.
#[derive(Clone, Debug, Default)]
pub struct Cancellation {
    token: CancellationToken,
    /// The token is cancelled only under this lock.
    is_committing: Arc<Mutex<bool>>,
}

impl Cancellation {
    /// Returns false if the commit has begun.
    pub fn cancel(&self) -> bool {
        let is_committing = self.is_committing.lock();
        if !*is_committing {
            self.token.cancel();
        }
        !*is_committing
    }

    /// Whether the change may have been made. At any other time, dropping the statement changes nothing.
    pub fn is_committing(&self) -> bool {
        *self.is_committing.lock()
    }

    /// Fails if the statement has been cancelled.
    pub fn begin_commit(&self) -> Result<()> {
        let mut is_committing = self.is_committing.lock();
        if self.is_cancelled() {
            return Err(Error::user(Code::Cancelled, "the statement was cancelled, and changed nothing"));
        }
        *is_committing = true;
        Ok(())
    }

    /// The catalog has refused the commit, so the statement can be cancelled until it tries again.
    pub fn abort_commit(&self) {
        *self.is_committing.lock() = false;
    }

    pub fn is_cancelled(&self) -> bool {
        self.token.is_cancelled()
    }

    pub async fn cancelled(&self) {
        self.token.cancelled().await
    }

    pub fn run_until_cancelled<F: Future>(&self, work: F) -> impl Future<Output = Option<F::Output>> {
        self.token.run_until_cancelled(work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancel_and_a_commit_exclude_each_other() {
        let statement = Cancellation::default();
        statement.begin_commit().unwrap();
        assert!(!statement.cancel());
        statement.abort_commit();
        assert!(!statement.is_cancelled());
        assert!(statement.cancel());
        assert!(statement.begin_commit().is_err() && !statement.is_committing());
    }
}
