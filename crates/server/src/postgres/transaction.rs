//! As much of a transaction as can be had when every change takes effect at once.
//!
//! Drivers begin transactions unasked. And to PostgreSQL the statements of one message, or all those before a Sync, are
//! a transaction too, here called a *batch*: if one fails, its client believes that none has happened. So a change runs only if
//! it can be taken back, or if it ends its batch, so that nothing can fail after it. Others see it meanwhile.

use std::collections::BTreeMap;

use ballpark_catalog::{Change, OwnTable, View};
use ballpark_cluster::Caller;
use ballpark_error::{Error, Kind, Result};
use ballpark_plan::{Statement, Write};

use crate::gateway::Gateway;

#[derive(Default)]
pub struct Transaction {
    /// Whether a BEGIN has made it outlast its batch.
    pub is_begun: bool,
    pub has_savepoint: bool,
    /// Ballpark's settings as they were, if it has changed any.
    pub settings: Option<BTreeMap<String, String>>,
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
    View {
        name: String,
        view: View,
        /// A version that did not have it.
        since: u64,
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
    NewView(String, View, u64),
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
                Write::Define { change: Change::CreateView { name, view, .. }, .. }
                    if !now.views.contains_key(name) =>
                {
                    Effect::NewView(name.clone(), view.clone(), now.version)
                }
                Write::Correct(_) | Write::Define { .. } => Effect::Lasting,
            },
            _ => Effect::None,
        }
    }

    fn owns(&self, table: &str, gateway: &Gateway) -> bool {
        let history = gateway.coordinator.catalog.referenced();
        self.added
            .iter()
            .any(|added| matches!(added, Added::Table(own) if own.name() == table && history.has_only(own)))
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

    /// Runs a statement that has this effect. If it adds rows, it must give them this load id. It ends with its words on what it did.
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
                let (done, words) = running.await?;
                // With IF NOT EXISTS it also succeeds if somebody else has made the table meanwhile.
                if words == format!("created {name}")
                    && let Some(table) = gateway.coordinator.catalog.known().tables.get(&name)
                {
                    self.added.push(Added::Table(OwnTable::new(&name, table.id, None)));
                }
                Ok((done, words))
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
            Effect::NewView(name, view, since) => {
                let created = format!("created {name}");
                self.added.push(Added::View { name, view, since });
                let outcome = running.await;
                // As with a table, it also succeeds if somebody else has made the view meanwhile.
                self.added.pop_if(|_| {
                    outcome.as_ref().map_or_else(changed_nothing, |(_, words)| *words != created)
                });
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
            Self::View { name, view, since } => coordinator.take_back_view(name, view, *since).await,
            Self::Rows { table, load_id } => coordinator.take_back_rows(table, load_id).await,
        }
    }
}

fn changed_nothing(error: &Error) -> bool {
    error.kind == Kind::User
        && !["cancelled", "timeout", "outcome_unknown", "catalog_full"].contains(&error.code.as_str())
}

fn stays(why: Error) -> Error {
    let advice = "so look before you run them again";
    Error::user("not_rolled_back", format!("some earlier changes were not rolled back, {advice} ({why})"))
}
