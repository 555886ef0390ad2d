//! The statements that were sent under an id, so that one which is sent again is known before it is planned.
//!
//! A repeat cannot be planned first: what it names may have been renamed or dropped since, by itself or by others. So the
//! statement's own entry begins with a [`StatementRecord`], which is found by the id, the user and the text.

use std::sync::Arc;

use ballpark_error::{Code, Error, Result};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::history::retain;
use crate::{Change, History, Snapshot};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementId {
    /// What a change of rows has as its load id. The prefix keeps it apart from the ids of loads and restores.
    pub load_id: String,
    /// Of the text and its user, since a name may mean another table to another user.
    text: u128,
}

impl StatementId {
    pub fn new(id: &str, user: &str, sql: &str) -> Self {
        Self { load_id: format!("statement-{id}"), text: xxh3_128(format!("{user:?} {sql}").as_bytes()) }
    }

    fn key(&self) -> (u128, u128) {
        (xxh3_128(self.load_id.as_bytes()), self.text)
    }
}

/// What a statement is about, which says for how long its id stays used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Subject {
    /// For as long as the table has its receipt, which an undo takes away.
    RowsOf(String),
    /// Until the name is free again.
    NewTable(String),
    /// Any other change to a table, or its end. Like the next, it is for good.
    Table(String),
    Other,
}

impl Subject {
    pub fn of(change: &Change) -> Self {
        match change {
            Change::CreateTable(table) => Self::NewTable(table.name.clone()),
            Change::ReplaceTable(it) => Self::NewTable(it.table.name.clone()),
            Change::Alter(it) => Self::Table(it.table.name.clone()),
            Change::DropTable { name } | Change::Retain { table: name, .. } => Self::Table(name.clone()),
            _ => Self::Other,
        }
    }

    pub fn name(&self) -> Option<&str> {
        match self {
            Self::RowsOf(name) | Self::NewTable(name) | Self::Table(name) => Some(name),
            Self::Other => None,
        }
    }

    fn is_rows(&self) -> bool {
        matches!(self, Self::RowsOf(_))
    }
}

/// What a statement's client is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Words(String),
    /// These words, and then how many rows it has changed.
    Count(String),
}

