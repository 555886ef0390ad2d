//! Who may read what a restore brings back: only those who could by the backup's grants, and can by the cluster's.

use std::collections::BTreeMap;

use ballpark_catalog::{
    AccessChange, Change, Grantees, PUBLIC, PUBLIC_SCHEMA, QUERY_HISTORY, Snapshot, is_personal_to,
    is_set_aside_by_dbt, is_within, narrowed, personal_schema_of, schema_granted_by,
};
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::Caller;
use crate::Writes;

#[derive(Serialize, Deserialize)]
pub struct ReadersToRestore {
    /// That of the backup.
    pub cluster: uuid::Uuid,
    pub snapshot: u64,
    /// Only a whole restore closes what the cluster has of its own, and only if that is open to everybody.
    pub is_whole: bool,
    /// By the name that each table, view or schema's tables are to have.
    pub names: BTreeMap<String, BackedUpReaders>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BackedUpReaders {
    /// In the backup.
    pub name: String,
    pub table_id: Option<u64>,
    pub readers: Grantees,
}

#[derive(Serialize, Deserialize)]
pub struct RestoredReaders {
    /// The names whose grants bind its rows. A load of those sends them in the header [`Self::HEADER`].
    pub sources: Vec<String>,
    /// Those that it has now, if they are fewer than its name had, or than it has in the backup.
    pub narrowed_to: Option<Grantees>,
}

impl RestoredReaders {
    /// Its value is a query string, whose values are the names.
    pub const HEADER: &str = "ballpark-restored-from";
}

fn is_in_use(name: &str, now: &Snapshot) -> bool {
    match schema_granted_by(name) {
        Some(schema) => schema == PUBLIC_SCHEMA || now.relations_in(schema).next().is_some(),
        None => now.has_relation(name),
    }
}

/// dbt sets a model's last build aside under such a name, and drops it. The grants that stay there are only those that the model
/// once had, and nobody has closed anything.
fn is_last_build(name: &str, model: &str, now: &Snapshot) -> bool {
    is_set_aside_by_dbt(name, model) && !now.has_relation(name)
}

fn last_name(id: u64, now: &Snapshot) -> Option<&str> {
    let present = || now.tables.values().find(|it| it.id == id).map(|it| it.name.as_str());
    now.timeline_of(id).map(|it| it.name()).or_else(present)
}

/// Those that a table of which nothing is kept may have been closed under. If the renamings since the backup are not all known,
/// that is any in its schema which is borne neither by a view nor by a table that the backup has. A table's id is the version that made it.
fn possible_names<'a>(name: &str, snapshot: u64, now: &'a Snapshot) -> Vec<&'a String> {
    if let Some(names) = now.past.renamings.later_names(name, snapshot) {
        return Vec::from_iter(names);
    }
    let (schemas, schema) = (&now.access.schemas, now.access.schemas.split(name).0);
    let is_anothers =
        |it: &String| now.views.contains_key(it) || now.tables.get(it).is_some_and(|it| it.id <= snapshot);
    let names =
        now.access.readers.keys().filter(|it| schema_granted_by(it).is_none() && *it != QUERY_HISTORY);
    names.filter(|it| schemas.split(it).0 == schema && !is_anothers(it)).collect()
}

impl Writes {
    /// Comes before any rows, so that what was closed is never open.
    pub async fn restore_readers(
        &self,
        ReadersToRestore { cluster, snapshot, is_whole, names }: ReadersToRestore,
        caller: &Caller,
    ) -> Result<BTreeMap<String, RestoredReaders>> {
        let now = self.catalog.latest().await?;
        let (access, mut audiences, mut outcomes) = (&now.access, BTreeMap::new(), BTreeMap::new());
        let is_ours = cluster.as_u128() == self.catalog.cluster();
        for (name, backed_up) in names {
            if name != backed_up.name {
                self.require_loadable_name(&name, &now)?;
            }
            // It may have been renamed since the backup, and closed under its new name.
            let id = backed_up.table_id.filter(|_| is_ours);
            let since = id.and_then(|id| last_name(id, &now));
            let doubtful = match since.is_none() && id.is_some() {
                true => possible_names(&backed_up.name, snapshot, &now),
                false => Vec::new(),
            };
            let mut sources = Vec::from_iter(
                [backed_up.name.clone()]
                    .into_iter()
                    .chain(since.filter(|it| !is_last_build(it, &backed_up.name, &now)).map(String::from)),
            );
            sources.dedup();
            let doubtful = doubtful.into_iter().filter(|it| !is_last_build(it, &backed_up.name, &now));
            let bounds = sources.iter().chain(doubtful).map(|it| access.audience_of(it));
            let audience = bounds.fold(backed_up.readers.clone(), |all, it| narrowed(&all, &it));
            let (before, mut narrowed_to) = (access.audience_of(&name), None);
            if personal_schema_of(&name).is_some() {
                if !is_within(&before, &audience) && !is_personal_to(&name, &caller.name) {
                    let why = format!("its owner may not read {}", sources[0]);
                    return Err(Error::user(
                        Code::Forbidden,
                        format!("{name} cannot have those rows: {why}"),
                    ));
                }
            } else if !is_in_use(&name, &now) || is_whole && before.contains(PUBLIC) {
                let after = narrowed(&before, &audience);
                narrowed_to = (after != before || !is_within(&backed_up.readers, &after)).then_some(after);
                audiences.insert(name.clone(), audience);
            }
            outcomes.insert(name, RestoredReaders { sources, narrowed_to });
        }
        let change = AccessChange::Narrow(audiences);
        if access.after(&change).readers != access.readers {
            self.define(Change::Access(change)).await?;
        }
        Ok(outcomes)
    }
}
