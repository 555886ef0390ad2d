//! Who may read what a restore brings back: only those who could by the backup's grants, and can by the cluster's.

use std::collections::BTreeMap;

use ballpark_catalog::{
    AccessChange, Change, Grantees, PUBLIC, PUBLIC_SCHEMA, Snapshot, is_personal_to, is_within, narrowed,
    personal_schema_of, schema_granted_by,
};
use ballpark_error::{Code, Error, Result};
use serde::{Deserialize, Serialize};

use super::Caller;
use crate::Writes;

#[derive(Serialize, Deserialize)]
pub struct ReadersToRestore {
    /// That of the backup.
    pub cluster: uuid::Uuid,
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

impl Writes {
    /// Comes before any rows, so that what was closed is never open.
    pub async fn restore_readers(
        &self,
        ReadersToRestore { cluster, is_whole, names }: ReadersToRestore,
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
            let since = backed_up.table_id.filter(|_| is_ours).and_then(|id| now.timeline_of(id));
            let mut sources =
                Vec::from_iter([backed_up.name].into_iter().chain(since.map(|it| it.name().into())));
            sources.dedup();
            let audience = sources
                .iter()
                .fold(backed_up.readers.clone(), |all, it| narrowed(&all, &access.audience_of(it)));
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
