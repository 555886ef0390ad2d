//! Running a statement that changes a table. It can take long, so it has updates like a query. But it is run only once:
//! it is never resumed. While its client is out of reach, the work that leads up to the change is put off.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use ballpark_catalog::{
    AccessChange, Change, Definition, NO_TABLE, Provenance, Snapshot, StatementRecord, Table,
    TableReplacement, on_behalf_of, require_table_name, staged_for, without_version,
};
use ballpark_error::{Code, Error, Result};
use ballpark_exact::checked_pieces;
use ballpark_node::{Cancellation, until};
use ballpark_plan::{Avoided, ExactPlan, MergeKind, Statement, Write};
use ballpark_replication::ingest::Identity;
use ballpark_storage::{key_names, with_primary_key};
use ballpark_write::access;
use ballpark_write::access::{Caller, Quota, Sources, Writer};
use ballpark_write::amend::Terms;
use ballpark_write::correct::{Besides, HasClient, correct};
use ballpark_write::deadline::unless_overdue;
use ballpark_write::keys::reads_its_table;
use ballpark_write::load::{LoadRequest, Rows};
use ballpark_write::transaction::{Draft, Lasting};
use futures::{StreamExt, stream};
use xxhash_rust::xxh3::xxh3_128;

use super::repeats::{outcome_of, subject_of};
use super::run::Run;
use crate::QueryEngine;

/// Before any work is done. The commit asks again.
pub(super) fn authorize(write: &Write, caller: &Caller, planned_on: &Arc<Snapshot>) -> Result<()> {
    let growing = match write {
        Write::Append { table, replacement: None, .. } => Some(&table.name),
        Write::Upsert(plan) => Some(&plan.table.name),
        Write::Merge(plan) if !matches!(plan.kind, MergeKind::Delete) => Some(&plan.table.name),
        Write::Correct(plan) if !plan.rewrite.deletes() => Some(&plan.table.name),
        _ => None,
    };
    let quota = growing.and_then(|table| Quota::on(table, caller, planned_on));
    quota.map_or(Ok(()), |quota| quota.require_room(&[], planned_on))?;
    Writer::of_write(caller, write, planned_on).require_rights(planned_on)
}

impl QueryEngine {
    /// New rows pass through the disk. Any client takes a refusal to another coordinator, if it comes before the first update.
    pub(super) async fn require_disk_for(&self, statement: &Statement) -> Result<()> {
        let Statement::Write(write) = statement else { return Ok(()) };
        match &**write {
            Write::Merge(plan) if plan.kind == MergeKind::Delete => Ok(()),
            Write::Correct(plan) if plan.rewrite.deletes() => Ok(()),
            Write::Append { .. } | Write::Upsert(_) | Write::Merge(_) | Write::Correct(_) => {
                self.disk.require_well().await
            }
            _ => Ok(()),
        }
    }
}

/// What one change is run with.
#[derive(Clone, Copy)]
struct Setting<'a> {
    /// Present if the change waits in it.
    draft: Option<&'a Draft>,
    cancellation: &'a Cancellation,
    has_client: &'a HasClient,
}

