//! Which schemas there are, who may create tables in each, and who owns a table.

use std::collections::{BTreeMap, BTreeSet};

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use crate::names::{PUBLIC_SCHEMA, all_tables_in, is_personal};
use crate::{Change, Snapshot};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Schemas {
    /// Each schema that has been created, with those who hold CREATE on it.
    pub creators: BTreeMap<String, BTreeSet<String>>,
    /// Who made each table, by its id, unless an admin did.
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

impl Snapshot {
    /// A transaction's new table or view, or an undropped table, would lie in `public` if its schema had been dropped.
    pub(crate) fn require_schemas_of(&self, entry: &Change) -> Result<()> {
        let is_transaction = matches!(entry, Change::Together(_));
        let names = entry.parts().iter().filter_map(|part| match part {
            Change::CreateReserved { table, .. } => Some(&table.name),
            Change::CreateView { name, .. } if is_transaction => Some(name),
            Change::Revert(revert) => Some(&revert.name),
            _ => None,
        });
        let schemas = names.filter(|name| !self.has_relation(name)).filter_map(|name| name.split_once('.'));
        // Its grants outlive a schema.
        let was_dropped =
            |it: &&str| !self.has_schema(it) && self.access.writers.named.contains_key(&all_tables_in(it));
        match schemas.map(|(schema, _)| schema).find(was_dropped) {
            Some(schema) => {
                let message = format!(
                    "the schema {schema} has been dropped, so nothing was changed; create it again first"
                );
                Err(Error::user(Code::UnknownSchema, message))
            }
            None => Ok(()),
        }
    }
}
