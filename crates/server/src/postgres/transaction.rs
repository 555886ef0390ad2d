//! A client's transaction, and which changes may run in it.
//!
//! Drivers begin transactions unasked. And to PostgreSQL the statements of one message, or all those before a Sync, are
//! a transaction too, here called a *batch*: if one fails, its client believes that none has happened. So a change runs only if
//! it can wait in the transaction's draft, or if it ends its batch, so that nothing can fail after it. Under `ballpark.autocommit`
//! its client counts on no ROLLBACK, and each change commits by itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use ballpark_cluster::{Draft, Effect, InTransaction, SnapshotId};
use ballpark_error::{Code, Error, Result};

use super::settings::{Isolation, Settings};

/// Some drivers set one before each statement, and release none. The oldest are forgotten.
const MOST_SAVEPOINTS: usize = 1000;
/// As in PostgreSQL.
const LONGEST_NAME: usize = 63;

#[derive(Default)]
pub struct Transaction {
    /// Whether a BEGIN has made it outlast its batch.
    pub is_begun: bool,
    /// When its first statement ran, which is `now()` in all of them.
    pub began: Option<SystemTime>,
    /// Whether a statement has failed since that BEGIN. A COMMIT then rolls back.
    pub has_failed: bool,
    /// Whether it has read or changed a table. Its isolation level is then settled.
    pub has_queried: bool,
    /// What it reads, above READ COMMITTED, from its first query on.
    pub snapshot: Option<SnapshotId>,
    /// Whether `query_history` was brought up to date for that.
    pub has_whole_history: bool,
    /// How many savepoints it has set.
    pub stage: u64,
    /// Each has a name, the settings as they were, and the stage that it began. Nothing else is changed after one.
    savepoints: VecDeque<(String, Settings, u64)>,
    /// The settings as they were, if it has changed any.
    pub settings: Option<Settings>,
    pub draft: Draft,
    /// Whether the change in hand has been let in to commit by itself, under `ballpark.autocommit`.
    is_autocommitting: Arc<AtomicBool>,
    has_autocommitted: bool,
}

/// What a client has sent after a statement.
#[derive(Clone, Copy, PartialEq)]
pub enum Next {
    /// Another statement, for all that is known.
    More,
    /// It waits for the reply. Most drivers then end the batch, but one may go on.
    Flush,
    EndOfBatch,
}

impl Transaction {
    pub fn set_savepoint(&mut self, name: &str, settings: Settings) -> Result<()> {
        if !self.is_begun {
            return Err(Error::user(
                Code::NoTransaction,
                "a savepoint needs a transaction; send BEGIN first",
            ));
        }
        self.stage += 1;
        self.savepoints.truncate(MOST_SAVEPOINTS - 1);
        self.savepoints.push_front((name.chars().take(LONGEST_NAME).collect(), settings, self.stage));
        Ok(())
    }

    /// Forgets the newest savepoint of this name and those after it, and returns its settings and its stage.
    pub fn release(&mut self, name: &str) -> Result<(Settings, u64)> {
        let name = String::from_iter(name.chars().take(LONGEST_NAME));
        let at = self.savepoints.iter().position(|(known, ..)| *known == name);
        let released = at.and_then(|at| self.savepoints.drain(..=at).next_back());
        released.map(|(_, settings, stage)| (settings, stage)).ok_or_else(|| {
            let message =
                format!("there is no savepoint \"{name}\" among this transaction's last {MOST_SAVEPOINTS}");
            Error::user(Code::UnknownSavepoint, message)
        })
    }

    /// Returns the settings and the stage to go back to. A failed transaction sets no savepoint, so its failure is undone too.
    pub fn roll_back_to(&mut self, name: &str) -> Result<(Settings, u64)> {
        let (settings, stage) = self.release(name)?;
        self.set_savepoint(name, settings.clone())?;
        self.has_failed = false;
        Ok((settings, stage))
    }

    pub fn is_under_savepoint(&self) -> bool {
        !self.savepoints.is_empty()
    }

    /// For the statement that is about to run.
    pub fn place(&self, settings: &Settings, next: Next) -> InTransaction {
        let Self { is_begun, stage, .. } = *self;
        let may_change = self.require_changeable(settings, next);
        let (autocommits, is_autocommitting) = (settings.autocommits(), self.is_autocommitting.clone());
        is_autocommitting.store(false, Relaxed);
        let permit = move |effect| {
            may_change.clone()?;
            let message = match effect {
                Effect::None => return Ok(()),
                _ if autocommits => {
                    is_autocommitting.store(true, Relaxed);
                    return Ok(());
                }
                Effect::NewRows if is_begun => {
                    "an INSERT or a COPY cannot follow BEGIN; run it outside a transaction, in autocommit"
                }
                Effect::Lasting if is_begun => {
                    "this would take effect at once, and ROLLBACK could not undo that; run it outside a transaction, in autocommit"
                }
                _ if stage > 0 => {
                    "ROLLBACK TO could not undo this; run it outside a transaction, in autocommit"
                }
                Effect::Lasting if next == Next::More => {
                    "this would take effect at once, and could not be undone if a statement after it failed; send it by itself, or last"
                }
                _ => return Ok(()),
            };
            let advice = "For a tool that cannot, SET ballpark.autocommit = on; for dbt, export PGOPTIONS='-c ballpark.autocommit=on'";
            Err(Error::user(Code::Unsupported, format!("{message}. {advice}")))
        };
        InTransaction {
            draft: self.draft.clone(),
            is_last: autocommits || next == Next::EndOfBatch && !is_begun,
            permit: Arc::new(permit),
        }
    }

    /// When a change has succeeded.
    pub fn note_change(&mut self) {
        self.has_autocommitted |= self.is_autocommitting.load(Relaxed) && self.draft.is_empty();
    }

    /// Whether it has made a change that a rollback leaves in place.
    pub fn has_lasting_change(&self) -> bool {
        self.has_autocommitted || self.draft.has_committed()
    }

    /// A change reads the newest snapshot, and is missing from the one that its transaction reads. That breaks no promise of
    /// REPEATABLE READ if it is the only statement. SERIALIZABLE would also need the rows that it reads to stay as they are.
    pub fn require_changeable(&self, settings: &Settings, next: Next) -> Result<()> {
        let is_alone = next != Next::More && !self.is_begun && !self.has_queried;
        match settings.isolation() {
            _ if settings.is_read_only() => Err(Error::user(Code::ReadOnly, "this transaction is READ ONLY")),
            Isolation::ReadCommitted if self.snapshot.is_none() => Ok(()),
            Isolation::RepeatableRead if is_alone => Ok(()),
            _ => Err(only_reads()),
        }
    }
}

pub fn only_reads() -> Error {
    let message =
        "a REPEATABLE READ or SERIALIZABLE transaction can only read; make its changes in READ COMMITTED";
    Error::user(Code::Unsupported, message)
}
