//! Changes that take effect together, or not at all.
//!
//! What a transaction adds is kept in a [`Draft`], in its coordinator's memory, and only its own statements see that. The commit
//! is one entry of the catalog, which checks every part again. So a rollback, a lost client and a lost coordinator need no
//! repair: the draft is forgotten, and the sweep removes its files.
//!
//! A change to what others can see, such as a DELETE, cannot wait in a draft, since the next load would outdate it. It is
//! *lasting*: it ends its transaction, and takes the draft along in the same entry. If its client may yet go on, it is only
//! counted, and is made at the commit.

mod draft;
mod repair;

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Change, Refresh, Setting, Snapshot};
use ballpark_error::{Error, Result};
use ballpark_plan::{Statement, Write};

pub use self::draft::Draft;
pub(crate) use self::draft::{Added, Deferred, OpenDrafts};
use crate::correct::Besides;
use crate::load::Delivery;
use crate::query::unless_overdue;
use crate::{Caller, Cancellation, Coordinator};

/// Each is lost only to a sweep that passes at that very moment.
const ATTEMPTS: usize = 10;

/// What a statement would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It is a change that finds nothing to do.
    None,
    /// It makes a table or a view, or corrects or drops a table that its transaction has made.
    Private,
    NewRows,
    Lasting,
}

/// One statement's place in a transaction.
#[derive(Clone)]
pub struct InTransaction {
    pub draft: Draft,
    /// Whether the transaction is sure to commit if this statement succeeds.
    pub is_last: bool,
    /// It is asked about the very plan that is to run.
    pub permit: Arc<dyn Fn(Effect) -> Result<()> + Send + Sync>,
}

impl fmt::Debug for InTransaction {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("InTransaction").finish_non_exhaustive()
    }
}

impl PartialEq for InTransaction {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.permit, &other.permit)
    }
}

impl Eq for InTransaction {}

impl InTransaction {
    /// Fails unless a change that was planned on this snapshot may run. Returns the draft, if the change is to wait in that.
    pub(crate) fn admit(&self, change: &Statement, snapshot: &Snapshot) -> Result<Option<Draft>> {
        let effect = self.effect(change, snapshot);
        (self.permit)(effect)?;
        let commits_itself = self.is_last && (effect == Effect::Lasting || self.draft.is_empty());
        Ok((!commits_itself).then(|| self.draft.clone()))
    }

    fn effect(&self, change: &Statement, snapshot: &Snapshot) -> Effect {
        let of_table = |name: &str| match snapshot.tables.get(name) {
            None => Effect::None,
            Some(table) if self.draft.has_made(table.id) => Effect::Private,
            Some(_) => Effect::Lasting,
        };
        match change {
            Statement::CreateTable { name, .. } if snapshot.require_unused(name).is_err() => Effect::None,
            Statement::CreateTable { .. } => Effect::Private,
            Statement::DropTable { name, .. } => of_table(name),
            Statement::Write(write) => match &**write {
                Write::Nothing { .. } | Write::SameLayout { .. } => Effect::None,
                Write::Append { creates: true, .. } => Effect::Private,
                Write::Append { .. } => Effect::NewRows,
                Write::Correct(plan) if self.draft.can_take(plan) => Effect::Private,
                Write::Define { change: Change::CreateView { name, .. }, .. }
                    if !snapshot.views.contains_key(name) =>
                {
                    Effect::Private
                }
                Write::Correct(_) | Write::Define { .. } => Effect::Lasting,
            },
            _ => Effect::Lasting,
        }
    }
}

impl Caller {
    pub(crate) fn draft(&self) -> Option<&Draft> {
        self.transaction.as_ref().map(|it| &it.draft)
    }

    /// The snapshot, with what the caller's transaction has added.
    pub fn with_own_changes(&self, shared: Arc<Snapshot>) -> Result<Arc<Snapshot>> {
        match self.draft() {
            Some(draft) if !draft.is_empty() => draft.laid_over(&shared).map(Arc::new),
            _ => Ok(shared),
        }
    }
}

impl Coordinator {
    /// Returns once all that is in the draft is as safe as an acknowledged load.
    pub async fn commit_draft(
        &self,
        draft: &Draft,
        writer: &Caller,
        cancellation: &Cancellation,
    ) -> Result<()> {
        if draft.is_empty() {
            return Ok(());
        }
        let timeout = writer.setting(&self.catalog.known().access, Setting::StatementTimeout);
        let offering =
            self.change_unless_cut_off(Box::pin(self.offer_draft(draft, writer, cancellation)), cancellation);
        unless_overdue(timeout.map(Duration::from_secs_f64), Duration::ZERO, cancellation, offering).await?;
        draft.mark_committed();
        Ok(())
    }

