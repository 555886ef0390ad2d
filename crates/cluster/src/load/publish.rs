//! The end of a load that came in parts: its staging table's rows enter the real table, all at once.

use ballpark_catalog::{Change, Definition, Publication, staging_name};
use ballpark_error::{Error, Result};
use ballpark_plan::{CorrectionPlan, Statement, Write, quoted};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Loaded;
use crate::correct::Besides;
use crate::{Caller, Coordinator, Role};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    /// The key of the staging table.
    pub staging: String,
    /// Its digest, when the client saw that it had every file.
    pub digest: u128,
    pub load_id: String,
    pub new_files_only: bool,
    pub replacing: Option<Replacing>,
}

/// Rows that leave the table in the same step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Replacing {
    All,
    Where(String),
}

impl Coordinator {
    /// Like a load, it counts once however often it is repeated.
    pub async fn publish(&self, table: &str, request: Publish) -> Result<Loaded> {
        let snapshot = self.catalog.latest().await?;
        let Publish { staging, digest, load_id, new_files_only, replacing } = request;
        let identity = digest.wrapping_add(match &replacing {
            None => 0,
            Some(Replacing::All) => 1,
            Some(Replacing::Where(condition)) => xxh3_128(condition.as_bytes()),
        });
        let publishing = async {
            let staged = snapshot.table(&staging_name(table, &staging))?;
            let table_id = snapshot.tables.get(table).map(|table| table.id);
            let publication = Publication {
                staging: staged.name.clone(),
                digest,
                identity,
                table: Definition { name: table.into(), ..staged.definition() },
                table_id,
                load_id: load_id.clone(),
                new_files_only,
            };
            let Some(replacing) = replacing.filter(|_| table_id.is_some()) else {
                return self.catalog.commit(Change::Publish(publication)).await.map(drop);
            };
            let condition = match &replacing {
                Replacing::All => None,
                Replacing::Where(condition) => Some(condition.as_str()),
            };
            let besides = Besides { publication: Some(publication), forgets_files: condition.is_none() };
            self.correct(&self.plan_deletion(table, condition).await?, besides).await.map(drop)
        };
        let published = match self.catalog.receipt(table, &load_id) {
            Some(_) => false,
            None => match publishing.await {
                Err(error) if self.catalog.receipt(table, &load_id).is_none() => return Err(error),
                outcome => outcome.is_ok(),
            },
        };
        let loaded =
            Loaded { repeated: !published, ..Loaded::earlier(&self.catalog, table, &load_id, identity)? };
        self.witness_load(loaded.snapshot).await.map(|()| loaded)
    }

    pub(crate) async fn plan_deletion(&self, table: &str, condition: Option<&str>) -> Result<CorrectionPlan> {
        let condition = condition.map_or(String::new(), |condition| format!(" WHERE {condition}"));
        // Only an admin gets this far.
        let admin = Caller::new(&self.name, Role::Admin);
        match self.plan(&format!("DELETE FROM {}{condition}", quoted(table)), &admin).await? {
            Statement::Write(ref write) if let Write::Correct(plan) = &**write => Ok(plan.clone()),
            _ => Err(Error::bug("a DELETE was planned as something else")),
        }
    }
}
