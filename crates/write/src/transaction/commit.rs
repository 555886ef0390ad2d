//! Putting a draft into the catalog: by itself, or in one entry with the lasting change that ends its transaction.

use std::sync::Arc;
use std::time::Duration;

use ballpark_catalog::{Change, History, NO_TABLE, Refresh, Setting, Snapshot, Table, on_behalf_of};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_storage::primary_key;

use super::Draft;
use super::lasting::Deferred;
use crate::Writes;
use crate::access::{Caller, Quota, Writer};
use crate::amend::Terms;
use crate::commit::{Commit, always};
use crate::correct::after_altering;
use crate::deadline::unless_overdue;
use crate::keys::KeyCheck;

/// Each is lost only to a change that lands at that very moment.
const ATTEMPTS: usize = 100;

/// The attempts to commit one draft. With an empty draft it leaves a lasting change as it is.
pub struct DraftCommit<'a> {
    writes: &'a Writes,
    caller: Caller,
    draft: Draft,
    /// For each table, from the first attempt on, the check of its new keys, and the mark at which they were last free.
    keys: Option<Vec<(String, KeyCheck<'a>, Option<u64>)>>,
    /// Whether it may hold up other writers, if they keep overtaking its checks of keys.
    claims_turns: bool,
}

impl<'a> DraftCommit<'a> {
    /// Of the caller's own transaction, if there is one.
    pub fn of(writes: &'a Writes, caller: &Caller) -> Self {
        Self::new(writes, caller, caller.draft().cloned().unwrap_or_default())
    }

    fn new(writes: &'a Writes, caller: &Caller, draft: Draft) -> Self {
        Self { writes, caller: caller.clone(), draft, keys: None, claims_turns: true }
    }

    /// For a change that claims turns itself. It would wait for its own claim.
    pub fn without_claims(self) -> Self {
        Self { claims_turns: false, ..self }
    }

    pub fn brings_keys_to(&self, table: &Table) -> bool {
        !primary_key(&table.schema).is_empty() && self.draft.names().contains(&table.name)
    }

    /// Whether the catalog has refused only what another attempt would work out afresh for the draft.
    pub fn was_outdated(&self, refusal: &Error) -> bool {
        !self.draft.is_empty() && [Code::KeysUnchecked, Code::Swept].contains(&refusal.code)
    }

    /// It needs the rights to add what is in the draft.
    pub(crate) fn commit<'c>(&self, cancellation: &'c Cancellation) -> Commit<'c>
    where
        'a: 'c,
    {
        let names = self.draft.names();
        self.writes.commit(cancellation).by(names.iter().map(|name| Writer::of_load(&self.caller, name, &[])))
    }

    pub fn mark_committed(&self) {
        self.draft.mark_committed();
    }

    /// Begins an attempt. Fails if the draft's rows would break a primary key.
    pub async fn check_keys(&mut self) -> Result<()> {
        if self.keys.is_none() {
            let (known, mut keys) = (self.writes.catalog.known(), Vec::new());
            for (table, segments, load_id) in self.draft.loads() {
                let check = KeyCheck::of_draft(self.writes, &table, load_id, known.stored(&segments));
                keys.push((table.name, check, None));
            }
            self.keys = Some(keys);
        }
        for (_, check, mark) in self.keys.iter_mut().flatten() {
            *mark = if self.claims_turns { check.catch_up().await? } else { check.compare().await? };
        }
        Ok(())
    }

    /// The draft's changes, on copies that have just been confirmed. The `refreshes` are for its first load.
    async fn parts(&self, snapshot: &Snapshot, mut refreshes: &[Refresh]) -> Result<Vec<Change>> {
        let Self { writes, caller, draft, keys, .. } = self;
        let mut changes = draft.changes(snapshot)?;
        if changes.iter().any(|change| matches!(change, Change::CreateView { .. })) {
            let (draft, snapshot) = (draft.clone(), snapshot.clone());
            writes.plan_aside(caller, move || draft.require_same_meanings(&snapshot)).await?;
        }
        for change in &mut changes {
            let Change::Load { table, segments, refreshes: carried, keys_checked_at, .. } = change else {
                continue;
            };
            let delivery = writes.delivery(table.clone());
            delivery.adopt_placed(segments, snapshot);
            *segments = delivery.confirm(snapshot).await?;
            *carried = std::mem::take(&mut refreshes).to_vec();
            *keys_checked_at = keys.iter().flatten().find(|it| it.0 == table.name).and_then(|it| it.2);
        }
        self.require_room(&writes.catalog.known()).map(|()| changes)
    }

    fn require_room(&self, now: &Arc<Snapshot>) -> Result<()> {
        for name in self.draft.names() {
            if let Some(quota) = Quota::on(&name, &self.caller, now) {
                quota.require_room(&[], &self.draft.laid_over(now)?)?;
            }
        }
        Ok(())
    }

    /// The entry for the parts of a lasting change, in which they follow what the transaction has added.
    pub async fn entry_with(&self, lasting: Vec<Change>) -> Result<Change> {
        let confirm = || async { self.parts(&*self.writes.catalog.latest().await?, &[]).await };
        let mut parts = match self.draft.loads().into_iter().next() {
            Some((table, ..)) => self.writes.delivery(table).patiently(confirm).await?,
            None if self.draft.is_empty() => Vec::new(),
            None => confirm().await?,
        };
        parts.extend(lasting);
        Ok(Change::together(parts))
    }

    /// With no lasting change.
    async fn offer_alone(&mut self, cancellation: &Cancellation) -> Result<()> {
        let (writes, commit) = (self.writes, self.commit(cancellation));
        let Some((table, segments, load_id)) = self.draft.loads().into_iter().next() else {
            let parts = self.parts(&*writes.catalog.latest().await?, &[]).await?;
            return commit.define(Change::Together(parts), always).await;
        };
        let carried = writes.refreshes_for(&table, segments).await;
        let (refreshes, delivery) = (&carried.refreshes, writes.delivery(table));
        let landed = loop {
            self.check_keys().await?;
            let this = &*self;
            let change = |snapshot: Arc<Snapshot>| async move {
                this.parts(&snapshot, refreshes).await.map(Change::Together)
            };
            match commit.offer_until_in(&delivery, &load_id, change, always).await {
                Err(error) if error.code == Code::KeysUnchecked => {}
                outcome => break outcome?,
            }
        };
        self.keys = None;
        drop(carried);
        landed.acknowledge().await.map(drop)
    }
}

