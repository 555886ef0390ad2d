//! Which table a name means to one user on one connection.

use ballpark_error::{Code, Error, Result};

use crate::names::{
    PRIVATE_SCHEMA, PUBLIC_SCHEMA, TEMPORARY_SCHEMA, is_personal, personal_schema_of, stored_name,
};
use crate::{Snapshot, is_staged_by_a_load, staged_for};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SearchPath {
    /// As the user spells them. `None` is `public` alone.
    pub schemas: Option<Vec<String>>,
    /// What `private` stands for.
    pub private: Option<String>,
    /// What `pg_temp` stands for. It is searched first, unless `schemas` gives it a place.
    pub temporary: Option<String>,
    /// How many tables the connection has left in that schema.
    pub temporary_tables: usize,
}

impl SearchPath {
    fn stored<'a>(&'a self, schema: &'a str) -> &'a str {
        match schema {
            PRIVATE_SCHEMA => self.private.as_deref().unwrap_or(schema),
            TEMPORARY_SCHEMA => self.temporary.as_deref().unwrap_or(schema),
            _ => schema,
        }
    }

    /// A schema as this user spells it.
    pub fn shown<'a>(&self, schema: &'a str) -> &'a str {
        [PRIVATE_SCHEMA, TEMPORARY_SCHEMA].into_iter().find(|it| self.stored(it) == schema).unwrap_or(schema)
    }
}

impl Snapshot {
    /// The stored name of a schema that exists.
    pub fn schema_named<'a>(&'a self, schema: &'a str) -> Result<&'a str> {
        let stored = self.search_path.stored(schema);
        self.require_schema(stored).map(|()| stored)
    }

    /// As in PostgreSQL, the schemas of a path that do not exist are passed over. So are other users' private ones, or
    /// what a name is found to mean would tell which tables those have.
    pub fn schemas_in_path(&self) -> impl Iterator<Item = &str> {
        let path = &self.search_path;
        let listed =
            path.schemas.iter().flatten().filter(|it| !is_personal(it)).map(|schema| path.stored(schema));
        listed.filter(|schema| self.has_schema(schema)).chain(path.schemas.is_none().then_some(PUBLIC_SCHEMA))
    }

    /// Where a table is created whose name has no schema.
    pub fn current_schema(&self) -> Result<&str> {
        let none = || {
            Error::user(Code::UnknownSchema, "no schema of the search_path exists; SHOW SCHEMAS lists them")
        };
        self.schemas_in_path().next().ok_or_else(none)
    }

    /// The first schema of the path that has such a table or view, or else the current one.
    pub fn schema_with(&self, table: &str) -> Result<&str> {
        if personal_schema_of(table).is_some() {
            return Ok(PUBLIC_SCHEMA);
        }
        let SearchPath { temporary, temporary_tables, .. } = &*self.search_path;
        // The name of a temporary table that is gone must not come to mean a shared one.
        if temporary.as_ref().is_some_and(|schema| self.tables_in(schema).count() < *temporary_tables) {
            let message = "this connection's temporary tables were dropped while its coordinator was out of reach; connect again";
            return Err(Error::user(Code::TableChanged, message));
        }
        let first = temporary.as_deref().filter(|it| self.schemas_in_path().all(|listed| listed != *it));
        let mut schemas = first.into_iter().chain(self.schemas_in_path());
        schemas
            .find(|schema| self.has_relation(&stored_name(schema, table)))
            .map_or_else(|| self.current_schema(), Ok)
    }

    /// What `private.t` is stored as. A table in `public` whose own name begins with
    /// `private.` keeps that name, and no new one can get it.
    pub fn stored_name_of(&self, text: &str) -> String {
        match text.split_once('.') {
            // A load names its staging tables after its table, however that was spelled.
            _ if is_staged_by_a_load(text) => self.table_named(text),
            Some((PRIVATE_SCHEMA, table)) if !self.has_relation(staged_for(text)) => {
                stored_name(self.search_path.stored(PRIVATE_SCHEMA), table)
            }
            _ => text.into(),
        }
    }

    /// The schemas as each user knows them. Other users' personal ones are not among them.
    pub fn listed_schemas(&self) -> Vec<String> {
        let created = self.access.schemas.creators.keys().cloned();
        [PUBLIC_SCHEMA, PRIVATE_SCHEMA].map(String::from).into_iter().chain(created).collect()
    }

    /// A stored name as this user writes it in a query.
    pub(crate) fn name_in_sql(&self, name: &str) -> String {
        let spelled = |part: &str| {
            let is_plain = part.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_');
            match is_plain && !part.starts_with(|it: char| it.is_ascii_digit()) {
                true => part.into(),
                false => format!("\"{}\"", part.replace('"', "\"\"")),
            }
        };
        match self.access.schemas.split(name) {
            (PUBLIC_SCHEMA, table) => spelled(table),
            (schema, table) => format!("{}.{}", spelled(self.search_path.shown(schema)), spelled(table)),
        }
    }

    /// A stored name as lists show it to this user.
    pub fn shown_name(&self, name: &str) -> String {
        let (schema, table) = self.access.schemas.split(name);
        stored_name(self.search_path.shown(schema), table)
    }
}
