//! Sorts statements into those that read rows, those that change something, and those that are over before their first update.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use ballpark_catalog::{
    AccessChange, Change, Definition, Outcome, Projection, QUERY_HISTORY, Snapshot, StatementId,
    StatementRecord, Subject, on_behalf_of, require_table_name, schema_granted_by,
};
use ballpark_error::{Code, Error, Result};
use ballpark_node::Cancellation;
use ballpark_plan::{ExactPlan, NestedPlan, OnlinePlan, Statement, Write};
use ballpark_write::access::{Caller, Quota, Writer};
use ballpark_write::deadline::with_advice;
use ballpark_write::transaction::{Draft, Lasting};
use futures::FutureExt;
use futures::future::BoxFuture;

use super::write::authorize;
use crate::QueryEngine;

pub(super) enum Query {
    Answered(RecordBatch),
    Reads {
        reading: Reading,
        analyze: bool,
    },
    /// The plan that its pilot leads to.
    Explains(Arc<OnlinePlan>),
    /// With the draft that it goes into, unless it takes effect at once.
    Writes(Box<Write>, Option<Draft>),
    /// Creates or drops a table, or changes grants. Nothing happens until it is awaited.
    Defines(BoxFuture<'static, Result<RecordBatch>>),
}

#[derive(Clone)]
pub(super) enum Reading {
    Online(Arc<OnlinePlan>),
    Nested(Arc<NestedPlan>),
    Exact(Box<ExactPlan>),
}

impl Reading {
    /// `None` if the statement reads no rows.
    pub fn of(statement: Statement) -> Option<Self> {
        match statement {
            Statement::Online(plan) => Some(Self::Online(Arc::new(plan))),
            Statement::Nested(plan) => Some(Self::Nested(Arc::new(plan))),
            Statement::Exact(plan) => Some(Self::Exact(Box::new(plan))),
            _ => None,
        }
    }

    pub fn inputs(&self) -> &[ballpark_sql::Input] {
        match self {
            Self::Online(plan) => &plan.worker_plan.inputs,
            Self::Nested(plan) => &plan.inputs,
            Self::Exact(plan) => &plan.inputs,
        }
    }

    pub fn projections(&self) -> Vec<Arc<Projection>> {
        match self {
            Self::Online(plan) => plan.projections.clone(),
            Self::Nested(plan) => plan.blocks.iter().flat_map(|it| &it.plan.projections).cloned().collect(),
            Self::Exact(_) => Vec::new(),
        }
    }
}

impl Query {
    pub fn schema(&self) -> SchemaRef {
        match self {
            Self::Answered(rows) => rows.schema(),
            Self::Explains(_) => lines("plan", []).schema(),
            Self::Writes(..) | Self::Defines(_) => lines("result", []).schema(),
            Self::Reads { analyze: true, .. } => lines("analysis", []).schema(),
            Self::Reads { reading: Reading::Online(plan), .. } => plan.schema.clone(),
            Self::Reads { reading: Reading::Nested(plan), .. } => plan.schema(),
            Self::Reads { reading: Reading::Exact(plan), .. } => plan.schema.clone(),
        }
    }

    /// For each column, whether it has bounds until it is exact.
    pub fn estimated_columns(&self) -> Vec<bool> {
        match self {
            Self::Reads { reading: Reading::Online(plan), analyze: false } => plan.finish.estimated_columns(),
            Self::Reads { reading: Reading::Nested(plan), analyze: false } => plan.estimated_columns(),
            _ => vec![false; self.schema().fields().len()],
        }
    }

    /// For each column, whether it is a plain value of the rows that have been read so far.
    pub fn provisional_columns(&self) -> Vec<bool> {
        match self {
            Self::Reads { reading: Reading::Online(plan), analyze: false } => {
                plan.finish.provisional_columns()
            }
            _ => vec![false; self.schema().fields().len()],
        }
    }

