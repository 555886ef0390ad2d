//! The end of a load that came in parts: its staging table's rows enter the real table, all at once.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::SystemTime;

use ballpark_catalog::{
    Alteration, Change, Definition, HolderChange, NO_TABLE, Placed, Privilege, Publication, Snapshot, Table,
    staging_name,
};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_plan::{CorrectionPlan, Statement, Write};
use ballpark_replication::copies::Verify;
use ballpark_replication::ingest::Loaded;
use ballpark_sql::parse::parse;
use ballpark_sql::quoted;
use ballpark_sql::visit::visit_relations;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::Writes;
use crate::access::{Caller, Role, Writer};
use crate::amend::Terms;
use crate::commit::always;
use crate::correct::{Besides, correct, count_unmatched};
use crate::keys::KeyCheck;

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

/// Rows that leave the table in the same step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Replacing {
    All,
    Where(String),
}

/// The same, with the one time that `now()` means wherever the condition is planned.
#[derive(Clone)]
pub(crate) struct Replaced {
    /// `None` for all rows.
    pub condition: Option<String>,
    pub now: SystemTime,
}

impl Replaced {
    fn from_now(replacing: &Replacing) -> Self {
        let condition =
            if let Replacing::Where(condition) = replacing { Some(condition.clone()) } else { None };
        Self { condition, now: SystemTime::now() }
    }
}

/// One attempt to publish.
struct Ending<'a> {
    publication: Publication,
    /// Gives the table the staged columns that it lacks.
    alteration: Option<Alteration>,
    writer: &'a Caller,
    cancellation: &'a Cancellation,
}

