//! The life of temporary tables. They are stored like any others, in a schema whose name has its connection's coordinator.
//!
//! That coordinator drops the schemas of connections which it no longer has, as after a restart. If it stays silent, any
//! other drops them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{
    Catalog, Change, SchemaChange, is_temporary, is_temporary_at, personal_schema_of, temporary_schema,
};
use ballpark_transport::{Peers, Request, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// Calls are counted, and not seconds, so that a sweeper that was itself paused does not take the others for lost.
const MOST_MISSED_CALLS: u32 = 60;

/// Those of one coordinator's open connections.
#[derive(Clone, Default)]
pub struct TemporarySchemas(Arc<Mutex<HashSet<String>>>);

/// Its tables are swept once this is dropped.
pub struct TemporarySchema {
    pub name: String,
    open: TemporarySchemas,
}

impl Drop for TemporarySchema {
    fn drop(&mut self) {
        self.open.0.lock().remove(&self.name);
    }
}

#[derive(Serialize, Deserialize)]
struct KeepsTemporaryTables;

impl Request for KeepsTemporaryTables {
    const METHOD: &'static str = "keeps_temporary_tables";
    const IS_FOR_COORDINATORS: bool = true;
    type Reply = ();
}

pub fn routes(router: Router) -> Router {
    router.call(|KeepsTemporaryTables| async { Ok(()) })
}

impl TemporarySchemas {
    pub fn open(&self, user: &str, coordinator: &str) -> TemporarySchema {
        let name = temporary_schema(user, coordinator);
        self.0.lock().insert(name.clone());
        TemporarySchema { name, open: self.clone() }
    }

    pub async fn sweep(&self, own_name: &str, catalog: &Catalog, peers: &Peers) {
        let mut missed_calls = HashMap::<String, u32>::new();
        loop {
            sleep(SWEEP_EVERY).await;
            let now = catalog.known();
            let mut orphans = Vec::from_iter(now.tables.keys().filter(|table| is_temporary(table)));
            orphans.retain(|table| !personal_schema_of(table).is_some_and(|it| self.0.lock().contains(it)));
            for (name, address) in now.coordinators.iter().filter(|(name, _)| *name != own_name) {
                let is_silent = orphans.iter().any(|table| is_temporary_at(table, name))
                    && !matches!(
                        timeout(SWEEP_EVERY, peers.call(address, &KeepsTemporaryTables)).await,
                        Ok(Ok(()))
                    );
                let missed = missed_calls.entry(name.clone()).or_default();
                *missed = if is_silent { *missed + 1 } else { 0 };
                orphans.retain(|table| *missed > MOST_MISSED_CALLS || !is_temporary_at(table, name));
            }
            for schema in HashSet::<_>::from_iter(orphans.into_iter().filter_map(|it| personal_schema_of(it)))
            {
                let change = SchemaChange::Drop { name: schema.into(), cascade: true };
                if let Err(error) = catalog.commit(Change::Schema(change)).await {
                    tracing::warn!(%error, "could not drop temporary tables, and will try again");
                }
            }
        }
    }
}
