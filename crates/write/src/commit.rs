//! The one way in which a user's change enters the catalog.
//!
//! Whatever the change is, a [`Commit`] keeps these rules, so that no caller has to:
//!
//! 1. A cancel either comes before the offer, or is refused.
//! 2. The files that it names count as offered before it is, so nothing clears them away if the reply never comes.
//! 3. Its writers' rights and quotas are judged on the very version that it lands on, however long it has waited for that.
//! 4. The id of its statement, if that has one, is recorded in the same entry.
//! 5. After an offer that may yet land, no error says that nothing changed.
//! 6. It has [`Landed`], and is acknowledged only once the catalog's replicas have it.

use std::sync::Arc;

use ballpark_catalog::{Change, History, Outcome, Snapshot};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_replication::Replication;
use ballpark_replication::ingest::Delivery;

use crate::Writes;
use crate::access::{Role, Writer};

/// In characters. It is kept for good, and may quote a name of any length that nothing has.
const LONGEST_REPLY_TO_NOTHING: usize = 300;

pub(crate) struct Commit<'a> {
    writes: &'a Writes,
    cancellation: &'a Cancellation,
    /// There are none if the cluster makes the change itself.
    writers: Vec<Writer>,
}

/// A change that is in the catalog. Its claims can end now, but its client must not be told yet.
#[must_use]
pub(crate) struct Landed<'a> {
    writes: &'a Writes,
    is_a_users: bool,
    /// The version that it made. `None` if its id turned out to be in already.
    pub version: Option<u64>,
}

/// For a change that only the catalog's own rules can refuse.
pub(crate) fn always(_: &History) -> Result<()> {
    Ok(())
}

impl Writes {
    pub(crate) fn commit<'a>(&'a self, cancellation: &'a Cancellation) -> Commit<'a> {
        Commit { writes: self, cancellation, writers: Vec::new() }
    }

    /// For a statement that has found nothing to do. If it has an id, it will do nothing when it is sent again either.
    pub async fn commit_nothing(&self, writer: &Writer, cancellation: &Cancellation) -> Result<()> {
        let mut writer = writer.clone();
        let caller = &mut writer.caller;
        let Some(record) = &mut caller.statement else { return self.witness_nothing().await };
        let words = String::from_iter(record.outcome.with(0).chars().take(LONGEST_REPLY_TO_NOTHING));
        if caller.role == Role::Reader {
            self.allowances.spend(&caller.name, record.id.load_id.len() + words.len())?;
        }
        record.outcome = Outcome::Words(words);
        self.commit(cancellation).by([writer]).define(Change::Together(Vec::new()), always).await
    }
}

impl<'a> Commit<'a> {
    pub fn by(mut self, writers: impl IntoIterator<Item = Writer>) -> Self {
        self.writers.extend(writers);
        self
    }

    /// For a change that brings no rows and holds no claim. Returns once it may be acknowledged.
    pub async fn define(&self, change: Change, rule: impl Fn(&History) -> Result<()>) -> Result<()> {
        self.cancellation.begin_commit()?;
        let entry = self.entry(change);
        let outcome =
            self.writes.define_if(entry.clone(), |history| self.permits(&entry, history, &rule)).await;
        outcome.inspect_err(|error| self.note_failure(error))
    }

    /// Offers the change once. `rule` must hold of the version that it lands on.
    pub async fn offer(&self, change: Change, rule: impl Fn(&History) -> Result<()>) -> Result<Landed<'a>> {
        self.cancellation.begin_commit()?;
        let made = self.append(change, rule).await.inspect_err(|error| self.note_failure(error))?;
        Ok(self.landed(Some(made.version)))
    }

    /// The same for a change that names the delivery's files.
    pub async fn offer_with(
        &self,
        files: &Delivery<'_, Replication>,
        change: Change,
        rule: impl Fn(&History) -> Result<()>,
    ) -> Result<Landed<'a>> {
        self.cancellation.begin_commit()?;
        let outcome = files.commit_by(self.append(change, rule)).await;
        if outcome.is_err() && !files.is_in_doubt() {
            self.cancellation.abort_commit();
        }
        Ok(self.landed(Some(outcome?)))
    }

    /// Offers a change that has a load id until it is in. `change` makes it afresh for each attempt, on copies that it has
    /// just confirmed.
    pub async fn offer_until_in<C: Future<Output = Result<Change>>>(
        &self,
        files: &Delivery<'_, Replication>,
        load_id: &str,
        change: impl Fn(Arc<Snapshot>) -> C,
        rule: impl Fn(&History) -> Result<()>,
    ) -> Result<Landed<'a>> {
        let (change, rule) = (&change, &rule);
        let attempt = |snapshot| async move {
            let change = change(snapshot).await?;
            let _turns = self.writes.turns_of_loads(&change, None).await;
            Ok(self.offer_with(files, change, rule).await?.version())
        };
        files.commit_once(load_id, attempt).await.map(|version| self.landed(version))
    }

    /// For a change that an earlier attempt has made, and may not have made safe.
    pub async fn acknowledge_earlier(&self, version: u64) -> Result<()> {
        self.landed(Some(version)).acknowledge().await.map(drop)
    }

    async fn append(&self, change: Change, rule: impl Fn(&History) -> Result<()>) -> Result<Arc<Snapshot>> {
        let entry = self.entry(change);
        self.writes.catalog.commit_if(entry.clone(), |history| self.permits(&entry, history, &rule)).await
    }

    fn entry(&self, change: Change) -> Change {
        match self.writers.iter().find_map(|writer| writer.caller.statement.clone()) {
            Some(record) => change.preceded_by(Change::Statement(record)),
            None => change,
        }
    }

    fn permits(
        &self,
        entry: &Change,
        history: &History,
        rule: impl Fn(&History) -> Result<()>,
    ) -> Result<()> {
        self.writers.iter().try_for_each(|writer| writer.require_rights(history.latest()))?;
        rule(history)?;
        self.writers.iter().try_for_each(|writer| writer.require_room_for(entry, history))
    }

    fn note_failure(&self, error: &Error) {
        if ![Code::OutcomeUnknown, Code::CatalogFull].contains(&error.code) {
            self.cancellation.abort_commit();
        }
    }

    fn landed(&self, version: Option<u64>) -> Landed<'a> {
        Landed { writes: self.writes, is_a_users: !self.writers.is_empty(), version }
    }
}

impl Landed<'_> {
    /// Returns a version that has the change, once its client may be told.
    pub async fn acknowledge(self) -> Result<u64> {
        let version = self.version();
        match self.is_a_users {
            true => self.writes.witness_load(version).await?,
            false => self.writes.witness_own_load(version).await?,
        }
        Ok(version)
    }

    fn version(&self) -> u64 {
        self.version.unwrap_or_else(|| self.writes.catalog.known().version)
    }
}
