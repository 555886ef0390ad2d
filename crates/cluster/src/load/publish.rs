//! The end of a load that came in parts: its staging table's rows enter the real table, all at once.

use std::sync::Arc;
use std::time::SystemTime;

use arrow::datatypes::FieldRef;
use ballpark_catalog::{
    Change, Definition, HolderChange, NO_TABLE, Placed, Publication, Snapshot, staging_name,
};
use ballpark_error::{Error, Result};
use ballpark_plan::{CorrectionPlan, Statement, Write};
use ballpark_sql::{column_type_name, quoted};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::{Delivery, Loaded};
use crate::correct::Besides;
use crate::{Caller, Cancellation, Coordinator, Role};

/// With `replacing` misspelt, it would add rows to those that they were to replace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publish {
    /// The key of the staging table.
    pub staging: String,
    /// Its digest, when the client saw that it had every file.
    pub digest: u128,
    /// These three are as in a [`LoadRequest`](super::LoadRequest).
    pub table_id: Option<u64>,
    #[serde(default)]
    pub id_is_random: bool,
    pub since: Option<u64>,
    pub load_id: String,
    pub new_files_only: bool,
    pub files_seen: Option<u64>,
    pub replacing: Option<Replacing>,
    /// Whether rows for which the condition of `replacing` does not hold are added too. Otherwise they refuse the load.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_outside_range: bool,
    /// Whether the table is given the staged columns that it lacks, in the same step.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub adds_columns: bool,
}

/// The code of the error that refuses a replacement whose rows do not all meet its condition.
pub const OUTSIDE_RANGE: &str = "outside_range";

/// Rows that leave the table in the same step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Replacing {
    All,
    Where(String),
}

impl Replacing {
    fn condition(&self) -> Option<&str> {
        match self {
            Self::All => None,
            Self::Where(condition) => Some(condition),
        }
    }
}

impl Coordinator {
    /// Like a load, it counts once however often it is repeated.
    pub async fn publish(
        &self,
        table: &str,
        request: Publish,
        writer: &Caller,
        cancellation: &Cancellation,
    ) -> Result<Loaded> {
        let snapshot = self.catalog.latest().await?;
        let Publish {
            staging,
            digest,
            table_id,
            id_is_random,
            since,
            load_id,
            new_files_only,
            files_seen,
            replacing,
            allow_outside_range,
            adds_columns,
        } = request;
        super::require_load_id(&load_id)?;
        let identity = digest.wrapping_add(match &replacing {
            None => 0,
            Some(Replacing::All) => 1,
            Some(Replacing::Where(condition)) => xxh3_128(condition.as_bytes()),
        });
        let staging = staging_name(table, &staging);
        let table_id = self.table_loaded(table, &load_id, since).or(table_id);
        let table = &self.name_now(table, table_id, (&load_id, id_is_random), Some(writer), &snapshot);
        let rows = snapshot.tables.get(&staging).map_or(0, |staged| staged.rows());
        let publishing = async {
            since.map_or(Ok(()), |since| {
                self.catalog.referenced().require_not_overtaken(table, &load_id, since)
            })?;
            self.require_hosts(&snapshot)?;
            self.require_reader(Some(writer), &staging)?;
            let publication = Publication {
                table_id: snapshot.expect_table(table, table_id)?.map(|table| table.id),
                table: Definition { name: table.into(), ..snapshot.table(&staging)?.definition() },
                staging,
                digest,
                identity,
                load_id: load_id.clone(),
                new_files_only,
                files_seen,
                confirmed: Default::default(),
            };
            self.verify_staged(&publication.staging).await?;
            if let Some(Replacing::Where(condition)) = &replacing
                && !allow_outside_range
            {
                self.require_within_range(&publication, condition).await?;
            }
            self.require_writer(Some(writer), table)?;
            if adds_columns && let Some(new) = self.lacking(&publication.table) {
                match self.widen(&publication, new, replacing.as_ref(), writer, cancellation).await {
                    // Another load has brought the same columns meanwhile.
                    Err(error) if !error.is_transient() && self.lacking(&publication.table).is_none() => {}
                    outcome => return outcome,
                }
            }
            cancellation.begin_commit()?;
            match &replacing {
                Some(replacing) => self.replace(publication, replacing).await,
                None => self.append_staged(&publication).await,
            }
        };
        let outcome =
            if self.catalog.receipt(table, &load_id).is_some() { Ok(false) } else { publishing.await };
        // Its table may have been renamed or dropped since it went in.
        let load = self.catalog.referenced().load_after(table, &load_id, snapshot.version).cloned();
        let known = self.catalog.known();
        let table = &self.name_now(
            table,
            load.as_ref().map(|it| it.table_id).or(table_id),
            (&load_id, false),
            None,
            &known,
        );
        let loaded = match outcome {
            Ok(true) => {
                let version =
                    self.catalog.receipt(table, &load_id).map(|it| it.version).or(load.map(|it| it.version));
                Loaded { rows, snapshot: version.unwrap_or(known.version), repeated: false }
            }
            Err(error) if self.catalog.receipt(table, &load_id).is_none() => return Err(error),
            _ => Loaded::earlier(&self.catalog, table, &load_id, identity)?,
        };
        self.witness_load(loaded.snapshot).await.map(|()| loaded)
    }

