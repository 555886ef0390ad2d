//! As much of a transaction as can be had when every change takes effect at once.
//!
//! Drivers begin transactions unasked. And to PostgreSQL the statements of one message, or all those before a Sync, are
//! a transaction too, here called a *batch*: if one fails, its client believes that none has happened. So a change runs only if
//! it can be taken back, or if it ends its batch, so that nothing can fail after it. Others see it meanwhile.

use std::collections::VecDeque;

use ballpark_catalog::{Change, OwnTable};
use ballpark_cluster::{Caller, SnapshotId};
use ballpark_error::{Error, Kind, Result};
use ballpark_plan::{Statement, Write};

use super::settings::{Isolation, Settings};
use crate::gateway::Gateway;

/// Some drivers set one before each statement, and release none. The oldest are forgotten.
const MOST_SAVEPOINTS: usize = 1000;
/// As in PostgreSQL.
const LONGEST_NAME: usize = 63;

#[derive(Default)]
pub struct Transaction {
    /// Whether a BEGIN has made it outlast its batch.
    pub is_begun: bool,
    /// Whether a statement has failed since that BEGIN. A COMMIT then rolls back.
    pub has_failed: bool,
    /// Whether it has read or changed a table. Its isolation level is then settled.
    pub has_queried: bool,
    /// What it reads, above READ COMMITTED, from its first query on.
    pub snapshot: Option<SnapshotId>,
    has_savepoint: bool,
    /// Each has a name, and the settings as they were. Nothing else is changed after one.
    savepoints: VecDeque<(String, Settings)>,
    /// The settings as they were, if it has changed any.
    pub settings: Option<Settings>,
    /// The oldest first.
    added: Vec<Added>,
    /// Whether it has had a change that cannot be taken back.
    has_lasting_change: bool,
}

enum Added {
    Table(OwnTable),
    /// One that this load was to make, and may have made, though it failed.
    TableOfLoad {
        name: String,
        load_id: String,
    },
    /// The same of a statement with this id, which began after version `since`.
    EmptyTable {
        name: String,
        statement_id: String,
        since: u64,
    },
    View {
        name: String,
        statement_id: String,
        has_succeeded: bool,
    },
    Rows {
        table: String,
        load_id: String,
    },
}

/// What a statement would do.
pub enum Effect {
    None,
    NewTable(String),
    NewTableWithRows(String),
    NewView(String),
    NewRows(String),
    /// It corrects or drops a table that the transaction has made, and that nobody else has changed.
    OfOwnTable(String),
    Lasting,
}

impl Transaction {
    pub fn effect(&self, statement: &Statement, gateway: &Gateway) -> Effect {
        let now = gateway.coordinator.catalog.known();
        let of_table = |name: &str| {
            if self.owns(name, gateway) { Effect::OfOwnTable(name.into()) } else { Effect::Lasting }
        };
        match statement {
            Statement::CreateTable { name, .. } if now.tables.contains_key(name) => Effect::None,
            Statement::CreateTable { name, .. } => Effect::NewTable(name.clone()),
            Statement::DropTable { name, .. } if now.tables.contains_key(name) => of_table(name),
            Statement::Access(_) => Effect::Lasting,
            Statement::Write(write) => match &**write {
                Write::Nothing { .. } | Write::SameLayout { .. } => Effect::None,
                Write::Append { table, creates: true, .. } => Effect::NewTableWithRows(table.name.clone()),
                Write::Append { table, .. } => Effect::NewRows(table.name.clone()),
                Write::Correct(plan) if plan.becomes.name == plan.table.name => of_table(&plan.table.name),
                Write::Define { change: Change::CreateView { name, .. }, .. }
                    if !now.views.contains_key(name) =>
                {
                    Effect::NewView(name.clone())
                }
                Write::Correct(_) | Write::Define { .. } => Effect::Lasting,
            },
            _ => Effect::None,
        }
    }

    pub fn set_savepoint(&mut self, name: &str, settings: Settings) -> Result<()> {
        if !self.is_begun {
            return Err(Error::user("no_transaction", "a savepoint needs a transaction; send BEGIN first"));
        }
        self.has_savepoint = true;
        self.savepoints.truncate(MOST_SAVEPOINTS - 1);
        self.savepoints.push_front((name.chars().take(LONGEST_NAME).collect(), settings));
        Ok(())
    }

