//! Who is asking. The server authenticates; the coordinator decides what that caller may do.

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
    /// Drops tables, runs the cluster, and sees and cancels every query.
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub name: String,
    pub role: Role,
}

impl Caller {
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
