//! Running a statement that changes a table. It can take long, so it has updates like a query. But it is run only once:
//! it is never resumed. While its client is out of reach, the work that leads up to the change is put off.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use ballpark_catalog::{
    Change, Definition, NO_TABLE, Provenance, SchemaChange, Snapshot, Table, TableReplacement,
};
use ballpark_error::{Code, Error, Result};
use ballpark_exact::checked_pieces;
use ballpark_plan::{Avoided, ExactPlan, MergeKind, Statement, Write};
use ballpark_storage::key_names;
use futures::{StreamExt, stream};
use xxhash_rust::xxh3::xxh3_128;

use super::run::{Run, overdue, until};
use crate::access::Quota;
use crate::amend::Terms;
use crate::correct::{Besides, correct};
use crate::keys::insert_on_conflict;
use crate::load::{Identity, replace_table};
use crate::{Caller, Cancellation, LoadRequest, Role, Rows, access};

/// Whatever can lose rows takes a grant, or the role that may drop a table.
pub(super) fn authorize(write: &Write, caller: &Caller, now: &Snapshot) -> Result<()> {
    let require = |table: &str, role, action| caller.require_on(&now.access, table, role, action);
    let growing = match write {
        Write::Append { table, replacement: None, .. } => Some(&table.name),
        Write::Upsert(plan) => Some(&plan.table.name),
        Write::Merge(plan) if !matches!(plan.kind, MergeKind::Delete) => Some(&plan.table.name),
        Write::Correct(plan) if !plan.rewrite.deletes() => Some(&plan.table.name),
        _ => None,
    };
    growing.and_then(|table| Quota::on(table, caller, now)).map_or(Ok(()), |it| it.require_room(&[], now))?;
    if let Some((table, privileges)) = write.privileges() {
        return caller.require_privileges(&now.access, table, &privileges);
    }
    let adding = "add rows or columns, or change views";
    match write {
        Write::Nothing { .. } => Ok(()),
        Write::Append { table, replacement: Some(_), .. } => caller.require_drop(&table.name, now),
        Write::Append { table, .. } => require(&table.name, Role::Loader, adding),
        Write::PrimaryKey { table, .. } => require(&table.name, Role::Admin, "add or drop a primary key"),
        Write::Define { change, .. } => match change {
            Change::ReplaceTable(it) => caller.require_drop(&it.table.name, now),
            Change::Alter(it) if it.only_adds_columns() => require(&it.table.name, Role::Loader, adding),
            Change::Alter(it) => require(&it.table.name, Role::Admin, "change or delete rows or columns"),
            Change::Retain { table, .. } => require(table, Role::Admin, "set a retention"),
            Change::Projection(_) => caller.require(Role::Admin, "create or drop projections"),
            Change::CreateView { name, .. }
            | Change::DropView { name }
            | Change::Schema(SchemaChange::RenameView { from: name, .. }) => {
                require(name, Role::Loader, adding)
            }
            Change::Schema(SchemaChange::Create { .. }) => caller.require(Role::Loader, "create schemas"),
            Change::Schema(SchemaChange::Drop { name, .. }) if caller.manages_schema(&now.access, name) => {
                Ok(())
            }
            Change::Schema(_) => caller.require(Role::Admin, "drop a schema without CREATE on it"),
            _ => caller.require(Role::Loader, adding),
        },
        _ => caller.require(Role::Loader, adding),
    }
}