impl Outcome {
    pub fn with(&self, rows: u64) -> String {
        match self {
            Self::Words(words) => words.clone(),
            Self::Count(words) => format!("{words} {rows} {}", if rows == 1 { "row" } else { "rows" }),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementRecord {
    pub id: StatementId,
    pub subject: Subject,
    pub outcome: Outcome,
}

/// A statement as it passes from one cluster to another, in a backup. A change of rows has its receipt there instead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedStatement {
    /// [`StatementId::key`], in hexadecimal.
    key: String,
    pub subject: Subject,
    outcome: String,
}

/// In the place of a key.
const NONE_SINCE: &str = "none since";

impl SavedStatement {
    /// Comes before the backup's own, once the table is there. Those that changed its predecessor since the backup have been
    /// taken back, and so may run again. A table's id is the version that made it.
    pub fn none_since_backup_of(table: &str, table_id: u64) -> Self {
        Self { key: NONE_SINCE.into(), subject: Subject::Table(table.into()), outcome: table_id.to_string() }
    }

    /// One that found nothing to do names its table only in its outcome.
    pub fn is_about(&self, table: &str) -> bool {
        let in_outcome = self.outcome.strip_prefix("there is no ").or(self.outcome.strip_suffix(" exists"));
        self.subject.name().or(in_outcome) == Some(table)
    }

    fn key(&self) -> Option<(u128, u128)> {
        let (id, text) = self.key.split_once(' ')?;
        u128::from_str_radix(id, 16).ok().zip(u128::from_str_radix(text, 16).ok())
    }

    pub(crate) fn check(&self) -> Result<()> {
        (self.key == NONE_SINCE || self.key().is_some())
            .then_some(())
            .ok_or_else(|| Error::user(Code::BadBackup, "the id of a statement is damaged"))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Done {
    subject: Subject,
    table_id: Option<u64>,
    version: u64,
    outcome: String,
}

impl Done {
    /// Whether it was a DROP or a renaming. If that ran again, it would take a restored table away too.
    fn took_table_away(&self) -> bool {
        let altered = self.outcome.strip_prefix("altered ");
        self.outcome.starts_with("dropped") || altered.is_some_and(|name| Some(name) != self.subject.name())
    }
}

/// By [`StatementId::key`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Statements(OrdMap<(u128, u128), Arc<Done>>);

impl Statements {
    pub fn note(&mut self, record: &StatementRecord, rows: u64, before: &Snapshot, after: &Snapshot) {
        let table = record.subject.name().and_then(|name| after.tables.get(name).or(before.tables.get(name)));
        let (subject, outcome) = (record.subject.clone(), record.outcome.with(rows));
        let done = Done { subject, table_id: table.map(|it| it.id), version: after.version, outcome };
        self.0.insert(record.id.key(), done.into());
    }

    /// Those that are there already stay as they are.
    pub fn restore(&mut self, saved: &[SavedStatement], version: u64) {
        for table in saved.iter().filter(|it| it.key == NONE_SINCE) {
            let made = table.outcome.parse().unwrap_or(0);
            retain(&mut self.0, |_, done| {
                done.subject.name() != table.subject.name()
                    || done.version >= made
                    || done.subject.is_rows()
                    || done.took_table_away()
            });
        }
        for (key, it) in saved.iter().filter_map(|it| Some((it.key()?, it))) {
            let done =
                Done { subject: it.subject.clone(), table_id: None, version, outcome: it.outcome.clone() };
            self.0.entry(key).or_insert(done.into());
        }
    }

    /// For a table that gets another id.
    pub fn hand_over(&mut self, from: u64, to: u64) {
        for (key, done) in self.0.clone().iter().filter(|(_, done)| done.table_id == Some(from)) {
            self.0.insert(*key, Done { table_id: Some(to), ..Done::clone(done) }.into());
        }
    }

    /// Forgets the changes to the rows of all other tables.
    pub fn retain_tables(&mut self, stays: impl Fn(u64) -> bool) {
        retain(&mut self.0, |_, done| !done.subject.is_rows() || done.table_id.is_some_and(&stays));
    }

    pub fn retain_up_to(&mut self, version: u64) {
        retain(&mut self.0, |_, done| done.version <= version);
    }
}

impl History {
    pub fn saved_statements(&self) -> Vec<SavedStatement> {
        let others = self.lasting.statements.0.iter().filter(|(_, done)| !done.subject.is_rows());
        Vec::from_iter(others.map(|((id, text), done)| SavedStatement {
            key: format!("{id:x} {text:x}"),
            subject: done.subject.clone(),
            outcome: done.outcome.clone(),
        }))
    }

    /// If this very statement has taken effect: the version that it made, and what its client was to be told.
    pub fn repeated(&self, id: &StatementId) -> Option<(u64, String)> {
        let (done, tables) = (self.lasting.statements.0.get(&id.key())?, &self.latest().tables);
        let still_counts = match &done.subject {
            Subject::RowsOf(name) => {
                let table_id = tables.get(name).map(|it| it.id).or(done.table_id)?;
                self.receipt_in(table_id, &id.load_id).is_some_and(|it| it.version == done.version)
            }
            // Like a load's, its table is followed through a renaming while the history has its entry.
            Subject::NewTable(name) => {
                tables.contains_key(name)
                    || done.version > self.oldest() && tables.values().any(|it| Some(it.id) == done.table_id)
            }
            Subject::Table(_) | Subject::Other => true,
        };
        still_counts.then(|| (done.version, done.outcome.clone()))
    }
}

impl StatementRecord {
    /// Between two changes of rows, their own receipts decide.
    pub(crate) fn check(&self, history: &History) -> Result<()> {
        let (Self { id, subject, .. }, (key, _)) = (self, self.id.key());
        let table_id = subject.name().and_then(|name| history.latest().tables.get(name)).map(|it| it.id);
        let mut namesakes = history.lasting.statements.0.range((key, 0)..=(key, u128::MAX));
        let is_used = namesakes
            .any(|(_, it)| !it.subject.is_rows() && table_id.is_some() && it.table_id == table_id)
            || !subject.is_rows()
                && (history.repeated(id).is_some()
                    || table_id.is_some_and(|table| history.receipt_in(table, &id.load_id).is_some()));
        if is_used {
            let message = "that id has been used for another statement on this table, so nothing was changed";
            return Err(Error::user(Code::LoadIdReused, message));
        }
        Ok(())
    }
}