    /// The last of these columns, if the table has just those before them.
    fn lacking<'a>(&self, wanted: &'a Definition) -> Option<&'a [FieldRef]> {
        let has = self.catalog.known().tables.get(&wanted.name)?.schema.clone();
        wanted.schema.fields().strip_prefix(&has.fields()[..]).filter(|new| !new.is_empty())
    }

    /// Adds the `new` columns and the staged rows in one commit, so that a load which fails leaves its table as it was.
    async fn widen(
        &self,
        publication: &Publication,
        new: &[FieldRef],
        replacing: Option<&Replacing>,
        writer: &Caller,
        cancellation: &Cancellation,
    ) -> Result<bool> {
        let wanted = &publication.table;
        let additions =
            new.iter().map(|it| format!("ADD COLUMN {} {}", quoted(it.name()), column_type_name(it)));
        let sql = format!("ALTER TABLE {} {}", quoted(&wanted.name), Vec::from_iter(additions).join(", "));
        // This is planned in any case, since it holds the new columns to the writer's rights and to the table's views.
        let mut plan = correction_in(self.plan(&sql, writer).await?)?;
        if let Some(replacing) = replacing {
            plan = self.plan_deletion(&wanted.name, replacing.condition()).await?;
        }
        if wanted.schema.fields().strip_suffix(new) != Some(&plan.table.schema.fields()[..]) {
            return Err(Error::user("table_changed", "the table changed during the load; run it again"));
        }
        plan.becomes = wanted.clone();
        let besides = Besides {
            publication: Some(publication.clone()),
            forgets_files: matches!(replacing, Some(Replacing::All)),
            cancellation: cancellation.clone(),
            ..Besides::default()
        };
        self.correct(&plan, besides).await.map(|_| true)
    }

    /// Returns whether it was this call that put the rows in.
    async fn append_staged(&self, publication: &Publication) -> Result<bool> {
        let delivery = Delivery::new(self, &self.loads.uncommitted, publication.table.clone());
        let change = |snapshot: Arc<Snapshot>| async move {
            self.confirm_staged(publication, &snapshot).await.map(Change::Publish)
        };
        Ok(delivery.commit_once(&publication.load_id, change).await?.is_some())
    }

    /// It only appends if there is no table at the very moment that it lands.
    async fn replace(&self, mut publication: Publication, replacing: &Replacing) -> Result<bool> {
        if publication.table_id.is_none() {
            match self.append_staged(&Publication { table_id: Some(NO_TABLE), ..publication.clone() }).await {
                Err(error) if error.code == "table_exists" => {
                    publication.table_id =
                        Some(self.catalog.known().tables.get(&publication.table.name).ok_or(error)?.id);
                }
                outcome => return outcome,
            }
        }
        let condition = replacing.condition();
        let plan = self.plan_deletion(&publication.table.name, condition).await?;
        let besides = Besides {
            publication: Some(publication),
            forgets_files: condition.is_none(),
            ..Besides::default()
        };
        self.correct(&plan, besides).await.map(|_| true)
    }

    /// A staged row outside the range would be added beside the table's own version of it, which is not deleted.
    async fn require_within_range(&self, publication: &Publication, condition: &str) -> Result<()> {
        // The condition may qualify its columns by the name of the real table.
        let staged = format!("{} AS {}", quoted(&publication.staging), quoted(&publication.table.name));
        let outside = self.count_unmatched(&self.plan_delete_from(&staged, Some(condition)).await?).await?;
        if outside == 0 {
            return Ok(());
        }
        let message = format!(
            "the condition {condition} does not hold for {outside} of the load's rows, so nothing was replaced; widen \
             it, leave those rows out with --where, or add them to the table's own with --allow-outside-range"
        );
        Err(Error::user(OUTSIDE_RANGE, message))
    }

    /// Copies that were made days ago may have rotted. This mends them, and fails if it cannot. It reads them all, so it is done
    /// once, and not at each attempt to commit.
    async fn verify_staged(&self, staging: &str) -> Result<()> {
        let staged = self.catalog.known().table(staging)?.definition();
        let delivery = || Delivery::new(self, &self.loads.uncommitted, staged.clone()).distrusting();
        let verify = || async {
            let (snapshot, delivery) = (self.catalog.latest().await?, delivery());
            snapshot.table(staging)?.segments.by_holders().for_each(|alike| delivery.adopt(alike, &snapshot));
            delivery.confirm(&snapshot).await.map(drop)
        };
        delivery().patiently(verify).await
    }

    /// Step 3 of a delivery, for rows that were staged any time ago. The catalog lists a holder long after it is lost.
    pub(crate) async fn confirm_staged(
        &self,
        publication: &Publication,
        snapshot: &Snapshot,
    ) -> Result<Publication> {
        let staged = snapshot.table(&publication.staging)?;
        let delivery = Delivery::new(self, &self.loads.uncommitted, staged.definition());
        staged.segments.by_holders().for_each(|alike| delivery.adopt(alike, snapshot));
        let placed = delivery.confirm(snapshot).await?;
        let news = |Placed { info, copies }: &Placed| {
            let listed = &staged.segments.get(info.id)?.holders;
            let is_news = copies.iter().any(|copy| !listed.contains(&copy.worker));
            is_news.then(|| HolderChange { segment: info.id, gained: copies.clone(), lost: Vec::new() })
        };
        let changes: Vec<_> = placed.iter().filter_map(news).collect();
        if !changes.is_empty() {
            self.catalog.commit(Change::Holders { begun: snapshot.version, changes }).await?;
        }
        let confirmed = placed.into_iter().map(|placed| (placed.info.id, placed.copies)).collect();
        Ok(Publication { confirmed, ..publication.clone() })
    }

    pub(crate) async fn plan_deletion(&self, table: &str, condition: Option<&str>) -> Result<CorrectionPlan> {
        self.plan_delete_from(&quoted(table), condition).await
    }

    /// `from` is SQL, and may have an alias.
    async fn plan_delete_from(&self, from: &str, condition: Option<&str>) -> Result<CorrectionPlan> {
        let condition = condition.map_or(String::new(), |condition| format!(" WHERE {condition}"));
        // This is the cluster's own work, which no user's limits or grants hold back.
        let (sql, snapshot) = (format!("DELETE FROM {from}{condition}"), self.catalog.latest().await?);
        let planning = move || {
            ballpark_sql::afford_tokens(&sql)?;
            ballpark_plan::plan_avoiding(&Default::default(), &sql, &snapshot, SystemTime::now())
        };
        correction_in(self.plan_aside(&Caller::new(&self.name, Role::Admin), planning).await?)
    }
}

fn correction_in(statement: Statement) -> Result<CorrectionPlan> {
    match statement {
        Statement::Write(ref write) if let Write::Correct(plan) = &**write => Ok(plan.clone()),
        _ => Err(Error::bug("a correction was planned as something else")),
    }
}
