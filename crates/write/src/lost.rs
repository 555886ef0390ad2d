//! Going on without rows that have no copy left.

use std::sync::Arc;

use ballpark_catalog::Table;
use ballpark_error::Result;
use ballpark_replication::upkeep::{Damage, LostDeletions, Shortfall};

use crate::Writes;
use crate::keys::require_unique;

impl Writes {
    /// See [`Damage::give_up`]. Deleted rows that come back must not repeat a primary key.
    pub async fn give_up_lost_rows(&self, table: &str, choice: Option<LostDeletions>) -> Result<Shortfall> {
        let require_unique = |table: Arc<Table>| async move { require_unique(self, &table).await };
        Damage::assess(self).await?.give_up(self, table, choice, require_unique).await
    }
}