impl Run {
    /// Returns a few words on what was done.
    pub async fn write(
        &mut self,
        write: &Write,
        timeout: Option<Duration>,
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<String> {
        let coordinator = self.coordinator.clone();
        if matches!(write, Write::Define { .. }) {
            cancellation.begin_commit()?;
        }
        let changing = self.change_despite_new_columns(write, timeout, cancellation, has_client);
        match coordinator.unless_cut_off(changing, "nothing was changed, so run this on another").await {
            Err(error) if error.code == Code::CutOff && cancellation.is_committing() => {
                let advice = "this may have taken effect, so look before you run it on another";
                Err(Error::transient(Code::OutcomeUnknown, coordinator.cut_off(advice).message))
            }
            outcome => outcome,
        }
    }

    /// A statement that is refused because a column was added to its table runs again, as if it had come just after that.
    async fn change_despite_new_columns(
        &mut self,
        write: &Write,
        timeout: Option<Duration>,
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<String> {
        let (mut write, has_client) = (Cow::Borrowed(write), Arc::new(has_client));
        loop {
            let has_client = has_client.clone();
            let outcome = self.change(&write, timeout, cancellation, move || has_client()).await;
            let now = self.coordinator.catalog.known();
            let has_grown = amended_table(&write).is_some_and(|planned| {
                let table = now.tables.get(&planned.name).filter(|table| table.id == planned.id);
                table.is_some_and(|table| table.definition().extends(&planned.definition()))
            });
            if !(has_grown && outcome.as_ref().is_err_and(|error| error.code == Code::TableChanged)) {
                return outcome;
            }
            cancellation.abort_commit();
            write = Cow::Owned(self.plan_write_again(&now).await?);
        }
    }

    /// From here on, the statement reads this snapshot.
    pub(super) async fn plan_write_again(&mut self, snapshot: &Arc<Snapshot>) -> Result<Write> {
        self.snapshot = self.caller.sight_of(snapshot, snapshot);
        let (caller, sql, snapshot) = (self.caller.clone(), self.request.sql.clone(), self.snapshot.clone());
        let planning = move || access::plan(&caller, &Avoided::default(), &sql, &snapshot, SystemTime::now());
        match self.coordinator.queries.planner.plan(self.urgent, planning).await? {
            Statement::Write(ref write) => {
                authorize(write, &self.caller, &self.snapshot).map(|()| Write::clone(write))
            }
            _ => Err(Error::bug("a statement that writes was planned again as one that does not")),
        }
    }

    /// Until its commit has begun, dropping this changes nothing.
    async fn change(
        &mut self,
        write: &Write,
        timeout: Option<Duration>,
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<String> {
        let coordinator = self.coordinator.clone();
        match write {
            Write::Nothing { outcome } => coordinator.witness_nothing().await.map(|()| outcome.clone()),
            Write::SameLayout { outcome } => Ok(outcome.clone()),
            Write::Merge(plan) => {
                let deadline = Self::deadline(timeout, self.urgent.age(), cancellation);
                let rows = tokio::select! {
                    rows = self.merge(plan, cancellation, &has_client) => rows.map_err(with_advice)?,
                    error = deadline => return Err(error),
                };
                let verb = match plan.kind {
                    MergeKind::Merge => "merged",
                    MergeKind::Update => "updated",
                    MergeKind::Delete => "deleted",
                };
                Ok(format!("{verb} {}", counted(rows)))
            }
            Write::Upsert(plan) => {
                let deadline = Self::deadline(timeout, self.urgent.age(), cancellation);
                let upserting = async {
                    let rows = self.select(&plan.rows, &has_client).await?;
                    insert_on_conflict(&coordinator, plan, &rows, self.terms(&plan.table.name, cancellation))
                        .await
                };
                tokio::select! {
                    rows = upserting => Ok(format!("inserted {}", counted(rows.map_err(with_advice)?))),
                    error = deadline => Err(error),
                }
            }
            Write::PrimaryKey { table, key } => {
                let setting = crate::keys::set_primary_key(&coordinator, table, key, cancellation);
                self.unless_overdue(timeout, cancellation, setting).await.map_err(with_advice)?;
                Ok(format!("altered {}", table.name))
            }
            Write::Define { change, outcome } => coordinator
                .define_as(change.clone(), self.request.load_id.as_deref())
                .await
                .map(|()| outcome.clone())
                .map_err(with_advice),
            Write::Correct(plan) => {
                let besides = Besides {
                    has_client: Some(Arc::new(has_client)),
                    terms: self.terms(&plan.table.name, cancellation),
                    ..Besides::default()
                };
                let correcting = correct(&coordinator, plan, besides);
                let rows =
                    self.unless_overdue(timeout, cancellation, correcting).await.map_err(with_advice)?;
                Ok(format!(
                    "{} {}",
                    if plan.rewrite.deletes() { "deleted" } else { "updated" },
                    counted(rows)
                ))
            }
            Write::Append { table, rows, creates, closing, replacement } => {
                let overdue = overdue(timeout, self.urgent.age());
                let rows = tokio::select! {
                    rows = self.select(rows, &has_client) => rows?,
                    error = overdue => return Err(error),
                };
                for change in closing {
                    coordinator.define(Change::Access(change.clone())).await?;
                    self.publisher.notice(format!(
                        "{} is closed to those who may not read what it is made of. Use GRANT to share it.",
                        table.name
                    ));
                }
                let storing = Self::store(cancellation, has_client, || async {
                    match replacement {
                        Some(replacement) => self.replace(replacement, rows.clone(), cancellation).await,
                        None => {
                            self.append(table, rows.clone(), *creates, || cancellation.begin_commit()).await
                        }
                    }
                });
                let loaded =
                    self.unless_overdue(timeout, cancellation, storing).await.map_err(with_advice)?;
                Ok(match creates {
                    true => format!("created {} with {}", table.name, counted(loaded)),
                    false => format!("inserted {}", counted(loaded)),
                })
            }
        }
    }

    /// Of a statement to which its client has given an id. The prefix keeps that apart from the ids of loads and restores.
    fn identity(&self) -> Option<Identity> {
        let id = format!("statement-{}", self.request.statement_id.as_ref()?);
        let provenance =
            Provenance { digest: xxh3_128(self.request.sql.as_bytes()), ..Provenance::default() };
        Some(Identity { id, provenance, ..Identity::default() })
    }

    /// Nothing has changed yet, so like any query this is dropped while its client is out of reach.
    pub(super) async fn select(
        &mut self,
        rows: &ExactPlan,
        has_client: impl Fn() -> bool,
    ) -> Result<RecordBatch> {
        loop {
            tokio::select! {
                rows = self.exactly(rows, false) => return rows,
                () = until(|| !has_client()) => tracing::info!("its client is out of reach"),
            }
            until(&has_client).await;
        }
    }

    /// The same holds until the commit begins.
    async fn store<F: Future<Output = Result<u64>>>(
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool,
        attempt: impl Fn() -> F,
    ) -> Result<u64> {
        loop {
            tokio::select! {
                loaded = attempt() => return loaded,
                () = until(|| !has_client() && !cancellation.is_committing()) => tracing::info!("its client is out of reach"),
            }
            until(&has_client).await;
        }
    }

    /// A commit is never cut short, so `timeout` always means that nothing changed.
    async fn unless_overdue(
        &self,
        timeout: Option<Duration>,
        cancellation: &Cancellation,
        change: impl Future<Output = Result<u64>>,
    ) -> Result<u64> {
        tokio::select! {
            rows = change => rows,
            error = Self::deadline(timeout, self.urgent.age(), cancellation) => Err(error),
        }
    }

    async fn deadline(timeout: Option<Duration>, age: Duration, cancellation: &Cancellation) -> Error {
        let error = overdue(timeout, age).await;
        until(|| !cancellation.is_committing()).await;
        error
    }

    pub(super) fn terms(&self, table: &str, cancellation: &Cancellation) -> Terms {
        let quota = Quota::on(table, &self.caller, &self.snapshot);
        Terms { load: self.identity(), quota, cancellation: cancellation.clone(), ..Terms::default() }
    }

    async fn replace(
        &self,
        replacement: &TableReplacement,
        rows: RecordBatch,
        cancellation: &Cancellation,
    ) -> Result<u64> {
        let (count, rows) = (rows.num_rows() as u64, stream::iter(checked_pieces(rows, usize::MAX)).boxed());
        replace_table(&self.coordinator, replacement, rows, &self.caller, cancellation).await.map(|()| count)
    }

    async fn append(
        &self,
        table: &Definition,
        rows: RecordBatch,
        creates: bool,
        before_commit: impl FnOnce() -> Result<()>,
    ) -> Result<u64> {
        let name_of = |column: Option<usize>| column.map(|column| table.schema.field(column).name().clone());
        let request = LoadRequest {
            table: table.name.clone(),
            shard_key: name_of(table.shard_key),
            time_column: name_of(table.time_column),
            table_id: Some(if creates { NO_TABLE } else { self.snapshot.table(&table.name)?.id }),
            load_id: self.identity().map(|it| it.id).or(self.request.load_id.clone()),
            schema: if creates { table.schema.clone() } else { rows.schema() },
            writer: Some(self.caller.clone()),
            primary_key: key_names(&table.schema),
            planned: (!creates).then(|| table.schema.clone()),
            ..LoadRequest::default()
        };
        let rows = Rows::Sent(stream::iter(checked_pieces(rows, usize::MAX)).boxed());
        Ok(self.coordinator.load_telling(request, rows, before_commit).await?.rows)
    }
}

/// The table whose rows it may delete or change, as it was planned on.
fn amended_table(write: &Write) -> Option<&Table> {
    match write {
        Write::Correct(plan) => Some(&plan.table),
        Write::Merge(plan) => Some(&plan.table),
        Write::Upsert(plan) => Some(&plan.table),
        _ => None,
    }
}

fn counted(rows: u64) -> String {
    format!("{rows} {}", if rows == 1 { "row" } else { "rows" })
}

pub(super) fn with_advice(error: Error) -> Error {
    match error.code {
        Code::OutcomeUnknown | Code::CatalogFull => {
            error.during("it may have taken effect, so look before you run it again")
        }
        _ => error,
    }
}