    /// Forgets the newest savepoint of this name and those after it, and returns the settings that it had.
    pub fn release(&mut self, name: &str) -> Result<Settings> {
        let name = String::from_iter(name.chars().take(LONGEST_NAME));
        let at = self.savepoints.iter().position(|(known, _)| *known == name);
        let released = at.and_then(|at| self.savepoints.drain(..=at).next_back());
        released.map(|(_, settings)| settings).ok_or_else(|| {
            let message =
                format!("there is no savepoint \"{name}\" among this transaction's last {MOST_SAVEPOINTS}");
            Error::user("unknown_savepoint", message)
        })
    }

    /// Returns the settings to go back to. A failed transaction sets no savepoint, so its failure is undone too.
    pub fn roll_back_to(&mut self, name: &str) -> Result<Settings> {
        let settings = self.release(name)?;
        self.set_savepoint(name, settings.clone())?;
        self.has_failed = false;
        Ok(settings)
    }

    fn owns(&self, table: &str, gateway: &Gateway) -> bool {
        let history = gateway.coordinator.catalog.referenced();
        self.added
            .iter()
            .any(|added| matches!(added, Added::Table(own) if own.name() == table && history.has_only(own)))
    }

    /// A change reads the newest snapshot, and is missing from the one that its transaction reads. That breaks no promise of
    /// REPEATABLE READ if it is the only statement. SERIALIZABLE would also need the rows that it reads to stay as they are.
    pub fn require_isolated(&self, level: Isolation, ends_batch: bool) -> Result<()> {
        let is_alone = ends_batch && !self.is_begun && !self.has_queried;
        match level {
            Isolation::ReadCommitted if self.snapshot.is_none() => Ok(()),
            Isolation::RepeatableRead if is_alone => Ok(()),
            _ => Err(Error::user(
                "unsupported",
                "a REPEATABLE READ or SERIALIZABLE transaction can only read; make this change in READ COMMITTED",
            )),
        }
    }

    /// After BEGIN, a transaction may stay open for hours, which is longer than rows can be taken back for.
    pub fn require_allowed(&self, effect: &Effect, ends_batch: bool) -> Result<()> {
        let why = match effect {
            Effect::None => return Ok(()),
            Effect::NewRows(_) | Effect::Lasting if self.is_begun => {
                "ROLLBACK could not undo that; run it outside a transaction, in autocommit"
            }
            _ if self.has_savepoint => {
                "ROLLBACK TO could not undo that; run it outside a transaction, in autocommit"
            }
            Effect::Lasting if !ends_batch => {
                "could not be undone if a statement after it failed; send it by itself, or last"
            }
            _ => return Ok(()),
        };
        Err(Error::user("unsupported", format!("this would take effect at once, and {why}")))
    }

    /// Runs a statement that has this effect. It must give this id to the rows, table or view that it adds. It ends with its words on what it did.
    pub async fn record<T>(
        &mut self,
        (effect, load_id): (Effect, &str),
        gateway: &Gateway,
        running: impl Future<Output = Result<(T, String)>>,
    ) -> Result<(T, String)> {
        match effect {
            Effect::None => running.await,
            Effect::OfOwnTable(table) => self.change_own(&table, None, gateway, running).await,
            Effect::NewRows(table) if self.owns(&table, gateway) => {
                self.change_own(&table, Some(load_id), gateway, running).await
            }
            // Rows may be in though the statement fails, as when it is cancelled.
            Effect::NewRows(table) => {
                self.added.push(Added::Rows { table, load_id: load_id.into() });
                running.await.inspect_err(|error| drop(self.added.pop_if(|_| changed_nothing(error))))
            }
            Effect::NewTable(name) => {
                let catalog = &gateway.coordinator.catalog;
                let since = catalog.known().version;
                self.added.push(Added::EmptyTable {
                    name: name.clone(),
                    statement_id: load_id.into(),
                    since,
                });
                let outcome = running.await;
                self.added.pop_if(|_| made_nothing(&outcome, &name));
                if outcome.is_ok()
                    && let Some(id) = catalog.referenced().table_made_by(load_id)
                {
                    self.added.pop();
                    self.added.push(Added::Table(OwnTable::new(&name, id, None)));
                }
                outcome
            }
            Effect::NewTableWithRows(name) => {
                self.added.push(Added::TableOfLoad { name: name.clone(), load_id: load_id.into() });
                let done =
                    running.await.inspect_err(|error| drop(self.added.pop_if(|_| changed_nothing(error))))?;
                let history = gateway.coordinator.catalog.referenced();
                if let Some(table) = history.receipt(&name, load_id).and(history.latest().tables.get(&name)) {
                    let mut own = OwnTable::new(&name, table.id, Some(load_id));
                    own.end_change(&history);
                    self.added.pop();
                    self.added.push(Added::Table(own));
                }
                Ok(done)
            }
            Effect::NewView(name) => {
                self.added.push(Added::View {
                    name: name.clone(),
                    statement_id: load_id.into(),
                    has_succeeded: false,
                });
                let outcome = running.await;
                if let Some(Added::View { has_succeeded, .. }) = self.added.last_mut() {
                    *has_succeeded = outcome.is_ok();
                }
                self.added.pop_if(|_| made_nothing(&outcome, &name));
                outcome
            }
            // Unless it is known not to have happened, the rest must stay too: they may be a copy of what it deletes.
            Effect::Lasting => {
                let (added, had_one) = (std::mem::take(&mut self.added), self.has_lasting_change);
                self.has_lasting_change = had_one || !added.is_empty();
                let outcome = running.await;
                match &outcome {
                    Ok(_) => self.has_lasting_change = true,
                    Err(error) if changed_nothing(error) => {
                        (self.added, self.has_lasting_change) = (added, had_one)
                    }
                    Err(_) => {}
                }
                outcome
            }
        }
    }

