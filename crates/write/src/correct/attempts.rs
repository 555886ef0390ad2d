//! Trying a correction again when another change has come first, until it gets through.

use std::time::Duration;

use ballpark_catalog::Change;
use ballpark_error::{Error, Result};
use ballpark_node::Cancellation;

use crate::Writes;

/// A later attempt has only what came during the one before. So it holds up no load until it has lost this many.
const WITHOUT_PRECEDENCE: u32 = 4;
const MOST_ATTEMPTS: u32 = 100;
/// Each claim lasts twice as long as the one before. Loads wait so long if its coordinator is lost.
const SHORTEST_CLAIM: Duration = Duration::from_millis(500);
const MOST_DOUBLINGS: u32 = 6;

pub(super) struct Attempts {
    table_id: u64,
    /// The correction must have this one.
    pub mark: u64,
    lost: u32,
}

impl Attempts {
    pub fn new(table_id: u64) -> Self {
        Self { table_id, mark: rand::random(), lost: 0 }
    }

    /// Prepares for the next attempt, or returns the error if there is to be none.
    pub async fn go_on_after(
        &mut self,
        error: Error,
        writes: &Writes,
        cancellation: &Cancellation,
    ) -> Result<()> {
        self.lost += 1;
        if !["conflict", "swept"].contains(&error.code.as_str()) || self.lost == MOST_ATTEMPTS {
            return Err(error);
        }
        cancellation.abort_commit();
        if let Some(claims) = self.lost.checked_sub(WITHOUT_PRECEDENCE) {
            self.claim(writes, SHORTEST_CLAIM * (1 << claims.min(MOST_DOUBLINGS))).await;
        }
        Ok(())
    }

    /// A commit ends the claim by itself. This is for a correction that has failed, or has found nothing to do.
    pub async fn end(self, writes: &Writes) {
        if writes.catalog.referenced().is_claimed_by(self.table_id, self.mark) {
            self.claim(writes, Duration::ZERO).await;
        }
    }

    /// Only progress depends on it. If the catalog is in trouble, the next change finds that out.
    async fn claim(&self, writes: &Writes, lasts: Duration) {
        _ = writes
            .catalog
            .commit(Change::Precedence { table_id: self.table_id, mark: self.mark, lasts })
            .await;
    }
}