    async fn offer_draft(&self, draft: &Draft, writer: &Caller, cancellation: &Cancellation) -> Result<()> {
        match draft.take_deferred() {
            Some(Deferred::Define(change)) => self.define_for(writer, *change, cancellation).await?,
            Some(Deferred::Correct(plan, promised_rows)) => {
                let (writer, cancellation) = (Some(writer.clone()), cancellation.clone());
                self.correct(&plan, Besides { writer, cancellation, promised_rows, ..Besides::default() })
                    .await?;
            }
            None => {}
        }
        if draft.is_empty() {
            return Ok(());
        }
        let Some((table, segments, load_id)) = draft.first_load() else {
            let parts = self.confirm_draft(draft, writer, &*self.catalog.latest().await?, &[]).await?;
            cancellation.begin_commit()?;
            return self.define(Change::Together(parts)).await;
        };
        let carried = self.refreshes_for(&table, segments).await;
        let refreshes = &carried.refreshes;
        let change = |snapshot: Arc<Snapshot>| async move {
            let parts = self.confirm_draft(draft, writer, &snapshot, refreshes).await?;
            cancellation.begin_commit().map(|()| Change::Together(parts))
        };
        let version =
            Delivery::new(self, &self.loads.uncommitted, table).commit_once(&load_id, change).await?;
        drop(carried);
        self.witness_load(version.unwrap_or(self.catalog.known().version)).await
    }

    /// The draft's changes, on copies that have just been confirmed. The `refreshes` are for its first load.
    async fn confirm_draft(
        &self,
        draft: &Draft,
        writer: &Caller,
        snapshot: &Snapshot,
        mut refreshes: &[Refresh],
    ) -> Result<Vec<Change>> {
        draft.names().iter().try_for_each(|name| self.require_writer(Some(writer), name))?;
        let mut changes = draft.changes(snapshot)?;
        if changes.iter().any(|change| matches!(change, Change::CreateView { .. })) {
            let (draft, snapshot) = (draft.clone(), snapshot.clone());
            self.plan_aside(writer, move || draft.require_same_meanings(&snapshot)).await?;
        }
        for change in &mut changes {
            let Change::Load { table, segments, refreshes: carried, .. } = change else { continue };
            let delivery = Delivery::new(self, &self.loads.uncommitted, table.clone());
            delivery.adopt_placed(segments, snapshot);
            *segments = delivery.confirm(snapshot).await?;
            *carried = std::mem::take(&mut refreshes).to_vec();
        }
        Ok(changes)
    }

    /// The entry for a lasting change, in which it follows what the writer's transaction has added.
    pub(crate) async fn after_draft(&self, writer: &Caller, change: Change) -> Result<Change> {
        let Some(draft) = writer.draft().filter(|draft| !draft.is_empty()) else { return Ok(change) };
        let confirm =
            || async { self.confirm_draft(draft, writer, &*self.catalog.latest().await?, &[]).await };
        let mut parts = match draft.first_load() {
            Some((table, ..)) => {
                Delivery::new(self, &self.loads.uncommitted, table).patiently(confirm).await?
            }
            None => confirm().await?,
        };
        parts.push(change);
        Ok(Change::Together(parts))
    }

    /// Commits a change that has no rows of its own, and with it the writer's draft.
    pub(crate) async fn define_for(
        &self,
        writer: &Caller,
        change: Change,
        cancellation: &Cancellation,
    ) -> Result<()> {
        let mut attempts = 1..ATTEMPTS;
        loop {
            let entry = self.after_draft(writer, change.clone()).await?;
            cancellation.begin_commit()?;
            match self.define(entry).await {
                Err(error) if error.code == "swept" && attempts.next().is_some() => {
                    cancellation.abort_commit()
                }
                outcome => {
                    return outcome.map(|()| writer.draft().into_iter().for_each(Draft::mark_committed));
                }
            }
        }
    }

    /// An id for a table that is not committed yet.
    pub(crate) async fn reserve_table_id(&self) -> Result<u64> {
        match self.catalog.commit(Change::Sweep { horizon: 0 }).await {
            Ok(reserved) => Ok(reserved.version),
            // That entry changes nothing, so the statement's own outcome is known.
            Err(error) if error.code == "outcome_unknown" => {
                Err(Error::transient("catalog_unavailable", "the catalog does not answer; try again"))
            }
            Err(error) => Err(error),
        }
    }
}
