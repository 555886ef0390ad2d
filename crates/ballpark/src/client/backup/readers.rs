//! Has the cluster close each name that a restore is about to fill, as far as the backup and its own grants ask.

use std::collections::{BTreeMap, HashSet};

use ballpark_catalog::{Grantees, PUBLIC, PUBLIC_SCHEMA, QUERY_HISTORY, all_tables_in, tombstones_owner};
use ballpark_cluster::{BackedUpReaders, Backup, ReadersToRestore, RestoredReaders};
use ballpark_error::Result;
use itertools::Itertools;

use super::super::connection::Client;
use super::super::printable_lines;

/// What a backup says of who may read its tables, views and schemas, by the names that they are to have.
pub(super) struct Readers {
    cluster: uuid::Uuid,
    snapshot: u64,
    is_whole: bool,
    tables: BTreeMap<String, BackedUpReaders>,
    others: BTreeMap<String, BackedUpReaders>,
}

impl Readers {
    pub fn of(backup: &Backup, is_whole: bool) -> Self {
        let entry = |name: &String, table_id, readers: Option<&Grantees>| {
            let readers = readers.cloned().unwrap_or_else(|| [PUBLIC.into()].into());
            (name.clone(), BackedUpReaders { name: name.clone(), table_id, readers })
        };
        let tables = backup.tables.iter().map(|it| (&it.definition.name, it.id));
        let tables = tables.filter(|(name, _)| tombstones_owner(name).is_none());
        let tables = BTreeMap::from_iter(tables.map(|(name, id)| entry(name, id, backup.closed.get(name))));
        let public = (&all_tables_in(PUBLIC_SCHEMA), backup.access.readers_in(PUBLIC_SCHEMA));
        let closed = backup.access.closed().chain([public]).chain(&backup.closed);
        let others = closed.filter(|(name, _)| {
            !tables.contains_key(*name) && *name != QUERY_HISTORY && tombstones_owner(name).is_none()
        });
        let others = others.map(|(name, readers)| entry(name, None, Some(readers))).collect();
        Self { cluster: backup.cluster, snapshot: backup.snapshot, is_whole, tables, others }
    }

    /// Deleted keys that come with no table have no readers of their own, and are left to the admins.
    pub fn rename(&mut self, old: &str, new: &str) {
        let closed = || BackedUpReaders { name: old.into(), table_id: None, readers: Grantees::new() };
        let readers = self.tables.remove(old).unwrap_or_else(closed);
        self.tables.insert(new.into(), readers);
    }

    /// Of the tables that have yet to come in. The `rest` is their `schemas`, or in a whole restore all else that the backup closes.
    pub async fn close(
        &self,
        client: &Client,
        tables: &HashSet<&String>,
        (rest, schemas): (bool, &[&String]),
    ) -> Result<()> {
        let is_wanted = |name: &String| self.is_whole || schemas.iter().any(|it| all_tables_in(it) == *name);
        let others = self.others.iter().filter(|(name, _)| rest && is_wanted(name));
        let names = self.tables.iter().filter(|(name, _)| tables.contains(name)).chain(others);
        for (name, outcome) in self.send(client, names).await? {
            let Some(readers) = outcome.narrowed_to.filter(|_| self.tables.contains_key(&name)) else {
                continue;
            };
            let who = readers.iter().map(String::as_str).chain(["admins"]).join(", ");
            println!(
                "{}",
                printable_lines(format!("{name} is closed to all but {who}. Use GRANT to share it."))
            );
        }
        Ok(())
    }

    /// Closes one table's name again, and gives the client for its rows. Those commit only while it is still closed far enough.
    pub async fn client_for(&self, client: &Client, table: &str) -> Result<Client> {
        let outcomes = self.send(client, self.tables.get_key_value(table).into_iter()).await?;
        client.restoring_from(&outcomes.into_values().flat_map(|it| it.sources).collect_vec())
    }

    async fn send<'a>(
        &'a self,
        client: &Client,
        names: impl Iterator<Item = (&'a String, &'a BackedUpReaders)>,
    ) -> Result<BTreeMap<String, RestoredReaders>> {
        let names = names.map(|(name, it)| (name.clone(), it.clone())).collect();
        let Self { cluster, snapshot, is_whole, .. } = *self;
        let asking = ReadersToRestore { cluster, snapshot, is_whole, names };
        client.put(&["access", "readers"], &asking).await?.json()
    }
}