    pub fn aliases(&self) -> Vec<String> {
        let Self::Reads { reading, .. } = self else { return Vec::new() };
        reading.inputs().iter().map(|input| input.alias.clone()).collect()
    }
}

pub(super) fn is_change(statement: &Statement) -> bool {
    match statement {
        Statement::ExplainAnalyze(inner) => is_change(inner),
        other => matches!(
            other,
            Statement::Write(_)
                | Statement::CreateTable { .. }
                | Statement::DropTable { .. }
                | Statement::Access(_)
        ),
    }
}

impl QueryEngine {
    /// Changes nothing: a change is only authorized here. `snapshot` is the one that it was planned on.
    pub(super) fn prepare(
        self: Arc<Self>,
        statement: Statement,
        snapshot: Arc<Snapshot>,
        cancellation: Cancellation,
        caller: Caller,
        id: Option<StatementId>,
    ) -> Result<Query> {
        let (statement, analyze) = match statement {
            Statement::ExplainAnalyze(inner) => (*inner, true),
            other => (other, false),
        };
        let draft = match &caller.transaction {
            Some(transaction) if !analyze && is_change(&statement) => {
                transaction.admit(&statement, &snapshot)?
            }
            _ => None,
        };
        match statement {
            Statement::Online(plan) => {
                return Ok(Query::Reads { reading: Reading::Online(Arc::new(plan)), analyze });
            }
            Statement::Nested(plan) => {
                return Ok(Query::Reads { reading: Reading::Nested(Arc::new(plan)), analyze });
            }
            Statement::Exact(plan) => {
                return Ok(Query::Reads { reading: Reading::Exact(Box::new(plan)), analyze });
            }
            Statement::ExplainPiloted(plan) => return Ok(Query::Explains(plan.into())),
            Statement::Listing(rows) if !analyze => return Ok(Query::Answered(rows)),
            Statement::Write(write) if !analyze => {
                return authorize(&write, &caller, &snapshot).map(|()| Query::Writes(write, draft));
            }
            Statement::CreateTable { .. } | Statement::DropTable { .. } | Statement::Access(_)
                if !analyze => {}
            _ => return Err(Error::user(Code::Unsupported, "EXPLAIN ANALYZE takes a SELECT")),
        }
        let writer = Writer::of_statement(&caller, &statement, &snapshot);
        writer.require_rights(&snapshot)?;
        if let Statement::CreateTable { name, .. } = &statement
            && let Some(quota) = Quota::on(name, &caller, &snapshot)
        {
            quota.require_room(&[], &snapshot)?;
        }
        let yields = matches!(statement, Statement::CreateTable { if_not_exists: true, .. });
        let user = caller.name.clone();
        let defining = async move {
            let (this, draft, writer, snapshot, cancellation, id) =
                (&self, &draft, &writer, &snapshot, &cancellation, &id);
            let make = |change: Option<Change>, outcome: String| async move {
                let (mut writer, subject) =
                    (writer.clone(), change.as_ref().map_or(Subject::Other, Subject::of));
                writer.caller.statement = id.clone().map(|id| StatementRecord {
                    id,
                    subject,
                    outcome: Outcome::Words(outcome.clone()),
                });
                let made = match (change, draft) {
                    (Some(change), Some(draft)) => {
                        this.define_in_draft(draft, change, &writer, snapshot, yields).await
                    }
                    (Some(change), None) => this.define_for(&writer, &change, cancellation).await,
                    (None, _) if id.is_some() => this.commit_nothing(&writer, cancellation).await,
                    (None, _) => Ok(()),
                };
                this.unless_repeated(id.as_ref(), made.map(|()| outcome)).await.map_err(with_advice)
            };
            self.carry_out(statement, &caller, make).await.map(|outcome| lines("result", outcome))
        };
        Ok(Query::Defines(on_behalf_of(&user, defining).boxed()))
    }

    /// Returns a few words on what was done, and then any warnings. `make` is given those words, and no change if the
    /// catalog has shown that there is nothing to do.
    async fn carry_out<M: Future<Output = Result<String>>>(
        &self,
        statement: Statement,
        caller: &Caller,
        make: impl Fn(Option<Change>, String) -> M,
    ) -> Result<Vec<String>> {
        let outcome = match statement {
            Statement::CreateTable { name, schema, shard_key, time_column, if_not_exists } => {
                let table = Definition { name: name.clone(), schema, shard_key, time_column };
                match make(Some(Change::CreateTable(table)), format!("created {name}")).await {
                    Err(error) if if_not_exists && error.code == Code::TableExists => {
                        make(None, format!("{name} exists")).await?
                    }
                    created => created?,
                }
            }
            Statement::DropTable { name, if_exists } => {
                match make(Some(Change::DropTable { name: name.clone() }), format!("dropped {name}")).await {
                    Err(error) if if_exists && error.code == Code::UnknownTable => {
                        make(None, format!("there is no {name}")).await?
                    }
                    dropped => dropped?,
                }
            }
            Statement::Access(change) => {
                let done = make(Some(Change::Access(change.clone())), "done".into()).await?;
                let warnings =
                    self.unknown_relations(&change).into_iter().chain(self.unknown_user(&change, caller));
                return Ok([done].into_iter().chain(warnings).collect());
            }
            _ => return Err(Error::bug("a statement was taken for a definition")),
        };
        Ok(vec![outcome])
    }

    /// It goes by the snapshot that its statement was judged on, so it never touches a table that somebody else has made since.
    async fn define_in_draft(
        &self,
        draft: &Draft,
        change: Change,
        writer: &Writer,
        snapshot: &Snapshot,
        yields: bool,
    ) -> Result<()> {
        let refusal = match change {
            Change::CreateTable(table) => match snapshot.require_unused(&table.name) {
                Ok(()) => {
                    require_table_name(&table.name)?;
                    table.require_fit_time_column()?;
                    draft.create_table(self.reserve_table_id().await?, table, &writer.caller, yields);
                    return Ok(());
                }
                Err(error) => error,
            },
            Change::DropTable { name } => match snapshot.table(&name) {
                Ok(table) => {
                    match draft.has_made(table.id) {
                        true => draft.drop_table(table.id),
                        false => draft.defer(Lasting::Define(Change::DropTable { name }), writer, 0),
                    }
                    return Ok(());
                }
                Err(error) => error,
            },
            lasting => {
                draft.defer(Lasting::Define(lasting), writer, 0);
                return Ok(());
            }
        };
        self.witness_nothing().await.and(Err(refusal))
    }

    /// Grants go by name, so a misspelt REVOKE succeeds, and leaves open the table that it was meant to close.
    fn unknown_relations(&self, change: &AccessChange) -> Vec<String> {
        let Some((relations, _)) = change.names() else { return Vec::new() };
        let known = self.catalog.known();
        let exists = |name: &String| {
            name == QUERY_HISTORY || known.tables.contains_key(name) || known.views.contains_key(name)
        };
        let missing = relations.iter().filter_map(|name| match schema_granted_by(name) {
            Some(schema) => (!known.has_schema(schema)).then(|| format!("schema {schema}")),
            None => (!exists(name)).then(|| format!("table or view {name}")),
        });
        missing.map(|what| format!("there is no {what}, so this holds only once there is one")).collect()
    }
}

/// One column of text.
pub(super) fn lines(name: &str, lines: impl IntoIterator<Item = String>) -> RecordBatch {
    let column: ArrayRef = Arc::new(StringArray::from_iter_values(lines.into_iter().collect::<Vec<_>>()));
    RecordBatch::try_from_iter([(name, column)]).expect("one column makes a batch")
}
