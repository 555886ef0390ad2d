//! Running a statement that changes a table. It can take long, so it has updates like a query. But it is run only once:
//! it is never resumed. While its client is out of reach, the work that leads up to the change is put off.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::RecordBatch;
use ballpark_catalog::{AccessChange, Change, Definition, NO_TABLE, require_table_name};
use ballpark_error::{DISK_FAILED, DISK_STUCK, Error, Result};
use ballpark_exact::checked_pieces;
use ballpark_plan::{CorrectionPlan, ExactPlan, Statement, Write};
use futures::{StreamExt, stream};

use super::run::{Run, overdue, until};
use crate::correct::Besides;
use crate::transaction::Deferred;
use crate::{Caller, Cancellation, Coordinator, Draft, LoadRequest, Role, Rows};

const IN_DOUBT: [&str; 2] = ["outcome_unknown", "catalog_full"];

/// Whatever can lose rows takes the role that may drop a table.
pub(super) fn authorize(write: &Write, caller: &Caller) -> Result<()> {
    match write {
        Write::Correct(plan) if !only_adds_columns(plan) => {
            caller.require(Role::Admin, "change or delete rows or columns")
        }
        Write::Define { change: Change::Retain { .. } | Change::Reckon { .. }, .. } => {
            caller.require(Role::Admin, "set a retention")
        }
        Write::Define { change: Change::Projection(_), .. } => {
            caller.require(Role::Admin, "create or drop projections")
        }
        _ => caller.require(Role::Loader, "add rows or columns, or change views"),
    }
}

fn only_adds_columns(CorrectionPlan { table, becomes, rewrite, .. }: &CorrectionPlan) -> bool {
    let sources = rewrite.iter().flat_map(|it| &it.columns).map(|value| value.as_ref()?.as_column());
    let old = table.schema.fields();
    let keeps_values = rewrite.is_none() || sources.take(old.len()).eq((0..old.len()).map(Some));
    keeps_values && becomes.name == table.name && becomes.schema.fields().starts_with(old)
}

impl Coordinator {
    /// Runs a change that is never repeated. Its error says whether it may have taken effect.
    pub async fn change_unless_cut_off<T>(
        &self,
        change: impl Future<Output = Result<T>>,
        cancellation: &Cancellation,
    ) -> Result<T> {
        match self.unless_cut_off(change, "nothing was changed, so run this on another").await {
            Err(error) if error.code == "cut_off" && cancellation.is_committing() => {
                let advice = "this may have taken effect, so look before you run it on another";
                Err(Error::transient("outcome_unknown", self.cut_off(advice).message))
            }
            Err(error)
                if [DISK_FAILED, DISK_STUCK].contains(&&*error.code) && cancellation.is_committing() =>
            {
                Err(with_advice(Error::transient("outcome_unknown", error.message)))
            }
            Err(error)
                if error.is_transient()
                    && !cancellation.is_committing()
                    && !IN_DOUBT.contains(&&*error.code) =>
            {
                Err(self.disk.fault(Duration::ZERO).await.unwrap_or(error))
            }
            outcome => outcome.map_err(with_advice),
        }
    }

    /// New rows pass through the disk. Any client takes a refusal to another coordinator, if it comes before the first update.
    pub(super) async fn require_disk_for(&self, statement: &Statement) -> Result<()> {
        match statement {
            Statement::Write(write) if matches!(**write, Write::Append { .. }) => {
                self.disk.require_well().await
            }
            _ => Ok(()),
        }
    }
}

