//! Who is asking. The server authenticates; the coordinator decides what that caller may do.

use std::sync::Arc;

use ballpark_catalog::{Access, PUBLIC, QUERY_HISTORY, Setting, Snapshot};
use ballpark_error::{Error, Result};
use serde::{Deserialize, Serialize};

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Runs queries, and sees and cancels its own.
    Reader,
    /// Creates tables and loads rows.
    Loader,
    /// Reads every table, drops tables, runs the cluster, and sees and cancels every query.
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub name: String,
    pub role: Role,
    pub groups: Vec<String>,
}

impl Caller {
    pub fn new(name: &str, role: Role) -> Self {
        Self { name: name.into(), role, groups: Vec::new() }
    }

    /// Whether what is given to `grantee` is given to this caller.
    pub fn is(&self, grantee: &str) -> bool {
        grantee == self.name || grantee == PUBLIC || self.groups.iter().any(|group| group == grantee)
    }

    pub fn may_read(&self, access: &Access, relation: &str) -> bool {
        self.role == Role::Admin || access.readers_of(relation).iter().any(|reader| self.is(reader))
    }

    pub fn require_read(&self, access: &Access, relation: &str) -> Result<()> {
        if self.may_read(access, relation) {
            return Ok(());
        }
        let name = &self.name;
        let advice = format!("an admin can allow it: GRANT SELECT ON \"{relation}\" TO \"{name}\"");
        Err(Error::user("forbidden", format!("{name} may not read {relation}; {advice}")))
    }

    /// Besides whatever role the change takes.
    pub fn require_write(&self, access: &Access, relation: &str) -> Result<()> {
        if relation == QUERY_HISTORY {
            self.require(Role::Admin, "do more than read the history of queries")?;
        }
        self.require_read(access, relation)
    }

    /// The snapshot without what this caller may not read, for lists of tables.
    pub fn visible(&self, snapshot: &Snapshot) -> Arc<Snapshot> {
        let tables =
            snapshot.tables.clone().into_iter().filter(|(name, _)| self.may_read(&snapshot.access, name));
        let mut views = snapshot.views.as_ref().clone();
        views.retain(|name, _| self.may_read(&snapshot.access, name));
        Arc::new(Snapshot { tables: tables.collect(), views: views.into(), ..snapshot.clone() })
    }

    /// The caller's own value, or else the largest of their groups', or else everybody's.
    pub fn setting(&self, access: &Access, setting: Setting) -> Option<f64> {
        let of = |grantee: &str| access.settings.get(&(grantee.into(), setting)).copied();
        let of_groups = || self.groups.iter().filter_map(|group| of(group)).reduce(f64::max);
        of(&self.name).or_else(of_groups).or_else(|| of(PUBLIC)).filter(|value| value.is_finite())
    }

    /// Refuses, with the code `forbidden`, a caller below `role`. `action` completes "may not ...".
    pub fn require(&self, role: Role, action: &str) -> Result<()> {
        if self.role >= role {
            return Ok(());
        }
        let role = format!("{role:?}").to_lowercase();
        Err(Error::user("forbidden", format!("{} may not {action}: that takes the {role} role", self.name)))
    }

    /// Whether this caller may see, cancel and resume the queries of `owner`.
    pub fn oversees(&self, owner: &str) -> bool {
        self.role == Role::Admin || self.name == owner
    }
}
