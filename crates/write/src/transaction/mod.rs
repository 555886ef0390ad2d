//! Changes that take effect together, or not at all.
//!
//! What a transaction adds is kept in a [`Draft`], in its coordinator's memory, and only its own statements see that. The commit
//! is one entry of the catalog, which checks every part again. So a rollback, a lost client and a lost coordinator need no
//! repair: the draft is forgotten, and the sweep removes its files.
//!
//! A change to what others can see, such as a DELETE, cannot wait in a draft, since the next load would outdate it. It is
//! *lasting*: it ends its transaction, and takes the draft along in the same entry. If its client may yet go on, it is only
//! counted, and is made at the commit.
//!
//! - `draft`: what has been added. It has no masks: a change to a table that it has made builds its segments again.
//! - `lasting`: the kinds of lasting change.
//! - `commit`: the entry, with the checks of keys, copies and rights that each attempt needs.
//! - `repair`, `sent`: keeping up a draft's copies, and rows that a client sends into one.

mod commit;
mod draft;
mod lasting;
mod repair;
mod sent;

use std::fmt;
use std::sync::Arc;

use ballpark_catalog::{Change, Snapshot, Table, is_temporary};
use ballpark_error::{Code, Error, Result};
use ballpark_plan::{Statement, Write};

pub(crate) use self::commit::DraftCommit;
pub use self::draft::Draft;
pub(crate) use self::draft::OpenDrafts;
pub use self::lasting::Lasting;
use crate::Writes;
use crate::access::Caller;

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
    pub fn admit(&self, change: &Statement, snapshot: &Snapshot) -> Result<Option<Draft>> {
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
                Write::Append { table, replacement: Some(_), .. } => of_table(&table.name),
                Write::Append { table, creates, .. } if *creates || is_temporary(&table.name) => {
                    Effect::Private
                }
                Write::Append { .. } => Effect::NewRows,
                write if self.draft.can_take(write, snapshot) => Effect::Private,
                Write::Define { change: Change::CreateView { name, .. }, .. }
                    if !snapshot.views.contains_key(name) =>
                {
                    Effect::Private
                }
                _ => Effect::Lasting,
            },
            _ => Effect::Lasting,
        }
    }
}

impl Draft {
    /// Whether the change is of a table that it has made, and can wait in it.
    pub fn can_take(&self, write: &Write, planned_on: &Snapshot) -> bool {
        let table: Option<&Arc<Table>> = match write {
            Write::Correct(plan) => Some(&plan.table),
            Write::Merge(plan) => Some(&plan.table),
            Write::Upsert(plan) => Some(&plan.table),
            Write::PrimaryKey { table, .. } => Some(table),
            Write::Append { table, .. } => planned_on.tables.get(&table.name),
            Write::Define { change: Change::ReplaceTable(it), .. } => planned_on.tables.get(&it.table.name),
            Write::Define { change: Change::Alter(it), .. } if it.becomes.name == it.table.name => {
                planned_on.tables.get(&it.table.name)
            }
            _ => None,
        };
        table.is_some_and(|table| self.has_made(table.id))
    }
}

impl Caller {
    pub fn draft(&self) -> Option<&Draft> {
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

impl Writes {
    /// An id for a table that is not committed yet.
    pub async fn reserve_table_id(&self) -> Result<u64> {
        match self.catalog.commit(Change::Sweep { horizon: 0 }).await {
            Ok(reserved) => Ok(reserved.version),
            // That entry changes nothing, so the statement's own outcome is known.
            Err(error) if error.code == Code::OutcomeUnknown => {
                Err(Error::transient(Code::CatalogUnavailable, "the catalog does not answer; try again"))
            }
            Err(error) => Err(error),
        }
    }
}
