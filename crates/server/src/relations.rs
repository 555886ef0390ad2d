//! The tables and views that a caller may read, as tools list them.

use std::collections::BTreeMap;

use arrow::datatypes::SchemaRef;
use ballpark_catalog::{PRIVATE_SCHEMA, Privilege, Snapshot, is_staging, personal_schema_of};
use ballpark_cluster::{Caller, Role};
use ballpark_error::Result;
use sha2::{Digest, Sha256};

use crate::gateway::Gateway;

pub struct Listing {
    pub relations: Vec<Relation>,
    /// The schemas, each with whether the caller may create tables in it. Their personal ones are listed once they have a table.
    pub namespaces: BTreeMap<String, bool>,
    /// Those of the search path that exist. The first is the current one.
    pub path: Vec<String>,
}

pub struct Relation {
    /// The same from one snapshot to the next, and under 2^31.
    pub id: u32,
    /// Its schema, as the caller spells that.
    pub namespace: String,
    pub name: String,
    /// Whether the search path finds it by its name alone.
    pub is_visible: bool,
    pub is_view: bool,
    pub rows: u64,
    /// What the caller may do to them.
    pub privileges: Vec<Privilege>,
    /// The places of the columns of its primary key.
    pub key: Vec<usize>,
    /// Empty for a view that no longer fits its tables.
    pub schema: SchemaRef,
}

impl Gateway {
    pub async fn listing(&self, caller: &Caller) -> Result<Listing> {
        let (snapshot, caller) = self.coordinator.present_for(caller).await?;
        let (snapshot, caller) = (caller.with_own_changes(snapshot)?, &*caller);
        let (visible, all) = (caller.visible(&snapshot), caller.sight_of(&snapshot, &snapshot));
        let asker = caller.clone();
        self.coordinator.plan_aside(caller, move || Ok(list(&visible, &all.emptied(), &asker))).await
    }
}

/// A view's columns are found by planning it, on `all` the tables.
fn list(visible: &Snapshot, all: &Snapshot, caller: &Caller) -> Listing {
    let relation = |name: &str, schema| {
        let (namespace, bare) = all.access.schemas.split(name);
        Relation {
            id: id_of(name),
            namespace: all.search_path.shown(namespace).into(),
            name: bare.into(),
            is_visible: all.schema_with(bare) == Ok(namespace),
            is_view: all.views.contains_key(name),
            rows: 0,
            privileges: Vec::new(),
            key: Vec::new(),
            schema,
        }
    };
    let privileges = |table: &str| {
        let held = Privilege::ALL.into_iter().filter(|&it| caller.has_privilege(&all.access, table, it));
        held.filter(|_| ballpark_sql::require_writable(table, all).is_ok()).collect()
    };
    // Not even an admin's tools list the personal tables of others.
    let is_listed = |name: &str| !is_staging(name) && personal_schema_of(&all.shown_name(name)).is_none();
    let tables = visible.tables.values().filter(|table| is_listed(&table.name)).map(|table| Relation {
        id: (table.id % (1 << 30)) as u32,
        rows: table.rows(),
        key: ballpark_storage::primary_key(&table.schema),
        privileges: privileges(&table.name),
        ..relation(&table.name, table.schema.clone())
    });
    let views = visible.views.keys().map(|name| {
        let sql = format!("SELECT * FROM {}", ballpark_sql::absolute(name));
        let schema = ballpark_plan::plan_exactly(&sql, all, "").map(|plan| plan.schema);
        relation(name, schema.unwrap_or_else(|_| arrow::datatypes::Schema::empty().into()))
    });
    let relations = Vec::from_iter(tables.chain(views));
    let shared = all.listed_schemas().into_iter().filter(|name| name != PRIVATE_SCHEMA);
    let namespaces = shared.chain(relations.iter().map(|it| it.namespace.clone())).map(|name| {
        let manages = all.schema_named(&name).is_ok_and(|stored| caller.manages_schema(&all.access, stored));
        (name, manages || caller.role >= Role::Loader)
    });
    let path = all.schemas_in_path().map(|it| all.search_path.shown(it).into()).collect();
    Listing { namespaces: namespaces.collect(), relations, path }
}

/// A name is all that a view or a schema has. Tables have 2^30 ids below these.
pub fn id_of(name: &str) -> u32 {
    1 << 30 | Sha256::digest(name)[..4].iter().fold(0, |id, byte| id << 8 | u32::from(*byte)) >> 3
}