/// A commit is never cut short, so `timeout` always means that nothing changed.
pub(crate) async fn unless_overdue<T>(
    timeout: Option<Duration>,
    age: Duration,
    cancellation: &Cancellation,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    let overdue = async {
        let error = overdue(timeout, age).await;
        until(|| !cancellation.is_committing()).await;
        error
    };
    tokio::select! {
        outcome = change => outcome,
        error = overdue => Err(error),
    }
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
        let coordinator = self.coordinator.clone();
        let changing = Box::pin(self.change(write, draft, timeout, cancellation, has_client));
        match coordinator.change_unless_cut_off(changing, cancellation).await {
            Err(error) if ["table_exists", "table_changed"].contains(&error.code.as_str()) => {
                let outcome = self.nothing_left_to_do().await.ok_or(error)?;
                coordinator.witness_nothing().await.map(|()| outcome)
            }
            outcome => outcome,
        }
    }

    /// The outcome of a statement with IF NOT EXISTS or IF EXISTS, if somebody else has done its work meanwhile.
    async fn nothing_left_to_do(&self) -> Option<String> {
        let Self { coordinator, caller, request, urgent, .. } = self;
        let now = caller.with_own_changes(coordinator.catalog.known()).ok()?;
        let planning = coordinator.planning(request, caller.sight_of(&now, &now), SystemTime::now(), caller);
        let Statement::Write(write) = coordinator.queries.planner.plan(*urgent, planning).await.ok()? else {
            return None;
        };
        match *write {
            Write::Nothing { outcome } => Some(outcome),
            Write::Correct(CorrectionPlan { table, becomes, rewrite: None, .. })
                if table.definition() == becomes =>
            {
                Some(format!("altered {}", becomes.name))
            }
            _ => None,
        }
    }

    /// Until its commit has begun, dropping this changes nothing.
    async fn change(
        &mut self,
        write: &Write,
        draft: Option<&Draft>,
        timeout: Option<Duration>,
        cancellation: &Cancellation,
        has_client: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<String> {
        let coordinator = self.coordinator.clone();
        let mut confirmation = None;
        if let Write::Define { change: Change::Reckon { table_id, reckoning }, outcome } = write {
            let change = coordinator.confirmation(&self.snapshot, *table_id, reckoning.day).await?;
            confirmation = Some(Write::Define { change, outcome: outcome.clone() });
        }
        match confirmation.as_ref().unwrap_or(write) {
            Write::Nothing { outcome } => coordinator.witness_nothing().await.map(|()| outcome.clone()),
            Write::SameLayout { outcome } => Ok(outcome.clone()),
            Write::Define { change: Change::CreateView { name, view, or_replace }, outcome }
                if let Some(draft) = draft
                    && !self.snapshot.views.contains_key(name) =>
            {
                require_table_name(name)?;
                self.snapshot.require_unused(name)?;
                draft.create_view(name, view, *or_replace);
                Ok(outcome.clone())
            }
            Write::Define { change, outcome } if let Some(draft) = draft => {
                draft.defer(Deferred::Define(change.clone().into()));
                Ok(outcome.clone())
            }
            Write::Define { change, outcome } => coordinator
                .define_for(&self.caller, change.clone(), cancellation)
                .await
                .map(|()| outcome.clone()),
            Write::Correct(plan) => {
                let besides = Besides {
                    has_client: Some(Arc::new(has_client)),
                    cancellation: cancellation.clone(),
                    writer: Some(self.caller.clone()),
                    ..Besides::default()
                };
                let correcting = async {
                    match draft {
                        Some(draft) if draft.can_take(plan) => {
                            coordinator.correct_in_draft(draft, plan).await
                        }
                        Some(draft) => {
                            let rows = match plan.rewrite.is_some() && plan.becomes == plan.table.definition()
                            {
                                true => Some(plan.table.rows() - coordinator.count_unmatched(plan).await?),
                                false => None,
                            };
                            draft.defer(Deferred::Correct(plan.clone().into(), rows));
                            Ok(rows.unwrap_or(0))
                        }
                        None => coordinator.correct(plan, besides).await,
                    }
                };
                let rows = unless_overdue(timeout, self.urgent.age(), cancellation, correcting).await?;
                Ok(match &plan.rewrite {
                    Some(rewrite) if rewrite.deletes() => format!("deleted {}", counted(rows)),
                    Some(_) if plan.becomes == plan.table.definition() => {
                        format!("updated {}", counted(rows))
                    }
                    _ => format!("altered {}", plan.becomes.name),
                })
            }
            Write::Append { table, rows, creates, if_not_exists, closing } => {
                if let Some(draft) = draft {
                    draft.note_sources(rows.inputs.iter().map(|input| &input.table), &self.snapshot);
                }
                let overdue = overdue(timeout, self.urgent.age());
                let rows = tokio::select! {
                    rows = self.select(rows, &has_client) => rows?,
                    error = overdue => return Err(error),
                };
                if !closing.is_empty() {
                    self.publisher.notice(format!(
                        "{} is closed to those who may not read what it is made of. Use GRANT to share it.",
                        table.name
                    ));
                }
                let storing = async {
                    // Nothing changes until the commit begins, so this too is dropped while its client is out of reach.
                    loop {
                        tokio::select! {
                            loaded = self.append((table, *creates), rows.clone(), closing, draft, cancellation) => return loaded,
                            () = until(|| !has_client() && !cancellation.is_committing()) => tracing::info!("its client is out of reach"),
                        }
                        until(&has_client).await;
                    }
                };
                let loaded = unless_overdue(timeout, self.urgent.age(), cancellation, storing).await?;
                if let Some(draft) = draft.filter(|_| *if_not_exists) {
                    draft.let_yield(&table.name);
                }
                Ok(match creates {
                    true => format!("created {} with {}", table.name, counted(loaded)),
                    false => format!("inserted {}", counted(loaded)),
                })
            }
        }
    }

    /// Nothing has changed yet, so like any query this is dropped while its client is out of reach.
    async fn select(&mut self, rows: &ExactPlan, has_client: impl Fn() -> bool) -> Result<RecordBatch> {
        loop {
            tokio::select! {
                rows = self.exactly(rows, false) => return rows,
                () = until(|| !has_client()) => tracing::info!("its client is out of reach"),
            }
            until(&has_client).await;
        }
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
            schema: if creates { table.schema.clone() } else { rows.schema() },
            writer: Some(self.caller.clone()),
            planned: (!creates).then(|| table.schema.clone()),
            ..LoadRequest::default()
        };
        let (coordinator, rows) = (&self.coordinator, stream::iter(checked_pieces(rows, usize::MAX)).boxed());
        if draft.is_none() && closing.is_empty() {
            let loading = coordinator.load_telling(request, Rows::Sent(rows), cancellation);
            return Ok(loading.await?.rows);
        }
        // The rows and their grants are a transaction, even outside one.
        let own = draft.cloned().unwrap_or_default();
        let (id, count) = coordinator.load_into_draft(&own, request, rows, &self.snapshot).await?;
        if !closing.is_empty() {
            own.close(id, table, closing, &self.snapshot);
        }
        if draft.is_none() {
            coordinator.commit_draft(&own, &self.caller, cancellation).await?;
        }
        Ok(count)
    }
}

fn counted(rows: u64) -> String {
    format!("{rows} {}", if rows == 1 { "row" } else { "rows" })
}

pub(super) fn with_advice(error: Error) -> Error {
    const ADVICE: &str = "it may have taken effect, so look before you run it again";
    match error.code.as_str() {
        code if IN_DOUBT.contains(&code) && !error.message.contains(ADVICE) => error.during(ADVICE),
        _ => error,
    }
}
