//! Changes to schemas, and to what bears a name in one. Each is a single entry, so no query sees it half done.

use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use crate::names::{PRIVATE_SCHEMA, PUBLIC_SCHEMA, is_personal};
use crate::rules::{durable, not_swept};
use crate::{Definition, NO_TABLE, Placed, Provenance, Snapshot, Table, require_table_name};

/// As in PostgreSQL.
const LONGEST_SCHEMA_NAME: usize = 63;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SchemaChange {
    /// `creator` is the grantee who gets CREATE on it.
    Create {
        name: String,
        creator: Option<String>,
    },
    /// With `cascade`, its tables and views go too. Otherwise it must have none.
    Drop {
        name: String,
        cascade: bool,
    },
    RenameView {
        from: String,
        to: String,
    },
    /// With [`NO_TABLE`], of the table that the same entry has made, if it has.
    SetOwner {
        table_id: u64,
        owner: String,
    },
}

/// CREATE OR REPLACE TABLE, of a table that exists. The new one has another id, and the same owner and grants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableReplacement {
    pub table: Definition,
    /// The id and the mark that the old table must still have. The new rows may have been made of its rows, so a load that
    /// came meanwhile would be lost.
    replaced: (u64, u64),
    pub load_id: Option<String>,
    pub begun: u64,
    pub segments: Vec<Placed>,
}

impl TableReplacement {
    /// With no rows.
    pub fn new(old: &Table, table: Definition, begun: u64) -> Self {
        Self { table, replaced: (old.id, old.last_loads[0]), load_id: None, begun, segments: Vec::new() }
    }

    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        let name = &self.table.name;
        if now.tables.get(name).map(|old| (old.id, old.last_loads[0])) != Some(self.replaced) {
            let message = format!("{name} was changed meanwhile, so it was not replaced; run this again");
            return Err(Error::user(Code::TableChanged, message));
        }
        require_table_name(name)?;
        self.table.require_fit_time_column()?;
        not_swept(now, self.begun)?;
        durable(now, &self.segments)
    }
}

impl SchemaChange {
    pub(crate) fn check(&self, now: &Snapshot) -> Result<()> {
        match self {
            Self::Create { name, .. } if now.has_schema(name) => {
                Err(Error::user(Code::SchemaExists, format!("schema {name} already exists")))
            }
            Self::Create { name, .. } => now.require_free_schema_name(name),
            Self::Drop { name, .. } if name == PUBLIC_SCHEMA => {
                Err(Error::user(Code::Unsupported, "the schema public cannot be dropped"))
            }
            Self::Drop { name, cascade: false } if now.relations_in(name).next().is_some() => {
                let message =
                    format!("schema {name} is not empty; add CASCADE to drop its tables and views too");
                Err(Error::user(Code::BadRequest, message))
            }
            Self::Drop { name, .. } => now.require_schema(name),
            Self::RenameView { from, .. } if !now.views.contains_key(from) => {
                Err(Error::user(Code::UnknownTable, format!("there is no view {from}")))
            }
            Self::RenameView { to, .. } => require_table_name(to).and_then(|()| now.require_unused(to)),
            Self::SetOwner { .. } => Ok(()),
        }
    }
}

impl Snapshot {
    pub fn has_schema(&self, schema: &str) -> bool {
        schema == PUBLIC_SCHEMA || is_personal(schema) || self.access.schemas.creators.contains_key(schema)
    }

    pub fn require_schema(&self, schema: &str) -> Result<()> {
        let unknown = || {
            Error::user(Code::UnknownSchema, format!("there is no schema {schema}; SHOW SCHEMAS lists them"))
        };
        self.has_schema(schema).then_some(()).ok_or_else(unknown)
    }

    pub fn has_relation(&self, name: &str) -> bool {
        self.tables.contains_key(name) || self.views.contains_key(name)
    }

    /// Of any schema but `public`.
    pub fn tables_in(&self, schema: &str) -> impl Iterator<Item = &Arc<Table>> + use<'_> {
        self.tables.range(names_in(schema)).map(|(_, table)| table)
    }

    /// The stored names of its tables and views.
    pub fn relations_in(&self, schema: &str) -> impl Iterator<Item = &String> + use<'_> {
        let views = self.views.range(names_in(schema)).map(|(name, _)| name);
        self.tables_in(schema).map(|table| &table.name).chain(views)
    }

    pub(crate) fn require_free_schema_name(&self, name: &str) -> Result<()> {
        let is_reserved =
            ["", PRIVATE_SCHEMA, "information_schema"].contains(&name) || name.starts_with("pg_");
        if is_reserved || name.contains(['.', '(']) || name.len() > LONGEST_SCHEMA_NAME {
            let rule =
                "has no dot or bracket, does not begin with pg_, and is not private or information_schema";
            let message = format!("a schema needs a name of at most {LONGEST_SCHEMA_NAME} bytes that {rule}");
            return Err(Error::user(Code::BadRequest, message));
        }
        if self.relations_in(name).next().is_some() {
            let message = format!(
                "the name of a table or view in public begins with \"{name}.\"; rename that before there is such a schema"
            );
            return Err(Error::user(Code::TableExists, message));
        }
        Ok(())
    }

    pub(crate) fn change_schema(&mut self, change: &SchemaChange) {
        match change {
            SchemaChange::Create { name, creator } => {
                Arc::make_mut(&mut self.access).add_schema(name, creator.iter().cloned().collect())
            }
            SchemaChange::Drop { name, .. } => {
                for relation in Vec::from_iter(self.relations_in(name).cloned()) {
                    Arc::make_mut(&mut self.views).remove(&relation);
                    self.drop_table(&relation);
                }
                Arc::make_mut(&mut self.access).schemas.creators.remove(name);
            }
            SchemaChange::RenameView { from, to } => {
                let views = Arc::make_mut(&mut self.views);
                let renamed = views.remove(from).map(|view| (to.clone(), view));
                views.extend(renamed);
                Arc::make_mut(&mut self.access).follow_rename(from, to);
            }
            SchemaChange::SetOwner { table_id, owner } => {
                let id = if *table_id == NO_TABLE { self.version } else { *table_id };
                if self.tables.values().any(|table| table.id == id) {
                    Arc::make_mut(&mut self.access).schemas.owners.insert(id, owner.clone());
                }
            }
        }
    }

    /// Returns its owner, if it had one.
    pub(crate) fn drop_table(&mut self, name: &str) -> Option<String> {
        let dropped = self.tables.remove(name);
        self.restart_projections_of(name);
        dropped.iter().for_each(|table| _ = self.reckonings.remove(&table.id));
        self.disown(dropped?.id)
    }

    /// Returns the table's owner, if it had one.
    pub(crate) fn disown(&mut self, table_id: u64) -> Option<String> {
        self.access.schemas.owners.get(&table_id)?;
        Arc::make_mut(&mut self.access).schemas.owners.remove(&table_id)
    }

    pub(crate) fn replace_table(&mut self, TableReplacement { table, segments, .. }: &TableReplacement) {
        let owner = self.drop_table(&table.name);
        self.append(table, self.stored(segments), &Provenance::default());
        if let Some(owner) = owner {
            self.change_schema(&SchemaChange::SetOwner { table_id: self.version, owner });
        }
    }
}

/// The slash is the character after the dot.
fn names_in(schema: &str) -> std::ops::Range<String> {
    format!("{schema}.")..format!("{schema}/")
}
