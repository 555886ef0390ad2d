//! Statements that are sent again under their ids.

use ballpark_catalog::{Outcome, StatementId, Subject};
use ballpark_error::{Code, Result};
use ballpark_plan::{MergeKind, Write};
use ballpark_write::access::Caller;

use super::QueryRequest;
use crate::QueryEngine;

impl QueryRequest {
    pub(super) fn id_for(&self, caller: &Caller) -> Option<StatementId> {
        Some(StatementId::new(self.statement_id.as_ref()?, &caller.name, &self.sql))
    }
}

impl QueryEngine {
    /// If the statement has taken effect, what gives its outcome once that is safe.
    pub(super) fn repeat_of(
        &self,
        id: Option<&StatementId>,
    ) -> Option<impl Future<Output = Result<String>> + use<>> {
        let (version, outcome) = self.catalog.referenced().repeated(id?)?;
        let metastore = self.metastore.clone();
        Some(async move { metastore.witness_load(version).await.map(|()| outcome) })
    }

    /// A statement may fail in any way because the same was sent twice at once, and the other went in.
    pub(super) async fn unless_repeated(
        &self,
        id: Option<&StatementId>,
        outcome: Result<String>,
    ) -> Result<String> {
        let is_refused = outcome.as_ref().is_err_and(|error| error.code != Code::OutcomeUnknown);
        match self.repeat_of(id.filter(|_| is_refused)) {
            Some(repeat) => repeat.await,
            None => outcome,
        }
    }
}

pub(super) fn subject_of(write: &Write) -> Subject {
    match write {
        _ if let Some((table, _)) = write.privileges() => Subject::RowsOf(table.into()),
        Write::Append { table, .. } => Subject::NewTable(table.name.clone()),
        Write::PrimaryKey { table, .. } => Subject::Table(table.name.clone()),
        Write::Revert { revert, .. } => Subject::Table(revert.name.clone()),
        Write::Define { change, .. } => Subject::of(change),
        _ => Subject::Other,
    }
}

pub(super) fn outcome_of(write: &Write) -> Outcome {
    let verb = match write {
        Write::Define { outcome, .. }
        | Write::Revert { outcome, .. }
        | Write::Nothing { outcome }
        | Write::SameLayout { outcome } => return Outcome::Words(outcome.clone()),
        Write::PrimaryKey { table, .. } => return Outcome::Words(format!("altered {}", table.name)),
        Write::Append { table, creates: true, .. } => {
            return Outcome::Count(format!("created {} with", table.name));
        }
        Write::Append { .. } | Write::Upsert(_) => "inserted",
        Write::Correct(plan) if plan.rewrite.deletes() => "deleted",
        Write::Correct(_) => "updated",
        Write::Merge(plan) => match plan.kind {
            MergeKind::Merge => "merged",
            MergeKind::Update => "updated",
            MergeKind::Delete => "deleted",
        },
    };
    Outcome::Count(verb.into())
}