    async fn change_own<T>(
        &mut self,
        table: &str,
        load_id: Option<&str>,
        gateway: &Gateway,
        running: impl Future<Output = Result<(T, String)>>,
    ) -> Result<(T, String)> {
        let own = self.added.iter_mut().rev().find_map(|added| match added {
            Added::Table(own) if own.name() == table => Some(own),
            _ => None,
        });
        let (catalog, Some(own)) = (&gateway.coordinator.catalog, own) else { return running.await };
        let since = own.begin_change(&catalog.referenced(), load_id);
        let outcome = running.await;
        if let (None, Ok((_, words))) = (load_id, &outcome)
            && !["deleted 0 rows", "updated 0 rows"].contains(&words.as_str())
        {
            own.has_corrected(since);
        }
        if outcome.as_ref().err().is_none_or(changed_nothing) {
            own.end_change(&catalog.referenced());
        }
        outcome
    }

    /// Fails if anything stays.
    pub async fn take_back(self, gateway: &Gateway, caller: &Caller) -> Result<()> {
        let mut outcome = match self.has_lasting_change {
            true => Err(Error::user("unsupported", "one of them cannot be undone")),
            false => Ok(()),
        };
        for added in self.added.iter().rev() {
            let name = match added {
                Added::Table(own) => own.name(),
                Added::TableOfLoad { name, .. }
                | Added::EmptyTable { name, .. }
                | Added::View { name, .. }
                | Added::Rows { table: name, .. } => name,
            };
            let mut audit = gateway.audit(caller, "rollback", name);
            match audit.of(added.take_back(gateway)).await {
                // Each of the rest would wait as long.
                Err(error) if error.is_transient() => return Err(stays(error.during(name))),
                taken => outcome = outcome.and(taken.map_err(|error| error.during(name))),
            }
        }
        outcome.map_err(stays)
    }
}

impl Added {
    async fn take_back(&self, gateway: &Gateway) -> Result<()> {
        let coordinator = &gateway.coordinator;
        match self {
            Self::Table(own) => coordinator.take_back_table(own).await,
            Self::TableOfLoad { name, load_id } => coordinator.take_back_table_of(name, load_id).await,
            Self::EmptyTable { name, statement_id, since } => {
                coordinator.take_back_empty_table(name, statement_id, *since).await
            }
            Self::View { name, statement_id, has_succeeded } => {
                coordinator.take_back_view(name, statement_id, *has_succeeded).await
            }
            Self::Rows { table, load_id } => coordinator.take_back_rows(table, load_id).await,
        }
    }
}

/// With IF NOT EXISTS a statement also succeeds if somebody else has made its table or view meanwhile.
fn made_nothing<T>(outcome: &Result<(T, String)>, name: &str) -> bool {
    outcome.as_ref().map_or_else(changed_nothing, |(_, words)| *words != format!("created {name}"))
}

fn changed_nothing(error: &Error) -> bool {
    error.kind == Kind::User
        && !["cancelled", "timeout", "outcome_unknown", "catalog_full"].contains(&error.code.as_str())
}

fn stays(why: Error) -> Error {
    let advice = "so look before you run them again";
    Error::user("not_rolled_back", format!("some earlier changes were not rolled back, {advice} ({why})"))
}
