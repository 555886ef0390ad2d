//! Which schemas there are, who may create tables in each, and who owns a table.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::names::{PUBLIC_SCHEMA, is_personal};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Schemas {
    /// Each schema that has been created, with those who hold CREATE on it.
    pub creators: BTreeMap<String, BTreeSet<String>>,
    /// The loader who made each table, by its id.
    pub owners: BTreeMap<u64, String>,
}

impl Schemas {
    /// The schema of a stored name, and the name within it.
    pub fn split<'a>(&self, name: &'a str) -> (&'a str, &'a str) {
        let parts = name.split_once('.');
        parts
            .filter(|(it, _)| self.creators.contains_key(*it) || is_personal(it))
            .unwrap_or((PUBLIC_SCHEMA, name))
    }
}
