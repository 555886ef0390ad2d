//! The tables and views that a caller may read, as tools list them.

use arrow::datatypes::SchemaRef;
use ballpark_catalog::{Snapshot, is_staging};
use ballpark_cluster::{Caller, Role};
use ballpark_error::Result;
use sha2::{Digest, Sha256};

use crate::gateway::Gateway;

pub struct Relation {
    /// The same from one snapshot to the next, and under 2^31.
    pub id: u32,
    pub name: String,
    pub is_view: bool,
    pub rows: u64,
    /// Whether the caller may add some.
    pub takes_rows: bool,
    /// Empty for a view that no longer fits its tables.
    pub schema: SchemaRef,
}

impl Gateway {
    pub async fn relations(&self, caller: &Caller) -> Result<Vec<Relation>> {
        let (snapshot, caller) = self.coordinator.present_for(caller).await?;
        let (snapshot, caller) = (caller.with_own_changes(snapshot)?, &*caller);
        let (visible, all) = (caller.visible(&snapshot), caller.sight_of(&snapshot, &snapshot));
        let role = caller.role;
        self.coordinator.plan_aside(caller, move || Ok(list(&visible, &all.emptied(), role))).await
    }
}

/// A view's columns are found by planning it, on `all` the tables.
fn list(visible: &Snapshot, all: &Snapshot, role: Role) -> Vec<Relation> {
    // A name is all that a view has. Tables have 2^30 ids below these.
    let id_of = |name: &str| {
        1 << 30 | Sha256::digest(name)[..4].iter().fold(0, |id, byte| id << 8 | u32::from(*byte)) >> 3
    };
    let tables = visible.tables.values().filter(|table| !is_staging(&table.name)).map(|table| Relation {
        id: (table.id % (1 << 30)) as u32,
        name: table.name.clone(),
        is_view: false,
        rows: table.rows(),
        takes_rows: role >= Role::Loader && ballpark_sql::require_writable(&table.name, all).is_ok(),
        schema: table.schema.clone(),
    });
    let views = visible.views.keys().map(|name| {
        let sql = format!("SELECT * FROM {}", ballpark_sql::quoted(name));
        let schema = ballpark_plan::plan_exactly(&sql, all, "").map(|plan| plan.schema);
        let schema = schema.unwrap_or_else(|_| arrow::datatypes::Schema::empty().into());
        Relation { id: id_of(name), name: name.clone(), is_view: true, rows: 0, takes_rows: false, schema }
    });
    tables.chain(views).collect()
}