impl Writes {
    /// Returns once all that is in the draft is as safe as an acknowledged load.
    pub async fn commit_draft(
        &self,
        draft: &Draft,
        caller: &Caller,
        cancellation: &Cancellation,
    ) -> Result<()> {
        if draft.is_empty() {
            return Ok(());
        }
        let timeout = caller.setting(&self.catalog.known().access, Setting::StatementTimeout);
        let offering = on_behalf_of(&caller.name, Box::pin(self.offer_draft(draft, caller, cancellation)));
        let offering = self.change_unless_cut_off(offering, cancellation);
        unless_overdue(timeout.map(Duration::from_secs_f64), Duration::ZERO, cancellation, offering).await?;
        draft.mark_committed();
        Ok(())
    }

    async fn offer_draft(&self, draft: &Draft, caller: &Caller, cancellation: &Cancellation) -> Result<()> {
        if let Some(Deferred { change, writer, rows }) = draft.take_deferred() {
            let writer = writer.in_transaction_of(caller);
            let terms = Terms { promised_rows: Some(rows), ..Terms::of(&writer, cancellation) };
            change.make(self, &writer, terms).await?;
        }
        if draft.is_empty() {
            return Ok(());
        }
        DraftCommit::new(self, caller, draft.clone()).offer_alone(cancellation).await
    }

    /// Commits a change that has no rows of its own, and with it the writer's draft.
    pub async fn define_for(
        &self,
        writer: &Writer,
        change: &Change,
        cancellation: &Cancellation,
    ) -> Result<()> {
        let (mut draft, mut attempts) = (DraftCommit::of(self, &writer.caller), 1..ATTEMPTS);
        let commit = draft.commit(cancellation).by([writer.clone()]);
        // What loads have found of a column goes by its place, and a load may come before the ALTER TABLE lands.
        let moved_findings = |now: &Snapshot| match change {
            Change::Alter(it) if let Some(table) = now.tables.get(&it.table.name) => {
                after_altering(table, &it.becomes)
            }
            _ => Vec::new(),
        };
        loop {
            draft.check_keys().await?;
            let findings = moved_findings(&self.catalog.known());
            let mut parts = vec![change.clone()];
            match &mut parts[0] {
                Change::Alter(it) => it.remembered_files = findings.iter().cloned().collect(),
                Change::CreateTable(table) => {
                    let owner = writer.caller.as_owner(&table.name, NO_TABLE);
                    parts.extend(owner);
                }
                _ => {}
            }
            let entry = draft.entry_with(parts).await?;
            let rule = |history: &History| {
                let conflict = || Error::transient(Code::Conflict, "its table kept being loaded; try again");
                (moved_findings(history.latest()) == findings).then_some(()).ok_or_else(conflict)
            };
            match commit.define(entry, rule).await {
                Err(error)
                    if (draft.was_outdated(&error)
                        || error.code == Code::Conflict && matches!(change, Change::Alter(_)))
                        && attempts.next().is_some() => {}
                outcome => return outcome.map(|()| draft.mark_committed()),
            }
        }
    }
}