impl Run {
    /// Returns a few words on what was done. With a `draft`, the change goes into that.
    pub async fn write(
        &mut self,
        write: &Write,
        draft: Option<&Draft>,
        timeout: Option<Duration>,
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<String> {
        let (engine, age) = (self.engine.clone(), self.urgent.age());
        let setting = Setting { draft, cancellation, has_client: &(Arc::new(has_client) as HasClient) };
        let user = self.caller.name.clone();
        let changing = on_behalf_of(&user, Box::pin(self.change_despite_new_columns(write, setting)));
        let changing = unless_overdue(timeout, age, cancellation, changing);
        let outcome = engine.change_unless_cut_off(changing, cancellation).await;
        match engine.unless_repeated(self.request.id_for(&self.caller).as_ref(), outcome).await {
            Err(error) if [Code::TableExists, Code::TableChanged].contains(&error.code) => {
                let nothing = self.nothing_left_to_do().await.ok_or(error)?;
                Box::pin(self.change(&nothing, setting)).await
            }
            outcome => outcome,
        }
    }

    /// The new plan of a statement with IF NOT EXISTS or IF EXISTS, if somebody else has done its work meanwhile.
    async fn nothing_left_to_do(&mut self) -> Option<Write> {
        let now = self.caller.with_own_changes(self.engine.catalog.known()).ok()?;
        self.plan_write_again(&now).await.ok().filter(|write| matches!(write, Write::Nothing { .. }))
    }

    /// A statement that is refused because a column was added to its table runs again, as if it had come just after that.
    async fn change_despite_new_columns(&mut self, write: &Write, setting: Setting<'_>) -> Result<String> {
        let mut write = Cow::Borrowed(write);
        loop {
            let outcome = self.change(&write, setting).await;
            let now = self.engine.catalog.known();
            let has_grown = amended_table(&write).is_some_and(|planned| {
                let table = now.tables.get(&planned.name).filter(|table| table.id == planned.id);
                table.is_some_and(|table| table.definition().extends(&planned.definition()))
            });
            if !(has_grown && outcome.as_ref().is_err_and(|error| error.code == Code::TableChanged)) {
                return outcome;
            }
            setting.cancellation.abort_commit();
            write = Cow::Owned(self.plan_write_again(&self.caller.with_own_changes(now)?).await?);
        }
    }

    /// From here on, the statement reads this snapshot.
    pub(super) async fn plan_write_again(&mut self, snapshot: &Arc<Snapshot>) -> Result<Write> {
        self.snapshot = self.caller.sight_of(snapshot, snapshot);
        let (caller, sql, snapshot) = (self.caller.clone(), self.request.sql.clone(), self.snapshot.clone());
        let now = caller.now(SystemTime::now());
        let planning = move || access::plan(&caller, &Avoided::default(), &sql, &snapshot, now);
        match self.engine.planner.plan(self.urgent, planning).await? {
            Statement::Write(ref write) => {
                authorize(write, &self.caller, &self.snapshot).map(|()| Write::clone(write))
            }
            _ => Err(Error::bug("a statement that writes was planned again as one that does not")),
        }
    }

    /// Until its commit has begun, dropping this changes nothing.
    async fn change(&mut self, write: &Write, setting: Setting<'_>) -> Result<String> {
        let (engine, Setting { draft, cancellation, has_client }) = (self.engine.clone(), setting);
        self.caller.copied = sources_of(write, &self.caller, &self.snapshot);
        draft.inspect(|draft| draft.note_sources(&self.caller.copied));
        let of_retention = engine.in_view_of_days(write, &self.snapshot).await?;
        let told = of_retention.as_ref().unwrap_or(write);
        let record = |id| StatementRecord { id, subject: subject_of(told), outcome: outcome_of(told) };
        self.caller.statement = self.request.id_for(&self.caller).map(record);
        let writer = Writer::of_write(&self.caller, write, &self.snapshot);
        // A change to a table that the draft has made is made in that at once. Any other waits for the commit.
        let own_draft = draft.filter(|draft| draft.can_take(write, &self.snapshot));
        let deferring = draft.filter(|_| own_draft.is_none());
        let terms = Terms {
            load: self.identity(),
            into_draft: own_draft.cloned(),
            ..Terms::of(&writer, cancellation)
        };
        let write = told;
        let lasting = match write {
            Write::Nothing { outcome } => {
                return engine.commit_nothing(&writer, cancellation).await.map(|()| outcome.clone());
            }
            Write::SameLayout { outcome } => return Ok(outcome.clone()),
            Write::Define { change: Change::CreateView { name, view, or_replace }, outcome }
                if let Some(draft) = draft
                    && !self.snapshot.views.contains_key(name) =>
            {
                require_table_name(name)?;
                self.snapshot.require_unused(name)?;
                draft.create_view(name, view, *or_replace);
                return Ok(outcome.clone());
            }
            Write::Define { change: Change::Alter(it), outcome } if let Some(draft) = own_draft => {
                engine.alter_in_draft(draft, self.snapshot.table(&it.table.name)?, &it.becomes).await?;
                return Ok(outcome.clone());
            }
            Write::Define { change: Change::ReplaceTable(it), outcome } if let Some(draft) = own_draft => {
                it.table.require_fit_time_column()?;
                draft.empty_table(self.snapshot.table(&it.table.name)?.id, &it.table);
                return Ok(outcome.clone());
            }
            Write::Define { change: Change::ReplaceTable(it), .. } => {
                Lasting::Define(Change::ReplaceTable(self.of_shared_table(it).await?.into()))
            }
            Write::Define { change: Change::CreateView { name, view, or_replace }, .. }
                if let Some(view) = engine.without_former_groups(view, &self.snapshot) =>
            {
                Lasting::Define(Change::CreateView { name: name.clone(), view, or_replace: *or_replace })
            }
            Write::Define { change, .. } => Lasting::Define(change.clone()),
            Write::PrimaryKey { table, key } if let Some(draft) = own_draft => {
                let becomes =
                    Definition { schema: with_primary_key(&table.schema, key), ..table.definition() };
                return engine
                    .alter_in_draft(draft, table, &becomes)
                    .await
                    .map(|()| outcome_of(write).with(0));
            }
            Write::PrimaryKey { table, key } => Lasting::PrimaryKey(table.clone(), key.clone()),
            Write::Revert { revert, .. } => {
                let mut revert = revert.clone();
                revert.id = self.identity().map(|it| (it.id, it.provenance.digest));
                Lasting::Revert(revert)
            }
            Write::Correct(plan) if deferring.is_some() => Lasting::Correct(plan.clone()),
            Write::Correct(plan) => {
                let besides = Besides { terms, has_client: Some(has_client.clone()), ..Besides::default() };
                return Ok(outcome_of(write).with(correct(&engine, plan, besides).await?));
            }
            Write::Merge(plan) if deferring.is_some() => {
                Lasting::Merge(self.changes_of(plan, &**has_client).await?, self.snapshot.version)
            }
            Write::Merge(plan) => {
                let terms = Terms { bars_earlier_rows: true, ..terms };
                return Ok(
                    outcome_of(write).with(self.amend(write, &plan.table, terms, &**has_client).await?)
                );
            }
            Write::Upsert(plan) if deferring.is_none() && reads_its_table(plan) => {
                return Ok(
                    outcome_of(write).with(self.amend(write, &plan.table, terms, &**has_client).await?)
                );
            }
            Write::Upsert(plan) => {
                Lasting::Upsert(plan.clone(), self.select(&plan.rows, &**has_client).await?)
            }
            Write::Append { .. } => {
                return Ok(outcome_of(write).with(self.store(write, &writer, setting).await?));
            }
        };
        let rows = match deferring {
            Some(draft) => self.defer(lasting, draft, &writer).await?,
            None => lasting.make(&engine, &writer, terms).await?,
        };
        Ok(outcome_of(write).with(rows))
    }

    async fn defer(&self, change: Lasting, draft: &Draft, writer: &Writer) -> Result<u64> {
        let rows = change.count(&self.engine, &self.snapshot).await?;
        draft.defer(change, writer, rows);
        Ok(rows)
    }

    /// The catalog compares a replaced table with what it was before the transaction added any rows to it.
    async fn of_shared_table(&self, replacement: &TableReplacement) -> Result<TableReplacement> {
        let shared = self.engine.catalog.at(self.snapshot.version).await?;
        Ok(match shared.tables.get(&replacement.table.name) {
            Some(old) => TableReplacement::new(old, replacement.table.clone(), replacement.begun),
            None => replacement.clone(),
        })
    }

    /// Of a statement to which its client has given an id.
    fn identity(&self) -> Option<Identity> {
        let id = self.request.id_for(&self.caller)?.load_id;
        let provenance =
            Provenance { digest: xxh3_128(self.request.sql.as_bytes()), ..Provenance::default() };
        Some(Identity { id, provenance, ..Identity::default() })
    }

    /// Nothing has changed yet, so like any query this is dropped while its client is out of reach.
    pub async fn select(&mut self, rows: &ExactPlan, has_client: impl Fn() -> bool) -> Result<RecordBatch> {
        loop {
            tokio::select! {
                rows = self.exactly(rows, false) => return rows,
                () = until(|| !has_client()) => tracing::info!("its client is out of reach"),
            }
            until(&has_client).await;
        }
    }

    /// INSERT and CREATE TABLE AS. Returns how many rows there were.
    async fn store(&mut self, write: &Write, writer: &Writer, setting: Setting<'_>) -> Result<u64> {
        let Write::Append { table, rows, creates, if_not_exists, closing, replacement } = write else {
            return Err(Error::bug("a statement that adds no rows was to store some"));
        };
        let Setting { draft, cancellation, has_client } = setting;
        let rows = self.select(rows, &**has_client).await?;
        if !closing.is_empty() {
            self.publisher.notice(format!(
                "{} is closed to those who may not read what it is made of. Use GRANT to share it.",
                table.name
            ));
        }
        let mut replacing = None;
        match (replacement, draft) {
            (Some(_), Some(draft)) if draft.can_take(write, &self.snapshot) => {
                table.require_fit_time_column()?;
                draft.empty_table(self.snapshot.table(&table.name)?.id, table);
                let own = self.caller.with_own_changes(self.engine.catalog.known())?;
                self.snapshot = self.caller.sight_of(&own, &own);
            }
            (Some(replacement), _) => {
                let replacement = self.of_shared_table(replacement).await?;
                let change = Lasting::Replace(replacement, rows.clone(), closing.clone());
                match draft {
                    Some(draft) => return self.defer(change, draft, writer).await,
                    None => replacing = Some(change),
                }
            }
            (None, _) => {}
        }
        let attempt = async || match &replacing {
            Some(change) => change.make(&self.engine, writer, Terms::of(writer, cancellation)).await,
            None => {
                self.append(
                    (table, *creates && replacement.is_none()),
                    rows.clone(),
                    closing,
                    draft,
                    cancellation,
                )
                .await
            }
        };
        // Nothing changes until the commit begins, so this too is dropped while its client is out of reach.
        let loaded = loop {
            tokio::select! {
                loaded = attempt() => break loaded?,
                () = until(|| !has_client() && !cancellation.is_committing()) => tracing::info!("its client is out of reach"),
            }
            until(&**has_client).await;
        };
        if let Some(draft) = draft.filter(|_| *if_not_exists) {
            draft.let_yield(&table.name);
        }
        Ok(loaded)
    }

    async fn append(
        &self,
        (table, creates): (&Definition, bool),
        rows: RecordBatch,
        closing: &[AccessChange],
        draft: Option<&Draft>,
        cancellation: &Cancellation,
    ) -> Result<u64> {
        let name_of = |column: Option<usize>| column.map(|column| table.schema.field(column).name().clone());
        let request = LoadRequest {
            table: table.name.clone(),
            shard_key: name_of(table.shard_key),
            time_column: name_of(table.time_column),
            table_id: Some(if creates { NO_TABLE } else { self.snapshot.table(&table.name)?.id }),
            load_id: self.identity().map(|it| it.id),
            digest: self.identity().map(|it| it.provenance.digest),
            schema: if creates { table.schema.clone() } else { rows.schema() },
            writer: Some(self.caller.clone()),
            primary_key: key_names(&table.schema),
            planned: (!creates).then(|| table.schema.clone()),
            ..LoadRequest::default()
        };
        let (engine, rows) = (&self.engine, stream::iter(checked_pieces(rows, usize::MAX)).boxed());
        if draft.is_none() && closing.is_empty() {
            let loading = engine.load_telling(request, Rows::Sent(rows), cancellation);
            return Ok(loading.await?.rows);
        }
        // The rows and their grants are a transaction, even outside one.
        let own = draft.cloned().unwrap_or_default();
        let (id, count) = engine.load_into_draft(&own, request, rows, &self.snapshot).await?;
        if !closing.is_empty() {
            own.close(id, table, closing, &self.snapshot);
        }
        if draft.is_none() {
            engine.commit_draft(&own, &self.caller, cancellation).await?;
        }
        Ok(count)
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

/// A MERGE reads its own table too, whose rows gain no reader by staying there.
fn sources_of(write: &Write, caller: &Caller, planned_on: &Snapshot) -> Sources {
    let (query, own) = match write {
        Write::Merge(plan) if plan.kind != MergeKind::Delete => (&plan.changes, Some(&*plan.table.name)),
        Write::Upsert(plan) => (&plan.rows, None),
        Write::Append { rows, .. } => (rows, None),
        _ => return Sources::default(),
    };
    let tables = query.inputs.iter().flat_map(|input| [&input.table, without_version(&input.table)]);
    let tables = Vec::from_iter(tables.filter(|name| Some(staged_for(name)) != own).map(String::from));
    Sources::of(tables.iter(), caller, planned_on)
}