impl Writes {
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
                keys_checked_at: None,
                confirmed: Default::default(),
            };
            self.verify_staged(&publication.staging).await?;
            let replaced = replacing.as_ref().map(Replaced::from_now);
            if let Some(replaced) = replaced.as_ref().filter(|_| !allow_outside_range) {
                self.require_within_range(&publication, replaced).await?;
            }
            self.require_writer(Some(writer), table)?;
            let staged = Vec::from_iter(snapshot.table(&publication.staging)?.segments.iter().cloned());
            let fitted = async || match adds_columns {
                true => self.widening(&publication.table, Some(writer)).await,
                false => Ok((publication.table.clone(), None)),
            };
            loop {
                let (wanted, alteration) = fitted().await?;
                // The keys are among the columns that the table has already.
                let keyed = alteration.as_ref().map_or(&wanted, |it| &it.table);
                let keys =
                    KeyCheck::of_load(self, keyed, &load_id, &staged).await?.replacing(replaced.clone());
                let before = self.catalog.known().tables.get(table).cloned();
                let publication = Publication { table: wanted, ..publication.clone() };
                let ending = Ending { publication, alteration: alteration.clone(), writer, cancellation };
                let outcome = match &replaced {
                    Some(replaced) => self.replace(ending, replaced, keys).await,
                    None => self.append_staged(&ending, &mut { keys }).await,
                };
                // It goes on as if it had come just after the columns that were added meanwhile.
                let is_outgrown = |error: &Error| match &alteration {
                    Some(alteration) => !error.is_transient() && self.was_forestalled(alteration),
                    None => {
                        error.code == Code::TableChanged
                            && before.as_ref().is_some_and(|it| self.has_grown(it))
                    }
                };
                if !outcome.as_ref().is_err_and(is_outgrown) {
                    break outcome;
                }
                cancellation.abort_commit();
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
                Loaded::new(rows, version.unwrap_or(known.version))
            }
            Err(error) if self.catalog.receipt(table, &load_id).is_none() => return Err(error),
            _ => Loaded::earlier(&self.catalog, table, &load_id, identity)?,
        };
        self.witness_load(loaded.snapshot).await.map(|()| loaded)
    }

    /// Returns whether it was this call that put the rows in.
    async fn append_staged(&self, ending: &Ending<'_>, keys: &mut KeyCheck<'_>) -> Result<bool> {
        let Ending { publication, alteration, writer, cancellation } = ending;
        let delivery = self.delivery(publication.table.clone());
        let commit = self.commit(cancellation).by([Writer::of_load(writer, &publication.table.name, &[])]);
        loop {
            let publication = &Publication { keys_checked_at: keys.catch_up().await?, ..publication.clone() };
            let change = |snapshot: Arc<Snapshot>| async move {
                let name = &publication.table.name;
                let owner = writer.as_owner(name, NO_TABLE).filter(|_| !snapshot.tables.contains_key(name));
                let alter = alteration.clone().map(|it| Change::Alter(it.into()));
                let publish = Change::Publish(self.confirm_staged(publication, &snapshot).await?);
                Ok(Change::together(alter.into_iter().chain([publish]).chain(owner).collect()))
            };
            // The caller acknowledges it, once its check of keys has given up its claim.
            match commit.offer_until_in(&delivery, &publication.load_id, change, always).await {
                Err(error) if error.code == Code::KeysUnchecked => cancellation.abort_commit(),
                outcome => return Ok(outcome?.version.is_some()),
            }
        }
    }

    /// Whether columns have been added to it since.
    fn has_grown(&self, table: &Table) -> bool {
        let now = self.catalog.known().tables.get(&table.name).cloned();
        now.is_some_and(|now| now.id == table.id && now.definition().extends(&table.definition()))
    }

    /// It only appends if there is no table at the very moment that it lands.
    async fn replace(
        &self,
        mut ending: Ending<'_>,
        replaced: &Replaced,
        mut keys: KeyCheck<'_>,
    ) -> Result<bool> {
        let name = ending.publication.table.name.clone();
        if ending.publication.table_id.is_none() {
            ending.publication.table_id = Some(NO_TABLE);
            match self.append_staged(&ending, &mut keys).await {
                Err(error) if error.code == Code::TableExists => {
                    ending.cancellation.abort_commit();
                    ending.publication.table_id =
                        Some(self.catalog.known().tables.get(&name).ok_or(error)?.id);
                }
                outcome => return outcome,
            }
        }
        // The correction claims its own turn. A key that is taken is best found before anything is built.
        keys.give_up_turn();
        keys.compare().await?;
        let Ending { publication, alteration, writer, cancellation } = ending;
        let mut snapshot = self.catalog.latest().await?;
        if let Some(alteration) = &alteration {
            alteration.check(&snapshot)?;
            snapshot = snapshot.after(&Change::Alter(alteration.clone().into())).into();
        }
        let plan = self.plan_delete_from(&quoted(&name), replaced, snapshot).await?;
        let terms = Terms {
            publication: Some(publication),
            forgets_files: replaced.condition.is_none(),
            writer: Some(Writer::of_load(writer, &name, &[Privilege::Delete])),
            alteration,
            cancellation: cancellation.clone(),
            ..Terms::default()
        };
        correct(self, &plan, Besides { terms, keys: Some(keys), ..Besides::default() }).await.map(|_| true)
    }

    /// A staged row outside the range would be added beside the table's own version of it, which is not deleted.
    async fn require_within_range(&self, publication: &Publication, replaced: &Replaced) -> Result<()> {
        let Some(condition) = &replaced.condition else { return Ok(()) };
        // The condition may qualify its columns by the name of the real table.
        let staged = format!("{} AS {}", quoted(&publication.staging), quoted(&publication.table.name));
        let plan = self.plan_delete_from(&staged, replaced, self.catalog.latest().await?).await?;
        let outside = count_unmatched(self, &plan).await?;
        if outside == 0 {
            return Ok(());
        }
        let message = format!(
            "the condition {condition} does not hold for {outside} of the load's rows, so nothing was replaced; widen \
             it, leave those rows out with --where, or add them to the table's own with --allow-outside-range"
        );
        Err(Error::user(Code::OutsideRange, message))
    }

    /// Copies that were made days ago may have rotted. This mends them, and fails if it cannot. It reads all that are not fresh,
    /// so it is done once, and not at each attempt to commit.
    async fn verify_staged(&self, staging: &str) -> Result<()> {
        let staged = self.catalog.known().table(staging)?.definition();
        let delivery = || self.delivery(staged.clone()).verifying(Verify::Stale);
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
        let delivery = self.delivery(staged.definition());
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
        let deleted = Replaced { condition: condition.map(String::from), now: SystemTime::now() };
        self.plan_delete_from(&quoted(table), &deleted, self.catalog.latest().await?).await
    }

    /// `from` is SQL, and may have an alias.
    async fn plan_delete_from(
        &self,
        from: &str,
        &Replaced { ref condition, now }: &Replaced,
        snapshot: Arc<Snapshot>,
    ) -> Result<CorrectionPlan> {
        let condition = condition.as_ref().map_or(String::new(), |condition| format!(" WHERE {condition}"));
        // This is the cluster's own work, which no user's limits or grants hold back.
        let sql = format!("DELETE FROM {from}{condition}");
        let has_subquery =
            || Error::user(Code::Unsupported, "the condition of a replacement cannot have a subquery");
        let mut admin = Caller::new(&self.name, Role::Admin);
        admin.clock.now = Some(now);
        let snapshot = snapshot.seen_by(Arc::new(admin.clone()), snapshot.clone());
        let planning = move || {
            ballpark_sql::afford_tokens(&sql)?;
            // The writer may not be an admin, so not even an error may tell of another table.
            let mut tables = 0;
            _ = visit_relations(&parse(&sql)?, |_| {
                tables += 1;
                ControlFlow::<()>::Continue(())
            });
            if tables > 1 {
                return Err(has_subquery());
            }
            ballpark_plan::plan_avoiding(&Default::default(), &sql, &snapshot, now)
        };
        match self.plan_aside(&admin, planning).await? {
            Statement::Write(ref write) if let Write::Correct(plan) = &**write => Ok(plan.clone()),
            _ => Err(has_subquery()),
        }
    }
}
